//! False claims and challenges.

use vireo_crypto::PublicKey;
use vireo_gateway::api::*;
use vireo_market::messages::{Award, ToMember, ToVenue};
use vireo_protocol::{
    BondBalance, Event, Mode, Parameters,
    wire::{Channel, Envelope},
};
use vireo_prover::{
    BatchDraft,
    testing::{BOND_ID, OPENING_BOND, derive_test_key, get_quote_mut},
};

use crate::fixture::*;

/// Runs an auction, and returns a claim for its losing quote in place of the certified one.
pub fn create_false_claim(fixture: &mut Fixture) -> BatchDraft {
    fixture.is_instructing = false;
    fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap();
    fixture.run_until(|fixture| !fixture.auctions.is_empty());
    fixture.is_instructing = true;
    let (venue, mut auction) = fixture.auctions.pop().unwrap();
    // The corrupt venue also awards the worse quote, and omits the better one. The ledger sees no waiver.
    let (order_digest, dealer) =
        (fixture.network.compute_order_digest(&auction.order), derive_test_key(DEALERS[0]));
    let award = ToMember::Awards(vec![Award { order_digest, dealer, resent: None }]);
    fixture.simulation.take_recorded_messages(Channel::ToVenue);
    fixture
        .simulation
        .send_message(get_decision_node(venue, venue.into()), Envelope::new(get_gateway(DEALERS[0]), &award));
    fixture.run_for(50);
    *get_quote_mut(&mut auction, DEALERS[0]).1 =
        fixture.simulation.take_recorded_messages(Channel::ToVenue).iter().find_map(
            |envelope| match envelope.decode() {
                Ok(ToVenue::Fundings(mut fundings)) => Some(fundings.remove(0).2),
                _ => None,
            },
        );
    let auction = fixture.network.waive_dealer(&auction, DEALERS[1]);
    fixture.network.create_batch_draft(venue, &[auction], Mode::Optimistic).0
}

pub fn wait_for_rejection(fixture: &mut Fixture) -> TradeStatus {
    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    let OrderState::Traded(trade) = state else { panic!("the order ended as {state:?}") };
    assert!(matches!(trade.stage, TradeStage::Rejected(_)) && trade.was_challenged, "{trade:?}");
    trade
}

#[test]
fn challenge_a_false_claim_after_a_restart_and_collect_its_bond() {
    let mut fixture = Fixture::new_funded(1);
    let claim = create_false_claim(&mut fixture);
    fixture.simulation.crash_node(get_gateway(DEALERS[0]));
    fixture.submit_batch(claim);
    fixture.run_for(200);
    fixture.simulation.restart_node(get_gateway(CLIENT));

    wait_for_rejection(&mut fixture);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    let reply = fixture.send_call(CLIENT, Call::GetBond { account: get_gateway(CLIENT), min_height: 0 });
    let expected_balance =
        BondBalance { available: OPENING_BOND + Parameters::default().claim_bond, locked: 0 };
    assert!(matches!(reply, Ok(Reply::Bond(report)) if report.balance == expected_balance), "{reply:?}");
}

/// Returns a network with the default challenge window in which one honest claim has just been accepted.
fn create_pending_claim(seed: u64) -> Fixture {
    let window_ms = Parameters::default().challenge_window_ms;
    let mut fixture = Fixture::with_challenge_window(seed, window_ms).fund_members();
    fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap();
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    fixture
}

/// Crashes the decision nodes, which it returns, and restarts the winner's gateway from its synced entries.
fn simulate_power_loss(fixture: &mut Fixture) -> Vec<PublicKey> {
    let nodes: Vec<_> =
        fixture.network.configuration.venues.iter().flat_map(|venue| venue.decision_nodes).collect();
    nodes.iter().for_each(|node| fixture.simulation.crash_node(*node));
    let gateway = get_gateway(DEALERS[1]);
    let synced_count = fixture.simulation.list_synced_entries(gateway).len();
    fixture.simulation.roll_back_node(gateway, synced_count);
    fixture.simulation.restart_node(gateway);
    nodes
}

#[test]
fn fetch_a_decision_until_its_venue_has_restarted() {
    let mut fixture = create_pending_claim(4);
    let nodes = simulate_power_loss(&mut fixture);

    fixture.run_for(8_000);
    nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));

    assert!(!fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn keep_a_claim_backed_across_a_power_loss_while_its_venue_is_down() {
    let mut fixture = create_pending_claim(5);
    fixture.run_for(2_000);

    simulate_power_loss(&mut fixture);

    assert!(!fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn wait_for_a_restarting_venue_after_a_wipe_in_the_second_half_of_the_window() {
    let mut fixture = create_pending_claim(7);
    fixture.run_for(10_000);
    let nodes = simulate_power_loss(&mut fixture);
    fixture.simulation.wipe_node(get_gateway(DEALERS[1]));
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));

    fixture.run_for(4_000);
    nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));

    assert!(!fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn wait_for_a_venue_that_is_connected_but_slow_after_a_wipe() {
    let mut fixture = create_pending_claim(9);
    fixture.run_for(10_000);
    fixture.simulation.wipe_node(get_gateway(DEALERS[1]));
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    let nodes: Vec<_> =
        fixture.network.configuration.venues.iter().flat_map(|venue| venue.decision_nodes).collect();
    nodes.iter().for_each(|node| fixture.simulation.pause_node(*node));

    fixture.run_for(4_000);
    nodes.into_iter().for_each(|node| fixture.simulation.resume_node(node));

    assert!(!fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn challenge_a_false_claim_after_a_wipe_at_once_unless_its_venue_is_down() {
    for (crashed_count, expected_delay_ms) in [(2, 0..3_000), (7, 4_000..7_000)] {
        let window_ms = Parameters::default().challenge_window_ms;
        let mut fixture = Fixture::with_challenge_window(8, window_ms).fund_members();
        let claim = create_false_claim(&mut fixture);
        [CLIENT, DEALERS[0]].into_iter().for_each(|member| fixture.simulation.wipe_node(get_gateway(member)));
        fixture.submit_batch(claim);
        fixture.run_for(10_000);
        for venue in &fixture.network.configuration.venues {
            venue.decision_nodes[..crashed_count]
                .iter()
                .for_each(|node| fixture.simulation.crash_node(*node));
        }
        fixture.simulation.restart_node(get_gateway(CLIENT));
        let restarted_ms = fixture.simulation.get_time_ms();

        fixture.run_until(|fixture| {
            fixture.count_events(|event| matches!(event, Event::ClaimChallenged { .. })) == 1
        });

        let delay_ms = fixture.simulation.get_time_ms() - restarted_ms;
        assert!(
            expected_delay_ms.contains(&delay_ms),
            "delay_ms is {delay_ms} for crashed_count {crashed_count}"
        );
    }
}

#[test]
fn challenge_a_false_claim_with_the_expected_margin_in_every_window() {
    for (window_ms, min_margin_ms) in
        [(3_000, 1_000), (5_000, 2_000), (15_000, 8_000), (20_000, 9_000), (60_000, 29_000)]
    {
        let mut fixture = Fixture::with_challenge_window(6, window_ms).fund_members();
        let claim = create_false_claim(&mut fixture);
        fixture.submit_batch(claim);

        fixture.run_until(|fixture| {
            fixture.count_events(|event| matches!(event, Event::ClaimChallenged { .. })) == 1
        });

        let challenged_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
        let margin_ms =
            wait_for_rejection(&mut fixture).challenge_deadline_ledger_ms.unwrap() - challenged_ms;
        assert!(margin_ms >= min_margin_ms, "margin_ms is {margin_ms} for window_ms {window_ms}");
    }
}

#[test]
fn spend_the_refund_of_a_false_claim_with_invalid_memos() {
    let mut fixture = Fixture::new_funded(2);
    let mut claim = create_false_claim(&mut fixture);
    claim.instructions[0].trade.client_memo.0.fill(7);
    claim.instructions[0].trade.dealer_memo.0.fill(7);
    fixture.submit_batch(claim);

    assert!(wait_for_rejection(&mut fixture).lines.is_empty());

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    assert_eq!(fixture.get_balance(DEALERS[0], BOND_ID), [10 * MILLION, 0, 0, 0]);
    fixture.prices.insert(DEALERS[0], "99");
    fixture.submit_order(&create_order("b", 10 * MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("b", DEALERS[0]);
    assert_eq!(
        fixture.get_balance(CLIENT, "USD"),
        [11 * MILLION - fixture.compute_cash(10 * MILLION, "99"), 0, 0, 0]
    );
}

#[test]
#[should_panic(expected = "the order ended as Failed { failure: Unfunded")]
fn trade_an_order_on_change_that_a_false_claim_with_invalid_memos_hides() {
    let mut fixture = Fixture::new_funded(2);
    let mut claim = create_false_claim(&mut fixture);
    claim.instructions[0].trade.client_memo.0.fill(7);
    claim.instructions[0].trade.dealer_memo.0.fill(7);
    fixture.submit_batch(claim);
    fixture.run_for(100);

    fixture
        .submit_order(&NewOrder {
            lifetime_ms: Some(120_000),
            ..create_order("b", 9 * MILLION, Mode::Proven)
        })
        .unwrap();

    let state = fixture.wait_for_state("b", OrderStatus::is_final);
    assert!(matches!(state, OrderState::Traded(_)), "the order ended as {state:?}");
}

#[test]
fn report_a_challenged_claim_that_its_venue_defends() {
    let mut fixture = Fixture::new_funded(3);
    let nullifier =
        fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap().status.nullifier;
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));

    let reply = fixture.send_call(DEALERS[0], Call::Challenge { claims: vec![nullifier] });

    assert_eq!(reply, Ok(Reply::ChallengesStored));
    assert!(fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
    let stages: Vec<_> = (fixture.list_order_statuses("a").into_iter())
        .filter_map(|status| match &status.state {
            OrderState::Traded(trade) => Some(trade.stage),
            _ => None,
        })
        .collect();
    assert!(
        matches!(
            stages[..],
            [
                TradeStage::Pending,
                TradeStage::Challenged { .. },
                TradeStage::Defended,
                TradeStage::Settled(_)
            ]
        ),
        "{stages:?}"
    );
}

#[test]
fn refuse_a_members_challenge_only_if_it_cannot_apply() {
    for stored_count in [0, 10] {
        let mut fixture = Fixture::with_challenge_window(11, 20_000).fund_members();
        let order = create_order("a", MILLION, Mode::Optimistic);
        let claims = vec![fixture.submit_order(&order).unwrap().status.nullifier];
        fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));
        let nodes = fixture.network.configuration.settlement_nodes;
        fixture.simulation.set_message_filter(move |_, envelope| {
            !matches!(envelope.decode(), Ok(vireo_protocol::rpc::LedgerRequest::Submit(_)))
                || nodes[..stored_count].contains(&envelope.peer)
        });

        let call = Call::ChallengeForMember { member: parse_member(DEALERS[0]), claims };
        let code = fixture.send_call(DEALERS[0], call).unwrap_err().code;
        fixture.simulation.set_message_filter(|_, _| true);
        fixture.run_for(5_000);

        let challenge_count = fixture.count_events(|event| matches!(event, Event::ClaimChallenged { .. }));
        let expected = if stored_count == 0 { (ErrorCode::NotFound, 0) } else { (ErrorCode::Timeout, 1) };
        assert_eq!((code, challenge_count), expected);
    }
}

/// Returns the error of `member`'s challenge of a settled claim, optionally beside its gateway's challenge of another.
fn challenge_settled_claim(member: &'static str, has_other_challenge: bool) -> ErrorCode {
    let mut fixture = Fixture::new_funded(3);
    let start_claim = |fixture: &mut Fixture, order_id| {
        let report = fixture.submit_order(&create_order(order_id, MILLION, Mode::Optimistic)).unwrap();
        fixture.wait_for_state(order_id, |status| matches!(status.state, OrderState::Traded(_)));
        vec![report.status.nullifier]
    };
    let claims = start_claim(&mut fixture, "a");
    fixture.wait_for_settlement("a", DEALERS[1]);
    let other_claims = start_claim(&mut fixture, "b");
    // Unlike the mock, a settlement node ignores the challenge of a claim that is not pending.
    let settled_bytes = borsh::to_vec(&claims[0]).unwrap();
    fixture.simulation.set_message_filter(move |_, envelope| {
        !matches!(envelope.decode(), Ok(vireo_protocol::rpc::LedgerRequest::Submit(_)))
            || !envelope.payload.windows(settled_bytes.len()).any(|bytes| bytes == settled_bytes)
    });

    let call_id =
        fixture.start_call(member, Call::ChallengeForMember { member: parse_member(member), claims });
    if has_other_challenge {
        fixture.send_call(member, Call::Challenge { claims: other_claims }).unwrap();
    }
    fixture.wait_for_reply(call_id).unwrap_err().code
}

#[test]
fn refuse_a_clients_challenge_of_its_settled_claim_beside_another_challenge() {
    assert_eq!(challenge_settled_claim(CLIENT, true), ErrorCode::NotFound);
}

#[test]
#[should_panic(expected = "the error code is Timeout")]
fn refuse_a_dealers_challenge_of_a_settled_claim_beside_another_challenge() {
    assert_eq!(challenge_settled_claim(DEALERS[1], false), ErrorCode::NotFound);

    let code = challenge_settled_claim(DEALERS[1], true);

    assert_eq!(code, ErrorCode::NotFound, "the error code is {code:?}");
}
