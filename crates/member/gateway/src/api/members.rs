//! The members that a gateway hosts, and the keys that may act for them.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use vireo_crypto::{Digest, PublicKey, Secret};
pub use vireo_identity::Token;
use vireo_market::MemberId;
use vireo_runtime::FormatVersion;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostedMember {
    pub id: MemberId,
    /// Determines all the member's keys: see [`vireo_prover::AccountKeys::from_seed`].
    #[serde(with = "seed_encoding")]
    pub seed: Secret,
    /// The transport keys that may act for this member. One key may serve many members.
    pub api_keys: Vec<PublicKey>,
    /// The SHA-256 of each token with which [`super::OWNER_USER_ID`] acts for this member through REST or FIX.
    #[serde(default)]
    pub token_hashes: Vec<Digest>,
    /// The same for [`super::FIX_USER_ID`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fix_token_hashes: Vec<Digest>,
    /// Whether the member's tokens may challenge claims, which risks the gateway's bond.
    #[serde(default)]
    pub may_challenge: bool,
}

impl HostedMember {
    pub fn new(id: MemberId, seed: Secret, api_keys: Vec<PublicKey>) -> Self {
        Self {
            id,
            seed,
            api_keys,
            token_hashes: Vec::new(),
            fix_token_hashes: Vec::new(),
            may_challenge: false,
        }
    }
}

pub fn hash_token(token: &str) -> Digest {
    Digest(Sha256::digest(token).into())
}

/// The content of a members file. It holds seeds, so only its owner may read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MembersFile {
    pub version: FormatVersion<1>,
    pub members: Vec<HostedMember>,
    /// The transport keys that may use the gateway's own bond account: challenge a claim, or withdraw.
    #[serde(default)]
    pub operator_keys: Vec<PublicKey>,
}

impl MembersFile {
    pub fn new(members: Vec<HostedMember>, operator_keys: Vec<PublicKey>) -> Self {
        Self { version: FormatVersion, members, operator_keys }
    }

    /// Returns every key that may call the gateway, with repetitions.
    pub fn list_api_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.members.iter().flat_map(|member| &member.api_keys).chain(&self.operator_keys).copied()
    }
}

mod seed_encoding {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use vireo_crypto::{Secret, bytes::parse_hex};

    pub fn serialize<S: Serializer>(seed: &Secret, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(seed.expose_bytes()))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Secret, D::Error> {
        parse_hex("seed", &String::deserialize(deserializer)?).map(Secret::from_bytes).map_err(Error::custom)
    }
}
