//! Plans the sets that an account tenders in one pass.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, PublicKey, hash};
use vireo_protocol::{AssetId, Event, Party, SetKind};
use vireo_wallet::{Book, BookedObligation};

use super::{
    PASS_MS,
    batch::{Batch, Eligibility, Environment, PlannedSet, divide_items, list_changes},
};

const SET_LIFETIME_MS: u32 = 60_000;
/// A group beyond this many lines forms several sets.
const MAX_SET_LINES: usize = 1_024;
/// From this many releases on, some passes split an obligation's group, so that one large trade does not delay the others.
const MIN_SPLIT_GENERATION: u64 = 4;
const SPLIT_PART_COUNT: u8 = 4;
/// Each further release of the account's own tender doubles the interval between its tenders of an obligation.
const MAX_UNDELAYED_RELEASES: u8 = 5;
/// The longest interval is then 32 of the account's passes, or 640 s.
const MAX_DOUBLING_COUNT: u8 = 5;

/// What the account's earlier tenders have shown. Losing it costs only some futile tenders.
#[derive(Default)]
pub(super) struct TenderHistory {
    /// Only the account's own tenders count, so a party that was short tenders as soon as it has the funds.
    release_counts: BTreeMap<Digest, u8>,
    /// The counterparties that have let a set expire, and have settled none since.
    absent_counterparties: BTreeSet<PublicKey>,
}

impl TenderHistory {
    /// `book` must not have `event` yet.
    pub fn observe_event(&mut self, book: &Book, event: &Event) {
        let Some(set) = event.find_set().and_then(|set| book.get_set(&set.compute_id())) else { return };
        let digests = set.itemized.references.iter().map(|reference| reference.digest);
        match event {
            Event::SetReleased { released, signer }
                if set.is_own() && released.set.kind == SetKind::Settlement =>
            {
                for digest in digests {
                    let count = self.release_counts.entry(digest).or_default();
                    *count = count.saturating_add(1);
                }
                self.absent_counterparties
                    .extend((*signer == released.set.tenderer).then_some(set.get_other_party()));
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

/// Returns the sets of the account's due obligations in its role for this pass, least often released first.
fn group_obligations(
    book: &Book,
    history: &TenderHistory,
    environment: &mut impl Environment,
) -> Vec<PlannedSet> {
    let pass = environment.get_time_ms() / PASS_MS;
    let role = if pass.is_multiple_of(2) { Party::Client } else { Party::Dealer };
    let mut groups = BTreeMap::<_, Vec<&BookedObligation>>::new();
    for booked in book.list_obligations().filter(|booked| booked.role == role && booked.set_id.is_none()) {
        if environment.classify_obligation(booked) == Eligibility::Due
            && !history.is_delayed(&booked.reference.digest, pass)
        {
            // The group comes first, so that a batch holds few assets.
            let key = (find_group(booked, environment), booked.counterparty, find_part(booked, pass));
            groups.entry(key).or_default().push(booked);
        }
    }
    let mut sets = Vec::from_iter(groups.values().flat_map(|group| {
        let max_line_count = group.iter().map(|booked| booked.obligation.lines.len()).max().unwrap_or(1);
        group.chunks(MAX_SET_LINES / max_line_count)
    }));
    sets.sort_by_cached_key(|set| set.iter().map(|booked| booked.reference.generation).min());
    let create_set = |set: &[&BookedObligation]| PlannedSet {
        kind: SetKind::Settlement,
        counterparty: set[0].counterparty,
        lifetime_ms: SET_LIFETIME_MS,
        digests: set.iter().map(|booked| booked.reference.digest).collect(),
    };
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

/// Clients tender in even passes and dealers in odd ones, so each side in turn nets over all its counterparties.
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
