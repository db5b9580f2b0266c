//! Validates tenders, settlements, cancellations and releases.
//!
//! For each asset, a tender turns inputs into change and escrows. A settlement turns inputs and escrows into an output
//! and proceeds, in which the sets' nets cancel. A release returns the escrows. All are equalities of points, except that
//! the escrows of an asset without inputs are proved to be zero.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vireo_crypto::{Commitment, Digest, Point, PublicKey, compress_all, decompress_all};
use vireo_protocol::{
    AssetId, Configuration, ItemizedSet, NettingAction, NettingAuthorization, NettingEffects, NettingSet,
    Note, Rules, SetKind, ShapeError, TenderedSet, add_net_legs, build_obligation_tree, check_count,
    compute_note_ids, compute_obligation_ids,
    limits::{MAX_LINES_PER_ORDER, MAX_NETTING_BYTES, MAX_PROVED_VALUES, MIN_SET_LIFETIME_MS},
};

use super::{ValidationError, VerifiedNetting, VerifiedSets};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NettingError {
    #[error("a set is listed twice")]
    DuplicateSet,
    #[error("an obligation is listed twice")]
    DuplicateObligation,
    #[error("the signer is not the party of a set that may take this action")]
    WrongSigner,
    #[error("the action does not apply to a set of this kind")]
    WrongKind,
    #[error("the lifetime_ms of a set must be at least {MIN_SET_LIFETIME_MS}, got {0}")]
    ShortLifetime(u32),
    #[error("the positions of a set are not the assets of its legs in ascending order")]
    WrongPositions,
    #[error("the outputs are not the action's assets in ascending order")]
    WrongOutputs,
    #[error("a listed net, proceeds or output is not the derived one")]
    CommitmentMismatch,
    #[error("the references of a set do not give its obligation_root")]
    WrongReferences,
}

fn check_condition(condition: bool, error: NettingError) -> Result<(), ValidationError> {
    if condition { Ok(()) } else { Err(error.into()) }
}

fn are_distinct<T: Ord>(values: impl IntoIterator<Item = T>) -> bool {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.windows(2).all(|pair| pair[0] != pair[1])
}

/// The checks that need neither a hash nor a curve operation. `byte_count` is the size of the whole submission.
pub(super) fn check_netting(
    rules: Rules,
    body: &NettingAuthorization,
    byte_count: usize,
) -> Result<(), ValidationError> {
    if !rules.allows_netting() {
        return Err(ShapeError::NettingNotAllowed.into());
    }
    check_count("bytes of a netting submission", byte_count, 0, MAX_NETTING_BYTES)?;
    if !are_distinct(body.inputs.iter().map(|input| &input.origin)) {
        return Err(ShapeError::DuplicateInput.into());
    }
    let mut output_assets = BTreeSet::from_iter(body.inputs.iter().map(|input| input.asset));
    let (set_count, value_count) = match &body.action {
        NettingAction::Tender(sets) => {
            sets.iter().try_for_each(|set| check_tendered_set(&body.account, set))?;
            let positions = sets.iter().flat_map(|set| &set.positions);
            let mut assets = output_assets.clone();
            assets.extend(positions.clone().map(|position| position.asset));
            (sets.len(), 2 * positions.count() + assets.len())
        }
        NettingAction::Settle(sets) => {
            check_accepted_sets(&body.account, sets, SetKind::Settlement)?;
            output_assets.extend(sets.iter().flat_map(|set| &set.positions).map(|position| position.asset));
            (sets.len(), output_assets.len())
        }
        NettingAction::Cancel(sets) => {
            check_count("input notes of a cancellation", body.inputs.len(), 0, 0)?;
            check_accepted_sets(&body.account, sets, SetKind::Cancellation)?;
            (sets.len(), 0)
        }
        NettingAction::Release(sets) => {
            check_count("input notes of a release", body.inputs.len(), 0, 0)?;
            let is_party =
                |ItemizedSet { set, .. }: &_| [set.tenderer, set.counterparty].contains(&body.account);
            check_condition(sets.iter().all(is_party), NettingError::WrongSigner)?;
            (sets.len(), 0)
        }
    };
    check_count("sets", set_count, 1, MAX_NETTING_BYTES)?;
    check_count("proved values", value_count, 0, MAX_PROVED_VALUES)?;
    let listed_assets = body.outputs.iter().map(|output| output.asset);
    check_condition(listed_assets.eq(output_assets), NettingError::WrongOutputs)
}

fn check_tendered_set(tenderer: &PublicKey, set: &TenderedSet) -> Result<(), ValidationError> {
    check_condition(set.counterparty != *tenderer, NettingError::WrongSigner)?;
    check_condition(set.lifetime_ms >= MIN_SET_LIFETIME_MS, NettingError::ShortLifetime(set.lifetime_ms))?;
    check_count("obligations of a set", set.obligations.len(), 1, MAX_NETTING_BYTES)?;
    let mut assets = BTreeSet::new();
    for lines in set.obligations.iter().map(|tendered| &tendered.obligation.lines) {
        check_count("lines", lines.len(), 1, MAX_LINES_PER_ORDER)?;
        if set.kind == SetKind::Settlement {
            assets.extend(lines.iter().flat_map(|line| [line.assets.traded_asset, line.assets.cash_asset]));
        }
    }
    let listed_assets = set.positions.iter().map(|position| position.asset);
    check_condition(listed_assets.eq(assets), NettingError::WrongPositions)
}

fn check_accepted_sets(
    signer: &PublicKey,
    sets: &[NettingSet],
    kind: SetKind,
) -> Result<(), ValidationError> {
    check_condition(sets.iter().all(|set| set.counterparty == *signer), NettingError::WrongSigner)?;
    check_condition(sets.iter().all(|set| set.kind == kind), NettingError::WrongKind)
}

/// Derives what execution needs without curve arithmetic. `body` must have passed [`check_netting`].
pub(super) fn derive_netting(
    configuration: &Configuration,
    body: &NettingAuthorization,
    digest: Digest,
) -> Result<VerifiedNetting, ValidationError> {
    let (sets, charged_count) = match &body.action {
        NettingAction::Tender(sets) => {
            let item_count: usize = sets.iter().map(|set| set.obligations.len() + set.positions.len()).sum();
            (derive_tendered_sets(body.account, sets)?, item_count as u32)
        }
        NettingAction::Settle(sets) | NettingAction::Cancel(sets) => {
            let sets = Vec::from_iter(sets.iter().map(|set| (Arc::new(set.clone()), set.compute_id())));
            // A settlement that lists a set twice has a valid proof, and would be paid twice from one escrow.
            check_condition(are_distinct(sets.iter().map(|(_, id)| id)), NettingError::DuplicateSet)?;
            (VerifiedSets::Accepted(sets), 0)
        }
        NettingAction::Release(sets) => (derive_released_sets(sets)?, 0),
    };
    let input_notes = body.inputs.iter().map(|&input| Note { owner: body.account, body: input });
    let effects = NettingEffects {
        account: body.account,
        nullifier: body.compute_nullifier(configuration.get_network_id()),
        digest,
        spent_notes: compute_note_ids(input_notes),
        outputs: body.outputs.clone(),
        refused_sets: Vec::new(),
        charged_count,
    };
    Ok(VerifiedNetting { effects, sets, expiry_ms: body.expiry_ms })
}

fn check_distinct_obligations<'a>(
    sets: impl Iterator<Item = &'a ItemizedSet>,
) -> Result<(), ValidationError> {
    let digests = sets.flat_map(|set| &set.references).map(|reference| &reference.digest);
    check_condition(are_distinct(digests), NettingError::DuplicateObligation)
}

fn derive_tendered_sets(tenderer: PublicKey, sets: &[TenderedSet]) -> Result<VerifiedSets, ValidationError> {
    let sets = Vec::from_iter(sets.iter().map(|set| set.derive_set(tenderer, 0)));
    check_distinct_obligations(sets.iter())?;
    let add_ids = |set: ItemizedSet| {
        let ids = compute_obligation_ids(set.references.iter().copied());
        (set, ids)
    };
    Ok(VerifiedSets::Tendered(sets.into_iter().map(add_ids).collect()))
}

fn derive_released_sets(sets: &[ItemizedSet]) -> Result<VerifiedSets, ValidationError> {
    check_distinct_obligations(sets.iter())?;
    let add_id = |itemized @ ItemizedSet { set, references }: &ItemizedSet| {
        let root = build_obligation_tree(references).get_root();
        check_condition(root == set.obligation_root, NettingError::WrongReferences)?;
        Ok((Arc::new(itemized.clone()), set.compute_id()))
    };
    sets.iter().map(add_id).collect::<Result<_, _>>().map(VerifiedSets::Released)
}

/// Returns the commitments that [`derive_proved_values`] reads, in its order.
fn list_commitments(body: &NettingAuthorization) -> Vec<Commitment> {
    let mut commitments = Vec::from_iter(body.inputs.iter().map(|input| input.commitment));
    match &body.action {
        NettingAction::Tender(sets) => {
            for set in sets.iter().filter(|set| set.kind == SetKind::Settlement) {
                let lines = set.obligations.iter().flat_map(|tendered| &tendered.obligation.lines);
                commitments.extend(lines.flat_map(|line| [line.quantity, line.cash]));
                commitments.extend(set.positions.iter().map(|position| position.escrow));
            }
        }
        NettingAction::Settle(sets) => {
            commitments.extend(sets.iter().flat_map(|set| &set.positions).map(|position| position.net));
        }
        NettingAction::Cancel(_) | NettingAction::Release(_) => {}
    }
    commitments
}

/// Returns the values whose range the proof must show, and checks that each listed commitment is the derived one.
///
/// What remains of an asset is proved even if it has no input and so no output. Its escrows are then all zero.
pub(super) fn derive_proved_values(body: &NettingAuthorization) -> Result<Vec<Point>, ValidationError> {
    let mut points = decompress_all(&list_commitments(body))?.into_iter();
    let mut take_point = || points.next().expect("each commitment has a point");
    let mut balances = BTreeMap::<AssetId, Point>::new();
    let (mut values, mut derived, mut listed) = (Vec::new(), Vec::new(), Vec::new());
    body.inputs.iter().for_each(|input| *balances.entry(input.asset).or_default() += take_point());
    match &body.action {
        NettingAction::Tender(sets) => {
            for set in sets.iter().filter(|set| set.kind == SetKind::Settlement) {
                let mut nets = BTreeMap::new();
                for tendered in &set.obligations {
                    for line in &tendered.obligation.lines {
                        add_net_legs(&mut nets, tendered.role, line.assets, (take_point(), take_point()));
                    }
                }
                for (position, net) in set.positions.iter().zip(nets.into_values()) {
                    let escrow = take_point();
                    *balances.entry(position.asset).or_default() -= escrow;
                    values.extend([escrow, escrow + net]);
                    derived.extend([net, escrow + net]);
                    listed.extend([position.net, position.proceeds]);
                }
            }
        }
        NettingAction::Settle(sets) => {
            for position in sets.iter().flat_map(|set| &set.positions) {
                *balances.entry(position.asset).or_default() -= take_point();
            }
        }
        NettingAction::Cancel(_) | NettingAction::Release(_) => {}
    }
    values.extend(balances.values());
    derived.extend(body.outputs.iter().map(|output| balances[&output.asset]));
    listed.extend(body.outputs.iter().map(|output| output.commitment));
    check_condition(compress_all(&derived) == listed, NettingError::CommitmentMismatch)?;
    Ok(values)
}
