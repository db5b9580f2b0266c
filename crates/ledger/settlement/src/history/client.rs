//! A blocking client that fetches verified history from whichever settlement nodes hold it.

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

use vireo_crypto::PublicKey;
use vireo_protocol::{
    CertifiedBlock, Configuration, Header, NetworkId,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    rpc::{LedgerRequest, Query, ReadCapability, ReadCredential, ReadRequest},
    wire::Envelope,
};
use vireo_transport::Endpoint;

use super::{
    BlockProofs, HistoryStatus,
    message::{HistoryMessage, HistoryQuery, HistoryResult, MAX_HEIGHTS_PER_QUERY},
    pack_replication::get_rank,
    packs::get_pack_index,
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node's status, or its silence, decides whether it is asked for data.
const STATUS_LIFETIME: Duration = Duration::from_secs(30);
/// Enough for the largest block at 1 MB/s.
const RESULT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the transport has stopped")]
pub struct ClientStopped;

type Result<T> = std::result::Result<T, ClientStopped>;

#[derive(Clone, Copy)]
struct Node {
    key: PublicKey,
    /// `None` if the node has not answered the latest status query, or has failed since.
    status: Option<HistoryStatus>,
    /// The late or false answers since the last good one. The node with the fewest is asked first.
    failure_count: u32,
}

impl Node {
    fn is_source(&self) -> bool {
        self.status.is_some_and(|status| status.is_reader_authorized)
    }
}

pub struct HistoryClient {
    endpoint: Endpoint,
    /// `None` only ends [`Self::wait`].
    inbox: Receiver<Option<Envelope>>,
    network_id: NetworkId,
    nodes: [Node; SETTLEMENT_NODE_COUNT],
    statuses_read_at: Option<Instant>,
    next_request_id: u64,
    capability: Option<ReadCapability>,
}

impl HistoryClient {
    /// `inbox` must deliver the messages that `endpoint` receives on the history channel.
    pub fn new(configuration: &Configuration, endpoint: Endpoint, inbox: Receiver<Option<Envelope>>) -> Self {
        endpoint.add_changed_peers(configuration);
        Self {
            endpoint,
            inbox,
            network_id: *configuration.get_network_id(),
            nodes: configuration.settlement_nodes.map(|key| Node { key, status: None, failure_count: 0 }),
            statuses_read_at: None,
            capability: None,
            // An answer to an earlier process with this key matches no request.
            next_request_id: rand::random::<u64>() / 2,
        }
    }

    /// Reads with the rights of `credential`, besides those of the endpoint's key.
    pub fn set_credential(&mut self, credential: &ReadCredential) {
        self.capability = Some(credential.sign_capability(&self.network_id, &self.endpoint.get_public_key()));
    }

    /// Follows the replacement of settlement nodes.
    pub fn set_configuration(&mut self, configuration: &Configuration) {
        let keys = &configuration.settlement_nodes;
        for (node, &key) in self.nodes.iter_mut().zip(keys).filter(|(node, key)| node.key != **key) {
            self.endpoint.add_changed_peers(configuration);
            (*node, self.statuses_read_at) = (Node { key, status: None, failure_count: 0 }, None);
        }
    }

    /// Returns once `timeout` has passed or the inbox has delivered anything.
    pub(super) fn wait(&self, timeout: Duration) -> Result<()> {
        match self.inbox.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => Err(ClientStopped),
            _ => Ok(()),
        }
    }

    fn list_other_keys(&self) -> Vec<PublicKey> {
        let own_key = self.endpoint.get_public_key();
        self.nodes.iter().map(|node| node.key).filter(|key| *key != own_key).collect()
    }

    /// Tells every node that this endpoint's key has archived the blocks up to `header`.
    pub fn acknowledge_header(&self, header: &Header) {
        let message = HistoryMessage::Archived { header: header.compute_id(&self.network_id) };
        self.list_other_keys().into_iter().for_each(|key| self.endpoint.send(Envelope::new(key, &message)));
    }

    /// Sends `query` to `keys`, and returns the results that arrive within `timeout`.
    fn send_query(
        &mut self,
        mut keys: Vec<PublicKey>,
        query: HistoryQuery,
        timeout: Duration,
    ) -> Result<Vec<(PublicKey, HistoryResult)>> {
        self.next_request_id += 1;
        let message = HistoryMessage::Query { request_id: self.next_request_id, query };
        keys.iter().for_each(|&key| self.endpoint.send(Envelope::new(key, &message)));
        let (deadline, mut results) = (Instant::now() + timeout, Vec::new());
        while !keys.is_empty() && Instant::now() < deadline {
            match self.inbox.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Some(envelope)) if keys.contains(&envelope.peer) => {
                    if let Ok(HistoryMessage::Result { request_id, result }) = envelope.decode()
                        && request_id == self.next_request_id
                    {
                        keys.retain(|key| *key != envelope.peer);
                        results.push((envelope.peer, result));
                    }
                }
                Ok(_) | Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(ClientStopped),
            }
        }
        Ok(results)
    }

    /// Asks every node what it holds. The result has `None` for each that does not answer.
    pub fn read_statuses(&mut self) -> Result<[Option<HistoryStatus>; SETTLEMENT_NODE_COUNT]> {
        self.update_statuses()?;
        if self.present_capability()? {
            self.update_statuses()?;
        }
        Ok(self.nodes.map(|node| node.status))
    }

    /// Returns whether any node lacked the capability.
    fn present_capability(&self) -> Result<bool> {
        let refusing_nodes = self.nodes.iter().filter(|node| node.status.is_some() && !node.is_source());
        let mut keys: Vec<_> = refusing_nodes.map(|node| node.key).collect();
        let Some(capability) = self.capability.clone().filter(|_| !keys.is_empty()) else { return Ok(false) };
        // A node answers the read only after it has verified the capability.
        let read = ReadRequest {
            request_id: 0,
            min_height: 1,
            max_wait_ms: 0,
            query: Query::State { keys: Vec::new() },
            held_header: None,
        };
        for request in [LedgerRequest::Authorize(vec![capability]), LedgerRequest::Read(read)] {
            keys.iter().for_each(|&key| self.endpoint.send(Envelope::new(key, &request)));
        }
        let deadline = Instant::now() + STATUS_TIMEOUT;
        while !keys.is_empty() && Instant::now() < deadline {
            match self.inbox.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Some(envelope)) => keys.retain(|key| *key != envelope.peer),
                Ok(None) | Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(ClientStopped),
            }
        }
        Ok(true)
    }

    fn update_statuses(&mut self) -> Result<()> {
        let results = self.send_query(self.list_other_keys(), HistoryQuery::Status, STATUS_TIMEOUT)?;
        for node in &mut self.nodes {
            node.status = results.iter().find_map(|result| match *result {
                (key, HistoryResult::Status(status)) if key == node.key => Some(status),
                _ => None,
            });
        }
        self.statuses_read_at = Some(Instant::now());
        Ok(())
    }

    /// Returns the number of nodes that have answered every query since the latest for their status.
    pub fn count_responsive_nodes(&self) -> usize {
        self.nodes.iter().filter(|node| node.is_source()).count()
    }

    /// Returns a height up to which some correct node has seen the proofs archived or has discarded them.
    pub fn get_pruned_height(&self) -> u64 {
        let mut heights = self.nodes.map(|node| node.status.map_or(0, |status| status.pruned_height));
        heights.sort_unstable();
        heights[SETTLEMENT_NODE_COUNT - 1 - SETTLEMENT_FAULT_BOUND]
    }

    /// Returns the responsive nodes in the order in which to ask them about `height`.
    fn list_sources(&mut self, height: u64) -> Result<Vec<usize>> {
        if self.statuses_read_at.is_none_or(|read_at| read_at.elapsed() >= STATUS_LIFETIME) {
            self.read_statuses()?;
        }
        let mut sources: Vec<_> =
            (0..SETTLEMENT_NODE_COUNT).filter(|&index| self.nodes[index].is_source()).collect();
        sources
            .sort_by_key(|&index| (self.nodes[index].failure_count, get_rank(get_pack_index(height), index)));
        Ok(sources)
    }

    /// Returns what `verify_result` makes of the answer of node `source`. `None` counts as that node's failure.
    fn fetch_from<T>(
        &mut self,
        source: usize,
        query: HistoryQuery,
        verify_result: impl FnOnce(HistoryResult) -> Option<T>,
    ) -> Result<Option<T>> {
        let results = self.send_query(vec![self.nodes[source].key], query, RESULT_TIMEOUT)?;
        let value = results.into_iter().next().and_then(|(_, result)| verify_result(result));
        let node = &mut self.nodes[source];
        match value {
            Some(_) => node.failure_count = 0,
            None => (node.status, node.failure_count) = (None, node.failure_count.saturating_add(1)),
        }
        Ok(value)
    }

    /// Returns verified blocks from `first_height` on, or none if no responsive node has the first.
    pub(super) fn fetch_blocks(
        &mut self,
        configuration: &Configuration,
        first_height: u64,
    ) -> Result<Vec<CertifiedBlock>> {
        for source in self.list_sources(first_height)? {
            let blocks = self.fetch_from(source, HistoryQuery::Blocks { first_height }, |result| {
                let HistoryResult::Blocks(mut blocks) = result else { return None };
                let is_valid = |&(block, height): &(&CertifiedBlock, u64)| {
                    block.certificate.header.height == height
                        && block.verify(configuration, &mut rand::rng()).is_ok()
                };
                let valid_count = blocks.iter().zip(first_height..).take_while(is_valid).count();
                let is_acceptable = valid_count > 0 || blocks.is_empty();
                blocks.truncate(valid_count);
                is_acceptable.then_some(blocks)
            })?;
            if let Some(blocks) = blocks.filter(|blocks| !blocks.is_empty()) {
                return Ok(blocks);
            }
        }
        Ok(Vec::new())
    }

    /// Returns the verified proofs of a prefix of `headers`, or none if no responsive node has those of the first.
    pub fn fetch_proofs(&mut self, headers: &[Header]) -> Result<Vec<BlockProofs>> {
        let Some(first_header) = headers.first() else { return Ok(Vec::new()) };
        let heights: Vec<u64> =
            headers.iter().take(MAX_HEIGHTS_PER_QUERY).map(|header| header.height).collect();
        let network_id = self.network_id;
        for source in self.list_sources(first_header.height)? {
            if self.nodes[source].status.is_some_and(|status| status.pruned_height >= first_header.height) {
                continue;
            }
            let query = HistoryQuery::Proofs { heights: heights.clone() };
            let proofs = self.fetch_from(source, query, |result| {
                let HistoryResult::Proofs(proofs) = result else { return None };
                let is_valid = proofs.len() <= headers.len()
                    && proofs
                        .iter()
                        .zip(headers)
                        .all(|(proofs, header)| proofs.is_input_of(header, &network_id));
                is_valid.then_some(proofs)
            })?;
            if let Some(proofs) = proofs.filter(|proofs| !proofs.is_empty()) {
                return Ok(proofs);
            }
        }
        Ok(Vec::new())
    }
}
