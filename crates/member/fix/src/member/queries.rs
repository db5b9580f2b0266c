//! Messages whose answers wait for a lookup at the gateway.
//!
//! Each is logged together with its sequence number, since the member's engine does not send it again after a crash.
//! Those of one order are answered in their sequence, since their answers can have the same ClOrdID.

use std::{
    collections::{BTreeMap, btree_map::Range},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_gateway::api::{ApiError, Call, ErrorCode, NewOrder, OrderMode, OrderReport, OrderState, Reply};
use vireo_market::MemberId;
use vireo_protocol::Nullifier;

use super::{Member, obligations::apply_obligation_state, orders::select_rejection};
use crate::{
    context::{Context, Purpose},
    reports::Subject,
    storage::{LogRecord, LogWriter, Logged},
    terms::OrderRejectReason,
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Query {
    Status {
        order_id: String,
        request_id: Option<String>,
        subject: Subject,
    },
    /// Compares a possible duplicate with the gateway's order of that id. Without one, `rejection` is sent, if any.
    Original {
        order: NewOrder,
        subject: Subject,
        rejection: Option<(OrderRejectReason, String)>,
    },
    /// Reads the status for the OrderCancelReject of `cancellation_id`.
    Cancellation {
        order_id: String,
        cancellation_id: String,
    },
    /// Like [`Self::Original`]. After a conflict, `order` is compared again in `earlier_mode`.
    AmbiguousOriginal {
        order: NewOrder,
        earlier_mode: OrderMode,
        subject: Subject,
        rejection: (OrderRejectReason, String),
    },
}

impl Query {
    fn get_order_id(&self) -> &str {
        match self {
            Self::Status { order_id, .. } | Self::Cancellation { order_id, .. } => order_id,
            Self::Original { order, .. } | Self::AmbiguousOriginal { order, .. } => &order.order_id,
        }
    }
}

/// The order's nullifier, and a number that ascends among its open queries.
pub(crate) type QueryId = (Nullifier, u64);

#[derive(Default)]
pub(super) struct Queries {
    open: BTreeMap<QueryId, Logged<Query>>,
    /// The orders whose first queries need a call.
    pub due_orders: Vec<Nullifier>,
}

impl Queries {
    pub fn count_queries(&self) -> usize {
        self.open.len()
    }

    fn list_queries(&self, nullifier: Nullifier) -> Range<'_, QueryId, Logged<Query>> {
        self.open.range((nullifier, 0)..=(nullifier, u64::MAX))
    }

    pub fn restore_query(&mut self, id: QueryId, query: Option<Logged<Query>>) {
        match query {
            Some(query) => self.open.insert(id, query),
            None => self.open.remove(&id),
        };
    }

    pub fn finish_restoring(&mut self) {
        self.due_orders = self.open.keys().map(|(nullifier, _)| *nullifier).collect();
        self.due_orders.dedup();
    }

    pub fn renew_records(&mut self, log: &mut LogWriter, member: &MemberId, first_generation: u64) {
        for (&id, query) in &mut self.open {
            if let Some(query) = query.renew_record(log, first_generation) {
                log.append_change(member, LogRecord::Query(id, Some(query)));
            }
        }
    }
}

impl Member {
    pub(super) fn start_query(&mut self, context: &mut Context, query: Query) {
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, query.get_order_id());
        let number = self.queries.list_queries(nullifier).next_back().map_or(0, |((_, last), _)| last + 1);
        self.store_query(context, (nullifier, number), query);
        if number == 0 {
            self.send_first_query(context, nullifier);
        }
    }

    fn store_query(&mut self, context: &mut Context, id: QueryId, query: Query) {
        let create_change = |query| LogRecord::Query(id, Some(query));
        self.queries.open.insert(id, context.log.append_record(&self.identity.member, query, create_change));
    }

    pub(super) fn send_due_queries(&mut self, context: &mut Context) {
        for nullifier in std::mem::take(&mut self.queries.due_orders) {
            self.send_first_query(context, nullifier);
        }
    }

    fn send_first_query(&mut self, context: &mut Context, nullifier: Nullifier) {
        let Some((&id, query)) = self.queries.list_queries(nullifier).next() else { return };
        let member = self.identity.member.clone();
        let call = match &*query.value {
            Query::Original { order, .. } | Query::AmbiguousOriginal { order, .. } => {
                Call::CheckOrder { member, order: order.clone() }
            }
            query => Call::GetOrder { member, order_id: query.get_order_id().to_owned() },
        };
        let was_order_open = self.orders.get_order(&nullifier).is_some();
        self.start_call(context, Purpose::Query { id, was_order_open }, call);
    }

    /// An answer neither overtakes the reports that its status implies, nor shows an earlier status after them.
    pub(super) fn handle_query_reply(
        &mut self,
        context: &mut Context,
        id @ (nullifier, _): QueryId,
        was_order_open: bool,
        reply: Result<Reply, ApiError>,
    ) {
        match &reply {
            Err(ApiError { code: ErrorCode::Timeout, .. }) => {
                return self.send_first_query(context, nullifier);
            }
            Ok(Reply::Order(report)) => match &report.status.state {
                OrderState::Traded(_) | OrderState::Failed { is_final: true, .. } => {
                    if self.orders.defer_queries(&nullifier) {
                        return;
                    }
                }
                _ if was_order_open && self.orders.get_order(&nullifier).is_none() => {
                    return self.send_first_query(context, nullifier);
                }
                state => self.report_provisional_failure(context, nullifier, state),
            },
            _ => {}
        }
        match reply {
            Ok(Reply::Order(report)) if matches!(&report.status.state, OrderState::Traded(trade) if trade.is_netted()) =>
            {
                let call = Call::GetObligation { member: self.identity.member.clone(), nullifier };
                self.start_call(context, Purpose::Obligation { id, report: Box::new(report) }, call);
            }
            reply => self.answer_query(context, id, reply),
        }
    }

    pub(super) fn handle_obligation_reply(
        &mut self,
        context: &mut Context,
        id @ (nullifier, _): QueryId,
        report: OrderReport,
        reply: Result<Reply, ApiError>,
    ) {
        match reply {
            Err(ApiError { code: ErrorCode::Timeout, .. }) => self.send_first_query(context, nullifier),
            reply => self.answer_query(context, id, apply_obligation_state(report, reply)),
        }
    }

    fn answer_query(
        &mut self,
        context: &mut Context,
        id @ (nullifier, _): QueryId,
        reply: Result<Reply, ApiError>,
    ) {
        let query = self.queries.open.remove(&id).expect("a query is open until its reply");
        context.log.append_change(&self.identity.member, LogRecord::Query(id, None));
        match Arc::unwrap_or_clone(query.value) {
            Query::Status { order_id, request_id, subject } => {
                self.handle_status_reply(context, &order_id, request_id, subject, reply)
            }
            Query::Original { order: NewOrder { order_id, .. }, subject, rejection } => {
                match select_rejection(rejection, reply) {
                    Some(rejection) => self.reject_duplicate(context, &order_id, subject, rejection),
                    None => {
                        self.store_query(context, id, Query::Status { order_id, request_id: None, subject })
                    }
                }
            }
            Query::AmbiguousOriginal { order, earlier_mode, subject, rejection } => {
                let is_conflict = matches!(reply, Err(ApiError { code: ErrorCode::Conflict, .. }));
                let order = if is_conflict { NewOrder { mode: earlier_mode, ..order } } else { order };
                self.store_query(context, id, Query::Original { order, subject, rejection: Some(rejection) })
            }
            Query::Cancellation { order_id, cancellation_id } => {
                self.handle_cancellation_reply(context, &order_id, &cancellation_id, reply)
            }
        }
        self.send_first_query(context, nullifier);
    }
}
