//! What a drop copy's reader and a decision node exchange.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Opening, PublicKey};
use vireo_market::{Match, Order};
use vireo_protocol::{
    LineAssets,
    rpc::{ReadCapability, compute_trade_tag},
    wire::{Channel, Message},
};
use vireo_prover::LineAmounts;

/// A member files a trade under the ledger time of its signature, divided by this. The ledger accepts it no earlier.
pub const PERIOD_MS: u64 = 600_000;
/// The ledger time for which a capability is valid, and so for which a delisted reader can still list trades.
pub const CAPABILITY_LIFETIME_MS: u64 = 120_000;
/// Keeps a response below 2 MiB.
pub const MAX_TRADES_PER_REQUEST: usize = 256;

/// The plaintext of a trade, which is the same at every member that has signed it. The archive stores this encoding.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TradeTerms {
    /// See [`compute_trade_tag`].
    pub trade_tag: Digest,
    pub client: PublicKey,
    pub dealer: PublicKey,
    pub lines: Vec<(LineAssets, LineAmounts)>,
}

impl TradeTerms {
    pub(crate) fn new(trade_digest: &Digest, order: &Order, matched: &Match) -> Self {
        let get_amount = |opening: Opening| {
            opening.get_amount().expect("the auction rule derives openings from u64 amounts")
        };
        let amounts = matched.winner.lines.iter().map(|line| LineAmounts {
            quantity: get_amount(line.quantity),
            price: get_amount(line.price),
            cash: get_amount(line.cash),
            settlement_date: order.request.terms.settlement_date,
        });
        let authorization = order.get_authorization();
        Self {
            trade_tag: compute_trade_tag(trade_digest),
            client: authorization.client,
            dealer: matched.winner.quote.authorization.body.dealer,
            lines: authorization.lines.iter().map(|line| line.assets).zip(amounts).collect(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct TermsRequest {
    pub request_id: u64,
    pub period: u64,
    pub trade_tags: Vec<Digest>,
}

/// Asks another member for the trades of `period` that follow `after_tag`, in order of tag.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRequest {
    pub period: u64,
    pub after_tag: Option<Digest>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub request: PageRequest,
    /// Fewer than [`MAX_TRADES_PER_REQUEST`] only in the last page of the period.
    pub trades: Vec<TradeTerms>,
    /// In the last page, the first later period that the member has.
    pub next_period: Option<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum DropCopyRequest {
    Terms(TermsRequest),
    /// Asks for the right to list the venue's trades at the ledger, under the transport key `reader`.
    Capability {
        reader: PublicKey,
    },
    Page(PageRequest),
}

impl Message for DropCopyRequest {
    const CHANNEL: Channel = Channel::DropCopyRequest;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum TermsResponse {
    /// Those of the requested trades that the member signed in `period`.
    Trades {
        request_id: u64,
        period: u64,
        trades: Vec<TradeTerms>,
    },
    Unauthorized,
    Capability(ReadCapability),
    Page(Page),
}

impl Message for TermsResponse {
    const CHANNEL: Channel = Channel::DropCopyResponse;
}
