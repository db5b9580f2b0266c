//! An acceptor with a simulated clock, disk and sockets, in front of a model gateway.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use vireo_fix::{Acceptor, AcceptorConfig, Action, ConnectionId, Input, Time, codec::UtcTimestamp};
use vireo_gateway::{
    api::*,
    front_end::{Credentials, Directory},
};
use vireo_market::{DateRoll, Market, MarketSpec, MemberId};
use vireo_protocol::{Header, Parameters};
use vireo_prover::testing::*;
use vireo_replication::Continuity;
use vireo_runtime::LogCommand;

use crate::{
    gateway::ModelGateway,
    wire::{Fields, create_frame},
};

pub const CLIENT: &str = "client-0";
pub const OTHER_CLIENT: &str = "client-1";
/// The market does not list it.
pub const UNADMITTED_CLIENT: &str = "unadmitted-client";
pub const DEALER: &str = "dealer-0";
/// An order without its ClOrdID.
pub const BOND_ORDER: &str = "35=D|55=[N/A]|48=US91282CLF67|22=4|54=1|38=100|40=1";
pub const FX_ORDER: &str = "35=D|55=EUR/USD|54=1|38=100|40=1";
pub const PACKAGE_ORDER: &str =
    "35=AB|54=B|40=1|555=2|600=[N/A]|602=US91282CLF67|624=1|687=100|600=EUR/USD|624=2|687=50";
pub const SETTLED: TradeStage = TradeStage::Settled(LedgerPosition { height: 9, ledger_time_ms: 900 });
pub const REJECTED: TradeStage = TradeStage::Rejected(LedgerPosition { height: 9, ledger_time_ms: 900 });
/// Small, so that other inputs arrive between the events of one batch.
pub const MAX_EVENTS_PER_BURST: usize = 2;
/// 2027-01-28 at 12:00.
const START_TIME_MS: u64 = 1_801_137_600_000;

pub fn parse_member(name: &str) -> MemberId {
    name.parse().unwrap()
}

fn create_hosted_member(name: &str) -> HostedMember {
    HostedMember {
        token_hashes: vec![hash_token(&format!("token-{name}"))],
        ..HostedMember::new(parse_member(name), derive_test_secret(name), Vec::new())
    }
}

/// A member's end of a session.
pub struct Peer {
    pub member: &'static str,
    pub connection: ConnectionId,
    pub next_sequence: u64,
}

pub struct Fixture {
    pub gateway: ModelGateway,
    pub time: Time,
    pub calls: VecDeque<(u64, Call)>,
    pub unsynced_commands: VecDeque<LogCommand<Vec<Action>>>,
    /// Each synced entry with its retention key.
    pub log: Vec<(u64, Vec<u8>)>,
    /// What each connection has been sent and has not read.
    pub output: BTreeMap<ConnectionId, Vec<u8>>,
    pub open_connections: BTreeSet<ConnectionId>,
    /// While it is false, sockets accept nothing.
    pub is_writable: bool,
    pub acceptor: Acceptor,
    pub config: AcceptorConfig,
    last_connection: ConnectionId,
    /// The monotonic time of the last restart, plus the outages since.
    started_ms: u64,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_generation_bytes(1 << 20)
    }

    pub fn with_generation_bytes(generation_bytes: usize) -> Self {
        let network = TestNetwork::new(create_genesis_spec(Parameters::default()));
        let members = [CLIENT, OTHER_CLIENT, DEALER].map(create_hosted_member);
        let credentials = Arc::new(
            Credentials::new(
                &network.market,
                &MembersFile::new(members.into(), Vec::new()),
                &Default::default(),
            )
            .unwrap(),
        );
        let (network_id, market) = (*network.configuration.get_network_id(), network.market.clone());
        let certificate = network.certify_header(Header { wall_time_ms: START_TIME_MS, ..Header::default() });
        let gateway = ModelGateway::new(network_id, market.clone(), credentials.clone(), certificate);
        let config = AcceptorConfig {
            network_id,
            market,
            credentials,
            generation_bytes,
            max_events_per_burst: MAX_EVENTS_PER_BURST,
            continuity: Continuity::default(),
        };
        let (calls, unsynced_commands, log, output, open_connections) = Default::default();
        let mut acceptor = Acceptor::new(config.clone(), &[]).unwrap();
        acceptor.set_catching_up(false);
        acceptor.set_reconnection_period(false);
        Self {
            gateway,
            time: Time { monotonic_ms: 0, utc: UtcTimestamp(START_TIME_MS) },
            calls,
            unsynced_commands,
            log,
            output,
            open_connections,
            is_writable: true,
            acceptor,
            config,
            last_connection: 0,
            started_ms: 0,
        }
    }

    pub fn change_market(&mut self, change: impl FnOnce(&mut MarketSpec)) {
        let mut spec = create_market_spec();
        change(&mut spec);
        self.set_market(Market::try_from(spec).unwrap());
    }

    /// Unlike [`Self::change_market`], it keeps earlier updates, and applies to the gateway and to later restarts too.
    pub fn update_market(&mut self, change: impl FnOnce(&mut MarketSpec)) {
        let mut spec = MarketSpec::clone(&self.config.market);
        change(&mut spec);
        self.config.market = Arc::new(Market::try_from(spec).unwrap());
        self.gateway.market = self.config.market.clone();
        self.set_market(Market::clone(&self.config.market));
        self.advance_acceptor();
    }

    pub fn roll_date(&mut self, date: &str) {
        self.update_market(|spec| {
            let ledger_time_ms = spec.history.rolls.len() as u64 + 1;
            spec.history.rolls.push(DateRoll { previous_date: spec.settlement_date, ledger_time_ms });
            spec.settlement_date = date.parse().unwrap();
        });
    }

    pub fn set_market(&mut self, market: Market) {
        let market = Arc::new(market);
        self.acceptor.set_directory(
            self.time,
            Directory { market, credentials: self.config.credentials.clone(), lineage: Default::default() },
        );
    }

    /// Kills the process, which loses its connections, its unread output and its unsynced entries.
    pub fn restart_process(&mut self) {
        self.started_ms = self.time.monotonic_ms;
        self.config.continuity = Continuity { id: self.config.continuity.id + 1, prior_uptime_ms: 0 };
        self.replace_acceptor();
    }

    /// Like [`Self::restart_process`], but another replica continues after `outage_ms`.
    pub fn start_takeover(&mut self, outage_ms: u64) {
        self.config.continuity.prior_uptime_ms = self.time.monotonic_ms - self.started_ms;
        self.started_ms += outage_ms;
        self.time = Time {
            monotonic_ms: self.time.monotonic_ms + outage_ms,
            utc: UtcTimestamp(self.time.utc.0 + outage_ms),
        };
        self.replace_acceptor();
    }

    fn replace_acceptor(&mut self) {
        (self.calls, self.unsynced_commands, self.output, self.open_connections) = Default::default();
        self.gateway.drop_events();
        let entries: Vec<_> = self.log.iter().map(|(_, entry)| entry.clone()).collect();
        self.acceptor = Acceptor::new(self.config.clone(), &entries).unwrap();
        self.advance_acceptor();
    }

    /// Restarts with a gateway that hosts only [`OTHER_CLIENT`] until the next [`Self::change_market`].
    pub fn restart_before_admissions(&mut self) {
        let members = [OTHER_CLIENT, UNADMITTED_CLIENT].map(create_hosted_member);
        let members = MembersFile::new(members.into(), Vec::new());
        let credentials = Credentials::new(&self.config.market, &members, &Default::default()).unwrap();
        let all_credentials = std::mem::replace(&mut self.config.credentials, Arc::new(credentials));
        self.restart_process();
        self.config.credentials = all_credentials;
    }

    pub fn deliver_input(&mut self, input: Input) {
        self.acceptor.handle_input(self.time, input);
        self.advance_acceptor();
    }

    /// Delivers all `inputs` in one burst.
    pub fn deliver_inputs(&mut self, inputs: impl IntoIterator<Item = Input>) {
        inputs.into_iter().for_each(|input| self.acceptor.handle_input(self.time, input));
        self.advance_acceptor();
    }

    /// Syncs the oldest log command, and returns the actions that it releases.
    pub fn sync_command(&mut self) -> Option<Vec<Action>> {
        match self.unsynced_commands.pop_front()? {
            LogCommand::Append { entry, retention_key, on_synced } => {
                self.log.push((retention_key, entry));
                Some(on_synced.unwrap_or_default())
            }
            LogCommand::PutRows { .. } => unreachable!("FIX has no table"),
            LogCommand::Prune { below_retention_key } => {
                self.log.retain(|(retention_key, _)| *retention_key >= below_retention_key);
                Some(Vec::new())
            }
        }
    }

    pub fn perform_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Write(id, bytes) if self.open_connections.contains(&id) => {
                    self.output.entry(id).or_default().extend(&bytes);
                    if self.is_writable {
                        self.deliver_input(Input::Written(id, bytes.len()));
                    }
                }
                Action::Write(..) | Action::Authenticate(..) => {}
                Action::Close(id) => self.close_connection(id),
                Action::Call(call_id, call) => self.calls.push_back((call_id, call)),
            }
        }
    }

    /// Returns whether the gateway could answer the call at `index`.
    pub fn answer_call(&mut self, index: usize) -> bool {
        let Some(reply) = self.gateway.answer_call(&self.calls[index].1) else { return false };
        let (call_id, _) = self.calls.remove(index).unwrap();
        self.deliver_input(Input::Reply(call_id, reply));
        true
    }

    pub fn run_until_idle(&mut self) {
        loop {
            if self.acceptor.get_next_deadline_ms() == Some(self.time.monotonic_ms) {
                self.advance_acceptor();
            } else if let Some(actions) = self.sync_command() {
                self.perform_actions(actions);
            } else if !(0..self.calls.len()).any(|index| self.answer_call(index)) {
                return;
            }
        }
    }

    /// Runs each timer at its deadline.
    pub fn advance_time(&mut self, duration_ms: u64) {
        let end_ms = self.time.monotonic_ms + duration_ms;
        while self.time.monotonic_ms < end_ms {
            let now_ms = self
                .acceptor
                .get_next_deadline_ms()
                .unwrap_or(end_ms)
                .clamp(self.time.monotonic_ms + 1, end_ms);
            self.time = Time { monotonic_ms: now_ms, utc: UtcTimestamp(START_TIME_MS + now_ms) };
            self.advance_acceptor();
        }
    }

    pub fn open_connection(&mut self) -> ConnectionId {
        self.last_connection += 1;
        self.open_connections.insert(self.last_connection);
        self.deliver_input(Input::Connected(self.last_connection));
        self.last_connection
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        if self.open_connections.remove(&id) {
            self.deliver_input(Input::Disconnected(id));
        }
    }

    pub fn is_connected(&self, peer: &Peer) -> bool {
        self.open_connections.contains(&peer.connection)
    }

    /// Starts a new session, and consumes the reply to its Logon.
    pub fn start_session(&mut self, member: &'static str) -> Peer {
        let mut peer = Peer { member, connection: 0, next_sequence: 1 };
        self.log_on(&mut peer, "");
        self.expect_messages(&peer, &["35=A|34=1|108=30"]);
        peer
    }

    /// `extra_fields` is empty, or starts with `|`.
    pub fn log_on(&mut self, peer: &mut Peer, extra_fields: &str) {
        peer.connection = self.open_connection();
        self.send_message(peer, &format!("35=A|98=0|108=30|554=token-{}{extra_fields}", peer.member));
    }

    pub fn send_message(&mut self, peer: &mut Peer, fields: &str) {
        peer.next_sequence += 1;
        self.send_numbered_message(peer, peer.next_sequence - 1, fields);
    }

    /// `fields` starts with its MsgType.
    pub fn send_numbered_message(&mut self, peer: &Peer, sequence: u64, fields: &str) {
        let frame = create_frame(&self.add_header(peer, sequence, fields));
        self.deliver_input(Input::Received(peer.connection, frame));
    }

    pub fn add_header(&self, peer: &Peer, sequence: u64, fields: &str) -> String {
        let (message_type, rest) = fields.split_at(fields.find('|').unwrap_or(fields.len()));
        format!("{message_type}|49={}|56=VIREO|34={sequence}|52={}{rest}", peer.member, self.time.utc)
    }

    pub fn take_messages(&mut self, peer: &Peer) -> Vec<Fields> {
        Fields::parse_frames(&self.output.remove(&peer.connection).unwrap_or_default())
    }

    /// Runs until idle, and checks that `peer` has received exactly one message for each of `patterns`.
    #[track_caller]
    pub fn expect_messages(&mut self, peer: &Peer, patterns: &[&str]) -> Vec<Fields> {
        self.run_until_idle();
        let messages = self.take_messages(peer);
        assert!(
            messages.len() == patterns.len()
                && messages.iter().zip(patterns).all(|(message, pattern)| message.matches_pattern(pattern)),
            "expected {patterns:#?}, got {messages:#?}"
        );
        messages
    }

    /// Sends an optimistic bond order, and consumes its acknowledgement.
    #[track_caller]
    pub fn submit_order(&mut self, peer: &mut Peer, order_id: &str) {
        self.send_message(peer, &format!("{BOND_ORDER}|11={order_id}|20001=O"));
        self.expect_messages(peer, &[&format!("35=8|11={order_id}|150=0|39=0|151=100.00|14=0")]);
    }

    fn advance_acceptor(&mut self) {
        let effects = self.acceptor.advance(self.time);
        self.unsynced_commands.extend(effects.log_commands);
        self.perform_actions(effects.actions);
    }
}
