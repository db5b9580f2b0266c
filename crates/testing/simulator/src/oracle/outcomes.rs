//! What the gateways tell their members, against the model.

use vireo_gateway::api::{Balances, Failure, OrderState, OrderStatus, TradeStage, TradeStatus};
use vireo_protocol::compute_order_nullifier;

use super::{Oracle, SentAttempt, notes::Holdings};
use crate::{
    Counter, Promise,
    directory::{DIRECTORY, LYING_DEALER, YEN_FX_ID, get_key, get_keys, get_name},
    report::{CheckResult, require},
    workload::PlannedOrder,
};

impl Oracle {
    /// Checks a final status against the ledger so far, and against the order's earlier final status.
    pub fn check_outcome(&mut self, status: &OrderStatus) -> CheckResult {
        let OrderStatus { order_id, state, .. } = status;
        let planned = &self.workload.orders[order_id];
        if let Some(first_state) = self.outcomes.get(order_id) {
            require!(P13, first_state == state, "{order_id} ended as {first_state:?} and as {state:?}");
            return Ok(());
        }
        self.outcomes.insert(order_id.clone(), state.clone());
        let counter = match state {
            OrderState::Traded(trade) => self.check_trade(planned, trade)?,
            OrderState::Failed { failure, .. } => {
                self.check_failed_orders()?;
                self.check_failure(planned, *failure)?
            }
            _ => unreachable!("the status is final"),
        };
        self.recorder.increment_counter(counter);
        Ok(())
    }

    /// Checks the answer that `order_id` conflicts with its own terms. Unknown terms never count as equal, and a
    /// forged trade may lack the memo that holds them.
    pub fn check_unreadable_order(&self, order_id: &str) -> CheckResult {
        let is_forged = self.notes.trades.iter().any(|(nullifier, trade)| {
            self.notes.get_order_id(nullifier) == order_id
                && self.forged_trades.contains(&trade.reference.trade_digest)
                && !trade.has_fingerprint
        });
        let has_lost_disk = self.has_lost_disk(self.workload.orders[order_id].client);
        require!(P13, is_forged && has_lost_disk, "{order_id} conflicts with its own terms");
        Ok(())
    }

    /// Returns whether `dealer` is correct, and certain to answer the request of `planned` and to fund its award.
    fn is_reliable(&self, dealer: &str, planned: &PlannedOrder) -> bool {
        dealer != LYING_DEALER
            && !self.workload.has_kill_switch(dealer, planned)
            && self.can_deliver(dealer, planned)
            && self.can_book(dealer, planned)
    }

    fn check_failure(&self, planned: &PlannedOrder, failure: Failure) -> CheckResult<Counter> {
        let is_tradable = planned.list_eligible_dealers().any(|dealer| self.is_reliable(dealer, planned));
        let is_stopped =
            planned.cancel_delay_ms.is_some() || self.workload.has_kill_switch(planned.client, planned);
        let has_lying_dealer = planned.get_prices(LYING_DEALER).is_some();
        // A timeout needs one missing answer, and a tradable order must have lost every quote that could fill it.
        let last_attempt = self.attempts.get(&planned.order.order_id).and_then(|attempts| attempts.last());
        let is_disturbed = last_attempt.is_some_and(|SentAttempt { digest, .. }| {
            planned.order.dealers.iter().any(|dealer| self.can_lose_quote(dealer.as_str(), planned, digest))
                && planned.list_eligible_dealers().all(|dealer| {
                    !self.is_reliable(dealer, planned) || self.can_lose_quote(dealer, planned, digest)
                })
        });
        let has_awaited_credit =
            last_attempt.is_some_and(|attempt| self.has_waived_held_credit(planned, &attempt.digest));
        Ok(match failure {
            Failure::NoTrade if !is_tradable => Counter::UntradableOrders,
            Failure::QuoteTimeout
                if !is_tradable
                    && (planned.silent_dealer.is_some() || has_lying_dealer || has_awaited_credit) =>
            {
                Counter::UntradableOrders
            }
            Failure::QuoteTimeout if is_disturbed => Counter::UnquotedOrders,
            Failure::Unfunded if !self.can_deliver(planned.client, planned) => Counter::UnfundedOrders,
            Failure::CreditLimit if self.is_credit_exhausted(planned) => Counter::OrdersWithoutCredit,
            Failure::Cancelled if is_stopped => Counter::EndedOrders,
            Failure::Expired if self.can_expire(planned) => Counter::EndedOrders,
            _ => {
                let promise = if has_lying_dealer { Promise::P15 } else { Promise::P12 };
                return Err((
                    promise,
                    format!(
                        "{} failed as {failure:?}, with is_tradable {is_tradable}",
                        planned.order.order_id
                    ),
                ));
            }
        })
    }

    fn check_trade(&self, planned: &PlannedOrder, status: &TradeStatus) -> CheckResult<Counter> {
        let order_id = &planned.order.order_id;
        let is_rejected = matches!(status.stage, TradeStage::Rejected(_));
        let trade = (self.notes.trades.get(&status.nullifier))
            .filter(|trade| trade.was_refunded == Some(is_rejected) && trade.is_netted == status.is_netted())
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
        require!(P13, is_accurate, "the status of {order_id} differs from its order, quote or trade");
        self.check_trade_time(order_id, status.accepted.ledger_time_ms)?;
        if !self.forged_trades.contains(&trade.reference.trade_digest) {
            self.recorder.increment_counter(Counter::BestQuoteChecks);
            let has_yen_line = planned.order.lines.iter().any(|line| line.instrument.as_str() == YEN_FX_ID);
            self.recorder.add_count(Counter::MultiCurrencyChecks, has_yen_line.into());
            let mut better_dealers = planned.list_eligible_dealers().take_while(|other| *other != dealer);
            let better_dealer = better_dealers.find(|other| {
                self.is_reliable(other, planned) && !self.can_lose_quote(other, planned, &trade.order_digest)
            });
            require!(P12, better_dealer.is_none(), "{dealer} won {order_id}, expected {better_dealer:?}");
        }
        Ok(Counter::SettledOrders)
    }

    /// Checks that no order has traded although its client was told that it had finally failed.
    pub(super) fn check_failed_orders(&self) -> CheckResult {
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
                P13,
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
        let has_forged_trade = self.notes.trades.values().map(|trade| &trade.reference).any(|reference| {
            [reference.client, reference.dealer].contains(&get_key(member))
                && self.forged_trades.contains(&reference.trade_digest)
        });
        if balances.unreadable_note_count > 0 && has_forged_trade {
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
