//! What remains of a submission after validation: exactly what execution needs.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_protocol::{
    BondOperation, ChallengeBatch, IssuerKeyId, ItemizedSet, KeySet, NettingEffects, NettingSet, Nullifier,
    PaymentEffects, Ranking, SignedChange, TradeEffects, VenueId, VenueRevisions,
};

/// A valid submission without its signatures and proof. Only validation constructs one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedSubmission(pub(crate) Action);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Evidence(Vec<VerifiedEvidence>),
    Challenges(ChallengeBatch),
    Instructions(VerifiedBatch),
    Payment { effects: PaymentEffects, expiry_ms: u64, issuer_key_id: Option<IssuerKeyId> },
    Bond { operation: BondOperation, digest: Digest, issuer_key_id: Option<IssuerKeyId> },
    Change(Box<SignedChange>),
    Netting(VerifiedNetting),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedNetting {
    /// Without `refused_sets`, which execution decides.
    pub effects: NettingEffects,
    pub sets: VerifiedSets,
    pub expiry_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum VerifiedSets {
    /// Each set as a block at ledger time 0 would open it, with the ids of its obligations.
    Tendered(Vec<(ItemizedSet, Vec<Nullifier>)>),
    /// Each set of a settlement or a cancellation, with its id.
    Accepted(Vec<(Arc<NettingSet>, Nullifier)>),
    /// Each set with its id.
    Released(Vec<(Arc<ItemizedSet>, Nullifier)>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedBatch {
    pub venue: VenueId,
    pub revisions: VenueRevisions,
    pub digest: Digest,
    pub instructions: Vec<VerifiedInstruction>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedInstruction {
    pub effects: Arc<TradeEffects>,
    pub ranking: Ranking,
    /// The evidence weight of a claim, or `None` for a proven instruction.
    pub claim_weight: Option<u16>,
    pub is_netted: bool,
    pub order_expiry_ms: u64,
    pub date_bound: Option<vireo_protocol::DateBound>,
    pub quote_expiry_ms: u64,
    pub quote_max_wall_time_ms: Option<u64>,
}

/// A decision that `key_set` certified and whose ranking is proved. Execution compares it with the claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedEvidence {
    pub claim: Nullifier,
    pub key_set: KeySet,
    pub trade_digest: Digest,
    pub ranking: Ranking,
    pub weight: u16,
}

impl VerifiedSubmission {
    /// Returns whether this holds a claim or a challenge.
    pub fn can_open_window(&self) -> bool {
        match &self.0 {
            Action::Instructions(batch) => batch.instructions.iter().any(|item| item.claim_weight.is_some()),
            action => matches!(action, Action::Challenges(_)),
        }
    }

    /// Returns whether this is a change that ends the epoch, if its number is the next one.
    pub fn can_end_epoch(&self) -> bool {
        matches!(&self.0, Action::Change(signed) if signed.change.action.ends_epoch())
    }
}
