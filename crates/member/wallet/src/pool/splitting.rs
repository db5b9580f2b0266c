//! Decides when a pool splits or merges notes, and into which amounts.

use vireo_protocol::limits::MAX_INPUT_NOTES;

use super::{NotePool, Owner, PoolOutcome, Ticket, Waiter};
use crate::{GroupId, deposit::divide_evenly};

/// The target number of notes for each request that is queued or holds notes.
pub(super) const NOTES_PER_REQUEST: usize = 4;
/// A free note above this multiple of the target size is split.
const MAX_SIZE_RATIO: u128 = 3;
/// With fewer requests a pool never splits, so that a single unfilled order leaves no record.
const MIN_SPLIT_REQUEST_COUNT: usize = 3;
/// Bounds the time to prove one split.
const MAX_SPLIT_OUTPUTS: u128 = 768;

pub(super) struct Split {
    inputs: Vec<GroupId>,
    /// The waiters for which it makes exact notes.
    tickets: Vec<Ticket>,
}

/// Returns up to [`MAX_INPUT_NOTES`] of `notes` with their total, stopping once that reaches `sufficient_total` and
/// before it reaches 2^64.
fn collect_inputs(
    notes: impl Iterator<Item = (u64, GroupId)>,
    sufficient_total: u128,
) -> (Vec<GroupId>, u64) {
    let (mut inputs, mut total) = (Vec::new(), 0u64);
    for (amount, group) in notes.take(MAX_INPUT_NOTES) {
        let Some(sum) = total.checked_add(amount).filter(|_| u128::from(total) < sufficient_total) else {
            break;
        };
        inputs.push(group);
        total = sum;
    }
    (inputs, total)
}

impl<H: Copy> NotePool<H> {
    /// Ends a split, whether the ledger has applied it or not.
    pub fn finish_split(&mut self, index: u64) {
        if let Some(Split { inputs, tickets }) = self.splits.remove(&index) {
            self.notes.release(&inputs);
            self.due_tickets.extend(tickets);
        }
    }

    /// Merges the largest free notes, which total `amount` but are too many for its request.
    pub(super) fn merge_notes(&mut self, amount: u64) -> PoolOutcome<H> {
        let (inputs, total) = collect_inputs(self.notes.list_free_notes(), amount.into());
        self.start_split(Split { inputs, tickets: Vec::new() }, vec![total])
    }

    /// Splits `inputs` into the amount of an exact `waiter` and their change. Returns `None` if it can take them as they are.
    pub(super) fn split_off_change(
        &mut self,
        ticket: Ticket,
        waiter: Waiter<H>,
        inputs: &[GroupId],
    ) -> Option<PoolOutcome<H>> {
        let total = u64::try_from(waiter.is_exact.then(|| self.notes.sum_amounts(inputs))?).ok()?;
        let change = total.checked_sub(waiter.amount).filter(|change| *change > 0)?;
        self.split_waiters.insert(ticket, waiter);
        let split = Split { inputs: inputs.to_vec(), tickets: vec![ticket] };
        Some(self.start_split(split, vec![waiter.amount, change]))
    }

    /// Pays the free suspect notes to their own account before any waiter can get them.
    pub(super) fn replace_suspect_notes(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        while !(self.waiters.is_empty() && self.due_tickets.is_empty()) {
            let (inputs, total) = collect_inputs(self.notes.list_suspect_notes(), u128::MAX);
            if inputs.is_empty() {
                return;
            }
            let amounts = divide_evenly(total, inputs.len().min(MAX_SPLIT_OUTPUTS as usize) as u64).collect();
            outcomes.push(self.start_split(Split { inputs, tickets: Vec::new() }, amounts));
        }
    }

    /// Returns the amount above which a free note is split, unless the pool has too few requests for a split.
    pub(super) fn compute_split_threshold(&self) -> Option<u128> {
        (self.committed_holders.len() >= MIN_SPLIT_REQUEST_COUNT).then(|| {
            // A note that cannot serve two requests of the mean amount would only be unavailable during its split.
            let mean_amount = self.committed_total / self.committed_amount_count.max(1);
            (MAX_SIZE_RATIO * self.compute_note_size()).max(2 * mean_amount)
        })
    }

    pub(super) fn split_large_notes(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        let Some(threshold) = self.compute_split_threshold() else { return };
        let target_count = (NOTES_PER_REQUEST * self.committed_holders.len()) as u128;
        let size = self.compute_note_size();
        loop {
            let large_notes =
                self.notes.list_free_notes().take_while(|(amount, _)| u128::from(*amount) > threshold);
            let (inputs, total) = collect_inputs(large_notes, MAX_SPLIT_OUTPUTS * size);
            if inputs.is_empty() {
                return;
            }
            // Settlement nodes count outputs, so the count follows only from the number of requests and the inputs'
            // share of the holding. Zeros replace the notes that `size` does not allow.
            let per_mille_count = 1_000 * target_count * u128::from(total) / self.notes.get_total();
            // Equal notes give whole counts, which must not depend on the notes' remainders.
            let output_count = per_mille_count.saturating_sub(1).div_ceil(1_000).min(MAX_SPLIT_OUTPUTS);
            let (tickets, mut amounts) = self.take_exact_waiters(total, output_count as usize - 1);
            let remainder = total - amounts.iter().sum::<u64>();
            let spare_count = u128::from(remainder).div_ceil(size).min(output_count - amounts.len() as u128);
            amounts.extend(divide_evenly(remainder, spare_count as u64));
            amounts.resize(output_count as usize, 0);
            outcomes.push(self.start_split(Split { inputs, tickets }, amounts));
        }
    }

    /// Returns the target size of a note. The pool must have a request.
    fn compute_note_size(&self) -> u128 {
        let request_count = self.committed_holders.len() as u128;
        // Without this minimum, the output of a merge would be split into more notes than its request can spend.
        let spendable_size = (self.waiters.values().next()).map_or(0, |waiter| {
            2 * u128::from(self.cap_amount(waiter.amount)) / waiter.max_input_count as u128
        });
        (self.notes.get_total() / (NOTES_PER_REQUEST as u128 * request_count))
            .max(self.committed_total / (2 * request_count))
            .max(spendable_size + 1)
    }

    /// Takes up to `max_count` waiters that `input_total` covers out of the queue, smallest first, while the other free
    /// notes total less than the waiters' amounts. Returns their tickets and amounts.
    ///
    /// An exact note takes nothing that an earlier, covered waiter needs.
    fn take_exact_waiters(&mut self, input_total: u64, max_count: usize) -> (Vec<Ticket>, Vec<u64>) {
        let free_total = self.notes.get_free_total() - u128::from(input_total);
        let mut waiting_total: u128 = self.waiters.values().map(|waiter| u128::from(waiter.amount)).sum();
        let (mut tickets, mut amounts, mut remainder) = (Vec::new(), Vec::new(), input_total);
        let is_covered = self.covers_commitments();
        let waiters = self.waiters.iter().filter(|(_, waiter)| is_covered && waiter.has_single_asset());
        let mut waiters: Vec<_> = waiters.map(|(ticket, waiter)| (waiter.amount, *ticket)).collect();
        waiters.sort_unstable();
        for (amount, ticket) in waiters.into_iter().take(max_count) {
            if amount > remainder || waiting_total <= free_total {
                break;
            }
            remainder -= amount;
            waiting_total -= u128::from(amount);
            tickets.push(ticket);
            amounts.push(amount);
            self.split_waiters.extend(self.waiters.remove_entry(&ticket));
        }
        (tickets, amounts)
    }

    fn start_split(&mut self, split: Split, amounts: Vec<u64>) -> PoolOutcome<H> {
        let (index, inputs) = (self.split_count, split.inputs.clone());
        self.split_count += 1;
        self.notes.hold(&inputs, Owner::Split(index));
        self.splits.insert(index, split);
        PoolOutcome::Split { index, inputs, amounts }
    }
}
