//! The state machine of an instruction node, which connects its components.

mod changes;
mod intake;
mod ledger;
mod metrics;
mod proving;
mod signing;
mod supervision;

use std::{collections::VecDeque, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{PublicKey, Secret};
use vireo_ledger_client::{ClientOptions, LedgerClient};
use vireo_market::messages::{CertificateRequest, ToVenue};
use vireo_protocol::{
    Configuration, Slot, Venue, VenueCommittee, VenueId,
    limits::VENUE_COMMITTEE_SIZE,
    wire::{Channel, Envelope, Outbox},
};
use vireo_prover::{CertifiedBatch, DefenceResult, Defender};
use vireo_runtime::{Budget, Budgets, Core, CpuPressure, Effects, Input, Priority};

use self::{changes::KeyShareSource, signing::ReceivedProposal};
use crate::{
    KeyShare,
    backlog::Backlog,
    capacity::Capacity,
    leader_history::LeaderHistory,
    liveness::Liveness,
    messages::{BatchKey, PeerMessage},
    proposals::Proposals,
    signing::{Coordinator, NoncePool},
    submitter::{ProofResult, Submitter},
    term::{Election, Time},
};

/// A timer that fires this late means that the process was paused, and that its view is stale. The member then
/// reads its inputs for as long again before it defends or votes, and usually before it proves.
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
    /// The batches whose certificates name a revision that this member has yet to read, with their senders.
    early_batches: VecDeque<(PublicKey, CertifiedBatch)>,
    rng: ChaCha12Rng,
    client: LedgerClient,
    is_subscribed: bool,
    /// When to read the venue's state, or `None` while a read is outstanding.
    next_state_read_ms: Option<u64>,
    capacity: Capacity,
    liveness: Liveness,
    /// By sender and channel, so that requests for certificates never displace batches.
    budgets: Budgets<(PublicKey, u8)>,
    backlog: Backlog,
    election: Election,
    history: LeaderHistory,
    proposals: Proposals,
    /// Each peer's proposals that name a batch, a term or a revision that this member lacks.
    parked_proposals: [VecDeque<ReceivedProposal>; VENUE_COMMITTEE_SIZE],
    nonce_pool: NoncePool,
    coordinator: Coordinator,
    submitter: Submitter,
    defender: Defender,
    metrics: metrics::Metrics,
    next_deadline_ms: Option<u64>,
    /// The end of the delay that follows a stall.
    resume_ms: Option<u64>,
    /// The unanswered read of the latest header that followed a stall.
    header_read_id: Option<u64>,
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
        let (key_share, election) = (Arc::new(key_share), Election::new(venue_id, member_index));
        Ok(Self {
            client: LedgerClient::new(configuration.clone(), seed, ClientOptions::for_venue()),
            is_subscribed: false,
            next_state_read_ms: Some(0),
            capacity: Capacity::default(),
            liveness: Liveness::new(member_index),
            budgets: Budgets::default(),
            backlog: Backlog::default(),
            history: LeaderHistory::new(election.get_term().leader),
            election,
            proposals: Proposals::default(),
            parked_proposals: Default::default(),
            nonce_pool: NoncePool::new(seed),
            coordinator: Coordinator::new(key_share.clone(), venue.instruction_nodes, seed),
            submitter: Submitter::default(),
            rng: ChaCha12Rng::from_seed(*seed.derive_secret("vireo/instruction", &()).expose_bytes()),
            metrics: Default::default(),
            group_key: venue.instruction_key,
            next_deadline_ms: None,
            resume_ms: None,
            header_read_id: None,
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

    /// Returns the index of the member that this one expects to prove.
    pub fn get_leader(&self) -> usize {
        self.election.get_term().leader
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

    fn get_handover_end_ms(&self) -> u64 {
        self.election.get_handover_end_ms(self.liveness.get_round_trip_ms())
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
            Channel::ToInstruction => self.handle_batch(now_ms, envelope, &mut effects.outbox),
            Channel::BatchBody => self.handle_body_message(envelope, &mut effects.outbox),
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

    fn handle_peer_message(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        message: PeerMessage,
        outbox: &mut Outbox,
    ) {
        match message {
            PeerMessage::Probe(probe) => self.answer_probe(now_ms, peer_index, &probe, outbox),
            PeerMessage::ProbeAnswer(answer) => self.handle_probe_answer(now_ms, peer_index, &answer, outbox),
            PeerMessage::Proposal(proposal) => self.handle_proposal(now_ms, peer_index, proposal, outbox),
            PeerMessage::Share { batch_digest, commitment, share, new_commitments } => {
                if let Some(signature) =
                    self.coordinator.handle_share(now_ms, peer_index, &batch_digest, commitment, share)
                    && let Some(submission) = self.submitter.add_signature(batch_digest, signature)
                {
                    self.client.submit(now_ms, submission, outbox);
                }
                self.coordinator.add_commitments(peer_index, &new_commitments);
            }
        }
    }

    fn refresh_batch(&mut self, now_ms: u64, key: &BatchKey) {
        self.backlog.refresh_batch(now_ms, self.get_certified_time_ms(), &self.configuration, key);
    }

    fn detect_stall(&mut self, now_ms: u64, outbox: &mut Outbox) {
        if self.next_deadline_ms.is_some_and(|deadline_ms| now_ms >= deadline_ms + STALL_MS) {
            self.liveness.restart_timeouts();
            self.liveness.request_probe();
            // A second stall does not extend the delay, so that a starved process still makes progress.
            if self.resume_ms.is_none() {
                self.resume_ms = Some(now_ms + STALL_MS);
                self.header_read_id = Some(self.client.read_latest_header(now_ms, outbox));
            }
        }
        self.resume_ms.take_if(|resume_ms| now_ms >= *resume_ms);
    }

    /// A leader need not wait out the delay after a stall once all peers' votes show that its term has continued,
    /// since no other member has then proved its batches. The delay would cost the quotes that expire in it.
    /// It also needs the latest header, or it would prove the trades that have expired during the stall.
    fn can_prove(&self) -> bool {
        let Some(resume_ms) = self.resume_ms else { return true };
        let detection_ms = resume_ms - STALL_MS;
        self.election.is_leader()
            && self.header_read_id.is_none()
            && self.election.get_term().started.now_ms + STALL_MS <= detection_ms
            && self.liveness.have_all_answered(detection_ms)
    }
}

impl Core for InstructionCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects<Completion>) {
        match input {
            Input::Message(envelope) => self.handle_message(now_ms, &envelope, effects),
            Input::Connected(peer) if self.find_peer(&peer).is_some() => self.liveness.request_probe(),
            Input::Connected(_) => {}
            Input::Disconnected(peer) => match self.find_peer(&peer) {
                Some(peer_index) => {
                    self.liveness.record_disconnect(peer_index);
                    self.coordinator.clear_commitments(peer_index);
                }
                None => self.client.handle_disconnect(now_ms, &peer),
            },
            Input::Completed(Completion::Proof(result)) => {
                if let Some(submission) = self.submitter.add_proof(result) {
                    self.client.submit(now_ms, submission, &mut effects.outbox);
                }
            }
            Input::Completed(Completion::Evidence(result)) => {
                if let Some(submission) = self.defender.complete_job(now_ms, result) {
                    self.client.submit(now_ms, submission, &mut effects.outbox);
                }
            }
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        self.detect_stall(now_ms, &mut effects.outbox);
        self.advance_ledger(now_ms, &mut effects.outbox);
        self.backlog.remove_closed_batches(now_ms);
        let mut deadlines = Vec::new();
        let is_active = self.is_subscribed && self.is_signer();
        if is_active {
            deadlines.push(self.supervise_leader(now_ms, &mut effects.outbox));
        }
        if self.is_subscribed && self.resume_ms.is_none() {
            self.defender.set_latest_time_ms(self.client.estimate_ledger_time_ms(now_ms));
            for job in self.defender.advance(now_ms) {
                effects.spawn_job(Priority::Urgent, move || Completion::Evidence(job.run()));
            }
            deadlines.push(self.defender.get_next_deadline_ms());
        }
        if is_active && self.can_prove() {
            self.advance_proving(now_ms, effects);
            self.fetch_bodies(now_ms, &mut effects.outbox);
            let handover_ms = Some(self.get_handover_end_ms()).filter(|end_ms| now_ms < *end_ms);
            deadlines.extend([self.coordinator.get_next_deadline_ms(), handover_ms]);
        }
        deadlines.extend([self.client.get_next_deadline_ms(), self.next_state_read_ms, self.resume_ms]);
        self.next_deadline_ms =
            deadlines.into_iter().flatten().min().map(|deadline_ms| deadline_ms.max(now_ms));
    }

    fn set_cpu_pressure(&mut self, pressure: CpuPressure) {
        self.defender.set_cpu_pressure_percent(pressure.get_percent());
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
