//! Looks up the orders that have traded or have finally failed.

use std::sync::Arc;

use vireo_protocol::{Nullifier, Receipt, check_count, compute_order_nullifier};
use vireo_wallet::open_events;

use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, ErrorCode, MAX_NULLIFIERS_PER_CALL, NewOrder, OrderReport, OrderState, OrderStatus, Reply,
    },
    context::{CallResult, Caller, Context, SyncAction, check_id, create_argument_error},
    finished::{Finished, Outcome},
    identity::{check_repetition, compute_fingerprint, open_fingerprint},
    reads::Reads,
    trades::{OrderIdentity, create_trade_status},
};

pub(crate) fn compute_nullifier(context: &Context, account: AccountIndex, order_id: &str) -> Nullifier {
    let keys = &context.accounts[account].keys;
    let order_tag = keys.viewing_key.derive_order_tag(order_id);
    compute_order_nullifier(context.configuration.get_network_id(), &keys.get_account(), &order_tag)
}

pub(crate) fn list_order_ids(
    context: &Context,
    account: AccountIndex,
    nullifiers: &[Nullifier],
) -> CallResult {
    check_count("nullifiers", nullifiers.len(), 0, MAX_NULLIFIERS_PER_CALL).map_err(create_argument_error)?;
    let find_order_id = |nullifier: &Nullifier| {
        let order_id = match context.accounts[account].pending_trades.get(nullifier) {
            Some(trade) => trade.order.as_ref()?.order_id.clone(),
            None => context.history.find_order_id(nullifier)?,
        };
        // The index serves all hosted members, and only the order's own client derives its nullifier from the id.
        (compute_nullifier(context, account, &order_id) == *nullifier).then_some(order_id)
    };
    Ok(Some(Reply::OrderIds(nullifiers.iter().filter_map(find_order_id).collect())))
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
    } else if let Some(finished) = context.history.get_finished(&nullifier) {
        context.history.insert_finished(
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
    match context.history.get_finished(&nullifier).map(|finished| finished.outcome) {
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

pub(crate) fn report_status(
    context: &mut Context,
    caller: Caller,
    status: OrderStatus,
    is_synced: bool,
) -> CallResult {
    let reply = Reply::Order(OrderReport { status, receipt: None });
    if is_synced {
        return Ok(Some(reply));
    }
    context.log.run_after_sync(SyncAction::Reply(caller, reply));
    Ok(None)
}
