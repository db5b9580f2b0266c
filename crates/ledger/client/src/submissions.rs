//! Delivers submissions to all settlement nodes, until a quorum has stored each.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    EncodedSubmission,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::{InvalidReason, LedgerRequest, SubmitStatus},
    wire::Outbox,
};

const FIRST_RETRY_MS: u64 = 1_000;
const MIN_BUSY_RETRY_MS: u64 = 50;
const MAX_RETRY_MS: u64 = 4_000;
const SUBMISSION_TIMEOUT_MS: u64 = 20_000;

/// What the nodes have said about a submission. None of this is final: only a receipt is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmissionOutcome {
    /// Eleven nodes have stored it, so a leader will include it.
    Stored,
    /// Six nodes, and so an honest one, have refused it. `reason` is the last one's.
    Invalid { reason: InvalidReason },
    /// The client has stopped sending it. The ledger may still execute it until it expires.
    TimedOut,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reply {
    Missing,
    Stored,
    Invalid,
}

struct Delivery {
    request: LedgerRequest,
    replies: [Reply; SETTLEMENT_NODE_COUNT],
    started_ms: u64,
    sent_ms: u64,
    retry_ms: u64,
}

impl Delivery {
    /// The retry interval grows with the age, so that slow nodes are not sent ever more copies.
    fn send(&mut self, now_ms: u64, nodes: &[PublicKey], outbox: &mut Outbox) {
        let recipients = nodes.iter().zip(self.replies).filter(|(_, reply)| *reply == Reply::Missing);
        outbox.broadcast(recipients.map(|(node, _)| *node), &self.request);
        self.sent_ms = now_ms;
        self.retry_ms = now_ms + (now_ms - self.started_ms).clamp(FIRST_RETRY_MS, MAX_RETRY_MS);
    }

    fn count_replies(&self, expected: Reply) -> usize {
        self.replies.iter().filter(|reply| **reply == expected).count()
    }
}

#[derive(Default)]
pub(crate) struct Submissions {
    deliveries: BTreeMap<Digest, Delivery>,
    /// No delivery is due before this time.
    next_retry_ms: Option<u64>,
}

impl Submissions {
    pub fn submit(
        &mut self,
        now_ms: u64,
        submission: EncodedSubmission,
        nodes: &[PublicKey],
        outbox: &mut Outbox,
    ) -> Digest {
        let digest = submission.compute_digest();
        let mut delivery = Delivery {
            request: LedgerRequest::Submit(submission),
            replies: [Reply::Missing; SETTLEMENT_NODE_COUNT],
            started_ms: now_ms,
            sent_ms: now_ms,
            retry_ms: now_ms,
        };
        delivery.send(now_ms, nodes, outbox);
        self.schedule_retry(delivery.retry_ms);
        self.deliveries.insert(digest, delivery);
        digest
    }

    pub fn is_pending(&self, digest: &Digest) -> bool {
        self.deliveries.contains_key(digest)
    }

    pub fn handle_status(
        &mut self,
        node_index: usize,
        digest: Digest,
        status: SubmitStatus,
    ) -> Option<SubmissionOutcome> {
        let delivery = self.deliveries.get_mut(&digest)?;
        let outcome = match status {
            SubmitStatus::Stored => {
                delivery.replies[node_index] = Reply::Stored;
                (delivery.count_replies(Reply::Stored) >= SETTLEMENT_QUORUM)
                    .then_some(SubmissionOutcome::Stored)?
            }
            SubmitStatus::Invalid { reason } => {
                delivery.replies[node_index] = Reply::Invalid;
                let is_refused = delivery.count_replies(Reply::Invalid) > SETTLEMENT_FAULT_BOUND;
                is_refused.then_some(SubmissionOutcome::Invalid { reason })?
            }
            SubmitStatus::Busy { retry_after_ms } => {
                // A hint only brings the retry forward, so that no node can postpone delivery to the others.
                let age_ms = delivery.sent_ms - delivery.started_ms;
                let delay_ms = u64::from(retry_after_ms).max(MIN_BUSY_RETRY_MS).max(age_ms);
                delivery.retry_ms = delivery.retry_ms.min(delivery.sent_ms + delay_ms);
                let retry_ms = delivery.retry_ms;
                self.schedule_retry(retry_ms);
                return None;
            }
        };
        self.deliveries.remove(&digest);
        if self.deliveries.is_empty() {
            self.next_retry_ms = None;
        }
        Some(outcome)
    }

    /// Resends what is due, and returns the digests that have timed out.
    pub fn advance(&mut self, now_ms: u64, nodes: &[PublicKey], outbox: &mut Outbox) -> Vec<Digest> {
        if self.next_retry_ms.is_none_or(|retry_ms| now_ms < retry_ms) {
            return Vec::new();
        }
        let is_expired =
            |_: &Digest, delivery: &mut Delivery| now_ms >= delivery.started_ms + SUBMISSION_TIMEOUT_MS;
        let expired_digests = self.deliveries.extract_if(.., is_expired).map(|(digest, _)| digest).collect();
        for delivery in self.deliveries.values_mut().filter(|delivery| delivery.retry_ms <= now_ms) {
            delivery.send(now_ms, nodes, outbox);
        }
        self.next_retry_ms = self.deliveries.values().map(|delivery| delivery.retry_ms).min();
        expired_digests
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_retry_ms
    }

    fn schedule_retry(&mut self, retry_ms: u64) {
        self.next_retry_ms = Some(self.next_retry_ms.map_or(retry_ms, |next_ms| next_ms.min(retry_ms)));
    }
}
