//! The log's record of an order whose final report is still to come.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_gateway::api::{Failure, NewOrder, NewOrderV1, get_max_lease_duration_ms};
use vireo_protocol::Nullifier;

use crate::{
    codec::Body,
    context::Context,
    order_entry::STALE_RECEIPT_TIME_MS,
    reports::{OrderReporter, Status, Subject, describe_failure},
};

/// How far the gateway's estimate of Unix time can trail the acceptor's clock.
const CLOCK_MARGIN_MS: u64 = 3_000;

/// What the member has last been told.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Phase {
    Unacknowledged,
    Acknowledged,
    Failing(Failure),
    /// The OrderCancelRequest is acknowledged.
    Cancelling,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredOrder {
    pub(super) order_id: String,
    /// `None` if the session knows the order only from an OrderCancelRequest.
    pub(super) order: Option<NewOrder>,
    pub(super) phase: Phase,
    /// The ClOrdID of the OrderCancelRequest.
    pub(super) cancellation_id: Option<String>,
}

impl StoredOrder {
    pub(super) fn new(order_id: &str, order: Option<NewOrder>) -> Self {
        Self { order_id: order_id.to_owned(), order, phase: Phase::Unacknowledged, cancellation_id: None }
    }

    /// Returns a record under which the order continues only if the gateway has accepted it.
    pub(crate) fn into_stale(self) -> Self {
        let order =
            self.order.map(|order| NewOrder { received_unix_ms: Some(STALE_RECEIPT_TIME_MS), ..order });
        Self { order, ..self }
    }

    /// Returns whether a backup may lack reports of this order. A restore marks only those with terms, by [`Self::into_stale`].
    pub(super) fn may_be_from_backup(&self, context: &Context) -> bool {
        context.log.backup_time.is_some()
            && self.order.as_ref().is_none_or(|order| order.received_unix_ms == Some(STALE_RECEIPT_TIME_MS))
    }

    pub(super) fn is_stale(&self) -> bool {
        self.order.as_ref().is_some_and(|order| order.received_unix_ms == Some(STALE_RECEIPT_TIME_MS))
            && self.phase == Phase::Unacknowledged
    }

    /// Returns whether a restart may start this order. The gateway checks its age too, but by the ledger's clock, under
    /// which a time of receipt from a host that is ahead looks too recent.
    pub(super) fn is_within_lease(&self, context: &Context) -> bool {
        self.order.as_ref().is_some_and(|order| {
            let duration_ms =
                order.get_lease_duration_ms(&context.market).min(order.get_lifetime_ms(&context.market));
            context.get_market_time().0 < order.received_unix_ms.unwrap_or(0) + duration_ms
        })
    }

    /// Returns how much longer a restart could start this order, on this disk or on an earlier copy of it.
    pub(super) fn compute_remaining_lease_ms(&self, context: &Context) -> u64 {
        let order = self.order.as_ref().filter(|_| self.phase != Phase::Unacknowledged);
        order.and_then(|order| order.received_unix_ms).map_or(0, |received_ms| {
            (received_ms + get_max_lease_duration_ms(&context.market) + CLOCK_MARGIN_MS)
                .saturating_sub(context.get_market_time().0)
        })
    }

    /// Returns whether the acceptor submits the order only as stale, so that a gateway which lacks it records a failure.
    pub(super) fn is_stopped(&self) -> bool {
        self.cancellation_id.is_some() || self.phase == Phase::Failing(Failure::Refused)
    }

    pub(super) fn has_terms(&self, copy: &NewOrder) -> bool {
        self.order.as_ref().is_some_and(|order| order.has_equal_terms(copy))
    }

    pub(super) fn create_reporter<'a>(
        &'a self,
        context: &'a Context,
        nullifier: Nullifier,
    ) -> OrderReporter<'a> {
        OrderReporter::new(context, nullifier, &self.order_id, self.create_subject())
    }

    pub(super) fn create_subject(&self) -> Subject {
        self.order.as_ref().map_or_else(Subject::create_undisclosed, Subject::from_order)
    }

    /// The gateway may know more, but a status must not overtake the reports that are still to come.
    pub(super) fn get_status(&self) -> (Status, &'static str) {
        match self.phase {
            Phase::Unacknowledged => (Status::PendingNew, ""),
            Phase::Acknowledged => (Status::New, ""),
            Phase::Failing(failure) => (Status::PendingCancel, describe_failure(failure)),
            Phase::Cancelling => (Status::PendingCancel, describe_failure(Failure::Cancelled)),
        }
    }

    pub(super) fn create_status(&self, context: &Context, nullifier: Nullifier) -> Body {
        let (status, text) = self.get_status();
        self.create_reporter(context, nullifier).create_status(status, text)
    }
}

/// The record in version 1 of the log.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredOrderV1 {
    order: NewOrderV1,
    phase: Phase,
}

impl From<StoredOrderV1> for StoredOrder {
    /// The order's age is unknown, so it continues only if the gateway has accepted it.
    fn from(StoredOrderV1 { order, phase }: StoredOrderV1) -> Self {
        let order = NewOrder::from(order);
        Self { order_id: order.order_id.clone(), order: Some(order), phase, cancellation_id: None }
            .into_stale()
    }
}
