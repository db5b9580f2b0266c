//! The public feed: claims, and the number of proven trades. It names no account and no asset.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash};

use crate::{CertifiedHeader, Event, Nullifier, VenueId};

/// The variant of an [`Event`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    TradeSettled,
    ClaimAccepted,
    ClaimChallenged,
    ClaimDefended,
    ClaimSettled,
    ClaimRejected,
    InstructionRefused,
    BatchExecuted,
    PaymentApplied,
    BondChanged,
    OperationRefused,
    ConfigurationChanged,
    WindowsStarted,
    TradeBooked,
    SetTendered,
    SetSettled,
    SetCancelled,
    SetReleased,
    NettingApplied,
}

impl EventKind {
    pub fn is_claim(self) -> bool {
        use EventKind::{ClaimAccepted, ClaimChallenged, ClaimDefended, ClaimRejected, ClaimSettled};
        matches!(self, ClaimAccepted | ClaimChallenged | ClaimDefended | ClaimSettled | ClaimRejected)
    }
}

/// What anyone who knows a record's nullifier may read of it.
///
/// It omits the challenger, since a gateway challenges only its own members' claims. It also omits the trade's
/// digest, with which a reader could test guesses of the parties against a header's `record_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct PublicRecord {
    /// The index in the block's public list, or 0 for a record whose nullifier that list omits. Under
    /// [`Selection::Trades`], the index among all records of the block.
    pub index: u32,
    pub kind: EventKind,
    /// That of the trade, payment, bond operation or netting submission.
    pub nullifier: Option<Nullifier>,
    /// Only for a claim. The venue of a proven trade would help a dealer tell whether a request has traded.
    pub venue: Option<VenueId>,
    /// The earliest challenge deadline of an accepted claim, or the earliest response deadline of a challenged one.
    pub deadline_ms: Option<u64>,
    /// Only under [`Selection::Trades`]: see [`compute_trade_tag`].
    #[serde(skip)]
    pub trade_tag: Option<Digest>,
}

/// Tells which of an order's certified trades the ledger has executed, to those who know their digests.
pub fn compute_trade_tag(trade_digest: &Digest) -> Digest {
    hash("vireo/trade-tag", trade_digest)
}

impl PublicRecord {
    /// Returns the entry that counts one proven trade in a block's public list.
    pub fn for_proven_trade(index: u32) -> Self {
        let kind = EventKind::TradeSettled;
        Self { index, kind, nullifier: None, venue: None, deadline_ms: None, trade_tag: None }
    }

    pub fn new(index: u32, event: &Event) -> Self {
        let trade = event.find_trade();
        let from_kind = |kind: EventKind| Self {
            index,
            kind,
            nullifier: trade.map(|trade| trade.nullifier),
            venue: trade.filter(|_| kind.is_claim()).map(|trade| trade.venue),
            deadline_ms: None,
            trade_tag: None,
        };
        let with_deadline = |kind, deadline_ms| Self { deadline_ms: Some(deadline_ms), ..from_kind(kind) };
        let with_nullifier = |kind, nullifier| Self { nullifier: Some(nullifier), ..from_kind(kind) };
        match *event {
            Event::TradeSettled(_) => from_kind(EventKind::TradeSettled),
            Event::ClaimAccepted { challenge_deadline_ms, .. } => {
                with_deadline(EventKind::ClaimAccepted, challenge_deadline_ms)
            }
            Event::ClaimChallenged { response_deadline_ms, .. } => {
                with_deadline(EventKind::ClaimChallenged, response_deadline_ms)
            }
            Event::ClaimDefended { .. } => from_kind(EventKind::ClaimDefended),
            Event::ClaimSettled { .. } => from_kind(EventKind::ClaimSettled),
            Event::ClaimRejected { .. } => from_kind(EventKind::ClaimRejected),
            Event::InstructionRefused { .. } => from_kind(EventKind::InstructionRefused),
            Event::BatchExecuted { .. } => from_kind(EventKind::BatchExecuted),
            Event::PaymentApplied(ref effects) => {
                with_nullifier(EventKind::PaymentApplied, effects.nullifier)
            }
            Event::BondChanged { nullifier, .. } => with_nullifier(EventKind::BondChanged, nullifier),
            Event::OperationRefused { nullifier, .. } => {
                with_nullifier(EventKind::OperationRefused, nullifier)
            }
            Event::ConfigurationChanged(_) => from_kind(EventKind::ConfigurationChanged),
            Event::WindowsStarted { .. } => from_kind(EventKind::WindowsStarted),
            Event::TradeBooked(_) => from_kind(EventKind::TradeBooked),
            Event::SetTendered(_) => from_kind(EventKind::SetTendered),
            Event::SetSettled(_) => from_kind(EventKind::SetSettled),
            Event::SetCancelled(_) => from_kind(EventKind::SetCancelled),
            Event::SetReleased { .. } => from_kind(EventKind::SetReleased),
            Event::NettingApplied(ref effects) => {
                with_nullifier(EventKind::NettingApplied, effects.nullifier)
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Selection {
    /// Every block with its public list: the records of claims, then one entry for each proven trade.
    Blocks { first_height: u64 },
    /// The records of [`crate::Stream::Disputes`], from the block that holds `first_sequence` on.
    Disputes { venue: VenueId, first_sequence: u64 },
    /// The records of one trade, payment or bond operation.
    Nullifier { nullifier: Nullifier, first_height: u64 },
    /// The records of one venue's trades. Only for that venue's nodes and their drop copy's readers.
    Trades { venue: VenueId, first_height: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicQuery {
    pub selection: Selection,
    pub max_height: u64,
}

impl PublicQuery {
    /// Selects consecutive blocks from `first_height` on.
    pub fn from_height(first_height: u64) -> Self {
        Self { selection: Selection::Blocks { first_height }, max_height: u64::MAX }
    }

    /// Selects the block at `height`.
    pub fn for_block(height: u64) -> Self {
        Self { max_height: height, ..Self::from_height(height) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicBlock {
    pub certificate: CertifiedHeader,
    /// The length of the block's public list, selected or not.
    pub record_count: u32,
    pub records: Vec<PublicRecord>,
}

/// Everything that a query selects up to `last_height`, in ledger order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicPage {
    pub blocks: Vec<PublicBlock>,
    pub last_height: u64,
    /// For [`Selection::Disputes`]: the sequence of the first record after the page.
    pub next_sequence: u64,
}

impl PublicPage {
    /// Omits the signatures of the certificates, which differ among nodes.
    pub fn compute_digest(&self) -> Digest {
        let blocks =
            self.blocks.iter().map(|block| (&block.certificate.header, block.record_count, &block.records));
        hash("vireo/public-page", &(blocks.collect::<Vec<_>>(), self.last_height, self.next_sequence))
    }
}
