//! Messages among the members of an instruction quorum.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;
use vireo_protocol::{
    DecisionCertificate, InstructionSummary, Revision, VenueRevisions,
    wire::{Channel, Message},
};

use crate::signing::{NonceCommitment, SignatureShare};

/// Bounds the recovery work of one probe, whatever the backlog.
pub const MAX_PROBED_BATCHES: usize = 32;

/// Names a certified batch. A later committee can certify the same root again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchKey {
    pub root: Digest,
    pub revision: Revision,
}

impl From<&DecisionCertificate> for BatchKey {
    fn from(certificate: &DecisionCertificate) -> Self {
        Self { root: certificate.root, revision: certificate.revision }
    }
}

/// The instructions that a proposal takes from one certified batch, each with its trade's index there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalPart {
    pub batch: BatchKey,
    pub instructions: Vec<(u16, InstructionSummary)>,
}

/// Announces a batch that the sender is proving as the leader of `term`, and asks the members in `signers` for shares.
///
/// The batch digest is computed from `revisions` and the summaries, so a recipient needs no trust to match it with the ledger's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub term: u64,
    pub revisions: VenueRevisions,
    pub parts: Vec<ProposalPart>,
    /// Three member indexes with their commitments, or none if the sender cannot start an attempt yet.
    pub signers: Vec<(u8, NonceCommitment)>,
}

impl Proposal {
    pub fn list_summaries(&self) -> impl Iterator<Item = InstructionSummary> {
        self.parts.iter().flat_map(|part| &part.instructions).map(|(_, summary)| *summary)
    }

    pub fn count_instructions(&self) -> usize {
        self.parts.iter().map(|part| part.instructions.len()).sum()
    }
}

/// Measures a peer's response time, and compares the two members' states.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// On the sender's clock.
    pub sent_ms: u64,
    /// The term for which the sender votes.
    pub vote: u64,
    pub missing_commitment_count: u8,
    /// At most [`MAX_PROBED_BATCHES`] that are open at the sender.
    pub batches: Vec<BatchKey>,
}

/// Only a member that can prove and sign answers a probe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProbeAnswer {
    pub probe_sent_ms: u64,
    pub vote: u64,
    pub commitments: Vec<NonceCommitment>,
    /// Those of the probe's batches that the sender has never received.
    pub missing_batches: Vec<BatchKey>,
    /// Those whose trades have all executed or expired.
    pub closed_batches: Vec<BatchKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Probe(Probe),
    ProbeAnswer(ProbeAnswer),
    Proposal(Proposal),
    /// `share` is `None` if the sender does not hold the nonces of `commitment`, as after a restart.
    Share {
        batch_digest: Digest,
        commitment: NonceCommitment,
        share: Option<SignatureShare>,
        /// They replace the commitments that the recipient has used.
        new_commitments: Vec<NonceCommitment>,
    },
}

impl Message for PeerMessage {
    const CHANNEL: Channel = Channel::InstructionPeer;
}
