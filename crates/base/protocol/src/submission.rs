//! The unit that settlement nodes verify, store and order.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vireo_crypto::{Digest, hash};

use crate::{
    BondOperation, ChallengeBatch, EvidenceBatch, InstructionBatch, Payment, Signed, SignedChange,
    wire::encode,
};

/// A submission is valid or invalid as a whole, whatever the ledger's state. Its items then succeed or are
/// refused one by one, in execution.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Submission {
    Instructions(InstructionBatch),
    Payment(Payment),
    Bond(Signed<BondOperation>),
    Challenges(Signed<ChallengeBatch>),
    Evidence(EvidenceBatch),
    Change(Box<SignedChange>),
}

impl Submission {
    /// Returns the number of changes that a [`crate::Configuration`] needs to validate this submission. Every
    /// configuration with at least that many gives the same result.
    pub fn get_required_change_count(&self) -> u32 {
        let find_latest = |certificates: &[crate::DecisionCertificate]| {
            certificates.iter().map(|certificate| certificate.revision).max().unwrap_or_default()
        };
        match self {
            Self::Instructions(InstructionBatch { revisions, certificates, .. }) => {
                find_latest(certificates).max(revisions.decision).max(revisions.instruction)
            }
            Self::Evidence(batch) => find_latest(&batch.certificates),
            Self::Change(signed) => signed.change.number.saturating_sub(1),
            Self::Payment(_) | Self::Bond(_) | Self::Challenges(_) => 0,
        }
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
