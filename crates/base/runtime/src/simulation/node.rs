//! One simulated process, with the type of its core erased.

use std::{any::Any, collections::VecDeque, sync::Arc};

use parking_lot::RwLock;
use rand::{Rng, RngExt};
use vireo_crypto::{Secret, SigningKey};
use vireo_protocol::Configuration;

use crate::{
    Core, CpuPressure, Effects, Input, LogCommand, NodeContext, RecoveredEntries, Rows, TableReader,
};

/// What a simulated node starts from.
pub struct Startup {
    /// Different at every start, and determined by the simulation's seed.
    pub seed: Secret,
    pub entries: RecoveredEntries,
    pub table: Arc<dyn TableReader>,
}

impl Startup {
    /// Returns what [`crate::run_node`] passes to the node that holds `secret`.
    pub fn into_context(self, secret: Secret, configuration: Arc<Configuration>) -> NodeContext {
        let Self { seed, entries, .. } = self;
        NodeContext { signing_key: SigningKey::from_secret(&secret), secret, configuration, seed, entries }
    }
}

pub(super) type Completion = Box<dyn Any + Send>;

pub(super) trait ErasedCore: Any {
    /// Handles `inputs` as one burst, and then advances.
    fn handle_burst(
        &mut self,
        now_ms: u64,
        pressure: CpuPressure,
        inputs: Vec<Input<Completion>>,
    ) -> Effects<Completion>;

    fn get_deadline_ms(&self) -> Option<u64>;
}

impl<C: Core + 'static> ErasedCore for C {
    fn handle_burst(
        &mut self,
        now_ms: u64,
        pressure: CpuPressure,
        inputs: Vec<Input<Completion>>,
    ) -> Effects<Completion> {
        let mut effects = Effects::default();
        for input in inputs {
            let input = match input {
                Input::Message(envelope) => Input::Message(envelope),
                Input::Connected(peer) => Input::Connected(peer),
                Input::Disconnected(peer) => Input::Disconnected(peer),
                Input::Completed(value) => {
                    Input::Completed(*value.downcast().expect("it came from this core"))
                }
            };
            self.handle_input(now_ms, input, &mut effects);
        }
        self.set_cpu_pressure(pressure);
        self.advance(now_ms, &mut effects);
        erase_effects(effects)
    }

    fn get_deadline_ms(&self) -> Option<u64> {
        self.get_next_deadline_ms()
    }
}

pub(super) fn erase_effects<C: Send + 'static>(effects: Effects<C>) -> Effects<Completion> {
    let erase = |value: C| Box::new(value) as Completion;
    let mut erased = Effects { outbox: effects.outbox, ..Effects::default() };
    for job in effects.jobs {
        erased.spawn_job(job.priority, move || erase((job.run)()));
    }
    for command in effects.log_commands {
        match command {
            LogCommand::Append { entry, retention_key, on_synced } => {
                erased.append_entry(entry, retention_key, on_synced.map(erase));
            }
            LogCommand::Prune { below_retention_key } => erased.prune_log(below_retention_key),
            LogCommand::PutRows { rows, on_stored } => {
                erased.log_commands.push(LogCommand::PutRows { rows, on_stored: erase(on_stored) });
            }
        }
    }
    erased
}

/// A log that keeps no more than the contract of [`LogCommand`] promises.
#[derive(Default)]
pub(super) struct Disk {
    /// Each with its retention key.
    pub(super) entries: Vec<(u64, Vec<u8>)>,
    pub(super) rows: Arc<RwLock<Rows>>,
    /// The highest retention key below which a synced command has permitted pruning.
    prunable_below_key: u64,
    pub(super) unsynced_commands: VecDeque<LogCommand<Completion>>,
}

/// A node's log and table at one instant, as a copy of its files would hold it.
#[derive(Clone, PartialEq, Eq)]
pub struct DiskCopy {
    entries: Vec<(u64, Vec<u8>)>,
    pub rows: Rows,
}

impl DiskCopy {
    pub fn from_entries(entries: impl IntoIterator<Item = Vec<u8>>) -> Self {
        Self { entries: entries.into_iter().map(|entry| (0, entry)).collect(), rows: Rows::new() }
    }
}

impl Disk {
    pub(super) fn from_copy(DiskCopy { entries, rows }: DiskCopy) -> Self {
        Self { entries, rows: Arc::new(RwLock::new(rows)), ..Self::default() }
    }

    /// A copy reads the page cache, so it includes the unsynced entries.
    pub(super) fn create_copy(&self) -> DiskCopy {
        let unsynced_entries = self.unsynced_commands.iter().filter_map(|command| match command {
            LogCommand::Append { entry, retention_key, .. } => Some((*retention_key, entry.clone())),
            LogCommand::Prune { .. } | LogCommand::PutRows { .. } => None,
        });
        let entries = self.entries.iter().cloned().chain(unsynced_entries).collect();
        DiskCopy { entries, rows: self.rows.read().clone() }
    }

    /// Returns how many commands the next sync must cover.
    pub(super) fn count_awaited_commands(&self) -> usize {
        let is_awaited = |command: &_| !matches!(command, &LogCommand::Append { on_synced: None, .. });
        self.unsynced_commands.iter().rposition(is_awaited).map_or(0, |index| index + 1)
    }

    /// Makes the first `command_count` commands durable. Pruning is only permitted, so it happens at random.
    pub(super) fn sync_commands(&mut self, command_count: usize, rng: &mut impl Rng) -> Vec<Completion> {
        let mut completions = Vec::new();
        for command in self.unsynced_commands.drain(..command_count) {
            match command {
                LogCommand::Append { entry, retention_key, on_synced } => {
                    self.entries.push((retention_key, entry));
                    completions.extend(on_synced);
                }
                LogCommand::Prune { below_retention_key } => {
                    self.prunable_below_key = self.prunable_below_key.max(below_retention_key);
                    if rng.random() {
                        self.entries.retain(|(retention_key, _)| *retention_key >= below_retention_key);
                    }
                }
                LogCommand::PutRows { rows, on_stored } => {
                    self.rows.write().extend(Arc::unwrap_or_clone(rows));
                    completions.push(on_stored);
                }
            }
        }
        completions
    }

    pub(super) fn prune_entries(&mut self) {
        self.entries.retain(|(retention_key, _)| *retention_key >= self.prunable_below_key);
    }

    /// Keeps none of the unsynced commands half of the time, and otherwise a random prefix.
    pub(super) fn lose_power(&mut self, rng: &mut impl Rng) {
        let kept_count = if rng.random() { 0 } else { rng.random_range(0..=self.unsynced_commands.len()) };
        self.sync_commands(kept_count, rng);
        self.unsynced_commands.clear();
    }
}

/// The state that a crash destroys.
pub(super) struct Process {
    /// Distinguishes this start of the node from its others, whose events are void.
    pub(super) id: u64,
    pub(super) core: Box<dyn ErasedCore>,
    pub(super) started_at_ms: u64,
    pub(super) inbox: Vec<Input<Completion>>,
    /// The time of the next burst. A wake-up event for any other time is void.
    pub(super) wake_at_ms: Option<u64>,
    pub(super) is_paused: bool,
    pub(super) is_syncing: bool,
}

pub(super) struct Node {
    pub(super) create_core: Box<dyn FnMut(Startup) -> Box<dyn ErasedCore>>,
    pub(super) disk: Disk,
    pub(super) process: Option<Process>,
}
