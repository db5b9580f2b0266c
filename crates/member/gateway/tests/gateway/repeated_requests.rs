//! No quote contradicts a final state that its dealer was told, although a venue repeats its request after a restart.

use std::{cell::RefCell, rc::Rc};

use vireo_crypto::Digest;
use vireo_gateway::api::*;
use vireo_market::{Order, RequestTerms, messages::ToMember};
use vireo_protocol::{Mode, wire::Channel};
use vireo_prover::testing::derive_test_keys;

use crate::{dealer_funding::send_request, fixture::*, modified_gateway::FAULTY_CLIENT};

const DEALER: &str = DEALERS[1];
/// That of a correct gateway.
const ATTEMPT_LIFETIME_MS: u64 = 7_000;

/// Sends the request of `order` from one decision node, and returns the state of an answer after `delay_ms`.
fn ask_dealer(
    fixture: &mut Fixture,
    order: &Order,
    delay_ms: u64,
    prices: &[&str],
) -> Result<QuoteState, ErrorCode> {
    send_request(fixture, order, get_decision_node(0, 0));
    fixture.run_for(delay_ms);
    fixture.answer_latest_request(DEALER, prices).map(|reply| match reply {
        Reply::Quote(state) => state,
        reply => panic!("unexpected reply {reply:?}"),
    })
}

fn sign_order(fixture: &mut Fixture) -> Order {
    sign_order_after_header(fixture, 0)
}

/// A client's estimate of ledger time exceeds that of the latest header by `header_age_ms`.
fn sign_order_after_header(fixture: &mut Fixture, header_age_ms: u64) -> Order {
    let (_, funding) = fixture.create_unsubmitted_split(2 * MILLION);
    let mut order = fixture.sign_order(MILLION, "110", &DEALERS, &funding);
    let signed = &mut order.request.authorization;
    let ledger_time_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
    signed.body.expiry_ms = ledger_time_ms + header_age_ms + ATTEMPT_LIFETIME_MS;
    let digest = signed.body.compute_digest(fixture.network.configuration.get_network_id());
    signed.signature = derive_test_keys(FAULTY_CLIENT).signing_key.sign(&digest);
    order
}

fn create_signed_order() -> (Fixture, Order) {
    let mut fixture = Fixture::new_funded(1);
    fixture.prices.clear();
    let order = sign_order(&mut fixture);
    (fixture, order)
}

fn restart_gateway(fixture: &mut Fixture, has_lost_disk: bool) {
    if has_lost_disk {
        fixture.simulation.wipe_node(get_gateway(DEALER));
    }
    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.run_for(1_000);
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.start_call(DEALER, Call::PollEvents(poll));
}

fn stop_dealer(fixture: &mut Fixture) {
    fixture.send_call(DEALER, Call::SetKillSwitch { member: parse_member(DEALER), is_on: true }).unwrap();
}

#[test]
fn report_no_signed_quote_as_declined() {
    for (has_lost_disk, expected_error, expected_states) in
        [(false, ErrorCode::Conflict, &[QuoteState::Expired][..]), (true, ErrorCode::NotFound, &[])]
    {
        let (mut fixture, order) = create_signed_order();
        assert_eq!(ask_dealer(&mut fixture, &order, 100, &["99.5"]), Ok(QuoteState::Sent));
        fixture.run_for(100);
        stop_dealer(&mut fixture);
        restart_gateway(&mut fixture, has_lost_disk);

        assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Err(expected_error));

        fixture.run_for(10_000);
        // The restart has added a second reader.
        let mut states = fixture.list_quote_states(DEALER);
        states.dedup();
        assert_eq!(states, expected_states);
    }
}

#[test]
fn decline_an_order_at_once_if_it_was_signed_after_the_restart() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &["99.5"]), Ok(QuoteState::Sent));
    restart_gateway(&mut fixture, false);

    let order = sign_order(&mut fixture);

    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));
}

fn list_request_ids(fixture: &Fixture) -> Vec<Digest> {
    let find_id = |event: &MemberEvent| match &event.kind {
        EventKind::Request(request) => Some(request.request_id),
        _ => None,
    };
    fixture.events.iter().filter_map(find_id).collect()
}

/// Repeats the request of `order`, and then gives `prices` for the id under which the dealer first saw it.
fn answer_first_request(fixture: &mut Fixture, order: &Order, prices: &[&str]) -> Result<Reply, ErrorCode> {
    send_request(fixture, order, get_decision_node(0, 0));
    fixture.run_for(100);
    let (member, request_id) = (parse_member(DEALER), list_request_ids(fixture)[0]);
    let prices = Vec::from_iter(prices.iter().map(|price| fixture.get_bond().parse_price(price).unwrap()));
    let call = match prices.is_empty() {
        true => Call::Decline { member, request_id },
        false => Call::Quote { member, request_id, prices, lifetime_ms: None },
    };
    fixture.send_call(DEALER, call).map_err(|error| error.code)
}

/// Without its log a gateway may show the request again, but only under a new id.
fn check_request_stays_ended(fixture: &mut Fixture, order: &Order, has_lost_disk: bool) {
    restart_gateway(fixture, has_lost_disk);
    fixture.change_quotes(DEALER, |_| panic!("an ended request is quoted"));

    let result = answer_first_request(fixture, order, &["99.5"]);
    fixture.run_for(100);

    let request_ids = list_request_ids(fixture);
    assert!(!request_ids[1..].contains(&request_ids[0]), "an ended request is shown again");
    match result {
        Err(ErrorCode::NotFound) => {}
        Err(ErrorCode::Conflict) | Ok(Reply::Quote(QuoteState::Late | QuoteState::Declined(_))) => {
            assert_eq!(request_ids.len(), 1, "a logged request is shown again")
        }
        result => panic!("an ended request takes a quote: {result:?}"),
    }
}

#[test]
fn sign_no_quote_for_a_late_request_after_a_restart() {
    for delay_ms in [1_030, 1_300] {
        let (mut fixture, order) = create_signed_order();
        assert_eq!(ask_dealer(&mut fixture, &order, delay_ms, &["99.5"]), Ok(QuoteState::Late));

        check_request_stays_ended(&mut fixture, &order, false);
    }
}

#[test]
fn sign_no_quote_for_a_declined_request_after_a_restart() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));
    fixture.run_for(100);

    check_request_stays_ended(&mut fixture, &order, false);
}

#[test]
fn sign_no_quote_for_a_late_request_after_a_disk_loss() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 1_300, &["99.5"]), Ok(QuoteState::Late));

    check_request_stays_ended(&mut fixture, &order, true);
}

#[test]
#[should_panic(expected = "a declined request is quoted under another id")]
fn sign_no_quote_for_a_declined_request_under_any_id_after_a_disk_loss() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));
    restart_gateway(&mut fixture, true);

    let result = ask_dealer(&mut fixture, &order, 100, &["99.5"]);

    assert_ne!(result, Ok(QuoteState::Sent), "a declined request is quoted under another id");
}

#[test]
fn sign_no_quote_for_a_declined_request_after_a_crash_that_directly_follows_the_reply() {
    let (mut fixture, order) = create_signed_order();
    fixture.simulation.conditions.sync_delay_ms = 200..=200;
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));

    let synced_count = fixture.simulation.list_synced_entries(get_gateway(DEALER)).len();
    fixture.simulation.roll_back_node(get_gateway(DEALER), synced_count);

    check_request_stays_ended(&mut fixture, &order, false);
}

#[test]
fn sign_no_quote_for_a_declined_request_after_a_crash_that_directly_follows_the_event() {
    let (mut fixture, order) = create_signed_order();
    fixture.simulation.conditions.sync_delay_ms = 200..=200;
    send_request(&mut fixture, &order, get_decision_node(0, 0));
    fixture.run_for(100);
    fixture.start_call(DEALER, Call::SetKillSwitch { member: parse_member(DEALER), is_on: true });
    fixture.run_until(|fixture| !fixture.list_quote_states(DEALER).is_empty());
    assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Declined(DeclineReason::KillSwitch)]);

    let synced_count = fixture.simulation.list_synced_entries(get_gateway(DEALER)).len();
    fixture.simulation.roll_back_node(get_gateway(DEALER), synced_count);

    check_request_stays_ended(&mut fixture, &order, false);
}

#[test]
fn sign_no_quote_for_a_declined_request_after_a_disk_loss_and_another_restart() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));

    restart_gateway(&mut fixture, true);

    check_request_stays_ended(&mut fixture, &order, false);
}

#[test]
fn sign_no_quote_for_a_request_that_was_declined_while_a_standby_waited() {
    let (mut fixture, gateway) = (create_signed_order().0, get_gateway(DEALER));
    let primary = fixture.simulation.detach_process(gateway);
    fixture.simulation.restart_node(gateway);
    let standby = fixture.simulation.detach_process(gateway);
    fixture.simulation.attach_process(gateway, primary);
    fixture.run_for(5_000);
    let order = sign_order(&mut fixture);
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));

    fixture.simulation.attach_process(gateway, standby);
    fixture.run_for(1_000);

    assert_eq!(answer_first_request(&mut fixture, &order, &["99.5"]), Err(ErrorCode::NotFound));
}

/// Returns an order that is signed `header_age_ms` after the last block.
fn create_order_between_blocks(header_age_ms: u64) -> (Fixture, Order) {
    let mut fixture = create_signed_order().0;
    fixture.run_for(3_000);
    fixture.committee.set_halted(true);
    fixture.run_for(header_age_ms);
    let order = sign_order_after_header(&mut fixture, header_age_ms);
    (fixture, order)
}

#[test]
fn sign_no_quote_for_a_declined_request_on_an_empty_disk_that_starts_from_an_old_header() {
    for header_age_ms in [400, 2_500] {
        let (mut fixture, order) = create_order_between_blocks(header_age_ms);
        let state = ask_dealer(&mut fixture, &order, 100, &[]);
        assert_eq!(state, Ok(QuoteState::Declined(DeclineReason::Dealer)));

        check_request_stays_ended(&mut fixture, &order, true);
    }
}

fn check_decline_in_halt_without_quorum(does_halt_end: bool) {
    let mut fixture = create_signed_order().0;
    fixture.run_for(3_000);
    fixture.committee.set_halted(true);
    fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::Register);
    fixture.run_for(2_500);
    let order = sign_order_after_header(&mut fixture, 2_500);
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));
    fixture.simulation.crash_node(get_gateway(DEALER));
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.committee.set_halted(!does_halt_end);

    check_request_stays_ended(&mut fixture, &order, true);
}

#[test]
fn sign_no_quote_on_an_empty_disk_for_a_request_that_was_declined_in_a_halt_without_a_quorum() {
    check_decline_in_halt_without_quorum(false);
}

#[test]
fn sign_no_quote_on_an_empty_disk_for_a_request_that_was_declined_in_a_halt_that_has_ended() {
    check_decline_in_halt_without_quorum(true);
}

#[test]
fn report_no_unlogged_quote_as_declined_after_a_start_from_an_old_header() {
    let (mut fixture, order) = create_order_between_blocks(400);
    let synced_count = fixture.simulation.list_synced_entries(get_gateway(DEALER)).len();
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &["99.5"]), Ok(QuoteState::Sent));

    fixture.simulation.roll_back_node(get_gateway(DEALER), synced_count);
    restart_gateway(&mut fixture, false);

    assert_eq!(answer_first_request(&mut fixture, &order, &[]), Err(ErrorCode::NotFound));
}

/// The gateway runs for `duration_ms` after the decline, and then returns with its disk from before the request.
fn check_decline_on_older_disk(duration_ms: u64) {
    let (mut fixture, order) = create_signed_order();
    let old_disk = fixture.simulation.copy_disk(get_gateway(DEALER));
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));
    fixture.run_for(duration_ms);

    fixture.simulation.restore_disk(get_gateway(DEALER), old_disk);

    check_request_stays_ended(&mut fixture, &order, false);
}

#[test]
fn sign_no_quote_for_a_declined_request_on_an_older_disk() {
    check_decline_on_older_disk(2_000);
}

#[test]
fn sign_no_quote_for_a_declined_request_on_a_copy_of_the_disk_from_just_before_the_crash() {
    check_decline_on_older_disk(0);
}

#[test]
fn show_an_open_request_with_a_short_lifetime_after_an_ordinary_restart() {
    let mut fixture = Fixture::new_funded(2);
    fixture.simulation.crash_node(get_gateway(DEALER));
    let order = NewOrder { lifetime_ms: Some(4_000), ..create_order("a", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    fixture.run_for(200);

    fixture.simulation.restart_node(get_gateway(DEALER));
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.start_call(DEALER, Call::PollEvents(poll));

    fixture.wait_for_settlement("a", DEALER);
}

#[test]
#[should_panic(expected = "the pause extends the quote timeout")]
fn refuse_a_quote_that_is_sent_after_the_timeout_to_a_paused_gateway() {
    let mut fixture = Fixture::new_funded(2);
    fixture.prices.remove(DEALER);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(500);
    fixture.simulation.pause_node(get_gateway(DEALER));
    fixture.run_for(2_000);
    fixture.simulation.resume_node(get_gateway(DEALER));

    let reply = fixture.answer_latest_request(DEALER, &["99.5"]);

    assert_eq!(reply, Ok(Reply::Quote(QuoteState::Late)), "the pause extends the quote timeout");
}

#[test]
fn sign_no_quote_for_a_declined_short_attempt_on_an_empty_disk_that_starts_from_an_old_header() {
    let (mut fixture, mut order) = create_order_between_blocks(2_500);
    let request = &mut order.request;
    request.terms.expiry_reduction_ms = 4_000;
    let signed = &mut request.authorization;
    (signed.body.expiry_ms, signed.body.terms_digest) =
        (signed.body.expiry_ms - 4_000, request.terms.compute_digest());
    let digest = signed.body.compute_digest(fixture.network.configuration.get_network_id());
    signed.signature = derive_test_keys(FAULTY_CLIENT).signing_key.sign(&digest);
    assert_eq!(ask_dealer(&mut fixture, &order, 100, &[]), Ok(QuoteState::Declined(DeclineReason::Dealer)));

    check_request_stays_ended(&mut fixture, &order, true);
}

/// Submits an order `delay_ms` after the best dealer's gateway has restarted on an empty disk.
fn check_best_quote_after_disk_loss(mut fixture: Fixture, delay_ms: u64, lifetime_ms: Option<u64>) {
    fixture.simulation.wipe_node(get_gateway(DEALER));
    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.committee.set_halted(false);
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.run_for(delay_ms / 2);
    fixture.start_call(DEALER, Call::PollEvents(poll));
    fixture.run_for(delay_ms / 2);

    fixture.submit_order(&NewOrder { lifetime_ms, ..create_order("a", MILLION, Mode::Proven) }).unwrap();

    fixture.wait_for_settlement("a", DEALER);
}

fn create_replicated_fixture() -> Fixture {
    let mut fixture = Fixture::new_funded(1);
    fixture.run_for(3_000);
    fixture
}

#[test]
fn keep_the_best_quote_for_a_short_lived_order_that_follows_a_disk_loss() {
    check_best_quote_after_disk_loss(create_replicated_fixture(), 2_500, Some(3_000));
}

#[test]
fn keep_the_best_quote_for_an_order_that_may_predate_a_disk_loss() {
    check_best_quote_after_disk_loss(create_replicated_fixture(), 300, None);
}

#[test]
fn keep_the_best_quote_for_a_short_lived_order_that_may_predate_a_disk_loss() {
    check_best_quote_after_disk_loss(create_replicated_fixture(), 300, Some(3_000));
}

/// The copies at the settlement nodes then name an expiry that every attempt of the recovery precedes.
#[test]
fn keep_the_best_quote_for_an_order_that_follows_a_disk_loss_at_the_end_of_a_halt() {
    for delay_ms in [300, 3_500] {
        let mut fixture = create_replicated_fixture();
        fixture.committee.set_halted(true);
        fixture.run_for(12_000);

        check_best_quote_after_disk_loss(fixture, delay_ms, None);
    }
}

/// Submits an order to `dealers` that lasts `lifetime_ms`, directly after the gateway of `dealer` has lost its disk.
fn submit_order_after_disk_loss(fixture: &mut Fixture, dealer: &str, dealers: &[&str], lifetime_ms: u64) {
    fixture.simulation.wipe_node(get_gateway(dealer));
    fixture.simulation.restart_node(get_gateway(dealer));
    fixture.run_for(300);
    let (dealers, lifetime_ms) = (dealers.iter().copied().map(parse_member).collect(), Some(lifetime_ms));
    fixture
        .submit_order(&NewOrder { dealers, lifetime_ms, ..create_order("a", MILLION, Mode::Proven) })
        .unwrap();
}

#[test]
fn trade_a_short_lived_best_quote_although_a_rival_has_just_lost_its_disk() {
    for (lifetime_ms, has_rival_program) in [(6_000, true), (10_000, true), (6_000, false), (10_000, false)] {
        let mut fixture = create_replicated_fixture();
        let limits = DealerLimits { quote_lifetime_ms: Some(3_000), ..DealerLimits::default() };
        fixture.send_call(DEALER, Call::SetDealerLimits { member: parse_member(DEALER), limits }).unwrap();

        submit_order_after_disk_loss(&mut fixture, DEALERS[0], &DEALERS, lifetime_ms);

        if has_rival_program {
            fixture.resend_calls();
            fixture.run_for(1_000);
            assert_eq!(fixture.count_trades(), 1, "with lifetime_ms {lifetime_ms}");
        } else {
            fixture.simulation.set_message_filter(|_, envelope| {
                envelope.peer != get_gateway(DEALERS[0]) || envelope.channel != Channel::GatewayRequest
            });
            let start_ms = fixture.simulation.get_time_ms();
            fixture.run_until(|fixture| fixture.count_trades() == 1);
            let latency_ms = fixture.simulation.get_time_ms() - start_ms;
            // The rival is waived once it has had no program for the quote timeout plus 4 s.
            assert!(latency_ms < 5_500, "latency_ms {latency_ms} with lifetime_ms {lifetime_ms}");
        }
        fixture.wait_for_settlement("a", DEALER);
    }
}

#[test]
fn trade_a_short_lived_order_whose_only_dealer_has_just_lost_its_disk() {
    let mut fixture = create_replicated_fixture();

    submit_order_after_disk_loss(&mut fixture, DEALER, &[DEALER], 10_000);

    fixture.wait_for_settlement("a", DEALER);
}

#[test]
fn send_a_dealer_the_same_terms_for_every_lifetime_that_covers_a_full_attempt() {
    let [short_terms, default_terms] = [Some(10_000), None].map(|lifetime_ms| {
        let (mut fixture, terms) = (Fixture::new_funded(1), Rc::new(RefCell::new(None)));
        let recorded_terms = terms.clone();
        fixture.simulation.set_message_filter(move |_, envelope| {
            if let Ok(ToMember::Requests(requests)) = envelope.decode() {
                recorded_terms.replace(Some(requests[0].1.terms.clone()));
            }
            true
        });
        fixture.submit_order(&NewOrder { lifetime_ms, ..create_order("a", MILLION, Mode::Proven) }).unwrap();
        fixture.wait_for_settlement("a", DEALER);
        terms.take().expect("a dealer was asked")
    });

    // These two fields are random.
    let request_secret = default_terms.request_secret.clone();
    let auction_digest = default_terms.auction_digest;
    assert!(
        RequestTerms { request_secret, auction_digest, ..short_terms } == default_terms,
        "the terms differ"
    );
}

/// The log cannot tell whether the quote has left before the restart.
#[test]
fn repeat_a_restored_quote_only_while_the_kill_switch_is_off() {
    for is_on in [false, true] {
        let (mut fixture, order) = create_signed_order();
        assert_eq!(ask_dealer(&mut fixture, &order, 100, &["99"]), Ok(QuoteState::Sent));
        restart_gateway(&mut fixture, false);
        fixture.send_call(DEALER, Call::SetKillSwitch { member: parse_member(DEALER), is_on }).unwrap();
        let messages = crate::dealer_funding::record_messages(&mut fixture);

        send_request(&mut fixture, &order, get_decision_node(0, 0));
        fixture.run_for(200);

        let responses = &messages.borrow().responses;
        let are_quotes = Vec::from_iter(responses.iter().map(|(_, response)| response.as_quote().is_some()));
        assert_eq!(are_quotes, [!is_on]);
    }
}
