//! The deposits, orders, quotes and payments of one seed. Every amount has at least 40 significant bits, so that
//! the privacy scanner does not find it by chance.

use std::collections::BTreeMap;

use rand::{
    RngExt,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, SliceRandom},
};
use vireo_gateway::api::{NewOrder, NewOrderLine, NewPayment, PaymentAction};
use vireo_issuer::api::Issuance;
use vireo_market::Asset;
use vireo_protocol::{Mode, Side};
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{
    Lie, Plan,
    directory::{CLIENTS, DEALERS, LYING_CLIENT, LYING_DEALER, get_member},
    plan::{FAULT_PERIOD_MS, create_rng},
};

const ASSETS: [&str; 3] = ["USD", "EUR", BOND_ID];
const MIN_QUANTITY: u64 = 1 << 42;
/// Each note covers any order, and all of a member's orders together need less than one.
const MIN_NOTE_AMOUNT: u64 = 1 << 50;
const NOTES_PER_ASSET: usize = 5;
/// About 1% of a price.
const PRICE_STEP: u64 = 10_000_000_000;
/// Orders arrive in bursts, so that they share batches and proofs.
const BURST_COUNT: usize = 4;
const ORDERS_PER_BURST: usize = 5;
/// The time after healing at which the last burst arrives.
const RECOVERY_MS: u64 = 3_000;

pub struct PlannedOrder {
    /// Counted from the end of funding.
    pub time_ms: u64,
    pub client: &'static str,
    pub order: NewOrder,
    /// Each dealer's prices, best first on every line. A named dealer without prices declines or is silent.
    pub quotes: Vec<(&'static str, Vec<u64>)>,
    /// How many of `quotes` are within the limits.
    pub eligible_count: usize,
    pub silent_dealer: Option<&'static str>,
    /// Whether no fault of the plan can keep a quote out of the auction.
    pub is_undisturbed: bool,
}

impl PlannedOrder {
    pub fn get_prices(&self, dealer: &str) -> Option<&Vec<u64>> {
        self.quotes.iter().find(|(name, _)| *name == dealer).map(|(_, prices)| prices)
    }

    /// Returns the correct dealer with the best quote within the limits.
    pub fn find_best_dealer(&self) -> Option<&'static str> {
        self.quotes[..self.eligible_count]
            .iter()
            .map(|(dealer, _)| *dealer)
            .find(|dealer| *dealer != LYING_DEALER)
    }
}

pub struct PlannedPayment {
    pub time_ms: u64,
    pub member: &'static str,
    pub payment: NewPayment,
}

pub struct Workload {
    pub opening_deposits: Vec<Issuance>,
    /// A deposit with its time after funding.
    pub late_deposit: (u64, Issuance),
    /// By order id, which is also the reference that the dealers see.
    pub orders: BTreeMap<String, PlannedOrder>,
    pub payments: Vec<PlannedPayment>,
}

fn parse_asset(asset: &str) -> Asset {
    asset.parse().expect("the asset is valid")
}

fn create_deposit(rng: &mut ChaCha8Rng, member: &str, notes_per_asset: usize) -> Issuance {
    let assets =
        ASSETS.into_iter().flat_map(|asset| std::iter::repeat_n(parse_asset(asset), notes_per_asset));
    let notes = assets.map(|asset| (asset, rng.random_range(MIN_NOTE_AMOUNT..2 * MIN_NOTE_AMOUNT))).collect();
    Issuance::Deposit { member: get_member(member).id.clone(), notes }
}

fn create_order(
    rng: &mut ChaCha8Rng,
    order_id: &str,
    client: &'static str,
    has_lying_dealer: bool,
) -> PlannedOrder {
    let mut dealers = DEALERS.to_vec();
    dealers.shuffle(rng);
    if has_lying_dealer {
        dealers.insert(0, LYING_DEALER);
    }
    let quote_count = dealers.len() - usize::from(rng.random_bool(0.2));
    let eligible_count = match rng.random_range(0..12) {
        0 => 0,
        1..4 => rng.random_range(1..=quote_count),
        _ => quote_count,
    };
    let mut quotes: Vec<_> = dealers[..quote_count].iter().map(|dealer| (*dealer, Vec::new())).collect();
    let mut lines = Vec::new();
    let line_count = 1 + usize::from(rng.random_bool(0.2));
    for &instrument in [BOND_ID, FX_ID].sample(rng, line_count) {
        let side = if rng.random() { Side::Buy } else { Side::Sell };
        let mid_price = rng.random_range(95 * PRICE_STEP..110 * PRICE_STEP);
        let add_margin = |margin| if side == Side::Buy { mid_price + margin } else { mid_price - margin };
        for (rank, (_, prices)) in (0..).zip(&mut quotes) {
            prices.push(add_margin(rank * PRICE_STEP + rng.random_range(1..PRICE_STEP)));
        }
        lines.push(NewOrderLine {
            instrument: instrument.parse().expect("the id is valid"),
            side,
            quantity: rng.random_range(MIN_QUANTITY..2 * MIN_QUANTITY),
            limit_price: (eligible_count < quote_count || rng.random())
                .then(|| add_margin(eligible_count as u64 * PRICE_STEP)),
        });
    }
    let order = NewOrder {
        order_id: order_id.to_owned(),
        reference: order_id.to_owned(),
        lines,
        dealers: dealers.iter().map(|dealer| get_member(dealer).id.clone()).collect(),
        mode: if rng.random_bool(0.6) { Mode::Optimistic } else { Mode::Proven },
        path_count: 1 + u8::from(rng.random_bool(0.2)),
        settlement_date: None,
        lifetime_ms: None,
        received_unix_ms: None,
        currency_values: Vec::new(),
    };
    let silent_dealer = dealers.get(quote_count).copied().filter(|_| rng.random_bool(0.3));
    PlannedOrder { time_ms: 0, client, order, quotes, eligible_count, silent_dealer, is_undisturbed: false }
}

impl Workload {
    pub fn generate(seed: u64, plan: &Plan) -> Self {
        let rng = &mut create_rng(seed, "workload");
        let has_lying_members =
            plan.lies.contains(&Lie::DoubleSpend) || plan.lies.contains(&Lie::NonexistentNote);
        let members = [&CLIENTS[..], &DEALERS].concat();
        let mut opening_deposits: Vec<_> =
            members.iter().map(|member| create_deposit(rng, member, NOTES_PER_ASSET)).collect();
        let mut orders = BTreeMap::new();
        let lying_burst_index = rng.random_range(0..BURST_COUNT);
        for burst_index in 0..=BURST_COUNT {
            let is_healed = burst_index == BURST_COUNT;
            let time_ms = if is_healed {
                plan.get_healing_time_ms() + RECOVERY_MS
            } else {
                rng.random_range(0..FAULT_PERIOD_MS)
            };
            let has_lies = has_lying_members && burst_index == lying_burst_index;
            for index in 0..ORDERS_PER_BURST + if has_lies { 3 } else { 0 } {
                let order_id = format!("order-{burst_index}-{index}");
                let client =
                    if index < ORDERS_PER_BURST { CLIENTS[rng.random_range(0..2)] } else { LYING_CLIENT };
                let mut planned = create_order(rng, &order_id, client, has_lies && index < 2);
                (planned.time_ms, planned.is_undisturbed) = (time_ms, is_healed || !plan.can_lose_quotes);
                if is_healed {
                    // A claim would prolong the run by a challenge window.
                    planned.order.mode = Mode::Proven;
                }
                orders.insert(order_id, planned);
            }
        }
        if has_lying_members {
            opening_deposits
                .extend([LYING_CLIENT, LYING_DEALER].map(|member| create_deposit(rng, member, 1)));
        }
        let create_payment = |index| {
            let [member, payee] = members.sample_array(rng).expect("there are two members");
            let amount = rng.random_range(MIN_QUANTITY..2 * MIN_QUANTITY);
            let action = match index {
                0 => PaymentAction::Transfer { payee: get_member(payee).id.clone(), amount },
                1 => PaymentAction::Withdraw { amount },
                _ => PaymentAction::Split { amounts: vec![amount] },
            };
            let asset = parse_asset(ASSETS[rng.random_range(0..ASSETS.len())]);
            let payment = NewPayment {
                payment_id: format!("payment-{index}"),
                asset,
                action,
                reference: String::new(),
            };
            PlannedPayment { time_ms: rng.random_range(0..FAULT_PERIOD_MS), member, payment }
        };
        let payments = (0..3).map(create_payment).collect();
        let late_deposit = (rng.random_range(0..FAULT_PERIOD_MS), create_deposit(rng, CLIENTS[0], 1));
        Self { opening_deposits, late_deposit, orders, payments }
    }
}
