//! Selects the members that verify and sign a coordinator's next batch. Only five do, unless one of them is late.

use vireo_protocol::limits::DECISION_QUORUM;
use vireo_rounds::{LatencyEstimator, is_outlier};

use crate::{
    committee::{Committee, MemberIndex},
    pacing::Pacing,
    pending_batch::PendingBatch,
};

/// Bounds the time that the preferred members have before the others are asked.
const MAX_WIDEN_TIMEOUT_MS: u64 = 400;

pub(crate) struct SignerSelector {
    own_index: MemberIndex,
    /// The other members, in order of preference. The order changes only when one is slow, so the senders of a dealer's
    /// reports show nothing of other batches.
    peers: Vec<MemberIndex>,
    /// Whether this member's own signature was slow, as it is with a slow disk.
    is_own_signature_slow: bool,
    /// From a proposal to its median signature, which two slow members cannot raise.
    latency: LatencyEstimator,
}

impl SignerSelector {
    pub fn new(committee: &Committee) -> Self {
        let (peers, latency) = (committee.list_peers().collect(), LatencyEstimator::default());
        Self { own_index: committee.own_index, peers, is_own_signature_slow: false, latency }
    }

    pub fn list_preferred_peers(&self) -> impl Iterator<Item = MemberIndex> {
        self.peers.iter().copied().take(DECISION_QUORUM - usize::from(!self.is_own_signature_slow))
    }

    pub fn get_widen_timeout_ms(&self, pacing: Pacing) -> u64 {
        self.latency.get_upper_bound_ms().clamp(pacing.get_min_widen_timeout_ms(), MAX_WIDEN_TIMEOUT_MS)
            + pacing.get_repeat_delay_ms()
    }

    pub fn demote_peer(&mut self, member: MemberIndex) {
        self.peers.sort_by_key(|peer| *peer == member);
    }

    /// Prefers the fast signers of a certified batch, then the members that were not asked, then the slow ones.
    pub fn record_certificate(&mut self, batch: &PendingBatch) {
        let mut latencies_ms = batch.list_latencies_ms();
        latencies_ms.sort_unstable();
        let (median_ms, _) = latencies_ms[latencies_ms.len() / 2];
        self.latency.add_sample(median_ms.min(MAX_WIDEN_TIMEOUT_MS));
        latencies_ms.retain(|(latency_ms, _)| !is_outlier(*latency_ms, median_ms));
        let is_slow = |member| latencies_ms.iter().all(|(_, signer)| *signer != member);
        self.peers.sort_by_key(|peer| (is_slow(*peer), batch.is_asked(*peer), !batch.has_signed(*peer)));
        self.is_own_signature_slow = is_slow(self.own_index);
    }
}
