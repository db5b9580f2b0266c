//! The lies of two decision members, the coordinator among them, and of two instruction members.

use vireo_crypto::{Digest, PublicKey, hash};
use vireo_decision::peer::{PeerMessage, RejectReason};
use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::{
    EncodedSubmission, Submission, VenueId,
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_prover::{BodyMessage, CertifiedBatch};

use super::Adversary;
use crate::{
    ByzantineBehavior,
    directory::{DIRECTORY, get_key},
};

impl Adversary {
    /// Sees every message and may alter it. Returns whether it is delivered.
    pub fn filter_message(
        &mut self,
        sender: &PublicKey,
        envelope: &mut Envelope,
        is_new_payload: bool,
    ) -> bool {
        match envelope.channel {
            Channel::SettlementPeer | Channel::LedgerResponse => return true,
            Channel::ToInstruction if is_new_payload => self.capture_batch(envelope),
            Channel::DecisionPeer if is_new_payload => {
                if let Ok(PeerMessage::Proposal(proposal)) = envelope.decode() {
                    self.proposed_auctions.add_auctions(&proposal.auctions);
                }
            }
            _ => {}
        }
        let mut behavior = None;
        if let Some(&venue) = self.faulty_venue_nodes.get(sender) {
            behavior = self.filter_outbound(venue, envelope);
        }
        if let Some(&venue) = self.faulty_venue_nodes.get(&envelope.peer)
            && self.plan.has_venue_behavior(venue, ByzantineBehavior::HiddenBestQuote)
            && self.remove_best_quotes(envelope)
        {
            behavior = Some(ByzantineBehavior::HiddenBestQuote);
        }
        behavior.inspect(|behavior| self.recorder.record_behavior(*behavior)).is_none()
    }

    fn capture_batch(&mut self, envelope: &Envelope) {
        if let Ok(batch) = envelope.decode::<CertifiedBatch>()
            && self.seen_roots.insert(batch.certificate.root)
        {
            self.captured_batches.push(batch);
        }
    }

    /// Removes the best quotes from a message to a faulty node. Returns whether the message only objects to their omission.
    fn remove_best_quotes(&mut self, envelope: &mut Envelope) -> bool {
        match (envelope.decode(), envelope.decode()) {
            (Ok(ToVenue::Orders { orders, .. } | ToVenue::Poll { overdue_orders: orders, .. }), _) => {
                for order in orders {
                    let digest =
                        order.get_authorization().compute_digest(DIRECTORY.configuration.get_network_id());
                    let best_dealer = self.workload.orders[&order.request.terms.reference].find_best_dealer();
                    self.best_dealers.extend(best_dealer.map(|dealer| (digest, get_key(dealer))));
                }
                false
            }
            (Ok(ToVenue::Responses(mut responses)), _) => {
                let best_quotes = responses.extract_if(.., |(digest, response)| {
                    self.best_dealers.get(digest) == Some(response.get_dealer())
                });
                best_quotes.for_each(|_| self.recorder.record_behavior(ByzantineBehavior::HiddenBestQuote));
                *envelope = Envelope::new(envelope.peer, &ToVenue::Responses(responses));
                false
            }
            (_, Ok(PeerMessage::Refusal { rejections, .. })) => {
                rejections.iter().any(|(_, reject_reason)| matches!(reject_reason, RejectReason::Omitted(_)))
            }
            _ => false,
        }
    }

    /// Returns the lie for which a faulty node's message is dropped.
    fn filter_outbound(&mut self, venue: VenueId, envelope: &mut Envelope) -> Option<ByzantineBehavior> {
        if envelope.channel == Channel::LedgerRequest {
            return self.filter_submission(venue, envelope);
        }
        let is_withheld = self.plan.has_venue_behavior(venue, ByzantineBehavior::WithheldCertificate)
            && match (envelope.decode(), envelope.decode(), envelope.decode()) {
                (Ok(PeerMessage::Certificate { .. } | PeerMessage::RootSignature { .. }), ..) => true,
                (_, Ok(ToMember::Matched { certificate, .. }), _) => {
                    !self.is_favoured(&certificate.root, &envelope.peer)
                }
                (.., Ok(CertifiedBatch { certificate, .. })) => {
                    !self.faulty_venue_nodes.contains_key(&envelope.peer)
                        && !self.is_favoured(&certificate.root, &envelope.peer)
                }
                _ => matches!(
                    (envelope.decode(), envelope.decode()),
                    (Ok(ToVenue::Certificate(_)), _) | (_, Ok(BodyMessage::Bodies(_)))
                ),
            };
        is_withheld.then_some(ByzantineBehavior::WithheldCertificate)
    }

    /// Returns whether `recipient` is among the half of the parties that get the certificate of `root`.
    fn is_favoured(&self, root: &Digest, recipient: &PublicKey) -> bool {
        hash("vireo/simulator", &(self.withholding_seed, root, recipient)).0[0] < 128
    }

    fn filter_submission(&mut self, venue: VenueId, envelope: &mut Envelope) -> Option<ByzantineBehavior> {
        let Ok(LedgerRequest::Submit(encoded)) = envelope.decode() else { return None };
        let mut submission = encoded.decode().ok()?;
        let has_behavior = |behavior| self.plan.has_venue_behavior(venue, behavior);
        let proof = match &mut submission {
            Submission::Evidence(_) if has_behavior(ByzantineBehavior::WithheldCertificate) => {
                return Some(ByzantineBehavior::WithheldCertificate);
            }
            Submission::Evidence(batch) => &mut batch.proof,
            Submission::Instructions(batch) => &mut batch.proof,
            _ => return None,
        };
        let selector = usize::from(encoded.compute_digest().0[0]);
        if has_behavior(ByzantineBehavior::BadProof)
            && !proof.0.is_empty()
            && (selector % 2 == 0 || !has_behavior(ByzantineBehavior::LeaderOnlySubmission))
        {
            let index = selector * proof.0.len() / 256;
            proof.0[index] ^= 1;
            *envelope =
                Envelope::new(envelope.peer, &LedgerRequest::Submit(EncodedSubmission::new(&submission)));
            self.recorder.record_behavior(ByzantineBehavior::BadProof);
            return None;
        }
        (has_behavior(ByzantineBehavior::LeaderOnlySubmission) && envelope.peer != self.leader)
            .then_some(ByzantineBehavior::LeaderOnlySubmission)
    }
}
