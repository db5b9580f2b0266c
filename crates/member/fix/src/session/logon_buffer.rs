//! The transient application messages of a connection whose member may still report a gap before the Logon.
//!
//! An engine processes nothing after a gap until the resend ends, and a gap fill would make it skip these messages.

use std::{collections::VecDeque, sync::Arc};

use super::SentMessage;
use crate::{codec::Body, context::Context};

/// Past this size the oldest message is dropped.
const MAX_BYTE_COUNT: usize = 8 << 20;

pub(super) struct LogonBuffer {
    logon_sequence: u64,
    /// Whether the member has requested a number below `logon_sequence`.
    has_gap: bool,
    /// Each message after its sequence number and its monotonic expiry time, oldest first.
    messages: VecDeque<(u64, u64, Arc<SentMessage>)>,
    byte_count: usize,
}

impl LogonBuffer {
    pub fn new(logon_sequence: u64) -> Self {
        Self { logon_sequence, has_gap: false, messages: VecDeque::new(), byte_count: 0 }
    }

    /// Keeps `body` for the quote timeout, which for a QuoteRequest is until its ExpireTime.
    pub fn push_message(&mut self, context: &Context, sequence: u64, body: Body) {
        let now_ms = context.time.monotonic_ms;
        self.byte_count += body.count_bytes();
        let message =
            Arc::new(SentMessage { body, sending_time: context.time.utc, is_possible_resend: false });
        self.messages.push_back((sequence, now_ms + context.market.quote_timeout_ms, message));
        self.remove_expired(now_ms);
    }

    pub fn record_request(&mut self, first_sequence: u64) {
        self.has_gap |= first_sequence < self.logon_sequence;
    }

    /// Returns the first message from `first_sequence` on that a resend repeats, with its sequence number.
    pub fn find_message(&mut self, now_ms: u64, first_sequence: u64) -> Option<(u64, &Arc<SentMessage>)> {
        self.remove_expired(now_ms);
        let index = self.messages.partition_point(|(sequence, ..)| *sequence < first_sequence);
        self.messages.get(index).filter(|_| self.has_gap).map(|(sequence, _, message)| (*sequence, message))
    }

    fn remove_expired(&mut self, now_ms: u64) {
        while let Some((_, expiry_ms, message)) = self.messages.front()
            && (*expiry_ms <= now_ms || self.byte_count > MAX_BYTE_COUNT)
        {
            self.byte_count -= message.body.count_bytes();
            self.messages.pop_front();
        }
    }
}
