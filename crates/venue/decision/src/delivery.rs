//! Hands certified batches to the instruction quorum: the manifest to every member, and the body only to the prover.

use std::collections::BTreeSet;

use vireo_crypto::PublicKey;
use vireo_protocol::{
    DecisionCertificate,
    limits::MAX_MESSAGE_BYTES,
    wire::{Envelope, Outbox},
};
use vireo_prover::{BodyMessage, CertifiedBatch, MAX_FETCHED_BODIES, SealedBatch};
use vireo_runtime::{Budget, Budgets};

use crate::{committee::Committee, store::Store};

/// The bytes that one instruction node may fetch. An answer therefore fits in a message.
const FETCH_BUDGET: Budget = Budget { capacity: MAX_MESSAGE_BYTES as u64 / 2, period_ms: 1_000 };

#[derive(Default)]
pub(crate) struct Delivery {
    /// The instruction nodes that need no body. A member that has just started sends bodies to all.
    unsubscribed: BTreeSet<PublicKey>,
    budgets: Budgets<PublicKey>,
}

impl Delivery {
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
            Ok(BodyMessage::Bodies(_)) | Err(_) => {}
        }
    }
}
