//! Accepts a venue's no-match result only if the attempt's notes were on the ledger throughout its auction.
//!
//! A venue gives an order with a missing note the same no-match result as one without a quote, so only the wallet tells them apart.
//! Dealers also decline an attempt that a change has voided.

use vireo_protocol::{DateBound, Nullifier};

use super::{Orders, Phase, terms::validate_hosted_order};
use crate::{api::Failure, context::Context};

impl Context {
    pub(crate) fn is_date_bound_exceeded(&self, bound: Option<DateBound>) -> bool {
        bound.zip(self.ledger.get_header()).is_some_and(|(bound, header)| bound.is_exceeded(header))
    }
}

impl Orders {
    pub(super) fn defer_no_match(&mut self, context: &Context, nullifier: Nullifier, failure: Failure) {
        let no_match_ms = context.estimate_ledger_time_ms();
        self.replace_phase(nullifier, Phase::Unmatched(failure, no_match_ms));
        self.expiries.insert((no_match_ms, nullifier));
    }

    pub(super) fn apply_no_match(&mut self, context: &mut Context, nullifier: Nullifier, failure: Failure) {
        let order = self.orders.get_mut(&nullifier).expect("a no-match result belongs to an open order");
        let are_unspent = context.accounts[order.account].get_funds().are_on_ledger(&order.inputs);
        if context.is_date_bound_exceeded(order.history.date_bound) {
            self.retry_order(context, nullifier, 0);
        } else if are_unspent && !order.history.has_expected_inputs {
            self.fail_or_retry_with_all_dealers(context, nullifier, failure);
        } else if are_unspent
            && validate_hosted_order(context, order.account, &order.stored.order)
                .is_ok_and(|limits| limits == order.limits)
        {
            // Other notes could be those of another split in progress.
            let inputs = order.inputs.clone();
            self.start_attempt(context, nullifier, &inputs);
        } else {
            self.retry_order(context, nullifier, 0);
        }
    }
}
