//! The unit that settlement nodes verify, store and order.

use std::{io, num::NonZeroU32};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vireo_crypto::{DecodingHint, Digest, hash};

use crate::{
    BatchHints, BondOperation, ChallengeBatch, EvidenceBatch, InstructionBatch, Netting, Payment, Revision,
    Signed, SignedChange, StagedChange, wire::encode,
};

/// A submission is valid or invalid as a whole, whatever the ledger's state. Its items then succeed or are
/// refused one by one, in execution.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Submission {
    Instructions(InstructionBatch),
    Payment(Payment),
    Bond(Signed<BondOperation>),
    Challenges(Signed<ChallengeBatch>),
    Evidence(EvidenceBatch),
    Change(Box<SignedChange>),
    /// The ledger's rules treat it as its [`Self::Change`]. Settlement nodes store a market change only in this form.
    StagedChange(Box<StagedChange>),
    Netting(Netting),
}

impl Submission {
    /// Returns the number of changes that a [`crate::Configuration`] needs to validate this submission. Every
    /// configuration with at least that many gives the same result.
    pub fn get_required_change_count(&self) -> u32 {
        let find_latest = |certificates: &[crate::DecisionCertificate]| {
            certificates.iter().map(|certificate| certificate.revision).max().unwrap_or_default()
        };
        let key_revision = match self {
            Self::Instructions(InstructionBatch { revisions, certificates, .. }) => {
                find_latest(certificates).max(revisions.decision).max(revisions.instruction)
            }
            Self::Evidence(batch) => find_latest(&batch.certificates),
            Self::Change(signed) => signed.change.number.saturating_sub(1),
            Self::StagedChange(staged) => staged.signed.change.number.saturating_sub(1),
            Self::Payment(_) | Self::Bond(_) => self.get_issuer_revision(),
            Self::Challenges(_) | Self::Netting(_) => 0,
        };
        key_revision.max(self.get_rules_revision())
    }

    /// Returns the change that introduced the issuer's key that this submission names, or 0.
    pub fn get_issuer_revision(&self) -> Revision {
        match self {
            Self::Payment(payment) => payment.issuer_revision,
            Self::Bond(operation) => operation.body.issuer_revision,
            _ => 0,
        }
    }

    /// Returns the change that adopted the rules of this submission's proof. It is 0 without a proof.
    pub fn get_rules_revision(&self) -> Revision {
        match self {
            Self::Instructions(InstructionBatch { rules_revision, .. })
            | Self::Payment(Payment { rules_revision, .. })
            | Self::Netting(Netting { rules_revision, .. })
            | Self::Evidence(EvidenceBatch { rules_revision, .. }) => *rules_revision,
            Self::Bond(_) | Self::Challenges(_) | Self::Change(_) | Self::StagedChange(_) => 0,
        }
    }
}

/// Precedes a nonzero rules revision, which in turn precedes the variant's own tag.
const RULES_REVISION_TAG: u8 = u8::MAX;
/// Precedes a nonzero issuer revision, which in turn precedes everything else.
const ISSUER_REVISION_TAG: u8 = u8::MAX - 1;
/// Precedes [`BatchHints`], which in turn precede the encoding of a [`Submission`], in an [`EncodedSubmission`].
const HINTS_TAG: u8 = u8::MAX - 2;

impl BorshSerialize for Submission {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let revision @ 1.. = self.get_issuer_revision() {
            (ISSUER_REVISION_TAG, revision).serialize(writer)?;
        }
        if let revision @ 1.. = self.get_rules_revision() {
            (RULES_REVISION_TAG, revision).serialize(writer)?;
        }
        match self {
            Self::Instructions(batch) => (0u8, batch).serialize(writer),
            Self::Payment(payment) => (1u8, payment).serialize(writer),
            Self::Bond(operation) => (2u8, operation).serialize(writer),
            Self::Challenges(batch) => (3u8, batch).serialize(writer),
            Self::Evidence(batch) => (4u8, batch).serialize(writer),
            Self::Change(signed) => (5u8, signed).serialize(writer),
            Self::StagedChange(staged) => (6u8, staged).serialize(writer),
            Self::Netting(netting) => (7u8, netting).serialize(writer),
        }
    }
}

impl BorshDeserialize for Submission {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        fn read_value<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let mut tag: u8 = read_value(reader)?;
        let mut read_revision = |revision_tag| -> io::Result<Revision> {
            if tag != revision_tag {
                return Ok(0);
            }
            let revision = read_value::<NonZeroU32>(reader)?.get();
            tag = read_value(reader)?;
            Ok(revision)
        };
        let (issuer_revision, rules_revision) =
            (read_revision(ISSUER_REVISION_TAG)?, read_revision(RULES_REVISION_TAG)?);
        Ok(match (tag, rules_revision, issuer_revision) {
            (0, _, 0) => Self::Instructions(InstructionBatch { rules_revision, ..read_value(reader)? }),
            (1, _, _) => Self::Payment(Payment { rules_revision, issuer_revision, ..read_value(reader)? }),
            (2, 0, _) => {
                let Signed { body, signature } = read_value(reader)?;
                Self::Bond(Signed { body: BondOperation { issuer_revision, ..body }, signature })
            }
            (3, 0, 0) => Self::Challenges(read_value(reader)?),
            (4, _, 0) => Self::Evidence(EvidenceBatch { rules_revision, ..read_value(reader)? }),
            (5, 0, 0) => Self::Change(read_value(reader)?),
            (6, 0, 0) => Self::StagedChange(read_value(reader)?),
            (7, _, 0) => Self::Netting(Netting { rules_revision, ..read_value(reader)? }),
            _ => {
                let message = format!(
                    "no submission has tag {tag}, rules revision {rules_revision} and issuer revision {issuer_revision}"
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        })
    }
}

/// The encoding of a [`Submission`], which nodes hash, store and relay without decoding it again.
///
/// A prover's starts with [`BatchHints`], which a node removes on arrival.
#[derive(Clone, PartialEq, Eq)]
pub struct EncodedSubmission(pub Bytes);

impl EncodedSubmission {
    pub fn new(submission: &Submission) -> Self {
        Self(match submission {
            Submission::Instructions(batch) if batch.hints.get_count() > 0 => {
                encode(&(HINTS_TAG, &batch.hints, submission)).into()
            }
            _ => encode(submission).into(),
        })
    }

    /// Returns the encoding of the hints and that of the submission. Hints that are longer than the submission count as
    /// a part of it, which is then undecodable, so hints at most double the memory that a submission takes.
    fn split_hints(&self) -> (Option<&[u8]>, &[u8]) {
        let skip_list = |bytes: &[u8], offset: usize| {
            let count = u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?);
            usize::try_from(count)
                .ok()?
                .checked_mul(size_of::<DecodingHint>())?
                .checked_add(offset + size_of::<u32>())
        };
        let parts = self.0.strip_prefix(&[HINTS_TAG]).and_then(|bytes| {
            bytes.split_at_checked(
                (0..BatchHints::LIST_COUNT).try_fold(0, |offset, _| skip_list(bytes, offset))?,
            )
        });
        match parts {
            Some((hints, submission)) if hints.len() <= submission.len() && submission[0] != HINTS_TAG => {
                (Some(hints), submission)
            }
            _ => (None, &self.0),
        }
    }

    pub fn has_hints(&self) -> bool {
        self.split_hints().0.is_some()
    }

    /// Returns a copy without hints, which has the same digest.
    pub fn remove_hints(&self) -> Self {
        match self.split_hints() {
            (Some(_), submission) => Self(Bytes::copy_from_slice(submission)),
            (None, _) => self.clone(),
        }
    }

    /// Returns the digest by which blocks name this submission. It covers the proof.
    pub fn compute_digest(&self) -> Digest {
        hash("vireo/submission", self.split_hints().1)
    }

    pub fn decode(&self) -> std::io::Result<Submission> {
        let (hints, submission) = self.split_hints();
        let mut submission = borsh::from_slice(submission)?;
        if let (Some(hints), Submission::Instructions(batch)) = (hints, &mut submission) {
            batch.hints = borsh::from_slice(hints)?;
        }
        Ok(submission)
    }
}

impl std::fmt::Debug for EncodedSubmission {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "EncodedSubmission({} bytes)", self.0.len())
    }
}

impl BorshSerialize for EncodedSubmission {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for EncodedSubmission {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Vec::<u8>::deserialize_reader(reader).map(|bytes| Self(bytes.into()))
    }
}
