//! Unmodified nodes against members that equivocate, censor and lie to restarting nodes.
//!
//! `VIREO_SEED` selects another [`Schedule`]. Threads and sockets are real, so a seed repeats the lies of each view but
//! not the interleaving of messages.

mod block_tree;
mod coalition;
mod delayed_links;
mod history;
mod restarts;
mod schedule;
mod transcript;
mod workload;

use std::{
    collections::{HashMap, HashSet},
    env,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vireo_crypto::Digest;
use vireo_protocol::{
    BondBalance, EncodedSubmission, INCLUSION_MARGIN_MS, Nullifier, StateKey, StateValue,
    limits::SETTLEMENT_FAULT_BOUND,
    rpc::{LedgerRequest, Query, ReadResult},
};
use vireo_prover::testing::{OPENING_BOND, derive_test_key};

use self::{
    block_tree::BlockTree,
    coalition::Coalition,
    delayed_links::delay_links,
    history::{History, Stage},
    restarts::{DiskAction, Restarts},
    schedule::{Schedule, Tactic},
    transcript::Transcript,
    workload::Workload,
};
use crate::{network::Network, peer_link::ThreadGuard};

const RESUBMIT_INTERVAL: Duration = Duration::from_millis(500);
const MIN_RESTART_COUNT: usize = 3;

#[test]
fn keep_promises_with_five_liars_while_correct_nodes_restart() {
    let schedule = Schedule::new(read_seed().unwrap_or(1), SETTLEMENT_FAULT_BOUND, Tactic::MIX);
    check_promises(schedule, &[DiskAction::Keep]);
}

/// A node that has lost votes is the fifth fault.
#[test]
fn keep_promises_with_four_liars_while_a_correct_node_loses_its_disk() {
    // One liar withholds in each rotation, which gives the node a view in which to lose its vote.
    let tactics = [Tactic::Equivocate, Tactic::Equivocate, Tactic::Withhold, Tactic::Postdate];
    let schedule = Schedule::new(read_seed().unwrap_or(2), SETTLEMENT_FAULT_BOUND - 1, &tactics);
    check_promises(schedule, &[DiskAction::BackUp, DiskAction::RollBack, DiskAction::Wipe]);
}

/// The control: one more liar than the bound makes the same equivocation succeed, and the same check report it.
#[test]
#[should_panic(expected = "correct nodes have signed two headers")]
fn detect_the_fork_that_six_liars_cause() {
    let schedule = Schedule::new(read_seed().unwrap_or(2), SETTLEMENT_FAULT_BOUND + 1, &[Tactic::Equivocate]);
    let mut run = Run::start(&Workload::create(), schedule, &[]);
    run.network.retry_until(|_| {
        run.transcript.lock().check_safety();
        None::<()>
    });
}

fn read_seed() -> Option<u64> {
    env::var("VIREO_SEED").ok().map(|text| text.parse().expect("VIREO_SEED must be an unsigned integer"))
}

fn check_promises(schedule: Schedule, disk_actions: &'static [DiskAction]) {
    let workload = Workload::create();
    let mut run = Run::start(&workload, schedule, disk_actions);
    run.poll_until(|run| {
        workload.deposits.iter().for_each(|deposit| _ = run.submit_to_correct_nodes(deposit));
        run.history.count_nullifiers(Stage::Consumed) == workload.deposits.len()
    });
    run.poll_until(|run| {
        workload.batches.iter().for_each(|batch| _ = run.submit_to_correct_nodes(batch));
        let orders = [workload.contested_order, workload.disputes[0].claim];
        orders.iter().all(|&order| run.history.get_time_ms(order, Stage::Consumed).is_some())
    });
    let first_view = run.transcript.lock().get_highest_view();
    run.poll_until(|run| {
        let has_open_dispute = run.submit_disputes(&workload, first_view);
        let is_complete = run.restarts.count >= MIN_RESTART_COUNT
            && workload.disputes.iter().all(|dispute| run.history.is_final(dispute.claim));
        // A restart that keeps the disk is no fault for safety, but it is one for the inclusion of a dispute.
        if !is_complete && (run.schedule.liars.len() < SETTLEMENT_FAULT_BOUND || !has_open_dispute) {
            run.restarts.restart_if_due(&mut run.network, &run.schedule, &run.transcript);
        }
        is_complete && run.restarts.has_rejoined(&run.transcript)
    });

    for dispute in &workload.disputes {
        run.history.check_claim(dispute.claim, &run.timely_disputes, &workload.configuration.parameters);
    }
    run.check_bonds();
    run.check_agreement();
    run.check_coverage();
}

struct Run {
    /// Stops before `network` releases its ports.
    _coalition: ThreadGuard<mpsc::Sender<()>>,
    network: Network,
    _relays: Option<tokio::runtime::Runtime>,
    schedule: Schedule,
    transcript: Arc<Mutex<Transcript>>,
    restarts: Restarts,
    history: History,
    submission_times: HashMap<Digest, Instant>,
    /// The stage that each dispute must cause, if it was submitted [`INCLUSION_MARGIN_MS`] before its deadline.
    timely_disputes: HashSet<(Nullifier, Stage)>,
}

impl Run {
    fn start(workload: &Workload, schedule: Schedule, disk_actions: &'static [DiskAction]) -> Self {
        let mut network = Network::create(workload.configuration.clone());
        // A fork needs every correct node to form its own notarization before the other group's arrives.
        let _relays = (schedule.liars.len() > SETTLEMENT_FAULT_BOUND)
            .then(|| delay_links(&network, &schedule.correct_nodes));
        let transcript = Arc::<Mutex<Transcript>>::default();
        let tree = BlockTree::new(workload.configuration.clone(), workload.list_submissions());
        let _coalition = Coalition::start(&network, schedule.clone(), tree, transcript.clone());
        schedule.correct_nodes.iter().for_each(|&index| network.start_nodes(index..index + 1));
        Self {
            _coalition,
            network,
            _relays,
            schedule,
            transcript,
            restarts: Restarts::new(disk_actions),
            history: History::default(),
            submission_times: HashMap::new(),
            timely_disputes: HashSet::new(),
        }
    }

    /// Checks the transcript, reads the new blocks and calls `step`, until that returns true.
    #[track_caller]
    fn poll_until(&mut self, mut step: impl FnMut(&mut Self) -> bool) {
        let started_at = Instant::now();
        loop {
            self.transcript.lock().check_safety();
            self.history.read_new_blocks(&mut self.network, self.schedule.correct_nodes[0]);
            if step(self) {
                return;
            }
            self.network.wait_before_retry(started_at);
        }
    }

    /// Sends `submission` unless it was sent within [`RESUBMIT_INTERVAL`]. Returns whether this is the first time.
    fn submit_to_correct_nodes(&mut self, submission: &EncodedSubmission) -> bool {
        let digest = submission.compute_digest();
        if self.submission_times.get(&digest).is_some_and(|time| time.elapsed() < RESUBMIT_INTERVAL) {
            return false;
        }
        let request = LedgerRequest::Submit(submission.clone());
        self.schedule.correct_nodes.iter().for_each(|&index| self.network.send_message(index, &request));
        self.submission_times.insert(digest, Instant::now()).is_none()
    }

    /// Submits one more challenge in each view from `first_view`, and the evidence against each that has taken effect.
    /// Returns whether any of them can still take effect.
    fn submit_disputes(&mut self, workload: &Workload, first_view: u64) -> bool {
        let (parameters, view) =
            (&workload.configuration.parameters, self.transcript.lock().get_highest_view());
        let mut has_open_dispute = false;
        for (challenge_view, dispute) in (first_view..).zip(&workload.disputes) {
            let get_time_ms = |stage| self.history.get_time_ms(dispute.claim, stage);
            let (submission, stage, deadline_ms) = match (get_time_ms(Stage::Challenged), &dispute.evidence) {
                _ if self.history.is_final(dispute.claim) || get_time_ms(Stage::Defended).is_some() => {
                    continue;
                }
                (Some(_), None) => continue,
                (Some(time_ms), Some(evidence)) => {
                    (evidence, Stage::Defended, time_ms + parameters.response_window_ms)
                }
                (None, _) => {
                    let deadline_ms = get_time_ms(Stage::Consumed).unwrap() + parameters.challenge_window_ms;
                    (&dispute.challenge, Stage::Challenged, deadline_ms)
                }
            };
            has_open_dispute = true;
            if view >= challenge_view
                && self.submit_to_correct_nodes(submission)
                && self.history.get_ledger_time_ms() + INCLUSION_MARGIN_MS <= deadline_ms
            {
                self.timely_disputes.insert((dispute.claim, stage));
            }
        }
        has_open_dispute
    }

    /// Checks that each dispute has moved its loser's bond to its winner, and nothing else.
    fn check_bonds(&mut self) {
        let parameters = &self.network.configuration.parameters;
        let venue_gain = self.history.count_nullifiers(Stage::Defended) as u64 * parameters.challenge_bond;
        let venue_loss = self.history.count_nullifiers(Stage::Rejected) as u64 * parameters.claim_bond;
        let expected = [OPENING_BOND + venue_gain - venue_loss, OPENING_BOND + venue_loss - venue_gain]
            .map(|available| Some(StateValue::Bond(BondBalance { available, locked: 0 })));
        let keys = ["venue-0", "challenger"].map(|name| StateKey::Bond(derive_test_key(name))).into();
        let (index, min_height) = (self.schedule.correct_nodes[0], self.history.headers.len() as u64);
        let ReadResult::State(state) = self.network.read(index, min_height, 0, &Query::State { keys }) else {
            panic!("node {index} must serve the state at min_height {min_height}, whose block it has served");
        };
        assert_eq!(state.values, expected);
    }

    /// Checks that every correct node serves the headers that the client has read.
    fn check_agreement(&mut self) {
        let headers = &self.history.headers;
        for &index in &self.schedule.correct_nodes {
            let blocks = self.network.read_blocks(index, headers.len() as u64);
            assert_eq!(
                Vec::from_iter(blocks.iter().map(|block| block.certificate.header)),
                *headers,
                "node {index}"
            );
        }
        self.transcript.lock().check_safety();
    }

    /// Checks that the lies have reached the correct nodes, so that the other checks have had something to find.
    fn check_coverage(&self) {
        let (transcript, headers) = (self.transcript.lock(), &self.history.headers);
        let count_timely = |stage| self.timely_disputes.iter().filter(|dispute| dispute.1 == stage).count();
        let counts = [
            ("views with split votes", transcript.count_split_views()),
            ("censoring proposals", transcript.censoring_blocks.len()),
            ("invalid proposals", transcript.invalid_blocks.len()),
            ("heights with compared signatures", transcript.signed_headers.len()),
            ("timely challenges", count_timely(Stage::Challenged)),
            ("timely evidence", count_timely(Stage::Defended)),
            ("rejected claims", self.history.count_nullifiers(Stage::Rejected)),
        ];
        let censoring_headers =
            headers.iter().filter(|header| transcript.censoring_blocks.contains(&header.block_digest));
        tracing::info!(
            view_count = transcript.get_highest_view(),
            height = headers.len(),
            censoring_header_count = censoring_headers.count(),
            restart_count = self.restarts.count,
            ?counts,
            "the run has ended"
        );
        assert!(counts.iter().all(|(_, count)| *count > 0), "{counts:?}");
    }
}
