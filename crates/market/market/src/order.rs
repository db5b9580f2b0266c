//! A client's order in plaintext: the part that dealers see, and the part that only the venue sees.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Opening, PublicKey, Secret, impl_redacted_debug};
use vireo_protocol::{OrderAuthorization, Signed};

use crate::{Date, DealerMask, InstrumentId, derive_limit_openings, derive_request_openings};

pub const MAX_REFERENCE_BYTES: usize = 128;

/// Lets a venue encrypt one party's memo. The owner recomputes `key` from its seed and `salt`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemoKey {
    pub salt: [u8; 16],
    pub key: Secret,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestLine {
    pub instrument: InstrumentId,
    pub quantity: u64,
    pub accrued: i64,
}

/// The plaintext that a dealer needs in order to quote.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestTerms {
    /// The client's free text for its dealers, such as a FIX `QuoteReqID`.
    pub reference: String,
    pub lines: Vec<RequestLine>,
    /// The date to which the lines' interest accrues, which is the value date of a netted order.
    pub settlement_date: Date,
    /// The [`crate::Market::get_sequence`] of the client's gateway. It only tells a retry from a refusal.
    pub market_sequence: u32,
    /// How much earlier the attempt expires than one with the full lifetime. With its expiry, it shows when it was signed.
    ///
    /// It saturates. Stored requests of earlier releases have 0 here and in the next field, as the upper bytes of a wider one.
    pub expiry_reduction_ms: u16,
    /// How much earlier than usual a quote may expire. It is 0 unless the order accepts a price that ends so early.
    pub quote_expiry_reduction_ms: u16,
    /// Fresh for each attempt. It determines the blindings of the quantities and the accrued interest.
    pub request_secret: Secret,
    /// The digest of the [`AuctionTerms`], which dealers do not see.
    pub auction_digest: Digest,
}

impl RequestTerms {
    /// Returns the value of [`OrderAuthorization::terms_digest`].
    pub fn compute_digest(&self) -> Digest {
        Self::compute_digests([self])[0]
    }

    /// Computes [`Self::compute_digest`] of each of `terms` together.
    pub fn compute_digests<'a>(terms: impl IntoIterator<Item = &'a Self>) -> Vec<Digest> {
        Secret::derive_digests(
            "vireo/request-terms",
            terms.into_iter().map(|terms| (&terms.request_secret, terms)),
        )
    }

    /// Returns the openings of the quantity and the accrued interest of each line.
    pub fn list_openings(&self) -> impl Iterator<Item = (Opening, Opening)> {
        derive_request_openings([self]).into_iter()
    }
}

/// The plaintext that only the venue sees.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuctionTerms {
    /// The accounts that are asked to quote, in ascending order.
    pub dealers: Vec<PublicKey>,
    /// The committed limit of each line.
    pub limits: Vec<u64>,
    /// If any limit is a collar: the [`crate::Market::get_published_unix_ms`] of the client's gateway.
    pub collar_published_unix_ms: Option<u64>,
    /// A quote whose award deadline is before this ledger time, and before the order's expiry, cannot win. Its trade might
    /// reach the ledger too late, which would let the dealer win without having to trade.
    pub min_quote_expiry_ms: u64,
    /// The currency of each line of a package, with the value at which it is ranked. Empty for a single line.
    pub currency_values: Vec<crate::CurrencyValue>,
    /// The total of the input notes, in the order of [`vireo_protocol::list_input_assets`].
    pub funding: Vec<Opening>,
    /// Fresh for each attempt. It determines the blindings of the limits, and contributes to those of the cash.
    pub client_secret: Secret,
    pub memo_key: MemoKey,
}

impl AuctionTerms {
    /// Returns the value of [`RequestTerms::auction_digest`].
    pub fn compute_digest(&self) -> Digest {
        Self::compute_digests([self])[0]
    }

    /// Computes [`Self::compute_digest`] of each of `terms` together.
    pub fn compute_digests<'a>(terms: impl IntoIterator<Item = &'a Self>) -> Vec<Digest> {
        Secret::derive_digests(
            "vireo/auction-terms",
            terms.into_iter().map(|terms| (&terms.client_secret, terms)),
        )
    }

    /// Returns the bit of `dealer`, or 0 if the order does not name it.
    pub fn get_dealer_mask(&self, dealer: &PublicKey) -> DealerMask {
        self.dealers.binary_search(dealer).map_or(0, |index| 1 << index)
    }

    /// Returns the named dealers whose bits are set in `mask`.
    pub fn list_dealers(&self, mask: DealerMask) -> impl Iterator<Item = &PublicKey> {
        let dealers = self.dealers.iter().zip(0..DealerMask::BITS);
        dealers.filter(move |(_, index)| mask >> index & 1 == 1).map(|(dealer, _)| dealer)
    }

    /// Returns the salt of [`crate::pad_scores`].
    pub fn derive_padding_salt(&self) -> Secret {
        self.client_secret.derive_secret("vireo/padding-salt", &())
    }

    pub fn list_limit_openings(&self) -> impl Iterator<Item = Opening> {
        derive_limit_openings([self]).into_iter()
    }
}

/// A request for quote. The client's one signature covers the terms through `terms_digest`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub authorization: Signed<OrderAuthorization>,
    pub terms: RequestTerms,
}

/// One attempt at an order, as its venue receives it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub request: Request,
    pub terms: AuctionTerms,
}

impl Order {
    pub fn get_authorization(&self) -> &OrderAuthorization {
        &self.request.authorization.body
    }
}

impl_redacted_debug!(RequestLine);
impl_redacted_debug!(RequestTerms);
impl_redacted_debug!(AuctionTerms);
