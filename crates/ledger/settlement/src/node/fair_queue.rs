//! A queue that shares one thread's time equally among peers, however many requests each sends and whatever they cost.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use vireo_crypto::PublicKey;

#[derive(Clone, Copy)]
pub(super) struct QueueLimits {
    pub max_bytes_per_peer: usize,
    pub max_bytes: usize,
    /// The least that an item is charged, which bounds their number.
    pub min_charged_bytes: usize,
}

impl QueueLimits {
    /// Past this count, the usage of the peers that have nothing queued is forgotten.
    fn get_max_peers(self) -> usize {
        2 * self.max_bytes / self.min_charged_bytes
    }
}

struct Peer<T> {
    /// The thread's time that the peer has used. An idle peer saves none up.
    usage: Duration,
    /// Each with its charged size.
    items: VecDeque<(T, usize)>,
    byte_count: usize,
}

/// Start-time fair queueing: the next item is that of the peer with the least usage.
pub(super) struct FairQueue<T> {
    limits: QueueLimits,
    peers: HashMap<PublicKey, Peer<T>>,
    /// Each peer that has items, with its usage.
    waiting_peers: BTreeSet<(Duration, PublicKey)>,
    /// The usage of the peer that was served last, before its turn.
    min_usage: Duration,
    byte_count: usize,
}

impl<T> FairQueue<T> {
    pub fn new(limits: QueueLimits) -> Self {
        let (peers, waiting_peers) = Default::default();
        Self { limits, peers, waiting_peers, min_usage: Duration::ZERO, byte_count: 0 }
    }

    /// Returns the refused items. A full queue gives up the newest ones of the peer that holds the most, so that
    /// no number of peers can keep another out.
    #[must_use]
    pub fn push_item(&mut self, key: PublicKey, item: T, byte_count: usize) -> Vec<T> {
        let (byte_count, mut refused_items) = (byte_count.max(self.limits.min_charged_bytes), Vec::new());
        let peer_bytes = byte_count + self.peers.get(&key).map_or(0, |peer| peer.byte_count);
        if peer_bytes > self.limits.max_bytes_per_peer {
            return vec![item];
        }
        while self.byte_count + byte_count > self.limits.max_bytes {
            let Some(evicted_item) = self.evict_item(peer_bytes) else {
                refused_items.push(item);
                return refused_items;
            };
            refused_items.push(evicted_item);
        }
        if self.peers.len() >= self.limits.get_max_peers() {
            self.peers.retain(|_, peer| !peer.items.is_empty());
        }
        let peer = self.peers.entry(key).or_insert(Peer {
            usage: Duration::ZERO,
            items: VecDeque::new(),
            byte_count: 0,
        });
        if peer.items.is_empty() {
            peer.usage = peer.usage.max(self.min_usage);
            self.waiting_peers.insert((peer.usage, key));
        }
        peer.items.push_back((item, byte_count));
        peer.byte_count += byte_count;
        self.byte_count += byte_count;
        refused_items
    }

    /// Removes the newest item of the peer that holds the most, if that is over `min_bytes`.
    fn evict_item(&mut self, min_bytes: usize) -> Option<T> {
        let (key, peer) = self.peers.iter_mut().max_by_key(|(_, peer)| peer.byte_count)?;
        let (item, byte_count) = peer.items.pop_back_if(|_| peer.byte_count > min_bytes)?;
        if peer.items.is_empty() {
            self.waiting_peers.remove(&(peer.usage, *key));
        }
        peer.byte_count -= byte_count;
        self.byte_count -= byte_count;
        Some(item)
    }

    pub fn pop_item(&mut self) -> Option<T> {
        let &(usage, key) = self.waiting_peers.first()?;
        let peer = self.peers.get_mut(&key)?;
        let (item, byte_count) = peer.items.pop_front()?;
        if peer.items.is_empty() {
            self.waiting_peers.pop_first();
        }
        self.min_usage = usage;
        peer.byte_count -= byte_count;
        self.byte_count -= byte_count;
        Some(item)
    }

    /// Records that an item of the peer took `duration`.
    pub fn add_usage(&mut self, key: PublicKey, duration: Duration) {
        let Some(peer) = self.peers.get_mut(&key) else { return };
        if self.waiting_peers.remove(&(peer.usage, key)) {
            self.waiting_peers.insert((peer.usage + duration, key));
        }
        peer.usage += duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: QueueLimits =
        QueueLimits { max_bytes_per_peer: 128, max_bytes: MAX_ITEMS, min_charged_bytes: 1 };
    const MAX_ITEMS: usize = 512;
    const MAX_PEERS: usize = 2 * MAX_ITEMS;
    const HEAVY_PEER: PublicKey = PublicKey([0; 32]);
    const LIGHT_PEER: PublicKey = PublicKey([1; 32]);

    #[test]
    fn share_time_equally_between_expensive_and_cheap_requests() {
        let mut queue = FairQueue::new(LIMITS);
        while queue.push_item(HEAVY_PEER, (HEAVY_PEER, 100), 0).is_empty() {}
        assert!(queue.push_item(LIGHT_PEER, (LIGHT_PEER, 1), 0).is_empty());

        let mut heavy_count = 0;
        for _ in 0..1_010 {
            let (key, cost_ms) = queue.pop_item().unwrap();
            queue.add_usage(key, Duration::from_millis(cost_ms));
            assert!(queue.push_item(key, (key, cost_ms), 0).is_empty());
            heavy_count += usize::from(key == HEAVY_PEER);
        }

        assert_eq!(heavy_count, 10);
    }

    #[test]
    fn give_a_peer_no_credit_for_the_time_that_it_was_idle() {
        let mut queue = FairQueue::new(LIMITS);
        let serve_item = |queue: &mut FairQueue<PublicKey>| {
            let key = queue.pop_item().unwrap();
            queue.add_usage(key, Duration::from_millis(100));
            key
        };
        for _ in 0..50 {
            assert!(queue.push_item(LIGHT_PEER, LIGHT_PEER, 0).is_empty());
            serve_item(&mut queue);
        }

        while queue.push_item(HEAVY_PEER, HEAVY_PEER, 0).is_empty() {}
        assert!(queue.push_item(LIGHT_PEER, LIGHT_PEER, 0).is_empty());

        assert!((0..3).any(|_| serve_item(&mut queue) == LIGHT_PEER));
    }

    #[test]
    fn admit_a_new_peer_to_a_queue_that_others_have_filled() {
        let mut queue = FairQueue::new(LIMITS);
        for key in (2..10).map(|index| PublicKey([index; 32])) {
            while queue.push_item(key, key, 0).is_empty() {}
        }

        let refused_items = queue.push_item(LIGHT_PEER, LIGHT_PEER, 0);

        assert!(matches!(refused_items[..], [key] if key != LIGHT_PEER));
        assert_eq!(queue.pop_item(), Some(LIGHT_PEER));
    }

    #[test]
    fn bound_the_items_and_the_peers() {
        let mut queue = FairQueue::new(LIMITS);
        let create_key = |index: usize| PublicKey(vireo_crypto::hash("peer", &index).0);

        let queued_count =
            (0..3 * MAX_PEERS).filter(|&index| queue.push_item(create_key(index), (), 0).is_empty());

        assert_eq!(queued_count.count(), MAX_ITEMS);
        assert!(queue.peers.len() <= MAX_PEERS);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).count(), MAX_ITEMS);
    }
}
