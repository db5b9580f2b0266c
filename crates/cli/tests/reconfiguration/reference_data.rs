//! Daily prices, corrections and the calendar, on real processes.

use std::{fs, io::Write, path::Path, process::Command, time::Duration};

use serde_json::{Value, json};
use vireo_commands::change::{ChangeFile, write_change_file};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_ledger_client::SubmissionOutcome;
use vireo_market::{Instrument, Market, MarketChange, MarketUpdate, ScheduledRoll};
use vireo_market_sync::{MarketStore, Publisher, UpdatesFile, read_market};
use vireo_protocol::{ChangeAction, SignedChange, Submission};
use vireo_prover::testing::{create_market_spec, derive_test_keys};

use crate::{
    SCENARIO, TestDirectory, TestNetwork,
    support::{EXECUTABLE, ledger::Ledger},
    wait_until,
};

const HEADER: &str = "instrument_id,kind,currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date,\
                      first_coupon_date,ex_dividend_days,reference_price,collar_percent\n";
/// The sandbox's dealers offer it at 101.265625.
const BOND: &str = "ZZ0000000032";
const CLIENT_GATEWAY: &str = "gateway-client-0";

pub fn start_sandbox(extra_instrument_count: usize) -> TestNetwork {
    let (directory, mut spec) = (TestDirectory::for_member("client-1"), create_sandbox_spec(Profile::Small));
    let bond = spec.instruments[0].clone();
    let create_bond = |index| Instrument { id: format!("NOTE-{index}").parse().unwrap(), ..bond.clone() };
    spec.instruments.extend((0..extra_instrument_count).map(create_bond));
    spec.reference_data = Default::default();
    directory.create_network(&spec);
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    test
}

#[track_caller]
fn buy_bond(test: &TestNetwork, id_and_options: &str, expected_status: i32) -> Value {
    let command = format!(
        "order submit --instrument {BOND} --side buy --quantity 1000000 --dealer auto-dealer-1 --mode proven --id {id_and_options}"
    );
    test.read_json(&command, expected_status)[0].take()
}

#[test]
fn publish_more_prices_than_one_message_of_an_unknown_peer_holds() {
    let test = start_sandbox(40_000);
    let publish_prices = |rows: &str| {
        fs::write(
            test.get_path("prices.csv"),
            format!("instrument_id,reference_price,collar_percent\n{rows}"),
        )
        .unwrap();
        test.read_json("market publish-prices --prices prices.csv --currencies currencies.csv", 0)
    };
    fs::write(test.get_path("currencies.csv"), "currency,reference_value\nUSD,1\nEUR,1.2\n").unwrap();
    let rows: String = (0..40_000).map(|index| format!("NOTE-{index},99-16,\n")).collect();
    assert_eq!(publish_prices(&format!("{rows}{BOND},100,1\n"))["price_count"], 40_001);
    let path = test.network.get_layout().get_data_directory(CLIENT_GATEWAY).join("market-updates.json");
    let wait_for_gateway =
        |text| wait_until(|| fs::read_to_string(&path).is_ok_and(|file| file.contains(text)));
    wait_for_gateway("NOTE-39999");
    assert_eq!(buy_bond(&test, "outside", 1)["status"], "no_trade");
    test.check_error(
        "market publish-prices --prices prices.csv --key net/keys/operator-0.key",
        2,
        "price publisher is",
    );

    // A gateway that is down, and loses its disk, fetches the publication that it has missed.
    test.network.kill_node(CLIENT_GATEWAY).unwrap();
    test.delete_data(CLIENT_GATEWAY);
    publish_prices(&format!("{BOND},100.5,\n"));
    test.network.restart_node(CLIENT_GATEWAY).unwrap();
    test.runtime.block_on(test.network.wait_until_ready()).unwrap();
    wait_for_gateway("1005000000000");
    assert_eq!(buy_bond(&test, "inside", 0)["price"], "101.265625");
    let prices = test.read_json("market prices", 0);
    assert_eq!([&prices[2]["collar_percent"], &prices[2]["reference_value"]], ["1", "1.2"]);
    assert_eq!(prices[40_005]["reference_price"], "99.5");
}

/// Returns whether too few replicas of the client's gateway run for any of them to serve.
fn has_gateway_stopped(test: &TestNetwork) -> bool {
    let names = test.list_processes(CLIENT_GATEWAY);
    let usages = test.network.measure_usage();
    2 * usages.iter().filter(|usage| names.contains(&usage.name) && usage.process_id.is_some()).count()
        < names.len()
}

#[test]
fn stop_a_gateway_that_cannot_save_a_publication() {
    let test = start_sandbox(0);
    let data_directories = test.network.list_data_directories(CLIENT_GATEWAY).unwrap();
    // As on a full disk, the open logs still take writes, and no new file can be written.
    data_directories.iter().for_each(|path| fs::rename(path, path.with_extension("moved")).unwrap());
    fs::write(
        test.get_path("prices.csv"),
        format!("instrument_id,reference_price,collar_percent\n{BOND},100,1\n"),
    )
    .unwrap();
    test.run_vireo("market publish-prices --prices prices.csv");
    wait_until(|| has_gateway_stopped(&test));
    let log = test.read_logs(CLIENT_GATEWAY);
    let is_cause =
        |line: &str| line.contains("the storage has failed") && line.contains("market-updates.json");
    assert!(log.lines().any(is_cause), "{log}");

    data_directories.iter().for_each(|path| fs::rename(path.with_extension("moved"), path).unwrap());
    test.network.kill_node(CLIENT_GATEWAY).unwrap();
    test.network.restart_node(CLIENT_GATEWAY).unwrap();
    test.runtime.block_on(test.network.wait_until_ready()).unwrap();
    assert_eq!(buy_bond(&test, "outside", 1)["status"], "no_trade");
}

fn edit_json_file(path: &Path, edit_content: impl FnOnce(&mut Value)) {
    let mut content = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    edit_content(&mut content);
    fs::write(path, content.to_string()).unwrap();
}

#[test]
fn refuse_a_saved_roll_whose_time_is_damaged() {
    let (directory, market) = (TestDirectory::new(), Market::try_from(create_market_spec()).unwrap());
    let mut file = UpdatesFile::in_directory(directory.get_root());
    let rolled = market.clone().replay_history(&[], &[ScheduledRoll { update_count: 0, ledger_time_ms: 4 }]);
    file.save_market(&rolled).unwrap();
    assert_eq!(file.update_market(market.clone()).unwrap().history, rolled.history);

    edit_json_file(&directory.get_path("market-updates.json"), |content| {
        content["scheduled_rolls"][0]["ledger_time_ms"] = json!(6);
    });

    let error = file.update_market(market).map(drop).unwrap_err().to_string();
    assert!(error.contains("its checksum does not match"), "{error}");
}

#[test]
fn take_only_the_committed_updates_from_the_shared_file_after_every_holder_has_lost_its_disk() {
    let test = start_sandbox(0);
    test.apply_change("change-calendar --add-holidays 2027-01-18");
    let nodes = test.network.get_endpoints().nodes.iter().map(|node| node.name.clone());
    let holders = Vec::from_iter(nodes.filter(|name| !name.starts_with("settlement-")));
    holders.iter().for_each(|name| test.network.kill_node(name).unwrap());
    holders.iter().for_each(|name| test.delete_data(name));
    // The ledger lacks the second update, as after a recovery that has discarded it.
    let shared_file = test.get_path("net/market-updates.json");
    edit_json_file(&shared_file, |content| {
        let mut lost = content["updates"][0].clone();
        lost["update"]["changes"][0]["add_holiday"] = json!("2027-01-19");
        content["updates"].as_array_mut().unwrap().push(lost);
        content.as_object_mut().unwrap().remove("checksum");
    });

    let test = test.restart_network();

    fs::remove_file(shared_file).unwrap();
    buy_bond(&test, "after --limit 102", 0);
    let active_replica = test.find_active_replica(CLIENT_GATEWAY);
    let path = test.network.get_layout().get_data_directory(&active_replica).join("market-updates.json");
    let updates = fs::read_to_string(path).unwrap();
    assert!(updates.contains("2027-01-18") && !updates.contains("2027-01-19"), "{updates}");
}

#[test]
fn refuse_a_saved_update_that_differs_from_the_one_on_the_ledger() {
    const EXPECTED_ERROR: &str = "market update 1 in market-updates.json is not the one on the ledger";
    let test = start_sandbox(0);
    test.apply_change("change-calendar --add-holidays 2027-01-18");
    let data_directories = test.network.list_data_directories(CLIENT_GATEWAY).unwrap();
    let node_files = Vec::from_iter(data_directories.iter().map(|path| path.join("market-updates.json")));
    let has_holiday = || {
        node_files.iter().all(|path| fs::read_to_string(path).is_ok_and(|text| text.contains("2027-01-18")))
    };
    wait_until(has_holiday);
    test.network.stop_node(CLIENT_GATEWAY).unwrap();
    // The result has no checksum, like the file of an earlier release.
    let alter_file = |path: &Path| {
        edit_json_file(path, |content| {
            content["updates"][0]["update"]["changes"][0]["add_holiday"] = json!("2027-01-19");
            content.as_object_mut().unwrap().remove("checksum");
        })
    };
    node_files.iter().for_each(|path| alter_file(path));

    test.network.restart_node(CLIENT_GATEWAY).unwrap();

    wait_until(|| has_gateway_stopped(&test));
    let log = test.read_logs(CLIENT_GATEWAY);
    assert!(log.contains(EXPECTED_ERROR), "{log}");
    test.network.kill_node(CLIENT_GATEWAY).unwrap();
    node_files.iter().for_each(|path| fs::remove_file(path).unwrap());
    test.network.restart_node(CLIENT_GATEWAY).unwrap();
    wait_until(has_holiday);

    // After a crash, a replica either writes the file again from its Raft log, or refuses it.
    test.network.kill_node(CLIENT_GATEWAY).unwrap();
    node_files.iter().for_each(|path| alter_file(path));
    test.network.restart_node(CLIENT_GATEWAY).unwrap();
    wait_until(|| has_holiday() || has_gateway_stopped(&test));
    test.network.kill_node(CLIENT_GATEWAY).unwrap();

    // A directory without nodes has no second copy to compare with.
    fs::rename(test.get_path("net/nodes"), test.get_path("nodes")).unwrap();
    alter_file(&test.get_path("net/market-updates.json"));
    test.check_error("market prices", 1, EXPECTED_ERROR);
}

#[test]
fn correct_a_listing_and_keep_the_terms_of_its_past_trades() {
    let test = start_sandbox(0);
    let write_listing = |row: &str| fs::write(test.get_path("listing.csv"), [HEADER, row].concat()).unwrap();
    let check_refusal = |proposal, reason| {
        test.check_error(&format!("change propose --output bad.json {proposal}"), 2, reason)
    };
    fs::copy(test.get_path("net/market.json"), test.get_path("market.json")).unwrap();
    buy_bond(&test, "before --limit 102", 0);

    write_listing(&format!("{BOND},bond,EUR,2.5,2,ACT/ACT-ICMA,2024-02-15,2034-02-15,,20,,"));
    assert!(
        test.apply_change("correct-instruments listing.csv").contains("ex-dividend for 20 business days")
    );
    test.apply_change("change-calendar --time-zone America/New_York --add-holidays 2027-01-18");
    buy_bond(&test, "after --limit 102", 0);
    let trades = test.read_json("trade list", 0);
    assert_eq!([&trades[0]["accrued"], &trades[1]["accrued"]], ["10394.02", "-2105.98"]);

    test.run_vireo("trade disclose --order after --output trade.json");
    let verify = "trade verify trade.json --genesis net/genesis.json --market";
    test.check_error(
        &format!("{verify} market.json"),
        1,
        "cannot verify trade.json without the market's later updates; run `vireo market fetch`",
    );
    assert!(test.run_vireo(&format!("{verify} net/market.json")).contains("-2105.98"));

    check_refusal("roll-date 2072-01-18", "more than 28 days");
    check_refusal("roll-date 2027-01-18", "not a business day");
    write_listing("9.13E+08,bond,CHF,1,1,30E/360,2024-02-15,2034-02-15,,,,");
    check_refusal("list-instruments listing.csv", "line 2, column 1");
    write_listing("SWISS,bond,CHF,1,1,30E/360,2024-02-15,2034-02-15,,,98.5,2");
    let description = test.apply_change("list-instruments listing.csv");
    assert!(
        description.contains("issues CHF") && description.contains("98.5 with a collar of 2%"),
        "{description}"
    );

    let key = test.run_vireo("market create-publisher-key --output next.key");
    test.apply_change(&format!("set-price-publisher {}", key.trim()));
    test.run_vireo("market publish-prices --prices listing.csv --ignore-column * --key next.key");
    test.apply_change(&format!("suspend-instrument {BOND}"));
    test.check_error(
        &format!("order submit --instrument {BOND} --side buy --quantity 1 --id last"),
        2,
        "suspended",
    );
    assert_eq!(buy_bond(&test, "after --limit 102", 0)["status"], "settled");
    let header = "order_id,instrument_id,side,quantity,limit_price,dealers";
    let rows = format!("{header}\nafter,{BOND},buy,1000000,102,auto-dealer-1\n");
    fs::write(test.get_path("orders.csv"), &rows).unwrap();
    assert_eq!(test.read_json("order submit-file orders.csv", 0)[0]["status"], "settled");
    fs::write(test.get_path("orders.csv"), format!("{rows}last,{BOND},buy,1000000,,\n")).unwrap();
    test.check_error("order submit-file orders.csv", 2, "line 3");
}

#[test]
fn keep_the_prices_of_every_concurrent_publication() {
    const COMMAND_COUNT: usize = 4;
    let test = start_sandbox(COMMAND_COUNT);
    for price in ["91", "92", "93", "94", "95"] {
        let publish_price = |index| {
            let text = format!("instrument_id,reference_price\nNOTE-{index},{price}\n");
            fs::write(test.get_path(&format!("{index}.csv")), text).unwrap();
            test.create_command(&format!("market publish-prices --prices {index}.csv --timeout 180"))
                .spawn()
                .unwrap()
        };
        for mut command in std::array::from_fn::<_, COMMAND_COUNT, _>(publish_price) {
            assert!(command.wait().unwrap().success());
        }
        fs::write(test.get_path("currencies.csv"), "currency,reference_value\nUSD,1\n").unwrap();
        test.run_vireo("market publish-prices --currencies currencies.csv");

        let rows = test.read_json("market prices", 0);
        let prices =
            rows.as_array().unwrap().iter().rev().take(COMMAND_COUNT).map(|row| &row["reference_price"]);
        assert_eq!(Vec::from_iter(prices), [price; COMMAND_COUNT]);
    }
}

#[test]
fn keep_a_market_update_that_is_saved_during_a_publication() {
    let test = start_sandbox(1);
    assert!(Command::new("mkfifo").arg(test.get_path("prices.csv")).status().unwrap().success());
    let mut command =
        test.create_command("market publish-prices --prices prices.csv --timeout 180").spawn().unwrap();
    // This blocks until the command, which has loaded the market by then, opens the pipe.
    let mut pipe = fs::File::options().write(true).open(test.get_path("prices.csv")).unwrap();

    test.apply_change("show-cover-prices");
    let text = "instrument_id,reference_price\nNOTE-0,91\n";
    // A command that starts again reads a regular file.
    fs::write(test.get_path("next.csv"), text).unwrap();
    fs::rename(test.get_path("next.csv"), test.get_path("prices.csv")).unwrap();
    pipe.write_all(text.as_bytes()).unwrap();
    drop(pipe);
    assert!(command.wait().unwrap().success());

    let history = &read_market(&test.get_path("net/market.json")).unwrap().history;
    assert!(history.publication.is_some());
    assert_eq!(history.updates.len(), 1, "the publication overwrote the update");
}

#[test]
fn refuse_to_appoint_a_former_price_publisher() {
    let test = start_sandbox(0);
    let first_key = read_market(&test.get_path("net/market.json")).unwrap().price_publisher.unwrap();
    let mut keys = vec![first_key.to_string()];
    for index in 0..2 {
        let key = test.run_vireo(&format!("market create-publisher-key --output {index}.key"));
        test.apply_change(&format!("set-price-publisher {}", key.trim()));
        keys.push(key.trim().to_owned());
    }

    let format_proposal = |key| format!("change propose --output again.json set-price-publisher {key}");
    for key in &keys[..2] {
        test.check_error(&format_proposal(key), 2, "former price publisher");
    }
    test.run_vireo(&format_proposal(&keys[2]));
}

#[test]
fn keep_the_prices_that_an_earlier_release_published_under_a_second_appointment() {
    let test = start_sandbox(2);
    let publish_price = |row| {
        fs::write(test.get_path("prices.csv"), format!("instrument_id,reference_price\n{row}\n")).unwrap();
        test.run_vireo("market publish-prices --prices prices.csv --timeout 180");
    };
    publish_price("NOTE-0,91");
    // That release signed a publication of any appointment as this one signs those of the first.
    let market = read_market(&test.get_path("net/market.json")).unwrap();
    let keys = [derive_test_keys("successor").get_account(), market.price_publisher.unwrap()];
    let update =
        MarketUpdate { salt: Default::default(), changes: keys.map(MarketChange::SetPricePublisher).into() };
    let action = ChangeAction::ChangeMarket { digest: update.compute_digest() };
    let change = test.network.load_configuration().unwrap().create_change(action, Vec::new()).unwrap();
    write_change_file(&test.get_path("again.json"), SignedChange::new(change), Some(update)).unwrap();
    fs::copy(test.get_path("net/genesis.json"), test.get_path("genesis.json")).unwrap();
    for index in 0..3 {
        test.run_vireo(&format!(
            "change sign again.json --key net/keys/operator-{index}.key --genesis genesis.json --yes"
        ));
    }
    test.run_vireo("change submit again.json");
    let names = test.network.get_endpoints().nodes.iter().map(|node| &node.name);
    for name in names.filter(|name| name.starts_with("decision")) {
        let path = test.network.get_layout().get_data_directory(name).join("market-updates.json");
        let read_content = || serde_json::from_slice::<Value>(&fs::read(&path).ok()?).ok();
        wait_until(|| read_content().is_some_and(|content| !content["updates"][0].is_null()));
        test.network.kill_node(name).unwrap();
        let mut content = read_content().unwrap();
        content["publication"] = serde_json::to_value(&market.history.publication).unwrap();
        fs::write(&path, content.to_string()).unwrap();
        test.network.restart_node(name).unwrap();
    }

    publish_price("NOTE-1,92");

    let rows = test.read_json("market prices", 0);
    let prices = rows.as_array().unwrap().iter().rev().take(2).map(|row| row["reference_price"].as_str());
    assert_eq!(Vec::from_iter(prices), [Some("92"), Some("91")]);
}

#[test]
fn submit_no_market_change_before_the_decision_nodes_have_its_update() {
    let test = start_sandbox(0);
    test.run_vireo("change propose --output change.json show-cover-prices");
    for index in 0..3 {
        test.run_vireo(&format!(
            "change sign change.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
        ));
    }
    let names = test.network.get_endpoints().nodes.iter().map(|node| &node.name);
    names.filter(|name| name.starts_with("decision")).for_each(|name| test.network.kill_node(name).unwrap());

    test.run_with_status("change submit change.json --timeout 5", 1);

    assert!(test.read_json("change list", 0)[0].is_null());
}

#[test]
fn keep_a_staged_update_across_a_restart() {
    let (directory, market) = (TestDirectory::new(), Market::try_from(create_market_spec()).unwrap());
    let (mut file, mut staged) = (UpdatesFile::in_directory(directory.get_root()), market.clone());
    let update = MarketUpdate {
        salt: Default::default(),
        changes: vec![MarketChange::SetCoverPrices { are_shown: true }],
    };
    staged.stage_update(update.clone());

    file.save_market(&staged).unwrap();

    assert_eq!(file.update_market(market).unwrap().history.staged_updates, [update]);
}

#[test]
fn trade_a_bond_while_a_modified_submitter_withholds_an_update() {
    let test = start_sandbox(0);
    test.run_vireo("change propose --output withheld.json show-cover-prices");
    for index in 0..3 {
        test.run_vireo(&format!(
            "change sign withheld.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
        ));
    }
    let ChangeFile::<Value> { change, signatures, .. } =
        serde_json::from_str(&test.read_file("withheld.json")).unwrap();
    let signed = SignedChange { change, signatures };
    let outcome = test.runtime.block_on(async {
        let mut ledger = Ledger::connect(&test.network, &derive_test_keys("submitter").signing_key).await;
        ledger.submit_until_answered(&Submission::Change(Box::new(signed))).await
    });

    assert!(matches!(outcome, SubmissionOutcome::Invalid { .. }), "{outcome:?}");
    assert!(test.read_json("change list", 0)[0].is_null());
    buy_bond(&test, "withheld --limit 102", 0);
}

#[test]
fn report_a_final_change_that_has_no_effect() {
    let test = start_sandbox(0);
    // As if a roll had reached the holiday between the operators' checks and the block.
    let changes = vec![MarketChange::AddHoliday("2027-01-15".parse().unwrap())];
    let update = MarketUpdate { salt: Default::default(), changes };
    let action = ChangeAction::ChangeMarket { digest: update.compute_digest() };
    let change = test.network.load_configuration().unwrap().create_change(action, Vec::new()).unwrap();
    write_change_file(&test.get_path("void.json"), SignedChange::new(change.clone()), Some(update.clone()))
        .unwrap();
    fs::copy(test.get_path("net/genesis.json"), test.get_path("genesis.json")).unwrap();
    for index in 0..3 {
        test.run_vireo(&format!(
            "change sign void.json --key net/keys/operator-{index}.key --genesis genesis.json --yes"
        ));
    }
    let mut file: Value = serde_json::from_str(&test.read_file("void.json")).unwrap();
    let signatures = serde_json::from_value(file["signatures"].take()).unwrap();
    test.runtime.block_on(async {
        let mut ledger = Ledger::connect(&test.network, &derive_test_keys("submitter").signing_key).await;
        let (addresses, signing_key) =
            (test.network.get_endpoints().create_address_book(), derive_test_keys("publisher").signing_key);
        let (configuration, signed) =
            (&test.network.load_configuration().unwrap(), SignedChange { change, signatures });
        let publisher = Publisher { configuration, addresses, signing_key, timeout: Duration::from_secs(60) };
        let market = read_market(&test.get_path("net/market.json")).unwrap();
        let staged = publisher.stage_update(&market, &signed, &update).await.unwrap();
        ledger.submit(&Submission::StagedChange(Box::new(staged)));
        ledger.wait_for_events(0, |_| true).await;
    });
    wait_until(|| !test.read_json("change list", 0)[0].is_null());

    test.check_error(
        "change submit void.json",
        1,
        "is final, but has no effect on the market: holiday 2027-01-15",
    );
    assert!(
        test.apply_change("change-calendar --add-holidays 2027-01-18").contains("conflicts with a coupon")
    );
}

#[test]
fn sync_every_file_of_a_statement_before_its_checkpoint() {
    let test = start_sandbox(0);
    let mut command = Command::new("strace");
    command
        .args(["-f", "-y", "-e", "trace=fsync,fdatasync", "-o", "trace", EXECUTABLE])
        .current_dir(test.get_root());
    command.args(
        "statement --network net --member client-1 --output days/first --save-checkpoint checkpoint"
            .split(' '),
    );
    assert!(command.status().unwrap().success());

    let trace = test.read_file("trace");
    let (earlier_calls, later_calls) =
        trace.split_once("/days>").expect("the parent directory is not synced");
    for name in ["blotter.csv", "balances.csv", "movements.csv", "semt.002.xml", "camt.053.xml"] {
        assert!(earlier_calls.contains(name), "{name} is not synced: {trace}");
    }
    assert!(later_calls.contains("sync("), "{trace}");
}

#[test]
fn settle_ex_dividend_and_irregular_bonds_within_their_collars() {
    let directory = TestDirectory::new();
    let instruments = "GILT,bond,GBP,4.25,2,ACT/ACT-ICMA,2003-02-27,2036-03-07,,7,,\n\
                       LONG,bond,GBP,3.25,2,ACT/ACT-ICMA,2012-11-14,2015-12-07,2013-06-07,,100,1\n";
    let orders = "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count\n\
                  proven,1,0,C,GILT,buy,1000000,,proven,1\nclaim,1,0,C,GILT,buy,1000000,,optimistic,1\n\
                  long,1,0,C,LONG,buy,1000000,,proven,1\nwide,1,0,C,LONG,buy,1000000,,proven,1\n";
    for (name, text) in [
        ("scenario.toml", &*SCENARIO.replace("2027-01-29", "2013-03-01")),
        ("members.csv", "member_id,role\nD,dealer\nC,client\n"),
        ("instruments.csv", &[HEADER, instruments].concat()),
        ("holdings.csv", "member_id,asset,amount\nC,GBP,9000000\nD,GILT,9000000\nD,LONG,9000000\n"),
        ("orders.csv", orders),
        (
            "quotes.csv",
            "order_id,line,dealer_id,price,delay_ms\nproven,1,D,100,0\nclaim,1,D,100,0\nlong,1,D,101,0\nwide,1,D,101.01,0\n",
        ),
    ] {
        fs::write(directory.get_path(name), text).unwrap();
    }
    directory.run_vireo("replay . --output output");
    let trades = directory.read_file("output/trades.csv");
    for row in [
        "proven,1,settled,D,100,999295.58,",
        "claim,1,settled,D,100,999295.58,",
        "long,1,settled,D,101,1019542.35,",
        "wide,1,no_trade,",
    ] {
        assert!(trades.contains(row), "{row} is missing from {trades}");
    }
    directory.run_vireo("check output");
}

#[test]
fn report_a_publication_as_failed_unless_five_nodes_of_each_venue_store_it() {
    let test = start_sandbox(0);
    let command = "market publish-prices --prices prices.csv";
    fs::write(test.get_path("prices.csv"), format!("instrument_id,reference_price\n{BOND},100\n")).unwrap();
    ["decision-1-0", "decision-1-1"].iter().for_each(|name| test.network.kill_node(name).unwrap());
    test.run_vireo(command);

    test.network.kill_node("decision-1-2").unwrap();

    test.check_error(&format!("{command} --timeout 5"), 1, "decision nodes of venues [1]");
}
