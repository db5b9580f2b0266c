//! Admits and verifies certified batches, and stores their witnesses before anything can be signed.

use vireo_crypto::PublicKey;
use vireo_protocol::{
    VenueCommittee,
    wire::{Envelope, Outbox},
};
use vireo_prover::{BodyMessage, CertifiedBatch, MAX_FETCHED_BODIES};

use super::InstructionCore;
use crate::{VerifiedBatch, backlog::Entry, messages::BatchKey, proposals::push_bounded};

/// A member reads a change within moments of the decision committee.
const MAX_EARLY_BATCHES: usize = 8;
const MAX_EARLY_BATCH_BYTES: usize = 4 << 20;
/// The time that a decision node has to return a body, besides two round trips.
const BODY_TIMEOUT_MS: u64 = 60;

impl InstructionCore {
    pub(super) fn handle_batch(&mut self, now_ms: u64, envelope: &Envelope, outbox: &mut Outbox) {
        let (sender, is_from_peer) = (envelope.peer, self.find_peer(&envelope.peer).is_some());
        if !is_from_peer && !self.is_decision_node(&sender) {
            return;
        }
        let Ok(batch) = envelope.decode::<CertifiedBatch>() else { return };
        if batch.body.is_some() && !is_from_peer && !self.election.is_leader() {
            outbox.send(sender, &BodyMessage::Unsubscribe);
        }
        if batch.certificate.revision <= self.configuration.get_change_count() {
            self.insert_batch(now_ms, sender, &batch);
            self.retry_parked_proposals(now_ms, outbox);
        } else if envelope.payload.len() <= MAX_EARLY_BATCH_BYTES {
            push_bounded(&mut self.early_batches, (sender, batch), MAX_EARLY_BATCHES);
        }
    }

    /// The leader fetches the bodies that it must prove. Another member fetches one shortly before the leader would
    /// time out on it, so that a coordinator cannot get a correct leader penalized for a batch that nobody can prove.
    pub(super) fn fetch_bodies(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let (term, delay_ms) = (self.election.get_term(), self.history.get_timeout_ms() * 2 / 3);
        let is_needed = |entry: &Entry| {
            (self.election.is_leader() && entry.is_waiting())
                || (!entry.is_proposed_in(term.number)
                    && now_ms >= entry.get_start_time(term).now_ms + delay_ms)
        };
        let timeout_ms = BODY_TIMEOUT_MS + 2 * self.liveness.get_round_trip_ms();
        for (source, roots) in
            self.backlog.schedule_body_fetches(now_ms, timeout_ms, &self.configuration, is_needed)
        {
            outbox.send(source, &BodyMessage::Fetch { roots });
        }
    }

    pub(super) fn handle_body_message(&mut self, envelope: &Envelope, outbox: &mut Outbox) {
        match envelope.decode().ok().filter(|_| self.is_decision_node(&envelope.peer)) {
            Some(BodyMessage::Bodies(bodies)) => bodies
                .iter()
                .take(MAX_FETCHED_BODIES)
                .for_each(|(root, body)| self.backlog.add_body(*root, body)),
            Some(BodyMessage::Offer(offers)) => {
                let keys = offers.into_iter().map(|(root, revision)| BatchKey { root, revision });
                let is_missing =
                    |key: &BatchKey| self.backlog.get_entry(key).is_none() && !self.backlog.is_closed(key);
                let roots: Vec<_> =
                    keys.take(MAX_FETCHED_BODIES).filter(is_missing).map(|key| key.root).collect();
                if !roots.is_empty() {
                    outbox.send(envelope.peer, &BodyMessage::Missing { roots });
                }
            }
            _ => {}
        }
    }

    pub(super) fn insert_batch(&mut self, now_ms: u64, sender: PublicKey, batch: &CertifiedBatch) {
        let key = BatchKey::from(&batch.certificate);
        if self.backlog.get_entry(&key).is_none() {
            match VerifiedBatch::new(&self.configuration, self.venue_id, batch, &mut self.rng) {
                Ok(verified) => {
                    self.defender.insert_batch(now_ms, verified.create_defences());
                    self.backlog.insert_batch(self.get_time(now_ms), sender, verified);
                }
                Err(error) => return tracing::warn!(%sender, %error, "dropping an invalid certified batch"),
            }
        }
        batch.body.iter().for_each(|body| self.backlog.add_body(key.root, body));
    }

    /// Includes replaced nodes, which deliver their last batches while their committee's keys are valid.
    fn is_decision_node(&self, key: &PublicKey) -> bool {
        self.venue.decision_nodes.contains(key)
            || (self.configuration.find_slot(key))
                .is_some_and(|slot| (slot.venue, slot.committee) == (self.venue_id, VenueCommittee::Decision))
    }
}
