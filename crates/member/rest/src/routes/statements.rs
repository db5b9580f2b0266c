//! A member's statement, built from its receipts within its share of the gateway's memory.

use axum::response::Response;
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_gateway::front_end::Reservation;
use vireo_market::{Date, Market};
use vireo_reports::{BlockTime, DateSearch, StatementBuilder, format_time, list_statement_files};

use super::trades::load_configuration;
use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::{Caller, Query},
    history::{create_viewer, find_latest_receipt_height, read_order_ids, read_receipts},
    model::{FileText, Statement},
    service::MAX_STATEMENT_BYTES,
    streaming::stream_json,
};

/// Each statement is charged at least this, which covers a page of receipts and a wallet that is being read.
const MIN_STATEMENT_BYTES: usize = 64 << 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatementParameters {
    /// Selects the blocks of this date in the market's time zone, in place of `after_height`. A date that has not ended also
    /// needs `height`.
    #[param(value_type = Option<String>, format = Date)]
    date: Option<Date>,
    /// The `closing_height` of the previous statement. The default is 0.
    after_height: Option<u64>,
    /// The last block of the period. The default is the gateway's latest, which has every receipt that it has returned.
    #[param(minimum = 1)]
    height: Option<u64>,
    /// Adds a sese.025 for each settled bond line, and a camt.054 for each trade or payment that moved cash.
    with_confirmations: Option<bool>,
    /// The gateway's latest block is at least this one.
    min_height: Option<u64>,
}

fn create_refusal(cause: impl ToString) -> Error {
    Error::new(ErrorCode::Refused, cause)
}

/// Get the member's statement for a period
///
/// The same date or heights always give the same balances and movements.
#[utoipa::path(get, path = "/v1/statements", tag = "reports", params(StatementParameters),
    responses(
        (status = 200, description = "The statement's files.", body = Statement),
        (status = 422, description = "`refused`: the period has too many trades.", body = ErrorResponse),
    ))]
pub(super) async fn get_statement(
    caller: Caller,
    Query(parameters): Query<StatementParameters>,
) -> Result<Response> {
    caller.wait_for_height(&caller.identity.member, parameters.min_height.max(parameters.height)).await?;
    let mut reservation =
        caller.statement_budget.reserve_bytes(&caller.identity.member, MIN_STATEMENT_BYTES)?;
    let statement = build_statement(&caller, &parameters, &mut reservation).await?;
    let order_ids = read_order_ids(&caller, statement.list_order_nullifiers()).await?;
    let (market, with_confirmations) = (caller.get_market(), parameters.with_confirmations.unwrap_or(false));
    Ok(stream_json(caller.report_jobs.clone(), move |writer| {
        let (files, _reservation) =
            (list_statement_files(&statement, &market, &order_ids, with_confirmations), reservation);
        let response = Statement {
            opening_height: statement.opening.height,
            closing_height: statement.closing.height,
            closing_time: format_time(statement.closing.wall_time_ms),
            unreadable_note_count: statement.unreadable_note_count,
            files: files.into_iter().map(|(name, write_content)| (name, FileText(write_content))).collect(),
        };
        Ok(serde_json::to_writer(writer, &response)?)
    }))
}

/// Returns the opening and the closing height.
async fn find_heights(
    caller: &Caller,
    market: &Market,
    parameters: &StatementParameters,
    latest_height: u64,
) -> Result<(u64, u64)> {
    let StatementParameters { date, after_height, height, .. } = *parameters;
    let Some(date) = date else {
        let (after_height, height) = (after_height.unwrap_or(0), height.unwrap_or(latest_height));
        if after_height > height {
            let cause = format!("{after_height} is above the closing height, {height}");
            return Err(Error::for_field("after_height", cause));
        }
        return Ok((after_height, height));
    };
    if after_height.is_some() {
        return Err(Error::for_field("after_height", "it cannot be combined with date"));
    }
    let (mut search, configuration) =
        (DateSearch::new(date, height, latest_height), load_configuration(caller)?);
    while let Some(height) = search.find_next_height() {
        let (wall_time_ms, ledger_time_ms) = caller.client.get_block_times_ms(height).await?;
        search.record_date(market.get_report_date(&configuration, wall_time_ms, ledger_time_ms));
    }
    search.finish().map_err(|error| Error::for_field("date", error))
}

async fn build_statement(
    caller: &Caller,
    parameters: &StatementParameters,
    reservation: &mut Reservation,
) -> Result<vireo_reports::Statement> {
    if parameters.height.is_none() {
        // The gateway returns a receipt before it is complete at the receipt's block.
        caller.wait_for_height(&caller.identity.member, find_latest_receipt_height(caller).await?).await?;
    }
    let head = caller.client.get_stream_head(caller.get_member(), 0).await?;
    let (viewer, market) = (create_viewer(caller), caller.get_market());
    let (after_height, height) = find_heights(caller, &market, parameters, head.complete.height).await?;
    let closing = BlockTime { height, wall_time_ms: caller.client.get_block_times_ms(height).await?.0 };
    // Genesis has no time of its own, so a statement that starts there has that of the first block.
    let opening = BlockTime {
        height: after_height,
        wall_time_ms: caller.client.get_block_times_ms(after_height.max(1)).await?.0,
    };
    let mut builder = StatementBuilder::new(&viewer, &market, opening, closing).map_err(create_refusal)?;
    if let Some(snapshot) = caller.client.read_wallet_snapshot(caller.get_member(), after_height).await? {
        builder =
            caller.run_report_job(|| builder.with_wallet(snapshot.wallet, snapshot.first_sequence)).await;
    }
    let mut sequences = builder.get_next_sequence()..head.event_count;
    // The builder stays behind once a receipt is above the closing height.
    while !sequences.is_empty() && builder.get_next_sequence() == sequences.start {
        let receipts = read_receipts(caller, &mut sequences).await?;
        if receipts.is_empty() {
            builder.skip_record();
        }
        caller.run_report_job(|| builder.apply_receipts(&receipts)).await.map_err(create_refusal)?;
        if builder.estimate_bytes() > MAX_STATEMENT_BYTES {
            return Err(create_refusal(format!(
                "the statement needs over {MAX_STATEMENT_BYTES} bytes of memory; shorten the period from after_height to height"
            )));
        }
        reservation.grow_to(builder.estimate_bytes())?;
    }
    caller.run_report_job(|| builder.finish()).await.map_err(|error| match error {
        vireo_reports::StatementError::UnknownAsset(error) => error.into(),
        error => create_refusal(error),
    })
}
