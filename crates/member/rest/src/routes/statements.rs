//! A member's statement, built from its receipts within its share of the gateway's memory.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_market::Market;
use vireo_reports::{BlockTime, OrderIds, StatementBuilder, format_time, list_statement_files};

use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::{Caller, Query},
    history::{create_viewer, find_latest_receipt_height, read_order_ids, read_receipts},
    model::Statement,
};

/// The limit on the encoded events of the period, and that on the text of all files.
const MAX_STATEMENT_BYTES: usize = 16 << 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatementParameters {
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

fn describe_size_limit() -> String {
    format!(
        "the statement exceeds {MAX_STATEMENT_BYTES} bytes; shorten the period from after_height to height"
    )
}

struct BoundedBuffer {
    bytes: Vec<u8>,
    free_bytes: usize,
}

impl Write for BoundedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.free_bytes = self
            .free_bytes
            .checked_sub(bytes.len())
            .ok_or_else(|| io::Error::other(describe_size_limit()))?;
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Get the member's statement for a period
///
/// It reads the account's whole history, and the same heights always give the same balances and movements.
#[utoipa::path(get, path = "/v1/statements", tag = "reports", params(StatementParameters),
    responses(
        (status = 200, description = "The statement's files.", body = Statement),
        (status = 422, description = "`refused`: the statement exceeds 16 MiB.", body = ErrorResponse),
    ))]
pub(super) async fn get_statement(
    caller: Caller,
    Query(parameters): Query<StatementParameters>,
) -> Result<Json<Statement>> {
    caller.wait_for_height(&caller.identity.member, parameters.min_height.max(parameters.height)).await?;
    let _reservation = caller.budget.reserve_bytes(&caller.identity.member, 2 * MAX_STATEMENT_BYTES)?;
    let statement = build_statement(&caller, &parameters).await?;
    let order_ids =
        read_order_ids(&caller, statement.trades.iter().map(|trade| trade.nullifier).collect()).await?;
    let with_confirmations = parameters.with_confirmations.unwrap_or(false);
    let files = caller
        .run_report_job(|| render_files(&statement, &caller.get_market(), &order_ids, with_confirmations))
        .await?;
    Ok(Json(Statement {
        opening_height: statement.opening.height,
        closing_height: statement.closing.height,
        closing_time: format_time(statement.closing.wall_time_ms),
        unreadable_note_count: statement.unreadable_note_count,
        files,
    }))
}

async fn build_statement(
    caller: &Caller,
    parameters: &StatementParameters,
) -> Result<vireo_reports::Statement> {
    if parameters.height.is_none() {
        // The gateway returns a receipt before it is complete at the receipt's block.
        caller.wait_for_height(&caller.identity.member, find_latest_receipt_height(caller).await?).await?;
    }
    let head = caller.client.get_stream_head(caller.get_member(), 0).await?;
    let (after_height, height) =
        (parameters.after_height.unwrap_or(0), parameters.height.unwrap_or(head.complete.height));
    if after_height > height {
        return Err(Error::for_field(
            "after_height",
            format!("{after_height} is above the closing height, {height}"),
        ));
    }
    let closing = BlockTime { height, wall_time_ms: caller.client.get_block_time_ms(height).await? };
    // Genesis has no time of its own, so a statement that starts there has that of the first block.
    let opening = BlockTime {
        height: after_height,
        wall_time_ms: caller.client.get_block_time_ms(after_height.max(1)).await?,
    };
    let (viewer, market) = (create_viewer(caller), caller.get_market());
    let mut builder = StatementBuilder::new(&viewer, &market, opening, closing).map_err(create_refusal)?;
    let (mut sequences, mut period_bytes) = (0..head.event_count, 0);
    // The builder stays behind once a receipt is above the closing height.
    while !sequences.is_empty() && builder.get_next_sequence() == sequences.start {
        let receipts = read_receipts(caller, &mut sequences).await?;
        if receipts.is_empty() {
            builder.skip_record();
        }
        period_bytes += (receipts.iter())
            .filter(|receipt| (after_height + 1..=height).contains(&receipt.get_header().height))
            .map(|receipt| borsh::object_length(receipt.get_event()).expect("an event has an encoding"))
            .sum::<usize>();
        if period_bytes > MAX_STATEMENT_BYTES {
            return Err(create_refusal(describe_size_limit()));
        }
        caller.run_report_job(|| builder.apply_receipts(&receipts)).await.map_err(create_refusal)?;
    }
    caller.run_report_job(|| builder.finish()).await.map_err(|error| match error {
        vireo_reports::StatementError::UnknownAsset(error) => error.into(),
        error => create_refusal(error),
    })
}

fn render_files(
    statement: &vireo_reports::Statement,
    market: &Market,
    order_ids: &OrderIds,
    with_confirmations: bool,
) -> Result<BTreeMap<String, String>> {
    let (mut buffer, mut files) =
        (BoundedBuffer { bytes: Vec::new(), free_bytes: MAX_STATEMENT_BYTES }, BTreeMap::new());
    for (name, write_content) in list_statement_files(statement, market, order_ids, with_confirmations) {
        write_content(&mut buffer).map_err(create_refusal)?;
        files.insert(
            name,
            String::from_utf8(std::mem::take(&mut buffer.bytes)).expect("CSV and XML are UTF-8"),
        );
    }
    Ok(files)
}
