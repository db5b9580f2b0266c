//! `vireo statement`: the end-of-day files of one account, from its viewing key and the ledger.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use vireo_market::Market;
use vireo_reports::{
    BlockTime, OrderIds, Statement, StatementBuilder, Viewer, create_balance_table, format_time,
    get_account_name, write_statement_files,
};

use super::order_file::read_order_ids;
use crate::{
    connection::{NetworkFiles, ViewerArguments},
    output::{InvalidArgument, OutputFormat, print_json, print_text},
};

#[derive(Default, clap::Args)]
pub struct Period {
    /// Start after this ledger height, such as the closing height of the previous statement
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    after_height: u64,
    /// End at this ledger height [default: the latest]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<u64>,
}

#[derive(clap::Args)]
pub struct OrderFiles {
    /// Show the ids of the orders in this CSV file's order_id column. The ledger holds only their keyed hashes
    #[arg(long = "orders", value_name = "FILE")]
    paths: Vec<PathBuf>,
}

impl OrderFiles {
    pub fn load_order_ids(&self, network: &NetworkFiles, viewer: &Viewer) -> Result<OrderIds> {
        let (network_id, mut order_ids) = (network.genesis.get_network_id(), OrderIds::new());
        for path in &self.paths {
            let ids = read_order_ids(path)?.into_iter();
            order_ids.extend(
                ids.map(|order_id| (viewer.compute_order_nullifier(network_id, &order_id), order_id)),
            );
        }
        Ok(order_ids)
    }
}

#[derive(clap::Args)]
pub struct StatementArguments {
    /// The directory to create for the CSV and ISO 20022 files
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Also write a sese.025 for each bond line, and a camt.054 for each trade or payment that moved cash
    #[arg(long)]
    confirmations: bool,
    #[command(flatten)]
    period: Period,
    #[command(flatten)]
    order_files: OrderFiles,
    #[command(flatten)]
    account: ViewerArguments,
    #[command(flatten)]
    format: OutputFormat,
}

/// Downloads and verifies the account's receipts, and warns of anything that they leave unknown.
pub async fn read_statement(
    network: &NetworkFiles,
    market: &Market,
    viewer: &Viewer,
    period: &Period,
) -> Result<Statement> {
    let mut ledger = network.connect_to_ledger().await?;
    let latest = ledger.read_latest_header().await?;
    let closing_height = period.height.unwrap_or(latest.height);
    for (name, height, max_height, bound) in [
        ("--height", closing_height, latest.height, "the ledger's height"),
        ("--after-height", period.after_height, closing_height, "the closing height"),
    ] {
        if height > max_height {
            return Err(InvalidArgument::new(name, format!("{height} is above {bound}, {max_height}")).into());
        }
    }
    let mut read_wall_time_ms = async |height| match height == latest.height {
        true => anyhow::Ok(latest.wall_time_ms),
        false => Ok(ledger.read_blocks(height).await?[0].certificate.header.wall_time_ms),
    };
    // Genesis has no time of its own, so a statement that starts there has that of the first block.
    let opening_time_ms = read_wall_time_ms(period.after_height.max(1)).await?;
    let opening = BlockTime { height: period.after_height, wall_time_ms: opening_time_ms };
    let closing =
        BlockTime { height: closing_height, wall_time_ms: read_wall_time_ms(closing_height).await? };
    let mut builder = StatementBuilder::new(viewer, market, opening, closing)?;
    ledger
        .visit_receipts(viewer.account, closing_height, |receipts| Ok(builder.apply_receipts(receipts)?))
        .await?;
    let statement = builder.finish()?;

    if statement.unreadable_note_count > 0 {
        eprintln!(
            "warning: no balance includes {} notes that their memos do not open",
            statement.unreadable_note_count
        );
    }
    let lines = statement.trades.iter().flat_map(|trade| &trade.lines);
    let unpriced_count = lines.filter(|line| line.pricing.is_none()).count();
    if unpriced_count > 0 {
        eprintln!(
            "warning: {unpriced_count} trade lines have no price, principal or accrued interest, because these do \
             not explain their net amounts by the instruments in the market file"
        );
    }
    Ok(statement)
}

#[tokio::main]
pub async fn write_statement(arguments: StatementArguments) -> Result<()> {
    let output_directory = &arguments.output;
    if output_directory.exists()
        && !output_directory.read_dir().is_ok_and(|mut entries| entries.next().is_none())
    {
        let reason = format!("{} exists and is not an empty directory", output_directory.display());
        return Err(InvalidArgument::new("--output", reason).into());
    }
    let network = arguments.account.network.load_network()?;
    let (market, viewer) = (network.load_market()?, arguments.account.load_viewer(&network)?);
    let order_ids = arguments.order_files.load_order_ids(&network, &viewer)?;
    let statement = read_statement(&network, &market, &viewer, &arguments.period).await?;
    let file_count =
        write_statement_files(&statement, &market, &order_ids, arguments.confirmations, output_directory)?;

    let (account, balances) =
        (get_account_name(&market, &viewer.account), create_balance_table(&statement, &market));
    let Statement { opening, closing, .. } = statement;
    if arguments.format.json {
        return print_json(&json!({
            "account": account,
            "opening_height": opening.height,
            "closing_height": closing.height,
            "closing_time": format_time(closing.wall_time_ms),
            "trade_count": statement.trades.len(),
            "movement_count": statement.movements.len(),
            "file_count": file_count,
            "balances": balances.into_json_rows(),
        }));
    }
    print_text(&format!(
        "Statement of {account} after height {} up to height {} ({})\n\
         Wrote {} trades and {} movements in {file_count} files to {}\n",
        opening.height,
        closing.height,
        format_time(closing.wall_time_ms),
        statement.trades.len(),
        statement.movements.len(),
        output_directory.display(),
    ))?;
    arguments.format.print_table(balances, &["opening_height", "closing_height", "spendable"])
}
