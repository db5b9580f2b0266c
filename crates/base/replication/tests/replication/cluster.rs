//! Three replica processes behind relays, with the record of what they have acknowledged.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{self, Child, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::watch;
use vireo_runtime::{LogError, LogReader, Rows, TABLE_DIRECTORY};

use crate::{proxy::relay_connections, replica::*};

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(90);
/// How long a test watches for something that must not happen. It spans several elections.
pub const OBSERVATION_PERIOD: Duration = Duration::from_millis(2_500);
pub const ALL: [usize; 3] = [0, 1, 2];

/// What the replicas have reported.
#[derive(Default)]
pub struct View {
    pub reports: [Option<Report>; 3],
    probed_report: Option<Report>,
    pub failures: [Option<String>; 3],
    pub acknowledged: BTreeSet<Record>,
    /// In the order of their first reports.
    pub sessions: Vec<SessionReport>,
    responses: HashMap<u64, Option<Vec<Record>>>,
}

struct Process {
    child: Child,
    reader: JoinHandle<()>,
}

pub struct Cluster {
    pub options: [Options; 3],
    pub view: Arc<Mutex<View>>,
    /// Whether a replica's failure is left to the test.
    expects_failure: bool,
    root: tempfile::TempDir,
    processes: [Option<Process>; 3],
    is_paused: [bool; 3],
    /// By the indexes of the dialer and the listener.
    links: BTreeMap<(usize, usize), watch::Sender<bool>>,
    last_records: Vec<Record>,
    has_load: bool,
    _runtime: tokio::runtime::Runtime,
}

pub fn list_peers(index: usize) -> [usize; 2] {
    [(index + 1) % 3, (index + 2) % 3]
}

/// Returns an address that no other process uses, so that a replica can listen on it again after a restart.
fn allocate_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(2_100);
    let ip = Ipv4Addr::from_bits(0x7f80_0000 | process::id());
    loop {
        let address = SocketAddr::from((ip, NEXT_PORT.fetch_add(1, Ordering::Relaxed)));
        if std::net::TcpStream::connect(address).is_err() {
            return address;
        }
    }
}

impl Cluster {
    /// Starts no replica. A replica is the calling test in another process, so the test must do nothing before this call.
    pub fn new() -> Self {
        if let Ok(options) = std::env::var(OPTIONS_VARIABLE) {
            run_replica(&options);
        }
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (root, addresses, mut links) =
            (tempfile::tempdir().unwrap(), ALL.map(|_| allocate_address()), BTreeMap::new());
        let options = ALL.map(|index| {
            let replica_addresses = ALL.map(|peer_index| {
                if peer_index == index {
                    return addresses[index].to_string();
                }
                let (address, (sender, is_open), _context) =
                    (allocate_address(), watch::channel(true), runtime.enter());
                let listener = vireo_transport::bind_listener(address).unwrap();
                runtime.spawn(relay_connections(listener, addresses[peer_index], is_open));
                links.insert((index, peer_index), sender);
                address.to_string()
            });
            Options {
                data_directory: root.path().join(index.to_string()),
                replica_index: index as u8,
                listen_address: addresses[index],
                replica_addresses,
                secret_byte: 1,
                is_alone: false,
                election_timeout: Duration::from_millis(150),
                demotion_timeout: Duration::from_secs(3_600),
                retained_raft_bytes: 64 << 20,
            }
        });
        Self {
            options,
            view: Arc::default(),
            expects_failure: false,
            root,
            processes: Default::default(),
            is_paused: [false; 3],
            links,
            last_records: Vec::new(),
            has_load: false,
            _runtime: runtime,
        }
    }

    /// Returns a running group that has committed a few records.
    pub fn start_with(change_options: impl Fn(&mut Options)) -> Self {
        let mut cluster = Self::new();
        cluster.options.iter_mut().for_each(change_options);
        cluster.start_replicas(&ALL);
        cluster.write_records(5, 0);
        cluster.wait_until_converged();
        cluster
    }

    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_replicas(&mut self, indexes: &[usize]) {
        for &index in indexes {
            assert!(self.processes[index].is_none(), "replica {index} is running");
            self.view.lock().failures[index] = None;
            let mut child = process::Command::new(std::env::current_exe().unwrap())
                .args(["--exact", thread::current().name().unwrap(), "--nocapture"])
                .env(OPTIONS_VARIABLE, serde_json::to_string(&self.options[index]).unwrap())
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            let (output, view) = (BufReader::new(child.stdout.take().unwrap()), self.view.clone());
            let reader = thread::spawn(move || {
                // A kill can cut the last line.
                let lines = output.lines().map_while(Result::ok);
                for event in
                    lines.filter_map(|line| serde_json::from_str(line.strip_prefix(EVENT_PREFIX)?).ok())
                {
                    let mut view = view.lock();
                    match event {
                        Event::Report(report) => view.reports[index] = Some(report),
                        Event::Probed(report) => view.probed_report = Some(report),
                        Event::Started(session) => view.sessions.push(session),
                        Event::Acknowledged(record) => _ = view.acknowledged.insert(record),
                        Event::Records { request_id, records } => {
                            _ = view.responses.insert(request_id, records)
                        }
                        Event::Failed(message) => view.failures[index] = Some(message),
                    }
                }
                view.lock().reports[index] = None;
            });
            self.processes[index] = Some(Process { child, reader });
            self.send_command(index, &Command::SetLoad(self.has_load));
        }
    }

    /// Starts the replica as an operator would after the loss of both peers.
    pub fn start_alone(&mut self, index: usize) {
        self.options[index].is_alone = true;
        self.start_replicas(&[index]);
        self.options[index].is_alone = false;
    }

    pub fn send_command(&mut self, index: usize, command: &Command) {
        if let Some(process) = &mut self.processes[index] {
            // A replica that has failed reports that itself.
            _ = writeln!(
                process.child.stdin.as_mut().unwrap(),
                "{}",
                serde_json::to_string(command).unwrap()
            );
        }
    }

    pub fn set_load(&mut self, has_load: bool) {
        self.has_load = has_load;
        ALL.into_iter().for_each(|index| self.send_command(index, &Command::SetLoad(has_load)));
    }

    fn send_signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.processes[index].as_ref().unwrap().child), signal).unwrap();
    }

    fn reap_replica(&mut self, index: usize) -> process::ExitStatus {
        let Process { mut child, reader } = self.processes[index].take().unwrap();
        self.is_paused[index] = false;
        let status = child.wait().unwrap();
        reader.join().unwrap();
        status
    }

    pub fn kill_replicas(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.send_signal(*index, Signal::KILL));
        indexes.iter().for_each(|index| _ = self.reap_replica(*index));
    }

    pub fn stop_replica(&mut self, index: usize) {
        self.send_command(index, &Command::Stop);
        self.wait_for("a clean stop", |view| view.reports[index].is_none().then_some(()));
        assert!(self.reap_replica(index).success(), "{:?}", self.view.lock().failures);
    }

    /// Waits until the replica has refused to run, and returns its message.
    pub fn wait_for_refusal(&mut self, index: usize) -> String {
        self.expects_failure = true;
        let message = self.wait_for("a refusal", |view| view.failures[index].take());
        self.expects_failure = false;
        self.reap_replica(index);
        message
    }

    /// Waits until the replica's process has reported, and returns its message if it refuses to run within `timeout`.
    pub fn find_refusal(&mut self, index: usize, timeout: Duration) -> Option<String> {
        self.expects_failure = true;
        self.wait_for("a report or a refusal", |view| {
            (view.reports[index].is_some() || view.failures[index].is_some()).then_some(())
        });
        let message = self.poll_view(timeout, |view| view.failures[index].take());
        self.expects_failure = false;
        message
    }

    pub fn set_paused(&mut self, index: usize, is_paused: bool) {
        self.send_signal(index, if is_paused { Signal::STOP } else { Signal::CONT });
        self.is_paused[index] = is_paused;
    }

    pub fn set_connected(&self, first: usize, second: usize, is_connected: bool) {
        [(first, second), (second, first)]
            .iter()
            .for_each(|key| _ = self.links[key].send_replace(is_connected));
    }

    pub fn set_isolated(&self, index: usize, is_isolated: bool) {
        list_peers(index)
            .into_iter()
            .for_each(|peer_index| self.set_connected(index, peer_index, !is_isolated));
    }

    pub fn get_directory(&self, index: usize) -> &Path {
        &self.options[index].data_directory
    }

    pub fn wipe_disk(&self, index: usize) {
        fs::remove_dir_all(self.get_directory(index)).unwrap();
    }

    /// Copies the disk of a stopped replica.
    pub fn save_disk(&self, index: usize) -> PathBuf {
        let path = self.root.path().join(format!("copy-{}", rand::random::<u64>()));
        copy_directory(self.get_directory(index), &path);
        path
    }

    /// Copies the disk of a running replica by restarting it.
    pub fn save_disk_in_restart(&mut self, index: usize) -> PathBuf {
        self.kill_replicas(&[index]);
        let path = self.save_disk(index);
        self.start_replicas(&[index]);
        self.wait_until_recovered();
        path
    }

    pub fn restore_disk(&self, index: usize, copy: &Path) {
        self.wipe_disk(index);
        copy_directory(copy, self.get_directory(index));
    }

    fn poll_view<T>(
        &self,
        timeout: Duration,
        mut find_value: impl FnMut(&mut View) -> Option<T>,
    ) -> Option<T> {
        let deadline = Instant::now() + timeout;
        loop {
            let mut view = self.view.lock();
            assert!(
                self.expects_failure || view.failures.iter().all(Option::is_none),
                "{:#?}",
                view.failures
            );
            let value = find_value(&mut view);
            if value.is_some() || Instant::now() > deadline {
                return value;
            }
            drop(view);
            thread::sleep(Duration::from_millis(5));
        }
    }

    #[track_caller]
    pub fn wait_for<T>(&self, description: &str, find_value: impl FnMut(&mut View) -> Option<T>) -> T {
        let Some(value) = self.poll_view(TIMEOUT, find_value) else {
            panic!("timeout while waiting for {description}: {:#?}", self.view.lock().reports);
        };
        value
    }

    #[track_caller]
    pub fn wait_for_report(&self, index: usize, is_expected: impl Fn(&Report) -> bool) -> Report {
        self.wait_for(&format!("a report of replica {index}"), |view| {
            view.reports[index].clone().filter(&is_expected)
        })
    }

    fn list_running_replicas(&self) -> Vec<usize> {
        ALL.into_iter().filter(|index| self.processes[*index].is_some() && !self.is_paused[*index]).collect()
    }

    /// Returns the replica among `indexes` that has an unfenced session within `timeout`.
    pub fn find_leader(&self, indexes: &[usize], timeout: Duration) -> Option<(usize, SessionReport)> {
        self.poll_view(timeout, |view| {
            let find_session = |&index: &usize| {
                Some((index, view.reports[index].as_ref().filter(|report| !report.is_fenced)?.session?))
            };
            indexes.iter().find_map(find_session)
        })
    }

    #[track_caller]
    pub fn wait_for_session(&self) -> (usize, SessionReport) {
        let leader = self.find_leader(&self.list_running_replicas(), TIMEOUT);
        let Some(leader) = leader else {
            panic!("no replica has a session: {:#?}", self.view.lock().reports)
        };
        leader
    }

    #[track_caller]
    pub fn wait_for_leader(&self) -> usize {
        self.wait_for_session().0
    }

    #[track_caller]
    pub fn wait_until_recovered(&self) {
        for index in self.list_running_replicas() {
            self.wait_for_report(index, |report| !report.is_recovering);
        }
    }

    /// Returns a report that is made after the call. The replica must not be paused.
    #[track_caller]
    pub fn probe_replica(&mut self, index: usize) -> Report {
        self.send_command(index, &Command::Probe);
        self.wait_for("a probe", |view| view.probed_report.take())
    }

    /// Waits until the running replicas have recovered, and know of every commit so far.
    #[track_caller]
    pub fn wait_until_converged(&mut self) {
        self.wait_until_recovered();
        self.wait_for_leader();
        let indexes = self.list_running_replicas();
        let committed_index =
            indexes.iter().filter_map(|index| self.probe_replica(*index).committed_index).max();
        for index in indexes {
            self.wait_for_report(index, |report| report.committed_index >= committed_index);
        }
    }

    /// Writes until at least `record_count` more records are acknowledged, and returns the replica that wrote last.
    #[track_caller]
    pub fn write_records(&mut self, record_count: usize, padding_bytes: usize) -> usize {
        let (expected_count, deadline) =
            (self.view.lock().acknowledged.len() + record_count, Instant::now() + TIMEOUT);
        loop {
            let (index, session) = self.wait_for_session();
            self.send_command(index, &Command::Write { session_id: session.id, record_count, padding_bytes });
            let is_done = self.wait_for("acknowledgements", |view| {
                let has_ended =
                    view.reports[index].as_ref().and_then(|report| report.session) != Some(session);
                Some(view.acknowledged.len() >= expected_count).filter(|is_done| *is_done || has_ended)
            });
            if is_done {
                return index;
            }
            assert!(Instant::now() < deadline, "every session ends before its writes are acknowledged");
        }
    }

    /// Reads the log through the leader, and checks it against every acknowledgement and the previous read.
    #[track_caller]
    pub fn check_records(&mut self) -> Vec<Record> {
        let (acknowledged, deadline) = (self.view.lock().acknowledged.clone(), Instant::now() + TIMEOUT);
        let records = loop {
            let (index, request_id) = (self.wait_for_leader(), rand::random());
            self.send_command(index, &Command::Read { request_id });
            if let Some(records) = self.wait_for("a read", |view| view.responses.remove(&request_id)) {
                break records;
            }
            assert!(Instant::now() < deadline, "every session ends before its read");
        };
        let lost_count = acknowledged.difference(&records.iter().copied().collect()).count();
        assert_eq!(lost_count, 0, "{lost_count} of {} acknowledged records are lost", acknowledged.len());
        assert!(records.starts_with(&self.last_records), "the log does not extend an earlier read");
        let mut session_ids = BTreeSet::new();
        for run in records.chunk_by(|left, right| left.0 == right.0) {
            assert!(session_ids.insert(run[0].0), "two sessions are interleaved");
            assert!(
                run.iter().map(|record| record.1).eq(0..run.len() as u64),
                "a session's writes have a gap or a repeat"
            );
        }
        self.last_records.clone_from(&records);
        records
    }

    /// Forgets what was acknowledged and read, after an operator has chosen to lose it.
    pub fn accept_loss(&mut self) {
        self.view.lock().acknowledged.clear();
        self.last_records.clear();
    }

    /// Checks the records, stops all three replicas, and checks that each has exactly them in its own directory.
    #[track_caller]
    pub fn check_disks(mut self) {
        self.set_load(false);
        self.write_records(1, 0);
        let records = self.check_records();
        self.wait_until_converged();
        let leader = self.wait_for_leader();
        list_peers(leader).into_iter().chain([leader]).for_each(|index| self.stop_replica(index));
        // The records that a test writes into a directory itself have no rows.
        let session_ids = BTreeSet::from_iter(self.view.lock().sessions.iter().map(|session| session.id));
        let (session_records, mut expected_rows) =
            (records.iter().filter(|record| session_ids.contains(&record.0)), Rows::new());
        expected_rows.extend(session_records.filter_map(|record| create_rows(*record)).flatten());
        let contents = ALL.map(|index| {
            let directory = self.get_directory(index);
            let [main_log, archive, pruned_log] =
                [MAIN_LOG, ARCHIVE_LOG, PRUNED_LOG].map(|name| read_log(&directory.join(name)));
            assert!(main_log == records, "replica {index} has other records");
            assert!(read_table(directory) == expected_rows, "replica {index} has other rows");
            assert!(BTreeSet::from_iter(&archive).is_superset(&BTreeSet::from_iter(&records)));
            assert!(
                pruned_log.len() <= 16 && pruned_log.contains(records.last().unwrap()),
                "replica {index} has {pruned_log:?}"
            );
            let file_record = decode_record(&fs::read(directory.join(FILE_NAME)).unwrap());
            assert!(archive.contains(&file_record));
            (archive, file_record)
        });
        assert!(contents.iter().all(|content| *content == contents[0]), "the archives or files differ");
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for Process { child, .. } in self.processes.iter_mut().flatten() {
            _ = (child.kill(), child.wait());
        }
    }
}

pub fn read_log(directory: &Path) -> Vec<Record> {
    let mut records = Vec::new();
    let visit_entry = |entry: vireo_runtime::LogEntry| {
        records.push(decode_record(&entry.bytes));
        Ok::<_, LogError>(())
    };
    LogReader::default().scan_directory(directory, visit_entry).unwrap();
    records
}

fn read_table(data_directory: &Path) -> Rows {
    let settings = vireo_lsm::TreeSettings {
        cache_bytes: 0,
        filter_bits_per_key: 10.0,
        pins_filters: false,
        max_unmerged_run_count: 4,
    };
    let tree = vireo_lsm::Tree::open(&data_directory.join(TABLE_DIRECTORY), &settings).unwrap();
    let rows = tree.scan_range(vec![0]..=vec![u8::MAX; 17]).map(Result::unwrap);
    rows.map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

/// Returns the content of every file below `directory`, by relative path.
pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = walkdir::WalkDir::new(directory)
        .into_iter()
        .map(Result::unwrap)
        .filter(|entry| entry.file_type().is_file());
    files
        .map(|file| (file.path().strip_prefix(directory).unwrap().to_owned(), fs::read(file.path()).unwrap()))
        .collect()
}

pub fn copy_directory(source: &Path, target: &Path) {
    for entry in walkdir::WalkDir::new(source).into_iter().map(Result::unwrap) {
        let path = target.join(entry.path().strip_prefix(source).unwrap());
        if entry.file_type().is_dir() {
            fs::create_dir_all(path)
        } else {
            fs::copy(entry.path(), path).map(drop)
        }
        .unwrap();
    }
}
