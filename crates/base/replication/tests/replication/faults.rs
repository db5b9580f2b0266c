//! No acknowledged record is lost with one failed, empty or older disk at a time.

use std::{path::PathBuf, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::cluster::{ALL, Cluster, OBSERVATION_PERIOD, list_peers};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Stop,
    Pause,
    Partition,
    Wipe,
    RollBack,
}

impl Fault {
    const ALL: [Self; 6] = [Self::Kill, Self::Stop, Self::Pause, Self::Partition, Self::Wipe, Self::RollBack];

    fn begin(self, cluster: &mut Cluster, index: usize, older_disks: &[PathBuf]) {
        match self {
            Self::Kill | Self::Wipe | Self::RollBack => cluster.kill_replicas(&[index]),
            Self::Stop => cluster.stop_replica(index),
            Self::Pause => cluster.set_paused(index, true),
            Self::Partition => cluster.set_isolated(index, true),
        }
        match self {
            Self::Wipe => cluster.wipe_disk(index),
            Self::RollBack => cluster.restore_disk(index, &older_disks[index]),
            _ => {}
        }
    }

    fn end(self, cluster: &mut Cluster, index: usize) {
        match self {
            Self::Kill | Self::Stop | Self::Wipe | Self::RollBack => cluster.start_replicas(&[index]),
            Self::Pause => cluster.set_paused(index, false),
            Self::Partition => cluster.set_isolated(index, false),
        }
    }
}

/// Copies all disks in a power loss.
fn save_disks(cluster: &mut Cluster) -> [PathBuf; 3] {
    cluster.kill_replicas(&ALL);
    let disks = ALL.map(|index| cluster.save_disk(index));
    cluster.start_replicas(&ALL);
    cluster.wait_until_recovered();
    disks
}

/// Applies `fault` under load to the leader, and then to a follower. The other two must keep committing.
fn apply_fault_to_each_role(fault: Fault) {
    let mut cluster = Cluster::start();
    let older_disks = if fault == Fault::RollBack { save_disks(&mut cluster).to_vec() } else { Vec::new() };
    cluster.set_load(true);
    for distance_from_leader in [0, 1] {
        let index = (cluster.write_records(20, 0) + distance_from_leader) % 3;
        fault.begin(&mut cluster, index, &older_disks);
        cluster.wait_for("a session on another replica", |view| {
            list_peers(index).into_iter().find_map(|peer_index| view.reports[peer_index].as_ref()?.session)
        });
        cluster.write_records(20, 0);
        cluster.check_records();
        fault.end(&mut cluster, index);
        cluster.wait_until_recovered();
    }
    cluster.check_disks();
}

#[test]
fn lose_nothing_when_each_role_is_killed() {
    apply_fault_to_each_role(Fault::Kill);
}

#[test]
fn lose_nothing_when_each_role_is_paused() {
    apply_fault_to_each_role(Fault::Pause);
}

#[test]
fn lose_nothing_when_each_role_is_partitioned() {
    apply_fault_to_each_role(Fault::Partition);
}

#[test]
fn lose_nothing_when_each_role_is_wiped() {
    apply_fault_to_each_role(Fault::Wipe);
}

#[test]
fn lose_nothing_when_each_role_is_rolled_back() {
    apply_fault_to_each_role(Fault::RollBack);
}

/// Commits 20 records while one replica is down, and returns the leader, the follower that has them, and that replica.
fn commit_on_two_replicas(cluster: &mut Cluster) -> [usize; 3] {
    let lagging_index = list_peers(cluster.wait_for_leader())[0];
    cluster.kill_replicas(&[lagging_index]);
    let leader = cluster.write_records(20, 0);
    [leader, 3 - leader - lagging_index, lagging_index]
}

/// The follower that holds the records loses them, and then has a majority with the replica that never had them.
fn return_follower_while_the_leader_is_down(fault: Fault) {
    let mut cluster = Cluster::start();
    let older_disks = save_disks(&mut cluster);
    let [leader, follower, lagging_index] = commit_on_two_replicas(&mut cluster);
    cluster.kill_replicas(&[leader]);
    fault.begin(&mut cluster, follower, &older_disks);
    cluster.start_replicas(&[follower, lagging_index]);
    if cluster.find_leader(&[follower, lagging_index], OBSERVATION_PERIOD).is_some() {
        cluster.check_records();
    }
    let expected = format!("replica {leader} does not answer");
    cluster.wait_for_report(follower, |report| {
        report.obstacle.as_ref().is_some_and(|text| text.contains(&expected))
    });
    cluster.start_replicas(&[leader]);
    cluster.check_disks();
}

#[test]
fn lose_nothing_when_a_follower_returns_empty_while_the_leader_is_down() {
    return_follower_while_the_leader_is_down(Fault::Wipe);
}

#[test]
fn lose_nothing_when_a_follower_returns_older_while_the_leader_is_down() {
    return_follower_while_the_leader_is_down(Fault::RollBack);
}

#[test]
fn elect_nobody_below_the_position_of_a_peer_that_stopped_after_its_answer() {
    let mut cluster = Cluster::start();
    let older_disks = save_disks(&mut cluster);
    let [leader, follower, lagging_index] = commit_on_two_replicas(&mut cluster);
    cluster.kill_replicas(&[leader]);
    Fault::RollBack.begin(&mut cluster, follower, &older_disks);
    // The two others each get the former leader's answer, while it never gets both of theirs.
    cluster.set_connected(follower, lagging_index, false);
    for index in [follower, lagging_index] {
        cluster.start_replicas(&[leader, index]);
        cluster.wait_for_report(index, |report| {
            let expected = format!("replica {} does not answer", 3 - leader - index);
            report.obstacle.as_ref().is_some_and(|text| text.contains(&expected))
        });
        // The obstacle names the first silent peer, which does not show that the other one has answered.
        std::thread::sleep(Duration::from_millis(500));
        cluster.kill_replicas(&[leader]);
        cluster.set_connected(leader, index, false);
    }
    cluster.set_connected(follower, lagging_index, true);
    if cluster.find_leader(&[follower, lagging_index], OBSERVATION_PERIOD).is_some() {
        cluster.check_records();
    }
    cluster.set_isolated(leader, false);
    cluster.start_replicas(&[leader]);
    cluster.check_disks();
}

#[test]
fn lose_nothing_in_a_power_loss_with_one_older_disk() {
    let mut cluster = Cluster::start();
    let older_disks = save_disks(&mut cluster);
    for role in 0..2 {
        let replicas = commit_on_two_replicas(&mut cluster);
        cluster.kill_replicas(&replicas[..2]);
        cluster.restore_disk(replicas[role], &older_disks[replicas[role]]);
        // The two replicas without the records get a head start.
        cluster.start_replicas(&[replicas[role], replicas[2]]);
        cluster.find_leader(&ALL, OBSERVATION_PERIOD / 2);
        cluster.start_replicas(&[replicas[1 - role]]);
        cluster.check_records();
        cluster.wait_until_converged();
    }
    cluster.check_disks();
}

fn run_random_faults(seed_offset: u64, demotion_timeout: Duration) {
    let mut cluster = Cluster::start_with(|options| {
        (options.demotion_timeout, options.retained_raft_bytes) = (demotion_timeout, 64 << 10);
    });
    let seed = std::env::var("VIREO_TEST_SEED").map_or(0, |seed| seed.parse::<u64>().unwrap()) + seed_offset;
    let (mut rng, mut older_disks) = (StdRng::seed_from_u64(seed), save_disks(&mut cluster));
    cluster.set_load(true);
    for round in 0..6 {
        let first_index = rng.random_range(0..3);
        // Only the first fault of a round may lose data.
        let faults = Vec::from_iter((0..rng.random_range(1..=3)).map(|offset| {
            let choices = if offset == 0 { &Fault::ALL[..] } else { &Fault::ALL[..4] };
            ((first_index + offset) % 3, *choices.choose(&mut rng).unwrap())
        }));
        println!("seed {seed}, round {round}: {faults:?}");
        for &(index, fault) in &faults {
            std::thread::sleep(Duration::from_millis(rng.random_range(0..200)));
            fault.begin(&mut cluster, index, &older_disks);
            if fault == Fault::Kill {
                older_disks[index] = cluster.save_disk(index);
            }
        }
        std::thread::sleep(Duration::from_millis(rng.random_range(0..2_000)));
        for &(index, fault) in faults.iter().rev() {
            fault.end(&mut cluster, index);
            std::thread::sleep(Duration::from_millis(rng.random_range(0..300)));
        }
        cluster.wait_until_recovered();
        cluster.check_records();
    }
    cluster.check_disks();
}

#[test]
fn lose_nothing_in_random_faults_with_three_voters() {
    run_random_faults(1 << 32, Duration::from_secs(3_600));
}

#[test]
fn lose_nothing_in_random_faults_with_demotions() {
    run_random_faults(2 << 32, Duration::from_millis(1));
}
