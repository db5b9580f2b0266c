//! Fetches certified blocks from the settlement nodes, each with the proofs that its header commits to.

use std::{collections::VecDeque, path::Path, sync::mpsc::sync_channel, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use vireo_audit::{ArchiveReader, HistoryBlock};
use vireo_crypto::SigningKey;
use vireo_protocol::{
    CertifiedBlock, Header,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    rpc::ReadCredential,
};
use vireo_runtime::{NodeConfig, Role};
use vireo_settlement::{BlockProofs, HistoryClient, HistoryStatus, needs_proofs};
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

/// Returns the key of a current settlement node whose files are in the network's directory.
fn find_node_key(network: &NetworkFiles) -> Result<SigningKey> {
    let nodes = network.endpoints.nodes.iter().filter(|node| node.role == Role::Settlement);
    let secret = (nodes.filter(|node| network.configuration.settlement_nodes.contains(&node.key)))
        .find_map(|node| NodeConfig::load(network.layout.get_config_file(&node.name)).ok()?.load_secret().ok())
        .context(
            "settlement nodes serve blocks and proofs only to listed keys. Pass --key-file with a key that their \
             operators have added to auditor_keys or archiver_keys",
        )?;
    Ok(SigningKey::from_secret(&secret))
}

impl HistorySource {
    /// Reads as `listed_key`, or else on a capability of a local settlement node.
    pub fn connect(network: &mut NetworkFiles, listed_key: Option<SigningKey>) -> Result<Self> {
        let runtime = create_runtime()?;
        let ledger = runtime.block_on(network.update_configuration())?;
        let grantor_key = listed_key.clone().map_or_else(|| find_node_key(network), Ok)?;
        let (grantor, credential) = (grantor_key.get_public_key(), ReadCredential::Grantor(grantor_key));
        let mut client = connect_client(&runtime, network, listed_key)?;
        client.set_credential(&credential);
        let statuses = client.read_statuses()?;
        let refusal_count = statuses.iter().flatten().filter(|status| !status.is_reader_authorized).count();
        // Each height's proofs are on six nodes.
        ensure!(
            refusal_count <= SETTLEMENT_FAULT_BOUND,
            "{refusal_count} settlement nodes do not list {grantor} in auditor_keys or archiver_keys"
        );
        let (ledger, (blocks, proofs)) = (ledger.with_credential(Some(credential)), Default::default());
        Ok(Self { ledger, client, latest_height: 0, blocks, proofs, runtime })
    }

    /// Makes every read fail if the ledger lacks `header`.
    pub fn require_header(&mut self, header: &Header) {
        self.ledger.require_header(header);
    }

    pub fn read_latest_height(&mut self) -> Result<u64> {
        self.latest_height = self.runtime.block_on(self.ledger.read_latest_header())?.height;
        Ok(self.latest_height)
    }

    /// Opens the part of the archive in `directory` that is in the ledger's history, and so none that a recovery has discarded.
    pub fn open_archive(&mut self, directory: &Path) -> Result<ArchiveReader> {
        let mut archive = ArchiveReader::open(directory, *self.ledger.get_configuration().get_network_id())?;
        let (mut common_height, mut max_height) = (0, archive.get_height().min(self.read_latest_height()?));
        // A binary search, which starts at the end since the last header usually matches.
        let mut height = max_height;
        while common_height < max_height {
            if archive.read_header(height)? == self.runtime.block_on(self.ledger.read_header(height))? {
                common_height = height;
            } else {
                max_height = height - 1;
            }
            height = (common_height + max_height).div_ceil(2);
        }
        archive.limit_height(common_height);
        Ok(archive)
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

fn create_runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?)
}

/// Asks each node what it holds, which needs no key.
pub fn read_statuses(network: &mut NetworkFiles) -> Result<[Option<HistoryStatus>; SETTLEMENT_NODE_COUNT]> {
    let runtime = create_runtime()?;
    runtime.block_on(network.read_reported_changes())?;
    Ok(connect_client(&runtime, network, None)?.read_statuses()?)
}

/// The nodes see `signing_key`, or else a random key.
fn connect_client(
    runtime: &Runtime,
    network: &NetworkFiles,
    signing_key: Option<SigningKey>,
) -> Result<HistoryClient> {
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
    Ok(HistoryClient::new(&network.configuration, endpoint, inbox))
}
