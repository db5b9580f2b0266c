//! A dealer that does not stand by its best quote is asked for every order, and gets fewer repeats.

use std::{cell::Cell, rc::Rc, sync::mpsc};

use vireo_crypto::PublicKey;
use vireo_gateway::api::*;
use vireo_market::{
    FundedQuote, QuoteFunding, UnsignedResponse,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{Mode, wire::Envelope};
use vireo_prover::testing::{BOND_ID, derive_test_key, derive_test_keys};

use crate::{
    fixture::*,
    late_quotes::{hold_messages, release_messages},
    modified_gateway::AwardAnswer,
};

pub fn count_requests(fixture: &Fixture, dealer: &str, order_id: &str) -> usize {
    let is_request = |event: &&MemberEvent| {
        event.member.as_str() == dealer
            && matches!(&event.kind, EventKind::Request(request) if request.reference == order_id)
    };
    fixture.events.iter().filter(is_request).count()
}

/// Trades `order_count` orders with the rival, 3 s apart. Returns how often each has asked the best dealer.
fn trade_with_rival(fixture: &mut Fixture, order_count: usize) -> Vec<usize> {
    let trade_order = |index: usize| {
        let order_id = index.to_string();
        fixture.start_order(&create_order(&order_id, MILLION / 10, Mode::Proven));
        fixture.wait_for_settlement(&order_id, DEALERS[0]);
        fixture.run_for(3_000);
        count_requests(fixture, DEALERS[1], &order_id)
    };
    (0..order_count).map(trade_order).collect()
}

#[test]
fn give_one_auction_to_a_dealer_that_has_ignored_the_awards_of_an_order() {
    for quote_timeout_ms in [1_000, 5_000] {
        let mut fixture = Fixture::with_quote_timeout(1, quote_timeout_ms).fund_members();
        fixture.modify_dealer(DEALERS[1], |_| {}, |_| AwardAnswer::Ignore);

        assert_eq!(trade_with_rival(&mut fixture, 3), [3, 1, 1], "quote_timeout_ms {quote_timeout_ms}");
    }
}

/// Returns the awards that the best dealer gets for 12 orders in a row, and the latencies of the first and the slowest other
/// order in whole seconds. It has traded once, and then answers each award with `answer_award`.
fn measure_modified_dealer(answer_award: fn(&mut FundedQuote) -> AwardAnswer) -> (usize, [u64; 2]) {
    let mut fixture = Fixture::new_funded(1);
    fixture.start_order(&create_order("first", MILLION / 10, Mode::Proven));
    fixture.wait_for_settlement("first", DEALERS[1]);
    fixture.modify_dealer(DEALERS[1], |_| {}, answer_award);
    let (mut award_count, mut latencies_s) = (0, [0; 2]);
    for index in 0..12 {
        let (order_id, start_ms) = (index.to_string(), fixture.simulation.get_time_ms());
        fixture.start_order(&create_order(&order_id, MILLION / 10, Mode::Proven));
        fixture.wait_for_settlement(&order_id, DEALERS[0]);
        let latency_s = &mut latencies_s[usize::from(index > 0)];
        *latency_s = (*latency_s).max((fixture.simulation.get_time_ms() - start_ms) / 1_000);
        award_count += count_requests(&fixture, DEALERS[1], &order_id);
        fixture.run_for(3_000);
    }
    (award_count, latencies_s)
}

#[test]
fn bound_the_awards_and_the_delay_of_a_dealer_that_funds_none() {
    let fund_missing_note = |funded: &mut FundedQuote| {
        funded.authorization.body.inputs[0].origin.output_index = 9_999;
        AwardAnswer::Fund
    };

    assert_eq!(measure_modified_dealer(|_| AwardAnswer::Ignore), (3 + 11, [13, 4]));
    assert_eq!(measure_modified_dealer(|_| AwardAnswer::Shortfall), (12, [0, 1]));
    assert_eq!(measure_modified_dealer(fund_missing_note), (6 + 2 * 11, [1, 0]));
}

/// The rival's quotes are too old for an award by the time that any waiver ends the best dealer's.
#[test]
fn ask_no_dealer_again_in_an_order_that_has_waived_its_award() {
    let mut fixture = Fixture::new_funded(1);
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
    fixture
        .send_call(DEALERS[0], Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits })
        .unwrap();
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));

    let mut queue = std::collections::VecDeque::new();
    for elapsed_ms in (0..30_000).step_by(100) {
        let messages = hold_messages(&mut fixture, |sender, envelope| {
            *sender == get_gateway(DEALERS[1]) && envelope.channel == vireo_protocol::wire::Channel::ToVenue
        });
        fixture.run_for(100);
        messages.borrow_mut().retain(|(_, envelope)| !matches!(envelope.decode(), Ok(ToVenue::Fundings(_))));
        queue.push_back(messages);
        if elapsed_ms >= 800 {
            release_messages(&mut fixture, &queue.pop_front().unwrap());
        }
    }

    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn let_a_suspect_win_if_it_funds_within_its_auction_and_repeat_for_it_afterwards() {
    let mut fixture = Fixture::new_funded(1);
    fixture.modify_dealer(DEALERS[1], |_| {}, |_| AwardAnswer::Ignore);
    assert_eq!(trade_with_rival(&mut fixture, 2), [3, 1]);

    for (order_id, delay_ms) in [("suspected", 3_500), ("cleared", 6_000)] {
        let fundings = hold_messages(&mut fixture, |sender, envelope| {
            *sender == get_gateway(DEALERS[1]) && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
        });
        fixture.start_order(&create_order(order_id, MILLION / 10, Mode::Proven));
        fixture.run_for(delay_ms);
        release_messages(&mut fixture, &fundings);

        fixture.wait_for_settlement(order_id, DEALERS[1]);
    }
}

/// Has the best dealer ignore the awards of `ignored_count` attempts, with a halt of 12 s from the start of the second.
fn ignore_awards_around_halt(ignored_count: usize) -> Fixture {
    let (mut fixture, quote_count) = (Fixture::new_funded(1), Rc::new(Cell::new(0)));
    let signed_count = quote_count.clone();
    fixture.modify_dealer(
        DEALERS[1],
        move |_| signed_count.set(signed_count.get() + 1),
        move |_| if quote_count.get() <= ignored_count { AwardAnswer::Ignore } else { AwardAnswer::Fund },
    );
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_until(|fixture| count_requests(fixture, DEALERS[1], "a") == 2);
    fixture.committee.set_halted(true);
    fixture.run_for(12_000);
    fixture.committee.set_halted(false);
    fixture
}

#[test]
fn keep_the_best_dealer_that_misses_one_award_before_a_long_halt_and_one_during_it() {
    ignore_awards_around_halt(2).wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn trade_beside_a_dealer_that_ignores_every_award_around_a_long_halt() {
    ignore_awards_around_halt(usize::MAX).wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn trade_beside_a_dealer_that_ignores_awards_soon_after_slow_acknowledgements() {
    let mut fixture = Fixture::new_funded(1);
    let mut order_ids = Vec::new();
    for step in 0..30 {
        if step % 4 == 0 {
            order_ids.push(format!("slow-{step}"));
            fixture.start_order(&create_order(&format!("slow-{step}"), MILLION / 10, Mode::Proven));
        }
        let is_delayed = |_: &PublicKey, envelope: &Envelope| {
            matches!(envelope.decode(), Ok(ToMember::Acknowledgement { .. }))
        };
        let messages = hold_messages(&mut fixture, is_delayed);
        fixture.run_for(600);
        release_messages(&mut fixture, &messages);
    }
    order_ids.iter().for_each(|order_id| _ = fixture.wait_for_settlement(order_id, DEALERS[1]));
    fixture.modify_dealer(DEALERS[1], |_| {}, |_| AwardAnswer::Ignore);

    let request_counts = trade_with_rival(&mut fixture, 1);

    assert!((3..=4).contains(&request_counts[0]), "request_counts {request_counts:?}");
}

#[test]
fn trade_short_lived_orders_beside_a_dealer_that_ignores_their_awards() {
    let mut fixture = Fixture::new_funded(2);
    fixture.modify_dealer(DEALERS[1], |_| {}, |_| AwardAnswer::Ignore);

    let request_counts = ["a", "b", "c", "d"].map(|order_id| {
        fixture.start_order(&NewOrder {
            lifetime_ms: Some(4_000),
            ..create_order(order_id, MILLION, Mode::Proven)
        });
        fixture.wait_for_settlement(order_id, DEALERS[0]);
        fixture.run_for(2_000);
        count_requests(&fixture, DEALERS[1], order_id)
    });

    assert_eq!(request_counts, [1; 4]);
}

#[test]
fn give_two_auctions_to_a_suspect_whose_ignored_awards_expire_before_a_backup_can_repeat_them() {
    let mut fixture = Fixture::new_funded(3);
    let committee = fixture.committee.clone();
    let shorten_quote = move |quote: &mut vireo_market::Quote| {
        quote.expiry_ms = committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) + 1_900;
    };
    fixture.modify_dealer(DEALERS[1], shorten_quote, |_| AwardAnswer::Ignore);

    assert_eq!(trade_with_rival(&mut fixture, 3), [5, 2, 2]);
}

/// Makes the best dealer ignore the awards of the first member that asks it, and decline to all others.
#[test]
fn trade_in_one_auction_beside_a_dealer_that_ignores_an_award_and_declines_to_the_backups() {
    let (mut fixture, gateway) = (Fixture::new_funded(4), get_gateway(DEALERS[1]));
    let (keys, mut first_members) = (derive_test_keys(DEALERS[1]), std::collections::BTreeMap::new());
    fixture.simulation.set_message_filter(move |sender, envelope| match envelope.decode() {
        Ok(ToVenue::Responses(mut responses)) if *sender == gateway => {
            for (digest, response) in &mut responses {
                if *first_members.entry(*digest).or_insert(envelope.peer) != envelope.peer {
                    let award_deadline_ms = response.get_award_deadline_ms().unwrap();
                    *response =
                        UnsignedResponse::Decline { award_deadline_ms }.sign(&keys.signing_key, *digest);
                }
            }
            *envelope = Envelope::new(envelope.peer, &ToVenue::Responses(responses));
            true
        }
        message => !(*sender == gateway && matches!(message, Ok(ToVenue::Fundings(_)))),
    });

    assert_eq!(trade_with_rival(&mut fixture, 4), [1; 4]);
}

#[test]
fn keep_the_best_quote_of_a_dealer_that_has_signed_shortfalls_for_earlier_orders() {
    let mut fixture = Fixture::new_funded(5);
    fixture.modify_dealer(DEALERS[1], |_| {}, |_| AwardAnswer::Shortfall);
    assert_eq!(trade_with_rival(&mut fixture, 7), [1; 7]);

    fixture.simulation.set_message_filter(|_, _| true);
    fixture.start_order(&create_order("later", MILLION / 10, Mode::Proven));

    fixture.wait_for_settlement("later", DEALERS[1]);
}

#[test]
#[should_panic(expected = "the dealer has had a last look at every order")]
fn limit_the_awards_of_a_dealer_that_signs_a_shortfall_for_each() {
    let mut fixture = Fixture::new_funded(5);
    fixture.modify_dealer(DEALERS[1], |_| {}, |_| AwardAnswer::Shortfall);

    assert!(trade_with_rival(&mut fixture, 7).contains(&0), "the dealer has had a last look at every order");
}

#[test]
fn exclude_no_dealer_that_sells_out() {
    let mut fixture = Fixture::new(6);
    fixture.deposit_notes(CLIENT, "USD", &[11 * MILLION; 16]);
    // Each auction then lasts the quote timeout, so the dealer quotes for both orders of a round.
    fixture.prices.remove(DEALERS[0]);
    let shortfall_count = Rc::new(Cell::new(0));
    let counter = shortfall_count.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        if let Ok(ToVenue::Fundings(fundings)) = envelope.decode() {
            let shortfalls =
                fundings.iter().filter(|(.., funding)| matches!(funding, QuoteFunding::Shortfall(_)));
            counter.update(|count| count + shortfalls.count());
        }
        true
    });

    for round in 0..10 {
        fixture.deposit_notes(DEALERS[1], BOND_ID, &[6 * MILLION]);
        for index in 0..2 {
            fixture.start_order(&create_order(&format!("{round}-{index}"), 6 * MILLION, Mode::Proven));
        }
        fixture.run_for(3_000);
    }

    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (10, 0));
    assert!(shortfall_count.get() >= 10, "shortfall_count {}", shortfall_count.get());
}

#[test]
fn exclude_no_dealer_on_the_word_of_two_members() {
    let (mut fixture, dealer) = (Fixture::new_funded(7), derive_test_key(DEALERS[1]));
    let network_id = *fixture.network.configuration.get_network_id();
    fixture.prices.remove(DEALERS[0]);
    fixture.simulation.take_recorded_messages(vireo_protocol::wire::Channel::ToVenue);

    // No order trades, so nothing offsets a counted report.
    for index in 0..8 {
        let mut order = create_order(&index.to_string(), MILLION, Mode::Proven);
        order.lines[0].limit_price = fixture.get_bond().parse_price("99").ok();
        fixture.submit_order(&order).unwrap();
        fixture.run_for(200);
        let sent_messages = fixture.simulation.take_recorded_messages(vireo_protocol::wire::Channel::ToVenue);
        let find_order = |envelope: &Envelope| match envelope.decode() {
            Ok(ToVenue::Orders { orders, .. }) => orders.first().cloned(),
            _ => None,
        };
        let order = sent_messages.iter().find_map(find_order).unwrap();
        let (order_digest, venue) =
            (order.get_authorization().compute_digest(&network_id), order.get_authorization().venues[0]);
        let signature = derive_test_keys(CLIENT).signing_key.sign(&order_digest);
        let responses = [1, 2].map(|byte| (vireo_crypto::Digest([byte; 32]), signature));
        let dealers = order.terms.get_dealer_mask(&dealer);
        for message in [
            ToMember::Equivocation(Box::new(vireo_market::Equivocation { order_digest, dealer, responses })),
            ToMember::Overdue(vec![
                vireo_market::messages::OverdueReport {
                    order_digest,
                    dealers,
                    is_awarded: true
                };
                5
            ]),
        ] {
            for liar in [5, 6].map(|index| get_decision_node(venue, index)) {
                fixture.simulation.send_message(liar, Envelope::new(get_gateway(CLIENT), &message));
            }
        }
        fixture.run_for(3_000);

        assert_eq!(count_requests(&fixture, DEALERS[1], &index.to_string()), 1, "order {index}");
    }
}

/// The best dealer's quotes last 2.5 s. Its awards take 700 ms to arrive, and its rival's responses 1.8 s.
#[test]
fn exclude_no_dealer_whose_awards_expire_because_its_rival_is_late() {
    let mut fixture = Fixture::new_funded(8);
    let limits = DealerLimits { quote_lifetime_ms: Some(2_500), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    let find_delay_ms = |sender: &PublicKey, envelope: &Envelope| match envelope.decode() {
        Ok(ToMember::Awards(_)) if envelope.peer == get_gateway(DEALERS[1]) => Some(700),
        _ if *sender != get_gateway(DEALERS[0]) => None,
        _ => matches!(envelope.decode(), Ok(ToVenue::Responses(_))).then_some(1_800),
    };
    let (sender, receiver) = mpsc::channel();
    let is_released = Rc::new(Cell::new(false));
    let is_passed = is_released.clone();
    fixture.simulation.set_message_filter(move |key, envelope| {
        let delay_ms = find_delay_ms(key, envelope).filter(|_| !is_passed.get());
        delay_ms.map(|delay_ms| sender.send((delay_ms, *key, envelope.clone()))).is_none()
    });
    let (order_ids, mut queue) = (["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"], Vec::new());

    for elapsed_ms in (0..80_000).step_by(10) {
        if let (0, Some(order_id)) = (elapsed_ms % 8_000, order_ids.get(elapsed_ms / 8_000)) {
            fixture.start_order(&create_order(order_id, MILLION / 10, Mode::Proven));
        }
        fixture.run_for(10);
        queue.extend(
            receiver.try_iter().map(|(delay_ms, key, envelope)| (elapsed_ms + delay_ms, key, envelope)),
        );
        is_released.set(true);
        for (_, key, envelope) in queue.extract_if(.., |(due_ms, ..)| *due_ms <= elapsed_ms) {
            fixture.simulation.send_message(key, envelope);
        }
        is_released.set(false);
    }

    order_ids.into_iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
}
