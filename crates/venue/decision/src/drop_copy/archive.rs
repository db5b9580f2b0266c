//! The signed trades on disk, in one log for each period. Nothing here deletes one.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    fs, io,
    ops::Bound,
    path::PathBuf,
};

use borsh::BorshDeserialize;
use vireo_crypto::Digest;
use vireo_protocol::wire::encode;
use vireo_runtime::{
    Log, LogError, LogOptions, LogPosition, create_private_directory, read_json, sync_directory,
    write_secret_json,
};

use super::{MAX_TRADES_PER_REQUEST, Page, PageRequest, TermsRequest, TermsResponse, TradeTerms};

/// The first byte of each entry.
const FORMAT_VERSION: u8 = 1;
const MAX_OPEN_PERIODS: usize = 4;
/// Holds the first period that is still to be fetched from other members. Its name sorts before the periods'
/// directories, so a backup copies it first.
const BACKFILL_FILE: &str = "0-backfill.json";

struct PeriodLog {
    period: u64,
    log: Log,
    /// By trade tag.
    positions: BTreeMap<Digest, LogPosition>,
    is_synced: bool,
}

pub(super) struct Archive {
    directory: PathBuf,
    /// The most recently used is the last.
    open_logs: VecDeque<PeriodLog>,
}

impl Archive {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, open_logs: VecDeque::new() }
    }

    /// Skips a trade that its period already has, as after a restart.
    pub fn append_trades(&mut self, trades: &[(u64, TradeTerms)]) -> Result<(), LogError> {
        for group in trades.chunk_by(|left, right| left.0 == right.0) {
            let PeriodLog { log, positions, is_synced, .. } = self.open_period(group[0].0)?;
            *is_synced = false;
            for (_, trade) in group {
                if let Entry::Vacant(entry) = positions.entry(trade.trade_tag) {
                    entry.insert(log.append(&encode(&(FORMAT_VERSION, trade)), 0)?);
                }
            }
            log.flush()?;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), LogError> {
        self.open_logs.iter_mut().try_for_each(|open| open.log.sync().map(|()| open.is_synced = true))
    }

    /// A period that cannot be read counts as empty, since other members have its trades.
    pub fn answer_request(&mut self, request: &TermsRequest) -> TermsResponse {
        let TermsRequest { request_id, period, ref trade_tags } = *request;
        let trades = self.read_trades(period, trade_tags).unwrap_or_else(|error| {
            tracing::error!(period, "cannot read the drop copy: {error:#}");
            Vec::new()
        });
        TermsResponse::Trades { request_id, period, trades }
    }

    /// Like [`Self::answer_request`], it leaves out what cannot be read.
    pub fn read_page(&mut self, request: PageRequest) -> Page {
        let (period, mut page) = (request.period, Page { request, trades: Vec::new(), next_period: None });
        let trades = self.list_page_tags(request).and_then(|tags| self.read_trades(period, &tags));
        let result = trades.map(|trades| page.trades = trades);
        if page.trades.len() < MAX_TRADES_PER_REQUEST {
            let next_period = period.checked_add(1).filter(|next| self.get_period_directory(*next).exists());
            page.next_period =
                next_period.or_else(|| self.list_periods().ok()?.filter(|other| *other > period).min());
        }
        result.unwrap_or_else(|error| tracing::error!(period, "cannot read the drop copy: {error:#}"));
        page
    }

    fn list_page_tags(
        &mut self,
        PageRequest { period, after_tag }: PageRequest,
    ) -> anyhow::Result<Vec<Digest>> {
        if !self.get_period_directory(period).exists() {
            return Ok(Vec::new());
        }
        let range = (after_tag.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let positions = self.open_period(period)?.positions.range(range);
        Ok(positions.take(MAX_TRADES_PER_REQUEST).map(|(tag, _)| *tag).collect())
    }

    fn list_periods(&self) -> io::Result<impl Iterator<Item = u64> + use<>> {
        Ok(fs::read_dir(&self.directory)?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()))
    }

    /// Returns the first period that this disk may lack trades of. Must precede the first append of a process.
    pub fn start_backfill(&mut self) -> anyhow::Result<u64> {
        let path = self.directory.join(BACKFILL_FILE);
        if path.try_exists()? {
            return Ok(read_json(&path)?);
        }
        create_private_directory(&self.directory)?;
        let period = self.list_periods()?.max().unwrap_or(0).saturating_sub(1);
        self.save_backfill_period(Some(period)).map(|()| period)
    }

    /// Syncs the archive, and then records that it has all periods before `period`, or all if that is `None`.
    pub fn save_backfill_period(&mut self, period: Option<u64>) -> anyhow::Result<()> {
        let path = self.directory.join(BACKFILL_FILE);
        self.sync()?;
        match period {
            Some(period) => Ok(write_secret_json(&path, &period)?),
            None => Ok(fs::remove_file(&path).and_then(|()| sync_directory(&self.directory))?),
        }
    }

    fn read_trades(&mut self, period: u64, trade_tags: &[Digest]) -> anyhow::Result<Vec<TradeTerms>> {
        let mut trades = Vec::new();
        if self.get_period_directory(period).exists() {
            let PeriodLog { log, positions, .. } = self.open_period(period)?;
            for position in trade_tags.iter().filter_map(|tag| positions.get(tag)) {
                let entry = log.get_reader().read(*position)?.unwrap_or_default();
                trades.push(borsh::from_slice::<(u8, TradeTerms)>(&entry)?.1);
            }
        }
        Ok(trades)
    }

    fn get_period_directory(&self, period: u64) -> PathBuf {
        self.directory.join(format!("{period:010}"))
    }

    /// Closes only synced logs, so that a read never hides a failed sync.
    fn open_period(&mut self, period: u64) -> Result<&mut PeriodLog, LogError> {
        let index = self.open_logs.iter().position(|open| open.period == period);
        let open = match index.and_then(|index| self.open_logs.remove(index)) {
            Some(open) => open,
            None => {
                let (path, mut positions) = (self.get_period_directory(period), BTreeMap::new());
                let log = Log::open_with(&path, LogOptions::default(), |entry| {
                    let Ok((FORMAT_VERSION, tag)) = <(u8, Digest)>::deserialize(&mut &entry.bytes[..]) else {
                        let (version, expected) =
                            (entry.bytes.first().map_or(0, |&byte| byte.into()), FORMAT_VERSION.into());
                        return Err(LogError::UnsupportedVersion { path: path.clone(), version, expected });
                    };
                    positions.insert(tag, entry.position);
                    Ok(())
                })?;
                PeriodLog { period, log, positions, is_synced: true }
            }
        };
        while self.open_logs.len() >= MAX_OPEN_PERIODS
            && let Some(index) = self.open_logs.iter().position(|open| open.is_synced)
        {
            self.open_logs.remove(index);
        }
        self.open_logs.push_back(open);
        Ok(self.open_logs.back_mut().expect("a log was just added"))
    }
}
