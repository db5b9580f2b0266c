//! Checks a netted request against the dealer's credit limit, and reserves credit for its award.
//!
//! A quote reserves nothing, so losing quotes never cost a client the best price. A funding holds its credit until it is
//! booked or expires, with or without a certificate: unlike a note, nothing keeps the ledger from using credit twice.

use std::collections::BTreeSet;

use rand::RngExt;
use vireo_crypto::PublicKey;
use vireo_market::timing::{AWARD_TIMEOUT_MS, TIMELY_FUNDING_MS};
use vireo_protocol::limits::DECISION_WEAK_QUORUM;

use super::{Dealers, client_limits::Pair, funding::Ending, open_quotes::OpenQuote};
use crate::{
    accounts::AccountIndex,
    context::Context,
    credit::{CreditHolder, CreditRequest, Notional},
    quote_records::QuoteKey,
};

/// One awarded quote's part in the reservation of `holder`.
pub(super) struct CreditHold {
    holder: CreditHolder,
    awarded_ms: u64,
    /// The decision node whose failed match it is if the quote expires: it was funded in time, and has no certificate.
    pub liable_member: Option<PublicKey>,
}

/// When each award that waits for credit next makes its dealer's own orders yield theirs.
pub(super) type YieldTimers = BTreeSet<(u64, QuoteKey)>;

impl OpenQuote {
    pub fn create_credit_request(&self, context: &Context) -> CreditRequest {
        let terms = &self.request.terms;
        let lines = terms.lines.iter().map(|line| (&line.instrument, line.quantity));
        CreditRequest {
            counterparties: vec![self.get_order().client],
            notional: Notional::from_lines(&context.market, lines),
            value_date: terms.settlement_date,
        }
    }
}

impl Dealers {
    /// Returns whether the request `key` is netted, and the booked trades with its client leave no room for it.
    pub(super) fn lacks_credit(&self, context: &mut Context, key: QuoteKey) -> bool {
        let open = &self.quotes[&key];
        open.get_order().is_netted && !context.has_credit(key.1, &open.create_credit_request(context))
    }

    /// Starts to fund the netted quote `key`, which `member` has awarded.
    pub(super) fn reserve_credit(&mut self, context: &mut Context, key: QuoteKey, member: PublicKey) {
        let open = &mut self.quotes[&key];
        let request = open.create_credit_request(context);
        let holder = CreditHolder::Award(open.order_alias, request.notional.clone());
        let hold =
            CreditHold { holder: holder.clone(), awarded_ms: context.now_ms, liable_member: Some(member) };
        open.credit = Some(Box::new(hold));
        if context.credit.is_granted(key.1, &holder) {
            return self.sign_funding(context, key, Some(&[]));
        }
        context.credit.request_reservation(key.1, holder, request);
        // Two dealers that wait for each other's orders must not both yield.
        let yield_ms = context.now_ms + AWARD_TIMEOUT_MS + context.rng.random_range(0..AWARD_TIMEOUT_MS);
        self.yield_timers.insert((yield_ms, key));
    }

    /// Handles a further award of the unfunded netted quote `key`, which a correct member is now known to have sent.
    pub(super) fn confirm_credit_award(&mut self, context: &mut Context, key: QuoteKey) {
        if let Some(hold) = &self.quotes[&key].credit {
            context.credit.confirm_award(key.1, &hold.holder);
        }
    }

    /// Signs a funding, or else a shortfall, for each award that waits for the reservation of `holder`.
    pub fn handle_credit(
        &mut self,
        context: &mut Context,
        dealer: AccountIndex,
        holder: &CreditHolder,
        is_granted: bool,
    ) {
        for key in self.list_holding_quotes(dealer, holder) {
            let is_timely = |hold: &CreditHold| context.now_ms <= hold.awarded_ms + TIMELY_FUNDING_MS;
            let credit = &mut self.quotes[&key].credit;
            credit.take_if(|_| !is_granted);
            credit.iter_mut().filter(|hold| !is_timely(hold)).for_each(|hold| hold.liable_member = None);
            self.sign_funding(context, key, is_granted.then_some(&[]));
        }
    }

    /// Holds the credit of a logged funding again.
    pub(super) fn restore_credit(&mut self, context: &mut Context, key: QuoteKey) {
        let open = &mut self.quotes[&key];
        let CreditRequest { counterparties, notional, .. } = open.create_credit_request(context);
        let holder = CreditHolder::Award(open.order_alias, notional.clone());
        context.credit.restore_reservation(key.1, holder.clone(), counterparties, notional);
        open.credit = Some(Box::new(CreditHold { holder, awarded_ms: 0, liable_member: None }));
    }

    /// Handles the end of the quote `key`. A confirmed award that has waited in vain keeps its position, and then its credit,
    /// for the order's next attempt. Lying members could otherwise have losing quotes funded first in each attempt.
    pub(super) fn end_credit_hold(&mut self, context: &mut Context, key: QuoteKey, ending: Ending) {
        let open = &self.quotes[&key];
        if open.funded.is_some() || open.awarders.len() < DECISION_WEAK_QUORUM {
            self.release_credit(context, key, ending);
        }
    }

    /// Ends the part of the quote `key` in a reservation, and the reservation with its last quote.
    pub(super) fn release_credit(&mut self, context: &mut Context, key: QuoteKey, ending: Ending) {
        let open = &mut self.quotes[&key];
        let Some(hold) = open.credit.take() else { return };
        // The venue's reports may not have reached a gateway without its lease.
        if let Some(member) = hold.liable_member
            && ending == Ending::Expiry
            && open.funded.is_some()
            && !self.is_fenced
        {
            self.client_limits.record_failed_award(context, member, open.get_pair(key.1));
        }
        if self.list_holding_quotes(key.1, &hold.holder).is_empty() {
            context.credit.release_reservation(key.1, &hold.holder);
        }
    }

    /// Returns each dealer and client whose award has waited so long that the dealer's own orders must yield their credit.
    pub fn take_starved_pairs(&mut self, context: &Context) -> BTreeSet<Pair> {
        let mut pairs = BTreeSet::new();
        while let Some(&(_, key)) =
            self.yield_timers.first().filter(|(yield_ms, _)| *yield_ms <= context.now_ms)
        {
            self.yield_timers.pop_first();
            if let Some(open) = self.quotes.get(&key)
                && open.credit.as_ref().is_some_and(|hold| !context.credit.is_granted(key.1, &hold.holder))
            {
                pairs.insert(open.get_pair(key.1));
                self.yield_timers.insert((context.now_ms + AWARD_TIMEOUT_MS, key));
            }
        }
        pairs
    }

    fn list_holding_quotes(&self, dealer: AccountIndex, holder: &CreditHolder) -> Vec<QuoteKey> {
        let CreditHolder::Award(order_alias, _) = holder else { return Vec::new() };
        let keys = self.quotes.list_attempts(dealer, *order_alias).into_iter();
        keys.filter(|key| self.quotes[key].credit.as_ref().is_some_and(|hold| hold.holder == *holder))
            .collect()
    }
}
