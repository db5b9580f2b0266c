//! Reads what one settlement node holds, both through its RPC and from its files.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use tokio::{sync::mpsc::Receiver, time::timeout};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{
    Configuration, Receipt, Stream,
    rpc::{Cursor, LedgerRequest, LedgerResponse, Query, ReadCapability, ReadRequest, ReadResult},
    wire::Envelope,
};
use vireo_runtime::NodeConfig;
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::network::{Network, NodeId};

const MAX_WAIT_MS: u32 = 500;
const RESEND_INTERVAL: Duration = Duration::from_millis(2 * MAX_WAIT_MS as u64);
const MAX_RECORDS_PER_READ: u32 = 256;

pub(super) struct SettlementNode {
    pub name: String,
    key: PublicKey,
    directory: PathBuf,
    configuration: Arc<Configuration>,
    capability: ReadCapability,
    endpoint: Endpoint,
    events: Receiver<TransportEvent>,
}

impl SettlementNode {
    /// Connects to the first settlement node on a capability of that node's own key.
    pub async fn connect(network: &Network) -> Result<Self> {
        let name = NodeId::Settlement(0).to_string();
        let node = network.get_endpoints().get_node(&name)?;
        let config = EndpointConfig::new(SigningKey::generate(&mut rand::rng()));
        let addresses = [(node.key, node.address.clone())].into();
        let (endpoint, events) = Endpoint::start(EndpointConfig { addresses, ..config }).await?;
        let (directory, configuration) =
            (network.get_layout().get_node_directory(&name), network.load_configuration()?);
        let node_key = SigningKey::from_secret(
            &NodeConfig::load(network.get_layout().get_config_file(&name))?.load_secret()?,
        );
        let capability =
            ReadCapability::new(configuration.get_network_id(), &node_key, &endpoint.get_public_key());
        Ok(Self { name, key: node.key, directory, configuration, capability, endpoint, events })
    }

    /// Extends `receipts`, a prefix of the stream of `account`, with verified receipts until `is_complete`.
    pub async fn read_receipts(
        &mut self,
        account: PublicKey,
        receipts: &mut Vec<Receipt>,
        is_complete: impl Fn(&[Receipt]) -> bool,
    ) -> Result<()> {
        while !is_complete(receipts) {
            let (request_id, sequence) = (rand::random(), receipts.len() as u64);
            let cursors = vec![Cursor { stream: Stream::Account(account), sequence }];
            let query =
                Query::Records { cursors, max_record_count: MAX_RECORDS_PER_READ, with_counts: false };
            let request =
                ReadRequest { request_id, min_height: 0, max_wait_ms: MAX_WAIT_MS, query, held_header: None };
            self.endpoint
                .send(Envelope::new(self.key, &LedgerRequest::Authorize(vec![self.capability.clone()])));
            self.endpoint.send(Envelope::new(self.key, &LedgerRequest::Read(request)));
            let Ok(Some(ReadResult::Records { blocks, .. })) =
                timeout(RESEND_INTERVAL, self.receive_result(request_id)).await
            else {
                continue;
            };
            for block in blocks {
                let certificate = Arc::new(block.certificate);
                for proved in block.records {
                    let receipt = Receipt { certificate: certificate.clone(), proved };
                    receipt.verify(&self.configuration, &mut rand::rng())?;
                    receipts.push(receipt);
                }
            }
        }
        Ok(())
    }

    async fn receive_result(&mut self, expected_id: u64) -> Option<ReadResult> {
        loop {
            if let TransportEvent::Message(envelope) = self.events.recv().await?
                && let Ok(LedgerResponse::Read { request_id, result }) = envelope.decode()
                && request_id == expected_id
            {
                return Some(result);
            }
        }
    }

    /// Returns the contents of all the node's files: its data, its log and its configuration.
    pub fn read_files(&self) -> Result<Vec<u8>> {
        let mut contents = Vec::new();
        append_files(&self.directory, &mut contents)?;
        Ok(contents)
    }
}

/// Skips whatever the running node deletes meanwhile.
fn append_files(path: &Path, contents: &mut Vec<u8>) -> io::Result<()> {
    let result = if path.is_dir() {
        fs::read_dir(path)
            .and_then(|mut entries| entries.try_for_each(|entry| append_files(&entry?.path(), contents)))
    } else {
        fs::read(path).map(|bytes| contents.extend(bytes))
    };
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
