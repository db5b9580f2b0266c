//! A dealer's signed answer to a request, in plaintext.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Opening, PublicKey, Secret, Signature, hash, impl_redacted_debug};
use vireo_protocol::{QuoteAuthorization, Signed, VenueId};

use crate::{MemoKey, derive_price_openings};

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuoteTerms {
    /// The encoded price of each line.
    pub prices: Vec<u64>,
    /// The total of the input notes, in the order of [`vireo_protocol::list_input_assets`].
    pub funding: Vec<Opening>,
    /// Fresh for each quote. It determines the blindings of the prices, and contributes to those of the cash.
    pub dealer_secret: Secret,
    pub memo_key: MemoKey,
}

impl_redacted_debug!(QuoteTerms);

impl QuoteTerms {
    /// Returns the value of [`QuoteAuthorization::terms_digest`].
    pub fn compute_digest(&self) -> Digest {
        Self::compute_digests([self])[0]
    }

    /// Computes [`Self::compute_digest`] of each of `terms` together.
    pub fn compute_digests<'a>(terms: impl IntoIterator<Item = &'a Self>) -> Vec<Digest> {
        Secret::derive_digests(
            "vireo/quote-terms",
            terms.into_iter().map(|terms| (&terms.dealer_secret, terms)),
        )
    }

    pub fn list_price_openings(&self) -> impl Iterator<Item = Opening> {
        derive_price_openings([self]).into_iter()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quote {
    pub authorization: Signed<QuoteAuthorization>,
    pub terms: QuoteTerms,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Quote(Quote),
    /// Signed over [`compute_decline_digest`], so that no coordinator can decline for a dealer.
    Decline {
        dealer: PublicKey,
        signature: Signature,
    },
    /// The dealer's program has not answered within the quote timeout. Signed over [`compute_timeout_digest`].
    Timeout {
        dealer: PublicKey,
        signature: Signature,
    },
    /// A decline that only one venue accepts, since the dealer may quote to another. Signed over
    /// [`compute_venue_decline_digest`].
    VenueDecline {
        dealer: PublicKey,
        signature: Signature,
    },
}

impl Response {
    pub fn get_dealer(&self) -> &PublicKey {
        match self {
            Self::Quote(quote) => &quote.authorization.body.dealer,
            Self::Decline { dealer, .. }
            | Self::Timeout { dealer, .. }
            | Self::VenueDecline { dealer, .. } => dealer,
        }
    }

    pub fn as_quote(&self) -> Option<&Quote> {
        match self {
            Self::Quote(quote) => Some(quote),
            Self::Decline { .. } | Self::Timeout { .. } | Self::VenueDecline { .. } => None,
        }
    }

    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::Timeout { .. })
    }
}

pub fn compute_timeout_digest(order_digest: &Digest) -> Digest {
    hash("vireo/timeout", order_digest)
}

pub fn compute_decline_digest(order_digest: &Digest) -> Digest {
    hash("vireo/decline", order_digest)
}

pub fn compute_venue_decline_digest(order_digest: &Digest, venue: VenueId) -> Digest {
    hash("vireo/venue-decline", &(order_digest, venue))
}
