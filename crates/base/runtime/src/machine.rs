//! The contract between a synchronous core and whatever drives it: the socket driver or a simulator.
//!
//! A core reads no clock, socket, file or entropy source. Its constructor takes a seed and the entries recovered
//! from its log, and everything else arrives as an [`Input`].

use vireo_crypto::PublicKey;
use vireo_metrics::Report;
use vireo_protocol::{
    Header,
    wire::{Envelope, Outbox},
};

use crate::CpuPressure;

/// Every `now_ms` is on a monotonic clock that starts at zero when the process does.
pub trait Core {
    /// The result of a job or of a log operation.
    type Completion: Send + 'static;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: Input<Self::Completion>,
        effects: &mut Effects<Self::Completion>,
    );

    /// Handles due timers and sends what the preceding inputs have accumulated.
    ///
    /// It runs at start, after each burst of inputs, and when [`Core::get_next_deadline_ms`] passes.
    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Self::Completion>);

    /// Zero means that the core has divided its work, and continues once it has had the inputs that are waiting.
    fn get_next_deadline_ms(&self) -> Option<u64>;

    /// Returns whether the core has caught up and serves requests.
    fn is_ready(&self) -> bool;

    /// Returns the highest certified header that the core has verified.
    fn get_ledger_header(&self) -> Option<&Header> {
        None
    }

    /// Returns the highest header on which the core's state depends. It can be above the one that the node shows.
    fn get_held_header(&self) -> Option<&Header> {
        self.get_ledger_header()
    }

    /// Returns how much of its lease a gateway needs to send `envelope` to a venue or to the ledger.
    fn get_lease_requirement(_envelope: &Envelope) -> LeaseRequirement
    where
        Self: Sized,
    {
        LeaseRequirement::Quorum
    }

    /// Tells the core, before its inputs and its [`Core::advance`], whether the driver drops the messages that need
    /// [`LeaseRequirement::Reservation`].
    fn set_fenced(&mut self, _is_fenced: bool) {}

    /// Tells the core, before its [`Core::advance`], how short of CPU time its machine is. It starts at [`CpuPressure::NONE`].
    fn set_cpu_pressure(&mut self, _pressure: CpuPressure) {}

    /// Copies the core's counts for a scrape. It must not scan anything that grows with the load.
    fn report_metrics(&self, _now_ms: u64, _report: &mut Report) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseRequirement {
    /// The message could undo another process's final answer.
    Quorum,
    /// The message only answers a request, so it also leaves while too few other nodes remain for a quorum.
    Reservation,
    /// The message commits no member to anything.
    None,
}

#[derive(Debug)]
pub enum Input<C> {
    Message(Envelope),
    /// A connection to the peer is established. Messages sent on an earlier one may have been lost.
    Connected(PublicKey),
    /// The connection to the peer has closed, or dialing it has failed.
    Disconnected(PublicKey),
    Completed(C),
}

/// An urgent job never waits for a normal one, and gets more of a busy CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Urgent,
    Normal,
    /// Runs on the core's own thread, for a job that costs less than waking a worker and then the core.
    Inline,
}

/// A deterministic computation for a worker thread. Jobs complete in any order.
pub struct Job<C> {
    pub priority: Priority,
    pub run: Box<dyn FnOnce() -> C + Send>,
}

/// Log commands take effect in order. A storage error stops the process.
pub enum LogCommand<C> {
    /// Appends `entry`, which recovery returns until it is pruned. With `on_synced`, it and every earlier entry
    /// are synced before that completion is delivered.
    Append { entry: Vec<u8>, retention_key: u64, on_synced: Option<C> },
    /// Permits the deletion of every entry whose `retention_key` is below the given one. Every earlier entry is
    /// synced first.
    Prune { below_retention_key: u64 },
    /// Adds or replaces `rows` atomically, after every earlier entry is synced. When `on_stored` is delivered, they are durable
    /// and the core's [`crate::TableReader`] returns them. Only a core that has one may use this.
    PutRows { rows: std::sync::Arc<crate::Rows>, on_stored: C },
}

/// What a core asks its driver to do.
pub struct Effects<C> {
    pub outbox: Outbox,
    pub jobs: Vec<Job<C>>,
    pub log_commands: Vec<LogCommand<C>>,
}

impl<C> Default for Effects<C> {
    fn default() -> Self {
        Self { outbox: Outbox::default(), jobs: Vec::new(), log_commands: Vec::new() }
    }
}

impl<C> Effects<C> {
    pub fn spawn_job(&mut self, priority: Priority, run: impl FnOnce() -> C + Send + 'static) {
        self.jobs.push(Job { priority, run: Box::new(run) });
    }

    pub fn append_entry(&mut self, entry: Vec<u8>, retention_key: u64, on_synced: Option<C>) {
        self.log_commands.push(LogCommand::Append { entry, retention_key, on_synced });
    }

    pub fn prune_log(&mut self, below_retention_key: u64) {
        self.log_commands.push(LogCommand::Prune { below_retention_key });
    }
}
