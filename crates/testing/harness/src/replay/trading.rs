//! The trading phase: sends each order at its time, and follows it until it is final.
//!
//! One task owns the clients' state, and works in steps between which its thread sleeps, so that nothing needs to wake it.
//! Calls are futures in one set, and those that start in one step share a message.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use futures_util::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use tokio::task::{JoinSet, unconstrained, yield_now};
use vireo_gateway::api::{
    ApiError, ErrorCode, EventKind, EventStream, Failure, MAX_LIFETIME_MS, MemberEvent, NewOrder,
    NewOrderLine, OrderReport, OrderState, StreamItem, TradeStatus,
};
use vireo_market::MemberId;
use vireo_protocol::Nullifier;
use vireo_workload::{Order, Workload};

use super::{
    OverloadPolicy, Progress, TRADES_FILE_NAME,
    connection_thread::finish_step,
    outcome::{Outcome, Timeline},
    receipts::{ReceiptVerifier, check_final_receipt},
    session::{GatewayEvents, ReplayClock, Session, compute_retry_delay},
    statistics::Statistics,
    trades_file::TradesFile,
};
use crate::history::HistoryRecord;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The replay fails if no open order changes for this long beyond the faults, the windows and the quote timeout.
const STALL_MARGIN_MS: u64 = 180_000;
/// Orders that are due at once are sent in groups of this size, between which responses are handled.
const MAX_ORDERS_PER_STEP: usize = 256;
/// Of one gateway, so that the receipts of a large block do not delay orders and quotes.
const MAX_ITEMS_PER_STEP: usize = 64;

enum Completion {
    Submitted { order_index: usize, retry_count: u32, result: Result<OrderReport, ApiError> },
    RetryDue { order_index: usize, retry_count: u32 },
    Quoted(anyhow::Result<()>),
}

pub(super) struct Trader<'a> {
    session: &'a Session<'a>,
    workload: &'a Workload,
    clock: ReplayClock,
    /// The number of orders sent, which is also the index of the next one.
    sent_count: usize,
    /// The orders that have been sent and are not final, by index. A hash map would stall the thread whenever it grows.
    open_orders: BTreeMap<usize, Timeline>,
    calls: FuturesUnordered<LocalBoxFuture<'a, Completion>>,
    verifier: ReceiptVerifier,
    trades_file: TradesFile<'a>,
    statistics: Statistics,
    /// When an order was last sent for the first time, or last had a status.
    last_activity_us: u64,
}

impl<'a> Trader<'a> {
    pub fn new(session: &'a Session<'a>, clock: ReplayClock) -> anyhow::Result<Self> {
        Ok(Self {
            session,
            workload: session.workload,
            clock,
            sent_count: 0,
            open_orders: BTreeMap::new(),
            calls: FuturesUnordered::new(),
            verifier: ReceiptVerifier::new(session.configuration.clone(), session.addresses.clone()),
            trades_file: TradesFile::create(
                &session.plan.get_output_path(TRADES_FILE_NAME),
                session.workload,
            )?,
            statistics: Statistics::default(),
            last_activity_us: 0,
        })
    }

    /// Trades until every order is final, and returns the statistics and the height of the latest receipt.
    pub async fn run(mut self, event_streams: Vec<GatewayEvents>) -> anyhow::Result<(Statistics, u64)> {
        let (session, clock) = (self.session, self.clock);
        let result = tokio::select! {
            result = unconstrained(self.follow_orders(event_streams)) => result,
            error = session.observer.watch_trading(session, clock) => Err(error),
        };
        result.and(self.trades_file.finish().with_context(|| format!("cannot write {TRADES_FILE_NAME}")))?;
        Ok((self.statistics, self.verifier.get_max_height()))
    }

    async fn follow_orders(&mut self, mut event_streams: Vec<GatewayEvents>) -> anyhow::Result<()> {
        let mut dealer_tasks = JoinSet::new();
        for GatewayEvents { name, events, runtime, .. } in
            event_streams.extract_if(.., |gateway| !gateway.has_clients)
        {
            // A connection thread polls a task about twice a step, so the scheduler's budget would cap the quote rate.
            let task = unconstrained(self.session.dealers.clone().follow_gateway(name, events));
            dealer_tasks.spawn_on(task, &runtime);
        }
        let mut next_progress_time = Instant::now();
        while self.get_next_due_us().is_some() || !self.open_orders.is_empty() {
            let step_start = Instant::now();
            if step_start >= next_progress_time {
                next_progress_time = step_start + PROGRESS_INTERVAL;
                dealer_tasks.try_join_next().transpose()?.transpose()?;
                self.check_progress()?;
            }
            let mut has_backlog = self.send_due_orders()?;
            for GatewayEvents { name, events, .. } in &mut event_streams {
                has_backlog |= self.handle_ready_items(name, events)?;
            }
            while let Some(Some(completion)) = self.calls.next().now_or_never() {
                self.handle_completion(completion)?;
            }
            if !has_backlog {
                finish_step(step_start);
            }
            yield_now().await;
        }
        self.check_progress()
    }

    /// Returns whether more items may be ready.
    fn handle_ready_items(&mut self, gateway_name: &str, events: &mut EventStream) -> anyhow::Result<bool> {
        for _ in 0..MAX_ITEMS_PER_STEP {
            let Some(item) = events.receive_item().now_or_never() else { return Ok(false) };
            self.handle_item(gateway_name, item)?;
        }
        Ok(true)
    }

    fn get_next_due_us(&self) -> Option<u64> {
        self.workload.orders.get(self.sent_count).map(|order| self.clock.compute_due_us(order.time_ms))
    }

    fn check_progress(&self) -> anyhow::Result<()> {
        let (sent_count, open_count) = (self.sent_count, self.open_orders.len());
        let (final_count, order_count) = (sent_count - open_count, self.workload.orders.len());
        self.session.observer.report_progress(Progress::Trading { sent_count, final_count, order_count });
        let scenario = &self.workload.scenario;
        let fault_duration_ms = scenario.faults.iter().map(|fault| fault.duration_ms).sum();
        let timeout_ms = self.clock.scale_duration_ms(fault_duration_ms)
            + scenario.quote_timeout_ms
            + scenario.challenge_window_ms
            + scenario.response_window_ms
            + STALL_MARGIN_MS;
        if self.session.history.get_time_us() - self.last_activity_us > timeout_ms * 1000
            && let Some(&order_index) = self.open_orders.keys().next()
        {
            let order_id = &self.workload.orders[order_index].id;
            bail!(
                "{open_count} orders, such as {order_id:?}, are not final, and none has changed for {timeout_ms} ms"
            );
        }
        Ok(())
    }

    /// Returns whether more orders may be due.
    fn send_due_orders(&mut self) -> anyhow::Result<bool> {
        for _ in 0..MAX_ORDERS_PER_STEP {
            let now_us = self.session.history.get_time_us();
            let Some(due_us) = self.get_next_due_us().filter(|&due_us| due_us <= now_us) else {
                return Ok(false);
            };
            let (order_index, order) = (self.sent_count, &self.workload.orders[self.sent_count]);
            let (due_ms, sent_ms) =
                (self.clock.compute_replay_ms(due_us), self.clock.compute_replay_ms(now_us));
            let timeline = Timeline { due_ms, sent_ms, ..Timeline::default() };
            self.open_orders.insert(order_index, timeline);
            self.sent_count += 1;
            self.last_activity_us = now_us;
            if order.iter_quotes().len() == 0 {
                // A request for quote must name a dealer, so there is nothing to send.
                self.finish_order(order_index, None, Err(Failure::NoTrade))?;
            } else {
                self.submit_order(order_index, 0)?;
            }
        }
        Ok(true)
    }

    fn submit_order(&mut self, order_index: usize, retry_count: u32) -> anyhow::Result<()> {
        let order = &self.workload.orders[order_index];
        let member = self.workload.get_member(order.client_index).id.clone();
        let new_order = create_new_order(self.workload, order);
        let record = HistoryRecord::OrderSent { member: member.clone(), order: new_order.clone() };
        self.session.history.append_record(record)?;
        let call = self.session.gateways[order.client_index as usize].submit_order(member, new_order);
        self.calls.push(
            call.map(move |result| Completion::Submitted { order_index, retry_count, result }).boxed_local(),
        );
        Ok(())
    }

    fn handle_completion(&mut self, completion: Completion) -> anyhow::Result<()> {
        match completion {
            Completion::Submitted { order_index, result: Ok(report), .. } => {
                let client = self.workload.get_member(self.workload.orders[order_index].client_index);
                self.handle_report(client.id.clone(), report, true)
            }
            Completion::Submitted { order_index, retry_count, result: Err(error) } => {
                self.handle_submit_error(order_index, retry_count, error)
            }
            Completion::RetryDue { order_index, retry_count } => self.submit_order(order_index, retry_count),
            Completion::Quoted(result) => result,
        }
    }

    fn handle_submit_error(
        &mut self,
        order_index: usize,
        retry_count: u32,
        error: ApiError,
    ) -> anyhow::Result<()> {
        let order = &self.workload.orders[order_index];
        self.session.history.append_record(HistoryRecord::OrderError {
            member: self.workload.get_member(order.client_index).id.clone(),
            order_id: order.id.to_string(),
            error: error.clone(),
        })?;
        if let Some(delay) = compute_retry_delay(&error, retry_count) {
            self.statistics.overloaded_reply_count += 1;
            if self.session.plan.options.overload_policy == OverloadPolicy::Drop {
                self.statistics.dropped_count += 1;
                return self.finish_order(order_index, None, Err(Failure::Refused));
            }
            let completion = Completion::RetryDue { order_index, retry_count: retry_count + 1 };
            self.calls.push(tokio::time::sleep(delay).map(|()| completion).boxed_local());
            return Ok(());
        }
        match error.code {
            ErrorCode::InsufficientFunds => self.finish_order(order_index, None, Err(Failure::Unfunded)),
            ErrorCode::InvalidArgument | ErrorCode::Refused => {
                tracing::warn!(order_id = ?order.id, %error, "the gateway refused an order");
                self.finish_order(order_index, None, Err(Failure::Refused))
            }
            _ => Err(error).with_context(|| format!("cannot submit order {:?}", order.id)),
        }
    }

    fn handle_item(&mut self, gateway: &str, item: Result<StreamItem, ApiError>) -> anyhow::Result<()> {
        match item.with_context(|| format!("cannot read the events of {gateway}"))? {
            StreamItem::Event(MemberEvent { member, kind: EventKind::Order(status), receipt }) => {
                self.handle_report(member, OrderReport { status, receipt }, false)
            }
            item => {
                let dealers = &self.session.dealers;
                if let Some((member, request)) = dealers.handle_item(gateway, item)? {
                    self.calls
                        .push(dealers.answer_request(member, request).map(Completion::Quoted).boxed_local());
                }
                Ok(())
            }
        }
    }

    /// Records a status before it checks anything, so that the history holds the evidence of a failed check.
    fn handle_report(&mut self, member: MemberId, report: OrderReport, is_reply: bool) -> anyhow::Result<()> {
        let Session { history, market, .. } = self.session;
        let (status, receipt) = (report.status, report.receipt.as_deref());
        let now_us = history.append_record(HistoryRecord::OrderStatus {
            member: member.clone(),
            is_reply,
            status: status.clone(),
            receipt: receipt
                .map(|receipt| self.verifier.record_receipt(receipt, status.is_final(), history))
                .transpose()?,
        })?;
        let describe_failure = || format!("order {:?} of {member} has an invalid receipt", status.order_id);
        if let Some(receipt) = receipt {
            self.verifier.verify_receipt(receipt).with_context(describe_failure)?;
        }
        let now_ms = self.clock.compute_replay_ms(now_us);
        let Some(order_index) = self.session.dealers.orders.find_order(&member, &status.order_id) else {
            return Ok(());
        };
        let Some(timeline) = self.open_orders.get_mut(&order_index) else { return Ok(()) };
        let was_accepted = timeline.accepted_ms.is_some();
        let receipt_ledger_ms = receipt.map(|receipt| receipt.get_header().ledger_time_ms);
        timeline.record_state(&status.state, receipt_ledger_ms, now_ms);
        if !was_accepted && let OrderState::Traded(trade) = &status.state {
            self.session.observer.record_acceptance(order_index, trade, now_ms);
        }
        if receipt.is_some() {
            self.statistics.add_receipt(now_ms, self.sent_count < self.workload.orders.len());
        }
        self.last_activity_us = now_us;
        let result = match status.state {
            OrderState::Failed { failure, is_final: true } => Err(failure),
            OrderState::Traded(trade) if trade.is_final() => {
                let client = market.get_member(&member).context("the client is not in the market file")?;
                check_final_receipt(&trade, receipt, client.address.account, market)
                    .with_context(describe_failure)?;
                Ok(Box::new(trade))
            }
            _ => return Ok(()),
        };
        self.finish_order(order_index, Some(status.nullifier), result)
    }

    fn finish_order(
        &mut self,
        order_index: usize,
        nullifier: Option<Nullifier>,
        result: Result<Box<TradeStatus>, Failure>,
    ) -> anyhow::Result<()> {
        let Some(timeline) = self.open_orders.remove(&order_index) else {
            return Ok(());
        };
        let final_ms = self.clock.compute_replay_ms(self.session.history.get_time_us());
        let outcome = Outcome { timeline, final_ms, nullifier, result };
        let score = self.statistics.add_outcome(self.workload, &self.workload.orders[order_index], &outcome);
        self.session.observer.record_outcome(order_index, &outcome, score);
        self.trades_file
            .add_outcome(order_index, outcome)
            .with_context(|| format!("cannot write {TRADES_FILE_NAME}"))
    }
}

/// The order's id is also its reference, by which a dealer's pricing engine finds its quote.
///
/// A workload states no lifetimes and expects its orders to outlast any fault, so each asks for the longest.
pub(crate) fn create_new_order(workload: &Workload, order: &Order) -> NewOrder {
    let lines = order.lines.iter().map(|line| NewOrderLine {
        instrument: workload.get_instrument(line.instrument_index).id.clone(),
        side: line.side,
        quantity: line.quantity,
        limit_price: line.limit_price,
    });
    // A package states its currency values, since those of a running network may differ from the workload's.
    let is_cash_currency = |currency| {
        order.lines.iter().any(|line| workload.get_instrument(line.instrument_index).currency == currency)
    };
    let currency_values = (workload.currency_values.iter().take_while(|_| order.lines.len() > 1))
        .filter_map(|(&currency, &value)| is_cash_currency(currency).then_some((currency, value)));
    NewOrder {
        order_id: order.id.to_string(),
        reference: order.id.to_string(),
        lines: lines.collect(),
        dealers: order
            .iter_quotes()
            .map(|quote| workload.get_member(quote.get_dealer_index()).id.clone())
            .collect(),
        mode: order.mode,
        path_count: order.path_count,
        settlement_date: None,
        lifetime_ms: Some(MAX_LIFETIME_MS),
        received_unix_ms: None,
        currency_values: currency_values.collect(),
    }
}
