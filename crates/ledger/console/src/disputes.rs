//! The latest disputes of every venue. They come from the ledger's dispute streams, so they outlast a session.

use std::collections::HashMap;

use serde::Serialize;
use vireo_protocol::{
    Nullifier, Parameters, VenueId,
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
}

impl Disputes {
    /// Returns the sequence from which to read a venue's stream of `record_count` records, if it has grown.
    pub fn find_unread_sequence(&self, venue: VenueId, record_count: u64) -> Option<u64> {
        let read_count = self.record_counts.get(&venue).copied().unwrap_or(0);
        (read_count < record_count)
            .then(|| read_count.max(record_count.saturating_sub(MAX_RECORDS_PER_VENUE)))
    }

    /// Adds the next page of the stream of `venue`.
    pub fn add_page(&mut self, venue: VenueId, page: &PublicPage) {
        for block in &page.blocks {
            let summarize = |record| RecordSummary::new(&block.certificate.header, record);
            self.records.extend(block.records.iter().map(|record| (record.nullifier, summarize(record))));
        }
        self.record_counts.insert(venue, page.next_sequence);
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
        records.sort_unstable_by_key(|summary| std::cmp::Reverse((summary.height, summary.record.index)));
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

        disputes.add_page(0, &PublicPage { blocks, last_height: 3, next_sequence: 200 });

        let listed = disputes.list_disputes(&Parameters::default());
        let changes: Vec<_> = listed.iter().map(|dispute| dispute.venue_bond_change).collect();
        assert_eq!(changes, [vec![100; MAX_DISPUTES], vec![-1_000]].concat());
        assert_eq!(
            [200, 201, 900].map(|count| disputes.find_unread_sequence(0, count)),
            [None, Some(200), Some(860)]
        );
    }
}
