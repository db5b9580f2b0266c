//! The open claims in the order of their earliest deadlines.

use std::collections::BTreeSet;

use vireo_protocol::{Nullifier, Parameters};

use super::{MAX_DEADLINES_PER_BLOCK, windows::WindowTable};
use crate::{Claim, ClaimUpdate, Dispute};

/// One value for the challenge windows, and one for the response windows.
type ByWindow<T> = [T; 2];

fn get_window_index(claim: &Claim) -> usize {
    matches!(claim.dispute, Dispute::Open { .. }).into()
}

/// The windows that have not ended in one block.
#[derive(Clone, Copy)]
pub(super) struct OpenWindows {
    min_deadlines_ms: ByWindow<u64>,
}

impl OpenWindows {
    pub fn new(table: &WindowTable, parameters: &Parameters, now_ms: u64) -> Self {
        let windows_ms = [parameters.challenge_window_ms, parameters.response_window_ms];
        Self {
            min_deadlines_ms: windows_ms.map(|window_ms| table.find_min_open_deadline_ms(window_ms, now_ms)),
        }
    }

    pub fn contains(&self, claim: &Claim) -> bool {
        claim.get_deadline_ms() >= self.min_deadlines_ms[get_window_index(claim)]
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct DeadlineIndex(ByWindow<BTreeSet<(u64, Nullifier)>>);

impl DeadlineIndex {
    pub fn insert(&mut self, claim: &Claim) {
        self.0[get_window_index(claim)].insert((claim.get_deadline_ms(), claim.reference.nullifier));
    }

    fn set_presence(&mut self, claim: &Claim, is_present: bool) {
        if is_present {
            self.insert(claim);
        } else {
            self.0[get_window_index(claim)].remove(&(claim.get_deadline_ms(), claim.reference.nullifier));
        }
    }

    pub fn apply_updates(&mut self, updates: &[ClaimUpdate]) {
        updates.iter().for_each(|update| self.set_presence(&update.claim, update.is_insertion));
    }

    /// Returns the first [`MAX_DEADLINES_PER_BLOCK`] claims that would be outside `open_windows` after `updates`. It leaves
    /// the index as it was.
    pub fn list_due(&mut self, open_windows: OpenWindows, updates: &[ClaimUpdate]) -> Vec<Nullifier> {
        self.apply_updates(updates);
        let mut due = Vec::new();
        for (claims, min_deadline_ms) in self.0.iter().zip(open_windows.min_deadlines_ms) {
            let ended = claims.iter().take_while(|(deadline_ms, _)| *deadline_ms < min_deadline_ms);
            due.extend(ended.take(MAX_DEADLINES_PER_BLOCK).copied());
        }
        updates.iter().rev().for_each(|update| self.set_presence(&update.claim, !update.is_insertion));
        due.sort_unstable();
        due.into_iter().take(MAX_DEADLINES_PER_BLOCK).map(|(_, nullifier)| nullifier).collect()
    }
}
