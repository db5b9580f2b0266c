//! Bounds what one client's requests can hold reserved at a dealer, and how precisely they can measure its notes.
//!
//! An unfilled request holds notes, which changes the time and the inputs of the client's next trade. Each comparison
//! of a requested amount with the dealer's notes therefore has one side rounded to [`RESERVATION_BITS`].

use std::collections::{HashMap, hash_map::Entry};

use vireo_crypto::PublicKey;
use vireo_protocol::AssetId;
use vireo_wallet::{Allocator, Need};

use crate::accounts::{AccountIndex, Holder};

/// The number of one client's quotes that may hold or wait for a dealer's notes of one asset.
const MAX_QUOTES_PER_CLIENT: usize = 1_024;
/// The significant bits of a reserved amount. With fewer, a quote reserves more than 1/16 above its need.
const RESERVATION_BITS: u32 = 5;

fn round_up_amount(amount: u128) -> u128 {
    let bit_count = u128::BITS - amount.leading_zeros();
    amount.next_multiple_of(1 << bit_count.saturating_sub(RESERVATION_BITS))
}

/// Returns `need` with the amount that a quote reserves for it. Its `minimum` stays exact.
pub(super) fn round_up_need(need: Need) -> Need {
    Need { amount: round_up_amount(need.amount.into()).try_into().unwrap_or(u64::MAX), ..need }
}

/// The number and the total amount of the quotes of each dealer, client and asset.
#[derive(Default)]
pub(super) struct Exposures(HashMap<(AccountIndex, PublicKey, AssetId), (usize, u128)>);

impl Exposures {
    /// Adds `needs`, and returns whether the client is still within its cap: [`MAX_QUOTES_PER_CLIENT`] quotes
    /// that together need no more than `max_percent` of what the dealer holds, rounded up.
    ///
    /// A need whose rounded amount exceeds the holding is past the cap, so that it holds no notes whether or not the
    /// holding covers its minimum.
    pub fn add_needs(
        &mut self,
        dealer: AccountIndex,
        client: PublicKey,
        needs: &[Need],
        allocator: &Allocator<Holder>,
        max_percent: u8,
    ) -> bool {
        let mut is_within_cap = true;
        for need in needs {
            let (count, amount) = self.0.entry((dealer, client, need.asset)).or_default();
            *count += 1;
            *amount += u128::from(need.minimum);
            let holding = allocator.get_total(&need.asset);
            is_within_cap &= *count <= MAX_QUOTES_PER_CLIENT
                && u128::from(need.amount) <= holding
                && *amount * 100 <= round_up_amount(holding) * u128::from(max_percent);
        }
        is_within_cap
    }

    pub fn remove_needs(&mut self, dealer: AccountIndex, client: PublicKey, needs: &[Need]) {
        for need in needs {
            if let Entry::Occupied(mut entry) = self.0.entry((dealer, client, need.asset)) {
                let (count, amount) = *entry.get();
                if count == 1 {
                    entry.remove();
                } else {
                    entry.insert((count - 1, amount - u128::from(need.minimum)));
                }
            }
        }
    }
}
