//! The unpaid coupons of one account.
//!
//! They are a function of the account's stream and the market's history, so a gateway that was stopped, or that has
//! lost its disk, finds the same ones when it catches up.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{PublicKey, Signature};
use vireo_issuer::api::{AttestedPart, CouponClaim};
use vireo_market::{Distribution, Market};
use vireo_protocol::{
    AssetId, ChangeAction, Configuration, Event, Nullifier,
    rpc::{HOLDING_SIGNATURE_COUNT, OriginRange},
};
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
    /// The settlement nodes' verified signatures over a holding that fits one query.
    signatures: Signatures,
    /// The ranges in which the final holding is attested.
    #[borsh(skip)]
    ranges: OnceLock<Vec<OriginRange>>,
    /// The signatures over each part of a larger holding, by the start of its range. A restart requests them again.
    #[borsh(skip)]
    part_signatures: BTreeMap<u64, Signatures>,
}

type Signatures = BTreeMap<PublicKey, Signature>;

impl Entitlement {
    /// Returns nothing until the holding is final.
    fn list_ranges(&self) -> &[OriginRange] {
        if self.holding.is_final() {
            self.ranges.get_or_init(|| self.holding.partition_origins())
        } else {
            &[]
        }
    }

    fn find_signatures(&self, range: OriginRange) -> Option<&Signatures> {
        if range == OriginRange::FULL {
            Some(&self.signatures)
        } else {
            self.part_signatures.get(&range.first)
        }
    }

    pub fn add_signature(&mut self, range: OriginRange, node: PublicKey, signature: Signature) {
        match range {
            OriginRange::FULL => self.signatures.insert(node, signature),
            _ => self.part_signatures.entry(range.first).or_default().insert(node, signature),
        };
    }

    /// Returns the first range of a final holding that lacks signatures.
    pub fn find_unattested_range(&self, configuration: &Configuration) -> Option<OriginRange> {
        let count_signers = |signatures: &Signatures| {
            configuration.settlement_nodes.iter().filter(|node| signatures.contains_key(node)).count()
        };
        let mut ranges = self.list_ranges().iter().copied();
        ranges.find(|range| self.find_signatures(*range).map_or(0, count_signers) < HOLDING_SIGNATURE_COUNT)
    }

    /// Returns `None` unless the whole holding is attested.
    pub fn create_claim(&self, configuration: &Configuration, account: PublicKey) -> Option<CouponClaim> {
        if !self.holding.is_final() || self.find_unattested_range(configuration).is_some() {
            return None;
        }
        let create_part = |&origins: &OriginRange| AttestedPart {
            origins,
            total: self.holding.select_notes(origins).1.commit(),
            signatures: self.find_signatures(origins).cloned().into_iter().flatten().collect(),
        };
        let (_, total) = self.holding.select_notes(OriginRange::FULL);
        Some(CouponClaim {
            distribution: self.coupon.distribution.clone(),
            account,
            face: total.get_amount()?,
            blinding: total.blinding,
            parts: self.list_ranges().iter().map(create_part).collect(),
        })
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

/// Returns the claim or netting set that `event` makes final, and whether it settled.
fn find_claim_outcome(event: &Event) -> Option<(Nullifier, bool)> {
    match event {
        Event::ClaimSettled { reference, .. } => Some((reference.nullifier, true)),
        Event::ClaimRejected { reference, .. } => Some((reference.nullifier, false)),
        Event::SetSettled(set) => Some((set.compute_id(), true)),
        Event::SetReleased { released, .. } => Some((released.set.compute_id(), false)),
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

    /// Returns the earliest record time that is unresolved, with the wallet at that time.
    pub(super) fn get_first_snapshot(&self) -> Option<(u64, &Wallet)> {
        self.snapshots.first_key_value().map(|(time_ms, wallet)| (*time_ms, &**wallet))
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
                    ranges: OnceLock::new(),
                    part_signatures: BTreeMap::new(),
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
