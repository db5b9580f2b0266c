//! The changes since the last checkpoint. Execution only appends them, and the checkpoint's thread sorts them.

use std::sync::Arc;

use borsh::BorshSerialize;
use vireo_ledger_rules::{Claim, ClaimUpdate, SetUpdates};
use vireo_protocol::Nullifier;

use crate::{
    sharded_map::{SHARD_COUNT, get_shard_index},
    tables::{Table, WriteBatch},
};

/// Inserts a row that is absent, or with `None` removes one that is present.
type RowChange<V> = (Nullifier, Option<V>);

/// Each shard is in the order of execution.
struct TableChanges<V>(Box<[Vec<RowChange<V>>; SHARD_COUNT]>);

impl<V> Default for TableChanges<V> {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| Vec::new())))
    }
}

impl<V: BorshSerialize> TableChanges<V> {
    fn push(&mut self, id: Nullifier, value: Option<V>) {
        self.0[get_shard_index(&id)].push((id, value));
    }

    /// Leaves capacity for slightly more changes than it takes, so that the next ones are not copied as they grow.
    fn take_changes(&mut self) -> Self {
        let next = self.0.each_ref().map(|shard| Vec::with_capacity(shard.len() + shard.len() / 8));
        std::mem::replace(self, Self(Box::new(next)))
    }

    /// Returns the net changes in the order of their ids.
    fn into_rows(self) -> impl Iterator<Item = RowChange<V>> {
        Vec::from(self.0 as Box<[_]>).into_iter().flat_map(compute_net_changes)
    }
}

/// A row that is inserted and removed again has no net change, and so never reaches the disk.
fn compute_net_changes<V>(mut changes: Vec<RowChange<V>>) -> Vec<RowChange<V>> {
    // The sort is stable.
    changes.sort_by(|(left, _), (right, _)| Ord::cmp(left, right));
    let combine_changes = |row_changes: &mut [RowChange<V>]| {
        let did_exist = row_changes[0].1.is_none();
        let (id, value) = row_changes.last_mut()?;
        (did_exist || value.is_some()).then(|| (*id, value.take()))
    };
    changes.chunk_by_mut(|left, right| left.0 == right.0).filter_map(combine_changes).collect()
}

/// The changes of a sequence of blocks.
#[derive(Default)]
pub(crate) struct Changes {
    notes: TableChanges<()>,
    nullifiers: TableChanges<()>,
    claims: TableChanges<Arc<Claim>>,
    pub count: usize,
}

impl Changes {
    pub fn append_updates(&mut self, updates: SetUpdates) {
        let SetUpdates { created_notes, spent_notes, consumed_nullifiers, claims } = updates;
        self.count += created_notes.len() + spent_notes.len() + consumed_nullifiers.len() + claims.len();
        created_notes.into_iter().for_each(|id| self.notes.push(id, Some(())));
        spent_notes.into_iter().for_each(|id| self.notes.push(id, None));
        consumed_nullifiers.into_iter().for_each(|nullifier| self.nullifiers.push(nullifier, Some(())));
        for ClaimUpdate { claim, is_insertion } in claims {
            self.claims.push(claim.reference.nullifier, is_insertion.then_some(claim));
        }
    }

    pub fn take_changes(&mut self) -> Self {
        Self {
            notes: self.notes.take_changes(),
            nullifiers: self.nullifiers.take_changes(),
            claims: self.claims.take_changes(),
            count: std::mem::take(&mut self.count),
        }
    }

    /// `first_height` is that of the first of the blocks, if the nullifiers' rows are to hold it.
    pub fn add_rows(self, first_height: Option<u64>, batch: &mut WriteBatch) {
        batch.set_sorted_rows(Table::Claims, self.claims.into_rows());
        batch.set_sorted_rows(Table::Notes, self.notes.into_rows());
        let nullifiers = self.nullifiers.into_rows();
        match first_height {
            Some(_) => {
                batch.set_sorted_rows(Table::Nullifiers, nullifiers.map(move |(id, _)| (id, first_height)))
            }
            None => batch.set_sorted_rows(Table::Nullifiers, nullifiers),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_last_change_of_a_row_unless_it_undoes_the_insertion() {
        let [added, removed, temporary, replaced] = [1, 2, 3, 4].map(|byte| Nullifier([byte; 32]));
        let changes = vec![
            (replaced, None),
            (temporary, Some(1)),
            (removed, None),
            (removed, Some(2)),
            (added, Some(3)),
            (replaced, Some(4)),
            (removed, None),
            (temporary, None),
        ];
        assert_eq!(compute_net_changes(changes), [(added, Some(3)), (removed, None), (replaced, Some(4))]);
    }
}
