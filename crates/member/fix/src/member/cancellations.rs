//! OrderCancelRequests. One is logged with its order, whose submissions become cancellations from then on.

use vireo_gateway::api::{ApiError, ErrorCode, OrderState, Reply};
use vireo_protocol::Nullifier;

use super::{Member, Query, StoredOrder};
use crate::{
    codec::{Body, FieldError, Message, MessageType, tag},
    context::Context,
    reports::Status,
};

/// Values of CxlRejReason (102).
#[derive(Clone, Copy, thiserror::Error, Debug, PartialEq, Eq)]
enum CancelRejectReason {
    #[error("the order has already traded or ended")]
    TooLate = 0,
    #[error("unknown order")]
    UnknownOrder = 1,
    #[error("the order is already being cancelled")]
    AlreadyPending = 3,
}

fn create_cancel_reject(
    nullifier: Nullifier,
    order_id: &str,
    cancellation_id: &str,
    status: Status,
    reason: CancelRejectReason,
) -> Body {
    let body = Body::new(MessageType::OrderCancelReject);
    match reason {
        CancelRejectReason::UnknownOrder => body.add_field(tag::ORDER_ID, "NONE"),
        _ => body.add_field(tag::ORDER_ID, nullifier),
    }
    .add_field(tag::CL_ORD_ID, cancellation_id)
    .add_field(tag::ORIG_CL_ORD_ID, order_id)
    .add_field(tag::ORD_STATUS, status.as_code())
    .add_field(tag::CXL_REJ_RESPONSE_TO, 1)
    .add_field(tag::CXL_REJ_REASON, reason as u8)
    .add_field(tag::TEXT, reason)
}

impl Member {
    pub(super) fn handle_cancel_request(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        let cancellation_id = message.get_identifier(tag::CL_ORD_ID)?;
        let order_id = message.get_identifier(tag::ORIG_CL_ORD_ID)?;
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, order_id);
        let stored = self.orders.get_order(&nullifier).cloned();
        let report = match &stored {
            _ if message.find_text(tag::ORDER_ID)?.is_some_and(|id| id != nullifier.to_string()) => {
                create_cancel_reject(
                    nullifier,
                    order_id,
                    cancellation_id,
                    Status::Rejected,
                    CancelRejectReason::UnknownOrder,
                )
            }
            Some(stored) if stored.cancellation_id.as_deref() == Some(cancellation_id) => {
                self.request_status(context, stored.create_subject(), order_id, None);
                return Ok(());
            }
            // The order may have ended, which only the gateway knows.
            Some(StoredOrder { cancellation_id: Some(_), .. }) => {
                let (order_id, cancellation_id) = (order_id.to_owned(), cancellation_id.to_owned());
                self.start_query(context, Query::Cancellation { order_id, cancellation_id });
                return Ok(());
            }
            None if self.orders.is_full() => {
                self.refuse_request(context, message, "too many orders are open");
                return Ok(());
            }
            _ => {
                let stored = stored.unwrap_or_else(|| StoredOrder::new(order_id, None));
                let cancellation_id = Some(cancellation_id.to_owned());
                self.queue_order(context, nullifier, StoredOrder { cancellation_id, ..stored });
                return Ok(());
            }
        };
        self.session.send_report(context, report, false);
        Ok(())
    }

    /// Answers an OrderCancelRequest that arrived while another was in progress.
    pub(super) fn handle_cancellation_reply(
        &mut self,
        context: &mut Context,
        order_id: &str,
        cancellation_id: &str,
        reply: Result<Reply, ApiError>,
    ) {
        let nullifier = self.identity.compute_order_nullifier(&context.network_id, order_id);
        let has_terms = self.orders.get_order(&nullifier).is_some_and(|stored| stored.order.is_some());
        let (status, reason) = match reply {
            Ok(Reply::Order(report)) => match report.status.state {
                OrderState::Traded(trade) => {
                    (Status::from_trade(&trade, trade.stage), CancelRejectReason::TooLate)
                }
                OrderState::Failed { is_final: true, .. } => (Status::Canceled, CancelRejectReason::TooLate),
                _ => (Status::PendingCancel, CancelRejectReason::AlreadyPending),
            },
            Err(ApiError { code: ErrorCode::NotFound, .. }) if !has_terms => {
                (Status::Rejected, CancelRejectReason::UnknownOrder)
            }
            _ => (Status::PendingCancel, CancelRejectReason::AlreadyPending),
        };
        let report = create_cancel_reject(nullifier, order_id, cancellation_id, status, reason);
        self.session.send_report(context, report, false);
    }

    /// Answers the OrderCancelRequest, if any, of an order that has ended in `status` without it.
    pub(super) fn reject_cancellation(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        stored: &StoredOrder,
        status: Status,
    ) {
        let Some(cancellation_id) = &stored.cancellation_id else { return };
        let reason = if status == Status::Rejected {
            CancelRejectReason::UnknownOrder
        } else {
            CancelRejectReason::TooLate
        };
        let report = create_cancel_reject(nullifier, &stored.order_id, cancellation_id, status, reason);
        self.session.send_report(context, report, false);
    }
}
