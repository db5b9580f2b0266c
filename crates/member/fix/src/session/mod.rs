//! One member's FIX session: its sequence numbers, its sent messages and its current connection.

mod inbound;
mod logon_buffer;
mod outbound;
mod retained_reports;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_market::MemberId;

pub(crate) use self::outbound::BusinessRejectReason;
use self::{logon_buffer::LogonBuffer, retained_reports::RetainedReports};
use crate::{
    Action, ConnectionId,
    codec::{Body, MessageType, UtcTimestamp, tag},
    context::Context,
    storage::{LogRecord, LogWriter, Logged},
};

/// Trades wait on the ledger while this many reports are unconfirmed.
const REPORT_WINDOW: usize = 16_384;
/// Requests are refused while this many reports are unconfirmed.
const MAX_UNCONFIRMED_REPORTS: usize = 65_536;
/// A connection is closed if this much output waits for it.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// A TestRequest asks for confirmation at this interval, or once [`CONFIRMATION_BATCH`] reports are unconfirmed.
const CONFIRMATION_INTERVAL_MS: u64 = 2_000;
const CONFIRMATION_BATCH: usize = 1024;
/// An unanswered TestRequest or ResendRequest is repeated after this time.
const REQUEST_TIMEOUT_MS: u64 = 5_000;
/// Added to the heartbeat interval before a member counts as silent.
const HEARTBEAT_GRACE_MS: u64 = 2_000;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequenceNumbers {
    next_inbound: u64,
    next_outbound: u64,
    /// The member has processed every outbound message below this number.
    first_unconfirmed: u64,
}

impl SequenceNumbers {
    const INITIAL: Self = Self { next_inbound: 1, next_outbound: 1, first_unconfirmed: 1 };
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentMessage {
    body: Body,
    sending_time: UtcTimestamp,
    is_possible_resend: bool,
}

/// When a connection's Logon was sent and read. The member sends application messages only after the answer.
#[derive(Clone, Copy)]
pub(crate) struct LogonTimes {
    /// By the member's clock.
    pub sending_time: UtcTimestamp,
    pub monotonic_ms: u64,
    /// An earlier process may have received the messages below this MsgSeqNum.
    pub min_new_sequence: u64,
}

/// The state of a logged-on connection.
struct Link {
    id: ConnectionId,
    logon_times: LogonTimes,
    heartbeat_ms: u64,
    last_received_ms: u64,
    last_sent_ms: u64,
    unwritten_bytes: usize,
    last_test_request_ms: u64,
    is_test_request_open: bool,
    /// The answer to an earlier TestRequest confirms nothing, since the member may have had a gap then.
    first_valid_test_request: u64,
    /// The time of the last ResendRequest or of the last progress on it, and the highest number seen since.
    inbound_gap: Option<(u64, u64)>,
    /// The number of a Logout that waits for the messages of a gap before it.
    logout_sequence: Option<u64>,
    /// The inclusive range that remains to be resent.
    resend_range: Option<(u64, u64)>,
    /// The number of this connection's Logon, or the lowest that the member has asked for on it.
    first_served: u64,
    /// Present from the Logon until the member confirms a later message.
    logon_buffer: Option<LogonBuffer>,
}

pub(crate) struct Session {
    member: MemberId,
    numbers: SequenceNumbers,
    logged_numbers: SequenceNumbers,
    reports: RetainedReports,
    unconfirmed_count: usize,
    /// The first number since a start, until the member confirms one or answers a ResendRequest. If the disk is an
    /// older copy, the member has seen other messages under some of these numbers, and accepts the first Logon that is
    /// past them without a gap.
    first_unverified: Option<u64>,
    logged_first_unverified: Option<u64>,
    /// Whether `logged_first_unverified` was written since the last start that was no takeover.
    is_verification_logged: bool,
    /// Whether `numbers` are a backup's.
    is_reset_required: bool,
    /// The monotonic time until which earlier resets have used up the rate of repeated reports.
    reset_budget_end_ms: u64,
    /// Whether an accepted Logon has asked for a replay that has not started yet.
    pub is_replay_requested: bool,
    /// The MsgSeqNum of the first Logon since the start, or of the latest reset.
    first_logon_sequence: Option<u64>,
    link: Option<Link>,
}

impl Session {
    pub fn new(member: MemberId) -> Self {
        let numbers = SequenceNumbers::INITIAL;
        Self {
            member,
            numbers,
            logged_numbers: numbers,
            reports: RetainedReports::default(),
            unconfirmed_count: 0,
            first_unverified: Some(numbers.next_outbound),
            logged_first_unverified: None,
            is_verification_logged: false,
            is_reset_required: false,
            reset_budget_end_ms: 0,
            is_replay_requested: false,
            first_logon_sequence: None,
            link: None,
        }
    }

    pub fn get_logon_times(&self) -> Option<LogonTimes> {
        self.link.as_ref().map(|link| link.logon_times)
    }

    pub fn restore_numbers(&mut self, numbers: SequenceNumbers) {
        (self.numbers, self.logged_numbers) = (numbers, numbers);
    }

    pub fn restore_report(&mut self, sequence: u64, report: Logged<SentMessage>) {
        self.reports.restore_report(sequence, report);
    }

    pub fn restore_reset(&mut self) {
        (self.reports, self.is_reset_required) = (RetainedReports::default(), false);
    }

    pub fn require_reset(&mut self) {
        self.is_reset_required = true;
    }

    pub fn restore_first_unverified(&mut self, sequence: Option<u64>, is_continued: bool) {
        (self.logged_first_unverified, self.is_verification_logged) = (sequence, is_continued);
    }

    pub fn finish_restoring(&mut self) {
        let first_of_start = (!self.is_verification_logged).then_some(self.numbers.next_outbound);
        self.first_unverified = self.logged_first_unverified.or(first_of_start);
        self.reports.rebuild_index();
        self.set_first_unconfirmed(self.numbers.first_unconfirmed);
    }

    /// Logs again what must outlive the generations below `first_generation`, and forgets the rest.
    pub fn renew_records(&mut self, log: &mut LogWriter, first_generation: u64) {
        if self.numbers != SequenceNumbers::INITIAL {
            log.append_change(&self.member, LogRecord::Sequences(self.numbers));
        }
        if self.is_reset_required {
            log.append_change(&self.member, LogRecord::ResetRequired);
        }
        if self.logged_first_unverified.is_some() || self.is_verification_logged {
            log.append_change(&self.member, LogRecord::FirstUnverified(self.logged_first_unverified));
        }
        for (&sequence, report) in self.reports.list_range_mut(self.numbers.first_unconfirmed..) {
            if let Some(message) = report.renew_record(log, first_generation) {
                log.append_change(&self.member, LogRecord::Message(sequence, message));
            }
        }
        self.reports.remove_generations(first_generation);
        self.set_first_unconfirmed(self.numbers.first_unconfirmed);
    }

    pub fn log_numbers(&mut self, log: &mut LogWriter) {
        if self.logged_numbers != self.numbers {
            self.logged_numbers = self.numbers;
            log.append_change(&self.member, LogRecord::Sequences(self.numbers));
            if self.logged_first_unverified != self.first_unverified || !self.is_verification_logged {
                (self.logged_first_unverified, self.is_verification_logged) = (self.first_unverified, true);
                log.append_change(&self.member, LogRecord::FirstUnverified(self.first_unverified));
            }
        }
    }

    pub fn get_connection(&self) -> Option<ConnectionId> {
        self.link.as_ref().map(|link| link.id)
    }

    /// Returns whether the member is logged on and keeps up with its reports.
    pub fn is_receiving(&self) -> bool {
        self.link.is_some() && self.unconfirmed_count < REPORT_WINDOW
    }

    /// Returns the reports since the start that precede this connection's Logon, and that the member has not requested.
    fn list_skipped_reports(&self) -> impl Iterator<Item = &Body> {
        (self.first_unverified.zip(self.link.as_ref()).into_iter())
            .flat_map(|(first, link)| self.reports.list_range(first..first.max(link.first_served)))
            .map(|(_, report)| &report.value.body)
    }

    pub fn is_full(&self) -> bool {
        self.unconfirmed_count >= MAX_UNCONFIRMED_REPORTS
    }

    /// Returns an id for the next outbound message, which no other message has.
    pub fn create_unique_id(&self, context: &Context) -> String {
        format!("{}-{}", context.time.utc.0, self.numbers.next_outbound)
    }

    pub fn handle_written(&mut self, byte_count: usize) {
        if let Some(link) = &mut self.link {
            link.unwritten_bytes -= byte_count;
        }
    }

    /// Sends a Logout with `reason`, which must hold nothing secret, and closes the connection.
    pub fn log_out(&mut self, context: &mut Context, reason: &str) {
        self.send_transient(context, &Body::new(MessageType::Logout).add_field(tag::TEXT, reason));
        self.close_connection(context, reason);
    }

    pub fn close_connection(&mut self, context: &mut Context, reason: &str) {
        if let Some(link) = self.link.take() {
            tracing::info!(member = %self.member, reason, "a FIX session has disconnected");
            context.synced_actions.push(Action::Close(link.id));
        }
    }

    /// Continues a resend, and runs the timers.
    pub fn advance(&mut self, context: &mut Context) {
        self.continue_resend(context);
        self.confirm_deferred_logout(context);
        if self.get_gap_timeout_ms().is_some_and(|timeout_ms| timeout_ms <= context.time.monotonic_ms) {
            self.request_resend(context, 0);
        }
        let Some(link) = &self.link else { return };
        let now_ms = context.time.monotonic_ms;
        if link.unwritten_bytes > MAX_UNWRITTEN_BYTES {
            self.close_connection(context, "the member does not read its connection");
        } else if now_ms >= link.get_timeout_ms() {
            self.log_out(context, "heartbeat timeout");
        } else if now_ms >= link.get_test_request_time_ms(self.unconfirmed_count) {
            self.send_test_request(context);
        } else if now_ms >= link.last_sent_ms + link.heartbeat_ms {
            self.send_transient(context, &Body::new(MessageType::Heartbeat));
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let link = self.link.as_ref()?;
        let test_request_ms = link.get_test_request_time_ms(self.unconfirmed_count);
        let deadline_ms =
            link.get_timeout_ms().min(test_request_ms).min(link.last_sent_ms + link.heartbeat_ms);
        Some(deadline_ms.min(self.get_gap_timeout_ms().unwrap_or(u64::MAX)))
    }

    /// A resend can end before a message that was dropped while it was in progress.
    fn get_gap_timeout_ms(&self) -> Option<u64> {
        let (progress_ms, last) = self.link.as_ref()?.inbound_gap?;
        (self.numbers.next_inbound <= last).then_some(progress_ms + REQUEST_TIMEOUT_MS)
    }

    fn set_first_unconfirmed(&mut self, sequence: u64) {
        self.numbers.first_unconfirmed = sequence;
        self.unconfirmed_count = self.reports.count_reports_from(sequence);
    }
}

impl Link {
    fn get_timeout_ms(&self) -> u64 {
        self.last_received_ms + 2 * (self.heartbeat_ms + HEARTBEAT_GRACE_MS)
    }

    /// A TestRequest checks a silent member once, or asks it to confirm its reports.
    fn get_test_request_time_ms(&self, unconfirmed_count: usize) -> u64 {
        let silence_ms = self.last_received_ms + self.heartbeat_ms + HEARTBEAT_GRACE_MS;
        let silence_ms = if self.last_test_request_ms < silence_ms { silence_ms } else { u64::MAX };
        let confirmation_ms = match unconfirmed_count {
            0 => u64::MAX,
            _ if self.resend_range.is_some() => u64::MAX,
            _ if self.is_test_request_open => self.last_test_request_ms + REQUEST_TIMEOUT_MS,
            1..CONFIRMATION_BATCH => self.last_test_request_ms + CONFIRMATION_INTERVAL_MS,
            _ => self.last_test_request_ms,
        };
        silence_ms.min(confirmation_ms)
    }
}
