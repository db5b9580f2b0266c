//! The funding of orders and quotes, and the signed responses that dealers send to a venue.

use rand::{CryptoRng, RngExt};
use vireo_crypto::{Digest, Opening, Secret, commit_all, sign_all};
use vireo_market::{
    Quote, QuoteTerms, Response, compute_decline_digest, compute_timeout_digest,
    compute_venue_decline_digest, derive_price_openings,
};
use vireo_protocol::{InputNote, QuoteAuthorization, Signed, VenueId, compute_quote_digests};

use crate::AccountKeys;

/// Input notes with their total for each asset. A wallet may know a total without knowing its terms.
///
/// The notes are sorted by public fields: the order in which a wallet selects them would rank their amounts.
#[derive(Clone, Debug, Default)]
pub struct Funding {
    pub(crate) inputs: Vec<InputNote>,
    pub(crate) totals: Vec<Opening>,
}

impl Funding {
    /// Adds notes of one asset whose commitments sum to `total`.
    ///
    /// # Panics
    ///
    /// If `notes` is empty.
    pub fn add_notes(&mut self, notes: &[InputNote], total: Opening) {
        let asset = notes[0].asset;
        let start_index = self.inputs.partition_point(|input| input.asset < asset);
        let asset_index =
            self.inputs[..start_index].chunk_by(|left, right| left.asset == right.asset).count();
        if self.inputs.get(start_index).is_some_and(|input| input.asset == asset) {
            self.totals[asset_index] += total;
        } else {
            self.totals.insert(asset_index, total);
        }
        for note in notes {
            let index =
                self.inputs.partition_point(|input| (input.asset, input.origin) <= (note.asset, note.origin));
            self.inputs.insert(index, *note);
        }
    }

    pub fn get_inputs(&self) -> &[InputNote] {
        &self.inputs
    }

    /// Returns the totals in the order of [`vireo_protocol::list_input_assets`].
    pub fn get_totals(&self) -> &[Opening] {
        &self.totals
    }
}

pub fn create_quote(
    keys: &AccountKeys,
    order_digest: &Digest,
    prices: Vec<u64>,
    funding: Funding,
    expiry_ms: u64,
    rng: &mut impl CryptoRng,
) -> Quote {
    let draft = QuoteDraft {
        order_digest: *order_digest,
        prices,
        funding,
        expiry_ms,
        max_wall_time_ms: None,
        memo_salt: rng.random(),
    };
    create_quotes(vec![(keys, draft)], rng).remove(0)
}

/// A dealer's answer to one attempt at an order, before it is committed and signed.
pub struct QuoteDraft {
    pub order_digest: Digest,
    pub prices: Vec<u64>,
    pub funding: Funding,
    pub expiry_ms: u64,
    /// See [`QuoteAuthorization::max_wall_time_ms`].
    pub max_wall_time_ms: Option<u64>,
    /// Precedes the dealer's memo in the trade.
    pub memo_salt: [u8; 16],
}

/// Commits to `drafts` and signs them together, each with the keys beside it.
pub fn create_quotes(mut drafts: Vec<(&AccountKeys, QuoteDraft)>, rng: &mut impl CryptoRng) -> Vec<Quote> {
    let terms: Vec<_> = (drafts.iter_mut())
        .map(|(keys, draft)| QuoteTerms {
            prices: std::mem::take(&mut draft.prices),
            funding: std::mem::take(&mut draft.funding.totals),
            dealer_secret: Secret::generate(rng),
            memo_key: keys.viewing_key.derive_memo_key(draft.memo_salt),
        })
        .collect();
    let mut commitments = commit_all(&derive_price_openings(&terms)).into_iter();
    let bodies: Vec<_> = (drafts.iter_mut().zip(&terms).zip(QuoteTerms::compute_digests(&terms)))
        .map(|(((keys, draft), terms), terms_digest)| QuoteAuthorization {
            dealer: keys.get_account(),
            prices: commitments.by_ref().take(terms.prices.len()).collect(),
            inputs: std::mem::take(&mut draft.funding.inputs),
            expiry_ms: draft.expiry_ms,
            terms_digest,
            max_wall_time_ms: draft.max_wall_time_ms,
        })
        .collect();
    let digests = compute_quote_digests(drafts.iter().map(|(_, draft)| &draft.order_digest).zip(&bodies));
    let signatures = sign_all(&Vec::from_iter(drafts.iter().map(|(keys, _)| &keys.signing_key).zip(digests)));
    (bodies.into_iter().zip(signatures).zip(terms))
        .map(|((body, signature), terms)| Quote { authorization: Signed { body, signature }, terms })
        .collect()
}

/// Signs a timeout for each dealer's keys and order digest.
pub fn create_timeouts(requests: &[(&AccountKeys, Digest)]) -> Vec<Response> {
    let digests =
        requests.iter().map(|(keys, order_digest)| (&keys.signing_key, compute_timeout_digest(order_digest)));
    (requests.iter().zip(sign_all(&Vec::from_iter(digests))))
        .map(|((keys, _), signature)| Response::Timeout { dealer: keys.get_account(), signature })
        .collect()
}

pub fn create_decline(keys: &AccountKeys, order_digest: &Digest) -> Response {
    let signature = keys.signing_key.sign(&compute_decline_digest(order_digest));
    Response::Decline { dealer: keys.get_account(), signature }
}

pub fn create_venue_decline(keys: &AccountKeys, order_digest: &Digest, venue: VenueId) -> Response {
    let signature = keys.signing_key.sign(&compute_venue_decline_digest(order_digest, venue));
    Response::VenueDecline { dealer: keys.get_account(), signature }
}
