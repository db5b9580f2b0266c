//! One dishonest client or dealer among production cores gets no free option, and stops nobody from trading.

use vireo_crypto::Digest;
use vireo_gateway::api::*;
use vireo_protocol::{Mode, PaymentKind, Submission, rpc::SubmitStatus};
use vireo_prover::{
    Funding, PaymentDraft, PayoutDraft, create_payment, open_payout_memo,
    testing::{BOND_ID, derive_test_keys},
};

use crate::fixture::*;

fn list_requests<'a>(fixture: &'a Fixture, dealer: &str) -> Vec<&'a QuoteRequest> {
    let events = fixture.events.iter().filter(|event| event.member.as_str() == dealer);
    events
        .filter_map(|event| if let EventKind::Request(request) = &event.kind { Some(request) } else { None })
        .collect()
}

fn sign_expired_quotes(fixture: &mut Fixture) {
    fixture.change_quotes(DEALERS[1], |quote| quote.expiry_ms = 0);
}

#[track_caller]
fn check_winner(fixture: &mut Fixture, order_id: &str, quantity: u64, expected_dealer: &str) {
    fixture.submit_order(&create_order(order_id, quantity, Mode::Proven)).unwrap();
    fixture.wait_for_settlement(order_id, expected_dealer);
}

/// Quotes the best price for the latest request to `DEALERS[1]`.
fn send_best_quote(fixture: &mut Fixture) -> Reply {
    let request_id = list_requests(fixture, DEALERS[1]).last().unwrap().request_id;
    let prices = vec![fixture.get_bond().parse_price("99").unwrap()];
    let call = Call::Quote { member: parse_member(DEALERS[1]), request_id, prices, lifetime_ms: None };
    fixture.send_call(DEALERS[1], call).unwrap()
}

#[test]
fn settle_with_the_next_dealer_if_the_best_quote_is_expired_or_nearly_expired() {
    for remaining_ms in [0, 1_200] {
        let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
        let expiry_ms =
            fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) + remaining_ms;
        fixture.change_quotes(DEALERS[1], move |quote| quote.expiry_ms = expiry_ms);

        check_winner(&mut fixture, "a", MILLION, DEALERS[0]);

        assert_eq!((list_requests(&fixture, DEALERS[0]).len(), fixture.count_refusals()), (1, 0));
    }
}

#[test]
fn settle_with_the_next_dealer_if_the_winning_quote_expires_on_its_way_to_the_ledger() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    let expiry_ms = fixture.get_balances(CLIENT).complete.ledger_time_ms + 2_500;
    fixture.change_quotes(DEALERS[1], move |quote| quote.expiry_ms = expiry_ms);
    let provers: Vec<_> =
        fixture.network.configuration.venues.iter().flat_map(|venue| venue.instruction_nodes).collect();
    provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));

    fixture
        .submit_order(&NewOrder { lifetime_ms: Some(8_000), ..create_order("a", MILLION, Mode::Proven) })
        .unwrap();
    fixture.run_for(3_000);
    provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));

    fixture.wait_for_settlement("a", DEALERS[0]);
    assert_eq!((list_requests(&fixture, DEALERS[0]).len(), fixture.count_refusals()), (2, 0));
}

#[test]
fn start_other_orders_while_one_dealer_sends_expired_quotes() {
    let mut fixture = Fixture::with_instruction_nodes(2);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 100]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 200]));
    check_winner(&mut fixture, "a", MILLION, DEALERS[1]);
    sign_expired_quotes(&mut fixture);
    for index in 0..40 {
        fixture.submit_order(&create_order(&format!("order-{index}"), MILLION, Mode::Proven)).unwrap();
        fixture.run_for(300);
    }

    let order =
        NewOrder { dealers: vec![parse_member(DEALERS[0])], ..create_order("b", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();

    fixture.wait_for_settlement("b", DEALERS[0]);
    assert_eq!(fixture.count_trades(), 42);
}

#[test]
fn withdraw_the_notes_of_an_order_that_gets_only_expired_quotes() {
    let mut fixture = Fixture::with_instruction_nodes(10).fund_members();
    sign_expired_quotes(&mut fixture);
    let order =
        NewOrder { dealers: vec![parse_member(DEALERS[1])], ..create_order("a", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    fixture.run_for(2_000);
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);

    let action = PaymentAction::Withdraw { amount: 11 * MILLION };
    let payment = NewPayment {
        reference: String::new(),
        payment_id: "b".to_owned(),
        asset: "USD".parse().unwrap(),
        action,
    };
    let reply = fixture.send_call(CLIENT, Call::SubmitPayment { member: parse_member(CLIENT), payment });

    assert!(matches!(reply, Ok(Reply::Receipt(_))), "{reply:?}");
}

#[test]
fn execute_no_quote_after_the_ledger_has_refused_its_order() {
    for delay_ms in [700, 3_000, 9_000] {
        let mut fixture = Fixture::with_instruction_nodes(3).fund_members();
        fixture.pass_note_checks();
        let (split, funding) = fixture.create_unsubmitted_split(2 * MILLION);
        let order = fixture.sign_order(MILLION, "110", &DEALERS, &funding);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(delay_ms);
        assert_eq!(fixture.count_refusals(), 1);

        assert_eq!(fixture.committee.submit(&Submission::Payment(split)), SubmitStatus::Stored);
        (0..2).for_each(|venue| fixture.send_to_coordinator(venue, &order));
        fixture.run_for(11_000);

        assert_eq!(fixture.count_trades(), 0, "delay_ms {delay_ms}");
        assert_eq!(fixture.list_quote_states(DEALERS[1]), [QuoteState::Expired]);
    }
}

#[test]
fn refuse_two_matches_of_each_later_order_whose_dealers_input_notes_never_existed() {
    let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
    fixture
        .change_fundings(DEALERS[1], |quote| quote.authorization.body.inputs[0].origin.output_index = 9_999);

    check_winner(&mut fixture, "a", MILLION, DEALERS[0]);
    assert_eq!(fixture.count_refusals(), 6);
    for index in 0..6 {
        fixture.run_for(2_000);
        check_winner(&mut fixture, &format!("order-{index}"), MILLION, DEALERS[0]);
    }

    assert_eq!((fixture.count_refusals(), list_requests(&fixture, DEALERS[1]).len()), (18, 18));
}

#[test]
fn exclude_a_client_whose_input_notes_the_ledger_refuses() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
    fixture.pass_note_checks();
    let (_, funding) = fixture.create_unsubmitted_split(2 * MILLION);

    for _ in 0..8 {
        let order = fixture.sign_order(MILLION, "110", &[DEALERS[1]], &funding);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(2_500);
    }

    assert_eq!((fixture.count_refusals(), list_requests(&fixture, DEALERS[1]).len()), (3, 3));
    check_winner(&mut fixture, "a", MILLION, DEALERS[1]);
}

#[test]
fn keep_the_best_quote_while_an_unfunded_order_matches_the_whole_inventory() {
    for delay_ms in (550..=850).chain(1_550..=1_850).step_by(10) {
        let mut fixture = Fixture::with_instruction_nodes(8).fund_members();
        fixture.pass_note_checks();
        let (_, funding) = fixture.create_unsubmitted_split(20 * MILLION);
        let order = fixture.sign_order(10 * MILLION, "110", &[DEALERS[1], "dealer-2"], &funding);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(delay_ms);

        check_winner(&mut fixture, &format!("after-{delay_ms}-ms"), MILLION, DEALERS[1]);
    }
}

#[test]
fn decline_a_client_past_its_limit_of_unfilled_requests() {
    let mut fixture = Fixture::with_instruction_nodes(6).fund_members();
    let limits = DealerLimits { max_client_unfilled_requests: 3, ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    let (_, funding) = fixture.create_unsubmitted_split(2 * MILLION);

    for index in 0..6 {
        let order = fixture.sign_order(MILLION, "90", &[DEALERS[1]], &funding);
        fixture.send_to_coordinator(0, &order);
        // The third request has ended before the fourth arrives.
        let is_third = index == 2;
        fixture.run_for(if is_third { fixture.network.market.quote_timeout_ms + 4_500 } else { 1_000 });
    }

    assert_eq!(list_requests(&fixture, DEALERS[1]).len(), 3);
    // A client that trades at every third request stays under the limit.
    for index in 0..9 {
        let (price, expected_dealer) =
            if index % 3 == 2 { ("99.5", DEALERS[1]) } else { ("100", DEALERS[0]) };
        fixture.prices.insert(DEALERS[1], price);
        check_winner(&mut fixture, &format!("order-{index}"), MILLION / 10, expected_dealer);
        fixture.run_for(fixture.network.market.quote_timeout_ms + 4_500);
    }
}

#[test]
fn tell_both_parties_that_a_quote_was_late() {
    let mut fixture = Fixture::with_instruction_nodes(9).fund_members();
    fixture.prices.clear();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    let state = fixture.wait_for_state("a", |status| status.state != OrderState::Open);

    assert_eq!(send_best_quote(&mut fixture), Reply::Quote(QuoteState::Late));
    assert!(matches!(state, OrderState::Failed { failure: Failure::QuoteTimeout, .. }), "{state:?}");
    assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID), [10 * MILLION, 0, 0, 0]);
}

#[test]
fn report_a_late_quote_at_once_after_a_restart() {
    let mut fixture = Fixture::with_instruction_nodes(9).fund_members();
    fixture.prices.clear();
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    // The fixture repeats its lost poll within this time.
    fixture.run_for(5_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_state("a", |status| status.state != OrderState::Open);

    assert_eq!(send_best_quote(&mut fixture), Reply::Quote(QuoteState::Late));
    fixture.run_for(12_000);
    assert_eq!(fixture.list_quote_states(DEALERS[1]), []);
}

#[test]
fn report_a_signed_quote_that_never_reached_the_venue_as_lost() {
    let mut fixture = Fixture::with_instruction_nodes(11).fund_members();
    let gateway = get_gateway(DEALERS[1]);
    fixture.simulation.set_message_filter(move |sender, envelope| {
        use vireo_protocol::wire::Channel;
        *sender != gateway || !matches!(envelope.channel, Channel::ToVenue | Channel::Heartbeat)
    });

    check_winner(&mut fixture, "a", MILLION, DEALERS[0]);

    assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID), [10 * MILLION, 0, 0, 0]);
    fixture.run_for(10_000);
    assert_eq!(fixture.list_quote_states(DEALERS[1]), [QuoteState::Lost, QuoteState::Expired].repeat(2));
}

#[test]
fn report_each_signed_quote_as_lost_if_only_heartbeats_reach_the_venue() {
    let mut fixture = Fixture::with_instruction_nodes(11).fund_members();
    crate::late_quotes::hold_venue_messages(&mut fixture, DEALERS[1]);

    check_winner(&mut fixture, "a", MILLION, DEALERS[0]);

    assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID), [10 * MILLION, 0, 0, 0]);
    fixture.run_for(10_000);
    assert_eq!(list_requests(&fixture, DEALERS[1]).len(), 3);
    let expected_states = [QuoteState::Lost, QuoteState::Expired].repeat(3);
    assert_eq!(fixture.list_quote_states(DEALERS[1]), expected_states);
}

#[test]
fn ask_a_restarted_dealer_for_no_request_that_it_has_traded() {
    let mut fixture = Fixture::with_instruction_nodes(12).fund_members();
    let (split, funding) = fixture.create_unsubmitted_split(2 * MILLION);
    assert_eq!(fixture.committee.submit(&Submission::Payment(split)), SubmitStatus::Stored);
    let order = fixture.sign_order(MILLION, "110", &[DEALERS[1]], &funding);
    fixture.send_to_coordinator(0, &order);
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    // The fixture repeats its lost poll within this time.
    fixture.run_for(5_000);

    fixture.send_to_coordinator(1, &order);
    fixture.run_for(12_000);

    assert_eq!(list_requests(&fixture, DEALERS[1]).len(), 1);
    assert!(!fixture.list_quote_states(DEALERS[1]).contains(&QuoteState::Expired));
}

#[test]
fn trade_before_the_deadline_although_a_known_dealer_keeps_winning_on_missing_notes() {
    let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
    check_winner(&mut fixture, "a", MILLION, DEALERS[1]);
    fixture
        .change_fundings(DEALERS[1], |quote| quote.authorization.body.inputs[0].origin.output_index = 9_999);
    let mut order = create_order("b", MILLION, Mode::Proven);
    // This dealer never answers, so each attempt takes the whole quote timeout.
    order.dealers.push(parse_member("dealer-2"));
    order.lifetime_ms = Some(8_000);

    fixture.submit_order(&order).unwrap();

    fixture.wait_for_settlement("b", DEALERS[0]);
}

#[test]
fn bound_the_zero_notes_that_a_key_without_funds_can_add_to_a_wallet() {
    let mut fixture = Fixture::new_funded(9);
    let (keys, asset) = (derive_test_keys("not-a-member"), fixture.network.get_asset_id("USD"));
    let mut funding = fixture.network.create_funding("not-a-member", vec![(asset, 0)]);
    fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
    for index in 0..10 {
        let payouts = vec![
            PayoutDraft { payee: keys.address, amounts: vec![(asset, 0)] },
            PayoutDraft { payee: derive_test_keys(CLIENT).address, amounts: vec![(asset, 0); 2_900] },
        ];
        let (kind, payment_tag, network) = (PaymentKind::Transfer, Digest([index; 32]), &mut fixture.network);
        let draft = PaymentDraft { kind, payment_tag, funding, payouts, expiry_ms: 600_000 };
        let payment = create_payment(&keys, &network.configuration, draft, &mut network.rng).unwrap();
        let (payout, nullifier) = (
            &payment.body.payouts[0],
            payment.body.compute_nullifier(network.configuration.get_network_id()),
        );
        funding = Funding::default();
        funding.add_notes(
            &[payout.outputs[0].create_note(payout.owner, nullifier, 0).body],
            open_payout_memo(&payout.memo, &keys.viewing_key).unwrap()[0],
        );
        assert_eq!(fixture.committee.submit(&Submission::Payment(payment)), SubmitStatus::Stored);
        fixture.run_for(100);
    }
    fixture.run_for(10_000);

    let note_count = fixture.get_balances(CLIENT).assets[0].note_count;
    assert!(note_count < 10_000, "note_count is {note_count}");
}

#[test]
fn ask_a_dealer_once_for_an_order_that_outlasts_its_quotes() {
    let mut fixture = Fixture::with_instruction_nodes(12).fund_members();
    let (split, funding) = fixture.create_unsubmitted_split(2 * MILLION);
    assert_eq!(fixture.committee.submit(&Submission::Payment(split)), SubmitStatus::Stored);
    let order = fixture.sign_order(MILLION, "110", &[DEALERS[1]], &funding);
    fixture.send_to_coordinator(0, &order);
    fixture.run_for(15_000);

    fixture.send_to_coordinator(1, &order);
    fixture.run_for(12_000);

    assert_eq!((fixture.count_trades(), list_requests(&fixture, DEALERS[1]).len()), (1, 1));
    assert!(!fixture.list_quote_states(DEALERS[1]).contains(&QuoteState::Expired));
}
