//! The driver that runs a synchronous core behind sockets, timers, worker threads and a durable log.

mod machine;

pub use machine::*;
