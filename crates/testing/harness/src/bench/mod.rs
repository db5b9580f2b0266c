//! Finds the peak rate: the highest order rate, held for the full duration, at which 99.9% of tradable orders
//! settle at the best quote and on time.
//!
//! Each run replays a generated workload on a new network, and audits every result. The runs' data is deleted, so
//! the output directory ends with only the report and its figures.

mod audit;
mod counters;
mod figures;
mod monitor;
mod report;
mod search;
mod series;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;
pub use figures::{BenchResult, Measurement, RunResult, Verdict};
pub use search::SearchOptions;
use vireo_crypto::ProofScheme;
use vireo_workload::{
    GeneratorError, GeneratorOptions, InputError, Scenario, Workload, generate_workload, limits::MAX_ORDERS,
};

use self::{
    figures::{Machine, Settings},
    monitor::Monitor,
    search::{RunSpec, Search},
};
use crate::{
    faults::fit_topology,
    network::{Network, NetworkSpec, Profile, Topology},
    replay::{NetworkChoice, OverloadPolicy, Progress, ReplayOptions, ReplayPlan, read_topology},
};

pub const REPORT_FILE_NAME: &str = "report.html";
pub const RESULT_FILE_NAME: &str = "bench.json";
/// Holds the current run's network and replay output.
const RUN_DIRECTORY_NAME: &str = "run";
const WORKLOAD_DIRECTORY_NAME: &str = "workload";
/// A run passes if at most one in this many tradable orders is late or misses the best quote.
const ORDERS_PER_ALLOWED_MISS: u64 = 1000;

#[derive(Clone, Debug)]
pub struct BenchOptions {
    pub output_directory: PathBuf,
    pub profile: Profile,
    pub topology: Topology,
    pub proof_scheme: ProofScheme,
    /// A running network, which supplies `profile`, `topology` and `proof_scheme`. It serves one run, so it excludes `search`.
    pub network_directory: Option<PathBuf>,
    /// `seconds` is the full duration, and `rate` applies only without `search`.
    pub generator: GeneratorOptions,
    /// `None` for one run at the generator's rate.
    pub search: Option<SearchOptions>,
    /// Replaces the generator's windows and timeout, and adds faults. Its `settlement_date` is not used.
    pub scenario_file: Option<PathBuf>,
    pub overload_policy: OverloadPolicy,
    /// Whether to keep the last run's workload, history and node data.
    pub keeps_run_data: bool,
}

/// Input with which a benchmark cannot start.
#[derive(Debug, thiserror::Error)]
pub enum InvalidBench {
    #[error(transparent)]
    Generator(#[from] GeneratorError),
    #[error(transparent)]
    ScenarioFile(#[from] InputError),
    #[error("{}, {message}", path.display())]
    Scenario { path: PathBuf, message: String },
    #[error("{0}")]
    Search(String),
    #[error("a running network serves one run, so it requires a rate")]
    SearchOnRunningNetwork,
    #[error(transparent)]
    Network(anyhow::Error),
    #[error("the output directory {} is not a directory", .0.display())]
    OutputNotDirectory(PathBuf),
    #[error("{} exists already; remove it or choose another output directory", .0.display())]
    OutputExists(PathBuf),
}

#[derive(Clone, Copy, Debug)]
pub enum BenchProgress<'a> {
    RunStarted { rate: u64, seconds: u64 },
    Replaying(Progress),
    RunFinished(&'a RunResult),
}

/// Options that are known to be valid.
pub struct BenchPlan {
    options: BenchOptions,
    scenario: Option<Scenario>,
}

impl BenchPlan {
    /// Checks `options` and reads the scenario. It starts and writes nothing.
    pub fn load(mut options: BenchOptions) -> Result<Self, InvalidBench> {
        if let Some(directory) = &options.network_directory {
            if options.search.is_some() {
                return Err(InvalidBench::SearchOnRunningNetwork);
            }
            let network = Network::attach(directory).map_err(InvalidBench::Network)?;
            options.profile = network.get_endpoints().profile;
            options.topology = read_topology(&network, options.topology).map_err(InvalidBench::Network)?;
            options.proof_scheme =
                network.load_configuration().map_err(InvalidBench::Network)?.parameters.proof_scheme;
        }
        let mut scenario = None;
        if let Some(path) = &options.scenario_file {
            let loaded = scenario.insert(Scenario::load(path, options.profile.get_venue_count())?);
            options.topology = fit_topology(loaded, options.profile, options.topology)
                .map_err(|message| InvalidBench::Scenario { path: path.clone(), message })?;
            options.generator.challenge_window_ms = loaded.challenge_window_ms;
            options.generator.response_window_ms = loaded.response_window_ms;
            options.generator.quote_timeout_ms = loaded.quote_timeout_ms;
        }
        if let Some(search) = &mut options.search {
            let order_limit_rate = MAX_ORDERS as u64 / options.generator.seconds.max(1);
            search.max_rate = search.max_rate.min(order_limit_rate);
            search.validate().map_err(InvalidBench::Search)?;
            options.generator.rate = search.max_rate;
        }
        options.generator.validate()?;
        let directory = &options.output_directory;
        if directory.exists() && !directory.is_dir() {
            return Err(InvalidBench::OutputNotDirectory(directory.clone()));
        }
        let names = [REPORT_FILE_NAME, RESULT_FILE_NAME, RUN_DIRECTORY_NAME];
        match names.into_iter().map(|name| directory.join(name)).find(|path| path.exists()) {
            Some(path) => Err(InvalidBench::OutputExists(path)),
            None => Ok(Self { options, scenario }),
        }
    }

    /// Runs the benchmark. `executable` is the program that runs the nodes.
    ///
    /// The report is rewritten after each run, so an interrupted search keeps what it has measured.
    pub async fn run(
        &self,
        executable: &Path,
        report_progress: &dyn Fn(BenchProgress<'_>),
    ) -> anyhow::Result<BenchResult> {
        let BenchOptions { output_directory, generator, search, .. } = &self.options;
        fs::create_dir_all(output_directory)
            .with_context(|| format!("cannot create {}", output_directory.display()))?;
        let mut result =
            BenchResult::new(Settings::new(&self.options, self.scenario.as_ref()), Machine::read()?);
        let mut search = search.as_ref().map(|options| Search::new(options, generator.seconds));
        let mut next_spec = Some(match &search {
            Some(search) => search.get_first_run(),
            None => RunSpec { rate: generator.rate, seconds: generator.seconds },
        });
        while let Some(spec) = next_spec {
            report_progress(BenchProgress::RunStarted { rate: spec.rate, seconds: spec.seconds });
            let run = self.measure_run(spec, executable, report_progress).await?;
            report_progress(BenchProgress::RunFinished(&run));
            next_spec = (search.as_mut().filter(|_| !run.verdict.is_fault()))
                .and_then(|search| search.record_run(spec, run.verdict == Verdict::Passed));
            result.add_run(run);
            vireo_runtime::write_json(output_directory.join(RESULT_FILE_NAME), &result)?;
            let path = output_directory.join(REPORT_FILE_NAME);
            fs::write(&path, report::render_report(&result))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(result)
    }

    async fn measure_run(
        &self,
        spec: RunSpec,
        executable: &Path,
        report_progress: &dyn Fn(BenchProgress<'_>),
    ) -> anyhow::Result<RunResult> {
        let BenchOptions { profile, proof_scheme, overload_policy, keeps_run_data, .. } = self.options;
        let directory =
            RunDirectory::create(self.options.output_directory.join(RUN_DIRECTORY_NAME), keeps_run_data)?;
        let workload = self.generate_workload(spec)?;
        if keeps_run_data {
            workload.write(&directory.path.join(WORKLOAD_DIRECTORY_NAME))?;
        }
        let network = match &self.options.network_directory {
            Some(directory) => {
                NetworkSpec::from_workload(profile, &workload).check_network(&Network::attach(directory)?)?;
                NetworkChoice::Running(directory.clone())
            }
            None => NetworkChoice::New { profile, proof_scheme },
        };
        let options = ReplayOptions {
            output_directory: directory.path.clone(),
            network,
            topology: self.options.topology,
            speed: 1.0,
            overload_policy,
            has_history: keeps_run_data,
            discards_proofs: !keeps_run_data,
        };
        let plan = ReplayPlan::new(workload, profile, options)?;
        let report_replay_progress = |progress| report_progress(BenchProgress::Replaying(progress));
        let may_abandon = self.options.search.is_some();
        let monitor = Monitor::new(plan.get_workload(), spec, may_abandon, &report_replay_progress);
        let summary = plan.run_observed(executable, &monitor).await;
        Ok(monitor.into_result(summary))
    }

    fn generate_workload(&self, RunSpec { rate, seconds }: RunSpec) -> Result<Workload, GeneratorError> {
        let mut workload = generate_workload(&GeneratorOptions { rate, seconds, ..self.options.generator })?;
        if let Some(scenario) = &self.scenario {
            // The generated instruments and holdings are valid only on the generator's date.
            workload.scenario =
                Scenario { settlement_date: workload.scenario.settlement_date, ..scenario.clone() };
        }
        Ok(workload)
    }
}

/// Deletes a run's data when the run ends or is interrupted, unless it is kept.
struct RunDirectory {
    path: PathBuf,
    is_kept: bool,
}

impl RunDirectory {
    /// Replaces the directory of an earlier run of this benchmark.
    fn create(path: PathBuf, is_kept: bool) -> anyhow::Result<Self> {
        if path.exists() {
            fs::remove_dir_all(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { path, is_kept })
    }
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        if !self.is_kept
            && let Err(error) = fs::remove_dir_all(&self.path)
        {
            tracing::warn!(%error, "cannot delete {}", self.path.display());
        }
    }
}
