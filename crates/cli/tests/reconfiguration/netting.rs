//! A netted trade on real processes, from the changes of its calendar to the venue's drop copy.

use std::fs;

use serde_json::{Value, json};
use vireo_crypto::SigningKey;
use vireo_gateway::api::{
    ClientConfig, CreditLimit, GatewayClient, NewOrder, NewOrderLine, OrderMode, OrderState,
};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_market::MemberId;
use vireo_protocol::Side;
use vireo_runtime::read_key_file;

use crate::{TestDirectory, TestNetwork, wait_until};

fn connect_member(test: &TestNetwork, id: &MemberId) -> GatewayClient {
    let endpoints = test.network.get_endpoints();
    let member = endpoints.members.iter().find(|member| member.id == *id).unwrap();
    let (gateway, api_key) =
        (endpoints.get_node(&member.gateway).unwrap(), read_key_file(&member.api_key_file).unwrap());
    let config = ClientConfig::new(SigningKey::from_secret(&api_key), gateway.key, gateway.join_addresses());
    test.runtime.block_on(GatewayClient::start(config)).unwrap()
}

#[test]
fn book_a_spot_trade_across_a_currency_holiday_and_report_it_in_the_drop_copy() {
    let directory = TestDirectory::for_member("client-1");
    directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    let key = directory.run_vireo("drop-copy create-key --output reader.key");
    for index in 0..7 {
        directory.run_vireo(&format!(
            "ceremony configure-node --directory net --name decision-0-{index} --set drop_copy_keys=[{:?}]",
            key.trim()
        ));
    }
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    let listing = "instrument_id,kind,currency,base_currency,settlement_days\nEURUSD,fx,USD,EUR,2\n";
    fs::write(test.get_path("listing.csv"), listing).unwrap();
    assert!(test.apply_change("correct-instruments listing.csv").contains("settle regularly at T+2"));
    let description = test.apply_change("change-calendar --currency EUR --add-holidays 2027-01-18");
    assert!(description.contains("add the EUR holiday 2027-01-18"));
    let market = test.read_json("market show", 0);
    assert_eq!(market["currency_holidays"], json!({ "EUR": ["2027-01-18"] }));

    let [client_id, dealer_id]: [MemberId; 2] = ["client-1", "auto-dealer-1"].map(|id| id.parse().unwrap());
    let [client, dealer] = [&client_id, &dealer_id].map(|id| connect_member(&test, id));
    let limit = CreditLimit {
        currency: "EUR".parse().unwrap(),
        max_open_value: 100_000,
        max_tenor_days: 5,
        max_overdue_value: None,
    };
    for (gateway, member, counterparty) in
        [(&client, &client_id, &dealer_id), (&dealer, &dealer_id, &client_id)]
    {
        let limits = [(counterparty.clone(), limit)].into();
        test.runtime.block_on(gateway.set_credit_limits(member.clone(), limits)).unwrap();
    }
    let line = NewOrderLine {
        instrument: "EURUSD".parse().unwrap(),
        side: Side::Buy,
        quantity: 100_000,
        limit_price: None,
    };
    // The business date is Friday, 2027-01-15.
    let order = NewOrder {
        order_id: "spot".to_owned(),
        reference: String::new(),
        lines: vec![line],
        dealers: Vec::new(),
        mode: OrderMode::Netted(Some(vireo_market::Tenor::Regular)),
        path_count: 1,
        settlement_date: Some("2027-01-20".parse().unwrap()),
        lifetime_ms: Some(600_000),
        received_unix_ms: None,
        currency_values: Vec::new(),
    };
    // The order is refused until the gateway has both changes.
    wait_until(|| {
        let report = test.runtime.block_on(client.submit_order(client_id.clone(), order.clone()));
        report
            .is_ok_and(|report| matches!(report.status.state, OrderState::Traded(trade) if trade.is_netted()))
    });

    let exposures = test.runtime.block_on(client.list_exposures(client_id)).unwrap();
    assert_eq!((exposures[0].open_value, exposures[0].reserved_value), (Some(100_000), Some(0)));
    let feed: Value =
        serde_json::from_str(&test.run_vireo("drop-copy feed --venue 0 --key-file reader.key")).unwrap();
    let cells = ["mode", "status", "settlement_date", "quantity"].map(|name| feed["lines"][0][name].clone());
    assert_eq!(cells, ["netted", "booked", "2027-01-20", "1000.00"]);
}
