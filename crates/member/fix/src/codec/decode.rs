//! Splits a byte stream into frames, and a frame into fields.

use vireo_gateway::api::MAX_ID_BYTES;

use super::{
    FRAME_PREFIX, MAX_BODY_BYTES, MessageType, SEPARATOR, TRAILER_BYTES, UtcTimestamp, compute_checksum, tag,
};

/// Allows the zero padding that some engines use.
const MAX_LENGTH_DIGITS: usize = 10;
/// Keeps every sum of two numbers within 64 bits.
const MAX_NUMBER_DIGITS: usize = 18;

/// The stream has lost its framing, or is not FIX 4.4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a message must start with 8=FIX.4.4 and BodyLength (9)")]
    InvalidPrefix,
    #[error("BodyLength (9) must be a number of at most {MAX_BODY_BYTES}")]
    InvalidLength,
    #[error("CheckSum (10) is not at the offset that BodyLength (9) gives")]
    MisplacedChecksum,
}

/// Values of SessionRejectReason (373).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RejectReason {
    #[error("is required")]
    Missing = 1,
    #[error("is not supported in this message")]
    Unsupported = 2,
    #[error("has no value")]
    Empty = 4,
    #[error("has a value that is out of range")]
    OutOfRange = 5,
    #[error("has an invalid format")]
    InvalidFormat = 6,
    #[error("does not match the session")]
    WrongCompId = 9,
    #[error("is too far from the acceptor's clock, or is later than SendingTime")]
    InaccurateTime = 10,
    #[error("is not a MsgType of FIX 4.4")]
    InvalidMessageType = 11,
    #[error("appears more than once")]
    Repeated = 13,
    #[error("must be the first field of its group")]
    GroupOutOfOrder = 15,
    #[error("differs from the number of entries in its group")]
    WrongGroupCount = 16,
}

/// It never holds the field's value, which may be secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("tag {tag} {reason}")]
pub struct FieldError {
    pub tag: u32,
    pub reason: RejectReason,
}

impl FieldError {
    pub fn new(tag: u32, reason: RejectReason) -> Self {
        Self { tag, reason }
    }
}

fn parse_number(digits: &[u8]) -> Option<u64> {
    let significant_count = digits.iter().skip_while(|digit| **digit == b'0').count();
    (!digits.is_empty() && significant_count <= MAX_NUMBER_DIGITS && digits.iter().all(u8::is_ascii_digit))
        .then(|| digits.iter().fold(0, |number, digit| number * 10 + u64::from(digit - b'0')))
}

/// Returns the length of the frame at the start of `bytes`, or `None` if it is incomplete.
pub fn find_frame_length(bytes: &[u8]) -> Result<Option<usize>, FrameError> {
    let Some(rest) = bytes.strip_prefix(FRAME_PREFIX) else {
        return if FRAME_PREFIX.starts_with(bytes) { Ok(None) } else { Err(FrameError::InvalidPrefix) };
    };
    let Some(digit_count) = rest.iter().take(MAX_LENGTH_DIGITS + 1).position(|byte| *byte == SEPARATOR)
    else {
        return if rest.len() <= MAX_LENGTH_DIGITS { Ok(None) } else { Err(FrameError::InvalidLength) };
    };
    let body_length = (parse_number(&rest[..digit_count]).filter(|length| *length <= MAX_BODY_BYTES as u64))
        .ok_or(FrameError::InvalidLength)?;
    let trailer_offset = FRAME_PREFIX.len() + digit_count + 1 + body_length as usize;
    match bytes.get(trailer_offset - 1..trailer_offset + TRAILER_BYTES) {
        None => Ok(None),
        Some([SEPARATOR, b'1', b'0', b'=', _, _, _, SEPARATOR]) => Ok(Some(trailer_offset + TRAILER_BYTES)),
        Some(_) => Err(FrameError::MisplacedChecksum),
    }
}

/// Returns the number of bytes up to the next possible frame, for `bytes` that [`find_frame_length`] has refused.
///
/// Returns `None` if they start with another FIX version or an excessive BodyLength, which a resend would repeat.
pub fn find_garbled_length(bytes: &[u8]) -> Option<usize> {
    let is_unsupported = match bytes.strip_prefix(FRAME_PREFIX) {
        Some(rest) => (rest.split(|byte| *byte == SEPARATOR).next().and_then(parse_number))
            .is_some_and(|length| length > MAX_BODY_BYTES as u64),
        None => bytes.starts_with(b"8=FIX") && !bytes.starts_with(b"8=FIX.4.4\x01"),
    };
    let is_frame_start =
        |offset: &usize| bytes[*offset..].iter().zip(FRAME_PREFIX).all(|(left, right)| left == right);
    (1..=bytes.len()).find(is_frame_start).filter(|_| !is_unsupported)
}

/// Returns the tag of the field that gives the length of the data field `tag`, which may contain any byte.
fn get_length_tag(tag: u32) -> Option<u32> {
    match tag {
        89 => Some(93),
        91 | 96 | 213 | 349 | 351 | 353 | 355 | 357 | 359 | 361 | 363 | 365 | 446 | 619 | 622 => {
            Some(tag - 1)
        }
        _ => None,
    }
}

/// The fields of a frame, or of one entry of a repeating group, in their order on the wire.
pub struct Message<'a> {
    fields: Vec<(u32, &'a [u8])>,
}

impl<'a> Message<'a> {
    /// Returns `None` if `frame` is garbled: its checksum or syntax is wrong, or MsgType is not its third field.
    pub fn parse(frame: &'a [u8]) -> Option<Self> {
        let (mut rest, trailer) = frame.split_last_chunk::<TRAILER_BYTES>()?;
        if parse_number(&trailer[3..6])? != u64::from(compute_checksum(rest)) {
            return None;
        }
        let mut fields: Vec<(u32, &[u8])> = Vec::with_capacity(32);
        while !rest.is_empty() {
            let tag_length = rest.iter().position(|byte| *byte == b'=')?;
            let tag = u32::try_from(parse_number(&rest[..tag_length])?).ok()?;
            rest = &rest[tag_length + 1..];
            let value_length = match fields.last() {
                Some(&(previous_tag, length)) if get_length_tag(tag) == Some(previous_tag) => {
                    usize::try_from(parse_number(length)?).ok()?
                }
                _ => rest.iter().position(|byte| *byte == SEPARATOR)?,
            };
            fields.push((tag, rest.get(..value_length)?));
            rest = rest[value_length..].strip_prefix(&[SEPARATOR])?;
        }
        (fields.get(2)?.0 == tag::MSG_TYPE).then_some(Self { fields })
    }

    /// Returns `None` for an unsupported MsgType.
    pub fn get_type(&self) -> Option<MessageType> {
        MessageType::from_code(self.get_text(tag::MSG_TYPE).ok()?)
    }

    pub fn list_fields(&self) -> &[(u32, &'a [u8])] {
        &self.fields
    }

    pub fn omit_tags(&self, tags: &[u32]) -> Self {
        Self { fields: self.fields.iter().filter(|field| !tags.contains(&field.0)).copied().collect() }
    }

    /// Returns the value of an optional field, which must be UTF-8.
    pub fn find_text(&self, tag: u32) -> Result<Option<&'a str>, FieldError> {
        let text = self.find_bytes(tag)?.map(str::from_utf8).transpose();
        text.map_err(|_| FieldError::new(tag, RejectReason::InvalidFormat))
    }

    pub fn find_bytes(&self, tag: u32) -> Result<Option<&'a [u8]>, FieldError> {
        let mut values = self.fields.iter().filter(|field| field.0 == tag).map(|field| field.1);
        let value = match (values.next(), values.next()) {
            (None, _) => Ok(None),
            (Some(_), Some(_)) => Err(RejectReason::Repeated),
            (Some([]), None) => Err(RejectReason::Empty),
            (Some(value), None) => Ok(Some(value)),
        };
        value.map_err(|reason| FieldError { tag, reason })
    }

    pub fn get_text(&self, tag: u32) -> Result<&'a str, FieldError> {
        self.get_value(tag, Some)
    }

    /// Returns a short value without control characters, which a reply can therefore repeat unchanged.
    pub fn get_identifier(&self, tag: u32) -> Result<&'a str, FieldError> {
        let text = self.get_value(tag, |text| (!text.contains(char::is_control)).then_some(text))?;
        (text.len() <= MAX_ID_BYTES).then_some(text).ok_or(FieldError::new(tag, RejectReason::OutOfRange))
    }

    /// Returns the value of `tag` if it is an identifier, for a reply to a message that may be invalid.
    pub fn find_echo(&self, tag: u32) -> Option<&'a str> {
        self.get_identifier(tag).ok()
    }

    pub fn get_number(&self, tag: u32) -> Result<u64, FieldError> {
        self.get_value(tag, |text| parse_number(text.as_bytes()))
    }

    pub fn find_number(&self, tag: u32) -> Result<Option<u64>, FieldError> {
        self.find_bytes(tag)?.map(|_| self.get_number(tag)).transpose()
    }

    pub fn get_timestamp(&self, tag: u32) -> Result<UtcTimestamp, FieldError> {
        self.get_value(tag, UtcTimestamp::parse)
    }

    /// Returns the latest time that the field can stand for, since an engine may truncate it to whole seconds.
    pub fn get_max_timestamp(&self, tag: u32) -> Result<UtcTimestamp, FieldError> {
        let max_truncation_ms = if self.get_text(tag)?.contains('.') { 0 } else { 999 };
        Ok(UtcTimestamp(self.get_timestamp(tag)?.0 + max_truncation_ms))
    }

    pub fn find_timestamp(&self, tag: u32) -> Result<Option<UtcTimestamp>, FieldError> {
        self.find_text(tag)?.map(|_| self.get_timestamp(tag)).transpose()
    }

    /// Returns whether the sender marks the message as a possible copy of an earlier one.
    pub fn is_copy(&self) -> Result<bool, FieldError> {
        Ok(self.get_flag(tag::POSS_DUP_FLAG)? || self.get_flag(tag::POSS_RESEND)?)
    }

    /// An absent flag is false.
    pub fn get_flag(&self, tag: u32) -> Result<bool, FieldError> {
        match self.find_text(tag)? {
            None | Some("N") => Ok(false),
            Some("Y") => Ok(true),
            Some(_) => Err(FieldError::new(tag, RejectReason::InvalidFormat)),
        }
    }

    /// Returns the entries of an optional repeating group, each of which starts with `first_tag`.
    ///
    /// The last entry extends to the end of the message, so read only the group's own tags from an entry.
    pub fn list_entries(&self, count_tag: u32, first_tag: u32) -> Result<Vec<Self>, FieldError> {
        let (expected_count, fields) = match self.fields.iter().position(|field| field.0 == count_tag) {
            Some(index) => (self.get_number(count_tag)?, &self.fields[index + 1..]),
            None => (0, &[][..]),
        };
        if self.fields.iter().filter(|field| field.0 == first_tag).count() as u64 != expected_count {
            return Err(FieldError::new(count_tag, RejectReason::WrongGroupCount));
        }
        if expected_count == 0 {
            return Ok(Vec::new());
        }
        let entries: Vec<_> = fields.chunk_by(|_, next| next.0 != first_tag).collect();
        if entries.len() as u64 != expected_count || fields[0].0 != first_tag {
            return Err(FieldError::new(first_tag, RejectReason::GroupOutOfOrder));
        }
        Ok(entries.into_iter().map(|fields| Self { fields: fields.to_vec() }).collect())
    }

    fn get_value<T>(&self, tag: u32, parse: impl FnOnce(&'a str) -> Option<T>) -> Result<T, FieldError> {
        let text = self.find_text(tag)?.ok_or(FieldError::new(tag, RejectReason::Missing))?;
        parse(text).ok_or(FieldError::new(tag, RejectReason::InvalidFormat))
    }
}
