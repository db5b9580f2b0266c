//! Numbers, stores, sends and resends messages.

use super::{SentMessage, Session};
use crate::{
    ACCEPTOR_COMP_ID,
    codec::{Body, FieldError, Header, Message, MessageType, UtcTimestamp, tag},
    context::Context,
    storage::LogRecord,
};

/// A resend pauses while this much output waits for the connection.
const RESEND_WINDOW_BYTES: usize = 1 << 20;

/// Values of BusinessRejectReason (380).
#[derive(Clone, Copy)]
pub(crate) enum BusinessRejectReason {
    Other = 0,
    UnknownId = 1,
    UnsupportedMessageType = 3,
    Unavailable = 4,
    NotAuthorized = 6,
}

impl Session {
    /// Sends a message that is worthless once it is late, so it is not logged. Does nothing while logged off.
    pub fn send_transient(&mut self, context: &mut Context, body: &Body) {
        use MessageType::{Heartbeat, Logon, Logout, ResendRequest, TestRequest};
        if let Some(link) = &mut self.link {
            if let Some(buffer) = &mut link.logon_buffer
                && !matches!(
                    body.get_message_type(),
                    Heartbeat | Logon | Logout | ResendRequest | TestRequest
                )
            {
                buffer.push_message(context, self.numbers.next_outbound, body.clone());
            }
            let sequence = self.allocate_sequence();
            self.write_frame(context, body, sequence, None, false);
        }
    }

    /// Sends a message that must arrive. While the member is logged off, it waits for the resend.
    pub fn send_report(&mut self, context: &mut Context, body: Body, is_possible_resend: bool) {
        self.repeat_skipped_reports(context);
        self.append_report(context, body, is_possible_resend);
    }

    /// Repeats the reports whose numbers an older disk may have reused, so that no later one overtakes them.
    pub(super) fn repeat_skipped_reports(&mut self, context: &mut Context) {
        let bodies: Vec<_> = self.list_skipped_reports().cloned().collect();
        if !bodies.is_empty() {
            self.first_unverified = self.link.as_ref().map(|link| link.first_served);
            bodies.into_iter().for_each(|body| self.append_report(context, body, true));
        }
    }

    fn append_report(&mut self, context: &mut Context, body: Body, is_possible_resend: bool) {
        let sequence = self.allocate_sequence();
        self.write_frame(context, &body, sequence, None, is_possible_resend);
        let message = SentMessage { body, sending_time: context.time.utc, is_possible_resend };
        let report =
            context.log.append_record(&self.member, message, |message| LogRecord::Message(sequence, message));
        self.reports.push_report(sequence, report);
        self.unconfirmed_count += 1;
    }

    pub fn reject_field(&mut self, context: &mut Context, message: &Message, error: FieldError) {
        let body = create_reject(MessageType::Reject, message)
            .add_field(tag::REF_TAG_ID, error.tag)
            .add_field(tag::SESSION_REJECT_REASON, error.reason as u8)
            .add_field(tag::TEXT, error);
        self.send_reject(context, body);
    }

    /// Refuses a well-formed message, which says nothing of any earlier order with its ClOrdID.
    pub fn reject_request(
        &mut self,
        context: &mut Context,
        message: &Message,
        reason: BusinessRejectReason,
        text: &str,
    ) {
        let request_id = [tag::CL_ORD_ID, tag::QUOTE_ID, tag::CONFIRM_ID]
            .into_iter()
            .find_map(|tag| message.find_echo(tag));
        let body = create_reject(MessageType::BusinessMessageReject, message)
            .add_optional_field(tag::BUSINESS_REJECT_REF_ID, request_id)
            .add_field(tag::BUSINESS_REJECT_REASON, reason as u8)
            .add_field(tag::TEXT, text);
        self.send_reject(context, body);
    }

    /// The TestReqID is the message's own number, so the answer confirms every message before it.
    pub(super) fn send_test_request(&mut self, context: &mut Context) {
        let Some(link) = &mut self.link else { return };
        (link.last_test_request_ms, link.is_test_request_open) = (context.time.monotonic_ms, true);
        let body =
            Body::new(MessageType::TestRequest).add_field(tag::TEST_REQ_ID, self.numbers.next_outbound);
        self.send_transient(context, &body);
    }

    pub(super) fn continue_resend(&mut self, context: &mut Context) {
        while let Some(link) = self.link.as_mut().filter(|link| link.unwritten_bytes < RESEND_WINDOW_BYTES)
            && let Some((first, last)) = link.resend_range
        {
            let report =
                self.reports.list_range(first..).next().map(|(sequence, report)| (*sequence, &report.value));
            let transient = link
                .logon_buffer
                .as_mut()
                .and_then(|buffer| buffer.find_message(context.time.monotonic_ms, first));
            let found = (report.into_iter().chain(transient))
                .filter(|(sequence, _)| *sequence <= last)
                .min_by_key(|(sequence, _)| *sequence);
            let next = found.map_or(last + 1, |(sequence, _)| sequence.max(first + 1));
            link.resend_range = (next <= last).then_some((next, last));
            if let Some(message) =
                found.filter(|(sequence, _)| *sequence == first).map(|(_, message)| message.clone())
            {
                self.write_frame(
                    context,
                    &message.body,
                    first,
                    Some(message.sending_time),
                    message.is_possible_resend,
                );
            } else {
                let body = Body::new(MessageType::SequenceReset)
                    .add_field(tag::GAP_FILL_FLAG, 'Y')
                    .add_field(tag::NEW_SEQ_NO, next);
                self.write_frame(context, &body, first, Some(context.time.utc), false);
            }
        }
    }

    fn send_reject(&mut self, context: &mut Context, body: Body) {
        if self.is_full() {
            self.send_transient(context, &body)
        } else {
            self.send_report(context, body, false)
        }
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.numbers.next_outbound += 1;
        self.numbers.next_outbound - 1
    }

    fn write_frame(
        &mut self,
        context: &mut Context,
        body: &Body,
        sequence: u64,
        original_sending_time: Option<UtcTimestamp>,
        is_possible_resend: bool,
    ) {
        let Some(link) = &mut self.link else { return };
        let sending_time = context.time.utc;
        let header = Header {
            sender: ACCEPTOR_COMP_ID,
            target: self.member.as_str(),
            sequence,
            sending_time,
            // The clock may have been set back, and an engine rejects an original that is later than its copy.
            original_sending_time: original_sending_time.map(|time| time.min(sending_time)),
            is_possible_resend,
        };
        let output = context.writes.entry(link.id).or_default();
        let previous_length = output.len();
        body.encode_frame(&header, output);
        link.unwritten_bytes += output.len() - previous_length;
        link.last_sent_ms = context.time.monotonic_ms;
    }
}

fn create_reject(message_type: MessageType, message: &Message) -> Body {
    Body::new(message_type)
        .add_optional_field(tag::REF_SEQ_NUM, message.get_number(tag::MSG_SEQ_NUM).ok())
        .add_optional_field(tag::REF_MSG_TYPE, message.find_echo(tag::MSG_TYPE))
}
