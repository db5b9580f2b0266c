//! What the console keeps of the recent blocks: open claims, and totals for each second.

use std::collections::{BTreeMap, HashMap, VecDeque};

use serde::Serialize;
use vireo_protocol::{
    Configuration, Header, Nullifier, VenueId,
    rpc::{EventKind, PublicBlock, PublicRecord},
};

/// Five minutes under load.
pub(crate) const MAX_INDEXED_BLOCKS: usize = 3_000;
const MAX_SERIES_SECONDS: u64 = 300;
const MAX_RECENT_RECORDS: usize = 14;

#[derive(Clone, Copy, Serialize)]
pub(crate) struct RecordSummary {
    pub height: u64,
    wall_time_ms: u64,
    #[serde(flatten)]
    pub record: PublicRecord,
}

impl RecordSummary {
    pub fn new(header: &Header, record: &PublicRecord) -> Self {
        Self { height: header.height, wall_time_ms: header.wall_time_ms, record: *record }
    }
}

/// The blocks whose timestamps are in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Sample {
    /// Unix time.
    second: u64,
    /// Accepted claims and proven trades.
    trades: u32,
    /// Settled claims and proven trades.
    settlements: u32,
    challenges: u32,
    /// The longest time from a block's timestamp to its verified arrival at the console.
    latency_ms: Option<u64>,
    /// The longest time from one block's timestamp to the next.
    interval_ms: Option<u64>,
}

#[derive(Clone, Copy)]
enum ClaimStage {
    Pending,
    Challenged { response_deadline_ms: u64 },
    Defended,
}

struct OpenClaim {
    venue: VenueId,
    /// `None` if the claim was accepted before the view's first block.
    challenge_deadline_ms: Option<u64>,
    stage: ClaimStage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct ClaimTotals {
    pending: u64,
    challenged: u64,
    defended: u64,
    /// The ledger time until the next claim settles.
    challenge_deadline_in_ms: Option<u64>,
    /// The ledger time until the next unanswered challenge costs a bond.
    response_deadline_in_ms: Option<u64>,
}

impl ClaimTotals {
    fn add_claim(&mut self, claim: &OpenClaim, ledger_time_ms: u64) {
        let (count, nearest_ms, deadline_ms) = match claim.stage {
            ClaimStage::Pending => {
                (&mut self.pending, &mut self.challenge_deadline_in_ms, claim.challenge_deadline_ms)
            }
            ClaimStage::Defended => {
                (&mut self.defended, &mut self.challenge_deadline_in_ms, claim.challenge_deadline_ms)
            }
            ClaimStage::Challenged { response_deadline_ms } => {
                (&mut self.challenged, &mut self.response_deadline_in_ms, Some(response_deadline_ms))
            }
        };
        *count += 1;
        let remaining_ms = deadline_ms.map(|deadline_ms| deadline_ms.saturating_sub(ledger_time_ms));
        *nearest_ms = nearest_ms.iter().copied().chain(remaining_ms).min();
    }
}

struct IndexedBlock {
    height: u64,
    wall_time_ms: u64,
}

#[derive(Default)]
pub(crate) struct LedgerView {
    /// The first and the latest applied header.
    span: Option<(Header, Header)>,
    /// The venues' bonds bound their number.
    claims: HashMap<Nullifier, OpenClaim>,
    samples: BTreeMap<u64, Sample>,
    /// Consecutive, oldest first.
    blocks: VecDeque<IndexedBlock>,
    /// Newest first.
    recent_records: VecDeque<RecordSummary>,
}

impl LedgerView {
    /// Every open claim has had an event within this much ledger time.
    pub fn get_required_span_ms(configuration: &Configuration) -> u64 {
        let parameters = &configuration.parameters;
        parameters.get_max_challenge_period_ms().max(parameters.get_max_response_period_ms())
    }

    /// Applies the block after the previous one.
    pub fn apply_block(&mut self, block: &PublicBlock, latency_ms: Option<u64>) {
        let (header, records) = (block.certificate.header, &block.records);
        let second = header.wall_time_ms / 1_000;
        let mut sample = self.samples.remove(&second).unwrap_or_default();
        let interval_ms =
            self.span.map(|(_, latest)| header.wall_time_ms.saturating_sub(latest.wall_time_ms));
        sample.interval_ms = sample.interval_ms.max(interval_ms);
        sample.latency_ms = sample.latency_ms.max(latency_ms);
        records.iter().for_each(|record| self.apply_record(record, &mut sample));
        self.samples.insert(second, sample);
        self.samples = self.samples.split_off(&second.saturating_sub(MAX_SERIES_SECONDS));
        self.span.get_or_insert((header, header)).1 = header;

        if self.blocks.len() == MAX_INDEXED_BLOCKS {
            self.blocks.pop_front();
        }
        let Header { height, wall_time_ms, .. } = header;
        self.blocks.push_back(IndexedBlock { height, wall_time_ms });

        for record in &records[records.len().saturating_sub(MAX_RECENT_RECORDS)..] {
            self.recent_records.push_front(RecordSummary::new(&header, record));
        }
        self.recent_records.truncate(MAX_RECENT_RECORDS);
    }

    fn apply_record(&mut self, record: &PublicRecord, sample: &mut Sample) {
        if record.kind == EventKind::TradeSettled {
            sample.trades += 1;
            sample.settlements += 1;
        }
        let Some((nullifier, venue)) = record.nullifier.zip(record.venue) else { return };
        let mut set_stage = |stage, challenge_deadline_ms| {
            self.claims.entry(nullifier).or_insert(OpenClaim { venue, challenge_deadline_ms, stage }).stage =
                stage;
        };
        match (record.kind, record.deadline_ms) {
            (EventKind::ClaimAccepted, challenge_deadline_ms) => {
                sample.trades += 1;
                set_stage(ClaimStage::Pending, challenge_deadline_ms);
            }
            (EventKind::ClaimChallenged, Some(response_deadline_ms)) => {
                sample.challenges += 1;
                set_stage(ClaimStage::Challenged { response_deadline_ms }, None);
            }
            (EventKind::ClaimDefended, _) => set_stage(ClaimStage::Defended, None),
            (EventKind::ClaimSettled, _) => {
                sample.settlements += 1;
                self.claims.remove(&nullifier);
            }
            (EventKind::ClaimRejected, _) => drop(self.claims.remove(&nullifier)),
            _ => {}
        }
    }

    /// Returns whether the view reaches back far enough to hold every open claim.
    pub fn has_every_claim(&self, configuration: &Configuration) -> bool {
        self.span.is_some_and(|(first, latest)| {
            first.height == 1
                || first.ledger_time_ms + Self::get_required_span_ms(configuration) <= latest.ledger_time_ms
        })
    }

    /// Returns the totals of the network, and of each venue by id.
    pub fn count_claims(&self, venue_count: usize) -> (ClaimTotals, Vec<ClaimTotals>) {
        let ledger_time_ms = self.span.map_or(0, |(_, latest)| latest.ledger_time_ms);
        let (mut totals, mut venue_totals) =
            (ClaimTotals::default(), vec![ClaimTotals::default(); venue_count]);
        for claim in self.claims.values() {
            totals.add_claim(claim, ledger_time_ms);
            if let Some(totals) = venue_totals.get_mut(usize::from(claim.venue)) {
                totals.add_claim(claim, ledger_time_ms);
            }
        }
        (totals, venue_totals)
    }

    /// Returns one sample for each whole second before `end_ms`, or before the latest block if that is `None`.
    pub fn list_samples(&self, end_ms: Option<u64>) -> Vec<Sample> {
        let Some((first, latest)) = self.span else { return Vec::new() };
        let end_second = latest.wall_time_ms.max(end_ms.unwrap_or(0)) / 1_000;
        let first_second =
            (first.wall_time_ms / 1_000 + 1).max(end_second.saturating_sub(MAX_SERIES_SECONDS));
        let get_sample = |second| Sample { second, ..self.samples.get(&second).copied().unwrap_or_default() };
        (first_second..end_second).map(get_sample).collect()
    }

    pub fn list_recent_records(&self) -> Vec<RecordSummary> {
        self.recent_records.iter().copied().collect()
    }

    /// Returns the timestamp of the block at `height`, or of the oldest indexed block if that is later.
    pub fn find_wall_time_ms(&self, height: u64) -> Option<u64> {
        let index = self.blocks.partition_point(|block| block.height < height);
        self.blocks.get(index).map(|block| block.wall_time_ms)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use vireo_protocol::CertifiedHeader;

    use super::*;

    /// Both clocks advance by one second for each height.
    pub fn create_block(height: u64, records: impl IntoIterator<Item = PublicRecord>) -> PublicBlock {
        let header = Header {
            height,
            wall_time_ms: height * 1_000,
            ledger_time_ms: height * 1_000,
            ..Header::default()
        };
        let (certificate, records) = (CertifiedHeader::new(header, Vec::new()), Vec::from_iter(records));
        PublicBlock { certificate, record_count: records.len() as u32, records }
    }

    pub fn create_record(kind: EventKind, id: u8, deadline_ms: Option<u64>) -> PublicRecord {
        PublicRecord {
            trade_tag: None,
            index: id.into(),
            kind,
            nullifier: Some(Nullifier([id; 32])),
            venue: Some((id % 2).into()),
            deadline_ms,
        }
    }

    fn create_claim(id: u8, challenge_deadline_ms: u64) -> PublicRecord {
        create_record(EventKind::ClaimAccepted, id, Some(challenge_deadline_ms))
    }

    fn create_challenge(id: u8, response_deadline_ms: u64) -> PublicRecord {
        create_record(EventKind::ClaimChallenged, id, Some(response_deadline_ms))
    }

    #[test]
    fn follow_claims_through_each_stage_including_one_from_before_the_view() {
        let mut view = LedgerView::default();
        view.apply_block(&create_block(5, [create_claim(1, 25_000), create_claim(2, 24_000)]), None);
        view.apply_block(&create_block(6, [create_challenge(2, 36_000), create_challenge(4, 37_000)]), None);

        let (totals, venues) = view.count_claims(2);
        let expected = ClaimTotals {
            pending: 1,
            challenged: 2,
            defended: 0,
            challenge_deadline_in_ms: Some(19_000),
            response_deadline_in_ms: Some(30_000),
        };
        assert_eq!(totals, expected);
        assert_eq!((venues[0].challenged, venues[0].pending, venues[1].pending), (2, 0, 1));

        let events = [
            create_record(EventKind::ClaimDefended, 2, None),
            create_record(EventKind::ClaimRejected, 4, None),
            create_record(EventKind::ClaimSettled, 1, None),
        ];
        view.apply_block(&create_block(7, events), Some(80));
        let expected =
            ClaimTotals { defended: 1, challenge_deadline_in_ms: Some(17_000), ..Default::default() };
        assert_eq!(view.count_claims(2).0, expected);
        let samples = view.list_samples(Some(9_500));
        let list_values =
            |sample: &Sample| (sample.second, sample.challenges, sample.settlements, sample.latency_ms);
        let values: Vec<_> = samples.iter().map(list_values).collect();
        assert_eq!(values, [(6, 2, 0, None), (7, 0, 1, Some(80)), (8, 0, 0, None)]);
    }

    #[test]
    fn count_proven_trades_that_have_no_nullifier_or_venue() {
        let mut view = LedgerView::default();
        view.apply_block(&create_block(1, (0..3).map(PublicRecord::for_proven_trade)), None);

        assert_eq!((view.samples[&1].trades, view.samples[&1].settlements), (3, 3));
    }

    #[test]
    fn bound_the_index_and_the_series() {
        let mut view = LedgerView::default();
        (1..=MAX_INDEXED_BLOCKS as u64 + 10)
            .for_each(|height| view.apply_block(&create_block(height, []), None));

        assert_eq!(view.blocks[0].height, 11);
        assert_eq!(view.samples.len() as u64, MAX_SERIES_SECONDS + 1);
        assert_eq!(view.list_samples(Some(u64::MAX)).len() as u64, MAX_SERIES_SECONDS);
    }
}
