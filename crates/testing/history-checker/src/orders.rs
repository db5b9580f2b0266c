//! Compares each trade on the ledger with what its parties asked for and were told.

use std::collections::HashSet;

use vireo_crypto::PRICE_SCALE;
use vireo_gateway::api::{Failure, TradeStage};
use vireo_market::Market;
use vireo_protocol::{Event, Header, LineLegs, Mode, Nullifier, Side, TradeEffects, TradeReference};
use vireo_prover::LineAmounts;

use crate::{
    Context, Promise,
    auctions::{AuctionAudit, AuctionRecords, ObservedTrade},
    block::PreparedBlock,
    clocks::compute_clock_tolerance_ms,
    deliveries::Deliveries,
    failures::check_order_outcomes,
    market_changes::is_bookable_date,
    observations::{
        Observations, ObservedOrder, SentOrder, compute_acceptance, compute_fingerprint, get_final_stage,
    },
    report::require,
    wallets::OpenedMemos,
};

pub(crate) struct OrderAudit<'a> {
    context: Context<'a>,
    observations: &'a Observations,
    auctions: AuctionRecords<'a>,
    /// The shortest real time in which a claim can pass its challenge window.
    min_window_ms: u64,
    /// The trades that were accepted before this replay sent any order.
    earlier_trades: HashSet<Nullifier>,
    final_orders: HashSet<Nullifier>,
    priced_line_count: usize,
    compared_order_count: usize,
}

impl<'a> OrderAudit<'a> {
    pub fn new(context: Context<'a>, observations: &'a Observations) -> Self {
        let tolerance_ms = compute_clock_tolerance_ms(observations).saturating_mul(2);
        Self {
            context,
            observations,
            auctions: AuctionRecords::default(),
            min_window_ms: context.configuration.parameters.challenge_window_ms.saturating_sub(tolerance_ms),
            earlier_trades: HashSet::new(),
            final_orders: HashSet::new(),
            priced_line_count: 0,
            compared_order_count: 0,
        }
    }

    pub fn apply_block(&mut self, block: &PreparedBlock) {
        for (record, memos) in block.records.iter().zip(&block.memos) {
            match &record.event {
                Event::TradeSettled(effects) | Event::TradeBooked(effects) => {
                    let is_booked = matches!(record.event, Event::TradeBooked(_));
                    self.check_acceptance(&block.header, effects, None, is_booked, memos);
                }
                Event::ClaimAccepted { effects, challenge_deadline_ms, .. } => {
                    self.check_acceptance(&block.header, effects, Some(*challenge_deadline_ms), false, memos);
                }
                Event::InstructionRefused { reference, attempt, refusal } => {
                    self.auctions.record_refusal(reference, *attempt, *refusal)
                }
                _ => {}
            }
            if let Some((nullifier, stage)) = get_final_stage(&record.event, (&block.header).into()) {
                self.check_outcome(&record.event, nullifier, stage);
            }
        }
    }

    fn check_acceptance(
        &mut self,
        header: &Header,
        effects: &TradeEffects,
        deadline_ms: Option<u64>,
        is_booked: bool,
        memos: &OpenedMemos,
    ) {
        let TradeReference { nullifier, client, dealer, venue, .. } = effects.reference;
        let (context, amounts) = (self.context, memos.get_trade_amounts());
        for (legs, amounts) in effects.lines.iter().zip(amounts.unwrap_or_default()) {
            let is_exact = self.compute_cash(legs, amounts) == Some(amounts.cash.into());
            require!(
                context,
                P9,
                is_exact,
                "the cash of order {nullifier:.16} is not quantity times price plus accrued interest"
            );
            let is_open_date = if is_booked { is_bookable_date } else { Market::is_open_date };
            require!(
                context,
                P9,
                is_open_date(context.market, amounts.settlement_date, header.ledger_time_ms),
                "order {nullifier:.16} traded for a settlement_date that was no longer open"
            );
            self.priced_line_count += 1;
        }
        let Some(order) = self.observations.orders.get(&nullifier) else { return };
        let is_earlier = header.height <= self.observations.opening_height;
        self.earlier_trades.extend(is_earlier.then_some(nullifier));
        require!(
            context,
            P13,
            order.failure.is_none_or(|failure| failure == Failure::Duplicate && is_earlier),
            "order {nullifier:.16} was reported as finally failed, but is on the ledger"
        );

        let acceptance = compute_acceptance((client, dealer), venue, header.into(), deadline_ms);
        let amounts_fingerprint = amounts.map(|amounts| compute_fingerprint(&amounts));
        for report in order.reports.iter().flatten() {
            let has_equal_amounts =
                report.amounts.zip(amounts_fingerprint).is_none_or(|(left, right)| left == right);
            let is_equal = report.acceptance == acceptance && has_equal_amounts;
            require!(
                context,
                P13,
                is_equal,
                "the terms that a party was told of order {nullifier:.16} differ from the ledger"
            );
        }
        if let Some(sent) = &order.sent {
            let is_allowed = sent.client == client
                && sent.is_netted == is_booked
                && (sent.mode == Mode::Optimistic || deadline_ms.is_none());
            let has_equal_assets = sent
                .lines
                .iter()
                .map(|line| line.assets)
                .eq(effects.lines.iter().map(|line| Some(line.assets)));
            require!(
                context,
                P10,
                is_allowed && has_equal_assets,
                "order {nullifier:.16} traded with another client, mode, side or asset"
            );
            if let Some(amounts) = amounts {
                self.check_amounts(effects, order, sent, amounts, is_earlier);
                // An earlier replay's trade answers a repeated id, and its auction is not in this history.
                if has_equal_assets && !is_earlier {
                    let (reference, ledger_time_ms) = (effects.reference, header.ledger_time_ms);
                    let amounts = amounts.into();
                    self.auctions.record_trade(ObservedTrade {
                        reference,
                        ledger_time_ms,
                        amounts,
                        order,
                        sent,
                    });
                }
            }
        }
    }

    fn compute_cash(&self, legs: &LineLegs, amounts: &LineAmounts) -> Option<u128> {
        let market = self.context.market;
        let instrument = market.get_instrument_by_assets(&legs.assets)?;
        let accrued = instrument.compute_accrued(amounts.quantity, amounts.settlement_date).ok()?;
        let scale = u128::from(PRICE_SCALE);
        ((u128::from(amounts.quantity) * u128::from(amounts.price) + scale / 2) / scale)
            .checked_add_signed(accrued.into())
    }

    fn check_amounts(
        &mut self,
        effects: &TradeEffects,
        order: &ObservedOrder,
        sent: &SentOrder,
        amounts: &[LineAmounts],
        is_earlier: bool,
    ) {
        let (context, nullifier) = (self.context, effects.reference.nullifier);
        for ((line, legs), amounts) in sent.lines.iter().zip(&effects.lines).zip(amounts) {
            let is_within_limit = line.limit_price.is_none_or(|limit| match legs.assets.side {
                Side::Buy => amounts.price <= limit,
                Side::Sell => amounts.price >= limit,
            });
            require!(context, P10, is_within_limit, "order {nullifier:.16} traded outside its limit price");
            require!(
                context,
                P10,
                amounts.quantity == line.quantity,
                "order {nullifier:.16} traded another quantity"
            );
        }
        let dealer = compute_fingerprint(&effects.reference.dealer);
        let mut quotes =
            order.quotes.iter().filter(|quote| quote.dealer == dealer && !quote.prices.is_empty()).peekable();
        // A finished replay has recorded every answer of the dealers that its orders name.
        let is_recorded = self.observations.is_complete && !is_earlier && sent.dealers.contains(&dealer);
        let is_quoted = (quotes.peek().is_none() && !is_recorded)
            || quotes.any(|quote| amounts.iter().map(|line| &line.price).eq(&quote.prices));
        require!(
            context,
            P10,
            is_quoted,
            "order {nullifier:.16} traded at a price that its dealer did not quote"
        );
        self.compared_order_count += 1;
    }

    fn check_outcome(&mut self, event: &Event, nullifier: Nullifier, stage: TradeStage) {
        let context = self.context;
        let Some(order) = self.observations.orders.get(&nullifier) else { return };
        self.final_orders.insert(nullifier);
        let was_challenged =
            matches!(event, Event::ClaimRejected { .. } | Event::ClaimSettled { was_challenged: true, .. });
        let is_equal = order
            .reports
            .iter()
            .flatten()
            .all(|report| (report.stage, report.was_challenged) == (stage, was_challenged));
        require!(
            context,
            P13,
            is_equal,
            "the outcome that a party was told of order {nullifier:.16} differs from the ledger"
        );

        if let (Event::ClaimSettled { .. }, Some(sent), Some(final_us)) = (event, &order.sent, order.final_us)
        {
            let elapsed_ms = final_us.saturating_sub(sent.sent_us) / 1000;
            let has_waited = elapsed_ms >= self.min_window_ms || self.earlier_trades.contains(&nullifier);
            require!(
                context,
                P4,
                has_waited,
                "claim {nullifier:.16} settled {elapsed_ms} ms of real time after its order"
            );
        }
    }

    pub fn finish(self, deliveries: Deliveries) {
        let (context, mut report_count) = (self.context, 0);
        for (nullifier, order) in &self.observations.orders {
            let order_report_count = order.reports.iter().flatten().count();
            let is_logged = order_report_count == 0 || self.final_orders.contains(nullifier);
            require!(
                context,
                P1,
                is_logged,
                "order {nullifier:.16} was reported final, but no log has its outcome"
            );
            require!(
                context,
                P13,
                order.failure != Some(Failure::Duplicate) || self.earlier_trades.contains(nullifier),
                "order {nullifier:.16} failed as a duplicate, but had no trade before the replay"
            );
            report_count += order_report_count;
        }
        context.findings.add_count(Promise::P1, "final statuses", report_count);
        let failure_count = self.observations.orders.values().filter(|order| order.failure.is_some()).count();
        context.findings.add_count(Promise::P13, "final statuses of trades", report_count);
        context.findings.add_count(Promise::P13, "final failures", failure_count);
        let auctions = AuctionAudit::new(context, self.observations, self.auctions, deliveries);
        check_order_outcomes(context, self.observations, &auctions);
        auctions.check_trades();
        context.findings.add_count(Promise::P9, "lines recomputed in plaintext", self.priced_line_count);
        context.findings.add_count(
            Promise::P10,
            "trades compared with their orders",
            self.compared_order_count,
        );
    }
}
