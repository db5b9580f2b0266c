//! Messages that carry market updates. A recipient trusts an update only if its digest is the ledger's.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, Signature, hash};
use vireo_market::{Market, MarketUpdate, PricePublication};
use vireo_protocol::{
    SignedChange,
    wire::{Channel, Message},
};

use crate::PublicationPart;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarketMessage {
    /// Asks for the updates from `first_index` on, and for a publication after `published_unix_ms`. Only a holder of
    /// the market gets an answer.
    Fetch { first_index: u64, published_unix_ms: u64 },
    /// Consecutive updates, from anyone. The answer is [`Self::Stored`].
    Updates { first_index: u64, updates: Vec<MarketUpdate> },
    /// The number of updates that the sender has synced and applied, and the time of its publication.
    Stored { sequence: u64, published_unix_ms: u64 },
    /// Signed reference data, from anyone. The answer is [`Self::Stored`], or [`Self::Reserved`] if a later time is reserved.
    Publication(Arc<PricePublication>),
    /// The update of a signed change that is about to be submitted, from anyone. The answer is [`Self::Staged`].
    Stage { signed: Box<SignedChange>, update: MarketUpdate },
    /// The sender has synced the update, and applies it once the ledger commits to it. It signs the change's staging digest.
    Staged { signature: Signature },
    /// Asks the recipient to confirm no publication before `unix_ms`. The answer is [`Self::Reserved`].
    Reserve { unix_ms: u64, signature: Signature, published_unix_ms: u64 },
    /// The latest time that is reserved or published, whether it is reserved for the recipient, and the sender's publication
    /// if that follows the recipient's `published_unix_ms`.
    Reserved { unix_ms: u64, is_granted: bool, publication: Option<Arc<PricePublication>> },
    /// The answer is [`Self::PartsStored`] until the publication is complete, and then that to [`Self::Publication`].
    PublicationPart(PublicationPart),
    /// The sender has the first `part_count` parts of the recipient's publication.
    PartsStored { part_count: u32 },
}

/// Returns what the price publisher signs to let the transport key `sender` reserve `unix_ms`.
///
/// Only a node that has the publisher's present appointment grants it, so its publication is of that appointment.
pub fn compute_reservation_digest(market: &Market, sender: PublicKey, unix_ms: u64) -> Digest {
    hash(
        "vireo/publication-reservation",
        &(market.asset_salt, market.history.reappointment_index, sender, unix_ms),
    )
}

impl Message for MarketMessage {
    const CHANNEL: Channel = Channel::Market;
}

impl MarketMessage {
    /// Returns the [`Self::Stored`] of a node that holds `market`.
    pub fn create_report(market: &Market) -> Self {
        Self::Stored {
            sequence: market.get_update_count(),
            published_unix_ms: market.get_published_unix_ms(),
        }
    }

    /// Returns as many updates of `market` from `first_index` on as fit one message.
    pub fn from_market(market: &Market, first_index: u64) -> Self {
        let updates = market.list_updates(first_index).iter().map(|committed| committed.update.clone());
        Self::Updates { first_index, updates: updates.collect() }
    }
}
