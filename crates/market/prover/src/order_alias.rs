//! A dealer's id of a client's order, which stands in for the public nullifier.

use rand::{CryptoRng, RngExt};
use vireo_crypto::{Digest, PublicKey, define_bytes};
use vireo_protocol::{OrderAuthorization, TradeEffects};

use crate::ViewingKey;

const ALIAS_BYTES: usize = 9;
/// Follows the alias in a memo's salt. The salts of release 0.1 are random throughout.
const SALT_MARKER: [u8; 3] = [0xa1, 0x1a, 0x05];

define_bytes! {
    /// Equal for all attempts at one order, and different for each dealer. No public record determines it.
    ///
    /// The dealer's quote puts it into the salt of the dealer's memo, so the ledger returns it with the trade.
    pub struct OrderAlias([u8; ALIAS_BYTES])
}

impl OrderAlias {
    pub fn derive(dealer_key: &ViewingKey, order: &OrderAuthorization) -> Self {
        Self::from_tag_digest(dealer_key, order.client, order.compute_tag_digest())
    }

    pub fn from_tag_digest(dealer_key: &ViewingKey, client: PublicKey, tag_digest: Digest) -> Self {
        let digest = dealer_key.0.derive_digest("vireo/order-alias", &(client, tag_digest));
        Self(*digest.0.first_chunk().expect("a digest is longer than an alias"))
    }

    /// Returns `None` if the winning quote has no alias.
    pub fn from_trade(effects: &TradeEffects) -> Option<Self> {
        let (alias, remainder) = effects.dealer.memo.0.split_first_chunk()?;
        remainder.starts_with(&SALT_MARKER).then_some(Self(*alias))
    }

    /// The last four bytes give each attempt a memo key of its own. The cipher stays secure if they repeat.
    pub fn create_memo_salt(&self, rng: &mut impl CryptoRng) -> [u8; 16] {
        let mut salt: [u8; 16] = rng.random();
        salt[..ALIAS_BYTES].copy_from_slice(&self.0);
        salt[ALIAS_BYTES..][..SALT_MARKER.len()].copy_from_slice(&SALT_MARKER);
        salt
    }
}
