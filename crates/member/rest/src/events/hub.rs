//! Polls the core once for all members, and keeps each member's recent events for its subscriptions.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use vireo_gateway::{
    api::{
        EventCursor, EventKind, EventPoll, GatewayClient, MemberEvent, OrderState, OrderStatus, TradeUpdate,
    },
    front_end::{Directory, RECONNECTION_PERIOD, Readiness},
};
use vireo_market::{Market, MemberId};

use super::Cursor;
use crate::{
    error::Result,
    model::{EventBody, Order, Quote, QuoteRequest},
};

/// For all members together. A package counts once for each of its lines, and a set for each of its obligations.
///
/// An open request and the events after it are retained beyond this limit, so for at most one quote timeout.
const MAX_RETAINED_LINES: usize = 1 << 17;

struct QueuedEvent {
    /// In the core's stream.
    sequence: u64,
    /// When the auction of a request that arrives with this event closes.
    deadline: Instant,
    body: Arc<EventBody>,
}

/// A reader's cursor counts only the events of its own queue, since the core's would reveal other members' activity.
pub(super) struct Queue {
    /// The queue has every event of its member from this position in the core's stream on.
    start: EventCursor,
    /// The readers' sequence of the first of `events`.
    first_sequence: u64,
    events: VecDeque<QueuedEvent>,
}

impl Queue {
    /// Returns the events from a reader's `cursor` on, or `None` if some may be missing.
    pub fn list_events(&self, cursor: EventCursor) -> Option<impl Iterator<Item = (u64, &Arc<EventBody>)>> {
        let first_index = cursor.sequence.checked_sub(self.first_sequence)? as usize;
        (cursor.epoch == self.start.epoch && first_index <= self.events.len())
            .then(|| (cursor.sequence..).zip(self.events.range(first_index..).map(|event| &event.body)))
    }

    /// Returns the reader's cursor for `core_cursor`, which the hub has reached, or `None` if events may be missing.
    fn convert_cursor(&self, core_cursor: EventCursor) -> Option<EventCursor> {
        let index = self.events.partition_point(|event| event.sequence < core_cursor.sequence);
        (core_cursor.epoch == self.start.epoch && core_cursor.sequence >= self.start.sequence)
            .then_some(EventCursor { sequence: self.first_sequence + index as u64, ..core_cursor })
    }

    /// Moves a reader's `cursor` back to the oldest earlier request whose auction is still open, or to as recent a quote
    /// event, which no replay has. After a start, all events count as recent for as long as programs reconnect.
    ///
    /// The reader had the ledger events below `ledger_sequence` before its replay, and so the `matched` that precedes a trade's.
    pub fn include_recent_events(&self, cursor: EventCursor, ledger_sequence: u64) -> EventCursor {
        let (now, mut sequence, mut is_successor_read) = (Instant::now(), cursor.sequence, false);
        for (index, event) in
            self.events.iter().enumerate().rev().take_while(|(_, event)| now < event.deadline)
        {
            if matches!(
                (&*event.body, is_successor_read),
                (EventBody::Request(_), _) | (EventBody::Quote(_), false)
            ) {
                sequence = sequence.min(self.first_sequence + index as u64);
            }
            is_successor_read = event.body.get_ledger_sequence().is_some_and(|other| other < ledger_sequence);
        }
        EventCursor { sequence, ..cursor }
    }

    fn evict_oldest_event(&mut self) {
        let event = self.events.pop_front().expect("each arrival is in its queue");
        self.start.sequence = event.sequence + 1;
        self.first_sequence += 1;
    }

    /// Skips one sequence, so that no earlier cursor stays valid.
    fn clear_events(&mut self, start: EventCursor) {
        self.first_sequence += self.events.len() as u64 + 1;
        (self.start, self.events) = (start, VecDeque::new());
    }
}

/// The queue and the line count of each retained event, oldest first.
#[derive(Default)]
struct Arrivals {
    events: VecDeque<(watch::Sender<Queue>, usize)>,
    line_count: usize,
}

impl Arrivals {
    fn push_event(&mut self, queue: watch::Sender<Queue>, event: QueuedEvent, line_count: usize) {
        queue.send_modify(|queue| queue.events.push_back(event));
        self.events.push_back((queue, line_count));
        self.line_count += line_count;
    }

    fn evict_events(&mut self, now: Instant) {
        let is_open_request =
            |event: &QueuedEvent| matches!(*event.body, EventBody::Request(_)) && now < event.deadline;
        while let Some((queue, line_count)) = self.events.pop_front_if(|(queue, _)| {
            self.line_count > MAX_RETAINED_LINES
                && !queue.borrow().events.front().is_some_and(is_open_request)
        }) {
            self.line_count -= line_count;
            queue.send_if_modified(|queue| {
                queue.evict_oldest_event();
                false
            });
        }
    }
}

struct Queues {
    /// Where every queue started when it was last cleared, which is also the start of a new one.
    start: EventCursor,
    by_member: HashMap<MemberId, watch::Sender<Queue>>,
}

pub(crate) struct Hub {
    client: GatewayClient,
    directory: watch::Receiver<Directory>,
    readiness: Readiness,
    queues: Mutex<Queues>,
    /// The sequence of the first event that no queue has received yet.
    next_sequence: watch::Sender<u64>,
    /// Polling starts with the first subscription, so a gateway without one pays nothing for it.
    started: OnceCell<()>,
}

impl Hub {
    pub fn new(client: GatewayClient, directory: watch::Receiver<Directory>, readiness: Readiness) -> Self {
        let queues = Mutex::new(Queues { start: EventCursor::END, by_member: HashMap::new() });
        Self {
            client,
            directory,
            readiness,
            queues,
            next_sequence: watch::Sender::new(0),
            started: OnceCell::new(),
        }
    }

    fn get_queue(&self, member: &MemberId) -> watch::Sender<Queue> {
        let Queues { start, by_member } = &mut *self.queues.lock();
        let create_queue =
            || watch::Sender::new(Queue { start: *start, first_sequence: 0, events: VecDeque::new() });
        by_member.entry(member.clone()).or_insert_with(create_queue).clone()
    }

    /// Returns the queue of `member`, whose start is no later than any stream head that is read afterwards.
    pub(super) async fn subscribe(self: &Arc<Self>, member: &MemberId) -> Result<watch::Receiver<Queue>> {
        let start_polling = async || -> Result<()> {
            let mut cursor = self.client.get_stream_head(member.clone(), 0).await?.live_cursor;
            let reconnection_end = self.readiness.wait_until_ready().await + RECONNECTION_PERIOD;
            // The core emits the requests that arrived during a restart before any reader can subscribe.
            if Instant::now() < reconnection_end + self.get_quote_timeout() {
                cursor.sequence = 0;
            }
            self.clear_queues(cursor);
            tokio::spawn(self.clone().poll_events(cursor, reconnection_end));
            Ok(())
        };
        self.started.get_or_try_init(start_polling).await?;
        Ok(self.get_queue(member).subscribe())
    }

    /// Returns once the queues have every event that the core has emitted so far. A subscription must exist.
    pub async fn wait_until_current(&self, member: &MemberId) -> Result<()> {
        self.read_end_cursor(member).await.map(drop)
    }

    /// Returns the cursor of the next event of `member`. A subscription must exist.
    pub(super) async fn read_end_cursor(&self, member: &MemberId) -> Result<Cursor> {
        let head = self.client.get_stream_head(member.clone(), 0).await?;
        let mut receiver = self.next_sequence.subscribe();
        receiver
            .wait_for(|sequence| *sequence >= head.live_cursor.sequence)
            .await
            .expect("the hub holds the sender");
        let live = self.get_queue(member).borrow().convert_cursor(head.live_cursor);
        Ok(Cursor { ledger_sequence: head.event_count, failure_tag: head.last_failure_tag, live })
    }

    fn get_quote_timeout(&self) -> Duration {
        Duration::from_millis(self.directory.borrow().market.quote_timeout_ms)
    }

    fn clear_queues(&self, start: EventCursor) {
        let mut queues = self.queues.lock();
        queues.start = start;
        for queue in queues.by_member.values() {
            queue.send_modify(|queue| queue.clear_events(start));
        }
    }

    async fn poll_events(self: Arc<Self>, mut cursor: EventCursor, reconnection_end: Instant) {
        let mut certificates = BTreeMap::new();
        let mut arrivals = Arrivals::default();
        loop {
            self.next_sequence.send_replace(cursor.sequence);
            let cached_heights = certificates.keys().copied().collect();
            let poll = EventPoll { cursor: Some(cursor), with_receipts: true, cached_heights };
            let batch = match self.client.poll_events(poll).await {
                Ok(batch) => batch,
                Err(error) => {
                    tracing::warn!(%error, "repeating a poll for events");
                    continue;
                }
            };
            let is_reset = batch.is_reset;
            cursor = batch.next_cursor;
            let events = batch.unpack_events(&mut certificates);
            // A front end's key sees every event, so those of a batch are consecutive.
            let first_sequence = cursor.sequence - events.len() as u64;
            if is_reset {
                arrivals = Arrivals::default();
                self.clear_queues(EventCursor { sequence: first_sequence, ..cursor });
            }
            let market = self.directory.borrow().market.clone();
            let deadline = Instant::now().max(reconnection_end) + self.get_quote_timeout();
            for (sequence, event) in (first_sequence..).zip(events) {
                let (queue, event_line_count) = (self.get_queue(&event.member), count_lines(&event.kind));
                if let Some(body) = create_body(&market, event) {
                    let event = QueuedEvent { sequence, deadline, body: Arc::new(body) };
                    arrivals.push_event(queue, event, event_line_count);
                }
            }
            arrivals.evict_events(Instant::now());
        }
    }
}

fn count_lines(kind: &EventKind) -> usize {
    let line_count = match kind {
        EventKind::Request(request) => request.lines.len(),
        EventKind::Trade(trade) | EventKind::Order(OrderStatus { state: OrderState::Traded(trade), .. }) => {
            trade.lines.len()
        }
        EventKind::Order(OrderStatus { state: OrderState::Matched { quotes, .. }, .. }) => {
            quotes.iter().map(|quote| quote.prices.len()).sum()
        }
        EventKind::Obligations(update) => update.nullifiers.len(),
        _ => 1,
    };
    line_count.max(1)
}

/// Returns `None` for a split, and for a trade's status that the core repeats without a new ledger event.
fn create_body(market: &Market, event: MemberEvent) -> Option<EventBody> {
    let account = market.get_member(&event.member)?.address.account;
    let create_trade_body = |order_id, status| {
        let update = TradeUpdate::from_status(account, event.receipt.as_ref()?, order_id, status)?;
        Some(EventBody::from_trade(market, update))
    };
    match event.kind {
        EventKind::Order(OrderStatus { order_id, state: OrderState::Traded(status), .. }) => {
            create_trade_body(Some(order_id), status)
        }
        EventKind::Trade(status) => create_trade_body(None, status),
        EventKind::Order(status) => Some(EventBody::Order(Order::new(market, status, None))),
        EventKind::Request(request) => QuoteRequest::new(market, request).map(EventBody::Request),
        EventKind::Quote { request_id, state, cover_prices, .. } => {
            Some(EventBody::Quote(Quote::new(request_id, state).with_cover_prices(market, &cover_prices)))
        }
        EventKind::Payment { update, .. } => Some(EventBody::from_payment(market, *update?)),
        EventKind::Obligations(update) => Some(EventBody::Obligation(update.into())),
    }
}

#[cfg(test)]
mod tests {
    use vireo_gateway::api::{ObligationStep, ObligationUpdate, QuoteState};

    use super::*;

    #[test]
    fn evict_no_request_before_its_deadline() {
        let market = Market::try_from(vireo_prover::testing::create_market_spec()).unwrap();
        let request = vireo_gateway::api::QuoteRequest {
            request_id: Default::default(),
            order_alias: vireo_gateway::api::OrderAlias([0; 9]),
            client: market.members[0].id.clone(),
            reference: String::new(),
            lines: Vec::new(),
            settlement_date: market.settlement_date,
            is_netted: false,
            is_price_request: false,
            deadline_unix_ms: None,
        };
        let body = Arc::new(EventBody::Request(QuoteRequest::new(&market, request).unwrap()));
        let (mut arrivals, start) = (Arrivals::default(), EventCursor { epoch: 1, sequence: 0 });
        let deadline = Instant::now() + Duration::from_secs(1);
        let queues = [0, 1].map(|sequence| {
            let queue = watch::Sender::new(Queue { start, first_sequence: 0, events: VecDeque::new() });
            let event = QueuedEvent { sequence, deadline, body: body.clone() };
            arrivals.push_event(queue.clone(), event, MAX_RETAINED_LINES);
            queue
        });

        let event_counts = [deadline - Duration::from_millis(1), deadline].map(|now| {
            arrivals.evict_events(now);
            queues.each_ref().map(|queue| queue.borrow().events.len())
        });

        assert_eq!(event_counts, [[1, 1], [0, 1]]);
    }

    /// The queue has three pairs of a `matched` and a ledger event, and only the last two pairs are recent.
    #[test]
    fn resume_after_a_replay_at_the_oldest_recent_quote_event_that_the_reader_lacks() {
        let create_event = |sequence: u64| {
            let update = ObligationUpdate {
                sequence: sequence / 2,
                height: 1,
                wall_time_ms: 0,
                step: ObligationStep::Settled,
                is_own_set: false,
                nullifiers: Vec::new(),
            };
            let body = match sequence % 2 {
                0 => EventBody::Quote(Quote::new(Default::default(), QuoteState::Matched)),
                _ => EventBody::Obligation(update.into()),
            };
            let deadline = Instant::now() + Duration::from_secs(if sequence < 2 { 0 } else { 3_600 });
            QueuedEvent { sequence, deadline, body: Arc::new(body) }
        };
        let start = EventCursor { epoch: 1, sequence: 0 };
        let queue = Queue { start, first_sequence: 0, events: (0..6).map(create_event).collect() };

        let end = EventCursor { sequence: 6, ..start };
        let sequences = [0, 1, 2, 3].map(|sequence| queue.include_recent_events(end, sequence).sequence);

        assert_eq!(sequences, [2, 2, 4, 6]);
    }
}
