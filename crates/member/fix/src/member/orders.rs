//! A client's orders, from their message until their fill or their final failure.
//!
//! An order is logged before it is submitted, and submitted again after a restart or a gap in the events. The
//! gateway's calls are idempotent, so that never makes a second order.
//!
//! The acceptor's log thus makes an order durable by itself, and its acknowledgement needs the gateway's consent but
//! not the gateway's sync. A check, which stores nothing and can therefore start at once, obtains that consent while
//! the order is being synced. See `journal/fix-session.md`.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_gateway::api::{ApiError, Call, ErrorCode, Failure, NewOrder, NewOrderV1, OrderState, Reply};
use vireo_market::MemberId;
use vireo_protocol::Nullifier;

use super::Member;
use crate::{
    codec::{Body, FieldError, Message, tag},
    context::{Context, Purpose},
    order_entry::{OrderError, OrderRejectReason, decode_order},
    reports::{OrderReporter, Status, Subject, describe_failure},
    storage::{Change, LogWriter, Logged},
};

const MAX_OPEN_ORDERS: usize = 65_536;
/// New orders are refused for at least this long after an overload, so it is short of what the gateway's queue holds.
const SUBMISSION_RETRY_DELAY_MS: u64 = 20;

/// What the member has last been told.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Phase {
    Unacknowledged,
    Acknowledged,
    Failing(Failure),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredOrder {
    #[borsh(serialize_with = "serialize_order", deserialize_with = "deserialize_order")]
    order: NewOrder,
    phase: Phase,
}

fn serialize_order(order: &NewOrder, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    NewOrderV1::from(order.clone()).serialize(writer)
}

fn deserialize_order(reader: &mut impl std::io::Read) -> std::io::Result<NewOrder> {
    NewOrderV1::deserialize_reader(reader).map(Into::into)
}

struct OpenOrder {
    stored: Logged<StoredOrder>,
    /// The submission that has no reply yet.
    call_id: Option<u64>,
}

#[derive(Default)]
pub(super) struct Orders {
    open: BTreeMap<Nullifier, OpenOrder>,
    /// In order of arrival.
    unsubmitted: Vec<Nullifier>,
    /// The open orders whose last submission met an overload. New orders are refused meanwhile, which bounds them.
    deferred: BTreeSet<Nullifier>,
    pub retry_ms: Option<u64>,
    /// The open orders that the gateway reports as traded. Each awaits its fill, or else repeats an old order.
    traded: BTreeMap<Nullifier, OrderState>,
}

impl Orders {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn restore_order(&mut self, nullifier: Nullifier, stored: Option<Logged<StoredOrder>>) {
        match stored {
            Some(stored) => self.open.insert(nullifier, OpenOrder { stored, call_id: None }),
            None => self.open.remove(&nullifier),
        };
    }

    pub fn renew_records(&mut self, log: &mut LogWriter, member: &MemberId, first_generation: u64) {
        for (&nullifier, order) in &mut self.open {
            if let Some(stored) = order.stored.renew_record(log, first_generation) {
                log.append_change(member, Change::Order(nullifier, Some(stored)));
            }
        }
    }

    pub fn require_submission(&mut self) {
        let queued: BTreeSet<_> = self.unsubmitted.iter().copied().collect();
        self.unsubmitted.extend(self.open.keys().filter(|nullifier| !queued.contains(nullifier)));
    }
}

fn create_reporter<'a>(
    context: &'a Context,
    nullifier: Nullifier,
    order_id: &'a str,
    subject: Subject,
) -> OrderReporter<'a> {
    OrderReporter {
        market: &context.market,
        time: context.time.utc,
        order_id: Some(order_id),
        nullifier,
        subject,
    }
}

impl StoredOrder {
    fn create_reporter<'a>(&'a self, context: &'a Context, nullifier: Nullifier) -> OrderReporter<'a> {
        create_reporter(context, nullifier, &self.order.order_id, Subject::from_order(&self.order))
    }

    /// The gateway may know more, but a status must not overtake the reports that are still to come.
    fn create_status(&self, context: &Context, nullifier: Nullifier) -> Body {
        let reporter = self.create_reporter(context, nullifier);
        match self.phase {
            Phase::Unacknowledged => reporter.create_status(Status::PendingNew, ""),
            Phase::Acknowledged => reporter.create_status(Status::New, ""),
            Phase::Failing(failure) => {
                reporter.create_status(Status::PendingCancel, describe_failure(failure))
            }
        }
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
        let original = self.orders.open.get(&nullifier).map(|open| &open.stored.value);
        let (reason, text) = match (decode_order(context, message), original) {
            (Err(OrderError::Field(error)), _) => return Err(error),
            (Err(OrderError::Refused(reason, text)), None) => (reason, text),
            (Ok(order), Some(original)) if original.order == order => {
                self.session.send_report(context, original.create_status(context, nullifier), false);
                return Ok(());
            }
            (_, Some(_)) => {
                (OrderRejectReason::DuplicateOrder, "ClOrdID is in use with other terms".to_owned())
            }
            (Ok(order), None) => {
                if !self.orders.deferred.is_empty() || self.orders.open.len() >= MAX_OPEN_ORDERS {
                    self.refuse_request(context, message, "the gateway is overloaded");
                } else {
                    self.store_order(context, nullifier, StoredOrder { order, phase: Phase::Unacknowledged });
                    self.orders.unsubmitted.push(nullifier);
                }
                return Ok(());
            }
        };
        let reporter = create_reporter(context, nullifier, order_id, Subject::from_message(message));
        let report = reporter.create_rejection(self.session.create_unique_id(context), reason, &text);
        self.session.send_report(context, report, false);
        Ok(())
    }

    /// An order waits for the member's trade cursor, which must precede its fill.
    pub(super) fn submit_orders(&mut self, context: &mut Context) {
        self.orders.retry_ms.take_if(|retry_ms| *retry_ms <= context.time.monotonic_ms);
        if self.orders.retry_ms.is_some() || !self.trades.has_cursor() {
            return;
        }
        for nullifier in std::mem::take(&mut self.orders.unsubmitted) {
            let Some(open) = self.orders.open.get(&nullifier).filter(|open| open.call_id.is_none()) else {
                continue;
            };
            let (member, stored) = (self.identity.member.clone(), open.stored.value.clone());
            let call = Call::SubmitOrder { member: member.clone(), order: stored.order.clone() };
            let submission_id = self.start_call(context, Purpose::Order(nullifier), call);
            self.orders.open.entry(nullifier).and_modify(|open| open.call_id = Some(submission_id));
            if stored.phase == Phase::Unacknowledged {
                let call = Call::CheckOrder { member, order: stored.order.clone() };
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
        let is_current =
            self.orders.open.get(&nullifier).is_some_and(|open| open.call_id == Some(submission_id));
        if is_current && matches!(reply, Ok(Reply::OrderChecked { is_new: true })) {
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
        self.orders.deferred.remove(&nullifier);
        match reply {
            Ok(Reply::Order(report)) => self.update_order(context, nullifier, report.status.state),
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
                let reporter = open.stored.value.create_reporter(context, nullifier);
                let report =
                    reporter.create_rejection(self.session.create_unique_id(context), reason, &message);
                self.session.send_report(context, report, false);
                self.close_order(context, nullifier);
            }
            // A repeated copy of the call may yet be accepted, so the order cannot be reported as rejected.
            _ => {
                self.orders.unsubmitted.push(nullifier);
                self.orders.deferred.insert(nullifier);
                self.orders.retry_ms.get_or_insert(context.time.monotonic_ms + SUBMISSION_RETRY_DELAY_MS);
            }
        }
    }

    /// Reports what has changed if the order is open, and the gateway has it in `state`.
    pub(super) fn update_order(&mut self, context: &mut Context, nullifier: Nullifier, state: OrderState) {
        let Some(stored) = self.orders.open.get(&nullifier).map(|open| open.stored.value.clone()) else {
            return;
        };
        let (status, text, phase) = match (&state, stored.phase) {
            (
                OrderState::Traded(_) | OrderState::Failed { failure: Failure::Duplicate, is_final: true },
                _,
            ) => {
                self.orders.traded.insert(nullifier, state);
                return self.trades.require_ledger_read();
            }
            (OrderState::Failed { is_final: true, .. }, _) => {
                return self.finish_order(context, nullifier, &state);
            }
            (&OrderState::Failed { failure, .. }, Phase::Unacknowledged | Phase::Acknowledged) => {
                (Status::PendingCancel, describe_failure(failure), Phase::Failing(failure))
            }
            (_, Phase::Unacknowledged) => (Status::New, "", Phase::Acknowledged),
            _ => return,
        };
        let report = stored.create_reporter(context, nullifier).create_transition(status, text);
        self.session.send_report(context, report, false);
        self.store_order(context, nullifier, StoredOrder { order: stored.order.clone(), phase });
    }

    /// Every fill has been reported, so each traded order that is still open repeats an earlier one.
    pub(super) fn finish_duplicate_orders(&mut self, context: &mut Context) {
        for (nullifier, state) in std::mem::take(&mut self.orders.traded) {
            self.finish_order(context, nullifier, &state);
        }
    }

    /// Returns the ClOrdID of the order, if it was open.
    pub(super) fn close_order(&mut self, context: &mut Context, nullifier: Nullifier) -> Option<String> {
        let open = self.orders.open.remove(&nullifier)?;
        self.orders.traded.remove(&nullifier);
        self.orders.deferred.remove(&nullifier);
        context.log.append_change(&self.identity.member, Change::Order(nullifier, None));
        Some(open.stored.value.order.order_id.clone())
    }

    pub(super) fn handle_status_request(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        let order_id = message.get_identifier(tag::CL_ORD_ID)?.to_owned();
        let request_id = message.find_echo(tag::ORD_STATUS_REQ_ID).map(str::to_owned);
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, &order_id);
        if let Some(open) = self.orders.open.get(&nullifier) {
            let report = open.stored.value.create_status(context, nullifier);
            self.session.send_report(
                context,
                report.add_optional_field(tag::ORD_STATUS_REQ_ID, request_id),
                false,
            );
        } else {
            let call = Call::GetOrder { member: self.identity.member.clone(), order_id: order_id.clone() };
            self.start_call(
                context,
                Purpose::Status { order_id, request_id, subject: Subject::from_message(message) },
                call,
            );
        }
        Ok(())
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
            Err(ApiError { code: ErrorCode::NotFound, .. }) => None,
            _ => return tracing::warn!(member = %self.identity.member, "an OrderStatusRequest has timed out"),
        };
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, order_id);
        let report = match self.orders.open.get(&nullifier) {
            Some(open) => open.stored.value.create_status(context, nullifier),
            None => {
                create_reporter(context, nullifier, order_id, subject).create_state_report(state.as_ref())
            }
        };
        self.session.send_report(
            context,
            report.add_optional_field(tag::ORD_STATUS_REQ_ID, request_id),
            false,
        );
    }

    fn finish_order(&mut self, context: &mut Context, nullifier: Nullifier, state: &OrderState) {
        let Some(stored) = self.orders.open.get(&nullifier).map(|open| &open.stored.value) else { return };
        let reporter = stored.create_reporter(context, nullifier);
        let (report, is_possible_resend) = match state {
            OrderState::Failed { failure: Failure::Duplicate, .. } => {
                let (execution_id, reason) =
                    (self.session.create_unique_id(context), OrderRejectReason::DuplicateOrder);
                (
                    reporter.create_rejection(
                        execution_id,
                        reason,
                        "an earlier order with this ClOrdID has traded",
                    ),
                    false,
                )
            }
            // An order that was never acknowledged may repeat one whose cancellation has been reported.
            &OrderState::Failed { failure, .. } => (
                reporter.create_transition(Status::Canceled, describe_failure(failure)),
                stored.phase == Phase::Unacknowledged,
            ),
            _ => (reporter.create_state_report(Some(state)), false),
        };
        self.session.send_report(context, report, is_possible_resend);
        self.close_order(context, nullifier);
    }

    fn store_order(&mut self, context: &mut Context, nullifier: Nullifier, stored: StoredOrder) {
        let stored = context
            .log
            .append_record(&self.identity.member, stored, |stored| Change::Order(nullifier, Some(stored)));
        let call_id = self.orders.open.get(&nullifier).and_then(|open| open.call_id);
        self.orders.open.insert(nullifier, OpenOrder { stored, call_id });
    }
}
