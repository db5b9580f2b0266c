//! A thread that carries some of a replay's connections, and serves them in batches when CPU time is short.
//!
//! Waking a thread for each message costs more than handling the message. Under CPU pressure this thread therefore
//! sleeps once it has no work, and then handles everything that has become ready. `journal/replay.md` has the measurements.

use std::{
    cell::Cell,
    io,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};
use vireo_runtime::measure_cpu_pressure;

/// The time between a thread's steps at full CPU pressure. The delay counts towards the measured latencies.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(8);

thread_local! {
    static STEP_START: Cell<Instant> = Cell::new(Instant::now());
}

fn finish_step() {
    let interval = measure_cpu_pressure().scale_duration(MAX_STEP_INTERVAL);
    thread::sleep(interval.saturating_sub(STEP_START.get().elapsed()));
}

/// Dropping it ends the thread and its tasks.
pub(super) struct ConnectionThread {
    pub runtime: Handle,
    /// The thread stops once the sender is dropped.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl ConnectionThread {
    pub fn spawn() -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(finish_step)
            .on_thread_unpark(|| STEP_START.set(Instant::now()))
            .build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new()
            .name("connections".into())
            .spawn(move || _ = runtime.block_on(stop_receiver))?;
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
