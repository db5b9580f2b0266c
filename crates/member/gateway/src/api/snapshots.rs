//! A past state of a member's wallet, and the calls that read it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::impl_redacted_debug;
use vireo_market::MemberId;
use vireo_wallet::Wallet;

use super::{ApiError, Call, ErrorCode, GatewayClient, Reply, client::call};

/// An account with fewer events has no snapshot.
pub const MIN_SNAPSHOT_INTERVAL: u64 = 16_384;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct WalletSnapshot {
    /// The sequence of the event that accepted the wallet's oldest pending claim, or else of its next event.
    pub first_sequence: u64,
    pub wallet: Arc<Wallet>,
}

/// A part of an encoded [`WalletSnapshot`].
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    pub chunk_count: u32,
    pub bytes: Vec<u8>,
}

impl_redacted_debug!(SnapshotChunk);

impl GatewayClient {
    /// Returns the member's latest snapshot that has no event above `max_height`, which the gateway must have reached.
    pub async fn read_wallet_snapshot(
        &self,
        member: MemberId,
        max_height: u64,
    ) -> Result<Option<WalletSnapshot>, ApiError> {
        let mut bytes = Vec::new();
        for index in 0.. {
            let call = Call::GetSnapshotChunk { member: member.clone(), max_height, index };
            let Some(chunk) = call!(self, call, Reply::SnapshotChunk(chunk) => chunk)? else {
                return Ok(None);
            };
            bytes.extend(chunk.bytes);
            if index + 1 >= chunk.chunk_count {
                break;
            }
        }
        let create_error = |_| ApiError::new(ErrorCode::Unavailable, "the wallet's snapshot is malformed");
        borsh::from_slice(&bytes).map(Some).map_err(create_error)
    }
}
