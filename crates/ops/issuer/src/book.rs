//! The issuer's record of what it has issued and what members have withdrawn.
//!
//! The ledger sees only commitments, so only this book can keep an asset's supply below 2^63.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, hash};
use vireo_market::{Asset, MAX_AMOUNT};
use vireo_protocol::Nullifier;

use crate::api::{Issuance, IssuerError, Supply};

pub(crate) enum Progress {
    Pending(Issuance),
    Applied { height: u64 },
}

#[derive(Default)]
pub(crate) struct Book {
    /// The digest of each issuance, or `None` if the ledger shows one that the log lacks.
    operations: BTreeMap<Nullifier, (Option<Digest>, Progress)>,
    supplies: BTreeMap<Asset, Supply>,
    pending_amounts: BTreeMap<Asset, u128>,
}

fn compute_issuance_digest(issuance: &Issuance) -> Digest {
    hash("vireo/issuance", issuance)
}

fn list_notes(issuance: &Issuance) -> &[(Asset, u64)] {
    match issuance {
        Issuance::Deposit { notes, .. } => notes,
        Issuance::BondTopUp { .. } => &[],
    }
}

impl Book {
    pub fn get_progress(&self, nullifier: &Nullifier) -> Option<&Progress> {
        self.operations.get(nullifier).map(|(_, progress)| progress)
    }

    pub fn list_pending(&self) -> impl Iterator<Item = Nullifier> {
        let pending =
            self.operations.iter().filter(|(_, (_, progress))| matches!(progress, Progress::Pending(_)));
        pending.map(|(nullifier, _)| *nullifier)
    }

    pub fn is_conflict(&self, nullifier: &Nullifier, issuance: &Issuance) -> bool {
        let known_digest = self.operations.get(nullifier).and_then(|(digest, _)| *digest);
        known_digest.is_some_and(|digest| digest != compute_issuance_digest(issuance))
    }

    pub fn check_supply(&self, issuance: &Issuance) -> Result<(), IssuerError> {
        let mut outstanding_amounts = BTreeMap::new();
        for (asset, amount) in list_notes(issuance) {
            let outstanding = outstanding_amounts.entry(asset).or_insert_with(|| {
                let supply = self.supplies.get(asset).copied().unwrap_or_default();
                supply.deposited.saturating_sub(supply.withdrawn)
                    + self.pending_amounts.get(asset).unwrap_or(&0)
            });
            *outstanding += u128::from(*amount);
            if *outstanding > MAX_AMOUNT.into() {
                return Err(IssuerError::SupplyExceeded(asset.clone()));
            }
        }
        Ok(())
    }

    pub fn add_pending(&mut self, nullifier: Nullifier, issuance: Issuance) {
        for (asset, amount) in list_notes(&issuance) {
            *self.pending_amounts.entry(asset.clone()).or_default() += u128::from(*amount);
        }
        self.operations
            .insert(nullifier, (Some(compute_issuance_digest(&issuance)), Progress::Pending(issuance)));
    }

    pub fn record_applied(&mut self, nullifier: Nullifier, height: u64) {
        let (_, progress) = self.operations.entry(nullifier).or_insert((None, Progress::Applied { height }));
        if let Progress::Pending(issuance) = std::mem::replace(progress, Progress::Applied { height }) {
            for (asset, amount) in list_notes(&issuance) {
                *self.pending_amounts.entry(asset.clone()).or_default() -= u128::from(*amount);
                self.supplies.entry(asset.clone()).or_default().deposited += u128::from(*amount);
            }
        }
    }

    pub fn record_withdrawal(&mut self, asset: Asset, amount: u64) {
        self.supplies.entry(asset).or_default().withdrawn += u128::from(amount);
    }

    pub fn list_supplies(&self) -> Vec<(Asset, Supply)> {
        self.supplies.iter().map(|(asset, supply)| (asset.clone(), *supply)).collect()
    }
}
