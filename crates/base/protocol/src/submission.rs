//! The unit that settlement nodes verify, store and order.

use std::{io, num::NonZeroU32};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vireo_crypto::{Digest, hash};

use crate::{
    BondOperation, ChallengeBatch, EvidenceBatch, InstructionBatch, Payment, Revision, Signed, SignedChange,
    StagedChange, wire::encode,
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
            Self::Payment(_) | Self::Bond(_) | Self::Challenges(_) => 0,
        };
        key_revision.max(self.get_rules_revision())
    }

    /// Returns the change that adopted the rules of this submission's proof. It is 0 without a proof.
    pub fn get_rules_revision(&self) -> Revision {
        match self {
            Self::Instructions(InstructionBatch { rules_revision, .. })
            | Self::Payment(Payment { rules_revision, .. })
            | Self::Evidence(EvidenceBatch { rules_revision, .. }) => *rules_revision,
            Self::Bond(_) | Self::Challenges(_) | Self::Change(_) | Self::StagedChange(_) => 0,
        }
    }
}

/// Precedes a nonzero rules revision, which in turn precedes the variant's own tag.
const RULES_REVISION_TAG: u8 = u8::MAX;

impl BorshSerialize for Submission {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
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
        }
    }
}

impl BorshDeserialize for Submission {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        fn read_value<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let (rules_revision, tag): (Revision, u8) = match read_value(reader)? {
            RULES_REVISION_TAG => (read_value::<NonZeroU32>(reader)?.get(), read_value(reader)?),
            tag => (0, tag),
        };
        Ok(match (tag, rules_revision) {
            (0, _) => Self::Instructions(InstructionBatch { rules_revision, ..read_value(reader)? }),
            (1, _) => Self::Payment(Payment { rules_revision, ..read_value(reader)? }),
            (2, 0) => Self::Bond(read_value(reader)?),
            (3, 0) => Self::Challenges(read_value(reader)?),
            (4, _) => Self::Evidence(EvidenceBatch { rules_revision, ..read_value(reader)? }),
            (5, 0) => Self::Change(read_value(reader)?),
            (6, 0) => Self::StagedChange(read_value(reader)?),
            _ => {
                let message = format!("no submission has tag {tag} and rules revision {rules_revision}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        })
    }
}

/// The encoding of a [`Submission`], which nodes hash, store and relay without decoding it again.
#[derive(Clone, PartialEq, Eq)]
pub struct EncodedSubmission(pub Bytes);

impl EncodedSubmission {
    pub fn new(submission: &Submission) -> Self {
        Self(encode(submission).into())
    }

    /// Returns the digest by which blocks name this submission. It covers the proof.
    pub fn compute_digest(&self) -> Digest {
        hash("vireo/submission", &self.0[..])
    }

    pub fn decode(&self) -> std::io::Result<Submission> {
        borsh::from_slice(&self.0)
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
