//! Answers the peers' requests, within the limits that the recovery protocol sets.

use std::sync::{Arc, OnceLock};

use openraft::{
    async_runtime::watch::WatchReceiver,
    raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest},
};
use parking_lot::Mutex;

use super::{
    Disk, Exit, Raft,
    handover::probe_uplink,
    link::{Link, LinkEvent, LinkReceiver, REQUEST_TIMEOUT},
    messages::{Refusal, Request, Response},
    recovery::Position,
    snapshot::SnapshotReceiver,
    types::EntryId,
};
use crate::{ExternalState, Obstacle, Reachability, ReplicaState, Status, StorageError, Uplink};

/// Which candidates this replica may vote for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum VoteGate {
    /// None, since an earlier process may have promised a leader its lease.
    Closed,
    /// Those whose last entry is at least this one.
    Minimum(Option<EntryId>),
    /// Any that Raft allows, including itself.
    Open,
}

pub struct Server {
    pub link: Arc<Link>,
    /// `None` if the directory is not converted.
    pub disk: Option<Disk>,
    /// Set once the recovery protocol has raised the vote.
    pub raft: OnceLock<Raft>,
    pub vote_gate: Mutex<VoteGate>,
    has_unconverted_entries: bool,
    external_state: Option<Arc<dyn ExternalState>>,
    uplink: Option<Arc<dyn Uplink>>,
    status: Arc<Mutex<Status>>,
    snapshots: SnapshotReceiver,
}

impl Server {
    pub fn new(
        link: Arc<Link>,
        disk: Option<Disk>,
        has_unconverted_entries: bool,
        external_state: Option<Arc<dyn ExternalState>>,
        uplink: Option<Arc<dyn Uplink>>,
        status: Arc<Mutex<Status>>,
    ) -> Self {
        let (raft, vote_gate, snapshots) =
            (OnceLock::new(), VoteGate::Closed.into(), SnapshotReceiver::default());
        Self {
            link,
            disk,
            raft,
            vote_gate,
            has_unconverted_entries,
            external_state,
            uplink,
            status,
            snapshots,
        }
    }

    pub fn get_position(&self) -> Position {
        let Some(Disk { raft_log, applier }) = &self.disk else {
            return Position { has_unconverted_entries: self.has_unconverted_entries, ..Position::default() };
        };
        let committed = applier.get_committed_state();
        Position {
            lineage: self.link.lineage,
            vote: raft_log.get_vote(),
            last_id: raft_log.get_last_id().max(committed.last_id),
            marked_voters: raft_log.find_marker(committed.last_id).unwrap_or(committed.marked_voters),
            has_unconverted_entries: false,
            is_recovered: *self.vote_gate.lock() == VoteGate::Open,
        }
    }

    /// Returns once a peer's packet shows that this replica must start over or stop.
    pub async fn serve_requests(self: Arc<Self>, mut receiver: LinkReceiver) -> Result<Exit, StorageError> {
        loop {
            let event = receiver.receive_event().await.ok_or(StorageError::Stopped)?;
            let (peer_index, id, lineage, request) = match event {
                LinkEvent::Request { peer_index, id, lineage, request } => (peer_index, id, lineage, request),
                LinkEvent::Connected { peer_index } => {
                    if let Some(raft) = self.raft.get().cloned() {
                        tokio::spawn(async move { raft.trigger().reset_backoff([peer_index]).await });
                    }
                    continue;
                }
                // The predecessor's clock was ahead.
                LinkEvent::Superseded(id) if self.raft.get().is_none() => {
                    return Ok(Exit::SupersedeProcess(id));
                }
                LinkEvent::Superseded(_) => {
                    return Err(StorageError::SupersededProcess { replica_index: self.link.replica_index });
                }
            };
            if lineage != self.link.lineage
                && !matches!(request, Request::GetPosition | Request::ExchangeState(_))
            {
                // Before Raft runs, the recovery protocol decides that.
                if let Some(lineage) = lineage.filter(|_| self.raft.get().is_some())
                    && self.get_position().must_adopt(&lineage)
                {
                    return Ok(Exit::AdoptLineage(lineage));
                }
                self.link.send_response(peer_index, id, Response::Refused(Refusal::OtherLineage));
                continue;
            }
            // Tasks start in the order of their spawning, so pipelined entries reach Raft in order.
            let server = self.clone();
            tokio::spawn(async move {
                // Whatever has failed reports its error itself.
                let response =
                    server.handle_request(request).await.unwrap_or(Response::Refused(Refusal::Stopping));
                server.link.send_response(peer_index, id, response);
            });
        }
    }

    fn exchange_state(&self, peer_state: &[u8]) -> Response {
        let state = self.external_state.as_ref().inspect(|state| state.merge_state(peer_state));
        Response::State(state.map(|state| state.read_state()).unwrap_or_default())
    }

    /// Returns a peer's position, after exchanging the external state with it if `is_first` is set.
    pub async fn fetch_position(&self, peer_index: u8, is_first: bool) -> Option<Position> {
        let send_request = |request| self.link.send_request(peer_index, request, REQUEST_TIMEOUT);
        if let Some(state) = self.external_state.as_ref().filter(|_| is_first) {
            let Ok(Response::State(peer_state)) =
                send_request(Request::ExchangeState(state.read_state())).await
            else {
                return None;
            };
            state.merge_state(&peer_state);
        }
        let Ok(Response::Position(position)) = send_request(Request::GetPosition).await else { return None };
        Some(position)
    }

    async fn handle_request(&self, request: Request) -> Result<Response, StorageError> {
        let (Some(raft), Some(disk)) = (self.raft.get(), &self.disk) else {
            return Ok(match request {
                Request::GetPosition => Response::Position(self.get_position()),
                Request::ExchangeState(state) => self.exchange_state(&state),
                _ => Response::Refused(Refusal::Recovering),
            });
        };
        let vote_gate = *self.vote_gate.lock();
        Ok(match request {
            Request::GetPosition => Response::Position(self.get_position()),
            Request::ExchangeState(state) => self.exchange_state(&state),
            Request::ProbeUplink(committee) => {
                let is_reachable = match self.uplink.clone().filter(|_| vote_gate == VoteGate::Open) {
                    Some(uplink) => probe_uplink(uplink, committee).await == Reachability::Reachable,
                    None => false,
                };
                Response::Uplink { is_reachable }
            }
            Request::AppendChunks { previous_id, chunks } => {
                Response::ChunksAppended { last_id: self.link.cache.receive_chunks(previous_id, chunks) }
            }
            Request::Append { vote, previous_id, entries, committed_id } => {
                let request = AppendEntriesRequest {
                    vote: vote.into(),
                    prev_log_id: previous_id.map(Into::into),
                    entries: entries.into_iter().map(Into::into).collect(),
                    leader_commit: committed_id.map(Into::into),
                };
                match raft.append_entries(request).await.map_err(StorageError::from_raft)? {
                    Ok(last_id) => Response::Appended { last_id: last_id.map(Into::into) },
                    Err(AppendError::HigherVote(vote)) => Response::HigherVote(vote.into()),
                    Err(AppendError::Conflict { log_id, hint }) => Response::Conflict {
                        id: log_id.into(),
                        hint_ids: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
                    },
                }
            }
            Request::Vote { vote, last_id, transferring_vote, is_pre_vote } => {
                if vote_gate == VoteGate::Closed
                    || matches!(vote_gate, VoteGate::Minimum(min_id) if last_id < min_id)
                {
                    return Ok(Response::Refused(Refusal::Recovering));
                }
                // Openraft grants it once the lease has expired, as after a stall of either replica. The request shows that
                // the two are connected, so the next heartbeat renews the lease or reveals a later term.
                let metrics = raft.server_metrics().borrow_watched().clone();
                if is_pre_vote && metrics.state.is_leader() {
                    return Ok(Response::Vote {
                        vote: metrics.vote.into(),
                        is_granted: false,
                        last_id: None,
                    });
                }
                let request = VoteRequest {
                    vote: vote.into(),
                    last_log_id: last_id.map(Into::into),
                    leadership_transfer_from: transferring_vote.map(Into::into),
                };
                let result =
                    if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
                let response = result.map_err(StorageError::from_raft)?;
                let last_id = response.last_log_id.map(Into::into);
                Response::Vote { vote: response.vote.into(), is_granted: response.vote_granted, last_id }
            }
            // A transfer starts an election even while elections are disabled.
            Request::TransferLeadership { .. } if vote_gate != VoteGate::Open => {
                Response::Refused(Refusal::Recovering)
            }
            Request::TransferLeadership { vote, successor_index, last_id } => {
                let request =
                    TransferLeaderRequest::new(vote.into(), successor_index, last_id.map(Into::into));
                // If the transfer is rejected, an ordinary election follows.
                _ = raft.handle_transfer_leader(request).await.map_err(StorageError::from_raft)?;
                Response::Accepted
            }
            Request::Snapshot { vote, transfer_id, step } => match disk.raft_log.get_vote() {
                // A deposed leader must not displace its successor's transfer.
                Some(own_vote) if own_vote > vote => Response::HigherVote(own_vote),
                _ => {
                    let response =
                        self.snapshots.handle_step(raft, &disk.applier, vote, transfer_id, step).await?;
                    if let Response::Refused(Refusal::InvalidSnapshot(reason)) = &response {
                        tracing::error!(reason, "refusing the leader's snapshot");
                        let mut status = self.status.lock();
                        if status.state == ReplicaState::Recovering {
                            status.obstacle = Some(Obstacle::InvalidSnapshot(reason.clone()));
                        }
                    }
                    response
                }
            },
        })
    }
}
