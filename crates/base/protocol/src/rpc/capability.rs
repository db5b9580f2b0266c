//! Signatures with which a key lets a reader's transport key read what it may read itself.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, Signature, SignatureBatch, SigningKey, hash};

use crate::NetworkId;

pub const MAX_CAPABILITIES_PER_REQUEST: usize = 256;

/// Which of its grantor's rights a capability gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadScope {
    All,
    /// Only [`super::Selection::Trades`], and only before the ledger time `expiry_ms`.
    VenueTrades {
        expiry_ms: u64,
    },
}

/// Gives the read rights of `grantor` to one transport key. It is useless to whoever lacks that key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadCapability {
    pub grantor: PublicKey,
    pub scope: ReadScope,
    /// Present if `signature` is that of a delegate, and not of `grantor`.
    pub delegation: Option<ReadDelegation>,
    pub signature: Signature,
}

/// An account's permanent consent that `delegate`, which derives from its viewing key, signs its capabilities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadDelegation {
    pub delegate: PublicKey,
    pub signature: Signature,
}

/// Like a viewing key, a delegation holds for the account on every network.
fn compute_delegation_digest(grantor: &PublicKey, delegate: &PublicKey) -> Digest {
    hash("vireo/read-delegation", &(grantor, delegate))
}

fn compute_capability_digest(
    network_id: &NetworkId,
    grantor: &PublicKey,
    reader: &PublicKey,
    scope: ReadScope,
) -> Digest {
    match scope {
        ReadScope::All => hash("vireo/read-capability", &(network_id, grantor, reader)),
        ReadScope::VenueTrades { expiry_ms } => {
            hash("vireo/venue-trades-capability", &(network_id, grantor, reader, expiry_ms))
        }
    }
}

impl ReadDelegation {
    pub fn new(grantor_key: &SigningKey, delegate: PublicKey) -> Self {
        let digest = compute_delegation_digest(&grantor_key.get_public_key(), &delegate);
        Self { delegate, signature: grantor_key.sign(&digest) }
    }
}

impl ReadCapability {
    pub fn new(network_id: &NetworkId, grantor_key: &SigningKey, reader: &PublicKey) -> Self {
        Self::with_scope(network_id, grantor_key, reader, ReadScope::All)
    }

    pub fn with_scope(
        network_id: &NetworkId,
        grantor_key: &SigningKey,
        reader: &PublicKey,
        scope: ReadScope,
    ) -> Self {
        let grantor = grantor_key.get_public_key();
        let signature = grantor_key.sign(&compute_capability_digest(network_id, &grantor, reader, scope));
        Self { grantor, scope, delegation: None, signature }
    }

    /// Adds the signatures that make this capability valid for `reader` to `batch`.
    pub fn add_signatures(&self, network_id: &NetworkId, reader: &PublicKey, batch: &mut SignatureBatch) {
        if let Some(ReadDelegation { delegate, signature }) = &self.delegation {
            batch.add(&self.grantor, &compute_delegation_digest(&self.grantor, delegate), signature);
        }
        let signer = self.delegation.map_or(self.grantor, |delegation| delegation.delegate);
        batch.add(
            &signer,
            &compute_capability_digest(network_id, &self.grantor, reader, self.scope),
            &self.signature,
        );
    }
}

/// A key that can sign capabilities for any number of readers.
#[derive(Clone, Debug)]
pub enum ReadCredential {
    Grantor(SigningKey),
    Delegate { grantor: PublicKey, delegation: ReadDelegation, signing_key: SigningKey },
}

impl ReadCredential {
    pub fn sign_capability(&self, network_id: &NetworkId, reader: &PublicKey) -> ReadCapability {
        match self {
            Self::Grantor(signing_key) => ReadCapability::new(network_id, signing_key, reader),
            Self::Delegate { grantor, delegation, signing_key } => ReadCapability {
                grantor: *grantor,
                scope: ReadScope::All,
                delegation: Some(*delegation),
                signature: signing_key.sign(&compute_capability_digest(
                    network_id,
                    grantor,
                    reader,
                    ReadScope::All,
                )),
            },
        }
    }
}
