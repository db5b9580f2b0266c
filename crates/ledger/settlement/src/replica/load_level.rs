//! Tells a light load from a heavier one. Under a light load nearly all cost is for each block and each verification
//! round, so blocks are further apart, and each has one round just before it. See `journal/settlement-node.md`.

/// This many instructions in one block end a light load. Bytes would mostly count the fixed part of each proof.
pub(super) const LARGE_BLOCK_INSTRUCTION_COUNT: usize = 40;
/// Under a light load, the time between a block and a small child without a dispute.
pub(super) const LIGHT_BLOCK_INTERVAL_MS: u64 = 200;
/// The time from a block to the round for its child. The rest of the interval is for verifying, syncing and announcing.
pub(super) const LIGHT_ROUND_DELAY_MS: u64 = LIGHT_BLOCK_INTERVAL_MS - 65;
/// The usual delay of a window's start and end, with slack.
const WINDOW_MARGIN_MS: u64 = 1_000;

pub(super) struct LoadLevel {
    challenge_window_ms: u64,
    light_from_ms: u64,
}

impl LoadLevel {
    pub fn new(challenge_window_ms: u64) -> Self {
        Self { challenge_window_ms, light_from_ms: 0 }
    }

    /// Records a certified block. After a large one the load is not light until its windows have ended.
    pub fn record_block(&mut self, now_ms: u64, instruction_count: usize) {
        if instruction_count >= LARGE_BLOCK_INSTRUCTION_COUNT {
            self.light_from_ms = now_ms + self.challenge_window_ms + WINDOW_MARGIN_MS;
        }
    }

    pub fn is_light(&self, now_ms: u64) -> bool {
        now_ms >= self.light_from_ms
    }
}
