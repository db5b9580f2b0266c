//! Holds each result that lacks a proof until six nodes, and so a correct one, agree on it.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_protocol::{
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    rpc::{LedgerRequest, ReadRequest},
    wire::Outbox,
};

struct Confirmation<T> {
    request: LedgerRequest,
    expiry_ms: u64,
    unasked_nodes: BTreeSet<usize>,
    /// Includes the node that returned `value`.
    confirming_nodes: BTreeSet<usize>,
    value: T,
}

pub(crate) struct Confirmations<T> {
    /// By request id, and so oldest first.
    pending: BTreeMap<u64, Confirmation<T>>,
    /// The nodes that were first to confirm the latest result. The next request goes only to these, and clears the
    /// set, so a request that follows a failure goes to all.
    preferred_nodes: BTreeSet<usize>,
}

impl<T> Default for Confirmations<T> {
    fn default() -> Self {
        Self { pending: BTreeMap::new(), preferred_nodes: BTreeSet::new() }
    }
}

impl<T> Confirmations<T> {
    /// Sends `request` to other nodes than `source_index`, which has returned `value`.
    pub fn start_confirmation(
        &mut self,
        request: ReadRequest,
        expiry_ms: u64,
        source_index: usize,
        value: T,
        nodes: &[PublicKey],
        outbox: &mut Outbox,
    ) {
        let preferred_nodes = std::mem::take(&mut self.preferred_nodes);
        let (asked_nodes, unasked_nodes): (BTreeSet<_>, _) = (0..SETTLEMENT_NODE_COUNT)
            .filter(|index| *index != source_index)
            .partition(|index| preferred_nodes.is_empty() || preferred_nodes.contains(index));
        let (request_id, request) = (request.request_id, LedgerRequest::Read(request));
        outbox.broadcast(asked_nodes.into_iter().map(|index| nodes[index]), &request);
        let confirming_nodes = [source_index].into();
        self.pending
            .insert(request_id, Confirmation { request, expiry_ms, unasked_nodes, confirming_nodes, value });
    }

    pub fn is_pending(&self, request_id: u64) -> bool {
        self.pending.contains_key(&request_id)
    }

    /// Returns the value once it is confirmed. After a node fails to confirm it, all remaining nodes are asked.
    pub fn handle_answer(
        &mut self,
        request_id: u64,
        node_index: usize,
        is_confirmed: bool,
        nodes: &[PublicKey],
        outbox: &mut Outbox,
    ) -> Option<T> {
        let confirmation = self.pending.get_mut(&request_id)?;
        if !is_confirmed {
            let unasked_nodes = std::mem::take(&mut confirmation.unasked_nodes);
            outbox.broadcast(unasked_nodes.into_iter().map(|index| nodes[index]), &confirmation.request);
            return None;
        }
        confirmation.confirming_nodes.insert(node_index);
        if confirmation.confirming_nodes.len() <= SETTLEMENT_FAULT_BOUND {
            return None;
        }
        let confirmation = self.pending.remove(&request_id)?;
        self.preferred_nodes = confirmation.confirming_nodes;
        Some(confirmation.value)
    }

    pub fn handle_disconnect(&mut self, node_index: usize) {
        if self.preferred_nodes.contains(&node_index) {
            self.preferred_nodes.clear();
        }
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        while let Some(oldest) = self.pending.first_entry().filter(|oldest| now_ms >= oldest.get().expiry_ms)
        {
            oldest.remove();
        }
    }
}
