//! Maps a token to the member for which it acts.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, ensure};
use vireo_crypto::Digest;
use vireo_market::{Market, MemberId, MemberRole};

use crate::api::{MembersFile, hash_token};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub member: MemberId,
    pub role: MemberRole,
    pub may_challenge: bool,
}

pub struct Credentials {
    identities: Vec<Arc<Identity>>,
    identities_by_hash: HashMap<Digest, Arc<Identity>>,
}

impl Credentials {
    pub fn new(market: &Market, file: &MembersFile) -> anyhow::Result<Self> {
        let (mut identities, mut identities_by_hash) = (Vec::new(), HashMap::new());
        for hosted in &file.members {
            let member = hosted.id.clone();
            let listed = market.get_member(&member);
            let role = listed.with_context(|| format!("member {member} is not in the market file"))?.role;
            let identity = Arc::new(Identity { member, role, may_challenge: hosted.may_challenge });
            for hash in &hosted.token_hashes {
                ensure!(*hash != hash_token(""), "member {} has the hash of an empty token", hosted.id);
                let previous = identities_by_hash.insert(*hash, identity.clone());
                ensure!(previous.is_none(), "a token hash of member {} is listed twice", hosted.id);
            }
            identities.push(identity);
        }
        Ok(Self { identities, identities_by_hash })
    }

    /// The lookup is by hash, so its timing reveals nothing about a valid token.
    pub fn authenticate(&self, token: &str) -> Option<&Arc<Identity>> {
        self.identities_by_hash.get(&hash_token(token))
    }

    /// Returns every hosted member, with or without a token.
    pub fn list_identities(&self) -> &[Arc<Identity>] {
        &self.identities
    }
}
