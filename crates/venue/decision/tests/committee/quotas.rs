//! One gateway or coordinator runs into the bounds on a member's memory and time.

use vireo_market::{
    PriceContent, PriceMessage,
    messages::{ToMember, ToVenue},
};
use vireo_prover::testing::{derive_test_key, derive_test_keys};

use crate::fixture::*;

#[test]
fn certify_other_orders_while_one_gateway_floods_the_book() {
    let mut fixture = Fixture::new(1);
    let mut order = fixture.create_auction().order;
    let body = &mut order.request.authorization.body;
    body.client = derive_test_key("client-1");
    body.inputs = vec![body.inputs[0]; 1_024];
    (body.inputs.iter_mut().zip(0..)).for_each(|(input, index)| input.origin.output_index = index);
    let client = body.client;
    fixture.set_tamper(move |_, envelope| {
        if let Ok(ToMember::Requests(mut requests)) = envelope.decode() {
            requests.retain(|(_, request)| request.authorization.body.client != client);
            *envelope = vireo_protocol::wire::Envelope::new(envelope.peer, &ToMember::Requests(requests));
        }
        true
    });
    let earlier_digest = fixture.submit_bond_order(&[10, 900, 20]);

    for attempt in 0..600 {
        order.request.authorization.body.attempt = attempt;
        let message = ToVenue::Orders { round: 0, orders: vec![order.clone().into()] };
        fixture.send(get_gateway_key("client-1"), 0, &message);
        fixture.run_for(1);
    }
    let auction_count = fixture.simulation.get_core(fixture.members[0]).get_auction_count();
    let later_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(500);

    [earlier_digest, later_digest].into_iter().for_each(|digest| fixture.assert_best_quote_won(digest));
    assert!((100..300).contains(&auction_count), "auction_count is {auction_count}");
}

#[test]
fn drop_the_messages_of_a_gateway_past_its_budget_and_serve_the_others() {
    let mut fixture = Fixture::new(2);
    let claims = vec![(vireo_protocol::Nullifier([0; 32]), Default::default()); 1_024];
    let (gateway, message) = (get_gateway_key("client-1"), ToVenue::FetchDecisions { claims });

    (0..200).for_each(|_| fixture.send(gateway, 0, &message));
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(100);

    fixture.assert_best_quote_won(order_digest);
    let reply_count = fixture.simulation.take_messages(gateway).len();
    assert!((32..128).contains(&reply_count), "reply_count is {reply_count}");
}

#[test]
fn sign_a_bounded_number_of_copies_of_a_trade_for_each_coordinator() {
    let mut fixture = Fixture::new(4);
    fixture.silence_member(0);
    let auction = fixture.create_auction();
    fixture.script_dealers(&auction, PROMPT_DEALERS);
    let cases = [(0, 9, 0), (0, 5, 6), (0, 4, 0), (0, 3, 6), (0, 3, 6), (0, 1, 0), (1, 2, 5)];
    for (id, (coordinator, copy_count, expected)) in (0..).zip(cases) {
        fixture.forge_proposal(coordinator, id, &vec![auction.clone(); copy_count]);
        fixture.run_for(50);
        assert_eq!(fixture.count_endorsements(id), expected, "batch_id {id}");
    }
}

#[test]
fn relay_a_dealers_answers_to_one_gateway_after_another_has_had_its_whole_budget() {
    let mut fixture = Fixture::new(4);
    let (keys, max_count) = (derive_test_keys("dealer-0"), vireo_market::MAX_RELAYED_PRICE_MESSAGES);
    let network_id = *fixture.network.configuration.get_network_id();
    let relayed_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = relayed_count.clone();
    fixture.set_tamper(move |_, envelope| {
        count.update(|count| count + u64::from(matches!(envelope.decode(), Ok(ToMember::Price(_)))));
        true
    });

    for client in ["client-0", "client-1"] {
        let (tag_digest, request_id) = Default::default();
        let content = PriceContent::Answer { tag_digest, request_id, offer: None };
        let message =
            PriceMessage { sender: keys.get_account(), recipient: derive_test_key(client), content };
        let message = ToVenue::Price(message.into_signed(&network_id, &keys.signing_key));
        (0..2 * max_count).for_each(|_| fixture.send(get_gateway_key("dealer-0"), 0, &message));
        fixture.run_for(50);

        let count = relayed_count.take();
        assert!((max_count..max_count + 200).contains(&count), "{client} got {count} answers");
    }
}
