//! A stopped network with its wallets and exported files, which every later build must open.
//!
//! `network.tar.zst` holds the keys of that network. They protect nothing.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::TcpStream,
    path::Path,
};

use borsh::BorshDeserialize;
use serde_json::{Value, json};
use vireo_audit::{HistoryBlock, HistoryReader};
use vireo_commands::change::write_change_file;
use vireo_crypto::ProofScheme;
use vireo_fix::{
    ACCEPTOR_COMP_ID,
    codec::{Body, Header, MessageType, UtcTimestamp, tag},
};
use vireo_harness::{
    network::{Layout, Profile},
    sandbox::create_sandbox_spec,
};
use vireo_protocol::{
    ChangeAction, Event, Refusal, Rules, SignedChange, Submission, limits::SETTLEMENT_NODE_COUNT,
};
use vireo_prover::AccountKeys;
use vireo_runtime::{NodeConfig, SystemClock, WallClock, read_key_file, write_json};
use vireo_store::{Store, StoreOptions};
use walkdir::WalkDir;

use crate::support::{
    KillOnDrop, StopOnDrop, TIMEOUT, TestDirectory, TestNetwork, ledger::Ledger, signer::Signer, wait_until,
};

const FIXTURE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/network.tar.zst");
/// The stored ledger begins on 2025-01-01, since nodes would not extend it on a machine whose clock is behind it.
const START_UNIX_TIME_MS: i64 = 1_735_689_600_000;
pub const CLIENT: &str = "client-1";
pub const DEALERS: [&str; 2] = ["auto-dealer-1", "auto-dealer-2"];
pub const BOND: &str = "ZZ0000000016";
pub const GENESIS: &str = "--genesis net/genesis.json";
const ISSUER_CONFIG: &str = "--config net/nodes/issuer-0/config.toml";

/// Returns the order's row.
pub fn submit_order(test: &TestDirectory, order_id: &str, options: &str) -> Value {
    let [first, second] = DEALERS;
    let terms = format!("--instrument {BOND} --side buy --quantity 1000 --dealer {first} --dealer {second}");
    test.read_json(&format!("order submit --id {order_id} {terms} {options}"), 0)[0].take()
}

pub fn read_order(test: &TestDirectory, order_id: &str) -> Value {
    test.read_json(&format!("order status {order_id}"), 0)[0].take()
}

pub fn deposit_cash(test: &TestDirectory) {
    test.run_vireo(&format!("issuer deposit --id cash --to {CLIENT} --asset USD --amount 10000"));
}

pub fn transfer_cash(test: &TestDirectory) {
    test.run_vireo("wallet transfer --id transfer --to client-2 --asset USD --amount 100");
}

/// Returns the MsgSeqNum of the gateway's answer to a Logon with `sequence`.
pub fn log_on_to_fix(test: &TestNetwork, sequence: u64) -> u64 {
    let gateways = &test.network.get_endpoints().gateways;
    let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == CLIENT).unwrap();
    let header = Header {
        sender: CLIENT,
        target: ACCEPTOR_COMP_ID,
        sequence,
        sending_time: UtcTimestamp(SystemClock.get_unix_time_ms()),
        original_sending_time: None,
        is_possible_resend: false,
    };
    let (mut stream, mut request) = (TcpStream::connect(&gateway.fix_address).unwrap(), Vec::new());
    Body::new(MessageType::Logon)
        .add_field(tag::ENCRYPT_METHOD, 0)
        .add_field(tag::HEART_BT_INT, 30)
        .add_field(tag::PASSWORD, gateway.token.expose_text())
        .encode_frame(&header, &mut request);
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(&request).unwrap();
    let mut answer = [0; 64];
    stream.read_exact(&mut answer).unwrap();
    let answer = String::from_utf8_lossy(&answer);
    assert!(answer.contains("\x0135=A\x01"), "{answer}");
    answer.split('\x01').find_map(|field| field.strip_prefix("34=")).unwrap().parse().unwrap()
}

fn list_settlement_nodes() -> impl Iterator<Item = String> {
    (0..SETTLEMENT_NODE_COUNT).map(|index| format!("settlement-{index}"))
}

/// Starts the settlement nodes with their clocks at [`START_UNIX_TIME_MS`].
pub fn start_backdated_nodes(
    directory: &TestDirectory,
    layout: &Layout,
    scratch_directory: &Path,
) -> Vec<KillOnDrop> {
    let [offset_file, faults_file] = ["offset", "faults.json"].map(|name| scratch_directory.join(name));
    let offset_ms = START_UNIX_TIME_MS - SystemClock.get_unix_time_ms() as i64;
    fs::write(&offset_file, offset_ms.to_le_bytes()).unwrap();
    write_json(&faults_file, &json!({ "clock_offset_file": offset_file })).unwrap();
    let spawn_node = |name: String| {
        let mut command = directory.create_command("faulty-node --config");
        KillOnDrop(
            command.arg(layout.get_config_file(&name)).arg("--faults").arg(&faults_file).spawn().unwrap(),
        )
    };
    list_settlement_nodes().map(spawn_node).collect()
}

/// Returns the nullifier of a new claim. The stored challenge window is 5 s, which leaves time for only a few commands.
fn open_claim(test: &TestNetwork, order_id: &str) -> String {
    let mut row = submit_order(test, order_id, "--mode optimistic --no-wait");
    wait_until(|| {
        row = read_order(test, order_id);
        row["status"] == "pending"
    });
    row["nullifier"].as_str().unwrap().to_owned()
}

fn settle_challenged_claim(test: &TestNetwork, order_id: &str) {
    test.run_vireo(&format!("trade challenge {}", open_claim(test, order_id)));
    wait_until(|| read_order(test, order_id)["status"] == "settled");
}

/// Leaves one record of each common kind, and the claim of the order `pending` in escrow.
fn create_history(test: &TestNetwork) {
    log_on_to_fix(test, 1);
    deposit_cash(test);
    for dealer in DEALERS {
        test.run_vireo(&format!("issuer deposit --id {dealer} --to {dealer} --asset {BOND} --amount 10000"));
    }
    test.run_vireo("change propose --output change.json roll-date 2027-01-18");
    for index in 0..3 {
        test.run_vireo(&format!(
            "change sign change.json --key net/keys/operator-{index}.key {GENESIS} --yes"
        ));
    }
    test.run_vireo("change submit change.json");
    submit_order(test, "proven", "--mode proven");
    settle_challenged_claim(test, "defended");
    transfer_cash(test);
    for command in [
        "receipt export --order proven --output receipt.json",
        "trade disclose --order proven --output disclosure.json",
        "wallet export-viewing-key --output viewing-key.json",
        "wallet export-seed --output seed.key",
        "history export --output history.bin",
        "history archive --output archive",
        &format!("backup create {ISSUER_CONFIG} --output backup"),
        &format!("backup export-keys {ISSUER_CONFIG} --output backup.keys --wrapping-key-file wrapping.key"),
    ] {
        test.run_vireo(command);
    }
    submit_order(test, "pending", "--mode optimistic --no-wait");
    wait_until(|| read_order(test, "pending")["status"] == "pending");
    let statement = test.run_vireo("statement --output statement --save-checkpoint checkpoint --json");
    fs::write(test.get_path("statement.json"), statement).unwrap();
}

/// A node writes its tables only after 1,000 blocks. Half of the nodes get them early, and the others replay their logs.
fn write_checkpoints(layout: &Layout) {
    for name in list_settlement_nodes().step_by(2) {
        let config = NodeConfig::load(layout.get_config_file(&name)).unwrap();
        let options = StoreOptions { checkpoint_blocks: 1, ..StoreOptions::default() };
        let directory = config.data_directory.join("ledger");
        Store::open_with(directory, config.load_configuration().unwrap(), options).unwrap().0.sync().unwrap();
    }
}

pub fn write_fixture(directory: &Path, fixture_file: &str) {
    let mut encoder = zstd::Encoder::new(File::create(fixture_file).unwrap(), 19).unwrap();
    // The nodes' files repeat one another across the whole archive.
    encoder.window_log(27).unwrap();
    let mut archive = tar::Builder::new(encoder);
    archive.sparse(false);
    for entry in WalkDir::new(directory).min_depth(1).sort_by_file_name().into_iter().map(Result::unwrap) {
        if entry.file_name() != Layout::LOG_FILE {
            archive
                .append_path_with_name(entry.path(), entry.path().strip_prefix(directory).unwrap())
                .unwrap();
        }
    }
    archive.into_inner().unwrap().finish().unwrap();
}

/// If a variable such as `VIREO_FABC5773` names that commit's executable, it replaces that commit's fixture instead.
#[test]
#[ignore = "replaces the fixture"]
fn regenerate_the_stored_network() {
    if let Some(executable) = std::env::var_os("VIREO_5B38156") {
        return crate::stored_network_5b38156::regenerate_fixture(executable.into());
    }
    if let Some(executable) = std::env::var_os("VIREO_47127F6") {
        return crate::stored_network_47127f6::regenerate_fixture(executable.into());
    }
    if let Some(executable) = std::env::var_os("VIREO_FABC5773") {
        return crate::stored_network_fabc5773::regenerate_fixture(executable.into());
    }
    if let Some(executable) = std::env::var_os("VIREO_B0D8E7DC") {
        return crate::stored_network_b0d8e7dc::regenerate_fixture(executable.into());
    }
    let (directory, scratch_directory) = (TestDirectory::for_member(CLIENT), tempfile::tempdir().unwrap());
    let mut spec = create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap());
    spec.members.retain(|(id, _)| [[CLIENT, "client-2"], DEALERS].as_flattened().contains(&id.as_str()));
    directory.create_network(&spec);
    let layout = Layout::new(&directory.get_path("net")).unwrap();
    let _nodes = start_backdated_nodes(&directory, &layout, scratch_directory.path());
    let test = directory.start_network();
    create_history(&test);
    test.network.stop().unwrap();
    write_checkpoints(&layout);
    write_fixture(test.get_root(), FIXTURE_FILE);
}

fn check_exported_files(directory: &TestDirectory) {
    directory.run_vireo(&format!("receipt verify receipt.json {GENESIS}"));
    directory.run_vireo(&format!("trade verify disclosure.json {GENESIS} --market net/market.json"));
    for history in ["history.bin", "archive"] {
        assert_eq!(directory.read_json(&format!("audit {history} {GENESIS}"), 0)["trade_count"], 2);
    }
    directory.run_vireo("backup verify backup");
    fs::remove_file(directory.get_path("net/nodes/issuer-0/node.key")).unwrap();
    directory.run_vireo(&format!(
        "backup import-keys backup.keys {ISSUER_CONFIG} --wrapping-key-file wrapping.key"
    ));
}

/// Gives each bond trade of the stored camt.053 its settlement date as value date, instead of its block's time.
fn convert_value_dates(statement: &str) -> String {
    let convert_entry = |entry: &str| {
        if !entry.contains("<Cd>SECU</Cd>") {
            return entry.to_owned();
        }
        let (indent, remainder) = entry.split_once("<DtTm>").unwrap();
        format!("{indent}<Dt>2027-01-18</Dt>{}", remainder.split_once("</DtTm>").unwrap().1)
    };
    statement.split_inclusive("<ValDt>").map(convert_entry).collect()
}

pub fn apply_change(test: &TestNetwork, proposal: &str) {
    sign_change(test, proposal);
    submit_change(test);
}

pub fn sign_change(test: &TestNetwork, proposal: &str) {
    test.run_vireo(&format!("change propose --output next.json {proposal}"));
    for index in 0..3 {
        test.run_vireo(&format!("change sign next.json --key net/keys/operator-{index}.key {GENESIS} --yes"));
    }
}

fn submit_change(test: &TestNetwork) {
    test.run_vireo("change submit next.json");
    fs::remove_file(test.get_path("next.json")).unwrap();
}

/// Takes the upgrade step without which the stored market refuses an order that has no limit.
fn publish_first_prices(test: &TestNetwork) {
    let key = test.run_vireo("market create-publisher-key --output net/keys/price-publisher.key");
    apply_change(test, &format!("set-price-publisher {}", key.trim()));
    fs::write(test.get_path("prices.csv"), format!("instrument_id,reference_price\n{BOND},99-16\n")).unwrap();
    test.run_vireo("market publish-prices --prices prices.csv");
}

/// Removes the lines of each `NtryDtls` element, which the stored camt.053 lacks.
fn remove_entry_details(text: &str) -> String {
    let mut parts = text.split("\t\t\t\t<NtryDtls>\n");
    let first_part = parts.next();
    first_part.into_iter().chain(parts.map(|part| part.split_once("</NtryDtls>\n").unwrap().1)).collect()
}

fn check_statements(test: &TestNetwork) {
    let stored: Value = serde_json::from_str(&test.read_file("statement.json")).unwrap();
    let height = &stored["closing_height"];
    test.run_vireo(&format!("statement --output repeated --viewing-key viewing-key.json --height {height}"));
    for file in ["blotter.csv", "balances.csv", "movements.csv", "semt.002.xml"] {
        assert_eq!(test.read_file(&format!("repeated/{file}")), test.read_file(&format!("statement/{file}")));
    }
    assert_eq!(
        remove_entry_details(&test.read_file("repeated/camt.053.xml")),
        convert_value_dates(&test.read_file("statement/camt.053.xml"))
    );
    // The claim was pending when the network stopped.
    assert!(test.read_file("statement/blotter.csv").contains(",pending,"));
    wait_until(|| read_order(test, "pending")["status"] == "settled");
    assert_eq!(test.read_json("statement --output next --after-checkpoint checkpoint", 0)["trade_count"], 1);
}

/// Checks the client's balances, in its gateway and from its seed alone.
#[track_caller]
pub fn check_balances(test: &TestNetwork, expected_cash: &str, expected_bonds: &str) {
    let restored = test.read_json("wallet restore --seed-file seed.key", 0)["balances"].take();
    for (rows, field) in [(test.read_json("wallet balances", 0), "available"), (restored, "spendable")] {
        let find_amount =
            |asset| &rows.as_array().unwrap().iter().find(|row| row["asset"] == asset).unwrap()[field];
        assert_eq!([find_amount("USD"), find_amount(BOND)], [expected_cash, expected_bonds]);
    }
}

/// Signs the stored orders again with new notes, so that only their nullifiers can refuse them.
async fn check_spent_nullifiers(test: &TestNetwork) {
    let client = AccountKeys::from_seed(&read_key_file(test.get_path("seed.key")).unwrap());
    let mut ledger = Ledger::connect(&test.network, &client.signing_key).await;
    let order_ids = ["proven", "defended", "pending"].map(String::from);
    let (deposits, batch) = Signer::load(&test.network, client).create_attempts(&order_ids, 0);
    deposits.iter().for_each(|deposit| ledger.submit(deposit));
    ledger.wait_for_events(0, |_| true).await;
    ledger.submit(&batch);
    let is_duplicate = |event: &Event| {
        matches!(event, Event::InstructionRefused { refusal: Refusal::DuplicateNullifier, .. })
    };
    ledger.wait_for_events(order_ids.len(), is_duplicate).await;
}

/// Adopts the latest rules, and waits until the gateways have read that change.
pub fn adopt_rules(test: &TestNetwork) {
    sign_change(test, "adopt-rules");
    let height = test.read_json("change submit next.json", 0)["height"].as_u64().unwrap();
    fs::remove_file(test.get_path("next.json")).unwrap();
    test.runtime.block_on(test.network.wait_for_height(height)).unwrap();
}

/// Uses each kind of proof under the adopted rules.
fn check_adopted_rules(test: &TestNetwork) {
    apply_change(test, "change-calendar --time-zone America/New_York");

    assert_eq!(submit_order(test, "adopted", "--mode proven")["status"], "settled");
    settle_challenged_claim(test, "adopted-claim");
    test.run_vireo("issuer deposit --id adopted --to client-2 --asset USD --amount 20");
    test.run_vireo("wallet transfer --id adopted --to client-2 --asset USD --amount 3");
    transfer_cash(test);
    assert_eq!(test.read_json("wallet balances --member client-2", 0)[0]["available"], "123.00");

    test.run_vireo("history export --output adopted.bin");
    assert_eq!(test.read_json(&format!("audit adopted.bin {GENESIS}"), 0)["trade_count"], 6);
}

/// Returns the submissions in `history_file` whose rules name `scheme`.
fn list_submissions(test: &TestNetwork, history_file: &str, scheme: ProofScheme) -> Vec<Submission> {
    let config = NodeConfig::load(test.get_path("net/nodes/settlement-0/config.toml")).unwrap();
    let (configuration, bytes) =
        (config.load_configuration().unwrap(), fs::read(test.get_path(history_file)).unwrap());
    let mut frames = bytes.as_slice();
    HistoryReader::new(&mut frames, *configuration.get_network_id()).unwrap();
    std::iter::from_fn(|| Vec::<u8>::deserialize(&mut frames).ok())
        .flat_map(|frame| HistoryBlock::try_from_slice(&frame).unwrap().submissions)
        .map(|submission| submission.unwrap().decode().unwrap())
        .filter(|submission| {
            configuration.find_rules(submission.get_rules_revision()).unwrap().proof_scheme == scheme
        })
        .collect()
}

/// Switches to the `bits` scheme while a claim is pending, and then uses each kind of proof.
fn check_adopted_proof_scheme(test: &TestNetwork) {
    test.run_vireo(&format!("issuer deposit --id before-bits --to {CLIENT} --asset USD --amount 5000"));
    sign_change(test, "adopt-rules --proof-scheme bits");
    let nullifier = open_claim(test, "before-bits");
    submit_change(test);
    test.run_vireo(&format!("trade challenge {nullifier}"));

    assert_eq!(submit_order(test, "bits", "--mode proven")["status"], "settled");
    settle_challenged_claim(test, "bits-claim");
    wait_until(|| read_order(test, "before-bits")["status"] == "settled");
    test.run_vireo("issuer deposit --id bits --to client-2 --asset USD --amount 50");
    test.run_vireo("wallet transfer --id bits --to client-2 --asset USD --amount 4");
    assert_eq!(test.read_json("wallet balances --member client-2", 0)[0]["available"], "177.00");

    test.run_vireo("history export --output bits.bin");
    assert_eq!(test.read_json(&format!("audit bits.bin {GENESIS}"), 0)["trade_count"], 9);
    let submissions = list_submissions(test, "bits.bin", ProofScheme::Bits);
    assert!(submissions.iter().any(|submission| matches!(submission, Submission::Instructions(_))));
    assert!(submissions.iter().any(|submission| matches!(submission, Submission::Evidence(_))));
    assert!(submissions.iter().any(|submission| matches!(submission, Submission::Payment(_))));
}

pub fn unpack_fixture(fixture_file: &str) -> TestDirectory {
    let directory = TestDirectory::for_member(CLIENT);
    let decoder = zstd::Decoder::new(File::open(fixture_file).unwrap()).unwrap();
    tar::Archive::new(decoder).unpack(directory.get_root()).unwrap();
    // The stored ports straddle two of the blocks that concurrent tests reserve. A network moves to a free block
    // at its start if its first node's port leaves no room for the others.
    let endpoints_file = directory.get_path("net/endpoints.json");
    let mut endpoints: Value = serde_json::from_slice(&fs::read(&endpoints_file).unwrap()).unwrap();
    endpoints["nodes"][0]["address"] = format!("127.0.0.1:{}", u16::MAX).into();
    fs::write(endpoints_file, endpoints.to_string()).unwrap();
    directory
}

#[test]
fn build_the_genesis_file_of_the_stored_network_again() {
    let directory = unpack_fixture(FIXTURE_FILE);
    let read_genesis = || vireo_runtime::read_json::<Value>(directory.get_path("net/genesis.json")).unwrap();
    let stored_genesis = read_genesis();
    // The stored plan has short windows, and lacks the key that permits them.
    let plan_file = directory.get_path("net/plan.toml");
    let plan = fs::read_to_string(&plan_file).unwrap();
    fs::write(&plan_file, format!("is_test_network = true\n{plan}")).unwrap();

    directory.run_vireo("ceremony build-genesis --directory net");

    assert_eq!(read_genesis(), stored_genesis);

    // Another firm has only the published files.
    fs::remove_file(directory.get_path("net/genesis.json")).unwrap();
    directory.check_error("ceremony build-genesis --directory net", 1, "it lacks rules_version");
    fs::write(&plan_file, format!("rules_version = 1\nis_test_network = true\n{plan}")).unwrap();
    directory.run_vireo("ceremony build-genesis --directory net");
    assert_eq!(read_genesis(), stored_genesis);
}

#[test]
fn open_the_stored_network_and_continue_trading() {
    let directory = unpack_fixture(FIXTURE_FILE);
    check_exported_files(&directory);

    let test = directory.start_network();
    check_statements(&test);
    // Each trade costs 997.27: 995.16 at 99-16+, and 2.11 for 18 of 181 days' interest at 4.25%.
    check_balances(&test, "6908.19", "3000.00");
    assert_eq!(log_on_to_fix(&test, 2), 2);
    test.run_vireo("change submit change.json");
    test.run_vireo("trade disclose --order defended --output defended.json");

    // The stored ids are in use, so only the last of these commands has an effect.
    deposit_cash(&test);
    transfer_cash(&test);
    let stored_order = read_order(&test, "proven");
    assert_eq!(submit_order(&test, "proven", "--mode proven"), stored_order);
    let order = format!("order submit --id new --instrument {BOND} --side buy --quantity 1000");
    assert!(test.read_json(&order, 1)[0]["detail"].as_str().unwrap().contains("adopt-rules"));
    adopt_rules(&test);
    assert!(test.read_json(&order, 2)[0]["detail"].as_str().unwrap().contains("no reference_price"));
    publish_first_prices(&test);
    assert_eq!(submit_order(&test, "new", "--mode proven")["status"], "settled");
    check_balances(&test, "5910.92", "4000.00");

    test.run_vireo("history export --output continued.bin");
    assert_eq!(test.read_json(&format!("audit continued.bin {GENESIS}"), 0)["trade_count"], 4);
    test.runtime.block_on(check_spent_nullifiers(&test));

    check_adopted_rules(&test);
    check_adopted_proof_scheme(&test);
    test.network.check_processes().unwrap();
}

#[test]
fn adopt_the_latest_rules_at_network_up_only_with_the_operators_keys() {
    let directory = &unpack_fixture(FIXTURE_FILE);
    let _guard = StopOnDrop(directory);
    let order = format!("order submit --id new --instrument {BOND} --side buy --quantity 1000 --limit 101");
    let key_files = (2..5).map(|index| format!("operator-{index}.key"));
    let move_keys = |source: &str, target: &str| {
        for file in key_files.clone() {
            let [source, target] = [source, target].map(|name| directory.get_path(name).join(&file));
            fs::rename(source, target).unwrap();
        }
    };
    move_keys("net/keys", "");
    directory.check_error("network up --directory net", 0, "takes no order until its operators submit");
    assert!(directory.read_json(&order, 1)[0]["detail"].as_str().unwrap().contains("adopt-rules"));

    move_keys("", "net/keys");
    assert!(directory.run_vireo("network up --directory net").contains("Adopted ledger rules"));

    assert_eq!(directory.read_json(&order, 0)[0]["status"], "settled");
    assert!(!directory.run_vireo("network up --directory net").contains("Adopted"));
}

/// An earlier release proposes rules 2, under which a roll in the next seconds would record no holders.
#[test]
fn refuse_to_replace_rules_1_by_rules_2() {
    let test = unpack_fixture(FIXTURE_FILE).start_network();
    let configuration = test.network.load_configuration().unwrap();
    let action = ChangeAction::AdoptRules(Rules { version: 2, ..configuration.get_rules() });
    let change = SignedChange::new(configuration.create_change(action, Vec::new()).unwrap());
    write_change_file(&test.get_path("rules.json"), change, None::<()>).unwrap();
    for index in 0..3 {
        test.run_vireo(&format!(
            "change sign rules.json --key net/keys/operator-{index}.key {GENESIS} --yes"
        ));
    }

    test.check_error("change submit rules.json", 1, "propose `adopt-rules` again");
}
