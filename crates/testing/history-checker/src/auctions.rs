//! Checks each trade against its order's terms, its rival quotes, and what its dealer was told.

use std::{collections::HashSet, ops::RangeInclusive};

use vireo_gateway::api::QuoteState;
use vireo_protocol::{Header, Nullifier, Side, TradeEffects, TradeReference, VenueId};
use vireo_prover::LineAmounts;

use crate::{
    Context, Promise,
    observations::{Fingerprint, Observations, ObservedOrder, ObservedQuote, SentOrder, compute_fingerprint},
    report::require,
};

/// A cost must be lower by this share of the gross value in order to count as lower, which covers `f64` rounding.
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// A trade with all that was observed of its order.
pub(crate) struct ObservedTrade<'a> {
    pub header: &'a Header,
    pub effects: &'a TradeEffects,
    pub amounts: &'a [LineAmounts],
    pub order: &'a ObservedOrder,
    pub sent: &'a SentOrder,
}

impl ObservedTrade<'_> {
    /// Returns by how much `price` is better than `other_price` for the client, on the line at `line_index`.
    fn compute_improvement(&self, line_index: usize, price: u64, other_price: u64) -> i128 {
        let difference = i128::from(price) - i128::from(other_price);
        if self.effects.lines[line_index].assets.side == Side::Buy { -difference } else { difference }
    }

    /// Returns whether `prices` would have cost the client less, by more than the rounding of each line's cash.
    fn is_worse_than(&self, prices: &[u64]) -> bool {
        let (mut saving, mut tolerance) = (0.0, 0.0);
        for (index, ((line, amounts), &price)) in
            self.sent.lines.iter().zip(self.amounts).zip(prices).enumerate()
        {
            let improvement = self.compute_improvement(index, price, amounts.price);
            let Some(unit_value) = line.minor_unit_value.filter(|_| prices.len() > 1) else {
                return prices.len() == 1 && improvement > 0;
            };
            saving +=
                unit_value * improvement as f64 * line.quantity as f64 / vireo_crypto::PRICE_SCALE as f64;
            tolerance += unit_value * (1.0 + amounts.cash as f64 * RELATIVE_TOLERANCE);
        }
        saving > tolerance
    }
}

pub(crate) struct AuctionAudit<'a> {
    context: Context<'a>,
    observations: &'a Observations,
    /// The orders and dealers of the matches that the ledger has refused.
    refused_matches: HashSet<(Nullifier, Fingerprint)>,
    trade_count: usize,
    timely_rival_count: usize,
    exempt_trade_count: usize,
}

impl<'a> AuctionAudit<'a> {
    pub fn new(context: Context<'a>, observations: &'a Observations) -> Self {
        let (refused_matches, trade_count, timely_rival_count, exempt_trade_count) = Default::default();
        Self { context, observations, refused_matches, trade_count, timely_rival_count, exempt_trade_count }
    }

    pub fn record_refusal(&mut self, reference: &TradeReference) {
        self.refused_matches.insert((reference.nullifier, compute_fingerprint(&reference.dealer)));
    }

    pub fn check_trade(&mut self, trade: &ObservedTrade) {
        self.trade_count += 1;
        self.check_terms(trade);
        // A false claim is a losing quote by design, and P5 covers its rejection.
        if !self.observations.false_claims.contains(&trade.effects.reference.trade_digest) {
            self.check_quotes(trade);
        }
    }

    fn check_terms(&self, trade: &ObservedTrade) {
        let (context, sent) = (self.context, trade.sent);
        let TradeReference { nullifier, dealer, .. } = trade.effects.reference;
        let is_within_limits = sent.is_within_limits(trade.amounts.iter().map(|line| line.price));
        require!(context, P12, is_within_limits, "order {nullifier:.16} traded outside its limit or collar");
        let is_named = sent.dealers.is_empty() || sent.dealers.contains(&compute_fingerprint(&dealer));
        require!(context, P12, is_named, "order {nullifier:.16} traded with a dealer that it did not name");
        let has_date = |date| trade.amounts.iter().all(|line| line.settlement_date == date);
        require!(
            context,
            P12,
            sent.settlement_date.is_none_or(has_date),
            "order {nullifier:.16} traded for another date"
        );
        let is_open =
            trade.order.deadline_ms.is_none_or(|deadline_ms| trade.header.ledger_time_ms < deadline_ms);
        require!(context, P12, is_open, "order {nullifier:.16} traded after its deadline");
    }

    fn check_quotes(&mut self, trade: &ObservedTrade) {
        let TradeReference { nullifier, dealer, venue, .. } = trade.effects.reference;
        let winner = compute_fingerprint(&dealer);
        let (winning, rivals): (Vec<_>, Vec<_>) = trade
            .order
            .quotes
            .iter()
            .filter(|quote| !quote.is_decline())
            .partition(|quote| quote.dealer == winner);
        // The ledger does not name the attempt that traded, so it can be any in which the winner's quote stayed open.
        let requests: Vec<_> =
            winning.iter().filter(|quote| quote.end_state.is_none()).map(|quote| quote.request).collect();
        require!(
            self.context,
            P15,
            winning.is_empty() || !requests.is_empty(),
            "order {nullifier:.16} traded on a quote that was reported as lost or late"
        );
        let is_better = |quote: &ObservedQuote| {
            quote.prices.len() == trade.amounts.len()
                && trade.sent.is_within_limits(quote.prices.iter().copied())
                && trade.is_worse_than(&quote.prices)
        };
        let [start_ms, end_ms] = [trade.sent.sent_us, trade.order.auction_end_us.unwrap_or(u64::MAX)]
            .map(|time_us| self.observations.compute_unix_ms(time_us));
        let timely: Vec<_> = rivals
            .iter()
            .filter(|quote| self.is_timely(nullifier, trade.sent, venue, &(start_ms..=end_ms), quote))
            .collect();
        self.timely_rival_count += timely.len();
        let has_better_quote =
            |request: &Fingerprint| timely.iter().any(|quote| quote.request == *request && is_better(quote));
        let is_best = requests.is_empty() || !requests.iter().all(has_better_quote);
        if require!(self.context, P12, is_best, "order {nullifier:.16} had a better quote in time") {
            self.exempt_trade_count += usize::from(rivals.into_iter().any(is_better));
        }
    }

    /// Returns whether the history shows that `quote` could reach the auction, and that its notes were not refused.
    ///
    /// A quote that is reported as lost took part in its auction. Any other must be sent within half of the quote
    /// timeout of its order, which leaves it the other half to arrive.
    pub fn is_timely(
        &self,
        nullifier: Nullifier,
        sent: &SentOrder,
        venue: VenueId,
        open_ms: &RangeInclusive<u64>,
        quote: &ObservedQuote,
    ) -> bool {
        let timeout_ms = self.context.market.quote_timeout_ms;
        let is_early = |sent_us: u64| sent_us.saturating_sub(sent.sent_us) / 1000 < timeout_ms / 2;
        quote.end_state.map_or(quote.sent_us.is_some_and(is_early), |state| state == QuoteState::Lost)
            && !self.refused_matches.contains(&(nullifier, quote.dealer))
            && !self.observations.can_lose_quote(quote.dealer, venue, open_ms, timeout_ms)
    }

    pub fn finish(self) {
        let findings = self.context.findings;
        findings.add_count(Promise::P12, "trades compared with their orders", self.trade_count);
        findings.add_count(Promise::P12, "timely rival quotes", self.timely_rival_count);
        if let count @ 1.. = self.exempt_trade_count {
            let remark = format!(
                "{count} trades had a better quote that was late, unsent, refused by the ledger or within reach of a fault"
            );
            findings.add_remark(Promise::P12, remark);
        }
        if self.context.market.get_sequence() > 0 {
            let remark = "the market has changed, so its collars, currency values, unasked dealers and causes of failures are not checked";
            findings.add_remark(Promise::P12, remark.to_owned());
        }
        let quotes = self.observations.orders.values().flat_map(|order| &order.quotes);
        findings.add_count(
            Promise::P15,
            "lost or late quotes",
            quotes.filter(|quote| quote.end_state.is_some()).count(),
        );
    }
}
