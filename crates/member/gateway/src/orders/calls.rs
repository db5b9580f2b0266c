//! The API calls that submit and look up orders.

use std::ops::Bound;

use std::sync::Arc;

use vireo_protocol::{Nullifier, Receipt, check_count};
use vireo_wallet::open_events;

use super::{Lifetime, Orders, compute_nullifier, terms::validate_hosted_order};
use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, ErrorCode, Failure, MAX_NULLIFIERS_PER_CALL, MAX_ORDERS_PER_CALL, NewOrder, OrderReport,
        OrderState, OrderStatus, Reply,
    },
    context::{CallResult, Caller, Context, SyncAction, check_id, create_argument_error},
    finished::{Fingerprint, Finished, Outcome},
    identity::{check_repetition, compute_fingerprint, open_fingerprint},
    reads::Reads,
    storage::{LogRecord, StoredOrder},
    trades::{OrderIdentity, create_trade_status},
};

pub(crate) fn list_order_ids(
    context: &Context,
    account: AccountIndex,
    nullifiers: &[Nullifier],
) -> CallResult {
    check_count("nullifiers", nullifiers.len(), 0, MAX_NULLIFIERS_PER_CALL).map_err(create_argument_error)?;
    let find_order_id = |nullifier: &Nullifier| {
        let order_id = match context.accounts[account].pending_trades.get(nullifier) {
            Some(trade) => &trade.order.as_ref()?.order_id,
            None => context.finished.find_order_id(nullifier)?,
        };
        // The index serves all hosted members, and only the order's own client derives its nullifier from the id.
        (compute_nullifier(context, account, order_id) == *nullifier).then(|| order_id.to_owned())
    };
    Ok(Some(Reply::OrderIds(nullifiers.iter().filter_map(find_order_id).collect())))
}

impl Orders {
    pub fn submit_order(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order: NewOrder,
    ) -> CallResult {
        let nullifier = compute_nullifier(context, account, &order.order_id);
        let Some((fingerprint, first_sequence)) = self.find_original(context, account, &nullifier) else {
            return self.accept_order(context, caller, account, nullifier, order);
        };
        if let (None, Some(sequence)) = (fingerprint, first_sequence) {
            return reads.read_original(context, caller, account, order, sequence, false);
        }
        check_repetition(&order, fingerprint, None)?;
        self.get_order(context, reads, caller, account, order.order_id)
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
        let Finished { fingerprint, outcome } = context.finished.get(nullifier)?;
        Some((fingerprint, outcome.get_sequences().map(|(first_sequence, _)| first_sequence)))
    }

    fn accept_order(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        nullifier: Nullifier,
        order: NewOrder,
    ) -> CallResult {
        if let Err(error) = self.check_new_order(context, account, &order) {
            if error.code == ErrorCode::Overloaded && order.received_unix_ms.is_some() {
                context.accounts[account].held_orders.add_order(order)?;
            }
            return Err(error);
        }
        self.store_order(context, account, nullifier, order);
        report_status(context, caller, self.orders[&nullifier].create_status(nullifier), false)
    }

    fn store_order(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        nullifier: Nullifier,
        order: NewOrder,
    ) {
        let client = context.accounts[account].keys.get_account();
        let is_held = context.accounts[account].held_orders.expects_new_order(&order.order_id);
        self.record_latest_header(context);
        let (lifetime, bounds) = Lifetime::start(context, &self.block_rate, &order, is_held);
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
        validate_hosted_order(context, account, order)?;
        if context.replicas.failures.may_have_failed(|| compute_nullifier(context, account, &order.order_id))
        {
            let message = format!(
                "order_id {:?} may be that of a failed order which only a lost disk had; use another order_id",
                order.order_id
            );
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        self.admission.check_capacity(context.now_ms, account, &self.order_shares)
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

/// Fails unless `order` repeats the one of which the gateway knows only `receipt`, the first event of its id's trade.
pub(crate) fn compare_with_trade(
    context: &mut Context,
    account: AccountIndex,
    order: &NewOrder,
    receipt: &Arc<Receipt>,
) -> Result<(), ApiError> {
    let (keys, nullifier) =
        (&*context.accounts[account].keys, compute_nullifier(context, account, &order.order_id));
    let opened = open_events([(keys, receipt.get_event())], &mut context.rng);
    let trade = create_trade_status(&context.market, keys.get_account(), receipt, &opened[0]);
    let original = open_fingerprint(&keys.viewing_key, receipt);
    check_repetition(order, original, trade.as_ref().map(|trade| (&*context.market, trade)))?;
    // Later events of the trade name the order again.
    let (order_id, fingerprint) = (order.order_id.clone(), compute_fingerprint(order));
    if let Some(trade) = context.accounts[account].update_pending_trades().get_mut(&nullifier) {
        trade.order = Some(OrderIdentity { order_id, fingerprint });
    } else if let Some(finished) = context.finished.get(&nullifier) {
        context.finished.insert_trade(
            &nullifier,
            Finished { fingerprint: original, ..finished },
            Some(order_id.into()),
        );
    }
    Ok(())
}

/// Reports an order that has traded or has finally failed.
pub(crate) fn get_closed_order(
    context: &mut Context,
    reads: &mut Reads,
    caller: Caller,
    account: AccountIndex,
    order_id: String,
) -> CallResult {
    let nullifier = compute_nullifier(context, account, &order_id);
    if let Some(trade) = context.accounts[account].pending_trades.get(&nullifier) {
        let status = OrderStatus::new(order_id, nullifier, OrderState::Traded(trade.status.clone()));
        return report_status(context, caller, status, true);
    }
    match context.finished.get(&nullifier).map(|finished| finished.outcome) {
        Some(Outcome::Failed(failure)) => {
            let status =
                OrderStatus::new(order_id, nullifier, OrderState::Failed { failure, is_final: true });
            report_status(context, caller, status, false)
        }
        Some(Outcome::Recorded { first_sequence, final_sequence }) => {
            reads.read_trade(context, caller, account, order_id, first_sequence, final_sequence)
        }
        None if context.accounts[account].held_orders.expects_order(&order_id) => Err(ApiError::new(
            ErrorCode::Unavailable,
            format!("order_id {order_id:?} waits for its submission"),
        )),
        None => {
            check_id("order_id", &order_id)?;
            Err(ApiError::new(ErrorCode::NotFound, format!("order_id {order_id:?} is unknown")))
        }
    }
}

fn report_status(context: &mut Context, caller: Caller, status: OrderStatus, is_synced: bool) -> CallResult {
    let reply = Reply::Order(OrderReport { status, receipt: None });
    if is_synced {
        return Ok(Some(reply));
    }
    context.log.run_after_sync(SyncAction::Reply(caller, reply));
    Ok(None)
}
