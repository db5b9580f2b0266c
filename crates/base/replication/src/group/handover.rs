//! The conditions under which a leader with a quorum passes its session to a peer.
//!
//! Each compares the leader with its peers, so a fault that all three replicas share causes no takeover.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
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
use crate::{Committee, GroupConfig, Reachability, Status, Uplink, streams::Operation};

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

pub async fn probe_uplink(uplink: Arc<dyn Uplink>, committee: Committee) -> Reachability {
    spawn_blocking(move || uplink.probe(committee)).await.unwrap_or(Reachability::Uncertain)
}

/// Returns the index of a current voter that reaches a committee both before and after a probe that shows it as unreachable
/// for the leader, with that committee. The end of an outage cannot look like that. The voter also reaches each committee
/// that the leader does, so the session does not return.
pub async fn wait_for_connected_peer(
    link: &Arc<Link>,
    group: &GroupConfig,
    status: &Mutex<Status>,
) -> (u8, Committee) {
    let Some(uplink) = &group.uplink else { return std::future::pending().await };
    let list_committees = |expected: Reachability| {
        let committees = uplink.list_committees().into_iter();
        Vec::from_iter(committees.filter(|(_, actual)| *actual == expected).map(|(committee, _)| committee))
    };
    let is_connected_voter = async |peer_index: u8, committee: Committee| {
        let is_candidate = {
            let status = status.lock();
            status.voters.contains(&peer_index) && status.current_replicas.contains(&peer_index)
        };
        is_candidate
            && matches!(
                link.send_request(peer_index, Request::ProbeUplink(committee), REQUEST_TIMEOUT).await,
                Ok(Response::Uplink { is_reachable: true })
            )
    };
    let is_lost = |committee| list_committees(Reachability::Unreachable).contains(&committee);
    loop {
        sleep(UPLINK_CHECK_INTERVAL).await;
        for committee in list_committees(Reachability::Unreachable) {
            for peer_index in group.list_peers() {
                if !(is_lost(committee)
                    && is_connected_voter(peer_index, committee).await
                    && probe_uplink(uplink.clone(), committee).await == Reachability::Unreachable)
                {
                    continue;
                }
                let required = list_committees(Reachability::Reachable).into_iter().chain([committee]);
                let results =
                    join_all(required.map(|required| is_connected_voter(peer_index, required))).await;
                if !results.contains(&false) && is_lost(committee) {
                    return (peer_index, committee);
                }
            }
        }
    }
}
