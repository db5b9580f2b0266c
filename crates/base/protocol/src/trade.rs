//! What a client and a dealer sign, and the hidden statement that joins the two.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, PublicKey, Signature, hash, hash_all};

use crate::{
    AssetId, DateBound, InputBinding, InputNote, Memo, NetworkId, Nullifier, VenueId,
    input_binding::compute_hidden_digests,
};

/// The client's side of a line: a buyer receives the traded asset and pays cash.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

/// One of the two parties of a trade.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    Client,
    Dealer,
}

impl Party {
    pub const ALL: [Self; 2] = [Self::Client, Self::Dealer];

    pub fn get_counterparty(self) -> Self {
        match self {
            Self::Client => Self::Dealer,
            Self::Dealer => Self::Client,
        }
    }
}

/// Who delivers which asset on one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct LineAssets {
    pub side: Side,
    pub traded_asset: AssetId,
    pub cash_asset: AssetId,
}

impl LineAssets {
    /// Returns the asset that `payer` delivers, and whichever of `quantity` and `cash` is its amount.
    pub fn select_leg<T>(&self, payer: Party, quantity: T, cash: T) -> (AssetId, T) {
        match (self.side, payer) {
            (Side::Buy, Party::Client) | (Side::Sell, Party::Dealer) => (self.cash_asset, cash),
            (Side::Sell, Party::Client) | (Side::Buy, Party::Dealer) => (self.traded_asset, quantity),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderLine {
    pub assets: LineAssets,
    pub quantity: Commitment,
    pub accrued: Commitment,
    /// An order without a limit commits to `u64::MAX` (buy) or zero (sell), so the two look alike.
    pub limit: Commitment,
}

/// A client's authority for one attempt at an order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderAuthorization {
    pub client: PublicKey,
    /// A keyed hash of the client's order id, equal for all attempts.
    pub order_tag: Digest,
    pub attempt: u16,
    pub inputs: Vec<InputNote>,
    pub lines: Vec<OrderLine>,
    pub venues: Vec<VenueId>,
    pub is_claim_allowed: bool,
    /// The ledger honours this authorization while `ledger_time_ms < expiry_ms`.
    pub expiry_ms: u64,
    /// A salted hash of the terms that only the venue checks, such as the named dealers.
    pub terms_digest: Digest,
    pub input_binding: InputBinding,
    /// Present if a roll could detach a coupon that the accrued interest includes. Rules 1 allow none.
    pub date_bound: Option<DateBound>,
    /// Whether the trade books a [`crate::Obligation`] instead of moving notes. The order and its quote then have no
    /// inputs, and the trade is proven. Rules 1 to 3 allow none.
    pub is_netted: bool,
}

impl OrderAuthorization {
    /// Returns the digest that the client signs, and that each quote refers to.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        compute_order_digests(network_id, &[self])[0]
    }

    pub fn compute_nullifier(&self, network_id: &NetworkId) -> Nullifier {
        compute_order_nullifier(network_id, &self.client, &self.order_tag)
    }

    /// Returns what the digest of an order covers if that replaces its tag and its inputs by their digests.
    /// The digest's domain covers `is_netted`.
    fn get_salted_fields(&self, tag_digest: Digest, input_digest: Digest) -> impl BorshSerialize {
        let Self {
            client,
            order_tag: _,
            attempt,
            inputs: _,
            lines,
            venues,
            is_claim_allowed,
            expiry_ms,
            terms_digest,
            input_binding: _,
            date_bound,
            is_netted: _,
        } = self;
        (
            client,
            tag_digest,
            attempt,
            input_digest,
            lines,
            venues,
            is_claim_allowed,
            expiry_ms,
            terms_digest,
            date_bound,
        )
    }
}

/// Computes [`OrderAuthorization::compute_digest`] of `orders` together.
pub fn compute_order_digests(network_id: &NetworkId, orders: &[&OrderAuthorization]) -> Vec<Digest> {
    let hidden_digests = compute_hidden_digests(orders);
    let orders = || orders.iter().zip(&hidden_digests);
    let direct_values = orders().filter(|(_, hidden)| hidden.is_none()).map(|(order, _)| (network_id, order));
    let list_salted_values = |is_netted| {
        orders().filter(move |(order, _)| order.is_netted == is_netted).filter_map(|(order, hidden)| {
            hidden.map(|hidden| (network_id, order.get_salted_fields(hidden.tag, hidden.inputs)))
        })
    };
    let mut direct_digests = hash_all("vireo/order", direct_values).into_iter();
    let mut immediate_digests = hash_all("vireo/salted-order", list_salted_values(false)).into_iter();
    let mut netted_digests = hash_all("vireo/netted-order", list_salted_values(true)).into_iter();
    orders()
        .filter_map(|(order, hidden)| match hidden {
            None => direct_digests.next(),
            Some(_) if order.is_netted => netted_digests.next(),
            Some(_) => immediate_digests.next(),
        })
        .collect()
}

pub(crate) const ORDER_TAG_DOMAIN: &str = "vireo/order-tag-digest";

/// Returns the digest that dealers see instead of `order_tag`.
pub fn hash_order_tag(order_tag: &Digest) -> Digest {
    hash(ORDER_TAG_DOMAIN, order_tag)
}

/// Depends on neither venue, attempt nor notes, so that a retry or a second path collides with it.
pub fn compute_order_nullifier(network_id: &NetworkId, client: &PublicKey, order_tag: &Digest) -> Nullifier {
    compute_order_nullifiers(network_id, [(client, order_tag)])[0]
}

/// Computes [`compute_order_nullifier`] of each client and order tag together.
pub fn compute_order_nullifiers<'a>(
    network_id: &NetworkId,
    orders: impl IntoIterator<Item = (&'a PublicKey, &'a Digest)>,
) -> Vec<Nullifier> {
    let digests = hash_all("vireo/order-nullifier", orders.into_iter().map(|order| (network_id, order)));
    digests.into_iter().map(|digest| Nullifier(digest.0)).collect()
}

/// A dealer's authority to trade one order attempt at committed prices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuoteAuthorization {
    pub dealer: PublicKey,
    /// One commitment for each line of the order.
    pub prices: Vec<Commitment>,
    pub inputs: Vec<InputNote>,
    /// The ledger honours this authorization while `ledger_time_ms < expiry_ms`.
    pub expiry_ms: u64,
    /// A salted hash of the dealer's memo key, so that no coordinator can replace it.
    pub terms_digest: Digest,
    /// The latest `wall_time_ms` of a block that honours it, so that a halt does not prolong it. Rules 1 and 2 allow none.
    pub max_wall_time_ms: Option<u64>,
}

/// Set in the encoded count of a quote's prices if `max_wall_time_ms` follows its other fields.
const WALL_BOUND_FLAG: u32 = 1 << 31;

/// A quote without `max_wall_time_ms` has the encoding, and so the digest, of rules 1 and 2.
impl BorshSerialize for QuoteAuthorization {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { dealer, prices, inputs, expiry_ms, terms_digest, max_wall_time_ms } = self;
        let flagged_count = prices.len() as u32 | max_wall_time_ms.map_or(0, |_| WALL_BOUND_FLAG);
        (dealer, flagged_count).serialize(writer)?;
        prices.iter().try_for_each(|price| price.serialize(writer))?;
        (inputs, expiry_ms, terms_digest).serialize(writer)?;
        max_wall_time_ms.iter().try_for_each(|time_ms| time_ms.serialize(writer))
    }
}

impl BorshDeserialize for QuoteAuthorization {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (dealer, flagged_count): (_, u32) = BorshDeserialize::deserialize_reader(reader)?;
        let price_count = (flagged_count & !WALL_BOUND_FLAG).to_le_bytes();
        let prices = Vec::deserialize_reader(&mut price_count.chain(&mut *reader))?;
        let (inputs, expiry_ms, terms_digest) = BorshDeserialize::deserialize_reader(reader)?;
        let max_wall_time_ms =
            (flagged_count & WALL_BOUND_FLAG != 0).then(|| u64::deserialize_reader(reader)).transpose()?;
        Ok(Self { dealer, prices, inputs, expiry_ms, terms_digest, max_wall_time_ms })
    }
}

impl QuoteAuthorization {
    /// Returns the digest that the dealer signs.
    pub fn compute_digest(&self, order_digest: &Digest) -> Digest {
        compute_quote_digests([(order_digest, self)])[0]
    }
}

/// Computes [`QuoteAuthorization::compute_digest`] of each order digest and quote together.
pub fn compute_quote_digests<'a>(
    quotes: impl IntoIterator<Item = (&'a Digest, &'a QuoteAuthorization)>,
) -> Vec<Digest> {
    hash_all("vireo/quote", quotes)
}

/// An authorization with its owner's signature over the authorization's digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

/// The hidden statement of a match. The ledger derives the change, so it is not listed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trade {
    pub order: Signed<OrderAuthorization>,
    pub quote: Signed<QuoteAuthorization>,
    /// Principal plus accrued interest, for each line.
    pub cash: Vec<Commitment>,
    pub client_memo: Memo,
    pub dealer_memo: Memo,
}

impl Trade {
    /// Returns the ledger time from which the ledger refuses the trade.
    pub fn get_expiry_ms(&self) -> u64 {
        self.order.body.expiry_ms.min(self.quote.body.expiry_ms)
    }

    /// Returns the digest that a decision certificate and an instruction signature cover.
    pub fn compute_digest(&self) -> Digest {
        compute_trade_digests([self])[0]
    }

    pub fn get_inputs(&self, party: Party) -> &[InputNote] {
        match party {
            Party::Client => &self.order.body.inputs,
            Party::Dealer => &self.quote.body.inputs,
        }
    }
}

/// Computes [`Trade::compute_digest`] of `trades` together.
pub fn compute_trade_digests<'a>(trades: impl IntoIterator<Item = &'a Trade>) -> Vec<Digest> {
    hash_all("vireo/trade", trades)
}
