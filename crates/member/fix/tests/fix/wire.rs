//! Messages in the notation `35=D|11=A1`, framed without the crate's encoder.

use std::fmt;

use vireo_fix::codec::{Message, find_frame_length};

pub fn create_frame(fields: &str) -> Vec<u8> {
    let body = format!("{fields}|").replace('|', "\x01");
    append_checksum(format!("8=FIX.4.4\x019={}\x01{body}", body.len()).into_bytes())
}

pub fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    let checksum = bytes.iter().map(|byte| u32::from(*byte)).sum::<u32>() % 256;
    bytes.extend(format!("10={checksum:03}\x01").bytes());
    bytes
}

#[derive(Clone, PartialEq, Eq)]
pub struct Fields(pub Vec<(u32, String)>);

impl Fields {
    /// Panics unless `bytes` is a series of valid frames.
    pub fn parse_frames(mut bytes: &[u8]) -> Vec<Self> {
        let mut messages = Vec::new();
        while !bytes.is_empty() {
            let frame = bytes.split_off(..find_frame_length(bytes).unwrap().unwrap()).unwrap();
            let message = Message::parse(frame).unwrap();
            let fields = message
                .list_fields()
                .iter()
                .map(|(tag, value)| (*tag, str::from_utf8(value).unwrap().to_owned()));
            messages.push(Self(fields.collect()));
        }
        messages
    }

    pub fn find_value(&self, tag: u32) -> Option<&str> {
        self.0.iter().find(|field| field.0 == tag).map(|field| field.1.as_str())
    }

    #[track_caller]
    pub fn get_value(&self, tag: u32) -> &str {
        self.find_value(tag).unwrap_or_else(|| panic!("{self:?} lacks tag {tag}"))
    }

    /// In `pattern`, a tag with an empty value must be absent.
    pub fn matches_pattern(&self, pattern: &str) -> bool {
        pattern.split('|').map(|field| field.split_once('=').unwrap()).all(|(tag, value)| {
            let tag = tag.parse().unwrap();
            if value.is_empty() {
                self.find_value(tag).is_none()
            } else {
                self.0.contains(&(tag, value.to_owned()))
            }
        })
    }
}

impl fmt::Debug for Fields {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(tag, value)| write!(formatter, "{tag}={value}|"))
    }
}
