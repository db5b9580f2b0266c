//! The recent events of all hosted members, and the long polls that wait for more.
//!
//! Each API key numbers only the events that it may read, so a cursor reveals nothing of other members.

use std::collections::{BTreeMap, VecDeque};

use vireo_crypto::PublicKey;

use crate::{
    accounts::{AccountIndex, Accounts},
    api::{EncodedEvent, EventBatch, EventCursor, EventPoll, MAX_CACHED_HEADERS},
    context::{Caller, TARGET_MESSAGE_BYTES},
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

/// The retained events of one API key.
#[derive(Default)]
struct KeyEvents {
    first_sequence: u64,
    /// The index of each event among all that the gateway has emitted.
    indexes: VecDeque<u64>,
    /// The sequence of the first event that no poll has returned.
    delivered_sequence: u64,
}

static NO_EVENTS: KeyEvents =
    KeyEvents { first_sequence: 0, indexes: VecDeque::new(), delivered_sequence: 0 };

pub(crate) struct EventBuffer {
    epoch: u64,
    /// The number of events that precede `events`.
    first_index: u64,
    events_by_key: BTreeMap<PublicKey, KeyEvents>,
    /// Each event with its time and its account.
    events: VecDeque<(u64, AccountIndex, EncodedEvent)>,
    /// At most one for each API key.
    polls: BTreeMap<PublicKey, WaitingPoll>,
    /// When each API key's latest poll was answered.
    answer_times_ms: BTreeMap<PublicKey, u64>,
    /// The time from an answer to the next poll, for each API key's latest poll.
    round_trips_ms: BTreeMap<PublicKey, u64>,
    /// Whether an event or a poll has arrived since the polls were last served.
    has_changed: bool,
    next_deadline_ms: Option<u64>,
}

impl EventBuffer {
    pub fn new(epoch: u64) -> Self {
        let (events_by_key, events, polls) = Default::default();
        Self {
            epoch,
            first_index: 0,
            events_by_key,
            events,
            polls,
            answer_times_ms: BTreeMap::new(),
            round_trips_ms: BTreeMap::new(),
            has_changed: false,
            next_deadline_ms: None,
        }
    }

    pub fn push_event(
        &mut self,
        now_ms: u64,
        accounts: &Accounts,
        account: AccountIndex,
        event: EncodedEvent,
    ) {
        while let Some(&(time_ms, oldest_account, _)) = self.events.front()
            && (self.events.len() >= MAX_RETAINED_EVENTS || time_ms + RETENTION_MS < now_ms)
        {
            for key in &accounts[oldest_account].api_keys {
                let retained = self.events_by_key.entry(*key).or_default();
                if retained.indexes.pop_front_if(|index| *index == self.first_index).is_some() {
                    retained.first_sequence += 1;
                }
            }
            self.events.pop_front();
            self.first_index += 1;
        }
        let index = self.get_next_index();
        for key in &accounts[account].api_keys {
            let indexes = &mut self.events_by_key.entry(*key).or_default().indexes;
            // A members file may list a key twice.
            if indexes.back() != Some(&index) {
                indexes.push_back(index);
            }
        }
        self.events.push_back((now_ms, account, event));
        self.has_changed = true;
    }

    pub fn add_poll(&mut self, now_ms: u64, caller: Caller, mut poll: EventPoll) {
        poll.cached_heights.truncate(MAX_CACHED_HEADERS);
        self.round_trips_ms.insert(caller.key, self.get_poll_gap_ms(now_ms, &caller.key));
        let deadline_ms = now_ms + MAX_POLL_WAIT_MS;
        self.polls.insert(caller.key, WaitingPoll { call_id: caller.call_id, poll, deadline_ms });
        self.has_changed = true;
    }

    /// Returns the answer to each poll that has events, needs a new cursor, or has waited long enough.
    pub fn serve_polls(&mut self, now_ms: u64) -> Vec<(Caller, EventBatch)> {
        let mut answers = Vec::new();
        if !std::mem::take(&mut self.has_changed)
            && self.next_deadline_ms.is_none_or(|due_ms| now_ms < due_ms)
        {
            return answers;
        }
        let mut polls = std::mem::take(&mut self.polls);
        polls.retain(|&key, WaitingPoll { call_id, poll, deadline_ms }| {
            let batch = self.read_batch(&key, poll);
            let had_cursor = poll.cursor.replace(batch.next_cursor).is_some();
            let is_waiting = had_cursor && batch.is_empty() && !batch.is_reset && now_ms < *deadline_ms;
            if !is_waiting {
                self.answer_times_ms.insert(key, now_ms);
                if let Some(retained) = self.events_by_key.get_mut(&key) {
                    retained.delivered_sequence = retained.delivered_sequence.max(batch.next_cursor.sequence);
                }
                answers.push((Caller { key, call_id: *call_id }, batch));
            }
            is_waiting
        });
        self.next_deadline_ms = polls.values().map(|poll| poll.deadline_ms).min();
        self.polls = polls;
        answers
    }

    /// Returns the latest time at which `key` had a poll open.
    pub fn get_last_poll_ms(&self, now_ms: u64, key: &PublicKey) -> Option<u64> {
        if self.polls.contains_key(key) { Some(now_ms) } else { self.answer_times_ms.get(key).copied() }
    }

    /// Returns the current round trip to the program with `key`, which includes this gateway's input queue. It is 0
    /// if that program does not poll continuously.
    pub fn get_poll_round_trip_ms(&self, now_ms: u64, key: &PublicKey) -> u64 {
        let last_ms = self.round_trips_ms.get(key).copied().unwrap_or(0);
        Some(last_ms.max(self.get_poll_gap_ms(now_ms, key))).filter(|ms| *ms < MAX_POLL_WAIT_MS).unwrap_or(0)
    }

    fn get_poll_gap_ms(&self, now_ms: u64, key: &PublicKey) -> u64 {
        self.get_last_poll_ms(now_ms, key).map_or(0, |poll_ms| now_ms - poll_ms)
    }

    /// Returns the index of the next event among all that the gateway has emitted.
    pub fn get_next_index(&self) -> u64 {
        self.first_index + self.events.len() as u64
    }

    /// Returns whether polls of `key` have returned each of its retained events up to `event_index`.
    pub fn is_delivered(&self, key: &PublicKey, event_index: u64) -> bool {
        let retained = self.get_key_events(key);
        let delivered_count = retained.delivered_sequence.saturating_sub(retained.first_sequence);
        retained.indexes.get(delivered_count as usize).is_none_or(|index| *index > event_index)
    }

    /// Returns the cursor of the next event that `key` may read.
    pub fn get_end_cursor(&self, key: &PublicKey) -> EventCursor {
        let retained = self.get_key_events(key);
        EventCursor { epoch: self.epoch, sequence: retained.first_sequence + retained.indexes.len() as u64 }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_deadline_ms
    }

    fn get_key_events(&self, key: &PublicKey) -> &KeyEvents {
        self.events_by_key.get(key).unwrap_or(&NO_EVENTS)
    }

    fn read_batch(&self, key: &PublicKey, poll: &EventPoll) -> EventBatch {
        let (retained, end) = (self.get_key_events(key), self.get_end_cursor(key));
        let cursor = poll.cursor.filter(|cursor| {
            cursor.epoch == self.epoch && (retained.first_sequence..=end.sequence).contains(&cursor.sequence)
        });
        let is_skipping = poll.cursor == Some(EventCursor::END);
        let sequence = if is_skipping { end.sequence } else { retained.first_sequence };
        let start = cursor.unwrap_or(EventCursor { epoch: self.epoch, sequence });
        let mut batch = EventBatch::new(start, cursor != poll.cursor);
        let mut byte_count = 0;
        for index in retained.indexes.range((start.sequence - retained.first_sequence) as usize..) {
            let (.., event) = &self.events[(index - self.first_index) as usize];
            batch.next_cursor.sequence += 1;
            byte_count += batch.push_encoded_event(event, poll);
            if byte_count >= TARGET_MESSAGE_BYTES {
                break;
            }
        }
        batch
    }
}
