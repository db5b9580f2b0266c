//! A replay's netted orders: grants their credit, rolls the business date, and reports when their obligations settled.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ffi::OsStr,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vireo_gateway::api::{CreditLimit, ObligationState, ObligationStatus};
use vireo_market::Date;
use vireo_protocol::Nullifier;
use vireo_runtime::{SystemClock, WallClock};

use super::{
    OBLIGATIONS_FILE_NAME, Percentiles,
    session::{ReplayClock, Session, retry_call},
};

const MAX_CONCURRENT_CALLS: usize = 64;
const MAX_RETRY_COUNT: u32 = 100;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The replay stops waiting once no due obligation has ended for this long, which is longer than a set's lifetime.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);

/// An order whose trade is an obligation.
pub(super) struct BookedOrder {
    pub order_index: usize,
    pub nullifier: Nullifier,
    /// When the client held the booking's receipt, from replay time zero.
    pub booked_ms: f64,
}

/// What became of the booked trades.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NettingSummary {
    /// By the value of the `status` column of `obligations.csv`.
    pub status_counts: BTreeMap<String, u64>,
    /// From the later of a trade's booking and the start of the roll to its due date, to the block that settled it.
    pub due_to_settled_ms: Option<Percentiles>,
}

/// The replay time at which the roll to each date began.
pub(super) type RollTimes = BTreeMap<Date, f64>;

async fn run_change_command(executable: &Path, text: &str, paths: &[(&str, &Path)]) -> anyhow::Result<()> {
    let path_arguments = paths.iter().flat_map(|(flag, path)| [OsStr::new(flag), path.as_os_str()]);
    let (step, arguments) = text.split_once(' ').unwrap_or((text, ""));
    let mut command = tokio::process::Command::new(executable);
    command.args(["change", step]).args(path_arguments.filter(|argument| !argument.is_empty()));
    let output = command.args(arguments.split_whitespace()).kill_on_drop(true).output().await?;
    ensure!(
        output.status.success(),
        "`change {text}` failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

impl Session<'_> {
    pub(super) async fn grant_credit(&self) -> anyhow::Result<()> {
        let mut limits = BTreeMap::<_, BTreeMap<_, _>>::new();
        for line in &self.workload.credit_lines {
            let limit = CreditLimit {
                currency: line.currency,
                max_open_value: line.max_open_value,
                max_tenor_days: line.max_tenor_days,
                max_overdue_value: None,
            };
            let counterparty = self.workload.get_member(line.counterparty_index).id.clone();
            limits.entry(line.member_index).or_default().insert(counterparty, limit);
        }
        let calls = limits.iter().map(|(&member_index, limits)| async move {
            let (member, gateway) =
                (&self.workload.get_member(member_index).id, &self.gateways[member_index as usize]);
            let result =
                retry_call(MAX_RETRY_COUNT, || gateway.set_credit_limits(member.clone(), limits.clone()))
                    .await;
            result.map(drop).with_context(|| format!("cannot set the credit limits of {member}"))
        });
        stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CALLS).try_collect().await
    }

    /// Applies the scenario's rolls with the operators' own commands and keys.
    pub(super) async fn roll_dates(
        &self,
        executable: &Path,
        clock: ReplayClock,
    ) -> anyhow::Result<RollTimes> {
        let (layout, mut roll_times) = (self.network.get_layout(), RollTimes::new());
        let (network, genesis_file) = (("--network", layout.get_directory()), layout.get_genesis_file());
        for roll in &self.workload.scenario.rolls {
            tokio::time::sleep_until(self.history.get_instant(clock.compute_due_us(roll.at_ms)).into()).await;
            roll_times.insert(roll.date, clock.compute_replay_ms(self.history.get_time_us()));
            let file = self.plan.get_output_path(&format!("roll-{}.json", roll.date));
            let proposal = format!("propose roll-date {}", roll.date);
            run_change_command(executable, &proposal, &[("--output", &file), network]).await?;
            for index in 0..self.configuration.operators.threshold {
                let key_file = layout.get_key_file(&format!("operator-{index}"));
                let paths = [("", &*file), ("--key", &key_file), ("--genesis", &genesis_file)];
                run_change_command(executable, "sign --yes", &paths).await?;
            }
            run_change_command(executable, "submit", &[("", &file), network]).await?;
        }
        Ok(roll_times)
    }

    async fn list_open_obligations(&self, member_index: u32) -> anyhow::Result<Vec<ObligationStatus>> {
        let (member, gateway) =
            (&self.workload.get_member(member_index).id, &self.gateways[member_index as usize]);
        let (mut obligations, mut cursor) = (Vec::new(), None);
        loop {
            let page = retry_call(MAX_RETRY_COUNT, || gateway.list_obligations(member.clone(), cursor)).await;
            let page = page.with_context(|| format!("cannot list the obligations of {member}"))?;
            obligations.extend(page.obligations);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(obligations);
            }
        }
    }

    /// Waits until none of `orders` is open and due by `date`, or until their settlement stalls.
    async fn wait_for_due_obligations(&self, orders: &[BookedOrder], date: Date) -> anyhow::Result<()> {
        let nullifiers: HashSet<_> = orders.iter().map(|order| order.nullifier).collect();
        let mut clients: BTreeSet<_> =
            orders.iter().map(|order| self.workload.orders[order.order_index].client_index).collect();
        let (mut min_due_count, mut progress_time) = (usize::MAX, Instant::now());
        let is_due = |status: &&ObligationStatus| {
            nullifiers.contains(&status.nullifier) && status.due_date.is_some_and(|due_date| due_date <= date)
        };
        while !clients.is_empty() && progress_time.elapsed() < STALL_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
            let reads = clients.iter().map(|&client_index| async move {
                anyhow::Ok((
                    client_index,
                    self.list_open_obligations(client_index).await?.iter().filter(is_due).count(),
                ))
            });
            let due_counts: Vec<_> =
                stream::iter(reads).buffer_unordered(MAX_CONCURRENT_CALLS).try_collect().await?;
            let due_count = due_counts.iter().map(|(_, count)| count).sum();
            if due_count < min_due_count {
                (min_due_count, progress_time) = (due_count, Instant::now());
            }
            clients =
                due_counts.into_iter().filter(|(_, count)| *count > 0).map(|(index, _)| index).collect();
        }
        Ok(())
    }

    /// Waits for the due obligations, and writes `obligations.csv`. Also returns the height of the last settlement.
    pub(super) async fn write_obligations(
        &self,
        mut orders: Vec<BookedOrder>,
        roll_times: &RollTimes,
        clock: ReplayClock,
    ) -> anyhow::Result<(NettingSummary, u64)> {
        let last_date = roll_times.keys().last().copied().unwrap_or(self.market.settlement_date);
        self.wait_for_due_obligations(&orders, last_date).await?;
        orders.sort_unstable_by_key(|order| order.order_index);
        let zero_unix_ms =
            SystemClock.get_unix_time_ms() as f64 - clock.compute_replay_ms(self.history.get_time_us());
        let reads = orders.iter().map(|booked| async move {
            let order = &self.workload.orders[booked.order_index];
            let (member, gateway) = (
                &self.workload.get_member(order.client_index).id,
                &self.gateways[order.client_index as usize],
            );
            let status =
                retry_call(MAX_RETRY_COUNT, || gateway.get_obligation(member.clone(), booked.nullifier))
                    .await;
            anyhow::Ok((
                booked,
                status.with_context(|| format!("cannot read the obligation of order {:?}", order.id))?,
            ))
        });
        let mut statuses = stream::iter(reads).buffered(MAX_CONCURRENT_CALLS);
        let path = self.plan.get_output_path(OBLIGATIONS_FILE_NAME);
        let describe_failure = || format!("cannot write {}", path.display());
        let mut writer =
            csv::WriterBuilder::new().has_headers(false).from_path(&path).with_context(describe_failure)?;
        writer.write_record([
            "order_id",
            "settlement_date",
            "status",
            "release_count",
            "height",
            "due_ms",
            "settled_ms",
        ])?;
        let (mut status_counts, mut delays_ms, mut max_height) =
            (BTreeMap::<String, u64>::new(), Vec::new(), 0);
        while let Some((booked, status)) = statuses.try_next().await? {
            let due_ms = status.due_date.and_then(|date| match date <= self.market.settlement_date {
                true => Some(booked.booked_ms),
                false => roll_times.range(date..).next().map(|(_, roll_ms)| roll_ms.max(booked.booked_ms)),
            });
            let (name, end) = match status.state {
                ObligationState::Settled(end) => ("settled", Some(end)),
                ObligationState::Cancelled(_) => ("cancelled", None),
                _ if due_ms.is_some() => ("unsettled", None),
                _ => ("scheduled", None),
            };
            let (height, settled_ms) =
                end.map(|end| (end.position.height, end.wall_time_ms as f64 - zero_unix_ms)).unzip();
            *status_counts.entry(name.to_owned()).or_default() += 1;
            delays_ms.extend(
                due_ms.zip(settled_ms).map(|(due_ms, settled_ms)| (settled_ms - due_ms).round() as f32),
            );
            max_height = max_height.max(height.unwrap_or(0));
            let times_ms = [due_ms, settled_ms].map(|time_ms| time_ms.map(|time_ms| time_ms.round() as u64));
            let order_id = &*self.workload.orders[booked.order_index].id;
            let row = (order_id, status.settlement_date, name, status.release_count, height, times_ms);
            writer.serialize(row).with_context(describe_failure)?;
        }
        writer.flush().with_context(describe_failure)?;
        Ok((NettingSummary { status_counts, due_to_settled_ms: Percentiles::compute(delays_ms) }, max_height))
    }
}
