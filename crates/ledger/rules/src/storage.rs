//! The three sets that the ledger keeps outside its state tree.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use vireo_protocol::Nullifier;

use crate::Claim;

/// What one block does to the sets.
#[derive(Clone, Debug, Default)]
pub struct SetUpdates {
    /// The ledger creates each id at most once, ever. Open obligations and open netting sets count as notes.
    pub created_notes: Vec<Nullifier>,
    /// These apply after `created_notes`.
    pub spent_notes: Vec<Nullifier>,
    pub consumed_nullifiers: Vec<Nullifier>,
    /// These apply in order. A claim that changes is removed and inserted again.
    pub claims: Vec<ClaimUpdate>,
}

#[derive(Clone, Debug)]
pub struct ClaimUpdate {
    pub claim: Arc<Claim>,
    pub is_insertion: bool,
}

/// Holds the unspent notes, the consumed nullifiers and the open claims.
///
/// A block reads them at its start and writes them at its end, in batches, so that their cache misses overlap.
/// Notes and nullifiers are unbounded, so a lookup may read a disk and fail. Open claims are bounded by the
/// bonds and stay in memory. Writes are buffered and cannot fail. Applying a block performs no fallible lookup.
pub trait Storage {
    type Error: std::error::Error + 'static;

    /// Returns whether each of `ids` is an unspent note.
    fn contains_notes(&self, ids: &[Nullifier]) -> Result<Vec<bool>, Self::Error>;

    /// Returns whether each of `nullifiers` is consumed.
    fn contains_nullifiers(&self, nullifiers: &[Nullifier]) -> Result<Vec<bool>, Self::Error>;

    /// Returns the open claim of each of `nullifiers`.
    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<Arc<Claim>>>;

    /// Returns every open claim, in any order.
    fn list_claims(&self) -> Vec<Arc<Claim>>;

    fn apply_updates(&mut self, updates: SetUpdates);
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

    fn contains_notes(&self, ids: &[Nullifier]) -> Result<Vec<bool>, Infallible> {
        Ok(ids.iter().map(|id| self.notes.contains(id)).collect())
    }

    fn contains_nullifiers(&self, nullifiers: &[Nullifier]) -> Result<Vec<bool>, Infallible> {
        Ok(nullifiers.iter().map(|nullifier| self.nullifiers.contains(nullifier)).collect())
    }

    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<Arc<Claim>>> {
        nullifiers.iter().map(|nullifier| self.claims.get(nullifier).cloned()).collect()
    }

    fn list_claims(&self) -> Vec<Arc<Claim>> {
        self.claims.values().cloned().collect()
    }

    fn apply_updates(&mut self, updates: SetUpdates) {
        self.notes.extend(updates.created_notes);
        for id in &updates.spent_notes {
            self.notes.remove(id);
        }
        self.nullifiers.extend(updates.consumed_nullifiers);
        for ClaimUpdate { claim, is_insertion } in updates.claims {
            if is_insertion {
                self.claims.insert(claim.reference.nullifier, claim);
            } else {
                self.claims.remove(&claim.reference.nullifier);
            }
        }
    }
}
