//! Splits an event into the fields that all its accounts read, and those that only one account reads.
//!
//! A record's digest covers each field through exactly one of the two. The patterns name every field, so a new one
//! does not compile until it is assigned.

use std::sync::Arc;

use borsh::BorshSerialize;
use vireo_crypto::{Digest, PublicKey};

use crate::{
    Event, LineLegs, Nullifier, Party, PartyEffects, PaymentEffects, PaymentKind, Payout, Ranking, Stream,
    TradeEffects, TradeReference,
};

#[derive(BorshSerialize)]
pub(crate) enum SharedFields<'a> {
    Whole(&'a Event),
    Trade {
        reference: &'a TradeReference,
        attempt: u16,
        lines: &'a [LineLegs],
        /// Each party's [`PartyEffects::hidden_change_count`] once that party is hidden.
        change_counts: [u16; 2],
        /// The ranking, evidence weight and challenge deadline.
        claim: Option<(&'a Ranking, u16, u64)>,
    },
    Payment {
        kind: PaymentKind,
        nullifier: &'a Nullifier,
        digest: &'a Digest,
        sender: &'a PublicKey,
        payouts: &'a [Payout],
    },
    /// Holds a [`Self::Trade`]. Its own tag keeps a booking from passing as a settled trade.
    Booking(Box<Self>),
}

#[derive(BorshSerialize)]
pub(crate) enum PrivateFields<'a> {
    None,
    Party(&'a PartyEffects),
    SpentNotes(&'a [Nullifier]),
}

impl PrivateFields<'_> {
    pub fn is_empty(&self) -> bool {
        match self {
            Self::None => true,
            Self::Party(effects) => effects.is_hidden(),
            Self::SpentNotes(notes) => notes.is_empty(),
        }
    }
}

impl TradeEffects {
    fn find_party(&self, stream: &Stream) -> Option<Party> {
        Party::ALL.into_iter().find(|party| *stream == Stream::Account(self.reference.get_account(*party)))
    }

    fn get_shared_fields<'a>(&'a self, claim: Option<(&'a Ranking, u16, u64)>) -> SharedFields<'a> {
        let Self { reference, attempt, lines, client, dealer } = self;
        let change_counts = [client.get_change_count(), dealer.hidden_change_count];
        SharedFields::Trade { reference, attempt: *attempt, lines, change_counts, claim }
    }
}

impl Event {
    pub(crate) fn get_shared_fields(&self) -> SharedFields<'_> {
        match self {
            Self::TradeSettled(effects) => effects.get_shared_fields(None),
            Self::ClaimAccepted { effects, ranking, evidence_weight, challenge_deadline_ms } => {
                effects.get_shared_fields(Some((ranking, *evidence_weight, *challenge_deadline_ms)))
            }
            Self::PaymentApplied(PaymentEffects {
                kind,
                nullifier,
                digest,
                sender,
                spent_notes: _,
                payouts,
            }) => SharedFields::Payment { kind: *kind, nullifier, digest, sender, payouts },
            Self::TradeBooked(effects) => SharedFields::Booking(effects.get_shared_fields(None).into()),
            _ => SharedFields::Whole(self),
        }
    }

    /// Returns the fields that only the readers of `stream` may see.
    pub(crate) fn get_private_fields(&self, stream: &Stream) -> PrivateFields<'_> {
        match self {
            Self::TradeSettled(effects)
            | Self::TradeBooked(effects)
            | Self::ClaimAccepted { effects, .. } => (effects.find_party(stream))
                .map_or(PrivateFields::None, |party| PrivateFields::Party(effects.get_party(party))),
            Self::PaymentApplied(effects) if *stream == Stream::Account(effects.sender) => {
                PrivateFields::SpentNotes(&effects.spent_notes)
            }
            _ => PrivateFields::None,
        }
    }

    pub(crate) fn clear_private_fields(&mut self, stream: &Stream) {
        match self {
            Self::TradeSettled(effects)
            | Self::TradeBooked(effects)
            | Self::ClaimAccepted { effects, .. } => {
                let effects = Arc::make_mut(effects);
                match effects.find_party(stream) {
                    Some(Party::Client) => {
                        effects.client = PartyEffects::new_hidden(effects.client.get_change_count())
                    }
                    Some(Party::Dealer) => effects.dealer = PartyEffects::new_hidden(0),
                    None => {}
                }
            }
            Self::PaymentApplied(effects) if *stream == Stream::Account(effects.sender) => {
                effects.spent_notes = Vec::new();
            }
            _ => {}
        }
    }
}
