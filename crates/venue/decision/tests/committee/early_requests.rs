//! What a coordinator forwards to dealers before it has the order.

use std::{cell::Cell, rc::Rc, sync::Arc};

use vireo_market::messages::{EarlyRequest, MAX_CREDIT, MAX_ITEMS_PER_MESSAGE, ToMember, ToVenue};
use vireo_protocol::InputBinding;
use vireo_prover::testing::derive_test_key;

use crate::fixture::*;

/// Returns requests of `client-0` to one dealer, for `count` attempts of a new order.
fn create_requests(fixture: &mut Fixture, count: u16) -> Vec<EarlyRequest> {
    // The coordinator verifies no signature of a request.
    let mut order = fixture.create_auction().order;
    order.request.authorization.body.input_binding = InputBinding::Salted([1; 16]);
    let mut request = order.create_dealer_request();
    let create_request = |attempt| {
        request.authorization.body.attempt = attempt;
        EarlyRequest { request: Arc::new(request.clone()), dealers: vec![derive_test_key("dealer-0")] }
    };
    (0..count).map(create_request).collect()
}

/// Sends `requests` from the gateway of `member_name`, and returns how many the coordinator forwards.
fn count_forwarded_requests(fixture: &mut Fixture, member_name: &str, requests: &[EarlyRequest]) -> usize {
    let forwarded_count = Rc::new(Cell::new(0));
    let count = forwarded_count.clone();
    fixture.set_tamper(move |_, envelope| {
        let Ok(ToMember::Requests(requests)) = envelope.decode() else { return true };
        count.set(count.get() + requests.len());
        false
    });
    for requests in requests.chunks(MAX_ITEMS_PER_MESSAGE) {
        fixture.send(get_gateway_key(member_name), 0, &ToVenue::EarlyRequests(requests.to_vec()));
    }
    fixture.run_for(20);
    forwarded_count.get()
}

#[test]
fn forward_a_valid_request_once_and_only_from_its_clients_gateway() {
    let mut fixture = Fixture::new(1);
    let requests = create_requests(&mut fixture, 1);
    let mut invalid_requests = [(); 4].map(|()| requests[0].clone());
    invalid_requests[0].dealers = vec![derive_test_key("client-1")];
    invalid_requests[1].dealers = vec![derive_test_key("dealer-0"); 2];
    Arc::make_mut(&mut invalid_requests[2].request).terms.lines[0].quantity += 1;
    invalid_requests[3].request = Arc::new(fixture.create_auction().order.request);

    assert_eq!(count_forwarded_requests(&mut fixture, "client-0", &invalid_requests), 0);
    let counts = ["client-1", "client-0", "client-0"]
        .map(|name| count_forwarded_requests(&mut fixture, name, &requests));

    assert_eq!(counts, [0, 1, 0]);
}

#[test]
fn forward_no_more_requests_of_one_gateway_than_its_credit() {
    let mut fixture = Fixture::new(1);
    let requests = create_requests(&mut fixture, 2 * MAX_CREDIT);

    assert_eq!(count_forwarded_requests(&mut fixture, "client-0", &requests), usize::from(MAX_CREDIT));
}

#[test]
fn forward_one_request_a_second_for_a_gateway_that_withholds_its_orders() {
    let mut fixture = Fixture::new(1);
    let mut counts = Vec::new();

    for (request_count, delay_ms) in [(20, 700), (1, 3_000), (1, 2_000), (1, 0)] {
        let requests = create_requests(&mut fixture, request_count);
        counts.push(count_forwarded_requests(&mut fixture, "client-0", &requests));
        fixture.run_for(delay_ms);
    }

    assert_eq!(counts, [20, 0, 0, 1]);
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.set_tamper(|_, _| true);
    fixture.wait_for_outcomes(500);
    fixture.assert_best_quote_won(order_digest);
}
