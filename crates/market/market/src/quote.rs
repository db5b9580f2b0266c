//! A dealer's signed answers to a request and to an award, in plaintext.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{
    Digest, Opening, PublicKey, Secret, Signature, SigningKey, hash, hash_all, impl_redacted_debug, sign_all,
};
use vireo_protocol::{OrderAuthorization, QuoteAuthorization, Signed, VenueId};

use crate::{MemoKey, derive_price_openings};

/// The plaintext of a [`FundedQuote`].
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

/// A dealer's prices for one attempt. It names no note, and the ledger never sees it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quote {
    pub dealer: PublicKey,
    /// The encoded price of each line.
    pub prices: Vec<u64>,
    /// The ledger time from which the quote cannot trade: the end of its stated lifetime, or else the attempt's expiry.
    pub expiry_ms: u64,
    /// The ledger time from which its gateway takes no award: T + [`crate::timing::AWARD_WINDOW_MS`] after the
    /// request's arrival, and at most `expiry_ms`. The quote cannot win if this is before both
    /// [`crate::AuctionTerms::min_quote_expiry_ms`] and the attempt's expiry.
    pub award_deadline_ms: u64,
    /// The only valid [`QuoteAuthorization::max_wall_time_ms`] of its funding.
    pub max_wall_time_ms: Option<u64>,
    /// Fresh for each quote. It salts the signed digest, and becomes [`QuoteTerms::dealer_secret`].
    pub dealer_secret: Secret,
    pub signature: Signature,
}

impl_redacted_debug!(Quote);

impl Quote {
    /// Returns the only valid [`QuoteAuthorization::expiry_ms`] of this quote's funding.
    pub fn get_funding_expiry_ms(&self, order: &OrderAuthorization) -> u64 {
        self.expiry_ms.min(order.expiry_ms)
    }

    /// Returns whether its dealer has signed this quote for the attempt `order_digest`.
    pub fn has_valid_signature(&self, order_digest: &Digest) -> bool {
        let content_digest = compute_quote_content_digests([self])[0];
        self.dealer.verify(&compute_response_digest(order_digest, &content_digest), &self.signature).is_ok()
    }
}

/// What the ledger needs of the winner. Its dealer, prices and secret are those of the [`Quote`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FundedQuote {
    pub authorization: Signed<QuoteAuthorization>,
    pub terms: QuoteTerms,
}

/// A dealer's answer to an award. It gives the same one to every member that awards the quote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum QuoteFunding {
    Funded(Box<FundedQuote>),
    /// The dealer cannot deliver, so the award passes to the next best quote. Signed over [`compute_shortfall_digest`].
    Shortfall(Signature),
}

impl QuoteFunding {
    pub fn sign_shortfall(dealer_key: &SigningKey, order_digest: &Digest) -> Self {
        Self::Shortfall(dealer_key.sign(&compute_shortfall_digest(order_digest)))
    }
}

/// A dealer's answer to a request. It signs one for each attempt, apart from a [`Self::VenueDecline`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// Only an auction holds a funding here. A dealer sends `None`, and answers an award with a separate message.
    Quote(Quote, Option<QuoteFunding>),
    Decline {
        dealer: PublicKey,
        /// What [`Quote::award_deadline_ms`] would have been, so that an expiry does not tell a quote from a decline.
        award_deadline_ms: u64,
        signature: Signature,
    },
    /// The dealer's program has not answered within the quote timeout.
    Timeout { dealer: PublicKey, signature: Signature },
    /// A decline that only one venue accepts, since the dealer may quote to another. It is signed over
    /// [`compute_venue_decline_digest`], and so is never half of an [`Equivocation`].
    VenueDecline { dealer: PublicKey, signature: Signature },
}

impl Response {
    pub fn get_dealer(&self) -> &PublicKey {
        match self {
            Self::Quote(Quote { dealer, .. }, _)
            | Self::Decline { dealer, .. }
            | Self::Timeout { dealer, .. }
            | Self::VenueDecline { dealer, .. } => dealer,
        }
    }

    pub fn get_signature(&self) -> &Signature {
        match self {
            Self::Quote(Quote { signature, .. }, _)
            | Self::Decline { signature, .. }
            | Self::Timeout { signature, .. }
            | Self::VenueDecline { signature, .. } => signature,
        }
    }

    fn get_signature_mut(&mut self) -> &mut Signature {
        match self {
            Self::Quote(Quote { signature, .. }, _)
            | Self::Decline { signature, .. }
            | Self::Timeout { signature, .. }
            | Self::VenueDecline { signature, .. } => signature,
        }
    }

    pub fn as_quote(&self) -> Option<&Quote> {
        match self {
            Self::Quote(quote, _) => Some(quote),
            Self::Decline { .. } | Self::Timeout { .. } | Self::VenueDecline { .. } => None,
        }
    }

    pub fn get_funding(&self) -> Option<&QuoteFunding> {
        match self {
            Self::Quote(_, funding) => funding.as_ref(),
            Self::Decline { .. } | Self::Timeout { .. } | Self::VenueDecline { .. } => None,
        }
    }

    pub fn get_award_deadline_ms(&self) -> Option<u64> {
        match self {
            Self::Quote(Quote { award_deadline_ms, .. }, _) | Self::Decline { award_deadline_ms, .. } => {
                Some(*award_deadline_ms)
            }
            Self::Timeout { .. } | Self::VenueDecline { .. } => None,
        }
    }

    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::Timeout { .. })
    }
}

/// A [`Response`] without its dealer and signature.
#[derive(Clone, PartialEq, Eq)]
pub enum UnsignedResponse {
    Quote {
        prices: Vec<u64>,
        expiry_ms: u64,
        award_deadline_ms: u64,
        max_wall_time_ms: Option<u64>,
        dealer_secret: Secret,
    },
    Decline {
        award_deadline_ms: u64,
    },
    Timeout,
    VenueDecline(VenueId),
}

impl_redacted_debug!(UnsignedResponse);

impl UnsignedResponse {
    pub fn sign(self, dealer_key: &SigningKey, order_digest: Digest) -> Response {
        sign_responses(vec![(dealer_key, order_digest, self)]).remove(0)
    }

    /// Returns the response with a signature of zeros, and the venue to which it is bound, or else 0.
    fn into_response(self, dealer: PublicKey) -> (Response, VenueId) {
        let signature = Signature([0; 64]);
        match self {
            Self::Quote { prices, expiry_ms, award_deadline_ms, max_wall_time_ms, dealer_secret } => {
                let quote = Quote {
                    dealer,
                    prices,
                    expiry_ms,
                    award_deadline_ms,
                    max_wall_time_ms,
                    dealer_secret,
                    signature,
                };
                (Response::Quote(quote, None), 0)
            }
            Self::Decline { award_deadline_ms } => {
                (Response::Decline { dealer, award_deadline_ms, signature }, 0)
            }
            Self::Timeout => (Response::Timeout { dealer, signature }, 0),
            Self::VenueDecline(venue) => (Response::VenueDecline { dealer, signature }, venue),
        }
    }
}

/// Signs each (dealer's key, order digest, response), computing all digests and signatures together.
pub fn sign_responses(unsigned: Vec<(&SigningKey, Digest, UnsignedResponse)>) -> Vec<Response> {
    let (keys, responses): (Vec<_>, Vec<_>) = (unsigned.into_iter())
        .map(|(key, order_digest, response)| {
            (key, (order_digest, response.into_response(key.get_public_key())))
        })
        .unzip();
    let addressed =
        responses.iter().map(|(order_digest, (response, venue))| (response, *order_digest, *venue));
    let digests = compute_signed_digests(&Vec::from_iter(addressed));
    let signatures = sign_all(&Vec::from_iter(keys.into_iter().zip(digests)));
    (responses.into_iter().zip(signatures))
        .map(|((_, (mut response, _)), signature)| {
            *response.get_signature_mut() = signature;
            response
        })
        .collect()
}

fn compute_quote_content_digests<'a>(quotes: impl IntoIterator<Item = &'a Quote>) -> Vec<Digest> {
    let contents = (quotes.into_iter()).map(|quote| {
        (
            &quote.dealer_secret,
            (&quote.prices, quote.expiry_ms, quote.award_deadline_ms, quote.max_wall_time_ms),
        )
    });
    Secret::derive_digests("vireo/quote-content", contents)
}

/// Returns the digest of what each response states, or `None` for a [`Response::VenueDecline`].
fn compute_content_digests<'a>(responses: impl Iterator<Item = &'a Response> + Clone) -> Vec<Option<Digest>> {
    let mut quotes =
        compute_quote_content_digests(responses.clone().filter_map(Response::as_quote)).into_iter();
    let compute_digest = |response: &Response| match response {
        Response::Quote(..) => quotes.next(),
        Response::Decline { award_deadline_ms, .. } => Some(hash("vireo/decline", award_deadline_ms)),
        Response::Timeout { .. } => Some(hash("vireo/timeout", &())),
        Response::VenueDecline { .. } => None,
    };
    responses.map(compute_digest).collect()
}

/// Returns the digest that the dealer signs for each (response, order digest, venue).
pub(crate) fn compute_signed_digests(responses: &[(&Response, Digest, VenueId)]) -> Vec<Digest> {
    let contents = compute_content_digests(responses.iter().map(|(response, ..)| *response));
    let values = (responses.iter().zip(&contents))
        .filter_map(|((_, order_digest, _), content)| Some((order_digest, content.as_ref()?)));
    let mut digests = hash_all(RESPONSE_DOMAIN, values).into_iter();
    (responses.iter().zip(&contents))
        .filter_map(|((_, order_digest, venue), content)| match content {
            Some(_) => digests.next(),
            None => Some(compute_venue_decline_digest(order_digest, *venue)),
        })
        .collect()
}

const RESPONSE_DOMAIN: &str = "vireo/response";

fn compute_response_digest(order_digest: &Digest, content_digest: &Digest) -> Digest {
    hash(RESPONSE_DOMAIN, &(order_digest, content_digest))
}

pub fn compute_shortfall_digest(order_digest: &Digest) -> Digest {
    hash("vireo/shortfall", order_digest)
}

pub fn compute_venue_decline_digest(order_digest: &Digest, venue: VenueId) -> Digest {
    hash("vireo/venue-decline", &(order_digest, venue))
}

/// Proves that a dealer has signed two different responses to one attempt, without showing a price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    pub order_digest: Digest,
    pub dealer: PublicKey,
    /// The content digest and the signature of each response.
    pub responses: [(Digest, Signature); 2],
}

impl Equivocation {
    /// Returns the proof if two verified responses to the attempt `order_digest` contradict each other.
    pub fn from_responses(order_digest: Digest, [first, second]: [&Response; 2]) -> Option<Self> {
        if first.get_dealer() != second.get_dealer() || first.get_signature() == second.get_signature() {
            return None;
        }
        let contents = compute_content_digests([first, second].into_iter());
        let mut responses = [(contents[0]?, *first.get_signature()), (contents[1]?, *second.get_signature())];
        responses.sort_by_key(|(content_digest, _)| *content_digest);
        (contents[0] != contents[1]).then_some(Self { order_digest, dealer: *first.get_dealer(), responses })
    }

    pub fn is_valid(&self) -> bool {
        let is_signed = |(content_digest, signature): &(Digest, Signature)| {
            self.dealer
                .verify(&compute_response_digest(&self.order_digest, content_digest), signature)
                .is_ok()
        };
        self.responses[0].0 != self.responses[1].0 && self.responses.iter().all(is_signed)
    }
}
