//! The write-back cache that execution uses as its [`Storage`].

mod changes;
mod id_set;
mod nullifier_filter;
mod open_claims;

use std::{ops::Range, sync::Arc};

use vireo_ledger_rules::{Claim, SetUpdates, Storage};
use vireo_protocol::Nullifier;

pub(crate) use self::{
    changes::Changes,
    id_set::{IdSet, LookupThreads},
    open_claims::OpenClaims,
};
use self::{id_set::Generation, nullifier_filter::NullifierFilter};
use crate::{
    sharded_map::SHARD_COUNT,
    tables::{Table, Tables},
};

/// The newest unspent notes stay in memory after their checkpoint, in about 86 MB.
const MAX_CACHED_NOTES: usize = 1_000_000;
/// Loading this many rows into the filter costs about as much as one table lookup.
const FILTER_ROWS_PER_NULLIFIER: usize = 16;
/// Pruning all shards at once would delay a block by several milliseconds.
const PRUNED_SHARDS_PER_BLOCK: usize = 8;

pub(crate) struct Cache {
    pub notes: Arc<IdSet>,
    pub claims: Arc<OpenClaims>,
    nullifiers: IdSet,
    nullifier_filter: Option<NullifierFilter>,
    tables: Tables,
    /// The changes of `generation`.
    changes: Changes,
    generation: Generation,
    /// The number of generations whose changes the tables hold.
    stored_count: Generation,
    /// The next shards to prune, modulo [`SHARD_COUNT`].
    unpruned_shards: Range<usize>,
}

impl Cache {
    pub fn new(tables: Tables, claims: Vec<Arc<Claim>>) -> Self {
        Self {
            notes: Arc::new(IdSet::new(tables.clone(), Table::Notes, MAX_CACHED_NOTES)),
            claims: Arc::new(OpenClaims::new(claims)),
            nullifiers: IdSet::new(tables.clone(), Table::Nullifiers, 0),
            nullifier_filter: Some(NullifierFilter::new()),
            tables,
            changes: Changes::default(),
            generation: 0,
            stored_count: 0,
            unpruned_shards: 0..0,
        }
    }

    pub fn count_changed_rows(&self) -> usize {
        self.changes.count
    }

    /// Returns the changes for a checkpoint.
    pub fn freeze_changes(&mut self) -> Changes {
        self.generation += 1;
        self.changes.take_changes()
    }

    /// Records that the tables hold all frozen changes.
    pub fn mark_stored(&mut self) {
        self.stored_count = self.generation;
        self.unpruned_shards.end = self.unpruned_shards.start + SHARD_COUNT;
    }

    /// Must follow a write of nullifiers to the tables that has bypassed this cache.
    #[cfg(feature = "testing")]
    pub fn reset_filter(&mut self) {
        self.nullifier_filter = Some(NullifierFilter::new());
    }

    fn update_filter(&mut self, nullifiers: &[Nullifier]) {
        // Without the filter every lookup reads the tables, which reports an error in them.
        self.nullifier_filter.take_if(|filter| {
            nullifiers.iter().for_each(|nullifier| filter.insert(nullifier));
            filter.is_full()
                || filter.load_rows(&self.tables, FILTER_ROWS_PER_NULLIFIER * nullifiers.len()).is_err()
        });
    }
}

impl Storage for Cache {
    type Error = lsm_tree::Error;

    fn contains_notes(&self, ids: &[Nullifier]) -> lsm_tree::Result<Vec<bool>> {
        self.notes.contains_ids(ids, LookupThreads::ExecutionPool)
    }

    fn contains_nullifiers(&self, nullifiers: &[Nullifier]) -> lsm_tree::Result<Vec<bool>> {
        let may_be_consumed =
            |nullifier| self.nullifier_filter.as_ref().is_none_or(|filter| filter.may_contain(nullifier));
        let mut results: Vec<_> = nullifiers.iter().map(may_be_consumed).collect();
        let (candidates, candidate_results): (Vec<Nullifier>, Vec<_>) =
            nullifiers.iter().zip(&mut results).filter(|(_, result)| **result).unzip();
        let presences = self.nullifiers.contains_ids(&candidates, LookupThreads::ExecutionPool)?;
        candidate_results.into_iter().zip(presences).for_each(|(result, is_present)| *result = is_present);
        Ok(results)
    }

    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<Arc<Claim>>> {
        self.claims.get_claims(nullifiers)
    }

    fn list_claims(&self) -> Vec<Arc<Claim>> {
        let mut claims = Vec::new();
        self.claims.visit_claims(|claim| claims.push(claim.clone()));
        claims
    }

    fn apply_updates(&mut self, updates: SetUpdates) {
        self.notes.apply_changes(&updates.created_notes, &updates.spent_notes, self.generation);
        self.nullifiers.apply_changes(&updates.consumed_nullifiers, &[], self.generation);
        self.update_filter(&updates.consumed_nullifiers);
        self.claims.apply_updates(&updates.claims);
        self.changes.append_updates(updates);
        for index in self.unpruned_shards.by_ref().take(PRUNED_SHARDS_PER_BLOCK) {
            self.notes.prune_shard(index % SHARD_COUNT, self.stored_count);
            self.nullifiers.prune_shard(index % SHARD_COUNT, self.stored_count);
        }
    }
}
