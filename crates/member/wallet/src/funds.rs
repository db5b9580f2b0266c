//! Keeps an account's allocator in step with its wallet, and ahead of it by the splits in progress.

use std::{collections::BTreeMap, hash::Hash, sync::Arc};

use foldhash::HashMap;
use vireo_protocol::{AssetId, Nullifier, Payout};
use vireo_prover::{Funding, ViewingKey, open_payout_memo};

use crate::{Allocator, EscrowTotals, GroupId, NoteChange, OpenedEvent, Wallet, wallet::NoteGroup};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Balance {
    pub available: u128,
    /// With `available`, it is the total of the wallet's notes.
    pub reserved: u128,
    pub escrow: EscrowTotals,
    pub note_count: usize,
}

/// A split whose outputs the allocator has in place of its inputs.
struct ExpectedSplit {
    inputs: Vec<GroupId>,
    outputs: Vec<GroupId>,
}

pub struct Funds<H> {
    pub allocator: Allocator<H>,
    /// Copied on write while a clone of the `Arc` exists.
    wallet: Arc<Wallet>,
    expected_splits: BTreeMap<Nullifier, ExpectedSplit>,
    /// The outputs of `expected_splits` that the wallet does not have yet.
    expected_notes: HashMap<GroupId, NoteGroup>,
}

impl<H: Copy + Ord + Hash> Funds<H> {
    pub fn new(wallet: impl Into<Arc<Wallet>>) -> Self {
        let (wallet, mut allocator) = (wallet.into(), Allocator::default());
        wallet.list_notes().for_each(|change| allocator.apply_change(change));
        Self { allocator, wallet, expected_splits: BTreeMap::new(), expected_notes: HashMap::default() }
    }

    pub fn get_wallet(&self) -> &Wallet {
        &self.wallet
    }

    /// Returns a snapshot in constant time. An event that is applied while it exists copies the wallet.
    pub fn share_wallet(&self) -> Arc<Wallet> {
        self.wallet.clone()
    }

    /// Applies the next event of the account's stream.
    pub fn apply_event(&mut self, opened: &OpenedEvent) {
        for change in Arc::make_mut(&mut self.wallet).apply_event(opened) {
            if !matches!(change, NoteChange::Added { group, .. } if self.expected_notes.remove(&group).is_some())
            {
                self.allocator.apply_change(change);
            }
        }
    }

    pub fn skip_event(&mut self) {
        Arc::make_mut(&mut self.wallet).skip_event();
    }

    /// Returns the inputs that spend `groups`, or `None` if one of them is already spent.
    pub fn create_funding(&self, groups: &[GroupId]) -> Option<Funding> {
        let mut funding = Funding::default();
        for group in groups {
            self.find_group(group)?.add_to(&mut funding);
        }
        Some(funding)
    }

    /// Returns those of `groups` that are free or that `holder` has, with their assets, if all of `groups` are on the ledger.
    pub fn list_available_notes(&self, holder: H, groups: &[GroupId]) -> Vec<(AssetId, GroupId)> {
        let find_note = |group: &GroupId| Some((self.wallet.get_group(group)?.get_asset(), *group));
        let mut notes = groups.iter().map(find_note).collect::<Option<Vec<_>>>().unwrap_or_default();
        notes.retain(|(asset, group)| self.allocator.is_available(holder, asset, group));
        notes
    }

    /// Returns whether the ledger has created all of `groups`, and has spent none.
    pub fn are_on_ledger(&self, groups: &[GroupId]) -> bool {
        groups.iter().all(|group| self.wallet.get_group(group).is_some())
    }

    /// Returns the balance of each asset that is in a note or an escrow. It counts no expected note.
    pub fn list_balances(&self) -> BTreeMap<AssetId, Balance> {
        let mut balances = BTreeMap::new();
        for (asset, total) in self.wallet.sum_notes() {
            let (reserved, note_count) = self.allocator.get_usage(&asset);
            let reserved = reserved.min(total);
            balances.insert(
                asset,
                Balance { available: total - reserved, reserved, note_count, ..Balance::default() },
            );
        }
        for (asset, escrow) in self.wallet.sum_escrows() {
            balances.entry(asset).or_default().escrow = escrow;
        }
        balances
    }

    /// Lets the allocator grant the outputs of the split `nullifier`, which pays `inputs` to the account as
    /// `payout`, before the ledger has executed it. This saves its waiters a ledger round.
    ///
    /// It is safe whatever becomes of the split: the ledger refuses an authorization whose notes do not exist.
    pub fn add_split(
        &mut self,
        nullifier: Nullifier,
        inputs: &[GroupId],
        payout: &Payout,
        viewing_key: &ViewingKey,
    ) {
        let are_inputs_unspent = inputs.iter().all(|group| self.find_group(group).is_some());
        let openings = open_payout_memo(&payout.memo, viewing_key).filter(|_| are_inputs_unspent);
        let Some((openings, asset)) = openings.zip(payout.outputs.first().map(|output| output.asset)) else {
            return;
        };
        inputs.iter().for_each(|&group| self.allocator.apply_change(NoteChange::Removed { asset, group }));
        self.allocator.finish_split(asset);
        let mut outputs = Vec::new();
        for (index, (output, opening)) in payout.outputs.iter().zip(openings).enumerate() {
            let notes = NoteGroup::new(output.create_note(payout.owner, nullifier, index), opening);
            let group = notes.compute_id(payout.owner);
            self.allocator.apply_change(notes.create_change(group));
            self.expected_notes.insert(group, notes);
            outputs.push(group);
        }
        self.expected_splits.insert(nullifier, ExpectedSplit { inputs: inputs.to_vec(), outputs });
    }

    /// Ends a split of `asset` after its event is applied, or once the ledger can no longer execute it.
    pub fn finish_split(&mut self, nullifier: &Nullifier, asset: AssetId) {
        let Some(ExpectedSplit { inputs, outputs }) = self.expected_splits.remove(nullifier) else {
            return self.allocator.finish_split(asset);
        };
        // After a success no output is still expected and no input is unspent, so nothing changes.
        for group in outputs.into_iter().filter(|group| self.expected_notes.remove(group).is_some()) {
            self.allocator.apply_change(NoteChange::Removed { asset, group });
        }
        for group in inputs {
            if let Some(change) = self.find_group(&group).map(|notes| notes.create_change(group)) {
                self.allocator.apply_change(change);
            }
        }
    }

    fn find_group(&self, group: &GroupId) -> Option<&NoteGroup> {
        self.wallet.get_group(group).or_else(|| self.expected_notes.get(group))
    }
}
