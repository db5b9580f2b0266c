//! Every open claim, which execution shares with the readers of admission hints and metrics.

use std::sync::Arc;

use parking_lot::RwLock;
use vireo_ledger_rules::{Claim, ClaimUpdate};
use vireo_protocol::Nullifier;

use crate::sharded_map::{SHARD_COUNT, ShardedMap};

pub(crate) struct OpenClaims(RwLock<ShardedMap<Arc<Claim>>>);

impl OpenClaims {
    pub fn new(claims: Vec<Arc<Claim>>) -> Self {
        let mut map = ShardedMap::default();
        claims.into_iter().for_each(|claim| map.insert(claim.reference.nullifier, claim));
        Self(RwLock::new(map))
    }

    pub fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<Arc<Claim>>> {
        let map = self.0.read();
        // An atomic increment between two lookups would keep their cache misses from overlapping.
        let claims: Vec<_> = nullifiers.iter().map(|nullifier| map.get(nullifier)).collect();
        claims.into_iter().map(Option::<&_>::cloned).collect()
    }

    pub fn apply_updates(&self, updates: &[ClaimUpdate]) {
        let changes: Vec<_> = (updates.iter())
            .map(|ClaimUpdate { claim, is_insertion }| {
                (claim.reference.nullifier, is_insertion.then(|| claim.clone()))
            })
            .collect();
        let mut map = self.0.write();
        for (nullifier, claim) in changes {
            match claim {
                Some(claim) => map.insert(nullifier, claim),
                None => drop(map.remove(&nullifier)),
            }
        }
    }

    /// Releases the lock after each shard. A claim that is inserted or removed meanwhile may be visited or not.
    pub fn visit_claims(&self, mut visit_claim: impl FnMut(&Arc<Claim>)) {
        (0..SHARD_COUNT).for_each(|index| self.0.read().shards[index].values().for_each(&mut visit_claim));
    }
}
