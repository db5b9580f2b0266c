//! Local networks, replay, fault injection and history checking.

pub mod challenger;
pub mod network;

pub use challenger::run_challenger_node;
