//! The conditions under which a leader with a quorum passes its session to a peer.
//!
//! Each compares the leader with its peers, so a fault that all three replicas share causes no takeover.

use std::{sync::Arc, time::Duration};

use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::sleep};
use vireo_protocol::wire::encode;

use super::{
    Raft,
    link::{Link, REQUEST_TIMEOUT},
    membership::CHECKS_PER_TIMEOUT,
    messages::{Request, Response},
    types::Command,
};
use crate::{GroupConfig, Reachability, Status, Uplink, streams::Operation};

const UPLINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once the leader has synced none of its new entries for `demotion_timeout`, while both peers vote and sync them.
pub async fn wait_for_disk_stall(raft: &Raft, group: &GroupConfig) {
    let (metrics, mut stalled_count) = (raft.metrics(), 0);
    loop {
        let previous = metrics.borrow_watched().clone();
        sleep(group.get_check_interval()).await;
        let latest = metrics.borrow_watched().clone();
        let get_synced_indexes = |replica_index: u8| {
            [&previous, &latest]
                .map(|metrics| Some((*metrics.replication.as_ref()?.get(&replica_index)?)?.index))
        };
        let [previous_index, latest_index] = get_synced_indexes(group.replica_index);
        let is_stalled = latest_index == previous_index && latest_index < previous.last_log_index;
        stalled_count = if is_stalled { CHECKS_PER_TIMEOUT.min(stalled_count + 1) } else { 0 };
        if stalled_count < CHECKS_PER_TIMEOUT {
            continue;
        }
        let is_syncing_voter = |peer_index: u8| {
            let [previous_index, latest_index] = get_synced_indexes(peer_index);
            latest_index > previous_index
                && latest.membership_config.voter_ids().any(|index| index == peer_index)
        };
        if group.list_peers().into_iter().all(is_syncing_voter) {
            return;
        }
        // The session may be waiting for its disk, and then writes nothing that the peers could sync.
        _ = raft.write(Command::Write(encode(&Vec::<Operation>::new()).into())).await;
    }
}

pub async fn probe_uplink(uplink: Arc<dyn Uplink>) -> Reachability {
    spawn_blocking(move || uplink.probe()).await.unwrap_or(Reachability::Uncertain)
}

/// Returns the index of a current voter whose uplink works both before and after a probe that shows the leader's as
/// unreachable. The end of a halt cannot look like that.
pub async fn wait_for_connected_peer(link: &Arc<Link>, group: &GroupConfig, status: &Mutex<Status>) -> u8 {
    let Some(uplink) = &group.uplink else { return std::future::pending().await };
    let is_connected_voter = async |peer_index: u8| {
        let is_candidate = {
            let status = status.lock();
            status.voters.contains(&peer_index) && status.current_replicas.contains(&peer_index)
        };
        is_candidate
            && matches!(
                link.send_request(peer_index, Request::ProbeUplink, REQUEST_TIMEOUT).await,
                Ok(Response::Uplink { is_reachable: true })
            )
    };
    loop {
        sleep(UPLINK_CHECK_INTERVAL).await;
        for peer_index in group.list_peers() {
            if uplink.is_lost()
                && is_connected_voter(peer_index).await
                && probe_uplink(uplink.clone()).await == Reachability::Unreachable
                && is_connected_voter(peer_index).await
                && uplink.is_lost()
            {
                return peer_index;
            }
        }
    }
}
