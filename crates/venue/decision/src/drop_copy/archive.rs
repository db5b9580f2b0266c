//! The signed trades on disk, in one log for each period. Nothing here deletes one.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    path::PathBuf,
};

use borsh::BorshDeserialize;
use vireo_crypto::Digest;
use vireo_protocol::wire::encode;
use vireo_runtime::{Log, LogError, LogOptions, LogPosition};

use super::{TermsRequest, TermsResponse, TradeTerms};

/// The first byte of each entry.
const FORMAT_VERSION: u8 = 1;
const MAX_OPEN_PERIODS: usize = 4;

struct PeriodLog {
    period: u64,
    log: Log,
    /// By trade tag.
    positions: HashMap<Digest, LogPosition>,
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
                let (path, mut positions) = (self.get_period_directory(period), HashMap::new());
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
