//! A day of a member, an issuer and an auditor at the command line, on one network of real processes.

mod support;

use std::{
    collections::BTreeSet,
    fs,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use vireo_ceremony::LoadMarket;
use vireo_crypto::SigningKey;
use vireo_gateway::{
    AUCTION_DIRECTORY,
    api::{ClientConfig, EventKind, GatewayClient, MemberEvent, StreamItem},
};
use vireo_harness::network::{NetworkSpec, Profile};
use vireo_runtime::read_key_file;
use vireo_workload::Workload;

use self::support::{TIMEOUT, TestDirectory, TestNetwork};

const NOTE: &str = "US91282CLF67";

/// The challenge window outlasts the test, so an optimistic claim stays pending.
const WORKLOAD_FILES: [(&str, &str); 6] = [
    (
        "scenario.toml",
        "settlement_date = 2027-01-29\nchallenge_window_ms = 3600000\nresponse_window_ms = 3600000\n\
         quote_timeout_ms = 4000\n",
    ),
    ("members.csv", "member_id,role\nD1,dealer\nD2,dealer\nC1,client\nC2,client\n"),
    (
        "instruments.csv",
        "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date,\
         reference_price\n\
         US91282CLF67,bond,USD,,4,2,30/360-US,2020-05-15,2030-05-15,99.5\nEURUSD,fx,USD,EUR,,,,,,1.08\n",
    ),
    ("holdings.csv", "member_id,asset,amount\n"),
    (
        "orders.csv",
        "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count\n",
    ),
    ("quotes.csv", "order_id,line,dealer_id,price,delay_ms\n"),
];

/// Each dealer's price for the note and for EURUSD.
const DEALER_PRICES: [(&str, [&str; 2]); 2] = [("D1", ["99-16+", "1.09"]), ("D2", ["99.75", "1.08"])];

const ORDER_FILE: &str = "Order ID;Line;Instrument ID;Side;Quantity;Limit Price;Dealers;Mode\r\n\
                          -1;1;US91282CLF67;Buy;9.000,00;;;Proven\r\n\
                          -1;2;EURUSD;Buy;1.000,50;;;Proven\r\n\
                          F1;;EURUSD;Buy;200;1,1;D1;Proven\r\n";

impl TestNetwork {
    fn start() -> Self {
        let directory = TestDirectory::for_member("C1");
        for (file_name, text) in WORKLOAD_FILES {
            fs::write(directory.get_path(file_name), text).unwrap();
        }
        let workload = Workload::load(directory.get_root()).unwrap();
        directory.create_network(&NetworkSpec::from_workload(Profile::Small, &workload));
        directory.start_network()
    }

    /// Makes `dealer` quote `prices` for every request, once its gateway has seen `height`.
    fn start_dealer(&self, dealer: &str, prices: [&'static str; 2], height: u64) {
        let (endpoints, market) = (self.network.get_endpoints(), self.network.load_market().unwrap());
        let member = endpoints.members.iter().find(|member| member.id.as_str() == dealer).unwrap();
        let (gateway, api_key) =
            (endpoints.get_node(&member.gateway).unwrap(), read_key_file(&member.api_key_file).unwrap());
        let config =
            ClientConfig::new(SigningKey::from_secret(&api_key), gateway.key, gateway.join_addresses());
        let client = self.runtime.block_on(GatewayClient::start(config)).unwrap();
        self.runtime.block_on(client.get_balances(member.id.clone(), height)).unwrap();
        self.runtime.spawn(async move {
            let mut events = client.subscribe_events(false);
            while let Ok(item) = events.receive_item().await {
                let StreamItem::Event(MemberEvent { member, kind: EventKind::Request(request), .. }) = item
                else {
                    continue;
                };
                let quoted_prices = request.lines.iter().map(|line| {
                    let price = prices[usize::from(line.instrument.as_str() != NOTE)];
                    market.get_instrument(&line.instrument).unwrap().parse_price(price).unwrap()
                });
                drop(client.submit_quote(member, request.request_id, quoted_prices.collect()).await);
            }
        });
    }

    /// Returns the order's row.
    fn wait_for_status(&self, order_id: &str, expected: &str) -> Value {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let row = self.read_json(&format!("order status {order_id}"), 0)[0].take();
            if row["status"] == expected {
                return row;
            }
            assert!(Instant::now() < deadline, "expected status {expected}, got {row}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

/// Returns the text of `fields` in each row, joined by spaces.
fn select_fields(rows: &Value, fields: &str) -> Vec<String> {
    let format_row = |row: &Value| {
        fields.split(' ').map(|field| row[field].as_str().unwrap_or("-")).collect::<Vec<_>>().join(" ")
    };
    rows.as_array().unwrap().iter().map(format_row).collect()
}

#[test]
fn trade_reconcile_restore_and_audit() {
    let test = TestNetwork::start();
    fund_members(&test);
    submit_orders(&test);
    refuse_invalid_orders(&test);
    let statement_height = write_statements(&test);
    challenge_a_claim(&test);
    pay_and_reconcile_supply(&test, statement_height);
    restore_without_the_gateway(&test);
    export_evidence(&test);
    disclose_a_trade_whose_notice_is_written_late(&test);
    test.network.stop().unwrap();
    verify_evidence_offline(&test);
    test.check_error(
        "wallet restore --seed-file seed.key --timeout 1",
        1,
        "0 of 16 settlement nodes answered",
    );
}

fn fund_members(test: &TestNetwork) {
    let deposit = |member: &str, asset: &str, amount: u64| {
        let arguments =
            format!("issuer deposit --id {member}-{asset} --to {member} --asset {asset} --amount {amount}");
        test.read_json(&arguments, 0)["height"].as_u64().unwrap()
    };
    assert_eq!(deposit("C1", "USD", 5_000_000), deposit("C1", "USD", 5_000_000));
    for (dealer, prices) in DEALER_PRICES {
        deposit(dealer, NOTE, 9_000_000);
        test.start_dealer(dealer, prices, deposit(dealer, "EUR", 50_000));
    }
    test.run_vireo("issuer top-up-bond --id T1 --account venue-0 --amount 700");
    assert_eq!(select_fields(&test.read_json("wallet balances", 0), "asset available"), ["USD 5000000.00"]);
}

fn submit_orders(test: &TestNetwork) {
    let order =
        format!("order submit --id A1 --side buy --instrument {NOTE} --limit 99-24 --mode proven --quantity");
    for _ in 0..2 {
        assert_eq!(
            select_fields(
                &test.read_json(&format!("{order} 900000"), 0),
                "status dealer price price_32nds principal accrued net"
            ),
            ["settled D1 99.515625 99-16+ 895640.63 7400.00 903040.63"]
        );
    }
    assert_eq!(test.read_json(&format!("{order} 900001"), 1)[0]["status"], "not_accepted");

    fs::write(test.get_path("orders-today.csv"), ORDER_FILE).unwrap();
    assert_eq!(
        select_fields(&test.read_json("order submit-file orders-today.csv", 0), "order_id status dealer net"),
        ["-1 settled D1 9030.41", "-1 settled D1 1090.55", "F1 settled D1 218.00"]
    );
    test.run_vireo(&format!(
        "order submit --id B1 --side buy --instrument {NOTE} --quantity 90000 --dealer D2 --mode optimistic --no-wait"
    ));
    assert_eq!(test.wait_for_status("B1", "pending")["net"], "90515.00");
}

fn refuse_invalid_orders(test: &TestNetwork) {
    let order = "order submit --id X1 --side buy --quantity 1000 --instrument";
    test.check_error(&format!("{order} US91282CLF68"), 2, "not a valid ISIN");
    test.check_error(&format!("{order} {NOTE} --limit 99-32"), 2, "expected 32nds");
    fs::write(test.get_path("invalid.csv"), ORDER_FILE.replace("-1", "X1").replace("Buy;200", "Hold;200"))
        .unwrap();
    test.check_error("order submit-file invalid.csv", 2, "invalid.csv, line 4, column 4 (side)");
    test.check_error("order status X1", 1, "is unknown");
}

/// Returns the closing height.
fn write_statements(test: &TestNetwork) -> u64 {
    let summary = test.read_json(
        "statement --output first --orders orders-today.csv --confirmations --save-checkpoint first.state",
        0,
    );
    assert_eq!(
        select_fields(&summary["balances"], "asset credits debits closing outgoing incoming"),
        [
            "EUR 1200.50 0.00 1200.50 0.00 0.00",
            "US91282CLF67 909000.00 0.00 909000.00 0.00 90000.00",
            "USD 5000000.00 913379.59 4086620.41 90515.00 0.00",
        ]
    );
    assert!(test.read_file("first/blotter.csv").contains("\n'-1,2,"));
    test.check_error("statement --output first", 2, "is not an empty directory");
    test.check_error("statement --output future --height 999999", 2, "above the ledger's height");
    assert_eq!(
        select_fields(&test.read_json("trade list --member D2", 0), "counterparty side status"),
        ["C1 sell pending"]
    );
    let order_ids = select_fields(&test.read_json("trade list --gateway-orders", 0), "order_id");
    assert_eq!(
        order_ids.iter().map(String::as_str).collect::<BTreeSet<_>>(),
        ["-1", "A1", "B1", "F1"].into()
    );
    summary["closing_height"].as_u64().unwrap()
}

fn challenge_a_claim(test: &TestNetwork) {
    let row = test.wait_for_status("B1", "pending");
    test.run_vireo(&format!("trade challenge {}", row["nullifier"].as_str().unwrap()));
    test.wait_for_status("B1", "defended");
}

fn pay_and_reconcile_supply(test: &TestNetwork, statement_height: u64) {
    for _ in 0..2 {
        test.run_vireo("wallet transfer --id T1 --to C2 --asset usd --amount 100.41");
    }
    test.run_vireo("wallet withdraw --id W1 --asset EUR --amount 1200.50");
    test.check_error("wallet withdraw --id W2 --asset USD --amount 5000000", 1, "InsufficientFunds");

    // A viewing key repeats the earlier statement exactly, although the account has changed since.
    test.run_vireo("wallet export-viewing-key --output view.json");
    let options = "--viewing-key view.json --member C2 --orders orders-today.csv --confirmations";
    test.run_vireo(&format!("statement --output repeat --height {statement_height} {options}"));
    for entry in fs::read_dir(test.get_path("first")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert_eq!(
            test.read_file(&format!("first/{name}")),
            test.read_file(&format!("repeat/{name}")),
            "{name}"
        );
    }
    let next = test.read_json(&format!("statement --output next --after-height {statement_height}"), 0);
    assert_eq!(select_fields(&next["balances"], "opening debits closing")[2], "4086620.41 100.41 4086520.00");
    let options = format!("--after-checkpoint first.state --height {}", next["closing_height"]);
    assert_eq!(test.read_json(&format!("statement --output resumed {options}"), 0), next);
    for name in ["blotter.csv", "camt.053.xml"] {
        assert_eq!(test.read_file(&format!("resumed/{name}")), test.read_file(&format!("next/{name}")));
    }

    let custody = format!("asset,amount\nUSD,5000000\n{NOTE},18000000\nEUR,98799.50\n");
    fs::write(test.get_path("custody.csv"), &custody).unwrap();
    test.run_vireo("issuer supply --custody custody.csv");
    fs::write(test.get_path("custody.csv"), custody.replace("USD,5000000", "USD,4999999.99")).unwrap();
    let supply = select_fields(&test.read_json("issuer supply --custody custody.csv", 1), "asset difference");
    assert_eq!(supply, ["EUR 0.00", "USD -0.01", "US91282CLF67 0.00"]);
    accept_the_advised_option_to_ignore_a_column(test, &custody);
}

fn accept_the_advised_option_to_ignore_a_column(test: &TestNetwork, custody: &str) {
    let deposits = "deposit_id,member_id,asset,amount\nDEP-1,C1,USD,1\n";
    for (command, text) in [("supply --custody", custody), ("deposit --dry-run --file", deposits)] {
        fs::write(test.get_path("desks.csv"), text.replace('\n', ",desk\n")).unwrap();
        test.check_error(&format!("issuer {command} desks.csv"), 2, "--ignore-column");
        test.run_vireo(&format!("issuer {command} desks.csv --ignore-column desk"));
    }
}

fn restore_without_the_gateway(test: &TestNetwork) {
    test.run_vireo("wallet export-seed --output seed.key");
    test.check_error("wallet export-seed --output seed.key --member C2", 2, "already exists");
    let member =
        test.network.get_endpoints().members.iter().find(|member| member.id.as_str() == "C1").unwrap();
    test.network.kill_node(&member.gateway).unwrap();

    let restored = test.read_json("wallet restore --seed-file seed.key", 0);
    assert_eq!(
        select_fields(&restored["balances"], "asset spendable outgoing incoming"),
        ["US91282CLF67 909000.00 0.00 90000.00", "USD 3996005.00 90515.00 0.00"]
    );
    assert_eq!(
        select_fields(&restored["pending_claims"], "counterparty net status"),
        ["D2 90515.00 defended"]
    );
}

fn export_evidence(test: &TestNetwork) {
    test.run_vireo("receipt export --order A1 --output trade-receipt.json");
    test.run_vireo("receipt export --order B1 --output claim-receipt.json");
    test.run_vireo("receipt export --payment W1 --output payment-receipt.json");
    test.check_error("receipt export --order X1 --output none.json", 1, "no trade or payment");
    test.run_vireo("trade disclose --order A1 --output trade.json");
    test.run_vireo("trade disclose --order=-1 --output package.json");
    test.run_vireo("history export --output history.bin");
}

fn disclose_a_trade_whose_notice_is_written_late(test: &TestNetwork) {
    let member =
        test.network.get_endpoints().members.iter().find(|member| member.id.as_str() == "C1").unwrap();
    let archive = test.network.list_data_directories(&member.gateway).unwrap()[0].join(AUCTION_DIRECTORY);
    fs::create_dir(test.get_path("late")).unwrap();
    let arguments = "trade disclose --order A1 --auctions late --output late.json";
    let mut command = test.create_command(arguments).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    fs::hard_link(archive.join("0000000000.segment"), test.get_path("late/0000000000.segment")).unwrap();

    assert!(command.wait().unwrap().success());
    let verify = |path| format!("trade verify {path} --genesis net/genesis.json --market net/market.json");
    assert_eq!(test.run_vireo(&verify("late.json")), test.run_vireo(&verify("trade.json")));
}

fn verify_evidence_offline(test: &TestNetwork) {
    const GENESIS: &str = "--genesis net/genesis.json";
    for (name, event, is_final) in [
        ("trade", "trade_settled", true),
        ("claim", "claim_defended", false),
        ("payment", "payment_applied", true),
    ] {
        let receipt = test.read_json(&format!("receipt verify {name}-receipt.json {GENESIS}"), 0);
        assert_eq!([&receipt["event"], &receipt["is_final"]], [&json!(event), &json!(is_final)]);
    }
    fs::write(
        test.get_path("other.json"),
        test.read_file("net/genesis.json").replacen("3600000", "3600001", 1),
    )
    .unwrap();
    test.check_error("receipt verify trade-receipt.json --genesis other.json", 1, "NOT a valid receipt");

    let trade = test.read_json(&format!("trade verify trade.json {GENESIS} --market net/market.json"), 0);
    assert_eq!(
        select_fields(&trade["lines"], "account counterparty quantity status"),
        ["C1 D1 900000.00 settled"]
    );
    assert_eq!(
        select_fields(&trade["quotes"], "outcome dealer price"),
        ["won D1 99.515625", "lost D2 99.75"]
    );
    let package = test.read_json(&format!("trade verify package.json {GENESIS} --market net/market.json"), 0);
    assert_eq!(select_fields(&package["quotes"], "outcome net_payment"), ["won 10120.96", "lost 10132.04"]);

    let audit = test.read_json(&format!("audit history.bin {GENESIS}"), 0);
    assert_eq!([&audit["trade_count"], &audit["challenged_claim_count"]], [4, 1]);
    test.check_error("audit history.bin --genesis other.json", 1, "is of network");
}
