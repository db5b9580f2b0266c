//! The counts that a gateway keeps for its metrics. Each is a total over all hosted members.

use strum::VariantNames;
use vireo_metrics::{Counts, Histogram, Report};

use crate::api::{ErrorCode, EventKind, Failure, OrderState, TradeStage};

pub(crate) struct Metrics {
    pub errors: Counts,
    failures: Counts,
    trade_stages: Counts,
    request_count: u64,
    pub trade_input_count: u64,
    pub split_count: u64,
    pub split_output_count: u64,
    pub note_latency: Histogram,
    auction_latency: Histogram,
    ledger_latency: Histogram,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            errors: Counts::new(ErrorCode::VARIANTS),
            failures: Counts::new(Failure::VARIANTS),
            trade_stages: Counts::new(TradeStage::VARIANTS),
            request_count: 0,
            trade_input_count: 0,
            split_count: 0,
            split_output_count: 0,
            note_latency: Histogram::new(),
            auction_latency: Histogram::new(),
            ledger_latency: Histogram::new(),
        }
    }
}

impl Metrics {
    pub fn count_event(&mut self, kind: &EventKind) {
        match kind {
            EventKind::Order(order) => match &order.state {
                OrderState::Failed { failure, is_final: true } => self.failures.increment(failure),
                OrderState::Traded(trade) => self.trade_stages.increment(trade.stage),
                _ => {}
            },
            EventKind::Trade(trade) => self.trade_stages.increment(trade.stage),
            EventKind::Request(_) => self.request_count += 1,
            _ => {}
        }
    }

    /// Records an attempt whose claim or proven trade has reached the ledger.
    pub fn record_trade(&mut self, sent_ms: u64, matched_ms: u64, now_ms: u64) {
        self.auction_latency.record_interval(sent_ms, matched_ms);
        self.ledger_latency.record_interval(matched_ms, now_ms);
    }

    pub fn report_metrics(&self, report: &mut Report) {
        report.add_counters("vireo_gateway_call_errors", "API calls that failed", "code", self.errors.iter());
        report.add_counters(
            "vireo_gateway_failed_orders",
            "Orders that finally failed",
            "reason",
            self.failures.iter(),
        );
        report.add_counters(
            "vireo_gateway_trade_events",
            "Stages that the members' trades have reached",
            "stage",
            self.trade_stages.iter(),
        );
        report.add_counter(
            "vireo_gateway_quote_requests",
            "Requests for quote to hosted dealers",
            self.request_count,
        );
        report.add_counter(
            "vireo_gateway_splits",
            "Splits and merges that the note pools have started",
            self.split_count,
        );
        report.add_counter(
            "vireo_gateway_split_outputs",
            "The outputs of those splits and merges",
            self.split_output_count,
        );
        report.add_counter(
            "vireo_gateway_trade_inputs",
            "Notes that the members have spent in trades",
            self.trade_input_count,
        );
        report.add_histograms(
            "vireo_gateway_order_seconds",
            "The wait for notes (notes), the time from an attempt to its match (auction), and from there to its \
             first receipt (ledger)",
            "stage",
            [("notes", &self.note_latency), ("auction", &self.auction_latency), ("ledger", &self.ledger_latency)],
        );
    }
}
