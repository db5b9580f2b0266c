//! Checks a certified batch, whose sender may lie about everything that the certificate does not cover.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::{MerkleTree, OpeningBatch, SignatureBatch};
use vireo_market::{Auction, Response, messages::CertifiedBatch, select_winners};
use vireo_protocol::{
    Configuration, Decision, DecisionCertificate, Mode, ProvedDecision, QuorumError, VenueId,
};
use vireo_prover::{CertifiedDecision, DefenceBatch, DerivedTrade, InstructionDraft, derive_trades};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the certificate is of venue {actual}, expected {expected}")]
    WrongVenue { expected: VenueId, actual: VenueId },
    #[error("the batch has {decision_count} decisions and {auction_count} auctions")]
    CountMismatch { decision_count: usize, auction_count: usize },
    #[error("the decisions do not match the certificate's root")]
    WrongRoot,
    #[error(transparent)]
    Uncertified(#[from] QuorumError),
    #[error("auction index {0} does not give its certified decision")]
    WrongAuction(usize),
    #[error("a rival quote does not open its certified commitment")]
    WrongRival,
}

/// The trades of a certified batch, each with openings that prove it and defend it.
pub struct VerifiedBatch {
    certificate: Arc<DecisionCertificate>,
    tree: MerkleTree,
    trades: Vec<DerivedTrade>,
}

/// Returns whether the plaintext is what the parties signed.
///
/// The trade digest covers the signed digests of the order and the winning quote, so their plaintext is then
/// what the decision committee verified, and its signatures, openings and cash commitments need no second check.
fn has_signed_terms(auction: &Auction) -> bool {
    let (order, request) = (&auction.order, &auction.order.request);
    let mut quotes = auction.responses.iter().filter_map(Response::as_quote);
    request.terms.compute_digest() == request.authorization.body.terms_digest
        && order.terms.compute_digest() == request.terms.auction_digest
        && quotes.all(|quote| quote.terms.compute_digest() == quote.authorization.body.terms_digest)
}

impl VerifiedBatch {
    pub fn new(
        configuration: &Configuration,
        venue: VenueId,
        batch: &CertifiedBatch,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, BatchError> {
        let CertifiedBatch { certificate, decisions, auctions, .. } = batch;
        if certificate.venue != venue {
            return Err(BatchError::WrongVenue { expected: venue, actual: certificate.venue });
        }
        if decisions.len() != auctions.len() {
            return Err(BatchError::CountMismatch {
                decision_count: decisions.len(),
                auction_count: auctions.len(),
            });
        }
        let tree = MerkleTree::new(decisions.iter().map(Decision::compute_digest).collect());
        if tree.get_root() != certificate.root {
            return Err(BatchError::WrongRoot);
        }
        let mut signatures = SignatureBatch::new();
        certificate.add_signatures(configuration, &mut signatures)?;
        signatures.verify(rng).map_err(|_| QuorumError::InvalidSignature)?;

        let (mut trades, mut openings) = (Vec::with_capacity(auctions.len()), OpeningBatch::new());
        let outcomes = select_winners(&Vec::from_iter(auctions));
        let mut derived_trades =
            derive_trades(&Vec::from_iter(outcomes.iter().flatten())).into_iter().flatten();
        for (index, (auction, decision)) in auctions.iter().zip(decisions).enumerate() {
            let derived = derived_trades
                .next()
                .filter(|derived| derived.decision == *decision && has_signed_terms(auction));
            let derived = derived.ok_or(BatchError::WrongAuction(index))?;
            // A decision holds only the commitment of a rival quote, and nothing that binds its plaintext.
            for (commitment, opening) in decision.rivals.iter().zip(&derived.witness.rivals) {
                openings.add(commitment, opening);
            }
            trades.push(derived);
        }
        openings.verify(rng).map_err(|_| BatchError::WrongRival)?;
        Ok(Self { certificate: Arc::new(certificate.clone()), tree, trades })
    }

    /// Returns the trades in the order of the batch's decisions.
    pub fn get_trades(&self) -> &[DerivedTrade] {
        &self.trades
    }

    /// # Panics
    ///
    /// If `index` is not that of a trade.
    pub fn create_draft(&self, index: usize, mode: Mode) -> InstructionDraft {
        let derived = self.trades[index].clone();
        let proved =
            ProvedDecision { decision: derived.decision.clone(), path: self.tree.create_path(index) };
        InstructionDraft {
            derived,
            decision: CertifiedDecision { proved, certificate: self.certificate.clone() },
            mode,
        }
    }

    pub fn create_defences(&self) -> DefenceBatch {
        let leaves = (self.trades.iter()).map(|derived| {
            (&derived.decision, derived.trade.order.body.is_claim_allowed.then_some(&derived.witness))
        });
        let expiry_ms = self.trades.iter().map(|derived| derived.trade.get_expiry_ms()).max().unwrap_or(0);
        DefenceBatch::new(self.certificate.clone(), leaves, expiry_ms)
    }
}
