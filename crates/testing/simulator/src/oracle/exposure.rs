//! Checks that nothing is signed or traded after a deadline, a cancellation, a kill switch or a lost auction.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::Digest;
use vireo_gateway::api::{OrderState, OrderStatus, QuoteState};
use vireo_protocol::{Header, Nullifier};

use super::Oracle;
use crate::{
    Counter,
    directory::{LYING_CLIENT, get_name},
    report::{CheckResult, require},
    workload::is_within_limits,
};

/// How far a gateway's estimate of ledger time may lead the latest block.
const ESTIMATE_TOLERANCE_MS: u64 = 2_000;

/// What the gateways have acknowledged to their members.
#[derive(Default)]
pub struct Exposure {
    pub cancelled_orders: BTreeSet<String>,
    /// The members whose kill switches are on, each with whether a quorum of settlement nodes is known to have it.
    pub stopped_members: BTreeMap<String, bool>,
    /// By order id.
    deadlines_ms: BTreeMap<String, u64>,
    /// The latest possible deadline of each order that is open again after a disk loss, until it shows a new one.
    estimated_deadlines_ms: BTreeMap<String, u64>,
    /// The quotes that cannot trade, by order digest and dealer.
    ended_quotes: BTreeMap<(Digest, String), QuoteState>,
}

impl Oracle {
    fn is_stopped(&self, member: &str) -> bool {
        (self.exposure.stopped_members.get(member))
            .is_some_and(|is_replicated| *is_replicated || !self.has_lost_disk(member))
    }

    /// Checks an attempt that a correct gateway sends for the first time.
    pub(super) fn check_new_attempt(&self, order_id: &str) -> CheckResult {
        let Some(planned) = self.workload.orders.get(order_id) else { return Ok(()) };
        let is_cancelled =
            self.exposure.cancelled_orders.contains(order_id) && !self.has_lost_disk(planned.client);
        require!(
            P12,
            !is_cancelled && !self.is_stopped(planned.client),
            "{order_id} has a new attempt after its cancellation or under the kill switch"
        );
        Ok(())
    }

    /// Checks a quote that a gateway sends for the first time.
    pub(super) fn check_new_quote(&self, dealer: &str) -> CheckResult {
        require!(P12, !self.is_stopped(dealer), "{dealer} quotes under its kill switch");
        Ok(())
    }

    /// Checks that the deadline in `status` honours the order's lifetime, and does not move.
    pub fn check_deadline(&mut self, status: &OrderStatus) -> CheckResult {
        let order_id = &status.order_id;
        let planned = &self.workload.orders[order_id];
        let max_start_ms = self.get_header().ledger_time_ms + ESTIMATE_TOLERANCE_MS;
        // An order that a lost disk has made new again can trade before its new deadline is shown.
        let is_restarted = status.state == OrderState::Open
            && self.has_lost_disk(planned.client)
            && self.exposure.deadlines_ms.contains_key(order_id);
        let max_deadline_ms =
            planned.order.lifetime_ms.filter(|_| is_restarted).map(|lifetime_ms| max_start_ms + lifetime_ms);
        let Some(deadline_ms) = status.deadline_ledger_ms else {
            self.exposure
                .estimated_deadlines_ms
                .extend(max_deadline_ms.map(|deadline_ms| (order_id.clone(), deadline_ms)));
            return Ok(());
        };
        require!(
            P12,
            planned.order.lifetime_ms.is_none_or(|lifetime_ms| deadline_ms <= max_start_ms + lifetime_ms),
            "deadline_ledger_ms {deadline_ms} of {order_id} exceeds its lifetime_ms"
        );
        let has_lost_disk = self.has_lost_disk(planned.client);
        let known_ms = self.exposure.deadlines_ms.entry(order_id.clone()).or_insert(deadline_ms);
        require!(P12, *known_ms == deadline_ms || has_lost_disk, "the deadline of {order_id} has moved");
        if deadline_ms > *known_ms {
            self.exposure.estimated_deadlines_ms.remove(order_id);
        }
        *known_ms = deadline_ms.max(*known_ms);
        Ok(())
    }

    /// Checks a trade that the ledger accepted at `ledger_time_ms`, once its client knows that it is final.
    pub(super) fn check_trade_time(&self, order_id: &str, ledger_time_ms: u64) -> CheckResult {
        let deadline_ms =
            self.exposure.deadlines_ms.get(order_id).max(self.exposure.estimated_deadlines_ms.get(order_id));
        require!(
            P12,
            deadline_ms.is_none_or(|deadline_ms| ledger_time_ms < *deadline_ms),
            "{order_id} traded at ledger_time_ms {ledger_time_ms}, after its deadline {deadline_ms:?}"
        );
        Ok(())
    }

    pub fn record_quote_state(&mut self, order_digest: Digest, dealer: &str, state: QuoteState) {
        if !matches!(
            state,
            QuoteState::Waiting | QuoteState::Sent | QuoteState::Matched | QuoteState::Declined(_)
        ) {
            self.recorder.increment_counter(Counter::EndedQuotes);
            self.exposure.ended_quotes.insert((order_digest, dealer.to_owned()), state);
        }
    }

    /// Checks that no quote has traded although its dealer was told, before or after, that it could not.
    pub fn check_ended_quotes(&self) -> CheckResult {
        for trade in self.notes.trades.values() {
            let (reference, dealer) = (&trade.reference, get_name(&trade.reference.dealer));
            let state = self.exposure.ended_quotes.get(&(trade.order_digest, dealer.to_owned()));
            require!(
                P15,
                state.is_none() || self.forged_trades.contains(&reference.trade_digest),
                "{dealer} traded {} on a quote that was reported as {state:?}",
                self.notes.get_order_id(&reference.nullifier)
            );
        }
        Ok(())
    }

    /// Checks a trade that the ledger has just accepted against the order that the member submitted.
    pub(super) fn check_requested_terms(&self, header: &Header, nullifier: &Nullifier) -> CheckResult {
        let order_id = self.notes.get_order_id(nullifier);
        let planned = self.workload.orders.get(order_id).filter(|planned| planned.client != LYING_CLIENT);
        require!(
            P12,
            planned
                .is_none_or(|planned| is_within_limits(&planned.order, &self.notes.trades[nullifier].prices)),
            "{order_id} traded outside its limit or collar at height {}",
            header.height
        );
        Ok(())
    }
}
