//! What the components of a member share.

use std::sync::Arc;

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::PublicKey;
use vireo_market::{Order, timing::MAX_ORDER_LIFETIME_MS};
use vireo_market_sync::MarketMessage;
use vireo_protocol::wire::Message;
use vireo_runtime::Priority;

use crate::{
    auction_state::Time,
    committee::{Committee, MemberIndex},
    completion::{Completion, CompletionKind, Effects},
    delivery::Delivery,
    disputes::Disputes,
    metrics::Metrics,
    pacing::Pacing,
    peer::PeerMessage,
    quotas::WorkQuotas,
};

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ExpiryError {
    #[error("expiry_ms {expiry_ms} is not after ledger_time_ms {ledger_time_ms}")]
    Expired { expiry_ms: u64, ledger_time_ms: u64 },
    #[error("expiry_ms {expiry_ms} is after the limit of {max_expiry_ms}")]
    TooDistant { expiry_ms: u64, max_expiry_ms: u64 },
}

pub(crate) struct Context {
    /// The member's time, which leaves out its stalls.
    pub now_ms: u64,
    /// The driver's effects, for the duration of one call of the core.
    pub effects: Effects,
    pub committee: Arc<Committee>,
    pub rng: ChaCha12Rng,
    pub quotas: WorkQuotas,
    pub delivery: Delivery,
    pub disputes: Disputes,
    pub metrics: Metrics,
    pub pacing: Pacing,
}

impl Context {
    pub fn send(&mut self, peer: PublicKey, message: &impl Message) {
        self.effects.outbox.send(peer, message);
    }

    pub fn send_to_member(&mut self, member: MemberIndex, message: &impl Message) {
        self.send(self.committee.get_key(member), message);
    }

    pub fn send_to_peers(&mut self, message: &PeerMessage) {
        self.effects.outbox.broadcast(self.committee.list_peer_keys(), message);
    }

    pub fn spawn_job(
        &mut self,
        run: impl FnOnce(&Committee, &mut ChaCha12Rng) -> CompletionKind + Send + 'static,
    ) {
        let (committee, mut rng) = (self.committee.clone(), ChaCha12Rng::from_rng(&mut self.rng));
        self.effects.spawn_job(Priority::Normal, move || Completion(run(&committee, &mut rng)));
    }

    pub fn estimate_ledger_time_ms(&self) -> u64 {
        self.disputes.estimate_ledger_time_ms(self.now_ms)
    }

    /// Returns whether `order` has the collar of a replaced price publication, and then tells its gateway of the latest.
    pub fn report_outdated_collar(&mut self, order: &Order) -> bool {
        let is_outdated = self.committee.market.has_outdated_collar(order);
        if is_outdated && let Some(gateway) = self.committee.find_client_gateway(order) {
            self.send(gateway, &MarketMessage::create_report(&self.committee.market));
        }
        is_outdated
    }

    /// Returns whether a publication during the auction has put `prices` outside the collar of `order`.
    pub fn is_outside_new_collar(&mut self, order: &Order, prices: &[u64]) -> bool {
        self.report_outdated_collar(order) && !self.committee.market.are_within_collars(order, prices)
    }

    /// Returns the clocks that the auction of `order` reads.
    pub fn get_auction_time(&self, order: &Order) -> Time {
        let (authorization, header) = (order.get_authorization(), self.disputes.get_header());
        let ledger_time_ms = self.estimate_ledger_time_ms();
        let wall_time_ms = header
            .map_or(0, |header| header.wall_time_ms + ledger_time_ms.saturating_sub(header.ledger_time_ms));
        let bound_remaining_ms = match authorization.date_bound {
            Some(bound) if header.is_some_and(|header| bound.is_exceeded(header)) => 0,
            Some(bound) => bound.max_wall_time_ms.saturating_sub(wall_time_ms),
            None => u64::MAX,
        };
        let remaining_ms = authorization.expiry_ms.saturating_sub(ledger_time_ms).min(bound_remaining_ms);
        Time { now_ms: self.now_ms, ledger_time_ms, wall_time_ms, remaining_ms }
    }

    pub fn check_expiry(&self, order: &Order) -> Result<(), ExpiryError> {
        let (expiry_ms, ledger_time_ms) =
            (order.get_authorization().expiry_ms, self.disputes.get_ledger_time_ms());
        let lifetime_ms = self.committee.market.quote_timeout_ms.saturating_add(MAX_ORDER_LIFETIME_MS);
        let max_expiry_ms = ledger_time_ms.saturating_add(lifetime_ms);
        if expiry_ms <= ledger_time_ms {
            Err(ExpiryError::Expired { expiry_ms, ledger_time_ms })
        } else if expiry_ms > max_expiry_ms {
            Err(ExpiryError::TooDistant { expiry_ms, max_expiry_ms })
        } else {
            Ok(())
        }
    }
}
