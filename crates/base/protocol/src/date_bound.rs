//! Ends an order's validity at the next roll of the business date, which the ledger does not see.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Header;

/// A roll is caused by a change or by a scheduled wall time, so an order within both limits precedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DateBound {
    pub max_change_count: u32,
    pub max_wall_time_ms: u64,
}

impl DateBound {
    pub fn is_exceeded(&self, header: &Header) -> bool {
        header.change_count > self.max_change_count || header.wall_time_ms > self.max_wall_time_ms
    }
}
