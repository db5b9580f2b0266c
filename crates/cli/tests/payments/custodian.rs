//! A custodian's work through its REST API and its files.

use std::fs;

use serde_json::{Value, json};

use crate::{ISSUER, http::call_api, select_fields, support::TestNetwork};

fn create_deposit(id: &str, amount: &str) -> Value {
    json!({ "deposit_id": id, "member_id": "client-1", "asset": "USD", "amount": amount })
}

#[test]
fn deposit_and_decide_withdrawals_through_the_rest_api() {
    let test = TestNetwork::start();
    let read_json = |path: &str| test.call_issuer("GET", path, Value::Null).1;
    let post_json = |path: &str, body| test.call_issuer("POST", path, body).0;
    let endpoints = test.network.get_endpoints();
    let call_as_member = |path| {
        call_api("GET", &format!("{}{path}", endpoints.issuers[0].rest_url), &endpoints.gateways[0].token, "")
    };
    assert_eq!(call_as_member("/v1/supply").0, 401);
    assert!(call_as_member("/openapi.json").1["paths"]["/v1/deposits"]["post"].is_object());
    let cursor = read_json("/v1/movements?limit=1000")["next_cursor"].as_str().unwrap().to_owned();

    assert_eq!(post_json("/v1/deposits", create_deposit("D1", "70")), 200);
    let create_batch =
        |amount| json!({ "deposits": [create_deposit("D2", "5"), create_deposit("D1", amount)] });
    assert_eq!(
        ["71", "0.001", "0", "70"].map(|amount| post_json("/v1/deposits/batch", create_batch(amount))),
        [409, 400, 400, 200]
    );
    let format_withdrawal =
        |id| format!("wallet withdraw --id {id} --asset USD --amount 30 --reference IBAN-{id}");
    let [approved, rejected] = ["W1", "W2"].map(|id| test.read_json(&format_withdrawal(id), 0));
    test.check_error(&format_withdrawal("W1").replace("IBAN", "OTHER"), 1, "is in use with other arguments");
    let pending =
        read_json(&format!("/v1/withdrawals?status=pending&limit=1&min_height={}", rejected["height"]));
    assert_eq!(
        select_fields(&pending["items"], ["member_id", "amount", "reference"]),
        [json!(["client-1", "30.00", "IBAN-W1"])]
    );
    assert!(pending["next_cursor"].is_string());
    let [approved, rejected] = [&approved, &rejected].map(|receipt| receipt["nullifier"].as_str().unwrap());
    let post_decision =
        |nullifier: &str, verb| post_json(&format!("/v1/withdrawals/{nullifier}/{verb}"), json!({}));
    assert_eq!(post_decision(approved, "approve"), 200);
    test.run_vireo(&format!("issuer reject-withdrawal {rejected} --reference closed"));

    test.replace_data(ISSUER, || ());

    assert_eq!([post_decision(approved, "reject"), post_decision(rejected, "approve")], [409; 2]);
    assert_eq!([post_decision(approved, "approve"), post_decision(rejected, "reject")], [200; 2]);
    assert_eq!(post_decision(&"0".repeat(64), "reject"), 404);
    assert_eq!(
        select_fields(&read_json("/v1/withdrawals")["items"], ["status"]),
        [json!(["approved"]), json!(["rejected"])]
    );
    assert_eq!(
        select_fields(
            &read_json(&format!("/v1/movements?cursor={cursor}"))["items"],
            ["kind", "id", "amount"]
        ),
        [
            json!(["deposit", "D1", "70.00"]),
            json!(["deposit", "D2", "5.00"]),
            json!(["withdrawal", "W1", "30.00"]),
            json!(["withdrawal", "W2", "30.00"]),
            json!(["refund", "W2", "30.00"]),
        ]
    );
    let supplies = select_fields(&read_json("/v1/supply")["assets"], ["asset", "outstanding"]);
    assert!(supplies.contains(&json!(["USD", "44000000045.00"])), "{supplies:?}");
    assert_eq!(test.read_available("client-1", "USD"), "1000000045.00");
    assert_eq!(
        test.list_events("client-1", ["payment_id", "purpose", "reference"])[4..],
        [json!(["W1", "withdrawal_approved", ""]), json!(["W2", "withdrawal_rejected", "closed"])]
    );
    assert_eq!(
        test.list_events("client-1", ["withdrawal_nullifier"])[4..],
        test.list_events("client-1", ["nullifier"])[2..4]
    );
}

#[test]
fn deposit_a_whole_file_once_or_none_of_it() {
    const COMMAND: &str = "issuer deposit --file deposits.csv";
    let test = TestNetwork::start();
    test.run_vireo("issuer deposit --id used --to client-1 --asset EUR --amount 1");
    let rows: String =
        (0..12_000).map(|index| format!("DEP-{index};client-{};usd;1.000,50\r\n", index % 4 + 1)).collect();
    let write_file = |last_row| {
        fs::write(
            test.get_path("deposits.csv"),
            format!("Deposit ID;Member ID;Asset;Amount\r\n{rows}{last_row}"),
        )
        .unwrap()
    };

    for (last_row, expected_status, expected_error) in [
        ("DEP-1;client-1;USD;1\r\n", 2, "an earlier row has the same id"),
        ("new;nobody;USD;1\r\n", 2, "12002"),
        ("2.02701E+15;client-1;USD;1\r\n", 2, "a spreadsheet has rounded"),
        ("used;client-1;EUR;2\r\n", 1, "already used for a different issuance"),
    ] {
        write_file(last_row);
        test.check_error(COMMAND, expected_status, expected_error);
    }
    write_file("used;client-1;EUR;1\r\n");
    assert_eq!(test.read_json(&format!("{COMMAND} --dry-run"), 0)["new_count"], 12_000);
    assert_eq!(test.read_available("client-1", "USD"), "1000000000.00");

    for expected_new_count in [12_000, 0] {
        assert_eq!(test.read_json(COMMAND, 0)["new_count"], expected_new_count);
        assert_eq!(test.read_available("client-1", "USD"), "1003001500.00");
    }
}

#[test]
fn refuse_a_deposit_file_whose_calls_together_exceed_the_supply_limit() {
    let test = TestNetwork::start();
    let create_row = |index| {
        format!("DEP-{index},client-1,USD,{}\n", if index % 10_000 == 0 { 5 * 10u64.pow(16) } else { 1 })
    };
    let rows: String = (0..=10_000).map(create_row).collect();
    std::fs::write(test.get_path("deposits.csv"), format!("deposit_id,member_id,asset,amount\n{rows}"))
        .unwrap();

    test.check_error(
        "issuer deposit --file deposits.csv --dry-run",
        1,
        "the outstanding amount of USD would exceed",
    );
}
