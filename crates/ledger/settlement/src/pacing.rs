//! When blocks and verification rounds start.
//!
//! Each starts when its input arrives, unless the previous one is less than an interval ago. Each has a fixed cost in
//! syncs, messages and signatures, so the intervals grow with the [`CpuPressure`]. `journal/settlement-pacing.md` has
//! the measurements.

use vireo_runtime::CpuPressure;

/// The least time between two blocks of correct leaders.
pub const MIN_BLOCK_INTERVAL_MS: u64 = 20;
/// The interval between two blocks at [`CpuPressure::MAX`].
pub(crate) const MAX_BLOCK_INTERVAL_MS: u64 = 100;
/// The time between a block and an empty child that starts or ends no window. It keeps ledger time moving.
pub const IDLE_BLOCK_INTERVAL_MS: u64 = 500;

/// The least time between two verification rounds, which applies up to [`MAX_FREQUENT_ROUND_PERCENT`] of pressure.
pub(crate) const MIN_ROUND_INTERVAL_MS: u64 = 8;
/// Above it, the cost of frequent rounds outweighs their gain on a shared machine. See `journal/settlement-latency.md`.
const MAX_FREQUENT_ROUND_PERCENT: u64 = 10;

/// The time that one MiB of netting has for its verification at [`CpuPressure::MAX`]. See `journal/netting-beside-trading.md`.
const MAX_NETTING_MS_PER_MIB: u64 = 640;

/// Returns the least time from the start of a netting round of `byte_count` bytes to the next. A day's obligations all
/// become due at once, and would otherwise take the CPU time of immediate trades.
pub(crate) fn compute_netting_interval_ms(pressure: CpuPressure, byte_count: usize) -> u64 {
    (pressure.scale_interval_ms(0, MAX_NETTING_MS_PER_MIB) * byte_count as u64) >> 20
}

pub(crate) fn compute_block_interval_ms(pressure: CpuPressure) -> u64 {
    pressure.scale_interval_ms(MIN_BLOCK_INTERVAL_MS, MAX_BLOCK_INTERVAL_MS)
}

/// Returns the earliest start of the round after the one at `last_round_ms`. The latest block arrived at `last_block_ms`.
///
/// A submission waits for the eleventh verifier and then for a block. A node with spare CPU time runs frequent rounds
/// regardless of blocks, whose times distant nodes cannot predict. Otherwise all nodes run one round between two
/// blocks, half an interval after the first. Without a block, rounds are one interval apart. Frequent blocks add at most half of one.
pub(crate) fn compute_round_start_ms(pressure: CpuPressure, last_round_ms: u64, last_block_ms: u64) -> u64 {
    let interval_ms = compute_block_interval_ms(pressure);
    if pressure.get_percent() <= MAX_FREQUENT_ROUND_PERCENT {
        last_round_ms + MIN_ROUND_INTERVAL_MS
    } else if last_block_ms > last_round_ms {
        last_block_ms.min(last_round_ms + interval_ms) + interval_ms / 2
    } else {
        last_round_ms + interval_ms
    }
}
