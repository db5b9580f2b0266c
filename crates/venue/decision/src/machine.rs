//! The state of a member, and the dispatch of its inputs to the roles.

use std::sync::Arc;

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Commitment, Digest, Secret, SigningKey};
use vireo_market::Market;
use vireo_protocol::{
    Configuration,
    wire::{Channel, Envelope},
};
use vireo_prover::DefenceResult;
use vireo_runtime::{Core, Input, Priority};

use crate::{
    StartError,
    batch::{BatchEntry, VerifiedBatch, verify_batch},
    book::{AuctionState, Book},
    clock::Clock,
    committee::{Committee, MemberIndex},
    coordinator::Coordinator,
    disputes::Disputes,
    drop_copy::{Archived, DropCopy},
    funding::FundingChecks,
    late_gateways::LateGateways,
    losses::Losses,
    metrics::{self, Metrics},
    note_reads::NoteReads,
    peer::{MAX_AUCTIONS_PER_BATCH, MissingNotes, PeerMessage},
    quotas::{WorkQuotas, estimate_gateway_cost, estimate_peer_cost},
    signer::Signer,
    store::Store,
};

pub(crate) type Effects = vireo_runtime::Effects<Completion>;

/// The result of a job or a log sync of a [`DecisionCore`].
pub struct Completion(pub(crate) CompletionKind);

pub(crate) enum CompletionKind {
    Verified { coordinator: MemberIndex, batch_id: u64, batch: VerifiedBatch },
    OrdersVerified(Vec<BatchEntry>),
    Synced { root: Digest },
    Defended(DefenceResult),
    Archived(Result<Archived, vireo_runtime::LogError>),
}

/// One member of a decision committee.
pub struct DecisionCore {
    clock: Clock,
    pub(crate) committee: Arc<Committee>,
    pub(crate) rng: ChaCha12Rng,
    pub(crate) book: Book,
    pub(crate) store: Store,
    pub(crate) coordinator: Coordinator,
    pub(crate) signer: Signer,
    pub(crate) funding: FundingChecks,
    pub(crate) losses: Losses,
    pub(crate) late_gateways: LateGateways,
    pub(crate) quotas: WorkQuotas,
    pub(crate) disputes: Disputes,
    pub(crate) drop_copy: DropCopy,
    pub(crate) metrics: Metrics,
    /// No certified batch is sent again before this time.
    pub(crate) next_resend_ms: u64,
    /// Whether, since its start, the member has read the ledger and held every market update on it.
    pub(crate) has_caught_up: bool,
}

impl DecisionCore {
    /// `seed` must be fresh at every start, and `entries` are those of the member's log, oldest first.
    pub fn new(
        configuration: Arc<Configuration>,
        market: Arc<Market>,
        signing_key: SigningKey,
        seed: &Secret,
        entries: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<Self, StartError> {
        let committee = Arc::new(Committee::new(configuration, market, signing_key)?);
        let mut rng = ChaCha12Rng::from_seed(*seed.derive_secret("vireo/decision", &()).expose_bytes());
        let book = Book::new(committee.market.quote_timeout_ms);
        let mut core = Self {
            funding: FundingChecks::new(NoteReads::new(book.get_retention_ms(), &mut rng)),
            book,
            store: Store::new(committee.configuration.parameters.clone()),
            coordinator: Coordinator::new(&committee, &mut rng),
            signer: Signer::default(),
            losses: Losses::default(),
            late_gateways: LateGateways::default(),
            quotas: WorkQuotas::default(),
            disputes: Disputes::new(&committee, seed),
            drop_copy: DropCopy::default(),
            metrics: Metrics::new(),
            next_resend_ms: 0,
            has_caught_up: false,
            clock: Clock::default(),
            committee,
            rng,
        };
        core.recover_log(entries)?;
        Ok(core)
    }

    /// Returns the number of auctions in memory.
    pub fn get_auction_count(&self) -> usize {
        self.book.get_auction_count()
    }

    /// Returns the number of signed trades in memory.
    pub fn get_trade_count(&self) -> usize {
        self.store.get_trade_count()
    }

    pub(crate) fn spawn_verification(
        &mut self,
        coordinator: MemberIndex,
        batch_id: u64,
        entries: Vec<BatchEntry>,
        proposed_cash: Vec<Commitment>,
        missing_notes: MissingNotes,
        effects: &mut Effects,
    ) {
        let (committee, mut rng) = (self.committee.clone(), ChaCha12Rng::from_rng(&mut self.rng));
        effects.spawn_job(Priority::Normal, move || {
            let batch = verify_batch(&committee, entries, &proposed_cash, &missing_notes, &mut rng);
            Completion(CompletionKind::Verified { coordinator, batch_id, batch })
        });
    }

    fn handle_envelope(&mut self, now_ms: u64, envelope: &Envelope, effects: &mut Effects) {
        match envelope.channel {
            Channel::ToVenue | Channel::DecisionPeer
                if !self.quotas.admit_message(now_ms, envelope.peer, envelope.payload.len()) => {}
            Channel::ToVenue => {
                if let Ok(message) = envelope.decode() {
                    self.quotas.add_cost(now_ms, envelope.peer, estimate_gateway_cost(&message));
                    self.handle_gateway_message(now_ms, envelope.peer, message, effects);
                }
            }
            Channel::DecisionPeer => {
                if let Some(sender) = self.committee.find_peer(&envelope.peer)
                    && let Ok(message) = envelope.decode()
                {
                    self.quotas.add_cost(now_ms, envelope.peer, estimate_peer_cost(&message));
                    self.handle_peer_message(now_ms, sender, message, envelope.payload.len(), effects);
                }
            }
            Channel::DropCopyRequest => self.drop_copy.handle_request(&self.committee, envelope, effects),
            Channel::LedgerResponse => self.handle_ledger_message(now_ms, envelope, effects),
            _ => {}
        }
    }

    fn handle_peer_message(
        &mut self,
        now_ms: u64,
        sender: MemberIndex,
        message: PeerMessage,
        byte_count: usize,
        effects: &mut Effects,
    ) {
        let item_count = match &message {
            PeerMessage::Proposal { auctions, .. } => auctions.len(),
            PeerMessage::Refusal { rejections, .. } => rejections.len(),
            PeerMessage::Certificate { order_digests, .. }
            | PeerMessage::CertificateQuery { order_digests }
            | PeerMessage::Pending { order_digests } => order_digests.len(),
            PeerMessage::SuspectedNotes { notes } => notes.len(),
            _ => 0,
        };
        if item_count > MAX_AUCTIONS_PER_BATCH {
            return;
        }
        match message {
            _ if !self.committee.has_slot() && !matches!(message, PeerMessage::Certificate { .. }) => {}
            // One of the two members has yet to read a change. The request is repeated until both have.
            PeerMessage::Endorsement { revision, .. } | PeerMessage::RootSignature { revision, .. }
                if revision != self.committee.get_revision() => {}
            PeerMessage::Proposal { batch_id, auctions, cash, missing_notes, report_delays_ms } => {
                self.handle_proposal(
                    now_ms,
                    (sender, batch_id),
                    auctions,
                    (cash, missing_notes, report_delays_ms),
                    byte_count,
                    effects,
                );
            }
            PeerMessage::SuspectedNotes { notes } => {
                notes.into_iter().for_each(|note| _ = self.funding.reads.start_tally(now_ms, note));
            }
            PeerMessage::Endorsement { batch_id, signature, .. } => {
                self.handle_endorsement(now_ms, sender, batch_id, signature, effects);
            }
            PeerMessage::Refusal { batch_id, rejections } => {
                self.handle_refusal(now_ms, sender, batch_id, rejections, effects);
            }
            PeerMessage::Certificate { certificate, order_digests } => {
                self.handle_certificate(now_ms, certificate, effects);
                self.handle_conclusion_hints(now_ms, sender, &order_digests);
            }
            PeerMessage::CertificateQuery { order_digests } => {
                self.handle_certificate_query(sender, order_digests, effects)
            }
            PeerMessage::Pending { order_digests } => {
                order_digests.iter().for_each(|order_digest| self.postpone_takeover(order_digest));
            }
            PeerMessage::FetchCertificate { root } => self.handle_certificate_fetch(sender, root, effects),
            PeerMessage::RootSignature { root, signature, .. } => {
                self.handle_root_signature(now_ms, sender, root, signature, effects);
            }
        }
    }

    fn handle_completion(&mut self, now_ms: u64, completion: CompletionKind, effects: &mut Effects) {
        match completion {
            CompletionKind::Verified { coordinator, batch_id, batch } => {
                if coordinator == self.committee.own_index {
                    self.propose_batch(now_ms, batch_id, batch, effects);
                } else {
                    self.handle_verified_proposal(now_ms, coordinator, batch_id, batch, effects);
                }
            }
            CompletionKind::OrdersVerified(entries) => self.handle_verified_orders(now_ms, entries),
            CompletionKind::Synced { root } => self.handle_synced_batch(now_ms, root, effects),
            CompletionKind::Archived(result) => self.drop_copy.handle_archived(result, effects),
            CompletionKind::Defended(result) => self.disputes.submit_evidence(now_ms, result, effects),
        }
    }

    fn handle_auction_timers(&mut self, now_ms: u64, effects: &mut Effects) {
        let mut certificate_queries = Vec::new();
        while let Some((order_digest, state)) = self.book.pop_due_timer(now_ms) {
            let is_extended = self.extend_deadline(now_ms, &order_digest, effects);
            match state {
                AuctionState::Collecting if is_extended => self.collect_responses(now_ms, order_digest),
                AuctionState::Watching if is_extended => {
                    self.book.get_mut(&order_digest).expect("the auction was just extended").watch =
                        Default::default();
                    self.schedule_certificate_query(now_ms, order_digest);
                }
                AuctionState::Collecting => self.close_auction(now_ms, order_digest),
                AuctionState::Watching => certificate_queries.push(order_digest),
                AuctionState::QueryingCertificates => {
                    self.metrics.takeover_count += 1;
                    self.take_over(now_ms, order_digest);
                }
                AuctionState::Idle | AuctionState::Proposing => {}
            }
        }
        self.send_certificate_queries(now_ms, &certificate_queries, effects);
    }

    fn find_deadline_ms(&self) -> Option<u64> {
        let deadlines = [
            self.book.get_next_timer_ms(),
            self.signer.get_next_deadline_ms(),
            self.coordinator.get_next_deadline_ms(),
            self.funding.get_next_deadline_ms(),
            self.losses.get_next_deadline_ms(),
            self.disputes.get_next_deadline_ms(),
        ];
        deadlines.into_iter().flatten().min()
    }
}

impl Core for DecisionCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects) {
        let now_ms = self.clock.advance_to(now_ms);
        match input {
            Input::Message(envelope) => self.handle_envelope(now_ms, &envelope, effects),
            Input::Connected(peer) => self.late_gateways.handle_connect(peer),
            Input::Disconnected(peer) => match self.committee.find_peer(&peer) {
                Some(member) => self.coordinator.handle_disconnect(now_ms, member),
                None => {
                    self.late_gateways.handle_disconnect(now_ms, &self.committee.market, peer);
                    self.disputes.handle_disconnect(now_ms, &peer)
                }
            },
            Input::Completed(Completion(completion)) => self.handle_completion(now_ms, completion, effects),
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects) {
        let now_ms = self.clock.advance_to(now_ms);
        self.book.remove_expired(now_ms);
        self.store.remove_old_auctions(now_ms);
        self.handle_auction_timers(now_ms, effects);
        self.advance_signer(now_ms, effects);
        self.advance_coordinator(now_ms, effects);
        self.advance_funding_checks(now_ms, effects);
        self.losses.send_due_reports(now_ms, &mut effects.outbox);
        self.advance_disputes(now_ms, effects);
        self.drop_copy.advance(effects);
        self.clock.set_deadline(self.find_deadline_ms());
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.find_deadline_ms().map(|deadline_ms| self.clock.compute_driver_time_ms(deadline_ms))
    }

    fn get_ledger_header(&self) -> Option<&vireo_protocol::Header> {
        self.disputes.get_header()
    }

    fn report_metrics(&self, now_ms: u64, report: &mut vireo_metrics::Report) {
        metrics::report_metrics(self, self.clock.get_time_ms(now_ms), report);
    }

    fn is_ready(&self) -> bool {
        self.has_caught_up
    }
}
