//! A member's keys, notes and balances.

mod deposit;

pub use deposit::split_deposit;
