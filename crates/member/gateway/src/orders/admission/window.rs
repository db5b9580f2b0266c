//! The limit on a gateway's attempts in flight, and the rate at which they start.
//!
//! Each outcome frees one slot, and moves the limit towards the one at which attempts take the target latency.

/// The smallest window. Each gateway also keeps this many attempts beyond the target, which makes their shares equal.
const BASE_WINDOW: f64 = 8.0;
/// The window of a gateway that has had no outcome.
pub(super) const INITIAL_WINDOW: usize = 24;
/// In one round of attempts, the window moves by this share of its distance from the size at the target. It moves
/// all the way while attempts are prompt.
const GAIN: f64 = 0.5;
/// Attempts start at up to this multiple of the rate that the window allows. Otherwise the outcomes of one large batch
/// would start the next one at once, and each stage would be idle while another has that batch.
const PACING_GAIN: f64 = 1.1;
/// The pacing assumes a latency of at most this multiple of the target, so that a stall does not slow it for long.
const MAX_PACING_RATIO: f64 = 1.5;
/// Unused starts accumulate for this long, which covers the sleeps of a busy core.
const MAX_BURST_MS: f64 = 100.0;
/// Attempts that take under this share of the target meet no queue.
const PROMPT_SHARE: f64 = 0.75;
/// The target is reviewed whenever the window has changed by this factor.
const REVIEW_RATIO: f64 = 4.0 / 3.0;
/// A latency that has changed by less than this factor meanwhile is no queue.
const MIN_QUEUE_RATIO: f64 = 1.1;
/// The factor by which a review moves the target.
const TARGET_STEP: f64 = 1.15;

pub(super) struct Window {
    size: f64,
    /// Earlier attempts have met an outage, or the queue that this window is to drain, so their latencies do not move it.
    pub start_ms: u64,
    target_ms: f64,
    /// The least and the greatest `target_ms`.
    target_range_ms: [f64; 2],
    /// A moving average over one round of attempts.
    latency_ms: f64,
    /// `size` and `latency_ms` at the latest review of the target.
    review: (f64, f64),
    /// The attempts that the pacing allows at `paced_ms`.
    start_credit: f64,
    paced_ms: u64,
}

impl Window {
    pub fn new(now_ms: u64, attempt_count: f64, target_range_ms: [f64; 2]) -> Self {
        let (size, target_ms) = (INITIAL_WINDOW as f64 + attempt_count, target_range_ms[0]);
        Self {
            size,
            start_ms: now_ms,
            target_ms,
            target_range_ms,
            latency_ms: target_ms * PROMPT_SHARE,
            review: (size, 0.0),
            start_credit: BASE_WINDOW,
            paced_ms: now_ms,
        }
    }

    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    pub fn raise_size(&mut self, size: f64) {
        self.size = self.size.max(size);
    }

    /// Returns whether attempts take so much less than the target that the window is far below the capacity.
    pub fn is_prompt(&self) -> bool {
        self.latency_ms < self.target_ms * PROMPT_SHARE
    }

    /// Returns how many attempts may start beside `attempt_count` in flight.
    pub fn count_credits(&self, now_ms: u64, attempt_count: usize) -> usize {
        (self.size - attempt_count as f64).min(self.compute_start_credit(now_ms)) as usize
    }

    pub fn record_starts(&mut self, now_ms: u64, start_count: usize) {
        (self.start_credit, self.paced_ms) = (self.compute_start_credit(now_ms) - start_count as f64, now_ms);
    }

    /// The window grows only if it `is_limiting`, and at most doubles in one round of attempts.
    pub fn record_outcome(&mut self, latency_ms: u64, is_limiting: bool) {
        let latency_ms = latency_ms.max(1) as f64;
        self.latency_ms += (latency_ms - self.latency_ms) / self.size;
        let excess_share = 1.0 - self.target_ms / latency_ms - BASE_WINDOW / self.size;
        let gain = if self.is_prompt() { 1.0 } else { GAIN };
        self.size = BASE_WINDOW.max(self.size + (-gain * excess_share).min(f64::from(is_limiting)));
        self.review_target();
    }

    /// A slow stage and a full one both raise the latency, but only the latter's follows the window.
    fn review_target(&mut self) {
        let (size_ratio, latency_ratio) = (self.size / self.review.0, self.latency_ms / self.review.1);
        if size_ratio <= 1.0 / REVIEW_RATIO {
            if (1.0 / MIN_QUEUE_RATIO..MIN_QUEUE_RATIO).contains(&latency_ratio) {
                self.target_ms = self.target_ms.max(self.latency_ms * TARGET_STEP);
            }
        } else if size_ratio < REVIEW_RATIO {
            return;
        } else if latency_ratio >= MIN_QUEUE_RATIO {
            self.target_ms /= TARGET_STEP;
        }
        self.target_ms = self.target_ms.clamp(self.target_range_ms[0], self.target_range_ms[1]);
        self.review = (self.size, self.latency_ms);
    }

    fn compute_start_credit(&self, now_ms: u64) -> f64 {
        let rate = PACING_GAIN * self.size / self.latency_ms.min(MAX_PACING_RATIO * self.target_ms);
        (self.start_credit + rate * (now_ms - self.paced_ms) as f64).min(BASE_WINDOW.max(rate * MAX_BURST_MS))
    }
}
