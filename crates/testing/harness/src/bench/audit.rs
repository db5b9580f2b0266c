//! Checks each result of a run against its workload.
//!
//! A trade that is late or misses the best quote lowers the run's score. A violation is a wrong answer, and one
//! makes the run invalid.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;
use vireo_gateway::api::{Balances, TradeStatus};
use vireo_market::{Asset, MemberId};
use vireo_protocol::{Mode, Nullifier, Side};
use vireo_workload::{Order, Quote, Workload};

use crate::replay::{Outcome, Summary, is_within_limit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    Winner,
    Cash,
    Nullifier,
    Window,
    Balance,
    Bond,
    Process,
}

impl Rule {
    pub(super) fn get_description(self) -> &'static str {
        match self {
            Self::Winner => {
                "Each trade has the order's terms and its dealer's quoted prices, within the limits"
            }
            Self::Cash => "Each line's cash is the principal plus the accrued interest",
            Self::Nullifier => "No two trades share a nullifier",
            Self::Window => "No claim settles before its window ends, on ledger time or the client's clock",
            Self::Balance => "Each closing balance is the opening holding plus the settled trades",
            Self::Bond => "Bonds are conserved, and only forged claims forfeit",
            Self::Process => "No node exits by itself, and every node recovers from its faults",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct RuleResult {
    pub checked_count: u64,
    pub violation_count: u64,
    pub first_violation: Option<String>,
}

pub(super) struct Audit<'a> {
    workload: &'a Workload,
    /// By member index. One map for all members would stall the replay whenever it grows.
    expected_balances: Vec<HashMap<Asset, i128>>,
    nullifiers: HashSet<Nullifier>,
    results: BTreeMap<Rule, RuleResult>,
}

impl<'a> Audit<'a> {
    pub fn new(workload: &'a Workload) -> Self {
        let mut expected_balances = vec![HashMap::new(); workload.members.len()];
        for holding in &workload.holdings {
            expected_balances[holding.member_index as usize]
                .insert(holding.asset.clone(), holding.amount.into());
        }
        Self {
            workload,
            expected_balances,
            // Growing this set would stall the replay.
            nullifiers: HashSet::with_capacity(workload.orders.len()),
            results: BTreeMap::new(),
        }
    }

    pub fn into_results(self) -> BTreeMap<Rule, RuleResult> {
        self.results
    }

    pub fn record_check(&mut self, rule: Rule, is_valid: bool, describe_violation: impl FnOnce() -> String) {
        let result = self.results.entry(rule).or_default();
        result.checked_count += 1;
        if !is_valid {
            result.violation_count += 1;
            result.first_violation.get_or_insert_with(describe_violation);
        }
    }

    pub fn check_outcome(&mut self, order: &Order, outcome: &Outcome) {
        let Some(trade) = outcome.get_settled_trade() else { return };
        let id = &order.id;
        let is_new = self.nullifiers.insert(trade.nullifier);
        self.record_check(Rule::Nullifier, is_new, || {
            format!("order {id} repeats nullifier {}", trade.nullifier)
        });
        if trade.mode == Mode::Optimistic {
            let window_ms = self.workload.scenario.challenge_window_ms;
            let settled_ledger_ms =
                outcome.get_final_position().map_or(0, |position| position.ledger_time_ms);
            let ledger_ms = settled_ledger_ms.saturating_sub(trade.accepted.ledger_time_ms);
            let client_ms = (outcome.final_ms - outcome.timeline.sent_ms) as u64;
            self.record_check(Rule::Window, ledger_ms.min(client_ms) >= window_ms, || {
                format!(
                    "order {id} settled {ledger_ms} ms of ledger time after its claim and {client_ms} ms after it \
                     was sent, but challenge_window_ms is {window_ms}"
                )
            });
        }
        let quote = self.find_traded_quote(order, trade);
        self.record_check(Rule::Winner, quote.is_some(), || {
            format!("the trade of order {id} matches no quote that is within the order's limits")
        });
        if let Some(quote) = quote {
            self.check_legs(order, trade, quote.get_dealer_index());
        }
    }

    fn find_traded_quote<'b>(&self, order: &'b Order, trade: &TradeStatus) -> Option<Quote<'b>> {
        let get_dealer =
            |quote: &Quote| -> &MemberId { &self.workload.get_member(quote.get_dealer_index()).id };
        let quote =
            order.iter_quotes().find(|quote| Some(get_dealer(quote)) == trade.counterparty.as_ref())?;
        let has_order_terms = order.lines.iter().zip(&trade.lines).all(|(expected, actual)| {
            actual.instrument == self.workload.get_instrument(expected.instrument_index).id
                && (actual.side, actual.quantity) == (expected.side, expected.quantity)
                && is_within_limit(self.workload, expected, actual.price)
        });
        (has_order_terms && quote.iter_prices().eq(trade.lines.iter().map(|line| line.price)))
            .then_some(quote)
    }

    /// Checks each line's cash, and applies the expected legs to the expected balances.
    fn check_legs(&mut self, order: &Order, trade: &TradeStatus, dealer_index: u32) {
        for ((line, trade_line), line_number) in order.lines.iter().zip(&trade.lines).zip(1..) {
            let instrument = self.workload.get_instrument(line.instrument_index);
            let cash = instrument.compute_cash(
                line.quantity,
                trade_line.price,
                self.workload.scenario.settlement_date,
            );
            let (actual, expected) = (trade_line.cash, cash.unwrap_or(0));
            self.record_check(Rule::Cash, actual == expected, || {
                format!("line {line_number} of order {} has cash {actual}, expected {expected}", order.id)
            });
            let client_sign = if line.side == Side::Buy { 1 } else { -1 };
            for (member_index, sign) in [(order.client_index, client_sign), (dealer_index, -client_sign)] {
                let balances = &mut self.expected_balances[member_index as usize];
                *balances.entry(instrument.get_traded_asset()).or_default() +=
                    sign * i128::from(line.quantity);
                *balances.entry(instrument.get_cash_asset()).or_default() -= sign * i128::from(expected);
            }
        }
    }

    pub fn check_closing_balances(&mut self, all_balances: &[Balances]) {
        let mut totals = BTreeMap::new();
        for (balances, member_index) in self.expected_balances.drain(..).zip(0..) {
            totals
                .extend(balances.into_iter().map(|(asset, expected)| ((member_index, asset), (0, expected))));
        }
        for (balances, member_index) in all_balances.iter().zip(0..) {
            for balance in &balances.assets {
                let (actual, _) = totals.entry((member_index, balance.asset.clone())).or_default();
                *actual = balance.available + balance.reserved;
            }
        }
        for ((member_index, asset), (actual, expected)) in totals {
            let member = &self.workload.get_member(member_index).id;
            self.record_check(Rule::Balance, i128::try_from(actual) == Ok(expected), || {
                format!("{member} holds {actual} minor units of {asset}, expected {expected}")
            });
        }
    }

    pub fn check_summary(&mut self, summary: &Summary) {
        let Summary { bond_total_start, bond_total_end, forfeited_claim_count, ref injected, .. } = *summary;
        self.record_check(Rule::Bond, bond_total_start == bond_total_end, || {
            format!("bond_total_start is {bond_total_start}, but bond_total_end is {bond_total_end}")
        });
        self.record_check(Rule::Bond, forfeited_claim_count <= injected.false_claim_count, || {
            format!(
                "{forfeited_claim_count} claims forfeited, but {} were forged",
                injected.false_claim_count
            )
        });
        if let Some(error) = &injected.recovery_error {
            self.record_check(Rule::Process, false, || error.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_gateway::api::{AssetBalance, LedgerPosition, TradeLine, TradeStage};
    use vireo_protocol::Party;
    use vireo_workload::{GeneratorOptions, generate_workload};

    use super::*;

    const WINDOW_MS: u64 = 20_000;

    fn create_workload() -> Workload {
        let options = GeneratorOptions { rate: 1, seconds: 1, package_fraction: 1.0, ..Default::default() };
        let mut workload = generate_workload(&options).unwrap();
        workload.orders[0].lines.iter_mut().for_each(|line| line.limit_price = None);
        workload
    }

    /// Returns a valid trade at the first quote of the workload's order.
    fn create_trade(workload: &Workload) -> TradeStatus {
        let order = &workload.orders[0];
        let quote = order.iter_quotes().next().unwrap();
        let lines = order.lines.iter().zip(quote.iter_prices()).map(|(line, price)| {
            let instrument = workload.get_instrument(line.instrument_index);
            let cash =
                instrument.compute_cash(line.quantity, price, workload.scenario.settlement_date).unwrap();
            let (instrument, side, quantity) = (instrument.id.clone(), line.side, line.quantity);
            TradeLine {
                instrument,
                side,
                quantity,
                price,
                principal: cash,
                accrued: 0,
                cash,
                settlement_date: workload.scenario.settlement_date,
            }
        });
        TradeStatus {
            nullifier: Nullifier([1; 32]),
            party: Party::Client,
            counterparty: Some(workload.get_member(quote.get_dealer_index()).id.clone()),
            venue: 0,
            mode: Mode::Optimistic,
            lines: lines.collect(),
            accepted: LedgerPosition::default(),
            challenge_deadline_ledger_ms: Some(WINDOW_MS),
            was_challenged: false,
            stage: TradeStage::Settled(LedgerPosition { height: 9, ledger_time_ms: WINDOW_MS + 1 }),
        }
    }

    fn create_outcome(trade: TradeStatus) -> Outcome {
        let final_ms = WINDOW_MS as f64 + 500.0;
        Outcome { timeline: Default::default(), final_ms, nullifier: None, result: Ok(Box::new(trade)) }
    }

    fn list_violated_rules(audit: Audit) -> Vec<Rule> {
        let results = audit.into_results().into_iter();
        results.filter(|(_, result)| result.violation_count > 0).map(|(rule, _)| rule).collect()
    }

    #[test]
    fn report_each_wrong_field_of_a_trade_under_its_rule() {
        type Case = (fn(&mut TradeStatus), &'static [Rule]);
        let cases: [Case; 7] = [
            (|_| {}, &[]),
            (|trade| trade.counterparty = None, &[Rule::Winner]),
            (|trade| trade.lines[1].price += 1, &[Rule::Winner]),
            (|trade| trade.lines[1].quantity += 1, &[Rule::Winner]),
            (|trade| trade.lines.truncate(1), &[Rule::Winner]),
            (|trade| trade.lines[1].cash += 1, &[Rule::Cash]),
            (|trade| trade.accepted.ledger_time_ms = 2, &[Rule::Window]),
        ];
        let workload = create_workload();
        for (corrupt_trade, expected_rules) in cases {
            let (mut audit, mut trade) = (Audit::new(&workload), create_trade(&workload));
            corrupt_trade(&mut trade);
            audit.check_outcome(&workload.orders[0], &create_outcome(trade));
            assert_eq!(list_violated_rules(audit), expected_rules);
        }
    }

    #[test]
    fn report_a_repeated_nullifier_and_an_early_receipt() {
        let workload = create_workload();
        let (mut audit, outcome) = (Audit::new(&workload), create_outcome(create_trade(&workload)));
        audit.check_outcome(&workload.orders[0], &outcome);
        audit.check_outcome(&workload.orders[0], &Outcome { final_ms: WINDOW_MS as f64 - 1.0, ..outcome });
        assert_eq!(list_violated_rules(audit), [Rule::Nullifier, Rule::Window]);
    }

    #[test]
    fn accept_the_opening_balances_only_if_nothing_settled() {
        let workload = create_workload();
        let empty = Balances {
            complete: LedgerPosition::default(),
            event_count: 0,
            assets: vec![],
            unreadable_note_count: 0,
        };
        let mut balances = vec![empty; workload.members.len()];
        for holding in &workload.holdings {
            let (asset, available) = (holding.asset.clone(), holding.amount.into());
            let balance =
                AssetBalance { asset, available, reserved: 0, incoming: 0, outgoing: 0, note_count: 1 };
            balances[holding.member_index as usize].assets.push(balance);
        }
        for (has_trade, expected_rules) in [(false, vec![]), (true, vec![Rule::Balance])] {
            let mut audit = Audit::new(&workload);
            if has_trade {
                audit.check_outcome(&workload.orders[0], &create_outcome(create_trade(&workload)));
            }
            audit.check_closing_balances(&balances);
            assert_eq!(list_violated_rules(audit), expected_rules);
        }
    }
}
