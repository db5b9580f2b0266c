//! `vireo statement`: the end-of-day files of one account, from its viewing key and the ledger.

use std::{ops::ControlFlow, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vireo_gateway::api::{MAX_NULLIFIERS_PER_CALL, MIN_SNAPSHOT_INTERVAL, WalletSnapshot};
use vireo_market::{Date, Market};
use vireo_protocol::{ChangeAction, Header, Lineage, Stream};
use vireo_reports::{
    BlockTime, Checkpoint, DateSearch, OrderIds, Statement, StatementBuilder, StatementError, Viewer,
    create_balance_table, format_time, get_account_name, write_statement_files,
};

use super::{order_file::read_order_ids, retry_call};
use crate::{
    connection::{NetworkFiles, ViewerArguments},
    ledger::LedgerReader,
    output::{InvalidArgument, OutputFormat, print_json, print_text},
};

/// A gateway that does not answer within this time is not asked for its stored wallet.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default, clap::Args)]
pub struct Period {
    /// Cover the blocks of this date in the market's time zone. A date that has not ended also needs --height
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "after_height")]
    date: Option<Date>,
    /// Start after this ledger height, such as the closing height of the previous statement
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    after_height: u64,
    /// Start after the statement that saved this file, or with --date from its balances, without the gateway
    #[arg(long, value_name = "FILE", conflicts_with = "after_height")]
    after_checkpoint: Option<PathBuf>,
    /// End at this ledger height [default: the latest]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<u64>,
    /// Whether the period is empty, and only the ledger is read.
    #[arg(skip)]
    is_balance_only: bool,
}

impl Period {
    pub fn for_latest_balances() -> Self {
        Self { is_balance_only: true, ..Self::default() }
    }
}

#[derive(clap::Args)]
pub struct OrderSources {
    /// Show the ids of the orders in this CSV file's order_id column. The ledger holds only their keyed hashes
    #[arg(long = "orders", value_name = "FILE")]
    paths: Vec<PathBuf>,
    /// Also ask the member's gateway for the ids of its orders
    #[arg(long)]
    gateway_orders: bool,
}

impl OrderSources {
    /// Returns the ids in the files, and those that the gateway has of the orders in `statement`.
    pub async fn load_order_ids(
        &self,
        network: &NetworkFiles,
        market: &Market,
        viewer: &Viewer,
        statement: &Statement,
    ) -> Result<OrderIds> {
        let mut order_ids = Vec::new();
        for path in &self.paths {
            order_ids.extend(read_order_ids(path)?);
        }
        if self.gateway_orders {
            let member =
                &market.get_member_by_account(&viewer.account).context("the account is not a member's")?.id;
            let client = network.connect_as_member(member).await?;
            retry_call(async || client.get_stream_head(member.clone(), statement.closing.height).await)
                .await?;
            for nullifiers in statement.list_order_nullifiers().chunks(MAX_NULLIFIERS_PER_CALL) {
                order_ids.extend(
                    retry_call(async || client.list_order_ids(member.clone(), nullifiers.to_vec()).await)
                        .await?,
                );
            }
        }
        let network_id = network.configuration.get_network_id();
        Ok(order_ids
            .into_iter()
            .map(|order_id| (viewer.compute_order_nullifier(network_id, &order_id), order_id))
            .collect())
    }
}

// The options that `statement` and `trade list` share.
#[derive(clap::Args)]
pub struct ReportArguments {
    #[command(flatten)]
    pub period: Period,
    #[command(flatten)]
    pub order_sources: OrderSources,
    #[command(flatten)]
    pub account: ViewerArguments,
    #[command(flatten)]
    pub format: OutputFormat,
}

#[derive(clap::Args)]
pub struct StatementArguments {
    /// The directory to create for the CSV and ISO 20022 files
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Also write a sese.025 for each bond line, and a camt.054 for each trade or payment that moved cash
    #[arg(long)]
    confirmations: bool,
    /// Also create this file, with mode 0600, for the next statement's --after-checkpoint
    #[arg(long, value_name = "FILE")]
    save_checkpoint: Option<PathBuf>,
    #[command(flatten)]
    report: ReportArguments,
}

pub async fn read_statement(
    network: &NetworkFiles,
    market: &Market,
    viewer: &Viewer,
    period: &Period,
) -> Result<Statement> {
    let (builder, _, is_market_behind) = read_period(network, market, viewer, period).await?;
    finish_statement(builder, market, is_market_behind)
}

/// Downloads, verifies and applies the account's receipts. Also returns the closing header, and whether `market` lacks an
/// update up to it.
async fn read_period<'a>(
    network: &NetworkFiles,
    market: &'a Market,
    viewer: &'a Viewer,
    period: &Period,
) -> Result<(StatementBuilder<'a>, Header, bool)> {
    let read_checkpoint = |path| Checkpoint::read_file(path, network.configuration.get_network_id());
    let checkpoint = period.after_checkpoint.as_deref().map(read_checkpoint).transpose()?;
    let mut ledger = network.connect_as_viewer(viewer).await?;
    let latest = ledger.read_latest_header().await?;
    if let Some(checkpoint) = &checkpoint {
        check_checkpoint(&mut ledger, checkpoint, &latest).await?;
    }
    let check_height = |name, height, max_height, bound| match height > max_height {
        true => Err(InvalidArgument::new(name, format!("height {height} is above {bound}, {max_height}"))),
        false => Ok(()),
    };
    let (mut opening_height, mut closing_height) =
        (period.after_height, period.height.unwrap_or(latest.height));
    check_height("--height", closing_height, latest.height, "the ledger's height")?;
    if let Some(date) = period.date {
        let mut search = DateSearch::new(date, period.height, latest.height);
        while let Some(height) = search.find_next_height() {
            let header = ledger.read_header(height).await?;
            search.record_date(market.get_report_date(
                ledger.get_configuration(),
                header.wall_time_ms,
                header.ledger_time_ms,
            ));
        }
        (opening_height, closing_height) =
            search.finish().map_err(|error| InvalidArgument::new("--date", error.to_string()))?;
    } else if period.is_balance_only {
        opening_height = closing_height;
    }
    match checkpoint.as_ref().map(|checkpoint| checkpoint.get_block().height) {
        Some(height) if period.date.is_some() => {
            check_height("--after-checkpoint", height, opening_height, "the last before the date")?
        }
        Some(height) => {
            check_height("--after-checkpoint", height, closing_height, "the closing height")?;
            opening_height = height;
        }
        None => check_height("--after-height", opening_height, closing_height, "the closing height")?,
    }
    let mut read_header = async |height| match height == latest.height {
        true => Ok(latest),
        false => ledger.read_header(height).await,
    };
    let closing_header = read_header(closing_height).await?;
    let closing = BlockTime { height: closing_height, wall_time_ms: closing_header.wall_time_ms };
    // Genesis has no time of its own, so a statement that starts there has that of the first block.
    let opening = BlockTime {
        height: opening_height,
        wall_time_ms: read_header(opening_height.max(1)).await?.wall_time_ms,
    };
    let mut builder = StatementBuilder::new(viewer, market, opening, closing)?;
    if let Some(checkpoint) = checkpoint {
        builder = builder.with_checkpoint(checkpoint)?;
    } else if opening_height > 0
        && !period.is_balance_only
        && ledger.read_record_count(Stream::Account(viewer.account), 0).await? >= MIN_SNAPSHOT_INTERVAL
        && let Some(snapshot) = read_wallet_snapshot(network, market, viewer, opening).await
    {
        builder = builder.with_wallet(snapshot.wallet, snapshot.first_sequence);
    }
    let (first_sequence, configuration) = (builder.get_next_sequence(), ledger.get_configuration().clone());
    ledger
        .visit_receipts(viewer.account, first_sequence, closing_height, |withheld_count, receipts| {
            (0..withheld_count).for_each(|_| builder.skip_record());
            builder.apply_receipts(receipts)?;
            Ok(ControlFlow::Continue(()))
        })
        .await?;
    let updates = configuration.list_changes().iter().filter(|certified| {
        certified.get_header().height <= closing_height
            && matches!(certified.get_change().action, ChangeAction::ChangeMarket { .. })
    });
    Ok((builder, closing_header, updates.count() > market.history.updates.len()))
}

/// Fails unless the ledger, whose last header is `latest`, has the closing block of `checkpoint`.
async fn check_checkpoint(ledger: &mut LedgerReader, checkpoint: &Checkpoint, latest: &Header) -> Result<()> {
    let (height, configuration) = (checkpoint.get_block().height, ledger.get_configuration().clone());
    if height <= latest.height
        && checkpoint.is_at_header(&ledger.read_header(height).await?, configuration.get_network_id())
    {
        return Ok(());
    }
    let cause = match Lineage::new(&configuration).find_shared_height(None)? {
        Some(shared_height) if shared_height < height => {
            format!("a recovery has discarded the blocks above height {shared_height}")
        }
        _ => format!("the ledger's height is {}", latest.height),
    };
    let reason = format!(
        "the ledger lacks its closing block at height {height}: {cause}. Use an earlier checkpoint, or --after-height"
    );
    Err(InvalidArgument::new("--after-checkpoint", reason).into())
}

/// Returns `None` unless this directory has the member's API key, and its gateway answers, has the `opening` block and has a
/// snapshot.
async fn read_wallet_snapshot(
    network: &NetworkFiles,
    market: &Market,
    viewer: &Viewer,
    opening: BlockTime,
) -> Option<WalletSnapshot> {
    let member = &market.get_member_by_account(&viewer.account)?.id;
    let client = network.connect_as_member(member).await.ok()?.with_call_timeout(GATEWAY_TIMEOUT);
    let read_snapshot = async {
        client.get_stream_head(member.clone(), opening.height).await?;
        // The gateway reads this from a ledger that has its own latest header.
        let (wall_time_ms, _) = client.get_block_times_ms(opening.height).await?;
        ensure!(wall_time_ms == opening.wall_time_ms, "it has another block at height {}", opening.height);
        Ok(client.read_wallet_snapshot(member.clone(), opening.height).await?)
    };
    read_snapshot.await.unwrap_or_else(|error| {
        vireo_commands::print_diagnostic!(
            "warning: reading the account's whole history, since its gateway gave no balances: {error}"
        );
        None
    })
}

/// Fails if a missing market update may explain a part of the statement, and warns of anything else that is unknown.
fn finish_statement(builder: StatementBuilder, market: &Market, is_market_behind: bool) -> Result<Statement> {
    const MISSING_UPDATE: &str = "this directory lacks a market update that the report needs; start the member's gateway and run \
                                  `vireo market fetch`, or put an operator's market-updates.json beside market.json";
    let statement = match builder.finish() {
        result @ Err(StatementError::UnknownAsset(_)) => result.context(MISSING_UPDATE)?,
        result => result?,
    };
    if statement.unreadable_note_count > 0 {
        vireo_commands::print_diagnostic!(
            "warning: no balance includes {} notes that their memos do not open",
            statement.unreadable_note_count
        );
    }
    let lines = statement.trades.iter().flat_map(|trade| &trade.lines);
    let unpriced_count = lines.filter(|line| line.pricing.is_none()).count();
    let mut accounts = (statement.trades.iter().map(|trade| trade.counterparty))
        .chain(statement.movements.iter().map(|movement| movement.counterparty))
        .chain(statement.obligations.iter().map(|obligation| obligation.counterparty))
        .chain([statement.account]);
    let is_named = |account| {
        market.get_member_by_account(&account).is_some()
            || market.issuers.iter().any(|issuer| issuer.account == account)
    };
    ensure!(!is_market_behind || (unpriced_count == 0 && accounts.all(is_named)), MISSING_UPDATE);
    if unpriced_count > 0 {
        vireo_commands::print_diagnostic!(
            "warning: {unpriced_count} trade lines have no price, principal or accrued interest, because these do \
             not explain their net amounts by the instruments in the market file"
        );
    }
    Ok(statement)
}

#[tokio::main]
pub async fn write_statement(arguments: StatementArguments) -> Result<()> {
    let (output_directory, report) = (&arguments.output, &arguments.report);
    if output_directory.exists()
        && !output_directory.read_dir().is_ok_and(|mut entries| entries.next().is_none())
    {
        let reason = format!("{} exists and is not an empty directory", output_directory.display());
        return Err(InvalidArgument::new("--output", reason).into());
    }
    if let Some(path) = arguments.save_checkpoint.as_ref().filter(|path| path.symlink_metadata().is_ok()) {
        return Err(
            InvalidArgument::new("--save-checkpoint", format!("{} already exists", path.display())).into()
        );
    }
    let network = report.account.network.load_network()?;
    let (market, viewer) = (network.load_market()?, report.account.load_viewer(&network)?);
    let (builder, closing_header, is_market_behind) =
        read_period(&network, &market, &viewer, &report.period).await?;
    let checkpoint = arguments.save_checkpoint.as_ref().map(|path| (path, builder.create_checkpoint()));
    let statement = finish_statement(builder, &market, is_market_behind)?;
    let order_ids = report.order_sources.load_order_ids(&network, &market, &viewer, &statement).await?;
    let file_count =
        write_statement_files(&statement, &market, &order_ids, arguments.confirmations, output_directory)?;
    if let Some((path, checkpoint)) = checkpoint {
        checkpoint.write_file(path, &closing_header, network.configuration.get_network_id())?;
    }

    let (account, balances) =
        (get_account_name(&market, &viewer.account), create_balance_table(&statement, &market)?);
    let Statement { opening, closing, .. } = statement;
    if report.format.json {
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
    report.format.print_table(balances, &["opening_height", "closing_height", "spendable"])
}
