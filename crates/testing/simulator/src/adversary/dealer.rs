//! A dealer that answers late or twice, signs expired quotes, and refuses, ignores or misfunds its awards.

use rand::{RngExt, seq::IteratorRandom};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Quote, QuoteFunding, Request, Response, UnsignedResponse,
    messages::{Heartbeat, ToMember, ToVenue},
    timing::{HEARTBEAT_INTERVAL_MS, MAX_WAIT_MS},
};
use vireo_protocol::{Side, wire::Envelope};
use vireo_prover::{FundingDraft, create_funded_quotes, testing::create_quote};

use super::Adversary;
use crate::{
    ByzantineBehavior::{self, *},
    directory::{DIRECTORY, LYING_DEALER, get_keys, get_member},
};

/// The lying dealer's first answer to one attempt.
pub(super) struct QuotedAttempt {
    quote: Quote,
    /// The node that has asked first.
    leader: PublicKey,
    /// When the quote is sent.
    response_ms: u64,
    /// That of the first line.
    side: Side,
    funding_expiry_ms: u64,
    /// What it does besides, or instead of, funding its award.
    lie: Option<ByzantineBehavior>,
    funding: Option<QuoteFunding>,
}

impl Adversary {
    pub(super) fn handle_dealer_message(&mut self, envelope: &Envelope) {
        match envelope.decode() {
            Ok(ToMember::Requests(requests)) => {
                requests.iter().for_each(|(_, request)| self.answer_request(envelope.peer, request))
            }
            Ok(ToMember::Awards(awards)) => {
                awards.iter().for_each(|award| self.answer_award(envelope.peer, award.order_digest))
            }
            _ => {}
        }
    }

    /// A dealer that delays auctions sends heartbeats, or else it would be waived at once.
    pub(super) fn send_heartbeats(&mut self, now_ms: u64) {
        let delays_auctions =
            [IgnoredAward, InvalidFunding, LateResponse].iter().any(|lie| self.plan.behaviors.contains(lie));
        if delays_auctions && now_ms >= self.next_heartbeat_ms {
            self.next_heartbeat_ms = now_ms + HEARTBEAT_INTERVAL_MS;
            let (gateway, heartbeat) =
                (get_member(LYING_DEALER).gateway, Heartbeat { absent_dealers: Vec::new(), is_idle: false });
            let nodes = DIRECTORY.configuration.venues.iter().flat_map(|venue| venue.decision_nodes);
            self.outgoing.extend(nodes.map(|node| (gateway, Envelope::new(node, &heartbeat))));
        }
    }

    fn select_quote_expiry_ms(&mut self, attempt_expiry_ms: u64) -> u64 {
        if !self.plan.behaviors.contains(&ExpiredQuote) {
            return attempt_expiry_ms;
        }
        self.recorder.record_behavior(ExpiredQuote);
        self.oracle.borrow().get_header().ledger_time_ms.saturating_add_signed(self.quote_lifetime_ms)
    }

    fn create_attempt(
        &mut self,
        leader: PublicKey,
        order_digest: Digest,
        request: &Request,
    ) -> QuotedAttempt {
        let (planned, order) = (&self.workload.orders[&request.terms.reference], &request.authorization.body);
        if planned.has_off_market_quote {
            self.recorder.record_behavior(OffMarketPrice);
        }
        let prices = planned.get_prices(LYING_DEALER).expect("the dealer is named").clone();
        let expiry_ms = self.select_quote_expiry_ms(order.expiry_ms);
        let response = create_quote(get_keys(LYING_DEALER), order_digest, prices, expiry_ms, &mut self.rng);
        let quote = response.as_quote().expect("the response is a quote").clone();
        let mut response_ms = self.recorder.get_time_ms();
        if self.plan.behaviors.contains(&LateResponse) {
            self.recorder.record_behavior(LateResponse);
            response_ms += DIRECTORY.market.quote_timeout_ms + self.rng.random_range(0..MAX_WAIT_MS);
        }
        let lies = [RefusedAward, IgnoredAward, Equivocation, InvalidFunding];
        QuotedAttempt {
            leader,
            response_ms,
            side: order.lines[0].assets.side,
            funding_expiry_ms: quote.get_funding_expiry_ms(order),
            lie: lies.into_iter().filter(|lie| self.plan.behaviors.contains(lie)).choose(&mut self.rng),
            funding: None,
            quote,
        }
    }

    fn answer_request(&mut self, node: PublicKey, request: &Request) {
        let order_digest =
            request.authorization.body.compute_digest(DIRECTORY.configuration.get_network_id());
        if !self.quoted_attempts.contains_key(&order_digest) {
            let attempt = self.create_attempt(node, order_digest, request);
            self.quoted_attempts.insert(order_digest, attempt);
        }
        let attempt = &self.quoted_attempts[&order_digest];
        let response = if attempt.lie == Some(Equivocation) && node != attempt.leader {
            self.recorder.record_behavior(Equivocation);
            UnsignedResponse::Decline { award_deadline_ms: attempt.quote.award_deadline_ms }
                .sign(&get_keys(LYING_DEALER).signing_key, order_digest)
        } else {
            Response::Quote(attempt.quote.clone(), None)
        };
        let delay_ms = attempt.response_ms.saturating_sub(self.recorder.get_time_ms());
        let envelope = Envelope::new(node, &ToVenue::Responses(vec![(order_digest, response)]));
        self.send_later(delay_ms, [(get_member(LYING_DEALER).gateway, envelope)]);
    }

    fn answer_award(&mut self, node: PublicKey, order_digest: Digest) {
        let Some(mut attempt) = self.quoted_attempts.remove(&order_digest) else { return };
        if attempt.funding.is_none() {
            attempt.funding = self.create_quote_funding(order_digest, &attempt);
        }
        if let Some(funding) = attempt.funding.clone() {
            let message = ToVenue::Fundings(vec![(order_digest, attempt.quote.dealer, funding)]);
            self.outgoing.push((get_member(LYING_DEALER).gateway, Envelope::new(node, &message)));
        }
        self.quoted_attempts.insert(order_digest, attempt);
    }

    fn create_quote_funding(
        &mut self,
        order_digest: Digest,
        attempt: &QuotedAttempt,
    ) -> Option<QuoteFunding> {
        let (keys, mut quote, mut expiry_ms) =
            (get_keys(LYING_DEALER), attempt.quote.clone(), attempt.funding_expiry_ms);
        attempt.lie.filter(|lie| *lie != Equivocation).inspect(|lie| self.recorder.record_behavior(*lie));
        match attempt.lie {
            Some(IgnoredAward | Equivocation) => return None,
            Some(RefusedAward) => {
                return Some(QuoteFunding::sign_shortfall(&keys.signing_key, &order_digest));
            }
            Some(InvalidFunding) if self.rng.random() => {
                let margin = if attempt.side == Side::Buy { 1 } else { -1 };
                quote.prices[0] = quote.prices[0].saturating_add_signed(margin);
            }
            Some(InvalidFunding) => expiry_ms = self.oracle.borrow().get_header().ledger_time_ms + 50,
            _ => {}
        }
        let (funding, memo_salt) = (self.create_funding(LYING_DEALER), self.rng.random());
        let draft = FundingDraft { keys, order_digest, quote: &quote, funding, expiry_ms, memo_salt };
        Some(QuoteFunding::Funded(Box::new(create_funded_quotes(vec![draft]).remove(0))))
    }
}
