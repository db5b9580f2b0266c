//! Verified reads straight from the settlement nodes. An account's records and whole blocks need a credential.

use std::{
    collections::{HashSet, VecDeque},
    ops::{ControlFlow, Range},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::available_parallelism,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, timeout_at},
};
use vireo_commands::progress::create_progress_bar;
use vireo_crypto::{PublicKey, Secret, SigningKey, hash};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, ReadError, VerifiedRead};
use vireo_protocol::{
    BondChange, BondOperation, CertifiedBlock, Configuration, EncodedSubmission, Event, Header, HeldHeader,
    Nullifier, Receipt, Signed, StateKey, StateValue, StopReason, Stream, Submission,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::{
        Cursor, LedgerRequest, LedgerResponse, PublicPage, PublicQuery, Query, ReadCapability,
        ReadCredential, ReadRequest, ReadResult,
    },
    wire::{Envelope, Outbox},
};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

/// How long the remaining nodes get to report a later header once a quorum has answered, and the resend interval.
const HEADER_ROUND: Duration = Duration::from_millis(300);
const CHANGE_RESEND_INTERVAL: Duration = Duration::from_secs(10);
const CLIENT_OPTIONS: ClientOptions = ClientOptions {
    max_wait_ms: 1_000,
    audit_interval_ms: 1_000,
    poll_interval_ms: 0,
    backup_poll_delay_ms: None,
};
/// A page of trades has about 2 MiB, which a node returns in one response.
const RECEIPTS_PER_PAGE: u64 = 2_048;
const MAX_READERS: u64 = 32;
/// Readers share one link. One more may download at once after a faster page, and one fewer after a slower one.
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(1);
/// A batch of this many pages is long enough for its visitor to pipeline its own work. The first are shorter, for a visitor that
/// ends early.
const PAGES_PER_BATCH: u64 = 16;

pub struct LedgerReader {
    addresses: AddressBook,
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
    client: LedgerClient,
    credential: Option<ReadCredential>,
    updates: VecDeque<LedgerUpdate>,
    started_at: Instant,
    /// How long a read may go without progress.
    timeout: Duration,
}

impl LedgerReader {
    pub async fn start(
        configuration: Arc<Configuration>,
        addresses: AddressBook,
        timeout: Duration,
    ) -> Result<Self> {
        let secret = Secret::generate(&mut rand::rng());
        let config = EndpointConfig {
            addresses: addresses.clone(),
            ..EndpointConfig::new(SigningKey::from_secret(&secret))
        };
        let (endpoint, events) = Endpoint::start(config).await?;
        endpoint.add_changed_peers(&configuration);
        let client = LedgerClient::new(configuration, &secret, CLIENT_OPTIONS);
        Ok(Self {
            addresses,
            endpoint,
            events,
            client,
            credential: None,
            updates: VecDeque::new(),
            started_at: Instant::now(),
            timeout,
        })
    }

    /// Gives this reader the rights of `credential`.
    pub fn with_credential(mut self, credential: Option<ReadCredential>) -> Self {
        if let Some(credential) = &credential {
            let (network_id, reader) =
                (self.get_configuration().get_network_id(), self.endpoint.get_public_key());
            self.client.add_capability(credential.sign_capability(network_id, &reader));
        }
        Self { credential, ..self }
    }

    /// Makes every read fail if the ledger lacks `header`.
    pub fn require_header(&mut self, header: &Header) {
        self.client.require_header(HeldHeader::new(header, self.get_configuration().get_network_id()));
    }

    pub fn get_transport_key(&self) -> PublicKey {
        self.endpoint.get_public_key()
    }

    /// `capability` must be signed for [`Self::get_transport_key`].
    pub fn add_capability(&mut self, capability: ReadCapability) {
        self.client.add_capability(capability);
    }

    /// Repeats `submission` until the ledger has a change with its `number`, and returns the configuration with that change.
    pub async fn submit_change(
        &mut self,
        number: u32,
        submission: &Submission,
    ) -> Result<Arc<Configuration>> {
        let (submission, deadline) = (EncodedSubmission::new(submission), Instant::now() + self.timeout);
        let mut resend_at = Instant::now();
        self.client.subscribe_to_changes();
        while self.get_configuration().get_change_count() < number {
            ensure!(
                Instant::now() < deadline,
                "change {number} has no receipt after {:?}; it may still apply",
                self.timeout
            );
            if Instant::now() >= resend_at {
                let mut outbox = Outbox::default();
                self.client.submit(self.get_time_ms(), submission.clone(), &mut outbox);
                self.send_messages(outbox);
                resend_at += CHANGE_RESEND_INTERVAL;
            }
            self.client.request_audit(self.get_time_ms());
            self.receive_update(deadline.min(resend_at)).await?;
        }
        Ok(self.get_configuration().clone())
    }

    /// Withdraws from the bond account of `signing_key`, once for each `operation_id`. Returns the receipt's height.
    pub async fn withdraw_bond(
        mut self,
        signing_key: &SigningKey,
        operation_id: &str,
        amount: u64,
    ) -> Result<u64> {
        self = self.with_credential(Some(ReadCredential::Grantor(signing_key.clone())));
        let (account, header) = (signing_key.get_public_key(), self.read_latest_header().await?);
        let body = BondOperation {
            account,
            change: BondChange::Withdrawal(amount),
            operation_tag: hash("vireo/bond-withdrawal", operation_id),
            expiry_ms: header.ledger_time_ms + self.timeout.as_millis() as u64,
            issuer_revision: 0,
        };
        let network_id = *self.get_configuration().get_network_id();
        let (own_nullifier, own_digest) =
            (body.compute_nullifier(&network_id), body.compute_digest(&network_id));
        let submission = Submission::Bond(Signed { body, signature: signing_key.sign(&own_digest) });
        let (mut outbox, deadline) = (Outbox::default(), Instant::now() + self.timeout);
        self.client.subscribe(Cursor { stream: Stream::Account(account), sequence: 0 });
        self.client.submit(self.get_time_ms(), EncodedSubmission::new(&submission), &mut outbox);
        self.send_messages(outbox);
        while let Some(update) = self.receive_update(deadline).await? {
            let LedgerUpdate::Receipt { receipt, .. } = update else { continue };
            match *receipt.get_event() {
                Event::BondChanged { nullifier, change, .. } if nullifier == own_nullifier => {
                    ensure!(change == body.change, "operation {operation_id:?} has withdrawn another amount");
                    return Ok(receipt.get_header().height);
                }
                Event::OperationRefused { digest, refusal, .. } if digest == own_digest => bail!(refusal),
                _ => {}
            }
        }
        bail!("the withdrawal has no receipt after {:?}; repeating the same command is safe", self.timeout)
    }

    /// Returns the highest certified header among at least 11 nodes, so that no minority can pass off an old one.
    pub async fn read_latest_header(&mut self) -> Result<Header> {
        let mut latest = Header::default();
        self.collect_headers(&mut latest).await.map(|()| latest)
    }

    /// Raises `latest` to the highest certified header that any node reports, also if it fails for lack of a quorum.
    pub async fn collect_headers(&mut self, latest: &mut Header) -> Result<()> {
        let query = Query::Records { cursors: Vec::new(), max_record_count: 1, with_counts: true };
        let request = LedgerRequest::Read(ReadRequest {
            request_id: 0,
            min_height: 1,
            max_wait_ms: 0,
            query,
            held_header: None,
        });
        let mut silent_nodes = HashSet::from(self.get_configuration().settlement_nodes);
        let deadline = Instant::now() + self.timeout;
        while SETTLEMENT_NODE_COUNT - silent_nodes.len() < SETTLEMENT_QUORUM {
            ensure!(
                Instant::now() < deadline,
                "only {} of {SETTLEMENT_NODE_COUNT} settlement nodes answered within {:?}, expected at least \
                 {SETTLEMENT_QUORUM}; check `vireo network status`",
                SETTLEMENT_NODE_COUNT - silent_nodes.len(),
                self.timeout
            );
            // The answer shows whether a recovery has discarded one of the known changes.
            let change_request =
                LedgerRequest::GetChanges { change_count: self.get_configuration().get_change_count() };
            for request in [&change_request, &request] {
                silent_nodes.iter().for_each(|node| self.endpoint.send(Envelope::new(*node, request)));
            }
            let round_end = Instant::now() + HEADER_ROUND;
            while !silent_nodes.is_empty()
                && let Ok(Some(event)) = timeout_at(round_end, self.events.recv()).await
            {
                let TransportEvent::Message(envelope) = event else { continue };
                match envelope.decode() {
                    Ok(LedgerResponse::Read {
                        result: ReadResult::Records { counts: Some(state), .. },
                        ..
                    }) if silent_nodes.contains(&envelope.peer) => {
                        let (header, change_count) =
                            (state.certificate.header, self.get_configuration().get_change_count());
                        if header.change_count > change_count {
                            self.endpoint.send(Envelope::new(
                                envelope.peer,
                                &LedgerRequest::GetChanges { change_count },
                            ));
                        } else if state.certificate.verify(self.get_configuration(), &mut rand::rng()).is_ok()
                        {
                            silent_nodes.remove(&envelope.peer);
                            *latest = std::cmp::max_by_key(*latest, header, |header| header.height);
                        }
                    }
                    Ok(LedgerResponse::Changes { .. })
                        if !self.client.handle_message(self.get_time_ms(), &envelope).is_empty() =>
                    {
                        self.endpoint.add_changed_peers(self.get_configuration());
                        silent_nodes = HashSet::from(self.get_configuration().settlement_nodes);
                        break;
                    }
                    _ => {}
                }
            }
            self.check_client()?;
        }
        Ok(())
    }

    /// Returns the genesis file with the changes that the reads so far have shown.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        self.client.get_configuration()
    }

    /// Returns at least one block, from `first_height` on.
    pub async fn read_blocks(&mut self, first_height: u64) -> Result<Vec<CertifiedBlock>> {
        let select = |read| if let VerifiedRead::Blocks(blocks) = read { Some(blocks) } else { None };
        (self.read_until(Query::Blocks { first_height }, select).await)
            .with_context(|| format!("cannot read block {first_height}"))
    }

    pub async fn read_public_page(&mut self, query: PublicQuery) -> Result<PublicPage> {
        let select = |read| if let VerifiedRead::Public(page) = read { Some(page) } else { None };
        self.read_until(Query::Public(query), select).await.context("cannot read the public feed")
    }

    pub async fn read_header(&mut self, height: u64) -> Result<Header> {
        let select = |read| match read {
            VerifiedRead::Public(page) => page.blocks.first().map(|block| block.certificate.header),
            _ => None,
        };
        (self.read_until(Query::Public(PublicQuery::for_block(height)), select).await)
            .with_context(|| format!("cannot read header {height}"))
    }

    /// Passes the receipts of `account` from `first_sequence` up to `last_height` to `visit_receipts`, in order and in batches.
    /// A batch has consecutive receipts, and comes with the number of withheld records that precede it.
    ///
    /// A confirmed count shows that none is missing. Pages are downloaded from several nodes and verified on several
    /// threads at once, since a day's receipts have a certificate for almost every trade.
    pub async fn visit_receipts(
        mut self,
        account: PublicKey,
        first_sequence: u64,
        last_height: u64,
        mut visit_receipts: impl FnMut(u64, &[Arc<Receipt>]) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let stream = Stream::Account(account);
        let record_count = self.read_record_count(stream, last_height).await?;
        let page_count = record_count.saturating_sub(first_sequence).div_ceil(RECEIPTS_PER_PAGE);
        let reader_count = page_count.min(MAX_READERS).min(available_parallelism()?.get() as u64 + 1);
        let (mut tasks, mut page_receivers) = (JoinSet::new(), Vec::new());
        let (downloads, download_limit) = (Arc::new(Semaphore::new(1)), Arc::new(AtomicU64::new(1)));
        for first_page in 0..reader_count {
            let (downloads, download_limit) = (downloads.clone(), download_limit.clone());
            let mut reader =
                Self::start(self.get_configuration().clone(), self.addresses.clone(), self.timeout)
                    .await?
                    .with_credential(self.credential.clone());
            let (page_sender, page_receiver) = mpsc::channel(1);
            page_receivers.push(page_receiver);
            tasks.spawn(async move {
                for page in (first_page..page_count).step_by(reader_count as usize) {
                    let sequence = first_sequence + page * RECEIPTS_PER_PAGE;
                    let sequences = sequence..record_count.min(sequence + RECEIPTS_PER_PAGE);
                    let Ok(permit) = downloads.acquire().await else { return };
                    let started_at = Instant::now();
                    let receipts = reader.read_receipts(stream, sequences).await;
                    let is_fast = started_at.elapsed() < TARGET_PAGE_DURATION;
                    let adjust_limit = |limit| {
                        Some(if is_fast { limit + 1 } else { limit - 1 })
                            .filter(|limit| (1..=reader_count).contains(limit))
                    };
                    let is_adjusted = download_limit.fetch_update(Relaxed, Relaxed, adjust_limit).is_ok();
                    permit.forget();
                    downloads.add_permits(if !is_adjusted {
                        1
                    } else if is_fast {
                        2
                    } else {
                        0
                    });
                    if page_sender.send(receipts).await.is_err() {
                        return;
                    }
                }
            });
        }
        let mut withheld_count = 0;
        let (mut pages, progress) =
            (0..0, create_progress_bar(record_count.saturating_sub(first_sequence), "receipts"));
        while pages.end < page_count {
            pages = pages.end..page_count.min(pages.end + pages.end.clamp(1, PAGES_PER_BATCH));
            let mut receipts = Vec::new();
            for page in pages.clone() {
                let page = page_receivers[(page % reader_count) as usize].recv().await;
                receipts.extend(page.context("a reader of receipts has panicked")??);
            }
            for run in receipts.chunk_by(|left, right| left.is_some() == right.is_some()) {
                if run[0].is_none() {
                    withheld_count += run.len() as u64;
                    continue;
                }
                let batch =
                    run.iter().flatten().take_while(|receipt| receipt.get_header().height <= last_height);
                let batch: Vec<_> = batch.cloned().collect();
                if visit_receipts(std::mem::take(&mut withheld_count), &batch)?.is_break()
                    || batch.len() < run.len()
                {
                    return Ok(());
                }
            }
            progress.inc(receipts.len() as u64);
            tokio::task::spawn_blocking(move || drop(receipts));
        }
        Ok(())
    }

    /// Returns a sequence in the stream of `account` before which no event has consumed `nullifier`, at `min_height` or later.
    pub async fn locate_nullifier(
        &mut self,
        account: PublicKey,
        nullifier: Nullifier,
        min_height: u64,
    ) -> Result<u64> {
        let stream = Stream::Account(account);
        let (mut low, mut high) = (0, self.read_record_count(stream, min_height).await?);
        if high <= RECEIPTS_PER_PAGE {
            return Ok(0);
        }
        let select =
            |read| if let VerifiedRead::Locate { first_height } = read { Some(first_height) } else { None };
        let first_height =
            self.read_until(Query::Locate(nullifier), select).await.context("cannot locate the nullifier")?;
        while low < high {
            let middle = low.midpoint(high);
            // A withheld record has no height, and only makes the search start earlier.
            match &self.read_receipts(stream, middle..middle + 1).await?[0] {
                Some(receipt) if receipt.get_header().height < first_height => low = middle + 1,
                _ => high = middle,
            }
        }
        Ok(low)
    }

    /// Returns the length of `stream` at `min_height` or later.
    pub async fn read_record_count(&mut self, stream: Stream, min_height: u64) -> Result<u64> {
        let select = |read| match read {
            VerifiedRead::State { header, values } if header.height >= min_height => match values[..] {
                [Some(StateValue::RecordCount(count))] => Some(count),
                _ => Some(0),
            },
            _ => None,
        };
        (self.read_until(Query::State { keys: vec![StateKey::RecordCount(stream)] }, select).await)
            .with_context(|| format!("cannot count the account's receipts at height {min_height}"))
    }

    async fn read_receipts(
        &mut self,
        stream: Stream,
        sequences: Range<u64>,
    ) -> Result<Vec<Option<Arc<Receipt>>>> {
        let mut receipts = Vec::new();
        while let sequence = sequences.start + receipts.len() as u64
            && sequence < sequences.end
        {
            let (cursors, max_record_count) =
                (vec![Cursor { stream, sequence }], (sequences.end - sequence) as u32);
            let select =
                |read| if let VerifiedRead::Records(receipts) = read { Some(receipts) } else { None };
            let read = (self
                .read_until(Query::Records { cursors, max_record_count, with_counts: false }, select)
                .await)
                .with_context(|| format!("cannot read receipt {sequence} of the account"))?;
            receipts.extend(read.into_iter().take(max_record_count as usize));
        }
        Ok(receipts)
    }

    /// Repeats `query` until `select` accepts its verified result.
    async fn read_until<T>(&mut self, query: Query, select: impl Fn(VerifiedRead) -> Option<T>) -> Result<T> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let mut outbox = Outbox::default();
            let read_id = self.client.read(self.get_time_ms(), query.clone(), &mut outbox);
            self.send_messages(outbox);
            let result = loop {
                match self.receive_update(deadline).await? {
                    Some(LedgerUpdate::Read { request_id, result }) if request_id == read_id => break result,
                    Some(_) => {}
                    None => bail!("no settlement node returned a result within {:?}", self.timeout),
                }
            };
            ensure!(!matches!(result, Err(ReadError::Unauthorized)), ReadError::Unauthorized);
            if let Some(value) = result.ok().and_then(&select) {
                return Ok(value);
            }
        }
    }

    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn send_messages(&self, mut outbox: Outbox) {
        self.endpoint.send_outbox(&mut outbox);
    }

    fn check_client(&self) -> Result<(), StopReason> {
        self.client.get_stop_reason().map_or(Ok(()), Err)
    }

    /// Returns `None` at `deadline`.
    async fn receive_update(&mut self, deadline: Instant) -> Result<Option<LedgerUpdate>, StopReason> {
        while self.updates.is_empty() {
            self.check_client()?;
            if Instant::now() >= deadline {
                return Ok(None);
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
                Ok(None) => return Ok(None),
            }
            self.updates.extend(self.client.advance(now_ms, &mut outbox));
            self.send_messages(outbox);
        }
        Ok(self.updates.pop_front())
    }
}
