//! The amounts and owners of a pool's notes, indexed for best-fit selection.

use std::collections::BTreeSet;

use foldhash::HashMap;

use crate::GroupId;

/// What a reserved note is for.
#[derive(Clone, Copy)]
pub(crate) enum Owner<H> {
    Holder(H),
    /// By its index in the pool.
    Split(u64),
}

struct Slot<H> {
    amount: u64,
    owner: Option<Owner<H>>,
}

pub(crate) struct NoteSet<H> {
    slots: HashMap<GroupId, Slot<H>>,
    free_notes: BTreeSet<(u64, GroupId)>,
    total: u128,
    free_total: u128,
    /// The notes that an unknown submission may be about to spend. They can be free or reserved.
    suspect_groups: BTreeSet<GroupId>,
}

impl<H> Default for NoteSet<H> {
    fn default() -> Self {
        let (slots, free_notes, suspect_groups) = Default::default();
        Self { slots, free_notes, total: 0, free_total: 0, suspect_groups }
    }
}

impl<H: Copy> NoteSet<H> {
    pub fn get_total(&self) -> u128 {
        self.total
    }

    pub fn get_free_total(&self) -> u128 {
        self.free_total
    }

    pub fn get_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_free_count(&self) -> usize {
        self.free_notes.len()
    }

    /// Returns the amounts and ids of the free notes, largest first.
    pub fn list_free_notes(&self) -> impl DoubleEndedIterator<Item = (u64, GroupId)> {
        self.free_notes.iter().rev().copied()
    }

    /// Returns the amount and id of the smallest free note that covers `amount`.
    pub fn find_covering_note(&self, amount: u64) -> Option<(u64, GroupId)> {
        self.free_notes.range((amount, 0)..).next().copied()
    }

    /// Marks all present notes, or none.
    pub fn set_suspect(&mut self, is_suspect: bool) {
        self.suspect_groups = self.slots.keys().copied().filter(|_| is_suspect).collect();
    }

    /// Returns the amounts and ids of the free notes that are suspect.
    pub fn list_suspect_notes(&self) -> impl Iterator<Item = (u64, GroupId)> {
        let free_groups = self.suspect_groups.iter().filter(|group| self.is_free(group));
        free_groups.map(|group| (self.slots[group].amount, *group))
    }

    pub fn is_free(&self, group: &GroupId) -> bool {
        self.slots.get(group).is_some_and(|slot| slot.owner.is_none())
    }

    pub fn sum_amounts(&self, groups: &[GroupId]) -> u128 {
        groups.iter().filter_map(|group| self.slots.get(group)).map(|slot| u128::from(slot.amount)).sum()
    }

    pub fn insert(&mut self, group: GroupId, amount: u64) {
        self.slots.insert(group, Slot { amount, owner: None });
        self.free_notes.insert((amount, group));
        self.total += u128::from(amount);
        self.free_total += u128::from(amount);
    }

    /// Returns the note's owner, if it was reserved.
    pub fn remove(&mut self, group: GroupId) -> Option<Owner<H>> {
        let Slot { amount, owner } = self.slots.remove(&group)?;
        self.suspect_groups.remove(&group);
        self.total -= u128::from(amount);
        if owner.is_none() {
            self.free_notes.remove(&(amount, group));
            self.free_total -= u128::from(amount);
        }
        owner
    }

    /// Reserves `groups`, which must be free.
    pub fn hold(&mut self, groups: &[GroupId], owner: Owner<H>) {
        for group in groups {
            let slot = self.slots.get_mut(group).expect("a free note is unspent");
            assert!(slot.owner.replace(owner).is_none(), "a note has at most one owner");
            self.free_notes.remove(&(slot.amount, *group));
            self.free_total -= u128::from(slot.amount);
        }
    }

    /// Frees those of `groups` that are unspent.
    pub fn release(&mut self, groups: &[GroupId]) {
        for &group in groups {
            if let Some(slot) = self.slots.get_mut(&group)
                && slot.owner.take().is_some()
            {
                self.free_notes.insert((slot.amount, group));
                self.free_total += u128::from(slot.amount);
            }
        }
    }

    /// Returns free notes that exceed `amount` by at most `max_change`: the largest ones that are below the rest of
    /// `amount`, then the smallest that covers it.
    pub fn select_close_fit(
        &self,
        amount: u64,
        max_change: u128,
        max_input_count: usize,
    ) -> Option<Vec<GroupId>> {
        let (mut inputs, mut remaining_amount) = (Vec::new(), amount);
        // The notes from this one on are selected or too large.
        let mut end = (u64::MAX, GroupId::MAX);
        while inputs.len() < max_input_count {
            let start = end.min((remaining_amount, 0));
            if let Some(&(note_amount, group)) = self.free_notes.range(start..end).next()
                && u128::from(note_amount - remaining_amount) <= max_change
            {
                inputs.push(group);
                return Some(inputs);
            }
            end = *self.free_notes.range(..start).next_back()?;
            inputs.push(end.1);
            remaining_amount -= end.0;
        }
        None
    }

    /// Returns the fewest free notes that cover `amount`: the largest ones, then the smallest that covers the rest.
    pub fn select_best_fit(&self, amount: u64, max_input_count: usize) -> Option<Vec<GroupId>> {
        let (mut inputs, mut remaining_amount) = (Vec::new(), amount);
        for (note_amount, group) in self.list_free_notes().take(max_input_count) {
            if note_amount >= remaining_amount {
                // The notes taken so far sort after this one, so the best fit is none of them.
                inputs.extend(self.find_covering_note(remaining_amount).map(|(_, group)| group));
                return Some(inputs);
            }
            inputs.push(group);
            remaining_amount -= note_amount;
        }
        None
    }
}
