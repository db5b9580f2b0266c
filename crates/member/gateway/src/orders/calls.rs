//! The API calls that submit and look up orders.

use vireo_protocol::{Nullifier, check_count};

use super::{
    Orders, compute_nullifier,
    terms::{compute_fingerprint, validate_order},
};
use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, ErrorCode, Failure, MAX_NULLIFIERS_PER_CALL, NewOrder, OrderReport, OrderState,
        OrderStatus, Reply,
    },
    context::{CallResult, Caller, Context, SyncAction, check_id, create_argument_error},
    finished::Outcome,
    reads::Reads,
    storage::{Change, StoredOrder},
    trades::OrderIdentity,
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
        check_id("order_id", &order.order_id)?;
        let (order_id, fingerprint) = (order.order_id.clone(), compute_fingerprint(&order));
        let nullifier = compute_nullifier(context, account, &order_id);
        let original = if let Some(open) = self.orders.get(&nullifier) {
            Some(compute_fingerprint(&open.stored.order))
        } else if let Some(trade) = context.accounts[account].pending_trades.get(&nullifier) {
            let original = trade.order.as_ref().map(|order| order.fingerprint);
            if original.is_none() {
                let identity = OrderIdentity { order_id: order_id.clone(), fingerprint };
                let trades = context.accounts[account].update_pending_trades();
                trades.entry(nullifier).and_modify(|trade| trade.order = Some(identity));
            }
            original
        } else if let Some(finished) = context.finished.get(&nullifier) {
            finished.fingerprint
        } else {
            self.check_new_order(context, account, &order)?;
            let client = context.accounts[account].keys.get_account();
            let stored =
                StoredOrder { client, order, attempt_count: 0, lifetime: Default::default(), failure: None };
            context.log.append_change(Change::OrderAccepted(stored.clone()));
            context.log.run_after_sync(SyncAction::ConfirmOrder(nullifier));
            self.insert_order(context, account, nullifier, stored, false);
            None
        };
        fingerprint.check_duplicate(original, "order_id", &order_id)?;
        self.get_order(context, reads, caller, account, order_id)
    }

    pub fn cancel_order(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
    ) -> CallResult {
        let nullifier = compute_nullifier(context, account, &order_id);
        self.fail_order(context, nullifier, Failure::Cancelled);
        self.get_order(context, reads, caller, account, order_id)
    }

    pub fn check_order(&self, context: &Context, account: AccountIndex, order: &NewOrder) -> CallResult {
        check_id("order_id", &order.order_id)?;
        let nullifier = compute_nullifier(context, account, &order.order_id);
        let is_new = !self.orders.contains_key(&nullifier)
            && !context.accounts[account].pending_trades.contains_key(&nullifier)
            && context.finished.get(&nullifier).is_none();
        if is_new {
            self.check_new_order(context, account, order)?;
        }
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
        validate_order(&context.market, context.accounts[account].member.as_ref(), order)?;
        self.admission.check_capacity(context.now_ms, self.orders.len())
    }

    pub fn get_order(
        &self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
    ) -> CallResult {
        check_id("order_id", &order_id)?;
        let nullifier = compute_nullifier(context, account, &order_id);
        let (state, is_synced) = if let Some(order) = self.orders.get(&nullifier) {
            (order.state.clone(), order.is_synced)
        } else if let Some(trade) = context.accounts[account].pending_trades.get(&nullifier) {
            (OrderState::Traded(trade.status.clone()), true)
        } else {
            match context.finished.get(&nullifier).map(|finished| finished.outcome) {
                Some(Outcome::Failed(failure)) => (OrderState::Failed { failure, is_final: true }, false),
                Some(Outcome::Recorded { first_sequence, final_sequence }) => {
                    return reads.read_trade(
                        context,
                        caller,
                        account,
                        order_id,
                        first_sequence,
                        final_sequence,
                    );
                }
                None => {
                    return Err(ApiError::new(
                        ErrorCode::NotFound,
                        format!(
                            "order_id {order_id:?} is unknown, or older than the gateway's last {} finished orders",
                            context.finished.max_entry_count
                        ),
                    ));
                }
            }
        };
        let reply =
            Reply::Order(OrderReport { status: OrderStatus::new(order_id, nullifier, state), receipt: None });
        if is_synced {
            return Ok(Some(reply));
        }
        context.log.run_after_sync(SyncAction::Reply(caller, reply));
        Ok(None)
    }
}
