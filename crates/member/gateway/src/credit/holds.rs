//! Which obligations a member's controls hold, and which of those a submitted settlement can still end.

use vireo_crypto::PublicKey;
use vireo_market::Date;
use vireo_protocol::{Nullifier, SetKind};

use super::Credit;
use crate::{accounts::AccountIndex, context::Context};

impl Credit {
    /// Records the sets of the settlement that `account` has in progress, which are none once that has ended.
    pub fn set_settling_sets(&mut self, account: AccountIndex, set_ids: &[Nullifier]) {
        self.accounts.entry(account).or_default().settling_sets = set_ids.iter().copied().collect();
    }
}

impl Context {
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
            || self.credit.accounts.get(&account).is_some_and(|credit| credit.settling_sets.contains(set_id))
    }

    /// Returns an obligation that has a hold, and that a settlement of the account's own can still end.
    pub(super) fn find_late_hold(&self, account: AccountIndex) -> Option<Nullifier> {
        let book = self.accounts[account].get_wallet().get_book();
        let sets = book.list_sets().filter(|(id, set)| {
            !set.is_own() && set.itemized.set.kind == SetKind::Settlement && self.may_be_settling(account, id)
        });
        (sets.flat_map(|(_, set)| book.list_set_obligations(set)))
            .find(|booked| self.has_hold(account, &booked.counterparty, &booked.obligation.nullifier))
            .map(|booked| booked.obligation.nullifier)
    }
}
