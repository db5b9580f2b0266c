//! An account's state at the end of a statement, from which the next one starts without reading earlier receipts.

use std::{collections::BTreeMap, path::Path};

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_protocol::{NetworkId, Nullifier, wire::encode};
use vireo_runtime::{FileError, FormatVersion, read_secret_json, write_secret_json};
use vireo_wallet::Wallet;

use crate::{BlockTime, builder::PendingClaim};

/// It shows the amount of each unspent note, pending claim and open obligation, and cannot spend.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub(crate) account: PublicKey,
    pub(crate) block: BlockTime,
    pub(crate) wallet: Wallet,
    pub(crate) pending_claims: BTreeMap<Nullifier, PendingClaim>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckpointFile {
    version: FormatVersion<1>,
    network_id: NetworkId,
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

    pub fn read_file(path: &Path, network_id: &NetworkId) -> Result<Self, FileError> {
        let file: CheckpointFile = read_secret_json(path)?;
        let create_error = |reason| FileError::Invalid { path: path.to_owned(), reason };
        if file.network_id != *network_id {
            return Err(create_error(format!("it is of network {}, expected {network_id}", file.network_id)));
        }
        let state =
            BASE64_STANDARD.decode(file.state).ok().filter(|state| compute_checksum(state) == file.checksum);
        (state.and_then(|state| borsh::from_slice(&state).ok())).ok_or_else(|| {
            create_error("its state is damaged; --after-height gives the same statement without it".into())
        })
    }

    /// Writes a file of mode 0600.
    pub fn write_file(&self, path: &Path, network_id: &NetworkId) -> Result<(), FileError> {
        let state = encode(self);
        let (checksum, state) = (compute_checksum(&state), BASE64_STANDARD.encode(state));
        write_secret_json(
            path,
            &CheckpointFile { version: FormatVersion, network_id: *network_id, checksum, state },
        )
    }
}
