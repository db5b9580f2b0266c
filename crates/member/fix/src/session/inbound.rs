//! Checks the header and the sequence number of each message, and handles the administrative ones.

use super::{Link, LogonBuffer, LogonTimes, REQUEST_TIMEOUT_MS, SequenceNumbers, Session};
use crate::{
    ACCEPTOR_COMP_ID, ConnectionId,
    codec::{Body, FieldError, Message, MessageType, RejectReason, is_valid_message_type, tag},
    context::Context,
    storage::LogRecord,
};

const LOGOUT_TEXT: &str = "logout requested";
const MAX_CLOCK_SKEW_MS: u64 = 120_000;
const MAX_HEARTBEAT_SECONDS: u64 = 3_600;
/// Each reset logs and sends every unconfirmed report again, so their sustained rate is limited to this.
const REPEATED_REPORTS_PER_MS: u64 = 10;
/// A reset is refused while earlier ones are this far ahead of that rate.
const MAX_RESET_BACKLOG_MS: u64 = 3_000;

impl Session {
    /// Starts the session on connection `id`, whose Logon is authenticated. An invalid one ends it again.
    pub fn log_on(&mut self, context: &mut Context, id: ConnectionId, logon: &Message) {
        let now_ms = context.time.monotonic_ms;
        self.link = Some(Link {
            id,
            // An invalid SendingTime ends the session below.
            logon_times: LogonTimes {
                sending_time: logon.get_max_timestamp(tag::SENDING_TIME).unwrap_or_default(),
                monotonic_ms: now_ms,
                min_new_sequence: 0,
            },
            heartbeat_ms: 0,
            last_received_ms: now_ms,
            last_sent_ms: now_ms,
            unwritten_bytes: 0,
            last_test_request_ms: now_ms,
            is_test_request_open: false,
            first_valid_test_request: 0,
            inbound_gap: None,
            logout_sequence: None,
            resend_range: None,
            first_served: self.numbers.next_outbound,
            logon_buffer: None,
        });
        if let Err(error) =
            self.check_header(context, logon).and_then(|sequence| self.answer_logon(context, logon, sequence))
        {
            self.log_out(context, &error.to_string());
        }
    }

    /// Returns whether `message` is an application message in sequence, which the caller then handles.
    pub fn receive_message(&mut self, context: &mut Context, message: &Message) -> bool {
        let Some(link) = &mut self.link else { return false };
        link.last_received_ms = context.time.monotonic_ms;
        let result = match self.check_header(context, message) {
            Ok(sequence) => self.order_message(context, message, sequence),
            Err(error) => {
                if let Ok(sequence) = message.get_number(tag::MSG_SEQ_NUM) {
                    self.numbers.next_inbound += u64::from(sequence == self.numbers.next_inbound);
                    self.reject_field(context, message, error);
                }
                self.log_out(context, &error.to_string());
                Ok(false)
            }
        };
        result.unwrap_or_else(|error| {
            self.reject_field(context, message, error);
            false
        })
    }

    /// Returns the message's sequence number. An error ends the connection.
    fn check_header(&self, context: &Context, message: &Message) -> Result<u64, FieldError> {
        for (tag, expected) in
            [(tag::SENDER_COMP_ID, self.member.as_str()), (tag::TARGET_COMP_ID, ACCEPTOR_COMP_ID)]
        {
            if message.get_text(tag)? != expected {
                return Err(FieldError::new(tag, RejectReason::WrongCompId));
            }
        }
        if message.get_timestamp(tag::SENDING_TIME)?.0.abs_diff(context.time.utc.0) > MAX_CLOCK_SKEW_MS {
            return Err(FieldError::new(tag::SENDING_TIME, RejectReason::InaccurateTime));
        }
        message.get_identifier(tag::MSG_TYPE)?;
        message.get_number(tag::MSG_SEQ_NUM)
    }

    fn answer_logon(
        &mut self,
        context: &mut Context,
        logon: &Message,
        sequence: u64,
    ) -> Result<(), FieldError> {
        logon.check_tags()?;
        let is_replay_requested = logon.get_flag(tag::REPLAY_TRADES)?;
        let next_expected = logon.find_number(tag::NEXT_EXPECTED_MSG_SEQ_NUM)?;
        let (heartbeat_seconds, is_reset) =
            (logon.get_number(tag::HEART_BT_INT)?, logon.get_flag(tag::RESET_SEQ_NUM_FLAG)?);
        for (tag, is_valid) in [
            (tag::HEART_BT_INT, (1..=MAX_HEARTBEAT_SECONDS).contains(&heartbeat_seconds)),
            (tag::ENCRYPT_METHOD, logon.get_number(tag::ENCRYPT_METHOD)? == 0),
            (tag::MSG_SEQ_NUM, !is_reset || sequence == 1),
            (tag::TEST_MESSAGE_INDICATOR, !logon.get_flag(tag::TEST_MESSAGE_INDICATOR)?),
        ] {
            is_valid.then_some(()).ok_or(FieldError::new(tag, RejectReason::OutOfRange))?;
        }
        let mut unconfirmed_reports = Vec::new();
        if is_reset {
            let now_ms = context.time.monotonic_ms;
            if self.reset_budget_end_ms > now_ms + MAX_RESET_BACKLOG_MS {
                self.log_out(context, "sequence resets have repeated too many reports; log on again later");
                return Ok(());
            }
            self.reset_budget_end_ms = self.reset_budget_end_ms.max(now_ms)
                + (self.unconfirmed_count as u64).div_ceil(REPEATED_REPORTS_PER_MS);
            let reports = std::mem::take(&mut self.reports);
            unconfirmed_reports.extend(
                reports.list_range(self.numbers.first_unconfirmed..).map(|(_, report)| report.value.clone()),
            );
            (self.numbers, self.unconfirmed_count) = (SequenceNumbers::INITIAL, 0);
            (self.first_logon_sequence, self.is_reset_required) = (None, false);
            context.log.append_change(&self.member, LogRecord::SequencesReset);
        } else if self.may_reuse_numbers(context, sequence) {
            self.log_out(
                context,
                "the gateway was restored from a backup; log on with ResetSeqNumFlag (141) set to Y",
            );
        } else if sequence < self.numbers.next_inbound {
            self.refuse_low_sequence(context, sequence);
        } else if let Some(received) = next_expected.filter(|number| *number > self.numbers.next_outbound) {
            let expected = self.numbers.next_outbound;
            let text = format!(
                "NextExpectedMsgSeqNum too high, expecting at most {expected} but received {received}"
            );
            self.log_out(context, &text);
        }
        let Some(link) = &mut self.link else { return Ok(()) };
        (link.heartbeat_ms, link.first_valid_test_request) =
            (heartbeat_seconds * 1000, self.numbers.next_outbound);
        (link.inbound_gap, link.logout_sequence, link.resend_range) = (None, None, None);
        link.logon_times.min_new_sequence = *self.first_logon_sequence.get_or_insert(sequence);
        let logon_sequence = self.numbers.next_outbound;
        link.logon_buffer = Some(LogonBuffer::new(logon_sequence));
        // A member that starts its numbers has seen none of the acceptor's.
        self.first_unverified.take_if(|_| sequence == 1);
        self.is_replay_requested |= is_replay_requested;
        tracing::info!(member = %self.member, sequence, is_reset, "a FIX session has logged on");
        let body = Body::new(MessageType::Logon)
            .add_field(tag::ENCRYPT_METHOD, 0)
            .add_field(tag::HEART_BT_INT, heartbeat_seconds)
            .add_optional_field(tag::RESET_SEQ_NUM_FLAG, is_reset.then_some('Y'));
        self.send_transient(context, &body);
        if sequence == self.numbers.next_inbound {
            self.numbers.next_inbound += 1;
        } else {
            self.request_resend(context, sequence);
        }
        // An engine that states the number which it expects sends no ResendRequest for a gap before the Logon.
        if let Some(first) = next_expected.filter(|first| (1..logon_sequence).contains(first)) {
            self.add_resend_range(first, logon_sequence);
        }
        for report in unconfirmed_reports {
            // A Reject names a sequence number, which the reset has made meaningless.
            if report.body.get_message_type() != MessageType::Reject {
                self.send_report(context, report.body.clone(), true);
            }
        }
        Ok(())
    }

    /// Returns whether a Logon with `sequence` and no reset continues a session that a restore has rolled back or lost.
    fn may_reuse_numbers(&self, context: &Context, sequence: u64) -> bool {
        let is_unknown = self.numbers.next_inbound == 1 && sequence > 1;
        self.is_reset_required || (is_unknown && context.log.backup_time.is_some())
    }

    fn order_message(
        &mut self,
        context: &mut Context,
        message: &Message,
        sequence: u64,
    ) -> Result<bool, FieldError> {
        let message_type = message.get_type();
        let has_flag = |tag| message.get_flag(tag) == Ok(true);
        match message_type {
            Some(MessageType::Logon)
                if has_flag(tag::RESET_SEQ_NUM_FLAG) && !has_flag(tag::POSS_DUP_FLAG) =>
            {
                self.answer_logon(context, message, sequence)?
            }
            Some(MessageType::SequenceReset) if !has_flag(tag::GAP_FILL_FLAG) => {
                message.check_tags()?;
                self.skip_inbound_numbers(message)?
            }
            _ if sequence == self.numbers.next_inbound => return self.handle_message(context, message),
            _ if sequence < self.numbers.next_inbound && has_flag(tag::POSS_DUP_FLAG) => {}
            _ if sequence < self.numbers.next_inbound => self.refuse_low_sequence(context, sequence),
            Some(MessageType::Logout) if !has_flag(tag::POSS_DUP_FLAG) => {
                self.link.iter_mut().for_each(|link| link.logout_sequence = Some(sequence));
                self.request_resend(context, sequence);
            }
            _ => {
                // The message is dropped, since the resend extends to it. A ResendRequest is served all the same,
                // or two sides with gaps would wait for each other.
                self.request_resend(context, sequence);
                if message_type == Some(MessageType::ResendRequest) {
                    self.start_resend(message)?;
                }
            }
        }
        Ok(false)
    }

    /// Consumes the expected sequence number, also if the message is invalid.
    fn handle_message(&mut self, context: &mut Context, message: &Message) -> Result<bool, FieldError> {
        self.numbers.next_inbound += 1;
        if let Some((progress_ms, _)) = self.link.as_mut().and_then(|link| link.inbound_gap.as_mut()) {
            *progress_ms = context.time.monotonic_ms;
            // A member answers a ResendRequest only if it has accepted the Logon, so it has seen no later number before.
            if message.get_flag(tag::POSS_DUP_FLAG) == Ok(true)
                && self.list_skipped_reports().next().is_none()
            {
                self.first_unverified = None;
            }
        }
        if !is_valid_message_type(message.get_text(tag::MSG_TYPE)?) {
            return Err(FieldError::new(tag::MSG_TYPE, RejectReason::InvalidMessageType));
        }
        message.check_tags()?;
        let message_type = message.get_type();
        if message_type != Some(MessageType::SequenceReset)
            && message.get_flag(tag::POSS_DUP_FLAG)?
            && message.get_timestamp(tag::ORIG_SENDING_TIME)? > message.get_timestamp(tag::SENDING_TIME)?
        {
            return Err(FieldError::new(tag::ORIG_SENDING_TIME, RejectReason::InaccurateTime));
        }
        match message_type {
            Some(MessageType::Heartbeat) => self.confirm_reports(context, message),
            Some(MessageType::TestRequest) => {
                let body = Body::new(MessageType::Heartbeat)
                    .add_field(tag::TEST_REQ_ID, message.get_text(tag::TEST_REQ_ID)?);
                self.send_transient(context, &body);
            }
            Some(MessageType::ResendRequest) => self.start_resend(message)?,
            Some(MessageType::SequenceReset) => self.skip_inbound_numbers(message)?,
            // A resent one only fills its number.
            Some(MessageType::Logon | MessageType::Logout) if message.get_flag(tag::POSS_DUP_FLAG)? => {}
            Some(MessageType::Logout) => self.log_out(context, LOGOUT_TEXT),
            Some(MessageType::Logon) => self.log_out(context, "the session is already logged on"),
            Some(MessageType::Reject | MessageType::BusinessMessageReject) => {
                let sequence = message.get_number(tag::REF_SEQ_NUM).ok();
                tracing::warn!(member = %self.member, sequence, "a FIX member has rejected a message");
            }
            _ => return Ok(true),
        }
        Ok(false)
    }

    /// Confirms a Logout that followed a gap, once every message before it has been handled.
    pub(super) fn confirm_deferred_logout(&mut self, context: &mut Context) {
        if let Some(sequence) = self.link.as_ref().and_then(|link| link.logout_sequence)
            && sequence <= self.numbers.next_inbound
        {
            self.numbers.next_inbound = self.numbers.next_inbound.max(sequence + 1);
            self.log_out(context, LOGOUT_TEXT);
        }
    }

    fn refuse_low_sequence(&mut self, context: &mut Context, sequence: u64) {
        let expected = self.numbers.next_inbound;
        self.log_out(context, &format!("MsgSeqNum too low, expecting {expected} but received {sequence}"));
    }

    fn skip_inbound_numbers(&mut self, message: &Message) -> Result<(), FieldError> {
        let sequence = message.get_number(tag::NEW_SEQ_NO)?;
        if sequence < self.numbers.next_inbound {
            return Err(FieldError::new(tag::NEW_SEQ_NO, RejectReason::OutOfRange));
        }
        self.numbers.next_inbound = sequence;
        Ok(())
    }

    /// Asks for everything from the expected number on, unless an earlier request is still being served.
    pub(super) fn request_resend(&mut self, context: &mut Context, seen_sequence: u64) {
        let Some(link) = &mut self.link else { return };
        let (now_ms, expected) = (context.time.monotonic_ms, self.numbers.next_inbound);
        match &mut link.inbound_gap {
            Some((progress_ms, last)) if expected <= *last && now_ms < *progress_ms + REQUEST_TIMEOUT_MS => {
                *last = seen_sequence.max(*last);
            }
            gap => {
                *gap = Some((now_ms, gap.map_or(0, |(_, last)| last).max(seen_sequence)));
                let body = Body::new(MessageType::ResendRequest)
                    .add_field(tag::BEGIN_SEQ_NO, expected)
                    .add_field(tag::END_SEQ_NO, 0);
                self.send_transient(context, &body);
            }
        }
    }

    fn start_resend(&mut self, request: &Message) -> Result<(), FieldError> {
        let (first, last_sent) = (request.get_number(tag::BEGIN_SEQ_NO)?, self.numbers.next_outbound - 1);
        let last = match request.get_number(tag::END_SEQ_NO)? {
            0 => last_sent,
            last => last.min(last_sent),
        };
        if !(1..=last).contains(&first) {
            return Err(FieldError::new(tag::BEGIN_SEQ_NO, RejectReason::OutOfRange));
        }
        self.add_resend_range(first, last);
        Ok(())
    }

    fn add_resend_range(&mut self, first: u64, last: u64) {
        if let Some(link) = &mut self.link {
            link.logon_buffer.iter_mut().for_each(|buffer| buffer.record_request(first));
            let (open_first, open_last) = link.resend_range.unwrap_or((first, last));
            link.first_served = link.first_served.min(first);
            link.resend_range = Some((first.min(open_first), last.max(open_last)));
            (link.first_valid_test_request, link.is_test_request_open) = (self.numbers.next_outbound, false);
        }
        if first < self.numbers.first_unconfirmed {
            self.set_first_unconfirmed(first);
        }
    }

    fn confirm_reports(&mut self, context: &mut Context, heartbeat: &Message) {
        if let Some(link) = &mut self.link
            && let Ok(sequence) = heartbeat.get_number(tag::TEST_REQ_ID)
            && (link.first_valid_test_request..self.numbers.next_outbound).contains(&sequence)
        {
            (link.first_valid_test_request, link.is_test_request_open) = (sequence + 1, false);
            link.logon_buffer = None;
            self.set_first_unconfirmed(sequence);
            self.repeat_skipped_reports(context);
            self.first_unverified = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vireo_protocol::NetworkId;
    use vireo_prover::testing::create_market_spec;

    use super::*;
    use crate::{
        codec::{Header, UtcTimestamp},
        session::{SentMessage, retained_reports::VISIT_COUNT},
        storage::{LogWriter, Logged},
    };

    fn encode_frame(body: &Body, sequence: u64) -> Vec<u8> {
        let header = Header {
            sender: "client",
            target: ACCEPTOR_COMP_ID,
            sequence,
            sending_time: UtcTimestamp(0),
            original_sending_time: None,
            is_possible_resend: false,
        };
        let mut frame = Vec::new();
        body.encode_frame(&header, &mut frame);
        frame
    }

    #[test]
    fn visit_a_logarithmic_number_of_reports_for_each_resend_request() {
        const REPORT_COUNT: u64 = 65_536;
        let (network_id, market) = (NetworkId([0; 32]), create_market_spec().try_into().unwrap());
        let log = LogWriter::recover(network_id, usize::MAX, 0, &[], |_, _, _| {}).unwrap();
        let context = &mut Context::new(network_id, Arc::new(market), log);
        let (mut session, sending_time) = (Session::new("client".parse().unwrap()), UtcTimestamp(0));
        let body = Body::new(MessageType::ExecutionReport);
        let value = Arc::new(SentMessage { body, sending_time, is_possible_resend: false });
        for sequence in 1..=REPORT_COUNT {
            session.restore_report(sequence, Logged { value: value.clone(), generation: 0 });
        }
        let next_outbound = REPORT_COUNT + 1;
        session.restore_numbers(SequenceNumbers {
            next_inbound: 1,
            next_outbound,
            first_unconfirmed: next_outbound,
        });
        session.finish_restoring();
        let logon =
            Body::new(MessageType::Logon).add_field(tag::ENCRYPT_METHOD, 0).add_field(tag::HEART_BT_INT, 30);
        session.log_on(context, 0, &Message::parse(&encode_frame(&logon, 1)).unwrap());

        for sequence in (1..=REPORT_COUNT).rev() {
            session.handle_written(context.writes.remove(&0).unwrap().len());
            let request = Body::new(MessageType::ResendRequest)
                .add_field(tag::BEGIN_SEQ_NO, sequence)
                .add_field(tag::END_SEQ_NO, sequence);
            let frame = encode_frame(&request, session.numbers.next_inbound);
            VISIT_COUNT.set(0);

            session.receive_message(context, &Message::parse(&frame).unwrap());
            session.advance(context);

            assert!(String::from_utf8_lossy(&context.writes[&0]).contains(&format!("\x0134={sequence}\x01")));
            assert_eq!(session.unconfirmed_count as u64, next_outbound - sequence);
            let (visit_count, max_visit_count) = (VISIT_COUNT.get(), 2 * u64::from(REPORT_COUNT.ilog2()));
            // A count that bypasses the binary search leaves only the visit of the resent report.
            assert!(
                (2..=max_visit_count).contains(&visit_count),
                "{visit_count} visits for BeginSeqNo {sequence}"
            );
        }
    }
}
