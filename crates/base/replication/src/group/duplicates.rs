//! Keeps two processes from acting as one replica, which would give the group two quorums.
//!
//! A start is refused while another process answers at the replica's own address. That misses a process that is paused,
//! cut off or at another address. Every packet therefore names the latest process of each replica, and a peer ignores the
//! earlier ones. A recovery counts only such peers' answers, so to the group the earlier process has crashed.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::SigningKey;
use vireo_runtime::{SystemClock, WallClock};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use super::link::REQUEST_TIMEOUT;
use crate::{GroupConfig, StorageError};

/// Of two processes of one replica, the one with the greater id supersedes the other. The default precedes all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ProcessId {
    started_unix_ms: u64,
    nonce: u32,
}

impl ProcessId {
    /// Returns an id above `self`, whatever the clock shows.
    pub fn generate_successor(self) -> Self {
        let started_unix_ms = SystemClock.get_unix_time_ms().max(self.started_unix_ms + 1);
        Self { started_unix_ms, nonce: rand::random() }
    }
}

/// Fails if a process with this replica's key answers at its address. This process must not listen yet.
pub async fn check_own_address(config: &GroupConfig) -> Result<(), StorageError> {
    let replica_index = config.replica_index;
    let key = config.derive_signing_key(replica_index).get_public_key();
    let address = config.replica_addresses[usize::from(replica_index)].clone();
    let (endpoint, mut events) = Endpoint::start(EndpointConfig {
        addresses: [(key, address.clone())].into(),
        ..EndpointConfig::new(SigningKey::generate(&mut rand::rng()))
    })
    .await?;
    endpoint.dial_peer(key);
    match tokio::time::timeout(REQUEST_TIMEOUT, events.recv()).await {
        Ok(Some(TransportEvent::Connected(_))) => {
            Err(StorageError::RunningReplica { replica_index, address })
        }
        _ => Ok(()),
    }
}
