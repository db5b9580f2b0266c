//! The state of one replica of a gateway, which its monitor serves at `/replica` and as metrics.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, ensure};
use axum::{
    body::{Body, to_bytes},
    http::{Request, header::HOST},
};
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;
use tokio::{net::TcpStream, time::timeout};
use vireo_metrics::Report;

pub(super) const REPLICA_PATH: &str = "/replica";
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_STATUS_BYTES: usize = 16 << 10;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumIter,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum ReplicaState {
    /// It has not yet fetched all that its disk may have lost.
    #[default]
    Recovering,
    /// It stores what another replica writes, and can take over.
    Standby,
    /// It may write, and its core is not yet ready.
    Starting,
    /// It may write, and its core has become ready.
    Active,
}

/// A gateway without peers is replica 0, and its own only voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica_index: u8,
    pub replica_count: u8,
    pub state: ReplicaState,
    /// Why the replica cannot recover, or what its takeover would change.
    pub obstacle: Option<String>,
    /// The winner of the last election that this replica knows of, which may have stopped since.
    pub leader_index: Option<u8>,
    pub voters: BTreeSet<u8>,
    /// Known only on the leader: the replicas that respond and have caught up, including itself.
    pub current_replicas: BTreeSet<u8>,
}

impl ReplicaStatus {
    /// Returns whether this replica is active, and every replica votes and has caught up. Any one of three may then stop.
    pub fn is_group_complete(&self) -> bool {
        let counts = [self.voters.len(), self.current_replicas.len()];
        self.state == ReplicaState::Active && counts == [usize::from(self.replica_count); 2]
    }

    /// Requests the status from the monitor at `address`, which is `host:port`.
    pub async fn fetch(address: &str) -> anyhow::Result<Self> {
        let exchange = async {
            let stream = TokioIo::new(TcpStream::connect(address).await?);
            let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
            tokio::spawn(connection);
            let request = Request::get(REPLICA_PATH).header(HOST, address).body(Body::empty())?;
            let response = sender.send_request(request).await?;
            ensure!(response.status().is_success(), "the response has status {}", response.status());
            Ok(serde_json::from_slice(&to_bytes(Body::new(response.into_body()), MAX_STATUS_BYTES).await?)?)
        };
        let result = timeout(FETCH_TIMEOUT, exchange).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.with_context(|| format!("cannot read http://{address}{REPLICA_PATH}"))
    }

    pub(super) fn report_metrics(&self, report: &mut Report) {
        let states = ReplicaState::iter().map(|state| (<&str>::from(state), state == self.state));
        report.add_gauges("vireo_replica_state", "1 for the state of this replica", "state", states);
        report.add_gauge(
            "vireo_replica_obstacle",
            "1 while /replica names an obstacle",
            self.obstacle.is_some(),
        );
        report.add_gauge("vireo_replica_count", "The gateway's replicas", u64::from(self.replica_count));
        report.add_gauge("vireo_replica_voters", "The replicas that vote", self.voters.len());
        report.add_gauge(
            "vireo_replicas_current",
            "On the leader, the replicas that respond and have caught up",
            self.current_replicas.len(),
        );
    }
}
