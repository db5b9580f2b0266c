//! The rule by which a deposit is split into notes, before anything is known of its owner's demand.

use vireo_market::{Asset, MemberRole};

/// Returns the amounts of the notes of a deposit of `amount` minor units: 1 to 512 of equal size, within one unit.
///
/// Each concurrent order or quote needs a note of its own, and each note costs a range proof. The count grows
/// with the square root of the amount, so that a large holding gets both more and larger notes. A dealer gets
/// more than a client because a quote cannot wait, and cash more than a bond because many instruments share it.
pub fn split_deposit(role: MemberRole, asset: &Asset, amount: u64) -> Vec<u64> {
    let (unit_amount, max_note_count) = match (role, asset) {
        (MemberRole::Client, Asset::Bond(_)) => (100_000_000, 16),
        (MemberRole::Client, Asset::Currency(_)) => (50_000_000, 128),
        (MemberRole::Dealer, Asset::Bond(_)) => (50_000_000, 64),
        (MemberRole::Dealer, Asset::Currency(_)) => (10_000_000, 512),
    };
    divide_evenly(amount, (amount / unit_amount).isqrt().clamp(1, max_note_count)).collect()
}

/// Returns `count` amounts that total `amount` and differ by at most one.
pub(crate) fn divide_evenly(amount: u64, count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(move |index| amount / count + u64::from(index < amount % count))
}
