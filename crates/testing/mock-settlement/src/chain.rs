//! A ledger that a test drives block by block, without nodes or messages.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, derive_submission_unchecked};
use vireo_protocol::{
    CertifiedBlock, ChallengeBatch, Nullifier, ProvedRecord, Receipt, Signed, Stream, Submission,
    build_record_tree,
};
use vireo_prover::testing::{TestNetwork, derive_test_keys};

/// 2027-01-29T09:00:00Z.
const FIRST_WALL_TIME_MS: u64 = 1_801_213_200_000;
const BLOCK_INTERVAL_MS: u64 = 1_000;

/// Every method panics on invalid arguments.
pub struct TestChain {
    pub network: TestNetwork,
    pub blocks: Vec<CertifiedBlock>,
    ledger: Ledger<MemoryStorage>,
}

impl TestChain {
    pub fn new(network: TestNetwork) -> Self {
        let ledger = Ledger::new(network.configuration.clone(), MemoryStorage::default());
        Self { network, blocks: Vec::new(), ledger }
    }

    pub fn get_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub fn get_next_wall_time_ms(&self) -> u64 {
        FIRST_WALL_TIME_MS + self.get_height() * BLOCK_INTERVAL_MS
    }

    /// Returns the network's new deposits followed by `submissions`.
    pub fn prepend_deposits(&mut self, submissions: Vec<Submission>) -> Vec<Submission> {
        self.network.deposits.drain(..).map(Submission::Payment).chain(submissions).collect()
    }

    /// Executes and certifies a block one second after the last. It checks neither signatures nor proofs.
    #[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
    pub fn execute_block(&mut self, block_digest: Digest, submissions: &[Submission]) {
        let derive =
            |submission| derive_submission_unchecked(&self.network.configuration, submission).map(Arc::new);
        let submissions: Vec<_> =
            submissions.iter().map(derive).collect::<Result<_, _>>().expect("the shape is valid");
        let input = BlockInput {
            block_digest,
            wall_time_ms: self.get_next_wall_time_ms(),
            certified_height: self.get_height(),
            submissions: &submissions,
        };
        let executed = self.ledger.execute_block(input).expect("memory storage cannot fail");
        let certificate = self.network.certify_header(executed.header);
        let block = CertifiedBlock { certificate, records: executed.records };
        self.network.apply_changes(&block);
        self.blocks.push(block);
    }

    /// Returns a challenge of `claim` by the account `challenger`.
    pub fn create_challenge(&self, claim: Nullifier) -> Submission {
        let keys = derive_test_keys("challenger");
        let body = ChallengeBatch {
            challenger: keys.get_account(),
            claims: vec![claim],
            expiry_ms: self.network.expiry_ms,
        };
        let signature =
            keys.signing_key.sign(&body.compute_digest(self.network.configuration.get_network_id()));
        Submission::Challenges(Signed { body, signature })
    }

    pub fn list_receipts(&self, account: PublicKey) -> Vec<Arc<Receipt>> {
        let mut receipts = Vec::new();
        for block in &self.blocks {
            let (certificate, tree) =
                (Arc::new(block.certificate.clone()), build_record_tree(&block.records));
            for (index, record) in block.records.iter().enumerate() {
                if record.event.list_streams().contains(&Stream::Account(account)) {
                    let proved = ProvedRecord { record: record.clone(), path: tree.create_path(index) };
                    receipts.push(Arc::new(Receipt { certificate: certificate.clone(), proved }));
                }
            }
        }
        receipts
    }
}
