//! A member's past trades, with their quotes and disclosures.

use std::{collections::HashMap, sync::Arc};

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_audit::{self as audit, CertifiedAuction, DisclosedQuote, DisclosureFile};
use vireo_gateway::{AUCTION_DIRECTORY, front_end::TradeReceipts, visit_match_notices};
use vireo_market::messages::MatchNotice;
use vireo_protocol::Configuration;
use vireo_runtime::{CHANGES_FILE, read_changes};

use super::parameters::{parse_cursor, parse_limit};
use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::{Caller, Path, Query},
    history::{TradePage, create_viewer},
    model::{Disclosure, Page, TradeReport},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TradeParameters {
    /// The `next_cursor` of the previous page, or the `sequence` at which to start.
    cursor: Option<String>,
    /// The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Adds each auction's quotes, which takes one pass over the gateway's archive.
    with_quotes: Option<bool>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DisclosureParameters {
    /// Whether a client's disclosure opens the losing quotes. The default is true. A dealer's never does.
    with_quotes: Option<bool>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

/// The cause names the operator's files, so only the log has it.
fn report_storage_error(error: impl Into<anyhow::Error>) -> Error {
    tracing::warn!("cannot read the files for a report: {:#}", error.into());
    Error::new(ErrorCode::Unavailable, "the gateway cannot read its data directory")
}

/// Returns the configuration with the changes that the core has stored since the start.
pub(super) fn load_configuration(caller: &Caller) -> Result<Arc<Configuration>> {
    let mut configuration = caller.configuration.clone();
    read_changes(&caller.data_directory.join(CHANGES_FILE), &mut configuration)
        .map_err(report_storage_error)?;
    Ok(configuration)
}

fn create_disclosure(caller: &Caller, trade: &TradeReceipts) -> Option<audit::Disclosure> {
    audit::Disclosure::new(&create_viewer(caller), trade.first.clone(), trade.get_claim_outcome().cloned())
}

/// Returns, by sequence, the verified auction of each of `trades` that has the caller as its client and is archived.
fn load_auctions(
    caller: &Caller,
    trades: &[TradeReceipts],
) -> Result<HashMap<u64, (CertifiedAuction, Vec<DisclosedQuote>)>> {
    let own_trades =
        trades.iter().filter(|trade| trade.get_effects().reference.client == caller.identity.account);
    let trades: HashMap<_, _> =
        own_trades.map(|trade| (trade.get_effects().reference.trade_digest, trade)).collect();
    let mut auctions = HashMap::new();
    if trades.is_empty() {
        return Ok(auctions);
    }
    let (configuration, market) = (load_configuration(caller)?, caller.get_market());
    let effects = trades.values().map(|trade| (trade.get_effects(), trade.first.get_header().ledger_time_ms));
    let accept_notice = |certificate, notice: MatchNotice| {
        let trade = trades[&notice.decision.decision.trade_digest];
        let Some(mut disclosure) = create_disclosure(caller, trade) else { return true };
        disclosure.auction = Some(CertifiedAuction::new(certificate, notice));
        let quotes = disclosure.verify(&configuration, &market).ok().map(|disclosed| disclosed.quotes);
        auctions.extend(disclosure.auction.zip(quotes).map(|auction| (trade.sequence, auction)));
        auctions.contains_key(&trade.sequence)
    };
    visit_match_notices(&caller.data_directory.join(AUCTION_DIRECTORY), effects, accept_notice)
        .map_err(report_storage_error)?;
    Ok(auctions)
}

/// List the member's trades with their current statuses, oldest first
#[utoipa::path(get, path = "/v1/trades", tag = "reports", params(TradeParameters),
    responses((status = 200, description = "A page, which may be short or empty before the last.", body = Page<TradeReport>)))]
pub(super) async fn list_trades(
    caller: Caller,
    Query(parameters): Query<TradeParameters>,
) -> Result<Json<Page<TradeReport>>> {
    let (first_sequence, limit) = (
        parse_cursor(caller.check_page_cursor(parameters.cursor.as_deref())?)?,
        parse_limit(parameters.limit)?,
    );
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let read = async {
        let page = TradePage::read(&caller, first_sequence, limit).await?;
        let (trades, order_ids) = page.open_trades(&caller).await?;
        let auctions = match parameters.with_quotes {
            Some(true) => caller.read_data_directory(|| load_auctions(&caller, &page.trades)).await?,
            _ => HashMap::new(),
        };
        let market = caller.get_market();
        let items = trades.iter().map(|(sequence, status)| {
            let quotes = auctions.get(sequence).map(|(_, quotes)| &quotes[..]);
            TradeReport::new(&market, *sequence, status, &order_ids, quotes)
        });
        Ok(Json(Page {
            items: items.collect(),
            next_cursor: page.next_sequence.map(|sequence| caller.format_page_cursor(sequence)),
        }))
    };
    caller.read_history(&caller.identity.member, read).await
}

/// Get a document that opens one trade, and nothing else, to a third party
#[utoipa::path(get, path = "/v1/trades/{sequence}/disclosure", tag = "reports",
    params(("sequence" = u64, Path, description = "The `sequence` of a listed trade."), DisclosureParameters),
    responses(
        (status = 200, description = "The disclosure.", body = Disclosure),
        (status = 404, description = "`not_found`: the trade or its quotes are missing.", body = ErrorResponse),
        (status = 422, description = "`refused`: the trade is a false claim.", body = ErrorResponse),
    ))]
pub(super) async fn get_disclosure(
    caller: Caller,
    Path(sequence): Path<u64>,
    Query(parameters): Query<DisclosureParameters>,
) -> Result<Json<Disclosure>> {
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let read = async {
        let trade = TradePage::read(&caller, sequence, 1)
            .await?
            .trades
            .pop()
            .filter(|trade| trade.sequence == sequence);
        let trade = trade.ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("no trade of the account has sequence {sequence}"))
        })?;
        let (reference, height) = (trade.get_effects().reference, trade.first.get_header().height);
        let with_quotes =
            parameters.with_quotes.unwrap_or(true) && reference.client == caller.identity.account;
        // The check precedes the search, which can miss a notice that arrives meanwhile.
        let is_pending = with_quotes
            && caller.client.is_notice_pending(caller.get_member(), reference.trade_digest, height).await?;
        caller.read_data_directory(|| disclose_trade(&caller, trade, with_quotes, is_pending)).await
    };
    caller.read_history(&caller.identity.member, read).await.map(Json)
}

fn create_missing_auction_error(is_pending: bool) -> Error {
    let (code, cause) = if is_pending {
        (ErrorCode::Unavailable, "the gateway has yet to archive this auction")
    } else {
        (ErrorCode::NotFound, "the archive lacks this auction")
    };
    Error::new(code, format!("{cause}; with_quotes=false discloses the trade alone"))
}

/// `with_quotes` requires that the caller is the client. `is_pending` is whether the archive can still gain the auction.
fn disclose_trade(
    caller: &Caller,
    trade: TradeReceipts,
    with_quotes: bool,
    is_pending: bool,
) -> Result<Disclosure> {
    let mut disclosure = create_disclosure(caller, &trade).ok_or_else(|| {
        Error::new(ErrorCode::Refused, "the trade is a false claim whose memo cannot be decrypted")
    })?;
    let configuration = load_configuration(caller)?;
    disclosure
        .verify(&configuration, &caller.get_market())
        .map_err(|error| Error::new(ErrorCode::Refused, error))?;
    if with_quotes {
        let auction = load_auctions(caller, &[trade])?.into_values().next();
        let (auction, _) = auction.ok_or_else(|| create_missing_auction_error(is_pending))?;
        disclosure.auction = Some(auction);
    }
    Ok(DisclosureFile::new(&disclosure, &configuration).into())
}
