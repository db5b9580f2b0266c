//! Maps a token to the member for which it acts, and to its user's scopes.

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
use crate::{
    api::{Actor, FIX_USER_ID, MembersFile, OWNER_USER_ID, Scopes, hash_token},
    users::UserTable,
};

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

    /// While a stored session is expected, no quote timeout of the member starts in the [`super::RECONNECTION_PERIOD`].
    pub fn set_session_expected(&self, is_expected: bool) {
        self.sessions.set_expected(self.account, is_expected);
    }

    pub fn is_session_expected(&self) -> bool {
        self.sessions.is_expected(&self.account)
    }

    /// Returns the nullifier that names the member's order `order_id` on the ledger.
    pub fn compute_order_nullifier(&self, network_id: &NetworkId, order_id: &str) -> Nullifier {
        compute_order_nullifier(network_id, &self.account, &self.viewing_key.derive_order_tag(order_id))
    }
}

/// Who has presented a token. Its scopes can change at any time: see [`Credentials::get_scopes`].
pub struct Principal {
    pub identity: Arc<Identity>,
    pub actor: Actor,
}

/// What follows from the members file and the market.
struct FileCredentials {
    identities: Vec<Arc<Identity>>,
    identities_by_account: HashMap<PublicKey, Arc<Identity>>,
    principals_by_hash: HashMap<Digest, Arc<Principal>>,
    /// The token hashes of the members that the market has not admitted.
    unadmitted_hashes: HashSet<Digest>,
}

pub struct Credentials {
    file: Arc<FileCredentials>,
    users: Arc<UserTable>,
    created_principals: HashMap<Digest, Arc<Principal>>,
    are_users_current: bool,
}

impl Credentials {
    /// Omits the members of `file` that `market` has not admitted. Each member has only the users of `file`.
    pub fn new(market: &Market, file: &MembersFile, sessions: &Sessions) -> anyhow::Result<Self> {
        let (mut identities, mut principals_by_hash) = (Vec::new(), HashMap::new());
        let mut unadmitted_hashes = HashSet::new();
        for hosted in &file.members {
            let member = hosted.id.clone();
            let AccountKeys { address, viewing_key, .. } = AccountKeys::from_seed(&hosted.seed);
            let listed = market.get_member(&member).filter(|listed| listed.address == address);
            let Some(role) = listed.map(|listed| listed.role) else {
                unadmitted_hashes.extend(hosted.token_hashes.iter().chain(&hosted.fix_token_hashes));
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
            for (user_id, hashes) in
                [(OWNER_USER_ID, &hosted.token_hashes), (FIX_USER_ID, &hosted.fix_token_hashes)]
            {
                let principal = Arc::new(Principal {
                    identity: identity.clone(),
                    actor: Actor::from_members_file(user_id),
                });
                for hash in hashes {
                    ensure!(*hash != hash_token(""), "member {} has the hash of an empty token", hosted.id);
                    let previous = principals_by_hash.insert(*hash, principal.clone());
                    ensure!(previous.is_none(), "a token hash of member {} is listed twice", hosted.id);
                }
            }
            identities.push(identity);
        }
        let identities_by_account =
            identities.iter().map(|identity| (identity.account, identity.clone())).collect();
        let file = Arc::new(FileCredentials {
            identities,
            identities_by_account,
            principals_by_hash,
            unadmitted_hashes,
        });
        Ok(Self { file, users: Arc::default(), created_principals: HashMap::new(), are_users_current: true })
    }

    pub(crate) fn with_users(&self, users: Arc<UserTable>, are_users_current: bool) -> Self {
        let mut created_principals = HashMap::new();
        for identity in users.list_accounts().filter_map(|key| self.file.identities_by_account.get(key)) {
            for (user_id, user) in users.list_users(&identity.account) {
                let principal = Principal { identity: identity.clone(), actor: user.create_actor(user_id) };
                created_principals.extend(user.get_token_hash().map(|hash| (hash, Arc::new(principal))));
            }
        }
        Self { file: self.file.clone(), users, created_principals, are_users_current }
    }

    pub(crate) fn with_users_of(&self, other: &Self) -> Self {
        self.with_users(other.users.clone(), other.are_users_current)
    }

    /// Returns a user that is not deleted, and its scopes. The lookup is by hash, so its timing reveals nothing about a
    /// valid token.
    pub fn authenticate(&self, token: &str) -> Option<(&Arc<Principal>, Scopes)> {
        let hash = hash_token(token);
        let principal =
            self.file.principals_by_hash.get(&hash).or_else(|| self.created_principals.get(&hash))?;
        Some((principal, self.get_scopes(principal))).filter(|(_, scopes)| *scopes != Scopes::NONE)
    }

    /// They are empty once the user is deleted.
    pub fn get_scopes(&self, Principal { identity, actor }: &Principal) -> Scopes {
        self.users.get_scopes(&identity.account, identity.role, actor)
    }

    /// Returns whether the core has read the copy of the users. Until then they may be those of an older disk.
    pub fn are_users_current(&self) -> bool {
        self.are_users_current
    }

    /// Returns whether a market update could make `token` valid.
    pub fn is_awaiting_admission(&self, token: &str) -> bool {
        self.file.unadmitted_hashes.contains(&hash_token(token))
    }

    /// Returns every hosted member, with or without a token.
    pub fn list_identities(&self) -> &[Arc<Identity>] {
        &self.file.identities
    }
}
