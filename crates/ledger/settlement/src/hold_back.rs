//! Decides when a starting node may vote, so that a wiped or rolled-back disk cannot cause a double vote.
//!
//! A raw copy of a disk cannot show that it is out of date, so every start collects reports from 10 peers.
//!
//! *The view bound.* A vote in view `v` follows a certificate for `v - 1`, which at least 10 peers signed. They
//! share 5 nodes with the 10 that report, and at most 4 of those are faulty besides this node. That correct peer
//! entered `v - 1` with a certificate for `v - 2`. So no earlier vote of this node is more than 2 views above the
//! highest reported certificate. Simplex never votes at or below the finalization that it starts from, so a start
//! from a finalization above that bound is safe whatever the disk holds.
//!
//! *Without such a finalization.* If 6 or more nodes restart, none can form until they vote. A node then votes from
//! its journal if its disk proves that journal complete (`node/vote_proof.rs`), and no peer shows a vote of this node
//! that it lacks. The peers' silence alone proves nothing, since they may have lost their disks too, or never have run
//! in this epoch. Any other node abstains until the others finalize past the bound, and counts among the 5 faults
//! meanwhile. Such nodes do not report to one another, since ten of their reports would understate the bound.

use std::collections::BTreeSet;

use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};

use crate::node_set::{NodeIndex, NodeSet};

/// The 2 views of the argument above, and one of slack.
const VIEW_MARGIN: u64 = 3;
/// How long the remaining peers may take to report, and so to show a lost vote, before the journal is trusted.
const REPORT_TIMEOUT_MS: u64 = 400;
/// How long a node waits for a finalization above the bound while a quorum of its peers claims to vote.
const FINALIZATION_TIMEOUT_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum VoteKind {
    Notarize,
    Nullify,
    Finalize,
}

/// What the consensus journal on this node's disk holds.
#[derive(Default)]
pub(crate) struct JournalSummary {
    /// The journal prunes votes only below this view, and Simplex never returns to it.
    pub finalized_view: u64,
    pub votes: BTreeSet<(u64, VoteKind)>,
}

impl JournalSummary {
    pub fn lacks_vote(&self, vote: (u64, VoteKind)) -> bool {
        vote.0 > self.finalized_view && !self.votes.contains(&vote)
    }
}

/// A peer's report, after the signatures behind its views have been verified.
#[derive(Clone, Copy, Default)]
pub(crate) struct VerifiedReport {
    pub is_voting: bool,
    pub certified_height: u64,
    pub certificate_view: u64,
    pub finalized_view: u64,
    pub own_vote: Option<(u64, VoteKind)>,
}

/// What the first 10 reports establish.
#[derive(Clone, Copy)]
struct Target {
    set_at_ms: u64,
    view_bound: u64,
    /// A height that some correct peer has certified, and therefore serves.
    certified_height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Permission {
    /// The node neither answers clients nor votes.
    None,
    /// The node has caught up, and answers clients.
    Serve,
    /// The node may also start consensus, from the highest finalization that it knows.
    Vote,
}

pub(crate) struct HoldBack {
    journal: JournalSummary,
    first_reports: [Option<VerifiedReport>; SETTLEMENT_NODE_COUNT],
    voting_peers: NodeSet,
    finalized_view: u64,
    has_lost_vote: bool,
    target: Option<Target>,
}

impl HoldBack {
    pub fn new(journal: JournalSummary) -> Self {
        Self {
            finalized_view: journal.finalized_view,
            journal,
            first_reports: Default::default(),
            voting_peers: NodeSet::default(),
            has_lost_vote: false,
            target: None,
        }
    }

    pub fn has_lost_vote(&self) -> bool {
        self.has_lost_vote
    }

    pub fn record_lost_vote(&mut self) {
        self.has_lost_vote = true;
    }

    pub fn add_report(&mut self, now_ms: u64, peer: NodeIndex, report: VerifiedReport) {
        self.first_reports[peer].get_or_insert(report);
        self.finalized_view = self.finalized_view.max(report.finalized_view);
        self.has_lost_vote |= report.own_vote.is_some_and(|vote| self.journal.lacks_vote(vote));
        if report.is_voting {
            self.voting_peers.insert(peer);
        }
        let reports = self.first_reports.iter().flatten();
        if self.target.is_none() && reports.clone().count() >= SETTLEMENT_QUORUM - 1 {
            let views = reports.clone().map(|report| report.certificate_view.max(report.finalized_view));
            let mut heights: Vec<u64> = reports.map(|report| report.certified_height).collect();
            heights.sort_unstable_by(|left, right| right.cmp(left));
            self.target = Some(Target {
                set_at_ms: now_ms,
                view_bound: views.max().unwrap_or_default() + VIEW_MARGIN,
                certified_height: heights[SETTLEMENT_FAULT_BOUND],
            });
        }
    }

    pub fn get_permission(&self, now_ms: u64, certified_height: u64) -> Permission {
        let Some(target) = self.target.filter(|target| certified_height >= target.certified_height) else {
            return Permission::None;
        };
        let timeout_ms = if self.voting_peers.len() >= SETTLEMENT_QUORUM {
            FINALIZATION_TIMEOUT_MS
        } else if self.first_reports.iter().flatten().count() < SETTLEMENT_NODE_COUNT - 1 {
            REPORT_TIMEOUT_MS
        } else {
            0
        };
        let is_journal_trusted = !self.has_lost_vote && now_ms >= target.set_at_ms + timeout_ms;
        if self.finalized_view >= target.view_bound || is_journal_trusted {
            Permission::Vote
        } else {
            Permission::Serve
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const REPORT: VerifiedReport = VerifiedReport {
        is_voting: false,
        certified_height: 40,
        certificate_view: 50,
        finalized_view: 49,
        own_vote: Some((51, VoteKind::Nullify)),
    };

    fn create_hold_back(votes: &[(u64, VoteKind)], report_count: usize, report: VerifiedReport) -> HoldBack {
        let finalized_view = votes.first().map_or(0, |vote| vote.0 - 2);
        let mut hold_back =
            HoldBack::new(JournalSummary { finalized_view, votes: votes.iter().copied().collect() });
        (1..=report_count).for_each(|peer| hold_back.add_report(0, peer, report));
        hold_back
    }

    #[test]
    fn permit_nothing_without_ten_reports_or_below_the_peers_height() {
        let votes = [(51, VoteKind::Nullify)];
        assert_eq!(create_hold_back(&votes, 9, REPORT).get_permission(HOUR_MS, 40), Permission::None);
        assert_eq!(create_hold_back(&votes, 15, REPORT).get_permission(HOUR_MS, 39), Permission::None);
    }

    #[test]
    fn vote_from_an_intact_journal_when_consensus_has_halted() {
        let votes = [(51, VoteKind::Nullify)];
        assert_eq!(create_hold_back(&votes, 15, REPORT).get_permission(0, 40), Permission::Vote);
        let hold_back = create_hold_back(&votes, 10, REPORT);
        assert_eq!(hold_back.get_permission(REPORT_TIMEOUT_MS - 1, 40), Permission::Serve);
        assert_eq!(hold_back.get_permission(REPORT_TIMEOUT_MS, 40), Permission::Vote);
    }

    #[test]
    fn abstain_past_the_view_bound_after_a_wipe_or_a_rollback() {
        for votes in [&[][..], &[(20, VoteKind::Finalize)], &[(51, VoteKind::Notarize)]] {
            let mut hold_back = create_hold_back(votes, 15, REPORT);
            hold_back.add_report(1, 1, VerifiedReport { certificate_view: 52, finalized_view: 52, ..REPORT });
            assert_eq!(hold_back.get_permission(HOUR_MS, 40), Permission::Serve);
            hold_back.add_report(2, 1, VerifiedReport { certificate_view: 53, finalized_view: 53, ..REPORT });
            assert_eq!(hold_back.get_permission(2, 40), Permission::Vote);
        }
    }

    #[test]
    fn prefer_a_finalization_to_the_journal_while_a_quorum_votes() {
        let hold_back =
            create_hold_back(&[(51, VoteKind::Nullify)], 11, VerifiedReport { is_voting: true, ..REPORT });
        assert_eq!(hold_back.get_permission(FINALIZATION_TIMEOUT_MS - 1, 40), Permission::Serve);
        assert_eq!(hold_back.get_permission(FINALIZATION_TIMEOUT_MS, 40), Permission::Vote);
    }

    #[test]
    fn ignore_false_heights_from_five_peers() {
        let mut hold_back = HoldBack::new(JournalSummary::default());
        for peer in 1..16 {
            let certified_height = if peer <= 5 { u64::MAX } else { 0 };
            hold_back.add_report(0, peer, VerifiedReport { certified_height, ..VerifiedReport::default() });
        }
        assert_eq!(hold_back.get_permission(0, 0), Permission::Vote);
    }
}
