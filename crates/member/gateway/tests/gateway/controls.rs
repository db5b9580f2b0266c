//! Dealer limits, the kill switch, and the record of failed orders.

use vireo_gateway::api::*;
use vireo_protocol::{Mode, wire::Envelope};
use vireo_prover::testing::{BOND_ID, derive_test_key};

use crate::fixture::*;

/// The dealer that quotes the best price.
const BEST_DEALER: &str = DEALERS[1];

fn set_limits(fixture: &mut Fixture, limits: DealerLimits) -> Result<Reply, ApiError> {
    fixture.send_call(BEST_DEALER, Call::SetDealerLimits { member: parse_member(BEST_DEALER), limits })
}

fn set_bond_limits(fixture: &mut Fixture, bounds: InstrumentLimits) -> Result<Reply, ApiError> {
    let instruments = [(BOND_ID.parse().unwrap(), bounds)].into();
    set_limits(fixture, DealerLimits { instruments, ..Default::default() })
}

fn set_kill_switch(fixture: &mut Fixture, member: &'static str, is_on: bool) {
    fixture.send_call(member, Call::SetKillSwitch { member: parse_member(member), is_on }).unwrap();
}

fn restart_gateway(fixture: &mut Fixture, member: &'static str) {
    fixture.simulation.crash_node(get_gateway(member));
    fixture.simulation.restart_node(get_gateway(member));
    fixture.get_balances(member);
    // The fixture repeats its lost poll after this time.
    fixture.run_for(3_000);
}

#[track_caller]
fn check_winner(fixture: &mut Fixture, order_id: &str, quantity: u64, expected_dealer: &str) {
    fixture.submit_order(&create_order(order_id, quantity, Mode::Proven)).unwrap();
    fixture.wait_for_settlement(order_id, expected_dealer);
}

/// Submits `order`, and returns the id of the request that reaches [`BEST_DEALER`], which does not answer it.
fn wait_for_request(fixture: &mut Fixture, order: &NewOrder) -> vireo_crypto::Digest {
    fixture.prices.remove(BEST_DEALER);
    fixture.submit_order(order).unwrap();
    let find_request = |fixture: &Fixture| {
        fixture.events.iter().find_map(|event| match &event.kind {
            EventKind::Request(request)
                if request.reference == order.reference && event.member.as_str() == BEST_DEALER =>
            {
                Some(request.request_id)
            }
            _ => None,
        })
    };
    fixture.run_until(|fixture| find_request(fixture).is_some());
    find_request(fixture).unwrap()
}

fn send_quote(
    fixture: &mut Fixture,
    request_id: vireo_crypto::Digest,
    prices: &[&str],
    lifetime_ms: Option<u64>,
) -> Result<Reply, ApiError> {
    let prices = prices.iter().map(|price| fixture.get_bond().parse_price(price).unwrap()).collect();
    fixture.send_call(
        BEST_DEALER,
        Call::Quote { member: parse_member(BEST_DEALER), request_id, prices, lifetime_ms },
    )
}

#[test]
fn decline_a_quote_past_its_size_limit_also_when_lines_are_split() {
    let mut fixture = Fixture::new_funded(1);
    set_bond_limits(&mut fixture, InstrumentLimits { max_quantity: Some(MILLION), ..Default::default() })
        .unwrap();

    check_winner(&mut fixture, "at-limit", MILLION, BEST_DEALER);
    check_winner(&mut fixture, "past-limit", MILLION + 1, DEALERS[0]);
    let mut package = create_order("package", MILLION, Mode::Proven);
    package.lines.push(package.lines[0].clone());
    let request_id = wait_for_request(&mut fixture, &package);

    let expected = Ok(Reply::Quote(QuoteState::Declined(DeclineReason::SizeLimit)));
    assert_eq!(send_quote(&mut fixture, request_id, &["99", "99"], None), expected);
    assert_eq!(send_quote(&mut fixture, request_id, &["99", "99"], None), expected);
}

#[test]
fn decline_a_price_outside_its_band_after_a_restart() {
    let mut fixture = Fixture::new_funded(2);
    let [min_price, max_price] = ["99.5", "99.6"].map(|price| fixture.get_bond().parse_price(price).ok());
    set_bond_limits(&mut fixture, InstrumentLimits { max_quantity: None, min_price, max_price }).unwrap();
    restart_gateway(&mut fixture, BEST_DEALER);

    for (price, expected_dealer) in [("99.5", BEST_DEALER), ("9.95", DEALERS[0]), ("99.61", DEALERS[0])] {
        fixture.prices.insert(BEST_DEALER, price);
        check_winner(&mut fixture, price, MILLION, expected_dealer);
    }
}

#[test]
fn quote_only_listed_instruments_when_restricted() {
    let mut fixture = Fixture::new_funded(3);
    set_limits(&mut fixture, DealerLimits { is_restricted_to_instruments: true, ..Default::default() })
        .unwrap();

    check_winner(&mut fixture, "a", MILLION, DEALERS[0]);
}

#[test]
fn refuse_invalid_limits() {
    let mut fixture = Fixture::new(4);
    let inverted_band = InstrumentLimits { max_quantity: None, min_price: Some(2), max_price: Some(1) };

    for limits in [
        DealerLimits { quote_lifetime_ms: Some(1), ..Default::default() },
        DealerLimits { max_client_reserved_percent: 101, ..Default::default() },
        DealerLimits {
            instruments: [(BOND_ID.parse().unwrap(), inverted_band)].into(),
            ..Default::default()
        },
        DealerLimits {
            instruments: [("absent".parse().unwrap(), Default::default())].into(),
            ..Default::default()
        },
    ] {
        assert_eq!(set_limits(&mut fixture, limits).unwrap_err().code, ErrorCode::InvalidArgument);
    }
}

#[test]
fn keep_the_kill_switch_on_across_a_restart_until_it_is_turned_off() {
    let mut fixture = Fixture::new_funded(5);
    set_kill_switch(&mut fixture, BEST_DEALER, true);
    restart_gateway(&mut fixture, BEST_DEALER);

    check_winner(&mut fixture, "a", MILLION, DEALERS[0]);
    set_kill_switch(&mut fixture, BEST_DEALER, false);
    check_winner(&mut fixture, "b", MILLION, BEST_DEALER);
}

#[test]
fn decline_open_requests_and_refuse_new_orders_with_the_kill_switch() {
    let mut fixture = Fixture::new_funded(6);
    let order = create_order("a", MILLION, Mode::Proven);
    let request_id = wait_for_request(&mut fixture, &order);

    set_kill_switch(&mut fixture, BEST_DEALER, true);

    let declined = QuoteState::Declined(DeclineReason::KillSwitch);
    assert_eq!(send_quote(&mut fixture, request_id, &["99"], None), Ok(Reply::Quote(declined)));
    fixture.wait_for_settlement("a", DEALERS[0]);
    assert_eq!(fixture.list_quote_states(BEST_DEALER), [declined]);
    set_kill_switch(&mut fixture, CLIENT, true);
    assert!(fixture.submit_order(&order).unwrap().status.is_final());
    let error = fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap_err();
    assert_eq!(error.code, ErrorCode::Refused);
}

#[test]
fn refuse_a_repeated_quote_with_another_lifetime() {
    let mut fixture = Fixture::new_funded(7);
    let request_id = wait_for_request(&mut fixture, &create_order("a", MILLION, Mode::Proven));

    let errors = [Some(5_000), Some(5_000), Some(4_000), None].map(|lifetime_ms| {
        send_quote(&mut fixture, request_id, &["100"], lifetime_ms).err().map(|error| error.code)
    });

    assert_eq!(errors, [None, None, Some(ErrorCode::Conflict), Some(ErrorCode::Conflict)]);
}

#[test]
fn answer_a_repeated_quote_with_its_reported_loss() {
    let mut fixture = Fixture::new_funded(7);
    let request_id = wait_for_request(&mut fixture, &create_order("a", MILLION, Mode::Proven));
    send_quote(&mut fixture, request_id, &["100"], None).unwrap();
    fixture.run_until(|fixture| fixture.list_quote_states(BEST_DEALER).contains(&QuoteState::Lost));

    assert_eq!(send_quote(&mut fixture, request_id, &["100"], None), Ok(Reply::Quote(QuoteState::Lost)));
}

#[test]
fn sign_and_report_the_shorter_expiry_of_a_quote() {
    let mut fixture = Fixture::new_funded(7);
    let lifetime_ms = fixture.network.market.quote_timeout_ms + MIN_QUOTE_MARGIN_MS;
    let request_id = wait_for_request(&mut fixture, &create_order("a", MILLION, Mode::Proven));

    let error = send_quote(&mut fixture, request_id, &["100"], Some(lifetime_ms - 1)).unwrap_err();
    send_quote(&mut fixture, request_id, &["100"], Some(lifetime_ms)).unwrap();
    let quoted_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
    fixture.run_until(|fixture| fixture.list_quote_states(BEST_DEALER).contains(&QuoteState::Expired));

    assert_eq!(error.code, ErrorCode::InvalidArgument);
    let auction = &fixture.auctions[0].1;
    let quotes = auction.responses.iter().filter_map(|response| response.as_quote());
    let expiry_ms = quotes.map(|quote| quote.expiry_ms).min().unwrap();
    let reported_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
    assert!(expiry_ms.abs_diff(quoted_ms + lifetime_ms) < 500);
    assert!((expiry_ms..auction.order.get_authorization().expiry_ms).contains(&reported_ms));
    fixture.run_for(10_000);
    assert_eq!(fixture.list_quote_states(BEST_DEALER), [QuoteState::Lost, QuoteState::Expired]);
}

#[test]
fn reserve_nothing_for_a_request_whatever_the_cap() {
    for percent in [100, 26, 25, 0] {
        let mut fixture = Fixture::new(8);
        fixture.deposit_notes(CLIENT, "USD", &[MILLION; 4]);
        fixture.deposit_notes(BEST_DEALER, BOND_ID, &[2 * MILLION; 4]);
        set_limits(&mut fixture, DealerLimits { max_client_reserved_percent: percent, ..Default::default() })
            .unwrap();

        for order_id in ["a", "b"] {
            let mut order = create_order(order_id, MILLION, Mode::Proven);
            order.lines[0].limit_price = fixture.get_bond().parse_price("1").ok();
            fixture.submit_order(&order).unwrap();
        }
        fixture.run_for(100);

        assert_eq!(fixture.get_balance(BEST_DEALER, BOND_ID)[1], 0, "{percent}%");
        assert!(fixture.has_reply(&Reply::Quote(QuoteState::Sent)));
    }
}

#[test]
fn merge_the_notes_of_a_dealer_for_its_award() {
    let mut fixture = Fixture::new(8);
    fixture.deposit_notes(CLIENT, "USD", &[11 * MILLION]);
    (0..4).for_each(|_| fixture.deposit_notes(BEST_DEALER, BOND_ID, &[MILLION / 200; 500]));

    fixture.submit_order(&create_order("a", 10 * MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("a", BEST_DEALER);
}

#[test]
fn list_failed_orders_after_a_restart() {
    let mut fixture = Fixture::new(9);
    for order_id in ["a", "b"] {
        let mut order = create_order(order_id, MILLION, Mode::Proven);
        order.lines[0].side = vireo_protocol::Side::Sell;
        fixture.submit_order(&order).unwrap();
        fixture.wait_for_state(order_id, OrderStatus::is_final);
    }
    restart_gateway(&mut fixture, CLIENT);
    let mut list_failures = |after_tag| match fixture
        .send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag })
    {
        Ok(Reply::Failures(orders)) => orders,
        reply => panic!("unexpected reply {reply:?}"),
    };

    let orders = list_failures(None);

    assert_eq!(orders.iter().map(|order| order.order_id.as_str()).collect::<Vec<_>>(), ["a", "b"]);
    assert_eq!(list_failures(Some(orders[0].tag)), orders[1..]);
    assert_eq!(list_failures(Some(orders[1].tag)), []);
}

#[test]
fn refuse_an_order_that_waits_for_notes_once_the_limits_forbid_it() {
    let mut fixture = Fixture::new_funded(10);
    fixture.prices.clear();
    fixture.submit_order(&create_order("holder", 10 * MILLION, Mode::Proven)).unwrap();
    fixture.submit_order(&create_order("waiter", 9 * MILLION, Mode::Proven)).unwrap();
    fixture.run_for(200);
    let bounds = InstrumentLimits { max_quantity: Some(MILLION), ..Default::default() };
    let limits =
        DealerLimits { instruments: [(BOND_ID.parse().unwrap(), bounds)].into(), ..Default::default() };

    fixture.send_call(CLIENT, Call::SetDealerLimits { member: parse_member(CLIENT), limits }).unwrap();
    fixture.prices.extend(DEALERS.map(|dealer| (dealer, "99")));

    let expected = OrderState::Failed { failure: Failure::Refused, is_final: true };
    assert_eq!(fixture.wait_for_state("waiter", OrderStatus::is_final), expected);
}

#[test]
fn send_no_quote_after_the_reply_to_the_kill_switch() {
    for delay_ms in [0, 5, 30] {
        let mut fixture = Fixture::new_funded(11);
        let request_id = wait_for_request(&mut fixture, &create_order("a", MILLION, Mode::Proven));
        let (member, prices) =
            (parse_member(BEST_DEALER), vec![fixture.get_bond().parse_price("99").unwrap()]);
        fixture.simulation.conditions.sync_delay_ms = 100..=100;
        let call_id =
            fixture.start_call(BEST_DEALER, Call::Quote { member, request_id, prices, lifetime_ms: None });
        fixture.run_for(delay_ms);

        set_kill_switch(&mut fixture, BEST_DEALER, true);
        let messages = crate::dealer_funding::record_messages(&mut fixture);

        let is_sent = fixture.wait_for_reply(call_id) == Ok(Reply::Quote(QuoteState::Sent));
        fixture.wait_for_settlement("a", if is_sent { BEST_DEALER } else { DEALERS[0] });
        assert!(messages.borrow().responses.iter().all(|(_, response)| response.as_quote().is_none()));
    }
}

#[test]
fn let_no_copy_of_an_older_call_overwrite_a_newer_one() {
    let (mut fixture, member) = (Fixture::new(12), || parse_member(CLIENT));
    let create_calls = |is_newer: bool| {
        let limits = DealerLimits { is_restricted_to_instruments: is_newer, ..Default::default() };
        [
            Call::SetKillSwitch { member: member(), is_on: is_newer },
            Call::SetDealerLimits { member: member(), limits },
            Call::SetVenues { member: member(), venues: vec![is_newer.into()] },
        ]
    };
    let read_settings = |fixture: &mut Fixture| {
        [Call::GetControls { member: member() }, Call::GetVenues { member: member() }]
            .map(|call| fixture.send_call(CLIENT, call).unwrap())
    };

    for (older_call, newer_call) in create_calls(false).into_iter().zip(create_calls(true)) {
        let older_id = fixture.start_call(CLIENT, older_call.clone());
        fixture.wait_for_reply(older_id).unwrap();
        fixture.send_call(CLIENT, newer_call).unwrap();
        let expected = read_settings(&mut fixture);
        let copy = Envelope::new(get_gateway(CLIENT), &GatewayRequest(vec![(older_id, older_call)]));
        fixture.simulation.send_message(derive_test_key("api"), copy);
        fixture.run_for(200);

        assert_eq!(read_settings(&mut fixture), expected);
    }
}

#[test]
fn keep_limits_that_an_empty_disk_took_during_a_halt() {
    let (mut fixture, gateway) = (Fixture::new_funded(17), get_gateway(BEST_DEALER));
    let create_limits =
        |max_client_unfilled_requests| DealerLimits { max_client_unfilled_requests, ..Default::default() };
    set_limits(&mut fixture, create_limits(100)).unwrap();
    fixture.run_for(2_000);
    fixture.committee.set_halted(true);
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != gateway || envelope.channel == vireo_protocol::wire::Channel::GatewayResponse
    });
    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);
    set_limits(&mut fixture, create_limits(10)).unwrap();
    fixture.run_for(5_000);

    fixture.simulation.set_message_filter(|_, _| true);

    let reply = fixture.send_call(BEST_DEALER, Call::GetControls { member: parse_member(BEST_DEALER) });
    let Ok(Reply::Controls(controls)) = reply else { panic!("unexpected reply {reply:?}") };
    assert!(
        controls.limits == create_limits(10) || controls.is_kill_switch_on,
        "the dealer trades under old limits"
    );
    assert_eq!(controls.limits, create_limits(10), "the copy has replaced the later limits");
    assert!(!controls.is_kill_switch_on);
}
