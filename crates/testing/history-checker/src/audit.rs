//! Streams the certified chain through the models of the ledger, the wallets and the orders.

use std::{collections::HashSet, iter};

use anyhow::Result;
use vireo_protocol::limits::SETTLEMENT_QUORUM;

use crate::{
    Context, Promise,
    block::PreparedBlock,
    deliveries::Deliveries,
    logs::{ChainBlock, Logs},
    model::LedgerModel,
    observations::Observations,
    orders::OrderAudit,
    paths::PathAudit,
    pipeline::{process_windows, run_concurrently},
    privacy::LeakSearch,
    report::{require, violate},
    wallets::{ViewingKeys, WalletModel},
};

/// The encoded size of the records in one window of blocks.
const WINDOW_BYTES: usize = 32 << 20;

/// Checks that clients saw only headers and positions of the logged chain, and returns the heights they rely on.
fn check_observed_heights(context: Context, logs: &Logs, observations: &Observations) -> HashSet<u64> {
    let mut heights = HashSet::new();
    for (_, certificate) in &observations.certificates {
        let height = certificate.header.height;
        match logs.get_header(height) {
            None => {
                violate!(context, P1, "a client holds a receipt at height {height}, which no log certifies")
            }
            Some(header) if *header != certificate.header => {
                violate!(
                    context,
                    P6,
                    "a client holds a header at height {height} that differs from the logs"
                );
            }
            Some(_) => _ = heights.insert(height),
        }
    }
    let balance_positions = observations.balance_reads.iter().map(|(_, balances)| balances.complete);
    for position in balance_positions.chain(observations.bond_reads.iter().map(|(_, report)| report.position))
    {
        let is_logged = logs.get_header(position.height).is_some_and(|header| position == header.into());
        require!(
            context,
            P6,
            is_logged,
            "a read names a block at height {} that no log has",
            position.height
        );
    }
    heights.extend(observations.deposits.iter().map(|&(height, _)| height));
    heights
}

pub(crate) fn audit_chain(
    context: Context,
    logs: &Logs,
    observations: &Observations,
    keys: &ViewingKeys,
    leak_search: &LeakSearch,
) -> Result<()> {
    let acknowledged_heights = check_observed_heights(context, logs, observations);
    let mut ledger = LedgerModel::new(context, observations);
    let mut wallets = WalletModel::new(context, observations, keys);
    let mut orders = OrderAudit::new(context, observations);
    let mut paths = PathAudit::default();
    let (mut min_holder_count, mut verified_count, mut unverified_count) = (None::<usize>, 0, 0);

    let mut blocks = logs.chain.iter().peekable();
    let windows = iter::from_fn(|| {
        let (mut window, mut byte_count) = (Vec::<&ChainBlock>::new(), 0);
        while let Some(block) = blocks.next_if(|_| byte_count < WINDOW_BYTES) {
            byte_count += block.copies.first().map_or(0, |copy| copy.record_bytes);
            window.push(block);
        }
        (!window.is_empty()).then_some(Ok(window))
    });
    let prepare_block = |block| PreparedBlock::prepare(context, logs, block, keys, leak_search);
    process_windows(windows, prepare_block, |window| {
        run_concurrently(
            || window.iter().for_each(|block| ledger.apply_block(block)),
            || {
                run_concurrently(
                    || window.iter().for_each(|block| orders.apply_block(block)),
                    || wallets.apply_blocks(&window),
                )
            },
        );
        for PreparedBlock { header, holder_count, submissions, .. } in &window {
            paths.add_instructions(&submissions.instructions);
            verified_count += submissions.verified_event_count;
            unverified_count += submissions.unverified_event_count;
            let (height, is_durable) = (header.height, *holder_count >= SETTLEMENT_QUORUM);
            if acknowledged_heights.contains(&height) {
                require!(
                    context,
                    P1,
                    is_durable,
                    "only {holder_count} logs hold the acknowledged block at height {height}"
                );
                min_holder_count =
                    Some(min_holder_count.map_or(*holder_count, |count| count.min(*holder_count)));
            }
        }
        // Freeing a window takes about as long as applying it.
        rayon::spawn(move || drop(window));
    })?;
    ledger.finish(logs.chain.last().map(|block| &block.header));
    orders.finish(Deliveries::new(observations, wallets.take_movements()));
    wallets.finish();
    paths.finish(context, observations);

    let findings = context.findings;
    if let Some(count) = min_holder_count {
        findings.add_remark(
            Promise::P1,
            format!("each acknowledged block is in the logs of at least {count} nodes"),
        );
    }
    findings.add_count(Promise::P9, "events that match their submissions", verified_count);
    for promise in [Promise::P9, Promise::P10].into_iter().filter(|_| unverified_count > 0) {
        let remark = format!(
            "signatures and proofs of {unverified_count} events are not checkable: no node retains them"
        );
        match verified_count {
            0 => findings.set_not_checkable(promise, &remark),
            _ => findings.add_remark(promise, remark),
        }
    }
    Ok(())
}
