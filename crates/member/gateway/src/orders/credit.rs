//! A netted order's one reservation of credit, against each dealer that its attempts name.
//!
//! The log has it while an attempt may be live. Such an attempt names no note, so nothing can revoke it: it ends with five
//! no-trade results or with its expiry.

use rand::RngExt;
use vireo_crypto::PublicKey;
use vireo_market::timing::{MAX_YIELD_DELAY_MS, POSTPONEMENT_MS};
use vireo_protocol::Nullifier;

use super::{
    OpenOrder, Orders,
    terms::{list_open_dealers, resolve_date},
};
use crate::{
    accounts::AccountIndex,
    api::Failure,
    context::Context,
    credit::{CreditHolder, CreditRequest, Notional},
    log::{CreditRecord, LogRecord},
};

impl OpenOrder {
    fn compute_notional(&self, context: &Context) -> Notional {
        let lines = self.stored.order.lines.iter().map(|line| (&line.instrument, line.quantity));
        Notional::from_lines(&context.market, lines)
    }
}

impl Orders {
    /// Starts the next attempt of a valid netted order, on its reservation or once it has one.
    pub(super) fn admit_netted_order(&mut self, context: &mut Context, nullifier: Nullifier) {
        let open @ OpenOrder { account, stored, progress, .. } = &self.orders[&nullifier];
        let value_date = resolve_date(&context.market, &stored.order).expect("the order is valid");
        if progress.find_live_expiry_ms().is_some() {
            // The live attempts keep the reservation, so only a lowered limit can make the next one wait.
            let is_covered = context.is_credit_known(*account)
                && context.are_reservations_covered(*account, progress.credit_dealers.clone(), value_date);
            return match is_covered {
                true => self.start_attempt(context, nullifier),
                false => self.postpone_order(context, nullifier, POSTPONEMENT_MS),
            };
        }
        let counterparties =
            list_open_dealers(&context.configuration, &context.market, &stored.client, &stored.order)
                .collect();
        let (account, notional) = (*account, open.compute_notional(context));
        self.update_order(context, nullifier, |progress, inputs| {
            progress.request_notes(inputs.conditions.now_ms)
        });
        let request = CreditRequest { counterparties, notional, value_date };
        context.credit.request_reservation(account, CreditHolder::Order(nullifier), request);
    }

    /// Logs the reservation, which the attempt's own sync makes durable, and starts the attempt.
    pub fn handle_credit(&mut self, context: &mut Context, nullifier: Nullifier, dealers: Vec<PublicKey>) {
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        if dealers.is_empty() {
            return self.fail_order(context, nullifier, Failure::CreditLimit);
        }
        context.log.append_change(LogRecord::Credit(CreditRecord::Reserved(nullifier, dealers.clone())));
        order.progress.credit_dealers = dealers;
        self.start_attempt(context, nullifier);
    }

    /// Makes the orders of a dealer's `account` give up their credit with `counterparty`, whose award waits for it.
    ///
    /// Two dealers that order from each other could otherwise each hold the credit that the other's order needs.
    pub fn yield_credit(&mut self, context: &mut Context, account: AccountIndex, counterparty: PublicKey) {
        for nullifier in context.credit.list_orders(account, counterparty) {
            let delay_ms = context.rng.random_range(1..=MAX_YIELD_DELAY_MS);
            self.update_order(context, nullifier, |progress, inputs| {
                progress.yield_notes(inputs.conditions.now_ms, delay_ms, inputs.get_link_status)
            });
        }
    }

    /// Applies a [`CreditRecord::Reserved`].
    pub fn restore_credit(&mut self, nullifier: Nullifier, dealers: Vec<PublicKey>) {
        self.restored_credit.insert(nullifier, dealers);
    }

    /// Returns the records that restore all reservations.
    pub fn list_credit_records(&self) -> impl Iterator<Item = CreditRecord> {
        let held = self.orders.iter().map(|(nullifier, order)| (nullifier, &order.progress.credit_dealers));
        (self.restored_credit.iter().chain(held).filter(|(_, dealers)| !dealers.is_empty()))
            .map(|(nullifier, dealers)| CreditRecord::Reserved(*nullifier, dealers.clone()))
    }

    /// Holds each logged reservation again, for as long as an earlier process's attempt can be live.
    pub(super) fn reserve_restored_credit(&mut self, context: &mut Context) {
        for (nullifier, dealers) in std::mem::take(&mut self.restored_credit) {
            let Some(order) = self.orders.get(&nullifier).filter(|_| !dealers.is_empty()) else { continue };
            let (holder, notional) = (CreditHolder::Order(nullifier), order.compute_notional(context));
            context.credit.restore_reservation(order.account, holder, dealers.clone(), notional);
            let expiry_ms = order.compute_restored_expiry_ms(context);
            self.update_order(context, nullifier, |progress, _| {
                progress.credit_dealers = dealers;
                progress.restore_inputs(Vec::new(), expiry_ms);
                Vec::new()
            });
        }
    }
}
