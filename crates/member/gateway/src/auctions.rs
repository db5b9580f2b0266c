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
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use vireo_crypto::{Digest, Secret};
use vireo_market::messages::{MatchNotice, QuotedPrices, SealedNotice};
use vireo_protocol::{
    DecisionCertificate, Memo, ProvedDecision, TradeEffects, VenueId, limits::DECISION_QUORUM, wire::encode,
};
use vireo_prover::{NoticeKey, is_notice_within_limits, open_notice, seal_quotes};
use vireo_runtime::{Log, LogError, LogOptions, LogPosition, LogReader, find_tail_position};

use crate::venues::DecisionNode;

/// Within a gateway's data directory.
pub const AUCTION_DIRECTORY: &str = "auctions";
/// Holds about 300,000 auctions of three quotes.
const DEFAULT_SEGMENT_BYTES: u64 = 256 << 20;
/// The budget is divided into this many segments, if their size allows it. Each holds a file descriptor.
const SEGMENT_COUNT: u64 = 64;
const SEGMENT_BYTES: RangeInclusive<u64> = 4 << 10..=1 << 30;
const ARCHIVE_VERSION: u32 = 2;
/// A notice is accepted until this many later attempts have been signed.
const MAX_EXPECTED_ATTEMPTS: usize = 1 << 16;
/// The core blocks while this many entries wait for the disk.
const MAX_QUEUED_ENTRIES: usize = 4_096;
/// Each entry reaches the operating system at once, and the disk within this time.
const SYNC_DELAY: Duration = Duration::from_secs(1);

/// The ledger time at which an entry was recorded, which is its retention key, and its encoding.
type Entry = (u64, Vec<u8>);

/// The default records nothing.
#[derive(Default)]
pub(crate) struct AuctionRecorder {
    pub directory: Option<PathBuf>,
    entries: Option<SyncSender<Entry>>,
    writer: Option<JoinHandle<()>>,
    /// By order digest: each venue of the attempt, with a bit for each member that has sent a notice.
    senders: HashMap<Digest, Vec<(VenueId, u8)>>,
    attempts: VecDeque<Digest>,
}

/// Waits for the queued entries, so that the archive can be opened again.
impl Drop for AuctionRecorder {
    fn drop(&mut self) {
        self.entries = None;
        _ = self.writer.take().map(JoinHandle::join);
    }
}

impl AuctionRecorder {
    /// Opens the archive, and starts the thread that appends to it.
    pub fn start(data_directory: &Path, byte_budget: Option<u64>) -> anyhow::Result<Self> {
        let directory = data_directory.join(AUCTION_DIRECTORY);
        let archive = Archive::open(&directory, byte_budget)?;
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_ENTRIES);
        // A panic ends the process, as does any other storage error.
        let append_entries =
            move || archive.append_entries(&receiver).expect("the auction archive has failed");
        Ok(Self {
            directory: Some(directory),
            entries: Some(sender),
            writer: Some(thread::Builder::new().name("auctions".into()).spawn(append_entries)?),
            senders: HashMap::default(),
            attempts: VecDeque::new(),
        })
    }

    pub fn expect_notices(&mut self, order_digest: Digest, venues: &[VenueId]) {
        if self.entries.is_none() {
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
        if let Some(entries) = self.entries.as_ref().filter(|_| !notices.is_empty()) {
            entries
                .send((ledger_time_ms, encode(&(ARCHIVE_VERSION, certificate, notices))))
                .expect("the auction archive has failed");
        }
    }
}

struct Archive {
    log: Log,
    byte_budget: u64,
}

impl Archive {
    fn open(directory: &Path, byte_budget: Option<u64>) -> Result<Self, LogError> {
        let segment_bytes = byte_budget.map_or(DEFAULT_SEGMENT_BYTES, |budget| {
            (budget / SEGMENT_COUNT).clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end())
        });
        let end = LogPosition { segment_index: u32::MAX, offset: 0 };
        let options = LogOptions { segment_bytes: segment_bytes as u32, first_recovered_position: Some(end) };
        let log = Log::open_with(directory, options, |_| Ok::<_, LogError>(()))?;
        Ok(Self { log, byte_budget: byte_budget.unwrap_or(u64::MAX) })
    }

    fn append_entries(mut self, entries: &Receiver<Entry>) -> Result<(), LogError> {
        while let Ok(first_entry) = entries.recv() {
            let (mut next_entry, sync_at) =
                (Ok::<_, RecvTimeoutError>(first_entry), Instant::now() + SYNC_DELAY);
            while let Ok((ledger_time_ms, entry)) = next_entry {
                self.log.append(&entry, ledger_time_ms)?;
                self.log.flush()?;
                let Some(timeout) = sync_at.checked_duration_since(Instant::now()) else { break };
                next_entry = entries.recv_timeout(timeout);
            }
            self.log.sync()?;
            for path in self.log.keep_newest_segments(self.byte_budget)? {
                tracing::warn!(path = %path.display(), "deleted the oldest auctions, which exceed auction_byte_budget");
            }
        }
        Ok(())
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

/// Returns the unverified notices of `trades` from the archive of a running or stopped gateway, or from a copy.
pub fn find_match_notices<'a>(
    directory: &Path,
    trades: impl IntoIterator<Item = &'a TradeEffects>,
) -> anyhow::Result<Vec<(DecisionCertificate, MatchNotice)>> {
    let keys = trades.into_iter().map(|trade| (trade.reference.trade_digest, NoticeKey::from_effects(trade)));
    open_notices(directory, &keys.collect())
}

fn open_notices(
    directory: &Path,
    keys_by_trade_digest: &HashMap<Digest, NoticeKey>,
) -> anyhow::Result<Vec<(DecisionCertificate, MatchNotice)>> {
    let mut found = Vec::new();
    let find_key = |proved: &ProvedDecision| keys_by_trade_digest.get(&proved.decision.trade_digest);
    LogReader::default().scan_directory(directory, |entry| {
        let Some((certificate, notices)) = decode_entry(&entry.bytes, keys_by_trade_digest) else {
            anyhow::bail!(
                "{} has an entry that is not of version 1 or {ARCHIVE_VERSION}",
                directory.display()
            );
        };
        found.extend(
            notices
                .iter()
                .filter_map(|notice| open_notice(notice, find_key(&notice.decision)?))
                .map(|notice| ((*certificate).clone(), notice)),
        );
        Ok(())
    })?;
    Ok(found)
}

#[cfg(test)]
mod tests {
    use vireo_protocol::Mode;
    use vireo_prover::testing::TestNetwork;

    use super::*;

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
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_ENTRIES);
        let mut recorder = AuctionRecorder::default();
        recorder.entries = Some(sender);
        recorder.expect_notices(Digest([1; 32]), &[0]);
        for (venue, index) in [(0, 6), (0, 6), (1, 2), (0, 3)] {
            let notices = [1, 1, 2].map(create_notice);
            recorder.record_notices(0, DecisionNode { venue, index }, &decision.certificate, &notices);
        }
        drop(recorder);

        let directory = tempfile::tempdir().unwrap();
        Archive::open(directory.path(), None).unwrap().append_entries(&receiver).unwrap();
        let found = open_notices(
            directory.path(),
            &HashMap::from_iter([(decision.proved.decision.trade_digest, key.clone())]),
        )
        .unwrap();
        let expected = MatchNotice {
            order_digest: Digest([1; 32]),
            decision: decision.proved,
            quotes,
            currency_values: Vec::new(),
            padding_salt: Secret::from_bytes([0; 32]),
        };
        assert_eq!(found, vec![((*decision.certificate).clone(), expected); 2]);
        assert_eq!(
            open_notices(directory.path(), &HashMap::from_iter([(Digest::default(), key)])).unwrap(),
            []
        );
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
    fn delete_no_segment_without_a_budget() {
        let (directory, segment_count) = (tempfile::tempdir().unwrap(), SEGMENT_COUNT as usize + 2);
        let options = LogOptions { segment_bytes: 32, ..LogOptions::default() };
        let mut log = Log::open_with(directory.path(), options, |_| Ok::<_, LogError>(())).unwrap();
        (0..segment_count).for_each(|_| _ = log.append(&[0], 0).unwrap());
        log.sync().unwrap();
        let (sender, receiver) = mpsc::channel();
        sender.send((0, vec![1])).unwrap();
        drop((log, sender));

        Archive::open(directory.path(), None).unwrap().append_entries(&receiver).unwrap();

        assert_eq!(Log::open(directory.path()).unwrap().1.len(), segment_count + 1);
    }

    /// Returns an archive of 100 small segments, opened with `byte_budget`.
    fn open_small_segments(directory: &Path, byte_budget: u64) -> (Archive, Receiver<Entry>) {
        let options = LogOptions { segment_bytes: 32, ..LogOptions::default() };
        let mut log = Log::open_with(directory, options, |_| Ok::<_, LogError>(())).unwrap();
        (0..100).for_each(|_| _ = log.append(&[0; 100], 0).unwrap());
        log.sync().unwrap();
        let (sender, receiver) = mpsc::channel();
        sender.send((0, vec![1])).unwrap();
        (Archive::open(directory, Some(byte_budget)).unwrap(), receiver)
    }

    #[test]
    fn delete_no_segment_below_a_raised_budget() {
        let directory = tempfile::tempdir().unwrap();
        let (archive, entries) = open_small_segments(directory.path(), 1 << 30);
        archive.append_entries(&entries).unwrap();
        assert_eq!(Log::open(directory.path()).unwrap().1.len(), 101);
    }

    #[test]
    fn continue_after_a_full_segment_is_moved_away() {
        let directory = tempfile::tempdir().unwrap();
        let (archive, entries) = open_small_segments(directory.path(), 8 << 10);
        std::fs::remove_file(directory.path().join("0000000000.segment")).unwrap();
        archive.append_entries(&entries).unwrap();
        assert_eq!(Log::open(directory.path()).unwrap().1.next_back(), Some(vec![1]));
    }

    #[test]
    fn keep_the_newest_entries_within_the_budget_across_restarts() {
        let (directory, byte_budget) = (tempfile::tempdir().unwrap(), 4 * SEGMENT_BYTES.start());
        for bytes in [0..10, 10..12] {
            let (sender, receiver) = mpsc::channel();
            bytes.for_each(|byte| sender.send((0, vec![byte; *SEGMENT_BYTES.start() as usize])).unwrap());
            drop(sender);
            Archive::open(directory.path(), Some(byte_budget)).unwrap().append_entries(&receiver).unwrap();
        }

        let first_bytes: Vec<_> = Log::open(directory.path()).unwrap().1.map(|entry| entry[0]).collect();
        assert_eq!(first_bytes, [8, 9, 10, 11]);
    }
}
