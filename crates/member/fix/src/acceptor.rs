//! The acceptor's core, which routes each input to its member and commits their output in groups.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

use vireo_gateway::{
    api::{ApiError, Call, EventCursor, EventPoll, MemberEvent, Reply},
    front_end::{Credentials, Directory},
};
use vireo_market::{Market, MemberId};
use vireo_protocol::{CertifiedHeader, NetworkId};
use vireo_replication::Continuity;

use crate::{
    ACCEPTOR_COMP_ID, Action, ConnectionId, Effects, Time,
    codec::{Body, Header, Message, MessageType, find_frame_length, find_garbled_length, tag},
    context::Context,
    instruments::Instruments,
    member::{LOGON_SCOPE, Member, MemberRecords, RETRY_DELAY_MS, SessionUser},
    storage::LogWriter,
};

const LOGON_TIMEOUT_MS: u64 = 10_000;

#[derive(Clone)]
pub struct AcceptorConfig {
    pub network_id: NetworkId,
    pub market: Arc<Market>,
    pub credentials: Arc<Credentials>,
    /// The log keeps eight generations of this size, and with them the confirmed reports that it can resend.
    pub generation_bytes: usize,
    /// One [`Acceptor::advance`] reports at most this many events, so no order waits for the fills of a whole block.
    pub max_events_per_burst: usize,
    /// Within it, the rules that guard against an older or empty disk do not apply.
    pub continuity: Continuity,
}

pub enum Input {
    Connected(ConnectionId),
    Received(ConnectionId, Vec<u8>),
    /// The socket has accepted this many bytes.
    Written(ConnectionId, usize),
    /// No further input arrives. It may be repeated, and is answered by [`Action::Close`] unless that has preceded it.
    Disconnected(ConnectionId),
    Reply(u64, Result<Reply, ApiError>),
}

struct Connection {
    /// The start of an incomplete frame.
    input: Vec<u8>,
    /// `None` until the Logon.
    member_index: Option<usize>,
    logon_deadline_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Logon(ConnectionId),
    Member(usize),
}

/// Reads the gateway's events while a member needs them, so a gateway without FIX members pays nothing.
struct EventReader {
    cursor: EventCursor,
    certificates: BTreeMap<u64, Arc<CertifiedHeader>>,
    /// The unhandled rest of one batch. The next poll waits until it is empty.
    queue: VecDeque<MemberEvent>,
    max_events_per_burst: usize,
    call_id: Option<u64>,
    retry_ms: Option<u64>,
    active_members: BTreeSet<usize>,
}

pub struct Acceptor {
    context: Context,
    credentials: Arc<Credentials>,
    members: Vec<Member>,
    member_indexes: HashMap<MemberId, usize>,
    unhosted_members: BTreeMap<MemberId, MemberRecords>,
    connections: HashMap<ConnectionId, Connection>,
    timers: BTreeSet<(u64, Timer)>,
    /// The members that have had an input since the last [`Acceptor::advance`].
    changed_members: BTreeSet<usize>,
    events: EventReader,
    /// Whether the core has answered a call that it answers only once it has caught up.
    has_reply: bool,
    /// The effects of the log entries that have filled up since the last [`Acceptor::advance`].
    early_effects: Effects,
}

impl Acceptor {
    /// Recovers the sessions in `entries`, the content of the acceptor's log.
    pub fn new(config: AcceptorConfig, entries: &[Vec<u8>]) -> anyhow::Result<Self> {
        let AcceptorConfig {
            network_id,
            market,
            credentials,
            generation_bytes,
            max_events_per_burst,
            continuity,
        } = config;
        let mut unhosted_members = BTreeMap::new();
        let log = LogWriter::recover(
            network_id,
            generation_bytes,
            continuity.id,
            entries,
            |member, change, origin| {
                let records =
                    unhosted_members.entry(member.clone()).or_insert_with(|| MemberRecords::new(member));
                records.restore_change(change, origin);
            },
        )?;
        let context =
            Context { prior_uptime_ms: continuity.prior_uptime_ms, ..Context::new(network_id, market, log) };
        let events = EventReader {
            cursor: EventCursor::END,
            certificates: BTreeMap::new(),
            queue: VecDeque::new(),
            max_events_per_burst,
            call_id: None,
            retry_ms: None,
            active_members: BTreeSet::new(),
        };
        let (members, member_indexes, connections, timers, changed_members) = Default::default();
        let mut acceptor = Self {
            context,
            credentials,
            members,
            member_indexes,
            unhosted_members,
            connections,
            timers,
            changed_members,
            events,
            has_reply: false,
            early_effects: Effects::default(),
        };
        acceptor.add_members();
        Ok(acceptor)
    }

    fn add_members(&mut self) {
        for identity in self.credentials.list_identities() {
            self.member_indexes.entry(identity.member.clone()).or_insert_with(|| {
                let (index, records) = (self.members.len(), self.unhosted_members.remove(&identity.member));
                self.changed_members.extend(records.is_some().then_some(index));
                self.members.push(Member::new(index, identity.clone(), records));
                index
            });
        }
    }

    /// Continues under a later market and later users, and opens a session for each newly hosted member.
    pub fn set_directory(&mut self, time: Time, Directory { market, credentials, .. }: Directory) {
        self.context.time = time;
        if !Arc::ptr_eq(&market, &self.context.market) {
            self.context.instruments = Instruments::new(&market);
            let previous_market = std::mem::replace(&mut self.context.market, market);
            for member in &mut self.members {
                member.stop_outdated_orders(&mut self.context, &previous_market);
                member.check_due_dates(&self.context);
            }
        }
        self.members.iter_mut().for_each(|member| member.update_user(&mut self.context, &credentials));
        self.changed_members.extend(&self.events.active_members);
        self.credentials = credentials;
        self.add_members();
    }

    /// While the gateway catches up, terms that its market does not allow are refused only provisionally.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        let is_catching_up = is_catching_up && !self.has_reply;
        if std::mem::replace(&mut self.context.is_catching_up, is_catching_up) && !is_catching_up {
            self.members.iter_mut().for_each(|member| member.correct_receipt_times(&mut self.context));
            self.changed_members.extend(&self.events.active_members);
        }
    }

    /// Sets how far the host's clock trails the ledger's. It must be 0 until the gateway has caught up.
    pub fn set_clock_lag_ms(&mut self, clock_lag_ms: u64) {
        self.context.clock_lag_ms = clock_lag_ms;
    }

    /// During this period after a start, a dealer that logs on gets the requests that have arrived since the start.
    pub fn set_reconnection_period(&mut self, is_reconnection_period: bool) {
        self.context.is_reconnection_period = is_reconnection_period;
        // The cursor was kept for a Logon within the period. A later one must not get those requests.
        if !is_reconnection_period && self.events.active_members.is_empty() && self.events.call_id.is_none() {
            self.events.cursor = EventCursor::END;
        }
    }

    pub fn handle_input(&mut self, time: Time, input: Input) {
        self.handle_delayed_input(time, input, 0);
    }

    /// `input` has reached the host `age_ms` before `time`.
    pub fn handle_delayed_input(&mut self, time: Time, input: Input, age_ms: u64) {
        self.context.input_age_ms = age_ms;
        if self.context.log.is_entry_full() {
            self.early_effects = self.advance(time);
        }
        if !self.has_reply && matches!(input, Input::Reply(_, Ok(ref reply)) if *reply != Reply::OrderHeld) {
            self.has_reply = true;
            self.set_catching_up(false);
        }
        self.context.time = time;
        match input {
            Input::Connected(id) => {
                let logon_deadline_ms = time.monotonic_ms + LOGON_TIMEOUT_MS;
                self.connections
                    .insert(id, Connection { input: Vec::new(), member_index: None, logon_deadline_ms });
                self.timers.insert((logon_deadline_ms, Timer::Logon(id)));
            }
            Input::Received(id, bytes) => self.handle_bytes(id, &bytes),
            Input::Written(id, byte_count) => {
                if let Some(index) = self.find_logged_on_member(id) {
                    self.members[index].session.handle_written(byte_count);
                }
            }
            Input::Disconnected(id) => {
                self.close_connection(id, "the connection has closed");
                self.connections.remove(&id);
            }
            Input::Reply(call_id, reply) if self.events.call_id == Some(call_id) => self.handle_events(reply),
            Input::Reply(call_id, reply) => {
                if let Some((index, purpose)) = self.context.calls.remove(&call_id) {
                    self.changed_members.insert(index);
                    self.members[index].handle_reply(&mut self.context, call_id, purpose, reply);
                }
            }
        }
    }

    /// Runs the due timers, and commits what the preceding inputs have changed as one log entry.
    ///
    /// It must run at start, after each burst of inputs, and when [`Acceptor::get_next_deadline_ms`] passes.
    pub fn advance(&mut self, time: Time) -> Effects {
        self.context.time = time;
        self.context.started_ms.get_or_insert(time.monotonic_ms);
        while let Some(&(_, timer)) = self.timers.first().filter(|(due_ms, _)| *due_ms <= time.monotonic_ms) {
            self.timers.pop_first();
            match timer {
                Timer::Logon(id) => self.close_connection(id, "logon timeout"),
                Timer::Member(index) => self.changed_members.extend([index]),
            }
        }
        self.handle_queued_events();
        for index in std::mem::take(&mut self.changed_members) {
            self.advance_member(index);
        }
        self.poll_events();

        let Context { log, immediate_actions, synced_actions, writes, .. } = &mut self.context;
        let mut effects = std::mem::take(&mut self.early_effects);
        effects.actions.append(immediate_actions);
        let writes = std::mem::take(writes).into_iter().map(|(id, bytes)| Action::Write(id, bytes));
        log.flush_entry(writes.chain(synced_actions.drain(..)).collect(), &mut effects.log_commands);
        if let Some(first_generation) = log.start_generation() {
            for member in &mut self.members {
                member.renew_records(log, first_generation);
                log.flush_renewals(&mut effects.log_commands);
            }
            for (member, records) in &mut self.unhosted_members {
                records.renew_records(log, member, first_generation);
                log.flush_renewals(&mut effects.log_commands);
            }
            log.delete_generations(first_generation, &mut effects.log_commands);
        }
        effects
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        if !self.events.queue.is_empty() {
            return Some(self.context.time.monotonic_ms);
        }
        self.timers.first().map(|(due_ms, _)| *due_ms).into_iter().chain(self.events.retry_ms).min()
    }

    fn advance_member(&mut self, index: usize) {
        let member = &mut self.members[index];
        member.advance(&mut self.context);
        member.deadline_ms.map(|due_ms| self.timers.remove(&(due_ms, Timer::Member(index))));
        member.deadline_ms = member.get_next_deadline_ms();
        self.timers.extend(member.deadline_ms.map(|due_ms| (due_ms, Timer::Member(index))));
        if member.needs_events() {
            self.events.active_members.insert(index);
        } else {
            self.events.active_members.remove(&index);
        }
    }

    /// Returns the member whose session runs on connection `id`, and marks it as changed.
    fn find_logged_on_member(&mut self, id: ConnectionId) -> Option<usize> {
        let index = self.connections.get(&id)?.member_index?;
        self.changed_members.insert(index);
        (self.members[index].session.get_connection() == Some(id)).then_some(index)
    }

    fn close_connection(&mut self, id: ConnectionId, reason: &str) {
        if let Some(index) = self.find_logged_on_member(id) {
            self.members[index].session.close_connection(&mut self.context, reason);
        } else if let Some(&Connection { member_index: None, logon_deadline_ms, .. }) =
            self.connections.get(&id)
        {
            tracing::debug!(reason, "closing a FIX connection without a session");
            self.connections.remove(&id);
            self.timers.remove(&(logon_deadline_ms, Timer::Logon(id)));
            self.context.immediate_actions.push(Action::Close(id));
        }
    }

    fn handle_bytes(&mut self, id: ConnectionId, bytes: &[u8]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let mut input = std::mem::take(&mut connection.input);
        input.extend_from_slice(bytes);
        let mut rest = &input[..];
        while let Some(connection) = self.connections.get(&id) {
            let (has_logon, member_index) =
                (connection.member_index.is_some(), self.find_logged_on_member(id));
            if has_logon && member_index.is_none() {
                return;
            }
            let frame = match (find_frame_length(rest), member_index) {
                (Ok(Some(length)), _) => rest.split_off(..length).expect("the frame is complete"),
                (Ok(None), _) => break,
                (Err(_), Some(_)) if let Some(length) = find_garbled_length(rest) => {
                    rest = &rest[length..];
                    continue;
                }
                (Err(error), Some(index)) => {
                    return self.members[index].session.log_out(&mut self.context, &error.to_string());
                }
                (Err(error), None) => return self.close_connection(id, &error.to_string()),
            };
            match (Message::parse(frame), member_index) {
                (Some(message), Some(index)) => {
                    self.members[index].handle_message(&mut self.context, &message)
                }
                (Some(message), None) => self.handle_logon(id, &message),
                // The next message reveals the gap, and the garbled one is resent.
                (None, Some(_)) => {}
                (None, None) => self.close_connection(id, "the first message is garbled"),
            }
        }
        if let Some(connection) = self.connections.get_mut(&id) {
            input.drain(..input.len() - rest.len());
            connection.input = input;
        }
    }

    fn handle_logon(&mut self, id: ConnectionId, logon: &Message) {
        let sender = logon.find_echo(tag::SENDER_COMP_ID).unwrap_or_default();
        let token = logon.get_text(tag::PASSWORD).unwrap_or_default();
        let user = (self.credentials.authenticate(token))
            .filter(|(principal, _)| principal.identity.member.as_str() == sender)
            .map(|(principal, scopes)| SessionUser { principal: principal.clone(), scopes });
        let reason = match user {
            _ if logon.get_type() != Some(MessageType::Logon) => "the first message must be a Logon",
            None if self.credentials.is_awaiting_admission(token) => {
                "the gateway has not read the member's admission yet; log on again later"
            }
            None if !self.credentials.are_users_current() => {
                "the gateway has not read its users yet; log on again later"
            }
            None => "Password (554) is not a token of the member in SenderCompID (49)",
            Some(user) if !user.scopes.allows(LOGON_SCOPE) => {
                "the user of Password (554) lacks the scope read"
            }
            Some(user) => {
                let index = self.member_indexes[sender];
                self.changed_members.insert(index);
                self.members[index].yield_session(&mut self.context, user.scopes);
                if self.members[index].session.get_connection().is_none() {
                    let member = self.members[index].get_id().clone();
                    self.context.immediate_actions.push(Action::Authenticate(id, member));
                    let connection = self.connections.get_mut(&id).expect("the connection is open");
                    connection.member_index = Some(index);
                    self.timers.remove(&(connection.logon_deadline_ms, Timer::Logon(id)));
                    return self.members[index].log_on(&mut self.context, id, logon, user);
                }
                "the session is already logged on"
            }
        };
        // A sender that is not a hosted member may be a mistyped token, so it is not logged.
        let member = self.member_indexes.contains_key(sender).then_some(sender);
        tracing::warn!(member, reason, "refusing a FIX logon");
        // An engine counts a Logout against the session's numbers, so only one that resets them is told why.
        if logon.get_flag(tag::RESET_SEQ_NUM_FLAG) == Ok(true) {
            let header = Header {
                sender: ACCEPTOR_COMP_ID,
                target: sender,
                sequence: 1,
                sending_time: self.context.time.utc,
                original_sending_time: None,
                is_possible_resend: false,
            };
            let mut frame = Vec::new();
            Body::new(MessageType::Logout).add_field(tag::TEXT, reason).encode_frame(&header, &mut frame);
            self.context.immediate_actions.push(Action::Write(id, frame));
        }
        self.close_connection(id, reason);
    }

    fn poll_events(&mut self) {
        let events = &mut self.events;
        events.retry_ms.take_if(|retry_ms| *retry_ms <= self.context.time.monotonic_ms);
        if events.call_id.is_some() || events.retry_ms.is_some() || !events.queue.is_empty() {
            return;
        }
        if events.active_members.is_empty() {
            if !self.context.is_reconnection_period && events.cursor != EventCursor::END {
                events.cursor = EventCursor::END;
                // This tells the gateway to delay no dealer's timeout for a further poll. The reply is ignored.
                let poll = EventPoll {
                    cursor: Some(events.cursor),
                    with_receipts: false,
                    cached_heights: Vec::new(),
                };
                let call_id = self.context.allocate_call_id();
                self.context.immediate_actions.push(Action::Call(call_id, Call::PollEvents(poll)));
            }
            return;
        }
        if self.context.is_reconnection_period && !self.has_reply {
            // A cursor of another epoch starts at the oldest retained event.
            events.cursor.sequence = 0;
        }
        let (call_id, cached_heights) =
            (self.context.allocate_call_id(), events.certificates.keys().copied().collect());
        let poll = EventPoll { cursor: Some(events.cursor), with_receipts: true, cached_heights };
        events.call_id = Some(call_id);
        self.context.immediate_actions.push(Action::Call(call_id, Call::PollEvents(poll)));
    }

    fn handle_events(&mut self, reply: Result<Reply, ApiError>) {
        self.events.call_id = None;
        let Ok(Reply::Events(batch)) = reply else {
            self.events.retry_ms = Some(self.context.time.monotonic_ms + RETRY_DELAY_MS);
            return;
        };
        self.events.cursor = batch.next_cursor;
        if batch.is_reset {
            self.members.iter_mut().for_each(Member::handle_event_gap);
            self.changed_members.extend(&self.events.active_members);
        }
        self.events.queue = batch.unpack_events(&mut self.events.certificates).into();
    }

    fn handle_queued_events(&mut self) {
        let event_count = self.events.queue.len().min(self.events.max_events_per_burst);
        for event in self.events.queue.drain(..event_count) {
            if let Some(&index) = self.member_indexes.get(&event.member) {
                self.changed_members.insert(index);
                self.members[index].handle_event(&mut self.context, event);
            }
        }
    }
}
