//! A survivor's signed statement of where its ledger ends.

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, Signature, SigningKey, hash};
use vireo_protocol::{Configuration, Header, NetworkId};
use vireo_runtime::{ChangeReceipt, FormatVersion};

use crate::chain::MAX_UNCERTIFIED_BLOCKS;

/// Bounds the headers of a recovery file, well above what consensus lets a committee leave uncertified.
const MAX_UNCERTIFIED_HEADERS: u64 = 4 * MAX_UNCERTIFIED_BLOCKS;

/// What a sealed node's disk holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, borsh::BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct SealedState {
    pub network_id: NetworkId,
    pub node_key: PublicKey,
    /// The epoch in which the node has stopped voting.
    pub epoch: u32,
    pub certified_height: u64,
    pub executed_header: Header,
    /// If so, the disk may also lack headers that the node's key has signed.
    pub has_lost_votes: bool,
}

impl SealedState {
    fn compute_digest(&self) -> Digest {
        hash("vireo/seal", self)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    version: FormatVersion<1>,
    pub state: SealedState,
    signature: Signature,
    /// No halted committee can supply these.
    pub(super) changes: Vec<ChangeReceipt>,
}

impl Seal {
    pub(crate) fn new(state: SealedState, signing_key: &SigningKey, configuration: &Configuration) -> Self {
        let changes = configuration.list_receipts_after(0).map(ChangeReceipt).collect();
        Self { version: FormatVersion, state, signature: signing_key.sign(&state.compute_digest()), changes }
    }

    pub(super) fn copy_without_changes(&self) -> Self {
        Self { changes: Vec::new(), ..*self }
    }

    /// Checks that a node of the current epoch has signed this seal in that epoch, and returns the node's index.
    pub(super) fn verify(&self, configuration: &Configuration) -> Result<u8> {
        let SealedState { node_key, epoch, certified_height, .. } = self.state;
        (node_key.verify(&self.state.compute_digest(), &self.signature).ok())
            .with_context(|| format!("the seal of {node_key} has an invalid signature"))?;
        let (index, current_epoch) =
            (super::find_index(configuration, &node_key)?, configuration.get_current_epoch());
        ensure!(
            epoch == current_epoch.number && certified_height >= current_epoch.get_base_height(),
            "the seal of node {index} precedes epoch {}; start the sealed nodes so that it catches up, and seal it again",
            current_epoch.number
        );
        let uncertified_count = self.state.executed_header.height.saturating_sub(certified_height);
        ensure!(
            uncertified_count <= MAX_UNCERTIFIED_HEADERS,
            "node {index} lacks {uncertified_count} certificates, the limit is {MAX_UNCERTIFIED_HEADERS}; start the sealed nodes so that it catches up, and seal it again"
        );
        Ok(index)
    }
}
