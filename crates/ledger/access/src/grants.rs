//! The verified capabilities of a node's readers.

use std::collections::BTreeMap;

use rand::CryptoRng;
use vireo_crypto::{PublicKey, SignatureBatch};
use vireo_protocol::{
    NetworkId,
    limits::MAX_CURSORS_PER_READ,
    rpc::{MAX_CAPABILITIES_PER_REQUEST, ReadCapability, ReadScope},
};

/// The grantors of all readers that are not pinned. Past it, the reader with the most loses its own.
const MAX_UNPINNED_GRANTORS: usize = 16 * MAX_CURSORS_PER_READ;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CapabilityError {
    #[error("the request has {0} capabilities, the limit is {MAX_CAPABILITIES_PER_REQUEST}")]
    TooMany(usize),
    #[error("a capability is not signed for this reader and network")]
    InvalidSignature,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Signer {
    Grantor,
    Delegate,
    /// The grantor or its delegate, for [`ReadScope::VenueTrades`] only.
    DropCopyGrantor {
        expiry_ms: u64,
    },
}

/// Proof that each of some keys has given its read rights to one reader.
pub struct Grant {
    reader: PublicKey,
    grantors: Vec<(PublicKey, Signer)>,
}

impl Grant {
    /// `reader` must be the authenticated sender of `capabilities`.
    pub fn verify(
        network_id: &NetworkId,
        reader: PublicKey,
        capabilities: &[ReadCapability],
        rng: &mut impl CryptoRng,
    ) -> Result<Self, CapabilityError> {
        if capabilities.len() > MAX_CAPABILITIES_PER_REQUEST {
            return Err(CapabilityError::TooMany(capabilities.len()));
        }
        let mut batch = SignatureBatch::new();
        capabilities.iter().for_each(|capability| capability.add_signatures(network_id, &reader, &mut batch));
        batch.verify(rng).map_err(|_| CapabilityError::InvalidSignature)?;
        let get_grantor = |capability: &ReadCapability| {
            let signer = match (capability.scope, capability.delegation) {
                (ReadScope::All, None) => Signer::Grantor,
                (ReadScope::All, Some(_)) => Signer::Delegate,
                (ReadScope::VenueTrades { expiry_ms }, _) => Signer::DropCopyGrantor { expiry_ms },
            };
            (capability.grantor, signer)
        };
        Ok(Self { reader, grantors: capabilities.iter().map(get_grantor).collect() })
    }
}

/// Each reader's grantors, at most [`MAX_CURSORS_PER_READ`]. A reader that loses them presents them again.
#[derive(Default)]
pub(crate) struct Grants {
    pinned: BTreeMap<PublicKey, BTreeMap<PublicKey, Signer>>,
    unpinned: BTreeMap<PublicKey, BTreeMap<PublicKey, Signer>>,
}

impl Grants {
    pub fn get_grantors(&self, reader: &PublicKey) -> Option<&BTreeMap<PublicKey, Signer>> {
        self.pinned.get(reader).or_else(|| self.unpinned.get(reader))
    }

    pub fn add_grant(&mut self, Grant { reader, grantors }: Grant) {
        let held = self.pinned.get_mut(&reader).unwrap_or_else(|| self.unpinned.entry(reader).or_default());
        for (grantor, signer) in grantors {
            if held.len() < MAX_CURSORS_PER_READ {
                held.insert(grantor, signer);
            }
        }
        while self.unpinned.values().map(BTreeMap::len).sum::<usize>() > MAX_UNPINNED_GRANTORS
            && let Some((&largest, _)) = self.unpinned.iter().max_by_key(|(_, grantors)| grantors.len())
        {
            self.unpinned.remove(&largest);
        }
    }

    pub fn pin_reader(&mut self, reader: PublicKey) {
        self.pinned.entry(reader).or_insert_with(|| self.unpinned.remove(&reader).unwrap_or_default());
    }

    pub fn remove_reader(&mut self, reader: &PublicKey) {
        self.pinned.remove(reader);
        self.unpinned.remove(reader);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(index: usize) -> PublicKey {
        PublicKey(vireo_crypto::hash("key", &index).0)
    }

    #[test]
    fn bound_the_grantors_without_evicting_pinned_or_small_readers() {
        let (mut grants, [pinned, small]) = (Grants::default(), [0, 1].map(create_key));
        let many_keys: Vec<_> =
            (0..=MAX_CURSORS_PER_READ).map(|index| (create_key(index), Signer::Grantor)).collect();
        grants.add_grant(Grant { reader: pinned, grantors: many_keys.clone() });
        grants.pin_reader(pinned);
        grants.add_grant(Grant { reader: small, grantors: many_keys[..1].to_vec() });

        for reader in (2..40).map(create_key) {
            grants.add_grant(Grant { reader, grantors: many_keys.clone() });
        }

        assert!(grants.unpinned.values().map(BTreeMap::len).sum::<usize>() <= MAX_UNPINNED_GRANTORS);
        let counts = [pinned, small].map(|reader| grants.get_grantors(&reader).map(BTreeMap::len));
        assert_eq!(counts, [Some(MAX_CURSORS_PER_READ), Some(1)]);
    }
}
