//! Commands and nodes whose standard output, standard error or log is closed or full.

mod support;

use std::{fs::File, net::TcpStream, process::Stdio};

use vireo_runtime::{NodeConfig, read_toml, write_toml};

use self::support::{KillOnDrop, TestDirectory, create_minimal_spec, wait_until};

fn open_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

/// Each write fails with `ENOSPC`.
fn open_full_device() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

const GENERATE_WORKLOAD: &str = "workload generate workload --dealers 2 --clients 2 --rate 1 --seconds 1";

#[test]
fn keep_the_exit_status_if_the_reader_of_both_outputs_has_gone() {
    for (arguments, expected_status) in [("market show", 1), ("check missing", 2), (GENERATE_WORKLOAD, 0)] {
        let directory = TestDirectory::new();
        let mut command = directory.create_command(arguments);
        let status = command.stdout(open_closed_pipe()).stderr(open_closed_pipe()).status().unwrap();
        assert_eq!(status.code(), Some(expected_status), "{arguments}");
    }
}

#[test]
fn fail_with_the_cause_if_standard_output_is_full() {
    let directory = TestDirectory::new();
    let output = directory.create_command(GENERATE_WORKLOAD).stdout(open_full_device()).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let expected = "error: cannot write to standard output: No space left on device (os error 28)\n";
    assert_eq!(String::from_utf8_lossy(&output.stderr), expected);
}

#[test]
fn keep_a_node_running_whose_log_is_closed_or_full() {
    let directory = TestDirectory::new();
    directory.create_network(&create_minimal_spec());
    let config_file = directory.get_path("net/nodes/instruction-0-0/config.toml");
    for log_file in [None, Some("/dev/full".into())] {
        let config = NodeConfig { log_file, ..read_toml(&config_file).unwrap() };
        write_toml(&config_file, &config).unwrap();
        let mut command = directory.create_command(&format!("node --config {}", config_file.display()));
        let mut node = KillOnDrop(command.stderr(open_closed_pipe()).spawn().unwrap());

        // The node logs its start before it listens.
        wait_until(|| {
            assert_eq!(node.0.try_wait().unwrap(), None, "log_file {:?}", config.log_file);
            TcpStream::connect(config.listen_address).is_ok()
        });
    }
}
