//! The amounts of a pool's notes, indexed for best-fit selection.

use std::{cmp::Reverse, collections::BTreeSet};

use foldhash::HashMap;

use crate::GroupId;

/// The contention that a holder adds to a note that it may yet release.
pub(crate) const HELD_WEIGHT: u32 = 1;
/// The contention that a holder adds to a note that it is about to spend.
pub(crate) const SPENDING_WEIGHT: u32 = 4;
/// The contention of a note that no other holder may share.
pub(super) const EXCLUSIVE_WEIGHT: u32 = 1 << 30;

#[derive(Clone, Copy)]
struct Slot {
    amount: u64,
    /// The total weight of the note's holders. A free note has none.
    contention: u32,
}

#[derive(Default)]
pub(crate) struct NoteSet {
    slots: HashMap<GroupId, Slot>,
    free_notes: BTreeSet<(u64, GroupId)>,
    total: u128,
    free_total: u128,
}

impl NoteSet {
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

    pub fn get_held_count(&self) -> usize {
        self.slots.len() - self.free_notes.len()
    }

    /// Returns the amount of the free note, if there is exactly one.
    pub fn get_only_free_amount(&self) -> Option<u64> {
        self.free_notes.first().filter(|_| self.free_notes.len() == 1).map(|(amount, _)| *amount)
    }

    /// Returns the amounts and ids of the free notes, largest first.
    pub fn list_free_notes(&self) -> impl Iterator<Item = (u64, GroupId)> {
        self.free_notes.iter().rev().copied()
    }

    /// Returns the amounts and ids of the free notes from `min_amount` to `max_amount`, smallest first.
    pub fn list_free_range(
        &self,
        min_amount: u64,
        max_amount: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, GroupId)> {
        self.free_notes.range((min_amount, 0)..=(max_amount, GroupId::MAX)).copied()
    }

    /// Returns the notes of [`Self::list_free_range`] in descending order, starting below `cursor` and wrapping around.
    pub fn cycle_free_range(
        &self,
        min_amount: u64,
        max_amount: u64,
        cursor: (u64, GroupId),
    ) -> impl Iterator<Item = (u64, GroupId)> {
        let (first, last) = ((min_amount, 0), (max_amount, GroupId::MAX));
        let cursor = cursor.clamp(first, last);
        self.free_notes.range(first..cursor).rev().chain(self.free_notes.range(cursor..=last).rev()).copied()
    }

    /// Returns the amount of `group`, unless it is spent or about to be.
    pub fn find_unmatched_amount(&self, group: &GroupId) -> Option<u64> {
        self.slots.get(group).filter(|slot| slot.contention < SPENDING_WEIGHT).map(|slot| slot.amount)
    }

    pub fn contains_all(&self, groups: &[GroupId]) -> bool {
        groups.iter().all(|group| self.slots.contains_key(group))
    }

    pub fn is_free(&self, group: &GroupId) -> bool {
        self.slots.get(group).is_some_and(|slot| slot.contention == 0)
    }

    pub fn sum_amounts(&self, groups: &[GroupId]) -> u128 {
        groups.iter().filter_map(|group| self.slots.get(group)).map(|slot| u128::from(slot.amount)).sum()
    }

    pub fn insert(&mut self, group: GroupId, amount: u64) {
        self.slots.insert(group, Slot { amount, contention: 0 });
        self.free_notes.insert((amount, group));
        self.total += u128::from(amount);
        self.free_total += u128::from(amount);
    }

    pub fn remove(&mut self, group: GroupId) {
        self.hold(&[group], HELD_WEIGHT);
        self.total -= self.slots.remove(&group).map_or(0, |slot| slot.amount.into());
    }

    /// Adds `weight` to the contention of each of `groups` that is unspent.
    pub fn hold(&mut self, groups: &[GroupId], weight: u32) {
        for &group in groups {
            let Some(slot) = self.slots.get_mut(&group) else { continue };
            if slot.contention == 0 {
                self.free_notes.remove(&(slot.amount, group));
                self.free_total -= u128::from(slot.amount);
            }
            slot.contention += weight;
        }
    }

    /// Reverses [`NoteSet::hold`]. A note that a failed split has returned no longer counts its earlier holders.
    pub fn release(&mut self, groups: &[GroupId], weight: u32) {
        for &group in groups {
            let Some(slot) = self.slots.get_mut(&group).filter(|slot| slot.contention > 0) else { continue };
            slot.contention = slot.contention.saturating_sub(weight);
            if slot.contention == 0 {
                self.free_notes.insert((slot.amount, group));
                self.free_total += u128::from(slot.amount);
            }
        }
    }

    /// Holds the fewest free notes that cover `amount`: the largest ones, then the smallest that covers the rest.
    pub fn hold_best_fit(&mut self, amount: u64, max_input_count: usize) -> Option<Vec<GroupId>> {
        if self.free_total < amount.into() {
            return None;
        }
        let (mut inputs, mut remaining_amount) = (Vec::new(), amount);
        for (note_amount, group) in self.free_notes.iter().rev().take(max_input_count) {
            if *note_amount >= remaining_amount {
                // The notes taken so far sort after this one, so the best fit is none of them.
                inputs.extend(self.free_notes.range((remaining_amount, 0)..).next().map(|(_, group)| *group));
                self.hold(&inputs, HELD_WEIGHT);
                return Some(inputs);
            }
            inputs.push(*group);
            remaining_amount -= note_amount;
        }
        None
    }

    /// Holds the smallest free note and appends it to `inputs`, if it is at most `max_amount` and the total of
    /// `inputs` stays below 2^64.
    pub fn hold_smallest(&mut self, max_amount: u64, inputs: &mut Vec<GroupId>) {
        if let Some(&(amount, group)) = self.free_notes.first()
            && amount <= max_amount
            && self.sum_amounts(inputs) + u128::from(amount) <= u64::MAX.into()
        {
            self.hold(&[group], HELD_WEIGHT);
            inputs.push(group);
        }
    }

    /// Holds notes that cover `amount` although others may hold them too, preferring the least contended.
    pub fn hold_shared(&mut self, amount: u64, max_input_count: usize) -> Option<Vec<GroupId>> {
        if let Some(inputs) = self.hold_best_fit(amount, max_input_count) {
            return Some(inputs);
        }
        self.select_shared(amount, max_input_count).inspect(|inputs| self.hold(inputs, HELD_WEIGHT))
    }

    /// Returns the least contended note that covers `amount`, or else the largest notes. None is exclusive.
    pub fn select_shared(&self, amount: u64, max_input_count: usize) -> Option<Vec<GroupId>> {
        let slots = self.slots.iter().filter(|(_, slot)| slot.contention < EXCLUSIVE_WEIGHT);
        let sufficient_notes = slots.clone().filter(|(_, slot)| slot.amount >= amount);
        let inputs =
            match sufficient_notes.min_by_key(|(group, slot)| (slot.contention, slot.amount, **group)) {
                Some((group, _)) => vec![*group],
                None => {
                    let mut notes: Vec<_> = slots.map(|(group, slot)| (slot.amount, *group)).collect();
                    notes.sort_unstable_by_key(|note| Reverse(*note));
                    let mut total = 0;
                    let last_index = notes.iter().take(max_input_count).position(|(note_amount, _)| {
                        total += u128::from(*note_amount);
                        total >= amount.into()
                    })?;
                    notes[..=last_index].iter().map(|(_, group)| *group).collect()
                }
            };
        Some(inputs)
    }
}
