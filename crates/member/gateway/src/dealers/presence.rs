//! Decides whether any program can answer for a dealer, so that auctions do not wait for one that cannot, and tells the
//! venues that this gateway is running.

use smallvec::SmallVec;
use vireo_crypto::PublicKey;
use vireo_market::{
    MemberRole,
    messages::Heartbeat,
    timing::{HEARTBEAT_INTERVAL_MS, IDLE_HEARTBEAT_INTERVAL_MS, MAX_POLL_GAP_MS, PROGRAM_GRACE_MS},
};

use super::Dealers;
use crate::{
    accounts::{Account, AccountIndex},
    api::Scope,
    context::Context,
    event_buffer::MAX_POLL_WAIT_MS,
    front_end::{RECONNECTION_PERIOD, Sessions},
};

pub(crate) struct Presence {
    sessions: Sessions,
    /// They poll for all members, so their polls show nothing about one.
    front_end_keys: Vec<PublicKey>,
    /// When the gateway first caught up with the ledger. No program could poll before.
    ready_ms: Option<u64>,
}

/// Returns the keys that get the events of `dealer`, and may answer them.
fn list_quoting_keys(context: &Context, dealer: AccountIndex) -> impl Iterator<Item = &PublicKey> + Clone {
    let find_grant = move |key| context.accounts.users.find_grant(dealer, key);
    (context.accounts[dealer].api_keys.iter())
        .filter(move |key| find_grant(key).is_some_and(|grant| grant.scopes.allows(Scope::Quote)))
}

impl Presence {
    pub fn new(sessions: Sessions, front_end_keys: Vec<PublicKey>) -> Self {
        Self { sessions, front_end_keys, ready_ms: None }
    }

    pub(super) fn record_ready(&mut self, now_ms: u64) {
        self.ready_ms.get_or_insert(now_ms);
    }

    /// Returns whether an event that `key` has read reaches a program of `dealer`.
    fn reaches_program(&self, key: &PublicKey, dealer: &PublicKey) -> bool {
        !self.front_end_keys.contains(key) || self.sessions.is_connected(dealer)
    }

    fn is_connected(&self, context: &Context, dealer: AccountIndex) -> bool {
        let account = &context.accounts[dealer];
        let native_keys = list_quoting_keys(context, dealer).filter(|key| !self.front_end_keys.contains(key));
        let poll_times_ms =
            native_keys.clone().filter_map(|key| context.events.get_last_poll_ms(context.now_ms, key));
        poll_times_ms.chain(self.ready_ms).any(|time_ms| context.now_ms < time_ms + PROGRAM_GRACE_MS)
            || native_keys
                .into_iter()
                .any(|key| context.events.is_reading(context.now_ms, key, MAX_POLL_GAP_MS))
            || self.sessions.is_connected(&account.keys.get_account())
    }
}

impl Dealers {
    pub(super) fn is_connected(&self, context: &Context, dealer: AccountIndex) -> bool {
        self.presence.as_ref().is_none_or(|presence| presence.is_connected(context, dealer))
    }

    /// The times depend only on the recipient's requests, so they show nothing about other venues' auctions.
    ///
    /// A heartbeat excepts each dealer whose program has yet to reconnect. It may never do so, and a venue that repeated an
    /// auction for it would discard its rivals' quotes. Heartbeats continue without the lease, which may soon return.
    pub(super) fn send_heartbeats(&mut self, context: &mut Context) {
        if context.now_ms < self.answer_timers.next_heartbeat_ms {
            return;
        }
        self.answer_timers.next_heartbeat_ms = (context.now_ms + 1).next_multiple_of(HEARTBEAT_INTERVAL_MS);
        let is_dealer = |account: &Account| {
            (context.market.get_member_by_account(&account.keys.get_account()))
                .is_some_and(|member| member.role == MemberRole::Dealer)
        };
        let dealers = Vec::from_iter(
            context
                .accounts
                .iter()
                .enumerate()
                .filter(|(_, account)| is_dealer(account))
                .map(|(index, _)| index),
        );
        let absent_dealers = Vec::from_iter(
            (dealers.iter().filter(|dealer| self.is_awaiting_program(context, **dealer)))
                .map(|dealer| context.accounts[*dealer].keys.get_account()),
        );
        let Context { now_ms, configuration, venues, effects, .. } = context;
        let next_idle_ms = &mut self.answer_timers.next_idle_heartbeat_ms;
        let is_idle_due = *now_ms >= *next_idle_ms || !absent_dealers.is_empty();
        if !absent_dealers.is_empty() {
            // Every venue hears at once of a dealer's return.
            *next_idle_ms = 0;
        } else if is_idle_due {
            *next_idle_ms = (*now_ms + 1).next_multiple_of(IDLE_HEARTBEAT_INTERVAL_MS);
        }
        if dealers.is_empty() {
            return;
        }
        for is_idle in [false, true].into_iter().filter(|is_idle| !is_idle || is_idle_due) {
            let committees =
                venues.list_venues(*now_ms, is_idle).map(|venue| &configuration.venues[usize::from(venue)]);
            let heartbeat = Heartbeat { absent_dealers: absent_dealers.clone(), is_idle };
            effects.outbox.broadcast(committees.flat_map(|committee| committee.decision_nodes), &heartbeat);
        }
    }

    /// Returns whether the gateway has just restarted, and no program of `dealer` reads its events yet.
    pub(super) fn is_awaiting_program(&self, context: &Context, dealer: AccountIndex) -> bool {
        let account = context.accounts[dealer].keys.get_account();
        let reaches_program =
            |key| self.presence.as_ref().is_none_or(|presence| presence.reaches_program(key, &account));
        self.is_recovering(context.now_ms) && !self.list_readers(context, dealer).iter().any(reaches_program)
    }

    /// Returns whether a program of `dealer` may still reconnect after a restart, and get its whole quote timeout from then.
    ///
    /// A reader that has reconnected may only be a monitor beside a stored FIX session.
    pub(super) fn is_awaiting_delivery(&self, context: &Context, dealer: AccountIndex) -> bool {
        let is_session_expected = |presence: &Presence| {
            let period_ms = RECONNECTION_PERIOD.as_millis() as u64;
            presence.ready_ms.is_some_and(|ready_ms| context.now_ms < ready_ms + period_ms)
                && presence.sessions.is_expected(&context.accounts[dealer].keys.get_account())
        };
        self.is_awaiting_program(context, dealer) || self.presence.as_ref().is_some_and(is_session_expected)
    }

    /// Returns the API keys through which an answer of `dealer` may be on its way.
    ///
    /// A front end stays connected when it stops polling, so its key counts only for a short gap.
    pub(super) fn list_readers(&self, context: &Context, dealer: AccountIndex) -> SmallVec<[PublicKey; 4]> {
        let is_reading = |key: &PublicKey| {
            let is_front_end =
                self.presence.as_ref().is_some_and(|presence| presence.front_end_keys.contains(key));
            let max_gap_ms = if is_front_end { MAX_POLL_WAIT_MS } else { MAX_POLL_GAP_MS };
            context.events.is_reading(context.now_ms, key, max_gap_ms)
        };
        list_quoting_keys(context, dealer).copied().filter(is_reading).collect()
    }
}
