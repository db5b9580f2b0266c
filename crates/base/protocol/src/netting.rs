//! Net settlement. A netted trade books an [`Obligation`]. One party tenders due obligations as a [`NettingSet`] with its
//! net debit in escrow, and the other settles many sets for one net amount of each asset, or releases them.
//!
//! An open obligation and an open set are each one id among the unspent notes, so a submission carries what it consumes.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, MerkleTree, Proof, PublicKey, Signature, hash, hash_all};

use crate::{
    AssetId, Committed, InputNote, LineAssets, LineLegs, NetworkId, Note, Nullifier, Output, Party, Revision,
    TradeEffects,
};

/// The legs of a booked trade, which settle together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Obligation {
    /// That of the trade's order.
    pub nullifier: Nullifier,
    pub lines: Vec<LineLegs>,
}

const OBLIGATION_DOMAIN: &str = "vireo/obligation";

impl Obligation {
    pub fn compute_digest(&self, client: &PublicKey, dealer: &PublicKey) -> Digest {
        hash(OBLIGATION_DOMAIN, &(self, client, dealer))
    }
}

impl TradeEffects {
    /// Returns the obligation that [`crate::Event::TradeBooked`] creates.
    pub fn to_obligation(&self) -> Obligation {
        Obligation { nullifier: self.reference.nullifier, lines: self.lines.clone() }
    }

    /// Returns the reference under which [`Self::to_obligation`] is open after its booking.
    pub fn compute_obligation_reference(&self) -> ObligationReference {
        let digest = self.to_obligation().compute_digest(&self.reference.client, &self.reference.dealer);
        ObligationReference { digest, generation: 0 }
    }
}

/// Determines the id of an open obligation.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, serde::Serialize,
)]
pub struct ObligationReference {
    /// See [`Obligation::compute_digest`].
    pub digest: Digest,
    /// The number of its releases, so that the ledger creates no id twice.
    pub generation: u64,
}

impl ObligationReference {
    /// Returns the reference under which the obligation is open after a release.
    pub fn to_next_generation(self) -> Self {
        Self { generation: self.generation.saturating_add(1), ..self }
    }
}

fn hash_references(references: impl IntoIterator<Item = ObligationReference>) -> Vec<Digest> {
    hash_all("vireo/obligation-id", references)
}

pub fn compute_obligation_ids(references: impl IntoIterator<Item = ObligationReference>) -> Vec<Nullifier> {
    hash_references(references).into_iter().map(|digest| Nullifier(digest.0)).collect()
}

/// Returns the tree of [`NettingSet::obligation_root`], whose leaves are the ids of `references`.
pub fn build_obligation_tree(references: &[ObligationReference]) -> MerkleTree {
    MerkleTree::new(hash_references(references.iter().copied()))
}

/// What a set moves of one asset, as its tenderer sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Position {
    pub asset: AssetId,
    /// The legs that the tenderer receives minus those that it delivers.
    pub net: Commitment,
    pub escrow: Commitment,
    /// `escrow + net`.
    pub proceeds: Commitment,
}

/// Adds the legs of one line to the net position of `role` in each asset, as points or as openings.
pub fn add_net_legs<T: Committed>(
    nets: &mut BTreeMap<AssetId, T>,
    role: Party,
    assets: LineAssets,
    (quantity, cash): (T, T),
) {
    let (asset, delivered) = assets.select_leg(role, quantity, cash);
    let net = nets.entry(asset).or_default();
    *net = *net - delivered;
    let (asset, received) = assets.select_leg(role.get_counterparty(), quantity, cash);
    let net = nets.entry(asset).or_default();
    *net = *net + received;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SetKind {
    Settlement,
    /// Proposes to end its obligations without moving anything. It has no positions.
    Cancellation,
}

/// Obligations between two accounts that settle, or are cancelled or released, together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct NettingSet {
    pub kind: SetKind,
    pub tenderer: PublicKey,
    pub counterparty: PublicKey,
    /// `counterparty` can accept the set while `ledger_time_ms < expiry_ms`, and `tenderer` can release a settlement afterwards.
    pub expiry_ms: u64,
    /// See [`build_obligation_tree`].
    pub obligation_root: Digest,
    /// One for each asset of the obligations' legs, in ascending order.
    pub positions: Vec<Position>,
}

impl NettingSet {
    pub fn compute_id(&self) -> Nullifier {
        Nullifier(hash("vireo/netting-set", self).0)
    }

    pub fn list_escrows(&self) -> impl Iterator<Item = Output> {
        self.positions.iter().map(|position| Output { asset: position.asset, commitment: position.escrow })
    }

    /// Returns the tenderer's notes after a release. `set_id` is [`Self::compute_id`], and their origin.
    pub fn list_escrow_notes(&self, set_id: Nullifier) -> impl Iterator<Item = Note> {
        let outputs = self.list_escrows().enumerate();
        outputs.map(move |(index, output)| output.create_note(self.tenderer, set_id, index))
    }

    /// Returns the tenderer's notes after a settlement. `set_id` is [`Self::compute_id`].
    pub fn list_proceeds_notes(&self, set_id: Nullifier) -> impl Iterator<Item = Note> {
        let origin = compute_proceeds_origin(set_id);
        self.positions.iter().enumerate().map(move |(index, position)| {
            let output = Output { asset: position.asset, commitment: position.proceeds };
            output.create_note(self.tenderer, origin, index)
        })
    }
}

/// Proceeds begin later than the escrow, and a query for holdings dates a note by its origin.
pub fn compute_proceeds_origin(set_id: Nullifier) -> Nullifier {
    Nullifier(hash("vireo/proceeds", &set_id).0)
}

/// A set with the references that give its `obligation_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct ItemizedSet {
    pub set: NettingSet,
    pub references: Vec<ObligationReference>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TenderedObligation {
    pub obligation: Obligation,
    /// The tenderer's role in the trade.
    pub role: Party,
    pub generation: u64,
}

/// Computes the references of obligations between `tenderer` and `counterparty` together.
pub fn compute_obligation_references(
    tenderer: &PublicKey,
    counterparty: &PublicKey,
    obligations: &[TenderedObligation],
) -> Vec<ObligationReference> {
    let values = obligations.iter().map(|tendered| match tendered.role {
        Party::Client => (&tendered.obligation, tenderer, counterparty),
        Party::Dealer => (&tendered.obligation, counterparty, tenderer),
    });
    (hash_all(OBLIGATION_DOMAIN, values).into_iter().zip(obligations))
        .map(|(digest, tendered)| ObligationReference { digest, generation: tendered.generation })
        .collect()
}

/// A set as its tenderer submits it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TenderedSet {
    pub kind: SetKind,
    pub counterparty: PublicKey,
    /// The set expires this long after the block that opens it.
    pub lifetime_ms: u32,
    pub obligations: Vec<TenderedObligation>,
    pub positions: Vec<Position>,
}

impl TenderedSet {
    /// Returns the set that a block at `ledger_time_ms` opens.
    pub fn derive_set(&self, tenderer: PublicKey, ledger_time_ms: u64) -> ItemizedSet {
        let references = compute_obligation_references(&tenderer, &self.counterparty, &self.obligations);
        let set = NettingSet {
            kind: self.kind,
            tenderer,
            counterparty: self.counterparty,
            expiry_ms: ledger_time_ms + u64::from(self.lifetime_ms),
            obligation_root: build_obligation_tree(&references).get_root(),
            positions: self.positions.clone(),
        };
        ItemizedSet { set, references }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NettingAction {
    /// Opens each set whose obligations are all open.
    Tender(Vec<TenderedSet>),
    /// Settles all of the sets, or none. The signer is their counterparty.
    Settle(Vec<NettingSet>),
    /// Like [`Self::Settle`], for sets of [`SetKind::Cancellation`].
    Cancel(Vec<NettingSet>),
    /// Releases each set that is open, if the signer is its counterparty, it has expired, or it is a cancellation.
    Release(Vec<ItemizedSet>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NettingAuthorization {
    pub account: PublicKey,
    /// Determines the nullifier, which is the origin of `outputs`.
    pub tag: Digest,
    pub inputs: Vec<InputNote>,
    pub action: NettingAction,
    /// In ascending order of asset. A tender has one for each asset of `inputs`: the inputs minus the escrows. A
    /// settlement has one for each asset of `inputs` or of the sets: the inputs minus the sets' nets.
    pub outputs: Vec<Output>,
    pub expiry_ms: u64,
}

impl NettingAuthorization {
    /// Returns the digest that `account` signs. It is also the proof context.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/netting", &(network_id, self))
    }

    pub fn compute_nullifier(&self, network_id: &NetworkId) -> Nullifier {
        Nullifier(hash("vireo/netting-nullifier", &(network_id, self.account, self.tag)).0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Netting {
    pub body: NettingAuthorization,
    pub signature: Signature,
    /// The range of each tendered position's escrow and proceeds, and then of what remains of each asset in ascending order.
    pub proof: Proof,
    /// Names the [`crate::Rules`] of `proof`. Only the encoding of a [`crate::Submission`] holds it.
    #[borsh(skip)]
    pub rules_revision: Revision,
}

/// What a [`Netting`] did to its signer's own notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct NettingEffects {
    pub account: PublicKey,
    pub nullifier: Nullifier,
    /// The signed digest. It is consumed too, so a replay has no effect.
    pub digest: Digest,
    pub spent_notes: Vec<Nullifier>,
    pub outputs: Vec<Output>,
    /// The tendered sets that did not open. Their escrows become notes at once.
    pub refused_sets: Vec<Arc<ItemizedSet>>,
    /// The obligations and positions of a tender, which the signer's payment budget pays for.
    pub charged_count: u32,
}

impl NettingEffects {
    /// Returns the notes of `outputs`, and then those of the refused sets' escrows.
    pub fn list_notes(&self) -> impl Iterator<Item = Note> {
        let escrows = self.refused_sets.iter().flat_map(|refused| refused.set.list_escrows());
        let outputs = self.outputs.iter().copied().chain(escrows).enumerate();
        outputs.map(|(index, output)| output.create_note(self.account, self.nullifier, index))
    }
}
