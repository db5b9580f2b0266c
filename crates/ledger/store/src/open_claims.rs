//! Every open claim, which execution shares with the readers of admission hints and metrics.

use std::{collections::HashMap, sync::Arc};

use parking_lot::RwLock;
use vireo_ledger_rules::Claim;
use vireo_protocol::Nullifier;

type Shard = RwLock<HashMap<Nullifier, Arc<Claim>>>;

/// Sharded by the nullifier's first byte, so that neither a rehash nor a scan stalls execution for long.
pub(crate) struct OpenClaims([Shard; 256]);

impl OpenClaims {
    pub fn new(claims: Vec<Arc<Claim>>) -> Self {
        let open_claims = Self(std::array::from_fn(|_| Shard::default()));
        claims.into_iter().for_each(|claim| open_claims.insert(claim));
        open_claims
    }

    fn get_shard(&self, nullifier: &Nullifier) -> &Shard {
        &self.0[usize::from(nullifier.0[0])]
    }

    pub fn get(&self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        self.get_shard(nullifier).read().get(nullifier).cloned()
    }

    pub fn insert(&self, claim: Arc<Claim>) {
        let nullifier = claim.reference.nullifier;
        self.get_shard(&nullifier).write().insert(nullifier, claim);
    }

    pub fn remove(&self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        self.get_shard(nullifier).write().remove(nullifier)
    }

    /// A claim that is inserted or removed meanwhile may be visited or not.
    pub fn visit_claims(&self, mut visit_claim: impl FnMut(&Arc<Claim>)) {
        self.0.iter().for_each(|shard| shard.read().values().for_each(&mut visit_claim));
    }
}
