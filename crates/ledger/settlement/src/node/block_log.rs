//! The log of recent consensus blocks, and of the peers' latest votes.

use std::{path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::wire::encode;
use vireo_runtime::{Log, LogOptions};

use super::vote_registry::{EncodedVotes, VoteRegistry};
use crate::{Block, BlockLogCommand, Input};

const SEGMENT_BYTES: u32 = 1 << 20;

/// The discriminant is the format version: a changed layout takes a new one.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Entry {
    Block(Arc<Block>) = 0,
    /// Shares each sync, so that peers can show a node its lost votes even after all 16 have restarted.
    Votes(EncodedVotes) = 1,
}

pub(super) struct BlockLog {
    log: Log,
}

impl BlockLog {
    /// Opens the log, and returns it with its blocks and the latest votes.
    pub fn open(data_directory: &Path) -> anyhow::Result<(Self, Vec<Arc<Block>>, EncodedVotes)> {
        let (mut blocks, mut latest_votes) = (Vec::new(), EncodedVotes::default());
        let options = LogOptions { segment_bytes: SEGMENT_BYTES, ..LogOptions::default() };
        let log = Log::open_with(data_directory.join("blocks"), options, |entry| {
            match borsh::from_slice(&entry.bytes)? {
                Entry::Block(block) => blocks.push(block),
                Entry::Votes(votes) => latest_votes = votes,
            }
            anyhow::Ok(())
        })?
        .recycle_segments()?;
        Ok((Self { log }, blocks, latest_votes))
    }

    /// Logs and syncs a block of a stopped node.
    pub fn append_block(data_directory: &Path, block: Arc<Block>) -> anyhow::Result<()> {
        let (Self { mut log }, _, latest_votes) = Self::open(data_directory)?;
        log.append(&encode(&Entry::Block(block.clone())), block.height)?;
        log.append(&encode(&Entry::Votes(latest_votes)), 0)?;
        Ok(log.sync()?)
    }

    pub fn create_handler(
        mut self,
        vote_registry: VoteRegistry,
    ) -> impl FnMut(Vec<BlockLogCommand>) -> anyhow::Result<Option<Input>> {
        move |commands| {
            let mut digests = Vec::new();
            for command in commands {
                match command {
                    BlockLogCommand::Append { digest, block } => {
                        let height = block.height;
                        self.log.append(&encode(&Entry::Block(block)), height)?;
                        digests.push(digest);
                    }
                    BlockLogCommand::Prune { below_height } => self.log.prune(below_height)?,
                }
            }
            if digests.is_empty() {
                return Ok(None);
            }
            // The last entry is in the active segment, which is never pruned.
            self.log.append(&encode(&Entry::Votes(vote_registry.encode_votes())), 0)?;
            self.log.sync()?;
            Ok(Some(Input::BlocksSynced(digests)))
        }
    }
}
