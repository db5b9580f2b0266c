//! The deposits, orders, quotes, payments and kill switches of one seed. Every amount has at least 40 significant
//! bits, so that the privacy scanner does not find it by chance.

mod netting;
mod operations;
mod orders;
mod ranking;
mod sellout;

use std::{collections::BTreeMap, ops::Range};

use rand::{
    RngExt,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use vireo_protocol::Mode;

pub use self::{
    netting::FIRST_NETTED_SEED,
    operations::{Operation, PlannedOperation},
    orders::PlannedOrder,
    ranking::is_within_limits,
};
use crate::{
    ByzantineBehavior, Plan,
    directory::{CLIENTS, DEALERS, DIRECTORY, LYING_CLIENT, LYING_DEALER},
    plan::{FAULT_PERIOD_MS, create_rng},
};

const MIN_QUANTITY: u64 = 1 << 42;
/// Orders arrive in bursts, so that they share batches and proofs.
const BURST_COUNT: usize = 4;
const ORDERS_PER_BURST: usize = 5;
/// The time after healing at which the last burst arrives.
pub const RECOVERY_MS: u64 = 3_000;

pub struct PlannedKillSwitch {
    pub member: &'static str,
    /// Counted from the end of funding.
    pub period_ms: Range<u64>,
}

#[derive(Default)]
pub struct Workload {
    pub opening_deposits: Vec<Operation>,
    /// By order id, which is also the reference that the dealers see.
    pub orders: BTreeMap<String, PlannedOrder>,
    pub operations: Vec<PlannedOperation>,
    pub kill_switches: Vec<PlannedKillSwitch>,
    /// Each member's opening holding of the scarce asset.
    pub scarce_holdings: BTreeMap<&'static str, u64>,
    /// The `max_open_value` that a member grants a counterparty.
    pub credit_limits: BTreeMap<(&'static str, &'static str), u64>,
}

impl Workload {
    pub fn generate(seed: u64, plan: &Plan) -> Self {
        let (rng, mut workload) = (&mut create_rng(seed, "workload"), Self::default());
        let honest_members = CLIENTS.into_iter().chain(DEALERS).map(|member| (member, 5));
        let lying_members = [(LYING_CLIENT, 1), (LYING_DEALER, 1)];
        workload.opening_deposits = honest_members
            .chain(lying_members.into_iter().filter(|_| plan.has_lying_members()))
            .map(|(member, notes_per_asset)| operations::create_deposit(rng, member, member, notes_per_asset))
            .collect();
        let lying_burst_index = rng.random_range(0..BURST_COUNT);
        for burst_index in 0..=BURST_COUNT {
            workload.add_burst(
                rng,
                plan,
                burst_index,
                plan.has_lying_members() && burst_index == lying_burst_index,
            );
        }
        workload.operations = operations::create_operations(rng, plan);
        for members in [&CLIENTS[..], &DEALERS] {
            if rng.random_bool(0.25) {
                workload.add_kill_switch(rng, members);
            }
        }
        let rng = &mut create_rng(seed, "funding");
        if rng.random_bool(0.4) {
            workload.add_sellout(rng);
        }
        if seed >= FIRST_NETTED_SEED {
            workload.add_netted_orders(&mut create_rng(seed, "netting"), seed >= crate::FIRST_SETTLING_SEED);
        }
        for planned in workload.orders.values_mut() {
            planned.quote_lifetime_ms = rng
                .random_bool(0.15)
                .then(|| DIRECTORY.market.quote_timeout_ms + rng.random_range(1_000..3_000));
        }
        workload
    }

    fn add_burst(&mut self, rng: &mut ChaCha8Rng, plan: &Plan, burst_index: usize, is_byzantine: bool) {
        let select_client = |rng: &mut ChaCha8Rng| CLIENTS[rng.random_range(0..CLIENTS.len())];
        let is_healed = burst_index == BURST_COUNT;
        let mut burst = Vec::new();
        for index in 0..ORDERS_PER_BURST {
            let client = select_client(rng);
            burst.push(orders::create_order(rng, client, is_byzantine && index < 2));
        }
        let client = select_client(rng);
        if rng.random() {
            burst.push(orders::create_package(rng, client, false));
        } else if !is_healed {
            burst.push(orders::create_ending_order(rng, client));
        }
        if is_byzantine {
            burst.extend((0..3).map(|_| orders::create_order(rng, LYING_CLIENT, false)));
            if plan.behaviors.contains(&ByzantineBehavior::OffMarketPrice) {
                burst.extend([
                    orders::create_off_market_order(rng, client),
                    orders::create_package(rng, client, true),
                ]);
            }
        }
        let time_ms = if is_healed {
            plan.get_healing_time_ms() + RECOVERY_MS
        } else {
            rng.random_range(0..FAULT_PERIOD_MS)
        };
        for (index, mut planned) in burst.into_iter().enumerate() {
            let order_id = format!("order-{burst_index}-{index}");
            (planned.order.order_id, planned.order.reference) = (order_id.clone(), order_id.clone());
            (planned.time_ms, planned.is_after_healing) = (time_ms, is_healed);
            if is_healed {
                // A claim would prolong the run by a challenge window.
                planned.order.mode = Mode::Proven.into();
            }
            self.orders.insert(order_id, planned);
        }
    }

    /// Turns on the switch of one of `members` while a burst is in progress.
    fn add_kill_switch(&mut self, rng: &mut ChaCha8Rng, members: &[&'static str]) {
        let order = self.orders.values().filter(|planned| !planned.is_after_healing).choose(rng);
        let start_ms = order.expect("there are orders").time_ms.saturating_sub(50) + rng.random_range(0..200);
        self.kill_switches.push(PlannedKillSwitch {
            member: members.choose(rng).expect("it is not empty"),
            period_ms: start_ms..(start_ms + rng.random_range(0..FAULT_PERIOD_MS)).min(FAULT_PERIOD_MS),
        });
    }

    /// Returns whether the kill switch of `member` can be on while `planned` is open.
    pub fn has_kill_switch(&self, member: &str, planned: &PlannedOrder) -> bool {
        !planned.is_after_healing && self.kill_switches.iter().any(|switch| switch.member == member)
    }
}
