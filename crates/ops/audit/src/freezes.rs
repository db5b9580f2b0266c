//! Checks the records against the freezes, apart from the ledger's rules and also at heights without proofs.

use std::{collections::HashSet, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_protocol::{ChangeAction, Event, NettingSet, PaymentKind, Receipt, SignedChange};

use crate::Violation;

#[derive(Default)]
pub(crate) struct FrozenAccounts(HashSet<PublicKey>);

impl FrozenAccounts {
    pub fn from_changes(receipts: &[Arc<Receipt>]) -> Self {
        let mut accounts = Self::default();
        let changes = receipts.iter().filter_map(|receipt| receipt.get_event().find_change());
        changes.for_each(|signed| accounts.apply_change(signed));
        accounts
    }

    /// Fails if `event` is one that a freeze forbids.
    pub fn apply_event(&mut self, event: &Event) -> Result<(), Violation> {
        let check_set = |set: &NettingSet| self.check_accounts([set.tenderer, set.counterparty]);
        match event {
            Event::TradeSettled(effects)
            | Event::TradeBooked(effects)
            | Event::ClaimAccepted { effects, .. } => {
                self.check_accounts([effects.reference.client, effects.reference.dealer])
            }
            Event::PaymentApplied(effects) if effects.kind != PaymentKind::Deposit => {
                let payees = effects.list_payout_notes().map(|(payout, _)| payout.owner);
                self.check_accounts(payees.chain([effects.sender]))
            }
            Event::SetTendered(tendered) => check_set(&tendered.set),
            Event::SetSettled(set) | Event::SetCancelled(set) => check_set(set),
            Event::NettingApplied(effects) if !effects.spent_notes.is_empty() => {
                self.check_accounts([effects.account])
            }
            Event::ConfigurationChanged(signed) => {
                self.apply_change(signed);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn apply_change(&mut self, signed: &SignedChange) {
        match signed.change.action {
            ChangeAction::FreezeAccount { account } => _ = self.0.insert(account),
            ChangeAction::UnfreezeAccount { account } => _ = self.0.remove(&account),
            _ => {}
        }
    }

    fn check_accounts(&self, accounts: impl IntoIterator<Item = PublicKey>) -> Result<(), Violation> {
        let frozen_account = accounts.into_iter().find(|account| self.0.contains(account));
        frozen_account.map_or(Ok(()), |account| Err(Violation::FrozenAccount(account)))
    }
}
