//! What an account held of one asset at a past time, however it has spent those notes since.

use std::{cmp::Reverse, collections::BTreeMap};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Opening;
use vireo_protocol::{InputNote, Nullifier, rpc::MAX_NOTES_PER_HOLDING_QUERY};

use crate::wallet::NoteGroup;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub(crate) groups: Vec<NoteGroup>,
    /// The notes that each pending claim adds if it settles (`true`) or is rejected (`false`).
    pub(crate) pending_groups: BTreeMap<(Nullifier, bool), Vec<NoteGroup>>,
}

impl Holding {
    /// Returns whether every claim that was pending, and that could add to the holding, is final.
    pub fn is_final(&self) -> bool {
        self.pending_groups.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.is_final()
    }

    pub fn finish_claim(&mut self, claim: Nullifier, is_settled: bool) {
        self.groups.extend(self.pending_groups.remove(&(claim, is_settled)).unwrap_or_default());
        self.pending_groups.remove(&(claim, !is_settled));
    }

    /// Returns the notes with their total. Above the limit of a query, it omits the smallest.
    pub fn select_notes(&self) -> (Vec<InputNote>, Opening) {
        let (mut groups, mut notes, mut total) =
            (Vec::from_iter(&self.groups), Vec::new(), Opening::default());
        groups.sort_by_key(|group| Reverse(group.total.value));
        for group in groups {
            if notes.len() + group.notes.len() <= MAX_NOTES_PER_HOLDING_QUERY {
                notes.extend(&group.notes);
                total += group.total;
            }
        }
        (notes, total)
    }
}
