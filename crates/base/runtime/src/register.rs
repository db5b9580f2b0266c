//! Opaque, versioned values that every settlement node keeps for each gateway, outside the ledger.
//!
//! A gateway writes to a quorum and reads from a quorum, so it finds its latest values after the loss of its own disk.
//! Only the key that wrote a value can read or replace it.

mod table;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use vireo_crypto::PublicKey;
use vireo_protocol::wire::{Channel, Envelope, Message, encode};
use vireo_transport::Endpoint;

use self::table::ValueTable;
use crate::{FileError, create_private_directory, read_bytes, write_private_file};

/// For each owner.
pub const REGISTER_COUNT: u16 = 1_042;
const FILE_VERSION: u32 = 1;
/// The least that a value counts against a budget.
const MIN_FILE_BYTES: usize = 4 << 10;
/// For all owners that the node does not list. One without a sponsor can add to only the first eighth.
const UNLISTED_BUDGET_BYTES: usize = 1 << 30;
const TABLE_FILE_NAME: &str = "small-values";
/// The least time between two commits of small values. Every gateway sends one each second, and a sync for each would
/// take the disk from the ledger. See `journal/bug-register-writes-delayed-trades.md`.
const MIN_COMMIT_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the size limit of a value. A request of that size is within the quota of an unknown key.
pub const fn get_max_register_bytes(index: u16) -> usize {
    if index == 0 || index == REGISTER_COUNT - 1 { 512 << 10 } else { 32 << 10 }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RegisterValue {
    pub index: u16,
    /// A value replaces only one with a lower version. An empty register has version 0.
    pub version: u64,
    pub ciphertext: Vec<u8>,
}

/// The node returns it unchanged with its time.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TimeProbe {
    pub nonce: u64,
    /// On the sender's monotonic clock.
    pub sent_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum RegisterRequest {
    List { request_id: u64 },
    Get { index: u16 },
    Put(RegisterValue),
    GetTime(TimeProbe),
}

impl Message for RegisterRequest {
    const CHANNEL: Channel = Channel::Register;
}

/// It shows only what is on the node's disk.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum RegisterResponse {
    /// The index and the version of each register that is not empty.
    Versions {
        request_id: u64,
        versions: Vec<(u16, u64)>,
    },
    Value(RegisterValue),
    Stored {
        index: u16,
        version: u64,
    },
    /// The node's clock. Unlike a header's time, it also runs during a halt.
    Time {
        probe: TimeProbe,
        unix_time_ms: u64,
    },
}

impl Message for RegisterResponse {
    const CHANNEL: Channel = Channel::Register;
}

/// By owner and index.
#[derive(Default)]
pub struct Registers(HashMap<PublicKey, BTreeMap<u16, RegisterValue>>);

impl Registers {
    /// Serves a request from memory alone, as a simulated node does.
    pub fn handle_request(&mut self, unix_time_ms: u64, envelope: &Envelope) -> Option<Envelope> {
        let request = envelope.decode().ok()?;
        if let Some(value) = self.find_newer_value(&envelope.peer, &request) {
            self.insert_value(envelope.peer, value.clone());
        }
        self.create_response(unix_time_ms, envelope.peer, &request)
    }

    fn get_value(&self, owner: &PublicKey, index: u16) -> Option<&RegisterValue> {
        self.0.get(owner)?.get(&index)
    }

    fn get_version(&self, owner: &PublicKey, index: u16) -> u64 {
        self.get_value(owner, index).map_or(0, |value| value.version)
    }

    fn find_newer_value<'a>(
        &self,
        owner: &PublicKey,
        request: &'a RegisterRequest,
    ) -> Option<&'a RegisterValue> {
        let RegisterRequest::Put(value) = request else { return None };
        (value.index < REGISTER_COUNT
            && value.ciphertext.len() <= get_max_register_bytes(value.index)
            && value.version > self.get_version(owner, value.index))
        .then_some(value)
    }

    fn insert_value(&mut self, owner: PublicKey, value: RegisterValue) {
        self.0.entry(owner).or_default().insert(value.index, value);
    }

    fn create_response(
        &self,
        unix_time_ms: u64,
        owner: PublicKey,
        request: &RegisterRequest,
    ) -> Option<Envelope> {
        let response = match *request {
            RegisterRequest::List { request_id } => {
                let values = self.0.get(&owner).into_iter().flat_map(BTreeMap::values);
                let versions = values.map(|value| (value.index, value.version)).collect();
                RegisterResponse::Versions { request_id, versions }
            }
            RegisterRequest::GetTime(probe) => RegisterResponse::Time { probe, unix_time_ms },
            RegisterRequest::Get { index } => RegisterResponse::Value(self.get_value(&owner, index)?.clone()),
            RegisterRequest::Put(RegisterValue { index, .. }) => {
                RegisterResponse::Stored { index, version: self.get_value(&owner, index)?.version }
            }
        };
        Some(Envelope::new(owner, &response))
    }
}

/// [`Registers`] on the disk. Small values share a [`ValueTable`], and a register with a larger one has two files.
///
/// A write replaces the file without the latest value, so a torn one loses nothing.
pub struct RegisterStore {
    directory: PathBuf,
    listed_keys: HashSet<PublicKey>,
    state: Mutex<StoreState>,
    table: Mutex<ValueTable>,
}

#[derive(Default)]
struct StoreState {
    registers: Registers,
    /// By owner and index, which of the register's two files the next write replaces.
    free_slots: HashMap<(PublicKey, u16), u8>,
    /// The owners whose values are being written, each with the sizes in the budget before and after that.
    writers: HashMap<PublicKey, [usize; 2]>,
    /// The small values for the next commit. It is `Some` while a thread is committing.
    queued_values: Option<Vec<(PublicKey, RegisterValue)>>,
    unlisted_bytes: usize,
}

fn count_file_bytes(value: &RegisterValue) -> usize {
    value.ciphertext.len().max(MIN_FILE_BYTES)
}

fn format_file_name(owner: &PublicKey, value: &RegisterValue, slot: u8) -> String {
    format!("{owner}-{}-{slot}", value.index)
}

/// Returns whether `path` has a name of [`format_file_name`]. The directory may be a volume with entries of its own.
fn is_register_file(path: &Path) -> bool {
    let owner = path.file_name().and_then(|name| Some(name.to_str()?.split_once('-')?.0));
    owner.is_some_and(|owner| owner.parse::<PublicKey>().is_ok())
}

/// Returns `content` without its final checksum, if that matches.
fn strip_checksum(content: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = content.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then_some(body)
}

/// Overwrites a file of equal size in place, which changes no metadata that needs a sync.
fn overwrite_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    match fs::File::options().write(true).open(path) {
        Ok(mut file) if file.metadata().is_ok_and(|metadata| metadata.len() == content.len() as u64) => {
            file.write_all(content).and_then(|()| file.sync_data()).map_err(FileError::from_io(path))
        }
        _ => write_private_file(path, content),
    }
}

impl StoreState {
    fn insert_value(&mut self, owner: PublicKey, value: RegisterValue, slot: u8) {
        self.free_slots.insert((owner, value.index), 1 - slot);
        self.registers.insert_value(owner, value);
    }
}

impl RegisterStore {
    /// A damaged file counts as lost, since its gateway writes it again. No budget applies to `listed_keys`.
    pub fn open(directory: PathBuf, listed_keys: HashSet<PublicKey>) -> Result<Arc<Self>, FileError> {
        let mut state = StoreState::default();
        create_private_directory(&directory).map_err(FileError::from_io(&directory))?;
        for entry in fs::read_dir(&directory).map_err(FileError::from_io(&directory))? {
            let path = entry.map_err(FileError::from_io(&directory))?.path();
            if !is_register_file(&path) {
                continue;
            }
            // A crash may have preceded its sync.
            fs::File::open(&path).and_then(|file| file.sync_data()).map_err(FileError::from_io(&path))?;
            match strip_checksum(&read_bytes(&path)?).and_then(|body| borsh::from_slice(body).ok()) {
                Some((FILE_VERSION, owner, slot @ (0 | 1), value))
                    if path.ends_with(format_file_name(&owner, &value, slot)) =>
                {
                    if value.version > state.registers.get_version(&owner, value.index) {
                        state.insert_value(owner, value, slot)
                    }
                }
                _ => tracing::warn!(path = %path.display(), "ignoring a file that holds no register"),
            }
        }
        let table = ValueTable::open(&directory.join(TABLE_FILE_NAME), &mut state.registers)?;
        let unlisted_registers = state.registers.0.iter().filter(|(owner, _)| !listed_keys.contains(owner));
        state.unlisted_bytes =
            unlisted_registers.flat_map(|(_, values)| values.values()).map(count_file_bytes).sum();
        Ok(Arc::new(Self { directory, listed_keys, state: state.into(), table: table.into() }))
    }

    /// No other write of `owner` may be in progress.
    fn save_value(&self, owner: PublicKey, value: RegisterValue) -> Result<(), FileError> {
        let slot = self.state.lock().free_slots.get(&(owner, value.index)).copied().unwrap_or(0);
        let mut content = encode(&(FILE_VERSION, owner, slot, &value)).to_vec();
        content.extend(crc32fast::hash(&content).to_le_bytes());
        overwrite_file(&self.directory.join(format_file_name(&owner, &value, slot)), &content)?;
        self.state.lock().insert_value(owner, value, slot);
        Ok(())
    }

    /// Answers once any new value is on the disk. A value that arrives during its owner's previous write is dropped.
    pub fn handle_request(
        self: &Arc<Self>,
        unix_time_ms: u64,
        endpoint: &Endpoint,
        envelope: &Envelope,
        has_sponsor: bool,
    ) {
        let (Ok(request), owner) = (envelope.decode(), envelope.peer) else { return };
        let state = &mut *self.state.lock();
        let Some(value) = state.registers.find_newer_value(&owner, &request).cloned() else {
            return state
                .registers
                .create_response(unix_time_ms, owner, &request)
                .into_iter()
                .for_each(|response| endpoint.send(response));
        };
        let [old_bytes, new_bytes] = [state.registers.get_value(&owner, value.index), Some(&value)]
            .map(|value| value.filter(|_| !self.listed_keys.contains(&owner)).map_or(0, count_file_bytes));
        let budget_bytes = UNLISTED_BUDGET_BYTES / if has_sponsor { 1 } else { 8 };
        let unlisted_bytes = state.unlisted_bytes + new_bytes - old_bytes;
        if (new_bytes > old_bytes && unlisted_bytes > budget_bytes) || state.writers.contains_key(&owner) {
            return;
        }
        state.unlisted_bytes = unlisted_bytes;
        state.writers.insert(owner, [old_bytes, new_bytes]);
        let (store, endpoint) = (self.clone(), endpoint.clone());
        if value.ciphertext.len() > table::MAX_CIPHERTEXT_BYTES {
            tokio::task::spawn_blocking(move || {
                let (index, result) = (value.index, store.save_value(owner, value));
                store.finish_write(&endpoint, owner, index, result.as_ref().err());
            });
        } else if let Some(values) = &mut state.queued_values {
            values.push((owner, value));
        } else {
            state.queued_values = Some(vec![(owner, value)]);
            tokio::task::spawn_blocking(move || store.commit_queued_values(&endpoint));
        }
    }

    /// Returns once no value has arrived for [`MIN_COMMIT_INTERVAL`].
    fn commit_queued_values(&self, endpoint: &Endpoint) {
        let path = self.directory.join(TABLE_FILE_NAME);
        while let Some(values) = self.take_queued_values() {
            let next_commit_time = Instant::now() + MIN_COMMIT_INTERVAL;
            let result = self.table.lock().save_values(&values).map_err(FileError::from_io(&path));
            for (owner, value) in values {
                let index = value.index;
                if result.is_ok() {
                    self.state.lock().registers.insert_value(owner, value);
                }
                self.finish_write(endpoint, owner, index, result.as_ref().err());
            }
            std::thread::sleep(next_commit_time.saturating_duration_since(Instant::now()));
        }
    }

    /// After `None`, the next small value starts another thread.
    fn take_queued_values(&self) -> Option<Vec<(PublicKey, RegisterValue)>> {
        let queued_values = &mut self.state.lock().queued_values;
        queued_values.take_if(|values| values.is_empty());
        queued_values.as_mut().map(std::mem::take)
    }

    /// Confirms the write of `owner` to register `index`, unless it has failed with `error`.
    fn finish_write(&self, endpoint: &Endpoint, owner: PublicKey, index: u16, error: Option<&FileError>) {
        let state = &mut *self.state.lock();
        let [old_bytes, new_bytes] = state.writers.remove(&owner).expect("the write is in progress");
        if let Some(error) = error {
            state.unlisted_bytes = state.unlisted_bytes + old_bytes - new_bytes;
            return tracing::error!(
                error = error as &dyn std::error::Error,
                "cannot save a gateway's register"
            );
        }
        let version = state.registers.get_version(&owner, index);
        endpoint.send(Envelope::new(owner, &RegisterResponse::Stored { index, version }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_latest_whole_value_across_restarts_and_torn_writes() {
        let (directory, owner) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
        let open_store = || RegisterStore::open(directory.path().into(), HashSet::new()).unwrap();
        let read_version = || open_store().state.lock().registers.get_version(&owner, 1);
        for version in 1..6 {
            let value = RegisterValue { index: 1, version, ciphertext: vec![0; 100] };
            let store = open_store();
            store.save_value(owner, value.clone()).unwrap();
            let slot = 1 - store.state.lock().free_slots[&(owner, 1)];
            let path = directory.path().join(format_file_name(&owner, &value, slot));
            fs::File::options().write(true).open(path).unwrap().write_all(&[7; 64]).unwrap();
            assert_eq!(read_version(), version - 1);

            open_store().save_value(owner, value).unwrap();

            assert_eq!(read_version(), version);
            assert_eq!(open_store().state.lock().unlisted_bytes, MIN_FILE_BYTES);
        }
    }

    #[tokio::test]
    async fn keep_the_previous_value_if_only_the_latest_ciphertext_is_damaged() {
        // The first size goes to the table, and the second to the register's own files.
        for byte_count in [100, 8_000] {
            let (directory, owner) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
            let open_store = || RegisterStore::open(directory.path().into(), HashSet::new()).unwrap();
            let read_version = || open_store().state.lock().registers.get_version(&owner, 1);
            for version in [1, 2] {
                let value = RegisterValue { index: 1, version, ciphertext: vec![version as u8; byte_count] };
                put_value(&open_store(), &[owner], value).await;
            }
            assert_eq!(read_version(), 2);

            for entry in fs::read_dir(directory.path()).unwrap() {
                let path = entry.unwrap().path();
                let mut content = fs::read(&path).unwrap();
                if let Some(offset) = content.windows(100).position(|bytes| bytes == [2; 100]) {
                    content[offset + 50] = 0;
                    fs::write(path, content).unwrap();
                }
            }

            assert_eq!(read_version(), 1, "a damaged ciphertext of {byte_count} bytes was loaded");

            fs::create_dir(directory.path().join("lost+found")).unwrap();
            std::os::unix::fs::symlink("absent", directory.path().join("old-copy")).unwrap();
            assert_eq!(read_version(), 1);
        }
    }

    async fn start_endpoint() -> Endpoint {
        let signing_key = vireo_crypto::SigningKey::from_secret(&vireo_crypto::Secret::from_bytes([1; 32]));
        Endpoint::start(vireo_transport::EndpointConfig::new(signing_key)).await.unwrap().0
    }

    /// Returns once `store` has finished the write of each of `owners`.
    async fn put_value(store: &Arc<RegisterStore>, owners: &[PublicKey], value: RegisterValue) {
        let (endpoint, request) = (start_endpoint().await, RegisterRequest::Put(value));
        owners
            .iter()
            .for_each(|owner| store.handle_request(0, &endpoint, &Envelope::new(*owner, &request), true));
        while !store.state.lock().writers.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test]
    async fn store_the_periodic_writes_of_all_gateways_in_one_file_of_bounded_size() {
        let (directory, owners) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..56).map(|byte| PublicKey([byte; 32]))));
        let open_store = || RegisterStore::open(directory.path().into(), HashSet::new()).unwrap();
        let store = open_store();

        for version in 1..=12 {
            let value =
                RegisterValue { index: version % 2, version: version.into(), ciphertext: vec![0; 1 << 10] };
            put_value(&store, &owners, value).await;
        }

        let files = fs::read_dir(directory.path()).unwrap();
        let file_sizes = Vec::from_iter(files.map(|entry| entry.unwrap().metadata().unwrap().len() as usize));
        assert_eq!(file_sizes.len(), 1, "the writes have created files");
        assert!(file_sizes[0] < 4 * owners.len() * MIN_FILE_BYTES, "the file has {} bytes", file_sizes[0]);
        let store = open_store();
        for owner in &owners {
            assert_eq!([0, 1].map(|index| store.state.lock().registers.get_version(owner, index)), [12, 11]);
        }
    }

    #[tokio::test]
    async fn keep_the_latest_value_of_a_register_whose_size_changes() {
        let (directory, owner) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
        let open_store = || RegisterStore::open(directory.path().into(), HashSet::new()).unwrap();
        let create_value =
            |version, byte_count| RegisterValue { index: 1, version, ciphertext: vec![0; byte_count] };
        // A small value can also be in a file of its own.
        open_store().save_value(owner, create_value(1, 100)).unwrap();

        for (version, byte_count) in (2..).zip([100, 8_000, 100, 100, 8_000, 8_000, 100]) {
            put_value(&open_store(), &[owner], create_value(version, byte_count)).await;

            let store = open_store();
            let state = store.state.lock();
            assert_eq!(state.registers.get_version(&owner, 1), version);
            assert_eq!(state.unlisted_bytes, byte_count.max(MIN_FILE_BYTES));
        }
    }
}
