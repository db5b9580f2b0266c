//! The members' applications and the issuer's operator, which repeat each call until it has a reply.

use std::{collections::BTreeMap, rc::Rc};

use vireo_crypto::PublicKey;
use vireo_gateway::api::{
    ApiError, Call, ErrorCode, EventBatch, EventCursor, EventKind, EventPoll, GatewayRequest,
    GatewayResponse, MemberEvent, OrderState, OrderStatus, Reply,
};
use vireo_issuer::api::{Issuance, IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse};
use vireo_protocol::{
    Receipt,
    wire::{Channel, Envelope},
};
use vireo_runtime::simulation::Simulation;

use crate::{
    Promise,
    directory::{CLIENTS, DEALERS, GATEWAYS, ISSUER, LYING_CLIENT, OPERATOR, get_key, get_member},
    oracle::SharedOracle,
    report::{CheckResult, Recorder, require},
    workload::Workload,
};

const RESEND_INTERVAL_MS: u64 = 400;
const RETRY_DELAY_MS: u64 = 100;

enum Request {
    Gateway(PublicKey, Call),
    Issuer(IssuerCall),
}

pub struct Application {
    workload: Rc<Workload>,
    oracle: SharedOracle,
    recorder: Recorder,
    /// Each unanswered request with the time at which it is next sent, by id.
    requests: BTreeMap<u64, (Request, u64)>,
    next_id: u64,
    /// The orders that a gateway has acknowledged and that are not final, with their gateways.
    open_orders: BTreeMap<String, PublicKey>,
    /// The greatest height of a receipt or a deposit so far.
    pub max_receipt_height: u64,
    /// The least height of any balances, whatever `min_height` the call had.
    pub min_balance_height: u64,
    /// Whether every note must be readable, as it is once no claim is open.
    pub is_quiescent: bool,
}

impl Application {
    pub fn new(workload: Rc<Workload>, oracle: SharedOracle, recorder: Recorder) -> Self {
        let mut application = Self {
            workload: workload.clone(),
            oracle,
            recorder,
            requests: BTreeMap::new(),
            next_id: 0,
            open_orders: BTreeMap::new(),
            max_receipt_height: 0,
            min_balance_height: 0,
            is_quiescent: false,
        };
        GATEWAYS.into_iter().for_each(|gateway| application.poll_events(get_key(gateway), None));
        workload.opening_deposits.iter().for_each(|deposit| application.schedule_deposit(0, deposit));
        application
    }

    /// Schedules the orders and payments, whose times count from `start_ms`.
    pub fn start_trading(&mut self, start_ms: u64) {
        let workload = self.workload.clone();
        for (order_id, planned) in
            workload.orders.iter().filter(|(_, planned)| planned.client != LYING_CLIENT)
        {
            self.schedule_order(start_ms + planned.time_ms, order_id);
        }
        for planned in &workload.payments {
            let member = get_member(planned.member);
            let call = Call::SubmitPayment { member: member.id.clone(), payment: planned.payment.clone() };
            self.schedule_request(start_ms + planned.time_ms, Request::Gateway(member.gateway, call));
        }
        self.schedule_deposit(start_ms + workload.late_deposit.0, &workload.late_deposit.1);
    }

    pub fn read_all_balances(&mut self, min_height: u64) {
        CLIENTS.into_iter().chain(DEALERS).for_each(|member| self.read_balances(member, min_height));
    }

    /// Describes each order that is not final, and each call other than a poll that has no reply.
    pub fn list_unfinished(&self) -> impl Iterator<Item = &str> {
        let calls = self.requests.values().filter_map(|(request, _)| match request {
            Request::Gateway(_, Call::PollEvents(_)) => None,
            Request::Gateway(_, Call::SubmitOrder { order, .. }) => Some(order.order_id.as_str()),
            Request::Gateway(_, Call::SubmitPayment { payment, .. }) => Some(payment.payment_id.as_str()),
            Request::Gateway(_, Call::GetBalances { .. }) => Some("a read of balances"),
            Request::Gateway(..) => Some("a quote"),
            Request::Issuer(_) => Some("a deposit"),
        });
        calls.chain(self.open_orders.keys().map(String::as_str))
    }

    pub fn run_step(&mut self, simulation: &mut Simulation) {
        let (operator, now_ms) = (get_key(OPERATOR), simulation.get_time_ms());
        for envelope in simulation.take_messages(operator) {
            let result = self.handle_response(&envelope);
            self.recorder.report_result(result);
        }
        for (&request_id, (request, due_ms)) in
            self.requests.iter_mut().filter(|(_, (_, due_ms))| *due_ms <= now_ms)
        {
            *due_ms = now_ms + RESEND_INTERVAL_MS;
            let envelope = match request {
                Request::Gateway(gateway, call) => {
                    Envelope::new(*gateway, &GatewayRequest(vec![(request_id, call.clone())]))
                }
                Request::Issuer(call) => {
                    Envelope::new(get_key(ISSUER), &IssuerRequest { request_id, call: call.clone() })
                }
            };
            simulation.send_message(operator, envelope);
        }
    }

    fn schedule_request(&mut self, time_ms: u64, request: Request) {
        self.next_id += 1;
        self.requests.insert(self.next_id, (request, time_ms));
    }

    fn schedule_deposit(&mut self, time_ms: u64, issuance: &Issuance) {
        let call = IssuerCall::Issue {
            operation_id: format!("deposit-{}", self.next_id),
            issuance: issuance.clone(),
        };
        self.schedule_request(time_ms, Request::Issuer(call));
    }

    fn schedule_order(&mut self, time_ms: u64, order_id: &str) {
        let planned = &self.workload.orders[order_id];
        let client = get_member(planned.client);
        let call = Call::SubmitOrder { member: client.id.clone(), order: planned.order.clone() };
        self.schedule_request(time_ms, Request::Gateway(client.gateway, call));
    }

    fn poll_events(&mut self, gateway: PublicKey, cursor: Option<EventCursor>) {
        let poll = EventPoll { cursor, with_receipts: true, cached_heights: Vec::new() };
        self.schedule_request(0, Request::Gateway(gateway, Call::PollEvents(poll)));
    }

    fn read_balances(&mut self, member: &str, min_height: u64) {
        let member = get_member(member);
        let call = Call::GetBalances { member: member.id.clone(), min_height };
        self.schedule_request(0, Request::Gateway(member.gateway, call));
    }

    fn handle_response(&mut self, envelope: &Envelope) -> CheckResult {
        if envelope.channel == Channel::GatewayResponse {
            let GatewayResponse(replies) = envelope.decode().expect("a gateway's response decodes");
            return replies.into_iter().try_for_each(|(call_id, reply)| self.handle_reply(call_id, reply));
        }
        let IssuerResponse { request_id, result } = envelope.decode().expect("the issuer's response decodes");
        match result {
            Ok(IssuerReply::Issued { height }) => {
                self.requests.remove(&request_id);
                self.max_receipt_height = self.max_receipt_height.max(height);
                Ok(())
            }
            Err(IssuerError::Busy) => Ok(()),
            result => Err((Promise::Outcome, format!("a deposit ended as {result:?}"))),
        }
    }

    fn handle_reply(&mut self, call_id: u64, reply: Result<Reply, ApiError>) -> CheckResult {
        let Some((Request::Gateway(gateway, call), _)) = self.requests.remove(&call_id) else {
            return Ok(());
        };
        match (call, reply) {
            // A request that has ended by then needs no answer.
            (
                Call::Quote { .. } | Call::Decline { .. },
                Ok(_) | Err(ApiError { code: ErrorCode::NotFound, .. }),
            ) => Ok(()),
            (call, Err(ApiError { code: ErrorCode::Unavailable | ErrorCode::Overloaded, .. })) => {
                self.schedule_request(
                    self.recorder.get_time_ms() + RETRY_DELAY_MS,
                    Request::Gateway(gateway, call),
                );
                Ok(())
            }
            (_, Ok(Reply::Events(batch))) => self.handle_events(gateway, batch),
            (Call::SubmitOrder { member, order }, Ok(Reply::Order(report))) => {
                if !self.oracle.borrow().has_outcome(&order.order_id) {
                    self.open_orders.insert(order.order_id, gateway);
                    return self.handle_status(member.as_str(), &report.status, report.receipt.as_deref());
                }
                Ok(())
            }
            (Call::SubmitPayment { member, .. }, Ok(Reply::Receipt(receipt))) => {
                self.read_balances(member.as_str(), receipt.get_header().height);
                self.handle_receipt(&receipt)
            }
            (Call::GetBalances { member, min_height }, Ok(Reply::Balances(balances))) => {
                let count = balances.unreadable_note_count;
                require!(P11, count == 0 || !self.is_quiescent, "{member} has {count} unreadable notes");
                self.oracle.borrow().check_balances(
                    member.as_str(),
                    min_height.max(self.min_balance_height),
                    &balances,
                )
            }
            (Call::SubmitOrder { order, .. }, reply) => {
                Err((Promise::Outcome, format!("{} got {reply:?}", order.order_id)))
            }
            (_, reply) => Err((Promise::Outcome, format!("a valid call got {reply:?}"))),
        }
    }

    fn handle_events(&mut self, gateway: PublicKey, batch: EventBatch) -> CheckResult {
        self.poll_events(gateway, Some(batch.next_cursor));
        if batch.is_reset {
            let lost_orders: Vec<_> = self.open_orders.extract_if(.., |_, host| *host == gateway).collect();
            lost_orders.iter().for_each(|(order_id, _)| self.schedule_order(0, order_id));
        }
        for MemberEvent { member, kind, receipt } in batch.unpack_events(&mut BTreeMap::new()) {
            match kind {
                EventKind::Order(status) => {
                    self.handle_status(member.as_str(), &status, receipt.as_deref())?
                }
                EventKind::Request(request) => {
                    let (planned, request_id) =
                        (&self.workload.orders[&request.reference], request.request_id);
                    let call = match planned.get_prices(member.as_str()) {
                        Some(prices) => {
                            Call::Quote { member, request_id, prices: prices.clone(), lifetime_ms: None }
                        }
                        None if planned.silent_dealer == Some(member.as_str()) => continue,
                        None => Call::Decline { member, request_id },
                    };
                    self.schedule_request(0, Request::Gateway(gateway, call));
                }
                EventKind::Quote { state, nullifier, .. } => {
                    self.recorder.append_log(format_args!("{member}: quote for {nullifier:.8} is {state:?}"));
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

    fn handle_status(
        &mut self,
        client: &str,
        status: &OrderStatus,
        receipt: Option<&Receipt>,
    ) -> CheckResult {
        let OrderStatus { order_id, nullifier, state, .. } = status;
        match state {
            OrderState::Traded(trade) => {
                self.recorder.append_log(format_args!("{order_id} is {:?}", trade.stage))
            }
            _ => self.recorder.append_log(format_args!("{order_id} ({nullifier:.8}) is {state:?}")),
        }
        receipt.into_iter().try_for_each(|receipt| self.handle_receipt(receipt))?;
        if !status.is_final() {
            return Ok(());
        }
        if let OrderState::Traded(_) = state {
            let receipt = receipt.ok_or((Promise::P1, format!("{order_id} is final without a receipt")))?;
            self.read_balances(client, receipt.get_header().height);
        }
        self.open_orders.remove(order_id);
        self.oracle.borrow_mut().check_outcome(status)
    }
}
