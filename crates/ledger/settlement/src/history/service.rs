//! Starts a node's history threads, and answers the queries of peers, archivers and auditors.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    time::Duration,
};

use vireo_crypto::PublicKey;
use vireo_metrics::Report;
use vireo_protocol::{
    Configuration,
    rpc::{Query, ReadResult},
    wire::{DecodeError, Envelope},
};
use vireo_store::{Backfill, MAX_RESULT_BYTES, StoreReader};
use vireo_transport::Endpoint;

use super::{
    BlockProofs, ClientStopped, HistoryClient, HistoryStatus, Pack, ProofStore,
    acknowledgements::Acknowledgements,
    backfill::run_backfill,
    message::{HistoryMessage, HistoryQuery, HistoryResult, MAX_HEIGHTS_PER_QUERY},
    pack_replication::run_pack_replication,
    packs::HEIGHTS_PER_PACK,
};
use crate::{
    NodeIndex,
    node::{PendingProofs, Threads},
};

/// The capacity of each thread's queue. A message that does not fit is dropped, and its sender times out.
const QUEUE_CAPACITY: usize = 256;
/// A larger message that is not an answer from a peer is dropped before it is decoded.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// How often the node looks for an acknowledged header that it lacks.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(200);

/// What the history threads share.
pub(crate) struct HistoryContext {
    pub(super) configuration: Arc<Configuration>,
    pub(super) own_index: NodeIndex,
    pub(super) endpoint: Endpoint,
    pub(super) store: StoreReader,
    pub(super) pending: Arc<PendingProofs>,
    pub(super) proofs: Arc<ProofStore>,
    /// The number of packs that the backfill may complete, since the pending log has nothing to add to them.
    pub(super) filed_count: AtomicU64,
    /// The number of packs of which no peer can hold anything that this node's share lacks.
    examined_count: AtomicU64,
    /// Set once the store has caught up after the node's start.
    pub(super) caught_up: OnceLock<()>,
    /// The number of packs that were certified at that time.
    pub(super) required_count: OnceLock<u64>,
}

impl HistoryContext {
    pub fn new(
        configuration: Arc<Configuration>,
        own_index: NodeIndex,
        endpoint: Endpoint,
        store: StoreReader,
        pending: Arc<PendingProofs>,
        proofs: Arc<ProofStore>,
    ) -> Self {
        Self {
            configuration,
            own_index,
            endpoint,
            store,
            pending,
            proofs,
            filed_count: 0.into(),
            examined_count: 0.into(),
            caught_up: OnceLock::new(),
            required_count: OnceLock::new(),
        }
    }

    pub(super) fn get_certified_height(&self) -> u64 {
        self.store.get_certificate().map_or(0, |certificate| certificate.header.height)
    }

    pub(super) fn set_examined_count(&self, count: u64) {
        self.examined_count.store(count, Relaxed);
    }

    pub(super) fn list_peers(&self) -> impl Iterator<Item = PublicKey> {
        let own_key = self.endpoint.get_public_key();
        self.configuration.settlement_nodes.into_iter().filter(move |key| *key != own_key)
    }

    /// Returns the proofs of a certified `height` from the pending log or else from a pack. They are not verified.
    pub(super) fn read_proofs(&self, height: u64) -> anyhow::Result<Option<BlockProofs>> {
        if self.pending.has_any_block(height..=height)
            && let Some(header) = self.store.read_header(height)?
            && let Some(proofs) = self.pending.read_proofs(&header)?
        {
            return Ok(Some(proofs));
        }
        // Five other nodes hold the pack, so a damaged one is no reason to stop.
        Ok(Pack::read_height(self.proofs.get_directory(), height).unwrap_or_else(|error| {
            tracing::error!(height, "cannot read a pack: {:#}", anyhow::Error::from(error));
            None
        }))
    }

    /// Returns whether the node holds every receipt, and every proof of its share that still exists.
    pub fn has_backfilled(&self) -> bool {
        self.store.find_missing_height().is_none()
            && self.required_count.get().is_some_and(|&count| self.examined_count.load(Relaxed) >= count)
    }

    pub fn report_metrics(&self, report: &mut Report) {
        let HistoryStatus { receipt_height, proof_height, pruned_height, .. } =
            self.get_status(&self.endpoint.get_public_key(), true);
        report.add_gauge(
            "vireo_history_receipt_height",
            "The node serves every receipt up to here",
            receipt_height,
        );
        report.add_gauge(
            "vireo_history_proof_height",
            "The node holds its share of the proofs up to here",
            proof_height,
        );
        report.add_gauge(
            "vireo_history_pruned_height",
            "The proofs up to here are archived or discarded",
            pruned_height,
        );
    }

    fn get_status(&self, requester: &PublicKey, is_reader_authorized: bool) -> HistoryStatus {
        let certified_height = self.get_certified_height();
        HistoryStatus {
            certified_height,
            receipt_height: self.store.find_missing_height().map_or(certified_height, |height| height - 1),
            proof_height: self.proofs.get_backfilled_count() * HEIGHTS_PER_PACK,
            pruned_height: self.proofs.get_pruned_count() * HEIGHTS_PER_PACK,
            is_archiver_known: self.proofs.is_archiver(requester),
            is_reader_authorized,
        }
    }

    fn answer_query(&self, requester: &PublicKey, query: HistoryQuery) -> anyhow::Result<HistoryResult> {
        Ok(match query {
            HistoryQuery::Status => HistoryResult::Status(self.get_status(requester, true)),
            HistoryQuery::Blocks { first_height } => {
                match self.store.answer_query(&Query::Blocks { first_height })? {
                    Some(ReadResult::Blocks(blocks)) => HistoryResult::Blocks(blocks),
                    _ => HistoryResult::Blocks(Vec::new()),
                }
            }
            HistoryQuery::Proofs { heights } => {
                let (mut results, mut byte_count) = (Vec::new(), 0);
                for height in heights.into_iter().take(MAX_HEIGHTS_PER_QUERY) {
                    let Some(proofs) = self.read_proofs(height)? else { break };
                    byte_count += borsh::object_length(&proofs)?;
                    if byte_count > MAX_RESULT_BYTES && !results.is_empty() {
                        break;
                    }
                    results.push(proofs);
                }
                HistoryResult::Proofs(results)
            }
        })
    }

    fn send_result(&self, requester: PublicKey, request_id: u64, result: HistoryResult) {
        self.endpoint.send(Envelope::new(requester, &HistoryMessage::Result { request_id, result }));
    }

    fn serve_requests(&self, requests: &Receiver<(PublicKey, HistoryMessage)>) -> anyhow::Result<()> {
        let mut acknowledgements = Acknowledgements::default();
        loop {
            let request = match acknowledgements.is_empty() {
                true => requests.recv().map_err(RecvTimeoutError::from),
                false => requests.recv_timeout(ACKNOWLEDGEMENT_INTERVAL),
            };
            match request {
                Ok((sender, HistoryMessage::Query { request_id, query })) => {
                    self.send_result(sender, request_id, self.answer_query(&sender, query)?);
                }
                Ok((sender, HistoryMessage::Archived { header })) if self.proofs.is_archiver(&sender) => {
                    acknowledgements.insert_header(sender, header);
                }
                Ok(_) | Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            let read_header = |height| {
                let certificate = self.store.read_certificate(height)?;
                Ok(certificate.map(|own| own.header.compute_id(self.configuration.get_network_id())))
            };
            for (archiver, height) in acknowledgements.take_confirmed_heights(read_header)? {
                self.proofs.acknowledge_height(&archiver, height)?;
            }
        }
    }
}

/// The threads end once every clone is dropped.
#[derive(Clone)]
pub(crate) struct HistoryService {
    context: Arc<HistoryContext>,
    requests: SyncSender<(PublicKey, HistoryMessage)>,
    pack_replication: SyncSender<Option<(u64, NodeIndex)>>,
    backfill: SyncSender<Option<Envelope>>,
}

impl HistoryService {
    /// `receipts` is the part of the store that lacks the blocks before its snapshot, if there is one.
    pub fn start(
        threads: &Threads,
        context: Arc<HistoryContext>,
        receipts: Option<Backfill>,
    ) -> anyhow::Result<Self> {
        let (requests, request_receiver) = sync_channel(QUEUE_CAPACITY);
        threads.spawn("history", {
            let context = context.clone();
            move || context.serve_requests(&request_receiver)
        })?;
        let ((pack_replication, reports), (backfill, inbox)) =
            (sync_channel(QUEUE_CAPACITY), sync_channel(QUEUE_CAPACITY));
        threads.spawn("pack-replication", {
            let (context, backfill) = (context.clone(), backfill.clone());
            move || run_pack_replication(&context, &reports, &backfill)
        })?;
        threads.spawn("backfill", {
            let context = context.clone();
            let client = HistoryClient::new(&context.configuration, context.endpoint.clone(), inbox);
            move || match run_backfill(&context, client, receipts) {
                Err(error) if error.is::<ClientStopped>() => Ok(()),
                result => result,
            }
        })?;
        Ok(Self { requests, context, pack_replication, backfill })
    }

    pub fn notify_caught_up(&self) {
        self.context.caught_up.get_or_init(|| ());
        let _ = self.pack_replication.try_send(None);
    }

    /// Wakes the replication thread if the certified height has passed the end of a pack since `previous_height`.
    pub fn notify_certified(&self, previous_height: u64, height: u64) {
        if previous_height / HEIGHTS_PER_PACK < height / HEIGHTS_PER_PACK {
            // If the queue is full, that thread is awake.
            let _ = self.pack_replication.try_send(None);
        }
    }

    /// `peer` is the index of the sender, if it is another settlement node. Without `is_authorized`, every query is
    /// answered with the status.
    pub fn handle_message(
        &self,
        envelope: &Envelope,
        peer: Option<NodeIndex>,
        is_authorized: bool,
    ) -> Result<(), DecodeError> {
        let sender = envelope.peer;
        let message = (envelope.payload.len() <= MAX_REQUEST_BYTES).then(|| envelope.decode()).transpose()?;
        match (message, peer) {
            (None | Some(HistoryMessage::Result { .. }), Some(_)) => {
                _ = self.backfill.try_send(Some(envelope.clone()))
            }
            (Some(HistoryMessage::PackFiled { index }), Some(peer)) => {
                _ = self.pack_replication.try_send(Some((index, peer)))
            }
            (Some(HistoryMessage::Query { request_id, query }), _)
                if !is_authorized || matches!(query, HistoryQuery::Status) =>
            {
                self.context.send_result(
                    sender,
                    request_id,
                    HistoryResult::Status(self.context.get_status(&sender, is_authorized)),
                );
            }
            (Some(message @ (HistoryMessage::Query { .. } | HistoryMessage::Archived { .. })), _)
                if is_authorized =>
            {
                _ = self.requests.try_send((sender, message));
            }
            _ => {}
        }
        Ok(())
    }
}
