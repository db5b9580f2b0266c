//! The metrics of a defender.

use vireo_metrics::Report;

use super::{Defender, Lane};

impl Defender {
    pub fn report_metrics(&self, report: &mut Report) {
        report.add_gauge(
            "vireo_defence_challenges",
            "Open challenges to the venue's claims",
            self.challenges.len(),
        );
        report.add_gauge(
            "vireo_defence_own_challenges",
            "Those that this node is answering",
            self.taken.len(),
        );
        report.add_gauge(
            "vireo_defence_witnesses",
            "Trades that this node can defend",
            self.get_witness_count(),
        );
        let deadline_ms = self.lanes.values().map(Lane::get_deadline_ms).min();
        report.add_gauge(
            "vireo_defence_deadline_seconds",
            "The ledger time until the nearest response deadline that this node can meet, or +Inf",
            deadline_ms.map_or(f64::INFINITY, |deadline_ms| {
                deadline_ms.saturating_sub(self.ledger_time_ms) as f64 / 1e3
            }),
        );
    }
}
