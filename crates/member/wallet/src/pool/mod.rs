//! The notes of one asset, and the queue of requests that wait for them.

mod notes;
mod splitting;

use std::collections::BTreeMap;

use notes::NoteSet;
pub(crate) use notes::Owner;
use splitting::{NOTES_PER_REQUEST, Split};
use vireo_protocol::limits::MAX_INPUT_NOTES;

use crate::{GroupId, Need};

/// A grant also takes the smallest note while the free notes exceed twice their target count by each of these.
///
/// Each trade adds a note of proceeds, so one more input holds the note count steady and two reduce it. Every
/// settlement node decompresses each input, so more would cost more than they save.
const SURPLUS_NOTE_COUNTS: [usize; 2] = [16, 64];
/// The same margin if the smallest note covers the grant by itself, so that a later request can use it.
const SURPLUS_COVERING_NOTE_COUNT: usize = 256;
/// More inputs than this cost the settlement nodes more than a split does.
const MAX_CLOSE_FIT_INPUTS: usize = 16;

/// Orders the requests of all assets.
pub(crate) type Ticket = u64;

#[derive(Clone, Copy)]
pub(crate) struct Waiter<H> {
    pub holder: H,
    pub minimum: u64,
    pub amount: u64,
    /// Whether it takes only notes that total `amount`.
    pub is_exact: bool,
    pub max_input_count: usize,
}

impl<H> Waiter<H> {
    fn has_single_asset(&self) -> bool {
        self.max_input_count == MAX_INPUT_NOTES
    }
}

pub(crate) enum PoolOutcome<H> {
    Granted(H, Vec<GroupId>),
    Insufficient(H),
    Split { index: u64, inputs: Vec<GroupId>, amounts: Vec<u64> },
}

pub(crate) struct NotePool<H> {
    pub notes: NoteSet<H>,
    /// What payments are about to pay to other accounts, whether or not they have requested notes.
    pub debit_total: u128,
    pub uncovered_holders: BTreeMap<Ticket, H>,
    /// The keys of `uncovered_holders` below this were checked after the latest event, certificate and release.
    unchecked_ticket: Ticket,
    /// The requests that are queued, suspended or hold notes.
    committed_holders: BTreeMap<Ticket, H>,
    committed_total: u128,
    /// The part of `committed_total` that is for awards.
    awarded_total: u128,
    /// The number of `committed_holders` with a non-zero amount. A restored order has none.
    committed_amount_count: u128,
    /// The least that certified trades are about to spend.
    certified_total: u128,
    /// What ledger events have added, each net of what it spent.
    credited_total: u128,
    /// The total of `notes` after the latest event.
    previous_total: u128,
    waiters: BTreeMap<Ticket, Waiter<H>>,
    /// The waiters that have left the queue, because a split makes a note of exactly their amount.
    split_waiters: BTreeMap<Ticket, Waiter<H>>,
    /// The keys of `split_waiters` whose split has ended.
    due_tickets: Vec<Ticket>,
    splits: BTreeMap<u64, Split>,
    split_count: u64,
}

impl<H> Default for NotePool<H> {
    fn default() -> Self {
        Self {
            notes: NoteSet::default(),
            debit_total: 0,
            uncovered_holders: BTreeMap::new(),
            unchecked_ticket: 0,
            committed_holders: BTreeMap::new(),
            committed_total: 0,
            awarded_total: 0,
            committed_amount_count: 0,
            certified_total: 0,
            credited_total: 0,
            previous_total: 0,
            waiters: BTreeMap::new(),
            split_waiters: BTreeMap::new(),
            due_tickets: Vec::new(),
            splits: BTreeMap::new(),
            split_count: 0,
        }
    }
}

impl<H: Copy> NotePool<H> {
    /// Must follow the changes of each event.
    pub fn record_credit(&mut self) {
        self.credited_total += self.notes.get_total().saturating_sub(self.previous_total);
        self.previous_total = self.notes.get_total();
        self.unchecked_ticket = 0;
    }

    /// Counts a holder's `minimum` as spent, or reverses that.
    pub fn set_certified(&mut self, minimum: u64, is_certified: bool) {
        match is_certified {
            true => self.certified_total += u128::from(minimum),
            false => self.certified_total -= u128::from(minimum),
        }
        self.unchecked_ticket = 0;
    }

    /// Returns the uncovered holders whose answers may have changed, oldest first. A new request adds only itself.
    pub fn take_unchecked_holders(&mut self) -> Vec<H> {
        let holders =
            self.uncovered_holders.range(self.unchecked_ticket..).map(|(_, holder)| *holder).collect();
        self.unchecked_ticket = self.uncovered_holders.last_key_value().map_or(0, |(ticket, _)| ticket + 1);
        holders
    }

    pub fn get_credited_total(&self) -> u128 {
        self.credited_total
    }

    /// Returns whether `amount` remains neither of the first `credited_total` that was credited, nor beside the awards.
    pub fn is_sold_out(&self, amount: u64, credited_total: u128) -> bool {
        let (amount, outflow) = (u128::from(amount), self.credited_total - self.get_uncertified_total());
        outflow + amount > credited_total && self.awarded_total + amount > self.notes.get_total()
    }

    pub fn get_uncertified_total(&self) -> u128 {
        self.notes.get_total() - self.certified_total
    }

    pub fn get_uncommitted_total(&self) -> u128 {
        self.notes.get_total().saturating_sub(self.committed_total)
    }

    /// Returns `amount`, or the total of all notes if that is less.
    pub fn cap_amount(&self, amount: u64) -> u64 {
        u64::try_from(self.notes.get_total()).map_or(amount, |total| total.min(amount))
    }

    /// Returns what `need` can expect to get once the certified trades have applied.
    pub fn compute_commitment(&self, need: &Need) -> u64 {
        u64::try_from(self.get_uncertified_total())
            .map_or(need.amount, |total| total.clamp(need.minimum, need.amount))
    }

    /// Returns whether the uncommitted total covers `need` with `margin` to spare.
    pub fn is_covered(&self, need: &Need, margin: u128) -> bool {
        u128::from(self.compute_commitment(need)) + margin <= self.get_uncommitted_total()
    }

    pub fn covers_commitments(&self) -> bool {
        self.committed_total <= self.notes.get_total()
    }

    /// Returns what the waiters up to `last_ticket` need of the free notes.
    pub fn sum_waiting_amounts(&self, last_ticket: Ticket) -> u128 {
        self.waiters.range(..=last_ticket).map(|(_, waiter)| u128::from(self.cap_amount(waiter.amount))).sum()
    }

    pub fn has_commitment_before(&self, ticket: Ticket) -> bool {
        self.committed_holders.first_key_value().is_some_and(|(first, _)| *first < ticket)
    }

    pub fn list_committed_holders(&self) -> impl Iterator<Item = H> {
        self.committed_holders.values().copied()
    }

    pub fn add_commitment(&mut self, ticket: Ticket, holder: H, amount: u64, is_award: bool) {
        self.committed_holders.insert(ticket, holder);
        self.committed_total += u128::from(amount);
        self.awarded_total += if is_award { amount.into() } else { 0 };
        self.committed_amount_count += u128::from(amount > 0);
    }

    pub fn add_waiter(&mut self, ticket: Ticket, waiter: Waiter<H>) {
        self.waiters.insert(ticket, waiter);
    }

    pub fn remove_waiter(&mut self, ticket: Ticket) {
        self.waiters.remove(&ticket);
        self.split_waiters.remove(&ticket);
    }

    pub fn remove_request(&mut self, ticket: Ticket, committed_amount: u64, is_award: bool) {
        self.uncovered_holders.remove(&ticket);
        if self.committed_holders.remove(&ticket).is_some() {
            self.unchecked_ticket = 0;
        }
        self.committed_total -= u128::from(committed_amount);
        self.awarded_total -= if is_award { committed_amount.into() } else { 0 };
        self.committed_amount_count -= u128::from(committed_amount > 0);
        if self.committed_holders.is_empty() && self.uncovered_holders.is_empty() {
            // An empty `BTreeMap` keeps its root node, and most pools are idle. Every waiter is a committed holder.
            (self.uncovered_holders, self.committed_holders, self.waiters, self.split_waiters) =
                Default::default();
        }
    }

    pub fn serve_waiters(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        self.replace_suspect_notes(outcomes);
        self.grant_exact_notes(outcomes);
        self.grant_fitting_notes(outcomes);
        self.split_large_notes(outcomes);
        while let Some((&ticket, &waiter)) = self.waiters.first_key_value() {
            let amount = self.cap_amount(waiter.amount);
            if self.get_uncertified_total() < waiter.minimum.into() {
                outcomes.push(PoolOutcome::Insufficient(waiter.holder));
            } else if self.notes.get_free_total() < amount.into() {
                return;
            } else if let Some(inputs) = self.notes.select_best_fit(amount, waiter.max_input_count) {
                let outcome = self.split_off_change(ticket, waiter, &inputs);
                outcomes.push(outcome.unwrap_or_else(|| self.grant_notes(waiter, inputs)));
            } else {
                return outcomes.push(self.merge_notes(amount));
            }
            self.waiters.remove(&ticket);
        }
    }

    /// Gives each waiter of an ended split its note, before another split can take it. After a failed split, the
    /// waiters return to their indexes in the queue.
    fn grant_exact_notes(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        for ticket in std::mem::take(&mut self.due_tickets) {
            let Some(waiter) = self.split_waiters.remove(&ticket) else { continue };
            match self.notes.find_covering_note(waiter.amount).filter(|(amount, _)| *amount == waiter.amount)
            {
                Some((_, group)) => outcomes.push(self.grant_notes(waiter, vec![group])),
                None => self.add_waiter(ticket, waiter),
            }
        }
    }

    /// Serves the first waiters, before a split takes the large notes, as long as their change is too small to be split.
    fn grant_fitting_notes(&mut self, outcomes: &mut Vec<PoolOutcome<H>>) {
        while let Some((&ticket, &waiter)) = self.waiters.first_key_value()
            && !waiter.is_exact
            && self.get_uncertified_total() >= waiter.minimum.into()
            && let Some(max_change) = self.compute_split_threshold()
            && let Some(inputs) = self.notes.select_close_fit(
                self.cap_amount(waiter.amount),
                max_change,
                waiter.max_input_count.min(MAX_CLOSE_FIT_INPUTS),
            )
        {
            self.waiters.remove(&ticket);
            outcomes.push(self.grant_notes(waiter, inputs));
        }
    }

    /// Returns how many free notes exceed twice their target count by more than `margin_count`.
    fn count_surplus_notes(&self, margin_count: usize) -> usize {
        self.notes
            .get_free_count()
            .saturating_sub(2 * NOTES_PER_REQUEST * self.committed_holders.len() + margin_count)
    }

    pub fn hold_surplus_notes(&mut self, holder: H, max_count: usize) -> Vec<GroupId> {
        let notes = self
            .notes
            .list_free_notes()
            .rev()
            .take(self.count_surplus_notes(SURPLUS_NOTE_COUNTS[1]).min(max_count));
        let inputs = Vec::from_iter(notes.map(|(_, group)| group));
        self.notes.hold(&inputs, Owner::Holder(holder));
        inputs
    }

    fn grant_notes(&mut self, waiter: Waiter<H>, mut inputs: Vec<GroupId>) -> PoolOutcome<H> {
        let owner = Owner::Holder(waiter.holder);
        self.notes.hold(&inputs, owner);
        for surplus_count in SURPLUS_NOTE_COUNTS {
            if waiter.is_exact
                || self.count_surplus_notes(surplus_count) == 0
                || inputs.len() >= waiter.max_input_count
            {
                break;
            }
            let (amount, group) = self.notes.find_covering_note(0).expect("a note is free");
            let is_surplus =
                amount < waiter.amount || self.count_surplus_notes(SURPLUS_COVERING_NOTE_COUNT) > 0;
            if is_surplus && self.notes.sum_amounts(&inputs) + u128::from(amount) <= u64::MAX.into() {
                self.notes.hold(&[group], owner);
                inputs.push(group);
            }
        }
        PoolOutcome::Granted(waiter.holder, inputs)
    }
}
