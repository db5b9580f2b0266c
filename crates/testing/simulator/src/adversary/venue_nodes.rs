//! The lies of two decision members, the coordinator among them, and of two instruction members.

use rand::RngExt;
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_decision::peer::PeerMessage;
use vireo_market::{
    Order, Response,
    messages::{Award, OverdueReport, SilentDealer, ToMember, ToVenue, get_coordinator_index},
    timing::UNCERTIFIED_HOLD_MS,
};
use vireo_protocol::{
    EncodedSubmission, Submission, VenueId,
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_prover::{BodyMessage, CertifiedBatch};

use super::Adversary;
use crate::{
    ByzantineBehavior,
    directory::{DEALERS, DIRECTORY, get_key, get_member, get_name},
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
            Channel::ToVenue => self.handle_venue_message(sender, envelope),
            _ => {}
        }
        let venue = self.faulty_venue_nodes.get(sender).copied();
        let behavior = venue.and_then(|venue| self.filter_outbound(sender, venue, envelope));
        behavior.inspect(|behavior| self.recorder.record_behavior(*behavior)).is_none()
    }

    fn capture_batch(&mut self, envelope: &Envelope) {
        if let Ok(batch) = envelope.decode::<CertifiedBatch>()
            && self.seen_roots.insert(batch.certificate.root)
        {
            self.captured_batches.push(batch);
        }
    }

    fn has_node_behavior(&self, node: &PublicKey, behavior: ByzantineBehavior) -> bool {
        self.faulty_venue_nodes.get(node).is_some_and(|venue| self.plan.has_venue_behavior(*venue, behavior))
    }

    fn list_faulty_members(&self, venue: VenueId) -> impl Iterator<Item = PublicKey> {
        let members = DIRECTORY.configuration.venues[usize::from(venue)].decision_nodes;
        members.into_iter().filter(|member| self.faulty_venue_nodes.contains_key(member))
    }

    /// Learns from a gateway's message to a decision node, and removes the best quotes from it if that node hides them.
    fn handle_venue_message(&mut self, gateway: &PublicKey, envelope: &mut Envelope) {
        let node = envelope.peer;
        match envelope.decode() {
            Ok(ToVenue::Orders { orders, .. }) => {
                orders.iter().for_each(|order| self.handle_order(gateway, node, order))
            }
            Ok(ToVenue::Poll { overdue_orders, .. }) => {
                overdue_orders.iter().for_each(|(order, _)| self.handle_order(gateway, node, order))
            }
            Ok(ToVenue::Responses(mut responses)) => {
                self.award_quotes(node, &responses);
                if self.has_node_behavior(&node, ByzantineBehavior::HiddenBestQuote) {
                    let best_quotes = responses.extract_if(.., |(digest, response)| {
                        self.best_dealers.get(digest) == Some(response.get_dealer())
                    });
                    best_quotes
                        .for_each(|_| self.recorder.record_behavior(ByzantineBehavior::HiddenBestQuote));
                    *envelope = Envelope::new(node, &ToVenue::Responses(responses));
                }
            }
            Ok(ToVenue::Fundings(fundings)) => (self.fundings)
                .extend(fundings.into_iter().map(|(digest, dealer, funding)| ((digest, dealer), funding))),
            _ => {}
        }
    }

    fn handle_order(&mut self, gateway: &PublicKey, node: PublicKey, order: &Order) {
        let best_dealer = self.workload.orders[&order.request.terms.reference].find_best_dealer();
        let Some((dealer, &venue)) = best_dealer.map(get_key).zip(self.faulty_venue_nodes.get(&node)) else {
            return;
        };
        let order_digest = order.get_authorization().compute_digest(DIRECTORY.configuration.get_network_id());
        self.best_dealers.insert(order_digest, dealer);
        if !self.plan.has_venue_behavior(venue, ByzantineBehavior::FalseReport) {
            return;
        }
        self.recorder.record_behavior(ByzantineBehavior::FalseReport);
        let (dealers, is_awarded) = (order.terms.get_dealer_mask(&dealer), self.rng.random());
        let message = ToMember::Overdue(vec![OverdueReport { order_digest, dealers, is_awarded }]);
        for member in Vec::from_iter(self.list_faulty_members(venue)) {
            self.outgoing.push((member, Envelope::new(*gateway, &message)));
        }
    }

    /// Awards the quotes that `node` receives, if it locks notes or if it supplies a forger with losers' fundings.
    fn award_quotes(&mut self, node: PublicKey, responses: &[(Digest, Response)]) {
        use ByzantineBehavior::*;
        let supplies_forger = (0..).zip(&DIRECTORY.configuration.venues).any(|(venue, committees)| {
            committees.decision_nodes[get_coordinator_index(venue)] == node
                && [FalseClaim, ForgedTrade].into_iter().any(|lie| self.plan.has_venue_behavior(venue, lie))
        });
        let locks_notes = self.has_node_behavior(&node, AwardedLoser);
        if !(locks_notes || (supplies_forger && self.rng.random())) {
            return;
        }
        for (order_digest, response) in responses {
            let (dealer, name) = (*response.get_dealer(), get_name(response.get_dealer()));
            if response.as_quote().is_some() && DEALERS.contains(&name) {
                self.recorder.record_behavior(AwardedLoser);
                let message =
                    ToMember::Awards(vec![Award { order_digest: *order_digest, dealer, resent: None }]);
                let gateway = get_member(name).gateway;
                self.outgoing.push((node, Envelope::new(gateway, &message)));
                if locks_notes {
                    let win = Envelope::new(gateway, &ToMember::Wins(vec![(*order_digest, dealer)]));
                    let liars = Vec::from_iter(self.list_faulty_members(self.faulty_venue_nodes[&node]));
                    self.send_later(100, liars.into_iter().map(|liar| (liar, win.clone())));
                }
            }
        }
    }

    /// Lists every correct dealer as silent, if `envelope` answers a poll.
    fn falsify_silence(envelope: &mut Envelope) {
        if let Ok(ToMember::Acknowledgement { round, credit, load, silent_dealers: Some(_) }) =
            envelope.decode()
        {
            let dealers = DEALERS.map(|dealer| SilentDealer {
                dealer: get_key(dealer),
                duration_ms: 60_000,
                is_gateway_running: true,
            });
            let message =
                ToMember::Acknowledgement { round, credit, load, silent_dealers: Some(dealers.into()) };
            *envelope = Envelope::new(envelope.peer, &message);
        }
    }

    /// Returns whether `envelope` is a proposal that is sent only later. All its recipients get the same delay.
    fn delay_proposal(&mut self, sender: &PublicKey, envelope: &Envelope) -> bool {
        let Ok(PeerMessage::Proposal(proposal)) = envelope.decode() else { return false };
        let digest = hash("vireo/simulator", &(self.withholding_seed, proposal));
        let is_new = self.delayed_proposals.insert((envelope.peer, digest));
        if is_new {
            let delay_ms = u64::from(digest.0[0]) * (UNCERTIFIED_HOLD_MS + 1_000) / 256;
            self.send_later(delay_ms, [(*sender, envelope.clone())]);
        }
        is_new
    }

    /// Returns the lie for which a faulty node's message is dropped.
    fn filter_outbound(
        &mut self,
        sender: &PublicKey,
        venue: VenueId,
        envelope: &mut Envelope,
    ) -> Option<ByzantineBehavior> {
        if self.plan.has_venue_behavior(venue, ByzantineBehavior::FalseReport) {
            Self::falsify_silence(envelope);
        }
        if self.plan.has_venue_behavior(venue, ByzantineBehavior::LateProposal)
            && self.delay_proposal(sender, envelope)
        {
            return Some(ByzantineBehavior::LateProposal);
        }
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
