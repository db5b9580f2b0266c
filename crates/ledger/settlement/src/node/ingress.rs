//! Decodes and hashes submissions. Beyond a small share of the replica's thread, that runs on threads of its own, so
//! that no input delays the replica or other messages.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
        mpsc as std_mpsc,
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use vireo_crypto::PublicKey;
use vireo_ledger_rules::ClaimSummary;
use vireo_protocol::{
    BondBalance, EncodedSubmission, Nullifier,
    limits::MAX_MESSAGE_BYTES,
    rpc::{LedgerResponse, SubmitStatus},
    wire::Envelope,
};
use vireo_store::StoreReader;

use super::{
    Shared, Threads,
    fair_queue::{FairQueue, QueueLimits},
};
use crate::{Input, Lane, LedgerHints, Source, mempool::BUSY_RETRY_MS, parse_submission};

const QUEUE_LIMITS: QueueLimits = QueueLimits {
    max_bytes_per_peer: MAX_MESSAGE_BYTES,
    max_bytes: 2 * MAX_MESSAGE_BYTES,
    min_charged_bytes: 8 << 10,
};

/// A known source's submission up to this size is parsed at once, which saves two wake-ups.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// Such parsing takes at most [`MAX_INLINE_DURATION`] of each period.
const INLINE_PERIOD: Duration = Duration::from_millis(50);
const MAX_INLINE_DURATION: Duration = Duration::from_millis(5);

impl LedgerHints for StoreReader {
    fn get_ledger_time_ms(&self) -> u64 {
        self.get_ledger_time_ms()
    }

    fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary> {
        self.get_claim(nullifier)
    }

    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<ClaimSummary>> {
        self.get_claims(nullifiers)
    }

    fn get_bond(&self, account: &PublicKey) -> BondBalance {
        self.get_bond(account)
    }
}

struct Queue {
    submissions: Arc<Mutex<FairQueue<(Source, EncodedSubmission)>>>,
    wake_sender: std_mpsc::SyncSender<()>,
    /// Includes the submission that is being parsed.
    pending_count: Arc<AtomicUsize>,
}

pub(super) struct Ingress {
    shared: Arc<Shared>,
    known_sources: Queue,
    unknown_sources: Queue,
    period_started_at: Instant,
    inline_duration: Duration,
}

fn send_status(shared: &Shared, source: Source, encoded: &EncodedSubmission, status: SubmitStatus) {
    shared.ingress_refusals.count_status(&status);
    if let Some(client) = source.get_waiter() {
        shared.endpoint.send(Envelope::new(
            client,
            &LedgerResponse::Submitted { digest: encoded.compute_digest(), status },
        ));
    }
}

/// Returns `encoded` as an input of the replica, or answers `source` if it fails the cheap checks.
fn create_input(shared: &Shared, source: Source, encoded: &EncodedSubmission) -> Option<Input> {
    let configuration = shared.latest.get_configuration();
    let candidate = parse_submission(&configuration, &shared.store_reader, encoded)
        .map_err(|status| send_status(shared, source, encoded, status))
        .ok()?;
    let source = match (source, candidate.lane) {
        // The known clients' share of these lanes belongs to the venues, so no member can fill it.
        (Source::KnownClient(key), Lane::Instructions | Lane::Evidence)
            if !configuration.is_node_key(&key) =>
        {
            Source::Client(key)
        }
        _ => source,
    };
    Some(Input::Submission { source, candidate })
}

impl Ingress {
    pub fn start(
        threads: &Threads,
        shared: Arc<Shared>,
        inputs: mpsc::Sender<Input>,
    ) -> anyhow::Result<Self> {
        let start_queue = |name| {
            let (wake_sender, wake_receiver) = std_mpsc::sync_channel(1);
            let queue = Queue {
                submissions: Arc::new(Mutex::new(FairQueue::new(QUEUE_LIMITS))),
                wake_sender,
                pending_count: Arc::default(),
            };
            let pending_count = queue.pending_count.clone();
            let (shared, inputs, submissions) = (shared.clone(), inputs.clone(), queue.submissions.clone());
            threads.spawn(name, move || {
                let pop_submission = || submissions.lock().pop_item();
                for (source, encoded) in
                    wake_receiver.iter().flat_map(|()| std::iter::from_fn(pop_submission))
                {
                    let start = Instant::now();
                    if let Some(input) = create_input(&shared, source, &encoded) {
                        // The send fails only if the node is stopping.
                        drop(inputs.blocking_send(input));
                    }
                    pending_count.fetch_sub(1, Ordering::SeqCst);
                    submissions.lock().add_usage(source.get_key(), start.elapsed());
                }
                Ok(())
            })?;
            anyhow::Ok(queue)
        };
        Ok(Self {
            known_sources: start_queue("ingress-known")?,
            unknown_sources: start_queue("ingress-unknown")?,
            shared,
            period_started_at: Instant::now(),
            inline_duration: Duration::ZERO,
        })
    }

    /// Returns the input for the replica, if `encoded` is valid and has been parsed at once.
    pub fn submit(&mut self, source: Source, encoded: EncodedSubmission) -> Option<Input> {
        let start = Instant::now();
        if start - self.period_started_at >= INLINE_PERIOD {
            (self.period_started_at, self.inline_duration) = (start, Duration::ZERO);
        }
        // A submission must not overtake an earlier one of its source.
        if matches!(source, Source::Client(_))
            || !self.shared.is_serving()
            || encoded.0.len() > MAX_INLINE_BYTES
            || self.inline_duration >= MAX_INLINE_DURATION
            || self.known_sources.pending_count.load(Ordering::SeqCst) > 0
        {
            self.queue_submission(source, encoded);
            return None;
        }
        let input = create_input(&self.shared, source, &encoded);
        self.inline_duration += start.elapsed();
        input
    }

    /// Queues `encoded` for parsing, or answers that the node is busy.
    fn queue_submission(&self, source: Source, encoded: EncodedSubmission) {
        let queue =
            if matches!(source, Source::Client(_)) { &self.unknown_sources } else { &self.known_sources };
        queue.pending_count.fetch_add(1, Ordering::SeqCst);
        let refused_submissions = if self.shared.is_serving() || matches!(source, Source::Peer(_)) {
            let byte_count = encoded.0.len();
            queue.submissions.lock().push_item(source.get_key(), (source, encoded), byte_count)
        } else {
            vec![(source, encoded)]
        };
        queue.pending_count.fetch_sub(refused_submissions.len(), Ordering::SeqCst);
        // If the channel is full, the thread is about to wake anyway.
        let _ = queue.wake_sender.try_send(());
        for (source, encoded) in refused_submissions {
            send_status(&self.shared, source, &encoded, SubmitStatus::Busy { retry_after_ms: BUSY_RETRY_MS });
        }
    }
}
