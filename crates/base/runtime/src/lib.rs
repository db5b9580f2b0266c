//! The driver that runs a synchronous core behind sockets, timers, worker threads and a durable log.

mod budgets;
mod changes_file;
mod clock;
mod config;
mod cpu_pressure;
mod driver;
mod fetch_epoch;
mod files;
mod format_version;
mod http;
mod lease;
mod linger;
mod log;
mod log_thread;
mod logging;
mod machine;
mod monitor;
mod node;
mod process;
mod register;
pub mod simulation;
mod status;
mod sync_throttle;
mod table;
mod workers;

pub use budgets::{Budget, Budgets};
pub use changes_file::{
    CHANGES_FILE, ChangeReceipt, encode_changes, read_changes, read_configuration, write_changes,
};
pub use clock::{SystemClock, WallClock};
pub use config::{
    Addresses, JOURNAL_DIRECTORY, NodeConfig, RAFT_DIRECTORY, REPLICA_COUNT, Role, SUPERSEDED_PREFIX,
};
pub use cpu_pressure::{CpuPressure, measure_cpu_pressure};
pub use driver::{CoreSetup, CoreStorage, run_core};
pub use fetch_epoch::fetch_epoch;
pub use files::*;
pub use format_version::FormatVersion;
pub use http::HttpServer;
pub use lease::{LeaseHolder, LeaseRequest, LeaseResponse, LeaseTable};
pub use log::{
    EntryGeneration, Log, LogEntry, LogError, LogOptions, LogPosition, LogReader, MAX_ENTRY_BYTES,
    RecoveredEntries, SegmentView, check_entries, check_segments, find_tail_position, get_segment_path,
    is_segment_path, measure_segment,
};
pub use log_thread::{CommandSender, ExitReceiver, start_log_thread};
pub use logging::{LogFormat, MAX_LOG_FILE_BYTES, close_log};
pub use machine::*;
pub use monitor::{DiskHealth, MetricsSource, Monitor, Probe, ReplicaState, ReplicaStatus};
pub use node::{NodeContext, NodeProcess, run_node, run_node_with_services};
pub use process::{initialize_node_process, raise_open_file_limit, wait_for_termination};
pub use register::{
    REGISTER_COUNT, RegisterRequest, RegisterResponse, RegisterStore, RegisterValue, Registers, TimeProbe,
    get_max_register_bytes,
};
pub use status::{Abstention, DiskFault, Status, StatusRequest};
pub use sync_throttle::{SyncThrottle, install_sync_throttle, reserve_sync_delay};
pub use table::{Rows, TABLE_DIRECTORY, TableReader};
pub use workers::{Workers, lower_thread_priority};
