//! A member's keys, notes and balances.
