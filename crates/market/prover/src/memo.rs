//! Memos, which carry a party's openings on the ledger so that its seed alone restores its notes.
//!
//! Encryption is AES-256-GCM-SIV with a fixed nonce. It is deterministic, so every decision member derives the
//! same memo, and it stays secure when two venues encrypt different outcomes under one key. A memo's author may
//! be corrupt, so a reader must check each opening against its commitment.

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce, aead::Aead};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{Blinding, Opening, Secret, impl_redacted_debug};
use vireo_market::{Date, EncryptionKey, MemoKey, RequestField, derive_cash_opening};
use vireo_protocol::{Memo, wire::encode};
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

use crate::ViewingKey;

fn create_cipher(key: &Secret) -> Aes256GcmSiv {
    Aes256GcmSiv::new(key.expose_bytes().into())
}

/// Encrypts the concatenation of `head` and `items`, and returns it after the public `prefix`.
fn seal_memo<T: BorshSerialize>(
    prefix: &[u8],
    key: &Secret,
    head: &impl BorshSerialize,
    items: &[T],
) -> Memo {
    let mut plaintext = Zeroizing::new(encode(head));
    for item in items {
        item.serialize(&mut *plaintext).expect("encoding into memory cannot fail");
    }
    let ciphertext =
        create_cipher(key).encrypt(&Nonce::default(), &plaintext[..]).expect("a memo is below 64 GiB");
    Memo([prefix, &ciphertext].concat())
}

fn open_memo<H: BorshDeserialize, T: BorshDeserialize>(
    key: &Secret,
    ciphertext: &[u8],
) -> Option<(H, Vec<T>)> {
    let plaintext = Zeroizing::new(create_cipher(key).decrypt(&Nonce::default(), ciphertext).ok()?);
    let mut remainder = &plaintext[..];
    let head = H::deserialize(&mut remainder).ok()?;
    let mut items = Vec::new();
    while !remainder.is_empty() {
        items.push(T::deserialize(&mut remainder).ok()?);
    }
    Some((head, items))
}

/// The amounts of one traded line.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LineAmounts {
    pub quantity: u64,
    pub price: u64,
    /// Principal plus accrued interest.
    pub cash: u64,
    /// The date to which the interest accrued. The commitment to `quantity` covers it.
    pub settlement_date: Date,
}

impl_redacted_debug!(LineAmounts);

/// The plaintext of both memos of a trade.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TradeMemo {
    pub request_secret: Secret,
    pub trade_secret: Secret,
    pub lines: Vec<LineAmounts>,
}

impl TradeMemo {
    pub fn seal(&self, memo_key: &MemoKey) -> Memo {
        seal_memo(&memo_key.salt, &memo_key.key, &(&self.request_secret, &self.trade_secret), &self.lines)
    }

    /// Returns `None` if `memo` is not a trade memo for `viewing_key`.
    pub fn open(memo: &Memo, viewing_key: &ViewingKey) -> Option<Self> {
        let (salt, ciphertext) = memo.0.split_first_chunk()?;
        let ((request_secret, trade_secret), lines) =
            open_memo(&viewing_key.derive_memo_key(*salt).key, ciphertext)?;
        Some(Self { request_secret, trade_secret, lines })
    }

    /// Returns the openings of the quantity and the cash of each line.
    pub fn list_openings(&self) -> impl Iterator<Item = (Opening, Opening)> {
        self.lines.iter().enumerate().map(|(index, line)| {
            (
                RequestField::Quantity.derive_opening(
                    &self.request_secret,
                    line.settlement_date,
                    index,
                    line.quantity,
                ),
                derive_cash_opening(&self.trade_secret, index, line.cash),
            )
        })
    }
}

fn derive_payout_key(own_key: &StaticSecret, peer_key: [u8; 32], ephemeral_key: &[u8; 32]) -> Secret {
    let shared_secret = Secret::from_bytes(own_key.diffie_hellman(&PublicKey::from(peer_key)).to_bytes());
    shared_secret.derive_secret("vireo/payout-key", ephemeral_key)
}

/// Encrypts the amounts and blindings of a payout's outputs to `payee`.
pub(crate) fn seal_payout_memo(
    payee: &EncryptionKey,
    outputs: &[(u64, Blinding)],
    rng: &mut impl CryptoRng,
) -> Memo {
    let ephemeral_secret = StaticSecret::from(*Secret::generate(rng).expose_bytes());
    let ephemeral_key = PublicKey::from(&ephemeral_secret).to_bytes();
    seal_memo(&ephemeral_key, &derive_payout_key(&ephemeral_secret, payee.0, &ephemeral_key), &(), outputs)
}

/// Returns the opening of each output of a payout, or `None` if `memo` is not a payout memo for `viewing_key`.
pub fn open_payout_memo(memo: &Memo, viewing_key: &ViewingKey) -> Option<Vec<Opening>> {
    let (ephemeral_key, ciphertext) = memo.0.split_first_chunk()?;
    let key = derive_payout_key(&viewing_key.derive_decryption_key(), *ephemeral_key, ephemeral_key);
    let ((), outputs) = open_memo(&key, ciphertext)?;
    Some(outputs.into_iter().map(|(amount, blinding)| Opening::new(amount, blinding)).collect())
}
