//! A member's notes, balances and obligations, and their allocation to concurrent orders, awards and payments.
//!
//! A [`Wallet`] is a pure function of its account's keys and events, so applying the events from the first on
//! restores it from the seed. An [`Allocator`] holds the volatile part: which notes are reserved for what. Losing
//! it is safe, because the ledger spends a note only once. [`Funds`] keeps the two in step.

mod allocator;
mod book;
mod deposit;
mod funds;
mod holding;
mod opening;
mod pool;
mod settlement_receipt;
mod wallet;

pub use allocator::{Allocation, Allocator, InsufficientFunds, Need, RequestState, SplitId};
pub use book::{Book, BookedLine, BookedObligation, OpenSet, compute_nets, create_set_draft};
pub use deposit::split_deposit;
pub use funds::{Balance, Funds};
pub use holding::Holding;
pub use opening::{EventOpenings, OpenedEvent, open_account_events, open_events};
pub use settlement_receipt::{SettlementReceipt, SettlementReceiptError};
pub use wallet::{EscrowTotals, GroupId, NoteChange, Wallet};
