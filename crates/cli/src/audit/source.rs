//! Fetches certified blocks from the settlement nodes, each with the proofs that its header commits to.

use std::{collections::VecDeque, sync::mpsc::sync_channel, thread, time::Duration};

use anyhow::Result;
use tokio::runtime::Runtime;
use vireo_audit::HistoryBlock;
use vireo_crypto::SigningKey;
use vireo_protocol::{CertifiedBlock, Header};
use vireo_settlement::{BlockProofs, HistoryClient, needs_proofs};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::{connection::NetworkFiles, ledger::LedgerReader};

const INBOX_CAPACITY: usize = 64;
/// A holder of the proofs of a block this recent may not have certified it yet.
const RECENT_HEIGHT_COUNT: u64 = 64;
const RECENT_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct HistorySource {
    ledger: LedgerReader,
    pub client: HistoryClient,
    /// The highest height that this source has seen.
    latest_height: u64,
    blocks: VecDeque<CertifiedBlock>,
    /// Those of the first `blocks` that need any.
    proofs: VecDeque<BlockProofs>,
    runtime: Runtime,
}

impl HistorySource {
    /// The nodes see `signing_key`, or else a random key.
    pub fn connect(network: &NetworkFiles, signing_key: Option<SigningKey>) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let ledger = runtime.block_on(network.connect_to_ledger())?;
        let signing_key = signing_key.unwrap_or_else(|| SigningKey::generate(&mut rand::rng()));
        let config = EndpointConfig {
            addresses: network.endpoints.create_address_book(),
            ..EndpointConfig::new(signing_key)
        };
        let (endpoint, mut events) = runtime.block_on(Endpoint::start(config))?;
        let (sender, inbox) = sync_channel(INBOX_CAPACITY);
        runtime.spawn(async move {
            while let Some(event) = events.recv().await {
                if let TransportEvent::Message(envelope) = event {
                    let _ = sender.try_send(Some(envelope));
                }
            }
        });
        let client = HistoryClient::new(&network.configuration, endpoint, inbox);
        Ok(Self {
            ledger,
            client,
            latest_height: 0,
            blocks: VecDeque::new(),
            proofs: VecDeque::new(),
            runtime,
        })
    }

    pub fn read_latest_height(&mut self) -> Result<u64> {
        self.latest_height = self.runtime.block_on(self.ledger.read_latest_header())?.height;
        Ok(self.latest_height)
    }

    /// Returns the verified block at `height`. It lacks its proofs if no responsive node has them.
    pub fn read_block(&mut self, height: u64) -> Result<HistoryBlock> {
        if self.blocks.front().is_none_or(|block| block.certificate.header.height != height) {
            self.proofs.clear();
            self.blocks = self.runtime.block_on(self.ledger.read_blocks(height))?.into();
            self.client.set_configuration(self.ledger.get_configuration());
            self.latest_height = self.latest_height.max(height + self.blocks.len() as u64 - 1);
        }
        let is_needed = needs_proofs(&self.blocks[0].records);
        if is_needed && self.proofs.is_empty() {
            let needing_blocks = self.blocks.iter().filter(|block| needs_proofs(&block.records));
            let headers: Vec<Header> = needing_blocks.map(|block| block.certificate.header).collect();
            self.proofs = self.client.fetch_proofs(&headers)?.into();
            if self.proofs.is_empty() && height + RECENT_HEIGHT_COUNT > self.latest_height {
                thread::sleep(RECENT_RETRY_DELAY);
                self.client.read_statuses()?;
                self.proofs = self.client.fetch_proofs(&headers)?.into();
            }
        }
        let proofs = if is_needed { self.proofs.pop_front() } else { None };
        Ok(HistoryBlock::new(
            self.blocks.pop_front().expect("read_blocks returns at least one block"),
            proofs,
        ))
    }
}
