//! The rows that a core has moved out of its memory and its log, with [`crate::LogCommand::PutRows`].

use std::{collections::BTreeMap, ops::RangeInclusive};

/// Within the data directory. A backup must copy it after the log, which may otherwise need later rows.
pub const TABLE_DIRECTORY: &str = "table";

/// Values by key. No key is empty.
pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Reads the rows that have been put. A storage error stops the process, since no answer would be right.
pub trait TableReader: Send + Sync {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Returns the first `max_count` rows within `range`, whose start must not exceed its end.
    fn list_rows(&self, range: RangeInclusive<Vec<u8>>, max_count: usize) -> Rows;
}

impl TableReader for Rows {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.get(key).cloned()
    }

    fn list_rows(&self, range: RangeInclusive<Vec<u8>>, max_count: usize) -> Rows {
        self.range(range).take(max_count).map(|(key, value)| (key.clone(), value.clone())).collect()
    }
}

impl<T: TableReader> TableReader for parking_lot::RwLock<T> {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.read().get_value(key)
    }

    fn list_rows(&self, range: RangeInclusive<Vec<u8>>, max_count: usize) -> Rows {
        self.read().list_rows(range, max_count)
    }
}
