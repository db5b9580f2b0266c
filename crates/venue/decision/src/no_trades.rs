//! The attempts that this member has signed as having no trade. It signs no trade for them.
//!
//! Five members' results leave too few signers for a trade, so a client frees its notes on them. A result is synced
//! before it is sent, so that this also holds after a restart.

use std::collections::{BTreeSet, hash_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::Unmatched;

/// Past this many unexpired results, a gateway's further attempts get none.
const MAX_RESULTS_PER_GATEWAY: usize = 1 << 17;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct NoTrade {
    pub order_digest: Digest,
    pub expiry_ms: u64,
    /// The client's gateway.
    pub gateway: PublicKey,
    pub reason: Unmatched,
}

#[derive(Default)]
pub(crate) struct NoTrades {
    /// By order digest, the reason once it is on disk.
    reasons: HashMap<Digest, Option<Unmatched>>,
    /// (expiry, order digest, gateway)
    expiries: BTreeSet<(u64, Digest, PublicKey)>,
    counts: HashMap<PublicKey, usize>,
}

impl NoTrades {
    pub fn contains(&self, order_digest: &Digest) -> bool {
        self.reasons.contains_key(order_digest)
    }

    pub fn find_synced_reason(&self, order_digest: &Digest) -> Option<&Unmatched> {
        self.reasons.get(order_digest)?.as_ref()
    }

    pub fn has_capacity(&self, gateway: &PublicKey) -> bool {
        self.counts.get(gateway).is_none_or(|count| *count < MAX_RESULTS_PER_GATEWAY)
    }

    /// Returns `false` if the attempt already has a result.
    pub fn insert(&mut self, result: &NoTrade) -> bool {
        let Entry::Vacant(entry) = self.reasons.entry(result.order_digest) else { return false };
        entry.insert(None);
        self.expiries.insert((result.expiry_ms, result.order_digest, result.gateway));
        *self.counts.entry(result.gateway).or_default() += 1;
        true
    }

    pub fn mark_synced(&mut self, result: &NoTrade) {
        self.reasons.entry(result.order_digest).and_modify(|reason| *reason = Some(result.reason.clone()));
    }

    pub fn remove_expired(&mut self, ledger_time_ms: u64) {
        while let Some(&(expiry_ms, order_digest, gateway)) = self.expiries.first()
            && expiry_ms <= ledger_time_ms
        {
            self.expiries.pop_first();
            self.reasons.remove(&order_digest);
            self.counts.entry(gateway).and_modify(|count| *count -= 1);
        }
    }
}
