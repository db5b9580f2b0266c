//! Nodes that run as an ordinary user, beside other processes of that user.

mod support;

use std::{
    fs,
    os::unix::{fs::chown, process::CommandExt},
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, getuid, kill_process};

use self::support::{EXECUTABLE, KillOnDrop, TestDirectory, wait_until};

/// The user and the group `nobody`, as which root runs this test's commands.
const UNPRIVILEGED_ID: u32 = 65_534;
const NODE_NAME: &str = "settlement-3";

/// Its network is stopped on drop.
struct UserDirectory(TestDirectory);

impl UserDirectory {
    fn start_network() -> Self {
        let directory = Self(TestDirectory::new());
        // The user may have no access to the build directory.
        fs::copy(EXECUTABLE, directory.0.get_path("vireo")).unwrap();
        chown(directory.0.get_root(), getuid().is_root().then_some(UNPRIVILEGED_ID), None).unwrap();
        assert!(
            directory
                .read_output("./vireo network up --directory net --profile 1x1x1")
                .starts_with("Created")
        );
        directory
    }

    fn create_command(&self, command_line: &str) -> Command {
        let mut command = Command::new("env");
        command.args(command_line.split(' ')).current_dir(self.0.get_root()).stderr(Stdio::inherit());
        if getuid().is_root() {
            command.uid(UNPRIVILEGED_ID).gid(UNPRIVILEGED_ID);
        }
        command
    }

    fn read_output(&self, command_line: &str) -> String {
        String::from_utf8(self.create_command(command_line).output().unwrap().stdout).unwrap()
    }

    /// Returns the name, state, process id, address, height, CPU time and peak memory of [`NODE_NAME`].
    fn read_status_row(&self) -> Vec<String> {
        let status = self.read_output("./vireo network status --directory net");
        status
            .lines()
            .find(|line| line.starts_with(NODE_NAME))
            .unwrap()
            .split_whitespace()
            .map(str::to_owned)
            .collect()
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.read_status_row()[2].parse().unwrap()).unwrap(), signal).unwrap();
    }
}

impl Drop for UserDirectory {
    fn drop(&mut self) {
        self.read_output("./vireo network down --directory net");
    }
}

#[test]
fn hide_a_node_from_its_own_user_and_still_account_for_it() {
    let directory = UserDirectory::start_network();
    directory.send_signal(Signal::KILL);
    wait_until(|| directory.read_status_row()[1] == "stopped");
    let mut command =
        directory.create_command(&format!("./vireo node --config net/nodes/{NODE_NAME}/config.toml"));
    let node = KillOnDrop(command.spawn().unwrap());
    wait_until(|| directory.read_status_row()[1] == "ready");
    let row = directory.read_status_row();
    assert_eq!(row[2], node.0.id().to_string());
    assert!(row[5].parse::<f64>().is_ok() && row[6].parse::<u64>().unwrap() > 0, "{row:?}");

    let ordinary_process = KillOnDrop(directory.create_command("sleep 600").spawn().unwrap());
    let read_root =
        |process: &KillOnDrop| directory.read_output(&format!("readlink /proc/{}/root", process.0.id()));
    wait_until(|| read_root(&ordinary_process) == "/\n");
    assert_eq!(read_root(&node), "");
    // The node's relative path also exists in this other directory.
    assert_ne!(UserDirectory::start_network().read_status_row()[2], row[2]);
    assert_eq!(directory.read_output("./vireo network down --directory net"), "Stopped 38 processes\n");
}

#[test]
fn keep_a_node_running_after_sighup() {
    let directory = UserDirectory::start_network();
    let process_id = directory.read_status_row().swap_remove(2);
    directory.send_signal(Signal::HUP);
    wait_until(|| {
        let row = directory.read_status_row();
        assert_eq!(row[2], process_id);
        row[1] == "ready"
    });
}
