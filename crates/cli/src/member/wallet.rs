//! `vireo wallet`: balances, payments, keys, and restoration from a seed.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use vireo_gateway::api::{ErrorCode, NewPayment, PaymentAction};
use vireo_market::Market;
use vireo_protocol::Event;
use vireo_reports::{
    AssetFormat, OrderIds, Viewer, create_balance_table, create_blotter_table, create_obligation_table,
    get_account_name,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};
use vireo_runtime::{read_key_file, write_key_file};

use super::{
    retry_call,
    statement::{Period, read_statement},
    terms::{AmountArguments, find_member, parse_id},
    trades::BLOTTER_DETAIL_COLUMNS,
};
use crate::{
    connection::{MemberArguments, NetworkArguments},
    output::{InvalidArgument, OutputFormat, check_absent, print_json, print_text},
};

#[derive(clap::Subcommand)]
pub enum WalletCommand {
    /// Show what is available, reserved for orders and quotes, and in escrow for pending claims and tendered obligations
    Balances(BalancesArguments),
    /// Pay another member, and wait until the payment is final
    Transfer(TransferArguments),
    /// Return an amount to its issuer, and wait until the withdrawal is final
    Withdraw(PaymentArguments),
    /// Rebuild every balance and pending claim from a seed and the settlement nodes, without a gateway
    Restore(RestoreArguments),
    /// Write the member's seed to a file. Whoever holds it can spend everything
    ExportSeed(ExportArguments),
    /// Write a key that opens all the member's past and future trades and payments, and cannot spend
    ExportViewingKey(ExportArguments),
}

#[derive(clap::Args)]
pub struct BalancesArguments {
    /// Wait until the balances include this ledger height [default: the latest]
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct PaymentArguments {
    /// Unique for the member. One id gives at most one payment
    #[arg(long, value_parser = parse_id)]
    id: String,
    #[command(flatten)]
    amount: AmountArguments,
    /// Text for the payee, such as the beneficiary of a withdrawal
    #[arg(long, default_value = "")]
    reference: String,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct TransferArguments {
    /// The member to pay
    #[arg(long, value_name = "ID")]
    to: String,
    #[command(flatten)]
    payment: PaymentArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A file of mode 0600 with the seed's 64 hexadecimal digits
    #[arg(long, value_name = "FILE")]
    seed_file: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to create, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    caller: MemberArguments,
}

#[tokio::main]
pub async fn run_command(command: WalletCommand) -> Result<()> {
    match command {
        WalletCommand::Balances(arguments) => print_balances(arguments).await,
        WalletCommand::Transfer(TransferArguments { to, payment }) => {
            let create_action = |market: &Market, amount| {
                let payee =
                    find_member(market, &to).map_err(|reason| InvalidArgument::new("--to", reason))?;
                Ok(PaymentAction::Transfer { payee: payee.id.clone(), amount })
            };
            submit_payment(payment, create_action).await
        }
        WalletCommand::Withdraw(payment) => {
            submit_payment(payment, |_, amount| Ok(PaymentAction::Withdraw { amount })).await
        }
        WalletCommand::Restore(arguments) => restore_wallet(arguments).await,
        WalletCommand::ExportSeed(ExportArguments { output, caller }) => {
            check_absent(&output)?;
            write_key_file(&output, &caller.load_network()?.read_member_seed(&caller.member)?)?;
            print_text(&format!("Wrote the seed of {} to {}", caller.member, output.display()))
        }
        WalletCommand::ExportViewingKey(ExportArguments { output, caller }) => {
            check_absent(&output)?;
            Viewer::from_seed(&caller.load_network()?.read_member_seed(&caller.member)?)
                .write_file(&output)?;
            print_text(&format!("Wrote the viewing key of {} to {}", caller.member, output.display()))
        }
    }
}

async fn print_balances(BalancesArguments { min_height, caller, format }: BalancesArguments) -> Result<()> {
    let network = caller.load_network()?;
    let (market, client) = (network.load_market()?, network.connect_as_member(&caller.member).await?);
    let min_height = match min_height {
        Some(min_height) => min_height,
        None => network.connect_to_ledger().await?.read_latest_header().await?.height,
    };
    let balances = retry_call(async || client.get_balances(caller.member.clone(), min_height).await).await?;
    if balances.unreadable_note_count > 0 {
        vireo_commands::print_diagnostic!(
            "warning: no balance includes {} notes that their memos do not open",
            balances.unreadable_note_count
        );
    }
    let columns = [
        Text("asset"),
        Decimal("available"),
        Decimal("reserved"),
        Decimal("outgoing"),
        Decimal("incoming"),
        Integer("note_count"),
        Integer("height"),
    ];
    let rows = balances.assets.iter().map(|balance| {
        let asset = AssetFormat::from_asset(&market, &balance.asset)?;
        Ok([
            asset.name.clone(),
            asset.format_amount(balance.available),
            asset.format_amount(balance.reserved),
            asset.format_amount(balance.outgoing),
            asset.format_amount(balance.incoming),
            balance.note_count.to_string(),
            balances.complete.height.to_string(),
        ])
    });
    format.print_table(Table::new(columns, rows.collect::<Result<Vec<_>>>()?), &["note_count", "height"])
}

async fn submit_payment(
    PaymentArguments { id, amount, reference, caller, format }: PaymentArguments,
    create_action: impl FnOnce(&Market, u64) -> Result<PaymentAction>,
) -> Result<()> {
    let network = caller.load_network()?;
    let market = network.load_market()?;
    let (asset, amount) = amount.parse_amount(&market)?;
    let payment =
        NewPayment { payment_id: id.clone(), asset, action: create_action(&market, amount)?, reference };
    let client = network.connect_as_member(&caller.member).await?;
    let result =
        retry_call(async || client.submit_payment(caller.member.clone(), payment.clone()).await).await;
    let receipt = result.map_err(|error| match error.code {
        ErrorCode::Timeout => anyhow::anyhow!(
            "payment {id:?} is not final after {:?} and may still apply; repeat the same command for its outcome",
            network.timeout
        ),
        _ => error.into(),
    })?;
    let mut configuration = network.configuration.clone();
    let addresses = network.endpoints.create_address_book();
    vireo_runtime::fetch_epoch(&mut configuration, receipt.get_header(), addresses, network.timeout).await?;
    receipt.verify(&configuration, &mut rand::rng())?;
    let (Event::PaymentApplied(effects), height) = (receipt.get_event(), receipt.get_header().height) else {
        anyhow::bail!("the gateway's receipt for payment {id:?} is not that of a payment");
    };
    format.print_result(
        &json!({ "payment_id": id, "height": height, "nullifier": effects.nullifier }),
        &format!("Payment {id:?} is final at height {height}"),
    )
}

async fn restore_wallet(RestoreArguments { seed_file, network, format }: RestoreArguments) -> Result<()> {
    let (network, viewer) = (network.load_network()?, Viewer::from_seed(&read_key_file(&seed_file)?));
    let market = network.load_market()?;
    if market.get_member_by_account(&viewer.account).is_none() {
        vireo_commands::print_diagnostic!(
            "warning: the seed in {} is not that of any member in the market file",
            seed_file.display()
        );
    }
    let mut statement = read_statement(&network, &market, &viewer, &Period::for_latest_balances()).await?;
    statement.holdings.retain(|_, holding| holding.closing + holding.incoming > 0);

    let (account, height, order_ids) =
        (get_account_name(&market, &viewer.account), statement.closing.height, OrderIds::new());
    let balances = create_balance_table(&statement, &market)?.remove_columns(&[
        "opening",
        "credits",
        "debits",
        "closing",
        "opening_height",
        "closing_height",
    ]);
    let claims = create_blotter_table(&viewer.account, &statement.trades, &market, &order_ids)?;
    let obligations = create_obligation_table(&statement, &market, &order_ids)?;
    if format.json {
        return print_json(&json!({
                   "account": account,
                   "height": height,
                   "balances": balances.into_json_rows(),
                   "pending_claims": claims.into_json_rows(),
        "open_obligations": obligations.into_json_rows(),
                   "unreadable_note_count": statement.unreadable_note_count,
               }));
    }
    print_text(&format!("Restored {account} at height {height}\n"))?;
    format.print_table(balances, &[])?;
    if !statement.obligations.is_empty() {
        print_text(&format!("\nOpen obligations: {}", statement.obligations.len()))?;
        format.print_table(obligations, &["order_id", "reference", "final_height"])?;
    }
    print_text(&format!("\nPending claims: {}", statement.trades.len()))?;
    if statement.trades.is_empty() { Ok(()) } else { format.print_table(claims, &BLOTTER_DETAIL_COLUMNS) }
}
