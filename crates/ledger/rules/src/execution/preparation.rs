//! Executes a block before it is final, and keeps the result apart from the ledger. See `journal/settlement-latency.md`.

use std::mem::swap;

use vireo_crypto::Digest;

use super::{
    BlockInput, ExecutedBlock, Ledger, LedgerState, accounts::AccountTable, venues::VenueTable,
    windows::WindowTable,
};
use crate::{SetUpdates, Storage};

/// The fields of a [`Ledger`] that [`Ledger::run_executor`] changes.
#[derive(Clone, Debug)]
struct ChangedFields {
    state: LedgerState,
    windows: WindowTable,
    bond_total: u64,
    venues: VenueTable,
    accounts: AccountTable,
}

/// The result of one possible child of the ledger's last block.
#[derive(Clone, Debug)]
pub(super) struct PreparedBlock {
    executed: ExecutedBlock,
    updates: SetUpdates,
    fields: ChangedFields,
}

impl<S: Storage> Ledger<S> {
    /// Does most of the work of [`Self::execute_block`], for a block that may never become final. Nothing observable changes.
    ///
    /// `input.block_digest` must determine the rest of `input`. The ledger keeps only the last result, until its next
    /// block. An error is left to the block's execution.
    pub fn prepare_block(&mut self, input: BlockInput<'_>) {
        let mut fields = ChangedFields {
            state: self.state.clone(),
            windows: self.windows.clone(),
            bond_total: self.bond_total,
            venues: self.venues.clone(),
            accounts: self.accounts.clone(),
        };
        let result = self.run_executor(input);
        self.swap_fields(&mut fields);
        self.prepared = result.ok().map(|(executed, updates)| PreparedBlock { executed, updates, fields });
    }

    /// Has the effect of [`Self::run_executor`], if the block with `block_digest` is prepared.
    pub(super) fn adopt_prepared_block(
        &mut self,
        block_digest: Digest,
    ) -> Option<(ExecutedBlock, SetUpdates)> {
        let PreparedBlock { executed, updates, mut fields } =
            self.prepared.take().filter(|prepared| prepared.executed.header.block_digest == block_digest)?;
        self.swap_fields(&mut fields);
        Some((executed, updates))
    }

    fn swap_fields(&mut self, fields: &mut ChangedFields) {
        // The pattern is exhaustive, so that a new field cannot be omitted by accident.
        let Self {
            state,
            windows,
            bond_total,
            venues,
            accounts,
            configuration: _,
            storage: _,
            deadlines: _,
            prepared: _,
        } = self;
        swap(state, &mut fields.state);
        swap(windows, &mut fields.windows);
        swap(bond_total, &mut fields.bond_total);
        swap(venues, &mut fields.venues);
        swap(accounts, &mut fields.accounts);
    }
}
