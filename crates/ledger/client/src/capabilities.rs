//! Presents the client's capabilities to each node, once for each connection.

use vireo_crypto::PublicKey;
use vireo_protocol::{
    limits::SETTLEMENT_NODE_COUNT,
    rpc::{LedgerRequest, MAX_CAPABILITIES_PER_REQUEST, ReadCapability},
    wire::Outbox,
};

#[derive(Default)]
pub(crate) struct Capabilities {
    capabilities: Vec<ReadCapability>,
    /// The length of the prefix of `capabilities` that each node has been sent.
    presented_counts: [usize; SETTLEMENT_NODE_COUNT],
}

impl Capabilities {
    /// A capability of the same grantor as the last one renews and replaces it.
    pub fn add_capability(&mut self, capability: ReadCapability) {
        self.capabilities.pop_if(|last| last.grantor == capability.grantor);
        self.presented_counts = self.presented_counts.map(|count| count.min(self.capabilities.len()));
        self.capabilities.push(capability);
    }

    /// Records that a node may have lost the capabilities.
    pub fn reset_node(&mut self, node_index: usize) {
        self.presented_counts[node_index] = 0;
    }

    /// Sends `node` the capabilities that it lacks.
    pub fn present_to_node(&mut self, node_index: usize, node: PublicKey, outbox: &mut Outbox) {
        let presented_count =
            std::mem::replace(&mut self.presented_counts[node_index], self.capabilities.len());
        for chunk in self.capabilities[presented_count..].chunks(MAX_CAPABILITIES_PER_REQUEST) {
            outbox.send(node, &LedgerRequest::Authorize(chunk.to_vec()));
        }
    }
}
