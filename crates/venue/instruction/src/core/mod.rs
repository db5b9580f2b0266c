//! The state machine of an instruction node, which connects its components.

mod changes;
mod ledger;
mod metrics;
mod peers;
mod proving;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_ledger_client::{ClientOptions, LedgerClient};
use vireo_market::messages::{CertificateRequest, CertifiedBatch, ToVenue};
use vireo_protocol::{
    Configuration, Slot, Venue, VenueCommittee, VenueId,
    limits::VENUE_COMMITTEE_SIZE,
    wire::{Channel, Envelope},
};
use vireo_prover::{DefenceResult, Defender, Rotation};
use vireo_runtime::{Budget, Budgets, Core, Effects, Input, Priority};

use self::{changes::KeyShareSource, peers::ReceivedProposal};
use crate::{
    KeyShare,
    backlog::{Backlog, BacklogEvent, BatchId},
    capacity::Capacity,
    liveness::Liveness,
    proposals::Proposals,
    schedule::{Schedule, Time},
    signing::{Coordinator, NoncePool},
    submitter::{ProofResult, Submitter},
};

/// A timer that fires this late means that the process was paused, and that its view is stale. The member then
/// reads its inputs for as long again before it acts on any lease.
const STALL_MS: u64 = 400;
/// What one venue node may send, in bytes. Further messages are dropped undecoded.
const PEER_BUDGET: Budget = Budget { capacity: 128 << 20, period_ms: 1_000 };
/// What a batch or a peer's message counts as at least, since either can cost a signature check: 2,048 a second.
const MIN_MESSAGE_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("key {0} has never been an instruction node")]
    UnknownNode(PublicKey),
    #[error("the key share is not that of member {member_index} of the instruction_key of venue {venue}")]
    WrongKeyShare { venue: VenueId, member_index: usize },
}

/// The result of one of the core's jobs.
pub enum Completion {
    Proof(ProofResult),
    Evidence(DefenceResult),
}

pub struct InstructionCore {
    configuration: Arc<Configuration>,
    venue_id: VenueId,
    venue: Venue,
    member_index: usize,
    node_key: PublicKey,
    /// It is of an earlier group key while [`Self::is_signer`] is false.
    key_share: Arc<KeyShare>,
    /// That of `key_share`.
    group_key: PublicKey,
    key_share_source: Option<KeyShareSource>,
    /// The batches whose certificates name a revision that this member has yet to read, with sender and size.
    early_batches: VecDeque<(PublicKey, CertifiedBatch, usize)>,
    client: LedgerClient,
    is_subscribed: bool,
    /// When to read the venue's state, or `None` while a read is outstanding.
    next_state_read_ms: Option<u64>,
    capacity: Capacity,
    liveness: Liveness,
    /// By sender and channel, so that requests for certificates never displace batches.
    budgets: Budgets<(PublicKey, u8)>,
    backlog: Backlog,
    schedule: Schedule,
    proposals: Proposals,
    /// Each peer's proposals that name a trade whose batch has not arrived yet.
    parked_proposals: [VecDeque<ReceivedProposal>; VENUE_COMMITTEE_SIZE],
    nonce_pool: NoncePool,
    coordinator: Coordinator,
    submitter: Submitter,
    /// The source batches of each instruction submission that the client is delivering.
    deliveries: BTreeMap<Digest, Vec<BatchId>>,
    defender: Defender,
    metrics: metrics::Metrics,
    next_deadline_ms: Option<u64>,
    /// The end of the delay that follows a stall.
    resume_ms: Option<u64>,
}

impl InstructionCore {
    /// `seed` must be fresh entropy: the FROST nonces derive from it.
    pub fn new(
        configuration: Arc<Configuration>,
        node_key: PublicKey,
        key_share: KeyShare,
        seed: &Secret,
    ) -> Result<Self, MembershipError> {
        let slot =
            configuration.find_slot(&node_key).filter(|slot| slot.committee == VenueCommittee::Instruction);
        let Slot { venue: venue_id, index: member_index, .. } =
            slot.ok_or(MembershipError::UnknownNode(node_key))?;
        let venue = configuration.venues[usize::from(venue_id)].clone();
        let defender =
            Defender::new(configuration.clone(), venue_id, &node_key, seed).expect("the key has a slot");
        if (key_share.get_group_key(), key_share.get_member_index()) != (venue.instruction_key, member_index)
        {
            return Err(MembershipError::WrongKeyShare { venue: venue_id, member_index });
        }
        let key_share = Arc::new(key_share);
        Ok(Self {
            client: LedgerClient::new(configuration.clone(), seed, ClientOptions::for_venue()),
            is_subscribed: false,
            next_state_read_ms: Some(0),
            capacity: Capacity::default(),
            liveness: Liveness::new(member_index),
            budgets: Budgets::default(),
            backlog: Backlog::new(configuration.clone(), venue_id, seed),
            schedule: Schedule::new(member_index),
            proposals: Proposals::default(),
            parked_proposals: Default::default(),
            nonce_pool: NoncePool::new(seed),
            coordinator: Coordinator::new(key_share.clone(), venue.instruction_nodes, seed),
            submitter: Submitter::new(configuration.clone(), seed),
            deliveries: BTreeMap::new(),
            metrics: Default::default(),
            group_key: venue.instruction_key,
            next_deadline_ms: None,
            resume_ms: None,
            configuration,
            venue_id,
            venue,
            member_index,
            node_key,
            key_share,
            key_share_source: None,
            early_batches: VecDeque::new(),
            defender,
        })
    }

    /// Returns the number of certified batches in memory.
    pub fn get_batch_count(&self) -> usize {
        self.backlog.get_batch_count()
    }

    pub fn get_defender(&self) -> &Defender {
        &self.defender
    }

    fn get_time(&self, now_ms: u64) -> Time {
        Time { now_ms, ledger_ms: self.client.estimate_ledger_time_ms(now_ms) }
    }

    fn get_certified_time_ms(&self) -> u64 {
        self.client.get_header().map_or(0, |header| header.ledger_time_ms)
    }

    fn find_peer(&self, key: &PublicKey) -> Option<usize> {
        self.venue
            .instruction_nodes
            .iter()
            .position(|member| member == key)
            .filter(|index| *index != self.member_index)
    }

    fn handle_message(&mut self, now_ms: u64, envelope: &Envelope, effects: &mut Effects<Completion>) {
        let peer_index = self.find_peer(&envelope.peer);
        let budget_key = (envelope.peer, envelope.channel as u8);
        let byte_count = MIN_MESSAGE_BYTES.max(envelope.payload.len() as u64);
        match envelope.channel {
            Channel::LedgerResponse => {
                let updates = self.client.handle_message(now_ms, envelope);
                self.handle_ledger_updates(now_ms, updates, &mut effects.outbox);
            }
            _ if !self.budgets.try_spend_tokens(now_ms, budget_key, PEER_BUDGET, byte_count) => {}
            Channel::ToInstruction => {
                if let Some(batch) = self.admit_batch(envelope) {
                    self.backlog.insert_batch(now_ms, envelope.peer, batch, envelope.payload.len());
                    self.handle_backlog_events(now_ms);
                    self.retry_parked_proposals(&mut effects.outbox);
                }
            }
            Channel::CertificateRequest if self.venue.decision_nodes.contains(&envelope.peer) => {
                if let Ok(CertificateRequest { root }) = envelope.decode()
                    && let Some(certificate) = self.defender.find_certificate(&root)
                {
                    effects.outbox.send(envelope.peer, &ToVenue::Certificate(certificate.clone()));
                }
            }
            Channel::InstructionPeer => {
                if let Some(peer_index) = peer_index
                    && let Ok(message) = envelope.decode()
                {
                    self.handle_peer_message(now_ms, peer_index, message, &mut effects.outbox);
                }
            }
            _ => {}
        }
    }

    fn handle_backlog_events(&mut self, now_ms: u64) {
        for event in self.backlog.take_events() {
            self.metrics.record_event(now_ms, &event);
            match event {
                BacklogEvent::Opened { id, root } => {
                    self.schedule.open_batch(self.get_time(now_ms), id, Rotation::from_digest(&root));
                }
                BacklogEvent::Closed(id) => self.schedule.close_batch(self.get_time(now_ms), id),
                BacklogEvent::Verified(defences) => self.defender.insert_batch(now_ms, defences),
                BacklogEvent::ExecutedUnverified(defences) => {
                    self.defender.insert_unverified_batch(now_ms, defences)
                }
            }
        }
    }

    fn detect_stall(&mut self, now_ms: u64) {
        if self.next_deadline_ms.is_some_and(|deadline_ms| now_ms >= deadline_ms + STALL_MS) {
            self.liveness.restart_timeouts(now_ms);
            self.liveness.activate(now_ms);
            // A second stall does not extend the delay, so that a starved process still makes progress.
            self.resume_ms.get_or_insert(now_ms + STALL_MS);
        }
        self.resume_ms.take_if(|resume_ms| now_ms >= *resume_ms);
    }
}

impl Core for InstructionCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects<Completion>) {
        match input {
            Input::Message(envelope) => self.handle_message(now_ms, &envelope, effects),
            Input::Connected(peer) if self.find_peer(&peer).is_some() => self.liveness.activate(now_ms),
            Input::Connected(_) => {}
            Input::Disconnected(peer) => match self.find_peer(&peer) {
                Some(peer_index) => {
                    self.liveness.record_disconnect(peer_index);
                    self.coordinator.clear_commitments(peer_index);
                }
                None => self.client.handle_disconnect(now_ms, &peer),
            },
            Input::Completed(Completion::Proof(result)) => {
                let step = self.submitter.add_proof(result);
                self.run_steps(now_ms, step, &mut effects.outbox);
            }
            Input::Completed(Completion::Evidence(result)) => {
                if let Some(submission) = self.defender.complete_job(now_ms, result) {
                    self.client.submit(now_ms, submission, &mut effects.outbox);
                }
            }
        }
        self.handle_backlog_events(now_ms);
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        self.detect_stall(now_ms);
        self.advance_ledger(now_ms, &mut effects.outbox);
        self.backlog.remove_closed_batches(now_ms);
        self.handle_backlog_events(now_ms);
        let mut deadlines = Vec::new();
        // A member that cannot follow the ledger or sign sends no heartbeat, so the others skip its leases.
        if self.is_subscribed && self.is_signer() {
            self.advance_liveness(now_ms, &mut effects.outbox);
            deadlines.push(self.liveness.get_next_deadline_ms());
        }
        if self.is_subscribed && self.resume_ms.is_none() {
            for job in self.defender.advance(now_ms) {
                effects.spawn_job(Priority::Urgent, move || Completion::Evidence(job.run()));
            }
            deadlines.push(self.defender.get_next_deadline_ms());
        }
        if self.is_subscribed && self.resume_ms.is_none() && self.is_signer() {
            self.advance_proving(now_ms, effects);
            deadlines.extend([
                self.schedule.get_next_deadline_ms(),
                self.submitter.get_next_deadline_ms(),
                self.coordinator.get_next_deadline_ms(),
            ]);
        }
        deadlines.extend([self.client.get_next_deadline_ms(), self.next_state_read_ms, self.resume_ms]);
        self.next_deadline_ms =
            deadlines.into_iter().flatten().min().map(|deadline_ms| deadline_ms.max(now_ms));
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_deadline_ms
    }

    fn get_ledger_header(&self) -> Option<&vireo_protocol::Header> {
        self.client.get_header()
    }

    fn report_metrics(&self, _now_ms: u64, report: &mut vireo_metrics::Report) {
        metrics::report_metrics(self, report);
    }

    fn is_ready(&self) -> bool {
        self.is_subscribed && (self.is_signer() || !self.has_slot())
    }
}
