//! The content of one submission. A batch names only ids, and is checked against the book again before it is signed.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::MAX_AMOUNT;
use vireo_protocol::{AssetId, ItemizedSet, Nullifier, SetKind};
use vireo_prover::ActionDraft;
use vireo_wallet::{Book, BookedObligation, OpenSet, compute_nets, create_set_draft};

use super::selection::{Changes, select_affordable};

/// Bounds the lines and positions of a batch, which then stays below half of the ledger's limit on bytes.
pub(super) const MAX_BATCH_WEIGHT: usize = 3_072;
/// Each asset of a batch can then have four input notes. It also covers any one package.
pub(super) const MAX_BATCH_ASSETS: usize = 256;
/// A set with less time left could expire before its settlement, which would then fail as a whole. A submission has this lifetime.
pub(crate) const MIN_REMAINING_MS: u64 = 10_000;

/// Whether an account may settle an obligation now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Eligibility {
    Due,
    Scheduled,
    Held,
    Unreadable,
}

/// What planning needs to know of an account besides its book.
pub(super) trait Environment {
    fn get_time_ms(&self) -> u64;
    fn classify_obligation(&mut self, booked: &BookedObligation) -> Eligibility;
    fn get_free_amount(&self, asset: &AssetId) -> u64;
    fn is_bond(&self, asset: &AssetId) -> bool;
}

#[derive(Clone)]
pub(super) struct PlannedSet {
    pub kind: SetKind,
    pub counterparty: PublicKey,
    pub lifetime_ms: u32,
    pub digests: Vec<Digest>,
}

#[derive(Clone)]
pub(super) enum Batch {
    Tender(Vec<PlannedSet>),
    Settle(Vec<Nullifier>),
    Cancel(Vec<Nullifier>),
    Release(Vec<Nullifier>),
}

/// Returns the account's nets over `obligations`, of which one with an invalid memo has none.
pub(super) fn list_changes<'a>(obligations: impl IntoIterator<Item = &'a BookedObligation>) -> Changes {
    compute_nets(obligations).unwrap_or_default().into_iter().map(|(asset, net)| (asset, net.value)).collect()
}

/// Returns whether the account would settle the counterparty's `set` if it could afford it.
pub(super) fn is_acceptable(book: &Book, set: &OpenSet, environment: &mut impl Environment) -> bool {
    environment.get_time_ms() + MIN_REMAINING_MS <= set.itemized.set.expiry_ms
        && set.itemized.set.positions.len() <= MAX_BATCH_ASSETS
        && book
            .list_set_obligations(set)
            .all(|booked| environment.classify_obligation(booked) == Eligibility::Due)
}

/// Returns the items that `are_kept` selects.
fn retain_items<T>(items: Vec<T>, are_kept: Vec<bool>) -> Vec<T> {
    items.into_iter().zip(are_kept).filter_map(|(item, is_kept)| is_kept.then_some(item)).collect()
}

impl PlannedSet {
    pub fn list_obligations<'a>(&self, book: &'a Book) -> impl Iterator<Item = &'a BookedObligation> {
        self.digests.iter().filter_map(|digest| book.get_obligation(self.counterparty, *digest))
    }

    /// Keeps the open obligations that the free amounts cover beside `escrows`, and adds their debits to those.
    pub fn narrow(
        &mut self,
        book: &Book,
        environment: &mut impl Environment,
        escrows: &mut BTreeMap<AssetId, i128>,
    ) {
        let mut obligations =
            Vec::from_iter(self.list_obligations(book).filter(|booked| booked.set_id.is_none()));
        if self.kind == SetKind::Settlement {
            obligations.retain(|booked| environment.classify_obligation(booked) == Eligibility::Due);
            let items = Vec::from_iter(obligations.iter().map(|booked| list_changes([*booked])));
            let get_balance = |asset: &AssetId| {
                i128::from(environment.get_free_amount(asset)) - escrows.get(asset).unwrap_or(&0)
            };
            obligations = retain_items(
                obligations,
                select_affordable(&items, get_balance, |asset| environment.is_bond(asset)),
            );
            let changes = list_changes(obligations.iter().copied());
            // No counterparty holds so much, and the proof of the whole batch could fail.
            if changes.iter().any(|(_, net)| *net > MAX_AMOUNT.into()) {
                return self.digests.clear();
            }
            changes.into_iter().for_each(|(asset, net)| *escrows.entry(asset).or_default() += (-net).max(0));
        }
        self.digests = obligations.iter().map(|booked| booked.reference.digest).collect();
    }
}

impl Batch {
    /// Returns the part that is still possible, permitted and affordable, unless that is empty.
    pub fn narrow(mut self, book: &Book, environment: &mut impl Environment) -> Option<Self> {
        let is_empty = match &mut self {
            Self::Tender(sets) => {
                let mut escrows = BTreeMap::new();
                sets.iter_mut().for_each(|set| set.narrow(book, environment, &mut escrows));
                sets.retain(|set| !set.digests.is_empty());
                sets.is_empty()
            }
            Self::Settle(set_ids) => {
                set_ids
                    .retain(|id| book.get_set(id).is_some_and(|set| is_acceptable(book, set, environment)));
                let items = Vec::from_iter(
                    list_sets(book, set_ids).map(|set| list_changes(book.list_set_obligations(set))),
                );
                *set_ids = retain_items(std::mem::take(set_ids), select_funded(&items, environment));
                set_ids.is_empty()
            }
            Self::Cancel(set_ids) | Self::Release(set_ids) => {
                set_ids.retain(|id| book.get_set(id).is_some());
                set_ids.is_empty()
            }
        };
        (!is_empty).then_some(self)
    }

    /// Returns an estimate of each set's lines and positions.
    pub fn list_weights(&self, book: &Book) -> Vec<usize> {
        match self {
            Self::Tender(sets) => sets.iter().map(|set| set.digests.len() + 2).collect(),
            Self::Settle(set_ids) | Self::Cancel(set_ids) => {
                list_sets(book, set_ids).map(|set| 1 + set.itemized.set.positions.len()).collect()
            }
            Self::Release(set_ids) => {
                list_sets(book, set_ids).map(|set| 3 + set.itemized.references.len()).collect()
            }
        }
    }

    /// Removes and returns the sets that follow the first `max_weight`. It keeps as many more as make the batch affordable.
    ///
    /// The batch must be a result of [`Self::narrow`] for `book`.
    pub fn split_off(
        &mut self,
        max_weight: usize,
        book: &Book,
        environment: &impl Environment,
    ) -> Option<Self> {
        let (weights, mut total_weight) = (self.list_weights(book), 0);
        let index = weights.iter().position(|weight| {
            let is_full = total_weight >= max_weight;
            total_weight += weight;
            is_full
        })?;
        Some(match self {
            Self::Tender(sets) => Self::Tender(sets.split_off(index)),
            Self::Settle(set_ids) => {
                let (mut balances, mut short_count) = (BTreeMap::new(), 0);
                let end = list_sets(book, set_ids).enumerate().position(|(set_index, set)| {
                    for (asset, amount) in list_changes(book.list_set_obligations(set)) {
                        let balance = balances
                            .entry(asset)
                            .or_insert_with(|| i128::from(environment.get_free_amount(&asset)));
                        short_count += i32::from(*balance + amount < 0) - i32::from(*balance < 0);
                        *balance += amount;
                    }
                    set_index + 1 >= index && short_count == 0
                })?;
                Self::Settle(Some(set_ids.split_off(end + 1)).filter(|rest| !rest.is_empty())?)
            }
            Self::Cancel(set_ids) => Self::Cancel(set_ids.split_off(index)),
            Self::Release(set_ids) => Self::Release(set_ids.split_off(index)),
        })
    }

    /// Returns the obligations of each set that moves notes.
    fn list_funded_sets<'a>(&self, book: &'a Book) -> Vec<Vec<&'a BookedObligation>> {
        match self {
            Self::Tender(sets) => {
                let sets = sets.iter().filter(|set| set.kind == SetKind::Settlement);
                sets.map(|set| set.list_obligations(book).collect()).collect()
            }
            Self::Settle(set_ids) => {
                list_sets(book, set_ids).map(|set| book.list_set_obligations(set).collect()).collect()
            }
            Self::Cancel(_) | Self::Release(_) => Vec::new(),
        }
    }

    /// Returns what the inputs must total of each asset that a leg delivers. It is zero for a net credit.
    pub fn list_debits(&self, book: &Book) -> BTreeMap<AssetId, u64> {
        let (sets, mut nets) = (self.list_funded_sets(book), BTreeMap::<AssetId, i128>::new());
        for (asset, net) in sets.iter().flat_map(|obligations| list_changes(obligations.iter().copied())) {
            // A tenderer cannot use the proceeds of one set for another.
            *nets.entry(asset).or_default() += if matches!(self, Self::Tender(_)) { net.min(0) } else { net };
        }
        let delivered_assets = sets.iter().flatten().flat_map(|booked| {
            booked.obligation.lines.iter().map(|line| line.assets.select_leg(booked.role, (), ()).0)
        });
        delivered_assets.map(|asset| (asset, (-nets[&asset]).clamp(0, u64::MAX.into()) as u64)).collect()
    }

    /// Returns what the account's payment budget pays for.
    pub fn count_charged_items(&self, book: &Book) -> usize {
        let Self::Tender(sets) = self else { return 0 };
        sets.iter().map(|set| set.digests.len() + list_changes(set.list_obligations(book)).len()).sum()
    }

    /// The batch must be a result of [`Self::narrow`] for `book`.
    pub fn create_draft(&self, book: &Book) -> ActionDraft {
        match self {
            Self::Tender(sets) => {
                let create_draft = |set: &PlannedSet| {
                    create_set_draft(set.kind, &Vec::from_iter(set.list_obligations(book)), set.lifetime_ms)
                };
                ActionDraft::Tender(sets.iter().filter_map(create_draft).collect())
            }
            Self::Settle(set_ids) => {
                let open_set = |set: &OpenSet| {
                    Some((set.itemized.set.clone(), compute_nets(book.list_set_obligations(set))?))
                };
                ActionDraft::Settle(list_sets(book, set_ids).filter_map(open_set).collect())
            }
            Self::Cancel(set_ids) => {
                ActionDraft::Cancel(list_sets(book, set_ids).map(|set| set.itemized.set.clone()).collect())
            }
            Self::Release(set_ids) => ActionDraft::Release(
                list_sets(book, set_ids).map(|set| ItemizedSet::clone(&set.itemized)).collect(),
            ),
        }
    }
}

fn list_sets<'a>(book: &'a Book, set_ids: &[Nullifier]) -> impl Iterator<Item = &'a OpenSet> {
    set_ids.iter().filter_map(|id| book.get_set(id))
}

/// Returns which of `items` the account's free amounts cover together.
pub(super) fn select_funded(items: &[Changes], environment: &impl Environment) -> Vec<bool> {
    select_affordable(
        items,
        |asset| environment.get_free_amount(asset).into(),
        |asset| environment.is_bond(asset),
    )
}

/// Divides `items`, each with its weight and its assets, into consecutive batches. One above a limit is alone in its batch.
pub(super) fn divide_items<T>(items: impl IntoIterator<Item = (T, usize, Vec<AssetId>)>) -> Vec<Vec<T>> {
    let (mut batches, mut total_weight, mut batch_assets) = (Vec::<Vec<T>>::new(), 0, BTreeSet::new());
    for (item, weight, assets) in items {
        total_weight += weight;
        batch_assets.extend(assets.iter().copied());
        match batches.last_mut() {
            Some(batch) if total_weight <= MAX_BATCH_WEIGHT && batch_assets.len() <= MAX_BATCH_ASSETS => {
                batch.push(item)
            }
            _ => {
                (total_weight, batch_assets) = (weight, assets.into_iter().collect());
                batches.push(vec![item]);
            }
        }
    }
    batches
}
