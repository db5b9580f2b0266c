//! A challenger for load tests: it floods its network's settlement nodes with challenges on its operator's command.
//!
//! Outside a test network it refuses floods, and only follows the ledger.
//!
//! Between floods it reads only a header now and then. During one it follows every block, starting one challenge
//! window back so that it also knows the claims that were already pending.
//!
//! A flood outlasts its duration until it has considered each claim of that duration: a stalled ledger delays it, and
//! a late challenge waits for its claim's age.
//!
//! Settlement nodes throttle a peer that sends an invalid submission. Invalid challenges therefore go through a
//! relay with a key of its own, so that they do not delay the valid ones.

mod api;
mod claims;
mod invalid;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use anyhow::Context;
use vireo_ceremony::check_test_network;
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, VerifiedRead};
use vireo_protocol::{
    ChallengeBatch, Configuration, EncodedSubmission, Header, Nullifier, Signed, Submission,
    limits::MAX_CHALLENGES_PER_BATCH,
    rpc::{LedgerRequest, PublicQuery, Query},
    wire::{Channel, Envelope, Outbox},
};
use vireo_runtime::{Core, Effects, Input, NodeConfig, run_node_with_services};
use vireo_transport::{Endpoint, EndpointConfig};

pub use self::api::*;
use self::{claims::ClaimTracker, invalid::InvalidChallenges};

/// How often a flood sends what has become due.
const TICK_MS: u64 = 20;
/// How long the ledger honours a batch of challenges.
const CHALLENGE_LIFETIME_MS: u64 = 10_000;
/// A lower bound on the mean ledger time between blocks, for a window that began before this process did.
const MIN_BLOCK_INTERVAL_MS: u64 = 20;
/// How many flood ids are remembered, so that a repeated command starts nothing.
const MAX_REMEMBERED_FLOODS: usize = 4_096;

/// Runs the challenger that `config` describes until the process is told to stop.
pub fn run_challenger_node(config: &NodeConfig) -> anyhow::Result<()> {
    let operator_key = config.operator_key.context("role challenger requires operator_key")?;
    let relay_secret = config.load_secret()?.derive_secret("vireo/challenger-relay", &());
    let relay_config = EndpointConfig {
        addresses: config.load_addresses()?.rpc,
        ..EndpointConfig::new(SigningKey::from_secret(&relay_secret))
    };
    let (relay_key, configuration) =
        (relay_config.signing_key.get_public_key(), config.load_configuration()?);
    let is_test_network = check_test_network(config, "a flood").is_ok();
    run_node_with_services(
        config,
        [operator_key, relay_key],
        |context| {
            Ok(ChallengerCore::new(
                context.configuration,
                context.signing_key,
                operator_key,
                relay_key,
                &context.seed,
                is_test_network,
            ))
        },
        async |endpoint| run_relay(endpoint, relay_config, &configuration).await,
    )
}

/// Forwards what the core sends to the relay's key to every settlement node, over connections under that key.
async fn run_relay(
    node_endpoint: Endpoint,
    config: EndpointConfig,
    configuration: &Configuration,
) -> anyhow::Result<()> {
    let (relay_endpoint, mut replies) = Endpoint::start(config).await?;
    let core = node_endpoint.connect_local_peer(relay_endpoint.get_public_key()).await;
    loop {
        tokio::select! {
            envelopes = core.receive() => {
                for peer in configuration.settlement_nodes {
                    envelopes.iter().for_each(|envelope| relay_endpoint.send(Envelope { peer, ..envelope.clone() }));
                }
            }
            Some(_) = replies.recv() => {}
        }
    }
}

struct ActiveFlood {
    flood: Flood,
    started_ms: u64,
    /// The index in the [`ClaimTracker`] of the first claim that this flood has not considered.
    next_claim_index: u64,
    next_burst_ms: u64,
    invalid_count: u64,
    /// Once the duration has passed, the deadline of the last claim that was accepted within it.
    last_deadline_ms: Option<u64>,
    /// Whether the flood has considered every claim up to `last_deadline_ms`.
    is_finished: bool,
}

/// The reading of blocks, which lasts as long as any flood.
struct BlockReader {
    claims: ClaimTracker,
    next_height: u64,
    /// The ledger time of the last block read.
    read_time_ms: u64,
    /// The estimated ledger time when reading began. No claim is challenged before the reader is there.
    start_time_ms: u64,
    read_id: Option<u64>,
}

pub struct ChallengerCore {
    configuration: Arc<Configuration>,
    /// Also the key of the bond account.
    signing_key: SigningKey,
    operator_key: PublicKey,
    /// The recipient of the invalid challenges.
    relay_key: PublicKey,
    is_test_network: bool,
    ledger: LedgerClient,
    /// (ledger time, height) of headers that span the last challenge window, oldest first.
    recent_heights: VecDeque<(u64, u64)>,
    floods: BTreeMap<u64, ActiveFlood>,
    started_flood_ids: VecDeque<u64>,
    reader: Option<BlockReader>,
    invalid: InvalidChallenges,
    next_tick_ms: u64,
    report: ChallengerReport,
}

fn sign_challenges(
    configuration: &Configuration,
    signing_key: &SigningKey,
    claims: Vec<Nullifier>,
    expiry_ms: u64,
) -> Signed<ChallengeBatch> {
    let body = ChallengeBatch { challenger: signing_key.get_public_key(), claims, expiry_ms };
    Signed { signature: signing_key.sign(&body.compute_digest(configuration.get_network_id())), body }
}

impl ChallengerCore {
    pub fn new(
        configuration: Arc<Configuration>,
        signing_key: SigningKey,
        operator_key: PublicKey,
        relay_key: PublicKey,
        seed: &Secret,
        is_test_network: bool,
    ) -> Self {
        Self {
            ledger: LedgerClient::new(configuration.clone(), seed, ClientOptions::for_venue()),
            invalid: InvalidChallenges::new(configuration.clone(), signing_key.clone(), seed),
            configuration,
            signing_key,
            operator_key,
            relay_key,
            recent_heights: VecDeque::new(),
            is_test_network,
            floods: BTreeMap::new(),
            started_flood_ids: VecDeque::new(),
            reader: None,
            next_tick_ms: 0,
            report: ChallengerReport::default(),
        }
    }

    pub fn get_report(&self) -> ChallengerReport {
        ChallengerReport { active_flood_count: self.floods.len() as u32, ..self.report }
    }

    fn handle_request(
        &mut self,
        now_ms: u64,
        sender: PublicKey,
        request: ChallengerRequest,
        outbox: &mut Outbox,
    ) {
        let ChallengerRequest { request_id, call } = request;
        let result = match call {
            _ if sender != self.operator_key => Err(ChallengerError::Unauthorized),
            ChallengerCall::StartFlood(_) if !self.is_test_network => Err(ChallengerError::NotTestNetwork),
            ChallengerCall::StartFlood(flood) => self.start_flood(now_ms, request_id, flood),
            ChallengerCall::GetReport => Ok(()),
        };
        outbox.send(sender, &ChallengerResponse { request_id, result: result.map(|()| self.get_report()) });
    }

    fn start_flood(&mut self, now_ms: u64, flood_id: u64, flood: Flood) -> Result<(), ChallengerError> {
        if self.started_flood_ids.contains(&flood_id) {
            return Ok(());
        }
        flood.check_limits()?;
        if self.floods.len() >= MAX_ACTIVE_FLOODS {
            return Err(ChallengerError::TooManyFloods);
        }
        if self.started_flood_ids.len() == MAX_REMEMBERED_FLOODS {
            self.started_flood_ids.pop_front();
        }
        self.started_flood_ids.push_back(flood_id);
        tracing::info!(?flood, "starting a flood");
        let active = ActiveFlood {
            flood,
            started_ms: now_ms,
            next_claim_index: 0,
            next_burst_ms: now_ms,
            invalid_count: 0,
            last_deadline_ms: None,
            is_finished: false,
        };
        self.floods.insert(flood_id, active);
        Ok(())
    }

    fn apply_ledger_updates(&mut self, updates: Vec<LedgerUpdate>) {
        for update in updates {
            if let LedgerUpdate::Read { request_id, result } = update
                && let Some(reader) = self.reader.as_mut().filter(|reader| reader.read_id == Some(request_id))
            {
                reader.read_id = None;
                let Ok(VerifiedRead::Public(page)) = result else { continue };
                for block in &page.blocks {
                    reader.claims.apply_block(block);
                    reader.next_height += 1;
                    reader.read_time_ms = block.certificate.header.ledger_time_ms;
                }
            }
        }
        if let Some(&header) = self.ledger.get_header() {
            self.record_height(header);
        }
    }

    fn record_height(&mut self, header: Header) {
        if self.recent_heights.back().is_none_or(|(time_ms, _)| *time_ms < header.ledger_time_ms) {
            self.recent_heights.push_back((header.ledger_time_ms, header.height));
        }
        let window_start_ms =
            header.ledger_time_ms.saturating_sub(self.configuration.parameters.challenge_window_ms);
        while self.recent_heights.get(1).is_some_and(|(time_ms, _)| *time_ms <= window_start_ms) {
            self.recent_heights.pop_front();
        }
    }

    /// Returns a reader that starts no later than the oldest pending claim, or `None` without a header.
    fn create_reader(&self, now_ms: u64) -> Option<BlockReader> {
        let (header, &(oldest_time_ms, oldest_height)) =
            self.ledger.get_header().zip(self.recent_heights.front())?;
        let window_start_ms =
            header.ledger_time_ms.saturating_sub(self.configuration.parameters.challenge_window_ms);
        let unknown_block_count =
            oldest_time_ms.saturating_sub(window_start_ms).div_ceil(MIN_BLOCK_INTERVAL_MS);
        Some(BlockReader {
            claims: ClaimTracker::default(),
            next_height: oldest_height.saturating_sub(unknown_block_count).max(1),
            read_time_ms: 0,
            start_time_ms: self.ledger.estimate_ledger_time_ms(now_ms),
            read_id: None,
        })
    }

    fn send_challenges(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let Some(reader) = &mut self.reader else { return };
        if reader.read_time_ms < reader.start_time_ms {
            return;
        }
        let ledger_time_ms = self.ledger.estimate_ledger_time_ms(now_ms);
        let (window_ms, mut claims) = (self.configuration.parameters.challenge_window_ms, Vec::new());
        for active in self.floods.values_mut() {
            if now_ms >= active.started_ms + active.flood.duration_ms {
                active.last_deadline_ms.get_or_insert(reader.read_time_ms + window_ms);
            }
            let max_deadline_ms = match active.flood.timing {
                FloodTiming::Immediate => u64::MAX,
                FloodTiming::Bursts { .. } if now_ms < active.next_burst_ms => {
                    active.is_finished = active.last_deadline_ms.is_some();
                    continue;
                }
                FloodTiming::Bursts { interval_ms } => {
                    active.next_burst_ms = now_ms.saturating_add(interval_ms);
                    u64::MAX
                }
                FloodTiming::AtAge { age_ms } => (ledger_time_ms + window_ms).saturating_sub(age_ms),
            };
            active.is_finished = active.last_deadline_ms.is_some_and(|last_ms| last_ms <= max_deadline_ms);
            let max_deadline_ms = max_deadline_ms.min(active.last_deadline_ms.unwrap_or(u64::MAX));
            let (next_index, fraction) = (&mut active.next_claim_index, active.flood.fraction);
            claims.extend(reader.claims.take_claims(next_index, max_deadline_ms, fraction));
        }
        self.report.challenge_count += claims.len() as u64;
        for chunk in claims.chunks(MAX_CHALLENGES_PER_BATCH) {
            let expiry_ms = ledger_time_ms + CHALLENGE_LIFETIME_MS;
            let batch = sign_challenges(&self.configuration, &self.signing_key, chunk.to_vec(), expiry_ms);
            self.ledger.submit(now_ms, EncodedSubmission::new(&Submission::Challenges(batch)), outbox);
        }
    }

    /// Sends each invalid batch once. What a stall has delayed by over a second is skipped.
    fn send_invalid_challenges(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let Some(reader) = &self.reader else { return };
        let expiry_ms = self.ledger.estimate_ledger_time_ms(now_ms) + CHALLENGE_LIFETIME_MS;
        for ActiveFlood { flood, started_ms, invalid_count, .. } in self.floods.values_mut() {
            let due_count = (now_ms - *started_ms).min(flood.duration_ms) * flood.invalid_per_second / 1_000;
            *invalid_count = due_count.saturating_sub(flood.invalid_per_second).max(*invalid_count);
            while *invalid_count < due_count {
                let claim_count = (due_count - *invalid_count).min(flood.invalid_batch_size.into());
                let batch = self.invalid.create_batch(&reader.claims, claim_count as usize, expiry_ms);
                let request = LedgerRequest::Submit(EncodedSubmission::new(&Submission::Challenges(batch)));
                outbox.send(self.relay_key, &request);
                *invalid_count += claim_count;
                self.report.invalid_count += claim_count;
            }
        }
    }
}

impl Core for ChallengerCore {
    type Completion = ();

    fn handle_input(&mut self, now_ms: u64, input: Input<()>, effects: &mut Effects<()>) {
        match input {
            Input::Message(envelope) if envelope.channel == Channel::LedgerResponse => {
                let updates = self.ledger.handle_message(now_ms, &envelope);
                self.apply_ledger_updates(updates);
            }
            Input::Message(envelope) => {
                if let Ok(request) = envelope.decode() {
                    self.handle_request(now_ms, envelope.peer, request, &mut effects.outbox);
                }
            }
            Input::Disconnected(peer) => self.ledger.handle_disconnect(now_ms, &peer),
            Input::Connected(_) | Input::Completed(()) => {}
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<()>) {
        let updates = self.ledger.advance(now_ms, &mut effects.outbox);
        self.apply_ledger_updates(updates);
        if now_ms >= self.next_tick_ms {
            self.next_tick_ms = now_ms + TICK_MS;
            self.send_challenges(now_ms, &mut effects.outbox);
            self.send_invalid_challenges(now_ms, &mut effects.outbox);
            self.floods.retain(|_, active| !active.is_finished);
        }
        self.reader = if self.floods.is_empty() {
            None
        } else {
            self.reader.take().or_else(|| self.create_reader(now_ms))
        };
        if let Some(reader) = self.reader.as_mut().filter(|reader| reader.read_id.is_none()) {
            let query = Query::Public(PublicQuery::from_height(reader.next_height));
            reader.read_id = Some(self.ledger.read(now_ms, query, &mut effects.outbox));
        }
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        let tick_ms = (!self.floods.is_empty()).then_some(self.next_tick_ms);
        tick_ms.into_iter().chain(self.ledger.get_next_deadline_ms()).min()
    }

    fn get_ledger_header(&self) -> Option<&vireo_protocol::Header> {
        self.ledger.get_header()
    }

    fn is_ready(&self) -> bool {
        self.ledger.get_header().is_some()
    }
}
