//! The calls in progress, each of which is repeated until it has a reply.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_gateway::api::{Call, GatewayRequest, NewOrder};
use vireo_issuer::api::{Issuance, IssuerCall, IssuerRequest};
use vireo_protocol::wire::Envelope;

use crate::{
    directory::{ISSUER, get_key, get_member},
    workload::Operation,
};

const RESEND_INTERVAL_MS: u64 = 400;

pub enum Request {
    Gateway(PublicKey, Call),
    Operation(Operation),
    /// Repeats the id of an order whose trade is final, on its own terms or on others.
    RepeatedOrder {
        client: &'static str,
        order: NewOrder,
    },
    Supply,
}

impl Request {
    pub fn create_envelope(&self, request_id: u64) -> Envelope {
        let call_gateway = |gateway, call| Envelope::new(gateway, &GatewayRequest(vec![(request_id, call)]));
        let call_issuer = |call| Envelope::new(get_key(ISSUER), &IssuerRequest { request_id, call });
        match self {
            Self::Gateway(gateway, call) => call_gateway(*gateway, call.clone()),
            Self::RepeatedOrder { client, order } => {
                let client = get_member(client);
                call_gateway(
                    client.gateway,
                    Call::SubmitOrder { member: client.id.clone(), order: order.clone() },
                )
            }
            Self::Operation(Operation::Payment { member, payment }) => {
                let (member, payment) = (get_member(member), payment.clone());
                call_gateway(member.gateway, Call::SubmitPayment { member: member.id.clone(), payment })
            }
            Self::Operation(Operation::Deposit { operation_id, member, notes }) => {
                call_issuer(IssuerCall::Issue {
                    operation_id: operation_id.clone(),
                    issuance: Issuance::Deposit {
                        member: get_member(member).id.clone(),
                        notes: notes.clone(),
                    },
                })
            }
            Self::Supply => call_issuer(IssuerCall::GetSupply),
        }
    }

    /// Returns `None` for a poll, which never finishes.
    pub fn get_description(&self) -> Option<&str> {
        Some(match self {
            Self::Gateway(_, Call::PollEvents(_)) => return None,
            Self::Gateway(_, Call::SubmitOrder { order, .. }) | Self::RepeatedOrder { order, .. } => {
                &order.order_id
            }
            Self::Gateway(_, Call::GetOrder { order_id, .. } | Call::CancelOrder { order_id, .. }) => {
                order_id
            }
            Self::Gateway(_, Call::GetBalances { .. }) => "a read of balances",
            Self::Gateway(_, Call::SetKillSwitch { .. }) => "a kill switch",
            Self::Gateway(_, Call::SetCreditLimits { .. }) => "credit limits",
            Self::Gateway(_, Call::SetHolds { .. }) => "holds",
            Self::Gateway(..) => "a quote",
            Self::Operation(operation) => operation.get_id(),
            Self::Supply => "a read of the supply",
        })
    }
}

#[derive(Default)]
pub struct Calls {
    /// Each unanswered request with the time at which it is next sent, by id.
    requests: BTreeMap<u64, (Request, u64)>,
    next_id: u64,
}

impl Calls {
    pub fn schedule_request(&mut self, time_ms: u64, request: Request) {
        self.next_id += 1;
        self.requests.insert(self.next_id, (request, time_ms));
    }

    /// Schedules the call that `create_call` returns for the id of `member`.
    pub fn schedule_call(
        &mut self,
        time_ms: u64,
        member: &str,
        create_call: impl FnOnce(vireo_market::MemberId) -> Call,
    ) {
        let member = get_member(member);
        self.schedule_request(time_ms, Request::Gateway(member.gateway, create_call(member.id.clone())));
    }

    /// Returns the requests to send at `now_ms`, each with its id.
    pub fn take_due_requests(&mut self, now_ms: u64) -> impl Iterator<Item = (u64, &Request)> {
        self.requests.iter_mut().filter(move |(_, (_, due_ms))| *due_ms <= now_ms).map(
            move |(id, (request, due_ms))| {
                *due_ms = now_ms + RESEND_INTERVAL_MS;
                (*id, &*request)
            },
        )
    }

    pub fn remove_request(&mut self, request_id: u64) -> Option<Request> {
        self.requests.remove(&request_id).map(|(request, _)| request)
    }

    /// Stops repeating the submission of an order.
    pub fn remove_submissions(&mut self, order_id: &str) {
        self.requests.retain(|_, (request, _)| {
            !matches!(request, Request::Gateway(_, Call::SubmitOrder { order, .. }) if order.order_id == order_id)
        });
    }

    pub fn list_unfinished(&self) -> impl Iterator<Item = &str> {
        self.requests.values().filter_map(|(request, _)| request.get_description())
    }
}
