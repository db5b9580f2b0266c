//! One reader's progress through its member's events.

use std::{cell::LazyCell, sync::Arc};

use tokio::sync::watch;
use vireo_gateway::{api::EventCursor, front_end::Identity};
use vireo_protocol::{HistoryId, PositionError};

use super::{Cursor, cursor::ParsedCursor, hub::Queue};
use crate::{
    error::Result,
    extract::Caller,
    history::find_last_receipt_height,
    model::{Event, EventBody, Order},
    service::Service,
};

/// Every method is cancel safe: the cursor passes an event only in the step that returns it.
pub(crate) struct Subscription {
    service: Arc<Service>,
    identity: Arc<Identity>,
    queue: watch::Receiver<Queue>,
    cursor: Cursor,
    /// Where the replay in progress ends.
    replay_end: Option<Cursor>,
    /// The ledger sequence at which it has started.
    replay_start_sequence: u64,
}

impl Subscription {
    /// Starts at `cursor`, or else with the next event that happens.
    pub async fn start(caller: &Caller, cursor: Option<&str>) -> Result<Self> {
        let (service, identity) = (caller.service.clone(), caller.identity.clone());
        let cursor = cursor.map(|text| Cursor::parse(text, &identity.account)).transpose()?;
        let queue = service.hub.subscribe(&identity.member).await?;
        let cursor = match cursor {
            Some(ParsedCursor { mut cursor, history, has_nullifier_tag }) => {
                if let Some(prefix) = cursor.failure_tag.filter(|_| has_nullifier_tag) {
                    cursor.failure_tag = find_failure_tag(caller, prefix).await?;
                }
                check_history(caller, &cursor, history).await?;
                cursor
            }
            None => service.hub.read_end_cursor(&identity.member).await?,
        };
        Ok(Self { service, identity, queue, cursor, replay_end: None, replay_start_sequence: 0 })
    }

    pub fn format_cursor(&self) -> String {
        self.cursor.format(&self.identity.account, self.service.directory.borrow().lineage.current)
    }

    pub fn create_heartbeat(&self) -> Event {
        Event { body: Arc::new(EventBody::Heartbeat), cursor: self.format_cursor() }
    }

    /// Waits for at least one event, and returns up to `max_count`.
    pub async fn receive_events(&mut self, max_count: usize) -> Result<Vec<Event>> {
        loop {
            let events = self.read_events(max_count).await?;
            if !events.is_empty() {
                return Ok(events);
            }
            self.queue.changed().await.expect("the service holds the hub");
        }
    }

    /// Returns up to `max_count` events, and none only if the reader has them all.
    pub async fn read_events(&mut self, max_count: usize) -> Result<Vec<Event>> {
        loop {
            let Some(end) = self.replay_end else {
                if let Some(events) = self.read_live_events(max_count) {
                    return Ok(events);
                }
                let end = self.service.hub.read_end_cursor(&self.identity.member).await?;
                if self.cursor.failure_tag > end.failure_tag {
                    self.resolve_tag_alias().await?;
                }
                (self.cursor.live, self.replay_end) = (None, Some(end));
                self.replay_start_sequence = self.cursor.ledger_sequence;
                continue;
            };
            let mut events = self.replay_events(&end, max_count).await?;
            if self.cursor.ledger_sequence >= end.ledger_sequence
                && self.cursor.failure_tag >= end.failure_tag
            {
                self.finish_replay(&end, events.last_mut());
            }
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    /// A restored backup can have the cursor's failure under a lower tag, which the gateway finds by its alias.
    async fn resolve_tag_alias(&mut self) -> Result<()> {
        let (member, tag) = (self.identity.member.clone(), self.cursor.failure_tag);
        if let Some(next_order) = self.service.client.list_failures(member, tag).await?.first() {
            self.cursor.failure_tag = tag.min(Some(next_order.tag - 1));
        }
        Ok(())
    }

    /// Gives `last_event` a live cursor, since a reader that resumes from any other starts a new replay.
    fn finish_replay(&mut self, end: &Cursor, last_event: Option<&mut Event>) {
        self.cursor.live =
            end.live.map(|live| self.queue.borrow().include_recent_events(live, self.replay_start_sequence));
        self.replay_end = None;
        if let Some(event) = last_event {
            event.cursor = self.format_cursor();
        }
    }

    /// Moves the durable part of the cursor past `body`.
    fn pass_event(&mut self, body: Arc<EventBody>) -> Event {
        if let Some(sequence) = body.get_ledger_sequence() {
            self.cursor.ledger_sequence = sequence + 1;
        } else if let Some(tag) = get_failure_tag(&body) {
            self.cursor.failure_tag = Some(tag);
        }
        Event { body, cursor: self.format_cursor() }
    }

    /// Returns `None` if the hub no longer has, or never had, every event from the cursor on.
    fn read_live_events(&mut self, max_count: usize) -> Option<Vec<Event>> {
        let (live, Cursor { ledger_sequence, failure_tag, .. }) = (self.cursor.live?, self.cursor);
        // After a replay, or at a gateway that was further ahead, a cursor has passed durable events of the queue.
        let is_new = |body: &EventBody| {
            body.get_ledger_sequence().is_none_or(|sequence| sequence >= ledger_sequence)
                && get_failure_tag(body).is_none_or(|tag| Some(tag) > failure_tag)
        };
        let queue = self.queue.borrow_and_update();
        // An order's provisional status must not follow a later durable one.
        let last_passed_sequence = LazyCell::new(|| {
            let durable_events = queue.list_events(live)?.filter(|(_, body)| is_durable(body));
            durable_events.take_while(|(_, body)| !is_new(body)).last().map(|(sequence, _)| sequence)
        });
        let is_superseded = |sequence, body: &EventBody| {
            matches!(body, EventBody::Order(_)) && Some(sequence) < *last_passed_sequence
        };
        let events: Vec<_> = (queue.list_events(live)?)
            .filter(|(sequence, body)| is_new(body) && !is_superseded(*sequence, body))
            .take(max_count)
            .map(|(sequence, body)| (sequence, body.clone()))
            .collect();
        drop(queue);
        let pass_event = |(sequence, body)| {
            self.cursor.live = Some(EventCursor { sequence: sequence + 1, ..live });
            self.pass_event(body)
        };
        Some(events.into_iter().map(pass_event).collect())
    }

    /// Failures follow the last ledger events in one page, since a poll's next replay may again start with the ledger.
    async fn replay_events(&mut self, end: &Cursor, max_count: usize) -> Result<Vec<Event>> {
        let (bodies, next_sequence) = self.read_ledger(end, max_count).await?;
        let failures = if next_sequence >= end.ledger_sequence && self.cursor.failure_tag < end.failure_tag {
            let member = self.identity.member.clone();
            Some(self.service.client.list_failures(member, self.cursor.failure_tag).await?)
        } else {
            None
        };
        let mut events: Vec<_> = bodies.into_iter().map(|body| self.pass_event(Arc::new(body))).collect();
        self.cursor.ledger_sequence = next_sequence;
        // The gateway has dropped the failures since the replay started.
        if failures.as_ref().is_some_and(Vec::is_empty) {
            self.cursor.failure_tag = end.failure_tag;
        }
        for order in failures.into_iter().flatten().take(max_count - events.len()) {
            if self.cursor.failure_tag >= end.failure_tag {
                break;
            }
            let order = Order::new(&self.service.get_market(), order.into(), None);
            events.push(self.pass_event(Arc::new(EventBody::Order(order))));
        }
        Ok(events)
    }

    /// Returns up to `max_count` ledger events from the cursor until `end`, and the sequence that follows them.
    async fn read_ledger(&self, end: &Cursor, max_count: usize) -> Result<(Vec<EventBody>, u64)> {
        if self.cursor.ledger_sequence >= end.ledger_sequence {
            return Ok((Vec::new(), self.cursor.ledger_sequence));
        }
        let member = &self.identity.member;
        let read = self.service.client.list_trade_updates(member.clone(), self.cursor.ledger_sequence);
        let page = self.service.read_history(member, read).await?;
        let market = &self.service.get_market();
        let trades = page.updates.into_iter().map(|update| EventBody::from_trade(market, update));
        let payments = page.payments.into_iter().map(|update| EventBody::from_payment(market, update));
        let obligations = page.obligations.into_iter().map(|update| EventBody::Obligation(update.into()));
        let mut bodies: Vec<_> = trades
            .chain(payments)
            .chain(obligations)
            .filter(|body| body.get_ledger_sequence() < Some(end.ledger_sequence))
            .collect();
        bodies.sort_by_key(EventBody::get_ledger_sequence);
        let next_sequence = bodies.get(max_count).and_then(EventBody::get_ledger_sequence);
        bodies.truncate(max_count);
        Ok((bodies, next_sequence.unwrap_or(page.next_sequence.min(end.ledger_sequence))))
    }
}

fn is_durable(body: &EventBody) -> bool {
    body.get_ledger_sequence().is_some() || get_failure_tag(body).is_some()
}

fn get_failure_tag(body: &EventBody) -> Option<u64> {
    if let EventBody::Order(order) = body { order.failure_tag } else { None }
}

/// Fails if the reader of `cursor`, which is of `history`, has passed an event that a recovery has discarded. The new history
/// reuses its sequence, or has lower tags, so that reader would skip new events.
async fn check_history(caller: &Caller, cursor: &Cursor, history: Option<HistoryId>) -> Result<()> {
    let Some(shared_height) = caller.directory.borrow().lineage.find_shared_height(history)? else {
        return Ok(());
    };
    let check_events = async {
        let head = caller.client.get_stream_head(caller.get_member(), shared_height).await?;
        if cursor.ledger_sequence > head.event_count
            || find_last_receipt_height(caller, cursor.ledger_sequence).await? > Some(shared_height)
        {
            return Err(PositionError::above_height(shared_height, history).into());
        }
        // The gateway gives each new failure a higher tag than any that it has.
        let Some(tag) = cursor.failure_tag else { return Ok(()) };
        let failures = caller.client.list_failures(caller.get_member(), tag.checked_sub(1)).await?;
        match failures.first() {
            Some(order) if order.tag == tag => Ok(()),
            _ => Err(PositionError::above_height(shared_height, history).into()),
        }
    };
    caller.read_history(&caller.identity.member, check_events).await
}

/// Returns the tag of the caller's retained failure whose nullifier starts with `prefix`.
async fn find_failure_tag(caller: &Caller, prefix: u64) -> Result<Option<u64>> {
    let mut after_tag = None;
    loop {
        let orders = caller.service.client.list_failures(caller.get_member(), after_tag).await?;
        let found = orders.iter().find(|order| order.nullifier.0.starts_with(&prefix.to_be_bytes()));
        after_tag = orders.last().map(|order| order.tag);
        if found.is_some() || after_tag.is_none() {
            return Ok(found.map(|order| order.tag));
        }
    }
}
