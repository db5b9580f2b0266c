//! The firms of a ceremony work from one Friday to the next, through the command line and REST only.

use std::{
    collections::BTreeMap,
    fs,
    sync::mpsc::{self, Receiver, TryRecvError},
    thread,
};

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use vireo_deployment::Endpoints;

use crate::{
    EXECUTABLE, Firm, RunDirectory,
    http::call_api,
    operation::{apply_change, copy_files},
    run_ceremony, run_concurrently,
    support::wait_until,
};

/// LONG pays 3% on Tuesday. SHORT matures on Thursday, with a last coupon of 1.8%.
const BONDS: &str = "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date\n\
                     LONG,bond,USD,,6,2,30/360-US,2026-08-02,2030-08-02\n\
                     SHORT,bond,USD,,3.6,2,30/360-US,2026-02-04,2027-02-04\n";
const DEPOSITS: &str = "deposit_id,member_id,asset,amount\n\
                        F1,C1,USD,1000000\nF2,D1,LONG,600000\nF3,D1,SHORT,300000\nF4,D1,EUR,50000\n";

struct Member<'a> {
    firm: &'a Firm,
    id: &'static str,
}

struct Week<'a> {
    operators: [&'a Firm; 3],
    custodian: &'a Firm,
    client: Member<'a>,
    dealer: Member<'a>,
    joiner: Member<'a>,
}

fn read_json(firm: &Firm, arguments: &str) -> Value {
    serde_json::from_str(&firm.run_command(&format!("{arguments} --json"))).unwrap()
}

impl Member<'_> {
    fn run_command(&self, arguments: &str) -> Value {
        read_json(self.firm, &format!("{arguments} --member {}", self.id))
    }

    fn call_gateway(&self, method: &str, path: &str, body: &str) -> Value {
        let gateway = Endpoints::load(&self.firm.directory).unwrap().gateways.remove(0);
        call_api(method, &format!("{}{path}", gateway.rest_url), &gateway.token, body).1
    }

    fn wait_for_balance(&self, asset: &str, expected_amount: &str) {
        let is_expected = |row: &Value| row["asset"] == asset && row["available"] == expected_amount;
        wait_until(|| self.run_command("wallet balances").as_array().unwrap().iter().any(is_expected));
    }

    fn settle_order(&self, arguments: &str, expected_net: &str) {
        let row = &self.run_command(&format!("order submit --lifetime-ms 60000 {arguments}"))[0];
        assert_eq!([&row["status"], &row["net"]], ["settled", expected_net], "{arguments}");
    }

    /// Quotes each bond at par and EURUSD at 1.09, until the sender of `stop_receiver` is dropped.
    fn answer_requests(&self, stop_receiver: &Receiver<()>) {
        let mut cursor = "start".to_owned();
        while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
            let page = self.call_gateway("GET", &format!("/v1/events?cursor={cursor}&wait_ms=1000"), "");
            for request in page["items"].as_array().unwrap().iter().filter(|event| event["type"] == "request")
            {
                let price = if request["lines"][0]["instrument"] == "EURUSD" { "1.09" } else { "100" };
                let path = format!("/v1/requests/{}/quote", request["request_id"].as_str().unwrap());
                self.call_gateway("POST", &path, &json!({ "prices": [price] }).to_string());
            }
            page["next_cursor"].as_str().unwrap().clone_into(&mut cursor);
        }
    }

    /// Returns `columns` of each row of one file of the statement, joined by commas and sorted.
    fn read_statement(&self, file_name: &str, columns: [&str; 2]) -> Vec<String> {
        let text = fs::read_to_string(self.firm.directory.join("statement").join(file_name)).unwrap();
        let header = text.lines().next().unwrap();
        let rows =
            text.lines().skip(1).map(|line| BTreeMap::from_iter(header.split(',').zip(line.split(','))));
        let mut rows: Vec<_> = rows.map(|row| columns.map(|column| row[column]).join(",")).collect();
        rows.sort();
        rows
    }
}

impl Week<'_> {
    fn change_market(&self, proposal: &str) {
        self.operators.iter().for_each(|operator| drop(operator.run_command("change list")));
        apply_change(self.operators, proposal);
        fs::remove_file(self.operators[0].directory.join("change.json")).unwrap();
    }

    /// Signs one schedule for `roll_count` rolls, and waits until the client's gateway has `expected_date`.
    fn roll_on_schedule(&self, roll_count: i64, expected_date: &str) {
        let format_time = |index| (Timestamp::now() + SignedDuration::from_secs(8 + index)).to_string();
        let times: Vec<_> = (0..roll_count).map(format_time).collect();
        self.change_market(&format!("schedule-rolls --at {}", times.join(",")));
        self.wait_for_date(expected_date);
    }

    fn roll_date(&self, date: &str) {
        self.change_market(&format!("roll-date {date}"));
        self.wait_for_date(date);
    }

    fn wait_for_date(&self, expected_date: &str) {
        wait_until(|| read_json(self.client.firm, "market show")["settlement_date"] == expected_date);
    }

    fn wait_for_distribution(&self, instrument: &str, id: &str, expected_amount: &str) {
        let mut row = Value::Null;
        wait_until(|| {
            let rows = read_json(self.custodian, &format!("issuer distributions --instrument {instrument}"));
            row = rows.as_array().unwrap().iter().find(|row| row["id"] == id).unwrap().clone();
            row["unpaid_face"] == "0.00"
        });
        assert_eq!(row["paid_amount"], expected_amount, "{row}");
        assert_eq!(row["payment_count"], 3, "{row}");
    }

    fn fund_members(&self) {
        fs::write(self.operators[0].directory.join("bonds.csv"), BONDS).unwrap();
        self.change_market("list-instruments bonds.csv");
        fs::write(self.custodian.directory.join("deposits.csv"), DEPOSITS).unwrap();
        self.custodian.run_command("issuer top-up-bond --id B1 --account venue-0 --amount 100000");
        self.custodian.run_command("issuer deposit --file deposits.csv");
        self.client.wait_for_balance("USD", "1000000.00");
        for (asset, amount) in [("LONG", "600000.00"), ("SHORT", "300000.00"), ("EUR", "50000.00")] {
            self.dealer.wait_for_balance(asset, amount);
        }
    }

    fn trade_on_friday(&self) {
        self.client
            .settle_order("--id A1 --side buy --instrument LONG --quantity 120000 --limit 101", "123540.00");
        self.client
            .settle_order("--id A2 --side buy --instrument SHORT --quantity 100000 --limit 101", "101750.00");
        self.client
            .settle_order("--id A3 --side buy --instrument EURUSD --quantity 10000 --limit 1.1", "10900.00");
    }

    fn roll_over_the_weekend(&self) {
        let proposal = "change propose --output saturday.json roll-date 2027-01-30";
        self.operators[0].check_error(proposal, &["not a business day"]);
        self.roll_date("2027-02-01");
    }

    fn admit_the_joiner(&self) {
        let (firm, host) = (self.joiner.firm, &self.joiner.firm.host);
        firm.run_command(&format!("ceremony create-node --name late --role gateway --address {host}:7000"));
        firm.run_command("ceremony add-member --gateway late --id C2 --role client");
        copy_files(self.operators[0], firm, &["genesis.json", "addresses.json", "market.json"]);
        copy_files(firm, self.operators[0], &["descriptors/late.json", "members/late.json"]);
        self.change_market("admit-member C2 --gateway late");
        firm.run_command("network up --directory .");
        self.custodian.run_command("issuer deposit --id F5 --to C2 --asset USD --amount 200000");
        self.joiner.wait_for_balance("USD", "200000.00");
    }

    /// The joiner gets the coupon on Monday's claim, and the client keeps it on Tuesday's sale.
    fn trade_across_the_coupon(&self) {
        let claim = "--id J1 --side buy --instrument LONG --quantity 60000 --limit 101 --mode optimistic";
        self.joiner.run_command(&format!("order submit --lifetime-ms 60000 --no-wait {claim}"));
        wait_until(|| {
            let balances = self.joiner.run_command("wallet balances");
            balances.as_array().unwrap().iter().any(|row| row["asset"] == "LONG")
        });
        self.roll_date("2027-02-02");
        self.custodian.run_command("issuer pay-coupon --instrument LONG --date 2027-02-02");
        self.client
            .settle_order("--id A4 --side sell --instrument LONG --quantity 30000 --limit 99", "30000.00");
        self.joiner.settle_order(claim, "61790.00");
        self.wait_for_distribution("LONG", "coupon-LONG-2027-02-02", "18000.00");
    }

    fn transfer_and_redeem_the_short_bond(&self) {
        self.client.run_command("wallet transfer --id T1 --to C2 --asset SHORT --amount 40000");
        self.custodian.run_command("issuer redeem --instrument SHORT");
        self.roll_on_schedule(2, "2027-02-04");
        let order =
            "order submit --member C1 --id A5 --side buy --instrument SHORT --quantity 1000 --limit 101";
        self.client.firm.check_error(order, &["matur"]);
        self.wait_for_distribution("SHORT", "redemption-SHORT", "300000.00");
        self.wait_for_distribution("SHORT", "coupon-SHORT-2027-02-04", "5400.00");
    }

    fn withdraw_on_friday(&self) {
        self.roll_date("2027-02-05");
        for (member, decision) in [(&self.client, "approve"), (&self.joiner, "reject")] {
            let receipt =
                member.run_command("wallet withdraw --id W1 --asset USD --amount 50000 --reference IBAN");
            let nullifier = receipt["nullifier"].as_str().unwrap();
            wait_until(|| {
                self.custodian.run_command("issuer movements --status pending --json").contains(nullifier)
            });
            self.custodian.run_command(&format!("issuer {decision}-withdrawal {nullifier} --reference WIRE"));
        }
        self.joiner.wait_for_balance("USD", "180730.00");
    }

    fn reconcile_statements_with_the_supply(&self) {
        let mut holdings = vec!["asset,amount".to_owned()];
        for (member, expected_trade_count, expected_balances) in [
            (&self.client, 4, &["EUR,10000.00", "LONG,90000.00", "USD,808490.00"][..]),
            (&self.joiner, 1, &["LONG,60000.00", "USD,180730.00"]),
            (&self.dealer, 5, &["EUR,40000.00", "LONG,450000.00", "USD,484180.00"]),
        ] {
            member.run_command("statement --output statement --confirmations");
            let mut balances = member.read_statement("balances.csv", ["asset", "closing"]);
            holdings.extend(balances.clone());
            balances.retain(|row| row != "SHORT,0.00");
            assert_eq!(balances, expected_balances, "{}", member.id);
            assert_eq!(member.read_statement("blotter.csv", ["side", "net"]).len(), expected_trade_count);
        }
        fs::write(self.custodian.directory.join("holdings.csv"), holdings.join("\n")).unwrap();
        // The command fails if any asset's total differs from its supply.
        let supplies = read_json(self.custodian, "issuer supply --custody holdings.csv");
        let differences: Vec<_> = supplies.as_array().unwrap().iter().map(|row| &row["difference"]).collect();
        assert_eq!(differences, ["0.00"; 4]);
    }
}

#[test]
fn end_a_week_of_trading_and_corporate_actions_with_holdings_equal_to_supply() {
    let root = RunDirectory::new();
    let (firms, joiner) =
        (run_ceremony(root.path(), EXECUTABLE.as_ref()), Firm::new(root.path().join("joiner")));
    let week = &Week {
        operators: [&firms[0], &firms[1], &firms[2]],
        custodian: &firms[9],
        client: Member { firm: &firms[7], id: "C1" },
        dealer: Member { firm: &firms[8], id: "D1" },
        joiner: Member { firm: &joiner, id: "C2" },
    };
    let dealer_firm = week.dealer.firm;
    dealer_firm.run_command(&format!(
        "ceremony configure-node --name gateway-dealer-0 --rest-address {}:7100",
        dealer_firm.host
    ));
    run_concurrently(&firms, |_| "network up --directory .".into());
    week.fund_members();

    thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = mpsc::channel();
        scope.spawn(move || week.dealer.answer_requests(&stop_receiver));
        week.trade_on_friday();
        week.roll_over_the_weekend();
        week.admit_the_joiner();
        week.trade_across_the_coupon();
        week.transfer_and_redeem_the_short_bond();
        week.withdraw_on_friday();
    });

    week.reconcile_statements_with_the_supply();
}
