//! Messages whose answers wait for a lookup at the gateway.
//!
//! Each is logged together with its sequence number, since the member's engine does not send it again after a crash.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_gateway::api::{ApiError, Call, ErrorCode, NewOrder, OrderState, Reply};
use vireo_market::MemberId;
use vireo_protocol::Nullifier;

use super::Member;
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
}

impl Query {
    fn get_order_id(&self) -> &str {
        match self {
            Self::Status { order_id, .. } | Self::Cancellation { order_id, .. } => order_id,
            Self::Original { order, .. } => &order.order_id,
        }
    }
}

#[derive(Default)]
pub(super) struct Queries {
    open: BTreeMap<u64, Logged<Query>>,
    /// The open queries whose calls are to be started.
    pub due_ids: Vec<u64>,
}

impl Queries {
    pub fn count_queries(&self) -> usize {
        self.open.len()
    }

    pub fn restore_query(&mut self, id: u64, query: Option<Logged<Query>>) {
        match query {
            Some(query) => self.open.insert(id, query),
            None => self.open.remove(&id),
        };
    }

    pub fn finish_restoring(&mut self) {
        self.due_ids = self.open.keys().copied().collect();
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
        let id = self.queries.open.last_key_value().map_or(0, |(id, _)| id + 1);
        let query = context
            .log
            .append_record(&self.identity.member, query, |query| LogRecord::Query(id, Some(query)));
        self.queries.open.insert(id, query);
        self.send_query(context, id);
    }

    pub(super) fn send_due_queries(&mut self, context: &mut Context) {
        for id in std::mem::take(&mut self.queries.due_ids) {
            self.send_query(context, id);
        }
    }

    fn send_query(&mut self, context: &mut Context, id: u64) {
        let (member, query) = (self.identity.member.clone(), &*self.queries.open[&id].value);
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, query.get_order_id());
        let call = match query {
            Query::Original { order, .. } => Call::CheckOrder { member, order: order.clone() },
            _ => Call::GetOrder { member, order_id: query.get_order_id().to_owned() },
        };
        let was_order_open = self.orders.get_order(&nullifier).is_some();
        self.start_call(context, Purpose::Query { id, nullifier, was_order_open }, call);
    }

    /// An answer neither overtakes the reports that its status implies, nor shows an earlier status after them.
    pub(super) fn handle_query_reply(
        &mut self,
        context: &mut Context,
        id: u64,
        nullifier: Nullifier,
        was_order_open: bool,
        reply: Result<Reply, ApiError>,
    ) {
        match &reply {
            Err(ApiError { code: ErrorCode::Timeout, .. }) => return self.send_query(context, id),
            Ok(Reply::Order(report)) => match &report.status.state {
                OrderState::Traded(_) | OrderState::Failed { is_final: true, .. } => {
                    if self.orders.defer_query(&nullifier, id) {
                        return;
                    }
                }
                _ if was_order_open && self.orders.get_order(&nullifier).is_none() => {
                    return self.send_query(context, id);
                }
                state => self.report_provisional_failure(context, nullifier, state),
            },
            _ => {}
        }
        let query = self.queries.open.remove(&id).expect("a query is open until its reply");
        context.log.append_change(&self.identity.member, LogRecord::Query(id, None));
        match Arc::unwrap_or_clone(query.value) {
            Query::Status { order_id, request_id, subject } => {
                self.handle_status_reply(context, &order_id, request_id, subject, reply)
            }
            Query::Original { order, subject, rejection } => {
                self.handle_original_reply(context, order, subject, rejection, reply)
            }
            Query::Cancellation { order_id, cancellation_id } => {
                self.handle_cancellation_reply(context, &order_id, &cancellation_id, reply)
            }
        }
    }
}
