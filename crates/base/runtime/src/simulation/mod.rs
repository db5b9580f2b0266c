//! A seeded, single-threaded driver for any set of cores, on virtual time.
//!
//! The same seed and the same calls give the same run. Each link delivers in order, as a connection does, unless
//! [`Conditions::reorder_probability`] is set. Jobs run inline, and complete after a random delay.

mod node;

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    marker::PhantomData,
    ops::RangeInclusive,
};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_crypto::{PublicKey, Secret};
use vireo_protocol::wire::{Channel, Envelope};

use self::node::{Completion, Disk, Node, Process, erase_effects};
pub use self::node::{DiskCopy, Startup};
use crate::{Core, CpuPressure, Effects, Input};

/// How long after sending to a crashed node the sender sees [`Input::Disconnected`].
const DIAL_FAILURE_DELAY_MS: u64 = 20;

#[derive(Clone, Debug)]
pub struct Conditions {
    pub message_delay_ms: RangeInclusive<u64>,
    pub job_delay_ms: RangeInclusive<u64>,
    pub sync_delay_ms: RangeInclusive<u64>,
    pub loss_probability: f64,
    /// The probability that a message may overtake earlier ones on its link.
    pub reorder_probability: f64,
    pub cpu_pressure: CpuPressure,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            message_delay_ms: 1..=3,
            job_delay_ms: 1..=3,
            sync_delay_ms: 1..=5,
            loss_probability: 0.0,
            reorder_probability: 0.0,
            cpu_pressure: CpuPressure::NONE,
        }
    }
}

/// Names a node, and remembers the type of its core.
pub struct NodeHandle<C> {
    pub key: PublicKey,
    core_type: PhantomData<fn() -> C>,
}

impl<C> Clone for NodeHandle<C> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<C> Copy for NodeHandle<C> {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the condition is false after timeout_ms {timeout_ms}, at time_ms {time_ms} with seed {seed}")]
pub struct SimulationTimeout {
    pub seed: u64,
    pub timeout_ms: u64,
    pub time_ms: u64,
}

enum Event {
    /// `envelope.peer` is the sender.
    Delivery { recipient: PublicKey, envelope: Envelope },
    /// Void unless the process with `process_id` still runs the node with `key`.
    Local { key: PublicKey, process_id: u64, event: LocalEvent },
}

enum LocalEvent {
    Wake,
    Input(Input<Completion>),
    DialFailure(PublicKey),
    Synced { command_count: usize },
}

/// A running process with its disk, which receives nothing until it is attached again.
pub struct DetachedProcess(Option<Process>, Disk);

type MessageFilter = Box<dyn FnMut(&PublicKey, &mut Envelope) -> bool>;

/// A method panics if it is given the key of no node, or needs the core of a crashed one.
pub struct Simulation {
    /// May be changed at any time.
    pub conditions: Conditions,
    seed: u64,
    rng: ChaCha8Rng,
    now_ms: u64,
    /// By time, then in order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    next_id: u64,
    nodes: BTreeMap<PublicKey, Node>,
    /// What has reached each key that is not a node.
    external_inboxes: BTreeMap<PublicKey, Vec<Envelope>>,
    /// The latest delivery time of each sender and recipient.
    link_times_ms: BTreeMap<(PublicKey, PublicKey), u64>,
    /// Holds both orders of each connected pair.
    connections: BTreeSet<(PublicKey, PublicKey)>,
    failing_dials: BTreeSet<(u64, PublicKey)>,
    side_indexes: BTreeMap<PublicKey, usize>,
    message_filter: MessageFilter,
    /// Copies of the messages on each recorded channel.
    recorded_messages: BTreeMap<Channel, Vec<Envelope>>,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        Self {
            conditions: Conditions::default(),
            seed,
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_ms: 0,
            events: BTreeMap::new(),
            next_id: 0,
            nodes: BTreeMap::new(),
            external_inboxes: BTreeMap::new(),
            link_times_ms: BTreeMap::new(),
            connections: BTreeSet::new(),
            failing_dials: BTreeSet::new(),
            side_indexes: BTreeMap::new(),
            message_filter: Box::new(|_, _| true),
            recorded_messages: BTreeMap::new(),
        }
    }

    /// Returns the simulation's time. A core's own `now_ms` counts from its latest start.
    pub fn get_time_ms(&self) -> u64 {
        self.now_ms
    }

    /// Adds and starts a node. `create_core` runs again at each restart.
    pub fn add_node<C: Core + 'static>(
        &mut self,
        key: PublicKey,
        mut create_core: impl FnMut(Startup) -> C + 'static,
    ) -> NodeHandle<C> {
        let create_core = Box::new(move |startup| Box::new(create_core(startup)) as _);
        let previous_node =
            self.nodes.insert(key, Node { create_core, disk: Disk::default(), process: None });
        assert!(previous_node.is_none(), "node {key} already exists");
        self.restart_node(key);
        NodeHandle { key, core_type: PhantomData }
    }

    pub fn get_core<C: Core + 'static>(&self, handle: NodeHandle<C>) -> &C {
        let core: &dyn Any =
            self.nodes[&handle.key].process.as_ref().expect("the node has crashed").core.as_ref();
        core.downcast_ref().expect("the handle has the core's type")
    }

    /// Calls `action` with the core, its `now_ms` and its effects, and advances the core at the next step.
    pub fn call_core<C: Core + 'static, R>(
        &mut self,
        handle: NodeHandle<C>,
        action: impl FnOnce(&mut C, u64, &mut Effects<C::Completion>) -> R,
    ) -> R {
        let (now_ms, mut effects) = (self.now_ms, Effects::default());
        let process = self.get_process(handle.key);
        let core: &mut dyn Any = process.core.as_mut();
        let core = core.downcast_mut().expect("the handle has the core's type");
        let result = action(core, now_ms - process.started_at_ms, &mut effects);
        self.apply_effects(handle.key, erase_effects(effects));
        self.wake_node(handle.key, now_ms);
        result
    }

    /// Sends `envelope` to `envelope.peer` from `sender`, which need not be a node.
    pub fn send_message(&mut self, sender: PublicKey, mut envelope: Envelope) {
        let is_lost = sender != envelope.peer && self.rng.random_bool(self.conditions.loss_probability);
        if !(self.message_filter)(&sender, &mut envelope) || is_lost {
            return;
        }
        self.recorded_messages.entry(envelope.channel).and_modify(|copies| copies.push(envelope.clone()));
        let recipient = std::mem::replace(&mut envelope.peer, sender);
        let mut time_ms = self.now_ms + self.rng.random_range(self.conditions.message_delay_ms.clone());
        if !self.rng.random_bool(self.conditions.reorder_probability) {
            let link_time_ms = self.link_times_ms.entry((sender, recipient)).or_default();
            time_ms = time_ms.max(*link_time_ms);
            *link_time_ms = time_ms;
        }
        self.schedule_event(time_ms, Event::Delivery { recipient, envelope });
    }

    /// Takes the messages that have reached `recipient`, which is not a node. Each `peer` is the sender.
    pub fn take_messages(&mut self, recipient: PublicKey) -> Vec<Envelope> {
        self.external_inboxes.remove(&recipient).unwrap_or_default()
    }

    /// Takes copies of the messages sent on `channel` since the last call. The first call starts the recording.
    pub fn take_recorded_messages(&mut self, channel: Channel) -> Vec<Envelope> {
        std::mem::take(self.recorded_messages.entry(channel).or_default())
    }

    /// Shows every later message to `filter`, with its sender. The filter may alter it, and drops it by
    /// returning `false`.
    pub fn set_message_filter(&mut self, filter: impl FnMut(&PublicKey, &mut Envelope) -> bool + 'static) {
        self.message_filter = Box::new(filter);
    }

    /// Silently drops messages between different `sides`. A key on no side reaches all.
    pub fn set_partition(&mut self, sides: &[&[PublicKey]]) {
        let list_side =
            |(index, side): (usize, &&[PublicKey])| side.iter().map(|&key| (key, index)).collect::<Vec<_>>();
        self.side_indexes = sides.iter().enumerate().flat_map(list_side).collect();
    }

    pub fn heal_partition(&mut self) {
        self.side_indexes.clear();
    }

    /// Closes any connection between two running nodes, as the transport does once a message stays unacknowledged.
    pub fn close_connection(&mut self, key: PublicKey, peer: PublicKey) {
        for (key, peer) in [(key, peer), (peer, key)] {
            if self.connections.remove(&(key, peer)) {
                self.push_input(key, Input::Disconnected(peer));
            }
        }
    }

    /// Stops the core from running. Its inputs accumulate, and its clock goes on.
    pub fn pause_node(&mut self, key: PublicKey) {
        self.get_process(key).is_paused = true;
    }

    pub fn resume_node(&mut self, key: PublicKey) {
        self.get_process(key).is_paused = false;
        self.wake_node(key, self.now_ms);
    }

    /// Destroys the core, its jobs and its connections, and may lose any suffix of its unsynced entries.
    pub fn crash_node(&mut self, key: PublicKey) {
        let node = self.nodes.get_mut(&key).expect("no node has this key");
        node.process = None;
        node.disk.lose_power(&mut self.rng);
        let closed: Vec<_> = self.connections.extract_if(.., |pair| pair.0 == key || pair.1 == key).collect();
        for (peer, _) in closed.into_iter().filter(|pair| pair.1 == key) {
            let time_ms =
                self.link_times_ms.get(&(key, peer)).map_or(self.now_ms, |&time| time.max(self.now_ms));
            self.schedule_local_event(peer, time_ms, LocalEvent::Input(Input::Disconnected(key)));
        }
    }

    /// Crashes the node and empties its log and its table.
    pub fn wipe_node(&mut self, key: PublicKey) {
        self.roll_back_node(key, 0);
        self.get_node(key).disk.rows = Default::default();
    }

    /// Crashes the node and keeps only the first `entry_count` entries of its log. Its table stays newer, as in a backup.
    pub fn roll_back_node(&mut self, key: PublicKey, entry_count: usize) {
        self.crash_node(key);
        self.get_node(key).disk.entries.truncate(entry_count);
    }

    pub fn copy_disk(&self, key: PublicKey) -> DiskCopy {
        self.nodes[&key].disk.create_copy()
    }

    /// Crashes the node and replaces its log with `copy`, which may hold entries that it has pruned since.
    pub fn restore_disk(&mut self, key: PublicKey, copy: DiskCopy) {
        self.crash_node(key);
        self.get_node(key).disk = Disk::from_copy(copy);
    }

    /// Removes every entry that the node has permitted its log to prune, which otherwise happens at random.
    pub fn prune_log(&mut self, key: PublicKey) {
        self.get_node(key).disk.prune_entries();
    }

    /// Starts the node from its log, after crashing it if it is running.
    pub fn restart_node(&mut self, key: PublicKey) {
        self.crash_node(key);
        let (id, started_at_ms, seed) = (self.take_id(), self.now_ms, Secret::generate(&mut self.rng));
        let entries = self.list_synced_entries(key).map(<[u8]>::to_vec).collect::<Vec<_>>().into_iter();
        let node = self.get_node(key);
        let core = (node.create_core)(Startup { seed, entries, table: node.disk.rows.clone() });
        let (inbox, wake_at_ms) = (Vec::new(), None);
        node.process =
            Some(Process { id, core, started_at_ms, inbox, wake_at_ms, is_paused: false, is_syncing: false });
        self.run_burst(key);
    }

    /// Leaves the node crashed and with an empty log, so that a standby can start on its key.
    pub fn detach_process(&mut self, key: PublicKey) -> DetachedProcess {
        let node = self.get_node(key);
        let detached = DetachedProcess(node.process.take(), std::mem::take(&mut node.disk));
        self.crash_node(key);
        detached
    }

    /// Crashes the standby and continues `detached`, whose jobs that were in progress never complete.
    pub fn attach_process(&mut self, key: PublicKey, detached: DetachedProcess) {
        self.crash_node(key);
        let node = self.get_node(key);
        DetachedProcess(node.process, node.disk) = detached;
        let process = self.get_process(key);
        (process.wake_at_ms, process.is_syncing) = (None, false);
        self.start_sync(key);
        self.run_burst(key);
    }

    pub fn is_running(&self, key: PublicKey) -> bool {
        self.nodes[&key].process.is_some()
    }

    pub fn list_synced_entries(&self, key: PublicKey) -> impl ExactSizeIterator<Item = &[u8]> {
        self.nodes[&key].disk.entries.iter().map(|(_, entry)| entry.as_slice())
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while self.run_next_millisecond(end_ms) {}
    }

    /// Runs until `condition` holds. It is checked first, and after each millisecond in which something happens.
    pub fn run_until(
        &mut self,
        timeout_ms: u64,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), SimulationTimeout> {
        let end_ms = self.now_ms + timeout_ms;
        while !condition(self) {
            if !self.run_next_millisecond(end_ms) {
                return Err(SimulationTimeout { seed: self.seed, timeout_ms, time_ms: self.now_ms });
            }
        }
        Ok(())
    }

    /// Handles all events of the earliest time up to `end_ms`. Without any, moves to `end_ms` and returns `false`.
    fn run_next_millisecond(&mut self, end_ms: u64) -> bool {
        let next_time_ms = self.events.keys().next().map(|key| key.0).filter(|&time_ms| time_ms <= end_ms);
        self.now_ms = self.now_ms.max(next_time_ms.unwrap_or(end_ms));
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now_ms) {
            match entry.remove() {
                Event::Delivery { recipient, envelope } => self.deliver_message(recipient, envelope),
                Event::Local { key, process_id, event } if self.get_process_id(key) == Some(process_id) => {
                    self.handle_local_event(key, event);
                }
                Event::Local { .. } => {}
            }
        }
        next_time_ms.is_some()
    }

    fn deliver_message(&mut self, recipient: PublicKey, envelope: Envelope) {
        let sender = envelope.peer;
        if self.side_indexes.get(&sender).zip(self.side_indexes.get(&recipient)).is_some_and(|(a, b)| a != b)
        {
            return;
        }
        let has_crashed = |key| self.nodes.get(key).is_some_and(|node| node.process.is_none());
        if has_crashed(&recipient) {
            if self.get_process_id(sender).is_some_and(|id| self.failing_dials.insert((id, recipient))) {
                let time_ms = self.now_ms + DIAL_FAILURE_DELAY_MS;
                self.schedule_local_event(sender, time_ms, LocalEvent::DialFailure(recipient));
            }
            return;
        }
        if sender != recipient && !has_crashed(&sender) && self.connections.insert((sender, recipient)) {
            self.connections.insert((recipient, sender));
            self.push_input(sender, Input::Connected(recipient));
            self.push_input(recipient, Input::Connected(sender));
        }
        if self.nodes.contains_key(&recipient) {
            self.push_input(recipient, Input::Message(envelope));
        } else {
            self.external_inboxes.entry(recipient).or_default().push(envelope);
        }
    }

    fn handle_local_event(&mut self, key: PublicKey, event: LocalEvent) {
        match event {
            LocalEvent::Wake => {
                let now_ms = self.now_ms;
                let process = self.get_process(key);
                if process.wake_at_ms.take_if(|time_ms| *time_ms == now_ms).is_some() && !process.is_paused {
                    self.run_burst(key);
                }
            }
            LocalEvent::Input(input) => self.push_input(key, input),
            LocalEvent::DialFailure(peer) => {
                let process_id = self.get_process(key).id;
                self.failing_dials.remove(&(process_id, peer));
                if !self.connections.contains(&(key, peer)) {
                    self.push_input(key, Input::Disconnected(peer));
                }
            }
            LocalEvent::Synced { command_count } => {
                let disk = &mut self.nodes.get_mut(&key).expect("the process exists").disk;
                for completion in disk.sync_commands(command_count, &mut self.rng) {
                    self.push_input(key, Input::Completed(completion));
                }
                self.get_process(key).is_syncing = false;
                self.start_sync(key);
            }
        }
    }

    fn run_burst(&mut self, key: PublicKey) {
        let (now_ms, pressure) = (self.now_ms, self.conditions.cpu_pressure);
        let Process { core, inbox, started_at_ms, .. } = self.get_process(key);
        let effects = core.handle_burst(now_ms - *started_at_ms, pressure, std::mem::take(inbox));
        if let Some(time_ms) =
            core.get_deadline_ms().and_then(|deadline_ms| deadline_ms.checked_add(*started_at_ms))
        {
            self.wake_node(key, time_ms.max(now_ms + 1));
        }
        self.apply_effects(key, effects);
    }

    fn apply_effects(&mut self, key: PublicKey, effects: Effects<Completion>) {
        for envelope in effects.outbox.envelopes {
            self.send_message(key, envelope);
        }
        for job in effects.jobs {
            let time_ms = self.now_ms + self.rng.random_range(self.conditions.job_delay_ms.clone());
            self.schedule_local_event(key, time_ms, LocalEvent::Input(Input::Completed((job.run)())));
        }
        if !effects.log_commands.is_empty() {
            self.get_node(key).disk.unsynced_commands.extend(effects.log_commands);
            self.start_sync(key);
        }
    }

    fn start_sync(&mut self, key: PublicKey) {
        let command_count = self.get_node(key).disk.count_awaited_commands();
        if command_count > 0 && !std::mem::replace(&mut self.get_process(key).is_syncing, true) {
            let time_ms = self.now_ms + self.rng.random_range(self.conditions.sync_delay_ms.clone());
            self.schedule_local_event(key, time_ms, LocalEvent::Synced { command_count });
        }
    }

    /// Does nothing unless `key` is a running node.
    fn push_input(&mut self, key: PublicKey, input: Input<Completion>) {
        if self.get_process_id(key).is_some() {
            self.get_process(key).inbox.push(input);
            self.wake_node(key, self.now_ms);
        }
    }

    fn wake_node(&mut self, key: PublicKey, time_ms: u64) {
        let wake_at_ms = &mut self.get_process(key).wake_at_ms;
        if wake_at_ms.is_none_or(|scheduled_ms| time_ms < scheduled_ms) {
            *wake_at_ms = Some(time_ms);
            self.schedule_local_event(key, time_ms, LocalEvent::Wake);
        }
    }

    fn schedule_local_event(&mut self, key: PublicKey, time_ms: u64, event: LocalEvent) {
        if let Some(process_id) = self.get_process_id(key) {
            self.schedule_event(time_ms, Event::Local { key, process_id, event });
        }
    }

    fn schedule_event(&mut self, time_ms: u64, event: Event) {
        let id = self.take_id();
        self.events.insert((time_ms, id), event);
    }

    fn take_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn get_node(&mut self, key: PublicKey) -> &mut Node {
        self.nodes.get_mut(&key).expect("no node has this key")
    }

    fn get_process(&mut self, key: PublicKey) -> &mut Process {
        self.get_node(key).process.as_mut().expect("the node has crashed")
    }

    fn get_process_id(&self, key: PublicKey) -> Option<u64> {
        Some(self.nodes.get(&key)?.process.as_ref()?.id)
    }
}
