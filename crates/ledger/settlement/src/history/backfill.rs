//! Fetches what a node has missed: the receipts before its snapshot, and then its share of the proofs.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};
use vireo_store::Backfill;

use super::{
    HistoryClient, HistoryContext, needs_proofs,
    pack_replication::is_assigned,
    packs::{HEIGHTS_PER_PACK, Pack, get_pack_heights},
};

const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// The limit of the retry interval while a pack is [`PackState::Unavailable`].
const MAX_UNAVAILABLE_RETRY_INTERVAL: Duration = Duration::from_secs(8);
/// The incomplete packs that are remembered for another attempt. A restart finds any others again.
const MAX_INCOMPLETE_PACKS: usize = 65_536;

/// The result of an attempt to complete a pack, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PackState {
    /// The pack lacks nothing, or is pruned.
    Complete,
    /// The peers lack the missing heights too.
    Lost,
    /// A peer that has not answered may hold a missing height, so this node is not ready.
    Unavailable,
}

/// Returns only with an error, which is [`super::ClientStopped`] once the node stops.
pub(super) fn run_backfill(
    context: &HistoryContext,
    mut client: HistoryClient,
    receipts: Option<Backfill>,
) -> anyhow::Result<()> {
    if let Some(receipts) = receipts {
        backfill_receipts(context, &mut client, receipts)?;
    }
    let mut next_index = context.proofs.get_backfilled_count();
    // The packs of this node's share below `next_index` that it has failed to complete.
    let mut incomplete_packs = BTreeMap::new();
    let (mut retry_at, mut retry_interval) = (Instant::now(), MIN_RETRY_INTERVAL);
    let mut max_backfilled_count = u64::MAX;
    loop {
        while next_index < context.filed_count.load(Relaxed) {
            if is_assigned(next_index, context.own_index)
                && let state @ (PackState::Lost | PackState::Unavailable) =
                    complete_pack(context, &mut client, next_index)?
            {
                if incomplete_packs.len() < MAX_INCOMPLETE_PACKS {
                    incomplete_packs.insert(next_index, state);
                } else if state == PackState::Unavailable {
                    break;
                } else {
                    max_backfilled_count = max_backfilled_count.min(next_index);
                }
            }
            let pruned_count =
                context.proofs.get_pruned_count().max(client.get_pruned_height() / HEIGHTS_PER_PACK);
            next_index = pruned_count.max(next_index + 1);
            client.wait(Duration::ZERO)?;
        }
        if incomplete_packs.is_empty() {
            retry_interval = MIN_RETRY_INTERVAL;
        } else if Instant::now() >= retry_at {
            client.read_statuses()?;
            for (&index, state) in &mut incomplete_packs {
                *state = complete_pack(context, &mut client, index)?;
            }
            incomplete_packs.retain(|_, state| *state != PackState::Complete);
            if let Some(&index) = incomplete_packs.keys().next() {
                let (pack_count, first_height) = (incomplete_packs.len(), *get_pack_heights(index).start());
                tracing::warn!(pack_count, first_height, "no peer has supplied the proofs of some heights");
            }
            // Only the word of a quorum suggests that the proofs are lost.
            if client.count_responsive_nodes() + 1 >= SETTLEMENT_QUORUM {
                retry_interval = MAX_RETRY_INTERVAL.min(2 * retry_interval);
            }
            retry_at = Instant::now() + retry_interval;
        }
        let backfilled_count = incomplete_packs.keys().next().copied().unwrap_or(next_index);
        context.proofs.set_backfilled_count(backfilled_count.min(max_backfilled_count));
        let unavailable_pack = incomplete_packs.iter().find(|(_, state)| **state == PackState::Unavailable);
        context.set_examined_count(unavailable_pack.map_or(next_index, |(&index, _)| index));
        if unavailable_pack.is_some() {
            retry_at = retry_at.min(Instant::now() + MAX_UNAVAILABLE_RETRY_INTERVAL);
        }
        // A request consumes the inbox, and with it any notification of newly filed packs.
        if incomplete_packs.len() < MAX_INCOMPLETE_PACKS && next_index < context.filed_count.load(Relaxed) {
            continue;
        }
        let retry_timeout = retry_at.saturating_duration_since(Instant::now());
        client.wait(if incomplete_packs.is_empty() { MAX_RETRY_INTERVAL } else { retry_timeout })?;
    }
}

fn backfill_receipts(
    context: &HistoryContext,
    client: &mut HistoryClient,
    mut receipts: Backfill,
) -> anyhow::Result<()> {
    while let Some(first_height) = receipts.get_next_height() {
        let blocks = client.fetch_blocks(&context.configuration, first_height)?;
        if blocks.is_empty() {
            tracing::warn!(first_height, "no peer has supplied the receipts before the snapshot");
            let retry_at = Instant::now() + MIN_RETRY_INTERVAL;
            while Instant::now() < retry_at {
                client.wait(retry_at.saturating_duration_since(Instant::now()))?;
            }
            client.read_statuses()?;
        }
        receipts.add_blocks(&blocks)?;
    }
    tracing::info!("backfilled the receipts before the snapshot");
    Ok(())
}

/// Adds to pack `index` whatever it lacks and a peer holds.
fn complete_pack(
    context: &HistoryContext,
    client: &mut HistoryClient,
    index: u64,
) -> anyhow::Result<PackState> {
    let is_pruned = |client: &HistoryClient| index < client.get_pruned_height() / HEIGHTS_PER_PACK;
    let existing = Pack::open(context.proofs.get_directory(), index).ok().flatten();
    if is_pruned(client) || existing.is_some_and(|pack| pack.is_complete()) {
        return Ok(PackState::Complete);
    }
    let mut headers = Vec::new();
    for height in get_pack_heights(index) {
        // A store that is older than the packs has yet to catch up.
        let Some(block) = context.store.read_block(height)? else { return Ok(PackState::Unavailable) };
        headers.extend(needs_proofs(&block.records).then_some(block.certificate.header));
    }
    if headers.is_empty() {
        return Ok(PackState::Complete);
    }
    let Some(mut writer) = context.proofs.create_writer("backfill", index)? else {
        return Ok(PackState::Complete);
    };
    let (mut fetched, mut state, mut has_progress) = (VecDeque::new(), PackState::Complete, false);
    // Where proofs are discarded, gaps are expected and must not make readiness depend on every node.
    let required_node_count =
        if context.proofs.can_discard_proofs() { SETTLEMENT_QUORUM } else { SETTLEMENT_NODE_COUNT };
    for (position, header) in headers.iter().enumerate() {
        let mut proofs = fetched.pop_front();
        if proofs.is_none() {
            let local_proofs = context.read_proofs(header.height)?;
            proofs = local_proofs
                .filter(|proofs| proofs.is_input_of(header, context.configuration.get_network_id()));
        }
        if proofs.is_none() && !is_pruned(client) {
            fetched = client.fetch_proofs(&headers[position..])?.into();
            proofs = fetched.pop_front();
            has_progress |= proofs.is_some();
        }
        match proofs {
            Some(proofs) => writer.add_proofs(&proofs)?,
            None if client.count_responsive_nodes() + 1 >= required_node_count => {
                state = state.max(PackState::Lost)
            }
            None => state = PackState::Unavailable,
        }
    }
    let is_complete = state == PackState::Complete;
    if is_complete || has_progress {
        context.proofs.add_pack(writer, is_complete)?;
    }
    Ok(if is_pruned(client) { PackState::Complete } else { state })
}
