//! What the correct nodes have signed, across their restarts, and the contradictions in it.

use std::collections::{BTreeMap, BTreeSet};

use commonware_consensus::Viewable as _;
use vireo_crypto::Digest;
use vireo_protocol::{Header, limits::SETTLEMENT_NODE_COUNT};

use crate::peer_link::{Proposal, Vote};

/// The votes of one node in one view.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeVotes {
    pub notarize: Option<Proposal>,
    finalize: Option<Proposal>,
    has_nullified: bool,
}

#[derive(Default)]
pub struct Transcript {
    /// By view, then by node index.
    pub votes: BTreeMap<u64, [NodeVotes; SETTLEMENT_NODE_COUNT]>,
    /// By height.
    pub signed_headers: BTreeMap<u64, Header>,
    /// The coalition's blocks that omit a challenge or evidence which a correct node had announced.
    pub censoring_blocks: BTreeSet<Digest>,
    /// The coalition's blocks that every correct node must refuse.
    pub invalid_blocks: BTreeSet<Digest>,
    violations: Vec<String>,
}

impl Transcript {
    /// Returns whether `vote` is new.
    pub fn record_vote(&mut self, index: usize, vote: &Vote) -> bool {
        let view = vote.view().get();
        let votes = &mut self.votes.entry(view).or_default()[index];
        let previous = votes.clone();
        let is_consistent = match vote {
            Vote::Notarize(vote) => *votes.notarize.get_or_insert(vote.proposal.clone()) == vote.proposal,
            Vote::Finalize(vote) => *votes.finalize.get_or_insert(vote.proposal.clone()) == vote.proposal,
            Vote::Nullify(_) => {
                votes.has_nullified = true;
                true
            }
        };
        if !is_consistent || (votes.has_nullified && votes.finalize.is_some()) {
            self.violations.push(format!("node {index} has sent {vote:?} after {previous:?}"));
        }
        if let Vote::Notarize(vote) = vote
            && self.invalid_blocks.contains(&Digest(vote.proposal.payload.0))
        {
            self.violations.push(format!("node {index} has voted for the invalid block of view {view}"));
        }
        *votes != previous
    }

    pub fn record_signed_header(&mut self, header: Header) {
        if *self.signed_headers.entry(header.height).or_insert(header) != header {
            self.violations
                .push(format!("correct nodes have signed two headers at height {}", header.height));
        }
    }

    pub fn check_safety(&self) {
        assert!(self.violations.is_empty(), "{}", self.violations.join("\n"));
    }

    pub fn get_highest_view(&self) -> u64 {
        self.votes.last_key_value().map_or(0, |(view, _)| *view)
    }

    /// Returns the highest view in which node `index` has voted for a block, or 0.
    pub fn find_last_voted_view(&self, index: usize) -> u64 {
        self.votes.iter().rfind(|(_, votes)| votes[index].notarize.is_some()).map_or(0, |(view, _)| *view)
    }

    /// Counts the views in which correct nodes have voted for different blocks.
    pub fn count_split_views(&self) -> usize {
        let is_split = |votes: &&[NodeVotes; SETTLEMENT_NODE_COUNT]| {
            let mut proposals = votes.iter().filter_map(|votes| votes.notarize.as_ref());
            proposals.next().is_some_and(|first| proposals.any(|other| other != first))
        };
        self.votes.values().filter(is_split).count()
    }
}
