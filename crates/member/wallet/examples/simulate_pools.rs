//! Drives the allocators of 3,000 clients and 40 dealers with skewed orders on a model of the network's timing.
//!
//! Unless stated, a holding is 1.05 times its owner's obligations. It prints how long requests wait for notes, and how many
//! inputs, splits and CPU that takes.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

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
/// From an award's funding until both parties have its certificate.
const DECISION_MS: u64 = 130;
/// From a certificate, or from the proof of a split, until the gateway has the receipt.
const LEDGER_MS: u64 = 250;
/// The number of a split's outputs that one thread proves in a second.
const PROVED_OUTPUTS_PER_SECOND: u64 = 30_000;
const WINDOW_MS: u64 = 20_000;

struct Order {
    time_ms: u64,
    client: usize,
    /// Best first.
    dealers: Vec<usize>,
    /// What the client and what the dealer delivers.
    assets: [usize; 2],
    amount: u64,
}

enum Step {
    SubmitOrder(usize),
    /// Awards the best quote from `rank` on.
    AwardQuote {
        order: usize,
        rank: usize,
    },
    CertifyTrade {
        order: usize,
        dealer: usize,
    },
    ExecuteTrade {
        order: usize,
        dealer: usize,
    },
    AddProceeds {
        member: usize,
        asset: AssetId,
        amount: u64,
    },
    ExecuteSplit {
        member: usize,
        asset: AssetId,
        inputs: Vec<GroupId>,
        amounts: Vec<u64>,
    },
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
    input_count: usize,
    split_count: usize,
    split_output_count: usize,
    shortfall_count: usize,
    unfunded_count: usize,
    /// The time in the allocator of the first dealer, which is the busiest.
    allocator_time: Duration,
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

    fn call_allocator<T>(&mut self, member: usize, call: impl FnOnce(&mut Allocator<usize>) -> T) -> T {
        let start = (member == 0).then(Instant::now);
        let result = call(&mut self.allocators[member]);
        self.allocator_time += start.map_or(Duration::ZERO, |start| start.elapsed());
        result
    }

    fn replace_notes(&mut self, member: usize, asset: AssetId, inputs: &[GroupId], amounts: &[u64]) {
        let mut changes: Vec<_> = inputs.iter().map(|&group| NoteChange::Removed { asset, group }).collect();
        inputs.iter().for_each(|group| _ = self.notes.remove(group).expect("a note is spent only once"));
        for &amount in amounts {
            self.next_id += 1;
            let group = self.next_id.into();
            self.notes.insert(group, amount);
            changes.push(NoteChange::Added { asset, group, amount });
        }
        self.call_allocator(member, |allocator| allocator.apply_changes(changes));
    }

    /// Returns whether the request has started.
    fn request_notes(&mut self, orders: &[Order], member: usize, index: usize) -> bool {
        let asset = create_asset_id(orders[index].assets[usize::from(member < DEALER_COUNT)]);
        let needs = [Need::new(asset, orders[index].amount)];
        self.call_allocator(member, |allocator| allocator.request(index, &needs)).is_ok()
    }

    fn execute_trade(&mut self, order: &Order, index: usize, parties: [usize; 2]) {
        self.delays_ms.push(self.now_ms - order.time_ms - MAX_THINK_MS - DECISION_MS - LEDGER_MS);
        for side in 0..2 {
            let (asset, amount) = (create_asset_id(order.assets[side]), order.amount);
            let inputs = self.inputs.remove(&(parties[side], index)).expect("both parties have notes");
            let input_total: u64 = inputs.iter().map(|group| self.notes[group]).sum();
            self.replace_notes(parties[side], asset, &inputs, &[input_total - amount]);
            self.input_count += inputs.len();
            self.schedule_step(WINDOW_MS, Step::AddProceeds { member: parties[1 - side], asset, amount });
        }
    }

    /// Returns the members whose allocators may have changed.
    fn run_step(&mut self, orders: &[Order], step: Step) -> Vec<usize> {
        match step {
            Step::SubmitOrder(order) => {
                self.unfunded_count += usize::from(!self.request_notes(orders, orders[order].client, order));
                vec![orders[order].client]
            }
            Step::AwardQuote { order, rank } => {
                let Order { client, dealers, .. } = &orders[order];
                let winner =
                    dealers[rank..].iter().find(|dealer| self.request_notes(orders, **dealer, order));
                if winner.is_none() {
                    self.unfunded_count += 1;
                    self.allocators[*client].release(order);
                }
                vec![*winner.unwrap_or(client)]
            }
            Step::CertifyTrade { order, dealer } => {
                self.schedule_step(LEDGER_MS, Step::ExecuteTrade { order, dealer });
                self.call_allocator(dealer, |allocator| allocator.record_certificate(order));
                vec![dealer]
            }
            Step::ExecuteTrade { order, dealer } => {
                let parties = [orders[order].client, dealer];
                self.execute_trade(&orders[order], order, parties);
                parties.into()
            }
            Step::AddProceeds { member, asset, amount } => {
                self.replace_notes(member, asset, &[], &[amount]);
                vec![member]
            }
            Step::ExecuteSplit { member, asset, inputs, amounts } => {
                self.replace_notes(member, asset, &inputs, &amounts);
                vec![member]
            }
        }
    }

    fn advance_allocator(&mut self, orders: &[Order], member: usize) {
        let is_dealer = member < DEALER_COUNT;
        for allocation in self.call_allocator(member, Allocator::advance) {
            match allocation {
                Allocation::Granted { holder: order, inputs } => {
                    self.inputs.insert((member, order), inputs);
                    if is_dealer {
                        self.schedule_step(DECISION_MS, Step::CertifyTrade { order, dealer: member });
                    } else {
                        self.schedule_step(MAX_THINK_MS, Step::AwardQuote { order, rank: 0 });
                    }
                }
                Allocation::Insufficient { holder: order } if is_dealer => {
                    self.shortfall_count += 1;
                    let rank =
                        orders[order].dealers.iter().take_while(|dealer| **dealer != member).count() + 1;
                    self.schedule_step(0, Step::AwardQuote { order, rank });
                }
                Allocation::Insufficient { .. } => self.unfunded_count += 1,
                Allocation::Split { asset, inputs, amounts, .. } => {
                    self.split_count += 1;
                    self.split_output_count += amounts.len();
                    let delay_ms = LEDGER_MS + 1_000 * amounts.len() as u64 / PROVED_OUTPUTS_PER_SECOND;
                    self.schedule_step(delay_ms, Step::ExecuteSplit { member, asset, inputs, amounts });
                }
            }
        }
    }
}

/// Members from `first_unsplit_member` on get each holding as one note. The first dealer holds `dealer_percent` of its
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
        model.schedule_step(order.time_ms, Step::SubmitOrder(index));
    }
    let [currency, bond] =
        ["USD", "US91282CLF67"].map(|name| name.parse::<Asset>().expect("the name is valid"));
    for (&(member, asset), obligation) in &obligations {
        let role = if member < DEALER_COUNT { MemberRole::Dealer } else { MemberRole::Client };
        let percent = if member == 0 { dealer_percent } else { 105 };
        let (kind, holding) =
            (if asset < CURRENCY_COUNT { &currency } else { &bond }, obligation.div_ceil(100) * percent);
        let amounts =
            if member < first_unsplit_member { split_deposit(role, kind, holding) } else { vec![holding] };
        model.replace_notes(member, create_asset_id(asset), &[], &amounts);
    }
    let opening_note_count = model.notes.len();
    model.allocator_time = Duration::ZERO;
    while let Some(((time_ms, _), step)) = model.steps.pop_first() {
        model.now_ms = time_ms;
        model.run_step(orders, step).into_iter().for_each(|member| model.advance_allocator(orders, member));
    }
    model.delays_ms.sort_unstable();
    let trade_count = model.delays_ms.len();
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|rank| model.delays_ms[(trade_count - 1) * rank / 1000]);
    println!(
        "| {name} | {} | {p50} / {p99} / {p999} / {max} | {:.2} | {} / {} | {} / {} | {:.2} / {:.2} | {:.2} |",
        orders.len(),
        model.input_count as f64 / trade_count as f64,
        model.split_count,
        model.split_output_count,
        model.shortfall_count,
        model.unfunded_count,
        opening_note_count as f64 / obligations.len() as f64,
        model.notes.len() as f64 / obligations.len() as f64,
        model.allocator_time.as_secs_f64() * 1e6 / orders.len() as f64,
    );
}

fn main() {
    println!(
        "| scenario | orders | wait ms p50 / p99 / p99.9 / max | inputs a trade | splits / outputs \
         | shortfalls / unfunded | notes a holding, start / end | first dealer's µs an order |"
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
        ("2,500/s, 60 s", create_flow(2_500, 60, 1, 0.0), 105),
        ("10,000/s, 20 s, 3 to 5 quotes", create_flow(10_000, 20, 3, 0.0), 105),
        ("2,500/s, 60 s, one dealer wins 65%", create_hot_flow().collect(), 105),
        ("the same, and dealers only sell one bond", sales.collect(), 105),
        ("2,500/s, 60 s, the best dealer on 80% sells out", create_flow(2_500, 60, 3, 0.8), 7),
    ];
    for (name, orders, dealer_percent) in &flows {
        run_scenario(name, orders, usize::MAX, *dealer_percent);
    }
    for (order_count, duration_ms) in [(200, 1), (200, 100), (200, 1_000), (1_000, 200)] {
        let name = format!("{order_count} orders in {duration_ms} ms from one note");
        let orders: Vec<_> = (generate_orders(order_count, duration_ms, 1, 1, 0.0).into_iter())
            .map(|order| Order { assets: [0, CURRENCY_COUNT], ..order })
            .collect();
        run_scenario(&name, &orders, DEALER_COUNT, 105);
    }
    for (name, assets) in [("buys", [0, CURRENCY_COUNT]), ("sales", [CURRENCY_COUNT, 0])] {
        let orders = generate_orders(600, 200, 1, 3, 0.0).into_iter().map(|order| Order { assets, ..order });
        run_scenario(
            &format!("600 {name} in 200 ms from one deposit"),
            &Vec::from_iter(orders),
            usize::MAX,
            105,
        );
    }
}
