//! What remains of a submission after validation: exactly what execution needs.

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    BondOperation, ChallengeBatch, ChangeAction, KeySet, Nullifier, PaymentEffects, Ranking, SignedChange,
    TradeEffects, VenueId, VenueRevisions,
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
    /// A payment, a bond operation or a configuration change.
    Operation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Evidence(Vec<VerifiedEvidence>),
    Challenges(ChallengeBatch),
    Instructions(VerifiedBatch),
    Payment { effects: PaymentEffects, expiry_ms: u64 },
    Bond { operation: BondOperation, digest: Digest },
    Change(Box<SignedChange>),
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
    pub effects: TradeEffects,
    pub ranking: Ranking,
    /// The evidence weight of a claim, or `None` for a proven instruction.
    pub claim_weight: Option<u16>,
    pub order_expiry_ms: u64,
    pub quote_expiry_ms: u64,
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
    /// Returns the effects of each instruction, whose nullifier and input notes execution will look up.
    pub fn list_trades(&self) -> impl Iterator<Item = &TradeEffects> {
        let instructions =
            if let Action::Instructions(batch) = &self.0 { &batch.instructions[..] } else { &[] };
        instructions.iter().map(|instruction| &instruction.effects)
    }

    pub fn get_class(&self) -> SubmissionClass {
        match self.0 {
            Action::Evidence(_) => SubmissionClass::Evidence,
            Action::Challenges(_) => SubmissionClass::Challenges,
            Action::Instructions(_) => SubmissionClass::Instructions,
            Action::Payment { .. } | Action::Bond { .. } | Action::Change(_) => SubmissionClass::Operation,
        }
    }

    /// Returns the number of evidence items, challenges or instructions, or 1 for an operation.
    pub fn get_item_count(&self) -> usize {
        match &self.0 {
            Action::Evidence(items) => items.len(),
            Action::Challenges(batch) => batch.claims.len(),
            Action::Instructions(batch) => batch.instructions.len(),
            Action::Payment { .. } | Action::Bond { .. } | Action::Change(_) => 1,
        }
    }

    /// Returns the ledger time from which no item can succeed. Evidence and changes have none of their own.
    pub fn get_expiry_ms(&self) -> Option<u64> {
        match &self.0 {
            Action::Evidence(_) | Action::Change(_) => None,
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

    /// Returns whether this is a change that ends the epoch, if its number is the next one.
    pub fn can_end_epoch(&self) -> bool {
        matches!(&self.0, Action::Change(signed) if matches!(signed.change.action, ChangeAction::ReplaceSettlementNode { .. }))
    }

    /// Returns the signer of a batch of challenges.
    pub fn get_challenger(&self) -> Option<PublicKey> {
        if let Action::Challenges(batch) = &self.0 { Some(batch.challenger) } else { None }
    }
}
