//! The readiness probe that every node answers.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{
    Release,
    wire::{Channel, Message},
};

/// Encodes as an empty payload, so a [`Status`] never decodes as a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusRequest;

impl Message for StatusRequest {
    const CHANNEL: Channel = Channel::Status;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub is_ready: bool,
    /// The highest certified height that the node holds. Outside the settlement committee it trails by seconds.
    pub height: Option<u64>,
    pub abstention: Option<Abstention>,
    pub disk_fault: Option<DiskFault>,
    /// A gateway reports the oldest of its replicas'.
    pub release: Release,
}

impl Status {
    pub fn new(is_ready: bool, height: Option<u64>) -> Self {
        Self { is_ready, height, abstention: None, disk_fault: None, release: Release::CURRENT }
    }

    pub fn with_disk_fault(self, disk_fault: Option<DiskFault>) -> Self {
        Self { is_ready: self.is_ready && disk_fault.is_none(), disk_fault, ..self }
    }
}

/// Why a node cannot write to its data directory. Its text is the node's state.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::Display, strum::IntoStaticStr,
)]
#[strum(prefix = "disk-", serialize_all = "lowercase")]
pub enum DiskFault {
    Stalled,
    Full,
    Failed,
}

/// Why a settlement node that runs does not vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Abstention {
    /// Its disk is restored, wiped or rolled back. It votes again once the other nodes finalize a block without it.
    LostVotes,
    /// It waits for a recovery of the committee.
    Sealed,
}

impl Message for Status {
    const CHANNEL: Channel = Channel::Status;
}
