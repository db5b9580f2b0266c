use vireo_ledger_rules::{ClaimStatus, ClaimSummary, derive_submission_unchecked};
use vireo_protocol::{ChallengeBatch, Nullifier, Signed};

use super::{
    fetcher::{FETCH_DELAY_MS, FETCH_RETRY_MS, FETCH_TIMEOUT_MS, MAX_MISSING_PER_PEER},
    queue::{MAX_UNANNOUNCED_STANDBY_MS, PENALTY_MS},
    verifier_selector::STANDBY_DELAY_MS,
    *,
};
use crate::{
    pacing::{MAX_BLOCK_INTERVAL_MS, MIN_ROUND_INTERVAL_MS},
    test_support::{TestHints, create_candidate, create_digest, create_genesis, create_node_key},
};

const CLIENT: Source = Source::KnownClient(PublicKey([1; 32]));
const PEER: Source = Source::Peer(PublicKey([2; 32]));
const BUSY: SubmitStatus = SubmitStatus::Busy { retry_after_ms: BUSY_RETRY_MS };
const MIB: usize = 1 << 20;
const ROUND_INTERVAL_MS: u64 = MIN_ROUND_INTERVAL_MS;

fn create_mempool() -> Mempool {
    Mempool::new(0, 1, 0)
}

/// Returns a candidate with the given rank and size. The mempool never decodes `encoded`.
fn create_ranked(index: u64, lane: Lane, deadline_ms: u64, byte_count: usize) -> Candidate {
    let encoded = EncodedSubmission(vec![0; byte_count].into());
    Candidate { lane, deadline_ms, encoded, ..create_candidate(index) }
}

fn list_statuses(mempool: &mut Mempool) -> Vec<SubmitStatus> {
    mempool.take_replies().into_iter().map(|(_, _, status)| status).collect()
}

/// Runs the rounds that are due at `now_ms`, and returns the digests that they verified, in order.
#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn run_rounds(mempool: &mut Mempool, now_ms: u64) -> Vec<Digest> {
    let mut digests = Vec::new();
    while let Some(round) = mempool.take_round(now_ms) {
        let derive = |item: &RoundItem| {
            (item.digest, Ok(derive_submission_unchecked(&create_genesis(), &item.submission).unwrap()))
        };
        let records = mempool.finish_round(now_ms, round.kind, round.items.iter().map(derive).collect());
        digests.extend(records.iter().map(|record| record.digest));
    }
    digests
}

/// Admits, verifies and syncs `candidate`, and has `peer_count` peers announce it.
fn store_candidate(mempool: &mut Mempool, candidate: Candidate, peer_count: usize) -> Digest {
    let (digest, now_ms) = (candidate.digest, mempool.next_sequence * ROUND_INTERVAL_MS);
    mempool.admit(now_ms, CLIENT, candidate);
    let verified = run_rounds(mempool, now_ms);
    assert_eq!(mempool.mark_synced(now_ms, verified), [digest]);
    (1..=peer_count).for_each(|peer| mempool.add_holder(now_ms, digest, peer));
    digest
}

#[test]
fn acknowledge_serve_and_vote_only_after_verification_and_sync() {
    let mut mempool = create_mempool();
    let digest = create_candidate(0).digest;
    mempool.admit(0, CLIENT, create_candidate(0));
    (1..16).for_each(|peer| mempool.add_holder(0, digest, peer));
    assert!(mempool.get_encoded(&digest).is_none());

    let verified = run_rounds(&mut mempool, 0);
    assert!(list_statuses(&mut mempool).is_empty());
    assert_eq!(mempool.check_availability(&[digest]), Availability::Pending);
    assert!(mempool.select_submissions(|_| true).is_empty());

    mempool.mark_synced(0, verified);
    assert_eq!(list_statuses(&mut mempool), [SubmitStatus::Stored]);
    assert_eq!(mempool.check_availability(&[digest]), Availability::Stored);
    assert_eq!(mempool.select_submissions(|_| true), [digest]);
}

#[test]
fn propose_only_with_eleven_holders_and_outside_every_ancestor() {
    let mut mempool = create_mempool();
    let digests = [(0, 9), (1, 10), (2, 10), (3, 10)]
        .map(|(index, peer_count)| store_candidate(&mut mempool, create_candidate(index), peer_count));
    mempool.mark_finalized(0, 1, &digests[1..2]);
    mempool.add_holder(0, digests[1], 15);
    assert_eq!(mempool.select_submissions(|digest| *digest != digests[2]), [digests[3]]);
}

#[test]
fn propose_a_new_batch_behind_more_ineligible_ones_than_fit_in_a_block() {
    let mut mempool = create_mempool();
    let digests = [0, 1, 2, 3]
        .map(|index| store_candidate(&mut mempool, create_ranked(index, Lane::Instructions, 0, 3 * MIB), 10));
    assert!(!mempool.select_submissions(|_| true).contains(&digests[3]));

    assert_eq!(mempool.select_submissions(|digest| *digest == digests[3]), [digests[3]]);
}

#[test]
fn reserve_block_capacity_for_disputes_in_deadline_order() {
    let mut mempool = create_mempool();
    let ranks = [
        (Lane::Instructions, 0),
        (Lane::Instructions, 0),
        (Lane::Instructions, 0),
        (Lane::Evidence, 30),
        (Lane::Challenges, 5),
        (Lane::Evidence, 20),
        (Lane::Evidence, 10),
    ];
    let digests: Vec<Digest> = ((0..).zip(ranks))
        .map(|(index, (lane, deadline_ms))| {
            store_candidate(
                &mut mempool,
                create_ranked(
                    index,
                    lane,
                    deadline_ms,
                    if lane == Lane::Challenges { MIB / 2 } else { 3 * MIB },
                ),
                10,
            )
        })
        .collect();
    let selected = mempool.select_submissions(|_| true);
    assert_eq!(selected, [6, 5, 4, 0, 1].map(|index| digests[index]));
    assert_eq!(mempool.check_availability(&selected), Availability::Stored);
    assert_eq!(mempool.check_availability(&digests), Availability::OverCapacity);
}

#[test]
fn batch_submissions_into_paced_rounds() {
    let mut mempool = create_mempool();
    mempool.admit(0, CLIENT, create_candidate(0));
    assert_eq!(run_rounds(&mut mempool, 0).len(), 1);
    (1..4).for_each(|index| mempool.admit(index, CLIENT, create_candidate(index)));
    assert!(mempool.take_round(ROUND_INTERVAL_MS - 1).is_none());
    assert_eq!(mempool.get_next_deadline_ms(), Some(ROUND_INTERVAL_MS));
    assert_eq!(mempool.take_round(ROUND_INTERVAL_MS).unwrap().items.len(), 3);
}

#[test]
fn space_rounds_by_the_cpu_pressure_unless_they_are_full() {
    for (byte_count, pressure, expected_ms) in [
        (100, CpuPressure::NONE, ROUND_INTERVAL_MS),
        (MIB / 8, CpuPressure::from_percent(10), ROUND_INTERVAL_MS),
        (MIB / 8, CpuPressure::from_percent(20), 36),
        (MIB / 8, CpuPressure::from_percent(50), 60),
        (MIB / 8, CpuPressure::MAX, MAX_BLOCK_INTERVAL_MS),
        (MIB, CpuPressure::MAX, 0),
    ] {
        let mut mempool = create_mempool();
        mempool.set_cpu_pressure(pressure);
        mempool.admit(0, CLIENT, create_candidate(0));
        assert_eq!(run_rounds(&mut mempool, 0).len(), 1);
        mempool.admit(0, CLIENT, create_ranked(1, Lane::Instructions, 0, byte_count));
        assert_eq!(mempool.get_next_deadline_ms(), Some(expected_ms));
    }
}

#[test]
fn propose_no_instructions_before_an_earlier_payment_that_a_quorum_has_stored() {
    let (mut mempool, payment) = (create_mempool(), create_candidate(1).digest);
    let earlier = store_candidate(&mut mempool, create_ranked(0, Lane::Instructions, 0, 1), 10);
    mempool.admit(ROUND_INTERVAL_MS, CLIENT, create_candidate(1));
    let verified = run_rounds(&mut mempool, ROUND_INTERVAL_MS);
    let later = store_candidate(&mut mempool, create_ranked(2, Lane::Instructions, 0, 1), 10);
    (1..=10).for_each(|peer| mempool.add_holder(200, payment, peer));
    assert_eq!(mempool.select_submissions(|_| true), [earlier, later]);

    mempool.add_holder(200, payment, 11);
    assert_eq!(mempool.select_submissions(|_| true), [earlier]);
    mempool.mark_synced(200, verified);
    assert_eq!(mempool.select_submissions(|_| true), [payment, earlier, later]);
}

#[test]
fn verify_disputes_while_every_general_worker_is_busy() {
    let mut mempool = create_mempool();
    (0..3).for_each(|index| mempool.admit(0, CLIENT, create_ranked(index, Lane::Instructions, 0, MIB)));
    assert_eq!(mempool.take_round(0).unwrap().kind, RoundKind::General);
    assert!(mempool.take_round(0).is_none());
    mempool.admit(0, CLIENT, create_ranked(9, Lane::Evidence, 0, 100));
    assert_eq!(mempool.take_round(0).unwrap().kind, RoundKind::Dispute);
}

#[test]
fn verify_trades_at_once_beside_a_backlog_of_netting_that_waits_for_cpu_time() {
    let mut mempool = create_mempool();
    mempool.queue.cpu_pressure = vireo_runtime::CpuPressure::MAX;
    let netting = [0, 1, 2].map(|index| create_ranked(index, Lane::Netting, 0, MIB / 2));
    let trade = create_ranked(3, Lane::Instructions, 0, MIB);
    let (netting_digests, trade_digest) =
        (netting.each_ref().map(|candidate| candidate.digest), trade.digest);
    netting.into_iter().chain([trade]).for_each(|candidate| mempool.admit(0, CLIENT, candidate));

    assert_eq!(run_rounds(&mut mempool, 0), [trade_digest, netting_digests[0]]);
    assert_eq!(run_rounds(&mut mempool, 300), []);
    // One that 11 other nodes have verified can be in the next block.
    (1..=11).for_each(|peer| mempool.add_holder(300, netting_digests[2], peer));
    assert_eq!(run_rounds(&mut mempool, 300), [netting_digests[2]]);
    assert_eq!(run_rounds(&mut mempool, 350), [netting_digests[1]]);
}

#[test]
fn refuse_overload_in_the_order_of_admission_classes() {
    let mut mempool = create_mempool();
    let mut indexes = 0..;
    let mut count_admitted = |create_source: fn(PublicKey) -> Source, is_announced: bool| {
        let is_admitted = |index: &u64| {
            let candidate = create_ranked(*index, Lane::Operations, 0, MIB);
            if is_announced {
                mempool.add_holder(0, candidate.digest, 1);
            }
            mempool.admit(0, create_source(PublicKey(create_digest(*index).0)), candidate);
            list_statuses(&mut mempool) != [BUSY]
        };
        indexes.by_ref().take_while(is_admitted).count()
    };
    assert_eq!(count_admitted(Source::Client, false), 4);
    assert_eq!(count_admitted(Source::KnownClient, false), 4);
    assert_eq!(count_admitted(Source::Client, true), 8);

    let finalized = create_ranked(1_000, Lane::Operations, 0, MIB);
    let digest = finalized.digest;
    mempool.mark_finalized(0, 1, &[digest]);
    mempool.admit(0, PEER, finalized);
    let first_item = &mempool.take_round(0).unwrap().items[0];
    assert_eq!((first_item.digest, first_item.is_attested), (digest, true));
}

#[test]
fn throttle_the_source_of_an_invalid_submission() {
    let mut mempool = create_mempool();
    mempool.admit(0, CLIENT, create_candidate(0));
    let digest = mempool.take_round(0).unwrap().items[0].digest;
    assert!(
        mempool
            .finish_round(0, RoundKind::General, vec![(digest, Err(InvalidReason::InvalidProof))])
            .is_empty()
    );
    mempool.admit(PENALTY_MS - 1, CLIENT, create_candidate(1));
    mempool.admit(PENALTY_MS, CLIENT, create_candidate(1));
    assert_eq!(
        list_statuses(&mut mempool),
        [SubmitStatus::Invalid { reason: InvalidReason::InvalidProof }, BUSY]
    );
    assert_eq!(mempool.entries.len(), 1);
}

#[test]
fn ignore_a_hint_once_a_peer_has_announced_the_submission() {
    let mut mempool = create_mempool();
    let create_refused = || Candidate { refusal: Some(BUSY), ..create_candidate(0) };
    mempool.admit(0, CLIENT, create_refused());
    assert_eq!(list_statuses(&mut mempool), [BUSY]);
    mempool.add_holder(0, create_refused().digest, 1);
    mempool.admit(0, CLIENT, create_refused());
    assert_eq!(run_rounds(&mut mempool, 0).len(), 1);
}

#[test]
fn store_a_prohibited_submission_only_for_a_finalized_block() {
    let mut mempool = create_mempool();
    let create_prohibited = || Candidate { refusal: Some(BUSY), is_prohibited: true, ..create_candidate(0) };
    let digest = create_prohibited().digest;
    (1..=5).for_each(|peer| mempool.add_holder(0, digest, peer));
    mempool.admit(0, CLIENT, create_prohibited());
    mempool.require_submissions(0, &[digest], Requirement::Proposed { height: 1, leader: 1 });
    mempool.admit(0, CLIENT, create_prohibited());
    assert!(mempool.entries.is_empty());
    mempool.mark_finalized(0, 1, &[digest]);
    mempool.admit(0, CLIENT, create_prohibited());
    assert_eq!(run_rounds(&mut mempool, 0).len(), 1);
}

#[test]
fn fetch_an_announced_submission_from_each_holder_in_turn() {
    let mut mempool = create_mempool();
    let digest = create_digest(0);
    [3, 7].into_iter().for_each(|peer| mempool.add_holder(0, digest, peer));
    assert!(mempool.take_requests(FETCH_DELAY_MS - 1, NodeSet::default()).is_empty());
    for (retry_index, peer) in (0..).zip([3, 7, 3]) {
        let requests =
            mempool.take_requests(FETCH_DELAY_MS + retry_index * FETCH_RETRY_MS, NodeSet::default());
        assert_eq!(requests, BTreeMap::from([(peer, vec![digest])]));
    }
    assert!(mempool.take_requests(FETCH_TIMEOUT_MS, NodeSet::default()).is_empty());
    assert_eq!(mempool.get_next_deadline_ms(), None);
}

#[test]
fn fetch_nothing_from_a_silent_peer() {
    let mut mempool = create_mempool();
    mempool.mark_finalized(0, 1, &[create_digest(0)]);
    let requests = mempool.take_requests(0, NodeSet::ALL.filter(|peer| peer <= 4));
    assert_eq!(Vec::from_iter(requests.into_keys()), [5]);
}

#[test]
fn fetch_a_finalized_submission_until_its_height_is_certified() {
    let mut mempool = create_mempool();
    mempool.mark_finalized(0, 1, &[create_digest(0)]);
    assert_eq!(mempool.take_requests(0, NodeSet::default()).len(), 1);
    assert_eq!(mempool.take_requests(10 * FETCH_TIMEOUT_MS, NodeSet::default()).len(), 1);
    mempool.set_certified_height(1);
    assert!(mempool.take_requests(20 * FETCH_TIMEOUT_MS, NodeSet::default()).is_empty());
}

#[test]
fn bound_what_one_peer_announces_or_pushes() {
    let mut mempool = create_mempool();
    (0..2 * MAX_MISSING_PER_PEER as u64).for_each(|index| mempool.add_holder(0, create_digest(index), 1));
    mempool.add_holder(0, create_digest(u64::MAX), 2);
    let requests = mempool.take_requests(FETCH_DELAY_MS, NodeSet::default());
    assert_eq!((requests[&1].len(), requests[&2].len()), (MAX_MISSING_PER_PEER, 1));

    mempool.admit(0, PEER, create_candidate(0));
    assert!(mempool.entries.is_empty());
}

#[test]
fn keep_a_submission_until_it_is_certified_or_expires() {
    let mut mempool = create_mempool();
    let [finalized, proposed, unnamed] =
        [0, 1, 2].map(|index| store_candidate(&mut mempool, create_candidate(index), 10));
    let height = TIME_TO_LIVE_BLOCKS + 1;
    mempool.mark_finalized(0, height, &[finalized]);
    mempool.require_submissions(0, &[proposed], Requirement::Proposed { height, leader: 1 });
    mempool.set_certified_height(TIME_TO_LIVE_BLOCKS);
    assert_eq!(
        [finalized, proposed, unnamed].map(|digest| mempool.get_encoded(&digest).is_some()),
        [true, true, false]
    );
    assert_eq!(mempool.get_lowest_sequence(), 0);

    mempool.set_certified_height(height);
    assert_eq!((mempool.get_lowest_sequence(), mempool.lane_bytes), (3, [0; 5]));
    mempool.take_replies();
    mempool.admit(0, CLIENT, create_candidate(0));
    assert_eq!(list_statuses(&mut mempool), [SubmitStatus::Stored]);
    assert!(mempool.entries.is_empty());
}

#[test]
fn stand_by_until_eleven_announcements_or_the_delay() {
    for (announcement_count, announced_ms, expected_start_ms, is_attested) in [
        (11, 1, 1, true),
        (10, 0, STANDBY_DELAY_MS, false),
        (6, 600, 900 + STANDBY_DELAY_MS, false),
        (5, 0, MAX_UNANNOUNCED_STANDBY_MS, false),
    ] {
        let mut mempool = create_mempool();
        (1..16).for_each(|peer| mempool.verifier_selector.record_announcement(0, peer));
        let digest = Digest([0; 32]);
        mempool.admit(0, CLIENT, Candidate { digest, ..create_ranked(0, Lane::Instructions, 0, 1) });
        assert!(mempool.take_round(announced_ms).is_none());
        (1..=announcement_count).for_each(|peer| mempool.add_holder(announced_ms, digest, peer));
        let take_round = |now_ms| Some((now_ms, mempool.take_round(now_ms)?.items[0].is_attested));
        assert_eq!((announced_ms..3_000).find_map(take_round), Some((expected_start_ms, is_attested)));
    }
}

#[test]
fn leave_late_verifiers_to_the_earlier_substitutes_under_cpu_pressure() {
    // Node 0 is last in the order, after the substitutes 12 to 15.
    for (holders, expected_start_ms) in [
        (vec![1, 2, 3, 4, 5, 6], STANDBY_DELAY_MS),
        (vec![1, 2, 3, 4, 5, 6, 7], 2 * STANDBY_DELAY_MS),
        (vec![1, 2, 3, 4, 5, 6, 12, 13, 14, 15], STANDBY_DELAY_MS),
    ] {
        let (mut mempool, digest) = (create_mempool(), Digest([0; 32]));
        mempool.set_cpu_pressure(CpuPressure::MAX);
        (1..16).for_each(|peer| mempool.verifier_selector.record_announcement(0, peer));
        mempool.admit(0, CLIENT, Candidate { digest, ..create_ranked(0, Lane::Instructions, 0, 1) });
        holders.iter().for_each(|&peer| mempool.add_holder(0, digest, peer));
        let start_ms = (0..3_000).find(|&now_ms| mempool.take_round(now_ms).is_some());
        assert_eq!(start_ms, Some(expected_start_ms), "holders {holders:?}");
    }
}

#[test]
fn propose_a_later_dispute_before_the_variants_of_an_earlier_one() {
    let list_subjects = |byte| {
        [
            (Lane::Evidence, DisputeSubject::Claim(Nullifier([byte; 32]))),
            (Lane::Challenges, DisputeSubject::Challenger(PublicKey([byte; 32]))),
            (Lane::Netting, DisputeSubject::NettingSigner(PublicKey([byte; 32]))),
        ]
    };
    for ((lane, early_subject), (_, late_subject)) in list_subjects(1).into_iter().zip(list_subjects(2)) {
        let mut mempool = create_mempool();
        let mut store_dispute = |index, deadline_ms, subject| {
            let candidate =
                Candidate { subjects: vec![subject], ..create_ranked(index, lane, deadline_ms, 1) };
            store_candidate(&mut mempool, candidate, 10)
        };
        let variants: Vec<_> =
            (1..=Lane::MAX_BLOCK_COUNT as u64).map(|index| store_dispute(index, 10, early_subject)).collect();
        let late_dispute = store_dispute(0, 20, late_subject);
        let selected = mempool.select_submissions(|_| true);
        assert_eq!(selected[..3], [variants[0], late_dispute, variants[1]]);
        assert_eq!(selected.len(), Lane::MAX_BLOCK_COUNT);
    }
}

#[test]
fn verify_what_ten_nodes_announce_and_propose_however_often() {
    for is_submission_first in [true, false] {
        let (mut mempool, digest) = (create_mempool(), create_candidate(0).digest);
        if is_submission_first {
            mempool.admit(0, CLIENT, create_candidate(0));
        }
        for peer in (1..=10).cycle().take(30) {
            mempool.add_holder(0, digest, peer);
            mempool.require_submissions(0, &[digest], Requirement::Proposed { height: 1, leader: peer });
        }
        mempool.admit(0, PEER, create_candidate(0));
        assert!(!mempool.take_round(0).unwrap().items[0].is_attested);

        mempool.finish_round(0, RoundKind::General, vec![(digest, Err(InvalidReason::InvalidProof))]);
        assert!(mempool.mark_synced(0, vec![digest]).is_empty());
        assert_eq!(mempool.check_availability(&[digest]), Availability::Pending);
    }
}

#[test]
fn admit_and_propose_a_watchers_challenge_while_others_flood_its_lane() {
    let mut mempool = create_mempool();
    let mut create_challenge = {
        let mut indexes = 0..;
        move |account: u8, deadline_ms, byte_count| Candidate {
            subjects: vec![DisputeSubject::Challenger(PublicKey([account; 32]))],
            ..create_ranked(indexes.next().unwrap(), Lane::Challenges, deadline_ms, byte_count)
        }
    };
    // Eight accounts fill the lane's memory with the largest batches, whose deadlines are earlier.
    while mempool.lane_bytes[Lane::Challenges as usize] < 2 * Lane::Challenges.get_memory_limit() {
        let account = (mempool.next_sequence % 8) as u8;
        store_candidate(&mut mempool, create_challenge(account, 1, MIB / 8), 10);
    }
    list_statuses(&mut mempool);
    mempool.admit(60_000, CLIENT, create_challenge(0, 1, MIB / 8));
    assert_eq!(list_statuses(&mut mempool), [BUSY]);

    let (watcher, challenge) = (Source::KnownClient(PublicKey([9; 32])), create_challenge(9, 2, 200));
    let digest = challenge.digest;
    mempool.admit(60_000, watcher, challenge);
    let verified = run_rounds(&mut mempool, 60_000);
    mempool.mark_synced(60_000, verified);
    (1..=10).for_each(|peer| mempool.add_holder(60_000, digest, peer));

    assert!(mempool.select_submissions(|_| true).contains(&digest));
}

/// Returns a challenge by the key with `account_index`, of the size of the largest batch.
fn create_large_challenge(index: u64, account_index: usize) -> Candidate {
    let signing_key = create_node_key(account_index);
    let claims = vec![Nullifier(create_digest(index).0)];
    let body = ChallengeBatch { challenger: signing_key.get_public_key(), claims, expiry_ms: 1 };
    let signature = signing_key.sign(&body.compute_digest(create_genesis().get_network_id()));
    let submission = Submission::Challenges(Signed { body, signature });
    Candidate { submission, ..create_ranked(index, Lane::Challenges, 1, MIB / 8) }
}

/// Sends 16 batches of one account at once, each under another unknown key, and returns the number that are stored.
fn submit_challenge_burst(mempool: &mut Mempool, account_index: usize, is_announced: bool) -> usize {
    let first_index = mempool.next_sequence + 1_000_000 * account_index as u64;
    let now_ms = mempool.next_sequence * ROUND_INTERVAL_MS;
    for index in first_index..first_index + 16 {
        let candidate = create_large_challenge(index, account_index);
        if is_announced {
            mempool.add_holder(now_ms, candidate.digest, 1 + account_index % 15);
        }
        mempool.admit(now_ms, Source::Client(PublicKey(create_digest(index).0)), candidate);
    }
    let verified = run_rounds(mempool, now_ms);
    mempool.mark_synced(now_ms, verified).len()
}

#[test]
fn limit_each_challengers_memory_and_admit_another_account_to_a_full_lane() {
    let mut mempool = create_mempool();
    let mut count_stored = |is_announced| submit_challenge_burst(&mut mempool, 100, is_announced);
    assert_eq!([false, false, true, true].map(&mut count_stored), [2, 0, 6, 0]);

    (101..170).for_each(|account_index| _ = submit_challenge_burst(&mut mempool, account_index, true));
    assert!(mempool.lane_bytes[Lane::Challenges as usize] > 4 * Lane::Challenges.get_memory_limit());
    assert_eq!(submit_challenge_burst(&mut mempool, 200, false), 2);

    mempool.set_certified_height(TIME_TO_LIVE_BLOCKS);
    assert_eq!(submit_challenge_burst(&mut mempool, 100, false), 2);
}

#[test]
fn charge_an_account_for_no_forgery_and_keep_its_challenges_that_a_block_names() {
    let mut mempool = create_mempool();
    for index in 0..4 {
        let refusal = Some(SubmitStatus::Invalid { reason: InvalidReason::InvalidSignature });
        let forgery = Candidate { refusal, ..create_large_challenge(index, 100) };
        mempool.add_holder(0, forgery.digest, 1);
        mempool.admit(0, CLIENT, forgery);
    }
    let forgeries = mempool.take_round(0).unwrap().items;
    assert_eq!(forgeries.len(), 4);
    let results = forgeries.iter().map(|item| (item.digest, Err(InvalidReason::InvalidSignature)));
    mempool.finish_round(0, RoundKind::Dispute, results.collect());
    assert_eq!(submit_challenge_burst(&mut mempool, 100, false), 2);

    let named = create_large_challenge(4, 100);
    let digest = named.digest;
    mempool.require_submissions(0, &[digest], Requirement::Proposed { height: 1, leader: 1 });
    mempool.admit(0, PEER, named);
    assert_eq!(run_rounds(&mut mempool, 0), [digest]);
}

/// Parses the largest batch of challenges of account `account_index`, with the signature of key `signer_index`.
fn parse_large_challenge(
    variant: u64,
    account_index: usize,
    signer_index: usize,
    deadline_ms: u64,
) -> Candidate {
    let claim =
        ClaimSummary { deadline_ms, status: ClaimStatus::Pending, venue: 0, trade_digest: create_digest(0) };
    let hints = TestHints { claims: vec![claim; 256], available_bond: u64::MAX, ..TestHints::default() };
    let claims = (0..4_096).map(|index| Nullifier(create_digest(index).0)).collect();
    let body = ChallengeBatch {
        challenger: create_node_key(account_index).get_public_key(),
        claims,
        expiry_ms: 1 + variant,
    };
    let signature =
        create_node_key(signer_index).sign(&body.compute_digest(create_genesis().get_network_id()));
    let encoded = EncodedSubmission::new(&Submission::Challenges(Signed { body, signature }));
    crate::parse_submission(&create_genesis(), &hints, &encoded).unwrap()
}

#[test]
fn verify_an_unknown_challenger_in_the_next_round_despite_forged_and_valid_junk() {
    let mut mempool = create_mempool();
    for (variant, account_index) in (0..80).zip((100..120).cycle()) {
        let signer_index = if variant < 40 { 99 } else { account_index };
        let junk = parse_large_challenge(variant, account_index, signer_index, 1);
        mempool.admit(0, Source::Client(PublicKey(create_digest(variant).0)), junk);
        if variant == 59 {
            run_rounds(&mut mempool, 0);
        }
    }
    for variant in 80..120 {
        mempool.admit(
            0,
            Source::Client(PublicKey(create_digest(variant).0)),
            parse_large_challenge(variant, 200, 99, 1),
        );
    }

    let challenge = parse_large_challenge(0, 200, 200, 2);
    let digest = challenge.digest;
    mempool.admit(0, Source::Client(PublicKey([9; 32])), challenge);

    assert_eq!(mempool.take_round(ROUND_INTERVAL_MS).unwrap().items[0].digest, digest);
}

#[test]
fn admit_a_known_clients_payment_to_a_lane_that_another_has_filled() {
    let mut mempool = create_mempool();
    (0..9).for_each(|index| mempool.admit(0, CLIENT, create_ranked(index, Lane::Operations, 0, MIB)));
    assert_eq!(list_statuses(&mut mempool), [BUSY]);

    mempool.admit(0, Source::KnownClient(PublicKey([9; 32])), create_ranked(9, Lane::Operations, 0, 10_000));

    assert!(run_rounds(&mut mempool, 0).contains(&create_candidate(9).digest));
}
