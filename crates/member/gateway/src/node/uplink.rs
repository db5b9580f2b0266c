//! A replica's path to the settlement nodes, which its leader compares with those of its peers.

use tokio::runtime::Builder;
use vireo_crypto::Secret;
use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_QUORUM};
use vireo_replication::{Reachability, Uplink};
use vireo_runtime::{LeaseHolder, NodeConfig};

#[derive(Debug)]
pub(super) struct LedgerUplink {
    pub config: NodeConfig,
    pub secret: Secret,
}

impl Uplink for LedgerUplink {
    fn is_lost(&self) -> bool {
        !LeaseHolder::has_grants()
    }

    fn probe(&self) -> Reachability {
        let count_nodes = || {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let result = runtime.block_on(self.config.count_responding_settlement_nodes(&self.secret));
            // A lookup of a host name can outlast the probe.
            runtime.shutdown_background();
            result
        };
        match count_nodes()
            .inspect_err(|error| tracing::warn!("cannot probe the settlement nodes: {error:#}"))
        {
            Ok(..=SETTLEMENT_FAULT_BOUND) => Reachability::Unreachable,
            Ok(SETTLEMENT_QUORUM..) => Reachability::Reachable,
            _ => Reachability::Uncertain,
        }
    }
}
