//! Splits off an exclusive note for each quote that repeats a collision.
//!
//! Any existing note can be an input of other quotes. A new one is not, and no later quote selects it, so no other
//! trade can make the ledger refuse its quote.

use vireo_protocol::limits::MAX_INPUT_NOTES;

use super::{HELD_WEIGHT, NotePool, PoolOutcome, notes::EXCLUSIVE_WEIGHT, splitting::MAX_SPLIT_WAITERS};
use crate::GroupId;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ExclusiveState {
    Waiting,
    /// The latest split has an output for it.
    Splitting,
    Held(GroupId),
}

pub(super) struct ExclusiveNote {
    amount: u64,
    state: ExclusiveState,
}

impl ExclusiveNote {
    pub(super) fn get_group(&self) -> Option<GroupId> {
        if let ExclusiveState::Held(group) = self.state { Some(group) } else { None }
    }
}

impl<H: Copy> NotePool<H> {
    pub fn request_exclusive_note(&mut self, ticket: u64, amount: u64) {
        self.exclusive_notes.insert(ticket, ExclusiveNote { amount, state: ExclusiveState::Waiting });
    }

    pub fn release_exclusive_note(&mut self, ticket: u64) {
        let group = self.exclusive_notes.remove(&ticket).and_then(|note| note.get_group());
        self.notes.release(group.as_slice(), EXCLUSIVE_WEIGHT);
    }

    pub fn find_exclusive_note(&self, ticket: u64) -> Option<GroupId> {
        self.exclusive_notes.get(&ticket)?.get_group()
    }

    pub fn has_started_exclusive_split(&self, ticket: u64) -> bool {
        self.exclusive_notes.get(&ticket).is_some_and(|note| note.state != ExclusiveState::Waiting)
    }

    /// Returns the total of the notes that any quote can select, or `None` if no note is exclusive.
    pub fn compute_shared_total(&self) -> Option<u128> {
        let groups: Vec<_> = self.exclusive_notes.values().filter_map(ExclusiveNote::get_group).collect();
        (!groups.is_empty()).then(|| self.notes.get_total() - self.notes.sum_amounts(&groups))
    }

    pub fn add_note(&mut self, group: GroupId, amount: u64) {
        self.notes.insert(group, amount);
        let mut notes = self.exclusive_notes.values_mut();
        if let Some(note) =
            notes.find(|note| note.state == ExclusiveState::Splitting && note.amount == amount)
        {
            note.state = ExclusiveState::Held(group);
            self.notes.hold(&[group], EXCLUSIVE_WEIGHT);
        }
    }

    /// An exclusive note that is removed because its split has failed is requested again.
    pub fn remove_note(&mut self, group: GroupId) {
        self.notes.remove(group);
        if let Some(note) = self.exclusive_notes.values_mut().find(|note| note.get_group() == Some(group)) {
            note.state = ExclusiveState::Waiting;
        }
    }

    /// Starts one split for the requested exclusive notes that the unmatched notes cover, oldest first.
    pub(super) fn split_exclusive_notes(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        if self.is_splitting() || !self.lacks_exclusive_note() {
            return;
        }
        let available_total = self.notes.get_free_total() + self.sum_unmatched_leases();
        let available_total = u64::try_from(available_total).unwrap_or(u64::MAX);
        let (mut tickets, mut amounts, mut demand) = (Vec::new(), Vec::new(), 0);
        for (ticket, note) in self.exclusive_notes.iter_mut().filter(|(_, note)| note.get_group().is_none()) {
            note.state = ExclusiveState::Waiting;
            if note.amount <= available_total - demand && tickets.len() < MAX_SPLIT_WAITERS {
                demand += note.amount;
                tickets.push(*ticket);
                amounts.push(note.amount);
            }
        }
        if tickets.is_empty() {
            return;
        }
        while self.notes.get_free_total() < demand.into() && self.reclaim_stale_lease(u64::MAX) {}
        let Some(inputs) = self.notes.hold_best_fit(demand, MAX_INPUT_NOTES) else {
            return self.merge_for_amount(demand, outcomes);
        };
        self.notes.release(&inputs, HELD_WEIGHT);
        for ticket in tickets {
            self.exclusive_notes.entry(ticket).and_modify(|note| note.state = ExclusiveState::Splitting);
        }
        let change = self.notes.sum_amounts(&inputs) - u128::from(demand);
        amounts.push(u64::try_from(change).expect("the change is less than the last input"));
        self.emit_split(inputs, amounts, outcomes);
    }

    pub(super) fn lacks_exclusive_note(&self) -> bool {
        self.exclusive_notes.values().any(|note| note.get_group().is_none())
    }
}
