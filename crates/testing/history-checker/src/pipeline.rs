//! Overlaps a parallel stage with a sequential one, in bounded memory.

use std::{panic::resume_unwind, sync::mpsc, thread};

use anyhow::Result;
use rayon::prelude::*;

/// Runs both functions on threads outside the rayon pool, so that neither waits for a worker.
pub(crate) fn run_concurrently<A: Send, B>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B,
) -> (A, B) {
    thread::scope(|scope| {
        let (handle, second_result) = (scope.spawn(first), second());
        (handle.join().unwrap_or_else(|payload| resume_unwind(payload)), second_result)
    })
}

/// Maps the items of each window in parallel, and passes the windows to `consume_window` in order.
///
/// At most three windows are in memory at a time.
pub(crate) fn process_windows<T: Send, U: Send>(
    windows: impl Iterator<Item = Result<Vec<T>>> + Send,
    map_item: impl Fn(T) -> Result<U> + Send + Sync,
    mut consume_window: impl FnMut(Vec<U>),
) -> Result<()> {
    let (sender, receiver) = mpsc::sync_channel(1);
    let produce_windows = move || {
        for window in windows {
            sender.send(window?.into_par_iter().with_max_len(1).map(&map_item).collect::<Result<_>>()?).ok();
        }
        Ok(())
    };
    run_concurrently(produce_windows, move || receiver.into_iter().for_each(&mut consume_window)).0
}
