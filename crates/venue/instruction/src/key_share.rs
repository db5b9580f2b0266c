//! One member's share of a quorum's FROST key, and its file.

use std::path::Path;

use frost_ed25519::{
    Identifier,
    keys::{KeyPackage, PublicKeyPackage, VerifyingShare},
    rand_core::SeedableRng,
};
use rand_chacha::ChaCha12Rng;
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, Secret, impl_redacted_debug};
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;
use vireo_runtime::{
    FileError, FormatVersion, get_renewal_path, list_renewal_labels, read_secret_json, write_secret_json,
};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyShare {
    version: FormatVersion<1>,
    pub(crate) key_package: KeyPackage,
    pub(crate) public_keys: PublicKeyPackage,
}

impl_redacted_debug!(KeyShare);

/// Returns the FROST identifier of the member at `member_index`, which is below seven.
pub(crate) fn get_identifier(member_index: usize) -> Identifier {
    Identifier::try_from(member_index as u16 + 1).expect("the identifier is not zero")
}

pub(crate) fn find_member_index(identifier: &Identifier) -> Option<usize> {
    (0..VENUE_COMMITTEE_SIZE).find(|&index| get_identifier(index) == *identifier)
}

pub(crate) fn create_frost_rng(seed: &Secret, domain: &'static str) -> ChaCha12Rng {
    ChaCha12Rng::from_seed(*seed.derive_secret(domain, &()).expose_bytes())
}

impl KeyShare {
    pub(crate) fn new(key_package: KeyPackage, public_keys: PublicKeyPackage) -> Self {
        Self { version: FormatVersion, key_package, public_keys }
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        let share: Self = read_secret_json(path)?;
        if !share.is_consistent() {
            let reason = "signing_share does not match the public keys".to_owned();
            return Err(FileError::Invalid { path: path.to_owned(), reason });
        }
        Ok(share)
    }

    /// Returns the share in `key_share_file` if that exists, and those at each [`get_renewal_path`].
    pub fn load_all(key_share_file: &Path) -> Result<Vec<Self>, FileError> {
        let first_path = key_share_file.symlink_metadata().is_ok().then(|| key_share_file.to_owned());
        let labels = list_renewal_labels(key_share_file)?;
        let renewal_paths = labels.into_iter().map(|label| get_renewal_path(key_share_file, label));
        first_path.into_iter().chain(renewal_paths).map(|path| Self::load(&path)).collect()
    }

    /// Writes a file of mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_secret_json(path, self)
    }

    /// Returns the key under which the quorum's signatures verify as ordinary Ed25519 signatures.
    pub fn get_group_key(&self) -> PublicKey {
        let bytes = self.public_keys.verifying_key().serialize().ok().and_then(|bytes| bytes.try_into().ok());
        PublicKey(bytes.expect("a verifying key is a 32-byte point other than the identity"))
    }

    pub fn get_member_index(&self) -> usize {
        find_member_index(self.key_package.identifier())
            .expect("key generation and `load` check the identifier")
    }

    fn is_consistent(&self) -> bool {
        let (package, identifier) = (&self.key_package, self.key_package.identifier());
        find_member_index(identifier).is_some()
            && package.verifying_key() == self.public_keys.verifying_key()
            && self.public_keys.verifying_shares().get(identifier)
                == Some(&VerifyingShare::from(*package.signing_share()))
    }
}
