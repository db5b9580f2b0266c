//! A node's configuration file.

use std::{
    collections::BTreeSet,
    fmt,
    fs::File,
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
    thread::available_parallelism,
};

use borsh::BorshSerialize;
use serde::{Deserialize, Deserializer, Serialize, de::IntoDeserializer};
use vireo_crypto::{PublicKey, Secret};
use vireo_protocol::Configuration;
use vireo_transport::AddressBook;

use crate::files::{
    DirectoryLock, FileError, get_parent_directory, lock_directory, read_json, read_key_file, read_toml,
};
use crate::{FormatVersion, LogFormat};

const MAX_WORKER_THREADS: usize = 1024;
/// The replicas of a gateway that has more than one.
pub const REPLICA_COUNT: u8 = 3;
/// Within a settlement node's data directory.
pub const JOURNAL_DIRECTORY: &str = "consensus";
/// Within the data directory of each of three replicas.
pub const RAFT_DIRECTORY: &str = "raft";
/// Within that data directory too. The data of a superseded lineage stays there until an operator deletes it.
pub const SUPERSEDED_PREFIX: &str = "superseded-";

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Settlement,
    Decision,
    Instruction,
    Gateway,
    Issuer,
    Challenger,
    /// Quotes for the automatic dealers of a sandbox.
    Quoter,
}

/// Accepts any letter case.
fn deserialize_role<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Role, D::Error> {
    Role::deserialize(String::deserialize(deserializer)?.to_lowercase().into_deserializer())
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// Where each node listens. Addresses are not part of genesis, so they can change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    pub version: FormatVersion<1>,
    pub rpc: AddressBook,
    /// The settlement nodes' links among themselves.
    pub consensus: AddressBook,
}

/// In the file, a relative path starts at the file's own directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    #[serde(default)]
    pub version: FormatVersion<1>,
    pub name: String,
    #[serde(deserialize_with = "deserialize_role")]
    pub role: Role,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    pub genesis_file: PathBuf,
    pub addresses_file: PathBuf,
    pub listen_address: SocketAddr,
    pub worker_thread_count: usize,
    /// Heap memory that the node touches at its start, so that a sudden load does not wait for page faults. It is off
    /// by default, since an idle node keeps that memory. Set it where CPU is scarce at peak load. See `journal/memory.md`.
    pub prefaulted_heap_bytes: Option<u32>,
    /// For a settlement node.
    pub consensus_listen_address: Option<SocketAddr>,
    /// For a settlement node: it deletes the proofs that `vireo history archive` has acknowledged with all these keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archiver_keys: Vec<PublicKey>,
    /// For a settlement node: the keys that may read every block and proof, as `archiver_keys` also may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub auditor_keys: Vec<PublicKey>,
    /// For a settlement node: it deletes its oldest proofs above this total, archived or not. That bounds its disk
    /// but leaves those heights unauditable, so set it only for benchmarks and tests. See `journal/history.md`.
    pub discard_proofs_above_bytes: Option<u64>,
    /// For a settlement node with an empty disk. By default it imports a peer's snapshot, votes, and then fetches the
    /// earlier receipts. With `false` it applies every block first. See `journal/snapshot-start.md`.
    pub start_from_snapshot: Option<bool>,
    /// The directory of members and instruments, which a settlement node must not have.
    pub market_file: Option<PathBuf>,
    /// For a decision node: the keys that may read the terms of its trades. With any key, it keeps those for ever.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop_copy_keys: Vec<PublicKey>,
    /// For an instruction node.
    pub key_share_file: Option<PathBuf>,
    /// For a gateway.
    pub members_file: Option<PathBuf>,
    /// For one of a gateway's three replicas: its index in `replica_addresses`. Without it, the gateway has one replica.
    pub replica_index: Option<u8>,
    /// With `replica_index`: the `host:port` at which this replica reaches each one, by index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replica_addresses: Vec<String>,
    /// With `replica_index`: where the other replicas reach this one.
    pub replica_listen_address: Option<SocketAddr>,
    /// For a gateway: the disk space for the losing quotes of its clients' trades. By default none is deleted.
    pub auction_byte_budget: Option<u64>,
    /// For a gateway or an issuer: where it serves REST. An address other than loopback requires TLS.
    pub rest_listen_address: Option<SocketAddr>,
    /// For a gateway: where it accepts FIX sessions. An address other than loopback requires TLS.
    pub fix_listen_address: Option<SocketAddr>,
    /// For a replica on a test network: a further REST address on loopback, which the active replica takes over.
    pub shared_rest_address: Option<SocketAddr>,
    /// The same for FIX.
    pub shared_fix_address: Option<SocketAddr>,
    /// For a gateway: the certificate chain, in PEM. With it, REST and FIX accept only TLS.
    pub tls_certificate_file: Option<PathBuf>,
    /// For a gateway: the private key of `tls_certificate_file`, in PEM.
    pub tls_key_file: Option<PathBuf>,
    /// For an issuer whose key has been replaced: its first key, from which its account and viewing key derive.
    pub account_key_file: Option<PathBuf>,
    /// For an issuer: it waits while another process holds its lease, instead of exiting, and listens only afterwards.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_standby: bool,
    /// For an issuer or a challenger: the only key from which it accepts operator commands.
    pub operator_key: Option<PublicKey>,
    /// Where the node serves `/metrics`, `/healthz` and `/readyz`, over HTTP without authentication.
    pub metrics_listen_address: Option<SocketAddr>,
    /// Where this process also serves the web console, over HTTP without authentication.
    pub console_listen_address: Option<SocketAddr>,
    /// The default is text.
    pub log_format: Option<LogFormat>,
    /// Replaces standard error, and is rotated by size.
    pub log_file: Option<PathBuf>,
}

impl NodeConfig {
    /// Returns the file in which a gateway keeps its members' venue lists, outside its data directory.
    pub fn get_venues_file(&self) -> Option<PathBuf> {
        Some(self.members_file.as_ref()?.with_file_name("venues.json"))
    }

    /// Returns a configuration with empty paths, no optional key, and a worker thread for each core.
    pub fn new(name: String, role: Role, listen_address: SocketAddr) -> Self {
        Self {
            version: FormatVersion,
            name,
            role,
            key_file: PathBuf::new(),
            data_directory: PathBuf::new(),
            genesis_file: PathBuf::new(),
            addresses_file: PathBuf::new(),
            listen_address,
            worker_thread_count: available_parallelism().map_or(1, NonZero::get).min(MAX_WORKER_THREADS),
            prefaulted_heap_bytes: None,
            consensus_listen_address: None,
            archiver_keys: Vec::new(),
            auditor_keys: Vec::new(),
            discard_proofs_above_bytes: None,
            start_from_snapshot: None,
            market_file: None,
            drop_copy_keys: Vec::new(),
            key_share_file: None,
            members_file: None,
            replica_index: None,
            replica_addresses: Vec::new(),
            replica_listen_address: None,
            rest_listen_address: None,
            fix_listen_address: None,
            shared_rest_address: None,
            shared_fix_address: None,
            tls_certificate_file: None,
            tls_key_file: None,
            account_key_file: None,
            is_standby: false,
            operator_key: None,
            auction_byte_budget: None,
            metrics_listen_address: None,
            console_listen_address: None,
            log_format: None,
            log_file: None,
        }
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let mut config: Self = read_toml(path)?;
        config.check_fields().map_err(|reason| FileError::Invalid { path: path.to_owned(), reason })?;
        let required_paths = [
            &mut config.key_file,
            &mut config.data_directory,
            &mut config.genesis_file,
            &mut config.addresses_file,
        ];
        let optional_paths = [
            &mut config.market_file,
            &mut config.key_share_file,
            &mut config.account_key_file,
            &mut config.members_file,
            &mut config.tls_certificate_file,
            &mut config.tls_key_file,
            &mut config.log_file,
        ];
        for field in required_paths.into_iter().chain(optional_paths.into_iter().flatten()) {
            *field = get_parent_directory(path).join(&field);
        }
        Ok(config)
    }

    /// Checks that each input file can be read. An error names the key, and `config_path` as the invalid file.
    pub fn check_files(&self, config_path: &Path) -> Result<(), FileError> {
        let create_error = |key: &str, cause: anyhow::Error| FileError::Invalid {
            path: config_path.to_owned(),
            reason: format!("{key}: {cause:#}"),
        };
        self.load_secret().map_err(|error| create_error("key_file", error.into()))?;
        self.load_configuration().map_err(|error| create_error("genesis_file", error.into()))?;
        self.load_addresses().map_err(|error| create_error("addresses_file", error.into()))?;
        for (key, path) in [
            ("market_file", &self.market_file),
            ("key_share_file", &self.key_share_file),
            ("account_key_file", &self.account_key_file),
            ("members_file", &self.members_file),
            ("tls_certificate_file", &self.tls_certificate_file),
            ("tls_key_file", &self.tls_key_file),
        ] {
            let Some(path) = path else { continue };
            File::open(path).map_err(|error| create_error(key, FileError::from_io(path)(error).into()))?;
        }
        Ok(())
    }

    /// Returns the reason, with the key's name, if a value is out of range or does not fit the role.
    pub fn check_fields(&self) -> Result<(), String> {
        let Self { role, worker_thread_count, .. } = *self;
        if !(1..=MAX_WORKER_THREADS).contains(&worker_thread_count) {
            return Err(format!(
                "worker_thread_count must be from 1 to {MAX_WORKER_THREADS}, got {worker_thread_count}"
            ));
        }
        if role != Role::Decision && !self.drop_copy_keys.is_empty() {
            return Err(format!("role {role} must not have drop_copy_keys"));
        }
        if role != Role::Issuer && self.is_standby {
            return Err(format!("role {role} must not have is_standby"));
        }
        if role != Role::Issuer && self.account_key_file.is_some() {
            return Err(format!("role {role} must not have account_key_file"));
        }
        if role == Role::Settlement && self.market_file.is_some() {
            return Err("role settlement must not have a market_file".into());
        }
        if matches!(role, Role::Decision | Role::Gateway | Role::Issuer) && self.market_file.is_none() {
            return Err(format!("role {role} requires market_file"));
        }
        for (required_by, field, is_present) in [
            (&[Role::Settlement][..], "consensus_listen_address", self.consensus_listen_address.is_some()),
            (&[Role::Instruction], "key_share_file", self.key_share_file.is_some()),
            (&[Role::Gateway], "members_file", self.members_file.is_some()),
            (&[Role::Issuer, Role::Challenger], "operator_key", self.operator_key.is_some()),
        ] {
            if is_present != required_by.contains(&role) {
                let rule = if is_present { "must not have" } else { "requires" };
                return Err(format!("role {role} {rule} {field}"));
            }
        }
        self.check_replica_fields()?;
        self.check_front_ends()
    }

    fn check_replica_fields(&self) -> Result<(), String> {
        let addresses = &self.replica_addresses;
        let index = match (self.replica_index, self.replica_listen_address, addresses.is_empty()) {
            (None, None, true) => return Ok(()),
            (Some(index), Some(_), false) => index,
            _ => {
                return Err(
                    "replica_index, replica_addresses and replica_listen_address must be set together".into(),
                );
            }
        };
        let has_port = |address: &str| {
            address
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        };
        if self.role != Role::Gateway {
            Err(format!("role {} must not have a replica_index", self.role))
        } else if index >= REPLICA_COUNT {
            Err(format!("replica_index is {index}, expected less than {REPLICA_COUNT}"))
        } else if addresses.len() != usize::from(REPLICA_COUNT)
            || BTreeSet::from_iter(addresses).len() < addresses.len()
        {
            Err(format!("replica_addresses is {addresses:?}, expected {REPLICA_COUNT} different addresses"))
        } else if let Some(address) = addresses.iter().find(|address| !has_port(address)) {
            Err(format!("replica_addresses lists {address:?}, expected host:port"))
        } else if self.replica_listen_address == Some(self.listen_address) {
            Err(format!("replica_listen_address must differ from listen_address {}", self.listen_address))
        } else {
            Ok(())
        }
    }

    fn check_front_ends(&self) -> Result<(), String> {
        let has_tls = self.tls_certificate_file.is_some();
        if has_tls != self.tls_key_file.is_some() {
            return Err("tls_certificate_file and tls_key_file must be set together".into());
        }
        for (name, shared, own) in [
            ("rest", self.shared_rest_address, self.rest_listen_address),
            ("fix", self.shared_fix_address, self.fix_listen_address),
        ] {
            let Some(shared) = shared else { continue };
            if self.replica_index.is_none()
                || !shared.ip().is_loopback()
                || own.is_none_or(|own| own == shared)
            {
                return Err(format!(
                    "shared_{name}_address {shared} must be a loopback address, and requires replica_index and another \
                     {name}_listen_address"
                ));
            }
        }
        for (field, address, roles) in [
            ("rest_listen_address", self.rest_listen_address, &[Role::Gateway, Role::Issuer][..]),
            ("fix_listen_address", self.fix_listen_address, &[Role::Gateway]),
        ] {
            let Some(address) = address else { continue };
            if !roles.contains(&self.role) {
                return Err(format!("role {} must not have a {field}", self.role));
            }
            if !has_tls && !address.ip().is_loopback() {
                return Err(format!(
                    "{field} {address} is not a loopback address, so it requires tls_certificate_file and tls_key_file"
                ));
            }
        }
        Ok(())
    }

    /// Reads the secret from which the node's signing key derives.
    pub fn load_secret(&self) -> Result<Secret, FileError> {
        read_key_file(&self.key_file)
    }

    /// Reads the genesis file, the changes beside it, and the changes that this node has saved.
    pub fn load_configuration(&self) -> Result<Arc<Configuration>, FileError> {
        let mut configuration = crate::read_configuration(&self.genesis_file)?;
        crate::read_changes(&self.get_changes_file(), &mut configuration)?;
        Ok(configuration)
    }

    /// Returns the file in which this node saves the changes that it learns.
    pub fn get_changes_file(&self) -> PathBuf {
        self.data_directory.join(crate::CHANGES_FILE)
    }

    /// Returns the file that proves, until a settlement node's first start, that its `key` has never voted.
    pub fn get_first_start_file(&self, key: &PublicKey) -> PathBuf {
        self.data_directory.join(JOURNAL_DIRECTORY).join(format!("first-start-{key}"))
    }

    pub fn load_addresses(&self) -> Result<Addresses, FileError> {
        read_json(&self.addresses_file)
    }

    /// Creates the data directory if it is absent, and locks it against a second instance of this node.
    /// Refuses one that holds only a part of a backup.
    pub fn lock_data_directory(&self) -> Result<DirectoryLock, FileError> {
        let lock = lock_directory(&self.data_directory)?;
        if self.get_restore_marker_file().exists() {
            let reason = "`backup restore` was interrupted; repeat it".to_owned();
            return Err(FileError::Invalid { path: self.data_directory.clone(), reason });
        }
        Ok(lock)
    }

    /// Returns the file that exists while a restore moves its data into place.
    pub fn get_restore_marker_file(&self) -> PathBuf {
        self.data_directory.join(".restore-in-progress")
    }
}
