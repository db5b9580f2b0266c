//! A queue with look-up by key, whose snapshots and whose growth take no time in proportion to its length.

use std::{collections::VecDeque, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

const CHUNK_LENGTH: usize = 1_024;
/// A hash map rehashes all its entries when it grows, so the index is split by the key's first byte.
const SHARD_COUNT: usize = 256;

pub(crate) type Key = [u8; 16];

/// A clone shares the chunks, and a change copies only its own. It has the encoding of a `Vec`.
#[derive(Clone)]
pub(crate) struct SharedQueue<T> {
    chunks: VecDeque<Arc<Vec<(Key, T)>>>,
    /// The number of entries that have ever been removed.
    start: usize,
    /// The number of entries that have ever been added.
    end: usize,
}

impl<T> Default for SharedQueue<T> {
    fn default() -> Self {
        Self { chunks: VecDeque::new(), start: 0, end: 0 }
    }
}

impl<T: Clone> SharedQueue<T> {
    fn iter(&self) -> impl Iterator<Item = &(Key, T)> {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).skip(self.start % CHUNK_LENGTH)
    }

    fn locate_entry(&self, position: usize) -> (usize, usize) {
        (position / CHUNK_LENGTH - self.start / CHUNK_LENGTH, position % CHUNK_LENGTH)
    }

    fn push_back(&mut self, entry: (Key, T)) {
        let (chunk_index, index) = self.locate_entry(self.end);
        if index == 0 {
            self.chunks.push_back(Arc::default());
        }
        Arc::make_mut(&mut self.chunks[chunk_index]).push(entry);
        self.end += 1;
    }

    fn pop_front(&mut self) -> Option<(Key, T)> {
        let entry = self.chunks.front()?.get(self.start % CHUNK_LENGTH)?.clone();
        self.start += 1;
        self.chunks.pop_front_if(|_| self.start.is_multiple_of(CHUNK_LENGTH));
        Some(entry)
    }
}

impl<T: Clone + BorshSerialize> BorshSerialize for SharedQueue<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.end - self.start).map_err(io::Error::other)?.serialize(writer)?;
        self.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl<T: Clone + BorshDeserialize> BorshDeserialize for SharedQueue<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut queue = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            queue.push_back(BorshDeserialize::deserialize_reader(reader)?);
        }
        Ok(queue)
    }
}

pub(super) struct IndexedQueue<T> {
    queue: SharedQueue<T>,
    /// The position of each key's latest entry.
    shards: Vec<HashMap<Key, usize>>,
}

impl<T: Clone> IndexedQueue<T> {
    pub fn new(queue: SharedQueue<T>) -> Self {
        let mut shards = vec![HashMap::default(); SHARD_COUNT];
        for ((key, _), position) in queue.iter().zip(queue.start..) {
            shards[usize::from(key[0])].insert(*key, position);
        }
        Self { queue, shards }
    }

    pub fn share_queue(&self) -> SharedQueue<T> {
        self.queue.clone()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Key, T)> {
        self.queue.iter()
    }

    pub fn count_entries(&self) -> usize {
        self.queue.end - self.queue.start
    }

    pub fn get(&self, key: &Key) -> Option<&T> {
        let (chunk_index, index) = self.locate_key(key)?;
        Some(&self.queue.chunks[chunk_index][index].1)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut T> {
        let (chunk_index, index) = self.locate_key(key)?;
        Some(&mut Arc::make_mut(&mut self.queue.chunks[chunk_index])[index].1)
    }

    pub fn push_back(&mut self, key: Key, value: T) {
        self.shards[usize::from(key[0])].insert(key, self.queue.end);
        self.queue.push_back((key, value));
    }

    /// The oldest entry must be the only one with its key.
    pub fn pop_front(&mut self) -> Option<(Key, T)> {
        self.queue.pop_front().inspect(|(key, _)| _ = self.shards[usize::from(key[0])].remove(key))
    }

    fn locate_key(&self, key: &Key) -> Option<(usize, usize)> {
        self.shards[usize::from(key[0])].get(key).map(|position| self.queue.locate_entry(*position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_a_deque_and_leave_snapshots_unchanged() {
        let (mut queue, mut expected) = (IndexedQueue::new(SharedQueue::default()), VecDeque::new());
        let mut snapshots = Vec::new();
        for index in 0..5 * CHUNK_LENGTH as u128 {
            queue.push_back(index.to_le_bytes(), 0u8);
            expected.push_back((index.to_le_bytes(), 0u8));
            let middle_index = expected.len() / 2;
            expected[middle_index].1 += 1;
            *queue.get_mut(&expected[middle_index].0).unwrap() += 1;
            if index.is_multiple_of(2) {
                let oldest = expected.pop_front();
                assert_eq!((queue.pop_front(), queue.get(&oldest.unwrap().0)), (oldest, None));
            }
            if index.is_multiple_of(511) {
                snapshots.push((queue.share_queue(), expected.clone()));
            }
        }

        for (snapshot, expected) in snapshots {
            let bytes = borsh::to_vec(&snapshot).unwrap();
            assert_eq!(bytes, borsh::to_vec(&expected).unwrap());
            let restored = IndexedQueue::<u8>::new(borsh::from_slice(&bytes).unwrap());
            assert!(expected.iter().all(|(key, value)| restored.get(key) == Some(value)));
        }
    }
}
