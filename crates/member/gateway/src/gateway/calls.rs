//! Passes API calls to their components.

use vireo_crypto::PublicKey;
use vireo_protocol::{ChangeAction, check_count};

use super::{GatewayCore, authorization::Authority, waiting_orders::OrderRecord};
use crate::{
    accounts::AccountIndex,
    api::{ApiError, Call, ErrorCode, GatewayRequest, MAX_CALLS_PER_MESSAGE, NewOrder, Reply, Setting},
    audit_log::list_audit_entries,
    closed_orders::list_order_ids,
    context::{CallResult, Caller, Context, create_argument_error},
    credit::{
        confirm_holds, get_credit, list_exposures, set_credit_limits, set_holds, update_credit_limits,
        update_holds,
    },
    dealers::{QuoteCall, get_controls, set_limits},
    front_end::LedgerClock,
    held_orders::SubmissionKind,
    netting::{get_funding, get_obligation, list_obligations},
    reads::{get_balances, get_stream_head},
    users::{change_user, list_users},
    venue_lists::{confirm_venues, get_venues, set_venues},
    wallet_snapshots::get_snapshot_chunk,
};

pub(super) fn create_unread_copies_error() -> ApiError {
    let message = "the gateway has yet to read the controls and the users from the settlement nodes";
    ApiError::new(ErrorCode::Unavailable, message)
}

fn check_market(context: &Context, min_height: u64) -> CallResult {
    let updates = context.configuration.list_changes().iter().filter(|certified| {
        matches!(certified.get_change().action, ChangeAction::ChangeMarket { .. })
            && certified.get_header().height <= min_height
    });
    if context.complete.is_none_or(|complete| complete.height < min_height)
        || context.market.get_update_count() < updates.count() as u64
        || context.market.is_roll_due(context.ledger.get_header())
    {
        let message = format!("the gateway's market is below min_height {min_height}");
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    Ok(Some(Reply::MarketChecked))
}

impl GatewayCore {
    pub(super) fn handle_request(&mut self, key: PublicKey, GatewayRequest(calls): GatewayRequest) {
        let size_check = check_count("calls in a message", calls.len(), 0, MAX_CALLS_PER_MESSAGE);
        for (call_id, call) in calls.into_iter().take(MAX_CALLS_PER_MESSAGE) {
            let caller = Caller { key, call_id };
            match size_check {
                Ok(()) => self.handle_call(caller, call),
                Err(error) => self.context.send_reply(caller, Err(create_argument_error(error))),
            }
        }
    }

    /// Returns the current time of the clock by which a front end dates its orders.
    fn get_receipt_time_ms(&self) -> u64 {
        let ledger_unix_ms = self.ledger_clock.as_ref().and_then(LedgerClock::estimate_time_ms);
        self.context.get_receipt_time_ms().max(ledger_unix_ms.unwrap_or(0))
    }

    pub(super) fn read_log_clock_us(&self) -> u64 {
        self.context.log_clock.convert_time_us((self.arrival_clock)(self.context.now_ms).time_us)
    }

    fn submit_order(
        &mut self,
        caller: Caller,
        (account, arrival_us): (AccountIndex, u64),
        order: NewOrder,
        kind: SubmissionKind,
    ) -> CallResult {
        let (unix_ms, now_us) = (self.get_receipt_time_ms(), self.read_log_clock_us());
        let (Self { context, orders, reads, .. }, order_id) = (self, order.order_id.clone());
        let waiting = context.get_waiting_order(account, &order_id, arrival_us);
        if kind == SubmissionKind::Resumed {
            context.accounts[account].held_orders.mark_resumed(&order_id);
        }
        // A duplicate must not cancel an original that followed the kill switch.
        let is_cancelled = kind == SubmissionKind::Cancelled
            || ((waiting.is_cancelled || context.has_kill_switch_missed(account, &order, kind, unix_ms))
                && orders.check_order(context, account, &order)
                    == Ok(Some(Reply::OrderChecked { is_new: true })));
        let waited_ms = (now_us - waiting.arrival_us) / 1_000;
        let result = orders.submit_waiting_order(context, reads, caller, account, order, waited_ms);
        if matches!(result, Err(ApiError { code: ErrorCode::Overloaded, .. })) {
            return result;
        }
        context.remove_waiting_order(account, &order_id);
        let is_cancelled = context.accounts[account].held_orders.remove_order(&order_id) || is_cancelled;
        if is_cancelled && result.is_ok() {
            orders.stop_order(context, account, &order_id);
        }
        result
    }

    /// Turns the `NotFound` of an announced order into `Unavailable`, so that the caller asks again after its submission.
    fn defer_if_announced(&self, account: AccountIndex, order_id: &str, result: CallResult) -> CallResult {
        match result {
            Err(ApiError { code: ErrorCode::NotFound, .. })
                if self.context.find_announced_order(account, order_id).is_some() =>
            {
                Err(ApiError::new(
                    ErrorCode::Unavailable,
                    format!("order_id {order_id:?} waits for its submission"),
                ))
            }
            result => result,
        }
    }

    pub(super) fn report_setting(
        &mut self,
        caller: Caller,
        account: AccountIndex,
        setting: Setting,
    ) -> CallResult {
        match setting {
            Setting::Venues => confirm_venues(&mut self.context, caller, account),
            Setting::CreditLimits => get_credit(&mut self.context, caller, account),
            Setting::Holds => confirm_holds(&mut self.context, caller, account),
            Setting::Limits | Setting::KillSwitch => get_controls(&mut self.context, caller, account),
        }
    }

    pub(super) fn execute_call(
        &mut self,
        caller: Caller,
        authority: Authority,
        arrival_us: u64,
        call: Call,
    ) -> CallResult {
        let (account, now_us) = (authority.account, self.read_log_clock_us());
        let Self { context, orders, dealers, payments, watcher, reads, .. } = self;
        match call {
            Call::GetArrivalTime => Ok(Some(Reply::ArrivalTime((self.arrival_clock)(context.now_ms)))),
            Call::GetControls { .. }
            | Call::ListUsers { .. }
            | Call::ChangeUser { .. }
            | Call::GetCredit { .. }
            | Call::SetCreditLimits { .. }
            | Call::SetHolds { .. }
            | Call::UpdateCreditLimits { .. }
            | Call::UpdateHolds { .. }
                if !context.copies.is_restored() && !context.is_takeover =>
            {
                Err(create_unread_copies_error())
            }
            Call::CheckScopes { .. } => Ok(Some(Reply::ScopesChecked)),
            Call::ListUsers { .. } => list_users(context, caller, account),
            Call::ChangeUser { user_id, change, .. } => {
                let author = authority.get_actor(&context.accounts, caller).user_id;
                change_user(context, caller, (account, author), user_id, change)
            }
            // The controls do not depend on the ledger, so they also work while it is unreachable.
            Call::GetControls { .. } => get_controls(context, caller, account),
            Call::SetDealerLimits { limits, .. } => {
                let reply = set_limits(context, caller, account, limits)?;
                context.accounts[account].record_call(caller, Setting::Limits);
                orders.handle_limits_change(context, account);
                Ok(reply)
            }
            Call::SetKillSwitch { is_on, .. } => {
                context.accounts[account].record_call(caller, Setting::KillSwitch);
                if is_on {
                    orders.cancel_orders(context, account);
                }
                if is_on || context.accounts[account].controls.is_kill_switch_on {
                    let on_us = if is_on { now_us } else { arrival_us };
                    context.save_order_record(account, OrderRecord::KillSwitchWasOn(on_us));
                    let unix_ms = self.get_receipt_time_ms();
                    self.context.record_kill_switch_use(account, unix_ms);
                } else {
                    context.accounts[account].held_orders.mark_kill_switch_end();
                }
                self.dealers.set_kill_switch(&mut self.context, caller, account, is_on)
            }
            Call::GetCredit { .. } => get_credit(context, caller, account),
            Call::SetCreditLimits { limits, .. } => set_credit_limits(context, caller, account, limits)
                .inspect(|_| context.accounts[account].record_call(caller, Setting::CreditLimits)),
            Call::SetHolds { holds, .. } => set_holds(context, caller, account, holds)
                .inspect(|_| context.accounts[account].record_call(caller, Setting::Holds)),
            Call::UpdateCreditLimits { limits, .. } => update_credit_limits(context, caller, account, limits),
            Call::UpdateHolds { holds, is_held, .. } => {
                update_holds(context, caller, account, holds, is_held)
            }
            Call::HoldOrder { order, .. } => {
                if account >= context.complete_account_count {
                    context.accounts[account].held_orders.add_order(order)?;
                }
                Ok(Some(Reply::OrderHeld))
            }
            Call::AnnounceOrder { order_id, .. } => {
                if account >= context.complete_account_count {
                    context.announce_order(account, order_id, arrival_us)?;
                }
                Ok(Some(Reply::OrderHeld))
            }
            call if account >= context.complete_account_count => {
                match call {
                    // A restored order would resume before the caller repeats its cancellation.
                    Call::CancelOrder { order_id, .. } => {
                        orders.stop_order(context, account, &order_id);
                        context.accounts[account].held_orders.cancel_order(&order_id);
                        context.cancel_waiting_order(account, &order_id, now_us);
                    }
                    Call::SubmitOrder { order, .. } => {
                        context.announce_order(account, order.order_id, arrival_us)?
                    }
                    _ => {}
                }
                Err(ApiError::new(ErrorCode::Unavailable, "the gateway is catching up"))
            }
            Call::GetBalances { min_height, .. }
            | Call::GetStreamHead { min_height, .. }
            | Call::GetBond { min_height, .. }
            | Call::GetVenue { min_height, .. }
                if context.complete.is_some_and(|complete| min_height > complete.height) =>
            {
                reads.defer_call(context, caller, account, call, min_height)
            }
            Call::GetVenues { .. } => Ok(Some(get_venues(context, account))),
            Call::SetVenues { member, venues } => set_venues(context, caller, member, account, venues),
            Call::SubmitOrder { order, .. } => {
                self.submit_order(caller, (account, arrival_us), order, SubmissionKind::New)
            }
            Call::ResumeOrder { order, .. } => {
                self.submit_order(caller, (account, arrival_us), order, SubmissionKind::Resumed)
            }
            Call::SubmitCancelledOrder { order, .. } => {
                self.submit_order(caller, (account, arrival_us), order, SubmissionKind::Cancelled)
            }
            Call::RequestPrices { order, .. } => orders.request_prices(context, caller, account, order),
            Call::GetPrices { order_id, .. } => orders.price_requests.get_prices(context, account, &order_id),
            Call::AcceptPrice { order_id, dealer, quote_id, .. } => {
                let is_cancelled = context.get_waiting_order(account, &order_id, arrival_us).is_cancelled
                    && !orders.has_order(context, account, &order_id);
                let reply = orders.accept_price(
                    context,
                    reads,
                    caller,
                    account,
                    order_id.clone(),
                    (dealer, quote_id),
                )?;
                if is_cancelled {
                    orders.stop_order(context, account, &order_id);
                }
                Ok(reply)
            }
            Call::CheckOrder { order, .. } => {
                orders.check_order_on_ledger(context, reads, caller, account, order)
            }
            Call::CancelOrder { order_id, .. } => {
                if let Some(order) = context.accounts[account].held_orders.cancel_order(&order_id) {
                    orders.insert_held_order(context, account, order)?;
                }
                if !orders.has_order(context, account, &order_id) {
                    context.cancel_waiting_order(account, &order_id, now_us);
                }
                let result = orders.cancel_order(context, reads, caller, account, order_id.clone());
                self.defer_if_announced(account, &order_id, result)
            }
            Call::GetOrder { order_id, .. } => {
                let result = orders.get_order(context, reads, caller, account, order_id.clone());
                self.defer_if_announced(account, &order_id, result)
            }
            Call::Quote { request_id, prices, lifetime_ms, .. } => dealers.handle_call(
                context,
                caller,
                account,
                request_id,
                Some(QuoteCall { prices, lifetime_ms }),
            ),
            Call::ListRequestInstruments { request_id, .. } => dealers.list_instruments(account, &request_id),
            Call::Decline { request_id, .. } => {
                dealers.handle_call(context, caller, account, request_id, None)
            }
            Call::ListExposures { after_counterparty, .. } => {
                Ok(Some(list_exposures(context, account, after_counterparty)))
            }
            Call::ListObligations { cursor, .. } => {
                Ok(Some(Reply::Obligations(list_obligations(context, account, cursor))))
            }
            Call::GetObligation { nullifier, .. } => {
                Ok(Some(Reply::Obligation(get_obligation(context, account, &nullifier)?)))
            }
            Call::GetFunding { date, .. } => Ok(Some(Reply::Funding(get_funding(context, account, date)))),
            Call::UpdateCancellation { nullifier, action, .. } => {
                self.netting.update_cancellation(context, caller, account, (nullifier, action))
            }
            Call::GetBalances { .. } => Ok(Some(Reply::Balances(get_balances(context, account)))),
            Call::GetStreamHead { .. } => {
                context.release_account_events(account);
                Ok(Some(Reply::StreamHead(get_stream_head(context, caller, account))))
            }
            Call::ListFailures { after_tag, .. } => {
                let client = context.accounts[account].keys.get_account();
                Ok(Some(Reply::Failures(context.failures.list_failures(
                    &context.history,
                    &client,
                    after_tag,
                ))))
            }
            Call::GetSnapshotChunk { max_height, index, .. } => {
                get_snapshot_chunk(context, account, max_height, index)
            }
            Call::CheckNotice { trade_digest, height, .. } => Ok(Some(Reply::NoticeChecked {
                is_pending: watcher.missing_notices.is_notice_pending(context, &trade_digest, height),
            })),
            Call::GetBlockTime { height } => reads.read_block_time(context, caller, height),
            Call::ListOpenOrders { after_nullifier, .. } => {
                orders.list_open_orders(context, caller, account, after_nullifier)
            }
            Call::ListOrderIds { nullifiers, .. } => list_order_ids(context, account, &nullifiers),
            Call::SubmitPayment { payment, .. } => {
                let author = authority.get_actor(&context.accounts, caller).user_id;
                payments.submit_payment(context, reads, caller, (account, author), payment)
            }
            Call::ListAuditEntries { first_index, max_count, .. } => {
                list_audit_entries(context, caller, account, first_index, max_count)
            }
            Call::ForUser(_) | Call::Dated(_) => Err(create_argument_error("ForUser or Dated is nested")),
            Call::ListReceipts { first_sequence, max_count, .. } => {
                reads.list_receipts(context, caller, account, first_sequence, max_count)
            }
            Call::ListTradeUpdates { first_sequence, .. } => {
                reads.list_trade_updates(context, caller, account, first_sequence)
            }
            Call::Challenge { claims } | Call::ChallengeForMember { claims, .. } => {
                watcher.challenge_claims(context, caller, account, claims)
            }
            Call::WithdrawBond { operation_id, amount } => {
                payments.withdraw_bond(context, reads, caller, &operation_id, amount)
            }
            Call::GetBond { account, .. } => reads.read_bond(context, caller, account),
            Call::GetVenue { venue, .. } => reads.read_venue(context, caller, venue),
            Call::GetPricePublication { published_unix_ms } => {
                let publication = context.market.history.publication.clone();
                Ok(Some(Reply::PricePublication(
                    publication.filter(|latest| latest.published_unix_ms > published_unix_ms),
                )))
            }
            Call::ListMarketUpdates { first_index } => {
                Ok(Some(Reply::MarketUpdates(context.market.list_updates(first_index).to_vec())))
            }
            Call::ListFrozenAccounts => Ok(Some(Reply::FrozenAccounts(
                context.configuration.get_accounts().list_frozen_accounts().clone(),
            ))),
            Call::CheckMarket { min_height } => check_market(context, min_height),
            Call::PollEvents(poll) => {
                context.release_polled_events(&caller.key);
                context.events.add_poll(context.now_ms, caller, poll);
                Ok(None)
            }
        }
    }
}
