//! Finds an order of a file that is an earlier order under an id that a program has rewritten.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use vireo_gateway::api::{ApiError, ErrorCode, GatewayClient, NewOrder};
use vireo_market::MemberId;
use vireo_tables::SuspectIds;

use super::{orders::list_known_ids, retry_call, terms::parse_id};
use crate::output::InvalidArgument;

/// The number of the account's latest ledger events whose orders are compared.
const MAX_COMPARED_EVENTS: u64 = 65_536;

/// Fails if a new id of `orders` may be another spelling of an open or traded order's id, and the terms are equal.
pub async fn check_respelled_ids(
    client: &GatewayClient,
    member: &MemberId,
    orders: &[NewOrder],
) -> Result<()> {
    let mut suspects =
        Vec::from_iter(orders.iter().filter(|order| SuspectIds::is_suspect(&order.order_id)).cloned());
    let known_ids = list_known_ids(client, member, &suspects).await?;
    suspects.retain(|order| !known_ids.contains(&order.order_id));
    if suspects.is_empty() {
        return Ok(());
    }
    let context = "cannot compare the file's ids with the earlier ones, so no order was submitted";
    let suspect_ids = SuspectIds::new(suspects.iter().map(|order| order.order_id.as_str()).enumerate());
    // The ledger finds these at any age, also for a gateway that has lost its disk.
    let originals = Vec::from_iter(suspects.iter().flat_map(|order| {
        let ids = SuspectIds::list_originals(&order.order_id).filter(|id| parse_id(id).is_ok());
        ids.map(|order_id| NewOrder { order_id, ..order.clone() })
    }));
    let mut earlier_ids = list_recent_ids(client, member).await.context(context)?;
    earlier_ids.extend(list_known_ids(client, member, &originals).await?);
    for earlier_id in earlier_ids {
        for order in suspect_ids.list_respellings(&earlier_id).into_iter().map(|index| &suspects[index]) {
            let repeat = NewOrder { order_id: earlier_id.clone(), ..order.clone() };
            match retry_call(async || client.check_order(member.clone(), repeat.clone()).await).await {
                Err(ApiError { code: ErrorCode::Conflict, .. }) => continue,
                result => result.context(context)?,
            };
            let reason = format!(
                "order {:?} has the terms of the earlier order {earlier_id:?}, whose id a program may have rewritten, \
                 so no order was submitted; use the original file, or give a new order an id such as ORD-1",
                order.order_id
            );
            return Err(InvalidArgument::new("FILE", reason).into());
        }
    }
    Ok(())
}

/// Reads the open orders first, so that it misses none that trades meanwhile.
async fn list_recent_ids(client: &GatewayClient, member: &MemberId) -> Result<BTreeSet<String>, ApiError> {
    let (mut ids, mut after_nullifier) = (BTreeSet::new(), None);
    loop {
        let page =
            retry_call(async || client.list_open_orders(member.clone(), after_nullifier).await).await?;
        let Some(last) = page.last() else { break };
        after_nullifier = Some(last.nullifier);
        ids.extend(page.into_iter().map(|status| status.order_id));
    }
    let event_count = retry_call(async || client.get_stream_head(member.clone(), 0).await).await?.event_count;
    let mut sequence = event_count.saturating_sub(MAX_COMPARED_EVENTS);
    while sequence < event_count {
        let page = retry_call(async || client.list_trade_updates(member.clone(), sequence).await).await?;
        ids.extend(page.updates.into_iter().filter_map(|update| update.order_id));
        sequence = page.next_sequence;
    }
    Ok(ids)
}
