//! No netted trade exceeds the credit that either party has granted, and no reservation costs an order its best quote.

use std::{cell::RefCell, rc::Rc};

use vireo_gateway::api::*;
use vireo_market::{
    MemberId, Order,
    messages::{Award, ToMember, ToVenue},
};
use vireo_protocol::{
    Event, Side,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::derive_test_key;

use crate::{
    changes::{change_market, create_roll},
    faults::write_member_checkpoint,
    fixture::*,
    netted_orders::*,
};

/// It quotes the lowest price.
const BEST_DEALER: &str = DEALERS[1];
const AMPLE: u64 = 1_000 * MILLION;

impl Fixture {
    fn get_credit(&mut self, member: &'static str) -> CreditControls {
        match self.send_call(member, Call::GetCredit { member: parse_member(member) }) {
            Ok(Reply::Credit(credit)) => credit,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    /// Restarts the member's gateway as a replica does, which knows that it has the whole log.
    pub fn take_over(&mut self, member: &str) {
        self.is_takeover.set(true);
        self.simulation.restart_node(get_gateway(member));
        self.is_takeover.set(false);
    }

    /// Makes the instruction nodes deaf, and returns the messages to deliver later.
    fn hold_certified_batches(&mut self) -> Rc<RefCell<Vec<(vireo_crypto::PublicKey, Envelope)>>> {
        let held = Rc::new(RefCell::new(Vec::new()));
        let messages = held.clone();
        self.simulation.set_message_filter(move |sender, envelope| {
            let is_held = envelope.channel == Channel::ToInstruction;
            messages.borrow_mut().extend(is_held.then(|| (*sender, envelope.clone())));
            !is_held
        });
        held
    }

    fn deliver_messages(&mut self, messages: Vec<(vireo_crypto::PublicKey, Envelope)>) {
        self.simulation.set_message_filter(|_, _| true);
        messages.into_iter().for_each(|(sender, envelope)| self.simulation.send_message(sender, envelope));
    }

    /// Starts `count` orders of one million, and returns their ids.
    fn start_burst(&mut self, prefix: &str, count: usize, path_count: u8) -> Vec<String> {
        let order_ids = Vec::from_iter((0..count).map(|index| format!("{prefix}-{index}")));
        for order_id in &order_ids {
            self.start_order(&NewOrder { path_count, ..create_netted_order(order_id, MILLION) });
        }
        order_ids
    }

    /// Returns how many of the orders each dealer has won, and the failures of the others.
    fn count_wins(&mut self, order_ids: &[String]) -> ([usize; 2], Vec<Failure>) {
        let (mut counts, mut failures) = ([0; 2], Vec::new());
        for order_id in order_ids {
            match self.wait_for_booking(order_id) {
                Ok(trade) => counts[usize::from(trade.counterparty == Some(parse_member(BEST_DEALER)))] += 1,
                Err(failure) => failures.push(failure),
            }
        }
        (counts, failures)
    }
}

#[test]
fn book_nothing_unless_both_parties_grant_credit_for_the_amount_and_the_tenor() {
    let mut fixture = Fixture::with_instruction_nodes(1);
    assert_eq!(fixture.book_order(&create_netted_order("a", MILLION)), Err(Failure::CreditLimit));

    fixture.set_credit(CLIENT, &DEALERS.map(|dealer| (dealer, create_limit(2 * MILLION))));
    assert_eq!(fixture.book_order(&create_netted_order("b", MILLION)), Err(Failure::NoTrade));

    // T+1 is three days away.
    fixture.set_credit(BEST_DEALER, &[(CLIENT, CreditLimit { max_tenor_days: 2, ..create_limit(AMPLE) })]);
    fixture.set_credit(DEALERS[0], &[(CLIENT, CreditLimit { max_tenor_days: 3, ..create_limit(MILLION) })]);
    assert_eq!(fixture.book_order(&create_netted_order("c", MILLION + 1)), Err(Failure::NoTrade));
    assert_eq!(fixture.book_order(&create_netted_order("d", 2 * MILLION + 1)), Err(Failure::CreditLimit));
    assert_eq!(fixture.list_requests(DEALERS[0]).len(), 0);
    assert_eq!(fixture.book_order(&create_netted_order("e", MILLION)).as_deref(), Ok(DEALERS[0]));
    assert_eq!(fixture.list_requests(BEST_DEALER).len(), 0);

    let credit = fixture.set_credit(CLIENT, &[]);
    assert_eq!(Vec::from_iter(credit.limits.into_values()), [create_limit(0); 2]);
    assert_eq!(fixture.book_order(&create_netted_order("f", 1)), Err(Failure::CreditLimit));
}

#[test]
fn refuse_invalid_credit_limits_and_holds() {
    let mut fixture = Fixture::with_credit(2, MILLION, MILLION);
    let (member, original) = (parse_member(CLIENT), fixture.get_credit(CLIENT));
    let set_limit = |name, limit| Call::SetCreditLimits {
        member: member.clone(),
        limits: [(parse_member(name), limit)].into(),
    };
    let nullifiers = (0..MAX_CREDIT_BYTES / 32)
        .map(|index| vireo_protocol::Nullifier(vireo_crypto::hash("test", &index).0));
    let holds = Holds { obligations: nullifiers.collect(), ..Holds::default() };
    for (call, expected_text) in [
        (set_limit("stranger", create_limit(1)), "counterparty stranger is not another member"),
        (set_limit(CLIENT, create_limit(1)), "counterparty client-0 is not another member"),
        (
            set_limit(BEST_DEALER, CreditLimit { max_tenor_days: 371, ..create_limit(1) }),
            "at most 370, got 371",
        ),
        (Call::SetHolds { member: member.clone(), holds }, "would exceed"),
    ] {
        let error = fixture.send_call(CLIENT, call).unwrap_err();
        assert!(error.code == ErrorCode::InvalidArgument && error.message.contains(expected_text), "{error}");
    }
    assert_eq!(fixture.get_credit(CLIENT), original);
}

#[test]
fn exceed_neither_limit_with_concurrent_orders_at_two_venues() {
    for (client_limit, dealer_limit, path_count, expected_failure) in [
        (4 * MILLION, AMPLE, 1, Failure::CreditLimit),
        (4 * MILLION, AMPLE, 2, Failure::CreditLimit),
        (AMPLE, 4 * MILLION, 1, Failure::NoTrade),
        (AMPLE, 4 * MILLION, 2, Failure::NoTrade),
    ] {
        let mut fixture = Fixture::with_credit(3, client_limit, dealer_limit);
        fixture
            .send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0, 1] })
            .unwrap();

        let order_ids = fixture.start_burst("order", 11, path_count);

        assert_eq!(
            fixture.count_wins(&order_ids),
            ([4, 4], vec![expected_failure; 3]),
            "path_count {path_count}"
        );
        fixture.run_for(10_000);
        let counts = [0, 1].map(|venue| {
            fixture.count_events(
                |event| matches!(event, Event::TradeBooked(effects) if effects.reference.venue == venue),
            )
        });
        assert!(counts[0] + counts[1] == 8 && (path_count == 2 || !counts.contains(&0)), "{counts:?}");
        assert_eq!(fixture.get_exposure(BEST_DEALER, CLIENT), [4 * MILLION, 0, 0]);
        assert_eq!(fixture.get_exposure(CLIENT, BEST_DEALER), [4 * MILLION, 0, 0]);
    }
}

/// The second dealer's credit fits one order, and each order names it, but only the best dealer trades.
#[test]
fn reserve_no_credit_for_a_losing_quote_and_drop_no_dealer_for_a_reservation() {
    let mut fixture = Fixture::with_credit(4, AMPLE, AMPLE);
    fixture
        .set_credit(CLIENT, &[(DEALERS[0], create_limit(2 * MILLION)), (BEST_DEALER, create_limit(AMPLE))]);
    fixture.set_credit(DEALERS[0], &[(CLIENT, create_limit(MILLION))]);

    let order_ids = fixture.start_burst("order", 10, 1);

    assert_eq!(fixture.count_wins(&order_ids), ([0, 10], Vec::new()));
    for order_id in &order_ids {
        let is_matched = |status: &&OrderStatus| matches!(&status.state, OrderState::Matched { quotes, .. } if quotes.len() == 2);
        assert!(fixture.list_order_statuses(order_id).iter().any(is_matched), "{order_id}");
    }
}

#[test]
fn keep_the_best_quote_and_the_credit_limit_in_a_burst_across_a_takeover() {
    for (member, client_limit, dealer_limit) in
        [(BEST_DEALER, AMPLE, 6 * MILLION), (CLIENT, 6 * MILLION, AMPLE)]
    {
        let mut fixture = Fixture::with_credit(5, client_limit, dealer_limit);
        let held = fixture.hold_certified_batches();
        let mut order_ids = fixture.start_burst("before", 4, 1);
        fixture.run_for(300);

        fixture.take_over(member);
        order_ids.extend(fixture.start_burst("after", 6, 1));
        fixture.run_for(700);
        let counterparty = if member == CLIENT { BEST_DEALER } else { CLIENT };
        fixture.resend_calls();
        fixture.run_for(300);
        assert_eq!(fixture.get_exposure(member, counterparty), [0, 0, 6 * MILLION], "{member}");
        fixture.deliver_messages(held.take());

        assert_eq!(fixture.count_wins(&order_ids), ([4, 6], Vec::new()), "{member}");
        fixture.run_for(10_000);
        assert_eq!(fixture.get_exposure(member, counterparty), [6 * MILLION, 0, 0]);
    }
}

#[test]
fn book_nothing_for_one_attempt_lifetime_after_a_lost_log() {
    for (member, client_limit, dealer_limit, has_takeover) in [
        (BEST_DEALER, AMPLE, 2 * MILLION, false),
        (BEST_DEALER, AMPLE, 2 * MILLION, true),
        (CLIENT, 2 * MILLION, AMPLE, false),
        (CLIENT, 2 * MILLION, AMPLE, true),
    ] {
        let mut fixture = Fixture::with_credit(6, client_limit, dealer_limit);
        let held = fixture.hold_certified_batches();
        fixture.start_burst("before", 2, 1);
        fixture.run_for(300);

        fixture.simulation.wipe_node(get_gateway(member));
        fixture.simulation.restart_node(get_gateway(member));
        if has_takeover {
            fixture.run_for(500);
            fixture.take_over(member);
        }
        let order_ids = fixture.start_burst("after", 2, 1);
        fixture.run_for(500);
        fixture.resend_calls();
        fixture.run_for(2_000);
        fixture.deliver_messages(held.take());

        assert_eq!(fixture.count_wins(&order_ids), ([2, 0], Vec::new()), "{member}");
        let counterparty = if member == CLIENT { BEST_DEALER } else { CLIENT };
        assert_eq!(fixture.get_exposure(member, counterparty), [2 * MILLION, 0, 0]);
        fixture.run_for(11_000);
        fixture.set_credit(member, &[(counterparty, create_limit(3 * MILLION))]);
        assert_eq!(fixture.book_order(&create_netted_order("later", MILLION)).as_deref(), Ok(BEST_DEALER));
    }
}

/// A venue can still certify the funded quote, so no timer frees its credit before the ledger would refuse it.
#[test]
fn hold_the_credit_of_an_uncertified_funding_until_it_expires() {
    let mut fixture = Fixture::with_credit(7, AMPLE, MILLION);
    fixture.prices.remove(BEST_DEALER);
    let order = fixture.start_attempt(&create_netted_order("a", MILLION));

    send_false_award(&mut fixture, &order, 6, DEALERS[0]);
    fixture
        .send_call(CLIENT, Call::CancelOrder { member: parse_member(CLIENT), order_id: "a".to_owned() })
        .unwrap();

    fixture.run_for(6_000);
    assert_eq!(fixture.get_exposure(DEALERS[0], CLIENT), [0, 0, MILLION]);
    fixture.run_for(2_000);
    assert_eq!(fixture.get_exposure(DEALERS[0], CLIENT), [0, 0, 0]);
    assert_eq!(fixture.count_bookings(), 0);
}

/// Each funding of a losing quote holds the whole limit for up to an attempt's lifetime.
#[test]
fn keep_the_best_quote_although_two_members_have_losing_quotes_funded() {
    let mut fixture = Fixture::with_credit(12, AMPLE, AMPLE);
    fixture.set_credit(BEST_DEALER, &[(CLIENT, create_limit(MILLION))]);

    assert_eq!(book_among_false_awards(&mut fixture, None), Ok(parse_member(BEST_DEALER)));
    let requests = fixture.list_requests(BEST_DEALER);
    assert_eq!(requests.iter().filter(|request| request.reference == "purchase").count(), 2);
}

#[test]
fn keep_the_best_short_lived_quote_although_two_members_have_losing_quotes_funded() {
    let mut fixture = Fixture::with_credit(12, AMPLE, AMPLE);
    fixture.set_credit(BEST_DEALER, &[(CLIENT, create_limit(MILLION))]);
    fixture.quote_lifetimes_ms.insert("purchase", 2_000);

    assert_eq!(
        book_among_false_awards(&mut fixture, None),
        Ok(parse_member(BEST_DEALER)),
        "the best quote has lost"
    );
}

#[test]
fn book_with_the_rival_of_a_dealer_that_ignores_netted_awards() {
    let mut fixture = Fixture::with_credit(12, AMPLE, AMPLE);
    fixture.modify_dealer(BEST_DEALER, |_| {}, |_| crate::modified_gateway::AwardAnswer::Ignore);

    fixture.start_order(&create_netted_order("a", MILLION));

    let winner = fixture.wait_for_booking("a").unwrap().counterparty.unwrap();
    assert_ne!(winner, parse_member(BEST_DEALER));
    assert_eq!(fixture.list_requests(BEST_DEALER).len(), 3);
}

/// The order's last attempt ends while another funding holds the credit, so it goes on without the best dealer.
#[test]
#[should_panic(expected = "a worse quote has won")]
fn keep_the_best_netted_quote_whose_credit_other_fundings_hold() {
    let mut fixture = Fixture::with_credit(12, AMPLE, AMPLE);
    fixture.set_credit(BEST_DEALER, &[(CLIENT, create_limit(MILLION))]);

    let winner = book_among_false_awards(&mut fixture, Some(6_000)).unwrap();

    assert_eq!(winner, parse_member(BEST_DEALER), "a worse quote has won");
}

/// Returns the winner of a purchase. Around it the client sells every 500 ms to the other dealer, and two members award
/// each of the best dealer's quotes for those sales.
fn book_among_false_awards(fixture: &mut Fixture, lifetime_ms: Option<u64>) -> Result<MemberId, Failure> {
    fixture.simulation.take_recorded_messages(Channel::ToVenue);
    for index in 0..40 {
        let mut sale = create_netted_order(&format!("sale-{index}"), MILLION);
        sale.lines[0].side = Side::Sell;
        fixture.start_order(&sale);
        if index == 1 {
            fixture.start_order(&NewOrder { lifetime_ms, ..create_netted_order("purchase", MILLION) });
        }
        for _ in 0..50 {
            fixture.run_for(10);
            for envelope in fixture.simulation.take_recorded_messages(Channel::ToVenue) {
                let Ok(ToVenue::Orders { orders, .. }) = envelope.decode() else { continue };
                for order in orders.iter().filter(|order| order.request.terms.reference != "purchase") {
                    fixture.run_for(60);
                    (5..7)
                        .for_each(|member_index| send_false_award(fixture, order, member_index, BEST_DEALER));
                }
            }
        }
    }
    fixture.wait_for_booking("purchase").map(|trade| trade.counterparty.unwrap())
}

fn send_false_award(fixture: &mut Fixture, order: &Order, member_index: usize, dealer: &str) {
    let order = order.get_authorization();
    let order_digest = order.compute_digest(fixture.network.configuration.get_network_id());
    let awards =
        ToMember::Awards(vec![Award { order_digest, dealer: derive_test_key(dealer), resent: None }]);
    let member = get_decision_node(order.venues[0], member_index);
    fixture.simulation.send_message(member, Envelope::new(get_gateway(dealer), &awards));
}

#[test]
fn restore_credit_limits_and_reservations_from_a_checkpoint() {
    let mut fixture = Fixture::with_credit(13, 2 * MILLION, AMPLE);
    let held = fixture.hold_certified_batches();
    fixture.start_burst("order", 1, 1);
    fixture.run_for(300);
    let expected = fixture.get_credit(CLIENT);
    write_member_checkpoint(&mut fixture, CLIENT);
    fixture.run_for(100);
    fixture.simulation.prune_log(get_gateway(CLIENT));

    fixture.take_over(CLIENT);

    assert_eq!(fixture.get_credit(CLIENT), expected);
    assert_eq!(fixture.get_exposure(CLIENT, BEST_DEALER), [0, 0, MILLION]);
    assert!(!held.borrow().is_empty());
}

#[test]
fn trade_two_dealers_opposite_orders_on_credit_for_one() {
    let mut fixture = Fixture::with_instruction_nodes(8);
    fixture.run_for(2_000);
    let pairs = [(DEALERS[0], DEALERS[1]), (DEALERS[1], DEALERS[0])];
    pairs
        .iter()
        .for_each(|&(member, other)| _ = fixture.set_credit(member, &[(other, create_limit(MILLION))]));

    for (member, other) in pairs {
        let order = NewOrder { dealers: vec![parse_member(other)], ..create_netted_order(member, MILLION) };
        fixture.start_call(member, Call::SubmitOrder { member: parse_member(member), order });
    }

    let start_ms = fixture.simulation.get_time_ms();
    fixture.run_until(|fixture| fixture.count_bookings() > 0);
    assert!(fixture.simulation.get_time_ms() < start_ms + 5_000);
    let results = DEALERS.map(|order_id| fixture.wait_for_booking(order_id));
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
}

#[test]
fn restore_credit_limits_and_holds_on_an_older_or_empty_disk() {
    let (mut fixture, gateway) = (Fixture::with_credit(9, 5 * MILLION, AMPLE), get_gateway(CLIENT));
    let old_disk = fixture.simulation.copy_disk(gateway);
    let holds = Holds { counterparties: [parse_member(BEST_DEALER)].into(), ..Holds::default() };
    fixture.send_call(CLIENT, Call::SetHolds { member: parse_member(CLIENT), holds }).unwrap();
    let expected = fixture.set_credit(CLIENT, &[(BEST_DEALER, create_limit(MILLION))]);
    assert_eq!(expected.holds.counterparties.len(), 1);

    fixture.simulation.restore_disk(gateway, old_disk);
    fixture.simulation.restart_node(gateway);
    assert_eq!(fixture.get_credit(CLIENT), expected);

    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);
    assert_eq!(fixture.get_credit(CLIENT), expected);
}

#[test]
fn keep_the_stricter_limit_of_two_disks_whose_changes_have_no_order() {
    let (mut fixture, gateway) = (Fixture::with_credit(10, 5 * MILLION, AMPLE), get_gateway(CLIENT));
    fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::Register);
    fixture
        .set_credit(CLIENT, &[(DEALERS[0], create_limit(MILLION)), (BEST_DEALER, create_limit(9 * MILLION))]);
    let unreplicated_disk = fixture.simulation.copy_disk(gateway);
    fixture.simulation.wipe_node(gateway);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.simulation.restart_node(gateway);
    fixture.set_credit(CLIENT, &DEALERS.map(|dealer| (dealer, create_limit(3 * MILLION))));

    fixture.simulation.restore_disk(gateway, unreplicated_disk);
    fixture.simulation.restart_node(gateway);

    let limits = fixture.get_credit(CLIENT).limits;
    assert_eq!(Vec::from_iter(limits.into_values()), [create_limit(MILLION), create_limit(3 * MILLION)]);
}

#[test]
fn book_nothing_with_a_counterparty_past_its_overdue_limit() {
    let mut fixture = Fixture::with_credit(11, AMPLE, AMPLE);
    let limit = CreditLimit { max_overdue_value: Some(MILLION), ..create_limit(AMPLE) };
    fixture.set_credit(CLIENT, &DEALERS.map(|dealer| (dealer, limit)));
    assert_eq!(fixture.book_order(&create_netted_order("a", MILLION + 1)).as_deref(), Ok(BEST_DEALER));

    // Neither party holds anything, so the obligation cannot settle.
    for (date, expected_overdue, expected_dealer) in
        [(MONDAY, 0, BEST_DEALER), ("2027-02-02", MILLION + 1, DEALERS[0])]
    {
        let roll = create_roll(&fixture, date);
        change_market(&mut fixture, roll);
        assert_eq!(fixture.get_exposure(CLIENT, BEST_DEALER)[1], expected_overdue);
        assert_eq!(fixture.book_order(&create_netted_order(date, 1_000)).as_deref(), Ok(expected_dealer));
    }
}

#[test]
fn change_credit_and_holds_after_a_takeover_without_the_settlement_nodes() {
    let (mut fixture, gateway) = (Fixture::with_credit(12, AMPLE, AMPLE), get_gateway(CLIENT));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != gateway || envelope.channel == Channel::GatewayResponse
    });
    fixture.take_over(CLIENT);

    let holds = Holds { counterparties: [parse_member(BEST_DEALER)].into(), ..Holds::default() };
    fixture.send_call(CLIENT, Call::SetHolds { member: parse_member(CLIENT), holds: holds.clone() }).unwrap();
    let credit = fixture.set_credit(CLIENT, &[]);
    assert!(credit.holds == holds && credit.limits.values().all(|limit| limit.max_open_value == 0));

    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(5_000);
    assert_eq!(fixture.get_credit(CLIENT), credit);
}
