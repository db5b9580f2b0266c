//! One hosted member: its session, and the application state behind it.

mod cancellations;
mod obligations;
mod orders;
mod prices;
mod queries;
mod quotes;
mod sent_quotes;
mod session_start;
mod stored_order;
mod trades;
mod user;

use std::{sync::Arc, time::Duration};

pub(crate) use queries::{Query, QueryId};
pub(crate) use sent_quotes::SentQuote;
pub(crate) use stored_order::{StoredOrder, StoredOrderV1};
pub(crate) use trades::{PendingTrade, TradeCursor};
pub(crate) use user::{LOGON_SCOPE, SessionUser};
use vireo_gateway::{
    api::{ApiError, Call, EventKind, MemberEvent, OrderState, OrderStatus, Reply},
    front_end::{Identity, SessionGuard},
};
use vireo_market::MemberId;

use self::{orders::Orders, queries::Queries, quotes::Requests, trades::Trades};
use crate::{
    ConnectionId,
    codec::{FieldError, Message, MessageType, tag},
    context::{Context, Purpose},
    session::{BusinessRejectReason, Session},
    storage::{LogRecord, LogWriter, Logged, Origin},
};

/// Requests are refused while this many of the member's calls are unanswered.
const MAX_OPEN_CALLS: usize = 16_384;
/// The delay before a call that has failed for a transient reason is repeated.
pub(crate) const RETRY_DELAY_MS: u64 = 250;
const CATCHING_UP_TEXT: &str = "the gateway is catching up";

pub(crate) struct Member {
    index: usize,
    identity: Arc<Identity>,
    pub session: Session,
    /// That of the latest Logon.
    user: Option<SessionUser>,
    orders: Orders,
    trades: Trades,
    queries: Queries,
    requests: Requests,
    open_call_count: usize,
    /// Present while a user that may quote is logged on.
    session_guard: Option<SessionGuard>,
    /// The member's entry in the acceptor's timers.
    pub deadline_ms: Option<u64>,
}

/// What the log holds of a member, which the gateway may not host until it has fetched the member's admission.
pub(crate) struct MemberRecords {
    session: Session,
    orders: Orders,
    trades: Trades,
    queries: Queries,
    requests: Requests,
}

impl MemberRecords {
    pub fn new(member: &MemberId) -> Self {
        Self {
            session: Session::new(member.clone()),
            orders: Orders::default(),
            trades: Trades::default(),
            queries: Queries::default(),
            requests: Requests::default(),
        }
    }

    pub fn restore_change(&mut self, change: LogRecord, origin: Origin) {
        let Origin { generation, is_continued } = origin;
        match change {
            LogRecord::Sequences(numbers) => self.session.restore_numbers(numbers),
            LogRecord::SequencesReset => self.session.restore_reset(),
            LogRecord::ResetRequired => self.session.require_reset(),
            LogRecord::EarlierMode(nullifier, mode) => self.orders.set_earlier_mode(nullifier, mode),
            LogRecord::FirstUnverified(sequence) => {
                self.session.restore_first_unverified(sequence, is_continued)
            }
            LogRecord::Message(sequence, value) => {
                self.session.restore_report(sequence, Logged { value, generation })
            }
            LogRecord::Quote(request_id, quote) => self.requests.restored.set_quote(request_id, quote),
            LogRecord::Cursor(cursor) => self.trades.restore_cursor(cursor),
            LogRecord::FirstLogon(time) => self.trades.restore_first_logon(time),
            // The log's writer restores these.
            LogRecord::BackupRestored(_) | LogRecord::ContinuityStarted(_) => {}
            LogRecord::OrderV1(nullifier, order) => self.restore_change(
                LogRecord::Order(nullifier, order.map(|order| Arc::new(order.into()))),
                origin,
            ),
            LogRecord::Order(nullifier, order) => self.orders.restore_order(
                nullifier,
                order.map(|value| Logged { value, generation }),
                is_continued,
            ),
            LogRecord::Query(id, query) => {
                self.queries.restore_query(id, query.map(|value| Logged { value, generation }))
            }
            LogRecord::Trade(nullifier, trade) => {
                self.trades.set_trade(nullifier, trade.map(|value| Logged { value, generation }))
            }
            LogRecord::FailingTrade(nullifier, value) => {
                self.trades.set_failing_trade(nullifier, Logged { value, generation })
            }
        }
    }

    pub fn renew_records(&mut self, log: &mut LogWriter, member: &MemberId, first_generation: u64) {
        self.session.renew_records(log, first_generation);
        self.orders.renew_records(log, member, first_generation);
        self.trades.renew_records(log, member, first_generation);
        self.queries.renew_records(log, member, first_generation);
    }
}

impl Member {
    pub fn new(index: usize, identity: Arc<Identity>, records: Option<MemberRecords>) -> Self {
        identity.set_session_expected(records.is_some());
        let MemberRecords { mut session, mut orders, trades, mut queries, requests } =
            records.unwrap_or_else(|| MemberRecords::new(&identity.member));
        session.finish_restoring();
        queries.finish_restoring();
        // A logged cancellation must reach the gateway before that resumes its order.
        orders.require_submission();
        Self {
            index,
            identity,
            session,
            user: None,
            orders,
            trades,
            queries,
            requests,
            open_call_count: 0,
            session_guard: None,
            deadline_ms: None,
        }
    }

    pub fn get_id(&self) -> &MemberId {
        &self.identity.member
    }

    /// Logs again each record that must outlive the generations below `first_generation`.
    pub fn renew_records(&mut self, log: &mut LogWriter, first_generation: u64) {
        self.session.renew_records(log, first_generation);
        self.orders.renew_records(log, &self.identity.member, first_generation);
        self.trades.renew_records(log, &self.identity.member, first_generation);
        self.queries.renew_records(log, &self.identity.member, first_generation);
    }

    pub fn log_on(&mut self, context: &mut Context, id: ConnectionId, logon: &Message, user: SessionUser) {
        self.user = Some(user);
        self.session.log_on(context, id, logon);
        self.start_requested_replay();
        if self.session.get_connection().is_some() {
            self.identity.set_session_expected(false);
            self.trades.record_logon(context, &self.identity.member);
            self.forward_undelivered_events(context);
        }
    }

    fn start_requested_replay(&mut self) {
        if std::mem::take(&mut self.session.is_replay_requested) {
            self.trades.rewind_cursor();
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, message: &Message) {
        if !self.session.receive_message(context, message) {
            return self.start_requested_replay();
        }
        if let Some(text) = message.get_type().and_then(|message_type| self.find_missing_scope(message_type))
        {
            return self.session.reject_request(context, message, BusinessRejectReason::NotAuthorized, &text);
        }
        let result = match message.get_type() {
            _ if self.session.is_full() => {
                return self.refuse_request(context, message, "too many reports are unconfirmed");
            }
            _ if self.open_call_count + self.queries.count_queries() >= MAX_OPEN_CALLS => {
                return self.refuse_request(context, message, "too many requests are open");
            }
            Some(MessageType::NewOrderSingle | MessageType::NewOrderMultileg) => {
                self.handle_order(context, message)
            }
            Some(MessageType::OrderStatusRequest) => self.handle_status_request(context, message),
            Some(MessageType::OrderCancelRequest) => self.handle_cancel_request(context, message),
            Some(MessageType::ConfirmationAck) => self.handle_confirmation_ack(context, message),
            Some(MessageType::QuoteRequest) => self.handle_price_request(context, message),
            Some(MessageType::Quote) => self.handle_quote(context, message),
            Some(MessageType::QuoteRequestReject) => self.handle_decline(context, message),
            _ => {
                let reason = BusinessRejectReason::UnsupportedMessageType;
                let text = match message.get_text(tag::MSG_TYPE) {
                    Ok("G" | "AC") => "an order cannot be replaced; cancel it and send another",
                    Ok("Z") => "a quote is firm until it expires; ValidUntilTime (62) shortens that",
                    _ => "unsupported MsgType",
                };
                return self.session.reject_request(context, message, reason, text);
            }
        };
        if let Err(error) = result {
            self.session.reject_field(context, message, error);
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        call_id: u64,
        purpose: Purpose,
        reply: Result<Reply, ApiError>,
    ) {
        self.open_call_count -= count_requests(&purpose);
        match purpose {
            Purpose::Check { nullifier, submission_id } => {
                self.handle_check_reply(context, submission_id, nullifier, reply)
            }
            Purpose::Order(nullifier) => self.handle_order_reply(context, call_id, nullifier, reply),
            Purpose::Query { id, was_order_open } => {
                self.handle_query_reply(context, id, was_order_open, reply)
            }
            Purpose::Obligation { id, report } => self.handle_obligation_reply(context, id, *report, reply),
            Purpose::Quote { request_id, quote_id, is_copy } => {
                self.handle_quote_reply(context, request_id, &quote_id, is_copy, reply)
            }
            Purpose::Prices { request_id } => self.report_prices(context, &request_id, reply),
            Purpose::Decline | Purpose::Hold => {}
            Purpose::SessionStart => self.handle_start_page(context, reply),
            Purpose::Trades { first_sequence } => self.handle_trade_page(context, first_sequence, reply),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: MemberEvent) {
        match event.kind {
            EventKind::Order(OrderStatus { order_id, state: OrderState::Traded(trade), .. }) => {
                self.handle_trade_event(context, Some(order_id), trade, event.receipt.as_deref())
            }
            EventKind::Trade(trade) => {
                self.handle_trade_event(context, None, trade, event.receipt.as_deref())
            }
            EventKind::Order(status) => self.handle_order_event(context, status.nullifier, status.state),
            EventKind::Request(request) => self.forward_request(context, request),
            EventKind::Quote { request_id, state, cover_prices, .. } => {
                self.forward_outcome(context, (request_id, state, cover_prices))
            }
            EventKind::Obligations(update) => self.handle_obligation_event(context, &update),
            EventKind::Payment { .. } => {}
        }
    }

    /// Events may have been missed, so trades are read from the ledger and open orders are submitted again.
    pub fn handle_event_gap(&mut self) {
        self.trades.require_ledger_read();
        self.orders.require_submission();
    }

    pub fn needs_events(&self) -> bool {
        self.session.get_connection().is_some() || !self.orders.is_empty()
    }

    /// Starts what the preceding inputs have made due, and logs the counters that they have changed.
    pub fn advance(&mut self, context: &mut Context) {
        self.submit_orders(context);
        self.send_due_queries(context);
        self.request_trade_page(context);
        self.session.advance(context);
        self.session_guard =
            self.session.get_connection().filter(|_| self.may_quote()).map(|_| {
                self.session_guard.take().unwrap_or_else(|| self.identity.open_session(Duration::ZERO))
            });
        self.session.log_numbers(&mut context.log);
        self.trades.log_cursor(&mut context.log, &self.identity.member);
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        [self.session.get_next_deadline_ms(), self.orders.get_next_deadline_ms(), self.trades.retry_ms]
            .into_iter()
            .flatten()
            .min()
    }

    /// Accepts "received" and "affirmed", which need no answer.
    fn handle_confirmation_ack(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        message.get_identifier(tag::CONFIRM_ID)?;
        if !matches!(message.get_number(tag::AFFIRM_STATUS)?, 1 | 3) {
            let text = "tag 940 must be 1 or 3, since a settlement is final";
            self.session.reject_request(context, message, BusinessRejectReason::Other, text);
        }
        Ok(())
    }

    fn refuse_request(&mut self, context: &mut Context, message: &Message, text: &str) {
        self.session.reject_request(context, message, BusinessRejectReason::Unavailable, text);
    }

    fn start_call(&mut self, context: &mut Context, purpose: Purpose, call: Call) -> u64 {
        self.open_call_count += count_requests(&purpose);
        context.start_call(self.index, purpose, call)
    }
}

/// An announcement, a check and their submission are one request. A query counts for as long as it is open.
fn count_requests(purpose: &Purpose) -> usize {
    usize::from(!matches!(
        purpose,
        Purpose::Check { .. } | Purpose::Hold | Purpose::Query { .. } | Purpose::Obligation { .. }
    ))
}
