//! `vireo issuer`: the commands of a custodian's or cash agent's operator.

mod book;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use serde_json::json;
use vireo_crypto::PublicKey;
use vireo_issuer::{IssuerClient, IssuerClientError};
use vireo_wallet::split_deposit;

use self::book::{MovementArguments, SupplyArguments, print_movements, reconcile_supply};
use crate::{
    connection::{NetworkArguments, NetworkFiles, get_operator_key_file, read_signing_key},
    member::terms::{AmountArguments, find_member, parse_id},
    output::{InvalidArgument, OutputFormat},
};

#[derive(clap::Subcommand)]
pub enum IssuerCommand {
    /// Credit a member with an amount that the issuer has received, and wait until the deposit is final
    Deposit(DepositArguments),
    /// Add collateral to a bond account, and wait until the top-up is final
    TopUpBond(TopUpArguments),
    /// As a bond account's owner, such as a retired venue, take back collateral, and wait until that is final
    WithdrawBond(WithdrawBondArguments),
    /// Show what is outstanding of each asset, and reconcile it with the issuer's own records
    Supply(SupplyArguments),
    /// List each deposit and withdrawal with its member, asset, amount and id, in ledger order
    Movements(MovementArguments),
}

#[derive(clap::Args)]
pub struct OperationArguments {
    /// Unique for the signer. One id takes effect once
    #[arg(long, value_parser = parse_id)]
    id: String,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct DepositArguments {
    /// The member to credit
    #[arg(long, value_name = "ID")]
    to: String,
    #[command(flatten)]
    amount: AmountArguments,
    #[command(flatten)]
    operation: OperationArguments,
}

#[derive(clap::Args)]
pub struct TopUpArguments {
    /// The name of a gateway or a challenger, venue-N, or the key of a bond account
    #[arg(long)]
    account: String,
    /// In the units of the genesis file's claim_bond
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    #[command(flatten)]
    operation: OperationArguments,
}

#[derive(clap::Args)]
pub struct WithdrawBondArguments {
    /// The bond account's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// In the units of the genesis file's claim_bond
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    #[command(flatten)]
    operation: OperationArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: IssuerCommand) -> Result<ExitCode> {
    let (OperationArguments { id, format, .. }, height) = match command {
        IssuerCommand::Deposit(DepositArguments { to, amount, operation }) => {
            let network = operation.network.load_network()?;
            let market = network.load_market()?;
            let member = find_member(&market, &to).map_err(|reason| InvalidArgument::new("--to", reason))?;
            let (asset, amount) = amount.parse_amount(&market)?;
            let notes =
                split_deposit(member.role, &asset, amount).into_iter().map(|note| (asset.clone(), note));
            let deposit = async |client: &IssuerClient| {
                client.deposit(&operation.id, &member.id, notes.collect()).await
            };
            let height = call_issuer(&network, deposit).await?;
            (operation, height)
        }
        IssuerCommand::TopUpBond(TopUpArguments { account, amount, operation }) => {
            let network = operation.network.load_network()?;
            let account = find_bond_account(&network, &account)?;
            let height = call_issuer(&network, async |client| {
                client.top_up_bond(&operation.id, account, amount).await
            })
            .await?;
            (operation, height)
        }
        IssuerCommand::WithdrawBond(WithdrawBondArguments { key, amount, operation }) => {
            let ledger = operation.network.load_network()?.connect_to_ledger().await?;
            let height = ledger.withdraw_bond(&read_signing_key(&key)?, &operation.id, amount).await?;
            (operation, height)
        }
        IssuerCommand::Supply(arguments) => return reconcile_supply(arguments).await,
        IssuerCommand::Movements(arguments) => return print_movements(arguments).await,
    };
    let text = format!("Operation {id:?} is final at height {height}");
    format.print_result(&json!({ "operation_id": id, "height": height }), &text).map(|()| ExitCode::SUCCESS)
}

async fn call_issuer<T>(
    network: &NetworkFiles,
    call: impl AsyncFnOnce(&IssuerClient) -> Result<T, IssuerClientError>,
) -> Result<T> {
    let issuer = network.endpoints.get_issuer();
    let operator_key = read_signing_key(get_operator_key_file(issuer)?)?;
    let client = IssuerClient::connect(operator_key, issuer.key, issuer.address.clone()).await?;
    let result = tokio::time::timeout(network.timeout, call(&client)).await.ok();
    Ok(result.with_context(|| {
        format!("the issuer did not answer within {:?}, and an operation may still apply; repeat the same command", network.timeout)
    })??)
}

fn find_bond_account(network: &NetworkFiles, name: &str) -> Result<PublicKey, InvalidArgument> {
    let venue =
        name.strip_prefix("venue-").and_then(|index| network.configuration.get_venue(index.parse().ok()?));
    let node = network.endpoints.get_node(name).ok().filter(|node| node.operator_key_file.is_some());
    (venue.map(|venue| venue.bond_account).or(node.map(|node| node.key)).or(name.parse().ok())).ok_or_else(
        || {
            InvalidArgument::new(
                "--account",
                format!("{name:?} is not a gateway, a challenger, a venue or a key"),
            )
        },
    )
}
