//! The metrics of components that any thread may read.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use vireo_metrics::Report;

type ReportMetrics = dyn Fn(&mut Report) + Send + Sync;

static SOURCES: Mutex<Vec<Weak<ReportMetrics>>> = Mutex::new(Vec::new());

/// Adds metrics to every scrape of this process, until it is dropped.
#[must_use]
pub struct MetricsSource {
    _report_metrics: Arc<ReportMetrics>,
}

impl MetricsSource {
    /// `report_metrics` runs on the monitor's thread.
    pub fn register(report_metrics: impl Fn(&mut Report) + Send + Sync + 'static) -> Self {
        let report_metrics: Arc<ReportMetrics> = Arc::new(report_metrics);
        let mut sources = SOURCES.lock();
        sources.retain(|source| source.strong_count() > 0);
        sources.push(Arc::downgrade(&report_metrics));
        Self { _report_metrics: report_metrics }
    }
}

pub(super) fn report_metrics(report: &mut Report) {
    let sources: Vec<_> = SOURCES.lock().iter().filter_map(Weak::upgrade).collect();
    sources.iter().for_each(|report_metrics| report_metrics(report));
}
