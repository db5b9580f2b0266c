//! Decrypts the memos of events, and checks them against their commitments in one batch.

use rand::CryptoRng;
use vireo_crypto::{Commitment, Opening, OpeningBatch, PublicKey, verify_each};
use vireo_protocol::{Event, Party, PaymentEffects, TradeReference};
use vireo_prover::{AccountKeys, LineAmounts, TradeMemo, ViewingKey, open_payout_memo};

/// The openings that one memo holds, each with the commitment that it must open.
type Claims = Vec<(Commitment, Opening)>;

/// An event with those openings of one account's memos that match their commitments.
pub struct OpenedEvent<'a> {
    pub(crate) event: &'a Event,
    /// For a trade, one entry with the quantity and the cash of each line. For a payment, an entry for each
    /// payout that creates notes of the account. An entry is `None` if its memo is invalid.
    pub(crate) memos: Vec<Option<Claims>>,
    lines: Vec<LineAmounts>,
}

impl OpenedEvent<'_> {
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
    let (Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. }) = event else { return None };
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
    let trade_memos: Vec<_> =
        events.iter().map(|&(account, key, event)| decrypt_trade(account, key, event)).collect();
    let mut line_openings = TradeMemo::derive_openings(trade_memos.iter().flatten()).into_iter();
    let mut opened = Vec::with_capacity(events.len());
    for ((account, viewing_key, event), trade_memo) in events.into_iter().zip(trade_memos) {
        let memos = match event {
            Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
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
