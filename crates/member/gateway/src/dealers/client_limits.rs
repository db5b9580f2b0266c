//! Limits what one client can learn from a dealer, or cost it, without trading.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_market::RequestLine;
use vireo_protocol::{AssetId, Nullifier};
use vireo_runtime::{Budget, Budgets};
use vireo_wallet::Need;

use super::requests::{EXPIRY_TOLERANCE_MS, has_short_lifetime};
use crate::{accounts::AccountIndex, context::Context, refusals::RefusalHistory};

const UNFILLED_PERIOD_MS: u64 = 60_000;
/// How many different unfilled requests of one client may need about as much of an asset as the dealer holds.
const MAX_BOUNDARY_REQUESTS: usize = 4;
const BOUNDARY_PERIOD_MS: u64 = 600_000;
/// Past this count, the oldest nullifier that the ledger has refused as a duplicate is dropped.
const MAX_DUPLICATE_NULLIFIERS: usize = 1 << 16;

/// A hosted dealer and the account of a client.
pub(super) type Pair = (AccountIndex, PublicKey);

/// A total of a dealer's notes with which a request's need is compared.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Boundary {
    Holding,
    /// The holding without its exclusive notes.
    SharedNotes,
}

#[derive(Default)]
pub(super) struct ClientLimits {
    unfilled_requests: Budgets<Pair>,
    refusals: RefusalHistory<Pair>,
    /// The expired matches of requests with a short lifetime.
    expired_matches: RefusalHistory<Pair>,
    /// The ledger time at which each nullifier was first refused as a duplicate.
    duplicate_times: HashMap<Nullifier, u64>,
    /// The keys of `duplicate_times`, oldest first.
    duplicate_queue: VecDeque<Nullifier>,
    /// The digests of the lines of each pair's boundary requests for an asset.
    boundary_requests: HashMap<(Pair, AssetId, Boundary), Vec<Digest>>,
    /// When each entry of `boundary_requests` is removed, oldest first.
    boundary_expiries: VecDeque<(u64, (Pair, AssetId, Boundary))>,
}

fn get_unfilled_budget(context: &Context, dealer: AccountIndex) -> Budget {
    let capacity = context.accounts[dealer].controls.limits.max_client_unfilled_requests.into();
    Budget { capacity, period_ms: UNFILLED_PERIOD_MS }
}

fn compute_lines_digest(lines: &[RequestLine]) -> Digest {
    hash("vireo/request-lines", &lines)
}

impl ClientLimits {
    pub fn is_excluded(&self, now_ms: u64, pair: Pair) -> bool {
        self.refusals.is_excluded(now_ms, &pair) || self.expired_matches.is_excluded(now_ms, &pair)
    }

    pub fn is_admitted(&self, context: &Context, pair: Pair, expiry_ms: u64) -> bool {
        self.unfilled_requests.has_token(context.now_ms, &pair, get_unfilled_budget(context, pair.0))
            && !self.refusals.is_excluded(context.now_ms, &pair)
            && !self.is_too_short(context, pair, expiry_ms)
    }

    /// Returns whether the client's matches have expired, and the attempt with `expiry_ms` could expire too.
    pub fn is_too_short(&self, context: &Context, pair: Pair, expiry_ms: u64) -> bool {
        has_short_lifetime(context, expiry_ms) && self.expired_matches.is_excluded(context.now_ms, &pair)
    }

    /// A request counts from its arrival, so that the budget does not show whether or when the dealer declined it.
    pub fn record_unfilled_request(&mut self, context: &Context, pair: Pair) {
        self.unfilled_requests.spend_tokens(context.now_ms, pair, get_unfilled_budget(context, pair.0), 1);
    }

    /// A match already restores the budget, so that a slow ledger does not exhaust it. One that fails is a refusal.
    pub fn record_match(&mut self, pair: Pair) {
        self.unfilled_requests.refill_bucket(&pair);
    }

    pub fn record_trade(&mut self, pair: Pair, lines: &[RequestLine], assets: impl Iterator<Item = AssetId>) {
        self.record_match(pair);
        self.refusals.record_trade(pair);
        self.expired_matches.record_trade(pair);
        for key in assets.flat_map(|asset| {
            [Boundary::Holding, Boundary::SharedNotes].map(|boundary| (pair, asset, boundary))
        }) {
            if let Some(digests) = self.boundary_requests.get_mut(&key) {
                let traded_digest = compute_lines_digest(lines);
                digests.retain(|digest| *digest != traded_digest);
            }
        }
    }

    /// Records a match that the client's notes or nullifier kept from trading.
    pub fn record_refusal(&mut self, now_ms: u64, pair: Pair) {
        if let Some(exclusion_ms) = self.refusals.record_refusal(now_ms, pair) {
            tracing::warn!(client = %pair.1, exclusion_ms, "declining a client whose matches do not trade");
        }
    }

    /// Records a match that was refused because its order had traded. The attempt expires at `expiry_ms`.
    ///
    /// A second path or attempt of a correct client ends this way. So it counts only if `expiry_ms` shows that the
    /// client signed the attempt after an earlier such refusal.
    pub fn record_duplicate(&mut self, context: &Context, pair: Pair, nullifier: Nullifier, expiry_ms: u64) {
        if let Some(first_refusal_ms) = self.duplicate_times.get(&nullifier) {
            if expiry_ms > first_refusal_ms + context.get_attempt_lifetime_ms() + EXPIRY_TOLERANCE_MS {
                self.record_refusal(context.now_ms, pair);
            }
            return;
        }
        self.duplicate_times.insert(nullifier, context.estimate_ledger_time_ms());
        self.duplicate_queue.push_back(nullifier);
        if self.duplicate_queue.len() > MAX_DUPLICATE_NULLIFIERS {
            self.duplicate_queue.pop_front().map(|oldest| self.duplicate_times.remove(&oldest));
        }
    }

    /// Records the expired match of a request with a short lifetime.
    ///
    /// The client or a slow venue may be the cause, so an exclusion covers only other requests with a short lifetime.
    pub fn record_expired_match(&mut self, now_ms: u64, pair: Pair) {
        if let Some(exclusion_ms) = self.expired_matches.record_refusal(now_ms, pair) {
            tracing::info!(client = %pair.1, exclusion_ms, "declining a client's requests that are about to expire");
        }
    }

    /// Returns whether the client may be shown whether `holding` covers `need`.
    ///
    /// A client that spends its notes after a match learns that without trading. It may learn the holding's
    /// power of two. A need of the same power is a boundary request, and reveals one more bit.
    pub fn admit_need(
        &mut self,
        now_ms: u64,
        pair: Pair,
        lines: &[RequestLine],
        need: &Need,
        (boundary, holding): (Boundary, u128),
    ) -> bool {
        if need.amount.checked_ilog2() != holding.checked_ilog2() {
            return true;
        }
        while let Some((_, key)) = self.boundary_expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= now_ms)
        {
            self.boundary_requests.remove(&key);
        }
        let entry = self.boundary_requests.entry((pair, need.asset, boundary));
        if matches!(entry, Entry::Vacant(_)) {
            self.boundary_expiries.push_back((now_ms + BOUNDARY_PERIOD_MS, *entry.key()));
        }
        let (digests, digest) = (entry.or_default(), compute_lines_digest(lines));
        if !digests.contains(&digest) && digests.len() < MAX_BOUNDARY_REQUESTS {
            digests.push(digest);
        }
        digests.contains(&digest)
    }
}
