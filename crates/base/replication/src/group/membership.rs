//! The leader's demotion of a lost replica, and its promotion when it responds again.
//!
//! With two voters, or one, every commit is on all of them. A committed change to that membership is followed by a marker,
//! which lets a replica start with a marked voter as its only peer. The marker's removal is committed before any promotion,
//! so a voter whose log has the marker in force holds every commit.
//!
//! The loss of a marked voter stops the group. So only a replica that a start could not ask for its position is demoted, and
//! one that merely lags keeps its vote. See `journal/demoted-replicas.md`.

use std::{convert::Infallible, sync::Arc, time::Duration};

use openraft::{ChangeMembers, async_runtime::watch::WatchReceiver};
use parking_lot::Mutex;

use super::{
    Raft,
    applier::Applier,
    link::{Link, REQUEST_TIMEOUT},
    messages::Request,
    types::{Command, Voters},
};
use crate::{GroupConfig, REPLICA_COUNT, Status};

/// A peer is lost after this many consecutive silent checks. Unlike a duration, that excludes a pause of the leader itself.
pub const CHECKS_PER_TIMEOUT: u32 = 10;

impl GroupConfig {
    pub(super) fn get_check_interval(&self) -> Duration {
        (self.demotion_timeout / CHECKS_PER_TIMEOUT).max(self.election_timeout)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    /// It has acknowledged a Raft request since the previous check, and has all that was committed then.
    Current,
    /// It has responded to some request since the previous check.
    Lagging,
    Silent,
    Lost,
}

#[derive(Debug, PartialEq, Eq)]
enum Change {
    SetVoters(Voters),
    MarkVoters(Voters),
}

/// `voters` and `marked_voters` must be committed, with no change of either in progress.
fn choose_change(voters: &Voters, marked_voters: &Voters, health: [Health; 3]) -> Option<Change> {
    let list_replicas =
        |expected| Voters::from_iter((0..REPLICA_COUNT).filter(|index| health[*index as usize] == expected));
    let current = list_replicas(Health::Current);
    if voters.len() == REPLICA_COUNT as usize {
        let is_one_lost = current.len() == 2 && list_replicas(Health::Lost).len() == 1;
        return is_one_lost.then_some(Change::SetVoters(current));
    }
    // Two voters still commit without the third, but one would wait for the second.
    let candidates =
        if voters.len() == 2 { &current | &list_replicas(Health::Lagging) } else { current.clone() };
    match candidates.difference(voters).next().filter(|_| voters.is_subset(&current)) {
        Some(_) if !marked_voters.is_empty() => Some(Change::MarkVoters(Voters::new())),
        Some(learner) => Some(Change::SetVoters(voters.iter().chain([learner]).copied().collect())),
        None => (marked_voters != voters).then(|| Change::MarkVoters(voters.clone())),
    }
}

/// Must run only while this replica leads, and only once all entries of earlier leaders are applied.
pub async fn manage_membership(
    raft: &Raft,
    applier: &Applier,
    link: &Arc<Link>,
    group: &GroupConfig,
    status: &Mutex<Status>,
) -> Infallible {
    let (metrics, mut silent_counts) = (raft.data_metrics(), [0; REPLICA_COUNT as usize]);
    loop {
        let previous = metrics.borrow_watched().clone();
        let previous_counts =
            group.list_peers().map(|peer_index| (peer_index, link.count_responses(peer_index)));
        tokio::time::sleep(group.get_check_interval()).await;
        let latest = metrics.borrow_watched().clone();
        let mut health = [Health::Current; REPLICA_COUNT as usize];
        for (peer_index, previous_count) in previous_counts {
            let [previous_ack, latest_ack] = [&previous, &latest]
                .map(|metrics| metrics.heartbeat.as_ref().and_then(|times| *times.get(&peer_index)?));
            let matched_id = latest.replication.as_ref().and_then(|ids| *ids.get(&peer_index)?);
            let silent_count = &mut silent_counts[peer_index as usize];
            let is_silent = link.count_responses(peer_index) == previous_count;
            *silent_count = if is_silent { CHECKS_PER_TIMEOUT.min(*silent_count + 1) } else { 0 };
            health[peer_index as usize] = match *silent_count {
                0 if latest_ack != previous_ack && matched_id >= previous.last_applied => Health::Current,
                0 => Health::Lagging,
                CHECKS_PER_TIMEOUT => Health::Lost,
                _ => Health::Silent,
            };
            if latest_ack == previous_ack {
                // Unlike a Raft request, it does not wait for the peer's disk.
                drop(link.send_request(peer_index, Request::GetPosition, REQUEST_TIMEOUT));
            }
        }
        status.lock().current_replicas =
            (0..REPLICA_COUNT).filter(|index| health[*index as usize] == Health::Current).collect();
        loop {
            let state = applier.get_committed_state();
            let Some(change) = choose_change(&state.list_voters(), &state.marked_voters, health) else {
                break;
            };
            tracing::info!(?change, ?health, "changing the voters");
            // Either call returns only once its entry is applied, or is known not to be in this leader's log.
            let result = match change {
                Change::SetVoters(voters) => {
                    raft.change_membership(ChangeMembers::ReplaceAllVoters(voters), true).await
                }
                Change::MarkVoters(voters) => raft.client_write(Command::MarkVoters(voters)).await,
            };
            if result.is_err() {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Health::*, *};

    /// Returns the changes until none is left.
    fn list_changes(voters: &[u8], marked_voters: &[u8], health: [Health; 3]) -> Vec<Change> {
        let [mut voters, mut marked_voters] =
            [voters, marked_voters].map(|set| Voters::from_iter(set.to_vec()));
        let apply_next_change = || {
            let change = choose_change(&voters, &marked_voters, health)?;
            match &change {
                Change::SetVoters(set) => voters = set.clone(),
                Change::MarkVoters(set) => marked_voters = set.clone(),
            }
            Some(change)
        };
        std::iter::from_fn(apply_next_change).take(10).collect()
    }

    #[test]
    fn demote_a_lost_replica_only_beside_two_current_ones() {
        let expected = [Change::SetVoters([0, 2].into()), Change::MarkVoters([0, 2].into())];
        assert_eq!(list_changes(&[0, 1, 2], &[], [Current, Lost, Current]), expected);
        for health in [
            [Current, Lost, Lagging],
            [Current, Lost, Lost],
            [Current, Lagging, Current],
            [Current, Silent, Current],
        ] {
            assert_eq!(list_changes(&[0, 1, 2], &[], health), []);
        }
    }

    #[test]
    fn remove_the_marker_before_each_promotion() {
        let expected = [
            Change::MarkVoters([].into()),
            Change::SetVoters([0, 1].into()),
            Change::MarkVoters([0, 1].into()),
        ];
        assert_eq!(list_changes(&[0], &[0], [Current, Current, Lost]), expected);
        let expected = [Change::MarkVoters([].into()), Change::SetVoters([0, 1, 2].into())];
        assert_eq!(list_changes(&[0, 1], &[0, 1], [Current; 3]), expected);
        assert_eq!(list_changes(&[0, 1], &[0, 1], [Current, Current, Silent]), []);
    }

    #[test]
    fn promote_a_lagging_replica_only_beside_two_current_voters() {
        let expected = [Change::MarkVoters([].into()), Change::SetVoters([0, 1, 2].into())];
        assert_eq!(list_changes(&[0, 1], &[0, 1], [Current, Current, Lagging]), expected);
        assert_eq!(list_changes(&[0, 1], &[0, 1], [Current, Lagging, Lagging]), []);
        assert_eq!(list_changes(&[0], &[0], [Current, Lagging, Lagging]), []);
    }
}
