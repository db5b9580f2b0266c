//! Brings the gateway's registers at every settlement node, and its own copy of them, to their latest versions.
//!
//! A value that 11 nodes have stored is at one correct node of any 11 that are read. The cipher authenticates each
//! value with its index and version, so a lying node can only withhold one.
//!
//! A new value leaves only after a later commit of the log. The replicas of a gateway share its lease, so nothing else keeps
//! a deposed one from writing over its successor's values.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
};

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce, aead::Aead};
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, Secret};
use vireo_protocol::{
    Configuration,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    wire::Outbox,
};
use vireo_runtime::{REGISTER_COUNT, RegisterRequest, RegisterResponse, RegisterValue};

use super::{CONTROLS_INDEX, CREDIT_INDEX, FIRST_DELTA_INDEX};

const MIN_RETRY_DELAY_MS: u64 = 100;
const MAX_RETRY_DELAY_MS: u64 = 1_000;
/// A value is sent again only after the time that it takes at this rate. All nodes share the gateway's uplink.
const MIN_BYTES_PER_MS: usize = 16;
/// How much faster than that rate a value is expected to arrive.
const DOWNLINK_FACTOR: usize = 4;
/// Finds the values that a node has lost without a disconnection.
const LIST_INTERVAL_MS: u64 = 30_000;
/// The ciphertext of the controls has this size, or a larger power of two.
const MIN_CIPHERTEXT_BYTES: usize = 2 << 10;
/// The first page has this size while it fits, since most dealers' gateways never have a failure.
const INITIAL_PAGE_BYTES: usize = 1 << 10;
/// Without its shard of the filter.
pub(super) const PAGE_BYTES: usize = 16 << 10;
pub(super) const DELTA_BYTES: usize = 1 << 10;
pub(super) const TAG_BYTES: usize = 16;
/// A version has an epoch, a byte that starts at random and counts whole pages, and a count of the page's deltas.
const EPOCH_SHIFT: u32 = 28;
pub(super) const VERSIONS_PER_PAGE: u64 = 1 << (EPOCH_SHIFT - u8::BITS);
/// An epoch is at least the ledger time in this unit, so it also follows one whose first write reached no quorum.
const EPOCH_UNIT_MS: u64 = 16;

fn holds_settings(index: u16) -> bool {
    matches!(index, CONTROLS_INDEX | CREDIT_INDEX)
}

fn get_min_ciphertext_bytes(index: u16) -> usize {
    match index {
        CONTROLS_INDEX | CREDIT_INDEX => MIN_CIPHERTEXT_BYTES,
        FIRST_DELTA_INDEX.. => DELTA_BYTES,
        _ => PAGE_BYTES,
    }
}

/// Returns the version of the whole page that a write with `version` is, or extends.
pub(super) fn compute_page_version(version: u64) -> u64 {
    version - version % VERSIONS_PER_PAGE
}

#[derive(Default)]
struct NodeState {
    key: Option<PublicKey>,
    /// By index. `None` until the node has listed them.
    versions: Option<Vec<u64>>,
    /// That of the latest write that the node has confirmed.
    stored_index: Option<u16>,
    /// Whether the node has listed no value, or older ones than before, so that it may have lost another process's too.
    has_lost_values: bool,
    list_count: u64,
    /// It is 0 while `versions` may be outdated.
    next_list_ms: u64,
    due_ms: u64,
    is_waiting: bool,
    retry_delay_ms: u64,
}

/// The index and the version of a value.
pub(crate) type WriteId = (u16, u64);

pub(crate) struct RegisterClient {
    secret: Secret,
    nonce: u64,
    nodes: [NodeState; SETTLEMENT_NODE_COUNT],
    values: BTreeMap<u16, RegisterValue>,
    /// Those of `values`, by index.
    versions: Vec<u64>,
    /// The gateway's disk reflects the older pages, so they are fetched only for a node that lacks them.
    pub(super) min_page_version: u64,
    fetched_indexes: BTreeSet<u16>,
    /// The written values that await a commit, and those of them for which none is requested yet.
    uncommitted_writes: BTreeSet<WriteId>,
    new_writes: Vec<WriteId>,
    has_read_quorum: bool,
}

impl RegisterClient {
    pub(super) fn new(secret: Secret, nonce: u64) -> Self {
        Self {
            secret,
            nonce,
            nodes: Default::default(),
            values: BTreeMap::new(),
            versions: vec![0; REGISTER_COUNT.into()],
            min_page_version: 0,
            fetched_indexes: BTreeSet::new(),
            uncommitted_writes: BTreeSet::new(),
            new_writes: Vec::new(),
            has_read_quorum: false,
        }
    }

    /// Returns whether the client has every value that an earlier process has copied. The caller must have a
    /// header, so that the nodes are those of a current configuration.
    pub(super) fn check_read_quorum(&mut self) -> bool {
        if !self.has_read_quorum {
            let is_read = |versions: &&Vec<u64>| self.list_needed_indexes(versions).next().is_none();
            let listed_nodes = self.nodes.iter().filter(|node| node.next_list_ms > 0);
            let versions = listed_nodes.filter_map(|node| node.versions.as_ref());
            self.has_read_quorum = versions.filter(is_read).count() >= SETTLEMENT_QUORUM;
        }
        self.has_read_quorum
    }

    /// Sends no node a value before it has listed its versions again, and has returned the newer ones.
    pub fn invalidate_versions(&mut self) {
        for node in &mut self.nodes {
            (node.next_list_ms, node.due_ms, node.retry_delay_ms) = (0, 0, 0);
        }
    }

    /// Returns whether more nodes than the fault bound have lost their values since the previous call.
    pub(super) fn take_excess_loss(&mut self) -> bool {
        let losses = self.nodes.iter_mut().map(|node| std::mem::take(&mut node.has_lost_values));
        losses.filter(|has_lost_values| *has_lost_values).count() > SETTLEMENT_FAULT_BOUND
    }

    /// Returns the index, version and content of each new value in `indexes` from `min_version` on, oldest first.
    pub(super) fn take_fetched_values<T: BorshDeserialize>(
        &mut self,
        indexes: impl std::ops::RangeBounds<u16>,
        min_version: u64,
    ) -> Vec<(u16, u64, T)> {
        let indexes: Vec<_> = self.fetched_indexes.extract_if(indexes, |_| true).collect();
        let mut values: Vec<_> = (indexes.iter().map(|index| &self.values[index]))
            .filter(|value| value.version >= min_version)
            .map(|value| {
                let plaintext = self.decrypt_value(value).expect("a fetched value is authentic");
                // An appended field reads as zero, whatever the length of the padding.
                let content = T::deserialize_reader(&mut plaintext.chain(io::repeat(0)))
                    .expect("a gateway has encoded the value");
                (value.index, value.version, content)
            })
            .collect();
        values.sort_by_key(|(_, version, _)| *version);
        values
    }

    /// Returns the first version of an epoch after that of `previous_version`. Later writes count up from it.
    ///
    /// Once a quorum has that version, every later process reads it and takes a higher epoch. So no write that has
    /// reached only a few nodes, or only its own disk, outranks one of a later process.
    pub(super) fn create_epoch(&self, ledger_time_ms: u64, previous_version: u64) -> u64 {
        let epoch = (ledger_time_ms / EPOCH_UNIT_MS).max((previous_version >> EPOCH_SHIFT) + 1);
        (epoch << EPOCH_SHIFT) | (u64::from(self.nonce as u8) * VERSIONS_PER_PAGE)
    }

    pub(super) fn write_value(&mut self, index: u16, version: u64, content: &impl BorshSerialize) {
        let mut plaintext = borsh::to_vec(content).expect("encoding into memory cannot fail");
        let ciphertext_bytes = match plaintext.len() + TAG_BYTES {
            ..=INITIAL_PAGE_BYTES if index == CONTROLS_INDEX + 1 => INITIAL_PAGE_BYTES,
            byte_count => byte_count.next_power_of_two().max(get_min_ciphertext_bytes(index)),
        };
        plaintext.resize(ciphertext_bytes - TAG_BYTES, 0);
        let ciphertext = (self.create_cipher(index, version).encrypt(&Nonce::default(), &plaintext[..]))
            .expect("the plaintext is within the cipher's limit");
        if self.insert_value(RegisterValue { index, version, ciphertext }) {
            self.uncommitted_writes.insert((index, version));
            self.new_writes.push((index, version));
        }
    }

    /// Returns the writes since the previous call. The caller passes them to [`Self::release_writes`] after a commit.
    pub fn take_new_writes(&mut self) -> Vec<WriteId> {
        std::mem::take(&mut self.new_writes)
    }

    pub fn release_writes(&mut self, writes: &[WriteId]) {
        self.uncommitted_writes.retain(|write| !writes.contains(write));
        self.wake_idle_nodes();
    }

    /// Returns whether a quorum has stored the latest value of register `index`.
    pub(super) fn is_copied(&self, index: u16) -> bool {
        let index = usize::from(index);
        self.list_node_versions().filter(|versions| versions[index] == self.versions[index]).count()
            >= SETTLEMENT_QUORUM
    }

    /// The node may have lost its disk, or another process may have written meanwhile.
    pub fn handle_disconnect(&mut self, key: &PublicKey) {
        if let Some(node) = self.find_node(key).filter(|node| node.versions.is_some()) {
            (node.next_list_ms, node.due_ms) = (0, 0);
        }
    }

    pub fn handle_response(&mut self, now_ms: u64, key: &PublicKey, response: RegisterResponse) {
        let is_authentic =
            matches!(&response, RegisterResponse::Value(value) if self.decrypt_value(value).is_some());
        let nonce = self.nonce;
        let Some(node) = self.find_node(key) else { return };
        let (index, version) = match &response {
            RegisterResponse::Versions { request_id, versions } => {
                if *request_id == nonce.wrapping_add(node.list_count) {
                    let listed_versions: BTreeMap<_, _> = versions.iter().copied().collect();
                    let get_version = |index| listed_versions.get(&index).copied().unwrap_or(0);
                    let known_version = node.versions.iter().flatten().max().copied().unwrap_or(0);
                    node.has_lost_values |= listed_versions.values().max() < Some(&known_version);
                    node.versions = Some((0..REGISTER_COUNT).map(get_version).collect());
                    (node.list_count, node.next_list_ms) = (node.list_count + 1, now_ms + LIST_INTERVAL_MS);
                    (node.due_ms, node.retry_delay_ms) = (0, 0);
                    // The node may lack a value that only other nodes have.
                    self.wake_idle_nodes();
                }
                return;
            }
            RegisterResponse::Time { .. } => return,
            RegisterResponse::Value(value) => (value.index, if is_authentic { value.version } else { 0 }),
            RegisterResponse::Stored { index, version } => (*node.stored_index.insert(*index), *version),
        };
        let Some(known_version) = node.versions.as_mut().and_then(|known| known.get_mut(usize::from(index)))
        else {
            return;
        };
        if version > std::mem::replace(known_version, version) || is_authentic {
            (node.due_ms, node.retry_delay_ms) = (0, 0);
        }
        if let RegisterResponse::Value(value) = response
            && is_authentic
            && self.insert_value(value)
        {
            self.fetched_indexes.insert(index);
            // The process that wrote it may have written other registers too.
            self.has_read_quorum = false;
        }
    }

    /// Sends each node that is due its next request.
    pub fn send_requests(&mut self, now_ms: u64, configuration: &Configuration, outbox: &mut Outbox) {
        for (node_index, key) in configuration.settlement_nodes.into_iter().enumerate() {
            if self.nodes[node_index].key != Some(key) {
                self.nodes[node_index] = NodeState { key: Some(key), ..NodeState::default() };
            }
            if self.nodes[node_index].due_ms > now_ms {
                continue;
            }
            let (request, node) = (self.select_request(now_ms, node_index), &mut self.nodes[node_index]);
            (node.is_waiting, node.due_ms) = (request.is_some(), node.next_list_ms);
            let Some(request) = request else { continue };
            let byte_count = match &request {
                RegisterRequest::List { .. } | RegisterRequest::GetTime(_) => 0,
                RegisterRequest::Get { index } => get_min_ciphertext_bytes(*index) / DOWNLINK_FACTOR,
                RegisterRequest::Put(value) => value.ciphertext.len(),
            };
            node.retry_delay_ms = (2 * node.retry_delay_ms).clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
            node.due_ms = now_ms + node.retry_delay_ms + (byte_count / MIN_BYTES_PER_MS) as u64;
            outbox.send(key, &request);
        }
    }

    pub(super) fn get_next_deadline_ms(&self) -> u64 {
        self.nodes.iter().map(|node| node.due_ms).min().expect("there are nodes")
    }

    fn select_request(&self, now_ms: u64, node_index: usize) -> Option<RegisterRequest> {
        let node = &self.nodes[node_index];
        let Some(versions) = node.versions.as_ref().filter(|_| now_ms < node.next_list_ms) else {
            return Some(RegisterRequest::List { request_id: self.nonce.wrapping_add(node.list_count) });
        };
        // Each node starts at another register, so that few are fetched twice.
        let needed_indexes: Vec<_> = self.list_needed_indexes(versions).collect();
        if let Some(&index) = needed_indexes.get(node_index * needed_indexes.len() / SETTLEMENT_NODE_COUNT) {
            return Some(RegisterRequest::Get { index });
        }
        let missing_values = self.values.values().filter(|value| {
            value.version > versions[usize::from(value.index)]
                && !self.uncommitted_writes.contains(&(value.index, value.version))
        });
        // A slow node always lacks the latest page, which must not starve the other registers.
        if let Some(value) = missing_values.max_by_key(|value| {
            (holds_settings(value.index), Some(value.index) != node.stored_index, value.version)
        }) {
            return Some(RegisterRequest::Put(value.clone()));
        }
        let is_missing_elsewhere = |&index: &usize| {
            versions[index] > self.versions[index]
                && self.list_node_versions().any(|other_versions| other_versions[index] < versions[index])
        };
        let index = (node_index..versions.len()).chain(0..node_index).find(is_missing_elsewhere)?;
        Some(RegisterRequest::Get { index: index as u16 })
    }

    /// Returns the registers in which a node with `versions` has something that the gateway may lack.
    fn list_needed_indexes(&self, versions: &[u64]) -> impl Iterator<Item = u16> {
        (0..REGISTER_COUNT).zip(versions.iter().zip(&self.versions)).filter_map(|(index, (version, own))| {
            (version > own && (holds_settings(index) || *version >= self.min_page_version)).then_some(index)
        })
    }

    fn list_node_versions(&self) -> impl Iterator<Item = &Vec<u64>> {
        self.nodes.iter().filter_map(|node| node.versions.as_ref())
    }

    fn find_node(&mut self, key: &PublicKey) -> Option<&mut NodeState> {
        self.nodes.iter_mut().find(|node| node.key == Some(*key))
    }

    /// Returns whether `value` is newer than the known one.
    fn insert_value(&mut self, value: RegisterValue) -> bool {
        let version = &mut self.versions[usize::from(value.index)];
        let is_newer = value.version > *version;
        if is_newer {
            *version = value.version;
            self.values.insert(value.index, value);
            self.wake_idle_nodes();
        }
        is_newer
    }

    fn wake_idle_nodes(&mut self) {
        self.nodes.iter_mut().filter(|node| !node.is_waiting).for_each(|node| node.due_ms = 0);
    }

    fn create_cipher(&self, index: u16, version: u64) -> Aes256GcmSiv {
        Aes256GcmSiv::new(
            self.secret.derive_secret("vireo/register", &(index, version)).expose_bytes().into(),
        )
    }

    fn decrypt_value(&self, value: &RegisterValue) -> Option<Vec<u8>> {
        self.create_cipher(value.index, value.version).decrypt(&Nonce::default(), &value.ciphertext[..]).ok()
    }
}
