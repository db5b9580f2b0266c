//! The dealers that this member has asked for attempts whose orders are still being committed by their clients' gateways.
//!
//! An early request only saves time: a dealer that is not recorded here is asked when the auction opens, and repeats its
//! response. See `journal/trade-path.md`.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::messages::MAX_CREDIT;
use vireo_runtime::{Budget, Budgets};

/// A token is one request whose auction has not opened by its expiry. The client could still trade on the aging quotes
/// through another member, which would be a free option if it were frequent.
const EXPIRY_BUDGET: Budget = Budget { capacity: 16, period_ms: 16_000 };

struct OpenRequest {
    gateway: PublicKey,
    expiry_ms: u64,
    /// Those whose responses have yet to arrive.
    dealers: Vec<PublicKey>,
}

#[derive(Default)]
pub(crate) struct EarlyRequests {
    /// By order digest.
    requests: HashMap<Digest, OpenRequest>,
    /// (expiry, order digest), oldest first. It also lists removed requests.
    expiries: VecDeque<(u64, Digest)>,
    /// The number of `requests` of each gateway.
    request_counts: HashMap<PublicKey, usize>,
    budgets: Budgets<PublicKey>,
}

impl EarlyRequests {
    /// Records that `dealers` are asked. Returns `false`, and changes nothing, if they must wait for the order instead.
    pub fn insert_request(
        &mut self,
        now_ms: u64,
        gateway: PublicKey,
        order_digest: Digest,
        dealers: &[PublicKey],
        lifetime_ms: u64,
    ) -> bool {
        let request_count = self.request_counts.entry(gateway).or_default();
        let Entry::Vacant(entry) = self.requests.entry(order_digest) else { return false };
        if *request_count >= MAX_CREDIT.into() || !self.budgets.has_token(now_ms, &gateway, EXPIRY_BUDGET) {
            return false;
        }
        let expiry_ms = now_ms + lifetime_ms;
        entry.insert(OpenRequest { gateway, expiry_ms, dealers: dealers.to_vec() });
        self.expiries.push_back((expiry_ms, order_digest));
        *request_count += 1;
        true
    }

    /// Ends the request because its auction opens, and returns the dealers that need not be asked again.
    pub fn take_asked_dealers(&mut self, order_digest: &Digest) -> Vec<PublicKey> {
        let Some(request) = self.requests.remove(order_digest) else { return Vec::new() };
        self.request_counts.entry(request.gateway).and_modify(|count| *count -= 1);
        request.dealers
    }

    /// Records that the response of `dealer` has preceded the order, and is discarded.
    pub fn forget_dealer(&mut self, order_digest: &Digest, dealer: &PublicKey) {
        if let Some(request) = self.requests.get_mut(order_digest) {
            request.dealers.retain(|asked| asked != dealer);
        }
    }

    /// Records that the dealers that `is_forgotten` accepts may have lost their requests.
    pub fn forget_dealers(&mut self, is_forgotten: impl Fn(&PublicKey) -> bool) {
        self.requests.values_mut().for_each(|request| request.dealers.retain(|dealer| !is_forgotten(dealer)));
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        while let Some((expiry_ms, order_digest)) =
            self.expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= now_ms)
        {
            if let Some(request) = self.requests.get(&order_digest)
                && request.expiry_ms == expiry_ms
            {
                self.budgets.spend_tokens(expiry_ms, request.gateway, EXPIRY_BUDGET, 1);
                self.take_asked_dealers(&order_digest);
            }
        }
    }
}
