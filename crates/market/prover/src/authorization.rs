//! The funding of orders and quotes, and the signed responses that dealers send to a venue.

use rand::{CryptoRng, RngExt};
use vireo_crypto::{Digest, Opening, Secret};
use vireo_market::{Quote, QuoteTerms, Response, compute_decline_digest, compute_timeout_digest};
use vireo_protocol::{InputNote, QuoteAuthorization, Signed, list_input_assets};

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
        match list_input_assets(&self.inputs).binary_search(&notes[0].asset) {
            Ok(index) => self.totals[index] += total,
            Err(index) => self.totals.insert(index, total),
        }
        self.inputs.extend_from_slice(notes);
        self.inputs.sort_by_key(|note| (note.asset, note.origin));
    }

    pub fn get_inputs(&self) -> &[InputNote] {
        &self.inputs
    }

    /// Returns the totals in the order of [`list_input_assets`].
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
    create_quote_with_salt(keys, order_digest, prices, funding, expiry_ms, rng.random(), rng)
}

/// `memo_salt` precedes the dealer's memo in the trade.
pub fn create_quote_with_salt(
    keys: &AccountKeys,
    order_digest: &Digest,
    prices: Vec<u64>,
    funding: Funding,
    expiry_ms: u64,
    memo_salt: [u8; 16],
    rng: &mut impl CryptoRng,
) -> Quote {
    let terms = QuoteTerms {
        prices,
        funding: funding.totals,
        dealer_secret: Secret::generate(rng),
        memo_key: keys.viewing_key.derive_memo_key(memo_salt),
    };
    let body = QuoteAuthorization {
        dealer: keys.get_account(),
        prices: terms.list_price_openings().map(|price| price.commit()).collect(),
        inputs: funding.inputs,
        expiry_ms,
        terms_digest: terms.compute_digest(),
    };
    let signature = keys.signing_key.sign(&body.compute_digest(order_digest));
    Quote { authorization: Signed { body, signature }, terms }
}

pub fn create_timeout(keys: &AccountKeys, order_digest: &Digest) -> Response {
    let signature = keys.signing_key.sign(&compute_timeout_digest(order_digest));
    Response::Timeout { dealer: keys.get_account(), signature }
}

pub fn create_decline(keys: &AccountKeys, order_digest: &Digest) -> Response {
    let signature = keys.signing_key.sign(&compute_decline_digest(order_digest));
    Response::Decline { dealer: keys.get_account(), signature }
}
