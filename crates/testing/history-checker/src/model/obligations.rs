//! The open obligations and netting sets. An obligation is booked once, is in one set at a time, and ends once.

use std::{collections::HashMap, sync::Arc};

use vireo_crypto::{Digest, PublicKey};
use vireo_ledger_rules::charge_tender;
use vireo_protocol::{
    ItemizedSet, NettingEffects, NettingSet, Nullifier, ObligationReference, Party, SetKind, StateKey,
    StateValue, TradeEffects, build_obligation_tree, compute_obligation_ids,
};

use super::LedgerModel;
use crate::{Promise, report::require};

struct OpenObligation {
    generation: u64,
    /// In ascending order.
    parties: [PublicKey; 2],
}

#[derive(Default)]
pub(super) struct Obligations {
    /// Those that no set holds, by digest.
    untendered: HashMap<Digest, OpenObligation>,
    sets: HashMap<Nullifier, Arc<ItemizedSet>>,
}

impl Obligations {
    /// Returns the ids that the ledger keeps among its unspent notes.
    pub fn list_ids(&self) -> Vec<Nullifier> {
        let references = (self.untendered.iter())
            .map(|(&digest, open)| ObligationReference { digest, generation: open.generation });
        compute_obligation_ids(references).into_iter().chain(self.sets.keys().copied()).collect()
    }
}

fn sort_parties(left: PublicKey, right: PublicKey) -> [PublicKey; 2] {
    [left.min(right), left.max(right)]
}

impl LedgerModel<'_> {
    pub(super) fn book_trade(&mut self, effects: &TradeEffects) {
        let (reference, nullifier) = (effects.compute_obligation_reference(), effects.reference.nullifier);
        self.trade_count += 1;
        self.consume_nullifier(nullifier);
        let mut sides = Party::ALL.into_iter().map(|party| effects.get_party(party));
        let moves_nothing = sides.all(|side| side.spent_notes.is_empty() && side.change.is_empty());
        require!(self.context, P18, moves_nothing, "the booking of order {nullifier:.16} moves a note");
        let parties = sort_parties(effects.reference.client, effects.reference.dealer);
        self.obligations.untendered.insert(reference.digest, OpenObligation { generation: 0, parties });
        self.context.findings.add_count(Promise::P18, "booked trades", 1);
    }

    pub(super) fn tender_set(&mut self, tendered: &Arc<ItemizedSet>) {
        let (ItemizedSet { set, references }, height) = (&**tendered, self.header.height);
        let parties = sort_parties(set.tenderer, set.counterparty);
        for &ObligationReference { digest, generation } in references {
            let open = self.obligations.untendered.remove(&digest);
            require!(
                self.context,
                P18,
                open.is_some_and(|open| (open.generation, open.parties) == (generation, parties)),
                "obligation {digest:.16}, tendered at height {height}, is not open between the parties of its set"
            );
        }
        let has_root =
            !references.is_empty() && build_obligation_tree(references).get_root() == set.obligation_root;
        require!(
            self.context,
            P18,
            has_root,
            "a set at height {height} has another obligation_root than its references"
        );
        self.obligations.sets.insert(set.compute_id(), tendered.clone());
    }

    fn remove_set(&mut self, set: &NettingSet) -> Option<(Nullifier, Arc<ItemizedSet>)> {
        let (set_id, height) = (set.compute_id(), self.header.height);
        let open = self.obligations.sets.remove_entry(&set_id);
        require!(
            self.context,
            P18,
            open.is_some(),
            "set {set_id:.16}, which ends at height {height}, is not open"
        );
        open
    }

    /// Settles or cancels `set`, as `kind` says.
    pub(super) fn accept_set(&mut self, set: &NettingSet, kind: SetKind) {
        let Some((set_id, open)) = self.remove_set(set) else { return };
        let is_acceptable = set.kind == kind && self.header.ledger_time_ms < set.expiry_ms;
        require!(
            self.context,
            P18,
            is_acceptable,
            "set {set_id:.16} was accepted after its expiry, or as another kind"
        );
        self.create_notes(set.list_proceeds_notes(set_id));
        let label = if kind == SetKind::Settlement { "settled obligations" } else { "cancelled obligations" };
        self.context.findings.add_count(Promise::P18, label, open.references.len());
    }

    pub(super) fn release_set(&mut self, released: &ItemizedSet, signer: PublicKey) {
        let set = &released.set;
        let Some((set_id, open)) = self.remove_set(set) else { return };
        let is_permitted = signer == set.counterparty
            || (signer == set.tenderer
                && (set.kind == SetKind::Cancellation || self.header.ledger_time_ms >= set.expiry_ms));
        require!(
            self.context,
            P18,
            is_permitted && *open == *released,
            "set {set_id:.16} was released without its counterparty or its expiry, or with other obligations"
        );
        self.create_notes(set.list_escrow_notes(set_id));
        let parties = sort_parties(set.tenderer, set.counterparty);
        for reference in &open.references {
            let generation = reference.generation.saturating_add(1);
            self.obligations.untendered.insert(reference.digest, OpenObligation { generation, parties });
        }
        self.context.findings.add_count(Promise::P18, "released sets", 1);
    }

    pub(super) fn apply_netting(&mut self, effects: &NettingEffects) {
        let (account, height) = (effects.account, self.header.height);
        if effects.charged_count > 0 {
            let budget = self.payment_budgets.get(&account).copied().unwrap_or_default();
            let result = charge_tender(budget, effects.charged_count, self.header.ledger_time_ms);
            require!(
                self.context,
                P9,
                result.is_ok(),
                "a tender at height {height} exceeds its signer's budget"
            );
            if let Ok(budget) = result {
                self.payment_budgets.insert(account, budget);
                self.changes.push((StateKey::PaymentBudget(account), StateValue::PaymentBudget(budget)));
            }
        }
        self.consume_nullifier(effects.nullifier);
        self.consume_nullifier(Nullifier(effects.digest.0));
        self.spend_notes(account, &effects.spent_notes);
        self.create_notes(effects.list_notes());
    }
}
