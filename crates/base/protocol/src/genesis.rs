//! The public constitution of a network. It names keys and parameters, never members or instruments.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{ProofScheme, PublicKey, define_bytes};

use crate::limits::{MAX_OPERATORS, SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, VENUE_COMMITTEE_SIZE};

/// A genesis file's version is that of the [`crate::Rules`] under which its network starts.
pub const GENESIS_VERSION: u32 = crate::RULES_VERSION;

define_bytes! {
    /// The hash of a [`GenesisSpec`]. Every signature and proof is bound to it.
    pub struct NetworkId([u8; 32])
}

/// An index into [`GenesisSpec::venues`].
pub type VenueId = u16;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub proof_scheme: ProofScheme,
    pub challenge_window_ms: u64,
    pub response_window_ms: u64,
    /// The most that ledger time advances in one block, so that a halt cannot expire a window.
    pub max_time_step_ms: u64,
    /// The collateral that a venue locks for each claim.
    pub claim_bond: u64,
    /// The collateral that a challenger locks for each challenge.
    pub challenge_bond: u64,
    /// How long a forfeit bars its venue from making claims.
    pub suspension_ms: u64,
    /// The cap on the evidence weight of all undefended claims, shared equally by the venues.
    pub max_evidence_weight: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            proof_scheme: ProofScheme::default(),
            challenge_window_ms: 20_000,
            response_window_ms: 30_000,
            max_time_step_ms: 1_000,
            claim_bond: 1_000,
            challenge_bond: 100,
            suspension_ms: 60_000,
            max_evidence_weight: get_default_evidence_weight(ProofScheme::default()),
        }
    }
}

/// Returns the `max_evidence_weight` whose evidence takes all nodes together about 100 s of CPU with `Bits` or `Lookup`.
/// See `journal/ledger-cost.md`.
pub fn get_default_evidence_weight(proof_scheme: ProofScheme) -> u64 {
    match proof_scheme {
        ProofScheme::Bits => 2_400_000,
        ProofScheme::Lookup | ProofScheme::BulletproofsPlus => 720_000,
    }
}

/// The ledger time that a dispute may need to be executed: 5.5 s for the views of five faulty leaders, 1.85 s for their
/// timestamps, a watcher's check interval, and about 1 s for storage and a correct leader's block.
pub const INCLUSION_MARGIN_MS: u64 = 9_000;
/// Five faulty leaders can also hide a claim or a challenge for their views, before the move against it is made.
pub const MIN_SAFE_WINDOW_MS: u64 =
    INCLUSION_MARGIN_MS + (SETTLEMENT_FAULT_BOUND as u64 + 1) * SAFE_TIME_STEP_MS;
/// The `max_time_step_ms` up to which a faulty leader's view takes no more ledger time than these margins allow.
const SAFE_TIME_STEP_MS: u64 = 1_000;
/// A certificate trails its block by up to three blocks even if each of them takes a whole step.
const MAX_WINDOW_DELAY_STEPS: u64 = 3;

impl Parameters {
    /// Returns the cap on one venue's pending evidence weight.
    pub fn compute_venue_weight_cap(&self, active_venue_count: u64) -> u64 {
        self.max_evidence_weight / active_venue_count
    }

    /// Returns the most ledger time between the block that opens a window and the block that starts it. Ledger time
    /// stops at that limit, so a reader can bound every deadline without following the starts.
    pub fn get_max_window_delay_ms(&self) -> u64 {
        MAX_WINDOW_DELAY_STEPS * self.max_time_step_ms
    }

    /// Returns the most ledger time for which an accepted claim can be challenged.
    pub fn get_max_challenge_period_ms(&self) -> u64 {
        self.get_max_window_delay_ms() + self.challenge_window_ms
    }

    /// Returns the most ledger time for which a challenge can be answered.
    pub fn get_max_response_period_ms(&self) -> u64 {
        self.get_max_window_delay_ms() + self.response_window_ms
    }

    /// Returns the most ledger time from a claim's acceptance to its last deadline.
    pub fn get_max_claim_lifetime_ms(&self) -> u64 {
        self.get_max_challenge_period_ms() + self.get_max_response_period_ms()
    }

    /// Checks that five faulty settlement nodes cannot outlast a window. Only test networks may fail this check.
    pub fn check_windows(&self) -> Result<(), GenesisError> {
        let min_ms = MIN_SAFE_WINDOW_MS.saturating_mul(self.max_time_step_ms.max(SAFE_TIME_STEP_MS))
            / SAFE_TIME_STEP_MS;
        let windows = [
            ("challenge_window_ms", self.challenge_window_ms),
            ("response_window_ms", self.response_window_ms),
        ];
        windows.into_iter().find(|(_, actual_ms)| *actual_ms < min_ms).map_or(Ok(()), |(field, actual_ms)| {
            Err(GenesisError::UnsafeWindow {
                field,
                min_ms,
                actual_ms,
                max_time_step_ms: self.max_time_step_ms,
            })
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Venue {
    pub decision_nodes: [PublicKey; VENUE_COMMITTEE_SIZE],
    pub instruction_nodes: [PublicKey; VENUE_COMMITTEE_SIZE],
    /// The FROST group key of the instruction quorum.
    pub instruction_key: PublicKey,
    /// The bond account that backs this venue's claims.
    pub bond_account: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpeningBond {
    pub account: PublicKey,
    pub amount: u64,
}

/// The keys of which `threshold` must sign each [`crate::Change`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operators {
    pub keys: Vec<PublicKey>,
    pub threshold: u8,
}

/// The unvalidated content of a genesis file. A [`crate::Configuration`] holds a validated one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisSpec {
    pub version: u32,
    pub parameters: Parameters,
    pub operators: Operators,
    pub settlement_nodes: [PublicKey; SETTLEMENT_NODE_COUNT],
    pub venues: Vec<Venue>,
    /// Their accounts, indexed by [`crate::AssetId::get_issuer_index`]. [`crate::AccountRegistry`] has their keys.
    pub issuers: Vec<PublicKey>,
    /// The agent that holds the collateral behind bond accounts, and signs their top-ups.
    pub bond_issuer: PublicKey,
    pub opening_bonds: Vec<OpeningBond>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis version {0} is not supported, expected 1 to {GENESIS_VERSION}")]
    UnsupportedVersion(u32),
    #[error("proof_scheme {0} requires genesis version 2 or later")]
    UnsupportedProofScheme(ProofScheme),
    #[error("{field} must be from {min} to {max}, got {actual}")]
    OutOfRange { field: &'static str, min: u64, max: u64, actual: u64 },
    #[error(
        "{field} must be at least {min_ms} with max_time_step_ms {max_time_step_ms}, got {actual_ms}: five faulty \
         settlement nodes could delay a dispute past a shorter window"
    )]
    UnsafeWindow { field: &'static str, min_ms: u64, actual_ms: u64, max_time_step_ms: u64 },
    #[error("key {key} occurs twice in {field}")]
    DuplicateKey { field: &'static str, key: PublicKey },
}

impl GenesisSpec {
    /// Returns the keys of the settlement nodes and of every venue's nodes.
    pub fn list_node_keys(&self) -> impl Iterator<Item = &PublicKey> {
        let venue_nodes =
            self.venues.iter().flat_map(|venue| [&venue.decision_nodes, &venue.instruction_nodes]);
        self.settlement_nodes.iter().chain(venue_nodes.flatten())
    }

    pub(crate) fn validate(&self) -> Result<(), GenesisError> {
        const DAY_MS: u64 = 86_400_000;
        const MAX_BOND: u64 = 1 << 32;
        if !(1..=GENESIS_VERSION).contains(&self.version) {
            return Err(GenesisError::UnsupportedVersion(self.version));
        }
        let parameters = &self.parameters;
        if !self.get_rules().allows_proof_scheme() {
            return Err(GenesisError::UnsupportedProofScheme(parameters.proof_scheme));
        }
        let operator_count = self.operators.keys.len() as u64;
        let bond_total = self.opening_bonds.iter().fold(0, |total, bond| bond.amount.saturating_add(total));
        for (field, actual, min, max) in [
            ("challenge_window_ms", parameters.challenge_window_ms, 1, DAY_MS),
            ("response_window_ms", parameters.response_window_ms, 1, DAY_MS),
            ("max_time_step_ms", parameters.max_time_step_ms, 1, DAY_MS),
            ("suspension_ms", parameters.suspension_ms, 0, DAY_MS),
            ("claim_bond", parameters.claim_bond, 1, MAX_BOND),
            ("challenge_bond", parameters.challenge_bond, 1, MAX_BOND),
            ("the number of venues", self.venues.len() as u64, 1, VenueId::MAX.into()),
            ("the number of issuers", self.issuers.len() as u64, 1, 256),
            ("the number of operators.keys", operator_count, 1, MAX_OPERATORS as u64),
            ("operators.threshold", self.operators.threshold.into(), 1, operator_count),
            ("the total of opening_bonds", bond_total, 0, i64::MAX as u64),
        ] {
            if !(min..=max).contains(&actual) {
                return Err(GenesisError::OutOfRange { field, min, max, actual });
            }
        }
        check_distinct("the node keys", self.list_node_keys())?;
        check_distinct("operators.keys", self.operators.keys.iter())?;
        check_distinct("the venues' bond accounts", self.venues.iter().map(|venue| &venue.bond_account))?;
        check_distinct("opening_bonds", self.opening_bonds.iter().map(|bond| &bond.account))
    }
}

fn check_distinct<'a>(
    field: &'static str,
    mut keys: impl Iterator<Item = &'a PublicKey>,
) -> Result<(), GenesisError> {
    let mut seen_keys = BTreeSet::new();
    match keys.find(|key| !seen_keys.insert(**key)) {
        Some(&key) => Err(GenesisError::DuplicateKey { field, key }),
        None => Ok(()),
    }
}
