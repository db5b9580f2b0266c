//! A model of the contract between Simplex and its application.
//!
//! Votes and certificates are sets here, not messages. The leader's replica proposes, each replica is asked for one
//! vote in a view, and 11 votes notarize a block. A notarized block may be finalized, become final only through a
//! child, or be abandoned because its view is also nullified. A node takes part only while it runs, has caught up
//! and is on the side of a partition that has a quorum.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, rngs::ChaCha8Rng};
use vireo_crypto::Digest;
use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM, SETTLEMENT_WEAK_QUORUM};
use vireo_runtime::simulation::{NodeHandle, Simulation};
use vireo_settlement::{IDLE_BLOCK_INTERVAL_MS, Input, NodeIndex, Slowdown, compute_genesis_digest};

use super::{SettlementNode, SharedCommittee};
use crate::{
    ByzantineBehavior, Counter, Plan,
    directory::{DIRECTORY, get_name},
    oracle::SharedOracle,
    report::Recorder,
};

/// The timeouts of the production engine.
const LEADER_TIMEOUT_MS: u64 = IDLE_BLOCK_INTERVAL_MS + 250;
const CERTIFICATION_TIMEOUT_MS: u64 = 1_100;
const SKIP_TIMEOUT_MS: u64 = 1_200;
/// A node that has lost its disk abstains until a view this far above its restart is finalized.
const HOLD_BACK_VIEW_COUNT: u64 = 3;
/// The probability that a certificate or a request reaches a node in a given step.
const DELIVERY_PROBABILITY: f64 = 0.8;

#[derive(Clone, Copy, Default)]
struct Participant {
    is_lying: bool,
    started_view: u64,
    asked_view: u64,
    voted_view: u64,
    finalized_view: u64,
    /// The node votes only once this view is finalized.
    hold_back_view: u64,
    last_active_ms: u64,
}

#[derive(Default)]
struct View {
    number: u64,
    started_ms: u64,
    proposal: Option<Digest>,
    /// The correct nodes' votes for each block, and the faulty nodes' if they follow their replicas.
    votes: BTreeMap<Digest, BTreeSet<NodeIndex>>,
    refusal_count: usize,
    are_faulty_nodes_abstaining: bool,
}

pub struct Consensus {
    nodes: Vec<NodeHandle<SettlementNode>>,
    participants: [Participant; SETTLEMENT_NODE_COUNT],
    behaviors: BTreeSet<ByzantineBehavior>,
    view: View,
    /// The notarized block that the next proposal extends.
    parent: Digest,
    finalization: (u64, Digest),
    committee: SharedCommittee,
    oracle: SharedOracle,
    recorder: Recorder,
    rng: ChaCha8Rng,
}

impl Consensus {
    pub fn new(
        nodes: Vec<NodeHandle<SettlementNode>>,
        plan: &Plan,
        committee: SharedCommittee,
        oracle: SharedOracle,
        recorder: Recorder,
        rng: ChaCha8Rng,
    ) -> Self {
        let participants = std::array::from_fn(|index| Participant {
            is_lying: plan.lying_nodes.contains(get_name(&nodes[index].key)),
            ..Participant::default()
        });
        let parent = compute_genesis_digest(DIRECTORY.configuration.get_network_id());
        let (behaviors, view) = (plan.behaviors.clone(), View { number: 1, ..View::default() });
        Self {
            nodes,
            participants,
            behaviors,
            view,
            parent,
            finalization: (0, parent),
            committee,
            oracle,
            recorder,
            rng,
        }
    }

    pub fn get_leader(&self) -> NodeIndex {
        self.view.number as usize % SETTLEMENT_NODE_COUNT
    }

    pub fn get_node(&self, index: NodeIndex) -> NodeHandle<SettlementNode> {
        self.nodes[index]
    }

    /// The node's journal keeps its votes, but its next process has to be asked again.
    pub fn handle_crash(&mut self, index: NodeIndex, has_lost_disk: bool) {
        let participant = &mut self.participants[index];
        (participant.asked_view, participant.finalized_view) = (0, 0);
        if has_lost_disk {
            participant.hold_back_view = self.view.number + HOLD_BACK_VIEW_COUNT;
        }
    }

    /// `connected` are the nodes that run, have caught up and are on the largest side of any partition.
    pub fn run_step(&mut self, simulation: &mut Simulation, connected: &[NodeIndex]) {
        let now_ms = simulation.get_time_ms();
        self.collect_votes();
        let is_voting = |index: &&NodeIndex| self.participants[**index].hold_back_view <= self.finalization.0;
        let voters: Vec<_> = connected.iter().filter(is_voting).copied().collect();
        voters.iter().for_each(|&index| self.participants[index].last_active_ms = now_ms);
        if voters.len() >= SETTLEMENT_QUORUM {
            self.conclude_view(now_ms, &voters);
        }
        for &index in connected {
            let (view, digest) = self.finalization;
            if self.participants[index].finalized_view < view && self.rng.random_bool(DELIVERY_PROBABILITY) {
                self.participants[index].finalized_view = view;
                self.send_input(simulation, index, Input::Finalized { view, digest });
            }
        }
        for index in voters {
            self.request_vote(simulation, index);
        }
    }

    fn send_input(&self, simulation: &mut Simulation, index: NodeIndex, input: Input) {
        simulation.call_core(self.nodes[index], |node, now_ms, _| node.handle_replica_input(now_ms, input));
    }

    fn collect_votes(&mut self) {
        let conclusions = std::mem::take(&mut self.committee.borrow_mut().conclusions);
        for (index, view, digest) in conclusions {
            if view != self.view.number
                || std::mem::replace(&mut self.participants[index].voted_view, view) == view
            {
                continue;
            }
            match digest {
                Some(digest) => _ = self.view.votes.entry(digest).or_default().insert(index),
                None => self.view.refusal_count += 1,
            }
            if index == self.get_leader() {
                self.view.proposal = digest;
            }
        }
    }

    fn request_vote(&mut self, simulation: &mut Simulation, index: NodeIndex) {
        let (view, leader, parent) = (self.view.number, self.get_leader(), self.parent);
        if std::mem::replace(&mut self.participants[index].started_view, view) < view {
            self.send_input(simulation, index, Input::ViewStarted { view, leader, slowdown: Slowdown::NONE });
        }
        let participant = &mut self.participants[index];
        let input = match self.view.proposal {
            _ if participant.asked_view == view || participant.voted_view == view => return,
            _ if index == leader => Input::Propose { view, parent },
            Some(digest) if self.rng.random_bool(DELIVERY_PROBABILITY) => {
                let substitute = self.committee.borrow().substituted_proposals.get(&(view, index)).copied();
                Input::Validate {
                    view,
                    leader,
                    parent,
                    digest: substitute.unwrap_or(digest),
                    slowdown: Slowdown::NONE,
                }
            }
            _ => return,
        };
        participant.asked_view = view;
        self.send_input(simulation, index, input);
    }

    fn find_notarized_block(&self, voters: &[NodeIndex]) -> Option<Digest> {
        let is_lying = |index: NodeIndex| self.participants[index].is_lying;
        // Under a lying leader the faulty nodes vote for every block.
        let has_quorum = |votes: &BTreeSet<NodeIndex>| {
            let is_counted = |&index: &NodeIndex| match is_lying(index) {
                true if is_lying(self.get_leader()) => voters.contains(&index),
                true if self.view.are_faulty_nodes_abstaining => false,
                _ => votes.contains(&index),
            };
            (0..SETTLEMENT_NODE_COUNT).filter(is_counted).count() >= SETTLEMENT_QUORUM
        };
        self.view.votes.iter().find(|(_, votes)| has_quorum(votes)).map(|(digest, _)| *digest)
    }

    fn conclude_view(&mut self, now_ms: u64, voters: &[NodeIndex]) {
        let timeout_ms =
            if self.view.proposal.is_some() { CERTIFICATION_TIMEOUT_MS } else { LEADER_TIMEOUT_MS };
        let is_leader_silent =
            now_ms >= self.participants[self.get_leader()].last_active_ms + SKIP_TIMEOUT_MS;
        if let Some(digest) = self.find_notarized_block(voters) {
            match self.rng.random_range(0..20) {
                0 => self.recorder.increment_counter(Counter::AbandonedNotarizations),
                1 | 2 => self.parent = digest,
                _ => {
                    (self.parent, self.finalization) = (digest, (self.view.number, digest));
                    self.oracle.borrow_mut().record_finalization(digest);
                }
            }
        } else if is_leader_silent
            || self.view.refusal_count >= SETTLEMENT_WEAK_QUORUM
            || now_ms >= self.view.started_ms + timeout_ms
        {
            self.recorder.increment_counter(Counter::NullifiedViews);
        } else {
            return;
        }
        let are_faulty_nodes_abstaining =
            self.behaviors.contains(&ByzantineBehavior::Censorship) && self.rng.random();
        self.view = View {
            number: self.view.number + 1,
            started_ms: now_ms,
            are_faulty_nodes_abstaining,
            ..View::default()
        };
    }
}
