//! Orders for more of one asset than the dealers and one client hold.

use rand::{RngExt, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_protocol::Side;

use super::{MIN_QUANTITY, Operation, Workload, orders::create_scarce_order};
use crate::{
    directory::{CLIENTS, DEALERS, SCARCE_ASSET, parse_literal},
    plan::FAULT_PERIOD_MS,
};

const MAX_ORDER_COUNT: usize = 16;
/// A dealer declines a client's further quantities that are close to its holding, so as not to reveal that.
const QUANTITY_COUNT: usize = 4;

impl Workload {
    /// Each holder gets one or two notes, which together cover one to eight orders.
    pub(super) fn add_sellout(&mut self, rng: &mut ChaCha8Rng) {
        for member in DEALERS.into_iter().chain([CLIENTS[1]]) {
            let note_count = rng.random_range(1..=2);
            let amounts = (0..note_count).map(|_| rng.random_range(2 * MIN_QUANTITY..6 * MIN_QUANTITY));
            let notes: Vec<_> = amounts.map(|amount| (parse_literal(SCARCE_ASSET), amount)).collect();
            self.scarce_holdings.insert(member, notes.iter().map(|(_, amount)| amount).sum());
            let operation_id = format!("deposit-scarce-{member}");
            self.opening_deposits.push(Operation::Deposit { operation_id, member, notes });
        }
        let quantities = [(); QUANTITY_COUNT].map(|()| rng.random_range(MIN_QUANTITY..2 * MIN_QUANTITY));
        let duration_ms = *[1, 200, 2_000].choose(rng).expect("it is not empty");
        let start_ms = rng.random_range(0..FAULT_PERIOD_MS - duration_ms);
        for index in 0..rng.random_range(MAX_ORDER_COUNT / 2..=MAX_ORDER_COUNT) {
            let (client, side) =
                if rng.random_bool(0.7) { (CLIENTS[0], Side::Buy) } else { (CLIENTS[1], Side::Sell) };
            let (mut planned, order_id) =
                (create_scarce_order(rng, client, side), format!("order-scarce-{index}"));
            (planned.order.order_id, planned.order.reference) = (order_id.clone(), order_id.clone());
            planned.order.lines[0].quantity = *quantities.choose(rng).expect("it is not empty");
            planned.time_ms = start_ms + rng.random_range(0..duration_ms);
            self.orders.insert(order_id, planned);
        }
    }
}
