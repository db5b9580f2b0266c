//! A run is a start and the takeovers that follow it. Its processes share one complete log, so a wait that guards against
//! an older disk applies once to the run, and not again to each process.

use vireo_market::timing::RESTART_MARGIN_MS;

use crate::{
    api::get_max_lease_duration_ms,
    context::Context,
    log::{LogRecord, RunProgress},
};

impl Context {
    /// Discards the progress of an earlier run. It must precede this process's first sync, which no takeover precedes.
    pub fn discard_earlier_run(&mut self) {
        if !self.is_takeover && self.complete.is_none() {
            self.save_run(None);
        }
    }

    /// Logs that the run has caught up, and which market it has. It does nothing until this process has caught up.
    pub fn advance_run(&mut self) {
        if self.complete.is_none() {
            return;
        }
        let run = self.run.unwrap_or_else(|| RunProgress {
            min_failure_time_ms: self.estimate_ledger_time_ms()
                + get_max_lease_duration_ms(&self.market)
                + RESTART_MARGIN_MS,
            market_update_count: 0,
        });
        let market_update_count = run.market_update_count.max(self.market.get_update_count());
        self.save_run(Some(RunProgress { market_update_count, ..run }));
    }

    fn save_run(&mut self, run: Option<RunProgress>) {
        if std::mem::replace(&mut self.run, run) != run {
            self.log.append_change(LogRecord::RunAdvanced(run));
        }
    }
}
