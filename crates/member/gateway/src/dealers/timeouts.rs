//! Tells the venue when a dealer's program has used up the quote timeout.
//!
//! The time counts from the request's event, so no delay between the venue and this gateway counts against the dealer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vireo_crypto::Digest;
use vireo_prover::create_timeouts;

use super::Dealers;
use crate::{accounts::AccountIndex, context::Context};

/// The most that the delay between this gateway and a program adds to the quote timeout.
const MAX_DEFERRAL_MS: u64 = 1_000;
/// The time in which a gateway that has missed a timer reads the answers that wait in its sockets.
const CATCH_UP_MS: u64 = 100;

/// (due time, order digest, dealer)
type Timer = (u64, Digest, AccountIndex);

#[derive(Default)]
pub(super) struct AnswerTimers {
    /// In order of due time.
    timers: VecDeque<Timer>,
    /// The timers that have run out while an answer could be in transit.
    deferred_timers: BTreeSet<Timer>,
    /// Each dealer's requests that have no timer yet, as (event index, order digest), oldest first.
    undelivered_requests: BTreeMap<AccountIndex, VecDeque<(u64, Digest)>>,
}

impl AnswerTimers {
    fn start_timer(&mut self, context: &Context, digest: Digest, dealer: AccountIndex) {
        self.timers.push_back((context.now_ms + context.market.quote_timeout_ms, digest, dealer));
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.timers.front().into_iter().chain(self.deferred_timers.first()).map(|(due_ms, ..)| *due_ms).min()
    }
}

impl Dealers {
    /// Must immediately precede the request's event.
    ///
    /// After a restart the timer waits for that event's delivery, since the program first has to reconnect and to
    /// read the events of the catch-up.
    pub(super) fn schedule_timeout(&mut self, context: &Context, digest: Digest, dealer: AccountIndex) {
        if self.is_recovering(context.now_ms) {
            let requests = self.answer_timers.undelivered_requests.entry(dealer).or_default();
            requests.push_back((context.events.get_next_index(), digest));
        } else {
            self.answer_timers.start_timer(context, digest, dealer);
        }
    }

    /// Times the request out at once, without an event.
    pub(super) fn withhold_request(&mut self, context: &Context, digest: Digest, dealer: AccountIndex) {
        self.find_answer(&digest, dealer).expect("the request is open").is_withheld = true;
        self.answer_timers.deferred_timers.insert((context.now_ms, digest, dealer));
    }

    /// Starts the timer of each request that its program has just received, and of all once the recovery has ended.
    pub fn start_delivered_timers(&mut self, context: &Context) {
        let is_recovering = self.is_recovering(context.now_ms);
        let mut undelivered_requests = std::mem::take(&mut self.answer_timers.undelivered_requests);
        undelivered_requests.retain(|&dealer, requests| {
            let account = &context.accounts[dealer];
            let is_delivered = |event_index| {
                account.api_keys.iter().any(|key| {
                    context.events.is_delivered(key, event_index)
                        && (self.presence.as_ref())
                            .is_none_or(|presence| presence.reaches_program(key, &account.keys.get_account()))
                })
            };
            while let Some((_, digest)) =
                requests.pop_front_if(|(event_index, _)| !is_recovering || is_delivered(*event_index))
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

    pub fn send_timeouts(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        while let Some(&(due_ms, digest, dealer)) = self.answer_timers.timers.front() {
            if self.is_unanswered(&digest, dealer) {
                let Some(lateness_ms) = now_ms.checked_sub(due_ms) else { break };
                let round_trips_ms = (context.accounts[dealer].api_keys.iter())
                    .map(|key| context.events.get_poll_round_trip_ms(now_ms, key));
                let deferral_ms =
                    round_trips_ms.fold(lateness_ms.min(CATCH_UP_MS), u64::max).min(MAX_DEFERRAL_MS);
                self.answer_timers.deferred_timers.insert((now_ms + deferral_ms, digest, dealer));
            }
            self.answer_timers.timers.pop_front();
        }
        let mut requests = Vec::new();
        while let Some(&(_, digest, dealer)) =
            self.answer_timers.deferred_timers.first().filter(|(due_ms, ..)| *due_ms <= now_ms)
        {
            self.answer_timers.deferred_timers.pop_first();
            if self.is_unanswered(&digest, dealer) {
                requests.push((digest, dealer));
            }
        }
        if requests.is_empty() {
            return;
        }
        let signers = requests.iter().map(|&(digest, dealer)| (&*context.accounts[dealer].keys, digest));
        for (response, (digest, dealer)) in
            create_timeouts(&Vec::from_iter(signers)).into_iter().zip(requests)
        {
            self.publish_response(context, &digest, dealer, response);
            self.log_closure(context, digest, dealer);
        }
    }

    fn is_unanswered(&mut self, digest: &Digest, dealer: AccountIndex) -> bool {
        self.find_answer(digest, dealer).is_some_and(|answer| answer.state.is_none())
    }
}
