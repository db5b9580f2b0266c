//! Selects the inputs of a quote. This depends on its amount, so it must not change the pool.

use std::cmp::Reverse;

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng, seq::SliceRandom};

use super::NotePool;
use crate::GroupId;

/// For this many open leases, one more is expected before a quote is matched.
const LEASES_PER_UPCOMING_LEASE: usize = 8;
/// Further inputs are drawn from at least this many times as many notes, so that two quotes seldom draw the same.
const CANDIDATES_PER_INPUT: usize = 8;

type Candidate = (u64, GroupId);

/// Returns how many of the first `notes` total `amount`.
fn count_covering_notes(notes: &[Candidate], amount: u64) -> Option<usize> {
    let mut total = 0;
    let last_index = notes.iter().position(|(note_amount, _)| {
        total += u128::from(*note_amount);
        total >= amount.into()
    });
    last_index.map(|index| index + 1)
}

/// Moves random ones of `notes` to the front until those total `amount`.
fn shuffle_covering_prefix(notes: &mut [Candidate], mut amount: u64, rng: &mut ChaCha12Rng) {
    for index in 0..notes.len() {
        notes.swap(index, rng.random_range(index..notes.len()));
        amount = amount.saturating_sub(notes[index].0);
        if amount == 0 {
            return;
        }
    }
}

/// Returns the fewest of `notes` that total `amount`, if they are at most `max_input_count`.
fn select_fewest_notes(notes: &mut [Candidate], amount: u64, max_input_count: usize) -> Option<Vec<GroupId>> {
    notes.sort_unstable_by_key(|note| Reverse(*note));
    let count = count_covering_notes(notes, amount).filter(|count| *count <= max_input_count)?;
    Some(notes[..count].iter().map(|(_, group)| *group).collect())
}

impl<H: Copy> NotePool<H> {
    /// Returns the notes of lease `ticket` if they cover `amount`.
    ///
    /// Otherwise it adds the notes that another winner is least likely to spend: random free ones, those of stale
    /// leases, those that the next leases will get, and those of recent leases.
    pub fn select_quote_inputs(
        &self,
        now_ms: u64,
        (ticket, seed): (u64, u64),
        amount: u64,
        max_input_count: usize,
    ) -> Option<Vec<GroupId>> {
        let find_candidate = |group: &GroupId| Some((self.notes.find_unmatched_amount(group)?, *group));
        let own_inputs = self.leases.granted.get(&ticket).into_iter().flat_map(|lease| &lease.inputs);
        let mut notes: Vec<_> = own_inputs.filter_map(find_candidate).collect();
        if count_covering_notes(&notes, amount).is_some() {
            return Some(notes.into_iter().map(|(_, group)| group).collect());
        }
        let upcoming_count = 1 + self.leases.open_count / LEASES_PER_UPCOMING_LEASE;
        let mut upcoming_notes: Vec<_> = self.list_useful_notes().take(upcoming_count).collect();
        upcoming_notes.sort_unstable();
        let free_notes =
            self.notes.list_free_notes().filter(|note| upcoming_notes.binary_search(note).is_err());
        let mut free_notes: Vec<_> = free_notes.take(max_input_count).collect();
        let covering_count = free_notes.partition_point(|(note_amount, _)| *note_amount >= amount);
        let min_count = count_covering_notes(&free_notes, amount).unwrap_or(free_notes.len());
        let draw_count =
            covering_count.max(CANDIDATES_PER_INPUT * min_count + upcoming_count).min(free_notes.len());
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        shuffle_covering_prefix(&mut free_notes[..draw_count], amount, &mut rng);
        notes.append(&mut free_notes);
        if count_covering_notes(&notes, amount).is_none_or(|count| count > max_input_count) {
            let list_leased_notes = |is_stale: bool| {
                (self.leases.granted.iter())
                    .filter(move |(other, lease)| **other != ticket && (lease.stale_ms <= now_ms) == is_stale)
                    .flat_map(|(_, lease)| &lease.inputs)
                    .filter_map(find_candidate)
            };
            let recent_notes = list_leased_notes(false).collect();
            for mut tier in [list_leased_notes(true).collect(), upcoming_notes, recent_notes] {
                tier.shuffle(&mut rng);
                notes.append(&mut tier);
            }
        }
        let count = count_covering_notes(&notes, amount)?;
        select_fewest_notes(&mut notes[..count], amount, max_input_count)
            .or_else(|| select_fewest_notes(&mut notes, amount, max_input_count))
    }
}
