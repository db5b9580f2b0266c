//! Builds tenders, settlements, cancellations and releases.
//!
//! None has a memo. An escrow's opening follows from the viewing key, and every other is a sum of known openings.

use std::collections::BTreeMap;

use rand::CryptoRng;
use vireo_crypto::{Blinding, Digest, Opening, ProofError, PublicKey, Relation, commit_all, prove};
use vireo_protocol::{
    AssetId, Configuration, ItemizedSet, Netting, NettingAction, NettingAuthorization, NettingSet, Output,
    Position, SetKind, TenderedObligation, TenderedSet, build_obligation_tree, compute_obligation_references,
    list_input_assets,
};

use crate::{AccountKeys, Funding, ViewingKey};

/// What the signer receives minus what it delivers, for each asset of a set's legs.
pub type Nets = BTreeMap<AssetId, Opening>;

impl ViewingKey {
    /// The escrow's amount is a function of the same two values, so one blinding never hides two amounts.
    pub fn derive_escrow_blinding(&self, obligation_root: &Digest, asset: AssetId) -> Blinding {
        self.0.derive_blinding("vireo/escrow", &(obligation_root, asset))
    }
}

/// Returns the escrow of a tenderer whose net is `net`: exactly its debit, or zero.
pub fn open_escrow(net: Opening, blinding: Blinding) -> Opening {
    Opening { value: (-net.value).max(0), blinding }
}

#[derive(Clone)]
pub struct SetDraft {
    pub kind: SetKind,
    pub counterparty: PublicKey,
    pub lifetime_ms: u32,
    pub obligations: Vec<TenderedObligation>,
    /// Empty for a cancellation.
    pub nets: Nets,
}

#[derive(Clone)]
pub enum ActionDraft {
    Tender(Vec<SetDraft>),
    Settle(Vec<(NettingSet, Nets)>),
    Cancel(Vec<NettingSet>),
    Release(Vec<ItemizedSet>),
}

#[derive(Clone)]
pub struct NettingDraft {
    /// The ledger applies one submission of each tag.
    pub tag: Digest,
    pub funding: Funding,
    pub action: ActionDraft,
    pub expiry_ms: u64,
}

/// Subtracts the escrows from `balances`, and appends each escrow and its proceeds to `values`.
fn create_tendered_sets(
    keys: &AccountKeys,
    drafts: Vec<SetDraft>,
    balances: &mut Nets,
    values: &mut Vec<Opening>,
) -> Vec<TenderedSet> {
    let mut openings = Vec::new();
    for draft in &drafts {
        let references =
            compute_obligation_references(&keys.get_account(), &draft.counterparty, &draft.obligations);
        let root = build_obligation_tree(&references).get_root();
        for (&asset, &net) in &draft.nets {
            let escrow = open_escrow(net, keys.viewing_key.derive_escrow_blinding(&root, asset));
            *balances.entry(asset).or_default() -= escrow;
            values.extend([escrow, escrow + net]);
            openings.extend([net, escrow, escrow + net]);
        }
    }
    let commitments = commit_all(&openings);
    let mut commitments = commitments.as_chunks().0.iter();
    let create_set = |SetDraft { kind, counterparty, lifetime_ms, obligations, nets }| {
        let positions = (nets.into_keys().zip(&mut commitments))
            .map(|(asset, &[net, escrow, proceeds])| Position { asset, net, escrow, proceeds });
        TenderedSet { kind, counterparty, lifetime_ms, obligations, positions: positions.collect() }
    };
    drafts.into_iter().map(create_set).collect()
}

/// Returns the signed and proved submission. It fails if the funding does not cover a debit, or an amount reaches 2^64.
pub fn create_netting(
    keys: &AccountKeys,
    configuration: &Configuration,
    NettingDraft { tag, funding, action, expiry_ms }: NettingDraft,
    rng: &mut impl CryptoRng,
) -> Result<Netting, ProofError> {
    let mut balances: Nets = list_input_assets(&funding.inputs).into_iter().zip(funding.totals).collect();
    let (mut output_assets, mut values) = (Vec::from_iter(balances.keys().copied()), Vec::new());
    let action = match action {
        ActionDraft::Tender(drafts) => {
            NettingAction::Tender(create_tendered_sets(keys, drafts, &mut balances, &mut values))
        }
        ActionDraft::Settle(sets) => {
            for (&asset, &net) in sets.iter().flat_map(|(_, nets)| nets) {
                *balances.entry(asset).or_default() += net;
            }
            output_assets = balances.keys().copied().collect();
            NettingAction::Settle(sets.into_iter().map(|(set, _)| set).collect())
        }
        ActionDraft::Cancel(sets) => NettingAction::Cancel(sets),
        ActionDraft::Release(sets) => NettingAction::Release(sets),
    };
    let commitments = commit_all(&Vec::from_iter(output_assets.iter().map(|asset| balances[asset])));
    let outputs = output_assets.into_iter().zip(commitments);
    let body = NettingAuthorization {
        account: keys.get_account(),
        tag,
        inputs: funding.inputs,
        action,
        outputs: outputs.map(|(asset, commitment)| Output { asset, commitment }).collect(),
        expiry_ms,
    };
    values.extend(balances.into_values());
    let (digest, relation) =
        (body.compute_digest(configuration.get_network_id()), Relation { values, products: Vec::new() });
    let proof = prove(configuration.parameters.proof_scheme, &digest, &relation, rng)?;
    let (signature, rules_revision) = (keys.signing_key.sign(&digest), configuration.get_rules_revision());
    Ok(Netting { body, signature, proof, rules_revision })
}
