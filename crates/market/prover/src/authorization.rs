//! Builds the signed orders and quotes that members send to a venue.

use rand::{CryptoRng, RngExt};
use vireo_crypto::{Digest, Opening, PublicKey, Secret};
use vireo_market::{
    AuctionTerms, CurrencyValue, DecimalError, InstrumentId, Market, MissingReferenceData, Order, Quote,
    QuoteTerms, Request, RequestLine, RequestTerms, Response, compute_decline_digest, compute_timeout_digest,
};
use vireo_protocol::{
    DateBound, InputBinding, InputNote, NetworkId, OrderAuthorization, OrderLine, QuoteAuthorization, Side,
    Signed, VenueId, list_input_assets,
};

use crate::AccountKeys;

/// Input notes with their total for each asset. A wallet may know a total without knowing its terms.
///
/// The notes are sorted by public fields: the order in which a wallet selects them would rank their amounts.
#[derive(Clone, Debug, Default)]
pub struct Funding {
    inputs: Vec<InputNote>,
    totals: Vec<Opening>,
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

#[derive(Clone, PartialEq, Eq)]
pub struct DraftLine {
    pub instrument: InstrumentId,
    pub side: Side,
    pub quantity: u64,
    pub limit_price: Option<u64>,
}

/// One attempt at an order, before it is committed and signed.
#[derive(Clone)]
pub struct OrderDraft {
    pub order_tag: Digest,
    pub attempt: u16,
    pub reference: String,
    pub lines: Vec<DraftLine>,
    /// The values at which a package's currencies are ranked. Empty for the market's.
    pub currency_values: Vec<CurrencyValue>,
    pub dealers: Vec<PublicKey>,
    pub venues: Vec<VenueId>,
    pub is_claim_allowed: bool,
    pub expiry_ms: u64,
    /// See [`AuctionTerms::min_quote_expiry_ms`].
    pub min_quote_expiry_ms: u64,
    pub funding: Funding,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DraftError {
    #[error("instrument {0} is not listed")]
    UnknownInstrument(InstrumentId),
    #[error("the accrued interest cannot be computed: {0}")]
    InvalidAccrued(#[from] DecimalError),
    #[error(transparent)]
    MissingReferenceData(#[from] MissingReferenceData),
}

/// Returns the signed order and its digest. Its dealers see its input notes.
pub fn create_order(
    keys: &AccountKeys,
    network_id: &NetworkId,
    market: &Market,
    draft: OrderDraft,
    rng: &mut impl CryptoRng,
) -> Result<(Order, Digest), DraftError> {
    create_order_with_salt(keys, network_id, market, draft, rng.random(), (InputBinding::Direct, None), rng)
}

/// Like [`create_order`]. The ledger shows `memo_salt`, which must be pseudorandom and new for each attempt.
pub fn create_order_with_salt(
    keys: &AccountKeys,
    network_id: &NetworkId,
    market: &Market,
    draft: OrderDraft,
    memo_salt: [u8; 16],
    (input_binding, date_bound): (InputBinding, Option<DateBound>),
    rng: &mut impl CryptoRng,
) -> Result<(Order, Digest), DraftError> {
    let (mut line_assets, mut request_lines, mut limits) = (Vec::new(), Vec::new(), Vec::new());
    let mut currencies = Vec::new();
    for DraftLine { instrument: id, side, quantity, limit_price } in draft.lines {
        let Some((instrument, assets)) = market.get_instrument(&id).zip(market.get_line_assets(&id, side))
        else {
            return Err(DraftError::UnknownInstrument(id));
        };
        let accrued = instrument.compute_accrued(quantity, market.settlement_date)?;
        line_assets.push(assets);
        currencies.push(instrument.currency);
        request_lines.push(RequestLine { instrument: id, quantity, accrued });
        limits.push(limit_price.unwrap_or(if side == Side::Buy { u64::MAX } else { 0 }));
    }
    let mut dealers = draft.dealers;
    dealers.sort_unstable();
    dealers.dedup();
    let auction_terms = AuctionTerms {
        dealers,
        limits,
        min_quote_expiry_ms: draft.min_quote_expiry_ms,
        currency_values: market.list_currency_values(&currencies, &draft.currency_values)?,
        funding: draft.funding.totals,
        client_secret: Secret::generate(rng),
        memo_key: keys.viewing_key.derive_memo_key(memo_salt),
    };
    let request_terms = RequestTerms {
        reference: draft.reference,
        lines: request_lines,
        settlement_date: market.settlement_date,
        market_sequence: market.get_sequence(),
        request_secret: Secret::generate(rng),
        auction_digest: auction_terms.compute_digest(),
    };
    let lines = (line_assets.into_iter())
        .zip(request_terms.list_openings())
        .zip(auction_terms.list_limit_openings())
        .map(|((assets, (quantity, accrued)), limit)| OrderLine {
            assets,
            quantity: quantity.commit(),
            accrued: accrued.commit(),
            limit: limit.commit(),
        })
        .collect();
    let body = OrderAuthorization {
        client: keys.get_account(),
        order_tag: draft.order_tag,
        attempt: draft.attempt,
        inputs: draft.funding.inputs,
        lines,
        venues: draft.venues,
        is_claim_allowed: draft.is_claim_allowed,
        expiry_ms: draft.expiry_ms,
        terms_digest: request_terms.compute_digest(),
        input_binding,
        date_bound,
    };
    let order_digest = body.compute_digest(network_id);
    let authorization = Signed { body, signature: keys.signing_key.sign(&order_digest) };
    Ok((
        Order { request: Request { authorization, terms: request_terms }, terms: auction_terms },
        order_digest,
    ))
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
