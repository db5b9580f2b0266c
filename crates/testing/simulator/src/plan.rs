//! The faults and lies of one seed.
//!
//! At most 5 settlement nodes, and 2 members of each venue committee, lie, lose their disks or stay down for long.
//! Any other node fails only briefly, or together with its whole committee and on an intact disk. The exceptions
//! are the lies of a corrupt quorum or venue, which test the promises that hold beyond the bounds.

use std::{collections::BTreeSet, ops::Range};

use rand::{
    RngExt, SeedableRng,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, SliceRandom},
};
use vireo_market::messages::get_coordinator_index;
use vireo_protocol::{VenueId, limits::SETTLEMENT_FAULT_BOUND};
use vireo_runtime::simulation::Conditions;

use crate::directory::{ISSUER, list_committee, list_nodes, list_single_nodes};

/// Faults start, and most orders arrive, in this period after funding.
pub(crate) const FAULT_PERIOD_MS: u64 = 6_000;
/// Every message arrives within this time, unless it is lost.
pub(crate) const MAX_MESSAGE_DELAY_MS: u64 = 60;
/// The longest fault of a node outside the faulty set. It is well below the challenge and response windows.
const MAX_SHORT_FAULT_MS: u64 = 2_500;
/// The longest fault of a node in the faulty set, or of the whole settlement committee. It exceeds both windows.
const MAX_LONG_FAULT_MS: u64 = 12_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ByzantineBehavior {
    /// A leader sends different blocks to different nodes, some of them invalid, and all faulty nodes vote for each.
    EquivocatingLeader,
    /// A node signs a false header, and overstates its height.
    FalseHeaderSignature,
    /// A node acknowledges submissions that it drops, proposes empty blocks, and withholds votes.
    Censorship,
    ClockSkew,
    StaleRead,
    IncompleteRead,
    /// A node alters the records, counts or header of an answer, and confirms only false answers of others.
    ForgedRead,
    /// A coordinator ignores the best quote, and so reports its dealer as overdue.
    HiddenBestQuote,
    /// Two members report the best dealer as overdue, silent and short of funds.
    FalseReport,
    /// Two members award every quote as it arrives, which locks the losers' notes, and report it as certified.
    AwardedLoser,
    /// A coordinator sends its proposals up to seconds late, when the dealers' holds may have ended.
    LateProposal,
    /// A coordinator gives its certificate to only some parties, and the faulty nodes never serve it or defend with it.
    WithheldCertificate,
    BadProof,
    /// A prover sends its batch to the current leader only.
    LeaderOnlySubmission,
    /// Two disjoint triples sign a certified trade in different batches.
    ConflictingInstructions,
    /// A corrupt triple claims a trade at a losing quote.
    FalseClaim,
    /// A wholly corrupt venue certifies and signs a trade that its parties did not authorize.
    ForgedTrade,
    /// A member spends one note in several orders, quotes or payments.
    DoubleSpend,
    NonexistentNote,
    /// A member signs with notes that it creates seconds later. A client then sends its order to both venues again.
    LateNote,
    /// The best quote has expired, or expires before it can reach the ledger.
    ExpiredQuote,
    /// A dealer quotes far from the reference price, on an order without a limit or on one line of a package.
    OffMarketPrice,
    /// A dealer quotes up to seconds after the quote timeout, by when its rivals' quotes may have expired.
    LateResponse,
    /// A dealer signs a shortfall for every award.
    RefusedAward,
    IgnoredAward,
    /// A dealer ignores its award, and declines to every other member.
    Equivocation,
    /// A dealer funds its award at a worse price, or with a near expiry.
    InvalidFunding,
    /// A client cancels, or waives some dealers, at about the time of the award or of the quote timeout.
    RacedWaiver,
    /// A challenger challenges correct claims.
    FrivolousChallenge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    Pause,
    /// A power loss, which may lose any unsynced writes.
    Crash,
    Wipe,
    /// A gateway or the issuer returns with its disk of any earlier step, and another node with a prefix of its logs.
    Rollback,
    /// Cuts the nodes off from all other nodes, except lying settlement nodes.
    Partition,
    /// Cuts the nodes off from the other correct settlement nodes only.
    SettlementPartition,
    /// Loses, delays and reorders the messages of all nodes.
    LossyNetwork,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    /// Counted from the end of funding.
    pub period_ms: Range<u64>,
    pub nodes: Vec<String>,
}

impl std::fmt::Debug for Fault {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} {:?} {}", self.kind, self.period_ms, self.nodes.join(" "))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The lies of settlement nodes, members and the challenger. They go on after healing.
    pub behaviors: BTreeSet<ByzantineBehavior>,
    pub venue_behaviors: [BTreeSet<ByzantineBehavior>; 2],
    pub lying_nodes: BTreeSet<String>,
    pub faults: Vec<Fault>,
    pub conditions: Conditions,
    /// In force during a [`FaultKind::LossyNetwork`].
    pub lossy_conditions: Conditions,
}

/// Returns an independent generator for each `seed` and `purpose`.
pub(crate) fn create_rng(seed: u64, purpose: &str) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(vireo_crypto::hash("vireo/simulator", &(seed, purpose)).0)
}

fn select_behaviors(
    rng: &mut ChaCha8Rng,
    behaviors: &[ByzantineBehavior],
    probability: f64,
) -> BTreeSet<ByzantineBehavior> {
    behaviors.iter().copied().filter(|_| rng.random_bool(probability)).collect()
}

impl Plan {
    pub fn generate(seed: u64) -> Self {
        let (rng, mut plan) = (&mut create_rng(seed, "plan"), Self::default());
        plan.behaviors = select_behaviors(
            rng,
            &[ByzantineBehavior::DoubleSpend, ByzantineBehavior::NonexistentNote],
            0.25,
        );
        plan.behaviors.extend(select_behaviors(rng, &[ByzantineBehavior::FrivolousChallenge], 0.6));
        // A slow disk leaves more unsynced writes for a crash to lose.
        let max_delay_ms = *[3, 10, 30].choose(rng).expect("it is not empty");
        (plan.conditions.job_delay_ms, plan.conditions.sync_delay_ms) = (1..=max_delay_ms, 1..=max_delay_ms);
        plan.add_settlement_faults(rng);
        if rng.random_bool(0.08) {
            plan.add_fault(rng, FaultKind::Crash, list_nodes(), MAX_SHORT_FAULT_MS);
        } else {
            (0..2).for_each(|venue| plan.add_venue_faults(rng, venue));
            if rng.random_bool(0.55) {
                plan.add_network_faults(rng);
            }
        }
        let rng = &mut create_rng(seed, "members");
        plan.behaviors.extend(select_behaviors(
            rng,
            &[
                ByzantineBehavior::LateNote,
                ByzantineBehavior::ExpiredQuote,
                ByzantineBehavior::OffMarketPrice,
            ],
            0.25,
        ));
        if rng.random_bool(0.3) {
            plan.add_disk_faults(rng);
        }
        plan.add_award_lies(&mut create_rng(seed, "awards"));
        let rng = &mut create_rng(seed, "pressure");
        for conditions in [&mut plan.conditions, &mut plan.lossy_conditions] {
            let percent = *[0, 0, 20, 50, 100].choose(rng).expect("it is not empty");
            conditions.cpu_pressure = vireo_runtime::CpuPressure::from_percent(percent);
        }
        plan
    }

    /// Gives the members and the decision nodes that already lie further lies.
    fn add_award_lies(&mut self, rng: &mut ChaCha8Rng) {
        use ByzantineBehavior::*;
        if self.has_lying_members() {
            let lies = [LateResponse, RefusedAward, IgnoredAward, Equivocation, InvalidFunding];
            self.behaviors.extend(select_behaviors(rng, &lies, 0.2));
            self.behaviors.extend(select_behaviors(rng, &[RacedWaiver], 0.4));
        }
        for (venue, behaviors) in self.venue_behaviors.iter_mut().enumerate() {
            if self.lying_nodes.iter().any(|node| node.starts_with(&format!("decision-{venue}-"))) {
                behaviors.extend(select_behaviors(rng, &[FalseReport, AwardedLoser, LateProposal], 0.35));
            }
        }
    }

    pub fn has_lying_members(&self) -> bool {
        use ByzantineBehavior::*;
        [DoubleSpend, NonexistentNote, LateNote, ExpiredQuote, OffMarketPrice]
            .iter()
            .any(|behavior| self.behaviors.contains(behavior))
    }

    pub fn list_faults<'a>(&'a self, node: &'a str) -> impl Iterator<Item = &'a Fault> {
        self.faults.iter().filter(move |fault| fault.nodes.iter().any(|name| name == node))
    }

    pub fn has_venue_behavior(&self, venue: VenueId, behavior: ByzantineBehavior) -> bool {
        self.venue_behaviors[usize::from(venue)].contains(&behavior)
    }

    /// Returns the time after funding from which no fault is in force.
    pub fn get_healing_time_ms(&self) -> u64 {
        self.faults.iter().map(|fault| fault.period_ms.end).fold(FAULT_PERIOD_MS, u64::max)
    }

    fn add_fault(&mut self, rng: &mut ChaCha8Rng, kind: FaultKind, nodes: Vec<String>, max_duration_ms: u64) {
        let start_ms = rng.random_range(0..FAULT_PERIOD_MS);
        let max_duration_ms =
            *[300, MAX_SHORT_FAULT_MS, max_duration_ms].choose(rng).expect("it is not empty");
        self.faults.push(Fault {
            kind,
            period_ms: start_ms..start_ms + rng.random_range(1..max_duration_ms),
            nodes,
        });
    }

    /// Adds up to two faults of a node in the faulty set.
    fn add_node_faults(&mut self, rng: &mut ChaCha8Rng, node: &str) {
        for _ in 0..rng.random_range(0..=2) {
            let kinds = [FaultKind::Pause, FaultKind::Crash, FaultKind::Wipe, FaultKind::Rollback];
            let kind = *kinds.choose(rng).expect("it is not empty");
            self.add_fault(rng, kind, vec![node.to_owned()], MAX_LONG_FAULT_MS);
        }
    }

    fn add_settlement_faults(&mut self, rng: &mut ChaCha8Rng) {
        use ByzantineBehavior::*;
        let mut nodes = list_committee("settlement", 16);
        // Adjacent nodes lead consecutive views.
        if rng.random() {
            nodes.shuffle(rng);
        } else {
            nodes.rotate_left(rng.random_range(0..16));
        }
        let faulty_count = *[0, 0, 2, 5, 5, 5].choose(rng).expect("it is not empty");
        if faulty_count > 0 {
            let consensus_behaviors = [EquivocatingLeader, FalseHeaderSignature, Censorship, ClockSkew];
            self.behaviors.extend(select_behaviors(rng, &consensus_behaviors, 0.4));
            self.behaviors.extend(select_behaviors(rng, &[StaleRead, IncompleteRead, ForgedRead], 0.4));
        }
        self.lying_nodes.extend(nodes.drain(..faulty_count));
        for node in &nodes[..SETTLEMENT_FAULT_BOUND - faulty_count] {
            self.add_node_faults(rng, node);
        }
        for kind in [FaultKind::SettlementPartition, FaultKind::Crash, FaultKind::Pause] {
            if rng.random_bool(0.15) {
                nodes.shuffle(rng);
                let node_count = *[1, 5, 6, 8, nodes.len()].choose(rng).expect("it is not empty");
                self.add_fault(rng, kind, nodes[..node_count].to_vec(), MAX_LONG_FAULT_MS);
            }
        }
    }

    fn add_venue_faults(&mut self, rng: &mut ChaCha8Rng, venue: VenueId) {
        use ByzantineBehavior::*;
        let kind = rng.random_range(0..10);
        let behaviors = match kind {
            0..4 => select_behaviors(
                rng,
                &[HiddenBestQuote, WithheldCertificate, BadProof, LeaderOnlySubmission],
                0.5,
            ),
            4..6 => select_behaviors(rng, &[ConflictingInstructions, FalseClaim], 0.7),
            6 => [ForgedTrade].into(),
            _ => BTreeSet::new(),
        };
        self.venue_behaviors[usize::from(venue)] = behaviors;
        let coordinator_index = get_coordinator_index(venue);
        for (role, first_index) in [("decision", coordinator_index), ("instruction", rng.random_range(0..7))]
        {
            let second_index = (first_index + rng.random_range(1..7).min(rng.random_range(1..7))) % 7;
            for node in [first_index, second_index].map(|index| format!("{role}-{venue}-{index}")) {
                if kind < 4 {
                    self.lying_nodes.insert(node);
                } else {
                    self.add_node_faults(rng, &node);
                }
            }
        }
    }

    fn add_disk_faults(&mut self, rng: &mut ChaCha8Rng) {
        for node in list_single_nodes() {
            let kind = if rng.random_bool(0.8) { FaultKind::Rollback } else { FaultKind::Wipe };
            if rng.random_bool(0.6) {
                self.add_fault(rng, kind, vec![node.to_owned()], MAX_SHORT_FAULT_MS);
            }
        }
    }

    fn add_network_faults(&mut self, rng: &mut ChaCha8Rng) {
        if rng.random_bool(0.7) {
            self.lossy_conditions = Conditions {
                message_delay_ms: 1..=rng.random_range(3..MAX_MESSAGE_DELAY_MS),
                job_delay_ms: 1..=rng.random_range(3..60),
                sync_delay_ms: 1..=rng.random_range(3..100),
                loss_probability: rng.random_range(0.0..0.15),
                reorder_probability: rng.random_range(0.0..0.5),
                ..Conditions::default()
            };
            self.faults.push(Fault {
                kind: FaultKind::LossyNetwork,
                period_ms: 0..FAULT_PERIOD_MS,
                nodes: Vec::new(),
            });
        }
        if rng.random_bool(0.4) {
            let probability = rng.random_range(0.1..0.5);
            let nodes = list_nodes().into_iter().filter(|_| rng.random_bool(probability)).collect();
            self.add_fault(rng, FaultKind::Partition, nodes, MAX_SHORT_FAULT_MS);
        }
        for node in list_single_nodes() {
            let kinds = [FaultKind::Pause, FaultKind::Crash, FaultKind::Crash, FaultKind::Wipe];
            let kind = *kinds[..if node == ISSUER { 3 } else { 4 }].choose(rng).expect("it is not empty");
            if rng.random_bool(0.3) {
                self.add_fault(rng, kind, vec![node.to_owned()], MAX_SHORT_FAULT_MS);
            }
        }
    }
}
