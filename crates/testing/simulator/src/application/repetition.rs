//! Repeats the ids that have final answers, on other terms and on their own.

use rand::RngExt;
use vireo_crypto::PublicKey;
use vireo_gateway::api::{ApiError, Call, ErrorCode, NewOrder, OrderState, Reply};

use super::{Application, Request};
use crate::{Counter, Promise, directory::get_member, report::CheckResult};

/// The original terms follow the other terms by this delay.
const OWN_TERMS_DELAY_MS: u64 = 200;

impl Application {
    /// Repeats each finished id at `node`, which is a gateway or the issuer.
    pub fn repeat_ids(&mut self, node: PublicKey) {
        let (oracle, later_ms) = (self.oracle.borrow(), self.recorder.get_time_ms() + OWN_TERMS_DELAY_MS);
        for applied in oracle.applied_operations.values().filter(|operation| operation.get_node() == node) {
            let mut variants = self.workload.operations.iter().flat_map(|planned| &planned.variants);
            if let Some(other) =
                variants.find(|variant| variant.get_id() == applied.get_id() && *variant != applied)
            {
                self.calls.schedule_request(0, Request::Operation(other.clone()));
            }
            self.calls.schedule_request(later_ms, Request::Operation(applied.clone()));
        }
        for (order_id, state) in &oracle.outcomes {
            let planned = &self.workload.orders[order_id];
            let client = planned.client;
            match state {
                _ if get_member(client).gateway != node => {}
                OrderState::Traded(trade) => {
                    if let Some(dealer) = trade.counterparty.as_ref().filter(|_| self.rng.random_bool(0.8)) {
                        let order = planned.create_other_terms(&mut self.rng, dealer.as_str());
                        self.calls.schedule_request(0, Request::RepeatedOrder { client, order });
                    }
                    self.calls.schedule_request(
                        later_ms,
                        Request::RepeatedOrder { client, order: planned.order.clone() },
                    );
                }
                // The ledger has no record of a failure, so a gateway that lacks it takes a submission as a new order.
                _ => self
                    .calls
                    .schedule_call(0, client, |member| Call::GetOrder { member, order_id: order_id.clone() }),
            }
        }
    }

    pub(super) fn handle_repeated_order(
        &mut self,
        order: &NewOrder,
        reply: Result<Reply, ApiError>,
    ) -> CheckResult {
        let order_id = &order.order_id;
        let has_own_terms = *order == self.workload.orders[order_id].order;
        match reply {
            Ok(Reply::Order(report)) if has_own_terms => {
                self.oracle.borrow_mut().check_outcome(&report.status)
            }
            Err(ApiError { code: ErrorCode::Conflict, .. }) => {
                self.recorder.increment_counter(Counter::OrderConflicts);
                if has_own_terms { self.oracle.borrow().check_unreadable_order(order_id) } else { Ok(()) }
            }
            reply => {
                let message =
                    format!("the traded {order_id}, with has_own_terms {has_own_terms}, got {reply:?}");
                Err((Promise::P13, message))
            }
        }
    }
}
