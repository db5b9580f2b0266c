//! A table of ids behind a map of its latest changes.

use parking_lot::RwLock;
use rayon::prelude::*;
use vireo_ledger_rules::get_execution_pool;
use vireo_protocol::Nullifier;

use crate::{
    sharded_map::{SHARD_COUNT, ShardedMap},
    tables::{Table, Tables},
};

/// This many table lookups take about 0.5 ms.
const LOOKUPS_PER_JOB: usize = 64;

/// Counts the checkpoints that this process has started.
pub(super) type Generation = u32;

#[derive(Clone, Copy)]
struct RecentRow {
    is_present: bool,
    /// That of the checkpoint that writes the row's last change.
    generation: Generation,
}

/// Where table lookups run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LookupThreads {
    Current,
    ExecutionPool,
}

/// The map has every row in which the table may be out of date, and the newest of the other present ones.
pub(crate) struct IdSet {
    recent_rows: RwLock<ShardedMap<RecentRow>>,
    /// The limit on the rows of the map that the table has too.
    max_cached_count: usize,
    tables: Tables,
    table: Table,
}

impl IdSet {
    pub fn new(tables: Tables, table: Table, max_cached_count: usize) -> Self {
        Self { recent_rows: RwLock::default(), max_cached_count, tables, table }
    }

    /// Returns whether each of `ids` is present.
    pub fn contains_ids(&self, ids: &[Nullifier], threads: LookupThreads) -> lsm_tree::Result<Vec<bool>> {
        let (mut presences, mut misses) = (vec![false; ids.len()], Vec::new());
        let recent_rows = self.recent_rows.read();
        for (id, is_present) in ids.iter().zip(&mut presences) {
            match recent_rows.get(id) {
                Some(row) => *is_present = row.is_present,
                None => misses.push((id, is_present)),
            }
        }
        drop(recent_rows);
        // Adjacent ids share files and filter partitions.
        misses.sort_unstable_by_key(|(id, _)| *id);
        let read_table = |misses: &mut [(&Nullifier, &mut bool)]| -> lsm_tree::Result<()> {
            for (id, is_present) in misses {
                **is_present = self.tables.contains_id(self.table, id)?;
            }
            Ok(())
        };
        if threads == LookupThreads::ExecutionPool && misses.len() >= 2 * LOOKUPS_PER_JOB {
            get_execution_pool()
                .install(|| misses.par_chunks_mut(LOOKUPS_PER_JOB).try_for_each(read_table))?;
        } else {
            read_table(&mut misses)?;
        }
        Ok(presences)
    }

    /// Inserts `inserted_ids`, which have never been present, and then removes `removed_ids`.
    pub(super) fn apply_changes(
        &self,
        inserted_ids: &[Nullifier],
        removed_ids: &[Nullifier],
        generation: Generation,
    ) {
        let mut rows = self.recent_rows.write();
        inserted_ids.iter().for_each(|&id| rows.insert(id, RecentRow { is_present: true, generation }));
        for id in removed_ids {
            // No checkpoint writes a row that one generation both inserts and removes.
            if rows.get(id).is_some_and(|row| row.generation == generation) {
                rows.remove(id);
            } else {
                rows.insert(*id, RecentRow { is_present: false, generation });
            }
        }
    }

    /// Evicts rows of one shard. The table must hold the changes of every generation below `stored_count`.
    pub(super) fn prune_shard(&self, shard_index: usize, stored_count: Generation) {
        let shard = &mut self.recent_rows.write().shards[shard_index];
        let mut cached_generations = Vec::new();
        shard.retain(|_, row| {
            let is_stored = row.generation < stored_count;
            cached_generations.extend((is_stored && row.is_present).then_some(row.generation));
            !is_stored || row.is_present
        });
        if let Some(index) = cached_generations.len().checked_sub(self.max_cached_count / SHARD_COUNT + 1) {
            let (_, &mut last_evicted, _) = cached_generations.select_nth_unstable(index);
            shard.retain(|_, row| row.generation > last_evicted);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
    use vireo_ledger_rules::SetUpdates;

    use super::*;
    use crate::{cache::Changes, tables::WriteBatch};

    /// Each checkpoint is written one generation late, as if it took that long.
    #[test]
    fn match_a_set_across_checkpoints_and_evictions() {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
        let tables = Tables::open(directory.path()).unwrap();
        let set = IdSet::new(tables.clone(), Table::Notes, 4 * SHARD_COUNT);
        let (mut ids, mut expected, mut frozen) = (Vec::new(), BTreeSet::new(), Changes::default());
        for generation in 0..8 {
            let created_notes: Vec<_> = (0..500).map(|_| Nullifier(rng.random())).collect();
            ids.extend(&created_notes);
            expected.extend(&created_notes);
            let spent_notes: Vec<_> = expected.extract_if(.., |_| rng.random_bool(0.1)).collect();
            set.apply_changes(&created_notes, &spent_notes, generation);
            let mut batch = WriteBatch::default();
            std::mem::take(&mut frozen).add_rows(None, &mut batch);
            frozen.append_updates(SetUpdates { created_notes, spent_notes, ..SetUpdates::default() });
            tables.write_batch(batch).unwrap();
            (0..SHARD_COUNT).for_each(|index| set.prune_shard(index, generation));

            let expected_presences = Vec::from_iter(ids.iter().map(|id| expected.contains(id)));
            for threads in [LookupThreads::Current, LookupThreads::ExecutionPool] {
                assert_eq!(set.contains_ids(&ids, threads).unwrap(), expected_presences);
            }
            let row_count: usize = set.recent_rows.read().shards.iter().map(|shard| shard.len()).sum();
            assert!(row_count <= frozen.count + set.max_cached_count);
        }
    }
}
