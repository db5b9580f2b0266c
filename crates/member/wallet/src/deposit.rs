//! The rule by which a deposit is split into notes, before anything is known of its owner's demand.

use vireo_market::{Asset, MemberRole};

/// Returns the amounts of the notes of a deposit of `amount` minor units, which are equal within one unit.
///
/// Settlement nodes count notes, so the count must not depend on `amount`, even if that makes some notes zero.
/// Each concurrent order or award needs a note of its own, and each note costs a range proof. A dealer gets more
/// than a client because it trades more often, and cash more than a bond because many instruments share it.
pub fn split_deposit(role: MemberRole, asset: &Asset, amount: u64) -> Vec<u64> {
    let note_count = match (role, asset) {
        (MemberRole::Client, Asset::Bond(_)) => 3,
        (MemberRole::Client, Asset::Currency(_)) => 16,
        (MemberRole::Dealer, Asset::Bond(_)) => 6,
        (MemberRole::Dealer, Asset::Currency(_)) => 256,
    };
    divide_evenly(amount, note_count).collect()
}

/// Returns `count` amounts that total `amount` and differ by at most one.
pub(crate) fn divide_evenly(amount: u64, count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(move |index| amount / count + u64::from(index < amount % count))
}
