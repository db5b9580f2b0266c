//! What a firm publishes about a key. Each descriptor is signed by the key that it describes.
//!
//! A descriptor names neither a network nor a slot, so the same kinds serve a later change of a running network.

use std::{fmt, path::Path};

use borsh::BorshSerialize;
use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vireo_crypto::{Digest, PublicKey, Signature, SigningKey, hash};
use vireo_identity::{Address, EncryptionKey, Member, MemberId, MemberRole};
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;
use vireo_runtime::{REPLICA_COUNT, Role, read_json};

use crate::error::{CeremonyError, Result};

pub const DESCRIPTOR_VERSION: u32 = 1;
const MAX_NAME_BYTES: usize = 64;
const MAX_HOST_BYTES: usize = 253;

pub trait Descriptor: BorshSerialize + Serialize + DeserializeOwned {
    /// Separates the signatures of this kind from those of all other kinds and of all protocol messages.
    const DOMAIN: &'static str;

    fn get_signer(&self) -> PublicKey;

    /// Returns the reason, with the field's name, if a field is malformed.
    fn check_fields(&self) -> Result<(), String>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    version: u32,
    descriptor: T,
    signature: Signature,
}

impl<T: Descriptor> Signed<T> {
    pub fn new(descriptor: T, signing_key: &SigningKey) -> Self {
        let signature = signing_key.sign(&compute_digest(&descriptor));
        Self { version: DESCRIPTOR_VERSION, descriptor, signature }
    }

    /// For a descriptor that this firm has written itself.
    pub fn into_unverified(self) -> T {
        self.descriptor
    }

    /// Returns the descriptor if it is well-formed and its signer has signed it.
    pub fn verify(self) -> Result<T, String> {
        let Self { version, descriptor, signature } = self;
        if version != DESCRIPTOR_VERSION {
            return Err(format!("version {version} is not supported, expected {DESCRIPTOR_VERSION}"));
        }
        descriptor.check_fields()?;
        let signer = descriptor.get_signer();
        match signer.verify(&compute_digest(&descriptor), &signature) {
            Ok(()) => Ok(descriptor),
            Err(_) => Err(format!("signature does not verify under key {signer}")),
        }
    }
}

fn compute_digest<T: Descriptor>(descriptor: &T) -> Digest {
    hash(T::DOMAIN, &(DESCRIPTOR_VERSION, descriptor))
}

/// Reads a descriptor, and verifies its proof of possession.
pub fn read_descriptor<T: Descriptor>(path: &Path) -> Result<T> {
    read_json::<Signed<T>>(path)?.verify().map_err(|reason| CeremonyError::from_content(path, reason))
}

/// Reads a gateway's list of members, and verifies each proof of possession.
pub fn read_member_descriptors(path: &Path) -> Result<Vec<MemberDescriptor>> {
    let verify_member = |signed: Signed<MemberDescriptor>| {
        let id = signed.descriptor.id.clone();
        signed.verify().map_err(|reason| CeremonyError::from_content(path, format!("member {id}: {reason}")))
    };
    read_json::<Vec<_>>(path)?.into_par_iter().map(verify_member).collect()
}

/// A name is part of file names, and has no dot, so that it cannot collide with another name's files.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) && !name.starts_with('-') {
        return Ok(());
    }
    Err(format!(
        "name {name:?} must have 1 to {MAX_NAME_BYTES} lower-case letters, digits or hyphens, and no leading hyphen"
    ))
}

/// Splits `host:port`, where the host is a name, an IPv4 address or an IPv6 address in brackets.
pub fn split_address<'a>(field: &str, address: &'a str) -> Result<(&'a str, u16), String> {
    let is_host = |host: &str| match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(host) => host.parse::<std::net::Ipv6Addr>().is_ok(),
        None => {
            (1..=MAX_HOST_BYTES).contains(&host.len())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        }
    };
    (address.rsplit_once(':'))
        .and_then(|(host, port)| Some((host, port.parse().ok()?)))
        .filter(|&(host, port)| port != 0 && is_host(host))
        .ok_or_else(|| format!("{field} must be host:port, got {address:?}"))
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDescriptor {
    pub name: String,
    pub role: Role,
    pub key: PublicKey,
    /// The `host:port` at which other nodes reach this one. A gateway may list one for each replica, with commas.
    pub address: String,
    /// For a settlement node: the `host:port` of its consensus links.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consensus_address: Option<String>,
    /// For an issuer: the key to which the memo of a withdrawal is encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption_key: Option<EncryptionKey>,
}

impl Descriptor for NodeDescriptor {
    const DOMAIN: &'static str = "vireo/node-descriptor";

    fn get_signer(&self) -> PublicKey {
        self.key
    }

    fn check_fields(&self) -> Result<(), String> {
        check_name(&self.name)?;
        let addresses: Vec<_> = self.address.split(',').collect();
        addresses.iter().try_for_each(|address| split_address("address", address).map(drop))?;
        let list_length = match self.role {
            Role::Gateway => REPLICA_COUNT.into(),
            Role::Issuer => 2,
            _ => 1,
        };
        if ![1, list_length].contains(&addresses.len()) {
            return Err(format!(
                "address must be one host:port, {REPLICA_COUNT} for a gateway's replicas or 2 for an issuer and its standby, got {:?}",
                self.address
            ));
        }
        self.consensus_address
            .as_ref()
            .map(|address| split_address("consensus_address", address))
            .transpose()?;
        for (field, required_by, is_present) in [
            ("consensus_address", Role::Settlement, self.consensus_address.is_some()),
            ("encryption_key", Role::Issuer, self.encryption_key.is_some()),
        ] {
            if is_present != (self.role == required_by) {
                let rule = if is_present { "must not have" } else { "requires" };
                return Err(format!("role {} {rule} {field}", self.role));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyPurpose {
    /// Signs changes of the running network, together with other operators.
    Operator,
    /// Owns a venue's bond account.
    Bond,
}

impl fmt::Display for KeyPurpose {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// A key that no node holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyDescriptor {
    pub name: String,
    pub purpose: KeyPurpose,
    pub key: PublicKey,
}

impl Descriptor for KeyDescriptor {
    const DOMAIN: &'static str = "vireo/key-descriptor";

    fn get_signer(&self) -> PublicKey {
        self.key
    }

    fn check_fields(&self) -> Result<(), String> {
        check_name(&self.name)
    }
}

/// An instruction member's statement that it holds a share of `group_key`, generated with exactly `quorum`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupKeyAttestation {
    pub node_key: PublicKey,
    pub quorum: [PublicKey; VENUE_COMMITTEE_SIZE],
    pub group_key: PublicKey,
}

impl Descriptor for GroupKeyAttestation {
    const DOMAIN: &'static str = "vireo/group-key-attestation";

    fn get_signer(&self) -> PublicKey {
        self.node_key
    }

    fn check_fields(&self) -> Result<(), String> {
        self.quorum.contains(&self.node_key).then_some(()).ok_or("quorum does not include node_key".into())
    }
}

/// A member's account, and its choice of gateway. Settlement nodes must not see it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberDescriptor {
    pub id: MemberId,
    pub role: MemberRole,
    pub address: Address,
    /// The node key of the gateway that hosts this member.
    pub gateway: PublicKey,
}

impl MemberDescriptor {
    pub fn to_member(&self) -> Member {
        Member {
            id: self.id.clone(),
            role: self.role,
            address: self.address,
            gateway: self.gateway,
            is_suspended: false,
        }
    }
}

impl Descriptor for MemberDescriptor {
    const DOMAIN: &'static str = "vireo/member-descriptor";

    fn get_signer(&self) -> PublicKey {
        self.address.account
    }

    fn check_fields(&self) -> Result<(), String> {
        Ok(())
    }
}
