//! The auctions that a member runs, and its recent ones without a certified trade, each with one timer.

use std::collections::{BTreeSet, VecDeque};

use borsh::BorshSerialize;
use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};

use crate::{auction_state::TrackedAuction, quotas::MemoryShares};

/// Past this many encoded bytes the oldest auctions are forgotten early, inactive ones first.
const MAX_BOOK_BYTES: usize = 56 << 20;

struct BookEntry {
    tracked: TrackedAuction,
    timer_ms: Option<u64>,
    expiry_ms: u64,
    byte_count: usize,
    /// What the auction adds to [`Book::get_shares`] while it is active, by gateway.
    charges: Vec<(PublicKey, usize)>,
}

pub(crate) struct Book {
    entries: HashMap<Digest, Box<BookEntry>>,
    /// Each auction with the time at which it is forgotten, oldest first. It also lists removed ones.
    expiries: VecDeque<(u64, Digest)>,
    timers: BTreeSet<(u64, Digest)>,
    retention_ms: u64,
    byte_count: usize,
    shares: MemoryShares,
}

pub(crate) fn count_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a decoded value can be encoded")
}

impl Book {
    pub fn new(retention_ms: u64) -> Self {
        let (entries, expiries, timers, shares) = Default::default();
        Self { entries, expiries, timers, retention_ms, byte_count: 0, shares }
    }

    pub fn get_auction_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, order_digest: &Digest) -> Option<&TrackedAuction> {
        self.entries.get(order_digest).map(|entry| &entry.tracked)
    }

    /// A change must be followed by [`Self::set_timer`].
    pub fn get_mut(&mut self, order_digest: &Digest) -> Option<&mut TrackedAuction> {
        self.entries.get_mut(order_digest).map(|entry| &mut entry.tracked)
    }

    /// Returns an upper bound on the encoded size of the auction.
    pub fn get_byte_count(&self, order_digest: &Digest) -> usize {
        self.entries.get(order_digest).map_or(0, |entry| entry.byte_count)
    }

    /// Returns the auctions that are collecting or awarded, in the order of their timers.
    pub fn list_open_auctions(&self) -> impl Iterator<Item = &TrackedAuction> {
        self.timers.iter().filter_map(|(_, order_digest)| self.get(order_digest))
    }

    pub fn get_shares(&self) -> &MemoryShares {
        &self.shares
    }

    /// Counts `byte_count` against `gateway` until the auction becomes inactive or is forgotten.
    pub fn charge_gateway(&mut self, order_digest: &Digest, gateway: PublicKey, byte_count: usize) {
        if let Some(entry) = self.entries.get_mut(order_digest) {
            entry.charges.push((gateway, byte_count));
            self.shares.add_bytes(gateway, byte_count);
        }
    }

    /// Records that the auction has grown by `byte_count`.
    pub fn add_bytes(&mut self, order_digest: &Digest, byte_count: usize) {
        if let Some(entry) = self.entries.get_mut(order_digest) {
            entry.byte_count += byte_count;
            self.byte_count += byte_count;
        }
    }

    /// Replaces any earlier auction of the same attempt.
    pub fn insert(&mut self, now_ms: u64, tracked: TrackedAuction) {
        let (order_digest, byte_count) = (tracked.order_digest, count_bytes(tracked.get_auction()));
        let expiry_ms = now_ms.saturating_add(self.retention_ms);
        self.remove(&order_digest);
        self.expiries.push_back((expiry_ms, order_digest));
        self.byte_count += byte_count;
        let entry = BookEntry { tracked, timer_ms: None, expiry_ms, byte_count, charges: Vec::new() };
        self.entries.insert(order_digest, Box::new(entry));
    }

    /// Replaces the auction's timer, and releases its charges if it is no longer active.
    pub fn set_timer(&mut self, order_digest: &Digest, timer_ms: Option<u64>) {
        let Some(entry) = self.entries.get_mut(order_digest) else { return };
        if !entry.tracked.is_active() {
            entry
                .charges
                .drain(..)
                .for_each(|(gateway, byte_count)| self.shares.remove_bytes(gateway, byte_count));
        }
        let previous_ms = std::mem::replace(&mut entry.timer_ms, timer_ms);
        if previous_ms != timer_ms {
            previous_ms.map(|previous_ms| self.timers.remove(&(previous_ms, *order_digest)));
            self.timers.extend(timer_ms.map(|timer_ms| (timer_ms, *order_digest)));
        }
    }

    /// Returns the earliest timer with its order digest.
    pub fn get_next_timer(&self) -> Option<(u64, Digest)> {
        self.timers.first().copied()
    }

    pub fn end_auction(&mut self, order_digest: &Digest) {
        self.get_mut(order_digest).map(TrackedAuction::end);
        self.set_timer(order_digest, None);
    }

    pub fn remove(&mut self, order_digest: &Digest) {
        self.end_auction(order_digest);
        self.byte_count -= self.entries.remove(order_digest).map_or(0, |entry| entry.byte_count);
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        let mut unvisited_count = self.expiries.len();
        while let Some(&(expiry_ms, order_digest)) = self.expiries.front()
            && (expiry_ms <= now_ms || self.byte_count > MAX_BOOK_BYTES)
        {
            self.expiries.pop_front();
            unvisited_count = unvisited_count.saturating_sub(1);
            let Some(entry) = self.entries.get(&order_digest).filter(|entry| entry.expiry_ms == expiry_ms)
            else {
                continue;
            };
            if expiry_ms > now_ms && unvisited_count > 0 && entry.tracked.is_active() {
                self.expiries.push_back((expiry_ms, order_digest));
            } else {
                self.remove(&order_digest);
            }
        }
    }
}
