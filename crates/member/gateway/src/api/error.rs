//! The errors of the member API.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The numbers and the snake-case names are stable.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum ErrorCode {
    /// The caller's key may not act for the member, its user lacks a scope, or it is not an operator key.
    Unauthorized = 1,
    InvalidArgument = 2,
    NotFound = 3,
    /// The id is already in use with other arguments.
    Conflict = 4,
    /// The call had no effect, and may be repeated after `retry_after_ms`.
    Overloaded = 5,
    /// The gateway is catching up or cannot read the ledger. The client repeats the call by itself.
    Unavailable = 6,
    InsufficientFunds = 7,
    /// The ledger or the issuer refused the operation, and nothing moved.
    Refused = 8,
    /// No reply arrived within the client's `call_timeout`. The call may have had its effect.
    Timeout = 9,
}

/// `message` never holds an amount or a price.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, thiserror::Error,
)]
#[error("{code:?}: {message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub retry_after_ms: Option<u32>,
}

impl ApiError {
    /// The retry hint of every transient error.
    const RETRY_AFTER_MS: u32 = 250;

    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let is_transient = matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable);
        Self { code, message: message.into(), retry_after_ms: is_transient.then_some(Self::RETRY_AFTER_MS) }
    }
}
