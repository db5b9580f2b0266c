//! Plain counters and histograms for deterministic cores, and their Prometheus encoding.
//!
//! A component keeps [`Counts`] and [`Histogram`]s as ordinary fields, and copies them into a [`Report`] only when
//! the node is scraped. A label value is a string constant or a 16-bit index, so it cannot carry a member's text.

mod instruments;
mod report;

pub use instruments::{Counts, Histogram};
pub use report::{CONTENT_TYPE, Label, Number, Report};
