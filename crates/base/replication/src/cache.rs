//! Data that the leader copies to the memory of its peers, without a commit or a sync.
//!
//! It holds only what a session can recompute. A session may find any subsequence of the earlier sessions' chunks.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;

/// Above this size, the oldest chunks are dropped whatever their retention keys.
const MAX_CACHE_BYTES: usize = 128 << 20;

/// The term of a chunk's session, and a number that increases within the term. No chunk has the default.
pub(crate) type ChunkId = (u64, u64);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    id: ChunkId,
    retention_key: u64,
    below_retention_key: u64,
    bytes: Arc<[u8]>,
}

#[derive(Default)]
struct Chunks {
    /// In the order of their ids.
    queue: VecDeque<Chunk>,
    byte_count: usize,
    last_id: ChunkId,
}

impl Chunks {
    /// Ignores `chunk` unless it follows the last one, as a deposed leader's does not.
    fn add_chunk(&mut self, chunk: Chunk) {
        if chunk.id <= self.last_id {
            return;
        }
        (self.last_id, self.byte_count) = (chunk.id, self.byte_count + chunk.bytes.len());
        let min_key = chunk.below_retention_key;
        self.queue.push_back(chunk);
        while let Some(oldest) = (self.queue)
            .pop_front_if(|oldest| oldest.retention_key < min_key || self.byte_count > MAX_CACHE_BYTES)
        {
            self.byte_count -= oldest.bytes.len();
        }
    }
}

/// A handle of one replica's chunks. The default is empty, and belongs to no group.
#[derive(Clone, Default)]
pub struct Cache {
    chunks: watch::Sender<Chunks>,
    term: u64,
}

impl Cache {
    /// Returns the content of each chunk, oldest first.
    pub fn list_chunks(&self) -> Vec<Arc<[u8]>> {
        self.chunks.borrow().queue.iter().map(|chunk| chunk.bytes.clone()).collect()
    }

    /// Appends `bytes`, and drops the oldest chunks while their retention keys are below `below_retention_key`.
    pub fn append_chunk(&self, bytes: &[u8], retention_key: u64, below_retention_key: u64) {
        let bytes = bytes.into();
        self.chunks.send_modify(|chunks| {
            let id = (self.term, chunks.last_id.1 + 1);
            chunks.add_chunk(Chunk { id, retention_key, below_retention_key, bytes });
        });
    }

    pub(crate) fn with_term(self, term: u64) -> Self {
        Self { term, ..self }
    }

    pub(crate) fn get_last_id(&self) -> ChunkId {
        self.chunks.borrow().last_id
    }

    pub(crate) async fn wait_for_chunk_after(&self, id: ChunkId) {
        _ = self.chunks.subscribe().wait_for(|chunks| chunks.last_id > id).await;
    }

    /// Returns the chunks after `id`, up to and including the one that reaches `max_bytes`.
    pub(crate) fn list_chunks_after(&self, id: ChunkId, max_bytes: usize) -> Vec<Chunk> {
        let (chunks, mut byte_count) = (self.chunks.borrow(), 0);
        let later_chunks = chunks.queue.range(chunks.queue.partition_point(|chunk| chunk.id <= id)..);
        let has_capacity = |chunk: &&Chunk| {
            byte_count += chunk.bytes.len();
            byte_count - chunk.bytes.len() < max_bytes
        };
        later_chunks.take_while(has_capacity).cloned().collect()
    }

    /// Adds a leader's chunks unless this cache ends before `previous_id`, and returns the id at which it then ends.
    pub(crate) fn receive_chunks(&self, previous_id: ChunkId, new_chunks: Vec<Chunk>) -> ChunkId {
        self.chunks.send_modify(|chunks| {
            if chunks.last_id >= previous_id {
                new_chunks.into_iter().for_each(|chunk| chunks.add_chunk(chunk));
            }
        });
        self.get_last_id()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_first_bytes(cache: &Cache) -> Vec<u8> {
        cache.list_chunks().iter().map(|bytes| bytes[0]).collect()
    }

    #[test]
    fn drop_the_chunks_below_a_retention_key_or_above_the_size_limit() {
        let cache = Cache::default();
        (0..4).for_each(|key| cache.append_chunk(&[key], key.into(), 0));
        cache.append_chunk(&[4], 4, 2);
        assert_eq!(list_first_bytes(&cache), [2, 3, 4]);

        cache.append_chunk(&vec![5; MAX_CACHE_BYTES - 1], 4, 2);
        assert_eq!(list_first_bytes(&cache), [4, 5]);
    }

    #[test]
    fn ignore_the_chunks_of_a_deposed_leader_and_those_after_a_gap() {
        let [deposed, successor, peer] = [1, 2, 0].map(|term| Cache::default().with_term(term));
        (0..3).for_each(|index| deposed.append_chunk(&[index], 0, 0));
        successor.append_chunk(&[3], 0, 0);
        let send_chunks = |leader: &Cache, id| peer.receive_chunks(id, leader.list_chunks_after(id, 1));

        assert_eq!(send_chunks(&deposed, (1, 2)), (0, 0));
        assert_eq!(send_chunks(&deposed, (0, 0)), (1, 1));
        assert_eq!(send_chunks(&successor, (1, 1)), (2, 1));
        assert_eq!(send_chunks(&deposed, (1, 1)), (2, 1));
        assert_eq!(list_first_bytes(&peer), [0, 3]);
    }
}
