//! Drives every member's allocator with the orders of workload directories, on a model of the network's timing.
//!
//! It prints how long orders wait for notes, how many miss their best quote, and how many inputs, splits and CPU that
//! takes. It ignores limits and accrued interest, and has no CPU limit.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::Path,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_market::MemberRole;
use vireo_protocol::AssetId;
use vireo_wallet::{Allocation, Allocator, GroupId, Need, NoteChange, split_deposit};

/// The mean durations of an order's stages. Each varies by up to a third.
#[derive(Clone, Copy)]
struct Timing {
    /// From the client's notes to the dealers' quotes.
    request_ms: u64,
    /// From the quotes, or from a shortfall, to the next award.
    award_ms: u64,
    /// From the dealer's notes to the certificate.
    certificate_ms: u64,
    /// From a certificate, or from the proof of a split, until the gateway has the receipt.
    ledger_ms: u64,
}

const TIMINGS: [(&str, Timing); 3] = [
    ("one site", Timing { request_ms: 55, award_ms: 45, certificate_ms: 60, ledger_ms: 130 }),
    ("four sites", Timing { request_ms: 100, award_ms: 90, certificate_ms: 130, ledger_ms: 260 }),
    ("overload", Timing { request_ms: 200, award_ms: 200, certificate_ms: 500, ledger_ms: 900 }),
];
const BLOCK_INTERVAL_MS: u64 = 30;
/// The time between two reports of certified trades to a dealer that sells out.
const WIN_INTERVAL_MS: u64 = 25;
const NO_TRADE_DELAY_MS: u64 = 600;
const WINDOW_MS: u64 = 20_000;
const LATENCY_OBJECTIVE_MS: u64 = 1_000;
/// The number of a split's outputs that one thread proves in a second.
const PROVED_OUTPUTS_PER_SECOND: u64 = 30_000;

type Legs = Vec<(AssetId, u64)>;

struct Quote {
    dealer: usize,
    /// What the client and what the dealer delivers.
    legs: [Legs; 2],
    /// The client's cash, less the dealer's.
    cost: f64,
}

#[derive(Default)]
struct Order {
    time_ms: u64,
    client: usize,
    is_claim: bool,
    /// Best first.
    quotes: Vec<Quote>,
}

struct Workload {
    roles: Vec<MemberRole>,
    /// Each member's opening notes of each asset.
    deposits: Vec<(usize, AssetId, Vec<u64>)>,
    orders: Vec<Order>,
}

fn read_rows(directory: &Path, name: &str) -> Vec<HashMap<String, String>> {
    let text = std::fs::read_to_string(directory.join(name)).expect("the workload has the file");
    let mut lines = text.lines().map(|line| line.split(',').map(str::to_owned));
    let header = lines.next().expect("the file has a header");
    lines.map(|values| header.clone().zip(values).collect()).collect()
}

fn parse_number(text: &str) -> f64 {
    text.parse().expect("the field is a number")
}

fn create_asset_id(name: &str) -> AssetId {
    AssetId(std::array::from_fn(|index| name.as_bytes().get(index).copied().unwrap_or(0)))
}

fn add_leg(legs: &mut Legs, asset: &str, major_amount: f64) {
    let (asset, amount) = (create_asset_id(asset), (major_amount * 100.0) as u64);
    match legs.iter_mut().find(|leg| leg.0 == asset) {
        Some(leg) => leg.1 += amount,
        None => legs.push((asset, amount)),
    }
}

fn read_workload(directory: &Path) -> Workload {
    let [members, instruments, holdings, lines, quotes] =
        ["members.csv", "instruments.csv", "holdings.csv", "orders.csv", "quotes.csv"]
            .map(|name| read_rows(directory, name));
    let indexes: HashMap<_, _> = members.iter().map(|row| &row["member_id"]).zip(0..).collect();
    let roles = Vec::from_iter(
        members
            .iter()
            .map(|row| if row["role"] == "dealer" { MemberRole::Dealer } else { MemberRole::Client }),
    );
    let create_deposit = |row: &HashMap<String, String>| {
        let (member, asset) = (indexes[&row["member_id"]], row["asset"].parse().expect("the asset is valid"));
        let amounts = split_deposit(roles[member], &asset, (parse_number(&row["amount"]) * 100.0) as u64);
        (member, create_asset_id(&row["asset"]), amounts)
    };
    let instruments: HashMap<_, _> = instruments.iter().map(|row| (&row["instrument_id"], row)).collect();
    let lines: HashMap<_, _> = lines.iter().map(|row| ((&row["order_id"], &row["line"]), row)).collect();
    let mut orders = BTreeMap::<_, Order>::new();
    for row in &quotes {
        let (line, dealer) = (lines[&(&row["order_id"], &row["line"])], indexes[&row["dealer_id"]]);
        let order = orders.entry(&row["order_id"]).or_default();
        (order.time_ms, order.client) = (parse_number(&line["time_ms"]) as u64, indexes[&line["client_id"]]);
        order.is_claim = line["mode"] == "optimistic";
        if order.quotes.iter().all(|quote| quote.dealer != dealer) {
            order.quotes.push(Quote { dealer, legs: Default::default(), cost: 0.0 });
        }
        let quote = order.quotes.iter_mut().find(|quote| quote.dealer == dealer).expect("it was just added");
        let (instrument, quantity) = (instruments[&line["instrument_id"]], parse_number(&line["quantity"]));
        let (traded_asset, unit) = match instrument["kind"].as_str() {
            "bond" => (&line["instrument_id"], 100.0),
            _ => (&instrument["base_currency"], 1.0),
        };
        let (cash, is_buy) = (quantity * parse_number(&row["price"]) / unit, line["side"] == "buy");
        add_leg(&mut quote.legs[usize::from(is_buy)], traded_asset, quantity);
        add_leg(&mut quote.legs[usize::from(!is_buy)], &instrument["currency"], cash);
        quote.cost += if is_buy { cash } else { -cash };
    }
    orders
        .values_mut()
        .for_each(|order| order.quotes.sort_by(|left, right| left.cost.total_cmp(&right.cost)));
    let mut orders = Vec::from_iter(orders.into_values());
    orders.sort_by_key(|order| order.time_ms);
    Workload { deposits: holdings.iter().map(create_deposit).collect(), roles, orders }
}

/// Counts the orders that miss their best quote if each trades at its own time, and has its proceeds 1.1 s later.
fn count_reference_misses(workload: &Workload) -> usize {
    let mut balances: HashMap<_, u64> = workload
        .deposits
        .iter()
        .map(|(member, asset, amounts)| ((*member, *asset), amounts.iter().sum()))
        .collect();
    let (mut credits, mut miss_count) = (BTreeMap::<u64, Vec<_>>::new(), 0);
    for order in &workload.orders {
        while let Some(entry) = credits.first_entry().filter(|entry| *entry.key() <= order.time_ms) {
            entry.remove().into_iter().for_each(|(key, amount)| *balances.entry(key).or_default() += amount);
        }
        let list_debits = |quote: &Quote| {
            let sides = [(order.client, quote.dealer), (quote.dealer, order.client)].into_iter();
            let debits =
                sides.zip(&quote.legs).flat_map(|(pair, legs)| legs.iter().map(move |leg| (pair, *leg)));
            Vec::from_iter(debits)
        };
        let rank = order.quotes.iter().position(|quote| {
            (list_debits(quote).into_iter())
                .all(|((payer, _), (asset, amount))| balances.get(&(payer, asset)) >= Some(&amount))
        });
        miss_count += usize::from(rank != Some(0));
        for ((payer, payee), (asset, amount)) in
            rank.into_iter().flat_map(|rank| list_debits(&order.quotes[rank]))
        {
            *balances.entry((payer, asset)).or_default() -= amount;
            let credit_ms = order.time_ms + 1_100 + if order.is_claim { WINDOW_MS } else { 0 };
            credits.entry(credit_ms).or_default().push(((payee, asset), amount));
        }
    }
    miss_count
}

enum Step {
    SubmitOrder(usize),
    AnswerRequests(usize),
    AwardQuote(usize),
    CertifyTrade(usize),
    ReportWin { dealer: usize, index: usize },
    ExecuteTrade(usize),
    FailOrder(usize),
    AddProceeds { member: usize, asset: AssetId, amount: u64 },
    ExecuteSplit { member: usize, asset: AssetId, inputs: Vec<GroupId>, amounts: Vec<u64> },
}

#[derive(Clone, Default)]
struct Progress {
    /// The ranks of the quotes that may still win, best last.
    ranks: Vec<usize>,
    /// The client's and the dealer's.
    inputs: [Vec<GroupId>; 2],
    requested_ms: u64,
    /// The time for which the client, and the awarded dealers, have waited for the allocator's answers.
    waits_ms: [u64; 2],
}

struct Model<'a> {
    workload: &'a Workload,
    timing: Timing,
    rng: ChaCha12Rng,
    now_ms: u64,
    steps: BTreeMap<(u64, u64), Step>,
    next_id: u64,
    allocators: Vec<Allocator<usize>>,
    /// The members whose allocators have changed.
    due_members: Vec<usize>,
    notes: HashMap<GroupId, (AssetId, u64)>,
    progress: Vec<Progress>,
    /// The pairs of a client and a dealer that have traded.
    trusted_pairs: HashSet<[usize; 2]>,
    report: Report,
}

#[derive(Default)]
struct Report {
    /// For each trade: its latency, the client's wait and the dealers' wait.
    durations_ms: [Vec<u64>; 3],
    best_count: usize,
    input_count: usize,
    split_count: usize,
    split_output_count: usize,
    /// By member.
    allocator_times: HashMap<usize, Duration>,
}

impl<'a> Model<'a> {
    fn schedule_step(&mut self, time_ms: u64, step: Step) {
        self.next_id += 1;
        self.steps.insert((time_ms, self.next_id), step);
    }

    fn draw_time_ms(&mut self, mean_ms: u64) -> u64 {
        self.now_ms + self.rng.random_range(2 * mean_ms / 3..=4 * mean_ms / 3)
    }

    fn draw_block_time_ms(&mut self, mean_ms: u64) -> u64 {
        self.draw_time_ms(mean_ms - BLOCK_INTERVAL_MS / 2).next_multiple_of(BLOCK_INTERVAL_MS)
    }

    fn call_allocator<T>(&mut self, member: usize, call: impl FnOnce(&mut Allocator<usize>) -> T) -> T {
        let start = Instant::now();
        let result = call(&mut self.allocators[member]);
        *self.report.allocator_times.entry(member).or_default() += start.elapsed();
        self.due_members.push(member);
        result
    }

    fn replace_notes(
        &mut self,
        member: usize,
        inputs: &[GroupId],
        outputs: impl Iterator<Item = (AssetId, u64)>,
    ) {
        let mut changes = Vec::from_iter(inputs.iter().map(|&group| {
            let (asset, _) = self.notes.remove(&group).expect("a note is spent only once");
            NoteChange::Removed { asset, group }
        }));
        for (asset, amount) in outputs {
            self.next_id += 1;
            self.notes.insert(self.next_id.into(), (asset, amount));
            changes.push(NoteChange::Added { asset, group: self.next_id.into(), amount });
        }
        self.call_allocator(member, |allocator| allocator.apply_changes(changes));
    }

    fn get_awarded_quote(&self, index: usize) -> Option<&'a Quote> {
        self.progress[index].ranks.last().map(|rank| &self.workload.orders[index].quotes[*rank])
    }

    fn request_notes(&mut self, member: usize, index: usize, legs: &Legs) {
        let needs = Vec::from_iter(legs.iter().map(|&(asset, amount)| Need::new(asset, amount)));
        self.progress[index].requested_ms = self.now_ms;
        let is_award = member != self.workload.orders[index].client;
        let request = if is_award { Allocator::request_for_award } else { Allocator::request };
        if self.call_allocator(member, |allocator| request(allocator, index, &needs)).is_err() {
            self.handle_answer(member, index, None);
        }
    }

    /// Handles an allocator's answer, which has no `inputs` if the funds are insufficient.
    fn handle_answer(&mut self, member: usize, index: usize, inputs: Option<Vec<GroupId>>) {
        let (progress, side) =
            (&mut self.progress[index], usize::from(member != self.workload.orders[index].client));
        progress.waits_ms[side] += self.now_ms - progress.requested_ms;
        let (delay_ms, step) = match (side, inputs.map(|inputs| progress.inputs[side] = inputs)) {
            (0, None) => return,
            (0, Some(())) => (self.timing.request_ms, Step::AnswerRequests(index)),
            (_, None) => {
                progress.ranks.pop();
                (self.timing.award_ms, Step::AwardQuote(index))
            }
            (_, Some(())) => (self.timing.certificate_ms, Step::CertifyTrade(index)),
        };
        let time_ms = self.draw_time_ms(delay_ms);
        self.schedule_step(time_ms, step);
    }

    fn execute_trade(&mut self, index: usize) {
        let (order, quote) =
            (&self.workload.orders[index], self.get_awarded_quote(index).expect("it has won"));
        let (parties, progress) = ([order.client, quote.dealer], std::mem::take(&mut self.progress[index]));
        let durations_ms = [self.now_ms - order.time_ms, progress.waits_ms[0], progress.waits_ms[1]];
        self.report.durations_ms.iter_mut().zip(durations_ms).for_each(|(list, value)| list.push(value));
        self.report.best_count += usize::from(progress.ranks.last() == Some(&0));
        self.trusted_pairs.insert(parties);
        for (side, inputs) in progress.inputs.iter().enumerate() {
            let changes = Vec::from_iter(quote.legs[side].iter().map(|&(asset, amount)| {
                let notes = inputs.iter().map(|group| self.notes[group]).filter(|note| note.0 == asset);
                (asset, notes.map(|note| note.1).sum::<u64>() - amount)
            }));
            self.replace_notes(parties[side], inputs, changes.into_iter());
            self.report.input_count += inputs.len();
            for &(asset, amount) in &quote.legs[side] {
                let time_ms = self.now_ms + if order.is_claim { WINDOW_MS } else { 0 };
                self.schedule_step(time_ms, Step::AddProceeds { member: parties[1 - side], asset, amount });
            }
        }
    }

    fn run_step(&mut self, step: Step) {
        let orders = &self.workload.orders;
        match step {
            Step::SubmitOrder(index) => {
                // The client reserves its legs at the highest of the prices.
                let mut legs = orders[index].quotes[0].legs[0].clone();
                for quote in &orders[index].quotes {
                    legs.iter_mut().zip(&quote.legs[0]).for_each(|(leg, other)| leg.1 = leg.1.max(other.1));
                }
                self.request_notes(orders[index].client, index, &legs);
            }
            Step::AnswerRequests(index) => {
                let is_funded = |rank: &usize| {
                    let Quote { dealer, legs, .. } = &orders[index].quotes[*rank];
                    let allocator = &self.allocators[*dealer];
                    legs[1]
                        .iter()
                        .all(|(asset, amount)| allocator.get_uncertified_total(asset) >= (*amount).into())
                };
                self.progress[index].ranks =
                    (0..orders[index].quotes.len()).rev().filter(is_funded).collect();
                let time_ms = self.draw_time_ms(self.timing.award_ms);
                self.schedule_step(time_ms, Step::AwardQuote(index));
            }
            Step::AwardQuote(index) => match self.get_awarded_quote(index) {
                Some(quote) => self.request_notes(quote.dealer, index, &quote.legs[1]),
                None => self.schedule_step(self.now_ms + NO_TRADE_DELAY_MS, Step::FailOrder(index)),
            },
            Step::CertifyTrade(index) => {
                let dealer = self.get_awarded_quote(index).expect("it has won").dealer;
                if self.trusted_pairs.contains(&[orders[index].client, dealer]) {
                    let time_ms = self.now_ms.next_multiple_of(WIN_INTERVAL_MS);
                    self.schedule_step(time_ms, Step::ReportWin { dealer, index });
                }
                let time_ms = self.draw_block_time_ms(self.timing.ledger_ms);
                self.schedule_step(time_ms, Step::ExecuteTrade(index));
            }
            Step::ReportWin { dealer, index } => {
                self.call_allocator(dealer, |allocator| allocator.record_certificate(index))
            }
            Step::ExecuteTrade(index) => self.execute_trade(index),
            Step::FailOrder(index) => {
                self.call_allocator(orders[index].client, |allocator| allocator.release(index))
            }
            Step::AddProceeds { member, asset, amount } => {
                self.replace_notes(member, &[], [(asset, amount)].into_iter())
            }
            Step::ExecuteSplit { member, asset, inputs, amounts } => {
                self.replace_notes(member, &inputs, amounts.into_iter().map(|amount| (asset, amount)))
            }
        }
    }

    fn advance_allocators(&mut self) {
        let mut members = std::mem::take(&mut self.due_members);
        members.sort_unstable();
        members.dedup();
        for member in members {
            for allocation in self.call_allocator(member, Allocator::advance) {
                match allocation {
                    Allocation::Granted { holder, inputs } => {
                        self.handle_answer(member, holder, Some(inputs))
                    }
                    Allocation::Insufficient { holder } => self.handle_answer(member, holder, None),
                    Allocation::Split { asset, inputs, amounts, .. } => {
                        self.report.split_count += 1;
                        self.report.split_output_count += amounts.len();
                        let proof_ms = 1_000 * amounts.len() as u64 / PROVED_OUTPUTS_PER_SECOND;
                        let time_ms = self.draw_block_time_ms(self.timing.ledger_ms + proof_ms);
                        self.schedule_step(time_ms, Step::ExecuteSplit { member, asset, inputs, amounts });
                    }
                }
            }
        }
        self.due_members.clear();
    }
}

fn run_model(workload: &Workload, timing: Timing) -> Report {
    let (steps, due_members, notes, trusted_pairs, report) = Default::default();
    let mut model = Model {
        workload,
        timing,
        rng: ChaCha12Rng::seed_from_u64(1),
        now_ms: 0,
        steps,
        next_id: 0,
        allocators: workload.roles.iter().map(|_| Allocator::default()).collect(),
        due_members,
        notes,
        progress: vec![Progress::default(); workload.orders.len()],
        trusted_pairs,
        report,
    };
    for (member, asset, amounts) in &workload.deposits {
        model.replace_notes(*member, &[], amounts.iter().map(|amount| (*asset, *amount)));
    }
    model.advance_allocators();
    model.report = Report::default();
    for (index, order) in workload.orders.iter().enumerate() {
        model.schedule_step(order.time_ms, Step::SubmitOrder(index));
    }
    while let Some(((time_ms, _), step)) = model.steps.pop_first() {
        model.now_ms = time_ms;
        model.run_step(step);
        if model.steps.first_key_value().is_none_or(|((next_ms, _), _)| *next_ms > time_ms) {
            model.advance_allocators();
        }
    }
    model.report
}

fn format_report(mut report: Report, order_count: usize) -> String {
    let trade_count = report.durations_ms[0].len();
    let late_count =
        report.durations_ms[0].iter().filter(|latency_ms| **latency_ms > LATENCY_OBJECTIVE_MS).count();
    let [latency, client_wait, dealer_wait] = report.durations_ms.each_mut().map(|durations_ms| {
        durations_ms.sort_unstable();
        [900, 990, 999, 1_000]
            .map(|rank| durations_ms[(trade_count - 1) * rank / 1_000].to_string())
            .join("/")
    });
    let compute_mean = |count: usize| count as f64 / trade_count as f64;
    let max_time = report.allocator_times.into_values().max().unwrap_or_default();
    format!(
        "{:.3}% | {latency} | {client_wait} | {dealer_wait} | {:.4} | {:.2} | {:.3} / {:.2} | {:.1}",
        100.0 * compute_mean(late_count),
        1.0 - report.best_count as f64 / order_count as f64,
        compute_mean(report.input_count),
        compute_mean(report.split_count),
        compute_mean(report.split_output_count),
        max_time.as_secs_f64() * 1e6 / order_count as f64,
    )
}

fn main() {
    println!(
        "| workload (reference miss share) | timing | late | latency ms p90/p99/p99.9/max | client's wait | dealers' wait \
         | miss share | inputs a trade | splits / outputs a trade | busiest allocator's µs an order |"
    );
    for directory in std::env::args().skip(1) {
        let workload = read_workload(directory.as_ref());
        let reference_share = count_reference_misses(&workload) as f64 / workload.orders.len() as f64;
        for (name, timing) in TIMINGS {
            let cells = format_report(run_model(&workload, timing), workload.orders.len());
            println!("| {directory} ({reference_share:.4}) | {name} | {cells} |");
        }
    }
}
