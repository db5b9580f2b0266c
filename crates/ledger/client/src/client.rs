//! Schedules reads over the settlement nodes, and replaces a node that is slow or faulty.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_protocol::{
    CertifiedHeader, ChangeError, Configuration, EncodedSubmission, Header, HeldHeader, Receipt, StopReason,
    Stream,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::{
        Assertion, Cursor, LedgerRequest, LedgerResponse, Query, ReadAttempt, ReadCapability, ReadPacer,
        ReadRequest, ReadResult,
    },
    wire::{Channel, Envelope, Outbox},
};

use crate::{
    LedgerUpdate, ReadError, SubmissionOutcome, VerifiedRead,
    backlog::Backlog,
    capabilities::Capabilities,
    confirmations::Confirmations,
    nodes::NodeSelector,
    quorum_read::QuorumRead,
    stall_check::StallCheck,
    submissions::Submissions,
    subscription::Subscription,
    verifier::{ResponseError, Verifier},
};

/// The least time that a node may take, beyond its permitted wait, before another is asked.
const RESPONSE_TIMEOUT_MS: u64 = 300;
/// The least time for which [`LedgerClient::read`] keeps trying, and for which a result awaits its confirmation.
const READ_TIMEOUT_MS: u64 = 10_000;
/// The unanswered requests above which the oldest are forgotten. Their responses are accepted however late until then.
const MAX_LATE_REQUESTS: usize = 1_024;
/// The least time between two requests for one purpose, unless the first returned something new.
const RETRY_DELAY_MS: u64 = 50;
const MAX_RECORDS_PER_READ: u32 = 4_096;

#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// How long a node may hold a read open. It bounds the time to notice that the node has stopped.
    pub max_wait_ms: u32,
    /// The interval between audits, which are reads of record counts from a random node.
    pub audit_interval_ms: u64,
    /// The least time between two polls. Several blocks then share one response.
    pub poll_interval_ms: u64,
    /// A second node is polled too once no record has arrived or been announced for this long, since the first may have stalled.
    /// See `journal/bug-short-windows-of-late-readers.md`.
    pub backup_poll_delay_ms: Option<u64>,
}

impl ClientOptions {
    pub fn for_gateway() -> Self {
        Self {
            max_wait_ms: 400,
            audit_interval_ms: 700,
            poll_interval_ms: 0,
            backup_poll_delay_ms: Some(150),
        }
    }

    pub fn for_venue() -> Self {
        Self { max_wait_ms: 700, audit_interval_ms: 2_000, poll_interval_ms: 100, backup_poll_delay_ms: None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    /// The long poll that follows the subscribed streams.
    Poll,
    /// The same at another node. See [`ClientOptions::backup_poll_delay_ms`].
    BackupPoll,
    Audit,
    /// A range of the [`Backlog`], by its first sequence.
    Range(u64),
    /// A call of [`LedgerClient::read`], by the id that it returned.
    Read(u64),
}

impl Purpose {
    /// Reads have their own pacer, since the short responses to polls say nothing about large ones.
    fn get_pacer_index(self) -> usize {
        matches!(self, Self::Read(_)).into()
    }
}

/// Something that the client needs to read, for as long as it needs it.
struct Task {
    node_index: usize,
    /// When to send the next request. If one is outstanding, this is its timeout.
    due_ms: u64,
    outstanding_request_id: Option<u64>,
    read: Option<Read>,
}

/// The state of a [`Purpose::Read`].
struct Read {
    query: Query,
    started_ms: u64,
    /// The indexes of the nodes that have answered [`ReadResult::Unauthorized`].
    refusing_nodes: BTreeSet<usize>,
    /// For a read that goes to every node, the height that each has answered.
    answered_heights: Option<BTreeMap<usize, u64>>,
}

impl Read {
    /// Returns the result once enough nodes have answered. `latest_header` is the highest that the client has verified.
    fn add_answer(
        &mut self,
        attempt: &ReadAttempt,
        answer: VerifiedRead,
        latest_header: Option<Header>,
    ) -> Option<VerifiedRead> {
        match (&mut self.answered_heights, answer) {
            (Some(heights), VerifiedRead::State { header, values }) => {
                heights.insert(attempt.node_index, header.height);
                let header = latest_header.filter(|_| heights.len() >= SETTLEMENT_QUORUM)?;
                Some(VerifiedRead::State { header, values })
            }
            (Some(heights), VerifiedRead::Locate { first_height }) => {
                heights.insert(attempt.node_index, first_height);
                let mut heights = Vec::from_iter(heights.values().copied());
                heights.sort_unstable();
                // The sixth highest is not above a correct node's. Among a quorum's it is not below one either, which
                // only saves work.
                let first_height = *heights.iter().nth_back(SETTLEMENT_FAULT_BOUND)?;
                (heights.len() >= SETTLEMENT_QUORUM || attempt.sent_ms > self.started_ms)
                    .then_some(VerifiedRead::Locate { first_height })
            }
            (_, answer) => Some(answer),
        }
    }
}

struct SentRequest {
    purpose: Purpose,
    attempt: ReadAttempt,
    request: ReadRequest,
}

pub struct LedgerClient {
    /// The requests that the embedding core has yet to take.
    requests: Outbox,
    request_channel: Channel,
    capabilities: Capabilities,
    confirmations: Confirmations<(SentRequest, ReadResult)>,
    /// The node to ask for changes at the next [`LedgerClient::advance`].
    change_source: Option<PublicKey>,
    stall_check: StallCheck,
    /// Whether the driver has yet to receive the configuration, with its addresses.
    is_configuration_new: bool,
    options: ClientOptions,
    rng: ChaCha12Rng,
    nodes: NodeSelector,
    /// By [`Purpose::get_pacer_index`].
    pacers: [ReadPacer; 2],
    verifier: Verifier,
    subscription: Subscription,
    /// While it exists, there are no polls.
    backlog: Option<Backlog>,
    min_backlog_length: u64,
    submissions: Submissions,
    /// Audits start when it ends.
    quorum_read: Option<QuorumRead>,
    tasks: BTreeMap<Purpose, Task>,
    sent_requests: BTreeMap<u64, SentRequest>,
    next_id: u64,
    /// Once it is set, the client delivers nothing more.
    stop_reason: Option<StopReason>,
}

impl LedgerClient {
    /// `seed` must be unpredictable to settlement nodes, and fresh for each process.
    pub fn new(configuration: Arc<Configuration>, seed: &Secret, options: ClientOptions) -> Self {
        let mut rng = ChaCha12Rng::from_seed(*seed.derive_secret("vireo/ledger-client", &()).expose_bytes());
        let mut client = Self {
            stall_check: StallCheck::new(options.audit_interval_ms, configuration.get_change_count() > 0),
            verifier: Verifier::new(configuration, ChaCha12Rng::from_rng(&mut rng)),
            // A random first id keeps a response to an earlier process from matching a request of this one.
            next_id: u64::from(rand::RngExt::random::<u32>(&mut rng)) << 31,
            requests: Outbox::default(),
            request_channel: Channel::LedgerRequest,
            capabilities: Capabilities::default(),
            confirmations: Confirmations::default(),
            change_source: None,
            is_configuration_new: false,
            options,
            rng,
            nodes: NodeSelector::default(),
            pacers: [u64::from(options.max_wait_ms) + RESPONSE_TIMEOUT_MS; 2].map(ReadPacer::new),
            subscription: Subscription::default(),
            backlog: None,
            min_backlog_length: u64::MAX,
            submissions: Submissions::default(),
            quorum_read: None,
            tasks: BTreeMap::new(),
            sent_requests: BTreeMap::new(),
            stop_reason: None,
        };
        client.quorum_read = Some(QuorumRead::new(client.allocate_id()));
        client
    }

    /// Sends every later request under the process's anonymous transport key, and not under its published one.
    /// It drops the capabilities, which are bound to the latter.
    pub fn use_anonymous_key(&mut self) {
        self.capabilities = Capabilities::default();
        self.request_channel = Channel::AnonymousLedgerRequest;
    }

    /// Reads a stream from several nodes at once if it lacks at least `min_backlog_length` records. They are then
    /// delivered before the other streams' records of the same blocks.
    pub fn enable_range_reads(&mut self, min_backlog_length: u64) {
        self.min_backlog_length = min_backlog_length;
    }

    /// Reads only from a chain that has `header`, which an earlier process has verified.
    pub fn require_header(&mut self, header: HeldHeader) {
        self.verifier.hold_header(header);
        self.check_held_header();
    }

    /// Makes later reads no older than `header`, which an earlier process has verified under this configuration.
    pub fn restore_header(&mut self, header: Header) {
        self.verifier.record_header(0, header);
        self.check_held_header();
    }

    /// Adds the rights of a capability for the client's transport key. That key's own rights need none.
    pub fn add_capability(&mut self, capability: ReadCapability) {
        self.capabilities.add_capability(capability);
    }

    /// Follows a stream from `cursor` on. At most `MAX_CURSORS_PER_READ` streams can be followed.
    pub fn subscribe(&mut self, cursor: Cursor) {
        self.subscription.add_cursor(cursor);
        if self.backlog.take().is_some() {
            self.tasks.retain(|purpose, _| !matches!(purpose, Purpose::Range(_)));
            self.sent_requests.retain(|_, sent| !matches!(sent.purpose, Purpose::Range(_)));
        }
        self.add_task(0, Purpose::Poll, None);
    }

    /// Follows [`Stream::Changes`], so that a change arrives with its block rather than with the next audit.
    pub fn subscribe_to_changes(&mut self) {
        let sequence = self.get_configuration().get_change_count().into();
        self.subscribe(Cursor { stream: Stream::Changes, sequence });
    }

    /// Sends `submission` to every node until a [`LedgerUpdate::Submission`] reports the returned digest.
    pub fn submit(&mut self, now_ms: u64, submission: EncodedSubmission, outbox: &mut Outbox) -> Digest {
        let nodes = &self.verifier.configuration.settlement_nodes;
        let digest = self.submissions.submit(now_ms, submission, nodes, &mut self.requests);
        self.flush_requests(outbox);
        digest
    }

    /// Starts a read that a [`LedgerUpdate::Read`] with the returned id answers.
    ///
    /// The result is no older than any header that the client holds now.
    pub fn read(&mut self, now_ms: u64, query: Query, outbox: &mut Outbox) -> u64 {
        let is_broadcast = matches!(query, Query::Locate(_));
        self.start_read(now_ms, query, is_broadcast, outbox)
    }

    /// Like [`Self::read`] of no state key, but the header is no older than any that is certified now. It needs a quorum.
    pub fn read_latest_header(&mut self, now_ms: u64, outbox: &mut Outbox) -> u64 {
        self.start_read(now_ms, Query::State { keys: Vec::new() }, true, outbox)
    }

    fn start_read(&mut self, now_ms: u64, query: Query, is_broadcast: bool, outbox: &mut Outbox) -> u64 {
        let (read_id, answered_heights) = (self.allocate_id(), is_broadcast.then(BTreeMap::new));
        let read = Read { query, started_ms: now_ms, refusing_nodes: BTreeSet::new(), answered_heights };
        self.add_task(now_ms, Purpose::Read(read_id), Some(read));
        self.send_request(now_ms, Purpose::Read(read_id));
        self.flush_requests(outbox);
        read_id
    }

    /// Sends `query` to every node once, and returns the request id. The caller takes
    /// the responses from its own messages, and verifies them.
    pub fn broadcast_query(&mut self, query: Query, outbox: &mut Outbox) -> u64 {
        let (request_id, min_height) = (self.allocate_id(), self.verifier.get_height());
        let request = self.create_request(request_id, min_height, query);
        self.requests.broadcast(self.verifier.configuration.settlement_nodes, &LedgerRequest::Read(request));
        self.flush_requests(outbox);
        request_id
    }

    /// Brings the next [`LedgerUpdate::Complete`] forward, for a caller that waits for one.
    pub fn request_audit(&mut self, now_ms: u64) {
        if let Some(task) =
            self.tasks.get_mut(&Purpose::Audit).filter(|task| task.outstanding_request_id.is_none())
        {
            task.due_ms = task.due_ms.min(now_ms + RETRY_DELAY_MS);
        }
    }

    /// After a value, the client handles no further response.
    pub fn get_stop_reason(&self) -> Option<StopReason> {
        self.stop_reason
    }

    /// Returns the genesis file with every change up to [`Self::get_header`], and possibly later ones.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.verifier.configuration
    }

    /// Returns the highest header that the client has verified.
    pub fn get_header(&self) -> Option<&Header> {
        self.verifier.get_latest().map(|(header, _)| header)
    }

    /// Returns the highest header that this process or an earlier one has verified.
    pub fn get_held_header(&self) -> Option<HeldHeader> {
        self.verifier.held_header
    }

    /// Makes later reads no older than the header of `other`, which is a client of the same network.
    pub fn adopt_header(&mut self, other: &Self) {
        if let Some(&(header, received_ms)) = other.verifier.get_latest() {
            self.verifier.record_header(received_ms, header);
        }
    }

    /// Returns the highest certified ledger time, plus the time since it arrived.
    ///
    /// The addition is capped at what an audit interval can hide, since ledger time stops during a halt.
    pub fn estimate_ledger_time_ms(&self, now_ms: u64) -> u64 {
        let max_addition_ms =
            self.options.audit_interval_ms + self.verifier.configuration.parameters.max_time_step_ms;
        let estimate = |(header, received_ms): &(Header, u64)| {
            header.ledger_time_ms + now_ms.saturating_sub(*received_ms).min(max_addition_ms)
        };
        self.verifier.get_latest().map_or(0, estimate)
    }

    /// Handles a message on `Channel::LedgerResponse`. It ignores one from any other peer than a settlement node.
    pub fn handle_message(&mut self, now_ms: u64, envelope: &Envelope) -> Vec<LedgerUpdate> {
        let response = envelope.decode();
        response.map(|response| self.handle_response(now_ms, &envelope.peer, response)).unwrap_or_default()
    }

    /// Returns whether `response` answers a read or a submission that this client still waits for.
    pub fn expects_response(&self, response: &LedgerResponse) -> bool {
        match response {
            LedgerResponse::Submitted { digest, .. } => self.submissions.is_pending(digest),
            &LedgerResponse::Read { request_id, .. } => {
                self.sent_requests.contains_key(&request_id)
                    || self.confirmations.is_pending(request_id)
                    || self.is_quorum_read(request_id)
            }
            LedgerResponse::Sending { request_id } => self.sent_requests.contains_key(request_id),
            LedgerResponse::Changes { .. } => false,
        }
    }

    /// Like [`Self::handle_message`], for a caller that has decoded the message.
    pub fn handle_response(
        &mut self,
        now_ms: u64,
        peer: &PublicKey,
        response: LedgerResponse,
    ) -> Vec<LedgerUpdate> {
        let mut updates = Vec::new();
        let Some(node_index) = self.find_node(peer).filter(|_| self.stop_reason.is_none()) else {
            return updates;
        };
        self.nodes.record_response(node_index);
        match response {
            LedgerResponse::Submitted { digest, status } => {
                let outcome = self.submissions.handle_status(node_index, digest, status);
                updates.extend(outcome.map(|outcome| LedgerUpdate::Submission { digest, outcome }));
            }
            LedgerResponse::Read { request_id, mut result } => {
                if let ReadResult::Fork(certificate) = &result {
                    self.handle_fork(node_index, request_id, certificate);
                    result = ReadResult::Unavailable;
                }
                if result == ReadResult::Unauthorized {
                    self.capabilities.reset_node(node_index);
                }
                if self.is_quorum_read(request_id) {
                    self.handle_quorum_read_result(now_ms, node_index, &result);
                } else if self.confirmations.is_pending(request_id) {
                    self.handle_confirmation(now_ms, node_index, request_id, &result, &mut updates);
                } else {
                    self.handle_result(now_ms, node_index, request_id, result, &mut updates);
                }
            }
            LedgerResponse::Changes { receipts, change_count } => {
                updates.extend(self.apply_changes(now_ms, node_index, receipts, change_count));
            }
            // A second copy would only delay the first. If it never arrives, the next audit replaces the node.
            LedgerResponse::Sending { request_id } => {
                if let Some(poll) = self.tasks.get(&Purpose::Poll)
                    && (poll.node_index, poll.outstanding_request_id) == (node_index, Some(request_id))
                    && self.tasks.contains_key(&Purpose::BackupPoll)
                {
                    self.postpone_backup_poll(now_ms, poll.due_ms.saturating_sub(now_ms));
                }
            }
        }
        updates
    }

    pub fn handle_disconnect(&mut self, now_ms: u64, peer: &PublicKey) {
        let Some(node_index) = self.find_node(peer) else { return };
        self.nodes.record_silence(now_ms, node_index);
        self.capabilities.reset_node(node_index);
        self.confirmations.handle_disconnect(node_index);
        for task in self.tasks.values_mut().filter(|task| task.node_index == node_index) {
            if task.outstanding_request_id.is_some() {
                task.due_ms = task.due_ms.min(now_ms + RETRY_DELAY_MS);
            }
        }
    }

    /// Sends due requests and reports timeouts. The embedding core calls it from its own `advance`.
    pub fn advance(&mut self, now_ms: u64, outbox: &mut Outbox) -> Vec<LedgerUpdate> {
        outbox.stop_reason = outbox.stop_reason.or(self.stop_reason);
        if self.stop_reason.is_some() || self.get_next_deadline_ms().is_none_or(|due_ms| now_ms < due_ms) {
            return Vec::new();
        }
        if std::mem::take(&mut self.is_configuration_new) {
            outbox.configuration = Some(self.verifier.configuration.clone());
        }
        let request = LedgerRequest::GetChanges { change_count: self.get_configuration().get_change_count() };
        if let Some(node) = self.change_source.take() {
            self.requests.send(node, &request);
        }
        if self.stall_check.advance(now_ms, self.verifier.get_height()) {
            self.requests.broadcast(self.verifier.configuration.settlement_nodes, &request);
        }
        let expired_digests = self
            .submissions
            .advance(now_ms, &self.verifier.configuration.settlement_nodes, &mut self.requests)
            .into_iter();
        let outcome = SubmissionOutcome::TimedOut;
        let mut updates: Vec<_> = expired_digests
            .map(|digest| LedgerUpdate::Submission { digest, outcome: outcome.clone() })
            .collect();
        if let Some(quorum_read) = &mut self.quorum_read {
            let nodes = &self.verifier.configuration.settlement_nodes;
            quorum_read.advance(now_ms, nodes, self.verifier.get_held_header(), &mut self.requests);
        }
        let due_tasks = self.tasks.iter().filter(|(_, task)| task.due_ms <= now_ms);
        for purpose in due_tasks.map(|(purpose, _)| *purpose).collect::<Vec<_>>() {
            let timeout_ms = self.compute_read_timeout_ms(purpose);
            match (purpose, &self.tasks[&purpose].read) {
                (Purpose::Read(request_id), Some(read)) if now_ms >= read.started_ms + timeout_ms => {
                    self.tasks.remove(&purpose);
                    let result = Err(ReadError::Timeout { timeout_ms });
                    updates.push(LedgerUpdate::Read { request_id, result });
                }
                // It would only duplicate the pages of a backlog, on a link that may be slow.
                (Purpose::BackupPoll, _) if !self.subscription.is_current() => {
                    self.postpone_backup_poll(now_ms, 0)
                }
                (Purpose::Poll, _) if self.backlog.is_some() => {
                    self.restart_poll(purpose, self.tasks[&purpose].node_index, now_ms + RETRY_DELAY_MS)
                }
                _ => self.send_request(now_ms, purpose),
            }
        }
        while self.sent_requests.len() > MAX_LATE_REQUESTS
            && let Some(oldest) = self.sent_requests.first_entry()
            && now_ms >= oldest.get().attempt.sent_ms + READ_TIMEOUT_MS
        {
            oldest.remove();
        }
        self.confirmations.remove_expired(now_ms);
        self.flush_requests(outbox);
        updates
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        if self.is_configuration_new || self.change_source.is_some() || !self.requests.envelopes.is_empty() {
            return Some(0);
        }
        let quorum_read_ms = self.quorum_read.as_ref().map(|quorum_read| quorum_read.resend_ms);
        self.tasks
            .values()
            .map(|task| task.due_ms)
            .chain(self.submissions.get_next_deadline_ms())
            .chain(quorum_read_ms)
            .chain([self.stall_check.due_ms])
            .min()
    }

    /// `node_change_count` is the node's own claim, which costs one request for each valid response.
    fn apply_changes(
        &mut self,
        now_ms: u64,
        node_index: usize,
        receipts: Vec<Arc<Receipt>>,
        node_change_count: u32,
    ) -> Option<LedgerUpdate> {
        let previous_count = self.verifier.configuration.get_change_count();
        let node = self.verifier.configuration.settlement_nodes[node_index];
        if let Err(discarded) = self.verifier.check_recoveries(&receipts) {
            self.stop_reason = Some(StopReason::Discarded(discarded));
            return None;
        }
        match self.verifier.apply_changes(receipts) {
            Ok(_) => {}
            Err(ChangeError::UnsupportedRules(rules)) => {
                self.stop_reason = Some(StopReason::UnsupportedRules(rules))
            }
            Err(error) => {
                tracing::warn!(node_index, %error, "a settlement node returned an invalid change");
                self.nodes.record_failure(now_ms, node_index);
            }
        }
        self.check_held_header();
        let change_count = self.verifier.configuration.get_change_count();
        let is_discarded = matches!(self.stop_reason, Some(StopReason::Discarded(_)));
        (change_count > previous_count && !is_discarded).then(|| {
            self.is_configuration_new = true;
            (0..SETTLEMENT_NODE_COUNT).for_each(|node_index| self.capabilities.reset_node(node_index));
            if let Some(quorum_read) = &mut self.quorum_read {
                *quorum_read = QuorumRead::new(quorum_read.request_id);
            }
            self.change_source = (node_change_count > change_count).then_some(node);
            LedgerUpdate::Configuration(self.verifier.configuration.clone())
        })
    }

    fn check_held_header(&mut self) {
        if let Err(discarded) = self.verifier.check_held_header() {
            self.stop_reason.get_or_insert(StopReason::Discarded(discarded));
        }
    }

    fn compute_read_timeout_ms(&self, purpose: Purpose) -> u64 {
        READ_TIMEOUT_MS.max(2 * self.pacers[purpose.get_pacer_index()].compute_timeout_ms())
    }

    fn find_node(&self, peer: &PublicKey) -> Option<usize> {
        self.verifier.configuration.settlement_nodes.iter().position(|node| node == peer)
    }

    fn is_quorum_read(&self, request_id: u64) -> bool {
        self.quorum_read.as_ref().is_some_and(|quorum_read| quorum_read.request_id == request_id)
    }

    /// Moves the requests to `outbox`, after the capabilities that their nodes lack.
    fn flush_requests(&mut self, outbox: &mut Outbox) {
        let first_index = outbox.envelopes.len();
        for request in std::mem::take(&mut self.requests.envelopes) {
            if let Some(node_index) = self.find_node(&request.peer) {
                self.capabilities.present_to_node(node_index, request.peer, outbox);
                outbox.envelopes.push(request);
            }
        }
        outbox.envelopes[first_index..]
            .iter_mut()
            .for_each(|envelope| envelope.channel = self.request_channel);
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn add_task(&mut self, now_ms: u64, purpose: Purpose, read: Option<Read>) {
        let node_index = self.nodes.select_node(now_ms, &mut self.rng);
        self.tasks.insert(purpose, Task { node_index, due_ms: now_ms, outstanding_request_id: None, read });
    }

    /// Replaces the task of `purpose`, and ignores the response to its outstanding request.
    fn restart_poll(&mut self, purpose: Purpose, node_index: usize, due_ms: u64) {
        let task = Task { node_index, due_ms, outstanding_request_id: None, read: None };
        if let Some(request_id) =
            self.tasks.insert(purpose, task).and_then(|task| task.outstanding_request_id)
        {
            self.sent_requests.remove(&request_id);
        }
    }

    fn postpone_backup_poll(&mut self, now_ms: u64, min_delay_ms: u64) {
        if let Some(delay_ms) = self.options.backup_poll_delay_ms {
            // Its node is selected with each request.
            self.restart_poll(Purpose::BackupPoll, 0, now_ms + delay_ms.max(min_delay_ms));
        }
    }

    fn send_request(&mut self, now_ms: u64, purpose: Purpose) {
        let request_id = self.allocate_id();
        let polled_index = self.tasks.get(&Purpose::Poll).map(|poll| poll.node_index);
        let task = self.tasks.get_mut(&purpose).expect("the caller found or added the task");
        let pacer = &mut self.pacers[purpose.get_pacer_index()];
        if let Some(Read { query, answered_heights: Some(_), .. }) = &task.read {
            // With 0, a node waits for the certificate of each header that it has signed.
            let min_height = if matches!(query, Query::State { .. }) { 0 } else { 1 };
            let (query, attempt) = (query.clone(), pacer.start_attempt(now_ms, 0));
            task.due_ms = attempt.get_deadline_ms();
            for node_index in 0..SETTLEMENT_NODE_COUNT {
                let request_id = self.allocate_id();
                let request = self.create_request(request_id, min_height, query.clone());
                self.send_attempt(purpose, ReadAttempt { node_index, ..attempt }, request);
            }
            return;
        }
        if let Some(previous_id) = task.outstanding_request_id.replace(request_id) {
            // A request that a disconnection has ended early does not occupy the link.
            if let Some(previous) = self.sent_requests.get(&previous_id)
                && now_ms >= previous.attempt.get_deadline_ms()
            {
                pacer.record_timeout(&previous.attempt);
                self.subscription.record_timeout();
            }
            self.nodes.record_silence(now_ms, task.node_index);
            task.node_index = self.nodes.select_node(now_ms, &mut self.rng);
        }
        if purpose == Purpose::BackupPoll {
            task.node_index = self.nodes.select_other_node(now_ms, polled_index, &mut self.rng);
        }
        let attempt = pacer.start_attempt(now_ms, task.node_index);
        let query = attempt.limit_query(match (purpose, &task.read, &self.backlog) {
            (_, Some(read), _) => read.query.clone(),
            (Purpose::Range(first_sequence), _, Some(backlog)) => {
                backlog.create_query(first_sequence, attempt.count_page_records())
            }
            (_, None, backlog) => Query::Records {
                cursors: self.subscription.list_cursors(),
                // Beside the ranges, an audit only keeps the header current.
                max_record_count: if backlog.is_some() { 1 } else { MAX_RECORDS_PER_READ },
                with_counts: purpose == Purpose::Audit,
            },
        });
        task.due_ms = attempt.get_deadline_ms();
        let request = self.create_request(request_id, self.verifier.get_height(), query);
        self.send_attempt(purpose, attempt, request);
    }

    fn create_request(&self, request_id: u64, min_height: u64, query: Query) -> ReadRequest {
        let (max_wait_ms, held_header) = (self.options.max_wait_ms, self.verifier.get_held_header());
        ReadRequest { request_id, min_height, max_wait_ms, query, held_header }
    }

    fn handle_fork(&mut self, node_index: usize, request_id: u64, certificate: &CertifiedHeader) {
        let sent_header = self.sent_requests.get(&request_id).and_then(|sent| sent.request.held_header);
        let Some(held) = sent_header.or(self.verifier.get_held_header()) else { return };
        match self.verifier.verify_fork(held, certificate) {
            Ok(fork) => self.stop_reason = Some(StopReason::Fork(fork)),
            Err(ResponseError::UnknownChange) => {
                self.change_source = Some(self.verifier.configuration.settlement_nodes[node_index]);
            }
            Err(error) => {
                tracing::warn!(node_index, %error, "a settlement node returned an invalid proof of a fork")
            }
        }
    }

    fn send_attempt(&mut self, purpose: Purpose, attempt: ReadAttempt, request: ReadRequest) {
        self.requests.send(
            self.verifier.configuration.settlement_nodes[attempt.node_index],
            &LedgerRequest::Read(request.clone()),
        );
        self.sent_requests.insert(request.request_id, SentRequest { purpose, attempt, request });
    }

    fn handle_quorum_read_result(&mut self, now_ms: u64, node_index: usize, result: &ReadResult) {
        let Some(state) = result.find_state() else { return };
        match self.verifier.check_state(now_ms, 0, 0, state) {
            Ok(()) => self.add_quorum_responder(now_ms, node_index),
            Err(ResponseError::UnknownChange) => {
                self.change_source = Some(self.verifier.configuration.settlement_nodes[node_index]);
            }
            Err(_) => {}
        }
    }

    /// A new client's first requests go to random nodes, which may be down. The quorum read shows which ones are not.
    fn add_quorum_responder(&mut self, now_ms: u64, node_index: usize) {
        let is_first = self.quorum_read.as_ref().is_some_and(|quorum_read| !quorum_read.has_responder());
        let polled_index = self.tasks.get(&Purpose::Poll).map(|poll| poll.node_index);
        if is_first && polled_index.is_some_and(|index| !self.nodes.is_responsive(index)) {
            // The first to answer is usually among the nearest.
            self.restart_poll(Purpose::Poll, node_index, now_ms);
        }
        if self.quorum_read.take_if(|quorum_read| quorum_read.add_responder(node_index)).is_none() {
            return;
        }
        for task in self.tasks.values_mut().filter(|task| !self.nodes.is_responsive(task.node_index)) {
            if task.read.as_ref().is_some_and(|read| read.answered_heights.is_none()) {
                task.due_ms = task.due_ms.min(now_ms + RETRY_DELAY_MS);
            }
        }
        self.add_task(now_ms, Purpose::Audit, None);
        self.postpone_backup_poll(now_ms, 0);
    }

    fn handle_result(
        &mut self,
        now_ms: u64,
        node_index: usize,
        request_id: u64,
        result: ReadResult,
        updates: &mut Vec<LedgerUpdate>,
    ) {
        if self.sent_requests.get(&request_id).is_none_or(|sent| sent.attempt.node_index != node_index) {
            return;
        }
        let sent = self.sent_requests.remove(&request_id).expect("the request was just found");
        let ReadRequest { min_height, max_wait_ms, ref query, held_header, .. } = sent.request;
        if let Some(state) = result.find_state()
            && let Err(error) =
                self.verifier.check_state(now_ms, query.list_state_keys().len(), min_height, state)
        {
            return self.finish_request(now_ms, &sent, Err(error), updates);
        }
        // A reader that spaces its polls gains nothing from a near node.
        if sent.purpose == Purpose::Audit && self.options.poll_interval_ms == 0 {
            self.nodes.record_audit(node_index, now_ms - sent.attempt.sent_ms);
        }
        let Some(assertion) = Assertion::from_result(query, &result) else {
            return self.finish_request(now_ms, &sent, Ok(result), updates);
        };
        let Some(task) = self.tasks.get_mut(&sent.purpose) else { return };
        if task.outstanding_request_id == Some(request_id) {
            task.due_ms = now_ms + sent.attempt.timeout_ms;
        }
        let (min_height, query) = (assertion.height, Query::Confirm(Box::new(assertion)));
        let request =
            ReadRequest { request_id: self.allocate_id(), min_height, max_wait_ms, query, held_header };
        let expiry_ms = now_ms + self.compute_read_timeout_ms(sent.purpose);
        let nodes = &self.verifier.configuration.settlement_nodes;
        self.confirmations.start_confirmation(
            request,
            expiry_ms,
            node_index,
            (sent, result),
            nodes,
            &mut self.requests,
        );
    }

    fn handle_confirmation(
        &mut self,
        now_ms: u64,
        node_index: usize,
        request_id: u64,
        answer: &ReadResult,
        updates: &mut Vec<LedgerUpdate>,
    ) {
        let (is_confirmed, nodes) =
            (*answer == ReadResult::Confirmed(true), &self.verifier.configuration.settlement_nodes);
        if let Some((sent, result)) =
            self.confirmations.handle_answer(request_id, node_index, is_confirmed, nodes, &mut self.requests)
        {
            self.finish_request(now_ms, &sent, Ok(result), updates);
        }
    }

    /// Ends a read that a quorum has refused. A single node may only have lost the capabilities.
    fn record_refusal(&mut self, sent: &SentRequest, updates: &mut Vec<LedgerUpdate>) {
        if let Purpose::Read(request_id) = sent.purpose
            && let Some(Task { read: Some(read), .. }) = self.tasks.get_mut(&sent.purpose)
            && read.refusing_nodes.insert(sent.attempt.node_index)
            && read.refusing_nodes.len() == SETTLEMENT_QUORUM
        {
            self.tasks.remove(&sent.purpose);
            updates.push(LedgerUpdate::Read { request_id, result: Err(ReadError::Unauthorized) });
        }
    }

    /// Applies `result`, whose state is checked and whose assertion is confirmed, and schedules the next request.
    fn finish_request(
        &mut self,
        now_ms: u64,
        sent: &SentRequest,
        result: Result<ReadResult, ResponseError>,
        updates: &mut Vec<LedgerUpdate>,
    ) {
        let (node_index, request_id) = (sent.attempt.node_index, sent.request.request_id);
        if matches!(result, Ok(ReadResult::Unauthorized)) {
            self.record_refusal(sent, updates);
        }
        let is_available = !matches!(result, Ok(ReadResult::Unavailable | ReadResult::Unauthorized));
        let verified = result.and_then(|result| match sent.purpose {
            _ if !is_available || !self.tasks.contains_key(&sent.purpose) => Ok(()),
            Purpose::Poll | Purpose::BackupPoll | Purpose::Audit => {
                self.apply_records(now_ms, &sent.request, result, updates)
            }
            Purpose::Range(first_sequence) => self.apply_range(now_ms, first_sequence, result, updates),
            Purpose::Read(request_id) => {
                self.verifier.verify_read(now_ms, &sent.request.query, result).map(|read| {
                    let latest_header = self.get_header().copied();
                    if let Some(answer) = read
                        && let Some(Task { read: Some(read), .. }) = self.tasks.get_mut(&sent.purpose)
                        && let Some(read) = read.add_answer(&sent.attempt, answer, latest_header)
                    {
                        self.tasks.remove(&sent.purpose);
                        updates.push(LedgerUpdate::Read { request_id, result: Ok(read) });
                    }
                })
            }
        });
        match &verified {
            Ok(()) => {}
            Err(ResponseError::UnknownChange) => {
                self.change_source = Some(self.verifier.configuration.settlement_nodes[node_index]);
            }
            Err(error) => tracing::warn!(node_index, %error, "a settlement node returned an invalid result"),
        }
        let is_valid = is_available && verified.is_ok();
        if is_valid {
            self.pacers[sent.purpose.get_pacer_index()].record_response(&sent.attempt, now_ms);
        } else {
            self.nodes.record_failure(now_ms, node_index);
        }
        self.schedule_ranges(now_ms);
        let has_new_records = updates
            .iter()
            .any(|update| matches!(update, LedgerUpdate::Receipt { .. } | LedgerUpdate::Withheld { .. }));
        if let Some(task) = self.tasks.get_mut(&sent.purpose)
            && task.outstanding_request_id == Some(request_id)
        {
            task.outstanding_request_id = None;
            task.due_ms = match sent.purpose {
                Purpose::Audit if is_valid => now_ms + self.options.audit_interval_ms,
                Purpose::Poll if is_valid && has_new_records => {
                    sent.attempt.sent_ms + self.options.poll_interval_ms
                }
                _ => sent.attempt.sent_ms + RETRY_DELAY_MS,
            };
            if !is_valid || sent.purpose != Purpose::Poll {
                task.node_index = self.nodes.select_node(now_ms, &mut self.rng);
            } else {
                task.node_index = self.nodes.select_nearer_node(task.node_index);
            }
        }
        if !(is_valid && has_new_records) {
            return;
        }
        // Unless the records are its own, the polled node is behind the other one, or withholds them.
        match (sent.purpose, self.tasks.get_mut(&Purpose::Poll)) {
            (Purpose::Audit, Some(poll)) => {
                *poll = Task { node_index, due_ms: now_ms, outstanding_request_id: None, read: None }
            }
            (Purpose::BackupPoll, _) => self.restart_poll(Purpose::Poll, node_index, now_ms),
            _ => {}
        }
        self.postpone_backup_poll(now_ms, 0);
    }

    /// Starts or ends the backlog, and adds a task for each range that it has room for.
    fn schedule_ranges(&mut self, now_ms: u64) {
        self.backlog = self.backlog.take().filter(|backlog| !backlog.is_empty()).or_else(|| {
            let (stream, sequences) = self.subscription.find_longest_backlog()?;
            (sequences.end.saturating_sub(sequences.start) >= self.min_backlog_length)
                .then(|| Backlog::new(stream, sequences))
        });
        while let Some(backlog) = &mut self.backlog
            && let attempt = self.pacers[Purpose::Poll.get_pacer_index()].start_attempt(now_ms, 0)
            && let Some(first_sequence) = backlog.start_range(attempt.count_page_records())
        {
            self.add_task(now_ms, Purpose::Range(first_sequence), None);
        }
    }

    fn apply_range(
        &mut self,
        now_ms: u64,
        first_sequence: u64,
        result: ReadResult,
        updates: &mut Vec<LedgerUpdate>,
    ) -> Result<(), ResponseError> {
        let (Some(backlog), ReadResult::Records { blocks, .. }) = (&mut self.backlog, result) else {
            return Err(ResponseError::Mismatch);
        };
        let (receipts, withheld) = self.verifier.verify_records(now_ms, blocks)?;
        if backlog.add_records(first_sequence, &receipts, &withheld)? {
            self.tasks.remove(&Purpose::Range(first_sequence));
        }
        while let Some(range) = backlog.take_first_range() {
            self.subscription.deliver_range(range, updates);
        }
        self.subscription.check_target(updates);
        Ok(())
    }

    fn apply_records(
        &mut self,
        now_ms: u64,
        request: &ReadRequest,
        result: ReadResult,
        updates: &mut Vec<LedgerUpdate>,
    ) -> Result<(), ResponseError> {
        let (Query::Records { cursors, with_counts, .. }, ReadResult::Records { blocks, counts }) =
            (&request.query, result)
        else {
            return Err(ResponseError::Mismatch);
        };
        let (receipts, withheld) = self.verifier.verify_records(now_ms, blocks)?;
        // A response that predates a `subscribe` lacks the new stream's records, which is not the node's fault.
        if cursors.len() != self.subscription.get_stream_count() {
            return Ok(());
        }
        self.subscription.deliver(&receipts, &withheld, updates)?;
        self.subscription.check_target(updates);
        if *with_counts {
            let state = counts.ok_or(ResponseError::Mismatch)?;
            self.subscription.add_target(state.certificate.header, cursors, &state.values);
            self.subscription.check_target(updates);
        }
        Ok(())
    }
}
