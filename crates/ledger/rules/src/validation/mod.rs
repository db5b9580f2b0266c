//! Stateless validation, in order of cost: structure, then signatures, then point arithmetic, then proofs.

mod derivation;
mod netting;
mod shape;
mod signatures;
mod verified;

use std::collections::BTreeMap;

use rand::CryptoRng;
use vireo_crypto::{InvalidCommitment, ProofBatch, ProofError, SignatureBatch, verify_each};
use vireo_protocol::{
    AssetId, ChangeError, Configuration, QuorumError, Revision, ShapeError, Submission, TradeError, VenueId,
    rpc::InvalidReason,
};

pub(crate) use self::verified::{
    Action, VerifiedBatch, VerifiedEvidence, VerifiedInstruction, VerifiedNetting, VerifiedSets,
};
use self::{
    derivation::{derive_action, derive_instructions},
    signatures::Digests,
};
pub use self::{netting::NettingError, shape::check_shape, verified::VerifiedSubmission};

/// Why a submission is invalid in every state of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidationError {
    #[error(transparent)]
    Shape(#[from] ShapeError),
    /// The only error that is not final: the verifier must first learn more changes.
    #[error("the submission relies on change {required_count}, but the last known one is {change_count}")]
    UnknownChange { required_count: u32, change_count: u32 },
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error("the submission names the rules of change {0}, which adopted none")]
    UnknownRules(Revision),
    #[error("a redemption requires rules 2, and two payouts of which the second is one output to its sender")]
    InvalidRedemption,
    #[error("a batch of decision revision {min_revision} holds a certificate of revision {actual}")]
    OlderCertificate { min_revision: Revision, actual: Revision },
    #[error("instruction {index} is a claim, which its order does not allow")]
    ClaimNotAllowed { index: usize },
    #[error("a batch of venue {expected} holds a certificate of venue {actual}")]
    ForeignCertificate { expected: VenueId, actual: VenueId },
    #[error("no certificate covers decision {index}")]
    MissingCertificate { index: usize },
    #[error("certificate {index} is repeated or covers no decision")]
    UnusedCertificate { index: usize },
    #[error("the decision of instruction {index} is for another trade or another ranking")]
    DecisionMismatch { index: usize },
    #[error("the listed change is not the inputs minus the legs")]
    ChangeMismatch,
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    #[error("the account is not the issuer of asset {0}")]
    WrongIssuer(AssetId),
    #[error("change {0} introduced no key of an issuer that signs the submission")]
    UnknownIssuerKey(Revision),
    #[error("issuer_signature must be present for a withdrawal and absent otherwise")]
    IssuerSignatureMismatch,
    #[error("the inputs and outputs of asset {0} do not balance")]
    Unbalanced(AssetId),
    #[error("the amount of a bond operation must be positive")]
    ZeroBondAmount,
    #[error(transparent)]
    Netting(#[from] NettingError),
    #[error(transparent)]
    Trade(#[from] TradeError),
    #[error(transparent)]
    InvalidCommitment(#[from] InvalidCommitment),
    #[error("a signature is invalid")]
    InvalidSignature,
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl From<ValidationError> for InvalidReason {
    fn from(error: ValidationError) -> Self {
        match error {
            ValidationError::InvalidSignature => Self::InvalidSignature,
            ValidationError::Proof(_) => Self::InvalidProof,
            _ => Self::Malformed,
        }
    }
}

/// Validates `submissions` completely, and returns one result for each, in order.
///
/// All signatures share one batch verification and all proofs another; a failed batch is bisected. A submission
/// with an invalid signature costs no proof verification. Submitters must not be able to predict `rng`.
pub fn verify_submissions(
    configuration: &Configuration,
    submissions: &[Submission],
    rng: &mut impl CryptoRng,
) -> Vec<Result<VerifiedSubmission, ValidationError>> {
    let mut hashed: Vec<_> = submissions
        .iter()
        .map(|submission| {
            check_shape(configuration, submission)?;
            Ok((submission, Digests::compute(configuration, submission)))
        })
        .collect();
    reject_invalid(&mut hashed, |group| {
        let mut batch = SignatureBatch::new();
        for (submission, digests) in group {
            signatures::add_signatures(configuration, submission, digests, &mut batch)?;
        }
        batch.verify(rng).map_err(|_| ValidationError::InvalidSignature)
    });

    let mut derived: Vec<_> = hashed
        .into_iter()
        .map(|result| {
            result.and_then(|(submission, digests)| derive_action(configuration, submission, &digests))
        })
        .collect();
    reject_invalid(&mut derived, |group| {
        let mut batches = BTreeMap::new();
        for statement in group.iter().filter_map(|(_, statement)| statement.as_ref()) {
            let batch = batches.entry(statement.scheme).or_insert_with(|| ProofBatch::new(statement.scheme));
            batch.add_with_hints(
                &statement.context,
                &statement.relation,
                statement.proof,
                statement.proof_hints,
            )?;
        }
        Ok(batches.into_values().try_for_each(|batch| batch.verify(rng))?)
    });
    derived.into_iter().map(|result| result.map(|(action, _)| VerifiedSubmission(action))).collect()
}

/// Returns what [`verify_submissions`] returns for a valid `submission`, without checking signatures or proofs.
///
/// Use it only for a submission that this node verified before a restart, or that 11 nodes have verified.
/// `clippy.toml` disallows it, so each caller must state which applies.
pub fn derive_submission_unchecked(
    configuration: &Configuration,
    submission: &Submission,
) -> Result<VerifiedSubmission, ValidationError> {
    check_shape(configuration, submission)?;
    let digests = Digests::compute(configuration, submission);
    Ok(VerifiedSubmission(match submission {
        Submission::Instructions(batch) => {
            Action::Instructions(derive_instructions(configuration, batch, &digests)?)
        }
        Submission::Netting(netting) => {
            Action::Netting(netting::derive_netting(configuration, &netting.body, digests.submission)?)
        }
        _ => derive_action(configuration, submission, &digests)?.0,
    }))
}

type Outcome<T> = Result<T, ValidationError>;

/// Replaces each `Ok` item that fails `verify_group` by its error.
fn reject_invalid<T>(items: &mut [Outcome<T>], verify_group: impl FnMut(&[&T]) -> Outcome<()>) {
    let results = verify_each(&Vec::from_iter(items.iter().flatten()), verify_group);
    for (item, result) in items.iter_mut().filter(|item| item.is_ok()).zip(results) {
        if let Err(error) = result {
            *item = Err(error);
        }
    }
}
