//! Decides the events of a netting submission. An obligation has at most one live id: its own, or that of its set.

use std::sync::Arc;

use vireo_protocol::{Event, ItemizedSet, NettingEffects, NettingSet, Nullifier, Refusal, SetKind};

use super::rules::{Executor, Operation, Result};
use crate::{
    Storage,
    validation::{VerifiedNetting, VerifiedSets},
};

impl VerifiedNetting {
    /// Appends each id that execution may test for being unspent.
    pub(super) fn append_tested_ids(&self, ids: &mut Vec<Nullifier>) {
        ids.extend(&self.effects.spent_notes);
        match &self.sets {
            VerifiedSets::Tendered(sets) => ids.extend(sets.iter().flat_map(|(_, ids)| ids)),
            VerifiedSets::Accepted(sets) => ids.extend(sets.iter().map(|(_, id)| id)),
            VerifiedSets::Released(sets) => ids.extend(sets.iter().map(|(_, id)| id)),
        }
    }
}

impl<S: Storage> Executor<'_, S> {
    /// A signer that the ledger has never seen has no obligation. It causes no event, so it cannot grow the state.
    pub fn execute_netting(&mut self, netting: &VerifiedNetting) -> Result<(), S> {
        let NettingEffects { account, nullifier, digest, .. } = netting.effects;
        if !self.transition.is_known_account(account) {
            return Ok(());
        }
        let operation = Operation {
            nullifier,
            digest,
            account,
            expiry_ms: netting.expiry_ms,
            is_signed_by_issuer: false,
        };
        let refusal = self.find_netting_refusal(netting);
        self.execute_operation(operation, refusal, |executor| executor.emit_netting_events(netting))
    }

    /// Returns why the whole of `netting` fails.
    fn find_netting_refusal(&mut self, netting: &VerifiedNetting) -> Option<Refusal> {
        if self.is_netting_frozen(netting) {
            return Some(Refusal::AccountFrozen);
        }
        if !self.transition.sets.are_unspent(&netting.effects.spent_notes) {
            return Some(Refusal::InputSpent);
        }
        match &netting.sets {
            VerifiedSets::Tendered(_) => self.transition.find_netting_budget(&netting.effects).err(),
            VerifiedSets::Accepted(sets) => {
                (!sets.iter().all(|(set, id)| self.can_accept_set(set, *id))).then_some(Refusal::SetClosed)
            }
            VerifiedSets::Released(_) => None,
        }
    }

    /// A release moves nothing between accounts, and without it an honest party's escrow would stay locked.
    fn is_netting_frozen(&self, netting: &VerifiedNetting) -> bool {
        let is_signer_frozen = self.is_frozen(&netting.effects.account);
        match &netting.sets {
            VerifiedSets::Tendered(_) => is_signer_frozen,
            VerifiedSets::Accepted(sets) => {
                is_signer_frozen || sets.iter().any(|(set, _)| self.is_frozen(&set.tenderer))
            }
            VerifiedSets::Released(_) => false,
        }
    }

    fn can_open_set(&mut self, set: &NettingSet, obligation_ids: &[Nullifier]) -> bool {
        !self.is_frozen(&set.counterparty) && self.transition.sets.are_unspent(obligation_ids)
    }

    fn can_accept_set(&mut self, set: &NettingSet, set_id: Nullifier) -> bool {
        self.now_ms < set.expiry_ms && self.transition.sets.are_unspent(&[set_id])
    }

    fn emit_netting_events(&mut self, netting: &VerifiedNetting) -> Result<(), S> {
        let mut effects = netting.effects.clone();
        match &netting.sets {
            VerifiedSets::Tendered(sets) => {
                for (itemized, obligation_ids) in sets {
                    let mut itemized = ItemizedSet::clone(itemized);
                    itemized.set.expiry_ms += self.now_ms;
                    if self.can_open_set(&itemized.set, obligation_ids) {
                        self.emit_event(Event::SetTendered(Arc::new(itemized)))?;
                    } else {
                        effects.refused_sets.push(Arc::new(itemized));
                    }
                }
            }
            VerifiedSets::Accepted(sets) => {
                for (set, _) in sets {
                    self.emit_event(match set.kind {
                        SetKind::Settlement => Event::SetSettled(set.clone()),
                        SetKind::Cancellation => Event::SetCancelled(set.clone()),
                    })?;
                }
            }
            VerifiedSets::Released(sets) => {
                for (released, set_id) in sets {
                    // A tenderer cannot withdraw an escrow on which its counterparty's proof may rely. A proposal has none.
                    let is_permitted = effects.account == released.set.counterparty
                        || released.set.kind == SetKind::Cancellation
                        || self.now_ms >= released.set.expiry_ms;
                    if is_permitted && self.transition.sets.are_unspent(&[*set_id]) {
                        self.emit_event(Event::SetReleased {
                            released: released.clone(),
                            signer: effects.account,
                        })?;
                    }
                }
            }
        }
        self.emit_event(Event::NettingApplied(Arc::new(effects)))
    }
}
