//! A client's order in plaintext: the part that dealers see, and the part that only the venue sees.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Opening, PublicKey, Secret, impl_redacted_debug};
use vireo_protocol::{OrderAuthorization, Signed};

use crate::{Date, InstrumentId};

pub const MAX_REFERENCE_BYTES: usize = 128;

/// Lets a venue encrypt one party's memo. The owner recomputes `key` from its seed and `salt`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemoKey {
    pub salt: [u8; 16],
    pub key: Secret,
}

/// A committed value that all the dealers of an order can open.
#[derive(Clone, Copy, BorshSerialize)]
pub enum RequestField {
    Quantity,
    Accrued,
}

impl RequestField {
    /// The blinding depends on `settlement_date`, so the commitment on the ledger also fixes the trade's date.
    pub fn derive_opening(
        self,
        request_secret: &Secret,
        settlement_date: Date,
        line_index: usize,
        amount: impl Into<i128>,
    ) -> Opening {
        let context = (self, settlement_date, line_index);
        Opening {
            value: amount.into(),
            blinding: request_secret.derive_blinding("vireo/request-blinding", &context),
        }
    }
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
    /// The date to which the lines' interest accrues.
    pub settlement_date: Date,
    /// The [`crate::Market::get_sequence`] of the client's gateway. It only tells a retry from a refusal.
    pub market_sequence: u64,
    /// Fresh for each attempt. It determines the blindings of the quantities and the accrued interest.
    pub request_secret: Secret,
    /// The digest of the [`AuctionTerms`], which dealers do not see.
    pub auction_digest: Digest,
}

impl RequestTerms {
    /// Returns the value of [`OrderAuthorization::terms_digest`].
    pub fn compute_digest(&self) -> Digest {
        self.request_secret.derive_digest("vireo/request-terms", self)
    }

    /// Returns the openings of the quantity and the accrued interest of each line.
    pub fn list_openings(&self) -> impl Iterator<Item = (Opening, Opening)> {
        self.lines.iter().enumerate().map(|(index, line)| {
            let (secret, date) = (&self.request_secret, self.settlement_date);
            (
                RequestField::Quantity.derive_opening(secret, date, index, line.quantity),
                RequestField::Accrued.derive_opening(secret, date, index, line.accrued),
            )
        })
    }
}

/// The plaintext that only the venue sees.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuctionTerms {
    /// The accounts that are asked to quote, in ascending order.
    pub dealers: Vec<PublicKey>,
    /// The committed limit of each line.
    pub limits: Vec<u64>,
    /// A quote that expires before this ledger time, and before the order, cannot win. Its trade might reach the ledger
    /// too late, which would let the dealer win without having to trade.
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
        self.client_secret.derive_digest("vireo/auction-terms", self)
    }

    /// Returns the salt of [`crate::pad_scores`].
    pub fn derive_padding_salt(&self) -> Secret {
        self.client_secret.derive_secret("vireo/padding-salt", &())
    }

    pub fn list_limit_openings(&self) -> impl Iterator<Item = Opening> {
        let derive_blinding = |index| self.client_secret.derive_blinding("vireo/limit-blinding", &index);
        self.limits.iter().enumerate().map(move |(index, &limit)| Opening::new(limit, derive_blinding(index)))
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
