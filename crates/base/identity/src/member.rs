//! How others name and pay a member.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, define_bytes};

use crate::MemberId;

define_bytes! {
    /// The X25519 key to which a payment's memo is encrypted.
    pub struct EncryptionKey([u8; 32])
}

/// What a payer needs to know about a payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Address {
    pub account: PublicKey,
    pub encryption_key: EncryptionKey,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    Dealer,
    Client,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: MemberId,
    pub role: MemberRole,
    pub address: Address,
    /// The node key of the gateway that hosts this member.
    pub gateway: PublicKey,
    /// A suspended member can neither order nor quote.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_suspended: bool,
}
