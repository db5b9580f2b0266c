//! The values of one scrape.

use std::{collections::BTreeMap, fmt, time::Duration};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};

use crate::Histogram;

/// The media type of [`Report::encode_text`].
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Debug)]
pub struct Label(String);

impl From<&'static str> for Label {
    fn from(name: &'static str) -> Self {
        Self(name.into())
    }
}

impl From<u16> for Label {
    fn from(index: u16) -> Self {
        Self(index.to_string())
    }
}

/// The value of a gauge or a counter. A [`Duration`] is exported in seconds.
pub trait Number {
    fn into_float(self) -> f64;
}

impl Number for f64 {
    fn into_float(self) -> f64 {
        self
    }
}

impl Number for u64 {
    fn into_float(self) -> f64 {
        self as f64
    }
}

impl Number for usize {
    fn into_float(self) -> f64 {
        self as f64
    }
}

impl Number for bool {
    fn into_float(self) -> f64 {
        self.into()
    }
}

impl Number for Duration {
    fn into_float(self) -> f64 {
        self.as_secs_f64()
    }
}

#[derive(Clone, Debug)]
enum Sample {
    Gauge(f64),
    Counter(f64),
    Histogram(Histogram),
}

impl Sample {
    fn get_type(&self) -> MetricType {
        match self {
            Self::Gauge(_) => MetricType::Gauge,
            Self::Counter(_) => MetricType::Counter,
            Self::Histogram(_) => MetricType::Histogram,
        }
    }

    fn encode(&self, encoder: &mut MetricEncoder) -> fmt::Result {
        match self {
            Self::Gauge(value) => encoder.encode_gauge(value),
            Self::Counter(value) => encoder.encode_counter::<NoLabelSet, _, u64>(value, None),
            Self::Histogram(histogram) => {
                let (sum, count) = (histogram.get_sum().as_secs_f64(), histogram.get_count());
                encoder.encode_histogram::<NoLabelSet>(sum, count, &histogram.list_buckets(), None)
            }
        }
    }
}

#[derive(Clone, Debug)]
struct Family {
    help: &'static str,
    /// At least one, each with its label's name and value.
    samples: Vec<(Option<(&'static str, Label)>, Sample)>,
}

/// The encoding appends `_total` to the name of a counter.
#[derive(Clone, Debug, Default)]
pub struct Report(BTreeMap<&'static str, Family>);

impl Report {
    pub fn add_gauge(&mut self, name: &'static str, help: &'static str, value: impl Number) {
        self.add_sample(name, help, None, Sample::Gauge(value.into_float()));
    }

    pub fn add_counter(&mut self, name: &'static str, help: &'static str, value: impl Number) {
        self.add_sample(name, help, None, Sample::Counter(value.into_float()));
    }

    pub fn add_histogram(&mut self, name: &'static str, help: &'static str, histogram: &Histogram) {
        self.add_sample(name, help, None, Sample::Histogram(histogram.clone()));
    }

    pub fn add_gauges(
        &mut self,
        name: &'static str,
        help: &'static str,
        label_name: &'static str,
        values: impl IntoIterator<Item = (impl Into<Label>, impl Number)>,
    ) {
        for (label, value) in values {
            self.add_sample(name, help, Some((label_name, label.into())), Sample::Gauge(value.into_float()));
        }
    }

    pub fn add_counters(
        &mut self,
        name: &'static str,
        help: &'static str,
        label_name: &'static str,
        values: impl IntoIterator<Item = (impl Into<Label>, impl Number)>,
    ) {
        for (label, value) in values {
            self.add_sample(
                name,
                help,
                Some((label_name, label.into())),
                Sample::Counter(value.into_float()),
            );
        }
    }

    pub fn add_histograms<'a>(
        &mut self,
        name: &'static str,
        help: &'static str,
        label_name: &'static str,
        histograms: impl IntoIterator<Item = (&'static str, &'a Histogram)>,
    ) {
        for (label, histogram) in histograms {
            self.add_sample(
                name,
                help,
                Some((label_name, label.into())),
                Sample::Histogram(histogram.clone()),
            );
        }
    }

    /// Returns the OpenMetrics text, in the order of the names.
    pub fn encode_text(self) -> String {
        let (mut registry, mut output) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut output, &registry).expect("writing to a string cannot fail");
        output
    }

    fn add_sample(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: Option<(&'static str, Label)>,
        sample: Sample,
    ) {
        self.0.entry(name).or_insert(Family { help, samples: Vec::new() }).samples.push((label, sample));
    }
}

impl Collector for Report {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, Family { help, samples }) in &self.0 {
            let mut encoder = encoder.encode_descriptor(name, help, None, samples[0].1.get_type())?;
            for (label, sample) in samples {
                match label {
                    Some((label_name, Label(value))) => {
                        sample.encode(&mut encoder.encode_family(&[(*label_name, value)])?)?
                    }
                    None => sample.encode(&mut encoder)?,
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Counts;

    #[test]
    fn encode_each_kind_of_metric_with_inclusive_bucket_bounds() {
        let (mut report, mut counts, mut histogram) =
            (Report::default(), Counts::new(&["busy", "invalid"]), Histogram::new());
        counts.increment("busy");
        for (start_ms, end_ms) in [(0, 100), (0, 101), (0, 60_000), (9, 0)] {
            histogram.record_interval(start_ms, end_ms);
        }
        report.add_gauges("claims", "Claims", "venue", [(3u16, 7usize)]);
        report.add_counters("refusals", "Refusals", "reason", counts.iter());
        report.add_histogram("delay_seconds", "Delay", &histogram);

        let text = report.encode_text();

        for expected in [
            "# TYPE claims gauge",
            r#"claims{venue="3"} 7.0"#,
            r#"refusals_total{reason="busy"} 1.0"#,
            r#"refusals_total{reason="invalid"} 0.0"#,
            r#"delay_seconds_bucket{le="0.05"} 1"#,
            r#"delay_seconds_bucket{le="0.1"} 2"#,
            r#"delay_seconds_bucket{le="30.0"} 3"#,
            r#"delay_seconds_bucket{le="+Inf"} 4"#,
            "delay_seconds_sum 60.201",
            "# EOF",
        ] {
            assert!(text.lines().any(|line| line == expected), "{expected} is not in:\n{text}");
        }
    }
}
