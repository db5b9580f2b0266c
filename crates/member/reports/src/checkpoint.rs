//! An account's state at the end of a statement, from which the next one starts without reading earlier receipts.

use std::{collections::BTreeMap, path::Path};

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_protocol::{Header, NetworkId, Nullifier, wire::encode};
use vireo_runtime::{FileError, read_secret_json, write_secret_json};
use vireo_wallet::Wallet;

use crate::{BlockTime, builder::PendingClaim};

/// Version 1 has no `header_digest`.
const CHECKPOINT_VERSION: u32 = 2;

/// It shows the amount of each unspent note, pending claim and open obligation, and cannot spend.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub(crate) account: PublicKey,
    pub(crate) block: BlockTime,
    pub(crate) wallet: Wallet,
    pub(crate) pending_claims: BTreeMap<Nullifier, PendingClaim>,
    /// That of its file.
    #[borsh(skip)]
    pub(crate) header_digest: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckpointFile {
    version: u32,
    network_id: NetworkId,
    /// Of the closing block.
    header_digest: Option<Digest>,
    /// Of the decoded `state`. It detects damage, not forgery.
    checksum: Digest,
    state: String,
}

fn compute_checksum(state: &[u8]) -> Digest {
    hash("vireo/statement-checkpoint", state)
}

impl Checkpoint {
    pub fn get_block(&self) -> BlockTime {
        self.block
    }

    /// Returns whether the checkpoint ends with the block of `header`, and not with one that a recovery has discarded.
    ///
    /// A file of version 1 names its block by the wall time, which two histories do not share above their last common block.
    pub fn is_at_header(&self, header: &Header, network_id: &NetworkId) -> bool {
        (self.block.height, self.block.wall_time_ms) == (header.height, header.wall_time_ms)
            && self.header_digest.is_none_or(|digest| digest == header.compute_digest(network_id))
    }

    pub fn read_file(path: &Path, network_id: &NetworkId) -> Result<Self, FileError> {
        let file: CheckpointFile = read_secret_json(path)?;
        let create_error = |reason| FileError::Invalid { path: path.to_owned(), reason };
        if !(1..=CHECKPOINT_VERSION).contains(&file.version) {
            let reason =
                format!("version {} is not supported, expected 1 to {CHECKPOINT_VERSION}", file.version);
            return Err(create_error(reason));
        }
        if file.network_id != *network_id {
            return Err(create_error(format!("it is of network {}, expected {network_id}", file.network_id)));
        }
        let state =
            BASE64_STANDARD.decode(file.state).ok().filter(|state| compute_checksum(state) == file.checksum);
        let checkpoint = (state.and_then(|state| borsh::from_slice(&state).ok())).ok_or_else(|| {
            create_error("its state is damaged; --after-height gives the same statement without it".into())
        })?;
        Ok(Self { header_digest: file.header_digest, ..checkpoint })
    }

    /// Writes a file of mode 0600. `header` is that of the closing block.
    pub fn write_file(&self, path: &Path, header: &Header, network_id: &NetworkId) -> Result<(), FileError> {
        let (state, header_digest) = (encode(self), Some(header.compute_digest(network_id)));
        let (checksum, state) = (compute_checksum(&state), BASE64_STANDARD.encode(state));
        write_secret_json(
            path,
            &CheckpointFile {
                version: CHECKPOINT_VERSION,
                network_id: *network_id,
                header_digest,
                checksum,
                state,
            },
        )
    }
}
