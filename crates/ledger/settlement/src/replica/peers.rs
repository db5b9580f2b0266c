//! The exchange of announcements, submissions, blocks and header signatures with the other 15 nodes.

use std::sync::Arc;

use vireo_crypto::{Digest, Signature};

use super::{Effects, Replica};
use crate::{
    Block, MAX_SUBMISSIONS_PER_BLOCK, NodeIndex, PeerMessage, ReplicaMessage, message::MAX_ITEMS_PER_MESSAGE,
    node_set::NodeSet,
};

/// The period at which announcements and signatures are repeated, and the peers' quotas are renewed.
pub(super) const RETRANSMIT_INTERVAL_MS: u64 = 500;
/// The bytes of submissions and blocks that one peer may request in each period.
const MAX_SERVED_BYTES: usize = 16 << 20;
/// How long a block may trail the vote that names it, which travels on another connection.
const BLOCK_FETCH_DELAY_MS: u64 = 30;
const BLOCK_FETCH_RETRY_MS: u64 = 100;
const BLOCK_FETCH_PEER_COUNT: usize = 3;
/// How far above the certified height a block is logged before consensus names it. Only its height prunes it.
const MAX_EARLY_BLOCK_LEAD: u64 = 8;

impl Replica {
    fn send(&self, peer: NodeIndex, message: &PeerMessage, effects: &mut Effects) {
        effects.outbox.send(self.configuration.settlement_nodes[peer], message);
    }

    pub(super) fn broadcast(&self, message: ReplicaMessage, effects: &mut Effects) {
        let peers = NodeSet::from_peers_of(self.own_index).iter_after(self.own_index);
        let keys = peers.map(|peer| self.configuration.settlement_nodes[peer]);
        effects.outbox.broadcast(keys, &PeerMessage::Replica(message));
    }

    pub(super) fn announce_submissions(&self, digests: &[Digest], effects: &mut Effects) {
        for chunk in digests.chunks(MAX_ITEMS_PER_MESSAGE) {
            self.broadcast(ReplicaMessage::Announce(chunk.to_vec()), effects);
        }
    }

    pub(super) fn broadcast_progress(&self, signatures: Vec<(u64, Signature)>, effects: &mut Effects) {
        self.broadcast(
            ReplicaMessage::Progress { certified_height: self.certified_height, signatures },
            effects,
        );
    }

    pub(super) fn handle_message(
        &mut self,
        now_ms: u64,
        peer: NodeIndex,
        message: ReplicaMessage,
        effects: &mut Effects,
    ) {
        self.peer_monitor.record_message(now_ms, peer);
        match message {
            ReplicaMessage::Announce(digests) => {
                for digest in digests.into_iter().take(MAX_ITEMS_PER_MESSAGE) {
                    self.mempool.add_holder(now_ms, digest, peer);
                }
            }
            ReplicaMessage::GetSubmissions(digests) => self.serve_submissions(peer, &digests, effects),
            ReplicaMessage::Proposal(block) => self.receive_block(now_ms, peer, block, true),
            ReplicaMessage::GetBlocks(digests) => self.serve_blocks(peer, &digests, effects),
            ReplicaMessage::Blocks(blocks) => {
                for block in blocks.into_iter().take(MAX_ITEMS_PER_MESSAGE) {
                    self.receive_block(now_ms, peer, block, false);
                }
            }
            ReplicaMessage::Progress { certified_height, signatures } => {
                self.catch_up.set_peer_height(peer, certified_height);
                let signed_height = signatures.last().map_or(0, |&(height, _)| height);
                self.peer_monitor.record_height(now_ms, peer, certified_height.max(signed_height));
                for (height, signature) in signatures.into_iter().take(MAX_ITEMS_PER_MESSAGE) {
                    self.certifier.add_signature(peer, height, signature);
                }
            }
        }
    }

    fn receive_block(&mut self, now_ms: u64, peer: NodeIndex, block: Arc<Block>, is_proposal: bool) {
        if block.submissions.len() > MAX_SUBMISSIONS_PER_BLOCK {
            return;
        }
        let digest = block.compute_digest(self.configuration.get_network_id());
        // The leader syncs the block and its vote before consensus names the block. This node's sync overlaps those.
        if is_proposal
            && let Some(open) = &mut self.open_view
            && (open.view, open.leader, open.has_block) == (block.view, peer, false)
            && open.view > self.view_votes.proposal.0
            && (1..=MAX_EARLY_BLOCK_LEAD).contains(&block.height.saturating_sub(self.certified_height))
        {
            open.has_block = true;
            return self.chain.add_block(now_ms, digest, block);
        }
        let was_known = self.chain.get_block(&digest).is_some();
        let is_buffered = is_proposal || self.chain.is_missing_for_consensus_request(&digest);
        self.chain.receive_block(now_ms, digest, block, is_buffered.then_some(peer));
        if !is_proposal && !was_known && self.chain.get_block(&digest).is_some() {
            // Its parent may be missing too, and is not in flight.
            self.block_request_at_ms = Some(now_ms);
        }
    }

    fn serve_submissions(&mut self, peer: NodeIndex, digests: &[Digest], effects: &mut Effects) {
        for digest in digests.iter().take(MAX_ITEMS_PER_MESSAGE) {
            if self.served_bytes[peer] < MAX_SERVED_BYTES
                && let Some(encoded) = self.mempool.get_encoded(digest)
            {
                self.served_bytes[peer] += encoded.0.len();
                self.send(peer, &PeerMessage::Submission(encoded.clone()), effects);
            }
        }
    }

    fn serve_blocks(&mut self, peer: NodeIndex, digests: &[Digest], effects: &mut Effects) {
        let mut blocks = Vec::new();
        for digest in digests.iter().take(MAX_ITEMS_PER_MESSAGE) {
            if self.served_bytes[peer] < MAX_SERVED_BYTES
                && let Some(known) = self.chain.get_block(digest)
            {
                self.served_bytes[peer] += size_of::<Block>() + size_of_val(&known.block.submissions[..]);
                blocks.push(known.block.clone());
            }
        }
        if !blocks.is_empty() {
            self.send(peer, &PeerMessage::Replica(ReplicaMessage::Blocks(blocks)), effects);
        }
    }

    pub(super) fn request_submissions(&mut self, now_ms: u64, effects: &mut Effects) {
        for (peer, digests) in self.mempool.take_requests(now_ms, self.list_silent_peers()) {
            for chunk in digests.chunks(MAX_ITEMS_PER_MESSAGE) {
                self.send(
                    peer,
                    &PeerMessage::Replica(ReplicaMessage::GetSubmissions(chunk.to_vec())),
                    effects,
                );
            }
        }
    }

    pub(super) fn request_blocks(&mut self, now_ms: u64, effects: &mut Effects) {
        let committee_height = self.catch_up.compute_committee_height();
        if self.chain.list_missing(committee_height).next().is_none() {
            self.block_request_at_ms = None;
            return;
        }
        if now_ms < *self.block_request_at_ms.get_or_insert(now_ms + BLOCK_FETCH_DELAY_MS) {
            return;
        }
        self.block_request_at_ms = Some(now_ms + BLOCK_FETCH_RETRY_MS);
        let message = PeerMessage::Replica(ReplicaMessage::GetBlocks(
            self.chain.list_missing(committee_height).collect(),
        ));
        let silent_peers = self.list_silent_peers();
        let peers = NodeSet::from_peers_of(self.own_index).filter(|peer| !silent_peers.contains(peer));
        for peer in peers.iter_after(self.last_block_source).take(BLOCK_FETCH_PEER_COUNT) {
            self.last_block_source = peer;
            self.send(peer, &message, effects);
        }
    }

    /// Repeats what a lost message or a restart may have withheld from a peer.
    pub(super) fn retransmit_state(&mut self, now_ms: u64, effects: &mut Effects) {
        if now_ms < self.retransmit_at_ms {
            return;
        }
        self.retransmit_at_ms = now_ms + RETRANSMIT_INTERVAL_MS;
        self.served_bytes = Default::default();
        let unfinalized = self.mempool.list_unfinalized(now_ms.saturating_sub(RETRANSMIT_INTERVAL_MS));
        self.announce_submissions(&unfinalized.take(MAX_ITEMS_PER_MESSAGE).collect::<Vec<_>>(), effects);
        self.broadcast_progress(self.certifier.list_own_signatures().collect(), effects);
    }
}
