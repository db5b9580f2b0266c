//! Ordered execution. [`rules`] decides which events occur and [`transition`] applies them, so executing a
//! block and applying its records lead to the same state.

mod accounts;
mod block_sets;
mod deadlines;
mod netting;
mod preparation;
mod rules;
mod transition;
mod venues;
mod windows;

use std::sync::Arc;

use vireo_crypto::{Digest, MerkleTree};
use vireo_protocol::{BondBalance, CertifiedBlock, Configuration, Header, Record, StateKey, StateValue};

use self::{
    accounts::AccountTable, deadlines::DeadlineIndex, preparation::PreparedBlock, rules::Executor,
    transition::Transition, venues::VenueTable, windows::WindowTable,
};
use crate::{SetHash, SetUpdates, StateTree, Storage, VerifiedSubmission};

/// The most claims that one block finalizes. The rest follow in the next blocks, earliest deadline first.
pub const MAX_DEADLINES_PER_BLOCK: usize = 10_000;

/// The limit on the sum of all bond accounts, which keeps every balance from overflowing.
pub const MAX_BOND_TOTAL: u64 = i64::MAX as u64;

/// The state tree is in memory and has an entry for each account. Once a block starts with this many entries, only an
/// issuer can add an account, so that paying fresh keys cannot exhaust the nodes' memory.
pub const MAX_OPEN_STATE_ENTRIES: usize = 131_072;

/// A finalized consensus block.
#[derive(Clone, Copy, Debug)]
pub struct BlockInput<'a> {
    pub block_digest: Digest,
    /// A value below that of the previous block, after a correction of the clocks, adds no ledger time.
    pub wall_time_ms: u64,
    /// An earlier height whose certificate existed when the block was notarized.
    pub certified_height: u64,
    pub submissions: &'a [Arc<VerifiedSubmission>],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutedBlock {
    pub header: Header,
    pub records: Vec<Record>,
    pub record_tree: MerkleTree,
}

/// After any error but [`Self::WrongParent`], the ledger is in the middle of a block and must be discarded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError<E> {
    #[error("ledger storage failed: {0}")]
    Storage(#[source] E),
    #[error("the block at height {height} does not extend the local header at height {local_height}")]
    WrongParent { height: u64, local_height: u64 },
    #[error("the local state contradicts the block at height {height}: {cause}")]
    Diverged { height: u64, cause: &'static str },
    /// Executing later blocks under the earlier rules would corrupt the local state.
    #[error(transparent)]
    UnsupportedRules(vireo_protocol::UnsupportedRules),
}

/// The state after one block, apart from the sets in [`Storage`]. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct LedgerState {
    /// Before the first block, this has height 0 and is not signed by anyone.
    pub header: Header,
    pub tree: StateTree,
    pub set_hash: SetHash,
}

impl LedgerState {
    pub fn from_genesis(configuration: &Configuration) -> Self {
        let tree = StateTree::default().update(configuration.opening_bonds.iter().map(|bond| {
            (
                StateKey::Bond(bond.account),
                StateValue::Bond(BondBalance { available: bond.amount, locked: 0 }),
            )
        }));
        let set_hash = SetHash::default();
        let header = Header {
            state_root: tree.get_root(),
            set_digest: set_hash.compute_digest(),
            ..Header::default()
        };
        Self { header, tree, set_hash }
    }
}

/// Reads only what no change affects from its [`Configuration`]. Its own state holds the effects of the changes.
#[derive(Clone, Debug)]
pub struct Ledger<S> {
    configuration: Arc<Configuration>,
    storage: S,
    state: LedgerState,
    deadlines: DeadlineIndex,
    windows: WindowTable,
    bond_total: u64,
    venues: VenueTable,
    accounts: AccountTable,
    prepared: Option<PreparedBlock>,
}

impl<S: Storage> Ledger<S> {
    /// Creates the ledger before its first block. `storage` must be empty.
    pub fn new(configuration: Arc<Configuration>, storage: S) -> Self {
        let state = LedgerState::from_genesis(&configuration);
        Self::restore(configuration, storage, state)
    }

    /// Resumes after the block of `state`, whose sets `storage` must hold.
    pub fn restore(configuration: Arc<Configuration>, storage: S, state: LedgerState) -> Self {
        let mut deadlines = DeadlineIndex::default();
        storage.list_claims().iter().for_each(|claim| deadlines.insert(claim));
        let entries = state.tree.list_entries();
        let windows = WindowTable::new(&entries);
        let venues = VenueTable::new(configuration.get_genesis_spec(), &entries);
        let accounts = AccountTable::new(&entries);
        let bonds = entries.into_iter().filter_map(|(_, value)| match value {
            StateValue::Bond(balance) => Some(balance.available + balance.locked),
            _ => None,
        });
        let (bond_total, prepared) = (bonds.sum(), None);
        Self { configuration, storage, deadlines, windows, bond_total, venues, accounts, state, prepared }
    }

    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    pub fn get_header(&self) -> &Header {
        &self.state.header
    }

    pub fn get_state(&self) -> &LedgerState {
        &self.state
    }

    pub fn get_storage(&self) -> &S {
        &self.storage
    }

    /// Gives access to the storage for maintenance, which must not change the content of its sets.
    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.storage
    }

    /// Executes the next block: starts of windows, evidence, challenges, deadlines, and then the other submissions in order.
    pub fn execute_block(&mut self, input: BlockInput<'_>) -> Result<ExecutedBlock, LedgerError<S::Error>> {
        let (executed, updates) = match self.adopt_prepared_block(input.block_digest) {
            Some(result) => result,
            None => self.run_executor(input)?,
        };
        self.apply_updates(updates);
        Ok(executed)
    }

    /// Changes everything but `storage` and `deadlines`, which must take the returned updates.
    fn run_executor(
        &mut self,
        input: BlockInput<'_>,
    ) -> Result<(ExecutedBlock, SetUpdates), LedgerError<S::Error>> {
        let mut executor = Executor::new(Transition::begin(self, input.block_digest, input.wall_time_ms));
        executor.start_windows(input.certified_height)?;
        executor.execute_submissions(input.submissions)?;
        let (transition, records) = executor.finish();
        let (header, record_tree, updates) = transition.commit(&records)?;
        Ok((ExecutedBlock { header, records, record_tree }, updates))
    }

    fn apply_updates(&mut self, updates: SetUpdates) {
        self.prepared = None;
        self.deadlines.apply_updates(&updates.claims);
        self.storage.apply_updates(updates);
    }

    /// Applies the next block from its records alone. The caller must have verified its certificate.
    pub fn apply_block(&mut self, block: &CertifiedBlock) -> Result<MerkleTree, LedgerError<S::Error>> {
        self.apply_records(&block.certificate.header, &block.records)
    }

    /// Applies `records` as the next block, checks that the result is `header`, and returns the record tree.
    pub fn apply_records(
        &mut self,
        header: &Header,
        records: &[Record],
    ) -> Result<MerkleTree, LedgerError<S::Error>> {
        let (height, local_height) = (header.height, self.state.header.height);
        if height != local_height + 1 || header.parent != self.compute_parent_digest() {
            return Err(LedgerError::WrongParent { height, local_height });
        }
        let mut transition = Transition::begin(self, header.block_digest, header.wall_time_ms);
        let events = || records.iter().map(|record| &record.event);
        let mut sequences: Vec<_> =
            events().map(|event| transition.apply_event(event)).collect::<Result<_, _>>()?;
        transition.append_salts(events().zip(&mut sequences));
        if !sequences.iter().eq(records.iter().map(|record| &record.sequences)) {
            return Err(LedgerError::Diverged { height, cause: "the sequences of a record differ" });
        }
        let (actual_header, record_tree, updates) = transition.commit(records)?;
        self.apply_updates(updates);
        if actual_header != *header {
            return Err(LedgerError::Diverged { height, cause: "the resulting header differs" });
        }
        Ok(record_tree)
    }

    /// Returns the `parent` of the next header.
    fn compute_parent_digest(&self) -> Digest {
        match self.state.header.height {
            0 => Digest::default(),
            _ => self.state.header.compute_digest(self.configuration.get_network_id()),
        }
    }
}
