//! Reports each ledger event of the member's trades once, in the order of its account's stream.
//!
//! The gateway's events are the fast path. Whenever one may have been missed, the events from the cursor on are
//! read from the ledger, which is also where they wait while the member is away or slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_gateway::api::{
    ApiError, Call, ObligationUpdate, Reply, TradeChange, TradeStage, TradeStatus, TradeUpdate,
    find_order_alias,
};
use vireo_market::{Date, MemberId};
use vireo_protocol::{Mode, Nullifier, Party, Receipt, Stream};

use super::{Member, RETRY_DELAY_MS, session_start::SessionStart};
use crate::{
    codec::{Body, UtcTimestamp},
    context::{Context, Purpose},
    reports::{Status, TradeReporter, is_failing},
    storage::{LogRecord, LogWriter, Logged},
};

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TradeCursor {
    /// The first event of the account that is not reported. `None` until the first logon has set it.
    next_sequence: Option<u64>,
    /// Whether a replay is in progress, whose reports are marked PossResend.
    is_replaying: bool,
}

impl TradeCursor {
    pub fn into_replaying(self) -> Self {
        Self { is_replaying: true, ..self }
    }
}

/// A trade whose fills are reported, and whose final event is not.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingTrade {
    /// The ClOrdID of its reports. `None` for a client's order that the gateway no longer has.
    pub order_id: Option<String>,
    pub status: TradeStatus,
    pub trade_time: UtcTimestamp,
}

impl PendingTrade {
    /// Returns the key of a netted trade in [`Trades::unreported_dates`].
    fn find_date_key(&self) -> Option<(Date, Nullifier)> {
        let line = self.status.lines.first().filter(|_| self.status.is_netted())?;
        Some((line.settlement_date, self.status.nullifier))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Feed {
    /// The ledger may hold unreported events.
    #[default]
    Behind,
    /// A page is being read. It is stale if the gateway has reported anything since the request.
    Reading { is_stale: bool },
    /// Every unreported event is yet to arrive from the gateway.
    Live,
}

#[derive(Default)]
pub(super) struct Trades {
    cursor: TradeCursor,
    logged_cursor: TradeCursor,
    /// Present from the first Logon until `cursor` has a sequence.
    start: Option<SessionStart>,
    feed: Feed,
    /// The order with the id of the trade at the cursor. The stream waits until the gateway has compared their terms.
    awaited_order: Option<Nullifier>,
    /// Bounded by the ledger's limit on pending claims, and by the member's credit limits.
    pending: BTreeMap<Nullifier, Logged<PendingTrade>>,
    /// The netted trades in `pending` that have not been reported as failing, by settlement date.
    unreported_dates: BTreeSet<(Date, Nullifier)>,
    pub retry_ms: Option<u64>,
}

impl Trades {
    pub fn has_cursor(&self) -> bool {
        self.cursor.next_sequence.is_some()
    }

    pub fn restore_cursor(&mut self, cursor: TradeCursor) {
        (self.cursor, self.logged_cursor) = (cursor, cursor);
        self.start = None;
    }

    pub fn restore_first_logon(&mut self, time: UtcTimestamp) {
        self.start = Some(SessionStart::new(time));
    }

    pub fn record_logon(&mut self, context: &mut Context, member: &MemberId) {
        if !self.has_cursor() && self.start.is_none() {
            // A restored log lacks a session whose first Logon followed the backup.
            let time = context.log.backup_time.unwrap_or(context.time.utc);
            self.cursor.is_replaying |= context.log.backup_time.is_some();
            self.restore_first_logon(time);
            context.log.append_change(member, LogRecord::FirstLogon(time));
        }
    }

    pub fn get_trade(&self, nullifier: &Nullifier) -> Option<Arc<PendingTrade>> {
        self.pending.get(nullifier).map(|trade| trade.value.clone())
    }

    pub fn set_trade(&mut self, nullifier: Nullifier, trade: Option<Logged<PendingTrade>>) {
        if let Some(key) = self.pending.remove(&nullifier).and_then(|trade| trade.value.find_date_key()) {
            self.unreported_dates.remove(&key);
        }
        if let Some(trade) = trade {
            self.unreported_dates.extend(trade.value.find_date_key());
            self.pending.insert(nullifier, trade);
        }
    }

    pub fn set_failing_trade(&mut self, nullifier: Nullifier, trade: Logged<PendingTrade>) {
        self.set_trade(nullifier, None);
        self.pending.insert(nullifier, trade);
    }

    pub fn has_unreported_before(&self, date: Date) -> bool {
        self.unreported_dates.first().is_some_and(|(first_date, _)| *first_date < date)
    }

    pub fn list_unreported_before(&self, date: Date) -> Vec<Nullifier> {
        self.unreported_dates
            .iter()
            .map_while(|&(own_date, nullifier)| (own_date < date).then_some(nullifier))
            .collect()
    }

    pub fn renew_records(&mut self, log: &mut LogWriter, member: &MemberId, first_generation: u64) {
        if self.has_cursor() {
            log.append_change(member, LogRecord::Cursor(self.cursor));
        }
        if let Some(start) = &self.start {
            log.append_change(member, LogRecord::FirstLogon(start.logon_time));
        }
        for (&nullifier, trade) in &mut self.pending {
            if let Some(trade) = trade.renew_record(log, first_generation) {
                let change = match trade.find_date_key() {
                    Some(key) if !self.unreported_dates.contains(&key) => {
                        LogRecord::FailingTrade(nullifier, trade)
                    }
                    _ => LogRecord::Trade(nullifier, Some(trade)),
                };
                log.append_change(member, change);
            }
        }
    }

    pub fn log_cursor(&mut self, log: &mut LogWriter, member: &MemberId) {
        if self.logged_cursor != self.cursor {
            self.logged_cursor = self.cursor;
            log.append_change(member, LogRecord::Cursor(self.cursor));
        }
    }

    pub fn rewind_cursor(&mut self) {
        self.cursor = TradeCursor { next_sequence: Some(0), is_replaying: true };
        self.start = None;
        self.require_ledger_read();
    }

    pub fn require_ledger_read(&mut self) {
        self.feed = match self.feed {
            Feed::Reading { .. } => Feed::Reading { is_stale: true },
            Feed::Behind | Feed::Live => Feed::Behind,
        };
    }
}

impl Member {
    pub(super) fn request_trade_page(&mut self, context: &mut Context) {
        self.trades.retry_ms.take_if(|retry_ms| *retry_ms <= context.time.monotonic_ms);
        // A log of version 2 can have an order without a cursor.
        if self.needs_events() {
            self.trades.record_logon(context, &self.identity.member);
        }
        let (first_sequence, purpose) = match (&self.trades.start, self.trades.cursor.next_sequence) {
            (Some(start), _) => (start.probe_sequence, Purpose::SessionStart),
            (None, Some(first_sequence)) if self.session.is_receiving() => {
                (first_sequence, Purpose::Trades { first_sequence })
            }
            _ => return,
        };
        self.trades.awaited_order.take_if(|nullifier| !self.orders.awaits_comparison(nullifier));
        if self.trades.feed == Feed::Behind
            && self.trades.retry_ms.is_none()
            && self.trades.awaited_order.is_none()
        {
            self.trades.feed = Feed::Reading { is_stale: false };
            let call = Call::ListTradeUpdates { member: self.identity.member.clone(), first_sequence };
            self.start_call(context, purpose, call);
        }
    }

    pub(super) fn handle_start_page(&mut self, context: &Context, reply: Result<Reply, ApiError>) {
        self.trades.feed = Feed::Behind;
        let Ok(Reply::TradeUpdates(page)) = reply else {
            self.trades.retry_ms = Some(context.time.monotonic_ms + RETRY_DELAY_MS);
            return;
        };
        if let Some(sequence) =
            self.trades.start.as_mut().and_then(|start| start.handle_page(context.time.utc, &page))
        {
            (self.trades.start, self.trades.cursor.next_sequence) = (None, Some(sequence));
        }
    }

    pub(super) fn handle_trade_page(
        &mut self,
        context: &mut Context,
        first_sequence: u64,
        reply: Result<Reply, ApiError>,
    ) {
        let is_stale = std::mem::take(&mut self.trades.feed) != Feed::Reading { is_stale: false };
        let Ok(Reply::TradeUpdates(page)) = reply else {
            self.trades.retry_ms = Some(context.time.monotonic_ms + RETRY_DELAY_MS);
            return;
        };
        if Some(first_sequence) != self.trades.cursor.next_sequence {
            return;
        }
        let (mut updates, mut sets) =
            (page.updates.into_iter().peekable(), page.obligations.iter().peekable());
        loop {
            let is_reported =
                match sets.next_if(|set| updates.peek().is_none_or(|next| set.sequence < next.sequence)) {
                    Some(set) => self.report_set(context, set),
                    None if let Some(update) = updates.next() => {
                        self.session.is_receiving() && self.report_update(context, update)
                    }
                    None => break,
                };
            if !is_reported {
                return;
            }
        }
        self.trades.cursor.next_sequence = Some(page.next_sequence);
        if !is_stale && page.next_sequence >= page.event_count && self.report_failing_trades(context) {
            (self.trades.feed, self.trades.cursor.is_replaying) = (Feed::Live, false);
            self.finish_duplicate_orders(context);
        }
    }

    /// Returns whether the event at `sequence` is the next to report. Otherwise it is old, or is read from the ledger.
    fn accept_event(&mut self, sequence: u64) -> bool {
        if self.trades.cursor.next_sequence.is_some_and(|next_sequence| sequence < next_sequence) {
            return false;
        }
        let is_next = self.trades.feed == Feed::Live && self.session.is_receiving();
        if !is_next {
            self.trades.require_ledger_read();
        }
        is_next
    }

    pub(super) fn handle_obligation_event(&mut self, context: &mut Context, set: &ObligationUpdate) {
        if self.accept_event(set.sequence) && !self.report_set(context, set) {
            self.trades.require_ledger_read();
        }
    }

    /// Returns `false` if `set` must be read again later.
    fn report_set(&mut self, context: &mut Context, set: &ObligationUpdate) -> bool {
        let is_reported = self.report_obligations(context, set);
        self.trades.cursor.next_sequence = Some(set.sequence + u64::from(is_reported));
        is_reported
    }

    pub(super) fn send_trade_reports(&mut self, context: &mut Context, reports: Vec<Body>) {
        for report in reports {
            self.session.send_report(context, report, self.trades.cursor.is_replaying);
        }
    }

    pub(super) fn handle_trade_event(
        &mut self,
        context: &mut Context,
        order_id: Option<String>,
        status: TradeStatus,
        receipt: Option<&Receipt>,
    ) {
        // An event without a receipt repeats a status, and has no position in the account's stream.
        let Some(receipt) = receipt else { return };
        let own_stream = Stream::Account(self.identity.account);
        let Some((_, sequence)) =
            receipt.proved.record.list_positions().find(|(stream, _)| *stream == own_stream)
        else {
            return;
        };
        if !self.accept_event(sequence) {
            return;
        }
        let change = if status.stage == TradeStage::Pending || status.mode == Mode::Proven {
            TradeChange::Started(status)
        } else {
            TradeChange::Advanced { nullifier: status.nullifier, stage: status.stage }
        };
        let header = receipt.get_header();
        self.report_update(
            context,
            TradeUpdate {
                sequence,
                height: header.height,
                wall_time_ms: header.wall_time_ms,
                order_id,
                order_alias: find_order_alias(self.identity.account, receipt),
                change,
            },
        );
    }

    /// Returns `false` if `update` must be read again later.
    fn report_update(&mut self, context: &mut Context, update: TradeUpdate) -> bool {
        if let TradeChange::Started(TradeStatus { party: Party::Client, nullifier, .. }) = update.change {
            if self.orders.awaits_comparison(&nullifier) {
                self.orders.queue_submission(nullifier);
                self.trades.awaited_order = Some(nullifier);
                self.trades.require_ledger_read();
                return false;
            }
            self.reject_conflicting_order(context, nullifier);
        }
        self.trades.cursor.next_sequence = Some(update.sequence + 1);
        let time = UtcTimestamp(update.wall_time_ms);
        let mut filled_order = None;
        let reports = match update.change {
            TradeChange::Started(mut status) => {
                if status.party == Party::Dealer {
                    status.lines.iter_mut().for_each(|line| *line = line.convert_to_listed());
                }
                let nullifier = status.nullifier;
                if status.party == Party::Client {
                    filled_order = self.close_order(context, nullifier).map(|stored| (nullifier, stored));
                }
                let order_id = match status.party {
                    Party::Client => (filled_order.as_ref().map(|(_, stored)| stored.order_id.clone()))
                        .or_else(|| self.trades.pending.get(&nullifier)?.value.order_id.clone())
                        .or(update.order_id),
                    Party::Dealer => Some(
                        update.order_alias.map_or_else(|| nullifier.to_string(), |alias| alias.to_string()),
                    ),
                };
                let (member, trade) =
                    (&self.identity.member, PendingTrade { order_id, status, trade_time: time });
                let reports = TradeReporter { market: &context.market, member, trade: &trade, time }
                    .list_first_reports();
                if is_failing(&context.market, &trade.status) {
                    self.trades.require_ledger_read();
                }
                if !trade.status.is_final() || trade.status.is_netted() {
                    let trade = context
                        .log
                        .append_record(member, trade, |trade| LogRecord::Trade(nullifier, Some(trade)));
                    self.trades.set_trade(nullifier, Some(trade));
                }
                reports
            }
            TradeChange::Advanced { nullifier, stage } => {
                // A trade that started before the first logon has no reports.
                let Some(trade) = self.trades.get_trade(&nullifier) else {
                    return true;
                };
                let member = &self.identity.member;
                if matches!(stage, TradeStage::Settled(_) | TradeStage::Rejected(_)) {
                    self.trades.set_trade(nullifier, None);
                    context.log.append_change(member, LogRecord::Trade(nullifier, None));
                }
                TradeReporter { market: &context.market, member, trade: &trade, time }
                    .list_stage_reports(stage)
            }
        };
        self.send_trade_reports(context, reports);
        if let Some((nullifier, stored)) = filled_order {
            self.reject_cancellation(context, nullifier, &stored, Status::Filled);
        }
        true
    }
}
