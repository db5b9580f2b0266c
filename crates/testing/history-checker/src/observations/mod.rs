//! What the members sent and saw. Checks that need only the history run here; the rest is kept for the chain.

mod external_faults;
mod outages;
mod parse;
mod quotes;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs::File,
    io::BufReader,
    iter,
    path::Path,
};

use anyhow::{Result, ensure};
use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::{Balances, BondReport, Failure, OrderAlias};
use vireo_harness::history::HistoryRecord;
use vireo_protocol::{CertifiedHeader, Nullifier, Party};
use vireo_workload::FaultAction;

pub(crate) use self::external_faults::EXTERNAL_FAULTS_FILE_NAME;
pub(crate) use self::outages::{compute_auction_interval_ms, covers_longest_wait};
pub(crate) use self::parse::{
    Fingerprint, ReportedTrade, SentLine, SentOrder, compute_acceptance, compute_deposit_fingerprint,
    compute_fingerprint, get_final_outcome, get_final_stage,
};
use self::parse::{Observation, Progress, StatusObservation, get_account, read_chunks};
pub(crate) use self::quotes::ObservedQuote;
use crate::{Context, Promise, pipeline::process_windows, privacy::PlaintextSample, report::require};

const CHUNKS_PER_WINDOW: usize = 128;

/// All that members sent and saw concerning one order.
#[derive(Default)]
pub(crate) struct ObservedOrder {
    pub sent: Option<SentOrder>,
    pub quotes: Vec<ObservedQuote>,
    /// The latest deadline that the client was told. A gateway that has lost the order gives it a new one.
    pub deadline_ms: Option<u64>,
    /// The final status that the client saw and the one that the dealer saw.
    pub reports: [Option<ReportedTrade>; 2],
    /// When the client first held the final receipt.
    pub final_us: Option<u64>,
    /// The first final failure that the client was told.
    pub failure: Option<Failure>,
    /// The time of the first event that shows a trade or a final failure.
    pub auction_end_us: Option<u64>,
    pub is_final: bool,
    progress: Progress,
}

pub(crate) struct Fault {
    pub action: FaultAction,
    pub nodes: BTreeSet<String>,
    pub offset_ms: i64,
    pub started_us: u64,
    pub ended_us: u64,
}

#[derive(Default)]
pub(crate) struct Observations {
    /// The Unix time at which the history's clock was zero.
    start_unix_ms: u64,
    /// The highest height seen before trading began. Earlier trades are those of other replays.
    pub opening_height: u64,
    /// Each certificate that a client held, with the time at which it first did.
    pub certificates: Vec<(u64, CertifiedHeader)>,
    pub orders: HashMap<Nullifier, ObservedOrder>,
    /// The fingerprints of each deposit's height, account and notes.
    pub deposits: Vec<(u64, Fingerprint)>,
    pub balance_reads: Vec<(PublicKey, Balances)>,
    pub bond_reads: Vec<(PublicKey, BondReport)>,
    pub faults: BTreeMap<usize, Fault>,
    /// The name of each account's gateway, if any fault affects it.
    faulty_gateways: HashMap<Fingerprint, String>,
    /// The trade digests of the claims that corrupt signers forged.
    pub false_claims: HashSet<Digest>,
    pub plaintext_sample: PlaintextSample,
    /// Whether the history has its end record.
    pub is_complete: bool,
    last_status_us: u64,
    /// Each gateway whose event stream lost events, with the time at which it reported that.
    stream_resets: Vec<(String, u64)>,
}

enum OrderBinding {
    Unbound(Box<SentOrder>),
    Bound(Nullifier),
}

struct HistoryReader<'a> {
    context: Context<'a>,
    observations: Observations,
    bindings: HashMap<Fingerprint, OrderBinding>,
    /// A dealer is not told the nullifier, so its quotes are joined with their orders after the last record.
    quotes: Vec<(OrderAlias, ObservedQuote)>,
    order_keys: HashMap<OrderAlias, Fingerprint>,
    record_roots: HashMap<u64, Digest>,
    /// For each client, the times at which the height of its highest receipt rose, with that height.
    held_heights: HashMap<PublicKey, Vec<(u64, u64)>>,
    receipt_count: u64,
    ordered_status_count: u64,
    is_trading: bool,
    /// The orders whose latest submission has neither a status nor an error.
    unanswered_orders: HashSet<Fingerprint>,
}

impl Observations {
    pub fn read(context: Context, path: &Path) -> Result<Self> {
        let mut chunks = read_chunks(BufReader::new(File::open(path)?));
        let windows = iter::from_fn(move || {
            let window: Result<Vec<_>> = chunks.by_ref().take(CHUNKS_PER_WINDOW).collect();
            (!window.as_ref().is_ok_and(Vec::is_empty)).then_some(window)
        });
        let mut reader = HistoryReader {
            context,
            observations: Self::default(),
            bindings: HashMap::new(),
            quotes: Vec::new(),
            order_keys: HashMap::new(),
            record_roots: HashMap::new(),
            held_heights: HashMap::new(),
            receipt_count: 0,
            ordered_status_count: 0,
            is_trading: false,
            unanswered_orders: HashSet::new(),
        };
        process_windows(
            windows,
            |chunk| {
                let mut sample = PlaintextSample::default();
                Ok((chunk.parse_lines(context, |record| sample.add_record(context.market, record))?, sample))
            },
            |window| {
                for (observations, sample) in window {
                    reader.observations.plaintext_sample.merge(sample);
                    observations
                        .into_iter()
                        .for_each(|(time_us, item)| reader.add_observation(time_us, item));
                }
            },
        )?;
        ensure!(reader.observations.start_unix_ms > 0, "the history has no start record");
        reader.join_quotes();
        let findings = context.findings;
        findings.add_count(Promise::P1, "receipts held by clients", reader.receipt_count);
        findings.add_count(Promise::P6, "order statuses", reader.ordered_status_count);
        if reader.observations.is_complete {
            let count = reader.unanswered_orders.len();
            require!(context, P13, count == 0, "the replay finished, but {count} orders have no answer");
        } else {
            findings.add_remark(
                Promise::P1,
                "the history has no end record: the replay did not finish".to_owned(),
            );
        }
        Ok(reader.observations)
    }

    pub fn compute_unix_ms(&self, time_us: u64) -> u64 {
        self.start_unix_ms.saturating_add(time_us / 1000)
    }

    pub fn is_partitioned(&self, time_us: u64) -> bool {
        let is_active = |fault: &Fault| (fault.started_us..fault.ended_us).contains(&time_us);
        self.faults.values().any(|fault| fault.action == FaultAction::Partition && is_active(fault))
    }
}

impl HistoryReader<'_> {
    fn add_observation(&mut self, time_us: u64, observation: Observation) {
        match observation {
            Observation::Order { order_key, order } => {
                let binding =
                    self.bindings.entry(order_key).or_insert_with(|| OrderBinding::Unbound(Box::new(order)));
                self.unanswered_orders
                    .extend(matches!(binding, OrderBinding::Unbound(_)).then_some(order_key));
            }
            Observation::Status(status) => self.add_status(time_us, status),
            Observation::Quote { order_alias, order_key, quote } => {
                self.order_keys.extend(order_key.map(|order_key| (order_alias, order_key)));
                self.quotes.push((order_alias, quote));
            }
            Observation::Trade { nullifier, party, trade } => self.add_report(nullifier, party, trade),
            Observation::Other(record) => self.add_record(time_us, *record),
        }
    }

    fn join_quotes(&mut self) {
        for (order_alias, quote) in std::mem::take(&mut self.quotes) {
            let binding =
                self.order_keys.get(&order_alias).and_then(|order_key| self.bindings.get(order_key));
            if let Some(&OrderBinding::Bound(nullifier)) = binding {
                quote.merge_into(&mut self.observations.orders.entry(nullifier).or_default().quotes);
            }
        }
    }

    fn add_report(&mut self, nullifier: Nullifier, party: Party, trade: ReportedTrade) {
        let report = &mut self.observations.orders.entry(nullifier).or_default().reports[party as usize];
        let is_equal = *report.get_or_insert(trade) == trade;
        require!(self.context, P3, is_equal, "order {nullifier:.16} has two different final statuses");
    }

    fn add_status(&mut self, time_us: u64, status: StatusObservation) {
        let StatusObservation { order_key, client, nullifier, progress, .. } = status;
        self.unanswered_orders.remove(&order_key);
        self.observations.last_status_us = time_us;
        let (context, order) = (self.context, self.observations.orders.entry(nullifier).or_default());
        match self.bindings.insert(order_key, OrderBinding::Bound(nullifier)) {
            Some(OrderBinding::Unbound(sent)) => order.sent = Some(*sent),
            Some(OrderBinding::Bound(other)) => {
                require!(
                    context,
                    P3,
                    other == nullifier,
                    "one order id has nullifiers {other:.16} and {nullifier:.16}"
                );
            }
            None => {}
        }
        if let Some(failure) = status.failure {
            let is_equal = *order.failure.get_or_insert(failure) == failure;
            require!(context, P13, is_equal, "order {nullifier:.16} has two different final failures");
        }
        order.is_final |= status.is_final;
        order.deadline_ms = order.deadline_ms.max(status.deadline_ms);
        // A reply is concurrent with the events that arrive while its call is open, so only events are ordered.
        if !status.is_reply {
            let held = order.progress;
            require!(
                context,
                P6,
                progress >= held,
                "order {nullifier:.16} went back from {held:?} to {progress:?}"
            );
            order.progress = progress;
            if status.failure.is_some() || progress > Progress::OffLedger {
                order.auction_end_us.get_or_insert(time_us);
            }
            self.ordered_status_count += 1;
        }
        if let Some((height, root)) = status.receipt {
            let is_included = root.is_some() && root.as_ref() == self.record_roots.get(&height);
            require!(
                context,
                P1,
                is_included,
                "a receipt of order {nullifier:.16} is not in the block at height {height}"
            );
            let heights = self.held_heights.entry(client).or_default();
            if heights.last().is_none_or(|&(_, held_height)| held_height < height) {
                heights.push((time_us, height));
            }
            self.receipt_count += 1;
        }
        if let Some(trade) = status.trade {
            order.final_us.get_or_insert(time_us);
            self.add_report(nullifier, Party::Client, trade);
        }
    }

    fn check_read(&mut self, reader: Option<PublicKey>, sent_us: u64, min_height: u64, height: u64) {
        let heights =
            reader.and_then(|account| self.held_heights.get(&account)).map_or(&[][..], Vec::as_slice);
        let held = heights[..heights.partition_point(|&(time_us, _)| time_us <= sent_us)].last();
        let held_height = held.map_or(0, |&(_, height)| height).max(min_height);
        let is_fresh = height >= held_height;
        require!(
            self.context,
            P6,
            is_fresh,
            "a read returned height {height} to a client that held height {held_height}"
        );
        self.context.findings.add_count(Promise::P6, "reads", 1);
        if !self.is_trading {
            self.observations.opening_height = self.observations.opening_height.max(height);
        }
    }

    fn add_record(&mut self, time_us: u64, record: HistoryRecord) {
        let (context, observations) = (self.context, &mut self.observations);
        match record {
            HistoryRecord::Start { unix_time_ms, .. } => {
                observations.start_unix_ms = unix_time_ms.saturating_sub(time_us / 1000);
            }
            HistoryRecord::Deposit { member, notes, height, .. } => {
                let notes = notes.iter().map(|(asset, amount)| (context.market.get_asset_id(asset), *amount));
                let fingerprint = compute_deposit_fingerprint(height, get_account(context, &member), notes);
                observations.deposits.push((height, fingerprint));
            }
            HistoryRecord::Balances { sent_us, member, min_height, balances } => {
                let (account, height) = (get_account(context, &member), balances.complete.height);
                observations.balance_reads.extend(account.map(|account| (account, balances)));
                self.check_read(account, sent_us, min_height, height);
            }
            HistoryRecord::Bond { sent_us, account, min_height, report } => {
                observations.bond_reads.push((account, report));
                self.check_read(None, sent_us, min_height, report.position.height);
            }
            HistoryRecord::Certificate { height, certificate } => {
                self.record_roots.insert(height, certificate.0.header.record_root);
                observations.certificates.push((time_us, certificate.0));
            }
            HistoryRecord::FaultStarted { fault_index, action, nodes, offset_ms, .. } => {
                let (nodes, offset_ms) = (nodes.into_iter().collect(), offset_ms.unwrap_or(0));
                let fault = Fault { action, nodes, offset_ms, started_us: time_us, ended_us: u64::MAX };
                observations.faults.insert(fault_index, fault);
            }
            HistoryRecord::FaultEnded { fault_index } => {
                observations.faults.entry(fault_index).and_modify(|fault| fault.ended_us = time_us);
            }
            HistoryRecord::FalseClaim { claim } => _ = observations.false_claims.insert(claim.trade_digest),
            HistoryRecord::TimeZero { .. } => self.is_trading = true,
            HistoryRecord::OrderError { member, order_id, .. } => {
                self.unanswered_orders.remove(&compute_fingerprint(&(&member, &order_id)));
            }
            HistoryRecord::StreamReset { gateway } => observations.stream_resets.push((gateway, time_us)),
            HistoryRecord::End => observations.is_complete = true,
            _ => {}
        }
    }
}
