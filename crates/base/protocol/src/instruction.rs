//! The threshold-signed batches in which a venue asks the ledger to settle trades.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Commitment, Digest, Proof, Signature, compress_all, hash};

use crate::{
    DecisionCertificate, DecodedValues, NetworkId, ProvedDecision, Trade, TradeValues, VenueId,
    VenueRevisions, compute_trade_digests, decompress_trades,
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Settles after the challenge window, backed by a bond.
    Optimistic,
    /// Settles at once, backed by evidence.
    Proven,
}

/// What shows that a trade is the right outcome of its auction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Backing {
    /// The venue posts a bond, and can defend the claim with evidence of at most `evidence_weight`.
    Claim { evidence_weight: u16 },
    /// The decision's certificate is in [`InstructionBatch::certificates`].
    Evidence(ProvedDecision),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    pub trade: Trade,
    pub backing: Backing,
}

/// The part of an instruction that the instruction quorum signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstructionSummary {
    pub trade_digest: Digest,
    /// The evidence weight of a claim, or `None` for a proven instruction.
    pub claim_weight: Option<u16>,
}

impl Instruction {
    pub fn compute_summary(&self) -> InstructionSummary {
        compute_summaries(std::slice::from_ref(self))[0]
    }
}

/// Computes [`Instruction::compute_summary`] of `instructions` together.
pub fn compute_summaries(instructions: &[Instruction]) -> Vec<InstructionSummary> {
    let trade_digests = compute_trade_digests(instructions.iter().map(|instruction| &instruction.trade));
    let create_summary = |(instruction, trade_digest): (&Instruction, _)| {
        let claim_weight = match instruction.backing {
            Backing::Claim { evidence_weight } => Some(evidence_weight),
            Backing::Evidence(_) => None,
        };
        InstructionSummary { trade_digest, claim_weight }
    };
    instructions.iter().zip(trade_digests).map(create_summary).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstructionBatch {
    pub venue: VenueId,
    pub revisions: VenueRevisions,
    pub instructions: Vec<Instruction>,
    /// The result of [`list_change`]. A node that need not verify the batch executes it without curve arithmetic.
    pub change: Vec<Commitment>,
    /// Exactly the certificates that the proven instructions need.
    pub certificates: Vec<DecisionCertificate>,
    /// The quorum's FROST signature over [`compute_batch_digest`].
    pub signature: Signature,
    /// For each instruction in order: its [`crate::TradeValues`], then its ranking if it is proven.
    pub proof: Proof,
    /// Names the [`crate::Rules`] of `proof`. Only the encoding of a [`crate::Submission`] holds it.
    #[borsh(skip)]
    pub rules_revision: crate::Revision,
}

/// Returns the change commitments of each instruction in order, or none at all if a trade is malformed.
pub fn list_change(instructions: &[Instruction]) -> Vec<Commitment> {
    let trades = instructions.iter().map(|instruction| &instruction.trade);
    let values = decompress_trades(trades, DecodedValues::LegsAndChange).unwrap_or_default();
    compress_all(&Vec::from_iter(values.iter().flat_map(TradeValues::list_change)))
}

/// Returns the digest that the quorum signs. It omits the proof, so that signing and proving overlap.
pub fn compute_batch_digest(
    network_id: &NetworkId,
    venue: VenueId,
    revisions: VenueRevisions,
    summaries: &[InstructionSummary],
) -> Digest {
    hash("vireo/instruction-batch", &(network_id, venue, revisions, summaries))
}

/// Returns the proof context, which binds every commitment that the batch's relation is derived from.
pub fn compute_batch_context(batch_digest: &Digest, instructions: &[Instruction]) -> Digest {
    let backings: Vec<&Backing> = instructions.iter().map(|instruction| &instruction.backing).collect();
    hash("vireo/instruction-proof", &(batch_digest, backings))
}
