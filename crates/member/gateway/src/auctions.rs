//! The archive of match notices, from which a client shows a trade's losing quotes to a third party, and a restarted
//! gateway defends its claims.
//!
//! Notices are stored unverified, at most one from each node that an attempt names, so a faulty node can neither
//! displace a correct one nor fill the disk. Nobody else keeps the notices, so they are deleted only if
//! the operator sets a byte budget. A full segment never changes, so it can be moved elsewhere.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::anyhow;
use foldhash::HashMap;
use vireo_crypto::{Digest, Secret};
use vireo_market::messages::{MatchNotice, QuotedPrices, SealedNotice};
use vireo_protocol::{
    DecisionCertificate, Memo, ProvedDecision, TradeEffects, VenueId, limits::DECISION_QUORUM, wire::encode,
};
use vireo_prover::{NoticeKey, is_notice_within_limits, open_notice, seal_quotes};
use vireo_replication::{LogSpec, LogWriter, Retention, Session, StorageError};
use vireo_runtime::{LogCommand, LogEntry, LogError, LogPosition, LogReader, find_tail_position};

use crate::venues::DecisionNode;

/// Within a gateway's data directory.
pub const AUCTION_DIRECTORY: &str = "auctions";
/// Holds about 300,000 auctions of three quotes.
const DEFAULT_SEGMENT_BYTES: u64 = 256 << 20;
/// The budget is divided into this many segments, if their size allows it. Each holds a file descriptor.
const SEGMENT_COUNT: u64 = 64;
const SEGMENT_BYTES: RangeInclusive<u64> = 4 << 10..=1 << 30;
const ARCHIVE_VERSION: u32 = 2;
/// A lookup starts this long before its trade. A notice usually precedes the trade by under a second.
const MAX_NOTICE_LEAD_MS: u64 = 30_000;
/// A notice is accepted until this many later attempts have been signed.
const MAX_EXPECTED_ATTEMPTS: usize = 1 << 16;

pub(crate) fn create_archive_spec(byte_budget: Option<u64>) -> LogSpec {
    let segment_bytes = byte_budget.map_or(DEFAULT_SEGMENT_BYTES, |budget| {
        (budget / SEGMENT_COUNT).clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end())
    });
    let retention = Retention::Newest { max_bytes: byte_budget.unwrap_or(u64::MAX) };
    LogSpec { name: AUCTION_DIRECTORY, segment_bytes: segment_bytes as u32, retention }
}

/// The default records nothing.
#[derive(Default)]
pub(crate) struct AuctionRecorder {
    pub directory: Option<PathBuf>,
    /// An entry is committed within a second.
    writer: Option<LogWriter<()>>,
    /// By order digest: each venue of the attempt, with a bit for each member that has sent a notice.
    senders: HashMap<Digest, Vec<(VenueId, u8)>>,
    attempts: VecDeque<Digest>,
}

impl AuctionRecorder {
    pub fn open(session: &Session, data_directory: &Path) -> Result<Self, StorageError> {
        Ok(Self {
            directory: Some(data_directory.join(AUCTION_DIRECTORY)),
            writer: Some(session.open_writer(AUCTION_DIRECTORY, tokio::sync::mpsc::unbounded_channel().0)?),
            ..Self::default()
        })
    }

    pub fn expect_notices(&mut self, order_digest: Digest, venues: &[VenueId]) {
        if self.writer.is_none() {
            return;
        }
        if self.attempts.len() == MAX_EXPECTED_ATTEMPTS {
            self.attempts.pop_front().map(|oldest| self.senders.remove(&oldest));
        }
        self.attempts.push_back(order_digest);
        self.senders.insert(order_digest, venues.iter().map(|&venue| (venue, 0)).collect());
    }

    pub fn record_notices(
        &mut self,
        ledger_time_ms: u64,
        sender: DecisionNode,
        certificate: &DecisionCertificate,
        notices: &[SealedNotice],
    ) {
        if certificate.signatures.len() != DECISION_QUORUM {
            return;
        }
        let is_first_from_sender = |notice: &&SealedNotice| {
            let mut venues = self.senders.get_mut(&notice.order_digest).into_iter().flatten();
            venues.find(|(venue, _)| *venue == sender.venue).is_some_and(|(_, members)| {
                let previous_members = std::mem::replace(members, *members | 1 << sender.index);
                previous_members != *members
            })
        };
        let notices: Vec<_> = notices
            .iter()
            .filter(|notice| is_notice_within_limits(notice))
            .filter(is_first_from_sender)
            .collect();
        self.queue_entry(ledger_time_ms, certificate, &notices);
    }

    /// Records the verified notice of a hosted client's claim, if an earlier process signed its attempt.
    pub fn record_claim_notice(
        &self,
        ledger_time_ms: u64,
        certificate: &DecisionCertificate,
        notice: &SealedNotice,
    ) {
        if !self.senders.contains_key(&notice.order_digest) {
            self.queue_entry(ledger_time_ms, certificate, &[notice]);
        }
    }

    fn queue_entry(&self, ledger_time_ms: u64, certificate: &DecisionCertificate, notices: &[&SealedNotice]) {
        if let Some(writer) = self.writer.as_ref().filter(|_| !notices.is_empty()) {
            let entry = encode(&(ARCHIVE_VERSION, certificate, notices));
            // It fails only once the session has ended.
            _ = writer.send_commands([LogCommand::Append {
                entry,
                retention_key: ledger_time_ms,
                on_synced: None,
            }]);
        }
    }
}

/// Returns the start of the newest full segment that begins before `ledger_time_ms`, or `None` for the whole archive.
fn find_start_position(directory: &Path, ledger_time_ms: u64) -> Result<Option<LogPosition>, LogError> {
    let Some(tail) = find_tail_position(directory)? else { return Ok(None) };
    for segment_index in (1..=tail.segment_index).rev() {
        let (position, mut first_entry) = (Some(LogPosition { segment_index, offset: 0 }), None);
        // `Err(None)` ends the scan.
        let result = LogReader::default().scan_from(directory, position, |entry| {
            first_entry = Some(entry);
            Err(None::<LogError>)
        });
        if let Err(Some(error)) = result {
            return Err(error);
        }
        if first_entry.is_none_or(|entry| {
            entry.retention_key < ledger_time_ms || entry.position.segment_index > segment_index
        }) {
            return Ok(position);
        }
    }
    Ok(None)
}

/// A notice in an entry of version 1: the order digest, the decision and the quotes in plaintext.
type NoticeV1 = (Digest, ProvedDecision, Vec<QuotedPrices>);

/// Returns `None` for an unknown version. The quotes of version 1 are sealed with their trade's key, or omitted without one.
fn decode_entry(
    bytes: &[u8],
    keys_by_trade_digest: &HashMap<Digest, NoticeKey>,
) -> Option<(Arc<DecisionCertificate>, Vec<SealedNotice>)> {
    if let Ok((ARCHIVE_VERSION, certificate, notices)) = borsh::from_slice::<(u32, _, _)>(bytes) {
        return Some((certificate, notices));
    }
    let Ok((1, certificate, notices)) = borsh::from_slice::<(u32, _, Vec<NoticeV1>)>(bytes) else {
        return None;
    };
    let seal_notice = |(order_digest, decision, quotes): NoticeV1| {
        let sealed_quotes = (keys_by_trade_digest.get(&decision.decision.trade_digest))
            .map_or(Memo(Vec::new()), |key| {
                seal_quotes(key, &decision.decision, &quotes, &[], &Secret::from_bytes([0; 32]))
            });
        SealedNotice { order_digest, decision, winner: None, sealed_quotes }
    };
    Some((certificate, notices.into_iter().map(seal_notice).collect()))
}

/// Visits at least the notices that were recorded from `min_ledger_time_ms` on. They are not verified.
///
/// Only those of the trades in `keys_by_trade_digest` are certain to include their quotes.
pub(crate) fn scan_recent_notices(
    directory: &Path,
    min_ledger_time_ms: u64,
    keys_by_trade_digest: &HashMap<Digest, NoticeKey>,
    mut visit_notice: impl FnMut(&Arc<DecisionCertificate>, SealedNotice),
) -> Result<(), LogError> {
    LogReader::default().scan_from(directory, find_start_position(directory, min_ledger_time_ms)?, |entry| {
        if let Some((certificate, notices)) = decode_entry(&entry.bytes, keys_by_trade_digest) {
            notices.into_iter().for_each(|notice| visit_notice(&certificate, notice));
        }
        Ok(())
    })
}

/// Passes the unverified notices of `trades` to `accept_notice`, until it has accepted one of each. Each trade comes with the
/// ledger time of its first event. `directory` holds the archive of a running or stopped gateway, or a copy.
///
/// It starts shortly before the earliest trade, and reads the whole archive only if a notice is missing there.
pub fn visit_match_notices<'a>(
    directory: &Path,
    trades: impl IntoIterator<Item = (&'a TradeEffects, u64)>,
    accept_notice: impl FnMut(DecisionCertificate, MatchNotice) -> bool,
) -> anyhow::Result<()> {
    let (keys, times_ms): (_, Vec<_>) = (trades.into_iter())
        .map(|(trade, time_ms)| ((trade.reference.trade_digest, NoticeKey::from_effects(trade)), time_ms))
        .unzip();
    let min_time_ms = times_ms.into_iter().min().unwrap_or(0).saturating_sub(MAX_NOTICE_LEAD_MS);
    open_notices(directory, keys, min_time_ms, accept_notice)
}

fn open_notices(
    directory: &Path,
    mut keys_by_trade_digest: HashMap<Digest, NoticeKey>,
    min_time_ms: u64,
    mut accept_notice: impl FnMut(DecisionCertificate, MatchNotice) -> bool,
) -> anyhow::Result<()> {
    let start = find_start_position(directory, min_time_ms)?.filter(|_| min_time_ms > 0);
    let mut visit_entry = |entry: LogEntry| {
        let Some((certificate, notices)) = decode_entry(&entry.bytes, &keys_by_trade_digest) else {
            let path = directory.display();
            return Err(ScanEnd::Failed(anyhow!(
                "{path} has an entry that is not of version 1 or {ARCHIVE_VERSION}"
            )));
        };
        for notice in notices {
            let digest = notice.decision.decision.trade_digest;
            if let Some(notice) = keys_by_trade_digest.get(&digest).and_then(|key| open_notice(&notice, key))
                && accept_notice((*certificate).clone(), notice)
            {
                keys_by_trade_digest.remove(&digest);
            }
        }
        if keys_by_trade_digest.is_empty() { Err(ScanEnd::Found) } else { Ok(()) }
    };
    let mut result = LogReader::default().scan_from_key(directory, start, min_time_ms, &mut visit_entry);
    if result.is_ok() && min_time_ms > 0 {
        result = LogReader::default().scan_directory(directory, visit_entry);
    }
    if let Err(ScanEnd::Failed(error)) = result { Err(error) } else { Ok(()) }
}

enum ScanEnd {
    Found,
    Failed(anyhow::Error),
}

impl From<LogError> for ScanEnd {
    fn from(error: LogError) -> Self {
        Self::Failed(error.into())
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::Mode;
    use vireo_prover::testing::TestNetwork;
    use vireo_replication::Storage;
    use vireo_runtime::{Log, LogOptions};

    use super::*;

    /// Passes `use_recorder` the recorder of a gateway in `data_directory`, and returns once its writes are stored.
    fn run_session(
        data_directory: &Path,
        byte_budget: Option<u64>,
        use_recorder: impl FnOnce(AuctionRecorder),
    ) {
        let storage = Storage::start(crate::create_storage_config(data_directory, byte_budget)).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let session = runtime.block_on(storage.wait_for_session()).unwrap();
        use_recorder(AuctionRecorder::open(&session, data_directory).unwrap());
        storage.stop().unwrap();
    }

    fn append_entry(recorder: &AuctionRecorder, entry: Vec<u8>) {
        let command = LogCommand::Append { entry, retention_key: 0, on_synced: None };
        recorder.writer.as_ref().unwrap().send_commands([command]).unwrap();
    }

    /// Returns a data directory whose archive has 100 small segments.
    fn create_small_segments() -> tempfile::TempDir {
        let (directory, options) =
            (tempfile::tempdir().unwrap(), LogOptions { segment_bytes: 32, ..LogOptions::default() });
        let mut log =
            Log::open_with(directory.path().join(AUCTION_DIRECTORY), options, |_| Ok::<_, LogError>(()))
                .unwrap();
        (0..100).for_each(|_| _ = log.append(&[0; 100], 0).unwrap());
        log.sync().unwrap();
        directory
    }

    fn read_archive(data_directory: &Path) -> Vec<Vec<u8>> {
        Log::open(data_directory.join(AUCTION_DIRECTORY)).unwrap().1.collect()
    }

    #[test]
    fn keep_one_notice_from_each_node_that_the_attempt_names() {
        let mut network = TestNetwork::default();
        let auction = network.create_bond_auction("A1");
        let quotes = auction.select_winner().unwrap().list_ranked_prices();
        let decision = network.create_batch_draft(0, &[auction], Mode::Proven).1.remove(0).decision;
        let key = NoticeKey::from_cash(&[]);
        let create_notice = |byte| SealedNotice {
            order_digest: Digest([byte; 32]),
            decision: decision.proved.clone(),
            winner: None,
            sealed_quotes: vireo_prover::seal_quotes(
                &key,
                &decision.proved.decision,
                &quotes,
                &[],
                &Secret::from_bytes([0; 32]),
            ),
        };
        let data_directory = tempfile::tempdir().unwrap();
        run_session(data_directory.path(), None, |mut recorder| {
            recorder.expect_notices(Digest([1; 32]), &[0]);
            for (venue, index) in [(0, 6), (0, 6), (1, 2), (0, 3)] {
                let notices = [1, 1, 2].map(create_notice);
                recorder.record_notices(0, DecisionNode { venue, index }, &decision.certificate, &notices);
            }
        });

        let directory = data_directory.path().join(AUCTION_DIRECTORY);
        let list_notices = |digest, min_time_ms, max_count| {
            let mut found = Vec::new();
            let accept_notice = |certificate, notice| {
                found.push((certificate, notice));
                found.len() == max_count
            };
            open_notices(&directory, HashMap::from_iter([(digest, key.clone())]), min_time_ms, accept_notice)
                .unwrap();
            found
        };
        let digest = decision.proved.decision.trade_digest;
        let expected = MatchNotice {
            order_digest: Digest([1; 32]),
            decision: decision.proved,
            quotes,
            currency_values: Vec::new(),
            padding_salt: Secret::from_bytes([0; 32]),
        };
        let expected = ((*decision.certificate).clone(), expected);
        assert_eq!(list_notices(digest, 0, usize::MAX), [expected.clone(), expected.clone()]);
        // The notice is far older than its trade.
        assert_eq!(list_notices(digest, 1_000_000, 1), [expected]);
        assert_eq!(list_notices(Digest::default(), 0, usize::MAX), []);
    }

    #[test]
    fn scan_the_quotes_of_a_version_1_entry() {
        let mut network = TestNetwork::default();
        let auction = network.create_bond_auction("A1");
        let quotes = auction.select_winner().unwrap().list_ranked_prices();
        let decision = network.create_batch_draft(0, &[auction], Mode::Proven).1.remove(0).decision;
        let directory = tempfile::tempdir().unwrap();
        let mut log = Log::open(directory.path()).unwrap().0;
        let notices = vec![(Digest([1; 32]), &decision.proved, &quotes)];
        log.append(&encode(&(1u32, &*decision.certificate, notices)), 0).unwrap();
        log.sync().unwrap();
        let key = NoticeKey::from_cash(&[]);
        let keys = HashMap::from_iter([(decision.proved.decision.trade_digest, key.clone())]);

        let mut found = Vec::new();
        scan_recent_notices(directory.path(), 0, &keys, |_, notice| found.extend(open_notice(&notice, &key)))
            .unwrap();

        assert_eq!(Vec::from_iter(found.into_iter().map(|notice| notice.quotes)), [quotes]);
    }

    #[test]
    fn start_a_scan_at_the_segment_that_holds_a_ledger_time() {
        let directory = tempfile::tempdir().unwrap();
        let options = LogOptions { segment_bytes: 1_500, ..LogOptions::default() };
        let mut log = Log::open_with(directory.path(), options, |_| Ok::<_, LogError>(())).unwrap();
        (0..12).for_each(|ledger_time_ms| _ = log.append(&[0; 1_000], ledger_time_ms).unwrap());
        log.sync().unwrap();

        let find_index = |time_ms| {
            find_start_position(directory.path(), time_ms).unwrap().map(|position| position.segment_index)
        };

        assert_eq!([0, 4, 5, 99].map(find_index), [None, Some(1), Some(2), Some(4)]);
    }

    #[test]
    fn skip_most_earlier_entries_of_a_segment_and_no_later_one() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = Log::open(directory.path()).unwrap().0;
        (0..4_000).for_each(|key| _ = log.append(&vec![key as u8; key % 2_000], key as u64).unwrap());
        log.sync().unwrap();

        for min_key in [1, 1_500, 3_999, 9_999] {
            let mut keys = Vec::new();
            let visit_entry = |entry: LogEntry| {
                keys.push(entry.retention_key);
                Ok::<_, LogError>(())
            };
            LogReader::default().scan_from_key(directory.path(), None, min_key, visit_entry).unwrap();

            assert!(keys[0] < min_key && keys[0] + 400 > min_key.min(4_000), "{} for {min_key}", keys[0]);
            assert!(keys.iter().copied().eq(keys[0]..4_000));
        }
    }

    #[test]
    fn delete_no_segment_without_a_budget_or_below_a_raised_one() {
        for byte_budget in [None, Some(1 << 30)] {
            let directory = create_small_segments();
            run_session(directory.path(), byte_budget, |recorder| append_entry(&recorder, vec![1]));
            assert_eq!(read_archive(directory.path()).len(), 101);
        }
    }

    #[test]
    fn continue_after_a_full_segment_is_moved_away() {
        let directory = create_small_segments();
        run_session(directory.path(), Some(8 << 10), |recorder| {
            std::fs::remove_file(directory.path().join(AUCTION_DIRECTORY).join("0000000000.segment"))
                .unwrap();
            append_entry(&recorder, vec![1]);
        });
        assert_eq!(read_archive(directory.path()).pop(), Some(vec![1]));
    }

    #[test]
    fn keep_the_newest_entries_within_the_budget_across_restarts() {
        let (directory, byte_budget) = (tempfile::tempdir().unwrap(), 4 * SEGMENT_BYTES.start());
        for bytes in [0..10, 10..12] {
            run_session(directory.path(), Some(byte_budget), |recorder| {
                bytes.for_each(|byte| append_entry(&recorder, vec![byte; *SEGMENT_BYTES.start() as usize]));
            });
        }

        assert_eq!(
            Vec::from_iter(read_archive(directory.path()).iter().map(|entry| entry[0])),
            [8, 9, 10, 11]
        );
    }
}
