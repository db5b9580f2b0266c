//! Selects the obligations or sets that one account can afford together. It needs only that account's own amounts.

use std::collections::{BTreeMap, BTreeSet};

use vireo_protocol::AssetId;

/// What an item adds to the account's holding of each of its distinct assets.
pub(super) type Changes = Vec<(AssetId, i128)>;

/// How often the dropped items are tried again.
const REFILL_COUNT: usize = 3;

/// Returns which of `items` to keep so that no balance is negative. No result of `get_balance` may be negative.
///
/// While an asset is short, bonds first, it drops the smallest item that covers the deficit, or else the largest. It then
/// adds back what fits.
pub(super) fn select_affordable(
    items: &[Changes],
    get_balance: impl Fn(&AssetId) -> i128,
    is_bond: impl Fn(&AssetId) -> bool,
) -> Vec<bool> {
    let mut balances = BTreeMap::new();
    for (asset, amount) in items.iter().flatten() {
        *balances.entry(*asset).or_insert_with(|| get_balance(asset)) += amount;
    }
    let rank_asset = |asset: AssetId| (!is_bond(&asset), asset);
    let short_assets = balances.iter().filter(|(_, balance)| **balance < 0);
    let mut deficits = BTreeSet::from_iter(short_assets.map(|(asset, _)| rank_asset(*asset)));
    let mut are_kept = vec![true; items.len()];
    if deficits.is_empty() {
        return are_kept;
    }
    let list_debits = |index: usize| {
        items[index]
            .iter()
            .filter(|(_, amount)| *amount < 0)
            .map(move |&(asset, amount)| (asset, -amount, index))
    };
    let (mut debits, mut dropped_indexes) =
        (BTreeSet::from_iter((0..items.len()).flat_map(list_debits)), Vec::new());
    while let Some((_, asset)) = deficits.pop_first() {
        while balances[&asset] < 0 {
            let list_from = |min_debit| debits.range((asset, min_debit, 0)..=(asset, i128::MAX, usize::MAX));
            let &(.., index) = (list_from(-balances[&asset]).next().or_else(|| list_from(0).next_back()))
                .expect("only a kept debit makes a balance negative");
            list_debits(index).for_each(|debit| _ = debits.remove(&debit));
            are_kept[index] = false;
            dropped_indexes.push(index);
            for &(other, amount) in &items[index] {
                let balance = balances.entry(other).or_default();
                *balance -= amount;
                deficits.extend((*balance < 0 && other != asset).then(|| rank_asset(other)));
            }
        }
    }
    for &index in std::iter::repeat_n(&dropped_indexes, REFILL_COUNT).flat_map(|indexes| indexes.iter().rev())
    {
        if !are_kept[index] && items[index].iter().all(|(asset, amount)| balances[asset] + amount >= 0) {
            items[index].iter().for_each(|&(asset, amount)| *balances.entry(asset).or_default() += amount);
            are_kept[index] = true;
        }
    }
    are_kept
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};

    use super::*;

    const CASH: AssetId = AssetId([0; 16]);
    const BOND: AssetId = AssetId([1; 16]);

    fn select_items(cash: i128, bonds: i128, items: &[(i128, i128)]) -> Vec<bool> {
        let items = Vec::from_iter(items.iter().map(|&(cash, bonds)| vec![(CASH, cash), (BOND, bonds)]));
        select_affordable(&items, |asset| if *asset == CASH { cash } else { bonds }, |asset| *asset == BOND)
    }

    #[test]
    fn keep_a_short_sale_only_together_with_its_purchase() {
        assert_eq!(select_items(1, 0, &[(99, -100), (-100, 100)]), [true, true]);
        assert_eq!(select_items(0, 0, &[(99, -100), (-100, 100)]), [false, false]);
    }

    #[test]
    fn drop_the_smallest_item_that_covers_the_deficit() {
        assert_eq!(select_items(0, 100, &[(1, -70), (1, -30), (1, -20), (1, -5)]), [true, false, true, true]);
    }

    #[test]
    fn leave_no_balance_negative() {
        let mut rng = ChaCha12Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let (cash, bonds) = (rng.random_range(0..50), rng.random_range(0..50));
            let items =
                Vec::from_iter((0..12).map(|_| (rng.random_range(-60..40), rng.random_range(-60..40))));
            let kept = items.iter().zip(select_items(cash, bonds, &items)).filter(|(_, is_kept)| *is_kept);
            let totals = kept.fold((cash, bonds), |totals, (item, _)| (totals.0 + item.0, totals.1 + item.1));
            assert!(totals.0 >= 0 && totals.1 >= 0, "{cash}, {bonds}, {items:?}");
        }
    }
}
