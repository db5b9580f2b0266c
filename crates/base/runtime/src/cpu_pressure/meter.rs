//! Samples the kernel's counters for the process's [`Controller`], on the threads that ask for the pressure.
//!
//! A counter that the kernel does not provide counts as idle.

use std::{
    cell::Cell,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use procfs::{
    CpuTime, CurrentSI, FromRead, KernelStats,
    process::{Process, Schedstat},
};

use super::{
    CpuPressure,
    controller::{Controller, Utilization},
};

const SAMPLING_PERIOD: Duration = Duration::from_millis(250);
/// The period of a process whose threads stay below [`MIN_ACTIVE_SHARE`]. A sample takes about 0.1 ms, which at the
/// shorter period would be an eighth of an idle node's CPU time.
const IDLE_SAMPLING_PERIOD: Duration = Duration::from_secs(2);
const MIN_ACTIVE_SHARE: f64 = 0.01;

static METER: Mutex<Meter> = Mutex::new(Meter::IDLE);
/// A copy of the pressure in [`METER`], for readers between samples.
static PERCENT: AtomicU64 = AtomicU64::new(0);
/// Inclusive ranges of CPU indexes.
static ALLOWED_CPUS: LazyLock<Option<Vec<(u32, u32)>>> =
    LazyLock::new(|| Process::myself().ok()?.status().ok()?.cpus_allowed_list);

thread_local! {
    /// The time of the thread's last sample, and the result of [`read_runnable_time`] then.
    static THREAD_SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Returns the pressure of this process. The calling thread's own utilization counts towards it.
///
/// At most four calls a second read the kernel's counters, and the others only the clock. A core never calls this: it gets the
/// result through [`crate::Core::set_cpu_pressure`].
pub fn measure_cpu_pressure() -> CpuPressure {
    let (now, previous) = (Instant::now(), THREAD_SAMPLE.get());
    if previous.is_none_or(|(sampled_at, _)| now - sampled_at >= SAMPLING_PERIOD) {
        let runnable_time = read_runnable_time();
        THREAD_SAMPLE.set(Some((now, runnable_time)));
        let thread_share = previous.map_or(0.0, |(sampled_at, previous_time)| {
            runnable_time.saturating_sub(previous_time).div_duration_f64(now - sampled_at)
        });
        let mut meter = METER.lock();
        meter.record_sample(now, thread_share, read_machine_ticks);
        PERCENT.store(meter.controller.get_pressure().get_percent(), Ordering::Relaxed);
    }
    CpuPressure::from_percent(PERCENT.load(Ordering::Relaxed))
}

#[derive(Clone, Copy, Debug, Default)]
struct MachineTicks {
    busy_count: u64,
    idle_count: u64,
}

struct Meter {
    controller: Controller,
    sample: Option<(Instant, MachineTicks)>,
    /// The highest utilization that a thread has reported since `sample`.
    max_thread_share: f64,
}

impl Meter {
    const IDLE: Self = Self { controller: Controller::IDLE, sample: None, max_thread_share: 0.0 };

    fn record_sample(&mut self, now: Instant, thread_share: f64, read_ticks: impl FnOnce() -> MachineTicks) {
        self.max_thread_share = self.max_thread_share.max(thread_share);
        let period =
            if self.max_thread_share < MIN_ACTIVE_SHARE { IDLE_SAMPLING_PERIOD } else { SAMPLING_PERIOD };
        if self.sample.is_some_and(|(sampled_at, _)| now - sampled_at < period) {
            return;
        }
        let ticks = read_ticks();
        let Some((sampled_at, previous)) = self.sample.replace((now, ticks)) else { return };
        let busy_count = ticks.busy_count.saturating_sub(previous.busy_count);
        let total_count = busy_count + ticks.idle_count.saturating_sub(previous.idle_count);
        let utilization = Utilization {
            machine: busy_count as f64 / total_count.max(1) as f64,
            thread: std::mem::take(&mut self.max_thread_share),
        };
        self.controller = self.controller.apply_sample(utilization, now - sampled_at);
    }
}

/// Returns how long the calling thread has run or waited for a CPU.
fn read_runnable_time() -> Duration {
    Schedstat::from_file("/proc/thread-self/schedstat")
        .map_or(Duration::ZERO, |times| Duration::from_nanos(times.sum_exec_runtime + times.run_delay))
}

/// Leaves out stolen time, so that the utilization is a share of what the host has provided.
fn read_machine_ticks() -> MachineTicks {
    let is_allowed = |index: u32| {
        ALLOWED_CPUS
            .as_ref()
            .is_none_or(|ranges| ranges.iter().any(|&(first, last)| (first..=last).contains(&index)))
    };
    let cpu_times = KernelStats::current().map(|stats| stats.cpu_time).unwrap_or_default();
    let mut ticks = MachineTicks::default();
    for (time, _) in cpu_times.iter().zip(0..).filter(|(_, index)| is_allowed(*index)) {
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, .. } = *time;
        ticks.busy_count += user + nice + system + irq.unwrap_or(0) + softirq.unwrap_or(0);
        ticks.idle_count += idle + iowait.unwrap_or(0);
    }
    ticks
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pressure after ten seconds in which two threads take turns to sample.
    fn compute_pressure(thread_shares: [f64; 2], busy_count: u64, idle_count: u64) -> CpuPressure {
        let start = Instant::now();
        let mut meter = Meter::IDLE;
        for (index, thread_share) in (0..80).zip(thread_shares.into_iter().cycle()) {
            let ticks = MachineTicks { busy_count: busy_count * index, idle_count: idle_count * index };
            meter.record_sample(start + SAMPLING_PERIOD / 2 * index as u32, thread_share, || ticks);
        }
        meter.controller.get_pressure()
    }

    #[test]
    fn follow_the_machine_and_the_busiest_thread() {
        assert_eq!(compute_pressure([0.1, 0.1], 10, 90), CpuPressure::NONE);
        assert_eq!(compute_pressure([0.1, 0.1], 100, 0), CpuPressure::MAX);
        assert_eq!(compute_pressure([1.0, 0.1], 10, 90), CpuPressure::MAX);
        assert_eq!(compute_pressure([0.1, 1.0], 10, 90), CpuPressure::MAX);
    }

    #[test]
    fn read_the_machine_less_often_while_the_threads_are_idle() {
        for (thread_share, expected_count) in [(0.0, 2), (MIN_ACTIVE_SHARE, 16)] {
            let (start, mut read_count) = (Instant::now(), 0);
            let mut meter = Meter::IDLE;
            for index in 0..16 {
                meter.record_sample(start + SAMPLING_PERIOD * index, thread_share, || {
                    read_count += 1;
                    MachineTicks::default()
                });
            }
            assert_eq!(read_count, expected_count);
        }
    }

    #[test]
    fn report_no_pressure_without_counters() {
        assert_eq!(compute_pressure([0.0, 0.0], 0, 0), CpuPressure::NONE);
    }

    #[test]
    fn report_high_pressure_on_a_thread_that_never_sleeps() {
        let deadline = Instant::now() + Duration::from_secs(60);
        while measure_cpu_pressure().get_percent() < 75 {
            assert!(Instant::now() < deadline, "the pressure is {:?}", measure_cpu_pressure());
        }
    }
}
