//! A dealer may spoil an order's attempts only while another dealer still has time to trade.

use vireo_gateway::api::{Failure, NewOrder};
use vireo_protocol::Mode;

use crate::fixture::*;

/// Returns a fixture whose best dealer has traded once, and spends a missing note in its next `invalid_quote_count` quotes.
fn create_fixture(invalid_quote_count: usize) -> Fixture {
    let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
    spoil_quotes(&mut fixture, invalid_quote_count);
    fixture
}

fn spoil_quotes(fixture: &mut Fixture, invalid_quote_count: usize) {
    let mut quote_count = 0;
    fixture.change_quotes(DEALERS[1], move |quote| {
        quote_count += 1;
        if quote_count <= invalid_quote_count {
            quote.authorization.body.inputs[0].origin.output_index = 9_999;
        }
    });
}

#[test]
fn ask_a_left_out_dealer_once_more_if_no_other_dealer_fills_the_order() {
    for (dealers, invalid_quote_count) in
        [(&DEALERS[..], 2), (&DEALERS[1..], 2), (&DEALERS[..], 9), (&DEALERS[1..], 9)]
    {
        let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
        spoil_quotes(&mut fixture, invalid_quote_count);
        let mut order = create_order("a", MILLION, Mode::Proven);
        order.dealers = dealers.iter().copied().map(parse_member).collect();
        order.lines[0].limit_price = Some(fixture.get_bond().parse_price("99.6").unwrap());

        fixture.submit_order(&order).unwrap();

        if invalid_quote_count == 2 {
            fixture.wait_for_settlement("a", DEALERS[1]);
        } else {
            assert_eq!((fixture.wait_for_failure("a"), fixture.count_refusals()), (Failure::NoTrade, 3));
        }
    }
}

#[test]
fn ask_a_twice_refused_dealer_again_only_if_the_lifetime_covers_another_refusal() {
    for (lifetime_ms, invalid_quote_count, expected_dealer, expected_refusal_count) in [
        (None, 3, DEALERS[1], 3),
        (None, 9, DEALERS[0], 6),
        (Some(22_000), 3, DEALERS[0], 2),
        (Some(7_000), 1, DEALERS[1], 1),
    ] {
        let mut fixture = create_fixture(invalid_quote_count);

        fixture.submit_order(&NewOrder { lifetime_ms, ..create_order("b", MILLION, Mode::Proven) }).unwrap();

        fixture.wait_for_settlement("b", expected_dealer);
        assert_eq!(fixture.count_refusals(), expected_refusal_count, "lifetime_ms {lifetime_ms:?}");
    }
}

#[test]
fn trade_within_the_default_lifetime_if_every_attempt_is_delayed_almost_to_its_expiry() {
    let mut fixture = create_fixture(usize::MAX);
    let provers: Vec<_> =
        fixture.network.configuration.venues.iter().flat_map(|venue| venue.instruction_nodes).collect();

    fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();
    for attempt_count in 1..=3 {
        provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));
        fixture.run_for(5_000);
        provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));
        fixture.run_until(|fixture| fixture.count_refusals() + fixture.count_trades() > attempt_count);
    }

    fixture.wait_for_settlement("b", DEALERS[0]);
    assert_eq!(fixture.count_refusals(), 2);
}
