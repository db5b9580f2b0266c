//! A dealer follows an order by its alias, and cannot look it up in the public feed.

use vireo_gateway::api::*;
use vireo_protocol::{Mode, wire::encode};

use crate::fixture::*;

#[test]
fn show_a_dealer_nothing_that_determines_the_nullifier() {
    let mut fixture = Fixture::new_funded(1);
    let mut order = create_order("a", MILLION, Mode::Proven);
    // The test holds this dealer's gateway key.
    order.dealers.push(parse_member("dealer-2"));

    fixture.submit_order(&order).unwrap();
    let nullifier = fixture.wait_for_settlement("a", DEALERS[1]).nullifier;

    let authorization = fixture.auctions[0].1.order.get_authorization();
    let envelopes = fixture.simulation.take_messages(get_gateway("dealer-2"));
    let has_bytes = |bytes: Vec<u8>| {
        envelopes.iter().any(|envelope| envelope.payload.windows(bytes.len()).any(|window| window == bytes))
    };
    assert!(has_bytes(encode(&authorization.lines)));
    assert!(!has_bytes(encode(&authorization.order_tag)) && !has_bytes(encode(&nullifier)));
}

#[test]
fn give_the_winner_the_alias_of_its_request_with_the_trade() {
    for mode in [Mode::Proven, Mode::Optimistic] {
        let mut fixture = Fixture::new_funded(2);
        fixture.submit_order(&create_order("a", MILLION, mode)).unwrap();
        fixture.wait_for_settlement("a", DEALERS[1]);
        fixture.run_for(1_000);

        let requested = DEALERS.map(|dealer| {
            fixture.events.iter().find_map(|event| match &event.kind {
                EventKind::Request(request) if event.member.as_str() == dealer => Some(request.order_alias),
                _ => None,
            })
        });
        let traded = [CLIENT, DEALERS[1]].map(|member| {
            let call = Call::ListTradeUpdates { member: parse_member(member), first_sequence: 0 };
            let Ok(Reply::TradeUpdates(page)) = fixture.send_call(member, call) else {
                panic!("expected a page")
            };
            page.updates[0].order_alias
        });
        assert!(requested.iter().all(Option::is_some) && requested[0] != requested[1]);
        assert_eq!(traded, [None, requested[1]]);
    }
}
