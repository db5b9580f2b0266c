//! The API calls that submit and look up orders.

use std::ops::Bound;

use vireo_protocol::Nullifier;

use super::{Orders, terms::validate_hosted_order};
use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, Failure, MAX_ORDERS_PER_CALL, NewOrder, Reply},
    closed_orders::{compute_nullifier, get_closed_order, report_status},
    context::{CallResult, Caller, Context, SyncAction},
    finished::{Fingerprint, Finished},
    identity::{check_repetition, compute_fingerprint},
    ids::check_new_id,
    log::{Lifetime, LogRecord, StoredOrder},
    reads::Reads,
};

impl Orders {
    pub fn submit_order(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order: NewOrder,
    ) -> CallResult {
        self.submit_waiting_order(context, reads, caller, account, order, 0)
    }

    /// Submits an order that reached the gateway's host `waited_ms` ago.
    pub fn submit_waiting_order(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order: NewOrder,
        waited_ms: u64,
    ) -> CallResult {
        let nullifier = compute_nullifier(context, account, &order.order_id);
        let Some((fingerprint, first_sequence)) = self.find_original(context, account, &nullifier) else {
            return self.accept_order(context, caller, account, nullifier, order, waited_ms);
        };
        if let (None, Some(sequence)) = (fingerprint, first_sequence) {
            return reads.read_original(context, caller, account, order, sequence, false);
        }
        check_repetition(&order, fingerprint, None)?;
        self.get_order(context, reads, caller, account, order.order_id)
    }

    pub fn has_order(&self, context: &Context, account: AccountIndex, order_id: &str) -> bool {
        self.find_original(context, account, &compute_nullifier(context, account, order_id)).is_some()
    }

    /// Returns the fingerprint of the known order with `nullifier`, and the account sequence of its trade's first event.
    pub(super) fn find_original(
        &self,
        context: &Context,
        account: AccountIndex,
        nullifier: &Nullifier,
    ) -> Option<(Option<Fingerprint>, Option<u64>)> {
        if let Some(open) = self.orders.get(nullifier) {
            return Some((Some(compute_fingerprint(&open.stored.order)), None));
        }
        if let Some(trade) = context.accounts[account].pending_trades.get(nullifier) {
            return Some((trade.order.as_ref().map(|order| order.fingerprint), Some(trade.first_sequence)));
        }
        let Finished { fingerprint, outcome } = context.history.get_finished(nullifier)?;
        Some((fingerprint, outcome.get_sequences().map(|(first_sequence, _)| first_sequence)))
    }

    fn accept_order(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        nullifier: Nullifier,
        order: NewOrder,
        waited_ms: u64,
    ) -> CallResult {
        if let Err(error) = self.check_new_order(context, account, &order) {
            if error.code == ErrorCode::Overloaded && order.received_unix_ms.is_some() {
                context.accounts[account].held_orders.add_order(order)?;
            }
            return Err(error);
        }
        self.store_order(context, account, nullifier, order, waited_ms);
        report_status(context, caller, self.orders[&nullifier].create_status(nullifier), false)
    }

    fn store_order(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        nullifier: Nullifier,
        order: NewOrder,
        waited_ms: u64,
    ) {
        let client = context.accounts[account].keys.get_account();
        let is_held = context.accounts[account].held_orders.expects_new_order(&order.order_id);
        self.record_latest_header(context);
        let (lifetime, bounds) = Lifetime::start(context, &self.block_rate, &order, is_held, waited_ms);
        let stored = StoredOrder { client, order, attempt_count: 0, lifetime, failure: None };
        context.log.append_change(LogRecord::OrderAccepted(stored.clone()));
        context.log.run_after_sync(SyncAction::ConfirmOrder(nullifier));
        self.insert_order(account, nullifier, stored);
        self.queue_order(nullifier, bounds);
    }

    /// Accepts an order that a front end still holds, if it is new and valid. The caller must stop it at once.
    pub fn insert_held_order(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        order: NewOrder,
    ) -> Result<(), ApiError> {
        match self.check_order(context, account, &order) {
            Ok(Some(Reply::OrderChecked { is_new: true })) => self.store_order(
                context,
                account,
                compute_nullifier(context, account, &order.order_id),
                order,
                0,
            ),
            // The held order is already marked as cancelled, so the call has had an effect.
            Err(ApiError { code: ErrorCode::Overloaded, message, .. }) => {
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            // FIX submits a cancelled order only after its cancellation has got `NotFound`.
            Err(_) => context.accounts[account].held_orders.record_refusal(&order.order_id),
            Ok(_) => {}
        }
        Ok(())
    }

    pub fn cancel_order(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
    ) -> CallResult {
        self.stop_order(context, account, &order_id);
        self.get_order(context, reads, caller, account, order_id)
    }

    /// Fails the order as cancelled if it is open.
    pub fn stop_order(&mut self, context: &mut Context, account: AccountIndex, order_id: &str) {
        self.fail_order(context, compute_nullifier(context, account, order_id), Failure::Cancelled);
    }

    /// Replies after a sync, so that a crash undoes nothing that the reply shows.
    pub fn list_open_orders(
        &self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        after_nullifier: Option<Nullifier>,
    ) -> CallResult {
        let client = context.accounts[account].keys.get_account();
        let range = (after_nullifier.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let statuses = (self.orders.range(range))
            .filter(|(_, order)| order.stored.client == client)
            .take(MAX_ORDERS_PER_CALL)
            .map(|(nullifier, order)| order.create_status(*nullifier));
        context.log.run_after_sync(SyncAction::Reply(caller, Reply::OpenOrders(statuses.collect())));
        Ok(None)
    }

    /// Like [`Self::check_order`], and also compares `order` with a trade whose terms only the ledger has.
    pub fn check_order_on_ledger(
        &self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order: NewOrder,
    ) -> CallResult {
        match self.find_original(context, account, &compute_nullifier(context, account, &order.order_id)) {
            Some((None, Some(sequence))) => {
                reads.read_original(context, caller, account, order, sequence, true)
            }
            _ => self.check_order(context, account, &order),
        }
    }

    pub fn check_order(&self, context: &Context, account: AccountIndex, order: &NewOrder) -> CallResult {
        let nullifier = compute_nullifier(context, account, &order.order_id);
        let original = self.find_original(context, account, &nullifier);
        match original {
            None => self.check_new_order(context, account, order)?,
            // Only the ledger has this trade's terms, which a submission reads.
            Some((None, Some(_))) => {}
            Some((fingerprint, _)) => check_repetition(order, fingerprint, None)?,
        }
        let is_new = original.is_none();
        Ok(Some(Reply::OrderChecked { is_new }))
    }

    fn check_new_order(
        &self,
        context: &Context,
        account: AccountIndex,
        order: &NewOrder,
    ) -> Result<(), ApiError> {
        if context.accounts[account].controls.is_kill_switch_on {
            return Err(ApiError::new(ErrorCode::Refused, "the member's kill switch is on"));
        }
        check_new_id("order_id", &order.order_id)?;
        validate_hosted_order(context, account, order)?;
        if context.copies.failures.may_have_failed(|| compute_nullifier(context, account, &order.order_id)) {
            let message = format!(
                "order_id {:?} may be that of a failed order which only a lost disk had; use another order_id",
                order.order_id
            );
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        self.admission.check_capacity(context.now_ms, account, &self.order_shares)?;
        self.check_dealer_capacity(context, account, order)
    }

    pub fn get_order(
        &self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
    ) -> CallResult {
        let nullifier = compute_nullifier(context, account, &order_id);
        let Some(order) = self.orders.get(&nullifier) else {
            return get_closed_order(context, reads, caller, account, order_id);
        };
        // A crash must not undo a failure that a reply has shown, or the cancellation of a failed order.
        let is_synced = order.is_synced && order.stored.failure.is_none();
        report_status(context, caller, order.create_status(nullifier), is_synced)
    }
}
