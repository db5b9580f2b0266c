//! Verifies closed auctions and derives their trades, on a worker thread.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{Commitment, Digest, MerkleTree, PublicKey, Secret, verify_each};
use vireo_market::{
    Auction, CurrencyValue, Match, Response, Unmatched, VerificationError, Verifier, messages::QuotedPrices,
    select_winners,
};
use vireo_protocol::{Decision, Nullifier, compute_decision_digests};
use vireo_prover::{DerivedTrade, RankingWitness, SealedBatch, build_batch_tree, derive_trades};

use crate::{committee::Committee, drop_copy::TradeTerms, peer::MissingNotes};

/// One signed part of an auction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Order,
    /// By dealer, without the opening of its funding.
    Response(PublicKey),
    /// The opening of the funding of a dealer's quote. Only a quote that determines the outcome needs it, since a
    /// loser's notes never reach the ledger. It is verified with every batch, and never recorded as verified.
    Funding(PublicKey),
}

/// An auction whose responses are in ascending order of dealer, with what is left to verify of it.
#[derive(Clone)]
pub(crate) struct BatchEntry {
    pub order_digest: Digest,
    pub auction: Arc<Auction>,
    pub unverified_parts: Vec<Part>,
}

impl BatchEntry {
    pub fn new(order_digest: Digest, auction: Arc<Auction>) -> Self {
        let responses = auction.responses.iter().map(|response| Part::Response(*response.get_dealer()));
        let unverified_parts = [Part::Order].into_iter().chain(responses).collect();
        Self { order_digest, auction, unverified_parts }
    }

    /// Returns the index of `dealer`'s response, or else the index at which to insert it.
    pub fn find_response(&self, dealer: &PublicKey) -> Result<usize, usize> {
        self.auction.responses.binary_search_by(|response| response.get_dealer().cmp(dealer))
    }

    pub fn get_response(&self, dealer: &PublicKey) -> Option<&Response> {
        self.find_response(dealer).ok().map(|index| &self.auction.responses[index])
    }

    /// Marks as verified every part that `other` holds verified and unchanged.
    pub fn inherit_verification(&mut self, other: &Self) {
        let mut parts = std::mem::take(&mut self.unverified_parts);
        parts.retain(|part| {
            other.unverified_parts.contains(part)
                || match part {
                    Part::Order => self.auction.order != other.auction.order,
                    Part::Response(dealer) | Part::Funding(dealer) => {
                        self.get_response(dealer) != other.get_response(dealer)
                    }
                }
        });
        self.unverified_parts = parts;
    }
}

/// What a signer keeps of a match: enough to defend its claim and to repeat its notice.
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
}

pub(crate) fn verify_batch(
    committee: &Committee,
    entries: Vec<BatchEntry>,
    _proposed_cash: &[Commitment],
    missing_notes: &MissingNotes,
    rng: &mut impl CryptoRng,
) -> VerifiedBatch {
    let parts: Vec<_> = entries
        .iter()
        .flat_map(|entry| entry.unverified_parts.iter().map(move |part| (entry, *part)))
        .collect();
    let mut invalid_parts = Vec::new();
    find_invalid_parts(committee, &parts, rng, &mut invalid_parts);

    let valid_entries: Vec<_> =
        entries.iter().filter(|entry| is_valid_entry(entry, &invalid_parts)).collect();
    let outcomes = select_winners(&Vec::from_iter(valid_entries.iter().map(|entry| &*entry.auction)));
    let mut outcomes: Vec<_> = (valid_entries.into_iter().zip(outcomes))
        .map(|(entry, outcome)| {
            let is_funded = !missing_notes.contains_key(&entry.order_digest);
            (entry, if is_funded { outcome } else { Err(entry.auction.get_no_match_reason()) })
        })
        .collect();
    let parts: Vec<_> = outcomes
        .iter()
        .flat_map(|(entry, outcome)| list_funding_parts(entry, outcome.as_ref().ok()))
        .collect();
    find_invalid_parts(committee, &parts, rng, &mut invalid_parts);
    outcomes.retain(|(entry, _)| is_valid_entry(entry, &invalid_parts));

    let matches = outcomes.iter().flat_map(|(_, outcome)| outcome);
    let derived_trades = derive_trades(&Vec::from_iter(matches));
    let sealed = SealedBatch::new(Vec::from_iter(derived_trades.iter().flatten()).into_iter());
    let mut derived_trades = derived_trades.into_iter();

    let (mut auctions, mut trades) = (Vec::with_capacity(entries.len()), Vec::with_capacity(entries.len()));
    let mut trade_terms = Vec::new();
    for (entry, outcome) in outcomes {
        let outcome = outcome.and_then(|matched| {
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
        });
    }
    VerifiedBatch {
        auctions,
        root: sealed.build_tree().get_root(),
        sealed,
        trades,
        trade_terms,
        invalid_parts,
    }
}

/// Marks the order of each entry as verified, unless it is invalid.
pub(crate) fn verify_orders(committee: &Committee, entries: &mut [BatchEntry], rng: &mut impl CryptoRng) {
    let unverified = entries.iter().filter(|entry| entry.unverified_parts.contains(&Part::Order));
    let parts: Vec<_> = unverified.map(|entry| (entry, Part::Order)).collect();
    let mut invalid_parts = Vec::new();
    find_invalid_parts(committee, &parts, rng, &mut invalid_parts);
    for entry in entries.iter_mut().filter(|entry| is_valid_entry(entry, &invalid_parts)) {
        entry.unverified_parts.retain(|part| *part != Part::Order);
    }
}

fn is_valid_entry(entry: &BatchEntry, invalid_parts: &[InvalidPart]) -> bool {
    invalid_parts.iter().all(|invalid| invalid.order_digest != entry.order_digest)
}

/// Returns the funding of the winner, or of every quote if there is none.
fn list_funding_parts<'a>(
    entry: &'a BatchEntry,
    matched: Option<&Match>,
) -> impl Iterator<Item = (&'a BatchEntry, Part)> {
    let quotes = entry.auction.responses.iter().filter_map(Response::as_quote);
    (quotes.filter(move |quote| matched.is_none_or(|matched| std::ptr::eq(matched.winner.quote, *quote))))
        .map(move |quote| (entry, Part::Funding(quote.authorization.body.dealer)))
}

/// Verifies one response by itself, for the rare response that a proposal omits.
pub(crate) fn is_valid_response(
    committee: &Committee,
    entry: &BatchEntry,
    response: &Response,
    rng: &mut impl CryptoRng,
) -> bool {
    let mut verifier = Verifier::new(&committee.configuration, &committee.market);
    verifier.add_response(&entry.auction.order, &entry.order_digest, response, committee.venue).is_ok()
        && verifier.verify(rng).is_ok()
}

/// Verifies `parts` together, and bisects them if that fails.
fn find_invalid_parts(
    committee: &Committee,
    parts: &[(&BatchEntry, Part)],
    rng: &mut impl CryptoRng,
    invalid_parts: &mut Vec<InvalidPart>,
) {
    let results = verify_each(parts, |group| verify_parts(committee, group, rng));
    invalid_parts.extend(parts.iter().zip(results).filter_map(|(&(entry, part), result)| {
        Some(InvalidPart { order_digest: entry.order_digest, part, error: result.err()? })
    }));
}

fn verify_parts(
    committee: &Committee,
    parts: &[(&BatchEntry, Part)],
    rng: &mut impl CryptoRng,
) -> Result<(), VerificationError> {
    let mut verifier = Verifier::new(&committee.configuration, &committee.market);
    for (entry, part) in parts {
        let order = &entry.auction.order;
        match part {
            Part::Order => verifier.add_order(order, &entry.order_digest, committee.venue)?,
            Part::Response(dealer) => {
                let response = entry.get_response(dealer).expect("an entry holds each of its parts");
                verifier.add_signed_prices(order, &entry.order_digest, response, committee.venue)?;
            }
            Part::Funding(dealer) => {
                let quote = entry.get_response(dealer).and_then(Response::as_quote);
                verifier.add_quote_funding(quote.expect("an entry holds each of its parts"));
            }
        }
    }
    verifier.verify(rng)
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
