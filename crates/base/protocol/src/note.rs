//! Notes, which hold all value, and the nullifiers that make each spend unique.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use vireo_crypto::{Commitment, PublicKey, define_bytes, hash, hash_all};

define_bytes! {
    /// An issuer index (first byte) and a keyed hash of the asset's name. Settlement nodes lack the key.
    pub struct AssetId([u8; 16])
}

impl AssetId {
    pub fn get_issuer_index(&self) -> usize {
        usize::from(self.0[0])
    }
}

define_bytes! {
    /// Identifies something that the ledger consumes at most once: an order, an operation or a note.
    pub struct Nullifier([u8; 32])
}

/// Unique for each note, because the ledger consumes `nullifier` once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct NoteOrigin {
    pub nullifier: Nullifier,
    pub output_index: u16,
}

/// A note without its owner, who is the signer of the authorization that lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InputNote {
    pub asset: AssetId,
    pub commitment: Commitment,
    pub origin: NoteOrigin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    pub owner: PublicKey,
    pub body: InputNote,
}

impl Note {
    /// Returns the note's id, which is also its nullifier: the ledger holds it until the note is spent.
    pub fn compute_nullifier(&self) -> Nullifier {
        Nullifier(hash(NOTE_DOMAIN, self).0)
    }
}

const NOTE_DOMAIN: &str = "vireo/note";

/// Computes [`Note::compute_nullifier`] of `notes` together.
pub fn compute_note_ids(notes: impl IntoIterator<Item = Note>) -> Vec<Nullifier> {
    hash_all(NOTE_DOMAIN, notes).into_iter().map(|digest| Nullifier(digest.0)).collect()
}

/// A note that is yet to receive its owner and origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Output {
    pub asset: AssetId,
    pub commitment: Commitment,
}

impl Output {
    /// Returns the note that this output becomes as output `output_index` of the operation `nullifier`.
    ///
    /// # Panics
    ///
    /// If `output_index` exceeds `u16::MAX`, which the ledger's limits exclude.
    pub fn create_note(&self, owner: PublicKey, nullifier: Nullifier, output_index: usize) -> Note {
        let output_index =
            u16::try_from(output_index).expect("output_index is bounded by the ledger's limits");
        let origin = NoteOrigin { nullifier, output_index };
        Note { owner, body: InputNote { asset: self.asset, commitment: self.commitment, origin } }
    }
}

/// Openings encrypted to one account, from which that account restores its notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Memo(#[serde(with = "hex")] pub Vec<u8>);

impl Memo {
    /// The memo of a payment's first payout may be longer by whole blocks, which hold its ids.
    pub const REMITTANCE_BLOCK_BYTES: usize = 320;

    /// Returns the length of either side's memo of a trade. It depends on `line_count` alone.
    pub const fn get_trade_length(line_count: usize) -> usize {
        96 + 28 * line_count
    }

    /// Returns the length of a payout's memo without a remittance. It depends on `output_count` alone.
    pub const fn get_payout_length(output_count: usize) -> usize {
        48 + 40 * output_count
    }
}

/// Returns the distinct assets of `inputs` in order of first appearance.
///
/// Funding totals and change notes are listed in this order.
pub fn list_input_assets(inputs: &[InputNote]) -> SmallVec<[AssetId; 2]> {
    let mut assets = SmallVec::new();
    for input in inputs {
        if !assets.contains(&input.asset) {
            assets.push(input.asset);
        }
    }
    assets
}

/// Returns the nullifiers of `inputs`, which belong to `owner`.
pub fn list_input_nullifiers(owner: PublicKey, inputs: &[InputNote]) -> impl Iterator<Item = Nullifier> {
    inputs.iter().map(move |&body| Note { owner, body }.compute_nullifier())
}
