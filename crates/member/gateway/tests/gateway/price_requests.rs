//! Asking for prices, and accepting one or none.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, VecDeque},
    rc::Rc,
};

use vireo_crypto::Digest;
use vireo_gateway::api::*;
use vireo_market::{
    Instrument, InstrumentKind, MarketChange, PriceContent,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{Mode, Side, Signed, wire::Envelope};
use vireo_prover::testing::{BOND_ID, FX_ID, derive_test_key, derive_test_keys};

use crate::{changes::change_market, deadlines::create_long_order, fixture::*};

mod restarts;

fn request_prices(fixture: &mut Fixture, order_id: &str) -> Vec<PriceAnswer> {
    let order = create_order(order_id, MILLION, Mode::Proven);
    match fixture.send_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order }) {
        Ok(Reply::Prices(report)) => report.answers.into_iter().map(|(_, answer)| answer).collect(),
        reply => panic!("unexpected reply {reply:?}"),
    }
}

fn count_quotes(answers: &[PriceAnswer]) -> usize {
    answers.iter().filter(|answer| matches!(answer, PriceAnswer::Quoted { valid_for_ms: 1.., .. })).count()
}

fn accept_price(fixture: &mut Fixture, order_id: &str, dealer: &str) -> Result<(), ErrorCode> {
    let index = DEALERS.iter().position(|other| *other == dealer).unwrap();
    let quote_id = match fixture
        .send_call(CLIENT, Call::GetPrices { member: parse_member(CLIENT), order_id: order_id.to_owned() })
    {
        Ok(Reply::Prices(report)) if let PriceAnswer::Quoted { quote_id, .. } = report.answers[index].1 => {
            quote_id
        }
        _ => Digest([0; 32]),
    };
    let call = Call::AcceptPrice {
        quote_id,
        member: parse_member(CLIENT),
        order_id: order_id.to_owned(),
        dealer: parse_member(dealer),
    };
    fixture.send_call(CLIENT, call).map(drop).map_err(|error| error.code)
}

#[test]
fn trade_once_at_the_accepted_price_without_asking_the_dealer_again() {
    let mut fixture = Fixture::new_funded(1);
    assert_eq!(count_quotes(&request_prices(&mut fixture, "a")), 2);
    fixture.prices.clear();
    fixture.run_for(3_500);
    assert_eq!(fixture.count_trades(), 0);

    assert_eq!(accept_price(&mut fixture, "a", DEALERS[0]), Ok(()));
    assert_eq!(accept_price(&mut fixture, "a", DEALERS[1]), Err(ErrorCode::Conflict));
    let trade = fixture.wait_for_settlement("a", DEALERS[0]);
    assert_eq!(Ok(trade.lines[0].price), fixture.get_bond().parse_price("99.75"));
    let quote = fixture.auctions[0].1.responses[0].as_quote().unwrap();
    assert!(quote.expiry_ms < trade.accepted.ledger_time_ms + 2_000);

    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    assert_eq!(accept_price(&mut fixture, "a", DEALERS[0]), Ok(()));
    fixture.run_for(10_000);
    assert_eq!(fixture.count_trades(), 1);
    assert_eq!(
        DEALERS.map(|dealer| fixture.list_quote_states(dealer)),
        [[QuoteState::Matched], [QuoteState::Expired]]
    );
}

#[test]
fn show_the_same_prices_at_the_same_time_whatever_the_dealer_holds() {
    let [small, large] = [1, 10 * MILLION].map(|holding| {
        let mut fixture = Fixture::new(2);
        fixture.deposit_notes(DEALERS[0], BOND_ID, &[holding]);
        fixture.run_for(1_000);
        let answers = ["a", "b"].map(|order_id| request_prices(&mut fixture, order_id)).concat();
        let time_ms = fixture.simulation.get_time_ms();
        assert_eq!(fixture.get_balance(DEALERS[0], BOND_ID), [holding, 0, 0, 0]);
        (answers, time_ms)
    });
    assert_eq!(count_quotes(&small.0), 4);
    assert_eq!(small, large);
}

#[test]
fn release_the_dealer_when_its_price_expires() {
    let mut fixture = Fixture::new_funded(3);
    request_prices(&mut fixture, "a");
    fixture.prices.clear();
    fixture.run_for(5_000);
    assert_eq!(count_quotes(&request_prices(&mut fixture, "a")), 0);
    assert_eq!(accept_price(&mut fixture, "a", DEALERS[0]), Err(ErrorCode::Refused));

    // An ordinary order with the same id omits the client's own check of the expiry.
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_state("a", OrderStatus::is_final);
    assert_eq!(fixture.count_trades(), 0);
}

#[test]
fn release_the_dealer_when_its_price_expires_during_a_halt() {
    for (halt_ms, is_client_restarted, expected_count) in
        [(2_000, false, 1), (25_000, false, 0), (25_000, true, 0)]
    {
        let mut fixture = Fixture::new_funded(3);
        request_prices(&mut fixture, "a");
        fixture.prices.clear();
        fixture.committee.set_halted(true);
        fixture.run_for(halt_ms);
        fixture.committee.set_halted(false);
        if is_client_restarted {
            fixture.simulation.restart_node(get_gateway(CLIENT));
        }
        fixture.run_for(300);

        let quote_count = count_quotes(&request_prices(&mut fixture, "a"));
        // An ordinary order with the same id omits the client's own check of the expiry.
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

        fixture.wait_for_state("a", OrderStatus::is_final);
        assert_eq!(
            (quote_count, fixture.count_trades()),
            (2 * expected_count, expected_count),
            "halt_ms {halt_ms}"
        );
    }
}

#[test]
fn trade_no_signed_quote_whose_lifetime_ends_during_a_halt() {
    check_quote_lifetime_in_halt(Fixture::new_funded(3));
}

#[test]
#[should_panic(expected = "the quote has traded after its lifetime")]
fn trade_no_signed_quote_whose_lifetime_ends_during_a_halt_under_rules_2() {
    let spec = vireo_protocol::GenesisSpec {
        version: 2,
        ..vireo_prover::testing::create_genesis_spec(Default::default())
    };
    check_quote_lifetime_in_halt(Fixture::from_genesis(3, spec, false).fund_members());
}

fn check_quote_lifetime_in_halt(mut fixture: Fixture) {
    for dealer in DEALERS {
        let limits = DealerLimits { quote_lifetime_ms: Some(3_000), ..Default::default() };
        fixture.send_call(dealer, Call::SetDealerLimits { member: parse_member(dealer), limits }).unwrap();
    }
    fixture.committee.set_halted(true);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_until(|fixture| fixture.has_reply(&Reply::Quote(QuoteState::Sent)));
    fixture.prices.clear();
    fixture.run_for(5_000);
    assert_eq!(fixture.count_trades(), 0);

    fixture.committee.set_halted(false);

    fixture.wait_for_state("a", OrderStatus::is_final);
    assert_eq!(fixture.count_trades(), 0, "the quote has traded after its lifetime");
}

fn extend_maturity(fixture: &mut Fixture) {
    let previous = fixture.get_bond().clone();
    let mut bond = previous.get_bond_terms().unwrap().clone();
    let year: u16 = bond.maturity_date.to_string()[..4].parse().unwrap();
    bond.maturity_date = format!("{}{}", year + 10, &bond.maturity_date.to_string()[4..]).parse().unwrap();
    let instrument = Instrument { kind: InstrumentKind::Bond(bond), ..previous.clone() };
    change_market(fixture, MarketChange::CorrectInstrument { previous, instrument });
}

#[test]
fn refuse_only_the_front_ends_orders_from_before_a_correction_of_the_maturity() {
    let mut fixture = Fixture::new_funded(3);
    let receive_order = |fixture: &Fixture, order_id| NewOrder {
        received_unix_ms: Some(fixture.simulation.get_time_ms()),
        ..create_long_order(order_id)
    };
    fixture.simulation.set_message_filter(|sender, envelope| {
        *sender != get_gateway(CLIENT) || envelope.decode::<ToVenue>().is_err()
    });
    let held_order = receive_order(&fixture, "held");
    fixture.submit_order(&receive_order(&fixture, "open")).unwrap();
    fixture.submit_order(&create_long_order("native")).unwrap();
    fixture.run_for(300);

    extend_maturity(&mut fixture);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.submit_order(&held_order).unwrap();
    fixture.submit_order(&receive_order(&fixture, "later")).unwrap();

    assert_eq!(["open", "held"].map(|order_id| fixture.wait_for_failure(order_id)), [Failure::Refused; 2]);
    ["native", "later"]
        .into_iter()
        .for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
}

#[test]
fn date_a_correction_that_a_gateway_has_missed_by_the_ledger() {
    const RESTART_TIME_MS: u64 = 20_000;
    let mut fixture = Fixture::new_funded(3);
    let receive_order = |fixture: &Fixture, order_id| NewOrder {
        received_unix_ms: Some(fixture.simulation.get_time_ms()),
        ..create_long_order(order_id)
    };
    fixture.run_for(RESTART_TIME_MS - 6_000 - fixture.simulation.get_time_ms());
    let earlier_order = receive_order(&fixture, "earlier");
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(1_000);
    extend_maturity(&mut fixture);
    let later_order = receive_order(&fixture, "later");
    fixture.run_for(RESTART_TIME_MS - fixture.simulation.get_time_ms());

    fixture.host_clock.set(|now_ms| RESTART_TIME_MS + now_ms);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.submit_order(&earlier_order).unwrap();
    fixture.submit_order(&later_order).unwrap();

    assert_eq!(fixture.wait_for_failure("earlier"), Failure::Refused);
    fixture.wait_for_settlement("later", DEALERS[1]);
}

#[test]
fn apply_no_price_after_a_correction_of_the_maturity() {
    let mut fixture = Fixture::new_funded(3);
    for dealer in DEALERS {
        let limits = DealerLimits { quote_lifetime_ms: Some(30_000), ..Default::default() };
        fixture.send_call(dealer, Call::SetDealerLimits { member: parse_member(dealer), limits }).unwrap();
    }
    request_prices(&mut fixture, "a");
    fixture.prices.clear();

    extend_maturity(&mut fixture);
    accept_price(&mut fixture, "a", DEALERS[0]).unwrap();

    fixture.wait_for_state("a", OrderStatus::is_final);
    assert_eq!(fixture.count_trades(), 0);
}

/// Returns the time that the stated deadline leaves a program, and the state of a price that it gives `margin_ms` before
/// that deadline. The program reads the request `delay_ms` after it was made, just after its gateway's restart.
fn answer_price_request_after_reconnection(delay_ms: u64, margin_ms: i64) -> (u64, QuoteState) {
    let (mut fixture, member) = (Fixture::new_funded(13), parse_member(DEALERS[1]));
    let gateway = get_gateway(DEALERS[1]);
    fixture.prices.remove(DEALERS[1]);
    fixture.simulation.set_message_filter(move |sender, envelope| {
        envelope.peer != gateway || *sender != derive_test_key("api")
    });
    fixture.simulation.restart_node(gateway);
    fixture.run_for(500);
    let order = create_order("a", MILLION, Mode::Proven);
    let call_id = fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });
    fixture.run_for(delay_ms);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.resend_calls();
    let find_request = |fixture: &Fixture| {
        fixture.events.iter().find_map(|event| match &event.kind {
            EventKind::Request(request) if event.member == member => Some(request.clone()),
            _ => None,
        })
    };
    fixture.run_until(|fixture| find_request(fixture).is_some());
    let QuoteRequest { request_id, deadline_unix_ms, .. } = find_request(&fixture).unwrap();
    let remaining_ms = deadline_unix_ms.unwrap() - fixture.simulation.get_time_ms();
    fixture.run_for(remaining_ms.strict_sub_signed(margin_ms));

    let prices = vec![1 << 40];
    let call = Call::Quote { member, request_id, prices, lifetime_ms: None };
    let Ok(Reply::Quote(state)) = fixture.send_call(DEALERS[1], call) else { panic!("the quote failed") };
    let Ok(Reply::Prices(report)) = fixture.wait_for_reply(call_id) else { panic!("the request failed") };
    assert_eq!(matches!(report.answers[1].1, PriceAnswer::Quoted { .. }), state == QuoteState::Sent);
    (remaining_ms, state)
}

#[test]
fn show_the_price_of_a_program_that_reconnects_after_the_request() {
    let (remaining_ms, state) = answer_price_request_after_reconnection(400, 10);

    assert!(remaining_ms >= 1_000, "remaining_ms {remaining_ms} is under the quote timeout");
    assert_eq!(state, QuoteState::Sent);
}

#[test]
fn show_the_price_of_a_program_that_reconnects_over_a_quote_timeout_after_the_request() {
    let states = [10, -200].map(|margin_ms| answer_price_request_after_reconnection(1_400, margin_ms).1);

    assert_eq!(states, [QuoteState::Sent, QuoteState::Late]);
}

#[test]
fn apply_a_price_to_no_other_quantity_or_order() {
    let mut fixture = Fixture::new_funded(4);
    request_prices(&mut fixture, "a");
    fixture.prices.clear();
    for (order_id, quantity) in [("a", 2 * MILLION), ("b", MILLION)] {
        fixture.submit_order(&create_order(order_id, quantity, Mode::Proven)).unwrap();
    }
    fixture.run_for(6_000);
    assert_eq!(fixture.count_trades(), 0);
}

fn wait_for_default_prices_to_expire(fixture: &mut Fixture) {
    fixture.run_for(
        fixture.network.market.quote_timeout_ms + vireo_market::timing::DEFAULT_PRICE_MARGIN_MS + 1_000,
    );
}

#[test]
fn apply_the_kill_switch_and_the_limit_on_unfilled_requests_to_prices() {
    let mut fixture = Fixture::new_funded(5);
    let limits = DealerLimits { max_client_unfilled_requests: 2, ..DealerLimits::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    fixture.quote_lifetimes_ms.extend([("a", 60_000), ("b", 60_000)]);
    let order_ids = ["a", "b", "expiring-1", "expiring-2"];
    assert_eq!(order_ids.map(|order_id| count_quotes(&request_prices(&mut fixture, order_id))), [2; 4]);
    wait_for_default_prices_to_expire(&mut fixture);
    fixture
        .send_call(DEALERS[0], Call::SetKillSwitch { member: parse_member(DEALERS[0]), is_on: true })
        .unwrap();
    assert_eq!(request_prices(&mut fixture, "c"), [PriceAnswer::Declined, PriceAnswer::Declined]);

    accept_price(&mut fixture, "b", DEALERS[1]).unwrap();
    fixture.wait_for_settlement("b", DEALERS[1]);
    accept_price(&mut fixture, "a", DEALERS[0]).unwrap();
    fixture.wait_for_state("a", OrderStatus::is_final);
    assert_eq!(fixture.count_trades(), 1);
}

#[test]
fn obtain_the_signed_prices_although_two_relays_alter_them() {
    let mut fixture = Fixture::new_funded(6);
    let mut faulty_relays = BTreeSet::new();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let Ok(ToMember::Price(mut message)) = envelope.decode()
            && let PriceContent::Answer { offer: Some(offer), .. } = &mut message.body.content
            && (faulty_relays.len() < 2 || faulty_relays.contains(sender))
        {
            faulty_relays.insert(*sender);
            offer.prices[0] += 1;
            *envelope = Envelope::new(envelope.peer, &ToMember::Price(message));
        }
        true
    });
    for (answer, price) in request_prices(&mut fixture, "a").iter().zip(["99.75", "99.5"]) {
        let expected = [fixture.get_bond().parse_price(price).unwrap()];
        assert!(matches!(answer, PriceAnswer::Quoted { prices, .. } if *prices == expected));
    }
}

#[test]
fn trade_a_terms_amount_on_either_side_at_the_accepted_rate() {
    for (side, client_asset, dealer_asset) in [(Side::Sell, "USD", "EUR"), (Side::Buy, "EUR", "USD")] {
        let mut fixture = Fixture::new(1);
        fixture.deposit_notes(CLIENT, client_asset, &[2 * MILLION]);
        fixture.deposit_notes(DEALERS[0], dealer_asset, &[2 * MILLION]);
        fixture.prices = DEALERS.map(|dealer| (dealer, "1.0837")).into();
        let instrument = format!("{FX_ID}:terms").parse().unwrap();
        let lines = vec![NewOrderLine { instrument, side, quantity: MILLION, limit_price: None }];
        let order = NewOrder { lines, ..create_order("a", MILLION, Mode::Proven) };
        fixture.send_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order }).unwrap();
        fixture.prices.clear();

        assert_eq!(accept_price(&mut fixture, "a", DEALERS[0]), Ok(()));

        let line = fixture.wait_for_settlement("a", DEALERS[0]).lines[0].convert_to_listed();
        assert_eq!([line.quantity, line.cash], [92_276_460, MILLION]);
    }
}

#[test]
fn sign_no_decline_of_an_accepted_price_for_a_request_with_altered_terms() {
    let mut fixture = Fixture::new_funded(7);
    let limits = DealerLimits { max_client_unfilled_requests: 1, ..DealerLimits::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    fixture.quote_lifetimes_ms.insert("a", 60_000);
    assert_eq!(
        ["a", "expiring"].map(|order_id| count_quotes(&request_prices(&mut fixture, order_id))),
        [2, 2]
    );
    wait_for_default_prices_to_expire(&mut fixture);
    assert_eq!(request_prices(&mut fixture, "past-the-limit")[1], PriceAnswer::Declined);
    // The coordinator sends an altered copy before each request.
    fixture.simulation.set_message_filter(|_, envelope| {
        if let Ok(ToMember::Requests(mut requests)) = envelope.decode() {
            requests.insert(0, requests[0].clone());
            std::sync::Arc::make_mut(&mut requests[0].1).terms.lines[0].quantity += MILLION;
            *envelope = Envelope::new(envelope.peer, &ToMember::Requests(requests));
        }
        true
    });

    accept_price(&mut fixture, "a", DEALERS[1]).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn answer_or_refuse_each_request_of_a_burst_to_many_dealers() {
    let mut fixture = Fixture::new_funded(10);
    let relayed_counts = Rc::new(Cell::new([0, 0]));
    let counts = relayed_counts.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        let is_sent = matches!(envelope.decode(), Ok(ToVenue::Price(_)));
        let is_relayed = matches!(envelope.decode(), Ok(ToMember::Price(_)));
        counts.update(|[sent, relayed]| [sent + usize::from(is_sent), relayed + usize::from(is_relayed)]);
        true
    });
    let call_ids: Vec<_> = (0..1_024)
        .map(|index| {
            let order =
                NewOrder { dealers: Vec::new(), ..create_order(&index.to_string(), MILLION, Mode::Proven) };
            fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order })
        })
        .collect();

    for call_id in call_ids {
        match fixture.wait_for_reply(call_id) {
            Ok(Reply::Prices(report)) => {
                let answers: Vec<_> = report.answers.into_iter().map(|(_, answer)| answer).collect();
                assert_eq!(count_quotes(&answers), DEALERS.len());
            }
            reply => assert_eq!(reply.unwrap_err().code, ErrorCode::Overloaded),
        }
    }

    let [sent_count, relayed_count] = relayed_counts.get();
    assert_eq!(relayed_count, sent_count);
}

#[test]
fn show_prices_for_an_instrument_without_a_reference_price() {
    let mut fixture = Fixture::new(11);
    let instrument = Instrument { id: "UNPRICED".parse().unwrap(), ..fixture.get_bond().clone() };
    let mut order = create_order("a", MILLION, Mode::Proven);
    order.lines[0].instrument = instrument.id.clone();
    let change = MarketChange::ListInstrument { instrument, issuer_indexes: Default::default() };
    crate::changes::change_market(&mut fixture, change);

    let reply = fixture.send_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });

    let Ok(Reply::Prices(report)) = reply else { panic!("unexpected reply {reply:?}") };
    assert!(report.answers.iter().all(|(_, answer)| matches!(answer, PriceAnswer::Quoted { .. })));
}

#[test]
fn show_the_first_prices_for_a_request_that_is_repeated_after_a_restart() {
    for has_lost_disk in [false, true] {
        let mut fixture = Fixture::new_funded(8);
        request_prices(&mut fixture, "a");
        fixture.prices.clear();
        if has_lost_disk {
            fixture.simulation.wipe_node(get_gateway(CLIENT));
        }
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(1_000);

        assert_eq!(count_quotes(&request_prices(&mut fixture, "a")), 2);

        accept_price(&mut fixture, "a", DEALERS[0]).unwrap();
        fixture.wait_for_settlement("a", DEALERS[0]);
    }
}

#[test]
fn ask_a_silent_dealer_again_for_a_request_that_is_repeated_after_a_restart() {
    let mut fixture = Fixture::new_funded(9);
    let prices = std::mem::take(&mut fixture.prices);
    request_prices(&mut fixture, "a");
    fixture.prices = prices;
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(1_000);

    assert_eq!(count_quotes(&request_prices(&mut fixture, "a")), 2);
}

#[test]
fn answer_the_copy_of_a_price_and_refuse_it_with_another_lifetime() {
    let mut fixture = Fixture::new_funded(12);
    request_prices(&mut fixture, "a");
    let (member, prices) = (parse_member(DEALERS[1]), vec![fixture.get_bond().parse_price("99.5").unwrap()]);
    let request_id = (fixture.events.iter())
        .find_map(|event| match &event.kind {
            EventKind::Request(request) if event.member == member => Some(request.request_id),
            _ => None,
        })
        .unwrap();

    let replies = [None, Some(3_000)].map(|lifetime_ms| {
        let call = Call::Quote { member: member.clone(), request_id, prices: prices.clone(), lifetime_ms };
        fixture.send_call(DEALERS[1], call).map_err(|error| error.code)
    });

    assert_eq!(replies, [Ok(Reply::Quote(QuoteState::Sent)), Err(ErrorCode::Conflict)]);
}

fn check_second_acceptance(has_lost_disk: bool) {
    for mut fixture in [Fixture::new_funded(9), Fixture::new(9)] {
        let calls = request_prices(&mut fixture, "a").into_iter().zip(DEALERS).map(|(answer, dealer)| {
            let PriceAnswer::Quoted { quote_id, .. } = answer else { panic!("{dealer} has given no price") };
            let (member, order_id) = (parse_member(CLIENT), "a".to_owned());
            Call::AcceptPrice { member, order_id, dealer: parse_member(dealer), quote_id }
        });
        let calls: Vec<_> = calls.collect();
        fixture.send_call(CLIENT, calls[0].clone()).unwrap();
        fixture.wait_for_state("a", OrderStatus::is_final);
        fixture.run_for(1_000);

        if has_lost_disk {
            fixture.simulation.wipe_node(get_gateway(CLIENT));
        }
        fixture.simulation.restart_node(get_gateway(CLIENT));

        let codes =
            calls.into_iter().map(|call| fixture.send_call(CLIENT, call).err().map(|error| error.code));
        assert_eq!(codes.collect::<Vec<_>>(), [None, Some(ErrorCode::Conflict)]);
    }
}

#[test]
fn refuse_a_second_acceptance_after_a_restart_whatever_the_outcome_of_the_first() {
    check_second_acceptance(false);
}

#[test]
fn refuse_a_second_acceptance_after_the_loss_of_the_disk() {
    check_second_acceptance(true);
}

#[test]
fn answer_each_request_of_a_burst_that_takes_a_slow_gateway_several_quote_timeouts() {
    let mut fixture = Fixture::new_funded(14);
    let call_ids: Vec<_> = (0..1_024)
        .map(|index| {
            let order = create_order(&index.to_string(), MILLION, Mode::Proven);
            fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order })
        })
        .collect();

    // The client's gateway reads 1,200 answers a second.
    let (gateway, answers) = (get_gateway(CLIENT), Rc::new(RefCell::new(VecDeque::new())));
    let mut answered_requests = BTreeSet::new();
    for _ in 0..300 {
        let queued_answers = answers.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            let is_queued = envelope.peer == gateway && matches!(envelope.decode(), Ok(ToMember::Price(_)));
            queued_answers.borrow_mut().extend(is_queued.then(|| (*sender, envelope.clone())));
            !is_queued
        });
        fixture.run_for(10);
        fixture.simulation.set_message_filter(|_, _| true);
        let first_copies = std::iter::from_fn(|| answers.borrow_mut().pop_front())
            .filter(|(_, envelope)| answered_requests.insert(envelope.payload.clone()));
        first_copies
            .take(12)
            .for_each(|(sender, envelope)| fixture.simulation.send_message(sender, envelope));
    }

    for call_id in call_ids {
        let Ok(Reply::Prices(report)) = fixture.wait_for_reply(call_id) else {
            panic!("call {call_id} failed")
        };
        assert!(report.answers.iter().all(|(_, answer)| matches!(answer, PriceAnswer::Quoted { .. })));
    }
}

#[test]
fn decline_a_price_whose_venue_the_dealer_has_excluded_since_the_request() {
    let mut fixture = Fixture::new_funded(12);
    fixture.prices.clear();
    let set_venue = |fixture: &mut Fixture, member, venue| {
        fixture
            .send_call(member, Call::SetVenues { member: parse_member(member), venues: vec![venue] })
            .unwrap();
    };
    let find_request_id = |fixture: &Fixture| {
        fixture.events.iter().find_map(|event| match &event.kind {
            EventKind::Request(request) => Some(request.request_id),
            _ => None,
        })
    };
    set_venue(&mut fixture, CLIENT, 0);
    let member = parse_member(DEALERS[1]);
    let order = NewOrder { dealers: vec![member.clone()], ..create_order("a", MILLION, Mode::Proven) };
    fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });
    fixture.run_until(|fixture| find_request_id(fixture).is_some());
    set_venue(&mut fixture, DEALERS[1], 1);

    let (request_id, prices) =
        (find_request_id(&fixture).unwrap(), vec![fixture.get_bond().parse_price("99.5").unwrap()]);
    let reply = fixture.send_call(DEALERS[1], Call::Quote { member, request_id, prices, lifetime_ms: None });

    assert_eq!(reply, Ok(Reply::Quote(QuoteState::Declined(DeclineReason::Dealer))));
}

/// Drops the requests that the first `relay_count` relays get.
fn stop_relays(fixture: &mut Fixture, relay_count: usize) {
    let mut relays = BTreeSet::new();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_request = *sender == get_gateway(CLIENT) && matches!(envelope.decode(), Ok(ToVenue::Price(_)));
        if is_request && relays.len() < relay_count {
            relays.insert(envelope.peer);
        }
        !(is_request && relays.contains(&envelope.peer))
    });
}

#[test]
fn show_a_price_from_the_end_of_the_dealers_quote_timeout_although_relays_have_delayed_its_request() {
    for relay_count in 0..=3 {
        let (mut fixture, member) = (Fixture::new_funded(13), parse_member(DEALERS[1]));
        stop_relays(&mut fixture, relay_count);
        fixture.prices.remove(DEALERS[1]);
        let order = create_order("a", MILLION, Mode::Proven);
        let call_id = fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });
        let find_request_id = |fixture: &Fixture| {
            fixture.events.iter().find_map(|event| match &event.kind {
                EventKind::Request(request) if event.member == member => Some(request.request_id),
                _ => None,
            })
        };
        fixture.run_until(|fixture| find_request_id(fixture).is_some());
        fixture.run_for(fixture.network.market.quote_timeout_ms - 100);

        let (request_id, prices) = (find_request_id(&fixture).unwrap(), vec![1 << 40]);
        let reply =
            fixture.send_call(DEALERS[1], Call::Quote { member, request_id, prices, lifetime_ms: None });

        assert_eq!(reply, Ok(Reply::Quote(QuoteState::Sent)), "relay_count {relay_count}");
        let Ok(Reply::Prices(report)) = fixture.wait_for_reply(call_id) else { panic!("expected prices") };
        let answers: Vec<_> = report.answers.into_iter().map(|(_, answer)| answer).collect();
        assert_eq!(count_quotes(&answers), 2, "relay_count {relay_count}");
    }
}

#[test]
fn wait_at_most_two_quote_timeouts_for_a_dealer_that_claims_more_time() {
    for has_rival_price in [false, true] {
        let mut fixture = Fixture::new_funded(14);
        let (network_id, quote_timeout_ms) =
            (*fixture.network.configuration.get_network_id(), fixture.network.market.quote_timeout_ms);
        fixture.prices.retain(|dealer, _| has_rival_price && *dealer == DEALERS[0]);
        let limits = DealerLimits { quote_lifetime_ms: Some(quote_timeout_ms + 1_600), ..Default::default() };
        fixture
            .send_call(DEALERS[0], Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits })
            .unwrap();
        let keys = derive_test_keys(DEALERS[1]);
        fixture.simulation.set_message_filter(move |_, envelope| {
            if let Ok(ToMember::Price(Signed { mut body, .. })) = envelope.decode()
                && body.sender == keys.get_account()
                && let PriceContent::Pending { remaining_ms, .. } = &mut body.content
            {
                *remaining_ms = u64::MAX;
                let message = body.into_signed(&network_id, &keys.signing_key);
                *envelope = Envelope::new(envelope.peer, &ToMember::Price(message));
            }
            true
        });
        let start_ms = fixture.simulation.get_time_ms();

        let answers = request_prices(&mut fixture, "a");

        let expected_ms = quote_timeout_ms * if has_rival_price { 1 } else { 2 };
        let duration_ms = fixture.simulation.get_time_ms() - start_ms;
        assert!((expected_ms..expected_ms + 200).contains(&duration_ms), "duration_ms {duration_ms}");
        assert_eq!(count_quotes(&answers), usize::from(has_rival_price));
    }
}

/// Returns the best dealer's answer as the client sees it. `delay_request` sets the fault, and that dealer uses its quote timeout.
fn request_delayed_price(rival_lifetime_ms: u64, delay_request: fn(&mut Fixture)) -> PriceAnswer {
    let (mut fixture, member) = (Fixture::new_funded(13), parse_member(DEALERS[1]));
    let limits = DealerLimits { quote_lifetime_ms: Some(rival_lifetime_ms), ..Default::default() };
    fixture
        .send_call(DEALERS[0], Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits })
        .unwrap();
    delay_request(&mut fixture);
    fixture.prices.remove(DEALERS[1]);
    let order = create_order("a", MILLION, Mode::Proven);
    let call_id = fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });
    let find_request_id = |fixture: &Fixture| {
        fixture.events.iter().find_map(|event| match &event.kind {
            EventKind::Request(request) if event.member == member => Some(request.request_id),
            _ => None,
        })
    };
    fixture.run_until(|fixture| find_request_id(fixture).is_some());
    fixture.run_for(fixture.network.market.quote_timeout_ms - 100);
    let (request_id, prices) = (find_request_id(&fixture).unwrap(), vec![1 << 40]);
    let reply = fixture.send_call(DEALERS[1], Call::Quote { member, request_id, prices, lifetime_ms: None });
    assert_eq!(reply, Ok(Reply::Quote(QuoteState::Sent)));
    let Ok(Reply::Prices(mut report)) = fixture.wait_for_reply(call_id) else { panic!("expected prices") };
    assert!(matches!(report.answers[0].1, PriceAnswer::Quoted { .. }), "the rival's price is missing");
    report.answers.remove(1).1
}

fn check_delayed_price_is_shown(delay_request: fn(&mut Fixture)) {
    assert_eq!(count_quotes(&[request_delayed_price(10_000, delay_request)]), 1, "rival_lifetime_ms 10000");

    let answer = request_delayed_price(2_000, delay_request);

    assert_ne!(answer, PriceAnswer::Unanswered, "the client lacks a price that was sent before its deadline");
}

#[test]
fn show_a_delayed_price_although_a_rivals_price_is_short_lived() {
    check_delayed_price_is_shown(|fixture| stop_relays(fixture, 2));
}

#[test]
#[should_panic(expected = "the client lacks a price that was sent before its deadline")]
fn show_a_price_whose_request_alone_was_delayed_although_a_rivals_price_is_short_lived() {
    check_delayed_price_is_shown(|fixture| {
        let mut request_count = 0;
        fixture.simulation.set_message_filter(move |_, envelope| {
            let is_request = envelope.peer == get_gateway(DEALERS[1])
                && matches!(envelope.decode(), Ok(ToMember::Price(_)));
            request_count += usize::from(is_request);
            !is_request || request_count > 2
        });
    });
}

#[test]
fn trade_each_price_that_is_accepted_late_in_its_validity() {
    for delay_ms in (3_500..=3_900).step_by(50) {
        let mut fixture = Fixture::new_funded(delay_ms);
        request_prices(&mut fixture, "a");
        fixture.prices.clear();
        // Ledger time then trails the local clock, so the two give the price different remaining lifetimes.
        fixture.committee.set_halted(true);
        fixture.run_for(delay_ms / 2);
        fixture.committee.set_halted(false);
        fixture.run_for(delay_ms / 2);

        assert_eq!(accept_price(&mut fixture, "a", DEALERS[1]), Ok(()), "delay_ms {delay_ms}");

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn give_the_best_quote_to_an_order_with_the_id_of_an_expiring_price() {
    for (delay_ms, is_client_restarted) in [(1_000, false), (3_600, false), (4_200, false), (3_600, true)] {
        let mut fixture = Fixture::new_funded(15);
        let limits = DealerLimits { quote_lifetime_ms: Some(30_000), ..Default::default() };
        let call = Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits };
        fixture.send_call(DEALERS[0], call).unwrap();
        request_prices(&mut fixture, "a");
        if is_client_restarted {
            fixture.simulation.restart_node(get_gateway(CLIENT));
        }
        fixture.run_for(delay_ms);

        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn count_no_open_price_request_as_unfilled() {
    let mut fixture = Fixture::new_funded(5);
    let limits = DealerLimits { max_client_unfilled_requests: 2, ..DealerLimits::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();

    let call_ids = ["a", "b", "c", "d"].map(|order_id| {
        let order = create_order(order_id, MILLION, Mode::Proven);
        fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order })
    });

    let reports = call_ids.map(|call_id| match fixture.wait_for_reply(call_id) {
        Ok(Reply::Prices(report)) => report,
        reply => panic!("unexpected reply {reply:?}"),
    });
    let [unlimited_count, limited_count] =
        [0, 1].map(|index| count_quotes(&reports.each_ref().map(|report| report.answers[index].1.clone())));
    assert_eq!(unlimited_count, 4);
    assert!(limited_count >= 2, "limited_count is {limited_count}");
    assert_eq!(limited_count, 4, "open price requests have counted as unfilled");
}
