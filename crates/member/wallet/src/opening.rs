//! Decrypts the memos of events, and checks them against their commitments in one batch.

use rand::CryptoRng;
use vireo_crypto::{Commitment, Opening, OpeningBatch, PublicKey};
use vireo_protocol::{Event, Party, PaymentEffects, TradeEffects, TradeReference};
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

fn decrypt_trade(
    account: PublicKey,
    viewing_key: &ViewingKey,
    effects: &TradeEffects,
) -> Option<(Claims, Vec<LineAmounts>)> {
    let party = find_party(&effects.reference, account)?;
    let memo = TradeMemo::open(&effects.get_party(party).memo, viewing_key)
        .filter(|memo| memo.lines.len() == effects.lines.len())?;
    let claims = (effects.lines.iter().zip(memo.list_openings()))
        .flat_map(|(line, (quantity, cash))| [(line.quantity, quantity), (line.cash, cash)])
        .collect();
    Some((claims, memo.lines))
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

fn decrypt_event<'a>(account: PublicKey, viewing_key: &ViewingKey, event: &'a Event) -> OpenedEvent<'a> {
    let (memos, lines) = match event {
        Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
            let (claims, lines) = decrypt_trade(account, viewing_key, effects).unzip();
            (vec![claims], lines.unwrap_or_default())
        }
        Event::PaymentApplied(effects) => (decrypt_payment(account, viewing_key, effects), Vec::new()),
        _ => (Vec::new(), Vec::new()),
    };
    OpenedEvent { event, memos, lines }
}

/// Discards each of `memos` that has a wrong opening. Bisection keeps the cost of a few bad memos logarithmic.
fn discard_invalid_memos(memos: &mut [&mut Option<Claims>], rng: &mut impl CryptoRng) {
    let mut batch = OpeningBatch::new();
    for (commitment, opening) in memos.iter().filter_map(|memo| memo.as_ref()).flatten() {
        batch.add(commitment, opening);
    }
    if memos.is_empty() || batch.verify(rng).is_ok() {
        return;
    }
    if let [memo] = memos {
        **memo = None;
    } else {
        let (left, right) = memos.split_at_mut(memos.len() / 2);
        discard_invalid_memos(left, rng);
        discard_invalid_memos(right, rng);
    }
}

/// Opens each event with the keys beside it, which may belong to different accounts.
pub fn open_events<'a, 'k>(
    events: impl IntoIterator<Item = (&'k AccountKeys, &'a Event)>,
    rng: &mut impl CryptoRng,
) -> Vec<OpenedEvent<'a>> {
    let events = events.into_iter();
    check_openings(
        events.map(|(keys, event)| decrypt_event(keys.get_account(), &keys.viewing_key, event)).collect(),
        rng,
    )
}

/// Opens the events of one account without its signing key.
pub fn open_account_events<'a>(
    account: PublicKey,
    viewing_key: &ViewingKey,
    events: impl IntoIterator<Item = &'a Event>,
    rng: &mut impl CryptoRng,
) -> Vec<OpenedEvent<'a>> {
    check_openings(events.into_iter().map(|event| decrypt_event(account, viewing_key, event)).collect(), rng)
}

fn check_openings<'a>(mut opened: Vec<OpenedEvent<'a>>, rng: &mut impl CryptoRng) -> Vec<OpenedEvent<'a>> {
    let mut memos: Vec<_> = opened.iter_mut().flat_map(|event| &mut event.memos).collect();
    discard_invalid_memos(&mut memos, rng);
    opened
}
