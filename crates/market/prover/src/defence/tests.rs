//! Floods of challenges against a venue's 14 defenders, with a model in place of the proofs and the ledger.

use std::collections::VecDeque;

use vireo_crypto::{Commitment, Opening, hash};
use vireo_protocol::{Decision, DecisionCertificate, Ranking, Side, TradeReference};

use super::*;
use crate::{
    RankingWitness,
    testing::{TestNetwork, derive_test_key, derive_test_secret},
};

/// One venue's share of 50,000 claims over 12 venues.
const CLAIM_COUNT: usize = 4_200;
const CLAIMS_PER_BATCH: usize = 20;
const PROVING_US_PER_CLAIM: u64 = 700;
const FINALITY_MS: u64 = 400;
const STEP_MS: u64 = 10;
/// How often a venue node reads a header.
const AUDIT_INTERVAL_MS: u64 = 2_000;

struct Flood {
    /// Indexes below seven are instruction nodes, and the others decision nodes.
    silent_nodes: &'static [usize],
    /// Whether the instruction nodes learn that the silent ones are absent, as they do of paused members.
    is_silence_detected: bool,
    /// Silent nodes answer one claim this often, in order to look as if they made progress.
    slow_answer_interval_ms: Option<u64>,
    /// The ledger verifies one submission at a time.
    ledger_us_per_claim: u64,
    /// The ledger halts for this long as soon as it has accepted the challenges.
    halt_ms: u64,
    cpu_pressure_percent: u64,
}

const HEALTHY: Flood = Flood {
    silent_nodes: &[],
    is_silence_detected: false,
    slow_answer_interval_ms: None,
    ledger_us_per_claim: 500,
    halt_ms: 0,
    cpu_pressure_percent: 0,
};

#[derive(Debug)]
struct Outcome {
    /// On ledger time.
    slowest_answer_ms: u64,
    proved_counts: [usize; 14],
    /// The most claims whose jobs started in one second.
    peak_claims_per_second: usize,
}

impl Outcome {
    fn count_proofs(&self) -> usize {
        self.proved_counts.iter().sum()
    }
}

fn create_reference(trade_digest: Digest) -> TradeReference {
    let account = PublicKey([0; 32]);
    TradeReference {
        nullifier: Nullifier(trade_digest.0),
        trade_digest,
        client: account,
        dealer: account,
        venue: 0,
    }
}

fn create_challenge(trade_digest: Digest) -> Event {
    let (reference, challenger) = (create_reference(trade_digest), PublicKey([0; 32]));
    Event::ClaimChallenged { reference, challenger, response_deadline_ms: 30_000 }
}

fn compute_trade_digest(index: usize) -> Digest {
    hash("vireo/testing", &index)
}

fn create_batch(batch_index: usize) -> DefenceBatch {
    let witness =
        RankingWitness { side: Side::Buy, winner: Opening::default(), rivals: vec![Opening::default(); 2] };
    let create_decision = |index| Decision {
        trade_digest: compute_trade_digest(batch_index * CLAIMS_PER_BATCH + index),
        ranking: Ranking { side: Side::Buy, winner: Commitment::default() },
        rivals: Vec::new(),
    };
    let decisions: Vec<_> = (0..CLAIMS_PER_BATCH).map(create_decision).collect();
    let certificate = DecisionCertificate {
        venue: 0,
        revision: 0,
        root: hash("vireo/root", &batch_index),
        signatures: Vec::new(),
    };
    DefenceBatch::new(
        Arc::new(certificate),
        decisions.iter().map(|decision| (decision, Some(&witness))),
        None,
        1_000,
    )
}

fn create_defender(configuration: &Arc<Configuration>, node_index: usize) -> Defender {
    let name = format!("{}-0-{}", ["instruction", "decision"][node_index / 7], node_index % 7);
    Defender::new(configuration.clone(), 0, &derive_test_key(&name), &derive_test_secret(&name)).unwrap()
}

fn run_flood(flood: Flood) -> Outcome {
    let configuration = TestNetwork::default().configuration;
    let mut open_trades: BTreeSet<_> = (0..CLAIM_COUNT).map(compute_trade_digest).collect();
    let mut defenders: Vec<_> = (0..14).map(|index| create_defender(&configuration, index)).collect();
    for defender in &mut defenders {
        defender.set_cpu_pressure_percent(flood.cpu_pressure_percent);
        (0..CLAIM_COUNT / CLAIMS_PER_BATCH).for_each(|index| defender.insert_batch(0, create_batch(index)));
        open_trades
            .iter()
            .for_each(|trade_digest| defender.handle_event(0, 0, &create_challenge(*trade_digest)));
    }
    // Each queue holds the time at which an item is done, with its trades.
    let mut jobs: [VecDeque<(u64, Vec<Digest>)>; 14] = Default::default();
    let mut ledger: VecDeque<(u64, Vec<Digest>)> = VecDeque::new();
    let push_work =
        |queue: &mut VecDeque<(u64, Vec<Digest>)>, now_ms: u64, trades: Vec<Digest>, cost_us: u64| {
            let start_ms = queue.back().map_or(now_ms, |(done_ms, _)| now_ms.max(*done_ms));
            queue.push_back((start_ms + trades.len() as u64 * cost_us / 1_000, trades));
        };
    let (mut proved_counts, mut counts_by_second) = ([0; 14], BTreeMap::<u64, usize>::new());
    for now_ms in (0..flood.halt_ms + 30_000).step_by(STEP_MS as usize) {
        let ledger_time_ms = now_ms.saturating_sub(flood.halt_ms);
        for (index, defender) in defenders.iter_mut().enumerate() {
            if flood.silent_nodes.contains(&index) {
                if flood.slow_answer_interval_ms.is_some_and(|interval_ms| now_ms % interval_ms == 0) {
                    let own_lanes =
                        defender.lanes.iter().filter(|(rotation, _)| defender.get_rank(**rotation) == 0);
                    let trades =
                        own_lanes.filter_map(|(_, lane)| lane.challenges.first().map(|(_, trade)| *trade));
                    push_work(&mut ledger, now_ms, trades.collect(), flood.ledger_us_per_claim);
                }
                continue;
            }
            if flood.is_silence_detected && index < 7 && now_ms == 400 {
                defender
                    .set_absent_members(std::array::from_fn(|member| flood.silent_nodes.contains(&member)));
            }
            if now_ms % AUDIT_INTERVAL_MS == 0 {
                defender.prune_witnesses(ledger_time_ms);
            }
            while let Some((_, trades)) = jobs[index].pop_front_if(|(done_ms, _)| *done_ms <= now_ms) {
                let result = DefenceResult {
                    submission: None,
                    trades: trades.iter().map(|trade| (*trade, true)).collect(),
                };
                defender.complete_job(now_ms, result);
                push_work(&mut ledger, now_ms.max(flood.halt_ms), trades, flood.ledger_us_per_claim);
            }
            for job in defender.advance(now_ms) {
                proved_counts[index] += job.tasks.len();
                *counts_by_second.entry(now_ms / 1_000).or_default() += job.tasks.len();
                let trades = job.tasks.iter().map(|task| task.trade_digest).collect();
                push_work(&mut jobs[index], now_ms, trades, PROVING_US_PER_CLAIM);
            }
        }
        while let Some((_, trades)) = ledger.pop_front_if(|(done_ms, _)| *done_ms + FINALITY_MS <= now_ms) {
            for trade_digest in trades.into_iter().filter(|trade_digest| open_trades.remove(trade_digest)) {
                let event = Event::ClaimDefended {
                    reference: create_reference(trade_digest),
                    challenger: PublicKey([0; 32]),
                };
                defenders
                    .iter_mut()
                    .for_each(|defender| defender.handle_event(now_ms, ledger_time_ms, &event));
            }
        }
        if open_trades.is_empty() {
            assert!(defenders.iter().all(|defender| defender.get_next_deadline_ms().is_none()));
            let peak_claims_per_second = counts_by_second.into_values().max().unwrap_or(0);
            let outcome =
                Outcome { slowest_answer_ms: ledger_time_ms, proved_counts, peak_claims_per_second };
            println!("{outcome:?}, {} proofs", outcome.count_proofs());
            return outcome;
        }
    }
    panic!("{} claims were not defended within the response window", open_trades.len());
}

#[test]
fn spread_a_flood_over_the_instruction_nodes_and_prove_each_claim_once() {
    let outcome = run_flood(HEALTHY);
    assert_eq!(outcome.count_proofs(), CLAIM_COUNT);
    assert!(outcome.proved_counts[..7].iter().all(|count| *count < CLAIM_COUNT / 4), "{outcome:?}");
}

#[test]
fn answer_a_flood_within_five_seconds_with_two_members_of_each_committee_paused() {
    let outcome = run_flood(Flood { silent_nodes: &[0, 1, 7, 8], is_silence_detected: true, ..HEALTHY });
    assert!(outcome.slowest_answer_ms <= 5_000 && outcome.count_proofs() == CLAIM_COUNT, "{outcome:?}");
}

#[test]
fn take_over_from_silent_members_that_seem_present() {
    let outcome = run_flood(Flood { silent_nodes: &[0, 1, 7, 8], ..HEALTHY });
    assert!(
        outcome.slowest_answer_ms <= 8_000 && outcome.count_proofs() < CLAIM_COUNT * 5 / 4,
        "{outcome:?}"
    );
}

#[test]
fn take_over_from_members_that_answer_too_slowly() {
    let outcome = run_flood(Flood { silent_nodes: &[0, 1], slow_answer_interval_ms: Some(1_000), ..HEALTHY });
    assert!(outcome.slowest_answer_ms <= 20_000, "{outcome:?}");
}

#[test]
fn answer_from_the_decision_nodes_without_any_instruction_node() {
    let outcome = run_flood(Flood { silent_nodes: &[0, 1, 2, 3, 4, 5, 6, 7, 8], ..HEALTHY });
    assert!(outcome.slowest_answer_ms <= 22_000, "{outcome:?}");
}

#[test]
fn duplicate_little_when_the_ledger_needs_half_of_the_window() {
    let slow = Flood {
        silent_nodes: &[0, 1, 7, 8],
        is_silence_detected: true,
        ledger_us_per_claim: 3_500,
        ..HEALTHY
    };
    let outcome = run_flood(slow);
    assert!(outcome.count_proofs() < CLAIM_COUNT * 3 / 2, "{outcome:?}");
}

#[test]
fn prove_nothing_again_during_a_halt_that_outlasts_the_response_window() {
    for silent_nodes in [&[][..], &[0, 1, 7, 8]] {
        let outcome = run_flood(Flood { halt_ms: 120_000, silent_nodes, ..HEALTHY });
        assert!(
            outcome.slowest_answer_ms <= 10_000 && outcome.count_proofs() < CLAIM_COUNT * 2,
            "{outcome:?}"
        );
    }
}

const PAUSED_UNDER_PRESSURE: Flood =
    Flood { silent_nodes: &[0, 1, 7, 8], is_silence_detected: true, cpu_pressure_percent: 100, ..HEALTHY };

#[test]
fn spread_a_flood_over_a_third_of_the_response_window_under_cpu_pressure() {
    let outcome = run_flood(PAUSED_UNDER_PRESSURE);
    assert!(outcome.peak_claims_per_second <= CLAIM_COUNT / 6, "{outcome:?}");
    assert!(
        outcome.slowest_answer_ms <= 11_000 && outcome.count_proofs() < CLAIM_COUNT * 21 / 20,
        "{outcome:?}"
    );
}

#[test]
fn keep_a_ledger_busy_that_needs_most_of_the_response_window_under_cpu_pressure() {
    for ledger_us_per_claim in [2_500, 3_500, 5_000, 6_000] {
        let outcome = run_flood(Flood { ledger_us_per_claim, ..PAUSED_UNDER_PRESSURE });
        let min_duration_ms = CLAIM_COUNT as u64 * ledger_us_per_claim / 1_000;
        assert!(outcome.slowest_answer_ms <= min_duration_ms + 1_000, "{outcome:?}");
    }
}

#[test]
fn take_over_from_faulty_members_under_cpu_pressure() {
    for (silent_nodes, slow_answer_interval_ms) in
        [(&[0, 1, 7, 8][..], None), (&[0, 1], Some(1_000)), (&[0, 1, 2, 3, 4, 5, 6, 7, 8], None)]
    {
        let outcome =
            run_flood(Flood { silent_nodes, slow_answer_interval_ms, cpu_pressure_percent: 100, ..HEALTHY });
        assert!(outcome.slowest_answer_ms <= 20_000, "{outcome:?}");
    }
}

/// Returns an instruction node under the full CPU pressure that holds `claim_count` claims and is first for each.
fn create_sole_defender(claim_count: usize) -> Defender {
    let mut defender = create_defender(&TestNetwork::default().configuration, 0);
    defender.set_cpu_pressure_percent(100);
    defender.set_absent_members(std::array::from_fn(|member| member != 0));
    (0..claim_count / CLAIMS_PER_BATCH).for_each(|index| defender.insert_batch(0, create_batch(index)));
    defender
}

/// Completes each job at once until none starts at `now_ms`, and returns the number of claims in them.
fn count_started_claims(defender: &mut Defender, now_ms: u64) -> usize {
    let mut claim_count = 0;
    while let jobs = defender.advance(now_ms)
        && !jobs.is_empty()
    {
        for job in jobs {
            claim_count += job.tasks.len();
            let trades = job.tasks.iter().map(|task| (task.trade_digest, true)).collect();
            defender.complete_job(now_ms, DefenceResult { submission: None, trades });
        }
    }
    claim_count
}

#[test]
fn prove_without_a_pause_when_the_challenges_are_read_after_the_target_time() {
    for (latest_time_ms, expected_range) in
        [(0, 1..=CLAIM_COUNT / 20), (10_000, CLAIM_COUNT - 128..=CLAIM_COUNT)]
    {
        let mut defender = create_sole_defender(CLAIM_COUNT);
        defender.set_latest_time_ms(latest_time_ms);
        (0..CLAIM_COUNT)
            .for_each(|index| defender.handle_event(0, 0, &create_challenge(compute_trade_digest(index))));
        let claim_count = count_started_claims(&mut defender, 0);
        assert!(expected_range.contains(&claim_count), "{claim_count} at latest_time_ms {latest_time_ms}");
    }
}

#[test]
fn prove_an_uneven_steady_flow_of_challenges_without_spreading_it() {
    // The venue makes 1,000 claims a second, and this node is first for a fifth of them.
    let mut defender = create_sole_defender(24_000);
    let (mut now_ms, mut trade_digests) = (0, (0..).map(compute_trade_digest));
    for claim_count in [100, 150, 100, 300, 120, 170] {
        for reference in trade_digests.by_ref().take(claim_count).map(create_reference) {
            let (challenger, response_deadline_ms) = (PublicKey([0; 32]), now_ms + 30_000);
            defender.handle_event(
                now_ms,
                now_ms,
                &Event::ClaimChallenged { reference, challenger, response_deadline_ms },
            );
        }
        let started_count = count_started_claims(&mut defender, now_ms);
        assert!(
            started_count >= claim_count.min(170),
            "{started_count} of {claim_count} claims have started"
        );
        assert_eq!(started_count + count_started_claims(&mut defender, now_ms + 375), claim_count);
        now_ms += 750;
    }
}

#[test]
fn answer_a_challenge_that_precedes_its_witness_and_omit_a_witness_that_does_not_open_its_leaf() {
    let mut defender = create_defender(&TestNetwork::default().configuration, 13);
    defender.handle_event(0, 0, &create_challenge(compute_trade_digest(0)));
    assert_eq!(defender.get_next_deadline_ms(), None);
    defender.insert_batch(100, create_batch(0));
    defender.prune_witnesses(20_000);
    assert!(defender.advance(20_000).is_empty());
    let jobs = defender.advance(29_000);
    assert_eq!(jobs.len(), 1);
    for job in jobs {
        assert_eq!(defender.complete_job(29_000, job.run()), None);
    }
}

#[test]
fn store_a_repeated_batch_once_until_it_expires() {
    let mut defender = create_defender(&TestNetwork::default().configuration, 0);
    (0..2).for_each(|_| defender.insert_batch(0, create_batch(0)));
    for (ledger_time_ms, expected) in [(23_999, CLAIMS_PER_BATCH), (24_000, 0)] {
        defender.prune_witnesses(ledger_time_ms);
        assert_eq!(defender.get_witness_count(), expected);
    }
}

#[test]
fn keep_the_witness_of_a_claim_in_a_full_store_and_refuse_new_claims() {
    let mut network = TestNetwork::default();
    let mut defender = create_defender(&network.configuration, 7);
    let auction = network.create_bond_auction("order");
    let defence = network.create_batch_draft(0, &[auction], vireo_protocol::Mode::Optimistic).1.remove(0);
    let (decision, certificate) = (&defence.decision.proved.decision, &defence.decision.certificate);
    let witness = RankingWitness { rivals: vec![Opening::default(); 39], ..defence.witness.clone() };
    for index in 0..600 {
        let root = compute_trade_digest(index);
        let refused = Decision { trade_digest: root, ..decision.clone() };
        let certificate = Arc::new(DecisionCertificate { root, ..DecisionCertificate::clone(certificate) });
        defender
            .insert_batch(0, DefenceBatch::new(certificate, [(&refused, Some(&witness)); 100], None, 10_000));
    }
    assert!(!defender.can_admit_claims() && !defender.can_sign_claims());
    defender.insert_batch(
        0,
        DefenceBatch::new(certificate.clone(), [(decision, Some(&defence.witness))], None, 10_001),
    );
    defender.handle_event(0, 0, &create_challenge(decision.trade_digest));

    let has_evidence = (0..30_000).step_by(500).any(|now_ms| {
        defender.prune_witnesses(now_ms);
        defender.advance(now_ms).into_iter().any(|job| defender.complete_job(now_ms, job.run()).is_some())
    });
    assert!(has_evidence);
    defender.prune_witnesses(33_000);
    assert!(defender.can_admit_claims());
}
