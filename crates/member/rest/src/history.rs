//! Reads a member's receipts and trades, page by page.

use std::{collections::HashMap, ops::Range, sync::Arc};

use vireo_gateway::{
    api::{MAX_NULLIFIERS_PER_CALL, MAX_RECEIPTS_PER_CALL, TradeStatus},
    front_end::TradeReceipts,
};
use vireo_protocol::{Event, Nullifier, Receipt};
use vireo_reports::{OrderIds, Viewer};

use crate::{error::Result, extract::Caller};

/// A page of trades ends after this many receipts, even if it is empty.
const MAX_SEARCHED_RECEIPTS: u64 = 16_384;

pub(crate) fn create_viewer(caller: &Caller) -> Viewer {
    Viewer {
        account: caller.identity.account,
        viewing_key: caller.identity.viewing_key.clone(),
        read_signature: None,
    }
}

/// Returns the first receipts of `sequences`, and advances it past them. An empty page stands for one withheld record.
pub(crate) async fn read_receipts(caller: &Caller, sequences: &mut Range<u64>) -> Result<Vec<Arc<Receipt>>> {
    let max_count = (sequences.end - sequences.start).min(MAX_RECEIPTS_PER_CALL.into()) as u32;
    let receipts = caller.client.list_receipts(caller.get_member(), sequences.start, max_count).await?;
    sequences.start += receipts.len().max(1) as u64;
    Ok(receipts)
}

/// Returns the height of the caller's latest receipt, if it has one.
pub(crate) async fn find_latest_receipt_height(caller: &Caller) -> Result<Option<u64>> {
    let event_count = caller.client.get_stream_head(caller.get_member(), 0).await?.event_count;
    find_last_receipt_height(caller, event_count).await
}

/// Returns the height of the last receipt among the caller's first `event_count` events, if there is one.
pub(crate) async fn find_last_receipt_height(caller: &Caller, event_count: u64) -> Result<Option<u64>> {
    for sequence in (0..event_count).rev() {
        if let Some(receipt) = read_receipts(caller, &mut (sequence..event_count)).await?.last() {
            return Ok(Some(receipt.get_header().height));
        }
    }
    Ok(None)
}

/// Returns the ids that the gateway still has of the caller's orders among `nullifiers`.
pub(crate) async fn read_order_ids(caller: &Caller, nullifiers: Vec<Nullifier>) -> Result<OrderIds> {
    let (network_id, mut order_ids) = (caller.configuration.get_network_id(), OrderIds::new());
    for chunk in nullifiers.chunks(MAX_NULLIFIERS_PER_CALL) {
        let ids = caller.client.list_order_ids(caller.get_member(), chunk.to_vec()).await?;
        order_ids
            .extend(ids.into_iter().map(|id| (caller.identity.compute_order_nullifier(network_id, &id), id)));
    }
    Ok(order_ids)
}

pub(crate) struct TradePage {
    pub trades: Vec<TradeReceipts>,
    /// `None` at the end of the account's stream.
    pub next_sequence: Option<u64>,
}

impl TradePage {
    /// Finds up to `limit` trades from `first_sequence` on, and follows each claim to its latest event.
    pub async fn read(caller: &Caller, first_sequence: u64, limit: usize) -> Result<Self> {
        let event_count = caller.client.get_stream_head(caller.get_member(), 0).await?.event_count;
        let mut end_sequence = first_sequence.saturating_add(MAX_SEARCHED_RECEIPTS);
        let (mut sequences, mut trades, mut open_indexes) =
            (first_sequence..event_count, Vec::<TradeReceipts>::new(), HashMap::<_, usize>::new());
        while !sequences.is_empty() && (sequences.start < end_sequence || !open_indexes.is_empty()) {
            for (sequence, receipt) in sequences.clone().zip(read_receipts(caller, &mut sequences).await?) {
                if let Event::ClaimChallenged { reference, .. }
                | Event::ClaimDefended { reference, .. }
                | Event::ClaimSettled { reference, .. }
                | Event::ClaimRejected { reference, .. } = receipt.get_event()
                    && let Some(&index) = open_indexes.get(&reference.nullifier)
                {
                    trades[index].latest = receipt.clone();
                    if trades[index].get_claim_outcome().is_some() {
                        open_indexes.remove(&reference.nullifier);
                    }
                } else if sequence < end_sequence
                    && let Some(trade) = TradeReceipts::new(sequence, &receipt)
                {
                    if let Event::ClaimAccepted { effects, .. } = receipt.get_event() {
                        open_indexes.insert(effects.reference.nullifier, trades.len());
                    }
                    trades.push(trade);
                    if trades.len() == limit {
                        end_sequence = sequence + 1;
                    }
                }
            }
        }
        Ok(Self { trades, next_sequence: (end_sequence < event_count).then_some(end_sequence) })
    }

    /// Returns each trade's sequence and status, and the ids of the caller's orders among them.
    pub async fn open_trades(&self, caller: &Caller) -> Result<(Vec<(u64, TradeStatus)>, OrderIds)> {
        let nullifiers = self.trades.iter().map(|trade| trade.get_effects().reference.nullifier).collect();
        let (order_ids, market) = (read_order_ids(caller, nullifiers).await?, caller.get_market());
        let open_all = || {
            self.trades
                .iter()
                .filter_map(|trade| Some((trade.sequence, trade.open_status(&market, &caller.identity)?)))
                .collect()
        };
        Ok((caller.run_report_job(open_all).await, order_ids))
    }
}
