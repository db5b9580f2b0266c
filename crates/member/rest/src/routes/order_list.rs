//! The list of a client's orders. An order only moves to a later part of it, so a reader of every page misses none.

use axum::Json;
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_gateway::api::{OrderState, OrderStatus};
use vireo_protocol::Nullifier;

use super::parameters::{PageParameters, decode_cursor, encode_cursor, parse_limit};
use crate::{
    error::Result,
    extract::{Caller, Query},
    history::TradePage,
    model::{Order, Page},
};

#[derive(BorshSerialize, BorshDeserialize)]
enum OrderCursor {
    Open { after_nullifier: Option<Nullifier> },
    Traded { first_sequence: u64 },
    Failed { after_tag: Option<u64> },
}

impl OrderCursor {
    fn parse(text: Option<&str>) -> Result<Self> {
        text.map_or(Ok(Self::Open { after_nullifier: None }), decode_cursor)
    }

    /// Returns up to `limit` orders of one part, and the next cursor.
    async fn read_orders(self, caller: &Caller, limit: usize) -> Result<(Vec<OrderStatus>, Option<Self>)> {
        match self {
            Self::Open { after_nullifier } => {
                let mut orders = caller.client.list_open_orders(caller.get_member(), after_nullifier).await?;
                orders.truncate(limit);
                let next =
                    orders.get(limit - 1).map(|last| Self::Open { after_nullifier: Some(last.nullifier) });
                Ok((orders, next.or(Some(Self::Traded { first_sequence: 0 }))))
            }
            Self::Traded { first_sequence } => {
                let page = TradePage::read(caller, first_sequence, limit).await?;
                let (trades, mut order_ids) = page.open_trades(caller).await?;
                let orders = trades.into_iter().filter_map(|(_, trade)| {
                    Some(OrderStatus::new(
                        order_ids.remove(&trade.nullifier)?,
                        trade.nullifier,
                        OrderState::Traded(trade),
                    ))
                });
                let next = page.next_sequence.map(|first_sequence| Self::Traded { first_sequence });
                Ok((orders.collect(), next.or(Some(Self::Failed { after_tag: None }))))
            }
            Self::Failed { after_tag } => {
                let orders = caller.client.list_failures(caller.get_member(), after_tag).await?;
                let next = orders.get(limit - 1).map(|last| Self::Failed { after_tag: Some(last.tag) });
                Ok((orders.into_iter().take(limit).map(Into::into).collect(), next))
            }
        }
    }
}

/// List the member's orders
///
/// The open orders come first, then those that traded, and then those that failed. An order that ends between two
/// pages appears again with its new status. Any page may be short, and only the last has no `next_cursor`.
#[utoipa::path(get, path = "/v1/orders", tag = "orders", params(PageParameters),
    responses((status = 200, description = "A page of orders, without their receipts.", body = Page<Order>)))]
pub(super) async fn list_orders(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<Order>>> {
    const PART_COUNT: usize = 3;
    let cursor = OrderCursor::parse(caller.check_page_cursor(page.cursor.as_deref())?)?;
    let (mut next, limit) = (Some(cursor), parse_limit(page.limit)?);
    caller.wait_for_height(&caller.identity.member, page.min_height).await?;
    let mut items = Vec::new();
    for _ in 0..PART_COUNT {
        let Some(cursor) = next.take_if(|_| items.len() < limit) else { break };
        let read = cursor.read_orders(&caller, limit - items.len());
        let (statuses, cursor) = caller.read_history(&caller.identity.member, read).await?;
        let market = caller.get_market();
        items.extend(statuses.into_iter().map(|status| Order::new(&market, status, None)));
        next = cursor;
    }
    let next_cursor = next.map(|cursor| caller.format_page_cursor(encode_cursor(&cursor)));
    Ok(Json(Page { items, next_cursor }))
}
