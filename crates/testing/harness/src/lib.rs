//! Local networks, replay, fault injection and history checking.

pub mod api_bench;
mod background_file;
pub mod bench;
pub mod challenger;
pub mod corrupt;
pub mod demo;
pub mod faults;
pub mod history;
pub mod network;
pub mod replay;
pub mod sandbox;

pub use challenger::run_challenger_node;
