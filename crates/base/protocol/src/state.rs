//! The keys, values and hashes of the state tree.
//!
//! The tree is a binary Merkle trie over the bits of [`compute_state_paths`], most significant first. An
//! empty subtree hashes to zero, a subtree with one entry to [`hash_state_leaves`], and any other to
//! [`hash_state_branches`]. It has an entry for each stream, bond account and venue, and none for a note.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, hash, hash_all};

use crate::{BondBalance, KeySet, Stream, VenueId, VenueStatus};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum StateKey {
    RecordCount(Stream),
    Bond(PublicKey),
    Venue(VenueId),
    /// Present for a venue that a change has added.
    BondAccount(VenueId),
    /// Present for the keys that a change has introduced or superseded.
    KeySet(KeySet),
    /// Present once a change has adopted rules.
    RulesVersion,
    PaymentBudget(PublicKey),
    /// A hash of private records, without which a reader of headers could test guesses of the other entries.
    Salt,
    /// One slot of the table of [`BlockWindows`]. A slot is reused once its windows have ended.
    Windows(u32),
    /// Present for an account that has ever been frozen.
    IsFrozen(PublicKey),
    /// Present for an issuer's account whose key a change has replaced.
    IssuerRevision(PublicKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateValue {
    RecordCount(u64),
    Bond(BondBalance),
    Venue(VenueStatus),
    Account(PublicKey),
    /// The ledger time from which a key set is invalid, or `u64::MAX` for a current one.
    Expiry(u64),
    RulesVersion(u32),
    PaymentBudget(PaymentBudget),
    Salt(Digest),
    Windows(BlockWindows),
    IsFrozen(bool),
    Revision(crate::Revision),
}

/// The windows of all claims and challenges of one block, or of consecutive blocks with one ledger time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockWindows {
    /// The height whose certificate starts the windows.
    pub height: u64,
    pub opened_at_ms: u64,
    pub started_at_ms: Option<u64>,
}

/// What an account's transfers and withdrawals have used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentBudget {
    /// The ledger time from which the budget for notes is whole again.
    pub replenished_at_us: u64,
    pub opened_account_count: u16,
}

/// Returns the value of [`StateKey::Salt`] after a block whose last record is `last_record`.
pub fn derive_state_salt(previous: StateValue, last_record: &crate::Record) -> StateValue {
    StateValue::Salt(hash("vireo/state-salt", &(previous, &last_record.event)))
}

pub fn compute_state_paths<'a>(keys: impl IntoIterator<Item = &'a StateKey>) -> Vec<Digest> {
    hash_all("vireo/state-key", keys)
}

/// Returns whether `path` descends into the right child of a branch at `depth`, which is below 256.
pub fn is_right_child(path: &Digest, depth: usize) -> bool {
    path.0[depth / 8] & (0x80 >> (depth % 8)) != 0
}

/// Hashes each path with its value.
pub fn hash_state_leaves<'a>(leaves: impl IntoIterator<Item = (&'a Digest, &'a StateValue)>) -> Vec<Digest> {
    hash_all("vireo/state-leaf", leaves)
}

/// Hashes the roots of each pair of children.
pub fn hash_state_branches(branches: impl IntoIterator<Item = [Digest; 2]>) -> Vec<Digest> {
    hash_all("vireo/state-branch", branches)
}
