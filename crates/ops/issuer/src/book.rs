//! What the ledger shows of the issuer's deposits, top-ups and withdrawals.
//!
//! The book is a function of the issuer's key and its account's stream, so every start rebuilds it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vireo_crypto::{Digest, PublicKey, hash};
use vireo_market::{Announcements, Distribution};
use vireo_protocol::{AssetId, Header, Nullifier, PaymentEffects, PaymentKind};
use vireo_prover::{PaymentTerms, Remittance, TermsItem};

use crate::{
    api::{MAX_MOVEMENTS_PER_CALL, Movement, MovementFilter, MovementKind, Supply, WithdrawalStatus},
    signer::Signer,
};

/// What an operation id meant. The split of a deposit into notes is not part of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TermsDigest(Digest);

impl TermsDigest {
    pub fn for_deposit(payee: &PublicKey, totals: &BTreeMap<AssetId, u64>) -> Self {
        Self(hash("vireo/deposit-terms", &(payee, totals)))
    }

    pub fn for_top_up(account: &PublicKey, amount: u64) -> Self {
        Self(hash("vireo/top-up-terms", &(account, amount)))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct AppliedOperation {
    /// `None` for a deposit that the issuer cannot open.
    pub terms: Option<TermsDigest>,
    pub height: u64,
}

#[derive(Default)]
struct AssetTotals {
    supply: Supply,
    /// The outstanding amount of the deposits that the issuer can open.
    opened_outstanding: u128,
}

#[derive(Clone, Copy)]
pub(crate) struct CouponPayment {
    pub record_time_ms: u64,
    pub face: u64,
    pub amount: u64,
}

/// What the issuer has paid of an announced coupon or redemption.
#[derive(Clone, Copy, Default)]
pub(crate) struct PaidTotals {
    pub first_coupon: Option<CouponPayment>,
    pub payment_count: u64,
    pub face: u128,
    pub amount: u128,
}

#[derive(Default)]
pub(crate) struct Book {
    /// By the nullifier that the operation's id gives.
    operations: BTreeMap<Nullifier, AppliedOperation>,
    bond_accounts: BTreeSet<PublicKey>,
    totals: BTreeMap<AssetId, AssetTotals>,
    movements: Vec<Movement>,
    /// The indexes in `movements` of each withdrawal that has a status.
    withdrawals: BTreeMap<Nullifier, Range<usize>>,
    /// Each withdrawal without a remittance that has a status, by the nullifier of its decision, which may have none either.
    unlabeled_withdrawals: BTreeMap<Nullifier, Nullifier>,
    /// Whether each decided withdrawal is approved, and the reference of that decision.
    decisions: BTreeMap<Nullifier, (bool, String)>,
    /// Each rejected withdrawal, with the ledger time of its refund.
    refunds: Vec<(Nullifier, u64)>,
    /// The announcements that also cover refunded withdrawals.
    refund_announcements: Announcements,
    announcement_times_ms: Announcements,
    /// In ledger order.
    announcements: Vec<Distribution>,
    distributions: BTreeMap<Distribution, PaidTotals>,
}

impl Book {
    pub fn find_operation(&self, key: &Nullifier) -> Option<AppliedOperation> {
        self.operations.get(key).copied()
    }

    pub fn has_operations(&self) -> bool {
        !self.operations.is_empty()
    }

    /// Returns the accounts that have had a top-up.
    pub fn list_bond_accounts(&self) -> impl Iterator<Item = &PublicKey> {
        self.bond_accounts.iter()
    }

    pub fn get_opened_outstanding(&self, asset: &AssetId) -> u128 {
        self.totals.get(asset).map_or(0, |totals| totals.opened_outstanding)
    }

    pub fn list_supplies(&self) -> impl Iterator<Item = (&AssetId, Supply)> {
        self.totals.iter().map(|(asset, totals)| (asset, totals.supply))
    }

    pub fn list_movements(&self, first_index: u64, max_count: u32, filter: MovementFilter) -> Vec<Movement> {
        let is_selected = |movement: &&Movement| match filter {
            MovementFilter::All => true,
            MovementFilter::Withdrawals(None) => movement.kind == MovementKind::Withdrawal,
            MovementFilter::Withdrawals(status) => movement.status == status,
        };
        let movements = self.movements.iter().skip(usize::try_from(first_index).unwrap_or(usize::MAX));
        movements.filter(is_selected).take(MAX_MOVEMENTS_PER_CALL.min(max_count as usize)).cloned().collect()
    }

    /// Returns the movement of each asset of a withdrawal that has a status.
    pub fn find_withdrawal(&self, nullifier: &Nullifier) -> Option<&[Movement]> {
        Some(&self.movements[self.withdrawals.get(nullifier)?.clone()])
    }

    pub fn find_decision(&self, withdrawal: &Nullifier) -> Option<&(bool, String)> {
        self.decisions.get(withdrawal)
    }

    /// Returns each movement of a rejected withdrawal, with the ledger times at which it was pending.
    pub fn list_refunded_withdrawals(&self) -> impl Iterator<Item = (&Movement, Range<u64>)> {
        self.refunds.iter().flat_map(|(withdrawal, refund_ms)| {
            let movements = self.find_withdrawal(withdrawal).into_iter().flatten();
            movements.map(|movement| (movement, movement.ledger_time_ms..*refund_ms))
        })
    }

    pub fn get_refund_announcements(&self) -> &Announcements {
        &self.refund_announcements
    }

    pub fn get_announcements(&self) -> &Announcements {
        &self.announcement_times_ms
    }

    pub fn count_refunds_and_announcements(&self) -> usize {
        self.refunds.len() + self.announcements.len()
    }

    pub fn list_announcements(&self) -> &[Distribution] {
        &self.announcements
    }

    /// Returns the sum over all `names` of one distribution, or `None` if it is not announced.
    pub fn find_distribution<'a>(
        &self,
        names: impl IntoIterator<Item = &'a Distribution>,
    ) -> Option<PaidTotals> {
        names.into_iter().filter_map(|name| self.distributions.get(name).copied()).reduce(|sum, paid| {
            PaidTotals {
                first_coupon: sum.first_coupon.or(paid.first_coupon),
                payment_count: sum.payment_count + paid.payment_count,
                face: sum.face + paid.face,
                amount: sum.amount + paid.amount,
            }
        })
    }

    /// Returns the outstanding amount of `asset` after the blocks up to `ledger_time_ms`, if it is known.
    pub fn compute_outstanding(&self, asset: &AssetId, ledger_time_ms: u64) -> Option<u128> {
        (self
            .movements
            .iter()
            .filter(|movement| movement.asset == *asset && movement.ledger_time_ms <= ledger_time_ms))
        .try_fold(0, |total: u128, movement| match movement.kind {
            MovementKind::Withdrawal | MovementKind::Redemption => total.checked_sub(movement.amount?.into()),
            _ => total.checked_add(movement.amount?.into()),
        })
    }

    pub fn record_top_up(&mut self, nullifier: Nullifier, account: PublicKey, amount: u64, height: u64) {
        let terms = Some(TermsDigest::for_top_up(&account, amount));
        self.operations.insert(nullifier, AppliedOperation { terms, height });
        self.bond_accounts.insert(account);
    }

    /// Returns the keys of the operations that the deposit has applied.
    pub fn record_deposit(
        &mut self,
        signer: &Signer,
        header: &Header,
        effects: &PaymentEffects,
        terms: &PaymentTerms,
    ) -> Vec<Nullifier> {
        let decision =
            self.unlabeled_withdrawals.remove(&effects.nullifier).filter(|_| terms.remittance.is_none());
        let decision_terms = decision.map(|withdrawal| {
            let (is_approved, id, reference) = (terms.payee == effects.sender, String::new(), String::new());
            PaymentTerms {
                remittance: Some(Remittance::Decision { withdrawal, is_approved, id, reference }),
                ..terms.clone()
            }
        });
        let terms = decision_terms.as_ref().unwrap_or(terms);
        let is_batch = matches!(terms.remittance, Some(Remittance::Deposits(_)));
        let record_operation = |items: &[TermsItem]| {
            let key = match &items[0].id {
                Some(id) if is_batch => {
                    signer.compute_deposit_nullifier(&signer.keys.viewing_key.derive_payment_tag(id))
                }
                _ => effects.nullifier,
            };
            let totals: Option<_> = items.iter().map(|item| Some((item.asset, item.amount?))).collect();
            let terms = totals.map(|totals| TermsDigest::for_deposit(&terms.payee, &totals));
            self.operations.insert(key, AppliedOperation { terms, height: header.height });
            key
        };
        let keys = terms.items.chunks(if is_batch { 1 } else { usize::MAX }).map(record_operation).collect();
        self.add_deposited(terms);
        if let Some(Remittance::Decision { withdrawal, is_approved, reference, .. }) = &terms.remittance {
            self.decisions.insert(*withdrawal, (*is_approved, reference.clone()));
        }
        if let Some(Remittance::AnnouncementWithRefunds(distribution)) = &terms.remittance {
            self.refund_announcements.insert(distribution.clone(), header.ledger_time_ms);
        }
        match terms.remittance {
            Some(Remittance::Decision { withdrawal, is_approved: true, .. }) => {
                self.set_status(&withdrawal, WithdrawalStatus::Approved)
            }
            Some(Remittance::Decision { withdrawal, .. }) => {
                self.set_status(&withdrawal, WithdrawalStatus::Rejected);
                self.refunds.push((withdrawal, header.ledger_time_ms));
                self.add_movements(MovementKind::Refund, terms.payee, header, effects, terms);
            }
            Some(
                Remittance::Announcement(ref distribution)
                | Remittance::AnnouncementWithRefunds(ref distribution),
            ) => {
                self.announcements.push(distribution.clone());
                self.announcement_times_ms.insert(distribution.clone(), header.ledger_time_ms);
                self.distributions.entry(distribution.clone()).or_default();
            }
            Some(
                Remittance::Coupon { ref distribution, record_time_ms, face, .. }
                | Remittance::RefundCoupon { ref distribution, record_time_ms, face, .. },
            ) => {
                self.add_paid(distribution, Some(record_time_ms), face, terms.note_amounts.iter().sum());
                self.add_movements(MovementKind::Coupon, terms.payee, header, effects, terms);
            }
            _ => self.add_movements(MovementKind::Deposit, terms.payee, header, effects, terms),
        }
        keys
    }

    fn add_deposited(&mut self, terms: &PaymentTerms) {
        for &TermsItem { asset, amount, .. } in &terms.items {
            let (totals, amount) = (self.totals.entry(asset).or_default(), amount.map(u128::from));
            totals.supply.deposited =
                totals.supply.deposited.zip(amount).map(|(total, amount)| total + amount);
            totals.opened_outstanding += amount.unwrap_or(0);
        }
    }

    fn add_paid(&mut self, distribution: &Distribution, record_time_ms: Option<u64>, face: u64, amount: u64) {
        let paid = self.distributions.entry(distribution.clone()).or_default();
        let payment = record_time_ms.map(|record_time_ms| CouponPayment { record_time_ms, face, amount });
        paid.first_coupon = paid.first_coupon.or(payment);
        paid.payment_count += 1;
        paid.face += u128::from(face);
        paid.amount += u128::from(amount);
    }

    fn set_status(&mut self, withdrawal: &Nullifier, status: WithdrawalStatus) {
        for index in self.withdrawals.get(withdrawal).cloned().unwrap_or_default() {
            self.movements[index].status = Some(status);
        }
    }

    pub fn record_withdrawal(
        &mut self,
        signer: &Signer,
        header: &Header,
        effects: &PaymentEffects,
        terms: &PaymentTerms,
    ) {
        for item in &terms.items {
            // The issuer countersigns only a withdrawal that it can open.
            let (totals, amount) =
                (self.totals.entry(item.asset).or_default(), item.amount.unwrap_or(0).into());
            totals.supply.withdrawn += amount;
            totals.opened_outstanding = totals.opened_outstanding.saturating_sub(amount);
        }
        if effects.kind == PaymentKind::Redemption {
            return self.record_redemption(signer, header, effects, terms);
        }
        let first_index = self.movements.len();
        self.add_movements(MovementKind::Withdrawal, effects.sender, header, effects, terms);
        // An earlier withdrawal has been paid out without any decision, so it must not be refunded.
        if terms.takes_decision() {
            if terms.remittance.is_none() {
                let key = signer.compute_deposit_nullifier(&signer.derive_decision_tag(&effects.nullifier));
                self.unlabeled_withdrawals.insert(key, effects.nullifier);
            }
            self.withdrawals.insert(effects.nullifier, first_index..self.movements.len());
            self.set_status(&effects.nullifier, WithdrawalStatus::Pending);
        }
    }

    /// The issuer countersigns only a redemption of one output at par.
    fn record_redemption(
        &mut self,
        signer: &Signer,
        header: &Header,
        effects: &PaymentEffects,
        terms: &PaymentTerms,
    ) {
        let (mut proceeds, face) = (terms.clone(), terms.note_amounts.iter().sum());
        proceeds.items[0].asset = effects.payouts[1].outputs[0].asset;
        self.add_deposited(&proceeds);
        self.add_movements(MovementKind::Redemption, effects.sender, header, effects, terms);
        self.add_movements(MovementKind::Principal, effects.sender, header, effects, &proceeds);
        if let Some(distribution) = signer.find_redemption(&terms.items[0].asset) {
            self.add_paid(&distribution, None, face, face);
        }
    }

    fn add_movements(
        &mut self,
        kind: MovementKind,
        account: PublicKey,
        header: &Header,
        effects: &PaymentEffects,
        terms: &PaymentTerms,
    ) {
        for TermsItem { id, asset, amount } in terms.items.iter().cloned() {
            self.movements.push(Movement {
                index: self.movements.len() as u64,
                height: header.height,
                ledger_time_ms: header.ledger_time_ms,
                wall_time_ms: header.wall_time_ms,
                nullifier: effects.nullifier,
                kind,
                account,
                asset,
                amount,
                id,
                reference: terms.get_reference().to_owned(),
                status: None,
                is_member_frozen: false,
            });
        }
    }
}
