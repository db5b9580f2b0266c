//! Follows the trades of hosted accounts from their first ledger event to their final one.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_market::{Market, compute_principal};
use vireo_protocol::{Event, Header, LineLegs, Mode, Nullifier, Party, Receipt};
use vireo_prover::LineAmounts;
use vireo_wallet::{OpenedEvent, open_events};

use crate::{
    accounts::AccountIndex,
    api::{
        EventKind, LedgerPosition, OrderState, OrderStatus, TradeChange, TradeLine, TradeStage, TradeStatus,
        TradeUpdate, TradeUpdates, find_order_alias,
    },
    context::Context,
    finished::{Fingerprint, Finished, Outcome},
    payments::create_payment_update,
};

/// What remains of an order once the ledger has its trade.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OrderIdentity {
    pub order_id: String,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingTrade {
    pub status: TradeStatus,
    /// `None` for a dealer, and for a client whose order the gateway has lost with its disk.
    pub order: Option<OrderIdentity>,
    /// The sequence of the trade's first event in the account's stream.
    pub first_sequence: u64,
}

/// The values are boxed, since an insertion or a removal moves those of a whole node.
pub(crate) type PendingTrades = BTreeMap<Nullifier, Box<PendingTrade>>;

impl PendingTrade {
    pub fn create_event(&self) -> EventKind {
        let status = self.status.clone();
        match &self.order {
            Some(OrderIdentity { order_id, .. }) => EventKind::Order(OrderStatus::new(
                order_id.clone(),
                status.nullifier,
                OrderState::Traded(status),
            )),
            None => EventKind::Trade(status),
        }
    }
}

/// Returns `None` unless the memo's price explains its cash, since no commitment in the event covers the price.
fn create_trade_line(
    market: &Market,
    legs: &LineLegs,
    amounts: &LineAmounts,
    stage: TradeStage,
) -> Option<TradeLine> {
    let instrument = market.get_instrument_by_assets(&legs.assets)?;
    let LineAmounts { quantity, price, cash, settlement_date } = *amounts;
    let principal = compute_principal(quantity, price).ok()?;
    let accrued = match stage {
        TradeStage::Booked(_) => {
            market.find_booked_accrued(instrument, quantity, settlement_date, principal, cash)?
        }
        _ => market.find_traded_accrued(instrument, quantity, settlement_date, principal, cash)?,
    };
    let (instrument, side) = (instrument.id.clone(), legs.assets.side);
    Some(TradeLine { instrument, side, quantity, price, principal, accrued, cash, settlement_date })
}

/// Returns the status that `account` sees after `receipt`, if that is the first event of a trade.
pub(crate) fn create_trade_status(
    market: &Market,
    account: PublicKey,
    receipt: &Receipt,
    opened: &OpenedEvent,
) -> Option<TradeStatus> {
    let accepted = LedgerPosition::from(receipt.get_header());
    let (effects, mode, challenge_deadline_ledger_ms, stage) = match receipt.get_event() {
        Event::TradeSettled(effects) => (effects, Mode::Proven, None, TradeStage::Settled(accepted)),
        Event::TradeBooked(effects) => (effects, Mode::Proven, None, TradeStage::Booked(accepted)),
        Event::ClaimAccepted { effects, challenge_deadline_ms, .. } => {
            (effects, Mode::Optimistic, Some(*challenge_deadline_ms), TradeStage::Pending)
        }
        _ => return None,
    };
    let reference = &effects.reference;
    let party = if reference.client == account { Party::Client } else { Party::Dealer };
    let counterparty = market.get_member_by_account(&reference.get_account(party.get_counterparty()));
    let lines: Option<_> = (effects.lines.iter().zip(opened.get_trade_lines().unwrap_or_default()))
        .map(|(legs, amounts)| create_trade_line(market, legs, amounts, stage))
        .collect();
    Some(TradeStatus {
        nullifier: reference.nullifier,
        party,
        counterparty: counterparty.map(|member| member.id.clone()),
        venue: reference.venue,
        mode,
        lines: lines.unwrap_or_default(),
        accepted,
        challenge_deadline_ledger_ms,
        was_challenged: false,
        stage,
    })
}

/// Returns the claim that `receipt` advances, its new stage, and whether it has been challenged.
fn find_claim_stage(receipt: &Receipt) -> Option<(Nullifier, TradeStage, bool)> {
    let position = LedgerPosition::from(receipt.get_header());
    let (reference, stage, was_challenged) = match *receipt.get_event() {
        Event::ClaimChallenged { reference, response_deadline_ms, .. } => {
            (reference, TradeStage::Challenged { response_deadline_ledger_ms: response_deadline_ms }, true)
        }
        Event::ClaimDefended { reference, .. } => (reference, TradeStage::Defended, true),
        Event::ClaimSettled { reference, was_challenged, .. } => {
            (reference, TradeStage::Settled(position), was_challenged)
        }
        Event::ClaimRejected { reference, .. } => (reference, TradeStage::Rejected(position), true),
        _ => return None,
    };
    Some((reference.nullifier, stage, was_challenged))
}

/// Applies a later event of the trade's claim to `status`.
pub(crate) fn update_trade_status(status: &mut TradeStatus, receipt: &Receipt) {
    if let Some((_, stage, was_challenged)) = find_claim_stage(receipt) {
        (status.stage, status.was_challenged) = (stage, was_challenged);
    }
}

/// Opens the trade events among `receipts`, which are consecutive in the account's stream from `first_sequence` on.
pub(crate) fn create_trade_updates(
    context: &mut Context,
    account: AccountIndex,
    first_sequence: u64,
    receipts: &[Arc<Receipt>],
) -> TradeUpdates {
    let payments = receipts
        .iter()
        .filter_map(|receipt| create_payment_update(context, account, receipt, None))
        .collect();
    let account = &context.accounts[account];
    let events = receipts.iter().map(|receipt| (&*account.keys, receipt.get_event()));
    let opened_events = open_events(events, &mut context.rng);
    let updates = receipts.iter().zip(opened_events).enumerate().filter_map(|(index, (receipt, opened))| {
        let change = match find_claim_stage(receipt) {
            Some((nullifier, stage, _)) => TradeChange::Advanced { nullifier, stage },
            None => TradeChange::Started(create_trade_status(
                &context.market,
                account.keys.get_account(),
                receipt,
                &opened,
            )?),
        };
        let (TradeChange::Started(TradeStatus { nullifier, .. }) | TradeChange::Advanced { nullifier, .. }) =
            &change;
        // The index serves all hosted members, and a dealer must not learn its client's order id.
        let is_client =
            receipt.get_event().find_trade().is_some_and(|trade| trade.client == account.keys.get_account());
        let order_id = match account.pending_trades.get(nullifier) {
            Some(trade) => trade.order.as_ref().map(|order| order.order_id.clone()),
            None if is_client => context.history.find_order_id(nullifier),
            None => None,
        };
        let Header { height, wall_time_ms, .. } = *receipt.get_header();
        let sequence = first_sequence + index as u64;
        let order_alias = find_order_alias(account.keys.get_account(), receipt);
        Some(TradeUpdate { sequence, height, wall_time_ms, order_id, order_alias, change })
    });
    // The range comes second, since `first_sequence` can be `u64::MAX` if there is no receipt.
    let set_sequences =
        receipts.iter().zip(first_sequence..).filter(|(receipt, _)| receipt.get_event().find_set().is_some());
    let obligations = set_sequences.filter_map(|(_, sequence)| {
        context.history.get_obligation_update(&account.keys.get_account(), sequence)
    });
    TradeUpdates {
        obligations: obligations.collect(),
        updates: updates.collect(),
        payments,
        next_sequence: first_sequence + receipts.len() as u64,
        event_count: account.get_wallet().get_event_count(),
    }
}

/// Reports the status that `trade` has after `receipt`, and files the trade as pending or finished.
pub(crate) fn record_trade(
    context: &mut Context,
    account: AccountIndex,
    trade: Box<PendingTrade>,
    sequence: u64,
    receipt: &Arc<Receipt>,
) {
    // While the gateway catches up, a status that is not final may be older than one that the member has seen.
    if trade.status.is_final() || context.complete.is_some() {
        context.emit_event(account, trade.create_event(), Some(receipt.clone()));
    }
    if !trade.status.is_final() {
        context.accounts[account].update_pending_trades().insert(trade.status.nullifier, trade);
    } else if trade.status.party == Party::Client {
        let outcome = Outcome::Recorded { first_sequence: trade.first_sequence, final_sequence: sequence };
        let (fingerprint, order_id) =
            trade.order.map(|order| (order.fingerprint, order.order_id.into())).unzip();
        context.history.insert_finished(&trade.status.nullifier, Finished { fingerprint, outcome }, order_id);
    }
}

/// Reports every pending trade, once the gateway has caught up.
pub(crate) fn report_pending_trades(context: &mut Context) {
    let events: Vec<_> = (context.accounts.iter().enumerate())
        .flat_map(|(index, account)| {
            account.pending_trades.values().map(move |trade| (index, trade.create_event()))
        })
        .collect();
    events.into_iter().for_each(|(account, kind)| context.emit_event(account, kind, None));
}
