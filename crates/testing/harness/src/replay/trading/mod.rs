//! The trading phase: runs a task for each gateway, and scores and writes what they observe.
//!
//! Those tasks take every timestamp, so a delay of this thread affects no order and no latency.

mod gateway;

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
pub(crate) use gateway::create_new_order;
use tokio::task::{JoinSet, unconstrained, yield_now};

use self::gateway::{Observation, TradingContext};
use super::{
    Progress, TRADES_FILE_NAME,
    netting::BookedOrder,
    receipts::ReceiptVerifier,
    session::{GatewayEvents, ReplayClock, Session},
    statistics::Statistics,
    trades_file::TradesFile,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The replay fails if no open order changes for this long beyond the faults, the windows and the quote timeout.
const STALL_MARGIN_MS: u64 = 180_000;
/// Faults are injected from this thread too, between its steps.
const STEP_INTERVAL: Duration = Duration::from_millis(3);
const MAX_OBSERVATIONS_PER_STEP: usize = 1024;

pub(super) struct Trader<'a> {
    session: &'a Session<'a>,
    clock: ReplayClock,
    trades_file: TradesFile<'a>,
    statistics: Statistics,
    /// When an order last had a status.
    last_status_ms: f64,
}

impl<'a> Trader<'a> {
    pub fn new(session: &'a Session<'a>, clock: ReplayClock) -> anyhow::Result<Self> {
        let trades_file =
            TradesFile::create(&session.plan.get_output_path(TRADES_FILE_NAME), session.workload)?;
        let last_fault_ms = session.workload.scenario.faults.iter().map(|fault| fault.at_ms).max();
        let statistics =
            Statistics::new(last_fault_ms.map(|at_ms| clock.compute_replay_ms(clock.compute_due_us(at_ms))));
        Ok(Self { session, clock, trades_file, statistics, last_status_ms: 0.0 })
    }

    /// Trades until every order is final, and returns the statistics and the height of the latest receipt.
    pub async fn run(mut self, gateways: Vec<GatewayEvents>) -> anyhow::Result<(Statistics, u64)> {
        let (session, clock) = (self.session, self.clock);
        let (sender, receiver) = mpsc::channel();
        let context = Arc::new(TradingContext {
            workload: session.plan.workload.clone(),
            market: session.market.clone(),
            history: session.history.clone(),
            gateways: session.gateways.clone(),
            dealers: session.dealers.clone(),
            verifier: ReceiptVerifier::new(session.configuration.clone(), session.addresses.clone()),
            overload_policy: session.plan.options.overload_policy,
            clock,
            observations: sender,
        });
        let mut tasks = JoinSet::new();
        for GatewayEvents { name, events, order_indexes, runtime } in gateways {
            // The scheduler's budget would split a step's calls into several messages.
            tasks.spawn_on(
                unconstrained(context.clone().serve_gateway(name, events, order_indexes)),
                &runtime,
            );
        }
        let result = tokio::select! {
            result = self.follow_tasks(tasks, receiver) => result,
            error = session.observer.watch_trading(session, clock) => Err(error),
        };
        result.and(self.trades_file.finish().with_context(|| format!("cannot write {TRADES_FILE_NAME}")))?;
        Ok((self.statistics, context.verifier.get_max_height()))
    }

    async fn follow_tasks(
        &mut self,
        mut tasks: JoinSet<anyhow::Result<()>>,
        observations: mpsc::Receiver<Observation>,
    ) -> anyhow::Result<()> {
        let mut next_progress_time = Instant::now();
        while self.statistics.order_count < self.session.workload.orders.len() as u64 {
            let step_start = Instant::now();
            if step_start >= next_progress_time {
                next_progress_time = step_start + PROGRESS_INTERVAL;
                self.check_progress()?;
            }
            let mut observation_count = 0;
            for observation in observations.try_iter().take(MAX_OBSERVATIONS_PER_STEP) {
                self.record_observation(observation)?;
                observation_count += 1;
            }
            tasks.try_join_next().transpose()?.transpose()?;
            if observation_count < MAX_OBSERVATIONS_PER_STEP {
                std::thread::sleep(STEP_INTERVAL.saturating_sub(step_start.elapsed()));
            }
            yield_now().await;
        }
        self.check_progress()
    }

    fn record_observation(&mut self, observation: Observation) -> anyhow::Result<()> {
        let Session { workload, observer, .. } = *self.session;
        match observation {
            Observation::Overloaded { is_dropped } => {
                self.statistics.overloaded_reply_count += 1;
                self.statistics.dropped_count += u64::from(is_dropped);
            }
            Observation::Acknowledged { gap_ms } => {
                let longest_ms = &mut self.statistics.longest_acknowledgement_gap_ms;
                *longest_ms = longest_ms.max(gap_ms);
            }
            Observation::Status { order_index, time_ms, has_receipt, accepted_mode } => {
                self.last_status_ms = self.last_status_ms.max(time_ms);
                if let Some(mode) = accepted_mode {
                    observer.record_acceptance(order_index, mode, time_ms);
                }
                if has_receipt {
                    self.statistics
                        .add_receipt(time_ms, time_ms < self.compute_due_ms(workload.orders.len() - 1));
                }
            }
            Observation::Final { order_index, outcome } => {
                let score = self.statistics.add_outcome(workload, &workload.orders[order_index], &outcome);
                observer.record_outcome(order_index, &outcome, score);
                self.statistics.booked_orders.extend(outcome.get_booked_trade().map(|trade| BookedOrder {
                    order_index,
                    nullifier: trade.nullifier,
                    booked_ms: outcome.final_ms,
                }));
                (self.trades_file.add_outcome(order_index, outcome))
                    .with_context(|| format!("cannot write {TRADES_FILE_NAME}"))?;
            }
        }
        Ok(())
    }

    fn compute_due_ms(&self, order_index: usize) -> f64 {
        self.clock
            .compute_replay_ms(self.clock.compute_due_us(self.session.workload.orders[order_index].time_ms))
    }

    fn check_progress(&self) -> anyhow::Result<()> {
        let (workload, now_us) = (self.session.workload, self.session.history.get_time_us());
        let sent_count =
            workload.orders.partition_point(|order| self.clock.compute_due_us(order.time_ms) <= now_us);
        let (final_count, order_count) = (self.statistics.order_count as usize, workload.orders.len());
        self.session.observer.report_progress(Progress::Trading { sent_count, final_count, order_count });
        if sent_count == final_count {
            return Ok(());
        }
        let scenario = &workload.scenario;
        let fault_duration_ms = scenario.faults.iter().filter_map(|fault| fault.duration_ms).sum();
        let timeout_ms = self.clock.scale_duration_ms(fault_duration_ms)
            + scenario.quote_timeout_ms
            + scenario.challenge_window_ms
            + scenario.response_window_ms
            + STALL_MARGIN_MS;
        let last_activity_ms = self.last_status_ms.max(self.compute_due_ms(sent_count - 1));
        ensure!(
            self.clock.compute_replay_ms(now_us) - last_activity_ms <= timeout_ms as f64,
            "{} orders, such as {:?}, are not final, and none has changed for {timeout_ms} ms",
            sent_count - final_count,
            workload.orders[self.trades_file.find_first_open_index()].id
        );
        Ok(())
    }
}
