//! Whether netted trades, and the fundings that can become ones, are within the credit that their parties have granted.

use std::collections::BTreeMap;

use vireo_crypto::Digest;
use vireo_market::{FundedQuote, timing::ATTEMPT_MARGIN_MS};
use vireo_protocol::TradeReference;
use vireo_prover::testing::FX_ID;

use super::Oracle;
use crate::{
    Counter, FaultKind,
    directory::{get_key, get_member, get_name},
    report::{CheckResult, require},
    workload::PlannedOrder,
};

#[derive(Default)]
pub struct Credit {
    /// The dealer of each booked order, by order id.
    bookings: BTreeMap<String, &'static str>,
    /// The latest expiry of a funding, by dealer and order id.
    funding_expiries_ms: BTreeMap<(&'static str, String), u64>,
}

impl Oracle {
    /// Returns the value of `orders` in US cents. A euro is worth 1.08 dollars.
    fn sum_values<'a>(orders: impl Iterator<Item = &'a PlannedOrder>) -> u64 {
        let (mut face, mut euros) = (0, 0);
        for line in orders.flat_map(|planned| &planned.order.lines) {
            *if line.instrument.as_str() == FX_ID { &mut euros } else { &mut face } += line.quantity;
        }
        face + (euros * 108).div_ceil(100)
    }

    /// Returns whether the limit of `grantor` covers `planned` with `dealer`, and every order for which `is_counted` holds.
    fn is_within_credit(
        &self,
        grantor: &str,
        planned: &PlannedOrder,
        dealer: &str,
        is_counted: impl Fn(&String) -> bool,
    ) -> bool {
        let orders = self.workload.orders.iter().filter(|&(order_id, other)| {
            other.client == planned.client
                && (*order_id == planned.order.order_id
                    || self.credit.bookings.get(order_id) == Some(&dealer)
                    || is_counted(order_id))
        });
        let counterparty = if grantor == dealer { planned.client } else { dealer };
        Self::sum_values(orders.map(|(_, other)| other))
            <= self.workload.credit_limits[&(grantor, counterparty)]
    }

    /// Returns whether the client of `planned` has no room for it with any dealer, after all bookings so far.
    pub(super) fn is_credit_exhausted(&self, planned: &PlannedOrder) -> bool {
        let has_room = |dealer: &str| self.is_within_credit(planned.client, planned, dealer, |_| false);
        planned.order.mode.is_netted()
            && !planned.order.dealers.iter().any(|dealer| has_room(dealer.as_str()))
    }

    /// Returns whether the attempt `digest` has waived a dealer whose credit limit was filled by a funding that lost its
    /// auction and outlasts the quote timeout. An award waits for such a funding to expire.
    pub(super) fn has_waived_held_credit(&self, planned: &PlannedOrder, digest: &Digest) -> bool {
        let waived_dealers = self.waived_dealers.get(digest).copied().unwrap_or(0);
        let attempt = self.notes.get_attempt(digest);
        let timeout_ms = attempt.get_authorization().expiry_ms.saturating_sub(ATTEMPT_MARGIN_MS);
        planned.order.mode.is_netted()
            && attempt.terms.list_dealers(waived_dealers).map(get_name).any(|dealer| {
                self.credit.funding_expiries_ms.iter().any(|((funder, other_id), expiry_ms)| {
                    *funder == dealer
                        && *expiry_ms > timeout_ms
                        && self.workload.orders[other_id].client == planned.client
                        && self.credit.bookings.get(other_id).is_some_and(|winner| *winner != dealer)
                        && !self.is_within_credit(dealer, planned, dealer, |id| id == other_id)
                })
            })
    }

    /// Returns whether `planned` is immediate, or both parties' gateways are certain to book it with `dealer`.
    ///
    /// A gateway that has restarted declines netted requests until its earlier fundings have expired.
    pub(super) fn can_book(&self, dealer: &str, planned: &PlannedOrder) -> bool {
        let has_restarted = || {
            self.list_started_faults(planned).any(|fault| {
                matches!(fault.kind, FaultKind::Crash | FaultKind::Wipe | FaultKind::Rollback)
                    && fault.nodes.iter().any(|node| get_key(node) == get_member(dealer).gateway)
            })
        };
        !planned.order.mode.is_netted()
            || ([planned.client, dealer]
                .iter()
                .all(|grantor| self.is_within_credit(grantor, planned, dealer, |_| false))
                && !has_restarted())
    }

    pub(super) fn check_booking(&mut self, reference: &TradeReference) -> CheckResult {
        let (order_id, dealer) = (self.notes.get_order_id(&reference.nullifier), get_name(&reference.dealer));
        let planned = &self.workload.orders[order_id];
        require!(P12, planned.order.mode.is_netted(), "{order_id} is booked, and was not netted");
        for grantor in [planned.client, dealer] {
            let is_within = self.is_within_credit(grantor, planned, dealer, |_| false);
            require!(P15, is_within, "{order_id} with {dealer} exceeds the credit limit of {grantor}");
        }
        self.credit.bookings.insert(order_id.to_owned(), dealer);
        Ok(())
    }

    /// Checks that the limit would hold even if a corrupt venue booked every funding that has not expired.
    pub(super) fn check_netted_funding(
        &mut self,
        order_digest: &Digest,
        funded: &FundedQuote,
    ) -> CheckResult {
        let (order_id, body) = (self.notes.get_attempt_order_id(order_digest), &funded.authorization.body);
        let (dealer, ledger_time_ms) = (get_name(&body.dealer), self.get_header().ledger_time_ms);
        // The gateway may have yet to read that another dealer has booked the order, or that the funding has expired.
        if body.expiry_ms <= ledger_time_ms || self.credit.bookings.contains_key(order_id) {
            return Ok(());
        }
        let is_live = |other_id: &String| {
            let expiry_ms = self.credit.funding_expiries_ms.get(&(dealer, other_id.clone()));
            expiry_ms > Some(&ledger_time_ms) && !self.credit.bookings.contains_key(other_id)
        };
        let is_within = self.is_within_credit(dealer, &self.workload.orders[order_id], dealer, is_live);
        require!(P15, is_within, "{dealer} funds {order_id} beyond its credit limit");
        self.recorder.increment_counter(Counter::CreditChecks);
        let expiry_ms = self.credit.funding_expiries_ms.entry((dealer, order_id.to_owned())).or_default();
        *expiry_ms = body.expiry_ms.max(*expiry_ms);
        Ok(())
    }
}
