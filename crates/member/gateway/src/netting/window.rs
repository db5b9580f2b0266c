//! Bounds the netting that all accounts of a gateway have in progress. See `journal/netting-beside-trading.md`.
//!
//! Settlement nodes verify netting with the CPU time that trades leave. The window follows that rate, so that no submission
//! expires in their queue.

use super::{PASS_MS, batch::MAX_BATCH_WEIGHT};

const MIN_WEIGHT: usize = 64;
/// A slower submission has waited in a queue. After 2 s there, the nodes that stand by verify it too.
const MAX_DURATION_MS: u64 = 1_500;

/// One batch's part of the window.
#[derive(Clone, Copy)]
pub(super) struct Share {
    weight: usize,
    start_ms: u64,
}

/// Each time is on ledger time.
#[derive(Default)]
pub(super) struct Window {
    /// The size above [`MIN_WEIGHT`].
    extra_weight: usize,
    used_weight: usize,
    last_start_ms: u64,
}

impl Window {
    /// Returns the weight that the next batch should have at most, or `None` if it must wait.
    pub fn find_room(&mut self, time_ms: u64) -> Option<usize> {
        // The size of an earlier day says nothing about the present load.
        if self.last_start_ms + 2 * PASS_MS < time_ms {
            self.extra_weight = 0;
        }
        let size = MIN_WEIGHT + self.extra_weight;
        (self.used_weight < size).then_some(size)
    }

    pub fn take_share(&mut self, time_ms: u64, weight: usize) -> Share {
        (self.used_weight, self.last_start_ms) = (self.used_weight + weight, time_ms);
        Share { weight, start_ms: time_ms }
    }

    /// A whole window of fast batches doubles the size, and one of slow batches halves it.
    pub fn return_share(&mut self, time_ms: u64, Share { weight, start_ms }: Share) {
        self.used_weight -= weight;
        self.extra_weight = if time_ms <= start_ms + MAX_DURATION_MS {
            (self.extra_weight + weight).min(MAX_BATCH_WEIGHT - MIN_WEIGHT)
        } else {
            self.extra_weight.saturating_sub(weight.div_ceil(2))
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window with one batch that takes `duration_ms`, and returns its weight.
    fn run_batch(window: &mut Window, time_ms: &mut u64, duration_ms: u64) -> usize {
        let weight = window.find_room(*time_ms).unwrap();
        let share = window.take_share(*time_ms, weight);
        assert_eq!(window.find_room(*time_ms), None);
        *time_ms += duration_ms;
        window.return_share(*time_ms, share);
        weight
    }

    #[test]
    fn grow_after_fast_batches_and_shrink_after_slow_ones_or_a_pause() {
        let (mut window, mut time_ms) = (Window::default(), 0);
        let durations_ms = [300, 300, 300, 300, 300, 300, 300, 3_000, 3_000, 300];
        let weights = durations_ms.map(|duration_ms| run_batch(&mut window, &mut time_ms, duration_ms));
        assert_eq!(weights, [64, 128, 256, 512, 1_024, 2_048, 3_072, 3_072, 1_536, 768]);
        assert_eq!(window.find_room(time_ms + 3 * PASS_MS), Some(MIN_WEIGHT));
    }
}
