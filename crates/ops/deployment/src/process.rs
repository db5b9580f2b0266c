//! One node's operating-system process.
//!
//! Signals go through a pidfd, so they cannot reach another process that has reused the id.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            fs::{MetadataExt, OpenOptionsExt},
            process::{CommandExt, ExitStatusExt},
        },
    },
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
    sync::{LazyLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::makedev,
    io::{Errno, retry_on_intr},
    process::{
        Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, getppid, pidfd_open, pidfd_send_signal,
        set_parent_process_death_signal, waitid,
    },
};

use crate::{Layout, membership::list_file_stems};

/// The subcommand of a production node, and the hidden one of a node with injected faults.
pub(crate) const NODE_SUBCOMMAND: &str = "node";
pub(crate) const FAULTY_NODE_SUBCOMMAND: &str = "faulty-node";
const SERVICE_PREFIXES: [&str; 2] = ["vireo-node@", "vireo-settlement@"];
const LOG_TAIL_BYTES: u64 = 2_000;
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

/// Makes the kernel kill this process when its parent `parent_id` dies. Fails if that has already happened.
pub fn exit_with_parent(parent_id: i32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(getppid()) == parent_id, "parent process {parent_id} has exited");
    Ok(())
}

/// Returns the command that runs `subcommand` for node `name`, with its output appended to the node's log.
/// With `is_owned`, the process dies with this one.
pub fn create_command(
    executable: &Path,
    subcommand: &[&str],
    layout: &Layout,
    name: &str,
    is_owned: bool,
) -> Result<Command> {
    let log_path = layout.get_log_file(name);
    let log_file = File::options().create(true).append(true).mode(0o600).open(&log_path);
    let log_file = log_file.with_context(|| format!("cannot open {}", log_path.display()))?;
    let mut command = Command::new(executable);
    command.args(subcommand).arg("--config").arg(layout.get_config_file(name));
    if is_owned {
        command.arg("--parent-id").arg(std::process::id().to_string());
    }
    // In its own process group, a node does not receive the terminal's Ctrl-C or hangup.
    command.process_group(0).stdout(log_file.try_clone()?).stderr(log_file);
    Ok(command)
}

/// The kernel sends the parent-death signal when the spawning thread exits, so one permanent thread spawns all.
fn spawn_on_permanent_thread(command: Command) -> Result<Child> {
    type Request = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel::<Request>();
        thread::spawn(move || {
            receiver.iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        sender
    });
    let program = PathBuf::from(command.get_program());
    let (reply_sender, reply_receiver) = mpsc::channel();
    SPAWNER.send((command, reply_sender))?;
    reply_receiver.recv()?.with_context(|| format!("cannot run {}", program.display()))
}

/// Dropping a process that was spawned here kills it, unless it was detached.
pub struct Process {
    pidfd: OwnedFd,
    proc_entry: procfs::process::Process,
    /// Stays unreaped until drop, which keeps the CPU time of an exited process readable.
    child: Option<Child>,
}

impl Process {
    pub fn spawn(command: Command) -> Result<Self> {
        let mut child = spawn_on_permanent_thread(command)?;
        match procfs::process::Process::new(child.id() as i32).map_err(Into::into).and_then(Self::open) {
            Ok(mut process) => {
                process.child = Some(child);
                Ok(process)
            }
            Err(error) => {
                child.kill()?;
                child.wait()?;
                Err(error)
            }
        }
    }

    fn open(proc_entry: procfs::process::Process) -> Result<Self> {
        let pid = Pid::from_raw(proc_entry.pid).context("process id 0 is invalid")?;
        let pidfd = pidfd_open(pid, PidfdFlags::empty())?;
        // The entry is bound to one process. If that still exists, the pidfd refers to it too.
        proc_entry.stat()?;
        Ok(Self { pidfd, proc_entry, child: None })
    }

    /// Finds the processes that run `node --config FILE` for a file inside `layout`, by that file.
    pub(crate) fn find_nodes(layout: &Layout) -> Result<HashMap<PathBuf, Self>> {
        let lock_holders = find_lock_holders(layout);
        let open_node = |proc_entry: procfs::process::Process| match &proc_entry.cmdline().ok()?[..] {
            [_, subcommand, arguments @ ..]
                if [NODE_SUBCOMMAND, FAULTY_NODE_SUBCOMMAND].contains(&subcommand.as_str()) =>
            {
                let config_file = match arguments {
                    [option, config_file, ..] if option == "--config" => config_file,
                    _ => arguments.first()?.strip_prefix("--config=")?,
                };
                if let Some(path) = lock_holders.get(&proc_entry.pid) {
                    return Some((path.clone(), Self::open(proc_entry).ok()?));
                }
                let path = Some(proc_entry.cwd().unwrap_or_default().join(config_file))
                    .filter(|path| path.is_absolute())?;
                // The path as given still identifies a node whose file is deleted or is a symbolic link.
                let mut paths = path.canonicalize().into_iter().chain([path.clone()]);
                let path = paths.find(|path| path.starts_with(layout.get_directory()))?;
                Some((path, Self::open(proc_entry).ok()?))
            }
            _ => None,
        };
        Ok(procfs::process::all_processes()?.flatten().filter_map(open_node).collect())
    }

    pub(crate) fn get_id(&self) -> i32 {
        self.proc_entry.pid
    }

    /// Lets the process outlive this value.
    pub(crate) fn detach(&mut self) {
        self.child = None;
    }

    /// Does nothing if the process has exited.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(anyhow!(error).context(format!("cannot signal process {}", self.get_id()))),
        }
    }

    pub fn has_exited(&self) -> bool {
        self.wait_for_exit(Instant::now())
    }

    /// Returns whether the process has exited by `deadline`.
    pub(crate) fn wait_for_exit(&self, deadline: Instant) -> bool {
        let poll_pidfd = || {
            let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], timeout.as_ref())
        };
        retry_on_intr(poll_pidfd) == Ok(1)
    }

    /// Returns whether every thread has stopped, so that no system call is in progress.
    pub(crate) fn is_paused(&self) -> Result<bool> {
        Ok(self.proc_entry.tasks()?.flatten().all(|task| task.stat().is_ok_and(|stat| stat.state == 'T')))
    }

    /// Sends SIGKILL and waits for the exit.
    pub(crate) fn kill(&self) -> Result<()> {
        self.send_signal(Signal::KILL)?;
        let has_exited = self.wait_for_exit(Instant::now() + KILL_TIMEOUT);
        ensure!(has_exited, "process {} has not exited {KILL_TIMEOUT:?} after SIGKILL", self.get_id());
        Ok(())
    }

    /// Returns the wait status of an exited child, without reaping it. `/proc` shows 0 for one that is not dumpable.
    pub fn read_exit_status(&self) -> Option<ExitStatus> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::PidFd(self.pidfd.as_fd()), options).ok()??;
        status.exit_status().map(|code| code << 8).or(status.terminating_signal()).map(ExitStatus::from_raw)
    }

    /// Returns the instance of a packaged systemd unit that runs this process.
    pub(crate) fn find_service(&self) -> Option<String> {
        let groups = self.proc_entry.cgroups().ok()?.0;
        let mut names = groups.iter().filter_map(|group| group.pathname.rsplit('/').next());
        names.find(|name| SERVICE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))).map(str::to_owned)
    }

    pub fn read_cpu_time(&self) -> Option<Duration> {
        read_cpu_time(&self.proc_entry)
    }

    pub fn read_peak_memory_bytes(&self) -> Option<u64> {
        read_peak_memory_bytes(&self.proc_entry)
    }
}

/// Maps each process that has locked a node's data directory to that node's configuration file.
///
/// A node is not dumpable, so only root can resolve a relative `--config` against its working directory.
fn find_lock_holders(layout: &Layout) -> HashMap<i32, PathBuf> {
    let locks = procfs::locks().unwrap_or_default().into_iter();
    let holders: HashMap<_, _> =
        locks.filter_map(|lock| Some(((makedev(lock.devmaj, lock.devmin), lock.inode), lock.pid?))).collect();
    let find_holder = |name: String| {
        let metadata = layout.get_data_directory(&name).metadata().ok()?;
        Some((*holders.get(&(metadata.dev(), metadata.ino()))?, layout.get_config_file(&name)))
    };
    list_file_stems(layout, Layout::NODES_DIRECTORY).into_iter().filter_map(find_holder).collect()
}

/// Returns the user and system time of all threads.
pub fn read_cpu_time(proc_entry: &procfs::process::Process) -> Option<Duration> {
    let stat = proc_entry.stat().ok()?;
    Some(Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()))
}

/// Returns the peak resident set size, which the kernel reports only until the process exits.
pub fn read_peak_memory_bytes(proc_entry: &procfs::process::Process) -> Option<u64> {
    Some(proc_entry.status().ok()?.vmhwm? * 1024)
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Describes the unexpected exit of node `name`, with the end of its log.
pub fn create_exit_error(layout: &Layout, name: &str, process: &Process) -> anyhow::Error {
    let log_path = layout.get_log_file(name);
    let status = process.read_exit_status().map_or("status unknown".into(), |status| status.to_string());
    let log_tail = read_tail(&log_path).unwrap_or_else(|error| format!("(unreadable: {error})"));
    anyhow!("{name} has exited ({status}). {} ends with:\n{}", log_path.display(), log_tail.trim_end())
}

fn read_tail(path: &Path) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut tail = Vec::new();
    file.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).into_owned())
}
