//! Openraft's requests to a peer.

use std::{sync::Arc, time::Duration};

use futures_util::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesOrdered},
};
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{Backoff, RPCOption},
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
    type_config::alias::{SnapshotOf, VoteOf},
};
use tokio::time::{Instant, sleep_until};
use vireo_runtime::measure_cpu_pressure;

use super::{
    applier::SnapshotData,
    link::{Link, REQUEST_TIMEOUT, RequestError},
    messages::{Request, Response},
    pacer::{FollowerPacer, compute_batch_interval},
    snapshot::SnapshotSender,
    types::{Entry, Types},
};

/// Replication sends no further request while this many, or this many bytes, await their responses.
const MAX_PIPELINED_REQUESTS: usize = 64;
const MAX_PIPELINED_BYTES: usize = 4 << 20;
/// The last delay repeats. A new connection resets the sequence.
const RETRY_DELAYS_MS: [u64; 6] = [10, 20, 50, 100, 200, 500];

type AppendResponse = Result<AppendResult<Types>, RPCError<Types>>;

impl From<RequestError> for RPCError<Types> {
    fn from(error: RequestError) -> Self {
        Unreachable::new(&error).into()
    }
}

#[derive(Clone)]
pub struct Network {
    pub link: Arc<Link>,
    pub snapshots: Arc<SnapshotSender>,
    pub pacer: Arc<FollowerPacer>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, peer_index: u8, _: &EmptyNode) -> PeerClient {
        PeerClient { network: self.clone(), peer_index }
    }
}

pub struct PeerClient {
    network: Network,
    peer_index: u8,
}

impl PeerClient {
    /// Sends `request` at once, and returns the size of its entries with the future of its response.
    fn send_entries(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> (usize, impl Future<Output = AppendResponse> + Send + use<>) {
        let (link, entries) =
            (&self.network.link, Vec::from_iter(request.entries.into_iter().map(Entry::from)));
        let byte_count = entries.iter().map(Entry::estimate_bytes).sum();
        // Heartbeats dial the peer. Repeated entries would only fill its queue.
        let response = (entries.is_empty() || link.is_connected(self.peer_index)).then(|| {
            let (previous_id, committed_id) =
                (request.prev_log_id.map(Into::into), request.leader_commit.map(Into::into));
            let request = Request::Append { vote: request.vote.into(), previous_id, entries, committed_id };
            link.send_request(self.peer_index, request, REQUEST_TIMEOUT)
        });
        let convert_response = async move {
            match response.ok_or(RequestError::Disconnected)?.await? {
                Response::Appended { last_id } => Ok(Ok(last_id.map(Into::into))),
                Response::Conflict { id, hint_ids } => {
                    let hint =
                        hint_ids.map(|ids| ConflictHint::new(ids.into_iter().map(Into::into).collect()));
                    Ok(Err(AppendError::Conflict { log_id: id.into(), hint }))
                }
                Response::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote.into()))),
                _ => Err(RequestError::UnexpectedResponse.into()),
            }
        };
        (byte_count, convert_response)
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let request = Request::Vote {
            vote: request.vote.into(),
            last_id: request.last_log_id.map(Into::into),
            transferring_vote: request.leadership_transfer_from.map(Into::into),
            is_pre_vote,
        };
        match self.network.link.send_request(self.peer_index, request, REQUEST_TIMEOUT).await? {
            Response::Vote { vote, is_granted, last_id } => Ok(VoteResponse {
                vote: vote.into(),
                vote_granted: is_granted,
                last_log_id: last_id.map(Into::into),
            }),
            _ => Err(RequestError::UnexpectedResponse.into()),
        }
    }
}

/// Sends requests without waiting for earlier responses, so that a commit takes one round trip however many overlap.
struct Pipeline<'a, S> {
    client: &'a PeerClient,
    requests: stream::Fuse<S>,
    responses: FuturesOrdered<BoxFuture<'static, (usize, AppendResponse)>>,
    pending_bytes: usize,
    has_sent_request: bool,
    /// Before this time, a second follower gets no further request. It is `None` while the peer catches up.
    next_batch_at: Option<Instant>,
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<'_, S> {
    async fn receive_response(&mut self) -> Option<AppendResponse> {
        loop {
            let has_capacity =
                self.responses.len() < MAX_PIPELINED_REQUESTS && self.pending_bytes < MAX_PIPELINED_BYTES;
            let (pacer, peer_index) = (&self.client.network.pacer, self.client.peer_index);
            // Openraft builds a request when it is polled, from all entries so far.
            let batch_time = self
                .next_batch_at
                .filter(|time| Instant::now() < *time && pacer.is_second_follower(peer_index));
            tokio::select! {
                biased;
                Some((byte_count, response)) = self.responses.next() => {
                    self.pending_bytes -= byte_count;
                    if let Ok(Ok(Some(last_id))) = response {
                        pacer.record_acknowledgement(peer_index, last_id.into());
                    }
                    return Some(response);
                }
                Some(request) = self.requests.next(), if has_capacity && batch_time.is_none() => self.send_request(request),
                () = async { sleep_until(batch_time.expect("the branch is enabled")).await }, if batch_time.is_some() => {}
                else => return None,
            }
        }
    }

    fn send_request(&mut self, request: AppendEntriesRequest<Types>) {
        // Openraft announces each commit in an empty request, which doubles the messages. No follower needs that before
        // the next entry or heartbeat.
        if std::mem::replace(&mut self.has_sent_request, true) && request.entries.is_empty() {
            return;
        }
        let is_current =
            request.entries.last().is_some_and(|entry| Some(entry.log_id) >= request.leader_commit);
        self.next_batch_at =
            is_current.then(|| Instant::now() + compute_batch_interval(measure_cpu_pressure()));
        let (byte_count, response) = self.client.send_entries(request);
        self.pending_bytes += byte_count;
        self.responses.push_back(response.map(move |response| (byte_count, response)).boxed());
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(&mut self, request: AppendEntriesRequest<Types>, _: RPCOption) -> AppendResponse {
        self.send_entries(request).1.await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendResponse>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (requests, responses) = (input.fuse(), FuturesOrdered::new());
        let pipeline = Pipeline {
            client: self,
            requests,
            responses,
            pending_bytes: 0,
            has_sent_request: false,
            next_batch_at: None,
        };
        let responses = stream::unfold(pipeline, |mut pipeline| async {
            Some((pipeline.receive_response().await?, pipeline))
        });
        std::future::ready(Ok(responses.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, true).await
    }

    /// Sends the present state, which is at least `_snapshot`. Openraft continues with the entries after `_snapshot`, and
    /// the follower skips those that it then has.
    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        _snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Network { link, snapshots, .. } = &self.network;
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = snapshots.send_snapshot(link, self.peer_index, vote.into()) => match result {
                Ok(peer_vote) => Ok(SnapshotResponse::new(peer_vote.into())),
                Err(error) => Err(Unreachable::new(&error).into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = Request::TransferLeadership {
            vote: (*request.from_leader()).into(),
            successor_index: *request.to_node_id(),
            last_id: request.last_log_id().map(|id| (*id).into()),
        };
        self.network.link.send_request(self.peer_index, request, REQUEST_TIMEOUT).await?;
        Ok(Ok(()))
    }

    fn backoff(&self) -> Option<Backoff> {
        let [.., max_delay_ms] = RETRY_DELAYS_MS;
        Some(Backoff::new(
            RETRY_DELAYS_MS.into_iter().chain(std::iter::repeat(max_delay_ms)).map(Duration::from_millis),
        ))
    }
}
