//! What an account held of one asset at a past time, however it has spent those notes since.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Opening;
use vireo_protocol::{
    InputNote, Nullifier,
    rpc::{MAX_NOTES_PER_HOLDING_QUERY, OriginRange},
};

use crate::wallet::NoteGroup;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub(crate) groups: Vec<NoteGroup>,
    /// The notes that each pending claim adds if it settles (`true`) or is rejected (`false`).
    ///
    /// The escrow of an open netting set counts under both, because nodes can attest to it only once the set has closed.
    pub(crate) pending_groups: BTreeMap<(Nullifier, bool), Vec<NoteGroup>>,
}

impl Holding {
    /// Returns whether every claim or netting set that was pending, and that could add to the holding, is final.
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

    /// Returns the notes in `origins` with their total. The notes of a group have one origin.
    pub fn select_notes(&self, origins: OriginRange) -> (Vec<InputNote>, Opening) {
        let groups = || self.groups.iter().filter(|group| origins.contains(&group.notes[0]));
        (groups().flat_map(|group| &group.notes).copied().collect(), groups().map(|group| group.total).sum())
    }

    /// Returns ascending, disjoint ranges that cover the notes, and each of which fits one query.
    ///
    /// They come from bisection, so that their bounds reveal no note's origin to the issuer.
    pub fn partition_origins(&self) -> Vec<OriginRange> {
        let (mut ranges, mut stack) = (Vec::new(), vec![OriginRange::FULL]);
        while let Some(range @ OriginRange { first, last }) = stack.pop() {
            let note_count = self.select_notes(range).0.len();
            if note_count > MAX_NOTES_PER_HOLDING_QUERY && first < last {
                let middle = first.midpoint(last);
                stack.extend([OriginRange { first: middle + 1, last }, OriginRange { first, last: middle }]);
            } else if note_count > 0 {
                ranges.push(range);
            }
        }
        ranges
    }
}
