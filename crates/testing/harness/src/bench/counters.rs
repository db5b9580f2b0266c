//! Reads the kernel's counters of the network's processes and of the machine.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, time::Instant};

use anyhow::{Context, Result};
use procfs::{Current, CurrentSI, KernelStats, LoadAverage, process::Process};

use crate::{
    network::{Network, read_cpu_time, read_peak_memory_bytes},
    replay::REPLAY_ROLE,
};

const LOOPBACK_INTERFACE: &str = "lo";
/// The unit of `/proc/diskstats` and of a file's block count, on every device.
const SECTOR_BYTES: u64 = 512;

/// The totals of one role's processes since they started.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoleCounters {
    pub process_count: usize,
    pub cpu_seconds: f64,
    /// The largest peak resident size of one process.
    pub peak_memory_bytes: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Counters {
    pub time: Instant,
    pub roles: BTreeMap<String, RoleCounters>,
    /// This field and those below cover every process on the machine.
    pub machine_cpu_seconds: f64,
    pub loopback_bytes: u64,
    /// Of the network's disk. `None` unless its file system is on one block device.
    pub written_bytes: Option<u64>,
    /// The cache flushes of that disk, of which one may serve concurrent syncs.
    pub flush_count: Option<u64>,
    pub load_average: f32,
}

impl Counters {
    /// Blocks while it reads two files for each process.
    pub fn read(network: &Network) -> Result<Self> {
        let time = Instant::now();
        let process = Process::myself()?;
        let replay_usage = (
            REPLAY_ROLE.to_owned(),
            read_cpu_time(&process).unwrap_or_default(),
            read_peak_memory_bytes(&process).unwrap_or(0),
        );
        let nodes = network.measure_usage().into_iter().filter(|node| !network.is_remote(&node.name));
        let usages = nodes.map(|node| (node.role.to_string(), node.cpu_time, node.peak_memory_bytes));
        let mut roles = BTreeMap::<String, RoleCounters>::new();
        for (role, cpu_time, peak_memory_bytes) in usages.chain([replay_usage]) {
            let counters = roles.entry(role).or_default();
            counters.process_count += 1;
            counters.cpu_seconds += cpu_time.as_secs_f64();
            counters.peak_memory_bytes = counters.peak_memory_bytes.max(peak_memory_bytes);
        }

        let cpu = KernelStats::current()?.total;
        let busy_ticks = cpu.user + cpu.nice + cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
        let interfaces = procfs::net::dev_status()?;
        let loopback = interfaces.get(LOOPBACK_INTERFACE).context("the machine has no loopback interface")?;
        let device = fs::metadata(network.get_layout().get_directory())?.dev();
        let disk = (procfs::diskstats()?.into_iter())
            .find(|disk| rustix::fs::makedev(disk.major as u32, disk.minor as u32) == device);
        Ok(Self {
            time,
            roles,
            machine_cpu_seconds: busy_ticks as f64 / procfs::ticks_per_second() as f64,
            loopback_bytes: loopback.sent_bytes,
            written_bytes: disk.as_ref().map(|disk| disk.sectors_written * SECTOR_BYTES),
            flush_count: disk.and_then(|disk| disk.flushes),
            load_average: LoadAverage::current()?.one,
        })
    }

    pub fn sum_cpu_seconds(&self) -> f64 {
        self.roles.values().map(|role| role.cpu_seconds).sum()
    }
}

/// Returns the disk space that the nodes' data directories take, by role.
pub(super) fn measure_stored_bytes(network: &Network) -> BTreeMap<String, u64> {
    let mut stored_bytes = BTreeMap::new();
    for process in network.get_endpoints().list_processes() {
        let directory = network.get_layout().get_data_directory(&process.name);
        *stored_bytes.entry(process.node.role.to_string()).or_default() +=
            measure_directory_bytes(&directory);
    }
    stored_bytes
}

/// Skips the entries that a running node deletes meanwhile.
fn measure_directory_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * SECTOR_BYTES),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
