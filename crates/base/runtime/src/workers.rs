//! Worker threads with two priorities.

use std::{io, time::Duration};

use rustix::process::{getpriority_process, setpriority_process};
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc::UnboundedSender,
};

use crate::{Job, Priority, monitor::process::measure_job};

/// How much nicer than its process a thread for normal jobs is, which gives it about a fifth of the weight.
///
/// When the CPUs are saturated, work then queues in the batched cryptography, where a longer queue makes larger
/// and cheaper batches. Votes, acknowledgements and receipts stay prompt, so timeouts do not add more work.
const NORMAL_JOB_NICENESS: i32 = 7;
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(600);

/// Tokio's pool for blocking calls. It starts a thread only when all others are busy, and an idle thread does not spin.
struct ThreadPool(Option<Runtime>);

impl ThreadPool {
    fn new(name: &str, max_thread_count: usize, initialize_thread: fn()) -> io::Result<Self> {
        let runtime = (Builder::new_current_thread().max_blocking_threads(max_thread_count))
            .thread_name(name)
            .thread_keep_alive(IDLE_THREAD_TIMEOUT)
            .on_thread_start(initialize_thread)
            .build()?;
        Ok(Self(Some(runtime)))
    }

    fn spawn_job(&self, run: impl FnOnce() + Send + 'static) {
        self.0.as_ref().expect("only drop takes the runtime").spawn_blocking(run);
    }
}

impl Drop for ThreadPool {
    /// Does not wait for running jobs, which an asynchronous caller could not.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// A thread pool for each priority. The core bounds its outstanding jobs.
pub struct Workers<C> {
    urgent_pool: ThreadPool,
    normal_pool: ThreadPool,
    completion_sender: UnboundedSender<C>,
}

/// Gives the calling thread the priority of normal jobs. On Linux, niceness belongs to a thread.
pub fn lower_thread_priority() {
    let result = getpriority_process(None)
        .and_then(|niceness| setpriority_process(None, niceness + NORMAL_JOB_NICENESS));
    if let Err(error) = result {
        tracing::warn!(%error, "cannot lower a thread's priority");
    }
}

impl<C: Send + 'static> Workers<C> {
    /// Uses up to `thread_count` threads for each priority.
    pub fn start(thread_count: usize, completion_sender: UnboundedSender<C>) -> io::Result<Self> {
        Ok(Self {
            urgent_pool: ThreadPool::new("urgent", thread_count, || {})?,
            normal_pool: ThreadPool::new("worker", thread_count, lower_thread_priority)?,
            completion_sender,
        })
    }

    /// Jobs of one priority start in the order of submission.
    pub fn submit_job(&self, job: Job<C>) {
        let pool = match job.priority {
            Priority::Urgent => &self.urgent_pool,
            Priority::Normal => &self.normal_pool,
            Priority::Inline => return drop(self.completion_sender.send((job.run)())),
        };
        let completion_sender = self.completion_sender.clone();
        let run = measure_job(job.priority, job.run);
        // The receiver is closed only during shutdown.
        pool.spawn_job(move || drop(completion_sender.send(run())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_an_inline_job_on_the_calling_thread() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let workers = Workers::start(1, sender).unwrap();
        workers.submit_job(Job { priority: Priority::Inline, run: Box::new(|| std::thread::current().id()) });
        assert_eq!(receiver.try_recv(), Ok(std::thread::current().id()));
    }

    #[test]
    fn run_an_urgent_job_while_normal_jobs_occupy_their_nicer_pool() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let workers = Workers::start(1, sender).unwrap();
        let (release_sender, release_receiver) = std::sync::mpsc::channel();
        let get_niceness = || getpriority_process(None).unwrap();
        let run_normal = move || release_receiver.recv().map(|()| get_niceness()).unwrap();
        workers.submit_job(Job { priority: Priority::Normal, run: Box::new(run_normal) });
        workers.submit_job(Job { priority: Priority::Urgent, run: Box::new(get_niceness) });
        let niceness = getpriority_process(None).unwrap();
        assert_eq!(receiver.blocking_recv(), Some(niceness));
        release_sender.send(()).unwrap();
        assert_eq!(receiver.blocking_recv(), Some((niceness + NORMAL_JOB_NICENESS).min(19)));
    }
}
