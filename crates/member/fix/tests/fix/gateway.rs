//! A model of a gateway and its ledger, whose trades a test starts and ends.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::{Digest, MerkleTree};
use vireo_gateway::{api::*, front_end::Credentials, resolve_date};
use vireo_market::{Market, MemberId, RequestLine, compute_principal};
use vireo_protocol::{
    CertifiedHeader, Event, NetworkId, Nullifier, Party, ProvedRecord, Receipt, Record, TradeReference,
};

use crate::fixture::{CLIENT, DEALER, parse_member};

/// Small, so that catching up takes several pages.
const PAGE_SIZE: usize = 3;
/// The dealer's default answer to a price request.
pub const REQUESTED_PRICE: &str = "1.0837";

#[derive(Clone)]
enum StreamEvent {
    Trade(TradeUpdate),
    Set(ObligationUpdate),
}

pub struct ModelGateway {
    network_id: NetworkId,
    pub market: Arc<Market>,
    credentials: Arc<Credentials>,
    certificate: Arc<CertifiedHeader>,
    pub orders: BTreeMap<(MemberId, String), (NewOrder, OrderStatus)>,
    streams: BTreeMap<MemberId, Vec<StreamEvent>>,
    /// The state of each booked trade, by order id.
    pub obligations: BTreeMap<String, ObligationState>,
    epoch: u64,
    events: Vec<MemberEvent>,
    /// The quotes and declines, in order.
    pub answers: Vec<Call>,
    /// That of the first quote which each request has taken.
    quote_lifetimes_ms: BTreeMap<Digest, Option<u64>>,
    pub quote_reply: Result<QuoteState, ApiError>,
    pub order_error: Option<ErrorCode>,
    /// Replaces the accrued interest of each line.
    pub accrued: Option<i64>,
    pub requested_price: &'static str,
    /// While it is true, only [`Call::HoldOrder`] gets a reply.
    pub is_catching_up: bool,
}

impl ModelGateway {
    pub fn new(
        network_id: NetworkId,
        market: Arc<Market>,
        credentials: Arc<Credentials>,
        certificate: CertifiedHeader,
    ) -> Self {
        let (orders, streams, events, answers) = Default::default();
        let (certificate, quote_reply) = (Arc::new(certificate), Ok(QuoteState::Sent));
        Self {
            network_id,
            market,
            credentials,
            certificate,
            orders,
            streams,
            obligations: BTreeMap::new(),
            epoch: 1,
            events,
            answers,
            quote_lifetimes_ms: BTreeMap::new(),
            quote_reply,
            order_error: None,
            accrued: None,
            requested_price: REQUESTED_PRICE,
            is_catching_up: false,
        }
    }

    /// Sets the Unix time of the following trades.
    pub fn set_wall_time(&mut self, wall_time_ms: u64) {
        Arc::make_mut(&mut self.certificate).header.wall_time_ms = wall_time_ms;
    }

    /// Loses the event buffer, as a restart does.
    pub fn drop_events(&mut self) {
        self.epoch += 1;
        self.events.clear();
    }

    pub fn emit_event(&mut self, member: &str, kind: EventKind) {
        self.events.push(MemberEvent { member: parse_member(member), kind, receipt: None });
    }

    /// Returns `None` for a call that must wait.
    pub fn answer_call(&mut self, call: &Call) -> Option<Result<Reply, ApiError>> {
        if self.is_catching_up && !matches!(call, Call::HoldOrder { .. }) {
            return None;
        }
        Some(match call.clone() {
            Call::SubmitOrder { member, order } | Call::ResumeOrder { member, order } => {
                self.submit_order(member, order)
            }
            Call::SubmitCancelledOrder { member, order } => {
                let order_id = order.order_id.clone();
                match self.submit_order(member.clone(), order) {
                    Ok(_) => return self.answer_call(&Call::CancelOrder { member, order_id }),
                    error => error,
                }
            }
            Call::CheckOrder { member, order } => {
                if self.orders.contains_key(&(member.clone(), order.order_id.clone())) {
                    return Some(
                        self.submit_order(member, order).map(|_| Reply::OrderChecked { is_new: false }),
                    );
                }
                self.check_order(&order).map(|()| Reply::OrderChecked { is_new: true })
            }
            Call::CancelOrder { member, order_id } => {
                let status =
                    self.orders.get_mut(&(member.clone(), order_id.clone())).map(|(_, status)| status);
                if let Some(status) = status.filter(|status| status.state == OrderState::Open) {
                    status.state = OrderState::Failed { failure: Failure::Cancelled, is_final: false };
                }
                self.get_order(member, order_id)
            }
            Call::HoldOrder { .. } => Ok(Reply::OrderHeld),
            Call::GetOrder { member, order_id } => self.get_order(member, order_id),
            Call::ListTradeUpdates { member, first_sequence } => {
                let stream = self.streams.entry(member).or_default();
                let (mut updates, mut obligations) = (Vec::new(), Vec::new());
                for event in stream.iter().skip(first_sequence as usize).take(PAGE_SIZE).cloned() {
                    match event {
                        StreamEvent::Trade(update) => updates.push(update),
                        StreamEvent::Set(update) => obligations.push(update),
                    }
                }
                let (next_sequence, event_count) =
                    (first_sequence + (updates.len() + obligations.len()) as u64, stream.len() as u64);
                Ok(Reply::TradeUpdates(TradeUpdates {
                    updates,
                    payments: Vec::new(),
                    obligations,
                    next_sequence,
                    event_count,
                }))
            }
            Call::GetObligation { nullifier, .. } => {
                let (order, _) =
                    self.orders.values().find(|(_, status)| status.nullifier == nullifier).unwrap();
                Ok(Reply::Obligation(ObligationStatus {
                    nullifier,
                    party: Party::Client,
                    counterparty: None,
                    lines: Vec::new(),
                    settlement_date: None,
                    due_date: None,
                    state: self.obligations[&order.order_id],
                    reason: None,
                    cancellation: None,
                    release_count: 0,
                    booking_sequence: 0,
                }))
            }
            Call::RequestPrices { order, .. } => {
                let instrument = self.market.get_instrument(&order.lines[0].instrument).unwrap();
                let line = RequestLine {
                    instrument: instrument.id.clone(),
                    quantity: order.lines[0].quantity,
                    accrued: 0,
                };
                let prices = vec![
                    line.compute_signed_price(instrument.parse_price(self.requested_price).unwrap()).unwrap(),
                ];
                let answer = PriceAnswer::Quoted { quote_id: Digest::default(), prices, valid_for_ms: 1_000 };
                Ok(Reply::Prices(PriceReport { order, answers: vec![(parse_member(DEALER), answer)] }))
            }
            Call::PollEvents(poll) => Ok(Reply::Events(self.poll_events(&poll)?)),
            Call::Quote { .. } | Call::Decline { .. } => {
                self.answers.push(call.clone());
                if let (Call::Quote { request_id, lifetime_ms, .. }, Ok(_)) = (call, &self.quote_reply)
                    && self.quote_lifetimes_ms.entry(*request_id).or_insert(*lifetime_ms) != lifetime_ms
                {
                    return Some(Err(ApiError::new(ErrorCode::Conflict, "QuoteReqID has another answer")));
                }
                self.quote_reply.clone().map(Reply::Quote)
            }
            _ => panic!("the acceptor made an unexpected call"),
        })
    }

    /// Trades the client's order with the dealer, at `price` for every line.
    pub fn start_trade(&mut self, order_id: &str, price: &str) {
        let (order, status) = self.orders[&(parse_member(CLIENT), order_id.to_owned())].clone();
        assert_eq!(status.state, OrderState::Open);
        let settlement_date = if order.mode.is_netted() {
            resolve_date(&self.market, &order).unwrap()
        } else {
            self.market.settlement_date
        };
        let create_line = |NewOrderLine { instrument, side, quantity, .. }| {
            let listed = self.market.get_instrument(&instrument).unwrap();
            let price = listed.parse_price(price).unwrap();
            let principal = compute_principal(quantity, price).unwrap();
            let accrued = listed.compute_accrued(quantity, settlement_date).unwrap();
            let accrued = self.accrued.unwrap_or(accrued);
            TradeLine {
                instrument,
                side,
                quantity,
                price,
                principal,
                accrued,
                cash: principal.strict_add_signed(accrued),
                settlement_date,
            }
        };
        let accepted = LedgerPosition { height: 7, ledger_time_ms: 700 };
        let trade = TradeStatus {
            nullifier: status.nullifier,
            party: Party::Client,
            counterparty: Some(parse_member(DEALER)),
            venue: 0,
            mode: order.mode.get_ledger_mode(),
            lines: order.lines.into_iter().map(create_line).collect(),
            accepted,
            challenge_deadline_ledger_ms: None,
            was_challenged: false,
            stage: match order.mode {
                OrderMode::Optimistic => TradeStage::Pending,
                OrderMode::Proven => TradeStage::Settled(accepted),
                OrderMode::Netted(_) => TradeStage::Booked(accepted),
            },
        };
        self.obligations.extend(trade.is_netted().then(|| (order_id.to_owned(), ObligationState::Scheduled)));
        self.record_trade(order_id, trade, TradeChange::Started);
    }

    pub fn advance_trade(&mut self, order_id: &str, stage: TradeStage) {
        let OrderState::Traded(trade) = self.get_status(order_id).state.clone() else {
            panic!("{order_id} has no trade")
        };
        let nullifier = trade.nullifier;
        self.record_trade(order_id, TradeStatus { stage, ..trade }, |_| TradeChange::Advanced {
            nullifier,
            stage,
        });
    }

    /// Records one event of a set that holds the obligations of `order_ids`.
    pub fn advance_obligations(&mut self, order_ids: &[&str], step: ObligationStep) {
        let (height, wall_time_ms) = (9, self.certificate.header.wall_time_ms);
        let position = LedgerPosition { height, ledger_time_ms: 900 };
        let end = ObligationEnd { position, wall_time_ms, tender_sequence: 0, final_sequence: 0 };
        let state = match step {
            ObligationStep::Settled => ObligationState::Settled(end),
            ObligationStep::Cancelled => ObligationState::Cancelled(end),
            _ => ObligationState::Scheduled,
        };
        self.obligations.extend(order_ids.iter().map(|id| ((*id).to_owned(), state)));
        let nullifiers = Vec::from_iter(order_ids.iter().map(|id| self.get_status(id).nullifier));
        for member in [CLIENT, DEALER] {
            let stream = self.streams.entry(parse_member(member)).or_default();
            let (sequence, is_own_set, nullifiers) =
                (stream.len() as u64, member == CLIENT, nullifiers.clone());
            let update = ObligationUpdate { sequence, height, wall_time_ms, step, is_own_set, nullifiers };
            stream.push(StreamEvent::Set(update.clone()));
            self.emit_event(member, EventKind::Obligations(update));
        }
    }

    pub fn fail_order(&mut self, order_id: &str, failure: Failure, is_final: bool) {
        let status = self.get_status(order_id);
        status.state = OrderState::Failed { failure, is_final };
        let event = EventKind::Order(status.clone());
        self.emit_event(CLIENT, event);
    }

    pub fn get_terms(&self, order_id: &str) -> &NewOrder {
        &self.orders[&(parse_member(CLIENT), order_id.to_owned())].0
    }

    pub fn get_status(&mut self, order_id: &str) -> &mut OrderStatus {
        &mut self.orders.get_mut(&(parse_member(CLIENT), order_id.to_owned())).unwrap().1
    }

    fn record_trade(
        &mut self,
        order_id: &str,
        trade: TradeStatus,
        create_change: impl Fn(TradeStatus) -> TradeChange,
    ) {
        self.get_status(order_id).state = OrderState::Traded(trade.clone());
        let order_event = EventKind::Order(self.get_status(order_id).clone());
        let dealer_trade =
            TradeStatus { party: Party::Dealer, counterparty: Some(parse_member(CLIENT)), ..trade.clone() };
        for (member, kind, trade) in
            [(CLIENT, order_event, trade), (DEALER, EventKind::Trade(dealer_trade.clone()), dealer_trade)]
        {
            let member = parse_member(member);
            let sequence = self.streams.entry(member.clone()).or_default().len() as u64;
            let receipt = self.create_receipt(&member, trade.nullifier, sequence);
            let update = TradeUpdate {
                order_alias: None,
                sequence,
                height: receipt.get_header().height,
                order_id: (trade.party == Party::Client).then(|| order_id.to_owned()),
                wall_time_ms: receipt.get_header().wall_time_ms,
                change: create_change(trade),
            };
            self.streams.get_mut(&member).unwrap().push(StreamEvent::Trade(update));
            self.events.push(MemberEvent { member, kind, receipt: Some(Arc::new(receipt)) });
        }
    }

    /// The acceptor reads only the position and the time of a receipt.
    fn create_receipt(&self, member: &MemberId, nullifier: Nullifier, sequence: u64) -> Receipt {
        let account = self.market.get_member(member).unwrap().address.account;
        let reference = TradeReference {
            nullifier,
            trade_digest: Digest::default(),
            client: account,
            dealer: account,
            venue: 0,
        };
        let record = Record {
            event: Event::ClaimSettled { reference, was_challenged: false },
            sequences: vec![sequence],
        };
        let path = MerkleTree::new(vec![Digest::default()]).create_path(0);
        Receipt { certificate: self.certificate.clone(), proved: ProvedRecord { record, path } }
    }

    fn check_order(&self, order: &NewOrder) -> Result<(), ApiError> {
        match self.order_error {
            Some(code) => Err(ApiError::new(code, "not accepted")),
            None if order.mode.is_netted() => resolve_date(&self.market, order).map(drop),
            None => Ok(()),
        }
    }

    fn submit_order(&mut self, member: MemberId, order: NewOrder) -> Result<Reply, ApiError> {
        let key = (member.clone(), order.order_id.clone());
        match self.orders.get(&key) {
            Some((original, _)) if !original.has_equal_terms(&order) => {
                return Err(ApiError::new(ErrorCode::Conflict, "in use"));
            }
            Some(_) => {}
            None => {
                self.check_order(&order)?;
                let identity = self
                    .credentials
                    .list_identities()
                    .iter()
                    .find(|identity| identity.member == member)
                    .unwrap();
                let nullifier = identity.compute_order_nullifier(&self.network_id, &key.1);
                let state = match order.received_unix_ms {
                    Some(0) => OrderState::Failed { failure: Failure::Expired, is_final: true },
                    _ => OrderState::Open,
                };
                let status = OrderStatus::new(key.1.clone(), nullifier, state);
                self.orders.insert(key.clone(), (order, status));
            }
        }
        self.get_order(key.0, key.1)
    }

    fn get_order(&self, member: MemberId, order_id: String) -> Result<Reply, ApiError> {
        let (_, status) =
            self.orders.get(&(member, order_id)).ok_or(ApiError::new(ErrorCode::NotFound, "unknown"))?;
        Ok(Reply::Order(OrderReport { status: status.clone(), receipt: None }))
    }

    fn poll_events(&self, poll: &EventPoll) -> Option<EventBatch> {
        let (cursor, end) =
            (poll.cursor.unwrap(), EventCursor { epoch: self.epoch, sequence: self.events.len() as u64 });
        let mut batch = EventBatch::new(end, cursor.epoch != self.epoch);
        let first_sequence = if cursor == EventCursor::END || !batch.is_reset { cursor.sequence } else { 0 };
        self.events.iter().skip(first_sequence as usize).for_each(|event| batch.push_event(event, poll));
        (cursor != end).then_some(batch)
    }
}
