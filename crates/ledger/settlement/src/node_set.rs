//! Sets of settlement nodes.

use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;

/// An index into an epoch's `settlement_nodes`. A replacement takes the index of its predecessor.
pub type NodeIndex = usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct NodeSet(u16);

const _: () = assert!(SETTLEMENT_NODE_COUNT == u16::BITS as usize);

impl NodeSet {
    pub const ALL: Self = Self(u16::MAX);

    pub fn insert(&mut self, index: NodeIndex) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: NodeIndex) {
        self.0 &= !(1 << index);
    }

    pub fn contains(self, index: NodeIndex) -> bool {
        self.0 & (1 << index) != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn filter(self, predicate: impl Fn(NodeIndex) -> bool) -> Self {
        self.iter_after(0).filter(|&index| predicate(index)).collect()
    }

    /// Returns the members in cyclic order, starting after `index`.
    pub fn iter_after(self, index: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        (1..=SETTLEMENT_NODE_COUNT)
            .map(move |offset| (index + offset) % SETTLEMENT_NODE_COUNT)
            .filter(move |&member| self.contains(member))
    }

    /// Returns every node except `own_index`.
    pub fn from_peers_of(own_index: NodeIndex) -> Self {
        let mut peers = Self::ALL;
        peers.remove(own_index);
        peers
    }
}

impl FromIterator<NodeIndex> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}
