//! Streams `trades.csv` in the order of the workload.

use std::{collections::BTreeMap, path::Path};

use anyhow::Context;
use vireo_workload::{Keyword, Order, Workload};

use super::outcome::Outcome;
use crate::background_file::BackgroundFile;

/// One late claim can hold back a whole window of proven trades, and writing those at once would stall the replay.
const MAX_WRITES_PER_OUTCOME: usize = 4;

const COLUMNS: [&str; 16] = [
    "order_id",
    "line",
    "status",
    "dealer_id",
    "price",
    "cash_amount",
    "nullifier",
    "height",
    "mode",
    "challenged",
    "matched_ms",
    "accepted_ms",
    "settled_ms",
    "accepted_ledger_ms",
    "challenge_deadline_ledger_ms",
    "settled_ledger_ms",
];

pub(super) struct TradesFile<'a> {
    workload: &'a Workload,
    writer: csv::Writer<BackgroundFile>,
    next_order_index: usize,
    /// The outcomes that wait for that of an earlier order, by order index.
    waiting_outcomes: BTreeMap<usize, Outcome>,
}

impl<'a> TradesFile<'a> {
    pub fn create(path: &Path, workload: &'a Workload) -> anyhow::Result<Self> {
        let file =
            BackgroundFile::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(file);
        writer.write_record(COLUMNS)?;
        Ok(Self { workload, writer, next_order_index: 0, waiting_outcomes: BTreeMap::new() })
    }

    pub fn add_outcome(&mut self, order_index: usize, outcome: Outcome) -> anyhow::Result<()> {
        self.waiting_outcomes.insert(order_index, outcome);
        for _ in 0..MAX_WRITES_PER_OUTCOME {
            let Some(outcome) = self.waiting_outcomes.remove(&self.next_order_index) else { break };
            self.write_order(&self.workload.orders[self.next_order_index], &outcome)?;
            self.next_order_index += 1;
        }
        Ok(())
    }

    /// Returns the index of the first order without an outcome.
    pub fn find_first_open_index(&self) -> usize {
        let indexes = self.waiting_outcomes.keys().zip(self.next_order_index..);
        self.next_order_index + indexes.take_while(|&(&actual, expected)| actual == expected).count()
    }

    /// Writes the outcomes that still wait, and closes the file.
    pub fn finish(mut self) -> anyhow::Result<()> {
        for (order_index, outcome) in std::mem::take(&mut self.waiting_outcomes) {
            self.write_order(&self.workload.orders[order_index], &outcome)?;
        }
        Ok(self.writer.into_inner().map_err(|error| error.into_error())?.close()?)
    }

    fn write_order(&mut self, order: &Order, outcome: &Outcome) -> anyhow::Result<()> {
        let (trade, timeline) = (outcome.result.as_deref().ok(), &outcome.timeline);
        let position = outcome.get_final_position();
        let is_settled = outcome.get_settled_trade().is_some();
        let times_ms = [timeline.matched_ms, timeline.accepted_ms, is_settled.then_some(outcome.final_ms)];
        let ledger_times_ms = [
            trade.map(|trade| trade.accepted.ledger_time_ms),
            trade.and_then(|trade| trade.challenge_deadline_ledger_ms),
            position.filter(|_| is_settled).map(|position| position.ledger_time_ms),
        ];
        for (line_index, line) in order.lines.iter().enumerate() {
            let instrument = self.workload.get_instrument(line.instrument_index);
            let trade_line = trade.and_then(|trade| trade.lines.get(line_index));
            self.writer.serialize((
                &*order.id,
                line_index + 1,
                outcome.get_status(),
                trade.and_then(|trade| trade.counterparty.as_ref()),
                trade_line.map(|line| instrument.format_price(line.price)),
                trade_line.map(|line| instrument.format_cash(line.cash)),
                outcome.nullifier,
                position.map(|position| position.height),
                trade.map(|trade| if trade.is_netted() { "netted" } else { trade.mode.get_keyword() }),
                trade.is_some_and(|trade| trade.was_challenged),
                times_ms.map(|time_ms| time_ms.map(|time_ms| time_ms.round() as u64)),
                ledger_times_ms,
            ))?;
        }
        Ok(())
    }
}
