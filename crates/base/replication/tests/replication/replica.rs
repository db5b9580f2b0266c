//! The process of one replica. It takes commands and reports events as lines of JSON.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    sync::mpsc,
};
use vireo_crypto::Secret;
use vireo_protocol::NetworkId;
use vireo_replication::{
    FileSpec, GroupConfig, LogSpec, LogWriter, ReplicaState, Retention, Session, StartKind, StartMode,
    Storage, StorageConfig, StorageError,
};
use vireo_runtime::{LogCommand, Rows, SyncThrottle, install_sync_throttle};

pub const OPTIONS_VARIABLE: &str = "VIREO_TEST_REPLICA";
pub const EVENT_PREFIX: &str = "event: ";
/// Each record is appended to both logs, and only this one has completions.
pub const MAIN_LOG: &str = "log";
pub const ARCHIVE_LOG: &str = "archive";
/// Holds only its last segments.
pub const PRUNED_LOG: &str = "pruned";
pub const FILE_NAME: &str = "settings.json";

/// A random id of a session, and the sequence number of its write.
pub type Record = (u64, u64);

#[derive(Clone, Serialize, Deserialize)]
pub struct Options {
    pub data_directory: PathBuf,
    pub replica_index: u8,
    pub listen_address: SocketAddr,
    pub replica_addresses: [String; 3],
    pub secret_byte: u8,
    pub is_alone: bool,
    pub election_timeout: Duration,
    pub demotion_timeout: Duration,
    pub retained_raft_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Has no effect in another session.
    Write {
        session_id: u64,
        record_count: usize,
        padding_bytes: usize,
    },
    /// Whether to write continuously, in every session.
    SetLoad(bool),
    /// Whether each sync of a log blocks.
    SetDiskStalled(bool),
    Read {
        request_id: u64,
    },
    /// Reports at once, whether or not anything has changed.
    Probe,
    Stop,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub session: Option<SessionReport>,
    pub is_recovering: bool,
    pub is_fenced: bool,
    pub obstacle: Option<String>,
    pub leader_index: Option<u8>,
    pub committed_index: Option<u64>,
    pub voters: BTreeSet<u8>,
    pub marked_voters: BTreeSet<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionReport {
    pub id: u64,
    pub holder_id: u64,
    pub is_takeover: bool,
    /// The chunks in the cache, to which each session adds one.
    pub chunk_count: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    Report(Report),
    Started(SessionReport),
    Acknowledged(Record),
    Probed(Report),
    /// `None` if the replica has no session, or lost it.
    Records {
        request_id: u64,
        records: Option<Vec<Record>>,
    },
    Failed(String),
}

pub fn create_single_config(data_directory: &Path) -> StorageConfig {
    let create_spec = |name| LogSpec { segment_bytes: 64 << 10, ..LogSpec::new(name) };
    StorageConfig {
        data_directory: data_directory.to_owned(),
        logs: vec![
            create_spec(MAIN_LOG),
            LogSpec { retention: Retention::Newest { max_bytes: u64::MAX }, ..create_spec(ARCHIVE_LOG) },
            LogSpec { segment_bytes: 1 << 10, ..create_spec(PRUNED_LOG) },
        ],
        files: vec![FileSpec { name: FILE_NAME, path: data_directory.join(FILE_NAME) }],
        group: None,
    }
}

pub fn create_config(options: &Options) -> StorageConfig {
    let (addresses, secret) =
        (options.replica_addresses.clone(), Secret::from_bytes([options.secret_byte; 32]));
    let group = GroupConfig {
        start_mode: if options.is_alone { StartMode::Alone } else { StartMode::WithPeers },
        election_timeout: options.election_timeout,
        demotion_timeout: options.demotion_timeout,
        retained_raft_bytes: options.retained_raft_bytes,
        checkpoint_interval: Duration::from_millis(200),
        ..GroupConfig::new(
            options.replica_index,
            options.listen_address,
            addresses,
            secret,
            NetworkId([0; 32]),
        )
    };
    StorageConfig { group: Some(group), ..create_single_config(&options.data_directory) }
}

pub fn encode_record(record: Record, padding_bytes: usize) -> Vec<u8> {
    [borsh::to_vec(&record).unwrap(), vec![record.1 as u8; padding_bytes]].concat()
}

/// Also checks the padding.
pub fn decode_record(mut bytes: &[u8]) -> Record {
    let record: Record = borsh::BorshDeserialize::deserialize(&mut bytes).unwrap();
    assert!(bytes.iter().all(|byte| *byte == record.1 as u8));
    record
}

/// Returns the rows that follow the append of `record`: one of its own, and one that each later put replaces.
pub fn create_rows(record: Record) -> Option<Rows> {
    let bytes = encode_record(record, 0);
    record.1.is_multiple_of(256).then(|| Rows::from([(bytes.clone(), vec![1]), (vec![0], bytes)]))
}

fn send_event(event: &Event) {
    println!("\n{EVENT_PREFIX}{}", serde_json::to_string(event).unwrap());
}

static IS_DISK_STALLED: AtomicBool = AtomicBool::new(false);

struct DiskStall;

impl SyncThrottle for DiskStall {
    fn reserve_sync(&self, _now: Instant) -> Option<Duration> {
        while IS_DISK_STALLED.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        None
    }
}

struct Writer {
    session: Session,
    logs: [LogWriter<Record>; 3],
    next_record: Record,
    next_retention_key: u64,
    chunk_count: usize,
}

impl Writer {
    async fn start(
        session: Session,
        completions: &mpsc::UnboundedSender<Record>,
    ) -> Result<Self, StorageError> {
        let logs = [MAIN_LOG, ARCHIVE_LOG, PRUNED_LOG]
            .map(|name| session.open_writer(name, completions.clone()).unwrap());
        let next_retention_key =
            session.read_log(PRUNED_LOG).await?.last().map_or(0, |entry| entry.retention_key + 1);
        let cache = session.get_cache().unwrap();
        cache.append_chunk(&[0], 0, 0);
        let chunk_count = cache.list_chunks().len();
        let writer =
            Self { session, logs, next_record: (rand::random(), 0), next_retention_key, chunk_count };
        send_event(&Event::Started(writer.describe_session()));
        writer.session.mark_active();
        Ok(writer)
    }

    fn describe_session(&self) -> SessionReport {
        SessionReport {
            id: self.next_record.0,
            holder_id: self.session.get_holder_id(),
            is_takeover: self.session.get_start_kind() == StartKind::Takeover,
            chunk_count: self.chunk_count,
        }
    }

    fn write_record(&mut self, padding_bytes: usize) -> Result<(), StorageError> {
        let (record, retention_key, [main_log, archive, pruned_log]) =
            (self.next_record, self.next_retention_key, &self.logs);
        self.next_record.1 += 1;
        self.next_retention_key += 1;
        let create_append = |padding_bytes, on_synced| LogCommand::Append {
            entry: encode_record(record, padding_bytes),
            retention_key,
            on_synced,
        };
        archive.send_commands([create_append(0, None)])?;
        pruned_log.send_commands([
            create_append(100, None),
            LogCommand::Prune { below_retention_key: retention_key },
        ])?;
        if record.1 % 64 == 0 {
            self.session.write_file(FILE_NAME, encode_record(record, 0), || {})?;
        }
        let put =
            create_rows(record).map(|rows| LogCommand::PutRows { rows: rows.into(), on_stored: record });
        main_log.send_commands([create_append(padding_bytes, Some(record))].into_iter().chain(put))
    }
}

async fn read_records(session: Option<Session>) -> Option<Vec<Record>> {
    let session = session?;
    session.commit_writes().await.ok()?;
    Some(session.read_log(MAIN_LOG).await.ok()?.iter().map(|entry| decode_record(&entry.bytes)).collect())
}

fn create_report(storage: &Storage, writer: Option<&Writer>) -> Report {
    let status = storage.get_status();
    Report {
        session: writer
            .filter(|writer| status.state == ReplicaState::Active && !writer.session.has_ended())
            .map(Writer::describe_session),
        is_recovering: status.state == ReplicaState::Recovering,
        is_fenced: writer.is_none_or(|writer| writer.session.is_fenced()),
        obstacle: status.obstacle.map(|obstacle| obstacle.to_string()),
        leader_index: status.leader_index,
        committed_index: status.committed_index,
        voters: status.voters,
        marked_voters: status.marked_voters,
    }
}

/// The end of the input is a stop.
fn parse_command(line: Option<String>) -> Command {
    line.map_or(Command::Stop, |line| serde_json::from_str(&line).unwrap())
}

async fn serve_commands(storage: &Storage) -> Result<(), StorageError> {
    let (mut lines, mut ticks) =
        (BufReader::new(tokio::io::stdin()).lines(), tokio::time::interval(Duration::from_millis(10)));
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (completion_sender, mut completions) = mpsc::unbounded_channel();
    let (mut writer, mut has_load, mut last_report) = (None::<Writer>, false, None);
    loop {
        tokio::select! {
            session = storage.wait_for_session() => writer = Writer::start(session?, &completion_sender).await.ok(),
            Some(record) = completions.recv() => send_event(&Event::Acknowledged(record)),
            _ = ticks.tick() => {
                if let Some(writer) = writer.as_mut().filter(|_| has_load) {
                    _ = (0..2).try_for_each(|_| writer.write_record(500));
                }
                let report = create_report(storage, writer.as_ref());
                if last_report.replace(report.clone()).as_ref() != Some(&report) {
                    send_event(&Event::Report(report));
                }
            }
            line = lines.next_line() => match parse_command(line.unwrap()) {
                Command::Write { session_id, record_count, padding_bytes } => {
                    if let Some(writer) = writer.as_mut().filter(|writer| writer.next_record.0 == session_id) {
                        _ = (0..record_count).try_for_each(|_| writer.write_record(padding_bytes));
                    }
                }
                Command::SetLoad(is_enabled) => has_load = is_enabled,
                Command::SetDiskStalled(is_stalled) => IS_DISK_STALLED.store(is_stalled, Ordering::Relaxed),
                Command::Read { request_id } => {
                    let records = read_records(writer.as_ref().map(|writer| writer.session.clone()));
                    tokio::spawn(async move { send_event(&Event::Records { request_id, records: records.await }) });
                }
                Command::Probe => send_event(&Event::Probed(create_report(storage, writer.as_ref()))),
                Command::Stop => return Ok(()),
            },
        }
    }
}

/// Runs a replica until its input closes, and ends the process.
pub fn run_replica(options: &str) -> ! {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        send_event(&Event::Failed(panic.to_string()));
        std::process::exit(1);
    }));
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    install_sync_throttle(Box::new(DiskStall));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let result = Storage::start(create_config(&serde_json::from_str(options).unwrap()))
        .and_then(|storage| runtime.block_on(serve_commands(&storage)).and(storage.stop()));
    if let Err(error) = result {
        send_event(&Event::Failed(format!("{:#}", anyhow::Error::from(error))));
        std::process::exit(1);
    }
    std::process::exit(0)
}
