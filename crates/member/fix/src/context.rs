//! The acceptor's effects, and the state that all of its sessions share.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::Digest;
use vireo_gateway::api::{Call, OrderReport};
use vireo_market::{Date, Market, MemberId};
use vireo_protocol::{NetworkId, Nullifier};
use vireo_runtime::LogCommand;

use crate::{codec::UtcTimestamp, instruments::Instruments, member::QueryId, storage::LogWriter};

/// The driver never reuses one.
pub type ConnectionId = u64;

#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// For timeouts.
    pub monotonic_ms: u64,
    /// The host's clock, for the headers of messages.
    pub utc: UtcTimestamp,
}

pub enum Action {
    /// The connection has presented a token of the member, and replaces its previous one.
    Authenticate(ConnectionId, MemberId),
    /// Answered by [`crate::Input::Written`].
    Write(ConnectionId, Vec<u8>),
    /// Closes the connection after its earlier writes.
    Close(ConnectionId),
    /// A call to the gateway's core, answered once by [`crate::Input::Reply`] with the same id.
    Call(u64, Call),
}

#[derive(Default)]
pub struct Effects {
    /// To be performed at once.
    pub actions: Vec<Action>,
    /// The completion of each append is the actions to perform once it is synced.
    pub log_commands: Vec<LogCommand<Vec<Action>>>,
}

/// What the reply to a member's call is for.
pub(crate) enum Purpose {
    Order(Nullifier),
    /// Accompanies the submission whose call id is `submission_id`.
    Check {
        nullifier: Nullifier,
        submission_id: u64,
    },
    Query {
        id: QueryId,
        /// Whether the session had the order open when the call started.
        was_order_open: bool,
    },
    /// Follows a query whose `report` has a booked trade, since an order's status does not change after that.
    Obligation {
        id: QueryId,
        report: Box<OrderReport>,
    },
    Quote {
        request_id: Digest,
        quote_id: String,
        is_copy: bool,
    },
    Decline,
    /// Announces an order that waits for the catch-up.
    Hold,
    Prices {
        request_id: String,
    },
    Trades {
        first_sequence: u64,
    },
    /// A step of the search for the first event of a new session.
    SessionStart,
}

pub(crate) struct Context {
    pub time: Time,
    /// How long before `time` the latest input reached the host.
    pub input_age_ms: u64,
    /// How far `time.utc` trails the time of the ledger's headers.
    pub clock_lag_ms: u64,
    /// The monotonic time of the first [`crate::Acceptor::advance`].
    pub started_ms: Option<u64>,
    /// How long earlier replicas had run on this log without a possible loss.
    pub prior_uptime_ms: u64,
    pub network_id: NetworkId,
    pub market: Arc<Market>,
    /// Whether `market` may lack updates from before the gateway started.
    pub is_catching_up: bool,
    /// Whether the gateway has just started, so that requests wait for their dealers to log on.
    pub is_reconnection_period: bool,
    pub instruments: Instruments,
    pub log: LogWriter,
    /// The unanswered calls, each with the index of its member.
    pub calls: BTreeMap<u64, (usize, Purpose)>,
    pub last_call_id: u64,
    pub immediate_actions: Vec<Action>,
    /// What waits for the sync of the next log entry. `writes` go first.
    pub synced_actions: Vec<Action>,
    pub writes: BTreeMap<ConnectionId, Vec<u8>>,
}

impl Context {
    pub fn new(network_id: NetworkId, market: Arc<Market>, log: LogWriter) -> Self {
        Self {
            time: Time::default(),
            input_age_ms: 0,
            clock_lag_ms: 0,
            started_ms: None,
            prior_uptime_ms: 0,
            network_id,
            instruments: Instruments::new(&market),
            market,
            is_catching_up: true,
            is_reconnection_period: true,
            log,
            calls: BTreeMap::new(),
            last_call_id: 0,
            immediate_actions: Vec::new(),
            synced_actions: Vec::new(),
            writes: BTreeMap::new(),
        }
    }
}

impl Context {
    /// Returns the time for the terms of orders and quotes, which is never behind the core's.
    pub fn get_market_time(&self) -> UtcTimestamp {
        UtcTimestamp(self.time.utc.0 + self.clock_lag_ms)
    }

    /// Returns for how long before `monotonic_ms` the log is known to have every message that any acceptor received.
    pub fn compute_uptime_ms(&self, monotonic_ms: u64) -> u64 {
        self.prior_uptime_ms + self.started_ms.map_or(0, |started_ms| monotonic_ms.saturating_sub(started_ms))
    }

    pub fn get_trade_date(&self) -> Date {
        self.market.get_trade_date(self.get_market_time().0)
    }

    pub fn allocate_call_id(&mut self) -> u64 {
        self.last_call_id += 1;
        self.last_call_id
    }

    /// Returns the call's id. An order waits for the sync, so the gateway holds none that the log lacks.
    pub fn start_call(&mut self, member_index: usize, purpose: Purpose, call: Call) -> u64 {
        let call_id = self.allocate_call_id();
        let is_order = matches!(purpose, Purpose::Order(_));
        let actions = if is_order { &mut self.synced_actions } else { &mut self.immediate_actions };
        actions.push(Action::Call(call_id, call));
        self.calls.insert(call_id, (member_index, purpose));
        call_id
    }
}
