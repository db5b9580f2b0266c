//! Follows a gateway's active replica by its health checks, as a load balancer in front of REST and FIX does.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use futures_util::future::join_all;
use tokio::{sync::watch, time::sleep};
use vireo_runtime::{ReplicaState, ReplicaStatus};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
#[error("the replica is unreachable or no longer active")]
pub(super) struct ConnectionLost;

/// The state of a client that outlasts its connections.
pub(super) trait ReplicaClient {
    /// Connects to the replica with `replica_index`, and serves that connection until it fails. Cancel safe.
    /// Any error but [`ConnectionLost`] ends the run.
    fn serve_connection(&mut self, replica_index: usize) -> impl Future<Output = Result<Infallible>> + Send;
}

/// Keeps `client` connected to the replica that became active last. `monitor_addresses` is by replica index.
pub(super) async fn follow_active_replica(
    monitor_addresses: &[String],
    client: &mut impl ReplicaClient,
) -> Result<()> {
    let (sender, mut active_index) = watch::channel(0);
    let checks =
        (monitor_addresses.iter().enumerate()).map(|(index, address)| check_replica(index, address, &sender));
    let connections = async {
        loop {
            let replica_index = *active_index.borrow_and_update();
            tokio::select! {
                Err(error) = client.serve_connection(replica_index) => {
                    error.downcast::<ConnectionLost>()?;
                    sleep(RECONNECT_DELAY).await;
                }
                _ = active_index.changed() => {}
            }
        }
    };
    tokio::select! {
        _ = join_all(checks), if monitor_addresses.len() > 1 => Ok(()),
        result = connections => result,
    }
}

/// Publishes `replica_index` whenever that replica becomes active. A deposed one may claim to be for a while longer.
async fn check_replica(replica_index: usize, monitor_address: &str, active_index: &watch::Sender<usize>) {
    let mut was_active = false;
    loop {
        if let Ok(status) = ReplicaStatus::fetch(monitor_address).await {
            let is_active = status.state == ReplicaState::Active;
            if is_active && !was_active {
                active_index
                    .send_if_modified(|index| std::mem::replace(index, replica_index) != replica_index);
            }
            was_active = is_active;
        }
        sleep(CHECK_INTERVAL).await;
    }
}
