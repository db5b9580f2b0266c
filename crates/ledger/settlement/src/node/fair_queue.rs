//! A queue that shares one thread's time equally among peers, however many requests each sends and whatever they cost.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use vireo_crypto::PublicKey;

const MAX_BYTES_PER_PEER: usize = 4 << 20;
const MAX_BYTES: usize = 256 << 20;
/// The least that an item is charged, which bounds their number.
const MIN_CHARGED_BYTES: usize = 32 << 10;
const MAX_ITEMS: usize = MAX_BYTES / MIN_CHARGED_BYTES;
/// Past this count, the usage of the peers that have nothing queued is forgotten.
const MAX_PEERS: usize = 2 * MAX_ITEMS;

struct Peer<T> {
    /// The thread's time that the peer has used. An idle peer saves none up.
    usage: Duration,
    /// Each with its charged size.
    items: VecDeque<(T, usize)>,
    byte_count: usize,
}

/// Start-time fair queueing: the next item is that of the peer with the least usage.
pub(super) struct FairQueue<T> {
    peers: HashMap<PublicKey, Peer<T>>,
    /// Each peer that has items, with its usage.
    waiting_peers: BTreeSet<(Duration, PublicKey)>,
    /// The usage of the peer that was served last, before its turn.
    min_usage: Duration,
    byte_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (peers, waiting_peers) = Default::default();
        Self { peers, waiting_peers, min_usage: Duration::ZERO, byte_count: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Returns `item` if the peer or the queue is at its bound.
    pub fn push_item(&mut self, key: PublicKey, item: T, byte_count: usize) -> Result<(), T> {
        let byte_count = byte_count.max(MIN_CHARGED_BYTES);
        if self.peers.len() >= MAX_PEERS {
            self.peers.retain(|_, peer| !peer.items.is_empty());
        }
        let peer = self.peers.entry(key).or_insert(Peer {
            usage: Duration::ZERO,
            items: VecDeque::new(),
            byte_count: 0,
        });
        if peer.byte_count + byte_count > MAX_BYTES_PER_PEER || self.byte_count + byte_count > MAX_BYTES {
            return Err(item);
        }
        if peer.items.is_empty() {
            peer.usage = peer.usage.max(self.min_usage);
            self.waiting_peers.insert((peer.usage, key));
        }
        peer.items.push_back((item, byte_count));
        peer.byte_count += byte_count;
        self.byte_count += byte_count;
        Ok(())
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

    const HEAVY_PEER: PublicKey = PublicKey([0; 32]);
    const LIGHT_PEER: PublicKey = PublicKey([1; 32]);

    #[test]
    fn share_time_equally_between_expensive_and_cheap_requests() {
        let mut queue = FairQueue::default();
        while queue.push_item(HEAVY_PEER, (HEAVY_PEER, 100), 0).is_ok() {}
        queue.push_item(LIGHT_PEER, (LIGHT_PEER, 1), 0).unwrap();

        let mut heavy_count = 0;
        for _ in 0..1_010 {
            let (key, cost_ms) = queue.pop_item().unwrap();
            queue.add_usage(key, Duration::from_millis(cost_ms));
            queue.push_item(key, (key, cost_ms), 0).unwrap();
            heavy_count += usize::from(key == HEAVY_PEER);
        }

        assert_eq!(heavy_count, 10);
    }

    #[test]
    fn give_a_peer_no_credit_for_the_time_that_it_was_idle() {
        let mut queue = FairQueue::default();
        let serve_item = |queue: &mut FairQueue<PublicKey>| {
            let key = queue.pop_item().unwrap();
            queue.add_usage(key, Duration::from_millis(100));
            key
        };
        for _ in 0..50 {
            queue.push_item(LIGHT_PEER, LIGHT_PEER, 0).unwrap();
            serve_item(&mut queue);
        }

        while queue.push_item(HEAVY_PEER, HEAVY_PEER, 0).is_ok() {}
        queue.push_item(LIGHT_PEER, LIGHT_PEER, 0).unwrap();

        assert!((0..3).any(|_| serve_item(&mut queue) == LIGHT_PEER));
    }

    #[test]
    fn bound_the_items_and_the_peers() {
        let mut queue = FairQueue::default();
        let create_key = |index: usize| PublicKey(vireo_crypto::hash("peer", &index).0);

        let queued_count =
            (0..3 * MAX_PEERS).filter(|&index| queue.push_item(create_key(index), (), 0).is_ok());

        assert_eq!(queued_count.count(), MAX_ITEMS);
        assert!(queue.peers.len() <= MAX_PEERS);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).count(), MAX_ITEMS);
    }
}
