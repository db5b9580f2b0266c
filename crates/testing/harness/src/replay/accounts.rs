//! Reads members' balances and bond accounts from certified state.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_crypto::PublicKey;
use vireo_gateway::api::Balances;
use vireo_market::format_amount;
use vireo_runtime::Role;

use super::{
    BALANCES_FILE_NAME,
    session::{Session, retry_call},
};
use crate::history::HistoryRecord;

/// A gateway answers all waiting reads after one audit of the ledger, so many reads cost as much time as one.
const MAX_CONCURRENT_BALANCE_READS: usize = 4096;
const MAX_CONCURRENT_BOND_READS: usize = 64;
const MAX_READ_RETRIES: u32 = 100;

impl Session<'_> {
    /// Returns each member's balances at `min_height` or later, by member index.
    pub(super) async fn read_balances(&self, min_height: u64) -> anyhow::Result<Vec<Balances>> {
        let reads = self.workload.members.iter().zip(&self.gateways).map(|(member, gateway)| async move {
            let (member, sent_us) = (member.id.clone(), self.history.get_time_us());
            let balances = retry_call(MAX_READ_RETRIES, || gateway.get_balances(member.clone(), min_height))
                .await
                .with_context(|| format!("cannot read the balances of {member}"))?;
            let record = HistoryRecord::Balances { sent_us, member, min_height, balances: balances.clone() };
            self.history.append_record(record)?;
            Ok(balances)
        });
        stream::iter(reads).buffered(MAX_CONCURRENT_BALANCE_READS).try_collect().await
    }

    /// Writes each member's totals at `min_height` or later, and returns the number of notes that they omit.
    pub(super) async fn write_balances(&self, min_height: u64) -> anyhow::Result<u64> {
        let all_balances = self.read_balances(min_height).await?;
        self.observer.record_closing_balances(&all_balances);
        // An opening holding that was spent in full keeps its row.
        let mut totals: BTreeMap<_, _> = self
            .workload
            .holdings
            .iter()
            .map(|holding| ((holding.member_index, &holding.asset), 0))
            .collect();
        for (balances, member_index) in all_balances.iter().zip(0..) {
            for balance in &balances.assets {
                // The escrow of a set that is still tendered belongs to its tenderer.
                let total = balance.available + balance.reserved + balance.outgoing;
                totals.insert((member_index, &balance.asset), total);
            }
        }
        let path = self.plan.get_output_path(BALANCES_FILE_NAME);
        let write_rows = || {
            let mut writer = csv::Writer::from_path(&path)?;
            writer.write_record(["member_id", "asset", "amount"])?;
            for ((member_index, asset), total) in totals {
                let member = &self.workload.get_member(member_index).id;
                let minor_digits = self.market.get_minor_digits(asset);
                let minor_digits =
                    minor_digits.with_context(|| format!("{member} holds the unlisted asset {asset}"))?;
                writer.serialize((member, asset, format_amount(total.try_into()?, minor_digits)))?;
            }
            anyhow::Ok(writer.flush()?)
        };
        write_rows().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(all_balances.iter().map(|balances| u64::from(balances.unreadable_note_count)).sum())
    }

    /// Returns the total of the bond accounts of all venues, gateways and challengers at `min_height` or later.
    ///
    /// The accounts are read one by one, so the total is exact only while no dispute is open.
    pub(super) async fn read_bond_total(&self, min_height: u64) -> anyhow::Result<u64> {
        let nodes = self.network.get_endpoints().nodes.iter();
        let accounts: BTreeSet<PublicKey> = nodes
            .filter(|node| matches!(node.role, Role::Gateway | Role::Challenger))
            .map(|node| node.key)
            .chain(self.network.load_configuration()?.venues.iter().map(|venue| venue.bond_account))
            .chain(self.configuration.opening_bonds.iter().map(|bond| bond.account))
            .collect();
        let reads =
            accounts.into_iter().zip(self.gateways.iter().cycle()).map(|(account, gateway)| async move {
                let sent_us = self.history.get_time_us();
                let report = retry_call(MAX_READ_RETRIES, || gateway.get_bond(account, min_height))
                    .await
                    .with_context(|| format!("cannot read the bond account {account}"))?;
                self.history.append_record(HistoryRecord::Bond { sent_us, account, min_height, report })?;
                anyhow::Ok(report.balance.available + report.balance.locked)
            });
        let amounts: Vec<u64> =
            stream::iter(reads).buffer_unordered(MAX_CONCURRENT_BOND_READS).try_collect().await?;
        Ok(amounts.iter().sum())
    }
}
