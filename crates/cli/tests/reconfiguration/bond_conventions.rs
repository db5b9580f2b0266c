//! CUSIPs and denominations, on real processes.

use std::fs;

use serde_json::json;

use crate::{http::call_api, reference_data::start_sandbox};

const HEADER: &str =
    "instrument_id,kind,currency,issue_date,maturity_date,min_denomination,denomination_increment\n";
const CUSIP: &str = "91282CLF6";
const ISIN: &str = "US91282CLF67";

#[test]
fn trade_a_bond_by_its_cusip_in_its_denominations() {
    let test = start_sandbox(0);
    let send_request = |member: &str, method, path: &str, body: serde_json::Value| {
        let gateways = &test.network.get_endpoints().gateways;
        let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == member).unwrap();
        let body = if body.is_null() { String::new() } else { body.to_string() };
        call_api(method, &format!("{}/v1/{path}", gateway.rest_url), &gateway.token, &body).1
    };
    let submit_order = |path, instrument: &str, quantity: &str| {
        let line =
            json!({"instrument": instrument, "side": "buy", "quantity": quantity, "limit_price": "100"});
        send_request(
            "client-1",
            "POST",
            path,
            json!({"order_id": "A", "dealers": ["dealer-1"], "lines": [line]}),
        )
    };
    let write_listing = |denominations: &str| {
        let row = format!("{ISIN},bond,USD,2024-08-15,2034-08-15,{denominations}\n");
        fs::write(test.get_path("listing.csv"), [HEADER, &row].concat()).unwrap();
    };
    write_listing("2000,1000");
    let description = test.apply_change("list-instruments listing.csv");
    assert!(description.contains("minimum face 2000.00, in increments of 1000.00"), "{description}");
    test.run_vireo(&format!("issuer deposit --id D --to dealer-1 --asset {CUSIP} --amount 9000.50"));
    let instruments = send_request("client-1", "GET", "instruments", json!(null)).to_string();
    assert!(instruments.contains(r#""min_denomination":"2000.00""#), "{instruments}");

    for (instrument, quantity, cause) in [
        (CUSIP, "1000", "min_denomination"),
        (ISIN, "2500", "denomination_increment"),
        ("91282CLF7", "3000", "check digit"),
    ] {
        let error = submit_order("orders", instrument, quantity)["error"].take();
        assert!(error["code"] == "invalid_argument" && error.to_string().contains(cause), "{error}");
        let terms = format!("--instrument {instrument} --side buy --quantity {quantity} --limit 100");
        test.check_error(&format!("order submit --id A {terms}"), 2, cause);
        let file = format!(
            "order_id,instrument_id,side,quantity,limit_price,dealers\nA,{instrument},buy,{quantity},100,\n"
        );
        fs::write(test.get_path("orders.csv"), file).unwrap();
        test.check_error("order submit-file orders.csv", 2, cause);
    }

    let cursor = send_request("dealer-1", "GET", "events", json!(null))["next_cursor"].take();
    submit_order("orders", CUSIP, "3000");
    let mut page = json!({"next_cursor": cursor});
    let request = loop {
        let path = format!("events?wait_ms=30000&cursor={}", page["next_cursor"].as_str().unwrap());
        page = send_request("dealer-1", "GET", &path, json!(null));
        let events = page["items"].as_array().unwrap();
        assert!(!events.is_empty(), "the dealer has received no request");
        if let Some(request) = events.iter().find(|event| event["type"] == "request") {
            break request;
        }
    };
    let path = format!("requests/{}/quote", request["request_id"].as_str().unwrap());
    send_request("dealer-1", "POST", &path, json!({"prices": ["99"]}));
    let trade = submit_order("orders?wait_ms=30000", ISIN, "3000")["trade"].take();
    assert_eq!([&trade["lines"][0]["instrument"], &trade["lines"][0]["net"]], [ISIN, "2970.00"]);

    // A correction applies to new orders only, and never to a transfer.
    write_listing("5000,");
    test.apply_change("correct-instruments listing.csv");
    assert_eq!(submit_order("orders", CUSIP, "3000")["trade"], trade);
    let command = format!("order submit --id B --instrument {CUSIP} --side sell --quantity 3000 --limit 90");
    test.check_error(&command, 2, "min_denomination of 5000.00");
    let transfer = json!({"payment_id": "T", "payee": "client-2", "asset": CUSIP, "amount": "0.50"});
    let answer = send_request("client-1", "POST", "transfers", transfer).to_string();
    assert!(answer.contains("payment_applied"), "{answer}");
}
