//! The threads that decode and hash submissions, so that invalid input delays neither the replica nor other messages.

use std::{
    sync::{Arc, mpsc as std_mpsc},
    time::Instant,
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

impl LedgerHints for StoreReader {
    fn get_ledger_time_ms(&self) -> u64 {
        self.get_ledger_time_ms()
    }

    fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary> {
        self.get_claim(nullifier)
    }

    fn get_bond(&self, account: &PublicKey) -> BondBalance {
        self.get_bond(account)
    }
}

struct Queue {
    submissions: Arc<Mutex<FairQueue<(Source, EncodedSubmission)>>>,
    wake_sender: std_mpsc::SyncSender<()>,
}

pub(super) struct Ingress {
    shared: Arc<Shared>,
    known_sources: Queue,
    unknown_sources: Queue,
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

/// Passes `encoded` to the replica, or answers `source` if it fails the cheap checks.
fn forward_submission(
    shared: &Shared,
    inputs: &mpsc::Sender<Input>,
    source: Source,
    encoded: &EncodedSubmission,
) {
    let configuration = shared.latest.get_configuration();
    let candidate = match parse_submission(&configuration, &shared.store_reader, encoded) {
        Ok(candidate) => candidate,
        Err(status) => return send_status(shared, source, encoded, status),
    };
    let source = match (source, candidate.lane) {
        // The known clients' share of these lanes belongs to the venues, so no member can fill it.
        (Source::KnownClient(key), Lane::Instructions | Lane::Evidence)
            if !configuration.is_node_key(&key) =>
        {
            Source::Client(key)
        }
        _ => source,
    };
    // The send fails only if the node is stopping.
    drop(inputs.blocking_send(Input::Submission { source, candidate }));
}

impl Ingress {
    pub fn start(
        threads: &Threads,
        shared: Arc<Shared>,
        inputs: mpsc::Sender<Input>,
    ) -> anyhow::Result<Self> {
        let start_queue = |name| {
            let (wake_sender, wake_receiver) = std_mpsc::sync_channel(1);
            let queue =
                Queue { submissions: Arc::new(Mutex::new(FairQueue::new(QUEUE_LIMITS))), wake_sender };
            let (shared, inputs, submissions) = (shared.clone(), inputs.clone(), queue.submissions.clone());
            threads.spawn(name, move || {
                let pop_submission = || submissions.lock().pop_item();
                for (source, encoded) in
                    wake_receiver.iter().flat_map(|()| std::iter::from_fn(pop_submission))
                {
                    let start = Instant::now();
                    forward_submission(&shared, &inputs, source, &encoded);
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
        })
    }

    /// Queues `encoded` for parsing, or answers that the node is busy.
    pub fn submit(&self, source: Source, encoded: EncodedSubmission) {
        let queue =
            if matches!(source, Source::Client(_)) { &self.unknown_sources } else { &self.known_sources };
        let refused_submissions = if self.shared.is_serving() || matches!(source, Source::Peer(_)) {
            let byte_count = encoded.0.len();
            queue.submissions.lock().push_item(source.get_key(), (source, encoded), byte_count)
        } else {
            vec![(source, encoded)]
        };
        // If the channel is full, the thread is about to wake anyway.
        let _ = queue.wake_sender.try_send(());
        for (source, encoded) in refused_submissions {
            send_status(&self.shared, source, &encoded, SubmitStatus::Busy { retry_after_ms: BUSY_RETRY_MS });
        }
    }
}
