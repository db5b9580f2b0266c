//! Decides whether the operator's operations are new, repeated or in conflict, and holds each call until they apply.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_identity::check_unambiguous_id;
use vireo_market::{Asset, MAX_AMOUNT};
use vireo_protocol::{AssetId, Nullifier, wire::Outbox};
use vireo_prover::Remittance;

use crate::{
    api::{IssuerError, IssuerReply, IssuerResponse},
    book::Book,
    operation::Operation,
    pending::PendingOperations,
    signer::Signer,
};

const MAX_WAITING_CALLS: usize = 16_384;
const MAX_WAITING_OPERATIONS: usize = 1 << 18;

/// A caller's key and its request id.
pub(crate) type Caller = (PublicKey, u64);

/// Returns the height at which the ledger applied the id of `operation`, or fails unless it meant the same terms.
fn find_height(book: &Book, operation: &Operation) -> Result<Option<u64>, IssuerError> {
    let Some(applied) = book.find_operation(&operation.key) else { return Ok(None) };
    if let Some(Remittance::Decision { withdrawal, is_approved, reference, .. }) = &operation.remittance
        && let Some((was_approved, recorded_reference)) = book.find_decision(withdrawal)
    {
        if is_approved != was_approved {
            return Err(operation.create_conflict_error());
        } else if !reference.is_empty() && reference != recorded_reference {
            return Err(IssuerError::OtherReference(*withdrawal, recorded_reference.clone()));
        }
        // The payee of an approval depends on the rules under which it was made.
        return Ok(Some(applied.height));
    }
    match applied.terms {
        Some(terms) if terms == operation.compute_terms() => Ok(Some(applied.height)),
        Some(_) => Err(operation.create_conflict_error()),
        None => Err(IssuerError::UnknownTerms(operation.get_id().to_owned())),
    }
}

pub(crate) fn check_supply_limit(asset: Asset, supply: u128) -> Result<u128, IssuerError> {
    if supply > MAX_AMOUNT.into() { Err(IssuerError::SupplyExceeded(asset)) } else { Ok(supply) }
}

/// The state against which a call's operations are checked.
pub(crate) struct Admission<'a> {
    pub signer: &'a Signer,
    pub book: &'a Book,
    pub pending: &'a PendingOperations,
}

impl Admission<'_> {
    /// Returns those of `operations` that are neither applied nor pending.
    ///
    /// A restart loses a pending operation, so the answer to one that contradicts it is [`IssuerError::Busy`].
    pub fn select_new(&self, operations: &[Arc<Operation>]) -> Result<Vec<Arc<Operation>>, IssuerError> {
        let mut new_operations = BTreeMap::<_, Arc<Operation>>::new();
        for operation in operations {
            if find_height(self.book, operation)?.is_some() {
                continue;
            }
            let is_same = |original: &Arc<Operation>| original.compute_terms() == operation.compute_terms();
            if self.pending.find_operation(&operation.key).is_some_and(is_same) {
                continue;
            }
            if self.list_keys(operation).any(|key| self.book.find_operation(&key).is_some())
                || !is_same(new_operations.entry(operation.key).or_insert_with(|| operation.clone()))
            {
                return Err(operation.create_conflict_error());
            }
            if self.list_keys(operation).any(|key| self.pending.find_operation(&key).is_some()) {
                return Err(IssuerError::Busy);
            }
            if let Some(Remittance::Payment { id, .. }) = &operation.remittance {
                check_unambiguous_id(id)
                    .map_err(|reason| IssuerError::Invalid(format!("invalid id {id:?}: {reason}")))?;
            }
        }
        Ok(new_operations.into_values().collect())
    }

    /// One id gives a nullifier for a deposit, and another for the top-up of each account.
    fn list_keys(&self, operation: &Operation) -> impl Iterator<Item = Nullifier> {
        let accounts = self.book.list_bond_accounts().chain(self.pending.list_bond_accounts());
        (accounts.map(|account| self.signer.compute_top_up_nullifier(*account, operation.tag)))
            .chain([self.signer.compute_deposit_nullifier(&operation.tag)])
    }

    pub fn get_supply(&self, asset: &AssetId) -> u128 {
        self.book.get_opened_outstanding(asset) + self.pending.get_total(asset)
    }

    /// Returns the present supply of each asset of `new_operations`, and what they add to it.
    pub fn list_supplies(&self, new_operations: &[Arc<Operation>]) -> Vec<(Asset, u128, u128)> {
        let mut totals = BTreeMap::<_, u128>::new();
        for (asset, total) in new_operations.iter().flat_map(|operation| &operation.totals) {
            *totals.entry(asset).or_default() += u128::from(*total);
        }
        let get_asset =
            |id| self.signer.market.get_asset(id).expect("the operation's assets are listed").clone();
        totals.into_iter().map(|(id, total)| (get_asset(id), self.get_supply(id), total)).collect()
    }

    /// Returns the largest supply that any asset of `new_operations` reaches with them, or fails above the limit.
    ///
    /// The ledger sees only commitments, so only the issuer can enforce that limit.
    pub fn check_supply(&self, new_operations: &[Arc<Operation>]) -> Result<u128, IssuerError> {
        self.list_supplies(new_operations).into_iter().try_fold(0, |largest, (asset, supply, total)| {
            Ok(check_supply_limit(asset, supply + total)?.max(largest))
        })
    }
}

struct WaitingCall {
    operations: Vec<Arc<Operation>>,
    /// The highest height among the operations that have been removed.
    height: u64,
}

#[derive(Default)]
pub(crate) struct WaitingCalls {
    calls: BTreeMap<Caller, WaitingCall>,
    operation_count: usize,
}

impl WaitingCalls {
    pub fn is_waiting(&self, caller: &Caller) -> bool {
        self.calls.contains_key(caller)
    }

    pub fn add_call(&mut self, caller: Caller, operations: Vec<Arc<Operation>>) -> Result<(), IssuerError> {
        if self.calls.len() >= MAX_WAITING_CALLS || self.operation_count >= MAX_WAITING_OPERATIONS {
            return Err(IssuerError::Busy);
        }
        self.operation_count += operations.len();
        self.calls.insert(caller, WaitingCall { operations, height: 0 });
        Ok(())
    }

    /// Answers each call whose operations are all in `book`, or one of whose ids has applied with other terms.
    pub fn answer_calls(&mut self, book: &Book, outbox: &mut Outbox) {
        let advance_call = |call: &mut WaitingCall| {
            while let Some(operation) = call.operations.last() {
                let Some(height) = find_height(book, operation)? else { return Ok(None) };
                call.height = call.height.max(height);
                call.operations.pop();
            }
            Ok(Some(IssuerReply::Issued { height: call.height }))
        };
        self.calls.retain(|&(key, request_id), call| {
            let Some(result) = advance_call(call).transpose() else { return true };
            outbox.send(key, &IssuerResponse { request_id, result });
            false
        });
        self.operation_count = self.calls.values().map(|call| call.operations.len()).sum();
    }
}
