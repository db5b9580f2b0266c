//! Messages between the members of one decision committee.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, Signature};
use vireo_market::{Auction, Response};
use vireo_protocol::{
    DecisionCertificate, Nullifier, Revision,
    wire::{Channel, Message},
};

/// Also bounds every list of digests or rejections in a [`PeerMessage`].
pub const MAX_AUCTIONS_PER_BATCH: usize = 256;

/// By order digest, an input note of the client that is spent or does not exist. Such an auction has no winner.
pub type MissingNotes = BTreeMap<Digest, Nullifier>;

/// Why a member does not sign one auction of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RejectReason {
    /// The member's own timer is still running. It keeps the proposal, and reviews it again at the timeout.
    Early,
    /// The auction omits these valid responses, which the member received in time.
    Omitted(Vec<Response>),
    /// The member holds a certificate for the order, or has reported the winning quote as lost.
    Decided,
    /// The auction fails verification, its order has expired or expires too late, or its missing note exists.
    Invalid,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// Closed auctions. The decisions of those that match, in order, are the leaves of the root to sign.
    ///
    /// `cash` lists the cash commitments of their trades, line by line. Checking them costs a quarter of computing
    /// them, which a member does only if they are wrong.
    Proposal {
        batch_id: u64,
        auctions: Vec<Arc<Auction>>,
        cash: Vec<Commitment>,
        missing_notes: MissingNotes,
        /// For each auction, the time from this message until its lost and late quotes are reported.
        report_delays_ms: Vec<u64>,
    },
    /// Notes that the sender expects to propose as missing, by order digest, so that no signer checks them only then.
    SuspectedNotes { notes: Vec<(Digest, Nullifier)> },
    /// The signature over the root that the sender has derived from a proposal and synced.
    Endorsement { batch_id: u64, revision: Revision, signature: Signature },
    /// Rejections by order digest. The sender would sign the rest of the proposal.
    Refusal { batch_id: u64, rejections: Vec<(Digest, RejectReason)> },
    /// `order_digests` are the orders that the batch concludes. Only its signers can check them.
    Certificate { certificate: DecisionCertificate, order_digests: Vec<Digest> },
    /// Asks for existing certificates before the sender takes these orders over.
    CertificateQuery { order_digests: Vec<Digest> },
    /// Answers a certificate query: the sender is coordinating these orders.
    Pending { order_digests: Vec<Digest> },
    /// Asks for the certificate of a root that the sender has signed.
    FetchCertificate { root: Digest },
    /// Answers [`Self::FetchCertificate`] from a signer that lacks the certificate too.
    RootSignature { root: Digest, revision: Revision, signature: Signature },
}

impl Message for PeerMessage {
    const CHANNEL: Channel = Channel::DecisionPeer;
}
