//! The metrics of the mempool.

use vireo_metrics::Report;

use super::{Lane, Mempool};

impl Mempool {
    pub fn report_metrics(&self, report: &mut Report) {
        report.add_gauge(
            "vireo_mempool_submissions",
            "Admitted submissions that are not certified",
            self.entries.len(),
        );
        let lanes = Lane::ALL.map(|lane| (<&str>::from(lane), lane));
        let held_bytes = lanes.map(|(name, lane)| (name, self.lane_bytes[lane as usize]));
        report.add_gauges("vireo_mempool_bytes", "The memory of those submissions", "lane", held_bytes);
        let unverified_bytes = lanes.map(|(name, lane)| (name, self.queue.get_lane_bytes(lane)));
        report.add_gauges(
            "vireo_mempool_unverified_bytes",
            "The part of it that waits for verification",
            "lane",
            unverified_bytes,
        );
        report.add_counters(
            "vireo_mempool_replies",
            "The mempool's answers to submissions",
            "status",
            self.reply_counts.iter(),
        );
    }
}
