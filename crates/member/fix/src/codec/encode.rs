//! Builds messages. No value can end its field or add another.

use std::{
    fmt::{self, Display},
    io::Write,
};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, civil, tz::Offset};

use super::{FRAME_PREFIX, MessageType, SEPARATOR, compute_checksum, tag};

/// Milliseconds since the Unix epoch. It displays as a FIX UTCTimestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct UtcTimestamp(pub u64);

impl UtcTimestamp {
    /// Accepts any precision up to nanoseconds.
    pub fn parse(text: &str) -> Option<Self> {
        let time = civil::DateTime::strptime("%Y%m%d-%H:%M:%S%.f", text).ok()?;
        u64::try_from(Offset::UTC.to_timestamp(time).ok()?.as_millisecond()).ok().map(Self)
    }

    pub fn to_datetime(self) -> civil::DateTime {
        let timestamp =
            i64::try_from(self.0).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
        Offset::UTC.to_datetime(timestamp.unwrap_or(Timestamp::MAX))
    }
}

impl Display for UtcTimestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_datetime().strftime("%Y%m%d-%H:%M:%S%.3f").fmt(formatter)
    }
}

pub struct Header<'a> {
    pub sender: &'a str,
    pub target: &'a str,
    pub sequence: u64,
    pub sending_time: UtcTimestamp,
    /// Makes the message a possible duplicate.
    pub original_sending_time: Option<UtcTimestamp>,
    pub is_possible_resend: bool,
}

/// A message without its header and trailer.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    message_type: MessageType,
    fields: Vec<u8>,
}

impl Body {
    pub fn new(message_type: MessageType) -> Self {
        Self { message_type, fields: Vec::new() }
    }

    pub fn get_message_type(&self) -> MessageType {
        self.message_type
    }

    pub fn count_bytes(&self) -> usize {
        self.fields.len()
    }

    /// Appends a field, unless `value` is empty. Each ASCII control character in `value` becomes a space.
    pub fn add_field(mut self, tag: u32, value: impl Display) -> Self {
        let field_offset = self.fields.len();
        write!(self.fields, "{tag}=").expect("a vector accepts every write");
        let value_offset = self.fields.len();
        write!(self.fields, "{value}").expect("a vector accepts every write");
        self.fields[value_offset..]
            .iter_mut()
            .filter(|byte| byte.is_ascii_control())
            .for_each(|byte| *byte = b' ');
        if self.fields.len() == value_offset {
            self.fields.truncate(field_offset);
        } else {
            self.fields.push(SEPARATOR);
        }
        self
    }

    pub fn add_optional_field(self, tag: u32, value: Option<impl Display>) -> Self {
        value.into_iter().fold(self, |body, value| body.add_field(tag, value))
    }

    /// Appends the whole frame to `output`.
    pub fn encode_frame(&self, header: &Header, output: &mut Vec<u8>) {
        let header = Self { message_type: self.message_type, fields: Vec::with_capacity(128) }
            .add_field(tag::MSG_TYPE, self.message_type.as_code())
            .add_field(tag::SENDER_COMP_ID, header.sender)
            .add_field(tag::TARGET_COMP_ID, header.target)
            .add_field(tag::MSG_SEQ_NUM, header.sequence)
            .add_optional_field(tag::POSS_DUP_FLAG, header.original_sending_time.map(|_| 'Y'))
            .add_optional_field(tag::POSS_RESEND, header.is_possible_resend.then_some('Y'))
            .add_field(tag::SENDING_TIME, header.sending_time)
            .add_optional_field(tag::ORIG_SENDING_TIME, header.original_sending_time);
        let frame_offset = output.len();
        output.extend(FRAME_PREFIX);
        write!(output, "{}\x01", header.fields.len() + self.fields.len())
            .expect("a vector accepts every write");
        output.extend(&header.fields);
        output.extend(&self.fields);
        let checksum = compute_checksum(&output[frame_offset..]);
        write!(output, "10={checksum:03}\x01").expect("a vector accepts every write");
    }
}
