//! Follows the changes of the venue's two committees.
//!
//! The members generate a new group key before a change names it. Each switches to its new share when it reads
//! that change, and a batch that the previous key has signed still executes during the change's overlap. A member
//! that has lost its slot, or lacks the share, signs nothing and keeps defending the claims that it knows.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_protocol::{Configuration, wire::Outbox};

use super::InstructionCore;
use crate::{KeyShare, backlog::Entry};

pub(super) type KeyShareSource = Box<dyn FnMut(&PublicKey) -> Option<KeyShare>>;

impl InstructionCore {
    /// `find_key_share` returns this member's share of a group key that a change has named.
    pub fn with_key_share_source(
        self,
        find_key_share: impl FnMut(&PublicKey) -> Option<KeyShare> + 'static,
    ) -> Self {
        Self { key_share_source: Some(Box::new(find_key_share)), ..self }
    }

    pub(super) fn has_slot(&self) -> bool {
        self.venue.instruction_nodes[self.member_index] == self.node_key
    }

    /// Returns whether this member has its slot, and a share of the current group key.
    pub(super) fn is_signer(&self) -> bool {
        self.has_slot() && self.group_key == self.venue.instruction_key
    }

    pub(super) fn set_configuration(
        &mut self,
        now_ms: u64,
        configuration: Arc<Configuration>,
        outbox: &mut Outbox,
    ) {
        let previous_revision = self.configuration.get_revisions(self.venue_id).instruction;
        let previous_nodes = self.venue.instruction_nodes;
        self.venue = configuration.venues[usize::from(self.venue_id)].clone();
        self.defender.set_configuration(configuration.clone());
        self.configuration = configuration;
        let revision = self.configuration.get_revisions(self.venue_id).instruction;
        if revision != previous_revision {
            tracing::info!(revision, has_slot = self.has_slot(), "the instruction quorum has changed");
            // A batch under expired keys has no event, so one that is already signed is proposed again too.
            self.submitter.cancel_unsigned_batches(|_| true);
            for key in Vec::from_iter(self.backlog.list_open_entries().map(Entry::get_key)) {
                self.backlog.release_batch(now_ms, &key);
            }
            for (index, previous_key) in previous_nodes.into_iter().enumerate() {
                if index != self.member_index && previous_key != self.venue.instruction_nodes[index] {
                    self.liveness.record_disconnect(index);
                }
            }
            self.coordinator.set_quorum(self.key_share.clone(), self.venue.instruction_nodes);
            self.load_key_share();
        }
        for (sender, batch) in std::mem::take(&mut self.early_batches) {
            self.insert_batch(now_ms, sender, &batch);
        }
        self.retry_parked_proposals(now_ms, outbox);
    }

    /// Switches to the share of the current group key, unless this member has it or has no use for it.
    pub(super) fn load_key_share(&mut self) {
        if self.is_signer() || !self.has_slot() {
            return;
        }
        let group_key = self.venue.instruction_key;
        let key_share =
            (self.key_share_source.as_mut().and_then(|find_key_share| find_key_share(&group_key))).filter(
                |share| (share.get_group_key(), share.get_member_index()) == (group_key, self.member_index),
            );
        let Some(key_share) = key_share else {
            return tracing::error!(%group_key, "this member has no share of the venue's group key");
        };
        (self.key_share, self.group_key) = (Arc::new(key_share), group_key);
        self.coordinator.set_quorum(self.key_share.clone(), self.venue.instruction_nodes);
        self.liveness.request_probe();
    }
}
