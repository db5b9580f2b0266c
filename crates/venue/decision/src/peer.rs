//! Messages between the members of one decision committee.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{DecodingHint, Digest, Signature};
use vireo_market::Auction;
use vireo_protocol::{
    DecisionCertificate, Nullifier, Revision,
    wire::{Channel, Message},
};

/// Also bounds every list of digests or rejections in a [`PeerMessage`].
pub const MAX_AUCTIONS_PER_BATCH: usize = 256;

pub const MAX_PIPELINED_BATCHES: usize = 4;
/// After an invalid part, a coordinator verifies each batch before it proposes it for this long.
pub const VERIFY_FIRST_MS: u64 = 10_000;

/// By order digest, an input note of the client that is spent or does not exist. Such an auction has no winner.
pub type MissingNotes = BTreeMap<Digest, Nullifier>;

/// Closed auctions. The decisions of those that match, in order, and their seal are the leaves of the root to sign.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub batch_id: u64,
    /// Whether the sender has finished verifying the auctions, so that a forged part counts against it.
    pub is_verified: bool,
    pub auctions: Vec<Arc<Auction>>,
    pub missing_notes: MissingNotes,
    /// Those of [`vireo_market::list_auction_points`], or none. They affect only the time that verification takes.
    pub hints: Vec<DecodingHint>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Proposal(Proposal),
    /// Notes that the sender expects to propose as missing, by order digest, so that no signer checks them only then.
    SuspectedNotes {
        notes: Vec<(Digest, Nullifier)>,
    },
    /// The signature over the root that the sender has derived from a proposal and synced.
    Endorsement {
        batch_id: u64,
        revision: Revision,
        signature: Signature,
    },
    /// The sender would sign the rest of the proposal. Each of these auctions is invalid, has expired, lacks a note that
    /// exists, or contradicts a result or a certificate that the sender holds.
    Refusal {
        batch_id: u64,
        order_digests: Vec<Digest>,
    },
    Certificate(DecisionCertificate),
    /// Asks for the certificate of a root that the sender has signed.
    FetchCertificate {
        root: Digest,
    },
    /// Answers [`Self::FetchCertificate`] from a signer that lacks the certificate too.
    RootSignature {
        root: Digest,
        revision: Revision,
        signature: Signature,
    },
}

impl Message for PeerMessage {
    const CHANNEL: Channel = Channel::DecisionPeer;
}
