//! Validation and the pure state machine of notes, nullifiers, claims, bonds and ledger time.
//!
//! [`verify_submissions`] does all the cryptography. It needs no state, so it runs in parallel and before
//! ordering. [`Ledger`] then executes verified submissions in block order, using set membership and counters
//! alone. It reads no clock and draws no randomness.

mod claim;
mod execution;
mod payment_budget;
mod set_hash;
mod state_tree;
mod storage;
#[cfg(feature = "testing")]
pub mod testing;
mod thread_pool;
mod validation;

pub use claim::{Claim, ClaimStatus, ClaimSummary, Dispute};
pub use execution::{
    BlockInput, ExecutedBlock, Ledger, LedgerError, LedgerState, MAX_BOND_TOTAL, MAX_DEADLINES_PER_BLOCK,
    MAX_OPEN_STATE_ENTRIES,
};
pub use payment_budget::{MAX_OPENED_ACCOUNTS, charge_payment, charge_tender};
pub use set_hash::{SetElement, SetHash};
pub use state_tree::StateTree;
pub use storage::{ClaimUpdate, MemoryStorage, SetUpdates, Storage};
pub use thread_pool::get_execution_pool;
pub use validation::{
    NettingError, ValidationError, VerifiedSubmission, check_shape, derive_submission_unchecked,
    verify_submissions,
};
