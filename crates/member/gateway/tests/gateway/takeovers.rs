//! What a member's program sees when another replica of its gateway takes over.

use vireo_gateway::api::*;
use vireo_market::MarketChange;
use vireo_protocol::{Mode, wire::Channel};

use crate::{
    changes::{create_fx_fixture, create_fx_order, start_update},
    fixture::*,
    late_quotes::{hold_messages, release_messages},
};

/// Returns the time from the first report of an order's failure until that failure is final.
fn measure_finality_delay_ms(has_takeover: bool) -> u64 {
    let mut fixture = Fixture::new_funded(1);
    // Both prices are outside the order's collar.
    fixture.prices = DEALERS.map(|dealer| (dealer, "130")).into();
    fixture.run_for(20_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    let state = fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Failed { .. }));
    assert_eq!(state, OrderState::Failed { failure: Failure::NoTrade, is_final: false });
    let failed_ms = fixture.simulation.get_time_ms();
    fixture.run_for(5_000);

    if has_takeover {
        fixture.take_over(CLIENT);
        fixture.resend_calls();
    }

    assert_eq!(fixture.wait_for_failure("a"), Failure::NoTrade);
    fixture.simulation.get_time_ms() - failed_ms
}

#[test]
fn report_a_final_failure_on_time_after_a_takeover() {
    // The documented bound: the quote timeout plus 9 s, and 1 s until the failure's copy is written.
    const MAX_DELAY_MS: u64 = 11_000;
    let [normal_delay_ms, delay_ms] = [false, true].map(measure_finality_delay_ms);
    assert!(normal_delay_ms <= MAX_DELAY_MS, "normal_delay_ms is {normal_delay_ms}");

    assert!(
        delay_ms <= MAX_DELAY_MS,
        "the takeover has delayed the final failure: delay_ms is {delay_ms}, normal_delay_ms is {normal_delay_ms}"
    );
}

/// Returns the states of a funded quote whose trade reaches the ledger during a takeover at its dealer, or after it.
fn list_winning_quote_states(is_trade_during_takeover: bool) -> Vec<QuoteState> {
    let (mut fixture, dealer) = (Fixture::new_funded(2), DEALERS[1]);
    fixture.is_instructing = false;
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_until(|fixture| !fixture.withheld_batches.is_empty());
    let submit_trade = |fixture: &mut Fixture| {
        let (_, draft) = fixture.withheld_batches.remove(0);
        fixture.submit_batch(draft);
    };

    fixture.simulation.crash_node(get_gateway(dealer));
    if is_trade_during_takeover {
        submit_trade(&mut fixture);
    }
    fixture.run_for(500);
    fixture.take_over(dealer);
    fixture.resend_calls();
    fixture.run_for(1_000);
    if !is_trade_during_takeover {
        submit_trade(&mut fixture);
    }

    fixture.wait_for_settlement("a", dealer);
    fixture.run_for(10_000);
    let cash = fixture.compute_cash(MILLION, "99.5");
    assert_eq!(fixture.get_balance(dealer, "USD"), [cash, 0, 0, 0]);
    fixture.list_quote_states(dealer)
}

#[test]
fn report_a_quote_as_matched_if_it_trades_during_a_takeover() {
    assert_eq!(list_winning_quote_states(false), [QuoteState::Matched]);

    let states = list_winning_quote_states(true);

    assert!(!states.is_empty(), "the winning quote has no event");
    assert_eq!(states, [QuoteState::Matched]);
}

#[test]
fn repeat_the_wait_for_final_failures_if_a_restart_precedes_the_takeover() {
    let mut fixture = Fixture::new_funded(1);
    fixture.prices = DEALERS.map(|dealer| (dealer, "130")).into();
    fixture.run_for(20_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Failed { .. }));
    let restart_ms = fixture.simulation.get_time_ms();
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.get_balances(CLIENT);

    fixture.take_over(CLIENT);

    assert_eq!(fixture.wait_for_failure("a"), Failure::NoTrade);
    let delay_ms = fixture.simulation.get_time_ms() - restart_ms;
    assert!(delay_ms > get_max_lease_duration_ms(&fixture.network.market), "delay_ms is {delay_ms}");
}

fn count_requests(fixture: &Fixture) -> usize {
    fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_))).count()
}

/// Runs `replace_gateway` while a rival's quote is delayed. In a second auction, the best dealer would not answer.
fn check_extended_auction(replace_gateway: fn(&mut Fixture)) {
    for later_price in ["99.75", "130"] {
        let (mut fixture, late_gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[0]));
        let messages = hold_messages(&mut fixture, move |sender, envelope| {
            *sender == late_gateway && envelope.channel == Channel::ToVenue
        });
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.run_for(300);
        fixture.prices = [(DEALERS[0], later_price)].into();

        replace_gateway(&mut fixture);
        fixture.resend_calls();
        fixture.run_for(2_500);
        assert_eq!(count_requests(&fixture), DEALERS.len(), "the dealers are asked again");
        release_messages(&mut fixture, &messages);

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn trade_on_the_best_quote_of_an_auction_that_is_extended_across_a_takeover() {
    check_extended_auction(|fixture| fixture.take_over(CLIENT));
}

#[test]
fn trade_on_the_best_quote_of_an_auction_that_is_extended_across_a_restart() {
    check_extended_auction(|fixture| fixture.simulation.restart_node(get_gateway(CLIENT)));
}

#[test]
fn keep_the_auction_of_a_currency_order_across_a_market_update_and_a_takeover() {
    let (mut fixture, late_gateway) = (create_fx_fixture(1), get_gateway(DEALERS[0]));
    let messages = hold_messages(&mut fixture, move |sender, envelope| {
        *sender == late_gateway && envelope.channel == Channel::ToVenue
    });
    fixture.submit_order(&create_fx_order("a")).unwrap();
    fixture.run_for(300);
    let holiday = MarketChange::AddCurrencyHoliday("EUR".parse().unwrap(), "2030-01-02".parse().unwrap());
    start_update(&mut fixture, holiday);
    fixture.run_for(1_000);

    fixture.take_over(CLIENT);
    fixture.resend_calls();
    fixture.run_for(1_500);

    assert_eq!(count_requests(&fixture), DEALERS.len(), "the dealers are asked again");
    release_messages(&mut fixture, &messages);
    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn report_no_failure_before_the_commit_of_its_order() {
    let mut fixture = Fixture::new(1);
    fixture.run_for(5_000);
    fixture.simulation.conditions.sync_delay_ms = 300..=300;
    let commit_ms = fixture.simulation.get_time_ms() + 300;

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));

    let state = fixture.wait_for_state("a", |_| true);
    assert_eq!(state, OrderState::Failed { failure: Failure::Unfunded, is_final: false });
    assert!(fixture.simulation.get_time_ms() >= commit_ms, "the failure precedes the order's commit");
}

/// Sends `call` while order `a` is in its auction and order `b` waits for the notes of `a`. Returns `is_cancelling` of
/// each provisional event of `order_id`, after checking that none precedes the commit.
fn list_cancellation_events(order_id: &str, call: Call) -> Vec<bool> {
    const SYNC_DELAY_MS: u64 = 1_000;
    let mut fixture = Fixture::with_quote_timeout(1, 5_000).fund_members();
    fixture.prices.clear();
    for order_id in ["a", "b"] {
        fixture.submit_order(&create_order(order_id, 6 * MILLION, Mode::Proven)).unwrap();
        fixture.run_for(100);
    }
    // The sync for this call delays the gateway's next one, and the venue confirms the cancellation meanwhile.
    fixture.simulation.conditions.sync_delay_ms = SYNC_DELAY_MS..=SYNC_DELAY_MS;
    fixture.start_call(CLIENT, Call::ListOpenOrders { member: parse_member(CLIENT), after_nullifier: None });
    fixture.run_for(20);
    fixture.simulation.conditions.sync_delay_ms = 1..=1;

    fixture.start_call(CLIENT, call);

    fixture.run_for(SYNC_DELAY_MS / 2);
    assert_eq!(fixture.list_order_statuses(order_id), [] as [&OrderStatus; 0], "no failure is committed");
    assert_eq!(fixture.wait_for_failure(order_id), Failure::Cancelled);
    let statuses = fixture.list_order_statuses(order_id).into_iter();
    statuses.filter(|status| !status.is_final()).map(|status| status.is_cancelling).collect()
}

#[test]
fn report_a_cancellation_once_and_only_after_its_commit() {
    let member = parse_member(CLIENT);
    for order_id in ["b", "a"] {
        let cancellation = Call::CancelOrder { member: member.clone(), order_id: order_id.to_owned() };
        for call in [cancellation, Call::SetKillSwitch { member: member.clone(), is_on: true }] {
            assert_eq!(list_cancellation_events(order_id, call), [false], "order_id {order_id}");
        }
    }
}

#[test]
fn waive_a_stopped_dealer_in_the_attempt_of_the_previous_replica() {
    let mut fixture = Fixture::new_funded(1);
    fixture.simulation.crash_node(get_gateway(DEALERS[0]));
    fixture.run_for(20_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(300);
    fixture.prices.clear();

    fixture.take_over(CLIENT);
    fixture.resend_calls();

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(count_requests(&fixture), 1);
}

#[test]
fn report_the_result_of_an_auction_that_has_ended_during_a_takeover() {
    let mut fixture = Fixture::new_funded(1);
    fixture.prices = DEALERS.map(|dealer| (dealer, "130")).into();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(100);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(1_000);
    let takeover_ms = fixture.simulation.get_time_ms();

    fixture.take_over(CLIENT);
    fixture.resend_calls();

    let state = fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Failed { .. }));
    assert_eq!(state, OrderState::Failed { failure: Failure::NoTrade, is_final: false });
    let delay_ms = fixture.simulation.get_time_ms() - takeover_ms;
    assert!(delay_ms < 2_000 && count_requests(&fixture) == DEALERS.len(), "delay_ms is {delay_ms}");
}

/// Returns the network, and the time from a takeover to the trade of an attempt that no venue had received.
fn trade_logged_attempt(outage_ms: u64) -> (Fixture, u64) {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    hold_messages(&mut fixture, move |sender, envelope| {
        *sender == gateway && envelope.channel == Channel::ToVenue
    });
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(50);
    fixture.simulation.crash_node(gateway);
    fixture.run_for(outage_ms);
    fixture.simulation.set_message_filter(|_, _| true);
    let takeover_ms = fixture.simulation.get_time_ms();

    fixture.take_over(CLIENT);
    fixture.resend_calls();

    fixture.wait_for_settlement("a", DEALERS[1]);
    let delay_ms = fixture.simulation.get_time_ms() - takeover_ms;
    (fixture, delay_ms)
}

#[test]
fn send_an_attempt_that_the_previous_replica_has_only_logged() {
    for outage_ms in (0..6_500).step_by(750) {
        let (fixture, delay_ms) = trade_logged_attempt(outage_ms);
        assert!(delay_ms < 1_500, "delay_ms is {delay_ms} after outage_ms {outage_ms}");
        assert_eq!(count_requests(&fixture), DEALERS.len(), "outage_ms {outage_ms}");
    }
}

#[test]
fn book_a_netted_order_in_the_attempt_of_the_previous_replica() {
    let mut fixture = Fixture::with_credit(1, MILLION, MILLION);
    fixture.simulation.crash_node(get_gateway(DEALERS[0]));
    fixture.run_for(20_000);
    fixture.submit_order(&crate::netted_orders::create_netted_order("a", MILLION)).unwrap();
    fixture.run_for(300);
    fixture.prices.clear();

    fixture.take_over(CLIENT);
    fixture.resend_calls();

    assert_eq!(fixture.wait_for_booking("a").unwrap().counterparty, Some(parse_member(DEALERS[1])));
    assert_eq!(count_requests(&fixture), 1);
}

/// Accepts a price of 60 s after a takeover at the gateway of `member`, while the dealer's program gives no other.
fn is_price_traded_after_takeover(member: &'static str) -> bool {
    let (mut fixture, order) = (Fixture::new_funded(1), create_order("a", MILLION, Mode::Proven));
    fixture.quote_lifetimes_ms.insert("a", 60_000);
    let reply = fixture.send_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });
    let Ok(Reply::Prices(report)) = reply else { panic!("unexpected reply {reply:?}") };
    let (dealer, PriceAnswer::Quoted { quote_id, .. }) = report.answers[1].clone() else {
        panic!("{report:?} lacks a price")
    };
    fixture.prices.clear();

    fixture.take_over(member);
    fixture.resend_calls();
    fixture.run_for(1_000);

    let call = Call::AcceptPrice { member: parse_member(CLIENT), order_id: "a".to_owned(), dealer, quote_id };
    let is_accepted = fixture.send_call(CLIENT, call).is_ok();
    fixture.run_for(10_000);
    is_accepted && fixture.count_trades() == 1
}

#[test]
fn trade_a_price_after_a_takeover_at_a_rival() {
    assert!(is_price_traded_after_takeover(DEALERS[0]));
}

#[test]
fn trade_a_price_after_a_takeover_at_its_dealer() {
    assert!(is_price_traded_after_takeover(DEALERS[1]), "the takeover has discarded the price");
}

#[test]
fn trade_a_price_after_a_takeover_at_its_client() {
    assert!(is_price_traded_after_takeover(CLIENT), "the takeover has discarded the price");
}

#[test]
fn commit_once_a_second_while_idle() {
    let mut fixture = Fixture::new_funded(1);
    fixture.run_for(5_000);
    let count_entries = |fixture: &Fixture| fixture.simulation.list_synced_entries(get_gateway(CLIENT)).len();
    let previous_count = count_entries(&fixture);

    fixture.run_for(20_000);

    assert_eq!(count_entries(&fixture) - previous_count, 20);
}

/// The restored disk holds the attempt, and not the cancellation that has closed its auction.
#[test]
fn report_no_quote_timeout_for_a_continued_attempt_that_an_earlier_process_has_withdrawn() {
    let (mut fixture, gateway) = (Fixture::with_quote_timeout(1, 5_000).fund_members(), get_gateway(CLIENT));
    let price = fixture.prices.remove(DEALERS[0]).unwrap();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(300);
    let disk = fixture.simulation.copy_disk(gateway);
    fixture.cancel_order("a").unwrap();
    fixture.run_for(300);
    fixture.prices.insert(DEALERS[0], price);

    fixture.simulation.restore_disk(gateway, disk);
    fixture.simulation.restart_node(gateway);
    fixture.resend_calls();

    fixture.wait_for_settlement("a", DEALERS[1]);
}
