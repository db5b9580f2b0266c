//! A bond's coupon and its maturity.

use std::fs;

use serde_json::{Value, json};

use crate::{
    GATEWAY, ISSUER, select_fields,
    support::{TestNetwork, wait_until},
};

/// It pays 1.5% each quarter, and 0.5% for its last period of one month.
pub const INSTRUMENTS: &str = "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date,penultimate_coupon_date\n\
                           NOTE,bond,USD,,6,4,30/360-US,2026-01-20,2027-02-20,2027-01-20\n";
pub const DEALER_GATEWAY: &str = "gateway-dealer-0";

impl TestNetwork {
    pub fn apply_change(&self, proposal: &str) {
        self.run_vireo(&format!("change propose --output change.json {proposal}"));
        for index in 0..3 {
            self.run_vireo(&format!(
                "change sign change.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
            ));
        }
        self.run_vireo("change submit change.json");
        fs::remove_file(self.get_path("change.json")).unwrap();
    }

    /// Waits until the issuer lists `expected_row`: an id, the paid amount and the unpaid face.
    pub fn wait_for_distribution(&self, expected_row: Value) {
        let read_rows = || self.read_json("issuer distributions --instrument NOTE", 0);
        wait_until(|| {
            select_fields(&read_rows(), ["id", "paid_amount", "unpaid_face"]).contains(&expected_row)
        });
    }
}

#[test]
fn pay_a_coupon_and_redeem_a_bond_with_one_command_each() {
    const PAY_COUPON: &str = "issuer pay-coupon --instrument NOTE --date";
    let test = TestNetwork::start();
    fs::write(test.get_path("instruments.csv"), INSTRUMENTS).unwrap();
    test.apply_change("list-instruments instruments.csv");
    for (member, face) in [("client-1", 1_000), ("dealer-1", 3_000)] {
        let deposit = format!("issuer deposit --id {member} --to {member} --asset NOTE --amount {face}");
        wait_until(|| test.create_command(&deposit).output().unwrap().status.success());
    }
    test.check_error(&format!("{PAY_COUPON} 2027-01-21"), 1, "is not a coupon date");
    test.check_error(&format!("{PAY_COUPON} 2026-10-20"), 1, "no date roll of this network has recorded");

    test.apply_change("roll-date 2027-01-28");
    test.network.kill_node(DEALER_GATEWAY).unwrap();
    test.run_vireo("wallet transfer --id late --to client-2 --asset NOTE --amount 400");
    test.run_vireo(&format!("{PAY_COUPON} 2027-01-20"));
    test.wait_for_distribution(json!(["coupon-NOTE-2027-01-20", "15.00", "3000.00"]));
    test.run_vireo("issuer redeem --instrument NOTE");
    for name in [DEALER_GATEWAY, GATEWAY, ISSUER] {
        test.replace_data(name, || ());
    }
    test.wait_for_distribution(json!(["coupon-NOTE-2027-01-20", "60.00", "0.00"]));
    assert_eq!(test.read_available("client-2", "NOTE"), "400.00");

    test.apply_change("roll-date 2027-02-22");
    test.wait_for_distribution(json!(["redemption-NOTE", "4000.00", "0.00"]));
    test.wait_for_distribution(json!(["coupon-NOTE-2027-02-20", "20.00", "0.00"]));

    let cash = ["client-1", "client-2", "dealer-1"].map(|member| test.read_available(member, "USD"));
    assert_eq!(cash, ["1000000618.00", "1000000402.00", "10000003060.00"]);
    let supplies = select_fields(&test.read_json("issuer supply", 0), ["asset", "outstanding"]);
    assert!(
        [json!(["NOTE", "0.00"]), json!(["USD", "44000004080.00"])].iter().all(|row| supplies.contains(row)),
        "{supplies:?}"
    );
    let events = test.list_events("client-2", ["purpose", "asset", "amount"]);
    assert!(
        [json!(["redemption", "NOTE", "400.00"]), json!(["coupon", "USD", "2.00"])]
            .iter()
            .all(|row| events.contains(row)),
        "{events:?}"
    );
    test.run_vireo("statement --member client-2 --output statement");
    assert_eq!(test.read_file("statement/movements.csv").matches("400.00").count(), 3);
    let (movements, cash_statement) =
        (test.read_file("statement/movements.csv"), test.read_file("statement/camt.053.xml"));
    let rows = movements.lines().filter(|row| row.contains(",400.00,"));
    let mut kinds = Vec::from_iter(rows.map(|row| row.split(',').nth(2).unwrap()));
    kinds[1..].sort_unstable();
    assert_eq!(kinds[1..], ["principal", "redemption"]);
    let (coupon_count, codes) =
        (movements.matches(",coupon,").count(), cash_statement.replace(char::is_whitespace, ""));
    let count_entries =
        |code| codes.matches(&format!("<Cd>SECU</Cd><Fmly><Cd>CUST</Cd><SubFmlyCd>{code}<")).count();
    assert!(coupon_count > 0);
    assert_eq!(["INTR", "REDM"].map(count_entries), [coupon_count, 1]);
    test.run_vireo("history export --output history.bin");
    test.run_vireo("audit history.bin --genesis net/genesis.json");
}

#[test]
fn roll_through_a_week_and_record_a_coupon_from_one_signed_schedule() {
    let test = TestNetwork::start();
    fs::write(test.get_path("instruments.csv"), INSTRUMENTS).unwrap();
    test.apply_change("list-instruments instruments.csv");
    let deposit = "issuer deposit --id note --to dealer-1 --asset NOTE --amount 3000";
    wait_until(|| test.create_command(deposit).output().unwrap().status.success());
    let propose = "change propose --output refused.json schedule-rolls";
    test.check_error(
        &format!("{propose} --at 2020-01-01T00:00:00Z"),
        2,
        "expected a time in the next 28 days",
    );
    test.check_error(&format!("{propose} --daily-at 17:00 --settlement-days 1"), 2, "--settlement-days");
    test.apply_change("roll-date 2027-01-18");

    test.network.kill_node(DEALER_GATEWAY).unwrap();
    let start = jiff::Timestamp::now();
    let times = [4, 5, 6, 7, 8].map(|seconds| (start + jiff::SignedDuration::from_secs(seconds)).to_string());
    test.apply_change(&format!("schedule-rolls --at {}", times.join(",")));
    wait_until(|| test.read_json("market show", 0)["settlement_date"] == "2027-01-25");
    test.apply_change("roll-date 2027-01-27");

    let names = [DEALER_GATEWAY, ISSUER, "decision-0-0"];
    names.iter().for_each(|name| test.replace_data(name, || ()));
    let read_rolls = |name: &str| {
        let text = test.read_file(&format!("net/nodes/{name}/data/market-updates.json"));
        serde_json::from_str::<Value>(&text).unwrap()["scheduled_rolls"].take()
    };
    assert_eq!(read_rolls(GATEWAY).as_array().unwrap().len(), 5);
    names
        .into_iter()
        .chain(["decision-0-1"])
        .for_each(|name| assert_eq!(read_rolls(name), read_rolls(GATEWAY), "{name}"));
    assert_eq!(test.read_json("market fetch", 0)["settlement_date"], "2027-01-27");
    test.run_vireo("issuer pay-coupon --instrument NOTE --date 2027-01-20");
    test.wait_for_distribution(json!(["coupon-NOTE-2027-01-20", "45.00", "0.00"]));
}
