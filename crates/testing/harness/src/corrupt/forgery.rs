//! Builds a valid instruction batch for quotes that lost their auctions.

use anyhow::Result;
use vireo_crypto::{PublicKey, Relation, Secret, Signature};
use vireo_instruction::{
    KeyShare,
    signing::{NonceGenerator, sign_with_key_shares},
};
use vireo_market::{Auction, CompleteAuction, QuoteFunding, Response};
use vireo_protocol::{Backing, Configuration, EncodedSubmission, Instruction, Submission, VenueId};
use vireo_prover::{BatchDraft, DerivedTrade};

/// Gives the winner a false shortfall, and returns the runner-up, if the order allows a claim and has one.
pub(super) fn skip_winner(auction: &mut Auction) -> Option<PublicKey> {
    if !auction.order.get_authorization().is_claim_allowed {
        return None;
    }
    let winner = auction.select_winner().ok()?.winner.quote.authorization.body.dealer;
    set_funding(auction, &winner, QuoteFunding::Shortfall(Signature([0; 64])));
    Some(CompleteAuction::new(auction)?.find_best_quote()?.dealer)
}

pub(super) fn set_funding(auction: &mut Auction, dealer: &PublicKey, funding: QuoteFunding) {
    let response = auction.responses.iter_mut().find(|response| response.get_dealer() == dealer);
    if let Some(Response::Quote(_, slot)) = response {
        *slot = Some(funding);
    }
}

pub(super) fn create_claim_draft(
    configuration: &Configuration,
    venue: VenueId,
    trades: Vec<DerivedTrade>,
) -> BatchDraft {
    let mut relation = Relation::default();
    let create_claim = |derived: DerivedTrade| {
        derived.values.append_to(configuration.get_rules(), &mut relation);
        let backing = Backing::Claim { evidence_weight: derived.decision.get_evidence_weight() };
        Instruction { trade: derived.trade, backing }
    };
    let instructions = trades.into_iter().map(create_claim).collect();
    BatchDraft {
        revisions: configuration.get_revisions(venue),
        venue,
        instructions,
        certificates: Vec::new(),
        relation,
        rules_revision: configuration.get_rules_revision(),
    }
}

pub(super) fn prove_and_sign(
    configuration: &Configuration,
    draft: BatchDraft,
    key_shares: &[KeyShare],
) -> Result<EncodedSubmission> {
    let mut rng = rand::rng();
    let mut nonces = NonceGenerator::new(&Secret::generate(&mut rng));
    let signature =
        sign_with_key_shares(&Vec::from_iter(key_shares), &draft.compute_digest(configuration), &mut nonces)?;
    let proof = draft.create_proof(configuration, &mut rng)?;
    Ok(EncodedSubmission::new(&Submission::Instructions(draft.into_batch(proof, signature))))
}
