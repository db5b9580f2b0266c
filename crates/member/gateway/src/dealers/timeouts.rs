//! Tells the venue when a dealer's program has used up the quote timeout.
//!
//! The time counts from the poll that acknowledges the request's event, and a timeout is signed only after a further
//! round trip to the program. So no delay on the way to the program or back counts against the dealer, however long
//! it is. See `journal/bug-worse-quotes-on-a-slow-machine.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vireo_crypto::Digest;
use vireo_market::timing::ANSWER_CATCH_UP_MS;

use super::{Dealers, quote_state::Stage};
use crate::{accounts::AccountIndex, context::Context, quote_records::QuoteKey};

/// (due time, order digest, dealer)
type Timer = (u64, Digest, AccountIndex);

#[derive(Default)]
pub(super) struct AnswerTimers {
    /// In order of due time.
    timers: VecDeque<Timer>,
    /// The timers that have run out while the gateway catches up.
    deferred_timers: BTreeSet<Timer>,
    /// Each dealer's requests whose answers could be in transit, as (start of the round trip, order digest), oldest first.
    overdue_requests: BTreeMap<AccountIndex, VecDeque<(u64, Digest)>>,
    /// Each dealer's requests that have no timer yet, as (event index, order digest), oldest first.
    undelivered_requests: BTreeMap<AccountIndex, VecDeque<(u64, Digest)>>,
    pub next_heartbeat_ms: u64,
    pub next_idle_heartbeat_ms: u64,
}

impl AnswerTimers {
    fn start_timer(&mut self, context: &Context, digest: Digest, dealer: AccountIndex) {
        self.timers.push_back((context.now_ms + context.market.quote_timeout_ms, digest, dealer));
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let timers = self.timers.front().into_iter().chain(self.deferred_timers.first());
        timers.map(|(due_ms, ..)| *due_ms).chain([self.next_heartbeat_ms]).min()
    }
}

impl Dealers {
    /// Must immediately precede the request's event.
    pub(super) fn schedule_timeout(&mut self, context: &Context, (digest, dealer): QuoteKey) {
        let requests = self.answer_timers.undelivered_requests.entry(dealer).or_default();
        requests.push_back((context.events.get_next_index(), digest));
    }

    /// Starts the timer of each request that all readers of its dealer's events have acknowledged.
    ///
    /// After a restart that must include a program, which first has to reconnect.
    pub fn start_delivered_timers(&mut self, context: &Context) {
        let mut undelivered_requests = std::mem::take(&mut self.answer_timers.undelivered_requests);
        undelivered_requests.retain(|&dealer, requests| {
            let readers = self.list_readers(context, dealer);
            let has_program = !self.is_awaiting_delivery(context, dealer);
            let is_delivered =
                |event_index| readers.iter().all(|key| context.events.is_acknowledged(key, event_index));
            while let Some((_, digest)) =
                requests.pop_front_if(|(event_index, _)| has_program && is_delivered(*event_index))
            {
                self.answer_timers.start_timer(context, digest, dealer);
            }
            !requests.is_empty()
        });
        self.answer_timers.undelivered_requests = undelivered_requests;
    }

    pub(super) fn is_recovering(&self, now_ms: u64) -> bool {
        self.recovery_end_ms.is_some_and(|end_ms| now_ms < end_ms)
    }

    pub(super) fn sign_timeouts(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        while let Some(&(due_ms, digest, dealer)) = self.answer_timers.timers.front() {
            if self.quotes.get(&(digest, dealer)).is_some_and(|open| open.get_stage() == Stage::Shown) {
                let Some(lateness_ms) = now_ms.checked_sub(due_ms) else { break };
                self.answer_timers.deferred_timers.insert((
                    now_ms + lateness_ms.min(ANSWER_CATCH_UP_MS),
                    digest,
                    dealer,
                ));
            }
            self.answer_timers.timers.pop_front();
        }
        let mut requests = Vec::new();
        while let Some(&(_, digest, dealer)) =
            self.answer_timers.deferred_timers.first().filter(|(due_ms, ..)| *due_ms <= now_ms)
        {
            self.answer_timers.deferred_timers.pop_first();
            self.answer_timers.overdue_requests.entry(dealer).or_default().push_back((now_ms, digest));
        }
        let mut overdue_requests = std::mem::take(&mut self.answer_timers.overdue_requests);
        overdue_requests.retain(|&dealer, overdue| {
            let readers = self.list_readers(context, dealer);
            // Every reader is asked, so that their round trips overlap.
            let mut is_confirmed = |start_ms| {
                readers.iter().filter(|key| !context.events.confirm_round_trip(key, start_ms)).count() == 0
            };
            while let Some((_, digest)) = overdue.pop_front_if(|(start_ms, _)| is_confirmed(*start_ms)) {
                requests.push((digest, dealer));
            }
            !overdue.is_empty()
        });
        self.answer_timers.overdue_requests = overdue_requests;
        requests.into_iter().for_each(|key| self.time_out_request(context, key));
    }
}
