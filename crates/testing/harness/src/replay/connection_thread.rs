//! A thread that carries some of a replay's connections, and serves them in batches.
//!
//! Waking a thread for each message costs more than handling the message. This thread is never woken: it sleeps for
//! a fixed interval, and then handles everything that has become ready. `journal/replay.md` has the measurements.

use std::{
    io,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot::{self, error::TryRecvError},
    task::yield_now,
};

/// The time between the steps of each of a replay's threads. The delay counts towards the measured latencies.
const STEP_INTERVAL: Duration = Duration::from_millis(3);
/// Enough that one yield runs every ready task.
const MAX_TASK_POLLS_PER_YIELD: u32 = 4096;

/// Blocks until the step that started at `step_start` has lasted for [`STEP_INTERVAL`].
pub(super) fn finish_step(step_start: Instant) {
    thread::sleep(STEP_INTERVAL.saturating_sub(step_start.elapsed()));
}

/// Dropping it ends the thread and its tasks.
pub(super) struct ConnectionThread {
    pub runtime: Handle,
    /// The thread stops once the sender is dropped.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl ConnectionThread {
    pub fn spawn() -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().enable_all().event_interval(MAX_TASK_POLLS_PER_YIELD).build()?;
        let (handle, (stop_sender, mut stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        let run_steps = async move {
            while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                let step_start = Instant::now();
                // The first yield sends the new calls and polls the sockets. The second handles what has arrived.
                yield_now().await;
                yield_now().await;
                finish_step(step_start);
            }
        };
        let thread =
            thread::Builder::new().name("connections".into()).spawn(move || runtime.block_on(run_steps))?;
        Ok(Self { runtime: handle, running: Some((stop_sender, thread)) })
    }
}

impl Drop for ConnectionThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            // A panic of the thread has been printed already, and has failed every call.
            let _ = thread.join();
        }
    }
}
