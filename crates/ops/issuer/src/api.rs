//! The issuer's interface for its operator and for members' gateways.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, Signature, impl_redacted_debug};
use vireo_market::{Asset, MemberId};
use vireo_protocol::{
    PaymentAuthorization,
    wire::{Channel, Message},
};

pub const MAX_OPERATION_ID_BYTES: usize = 128;

/// Something that the issuer has received off the ledger, and creates on it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Issuance {
    /// Creates one note for each amount, in minor units.
    Deposit {
        member: MemberId,
        notes: Vec<(Asset, u64)>,
    },
    BondTopUp {
        account: PublicKey,
        amount: u64,
    },
}

impl_redacted_debug!(Issuance);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IssuerCall {
    /// For the operator. One `operation_id` takes effect once, across retries and restarts.
    Issue { operation_id: String, issuance: Issuance },
    /// For the operator.
    GetSupply,
    /// For the gateway of the withdrawal's sender.
    Countersign(PaymentAuthorization),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuerRequest {
    pub request_id: u64,
    pub call: IssuerCall,
}

impl Message for IssuerRequest {
    const CHANNEL: Channel = Channel::IssuerRequest;
}

/// The totals of one asset that the ledger has applied, in minor units.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    pub deposited: u128,
    pub withdrawn: u128,
}

impl_redacted_debug!(Supply);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IssuerReply {
    /// The issuance is final at `height`.
    Issued {
        height: u64,
    },
    /// Complete up to at least `height`.
    Supply {
        height: u64,
        assets: Vec<(Asset, Supply)>,
    },
    Countersigned(Signature),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum IssuerError {
    #[error("the caller's key may not make this call")]
    Unauthorized,
    #[error("the issuer is catching up or has too many operations in progress; retry")]
    Busy,
    #[error("operation_id {0:?} was already used for a different issuance")]
    Conflict(String),
    #[error("the outstanding amount of {0} would exceed 2^63 - 1 minor units")]
    SupplyExceeded(Asset),
    #[error("invalid request: {0}")]
    Invalid(String),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuerResponse {
    pub request_id: u64,
    pub result: Result<IssuerReply, IssuerError>,
}

impl Message for IssuerResponse {
    const CHANNEL: Channel = Channel::IssuerResponse;
}
