//! A position in a member's event stream, and its text form.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_gateway::api::EventCursor;
use vireo_protocol::{HistoryId, wire::encode};

use crate::error::{Error, Result};

const CURSOR_VERSION: u8 = 3;
/// It and the next have no [`HistoryId`].
const BARE_SEQUENCE_VERSION: u8 = 2;
/// Its `failure_tag` is the start of the failed order's nullifier.
const NULLIFIER_TAG_VERSION: u8 = 1;
const START_TEXT: &str = "start";

/// The default is the position before the member's first event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    /// The first ledger event that the reader lacks.
    pub ledger_sequence: u64,
    /// The tag of the last final failure that the reader has.
    pub failure_tag: Option<u64>,
    /// `None` during a replay.
    pub live: Option<EventCursor>,
}

pub(crate) struct ParsedCursor {
    pub cursor: Cursor,
    /// The history that its sequence and its tag are of.
    pub history: Option<HistoryId>,
    /// Whether it has [`NULLIFIER_TAG_VERSION`].
    pub has_nullifier_tag: bool,
}

/// Ties a cursor to its account, since another member's cursor would skip events unnoticed.
fn create_prefix(version: u8, account: &PublicKey) -> [u8; 5] {
    let [first, second, third, fourth, ..] = account.0;
    [version, first, second, third, fourth]
}

impl Cursor {
    pub fn format(&self, account: &PublicKey, history: HistoryId) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(encode(&(create_prefix(CURSOR_VERSION, account), self, history)))
    }

    pub fn parse(text: &str, account: &PublicKey) -> Result<ParsedCursor> {
        if text == START_TEXT {
            return Ok(ParsedCursor { cursor: Self::default(), history: None, has_nullifier_tag: false });
        }
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let decode_version = |version| {
            let body = bytes.strip_prefix(&create_prefix(version, account))?;
            let (cursor, history) = match version {
                CURSOR_VERSION => {
                    borsh::from_slice(body).map(|(cursor, history)| (cursor, Some(history))).ok()?
                }
                _ => (borsh::from_slice(body).ok()?, None),
            };
            Some(ParsedCursor { cursor, history, has_nullifier_tag: version == NULLIFIER_TAG_VERSION })
        };
        [CURSOR_VERSION, BARE_SEQUENCE_VERSION, NULLIFIER_TAG_VERSION]
            .into_iter()
            .find_map(decode_version)
            .ok_or_else(|| {
                Error::for_field("cursor", format!("expected {START_TEXT:?} or a cursor of this member"))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_text_of_a_cursor() {
        let (cursor, account) =
            (Cursor { ledger_sequence: 2, failure_tag: Some(3), live: None }, PublicKey([9; 32]));
        let (history, text) = (HistoryId([0xff; 8]), "AwkJCQkCAAAAAAAAAAEDAAAAAAAAAAD__________w");
        let parse_text = |text| {
            let parsed = Cursor::parse(text, &account).ok()?;
            Some((parsed.cursor, parsed.history, parsed.has_nullifier_tag))
        };
        assert_eq!(cursor.format(&account, history), text);
        assert_eq!(parse_text(text), Some((cursor, Some(history), false)));
        assert_eq!(parse_text("AgkJCQkCAAAAAAAAAAEDAAAAAAAAAAA"), Some((cursor, None, false)));
        assert_eq!(parse_text("AQkJCQkCAAAAAAAAAAEDAAAAAAAAAAA"), Some((cursor, None, true)));
    }
}
