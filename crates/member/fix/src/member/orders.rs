//! A client's orders, from their message until their fill or their final failure.
//!
//! An order is logged before it is submitted, and submitted again after a restart or a gap in the events. The
//! gateway's calls are idempotent, so that never makes a second order.
//!
//! The acceptor's log thus makes an order durable by itself, and its acknowledgement needs the gateway's consent but
//! not the gateway's sync. A check, which stores nothing and can therefore start at once, obtains that consent while
//! the order is being synced. See `journal/fix-session.md`.
//!
//! A refusal leaves no record at the gateway, and a restart may be on an older disk. So a restart starts only an
//! acknowledged order within its lease, and such an order is rejected only after that lease. See `journal/fix-terms.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vireo_gateway::{
    api::{ApiError, Call, ErrorCode, Failure, NewOrder, NewOrderLine, OrderMode, OrderState, Reply},
    is_bond_corrected,
};
use vireo_market::{Market, MemberId};
use vireo_protocol::Nullifier;

use super::{CATCHING_UP_TEXT, Member, Query, StoredOrder, stored_order::Phase};
use crate::{
    codec::{Body, FieldError, Message, MessageType, tag},
    context::{Context, Purpose},
    order_entry::{STALE_RECEIPT_TIME_MS, decode_order},
    reports::{OrderReporter, Status, Subject, describe_failure},
    session::BusinessRejectReason,
    settlement::{find_earlier_mode, omit_regular_type},
    storage::{LogRecord, LogWriter, Logged},
    terms::{OrderRejectReason, TermsError},
};

const MAX_OPEN_ORDERS: usize = 65_536;
/// New orders are refused for at least this long after an overload, so it is short of what the gateway's queue holds.
const SUBMISSION_RETRY_DELAY_MS: u64 = 20;
/// A valid value of these tags becomes invalid at midnight, or when a bond's terms are corrected.
const TIME_DEPENDENT_TAGS: [u32; 5] =
    [tag::TRADE_DATE, tag::COUPON_RATE, tag::MATURITY_DATE, tag::LEG_COUPON_RATE, tag::LEG_MATURITY_DATE];

struct OpenOrder {
    stored: Logged<StoredOrder>,
    /// The submission that has no reply yet.
    call_id: Option<u64>,
    /// Whether the last cancellation found no order at the gateway that is known to have these terms.
    is_unknown: bool,
    /// Whether the record is from an earlier process, which may have reported the order's end.
    is_restored: bool,
    /// Whether that process was a replica whose reports are all in the log.
    is_continued: bool,
    /// Whether the gateway had the order before its first submission, once a check or a cancellation has shown that.
    has_original: Option<bool>,
    /// Whether the gateway's order of this id has these terms, once the reply to a submission has shown that.
    has_equal_terms: Option<bool>,
    /// The final failure of the gateway's order, if its event arrived before `has_equal_terms` was true.
    early_failure: Option<Failure>,
    /// Whether the answer to a query would overtake the order's fill or final report.
    has_deferred_queries: bool,
    /// Whether its message has stated a coupon rate or a maturity date, which `stored` does not keep.
    has_bond_terms: bool,
    /// See [`find_earlier_mode`].
    earlier_mode: Option<OrderMode>,
}

impl OpenOrder {
    fn new(stored: Logged<StoredOrder>, is_restored: bool) -> Self {
        Self {
            stored,
            call_id: None,
            is_unknown: false,
            is_restored,
            is_continued: false,
            has_original: None,
            has_equal_terms: None,
            early_failure: None,
            has_deferred_queries: false,
            has_bond_terms: false,
            earlier_mode: None,
        }
    }

    /// Returns whether the outcome of the gateway's order is this record's, if that is known.
    fn shares_outcome(&self) -> Option<bool> {
        if self.stored.value.order.is_some() { self.has_equal_terms } else { Some(true) }
    }

    /// A stale copy of a known order is reported like any other copy.
    fn is_stale(&self) -> bool {
        self.stored.value.is_stale() && self.has_original != Some(true)
    }
}

#[derive(Default)]
pub(super) struct Orders {
    open: BTreeMap<Nullifier, OpenOrder>,
    /// In order of arrival.
    unsubmitted: Vec<Nullifier>,
    /// Those that wait for the gateway to catch up, or for the member's trade cursor.
    held: Vec<Nullifier>,
    /// The open orders whose last submission met an overload. New orders are refused meanwhile, which bounds them.
    deferred: BTreeSet<Nullifier>,
    retry_ms: Option<u64>,
    /// The monotonic times at which to submit again the orders whose final reports wait for their leases.
    lease_ends: BTreeSet<(u64, Nullifier)>,
    /// The open orders that the gateway reports as traded. Each awaits its fill, or else repeats an old order.
    traded: BTreeMap<Nullifier, OrderState>,
}

impl Orders {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.open.len() >= MAX_OPEN_ORDERS
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.lease_ends.first().map(|(end_ms, _)| *end_ms).into_iter().chain(self.retry_ms).min()
    }

    pub fn get_order(&self, nullifier: &Nullifier) -> Option<&StoredOrder> {
        self.open.get(nullifier).map(|open| &*open.stored.value)
    }

    /// Returns whether the order is open, and may have other terms than the gateway's order of its id.
    pub fn awaits_comparison(&self, nullifier: &Nullifier) -> bool {
        self.open.get(nullifier).is_some_and(|open| open.shares_outcome().is_none())
    }

    /// Makes the order's queries wait for its end, and returns `false` unless it is open and acknowledged.
    pub fn defer_queries(&mut self, nullifier: &Nullifier) -> bool {
        let open =
            self.open.get_mut(nullifier).filter(|open| open.stored.value.phase != Phase::Unacknowledged);
        open.map(|open| open.has_deferred_queries = true).is_some()
    }

    /// Has no effect while a submission of the order is unanswered.
    pub fn queue_submission(&mut self, nullifier: Nullifier) {
        self.unsubmitted.push(nullifier);
    }

    pub fn restore_order(
        &mut self,
        nullifier: Nullifier,
        stored: Option<Logged<StoredOrder>>,
        is_continued: bool,
    ) {
        let earlier_mode = self.open.get(&nullifier).and_then(|open| open.earlier_mode);
        match stored {
            // The message may have stated a bond's terms, and the order may not have been submitted yet.
            Some(stored) => self.open.insert(
                nullifier,
                OpenOrder {
                    is_continued,
                    has_bond_terms: is_continued,
                    earlier_mode,
                    ..OpenOrder::new(stored, true)
                },
            ),
            None => self.open.remove(&nullifier),
        };
    }

    pub fn set_earlier_mode(&mut self, nullifier: Nullifier, mode: OrderMode) {
        self.open.entry(nullifier).and_modify(|open| open.earlier_mode = Some(mode));
    }

    pub fn renew_records(&mut self, log: &mut LogWriter, member: &MemberId, first_generation: u64) {
        for (&nullifier, order) in &mut self.open {
            if let Some(stored) = order.stored.renew_record(log, first_generation) {
                log.append_change(member, LogRecord::Order(nullifier, Some(stored)));
                if let Some(mode) = order.earlier_mode {
                    log.append_change(member, LogRecord::EarlierMode(nullifier, mode));
                }
            }
        }
    }

    pub fn require_submission(&mut self) {
        let queued: BTreeSet<_> = self.unsubmitted.iter().chain(&self.held).copied().collect();
        self.unsubmitted.extend(self.open.keys().filter(|nullifier| !queued.contains(nullifier)));
    }
}

/// Returns the terms that a refused `message` can have had when it was first sent, and their [`find_earlier_mode`].
fn decode_original(
    message: &Message,
    decode: impl Fn(&Message) -> Option<NewOrder>,
) -> Option<(Option<OrderMode>, NewOrder)> {
    let message = message.omit_tags(&TIME_DEPENDENT_TAGS);
    match decode(&message) {
        Some(order) => Some((find_earlier_mode(&message, &order), order)),
        None => Some((None, decode(&omit_regular_type(&message)?)?)),
    }
}

fn create_conflict() -> (OrderRejectReason, String) {
    (OrderRejectReason::DuplicateOrder, "ClOrdID is in use with other terms".to_owned())
}

/// Returns how to reject a possible duplicate, given the reply to its check. `rejection` applies without an original.
pub(super) fn select_rejection(
    rejection: Option<(OrderRejectReason, String)>,
    reply: Result<Reply, ApiError>,
) -> Option<(OrderRejectReason, String)> {
    match reply {
        Ok(Reply::OrderChecked { is_new: false }) => None,
        Err(ApiError { code: ErrorCode::Conflict, .. }) => Some(create_conflict()),
        _ => rejection,
    }
}

impl Member {
    pub(super) fn handle_order(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        let order_id = message.get_identifier(tag::CL_ORD_ID)?;
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, order_id);
        let original = self.orders.get_order(&nullifier);
        let (member, logon_times) = (self.identity.member.clone(), self.session.get_logon_times());
        let (order, rejection) = match (decode_order(context, &member, logon_times, message), original) {
            (Err(TermsError::Field(error)), _) => return Err(error),
            (Err(_), _) if context.is_catching_up => {
                self.refuse_request(context, message, CATCHING_UP_TEXT);
                return Ok(());
            }
            (_, Some(StoredOrder { order: None, .. })) => {
                self.refuse_request(context, message, "a cancellation of this ClOrdID is in progress");
                return Ok(());
            }
            (Ok(order), None) => {
                if !self.orders.deferred.is_empty() || self.orders.is_full() {
                    self.refuse_request(context, message, "the gateway is overloaded");
                } else {
                    let earlier_mode = find_earlier_mode(message, &order);
                    self.queue_order(context, nullifier, StoredOrder::new(order_id, Some(order)));
                    if let Some(mode) = earlier_mode {
                        context.log.append_change(&member, LogRecord::EarlierMode(nullifier, mode));
                    }
                    let has_bond_terms = (TIME_DEPENDENT_TAGS.into_iter())
                        .any(|tag| tag != tag::TRADE_DATE && !matches!(message.find_bytes(tag), Ok(None)));
                    self.orders.open.entry(nullifier).and_modify(|open| {
                        (open.has_bond_terms, open.earlier_mode) = (has_bond_terms, earlier_mode)
                    });
                }
                return Ok(());
            }
            (Ok(order), Some(_)) => (Some((find_earlier_mode(message, &order), order)), create_conflict()),
            (Err(TermsError::Refused(reason, text)), _) => (
                decode_original(message, |message| decode_order(context, &member, logon_times, message).ok()),
                original.map_or((reason, text), |_| create_conflict()),
            ),
        };
        let subject = Subject::from_message(message);
        let Some((earlier_mode, order)) = order else {
            self.reject_duplicate(context, order_id, subject, rejection);
            return Ok(());
        };
        // The open order may itself conflict with another of its id, which only the gateway knows.
        let earlier = earlier_mode.map(|mode| NewOrder { mode, ..order.clone() });
        let has_terms = |order: &&NewOrder| original.is_some_and(|stored| stored.has_terms(order));
        let equal_order = earlier.iter().chain([&order]).find(has_terms).cloned();
        let query = match (equal_order, earlier_mode) {
            (Some(order), _) => Query::Original { order, subject, rejection: None },
            (None, None) => Query::Original { order, subject, rejection: Some(rejection) },
            (None, Some(earlier_mode)) => {
                Query::AmbiguousOriginal { order, earlier_mode, subject, rejection }
            }
        };
        self.start_query(context, query);
        Ok(())
    }

    pub(super) fn reject_duplicate(
        &mut self,
        context: &mut Context,
        order_id: &str,
        subject: Subject,
        (reason, text): (OrderRejectReason, String),
    ) {
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, order_id);
        let reporter = OrderReporter::new(context, nullifier, order_id, subject);
        let report = reporter.create_rejection(self.session.create_unique_id(context), reason, &text);
        self.session.send_report(context, report, false);
    }

    /// Logs `stored` and queues its submission, which supersedes one that has no reply yet.
    pub(super) fn queue_order(&mut self, context: &mut Context, nullifier: Nullifier, stored: StoredOrder) {
        self.store_order(context, nullifier, stored).call_id = None;
        self.orders.unsubmitted.push(nullifier);
    }

    /// Moves the orders that arrived during the catch-up from the host's clock to the ledger's.
    pub fn correct_receipt_times(&mut self, context: &mut Context) {
        let lag_ms = context.clock_lag_ms;
        let new_orders = (self.orders.open.iter())
            .filter(|(_, open)| lag_ms > 0 && !open.is_restored && !open.is_stale())
            .map(|(nullifier, open)| (*nullifier, (*open.stored.value).clone()));
        for (nullifier, mut stored) in new_orders.collect::<Vec<_>>() {
            if let Some(order) = stored.order.as_mut().filter(|_| stored.phase == Phase::Unacknowledged) {
                order.received_unix_ms = order.received_unix_ms.map(|received_ms| received_ms + lag_ms);
                order.lifetime_ms = order.lifetime_ms.map(|lifetime_ms| lifetime_ms.saturating_sub(lag_ms));
                self.store_order(context, nullifier, stored);
            }
        }
    }

    /// Makes each waiting order stale whose stated terms of a bond are those of `previous_market` only.
    pub fn stop_outdated_orders(&mut self, context: &mut Context, previous_market: &Market) {
        let is_corrected = |line: &NewOrderLine| {
            is_bond_corrected(
                previous_market.get_instrument(&line.instrument),
                &context.market,
                &line.instrument,
            )
        };
        let outdated_orders: Vec<_> = (self.orders.open.iter())
            .filter(|(_, open)| {
                open.has_bond_terms
                    && open.call_id.is_none()
                    && open.stored.value.phase == Phase::Unacknowledged
            })
            .map(|(nullifier, open)| (*nullifier, (*open.stored.value).clone()))
            .filter(|(_, stored)| stored.order.iter().flat_map(|order| &order.lines).any(is_corrected))
            .collect();
        for (nullifier, stored) in outdated_orders {
            self.store_order(context, nullifier, stored.into_stale());
        }
    }

    /// An order waits for the member's trade cursor, which must precede its fill. It also waits for the gateway to
    /// catch up, since a call that is repeated until then could start it after its cancellation.
    pub(super) fn submit_orders(&mut self, context: &mut Context) {
        while let Some(&(_, nullifier)) =
            self.orders.lease_ends.first().filter(|(end_ms, _)| *end_ms <= context.time.monotonic_ms)
        {
            self.orders.lease_ends.pop_first();
            self.orders.unsubmitted.push(nullifier);
        }
        self.orders.retry_ms.take_if(|retry_ms| *retry_ms <= context.time.monotonic_ms);
        if self.orders.retry_ms.is_some() {
            return;
        }
        let is_held = context.is_catching_up || !self.trades.has_cursor();
        if !is_held {
            self.orders.unsubmitted.splice(..0, self.orders.held.drain(..));
        }
        for nullifier in std::mem::take(&mut self.orders.unsubmitted) {
            let Some(open) = self.orders.open.get(&nullifier).filter(|open| open.call_id.is_none()) else {
                continue;
            };
            let (member, stored) = (self.identity.member.clone(), open.stored.value.clone());
            if is_held && stored.cancellation_id.is_none() {
                self.orders.held.push(nullifier);
                if let Some(order) = stored.order.clone().filter(|_| context.is_catching_up) {
                    self.start_call(context, Purpose::Hold, Call::HoldOrder { member, order });
                }
                continue;
            }
            // A later disk may have rejected an order that this one has not acknowledged.
            let may_be_rejected = stored.phase == Phase::Unacknowledged && !open.is_continued;
            let is_restored = open.is_restored;
            let has_expired = is_restored && (may_be_rejected || !stored.is_within_lease(context));
            let call = match stored.order.clone() {
                Some(order) if !stored.is_stopped() && !open.is_restored => {
                    Call::SubmitOrder { member, order }
                }
                Some(order) if !stored.is_stopped() && !has_expired => Call::ResumeOrder { member, order },
                // The gateway records it as failed, so a delayed copy of the first submission cannot trade.
                Some(order) if stored.cancellation_id.is_none() => Call::SubmitOrder {
                    member,
                    order: NewOrder { received_unix_ms: Some(STALE_RECEIPT_TIME_MS), ..order },
                },
                Some(order) if open.is_unknown => Call::SubmitCancelledOrder { member, order },
                _ => Call::CancelOrder { member, order_id: stored.order_id.clone() },
            };
            let submission_id = self.start_call(context, Purpose::Order(nullifier), call);
            self.orders.open.entry(nullifier).and_modify(|open| open.call_id = Some(submission_id));
            if let StoredOrder {
                order: Some(order), phase: Phase::Unacknowledged, cancellation_id: None, ..
            } = &*stored
                && !is_restored
            {
                let call = Call::CheckOrder { member: self.identity.member.clone(), order: order.clone() };
                self.start_call(context, Purpose::Check { nullifier, submission_id }, call);
            }
        }
    }

    /// Acknowledges a new and valid order. The reply to the submission decides every other case.
    pub(super) fn handle_check_reply(
        &mut self,
        context: &mut Context,
        submission_id: u64,
        nullifier: Nullifier,
        reply: Result<Reply, ApiError>,
    ) {
        let open = self.orders.open.get_mut(&nullifier).filter(|open| open.call_id == Some(submission_id));
        let Some(open) = open else { return };
        open.has_original.get_or_insert(matches!(reply, Ok(Reply::OrderChecked { is_new: false })));
        if matches!(reply, Ok(Reply::OrderChecked { is_new: true })) {
            self.update_order(context, nullifier, OrderState::Open);
        }
    }

    pub(super) fn handle_order_reply(
        &mut self,
        context: &mut Context,
        call_id: u64,
        nullifier: Nullifier,
        reply: Result<Reply, ApiError>,
    ) {
        let Some(open) = self.orders.open.get_mut(&nullifier).filter(|open| open.call_id == Some(call_id))
        else {
            return;
        };
        open.call_id = None;
        let stored = open.stored.value.clone();
        // A cancellation compares no terms, so it may have found an order with which this one conflicts.
        let is_uncompared =
            !open.is_unknown && stored.cancellation_id.is_some() && open.shares_outcome() != Some(true);
        open.is_unknown =
            reply.as_ref().map_or_else(|error| error.code == ErrorCode::NotFound, |_| is_uncompared);
        open.has_equal_terms = match &reply {
            Ok(_) if !is_uncompared => Some(true),
            Err(ApiError { code: ErrorCode::Conflict, .. }) => Some(false),
            _ => open.has_equal_terms,
        };
        if is_uncompared
            && !open.is_restored
            && matches!(&reply, Ok(Reply::Order(report)) if report.status.is_final())
        {
            open.has_original.get_or_insert(true);
        }
        let early_failure = open.early_failure;
        self.orders.deferred.remove(&nullifier);
        match reply {
            Ok(Reply::Order(report)) if is_uncompared => {
                self.orders.unsubmitted.push(nullifier);
                // An acknowledged order is pending cancellation whichever order the gateway has stopped.
                if let state @ OrderState::Failed { is_final: false, .. } = report.status.state
                    && stored.phase != Phase::Unacknowledged
                {
                    self.update_order(context, nullifier, state);
                }
            }
            Ok(Reply::Order(report)) => {
                let state = report.status.state;
                if stored.cancellation_id.is_some()
                    && matches!(state, OrderState::Open | OrderState::Matched { .. })
                {
                    self.repeat_submission(context, nullifier);
                }
                self.update_order(context, nullifier, state);
                if let Some(failure) = early_failure {
                    self.update_order(context, nullifier, OrderState::Failed { failure, is_final: true });
                }
            }
            Err(ApiError { code: ErrorCode::NotFound, .. }) if stored.order.is_some() => {
                self.orders.unsubmitted.push(nullifier)
            }
            Err(ApiError { code: ErrorCode::NotFound | ErrorCode::InvalidArgument, .. })
                if stored.order.is_none() =>
            {
                self.close_order(context, nullifier);
                self.reject_cancellation(context, nullifier, &stored, Status::Rejected);
            }
            Err(ApiError {
                code: code @ (ErrorCode::Conflict | ErrorCode::InvalidArgument | ErrorCode::Refused),
                message,
                ..
            }) => {
                let reason = if code == ErrorCode::Conflict {
                    OrderRejectReason::DuplicateOrder
                } else {
                    OrderRejectReason::Other
                };
                if !self.delay_final_report(context, nullifier, &stored) {
                    self.reject_order(context, nullifier, reason, &message);
                }
            }
            // A repeated copy of the call may yet be accepted, so the order cannot be reported as rejected.
            _ => {
                self.orders.deferred.insert(nullifier);
                self.repeat_submission(context, nullifier);
            }
        }
    }

    fn repeat_submission(&mut self, context: &Context, nullifier: Nullifier) {
        self.orders.unsubmitted.push(nullifier);
        self.orders.retry_ms.get_or_insert(context.time.monotonic_ms + SUBMISSION_RETRY_DELAY_MS);
    }

    /// Returns whether a copy of the disk could still start the order. If so, reports only a provisional failure.
    fn delay_final_report(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        stored: &StoredOrder,
    ) -> bool {
        let remaining_ms = stored.compute_remaining_lease_ms(context);
        if remaining_ms > 0 {
            self.orders.lease_ends.insert((context.time.monotonic_ms + remaining_ms, nullifier));
            self.update_order(
                context,
                nullifier,
                OrderState::Failed { failure: Failure::Refused, is_final: false },
            );
        }
        remaining_ms > 0
    }

    pub(super) fn handle_order_event(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        state: OrderState,
    ) {
        match (self.orders.open.get_mut(&nullifier), &state) {
            (Some(open), &OrderState::Failed { failure, is_final: true })
                if open.shares_outcome() != Some(true) =>
            {
                open.early_failure = Some(failure)
            }
            _ => self.update_order(context, nullifier, state),
        }
    }

    /// Rejects the open order if its id has traded on other terms. No copy of the disk can trade it any more.
    pub(super) fn reject_conflicting_order(&mut self, context: &mut Context, nullifier: Nullifier) {
        if self.orders.open.get(&nullifier).is_some_and(|open| open.shares_outcome() == Some(false)) {
            let (reason, text) = create_conflict();
            self.reject_order(context, nullifier, reason, &text);
        }
    }

    /// Reports what has changed if the order is open, and the gateway has it in `state`.
    fn update_order(&mut self, context: &mut Context, nullifier: Nullifier, state: OrderState) {
        let Some(open) = self.orders.open.get(&nullifier) else { return };
        let (stored, is_stale) = (open.stored.value.clone(), open.is_stale());
        let reporter = stored.create_reporter(context, nullifier);
        let (report, phase) = match (&state, stored.phase) {
            (
                OrderState::Traded(_) | OrderState::Failed { failure: Failure::Duplicate, is_final: true },
                _,
            ) => {
                self.orders.traded.insert(nullifier, state);
                return self.trades.require_ledger_read();
            }
            (&OrderState::Failed { failure, is_final: true }, _) => {
                // The gateway gives no lease to an order that was submitted as stale.
                if failure == Failure::Expired
                    && stored.is_stopped()
                    && self.delay_final_report(context, nullifier, &stored)
                {
                    return;
                }
                return self.finish_order(context, nullifier, &state);
            }
            (_, Phase::Cancelling) => return,
            (OrderState::Failed { .. }, _) if let Some(id) = &stored.cancellation_id => {
                let text = describe_failure(Failure::Cancelled);
                (reporter.create_cancel_answer(id, Status::PendingCancel, text), Phase::Cancelling)
            }
            _ if is_stale => return,
            (&OrderState::Failed { failure, .. }, Phase::Unacknowledged | Phase::Acknowledged) => (
                reporter.create_transition(Status::PendingCancel, describe_failure(failure)),
                Phase::Failing(failure),
            ),
            (_, Phase::Unacknowledged) if stored.order.is_some() => {
                (reporter.create_transition(Status::New, ""), Phase::Acknowledged)
            }
            _ => return,
        };
        self.session.send_report(context, report, stored.may_be_from_backup(context));
        self.store_order(context, nullifier, StoredOrder { phase, ..(*stored).clone() });
    }

    /// Every fill has been reported, so each traded order that is still open repeats an earlier one.
    pub(super) fn finish_duplicate_orders(&mut self, context: &mut Context) {
        for (nullifier, state) in std::mem::take(&mut self.orders.traded) {
            self.finish_order(context, nullifier, &state);
        }
    }

    /// Returns the order, if it was open.
    pub(super) fn close_order(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
    ) -> Option<Arc<StoredOrder>> {
        let open = self.orders.open.remove(&nullifier)?;
        self.queries.due_orders.extend(open.has_deferred_queries.then_some(nullifier));
        self.orders.traded.remove(&nullifier);
        self.orders.deferred.remove(&nullifier);
        context.log.append_change(&self.identity.member, LogRecord::Order(nullifier, None));
        Some(open.stored.value)
    }

    pub(super) fn handle_status_request(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        let request_id = message.find_echo(tag::ORD_STATUS_REQ_ID).map(str::to_owned);
        let order_id = message.get_identifier(tag::CL_ORD_ID)?;
        self.request_status(context, Subject::from_message(message), order_id, request_id);
        Ok(())
    }

    /// The order may have ended, which the member can learn through another API before this session does.
    pub(super) fn request_status(
        &mut self,
        context: &mut Context,
        subject: Subject,
        order_id: &str,
        request_id: Option<String>,
    ) {
        self.start_query(context, Query::Status { order_id: order_id.to_owned(), request_id, subject });
    }

    /// Reports the failure of an acknowledged order, if a lookup has overtaken its event.
    pub(super) fn report_provisional_failure(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        state: &OrderState,
    ) {
        if self.orders.get_order(&nullifier).is_some_and(|stored| stored.phase != Phase::Unacknowledged) {
            self.update_order(context, nullifier, state.clone());
        }
    }

    pub(super) fn handle_status_reply(
        &mut self,
        context: &mut Context,
        order_id: &str,
        request_id: Option<String>,
        subject: Subject,
        reply: Result<Reply, ApiError>,
    ) {
        let state = match reply {
            Ok(Reply::Order(report)) => Some(report.status.state),
            Err(ApiError { code: ErrorCode::NotFound | ErrorCode::InvalidArgument, .. }) => None,
            reply => {
                let body = Body::new(MessageType::BusinessMessageReject)
                    .add_field(tag::REF_MSG_TYPE, MessageType::OrderStatusRequest.as_code())
                    .add_field(tag::BUSINESS_REJECT_REF_ID, order_id)
                    .add_field(tag::BUSINESS_REJECT_REASON, BusinessRejectReason::Unavailable as u8)
                    .add_optional_field(tag::TEXT, reply.err().map(|error| error.message));
                return self.session.send_report(context, body, false);
            }
        };
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, order_id);
        let has_ended =
            matches!(state, Some(OrderState::Traded(_) | OrderState::Failed { is_final: true, .. }));
        let report = match self.orders.get_order(&nullifier) {
            Some(stored @ StoredOrder { order: Some(_), .. }) if !has_ended => {
                stored.create_status(context, nullifier)
            }
            _ => {
                OrderReporter::new(context, nullifier, order_id, subject).create_state_report(state.as_ref())
            }
        };
        self.session.send_report(
            context,
            report.add_optional_field(tag::ORD_STATUS_REQ_ID, request_id),
            false,
        );
    }

    fn reject_order(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        reason: OrderRejectReason,
        text: &str,
    ) {
        let earlier_mode = self.orders.open.get(&nullifier).and_then(|open| open.earlier_mode);
        let Some(stored) = self.close_order(context, nullifier) else { return };
        if let (OrderRejectReason::DuplicateOrder, Some(mode), Some(order), None) =
            (reason, earlier_mode, &stored.order, &stored.cancellation_id)
        {
            let (order, subject) = (NewOrder { mode, ..order.clone() }, stored.create_subject());
            let rejection = Some((reason, text.to_owned()));
            return self.start_query(context, Query::Original { order, subject, rejection });
        }
        let execution_id = self.session.create_unique_id(context);
        let report = stored.create_reporter(context, nullifier).create_rejection(execution_id, reason, text);
        self.session.send_report(context, report, false);
        if matches!(reason, OrderRejectReason::DuplicateOrder) && stored.cancellation_id.is_some() {
            // The cancellation names the id, and so the order that holds it.
            let phase =
                if stored.phase == Phase::Cancelling { Phase::Cancelling } else { Phase::Unacknowledged };
            let cancellation = StoredOrder { order: None, phase, ..(*stored).clone() };
            self.queue_order(context, nullifier, cancellation);
        } else {
            self.reject_cancellation(context, nullifier, &stored, Status::Rejected);
        }
    }

    /// Reports a final failure, or a trade whose fill was reported before this order's message.
    fn finish_order(&mut self, context: &mut Context, nullifier: Nullifier, state: &OrderState) {
        let Some(open) = self.orders.open.get(&nullifier) else { return };
        let (stored, is_stale) = (open.stored.value.clone(), open.is_stale());
        let has_original = open.has_original == Some(true);
        let (reporter, has_terms) = (stored.create_reporter(context, nullifier), stored.order.is_some());
        // An order that was never acknowledged may repeat one whose cancellation has been reported.
        let is_unacknowledged = stored.phase == Phase::Unacknowledged;
        match *state {
            OrderState::Failed { failure: Failure::Duplicate, .. } if has_terms => {
                let text = "an earlier order with this ClOrdID has traded";
                return self.reject_order(context, nullifier, OrderRejectReason::DuplicateOrder, text);
            }
            OrderState::Failed { failure: Failure::Duplicate, .. } => {
                self.reject_cancellation(context, nullifier, &stored, Status::Filled)
            }
            OrderState::Failed { failure: Failure::Expired, .. } if is_stale => {
                let text = "the order is stale: see tags 52, 60, 122 and 126";
                self.reject_order(context, nullifier, OrderRejectReason::StaleOrder, text);
            }
            OrderState::Failed { .. } if !has_terms && is_unacknowledged => {
                self.reject_cancellation(context, nullifier, &stored, Status::Canceled);
            }
            // The original's final report may have had the ClOrdID of a cancellation, so it cannot be copied.
            OrderState::Failed { .. } if is_unacknowledged && has_original => {
                self.session.send_report(context, reporter.create_state_report(Some(state)), false);
                self.reject_cancellation(context, nullifier, &stored, Status::Canceled);
            }
            OrderState::Failed { failure, .. } => {
                let report = match &stored.cancellation_id {
                    Some(id) => {
                        reporter.create_cancel_answer(id, Status::Canceled, describe_failure(failure))
                    }
                    None => reporter.create_transition(Status::Canceled, describe_failure(failure)),
                };
                self.session.send_report(
                    context,
                    report,
                    is_unacknowledged || stored.may_be_from_backup(context),
                );
            }
            // Only a query shows whether the obligation has ended.
            OrderState::Traded(ref trade) if trade.is_netted() => {
                self.close_order(context, nullifier);
                if has_terms {
                    self.request_status(context, stored.create_subject(), &stored.order_id, None);
                }
                if let Some(cancellation_id) = stored.cancellation_id.clone() {
                    let order_id = stored.order_id.clone();
                    self.start_query(context, Query::Cancellation { order_id, cancellation_id });
                }
            }
            _ => {
                if has_terms {
                    self.session.send_report(context, reporter.create_state_report(Some(state)), false);
                }
                let status = match state {
                    OrderState::Traded(trade) => Status::from_trade(trade, trade.stage),
                    _ => Status::Filled,
                };
                self.reject_cancellation(context, nullifier, &stored, status);
            }
        }
        self.close_order(context, nullifier);
    }

    fn store_order(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        stored: StoredOrder,
    ) -> &mut OpenOrder {
        let stored = context
            .log
            .append_record(&self.identity.member, stored, |stored| LogRecord::Order(nullifier, Some(stored)));
        let open = match self.orders.open.remove(&nullifier) {
            Some(previous) => OpenOrder { stored, is_unknown: false, is_restored: false, ..previous },
            None => OpenOrder::new(stored, false),
        };
        self.orders.open.entry(nullifier).or_insert(open)
    }
}
