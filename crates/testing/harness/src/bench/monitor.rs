//! Follows one run: audits its results, samples its resources, and abandons it once it cannot pass.

use std::{cell::RefCell, convert::Infallible, time::Duration};

use futures_util::{
    FutureExt,
    future::{self, LocalBoxFuture},
};
use tokio::time::{Interval, MissedTickBehavior};
use vireo_gateway::api::Balances;
use vireo_protocol::Mode;
use vireo_workload::Workload;

use super::{
    ORDERS_PER_ALLOWED_MISS,
    audit::{Audit, Rule},
    counters::{Counters, measure_stored_bytes},
    figures::{IdleFigures, Measurement, RunResult, Verdict},
    search::RunSpec,
    series::{BondSample, OrderSeries, ResourceSample, Series},
};
use crate::{
    network::Network,
    replay::{
        LATENCY_OBJECTIVE_MS, Observer, Outcome, Progress, ReplayClock, Score, Session, Summary,
        compute_auction_ms, round_to_digits,
    },
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// An order that is not on the ledger this long after its auction counts as a miss without waiting for its window.
/// The margin over the objective covers a claim whose block is older than the client's receipt of it.
const OVERDUE_MS: f64 = 3.0 * LATENCY_OBJECTIVE_MS;
/// The time between the last read and the idle measurement.
const IDLE_DELAY: Duration = Duration::from_secs(1);
const IDLE_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
#[error("{miss_count} orders missed or overdue after {elapsed_seconds:.0} s")]
struct Abandoned {
    miss_count: u64,
    elapsed_seconds: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OrderPhase {
    Waiting,
    /// On the ledger or final, and not known to be a miss.
    Answered,
    Missed,
}

struct State<'a> {
    audit: Audit<'a>,
    /// By order index.
    phases: Vec<OrderPhase>,
    /// The orders before this index are past the time at which they are overdue.
    overdue_index: usize,
    miss_count: u64,
    order_series: OrderSeries,
    counters: Vec<Counters>,
    bonds: Vec<BondSample>,
    idle: Option<IdleFigures>,
}

impl State<'_> {
    fn record_miss(&mut self, order_index: usize) {
        self.miss_count += u64::from(self.phases[order_index] != OrderPhase::Missed);
        self.phases[order_index] = OrderPhase::Missed;
    }

    fn record_answer(&mut self, order_index: usize) {
        if self.phases[order_index] == OrderPhase::Waiting {
            self.phases[order_index] = OrderPhase::Answered;
        }
    }

    fn record_overdue_orders(&mut self, workload: &Workload, now_ms: f64) {
        while let Some(order) = workload.orders.get(self.overdue_index)
            && order.time_ms as f64 + compute_auction_ms(workload, order) + OVERDUE_MS < now_ms
        {
            if self.phases[self.overdue_index] == OrderPhase::Waiting {
                self.record_miss(self.overdue_index);
            }
            self.overdue_index += 1;
        }
    }
}

pub(super) struct Monitor<'a> {
    workload: &'a Workload,
    spec: RunSpec,
    may_abandon: bool,
    report_progress: &'a dyn Fn(Progress),
    state: RefCell<State<'a>>,
}

impl<'a> Monitor<'a> {
    pub fn new(
        workload: &'a Workload,
        spec: RunSpec,
        may_abandon: bool,
        report_progress: &'a dyn Fn(Progress),
    ) -> Self {
        let state = State {
            audit: Audit::new(workload),
            phases: vec![OrderPhase::Waiting; workload.orders.len()],
            overdue_index: 0,
            miss_count: 0,
            order_series: OrderSeries::default(),
            counters: Vec::new(),
            bonds: Vec::new(),
            idle: None,
        };
        Self { workload, spec, may_abandon, report_progress, state: RefCell::new(state) }
    }

    /// Combines what was observed with the replay's own result.
    pub fn into_result(self, summary: anyhow::Result<Summary>) -> RunResult {
        let State { mut audit, order_series, counters, bonds, idle, .. } = self.state.into_inner();
        if let Ok(summary) = &summary {
            audit.check_summary(summary);
        }
        let create_sample = |[earlier, later]: &[Counters; 2]| {
            ResourceSample::new(
                earlier,
                later,
                round_to_digits((later.time - counters[0].time).as_secs_f64(), 1),
            )
        };
        let resources = counters.array_windows().map(create_sample).collect();
        let series = Series { orders: order_series.into_samples(self.workload), resources, bonds };
        let checks = audit.into_results();
        let verdict = match (checks.values().find_map(|result| result.first_violation.clone()), &summary) {
            (Some(violation), _) => Verdict::Invalid(violation),
            (None, Ok(summary)) => Verdict::from_summary(summary),
            // A context means that a node has exited as well.
            (None, Err(error)) if error.is::<Abandoned>() && error.chain().len() == 1 => {
                Verdict::Abandoned(error.to_string())
            }
            (None, Err(error)) => Verdict::Incomplete(format!("{error:#}")),
        };
        let RunSpec { rate, seconds } = self.spec;
        RunResult {
            rate,
            seconds,
            holding_count: self.workload.holdings.len(),
            verdict,
            checks,
            measurement: (summary.ok())
                .and_then(|summary| Measurement::new(summary, &counters, &series, seconds, idle?)),
            series,
        }
    }

    async fn sample_counters(&self, session: &Session<'_>) -> anyhow::Result<Infallible> {
        let mut timer = create_sample_timer();
        loop {
            timer.tick().await;
            let network = session.network.clone();
            let counters = tokio::task::spawn_blocking(move || Counters::read(&network)).await?;
            self.state.borrow_mut().counters.push(counters?);
        }
    }

    /// Leaves a gap in the series while the ledger or the gateway does not answer.
    async fn sample_bonds(&self, session: &Session<'_>, clock: ReplayClock) -> anyhow::Result<Infallible> {
        let (mut timer, configuration) = (create_sample_timer(), &session.configuration);
        let gateway = session.gateways[session.gateways.len() - 1].clone().with_call_timeout(SAMPLE_INTERVAL);
        loop {
            timer.tick().await;
            let reads = configuration.venues.iter().map(|venue| gateway.get_bond(venue.bond_account, 0));
            let Ok(reports) = future::try_join_all(reads).await else { continue };
            let claim_counts =
                reports.iter().map(|report| report.balance.available / configuration.parameters.claim_bond);
            self.state.borrow_mut().bonds.push(BondSample {
                time_seconds: round_to_digits(
                    clock.compute_replay_ms(session.history.get_time_us()) / 1000.0,
                    1,
                ),
                min_free_claim_count: claim_counts.clone().min().unwrap_or(0),
                max_free_claim_count: claim_counts.max().unwrap_or(0),
            });
        }
    }

    async fn check_misses(&self, session: &Session<'_>, clock: ReplayClock) -> anyhow::Result<Infallible> {
        let mut timer = create_sample_timer();
        loop {
            timer.tick().await;
            let (mut state, now_ms) =
                (self.state.borrow_mut(), clock.compute_replay_ms(session.history.get_time_us()));
            state.record_overdue_orders(self.workload, now_ms);
            if state.miss_count * ORDERS_PER_ALLOWED_MISS > self.workload.orders.len() as u64 {
                return Err(
                    Abandoned { miss_count: state.miss_count, elapsed_seconds: now_ms / 1000.0 }.into()
                );
            }
        }
    }
}

impl Observer for Monitor<'_> {
    fn report_progress(&self, progress: Progress) {
        (self.report_progress)(progress);
    }

    fn watch_trading<'a>(
        &'a self,
        session: &'a Session<'a>,
        clock: ReplayClock,
    ) -> LocalBoxFuture<'a, anyhow::Error> {
        Box::pin(async move {
            let Err(error) = tokio::select! {
                result = self.sample_counters(session) => result,
                result = self.sample_bonds(session, clock) => result,
                result = self.check_misses(session, clock), if self.may_abandon => result,
            };
            error
        })
    }

    fn record_acceptance(&self, order_index: usize, mode: Mode, now_ms: f64) {
        let mut state = self.state.borrow_mut();
        state.record_answer(order_index);
        state.order_series.add_acceptance(mode, now_ms);
    }

    fn record_outcome(&self, order_index: usize, outcome: &Outcome, score: Score) {
        let mut state = self.state.borrow_mut();
        if score.is_miss {
            state.record_miss(order_index);
        } else {
            state.record_answer(order_index);
        }
        state.order_series.add_outcome(outcome, score);
        state.audit.check_outcome(&self.workload.orders[order_index], outcome);
    }

    fn record_closing_balances(&self, balances: &[Balances]) {
        self.state.borrow_mut().audit.check_closing_balances(balances);
    }

    fn inspect_network<'a>(&'a self, network: &'a Network) -> LocalBoxFuture<'a, ()> {
        let sum_cpu_time = || network.measure_usage().iter().map(|node| node.cpu_time).sum::<Duration>();
        async move {
            tokio::time::sleep(IDLE_DELAY).await;
            let start_cpu_time = sum_cpu_time();
            tokio::time::sleep(IDLE_DURATION).await;
            let idle_cores = sum_cpu_time().saturating_sub(start_cpu_time).div_duration_f64(IDLE_DURATION);
            let mut state = self.state.borrow_mut();
            state.idle = Some(IdleFigures { idle_cores, stored_bytes: measure_stored_bytes(network) });
            let exit = network.check_processes().err();
            state.audit.record_check(Rule::Process, exit.is_none(), || {
                exit.iter().map(ToString::to_string).collect()
            });
        }
        .boxed_local()
    }
}

/// Its first tick is immediate.
fn create_sample_timer() -> Interval {
    let mut timer = tokio::time::interval(SAMPLE_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}
