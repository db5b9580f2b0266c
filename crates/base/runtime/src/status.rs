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
    /// A gateway reports the oldest of its replicas'.
    pub release: Release,
}

impl Status {
    pub fn new(is_ready: bool, height: Option<u64>) -> Self {
        Self { is_ready, height, abstention: None, release: Release::CURRENT }
    }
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
