//! Deposits the opening holdings through the issuer.

use std::collections::BTreeMap;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_issuer::IssuerClient;
use vireo_market::Asset;
use vireo_wallet::split_deposit;

use super::{Progress, session::Session};
use crate::history::HistoryRecord;

/// Small enough that a large member's deposits are proved and verified in parallel.
const MAX_NOTES_PER_DEPOSIT: usize = 256;
const MAX_CONCURRENT_DEPOSITS: usize = 256;

impl Session<'_> {
    /// Deposits every holding, and returns the height at which the last deposit is final.
    pub(super) async fn deposit_holdings(&self) -> anyhow::Result<u64> {
        let mut notes_by_member = BTreeMap::<u32, Vec<(Asset, u64)>>::new();
        for holding in self.workload.holdings.iter().filter(|holding| holding.amount > 0) {
            let role = self.workload.get_member(holding.member_index).role;
            let amounts = split_deposit(role, &holding.asset, holding.amount);
            let notes = amounts.into_iter().map(|amount| (holding.asset.clone(), amount));
            notes_by_member.entry(holding.member_index).or_default().extend(notes);
        }
        let node = self.network.get_endpoints().get_issuer();
        let issuer = IssuerClient::connect(node.read_operator_key()?, node.key, node.address.clone()).await?;
        let deposits = notes_by_member.iter().flat_map(|(&member_index, notes)| {
            let issuer = &issuer;
            (notes.chunks(MAX_NOTES_PER_DEPOSIT).enumerate())
                .map(move |(part_index, notes)| self.deposit_notes(issuer, member_index, part_index, notes))
        });
        let mut deposits = stream::iter(deposits).buffer_unordered(MAX_CONCURRENT_DEPOSITS);
        let note_count = notes_by_member.values().map(Vec::len).sum();
        let (mut deposited_count, mut max_height) = (0, 0);
        self.observer.report_progress(Progress::Funding { deposited_count, note_count });
        while let Some((count, height)) = deposits.try_next().await? {
            (deposited_count, max_height) = (deposited_count + count, max_height.max(height));
            self.observer.report_progress(Progress::Funding { deposited_count, note_count });
        }
        Ok(max_height)
    }

    /// Returns the number of notes and the height of their deposit.
    async fn deposit_notes(
        &self,
        issuer: &IssuerClient,
        member_index: u32,
        part_index: usize,
        notes: &[(Asset, u64)],
    ) -> anyhow::Result<(usize, u64)> {
        let member = self.workload.get_member(member_index).id.clone();
        // The id depends only on the content, so repeating a replay on its network deposits nothing again.
        let deposit_id =
            format!("opening-{}", vireo_crypto::hash("vireo/opening-deposit", &(&member, part_index, notes)));
        let sent_us = self.history.get_time_us();
        let height = (issuer.deposit(&deposit_id, &member, notes.to_vec()).await)
            .with_context(|| format!("cannot deposit the holdings of {member}"))?;
        self.history.append_record(HistoryRecord::Deposit {
            sent_us,
            member,
            notes: notes.to_vec(),
            height,
        })?;
        Ok((notes.len(), height))
    }
}
