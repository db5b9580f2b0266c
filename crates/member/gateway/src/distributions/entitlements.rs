//! The unpaid coupons of one account.
//!
//! They are a function of the account's stream and the market's history, so a gateway that was stopped, or that has
//! lost its disk, finds the same ones when it catches up.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, Signature};
use vireo_market::{Distribution, Market};
use vireo_protocol::{AssetId, ChangeAction, Configuration, Event, Nullifier, rpc::HOLDING_SIGNATURE_COUNT};
use vireo_wallet::{Holding, Wallet};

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
    /// The ledger time of the account's latest event.
    pub(super) event_time_ms: u64,
    /// The wallet at the record time of each roll or market change whose plaintext has yet to show whether it records a coupon.
    snapshots: BTreeMap<u64, Arc<Wallet>>,
    /// Each claim of `snapshots` that has become final since, and whether it settled.
    final_claims: Vec<(Nullifier, bool)>,
    pub(super) coupons: Vec<Entitlement>,
}

impl Entitlements {
    /// Keeps the wallet for each market change whose record time is before `ledger_time_ms`. The wallet must hold no
    /// event from then on.
    pub(super) fn pass_changes(
        &mut self,
        configuration: &Configuration,
        market: &Market,
        ledger_time_ms: u64,
        wallet: Arc<Wallet>,
    ) {
        while let Some(change) = configuration.list_changes().get(self.change_count as usize)
            && let record_time_ms = market.compute_record_time_ms(change.get_header().ledger_time_ms)
            && record_time_ms < ledger_time_ms
        {
            self.change_count += 1;
            if matches!(change.get_change().action, ChangeAction::ChangeMarket { .. }) {
                self.snapshots.insert(record_time_ms, wallet.clone());
            }
        }
    }

    /// Like [`Self::pass_changes`], for scheduled rolls.
    pub(super) fn pass_rolls(&mut self, market: &Market, ledger_time_ms: u64, wallet: Arc<Wallet>) {
        while let Some(roll) = market.history.scheduled_rolls.get(self.roll_count as usize)
            && let record_time_ms = market.compute_record_time_ms(roll.ledger_time_ms)
            && record_time_ms < ledger_time_ms
        {
            self.roll_count += 1;
            if self.event_time_ms <= record_time_ms {
                self.snapshots.insert(record_time_ms, wallet.clone());
            } else if !self.snapshots.contains_key(&record_time_ms) {
                tracing::error!(
                    record_time_ms,
                    "the roll schedule arrived after an account's later receipts; the gateway claims this roll's coupons \
                     only after a start with an empty data directory"
                );
            }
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
        let (Event::ClaimSettled { reference, .. } | Event::ClaimRejected { reference, .. }) = event else {
            return;
        };
        let (claim, is_settled) = (reference.nullifier, matches!(event, Event::ClaimSettled { .. }));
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
