//! Verified reads straight from the settlement nodes. They need the genesis file and no member's key.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use vireo_client::{ClientOptions, LedgerClient, LedgerUpdate, VerifiedRead};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::{
    CertifiedBlock, Genesis, Header, Receipt, Stream,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::{Cursor, LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult},
    wire::{Envelope, Outbox},
};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

/// How long the remaining nodes get to report a later header once a quorum has answered, and the resend interval.
const HEADER_ROUND: Duration = Duration::from_millis(300);
const CLIENT_OPTIONS: ClientOptions = ClientOptions { max_wait_ms: 1_000, audit_interval_ms: 1_000 };

pub struct LedgerReader {
    genesis: Arc<Genesis>,
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
    client: LedgerClient,
    updates: VecDeque<LedgerUpdate>,
    started_at: Instant,
    /// How long a read may go without progress.
    timeout: Duration,
}

impl LedgerReader {
    pub async fn start(genesis: Arc<Genesis>, addresses: AddressBook, timeout: Duration) -> Result<Self> {
        let secret = Secret::generate(&mut rand::rng());
        let config = EndpointConfig { addresses, ..EndpointConfig::new(SigningKey::from_secret(&secret)) };
        let (endpoint, events) = Endpoint::start(config).await?;
        let client = LedgerClient::new(genesis.clone(), &secret, CLIENT_OPTIONS);
        Ok(Self {
            genesis,
            endpoint,
            events,
            client,
            updates: VecDeque::new(),
            started_at: Instant::now(),
            timeout,
        })
    }

    /// Returns the highest certified header among at least 11 nodes, so that no minority can pass off an old one.
    pub async fn read_latest_header(&mut self) -> Result<Header> {
        let query = Query::Records { cursors: Vec::new(), max_record_count: 1, with_counts: true };
        let request =
            LedgerRequest::Read(ReadRequest { request_id: 0, min_height: 1, max_wait_ms: 0, query });
        let mut silent_nodes = HashSet::from(self.genesis.settlement_nodes);
        let (mut latest, deadline) = (Header::default(), Instant::now() + self.timeout);
        while SETTLEMENT_NODE_COUNT - silent_nodes.len() < SETTLEMENT_QUORUM {
            ensure!(
                Instant::now() < deadline,
                "only {} of {SETTLEMENT_NODE_COUNT} settlement nodes answered within {:?}, expected at least \
                 {SETTLEMENT_QUORUM}; check `vireo network status`",
                SETTLEMENT_NODE_COUNT - silent_nodes.len(),
                self.timeout
            );
            silent_nodes.iter().for_each(|node| self.endpoint.send(Envelope::new(*node, &request)));
            let round_end = Instant::now() + HEADER_ROUND;
            while !silent_nodes.is_empty()
                && let Ok(Some(event)) = timeout_at(round_end, self.events.recv()).await
            {
                if let TransportEvent::Message(envelope) = event
                    && let Ok(LedgerResponse::Read { result, .. }) = envelope.decode()
                    && let ReadResult::Records { counts: Some(state), .. } = result
                    && silent_nodes.contains(&envelope.peer)
                    && state.certificate.verify(&self.genesis, &mut rand::rng()).is_ok()
                {
                    silent_nodes.remove(&envelope.peer);
                    latest = std::cmp::max_by_key(latest, state.certificate.header, |header| header.height);
                }
            }
        }
        Ok(latest)
    }

    /// Returns at least one block, from `first_height` on.
    pub async fn read_blocks(&mut self, first_height: u64) -> Result<Vec<CertifiedBlock>> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let mut outbox = Outbox::default();
            let read_id = self.client.read(self.get_time_ms(), Query::Blocks { first_height }, &mut outbox);
            self.send_messages(outbox);
            loop {
                match self.receive_update(deadline).await {
                    Some(LedgerUpdate::Read { request_id, result }) if request_id == read_id => {
                        match result {
                            Ok(VerifiedRead::Blocks(blocks)) => return Ok(blocks),
                            _ => break,
                        }
                    }
                    Some(_) => {}
                    None => {
                        bail!("no settlement node returned block {first_height} within {:?}", self.timeout)
                    }
                }
            }
        }
    }

    /// Passes every receipt of `account` up to `last_height` to `visit_receipts`, in order and in batches.
    ///
    /// It returns only once a certified count, or a later receipt, shows that none is missing.
    pub async fn visit_receipts(
        mut self,
        account: PublicKey,
        last_height: u64,
        mut visit_receipts: impl FnMut(&[Arc<Receipt>]) -> Result<()>,
    ) -> Result<()> {
        self.client.subscribe(Cursor { stream: Stream::Account(account), sequence: 0 });
        self.client.request_audit(self.get_time_ms());
        self.updates.clear();
        let (mut batch, mut deadline) = (Vec::new(), Instant::now() + self.timeout);
        loop {
            match self.receive_update(deadline).await {
                Some(LedgerUpdate::Receipt { receipt, .. }) if receipt.get_header().height > last_height => {
                    break;
                }
                Some(LedgerUpdate::Receipt { receipt, .. }) => batch.push(receipt),
                Some(LedgerUpdate::Complete(header)) if header.height >= last_height => break,
                Some(_) => self.client.request_audit(self.get_time_ms()),
                None => bail!("no settlement node returned the account's receipts within {:?}", self.timeout),
            }
            if self.updates.is_empty() && !batch.is_empty() {
                visit_receipts(&std::mem::take(&mut batch))?;
                deadline = Instant::now() + self.timeout;
            }
        }
        visit_receipts(&batch)
    }

    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn send_messages(&self, outbox: Outbox) {
        outbox.envelopes.into_iter().for_each(|envelope| self.endpoint.send(envelope));
    }

    /// Returns `None` at `deadline`.
    async fn receive_update(&mut self, deadline: Instant) -> Option<LedgerUpdate> {
        while self.updates.is_empty() {
            if Instant::now() >= deadline {
                return None;
            }
            let due_at = self
                .client
                .get_next_deadline_ms()
                .map(|due_ms| self.started_at + Duration::from_millis(due_ms));
            let event =
                timeout_at(due_at.map_or(deadline, |due_at| due_at.min(deadline)), self.events.recv()).await;
            let (now_ms, mut outbox) = (self.get_time_ms(), Outbox::default());
            match event {
                Ok(Some(TransportEvent::Message(envelope))) => {
                    self.updates.extend(self.client.handle_message(now_ms, &envelope));
                }
                Ok(Some(TransportEvent::Disconnected(peer))) => self.client.handle_disconnect(now_ms, &peer),
                Ok(Some(TransportEvent::Connected(_))) | Err(_) => {}
                Ok(None) => return None,
            }
            self.updates.extend(self.client.advance(now_ms, &mut outbox));
            self.send_messages(outbox);
        }
        self.updates.pop_front()
    }
}
