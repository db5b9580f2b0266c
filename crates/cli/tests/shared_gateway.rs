//! What members of one gateway can observe of each other, on real processes.

mod http;
mod support;

use vireo_gateway::api::{ClientConfig, EventPoll, GatewayClient};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};

use self::{
    http::call_api,
    support::{TestDirectory, TestNetwork},
};

const TERMS: &str = "--instrument ZZ0000000016 --dealer auto-dealer-1 --side buy --quantity 1000";

fn start_sandbox() -> TestNetwork {
    let directory = TestDirectory::for_member("client-2");
    directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    test
}

#[test]
fn keep_a_cursor_unchanged_while_other_members_trade() {
    let test = start_sandbox();
    let read_events = |member: &str, query: &str| {
        let gateways = &test.network.get_endpoints().gateways;
        let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == member).unwrap();
        call_api("GET", &format!("{}/v1/events{query}", gateway.rest_url), &gateway.token, "").1
    };
    let read_cursor = |member| read_events(member, "")["next_cursor"].as_str().unwrap().to_owned();
    let submit_order = |order_id: &str| {
        test.run_vireo(&format!("order submit --id {order_id} {TERMS}"));
    };
    submit_order("first");
    let (observer_cursor, trader_cursor) = (read_cursor("client-1"), read_cursor("client-2"));

    submit_order("second");

    assert_eq!(read_cursor("client-1"), observer_cursor);
    assert_ne!(read_cursor("client-2"), trader_cursor);
    let page = read_events("client-2", &format!("?cursor={trader_cursor}"));
    assert_eq!(page["items"][0]["order_id"], "second");
}

#[test]
fn show_only_the_members_own_sequence_in_each_receipt() {
    let test = start_sandbox();
    test.run_vireo(&format!("order submit --id a {TERMS}"));
    for payee in ["client-1", "auto-dealer-1"] {
        test.run_vireo(&format!("wallet transfer --id {payee} --to {payee} --asset USD --amount 0.01"));
    }

    let node = test.network.get_endpoints().get_node("gateway-client-0").unwrap();
    let config = ClientConfig::new(node.read_operator_key().unwrap(), node.key, node.join_addresses());
    let client = test.runtime.block_on(GatewayClient::start(config)).unwrap();
    let listed = test.runtime.block_on(client.list_receipts("client-2".parse().unwrap(), 0, 100)).unwrap();
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    let events =
        test.runtime.block_on(client.poll_events(poll)).unwrap().unpack_events(&mut Default::default());
    let polled: Vec<_> = events.into_iter().filter_map(|event| event.receipt).collect();

    assert!(listed.len() >= 4 && polled.len() >= 4);
    for receipt in listed.iter().chain(&polled) {
        receipt.proved.check_inclusion(receipt.get_header()).unwrap();
        assert_eq!(receipt.proved.record.list_positions().count(), 1);
        if let vireo_protocol::Event::TradeSettled(effects) = receipt.get_event() {
            assert_ne!(effects.client.is_hidden(), effects.dealer.is_hidden());
        }
    }
}
