//! The threshold-signed batches in which a venue asks the ledger to settle trades.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{
    Commitment, DecodingHint, Digest, Proof, Signature, compress_all, compute_commitment_hints,
    compute_signature_hints, hash,
};

use crate::{
    DecisionCertificate, DecodedValues, NetworkId, ProvedDecision, Trade, TradeValues, VenueId,
    VenueRevisions, compute_trade_digests, decompress_trades, trade_values::list_commitments,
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
    /// Only a submission on its way to a settlement node has any.
    #[borsh(skip)]
    pub hints: BatchHints,
}

/// The hints with which 11 verifiers decode a batch's points, at a tenth of the cost. They affect no result, so no digest
/// or signature covers them. Any list may be too short.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHints {
    /// For each instruction, those of the order's and of the quote's signature.
    pub signatures: Vec<DecodingHint>,
    /// Those of [`decompress_trades`] with [`DecodedValues::All`].
    pub trades: Vec<DecodingHint>,
    /// Those of [`InstructionBatch::change`].
    pub change: Vec<DecodingHint>,
    /// Those of [`InstructionBatch::proof`].
    pub proof: Vec<DecodingHint>,
}

impl BatchHints {
    pub(crate) const LIST_COUNT: usize = 4;

    /// Computes the hints of `instructions`, and returns them with the result of [`list_change`].
    pub fn compute_with_change(instructions: &[Instruction]) -> (Self, Vec<Commitment>) {
        let trades = instructions.iter().map(|instruction| &instruction.trade);
        let commitments = list_commitments(trades.clone(), DecodedValues::All).unwrap_or_default();
        let trade_hints = compute_commitment_hints(&commitments);
        let change = encode_change(instructions, DecodedValues::All, &trade_hints);
        let signatures =
            compute_signature_hints(trades.flat_map(|trade| [trade.order.signature, trade.quote.signature]));
        (
            Self {
                signatures,
                trades: trade_hints,
                change: compute_commitment_hints(&change),
                proof: Vec::new(),
            },
            change,
        )
    }

    pub fn get_count(&self) -> usize {
        self.signatures.len() + self.trades.len() + self.change.len() + self.proof.len()
    }
}

/// Returns the change commitments of each instruction in order, or none at all if a trade is malformed.
pub fn list_change(instructions: &[Instruction]) -> Vec<Commitment> {
    encode_change(instructions, DecodedValues::LegsAndChange, &[])
}

fn encode_change(
    instructions: &[Instruction],
    decoded: DecodedValues,
    hints: &[DecodingHint],
) -> Vec<Commitment> {
    let trades = instructions.iter().map(|instruction| &instruction.trade);
    let values = decompress_trades(trades, decoded, hints).unwrap_or_default();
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
