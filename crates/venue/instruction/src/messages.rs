//! Messages among the members of an instruction quorum.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;
use vireo_protocol::{
    InstructionSummary, VenueRevisions,
    wire::{Channel, Message},
};

use crate::signing::{NonceCommitment, SignatureShare};

/// Announces a batch that the sender is proving, and asks the members in `signers` for their shares.
///
/// The batch digest is computed from `revisions` and `summaries`, so a recipient needs no trust to match it with the ledger's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub revisions: VenueRevisions,
    pub summaries: Vec<InstructionSummary>,
    /// Three member indexes with their commitments, or none if the sender cannot start an attempt yet.
    pub signers: Vec<(u8, NonceCommitment)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// Says that the sender takes its leases, and asks for nonce commitments.
    Heartbeat {
        missing_commitment_count: u8,
    },
    Commitments(Vec<NonceCommitment>),
    Proposal(Proposal),
    /// `share` is `None` if the sender does not hold the nonces of `commitment`, as after a restart.
    Share {
        batch_digest: Digest,
        commitment: NonceCommitment,
        share: Option<SignatureShare>,
    },
}

impl Message for PeerMessage {
    const CHANNEL: Channel = Channel::InstructionPeer;
}
