//! Limits nodes to a percentage of the CPU time that they could otherwise use, by a duty cycle of SIGSTOP and SIGCONT.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender, channel},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;

use crate::network::Network;

/// The default period of a cgroup's `cpu.max`.
const PERIOD: Duration = Duration::from_millis(100);

/// Dropping it resumes its nodes.
#[derive(Default)]
pub(super) struct CpuThrottle {
    cpu_percents: BTreeMap<String, u64>,
    /// The thread exits when the sender is dropped.
    worker: Option<(Sender<()>, JoinHandle<()>)>,
}

impl CpuThrottle {
    /// Throttles exactly the nodes in `cpu_percents`, which must be running, and resumes those that it throttled before.
    pub fn set_limits(&mut self, network: &Arc<Network>, cpu_percents: BTreeMap<String, u64>) -> Result<()> {
        if cpu_percents == self.cpu_percents {
            return Ok(());
        }
        self.stop_worker();
        // This fails for a node that is not a running child process, which the worker would skip.
        cpu_percents.keys().try_for_each(|name| network.resume_node(name))?;
        if !cpu_percents.is_empty() {
            let (network, schedule, (sender, receiver)) =
                (network.clone(), list_resume_offsets(&cpu_percents), channel());
            let builder = thread::Builder::new().name("cpu-throttle".to_owned());
            self.worker =
                Some((sender, builder.spawn(move || run_duty_cycles(&network, &schedule, &receiver))?));
        }
        self.cpu_percents = cpu_percents;
        Ok(())
    }

    fn stop_worker(&mut self) {
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

impl Drop for CpuThrottle {
    fn drop(&mut self) {
        self.stop_worker();
    }
}

/// Returns the offset in each period at which each node resumes, in ascending order.
fn list_resume_offsets(cpu_percents: &BTreeMap<String, u64>) -> Vec<(Duration, String)> {
    let mut offsets: Vec<_> = cpu_percents
        .iter()
        .map(|(name, percent)| (PERIOD * (100 - *percent as u32) / 100, name.clone()))
        .collect();
    offsets.sort();
    offsets
}

/// Returns with every node resumed. A signal fails only for a node that has crashed, which the replay reports.
fn run_duty_cycles(network: &Network, resume_offsets: &[(Duration, String)], stop_receiver: &Receiver<()>) {
    let sleep_until =
        |deadline: Instant| stop_receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
    loop {
        let period_start = Instant::now();
        for (_, name) in resume_offsets {
            let _ = network.pause_node(name);
        }
        for (offset, name) in resume_offsets {
            let _ = sleep_until(period_start + *offset);
            let _ = network.resume_node(name);
        }
        if sleep_until(period_start + PERIOD) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resume_each_node_for_its_percentage_of_the_period() {
        let offsets = list_resume_offsets(&[("a".to_owned(), 10), ("b".to_owned(), 75)].into());
        assert_eq!(offsets, [(PERIOD / 4, "b".to_owned()), (PERIOD * 9 / 10, "a".to_owned())]);
    }
}
