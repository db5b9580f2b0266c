//! The obligations of netted trades, as an account's book holds them.

use vireo_crypto::PublicKey;
use vireo_market::Market;
use vireo_protocol::{Nullifier, Party, SetKind};
use vireo_wallet::{Book, BookedObligation};

use crate::{BlockTime, TradeLine};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObligationState {
    Open,
    /// It is in a set that its tenderer has funded.
    Tendered,
    CancellationProposed,
    Settled(BlockTime),
    Cancelled(BlockTime),
}

impl ObligationState {
    pub(crate) fn from_book(book: &Book, booked: &BookedObligation) -> Self {
        match booked.set_id.and_then(|set_id| book.get_set(&set_id)).map(|set| set.itemized.set.kind) {
            None => Self::Open,
            Some(SetKind::Settlement) => Self::Tendered,
            Some(SetKind::Cancellation) => Self::CancellationProposed,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Tendered => "tendered",
            Self::CancellationProposed => "cancellation_proposed",
            Self::Settled(_) => "settled",
            Self::Cancelled(_) => "cancelled",
        }
    }

    pub fn get_final_block(self) -> Option<BlockTime> {
        match self {
            Self::Settled(block) | Self::Cancelled(block) => Some(block),
            Self::Open | Self::Tendered | Self::CancellationProposed => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obligation {
    /// That of its trade.
    pub nullifier: Nullifier,
    /// The side of the statement's account.
    pub party: Party,
    pub counterparty: PublicKey,
    /// The position of its booking in the account's stream.
    pub booking_sequence: u64,
    pub state: ObligationState,
    /// Empty if the trade's memo is invalid. Then it can only be cancelled.
    pub lines: Vec<TradeLine>,
}

impl Obligation {
    pub(crate) fn new(market: &Market, booked: &BookedObligation, state: ObligationState) -> Self {
        let lines = (booked.obligation.lines.iter().zip(booked.lines.iter().flatten()))
            .map(|(legs, line)| TradeLine::from_amounts(market, legs.assets, &line.amounts, true));
        Self {
            nullifier: booked.obligation.nullifier,
            party: booked.role,
            counterparty: booked.counterparty,
            booking_sequence: booked.booking_sequence,
            state,
            lines: lines.collect(),
        }
    }
}
