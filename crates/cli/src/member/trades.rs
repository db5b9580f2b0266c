//! `vireo trade`: lists, challenges and discloses trades.

use anyhow::{Context, Result};
use serde_json::json;
use vireo_protocol::Nullifier;
use vireo_reports::create_blotter_table;

use super::{
    retry_call,
    statement::{ReportArguments, read_statement},
};
use crate::{audit::disclosure, connection::MemberArguments, output::OutputFormat};

/// The columns that a table leaves to `--json` and to the blotter file.
pub const BLOTTER_DETAIL_COLUMNS: [&str; 7] =
    ["reference", "trade_time", "settlement_date", "account", "principal", "mode", "accepted_height"];

#[derive(clap::Subcommand)]
pub enum TradeCommand {
    /// List an account's trades, pending claims included, as the ledger has them
    List(ReportArguments),
    /// Challenge pending claims. Each locks a challenge bond of the member's gateway, which is lost if the venue answers
    Challenge(ChallengeArguments),
    /// Write a file that opens one trade and its losing quotes, and nothing else, to a third party
    Disclose(disclosure::DiscloseArguments),
    /// Verify a disclosed trade offline, and show it
    Verify(disclosure::VerifyArguments),
}

#[derive(clap::Args)]
pub struct ChallengeArguments {
    /// The nullifier of each claim, as `vireo trade list` shows it
    #[arg(required = true, value_name = "NULLIFIER")]
    claims: Vec<Nullifier>,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[tokio::main]
pub async fn run_command(command: TradeCommand) -> Result<()> {
    match command {
        TradeCommand::List(arguments) => list_trades(arguments).await,
        TradeCommand::Challenge(arguments) => challenge_claims(arguments).await,
        TradeCommand::Disclose(arguments) => disclosure::disclose_trade(arguments).await,
        TradeCommand::Verify(arguments) => disclosure::verify_disclosure(arguments),
    }
}

async fn list_trades(arguments: ReportArguments) -> Result<()> {
    let ReportArguments { period, order_sources, account, format } = arguments;
    let network = account.network.load_network()?;
    let (market, viewer) = (network.load_market()?, account.load_viewer(&network)?);
    let statement = read_statement(&network, &market, &viewer, &period).await?;
    let order_ids = order_sources.load_order_ids(&network, &market, &viewer, &statement).await?;
    format.print_table(
        create_blotter_table(&viewer.account, &statement.trades, &market, &order_ids)?,
        &BLOTTER_DETAIL_COLUMNS,
    )
}

async fn challenge_claims(
    ChallengeArguments { mut claims, caller, format }: ChallengeArguments,
) -> Result<()> {
    claims.sort_unstable();
    claims.dedup();
    let client = caller.load_network()?.connect_as_operator(&caller.member).await?;
    retry_call(async || client.challenge_claims(claims.clone()).await).await.context(
        "the ledger did not store the challenges, which need a pending claim and a funded bond account",
    )?;
    let text = format!(
        "The ledger has stored {} challenges. One takes effect only if its claim is pending and unchallenged.",
        claims.len()
    );
    format.print_result(&json!({ "stored_challenges": claims }), &text)
}
