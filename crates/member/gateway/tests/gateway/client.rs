//! The asynchronous client over loopback sockets, against a scripted gateway.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{FutureExt, future::join_all};
use tokio::sync::mpsc::Receiver;
use vireo_gateway::api::*;
use vireo_protocol::{Mode, Nullifier, wire::Envelope};
use vireo_prover::testing::{derive_test_key, derive_test_keys};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::fixture::{CLIENT, MILLION, create_order, parse_member};

struct ScriptedGateway {
    endpoint: Endpoint,
    events: Receiver<TransportEvent>,
    calls: Vec<(u64, Call)>,
}

impl ScriptedGateway {
    async fn start() -> (Self, GatewayClient) {
        let config = EndpointConfig {
            listen_address: Some("127.0.0.1:0".parse().unwrap()),
            ..EndpointConfig::new(derive_test_keys("gateway").signing_key)
        };
        let (endpoint, events) = Endpoint::start(config).await.unwrap();
        let address = endpoint.get_listen_address().unwrap().to_string();
        let config =
            ClientConfig::new(derive_test_keys("api").signing_key, derive_test_key("gateway"), address);
        (Self { endpoint, events, calls: Vec::new() }, GatewayClient::start(config).await.unwrap())
    }

    async fn receive_calls(&mut self) {
        let event = tokio::time::timeout(Duration::from_secs(60), self.events.recv()).await.unwrap().unwrap();
        if let TransportEvent::Message(envelope) = event {
            self.calls.extend(envelope.decode::<GatewayRequest>().unwrap().0);
        }
    }

    /// Answers the next call that `is_expected` selects with `reply`.
    async fn answer_call(&mut self, is_expected: fn(&Call) -> bool, reply: Result<Reply, ApiError>) {
        let index = loop {
            if let Some(index) = self.calls.iter().position(|(_, call)| is_expected(call)) {
                break index;
            }
            self.receive_calls().await;
        };
        let response = GatewayResponse(vec![(self.calls.remove(index).0, reply)]);
        self.endpoint.send(Envelope::new(derive_test_key("api"), &response));
    }
}

fn create_status(state: OrderState) -> OrderStatus {
    OrderStatus::new("a".to_owned(), Nullifier([1; 32]), state)
}

#[tokio::test]
async fn repeat_an_unavailable_call_and_resubmit_open_orders_after_a_reset() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let mut stream = client.subscribe_events(true);
    let is_order = |call: &Call| matches!(call, Call::SubmitOrder { .. });
    let create_reply = |state| Ok(Reply::Order(OrderReport { status: create_status(state), receipt: None }));
    let final_state = OrderState::Failed { failure: Failure::NoTrade, is_final: true };

    let (report, ()) = tokio::join!(
        client.submit_order(parse_member(CLIENT), create_order("a", MILLION, Mode::Proven)),
        async {
            gateway.answer_call(is_order, Err(ApiError::new(ErrorCode::Unavailable, "catching up"))).await;
            gateway.answer_call(is_order, create_reply(OrderState::Open)).await;
        }
    );
    let batch = EventBatch::new(EventCursor { epoch: 2, sequence: 0 }, true);
    gateway.answer_call(|call| matches!(call, Call::PollEvents(_)), Ok(Reply::Events(batch))).await;
    gateway.answer_call(is_order, create_reply(final_state.clone())).await;

    assert_eq!(report.unwrap().status.state, OrderState::Open);
    assert_eq!(stream.receive_item().await, Ok(StreamItem::Reset));
    let event = MemberEvent {
        member: parse_member(CLIENT),
        kind: EventKind::Order(create_status(final_state)),
        receipt: None,
    };
    assert_eq!(stream.receive_item().await, Ok(StreamItem::Event(event)));
}

#[tokio::test]
async fn drop_the_events_that_the_reply_to_a_resubmitted_order_has_overtaken() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let mut stream = client.subscribe_events(false);
    let is_order = |call: &Call| matches!(call, Call::SubmitOrder { .. });
    let is_poll = |call: &Call| matches!(call, Call::PollEvents(_));
    let create_reply = |state| Ok(Reply::Order(OrderReport { status: create_status(state), receipt: None }));
    let create_event = |state| MemberEvent {
        member: parse_member(CLIENT),
        kind: EventKind::Order(create_status(state)),
        receipt: None,
    };
    let create_failure = |is_final| OrderState::Failed { failure: Failure::NoTrade, is_final };
    let (report, ()) = tokio::join!(
        client.submit_order(parse_member(CLIENT), create_order("a", MILLION, Mode::Proven)),
        gateway.answer_call(is_order, create_reply(OrderState::Open))
    );
    report.unwrap();

    let batch = EventBatch::new(EventCursor { epoch: 2, sequence: 0 }, true);
    gateway.answer_call(is_poll, Ok(Reply::Events(batch))).await;
    gateway.answer_call(is_order, create_reply(create_failure(true))).await;
    let mut batch = EventBatch::new(EventCursor { epoch: 2, sequence: 3 }, false);
    let poll = EventPoll { cursor: None, with_receipts: false, cached_heights: Vec::new() };
    for state in [OrderState::Open, create_failure(false), create_failure(true)] {
        batch.push_event(&create_event(state), &poll);
    }
    gateway.answer_call(is_poll, Ok(Reply::Events(batch))).await;

    assert_eq!(stream.receive_item().await, Ok(StreamItem::Reset));
    for _ in 0..2 {
        assert_eq!(stream.receive_item().await, Ok(StreamItem::Event(create_event(create_failure(true)))));
    }
}

#[tokio::test]
async fn report_no_refusal_of_an_order_whose_later_copy_was_accepted() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let report = OrderReport { status: create_status(OrderState::Open), receipt: None };
    let serve_copies = async {
        // The gateway stalls until the client has repeated its call.
        while gateway.calls.len() < 2 {
            gateway.receive_calls().await;
        }
        gateway.answer_call(|_| true, Err(ApiError::new(ErrorCode::Overloaded, "backlog"))).await;
        loop {
            gateway.answer_call(|_| true, Ok(Reply::Order(report.clone()))).await;
        }
    };
    tokio::select! {
        result = client.submit_order(parse_member(CLIENT), create_order("a", MILLION, Mode::Proven)) => {
            assert_eq!(result.as_ref(), Ok(&report));
        }
        () = serve_copies => {}
    }
}

#[tokio::test]
async fn report_no_refusal_of_an_acceptance_whose_later_copy_was_accepted() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let reply = Reply::Order(OrderReport { status: create_status(OrderState::Open), receipt: None });
    let (member, dealer) = (parse_member(CLIENT), parse_member("dealer"));
    let call = Call::AcceptPrice { member, order_id: "a".to_owned(), dealer, quote_id: Default::default() };
    let serve_copies = async {
        while gateway.calls.len() < 2 {
            gateway.receive_calls().await;
        }
        gateway.answer_call(|_| true, Err(ApiError::new(ErrorCode::Overloaded, "backlog"))).await;
        loop {
            gateway.answer_call(|_| true, Ok(reply.clone())).await;
        }
    };
    tokio::select! {
        result = client.send_call(call) => assert_eq!(result.as_ref(), Ok(&reply)),
        () = serve_copies => {}
    }
}

#[tokio::test]
async fn stop_repeating_a_setting_once_a_newer_one_is_confirmed() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let client = client.with_call_timeout(Duration::from_secs(30));
    let controls = Controls { is_kill_switch_on: true, ..Default::default() };
    let is_newer = |call: &Call| matches!(call, Call::SetKillSwitch { is_on: true, .. });

    let (older_result, newer_result, ()) = tokio::join!(
        biased;
        client.set_kill_switch(parse_member(CLIENT), false),
        client.set_kill_switch(parse_member(CLIENT), true),
        gateway.answer_call(is_newer, Ok(Reply::Controls(controls.clone())))
    );

    assert_eq!([older_result, newer_result], [Ok(controls.clone()), Ok(controls)]);
}

#[tokio::test]
async fn keep_the_date_of_a_control_in_each_of_its_copies() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let refusal = ApiError::new(ErrorCode::Conflict, "superseded");
    let is_dated = |call: &Call| matches!(call, Call::Dated(dated) if dated.arrival.time_us <= 7 && matches!(dated.call, Call::SetKillSwitch { .. }));

    let (result, ()) = tokio::join!(client.set_kill_switch(parse_member(CLIENT), false), async {
        gateway
            .answer_call(
                |call| *call == Call::GetArrivalTime,
                Ok(Reply::ArrivalTime(Arrival { clock_id: 1, time_us: 7 })),
            )
            .await;
        gateway.answer_call(is_dated, Err(ApiError::new(ErrorCode::Unavailable, "starting"))).await;
        gateway.answer_call(is_dated, Err(refusal.clone())).await;
    });

    assert_eq!(result, Err(refusal));
}

#[tokio::test]
async fn date_a_control_by_its_age_on_the_clock_of_a_successor() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let create_reading = |clock_id| Ok(Reply::ArrivalTime(Arrival { clock_id, time_us: 1 << 40 }));
    let has_first_date = |call: &Call| matches!(call, Call::Dated(dated) if dated.arrival.clock_id == 1);
    let has_second_date = |call: &Call| matches!(call, Call::Dated(dated) if dated.arrival.clock_id == 2 && dated.arrival.time_us <= (1 << 40) - 100_000);

    let (result, ()) = tokio::join!(client.set_kill_switch(parse_member(CLIENT), false), async {
        gateway.answer_call(|call| *call == Call::GetArrivalTime, create_reading(1)).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        gateway.answer_call(has_first_date, Err(ApiError::new(ErrorCode::Unavailable, "stopping"))).await;
        gateway.answer_call(has_first_date, create_reading(2)).await;
        gateway.answer_call(has_second_date, Ok(Reply::Controls(Controls::default()))).await;
    });

    assert_eq!(result, Ok(Controls::default()));
}

#[tokio::test]
async fn deliver_events_while_a_resubmission_has_no_reply() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let mut stream = client.subscribe_events(false);
    let is_poll = |call: &Call| matches!(call, Call::PollEvents(_));
    let reply = Reply::Order(OrderReport { status: create_status(OrderState::Open), receipt: None });
    let (report, ()) = tokio::join!(
        client.submit_order(parse_member(CLIENT), create_order("a", MILLION, Mode::Proven)),
        gateway.answer_call(|call| matches!(call, Call::SubmitOrder { .. }), Ok(reply))
    );
    report.unwrap();
    let batch = EventBatch::new(EventCursor { epoch: 2, sequence: 0 }, true);
    gateway.answer_call(is_poll, Ok(Reply::Events(batch))).await;
    assert_eq!(stream.receive_item().await, Ok(StreamItem::Reset));

    let status = OrderStatus::new("b".to_owned(), Nullifier([2; 32]), OrderState::Open);
    let event = MemberEvent { member: parse_member(CLIENT), kind: EventKind::Order(status), receipt: None };
    let mut batch = EventBatch::new(EventCursor { epoch: 2, sequence: 1 }, false);
    batch.push_event(&event, &EventPoll { cursor: None, with_receipts: false, cached_heights: Vec::new() });
    let answer = gateway.answer_call(is_poll, Ok(Reply::Events(batch)));
    tokio::time::timeout(Duration::from_secs(60), answer).await.expect("the client has stopped polling");
    assert_eq!(stream.receive_item().await, Ok(StreamItem::Event(event)));
}

fn is_submission(call: &Call) -> bool {
    matches!(call, Call::SubmitOrder { .. })
}

fn is_event_poll(call: &Call) -> bool {
    matches!(call, Call::PollEvents(_))
}

fn create_open_status(order_id: &str) -> OrderStatus {
    OrderStatus::new(order_id.to_owned(), Nullifier([1; 32]), OrderState::Open)
}

/// Returns a batch with an event for each of `order_ids`.
fn create_batch(order_ids: &[String], is_reset: bool) -> Result<Reply, ApiError> {
    let mut batch = EventBatch::new(EventCursor { epoch: 2, sequence: order_ids.len() as u64 }, is_reset);
    let poll = EventPoll { cursor: None, with_receipts: false, cached_heights: Vec::new() };
    for order_id in order_ids {
        let kind = EventKind::Order(create_open_status(order_id));
        batch.push_event(&MemberEvent { member: parse_member(CLIENT), kind, receipt: None }, &poll);
    }
    Ok(Reply::Events(batch))
}

impl ScriptedGateway {
    /// Accepts every submission for `duration`, and returns their order ids.
    async fn accept_orders(&mut self, duration: Duration) -> BTreeSet<String> {
        let mut order_ids = BTreeSet::new();
        let accept_calls = async {
            loop {
                let mut replies = Vec::new();
                for (call_id, call) in self.calls.extract_if(.., |(_, call)| is_submission(call)) {
                    let Call::SubmitOrder { order, .. } = call else { unreachable!() };
                    let report = OrderReport { status: create_open_status(&order.order_id), receipt: None };
                    replies.push((call_id, Ok(Reply::Order(report))));
                    order_ids.insert(order.order_id);
                }
                self.endpoint.send(Envelope::new(derive_test_key("api"), &GatewayResponse(replies)));
                self.receive_calls().await;
            }
        };
        _ = tokio::time::timeout(duration, accept_calls).await;
        order_ids
    }
}

#[tokio::test]
async fn resubmit_few_of_the_open_orders_that_a_restarted_gateway_reports() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let mut stream = client.subscribe_events(false);
    let order_ids = Vec::from_iter((0..2_000).map(|index| index.to_string()));
    let submit_order =
        |id: &String| client.submit_order(parse_member(CLIENT), create_order(id, MILLION, Mode::Proven));
    tokio::select! {
        _ = join_all(order_ids.iter().map(submit_order)) => {}
        _ = gateway.accept_orders(Duration::from_secs(60)) => panic!("the submissions have timed out"),
    }

    gateway.answer_call(is_event_poll, create_batch(&[], true)).await;
    gateway.answer_call(is_event_poll, create_batch(&order_ids, false)).await;
    for _ in 0..=order_ids.len() {
        stream.receive_item().await.unwrap();
    }

    let resubmission_count = gateway.accept_orders(Duration::from_secs(1)).await.len();
    assert!(resubmission_count <= 256, "resubmission_count is {resubmission_count}");
}

#[tokio::test]
async fn resubmit_no_order_whose_submission_is_refused_after_a_reset() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let mut stream = client.subscribe_events(false);
    let refuse_after_reset = async {
        while !gateway.calls.iter().any(|(_, call)| is_submission(call)) {
            gateway.receive_calls().await;
        }
        gateway.answer_call(is_event_poll, create_batch(&[], true)).await;
        assert_eq!(stream.receive_item().await, Ok(StreamItem::Reset));
        loop {
            gateway.answer_call(is_submission, Err(ApiError::new(ErrorCode::Overloaded, "backlog"))).await;
        }
    };
    tokio::select! {
        result = client.submit_order(parse_member(CLIENT), create_order("a", MILLION, Mode::Proven)) => {
            assert_eq!(result.unwrap_err().code, ErrorCode::Overloaded);
        }
        () = refuse_after_reset => {}
    }

    assert_eq!(gateway.accept_orders(Duration::from_secs(1)).await, BTreeSet::new());
}

#[tokio::test]
async fn queue_a_whole_batch_of_events_without_yielding() {
    let (mut gateway, client) = ScriptedGateway::start().await;
    let mut stream = client.subscribe_events(false);
    let order_ids = Vec::from_iter((0..2_000).map(|index| index.to_string()));
    gateway.answer_call(is_event_poll, create_batch(&order_ids, false)).await;

    stream.receive_item().await.unwrap();

    // The runtime has one thread, so the client's task does not run meanwhile.
    let queued_items =
        std::iter::from_fn(|| tokio::task::unconstrained(stream.receive_item()).now_or_never());
    assert_eq!(queued_items.count(), order_ids.len() - 1);
}
