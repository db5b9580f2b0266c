//! The metrics of a decision node.

use vireo_market::messages::OrderRefusal;
use vireo_metrics::{Counts, Histogram, Report};

pub(crate) struct Metrics {
    pub takeover_count: u64,
    pub overdue_count: u64,
    certified_count: u64,
    certification_latency: Histogram,
    refusals: Counts,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            takeover_count: 0,
            overdue_count: 0,
            certified_count: 0,
            certification_latency: Histogram::new(),
            refusals: Counts::new(&["busy", "invalid", "incomplete", "expired"]),
        }
    }

    pub fn count_refusal(&mut self, refusal: &OrderRefusal) {
        self.refusals.increment(match refusal {
            OrderRefusal::Busy { .. } => "busy",
            OrderRefusal::Invalid { .. } => "invalid",
            OrderRefusal::Incomplete => "incomplete",
            OrderRefusal::QuoteExpired { .. } | OrderRefusal::ResponseExpired { .. } => "expired",
        });
    }

    pub fn record_batch(&mut self, started_ms: u64, certified_ms: u64, auction_count: usize) {
        self.certification_latency.record_interval(started_ms, certified_ms);
        self.certified_count += auction_count as u64;
    }

    pub fn report_metrics(&self, report: &mut Report) {
        report.add_counter(
            "vireo_decision_certified_auctions",
            "Auctions that were certified under this coordinator",
            self.certified_count,
        );
        report.add_counter(
            "vireo_decision_takeovers",
            "Overdue auctions that this node took over",
            self.takeover_count,
        );
        report.add_counter(
            "vireo_decision_overdue_reports",
            "Reports of an auction that waits for a dealer",
            self.overdue_count,
        );
        report.add_counters("vireo_decision_refusals", "Refused orders", "reason", self.refusals.iter());
        report.add_histogram(
            "vireo_decision_certification_seconds",
            "The time from the start of a batch to its five signatures",
            &self.certification_latency,
        );
    }
}
