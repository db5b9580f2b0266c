//! The FIX 4.4 acceptor of a gateway. `docs/reference/fix.md` specifies its messages.
//!
//! [`Acceptor`] is a synchronous state machine, and [`serve`] runs it behind sockets and a durable log. Three
//! invariants make every fill reach its member exactly once:
//!
//! 1. No byte reaches a session's socket, and no order is submitted to the gateway, before the log entry that records it
//!    is synced. An entry holds whole transitions, such as a fill together with the cursor that passes it.
//! 2. Fills come from the account's stream on the ledger, under a durable cursor that moves only while the member
//!    is logged on.
//! 3. A report is kept until the member has answered a later TestRequest. One that a sequence reset would lose
//!    is sent again with PossResend and the same ExecID.

mod acceptor;
pub mod codec;
mod context;
mod instruments;
mod member;
mod order_entry;
mod quote_entry;
mod quote_id;
mod reports;
mod restore;
mod server;
mod session;
mod settlement;
mod storage;
mod terms;

pub use acceptor::{Acceptor, AcceptorConfig, Input};
pub use context::{Action, ConnectionId, Effects, Time};
pub use restore::prepare_restored_log;
pub use server::serve;
pub use storage::check_log_segments;

/// The acceptor's SenderCompID. A member's is its member id.
pub const ACCEPTOR_COMP_ID: &str = "VIREO";
