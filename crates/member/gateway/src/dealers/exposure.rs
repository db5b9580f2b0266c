//! Caps what one client's requests can hold reserved at a dealer.

use std::collections::{HashMap, hash_map::Entry};

use vireo_crypto::PublicKey;
use vireo_protocol::AssetId;
use vireo_wallet::{Allocator, Need};

use crate::accounts::{AccountIndex, Holder};

/// The number of one client's quotes that may hold or wait for a dealer's notes of one asset.
const MAX_QUOTES_PER_CLIENT: usize = 1_024;

/// The number and the total amount of the quotes of each dealer, client and asset.
#[derive(Default)]
pub(super) struct Exposures(HashMap<(AccountIndex, PublicKey, AssetId), (usize, u128)>);

impl Exposures {
    /// Adds `needs`, and returns whether the client is still within its cap: [`MAX_QUOTES_PER_CLIENT`] quotes
    /// that together need no more than `max_percent` of what the dealer holds.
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
            *amount += u128::from(need.amount);
            is_within_cap &= *count <= MAX_QUOTES_PER_CLIENT
                && *amount * 100 <= allocator.get_total(&need.asset) * u128::from(max_percent);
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
                    entry.insert((count - 1, amount - u128::from(need.amount)));
                }
            }
        }
    }
}
