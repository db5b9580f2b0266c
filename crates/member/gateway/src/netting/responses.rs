//! Plans what an account does with the open sets in one round: it settles some, releases some, and leaves the rest.

use std::{cmp::Reverse, collections::BTreeMap};

use vireo_protocol::{AssetId, Nullifier, SetKind};
use vireo_wallet::{Book, OpenSet};

use super::{
    PASS_MS,
    batch::{Batch, Eligibility, Environment, divide_items, is_acceptable, list_changes, select_funded},
    selection::Changes,
};

/// From this time into a pass, unaffordable sets are released, so that the other side can tender them in the next.
const RELEASE_OFFSET_MS: u64 = 8_000;
/// The longest that a proposal to cancel a due obligation keeps it from settling.
pub(super) const DUE_CANCELLATION_LIFETIME_MS: u32 = 600_000;

/// Returns whether a proposal may wait for its recipient's answer, which concerns one obligation. Either party ends any other.
pub(super) fn can_await_answer(book: &Book, set: &OpenSet, environment: &mut impl Environment) -> bool {
    let remaining_ms = set.itemized.set.expiry_ms.saturating_sub(environment.get_time_ms());
    let [booked] = Vec::from_iter(book.list_set_obligations(set))[..] else { return false };
    remaining_ms > 0
        && (remaining_ms <= DUE_CANCELLATION_LIFETIME_MS.into()
            || environment.classify_obligation(booked) == Eligibility::Scheduled)
}

/// Keeps the sets of each bond together, and puts the bonds that bring in the most cash first, so that each batch can be
/// funded after those before it.
fn plan_settlements(mut sets: Vec<(Nullifier, Changes)>, environment: &impl Environment) -> Vec<Batch> {
    let find_bond =
        |changes: &Changes| changes.iter().map(|(asset, _)| *asset).find(|asset| environment.is_bond(asset));
    let mut cash_totals = BTreeMap::<Option<AssetId>, i128>::new();
    for (_, changes) in &sets {
        let cash = changes.iter().filter(|(asset, _)| !environment.is_bond(asset)).map(|(_, amount)| amount);
        *cash_totals.entry(find_bond(changes)).or_default() += cash.sum::<i128>();
    }
    sets.sort_by_cached_key(|(_, changes)| (Reverse(cash_totals[&find_bond(changes)]), find_bond(changes)));
    let items = sets
        .into_iter()
        .map(|(id, changes)| (id, 1 + changes.len(), changes.iter().map(|(asset, _)| *asset).collect()));
    divide_items(items).into_iter().map(Batch::Settle).collect()
}

pub(super) fn plan_releases(book: &Book, set_ids: Vec<Nullifier>) -> impl Iterator<Item = Batch> + use<> {
    let items = set_ids.into_iter().filter_map(|id| {
        let itemized = &book.get_set(&id)?.itemized;
        Some((id, 1 + itemized.set.positions.len() + itemized.references.len(), Vec::new()))
    });
    divide_items(items).into_iter().map(Batch::Release)
}

pub(super) fn plan_responses(book: &Book, environment: &mut impl Environment) -> Vec<Batch> {
    let time_ms = environment.get_time_ms();
    let (mut released_ids, mut candidate_ids, mut items) = (Vec::new(), Vec::new(), Vec::new());
    for (&id, set) in book.list_sets() {
        match set.itemized.set.kind {
            SetKind::Cancellation if can_await_answer(book, set, environment) => {}
            SetKind::Settlement if set.is_own() => {
                released_ids.extend((set.itemized.set.expiry_ms <= time_ms).then_some(id))
            }
            SetKind::Settlement if is_acceptable(book, set, environment) => {
                candidate_ids.push(id);
                items.push(list_changes(book.list_set_obligations(set)));
            }
            SetKind::Cancellation | SetKind::Settlement => released_ids.push(id),
        }
    }
    let (are_funded, mut funded_sets) = (select_funded(&items, environment), Vec::new());
    for ((id, changes), is_funded) in candidate_ids.into_iter().zip(items).zip(are_funded) {
        if is_funded {
            funded_sets.push((id, changes));
        } else if time_ms % PASS_MS >= RELEASE_OFFSET_MS {
            released_ids.push(id);
        }
    }
    let mut batches = plan_settlements(funded_sets, environment);
    batches.extend(plan_releases(book, released_ids));
    batches
}
