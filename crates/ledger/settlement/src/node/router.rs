//! Decodes inbound messages and passes each to its handler. Only committee members reach the replica directly.

use std::sync::Arc;

use anyhow::bail;
use tokio::sync::mpsc;
use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    Receipt,
    rpc::{LedgerRequest, LedgerResponse, ReadResult},
    wire::{Channel, DecodeError, Envelope},
};
use vireo_runtime::{LeaseTable, RegisterStore, Status, StatusRequest, WallClock};
use vireo_transport::TransportEvent;

use super::{
    Shared,
    changes::request_changes,
    ingress::Ingress,
    reads::{Read, ReadServices},
    snapshot_server::SnapshotServer,
};
use crate::{Input, NodeIndex, PeerMessage, Source, VoteReport, history::HistoryService};

pub(super) struct Router {
    pub shared: Arc<Shared>,
    pub ingress: Ingress,
    pub reads: ReadServices,
    pub history: HistoryService,
    pub registers: Arc<RegisterStore>,
    pub wall_clock: Arc<dyn WallClock>,
    pub leases: LeaseTable,
    pub snapshots: SnapshotServer,
    pub network_inputs: mpsc::Sender<Input>,
    pub vote_reports: mpsc::Sender<(NodeIndex, Digest, VoteReport)>,
    pub change_responses: mpsc::Sender<Vec<Arc<Receipt>>>,
}

impl Router {
    /// Returns only on a failure.
    pub async fn run(mut self, mut events: mpsc::Receiver<TransportEvent>) -> anyhow::Result<()> {
        while let Some(event) = events.recv().await {
            if let Some(response) = self.leases.handle_event(&event) {
                self.shared.endpoint.send(response);
            }
            match &event {
                TransportEvent::Connected(peer) => self.shared.access.handle_connect(&self.shared, *peer),
                TransportEvent::Disconnected(peer) => {
                    self.shared.access.handle_disconnect(&self.shared, peer)
                }
                TransportEvent::Message(_) => {}
            }
            let TransportEvent::Message(envelope) = event else { continue };
            match self.route_message(&envelope) {
                // The send fails only if the node is stopping.
                Ok(Some(input)) => drop(self.network_inputs.send(input).await),
                Ok(None) => {}
                Err(error) => tracing::debug!(peer = %envelope.peer, %error, "dropping a message"),
            }
        }
        bail!("the transport has stopped")
    }

    /// Handles `envelope`, or returns it as an input for the replica.
    fn route_message(&mut self, envelope: &Envelope) -> Result<Option<Input>, DecodeError> {
        let shared = &self.shared;
        let peer = (shared.configuration.settlement_nodes.iter().position(|key| *key == envelope.peer))
            .filter(|&index| index != shared.own_index);
        match (envelope.channel, peer) {
            (Channel::Status, _) => {
                envelope.decode::<StatusRequest>()?;
                let status = Status {
                    abstention: *shared.abstention.lock(),
                    ..Status::new(shared.is_ready(), Some(shared.get_certified_height()))
                        .with_disk_fault(shared.disk_health.get_fault())
                };
                shared.endpoint.send(Envelope::new(envelope.peer, &status));
            }
            (Channel::Register, _) => {
                let has_sponsor = shared.access.is_known(shared, &envelope.peer);
                let unix_time_ms = shared.clock_steps.read_time_ms(&*self.wall_clock);
                self.registers.handle_request(unix_time_ms, &shared.endpoint, envelope, has_sponsor)
            }
            (Channel::History, _) => self.history.handle_message(
                envelope,
                peer,
                shared.access.permits_blocks(shared, &envelope.peer),
            )?,
            (Channel::LedgerRequest, _) => {
                return Ok(self.route_request(envelope.peer, peer.is_some(), envelope.decode()?));
            }
            (Channel::LedgerResponse, Some(peer)) => match envelope.decode()? {
                LedgerResponse::Read { request_id, result } => {
                    let blocks = if let ReadResult::Blocks(blocks) = result { blocks } else { Vec::new() };
                    return Ok(Some(Input::CatchUpResponse { peer, request_id, blocks }));
                }
                // A dropped response is requested again.
                LedgerResponse::Changes { receipts, .. } if !receipts.is_empty() => {
                    drop(self.change_responses.try_send(receipts));
                }
                LedgerResponse::Changes { .. }
                | LedgerResponse::Submitted { .. }
                | LedgerResponse::Sending { .. } => {}
            },
            (Channel::SettlementPeer, Some(peer)) => match envelope.decode()? {
                PeerMessage::Replica(message) => return Ok(Some(Input::Message { peer, message })),
                PeerMessage::Submission(encoded) => {
                    return Ok(self.ingress.submit(Source::Peer(envelope.peer), encoded));
                }
                PeerMessage::GetSnapshotPart { index } => self.snapshots.submit(envelope.peer, index),
                PeerMessage::SnapshotPart { .. } => {}
                PeerMessage::GetSystemTime => {
                    shared.endpoint.send(Envelope::new(envelope.peer, &shared.clock_steps.create_response()))
                }
                PeerMessage::SystemTime { unix_time_ms } => {
                    shared.clock_steps.record_response(peer, unix_time_ms)
                }
                PeerMessage::GetVoteReport { epoch, .. }
                    if epoch != shared.configuration.get_current_epoch().number =>
                {
                    request_changes(&shared.endpoint, &shared.latest.get_configuration(), envelope.peer);
                }
                // A sealed node may have lost its votes too.
                PeerMessage::GetVoteReport { has_lost_votes: true, .. }
                    if shared.abstention.lock().is_some() => {}
                PeerMessage::GetVoteReport { nonce, .. } => {
                    let report = shared.vote_registry.create_report(
                        peer,
                        shared.is_voting(),
                        shared.get_certified_height(),
                    );
                    shared
                        .endpoint
                        .send(Envelope::new(envelope.peer, &PeerMessage::VoteReport { nonce, report }));
                }
                // The channel is closed once the node votes, and until then a dropped report is requested again.
                PeerMessage::VoteReport { nonce, report } => {
                    drop(self.vote_reports.try_send((peer, nonce, report)))
                }
            },
            _ => {}
        }
        Ok(None)
    }

    fn route_request(
        &mut self,
        sender: PublicKey,
        is_committee_member: bool,
        request: LedgerRequest,
    ) -> Option<Input> {
        let is_known = self.shared.access.is_known(&self.shared, &sender);
        match request {
            LedgerRequest::Submit(encoded) => {
                return self.ingress.submit(
                    if is_known { Source::KnownClient(sender) } else { Source::Client(sender) },
                    encoded,
                );
            }
            LedgerRequest::Authorize(capabilities) => {
                self.reads.submit_capabilities(sender, capabilities, is_known)
            }
            LedgerRequest::GetChanges { change_count } => {
                let response =
                    LedgerResponse::from_changes(&self.shared.latest.get_configuration(), change_count);
                self.shared.endpoint.send(Envelope::new(sender, &response));
            }
            LedgerRequest::Read(mut request) => {
                request.resolve_min_height(self.shared.store_reader.get_executed_height());
                let read = Read { reader: sender, request };
                if !self.shared.is_serving() && !is_committee_member {
                    read.send_result(&self.shared, ReadResult::Unavailable);
                } else {
                    self.reads.submit(read, is_known);
                }
            }
        }
        None
    }
}
