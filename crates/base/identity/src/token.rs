//! The credential of REST and FIX.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, Secret, impl_redacted_debug};

/// A member's bearer token for REST, and its password for FIX.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Token(String);

impl_redacted_debug!(Token);

impl From<String> for Token {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl Token {
    /// The token has 256 random bits, so a fast hash protects it.
    pub fn generate() -> Self {
        Self::from_api_key(&Secret::generate(&mut rand::rng()))
    }

    /// Returns the token of programs that can read the member's API key, and so can already act for it.
    pub fn from_api_key(api_key: &Secret) -> Self {
        Self(format!("vireo_{}", hex::encode(api_key.derive_secret("vireo/api-token", &()).expose_bytes())))
    }

    /// Returns the token of the member's user `fix`, from which neither `api_key` nor another token follows.
    pub fn for_fix_user(api_key: &Secret) -> Self {
        Self::from_api_key(&api_key.derive_secret("vireo/fix-token", &()))
    }

    /// Returns the token of an issuer's REST API. Replacing the issuer's `operator_key` revokes it.
    pub fn for_issuer(node_secret: &Secret, operator_key: &PublicKey) -> Self {
        Self::from_api_key(&node_secret.derive_secret("vireo/issuer-token", operator_key))
    }

    pub fn expose_text(&self) -> &str {
        &self.0
    }
}
