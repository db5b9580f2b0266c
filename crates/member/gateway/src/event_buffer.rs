//! The recent events of all hosted members, and the long polls that wait for more.

use std::collections::{BTreeMap, VecDeque};

use vireo_crypto::PublicKey;

use crate::{
    accounts::{AccountIndex, Accounts},
    api::{EventBatch, EventCursor, EventPoll, MAX_CACHED_HEADERS, MemberEvent},
    context::{Caller, TARGET_MESSAGE_BYTES, count_bytes},
};

const MAX_RETAINED_EVENTS: usize = 1 << 17;
const RETENTION_MS: u64 = 60_000;
/// A poll without events is answered after this time, which is below the client's resend interval.
const MAX_POLL_WAIT_MS: u64 = 2_000;

struct WaitingPoll {
    call_id: u64,
    poll: EventPoll,
    deadline_ms: u64,
}

pub(crate) struct EventBuffer {
    epoch: u64,
    first_sequence: u64,
    /// Each event with its time and its account. It is boxed, since growing the queue copies every element at once.
    events: VecDeque<(u64, AccountIndex, Box<MemberEvent>)>,
    /// At most one for each API key.
    polls: BTreeMap<PublicKey, WaitingPoll>,
    /// Whether an event or a poll has arrived since the polls were last served.
    has_changed: bool,
    next_deadline_ms: Option<u64>,
}

impl EventBuffer {
    pub fn new(epoch: u64) -> Self {
        let (events, polls) = Default::default();
        Self { epoch, first_sequence: 0, events, polls, has_changed: false, next_deadline_ms: None }
    }

    pub fn push_event(&mut self, now_ms: u64, account: AccountIndex, event: MemberEvent) {
        while self.events.len() >= MAX_RETAINED_EVENTS
            || self.events.front().is_some_and(|(time_ms, ..)| time_ms + RETENTION_MS < now_ms)
        {
            self.events.pop_front();
            self.first_sequence += 1;
        }
        self.events.push_back((now_ms, account, Box::new(event)));
        self.has_changed = true;
    }

    pub fn add_poll(&mut self, now_ms: u64, caller: Caller, mut poll: EventPoll) {
        poll.cached_heights.truncate(MAX_CACHED_HEADERS);
        let deadline_ms = now_ms + MAX_POLL_WAIT_MS;
        self.polls.insert(caller.key, WaitingPoll { call_id: caller.call_id, poll, deadline_ms });
        self.has_changed = true;
    }

    /// Returns the answer to each poll that has events, needs a new cursor, or has waited long enough.
    pub fn serve_polls(&mut self, now_ms: u64, accounts: &Accounts) -> Vec<(Caller, EventBatch)> {
        let mut answers = Vec::new();
        if !std::mem::take(&mut self.has_changed)
            && self.next_deadline_ms.is_none_or(|due_ms| now_ms < due_ms)
        {
            return answers;
        }
        let mut polls = std::mem::take(&mut self.polls);
        polls.retain(|&key, WaitingPoll { call_id, poll, deadline_ms }| {
            let batch = self.read_batch(&key, poll, accounts);
            let had_cursor = poll.cursor.replace(batch.next_cursor).is_some();
            let is_waiting = had_cursor && batch.is_empty() && !batch.is_reset && now_ms < *deadline_ms;
            if !is_waiting {
                answers.push((Caller { key, call_id: *call_id }, batch));
            }
            is_waiting
        });
        self.next_deadline_ms = polls.values().map(|poll| poll.deadline_ms).min();
        self.polls = polls;
        answers
    }

    /// Returns the cursor of the next event.
    pub fn get_end_cursor(&self) -> EventCursor {
        EventCursor { epoch: self.epoch, sequence: self.first_sequence + self.events.len() as u64 }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_deadline_ms
    }

    fn read_batch(&self, key: &PublicKey, poll: &EventPoll, accounts: &Accounts) -> EventBatch {
        let retained_sequences = self.first_sequence..=self.first_sequence + self.events.len() as u64;
        let cursor = poll
            .cursor
            .filter(|cursor| cursor.epoch == self.epoch && retained_sequences.contains(&cursor.sequence));
        let is_skipping = poll.cursor == Some(EventCursor::END);
        let sequence = if is_skipping { *retained_sequences.end() } else { self.first_sequence };
        let start = cursor.unwrap_or(EventCursor { epoch: self.epoch, sequence });
        let mut batch = EventBatch::new(start, cursor != poll.cursor);
        let mut byte_count = 0;
        for (_, account, event) in self.events.range((start.sequence - self.first_sequence) as usize..) {
            batch.next_cursor.sequence += 1;
            if accounts[*account].api_keys.contains(key) {
                batch.push_event(event, poll);
                byte_count += count_bytes(event);
                if byte_count >= TARGET_MESSAGE_BYTES {
                    break;
                }
            }
        }
        batch
    }
}
