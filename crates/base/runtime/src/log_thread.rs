//! The thread that applies a core's log commands, with one sync for all that arrived during the previous one.

use std::{io, sync::mpsc, thread};

use tokio::sync::{mpsc::UnboundedSender, oneshot};

use crate::{Log, LogCommand, LogError};

/// The driver blocks once this many bursts of commands wait for the disk.
const MAX_QUEUED_BURSTS: usize = 16_384;

pub type CommandSender<C> = mpsc::SyncSender<Vec<LogCommand<C>>>;
pub type ExitReceiver = oneshot::Receiver<Result<(), LogError>>;

/// Starts the thread. It exits on a storage error, or after a final sync once the command sender is dropped.
pub fn start_log_thread<C: Send + 'static>(
    log: Log,
    completion_sender: UnboundedSender<C>,
) -> io::Result<(CommandSender<C>, ExitReceiver)> {
    let (command_sender, command_receiver) = mpsc::sync_channel(MAX_QUEUED_BURSTS);
    let (exit_sender, exit_receiver) = oneshot::channel();
    thread::Builder::new()
        .name("log".into())
        .spawn(move || exit_sender.send(apply_commands(log, &command_receiver, &completion_sender)))?;
    Ok((command_sender, exit_receiver))
}

fn apply_commands<C>(
    mut log: Log,
    command_receiver: &mpsc::Receiver<Vec<LogCommand<C>>>,
    completion_sender: &UnboundedSender<C>,
) -> Result<(), LogError> {
    let mut completions = Vec::new();
    while let Ok(first_burst) = command_receiver.recv() {
        let later_bursts = command_receiver.try_iter().take(MAX_QUEUED_BURSTS);
        for command in first_burst.into_iter().chain(later_bursts.flatten()) {
            match command {
                LogCommand::Append { entry, retention_key, on_synced } => {
                    log.append(&entry, retention_key)?;
                    completions.extend(on_synced);
                }
                LogCommand::Prune { below_retention_key } => log.prune(below_retention_key)?,
                LogCommand::PutRows { .. } => unreachable!("this driver gives its core no table"),
            }
        }
        if completions.is_empty() { log.flush() } else { log.sync() }?;
        for completion in completions.drain(..) {
            // The receiver is closed only during shutdown.
            let _ = completion_sender.send(completion);
        }
    }
    log.sync()
}
