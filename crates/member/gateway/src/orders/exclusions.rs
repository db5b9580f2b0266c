//! Leaves a dealer whose matches keep failing out of the orders of all this gateway's clients.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vireo_crypto::PublicKey;
use vireo_market::timing::BURST_MS;
use vireo_protocol::AssetId;

use crate::refusals::RefusalHistory;

/// An exclusion for shortfalls in more assets than this covers all assets.
const MAX_SHORTFALL_ASSETS: usize = 5;

/// What an exclusion covers. It lasts until the dealer's debt is 0.
enum Scope {
    /// The dealer has only signed shortfalls, in these assets.
    Assets(BTreeSet<AssetId>),
    AllAssets,
}

/// An exclusion that has just started, and its duration.
pub(super) type Exclusion = (PublicKey, u64);

#[derive(Default)]
pub(super) struct DealerExclusions {
    history: RefusalHistory<PublicKey>,
    scopes: BTreeMap<PublicKey, Scope>,
    /// The shortfalls of the last [`BURST_MS`] with the assets that the dealer would have delivered, oldest first.
    recent_shortfalls: VecDeque<(u64, PublicKey, Vec<AssetId>)>,
    /// The assets that dealers have delivered in twice that time, oldest first.
    recent_deliveries: VecDeque<(u64, PublicKey, AssetId)>,
}

impl DealerExclusions {
    /// Returns whether `dealer` is left out of an order in which it would deliver the result of `list_assets`.
    pub fn is_excluded(
        &self,
        now_ms: u64,
        dealer: &PublicKey,
        list_assets: impl Fn() -> Vec<AssetId>,
    ) -> bool {
        self.history.is_excluded(now_ms, dealer)
            && match self.scopes.get(dealer) {
                Some(Scope::Assets(short_assets)) => {
                    list_assets().iter().any(|asset| short_assets.contains(asset))
                }
                Some(Scope::AllAssets) => true,
                None => false,
            }
    }

    pub fn record_trade(&mut self, now_ms: u64, dealer: PublicKey, assets: impl Iterator<Item = AssetId>) {
        self.history.record_trade(dealer);
        self.recent_deliveries.extend(assets.map(|asset| (now_ms, dealer, asset)));
    }

    /// Counts an ignored award, an equivocation, or notes that the ledger has refused. It `is_repeated` if it is the
    /// dealer's second in one order.
    pub fn record_failed_match(
        &mut self,
        now_ms: u64,
        dealer: PublicKey,
        is_repeated: bool,
    ) -> Option<Exclusion> {
        self.scopes.insert(dealer, Scope::AllAssets);
        let exclusion_ms = match is_repeated {
            true => self.history.record_repeated_refusal(now_ms, dealer),
            false => self.history.record_refusal(now_ms, dealer),
        };
        Some((dealer, exclusion_ms?))
    }

    pub fn record_shortfall(&mut self, now_ms: u64, dealer: PublicKey, assets: Vec<AssetId>) {
        self.recent_shortfalls.push_back((now_ms, dealer, assets));
    }

    /// Counts each shortfall that is [`BURST_MS`] old, unless its dealer has delivered one of its assets within that
    /// time of it. Such a dealer has sold out to this gateway's own clients.
    pub fn advance(&mut self, now_ms: u64) -> Vec<Exclusion> {
        let mut exclusions = Vec::new();
        while let Some((time_ms, dealer, assets)) =
            self.recent_shortfalls.pop_front_if(|(time_ms, ..)| *time_ms + BURST_MS <= now_ms)
        {
            let is_sold_out = self.recent_deliveries.iter().any(|(delivery_ms, seller, asset)| {
                *seller == dealer && assets.contains(asset) && delivery_ms.abs_diff(time_ms) <= BURST_MS
            });
            if !is_sold_out {
                exclusions.extend(self.count_shortfall(time_ms + BURST_MS, dealer, assets));
            }
        }
        while self.recent_deliveries.pop_front_if(|(time_ms, ..)| *time_ms + 2 * BURST_MS < now_ms).is_some()
        {
        }
        exclusions
    }

    fn count_shortfall(&mut self, now_ms: u64, dealer: PublicKey, assets: Vec<AssetId>) -> Option<Exclusion> {
        if !self.history.has_debt(now_ms, &dealer) {
            self.scopes.remove(&dealer);
        }
        let scope = self.scopes.entry(dealer).or_insert(Scope::Assets(BTreeSet::new()));
        if let Scope::Assets(short_assets) = scope {
            short_assets.extend(assets);
            if short_assets.len() > MAX_SHORTFALL_ASSETS {
                *scope = Scope::AllAssets;
            }
        }
        Some((dealer, self.history.record_shortfall(now_ms, dealer)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEALER: PublicKey = PublicKey([1; 32]);

    /// Records a shortfall in each of `assets`, each in its own burst, and returns the time after the last.
    fn record_shortfalls(
        exclusions: &mut DealerExclusions,
        assets: &[u8],
        delivered_asset: Option<u8>,
    ) -> u64 {
        let mut now_ms = 0;
        for &asset in assets {
            exclusions.record_shortfall(now_ms, DEALER, vec![AssetId([asset; 16])]);
            if let Some(asset) = delivered_asset {
                exclusions.record_trade(now_ms + 100, DEALER, [AssetId([asset; 16])].into_iter());
            }
            now_ms += 3 * BURST_MS;
            exclusions.advance(now_ms);
        }
        now_ms
    }

    #[test]
    fn exclude_a_dealer_after_five_bursts_of_shortfalls_and_only_from_their_assets() {
        for (assets, delivered_asset, expected) in [
            (&[1; 5][..], None, [false, false]),
            (&[1; 6], None, [true, false]),
            (&[1, 2, 3, 4, 5, 5], None, [true, false]),
            (&[1, 2, 3, 4, 5, 6], None, [true, true]),
            (&[1; 20], Some(2), [true, false]),
            (&[1; 20], Some(1), [false, false]),
        ] {
            let mut exclusions = DealerExclusions::default();

            let now_ms = record_shortfalls(&mut exclusions, assets, delivered_asset);

            let is_excluded = |asset| exclusions.is_excluded(now_ms, &DEALER, || vec![AssetId([asset; 16])]);
            assert_eq!(
                [1, 9].map(is_excluded),
                expected,
                "assets {assets:?}, delivered_asset {delivered_asset:?}"
            );
        }
    }

    #[test]
    fn exclude_a_dealer_from_all_assets_if_its_debt_has_another_failed_match() {
        let mut exclusions = DealerExclusions::default();
        exclusions.record_failed_match(0, DEALER, false);

        let now_ms = record_shortfalls(&mut exclusions, &[1; 5], None);

        assert!(exclusions.is_excluded(now_ms, &DEALER, || vec![AssetId([9; 16])]));
    }
}
