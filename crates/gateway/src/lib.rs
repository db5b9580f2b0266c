//! A member's own process: orders, quotes, claim watcher and APIs.

pub mod api;
