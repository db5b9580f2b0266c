//! The write-back cache that execution uses as its [`Storage`].

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use parking_lot::RwLock;
use vireo_ledger_rules::{Claim, Storage, VerifiedSubmission};
use vireo_protocol::Nullifier;

use crate::{
    open_claims::OpenClaims,
    prefetch::Prefetch,
    tables::{Table, Tables, WriteBatch},
};

struct RowChange<V> {
    /// Whether the row existed before the first change.
    did_exist: bool,
    value: Option<V>,
}

/// The net changes to one table. A row that is added and removed again never reaches the disk.
struct TableChanges<V>(HashMap<Nullifier, RowChange<V>>);

impl<V> Default for TableChanges<V> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<V: borsh::BorshSerialize> TableChanges<V> {
    /// Takes the changes, and leaves capacity for as many, so that the next ones cause no rehash.
    fn take_rows(&mut self) -> Self {
        let next = Self(HashMap::with_capacity(self.0.len()));
        std::mem::replace(self, next)
    }

    /// Adds the row `id`, which must be absent.
    fn insert(&mut self, id: Nullifier, value: V) {
        self.0.entry(id).or_insert(RowChange { did_exist: false, value: None }).value = Some(value);
    }

    /// Removes the row `id`, which must be present.
    fn remove(&mut self, id: Nullifier) {
        match self.0.entry(id) {
            Entry::Occupied(entry) if !entry.get().did_exist => drop(entry.remove()),
            entry => drop(entry.insert_entry(RowChange { did_exist: true, value: None })),
        }
    }

    /// Returns whether the row `id` is present, or `None` if it has not changed.
    fn get_presence(&self, id: &Nullifier) -> Option<bool> {
        self.0.get(id).map(|change| change.value.is_some())
    }

    fn add_rows(&self, table: Table, batch: &mut WriteBatch) {
        for (id, change) in &self.0 {
            batch.set_by_id(table, id, change.value.as_ref());
        }
    }
}

/// The net changes of a sequence of blocks.
#[derive(Default)]
pub(crate) struct Changes {
    notes: TableChanges<()>,
    nullifiers: TableChanges<()>,
    claims: TableChanges<Arc<Claim>>,
}

impl Changes {
    /// `first_height` is that of the first of the blocks, if the nullifiers' rows are to hold it.
    pub fn add_rows(&self, first_height: Option<u64>, batch: &mut WriteBatch) {
        self.notes.add_rows(Table::Notes, batch);
        match first_height {
            Some(height) => {
                self.nullifiers.0.keys().for_each(|id| batch.set_by_id(Table::Nullifiers, id, Some(&height)))
            }
            None => self.nullifiers.add_rows(Table::Nullifiers, batch),
        }
        self.claims.add_rows(Table::Claims, batch);
    }
}

/// What the tables may lack. Readers share it with execution.
#[derive(Default)]
pub(crate) struct RecentChanges {
    active: Changes,
    frozen: Arc<Changes>,
}

impl RecentChanges {
    pub fn get_note_presence(&self, id: &Nullifier) -> Option<bool> {
        self.get_presence(|changes| &changes.notes, id)
    }

    /// Returns whether the row `id` is present, or `None` if only the tables know.
    fn get_presence(
        &self,
        select_changes: impl Fn(&Changes) -> &TableChanges<()>,
        id: &Nullifier,
    ) -> Option<bool> {
        [&self.active, &self.frozen].into_iter().find_map(|changes| select_changes(changes).get_presence(id))
    }
}

/// A lookup tries the active changes, then those of the latest checkpoint, then the tables.
pub(crate) struct Cache {
    changes: Arc<RwLock<RecentChanges>>,
    tables: Tables,
    claims: Arc<OpenClaims>,
    prefetched_notes: Prefetch,
    prefetched_nullifiers: Prefetch,
}

impl Cache {
    pub fn new(tables: Tables, claims: Arc<OpenClaims>, changes: Arc<RwLock<RecentChanges>>) -> Self {
        let (prefetched_notes, prefetched_nullifiers) = Default::default();
        Self { changes, tables, claims, prefetched_notes, prefetched_nullifiers }
    }

    /// Looks up the orders and input notes of the next block on other threads, while this one finalizes the due claims.
    ///
    /// The results hold until [`Self::finish_prefetch`], since the tables change only in rows of `frozen` meanwhile.
    pub fn start_prefetch(&mut self, submissions: &[Arc<VerifiedSubmission>]) {
        let trades = || submissions.iter().flat_map(|submission| submission.list_trades());
        let nullifiers = trades().map(|trade| trade.reference.nullifier).collect();
        self.prefetched_nullifiers = Prefetch::start(&self.tables, Table::Nullifiers, nullifiers);
        let notes =
            trades().flat_map(|trade| trade.client.spent_notes.iter().chain(&trade.dealer.spent_notes));
        let stored_notes = notes.filter(|id| self.changes.read().get_note_presence(id).is_none());
        self.prefetched_notes = Prefetch::start(&self.tables, Table::Notes, stored_notes.copied().collect());
    }

    pub fn finish_prefetch(&mut self) {
        (self.prefetched_notes, self.prefetched_nullifiers) = Default::default();
    }

    pub fn count_changed_rows(&self) -> usize {
        let Changes { notes, nullifiers, claims } = &self.changes.read().active;
        notes.0.len() + nullifiers.0.len() + claims.0.len()
    }

    /// Returns the active changes for a checkpoint, and those of the previous one, which must be complete.
    pub fn freeze_changes(&mut self) -> (Arc<Changes>, Arc<Changes>) {
        let RecentChanges { active: Changes { notes, nullifiers, claims }, frozen } =
            &mut *self.changes.write();
        let changes = Arc::new(Changes {
            notes: notes.take_rows(),
            nullifiers: nullifiers.take_rows(),
            claims: claims.take_rows(),
        });
        (changes.clone(), std::mem::replace(frozen, changes))
    }
}

impl Storage for Cache {
    type Error = lsm_tree::Error;

    fn has_note(&self, id: &Nullifier) -> lsm_tree::Result<bool> {
        self.changes
            .read()
            .get_note_presence(id)
            .or_else(|| self.prefetched_notes.get_presence(id))
            .map_or_else(|| self.tables.contains_id(Table::Notes, id), Ok)
    }

    fn insert_note(&mut self, id: Nullifier) {
        self.changes.write().active.notes.insert(id, ());
    }

    fn remove_note(&mut self, id: &Nullifier) {
        self.changes.write().active.notes.remove(*id);
    }

    fn has_nullifier(&self, nullifier: &Nullifier) -> lsm_tree::Result<bool> {
        self.changes
            .read()
            .get_presence(|changes| &changes.nullifiers, nullifier)
            .or_else(|| self.prefetched_nullifiers.get_presence(nullifier))
            .map_or_else(|| self.tables.contains_id(Table::Nullifiers, nullifier), Ok)
    }

    fn insert_nullifier(&mut self, nullifier: Nullifier) {
        self.changes.write().active.nullifiers.insert(nullifier, ());
    }

    fn get_claim(&self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        self.claims.get(nullifier)
    }

    fn insert_claim(&mut self, claim: Arc<Claim>) {
        self.changes.write().active.claims.insert(claim.reference.nullifier, claim.clone());
        self.claims.insert(claim);
    }

    fn remove_claim(&mut self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        let claim = self.claims.remove(nullifier)?;
        self.changes.write().active.claims.remove(*nullifier);
        Some(claim)
    }

    fn update_claim(&mut self, claim: Arc<Claim>) {
        self.changes.write().active.claims.remove(claim.reference.nullifier);
        self.insert_claim(claim);
    }

    fn list_claims(&self) -> Vec<Arc<Claim>> {
        let mut claims = Vec::new();
        self.claims.visit_claims(|claim| claims.push(claim.clone()));
        claims
    }
}
