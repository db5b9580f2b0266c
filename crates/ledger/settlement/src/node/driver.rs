//! The event loop that feeds the replica and carries out its commands.

use std::{
    sync::{Arc, mpsc as std_mpsc},
    time::Duration,
};

use anyhow::anyhow;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};
use vireo_crypto::Digest;
use vireo_runtime::{Job, Probe, WallClock, Workers, measure_cpu_pressure};

use super::{Shared, consensus::BlockDigest, metrics::NodeMetrics};
use crate::{BlockLogCommand, Command, Effects, Input, Now, Replica, StoreCommand, SubmissionLogCommand};

/// The most network inputs between two calls of [`Replica::advance`].
const MAX_INPUTS_PER_BURST: usize = 256;

/// Where the replica's answer to a request of Simplex goes.
pub(super) enum Responder {
    Proposal(oneshot::Sender<BlockDigest>),
    Vote(oneshot::Sender<bool>),
}

impl Responder {
    /// A send fails only if Simplex has left the view. Dropping a proposal's responder makes Simplex skip the view.
    fn send_vote(self, digest: Option<Digest>) {
        match (self, digest) {
            (Self::Proposal(sender), Some(digest)) => _ = sender.send(digest.0.into()),
            (Self::Proposal(_), None) => {}
            (Self::Vote(sender), _) => _ = sender.send(digest.is_some()),
        }
    }
}

/// Events from Simplex and from this node's own threads, which produce a bounded number for each command.
pub(super) enum Event {
    Input(Input),
    Request { view: u64, input: Input, responder: Responder },
    Failed(anyhow::Error),
}

pub(super) type EventSender = mpsc::UnboundedSender<Event>;

pub(super) struct Driver {
    pub replica: Replica,
    pub shared: Arc<Shared>,
    pub wall_clock: Arc<dyn WallClock>,
    pub worker_thread_count: usize,
    pub store: std_mpsc::Sender<StoreCommand>,
    pub block_log: std_mpsc::Sender<BlockLogCommand>,
    pub submission_log: std_mpsc::Sender<SubmissionLogCommand>,
}

impl Driver {
    /// Returns only on a failure.
    pub async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Event>,
        mut network_inputs: mpsc::Receiver<Input>,
        mut probes: mpsc::Receiver<Probe>,
    ) -> anyhow::Result<()> {
        let started_at = Instant::now();
        let (completion_sender, mut completions) = mpsc::unbounded_channel();
        let workers = Workers::start(self.worker_thread_count, completion_sender)?;
        let mut pending_request = None;
        let mut burst = Vec::new();
        let mut metrics = NodeMetrics::new(self.shared.clone());
        loop {
            let now = Now {
                monotonic_ms: started_at.elapsed().as_millis() as u64,
                wall_time_ms: self.shared.clock_steps.read_time_ms(&*self.wall_clock),
            };
            let mut effects = Effects::default();
            if let Some(request) = self.shared.clock_steps.take_request() {
                effects.outbox.broadcast(self.shared.configuration.settlement_nodes, &request);
            }
            for event in burst.drain(..) {
                let input = match event {
                    Event::Input(input) => input,
                    Event::Request { view, input, responder } => {
                        pending_request = Some((view, responder));
                        input
                    }
                    Event::Failed(error) => return Err(error),
                };
                metrics.record_input(now, &input);
                self.shared.participation.record_input(&input, self.shared.is_voting());
                if let Input::StoreSynced { certified, .. } = &input
                    && let Some(header) = certified.last()
                    && header.change_count > self.shared.latest.get_configuration().get_change_count()
                {
                    self.shared.latest.certified.notify_one();
                }
                self.replica.handle_input(now, input, &mut effects);
            }
            self.replica.set_cpu_pressure(measure_cpu_pressure());
            self.replica.advance(now, &mut effects);
            self.apply_effects(effects, &workers, &mut pending_request);

            let deadline = started_at + Duration::from_millis(self.replica.get_next_deadline_ms());
            tokio::select! {
                event = events.recv() => burst.push(event.ok_or_else(|| anyhow!("the event channel closed"))?),
                Some(input) = network_inputs.recv() => burst.push(Event::Input(input)),
                Some(input) = completions.recv() => burst.push(Event::Input(input)),
                Some(probe) = probes.recv() => metrics.answer_probe(probe, now.monotonic_ms, &self.shared, &self.replica),
                () = sleep_until(deadline) => {}
            }
            // The first yield polls the sockets, and the second lets the ready ones add their messages to this burst.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
            let queued_inputs =
                std::iter::from_fn(|| network_inputs.try_recv().ok()).take(MAX_INPUTS_PER_BURST);
            burst.extend(queued_inputs.map(Event::Input));
            burst.extend(std::iter::from_fn(|| completions.try_recv().ok()).map(Event::Input));
            burst.extend(std::iter::from_fn(|| events.try_recv().ok()));
        }
    }

    /// A send fails only if its thread has failed, which [`Event::Failed`] reports.
    fn apply_effects(
        &self,
        effects: Effects,
        workers: &Workers<Input>,
        pending_request: &mut Option<(u64, Responder)>,
    ) {
        for envelope in effects.outbox.envelopes {
            self.shared.endpoint.send(envelope);
        }
        for command in effects.commands {
            match command {
                Command::Conclude { view, digest } => {
                    if let Some((_, responder)) = pending_request.take_if(|request| request.0 == view) {
                        if let (Responder::Vote(_), Some(digest)) = (&responder, digest) {
                            self.shared.participation.record_vote(digest);
                        }
                        responder.send_vote(digest);
                    }
                }
                Command::SkipView { view } => self.shared.view_timer.expire_view(view),
                Command::Run(job) => {
                    let (configuration, priority) =
                        (self.shared.latest.get_configuration(), job.get_priority());
                    let run = Box::new(move || job.run(&configuration, &mut rand::rng()));
                    workers.submit_job(Job { priority, run });
                }
                Command::Store(command) => drop(self.store.send(command)),
                Command::SubmissionLog(command) => drop(self.submission_log.send(command)),
                Command::BlockLog(command) => drop(self.block_log.send(command)),
            }
        }
    }
}
