//! Checks each trade against its order's terms, its rival quotes, and what its dealer was told.

use std::{
    collections::{BTreeSet, HashMap},
    ops::RangeInclusive,
};

use vireo_gateway::api::{DeclineReason, QuoteState};
use vireo_protocol::{Nullifier, Refusal, Side, TradeReference, VenueId};
use vireo_prover::LineAmounts;

use crate::{
    Context, Promise,
    deliveries::Deliveries,
    market_changes::was_frozen,
    observations::{
        Fingerprint, Observations, ObservedOrder, ObservedQuote, SentOrder, compute_auction_interval_ms,
        compute_fingerprint, covers_longest_wait,
    },
    report::require,
};

/// A cost must be lower by this share of the gross value in order to count as lower, which covers `f64` rounding.
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// A trade with all that was observed of its order.
pub(crate) struct ObservedTrade<'a> {
    pub reference: TradeReference,
    pub ledger_time_ms: u64,
    pub amounts: Box<[LineAmounts]>,
    pub order: &'a ObservedOrder,
    pub sent: &'a SentOrder,
}

impl ObservedTrade<'_> {
    /// Returns by how much `price` is better than `other_price` for the client, on the line at `line_index`.
    fn compute_improvement(&self, line_index: usize, price: u64, other_price: u64) -> i128 {
        let difference = i128::from(price) - i128::from(other_price);
        let is_buy = self.sent.lines[line_index].assets.is_some_and(|assets| assets.side == Side::Buy);
        if is_buy { -difference } else { difference }
    }

    /// Returns whether `prices` would have cost the client less, by more than the rounding of each line's cash.
    fn is_worse_than(&self, prices: &[u64]) -> bool {
        let (mut saving, mut tolerance) = (0.0, 0.0);
        for (index, ((line, amounts), &price)) in
            self.sent.lines.iter().zip(&self.amounts).zip(prices).enumerate()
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

/// The ledger's events that concern auctions. They are checked after the last block, since later trades show what a
/// dealer had committed.
#[derive(Default)]
pub(crate) struct AuctionRecords<'a> {
    trades: Vec<ObservedTrade<'a>>,
    /// By order and dealer, the attempts that the ledger has refused for that dealer's notes or expiry.
    refused_attempts: HashMap<(Nullifier, Fingerprint), BTreeSet<u16>>,
}

impl<'a> AuctionRecords<'a> {
    pub fn record_trade(&mut self, trade: ObservedTrade<'a>) {
        self.trades.push(trade);
    }

    pub fn record_refusal(&mut self, reference: &TradeReference, attempt: u16, refusal: Refusal) {
        if matches!(refusal, Refusal::DealerInputSpent | Refusal::QuoteExpired) {
            let key = (reference.nullifier, compute_fingerprint(&reference.dealer));
            self.refused_attempts.entry(key).or_default().insert(attempt);
        }
    }
}

#[derive(Default)]
struct QuoteCounts {
    timely_rival_count: usize,
    exempt_trade_count: usize,
}

pub(crate) struct AuctionAudit<'a> {
    context: Context<'a>,
    observations: &'a Observations,
    records: AuctionRecords<'a>,
    deliveries: Deliveries,
}

impl<'a> AuctionAudit<'a> {
    pub fn new(
        context: Context<'a>,
        observations: &'a Observations,
        records: AuctionRecords<'a>,
        deliveries: Deliveries,
    ) -> Self {
        Self { context, observations, records, deliveries }
    }

    pub fn check_trades(&self) {
        let mut counts = QuoteCounts::default();
        for trade in &self.records.trades {
            self.check_terms(trade);
            // A false claim is a losing quote by design, and P5 covers its rejection.
            if !self.observations.false_claims.contains(&trade.reference.trade_digest) {
                self.check_quotes(trade, &mut counts);
            }
        }
        self.report_counts(counts);
    }

    fn check_terms(&self, trade: &ObservedTrade) {
        let (context, sent) = (self.context, trade.sent);
        let TradeReference { nullifier, dealer, .. } = trade.reference;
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
        let is_open = trade.order.deadline_ms.is_none_or(|deadline_ms| trade.ledger_time_ms < deadline_ms);
        require!(context, P12, is_open, "order {nullifier:.16} traded after its deadline");
    }

    fn check_quotes(&self, trade: &ObservedTrade, counts: &mut QuoteCounts) {
        let TradeReference { nullifier, dealer, venue, .. } = trade.reference;
        let winner = compute_fingerprint(&dealer);
        let (winning, mut rivals): (Vec<_>, Vec<_>) = trade
            .order
            .quotes
            .iter()
            .filter(|quote| !quote.is_decline())
            .partition(|quote| quote.dealer == winner);
        // The ledger does not name the attempt that traded, so it can be any in which the winner's quote stayed open.
        let attempts: Vec<_> =
            winning.iter().filter(|quote| quote.end_state.is_none()).map(|quote| quote.attempt).collect();
        require!(
            self.context,
            P15,
            winning.is_empty() || !attempts.is_empty(),
            "order {nullifier:.16} traded on a quote that was reported as lost, late or declined"
        );
        let is_better = |quote: &ObservedQuote| {
            quote.prices.len() == trade.amounts.len()
                && trade.sent.is_within_limits(quote.prices.iter().copied())
                && trade.is_worse_than(&quote.prices)
        };
        let [start_ms, end_ms] = [trade.sent.sent_us, trade.order.auction_end_us.unwrap_or(u64::MAX)]
            .map(|time_us| self.observations.compute_unix_ms(time_us));
        let open_ms = start_ms..=end_ms;
        rivals.retain(|quote| {
            !was_frozen(self.context.configuration, quote.dealer, start_ms, |header| {
                header.ledger_time_ms <= trade.ledger_time_ms
            })
        });
        let timely: Vec<_> = rivals
            .iter()
            .filter(|quote| self.is_timely(nullifier, trade.order, venue, &open_ms, quote))
            .collect();
        counts.timely_rival_count += timely.len();
        // Only a dealer that cannot deliver is left out, and only after two failed matches.
        let is_omitted = |quote: &ObservedQuote, attempt: &Fingerprint| {
            let is_later =
                |other: &&ObservedQuote| other.attempt == *attempt && other.requested_us > quote.requested_us;
            quote.attempt != *attempt
                && winning.iter().any(is_later)
                && (trade.order.quotes.iter().filter(|other| other.dealer == quote.dealer).count() == 1
                    || self.can_deliver(trade.order, quote))
                && !self.observations.can_lose_request(self.context, quote.dealer, &open_ms)
                && !trade.order.auction_end_us.is_none_or(|end_us| self.observations.is_near_end(end_us))
        };
        let better: Vec<_> = rivals.iter().filter(|quote| is_better(quote)).collect();
        let misses_better_quote = |attempt: &Fingerprint| {
            timely.iter().any(|quote| quote.attempt == *attempt && is_better(quote))
                || better.iter().any(|quote| is_omitted(quote, attempt))
        };
        // An attempt whose best quote was refused does not explain a trade that a later attempt can have made.
        let was_refused = |attempt: &Fingerprint| {
            better
                .iter()
                .any(|quote| quote.attempt == *attempt && self.is_refused(nullifier, trade.order, quote))
        };
        let is_best = !attempts.iter().any(misses_better_quote)
            || attempts.iter().any(|attempt| !misses_better_quote(attempt) && !was_refused(attempt));
        if require!(self.context, P12, is_best, "order {nullifier:.16} had a better quote in time") {
            counts.exempt_trade_count += usize::from(!better.is_empty());
        }
    }

    /// Returns whether a refusal can concern `quote`. Each refused attempt accounts for one quote, from the earliest.
    fn is_refused(&self, nullifier: Nullifier, order: &ObservedOrder, quote: &ObservedQuote) -> bool {
        let is_earlier = |other: &&ObservedQuote| {
            other.dealer == quote.dealer
                && other.end_state.is_none()
                && !other.is_decline()
                && other.requested_us < quote.requested_us
        };
        self.records
            .refused_attempts
            .get(&(nullifier, quote.dealer))
            .is_some_and(|attempts| order.quotes.iter().filter(is_earlier).count() < attempts.len())
    }

    /// Returns whether the ledger shows that the dealer could have delivered `quote` while `order` was open.
    fn can_deliver(&self, order: &ObservedOrder, quote: &ObservedQuote) -> bool {
        let end_us = order.auction_end_us.unwrap_or(u64::MAX);
        (order.sent.as_ref()).is_some_and(|sent| {
            self.deliveries.can_deliver(self.context, quote.dealer, sent, &quote.prices, end_us)
        })
    }

    /// Returns whether `quote` was entitled to take part in its auction. A decline for the dealer's holdings, a shortfall or a
    /// refusal by the ledger, removes that right only if the dealer may have been unable to deliver.
    ///
    /// `open_ms` is the time from the order's submission to its trade or failure.
    pub fn is_timely(
        &self,
        nullifier: Nullifier,
        order: &ObservedOrder,
        venue: VenueId,
        open_ms: &RangeInclusive<u64>,
        quote: &ObservedQuote,
    ) -> bool {
        let timeout_ms = self.context.market.quote_timeout_ms;
        let is_sent_within = |start_us: Option<u64>, limit_ms: u64| {
            quote
                .sent_us
                .zip(start_us)
                .is_some_and(|(sent_us, start_us)| sent_us.saturating_sub(start_us) / 1000 < limit_ms)
        };
        let order_us = order.sent.as_ref().map(|sent| sent.sent_us);
        let attempt_quotes = order.quotes.iter().filter(|other| other.attempt == quote.attempt);
        let attempt_us = attempt_quotes.filter_map(|other| other.requested_us).min();
        // A venue waits for every named dealer's gateway, so a shorter auction has the response of each.
        let has_every_response = !covers_longest_wait(open_ms, timeout_ms);
        // No delay between a gateway and its dealer's program counts against the dealer.
        let is_called_promptly =
            (quote.late_call_us.zip(quote.requested_us)).is_some_and(|(call_us, requested_us)| {
                call_us.saturating_sub(requested_us) / 1000 < timeout_ms / 2
            });
        let is_in_auction = match quote.end_state {
            Some(QuoteState::Lost) => true,
            Some(QuoteState::Late) => {
                is_called_promptly || (has_every_response && is_sent_within(order_us, timeout_ms / 2))
            }
            Some(
                QuoteState::Shortfall
                | QuoteState::Declined(DeclineReason::Insufficient | DeclineReason::Reserved),
            ) => self.can_deliver(order, quote),
            Some(_) => false,
            None => {
                is_sent_within(attempt_us.max(order_us), timeout_ms / 2)
                    || (has_every_response
                        && (is_sent_within(order_us, timeout_ms)
                            || is_sent_within(quote.requested_us, timeout_ms / 2)))
            }
        };
        let auction_ms = attempt_us.map_or(open_ms.clone(), |start_us| {
            compute_auction_interval_ms(self.observations.compute_unix_ms(start_us), open_ms, timeout_ms)
        });
        is_in_auction
            && (!self.is_refused(nullifier, order, quote) || self.can_deliver(order, quote))
            && !self.observations.can_lose_quote(quote.dealer, venue, &auction_ms)
    }

    fn report_counts(&self, counts: QuoteCounts) {
        let findings = self.context.findings;
        findings.add_count(Promise::P12, "trades compared with their orders", self.records.trades.len());
        findings.add_count(Promise::P12, "timely rival quotes", counts.timely_rival_count);
        if let count @ 1.. = counts.exempt_trade_count {
            let remark = format!(
                "{count} trades had a better quote that was late, beyond its dealer's holdings or controls, or within reach of a fault"
            );
            findings.add_remark(Promise::P12, remark);
        }
        if !self.context.has_constant_reference_data {
            let remark =
                "the reference data has changed, so collars and the market's currency values are not checked";
            findings.add_remark(Promise::P12, remark.to_owned());
        }
        let quotes = self.observations.orders.values().flat_map(|order| &order.quotes);
        findings.add_count(
            Promise::P15,
            "lost, late or declined quotes",
            quotes.filter(|quote| quote.end_state.is_some()).count(),
        );
    }
}
