//! The notes, nullifiers and claims as one block in progress sees them. [`Storage`] changes only at the block's end.

use std::sync::Arc;

use foldhash::HashMap;
use vireo_protocol::{Note, Nullifier, compute_note_ids};

use crate::{Claim, ClaimUpdate, SetUpdates, Storage};

/// New notes are hashed in groups of this many, which fit in the CPU's cache.
const MAX_UNHASHED_NOTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum NoteStatus {
    /// Absent before the block, which may yet create it.
    Absent,
    Unspent,
    Spent,
}

/// Every id that the execution of a block may test.
pub(super) struct Lookups {
    pub notes: Vec<Nullifier>,
    pub nullifiers: Vec<Nullifier>,
}

#[derive(Default)]
pub(super) struct BlockSets {
    notes: HashMap<Nullifier, NoteStatus>,
    /// Whether each is consumed.
    nullifiers: HashMap<Nullifier, bool>,
    /// The claims that were loaded or changed.
    claims: HashMap<Nullifier, Option<Arc<Claim>>>,
    /// Created notes that `notes` and `updates` do not reflect yet.
    unhashed_notes: Vec<Note>,
    updates: SetUpdates,
}

impl BlockSets {
    /// Performs `lookups`. Testing any other id panics.
    pub fn load<S: Storage>(storage: &S, lookups: Lookups) -> Result<Self, S::Error> {
        let get_status = |is_unspent| if is_unspent { NoteStatus::Unspent } else { NoteStatus::Absent };
        let statuses = storage.contains_notes(&lookups.notes)?.into_iter().map(get_status);
        let are_consumed = storage.contains_nullifiers(&lookups.nullifiers)?;
        Ok(Self {
            notes: lookups.notes.into_iter().zip(statuses).collect(),
            nullifiers: lookups.nullifiers.into_iter().zip(are_consumed).collect(),
            ..Self::default()
        })
    }

    pub fn is_consumed(&self, nullifier: &Nullifier) -> bool {
        self.nullifiers[nullifier]
    }

    pub fn consume_nullifier(&mut self, nullifier: Nullifier) {
        self.updates.consumed_nullifiers.push(nullifier);
        if let Some(is_consumed) = self.nullifiers.get_mut(&nullifier) {
            *is_consumed = true;
        }
    }

    pub fn are_unspent(&mut self, ids: &[Nullifier]) -> bool {
        let are_unspent = |sets: &Self| ids.iter().all(|id| sets.notes[id] == NoteStatus::Unspent);
        if are_unspent(self) {
            return true;
        }
        self.hash_notes();
        are_unspent(self)
    }

    pub fn spend_notes(&mut self, ids: &[Nullifier]) {
        self.updates.spent_notes.extend(ids);
        for id in ids {
            if let Some(status) = self.notes.get_mut(id) {
                *status = NoteStatus::Spent;
            }
        }
    }

    pub fn create_notes(&mut self, notes: impl Iterator<Item = Note>) {
        for note in notes {
            self.unhashed_notes.push(note);
            if self.unhashed_notes.len() == MAX_UNHASHED_NOTES {
                self.hash_notes();
            }
        }
    }

    fn hash_notes(&mut self) {
        let ids = compute_note_ids(self.unhashed_notes.drain(..));
        self.create_ids(ids);
    }

    /// Adds `ids` to the unspent notes.
    pub fn create_ids(&mut self, ids: impl IntoIterator<Item = Nullifier>) {
        for id in ids {
            self.updates.created_notes.push(id);
            if let Some(status @ NoteStatus::Absent) = self.notes.get_mut(&id) {
                *status = NoteStatus::Unspent;
            }
        }
    }

    /// Reads the claims of `nullifiers` in one batch, which [`Self::get_claim`] would read one by one.
    pub fn load_claims(&mut self, storage: &impl Storage, nullifiers: &[Nullifier]) {
        self.claims.reserve(nullifiers.len() + self.nullifiers.len());
        for (&nullifier, claim) in nullifiers.iter().zip(storage.get_claims(nullifiers)) {
            self.claims.entry(nullifier).or_insert(claim);
        }
    }

    pub fn get_claim(&mut self, storage: &impl Storage, nullifier: Nullifier) -> Option<&Arc<Claim>> {
        self.get_claim_entry(storage, nullifier).as_ref()
    }

    pub fn insert_claim(&mut self, claim: Arc<Claim>) {
        self.claims.insert(claim.reference.nullifier, Some(claim.clone()));
        self.updates.claims.push(ClaimUpdate { claim, is_insertion: true });
    }

    pub fn remove_claim(&mut self, storage: &impl Storage, nullifier: Nullifier) -> Option<Arc<Claim>> {
        let claim = self.get_claim_entry(storage, nullifier).take()?;
        self.updates.claims.push(ClaimUpdate { claim: claim.clone(), is_insertion: false });
        Some(claim)
    }

    fn get_claim_entry(&mut self, storage: &impl Storage, nullifier: Nullifier) -> &mut Option<Arc<Claim>> {
        self.claims.entry(nullifier).or_insert_with(|| storage.get_claims(&[nullifier]).remove(0))
    }

    pub fn get_claim_updates(&self) -> &[ClaimUpdate] {
        &self.updates.claims
    }

    pub fn into_updates(mut self) -> SetUpdates {
        self.hash_notes();
        self.updates
    }
}
