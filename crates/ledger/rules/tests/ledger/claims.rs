//! The challenge game and ledger time.

use vireo_crypto::Commitment;
use vireo_ledger_rules::{BlockInput, ClaimStatus, MAX_DEADLINES_PER_BLOCK};
use vireo_protocol::{
    BondBalance, BondChange, Event, Mode, OpeningBond, Party, Refusal, Side, Submission,
    limits::{MAX_CHALLENGES_PER_BATCH, MAX_EVIDENCE_PER_BATCH, MAX_INSTRUCTIONS_PER_BATCH},
};
use vireo_prover::testing::{OPENING_BOND, derive_test_key};

use crate::chain::{Chain, get_input, list_boundary_times, list_refusals};

const CHALLENGE_DEADLINE_MS: u64 = 20_000;
/// Applies to a challenge at time zero.
const RESPONSE_DEADLINE_MS: u64 = 30_000;

fn create_free_balance(available: u64) -> BondBalance {
    BondBalance { available, locked: 0 }
}

#[test]
fn return_change_at_once_and_hold_legs_in_escrow() {
    let mut chain = Chain::new();
    let (trade, effects) = chain.accept_claim();
    for party in Party::ALL {
        assert!(!chain.is_unspent(&get_input(&trade, party)));
        assert_eq!(effects.list_change_notes(party).filter(|note| chain.is_unspent(note)).count(), 1);
        assert_eq!(chain.list_leg_owners(&effects, party), []);
    }
    assert_eq!(chain.get_bond("venue-0"), BondBalance { available: OPENING_BOND - 1_000, locked: 1_000 });
    assert_eq!(chain.get_pending_weight(), 4);

    let reference = effects.reference;
    let events = chain.execute_at(CHALLENGE_DEADLINE_MS, &[]);
    assert_eq!(events, [Event::ClaimSettled { reference, was_challenged: false }]);
    assert_eq!(chain.list_leg_owners(&effects, Party::Client), [reference.dealer]);
    assert_eq!(chain.list_leg_owners(&effects, Party::Dealer), [reference.client]);
    assert_eq!(
        (chain.get_bond("venue-0"), chain.get_pending_weight()),
        (create_free_balance(OPENING_BOND), 0)
    );
}

#[test]
fn settle_from_the_challenge_deadline() {
    for (time_ms, is_before) in list_boundary_times(CHALLENGE_DEADLINE_MS) {
        let mut chain = Chain::new();
        let (trade, _) = chain.accept_claim();
        chain.execute_at(CHALLENGE_DEADLINE_MS - 2, &[]);
        assert_eq!(chain.execute_at(time_ms, &[]).is_empty(), is_before);
        assert_eq!(chain.get_claim_status(&trade), is_before.then_some(ClaimStatus::Pending));
    }
}

#[test]
fn accept_a_challenge_only_before_the_challenge_deadline() {
    for (time_ms, is_before) in list_boundary_times(CHALLENGE_DEADLINE_MS) {
        let mut chain = Chain::new();
        let (trade, effects) = chain.accept_claim();
        chain.execute_at(CHALLENGE_DEADLINE_MS - 2, &[]);
        let (reference, challenger) = (effects.reference, derive_test_key("challenger"));
        let expected = match is_before {
            true => Event::ClaimChallenged { reference, challenger, response_deadline_ms: time_ms + 30_000 },
            false => Event::ClaimSettled { reference, was_challenged: false },
        };
        assert_eq!(chain.execute_at(time_ms, &[chain.create_challenge("challenger", &trade)]), [expected]);
        assert_eq!(chain.get_bond("challenger").locked, if is_before { 100 } else { 0 });
    }
}

#[test]
fn accept_evidence_only_before_the_response_deadline() {
    for (time_ms, is_before) in list_boundary_times(RESPONSE_DEADLINE_MS) {
        let mut chain = Chain::new();
        let (trade, effects) = chain.accept_claim();
        chain.execute_now(&[chain.create_challenge("challenger", &trade)]);
        chain.execute_at(RESPONSE_DEADLINE_MS - 2, &[]);
        let events = chain.execute_at(time_ms, &[chain.create_evidence(&trade)]);
        let (reference, challenger) = (effects.reference, derive_test_key("challenger"));
        let (venue_bond, challenger_bond, cash_owner, bond_owner) = if is_before {
            let settled = Event::ClaimSettled { reference, was_challenged: true };
            assert_eq!(events, [Event::ClaimDefended { reference, challenger }, settled]);
            (OPENING_BOND + 100, OPENING_BOND - 100, reference.dealer, reference.client)
        } else {
            assert_eq!(events, [Event::ClaimRejected { reference, challenger }]);
            (OPENING_BOND - 1_000, OPENING_BOND + 1_000, reference.client, reference.dealer)
        };
        assert_eq!(chain.get_bond("venue-0"), create_free_balance(venue_bond));
        assert_eq!(chain.get_bond("challenger"), create_free_balance(challenger_bond));
        assert_eq!(chain.list_leg_owners(&effects, Party::Client), [cash_owner]);
        assert_eq!(chain.list_leg_owners(&effects, Party::Dealer), [bond_owner]);
        assert_eq!(chain.get_pending_weight(), 0);
    }
}

#[test]
fn reject_from_the_response_deadline() {
    for (time_ms, is_before) in list_boundary_times(RESPONSE_DEADLINE_MS) {
        let mut chain = Chain::new();
        let (trade, _) = chain.accept_claim();
        chain.execute_now(&[chain.create_challenge("challenger", &trade)]);
        chain.execute_at(RESPONSE_DEADLINE_MS - 2, &[]);
        chain.execute_at(time_ms, &[]);
        assert_eq!(chain.get_claim_status(&trade), is_before.then_some(ClaimStatus::Challenged));
    }
}

#[test]
fn keep_the_challenge_window_after_an_early_defence() {
    for (time_ms, is_before) in list_boundary_times(CHALLENGE_DEADLINE_MS) {
        let mut chain = Chain::new();
        let (trade, _) = chain.accept_claim();
        chain.execute_now(&[chain.create_challenge("challenger", &trade)]);
        chain.execute_now(&[chain.create_evidence(&trade)]);
        assert_eq!(chain.get_pending_weight(), 0);
        let moves = [chain.create_challenge("gateway-client-0", &trade), chain.create_evidence(&trade)];
        assert_eq!(chain.execute_at(CHALLENGE_DEADLINE_MS - 2, &moves), []);
        chain.execute_at(time_ms, &[]);
        assert_eq!(chain.get_claim_status(&trade), is_before.then_some(ClaimStatus::Defended));
    }
}

#[test]
fn honour_each_authorization_only_before_its_expiry() {
    const EXPIRY_MS: u64 = 5_000;
    for (time_ms, is_before) in list_boundary_times(EXPIRY_MS) {
        let mut chain = Chain::new();
        let (claimed_trade, _) = chain.accept_claim();
        let mut trades = chain.create_trades(3);
        trades[0].order.body.expiry_ms = EXPIRY_MS;
        trades[1].quote.body.expiry_ms = EXPIRY_MS;
        chain.builder.expiry_ms = EXPIRY_MS;
        let submissions = [
            chain.builder.create_batch(0, &trades[..2], Mode::Proven),
            chain
                .builder
                .create_transfer(get_input(&trades[2], Party::Client), derive_test_key("client-1"))
                .0,
            chain.builder.create_bond_operation(derive_test_key("venue-1"), BondChange::Withdrawal(1)),
            chain.create_challenge("challenger", &claimed_trade),
        ];
        let expected = [Refusal::Expired, Refusal::QuoteExpired, Refusal::Expired, Refusal::Expired];
        let refusals = list_refusals(&chain.execute_at(time_ms, &submissions));
        assert_eq!(refusals, if is_before { &[][..] } else { &expected });
        assert_eq!(chain.get_claim_status(&claimed_trade) == Some(ClaimStatus::Challenged), is_before);
    }
}

#[test]
fn suspend_a_venue_that_forfeits_even_to_itself() {
    for (time_ms, is_before) in list_boundary_times(RESPONSE_DEADLINE_MS + 60_000) {
        let mut chain = Chain::new();
        let (trade, _) = chain.accept_claim();
        chain.execute_now(&[chain.create_challenge("venue-0", &trade)]);
        chain.execute_at(RESPONSE_DEADLINE_MS, &[]);
        assert_eq!(chain.get_bond("venue-0"), create_free_balance(OPENING_BOND));

        let trades = chain.create_trades(3);
        let batches = [
            chain.create_batch(&trades[0], Mode::Optimistic),
            chain.create_batch(&trades[1], Mode::Proven),
            chain.builder.create_batch(1, &trades[2..], Mode::Optimistic),
        ];
        let expected = Vec::from_iter(is_before.then_some(Refusal::VenueSuspended));
        assert_eq!(list_refusals(&chain.execute_at(time_ms, &batches)), expected);
    }
}

#[test]
fn charge_and_pay_only_the_first_of_many_challengers() {
    let names: Vec<_> = (0..1_000).map(|index| format!("challenger-{index}")).collect();
    let mut chain = Chain::with_genesis(|spec| {
        spec.opening_bonds
            .extend(names.iter().map(|name| OpeningBond { account: derive_test_key(name), amount: 100 }));
    });
    let (trade, effects) = chain.accept_claim();
    assert_eq!(chain.execute_now(&[chain.create_challenge("no bond account", &trade)]), []);
    let challenges: Vec<_> = names.iter().map(|name| chain.create_challenge(name, &trade)).collect();
    assert_eq!(chain.execute_at(19_999, &challenges[..500]).len(), 1);
    assert_eq!(chain.execute_at(49_998, &challenges), []);
    let expected =
        Event::ClaimRejected { reference: effects.reference, challenger: derive_test_key(&names[0]) };
    assert_eq!(chain.execute_at(49_999, &challenges), [expected]);
    assert_eq!(chain.get_bond(&names[0]), create_free_balance(1_100));
    assert!(names[1..].iter().all(|name| chain.get_bond(name) == create_free_balance(100)));
}

#[test]
fn ignore_evidence_that_does_not_match_the_claim() {
    let mut chain = Chain::new();
    let ((trade, effects), (other_trade, _)) = (chain.accept_claim(), chain.accept_claim());
    assert_eq!(chain.execute_now(&[chain.create_evidence(&trade)]), [], "the claim is not challenged");
    chain.execute_now(&[chain.create_challenge("challenger", &trade)]);

    let (decision, other_decision) =
        (chain.builder.create_decision(&trade), chain.builder.create_decision(&other_trade));
    let mut decisions = vec![decision.clone(); 4];
    decisions[0].trade_digest = other_decision.trade_digest;
    decisions[1].ranking.winner = other_decision.ranking.winner;
    decisions[2].ranking.side = Side::Sell;
    decisions[3].rivals = vec![Commitment::default(); 4];
    let claim = effects.reference.nullifier;
    let mismatches = [
        chain.builder.create_evidence(0, decisions.into_iter().map(|decision| (claim, decision)).collect()),
        chain.builder.create_evidence(0, vec![(claim, other_decision)]),
        chain.builder.create_evidence(1, vec![(claim, decision)]),
    ];
    let set_digest = chain.ledger.get_header().set_digest;
    assert_eq!(chain.execute_now(&mismatches), []);
    assert_eq!(chain.ledger.get_header().set_digest, set_digest);
    chain.execute_now(&[chain.create_evidence(&trade)]);
    assert_eq!(chain.get_claim_status(&trade), Some(ClaimStatus::Defended));
}

#[test]
fn execute_evidence_then_challenges_then_the_rest() {
    let mut chain = Chain::new();
    let ((challenged, _), (pending, _), new) =
        (chain.accept_claim(), chain.accept_claim(), chain.create_trade());
    chain.execute_now(&[chain.create_challenge("challenger", &challenged)]);
    let events = chain.execute_now(&[
        chain.create_batch(&new, Mode::Optimistic),
        chain.create_challenge("challenger", &pending),
        chain.create_evidence(&challenged),
    ]);
    assert!(matches!(
        events[..],
        [
            Event::ClaimDefended { .. },
            Event::ClaimChallenged { .. },
            Event::ClaimAccepted { .. },
            Event::BatchExecuted { .. }
        ]
    ));
}

#[test]
fn reject_one_member_of_a_batch_and_settle_the_others() {
    let mut chain = Chain::new();
    let trades = chain.create_trades(3);
    chain.execute_now(&[chain.builder.create_batch(0, &trades, Mode::Optimistic)]);
    chain.execute_now(&[chain.create_challenge("challenger", &trades[1])]);
    let events = chain.execute_at(CHALLENGE_DEADLINE_MS, &[]);
    assert!(matches!(events[..], [Event::ClaimSettled { .. }, Event::ClaimSettled { .. }]));
    let [Event::ClaimRejected { reference, .. }] = chain.execute_at(RESPONSE_DEADLINE_MS, &[])[..] else {
        panic!()
    };
    assert_eq!(reference.nullifier, chain.builder.compute_nullifier(&trades[1]));
}

#[test]
fn advance_ledger_time_by_at_most_one_step_and_never_backwards() {
    let mut chain = Chain::new();
    let (trade, _) = chain.accept_claim();
    for (wall_time_ms, expected_wall_time_ms, expected_time_ms) in [
        (400, 400, 400),
        (120_400, 120_400, 1_400),
        (120_500, 120_500, 1_500),
        (7, 7, 1_500),
        (107, 107, 1_600),
    ] {
        let input = BlockInput {
            block_digest: Default::default(),
            wall_time_ms,
            certified_height: 0,
            submissions: &[],
        };
        let header = chain.ledger.execute_block(input).unwrap().header;
        assert_eq!((header.wall_time_ms, header.ledger_time_ms), (expected_wall_time_ms, expected_time_ms));
    }
    assert_eq!(chain.get_claim_status(&trade), Some(ClaimStatus::Pending));
}

/// Has venue 0 lock its whole bond in `count` claims at time zero.
fn create_claim_burst(count: usize) -> (Chain, Vec<vireo_protocol::Trade>) {
    let mut chain = Chain::with_genesis(|spec| {
        spec.opening_bonds.iter_mut().for_each(|bond| bond.amount = 1_000 * count as u64);
    });
    let mut trades = Vec::new();
    while trades.len() < count {
        let batch = chain.create_trades(MAX_INSTRUCTIONS_PER_BATCH.min(count - trades.len()));
        chain.execute_now(&[chain.builder.create_batch(0, &batch, Mode::Optimistic)]);
        trades.extend(batch);
    }
    assert_eq!(chain.get_bond("venue-0"), BondBalance { available: 0, locked: 1_000 * count as u64 });
    (chain, trades)
}

#[test]
fn bound_the_deadlines_of_a_block_and_refuse_moves_on_the_rest() {
    let (mut chain, trades) = create_claim_burst(MAX_DEADLINES_PER_BLOCK + 3);
    assert_eq!(chain.execute_at(CHALLENGE_DEADLINE_MS, &[]).len(), MAX_DEADLINES_PER_BLOCK);
    let overdue_trade = trades.iter().find(|trade| chain.get_claim_status(trade).is_some()).unwrap();
    let events = chain.execute_now(&[chain.create_challenge("challenger", overdue_trade)]);
    assert_eq!(events.len(), 3);
    assert!(events.iter().all(|event| matches!(event, Event::ClaimSettled { was_challenged: false, .. })));
}

#[test]
fn defend_a_flood_of_late_challenges_without_a_free_bond() {
    const CLAIM_COUNT: usize = 50_000;
    let (mut chain, trades) = create_claim_burst(CLAIM_COUNT);
    let builder = &chain.builder;
    let items: Vec<_> = trades
        .iter()
        .map(|trade| (builder.compute_nullifier(trade), builder.create_decision(trade)))
        .collect();
    let create_challenges = |items: &[(_, _)]| {
        builder
            .create_challenges(derive_test_key("challenger"), items.iter().map(|(claim, _)| *claim).collect())
    };
    let challenges: Vec<Submission> = items.chunks(MAX_CHALLENGES_PER_BATCH).map(create_challenges).collect();
    let evidence: Vec<Submission> = items
        .chunks(MAX_EVIDENCE_PER_BATCH)
        .map(|items| builder.create_evidence(0, items.to_vec()))
        .collect();

    assert_eq!(chain.execute_at(19_900, &challenges).len(), CLAIM_COUNT);
    for (index, batches) in evidence.chunks(4).enumerate() {
        chain.execute_at(25_000 + 1_000 * index as u64, batches);
    }
    assert!(chain.ledger.get_storage().claims.is_empty());
    assert_eq!(chain.get_bond("venue-0"), create_free_balance(1_100 * CLAIM_COUNT as u64));
    assert_eq!(chain.get_bond("challenger"), create_free_balance(900 * CLAIM_COUNT as u64));
}

/// A challenge batch is not consumed, because an order has one claim and a claim has one challenge.
#[test]
fn charge_nothing_for_a_replayed_challenge_at_any_stage() {
    let mut chain = Chain::new();
    let (trade, _) = chain.accept_claim();
    let challenge = [chain.create_challenge("challenger", &trade)];
    assert_eq!(chain.execute_now(&challenge).len(), 1);

    assert_eq!(chain.execute_now(&challenge), []);
    chain.execute_now(&[chain.create_evidence(&trade)]);
    assert_eq!(chain.execute_now(&challenge), []);
    chain.execute_at(CHALLENGE_DEADLINE_MS, &[]);
    assert_eq!(chain.execute_now(&challenge), []);
    assert_eq!(chain.get_bond("challenger"), create_free_balance(OPENING_BOND - 100));
}
