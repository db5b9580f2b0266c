//! Challenges that only the decision members can answer, and the pruning of their witnesses.

use vireo_crypto::SigningKey;
use vireo_decision::{DecisionCore, StartError, peer::PeerMessage};
use vireo_protocol::{
    ChallengeBatch, Event, Mode, Signed, Submission,
    rpc::{LedgerRequest, Query, ReadRequest, SubmitStatus},
};
use vireo_prover::testing::derive_test_secret;
use vireo_runtime::{Core, Effects};

use crate::fixture::*;

fn count_events(fixture: &Fixture, is_counted: impl Fn(&Event) -> bool) -> usize {
    fixture.ledger.list_events().into_iter().filter(is_counted).count()
}

/// Certifies an order, and puts its claim on the ledger as the instruction quorum would.
fn create_claim(fixture: &mut Fixture) {
    fixture.submit_bond_order(PROMPT_DEALERS);
    submit_claim(fixture);
}

fn submit_claim(fixture: &mut Fixture) {
    fixture.wait_for_outcomes(100);
    for deposit in std::mem::take(&mut fixture.network.deposits) {
        assert_eq!(fixture.ledger.submit(&Submission::Payment(deposit)), SubmitStatus::Stored);
    }
    let (draft, _) =
        fixture.network.create_batch_draft(0, &fixture.certified_batches[0].auctions, Mode::Optimistic);
    let batch = Submission::Instructions(fixture.network.complete_batch(draft));
    assert_eq!(fixture.ledger.submit(&batch), SubmitStatus::Stored);
    fixture.run_for(150);
}

fn challenge_claim(fixture: &mut Fixture) {
    let (network_id, key) = (
        fixture.network.configuration.get_network_id(),
        SigningKey::from_secret(&derive_test_secret("challenger")),
    );
    let orders = fixture.orders.values().map(|order| order.auction.order.get_authorization());
    let claims = orders.map(|order| order.compute_nullifier(network_id)).collect();
    let body = ChallengeBatch { challenger: key.get_public_key(), claims, expiry_ms: u64::MAX };
    let signature = key.sign(&body.compute_digest(network_id));
    assert_eq!(
        fixture.ledger.submit(&Submission::Challenges(Signed { body, signature })),
        SubmitStatus::Stored
    );
    fixture.run_for(150);
    assert_eq!(count_events(fixture, |event| matches!(event, Event::ClaimChallenged { .. })), 1);
}

fn assert_claim_is_defended(fixture: &mut Fixture) {
    fixture.run_for(RESPONSE_WINDOW_MS + 500);
    assert_eq!(
        count_events(fixture, |event| matches!(event, Event::ClaimSettled { was_challenged: true, .. })),
        1
    );
}

fn restart_members(fixture: &mut Fixture, members: impl IntoIterator<Item = usize>) {
    members.into_iter().for_each(|member| fixture.simulation.restart_node(get_member_key(member)));
}

#[test]
fn defend_a_claim_with_two_signers_wiped() {
    let mut fixture = Fixture::new(1);
    create_claim(&mut fixture);
    (0..2).for_each(|member| fixture.simulation.wipe_node(get_member_key(member)));
    challenge_claim(&mut fixture);
    assert_claim_is_defended(&mut fixture);
}

#[test]
fn defend_a_claim_after_every_member_restarts_without_the_certificate() {
    let mut fixture = Fixture::new(2);
    fixture.set_tamper(|_, envelope| !matches!(envelope.decode(), Ok(PeerMessage::Certificate { .. })));
    create_claim(&mut fixture);
    (0..7).for_each(|member| fixture.simulation.roll_back_node(get_member_key(member), 1));
    challenge_claim(&mut fixture);
    restart_members(&mut fixture, 0..7);
    assert_claim_is_defended(&mut fixture);
}

#[test]
fn fetch_a_certificate_that_the_coordinator_sent_to_one_member() {
    let mut fixture = Fixture::new(3);
    let (coordinator, holder) = (get_member_key(0), get_member_key(4));
    fixture.set_tamper(move |sender, envelope| {
        *sender != coordinator
            || envelope.peer == holder
            || !matches!(envelope.decode(), Ok(PeerMessage::Certificate { .. }))
    });
    create_claim(&mut fixture);
    fixture.simulation.crash_node(coordinator);
    fixture.run_for(1_000);
    fixture.simulation.crash_node(holder);
    challenge_claim(&mut fixture);
    assert_claim_is_defended(&mut fixture);
}

#[test]
fn defend_a_late_challenge_after_a_restart_and_then_prune_everything() {
    let mut fixture = Fixture::new(4);
    create_claim(&mut fixture);
    fixture.run_for(CHALLENGE_WINDOW_MS - 400);
    challenge_claim(&mut fixture);
    fixture.run_for(2_000);
    restart_members(&mut fixture, 0..7);
    assert_claim_is_defended(&mut fixture);

    fixture.run_for(ORDER_LIFETIME_MS + RESPONSE_WINDOW_MS);
    for member in &fixture.members {
        let core = fixture.simulation.get_core(*member);
        assert_eq!((core.get_auction_count(), core.get_trade_count()), (0, 0));
    }
}

#[test]
fn defend_a_claim_that_follows_a_shortfall() {
    let mut fixture = Fixture::new(6);
    let mut auction = fixture.create_auction();
    fixture.network.sign_shortfall(&mut auction, "dealer-1");
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    submit_claim(&mut fixture);
    fixture.assert_decided_without(order_digest, "dealer-1");

    challenge_claim(&mut fixture);
    assert_claim_is_defended(&mut fixture);
}

#[test]
fn keep_a_witness_while_the_ledger_is_halted() {
    let mut fixture = Fixture::new(5);
    create_claim(&mut fixture);
    fixture.ledger.set_halted(true);
    fixture.run_for(40_000);
    restart_members(&mut fixture, 0..7);
    fixture.run_for(3_000);
    fixture.ledger.set_halted(false);
    challenge_claim(&mut fixture);
    assert_claim_is_defended(&mut fixture);
}

#[test]
fn refuse_to_start_on_an_unknown_log_entry() {
    let network = vireo_prover::testing::TestNetwork::default();
    let secret = derive_test_secret("decision-0-0");
    let result = DecisionCore::new(
        network.configuration,
        network.market,
        SigningKey::from_secret(&secret),
        &secret,
        [vec![9]],
    );
    assert_eq!(result.err(), Some(StartError::InvalidLogEntry { entry_index: 0 }));
}

#[test]
fn resume_the_disputes_only_from_a_ledger_that_has_the_logged_header() {
    let mut fixture = Fixture::new(7);
    fixture.run_for(7_000);
    let entries = fixture.simulation.list_synced_entries(get_member_key(0)).map(<[u8]>::to_vec);
    let (network, secret) = (&fixture.network, derive_test_secret("decision-0-0"));
    let (configuration, market) = (network.configuration.clone(), network.market.clone());
    let core = DecisionCore::new(configuration, market, SigningKey::from_secret(&secret), &secret, entries);

    let mut effects = Effects::default();
    core.unwrap().advance(0, &mut effects);

    let names_header =
        Vec::from_iter(effects.outbox.envelopes.iter().filter_map(|envelope| match envelope.decode() {
            Ok(LedgerRequest::Read(request @ ReadRequest { query: Query::Records { .. }, .. })) => {
                Some(request.held_header.is_some())
            }
            _ => None,
        }));
    assert!(!names_header.is_empty() && !names_header.contains(&false), "{names_header:?}");
}
