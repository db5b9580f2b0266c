//! Offers the same open-loop orders to one gateway through each of its APIs in turn, and compares their latencies.
//!
//! Each run has a new sandbox, so no API pays for the state or the subscriptions of another. In each, a second member
//! of the gateway sends a few orders through the native API: a probe that meets the same disk and CPU contention,
//! and without faults the same venue.

mod fix;
mod native;
mod orders;
mod replicas;
mod rest;

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
pub use orders::ClientReport;
use tokio::{sync::mpsc, task::JoinSet};
use vireo_ceremony::LoadMarket;
use vireo_gateway::api::NewOrder;
use vireo_market::{Market, MemberId, MemberRole};
use vireo_workload::Scenario;

use self::orders::{Milestone, Observer, OrderDriver, WARM_UP_SECONDS, create_schedule};
use crate::{
    bench::InvalidBench,
    faults::{FaultInjector, FaultReport, fit_topology},
    history::HistoryWriter,
    network::{
        Endpoints, GatewayEndpoint, MemberEndpoint, Network, NetworkSpec, Profile, Topology, create_network,
    },
    replay::ReplayClock,
    sandbox::{connect_member, create_sandbox_spec, fund_sandbox},
};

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
    /// Take windows, timeout, sites and faults from this scenario.toml. Its times count from the end of the warm-up
    #[arg(long, value_name = "FILE")]
    pub scenario: Option<PathBuf>,
    #[command(flatten)]
    pub topology: Topology,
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

    fn get_member_endpoint(&self) -> Result<&MemberEndpoint> {
        let endpoint = self.endpoints.members.iter().find(|endpoint| endpoint.id == self.member);
        endpoint.with_context(|| format!("member {} is unknown", self.member))
    }

    /// Returns the `host:port` of the monitor of each replica of the member's gateway.
    fn list_monitor_addresses(&self) -> Result<Vec<String>> {
        let processes = self.endpoints.select_processes(&self.get_member_endpoint()?.gateway)?;
        let addresses =
            processes.iter().map(|process| Some(process.metrics_url?.split('/').nth(2)?.to_owned()));
        addresses.collect::<Option<_>>().context("a replica has no monitor")
    }
}

pub struct RunReport {
    pub api: Api,
    pub round: u32,
    pub load: ClientReport,
    pub probe: ClientReport,
    pub injected: FaultReport,
}

impl RunReport {
    pub const HEADER: &str = "round  api      orders  settled    worse      gap  ack p50  ack p99  probe p50  probe p99  \
                              added p50  added p99  trade p50  trade p99  added p50  added p99";
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            round,
            load: ClientReport { order_count, settled_count, worse_quote_count, longest_gap_ms, .. },
            ..
        } = self;
        let api = format!("{:?}", self.api).to_lowercase();
        write!(
            formatter,
            "{round:>5}  {api:<6} {order_count:>8} {settled_count:>8} {worse_quote_count:>8} {longest_gap_ms:>8.1}"
        )?;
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

/// Options that are known to be valid.
pub struct ApiBenchPlan {
    options: ApiBenchOptions,
    spec: NetworkSpec,
    scenario: Option<Scenario>,
}

impl ApiBenchPlan {
    /// Checks `options` and reads the scenario. It starts and writes nothing.
    pub fn load(options: ApiBenchOptions) -> Result<Self, InvalidBench> {
        let (mut spec, mut scenario) = (create_sandbox_spec(Profile::Small), None);
        spec.topology = options.topology;
        if let Some(path) = &options.scenario {
            let loaded = scenario.insert(Scenario::load(path, spec.profile.get_venue_count())?);
            if !loaded.rolls.is_empty() {
                return Err(InvalidBench::Scenario {
                    path: path.clone(),
                    message: "rolls apply only to a replay".into(),
                });
            }
            spec.topology = fit_topology(loaded, spec.profile, spec.topology)
                .map_err(|message| InvalidBench::Scenario { path: path.clone(), message })?;
            spec.apply_scenario(loaded);
        }
        Ok(Self { options, spec, scenario })
    }

    /// Calls `report_run` after each run.
    pub async fn run(
        &self,
        executable: &Path,
        mut report_run: impl FnMut(RunReport) -> Result<()>,
    ) -> Result<()> {
        for round in 1..=self.options.rounds {
            for &api in &self.options.apis {
                let report = self.run_on_new_sandbox(executable, api, round).await;
                report_run(report.with_context(|| format!("round {round} of {api:?} has failed"))?)?;
            }
        }
        Ok(())
    }

    async fn run_on_new_sandbox(&self, executable: &Path, api: Api, round: u32) -> Result<RunReport> {
        let directory = tempfile::tempdir()?;
        create_network(directory.path(), &self.spec, executable).await?;
        let prepare_faults = |network: &mut Network| {
            self.scenario.as_ref().map(|scenario| FaultInjector::prepare(scenario, network)).transpose()
        };
        let (network, injector) = Network::start_with(directory.path(), executable, prepare_faults).await?;
        let network = Arc::new(network);
        fund_sandbox(&network).await?;
        if let Some(injector) = &injector {
            injector.save_snapshots(&network).await?;
        }
        let (endpoints, market, mut tasks) =
            (network.get_endpoints(), network.load_market()?, JoinSet::new());
        let mut clients = endpoints.members.iter().filter(|member| member.role == MemberRole::Client);
        if injector.is_none() {
            // A client stays at one venue. At the other one, the probe would trade sooner than the load through any API.
            for client in clients.clone().take(2) {
                connect_member(endpoints, client).await?.set_venues(client.id.clone(), vec![0]).await?;
            }
        }
        let mut start_client = |api, rate, seed| {
            let member = clients.next().context("the sandbox has too few clients")?.id.clone();
            let (driver, orders, observer) = OrderDriver::new();
            let context = ClientContext {
                endpoints: endpoints.clone(),
                market: market.clone(),
                member,
                orders,
                observer,
            };
            match api {
                Api::Native => tasks.spawn(native::run_client(context)),
                Api::Rest => tasks.spawn(rest::run_client(context)),
                Api::Fix => tasks.spawn(fix::run_client(context)),
            };
            anyhow::Ok((driver, create_schedule(&market, rate, self.options.seconds, seed)))
        };
        let (mut load, load_schedule) = start_client(api, self.options.rate, 2 * round)?;
        let (mut probe, probe_schedule) =
            start_client(Api::Native, self.options.rate.div_ceil(ORDERS_PER_PROBE), 2 * round + 1)?;
        let measure_clients = async {
            tokio::try_join!(load.wait_until_connected(), probe.wait_until_connected())?;
            let history = HistoryWriter::create_discarding();
            let (started_at, clock) =
                (history.get_instant(0), ReplayClock::new(u64::from(WARM_UP_SECONDS) * 1_000_000, 1.0));
            let trading = async {
                tokio::try_join!(
                    load.measure_orders(load_schedule, started_at),
                    probe.measure_orders(probe_schedule, started_at)
                )
            };
            match &injector {
                Some(injector) => injector.run_with(&network, &history, clock, trading).await,
                None => Ok((trading.await?, FaultReport::default())),
            }
        };
        let result = tokio::select! {
            biased;
            Some(result) = tasks.join_next() => result?.and(Err(anyhow!("a client has stopped"))),
            result = measure_clients => result,
        };
        network.check_processes()?;
        let ((load, probe), injected) = result?;
        Ok(RunReport { api, round, load, probe, injected })
    }
}
