//! Runs a core and its sockets on one thread, so that a message costs no cross-thread wake-up.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, LocalOptions},
    sync::mpsc,
    task::{JoinError, spawn_local},
    time::{Instant, sleep_until},
};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_metrics::Report;
use vireo_protocol::{
    Configuration, LedgerFork,
    wire::{Channel, Envelope},
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent, derive_anonymous_key};

use crate::{
    Core, Effects, Input, Log, MetricsSource, Monitor, NodeConfig, Probe, RecoveredEntries, Role, Status,
    StatusRequest,
    held_header::HeldHeaderWriter,
    lease::Lease,
    linger::Linger,
    log_thread::{CommandSender, start_log_thread},
    wait_for_termination,
    workers::Workers,
};

/// A burst ends at this many inputs or after [`MAX_BURST_DURATION`], so that timers and sends are not starved.
const MAX_BURST_INPUTS: usize = 1024;
const MAX_BURST_DURATION: Duration = Duration::from_millis(5);
/// Keeps any deadline representable as an [`Instant`].
const MAX_DEADLINE_MS: u64 = 1 << 40;
/// From this `worker_thread_count` on, a gateway serves its sockets on another thread. That relieves a busy dealer's core
/// thread, but adds wake-ups, so it needs idle cores. See `journal/separate-machines.md`.
const MIN_WORKERS_FOR_TRANSPORT_THREAD: usize = 6;

/// What a core is constructed from.
pub struct NodeContext {
    pub secret: Secret,
    pub signing_key: SigningKey,
    pub configuration: Arc<Configuration>,
    /// Fresh entropy, different at every start.
    pub seed: Secret,
    /// The entries of the node's log, oldest first.
    pub entries: RecoveredEntries,
}

/// Runs the core that `create_core` returns until SIGTERM or SIGINT, or until its log fails.
///
/// Every node in the addresses file is a trusted peer, in addition to `trusted_peers`.
pub fn run_node<C: Core + 'static>(
    config: &NodeConfig,
    trusted_peers: impl IntoIterator<Item = PublicKey>,
    create_core: impl FnOnce(NodeContext) -> anyhow::Result<C>,
) -> anyhow::Result<()> {
    run_node_with_services(config, trusted_peers, create_core, async |_| Ok(()))
}

/// Like [`run_node`], and also runs `run_services` on the core's thread. An error from it stops the node.
///
/// A service exchanges envelopes with the core through [`Endpoint::connect_local_peer`].
pub fn run_node_with_services<C: Core + 'static>(
    config: &NodeConfig,
    trusted_peers: impl IntoIterator<Item = PublicKey>,
    create_core: impl FnOnce(NodeContext) -> anyhow::Result<C>,
    run_services: impl AsyncFnOnce(Endpoint) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let secret = config.load_secret()?;
    let signing_key = SigningKey::from_secret(&secret);
    let own_key = signing_key.get_public_key();
    let endpoint_config = EndpointConfig {
        anonymous_key: Some(derive_anonymous_key(&secret)),
        listen_address: Some(config.listen_address),
        addresses: config.load_addresses()?.rpc,
        trusted_peers: trusted_peers.into_iter().collect(),
        ..EndpointConfig::new(signing_key.clone())
    };
    let configuration = config.load_configuration()?;
    let _data_lock = config.lock_data_directory()?;
    let monitor = Monitor::start(config)?;
    let (log, entries) = Log::open(config.data_directory.join("log"))?;
    tracing::info!(name = config.name, address = %config.listen_address, entry_count = entries.len(), "starting");
    let seed = Secret::generate(&mut rand::rng());
    let core = create_core(NodeContext {
        secret: secret.clone(),
        signing_key,
        configuration: configuration.clone(),
        seed,
        entries,
    })?;

    let linger = Arc::new(Mutex::new(Linger::new(std::time::Instant::now())));
    let sleep_if_busy = {
        let linger = linger.clone();
        move || std::thread::park_timeout(linger.lock().take_delay(std::time::Instant::now()))
    };
    let runtime = (Builder::new_current_thread().enable_all())
        .on_thread_park(sleep_if_busy)
        .build_local(LocalOptions::default())?;
    let has_transport_thread =
        config.role == Role::Gateway && config.worker_thread_count >= MIN_WORKERS_FOR_TRANSPORT_THREAD;
    let transport_runtime = has_transport_thread
        .then(|| Builder::new_multi_thread().worker_threads(1).thread_name("transport").enable_all().build())
        .transpose()?;
    let transport_handle = transport_runtime.as_ref().map_or(runtime.handle(), |runtime| runtime.handle());
    runtime.block_on(async {
        let termination = wait_for_termination()?;
        let addresses = endpoint_config.addresses.clone();
        let (endpoint, event_receiver) = transport_handle.spawn(Endpoint::start(endpoint_config)).await??;
        endpoint.add_changed_peers(&configuration);
        let (lease, hold_lease) =
            Lease::new(config.role, secret, endpoint.clone(), addresses, configuration.clone());
        let monitored_endpoint = endpoint.clone();
        let _source = MetricsSource::register(move |report| monitored_endpoint.report_metrics(report));
        let (completion_sender, completion_receiver) = mpsc::unbounded_channel();
        let workers = Workers::start(config.worker_thread_count, completion_sender.clone())?;
        let (log_sender, mut log_exit) = start_log_thread(log, completion_sender)?;
        let driver = Driver {
            core,
            effects: Effects::default(),
            started_at: Instant::now(),
            endpoint: endpoint.clone(),
            changes_file: config.get_changes_file(),
            held_header: (config.role == Role::Gateway)
                .then(|| HeldHeaderWriter::start(&config.data_directory, *configuration.get_network_id()))
                .transpose()?,
            event_receiver,
            completion_receiver,
            probe_receiver: monitor.open_probes(),
            workers,
            log_sender,
            linger,
            lease,
            undialed_peers: list_trading_peers(&configuration, config.role, own_key),
        };
        // As a task, the driver queues behind the sockets that are already readable, which lengthens its bursts.
        let mut driver_task = spawn_local(driver.run());
        let result = tokio::select! {
            () = termination => Ok(()),
            Err(error) = hold_lease => Err(error),
            Err(error) = run_services(endpoint) => Err(error),
            result = &mut driver_task => Err(describe_exit(result)),
            log_result = &mut log_exit => {
                log_result?.context("the log has failed")?;
                return Err(describe_exit(driver_task.await));
            }
        };
        driver_task.abort();
        log_exit.await?.context("the log has failed")?;
        tracing::info!(name = config.name, "stopped");
        result
    })
}

fn describe_exit(driver_result: Result<LedgerFork, JoinError>) -> anyhow::Error {
    driver_result.map_or_else(|error| anyhow!(error).context("the core has panicked"), Into::into)
}

/// Returns the peers on an order's path from the node with `own_key`, to which it connects before the first order.
///
/// A dial takes three round trips, which between distant sites outlasts the timeouts that escalate an order.
fn list_trading_peers(configuration: &Configuration, role: Role, own_key: PublicKey) -> Vec<PublicKey> {
    let mut peers = Vec::new();
    for (venue, _) in
        configuration.venues.iter().zip(0..).filter(|(_, id)| configuration.is_venue_active(*id))
    {
        let nodes = [venue.decision_nodes, venue.instruction_nodes].concat();
        if role == Role::Gateway {
            peers.extend(venue.decision_nodes);
        } else if let Some(index) = nodes.iter().position(|key| *key == own_key) {
            // A connection serves both directions.
            peers.extend(&nodes[..index]);
        }
    }
    if role == Role::Instruction {
        peers.extend(configuration.settlement_nodes);
    }
    peers
}

struct Driver<C: Core> {
    core: C,
    effects: Effects<C::Completion>,
    started_at: Instant,
    endpoint: Endpoint,
    changes_file: std::path::PathBuf,
    held_header: Option<HeldHeaderWriter>,
    event_receiver: mpsc::Receiver<TransportEvent>,
    completion_receiver: mpsc::UnboundedReceiver<C::Completion>,
    probe_receiver: mpsc::Receiver<Probe>,
    workers: Workers<C::Completion>,
    log_sender: CommandSender<C::Completion>,
    linger: Arc<Mutex<Linger>>,
    lease: Lease,
    /// Dialed once the core is ready, since by then the rest of the network is usually listening.
    undialed_peers: Vec<PublicKey>,
}

impl<C: Core> Driver<C> {
    async fn run(mut self) -> LedgerFork {
        let mut timer = pin!(sleep_until(self.started_at));
        loop {
            self.lease.wait_until_held().await;
            self.core.set_fenced(self.lease.is_fenced());
            self.core.advance(self.get_time_ms(Instant::now()), &mut self.effects);
            if let Some((writer, header)) = self.held_header.as_ref().zip(self.core.get_held_header()) {
                writer.record_header(header);
            }
            if let Some(fork) = self.effects.outbox.fork {
                return fork;
            }
            self.dispatch_effects();
            if !self.undialed_peers.is_empty() && self.core.is_ready() {
                self.undialed_peers
                    .drain(..)
                    .for_each(|key| self.endpoint.send(Envelope::new(key, &StatusRequest)));
            }
            let deadline_ms = self.core.get_next_deadline_ms().unwrap_or(u64::MAX).min(MAX_DEADLINE_MS);
            if deadline_ms == 0 {
                // The thread does not park before the next `advance`, so nothing else would poll the sockets.
                tokio::task::yield_now().await;
            }
            yield_to_ready_tasks().await;

            let deadline = self.started_at + Duration::from_millis(deadline_ms);
            if timer.deadline() != deadline {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                Some(probe) = self.probe_receiver.recv() => self.answer_probe(probe),
                Some(completion) = self.completion_receiver.recv() => self.handle_burst(Input::Completed(completion)),
                Some(event) = self.event_receiver.recv() => self.handle_burst(event.into()),
                () = &mut timer => {}
            }
        }
    }

    fn answer_probe(&self, probe: Probe) {
        let mut report = Report::default();
        self.core.report_metrics(self.get_time_ms(Instant::now()), &mut report);
        probe.send_answer(self.core.is_ready(), self.core.get_ledger_header(), report);
    }

    fn get_time_ms(&self, instant: Instant) -> u64 {
        (instant - self.started_at).as_millis() as u64
    }

    /// Handles `input` and the inputs that are already waiting. Completions go first, as they free resources.
    fn handle_burst(&mut self, mut input: Input<C::Completion>) {
        self.core.set_fenced(self.lease.is_fenced());
        let burst_started_at = Instant::now();
        let mut now = burst_started_at;
        for input_count in 1.. {
            self.linger.lock().record_input(now.into_std());
            self.handle_input(self.get_time_ms(now), input);
            now = Instant::now();
            if input_count == MAX_BURST_INPUTS || now - burst_started_at >= MAX_BURST_DURATION {
                return;
            }
            let completion = self.completion_receiver.try_recv().map(Input::Completed);
            let Ok(next_input) = completion.or_else(|_| self.event_receiver.try_recv().map(Input::from))
            else {
                return;
            };
            input = next_input;
        }
    }

    fn handle_input(&mut self, now_ms: u64, input: Input<C::Completion>) {
        if let Input::Disconnected(peer) = input {
            self.lease.handle_event(TransportEvent::Disconnected(peer));
        }
        match input {
            Input::Message(envelope) if envelope.channel == Channel::Lease => {
                self.lease.handle_event(TransportEvent::Message(envelope))
            }
            Input::Message(envelope) if envelope.channel == Channel::Status => {
                if envelope.decode::<StatusRequest>().is_ok() {
                    let height = self.core.get_ledger_header().map(|header| header.height);
                    let status = Status { is_ready: self.core.is_ready(), height, abstention: None };
                    self.endpoint.send(Envelope::new(envelope.peer, &status));
                }
            }
            input => self.core.handle_input(now_ms, input, &mut self.effects),
        }
    }

    fn dispatch_effects(&mut self) {
        if !self.effects.log_commands.is_empty() {
            // If the log thread has failed, its exit stops the node.
            let _ = self.log_sender.send(std::mem::take(&mut self.effects.log_commands));
        }
        self.effects.jobs.drain(..).for_each(|job| self.workers.submit_job(job));
        if let Some(configuration) = &self.effects.outbox.configuration {
            self.lease.set_configuration(configuration.clone());
            if let Err(error) = crate::write_changes(&self.changes_file, configuration) {
                // The settlement nodes supply the changes again after a restart.
                tracing::warn!("cannot save the configuration changes: {:#}", anyhow!(error));
            }
        }
        let ledger_height = self.core.get_ledger_header().map(|header| header.height);
        self.lease.filter_envelopes(
            &mut self.effects.outbox.envelopes,
            ledger_height,
            C::get_lease_requirement,
        );
        self.endpoint.send_outbox(&mut self.effects.outbox);
    }
}

impl<C> From<TransportEvent> for Input<C> {
    fn from(event: TransportEvent) -> Self {
        match event {
            TransportEvent::Message(envelope) => Self::Message(envelope),
            TransportEvent::Connected(peer) => Self::Connected(peer),
            TransportEvent::Disconnected(peer) => Self::Disconnected(peer),
        }
    }
}

/// Lets the connection tasks write. Unlike `tokio::task::yield_now`, it does not force a poll of the sockets.
async fn yield_to_ready_tasks() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
