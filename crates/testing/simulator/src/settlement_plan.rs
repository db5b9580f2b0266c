//! The faults under which a seed's due obligations settle. The members hold them until trading has ended.

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use vireo_protocol::limits::SETTLEMENT_FAULT_BOUND;

use crate::{
    Fault, FaultKind, Plan,
    directory::{DEALERS, GATEWAYS, list_committee},
    plan::create_rng,
};

/// In the seeds from this one on, most netted orders are due at once.
pub const FIRST_SETTLING_SEED: u64 = 2_000_000_000;

pub struct SettlementPlan {
    /// Its gateway is down until every other obligation has settled, and for `outage_ms` more.
    pub stopped_dealer: Option<&'static str>,
    pub outage_ms: u64,
    /// Counted from the first tender.
    pub faults: Vec<Fault>,
}

impl SettlementPlan {
    pub fn generate(seed: u64, plan: &Plan) -> Self {
        let rng = &mut create_rng(seed, "settlement");
        let mut nodes = list_committee("settlement", 16);
        nodes.shuffle(rng);
        let lying_count = nodes.extract_if(.., |node| plan.lying_nodes.contains(node)).count();
        // A node that has lost its disk before may still count against the bound.
        nodes.sort_by_key(|node| {
            !plan.list_faults(node).any(|fault| matches!(fault.kind, FaultKind::Wipe | FaultKind::Rollback))
        });
        nodes.truncate(SETTLEMENT_FAULT_BOUND - lying_count);
        let kinds =
            [FaultKind::Wipe, FaultKind::Wipe, FaultKind::Rollback, FaultKind::Crash, FaultKind::Pause];
        let gateways =
            GATEWAYS.map(|gateway| (*kinds.choose(rng).expect("it is not empty"), vec![gateway.to_owned()]));
        let create_fault = |(kind, nodes)| {
            // A counterparty settles within one round of 2 s.
            let start_ms = rng.random_range(0..2_300);
            Fault { kind, period_ms: start_ms..start_ms + rng.random_range(1..2_500), nodes }
        };
        let faults = gateways.into_iter().chain([(FaultKind::Wipe, nodes)]).map(create_fault).collect();
        let stopped_dealer = DEALERS.choose(rng).copied().filter(|_| rng.random_bool(0.5));
        Self { stopped_dealer, outage_ms: *[0, 45_000, 65_000].choose(rng).expect("it is not empty"), faults }
    }
}
