//! A position in a member's event stream, and its text form.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_gateway::api::EventCursor;
use vireo_protocol::wire::encode;

use crate::error::{Error, Result};

const CURSOR_VERSION: u8 = 2;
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

/// Ties a cursor to its account, since another member's cursor would skip events unnoticed.
fn create_prefix(version: u8, account: &PublicKey) -> [u8; 5] {
    let [first, second, third, fourth, ..] = account.0;
    [version, first, second, third, fourth]
}

impl Cursor {
    pub fn format(&self, account: &PublicKey) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(encode(&(create_prefix(CURSOR_VERSION, account), self)))
    }

    /// Also returns whether the cursor has [`NULLIFIER_TAG_VERSION`].
    pub fn parse(text: &str, account: &PublicKey) -> Result<(Self, bool)> {
        if text == START_TEXT {
            return Ok((Self::default(), false));
        }
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let decode_version = |version| {
            let cursor = borsh::from_slice(bytes.strip_prefix(&create_prefix(version, account))?).ok()?;
            Some((cursor, version == NULLIFIER_TAG_VERSION))
        };
        [CURSOR_VERSION, NULLIFIER_TAG_VERSION].into_iter().find_map(decode_version).ok_or_else(|| {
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
        let text = "AgkJCQkCAAAAAAAAAAEDAAAAAAAAAAA";
        assert_eq!(cursor.format(&account), text);
        assert_eq!(Cursor::parse(text, &account).ok(), Some((cursor, false)));
        assert_eq!(Cursor::parse("AQkJCQkCAAAAAAAAAAEDAAAAAAAAAAA", &account).ok(), Some((cursor, true)));
    }
}
