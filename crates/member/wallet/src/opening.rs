//! Decrypts the memos of events, and checks them against their commitments in one batch.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, SeedableRng, rngs::ChaCha12Rng};
use rayon::prelude::*;
use vireo_crypto::{Blinding, Commitment, Opening, OpeningBatch, PublicKey, verify_each};
use vireo_protocol::{Event, NettingSet, Party, PaymentEffects, TradeReference};
use vireo_prover::{AccountKeys, LineAmounts, TradeMemo, ViewingKey, open_payout_memo};

/// More events are opened on the rayon pool, in at least [`MIN_BATCH_COUNT`] batches of at most this many.
const MAX_EVENTS_PER_BATCH: usize = 256;
const MIN_BATCH_COUNT: usize = 8;

/// The openings that one memo holds, each with the commitment that it must open.
type Claims = Vec<(Commitment, Opening)>;

/// An event with those openings of one account's memos that match their commitments.
pub struct OpenedEvent<'a> {
    pub(crate) event: &'a Event,
    /// For a trade, one entry with the quantity and the cash of each line. For a payment, an entry for each
    /// payout that creates notes of the account. An entry is `None` if its memo is invalid.
    pub(crate) memos: Vec<Option<Claims>>,
    lines: Vec<LineAmounts>,
    /// For each position of the account's own tendered set, or of its refused sets.
    pub(crate) escrow_blindings: Vec<Blinding>,
}

/// An [`OpenedEvent`] without its event.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EventOpenings {
    memos: Vec<Option<Claims>>,
    lines: Vec<LineAmounts>,
    escrow_blindings: Vec<Blinding>,
}

impl EventOpenings {
    /// `event` must be the one from which they were opened.
    pub fn attach_event(self, event: &Event) -> OpenedEvent<'_> {
        OpenedEvent { event, memos: self.memos, lines: self.lines, escrow_blindings: self.escrow_blindings }
    }
}

impl OpenedEvent<'_> {
    pub fn into_openings(self) -> EventOpenings {
        EventOpenings { memos: self.memos, lines: self.lines, escrow_blindings: self.escrow_blindings }
    }

    /// Returns the amounts of a trade's lines if its memo is valid. No commitment in the event covers the prices.
    pub fn get_trade_lines(&self) -> Option<&[LineAmounts]> {
        matches!(self.memos[..], [Some(_)]).then_some(&self.lines)
    }
}

/// Returns the side that `account` takes in a trade.
pub(crate) fn find_party(reference: &TradeReference, account: PublicKey) -> Option<Party> {
    Party::ALL.into_iter().find(|party| reference.get_account(*party) == account)
}

fn decrypt_trade(account: PublicKey, viewing_key: &ViewingKey, event: &Event) -> Option<TradeMemo> {
    let (Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. }) =
        event
    else {
        return None;
    };
    let party = find_party(&effects.reference, account)?;
    TradeMemo::open(&effects.get_party(party).memo, viewing_key)
        .filter(|memo| memo.lines.len() == effects.lines.len())
}

fn decrypt_payment(
    account: PublicKey,
    viewing_key: &ViewingKey,
    effects: &PaymentEffects,
) -> Vec<Option<Claims>> {
    let own_payouts = effects.list_payout_notes().filter(|(payout, _)| payout.owner == account);
    own_payouts
        .map(|(payout, _)| {
            let openings = open_payout_memo(&payout.memo, viewing_key)
                .filter(|openings| openings.len() == payout.outputs.len())?;
            Some(payout.outputs.iter().map(|output| output.commitment).zip(openings).collect())
        })
        .collect()
}

fn derive_escrow_blindings(account: PublicKey, viewing_key: &ViewingKey, event: &Event) -> Vec<Blinding> {
    let derive_blindings = |set: &NettingSet| -> Vec<_> {
        let assets = set.positions.iter().map(|position| position.asset);
        assets.map(|asset| viewing_key.derive_escrow_blinding(&set.obligation_root, asset)).collect()
    };
    match event {
        Event::SetTendered(tendered) if tendered.set.tenderer == account => derive_blindings(&tendered.set),
        Event::NettingApplied(effects) => {
            effects.refused_sets.iter().flat_map(|refused| derive_blindings(&refused.set)).collect()
        }
        _ => Vec::new(),
    }
}

fn discard_invalid_memos(events: &mut [OpenedEvent], rng: &mut impl CryptoRng) {
    let memos: Vec<_> = events.iter_mut().flat_map(|event| &mut event.memos).collect();
    let results = verify_each(&memos, |group| {
        let mut batch = OpeningBatch::new();
        for (commitment, opening) in group.iter().filter_map(|memo| memo.as_ref()).flatten() {
            batch.add(commitment, opening);
        }
        batch.verify(rng)
    });
    memos.into_iter().zip(results).filter(|(_, result)| result.is_err()).for_each(|(memo, _)| *memo = None);
}

/// Opens each event for the account and with the viewing key beside it.
fn open_keyed_events<'a>(
    events: Vec<(PublicKey, &ViewingKey, &'a Event)>,
    rng: &mut impl CryptoRng,
) -> Vec<OpenedEvent<'a>> {
    if events.len() <= MAX_EVENTS_PER_BATCH {
        return open_batch(&events, rng);
    }
    let batches = events.chunks(events.len().div_ceil(MIN_BATCH_COUNT).min(MAX_EVENTS_PER_BATCH));
    let batches = Vec::from_iter(batches.map(|batch| (batch, ChaCha12Rng::from_rng(rng))));
    batches.into_par_iter().flat_map_iter(|(batch, mut rng)| open_batch(batch, &mut rng)).collect()
}

fn open_batch<'a>(
    events: &[(PublicKey, &ViewingKey, &'a Event)],
    rng: &mut impl CryptoRng,
) -> Vec<OpenedEvent<'a>> {
    let trade_memos: Vec<_> =
        events.iter().map(|&(account, key, event)| decrypt_trade(account, key, event)).collect();
    let mut line_openings = TradeMemo::derive_openings(trade_memos.iter().flatten()).into_iter();
    let mut opened = Vec::with_capacity(events.len());
    for (&(account, viewing_key, event), trade_memo) in events.iter().zip(trade_memos) {
        let memos = match event {
            Event::TradeSettled(effects)
            | Event::TradeBooked(effects)
            | Event::ClaimAccepted { effects, .. } => {
                let claims = (effects.lines.iter().zip(&mut line_openings))
                    .flat_map(|(line, (quantity, cash))| [(line.quantity, quantity), (line.cash, cash)]);
                vec![trade_memo.is_some().then(|| claims.collect())]
            }
            Event::PaymentApplied(effects) => decrypt_payment(account, viewing_key, effects),
            _ => Vec::new(),
        };
        opened.push(OpenedEvent {
            event,
            memos,
            lines: trade_memo.map(|memo| memo.lines).unwrap_or_default(),
            escrow_blindings: derive_escrow_blindings(account, viewing_key, event),
        });
    }
    discard_invalid_memos(&mut opened, rng);
    opened
}

/// Opens each event with the keys beside it, which may belong to different accounts.
pub fn open_events<'a, 'k>(
    events: impl IntoIterator<Item = (&'k AccountKeys, &'a Event)>,
    rng: &mut impl CryptoRng,
) -> Vec<OpenedEvent<'a>> {
    let events = events.into_iter().map(|(keys, event)| (keys.get_account(), &keys.viewing_key, event));
    open_keyed_events(events.collect(), rng)
}

/// Opens the events of one account without its signing key.
pub fn open_account_events<'a>(
    account: PublicKey,
    viewing_key: &ViewingKey,
    events: impl IntoIterator<Item = &'a Event>,
    rng: &mut impl CryptoRng,
) -> Vec<OpenedEvent<'a>> {
    open_keyed_events(events.into_iter().map(|event| (account, viewing_key, event)).collect(), rng)
}
