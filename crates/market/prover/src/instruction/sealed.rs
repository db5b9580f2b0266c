//! The sealed batch, in which a decision committee hands its trades to the instruction quorum.
//!
//! The last leaf under a certificate's root is the *seal*: the digest of a [`Manifest`], which holds the digest of
//! the [`BatchBody`]. Five members have derived both, so a recipient checks hashes and derives nothing. The ledger
//! sees the seal only as a sibling in a Merkle path, and the blindings in the body salt it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, MerkleTree, hash, impl_redacted_debug};
use vireo_protocol::{
    DecisionCertificate, Revision, Side, compute_decision_digests,
    wire::{Channel, Message},
};

use crate::DerivedTrade;

pub const MAX_FETCHED_BODIES: usize = 32;
/// The initial capacity of a body, which suffices for single lines with a few quotes and notes.
const EXPECTED_BYTES_PER_TRADE: usize = 2_048;

/// What every instruction member knows of one trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedTrade {
    pub trade_digest: Digest,
    pub decision_digest: Digest,
    /// The ledger time from which the ledger refuses the trade.
    pub expiry_ms: u64,
    pub is_claim_allowed: bool,
    pub side: Side,
    pub rival_count: u16,
    pub evidence_weight: u16,
    /// The number of values that the trade adds to a proof as a claim.
    pub value_count: u32,
    /// The length of its encoding in the body.
    pub byte_count: u32,
}

/// All that a member needs in order to sign a batch's instructions and to defend its claims.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub trades: Vec<SealedTrade>,
    /// For each trade that allows a claim, the result of [`crate::RankingWitness::encode_scores`].
    pub scores: Vec<u8>,
    pub body_digest: Digest,
}

impl Manifest {
    pub fn compute_seal(&self) -> Digest {
        hash("vireo/batch-seal", self)
    }

    pub fn list_decision_digests(&self) -> Vec<Digest> {
        self.trades.iter().map(|trade| trade.decision_digest).collect()
    }
}

/// Returns the tree whose root a certificate signs. A batch that release 0.1 certified has no `seal`.
pub fn build_batch_tree(mut decision_digests: Vec<Digest>, seal: Option<Digest>) -> MerkleTree {
    decision_digests.extend(seal);
    MerkleTree::new(decision_digests)
}

/// The concatenated encodings of a batch's [`DerivedTrade`]s. Only the prover needs it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchBody(pub Vec<u8>);

impl_redacted_debug!(Manifest);
impl_redacted_debug!(BatchBody);

impl BatchBody {
    pub fn compute_digest(&self) -> Digest {
        hash("vireo/batch-body", self)
    }

    /// Decodes the trades at `indexes`. Returns `None` unless `manifest` has those and describes this body.
    pub fn decode_trades(
        &self,
        manifest: &Manifest,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Option<Vec<DerivedTrade>> {
        let mut remainder = &self.0[..];
        let encodings = manifest.trades.iter().map(|trade| remainder.split_off(..trade.byte_count as usize));
        let encodings = encodings.collect::<Option<Vec<_>>>()?;
        indexes.into_iter().map(|index| borsh::from_slice(encodings.get(index)?).ok()).collect()
    }
}

#[derive(Clone, Debug)]
pub struct SealedBatch {
    pub manifest: Arc<Manifest>,
    pub body: Arc<BatchBody>,
    pub seal: Digest,
}

impl SealedBatch {
    pub fn new<'a>(derived_trades: impl ExactSizeIterator<Item = &'a DerivedTrade> + Clone) -> Self {
        let decision_digests =
            compute_decision_digests(derived_trades.clone().map(|derived| &derived.decision));
        let mut body = BatchBody(Vec::with_capacity(derived_trades.len() * EXPECTED_BYTES_PER_TRADE));
        let mut scores = Vec::new();
        let seal_trade = |(derived, decision_digest): (&DerivedTrade, Digest)| {
            let (DerivedTrade { trade, decision, witness, .. }, start) = (derived, body.0.len());
            derived.serialize(&mut body.0).expect("encoding into memory cannot fail");
            if trade.order.body.is_claim_allowed {
                witness.encode_scores(&mut scores);
            }
            SealedTrade {
                trade_digest: decision.trade_digest,
                decision_digest,
                expiry_ms: trade.get_expiry_ms(),
                is_claim_allowed: trade.order.body.is_claim_allowed,
                side: witness.side,
                rival_count: decision.rivals.len() as u16,
                evidence_weight: decision.get_evidence_weight(),
                value_count: trade.count_proved_values() as u32,
                byte_count: (body.0.len() - start) as u32,
            }
        };
        let trades = derived_trades.zip(decision_digests).map(seal_trade).collect();
        // Signers keep the body for seconds, and `shrink_to_fit` need not release up to half of an allocation.
        let body = BatchBody(body.0.as_slice().to_vec());
        let manifest = Manifest { trades, scores, body_digest: body.compute_digest() };
        Self { seal: manifest.compute_seal(), manifest: Arc::new(manifest), body: Arc::new(body) }
    }

    pub fn build_tree(&self) -> MerkleTree {
        build_batch_tree(self.manifest.list_decision_digests(), Some(self.seal))
    }

    /// Returns about how much memory the batch takes.
    pub fn get_byte_count(&self) -> usize {
        self.body.0.capacity() + self.manifest.scores.capacity() + size_of_val(&self.manifest.trades[..])
    }
}

/// From a decision node to each instruction node of its venue, or from one of those to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBatch {
    pub certificate: DecisionCertificate,
    pub manifest: Arc<Manifest>,
    /// Absent for a member that has sent [`BodyMessage::Unsubscribe`].
    pub body: Option<Arc<BatchBody>>,
}

impl Message for CertifiedBatch {
    const CHANNEL: Channel = Channel::ToInstruction;
}

/// Between a venue's instruction nodes and its decision nodes, so that only the current prover receives bodies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BodyMessage {
    /// Asks a decision node for at most [`MAX_FETCHED_BODIES`] bodies, and for that of each later batch.
    Fetch { roots: Vec<Digest> },
    /// Asks a decision node to omit the body of each later batch.
    Unsubscribe,
    /// Answers a fetch, by root.
    Bodies(Vec<(Digest, Arc<BatchBody>)>),
    /// From a decision node that has signed these certificates, as (root, revision), and can deliver their batches.
    Offer(Vec<(Digest, Revision)>),
    /// Answers an offer with those that the instruction node has never received.
    Missing { roots: Vec<Digest> },
}

impl Message for BodyMessage {
    const CHANNEL: Channel = Channel::BatchBody;
}
