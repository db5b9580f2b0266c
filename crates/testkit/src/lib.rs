//! An in-memory settlement committee for the tests of its clients.
//!
//! It validates and executes with the production ledger and speaks the production RPC, but one shared ledger
//! takes the place of consensus: a block is final as soon as any running node creates it.

mod chain;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

pub use chain::TestChain;
use vireo_crypto::{Digest, MerkleTree, PublicKey, hash};
use vireo_ledger::{BlockInput, Ledger, MemoryStorage, VerifiedSubmission, verify_submissions};
use vireo_protocol::{
    CertifiedBlock, EncodedSubmission, Event, GenesisSpec, ProvedRecord, StateKey, Submission,
    rpc::{
        BlockRecords, Cursor, LedgerRequest, LedgerResponse, ProvedState, Query, ReadRequest, ReadResult,
        SubmitStatus,
    },
};
use vireo_prover::testing::TestNetwork;
use vireo_runtime::{Core, Effects, Input};

pub const BLOCK_INTERVAL_MS: u64 = 100;

struct Chain {
    network: TestNetwork,
    ledger: Ledger<MemoryStorage>,
    blocks: Vec<(CertifiedBlock, MerkleTree)>,
    stored_digests: BTreeSet<Digest>,
    mempool: Vec<Arc<VerifiedSubmission>>,
    is_halted: bool,
}

impl Chain {
    fn submit(&mut self, encoded: &EncodedSubmission) -> SubmitStatus {
        let digest = encoded.compute_digest();
        if !self.stored_digests.contains(&digest) {
            let verified = encoded.decode().map_err(|error| error.to_string()).and_then(|submission| {
                let mut results =
                    verify_submissions(&self.network.genesis, &[submission], &mut self.network.rng);
                results.remove(0).map_err(|error| error.to_string())
            });
            match verified {
                Ok(verified) => self.mempool.push(Arc::new(verified)),
                Err(reason) => return SubmitStatus::Invalid { reason },
            }
            self.stored_digests.insert(digest);
        }
        SubmitStatus::Stored
    }

    fn execute_block(&mut self, wall_time_ms: u64) {
        let submissions = std::mem::take(&mut self.mempool);
        let block_digest = hash("vireo/testing", &self.blocks.len());
        let input = BlockInput { block_digest, wall_time_ms, submissions: &submissions };
        let executed = self.ledger.execute_block(input).expect("memory storage cannot fail");
        let certificate = self.network.certify_header(executed.header);
        self.blocks.push((CertifiedBlock { certificate, records: executed.records }, executed.record_tree));
    }

    fn prove_state(&self, keys: impl Iterator<Item = StateKey>) -> Option<ProvedState> {
        let proofs = keys.map(|key| self.ledger.get_state().tree.create_proof(&key)).collect();
        Some(ProvedState { certificate: self.blocks.last()?.0.certificate.clone(), proofs })
    }

    fn list_records(&self, cursors: &[Cursor], max_record_count: u32) -> Vec<BlockRecords> {
        let sequences: BTreeMap<_, _> =
            cursors.iter().map(|cursor| (cursor.stream, cursor.sequence)).collect();
        let mut remaining_count = max_record_count as usize;
        let mut result = Vec::new();
        for (block, tree) in &self.blocks {
            let records: Vec<_> = (block.records.iter().enumerate())
                .filter(|(_, record)| {
                    let mut positions = record.list_positions();
                    positions.any(|(stream, sequence)| {
                        sequences.get(&stream).is_some_and(|first| sequence >= *first)
                    })
                })
                .take(remaining_count)
                .map(|(index, record)| ProvedRecord { record: record.clone(), path: tree.create_path(index) })
                .collect();
            if !records.is_empty() {
                remaining_count -= records.len();
                result.push(BlockRecords { certificate: block.certificate.clone(), records });
            }
        }
        result
    }

    /// Returns `None` while the request should wait.
    fn answer_read(&self, request: &ReadRequest, is_due: bool) -> Option<ReadResult> {
        if (self.blocks.len() as u64) < request.min_height.max(1) {
            return is_due.then_some(ReadResult::Unavailable);
        }
        match &request.query {
            Query::Records { cursors, max_record_count, with_counts } => {
                let blocks = self.list_records(cursors, *max_record_count);
                let keys = cursors.iter().map(|cursor| StateKey::RecordCount(cursor.stream));
                let counts = with_counts.then(|| self.prove_state(keys)).flatten();
                (is_due || *with_counts || !blocks.is_empty())
                    .then_some(ReadResult::Records { blocks, counts })
            }
            Query::State { keys } => self.prove_state(keys.iter().copied()).map(ReadResult::State),
            Query::Blocks { first_height } => {
                let blocks = self.blocks.iter().skip(first_height.saturating_sub(1) as usize);
                let blocks: Vec<_> = blocks.map(|(block, _)| block.clone()).collect();
                (is_due || !blocks.is_empty()).then_some(ReadResult::Blocks(blocks))
            }
        }
    }
}

/// A handle to the shared ledger. `spec` must have the settlement keys of `vireo_prover::testing`.
#[derive(Clone)]
pub struct MemoryCommittee(Rc<RefCell<Chain>>);

impl MemoryCommittee {
    pub fn new(spec: GenesisSpec) -> Self {
        let network = TestNetwork::new(spec);
        let ledger = Ledger::new(network.genesis.clone(), MemoryStorage::default());
        let chain = Chain {
            network,
            ledger,
            blocks: Vec::new(),
            stored_digests: BTreeSet::new(),
            mempool: Vec::new(),
            is_halted: false,
        };
        Self(Rc::new(RefCell::new(chain)))
    }

    /// Returns a core to run under the key of any settlement node. All nodes must share one clock.
    pub fn create_node(&self) -> MemoryNode {
        MemoryNode { committee: self.clone(), waiting_reads: Vec::new(), next_block_ms: 0 }
    }

    /// Adds `submission` to the next block, if it is valid.
    pub fn submit(&self, submission: &Submission) -> SubmitStatus {
        self.0.borrow_mut().submit(&EncodedSubmission::new(submission))
    }

    /// Stops or resumes the creation of blocks, as the loss of a quorum would.
    pub fn set_halted(&self, is_halted: bool) {
        self.0.borrow_mut().is_halted = is_halted;
    }

    /// Returns every event so far, in ledger order.
    pub fn list_events(&self) -> Vec<Event> {
        let chain = self.0.borrow();
        chain.blocks.iter().flat_map(|(block, _)| &block.records).map(|record| record.event.clone()).collect()
    }

    pub fn inspect_ledger<T>(&self, inspect: impl FnOnce(&Ledger<MemoryStorage>) -> T) -> T {
        inspect(&self.0.borrow().ledger)
    }
}

pub struct MemoryNode {
    committee: MemoryCommittee,
    /// Each reader with its request and the end of its wait.
    waiting_reads: Vec<(PublicKey, ReadRequest, u64)>,
    next_block_ms: u64,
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
            Ok(LedgerRequest::Read(request)) => {
                let due_ms = now_ms + u64::from(request.max_wait_ms);
                self.waiting_reads.push((envelope.peer, request, due_ms));
            }
            Err(_) => {}
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<()>) {
        let mut chain = self.committee.0.borrow_mut();
        let block_time_ms = now_ms - now_ms % BLOCK_INTERVAL_MS;
        if !chain.is_halted && block_time_ms > chain.ledger.get_header().wall_time_ms {
            chain.execute_block(block_time_ms);
        }
        self.next_block_ms = block_time_ms + BLOCK_INTERVAL_MS;
        self.waiting_reads.retain(|(peer, request, due_ms)| {
            let Some(result) = chain.answer_read(request, now_ms >= *due_ms) else { return true };
            effects.outbox.send(*peer, &LedgerResponse::Read { request_id: request.request_id, result });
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
