//! Answers each award with a funded quote or a shortfall.

use std::sync::Arc;

use smallvec::SmallVec;
use vireo_crypto::PublicKey;
use vireo_market::{Quote, Request, Response, messages::Award};
use vireo_protocol::{VenueId, limits::DECISION_WEAK_QUORUM};
use vireo_wallet::GroupId;

use super::{
    Dealers,
    funding::{AwardTerms, FundingAction},
    quote_state::{QuoteAction, QuoteEvent, Stage},
    requests::{FORGERY_BUDGET, MAX_BACKLOG_MESSAGES, MAX_DEFERRED_MESSAGES, push_deferred},
    signing::UnsignedMessage,
};
use crate::{
    accounts::ReservationId,
    api::{OrderAlias, QuoteState},
    context::Context,
    log::LogRecord,
    quote_records::{Answer, AnswerRecord, QuoteKey, QuoteRecord, RequestId},
};

impl Dealers {
    pub fn handle_awards(&mut self, context: &mut Context, sender: PublicKey, awards: Vec<Award>) {
        awards.into_iter().for_each(|award| self.handle_award(context, sender, award));
    }

    pub(super) fn handle_deferred_awards(&mut self, context: &mut Context) {
        for (sender, award) in std::mem::take(&mut self.deferred_awards) {
            self.handle_award(context, sender, award);
        }
    }

    /// The kill switch and the dealer's limits do not void a signed quote.
    fn handle_award(&mut self, context: &mut Context, sender: PublicKey, mut award: Award) {
        let dealer = context.accounts.find_account(&award.dealer);
        let Some((dealer, node)) = dealer.zip(context.venues.find_node(&sender)) else { return };
        if context.complete.is_none() || self.is_fenced {
            self.has_fenced_messages |= self.is_fenced;
            return push_deferred(&mut self.deferred_awards, (sender, award), MAX_BACKLOG_MESSAGES);
        }
        let key = (award.order_digest, dealer);
        if let Some(resent) = award.resent.take() {
            match self.quotes.get(&key).filter(|open| open.get_stage() != Stage::Shown) {
                None => self.adopt_quote(context, sender, key, *resent),
                // A lost log has made the gateway answer twice, and only one quote's notes may be in flight.
                Some(open) if open.get_quote() != Some(&resent.1) => return,
                Some(_) => {}
            }
        }
        let Some(open) = self.quotes.get(&key) else { return };
        // A member that has been sent the quote is never ignored, since its silence would show that the quote has won.
        let is_admitted = open.requesters.iter().any(|(requester, _)| *requester == sender)
            || (!self.client_limits.is_member_excluded(context.now_ms, sender, open.get_pair(dealer))
                && self.is_open_to_venue(context, key, node.venue));
        let is_live = context.estimate_ledger_time_ms() < open.times.award_deadline_ms
            && context.now_ms < open.times.local_award_deadline_ms
            && (open.get_quote().and_then(|quote| quote.max_wall_time_ms))
                .is_none_or(|bound_ms| context.get_wall_time_ms() < bound_ms);
        if !is_admitted || !is_live {
            return;
        }
        if self.awaits_earlier_outcome(context.now_ms, key) {
            return push_deferred(&mut self.deferred_awards, (sender, award), MAX_DEFERRED_MESSAGES);
        }
        let open = &mut self.quotes[&key];
        let is_new_member = !open.awarders.contains(&sender);
        open.awarders.extend(is_new_member.then_some(sender));
        match (open.apply_event(QuoteEvent::Award), open.reservation) {
            (QuoteAction::ReserveNotes, _) if open.get_order().is_netted => {
                self.reserve_credit(context, key, sender)
            }
            (QuoteAction::RenewFunding, _) if open.get_order().is_netted => self.send_funding(key, sender),
            (QuoteAction::ReserveNotes, _) => {
                let (award, related_ids) = self.create_award_terms(key, sender, node.venue);
                let Context { accounts, now_ms, rng, .. } = context;
                let id = self.reservations.reserve_notes(accounts, *now_ms, award, related_ids, rng);
                self.quotes[&key].reservation = Some(id);
                self.apply_funding_actions(context);
            }
            (QuoteAction::RenewFunding, Some(id))
                if self.reservations.renew_hold(
                    &mut context.accounts,
                    context.now_ms,
                    id,
                    (sender, is_new_member),
                ) =>
            {
                self.send_funding(key, sender)
            }
            (QuoteAction::None, Some(id)) if open.awarders.len() >= DECISION_WEAK_QUORUM => {
                self.reservations.confirm_award(id)
            }
            (QuoteAction::None, None) if open.awarders.len() >= DECISION_WEAK_QUORUM => {
                self.confirm_credit_award(context, key)
            }
            (QuoteAction::SendFunding, _) => self.send_funding(key, sender),
            _ => {}
        }
    }

    /// Takes over a quote that a resent award shows this dealer to have signed, and that the log lacks.
    fn adopt_quote(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        key: QuoteKey,
        (request, quote): (Arc<Request>, Quote),
    ) {
        let ((order_digest, dealer), order) = (key, &request.authorization.body);
        let budget_key = (sender, context.accounts[dealer].keys.get_account());
        let order_alias = OrderAlias::derive(&context.accounts[dealer].keys.viewing_key, order);
        if quote.award_deadline_ms <= context.estimate_ledger_time_ms()
            || self.traded_requests.contains(dealer, order, order_alias)
            || !self.forgery_budgets.has_token(context.now_ms, &budget_key, FORGERY_BUDGET)
        {
            return;
        }
        // The dealer signs only for a verified request, and these two digests bind the signature to `request`.
        let is_authentic = quote.dealer == budget_key.1
            && order.compute_digest(context.configuration.get_network_id()) == order_digest
            && request.terms.compute_digest() == order.terms_digest
            && quote.has_valid_signature(&order_digest);
        if !is_authentic {
            return self.forgery_budgets.spend_tokens(context.now_ms, budget_key, FORGERY_BUDGET, 1);
        }
        let answer = Answer { prices: quote.prices.clone(), lifetime_ms: None, state: QuoteState::Sent };
        let (request_id, response) = (RequestId::Hidden, Response::Quote(quote, None));
        let record = Arc::new(AnswerRecord { order_digest, request, request_id, answer, response });
        context.log.append_change(LogRecord::Quote(QuoteRecord::Answered(record.clone())));
        let requesters = self.quotes.remove(key).map(|shown| shown.requesters).unwrap_or_default();
        self.insert_answered(context, dealer, record);
        requesters.iter().for_each(|requester| self.send_response(context, key, *requester));
        self.quotes[&key].requesters = requesters;
    }

    /// Returns what the award of the quote `key` asks for, and the reservations of the other attempts at its order.
    pub(super) fn create_award_terms(
        &self,
        key: QuoteKey,
        member: PublicKey,
        venue: VenueId,
    ) -> (AwardTerms, SmallVec<[ReservationId; 1]>) {
        let open = &self.quotes[&key];
        let legs = open.get_quote().and_then(|quote| open.compute_legs(&quote.prices));
        let legs = legs.expect("only a quote whose cash is in range is signed");
        let attempts = self.quotes.list_attempts(key.1, open.order_alias);
        let related_ids = attempts.iter().filter_map(|other| self.quotes[other].reservation).collect();
        let was_refused = attempts.iter().any(|other| self.quotes[other].get_stage() == Stage::Refused);
        let is_repeatable = open.request.terms.expiry_reduction_ms == 0
            && !matches!(open.request_id, RequestId::AcceptedPrice(_));
        let pair = open.get_pair(key.1);
        (
            AwardTerms { order_digest: key.0, pair, member, venue, legs, was_refused, is_repeatable },
            related_ids,
        )
    }

    /// Handles the allocator's answer to an award. `inputs` is empty for a shortfall.
    pub fn handle_allocation(&mut self, context: &mut Context, id: ReservationId, inputs: Vec<GroupId>) {
        self.reservations.handle_allocation(id, inputs);
        self.apply_funding_actions(context);
    }

    pub(super) fn apply_funding_actions(&mut self, context: &mut Context) {
        for action in self.reservations.take_actions() {
            match action {
                FundingAction::Sign { dealer, attempts, inputs } => attempts.into_iter().for_each(|digest| {
                    self.sign_funding(
                        context,
                        (digest, dealer),
                        Some(&inputs[..]).filter(|inputs| !inputs.is_empty()),
                    )
                }),
                FundingAction::LogRenewal { dealer, attempts } => {
                    attempts.into_iter().for_each(|digest| self.log_renewal(context, (digest, dealer)))
                }
                FundingAction::Distrust(pair) => self.client_limits.distrust_client(pair),
                // The venue's reports may not have reached a gateway without its lease.
                FundingAction::CountFailedMatch(..) if self.is_fenced => {}
                FundingAction::CountFailedMatch(member, pair) => {
                    self.client_limits.record_failed_award(context, member, pair)
                }
                FundingAction::YieldNotes(holding, holders) => self.starved_assets.push((holding, holders)),
            }
        }
    }

    /// Signs a funded quote on `inputs`, which are empty for a netted one, or a shortfall if they are `None`.
    pub(super) fn sign_funding(&mut self, context: &mut Context, key: QuoteKey, inputs: Option<&[GroupId]>) {
        let (open, account) = (&mut self.quotes[&key], &context.accounts[key.1]);
        if open.apply_event(QuoteEvent::Allocation) != QuoteAction::SignFunding {
            return;
        }
        let message = match inputs {
            None => UnsignedMessage::Shortfall,
            Some(inputs) => UnsignedMessage::FundedQuote {
                record: open.answered.clone().expect("an awarded quote has a record"),
                inputs: inputs.to_vec(),
                funding: account.create_funding(inputs),
                memo_salt: open.order_alias.create_memo_salt(&mut context.rng),
            },
        };
        self.signing_rounds.push_task((key, account.keys.clone(), message));
    }

    pub(super) fn send_funding(&mut self, key: QuoteKey, member: PublicKey) {
        let record = self.quotes[&key].funded.as_ref().expect("a synced funding has a record");
        self.fundings.push(member, (key.0, record.dealer, record.funding.clone()));
    }
}
