//! Commands in a network directory whose operator has moved or reconfigured nodes.

mod support;

use std::fs;

use vireo_crypto::PublicKey;
use vireo_deployment::{Endpoints, Layout};
use vireo_harness::{network::Profile, sandbox::create_sandbox_spec};
use vireo_runtime::{Addresses, read_json, write_json};

use self::support::{KillOnDrop, TestDirectory, wait_until};

const GATEWAY: &str = "gateway-client-0";

fn create_directory() -> TestDirectory {
    let directory = TestDirectory::for_member("client-1");
    directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    directory
}

#[test]
fn find_a_node_whose_config_option_is_one_argument() {
    let test = create_directory().start_network();
    test.network.kill_node(GATEWAY).unwrap();
    let mut children = ["", ".1", ".2"].map(|suffix| {
        let mut command =
            test.create_command(&format!("node --config=net/nodes/{GATEWAY}{suffix}/config.toml"));
        KillOnDrop(command.spawn().unwrap())
    });
    test.run_vireo("wallet balances");
    test.run_vireo("network down --directory net");
    assert!(children.iter_mut().all(|child| child.0.try_wait().unwrap().is_some()));
}

#[test]
fn address_a_moved_gateway_at_its_new_address() {
    let directory = create_directory();
    directory
        .run_vireo(&format!("ceremony move-node --directory net --name {GATEWAY} --address 127.0.0.1:1"));
    let endpoints = Endpoints::load(&directory.get_path("net")).unwrap();
    assert_eq!(endpoints.get_node(GATEWAY).unwrap().address, "127.0.0.1:1");
}

#[test]
fn read_the_configured_data_directory_and_the_address_file() {
    let directory = create_directory();
    let (layout, data_directory) =
        (Layout::new(&directory.get_path("net")).unwrap(), directory.get_path("volume"));
    directory.run_vireo(&format!(
        "ceremony configure-node --directory net --name {GATEWAY} --set data_directory={data_directory:?}"
    ));
    assert_eq!(layout.get_data_directory(GATEWAY), data_directory);

    let get_node =
        || Endpoints::load(layout.get_directory()).unwrap().get_node("settlement-3").unwrap().clone();
    fs::remove_dir_all(layout.get_node_directory("settlement-3")).unwrap();
    let mut addresses: Addresses = read_json(layout.get_addresses_file()).unwrap();
    addresses.rpc.insert(get_node().key, "127.0.0.1:1".to_owned());
    write_json(layout.get_addresses_file(), &addresses).unwrap();
    assert_eq!(get_node().address, "127.0.0.1:1");
}

#[test]
fn move_the_first_start_file_with_the_data_directory() {
    let (directory, names) =
        (create_directory(), Vec::from_iter((0..11).map(|index| format!("settlement-{index}"))));
    for name in &names {
        let volume = directory.get_path(&format!("volume-{name}"));
        directory.run_vireo(&format!(
            "ceremony configure-node --directory net --name {name} --set data_directory={volume:?}"
        ));
    }
    let test = directory.start_network();
    test.network.kill_nodes(&names.iter().cloned().collect()).unwrap();

    // No proof has stayed behind in the first directory.
    let _processes = Vec::from_iter(names.iter().map(|name| {
        test.run_vireo(&format!(
            "ceremony configure-node --directory net --name {name} --set data_directory=data"
        ));
        KillOnDrop(
            test.create_command(&format!("node --config net/nodes/{name}/config.toml")).spawn().unwrap(),
        )
    }));
    wait_until(|| {
        let output = test.create_command("network status --directory net").output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains("needs a recovery: 11 settlement nodes")
    });
}

#[test]
fn keep_address_overrides_and_the_market_when_the_ceremony_is_repeated() {
    let (directory, spec) =
        (TestDirectory::new(), create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    directory.create_network(&spec);
    let layout = Layout::new(&directory.get_path("net")).unwrap();
    let mut addresses: Addresses = read_json(layout.get_addresses_file()).unwrap();
    addresses.rpc.insert(PublicKey([1; 32]), "127.0.0.1:1".to_owned());
    write_json(layout.get_addresses_file(), &addresses).unwrap();
    directory.run_vireo("ceremony build-genesis --directory net");
    assert!(
        read_json::<Addresses>(layout.get_addresses_file()).unwrap().rpc.contains_key(&PublicKey([1; 32]))
    );

    let market = directory.read_file("net/market.json");
    fs::write(directory.get_path("fx.csv"), "instrument_id,kind,currency,base_currency\nEURUSD,fx,USD,EUR\n")
        .unwrap();
    let build_market = "ceremony build-market --directory net --instruments fx.csv";
    directory.check_error(build_market, 1, "give another market");
    assert_eq!(directory.read_file("net/market.json"), market);
    fs::remove_file(layout.get_market_file()).unwrap();
    assert_eq!(directory.run_vireo(build_market), directory.run_vireo(build_market));
}
