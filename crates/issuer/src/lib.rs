//! The node of a custodian or cash agent, which signs deposits, withdrawals and bond top-ups.

pub mod api;
mod book;
mod node;

pub use node::IssuerCore;
