//! The document that the page polls.

use serde::Serialize;
use vireo_crypto::PublicKey;
use vireo_protocol::{
    BondBalance, NetworkId, VenueId,
    limits::{DECISION_QUORUM, INSTRUCTION_THRESHOLD, SETTLEMENT_QUORUM},
};
use vireo_runtime::{SystemClock, WallClock};

use crate::{
    disputes::Dispute,
    health::{NodeHealth, list_other_keys},
    ledger_view::{ClaimTotals, RecordSummary, Sample},
    session::{NetworkState, Session},
};

/// A second's blocks may still be on their way for this long after it.
const SERIES_DELAY_MS: u64 = 1_500;

#[derive(Serialize)]
struct Committee {
    threshold: usize,
    nodes: Vec<NodeHealth>,
}

#[derive(Serialize)]
struct Collateral {
    #[serde(flatten)]
    bond: BondBalance,
    /// The number of claims that the available bond covers.
    free_claims: u64,
    locked_claims: u64,
    evidence_weight_ratio: f64,
    is_suspended: bool,
}

#[derive(Serialize)]
struct VenueOverview {
    id: VenueId,
    is_retired: bool,
    decision: Committee,
    instruction: Committee,
    claims: ClaimTotals,
    collateral: Option<Collateral>,
}

#[derive(Serialize)]
pub(crate) struct Overview {
    network_id: NetworkId,
    challenge_window_ms: u64,
    response_window_ms: u64,
    height: Option<u64>,
    block_age_ms: Option<u64>,
    is_synchronized: bool,
    has_every_claim: bool,
    claims: ClaimTotals,
    series: Vec<Sample>,
    settlement: Committee,
    venues: Vec<VenueOverview>,
    other_nodes: Vec<NodeHealth>,
    records: Vec<RecordSummary>,
    disputes: Vec<Dispute>,
}

pub(crate) fn create_overview(session: &Session) -> Overview {
    let NetworkState { configuration, head, block_age, venues, ledger, reports } = &*session.state.lock();
    let (now_ms, is_synchronized) = (SystemClock.get_unix_time_ms(), *session.is_synchronized.borrow());
    let list_health = |keys: &[PublicKey]| keys.iter().map(|key| reports.get_health(*key, ledger)).collect();
    let (claims, venue_claims) = ledger.count_claims(configuration.venues.len());
    let create_venue = |((id, venue), claims): ((VenueId, &vireo_protocol::Venue), _)| VenueOverview {
        id,
        is_retired: !configuration.is_venue_active(id),
        decision: Committee { threshold: DECISION_QUORUM, nodes: list_health(&venue.decision_nodes) },
        instruction: Committee {
            threshold: INSTRUCTION_THRESHOLD,
            nodes: list_health(&venue.instruction_nodes),
        },
        claims,
        collateral: venues.get(usize::from(id)).map(|(bond, status)| Collateral {
            bond: *bond,
            free_claims: bond.available / configuration.parameters.claim_bond,
            locked_claims: bond.locked / configuration.parameters.claim_bond,
            evidence_weight_ratio: status.pending_weight as f64
                / configuration.get_venue_weight_cap().max(1) as f64,
            is_suspended: head.is_some_and(|header| status.is_suspended(header.ledger_time_ms)),
        }),
    };
    Overview {
        network_id: *configuration.get_network_id(),
        challenge_window_ms: configuration.parameters.challenge_window_ms,
        response_window_ms: configuration.parameters.response_window_ms,
        height: head.map(|header| header.height),
        block_age_ms: block_age.get_age_ms(now_ms),
        is_synchronized,
        has_every_claim: is_synchronized && ledger.has_every_claim(configuration),
        claims,
        series: ledger.list_samples(is_synchronized.then(|| now_ms.saturating_sub(SERIES_DELAY_MS))),
        settlement: Committee {
            threshold: SETTLEMENT_QUORUM,
            nodes: list_health(&configuration.settlement_nodes),
        },
        venues: (0..=VenueId::MAX).zip(&configuration.venues).zip(venue_claims).map(create_venue).collect(),
        other_nodes: list_health(&list_other_keys(configuration, &session.addresses)),
        disputes: session.disputes.lock().list_disputes(&configuration.parameters),
        records: ledger.list_recent_records(),
    }
}
