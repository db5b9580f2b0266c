//! The limits and the kill switch with which a member protects itself from its own software.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::impl_redacted_debug;
use vireo_market::InstrumentId;

/// A quote must outlive the quote timeout by this much, so that it can still reach the ledger if it wins.
pub const MIN_QUOTE_MARGIN_MS: u64 = 1_000;

/// Every bound is inclusive, and `None` is no bound.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstrumentLimits {
    /// Applies to the sum over all lines of a request that name the instrument.
    pub max_quantity: Option<u64>,
    pub min_price: Option<u64>,
    pub max_price: Option<u64>,
}

impl_redacted_debug!(InstrumentLimits);

/// The gateway declines in place of a quote that breaks a limit, and signs no price.
///
/// `instruments` also bound the member's orders: a buy by `max_price`, a sale by `min_price`, and both by `max_quantity`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealerLimits {
    /// How long the ledger honours a quote, at most. Without it, a quote expires with its request.
    pub quote_lifetime_ms: Option<u64>,
    /// Stored and returned, without effect: a request reserves no note.
    pub max_client_reserved_percent: u8,
    /// How many of one client's requests a minute may end without a trade, since the dealer last won one of them.
    /// Past it the gateway declines that client's requests, and does not show them to the dealer.
    pub max_client_unfilled_requests: u32,
    /// Whether the dealer quotes only the instruments in `instruments`.
    pub is_restricted_to_instruments: bool,
    pub instruments: BTreeMap<InstrumentId, InstrumentLimits>,
}

impl Default for DealerLimits {
    fn default() -> Self {
        Self {
            quote_lifetime_ms: None,
            max_client_reserved_percent: 100,
            max_client_unfilled_requests: 2_000,
            is_restricted_to_instruments: false,
            instruments: BTreeMap::new(),
        }
    }
}

/// A change is synced before it is acknowledged, so it survives a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Controls {
    /// While it is on, the gateway declines every request to the member, cancels its open orders and refuses its
    /// new ones. A quote that it has already signed stands until it expires.
    pub is_kill_switch_on: bool,
    pub limits: DealerLimits,
}
