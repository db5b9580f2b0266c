//! What is stored, and where the other replicas are.

use std::{collections::BTreeSet, fmt::Debug, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use vireo_crypto::{Secret, SigningKey};
use vireo_protocol::NetworkId;
use vireo_runtime::{LogOptions, REPLICA_COUNT, TABLE_DIRECTORY};

use crate::{RAFT_DIRECTORY, StorageError};

const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(10);

/// All replicas must list the same names of logs and files.
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The caller must hold its lock.
    pub data_directory: PathBuf,
    pub logs: Vec<LogSpec>,
    pub files: Vec<FileSpec>,
    /// `None` for one replica, which needs no Raft.
    pub group: Option<GroupConfig>,
}

/// A `vireo_runtime::Log` in the subdirectory `name` of the data directory.
#[derive(Clone, Copy, Debug)]
pub struct LogSpec {
    pub name: &'static str,
    pub segment_bytes: u32,
    pub retention: Retention,
}

#[derive(Clone, Copy, Debug)]
pub enum Retention {
    /// Segments are deleted by `LogCommand::Prune`. A start verifies all of them.
    UntilPruned,
    /// The oldest full segments are deleted beyond `max_bytes`. A start verifies only the last segment.
    Newest { max_bytes: u64 },
}

impl LogSpec {
    pub fn new(name: &'static str) -> Self {
        Self { name, segment_bytes: LogOptions::default().segment_bytes, retention: Retention::UntilPruned }
    }
}

/// A file that is replaced whole, with mode 0600. No two replicas may share `path`.
///
/// It may lie outside the data directory, but still follows the group's history, also to an older state.
#[derive(Clone, Debug)]
pub struct FileSpec {
    pub name: &'static str,
    pub path: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartMode {
    /// Waits until the peers have shown what this disk may have lost.
    WithPeers,
    /// An operator's decision to continue from this disk, which loses whatever it lacks. The peers move their data aside
    /// when they return. It must never be stored in a configuration file, since every such start supersedes the peers.
    /// It is refused on an empty disk, and while a peer that has data answers.
    Alone,
}

/// State outside the data directory, which outlasts the loss of the group's whole history. A starting replica exchanges
/// it with each peer before it counts that peer's answer. Both methods run on the storage thread.
pub trait ExternalState: Debug + Send + Sync {
    fn read_state(&self) -> Vec<u8>;

    /// Durably keeps whatever is newer in a peer's `state`.
    fn merge_state(&self, state: &[u8]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reachability {
    Reachable,
    Unreachable,
    /// Neither takes nor gives up a session.
    Uncertain,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum Committee {
    Settlement,
    /// Its decision nodes.
    Venue(vireo_protocol::VenueId),
}

/// A replica's paths to the committees that a session needs. A leader that has lost one passes the session to a peer that
/// has that one, and all of the leader's.
pub trait Uplink: Debug + Send + Sync {
    /// Returns what this replica's session reaches. It runs on the storage thread.
    fn list_committees(&self) -> std::collections::BTreeMap<Committee, Reachability>;

    /// Tries new connections to `committee`. It may block for 2 s.
    fn probe(&self, committee: Committee) -> Reachability;
}

#[derive(Clone, Debug)]
pub struct GroupConfig {
    pub replica_index: u8,
    pub listen_address: SocketAddr,
    /// The `host:port` of each replica, by index.
    pub replica_addresses: [String; REPLICA_COUNT as usize],
    /// The same on all replicas. Their transport keys derive from it, from `network_id` and from their indexes.
    pub node_secret: Secret,
    pub network_id: NetworkId,
    pub start_mode: StartMode,
    pub external_state: Option<Arc<dyn ExternalState>>,
    pub uplink: Option<Arc<dyn Uplink>>,
    /// A follower starts an election after 3.3 to 4 times this without a leader, or 2.1 times if the leader's connection has
    /// closed. It must be the same on all replicas, and
    /// above their round-trip time.
    pub election_timeout: Duration,
    /// A peer that is silent this long loses its vote until it responds again. A leader loses its session if its disk, or
    /// the only other voter, has stalled this long.
    pub demotion_timeout: Duration,
    /// The logs are synced this often, which bounds what a start applies again.
    pub checkpoint_interval: Duration,
    /// `raft/` keeps about this much. A replica that is further behind gets a snapshot.
    pub retained_raft_bytes: u64,
}

impl GroupConfig {
    pub fn new(
        replica_index: u8,
        listen_address: SocketAddr,
        replica_addresses: [String; REPLICA_COUNT as usize],
        node_secret: Secret,
        network_id: NetworkId,
    ) -> Self {
        Self {
            replica_index,
            listen_address,
            replica_addresses,
            node_secret,
            network_id,
            start_mode: StartMode::WithPeers,
            external_state: None,
            uplink: None,
            election_timeout: Duration::from_millis(150),
            demotion_timeout: Duration::from_secs(5),
            checkpoint_interval: Duration::from_secs(10),
            retained_raft_bytes: 64 << 20,
        }
    }

    pub(crate) fn derive_signing_key(&self, replica_index: u8) -> SigningKey {
        let secret = self.node_secret.derive_secret("vireo/replica-key", &(self.network_id, replica_index));
        SigningKey::from_secret(&secret)
    }

    pub(crate) fn list_peers(&self) -> [u8; 2] {
        [1, 2].map(|distance| (self.replica_index + distance) % REPLICA_COUNT)
    }

    /// A replica grants no vote for this long after it has heard from a leader, or has started.
    pub(crate) fn get_leader_lease(&self) -> Duration {
        self.election_timeout * 2
    }

    /// A tenth below the lease, which allows for clocks of different rates.
    pub(crate) fn get_fence_timeout(&self) -> Duration {
        self.election_timeout * 9 / 5
    }

    /// With three voters, a session ends after this long without a quorum.
    pub(crate) fn get_quorum_timeout(&self) -> Duration {
        self.election_timeout * 20 / 3
    }

    fn find_problem(&self) -> Option<String> {
        let Self { replica_index, replica_addresses, election_timeout, .. } = self;
        if *replica_index >= REPLICA_COUNT {
            Some(format!("replica_index is {replica_index}, expected less than {REPLICA_COUNT}"))
        } else if BTreeSet::from_iter(replica_addresses).len() < replica_addresses.len() {
            Some(format!("replica_addresses {replica_addresses:?} must differ from each other"))
        } else if let Some(address) = replica_addresses.iter().find(|address| !has_port(address)) {
            Some(format!("replica_addresses lists {address:?}, expected host:port"))
        } else if *election_timeout < MIN_ELECTION_TIMEOUT {
            Some(format!(
                "election_timeout is {election_timeout:?}, expected at least {MIN_ELECTION_TIMEOUT:?}"
            ))
        } else if self.demotion_timeout.is_zero() || self.checkpoint_interval.is_zero() {
            Some("demotion_timeout and checkpoint_interval must be positive".into())
        } else {
            None
        }
    }
}

fn has_port(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

impl StorageConfig {
    pub(crate) fn check_values(&self) -> Result<(), StorageError> {
        let mut used_names = BTreeSet::from([RAFT_DIRECTORY, TABLE_DIRECTORY, "", ".", ".."]);
        let mut names = self.logs.iter().map(|log| log.name).chain(self.files.iter().map(|file| file.name));
        let problem = match names.find(|name| name.contains('/') || !used_names.insert(name)) {
            Some(name) => Some(format!("the name {name:?} of a log or file is repeated, reserved or a path")),
            None => self.group.as_ref().and_then(GroupConfig::find_problem),
        };
        problem.map_or(Ok(()), |problem| Err(StorageError::InvalidConfig(problem)))
    }

    pub(crate) fn find_log(&self, name: &str) -> Result<&LogSpec, StorageError> {
        self.logs.iter().find(|log| log.name == name).ok_or_else(|| StorageError::UnknownName(name.into()))
    }

    pub(crate) fn find_file(&self, name: &str) -> Result<&FileSpec, StorageError> {
        self.files.iter().find(|file| file.name == name).ok_or_else(|| StorageError::UnknownName(name.into()))
    }
}
