//! Acts as one gateway's members: sends each order at its time, follows it until it is final, and answers requests.
//!
//! It is a task on the thread of the gateway's connection. Calls are futures in one set, and those that start
//! in one step of that thread share a message.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Context;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use vireo_gateway::api::{
    ApiError, ErrorCode, EventKind, EventStream, Failure, GatewayClient, MAX_LIFETIME_MS, MemberEvent,
    NewOrder, NewOrderLine, OrderMode, OrderReport, OrderState, StreamItem, TradeStatus,
};
use vireo_market::{Market, MemberId};
use vireo_protocol::{Mode, Nullifier};
use vireo_workload::{Order, Workload};

use crate::{
    history::{HistoryRecord, HistoryWriter},
    replay::{
        AcknowledgementGaps, OverloadPolicy,
        dealers::Dealers,
        outcome::{Outcome, Timeline},
        receipts::{ReceiptVerifier, check_final_receipt},
        session::{ReplayClock, compute_retry_delay},
    },
};

/// Orders that are due at once are sent in groups of this size, between which the thread's other tasks run.
const MAX_ORDERS_PER_STEP: usize = 256;

pub(super) enum Observation {
    /// A gateway refused an order as overloaded.
    Overloaded { is_dropped: bool },
    /// A gateway has acknowledged or finally refused an order, `gap_ms` after the previous one.
    Acknowledged { gap_ms: f64 },
    /// `accepted_mode` is the trade's mode, if this is the first status that shows it on the ledger.
    Status { order_index: usize, time_ms: f64, has_receipt: bool, accepted_mode: Option<Mode> },
    /// The order's last observation.
    Final { order_index: usize, outcome: Outcome },
}

enum Completion {
    Submitted { order_index: usize, retry_count: u32, result: Result<OrderReport, ApiError> },
    RetryDue { order_index: usize, retry_count: u32 },
    Quoted(anyhow::Result<()>),
}

/// What the tasks of all gateways share.
pub(super) struct TradingContext {
    pub workload: Arc<Workload>,
    pub market: Arc<Market>,
    pub history: Arc<HistoryWriter>,
    /// By member index.
    pub gateways: Vec<GatewayClient>,
    pub dealers: Arc<Dealers>,
    pub verifier: ReceiptVerifier,
    pub overload_policy: OverloadPolicy,
    pub clock: ReplayClock,
    pub observations: mpsc::Sender<Observation>,
}

impl TradingContext {
    /// Serves one gateway, whose clients have the orders at `order_indexes`. It returns only with an error.
    pub async fn serve_gateway(
        self: Arc<Self>,
        gateway: String,
        mut events: EventStream,
        order_indexes: Vec<usize>,
    ) -> anyhow::Result<()> {
        let mut trader = GatewayTrader {
            context: &self,
            workload: &self.workload,
            unsent_indexes: &order_indexes,
            open_orders: BTreeMap::new(),
            gaps: AcknowledgementGaps::default(),
            calls: FuturesUnordered::new(),
        };
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                Some(completion) = trader.calls.next() => trader.handle_completion(completion)?,
                item = events.receive_item() => trader.handle_item(&gateway, item)?,
                () = &mut timer, if !trader.unsent_indexes.is_empty() => {
                    if trader.send_due_orders()? {
                        tokio::task::yield_now().await;
                    } else if let Some(due_us) = trader.get_next_due_us() {
                        timer.as_mut().reset(self.history.get_instant(due_us).into());
                    }
                }
            }
        }
    }

    fn send_observation(&self, observation: Observation) -> anyhow::Result<()> {
        self.observations.send(observation).context("the trading phase has ended")
    }
}

struct GatewayTrader<'a> {
    context: &'a TradingContext,
    workload: &'a Workload,
    unsent_indexes: &'a [usize],
    /// The orders that have been sent and are not final, by index. A hash map would stall the thread whenever it grows.
    open_orders: BTreeMap<usize, Timeline>,
    gaps: AcknowledgementGaps,
    calls: FuturesUnordered<BoxFuture<'a, Completion>>,
}

impl GatewayTrader<'_> {
    fn get_next_due_us(&self) -> Option<u64> {
        let order = &self.workload.orders[*self.unsent_indexes.first()?];
        Some(self.context.clock.compute_due_us(order.time_ms))
    }

    /// Returns whether more orders may be due.
    fn send_due_orders(&mut self) -> anyhow::Result<bool> {
        for _ in 0..MAX_ORDERS_PER_STEP {
            let now_us = self.context.history.get_time_us();
            let Some(due_us) = self.get_next_due_us().filter(|&due_us| due_us <= now_us) else {
                return Ok(false);
            };
            let order_index = self.unsent_indexes[0];
            self.unsent_indexes = &self.unsent_indexes[1..];
            let [due_ms, sent_ms] =
                [due_us, now_us].map(|time_us| self.context.clock.compute_replay_ms(time_us));
            self.open_orders.insert(order_index, Timeline { due_ms, sent_ms, ..Timeline::default() });
            if self.workload.orders[order_index].iter_quotes().len() == 0 {
                // A request for quote must name a dealer, so there is nothing to send.
                self.finish_order(order_index, None, Err(Failure::NoTrade))?;
            } else {
                self.gaps.record_order(sent_ms);
                self.submit_order(order_index, 0)?;
            }
        }
        Ok(true)
    }

    fn submit_order(&mut self, order_index: usize, retry_count: u32) -> anyhow::Result<()> {
        let order = &self.workload.orders[order_index];
        let member = self.workload.get_member(order.client_index).id.clone();
        let new_order = create_new_order(self.workload, order);
        if self.context.history.is_recording() {
            let record = HistoryRecord::OrderSent { member: member.clone(), order: new_order.clone() };
            self.context.history.append_record(record)?;
        }
        let call = self.context.gateways[order.client_index as usize].submit_order(member, new_order);
        self.calls
            .push(call.map(move |result| Completion::Submitted { order_index, retry_count, result }).boxed());
        Ok(())
    }

    fn handle_completion(&mut self, completion: Completion) -> anyhow::Result<()> {
        match completion {
            Completion::Submitted { order_index, result: Ok(report), .. } => {
                self.record_acknowledgement()?;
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

    fn record_acknowledgement(&mut self) -> anyhow::Result<()> {
        let now_ms = self.context.clock.compute_replay_ms(self.context.history.get_time_us());
        let gap_ms = self.gaps.record_acknowledgement(now_ms);
        self.context.send_observation(Observation::Acknowledged { gap_ms })
    }

    fn handle_submit_error(
        &mut self,
        order_index: usize,
        retry_count: u32,
        error: ApiError,
    ) -> anyhow::Result<()> {
        let order = &self.workload.orders[order_index];
        self.context.history.append_record(HistoryRecord::OrderError {
            member: self.workload.get_member(order.client_index).id.clone(),
            order_id: order.id.to_string(),
            error: error.clone(),
        })?;
        if let Some(delay) = compute_retry_delay(&error, retry_count) {
            let is_dropped = self.context.overload_policy == OverloadPolicy::Drop;
            self.context.send_observation(Observation::Overloaded { is_dropped })?;
            if is_dropped {
                self.record_acknowledgement()?;
                return self.finish_order(order_index, None, Err(Failure::Refused));
            }
            let completion = Completion::RetryDue { order_index, retry_count: retry_count + 1 };
            self.calls.push(tokio::time::sleep(delay).map(|()| completion).boxed());
            return Ok(());
        }
        self.record_acknowledgement()?;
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
                let dealers = &self.context.dealers;
                if let Some((member, request)) = dealers.handle_item(gateway, item)? {
                    self.calls.push(dealers.answer_request(member, request).map(Completion::Quoted).boxed());
                }
                Ok(())
            }
        }
    }

    /// Records a status before it checks anything, so that the history holds the evidence of a failed check.
    fn handle_report(&mut self, member: MemberId, report: OrderReport, is_reply: bool) -> anyhow::Result<()> {
        let TradingContext { history, market, verifier, .. } = self.context;
        let (status, receipt) = (report.status, report.receipt.as_deref());
        let now_us = if history.is_recording() {
            history.append_record(HistoryRecord::OrderStatus {
                member: member.clone(),
                is_reply,
                status: status.clone(),
                receipt: receipt
                    .map(|receipt| verifier.record_receipt(receipt, status.is_final(), history))
                    .transpose()?,
            })?
        } else {
            history.get_time_us()
        };
        let describe_failure = || format!("order {:?} of {member} has an invalid receipt", status.order_id);
        if let Some(receipt) = receipt {
            verifier.verify_receipt(receipt).with_context(describe_failure)?;
        }
        let now_ms = self.context.clock.compute_replay_ms(now_us);
        let Some(order_index) = self.context.dealers.orders.find_order(&member, &status.order_id) else {
            return Ok(());
        };
        let Some(timeline) = self.open_orders.get_mut(&order_index) else { return Ok(()) };
        let was_accepted = timeline.accepted_ms.is_some();
        let receipt_ledger_ms = receipt.map(|receipt| receipt.get_header().ledger_time_ms);
        timeline.record_state(&status.state, receipt_ledger_ms, now_ms);
        let accepted_mode = match &status.state {
            OrderState::Traded(trade) if !was_accepted => Some(trade.mode),
            _ => None,
        };
        let has_receipt = receipt.is_some();
        self.context.send_observation(Observation::Status {
            order_index,
            time_ms: now_ms,
            has_receipt,
            accepted_mode,
        })?;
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
        let final_ms = self.context.clock.compute_replay_ms(self.context.history.get_time_us());
        let outcome = Outcome { timeline, final_ms, nullifier, result };
        self.context.send_observation(Observation::Final { order_index, outcome })
    }
}

/// The order's id is also its reference, by which a dealer's pricing engine finds its quote.
///
/// Without `use_default_lifetime`, each order asks for the longest lifetime, so that it outlasts any fault.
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
        mode: order.netted.map_or(order.mode.into(), |terms| OrderMode::Netted(terms.tenor)),
        path_count: order.path_count,
        settlement_date: order.netted.and_then(|terms| terms.settlement_date),
        lifetime_ms: (!workload.scenario.use_default_lifetime).then_some(MAX_LIFETIME_MS),
        received_unix_ms: None,
        currency_values: currency_values.collect(),
    }
}
