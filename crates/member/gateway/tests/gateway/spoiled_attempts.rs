//! A dealer may spoil an order's attempts only while another dealer still has time to trade.

mod best_quote;
mod delayed_trades;
mod missing_notes;
mod penalties;
mod slow_dealers;
mod venue_outages;
mod withheld_batches;

use std::{cell::RefCell, rc::Rc};

use vireo_gateway::api::{Failure, NewOrder};
use vireo_market::MarketChange;
use vireo_protocol::{
    Mode,
    rpc::{LedgerRequest, LedgerResponse, SubmitStatus},
    wire::Envelope,
};

use crate::{
    changes::change_market,
    fixture::*,
    late_quotes::{create_overloaded_fixture, hold_venue_messages},
};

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
    fixture.change_fundings(DEALERS[1], move |quote| {
        quote_count += 1;
        if quote_count <= invalid_quote_count {
            quote.authorization.body.inputs[0].origin.output_index = 9_999;
        }
    });
}

#[test]
fn trade_beside_a_dealer_that_misfunds_each_award_after_a_long_halt() {
    let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 16]);
    fixture.deposit_notes(DEALERS[0], vireo_prover::testing::BOND_ID, &[MILLION; 16]);
    fixture.committee.set_halted(true);
    for index in 0..12 {
        let order = create_order(&format!("pending-{index}"), MILLION / 100, Mode::Proven);
        fixture.start_order(&NewOrder { dealers: vec![parse_member(DEALERS[0])], ..order });
    }
    fixture.run_for(12_000);
    fixture.committee.set_halted(false);
    fixture.run_for(1_000);
    spoil_quotes(&mut fixture, usize::MAX);

    fixture.start_order(&NewOrder { lifetime_ms: Some(3_000), ..create_order("a", MILLION, Mode::Proven) });

    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn ask_a_left_out_dealer_once_more_if_no_other_dealer_fills_the_order() {
    for (dealers, invalid_quote_count) in
        [(&DEALERS[..], 6), (&DEALERS[1..], 6), (&DEALERS[..], 9), (&DEALERS[1..], 9)]
    {
        let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
        spoil_quotes(&mut fixture, invalid_quote_count);
        let mut order = create_order("a", MILLION, Mode::Proven);
        order.dealers = dealers.iter().copied().map(parse_member).collect();
        order.lines[0].limit_price = Some(fixture.get_bond().parse_price("99.6").unwrap());

        fixture.submit_order(&order).unwrap();

        if invalid_quote_count == 6 {
            fixture.wait_for_settlement("a", DEALERS[1]);
        } else {
            assert_eq!((fixture.wait_for_failure("a"), fixture.count_refusals()), (Failure::NoTrade, 7));
        }
    }
}

#[test]
fn ask_a_left_out_dealer_once_more_if_the_other_dealer_is_suspended() {
    for invalid_quote_count in [6, 9] {
        let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
        spoil_quotes(&mut fixture, invalid_quote_count);
        fixture.prices.remove(DEALERS[0]);
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.run_until(|fixture| fixture.count_refusals() == 6);

        change_market(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[0])));

        if invalid_quote_count == 6 {
            fixture.wait_for_settlement("a", DEALERS[1]);
        } else {
            assert_eq!((fixture.wait_for_failure("a"), fixture.count_refusals()), (Failure::NoTrade, 7));
        }
    }
}

#[test]
fn leave_a_dealer_out_after_six_refusals_or_after_two_near_the_deadline() {
    for (lifetime_ms, invalid_quote_count, expected_dealer, expected_refusal_count) in [
        (None, 1, DEALERS[1], 1),
        (None, 5, DEALERS[1], 5),
        (None, 9, DEALERS[0], 6),
        (Some(14_000), 3, DEALERS[0], 2),
        (Some(7_000), 1, DEALERS[1], 1),
    ] {
        let mut fixture = create_fixture(invalid_quote_count);

        fixture.submit_order(&NewOrder { lifetime_ms, ..create_order("b", MILLION, Mode::Proven) }).unwrap();

        fixture.wait_for_settlement("b", expected_dealer);
        assert_eq!(fixture.count_refusals(), expected_refusal_count, "lifetime_ms {lifetime_ms:?}");
    }
}

#[test]
fn leave_a_dealer_out_under_overload_only_after_six_refusals() {
    for (invalid_quote_count, expected_dealer, expected_refusal_count) in
        [(5, DEALERS[1], 5), (9, DEALERS[0], 6)]
    {
        let mut fixture = create_overloaded_fixture();
        let earlier_count = fixture.count_refusals();
        spoil_quotes(&mut fixture, invalid_quote_count);

        fixture
            .start_order(&NewOrder { lifetime_ms: Some(20_000), ..create_order("a", MILLION, Mode::Proven) });

        fixture.wait_for_settlement("a", expected_dealer);
        assert_eq!(fixture.count_refusals() - earlier_count, expected_refusal_count);
    }
}

#[test]
fn count_no_auction_that_a_late_rival_has_left_undecided_as_a_second_refusal() {
    let mut fixture = Fixture::new_funded(13);
    spoil_quotes(&mut fixture, 1);
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_until(|fixture| fixture.count_refusals() == 1);
    hold_venue_messages(&mut fixture, DEALERS[0]);
    fixture.run_for(3_500);

    spoil_quotes(&mut fixture, 0);
    fixture.simulation.pause_node(get_gateway(DEALERS[0]));
    fixture.run_for(1_000);
    fixture.simulation.resume_node(get_gateway(DEALERS[0]));

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn trade_within_the_default_lifetime_if_every_attempt_is_delayed_almost_to_its_expiry() {
    let mut fixture = create_fixture(usize::MAX);
    let provers: Vec<_> =
        fixture.network.configuration.venues.iter().flat_map(|venue| venue.instruction_nodes).collect();

    fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();
    for attempt_count in 1..=4 {
        provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));
        fixture.run_for(5_000);
        provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));
        fixture.run_until(|fixture| fixture.count_refusals() + fixture.count_trades() > attempt_count);
    }

    fixture.wait_for_settlement("b", DEALERS[0]);
    assert_eq!(fixture.count_refusals(), 3);
}

const BURST_ORDER_IDS: [&str; 4] = ["a", "b", "c", "d"];

/// Returns a fixture whose best dealer splits its only note for the awards of [`BURST_ORDER_IDS`]. The split's submissions
/// are withheld, and returned too.
fn start_awards_during_split() -> (Fixture, Rc<RefCell<Vec<Envelope>>>) {
    let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 7]);
    let (gateway, submissions) = (get_gateway(DEALERS[1]), Rc::new(RefCell::new(Vec::new())));
    let withheld_submissions = submissions.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_withheld = *sender == gateway && matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
        withheld_submissions.borrow_mut().extend(is_withheld.then(|| envelope.clone()));
        !is_withheld
    });
    for order_id in BURST_ORDER_IDS {
        fixture.start_order(&create_order(order_id, MILLION, Mode::Proven));
    }
    fixture.run_until(|_| !submissions.borrow().is_empty());
    (fixture, submissions)
}

#[track_caller]
fn check_best_dealer_fills_burst(fixture: &mut Fixture) {
    BURST_ORDER_IDS.into_iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
    assert_eq!(fixture.count_refusals(), 0);
}

fn deliver_submissions(fixture: &mut Fixture, submissions: Vec<Envelope>) {
    fixture.simulation.set_message_filter(|_, _| true);
    for envelope in submissions {
        fixture.simulation.send_message(get_gateway(DEALERS[1]), envelope);
    }
}

/// Reports each of the withheld `submissions` as stored, and delivers them after `delay_ms`.
fn delay_stored_submissions(fixture: &mut Fixture, submissions: &RefCell<Vec<Envelope>>, delay_ms: u64) {
    let mut stored_submissions = Vec::new();
    for _ in 0..delay_ms / 10 {
        for envelope in submissions.take() {
            let Ok(LedgerRequest::Submit(split)) = envelope.decode() else { unreachable!() };
            let response =
                LedgerResponse::Submitted { digest: split.compute_digest(), status: SubmitStatus::Stored };
            fixture.simulation.send_message(envelope.peer, Envelope::new(get_gateway(DEALERS[1]), &response));
            stored_submissions.push(envelope);
        }
        fixture.run_for(10);
    }
    deliver_submissions(fixture, stored_submissions);
}

#[test]
fn keep_the_best_dealer_if_a_halt_delays_the_split_for_its_awards() {
    let (mut fixture, submissions) = start_awards_during_split();

    fixture.committee.set_halted(true);
    fixture.run_for(600);
    deliver_submissions(&mut fixture, submissions.take());
    fixture.run_for(50);
    fixture.committee.set_halted(false);

    check_best_dealer_fills_burst(&mut fixture);
}

#[test]
fn keep_the_best_quote_of_a_new_dealer_whose_split_takes_seconds() {
    for delay_ms in [650, 3_000, 6_000] {
        let (mut fixture, submissions) = start_awards_during_split();

        delay_stored_submissions(&mut fixture, &submissions, delay_ms);

        check_best_dealer_fills_burst(&mut fixture);
    }
}

#[test]
fn fund_the_awards_whose_split_is_lost() {
    let (mut fixture, _) = start_awards_during_split();

    deliver_submissions(&mut fixture, Vec::new());

    check_best_dealer_fills_burst(&mut fixture);
}

#[test]
fn readmit_a_refused_dealer_once_if_no_other_quote_is_within_the_limit() {
    for (invalid_quote_count, expected_counts) in [(2, (2, 2)), (6, (3, 1))] {
        let mut fixture = create_fixture(invalid_quote_count);
        let mut order = NewOrder { lifetime_ms: Some(7_000), ..create_order("b", MILLION, Mode::Proven) };
        order.lines[0].limit_price = Some(fixture.get_bond().parse_price("99.6").unwrap());

        fixture.submit_order(&order).unwrap();
        fixture.run_for(7_000);

        assert_eq!((fixture.count_refusals(), fixture.count_trades()), expected_counts);
    }
}
