//! An in-memory settlement committee for the tests of its clients.
//!
//! It validates and executes with the production ledger and speaks the production RPC, but one shared ledger
//! takes the place of consensus: a block is final as soon as any running node creates it.

mod chain;
mod history;
mod netting;

use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    rc::Rc,
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, SigningKey, hash};
use vireo_ledger_access::{Grant, HoldingAttestor, ReadPolicy};
use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, VerifiedSubmission, verify_submissions};
use vireo_protocol::{
    CertifiedBlock, Configuration, EncodedSubmission, Event, GenesisSpec, Nullifier, Submission,
    rpc::{InvalidReason, LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult, SubmitStatus},
};
use vireo_prover::testing::TestNetwork;
use vireo_runtime::{Core, Effects, Input};

pub use self::{
    chain::TestChain,
    history::History,
    netting::{NettedTrade, TestMembers, create_batch},
};

pub const BLOCK_INTERVAL_MS: u64 = 100;

/// Answers [`Query::Notes`].
pub fn read_notes(ledger: &Ledger<MemoryStorage>, note_ids: &[Nullifier]) -> ReadResult {
    ReadResult::Notes(note_ids.iter().map(|id| ledger.get_storage().notes.contains(id)).collect())
}

struct Chain {
    network: TestNetwork,
    ledger: Ledger<MemoryStorage>,
    history: History,
    stored_digests: BTreeSet<Digest>,
    mempool: Vec<Arc<VerifiedSubmission>>,
    /// They follow the other submissions of a block, as on a real committee.
    instructions: Vec<Arc<VerifiedSubmission>>,
    is_halted: bool,
    /// The latest local time of any node, which is the wall time of all. A restart sets only a node's own time back.
    wall_time_ms: u64,
    block_interval_ms: u64,
    certification_delay_ms: u64,
    /// The timestamp and the submissions of each block that is not yet executed.
    proposals: VecDeque<(u64, Vec<Arc<VerifiedSubmission>>)>,
}

impl Chain {
    fn submit(&mut self, encoded: &EncodedSubmission) -> SubmitStatus {
        let digest = encoded.compute_digest();
        if !self.stored_digests.contains(&digest) {
            let verified = encoded.decode().map_err(|_| InvalidReason::Undecodable).and_then(|submission| {
                let mut results =
                    verify_submissions(&self.network.configuration, &[submission], &mut self.network.rng);
                results.remove(0).map_err(InvalidReason::from)
            });
            match verified {
                Ok(verified) if matches!(encoded.decode(), Ok(Submission::Instructions(_))) => {
                    self.instructions.push(Arc::new(verified))
                }
                Ok(verified) => self.mempool.push(Arc::new(verified)),
                Err(reason) => return SubmitStatus::Invalid { reason },
            }
            self.stored_digests.insert(digest);
        }
        SubmitStatus::Stored
    }

    fn advance(&mut self, now_ms: u64) {
        let block_time_ms = now_ms - now_ms % self.block_interval_ms;
        if block_time_ms > self.proposals.back().map_or(self.ledger.get_header().wall_time_ms, |last| last.0)
        {
            let submissions = [&mut self.mempool, &mut self.instructions].map(std::mem::take).concat();
            self.proposals.push_back((block_time_ms, submissions));
        }
        while let Some((time_ms, _)) = self.proposals.front()
            && time_ms + self.certification_delay_ms <= now_ms
            && let Some((wall_time_ms, submissions)) = self.proposals.pop_front()
        {
            self.execute_block(wall_time_ms, submissions);
        }
    }

    fn execute_block(&mut self, wall_time_ms: u64, submissions: Vec<Arc<VerifiedSubmission>>) {
        let block_digest = hash("vireo/testing", &self.history.get_height());
        let certified_height = self.history.get_height();
        let input = BlockInput { block_digest, wall_time_ms, certified_height, submissions: &submissions };
        let executed = self.ledger.execute_block(input).expect("memory storage cannot fail");
        let certificate = self.network.certify_header(executed.header);
        if executed.header.change_count > self.network.configuration.get_change_count() {
            let block =
                CertifiedBlock { certificate: certificate.clone(), records: executed.records.clone() };
            self.network.apply_changes(&block);
        }
        self.history.push_block(certificate, Arc::new(executed), self.ledger.get_state().tree.clone());
    }
}

/// A handle to the shared ledger. `spec` must have the settlement keys of `vireo_prover::testing`.
#[derive(Clone)]
pub struct MemoryCommittee(Rc<RefCell<Chain>>);

impl MemoryCommittee {
    pub fn new(spec: GenesisSpec) -> Self {
        let network = TestNetwork::new(spec);
        let ledger = Ledger::new(network.configuration.clone(), MemoryStorage::default());
        let chain = Chain {
            network,
            ledger,
            history: History::default(),
            stored_digests: BTreeSet::new(),
            mempool: Vec::new(),
            instructions: Vec::new(),
            is_halted: false,
            wall_time_ms: 0,
            block_interval_ms: BLOCK_INTERVAL_MS,
            certification_delay_ms: 0,
            proposals: VecDeque::new(),
        };
        Self(Rc::new(RefCell::new(chain)))
    }

    /// Returns a core to run under the key of any settlement node. All nodes must share one clock.
    pub fn create_node(&self) -> MemoryNode {
        MemoryNode {
            committee: self.clone(),
            policy: ReadPolicy::default(),
            waiting_reads: Vec::new(),
            next_block_ms: 0,
            signing_key: None,
            registers: Default::default(),
        }
    }

    /// Adds `submission` to the next block, if it is valid.
    pub fn submit(&self, submission: &Submission) -> SubmitStatus {
        self.0.borrow_mut().submit(&EncodedSubmission::new(submission))
    }

    /// Returns the genesis file with the changes that the ledger has executed.
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.0.borrow().network.configuration.clone()
    }

    /// Stops or resumes the creation of blocks, as the loss of a quorum would.
    pub fn set_halted(&self, is_halted: bool) {
        self.0.borrow_mut().is_halted = is_halted;
    }

    /// Proposes a block every `block_interval_ms`, and certifies each `certification_delay_ms` after its timestamp.
    pub fn set_block_timing(&self, block_interval_ms: u64, certification_delay_ms: u64) {
        let mut chain = self.0.borrow_mut();
        (chain.block_interval_ms, chain.certification_delay_ms) = (block_interval_ms, certification_delay_ms);
    }

    /// Returns every event so far, in ledger order.
    pub fn list_events(&self) -> Vec<Event> {
        let chain = self.0.borrow();
        chain.history.list_records().map(|record| record.event.clone()).collect()
    }

    pub fn inspect_ledger<T>(&self, inspect: impl FnOnce(&Ledger<MemoryStorage>) -> T) -> T {
        inspect(&self.0.borrow().ledger)
    }
}

pub struct MemoryNode {
    committee: MemoryCommittee,
    policy: ReadPolicy,
    /// Each reader with its request and the end of its wait.
    waiting_reads: Vec<(PublicKey, ReadRequest, u64)>,
    next_block_ms: u64,
    signing_key: Option<SigningKey>,
    /// A restart loses them.
    registers: vireo_runtime::Registers,
}

impl MemoryNode {
    /// Lets the node attest holdings.
    pub fn with_signing_key(self, signing_key: SigningKey) -> Self {
        Self { signing_key: Some(signing_key), ..self }
    }
}

impl Core for MemoryNode {
    type Completion = ();

    fn handle_input(&mut self, now_ms: u64, input: Input<()>, effects: &mut Effects<()>) {
        let Input::Message(envelope) = input else { return };
        match envelope.decode() {
            Ok(LedgerRequest::Submit(submission)) => {
                let (digest, status) =
                    (submission.compute_digest(), self.committee.0.borrow_mut().submit(&submission));
                effects.outbox.send(envelope.peer, &LedgerResponse::Submitted { digest, status });
            }
            Ok(LedgerRequest::Authorize(capabilities)) => {
                let TestNetwork { configuration, rng, .. } = &mut self.committee.0.borrow_mut().network;
                if let Ok(grant) =
                    Grant::verify(configuration.get_network_id(), envelope.peer, &capabilities, rng)
                {
                    self.policy.add_grant(grant);
                }
            }
            Ok(LedgerRequest::Read(request)) => {
                let configuration = self.committee.get_configuration();
                let ledger_time_ms =
                    self.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
                if self.policy.permits_query(&configuration, ledger_time_ms, &envelope.peer, &request.query) {
                    let due_ms = now_ms + u64::from(request.max_wait_ms);
                    self.waiting_reads.push((envelope.peer, request, due_ms));
                } else {
                    let (request_id, result) = (request.request_id, ReadResult::Unauthorized);
                    effects.outbox.send(envelope.peer, &LedgerResponse::Read { request_id, result });
                }
            }
            Ok(LedgerRequest::GetChanges { change_count }) => {
                let response =
                    LedgerResponse::from_changes(&self.committee.get_configuration(), change_count);
                effects.outbox.send(envelope.peer, &response);
            }
            Err(_) => {
                let wall_time_ms = self.committee.0.borrow().wall_time_ms.max(now_ms);
                effects.outbox.envelopes.extend(self.registers.handle_request(wall_time_ms, &envelope))
            }
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<()>) {
        let mut chain = self.committee.0.borrow_mut();
        chain.wall_time_ms = chain.wall_time_ms.max(now_ms);
        if !chain.is_halted {
            chain.advance(now_ms);
        }
        self.next_block_ms = now_ms - now_ms % BLOCK_INTERVAL_MS + BLOCK_INTERVAL_MS;
        self.waiting_reads.retain(|(peer, request, due_ms)| {
            let result = match (&request.query, &self.signing_key) {
                (Query::Holdings(query), Some(key)) => HoldingAttestor::default()
                    .attest_holdings(&chain.history, chain.network.configuration.get_network_id(), key, query)
                    .ok(),
                (Query::Notes(note_ids), _) => Some(read_notes(&chain.ledger, note_ids)),
                _ => chain.history.answer_read(request, now_ms >= *due_ms),
            };
            let Some(result) = result else { return true };
            for response in LedgerResponse::list_read_responses(request.request_id, result) {
                effects.outbox.send(*peer, &response);
            }
            false
        });
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        Some(self.next_block_ms)
    }

    fn is_ready(&self) -> bool {
        true
    }
}
