//! The lies of a corrupt instruction quorum, and of a wholly corrupt venue. Both are beyond the fault bounds.

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Blinding, Opening, Secret, Signature};
use vireo_instruction::{
    VerifiedBatch,
    signing::{NonceGenerator, sign_with_key_shares},
};
use vireo_market::{Auction, QuoteFunding, Response};
use vireo_protocol::{Mode, Side, Submission, VenueId};
use vireo_prover::{
    BatchDraft, CertifiedBatch, DerivedTrade, InstructionDraft, derive_trade, testing::TestNetwork,
};

use super::Adversary;
use crate::{ByzantineBehavior, directory::DIRECTORY};

const TRIPLES: [[usize; 3]; 2] = [[0, 1, 2], [4, 5, 6]];

impl Adversary {
    /// Returns the auction with a false shortfall of its winner, and with the fundings that the losers have sent.
    fn skip_winner(&self, auction: &Auction) -> Option<Auction> {
        let winner = auction.select_winner().ok()?.winner.quote.authorization.body.dealer;
        let order_digest =
            auction.order.get_authorization().compute_digest(DIRECTORY.configuration.get_network_id());
        let mut auction = auction.clone();
        for response in &mut auction.responses {
            match response {
                Response::Quote(quote, funding) if quote.dealer == winner => {
                    *funding = Some(QuoteFunding::Shortfall(Signature([0; 64])))
                }
                Response::Quote(quote, funding @ None) => {
                    *funding = self.fundings.get(&(order_digest, quote.dealer)).cloned()
                }
                _ => {}
            }
        }
        Some(auction)
    }

    pub(super) fn misuse_batch(&mut self, batch: &CertifiedBatch) {
        let auctions = self.proposed_auctions.list_auctions(batch);
        let (venue, index) = (batch.certificate.venue, self.rng.random_range(0..auctions.len()));
        let (plan, auction) = (self.plan.clone(), &auctions[index]);
        if plan.has_venue_behavior(venue, ByzantineBehavior::FalseClaim) && self.rng.random_bool(0.5) {
            self.submit_false_claim(venue, auction);
        } else if plan.has_venue_behavior(venue, ByzantineBehavior::ConflictingInstructions)
            && self.rng.random_bool(0.5)
        {
            self.submit_conflicting_instructions(batch, index, auction);
        } else if plan.has_venue_behavior(venue, ByzantineBehavior::ForgedTrade) {
            self.submit_forged_trade(venue, auction);
        }
    }

    fn submit_instruction(&mut self, venue: VenueId, instruction: InstructionDraft, triple: [usize; 3]) {
        let (configuration, mut draft) =
            (&DIRECTORY.configuration, BatchDraft::new(&DIRECTORY.configuration, venue, vec![instruction]));
        // An overdraft has no proof, so the forger proves that the change is zero.
        draft.relation.values.iter_mut().for_each(|opening| opening.value = opening.value.max(0));
        let proof = draft.create_proof(configuration, &mut self.rng).expect("every value is in range");
        let key_shares = triple.map(|index| &DIRECTORY.key_shares[usize::from(venue)][index]);
        let mut nonces = NonceGenerator::new(&Secret::generate(&mut self.rng));
        let signature = sign_with_key_shares(&key_shares, &draft.compute_digest(configuration), &mut nonces);
        let batch = draft.into_batch(proof, signature.expect("the shares are of one key"));
        // Settlement nodes throttle the sender of an invalid submission, so it has a key of its own.
        self.submit_to_ledger(
            configuration.venues[usize::from(venue)].bond_account,
            &Submission::Instructions(batch),
        );
    }

    /// Certifies `derived` with the decision members' keys. The certificate reaches the ledger only if proven.
    fn submit_forgery(
        &mut self,
        behavior: ByzantineBehavior,
        venue: VenueId,
        mut derived: DerivedTrade,
        mode: Mode,
    ) {
        derived.decision.trade_digest = derived.trade.compute_digest();
        self.oracle.borrow_mut().forged_trades.insert(derived.decision.trade_digest);
        self.recorder.record_behavior(behavior);
        let signers = TestNetwork {
            configuration: DIRECTORY.configuration.clone(),
            market: DIRECTORY.market.clone(),
            rng: ChaCha12Rng::from_rng(&mut self.rng),
            deposits: Vec::new(),
            expiry_ms: 0,
        };
        let decision = signers.certify_decisions(venue, vec![derived.decision.clone()]).remove(0);
        self.submit_instruction(venue, InstructionDraft { derived, decision, mode }, TRIPLES[0]);
    }

    fn submit_conflicting_instructions(&mut self, batch: &CertifiedBatch, index: usize, auction: &Auction) {
        let venue = batch.certificate.venue;
        let verified = VerifiedBatch::new(&DIRECTORY.configuration, venue, batch, &mut self.rng)
            .expect("it is certified");
        let derived = derive_trade(auction).expect("the auction matches");
        if auction.order.get_authorization().is_claim_allowed {
            self.submit_instruction(
                venue,
                verified.create_draft(index, derived.clone(), Mode::Optimistic),
                TRIPLES[0],
            );
        }
        self.submit_instruction(venue, verified.create_draft(index, derived, Mode::Proven), TRIPLES[1]);
        self.recorder.record_behavior(ByzantineBehavior::ConflictingInstructions);
    }

    fn submit_false_claim(&mut self, venue: VenueId, auction: &Auction) {
        // An invalid memo hides the change until the refund, and only an ample holding trades on without that.
        let is_scarce =
            self.workload.orders[&auction.order.request.terms.reference].find_scarce_line().is_some();
        let auction =
            self.skip_winner(auction).filter(|auction| auction.order.get_authorization().is_claim_allowed);
        let Some(mut derived) = auction.and_then(|auction| derive_trade(&auction).ok()) else { return };
        if self.rng.random() && !is_scarce {
            derived.trade.client_memo.0.fill(0);
            derived.trade.dealer_memo.0.fill(0);
        }
        self.submit_forgery(ByzantineBehavior::FalseClaim, venue, derived, Mode::Optimistic);
    }

    /// Submits a trade that differs from what the parties signed in one respect, with the best proof that exists.
    fn submit_forged_trade(&mut self, mut venue: VenueId, auction: &Auction) {
        let (mut auction, kind) = (auction.clone(), self.rng.random_range(0..8));
        match kind {
            0 => {
                // The venue ignores the limits, and selects the second quote.
                let Some(remaining) = self.skip_winner(&auction) else { return };
                auction = remaining;
                for (limit, line) in
                    auction.order.terms.limits.iter_mut().zip(&auction.order.request.authorization.body.lines)
                {
                    *limit = if line.assets.side == Side::Buy { u64::MAX } else { 0 };
                }
            }
            1 => auction.order.request.terms.lines[0].quantity *= 2,
            2 => auction.responses.iter_mut().for_each(|response| {
                if let Response::Quote(quote, Some(QuoteFunding::Funded(funded))) = response {
                    quote.prices[0] += 1;
                    funded.terms.prices[0] += 1;
                }
            }),
            _ => {}
        }
        let Ok(mut derived) = derive_trade(&auction) else { return };
        let (trade, mut mode) = (&mut derived.trade, Mode::Proven);
        let order = &mut trade.order.body;
        match kind {
            1 => order.lines[0].quantity = derived.values.lines[0].quantity.commit(),
            3 => trade.cash[0] = Opening::new(1, Blinding::generate(&mut self.rng)).commit(),
            4 => {
                let assets = &mut order.lines[0].assets;
                assets.traded_asset.0[1] ^= 1;
            }
            5 => trade.quote.signature = trade.order.signature,
            6 if !order.is_claim_allowed => mode = Mode::Optimistic,
            6 => order.expiry_ms += 60_000,
            7 if order.venues.len() == 1 => venue = 1 - venue,
            7 => order.order_tag.0[0] ^= 1,
            _ => {}
        }
        self.submit_forgery(ByzantineBehavior::ForgedTrade, venue, derived, mode);
    }
}
