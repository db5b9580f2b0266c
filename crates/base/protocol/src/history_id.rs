//! Names the history in which a cursor was issued. See `journal/history-positions.md`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Configuration;

/// The start of the header digest of a history's latest recovery that has accepted a loss, or else of the network id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryId(pub [u8; 8]);

impl HistoryId {
    fn from_digest(digest: &[u8; 32]) -> Self {
        Self(*digest.first_chunk().expect("a digest is longer than an id"))
    }

    /// Returns the text of a cursor at `position` in this history.
    pub fn format_cursor(self, position: impl fmt::Display) -> String {
        format!("{position}.{}", hex::encode(self.0))
    }

    /// Returns the position and the history of [`Self::format_cursor`]. Any other `text` is a position by itself.
    pub fn split_cursor(text: &str) -> (&str, Option<Self>) {
        let split = text
            .split_once('.')
            .and_then(|(position, id)| Some((position, Some(Self(hex::FromHex::from_hex(id).ok()?)))));
        split.unwrap_or((text, None))
    }
}

/// A stored position depends on blocks that the ledger no longer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PositionError {
    #[error(
        "it follows events that a recovery has discarded above height {shared_height}; reconcile those, and read again from the start"
    )]
    Discarded { shared_height: u64 },
    #[error(
        "it is of another network, or of a history that a recovery has discarded; read again from the start"
    )]
    UnknownHistory,
    #[error(
        "it is of an earlier release, so it names no history, and it is unknown whether a recovery has discarded its \
         events above height {shared_height}; read again from the start"
    )]
    Ambiguous { shared_height: u64 },
}

impl PositionError {
    /// Returns why a cursor of `history` that follows an event above `shared_height` is refused.
    pub fn above_height(shared_height: u64, history: Option<HistoryId>) -> Self {
        if history.is_some() { Self::Discarded { shared_height } } else { Self::Ambiguous { shared_height } }
    }
}

/// The current history, and those that it has replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    pub current: HistoryId,
    /// Oldest first, each with the last height that it shares with the current one.
    replaced: Vec<(HistoryId, u64)>,
}

impl Lineage {
    pub fn new(configuration: &Configuration) -> Self {
        let network_id = configuration.get_network_id();
        let mut lineage = Self { current: HistoryId::from_digest(&network_id.0), replaced: Vec::new() };
        for header in configuration.list_lossy_recoveries().map(|recovery| recovery.get_header()) {
            lineage.replaced.push((lineage.current, header.height.saturating_sub(1)));
            lineage.current = HistoryId::from_digest(&header.compute_digest(network_id).0);
        }
        lineage
    }

    /// Returns the last height that `history` shares with the current one, or `None` if it is the current one.
    ///
    /// A cursor of an earlier release names no history, and counts as one of the first.
    pub fn find_shared_height(&self, history: Option<HistoryId>) -> Result<Option<u64>, PositionError> {
        let Some(history) = history else { return Ok(self.replaced.first().map(|&(_, height)| height)) };
        match self.replaced.iter().find(|(id, _)| *id == history) {
            Some(&(_, height)) => Ok(Some(height)),
            None if history == self.current => Ok(None),
            None => Err(PositionError::UnknownHistory),
        }
    }
}
