//! Memos, which carry a party's openings on the ledger so that its seed alone restores its notes.
//!
//! Encryption is AES-256-GCM-SIV with a fixed nonce. It is deterministic, so every decision member derives the
//! same memo, and it stays secure when two venues encrypt different outcomes under one key. A memo's author may
//! be corrupt, so a reader must check each opening against its commitment.

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce, aead::Aead};
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Opening, Secret, impl_redacted_debug};
use vireo_market::{Date, EncryptionKey, MemoKey, RequestField, derive_cash_openings, derive_field_openings};
use vireo_protocol::{Memo, Nullifier, Output, Payout, wire::encode};
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

use crate::{Remittance, ViewingKey};

fn create_cipher(key: &Secret) -> Aes256GcmSiv {
    Aes256GcmSiv::new(key.expose_bytes().into())
}

/// Encrypts the concatenation of `head` and `items`, and returns it after the public `prefix`.
pub(crate) fn seal_memo<T: BorshSerialize>(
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

fn decrypt_memo(key: &Secret, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    create_cipher(key).decrypt(&Nonce::default(), ciphertext).ok().map(Zeroizing::new)
}

pub(crate) fn open_memo<H: BorshDeserialize, T: BorshDeserialize>(
    key: &Secret,
    ciphertext: &[u8],
) -> Option<(H, Vec<T>)> {
    let plaintext = decrypt_memo(key, ciphertext)?;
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
        Self::derive_openings([self]).into_iter()
    }

    /// Computes [`Self::list_openings`] of each of `memos` together, and concatenates the results.
    pub fn derive_openings<'a>(memos: impl IntoIterator<Item = &'a Self>) -> Vec<(Opening, Opening)> {
        let lines: Vec<_> = (memos.into_iter())
            .flat_map(|memo| memo.lines.iter().enumerate().map(move |(index, line)| (memo, index, line)))
            .collect();
        let quantities = derive_field_openings(lines.iter().map(|&(memo, index, line)| {
            (
                &memo.request_secret,
                (RequestField::Quantity, line.settlement_date, index),
                line.quantity.into(),
            )
        }));
        let cash = lines.iter().map(|&(memo, index, line)| (&memo.trade_secret, index, line.cash.into()));
        quantities.into_iter().zip(derive_cash_openings(cash)).collect()
    }
}

fn derive_payout_key(own_key: &StaticSecret, peer_key: [u8; 32], ephemeral_key: &[u8; 32]) -> Secret {
    let shared_secret = Secret::from_bytes(own_key.diffie_hellman(&PublicKey::from(peer_key)).to_bytes());
    shared_secret.derive_secret("vireo/payout-key", ephemeral_key)
}

/// Precedes a remittance. It has the length of an output's entry, and its blinding is not a canonical scalar.
const REMITTANCE_MARKER: [u8; 40] = [0xff; 40];

/// The plaintext of a payout's memo.
pub(crate) struct PayoutMemo {
    pub openings: Vec<Opening>,
    pub remittance: Option<Remittance>,
}

/// The sender can derive it again from the payment's event, and so open what it has paid to others.
fn derive_ephemeral_secret(sender: &ViewingKey, nullifier: &Nullifier, outputs: &[Output]) -> StaticSecret {
    StaticSecret::from(
        *sender.0.derive_secret("vireo/payout-ephemeral-key", &(nullifier, outputs)).expose_bytes(),
    )
}

/// Encrypts `entries`, which are the amounts and blindings of `outputs`, and `remittance` to `payee`.
///
/// The remittance is padded to whole blocks, so the memo's length does not show that of an id.
pub(crate) fn seal_payout_memo(
    sender: &ViewingKey,
    nullifier: &Nullifier,
    payee: &EncryptionKey,
    outputs: &[Output],
    entries: &[(u64, Blinding)],
    remittance: Option<Remittance>,
) -> Memo {
    let mut blocks =
        remittance.map(|remittance| encode(&(REMITTANCE_MARKER, remittance))).unwrap_or_default();
    blocks.resize(blocks.len().next_multiple_of(Memo::REMITTANCE_BLOCK_BYTES), 0);
    let mut plaintext =
        Zeroizing::new(Vec::with_capacity(Memo::get_payout_length(entries.len()) + blocks.len()));
    for entry in entries {
        entry.serialize(&mut *plaintext).expect("encoding into memory cannot fail");
    }
    plaintext.extend(blocks);
    let ephemeral_secret = derive_ephemeral_secret(sender, nullifier, outputs);
    let ephemeral_key = PublicKey::from(&ephemeral_secret).to_bytes();
    seal_memo(&ephemeral_key, &derive_payout_key(&ephemeral_secret, payee.0, &ephemeral_key), &(), &plaintext)
}

fn decrypt_payout_memo(key: &Secret, ciphertext: &[u8]) -> Option<PayoutMemo> {
    let plaintext = decrypt_memo(key, ciphertext)?;
    let (mut remainder, mut openings) = (&plaintext[..], Vec::new());
    while !remainder.is_empty() && !remainder.starts_with(&REMITTANCE_MARKER) {
        let (amount, blinding) = BorshDeserialize::deserialize(&mut remainder).ok()?;
        openings.push(Opening::new(amount, blinding));
    }
    let remittance = (remainder.strip_prefix(&REMITTANCE_MARKER))
        .and_then(|mut blocks| Remittance::deserialize(&mut blocks).ok());
    Some(PayoutMemo { openings, remittance })
}

pub(crate) fn open_received_memo(memo: &Memo, payee: &ViewingKey) -> Option<PayoutMemo> {
    let (ephemeral_key, ciphertext) = memo.0.split_first_chunk()?;
    let key = derive_payout_key(&payee.derive_decryption_key(), *ephemeral_key, ephemeral_key);
    decrypt_payout_memo(&key, ciphertext)
}

/// Returns `None` for a memo with a random ephemeral key, which release 0.1 wrote.
pub(crate) fn open_sent_memo(
    payout: &Payout,
    nullifier: &Nullifier,
    sender: &ViewingKey,
    payee: &EncryptionKey,
) -> Option<PayoutMemo> {
    let (ephemeral_key, ciphertext) = payout.memo.0.split_first_chunk()?;
    let ephemeral_secret = derive_ephemeral_secret(sender, nullifier, &payout.outputs);
    decrypt_payout_memo(&derive_payout_key(&ephemeral_secret, payee.0, ephemeral_key), ciphertext)
}

/// Returns the opening of each output of a payout, or `None` if `memo` is not a payout memo for `viewing_key`.
pub fn open_payout_memo(memo: &Memo, viewing_key: &ViewingKey) -> Option<Vec<Opening>> {
    open_received_memo(memo, viewing_key).map(|memo| memo.openings)
}
