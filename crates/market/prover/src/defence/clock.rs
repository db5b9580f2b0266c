//! A defender's clock, which follows ledger time and therefore stops during a halt, as every deadline does.

/// How far the clock runs ahead of the latest header. It exceeds the interval at which a venue node reads one.
const MAX_LEAD_MS: u64 = 3_500;

#[derive(Default)]
pub(super) struct LedgerClock {
    ledger_time_ms: u64,
    /// The local time at which `ledger_time_ms` became known.
    observed_ms: u64,
}

impl LedgerClock {
    /// Returns the estimated ledger time at the local time `now_ms`, given the latest certified `ledger_time_ms`.
    pub fn estimate_time_ms(&mut self, now_ms: u64, ledger_time_ms: u64) -> u64 {
        if ledger_time_ms > self.ledger_time_ms {
            *self = Self { ledger_time_ms, observed_ms: now_ms };
        }
        self.ledger_time_ms + (now_ms - self.observed_ms).min(MAX_LEAD_MS)
    }

    /// Returns the local time at which the estimate reaches `time_ms`, or `None` if that needs a later header.
    pub fn convert_to_local_ms(&self, time_ms: u64) -> Option<u64> {
        let lead_ms = time_ms.saturating_sub(self.ledger_time_ms);
        (lead_ms <= MAX_LEAD_MS).then_some(self.observed_ms + lead_ms)
    }
}
