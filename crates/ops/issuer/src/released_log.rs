//! The log of release 0.1, whose deposits the issuer's key does not open. It is read at each start and never pruned.

use std::collections::BTreeMap;

use anyhow::Context;
use borsh::BorshDeserialize;
use vireo_crypto::Digest;
use vireo_protocol::Nullifier;
use vireo_prover::PaymentTerms;

use crate::{api::Issuance, operation::Operation, signer::Signer};

/// The discriminant is the format version.
#[derive(BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum LogEntry {
    Issuance { operation_tag: Digest, issuance: Issuance } = 0,
}

/// The logged issuances that the ledger has not shown yet.
pub(crate) struct ReleasedLog(BTreeMap<Nullifier, (Digest, Issuance)>);

impl ReleasedLog {
    pub fn decode(signer: &Signer, entries: impl IntoIterator<Item = Vec<u8>>) -> anyhow::Result<Self> {
        let decode_entry = |entry: Vec<u8>| {
            let LogEntry::Issuance { operation_tag, issuance } =
                borsh::from_slice(&entry).context("the issuer's log has an entry of an unknown format")?;
            let nullifier = match issuance {
                Issuance::Deposit { .. } => signer.compute_deposit_nullifier(&operation_tag),
                Issuance::BondTopUp { account, .. } => {
                    signer.compute_top_up_nullifier(account, operation_tag)
                }
            };
            Ok((nullifier, (operation_tag, issuance)))
        };
        entries.into_iter().map(decode_entry).collect::<anyhow::Result<_>>().map(Self)
    }

    /// Gives `terms` the logged amounts of the deposit `nullifier`, if the log agrees on the payee and the assets.
    pub fn complete_terms(&mut self, signer: &Signer, nullifier: &Nullifier, terms: &mut PaymentTerms) {
        if let Some((tag, issuance)) = self.0.remove(nullifier)
            && let Ok(logged) = Operation::from_issuance(signer, tag, None, &issuance)
            && logged.account == terms.payee
            && logged.totals.keys().eq(terms.items.iter().map(|item| &item.asset))
        {
            for (item, total) in terms.items.iter_mut().zip(logged.totals.into_values()) {
                item.amount.get_or_insert(total);
            }
        }
    }

    /// Returns the remaining issuances, among which are those that were pending when release 0.1 stopped.
    pub fn take_operations(&mut self, signer: &Signer) -> Vec<Operation> {
        (std::mem::take(&mut self.0).into_values())
            .filter_map(|(tag, issuance)| Operation::from_issuance(signer, tag, None, &issuance).ok())
            .collect()
    }
}
