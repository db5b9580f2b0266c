//! `history.jsonl`: what the members of a replay sent and received, for an independent checker.
//!
//! Each line is one [`HistoryEntry`], in the order in which the replay observed them. Amounts are in minor units
//! and prices are encoded. Headers and final receipts are kept as base64 of their borsh encoding, so a checker can
//! verify them again. A receipt names its header by height, and that header is in an earlier entry, once.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufRead, BufReader, Write},
    path::Path,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use base64::{Engine, display::Base64Display, prelude::BASE64_STANDARD};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::{
    ApiError, Balances, BondReport, NewOrder, OrderAlias, OrderStatus, QuoteState, TradeStatus,
};
use vireo_market::{Asset, MemberId};
use vireo_protocol::{CertifiedHeader, Configuration, ProvedRecord};
use vireo_workload::{ChallengeFlood, FaultAction};

use crate::{background_file::BackgroundFile, corrupt::FalseClaim};

pub const HISTORY_FILE_NAME: &str = "history.jsonl";
pub const HISTORY_VERSION: u32 = 1;

/// One line of the file. Every `*_us` field counts microseconds on one monotonic clock, from the first entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// For a request, just before it was sent. For a response, just after it arrived.
    pub time_us: u64,
    pub record: HistoryRecord,
}

/// A variant with `sent_us` holds a whole call: the request, sent at that time, and its response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryRecord {
    /// The first entry.
    Start {
        version: u32,
        /// The system clock at this entry, which relates the history's clock to the wall times of headers.
        unix_time_ms: u64,
        genesis: Box<Configuration>,
        accounts: BTreeMap<MemberId, PublicKey>,
    },
    /// The issuer created `notes` for `member` at `height`.
    Deposit {
        sent_us: u64,
        member: MemberId,
        notes: Vec<(Asset, u64)>,
        height: u64,
    },
    Balances {
        sent_us: u64,
        member: MemberId,
        min_height: u64,
        balances: Balances,
    },
    Bond {
        sent_us: u64,
        account: PublicKey,
        min_height: u64,
        report: BondReport,
    },
    /// Replay time zero, from which the workload's times count after division by `speed`.
    TimeZero {
        speed: f64,
    },
    /// A header whose height is new, or which differs from the earlier header of its height.
    Certificate {
        height: u64,
        certificate: Encoded<CertifiedHeader>,
    },
    /// A client submitted an order. It repeats the call after each `overloaded` error.
    OrderSent {
        member: MemberId,
        order: NewOrder,
    },
    OrderError {
        member: MemberId,
        order_id: String,
        error: ApiError,
    },
    /// The reply to a submission if `is_reply`, and otherwise an event. A reply can be older than an earlier event.
    OrderStatus {
        member: MemberId,
        is_reply: bool,
        status: OrderStatus,
        receipt: Option<ReceiptRecord>,
    },
    /// A dealer answered the request that it received at `requested_us`.
    Quote {
        requested_us: u64,
        sent_us: u64,
        member: MemberId,
        client: MemberId,
        order_alias: OrderAlias,
        /// Names the attempt at the order.
        #[serde(default)]
        request_id: Digest,
        order_id: String,
        /// `None` for a decline.
        prices: Option<Vec<u64>>,
        result: Result<QuoteState, ApiError>,
    },
    /// The final status of a trade as its dealer saw it, or as a client saw it whose gateway lacked the order.
    Trade {
        member: MemberId,
        status: TradeStatus,
    },
    /// The gateway's event stream lost events.
    StreamReset {
        gateway: String,
    },
    /// The scenario's fault with the zero-based `fault_index` is now in force on `nodes`.
    FaultStarted {
        fault_index: usize,
        action: FaultAction,
        nodes: Vec<String>,
        offset_ms: Option<i64>,
    },
    /// The fault was in force until now, and is undone next.
    FaultEnded {
        fault_index: usize,
    },
    /// A challenger has started `flood`.
    FloodStarted {
        flood: ChallengeFlood,
    },
    /// The forger's own report of a claim that the ledger accepted. These entries follow the last order.
    FalseClaim {
        claim: FalseClaim,
    },
    /// The last entry of a complete run.
    End,
    /// A dealer was told that its quote is lost, late, declined or short of funds.
    QuoteEnded {
        member: MemberId,
        order_alias: OrderAlias,
        request_id: Digest,
        state: QuoteState,
    },
}

/// A receipt without its certified header.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptRecord {
    pub height: u64,
    pub body: ReceiptBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptBody {
    /// Of a final status.
    Proved(Encoded<ProvedRecord>),
    /// Of an earlier status, whose record would be the largest part of the history: the root that its path implies.
    RecordRoot(Option<Digest>),
}

impl ReceiptRecord {
    pub fn get_proved_record(&self) -> Option<&ProvedRecord> {
        match &self.body {
            ReceiptBody::Proved(proved) => Some(&proved.0),
            ReceiptBody::RecordRoot(_) => None,
        }
    }

    /// Returns the record root that a valid receipt's header has, or `None` if the path was malformed.
    pub fn compute_record_root(&self) -> Option<Digest> {
        match &self.body {
            ReceiptBody::Proved(proved) => proved.0.compute_root(),
            ReceiptBody::RecordRoot(root) => *root,
        }
    }
}

/// A value whose JSON form is base64 of its borsh encoding.
#[derive(Clone, Debug, PartialEq)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = borsh::to_vec(&self.0).map_err(ser::Error::custom)?;
        serializer.collect_str(&Base64Display::new(&bytes, &BASE64_STANDARD))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        let bytes = BASE64_STANDARD.decode(text).map_err(de::Error::custom)?;
        borsh::from_slice(&bytes).map(Self).map_err(de::Error::custom)
    }
}

/// Streams entries to a file. Concurrent tasks may share it.
pub struct HistoryWriter {
    start_time: Instant,
    /// `None` if the writer serves only as a clock.
    file: Option<Mutex<BackgroundFile>>,
}

impl HistoryWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self { start_time: Instant::now(), file: Some(Mutex::new(BackgroundFile::create(path)?)) })
    }

    /// Returns a writer that keeps the time and discards every record.
    pub fn create_discarding() -> Self {
        Self { start_time: Instant::now(), file: None }
    }

    /// Returns whether records are kept, and so are worth building.
    pub fn is_recording(&self) -> bool {
        self.file.is_some()
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    /// Returns the instant at which the history's clock shows `time_us`.
    pub fn get_instant(&self, time_us: u64) -> Instant {
        self.start_time + Duration::from_micros(time_us)
    }

    /// Appends `record` with the current time, and returns that time.
    pub fn append_record(&self, record: HistoryRecord) -> io::Result<u64> {
        let Some(mut file) = self.lock_file() else { return Ok(self.get_time_us()) };
        let time_us = self.get_time_us();
        serde_json::to_writer(&mut *file, &HistoryEntry { time_us, record })?;
        file.write_all(b"\n")?;
        Ok(time_us)
    }

    /// Appends [`HistoryRecord::End`], and waits until everything is written.
    pub fn finish(&self) -> io::Result<()> {
        self.append_record(HistoryRecord::End)?;
        self.lock_file().map_or(Ok(()), |mut file| file.close())
    }

    fn lock_file(&self) -> Option<MutexGuard<'_, BackgroundFile>> {
        self.file.as_ref().map(|file| file.lock().expect("no holder of the lock panics"))
    }
}

/// Returns the entries of the history at `path`, one at a time.
pub fn read_history(path: &Path) -> io::Result<impl Iterator<Item = io::Result<HistoryEntry>> + use<>> {
    let parse_line = |(line, line_number): (io::Result<String>, u64)| {
        let create_error = |message: String| {
            io::Error::new(io::ErrorKind::InvalidData, format!("line {line_number}: {message}"))
        };
        match serde_json::from_str(&line?).map_err(|error| create_error(error.to_string()))? {
            HistoryEntry { record: HistoryRecord::Start { version, .. }, .. }
                if version != HISTORY_VERSION =>
            {
                Err(create_error(format!("version {version} is not supported, expected {HISTORY_VERSION}")))
            }
            entry => Ok(entry),
        }
    };
    Ok(BufReader::new(File::open(path)?).lines().zip(1..).map(parse_line))
}
