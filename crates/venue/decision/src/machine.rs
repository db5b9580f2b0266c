//! A member's core, which routes each input to its component.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey, Secret, SigningKey};
use vireo_ledger_client::LedgerUpdate;
use vireo_market::{
    Market,
    messages::{Heartbeat, ToMember, ToVenue},
};
use vireo_market_sync::MarketCore;
use vireo_metrics::Report;
use vireo_protocol::{
    Configuration, Header, Nullifier,
    rpc::LedgerResponse,
    wire::{Channel, Envelope},
};
use vireo_runtime::{Core, CpuPressure, Input};

use crate::{
    auctioneer::Auctioneer,
    clock::Clock,
    committee::{Committee, MemberIndex, StartError},
    completion::{Completion, CompletionKind, Effects},
    context::Context,
    coordinator::Coordinator,
    delivery::Delivery,
    disputes::Disputes,
    endorser::Endorser,
    intake::{Assignment, Intake, MAX_BACKLOG_MS},
    metrics::Metrics,
    note_reads::MIN_REQUEST_ID,
    notices::{Notifier, relay_price, send_decisions},
    pacing::Pacing,
    peer::PeerMessage,
    quotas::{WorkQuotas, estimate_gateway_cost, estimate_peer_cost},
    signer::Signer,
};

/// One member of a decision committee.
pub struct DecisionCore {
    clock: Clock,
    context: Context,
    auctioneer: Auctioneer,
    coordinator: Coordinator,
    signer: Signer,
    endorser: Endorser,
    notifier: Notifier,
    /// Whether, since its start, the member has read the ledger and held every market update on it.
    has_caught_up: bool,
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
        let mut context = Context {
            now_ms: 0,
            effects: Effects::default(),
            rng: ChaCha12Rng::from_seed(*seed.derive_secret("vireo/decision", &()).expose_bytes()),
            quotas: WorkQuotas::default(),
            delivery: Delivery::default(),
            disputes: Disputes::new(&committee, seed),
            metrics: Metrics::new(),
            pacing: Pacing::new(CpuPressure::NONE, Default::default()),
            committee,
        };
        Ok(Self {
            clock: Clock::default(),
            auctioneer: Auctioneer::new(&context.committee, &mut context.rng),
            coordinator: Coordinator::new(&context.committee, &mut context.rng),
            signer: Signer::default(),
            endorser: Endorser::recover(&mut context, entries)?,
            notifier: Notifier::default(),
            has_caught_up: false,
            context,
        })
    }

    /// Records trades in `directory` for `reader_keys`. Without a key it records nothing.
    pub fn with_drop_copy(mut self, directory: PathBuf, reader_keys: Vec<PublicKey>) -> Self {
        Arc::make_mut(&mut self.context.committee).has_drop_copy = !reader_keys.is_empty();
        self.endorser.drop_copy.open_archive(directory, reader_keys);
        self
    }

    /// Returns the number of auctions in memory that have no certified match.
    pub fn get_auction_count(&self) -> usize {
        self.auctioneer.get_book().get_auction_count()
    }

    /// Returns the number of signed trades in memory.
    pub fn get_trade_count(&self) -> usize {
        self.endorser.get_store().get_trade_count()
    }

    /// Runs `run` with the member's time and the driver's effects in the context.
    fn run_with_effects(&mut self, now_ms: u64, effects: &mut Effects, run: impl FnOnce(&mut Self)) {
        self.context.now_ms = self.clock.advance_to(now_ms);
        std::mem::swap(&mut self.context.effects, effects);
        run(self);
        std::mem::swap(&mut self.context.effects, effects);
    }

    fn is_serving(&self) -> bool {
        self.has_caught_up && self.context.committee.has_slot()
    }

    fn handle_envelope(&mut self, envelope: &Envelope) {
        let (context, peer) = (&mut self.context, envelope.peer);
        match envelope.channel {
            Channel::ToVenue | Channel::DecisionPeer
                if !context.quotas.admit_message(context.now_ms, peer, envelope.payload.len()) => {}
            Channel::ToVenue => {
                if let Ok(message) = envelope.decode()
                    && let Some(cost) = estimate_gateway_cost(&message)
                {
                    context.quotas.add_cost(context.now_ms, peer, cost);
                    self.handle_gateway_message(peer, message);
                }
            }
            Channel::DecisionPeer => {
                if let Some(sender) = context.committee.find_peer(&peer)
                    && let Ok(message) = envelope.decode()
                    && let Some(cost) = estimate_peer_cost(&message)
                {
                    context.quotas.add_cost(context.now_ms, peer, cost);
                    self.handle_peer_message(sender, message, envelope.payload.len());
                }
            }
            Channel::Heartbeat if context.committee.is_gateway(&peer) => {
                if let Ok(heartbeat) = envelope.decode::<Heartbeat>()
                    && heartbeat.absent_dealers.len() <= context.committee.market.members.len()
                {
                    self.auctioneer.heartbeats.record_heartbeat(context.now_ms, peer, heartbeat)
                }
            }
            Channel::BatchBody => {
                let Context { now_ms, committee, delivery, effects, .. } = context;
                delivery.handle_request(
                    *now_ms,
                    committee,
                    self.endorser.get_store(),
                    envelope,
                    &mut effects.outbox,
                );
            }
            Channel::DropCopyRequest => self.endorser.drop_copy.handle_request(context, envelope),
            Channel::DropCopyResponse => {
                self.endorser.drop_copy.handle_response(context.now_ms, &context.committee, envelope)
            }
            Channel::LedgerResponse => {
                match envelope.decode() {
                    Ok(LedgerResponse::Read { request_id, result }) if request_id >= MIN_REQUEST_ID => {
                        self.auctioneer.handle_note_result(context, &peer, request_id, result);
                    }
                    Ok(response) => {
                        let updates = context.disputes.handle_response(context.now_ms, &peer, response);
                        self.apply_ledger_updates(updates);
                    }
                    Err(_) => {}
                }
                self.signer.review_held_batches(&mut self.context, &mut self.auctioneer, &mut self.endorser);
            }
            _ => {}
        }
    }

    fn handle_gateway_message(&mut self, sender: PublicKey, message: ToVenue) {
        let takes_orders = self.is_serving() && self.context.committee.is_gateway(&sender);
        let Self { context, auctioneer, coordinator, endorser, notifier, .. } = self;
        let (round, orders, assignment) = match message {
            ToVenue::Orders { round, orders } => {
                (round, orders.into_iter().map(|order| (order, None)).collect(), Assignment::Leader)
            }
            ToVenue::Poll { round, backup_mask, overdue_orders } => {
                let is_backup = backup_mask >> context.committee.own_index & 1 == 1;
                (round, overdue_orders, if is_backup { Assignment::Backup } else { Assignment::Witness })
            }
            ToVenue::Waivers(waivers) => return auctioneer.handle_waivers(context, sender, waivers),
            ToVenue::Responses(responses) => return auctioneer.handle_responses(context, sender, responses),
            ToVenue::Fundings(fundings) => return auctioneer.handle_fundings(context, sender, fundings),
            ToVenue::FetchDecisions { claims } => return self.serve_decisions(sender, claims),
            ToVenue::Price(message) => return relay_price(context, sender, message),
            ToVenue::Certificate(certificate) => {
                if context.committee.get_venue().instruction_nodes.contains(&sender) {
                    endorser.handle_certificate(context, auctioneer, certificate);
                }
                return;
            }
        };
        // Without an acknowledgement, the gateway turns to another member.
        if takes_orders {
            let backlog_ms = coordinator.get_backlog_ms(context.now_ms);
            let load_meter = &mut coordinator.load_meter;
            Intake { context, auctioneer, notifier, endorser, gateway: sender, backlog_ms, load_meter }
                .handle_round(round, orders, assignment);
        }
    }

    fn serve_decisions(&mut self, gateway: PublicKey, claims: Vec<(Nullifier, Digest)>) {
        let Self { context, endorser, .. } = self;
        let (mut unsigned_claims, mut trade_digests, mut roots) =
            (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (claim, trade_digest) in claims {
            let mut trade_roots = endorser.get_store().list_trade_roots(trade_digest).peekable();
            unsigned_claims.extend(trade_roots.peek().is_none().then_some(claim));
            trade_digests.insert(trade_digest);
            roots.extend(trade_roots);
        }
        if !unsigned_claims.is_empty() {
            context.send(gateway, &ToMember::Unsigned { claims: unsigned_claims });
        }
        roots.into_iter().for_each(|root| endorser.request_certificate(context, root));
        send_decisions(context, endorser.get_store(), gateway, &trade_digests);
        endorser.missed_notices.send_notices(context, gateway, &trade_digests);
    }

    fn handle_peer_message(&mut self, sender: MemberIndex, message: PeerMessage, byte_count: usize) {
        let is_serving = self.is_serving();
        let Self { context, auctioneer, coordinator, signer, endorser, .. } = self;
        match message {
            PeerMessage::Certificate(certificate) => {
                endorser.handle_certificate(context, auctioneer, certificate)
            }
            _ if !context.committee.has_slot() => {}
            PeerMessage::Proposal(_) if !is_serving || !endorser.get_store().has_capacity(sender) => {}
            // One of the two members has yet to read a change. The request is repeated until both have.
            PeerMessage::Endorsement { revision, .. } | PeerMessage::RootSignature { revision, .. }
                if revision != context.committee.get_revision() => {}
            PeerMessage::Proposal(proposal) => signer.handle_proposal(context, sender, proposal, byte_count),
            PeerMessage::SuspectedNotes { notes } => {
                auctioneer.note_checks.start_tallies(context.now_ms, notes)
            }
            PeerMessage::Endorsement { batch_id, signature, .. } => {
                coordinator.add_signature(context.now_ms, sender, batch_id, signature)
            }
            PeerMessage::Refusal { batch_id, order_digests } => {
                coordinator.handle_refusal(context, auctioneer, sender, batch_id, &order_digests)
            }
            PeerMessage::FetchCertificate { root } => {
                endorser.handle_certificate_fetch(context, sender, root)
            }
            PeerMessage::RootSignature { root, signature, .. } => {
                if let Some(certificate) = endorser.add_root_signature(context, sender, root, signature) {
                    endorser.store_certificate(context, auctioneer, certificate);
                }
            }
        }
    }

    fn handle_completion(&mut self, completion: CompletionKind) {
        let Self { context, auctioneer, coordinator, signer, endorser, .. } = self;
        match completion {
            CompletionKind::Verified((member, batch_id), batch) if member == context.committee.own_index => {
                coordinator.handle_verified_batch(context, auctioneer, endorser, batch_id, batch)
            }
            CompletionKind::Verified(id, batch) => {
                signer.handle_verified_proposal(context, auctioneer, endorser, id, batch)
            }
            CompletionKind::OrdersVerified(entries) => auctioneer.handle_verified_orders(context, entries),
            CompletionKind::Synced { root } => endorser.handle_synced_batch(context, root),
            CompletionKind::NoTradesSynced(results) => endorser.handle_synced_no_trades(context, results),
            CompletionKind::CursorSynced | CompletionKind::CertificateSynced => {}
            CompletionKind::Archived(result) => {
                endorser.drop_copy.handle_archived(result, &mut context.effects)
            }
            CompletionKind::Defended(result) => {
                context.disputes.submit_evidence(context.now_ms, result, &mut context.effects)
            }
        }
    }

    fn handle_disconnect(&mut self, peer: PublicKey) {
        self.endorser.missed_notices.handle_disconnect(&peer);
        let context = &mut self.context;
        match context.committee.find_peer(&peer) {
            Some(member) => self.coordinator.handle_disconnect(context, member),
            None => context.disputes.handle_disconnect(context.now_ms, &peer),
        }
    }

    fn apply_ledger_updates(&mut self, updates: Vec<LedgerUpdate>) {
        for update in updates {
            self.context.disputes.apply_update(self.context.now_ms, &update);
            match update {
                LedgerUpdate::Configuration(configuration) => self.set_configuration(configuration),
                LedgerUpdate::Complete(header) => self.remove_expired(header.ledger_time_ms),
                _ => {}
            }
        }
        self.check_catch_up();
    }

    fn remove_expired(&mut self, ledger_time_ms: u64) {
        self.endorser.remove_expired(&mut self.context, ledger_time_ms);
        let Context { effects, committee, disputes, .. } = &mut self.context;
        let response_period_ms = committee.configuration.parameters.get_max_response_period_ms();
        if disputes.prepare_prune(ledger_time_ms, response_period_ms, effects) {
            self.endorser.missed_notices.prune_log(ledger_time_ms, effects);
        }
    }

    /// A signature names the committee's revision, and a member signs only for the latest that it knows. What it has
    /// on disk stays good: it signs an old root for a new revision on request, and the ledger accepts that certificate
    /// as evidence for a claim of any age.
    fn set_configuration(&mut self, configuration: Arc<Configuration>) {
        let context = &mut self.context;
        let previous_revision = context.committee.get_revision();
        Arc::make_mut(&mut context.committee).configuration = configuration;
        let revision = context.committee.get_revision();
        if revision == previous_revision {
            return;
        }
        self.endorser.clear_signatures();
        if context.committee.has_slot() {
            tracing::info!(revision, "the decision committee has changed");
            self.coordinator.restart_batches(context, &mut self.auctioneer);
        } else {
            tracing::info!(revision, "another node has this slot; only defending claims from now on");
            self.auctioneer = Auctioneer::new(&context.committee, &mut context.rng);
            self.coordinator = Coordinator::new(&context.committee, &mut context.rng);
        }
    }

    /// A member that has caught up once keeps voting while it fetches a later update, so that trading goes on.
    fn check_catch_up(&mut self) {
        let Context { committee, disputes, .. } = &self.context;
        self.has_caught_up = self.has_caught_up
            || (disputes.completed_ms.is_some()
                && !committee.market.is_behind(&committee.configuration)
                && !committee.market.is_roll_due(disputes.get_header()));
    }

    fn advance_components(&mut self) {
        let updates = self.context.disputes.advance(self.context.now_ms, &mut self.context.effects);
        self.apply_ledger_updates(updates);
        if self.has_caught_up {
            self.endorser.drop_copy.advance_backfill(&mut self.context);
        }
        let Self { context, auctioneer, coordinator, endorser, .. } = self;
        coordinator.advance(context, auctioneer, endorser);
        auctioneer.send_messages(context);
        endorser.advance(context);
        context.delivery.send_due_offers(context.now_ms, &context.committee, &mut context.effects.outbox);
        endorser
            .drop_copy
            .advance(&mut context.effects, |result| Completion(CompletionKind::Archived(result)));
    }

    fn find_deadline_ms(&self) -> Option<u64> {
        let deadlines = [
            self.auctioneer.get_next_deadline_ms(),
            self.coordinator.get_next_deadline_ms(),
            self.endorser.get_next_deadline_ms(),
            self.endorser.drop_copy.get_next_deadline_ms(),
            self.context.delivery.get_next_deadline_ms(),
            self.context.disputes.get_next_deadline_ms(),
        ];
        deadlines.into_iter().flatten().min()
    }
}

impl Core for DecisionCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects) {
        self.run_with_effects(now_ms, effects, |core| match input {
            Input::Message(envelope) => core.handle_envelope(&envelope),
            Input::Connected(peer) => {
                if core.context.committee.is_gateway(&peer) {
                    core.auctioneer.handle_connect(&mut core.context, peer);
                }
                core.endorser.missed_notices.handle_connect(&core.context, peer);
            }
            Input::Disconnected(peer) => core.handle_disconnect(peer),
            Input::Completed(Completion(completion)) => core.handle_completion(completion),
        });
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects) {
        self.run_with_effects(now_ms, effects, Self::advance_components);
        self.clock.set_deadline(self.find_deadline_ms());
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.find_deadline_ms().map(|deadline_ms| self.clock.compute_driver_time_ms(deadline_ms))
    }

    fn set_cpu_pressure(&mut self, pressure: CpuPressure) {
        self.coordinator.load_meter.cpu_pressure = pressure;
        self.context.pacing =
            Pacing::new(pressure, self.coordinator.load_meter.get_load(self.context.now_ms));
    }

    fn get_ledger_header(&self) -> Option<&Header> {
        self.context.disputes.get_header()
    }

    fn report_metrics(&self, now_ms: u64, report: &mut Report) {
        let is_overloaded = self.coordinator.get_backlog_ms(self.clock.get_time_ms(now_ms)) >= MAX_BACKLOG_MS;
        report.add_gauge("vireo_decision_auctions", "Auctions in memory", self.get_auction_count());
        report.add_gauge(
            "vireo_decision_queued_auctions",
            "Closed auctions that wait for a batch",
            self.coordinator.get_queue_length(),
        );
        report.add_gauge(
            "vireo_decision_overloaded",
            "1 while the backlog makes the node refuse orders",
            is_overloaded,
        );
        self.context.metrics.report_metrics(report);
        self.context.disputes.get_defender().report_metrics(report);
    }

    fn is_ready(&self) -> bool {
        // A replaced node gets no terms from the members.
        self.has_caught_up && (self.endorser.drop_copy.is_complete() || !self.context.committee.has_slot())
    }
}

impl MarketCore for DecisionCore {
    fn get_configuration(&self) -> &Arc<Configuration> {
        &self.context.committee.configuration
    }

    fn set_market(&mut self, _now_ms: u64, market: Arc<Market>, _effects: &mut Effects) {
        Arc::make_mut(&mut self.context.committee).set_market(market);
        self.check_catch_up();
    }
}
