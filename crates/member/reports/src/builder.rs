//! Folds an account's receipts into a statement.
//!
//! Balances come from the [`Wallet`], which sums notes, and the movements of trades from their legs. The two are
//! computed separately, and a statement is returned only if they agree.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_market::{Asset, Market};
use vireo_protocol::{
    AssetId, Event, Mode, NettingSet, Nullifier, Party, PaymentEffects, PaymentKind, Receipt, Stream,
    TradeEffects,
};
use vireo_prover::{PaymentTerms, Remittance, TermsItem};
use vireo_wallet::{GroupId, NoteChange, OpenedEvent, Wallet, open_account_events};

use crate::{
    AssetFormat, BlockTime, Checkpoint, Holding, Movement, MovementKind, Obligation, ObligationState,
    PaymentLabels, Statement, Trade, TradeLine, TradeState, UnknownAsset, Viewer, list_line_assets,
};

/// One chunk is opened on all threads while the previous one is applied.
const EVENTS_PER_CHUNK: usize = 4_096;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("the viewing key does not belong to account {0}")]
    WrongViewingKey(PublicKey),
    #[error("the checkpoint is of account {actual}, expected {expected}")]
    WrongCheckpoint { expected: PublicKey, actual: PublicKey },
    #[error("opening height {opening_height} is above closing height {closing_height}")]
    InvalidPeriod { opening_height: u64, closing_height: u64 },
    #[error("the receipt at height {height} is not record {expected_sequence} of the account's stream")]
    MissingReceipt { height: u64, expected_sequence: u64 },
    #[error("the movements of asset {0} do not lead from its opening to its closing balance")]
    Unreconciled(AssetId),
    #[error(transparent)]
    UnknownAsset(#[from] UnknownAsset),
}

/// The net change of the account's notes in one event.
type NoteDeltas = BTreeMap<AssetId, i128>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingClaim {
    /// The position of its acceptance in the account's stream.
    sequence: u64,
    trade: Trade,
    /// What the acceptance did to the notes. Kept only if the trade's lines are unknown.
    funding_deltas: NoteDeltas,
}

pub struct StatementBuilder<'a> {
    viewer: &'a Viewer,
    market: &'a Market,
    opening: BlockTime,
    closing: BlockTime,
    next_sequence: u64,
    /// It is ahead of `next_sequence` while the claims that are pending in a snapshot are read.
    wallet: Wallet,
    group_amounts: HashMap<GroupId, u64>,
    /// `None` until an event after the opening height is applied.
    opening_balances: Option<BTreeMap<AssetId, u128>>,
    pending_claims: BTreeMap<Nullifier, PendingClaim>,
    /// Each with the position of its acceptance in the account's stream.
    final_trades: Vec<(u64, Trade)>,
    /// The netted trades of the period, by the position of their bookings in the account's stream.
    booked_trades: BTreeMap<u64, Trade>,
    final_obligations: Vec<Obligation>,
    movements: Vec<Movement>,
    payment_labels: BTreeMap<(Nullifier, Option<u16>), PaymentLabels>,
}

fn open_receipts<'a>(
    viewer: &Viewer,
    receipts: &'a [Arc<Receipt>],
) -> Vec<(&'a Arc<Receipt>, OpenedEvent<'a>)> {
    let events = receipts.iter().map(|receipt| receipt.get_event());
    receipts
        .iter()
        .zip(open_account_events(viewer.account, &viewer.viewing_key, events, &mut rand::rng()))
        .collect()
}

impl<'a> StatementBuilder<'a> {
    pub fn new(
        viewer: &'a Viewer,
        market: &'a Market,
        opening: BlockTime,
        closing: BlockTime,
    ) -> Result<Self, StatementError> {
        let member = market.get_member_by_account(&viewer.account);
        if member
            .is_some_and(|member| member.address.encryption_key != viewer.viewing_key.derive_encryption_key())
        {
            return Err(StatementError::WrongViewingKey(viewer.account));
        }
        if opening.height > closing.height {
            return Err(StatementError::InvalidPeriod {
                opening_height: opening.height,
                closing_height: closing.height,
            });
        }
        Ok(Self {
            viewer,
            market,
            opening,
            closing,
            next_sequence: 0,
            wallet: Wallet::new(viewer.account),
            group_amounts: HashMap::new(),
            opening_balances: None,
            pending_claims: BTreeMap::new(),
            final_trades: Vec::new(),
            booked_trades: BTreeMap::new(),
            final_obligations: Vec::new(),
            movements: Vec::new(),
            payment_labels: BTreeMap::new(),
        })
    }

    /// Starts a new builder from `checkpoint`, whose block must not be above the opening height.
    pub fn with_checkpoint(self, checkpoint: Checkpoint) -> Result<Self, StatementError> {
        let Checkpoint { account, block, wallet, pending_claims, .. } = checkpoint;
        if account != self.viewer.account {
            return Err(StatementError::WrongCheckpoint { expected: self.viewer.account, actual: account });
        }
        assert!(block.height <= self.opening.height, "the checkpoint is above the opening height");
        let next_sequence = wallet.get_event_count();
        Ok(Self { pending_claims, ..self.with_wallet(wallet, next_sequence) })
    }

    /// Starts a new builder from the account's `wallet` at any point up to the opening height. The receipts from
    /// `first_sequence` on must include the acceptance of each claim that is pending in it, with a readable memo.
    ///
    /// Everything else that a statement needs of earlier events must therefore be in the wallet.
    pub fn with_wallet(self, wallet: impl Into<Arc<Wallet>>, first_sequence: u64) -> Self {
        let get_amount = |change| match change {
            NoteChange::Added { group, amount, .. } => Some((group, amount)),
            NoteChange::Removed { .. } => None,
        };
        let wallet = Arc::unwrap_or_clone(wallet.into());
        let group_amounts = wallet.list_notes().filter_map(get_amount).collect();
        Self { next_sequence: first_sequence, wallet, group_amounts, ..self }
    }

    /// Returns about how much memory the builder and its statement take.
    pub fn estimate_bytes(&self) -> usize {
        const NOTE_BYTES: usize = 512;
        const TRADE_BYTES: usize = 512;
        self.group_amounts.len() * NOTE_BYTES
            + self.pending_claims.len() * (TRADE_BYTES + 2 * NOTE_BYTES)
            + (self.final_trades.len() + self.booked_trades.len() + self.final_obligations.len())
                * TRADE_BYTES
            + self.wallet.get_book().list_obligations().len() * 2 * TRADE_BYTES
            + self.movements.len() * size_of::<Movement>()
    }

    /// Returns the position of the next receipt to apply in the account's stream.
    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Passes over a record that the settlement nodes withhold, which moves no note of the account.
    pub fn skip_record(&mut self) {
        if self.next_sequence == self.wallet.get_event_count() {
            self.wallet.skip_event();
        }
        self.next_sequence += 1;
    }

    /// Every receipt up to the closing height must have been applied.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let (wallet, pending_claims) = (self.wallet.clone(), self.pending_claims.clone());
        Checkpoint {
            account: self.viewer.account,
            block: self.closing,
            wallet,
            pending_claims,
            header_digest: None,
        }
    }

    /// Applies the next verified receipts of the account's stream, from [`Self::get_next_sequence`] on.
    /// Those above the closing height are ignored. Long slices are opened in parallel.
    pub fn apply_receipts(&mut self, receipts: &[Arc<Receipt>]) -> Result<(), StatementError> {
        let receipts = &receipts
            [..receipts.partition_point(|receipt| receipt.get_header().height <= self.closing.height)];
        let (viewer, mut chunks) = (self.viewer, receipts.chunks(EVENTS_PER_CHUNK));
        let mut opened_chunk = chunks.next().map(|chunk| open_receipts(viewer, chunk));
        while let Some(events) = opened_chunk {
            let (result, next_chunk) = rayon::join(
                || events.iter().try_for_each(|(receipt, opened)| self.apply_event(receipt, opened)),
                || chunks.next().map(|chunk| open_receipts(viewer, chunk)),
            );
            result?;
            opened_chunk = next_chunk;
        }
        Ok(())
    }

    /// The caller must know from a certified record count, or from a later receipt, that none is missing at the end.
    pub fn finish(mut self) -> Result<Statement, StatementError> {
        let mut holdings = BTreeMap::<_, Holding>::new();
        for (asset, balance) in self.opening_balances.take().unwrap_or_else(|| self.sum_balances()) {
            holdings.entry(asset).or_default().opening = balance;
        }
        for (asset, balance) in self.sum_balances() {
            holdings.entry(asset).or_default().closing = balance;
        }
        for (asset, escrow) in self.wallet.sum_escrows() {
            let holding = holdings.entry(asset).or_default();
            (holding.outgoing, holding.incoming) = (escrow.outgoing, escrow.incoming);
        }
        for movement in &self.movements {
            let holding = holdings.entry(movement.asset).or_default();
            *if movement.amount > 0 { &mut holding.credits } else { &mut holding.debits } +=
                movement.amount.unsigned_abs();
        }
        holdings.retain(|_, holding| *holding != Holding::default());
        for (asset, holding) in &holdings {
            if holding.opening + holding.credits != holding.closing + holding.debits {
                return Err(StatementError::Unreconciled(*asset));
            }
        }
        let mut trades = self.final_trades;
        trades.extend(self.pending_claims.into_values().map(|claim| (claim.sequence, claim.trade)));
        trades.extend(self.booked_trades);
        trades.sort_unstable_by_key(|(sequence, _)| *sequence);
        let (mut obligations, book) = (self.final_obligations, self.wallet.get_book());
        obligations
            .extend((book.list_obligations()).map(|booked| {
                Obligation::new(self.market, booked, ObligationState::from_book(book, booked))
            }));
        obligations.sort_unstable_by_key(|obligation| obligation.booking_sequence);
        let lines = (trades.iter().map(|(_, trade)| &trade.lines[..]))
            .chain(obligations.iter().map(|obligation| &obligation.lines[..]));
        let traded_assets = lines.flat_map(list_line_assets);
        AssetFormat::index_assets(self.market, holdings.keys().copied().chain(traded_assets))?;
        Ok(Statement {
            account: self.viewer.account,
            opening: self.opening,
            closing: self.closing,
            holdings,
            trades: trades.into_iter().map(|(_, trade)| trade).collect(),
            obligations,
            movements: self.movements,
            payment_labels: self.payment_labels,
            unreadable_note_count: self.wallet.get_unreadable_note_count(),
        })
    }

    /// Returns the account's notes plus its legs in escrow.
    fn sum_balances(&self) -> BTreeMap<AssetId, u128> {
        let mut balances = self.wallet.sum_notes();
        for (asset, escrow) in self.wallet.sum_escrows() {
            *balances.entry(asset).or_default() += escrow.outgoing;
        }
        balances
    }

    fn apply_event(&mut self, receipt: &Receipt, opened: &OpenedEvent) -> Result<(), StatementError> {
        let (block, sequence) = (BlockTime::from(receipt.get_header()), self.next_sequence);
        let expected_position = (Stream::Account(self.viewer.account), sequence);
        if !receipt.proved.record.list_positions().any(|position| position == expected_position) {
            return Err(StatementError::MissingReceipt { height: block.height, expected_sequence: sequence });
        }
        if block.height > self.opening.height && self.opening_balances.is_none() {
            self.opening_balances = Some(self.sum_balances());
        }
        self.next_sequence += 1;
        if block.height > self.opening.height {
            self.record_netting(receipt.get_event(), opened, sequence, block);
        }
        let deltas = if sequence < self.wallet.get_event_count() {
            NoteDeltas::new()
        } else {
            self.update_wallet(opened)
        };
        match receipt.get_event() {
            Event::TradeSettled(effects) => {
                self.accept_trade(effects, opened, Mode::Proven, sequence, block, deltas);
                self.update_claim(&effects.reference.nullifier, TradeState::Settled(block));
            }
            Event::ClaimAccepted { effects, .. } => {
                self.accept_trade(effects, opened, Mode::Optimistic, sequence, block, deltas);
            }
            Event::ClaimChallenged { reference, .. } => {
                self.update_claim(&reference.nullifier, TradeState::Challenged)
            }
            Event::ClaimDefended { reference, .. } => {
                self.update_claim(&reference.nullifier, TradeState::Defended)
            }
            Event::ClaimSettled { reference, .. } => {
                self.update_claim(&reference.nullifier, TradeState::Settled(block))
            }
            Event::ClaimRejected { reference, .. } => {
                self.update_claim(&reference.nullifier, TradeState::Rejected(block))
            }
            Event::PaymentApplied(effects) if block.height > self.opening.height => {
                self.record_payment(effects, block, deltas);
            }
            _ => {}
        }
        Ok(())
    }

    fn update_wallet(&mut self, opened: &OpenedEvent) -> NoteDeltas {
        let mut deltas = NoteDeltas::new();
        for change in self.wallet.apply_event(opened) {
            let (asset, delta) = match change {
                NoteChange::Added { asset, group, amount } => {
                    self.group_amounts.insert(group, amount);
                    (asset, i128::from(amount))
                }
                NoteChange::Removed { asset, group } => {
                    (asset, -i128::from(self.group_amounts.remove(&group).unwrap_or(0)))
                }
            };
            *deltas.entry(asset).or_default() += delta;
        }
        deltas.retain(|_, delta| *delta != 0);
        deltas
    }

    /// Must precede the wallet's update, which removes the obligations of a settled or cancelled set.
    fn record_netting(&mut self, event: &Event, opened: &OpenedEvent, sequence: u64, block: BlockTime) {
        match event {
            Event::TradeBooked(effects) => {
                let trade = self.create_trade(effects, opened, Mode::Proven, TradeState::Booked, block);
                self.booked_trades.insert(sequence, trade);
            }
            Event::SetSettled(set) => {
                self.finish_set(set, ObligationState::Settled(block), TradeState::Settled(block))
            }
            Event::SetCancelled(set) => {
                self.finish_set(set, ObligationState::Cancelled(block), TradeState::Cancelled(block))
            }
            _ => {}
        }
    }

    fn finish_set(&mut self, set: &NettingSet, state: ObligationState, trade_state: TradeState) {
        let book = self.wallet.get_book();
        let booked =
            book.get_set(&set.compute_id()).into_iter().flat_map(|set| book.list_set_obligations(set));
        let mut obligations =
            Vec::from_iter(booked.map(|booked| Obligation::new(self.market, booked, state)));
        obligations.sort_unstable_by_key(|obligation| obligation.booking_sequence);
        for obligation in obligations {
            self.booked_trades
                .entry(obligation.booking_sequence)
                .and_modify(|trade| trade.state = trade_state);
            if let ObligationState::Settled(block) = state {
                let Obligation { nullifier, party, counterparty, ref lines, .. } = obligation;
                self.record_settlement((nullifier, party, counterparty), lines, &NoteDeltas::new(), block);
            }
            self.final_obligations.push(obligation);
        }
    }

    fn create_trade(
        &self,
        effects: &TradeEffects,
        opened: &OpenedEvent,
        mode: Mode,
        state: TradeState,
        accepted: BlockTime,
    ) -> Trade {
        let is_netted = state == TradeState::Booked;
        let reference = &effects.reference;
        let party = if reference.client == self.viewer.account { Party::Client } else { Party::Dealer };
        let lines: Vec<_> = (effects.lines.iter().zip(opened.get_trade_lines().unwrap_or_default()))
            .map(|(legs, amounts)| TradeLine::from_amounts(self.market, legs.assets, amounts, is_netted))
            .collect();
        Trade {
            nullifier: reference.nullifier,
            party,
            counterparty: reference.get_account(party.get_counterparty()),
            venue: reference.venue,
            mode,
            is_netted,
            accepted,
            state,
            lines,
        }
    }

    fn accept_trade(
        &mut self,
        effects: &TradeEffects,
        opened: &OpenedEvent,
        mode: Mode,
        sequence: u64,
        accepted: BlockTime,
        deltas: NoteDeltas,
    ) {
        let trade = self.create_trade(effects, opened, mode, TradeState::Pending, accepted);
        let funding_deltas = if trade.lines.is_empty() { deltas } else { NoteDeltas::new() };
        self.pending_claims.insert(trade.nullifier, PendingClaim { sequence, trade, funding_deltas });
    }

    /// Ignores a claim that the account has challenged without being a party to it.
    fn update_claim(&mut self, nullifier: &Nullifier, state: TradeState) {
        let Some(claim) = self.pending_claims.get_mut(nullifier) else { return };
        claim.trade.state = state;
        let Some(block) = state.get_final_block() else { return };
        let Some(claim) =
            self.pending_claims.remove(nullifier).filter(|_| block.height > self.opening.height)
        else {
            return;
        };
        if matches!(state, TradeState::Settled(_)) {
            let Trade { nullifier, party, counterparty, ref lines, .. } = claim.trade;
            self.record_settlement((nullifier, party, counterparty), lines, &claim.funding_deltas, block);
        }
        self.final_trades.push((claim.sequence, claim.trade));
    }

    fn record_settlement(
        &mut self,
        (nullifier, party, counterparty): (Nullifier, Party, PublicKey),
        lines: &[TradeLine],
        funding_deltas: &NoteDeltas,
        block: BlockTime,
    ) {
        let mut add_movement = |kind, (line_number, entry_number), settlement_date, asset, amount| {
            if amount != 0 {
                self.movements.push(Movement {
                    kind,
                    block,
                    nullifier,
                    line_number,
                    entry_number,
                    settlement_date,
                    counterparty,
                    asset,
                    amount,
                });
            }
        };
        for (line, line_number) in lines.iter().zip(1..) {
            let kind = match self.market.get_asset(&line.assets.traded_asset) {
                Some(Asset::Currency(_)) => MovementKind::FxTrade,
                Some(Asset::Bond(_)) | None => MovementKind::BondTrade,
            };
            for (payer, sign) in [(party, -1), (party.get_counterparty(), 1)] {
                let (asset, amount) = line.assets.select_leg(payer, line.quantity, line.cash);
                add_movement(
                    kind,
                    (Some(line_number), None),
                    Some(line.settlement_date),
                    asset,
                    sign * i128::from(amount),
                );
            }
        }
        for ((&asset, &amount), number) in funding_deltas.iter().zip(1..) {
            let entry_number = (funding_deltas.len() > 1).then_some(number);
            add_movement(MovementKind::Unreadable, (None, entry_number), None, asset, amount);
        }
    }

    /// Divides each of `deltas` among the deposits of a batch, and adds the sender's labels.
    fn list_entries(terms: &PaymentTerms, deltas: NoteDeltas) -> Vec<(AssetId, i128, PaymentLabels)> {
        let mut items = BTreeMap::<_, Vec<_>>::new();
        for TermsItem { id, asset, amount } in terms.items.iter().filter(|item| item.amount != Some(0)) {
            items.entry(*asset).or_default().push((id.clone(), amount.map_or(0, i128::from)));
        }
        let mut entries = Vec::new();
        for (asset, delta) in deltas {
            let mut parts = items.remove(&asset).unwrap_or_default();
            if parts.iter().map(|(_, amount)| amount).sum::<i128>() != delta {
                parts = vec![(terms.items.first().and_then(|item| item.id.clone()), delta)];
            }
            entries.extend(parts.into_iter().map(|(payment_id, amount)| {
                (asset, amount, PaymentLabels { payment_id, reference: terms.get_reference().to_owned() })
            }));
        }
        entries
    }

    /// A split has no delta, and so no movement.
    fn record_payment(&mut self, effects: &PaymentEffects, block: BlockTime, deltas: NoteDeltas) {
        if deltas.is_empty() {
            return;
        }
        let Viewer { account, ref viewing_key, .. } = *self.viewer;
        let terms =
            PaymentTerms::open_with_viewing_key(effects, account, viewing_key, self.market, &mut rand::rng());
        let mut others =
            [effects.sender].into_iter().chain(effects.payouts.iter().map(|payout| payout.owner));
        let counterparty = others.find(|other| *other != account).unwrap_or(account);
        let is_coupon =
            matches!(terms.remittance, Some(Remittance::Coupon { .. } | Remittance::RefundCoupon { .. }));
        let get_kind = |is_cash: bool| match effects.kind {
            PaymentKind::Deposit if is_coupon => MovementKind::Coupon,
            PaymentKind::Deposit => MovementKind::Deposit,
            PaymentKind::Redemption if is_cash => MovementKind::Principal,
            PaymentKind::Redemption => MovementKind::Redemption,
            PaymentKind::Withdrawal if effects.sender == account => MovementKind::Withdrawal,
            PaymentKind::Withdrawal | PaymentKind::Transfer => MovementKind::Transfer,
        };
        let (nullifier, entries) = (effects.nullifier, Self::list_entries(&terms, deltas));
        let is_cash = |asset: &AssetId| matches!(self.market.get_asset(asset), Some(Asset::Currency(_)));
        let (cash_count, mut entry_numbers) =
            (entries.iter().filter(|(asset, ..)| is_cash(asset)).count(), 1..);
        for (asset, amount, labels) in entries {
            let mut entry_number = None;
            if is_cash(&asset) {
                entry_number = entry_numbers.next().filter(|_| cash_count > 1);
                self.payment_labels.insert((nullifier, entry_number), labels);
            }
            self.movements.push(Movement {
                kind: get_kind(is_cash(&asset)),
                block,
                nullifier,
                line_number: None,
                entry_number,
                settlement_date: None,
                counterparty,
                asset,
                amount,
            });
        }
    }
}
