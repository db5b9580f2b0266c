//! The rounds in which gateways and venues exchange messages, and a gateway's choice of a venue's leader.
//!
//! A gateway suspects a leader, never an order, so its recovery traffic does not grow with its backlog.
//! See `journal/rounds.md`.

mod latency;
mod leader;
mod link;
mod queues;
mod races;
mod saturation;

pub use latency::{LatencyEstimator, is_outlier};
pub use link::VenueLink;
pub use queues::RoundQueues;
pub use saturation::Saturation;
