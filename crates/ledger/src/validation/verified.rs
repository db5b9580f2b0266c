//! What remains of a submission after validation: exactly what execution needs.

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    BondOperation, ChallengeBatch, Nullifier, PaymentEffects, Ranking, TradeEffects, VenueId,
};

/// A valid submission without its signatures and proof. Only validation constructs one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedSubmission(pub(crate) Action);

/// The kinds of submission, in descending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SubmissionClass {
    Evidence,
    Challenges,
    Instructions,
    /// A payment or a bond operation.
    Operation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Evidence(Vec<VerifiedEvidence>),
    Challenges(ChallengeBatch),
    Instructions(VerifiedBatch),
    Payment { effects: PaymentEffects, expiry_ms: u64 },
    Bond { operation: BondOperation, digest: Digest },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedBatch {
    pub venue: VenueId,
    pub digest: Digest,
    pub instructions: Vec<VerifiedInstruction>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedInstruction {
    pub effects: TradeEffects,
    pub ranking: Ranking,
    /// The evidence weight of a claim, or `None` for a proven instruction.
    pub claim_weight: Option<u16>,
    pub order_expiry_ms: u64,
    pub quote_expiry_ms: u64,
}

/// A decision that `venue` certified and whose ranking is proved. Execution compares it with the claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VerifiedEvidence {
    pub claim: Nullifier,
    pub venue: VenueId,
    pub trade_digest: Digest,
    pub ranking: Ranking,
    pub weight: u16,
}

impl VerifiedSubmission {
    pub fn get_class(&self) -> SubmissionClass {
        match self.0 {
            Action::Evidence(_) => SubmissionClass::Evidence,
            Action::Challenges(_) => SubmissionClass::Challenges,
            Action::Instructions(_) => SubmissionClass::Instructions,
            Action::Payment { .. } | Action::Bond { .. } => SubmissionClass::Operation,
        }
    }

    /// Returns the number of evidence items, challenges or instructions, or 1 for an operation.
    pub fn get_item_count(&self) -> usize {
        match &self.0 {
            Action::Evidence(items) => items.len(),
            Action::Challenges(batch) => batch.claims.len(),
            Action::Instructions(batch) => batch.instructions.len(),
            Action::Payment { .. } | Action::Bond { .. } => 1,
        }
    }

    /// Returns the ledger time from which no item can succeed. Evidence has none of its own.
    pub fn get_expiry_ms(&self) -> Option<u64> {
        match &self.0 {
            Action::Evidence(_) => None,
            Action::Challenges(batch) => Some(batch.expiry_ms),
            Action::Instructions(batch) => {
                batch.instructions.iter().map(|item| item.order_expiry_ms.min(item.quote_expiry_ms)).max()
            }
            Action::Payment { expiry_ms, .. } => Some(*expiry_ms),
            Action::Bond { operation, .. } => Some(operation.expiry_ms),
        }
    }

    /// Returns the claims that evidence defends or that challenges attack. Other classes have none.
    pub fn list_claims(&self) -> Vec<Nullifier> {
        match &self.0 {
            Action::Evidence(items) => items.iter().map(|item| item.claim).collect(),
            Action::Challenges(batch) => batch.claims.clone(),
            _ => Vec::new(),
        }
    }

    /// Returns the signer of a batch of challenges.
    pub fn get_challenger(&self) -> Option<PublicKey> {
        if let Action::Challenges(batch) = &self.0 { Some(batch.challenger) } else { None }
    }
}
