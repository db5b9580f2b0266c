//! One settlement process: routes messages to a production [`Replica`], and carries out its commands.

use std::{collections::VecDeque, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_crypto::PublicKey;
use vireo_ledger_access::{Grant, ReadPolicy};
use vireo_ledger_rules::{ClaimSummary, ExecutedBlock, Ledger, MemoryStorage, StateTree};
use vireo_mock_settlement::{History, read_notes};
use vireo_protocol::{
    BondBalance, CertifiedHeader, EncodedSubmission, Nullifier,
    limits::SETTLEMENT_FAULT_BOUND,
    rpc::{LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult, SubmitStatus},
    wire::{Channel, Envelope, Outbox},
};
use vireo_runtime::{Core, Effects, Priority, simulation::Startup};
use vireo_settlement::{
    BlockLogCommand, Command, Input, Job, LedgerHints, NodeIndex, Now, PeerMessage, RecoveredState, Replica,
    ReplicaConfig, ReplicaRecovery, Source, StoreCommand, SubmissionLogCommand, SubmissionRecord,
    parse_submission,
};

use super::{
    SharedCommittee,
    byzantine::FaultyBehavior,
    disk::{BLOCK_LOG, Disk, Entry, LOG_COUNT, STORE_LOG},
};
use crate::{
    Plan,
    directory::{DIRECTORY, get_keys, get_name},
    oracle::SharedOracle,
    report::Recorder,
};

const START_WALL_TIME_MS: u64 = 1_800_000_000_000;
const MAX_CORRECT_CLOCK_OFFSET_MS: i64 = 100;

pub enum Completion {
    Job(Input),
    Synced { log_index: usize, entry_count: usize },
}

/// The executed state, and the certified part of it that readers see.
struct Store {
    ledger: Ledger<MemoryStorage>,
    /// The executed blocks above the history, each with the state after it.
    unpublished: VecDeque<(Arc<ExecutedBlock>, StateTree)>,
    history: History,
    /// The height of the last certificate, synced or not.
    certified_height: u64,
}

impl Store {
    fn apply_block(&mut self, block: Arc<ExecutedBlock>) {
        self.ledger.apply_records(&block.header, &block.records).expect("a block extends its parent");
        self.unpublished.push_back((block, self.ledger.get_state().tree.clone()));
    }

    fn publish_block(&mut self, certificate: CertifiedHeader) {
        let (block, state_tree) = self.unpublished.pop_front().expect("a certificate follows its block");
        assert_eq!(certificate.header, block.header, "the certified header differs from the executed one");
        self.history.push_block(certificate, block, state_tree);
    }
}

impl LedgerHints for Store {
    fn get_ledger_time_ms(&self) -> u64 {
        self.ledger.get_header().ledger_time_ms
    }

    fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary> {
        self.ledger.get_storage().claims.get(nullifier).map(|claim| claim.get_summary())
    }

    fn get_bond(&self, account: &PublicKey) -> BondBalance {
        self.ledger.get_state().tree.get_bond(account)
    }
}

pub struct SettlementNode {
    index: NodeIndex,
    committee: SharedCommittee,
    oracle: SharedOracle,
    recorder: Recorder,
    rng: ChaCha8Rng,
    replica: Replica,
    replica_effects: vireo_settlement::Effects,
    store: Store,
    faulty_behavior: Option<FaultyBehavior>,
    /// The node's wall time at its start.
    start_wall_time_ms: u64,
    /// A height that a correct peer had certified at the start. The node refuses clients below it.
    catch_up_height: u64,
    is_syncing: [bool; LOG_COUNT],
    policy: ReadPolicy,
    /// Each reader with its request and the end of its wait.
    waiting_reads: Vec<(PublicKey, ReadRequest, u64)>,
    /// The earliest time at which a waiting read can have an answer.
    next_read_check_ms: u64,
}

fn recover_node(config: ReplicaConfig, disk: &Disk, rng: &mut ChaCha8Rng) -> (Replica, Store) {
    let ledger = Ledger::new(config.configuration.clone(), MemoryStorage::default());
    let mut store =
        Store { ledger, unpublished: VecDeque::new(), history: History::default(), certified_height: 0 };
    let (mut recovered, mut records) = (RecoveredState::default(), Vec::<SubmissionRecord>::new());
    for (_, entry) in disk.logs.iter().flat_map(|log| &log.entries) {
        match entry.clone() {
            Entry::Executed(block) => store.apply_block(block),
            Entry::Certificate(certificate) => {
                recovered.certified_header = Some(certificate.header);
                store.publish_block(certificate);
            }
            Entry::Block(_, block) => recovered.blocks.push(block),
            Entry::Submission(record) => records.push(record),
            // Pruning is only permitted, so it happens at random.
            Entry::SubmissionsPruned(sequence) if rng.random() => {
                records.retain(|record| record.sequence >= sequence)
            }
            Entry::SubmissionsPruned(_) => {}
        }
    }
    store.certified_height = store.history.get_height();
    recovered.uncertified_headers = store.unpublished.iter().map(|(block, _)| block.header).collect();
    let mut recovery = ReplicaRecovery::new(config, recovered);
    for record in records {
        recovery.restore_submission(record).expect("a logged submission is valid");
    }
    (recovery.finish(), store)
}

impl SettlementNode {
    pub fn new(
        index: NodeIndex,
        startup: Startup,
        plan: &Plan,
        committee: SharedCommittee,
        oracle: SharedOracle,
        recorder: Recorder,
    ) -> Self {
        let mut rng = ChaCha8Rng::from_seed(*startup.seed.expose_bytes());
        let (configuration, name) =
            (DIRECTORY.configuration.clone(), get_name(&DIRECTORY.configuration.settlement_nodes[index]));
        let signing_key = get_keys(name).signing_key.clone();
        let config = ReplicaConfig {
            configuration,
            signing_key,
            own_index: index,
            worker_count: 2,
            seed: startup.seed,
        };
        let (mut replica, store) = recover_node(config, &committee.borrow().disks[index], &mut rng);
        let mut heights = committee.borrow().disks.each_ref().map(Disk::get_certified_height);
        heights.sort_unstable_by(|left, right| right.cmp(left));
        let mut faulty_behavior = (plan.lying_nodes.contains(name)).then(|| {
            FaultyBehavior::new(
                index,
                plan,
                committee.clone(),
                recorder.clone(),
                ChaCha8Rng::from_rng(&mut rng),
            )
        });
        let clock_offset_ms = rng.random_range(-MAX_CORRECT_CLOCK_OFFSET_MS..=MAX_CORRECT_CLOCK_OFFSET_MS)
            + faulty_behavior.as_mut().map_or(0, FaultyBehavior::select_clock_skew_ms);
        replica.set_cpu_pressure(vireo_runtime::CpuPressure::from_percent(rng.random_range(0..=100)));
        Self {
            start_wall_time_ms: (START_WALL_TIME_MS + recorder.get_time_ms())
                .saturating_add_signed(clock_offset_ms),
            catch_up_height: heights[SETTLEMENT_FAULT_BOUND],
            replica_effects: Default::default(),
            is_syncing: Default::default(),
            policy: ReadPolicy::default(),
            waiting_reads: Vec::new(),
            next_read_check_ms: u64::MAX,
            index,
            committee,
            oracle,
            recorder,
            rng,
            replica,
            store,
            faulty_behavior,
        }
    }

    fn get_now(&self, now_ms: u64) -> Now {
        Now { monotonic_ms: now_ms, wall_time_ms: self.start_wall_time_ms + now_ms }
    }

    pub fn handle_replica_input(&mut self, now_ms: u64, input: Input) {
        self.replica.handle_input(self.get_now(now_ms), input, &mut self.replica_effects);
    }

    fn route_message(&mut self, now_ms: u64, envelope: &Envelope, outbox: &mut Outbox) -> Option<Input> {
        let sender = envelope.peer;
        let peer = DIRECTORY.configuration.settlement_nodes.iter().position(|key| *key == sender);
        match envelope.channel {
            Channel::Register => {
                let unix_time_ms = self.get_now(now_ms).wall_time_ms;
                // A lying node stores nothing, and its clock is far ahead.
                let response = match self.faulty_behavior {
                    Some(_) => vireo_runtime::Registers::default().handle_request(u64::MAX, envelope),
                    None => self.committee.borrow_mut().disks[self.index]
                        .registers
                        .handle_request(unix_time_ms, envelope),
                };
                outbox.envelopes.extend(response);
                None
            }
            Channel::SettlementPeer => match envelope.decode().ok()? {
                PeerMessage::Replica(message) => Some(Input::Message { peer: peer?, message }),
                PeerMessage::Submission(encoded) => {
                    let candidate = parse_submission(&DIRECTORY.configuration, &self.store, &encoded).ok()?;
                    Some(Input::Submission { source: Source::Peer(sender), candidate })
                }
                _ => None,
            },
            Channel::LedgerResponse => {
                let LedgerResponse::Read { request_id, result } = envelope.decode().ok()? else {
                    return None;
                };
                let blocks = if let ReadResult::Blocks(blocks) = result { blocks } else { Vec::new() };
                Some(Input::CatchUpResponse { peer: peer?, request_id, blocks })
            }
            _ => match envelope.decode().ok()? {
                LedgerRequest::Submit(encoded) => self.admit_submission(sender, &encoded, outbox),
                LedgerRequest::GetChanges { change_count } => {
                    outbox
                        .send(sender, &LedgerResponse::from_changes(&DIRECTORY.configuration, change_count));
                    None
                }
                LedgerRequest::Authorize(capabilities) => {
                    let (network_id, mut rng) =
                        (DIRECTORY.configuration.get_network_id(), ChaCha8Rng::seed_from_u64(now_ms));
                    self.policy.add_grant(Grant::verify(network_id, sender, &capabilities, &mut rng).ok()?);
                    None
                }
                LedgerRequest::Read(ReadRequest { request_id, query, .. })
                    if !self.policy.permits_query(
                        &DIRECTORY.configuration,
                        self.store.ledger.get_header().ledger_time_ms,
                        &sender,
                        &query,
                    ) =>
                {
                    outbox
                        .send(sender, &LedgerResponse::Read { request_id, result: ReadResult::Unauthorized });
                    None
                }
                LedgerRequest::Read(mut request) => {
                    request.resolve_min_height(self.store.ledger.get_header().height);
                    let due_ms = now_ms + u64::from(request.max_wait_ms);
                    if !self.answer_read(sender, &request, now_ms >= due_ms, outbox) {
                        self.next_read_check_ms = self.next_read_check_ms.min(due_ms);
                        self.waiting_reads.push((sender, request, due_ms));
                    }
                    None
                }
            },
        }
    }

    fn admit_submission(
        &mut self,
        sender: PublicKey,
        encoded: &EncodedSubmission,
        outbox: &mut Outbox,
    ) -> Option<Input> {
        let status = if self.faulty_behavior.as_mut().is_some_and(FaultyBehavior::censor_submission) {
            SubmitStatus::Stored
        } else if !self.is_ready() {
            SubmitStatus::Busy { retry_after_ms: 200 }
        } else {
            match parse_submission(&DIRECTORY.configuration, &self.store, encoded) {
                Ok(candidate) => {
                    return Some(Input::Submission { source: Source::KnownClient(sender), candidate });
                }
                Err(status) => status,
            }
        };
        outbox.send(sender, &LedgerResponse::Submitted { digest: encoded.compute_digest(), status });
        None
    }

    /// Returns `false` if the request has to wait.
    fn answer_read(
        &mut self,
        reader: PublicKey,
        request: &ReadRequest,
        is_due: bool,
        outbox: &mut Outbox,
    ) -> bool {
        let result = if !self.is_ready() && !DIRECTORY.configuration.settlement_nodes.contains(&reader) {
            Some(ReadResult::Unavailable)
        } else if let Query::Notes(note_ids) = &request.query
            && self.store.history.get_height() >= request.min_height
        {
            let forged =
                self.faulty_behavior.as_mut().and_then(|behavior| behavior.forge_notes(note_ids.len()));
            Some(forged.unwrap_or_else(|| read_notes(&self.store.ledger, note_ids)))
        } else if let Some(faulty_behavior) = &mut self.faulty_behavior {
            faulty_behavior.answer_read(&self.store.history, request, is_due)
        } else {
            self.store.history.answer_read(request, is_due)
        };
        let Some(result) = result else { return false };
        for response in LedgerResponse::list_read_responses(request.request_id, result) {
            outbox.send(reader, &response);
        }
        true
    }

    fn append_entry(&self, entry: Entry) {
        self.committee.borrow_mut().disks[self.index].append_entry(self.recorder.get_time_ms(), entry);
    }

    fn log_block(&mut self, block: ExecutedBlock) {
        let (block, ledger) = (Arc::new(block), &self.store.ledger);
        self.recorder.report_result(self.oracle.borrow_mut().check_execution(&block, ledger));
        self.store.unpublished.push_back((block.clone(), ledger.get_state().tree.clone()));
        self.append_entry(Entry::Executed(block));
    }

    fn log_certificate(&mut self, certificate: CertifiedHeader) {
        if certificate.header.height > self.store.certified_height {
            self.recorder.report_result(self.oracle.borrow_mut().check_certificate(&certificate));
            self.store.certified_height = certificate.header.height;
            self.append_entry(Entry::Certificate(certificate));
        }
    }

    fn run_store_command(&mut self, command: StoreCommand) {
        let ledger = &mut self.store.ledger;
        match command {
            StoreCommand::Prepare(block) => ledger.prepare_block(block.as_input()),
            StoreCommand::Execute(block) => {
                let executed = ledger.execute_block(block.as_input());
                self.log_block(executed.expect("memory storage cannot fail"));
            }
            StoreCommand::AddCertificate(certificate) => self.log_certificate(certificate),
            StoreCommand::Apply(block) => {
                let header = block.certificate.header;
                if header.height > ledger.get_header().height {
                    let record_tree =
                        ledger.apply_block(&block).expect("a certified block extends its parent");
                    self.log_block(ExecutedBlock { header, records: block.records, record_tree });
                }
                self.log_certificate(block.certificate);
            }
        }
    }

    fn run_command(&mut self, command: Command, effects: &mut Effects<Completion>) {
        match command {
            Command::Conclude { view, digest } => {
                self.committee.borrow_mut().conclusions.push((self.index, view, digest))
            }
            Command::SkipView { view } => {
                self.committee.borrow_mut().conclusions.push((self.index, view, None))
            }
            Command::Run(job) => {
                let result = match job {
                    Job::VerifyRound(round) => {
                        self.committee.borrow_mut().verify_round(round, &mut self.rng, &self.recorder)
                    }
                    job => job.run(&DIRECTORY.configuration, &mut self.rng),
                };
                effects.spawn_job(Priority::Normal, || Completion::Job(result));
            }
            Command::Store(command) => self.run_store_command(command),
            Command::BlockLog(BlockLogCommand::Append { digest, block }) => {
                self.oracle.borrow_mut().record_block(digest, &block);
                self.append_entry(Entry::Block(digest, block));
            }
            Command::SubmissionLog(SubmissionLogCommand::Append(records)) => {
                records.into_iter().for_each(|record| self.append_entry(Entry::Submission(record)));
            }
            Command::SubmissionLog(SubmissionLogCommand::Prune { below_sequence }) => {
                // Appending each of them would add a sync to every block.
                if self.rng.random_bool(0.1) {
                    self.append_entry(Entry::SubmissionsPruned(below_sequence));
                }
            }
            Command::BlockLog(_) | Command::SubmissionLog(_) => {}
        }
    }

    /// Makes the first `entry_count` entries of a log durable, and returns the replica's notification.
    fn finish_sync(&mut self, log_index: usize, entry_count: usize) -> Input {
        self.is_syncing[log_index] = false;
        let log = &mut self.committee.borrow_mut().disks[self.index].logs[log_index];
        let (mut executed, mut certified, mut digests) = (Vec::new(), Vec::new(), Vec::new());
        for (_, entry) in &log.entries[std::mem::replace(&mut log.synced_count, entry_count)..entry_count] {
            match entry {
                Entry::Executed(block) => executed.push(block.header),
                Entry::Certificate(certificate) => {
                    certified.push(certificate.header);
                    self.store.publish_block(certificate.clone());
                    self.next_read_check_ms = 0;
                }
                Entry::Block(digest, _) | Entry::Submission(SubmissionRecord { digest, .. }) => {
                    digests.push(*digest)
                }
                Entry::SubmissionsPruned(_) => {}
            }
        }
        match log_index {
            STORE_LOG => Input::StoreSynced { executed, certified },
            BLOCK_LOG => Input::BlocksSynced(digests),
            _ => Input::SubmissionsSynced(digests),
        }
    }
}

impl Core for SettlementNode {
    type Completion = Completion;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: vireo_runtime::Input<Completion>,
        effects: &mut Effects<Completion>,
    ) {
        use vireo_runtime::Input::*;
        let input = match input {
            Message(envelope) => self.route_message(now_ms, &envelope, &mut effects.outbox),
            Completed(Completion::Job(input)) => Some(input),
            Completed(Completion::Synced { log_index, entry_count }) => {
                Some(self.finish_sync(log_index, entry_count))
            }
            Connected(_) | Disconnected(_) => None,
        };
        if let Some(input) = input {
            self.handle_replica_input(now_ms, input);
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        self.replica.advance(self.get_now(now_ms), &mut self.replica_effects);
        let vireo_settlement::Effects { mut outbox, commands } = std::mem::take(&mut self.replica_effects);
        if let Some(faulty_behavior) = &mut self.faulty_behavior {
            faulty_behavior.alter_messages(&mut outbox.envelopes);
        }
        effects.outbox.envelopes.append(&mut outbox.envelopes);
        commands.into_iter().for_each(|command| self.run_command(command, effects));
        for (log_index, log) in self.committee.borrow().disks[self.index].logs.iter().enumerate() {
            let entry_count = log.entries.len();
            if log.synced_count < entry_count && !std::mem::replace(&mut self.is_syncing[log_index], true) {
                effects.spawn_job(Priority::Normal, move || Completion::Synced { log_index, entry_count });
            }
        }
        if now_ms >= self.next_read_check_ms {
            let mut reads = std::mem::take(&mut self.waiting_reads);
            reads.retain(|(reader, request, due_ms)| {
                !self.answer_read(*reader, request, now_ms >= *due_ms, &mut effects.outbox)
            });
            self.next_read_check_ms = reads.iter().map(|(.., due_ms)| *due_ms).fold(u64::MAX, u64::min);
            self.waiting_reads = reads;
        }
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        Some(self.replica.get_next_deadline_ms().min(self.next_read_check_ms))
    }

    fn is_ready(&self) -> bool {
        self.store.history.get_height() >= self.catch_up_height
    }
}
