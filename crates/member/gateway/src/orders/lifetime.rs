//! When an order ends.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lifetime {
    /// On ledger time, and fixed at acceptance. No attempt is valid after it.
    pub deadline_ms: u64,
    /// The same instant in Unix time, which also passes while the ledger is halted.
    pub wall_deadline_ms: u64,
    /// On ledger time. No attempt that this state can lead to after a restart is valid after it.
    pub lease_end_ms: u64,
}
