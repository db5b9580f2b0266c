use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_protocol::wire::Envelope;

use super::{
    consensus_request::{FULL_BLOCK_BYTES, MAX_TIMESTAMP_AGE_MS},
    leader_skip::{MAX_DISPUTE_WAIT_MS, MAX_WAIT_MS, PROPOSAL_TIMEOUT_MS},
    *,
};
use crate::{
    Block, Candidate, Lane, PeerMessage, ReplicaMessage, Slowdown, Source, SubmissionRecord,
    chain::MAX_UNCERTIFIED_BLOCKS,
    compute_genesis_digest,
    mempool::TIME_TO_LIVE_BLOCKS,
    pacing::{IDLE_BLOCK_INTERVAL_MS, MAX_BLOCK_INTERVAL_MS, MIN_BLOCK_INTERVAL_MS, MIN_ROUND_INTERVAL_MS},
    parse_submission,
    test_support::*,
};

const START_WALL_TIME_MS: u64 = 1_000_000;
const LEADER: NodeIndex = 1;

/// Node 0, whose jobs complete at once and whose logs sync only on request.
struct Fixture {
    replica: Replica,
    now_ms: u64,
    slowdown: Slowdown,
    unsynced_blocks: Vec<Digest>,
    unsynced_submissions: Vec<Digest>,
    conclusions: Vec<Option<Digest>>,
    skipped_views: Vec<u64>,
    /// All but [`StoreCommand::Prepare`].
    store_commands: Vec<StoreCommand>,
    prepared_digests: Vec<Digest>,
    sent: Vec<Envelope>,
}

fn create_recovery(recovered: RecoveredState) -> ReplicaRecovery {
    let (configuration, signing_key, seed) =
        (create_genesis(), create_node_key(0), Secret::from_bytes([0; 32]));
    ReplicaRecovery::new(
        ReplicaConfig { configuration, signing_key, own_index: 0, worker_count: 1, seed },
        recovered,
    )
}

fn compute_digest(block: &Block) -> Digest {
    block.compute_digest(create_genesis().get_network_id())
}

fn create_first_block(submissions: Vec<Digest>) -> Block {
    let parent = compute_genesis_digest(create_genesis().get_network_id());
    Block { view: 1, parent, height: 1, wall_time_ms: START_WALL_TIME_MS, certified_height: 0, submissions }
}

fn create_child(parent: &Block, submissions: Vec<Digest>) -> Block {
    let (view, height, wall_time_ms) = (parent.view + 1, parent.height + 1, parent.wall_time_ms + 1);
    Block { view, parent: compute_digest(parent), height, wall_time_ms, certified_height: 0, submissions }
}

fn create_executed_header(block: &Block) -> Header {
    let (block_digest, &Block { height, wall_time_ms, .. }) = (compute_digest(block), block);
    let ledger_time_ms = wall_time_ms - START_WALL_TIME_MS;
    Header { height, block_digest, wall_time_ms, ledger_time_ms, ..Header::default() }
}

impl Fixture {
    fn new() -> Self {
        Self::from_recovery(create_recovery(RecoveredState::default()))
    }

    fn with_pressure(pressure: CpuPressure) -> Self {
        let mut fixture = Self::new();
        fixture.replica.set_cpu_pressure(pressure);
        fixture
    }

    fn from_recovery(recovery: ReplicaRecovery) -> Self {
        Self {
            replica: recovery.finish(),
            now_ms: 0,
            slowdown: Slowdown::NONE,
            unsynced_blocks: Vec::new(),
            unsynced_submissions: Vec::new(),
            conclusions: Vec::new(),
            skipped_views: Vec::new(),
            store_commands: Vec::new(),
            prepared_digests: Vec::new(),
            sent: Vec::new(),
        }
    }

    fn handle_inputs(&mut self, inputs: impl IntoIterator<Item = Input>) {
        let now = Now { monotonic_ms: self.now_ms, wall_time_ms: START_WALL_TIME_MS + self.now_ms };
        let mut effects = Effects::default();
        inputs.into_iter().for_each(|input| self.replica.handle_input(now, input, &mut effects));
        self.replica.advance(now, &mut effects);
        assert!(self.replica.get_next_deadline_ms() > self.now_ms, "a due deadline would spin the driver");
        self.sent.extend(effects.outbox.envelopes);
        let mut completions = Vec::new();
        for command in effects.commands {
            match command {
                Command::Conclude { digest, .. } => self.conclusions.push(digest),
                Command::SkipView { view } => self.skipped_views.push(view),
                Command::Run(job) => completions.push(job.run(&create_genesis(), &mut create_rng())),
                Command::Store(StoreCommand::Prepare(block)) => self.prepared_digests.push(block.digest),
                Command::Store(command) => self.store_commands.push(command),
                Command::BlockLog(BlockLogCommand::Append { digest, .. }) => {
                    self.unsynced_blocks.push(digest)
                }
                Command::SubmissionLog(SubmissionLogCommand::Append(records)) => {
                    self.unsynced_submissions.extend(records.iter().map(|record| record.digest));
                }
                Command::BlockLog(_) | Command::SubmissionLog(_) => {}
            }
        }
        if !completions.is_empty() {
            self.handle_inputs(completions);
        }
    }

    fn advance_to(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.handle_inputs([]);
    }

    fn sync_blocks(&mut self) {
        let digests = std::mem::take(&mut self.unsynced_blocks);
        self.handle_inputs([Input::BlocksSynced(digests)]);
    }

    fn sync_submissions(&mut self) {
        let digests = std::mem::take(&mut self.unsynced_submissions);
        self.handle_inputs([Input::SubmissionsSynced(digests)]);
    }

    fn submit(&mut self, candidate: Candidate) {
        self.handle_inputs([Input::Submission { source: Source::Client(PublicKey([1; 32])), candidate }]);
    }

    fn receive_message(&mut self, peer: NodeIndex, message: ReplicaMessage) {
        self.handle_inputs([Input::Message { peer, message }]);
    }

    /// Delivers `block` and asks for a vote, as the proposal of `view` on top of `parent`.
    fn request_vote(&mut self, view: u64, parent: Digest, block: &Block) {
        self.receive_message(LEADER, ReplicaMessage::Proposal(Arc::new(block.clone())));
        let (digest, slowdown) = (compute_digest(block), self.slowdown);
        self.handle_inputs([Input::Validate { view, leader: LEADER, parent, digest, slowdown }]);
    }

    fn validate_block(&mut self, block: &Block) {
        self.request_vote(block.view, block.parent, block);
    }

    /// Stores a submission in `lane`, and has 10 peers other than [`LEADER`] announce it.
    fn store_with_quorum(&mut self, lane: Lane) {
        self.submit(Candidate { lane, ..create_candidate(0) });
        self.sync_submissions();
        (2..=11).for_each(|peer| {
            self.receive_message(peer, ReplicaMessage::Announce(vec![create_candidate(0).digest]))
        });
    }

    /// Certifies height 1 with the signature of every node but [`LEADER`].
    fn certify_without_leader(&mut self) {
        let header = create_executed_header(&create_first_block(Vec::new()));
        let digest = header.compute_digest(create_genesis().get_network_id());
        self.handle_inputs([Input::StoreSynced { executed: vec![header], certified: Vec::new() }]);
        for peer in 2..16 {
            let signatures = vec![(1, create_node_key(peer).sign(&digest))];
            self.receive_message(peer, ReplicaMessage::Progress { certified_height: 0, signatures });
        }
    }

    fn start_view(&mut self, view: u64, leader: NodeIndex) {
        self.handle_inputs([Input::ViewStarted { view, leader, slowdown: self.slowdown }]);
    }

    /// Returns and clears the messages sent to node `peer`.
    fn take_messages(&mut self, peer: NodeIndex) -> Vec<ReplicaMessage> {
        let envelopes =
            self.sent.drain(..).filter(|envelope| envelope.peer == create_genesis().settlement_nodes[peer]);
        let decode = |envelope: Envelope| match envelope.decode() {
            Ok(PeerMessage::Replica(message)) => Some(message),
            _ => None,
        };
        envelopes.filter_map(decode).collect()
    }

    fn take_proposal(&mut self) -> Option<Arc<Block>> {
        self.take_messages(LEADER).into_iter().find_map(|message| match message {
            ReplicaMessage::Proposal(block) => Some(block),
            _ => None,
        })
    }
}

#[test]
fn vote_only_after_syncing_the_block_and_its_submissions() {
    let digest = create_candidate(0).digest;
    let block = create_first_block(vec![digest]);
    let sync_orders: [[fn(&mut Fixture); 2]; 2] = [
        [Fixture::sync_blocks, Fixture::sync_submissions],
        [Fixture::sync_submissions, Fixture::sync_blocks],
    ];
    for sync_steps in sync_orders {
        let mut fixture = Fixture::new();
        fixture.validate_block(&block);
        assert!(fixture.take_messages(LEADER).contains(&ReplicaMessage::GetSubmissions(vec![digest])));
        fixture.submit(create_candidate(0));
        for sync in sync_steps {
            assert!(fixture.conclusions.is_empty());
            sync(&mut fixture);
        }
        assert_eq!(fixture.conclusions, [Some(compute_digest(&block))]);
    }
}

#[test]
fn log_only_the_leaders_first_fitting_block_before_its_vote_arrives() {
    let first = create_first_block(Vec::new());
    let [block, second_block] = [0, 1].map(|index| create_child(&first, vec![create_digest(index)]));
    let mut fixture = Fixture::new();
    fixture.validate_block(&first);
    fixture.sync_blocks();
    fixture.start_view(block.view, LEADER);
    for (peer, proposal) in [
        (LEADER + 1, second_block.clone()),
        (LEADER, Block { view: 3, ..block.clone() }),
        (LEADER, Block { height: 0, ..block.clone() }),
        (LEADER, Block { height: 9, ..block.clone() }),
        (LEADER, block.clone()),
        (LEADER, second_block),
    ] {
        fixture.receive_message(peer, ReplicaMessage::Proposal(Arc::new(proposal)));
    }
    assert_eq!(fixture.unsynced_blocks, [compute_digest(&block)]);

    fixture.sync_blocks();
    fixture.submit(Candidate { digest: create_digest(0), ..create_candidate(0) });
    fixture.sync_submissions();
    assert_eq!(fixture.conclusions, [Some(compute_digest(&first))]);
    fixture.validate_block(&block);
    assert_eq!(fixture.conclusions, [&first, &block].map(|block| Some(compute_digest(block))));
}

#[test]
fn refuse_a_block_with_an_invalid_submission() {
    let forged =
        parse_submission(&create_genesis(), &TestHints::default(), &sign_top_up(0, ACCOUNT_INDEX)).unwrap();
    let mut fixture = Fixture::new();
    fixture.validate_block(&create_first_block(vec![forged.digest]));
    fixture.submit(forged);
    assert_eq!(fixture.conclusions, [None]);
}

#[test]
fn refuse_a_child_that_breaks_a_rule() {
    let parent = create_first_block(vec![create_digest(0)]);
    let child = create_child(&parent, Vec::new());
    let invalid_children = [
        (0, Block { view: 3, ..child.clone() }),
        (0, Block { height: 3, ..child.clone() }),
        (0, Block { certified_height: 2, ..child.clone() }),
        (0, Block { parent: parent.parent, ..child.clone() }),
        (0, Block { wall_time_ms: parent.wall_time_ms, ..child.clone() }),
        (0, Block { wall_time_ms: START_WALL_TIME_MS + MAX_CLOCK_SKEW_MS + 1, ..child.clone() }),
        (MAX_TIMESTAMP_AGE_MS + 2, child.clone()),
        (0, Block { submissions: vec![create_digest(0)], ..child.clone() }),
        (0, Block { submissions: vec![create_digest(1); 2], ..child.clone() }),
    ];
    for is_parent_finalized in [false, true] {
        for (now_ms, block) in invalid_children.iter().chain([&(MAX_TIMESTAMP_AGE_MS + 1, child.clone())]) {
            let mut fixture = Fixture::new();
            fixture.validate_block(&parent);
            fixture.handle_inputs(
                is_parent_finalized.then_some(Input::Finalized { view: 1, digest: child.parent }),
            );
            fixture.advance_to(*now_ms);
            fixture.request_vote(2, child.parent, block);
            fixture.sync_blocks();
            let is_valid = *now_ms == MAX_TIMESTAMP_AGE_MS + 1;
            assert_eq!(fixture.conclusions, [is_valid.then_some(compute_digest(block))], "{block:?}");
        }
    }
}

#[test]
fn accept_an_older_timestamp_only_from_a_slow_committee() {
    let block = create_first_block(Vec::new());
    for (slowdown, max_age_ms) in [(Slowdown::NONE, 1_350), (Slowdown::from_view_ms(3_000), 6_750)] {
        for (age_ms, is_valid) in [(max_age_ms, true), (max_age_ms + 1, false)] {
            let mut fixture = Fixture { slowdown, ..Fixture::new() };
            fixture.advance_to(age_ms);
            fixture.validate_block(&block);
            fixture.sync_blocks();
            assert_eq!(fixture.conclusions, [is_valid.then_some(compute_digest(&block))]);
        }
    }
}

#[test]
fn vote_for_a_carried_certificate_only_once_a_correct_node_holds_it() {
    let parent = create_first_block(Vec::new());
    let child = Block { certified_height: 1, ..create_child(&parent, Vec::new()) };
    let header = create_executed_header(&parent);
    let digest = header.compute_digest(create_genesis().get_network_id());
    for (is_signed, required_peer_count) in [(true, 10), (false, 6)] {
        let mut fixture = Fixture::new();
        fixture.validate_block(&parent);
        fixture.validate_block(&child);
        fixture.sync_blocks();
        fixture.handle_inputs([Input::StoreSynced { executed: vec![header], certified: Vec::new() }]);
        for peer in 1..=required_peer_count {
            assert_eq!(fixture.conclusions, []);
            let signatures = Vec::from_iter(is_signed.then(|| (1, create_node_key(peer).sign(&digest))));
            fixture.receive_message(
                peer,
                ReplicaMessage::Progress { certified_height: (!is_signed).into(), signatures },
            );
        }
        assert_eq!(fixture.conclusions, [Some(compute_digest(&child))]);
    }
}

#[test]
fn propose_an_empty_block_as_soon_as_it_starts_or_ends_a_window() {
    let window_ms = create_genesis().parameters.challenge_window_ms;
    let (mut fixture, first) = (Fixture::new(), create_first_block(vec![create_digest(0)]));
    let certify_block = |fixture: &mut Fixture, block: &Block| {
        let certified = vec![create_executed_header(block)];
        fixture.handle_inputs([Input::StoreSynced { executed: Vec::new(), certified }]);
    };
    let request_proposal = |fixture: &mut Fixture, parent: &Block, idle_until_ms| {
        fixture.validate_block(parent);
        fixture.handle_inputs([Input::Propose { view: parent.view + 1, parent: compute_digest(parent) }]);
        fixture.advance_to(idle_until_ms);
        assert_eq!(fixture.take_proposal(), None);
    };
    request_proposal(&mut fixture, &first, 130);
    certify_block(&mut fixture, &first);
    let second = fixture.take_proposal().unwrap();
    assert_eq!((second.certified_height, second.wall_time_ms), (1, START_WALL_TIME_MS + 130));

    request_proposal(&mut fixture, &second, 600);
    certify_block(&mut fixture, &second);
    fixture.advance_to(window_ms);
    let third = fixture.take_proposal().unwrap();
    request_proposal(&mut fixture, &third, window_ms + 129);
    fixture.advance_to(window_ms + 130);
    assert_eq!(fixture.take_proposal().unwrap().wall_time_ms, second.wall_time_ms + window_ms);
}

#[test]
fn move_a_block_to_the_end_of_a_nearby_window() {
    let window_ms = create_genesis().parameters.challenge_window_ms;
    for (end_ms, expected_ms) in
        [(66, MAX_BLOCK_INTERVAL_MS), (67, 67), (133, 133), (134, MAX_BLOCK_INTERVAL_MS)]
    {
        let (mut fixture, parent) =
            (Fixture::with_pressure(CpuPressure::MAX), create_first_block(Vec::new()));
        let header = Header { wall_time_ms: START_WALL_TIME_MS + end_ms - window_ms, ..Header::default() };
        fixture.replica.window_schedule.record_block(&header, 0, true);
        fixture.replica.window_schedule.record_block(&header, 0, false);
        fixture.validate_block(&parent);
        fixture.store_with_quorum(Lane::Operations);
        fixture.handle_inputs([Input::Propose { view: 2, parent: compute_digest(&parent) }]);
        let proposal = (1..).find_map(|now_ms| {
            fixture.advance_to(now_ms);
            fixture.take_proposal()
        });
        assert_eq!(proposal.unwrap().wall_time_ms, START_WALL_TIME_MS + expected_ms);
    }
}

/// Returns a fixture with one proposable submission, and a first block that names it.
fn create_proposable_submission() -> (Fixture, Block) {
    let (mut fixture, digest) = (Fixture::new(), create_candidate(0).digest);
    fixture.submit(create_candidate(0));
    fixture.sync_submissions();
    (1..=10).for_each(|peer| fixture.receive_message(peer, ReplicaMessage::Announce(vec![digest])));
    fixture.advance_to(IDLE_BLOCK_INTERVAL_MS);
    (fixture, create_first_block(vec![digest]))
}

#[test]
fn omit_the_submissions_of_a_finalized_block_that_is_still_missing() {
    let (mut fixture, first) = create_proposable_submission();
    let second = create_child(&first, Vec::new());
    fixture.receive_message(LEADER, ReplicaMessage::Proposal(Arc::new(second.clone())));
    let parent = compute_digest(&second);
    fixture.handle_inputs([Input::Finalized { view: 2, digest: parent }, Input::Propose { view: 3, parent }]);
    fixture.advance_to(2 * IDLE_BLOCK_INTERVAL_MS);
    assert_eq!(fixture.take_proposal().unwrap().submissions, []);
}

#[test]
fn fetch_a_proposed_block_that_its_leader_withheld() {
    let block = create_first_block(Vec::new());
    let digest = compute_digest(&block);
    let mut fixture = Fixture::new();
    fixture.handle_inputs([Input::Validate {
        view: 1,
        leader: LEADER,
        parent: block.parent,
        digest,
        slowdown: Slowdown::NONE,
    }]);
    fixture.advance_to(fixture.replica.get_next_deadline_ms());
    assert!(fixture.take_messages(2).contains(&ReplicaMessage::GetBlocks(vec![digest])));
    fixture.receive_message(2, ReplicaMessage::Blocks(vec![Arc::new(block)]));
    fixture.sync_blocks();
    assert_eq!(fixture.conclusions, [Some(digest)]);
}

#[test]
fn pace_proposals_by_their_content_and_the_cpu_pressure() {
    for (holder_count, byte_count, pressure, interval_ms) in [
        (10, 1, CpuPressure::NONE, MIN_BLOCK_INTERVAL_MS),
        (10, 1, CpuPressure::MAX, MAX_BLOCK_INTERVAL_MS),
        (10, FULL_BLOCK_BYTES, CpuPressure::MAX, MIN_BLOCK_INTERVAL_MS),
        (9, 1, CpuPressure::NONE, IDLE_BLOCK_INTERVAL_MS),
    ] {
        let (parent, digest) = (create_first_block(Vec::new()), create_candidate(0).digest);
        let mut fixture = Fixture::with_pressure(pressure);
        fixture.validate_block(&parent);
        let encoded = vireo_protocol::EncodedSubmission(vec![0; byte_count].into());
        fixture.submit(Candidate { encoded, ..create_candidate(0) });
        fixture.sync_submissions();
        (1..=holder_count)
            .for_each(|peer| fixture.receive_message(peer, ReplicaMessage::Announce(vec![digest])));
        fixture.handle_inputs([Input::Propose { view: 2, parent: compute_digest(&parent) }]);
        fixture.advance_to(interval_ms - 1);
        assert_eq!(fixture.take_proposal(), None);
        assert_eq!(fixture.replica.get_next_deadline_ms(), interval_ms);

        fixture.advance_to(interval_ms);
        let submissions = if holder_count == 10 { vec![digest] } else { Vec::new() };
        let expected =
            Block { wall_time_ms: START_WALL_TIME_MS + interval_ms, ..create_child(&parent, submissions) };
        assert_eq!(fixture.take_proposal().as_deref(), Some(&expected));
        assert!(fixture.conclusions.is_empty());
        fixture.sync_blocks();
        assert_eq!(fixture.conclusions, [Some(compute_digest(&expected))]);
    }
}

#[test]
fn propose_a_submission_as_soon_as_it_is_proposable_after_the_interval() {
    let (parent, mut fixture) = (create_first_block(Vec::new()), Fixture::new());
    fixture.validate_block(&parent);
    fixture.handle_inputs([Input::Propose { view: 2, parent: compute_digest(&parent) }]);
    fixture.advance_to(MIN_BLOCK_INTERVAL_MS + 1);
    assert_eq!(fixture.take_proposal(), None);

    fixture.store_with_quorum(Lane::Instructions);

    assert_eq!(fixture.take_proposal().unwrap().submissions, [create_candidate(0).digest]);
}

#[test]
fn start_a_round_half_an_interval_after_a_block_except_for_a_dispute() {
    let interval_ms = MAX_BLOCK_INTERVAL_MS;
    for (lane, block_ms, expected_ms) in [
        (Lane::Operations, 0, interval_ms),
        (Lane::Operations, 25, 25 + interval_ms / 2),
        (Lane::Operations, interval_ms + 25, interval_ms + interval_ms / 2),
        (Lane::Operations, 3 * interval_ms, 3 * interval_ms),
        (Lane::Challenges, 75, interval_ms),
    ] {
        let mut fixture = Fixture::with_pressure(CpuPressure::MAX);
        fixture.submit(Candidate { lane, ..create_candidate(1) });
        fixture.sync_submissions();
        fixture.advance_to(block_ms);
        fixture.validate_block(&create_first_block(Vec::new()));
        fixture.submit(Candidate { lane, ..create_candidate(0) });
        while fixture.unsynced_submissions.is_empty() {
            fixture.advance_to(fixture.replica.get_next_deadline_ms());
        }
        assert_eq!(fixture.now_ms, expected_ms, "{lane:?} after a block at {block_ms} ms");
    }
}

#[test]
fn defer_no_round_for_a_block_without_cpu_pressure() {
    let mut fixture = Fixture::new();
    fixture.submit(create_candidate(1));
    fixture.sync_submissions();
    fixture.advance_to(MIN_ROUND_INTERVAL_MS - 1);
    fixture.validate_block(&create_first_block(Vec::new()));
    fixture.submit(create_candidate(0));
    fixture.advance_to(MIN_ROUND_INTERVAL_MS);

    assert_eq!(fixture.unsynced_submissions, [create_candidate(0).digest]);
}

#[test]
fn announce_a_dispute_although_a_quorum_has_announced_it() {
    for lane in Lane::ALL {
        let (mut fixture, digest) = (Fixture::new(), create_candidate(0).digest);
        fixture.submit(Candidate { lane, ..create_candidate(0) });
        (2..=12).for_each(|peer| fixture.receive_message(peer, ReplicaMessage::Announce(vec![digest])));
        fixture.sync_submissions();
        let is_announced = fixture.take_messages(LEADER).contains(&ReplicaMessage::Announce(vec![digest]));
        assert_eq!(is_announced, lane.is_dispute(), "{lane:?}");
    }
}

#[test]
fn count_the_wait_of_a_dispute_from_its_admission() {
    let mut fixture = Fixture::new();
    fixture.certify_without_leader();
    fixture.submit(Candidate { lane: Lane::Challenges, ..create_candidate(0) });
    fixture.advance_to(MAX_DISPUTE_WAIT_MS);
    fixture.store_with_quorum(Lane::Challenges);
    fixture.start_view(2, LEADER);
    assert!(fixture.skipped_views.is_empty());
}

#[test]
fn skip_a_slow_leader_only_while_nothing_is_overdue() {
    for (lane, max_wait_ms) in [
        (None, MAX_WAIT_MS),
        (Some(Lane::Operations), MAX_WAIT_MS),
        (Some(Lane::Challenges), MAX_DISPUTE_WAIT_MS),
        (Some(Lane::Evidence), MAX_DISPUTE_WAIT_MS),
    ] {
        let mut fixture = Fixture::new();
        fixture.certify_without_leader();
        lane.into_iter().for_each(|lane| fixture.store_with_quorum(lane));
        fixture.advance_to(max_wait_ms - 1);
        fixture.handle_inputs(lane.map(|_| Input::Finalized { view: 1, digest: create_digest(1) }));
        fixture.start_view(2, LEADER);
        fixture.start_view(3, LEADER + 1);
        fixture.advance_to(max_wait_ms);
        fixture.start_view(4, LEADER);
        fixture.advance_to(2 * MAX_WAIT_MS);
        assert_eq!(fixture.skipped_views, [2], "{lane:?}");
    }
}

#[test]
fn skip_a_leader_that_leaves_a_submission_unproposed() {
    for has_proposed in [false, true] {
        let mut fixture = Fixture::new();
        fixture.start_view(1, LEADER);
        fixture.advance_to(100);
        fixture.store_with_quorum(Lane::Operations);
        fixture.advance_to(99 + PROPOSAL_TIMEOUT_MS);
        assert!(fixture.skipped_views.is_empty());
        if has_proposed {
            fixture.validate_block(&create_first_block(Vec::new()));
        }
        fixture.advance_to(100 + PROPOSAL_TIMEOUT_MS);
        assert_eq!(fixture.skipped_views.is_empty(), has_proposed);
    }
}

#[test]
fn skip_a_silent_leader_despite_an_overdue_dispute_once_a_quorum_is_heard() {
    let mut fixture = Fixture::new();
    fixture.store_with_quorum(Lane::Challenges);
    fixture.advance_to(MAX_WAIT_MS);
    fixture.start_view(1, LEADER);
    for peer in 2..=11 {
        assert!(fixture.skipped_views.is_empty());
        fixture.receive_message(peer, ReplicaMessage::Announce(Vec::new()));
    }
    assert_eq!(fixture.skipped_views, [1]);
}

#[test]
fn join_a_nullification_once_the_remaining_nodes_cannot_notarize() {
    for (silent_count, leader) in (0..=5).flat_map(|count| [(count, LEADER), (count, 0)]) {
        let mut fixture = Fixture::new();
        fixture.advance_to(MAX_WAIT_MS);
        for peer in 1..16 - silent_count {
            fixture.receive_message(peer, ReplicaMessage::Announce(Vec::new()));
        }
        // The first vote precedes the view. A silent peer's vote counts once.
        fixture.handle_inputs([Input::NullifyVote { view: 1, voter: 15 }]);
        fixture.start_view(1, leader);
        fixture.handle_inputs([Input::NullifyVote { view: 2, voter: 9 }]);
        for voter in 2..8 - silent_count.max(1) {
            assert!(fixture.skipped_views.is_empty(), "silent_count {silent_count}, voter {voter}");
            fixture.handle_inputs([Input::NullifyVote { view: 1, voter }]);
        }
        assert_eq!(fixture.skipped_views, [1], "silent_count {silent_count}");
    }
}

#[test]
fn leave_a_split_view_soon_after_its_proposal_unless_a_dispute_is_overdue() {
    for (is_split, has_dispute) in [(true, false), (false, false), (true, true)] {
        let mut fixture = Fixture::new();
        has_dispute.then(|| fixture.store_with_quorum(Lane::Challenges));
        fixture.start_view(1, LEADER);
        fixture.advance_to(100);
        fixture.validate_block(&create_first_block(Vec::new()));
        fixture.handle_inputs(is_split.then_some(Input::NullifyVote { view: 1, voter: 2 }));
        fixture.advance_to(99 + PROPOSAL_TIMEOUT_MS);
        assert!(fixture.skipped_views.is_empty());
        fixture.advance_to(100 + PROPOSAL_TIMEOUT_MS);
        assert_eq!(fixture.skipped_views.len(), usize::from(is_split && !has_dispute));
    }
}

/// Returns a fixture that holds [`MAX_UNCERTIFIED_BLOCKS`] notarized blocks, and the digest of the last.
fn create_uncertified_chain() -> (Fixture, Digest) {
    let (_, blocks) = create_blocks(MAX_UNCERTIFIED_BLOCKS);
    let last_digest = blocks.last().unwrap().0;
    let blocks = blocks.into_iter().map(|(_, block)| block).collect();
    let recovery = create_recovery(RecoveredState { blocks, ..RecoveredState::default() });
    (Fixture::from_recovery(recovery), last_digest)
}

#[test]
fn decline_to_extend_a_chain_far_above_the_certified_height() {
    let (mut fixture, parent) = create_uncertified_chain();
    fixture.handle_inputs([Input::Finalized { view: MAX_UNCERTIFIED_BLOCKS, digest: parent }]);
    fixture.handle_inputs([Input::Propose { view: MAX_UNCERTIFIED_BLOCKS + 1, parent }]);
    assert_eq!(fixture.conclusions, [None]);
}

#[test]
fn extend_a_long_chain_that_only_a_further_block_can_finalize() {
    let (mut fixture, parent) = create_uncertified_chain();
    fixture.handle_inputs([Input::Propose { view: MAX_UNCERTIFIED_BLOCKS + 1, parent }]);
    fixture.advance_to(IDLE_BLOCK_INTERVAL_MS);
    let block = fixture.take_proposal().expect("the leader must propose");

    let (mut voter, _) = create_uncertified_chain();
    voter.validate_block(&block);
    voter.sync_blocks();
    assert_eq!(voter.conclusions, [Some(compute_digest(&block))]);
}

#[test]
fn fetch_a_distant_finalized_block_unless_certified_blocks_are_available() {
    let (_, blocks) = create_blocks(MAX_UNCERTIFIED_BLOCKS + 2);
    let (digest, tip) = blocks.last().unwrap().clone();
    for certified_height in [0, 1] {
        let mut fixture = Fixture::new();
        for peer in 1..=6 {
            fixture
                .receive_message(peer, ReplicaMessage::Progress { certified_height, signatures: Vec::new() });
        }
        fixture.receive_message(LEADER, ReplicaMessage::Proposal(tip.clone()));
        fixture.handle_inputs([Input::Finalized { view: tip.view, digest }]);
        fixture.advance_to(100);
        let is_requested = fixture.take_messages(2).contains(&ReplicaMessage::GetBlocks(vec![tip.parent]));
        assert_eq!(is_requested, certified_height == 0);
    }
}

/// Returns three blocks, of which the last repeats the submission of the first.
fn create_repeating_chain() -> [Block; 3] {
    let first = create_first_block(vec![create_candidate(0).digest]);
    let second = create_child(&first, Vec::new());
    let third = create_child(&second, first.submissions.clone());
    [first, second, third]
}

fn assert_execution_after_finalization(mut fixture: Fixture, block: &Block) {
    let digest = compute_digest(block);
    fixture.handle_inputs([Input::Finalized { view: block.view, digest }]);
    assert!(
        matches!(&fixture.store_commands[..], [StoreCommand::Execute(block)] if block.digest == digest),
        "a voter must be able to execute the block"
    );
}

#[test]
fn keep_a_voted_submission_that_a_late_certified_block_also_names() {
    let (mut fixture, [first, second, third]) = (Fixture::new(), create_repeating_chain());
    let certified = [&first, &second].map(create_executed_header).to_vec();
    fixture.handle_inputs([Input::StoreSynced { executed: Vec::new(), certified }]);
    fixture.replica.scheduled_height = second.height;
    fixture.receive_message(2, ReplicaMessage::Blocks(vec![Arc::new(second)]));
    fixture.validate_block(&third);
    fixture.submit(create_candidate(0));
    fixture.sync_submissions();
    fixture.sync_blocks();
    assert_eq!(fixture.conclusions, [Some(compute_digest(&third))]);

    fixture.receive_message(2, ReplicaMessage::Blocks(vec![Arc::new(first)]));
    assert_execution_after_finalization(fixture, &third);
}

#[test]
fn restore_a_voted_submission_that_a_certified_block_also_names() {
    let blocks = create_repeating_chain();
    let mut recovery = create_recovery(RecoveredState {
        certified_header: Some(create_executed_header(&blocks[1])),
        uncertified_headers: Vec::new(),
        blocks: blocks.clone().map(Arc::new).to_vec(),
    });
    let Candidate { digest, encoded, .. } = create_candidate(0);
    let record = SubmissionRecord { digest, sequence: 0, admission_height: 2, deadline_ms: 0, encoded };
    recovery.restore_submission(record).unwrap();
    assert_execution_after_finalization(Fixture::from_recovery(recovery), &blocks[2]);
}

#[test]
fn fetch_a_repeated_submission_until_its_last_block_is_certified() {
    let (mut fixture, blocks) = (Fixture::new(), create_repeating_chain());
    for block in &blocks {
        fixture.receive_message(LEADER, ReplicaMessage::Proposal(Arc::new(block.clone())));
        fixture.handle_inputs([Input::Finalized { view: block.view, digest: compute_digest(block) }]);
    }
    let certified = vec![create_executed_header(&blocks[0])];
    fixture.handle_inputs([Input::StoreSynced { executed: Vec::new(), certified }]);
    fixture.sent.clear();
    fixture.advance_to(1_000);
    assert!(
        fixture.take_messages(2).contains(&ReplicaMessage::GetSubmissions(blocks[2].submissions.clone()))
    );
}

#[test]
fn prepare_the_block_of_a_vote_once_the_store_has_synced_its_parent() {
    let first = create_first_block(vec![create_candidate(0).digest]);
    let second = create_child(&first, Vec::new());
    let digests = [&first, &second].map(compute_digest);
    let mut fixture = Fixture::new();
    fixture.validate_block(&first);
    fixture.submit(create_candidate(0));
    fixture.sync_submissions();
    assert!(fixture.prepared_digests.is_empty());
    fixture.sync_blocks();
    assert_eq!(fixture.prepared_digests, digests[..1]);

    fixture.validate_block(&second);
    fixture.sync_blocks();
    assert!(fixture.store_commands.is_empty(), "no block is final");
    fixture.handle_inputs([Input::Finalized { view: 1, digest: digests[0] }]);
    assert_eq!(fixture.prepared_digests, digests[..1], "the signature of the first header must not wait");
    let executed = vec![create_executed_header(&first)];
    fixture.handle_inputs([Input::StoreSynced { executed, certified: Vec::new() }]);
    assert_eq!(fixture.prepared_digests, digests);
}

#[test]
fn execute_finalized_blocks_in_order_once_their_submissions_are_stored() {
    let first = create_first_block(vec![create_candidate(0).digest]);
    let second = create_child(&first, Vec::new());
    let mut fixture = Fixture::new();
    fixture.validate_block(&first);
    fixture.validate_block(&second);
    fixture.handle_inputs([Input::Finalized { view: 2, digest: compute_digest(&second) }]);
    fixture.submit(create_candidate(0));
    assert!(fixture.store_commands.is_empty());

    fixture.sync_submissions();
    let executed = fixture.store_commands.iter().map(|command| match command {
        StoreCommand::Execute(block) => (block.digest, block.submissions.len()),
        _ => panic!("nothing is certified"),
    });
    assert_eq!(executed.collect::<Vec<_>>(), [(compute_digest(&first), 1), (compute_digest(&second), 0)]);
}

#[test]
fn repeat_signatures_and_announcements_after_a_restart() {
    let [certified, executed, voted, recent, expired] = [0, 1, 2, 3, 4].map(create_candidate);
    let height = TIME_TO_LIVE_BLOCKS;
    let first = Block { height, ..create_first_block(vec![certified.digest]) };
    let second = create_child(&first, vec![executed.digest]);
    let third = create_child(&second, vec![voted.digest]);
    let create_header = |block: &Block| Header {
        height: block.height,
        block_digest: compute_digest(block),
        ..Header::default()
    };
    let mut recovery = create_recovery(RecoveredState {
        certified_header: Some(create_header(&first)),
        uncertified_headers: vec![create_header(&second)],
        blocks: [&first, &second, &third].map(|block| Arc::new(block.clone())).to_vec(),
    });
    let admissions = [(&certified, 1), (&executed, 0), (&voted, 0), (&recent, 1), (&expired, 0)];
    for (sequence, (candidate, admission_height)) in (0..).zip(admissions) {
        let (digest, encoded) = (candidate.digest, candidate.encoded.clone());
        recovery
            .restore_submission(SubmissionRecord {
                digest,
                sequence,
                admission_height,
                deadline_ms: 0,
                encoded,
            })
            .unwrap();
    }
    let mut fixture = Fixture::from_recovery(recovery);
    let is_served =
        admissions.map(|(candidate, _)| fixture.replica.mempool.get_encoded(&candidate.digest).is_some());
    assert_eq!(is_served, [false, true, true, true, false]);

    fixture.advance_to(1_000);
    let signature =
        create_node_key(0).sign(&create_header(&second).compute_digest(create_genesis().get_network_id()));
    let expected_messages = [
        ReplicaMessage::Announce(vec![voted.digest, recent.digest]),
        ReplicaMessage::Progress { certified_height: height, signatures: vec![(height + 1, signature)] },
    ];
    assert_eq!(fixture.take_messages(LEADER), expected_messages);
    assert!(fixture.store_commands.is_empty());
}

#[test]
fn apply_only_the_valid_consecutive_prefix_of_a_catch_up_response() {
    let create_certified_block = |height, signer_offset: u8| {
        let record_root = vireo_protocol::build_record_tree(&[]).get_root();
        let header = Header { height, record_root, ..Header::default() };
        let digest = header.compute_digest(create_genesis().get_network_id());
        let signatures =
            (0..11).map(|index| (index, create_node_key((index + signer_offset).into()).sign(&digest)));
        let certificate = vireo_protocol::CertifiedHeader::new(header, signatures.collect());
        CertifiedBlock { certificate, records: Vec::new() }
    };
    for invalid_block in [create_certified_block(3, 1), create_certified_block(4, 0)] {
        let mut fixture = Fixture::new();
        for peer in 1..=6 {
            fixture.receive_message(
                peer,
                ReplicaMessage::Progress { certified_height: 100, signatures: Vec::new() },
            );
        }
        let blocks = vec![create_certified_block(1, 0), create_certified_block(2, 0), invalid_block];
        fixture.handle_inputs([Input::CatchUpResponse { peer: 1, request_id: 0, blocks }]);
        let heights = fixture.store_commands.iter().map(|command| match command {
            StoreCommand::Apply(block) => block.certificate.header.height,
            _ => panic!("nothing is finalized"),
        });
        assert_eq!(heights.collect::<Vec<_>>(), [1, 2]);
    }
}

#[test]
fn execute_the_last_block_of_an_epoch_after_its_parent_is_certified_and_nothing_after_it() {
    for is_last_of_epoch in [true, false] {
        let (mut fixture, replacement) = (Fixture::new(), create_replacement());
        let first = create_first_block(Vec::new());
        let second = create_child(&first, vec![replacement.digest]);
        let third = create_child(&second, Vec::new());
        fixture.submit(replacement);
        fixture.sync_submissions();
        for block in [&first, &second, &third] {
            fixture.receive_message(LEADER, ReplicaMessage::Proposal(Arc::new(block.clone())));
        }
        fixture.handle_inputs([Input::Finalized { view: 3, digest: compute_digest(&third) }]);
        assert_eq!(fixture.store_commands.len(), 1);

        let mut certify_block = |block: &Block, is_last_of_epoch| {
            let block_digest = compute_digest(block);
            let header = Header { height: block.height, block_digest, is_last_of_epoch, ..Header::default() };
            fixture.handle_inputs([Input::StoreSynced { executed: Vec::new(), certified: vec![header] }]);
            fixture.store_commands.len()
        };
        assert_eq!(certify_block(&first, false), 2);
        assert_eq!(certify_block(&second, is_last_of_epoch), if is_last_of_epoch { 2 } else { 3 });
    }
}

#[test]
fn execute_nothing_after_recovering_the_last_block_of_an_epoch() {
    let first = create_first_block(Vec::new());
    let second = create_child(&first, Vec::new());
    let header = Header {
        height: 1,
        block_digest: compute_digest(&first),
        is_last_of_epoch: true,
        ..Header::default()
    };
    let mut fixture = Fixture::from_recovery(create_recovery(RecoveredState {
        certified_header: None,
        uncertified_headers: vec![header],
        blocks: [&first, &second].map(|block| Arc::new(block.clone())).to_vec(),
    }));
    fixture.handle_inputs([Input::Finalized { view: 2, digest: compute_digest(&second) }]);
    assert!(fixture.store_commands.is_empty());
}

#[test]
fn verify_a_challenge_at_once_and_propose_it_after_one_interval() {
    for (pressure, block_ms) in
        [(CpuPressure::NONE, MIN_BLOCK_INTERVAL_MS), (CpuPressure::MAX, MAX_BLOCK_INTERVAL_MS)]
    {
        let (parent, mut fixture) = (create_first_block(Vec::new()), Fixture::with_pressure(pressure));
        fixture.submit(create_candidate(1));
        fixture.sync_submissions();
        fixture.validate_block(&parent);
        fixture.submit(Candidate { lane: Lane::Challenges, ..create_candidate(0) });
        while fixture.unsynced_submissions.is_empty() {
            fixture.advance_to(fixture.replica.get_next_deadline_ms());
        }
        assert_eq!(fixture.now_ms, 0);

        fixture.store_with_quorum(Lane::Challenges);
        fixture.handle_inputs([Input::Propose { view: 2, parent: compute_digest(&parent) }]);
        while fixture.take_proposal().is_none() {
            fixture.advance_to(fixture.replica.get_next_deadline_ms());
        }
        assert_eq!(fixture.now_ms, block_ms);
    }
}
