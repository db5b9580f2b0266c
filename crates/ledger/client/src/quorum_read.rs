//! Asks a quorum for its headers before a new client reports any state as complete.
//!
//! A new client holds no header, so one lagging or lying node could pass off any old state as the current one. Any
//! 11 nodes include a correct one that has signed the latest certified header, and that node answers only once it
//! has the certificate too: see [`ReadRequest::resolve_min_height`].

use std::collections::BTreeSet;

use vireo_crypto::PublicKey;
use vireo_protocol::{
    HeaderId,
    limits::SETTLEMENT_QUORUM,
    rpc::{LedgerRequest, Query, ReadRequest},
    wire::Outbox,
};

const RESEND_INTERVAL_MS: u64 = 250;
/// How long a node may wait for the certificate of its last executed block.
const MAX_WAIT_MS: u32 = 3_000;

pub(crate) struct QuorumRead {
    pub request_id: u64,
    pub resend_ms: u64,
    /// The indexes of the nodes that have answered with a valid certificate.
    responders: BTreeSet<usize>,
}

impl QuorumRead {
    pub fn new(request_id: u64) -> Self {
        Self { request_id, resend_ms: 0, responders: BTreeSet::new() }
    }

    /// Asks each node that has not answered, if that is due.
    pub fn advance(
        &mut self,
        now_ms: u64,
        nodes: &[PublicKey],
        held_header: Option<HeaderId>,
        outbox: &mut Outbox,
    ) {
        if now_ms < self.resend_ms {
            return;
        }
        self.resend_ms = now_ms + RESEND_INTERVAL_MS;
        let query = Query::Records { cursors: Vec::new(), max_record_count: 0, with_counts: true };
        let request = ReadRequest {
            request_id: self.request_id,
            min_height: 0,
            max_wait_ms: MAX_WAIT_MS,
            query,
            held_header,
        };
        let recipients = nodes.iter().enumerate().filter(|(index, _)| !self.responders.contains(index));
        outbox.broadcast(recipients.map(|(_, node)| *node), &LedgerRequest::Read(request));
    }

    pub fn has_responder(&self) -> bool {
        !self.responders.is_empty()
    }

    /// Returns whether a quorum has now answered.
    pub fn add_responder(&mut self, node_index: usize) -> bool {
        self.responders.insert(node_index);
        self.responders.len() >= SETTLEMENT_QUORUM
    }
}
