//! Plans the sets that an account tenders in one pass.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, PublicKey, hash};
use vireo_protocol::{AssetId, Event, Party, SetKind};
use vireo_wallet::{Book, BookedObligation};

use super::{
    PASS_MS,
    batch::{Batch, Eligibility, Environment, MAX_BATCH_ASSETS, PlannedSet, divide_items, list_changes},
};

const SET_LIFETIME_MS: u32 = 60_000;
/// A group beyond this many lines forms several sets.
const MAX_SET_LINES: usize = 1_024;
/// From this many releases on, some passes split an obligation's group, so that one large trade does not delay the others.
const MIN_SPLIT_GENERATION: u64 = 4;
const SPLIT_PART_COUNT: u8 = 4;
/// About one in this many passes merges no groups.
const UNMERGED_PASS_INTERVAL: u8 = 4;
/// Each further release of the account's own tender doubles the interval between its tenders of an obligation.
const MAX_UNDELAYED_RELEASES: u8 = 5;
/// The longest interval is then 32 of the account's passes, or 640 s.
const MAX_DOUBLING_COUNT: u8 = 5;

/// What the account's earlier tenders have shown. Losing it costs only some futile tenders.
#[derive(Default)]
pub(super) struct TenderHistory {
    /// Only the account's own tenders count, so a party that was short tenders as soon as it has the funds.
    release_counts: BTreeMap<Digest, u8>,
    /// The counterparties that have let a set expire, and have tendered, settled and released none since.
    absent_counterparties: BTreeSet<PublicKey>,
}

impl TenderHistory {
    /// `book` must not have `event` yet.
    pub fn observe_event(&mut self, book: &Book, event: &Event) {
        if let Event::SetTendered(tendered) = event {
            self.absent_counterparties.remove(&tendered.set.tenderer);
        }
        let Some(set) = event.find_set().and_then(|set| book.get_set(&set.compute_id())) else { return };
        let digests = set.itemized.references.iter().map(|reference| reference.digest);
        match event {
            Event::SetReleased { released, signer }
                if set.is_own() && released.set.kind == SetKind::Settlement =>
            {
                // An expiry says nothing about the counterparty's funds, so it delays no tender after its return.
                if *signer == released.set.tenderer {
                    self.absent_counterparties.insert(set.get_other_party());
                    return;
                }
                self.absent_counterparties.remove(signer);
                for digest in digests {
                    let count = self.release_counts.entry(digest).or_default();
                    *count = count.saturating_add(1);
                }
            }
            Event::SetSettled(_) | Event::SetCancelled(_) => {
                digests.for_each(|digest| _ = self.release_counts.remove(&digest));
                self.absent_counterparties.remove(&set.get_other_party());
            }
            _ => {}
        }
    }

    /// Delayed tenders fall into the same passes at every gateway, so a counterparty still gets the sets that it must net.
    fn is_delayed(&self, digest: &Digest, pass: u64) -> bool {
        let release_count = self.release_counts.get(digest).copied().unwrap_or(0);
        let doubling_count = release_count.saturating_sub(MAX_UNDELAYED_RELEASES).min(MAX_DOUBLING_COUNT);
        !(pass / 2).is_multiple_of(1 << doubling_count)
    }
}

/// The obligations with one counterparty that share a set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Currencies,
    Bond(AssetId),
    /// A package with a bond.
    Package(Digest),
    /// See [`should_merge`].
    Merged,
}

fn find_group(booked: &BookedObligation, environment: &impl Environment) -> Group {
    match &booked.obligation.lines[..] {
        lines if !lines.iter().any(|line| environment.is_bond(&line.assets.traded_asset)) => {
            Group::Currencies
        }
        [line] => Group::Bond(line.assets.traded_asset),
        _ => Group::Package(booked.reference.digest),
    }
}

/// Returns one of the parts into which `pass` splits a group, or 0 if it splits none.
fn find_part(booked: &BookedObligation, pass: u64) -> u8 {
    if booked.reference.generation < MIN_SPLIT_GENERATION
        || hash("vireo/netting-split", &pass).0[0].is_multiple_of(2)
    {
        return 0;
    }
    hash("vireo/netting-part", &(pass, booked.reference.digest)).0[0] % SPLIT_PART_COUNT
}

/// Returns whether the account tenders to `counterparty` in `pass`. Clients tender in even passes, and dealers in odd ones.
///
/// Two dealers can have obligations in both roles, which must meet in one set. Both take their roles from the first one.
fn is_own_turn(book: &Book, counterparty: &PublicKey, pass: u64) -> bool {
    let role = if pass.is_multiple_of(2) { Party::Client } else { Party::Dealer };
    book.list_obligations_with(counterparty).next().is_some_and(|booked| booked.role == role)
}

fn create_set(obligations: &[&BookedObligation]) -> PlannedSet {
    PlannedSet {
        kind: SetKind::Settlement,
        counterparty: obligations[0].counterparty,
        lifetime_ms: SET_LIFETIME_MS,
        digests: obligations.iter().map(|booked| booked.reference.digest).collect(),
    }
}

/// Returns whether one set would hold more of `groups`, which have one counterparty, than the account can fund separately.
///
/// The counterparty settles all of that set or none, so it follows a release, and some passes keep the groups.
fn should_merge(book: &Book, groups: &[&[&BookedObligation]], environment: &mut impl Environment) -> bool {
    let (obligations, pass) = (groups.concat(), environment.get_time_ms() / PASS_MS);
    if groups.len() < 2
        || obligations.iter().all(|booked| booked.reference.generation == 0)
        || hash("vireo/netting-merge", &pass).0[0].is_multiple_of(UNMERGED_PASS_INTERVAL)
        || obligations.iter().map(|booked| booked.obligation.lines.len()).sum::<usize>() > MAX_SET_LINES
        || list_changes(obligations.iter().copied()).len() > MAX_BATCH_ASSETS
    {
        return false;
    }
    let mut count_funded = |groups: &[&[&BookedObligation]]| {
        let (mut sets, mut escrows) =
            (Vec::from_iter(groups.iter().map(|group| create_set(group))), BTreeMap::new());
        sets.iter_mut().for_each(|set| set.narrow(book, environment, &mut escrows));
        sets.iter().map(|set| set.digests.len()).sum::<usize>()
    };
    count_funded(&[&obligations]) > count_funded(groups)
}

/// Returns the sets of the due obligations that the account tenders in this pass, least often released first.
fn group_obligations(
    book: &Book,
    history: &TenderHistory,
    environment: &mut impl Environment,
) -> Vec<PlannedSet> {
    let pass = environment.get_time_ms() / PASS_MS;
    let mut parts = BTreeMap::<_, BTreeMap<Group, Vec<&BookedObligation>>>::new();
    for booked in book.list_obligations().filter(|booked| booked.set_id.is_none()) {
        if is_own_turn(book, &booked.counterparty, pass)
            && environment.classify_obligation(booked) == Eligibility::Due
            && !history.is_delayed(&booked.reference.digest, pass)
        {
            let groups = parts.entry((booked.counterparty, find_part(booked, pass))).or_default();
            groups.entry(find_group(booked, environment)).or_default().push(booked);
        }
    }
    // The group comes first, so that a batch holds few assets.
    let mut groups = BTreeMap::new();
    for (part, part_groups) in parts {
        let slices = Vec::from_iter(part_groups.values().map(Vec::as_slice));
        if should_merge(book, &slices, environment) {
            groups.insert((Group::Merged, part), slices.concat());
        } else {
            groups.extend(part_groups.into_iter().map(|(group, obligations)| ((group, part), obligations)));
        }
    }
    let mut sets = Vec::from_iter(groups.values().flat_map(|group| {
        let max_line_count = group.iter().map(|booked| booked.obligation.lines.len()).max().unwrap_or(1);
        group.chunks(MAX_SET_LINES / max_line_count)
    }));
    sets.sort_by_cached_key(|set| set.iter().map(|booked| booked.reference.generation).min());
    sets.into_iter().map(create_set).collect()
}

/// Returns the smallest affordable one of `sets` for each counterparty that has no open set of the account.
fn select_probes(book: &Book, sets: Vec<PlannedSet>, environment: &mut impl Environment) -> Vec<PlannedSet> {
    let own_sets =
        book.list_sets().filter(|(_, set)| set.is_own() && set.itemized.set.kind == SetKind::Settlement);
    let probed_counterparties = BTreeSet::from_iter(own_sets.map(|(_, set)| set.get_other_party()));
    let mut probes = BTreeMap::<PublicKey, (i128, PlannedSet)>::new();
    for mut set in sets.into_iter().filter(|set| !probed_counterparties.contains(&set.counterparty)) {
        let mut escrows = BTreeMap::new();
        set.narrow(book, environment, &mut escrows);
        let size = escrows.into_values().sum();
        if !set.digests.is_empty()
            && probes.get(&set.counterparty).is_none_or(|(min_size, _)| size < *min_size)
        {
            probes.insert(set.counterparty, (size, set));
        }
    }
    probes.into_values().map(|(_, set)| set).collect()
}

/// The sides take turns, so each in turn nets over all its counterparties.
///
/// [`Batch::narrow`] later reduces each batch to what the account can fund.
pub(super) fn plan_tenders(
    book: &Book,
    history: &TenderHistory,
    environment: &mut impl Environment,
) -> Vec<Batch> {
    let (absent_sets, mut sets): (Vec<_>, Vec<_>) = (group_obligations(book, history, environment)
        .into_iter())
    .partition(|set| history.absent_counterparties.contains(&set.counterparty));
    sets.extend(select_probes(book, absent_sets, environment));
    let items = sets.into_iter().map(|set| {
        let assets =
            Vec::from_iter(list_changes(set.list_obligations(book)).into_iter().map(|(asset, _)| asset));
        let line_count: usize = set.list_obligations(book).map(|booked| booked.obligation.lines.len()).sum();
        (set, line_count + assets.len(), assets)
    });
    divide_items(items).into_iter().map(Batch::Tender).collect()
}
