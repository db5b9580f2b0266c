//! Sessions: their end on a deposed replica, their transfer, and the holder id.

use std::time::Duration;

use crate::{
    cluster::{ALL, Cluster, list_peers},
    replica::Command,
};

/// Cuts off the leader, and returns its index and the id of its session.
fn isolate_leader(cluster: &mut Cluster) -> (usize, u64) {
    loop {
        let (leader, session) = cluster.wait_for_session();
        cluster.set_isolated(leader, true);
        // An overloaded machine may have changed the leader meanwhile.
        if cluster.wait_for_report(leader, |_| true).session == Some(session) {
            return (leader, session.id);
        }
        cluster.set_isolated(leader, false);
    }
}

fn count_records(records: impl IntoIterator<Item = (u64, u64)>, session_id: u64) -> usize {
    records.into_iter().filter(|record| record.0 == session_id).count()
}

#[test]
fn commit_nothing_on_a_deposed_leader() {
    for is_paused in [false, true] {
        let mut cluster = Cluster::start();
        let earlier_records = cluster.check_records();
        let (leader, session_id) = isolate_leader(&mut cluster);
        // A partitioned leader takes these writes while its lease lasts. A paused one takes them when it resumes.
        cluster.set_paused(leader, is_paused);
        cluster.send_command(leader, &Command::Write { session_id, record_count: 10, padding_bytes: 0 });
        cluster.wait_for("a successor", |view| {
            list_peers(leader).into_iter().find_map(|index| view.reports[index].as_ref()?.session)
        });
        cluster.set_paused(leader, false);
        assert!(cluster.probe_replica(leader).is_fenced);
        cluster.wait_for_report(leader, |report| {
            report.session.is_none() && report.is_fenced && !report.is_recovering
        });
        cluster.write_records(10, 0);
        cluster.set_isolated(leader, false);
        cluster.wait_until_converged();

        let expected_count = count_records(earlier_records, session_id);
        assert_eq!(count_records(cluster.check_records(), session_id), expected_count);
        assert!(count_records(cluster.view.lock().acknowledged.clone(), session_id) <= expected_count);
        cluster.check_disks();
    }
}

#[test]
fn leave_no_gap_when_the_lease_expires_within_a_session() {
    let mut cluster = Cluster::start();
    cluster.set_load(true);
    for _ in 0..3 {
        let leader = cluster.write_records(10, 0);
        list_peers(leader).into_iter().for_each(|index| cluster.set_paused(index, true));
        cluster.wait_for_report(leader, |report| report.is_fenced);
        // Between the fence and the end of the session, Raft rejects each write.
        std::thread::sleep(Duration::from_millis(200));
        list_peers(leader).into_iter().for_each(|index| cluster.set_paused(index, false));
    }
    cluster.check_disks();
}

#[test]
fn keep_the_holder_id_until_all_replicas_have_restarted_at_once() {
    let mut cluster = Cluster::start();
    let holder_id = cluster.wait_for_session().1.holder_id;
    for _ in 0..2 {
        let leader = cluster.write_records(1, 0);
        cluster.wait_until_converged();
        cluster.kill_replicas(&[leader]);
        assert_eq!(cluster.wait_for_session().1.holder_id, holder_id);
        cluster.start_replicas(&[leader]);
        cluster.wait_until_converged();
    }
    cluster.kill_replicas(&ALL);
    cluster.start_replicas(&ALL);
    assert_ne!(cluster.wait_for_session().1.holder_id, holder_id);
    let sessions = cluster.view.lock().sessions.clone();
    assert!(
        sessions.chunk_by(|left, right| left.holder_id == right.holder_id).all(|run| !run[0].is_takeover)
    );
    cluster.check_disks();
}

#[test]
fn report_a_takeover_only_if_no_commit_can_be_lost() {
    let mut cluster = Cluster::start();
    // An active session repeats its activation, which outlasts what the first recoveries have reported.
    for _ in 0..4 {
        cluster.write_records(1, 0);
        std::thread::sleep(Duration::from_millis(150));
    }
    let leader = cluster.write_records(1, 0);
    cluster.wait_until_converged();
    cluster.kill_replicas(&[leader]);
    assert!(cluster.wait_for_session().1.is_takeover);
    cluster.start_replicas(&[leader]);
    cluster.wait_until_converged();

    // Two disks are lost, and the replica that keeps the holder id lacks the last records.
    let survivor = list_peers(cluster.wait_for_leader())[0];
    let holder_id = cluster.wait_for_session().1.holder_id;
    cluster.set_isolated(survivor, true);
    cluster.write_records(5, 0);
    cluster.kill_replicas(&list_peers(survivor));
    let session_count = cluster.view.lock().sessions.len();
    list_peers(survivor).into_iter().for_each(|index| cluster.wipe_disk(index));
    cluster.start_replicas(&list_peers(survivor));
    cluster.set_isolated(survivor, false);
    let session = cluster.wait_for("a later session", |view| view.sessions.get(session_count).copied());
    assert_eq!((session.holder_id, session.is_takeover), (holder_id, false));
}

#[test]
fn replace_a_killed_leader_before_the_election_timeout() {
    const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);
    let mut cluster = Cluster::start_with(|options| options.election_timeout = ELECTION_TIMEOUT);
    let leader = cluster.write_records(1, 0);

    cluster.kill_replicas(&[leader]);

    // The lease is twice `ELECTION_TIMEOUT`, and openraft's own timer adds at least 4/3 of it.
    assert!(cluster.find_leader(&list_peers(leader), ELECTION_TIMEOUT * 13 / 4).is_some());
}

#[test]
fn replace_a_killed_leader_before_the_election_timeout_if_one_follower_has_the_last_entry() {
    const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);
    let mut cluster = Cluster::start_with(|options| options.election_timeout = ELECTION_TIMEOUT);
    let leader = cluster.wait_for_leader();
    let [lagging_index, current_index] = list_peers(leader);
    cluster.set_connected(leader, lagging_index, false);
    cluster.write_records(1, 0);

    cluster.kill_replicas(&[leader]);

    assert!(cluster.find_leader(&[current_index], ELECTION_TIMEOUT * 13 / 4).is_some());
}

#[test]
fn transfer_the_leadership_at_a_clean_stop() {
    let mut cluster = Cluster::start_with(|options| options.election_timeout = Duration::from_secs(1));
    let record_count = cluster.check_records().len();
    let (leader, session) = cluster.wait_for_session();
    cluster
        .send_command(leader, &Command::Write { session_id: session.id, record_count: 50, padding_bytes: 0 });
    cluster.stop_replica(leader);
    // No election can succeed from here on, so only a transfer during the stop explains another leader.
    let [first, second] = list_peers(leader);
    cluster.set_connected(first, second, false);
    cluster.wait_for("a successor", |view| {
        let mut reports = view.reports.iter().flatten();
        reports.find_map(|report| report.leader_index.filter(|index| usize::from(*index) != leader))
    });
    cluster.set_connected(first, second, true);
    assert_eq!(cluster.check_records().len(), record_count + 50);
}

#[test]
fn give_a_restarted_replica_the_cache_of_earlier_sessions() {
    let (mut cluster, mut restarted_indexes) = (Cluster::start(), Vec::new());
    // Nothing reports that a peer has received a chunk, so a slow machine needs more rounds.
    let has_earlier_chunks = (0..20).any(|_| {
        let (leader, session) = cluster.wait_for_session();
        // Since its restart, at most this many sessions have begun in rounds of this test.
        let later_count = restarted_indexes.iter().rev().position(|index| *index == leader);
        if later_count.is_some_and(|later_count| session.chunk_count > later_count + 1) {
            return true;
        }
        std::thread::sleep(Duration::from_millis(500));
        cluster.kill_replicas(&[leader]);
        cluster.start_replicas(&[leader]);
        cluster.write_records(1, 0);
        cluster.wait_until_converged();
        restarted_indexes.push(leader);
        false
    });
    assert!(has_earlier_chunks);
}
