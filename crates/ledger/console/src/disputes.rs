//! The latest disputes of every venue. They come from the ledger's dispute streams, so they outlast a restart.
//!
//! The end of each stream is read first. A backfill then reads all that precedes it, once, for older rejections.

use std::{collections::HashMap, ops::Range};

use serde::Serialize;
use vireo_protocol::{
    HeldHeader, Nullifier, Parameters, VenueId,
    rpc::{EventKind, PublicPage},
};

use crate::ledger_view::RecordSummary;

const MAX_DISPUTES: usize = 20;
/// A dispute has two records.
const MAX_RECORDS_PER_VENUE: u64 = 2 * MAX_DISPUTES as u64;

/// The latest record of a dispute.
#[derive(Serialize)]
pub(crate) struct Dispute {
    #[serde(flatten)]
    record: RecordSummary,
    /// What the venue has won from the challenger, or lost to it if negative.
    venue_bond_change: i128,
}

#[derive(Default)]
pub(crate) struct Disputes {
    records: HashMap<Option<Nullifier>, RecordSummary>,
    /// The length of each venue's stream when it was last read.
    record_counts: HashMap<VenueId, u64>,
    /// For each venue, a range of sequences that includes every skipped record.
    backfills: HashMap<VenueId, Range<u64>>,
    /// Names the history from which all of this was read.
    pub held_header: Option<HeldHeader>,
}

fn get_position(summary: &RecordSummary) -> (u64, u32) {
    (summary.height, summary.record.index)
}

impl Disputes {
    /// Returns the sequence from which to read a venue's stream of `record_count` records, if it has grown.
    pub fn find_unread_sequence(&self, venue: VenueId, record_count: u64) -> Option<u64> {
        let read_count = self.record_counts.get(&venue).copied().unwrap_or(0);
        (read_count < record_count)
            .then(|| read_count.max(record_count.saturating_sub(MAX_RECORDS_PER_VENUE)))
    }

    /// Adds the page of the stream of `venue` that starts at `first_sequence`, and leaves any gap to the backfill.
    pub fn add_page(&mut self, venue: VenueId, first_sequence: u64, page: &PublicPage) {
        let read_count = self.record_counts.insert(venue, page.next_sequence).unwrap_or(0);
        if read_count < first_sequence {
            self.backfills.entry(venue).or_insert(read_count..first_sequence).end = first_sequence;
        }
        self.add_records(page, |_| true);
    }

    /// Returns a venue with skipped records, and the sequence from which to read them.
    pub fn find_backfill(&self) -> Option<(VenueId, u64)> {
        self.backfills.iter().map(|(venue, range)| (*venue, range.start)).min_by_key(|(_, start)| *start)
    }

    /// Adds only the outcomes in `page`, since the outcome of one of its challenges may have left the list already.
    pub fn add_backfill_page(&mut self, venue: VenueId, page: &PublicPage) {
        self.backfills.entry(venue).and_modify(|range| range.start = page.next_sequence);
        self.backfills.retain(|_, range| !range.is_empty());
        self.add_records(page, |kind| kind != EventKind::ClaimChallenged);
    }

    fn add_records(&mut self, page: &PublicPage, is_included: impl Fn(EventKind) -> bool) {
        for block in &page.blocks {
            for record in block.records.iter().filter(|record| is_included(record.kind)) {
                let summary = RecordSummary::new(&block.certificate.header, record);
                let latest = self.records.entry(record.nullifier).or_insert(summary);
                *latest = std::cmp::max_by_key(*latest, summary, get_position);
            }
        }
        self.records = self.list_records().map(|summary| (summary.record.nullifier, summary)).collect();
    }

    pub fn list_disputes(&self, parameters: &Parameters) -> Vec<Dispute> {
        let create_dispute = |record: RecordSummary| Dispute {
            venue_bond_change: match record.record.kind {
                EventKind::ClaimDefended => parameters.challenge_bond.into(),
                EventKind::ClaimRejected => -i128::from(parameters.claim_bond),
                _ => 0,
            },
            record,
        };
        self.list_records().map(create_dispute).collect()
    }

    /// Returns the latest disputes, newest first. Rejections have a limit of their own, so no flood displaces them.
    fn list_records(&self) -> impl Iterator<Item = RecordSummary> + use<> {
        let mut records: Vec<_> = self.records.values().copied().collect();
        records.sort_unstable_by_key(|summary| std::cmp::Reverse(get_position(summary)));
        let mut counts = [0; 2];
        records.into_iter().filter(move |summary| {
            let count = &mut counts[usize::from(summary.record.kind == EventKind::ClaimRejected)];
            *count += 1;
            *count <= MAX_DISPUTES
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger_view::tests::{create_block, create_record};

    #[test]
    fn keep_a_rejection_and_its_bond_through_a_flood_of_defended_challenges() {
        let create_records =
            |kind, ids: std::ops::Range<u8>| ids.map(move |id| create_record(kind, id, None));
        let blocks = vec![
            create_block(1, create_records(EventKind::ClaimChallenged, 0..100)),
            create_block(2, create_records(EventKind::ClaimRejected, 0..1)),
            create_block(3, create_records(EventKind::ClaimDefended, 1..100)),
        ];
        let mut disputes = Disputes::default();

        disputes.add_page(0, 0, &PublicPage { blocks, last_height: 3, next_sequence: 200 });

        let listed = disputes.list_disputes(&Parameters::default());
        let changes: Vec<_> = listed.iter().map(|dispute| dispute.venue_bond_change).collect();
        assert_eq!(changes, [vec![100; MAX_DISPUTES], vec![-1_000]].concat());
        assert_eq!(
            [200, 201, 900].map(|count| disputes.find_unread_sequence(0, count)),
            [None, Some(200), Some(860)]
        );
    }

    #[test]
    fn find_a_rejection_that_precedes_the_end_of_the_stream() {
        let create_page = |height, kinds: &[EventKind], next_sequence| {
            let records = kinds.iter().map(|kind| create_record(*kind, height as u8, None));
            PublicPage { blocks: vec![create_block(height, records)], last_height: height, next_sequence }
        };
        let mut disputes = Disputes::default();

        disputes.add_page(3, 860, &create_page(9, &[EventKind::ClaimDefended], 900));
        assert_eq!(disputes.find_backfill(), Some((3, 0)));
        disputes.add_backfill_page(
            3,
            &create_page(1, &[EventKind::ClaimChallenged, EventKind::ClaimRejected], 500),
        );
        assert_eq!(disputes.find_backfill(), Some((3, 500)));
        disputes.add_backfill_page(3, &create_page(2, &[EventKind::ClaimChallenged], 870));
        assert_eq!(disputes.find_backfill(), None);

        let listed = disputes.list_disputes(&Parameters::default());
        assert_eq!(listed.iter().map(|dispute| dispute.venue_bond_change).collect::<Vec<_>>(), [100, -1_000]);
    }
}
