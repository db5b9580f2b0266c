//! Offers the same open-loop orders to one gateway through each of its APIs in turn, and compares their latencies.
//!
//! Each run has a new sandbox, so no API pays for the state or the subscriptions of another. In each, a second member
//! of the gateway sends a few orders through the native API: a probe that meets the same disk and CPU contention.

mod fix;
mod native;
mod rest;

use std::{
    collections::HashMap,
    fmt,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use vireo_ceremony::LoadMarket;
use vireo_gateway::api::{NewOrder, NewOrderLine};
use vireo_market::{Market, MemberId, MemberRole};
use vireo_protocol::{Mode, Side};

use crate::{
    network::{Endpoints, GatewayEndpoint, MemberEndpoint, Network, Profile, create_network},
    replay::Percentiles,
    sandbox::{create_sandbox_spec, fund_sandbox, list_automatic_dealers},
};

/// A run fails if its orders make no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Precedes the measured orders at the same rate, while the gateway's admission window and note pools grow.
const WARM_UP_SECONDS: u32 = 4;
/// The probe adds one order for this many.
const ORDERS_PER_PROBE: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Api {
    Native,
    Rest,
    Fix,
}

#[derive(clap::Args)]
pub struct ApiBenchOptions {
    /// The APIs to compare
    #[arg(long = "api", value_delimiter = ',', default_value = "native,rest,fix")]
    pub apis: Vec<Api>,
    /// Orders a second, with Poisson arrivals
    #[arg(long, default_value_t = 2_500, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub rate: u32,
    /// The length of each run, after 4 s of warm-up
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=300))]
    pub seconds: u32,
    /// The runs of each API, which alternate
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub rounds: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Milestone {
    Acknowledged,
    /// The ledger has the order's claim or proven trade.
    Traded,
    Settled,
    /// The order was refused, or has finally failed.
    Failed,
}

enum Observation {
    Connected,
    Order(String, Milestone, Instant),
}

/// What the client of an API is given. It runs until its future is dropped.
struct ClientContext {
    endpoints: Endpoints,
    market: Arc<Market>,
    member: MemberId,
    orders: mpsc::UnboundedReceiver<NewOrder>,
    observer: Observer,
}

impl ClientContext {
    fn get_gateway_endpoint(&self) -> Result<&GatewayEndpoint> {
        let endpoint = self.endpoints.gateways.iter().find(|endpoint| endpoint.member_id == self.member);
        endpoint.with_context(|| format!("member {} has no gateway", self.member))
    }
}

#[derive(Clone)]
struct Observer(mpsc::UnboundedSender<Observation>);

impl Observer {
    fn report_connection(&self) {
        drop(self.0.send(Observation::Connected));
    }

    fn report_reply(&self, order_id: String, is_accepted: bool) {
        self.report_milestone(
            order_id,
            if is_accepted { Milestone::Acknowledged } else { Milestone::Failed },
        );
    }

    fn report_milestone(&self, order_id: String, milestone: Milestone) {
        drop(self.0.send(Observation::Order(order_id, milestone, Instant::now())));
    }
}

/// Latencies count from the time at which an order was due, and every figure omits the warm-up.
/// An order that has not settled was refused as overloaded, or has failed.
pub struct ClientReport {
    pub order_count: usize,
    pub settled_count: usize,
    pub acknowledgement_ms: Option<Percentiles>,
    pub trade_ms: Option<Percentiles>,
}

pub struct RunReport {
    pub api: Api,
    pub round: u32,
    pub load: ClientReport,
    pub probe: ClientReport,
}

impl RunReport {
    pub const HEADER: &str = "round  api      orders  settled  ack p50  ack p99  probe p50  probe p99  \
                              added p50  added p99  trade p50  trade p99  added p50  added p99";
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, load: ClientReport { order_count, settled_count, .. }, .. } = self;
        let api = format!("{:?}", self.api).to_lowercase();
        write!(formatter, "{round:>5}  {api:<6} {order_count:>8} {settled_count:>8}")?;
        let [ack, probe, trade, probe_trade] = [
            self.load.acknowledgement_ms,
            self.probe.acknowledgement_ms,
            self.load.trade_ms,
            self.probe.trade_ms,
        ]
        .map(|percentiles| {
            percentiles.map_or([f32::NAN; 2], |percentiles| [percentiles.p50, percentiles.p99])
        });
        let [added, added_to_trade] = [(ack, probe), (trade, probe_trade)]
            .map(|(load, probe)| [load[0] - probe[0], load[1] - probe[1]]);
        ([(ack, 9), (probe, 11), (added, 11), (trade, 11), (added_to_trade, 11)].into_iter())
            .try_for_each(|([p50, p99], width)| write!(formatter, "{p50:>width$.1}{p99:>width$.1}"))
    }
}

/// Calls `report_run` after each run.
pub async fn run_api_bench(
    options: &ApiBenchOptions,
    executable: &Path,
    mut report_run: impl FnMut(RunReport) -> Result<()>,
) -> Result<()> {
    for round in 1..=options.rounds {
        for &api in &options.apis {
            let report = run_on_new_sandbox(options, executable, api, round).await;
            report_run(report.with_context(|| format!("round {round} of {api:?} has failed"))?)?;
        }
    }
    Ok(())
}

async fn run_on_new_sandbox(
    options: &ApiBenchOptions,
    executable: &Path,
    api: Api,
    round: u32,
) -> Result<RunReport> {
    let directory = tempfile::tempdir()?;
    create_network(directory.path(), &create_sandbox_spec(Profile::Small), executable).await?;
    let network = Network::start(directory.path(), executable).await?;
    fund_sandbox(&network).await?;
    let (endpoints, market) = (network.get_endpoints(), network.load_market()?);
    let clients: Vec<_> =
        endpoints.members.iter().filter(|member| member.role == MemberRole::Client).collect();
    let measure_client = async |api, member: &MemberEndpoint, rate, seed| {
        let schedule = create_schedule(&market, rate, options.seconds, seed);
        let ((order_sender, orders), (observer, observations)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (endpoints, market, member) = (endpoints.clone(), market.clone(), member.id.clone());
        let context = ClientContext { endpoints, market, member, orders, observer: Observer(observer) };
        let mut tasks = JoinSet::new();
        match api {
            Api::Native => tasks.spawn(native::run_client(context)),
            Api::Rest => tasks.spawn(rest::run_client(context)),
            Api::Fix => tasks.spawn(fix::run_client(context)),
        };
        tokio::select! {
            biased;
            Some(result) = tasks.join_next() => result?.and(Err(anyhow!("the client has stopped"))),
            report = measure_orders(schedule, order_sender, observations) => report,
        }
    };
    let (load, probe) = tokio::try_join!(
        measure_client(api, clients[0], options.rate, 2 * round),
        measure_client(Api::Native, clients[1], options.rate.div_ceil(ORDERS_PER_PROBE), 2 * round + 1),
    )?;
    network.check_processes()?;
    Ok(RunReport { api, round, load, probe })
}

/// Returns each order with its offset. Each instrument is about twice as busy as the next.
fn create_schedule(market: &Market, rate: u32, seconds: u32, seed: u32) -> Vec<(Duration, NewOrder)> {
    let (mut rng, mut offset) = (ChaCha12Rng::seed_from_u64(seed.into()), Duration::ZERO);
    let create_order = |index| {
        offset += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / f64::from(rate));
        let instrument =
            &market.instruments[rng.random::<u32>().trailing_zeros() as usize % market.instruments.len()];
        let line = NewOrderLine {
            instrument: instrument.id.clone(),
            side: if rng.random() { Side::Buy } else { Side::Sell },
            quantity: rng.random_range(1..=100) * 10u64.pow(instrument.get_quantity_digits() + 1),
            limit_price: None,
        };
        let order = NewOrder {
            settlement_date: None,
            lifetime_ms: None,
            received_unix_ms: None,
            currency_values: Vec::new(),
            order_id: format!("order-{index}"),
            reference: String::new(),
            lines: vec![line],
            dealers: list_automatic_dealers(),
            mode: Mode::Optimistic,
            path_count: 1,
        };
        (offset, order)
    };
    (0..rate * (WARM_UP_SECONDS + seconds)).map(create_order).collect()
}

/// Fails if an order reaches a milestone twice.
async fn measure_orders(
    schedule: Vec<(Duration, NewOrder)>,
    order_sender: mpsc::UnboundedSender<NewOrder>,
    mut observations: mpsc::UnboundedReceiver<Observation>,
) -> Result<ClientReport> {
    let mut receive_observation = async || {
        timeout(STALL_TIMEOUT, observations.recv()).await.ok().flatten().context("the orders have stalled")
    };
    while !matches!(receive_observation().await?, Observation::Connected) {}
    let mut orders: HashMap<_, _> =
        schedule.iter().map(|(offset, order)| (order.order_id.clone(), (*offset, [false; 4]))).collect();
    let (started_at, order_count) = (Instant::now(), schedule.len());
    // A thread sleeps more precisely than a task, whose timers have a resolution of 1 ms.
    let _generator = std::thread::spawn(move || {
        let send_order = |(offset, order): (Duration, _)| {
            std::thread::sleep(offset.saturating_sub(started_at.elapsed()));
            order_sender.send(order).ok()
        };
        schedule.into_iter().try_for_each(send_order)
    });
    let (mut samples_ms, mut counts): ([Vec<f32>; 4], [usize; 4]) = Default::default();
    while counts[Milestone::Settled as usize] + counts[Milestone::Failed as usize] < order_count {
        let Observation::Order(order_id, milestone, time) = receive_observation().await? else { continue };
        let Some((offset, is_reached)) = orders.get_mut(&order_id) else { continue };
        if std::mem::replace(&mut is_reached[milestone as usize], true) {
            bail!("a report of order {order_id} was repeated");
        }
        counts[milestone as usize] += 1;
        if offset.as_secs() >= WARM_UP_SECONDS.into() {
            samples_ms[milestone as usize].push((time - (started_at + *offset)).as_secs_f32() * 1000.0);
        }
    }
    let [acknowledged_ms, traded_ms, settled_ms, failed_ms] = samples_ms;
    let [acknowledgement_ms, trade_ms] = [acknowledged_ms, traded_ms].map(Percentiles::compute);
    let (order_count, settled_count) = (settled_ms.len() + failed_ms.len(), settled_ms.len());
    Ok(ClientReport { order_count, settled_count, acknowledgement_ms, trade_ms })
}
