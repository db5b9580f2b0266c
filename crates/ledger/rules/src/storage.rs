//! The three sets that the ledger keeps outside its state tree.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use vireo_protocol::Nullifier;

use crate::Claim;

/// Holds the unspent notes, the consumed nullifiers and the open claims.
///
/// Notes and nullifiers are unbounded, so a lookup may read a disk and fail. Open claims are bounded by the
/// bonds and stay in memory. Writes are buffered and cannot fail. Applying a block performs no fallible lookup.
pub trait Storage {
    type Error: std::error::Error + 'static;

    fn has_note(&self, id: &Nullifier) -> Result<bool, Self::Error>;

    /// Adds a note. The ledger inserts each `id` at most once, ever.
    fn insert_note(&mut self, id: Nullifier);

    fn remove_note(&mut self, id: &Nullifier);

    fn has_nullifier(&self, nullifier: &Nullifier) -> Result<bool, Self::Error>;

    fn insert_nullifier(&mut self, nullifier: Nullifier);

    fn get_claim(&self, nullifier: &Nullifier) -> Option<Arc<Claim>>;

    fn insert_claim(&mut self, claim: Arc<Claim>);

    /// Replaces the open claim that has the same nullifier as `claim`.
    fn update_claim(&mut self, claim: Arc<Claim>);

    fn remove_claim(&mut self, nullifier: &Nullifier) -> Option<Arc<Claim>>;

    /// Returns every open claim, in any order.
    fn list_claims(&self) -> Vec<Arc<Claim>>;
}

/// Storage for tests and simulations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStorage {
    pub notes: BTreeSet<Nullifier>,
    pub nullifiers: BTreeSet<Nullifier>,
    pub claims: BTreeMap<Nullifier, Arc<Claim>>,
}

impl Storage for MemoryStorage {
    type Error = Infallible;

    fn has_note(&self, id: &Nullifier) -> Result<bool, Infallible> {
        Ok(self.notes.contains(id))
    }

    fn insert_note(&mut self, id: Nullifier) {
        self.notes.insert(id);
    }

    fn remove_note(&mut self, id: &Nullifier) {
        self.notes.remove(id);
    }

    fn has_nullifier(&self, nullifier: &Nullifier) -> Result<bool, Infallible> {
        Ok(self.nullifiers.contains(nullifier))
    }

    fn insert_nullifier(&mut self, nullifier: Nullifier) {
        self.nullifiers.insert(nullifier);
    }

    fn get_claim(&self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        self.claims.get(nullifier).cloned()
    }

    fn insert_claim(&mut self, claim: Arc<Claim>) {
        self.claims.insert(claim.reference.nullifier, claim);
    }

    fn update_claim(&mut self, claim: Arc<Claim>) {
        self.insert_claim(claim);
    }

    fn remove_claim(&mut self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        self.claims.remove(nullifier)
    }

    fn list_claims(&self) -> Vec<Arc<Claim>> {
        self.claims.values().cloned().collect()
    }
}
