//! What members of one gateway can observe of each other, on real processes.

mod http;
mod support;

use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};

use self::{http::call_api, support::TestDirectory};

#[test]
fn keep_a_cursor_unchanged_while_other_members_trade() {
    let directory = TestDirectory::for_member("client-2");
    directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    let read_events = |member: &str, query: &str| {
        let gateways = &test.network.get_endpoints().gateways;
        let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == member).unwrap();
        call_api("GET", &format!("{}/v1/events{query}", gateway.rest_url), &gateway.token, "").1
    };
    let read_cursor = |member| read_events(member, "")["next_cursor"].as_str().unwrap().to_owned();
    let submit_order = |order_id: &str| {
        let terms = "--instrument ZZ0000000016 --dealer auto-dealer-1 --side buy --quantity 1000";
        test.run_vireo(&format!("order submit --id {order_id} {terms}"));
    };
    submit_order("first");
    let (observer_cursor, trader_cursor) = (read_cursor("client-1"), read_cursor("client-2"));

    submit_order("second");

    assert_eq!(read_cursor("client-1"), observer_cursor);
    assert_ne!(read_cursor("client-2"), trader_cursor);
    let page = read_events("client-2", &format!("?cursor={trader_cursor}"));
    assert_eq!(page["items"][0]["order_id"], "second");
}
