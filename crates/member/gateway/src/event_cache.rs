//! The ledger events since the last checkpoint, which the active replica copies to its standbys' memory.
//!
//! They are verified and opened, so a successor applies them without a read or any cryptography, and follows the ledger
//! from their end. It reads from the ledger whatever the cache lacks. See `journal/warm-takeover.md`.

use std::{collections::HashMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_ledger_client::LedgerUpdate;
use vireo_protocol::{CertifiedHeader, Header, ProvedRecord, Receipt, Stream};
use vireo_replication::Cache;
use vireo_wallet::EventOpenings;

use crate::{
    accounts::AccountIndex,
    context::Context,
    log::{LOG_VERSION, LogWriter},
};

/// A chunk ends this long after its first event, or at [`CHUNK_BYTES`].
const CHUNK_DELAY_MS: u64 = 250;
const CHUNK_BYTES: usize = 256 << 10;

/// A chunk is [`LOG_VERSION`], followed by these. The type parameters are references when it is encoded.
#[derive(BorshSerialize, BorshDeserialize)]
enum Item<C, R> {
    /// The certificate of the receipts that follow.
    Block(C),
    /// Without `record`, the settlement nodes have withheld the event.
    Event { account: PublicKey, sequence: u64, record: Option<R> },
}

struct CachedEvent {
    account: PublicKey,
    sequence: u64,
    receipt: Option<(Arc<Receipt>, EventOpenings)>,
}

fn decode_chunk(mut bytes: &[u8], events: &mut Vec<CachedEvent>) -> Option<()> {
    u32::deserialize(&mut bytes).ok().filter(|version| *version == LOG_VERSION)?;
    let mut certificate = None;
    while !bytes.is_empty() {
        match Item::<Arc<CertifiedHeader>, (ProvedRecord, EventOpenings)>::deserialize(&mut bytes).ok()? {
            Item::Block(block) => certificate = Some(block),
            Item::Event { account, sequence, record } => {
                let receipt = match record {
                    Some((proved, openings)) => {
                        Some((Arc::new(Receipt { certificate: certificate.clone()?, proved }), openings))
                    }
                    None => None,
                };
                events.push(CachedEvent { account, sequence, receipt });
            }
        }
    }
    Some(())
}

/// The default has no events, and keeps none.
#[derive(Default)]
pub struct EventCache {
    cache: Option<Cache>,
    /// Those of earlier sessions, until the core takes them.
    restored_events: Vec<CachedEvent>,
    /// The chunk in progress, with its due time and the height of its latest certificate.
    chunk: Vec<u8>,
    due_ms: Option<u64>,
    height: Option<u64>,
}

/// The cached events that continue the wallets.
#[derive(Default)]
pub(crate) struct RestoredEvents {
    pub updates: Vec<(LedgerUpdate, Option<EventOpenings>)>,
    /// The sequence that follows `updates`, for each account that has one.
    pub next_sequences: HashMap<AccountIndex, u64>,
    pub latest_header: Option<Header>,
}

impl EventCache {
    pub fn open(cache: Cache) -> Self {
        let mut restored_events = Vec::new();
        if !cache.list_chunks().iter().all(|chunk| decode_chunk(chunk, &mut restored_events).is_some()) {
            tracing::warn!("ignoring cached ledger events of another format");
        }
        Self { cache: Some(cache), restored_events, ..Self::default() }
    }

    /// Returns a ledger time that has passed.
    pub(crate) fn get_ledger_time_ms(&self) -> u64 {
        let last_receipt = self.restored_events.iter().rev().find_map(|event| event.receipt.as_ref());
        last_receipt.map_or(0, |(receipt, _)| receipt.get_header().ledger_time_ms)
    }

    /// Takes each event that is the next of its account. The cache can repeat events, or have gaps.
    pub(crate) fn take_events(&mut self, context: &Context) -> RestoredEvents {
        let mut restored = RestoredEvents::default();
        for CachedEvent { account, sequence, receipt } in std::mem::take(&mut self.restored_events) {
            let Some(index) = context.accounts.find_account(&account) else { continue };
            let header = receipt.as_ref().map(|(receipt, _)| *receipt.get_header());
            let next_sequence = restored.next_sequences.get(&index).copied();
            // The cache is not committed, so it can be ahead of the stored configuration.
            if sequence != next_sequence.unwrap_or(context.accounts[index].get_wallet().get_event_count())
                || header.is_some_and(|header| header.change_count > context.configuration.get_change_count())
            {
                continue;
            }
            restored.next_sequences.insert(index, sequence + 1);
            if header.map(|header| header.height) > restored.latest_header.map(|header| header.height) {
                restored.latest_header = header;
            }
            let stream = Stream::Account(account);
            restored.updates.push(match receipt {
                Some((receipt, openings)) => {
                    (LedgerUpdate::Receipt { stream, sequence, receipt }, Some(openings))
                }
                None => (LedgerUpdate::Withheld { stream, sequence }, None),
            });
        }
        restored
    }

    /// Adds an event that was just applied. `receipt` is `None` if it is withheld.
    pub(crate) fn add_event(
        &mut self,
        now_ms: u64,
        account: PublicKey,
        sequence: u64,
        receipt: Option<(&Receipt, &EventOpenings)>,
    ) {
        if self.cache.is_none() {
            return;
        }
        if self.due_ms.is_none() {
            self.due_ms = Some(now_ms + CHUNK_DELAY_MS);
            self.chunk.extend(LOG_VERSION.to_le_bytes());
        }
        let block = receipt.map(|(receipt, _)| &*receipt.certificate);
        let new_block = block.filter(|block| self.height.replace(block.header.height) != self.height);
        let record = receipt.map(|(receipt, openings)| (&receipt.proved, openings));
        for item in new_block.map(Item::Block).into_iter().chain([Item::Event { account, sequence, record }])
        {
            item.serialize(&mut self.chunk).expect("encoding into memory cannot fail");
        }
    }

    /// Ends the chunk if that is due. It is kept until a checkpoint that starts after it is complete.
    pub(crate) fn advance(&mut self, now_ms: u64, log: &LogWriter) {
        if let Some(cache) = &self.cache
            && self.due_ms.take_if(|due_ms| *due_ms <= now_ms || self.chunk.len() >= CHUNK_BYTES).is_some()
        {
            let (checkpoint_generation, generation) = log.list_live_generations().into_inner();
            cache.append_chunk(&self.chunk, generation, checkpoint_generation);
            self.chunk.clear();
            self.height = None;
        }
    }

    pub(crate) fn get_next_deadline_ms(&self) -> Option<u64> {
        self.due_ms
    }
}
