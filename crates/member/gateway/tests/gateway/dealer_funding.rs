//! A dealer's gateway funds each award once, and neither a restart nor lying members make it contradict itself.

mod reconnections;
mod restored_holds;
mod shared_holdings;
mod unfilled_requests;

use std::{cell::RefCell, rc::Rc};

use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::*;
use vireo_market::{
    Order, Quote, QuoteFunding, Response,
    messages::{Award, ToMember, ToVenue},
    timing::{AWARD_WINDOW_MS, UNCERTIFIED_HOLD_MS},
};
use vireo_protocol::{
    Mode, Side, Submission,
    wire::{Channel, Envelope, encode},
};
use vireo_prover::{
    Funding,
    testing::{BOND_ID, derive_test_key, derive_test_keys},
};

use crate::{
    fixture::*,
    late_quotes::{hold_messages, release_messages},
    modified_gateway::FAULTY_CLIENT,
};

/// It quotes the best price, and holds one note of [`HOLDING`].
const DEALER: &str = DEALERS[1];
const HOLDING: u64 = 10 * MILLION;
/// That of a correct gateway.
const ATTEMPT_LIFETIME_MS: u64 = 7_000;

/// What the gateway of [`DEALER`] has sent, each with its recipient.
#[derive(Default)]
pub struct SentMessages {
    pub responses: Vec<(PublicKey, Response)>,
    pub fundings: Vec<(PublicKey, QuoteFunding)>,
}

pub type Recording = Rc<RefCell<SentMessages>>;

pub fn record_messages(fixture: &mut Fixture) -> Recording {
    let (recording, gateway) = (Recording::default(), get_gateway(DEALER));
    let messages = recording.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let (mut messages, peer) = (messages.borrow_mut(), envelope.peer);
        match envelope.decode() {
            _ if *sender != gateway => {}
            Ok(ToVenue::Responses(items)) => {
                messages.responses.extend(items.into_iter().map(|item| (peer, item.1)))
            }
            Ok(ToVenue::Fundings(items)) => {
                messages.fundings.extend(items.into_iter().map(|item| (peer, item.2)))
            }
            _ => {}
        }
        true
    });
    recording
}

fn send_to_dealer(fixture: &mut Fixture, member: PublicKey, message: &ToMember) {
    fixture.simulation.send_message(member, Envelope::new(get_gateway(DEALER), message));
}

pub fn send_request(fixture: &mut Fixture, order: &Order, member: PublicKey) {
    let requests = vec![(derive_test_key(DEALER), order.request.clone().into())];
    send_to_dealer(fixture, member, &ToMember::Requests(requests));
}

fn compute_digest(fixture: &Fixture, order: &Order) -> Digest {
    order.get_authorization().compute_digest(fixture.network.configuration.get_network_id())
}

fn send_award(fixture: &mut Fixture, order: &Order, member: PublicKey, resent_quote: Option<Quote>) {
    let resent = resent_quote.map(|quote| Box::new((order.request.clone().into(), quote)));
    let award =
        Award { order_digest: compute_digest(fixture, order), dealer: derive_test_key(DEALER), resent };
    send_to_dealer(fixture, member, &ToMember::Awards(vec![award]));
}

/// Makes the members with `indexes` report that they have signed the trade of `order`.
fn report_win(fixture: &mut Fixture, order: &Order, indexes: &[usize]) {
    let message = ToMember::Wins(vec![(compute_digest(fixture, order), derive_test_key(DEALER))]);
    indexes.iter().for_each(|index| send_to_dealer(fixture, get_decision_node(0, *index), &message));
}

fn get_ledger_time_ms(fixture: &Fixture) -> u64 {
    fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms)
}

/// Signs the orders of [`FAULTY_CLIENT`], which can pay for the whole holding.
pub struct FaultyClient {
    funding: Funding,
    order_count: u8,
}

impl FaultyClient {
    fn new(fixture: &mut Fixture) -> Self {
        let (split, funding) = fixture.create_unsubmitted_split(2 * HOLDING);
        fixture.committee.submit(&Submission::Payment(split));
        fixture.run_for(1_000);
        Self { funding, order_count: 0 }
    }

    fn sign_attempt(&self, fixture: &mut Fixture, quantity: u64, limit: &str, attempt: u16) -> Order {
        let mut order = fixture.sign_order(quantity, limit, &[DEALER], &self.funding);
        let body = &mut order.request.authorization.body;
        (body.order_tag, body.attempt) = (Digest([self.order_count; 32]), attempt);
        body.expiry_ms = get_ledger_time_ms(fixture) + ATTEMPT_LIFETIME_MS;
        let digest = compute_digest(fixture, &order);
        order.request.authorization.signature = derive_test_keys(FAULTY_CLIENT).signing_key.sign(&digest);
        order
    }

    fn sign_order(&mut self, fixture: &mut Fixture, quantity: u64) -> Order {
        self.order_count += 1;
        self.sign_attempt(fixture, quantity, "110", 0)
    }

    /// Makes `member` ask for a quote for `quantity`, and award it without an auction.
    pub fn lock_notes(&mut self, fixture: &mut Fixture, quantity: u64, member: PublicKey) -> Order {
        let order = self.sign_order(fixture, quantity);
        request_and_award(fixture, &order, member);
        order
    }

    /// Repeats [`Self::lock_notes`] until the dealer's gateway has excluded each of `members` for this client.
    fn provoke_exclusion(&mut self, fixture: &mut Fixture, members: &[PublicKey]) {
        for _ in 0..3 {
            members.iter().for_each(|member| drop(self.lock_notes(fixture, MILLION, *member)));
            fixture.run_for(UNCERTIFIED_HOLD_MS + 500);
        }
    }
}

pub fn request_and_award(fixture: &mut Fixture, order: &Order, member: PublicKey) {
    send_request(fixture, order, member);
    fixture.run_for(100);
    send_award(fixture, order, member, None);
    fixture.run_for(100);
}

pub fn create_fixture() -> (Fixture, FaultyClient, Recording) {
    let mut fixture = Fixture::new_funded(1);
    let client = FaultyClient::new(&mut fixture);
    let messages = record_messages(&mut fixture);
    (fixture, client, messages)
}

fn restart_gateway(fixture: &mut Fixture) {
    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.run_for(500);
    fixture.resend_calls();
    fixture.run_for(100);
}

/// Keeps only the entries that are synced, as a power loss does.
fn cut_power(fixture: &mut Fixture) {
    let synced_count = fixture.simulation.list_synced_entries(get_gateway(DEALER)).len();
    fixture.simulation.roll_back_node(get_gateway(DEALER), synced_count);
}

/// Logs enough changes for a checkpoint, and drops the entries that it replaces.
fn write_checkpoint(fixture: &mut Fixture) {
    let call = Call::SetDealerLimits { member: parse_member(DEALER), limits: Default::default() };
    let calls = Vec::from_iter((1 << 40..).take(20_000).map(|call_id| (call_id, call.clone())));
    for calls in calls.chunks(MAX_CALLS_PER_MESSAGE) {
        let envelope = Envelope::new(get_gateway(DEALER), &GatewayRequest(calls.to_vec()));
        fixture.simulation.send_message(derive_test_key("api"), envelope);
    }
    // A log starts with an empty entry both before and after its first checkpoint.
    let list_first_entries = |fixture: &Fixture| {
        Vec::from_iter(
            fixture.simulation.list_synced_entries(get_gateway(DEALER)).take(2).map(<[u8]>::to_vec),
        )
    };
    let first_entries = list_first_entries(fixture);
    fixture.run_for(700);
    fixture.simulation.prune_log(get_gateway(DEALER));
    assert!(list_first_entries(fixture) != first_entries, "no checkpoint");
}

fn count_requests(fixture: &Fixture, dealer: &str) -> usize {
    let is_request =
        |event: &&MemberEvent| event.member.as_str() == dealer && matches!(event.kind, EventKind::Request(_));
    fixture.events.iter().filter(is_request).count()
}

fn get_reserved_amount(fixture: &mut Fixture) -> u64 {
    let call = Call::GetBalances { member: parse_member(DEALER), min_height: 0 };
    let Ok(Reply::Balances(balances)) = fixture.send_call(DEALER, call) else {
        panic!("the read has failed")
    };
    balances.assets.iter().find(|balance| balance.asset.as_str() == BOND_ID).unwrap().reserved as u64
}

#[test]
fn repeat_responses_and_fundings_unchanged_after_a_restart() {
    check_unchanged_responses_and_fundings(false);
}

/// A successor has the committed entries, which in the simulator are the synced ones.
#[test]
fn repeat_responses_and_fundings_unchanged_after_a_takeover() {
    check_unchanged_responses_and_fundings(true);
}

fn check_unchanged_responses_and_fundings(is_takeover: bool) {
    for has_checkpoint in [false, true] {
        let (mut fixture, mut client, messages) = create_fixture();
        fixture.is_takeover.set(is_takeover);
        let (order, [leader, backup]) =
            (client.sign_order(&mut fixture, MILLION), [0, 1].map(|index| get_decision_node(0, index)));
        fixture.simulation.conditions.sync_delay_ms = 100..=100;
        send_request(&mut fixture, &order, leader);
        fixture.run_until(|_| !messages.borrow().responses.is_empty());
        cut_power(&mut fixture);
        restart_gateway(&mut fixture);
        send_award(&mut fixture, &order, leader, None);
        fixture.run_until(|_| !messages.borrow().fundings.is_empty());
        if has_checkpoint {
            write_checkpoint(&mut fixture);
        }
        cut_power(&mut fixture);
        fixture.prices.insert(DEALER, "99");

        restart_gateway(&mut fixture);
        assert_eq!(get_reserved_amount(&mut fixture), HOLDING);
        request_and_award(&mut fixture, &order, backup);

        let SentMessages { responses, fundings } = messages.take();
        assert!(responses[0].1.as_quote().is_some() && matches!(fundings[0].1, QuoteFunding::Funded(_)));
        assert_eq!(responses, [leader, backup].map(|member| (member, responses[0].1.clone())));
        assert_eq!(fundings, [leader, backup].map(|member| (member, fundings[0].1.clone())));
        fixture.run_for(ATTEMPT_LIFETIME_MS);
        assert_eq!((count_requests(&fixture, DEALER), get_reserved_amount(&mut fixture)), (1, 0));
        assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Expired]);
    }
}

#[test]
fn repeat_declines_and_timeouts_unchanged_after_a_restart() {
    for is_timeout in [false, true] {
        let (mut fixture, mut client, messages) = create_fixture();
        fixture.prices.retain(|_, _| !is_timeout);
        let order = client.sign_order(&mut fixture, HOLDING + 1);
        fixture.simulation.conditions.sync_delay_ms = 100..=100;
        send_request(&mut fixture, &order, get_decision_node(0, 0));
        fixture.run_until(|_| !messages.borrow().responses.is_empty());

        cut_power(&mut fixture);
        restart_gateway(&mut fixture);
        fixture.deposit_notes(DEALER, BOND_ID, &[HOLDING]);
        fixture.prices.insert(DEALER, "99");
        send_request(&mut fixture, &order, get_decision_node(0, 0));
        fixture.run_for(500);

        let responses = messages.take().responses;
        assert_eq!((responses[0].1.is_timeout(), responses[0].1.as_quote()), (is_timeout, None));
        assert_eq!(responses, vec![responses[0].clone(); 2]);
    }
}

#[test]
fn contradict_no_decline_of_a_two_path_request_that_is_admitted_later() {
    let (mut fixture, mut client, messages) = create_fixture();
    let set_limit = |fixture: &mut Fixture, max_client_unfilled_requests| {
        let limits = DealerLimits { max_client_unfilled_requests, ..Default::default() };
        fixture.send_call(DEALER, Call::SetDealerLimits { member: parse_member(DEALER), limits }).unwrap();
    };
    set_limit(&mut fixture, 1);
    let orders = [fixture.network.market.quote_timeout_ms + AWARD_WINDOW_MS + 100, 100].map(|delay_ms| {
        let order = client.sign_order(&mut fixture, MILLION);
        send_request(&mut fixture, &order, get_decision_node(0, 0));
        fixture.run_for(delay_ms);
        order
    });

    restart_gateway(&mut fixture);
    send_request(&mut fixture, &orders[1], get_decision_node(1, 0));
    fixture.run_for(100);

    let responses = messages.take().responses;
    assert!(matches!(responses[1].1, Response::Decline { .. }));
    assert_eq!(responses[2].1, responses[1].1);
}

#[test]
fn report_no_matched_quote_as_expired_after_a_restart() {
    for has_checkpoint in [false, true] {
        let mut fixture = Fixture::new_funded(2);
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.run_until(|fixture| !fixture.list_quote_states(DEALER).is_empty());
        if has_checkpoint {
            write_checkpoint(&mut fixture);
        }

        restart_gateway(&mut fixture);

        assert_eq!(get_reserved_amount(&mut fixture), 0);
        fixture.run_for(10_000);
        assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Matched]);
    }
}

#[test]
fn fund_only_its_own_quote_from_a_resent_award_after_a_disk_loss() {
    let (mut fixture, mut client, messages) = create_fixture();
    let (order, leader) = (client.sign_order(&mut fixture, MILLION), get_decision_node(0, 0));
    send_request(&mut fixture, &order, leader);
    fixture.run_for(100);
    let quote = messages.take().responses[0].1.as_quote().unwrap().clone();
    fixture.simulation.wipe_node(get_gateway(DEALER));
    restart_gateway(&mut fixture);
    let mut larger_order = order.clone();
    larger_order.request.terms.lines[0].quantity += 1;

    send_award(&mut fixture, &order, leader, None);
    send_award(&mut fixture, &order, leader, Some(Quote { prices: vec![1], ..quote.clone() }));
    send_award(&mut fixture, &larger_order, leader, Some(quote.clone()));
    fixture.run_for(100);
    assert_eq!(messages.borrow().fundings, []);
    send_award(&mut fixture, &order, leader, Some(quote.clone()));
    fixture.run_for(100);
    send_request(&mut fixture, &order, get_decision_node(0, 1));
    fixture.run_for(100);

    let SentMessages { responses, fundings } = messages.take();
    let [(_, QuoteFunding::Funded(funded))] = &fundings[..] else {
        panic!("unexpected fundings {fundings:?}")
    };
    assert_eq!(vireo_market::check_funded_quote(&order, &quote, funded), Ok(()));
    assert_eq!((responses[0].1.as_quote(), count_requests(&fixture, DEALER)), (Some(&quote), 1));
}

#[test]
fn fund_no_quote_once_it_is_reported_as_lost() {
    let (mut fixture, mut client, messages) = create_fixture();
    let (order, leader) = (client.sign_order(&mut fixture, MILLION), get_decision_node(0, 0));
    let start_ms = fixture.simulation.get_time_ms();
    send_request(&mut fixture, &order, leader);
    fixture.run_until(|fixture| !fixture.list_quote_states(DEALER).is_empty());
    let delay_ms = fixture.simulation.get_time_ms() - start_ms - fixture.network.market.quote_timeout_ms;
    assert!((AWARD_WINDOW_MS - 100..AWARD_WINDOW_MS + 1_000).contains(&delay_ms), "delay_ms {delay_ms}");
    assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Lost]);
    let quote = messages.take().responses[0].1.as_quote().unwrap().clone();

    for has_lost_disk in [false, true] {
        if has_lost_disk {
            fixture.simulation.wipe_node(get_gateway(DEALER));
            restart_gateway(&mut fixture);
        }
        send_award(&mut fixture, &order, leader, Some(quote.clone()));
        fixture.run_for(100);
    }

    assert!(get_ledger_time_ms(&fixture) < quote.expiry_ms);
    assert_eq!(messages.borrow().fundings, []);
}

#[test]
fn report_no_loss_of_a_quote_that_another_process_may_have_funded() {
    use vireo_runtime::Core;

    let (mut fixture, mut client, _) = create_fixture();
    let (order, handle) = (client.sign_order(&mut fixture, MILLION), fixture.best_dealer_gateway);
    send_request(&mut fixture, &order, get_decision_node(0, 0));
    for is_fenced in [true, false] {
        fixture.run_for(500);
        fixture.simulation.call_core(handle, |core, _, _| core.set_fenced(is_fenced));
    }

    fixture.run_for(ATTEMPT_LIFETIME_MS + 1_000);

    assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Expired]);
}

#[test]
fn fund_every_attempt_at_an_order_from_one_reservation() {
    let (mut fixture, mut client, messages) = create_fixture();
    client.lock_notes(&mut fixture, HOLDING, get_decision_node(0, 0));
    let repeat = client.sign_attempt(&mut fixture, HOLDING, "110", 1);

    request_and_award(&mut fixture, &repeat, get_decision_node(1, 0));

    let list_inputs = |(_, funding): (_, QuoteFunding)| match funding {
        QuoteFunding::Funded(funded) => funded.authorization.body.inputs,
        QuoteFunding::Shortfall(_) => panic!("an attempt has a shortfall"),
    };
    let inputs = Vec::from_iter(messages.take().fundings.into_iter().map(list_inputs));
    assert_eq!(inputs, vec![inputs[0].clone(); 2]);
}

#[test]
fn pass_an_award_to_the_next_dealer_in_the_same_auction_once_the_best_has_sold_out() {
    let mut fixture = Fixture::new(3);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 2]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION]));

    ["a", "b"]
        .into_iter()
        .for_each(|order_id| _ = fixture.start_order(&create_order(order_id, MILLION, Mode::Proven)));

    fixture.run_for(10_000);
    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (2, 0));
    assert_eq!(DEALERS.map(|dealer| count_requests(&fixture, dealer)), [2, 2]);
    assert_eq!(
        fixture.list_quote_states(DEALER),
        [QuoteState::Matched, QuoteState::Shortfall, QuoteState::Expired]
    );
}

/// Returns whether a request is declined while the members with `indexes` report a trade of the remaining holding.
fn is_declined_during_trade(has_traded: bool, indexes: &[usize]) -> bool {
    let (mut fixture, mut client, messages) = create_fixture();
    let mut remaining_quantity = HOLDING;
    if has_traded {
        let order = client.sign_order(&mut fixture, MILLION);
        fixture.send_to_coordinator(0, &order);
        fixture.run_until(|fixture| fixture.list_quote_states(DEALER) == [QuoteState::Matched]);
        remaining_quantity -= MILLION;
    }
    let order = client.lock_notes(&mut fixture, remaining_quantity, get_decision_node(0, 6));
    report_win(&mut fixture, &order, indexes);
    messages.take();

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(500);

    let SentMessages { responses, fundings } = messages.take();
    assert_eq!(fundings, [], "held notes cause a wait");
    responses[0].1.as_quote().is_none()
}

#[test]
fn decline_only_for_a_trade_that_three_members_have_signed_for_a_client_that_has_traded() {
    assert!(is_declined_during_trade(true, &[4, 5, 6]));
    assert!(!is_declined_during_trade(true, &[5, 6, 6]));
    assert!(!is_declined_during_trade(false, &[4, 5, 6]));
}

#[test]
fn keep_the_best_quote_while_two_members_lock_its_notes() {
    for indexes in [&[5, 6][..], &[5, 5, 5, 6, 6, 6]] {
        let (mut fixture, mut client, _) = create_fixture();
        let orders = Vec::from_iter(
            indexes
                .iter()
                .map(|index| (client.sign_order(&mut fixture, HOLDING), get_decision_node(0, *index))),
        );
        orders.iter().for_each(|(order, member)| send_request(&mut fixture, order, *member));
        fixture.run_for(100);
        orders.iter().for_each(|(order, member)| send_award(&mut fixture, order, *member, None));
        fixture.run_for(100);
        orders.iter().for_each(|(order, _)| report_win(&mut fixture, order, &[5, 6]));
        assert_eq!(get_reserved_amount(&mut fixture), HOLDING);

        fixture.start_order(&create_order("a", MILLION, Mode::Proven));
        fixture.run_for(2_500);

        assert_eq!((fixture.count_trades(), count_requests(&fixture, DEALERS[0])), (1, 1), "{indexes:?}");
        fixture.wait_for_settlement("a", DEALER);
    }
}

#[test]
fn preempt_the_hold_of_a_lying_member_after_a_restart() {
    let (mut fixture, mut client, _) = create_fixture();
    client.lock_notes(&mut fixture, HOLDING, get_decision_node(0, 5));
    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.run_for(500);
    assert_eq!(get_reserved_amount(&mut fixture), HOLDING);

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(3_000);

    assert_eq!(fixture.count_trades(), 1, "the award waits for the restored hold");
}

#[test]
fn release_no_notes_for_a_delay_of_the_dealers_own_gateway() {
    for is_paused in [true, false] {
        let (mut fixture, mut client, messages) = create_fixture();
        let members = [5, 6].map(|index| get_decision_node(0, index));
        let orders = [(); 2].map(|()| client.sign_order(&mut fixture, HOLDING));
        orders.iter().zip(members).for_each(|(order, member)| send_request(&mut fixture, order, member));
        fixture.run_for(100);
        if !is_paused {
            fixture.simulation.conditions.sync_delay_ms = 1_200..=1_200;
        }
        for (order, member) in orders.iter().zip(members) {
            send_award(&mut fixture, order, member, None);
            fixture.run_for(50);
        }
        if is_paused {
            fixture.simulation.pause_node(get_gateway(DEALER));
            fixture.run_for(1_500);
            fixture.simulation.resume_node(get_gateway(DEALER));
        }
        fixture.run_until(|_| !messages.borrow().fundings.is_empty());
        fixture.run_for(20);

        report_win(&mut fixture, &orders[0], &[3, 4, 5]);
        fixture.run_for(3_000);

        assert_eq!(messages.borrow().fundings.len(), 1, "is_paused {is_paused}");
    }
}

#[test]
fn keep_the_notes_of_a_certified_trade_from_a_waiting_award() {
    let (mut fixture, mut client, messages) = create_fixture();
    let order = client.lock_notes(&mut fixture, HOLDING, get_decision_node(0, 5));
    report_win(&mut fixture, &order, &[4, 5, 6]);

    client.lock_notes(&mut fixture, MILLION, get_decision_node(0, 6));
    fixture.run_for(UNCERTIFIED_HOLD_MS + 500);

    assert_eq!(messages.borrow().fundings.len(), 1);
}

#[test]
fn send_no_funding_again_whose_notes_another_award_has_taken() {
    let (mut fixture, mut client, messages) = create_fixture();
    let members = [5, 6].map(|index| get_decision_node(0, index));
    let orders = members.map(|member| client.lock_notes(&mut fixture, HOLDING, member));
    fixture.run_until(|_| messages.borrow().fundings.len() == 2);

    send_award(&mut fixture, &orders[0], members[0], None);
    fixture.run_for(100);

    assert_eq!(Vec::from_iter(messages.take().fundings.iter().map(|(member, _)| *member)), members);
}

#[test]
fn answer_no_member_for_a_client_whose_awards_it_keeps_from_trading() {
    let (mut fixture, mut client, messages) = create_fixture();
    let [liar, other] = [6, 5].map(|index| get_decision_node(0, index));
    client.provoke_exclusion(&mut fixture, &[liar]);
    assert_eq!((messages.take().fundings.len(), get_reserved_amount(&mut fixture)), (3, 0));

    let order = client.lock_notes(&mut fixture, HOLDING, liar);
    send_request(&mut fixture, &order, other);
    fixture.run_for(100);
    request_and_award(&mut fixture, &order, liar);

    let SentMessages { responses, fundings } = messages.take();
    assert!(matches!(&responses[..], [(member, Response::Quote(..))] if *member == other), "{responses:?}");
    assert_eq!(fundings, []);
}

#[test]
fn exclude_a_member_whose_signed_trades_block_other_awards_and_never_reach_the_ledger() {
    let (mut fixture, mut client, messages) = create_fixture();
    let liar = get_decision_node(0, 6);
    for index in 0..3 {
        let order = client.lock_notes(&mut fixture, HOLDING - index * MILLION, liar);
        report_win(&mut fixture, &order, &[4, 5, 6]);
        let (order_id, dealers) = (index.to_string(), vec![parse_member(DEALER)]);
        fixture.start_order(&NewOrder { dealers, ..create_order(&order_id, MILLION, Mode::Proven) });
        fixture.wait_for_settlement(&order_id, DEALER);
    }
    messages.take();

    client.lock_notes(&mut fixture, MILLION, liar);

    assert_eq!(messages.borrow().responses, []);
}

#[test]
fn exclude_at_most_two_members_of_a_venue_and_never_their_client() {
    let (mut fixture, mut client, messages) = create_fixture();
    fixture.deposit_notes(DEALER, BOND_ID, &[MILLION; 4]);
    let members = Vec::from_iter((0..4).map(|index| get_decision_node(0, index)));
    client.provoke_exclusion(&mut fixture, &members);
    messages.take();

    let order = client.sign_order(&mut fixture, MILLION);
    (0..7).for_each(|index| send_request(&mut fixture, &order, get_decision_node(0, index)));
    fixture.run_for(100);

    let responses = messages.take().responses;
    assert_eq!(
        Vec::from_iter(responses.iter().map(|(_, response)| response.as_quote().is_some())),
        [true; 5]
    );
}

/// Returns what a client receives for an order with a limit of 99.6, if the dealer's price is `price`.
fn record_client_view(is_excluded: bool, price: &'static str) -> Vec<(Vec<u8>, u64)> {
    let (mut fixture, mut client, _) = create_fixture();
    if is_excluded {
        client.provoke_exclusion(&mut fixture, &[get_decision_node(0, 0)]);
    }
    fixture.prices.insert(DEALER, price);
    client.order_count += 1;
    let order = client.sign_attempt(&mut fixture, MILLION, "99.6", 0);
    fixture.send_to_coordinator(0, &order);
    let mut view = Vec::new();
    for time_ms in (0..6_000).step_by(10) {
        fixture.run_for(10);
        view.extend(fixture.take_venue_messages().iter().map(|message| (encode(message), time_ms)));
    }
    assert!(!view.is_empty());
    view
}

#[test]
fn show_an_excluded_client_equal_views_for_two_prices() {
    for is_excluded in [true, false] {
        let [within_limit, outside_limit] =
            ["99.5", "99.75"].map(|price| record_client_view(is_excluded, price));

        assert_eq!(within_limit == outside_limit, is_excluded);
    }
}

#[test]
fn execute_no_trade_after_its_quotes_lifetime_on_a_running_ledger() {
    for (delay_ms, expected_trade_count) in [(1_500, 1), (2_100, 0), (4_000, 0)] {
        let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
        let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
        fixture.send_call(DEALER, Call::SetDealerLimits { member: parse_member(DEALER), limits }).unwrap();
        let (provers, dealers) = (fixture.instruction_nodes.clone(), vec![parse_member(DEALER)]);
        provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));
        fixture.start_order(&NewOrder { dealers, ..create_order("a", MILLION, Mode::Proven) });
        fixture.run_until(|fixture| fixture.has_reply(&Reply::Quote(QuoteState::Sent)));
        fixture.prices.clear();

        fixture.run_for(delay_ms);
        provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));

        fixture.wait_for_state("a", OrderStatus::is_final);
        assert_eq!(fixture.count_trades(), expected_trade_count, "delay_ms {delay_ms}");
    }
}

#[test]
fn prove_no_trade_that_has_expired_during_a_pause_before_reading_the_ledger() {
    let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
    fixture.send_call(DEALER, Call::SetDealerLimits { member: parse_member(DEALER), limits }).unwrap();
    let (provers, dealers) = (fixture.instruction_nodes.clone(), vec![parse_member(DEALER)]);
    provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));
    let receivers = provers.clone();
    let responses = hold_messages(&mut fixture, move |_, envelope| {
        envelope.channel == Channel::LedgerResponse && receivers.contains(&envelope.peer)
    });
    fixture.start_order(&NewOrder { dealers, ..create_order("a", MILLION, Mode::Proven) });
    fixture.run_until(|fixture| fixture.has_reply(&Reply::Quote(QuoteState::Sent)));
    fixture.prices.clear();
    fixture.run_for(3_000);

    // The peers answer the leader before the ledger does.
    provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));
    fixture.run_for(200);
    release_messages(&mut fixture, &responses);

    fixture.wait_for_state("a", OrderStatus::is_final);
    fixture.run_for(2_000);
    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (0, 0));
}

#[test]
fn trade_two_dealers_opposite_orders_on_single_notes() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed);
        fixture.deposit_notes(DEALERS[0], "USD", &[HOLDING]);
        fixture.deposit_notes(DEALERS[1], BOND_ID, &[HOLDING]);

        for (member, dealer, side) in
            [(DEALERS[0], DEALERS[1], Side::Buy), (DEALERS[1], DEALERS[0], Side::Sell)]
        {
            let mut order = NewOrder {
                dealers: vec![parse_member(dealer)],
                ..create_order(member, MILLION, Mode::Proven)
            };
            order.lines[0].side = side;
            fixture.start_call(member, Call::SubmitOrder { member: parse_member(member), order });
        }

        fixture.wait_for_settlement(DEALERS[0], DEALERS[1]);
        fixture.wait_for_settlement(DEALERS[1], DEALERS[0]);
        assert_eq!(fixture.count_refusals(), 0);
    }
}

#[test]
fn take_no_certified_attempt_at_a_traded_order_as_spent() {
    check_quote_after_certified_repeat(DEALER);
}

#[test]
#[should_panic(expected = "the dealer has not quoted")]
fn take_no_certified_attempt_at_a_rivals_traded_order_as_spent() {
    check_quote_after_certified_repeat(DEALERS[0]);
}

/// An order trades with `winner`, and a further attempt at it is then awarded to [`DEALER`] and reported as won. That
/// dealer's holding covers only one of that attempt and the next order.
fn check_quote_after_certified_repeat(winner: &'static str) {
    let mut fixture = Fixture::new_funded(1);
    let first_quantity = if winner == DEALER { MILLION } else { 4 * MILLION };
    fixture.submit_order(&create_order("first", first_quantity, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("first", DEALER);
    let sent_orders = Rc::new(RefCell::new(Vec::new()));
    let recorded_orders = sent_orders.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        if let Ok(ToVenue::Orders { orders, .. }) = envelope.decode() {
            recorded_orders.borrow_mut().extend(orders);
        }
        true
    });
    let usual_price = fixture.prices.insert(winner, "99").unwrap();
    fixture.submit_order(&create_order("a", 4 * MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", winner);
    fixture.prices.insert(winner, usual_price);
    fixture.run_for(100);
    let mut repeat = Order::clone(&sent_orders.borrow()[0]);
    repeat.request.authorization.body.attempt += 1;
    let digest = compute_digest(&fixture, &repeat);
    repeat.request.authorization.signature = derive_test_keys(CLIENT).signing_key.sign(&digest);
    let venue = repeat.get_authorization().venues[0];
    request_and_award(&mut fixture, &repeat, get_decision_node(venue, 0));
    let wins = ToMember::Wins(vec![(digest, derive_test_key(DEALER))]);
    (0..3).for_each(|index| send_to_dealer(&mut fixture, get_decision_node(venue, index), &wins));
    assert_eq!(get_reserved_amount(&mut fixture) > 0, winner != DEALER, "whether the repeat is funded");
    let state_count = fixture.list_quote_states(DEALER).len();
    let messages = record_messages(&mut fixture);

    fixture.submit_order(&create_order("b", 4 * MILLION, Mode::Proven)).unwrap();
    fixture.run_for(500);

    // A funded repeat holds the dealer's notes, so the next award waits.
    let expected_states = Vec::from_iter((winner == DEALER).then_some(QuoteState::Matched));
    assert_eq!(fixture.list_quote_states(DEALER)[state_count..], expected_states);
    assert!(
        matches!(messages.borrow().responses[..], [(_, Response::Quote(..)), ..]),
        "the dealer has not quoted"
    );
    assert_eq!(fixture.count_trades(), 2 + expected_states.len(), "a worse quote has won");
}

#[test]
fn release_uncertified_notes_although_every_check_of_the_holds_is_late() {
    let (mut fixture, mut client, messages) = create_fixture();
    for index in [5, 6] {
        client.lock_notes(&mut fixture, HOLDING, get_decision_node(0, index));
    }

    for _ in 0..8 {
        fixture.simulation.pause_node(get_gateway(DEALER));
        fixture.run_for(250);
        fixture.simulation.resume_node(get_gateway(DEALER));
        fixture.run_for(50);
    }

    assert_eq!(messages.borrow().fundings.len(), 2, "the second award still waits");
}

#[test]
fn fund_no_attempt_at_an_order_whose_trade_the_dealer_has_read() {
    for is_requested_before_trade in [true, false] {
        let (mut fixture, mut client, messages) = create_fixture();
        fixture.is_instructing = false;
        let order = client.sign_order(&mut fixture, MILLION);
        fixture.send_to_coordinator(0, &order);
        fixture.run_until(|fixture| !fixture.withheld_batches.is_empty());
        let (repeat, member) =
            (client.sign_attempt(&mut fixture, MILLION, "110", 1), get_decision_node(1, 0));
        if is_requested_before_trade {
            let prices = std::mem::take(&mut fixture.prices);
            send_request(&mut fixture, &repeat, member);
            fixture.run_until(|fixture| count_requests(fixture, DEALER) == 2);
            fixture.prices = prices;
        }
        let (_, batch) = fixture.withheld_batches.remove(0);
        fixture.submit_batch(batch);
        fixture.run_until(|fixture| fixture.list_quote_states(DEALER) == [QuoteState::Matched]);
        messages.take();

        if is_requested_before_trade {
            let request_id = fixture.events.iter().rev().find_map(|event| match &event.kind {
                EventKind::Request(request) => Some(request.request_id),
                _ => None,
            });
            let prices = vec![fixture.get_bond().parse_price("99.5").unwrap()];
            let (member, request_id) = (parse_member(DEALER), request_id.unwrap());
            _ = fixture.send_call(DEALER, Call::Quote { member, request_id, prices, lifetime_ms: None });
        }
        request_and_award(&mut fixture, &repeat, member);

        let SentMessages { responses, fundings } = messages.take();
        assert_eq!(fundings, [], "is_requested_before_trade {is_requested_before_trade}");
        assert!(!responses.is_empty() && responses.iter().all(|(_, response)| response.as_quote().is_none()));
    }
}

#[test]
fn keep_the_notes_of_a_new_certified_trade_when_the_gateway_catches_up_with_the_ledger() {
    let (mut fixture, mut client, _) = create_fixture();
    let is_response = |_: &PublicKey, envelope: &Envelope| {
        (envelope.peer, envelope.channel) == (get_gateway(DEALER), Channel::LedgerResponse)
    };
    let responses = hold_messages(&mut fixture, is_response);
    fixture.run_for(2_500);
    let order = client.lock_notes(&mut fixture, HOLDING, get_decision_node(0, 5));
    report_win(&mut fixture, &order, &[4, 5, 6]);
    let waiting_order = client.sign_order(&mut fixture, MILLION);
    for index in 0..3 {
        request_and_award(&mut fixture, &waiting_order, get_decision_node(1, index));
    }
    release_messages(&mut fixture, &responses);
    let messages = record_messages(&mut fixture);

    fixture.run_for(800);
    assert_eq!(messages.borrow().fundings, []);
    fixture.run_for(1_500);
    assert_ne!(messages.borrow().fundings, []);
}

#[test]
fn fund_the_repeat_of_an_order_that_has_lost_its_notes_with_exact_ones() {
    let ((mut fixture, mut client, _), member) = (create_fixture(), get_decision_node(0, 5));
    client.lock_notes(&mut fixture, MILLION, member);
    assert_eq!(get_reserved_amount(&mut fixture), HOLDING);
    fixture.run_for(UNCERTIFIED_HOLD_MS + 200);

    let repeat = client.sign_attempt(&mut fixture, MILLION, "110", 1);
    request_and_award(&mut fixture, &repeat, member);
    fixture.run_for(500);

    assert_eq!(get_reserved_amount(&mut fixture), MILLION);
}
