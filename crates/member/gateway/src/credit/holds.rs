//! Which obligations a member's controls hold, and which of those a submitted settlement can still end.

use vireo_crypto::PublicKey;
use vireo_market::Date;
use vireo_protocol::{Nullifier, SetKind};

use super::Credit;
use crate::{
    accounts::AccountIndex,
    context::Context,
    log::{CreditRecord, LogRecord, SettlementKey},
};

impl Credit {
    /// Applies a [`CreditRecord::Settling`].
    pub fn set_settlement(&mut self, key: SettlementKey, obligations: Vec<(PublicKey, Nullifier)>) {
        if obligations.is_empty() {
            self.settlements.remove(&key);
        } else {
            self.settlements.insert(key, obligations);
        }
    }
}

impl Context {
    fn save_settlement(&mut self, key: SettlementKey, obligations: Vec<(PublicKey, Nullifier)>) {
        self.log.append_change(LogRecord::Credit(CreditRecord::Settling(key, obligations.clone())));
        self.credit.set_settlement(key, obligations);
    }

    /// Logs the settlement of `set_ids` that `account` is about to sign. It must not be submitted before the next sync.
    pub fn start_settlement(&mut self, account: AccountIndex, set_ids: &[Nullifier], expiry_ms: u64) {
        let book = self.accounts[account].get_wallet().get_book();
        let obligations = (set_ids.iter().filter_map(|id| book.get_set(id)))
            .flat_map(|set| book.list_set_obligations(set))
            .map(|booked| (booked.counterparty, booked.obligation.nullifier));
        let key = (self.accounts[account].keys.get_account(), expiry_ms);
        self.save_settlement(key, obligations.collect());
        self.credit.accounts.entry(account).or_default().settlement =
            Some((key, set_ids.iter().copied().collect()));
    }

    /// Records that the settlement which `account` has in progress, if any, can no longer apply.
    pub fn end_settlement(&mut self, account: AccountIndex) {
        if let Some((key, _)) = self.credit.accounts.entry(account).or_default().settlement.take() {
            self.save_settlement(key, Vec::new());
        }
    }

    pub(super) fn expire_settlements(&mut self, ledger_time_ms: u64) {
        let keys = self.credit.settlements.keys().copied();
        for key in Vec::from_iter(keys.filter(|(_, expiry_ms)| *expiry_ms <= ledger_time_ms)) {
            self.save_settlement(key, Vec::new());
        }
    }

    pub fn is_settling(&self, account: AccountIndex) -> bool {
        self.credit.accounts.get(&account).is_some_and(|credit| credit.settlement.is_some())
    }

    fn has_hold(&self, account: AccountIndex, counterparty: &PublicKey, nullifier: &Nullifier) -> bool {
        self.credit.controls.get(&self.accounts[account].keys.get_account()).is_some_and(|controls| {
            controls.holds.obligations.contains(nullifier)
                || (self.market.get_member_by_account(counterparty))
                    .is_some_and(|member| controls.holds.counterparties.contains(&member.id))
        })
    }

    /// Returns whether the gateway must neither tender nor settle the obligation of the trade `nullifier`.
    pub fn is_obligation_held(
        &mut self,
        account: AccountIndex,
        counterparty: &PublicKey,
        nullifier: &Nullifier,
        due_date: Date,
    ) -> bool {
        if self.has_hold(account, counterparty, nullifier) {
            return true;
        }
        let (mut exposures, _) = self.split_credit(account);
        let market = exposures.market;
        (exposures.find_limit(counterparty)).is_some_and(|limit| {
            exposures.get_totals(counterparty).is_overdue_limit_exceeded(market, limit, due_date)
        })
    }

    /// Returns whether this or an earlier process may have signed a live settlement of the counterparty's set `set_id`.
    pub fn may_be_settling(&self, account: AccountIndex, set_id: &Nullifier) -> bool {
        let time_ms = self.complete.unwrap_or_default().ledger_time_ms;
        self.credit.earlier_settlement_expiry_ms.is_none_or(|expiry_ms| time_ms < expiry_ms)
            || (self.credit.accounts.get(&account).and_then(|credit| credit.settlement.as_ref()))
                .is_some_and(|(_, set_ids)| set_ids.contains(set_id))
    }

    /// Returns an obligation that has a hold, and that a settlement of the account's own can still end.
    ///
    /// The book lacks the latest sets until the catch-up, and an older disk lacks the latest settlements.
    pub(super) fn find_late_hold(&self, account: AccountIndex) -> Option<Nullifier> {
        let book = self.accounts[account].get_wallet().get_book();
        let sets = book.list_sets().filter(|(id, set)| {
            !set.is_own() && set.itemized.set.kind == SetKind::Settlement && self.may_be_settling(account, id)
        });
        let key = self.accounts[account].keys.get_account();
        let logged = self.credit.settlements.range((key, 0)..=(key, u64::MAX)).flat_map(|(_, list)| list);
        (sets.flat_map(|(_, set)| book.list_set_obligations(set)))
            .map(|booked| (booked.counterparty, booked.obligation.nullifier))
            .chain(logged.copied())
            .find(|(counterparty, nullifier)| self.has_hold(account, counterparty, nullifier))
            .map(|(_, nullifier)| nullifier)
    }
}
