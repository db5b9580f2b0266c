//! Verifies closed auctions and derives their trades, on a worker thread.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{
    Commitment, DecodingHint, Digest, EncodedPoints, HintTable, MerkleTree, PublicKey, Secret, verify_each,
};
use vireo_market::{
    Auction, CompleteAuction, CurrencyValue, Match, Response, Unmatched, VerificationError, Verifier,
    create_matches, list_auction_points, messages::QuotedPrices,
};
use vireo_protocol::{Decision, Nullifier, compute_decision_digests};
use vireo_prover::{DerivedTrade, RankingWitness, SealedBatch, build_batch_tree, derive_trades};

use crate::{
    auction_state::TrackedAuction, committee::Committee, context::Context, drop_copy::TradeTerms,
    peer::MissingNotes,
};

/// One signed part of an auction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Order,
    Waiver,
    /// By dealer, without its funding.
    Response(PublicKey),
    Funding(PublicKey),
}

/// An auction whose responses are in ascending order of dealer.
#[derive(Clone)]
pub(crate) struct BatchEntry {
    pub order_digest: Digest,
    pub auction: Arc<Auction>,
    pub is_order_verified: bool,
}

impl BatchEntry {
    fn list_unverified_parts(&self) -> impl Iterator<Item = (&Self, Part)> {
        let responses = self.auction.responses.iter().flat_map(|response| {
            let dealer = *response.get_dealer();
            [Some(Part::Response(dealer)), response.get_funding().map(|_| Part::Funding(dealer))]
        });
        let parts =
            [(!self.is_order_verified).then_some(Part::Order), self.auction.waiver.map(|_| Part::Waiver)];
        parts.into_iter().chain(responses).flatten().map(move |part| (self, part))
    }
}

/// What a signer keeps of a match: enough to defend its claim and to repeat its notice. It starts with a `TradeHeader`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct TradeRecord {
    pub order_digest: Digest,
    pub client: PublicKey,
    /// The ledger time from which the trade can no longer be executed.
    pub expiry_ms: u64,
    pub decision: Decision,
    pub cash: Vec<Commitment>,
    /// Absent if the order allows no claim.
    pub witness: Option<RankingWitness>,
    /// The winning quote, then its rivals best first.
    pub quotes: Vec<QuotedPrices>,
    pub currency_values: Vec<CurrencyValue>,
    pub padding_salt: Secret,
}

impl TradeRecord {
    pub fn get_winner(&self) -> Option<PublicKey> {
        self.quotes.first().map(|quote| quote.dealer)
    }
}

pub(crate) fn build_decision_tree(trades: &[TradeRecord], seal: Option<Digest>) -> MerkleTree {
    build_batch_tree(compute_decision_digests(trades.iter().map(|trade| &trade.decision)), seal)
}

#[derive(Clone)]
pub(crate) struct VerifiedAuction {
    pub order_digest: Digest,
    pub auction: Arc<Auction>,
    /// The winning dealer, or why there is none.
    pub outcome: Result<PublicKey, Unmatched>,
    /// See [`MissingNotes`].
    pub missing_note: Option<Nullifier>,
    /// See [`CompleteAuction::list_shortfalls`].
    pub shortfall_dealers: Vec<PublicKey>,
}

pub(crate) struct InvalidPart {
    pub order_digest: Digest,
    pub part: Part,
    pub error: VerificationError,
}

/// The result of [`verify_batch`].
pub(crate) struct VerifiedBatch {
    /// The auctions that have no invalid part, in their original order.
    pub auctions: Vec<VerifiedAuction>,
    /// One for each of `auctions` that matches.
    pub trades: Vec<TradeRecord>,
    /// One for each of `trades`, if the member has a drop copy.
    pub trade_terms: Vec<TradeTerms>,
    pub sealed: SealedBatch,
    pub root: Digest,
    pub invalid_parts: Vec<InvalidPart>,
    /// The argument of the same name.
    pub hints: Vec<DecodingHint>,
}

pub(crate) fn list_batch_points(entries: &[BatchEntry]) -> EncodedPoints {
    list_auction_points(entries.iter().map(|entry| &*entry.auction))
}

pub(crate) fn verify_batch(
    committee: &Committee,
    entries: Vec<BatchEntry>,
    missing_notes: &MissingNotes,
    hints: Vec<DecodingHint>,
    rng: &mut impl CryptoRng,
) -> VerifiedBatch {
    let parts: Vec<_> = entries.iter().flat_map(BatchEntry::list_unverified_parts).collect();
    let hint_table = list_batch_points(&entries).create_hint_table(&hints);
    let mut invalid_parts = find_invalid_parts(committee, &parts, &hint_table, rng);
    let (mut valid_entries, mut complete_auctions) = (Vec::new(), Vec::new());
    for entry in &entries {
        if !is_valid_entry(entry, &invalid_parts) {
            continue;
        }
        let is_decidable = |complete: &CompleteAuction| {
            complete.has_winner()
                || complete.find_best_quote().is_none()
                || missing_notes.contains_key(&entry.order_digest)
        };
        match CompleteAuction::new(&entry.auction).filter(is_decidable) {
            Some(complete) => {
                valid_entries.push(entry);
                complete_auctions.push(complete);
            }
            None => invalid_parts.push(InvalidPart {
                order_digest: entry.order_digest,
                part: Part::Order,
                error: VerificationError::IncompleteAuction,
            }),
        }
    }
    let outcomes: Vec<_> = (create_matches(&complete_auctions).into_iter().zip(&valid_entries))
        .map(|(outcome, entry)| outcome.ok().filter(|_| !missing_notes.contains_key(&entry.order_digest)))
        .collect();

    let matches = outcomes.iter().flatten();
    let derived_trades = derive_trades(&Vec::from_iter(matches));
    let sealed = SealedBatch::new(Vec::from_iter(derived_trades.iter().flatten()).into_iter());
    let mut derived_trades = derived_trades.into_iter();

    let (mut auctions, mut trades) = (Vec::with_capacity(entries.len()), Vec::with_capacity(entries.len()));
    let mut trade_terms = Vec::new();
    for ((entry, complete), matched) in valid_entries.into_iter().zip(&complete_auctions).zip(outcomes) {
        let outcome = matched.ok_or_else(|| complete.get_no_match_reason()).and_then(|matched| {
            let derived = derived_trades.next().expect("each match has a result")?;
            let record = create_record(entry, &matched, derived);
            if committee.has_drop_copy {
                trade_terms.push(TradeTerms::new(
                    &record.decision.trade_digest,
                    &entry.auction.order,
                    &matched,
                ));
            }
            trades.push(record);
            Ok(matched.winner.quote.authorization.body.dealer)
        });
        auctions.push(VerifiedAuction {
            order_digest: entry.order_digest,
            auction: entry.auction.clone(),
            outcome,
            missing_note: missing_notes.get(&entry.order_digest).copied(),
            shortfall_dealers: complete.list_shortfalls().collect(),
        });
    }
    VerifiedBatch {
        auctions,
        root: sealed.build_tree().get_root(),
        sealed,
        trades,
        trade_terms,
        invalid_parts,
        hints,
    }
}

/// Marks the order of each entry as verified, unless it is invalid.
pub(crate) fn verify_orders(committee: &Committee, entries: &mut [BatchEntry], rng: &mut impl CryptoRng) {
    let unverified = entries.iter().filter(|entry| !entry.is_order_verified);
    let parts = Vec::from_iter(unverified.map(|entry| (entry, Part::Order)));
    let invalid_parts = find_invalid_parts(committee, &parts, &HintTable::default(), rng);
    for entry in entries {
        entry.is_order_verified = is_valid_entry(entry, &invalid_parts);
    }
}

fn is_valid_entry(entry: &BatchEntry, invalid_parts: &[InvalidPart]) -> bool {
    invalid_parts.iter().all(|invalid| invalid.order_digest != entry.order_digest)
}

/// Returns whether no correct sender causes `error`. Other errors can follow from a market update that one side lacks.
pub(crate) fn is_forgery(error: VerificationError) -> bool {
    matches!(
        error,
        VerificationError::InvalidSignature
            | VerificationError::InvalidOpening
            | VerificationError::TermsMismatch
    )
}

/// Verifies one response with its funding, on the core's thread.
pub(crate) fn verify_response(
    context: &mut Context,
    tracked: &TrackedAuction,
    response: &Response,
) -> Result<(), VerificationError> {
    let committee = &context.committee;
    let mut verifier = Verifier::new(&committee.configuration, &committee.market);
    verifier.add_response(tracked.get_order(), &tracked.order_digest, response, committee.venue)?;
    verifier.add_quote_funding(tracked.get_order(), &tracked.order_digest, response)?;
    verifier.verify(&mut context.rng)
}

/// Verifies `parts` together, and bisects them if that fails.
fn find_invalid_parts(
    committee: &Committee,
    parts: &[(&BatchEntry, Part)],
    hints: &HintTable,
    rng: &mut impl CryptoRng,
) -> Vec<InvalidPart> {
    let results = verify_each(parts, |group| verify_parts(committee, group, hints, rng));
    (parts.iter().zip(results))
        .filter_map(|(&(entry, part), result)| {
            Some(InvalidPart { order_digest: entry.order_digest, part, error: result.err()? })
        })
        .collect()
}

fn verify_parts(
    committee: &Committee,
    parts: &[(&BatchEntry, Part)],
    hints: &HintTable,
    rng: &mut impl CryptoRng,
) -> Result<(), VerificationError> {
    let mut verifier = Verifier::new(&committee.configuration, &committee.market);
    for (BatchEntry { order_digest, auction, .. }, part) in parts {
        let order = &auction.order;
        let get_response = |dealer| auction.find_response(dealer).expect("an entry holds each of its parts");
        match part {
            Part::Order => verifier.add_order(order, order_digest, committee.venue)?,
            Part::Waiver => {
                auction.waiver.iter().for_each(|waiver| verifier.add_waiver(order, order_digest, waiver))
            }
            Part::Response(dealer) => {
                verifier.add_response(order, order_digest, get_response(dealer), committee.venue)?
            }
            Part::Funding(dealer) => verifier.add_quote_funding(order, order_digest, get_response(dealer))?,
        }
    }
    verifier.verify_with_hints(hints, rng)
}

fn create_record(entry: &BatchEntry, matched: &Match, derived: DerivedTrade) -> TradeRecord {
    let auction = &entry.auction;
    let order = auction.order.get_authorization();
    TradeRecord {
        order_digest: entry.order_digest,
        client: order.client,
        expiry_ms: derived.trade.get_expiry_ms(),
        decision: derived.decision,
        cash: derived.trade.cash,
        witness: order.is_claim_allowed.then_some(derived.witness),
        quotes: matched.list_ranked_prices(),
        currency_values: auction.order.terms.currency_values.clone(),
        padding_salt: auction.order.terms.derive_padding_salt(),
    }
}
