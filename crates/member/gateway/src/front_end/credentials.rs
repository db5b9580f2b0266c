//! Maps a token to the member for which it acts.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::ensure;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Market, MemberId, MemberRole};
use vireo_protocol::{NetworkId, Nullifier, compute_order_nullifier};
use vireo_prover::{AccountKeys, ViewingKey};

use super::{SessionGuard, Sessions};
use crate::api::{MembersFile, hash_token};

#[derive(Clone, Debug)]
pub struct Identity {
    pub member: MemberId,
    pub role: MemberRole,
    pub may_challenge: bool,
    pub account: PublicKey,
    pub viewing_key: ViewingKey,
    sessions: Sessions,
}

impl Identity {
    /// Records that a program reads the member's events. Without one, the core declines a dealer's requests.
    pub fn open_session(&self, grace_period: Duration) -> SessionGuard {
        self.sessions.open_session(self.account, grace_period)
    }

    /// Returns the nullifier that names the member's order `order_id` on the ledger.
    pub fn compute_order_nullifier(&self, network_id: &NetworkId, order_id: &str) -> Nullifier {
        compute_order_nullifier(network_id, &self.account, &self.viewing_key.derive_order_tag(order_id))
    }
}

pub struct Credentials {
    identities: Vec<Arc<Identity>>,
    identities_by_hash: HashMap<Digest, Arc<Identity>>,
    /// The token hashes of the members that the market has not admitted.
    unadmitted_hashes: HashSet<Digest>,
}

impl Credentials {
    /// Omits the members of `file` that `market` has not admitted.
    pub fn new(market: &Market, file: &MembersFile, sessions: &Sessions) -> anyhow::Result<Self> {
        let (mut identities, mut identities_by_hash) = (Vec::new(), HashMap::new());
        let mut unadmitted_hashes = HashSet::new();
        for hosted in &file.members {
            let member = hosted.id.clone();
            let AccountKeys { address, viewing_key, .. } = AccountKeys::from_seed(&hosted.seed);
            let listed = market.get_member(&member).filter(|listed| listed.address == address);
            let Some(role) = listed.map(|listed| listed.role) else {
                unadmitted_hashes.extend(&hosted.token_hashes);
                continue;
            };
            let (may_challenge, account) = (hosted.may_challenge, address.account);
            let identity = Arc::new(Identity {
                member,
                role,
                may_challenge,
                account,
                viewing_key,
                sessions: sessions.clone(),
            });
            for hash in &hosted.token_hashes {
                ensure!(*hash != hash_token(""), "member {} has the hash of an empty token", hosted.id);
                let previous = identities_by_hash.insert(*hash, identity.clone());
                ensure!(previous.is_none(), "a token hash of member {} is listed twice", hosted.id);
            }
            identities.push(identity);
        }
        Ok(Self { identities, identities_by_hash, unadmitted_hashes })
    }

    /// The lookup is by hash, so its timing reveals nothing about a valid token.
    pub fn authenticate(&self, token: &str) -> Option<&Arc<Identity>> {
        self.identities_by_hash.get(&hash_token(token))
    }

    /// Returns whether a market update could make `token` valid.
    pub fn is_awaiting_admission(&self, token: &str) -> bool {
        self.unadmitted_hashes.contains(&hash_token(token))
    }

    /// Returns every hosted member, with or without a token.
    pub fn list_identities(&self) -> &[Arc<Identity>] {
        &self.identities
    }
}
