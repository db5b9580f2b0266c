//! Bounds the number of a dealer's notes that one client's requests can lease.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use rand::RngExt;
use vireo_protocol::{AssetId, OrderAuthorization, Party};
use vireo_wallet::LeaseId;

use super::client_limits::Pair;
use crate::{accounts::AccountIndex, context::Context};

/// The number of one client's requests that may lease a dealer's notes of one asset.
const MAX_LEASES_PER_CLIENT: usize = 1_024;

#[derive(Default)]
pub(super) struct Exposures {
    lease_counts: HashMap<(Pair, AssetId), usize>,
    /// When each lease stops counting, oldest first.
    expiries: VecDeque<(u64, (Pair, AssetId))>,
}

impl Exposures {
    /// Leases, for the quote timeout, a note of each asset that `dealer` would deliver, unless the client is at its cap.
    ///
    /// `order` has only commitments, so the lease cannot depend on an amount.
    pub fn lease_notes(
        &mut self,
        context: &mut Context,
        dealer: AccountIndex,
        order: &OrderAuthorization,
    ) -> LeaseId {
        let (now_ms, duration_ms) = (context.now_ms, context.market.quote_timeout_ms);
        self.remove_expired_leases(now_ms);
        let max_percent = usize::from(context.accounts[dealer].controls.limits.max_client_reserved_percent);
        let allocator = context.accounts.update_allocator(dealer);
        let mut assets: Vec<_> =
            order.lines.iter().map(|line| line.assets.select_leg(Party::Dealer, (), ()).0).collect();
        assets.sort_unstable();
        assets.dedup();
        assets.retain(|asset| {
            let key = ((dealer, order.client), *asset);
            let count = self.lease_counts.get(&key).copied().unwrap_or(0);
            // At 100% the leases may outnumber the notes, which makes the pool split.
            let is_within_cap = count < MAX_LEASES_PER_CLIENT
                && (max_percent == 100 || 100 * count < max_percent * allocator.get_usage(asset).1);
            if is_within_cap {
                self.lease_counts.insert(key, count + 1);
                self.expiries.push_back((now_ms + duration_ms, key));
            } else {
                allocator.request_merge(now_ms, *asset, duration_ms);
            }
            is_within_cap
        });
        allocator.lease_notes(now_ms, &assets, duration_ms, context.rng.random())
    }

    fn remove_expired_leases(&mut self, now_ms: u64) {
        while let Some((_, key)) = self.expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= now_ms) {
            if let Entry::Occupied(entry) = self.lease_counts.entry(key).and_modify(|count| *count -= 1)
                && *entry.get() == 0
            {
                entry.remove();
            }
        }
    }
}
