//! Drives the allocators of 3,000 clients and 40 dealers with skewed orders on a model of the network's timing.
//!
//! Unless stated, a holding is 1.05 times its owner's obligations. It prints how long requests wait for notes, and how many
//! inputs, splits and shared notes that takes.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::collections::{BTreeMap, HashMap, HashSet};

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::ChaCha12Rng,
};
use vireo_market::{Asset, MemberRole};
use vireo_protocol::AssetId;
use vireo_wallet::{Allocation, Allocator, GroupId, Need, NoteChange, split_deposit};

const DEALER_COUNT: usize = 40;
const CLIENT_COUNT: usize = 3_000;
const BOND_COUNT: usize = 5_000;
/// The base and the quote currency of each pair. Asset 0 is also the cash of every bond.
const PAIRS: [(usize, usize); 8] = [(1, 0), (0, 2), (3, 0), (0, 4), (5, 0), (0, 6), (1, 3), (1, 2)];
const CURRENCY_COUNT: usize = 7;
/// Order sizes in thousands, with their weights.
const SIZES: [(u64, u32); 10] = [
    (10, 8),
    (50, 12),
    (100, 16),
    (250, 14),
    (500, 14),
    (1_000, 18),
    (2_000, 8),
    (5_000, 6),
    (10_000, 3),
    (50_000, 1),
];
const MAX_THINK_MS: u64 = 50;
/// From the last quote until the winner knows.
const DECISION_MS: u64 = 200;
/// From the start of a split until the settlement nodes have stored it, when its outputs can be used.
const SPLIT_MS: u64 = 200;
/// From a match until the gateway has the receipt.
const LEDGER_MS: u64 = 400;
/// From a match until the losers know.
const LOSS_REPORT_MS: u64 = 750;
const WINDOW_MS: u64 = 20_000;
const QUOTE_TIMEOUT_MS: u64 = 1_000;
const MAX_QUOTE_WAIT_MS: u64 = 400;

struct Order {
    time_ms: u64,
    client: usize,
    /// The first one wins.
    dealers: Vec<usize>,
    /// What the client and what the dealer delivers.
    assets: [usize; 2],
    amount: u64,
}

enum Step {
    RequestNotes { member: usize, order: usize },
    ShareNotes { member: usize, order: usize },
    CloseAuction(usize),
    ReportLosses(usize),
    ExecuteTrade(usize),
    AddNotes { member: usize, asset: usize, amounts: Vec<u64> },
    ExecuteSplit { member: usize, asset: AssetId, inputs: Vec<GroupId>, amounts: Vec<u64> },
}

#[derive(Default)]
struct Model {
    now_ms: u64,
    steps: BTreeMap<(u64, u64), Step>,
    next_id: u64,
    allocators: Vec<Allocator<usize>>,
    notes: HashMap<GroupId, u64>,
    /// By member and order.
    inputs: HashMap<(usize, usize), Vec<GroupId>>,
    /// The time from each order to its trade, less the time that it takes without waiting for notes.
    delays_ms: Vec<u64>,
    /// The orders whose winning quote the ledger has refused, each with its refused attempts that await a loss report.
    retry_counts: HashMap<usize, usize>,
    /// The scheduled calls of allocators, by member and time.
    timers: HashSet<(usize, u64)>,
    input_count: usize,
    split_count: usize,
    split_output_count: usize,
    shared_count: usize,
    refused_count: usize,
    unfunded_count: usize,
}

fn create_asset_id(asset: usize) -> AssetId {
    AssetId((asset as u128).to_le_bytes())
}

fn create_zipf(count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).expect("the weights are positive")
}

/// `hot_share` of the orders ask the first dealer and go to it, besides those that do so by chance.
fn generate_orders(
    order_count: usize,
    duration_ms: u64,
    client_count: usize,
    min_dealer_count: usize,
    hot_share: f64,
) -> Vec<Order> {
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let [clients, dealers, bonds, pairs] =
        [client_count, DEALER_COUNT, BOND_COUNT, PAIRS.len()].map(create_zipf);
    let sizes = WeightedIndex::new(SIZES.map(|(_, weight)| weight)).expect("the weights are positive");
    let create_order = |_| {
        let (traded, cash) = if rng.random_bool(0.15) {
            PAIRS[pairs.sample(&mut rng)]
        } else {
            (CURRENCY_COUNT + bonds.sample(&mut rng), 0)
        };
        let mut named_dealers = Vec::from_iter(rng.random_bool(hot_share).then_some(0));
        let dealer_count = rng.random_range(min_dealer_count..=5);
        while named_dealers.len() < dealer_count {
            let dealer = dealers.sample(&mut rng);
            named_dealers.extend((!named_dealers.contains(&dealer)).then_some(dealer));
        }
        let size = SIZES[sizes.sample(&mut rng)].0 * 100_000;
        Order {
            time_ms: rng.random_range(0..duration_ms),
            client: DEALER_COUNT + clients.sample(&mut rng),
            dealers: named_dealers,
            assets: if rng.random() { [cash, traded] } else { [traded, cash] },
            amount: rng.random_range(size / 2..=size),
        }
    };
    (0..order_count).map(create_order).collect()
}

impl Model {
    fn schedule_step(&mut self, delay_ms: u64, step: Step) {
        self.next_id += 1;
        self.steps.insert((self.now_ms + delay_ms, self.next_id), step);
    }

    fn add_notes(&mut self, member: usize, asset: AssetId, amounts: &[u64]) {
        for &amount in amounts {
            self.next_id += 1;
            let group = self.next_id.into();
            self.notes.insert(group, amount);
            self.allocators[member].apply_change(NoteChange::Added { asset, group, amount });
        }
    }

    /// Spends `inputs`, and returns their total.
    fn spend_notes(&mut self, member: usize, asset: AssetId, inputs: &[GroupId]) -> u64 {
        inputs
            .iter()
            .for_each(|&group| self.allocators[member].apply_change(NoteChange::Removed { asset, group }));
        inputs.iter().filter_map(|group| self.notes.remove(group)).sum()
    }

    fn are_unspent(&self, inputs: &[GroupId]) -> bool {
        inputs.iter().all(|group| self.notes.contains_key(group))
    }

    fn handle_grant(&mut self, orders: &[Order], member: usize, index: usize, inputs: Vec<GroupId>) {
        let order = &orders[index];
        self.inputs.insert((member, index), inputs);
        if member == order.client {
            for (&member, think_ms) in order.dealers.iter().zip((0..=MAX_THINK_MS).rev().step_by(10)) {
                self.schedule_step(think_ms, Step::RequestNotes { member, order: index });
                self.schedule_step(MAX_QUOTE_WAIT_MS, Step::ShareNotes { member, order: index });
            }
        } else if order.dealers.iter().all(|dealer| self.inputs.contains_key(&(*dealer, index))) {
            self.schedule_step(DECISION_MS, Step::CloseAuction(index));
        }
    }

    fn execute_trade(&mut self, order: &Order, index: usize) {
        let parties = [order.client, order.dealers[0]];
        let inputs = parties.map(|member| self.inputs.remove(&(member, index)).unwrap_or_default());
        parties.iter().for_each(|member| self.allocators[*member].release(index));
        if !inputs.iter().all(|inputs| self.are_unspent(inputs)) {
            self.refused_count += 1;
            *self.retry_counts.entry(index).or_default() += 1;
            return self.schedule_step(0, Step::RequestNotes { member: order.client, order: index });
        }
        self.delays_ms.push(self.now_ms - order.time_ms - MAX_THINK_MS - DECISION_MS - LEDGER_MS);
        for side in 0..2 {
            let asset = create_asset_id(order.assets[side]);
            let change = self.spend_notes(parties[side], asset, &inputs[side]) - order.amount;
            self.add_notes(parties[side], asset, &[change]);
            self.input_count += inputs[side].len();
            let (member, asset) = (parties[1 - side], order.assets[side]);
            self.schedule_step(WINDOW_MS, Step::AddNotes { member, asset, amounts: vec![order.amount] });
        }
    }

    /// Returns the members whose allocators may have changed.
    fn run_step(&mut self, orders: &[Order], step: Step) -> Vec<usize> {
        match step {
            Step::RequestNotes { member, order } => {
                let asset = create_asset_id(orders[order].assets[usize::from(member < DEALER_COUNT)]);
                let needs = [Need::new(asset, orders[order].amount)];
                let (allocator, now_ms) = (&mut self.allocators[member], self.now_ms);
                let lease = (member < DEALER_COUNT)
                    .then(|| allocator.lease_notes(now_ms, &[asset], QUOTE_TIMEOUT_MS, order as u64));
                let has_collided =
                    member == orders[order].dealers[0] && self.retry_counts.contains_key(&order);
                let result = match lease {
                    None => allocator.request(now_ms, order, &needs),
                    Some(lease) => allocator.request_on_lease(order, &needs, lease),
                };
                if has_collided {
                    allocator.request_exclusive_notes(order);
                }
                self.unfunded_count += usize::from(result.is_err());
                vec![member]
            }
            Step::ShareNotes { member, order } => {
                if self.allocators[member].is_waiting(order) {
                    self.shared_count += 1;
                    match self.allocators[member].share_notes(self.now_ms, order) {
                        Ok(inputs) => self.handle_grant(orders, member, order, inputs),
                        Err(_) => self.unfunded_count += 1,
                    }
                }
                vec![member]
            }
            Step::CloseAuction(index) => {
                let dealers = &orders[index].dealers;
                self.allocators[dealers[0]].record_match(index);
                for &dealer in &dealers[1..] {
                    self.inputs.remove(&(dealer, index));
                }
                self.schedule_step(LOSS_REPORT_MS, Step::ReportLosses(index));
                self.schedule_step(LEDGER_MS, Step::ExecuteTrade(index));
                dealers.clone()
            }
            // The next attempt has taken over the reservations.
            Step::ReportLosses(index) if self.retry_counts.get(&index).is_some_and(|count| *count > 0) => {
                self.retry_counts.entry(index).and_modify(|count| *count -= 1);
                Vec::new()
            }
            Step::ReportLosses(index) => {
                let losers = &orders[index].dealers[1..];
                losers.iter().for_each(|dealer| self.allocators[*dealer].release(index));
                losers.to_vec()
            }
            Step::ExecuteTrade(index) => {
                self.execute_trade(&orders[index], index);
                vec![orders[index].client, orders[index].dealers[0]]
            }
            Step::AddNotes { member, asset, amounts } => {
                self.add_notes(member, create_asset_id(asset), &amounts);
                vec![member]
            }
            Step::ExecuteSplit { member, asset, inputs, amounts } => {
                if self.are_unspent(&inputs) {
                    self.spend_notes(member, asset, &inputs);
                    self.add_notes(member, asset, &amounts);
                }
                self.allocators[member].finish_split(asset);
                vec![member]
            }
        }
    }

    fn advance_allocator(&mut self, orders: &[Order], member: usize) {
        for allocation in self.allocators[member].advance(self.now_ms) {
            match allocation {
                Allocation::Granted { holder, inputs } => self.handle_grant(orders, member, holder, inputs),
                Allocation::Insufficient { .. } => self.unfunded_count += 1,
                Allocation::Split { asset, inputs, amounts } => {
                    self.split_count += 1;
                    self.split_output_count += amounts.len();
                    self.schedule_step(SPLIT_MS, Step::ExecuteSplit { member, asset, inputs, amounts });
                }
            }
        }
        if let Some(due_ms) = self.allocators[member].get_next_deadline_ms()
            && self.timers.insert((member, due_ms))
        {
            self.schedule_step(
                due_ms - self.now_ms,
                Step::AddNotes { member, asset: 0, amounts: Vec::new() },
            );
        }
    }
}

/// Members from `first_unsplit_member` on get each holding as one note. A dealer holds `dealer_percent` of its
/// obligations.
fn run_scenario(name: &str, orders: &[Order], first_unsplit_member: usize, dealer_percent: u64) {
    let mut model = Model::default();
    model.allocators.resize_with(DEALER_COUNT + CLIENT_COUNT, Allocator::default);
    let mut obligations = BTreeMap::<_, u64>::new();
    for (index, order) in orders.iter().enumerate() {
        let dealer_holdings = order.dealers.iter().map(|dealer| (*dealer, order.assets[1]));
        for holding in dealer_holdings.chain([(order.client, order.assets[0])]) {
            *obligations.entry(holding).or_default() += order.amount;
        }
        model.schedule_step(order.time_ms, Step::RequestNotes { member: order.client, order: index });
    }
    let [currency, bond] =
        ["USD", "US91282CLF67"].map(|name| name.parse::<Asset>().expect("the name is valid"));
    for (&(member, asset), obligation) in &obligations {
        let (role, percent) = if member < DEALER_COUNT {
            (MemberRole::Dealer, dealer_percent)
        } else {
            (MemberRole::Client, 105)
        };
        let (kind, holding) =
            (if asset < CURRENCY_COUNT { &currency } else { &bond }, obligation.div_ceil(100) * percent);
        let amounts =
            if member < first_unsplit_member { split_deposit(role, kind, holding) } else { vec![holding] };
        model.add_notes(member, create_asset_id(asset), &amounts);
    }
    let opening_note_count = model.notes.len();
    while let Some(((time_ms, _), step)) = model.steps.pop_first() {
        model.now_ms = time_ms;
        model.run_step(orders, step).into_iter().for_each(|member| model.advance_allocator(orders, member));
    }
    model.delays_ms.sort_unstable();
    let trade_count = model.delays_ms.len();
    let [p99, p999, max] = [990, 999, 1000].map(|rank| model.delays_ms[(trade_count - 1) * rank / 1000]);
    println!(
        "| {name} | {} | {p99} / {p999} / {max} | {:.2} | {} / {} | {} / {} / {} | {:.2} / {:.2} |",
        orders.len(),
        model.input_count as f64 / trade_count as f64,
        model.split_count,
        model.split_output_count,
        model.shared_count,
        model.refused_count,
        model.unfunded_count,
        opening_note_count as f64 / obligations.len() as f64,
        model.notes.len() as f64 / obligations.len() as f64,
    );
}

fn main() {
    println!(
        "| scenario | orders | wait ms p99 / p99.9 / max | inputs a trade | splits / outputs \
         | shared / refused / unfunded | notes a holding, start / end |"
    );
    let create_flow = |rate: usize, seconds: usize, min_dealer_count, hot_share| {
        generate_orders(rate * seconds, 1_000 * seconds as u64, CLIENT_COUNT, min_dealer_count, hot_share)
    };
    // The hot dealer is asked only when it wins, so its obligations are what it delivers.
    let create_hot_flow = || {
        create_flow(2_500, 60, 1, 0.55).into_iter().map(|mut order| {
            let winner = order.dealers[0];
            order.dealers.retain(|dealer| *dealer != 0 || winner == 0);
            order
        })
    };
    let sales = create_hot_flow().map(|order| Order { assets: [0, CURRENCY_COUNT], ..order });
    let flows = [
        ("2,500/s, 60 s", create_flow(2_500, 60, 1, 0.0)),
        ("10,000/s, 20 s, 3 to 5 quotes", create_flow(10_000, 20, 3, 0.0)),
        ("2,500/s, 60 s, one dealer wins 65%", create_hot_flow().collect()),
        ("the same, and dealers only sell one bond", sales.collect()),
    ];
    std::thread::scope(|scope| {
        for (name, orders) in &flows {
            scope.spawn(|| run_scenario(name, orders, usize::MAX, 105));
        }
    });
    for (dealer_percent, duration_ms) in
        [105, 2_000].into_iter().flat_map(|percent| [1, 100, 1_000].map(|ms| (percent, ms)))
    {
        let name = format!("burst in {duration_ms} ms, one note, dealers hold {dealer_percent}%");
        let orders: Vec<_> = (generate_orders(200, duration_ms, 1, 1, 0.0).into_iter())
            .map(|order| Order { assets: [0, CURRENCY_COUNT], ..order })
            .collect();
        run_scenario(&name, &orders, DEALER_COUNT, dealer_percent);
    }
}
