//! Builds a replica from what its disk holds.

use std::{collections::HashMap, sync::Arc};

use anyhow::Context as _;
use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, Secret, SigningKey};
use vireo_ledger_rules::derive_submission_unchecked;
use vireo_protocol::{Configuration, Header};

use super::{Barrier, Replica, WindowSchedule};
use crate::{
    Block, NodeIndex, SubmissionRecord,
    catch_up::CatchUp,
    certification::Certifier,
    chain::{Chain, ChainBase},
    mempool::Mempool,
    peer_monitor::PeerMonitor,
};

pub struct ReplicaConfig {
    pub configuration: Arc<Configuration>,
    pub signing_key: SigningKey,
    /// The index of `signing_key` in the current epoch of `configuration`, which is the only epoch that the replica runs.
    pub own_index: NodeIndex,
    /// The number of verification rounds that may run at once, besides one round of disputes.
    pub worker_count: usize,
    /// Fresh entropy for batch verification.
    pub seed: Secret,
}

/// What the store and the block log hold at start-up. The default is an empty disk.
#[derive(Default)]
pub struct RecoveredState {
    pub certified_header: Option<Header>,
    /// The executed headers above `certified_header`, in height order.
    pub uncertified_headers: Vec<Header>,
    pub blocks: Vec<Arc<Block>>,
}

/// A replica that still takes the records of its submission log.
pub struct ReplicaRecovery {
    replica: Replica,
    /// The node may have voted for any logged block, so it keeps the submissions of the uncertified ones.
    named_heights: HashMap<Digest, u64>,
}

impl ReplicaRecovery {
    pub fn new(config: ReplicaConfig, recovered: RecoveredState) -> Self {
        let ReplicaConfig { configuration, signing_key, own_index, worker_count, seed } = config;
        let network_id = configuration.get_network_id();
        let certified_height = recovered.certified_header.map_or(0, |header| header.height);
        let blocks = recovered.blocks.iter().map(|block| (block.compute_digest(network_id), block.clone()));
        let mut chain = Chain::new(ChainBase::from_configuration(&configuration), certified_height, blocks);
        let mut certifier = Certifier::new(configuration.clone(), signing_key, own_index, certified_height);
        let mut scheduled_height = 0;
        let mut barrier = Barrier::new(configuration.get_current_epoch());
        for header in recovered.certified_header.iter().chain(&recovered.uncertified_headers) {
            chain.finalize_height(0, header.height, header.block_digest);
            certifier.sign_header(*header);
            barrier.observe_header(header);
            scheduled_height = header.height;
        }
        let mut mempool = Mempool::new(own_index, worker_count, certified_height);
        mempool.ledger_clock = recovered.certified_header.as_ref().map(Into::into).unwrap_or_default();
        for block in chain.take_changes().finalized {
            mempool.mark_finalized(0, block.height, &block.submissions);
        }
        let mut named_heights = HashMap::<Digest, u64>::new();
        for block in recovered.blocks.iter().filter(|block| block.height > certified_height) {
            for digest in &block.submissions {
                let named_height = named_heights.entry(*digest).or_default();
                *named_height = block.height.max(*named_height);
            }
        }
        let replica = Replica {
            window_schedule: WindowSchedule::new(configuration.parameters.challenge_window_ms),
            cpu_pressure: Default::default(),
            configuration,
            own_index,
            rng: ChaCha12Rng::from_seed(*seed.expose_bytes()),
            mempool,
            chain,
            certifier,
            catch_up: CatchUp::new(own_index),
            consensus_request: None,
            open_view: None,
            view_votes: Default::default(),
            peer_monitor: PeerMonitor::new(own_index),
            finalized_at_ms: 0,
            certification_timer: Default::default(),
            certified_height,
            scheduled_height,
            executed_height: scheduled_height,
            unprepared_digest: None,
            execution_timer: Default::default(),
            barrier,
            catch_up_heights: [0; 2],
            block_request_at_ms: None,
            last_block_source: own_index,
            retransmit_at_ms: 0,
            served_bytes: Default::default(),
        };
        Self { replica, named_heights }
    }

    /// Takes one record of the submission log, in any order. The node verified it before it logged it.
    pub fn restore_submission(&mut self, record: SubmissionRecord) -> anyhow::Result<()> {
        let digest = record.digest;
        let named_height = self.named_heights.get(&digest).copied().unwrap_or_default();
        let result = self.replica.mempool.restore(record, named_height, |encoded| {
            let submission = encoded.decode()?;
            #[expect(clippy::disallowed_methods, reason = "the log holds only verified submissions")]
            let verified = derive_submission_unchecked(&self.replica.configuration, &submission)?;
            anyhow::Ok((submission, verified))
        });
        result.with_context(|| format!("cannot restore submission {digest} from the submission log"))
    }

    pub fn finish(self) -> Replica {
        self.replica
    }
}
