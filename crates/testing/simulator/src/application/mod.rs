//! The members' applications and the issuer's operator, which pass every answer to the oracle.

mod calls;
mod repetition;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use rand::rngs::ChaCha8Rng;
use vireo_crypto::PublicKey;
use vireo_gateway::api::{
    ApiError, Call, CreditLimit, ErrorCode, EventBatch, EventCursor, EventKind, EventPoll, GatewayResponse,
    Holds, MemberEvent, OrderReport, OrderState, OrderStatus, Reply,
};
use vireo_issuer::api::{IssuerError, IssuerReply, IssuerResponse};
use vireo_protocol::{
    Receipt,
    wire::{Channel, Envelope},
};
use vireo_runtime::simulation::Simulation;

use self::calls::Calls;
pub use self::calls::Request;
use crate::{
    Counter, Promise,
    directory::{CLIENTS, DEALERS, GATEWAYS, LYING_CLIENT, OPERATOR, get_key, get_member, parse_literal},
    oracle::SharedOracle,
    report::{CheckResult, Recorder, require},
    workload::{Operation, Workload},
};

const RETRY_DELAY_MS: u64 = 100;
/// A kill switch stays on for this long, so that no delayed copy of the call that turned it on follows its end.
const MIN_KILL_SWITCH_MS: u64 = 200;
/// How long a gateway waits for the settlement nodes before it confirms a change of controls.
const CONTROLS_TIMEOUT_MS: u64 = 2_000;

pub struct Application {
    workload: Rc<Workload>,
    oracle: SharedOracle,
    recorder: Recorder,
    rng: ChaCha8Rng,
    calls: Calls,
    /// The time from which the workload's times count.
    start_ms: u64,
    /// The orders that a gateway has acknowledged and that are not final, with their gateways.
    open_orders: BTreeMap<String, PublicKey>,
    /// The members that have sent a call that turns their kill switch off. Each turns it on only once.
    resumed_members: BTreeSet<String>,
    /// The greatest height of a receipt or a deposit so far.
    pub max_receipt_height: u64,
    /// The least height of any balances, whatever `min_height` the call had.
    pub min_balance_height: u64,
    /// Whether every note must be readable, as it is once no claim is open.
    pub is_quiescent: bool,
}

impl Application {
    pub fn new(workload: Rc<Workload>, oracle: SharedOracle, recorder: Recorder, rng: ChaCha8Rng) -> Self {
        let mut application = Self {
            workload: workload.clone(),
            oracle,
            recorder,
            rng,
            calls: Calls::default(),
            start_ms: 0,
            open_orders: BTreeMap::new(),
            resumed_members: BTreeSet::new(),
            max_receipt_height: 0,
            min_balance_height: 0,
            is_quiescent: false,
        };
        GATEWAYS.into_iter().for_each(|gateway| application.poll_events(get_key(gateway), None));
        for deposit in &workload.opening_deposits {
            application.calls.schedule_request(0, Request::Operation(deposit.clone()));
        }
        application
    }

    /// Grants the workload's credit. A gateway that had credit before its first catch-up would first wait as after a restart.
    pub fn grant_credit(&mut self) {
        let mut limits = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&(grantor, counterparty), &max_open_value) in &self.workload.credit_limits {
            let limit = CreditLimit {
                currency: parse_literal("USD"),
                max_open_value,
                max_tenor_days: 7,
                max_overdue_value: None,
            };
            limits.entry(grantor).or_default().insert(get_member(counterparty).id.clone(), limit);
        }
        for (grantor, limits) in limits {
            self.calls.schedule_call(0, grantor, |member| Call::SetCreditLimits { member, limits });
        }
    }

    /// Makes every client and dealer hold all obligations with the other side, or none.
    pub fn set_holds(&mut self, is_held: bool) {
        for (members, others) in [(&CLIENTS[..], &DEALERS[..]), (&DEALERS, &CLIENTS)] {
            let counterparties = others.iter().filter(|_| is_held).map(|other| get_member(other).id.clone());
            let holds = Holds { counterparties: counterparties.collect(), ..Holds::default() };
            for member in members {
                self.calls.schedule_call(0, member, |member| Call::SetHolds { member, holds: holds.clone() });
            }
        }
    }

    /// Schedules the orders, operations and kill switches, whose times count from `start_ms`.
    pub fn start_trading(&mut self, start_ms: u64) {
        self.start_ms = start_ms;
        let workload = self.workload.clone();
        for (order_id, planned) in
            workload.orders.iter().filter(|(_, planned)| planned.client != LYING_CLIENT)
        {
            self.schedule_order(start_ms + planned.time_ms, order_id);
        }
        for planned in &workload.operations {
            for (time_ms, variant) in
                [planned.time_ms].into_iter().chain(planned.race_time_ms).zip(&planned.variants)
            {
                self.calls.schedule_request(start_ms + time_ms, Request::Operation(variant.clone()));
            }
        }
        for switch in &workload.kill_switches {
            let time_ms = start_ms + switch.period_ms.start;
            self.calls
                .schedule_call(time_ms, switch.member, |member| Call::SetKillSwitch { member, is_on: true });
        }
    }

    /// Reads every member's balances, and the issuer's supply.
    pub fn read_all_balances(&mut self, min_height: u64) {
        CLIENTS.into_iter().chain(DEALERS).for_each(|member| self.read_balances(member, min_height));
        self.calls.schedule_request(0, Request::Supply);
    }

    /// Describes each order that is not final, and each call other than a poll that has no reply.
    pub fn list_unfinished(&self) -> impl Iterator<Item = &str> {
        self.calls.list_unfinished().chain(self.open_orders.keys().map(String::as_str))
    }

    pub fn run_step(&mut self, simulation: &mut Simulation) {
        let operator = get_key(OPERATOR);
        for envelope in simulation.take_messages(operator) {
            let result = self.handle_response(&envelope);
            self.recorder.report_result(result);
        }
        for (request_id, request) in self.calls.take_due_requests(simulation.get_time_ms()) {
            if let Request::Gateway(_, Call::SetKillSwitch { member, is_on: false }) = request {
                self.oracle.borrow_mut().exposure.stopped_members.remove(member.as_str());
                self.resumed_members.insert(member.to_string());
            }
            simulation.send_message(operator, request.create_envelope(request_id));
        }
    }

    fn schedule_order(&mut self, time_ms: u64, order_id: &str) {
        let planned = &self.workload.orders[order_id];
        self.calls.schedule_call(time_ms, planned.client, |member| Call::SubmitOrder {
            member,
            order: planned.order.clone(),
        });
    }

    fn poll_events(&mut self, gateway: PublicKey, cursor: Option<EventCursor>) {
        let poll = EventPoll { cursor, with_receipts: true, cached_heights: Vec::new() };
        self.calls.schedule_request(0, Request::Gateway(gateway, Call::PollEvents(poll)));
    }

    fn read_balances(&mut self, member: &str, min_height: u64) {
        self.calls.schedule_call(0, member, |member| Call::GetBalances { member, min_height });
    }

    fn retry_request(&mut self, request: Request) -> CheckResult {
        self.calls.schedule_request(self.recorder.get_time_ms() + RETRY_DELAY_MS, request);
        Ok(())
    }

    fn handle_response(&mut self, envelope: &Envelope) -> CheckResult {
        if envelope.channel == Channel::GatewayResponse {
            let GatewayResponse(replies) = envelope.decode().expect("a gateway's response decodes");
            return replies.into_iter().try_for_each(|(call_id, reply)| self.handle_reply(call_id, reply));
        }
        let IssuerResponse { request_id, result } = envelope.decode().expect("the issuer's response decodes");
        let Some(request) = self.calls.remove_request(request_id) else { return Ok(()) };
        match (request, result) {
            (request, Err(IssuerError::Busy)) => self.retry_request(request),
            (Request::Operation(deposit), Ok(IssuerReply::Issued { height })) => {
                self.max_receipt_height = self.max_receipt_height.max(height);
                self.oracle.borrow_mut().check_applied_operation(&deposit, height)
            }
            (Request::Operation(deposit), Err(IssuerError::Conflict(_))) => self.handle_conflict(deposit),
            (_, Ok(IssuerReply::Supply { assets, .. })) => self.oracle.borrow().check_supply(&assets),
            (_, result) => Err((Promise::Outcome, format!("a call of the issuer ended as {result:?}"))),
        }
    }

    /// An operation that conflicts with one in progress is repeated, since an old disk can lose the other.
    fn handle_conflict(&mut self, operation: Operation) -> CheckResult {
        self.oracle.borrow().check_operation_conflict(&operation)?;
        let is_final = self.oracle.borrow().applied_operations.contains_key(operation.get_id());
        if is_final { Ok(()) } else { self.retry_request(Request::Operation(operation)) }
    }

    fn handle_reply(&mut self, call_id: u64, reply: Result<Reply, ApiError>) -> CheckResult {
        let Some(request) = self.calls.remove_request(call_id) else { return Ok(()) };
        match (request, reply) {
            (request, Err(ApiError { code: ErrorCode::Unavailable | ErrorCode::Overloaded, .. })) => {
                self.retry_request(request)
            }
            (Request::Gateway(gateway, call), reply) => self.handle_call_reply(gateway, call, reply),
            (Request::RepeatedOrder { order, .. }, reply) => self.handle_repeated_order(&order, reply),
            (
                Request::Operation(ref payment @ Operation::Payment { member, .. }),
                Ok(Reply::Receipt(receipt)),
            ) => {
                self.read_balances(member, receipt.get_header().height);
                self.handle_receipt(&receipt)?;
                self.oracle.borrow_mut().check_applied_operation(payment, receipt.get_header().height)
            }
            (Request::Operation(payment), Err(ApiError { code: ErrorCode::Conflict, .. })) => {
                self.handle_conflict(payment)
            }
            (request, reply) => {
                Err((Promise::Outcome, format!("{:?} got {reply:?}", request.get_description())))
            }
        }
    }

    fn handle_call_reply(
        &mut self,
        gateway: PublicKey,
        call: Call,
        reply: Result<Reply, ApiError>,
    ) -> CheckResult {
        match (&call, reply) {
            // A request that has ended by then needs no answer.
            (Call::Quote { .. } | Call::Decline { .. }, Err(ApiError { code: ErrorCode::NotFound, .. })) => {}
            (
                Call::Quote { member, request_id, .. } | Call::Decline { member, request_id },
                Ok(Reply::Quote(state)),
            ) => {
                self.recorder.append_log(format_args!("{member}: quote {request_id:.8} is {state:?}"));
                self.oracle.borrow_mut().record_quote_state(*request_id, member.as_str(), state);
            }
            (Call::SetCreditLimits { .. } | Call::SetHolds { .. }, Ok(Reply::Credit(_))) => {}
            (_, Ok(Reply::Events(batch))) => self.handle_events(gateway, batch)?,
            (Call::SubmitOrder { .. }, Ok(Reply::Order(report))) => {
                self.handle_acceptance(gateway, &report)?
            }
            (Call::SubmitOrder { member, order }, Err(ApiError { code: ErrorCode::Refused, .. }))
                if self.workload.has_kill_switch(member.as_str(), &self.workload.orders[&order.order_id]) =>
            {
                self.retry_request(Request::Gateway(gateway, call))?;
            }
            (Call::SubmitOrder { member, order }, Err(ApiError { code: ErrorCode::Conflict, .. })) => {
                let order_id = order.order_id.clone();
                self.oracle.borrow().check_unreadable_order(&order_id)?;
                self.calls.schedule_call(0, member.as_str(), |member| Call::GetOrder { member, order_id });
            }
            (Call::CancelOrder { order_id, .. }, Ok(_)) => {
                self.recorder.append_log(format_args!("{order_id} is cancelled"));
                self.recorder.increment_counter(Counter::Cancellations);
                self.oracle.borrow_mut().exposure.cancelled_orders.insert(order_id.clone());
            }
            (
                Call::CancelOrder { member, order_id } | Call::GetOrder { member, order_id },
                Err(ApiError { code: ErrorCode::NotFound, .. }),
            ) => {
                require!(
                    P13,
                    self.oracle.borrow().has_lost_disk(member.as_str()),
                    "the gateway has lost {order_id}"
                );
            }
            (Call::GetOrder { .. }, Ok(Reply::Order(report))) if report.status.is_final() => {
                self.oracle.borrow_mut().check_outcome(&report.status)?;
            }
            (Call::GetOrder { .. }, Ok(_)) => self.retry_request(Request::Gateway(gateway, call))?,
            (Call::SetKillSwitch { member, is_on }, Ok(_)) => {
                self.recorder.append_log(format_args!("{member}: the kill switch has is_on {is_on}"));
                if *is_on {
                    self.recorder.increment_counter(Counter::KillSwitches);
                    // A gateway replies without a quorum only after its timeout.
                    let is_replicated = self.workload.kill_switches.iter().any(|switch| {
                        let sent_ms = self.start_ms + switch.period_ms.start;
                        switch.member == member.as_str()
                            && self.recorder.get_time_ms() < sent_ms + CONTROLS_TIMEOUT_MS
                    });
                    // The gateway may already have applied the later call.
                    if !self.resumed_members.contains(member.as_str()) {
                        let exposure = &mut self.oracle.borrow_mut().exposure;
                        exposure.stopped_members.insert(member.to_string(), is_replicated);
                    }
                    self.end_kill_switches(|other| other == member.as_str());
                }
            }
            (Call::GetBalances { member, min_height }, Ok(Reply::Balances(balances))) => {
                let (count, min_height) =
                    (balances.unreadable_note_count, self.min_balance_height.max(*min_height));
                require!(P11, count == 0 || !self.is_quiescent, "{member} has {count} unreadable notes");
                self.oracle.borrow().check_balances(member.as_str(), min_height, &balances)?;
            }
            (_, reply) => {
                let request = Request::Gateway(gateway, call);
                return Err((Promise::Outcome, format!("{:?} got {reply:?}", request.get_description())));
            }
        }
        Ok(())
    }

    /// Schedules the end of the kill switch of each member for which `is_selected` holds.
    fn end_kill_switches(&mut self, is_selected: impl Fn(&str) -> bool) {
        for switch in self.workload.kill_switches.iter().filter(|switch| is_selected(switch.member)) {
            let time_ms =
                (self.start_ms + switch.period_ms.end).max(self.recorder.get_time_ms() + MIN_KILL_SWITCH_MS);
            self.calls
                .schedule_call(time_ms, switch.member, |member| Call::SetKillSwitch { member, is_on: false });
        }
    }

    fn handle_acceptance(&mut self, gateway: PublicKey, report: &OrderReport) -> CheckResult {
        let order_id = &report.status.order_id;
        if self.oracle.borrow().outcomes.contains_key(order_id) {
            return Ok(());
        }
        self.open_orders.insert(order_id.clone(), gateway);
        let planned = &self.workload.orders[order_id];
        if let Some(delay_ms) = planned.cancel_delay_ms {
            let create_call = |member| Call::CancelOrder { member, order_id: order_id.clone() };
            self.calls.schedule_call(self.recorder.get_time_ms() + delay_ms, planned.client, create_call);
        }
        self.handle_status(&report.status, report.receipt.as_deref())
    }

    fn handle_events(&mut self, gateway: PublicKey, batch: EventBatch) -> CheckResult {
        self.poll_events(gateway, Some(batch.next_cursor));
        if batch.is_reset {
            let lost_orders: Vec<_> = self.open_orders.extract_if(.., |_, host| *host == gateway).collect();
            lost_orders.iter().for_each(|(order_id, _)| self.schedule_order(0, order_id));
            // An old disk can have a kill switch on.
            let oracle = self.oracle.clone();
            self.end_kill_switches(|member| {
                get_member(member).gateway == gateway && oracle.borrow().has_lost_disk(member)
            });
        }
        for MemberEvent { member, kind, receipt } in batch.unpack_events(&mut BTreeMap::new()) {
            match kind {
                EventKind::Order(status) => self.handle_status(&status, receipt.as_deref())?,
                EventKind::Request(request) => {
                    let (planned, request_id) =
                        (&self.workload.orders[&request.reference], request.request_id);
                    self.oracle.borrow_mut().record_request(request_id, member.as_str());
                    let call = match planned.get_prices(member.as_str()) {
                        Some(prices) => {
                            let lifetime_ms = planned.quote_lifetime_ms;
                            Call::Quote { member, request_id, prices: prices.clone(), lifetime_ms }
                        }
                        None if planned.silent_dealer == Some(member.as_str()) => continue,
                        None => Call::Decline { member, request_id },
                    };
                    self.calls.schedule_request(0, Request::Gateway(gateway, call));
                }
                EventKind::Quote { request_id, state, order_alias, .. } => {
                    self.recorder.append_log(format_args!(
                        "{member}: quote {request_id:.8} for {order_alias:.8} is {state:?}"
                    ));
                    self.oracle.borrow_mut().record_quote_state(request_id, member.as_str(), state);
                }
                _ => receipt.iter().try_for_each(|receipt| self.handle_receipt(receipt))?,
            }
        }
        Ok(())
    }

    fn handle_receipt(&mut self, receipt: &Receipt) -> CheckResult {
        self.max_receipt_height = self.max_receipt_height.max(receipt.get_header().height);
        self.oracle.borrow_mut().check_receipt(receipt)
    }

    fn handle_status(&mut self, status: &OrderStatus, receipt: Option<&Receipt>) -> CheckResult {
        let OrderStatus { order_id, nullifier, state, .. } = status;
        match state {
            OrderState::Traded(trade) => {
                self.recorder.append_log(format_args!("{order_id} is {:?}", trade.stage))
            }
            _ => self.recorder.append_log(format_args!("{order_id} ({nullifier:.8}) is {state:?}")),
        }
        receipt.into_iter().try_for_each(|receipt| self.handle_receipt(receipt))?;
        self.oracle.borrow_mut().check_deadline(status)?;
        if !status.is_final() {
            return Ok(());
        }
        if let OrderState::Traded(_) = state {
            let receipt = receipt.ok_or((Promise::P1, format!("{order_id} is final without a receipt")))?;
            self.read_balances(self.workload.orders[order_id].client, receipt.get_header().height);
        }
        self.open_orders.remove(order_id);
        self.calls.remove_submissions(order_id);
        self.oracle.borrow_mut().check_outcome(status)
    }
}
