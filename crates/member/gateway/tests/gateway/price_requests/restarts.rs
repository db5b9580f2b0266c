//! A price outlasts a restart or a takeover at either gateway, and ends as it would have without one.

use vireo_gateway::api::*;
use vireo_protocol::Mode;
use vireo_prover::testing::BOND_ID;

use super::{accept_price, count_quotes, extend_maturity, request_prices};
use crate::{faults::write_member_checkpoint, fixture::*};

const DEALER: &str = DEALERS[1];

/// Obtains prices for the order "a". The dealers' programs answer no later request.
fn obtain_prices(mut fixture: Fixture, lifetime_ms: u64) -> Fixture {
    fixture.quote_lifetimes_ms.insert("a", lifetime_ms);
    assert_eq!(count_quotes(&request_prices(&mut fixture, "a")), 2);
    fixture.prices.clear();
    fixture
}

fn restart_gateway(fixture: &mut Fixture, member: &'static str, is_takeover: bool) {
    if is_takeover {
        fixture.take_over(member);
    } else {
        fixture.simulation.restart_node(get_gateway(member));
    }
    fixture.resend_calls();
    fixture.run_for(1_000);
}

/// An ordinary order with the request's id omits the client's own checks of a price.
fn is_order_traded(fixture: &mut Fixture) -> bool {
    let order = NewOrder { dealers: vec![parse_member(DEALER)], ..create_order("a", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    matches!(fixture.wait_for_state("a", OrderStatus::is_final), OrderState::Traded(_))
}

#[test]
fn trade_a_price_after_two_restarts_and_a_checkpoint_at_either_gateway() {
    for member in [CLIENT, DEALER] {
        for (is_takeover, has_checkpoint) in [(false, false), (false, true), (true, true)] {
            let mut fixture = obtain_prices(Fixture::new_funded(1), 60_000);
            restart_gateway(&mut fixture, member, is_takeover);
            if has_checkpoint {
                write_member_checkpoint(&mut fixture, member);
            }
            restart_gateway(&mut fixture, member, is_takeover);

            let result = accept_price(&mut fixture, "a", DEALER);

            assert_eq!(
                result,
                Ok(()),
                "{member}, is_takeover {is_takeover}, has_checkpoint {has_checkpoint}"
            );
            fixture.wait_for_settlement("a", DEALER);
            assert_eq!(fixture.list_requests(DEALER).len(), 1);
        }
    }
}

#[test]
fn report_one_end_of_each_restored_price() {
    for is_takeover in [false, true] {
        let mut fixture = obtain_prices(Fixture::new_funded(2), 10_000);
        DEALERS.into_iter().for_each(|dealer| restart_gateway(&mut fixture, dealer, is_takeover));
        accept_price(&mut fixture, "a", DEALER).unwrap();
        fixture.wait_for_settlement("a", DEALER);
        fixture.run_for(12_000);

        DEALERS.into_iter().for_each(|dealer| restart_gateway(&mut fixture, dealer, false));

        let states = DEALERS.map(|dealer| fixture.list_quote_states(dealer));
        assert_eq!(states, [[QuoteState::Expired], [QuoteState::Matched]], "is_takeover {is_takeover}");
    }
}

#[test]
fn report_no_price_as_expired_that_has_traded_while_its_gateway_was_down() {
    let mut fixture = obtain_prices(Fixture::new_funded(3), 10_000);
    accept_price(&mut fixture, "a", DEALER).unwrap();
    fixture.run_until(|fixture| !fixture.auctions.is_empty());
    fixture.simulation.crash_node(get_gateway(DEALER));
    fixture.wait_for_settlement("a", DEALER);
    assert_eq!(fixture.list_quote_states(DEALER), []);

    restart_gateway(&mut fixture, DEALER, true);
    fixture.run_for(12_000);

    assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Matched]);
}

#[test]
fn trade_no_restored_price_that_was_reported_as_declined() {
    let mut fixture = Fixture::new(4);
    fixture.deposit_notes(CLIENT, "USD", &[10 * MILLION]);
    let mut fixture = obtain_prices(fixture, 60_000);
    accept_price(&mut fixture, "a", DEALER).unwrap();
    fixture.run_until(|fixture| !fixture.list_quote_states(DEALER).is_empty());
    restart_gateway(&mut fixture, DEALER, true);
    fixture.deposit_notes(DEALER, BOND_ID, &[MILLION]);

    let (member, request_id) = (parse_member(DEALER), fixture.list_requests(DEALER)[0].request_id);
    let prices = vec![fixture.get_bond().parse_price("99.5").unwrap()];
    let reply =
        fixture.send_call(DEALER, Call::Quote { member, request_id, prices, lifetime_ms: Some(60_000) });

    assert_eq!(reply, Ok(Reply::Quote(QuoteState::Declined(DeclineReason::Insufficient))));
    fixture.run_for(65_000);
    assert!(!fixture.list_quote_states(DEALER).contains(&QuoteState::Expired));
    assert_eq!(fixture.count_trades(), 0);
}

#[test]
fn trade_a_restored_price_only_within_its_lifetime_across_a_halt() {
    for (halt_ms, is_expected) in [(2_000, true), (25_000, false)] {
        let mut fixture = obtain_prices(Fixture::new_funded(5), 15_000);
        fixture.committee.set_halted(true);
        fixture.run_for(halt_ms);
        fixture.committee.set_halted(false);

        restart_gateway(&mut fixture, DEALER, false);

        assert_eq!(is_order_traded(&mut fixture), is_expected, "halt_ms {halt_ms}");
    }
}

#[test]
fn trade_no_restored_price_after_a_correction_of_the_maturity() {
    for is_corrected in [false, true] {
        let mut fixture = obtain_prices(Fixture::new_funded(6), 60_000);
        if is_corrected {
            extend_maturity(&mut fixture);
        }

        restart_gateway(&mut fixture, DEALER, false);

        assert_eq!(is_order_traded(&mut fixture), !is_corrected);
    }
}

#[test]
fn forget_a_restored_request_70_s_after_its_last_answer() {
    for (outage_ms, delay_ms, is_expected) in [(0, 60_000, true), (40_000, 30_000, false), (80_000, 0, false)]
    {
        let mut fixture = obtain_prices(Fixture::new_funded(7), 5_000);
        fixture.simulation.crash_node(get_gateway(CLIENT));
        fixture.run_for(outage_ms);
        restart_gateway(&mut fixture, CLIENT, false);
        fixture.run_for(delay_ms);

        let reply = fixture
            .send_call(CLIENT, Call::GetPrices { member: parse_member(CLIENT), order_id: "a".to_owned() });

        assert_eq!(reply.is_ok(), is_expected, "outage_ms {outage_ms}");
    }
}
