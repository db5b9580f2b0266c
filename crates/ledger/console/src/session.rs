//! The connections to the network and what they have delivered, which exist only while somebody looks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, MissedTickBehavior, interval, sleep, sleep_until},
};
use vireo_crypto::{Secret, SigningKey};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, VerifiedRead};
use vireo_protocol::{
    BondBalance, Configuration, Header, Nullifier, StateKey, StateValue, Stream, VenueId, VenueStatus,
    rpc::{PublicPage, PublicQuery, Query, Selection},
    wire::{Channel, Outbox},
};
use vireo_runtime::{StatusRequest, SystemClock, WallClock};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

use crate::{
    block_age::BlockAge,
    disputes::Disputes,
    health::{NodeReports, list_node_keys},
    ledger_view::{LedgerView, MAX_INDEXED_BLOCKS},
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const STATE_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
const CLIENT_OPTIONS: ClientOptions = ClientOptions {
    max_wait_ms: 700,
    audit_interval_ms: 10_000,
    poll_interval_ms: 0,
    backup_poll_delay_ms: None,
};
const MAX_QUEUED_READS: usize = 16;
/// The least interval between blocks, which converts a window into a number of blocks.
const BUSY_BLOCK_INTERVAL_MS: u64 = 20;
/// A new session reads at least this many past blocks, so that its charts start with a minute.
const MIN_BACKFILL_BLOCKS: u64 = 600;

#[derive(Debug, thiserror::Error)]
#[error("no settlement node returned a certified result in time")]
pub(crate) struct LedgerUnavailable;

/// Without a query, it reads the latest header from a quorum.
pub(crate) type Read = (Option<Query>, oneshot::Sender<VerifiedRead>);

pub(crate) struct NetworkState {
    pub configuration: Arc<Configuration>,
    /// The highest verified header.
    pub head: Option<Header>,
    pub block_age: BlockAge,
    /// By venue id.
    pub venues: Vec<(BondBalance, VenueStatus)>,
    pub ledger: LedgerView,
    pub reports: NodeReports,
}

pub(crate) struct Session {
    pub state: Mutex<NetworkState>,
    /// Whether the view has reached the head.
    pub is_synchronized: watch::Sender<bool>,
    pub addresses: AddressBook,
    /// Passes from one session to the next, so that a process reads each stream once.
    pub disputes: Arc<Mutex<Disputes>>,
    reads: mpsc::Sender<Read>,
    used_at: Mutex<Instant>,
}

impl Session {
    /// Returns a session without connections, and the reads that it needs answered.
    pub fn new(
        configuration: Arc<Configuration>,
        addresses: AddressBook,
        disputes: Arc<Mutex<Disputes>>,
    ) -> (Arc<Self>, mpsc::Receiver<Read>) {
        let (reads, read_receiver) = mpsc::channel(MAX_QUEUED_READS);
        let (block_age, venues, ledger, reports) = Default::default();
        let session = Arc::new(Self {
            state: Mutex::new(NetworkState { configuration, head: None, block_age, venues, ledger, reports }),
            is_synchronized: watch::Sender::new(false),
            addresses,
            disputes,
            reads,
            used_at: Mutex::new(Instant::now()),
        });
        (session, read_receiver)
    }

    /// Starts a task that follows the network until [`Self::record_use`] has not been called for a while.
    pub async fn start(
        configuration: Arc<Configuration>,
        addresses: AddressBook,
        disputes: Arc<Mutex<Disputes>>,
    ) -> anyhow::Result<Arc<Self>> {
        let secret = Secret::generate(&mut rand::rng());
        let config = EndpointConfig::new(SigningKey::from_secret(&secret));
        let (endpoint, events) =
            Endpoint::start(EndpointConfig { addresses: addresses.clone(), ..config }).await?;
        endpoint.add_changed_peers(&configuration);
        let mut client = LedgerClient::new(configuration.clone(), &secret, CLIENT_OPTIONS);
        disputes.lock().held_header.into_iter().for_each(|header| client.require_header(header));
        let (session, read_receiver) = Self::new(configuration, addresses, disputes);
        let result = session.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = session.wait_until_idle() => {}
                () = session.drive_client(client, endpoint, events, read_receiver) => {}
                () = session.follow_blocks() => {}
                () = session.follow_venues() => {}
                () = session.follow_disputes() => {}
                () = session.backfill_disputes() => {}
            }
        });
        Ok(result)
    }

    /// Extends the session, and returns false if it has already ended.
    pub fn record_use(&self) -> bool {
        *self.used_at.lock() = Instant::now();
        !self.reads.is_closed()
    }

    /// Returns the latest header of a random node, or a later one that the session holds.
    pub async fn read_head(&self) -> Result<Header, LedgerUnavailable> {
        Ok(self.read_state(Vec::new()).await?.0)
    }

    /// Returns whether `height` is certified. A denial needs a quorum, since a single node may lag or lie.
    pub async fn is_certified(&self, height: u64) -> Result<bool, LedgerUnavailable> {
        if height <= self.read_head().await?.height {
            return Ok(height > 0);
        }
        Ok(height <= self.read_latest_height().await?)
    }

    /// Returns a height that is not below any certified one. It needs a quorum.
    pub async fn read_latest_height(&self) -> Result<u64, LedgerUnavailable> {
        match self.read(None).await? {
            VerifiedRead::State { header, .. } => Ok(header.height),
            _ => Err(LedgerUnavailable),
        }
    }

    pub async fn read_page(&self, query: PublicQuery) -> Result<PublicPage, LedgerUnavailable> {
        match self.read(Query::Public(query)).await? {
            VerifiedRead::Public(page) => Ok(page),
            _ => Err(LedgerUnavailable),
        }
    }

    /// Returns the height from which to search for `nullifier`.
    pub async fn locate_nullifier(&self, nullifier: Nullifier) -> Result<u64, LedgerUnavailable> {
        match self.read(Query::Locate(nullifier)).await? {
            VerifiedRead::Locate { first_height } => Ok(first_height),
            _ => Err(LedgerUnavailable),
        }
    }

    async fn read_state(
        &self,
        keys: Vec<StateKey>,
    ) -> Result<(Header, Vec<Option<StateValue>>), LedgerUnavailable> {
        match self.read(Query::State { keys }).await? {
            VerifiedRead::State { header, values } => Ok((header, values)),
            _ => Err(LedgerUnavailable),
        }
    }

    async fn read(&self, query: impl Into<Option<Query>>) -> Result<VerifiedRead, LedgerUnavailable> {
        let (sender, receiver) = oneshot::channel();
        self.reads.send((query.into(), sender)).await.map_err(|_| LedgerUnavailable)?;
        receiver.await.map_err(|_| LedgerUnavailable)
    }

    async fn wait_until_idle(&self) {
        loop {
            let deadline = *self.used_at.lock() + IDLE_TIMEOUT;
            if Instant::now() >= deadline {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    async fn drive_client(
        &self,
        mut client: LedgerClient,
        endpoint: Endpoint,
        mut events: mpsc::Receiver<TransportEvent>,
        mut reads: mpsc::Receiver<Read>,
    ) {
        let started_at = Instant::now();
        let get_time_ms = || started_at.elapsed().as_millis() as u64;
        let mut waiters = BTreeMap::new();
        let mut status_timer = interval(STATUS_INTERVAL);
        status_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let (mut outbox, mut updates) = (Outbox::default(), Vec::new());
            let due_at =
                client.get_next_deadline_ms().map(|due_ms| started_at + Duration::from_millis(due_ms));
            tokio::select! {
                Some(event) = events.recv() => match event {
                    TransportEvent::Message(envelope) if envelope.channel == Channel::Status => {
                        if let Ok(status) = envelope.decode() {
                            self.state.lock().reports.record_answer(&envelope.peer, status);
                        }
                    }
                    TransportEvent::Message(envelope) => updates = client.handle_message(get_time_ms(), &envelope),
                    TransportEvent::Disconnected(peer) => {
                        self.state.lock().reports.record_disconnect(&peer);
                        client.handle_disconnect(get_time_ms(), &peer);
                    }
                    TransportEvent::Connected(_) => {}
                },
                Some((query, waiter)) = reads.recv() => {
                    let read_id = match query {
                        Some(query) => client.read(get_time_ms(), query, &mut outbox),
                        None => client.read_latest_header(get_time_ms(), &mut outbox),
                    };
                    waiters.insert(read_id, waiter);
                }
                _ = status_timer.tick() => {
                    let state = &mut *self.state.lock();
                    let keys = list_node_keys(&state.configuration, &self.addresses);
                    keys.iter().for_each(|key| state.reports.record_request(*key, state.head));
                    outbox.broadcast(keys, &StatusRequest);
                }
                () = sleep_until(due_at.unwrap_or(started_at)), if due_at.is_some() => {}
            }
            updates.extend(client.advance(get_time_ms(), &mut outbox));
            if let Some(reason) = client.get_stop_reason() {
                tracing::error!("{reason}");
                *self.disputes.lock() = Disputes::default();
                return;
            }
            self.disputes.lock().held_header = client.get_held_header();
            self.state.lock().head = client.get_header().copied();
            self.state.lock().block_age.record_head(get_time_ms(), client.get_header().copied());
            for update in updates {
                match update {
                    LedgerUpdate::Read { request_id, result } => {
                        // Dropping the waiter reports a timeout.
                        if let (Some(waiter), Ok(read)) = (waiters.remove(&request_id), result) {
                            let _ = waiter.send(read);
                        }
                    }
                    LedgerUpdate::Configuration(configuration) => {
                        endpoint.add_changed_peers(&configuration);
                        self.state.lock().configuration = configuration;
                    }
                    _ => {}
                }
            }
            endpoint.send_outbox(&mut outbox);
        }
    }

    /// Starts early enough to see every claim that is still open.
    async fn follow_blocks(&self) {
        let window_ms = LedgerView::get_required_span_ms(&self.state.lock().configuration);
        let mut backfill_count =
            (window_ms / BUSY_BLOCK_INTERVAL_MS).clamp(MIN_BACKFILL_BLOCKS, MAX_INDEXED_BLOCKS as u64);
        loop {
            if let Ok(head) = self.read_head().await {
                self.follow_blocks_from(head.height.saturating_sub(backfill_count) + 1).await;
                backfill_count = 1;
            }
        }
    }

    /// Returns if the nodes lack a block that they have certified, or if the view falls too far behind.
    async fn follow_blocks_from(&self, mut next_height: u64) {
        self.state.lock().ledger = LedgerView::default();
        self.is_synchronized.send_replace(false);
        let mut synchronized_ms = None;
        loop {
            let head_height = self.state.lock().head.map_or(0, |header| header.height);
            let blocks = match self.read_page(PublicQuery::from_height(next_height)).await {
                _ if head_height > next_height + 2 * MAX_INDEXED_BLOCKS as u64 => return,
                Ok(page) => page.blocks,
                Err(LedgerUnavailable) if head_height >= next_height => return,
                Err(LedgerUnavailable) => continue,
            };
            let (now_ms, mut state) = (SystemClock.get_unix_time_ms(), self.state.lock());
            for block in &blocks {
                // A block that existed before the view caught up says nothing about latency.
                let proposed_ms = block.certificate.header.wall_time_ms;
                let is_live = synchronized_ms.is_some_and(|synchronized_ms| proposed_ms >= synchronized_ms);
                state.ledger.apply_block(block, is_live.then(|| now_ms.saturating_sub(proposed_ms)));
            }
            next_height += blocks.len() as u64;
            if synchronized_ms.is_none() && state.head.is_some_and(|header| header.height < next_height) {
                synchronized_ms = Some(now_ms);
                self.is_synchronized.send_replace(true);
            }
        }
    }

    async fn follow_disputes(&self) {
        loop {
            // The next round repeats a read that has failed.
            let _ = self.read_disputes().await;
            sleep(STATE_INTERVAL).await;
        }
    }

    async fn read_disputes(&self) -> Result<(), LedgerUnavailable> {
        let venues = (0..=VenueId::MAX).take(self.state.lock().configuration.venues.len());
        let keys = venues.clone().map(|venue| StateKey::RecordCount(Stream::Disputes(venue)));
        for (venue, value) in venues.zip(self.read_state(keys.collect()).await?.1) {
            let Some(StateValue::RecordCount(record_count)) = value else { continue };
            let Some(first_sequence) = self.disputes.lock().find_unread_sequence(venue, record_count) else {
                continue;
            };
            let page = self.read_dispute_page(venue, first_sequence).await?;
            self.disputes.lock().add_page(venue, first_sequence, &page);
        }
        Ok(())
    }

    async fn backfill_disputes(&self) {
        loop {
            let backfill = self.disputes.lock().find_backfill();
            if let Some((venue, first_sequence)) = backfill
                && let Ok(page) = self.read_dispute_page(venue, first_sequence).await
            {
                self.disputes.lock().add_backfill_page(venue, &page);
            } else {
                sleep(STATE_INTERVAL).await;
            }
        }
    }

    async fn read_dispute_page(
        &self,
        venue: VenueId,
        first_sequence: u64,
    ) -> Result<PublicPage, LedgerUnavailable> {
        let selection = Selection::Disputes { venue, first_sequence };
        self.read_page(PublicQuery { selection, max_height: u64::MAX }).await
    }

    async fn follow_venues(&self) {
        loop {
            let configuration = self.state.lock().configuration.clone();
            let list_keys = |(id, venue): (VenueId, &vireo_protocol::Venue)| {
                [StateKey::Bond(venue.bond_account), StateKey::Venue(id)]
            };
            let keys = (0..=VenueId::MAX).zip(&configuration.venues).flat_map(list_keys).collect();
            if let Ok((_, values)) = self.read_state(keys).await {
                let decode_venue = |values: &[Option<StateValue>]| {
                    let bond = if let Some(StateValue::Bond(bond)) = values[0] { Some(bond) } else { None };
                    let status =
                        if let Some(StateValue::Venue(status)) = values[1] { Some(status) } else { None };
                    (bond.unwrap_or_default(), status.unwrap_or_default())
                };
                self.state.lock().venues = values.chunks_exact(2).map(decode_venue).collect();
            }
            sleep(STATE_INTERVAL).await;
        }
    }
}
