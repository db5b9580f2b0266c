//! Applies verified ledger events to the wallets, and tells the components what they mean.
//!
//! A busy gateway's share of one block takes tens of milliseconds to apply, so it is applied in slices, between
//! which the core serves its other inputs. See `journal/member-interfaces.md`.

mod read_ahead;

use std::sync::Arc;

use vireo_ledger_client::LedgerUpdate;
use vireo_protocol::{BondChange, Event, Header, Party, Receipt, Stream, TradeReference};
use vireo_wallet::{OpenedEvent, open_events};

use super::GatewayCore;
use crate::{
    accounts::AccountIndex,
    api::EventKind,
    payments::create_payment_update,
    trades::{PendingTrade, create_trade_status, record_trade, report_pending_trades, update_trade_status},
    wallet_snapshots::save_due_snapshot,
    watcher::NoticeLookup,
};

impl GatewayCore {
    pub(super) fn queue_ledger_updates(&mut self, updates: Vec<LedgerUpdate>) {
        for update in updates {
            match update {
                LedgerUpdate::Configuration(_) => self.apply_configuration(),
                LedgerUpdate::Receipt { stream: Stream::Changes, .. }
                | LedgerUpdate::Withheld { stream: Stream::Changes, .. } => {}
                update => self.ledger_updates.push_update(self.context.now_ms, update),
            }
        }
    }

    pub(super) fn can_read_ledger(&self) -> bool {
        if self.is_waiting_for_roll() {
            self.ledger_updates.is_empty()
        } else {
            !self.ledger_updates.is_full()
        }
    }

    pub(super) fn can_apply_ledger_updates(&self) -> bool {
        !self.ledger_updates.is_empty()
            && !self.is_waiting_for_roll()
            && (self.context.copies.is_restored()
                || (self.context.is_takeover && self.ledger_updates.has_cached_updates()))
            && !self.context.log.is_encoding_checkpoint()
    }

    /// Applies one slice of the queued updates.
    pub(super) fn apply_ledger_updates(&mut self) {
        self.advance_read_ahead();
        if !self.can_apply_ledger_updates() {
            return;
        }
        if self.ledger_updates.has_cached_updates() {
            return self.apply_cached_slice();
        }
        let (updates, now_ms) =
            (self.ledger_updates.take_slice(self.context.complete.is_none()), self.context.now_ms);
        let receipts: Vec<_> = (updates.iter())
            .filter_map(|update| match update {
                LedgerUpdate::Receipt { stream, receipt, .. } => {
                    Some((self.find_account(stream), receipt.clone()))
                }
                _ => None,
            })
            .collect();
        let accounts = &self.context.accounts;
        let events =
            receipts.iter().map(|(account, receipt)| (&*accounts[*account].keys, receipt.get_event()));
        let mut opened_events = receipts.iter().zip(open_events(events, &mut self.context.rng));
        for update in updates {
            match update {
                LedgerUpdate::Receipt { sequence, .. } => {
                    let ((account, receipt), opened) = opened_events.next().expect("each receipt was opened");
                    self.apply_receipt(*account, sequence, receipt, &opened);
                    let key = self.context.accounts[*account].keys.get_account();
                    self.event_cache.add_event(
                        now_ms,
                        key,
                        sequence,
                        Some((receipt, &opened.into_openings())),
                    );
                }
                LedgerUpdate::Withheld { stream, sequence } => {
                    let account = self.find_account(&stream);
                    self.context.accounts.update_funds(account).skip_event();
                    let key = self.context.accounts[account].keys.get_account();
                    self.event_cache.add_event(now_ms, key, sequence, None);
                }
                LedgerUpdate::Configuration(_) => {}
                LedgerUpdate::Complete(header) => self.handle_complete(&header),
                LedgerUpdate::Submission { digest, outcome } => {
                    self.orders.handle_submission(&mut self.context, &digest, &outcome);
                    self.watcher.handle_submission(&mut self.context, &digest, outcome);
                }
                LedgerUpdate::Read { request_id, result } => {
                    self.reads.handle_result(&mut self.context, request_id, result)
                }
            }
        }
    }

    fn apply_cached_slice(&mut self) {
        for cached_update in self.ledger_updates.take_cached_slice() {
            match cached_update {
                (LedgerUpdate::Receipt { stream, sequence, receipt }, Some(openings)) => {
                    let opened = openings.attach_event(receipt.get_event());
                    self.apply_receipt(self.find_account(&stream), sequence, &receipt, &opened);
                }
                (LedgerUpdate::Withheld { stream, .. }, _) => {
                    let account = self.find_account(&stream);
                    self.context.accounts.update_funds(account).skip_event();
                }
                _ => unreachable!("the cache holds only opened receipts and withheld events"),
            }
        }
    }

    fn find_account(&self, stream: &Stream) -> AccountIndex {
        let Stream::Account(key) = stream else { unreachable!("only the events of accounts are queued") };
        self.context.accounts.find_account(key).expect("only hosted accounts are subscribed")
    }

    fn apply_receipt(
        &mut self,
        account: AccountIndex,
        sequence: u64,
        receipt: &Arc<Receipt>,
        opened: &OpenedEvent,
    ) {
        self.distributions.observe_receipt(&mut self.context, account, receipt);
        self.netting.observe_receipt(&mut self.context, account, sequence, receipt);
        self.apply_event(account, sequence, receipt, opened);
        save_due_snapshot(&mut self.context, account, receipt.get_header().height);
    }

    fn apply_event(
        &mut self,
        account: AccountIndex,
        sequence: u64,
        receipt: &Arc<Receipt>,
        opened: &OpenedEvent,
    ) {
        let Self { context, orders, dealers, payments, watcher, .. } = self;
        let own_key = context.accounts[account].keys.get_account();
        context.log.count_event(receipt.get_header().height, receipt.proved.path.leaf_count);
        let debit = context.accounts[account].get_wallet().compute_debit(opened);
        context.accounts.update_funds(account).apply_event(opened);
        context.observe_credit_event(account, receipt.get_event(), opened);
        if let Event::TradeSettled(effects)
        | Event::TradeBooked(effects)
        | Event::ClaimAccepted { effects, .. } = receipt.get_event()
        {
            let party = if effects.reference.client == own_key { Party::Client } else { Party::Dealer };
            if context.complete.is_some() {
                context.metrics.trade_input_count += effects.get_party(party).spent_notes.len() as u64;
            }
            if party == Party::Client {
                if orders.reveal_quotes(context, effects) {
                    let TradeReference { trade_digest, nullifier, venue, .. } = effects.reference;
                    let trade = (trade_digest, nullifier, venue, receipt.get_header().ledger_time_ms);
                    watcher.missing_notices.add_archived_trade(context, trade);
                } else {
                    watcher.missing_notices.add_trade(
                        context,
                        &effects.reference,
                        receipt.get_header().ledger_time_ms,
                        orders.is_order_open(&effects.reference.nullifier),
                    );
                }
            } else {
                dealers.handle_trade(context, effects, opened.get_trade_lines().unwrap_or_default(), account);
            }
        }
        if let Some(status) = create_trade_status(&context.market, own_key, receipt, opened) {
            if let (Event::ClaimAccepted { effects, .. }, Party::Client) = (receipt.get_event(), status.party)
            {
                watcher.own_claims.insert_claim(context, NoticeLookup::from_effects(effects), &status);
            }
            let order = match status.party {
                // A migrated checkpoint has the pending trades of events that are applied again.
                Party::Client => (orders.handle_trade(context, &status, receipt)).or_else(|| {
                    context.accounts[account].pending_trades.get(&status.nullifier)?.order.clone()
                }),
                Party::Dealer => None,
            };
            record_trade(
                context,
                account,
                Box::new(PendingTrade { status, order, first_sequence: sequence }),
                sequence,
                receipt,
            );
        }
        watcher.observe_event(receipt.get_event());
        match *receipt.get_event() {
            Event::ClaimChallenged { reference, .. }
            | Event::ClaimDefended { reference, .. }
            | Event::ClaimSettled { reference, .. }
            | Event::ClaimRejected { reference, .. } => {
                match *receipt.get_event() {
                    Event::ClaimChallenged { response_deadline_ms, .. } => {
                        watcher.own_claims.schedule_defence(reference.nullifier, response_deadline_ms)
                    }
                    _ => watcher.own_claims.remove_claim(&reference.nullifier),
                }
                if let Some(mut trade) =
                    context.accounts[account].update_pending_trades().remove(&reference.nullifier)
                {
                    update_trade_status(&mut trade.status, receipt);
                    record_trade(context, account, trade, sequence, receipt);
                }
            }
            Event::InstructionRefused { reference, attempt, refusal } if reference.client == own_key => {
                orders.handle_ledger_refusal(context, &reference, attempt, refusal);
            }
            Event::InstructionRefused { reference, attempt, refusal } => {
                dealers.handle_ledger_refusal(context, &reference, attempt, refusal, account);
            }
            Event::PaymentApplied(ref effects) => {
                let update = create_payment_update(context, account, receipt, debit).map(Box::new);
                if let Some(coupon) = update.as_ref().and_then(|update| update.coupon.as_ref()) {
                    context.accounts[account].entitlements.record_payment(&effects.sender, coupon);
                }
                if let Some(update) = update.as_ref().filter(|_| effects.sender == own_key) {
                    context.check_audited_payment(account, update);
                }
                let event = EventKind::Payment { nullifier: effects.nullifier, kind: effects.kind, update };
                context.emit_event(account, event, Some(receipt.clone()));
                if effects.sender == own_key {
                    payments.handle_receipt(context, &effects.nullifier, sequence, receipt, debit);
                }
            }
            Event::BondChanged { nullifier, change: BondChange::Withdrawal(_), account: owner, .. }
                if owner == own_key =>
            {
                payments.handle_receipt(context, &nullifier, sequence, receipt, debit);
            }
            Event::OperationRefused { nullifier, digest, refusal, .. } => {
                payments.handle_refusal(context, &nullifier, digest, refusal)
            }
            Event::TradeSettled(_)
            | Event::ClaimAccepted { .. }
            | Event::BondChanged { .. }
            | Event::BatchExecuted { .. }
            | Event::WindowsStarted { .. }
            | Event::TradeBooked(_)
            | Event::SetTendered(_)
            | Event::SetSettled(_)
            | Event::SetCancelled(_)
            | Event::SetReleased { .. }
            | Event::NettingApplied(_)
            | Event::ConfigurationChanged(_) => {}
        }
    }

    fn handle_complete(&mut self, header: &Header) {
        let Self { context, orders, dealers, payments, reads, watcher, .. } = self;
        context.complete_account_count = context.accounts.iter().len();
        let is_catch_up = context.complete.replace(header.into()).is_none();
        if is_catch_up {
            tracing::info!(height = header.height, "caught up with the ledger");
            report_pending_trades(context);
            context.close_event_backlog();
        }
        context.advance_run();
        context.review_credit(header.ledger_time_ms);
        watcher.resume_checks();
        watcher.expire_trial_batches(context, header.ledger_time_ms);
        watcher.clear_restored_claims();
        watcher.missing_notices.handle_complete(context);
        orders.price_requests.resume_requests(context);
        orders.handle_complete(context, header.ledger_time_ms);
        if is_catch_up {
            orders.restore_commitments(context);
        }
        dealers.handle_complete(context, header.ledger_time_ms);
        payments.handle_complete(context, header.ledger_time_ms);
        self.netting.handle_complete(context, header.ledger_time_ms);
        self.distributions.handle_complete(context, header.ledger_time_ms);
        watcher.own_claims.defend_due_claims(context, header.ledger_time_ms);
        for (caller, call) in reads.take_ready_calls(context.now_ms, header.height) {
            self.handle_call(caller, call);
        }
    }
}
