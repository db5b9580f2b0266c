//! The keys of one account, all derived from its seed.

use vireo_crypto::{Digest, PublicKey, Secret, SigningKey};
use vireo_market::{Address, EncryptionKey, MemoKey};
use x25519_dalek::StaticSecret;

/// Opens an account's memos and recognizes its order ids. It cannot spend.
#[derive(Clone, Debug)]
pub struct ViewingKey(pub Secret);

impl ViewingKey {
    pub fn derive_memo_key(&self, salt: [u8; 16]) -> MemoKey {
        MemoKey { salt, key: self.0.derive_secret("vireo/memo-key", &salt) }
    }

    pub fn derive_order_tag(&self, order_id: &str) -> Digest {
        self.0.derive_digest("vireo/order-tag", order_id)
    }

    pub fn derive_payment_tag(&self, payment_id: &str) -> Digest {
        self.0.derive_digest("vireo/payment-tag", payment_id)
    }

    /// Returns the key to which payers encrypt this account's memos.
    pub fn derive_encryption_key(&self) -> EncryptionKey {
        EncryptionKey(x25519_dalek::PublicKey::from(&self.derive_decryption_key()).to_bytes())
    }

    pub(crate) fn derive_decryption_key(&self) -> StaticSecret {
        StaticSecret::from(*self.0.derive_secret("vireo/decryption-key", &()).expose_bytes())
    }
}

#[derive(Clone, Debug)]
pub struct AccountKeys {
    pub signing_key: SigningKey,
    pub viewing_key: ViewingKey,
    pub address: Address,
}

impl AccountKeys {
    /// The account key is `SigningKey::from_secret(seed)`, so a node's secret is also the seed of its account.
    pub fn from_seed(seed: &Secret) -> Self {
        let signing_key = SigningKey::from_secret(seed);
        let viewing_key = ViewingKey(seed.derive_secret("vireo/viewing-key", &()));
        let address = Address {
            account: signing_key.get_public_key(),
            encryption_key: viewing_key.derive_encryption_key(),
        };
        Self { signing_key, viewing_key, address }
    }

    pub fn get_account(&self) -> PublicKey {
        self.address.account
    }
}
