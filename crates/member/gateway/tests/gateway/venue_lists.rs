//! Which venues see a member's orders.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use vireo_gateway::api::*;
use vireo_market::messages::ToVenue;
use vireo_protocol::{Mode, VenueId, wire::Envelope};

use crate::fixture::*;

pub fn set_venues(
    fixture: &mut Fixture,
    member: &'static str,
    venues: &[VenueId],
) -> Result<Reply, ErrorCode> {
    let call = Call::SetVenues { member: parse_member(member), venues: venues.to_vec() };
    fixture.send_call(member, call).map_err(|error| error.code)
}

impl Fixture {
    /// Quotes `prices` for the latest request that `dealer` was shown, or declines it if they are empty.
    pub fn answer_latest_request(
        &mut self,
        dealer: &'static str,
        prices: &[&str],
    ) -> Result<Reply, ErrorCode> {
        let member = parse_member(dealer);
        let request = self.events.iter().rev().find_map(|event| match &event.kind {
            EventKind::Request(request) if event.member == member => Some(request),
            _ => None,
        });
        let (QuoteRequest { request_id, lines, .. }, market) =
            (request.unwrap().clone(), &self.network.market);
        let prices: Vec<_> = (lines.iter().zip(prices))
            .map(|(line, price)| market.get_instrument(&line.instrument).unwrap().parse_price(price).unwrap())
            .collect();
        let call = if prices.is_empty() {
            Call::Decline { member, request_id }
        } else {
            Call::Quote { member, request_id, prices, lifetime_ms: None }
        };
        self.send_call(dealer, call).map_err(|error| error.code)
    }
}

/// Returns how many trades another venue can compute from the notes that it saw before and after them.
fn count_exposed_trades(mut fixture: Fixture) -> usize {
    for index in 0..8 {
        let order_id = format!("order-{index}");
        fixture.submit_order(&create_order(&order_id, 12_345_600 + 7_777_700 * index, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(&order_id, DEALERS[1]);
        fixture.run_for(200 + 100 * (index % 3));
    }
    let venues: Vec<_> = fixture.auctions.iter().map(|(venue, _)| *venue).collect();
    venues.windows(3).filter(|venues| venues[0] == venues[2] && venues[0] != venues[1]).count()
}

#[test]
fn hide_the_amounts_of_a_trade_from_the_other_venue() {
    assert_eq!(count_exposed_trades(Fixture::new_funded(7)), 0);

    let mut control = Fixture::new_funded(7);
    set_venues(&mut control, CLIENT, &[0, 1]).unwrap();
    assert!(count_exposed_trades(control) > 0);
}

#[test]
fn send_nothing_to_an_unlisted_venue_even_if_the_listed_one_is_down() {
    for (listed, unlisted) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::new_funded(1);
        let (message_count, nodes) =
            (Rc::new(Cell::new(0)), fixture.network.configuration.venues[unlisted].decision_nodes);
        let (counter, gateway) = (message_count.clone(), get_gateway(CLIENT));
        fixture.simulation.set_message_filter(move |sender, envelope| {
            counter.update(|count| count + usize::from(*sender == gateway && nodes.contains(&envelope.peer)));
            true
        });
        assert_eq!(set_venues(&mut fixture, CLIENT, &[listed]), Ok(Reply::Venues(vec![listed])));

        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        assert_eq!(fixture.wait_for_settlement("a", DEALERS[1]).venue, listed);
        (0..7).for_each(|index| fixture.simulation.crash_node(get_decision_node(listed, index)));
        fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();

        assert_eq!((fixture.wait_for_failure("b"), message_count.get()), (Failure::Expired, 0));
        set_venues(&mut fixture, CLIENT, &[]).unwrap();
        fixture.submit_order(&create_order("c", MILLION, Mode::Proven)).unwrap();
        assert_eq!(usize::from(fixture.wait_for_settlement("c", DEALERS[1]).venue), unlisted);
    }
}

#[test]
fn refuse_an_unknown_venue_and_more_paths_than_listed_venues() {
    let mut fixture = Fixture::new_funded(2);

    assert_eq!(set_venues(&mut fixture, CLIENT, &[0, 2]), Err(ErrorCode::InvalidArgument));
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();

    let error = fixture.submit_order(&NewOrder { path_count: 2, ..create_order("a", MILLION, Mode::Proven) });
    assert_eq!(error.unwrap_err().code, ErrorCode::Refused);
}

#[test]
fn decline_for_a_dealer_at_a_venue_that_it_has_not_listed() {
    let mut fixture = Fixture::new_funded(3);
    set_venues(&mut fixture, DEALERS[1], &[0]).unwrap();

    for (order_id, venue, winner, expected_quote_count) in [("a", 1, DEALERS[0], 1), ("b", 0, DEALERS[1], 2)]
    {
        set_venues(&mut fixture, CLIENT, &[venue]).unwrap();
        fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(order_id, winner);

        let responses = &fixture.auctions.last().unwrap().1.responses;
        let quote_count = responses.iter().filter_map(|response| response.as_quote()).count();
        assert_eq!((responses.len(), quote_count), (2, expected_quote_count));
    }
}

#[test]
fn refuse_a_decline_that_the_dealer_gave_to_another_venue() {
    let mut fixture = Fixture::new_funded(4);
    set_venues(&mut fixture, DEALERS[1], &[0]).unwrap();
    let (gateway, messages) = (get_gateway(DEALERS[1]), Rc::new(RefCell::new(Vec::new())));
    let held_messages = messages.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let (true, Ok(ToVenue::Responses(responses))) = (*sender == gateway, envelope.decode()) else {
            return true;
        };
        held_messages.borrow_mut().push((envelope.peer, responses));
        false
    });
    fixture.submit_order(&NewOrder { path_count: 2, ..create_order("a", MILLION, Mode::Proven) }).unwrap();
    fixture.run_for(300);
    let (quotes, declines): (Vec<_>, Vec<_>) =
        messages.take().into_iter().partition(|(_, responses)| responses[0].1.as_quote().is_some());

    // The coordinator of venue 0 gets the decline for venue 1 instead of the quote.
    (0..7).for_each(|index| fixture.simulation.crash_node(get_decision_node(1, index)));
    fixture.simulation.set_message_filter(|_, _| true);
    let envelope = Envelope::new(quotes[0].0, &ToVenue::Responses(declines[0].1.clone()));
    fixture.simulation.send_message(gateway, envelope);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn send_no_quote_to_a_venue_that_the_dealer_has_excluded_since_the_request() {
    for (path_count, expected_state) in
        [(1, QuoteState::Declined(DeclineReason::Dealer)), (2, QuoteState::Sent)]
    {
        let mut fixture = Fixture::new_funded(5);
        set_venues(&mut fixture, CLIENT, &[0, 1][..path_count]).unwrap();
        fixture.prices.remove(DEALERS[1]);
        let (gateway, nodes) =
            (get_gateway(DEALERS[1]), fixture.network.configuration.venues[0].decision_nodes);
        let order = NewOrder { path_count: path_count as u8, ..create_order("a", MILLION, Mode::Proven) };
        fixture.submit_order(&order).unwrap();
        fixture.run_for(100);
        set_venues(&mut fixture, DEALERS[1], &[1]).unwrap();
        let quoted_venues = Rc::new(Cell::new([false; 2]));
        let recorded_venues = quoted_venues.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            if let (true, Ok(ToVenue::Responses(responses))) = (*sender == gateway, envelope.decode()) {
                let mut venues = recorded_venues.get();
                venues[usize::from(!nodes.contains(&envelope.peer))] |= responses[0].1.as_quote().is_some();
                recorded_venues.set(venues);
            }
            true
        });

        let reply = fixture.answer_latest_request(DEALERS[1], &["99.5"]);
        fixture.wait_for_state("a", OrderStatus::is_final);

        assert_eq!(reply, Ok(Reply::Quote(expected_state)));
        assert_eq!(quoted_venues.get(), [false, path_count == 2]);
    }
}

#[test]
fn confirm_a_dealers_list_only_once_its_quote_at_an_excluded_venue_needs_no_notes() {
    let mut fixture = Fixture::new_funded(5);
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    fixture.prices.remove(DEALERS[0]);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(200);
    let (gateway, funding_count) = (get_gateway(DEALERS[1]), Rc::new(Cell::new(0)));
    let recorded_count = funding_count.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_funding = *sender == gateway && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)));
        recorded_count.set(recorded_count.get() + usize::from(is_funding));
        true
    });

    set_venues(&mut fixture, DEALERS[1], &[1]).unwrap();
    let confirmed_count = funding_count.get();

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!((confirmed_count > 0, funding_count.get()), (true, confirmed_count));
}

/// Counts the orders and price messages that the client's gateway sends to venue 0 from now on.
fn count_plaintext_items(fixture: &mut Fixture) -> Rc<Cell<usize>> {
    let (gateway, nodes) = (get_gateway(CLIENT), fixture.network.configuration.venues[0].decision_nodes);
    let plaintext_count = Rc::new(Cell::new(0));
    let counter = plaintext_count.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let item_count = match envelope.decode() {
            _ if *sender != gateway || !nodes.contains(&envelope.peer) => 0,
            Ok(ToVenue::Orders { orders, .. }) => orders.len(),
            Ok(ToVenue::Poll { overdue_orders, .. }) => overdue_orders.len(),
            Ok(ToVenue::Price(_)) => 1,
            _ => 0,
        };
        counter.update(|count| count + item_count);
        true
    });
    plaintext_count
}

#[test]
fn send_no_signed_order_to_a_venue_that_the_client_excludes_before_its_sync() {
    for delay_ms in (0..=400).step_by(100) {
        let mut fixture = Fixture::new_funded(6);
        set_venues(&mut fixture, CLIENT, &[0]).unwrap();
        fixture.simulation.conditions.sync_delay_ms = 300..=300;
        fixture.start_order(&create_order("a", MILLION, Mode::Proven));
        fixture.run_for(delay_ms);

        set_venues(&mut fixture, CLIENT, &[1]).unwrap();
        let plaintext_count = count_plaintext_items(&mut fixture);
        fixture.wait_for_settlement("a", DEALERS[1]);

        assert_eq!(plaintext_count.get(), 0, "delay_ms {delay_ms}");
    }
}

#[test]
fn repeat_no_order_or_price_request_at_a_venue_that_the_client_has_since_excluded() {
    for is_price_request in [false, true] {
        let mut fixture = Fixture::new_funded(6);
        set_venues(&mut fixture, CLIENT, &[0]).unwrap();
        let (gateway, nodes) = (get_gateway(CLIENT), fixture.network.configuration.venues[0].decision_nodes);
        fixture.simulation.set_message_filter(move |sender, envelope| {
            *sender != gateway || !nodes.contains(&envelope.peer)
        });
        let (member, order) = (parse_member(CLIENT), create_order("a", MILLION, Mode::Proven));
        let call = if is_price_request {
            Call::RequestPrices { member, order }
        } else {
            Call::SubmitOrder { member, order }
        };
        let call_id = fixture.start_call(CLIENT, call);
        fixture.run_for(100);

        set_venues(&mut fixture, CLIENT, &[1]).unwrap();
        let plaintext_count = count_plaintext_items(&mut fixture);
        fixture.wait_for_reply(call_id).unwrap();
        let venue = (!is_price_request).then(|| fixture.wait_for_settlement("a", DEALERS[1]).venue);

        assert_eq!((plaintext_count.get(), venue), (0, (!is_price_request).then_some(1)));
    }
}
