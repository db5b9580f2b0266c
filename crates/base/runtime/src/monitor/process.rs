//! The metrics that every process has: its resources, its syncs and its worker threads.

use std::{path::Path, time::Instant};

use parking_lot::Mutex;
use procfs::{ProcResult, process::Process};
use rustix::process::{Resource, getrlimit};
use vireo_metrics::{Histogram, Report};

use crate::{Priority, measure_cpu_pressure};

struct JobTimes {
    queued_count: u64,
    waits: Histogram,
    runs: Histogram,
}

static SYNC_TIMES: Mutex<Histogram> = Mutex::new(Histogram::new());
/// Indexed by [`Priority`].
static JOB_TIMES: Mutex<[JobTimes; 2]> =
    Mutex::new([const { JobTimes { queued_count: 0, waits: Histogram::new(), runs: Histogram::new() } }; 2]);

pub(crate) fn measure_sync<T>(sync: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = sync();
    SYNC_TIMES.lock().record_duration(started_at.elapsed());
    result
}

/// Counts a job as queued, and returns it wrapped so that it records its wait and its run.
pub(crate) fn measure_job<T>(priority: Priority, run: impl FnOnce() -> T) -> impl FnOnce() -> T {
    JOB_TIMES.lock()[priority as usize].queued_count += 1;
    let queued_at = Instant::now();
    move || {
        let started_at = Instant::now();
        let result = run();
        let times = &mut JOB_TIMES.lock()[priority as usize];
        times.queued_count -= 1;
        times.waits.record_duration(started_at - queued_at);
        times.runs.record_duration(started_at.elapsed());
        result
    }
}

pub(super) fn report_metrics(data_directory: &Path, report: &mut Report) {
    report.add_gauges("vireo_version", "Always 1", "version", [(env!("CARGO_PKG_VERSION"), true)]);
    report.add_histogram(
        "vireo_disk_sync_seconds",
        "The duration of a sync of a durable log",
        &SYNC_TIMES.lock(),
    );
    report_jobs(report);
    report.add_gauge(
        "vireo_cpu_pressure",
        "From 0, at which stages start on their input, to 1, at which they collect their largest batches",
        measure_cpu_pressure().get_percent() as f64 / 100.0,
    );
    if let Ok(disk) = rustix::fs::statvfs(data_directory) {
        let (free_bytes, size_bytes) = (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize);
        report.add_gauge("vireo_disk_free_bytes", "The free space for data_directory", free_bytes);
        report.add_gauge("vireo_disk_size_bytes", "The size of that file system", size_bytes);
    }
    if let Err(error) = report_resources(report) {
        tracing::debug!(%error, "cannot read the process's resource usage");
    }
}

fn report_jobs(report: &mut Report) {
    let times = JOB_TIMES.lock();
    let jobs = [("urgent", &times[Priority::Urgent as usize]), ("normal", &times[Priority::Normal as usize])];
    let counts = jobs.map(|(priority, times)| (priority, times.queued_count));
    report.add_gauges("vireo_jobs", "Jobs that wait for a worker thread or run on one", "priority", counts);
    let waits = jobs.map(|(priority, times)| (priority, &times.waits));
    report.add_histograms("vireo_job_wait_seconds", "The wait for a worker thread", "priority", waits);
    let runs = jobs.map(|(priority, times)| (priority, &times.runs));
    report.add_histograms("vireo_job_run_seconds", "The duration of a job", "priority", runs);
}

/// These have the names that Prometheus's own clients use.
fn report_resources(report: &mut Report) -> ProcResult<()> {
    let process = Process::myself()?;
    let stat = process.stat()?;
    let to_seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
    let start_time = procfs::boot_time_secs()? as f64 + to_seconds(stat.starttime);
    report.add_counter(
        "process_cpu_seconds",
        "User and system CPU time",
        to_seconds(stat.utime + stat.stime),
    );
    report.add_gauge("process_resident_memory_bytes", "Resident memory", stat.rss * procfs::page_size());
    report.add_gauge("process_start_time_seconds", "The Unix time at which the process started", start_time);
    report.add_gauge("process_threads", "Threads", stat.num_threads.unsigned_abs());
    report.add_gauge("process_open_fds", "Open file descriptors", process.fd_count()?);
    let max_file_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    report.add_gauge("process_max_fds", "The limit on open file descriptors", max_file_count);
    Ok(())
}
