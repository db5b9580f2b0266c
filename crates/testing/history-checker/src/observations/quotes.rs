//! The quotes that dealers gave for one order, and what their gateways told them.

use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::QuoteState;

use super::{Fingerprint, compute_fingerprint};

/// The length of the part of a `request_id` that depends only on the attempt.
const ATTEMPT_PREFIX_BYTES: usize = 16;

/// One dealer's answer to one attempt at an order.
#[derive(Default)]
pub(crate) struct ObservedQuote {
    pub dealer: Fingerprint,
    pub request: Fingerprint,
    /// Equal for all dealers that one attempt has asked.
    pub attempt: Fingerprint,
    /// Empty if the dealer declined, or its call never returned.
    pub prices: Box<[u64]>,
    /// When the dealer's program received the request. It is `None` if only the quote's end is recorded.
    pub requested_us: Option<u64>,
    /// When the dealer's gateway replied that the quote is sent, or waits for notes.
    pub sent_us: Option<u64>,
    /// When the dealer's program called its gateway, if the reply was that the quote is late.
    pub late_call_us: Option<u64>,
    /// The state in which the dealer was told that the quote cannot trade.
    pub end_state: Option<QuoteState>,
}

impl ObservedQuote {
    pub fn new(dealer: &PublicKey, request_id: &Digest) -> Self {
        Self {
            dealer: compute_fingerprint(dealer),
            request: compute_fingerprint(request_id),
            attempt: compute_fingerprint(&&request_id.0[..ATTEMPT_PREFIX_BYTES]),
            ..Self::default()
        }
    }

    pub fn is_decline(&self) -> bool {
        self.prices.is_empty() && self.end_state.is_none()
    }

    /// Adds this observation to `quotes`. The reply to a call and an event about it arrive in either order.
    pub fn merge_into(self, quotes: &mut Vec<Self>) {
        match quotes.iter_mut().find(|quote| (quote.dealer, quote.request) == (self.dealer, self.request)) {
            Some(quote) if self.prices.is_empty() => quote.end_state = quote.end_state.or(self.end_state),
            Some(quote) if quote.prices.is_empty() => *quote = Self { end_state: quote.end_state, ..self },
            _ => quotes.push(self),
        }
    }
}
