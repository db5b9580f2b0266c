//! Decides when a pool splits or merges notes, and into which amounts.

use vireo_protocol::limits::MAX_INPUT_NOTES;

use super::{HELD_WEIGHT, NotePool, PoolOutcome, SPENDING_WEIGHT, Waiter};
use crate::{GroupId, deposit::divide_evenly};

/// With fewer waiters than this, waiting for the change of a trade is cheaper than a split.
const MIN_SPLIT_WAITERS: usize = 3;
pub(super) const MAX_SPLIT_WAITERS: usize = 512;
/// The number of spare notes that a split adds for each waiter, since a burst is usually not over yet.
const SPARE_NOTES_PER_WAITER: u64 = 8;
const MAX_SPARE_NOTES: u64 = 256;
/// A spare note is at least this many times the mean request, so that most requests need one input.
const SPARE_NOTE_RATIO: u64 = 2;
/// A pool grows ahead of demand once this many notes were held at once.
const MIN_GROWTH_PEAK: usize = 4;
pub(super) const GROWTH_CHECK_INTERVAL_MS: u64 = 50;
const MAX_GROWTH_INPUTS: usize = 32;

/// What the free notes give some waiters. The granted notes are held.
struct Trial {
    grants: Vec<(u64, Vec<GroupId>)>,
    unserved_amounts: Vec<u64>,
}

/// Returns up to [`MAX_INPUT_NOTES`] of `notes`, stopping once they total `sufficient_total` and before they total 2^64.
pub(super) fn collect_inputs(
    notes: impl Iterator<Item = (u64, GroupId)>,
    sufficient_total: u64,
) -> Vec<GroupId> {
    (notes.take(MAX_INPUT_NOTES))
        .scan(0, |total: &mut u64, (amount, group)| {
            *total = total.checked_add(amount).filter(|_| *total < sufficient_total)?;
            Some(group)
        })
        .collect()
}

impl<H: Copy> NotePool<H> {
    /// If the free notes total enough for the waiters but are too few, grants what it can and starts one split
    /// with an exact note for each of the others.
    pub(super) fn split_for_waiters(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        if self.split_inputs.is_some() || self.waiters.len() < MIN_SPLIT_WAITERS {
            return;
        }
        let mut demand = 0;
        let waiters: Vec<_> = (self.waiters.iter().take(MAX_SPLIT_WAITERS))
            .take_while(|(_, waiter)| {
                demand += u128::from(waiter.amount);
                demand <= self.notes.get_free_total()
            })
            .map(|(ticket, waiter)| (*ticket, *waiter))
            .collect();
        if waiters.len() < MIN_SPLIT_WAITERS {
            return;
        }
        let trial = self.start_trial(&waiters);
        self.cancel_trial(&trial);
        if trial.unserved_amounts.len() < MIN_SPLIT_WAITERS - 1 {
            return;
        }
        // Each note that the split takes can leave more waiters unserved, so the input count doubles until it fits.
        for input_count in (0..).map(|exponent| 1 << exponent) {
            let inputs = self.list_largest_notes(input_count, u64::MAX);
            self.notes.hold(&inputs, SPENDING_WEIGHT);
            let trial = self.start_trial(&waiters);
            let unserved_total: u128 = trial.unserved_amounts.iter().copied().map(u128::from).sum();
            if unserved_total <= self.notes.sum_amounts(&inputs) || inputs.len() < input_count {
                for (ticket, groups) in trial.grants {
                    let waiter = self.waiters.remove(&ticket);
                    outcomes.extend(waiter.map(|waiter| PoolOutcome::Granted(waiter.holder, groups)));
                }
                self.notes.release(&inputs, SPENDING_WEIGHT);
                let spare_count = SPARE_NOTES_PER_WAITER * trial.unserved_amounts.len() as u64;
                return self.start_split(inputs, &trial.unserved_amounts, spare_count, outcomes);
            }
            self.cancel_trial(&trial);
            self.notes.release(&inputs, SPENDING_WEIGHT);
        }
    }

    /// Splits the largest free notes into an exact note for each waiter and spare ones, unless a split is in progress.
    pub(super) fn split_free_notes(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        if self.split_inputs.is_none() {
            let amounts: Vec<_> =
                self.waiters.values().take(MAX_SPLIT_WAITERS).map(|waiter| waiter.amount).collect();
            let spare_count = SPARE_NOTES_PER_WAITER * amounts.len() as u64;
            let min_amount = self.mean_amount.saturating_mul(SPARE_NOTE_RATIO);
            let large_notes = self.notes.list_free_notes().take_while(|(amount, _)| *amount >= min_amount);
            let inputs =
                self.list_largest_notes(large_notes.take(MAX_GROWTH_INPUTS).count().max(1), u64::MAX);
            self.start_split(inputs, &amounts, spare_count, outcomes);
        }
    }

    /// Merges notes if the free ones total `amount`, but not within the input limit of its request.
    pub(super) fn merge_for_amount(&mut self, amount: u64, outcomes: &mut Vec<PoolOutcome<H>>) {
        if self.split_inputs.is_none() && self.notes.get_free_total() >= amount.into() {
            self.start_split(self.list_largest_notes(MAX_INPUT_NOTES, amount), &[], 1, outcomes);
        }
    }

    /// Keeps at least as many useful notes free as were recently held at once. A pool with leases has its own rule.
    pub(super) fn split_for_demand(&mut self, now_ms: u64, outcomes: &mut Vec<PoolOutcome<H>>) {
        let peak_count = self.peak_held_count;
        if self.split_inputs.is_some()
            || self.leases.open_count > 0
            || peak_count < MIN_GROWTH_PEAK
            || now_ms < self.next_growth_check_ms
        {
            return;
        }
        self.next_growth_check_ms = now_ms + GROWTH_CHECK_INTERVAL_MS;
        let list_notes_from = |ratio: u64| {
            let min_amount = self.mean_amount.saturating_mul(ratio).max(1);
            self.notes.list_free_notes().take_while(move |(amount, _)| *amount >= min_amount)
        };
        let useful_count = list_notes_from(1).take(peak_count).count();
        if useful_count == peak_count {
            return;
        }
        let max_input_count = (useful_count / 4).clamp(1, MAX_GROWTH_INPUTS);
        let input_count = list_notes_from(4 * SPARE_NOTE_RATIO).take(max_input_count).count();
        if input_count > 0 {
            let spare_count = 3 * peak_count as u64;
            self.start_split(self.list_largest_notes(input_count, u64::MAX), &[], spare_count, outcomes);
        }
    }

    fn list_largest_notes(&self, max_count: usize, sufficient_total: u64) -> Vec<GroupId> {
        collect_inputs(self.notes.list_free_notes().take(max_count), sufficient_total)
    }

    fn start_trial(&mut self, waiters: &[(u64, Waiter<H>)]) -> Trial {
        let mut trial = Trial { grants: Vec::new(), unserved_amounts: Vec::new() };
        for (ticket, waiter) in waiters {
            let is_eligible = waiter.may_overtake || trial.unserved_amounts.is_empty();
            match is_eligible
                .then(|| self.notes.hold_best_fit(waiter.amount, waiter.max_input_count))
                .flatten()
            {
                Some(groups) => trial.grants.push((*ticket, groups)),
                None => trial.unserved_amounts.push(waiter.amount),
            }
        }
        trial
    }

    fn cancel_trial(&mut self, trial: &Trial) {
        trial.grants.iter().for_each(|(_, groups)| self.notes.release(groups, HELD_WEIGHT));
    }

    /// Splits `inputs` into those of `exact_amounts` that they cover, and the rest into spare notes.
    ///
    /// Settlement nodes count outputs, so zeros replace the notes that `inputs` cannot afford. The count then shows
    /// only how many requests wait or were held.
    pub(super) fn start_split(
        &mut self,
        inputs: Vec<GroupId>,
        exact_amounts: &[u64],
        spare_count: u64,
        outcomes: &mut Vec<PoolOutcome<H>>,
    ) {
        let mut remainder =
            u64::try_from(self.notes.sum_amounts(&inputs)).expect("collect_inputs bounds the total");
        let mut amounts = Vec::new();
        for &amount in exact_amounts {
            if amount <= remainder {
                remainder -= amount;
                amounts.push(amount);
            }
        }
        let mut spare_count = spare_count.clamp(1, MAX_SPARE_NOTES);
        let output_count = exact_amounts.len() + spare_count as usize;
        if !exact_amounts.is_empty() {
            // Most requests are far below the mean, so up to half of the rest follows the recent amounts.
            let min_remainder = remainder / 2;
            for recent_amount in self.recent_amounts.iter().cycle().take(spare_count as usize * 3 / 4) {
                let amount = recent_amount.saturating_add(recent_amount / 2);
                if amount > remainder - min_remainder {
                    break;
                }
                remainder -= amount;
                spare_count -= 1;
                amounts.push(amount);
            }
        }
        let affordable_count = remainder / self.mean_amount.saturating_mul(SPARE_NOTE_RATIO).max(1);
        amounts.extend(divide_evenly(remainder, spare_count.min(affordable_count).max(1)));
        amounts.resize(output_count, 0);
        self.emit_split(inputs, amounts, outcomes);
    }

    pub(super) fn emit_split(
        &mut self,
        inputs: Vec<GroupId>,
        amounts: Vec<u64>,
        outcomes: &mut Vec<PoolOutcome<H>>,
    ) {
        self.notes.hold(&inputs, SPENDING_WEIGHT);
        self.split_inputs = Some(inputs.clone());
        outcomes.push(PoolOutcome::Split { inputs, amounts });
    }
}
