//! Messages that carry market updates. A recipient trusts an update only if its digest is the ledger's.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_market::{Market, MarketUpdate, PricePublication};
use vireo_protocol::wire::{Channel, Message};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarketMessage {
    /// Asks for the updates from `first_index` on, and for a publication after `published_unix_ms`. Only a holder of
    /// the market and the price publisher get an answer. The publisher's ends with [`Self::Stored`].
    Fetch { first_index: u64, published_unix_ms: u64 },
    /// Consecutive updates, from anyone. The answer is [`Self::Stored`].
    Updates { first_index: u64, updates: Vec<MarketUpdate> },
    /// The number of updates that the sender has synced and applied, and the time of its publication.
    Stored { sequence: u64, published_unix_ms: u64 },
    /// Signed reference data, from anyone. The answer is [`Self::Stored`].
    Publication(Arc<PricePublication>),
}

impl Message for MarketMessage {
    const CHANNEL: Channel = Channel::Market;
}

impl MarketMessage {
    /// Returns as many updates of `market` from `first_index` on as fit one message.
    pub fn from_market(market: &Market, first_index: u64) -> Self {
        let updates = market.list_updates(first_index).iter().map(|committed| committed.update.clone());
        Self::Updates { first_index, updates: updates.collect() }
    }
}
