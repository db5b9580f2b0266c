//! Searches the files of the settlement nodes for a sample of the workload's plaintext (P8).
//!
//! A workload's numbers are not planted, so a few of them occur by chance where a hash precedes zero bytes. A leak
//! is systematic and shows many. The test with planted values tolerates none, and covers traffic and memory too.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    path::Path,
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use vireo_gateway::api::OrderState;
use vireo_harness::{history::HistoryRecord, network::Layout};
use vireo_market::Market;
use walkdir::WalkDir;

use crate::{
    Context, Plaintext, Promise, Scanner,
    logs::{count_settlement_nodes, get_settlement_node_name},
    observations::{Fingerprint, Observations, compute_fingerprint},
    report::violate,
};

/// Applies to the history's values, to the members and to the instruments separately.
const MAX_SAMPLE_SIZE: usize = 256;
/// The number of records of each chunk of the history that contribute values.
const MAX_SAMPLED_RECORDS: usize = 32;
/// Counters, times and lengths have fewer non-zero bytes, or differ from any given number.
const MIN_NONZERO_BYTES: usize = 5;
const MAX_CHANCE_MATCHES: usize = 2;

/// The values with the smallest hashes, which are spread over the whole history.
#[derive(Default)]
pub(crate) struct PlaintextSample {
    values: BTreeMap<Fingerprint, Plaintext>,
    record_count: usize,
}

impl PlaintextSample {
    pub fn add_record(&mut self, market: &Market, record: &HistoryRecord) {
        if self.record_count >= MAX_SAMPLED_RECORDS {
            return;
        }
        match record {
            HistoryRecord::OrderSent { order, .. } => {
                self.add_value(Plaintext::Name(order.order_id.clone()));
                self.add_numbers(
                    order.lines.iter().flat_map(|line| [line.quantity, line.limit_price.unwrap_or(0)]),
                );
            }
            HistoryRecord::Quote { prices: Some(prices), .. } => self.add_numbers(prices.iter().copied()),
            HistoryRecord::OrderStatus { status, .. } => {
                let OrderState::Traded(trade) = &status.state else { return };
                for line in &trade.lines {
                    self.add_numbers([line.price, line.cash]);
                    if let Some(instrument) = market.get_instrument(&line.instrument) {
                        self.add_value(Plaintext::Decimal(instrument.format_price(line.price)));
                        self.add_value(Plaintext::Decimal(instrument.format_cash(line.cash)));
                    }
                }
            }
            _ => return,
        }
        self.record_count += 1;
    }

    fn add_numbers(&mut self, numbers: impl IntoIterator<Item = u64>) {
        let is_distinctive = |number: &u64| {
            number.to_le_bytes().iter().filter(|byte| **byte != 0).count() >= MIN_NONZERO_BYTES
        };
        numbers
            .into_iter()
            .filter(is_distinctive)
            .for_each(|number| self.add_value(Plaintext::Number(number)));
    }

    fn add_value(&mut self, value: Plaintext) {
        let fingerprint = match &value {
            Plaintext::Number(number) => compute_fingerprint(number),
            Plaintext::Decimal(text) | Plaintext::Name(text) => compute_fingerprint(text),
        };
        self.values.insert(fingerprint, value);
    }

    pub fn merge(&mut self, other: Self) {
        self.values.extend(other.values);
        while self.values.len() > MAX_SAMPLE_SIZE {
            self.values.pop_last();
        }
    }
}

pub(crate) struct LeakSearch<'a> {
    context: Context<'a>,
    scanner: Scanner,
    /// Each value that was found, with the first location.
    matches: Mutex<BTreeMap<Plaintext, String>>,
}

impl<'a> LeakSearch<'a> {
    pub fn new(context: Context<'a>, observations: &Observations) -> Result<Self> {
        let members = context.market.members.iter().map(|member| member.id.as_str()).take(MAX_SAMPLE_SIZE);
        let instruments =
            context.market.instruments.iter().map(|instrument| instrument.id.as_str()).take(MAX_SAMPLE_SIZE);
        let names = members.chain(instruments).map(|name| Plaintext::Name(name.to_owned()));
        let scanner = Scanner::new(observations.plaintext_sample.values.values().cloned().chain(names))?;
        Ok(Self { context, scanner, matches: Mutex::default() })
    }

    fn record_matches(&self, values: BTreeSet<&Plaintext>, describe_location: impl Fn() -> String) {
        for value in values {
            self.matches.lock().entry(value.clone()).or_insert_with(&describe_location);
        }
    }

    pub fn scan_bytes(&self, bytes: &[u8], describe_location: impl Fn() -> String) {
        self.record_matches(self.scanner.scan_bytes(bytes), describe_location);
    }

    fn scan_file(&self, path: &Path) -> io::Result<()> {
        let (values, byte_count) = match File::open(path) {
            // A running node deletes files.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => self.scanner.scan_reader(file?)?,
        };
        self.record_matches(values, || path.display().to_string());
        self.context.findings.add_count(Promise::P8, "files", 1);
        self.context.findings.add_count(Promise::P8, "bytes", byte_count);
        Ok(())
    }

    pub fn scan_settlement_files(&self, layout: &Layout) -> Result<()> {
        let directories = (0..count_settlement_nodes(layout))
            .map(|index| layout.get_node_directory(&get_settlement_node_name(index)));
        let mut paths = Vec::new();
        for entry in directories.filter(|directory| directory.exists()).flat_map(WalkDir::new) {
            paths.extend(
                Some(entry?).filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()),
            );
        }
        let scan_file =
            |path: &Path| self.scan_file(path).with_context(|| format!("cannot read {}", path.display()));
        paths.par_iter().with_max_len(1).try_for_each(|path| scan_file(path))
    }

    pub fn finish(self) {
        let (context, matches) = (self.context, self.matches.into_inner());
        let (names, numbers): (Vec<_>, Vec<_>) =
            matches.iter().partition(|(value, _)| matches!(value, Plaintext::Name(_)));
        for (_, location) in names {
            violate!(context, P8, "the name of a member, an instrument or an order is in {location}");
        }
        if numbers.len() > MAX_CHANCE_MATCHES {
            numbers
                .iter()
                .for_each(|(_, location)| violate!(context, P8, "a price or an amount is in {location}"));
        } else if let Some((_, location)) = numbers.first() {
            let remark =
                format!("{} numbers match, as can happen by chance; one is in {location}", numbers.len());
            context.findings.add_remark(Promise::P8, remark);
        }
        match self.scanner.get_values().len() {
            0 => context
                .findings
                .set_not_checkable(Promise::P8, "no value of the workload is long enough to search for"),
            value_count => context.findings.add_count(Promise::P8, "sampled values", value_count),
        }
        context
            .findings
            .add_remark(Promise::P8, "traffic and memory are not checkable from files".to_owned());
    }
}
