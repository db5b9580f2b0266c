//! Netted orders for more than the credit that the clients and the dealers grant each other.

use rand::{RngExt, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_gateway::api::OrderMode;
use vireo_market::Tenor;

use super::{MIN_QUANTITY, Workload, orders};
use crate::{
    directory::{CLIENTS, DEALERS},
    plan::FAULT_PERIOD_MS,
};

/// The seeds from this one on have netted orders. A lower one's run does not depend on them.
pub const FIRST_NETTED_SEED: u64 = 1_000_000_000;
const MAX_ORDER_COUNT: usize = 16;

impl Workload {
    /// Each limit is in US cents, and is ample or covers up to about four orders. No date rolls, so only T+0 is due.
    pub(super) fn add_netted_orders(&mut self, rng: &mut ChaCha8Rng, has_due_orders: bool) {
        for (client, dealer) in CLIENTS.into_iter().flat_map(|client| DEALERS.map(|dealer| (client, dealer)))
        {
            for pair in [(client, dealer), (dealer, client)] {
                let factor = *[6, 6, 100].choose(rng).expect("it is not empty");
                self.credit_limits.insert(pair, rng.random_range(MIN_QUANTITY..factor * MIN_QUANTITY));
            }
        }
        let duration_ms = *[1, 200, 2_000].choose(rng).expect("it is not empty");
        let start_ms = rng.random_range(0..FAULT_PERIOD_MS - duration_ms);
        for index in 0..rng.random_range(MAX_ORDER_COUNT / 2..=MAX_ORDER_COUNT) {
            let (client, order_id) =
                (CLIENTS[usize::from(rng.random_bool(0.3))], format!("order-netted-{index}"));
            let mut planned = orders::create_order(rng, client, false);
            planned.cancel_delay_ms = rng.random_bool(0.15).then(|| rng.random_range(0..200));
            (planned.order.order_id, planned.order.reference) = (order_id.clone(), order_id.clone());
            let day_count = if has_due_orders && rng.random_bool(0.8) { 0 } else { rng.random_range(1..=5) };
            planned.order.mode = OrderMode::Netted(Some(Tenor::BusinessDays(day_count)));
            planned.time_ms = start_ms + rng.random_range(0..duration_ms);
            self.orders.insert(order_id, planned);
        }
    }
}
