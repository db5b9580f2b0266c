//! Sends the dealers' part of an order's first attempt while the attempt is committed, if commits wait for another site.
//!
//! That part cannot trade, so a crash may lose the order. See `journal/trade-path.md`.

use std::sync::Arc;

use vireo_market::messages::EarlyRequest;
use vireo_rounds::LatencyEstimator;

use super::{Orders, order_state::Phase};
use crate::context::{AttemptId, Context, SignedAttempt};

/// A shorter mean wait for the commit is not worth a further message.
const MIN_COMMIT_WAIT_MS: u64 = 10;

/// Measures the time from an attempt's signature to its commit, on one attempt at a time.
#[derive(Default)]
pub(super) struct CommitWait {
    latency: LatencyEstimator,
    /// The attempt that is being measured, with the time of its signature.
    sample: Option<(AttemptId, u64)>,
}

impl CommitWait {
    pub fn record_commit(&mut self, now_ms: u64, id: AttemptId) {
        if let Some((_, signed_ms)) = self.sample.take_if(|(sampled_id, _)| *sampled_id == id) {
            self.latency.add_sample(now_ms - signed_ms);
        }
    }
}

impl Orders {
    pub(super) fn send_early_request(&mut self, context: &mut Context, attempt: &SignedAttempt) {
        let SignedAttempt { id: id @ (nullifier, number), order, .. } = attempt;
        let Some(open) = self.orders.get(nullifier) else { return };
        let Phase::Signing(signing) = &open.progress.phase else { return };
        if (*number, signing.number) != (0, 0) {
            return;
        }
        if signing.is_synced {
            return self.commit_wait.latency.add_sample(0);
        }
        self.commit_wait.sample.get_or_insert((*id, context.now_ms));
        // A dealer's gateway binds an accepted price to the first request that it sees.
        if self.commit_wait.latency.get_mean_ms() >= MIN_COMMIT_WAIT_MS
            && self.price_requests.find_accepted_offer(context, open.account, &open.stored.order).is_none()
        {
            let request = Arc::new(order.create_dealer_request());
            for venue in &order.get_authorization().venues {
                let early = EarlyRequest { request: request.clone(), dealers: order.terms.dealers.clone() };
                context.venues.get_link(*venue).submit_early_request(early);
            }
        }
    }
}
