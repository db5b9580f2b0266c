//! One network of real processes whose nodes use different cryptographic backends.

mod support;

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt, path::PathBuf};

use tokio::runtime::Runtime;
use vireo_crypto::{BACKEND_VARIABLE, Backend};
use vireo_harness::{
    network::{Network, NetworkSpec, Profile},
    replay::Summary,
};
use vireo_workload::Workload;

use self::support::{EXECUTABLE, TestDirectory};

const SCENARIO: &str = r#"
settlement_date = 2027-01-29
challenge_window_ms = 10000
response_window_ms = 60000
quote_timeout_ms = 4000
challenge_floods = [{ at_ms = 0, duration_ms = 10000, fraction = 1.0, timing = { age_ms = 1 } }]
"#;

/// Assigns this CPU's backends to the nodes in turn, so that no quorum has only one. Returns a script that runs
/// `node --config FILE` with that node's backend.
fn write_node_launcher(directory: &TestDirectory) -> PathBuf {
    // The first start adds the replicas' directories.
    drop(
        Runtime::new()
            .unwrap()
            .block_on(Network::start(&directory.get_path("net"), EXECUTABLE.as_ref()))
            .unwrap(),
    );
    let entries = fs::read_dir(directory.get_path("net/nodes")).unwrap();
    let node_directories = BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path()));
    for (node_directory, backend) in node_directories.iter().zip(Backend::list_available().iter().cycle()) {
        fs::write(node_directory.join("backend"), backend.get_name()).unwrap();
    }
    let script = format!(
        "#!/bin/sh -ae\n{BACKEND_VARIABLE}=$(cat \"$(dirname \"$3\")/backend\")\nexec '{EXECUTABLE}' \"$@\"\n"
    );
    let path = directory.get_path("launch-node.sh");
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).unwrap();
    path
}

#[test]
fn trade_and_defend_claims_with_mixed_backends() {
    let (directory, runtime) = (TestDirectory::new(), Runtime::new().unwrap());
    let options = "--dealers 4 --clients 8 --instruments 20 --rate 20 --seconds 2 --proven-fraction 0.3";
    directory.run_vireo(&format!("workload generate workload {options}"));
    fs::write(directory.get_path("workload/scenario.toml"), SCENARIO).unwrap();
    let workload = Workload::load(&directory.get_path("workload")).unwrap();
    directory.create_network(&NetworkSpec::from_workload(Profile::Small, &workload));
    let launcher = write_node_launcher(&directory);
    let network = runtime.block_on(Network::start(&directory.get_path("net"), &launcher)).unwrap();
    let backend_settings = BTreeSet::from_iter(network.measure_usage().iter().map(|node| {
        let environment = fs::read(format!("/proc/{}/environ", node.process_id.unwrap())).unwrap();
        let mut settings = environment.split(|&byte| byte == 0);
        settings.find(|setting| setting.starts_with(BACKEND_VARIABLE.as_bytes())).unwrap().to_vec()
    }));
    assert_eq!(backend_settings.len(), Backend::list_available().len());

    directory.run_vireo("replay workload --output output --network net");
    directory.run_vireo("check output --network net");
    directory.run_vireo("history export --output history.bin");
    directory.run_vireo("audit history.bin --genesis net/genesis.json");
    network.check_processes().unwrap();

    let summary: Summary = serde_json::from_str(&directory.read_file("output/summary.json")).unwrap();
    assert!(summary.settled_count > summary.order_count / 2, "{summary}");
    assert!(summary.stage_ms.contains_key("challenged_to_defended"), "{summary}");
    assert!(summary.challenge_count > 0 && summary.forfeited_claim_count == 0, "{summary}");
}
