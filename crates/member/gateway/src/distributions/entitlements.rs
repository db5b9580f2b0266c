//! The unpaid coupons of one account.
//!
//! They are a function of the account's stream and the market's history, so a gateway that was stopped, or that has
//! lost its disk, finds the same ones when it catches up.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{PublicKey, Signature};
use vireo_market::{Distribution, Market};
use vireo_protocol::{AssetId, ChangeAction, Configuration, Event, Nullifier, rpc::HOLDING_SIGNATURE_COUNT};
use vireo_prover::AccountKeys;
use vireo_wallet::{Holding, Wallet};

use super::wallet_history::WalletHistory;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordedCoupon {
    pub distribution: Distribution,
    pub record_time_ms: u64,
    pub asset: AssetId,
    /// The issuer of the bond's currency.
    pub issuer: PublicKey,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Entitlement {
    pub coupon: RecordedCoupon,
    pub holding: Holding,
    /// The settlement nodes' verified signatures over the holding.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl Entitlement {
    pub fn is_attested(&self, configuration: &Configuration) -> bool {
        let signers = configuration.settlement_nodes.iter().filter(|node| self.signatures.contains_key(node));
        signers.count() >= HOLDING_SIGNATURE_COUNT
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entitlements {
    /// The number of configuration changes that the account's stream has passed.
    change_count: u32,
    /// The number of scheduled rolls that the account's stream has passed.
    roll_count: u32,
    /// Present from the first event that the gateway applies while it lacks a market update, until it has all updates.
    pub(super) history: Option<WalletHistory>,
    /// The wallet at the record time of each roll or market change whose plaintext has yet to show whether it records a coupon.
    snapshots: BTreeMap<u64, Arc<Wallet>>,
    /// Each claim of `snapshots` that has become final since, and whether it settled.
    final_claims: Vec<(Nullifier, bool)>,
    pub(super) coupons: Vec<Entitlement>,
}

/// Returns the claim that `event` makes final, and whether it settled.
fn find_claim_outcome(event: &Event) -> Option<(Nullifier, bool)> {
    match event {
        Event::ClaimSettled { reference, .. } => Some((reference.nullifier, true)),
        Event::ClaimRejected { reference, .. } => Some((reference.nullifier, false)),
        _ => None,
    }
}

impl Entitlements {
    /// Keeps the wallet for each market change whose record time is before `ledger_time_ms`. The wallet must hold no
    /// event from then on.
    pub(super) fn pass_changes(
        &mut self,
        configuration: &Configuration,
        ledger_time_ms: u64,
        wallet: Arc<Wallet>,
    ) {
        while let Some(change) = configuration.list_changes().get(self.change_count as usize)
            && let record_time_ms = change.get_header().ledger_time_ms
            && record_time_ms < ledger_time_ms
        {
            self.change_count += 1;
            if matches!(change.get_change().action, ChangeAction::ChangeMarket { .. }) {
                self.snapshots.insert(record_time_ms, wallet.clone());
            }
        }
    }

    /// Like [`Self::pass_changes`], for scheduled rolls. A roll whose schedule arrived late may precede applied events.
    pub(super) fn pass_rolls(
        &mut self,
        market: &Market,
        ledger_time_ms: u64,
        wallet: Arc<Wallet>,
        keys: &AccountKeys,
        rng: &mut impl CryptoRng,
    ) {
        let ledger_time_ms =
            ledger_time_ms.max(self.history.as_ref().map_or(0, WalletHistory::get_last_time_ms));
        while let Some(roll) = market.history.scheduled_rolls.get(self.roll_count as usize)
            && let record_time_ms = roll.ledger_time_ms
            && record_time_ms < ledger_time_ms
        {
            self.roll_count += 1;
            let snapshot = self.history.as_ref().map_or(wallet.clone(), |history| {
                let (wallet, later_events) = history.restore_wallet(record_time_ms, keys, rng);
                let outcomes = later_events.iter().filter_map(|(_, event)| find_claim_outcome(event));
                self.final_claims.extend(outcomes.filter(|(claim, _)| wallet.has_escrow(claim)));
                Arc::new(wallet)
            });
            self.snapshots.insert(record_time_ms, snapshot);
        }
    }

    pub(super) fn get_first_snapshot_time_ms(&self) -> Option<u64> {
        self.snapshots.keys().next().copied()
    }

    /// Replaces the first snapshot by the account's holdings for `coupons`, which were recorded at its time.
    pub(super) fn resolve_snapshot(&mut self, coupons: &[RecordedCoupon]) {
        let Some((_, wallet)) = self.snapshots.pop_first() else { return };
        let holdings = wallet.list_holdings(coupons.iter().map(|coupon| coupon.asset));
        for coupon in coupons {
            let mut holding = holdings[&coupon.asset].clone();
            self.final_claims.iter().for_each(|&(claim, is_settled)| holding.finish_claim(claim, is_settled));
            if !holding.is_empty() {
                self.coupons.push(Entitlement {
                    coupon: coupon.clone(),
                    holding,
                    signatures: BTreeMap::new(),
                });
            }
        }
        if self.snapshots.is_empty() {
            self.final_claims.clear();
        }
    }

    pub(super) fn finish_claim(&mut self, event: &Event) {
        let Some((claim, is_settled)) = find_claim_outcome(event) else { return };
        if self.snapshots.values().any(|wallet| wallet.has_escrow(&claim)) {
            self.final_claims.push((claim, is_settled));
        }
        self.coupons.retain_mut(|Entitlement { holding, .. }| {
            holding.finish_claim(claim, is_settled);
            !holding.is_empty()
        });
    }

    pub fn record_payment(&mut self, issuer: &PublicKey, distribution: &Distribution) {
        self.coupons.retain(|Entitlement { coupon, .. }| {
            (&coupon.issuer, &coupon.distribution) != (issuer, distribution)
        });
    }
}
