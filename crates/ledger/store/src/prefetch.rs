//! Looks up a block's ids in one table on other threads, ahead of execution.
//!
//! Each lookup misses the CPU's caches many times, and a few read the disk. See `journal/separate-machines.md`.

use std::{collections::HashMap, sync::LazyLock, thread};

use vireo_protocol::Nullifier;

use crate::tables::{Table, Tables};

/// Fewer lookups than this cost less than a thread.
const MIN_PREFETCH_COUNT: usize = 64;
/// A further thread starts for each this many lookups.
const LOOKUPS_PER_THREAD: usize = 512;
const MAX_THREAD_COUNT: usize = 3;

type Presences = HashMap<Nullifier, bool>;
/// The first access waits for its thread.
type Shard = LazyLock<Presences, Box<dyn FnOnce() -> Presences + Send>>;

/// Dropping it waits for its threads.
#[derive(Default)]
pub(crate) struct Prefetch {
    shards: Vec<Shard>,
}

fn get_shard_index(id: &Nullifier, shard_count: usize) -> usize {
    usize::from(id.0[0]) * shard_count / 256
}

impl Prefetch {
    pub fn start(tables: &Tables, table: Table, ids: Vec<Nullifier>) -> Self {
        if ids.len() < MIN_PREFETCH_COUNT {
            return Self::default();
        }
        let shard_count = ids.len().div_ceil(LOOKUPS_PER_THREAD).min(MAX_THREAD_COUNT);
        let mut shards = vec![Vec::new(); shard_count];
        ids.into_iter().for_each(|id| shards[get_shard_index(&id, shard_count)].push(id));
        let start_shard = |mut ids: Vec<Nullifier>| -> Shard {
            let tables = tables.clone();
            let thread = thread::spawn(move || {
                // Neighbours share files and filter partitions. Execution repeats a failed lookup, and reports the error.
                ids.sort_unstable();
                ids.into_iter().filter_map(|id| Some((id, tables.contains_id(table, &id).ok()?))).collect()
            });
            LazyLock::new(Box::new(|| thread.join().unwrap_or_default()))
        };
        Self { shards: shards.into_iter().map(start_shard).collect() }
    }

    /// Returns whether the table has the row `id`, or `None` if it was not looked up.
    pub fn get_presence(&self, id: &Nullifier) -> Option<bool> {
        self.shards.get(get_shard_index(id, self.shards.len()))?.get(id).copied()
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        self.shards.iter().for_each(|shard| _ = LazyLock::force(shard));
    }
}
