//! Decides which nodes verify a submission other than a dispute at once, and which stand by.
//!
//! A batch needs 11 verifiers, so 12 responsive nodes verify it and the others wait for 11 announcements. That is
//! as safe as verifying: the first correct node to accept an invalid batch would need 11 lying announcers. Nodes
//! may disagree on the selection, which costs only time, since a standby node verifies after a delay.
//!
//! The selection changes with the height, not with each submission, so only 12 nodes pay the fixed cost of a round.

use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};

use crate::node_set::{NodeIndex, NodeSet};

/// One more than a quorum, so that the slowest verifier does not set the latency.
const VERIFIER_COUNT: usize = SETTLEMENT_QUORUM + 1;
/// The number of heights after which one verifier and one standby node swap roles.
const ROTATION_BLOCKS: u64 = 8;
/// How long a peer counts as responsive after it has announced a submission.
const RESPONSIVE_MS: u64 = 400;

pub(super) struct VerifierSelector {
    own_index: NodeIndex,
    responsive_until_ms: [u64; SETTLEMENT_NODE_COUNT],
    /// They never count as responsive.
    pub slow_peers: NodeSet,
}

impl VerifierSelector {
    pub fn new(own_index: NodeIndex) -> Self {
        Self { own_index, responsive_until_ms: Default::default(), slow_peers: NodeSet::default() }
    }

    pub fn record_announcement(&mut self, now_ms: u64, peer: NodeIndex) {
        self.responsive_until_ms[peer] = now_ms + RESPONSIVE_MS;
    }

    /// Returns whether enough responsive peers precede this node in the order that `certified_height` selects.
    pub fn is_standby(&self, now_ms: u64, certified_height: u64) -> bool {
        let order =
            NodeSet::ALL.iter_after((certified_height / ROTATION_BLOCKS) as usize % SETTLEMENT_NODE_COUNT);
        let predecessors = order.take_while(|&index| index != self.own_index);
        let is_responsive =
            |&index: &NodeIndex| now_ms < self.responsive_until_ms[index] && !self.slow_peers.contains(index);
        predecessors.filter(is_responsive).count() >= VERIFIER_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_verifiers(responsive_nodes: &[NodeIndex], certified_height: u64) -> usize {
        let is_verifier = |&&own_index: &&NodeIndex| {
            let mut verifier_selector = VerifierSelector::new(own_index);
            responsive_nodes.iter().for_each(|&peer| verifier_selector.record_announcement(0, peer));
            !verifier_selector.is_standby(1, certified_height)
        };
        responsive_nodes.iter().filter(is_verifier).count()
    }

    #[test]
    fn assign_twelve_verifiers_or_every_responsive_node() {
        for (height, silent_count) in
            (0..16 * ROTATION_BLOCKS).flat_map(|height| (0..=5).map(move |count| (height, count)))
        {
            let responsive_nodes: Vec<_> = (silent_count..SETTLEMENT_NODE_COUNT).collect();
            let expected_count = responsive_nodes.len().min(VERIFIER_COUNT);
            assert_eq!(count_verifiers(&responsive_nodes, height), expected_count);
        }
    }
}
