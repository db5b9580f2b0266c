//! The diagnostic log is process-wide, so this executable has one test.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    sync::mpsc,
    thread,
    time::Duration,
};

use rustix::fs::{CWD, Mode, mkfifoat};
use vireo_runtime::{NodeConfig, close_log, initialize_node_process};

const CONFIG: &str = r#"
name = "node"
role = "decision"
key_file = "key"
data_directory = "data"
genesis_file = "genesis.json"
addresses_file = "addresses.json"
listen_address = "127.0.0.1:1"
worker_thread_count = 1
market_file = "market.json"
log_file = "node.log"
"#;
/// Their text exceeds a pipe's buffer.
const EVENT_COUNT: usize = 5_000;
const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn block_no_caller_while_the_log_file_is_stalled_and_keep_its_events() {
    let directory = tempfile::tempdir().unwrap();
    let (config_file, log_file) = (directory.path().join("config.toml"), directory.path().join("node.log"));
    fs::write(&config_file, CONFIG).unwrap();
    mkfifoat(CWD, &log_file, Mode::RWXU).unwrap();
    let pipe = File::options().read(true).write(true).open(&log_file).unwrap();
    let standard_error = rustix::io::dup(std::io::stderr()).unwrap();
    initialize_node_process(&NodeConfig::load(&config_file).unwrap()).unwrap();
    rustix::stdio::dup2_stderr(standard_error).unwrap();

    let (sender, completion) = mpsc::channel();
    thread::spawn(move || {
        (0..EVENT_COUNT).for_each(|index| tracing::error!("event {index}"));
        sender.send(()).unwrap();
    });

    completion.recv_timeout(TIMEOUT).expect("the caller should not wait for the log file");
    let mut lines = BufReader::new(pipe).lines();
    for index in 0..EVENT_COUNT {
        let line = lines.next().unwrap().unwrap();
        assert!(line.ends_with(&format!("event {index}")), "{line}");
    }
    close_log();
}
