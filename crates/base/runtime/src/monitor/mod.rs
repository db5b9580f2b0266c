//! A node's `/metrics`, `/healthz` and `/readyz`, and a gateway's `/replica`.
//!
//! The server has its own thread, so it answers while the node recovers its disk or its event loop is stuck. It
//! reads nothing until a request arrives.

mod disk;
pub(crate) mod process;
mod replica;
mod sources;

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Context;
use axum::{
    Router,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::{Instant, timeout},
};
use vireo_metrics::Report;
use vireo_protocol::Header;

pub use self::{
    disk::DiskHealth,
    replica::{ReplicaState, ReplicaStatus},
    sources::MetricsSource,
};
use crate::{DiskFault, HttpServer, NodeConfig, SystemClock, WallClock};

/// An event loop that takes longer to answer a probe is not live.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Requests share a result for this long, which bounds what any number of them can cost the node.
const CACHE_LIFETIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    /// No event loop runs yet, or that of an epoch has ended and the next has not begun.
    Starting,
    /// Another replica runs the gateway's event loop.
    Standby,
    Unresponsive,
    /// It precedes every other state, since it may cause them, and no restart ends it.
    DiskFault(DiskFault),
    CatchingUp,
    Ready,
}

impl Health {
    fn is_live(self) -> bool {
        self != Self::Unresponsive
    }

    fn is_ready(self) -> bool {
        self == Self::Ready
    }

    fn create_response(self, is_passing: bool) -> (StatusCode, String) {
        let text = match self {
            Self::Starting => "starting",
            Self::Standby => "standby",
            Self::Unresponsive => "unresponsive",
            Self::DiskFault(fault) => fault.into(),
            Self::CatchingUp => "catching-up",
            Self::Ready => "ready",
        };
        (if is_passing { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, format!("{text}\n"))
    }
}

/// A request for the state of a node's event loop.
pub struct Probe(oneshot::Sender<(Health, Report)>);

impl Probe {
    /// `header` is the latest certified one that the node holds.
    pub fn send_answer(self, is_ready: bool, header: Option<&Header>, mut report: Report) {
        if let Some(header) = header {
            let age_ms = SystemClock.get_unix_time_ms() as f64 - header.wall_time_ms as f64;
            report.add_gauge(
                "vireo_ledger_height",
                "The latest certified height that the node holds",
                header.height,
            );
            report.add_gauge(
                "vireo_ledger_block_age_seconds",
                "The node's clock minus the timestamp of that block",
                age_ms / 1e3,
            );
        }
        // The request may have timed out.
        let _ = self.0.send((if is_ready { Health::Ready } else { Health::CatchingUp }, report));
    }
}

struct Cache<T>(Mutex<Option<(Instant, T)>>);

impl<T: Clone> Cache<T> {
    async fn get_or_compute(&self, compute: impl Future<Output = T>) -> T {
        let requested_at = Instant::now();
        let mut entry = self.0.lock().await;
        match &*entry {
            Some((expires_at, value)) if requested_at < *expires_at => value.clone(),
            _ => {
                let value = compute.await;
                entry.insert((Instant::now() + CACHE_LIFETIME, value)).1.clone()
            }
        }
    }
}

struct Shared {
    data_directory: PathBuf,
    disk_health: DiskHealth,
    probe_sender: parking_lot::Mutex<Option<mpsc::Sender<Probe>>>,
    get_replica_status: OnceLock<Box<dyn Fn() -> ReplicaStatus + Send + Sync>>,
    answer: Cache<(Health, Report)>,
    text: Cache<String>,
}

impl Shared {
    fn get_replica_status(&self) -> Option<ReplicaStatus> {
        let mut status = self.get_replica_status.get()?();
        if let Some(fault) = self.disk_health.get_fault() {
            status.obstacle = Some(format!("{fault}: it cannot write to data_directory"));
            if status.state == ReplicaState::Standby {
                status.state = ReplicaState::Recovering;
            }
        }
        Some(status)
    }

    async fn probe_node(&self) -> (Health, Report) {
        let (health, report) = self.probe_event_loop().await;
        (self.disk_health.get_fault().map_or(health, Health::DiskFault), report)
    }

    async fn probe_event_loop(&self) -> (Health, Report) {
        if self.get_replica_status().is_some_and(|status| status.state == ReplicaState::Standby) {
            return (Health::Standby, Report::default());
        }
        let Some(probe_sender) = self.probe_sender.lock().clone() else {
            return (Health::Starting, Report::default());
        };
        let send_probe = async {
            let (sender, receiver) = oneshot::channel();
            probe_sender.send(Probe(sender)).await.ok()?;
            receiver.await.ok()
        };
        let wait_for_answer = async {
            match timeout(PROBE_TIMEOUT, send_probe).await {
                Ok(answer) => answer.unwrap_or((Health::Starting, Report::default())),
                Err(_) => (Health::Unresponsive, Report::default()),
            }
        };
        self.answer.get_or_compute(wait_for_answer).await
    }

    async fn collect_metrics(&self) -> String {
        let (health, mut report) = self.probe_node().await;
        report.add_gauge("vireo_live", "1 unless the event loop is stuck", health.is_live());
        report.add_gauge("vireo_ready", "1 once the node has caught up", health.is_ready());
        if let Some(status) = self.get_replica_status() {
            status.report_metrics(&mut report);
        }
        process::report_metrics(&self.data_directory, &mut report);
        sources::report_metrics(&mut report);
        report.encode_text()
    }
}

/// Serves the node's `metrics_listen_address`, if it has one, until it is dropped.
pub struct Monitor {
    shared: Arc<Shared>,
    _server: Option<HttpServer>,
}

impl Monitor {
    /// The calling thread must be outside any async runtime.
    pub fn start(config: &NodeConfig) -> anyhow::Result<Self> {
        Self::start_with(config, DiskHealth::start(config.data_directory.clone())?)
    }

    fn start_with(config: &NodeConfig, disk_health: DiskHealth) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            data_directory: config.data_directory.clone(),
            disk_health,
            probe_sender: Default::default(),
            get_replica_status: OnceLock::new(),
            answer: Cache(Mutex::default()),
            text: Cache(Mutex::default()),
        });
        let start_server = |address| {
            let router = Router::new()
                .route("/metrics", get(serve_metrics))
                .route(replica::REPLICA_PATH, get(serve_replica_status))
                .route("/healthz", get(check_liveness))
                .route("/readyz", get(check_readiness));
            HttpServer::start("monitor", address, router.with_state(shared.clone()))
        };
        let server = config.metrics_listen_address.map(start_server).transpose();
        Ok(Self { _server: server.context("cannot serve metrics_listen_address")?, shared })
    }

    pub fn get_disk_health(&self) -> DiskHealth {
        self.shared.disk_health.clone()
    }

    /// Serves the result of `get_status`, which runs on the monitor's thread. Only the first call takes effect.
    pub fn serve_replica_status(&self, get_status: impl Fn() -> ReplicaStatus + Send + Sync + 'static) {
        self.shared.get_replica_status.get_or_init(|| Box::new(get_status));
    }

    /// Returns the probes that the event loop must answer from now on. Only the latest call's receiver gets any.
    pub fn open_probes(&self) -> mpsc::Receiver<Probe> {
        let (sender, receiver) = mpsc::channel(1);
        *self.shared.probe_sender.lock() = Some(sender);
        receiver
    }
}

async fn serve_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    (
        [(CONTENT_TYPE, vireo_metrics::CONTENT_TYPE)],
        shared.text.get_or_compute(shared.collect_metrics()).await,
    )
}

async fn serve_replica_status(State(shared): State<Arc<Shared>>) -> Result<impl IntoResponse, StatusCode> {
    let status = shared.get_replica_status().ok_or(StatusCode::NOT_FOUND)?;
    Ok(([(CONTENT_TYPE, "application/json")], serde_json::to_string(&status).expect("a status encodes")))
}

async fn check_liveness(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let (health, _) = shared.probe_node().await;
    health.create_response(health.is_live())
}

async fn check_readiness(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let (health, _) = shared.probe_node().await;
    health.create_response(health.is_ready())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_monitor(check_disk: fn() -> std::io::Result<()>) -> Monitor {
        let config = "name = 'a'\nrole = 'challenger'\nkey_file = 'a'\ndata_directory = 'a'\ngenesis_file = 'a'\n\
                      addresses_file = 'a'\nlisten_address = '127.0.0.1:0'\nworker_thread_count = 1";
        let disk_health = DiskHealth::start_checks(Duration::from_millis(1), check_disk).unwrap();
        Monitor::start_with(&toml::from_str(config).unwrap(), disk_health).unwrap()
    }

    #[tokio::test]
    async fn report_a_full_disk_although_the_event_loop_is_ready() {
        let monitor = start_monitor(|| Err(std::io::ErrorKind::StorageFull.into()));
        while monitor.get_disk_health().get_fault().is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let mut probes = monitor.open_probes();
        let answer = async { probes.recv().await.unwrap().send_answer(true, None, Report::default()) };
        let ((health, _), ()) = tokio::join!(monitor.shared.probe_node(), answer);
        assert_eq!(
            health.create_response(health.is_ready()),
            (StatusCode::SERVICE_UNAVAILABLE, "disk-full\n".to_owned())
        );
        assert!(health.is_live());

        monitor.serve_replica_status(|| ReplicaStatus {
            state: ReplicaState::Standby,
            ..ReplicaStatus::default()
        });
        let ReplicaStatus { state, obstacle, .. } = monitor.shared.get_replica_status().unwrap();
        assert!(state == ReplicaState::Recovering && obstacle.unwrap().starts_with("disk-full"));
    }

    #[tokio::test(start_paused = true)]
    async fn follow_a_node_from_its_start_until_its_event_loop_is_stuck_and_ends() {
        let monitor = start_monitor(|| Ok(()));
        let read_health = async || {
            tokio::time::sleep(2 * CACHE_LIFETIME).await;
            let (health, _) = monitor.shared.probe_node().await;
            (health.is_live(), health.is_ready())
        };
        assert_eq!(read_health().await, (true, false));

        let mut probes = monitor.open_probes();
        for is_ready in [false, true] {
            let answer =
                async { probes.recv().await.unwrap().send_answer(is_ready, None, Report::default()) };
            assert_eq!(tokio::join!(read_health(), answer).0, (true, is_ready));
        }

        assert_eq!(read_health().await, (false, false));
        assert!(monitor.shared.collect_metrics().await.contains("\nvireo_live 0.0\n"));

        drop(probes);
        assert_eq!(read_health().await, (true, false));
    }
}
