//! The reports that a resend repeats.

use std::{collections::BTreeMap, ops::RangeBounds};

use super::SentMessage;
use crate::storage::Logged;

type Report = Logged<SentMessage>;

#[cfg(test)]
thread_local! {
    /// The number of reports and sequence numbers that the thread has visited.
    pub(super) static VISIT_COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn count_visit() {
    #[cfg(test)]
    VISIT_COUNT.set(VISIT_COUNT.get() + 1);
}

#[derive(Default)]
pub(super) struct RetainedReports {
    by_sequence: BTreeMap<u64, Report>,
    /// The keys of `by_sequence`, in which a range is counted by binary search.
    sequences: Vec<u64>,
}

impl RetainedReports {
    /// `sequence` must exceed that of every retained report.
    pub fn push_report(&mut self, sequence: u64, report: Report) {
        self.by_sequence.insert(sequence, report);
        self.sequences.push(sequence);
    }

    /// Takes reports in any order. [`Self::rebuild_index`] must follow the last.
    pub fn restore_report(&mut self, sequence: u64, report: Report) {
        self.by_sequence.insert(sequence, report);
    }

    pub fn rebuild_index(&mut self) {
        self.sequences = self.list_range(..).map(|(sequence, _)| *sequence).collect();
    }

    pub fn list_range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = (&u64, &Report)> {
        self.by_sequence.range(range).inspect(|_| count_visit())
    }

    pub fn list_range_mut(
        &mut self,
        range: impl RangeBounds<u64>,
    ) -> impl Iterator<Item = (&u64, &mut Report)> {
        self.by_sequence.range_mut(range).inspect(|_| count_visit())
    }

    /// Returns the number of reports from `first_sequence` on, in logarithmic time.
    pub fn count_reports_from(&self, first_sequence: u64) -> usize {
        let earlier_count = self.sequences.partition_point(|sequence| {
            count_visit();
            *sequence < first_sequence
        });
        self.sequences.len() - earlier_count
    }

    /// Removes the reports of the generations below `first_generation`.
    pub fn remove_generations(&mut self, first_generation: u64) {
        self.by_sequence.retain(|_, report| report.generation >= first_generation);
        self.rebuild_index();
    }
}
