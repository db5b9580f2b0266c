//! What gateways and the issuer answer about deposits and payments, against what the ledger applied.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_gateway::api::PaymentAction;
use vireo_issuer::api::Supply;
use vireo_market::Asset;
use vireo_protocol::{Nullifier, PaymentKind, compute_payment_nullifier};

use super::Oracle;
use crate::{
    Counter,
    directory::{DIRECTORY, ISSUER, get_key, get_keys},
    report::{CheckResult, require},
    workload::Operation,
};

/// A payment that the ledger has applied, in plaintext.
pub struct AppliedPayment {
    pub height: u64,
    pub nullifier: Nullifier,
    pub kind: PaymentKind,
    pub sender: PublicKey,
    /// The owner, asset and amount of each output.
    pub outputs: Vec<(PublicKey, Asset, u64)>,
}

impl AppliedPayment {
    fn has_terms(&self, operation: &Operation) -> bool {
        let has_output = |kind, sender, owner, asset: &Asset, amount| {
            (self.kind, self.sender) == (kind, get_key(sender))
                && self.outputs.contains(&(get_key(owner), asset.clone(), amount))
        };
        match operation {
            Operation::Deposit { member, notes, .. } => notes
                .iter()
                .all(|(asset, amount)| has_output(PaymentKind::Deposit, ISSUER, member, asset, *amount)),
            Operation::Payment { member, payment } => {
                let (kind, owner, amount) = match &payment.action {
                    PaymentAction::Transfer { payee, amount } => {
                        (PaymentKind::Transfer, payee.as_str(), *amount)
                    }
                    PaymentAction::Withdraw { amount } => (PaymentKind::Withdrawal, ISSUER, *amount),
                    PaymentAction::Split { amounts } => (PaymentKind::Transfer, *member, amounts[0]),
                };
                // A gateway also splits off amounts by itself, so only its id identifies a member's split.
                let tag = get_keys(member).viewing_key.derive_payment_tag(&payment.payment_id);
                let nullifier =
                    compute_payment_nullifier(DIRECTORY.configuration.get_network_id(), &self.sender, &tag);
                has_output(kind, member, owner, &payment.asset, amount)
                    && (owner != *member || self.nullifier == nullifier)
            }
        }
    }
}

impl Oracle {
    /// Returns the height of each payment with the terms of `operation`, which its random amounts identify.
    fn list_heights<'a>(&'a self, operation: &'a Operation) -> impl Iterator<Item = u64> + 'a {
        self.notes
            .payments
            .iter()
            .filter(|payment| payment.has_terms(operation))
            .map(|payment| payment.height)
    }

    /// Checks the answer that `operation` was applied at `height`.
    pub fn check_applied_operation(&mut self, operation: &Operation, height: u64) -> CheckResult {
        let (id, heights) = (operation.get_id(), self.list_heights(operation).collect::<Vec<_>>());
        require!(
            P13,
            heights == [height],
            "{id} is reported at height {height}, but its terms are at {heights:?}"
        );
        self.applied_operations.insert(id.to_owned(), operation.clone());
        Ok(())
    }

    /// Checks the answer that the id of `operation` has other terms.
    pub fn check_operation_conflict(&self, operation: &Operation) -> CheckResult {
        self.recorder.increment_counter(Counter::OperationConflicts);
        let id = operation.get_id();
        let has_other_terms = match self.applied_operations.get(id) {
            Some(applied) => applied != operation,
            None => (self.workload.operations.iter())
                .any(|planned| planned.race_time_ms.is_some() && planned.variants.contains(operation)),
        };
        require!(P13, has_other_terms, "{id} conflicts with its own terms");
        Ok(())
    }

    /// Checks that no id has taken effect twice, on the same terms or on others.
    pub fn check_operation_counts(&self) -> CheckResult {
        for planned in &self.workload.operations {
            let count = planned.variants.iter().flat_map(|variant| self.list_heights(variant)).count();
            require!(P13, count == 1, "{} was applied {count} times", planned.variants[0].get_id());
        }
        Ok(())
    }

    /// Checks the issuer's totals while no payment is in progress.
    pub fn check_supply(&self, assets: &[(Asset, Supply)]) -> CheckResult {
        self.recorder.increment_counter(Counter::SupplyChecks);
        let mut expected = BTreeMap::<Asset, Supply>::new();
        for payment in &self.notes.payments {
            for (owner, asset, amount) in &payment.outputs {
                let supply = expected.entry(asset.clone()).or_default();
                match payment.kind {
                    PaymentKind::Deposit => *supply.deposited.get_or_insert(0) += u128::from(*amount),
                    PaymentKind::Withdrawal if *owner == get_key(ISSUER) => {
                        supply.withdrawn += u128::from(*amount)
                    }
                    _ => {}
                }
            }
        }
        require!(
            P13,
            expected == assets.iter().cloned().collect(),
            "the issuer's supply differs from the ledger's"
        );
        Ok(())
    }
}
