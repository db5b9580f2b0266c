//! What the gateways tell their members, against the model.

use vireo_gateway::api::{Balances, Failure, OrderState, OrderStatus, TradeStage, TradeStatus};
use vireo_protocol::compute_order_nullifier;

use super::{Oracle, notes::Holdings};
use crate::{
    Counter, Promise,
    directory::{DIRECTORY, LYING_DEALER, get_key, get_keys, get_name},
    report::{CheckResult, require},
    workload::PlannedOrder,
};

impl Oracle {
    pub fn has_outcome(&self, order_id: &str) -> bool {
        self.outcomes.contains_key(order_id)
    }

    /// Checks a final status against the ledger so far.
    pub fn check_outcome(&mut self, status: &OrderStatus) -> CheckResult {
        let OrderStatus { order_id, nullifier, state, .. } = status;
        if let Some(first_state) = self.outcomes.get(order_id) {
            require!(Outcome, first_state == state, "{order_id} ended as {first_state:?} and as {state:?}");
            return Ok(());
        }
        self.outcomes.insert(order_id.clone(), state.clone());
        let planned = &self.workload.orders[order_id];
        let counter = match state {
            OrderState::Traded(trade) => self.check_trade(planned, trade)?,
            OrderState::Failed { failure: Failure::NoTrade, .. } if planned.find_best_dealer().is_none() => {
                Counter::UntradableOrders
            }
            OrderState::Failed { failure: Failure::NoTrade, .. } if !planned.is_undisturbed => {
                Counter::UnquotedOrders
            }
            _ => return Err((Promise::Outcome, format!("{order_id} ({nullifier:.8}) ended as {state:?}"))),
        };
        self.recorder.increment_counter(counter);
        Ok(())
    }

    fn check_trade(&self, planned: &PlannedOrder, status: &TradeStatus) -> CheckResult<Counter> {
        let order_id = &planned.order.order_id;
        let is_rejected = matches!(status.stage, TradeStage::Rejected(_));
        let trade = (self.notes.trades.get(&status.nullifier))
            .filter(|trade| trade.was_refunded == Some(is_rejected))
            .ok_or((Promise::P1, format!("the ledger does not show {order_id} as {:?}", status.stage)))?;
        if is_rejected {
            return Ok(Counter::RejectedOrders);
        }
        let dealer = get_name(&trade.reference.dealer);
        let reported = status.lines.iter().map(|line| (line.quantity, line.price, line.cash));
        let expected = (planned.order.lines.iter().zip(&trade.prices).zip(&trade.cash))
            .map(|((line, price), cash)| (line.quantity, *price, *cash));
        let is_accurate = reported.eq(expected)
            && planned.get_prices(dealer) == Some(&trade.prices)
            && status.counterparty.as_ref().is_some_and(|counterparty| counterparty.as_str() == dealer);
        require!(Outcome, is_accurate, "the status of {order_id} differs from its order, quote or trade");
        if planned.is_undisturbed && !self.forged_trades.contains(&trade.reference.trade_digest) {
            self.recorder.increment_counter(Counter::BestQuoteChecks);
            let best_dealer = planned.find_best_dealer();
            let is_best = dealer == LYING_DEALER || best_dealer == Some(dealer);
            require!(Outcome, is_best, "{dealer} won {order_id}, expected {best_dealer:?}");
        }
        Ok(Counter::SettledOrders)
    }

    /// Checks that no order has traded although its client was told that it had finally failed.
    pub fn check_failed_orders(&self) -> CheckResult {
        for (order_id, _) in
            self.outcomes.iter().filter(|(_, state)| matches!(state, OrderState::Failed { .. }))
        {
            let keys = get_keys(self.workload.orders[order_id].client);
            let order_tag = keys.viewing_key.derive_order_tag(order_id);
            let nullifier = compute_order_nullifier(
                DIRECTORY.configuration.get_network_id(),
                &keys.get_account(),
                &order_tag,
            );
            require!(
                Outcome,
                !self.notes.trades.contains_key(&nullifier),
                "{order_id} has finally failed, and traded"
            );
        }
        Ok(())
    }

    /// Checks the balances that `member` read while it held a receipt at `min_height`.
    pub fn check_balances(&self, member: &str, min_height: u64, balances: &Balances) -> CheckResult {
        self.recorder.increment_counter(Counter::BalanceChecks);
        let (height, event_count) = (balances.complete.height, balances.event_count as usize);
        require!(P6, height >= min_height, "{member} read height {height} with min_height {min_height}");
        let history = self.account_histories.get(&get_key(member)).map_or(&[][..], Vec::as_slice);
        let min_count = history.partition_point(|(event_height, _)| *event_height <= height);
        require!(
            P6,
            (min_count..=history.len()).contains(&event_count),
            "{member} read {event_count} events at height {height}, expected at least {min_count}"
        );
        // The change of a false claim with an invalid memo opens only together with its refund.
        if balances.unreadable_note_count > 0 && !self.forged_trades.is_empty() {
            return Ok(());
        }
        let actual: Holdings = (balances.assets.iter())
            .filter(|balance| balance.available + balance.reserved > 0)
            .filter_map(|balance| {
                Some((DIRECTORY.market.get_asset_id(&balance.asset)?, balance.available + balance.reserved))
            })
            .collect();
        let expected =
            history[..event_count].last().map(|(_, holdings)| holdings.clone()).unwrap_or_default();
        require!(
            P11,
            actual == expected,
            "{member} holds {actual:?} after {event_count} events, expected {expected:?}"
        );
        Ok(())
    }
}
