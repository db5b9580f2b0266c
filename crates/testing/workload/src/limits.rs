//! The bounds of a workload. Input past any of them is refused with its location.

pub use vireo_market::{MAX_INSTRUMENTS, MAX_MEMBERS};
pub use vireo_protocol::limits::{MAX_LINES_PER_ORDER, MAX_QUOTES_PER_ORDER};

pub const MAX_SCENARIO_BYTES: u64 = 1 << 20;
pub const MAX_HOLDINGS: usize = 2_000_000;
pub const MAX_CREDIT_LINES: usize = 2_000_000;
pub const MAX_ORDERS: usize = 20_000_000;
/// Applies to every time, duration, delay and window: one day.
pub const MAX_TIME_MS: u64 = 86_400_000;
pub const MAX_QUOTE_TIMEOUT_MS: u64 = 60_000;
pub const MAX_VENUE_BOND_CLAIMS: u64 = 1_000_000_000;
pub const MAX_INVALID_CHALLENGES_PER_SECOND: u64 = 1_000_000;
pub const MAX_FALSE_CLAIMS: u64 = 1_000_000;
/// Ten years, in either direction.
pub const MAX_CLOCK_OFFSET_MS: i64 = 3653 * 86_400_000;
pub const MAX_LINK_DELAY_MS: u64 = 10_000;
pub const MAX_SITES: u8 = 16;
pub const MAX_DISK_OPERATIONS_PER_SECOND: u64 = 1_000_000;
