//! A simulated network of one client and two dealers, driven through the member API.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_decision::DecisionCore;
use vireo_gateway::{EventCache, GatewayCore, api::*, create_storage_config, front_end::Sessions};
use vireo_issuer::IssuerCore;
use vireo_market::{Auction, Instrument, Market, MemberId};
use vireo_market_sync::{Joining, MarketFollower, MarketStore};
use vireo_mock_settlement::MemoryCommittee;
use vireo_protocol::{
    Configuration, Event, Mode, Parameters, ProvedDecision, Side, Submission, VenueId,
    rpc::SubmitStatus,
    wire::{Channel, Envelope},
};
use vireo_prover::{
    BatchDraft, CertifiedBatch, CertifiedDecision, InstructionDraft, build_batch_tree, testing::*,
};
use vireo_replication::{Cache, Storage};
use vireo_runtime::simulation::{NodeHandle, Simulation};

pub const CLIENT: &str = "client-0";
/// In the members file of the gateway of [`CLIENT`], and not in the market.
pub const NEW_CLIENT: &str = "client-new";
pub const DEALERS: [&str; 2] = ["dealer-0", "dealer-1"];
pub const CHALLENGE_WINDOW_MS: u64 = 4_000;
/// One million units of a currency, or of a bond's face, in minor units.
pub const MILLION: u64 = 100_000_000;
const STEP_MS: u64 = 5;
const RESEND_INTERVAL_MS: u64 = 3_000;
const TIMEOUT_MS: u64 = 60_000;

pub type HostClock = fn(u64) -> u64;

pub fn parse_member(name: &str) -> MemberId {
    name.parse().unwrap()
}

pub fn get_gateway(member: &str) -> PublicKey {
    derive_test_key(&format!("gateway-{}", if member == NEW_CLIENT { CLIENT } else { member }))
}

pub fn get_decision_node(venue: VenueId, index: usize) -> PublicKey {
    derive_test_key(&format!("decision-{venue}-{index}"))
}

/// Saves nothing, so a restarted node must fetch every market update again.
pub struct NoStore;

impl MarketStore for NoStore {
    fn save_market(&mut self, _market: &Market) -> anyhow::Result<()> {
        Ok(())
    }
}

/// Adds the node with the test key `name`, which waits for its slot if it has none.
pub fn add_decision_node(simulation: &mut Simulation, network: &TestNetwork, name: &str) {
    let (configuration, market) = (network.configuration.clone(), network.market.clone());
    let (key, signing_key) = (derive_test_key(name), derive_test_keys(name).signing_key);
    simulation.add_node(key, move |startup| {
        let (market, signing_key, seed) = (market.clone(), signing_key.clone(), startup.seed.clone());
        let entries: Vec<_> = startup.entries.collect();
        let create_core = move |configuration: &Arc<Configuration>| {
            let core = DecisionCore::new(
                configuration.clone(),
                market.clone(),
                signing_key.clone(),
                &seed,
                entries.clone(),
            );
            Some(
                MarketFollower::new(core.ok()?, market.clone(), NoStore, key, &seed)
                    .with_signing_key(signing_key.clone()),
            )
        };
        match create_core(&configuration) {
            Some(core) => Joining::from_core(core),
            None => Joining::new(configuration.clone(), &startup.seed, create_core),
        }
    });
}

struct PendingCall {
    member: &'static str,
    call: Call,
    due_ms: u64,
}

pub struct Fixture {
    pub simulation: Simulation,
    pub client_gateway: NodeHandle<MarketFollower<GatewayCore>>,
    pub best_dealer_gateway: NodeHandle<MarketFollower<GatewayCore>>,
    pub issuer: NodeHandle<MarketFollower<IssuerCore>>,
    pub committee: MemoryCommittee,
    pub network: TestNetwork,
    /// The price that each dealer quotes for every line. A dealer without one does not answer.
    pub prices: BTreeMap<&'static str, &'static str>,
    /// The lifetime that the dealers state for an order, by its reference.
    pub quote_lifetimes_ms: BTreeMap<&'static str, u64>,
    pub events: Vec<MemberEvent>,
    /// The certified auctions, each once, with their venues.
    pub auctions: Vec<(VenueId, Auction)>,
    proposed_auctions: ProposedAuctions,
    /// Whether the stand-in for the instruction quorums submits what the decision committees certify.
    pub is_instructing: bool,
    /// What it has not submitted, each with the time of its certificate.
    pub withheld_batches: Vec<(u64, BatchDraft)>,
    /// The host clock that a gateway gets at its next start. It converts the time since that start to Unix time.
    pub host_clock: Rc<Cell<HostClock>>,
    /// Whether a gateway that starts now is told that it takes over from another replica.
    pub is_takeover: Rc<Cell<bool>>,
    /// Whether a gateway that starts now signs a new attempt of each open order, and continues none.
    pub discards_attempt_drafts: Rc<Cell<bool>>,
    /// The front ends' sessions of a gateway that starts now. Without them every dealer counts as connected.
    pub sessions: Rc<OnceCell<Sessions>>,
    /// By member: the memory of its gateway's standby, which only a takeover keeps.
    pub caches: Rc<RefCell<BTreeMap<&'static str, Cache>>>,
    api_key: PublicKey,
    pub instruction_nodes: Vec<PublicKey>,
    calls: BTreeMap<u64, PendingCall>,
    replies: BTreeMap<u64, Result<Reply, ApiError>>,
    next_call_id: u64,
    certified_roots: BTreeSet<Digest>,
    archive_directory: Rc<OnceCell<tempfile::TempDir>>,
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        Self::with_challenge_window(seed, CHALLENGE_WINDOW_MS)
    }

    pub fn with_challenge_window(seed: u64, challenge_window_ms: u64) -> Self {
        let parameters =
            Parameters { challenge_window_ms, response_window_ms: 2_000, ..Parameters::default() };
        Self::from_parameters(seed, parameters, false)
    }

    /// Uses the default parameters, and production instruction nodes in place of the stand-in.
    pub fn with_instruction_nodes(seed: u64) -> Self {
        Self::from_parameters(seed, Parameters::default(), true)
    }

    fn from_parameters(seed: u64, parameters: Parameters, has_instruction_nodes: bool) -> Self {
        Self::from_genesis(seed, create_genesis_spec(parameters), has_instruction_nodes)
    }

    pub fn with_quote_timeout(seed: u64, quote_timeout_ms: u64) -> Self {
        let market = vireo_market::MarketSpec { quote_timeout_ms, ..create_market_spec() };
        Self::with_market(seed, market)
    }

    /// Moves `dealer`, which has no API key, to the gateway of `host`.
    pub fn with_dealer_at_gateway(seed: u64, dealer: &str, host: &str) -> Self {
        let mut market = create_market_spec();
        market.members.iter_mut().find(|member| member.id.as_str() == dealer).unwrap().gateway =
            get_gateway(host);
        Self::with_market(seed, market)
    }

    pub fn with_market(seed: u64, market: vireo_market::MarketSpec) -> Self {
        Self::from_specs(seed, create_genesis_spec(Parameters::default()), market, true)
    }

    pub fn from_genesis(seed: u64, spec: vireo_protocol::GenesisSpec, has_instruction_nodes: bool) -> Self {
        Self::from_specs(seed, spec, create_market_spec(), has_instruction_nodes)
    }

    fn from_specs(
        seed: u64,
        mut spec: vireo_protocol::GenesisSpec,
        market: vireo_market::MarketSpec,
        has_instruction_nodes: bool,
    ) -> Self {
        let mut key_shares = Vec::new();
        for venue in spec.venues.iter_mut().filter(|_| has_instruction_nodes) {
            let secret = derive_test_secret("key generation");
            let shares =
                vireo_instruction::simulate_key_generation(venue.instruction_nodes, &secret).unwrap();
            venue.instruction_key = shares[0].get_group_key();
            key_shares.extend(venue.instruction_nodes.into_iter().zip(shares));
        }
        let members = market.members.clone();
        let market = Arc::new(market.try_into().unwrap());
        let network = TestNetwork { market, ..TestNetwork::new(spec.clone()) };
        let committee = MemoryCommittee::new(spec);
        let api_key = derive_test_key("api");
        let mut simulation = Simulation::new(seed);
        simulation.take_recorded_messages(Channel::DecisionPeer);
        for (key, key_share) in key_shares {
            let configuration = network.configuration.clone();
            simulation.add_node(key, move |startup| {
                vireo_instruction::InstructionCore::new(
                    configuration.clone(),
                    key,
                    key_share.clone(),
                    &startup.seed,
                )
                .unwrap()
            });
        }
        for (index, key) in network.configuration.settlement_nodes.into_iter().enumerate() {
            let (committee, keys) = (committee.clone(), derive_test_keys(&format!("settlement-{index}")));
            simulation
                .add_node(key, move |_| committee.create_node().with_signing_key(keys.signing_key.clone()));
        }
        for name in (0..network.configuration.venues.len())
            .flat_map(|venue| (0..7).map(move |index| format!("decision-{venue}-{index}")))
        {
            add_decision_node(&mut simulation, &network, &name);
        }
        let (configuration, market) = (network.configuration.clone(), network.market.clone());
        let issuer = simulation.add_node(derive_test_key("issuer"), move |startup| {
            let secret = derive_test_secret("issuer");
            let core = IssuerCore::new(
                &secret,
                configuration.clone(),
                market.clone(),
                derive_test_key("issuer-operator"),
                &startup.seed,
                startup.entries,
            );
            MarketFollower::new(
                core.unwrap(),
                market.clone(),
                NoStore,
                derive_test_key("issuer"),
                &startup.seed,
            )
        });
        let archive_directory = Rc::new(OnceCell::<tempfile::TempDir>::new());
        let host_clock = Rc::new(Cell::<HostClock>::new(|now_ms| now_ms));
        let is_takeover = Rc::new(Cell::new(false));
        let discards_attempt_drafts = Rc::new(Cell::new(false));
        let caches = Rc::new(RefCell::new(BTreeMap::<_, Cache>::new()));
        let sessions = Rc::new(OnceCell::<Sessions>::new());
        let gateways = [CLIENT, DEALERS[0], DEALERS[1]].map(|member| {
            let sessions = sessions.clone();
            let (is_takeover, caches) = (is_takeover.clone(), caches.clone());
            let discards_attempt_drafts = discards_attempt_drafts.clone();
            let (archive_directory, host_clock) = (archive_directory.clone(), host_clock.clone());
            let (configuration, market) = (network.configuration.clone(), network.market.clone());
            let moved_members = Vec::from_iter(
                (members
                    .iter()
                    .filter(|other| other.gateway == get_gateway(member) && other.id.as_str() != member))
                .map(|other| {
                    HostedMember::new(other.id.clone(), derive_test_secret(other.id.as_str()), Vec::new())
                }),
            );
            simulation.add_node(get_gateway(member), move |startup| {
                let host = |name| {
                    HostedMember::new(
                        parse_member(name),
                        derive_test_secret(name),
                        vec![api_key, derive_test_key(OWNER_USER_ID)],
                    )
                };
                let names = [member].into_iter().chain((member == CLIENT).then_some(NEW_CLIENT));
                let (file, seed) = (
                    MembersFile::new(names.map(host).chain(moved_members.clone()).collect(), vec![api_key]),
                    startup.seed.clone(),
                );
                let table = startup.table.clone();
                let node = startup
                    .into_context(derive_test_secret(&format!("gateway-{member}")), configuration.clone());
                caches.borrow_mut().retain(|other, _| *other != member || is_takeover.get());
                let event_cache = EventCache::open(caches.borrow_mut().entry(member).or_default().clone());
                let mut core = GatewayCore::new(node, table, market.clone(), file.clone(), event_cache)
                    .unwrap()
                    .with_takeover(is_takeover.get())
                    .with_host_clock(host_clock.get());
                if discards_attempt_drafts.get() {
                    core.discard_attempt_drafts();
                }
                if let Some(sessions) = sessions.get() {
                    core = core.with_sessions(sessions.clone(), Vec::new());
                }
                let mut storage = None;
                if let Some(directory) =
                    archive_directory.get().map(|directory| directory.path().join(member))
                {
                    let storage =
                        storage.insert(Storage::start(create_storage_config(&directory, None)).unwrap());
                    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
                    let session = runtime.block_on(storage.wait_for_session()).unwrap();
                    core = runtime.block_on(core.with_archives(&session, &directory)).unwrap();
                }
                MarketFollower::new(core, market.clone(), NoStore, get_gateway(member), &seed).with_observer(
                    move |core, now_ms, market| {
                        // The storage stops with the node.
                        let _storage = &storage;
                        core.add_members(now_ms, market, file.clone()).unwrap()
                    },
                )
            })
        });
        let mut fixture = Self {
            instruction_nodes: network
                .configuration
                .venues
                .iter()
                .flat_map(|venue| venue.instruction_nodes)
                .collect(),
            simulation,
            client_gateway: gateways[0],
            best_dealer_gateway: gateways[2],
            issuer,
            committee,
            network,
            prices: [(DEALERS[0], "99.75"), (DEALERS[1], "99.5")].into(),
            quote_lifetimes_ms: BTreeMap::new(),
            events: Vec::new(),
            auctions: Vec::new(),
            proposed_auctions: ProposedAuctions::default(),
            is_instructing: true,
            withheld_batches: Vec::new(),
            host_clock,
            is_takeover,
            discards_attempt_drafts,
            sessions,
            caches,
            api_key,
            calls: BTreeMap::new(),
            replies: BTreeMap::new(),
            next_call_id: 0,
            certified_roots: BTreeSet::new(),
            archive_directory,
        };
        for member in [CLIENT, DEALERS[0], DEALERS[1]] {
            fixture.poll_events(member, None);
        }
        fixture
    }

    /// Returns a network in which the client can buy ten million of the bond from either dealer.
    pub fn new_funded(seed: u64) -> Self {
        Self::new(seed).fund_members()
    }

    /// Restarts the client's gateway with an auction archive, which is in real files. The others get one at their next start.
    pub fn with_auction_archive(mut self) -> Self {
        self.archive_directory.set(tempfile::tempdir().unwrap()).unwrap();
        self.simulation.restart_node(get_gateway(CLIENT));
        self
    }

    pub fn get_archive_directory(&self) -> std::path::PathBuf {
        self.archive_directory.get().unwrap().path().join(CLIENT).join(vireo_gateway::AUCTION_DIRECTORY)
    }

    pub fn fund_members(mut self) -> Self {
        self.deposit_notes(CLIENT, "USD", &[11 * MILLION]);
        DEALERS.into_iter().for_each(|dealer| self.deposit_notes(dealer, BOND_ID, &[10 * MILLION]));
        self
    }

    /// Returns once the member's gateway has the notes.
    pub fn deposit_notes(&mut self, member: &'static str, asset: &str, amounts: &[u64]) {
        self.submit_deposit(member, asset, amounts);
        self.get_balances(member);
    }

    pub fn submit_deposit(&mut self, member: &'static str, asset: &str, amounts: &[u64]) {
        let asset = self.network.get_asset_id(asset);
        self.network.create_funding(member, amounts.iter().map(|amount| (asset, *amount)).collect());
        let deposit = self.network.deposits.pop().unwrap();
        assert_eq!(self.committee.submit(&Submission::Payment(deposit)), SubmitStatus::Stored);
    }

    pub fn get_bond(&self) -> &Instrument {
        self.network.market.get_instrument(&BOND_ID.parse().unwrap()).unwrap()
    }

    /// Returns the cash of `quantity` of the bond at `price`.
    pub fn compute_cash(&self, quantity: u64, price: &str) -> u64 {
        let bond = self.get_bond();
        bond.compute_cash(quantity, bond.parse_price(price).unwrap(), self.network.market.settlement_date)
            .unwrap()
    }

    pub fn start_call(&mut self, member: &'static str, call: Call) -> u64 {
        self.next_call_id += 1;
        self.calls.insert(self.next_call_id, PendingCall { member, call, due_ms: 0 });
        self.next_call_id
    }

    /// Sends each unanswered call again in the next step.
    pub fn resend_calls(&mut self) {
        self.calls.values_mut().for_each(|pending| pending.due_ms = 0);
    }

    pub fn wait_for_reply(&mut self, call_id: u64) -> Result<Reply, ApiError> {
        self.run_until(|fixture| fixture.replies.contains_key(&call_id));
        self.replies.remove(&call_id).unwrap()
    }

    pub fn take_reply(&mut self, call_id: u64) -> Option<Result<Reply, ApiError>> {
        self.replies.remove(&call_id)
    }

    pub fn has_reply(&self, expected: &Reply) -> bool {
        self.replies.values().any(|reply| reply.as_ref() == Ok(expected))
    }

    pub fn send_call(&mut self, member: &'static str, call: Call) -> Result<Reply, ApiError> {
        let call_id = self.start_call(member, call);
        self.wait_for_reply(call_id)
    }

    pub fn start_order(&mut self, order: &NewOrder) -> u64 {
        self.start_call(CLIENT, Call::SubmitOrder { member: parse_member(CLIENT), order: order.clone() })
    }

    pub fn submit_order(&mut self, order: &NewOrder) -> Result<OrderReport, ApiError> {
        let call_id = self.start_order(order);
        self.wait_for_reply(call_id).map(|reply| match reply {
            Reply::Order(report) => report,
            reply => panic!("unexpected reply {reply:?}"),
        })
    }

    /// Returns the member's balances, complete at the next block.
    pub fn get_balances(&mut self, member: &'static str) -> Balances {
        let min_height = self.committee.inspect_ledger(|ledger| ledger.get_header().height) + 1;
        match self.send_call(member, Call::GetBalances { member: parse_member(member), min_height }) {
            Ok(Reply::Balances(balances)) => balances,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    /// Returns the available, reserved, incoming and outgoing amounts of one asset.
    pub fn get_balance(&mut self, member: &'static str, asset: &str) -> [u64; 4] {
        let balance =
            self.get_balances(member).assets.into_iter().find(|balance| balance.asset.as_str() == asset);
        balance.map_or([0; 4], |balance| {
            [balance.available, balance.reserved, balance.incoming, balance.outgoing]
                .map(|amount| amount as u64)
        })
    }

    pub fn list_order_statuses(&self, order_id: &str) -> Vec<&OrderStatus> {
        let statuses = self.events.iter().filter_map(|event| match &event.kind {
            EventKind::Order(status) => Some(status),
            _ => None,
        });
        statuses.filter(|status| status.order_id == order_id).collect()
    }

    pub fn list_quote_states(&self, dealer: &str) -> Vec<QuoteState> {
        let events = self.events.iter().filter(|event| event.member.as_str() == dealer);
        let states = events.filter_map(|event| match event.kind {
            EventKind::Quote { state, .. } => Some(state),
            _ => None,
        });
        states.collect()
    }

    pub fn wait_for_state(
        &mut self,
        order_id: &str,
        is_expected: impl Fn(&OrderStatus) -> bool,
    ) -> OrderState {
        let find_state = |fixture: &Self| {
            fixture
                .list_order_statuses(order_id)
                .into_iter()
                .find(|status| is_expected(status))
                .map(|status| status.state.clone())
        };
        self.run_until(|fixture| find_state(fixture).is_some());
        find_state(self).unwrap()
    }

    /// Waits for the order's final status, and returns its trade after checking that `dealer` has won it.
    pub fn wait_for_settlement(&mut self, order_id: &str, dealer: &str) -> TradeStatus {
        let state = self.wait_for_state(order_id, OrderStatus::is_final);
        let OrderState::Traded(trade) = state else { panic!("order {order_id} ended as {state:?}") };
        assert!(matches!(trade.stage, TradeStage::Settled(_)), "{trade:?}");
        assert_eq!(trade.counterparty, Some(parse_member(dealer)));
        trade
    }

    pub fn count_events(&self, is_counted: impl Fn(&Event) -> bool) -> usize {
        self.committee.list_events().iter().filter(|event| is_counted(event)).count()
    }

    pub fn count_trades(&self) -> usize {
        self.count_events(|event| matches!(event, Event::TradeSettled(_) | Event::ClaimAccepted { .. }))
    }

    pub fn submit_batch(&mut self, draft: BatchDraft) {
        let batch = self.network.complete_batch(draft);
        assert_eq!(self.committee.submit(&Submission::Instructions(batch)), SubmitStatus::Stored);
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.run_step();
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.simulation.get_time_ms() + TIMEOUT_MS;
        while !condition(self) {
            assert!(
                self.simulation.get_time_ms() < deadline_ms,
                "timed out after these events: {:#?}",
                self.describe_events()
            );
            self.run_step();
        }
    }

    fn describe_events(&self) -> Vec<String> {
        self.events.iter().rev().take(20).map(|event| format!("{} {:?}", event.member, event.kind)).collect()
    }

    fn poll_events(&mut self, member: &'static str, cursor: Option<EventCursor>) {
        self.start_call(
            member,
            Call::PollEvents(EventPoll { cursor, with_receipts: true, cached_heights: Vec::new() }),
        );
    }

    fn run_step(&mut self) {
        let now_ms = self.simulation.get_time_ms();
        for (call_id, pending) in self.calls.iter_mut().filter(|(_, pending)| pending.due_ms <= now_ms) {
            pending.due_ms = now_ms + RESEND_INTERVAL_MS;
            let request = GatewayRequest(vec![(*call_id, pending.call.clone())]);
            self.simulation.send_message(self.api_key, Envelope::new(get_gateway(pending.member), &request));
        }
        self.simulation.run_for(STEP_MS);
        self.network.configuration = self.committee.get_configuration();
        for envelope in self.simulation.take_messages(self.api_key) {
            let GatewayResponse(replies) = envelope.decode().unwrap();
            replies.into_iter().for_each(|(call_id, reply)| self.handle_reply(call_id, reply));
        }
        for envelope in self.simulation.take_recorded_messages(Channel::DecisionPeer) {
            if let Ok(vireo_decision::peer::PeerMessage::Proposal(proposal)) = envelope.decode() {
                self.proposed_auctions.add_auctions(&proposal.auctions);
            }
        }
        for node in self.instruction_nodes.clone() {
            for envelope in self.simulation.take_messages(node) {
                if envelope.channel == Channel::ToInstruction {
                    self.handle_batch(envelope.decode().unwrap());
                }
            }
        }
    }

    fn handle_reply(&mut self, call_id: u64, reply: Result<Reply, ApiError>) {
        let Some(pending) = self.calls.remove(&call_id) else { return };
        match reply {
            Err(ApiError { code: ErrorCode::Unavailable, .. }) => {
                self.calls
                    .insert(call_id, PendingCall { due_ms: self.simulation.get_time_ms() + 50, ..pending });
            }
            Ok(Reply::Events(batch)) => {
                self.poll_events(pending.member, Some(batch.next_cursor));
                for event in batch.unpack_events(&mut BTreeMap::new()) {
                    if let (EventKind::Request(request), Some(price)) =
                        (&event.kind, self.prices.get(pending.member))
                    {
                        let market = &self.network.market;
                        let parse_price = |line: &RequestedLine| {
                            market.get_instrument(&line.instrument).unwrap().parse_price(price).unwrap()
                        };
                        let prices = request.lines.iter().map(parse_price).collect();
                        self.start_call(
                            pending.member,
                            Call::Quote {
                                member: event.member.clone(),
                                request_id: request.request_id,
                                prices,
                                lifetime_ms: self.quote_lifetimes_ms.get(request.reference.as_str()).copied(),
                            },
                        );
                    }
                    self.events.push(event);
                }
            }
            reply => drop(self.replies.insert(call_id, reply)),
        }
    }

    fn handle_batch(&mut self, batch: CertifiedBatch) {
        let (venue, certificate) = (batch.certificate.venue, Arc::new(batch.certificate.clone()));
        if !self.certified_roots.insert(vireo_crypto::hash("test", &(venue, certificate.root))) {
            return;
        }
        let tree =
            build_batch_tree(batch.manifest.list_decision_digests(), Some(batch.manifest.compute_seal()));
        let auctions = self.proposed_auctions.list_auctions(&batch);
        let trades = batch.body.unwrap().decode_trades(&batch.manifest, 0..auctions.len()).unwrap();
        let drafts = trades.into_iter().enumerate().map(|(index, derived)| InstructionDraft {
            decision: CertifiedDecision {
                proved: ProvedDecision { decision: derived.decision.clone(), path: tree.create_path(index) },
                certificate: certificate.clone(),
            },
            mode: if derived.trade.order.body.is_claim_allowed { Mode::Optimistic } else { Mode::Proven },
            derived,
        });
        let draft = BatchDraft::new(&self.network.configuration, venue, drafts.collect());
        if self.is_instructing {
            self.submit_batch(draft);
        } else {
            self.withheld_batches.push((self.simulation.get_time_ms(), draft));
        }
        self.auctions.extend(auctions.into_iter().map(|auction| (venue, auction)));
    }
}

/// Returns an order to buy `quantity` of the bond from either dealer, without a limit.
pub fn create_order(order_id: &str, quantity: u64, mode: Mode) -> NewOrder {
    let line =
        NewOrderLine { instrument: BOND_ID.parse().unwrap(), side: Side::Buy, quantity, limit_price: None };
    NewOrder {
        order_id: order_id.to_owned(),
        reference: order_id.to_owned(),
        lines: vec![line],
        dealers: DEALERS.map(parse_member).into(),
        mode: mode.into(),
        path_count: 1,
        settlement_date: None,
        lifetime_ms: None,
        received_unix_ms: None,
        currency_values: Vec::new(),
    }
}
