//! The threads that decode and hash submissions, so that invalid input delays neither the replica nor other messages.

use std::sync::{Arc, mpsc as std_mpsc};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use vireo_crypto::PublicKey;
use vireo_ledger_rules::ClaimSummary;
use vireo_protocol::{
    BondBalance, EncodedSubmission, Nullifier,
    limits::MAX_MESSAGE_BYTES,
    rpc::{LedgerResponse, SubmitStatus},
    wire::Envelope,
};
use vireo_store::StoreReader;

use super::{Shared, Threads};
use crate::{Input, LedgerHints, Source, mempool::BUSY_RETRY_MS, parse_submission};

const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// The least that a queued submission is charged, which bounds their number.
const MIN_CHARGED_BYTES: usize = 4096;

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
    sender: std_mpsc::Sender<(Source, EncodedSubmission, OwnedSemaphorePermit)>,
    free_bytes: Arc<Semaphore>,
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

impl Ingress {
    pub fn start(
        threads: &Threads,
        shared: Arc<Shared>,
        inputs: mpsc::Sender<Input>,
    ) -> anyhow::Result<Self> {
        let start_queue = |name| {
            let (sender, receiver) = std_mpsc::channel();
            let (shared, inputs) = (shared.clone(), inputs.clone());
            threads.spawn(name, move || {
                for (source, encoded, _permit) in receiver {
                    match parse_submission(&shared.latest.get_configuration(), &shared.store_reader, &encoded)
                    {
                        Ok(candidate) => {
                            inputs.blocking_send(Input::Submission { source, candidate }).unwrap_or_default()
                        }
                        Err(status) => send_status(&shared, source, &encoded, status),
                    }
                }
                Ok(())
            })?;
            anyhow::Ok(Queue { sender, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)) })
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
        let charged_bytes = encoded.0.len().clamp(MIN_CHARGED_BYTES, MAX_MESSAGE_BYTES) as u32;
        let is_accepted = self.shared.is_serving() || matches!(source, Source::Peer(_));
        match queue.free_bytes.clone().try_acquire_many_owned(charged_bytes) {
            // The thread ends only after this sender is dropped.
            Ok(permit) if is_accepted => drop(queue.sender.send((source, encoded, permit))),
            _ => send_status(
                &self.shared,
                source,
                &encoded,
                SubmitStatus::Busy { retry_after_ms: BUSY_RETRY_MS },
            ),
        }
    }
}
