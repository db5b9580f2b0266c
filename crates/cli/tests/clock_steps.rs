//! Steps of `CLOCK_REALTIME`, as every library in a node sees them.
//!
//! Each node runs under libfaketime with an offset file of its own. The machine's clock and the monotonic clock do not
//! change.

mod support;

use std::{
    env::consts::ARCH,
    fs::{self, Permissions},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
    time::Instant,
};

use tokio::runtime::Runtime;
use vireo_deployment::{Network, Profile};
use vireo_harness::sandbox::{create_sandbox_spec, fund_sandbox};
use vireo_runtime::{SystemClock, WallClock};
use vireo_settlement::MAX_CLOCK_SKEW_MS;

use self::support::{EXECUTABLE, TestDirectory, wait_until};

const HOUR_SECONDS: i64 = 3_600;

struct SteppedNetwork {
    runtime: Runtime,
    network: Network,
    directory: TestDirectory,
}

impl SteppedNetwork {
    fn start() -> Self {
        let library = format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
        assert!(
            Path::new(&library).exists(),
            "{library} is missing; scripts/install-test-tools.sh installs it"
        );
        let (directory, runtime) = (TestDirectory::for_member("client-1"), Runtime::new().unwrap());
        directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
        // The third argument is the node's configuration file.
        let script = format!(
            "#!/bin/sh\n\
             export FAKETIME_TIMESTAMP_FILE=\"$3.offset\" FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1\n\
             export NO_FAKE_STAT=1\n\
             [ -e \"$3.offset\" ] || echo +0 >\"$3.offset\"\n\
             LD_PRELOAD={library} exec '{EXECUTABLE}' \"$@\"\n"
        );
        let script_path = directory.get_path("vireo-faketime");
        fs::write(&script_path, script).unwrap();
        fs::set_permissions(&script_path, Permissions::from_mode(0o700)).unwrap();
        let network = runtime.block_on(Network::start(&directory.get_path("net"), &script_path)).unwrap();
        runtime.block_on(fund_sandbox(&network)).unwrap();
        let network = Self { runtime, network, directory };
        network.unlink_shared_memory();
        network
    }

    /// libfaketime creates two such objects for each process, and leaves them behind when the process is killed.
    fn unlink_shared_memory(&self) {
        for id in self.network.measure_usage().iter().filter_map(|usage| usage.process_id) {
            for prefix in ["faketime_shm", "sem.faketime_sem"] {
                let _ = fs::remove_file(format!("/dev/shm/{prefix}_{id}"));
            }
        }
    }

    /// The settlement nodes have the first 16 `indexes`.
    fn set_offsets(&self, indexes: impl IntoIterator<Item = usize>, offset_seconds: i64) {
        for process in
            indexes.into_iter().flat_map(|index| self.network.get_endpoints().nodes[index].list_processes())
        {
            let config_file = self.network.get_layout().get_config_file(&process.name);
            let temporary_file = self.directory.get_path("offset");
            fs::write(&temporary_file, format!("{offset_seconds:+}\n")).unwrap();
            fs::rename(temporary_file, config_file.with_added_extension("offset")).unwrap();
        }
    }

    fn request_readiness(&self, index: usize) -> Option<bool> {
        self.runtime.block_on(self.network.request_statuses()).unwrap()[index].map(|status| status.is_ready)
    }

    fn read_height(&self) -> u64 {
        let statuses = self.runtime.block_on(self.network.request_statuses()).unwrap();
        statuses.iter().flatten().filter_map(|status| status.height).max().unwrap_or(0)
    }

    fn wait_for_blocks(&self, block_count: u64) {
        let height = self.read_height() + block_count;
        wait_until(|| self.read_height() >= height);
    }

    /// Leaves a bare quorum, so that no block is final without the vote of each of the first 11 nodes.
    fn kill_spare_nodes(&self) {
        (11..16).for_each(|index| self.network.kill_node(&format!("settlement-{index}")).unwrap());
    }

    /// A claim settles only if ledger time advances by its window. Returns its receipt's time.
    fn settle_claim(&self, id: &str) -> u64 {
        let started_at = Instant::now();
        let terms = "--side buy --instrument EURUSD --quantity 1000 --dealer auto-dealer-1 --mode optimistic";
        let row = &self.directory.read_json(&format!("order submit --id {id} {terms}"), 0)[0];
        assert_eq!(row["status"], "settled", "{row}");
        let window_ms = self.network.load_configuration().unwrap().parameters.challenge_window_ms;
        assert!(started_at.elapsed().as_millis() >= u128::from(window_ms - MAX_CLOCK_SKEW_MS));
        self.directory.run_vireo(&format!("receipt export --order {id} --output {id}.json"));
        let receipt =
            self.directory.read_json(&format!("receipt verify {id}.json --genesis net/genesis.json"), 0);
        receipt["time"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64
    }
}

#[test]
fn keep_a_node_in_consensus_after_its_clock_steps_forward_and_back() {
    let network = SteppedNetwork::start();
    network.set_offsets([0], 600);
    network.wait_for_blocks(8);
    network.set_offsets([0], 0);
    network.kill_spare_nodes();
    network.settle_claim("A1");
}

#[test]
fn settle_while_and_after_six_clocks_are_stepped() {
    let network = SteppedNetwork::start();
    for (id, offset_seconds) in [("A1", 15), ("A2", -HOUR_SECONDS), ("A3", 0)] {
        network.set_offsets(0..6, offset_seconds);
        network.settle_claim(id);
    }
}

#[test]
fn keep_ignoring_a_step_of_six_clocks_in_the_next_epoch() {
    let network = SteppedNetwork::start();
    network.set_offsets(0..6, HOUR_SECONDS);
    network.wait_for_blocks(2);
    // The new node never starts.
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [port, consensus_port] = listeners.each_ref().map(|listener| listener.local_addr().unwrap().port());
    let directory = &network.directory;
    directory.run_vireo(&format!(
        "ceremony create-node --directory net --name settlement-16 --role settlement --address 127.0.0.1:{port} \
         --consensus-address 127.0.0.1:{consensus_port}"
    ));
    directory.run_vireo(
        "change propose --output change.json replace-settlement-node --index 15 --node settlement-16",
    );
    for index in 0..3 {
        directory.run_vireo(&format!(
            "change sign change.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
        ));
    }
    directory.run_vireo("change submit change.json");
    network.wait_for_blocks(4);
}

#[test]
fn run_ledger_time_normally_after_every_clock_was_hours_ahead() {
    let network = SteppedNetwork::start();
    let node_count = network.network.get_endpoints().nodes.len();
    for (id, offset_hours) in [("A1", 11), ("A2", 0)] {
        network.set_offsets(0..node_count, offset_hours * HOUR_SECONDS);
        network.wait_for_blocks(8);
        let offset_ms = network.settle_claim(id) as f64 - SystemClock.get_unix_time_ms() as f64;
        assert_eq!((offset_ms / 1e3 / HOUR_SECONDS as f64).round() as i64, offset_hours);
    }
}

#[test]
fn report_a_node_that_started_on_a_wrong_clock_as_not_ready_until_it_is_corrected() {
    let network = SteppedNetwork::start();
    network.set_offsets([0], -600);
    network.network.restart_node("settlement-0").unwrap();
    network.wait_for_blocks(16);
    wait_until(|| network.request_readiness(0) == Some(false));
    network.unlink_shared_memory();
    network.set_offsets([0], 0);
    network.runtime.block_on(network.network.wait_until_ready()).unwrap();
    network.kill_spare_nodes();
    network.wait_for_blocks(8);

    // Five peers remain, one fewer than readiness requires.
    (6..11).for_each(|index| network.network.kill_node(&format!("settlement-{index}")).unwrap());
    wait_until(|| network.request_readiness(0) == Some(false));
}

#[test]
fn export_each_trade_under_its_own_date_after_a_clock_correction() {
    let network = SteppedNetwork::start();
    let (directory, node_count) = (&network.directory, network.network.get_endpoints().nodes.len());
    let key = directory.run_vireo("drop-copy create-key --output reader.key");
    for name in (0..7).map(|index| format!("decision-0-{index}")) {
        let setting = format!("drop_copy_keys=[{:?}]", key.trim());
        directory
            .run_vireo(&format!("ceremony configure-node --directory net --name {name} --set {setting}"));
        network.network.kill_node(&name).and_then(|()| network.network.restart_node(&name)).unwrap();
    }
    network.runtime.block_on(network.network.wait_until_ready()).unwrap();
    network.unlink_shared_memory();
    // The clocks show 23:30 UTC, or one hour more.
    let day_seconds = 24 * HOUR_SECONDS;
    let base_seconds = 2 * day_seconds - 1_800 - jiff::Timestamp::now().as_second() % day_seconds;
    let dates =
        [("A1", 0), ("A2", HOUR_SECONDS), ("A3", 0), ("A4", HOUR_SECONDS)].map(|(id, offset_seconds)| {
            network.set_offsets(0..node_count, base_seconds + offset_seconds);
            network.wait_for_blocks(8);
            let time = jiff::Timestamp::from_millisecond(network.settle_claim(id) as i64).unwrap();
            time.strftime("%F").to_string()
        });
    assert!(dates[0] < dates[1] && dates[..2] == dates[2..], "{dates:?}");
    for date in &dates[..2] {
        directory.run_vireo(&format!(
            "drop-copy export --venue 0 --key-file reader.key --date {date} --output {date}.csv"
        ));
        let file = directory.read_file(&format!("{date}.csv"));
        let trade_dates =
            Vec::from_iter(file.lines().skip(1).map(|row| &row.split(',').nth(3).unwrap()[..10]));
        assert_eq!(trade_dates, [date, date]);
    }
}

#[test]
fn date_prices_by_the_ledger_although_the_publishers_clock_is_a_year_ahead() {
    let network = SteppedNetwork::start();
    check_publication_time(&network);

    (10..16).for_each(|index| network.network.kill_node(&format!("settlement-{index}")).unwrap());

    check_publication_time(&network);

    (0..10).for_each(|index| network.network.kill_node(&format!("settlement-{index}")).unwrap());

    network.directory.check_error(
        "market publish-prices --prices prices.csv",
        1,
        "no settlement node has reported",
    );
}

/// Publishes a price from a host whose clock is a year ahead.
#[track_caller]
fn check_publication_time(network: &SteppedNetwork) {
    let directory = &network.directory;
    fs::write(directory.get_path("prices.csv"), "instrument_id,reference_price\nEURUSD,1.1012\n").unwrap();
    let mut command = directory.create_command("market publish-prices --prices prices.csv");
    command.env("LD_PRELOAD", format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1"));

    let output =
        command.envs([("FAKETIME", "+365d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]).output().unwrap();

    assert!(output.status.success(), "{output:?}");
    let market = directory.read_json("market show", 0);
    let published_at: jiff::Timestamp = market["prices_published_at"].as_str().unwrap().parse().unwrap();
    assert!(
        published_at.duration_since(jiff::Timestamp::now()).as_secs().abs() < HOUR_SECONDS,
        "{published_at}"
    );
}
