//! Hands certified batches to the instruction quorum: the manifest to every member, and the body only to the prover.
//!
//! The coordinator may withhold a batch, or be cut off from the quorum. So each other signer offers it to the instruction
//! node with its own index, and delivers it if that node lacks it. Three correct signers reach one correct node.

use std::collections::{BTreeSet, VecDeque};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    DecisionCertificate, Revision,
    limits::MAX_MESSAGE_BYTES,
    wire::{Envelope, Outbox},
};
use vireo_prover::{BodyMessage, CertifiedBatch, MAX_FETCHED_BODIES, SealedBatch};
use vireo_runtime::{Budget, Budgets};

use crate::{committee::Committee, store::Store};

/// The bytes that one instruction node may fetch. An answer therefore fits in a message.
const FETCH_BUDGET: Budget = Budget { capacity: MAX_MESSAGE_BYTES as u64 / 2, period_ms: 1_000 };
/// The time that a coordinator's own delivery has to arrive.
const OFFER_DELAY_MS: u64 = 100;
/// Offers are due at multiples of this, which bounds the number of messages.
const OFFER_INTERVAL_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Delivery {
    /// The instruction nodes that need no body. A member that has just started sends bodies to all.
    unsubscribed: BTreeSet<PublicKey>,
    budgets: Budgets<PublicKey>,
    /// (due time, (root, revision)), oldest first.
    offers: VecDeque<(u64, (Digest, Revision))>,
}

impl Delivery {
    pub fn schedule_offer(&mut self, now_ms: u64, certificate: &DecisionCertificate) {
        let due_ms = (now_ms + OFFER_DELAY_MS).next_multiple_of(OFFER_INTERVAL_MS);
        self.offers.push_back((due_ms, (certificate.root, certificate.revision)));
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.offers.front().map(|(due_ms, _)| *due_ms)
    }

    pub fn send_due_offers(&mut self, now_ms: u64, committee: &Committee, outbox: &mut Outbox) {
        let due_offers = std::iter::from_fn(|| self.offers.pop_front_if(|(due_ms, _)| *due_ms <= now_ms));
        let node = committee.get_venue().instruction_nodes[usize::from(committee.own_index)];
        for offers in Vec::from_iter(due_offers.map(|(_, offer)| offer)).chunks(MAX_FETCHED_BODIES) {
            outbox.send(node, &BodyMessage::Offer(offers.to_vec()));
        }
    }

    pub fn send_batch(
        &self,
        committee: &Committee,
        certificate: &DecisionCertificate,
        sealed: &SealedBatch,
        outbox: &mut Outbox,
    ) {
        let nodes = committee.get_venue().instruction_nodes.into_iter();
        let (others, provers): (Vec<_>, _) = nodes.partition(|node| self.unsubscribed.contains(node));
        for (recipients, body) in [(provers, Some(sealed.body.clone())), (others, None)] {
            let (certificate, manifest) = (certificate.clone(), sealed.manifest.clone());
            outbox.broadcast(recipients, &CertifiedBatch { certificate, manifest, body });
        }
    }

    pub fn handle_request(
        &mut self,
        now_ms: u64,
        committee: &Committee,
        store: &Store,
        envelope: &Envelope,
        outbox: &mut Outbox,
    ) {
        let peer = envelope.peer;
        if !committee.get_venue().instruction_nodes.contains(&peer) {
            return;
        }
        match envelope.decode() {
            Ok(BodyMessage::Unsubscribe) => drop(self.unsubscribed.insert(peer)),
            Ok(BodyMessage::Fetch { roots }) => {
                self.unsubscribed.remove(&peer);
                let bodies = (roots.into_iter().take(MAX_FETCHED_BODIES))
                    .filter_map(|root| Some((root, store.get(&root)?.sealed.as_ref()?.body.clone())))
                    .take_while(|(_, body)| {
                        self.budgets.try_spend_tokens(now_ms, peer, FETCH_BUDGET, body.0.len() as u64)
                    });
                outbox.send(peer, &BodyMessage::Bodies(bodies.collect()));
            }
            Ok(BodyMessage::Missing { roots }) => {
                for batch in roots.iter().take(MAX_FETCHED_BODIES).filter_map(|root| store.get(root)) {
                    if let (Some(certificate), Some(sealed)) = (&batch.certificate, &batch.sealed)
                        && self.budgets.try_spend_tokens(
                            now_ms,
                            peer,
                            FETCH_BUDGET,
                            sealed.get_byte_count() as u64,
                        )
                    {
                        self.send_batch(committee, certificate, sealed, outbox);
                    }
                }
            }
            Ok(BodyMessage::Bodies(_) | BodyMessage::Offer(_)) | Err(_) => {}
        }
    }
}
