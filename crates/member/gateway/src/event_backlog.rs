//! Lets a dealer's requests pass the events that a start repeats.
//!
//! A catch-up repeats each trade since the checkpoint, which a busy dealer's program needs half a second to read. Those events
//! wait here, and each poll moves a part of them to the [`crate::event_buffer`]. Later events join them, so only requests
//! change their position in the stream. See `journal/site-loss.md`.

use std::collections::{BTreeMap, VecDeque};

use vireo_crypto::PublicKey;
use vireo_market::MemberRole;

use crate::{
    accounts::AccountIndex,
    api::{EncodedEvent, EventKind},
    context::Context,
    event_buffer::MAX_RETAINED_EVENTS,
};

/// The bytes that one poll releases, and so the most that a request waits for. With requests, they fit in one answer.
const RELEASED_BYTES_PER_POLL: usize = 1 << 20;
/// The next event after this time since the catch-up releases all, since a dealer may have no reader.
const MAX_DELAY_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct EventBacklog {
    /// Oldest first. No queue is empty.
    events: BTreeMap<AccountIndex, VecDeque<EncodedEvent>>,
    event_count: usize,
    /// `None` until the gateway has caught up.
    deadline_ms: Option<u64>,
}

impl Context {
    /// Passes `event`, which encodes `kind`, to the readers of `account` or to its backlog.
    pub fn route_event(&mut self, account: AccountIndex, kind: &EventKind, event: EncodedEvent) {
        let EventBacklog { event_count, deadline_ms, .. } = self.event_backlog;
        if event_count >= MAX_RETAINED_EVENTS || deadline_ms.is_some_and(|due_ms| due_ms <= self.now_ms) {
            self.release_events(usize::MAX, |_, _| true);
        }
        let is_delayed = match deadline_ms {
            _ if matches!(kind, EventKind::Request(_)) => false,
            Some(_) => self.event_backlog.events.contains_key(&account),
            None => (self.market.get_member_by_account(&self.accounts[account].keys.get_account()))
                .is_some_and(|member| member.role == MemberRole::Dealer),
        };
        if is_delayed {
            self.event_backlog.events.entry(account).or_default().push_back(event);
            self.event_backlog.event_count += 1;
        } else {
            self.events.push_event(self.now_ms, |index| &self.accounts[index].api_keys, account, event);
        }
    }

    /// Must follow the last event that the catch-up repeats.
    pub fn close_event_backlog(&mut self) {
        self.event_backlog.deadline_ms = Some(self.now_ms + MAX_DELAY_MS);
        // A backlog that fits in one answer delays no request.
        let mut byte_count = 0;
        if self.event_backlog.events.values().flatten().all(|event| {
            byte_count += event.count_bytes();
            byte_count <= RELEASED_BYTES_PER_POLL
        }) {
            self.release_events(usize::MAX, |_, _| true);
        }
    }

    /// Must precede each poll of `key`.
    pub fn release_polled_events(&mut self, key: &PublicKey) {
        self.release_events(RELEASED_BYTES_PER_POLL, |_, api_keys| api_keys.contains(key));
    }

    /// Must precede a cursor that stands for all events of `account` so far.
    pub fn release_account_events(&mut self, account: AccountIndex) {
        self.release_events(usize::MAX, |index, _| index == account);
    }

    /// `is_selected` gets an account and its API keys.
    fn release_events(&mut self, max_bytes: usize, is_selected: impl Fn(AccountIndex, &[PublicKey]) -> bool) {
        let Self {
            event_backlog: EventBacklog { events: queues, event_count, .. },
            events,
            accounts,
            now_ms,
            ..
        } = self;
        let mut byte_count = 0;
        queues.retain(|&account, queue| {
            let is_selected = is_selected(account, &accounts[account].api_keys);
            while let Some(event) = queue.pop_front_if(|_| is_selected && byte_count < max_bytes) {
                (byte_count, *event_count) = (byte_count + event.count_bytes(), *event_count - 1);
                events.push_event(*now_ms, |index| &accounts[index].api_keys, account, event);
            }
            !queue.is_empty()
        });
    }
}
