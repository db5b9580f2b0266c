//! The recent events of all hosted members, and the long polls that wait for more.
//!
//! Each API key numbers only the events that it may read, so a cursor reveals nothing of other members.

use std::collections::{BTreeMap, VecDeque};

use vireo_crypto::PublicKey;

use crate::{
    accounts::AccountIndex,
    api::{EncodedEvent, EventBatch, EventCursor, EventPoll, MAX_CACHED_HEADERS},
    context::{Caller, TARGET_MESSAGE_BYTES},
};

pub(crate) const MAX_RETAINED_EVENTS: usize = 1 << 17;
const RETENTION_MS: u64 = 60_000;
/// Above this size, an event that its readers have acknowledged is dropped at once.
const MAX_READ_BYTES: usize = 4 << 20;
/// A poll without events is answered after this time, which is below the client's resend interval.
pub(crate) const MAX_POLL_WAIT_MS: u64 = 2_000;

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
}

static NO_EVENTS: KeyEvents = KeyEvents { first_sequence: 0, indexes: VecDeque::new() };

/// The polls of one API key. A connection delivers in order, so a poll follows every call that its program made before
/// it read the previous answer.
#[derive(Default)]
struct Reader {
    /// The latest poll's cursor: the program has read every earlier event.
    acknowledged_sequence: u64,
    /// The call id of the latest answered poll, and when its first copy was answered.
    answered_poll: Option<(u64, u64)>,
    /// When any copy of a poll was last answered.
    answered_ms: u64,
    /// When the latest answer that another poll has followed was sent.
    acknowledged_ms: u64,
    /// Whether the next answer does not wait for an event.
    is_round_trip_due: bool,
    state: ReaderState,
}

/// Each poll sets it anew.
#[derive(Default, PartialEq, Eq)]
enum ReaderState {
    #[default]
    Polling,
    Disconnected,
    /// The latest poll had [`EventCursor::END`].
    Skipped,
}

pub(crate) struct EventBuffer {
    epoch: u64,
    /// The number of events that precede `events`.
    first_index: u64,
    events_by_key: BTreeMap<PublicKey, KeyEvents>,
    /// Each event with its time and its account.
    events: VecDeque<(u64, AccountIndex, EncodedEvent)>,
    /// The size of `events`.
    byte_count: usize,
    /// At most one for each API key.
    polls: BTreeMap<PublicKey, WaitingPoll>,
    readers: BTreeMap<PublicKey, Reader>,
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
            byte_count: 0,
            polls,
            readers: BTreeMap::new(),
            has_changed: false,
            next_deadline_ms: None,
        }
    }

    pub fn push_event<'a>(
        &mut self,
        now_ms: u64,
        get_api_keys: impl Fn(AccountIndex) -> &'a [PublicKey],
        account: AccountIndex,
        event: EncodedEvent,
    ) {
        while let Some(&(time_ms, oldest_account, _)) = self.events.front()
            && (self.events.len() >= MAX_RETAINED_EVENTS
                || time_ms + RETENTION_MS < now_ms
                || self.byte_count > MAX_READ_BYTES && self.is_oldest_read(get_api_keys(oldest_account)))
        {
            for key in get_api_keys(oldest_account) {
                let retained = self.events_by_key.entry(*key).or_default();
                if retained.indexes.pop_front_if(|index| *index == self.first_index).is_some() {
                    retained.first_sequence += 1;
                }
            }
            self.byte_count -= self.events.pop_front().map_or(0, |(.., event)| event.count_bytes());
            self.first_index += 1;
        }
        let index = self.get_next_index();
        for key in get_api_keys(account) {
            let indexes = &mut self.events_by_key.entry(*key).or_default().indexes;
            // A members file may list a key twice.
            if indexes.back() != Some(&index) {
                indexes.push_back(index);
            }
        }
        self.byte_count += event.count_bytes();
        self.events.push_back((now_ms, account, event));
        self.has_changed = true;
    }

    /// Forgets the events of `key`, which may no longer read some of them. Its open poll is answered with a reset.
    pub fn reset_reader(&mut self, key: &PublicKey) {
        let first_sequence = self.get_end_cursor(key).sequence + 1;
        self.events_by_key.insert(*key, KeyEvents { first_sequence, indexes: VecDeque::new() });
        self.has_changed = true;
    }

    pub fn add_poll(&mut self, now_ms: u64, caller: Caller, mut poll: EventPoll) {
        poll.cached_heights.truncate(MAX_CACHED_HEADERS);
        let reader = self.readers.entry(caller.key).or_default();
        reader.state =
            if poll.cursor == Some(EventCursor::END) { ReaderState::Skipped } else { ReaderState::Polling };
        reader.acknowledged_sequence =
            poll.cursor.filter(|cursor| cursor.epoch == self.epoch).map_or(0, |cursor| cursor.sequence);
        if let Some((_, answered_ms)) = reader.answered_poll.filter(|(call_id, _)| *call_id != caller.call_id)
        {
            reader.acknowledged_ms = answered_ms;
        }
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
            let reader = self.readers.entry(key).or_default();
            let is_due = now_ms >= *deadline_ms || reader.is_round_trip_due;
            let is_waiting = had_cursor && batch.is_empty() && !batch.is_reset && !is_due;
            if !is_waiting {
                reader.answered_ms = now_ms;
                if reader.answered_poll.is_none_or(|(answered_id, _)| answered_id != *call_id) {
                    (reader.answered_poll, reader.is_round_trip_due) = (Some((*call_id, now_ms)), false);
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
        if self.polls.contains_key(key) { Some(now_ms) } else { Some(self.readers.get(key)?.answered_ms) }
    }

    pub fn handle_disconnect(&mut self, key: &PublicKey) {
        if let Some(reader) = self.readers.get_mut(key).filter(|reader| reader.state == ReaderState::Polling)
        {
            reader.state = ReaderState::Disconnected;
        }
    }

    /// Returns whether `key` had a poll open within `max_gap_ms`, and has not stopped reading since.
    pub fn is_reading(&self, now_ms: u64, key: &PublicKey, max_gap_ms: u64) -> bool {
        self.readers.get(key).is_some_and(|reader| reader.state == ReaderState::Polling)
            && self.get_last_poll_ms(now_ms, key).is_some_and(|poll_ms| now_ms < poll_ms + max_gap_ms)
    }

    /// Returns whether every call has arrived that the program with `key` made before `time_ms`. Otherwise it makes
    /// sure that the program gets an answer from then on, since only the poll after it shows that.
    pub fn confirm_round_trip(&mut self, key: &PublicKey, time_ms: u64) -> bool {
        let Some(reader) = self.readers.get_mut(key) else { return true };
        if reader.answered_poll.is_none_or(|(_, answered_ms)| answered_ms < time_ms) {
            (reader.is_round_trip_due, self.has_changed) = (true, true);
        }
        reader.acknowledged_ms >= time_ms
    }

    /// Returns the index of the next event among all that the gateway has emitted.
    pub fn get_next_index(&self) -> u64 {
        self.first_index + self.events.len() as u64
    }

    /// Returns whether the program with `key` has read each of its retained events up to `event_index`.
    pub fn is_acknowledged(&self, key: &PublicKey, event_index: u64) -> bool {
        let retained = self.get_key_events(key);
        let sequence = self.readers.get(key).map_or(0, |reader| reader.acknowledged_sequence);
        let read_count = sequence.saturating_sub(retained.first_sequence);
        retained.indexes.get(read_count as usize).is_none_or(|index| *index > event_index)
    }

    /// Returns the cursor of the next event that `key` may read.
    pub fn get_end_cursor(&self, key: &PublicKey) -> EventCursor {
        let retained = self.get_key_events(key);
        EventCursor { epoch: self.epoch, sequence: retained.first_sequence + retained.indexes.len() as u64 }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_deadline_ms
    }

    /// Returns whether some of `keys` hold a cursor, and each of those has acknowledged the oldest event.
    fn is_oldest_read(&self, keys: &[PublicKey]) -> bool {
        let has_cursor = |key: &&PublicKey| {
            self.readers.get(key).is_some_and(|reader| reader.state != ReaderState::Skipped)
        };
        let mut keys = keys.iter().filter(has_cursor).peekable();
        keys.peek().is_some() && keys.all(|key| self.is_acknowledged(key, self.first_index))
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

#[cfg(test)]
mod tests {
    use vireo_protocol::{Nullifier, PaymentKind};

    use super::*;
    use crate::api::EventKind;

    const KEY: PublicKey = PublicKey([1; 32]);
    const OTHER_KEY: PublicKey = PublicKey([2; 32]);

    /// Returns the number of answers.
    fn poll_events(buffer: &mut EventBuffer, now_ms: u64, call_id: u64) -> usize {
        let cursor = Some(buffer.get_end_cursor(&KEY));
        let poll = EventPoll { cursor, with_receipts: false, cached_heights: Vec::new() };
        buffer.add_poll(now_ms, Caller { key: KEY, call_id }, poll);
        buffer.serve_polls(now_ms).len()
    }

    /// Pushes events of more than [`MAX_READ_BYTES`] for `KEY` and `OTHER_KEY`, and calls `after_push` after each. Returns
    /// whether all are retained.
    fn is_every_event_retained(mut buffer: EventBuffer, after_push: impl Fn(&mut EventBuffer)) -> bool {
        let kind =
            EventKind::Payment { nullifier: Nullifier([0; 32]), kind: PaymentKind::Deposit, update: None };
        let member = "C1".parse().unwrap();
        let mut byte_count = 0;
        while byte_count < MAX_READ_BYTES + 1_000 {
            let event = EncodedEvent::new(&member, &kind, None);
            byte_count += event.count_bytes();
            buffer.push_event(0, |_| &[KEY, OTHER_KEY], 0, event);
            after_push(&mut buffer);
        }
        assert!(buffer.byte_count >= MAX_READ_BYTES);
        buffer.first_index == 0
    }

    #[test]
    fn drop_an_event_early_only_once_each_key_with_a_cursor_has_read_it() {
        let read_events = |buffer: &mut EventBuffer| _ = poll_events(buffer, 0, 1);
        let create_buffer = |other_cursor| {
            let mut buffer = EventBuffer::new(1);
            let poll = EventPoll { cursor: other_cursor, with_receipts: false, cached_heights: Vec::new() };
            buffer.add_poll(0, Caller { key: OTHER_KEY, call_id: 1 }, poll);
            buffer.serve_polls(0);
            buffer.handle_disconnect(&OTHER_KEY);
            buffer
        };
        assert!(!is_every_event_retained(EventBuffer::new(1), read_events));
        assert!(!is_every_event_retained(create_buffer(Some(EventCursor::END)), read_events));
        assert!(is_every_event_retained(create_buffer(None), read_events));
        assert!(is_every_event_retained(create_buffer(Some(EventCursor::END)), |_| {}));
    }

    #[test]
    fn confirm_no_round_trip_by_a_resent_poll() {
        let mut buffer = EventBuffer::new(1);
        poll_events(&mut buffer, 0, 1);
        assert!(!buffer.confirm_round_trip(&KEY, 100));
        assert_eq!(buffer.serve_polls(100).len(), 1);

        poll_events(&mut buffer, 3_000, 1);
        assert!(!buffer.confirm_round_trip(&KEY, 100));
        assert!(!buffer.confirm_round_trip(&KEY, 3_000));
        assert_eq!(buffer.serve_polls(3_000).len(), 1);

        assert_eq!(poll_events(&mut buffer, 3_100, 2), 1);
        assert!(buffer.confirm_round_trip(&KEY, 100) && !buffer.confirm_round_trip(&KEY, 3_000));
        assert_eq!(poll_events(&mut buffer, 3_200, 3), 0);
        assert!(buffer.confirm_round_trip(&KEY, 3_000));
    }

    #[test]
    fn count_a_key_as_reading_until_it_disconnects_or_exceeds_max_gap_ms() {
        let mut buffer = EventBuffer::new(1);
        assert!(!buffer.is_reading(0, &KEY, 10_000));
        poll_events(&mut buffer, 0, 1);
        buffer.serve_polls(2_000);
        assert!(buffer.is_reading(11_999, &KEY, 10_000) && !buffer.is_reading(12_000, &KEY, 10_000));

        buffer.handle_disconnect(&KEY);
        assert!(!buffer.is_reading(3_000, &KEY, 10_000));
        poll_events(&mut buffer, 3_000, 2);
        assert!(buffer.is_reading(3_000, &KEY, 10_000));
        let poll =
            EventPoll { cursor: Some(EventCursor::END), with_receipts: false, cached_heights: Vec::new() };
        buffer.add_poll(3_000, Caller { key: KEY, call_id: 3 }, poll);
        assert!(!buffer.is_reading(3_000, &KEY, 10_000));
    }
}
