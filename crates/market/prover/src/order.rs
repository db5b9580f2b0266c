//! Builds the signed orders that clients send to a venue.

use rand::{CryptoRng, RngExt};
use vireo_crypto::{Commitment, Digest, Opening, PublicKey, Secret, commit_all, sign_all};
use vireo_market::{
    AuctionTerms, CurrencyValue, Date, DecimalError, InstrumentId, Market, MissingReferenceData, Order,
    Request, RequestLine, RequestTerms,
};
use vireo_protocol::{
    DateBound, InputBinding, LineAssets, NetworkId, OrderAuthorization, OrderLine, Side, Signed, VenueId,
    compute_order_digests,
};

use crate::{AccountKeys, Funding};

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
    /// Makes the order netted. It then has no `funding`, and allows no claim.
    pub value_date: Option<Date>,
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

/// A draft with what its client adds when it signs.
pub struct UnsignedOrder<'a> {
    pub keys: &'a AccountKeys,
    pub draft: OrderDraft,
    /// The [`Market::get_sequence`] under which the attempt was first signed.
    pub market_sequence: u64,
    /// The ledger shows it, so it must be pseudorandom and new for each attempt.
    pub memo_salt: [u8; 16],
    pub input_binding: InputBinding,
    pub date_bound: Option<DateBound>,
    /// See [`AuctionTerms::collar_published_unix_ms`].
    pub collar_published_unix_ms: Option<u64>,
    /// See [`RequestTerms::expiry_reduction_ms`].
    pub expiry_reduction_ms: u16,
    /// See [`RequestTerms::quote_expiry_reduction_ms`].
    pub quote_expiry_reduction_ms: u16,
    /// Both must be pseudorandom and new for each attempt.
    pub client_secret: Secret,
    pub request_secret: Secret,
}

/// An order whose `body` lacks its lines.
struct UncommittedOrder<'a> {
    keys: &'a AccountKeys,
    body: OrderAuthorization,
    line_assets: Vec<LineAssets>,
    request_terms: RequestTerms,
    auction_terms: AuctionTerms,
}

impl UncommittedOrder<'_> {
    fn list_openings(&self) -> impl Iterator<Item = Opening> {
        (self.request_terms.list_openings().zip(self.auction_terms.list_limit_openings()))
            .flat_map(|((quantity, accrued), limit)| [quantity, accrued, limit])
    }

    /// Takes the commitments to [`Self::list_openings`] from `commitments`.
    fn add_lines(&mut self, commitments: &mut impl Iterator<Item = [Commitment; 3]>) {
        let create_line = |(&assets, [quantity, accrued, limit]): (_, [Commitment; 3])| OrderLine {
            assets,
            quantity,
            accrued,
            limit,
        };
        self.body.lines = self.line_assets.iter().zip(commitments).map(create_line).collect();
    }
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

/// Like [`create_orders`], for one order.
pub fn create_order_with_salt(
    keys: &AccountKeys,
    network_id: &NetworkId,
    market: &Market,
    draft: OrderDraft,
    memo_salt: [u8; 16],
    (input_binding, date_bound): (InputBinding, Option<DateBound>),
    rng: &mut impl CryptoRng,
) -> Result<(Order, Digest), DraftError> {
    let order = UnsignedOrder {
        market_sequence: market.get_sequence(),
        keys,
        draft,
        memo_salt,
        input_binding,
        date_bound,
        collar_published_unix_ms: None,
        expiry_reduction_ms: 0,
        quote_expiry_reduction_ms: 0,
        client_secret: Secret::generate(rng),
        request_secret: Secret::generate(rng),
    };
    Ok(create_orders(network_id, market, vec![order])?.remove(0))
}

/// Returns each signed order with its digest. All commitments, digests and signatures are computed together.
pub fn create_orders(
    network_id: &NetworkId,
    market: &Market,
    orders: Vec<UnsignedOrder>,
) -> Result<Vec<(Order, Digest)>, DraftError> {
    let orders = orders.into_iter().map(|order| create_terms(market, order));
    let mut orders = orders.collect::<Result<Vec<_>, _>>()?;
    let commitments = commit_all(&Vec::from_iter(orders.iter().flat_map(UncommittedOrder::list_openings)));
    let mut commitments = commitments.as_chunks().0.iter().copied();
    orders.iter_mut().for_each(|order| order.add_lines(&mut commitments));
    let digests = compute_order_digests(network_id, &Vec::from_iter(orders.iter().map(|order| &order.body)));
    let requests = orders.iter().zip(&digests).map(|(order, digest)| (&order.keys.signing_key, *digest));
    let signatures = sign_all(&Vec::from_iter(requests));
    let orders = orders.into_iter().zip(signatures).map(|(order, signature)| Order {
        request: Request {
            authorization: Signed { body: order.body, signature },
            terms: order.request_terms,
        },
        terms: order.auction_terms,
    });
    Ok(orders.zip(digests).collect())
}

fn create_terms<'a>(market: &Market, order: UnsignedOrder<'a>) -> Result<UncommittedOrder<'a>, DraftError> {
    let UnsignedOrder {
        keys,
        draft,
        market_sequence,
        memo_salt,
        input_binding,
        date_bound,
        collar_published_unix_ms,
        expiry_reduction_ms,
        quote_expiry_reduction_ms,
        client_secret,
        request_secret,
    } = order;
    let (mut line_assets, mut request_lines, mut limits) = (Vec::new(), Vec::new(), Vec::new());
    let (mut currencies, settlement_date) = (Vec::new(), draft.value_date.unwrap_or(market.settlement_date));
    for DraftLine { instrument: id, side, quantity, limit_price } in draft.lines {
        let Some((instrument, assets)) = market.get_instrument(&id).zip(market.get_line_assets(&id, side))
        else {
            return Err(DraftError::UnknownInstrument(id));
        };
        let accrued = instrument.compute_accrued(quantity, settlement_date)?;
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
        collar_published_unix_ms,
        min_quote_expiry_ms: draft.min_quote_expiry_ms,
        currency_values: market.list_currency_values(&currencies, &draft.currency_values)?,
        funding: draft.funding.totals,
        client_secret,
        memo_key: keys.viewing_key.derive_memo_key(memo_salt),
    };
    let request_terms = RequestTerms {
        reference: draft.reference,
        lines: request_lines,
        settlement_date,
        market_sequence: market_sequence.try_into().expect("a market has under 2^32 updates"),
        expiry_reduction_ms,
        quote_expiry_reduction_ms,
        request_secret,
        auction_digest: auction_terms.compute_digest(),
    };
    let body = OrderAuthorization {
        client: keys.get_account(),
        order_tag: draft.order_tag,
        attempt: draft.attempt,
        inputs: draft.funding.inputs,
        lines: Vec::new(),
        venues: draft.venues,
        is_claim_allowed: draft.is_claim_allowed,
        expiry_ms: draft.expiry_ms,
        terms_digest: request_terms.compute_digest(),
        input_binding,
        date_bound,
        is_netted: draft.value_date.is_some(),
    };
    Ok(UncommittedOrder { keys, body, line_assets, request_terms, auction_terms })
}
