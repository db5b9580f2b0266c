//! What a protocol adapter needs to run inside the gateway's process.
//!
//! A front end is a client of the native API over an in-process connection. It runs on its own threads, so
//! parsing and TLS never delay the core.

mod arrival_clock;
mod budget;
mod clock;
mod connection;
mod credentials;
mod input;
mod listener;
mod readiness;
mod sessions;
mod slots;
mod trades;

use std::{path::PathBuf, sync::Arc, time::Duration};

pub(crate) use arrival_clock::read_arrival_clock;
pub use budget::{BudgetExceeded, ByteBudget, Reservation};
pub use clock::LedgerClock;
pub use connection::{Connection, Socket};
pub use credentials::{Credentials, Identity, Principal};
pub use input::InputMonitor;
pub use listener::Listener;
pub use readiness::{RECONNECTION_PERIOD, Readiness};
pub use sessions::{SessionGuard, Sessions};
pub use slots::ConnectionSlot;
use tokio::sync::watch;
pub use trades::TradeReceipts;
use vireo_market::Market;
use vireo_protocol::{Configuration, Lineage};
use vireo_replication::Session;

use crate::api::GatewayClient;

/// The name of the FIX front end's log, and of its subdirectory in the data directory.
pub const FIX_LOG: &str = "fix";

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Protocol {
    Rest,
    Fix,
}

impl Protocol {
    fn get_max_connections_per_member(self) -> usize {
        match self {
            // It exceeds the sum of a member's limits on requests and on event streams.
            Self::Rest => 2560,
            // A Logon thus discards the unread output of the member's previous connection.
            Self::Fix => 1,
        }
    }

    /// Whether a connection is read to its end although its peer has closed it. FIX recovers such input by a resend.
    fn outlives_peer(self) -> bool {
        self == Self::Rest
    }

    fn get_write_timeout(self) -> Duration {
        match self {
            Self::Rest => Duration::from_secs(30),
            Self::Fix => Duration::from_secs(60),
        }
    }
}

/// The market, and the credentials of the hosted members that it lists. A later one only adds members, or changes users.
#[derive(Clone)]
pub struct Directory {
    pub market: Arc<Market>,
    pub credentials: Arc<Credentials>,
    /// The ledger's history, which cursors name.
    pub lineage: Lineage,
}

pub struct FrontEnd {
    pub protocol: Protocol,
    pub listener: Listener,
    /// May act for every hosted member and for the operator, so the front end must confine each caller to the
    /// [`Principal`] of its token, and to its scopes. It has an event stream of its own.
    pub client: GatewayClient,
    /// It changes before the core emits any event that depends on the change.
    pub directory: watch::Receiver<Directory>,
    pub readiness: Readiness,
    pub ledger_clock: LedgerClock,
    pub configuration: Arc<Configuration>,
    /// For reading only, after [`Session::wait_until_readable`].
    pub data_directory: PathBuf,
    /// The front end is dropped when it ends. The FIX front end writes [`FIX_LOG`] through it.
    pub session: Session,
}
