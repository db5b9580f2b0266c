//! The gateway's core, which routes each input to its component.

mod authorization;
mod calls;
mod changes;
mod control_order;
mod early_calls;
mod ledger_updates;
mod request_history;
mod scans;
mod update_queue;
mod waiting_orders;

use std::{path::Path, sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_issuer::api::{IssuerReply, IssuerResponse};
use vireo_market::{
    Market, PriceContent, Waiver,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{
    Payment, Submission, list_input_assets,
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_replication::Session;
use vireo_runtime::{
    Core, CpuPressure, Effects, Input, LeaseRequirement, NodeContext, RegisterRequest, RegisterResponse,
    TableReader,
};
use vireo_wallet::Allocation;

pub(crate) use self::request_history::{LogClock, RequestHistory, RequestRecord};
use self::{scans::ScanQueue, update_queue::UpdateQueue};
use crate::{
    accounts::{Accounts, Holder},
    api::{Arrival, Call, EventKind, Failure, MembersFile, Reply},
    auctions::AuctionRecorder,
    clock::WallClock,
    context::{Caller, Completed, Completion, Context, SyncAction},
    copies::Copies,
    credit::{CreditHolder, Recovery},
    dealers::{Dealers, Presence},
    distributions::Distributions,
    event_buffer::EventBuffer,
    event_cache::EventCache,
    front_end::{Directory, LedgerClock, read_arrival_clock},
    history::History,
    ledger_clients::LedgerClients,
    log::LogWriter,
    netting::Netting,
    orders::Orders,
    payments::Payments,
    reads::Reads,
    storage::{flush_log, recover_state},
    venue_lists::{VenueLists, finish_saving, send_due_confirmations},
    venues::Venues,
    watcher::Watcher,
};

pub struct GatewayCore {
    context: Context,
    orders: Orders,
    dealers: Dealers,
    payments: Payments,
    netting: Netting,
    distributions: Distributions,
    watcher: Watcher,
    reads: Reads,
    ledger_updates: UpdateQueue,
    event_cache: EventCache,
    early_calls: Vec<(Caller, Call)>,
    scans: ScanQueue,
    ledger_clock: Option<LedgerClock>,
    /// Reads the clock of [`Arrival`], given the current `now_ms`.
    arrival_clock: fn(u64) -> Arrival,
    is_lease_missing: bool,
}

impl GatewayCore {
    /// Recovers the state in `node.entries`, `table` and `event_cache`, which may be empty or old.
    pub fn new(
        node: NodeContext,
        table: Arc<dyn TableReader>,
        market: Arc<Market>,
        members: MembersFile,
        mut event_cache: EventCache,
    ) -> anyhow::Result<Self> {
        let mut rng = ChaCha12Rng::from_seed(*node.seed.derive_secret("vireo/gateway", &()).expose_bytes());
        let mut context = Context {
            now_ms: 0,
            is_takeover: false,
            run: None,
            cpu_pressure: CpuPressure::NONE,
            clock: WallClock::new(
                ChaCha12Rng::from_seed(*node.seed.derive_secret("vireo/clock", &()).expose_bytes()).random(),
            ),
            effects: Effects::default(),
            ledger: LedgerClients::new(
                node.configuration.clone(),
                node.signing_key.get_public_key(),
                &node.seed,
            ),
            complete: None,
            complete_account_count: 0,
            accounts: Accounts::new(&node.secret, &market, members)?,
            credit: Default::default(),
            venues: Venues::new(&node.configuration, rng.random::<u16>().into()),
            auctions: Default::default(),
            venue_lists: Default::default(),
            history: History::new(table),
            min_snapshot_interval: crate::api::MIN_SNAPSHOT_INTERVAL,
            failures: Default::default(),
            copies: Copies::new(
                node.secret.derive_secret("vireo/replicas", node.configuration.get_network_id()),
                ChaCha12Rng::from_seed(*node.seed.derive_secret("vireo/replicas", &()).expose_bytes())
                    .random(),
            ),
            log: LogWriter::new(*node.configuration.get_network_id()),
            log_clock: LogClock::NEW,
            requests: RequestHistory::default(),
            events: EventBuffer::new(rng.random()),
            event_backlog: Default::default(),
            metrics: Default::default(),
            replies: Default::default(),
            configuration: node.configuration,
            market,
            rng,
        };
        let (mut orders, mut watcher) = Default::default();
        let mut dealers = Dealers::new(context.rng.random(), event_cache.get_ledger_time_ms());
        recover_state(node.entries.as_slice(), &mut context, &mut orders, &mut dealers, &mut watcher)?;
        let restored = event_cache.take_events(&context);
        for (index, account) in context.accounts.iter().enumerate() {
            let sequence = restored.next_sequences.get(&index).copied();
            let sequence = sequence.unwrap_or(account.get_wallet().get_event_count());
            context.ledger.follow_account(&account.keys.signing_key, sequence);
        }
        restored.latest_header.into_iter().for_each(|header| context.ledger.restore_header(header));
        context.ledger.subscribe_to_changes();
        let (payments, distributions, reads) = Default::default();
        Ok(Self {
            context,
            orders,
            dealers,
            payments,
            netting: Netting::default(),
            distributions,
            watcher,
            reads,
            ledger_updates: UpdateQueue::new(restored.updates),
            event_cache,
            early_calls: Vec::new(),
            scans: ScanQueue::default(),
            ledger_clock: None,
            arrival_clock: |now_ms| Arrival { clock_id: 0, time_us: Arrival::ORIGIN_US + now_ms * 1_000 },
            is_lease_missing: false,
        })
    }

    /// Reads and submits for the members under the transport's `anonymous_key`, which no file names.
    pub fn with_anonymous_key(mut self, anonymous_key: vireo_crypto::PublicKey) -> Self {
        let account_keys = self.context.accounts.iter().map(|account| &account.keys.signing_key);
        self.context.ledger.use_anonymous_key(anonymous_key, account_keys);
        self
    }

    /// States whether the log is a replica's at a takeover, and so has everything that the previous process has sent.
    pub fn with_takeover(mut self, is_takeover: bool) -> Self {
        if is_takeover && self.context.credit.is_recovery_logged {
            self.context.credit.recovery = Recovery::Complete;
        }
        if is_takeover {
            self.context.venues.request_polls();
        }
        self.context.is_takeover = is_takeover;
        self
    }

    /// Gives each restored order a new attempt, as a log before version 6 does.
    pub fn discard_attempt_drafts(&mut self) {
        for (nullifier, _) in self.orders.list_attempt_drafts() {
            self.orders.restore_draft(&nullifier, None);
        }
    }

    /// Replaces [`crate::api::MIN_SNAPSHOT_INTERVAL`], and scales the intervals of large wallets with it.
    pub fn set_min_snapshot_interval(&mut self, event_count: u64) {
        self.context.min_snapshot_interval = event_count;
    }

    /// Replaces the clock that dates calls and times scans. It gets the current `now_ms`, and must not go back.
    pub fn set_arrival_clock(&mut self, arrival_clock: fn(u64) -> Arrival) {
        self.arrival_clock = arrival_clock;
    }

    /// Replaces the default number of rows that move from memory to the table together.
    pub fn set_batch_row_count(&mut self, row_count: usize) {
        self.context.history.batch_row_count = row_count;
    }

    /// Keeps the auctions of hosted clients and the decisions of hosted dealers in the logs of `session`, which are under
    /// `data_directory`.
    pub async fn with_archives(mut self, session: &Session, data_directory: &Path) -> anyhow::Result<Self> {
        self.context.auctions = AuctionRecorder::open(session, data_directory)?;
        self.watcher.open_decision_log(session).await?;
        Ok(self)
    }

    /// `get_unix_time_ms` returns the host's time, given the current `now_ms`.
    pub fn with_host_clock(mut self, get_unix_time_ms: fn(u64) -> u64) -> Self {
        self.context.clock.host_clock = Some(get_unix_time_ms);
        self
    }

    /// Keeps the users in `directory` current.
    pub(crate) fn with_directory(mut self, directory: tokio::sync::watch::Sender<Directory>) -> Self {
        self.context.copies.users.directory = Some(directory);
        self.context.publish_users();
        self
    }

    /// Makes the core decline for a dealer that has no program, in `sessions` or at the native API.
    pub fn with_sessions(
        mut self,
        sessions: crate::front_end::Sessions,
        front_end_keys: Vec<vireo_crypto::PublicKey>,
    ) -> Self {
        self.dealers.presence = Some(Presence::new(sessions, front_end_keys));
        self
    }

    /// Shares `ledger_clock` and the process's arrival clock with the front ends, which date their calls by them.
    ///
    /// This replica has received the log's last entry by `log_receipt_time`.
    pub(crate) fn with_front_end_clocks(
        mut self,
        ledger_clock: LedgerClock,
        log_receipt_time: Instant,
    ) -> Self {
        let (log_age_us, start_us) =
            (log_receipt_time.elapsed().as_micros() as u64, read_arrival_clock().time_us);
        let receipt_us = start_us.saturating_sub(log_age_us);
        self.context.log_clock = LogClock { receipt_us, start_us, ..self.context.log_clock };
        Self { ledger_clock: Some(ledger_clock), arrival_clock: |_| read_arrival_clock(), ..self }
    }

    pub(crate) fn with_venue_lists(mut self, lists: VenueLists) -> Self {
        self.context.venue_lists = lists;
        self
    }

    /// Runs `run` with the driver's time and effects in the context.
    fn run_with_effects(
        &mut self,
        now_ms: u64,
        effects: &mut Effects<Completion>,
        run: impl FnOnce(&mut Self),
    ) {
        self.context.now_ms = now_ms;
        std::mem::swap(&mut self.context.effects, effects);
        run(self);
        std::mem::swap(&mut self.context.effects, effects);
    }

    fn handle_message(&mut self, envelope: &Envelope) {
        let result = match envelope.channel {
            Channel::LedgerResponse => {
                let updates = self.context.ledger.handle_message(self.context.now_ms, envelope);
                for (node, request_id, signatures) in self.context.ledger.take_attestations() {
                    self.distributions.handle_attestation(&mut self.context, node, request_id, signatures);
                }
                return self.queue_ledger_updates(updates);
            }
            Channel::Register => envelope.decode().map(|response| match response {
                RegisterResponse::Time { probe, unix_time_ms } => {
                    if let Some(delta_ms) = self.context.record_node_time(&envelope.peer, probe, unix_time_ms)
                    {
                        self.orders.handle_clock_step(&mut self.context, delta_ms);
                    }
                }
                _ => {
                    self.context.copies.client.handle_response(self.context.now_ms, &envelope.peer, response)
                }
            }),
            Channel::ToMember => self.handle_venue_message(envelope),
            Channel::ToVenue => envelope.decode().map(|message| {
                if let ToVenue::FetchDecisions { claims } = message {
                    self.watcher.serve_decisions(&mut self.context, envelope.peer, &claims);
                }
            }),
            Channel::IssuerResponse => (envelope.decode()).map(|response| match response {
                IssuerResponse { result: Ok(IssuerReply::Announcements(page)), .. } => self
                    .distributions
                    .handle_announcements(&mut self.context, &mut self.payments, envelope.peer, page),
                response => self.payments.handle_issuer_response(&mut self.context, &envelope.peer, response),
            }),
            _ => envelope.decode().map(|request| self.handle_request(envelope.peer, request)),
        };
        if let Err(error) = result {
            tracing::debug!(peer = %envelope.peer, %error, "dropping a message");
        }
    }

    fn handle_venue_message(&mut self, envelope: &Envelope) -> Result<(), vireo_protocol::wire::DecodeError> {
        let Self { context, orders, dealers, watcher, .. } = self;
        let Some(sender) = context.venues.find_node(&envelope.peer) else {
            if let ToMember::Matched { certificate, notices } = envelope.decode()? {
                watcher.add_counterparty_notice(context, envelope.peer, certificate, notices);
            }
            return Ok(());
        };
        match envelope.decode()? {
            ToMember::Acknowledgement { round, credit, load, silent_dealers } => {
                context.venues.record_load(context.now_ms, sender, load, context.cpu_pressure);
                context.venues.handle_acknowledgement(context.now_ms, sender, round, credit);
                if let Some(silences) = silent_dealers {
                    orders.handle_silences(context, sender, silences);
                }
            }
            ToMember::Refused { order_digest, refusal } => {
                orders.handle_refusal(context, sender, &order_digest, &refusal)
            }
            ToMember::Unmatched(results) => orders.handle_no_trade(context, sender, results),
            ToMember::Overdue(reports) => orders.handle_overdue(context, sender, reports),
            ToMember::Equivocation(proof) => orders.handle_equivocation(context, sender, &proof),
            ToMember::Requests(requests) => {
                context.venues.record_request(context.now_ms, sender.venue);
                dealers.handle_requests(context, envelope.peer, sender.venue, requests)
            }
            ToMember::Matched { certificate, notices } => {
                let ledger_time_ms = context.estimate_ledger_time_ms();
                context.auctions.record_notices(ledger_time_ms, sender, &certificate, &notices);
                let certificate = Arc::new(certificate);
                for notice in notices {
                    orders.handle_match(context, sender, &notice);
                    if let Some(winner) =
                        notice.winner.and_then(|winner| context.accounts.find_account(&winner))
                    {
                        dealers.handle_match(context, sender, &notice, winner);
                    }
                    watcher.missing_notices.handle_notice(context, sender, &certificate, &notice);
                    watcher.add_notice(context.now_ms, sender, &certificate, notice);
                }
            }
            ToMember::Awards(awards) => dealers.handle_awards(context, envelope.peer, awards),
            ToMember::Wins(wins) => dealers.handle_wins(context, sender, wins),
            ToMember::Covers { covers } => dealers.handle_covers(context, sender, covers),
            ToMember::Price(message) => {
                match (context.accounts.find_account(&message.body.recipient), &message.body.content) {
                    (Some(dealer), PriceContent::Request(_)) => {
                        dealers.handle_price_request(context, envelope.peer, sender.venue, dealer, message)
                    }
                    (Some(client), PriceContent::Answer { .. } | PriceContent::Pending { .. }) => {
                        orders.price_requests.handle_answer(context, sender, client, message)
                    }
                    (None, _) => {}
                }
            }
            ToMember::Unsigned { claims } => {
                watcher.missing_notices.add_denials(context, sender, &claims);
                watcher.add_denials(sender, &claims)
            }
        }
        Ok(())
    }

    fn handle_completion(&mut self, completed: Completed) {
        let Self { context, orders, dealers, payments, watcher, .. } = self;
        match completed {
            Completed::Synced(actions) => actions.into_iter().for_each(|action| match action {
                SyncAction::Reply(caller, reply) => context.send_reply(caller, Ok(reply)),
                SyncAction::ReportFailure(account, order) => {
                    context.failures.confirm_failure();
                    context.emit_event(account, EventKind::Order(order.into()), None);
                }
                SyncAction::ReportProvisionalFailure(nullifier) => orders.report_failure(context, nullifier),
                SyncAction::ConfirmQuotes(keys) => dealers.confirm_quotes(context, keys),
                SyncAction::SendCopies(writes) => context.copies.client.release_writes(&writes),
                SyncAction::SubmitSettlement(submission) => _ = context.submit(&submission),
                SyncAction::StartPayment(nullifier) => payments.start_operation(context, &nullifier),
                SyncAction::ConfirmOrder(nullifier) => orders.confirm_order(&nullifier),
                SyncAction::ConfirmAttempt(id) => orders.confirm_attempt(context, id),
            }),
            Completed::Checkpoint(progress) => {
                context.log.continue_checkpoint(progress, &mut context.effects)
            }
            Completed::BatchStored => context.history.finish_batch(),
            Completed::Signed(attempts) => {
                attempts.into_iter().for_each(|attempt| orders.handle_signed(context, attempt))
            }
            Completed::Dealer(completion) => dealers.handle_completion(context, completion),
            Completed::Proved { nullifier, expiry_ms, result } => {
                payments.handle_proof(context, &nullifier, expiry_ms, result)
            }
            Completed::NettingProved { account, tag, result } => {
                self.netting.handle_proof(context, account, tag, result)
            }
            Completed::VenuesSaved { caller, account, result } => {
                finish_saving(context, caller, account, result)
            }
            Completed::RevocationProved(id, Ok(payment)) => orders.submit_revocation(context, id, payment),
            Completed::RevocationProved(_, Err(error)) => {
                tracing::error!(%error, "an attempt cannot be revoked")
            }
            Completed::Verified(claims) => watcher.finish_check(context, claims),
            Completed::ArchiveSearched(claims) => watcher.finish_search(context, claims),
            Completed::ArchivedTradesListed(trades) => watcher.missing_notices.finish_search(&trades),
            Completed::Defended(batch) => {
                if let Some(batch) = batch {
                    tracing::warn!(
                        claim_count = batch.evidence.len(),
                        "defending claims that their venue has not"
                    );
                    watcher.own_claims.submit_defence(context, batch);
                }
            }
        }
    }

    fn serve_allocations(&mut self) {
        let Self { context, orders, dealers, payments, .. } = self;
        while let Some((account, answers)) = context.poll_credit() {
            for (holder, counterparties) in answers {
                match holder {
                    CreditHolder::Order(nullifier) => {
                        orders.handle_credit(context, nullifier, counterparties)
                    }
                    CreditHolder::Award(..) => {
                        dealers.handle_credit(context, account, &holder, !counterparties.is_empty())
                    }
                }
            }
        }
        while let Some((account, allocations)) = context.accounts.poll_allocator() {
            for allocation in allocations {
                match allocation {
                    Allocation::Granted { holder, inputs } => match holder {
                        Holder::Order(nullifier) => orders.handle_grant(context, nullifier, inputs),
                        Holder::Quote(id) => dealers.handle_allocation(context, id, inputs),
                        Holder::Payment(nullifier) => payments.start_attempt(context, &nullifier, &inputs),
                        Holder::Netting => self.netting.handle_allocation(context, account, Some(inputs)),
                    },
                    Allocation::Insufficient { holder } => match holder {
                        Holder::Order(nullifier) => orders.fail_order(context, nullifier, Failure::Unfunded),
                        Holder::Quote(id) => dealers.handle_allocation(context, id, Vec::new()),
                        Holder::Payment(nullifier) => payments.handle_insufficient(context, &nullifier),
                        Holder::Netting => self.netting.handle_allocation(context, account, None),
                    },
                    Allocation::Split { id, asset, inputs, amounts } => {
                        payments.start_split(context, account, id, asset, &inputs, &amounts)
                    }
                }
            }
        }
    }

    fn advance_copies(&mut self) {
        let Self { context, orders, dealers, .. } = self;
        context.copy_failures(|context, failure| orders.report_final_failure(context, failure));
        for (account, has_kill_switch_been_on) in context.copy_controls() {
            if has_kill_switch_been_on {
                orders.cancel_orders(context, account);
            }
            if context.accounts[account].controls.is_kill_switch_on {
                dealers.decline_open_requests(context, account);
            }
            orders.handle_limits_change(context, account);
        }
        context.copy_credit();
        let writes = context.copies.client.take_new_writes();
        if !writes.is_empty() {
            context.log.run_after_sync(SyncAction::SendCopies(writes));
        }
        let Context { now_ms, clock, copies, configuration, effects, .. } = context;
        clock.send_due_probes(*now_ms, configuration, &mut effects.outbox);
        // Another process may have held the lease meanwhile, and changed the controls.
        dealers.is_fenced &= self.is_lease_missing || !copies.failures.is_exclusive(*now_ms);
        copies.client.send_requests(*now_ms, configuration, &mut effects.outbox);
    }

    fn advance_components(&mut self) {
        self.context.discard_earlier_run();
        if self.can_read_ledger() {
            let updates = self.context.ledger.advance(self.context.now_ms, &mut self.context.effects.outbox);
            self.queue_ledger_updates(updates);
        }
        self.advance_copies();
        self.apply_ledger_updates();
        self.release_early_calls();
        self.run_due_scans();
        self.context.expire_announcements();
        self.event_cache.advance(self.context.now_ms, &self.context.log);
        self.dealers.prepare_round(&mut self.context);
        let starved_payments = self
            .payments
            .review_note_requests(&mut self.context, |dealer| self.dealers.list_open_legs(dealer));
        for (holding, holders) in self.dealers.take_starved_assets().into_iter().chain(starved_payments) {
            self.orders.yield_notes(&mut self.context, holding, &holders);
        }
        for (account, counterparty) in self.dealers.take_starved_pairs(&self.context) {
            self.orders.yield_credit(&mut self.context, account, counterparty);
        }
        let are_receipts_late =
            self.can_apply_ledger_updates() && self.ledger_updates.is_late(self.context.now_ms);
        self.orders.advance(&mut self.context, are_receipts_late);
        if let Some(clock) = self.ledger_clock.as_ref().filter(|_| self.is_ready()) {
            clock.set_time_ms(self.context.get_wall_time_ms());
        }
        self.orders.price_requests.advance(&mut self.context);
        self.serve_allocations();
        let Self { context, orders, dealers, watcher, .. } = self;
        if context.log.is_entry_due(context.now_ms) {
            orders.spawn_signing_jobs(context);
        }
        dealers.finish_round(context);
        send_due_confirmations(context, dealers);
        watcher.advance(context);
        context.log.clock_us =
            context.log_clock.convert_time_us((self.arrival_clock)(context.now_ms).time_us);
        flush_log(context, orders, dealers, watcher);
        for (caller, batch) in context.events.serve_polls(context.now_ms) {
            context.send_reply(caller, Ok(Reply::Events(batch)));
        }
        dealers.start_delivered_timers(context);
        let Context { now_ms, venues, configuration, market, cpu_pressure, effects, .. } = context;
        venues.send_rounds(
            *now_ms,
            configuration,
            market.quote_timeout_ms,
            *cpu_pressure,
            &mut effects.outbox,
        );
        context.replies.send_replies(&mut context.effects.outbox);
    }
}

/// Returns whether `envelope` holds a challenge, a defence or a revocation, none of which can undo a final answer.
fn is_protective_submission(envelope: &Envelope) -> bool {
    let Ok(LedgerRequest::Submit(encoded)) = borsh::from_slice(&envelope.payload) else { return false };
    match encoded.decode() {
        Ok(Submission::Challenges(_) | Submission::Evidence(_)) => true,
        // A member's payment has another payee, and a split has several outputs of one asset.
        Ok(Submission::Payment(Payment { body, .. })) => matches!(&body.payouts[..], [payout]
            if payout.owner == body.sender && payout.outputs.len() == list_input_assets(&body.inputs).len()),
        _ => false,
    }
}

impl Core for GatewayCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects<Completion>) {
        self.run_with_effects(now_ms, effects, |core| match input {
            Input::Message(envelope) => core.handle_message(&envelope),
            Input::Connected(_) => {}
            Input::Disconnected(peer) => {
                core.context.ledger.handle_disconnect(now_ms, &peer);
                core.context.copies.client.handle_disconnect(&peer);
                core.context.events.handle_disconnect(&peer);
                if let Some(node) = core.context.venues.find_node(&peer) {
                    core.context.venues.get_link(node.venue).handle_disconnect(now_ms, node.index);
                }
            }
            Input::Completed(Completion(completed)) => core.handle_completion(completed),
        });
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        self.run_with_effects(now_ms, effects, Self::advance_components);
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        let context = &self.context;
        let deadlines_ms = [
            context.ledger.get_next_deadline_ms().filter(|_| self.can_read_ledger()),
            self.can_apply_ledger_updates().then_some(0),
            context.accounts.get_next_deadline_ms(),
            context.credit.get_next_deadline_ms(),
            Some(context.clock.get_next_deadline_ms()),
            context.copies.get_next_deadline_ms(),
            context.events.get_next_deadline_ms(),
            context.log.get_next_deadline_ms(),
            context.venues.get_next_deadline_ms(),
            context.venue_lists.get_next_deadline_ms(),
            self.orders.get_next_deadline_ms(context.now_ms),
            self.orders.price_requests.get_next_deadline_ms(),
            self.dealers.get_next_deadline_ms(context),
            self.watcher.get_next_deadline_ms(),
            self.event_cache.get_next_deadline_ms(),
            self.get_early_call_deadline_ms(),
            self.scans.get_next_deadline_ms(),
        ];
        deadlines_ms.into_iter().flatten().min()
    }

    fn set_fenced(&mut self, is_fenced: bool) {
        if std::mem::replace(&mut self.is_lease_missing, is_fenced) && !is_fenced {
            // The driver has dropped the earlier requests.
            self.context.copies.client.invalidate_versions();
        }
        self.dealers.is_fenced |= is_fenced;
    }

    fn set_cpu_pressure(&mut self, pressure: CpuPressure) {
        self.context.cpu_pressure = pressure;
    }

    fn get_lease_requirement(envelope: &Envelope) -> LeaseRequirement {
        match envelope.decode() {
            Ok(ToVenue::Responses(_) | ToVenue::Fundings(_) | ToVenue::Price(_)) => {
                LeaseRequirement::Reservation
            }
            // The watcher challenges a claim whose decision it cannot fetch.
            Ok(ToVenue::FetchDecisions { .. }) => LeaseRequirement::None,
            Ok(ToVenue::Waivers(waivers)) if waivers.iter().all(Waiver::is_cancellation) => {
                LeaseRequirement::None
            }
            Err(_) if is_protective_submission(envelope) => LeaseRequirement::None,
            Err(_) if matches!(envelope.decode(), Ok(RegisterRequest::GetTime(_))) => LeaseRequirement::None,
            _ => LeaseRequirement::Quorum,
        }
    }

    fn get_ledger_header(&self) -> Option<&vireo_protocol::Header> {
        self.context.ledger.get_public_header()
    }

    fn get_held_header(&self) -> Option<&vireo_protocol::Header> {
        self.context.ledger.get_header()
    }

    fn report_metrics(&self, _now_ms: u64, report: &mut vireo_metrics::Report) {
        self.context.metrics.report_metrics(report);
        self.orders.report_metrics(report);
        self.watcher.report_metrics(report);
        self.distributions.report_metrics(&self.context, report);
    }

    fn is_ready(&self) -> bool {
        self.context.complete.is_some()
    }
}
