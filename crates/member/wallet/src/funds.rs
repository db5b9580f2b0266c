//! Keeps an account's allocator in step with its wallet.

use std::{collections::BTreeMap, hash::Hash, sync::Arc};

use vireo_protocol::AssetId;
use vireo_prover::Funding;

use crate::{Allocator, EscrowTotals, GroupId, OpenedEvent, Wallet};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Balance {
    pub available: u128,
    /// With `available`, it is the total of the wallet's notes.
    pub reserved: u128,
    pub escrow: EscrowTotals,
    pub note_count: usize,
}

pub struct Funds<H> {
    pub allocator: Allocator<H>,
    /// Copied on write while a clone of the `Arc` exists.
    wallet: Arc<Wallet>,
}

impl<H: Copy + Eq + Hash> Funds<H> {
    pub fn new(wallet: impl Into<Arc<Wallet>>) -> Self {
        let (wallet, mut allocator) = (wallet.into(), Allocator::default());
        allocator.apply_changes(wallet.list_notes());
        Self { allocator, wallet }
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
        self.allocator.apply_changes(Arc::make_mut(&mut self.wallet).apply_event(opened));
    }

    pub fn skip_event(&mut self) {
        Arc::make_mut(&mut self.wallet).skip_event();
    }

    /// Returns the inputs that spend `groups`, or `None` if one of them is already spent.
    pub fn create_funding(&self, groups: &[GroupId]) -> Option<Funding> {
        let mut funding = Funding::default();
        for group in groups {
            self.wallet.get_group(group)?.add_to(&mut funding);
        }
        Some(funding)
    }

    /// Returns whether the ledger has created all of `groups`, and has spent none.
    pub fn are_on_ledger(&self, groups: &[GroupId]) -> bool {
        groups.iter().all(|group| self.wallet.get_group(group).is_some())
    }

    /// Returns the balance of each asset that is in a note or an escrow.
    pub fn list_balances(&self) -> BTreeMap<AssetId, Balance> {
        let mut balances = BTreeMap::new();
        for (asset, total) in self.wallet.sum_notes() {
            let (reserved, note_count) = self.allocator.get_usage(&asset);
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
}
