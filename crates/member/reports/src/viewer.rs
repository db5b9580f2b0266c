//! Read access to one account, and the file in which a member hands it over.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, Secret, Signature, SigningKey, bytes::parse_hex};
use vireo_protocol::{
    NetworkId, Nullifier, compute_order_nullifier, compute_payment_nullifier,
    rpc::{ReadCredential, ReadDelegation},
};
use vireo_prover::{AccountKeys, ViewingKey};
use vireo_runtime::{FileError, FormatVersion, read_secret_json, write_secret_json};
use zeroize::ZeroizeOnDrop;

/// Opens every past and future memo of `account`. The signing key cannot be derived from it.
#[derive(Clone, Debug)]
pub struct Viewer {
    pub account: PublicKey,
    pub viewing_key: ViewingKey,
    /// The account's consent that the viewing key reads its records. A file of an earlier release lacks it.
    pub read_signature: Option<Signature>,
}

#[derive(Serialize, Deserialize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
struct ViewingKeyFile {
    #[zeroize(skip)]
    version: FormatVersion<1>,
    #[zeroize(skip)]
    account: PublicKey,
    viewing_key: String,
    #[zeroize(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    read_signature: Option<Signature>,
}

fn derive_read_key(viewing_key: &ViewingKey) -> SigningKey {
    SigningKey::from_secret(&viewing_key.0.derive_secret("vireo/read-key", &()))
}

impl Viewer {
    pub fn from_seed(seed: &Secret) -> Self {
        let keys = AccountKeys::from_seed(seed);
        let delegation =
            ReadDelegation::new(&keys.signing_key, derive_read_key(&keys.viewing_key).get_public_key());
        Self {
            account: keys.get_account(),
            viewing_key: keys.viewing_key,
            read_signature: Some(delegation.signature),
        }
    }

    /// Returns what makes the settlement nodes serve the account's records.
    pub fn create_credential(&self) -> Option<ReadCredential> {
        let signing_key = derive_read_key(&self.viewing_key);
        let delegation =
            ReadDelegation { delegate: signing_key.get_public_key(), signature: self.read_signature? };
        Some(ReadCredential::Delegate { grantor: self.account, delegation, signing_key })
    }

    /// Refuses a file that anyone but its owner may access.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let file: ViewingKeyFile = read_secret_json(path)?;
        let create_error = |reason| FileError::Invalid { path: path.to_owned(), reason };
        let key =
            parse_hex("viewing_key", &file.viewing_key).map_err(|error| create_error(error.to_string()))?;
        Ok(Self {
            account: file.account,
            viewing_key: ViewingKey(Secret::from_bytes(key)),
            read_signature: file.read_signature,
        })
    }

    /// Writes a file of mode 0600.
    pub fn write_file(&self, path: &Path) -> Result<(), FileError> {
        let viewing_key = hex::encode(self.viewing_key.0.expose_bytes());
        let file = ViewingKeyFile {
            version: FormatVersion,
            account: self.account,
            viewing_key,
            read_signature: self.read_signature,
        };
        write_secret_json(path, &file)
    }

    pub fn compute_order_nullifier(&self, network_id: &NetworkId, order_id: &str) -> Nullifier {
        compute_order_nullifier(network_id, &self.account, &self.viewing_key.derive_order_tag(order_id))
    }

    pub fn compute_payment_nullifier(&self, network_id: &NetworkId, payment_id: &str) -> Nullifier {
        compute_payment_nullifier(network_id, &self.account, &self.viewing_key.derive_payment_tag(payment_id))
    }
}
