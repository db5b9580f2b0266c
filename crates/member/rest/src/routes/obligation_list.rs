//! The list of a member's obligations: the open ones from its wallet, and the ended ones from its ledger events.

use axum::Json;
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_gateway::api::{self, ObligationCursor, ObligationStep};
use vireo_market::{Date, MemberId};

use super::parameters::{decode_cursor, encode_cursor, parse_limit};
use crate::{
    error::{Error, Result},
    extract::{Caller, Query},
    model::{Obligation, ObligationStatus, Page},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ObligationParameters {
    /// The default is every status but `settled` and `cancelled`.
    #[param(inline)]
    status: Option<ObligationStatus>,
    #[param(value_type = Option<String>)]
    counterparty: Option<MemberId>,
    #[param(value_type = Option<String>, format = Date)]
    due_date: Option<Date>,
    /// The `next_cursor` of the previous page, with the same `status`.
    cursor: Option<String>,
    /// The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

impl ObligationParameters {
    fn is_selected(&self, obligation: &api::ObligationStatus) -> bool {
        self.status.is_none_or(|status| status == obligation.state.into())
            && (self.counterparty.is_none() || self.counterparty == obligation.counterparty)
            && (self.due_date.is_none() || self.due_date == obligation.due_date)
    }
}

/// The first obligation of a page: the sequence of its set's event, and its index in that set.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct EndedCursor(u64, u64);

type StatusPage = (Vec<api::ObligationStatus>, Option<String>);

async fn read_open_page(
    caller: &Caller,
    parameters: &ObligationParameters,
    limit: usize,
) -> Result<StatusPage> {
    let cursor = caller
        .check_page_cursor(parameters.cursor.as_deref())?
        .map(decode_cursor::<ObligationCursor>)
        .transpose()?;
    let page = caller.client.list_obligations(caller.get_member(), cursor).await?;
    let mut selected = (page.obligations.into_iter().zip(page.cursors))
        .filter(|(obligation, _)| parameters.is_selected(obligation));
    let (obligations, cursors): (Vec<_>, Vec<_>) = selected.by_ref().take(limit).unzip();
    let next_cursor = if selected.next().is_some() { cursors.last().copied() } else { page.next_cursor };
    Ok((obligations, next_cursor.as_ref().map(encode_cursor)))
}

async fn read_ended_page(
    caller: &Caller,
    parameters: &ObligationParameters,
    step: ObligationStep,
    limit: usize,
) -> Result<StatusPage> {
    let cursor = caller.check_page_cursor(parameters.cursor.as_deref())?;
    let start = cursor.map(decode_cursor::<EndedCursor>).transpose()?.unwrap_or_default();
    let page = caller.client.list_trade_updates(caller.get_member(), start.0).await?;
    let mut entries = Vec::new();
    for update in page.obligations.iter().filter(|update| update.step == step) {
        let cursors = (0..).map(|index| EndedCursor(update.sequence, index));
        entries.extend(cursors.zip(&update.nullifiers).filter(|(cursor, _)| *cursor >= start));
    }
    let next_page = (page.next_sequence < page.event_count).then_some(EndedCursor(page.next_sequence, 0));
    let next_cursor = entries.get(limit).map(|(cursor, _)| *cursor).or(next_page);
    entries.truncate(limit);
    let mut reads = Vec::new();
    for (_, nullifier) in entries {
        reads.push(caller.client.get_obligation(caller.get_member(), *nullifier));
    }
    let mut obligations = try_join_all(reads).await?;
    obligations.retain(|obligation| parameters.is_selected(obligation));
    Ok((obligations, next_cursor.as_ref().map(encode_cursor)))
}

/// List the member's obligations
///
/// Open obligations are grouped by counterparty, and settled or cancelled ones come oldest first. Any page may be short
/// or empty, and only the last has no `next_cursor`.
#[utoipa::path(get, path = "/v1/obligations", tag = "netting", params(ObligationParameters),
    responses((status = 200, description = "A page of obligations.", body = Page<Obligation>)))]
pub(super) async fn list_obligations(
    caller: Caller,
    Query(parameters): Query<ObligationParameters>,
) -> Result<Json<Page<Obligation>>> {
    let limit = parse_limit(parameters.limit)?;
    let market = caller.wait_for_market(&caller.identity.member, parameters.min_height).await?;
    if let Some(id) = parameters.counterparty.as_ref().filter(|id| market.get_member(id).is_none()) {
        return Err(Error::for_field("counterparty", format!("{id} is not a member")));
    }
    let read = async {
        let step = match parameters.status {
            Some(ObligationStatus::Settled) => ObligationStep::Settled,
            Some(ObligationStatus::Cancelled) => ObligationStep::Cancelled,
            _ => return read_open_page(&caller, &parameters, limit).await,
        };
        read_ended_page(&caller, &parameters, step, limit).await
    };
    let (obligations, next_cursor) = caller.read_history(&caller.identity.member, read).await?;
    let market = caller.get_market();
    let items = obligations.iter().map(|obligation| Obligation::new(&market, obligation)).collect();
    Ok(Json(Page { items, next_cursor: next_cursor.map(|position| caller.format_page_cursor(position)) }))
}
