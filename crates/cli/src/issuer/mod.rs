//! `vireo issuer`: the commands of a custodian's or cash agent's operator.

mod book;
mod deposits;
mod distributions;

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use serde_json::json;
use vireo_crypto::PublicKey;
use vireo_issuer::IssuerClient;
use vireo_protocol::Nullifier;
use vireo_runtime::Role;

use self::{
    book::{MovementArguments, SupplyArguments, print_movements, read_supplies, reconcile_supply},
    deposits::{DepositArguments, submit_deposits},
    distributions::{BondArguments, CouponArguments, announce_distribution, print_distributions},
};
use crate::{
    connection::{NetworkArguments, NetworkFiles, get_operator_key_file, read_signing_key},
    member::terms::parse_id,
    output::{InvalidArgument, OutputFormat},
};

#[derive(clap::Subcommand)]
pub enum IssuerCommand {
    /// Credit a member with an amount that the issuer has received, or many from a file, and wait until that is final
    Deposit(DepositArguments),
    /// Add collateral to a bond account, and wait until the top-up is final
    TopUpBond(TopUpArguments),
    /// As a bond account's owner, such as a retired venue, take back collateral, and wait until that is final
    WithdrawBond(WithdrawBondArguments),
    /// Show what is outstanding of each asset, and reconcile it with the issuer's own records
    Supply(SupplyArguments),
    /// List each deposit and withdrawal with its member, asset, amount and id, in ledger order
    Movements(MovementArguments),
    /// Record that the issuer pays a pending withdrawal out
    ApproveWithdrawal(DecisionArguments),
    /// Refund a pending withdrawal to its member
    RejectWithdrawal(DecisionArguments),
    /// Pay one coupon of a bond to every holder, including those that claim it later
    PayCoupon(CouponArguments),
    /// From its maturity on, exchange every holding of a bond for cash at par, and pay its last coupon
    Redeem(BondArguments),
    /// Show how far each announced coupon and the redemption of a bond are paid, and a corrected bond's unannounced coupons
    Distributions(BondArguments),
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
pub struct DecisionArguments {
    /// The withdrawal's nullifier, from `vireo issuer movements --status pending`
    #[arg(value_name = "NULLIFIER")]
    withdrawal: Nullifier,
    /// Text for the member, such as the reference of the payout or the reason for the rejection
    #[arg(long, default_value = "")]
    reference: String,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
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
    match command {
        IssuerCommand::Deposit(arguments) => submit_deposits(arguments).await?,
        IssuerCommand::TopUpBond(TopUpArguments { account, amount, operation }) => {
            let mut network = operation.network.load_network()?;
            if account.starts_with("venue-") {
                network.read_reported_changes().await?;
            }
            let account = find_bond_account(&network, &account)?;
            let height =
                connect_to_issuer(&network).await?.top_up_bond(&operation.id, account, amount).await?;
            print_operation(operation.format, &operation.id, height)?;
        }
        IssuerCommand::WithdrawBond(WithdrawBondArguments { key, amount, operation }) => {
            let ledger = operation.network.load_network()?.connect_to_ledger().await?;
            let height = ledger.withdraw_bond(&read_signing_key(&key)?, &operation.id, amount).await?;
            print_operation(operation.format, &operation.id, height)?;
        }
        IssuerCommand::Supply(arguments) => return reconcile_supply(arguments).await,
        IssuerCommand::Movements(arguments) => print_movements(arguments).await?,
        IssuerCommand::ApproveWithdrawal(arguments) => decide_withdrawal(arguments, true).await?,
        IssuerCommand::RejectWithdrawal(arguments) => decide_withdrawal(arguments, false).await?,
        IssuerCommand::PayCoupon(CouponArguments { date, bond }) => {
            announce_distribution(bond, Some(date)).await?
        }
        IssuerCommand::Redeem(bond) => announce_distribution(bond, None).await?,
        IssuerCommand::Distributions(bond) => print_distributions(bond).await?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_operation(format: OutputFormat, id: &str, height: u64) -> Result<()> {
    let text = format!("Operation {id:?} is final at height {height}");
    format.print_result(&json!({ "operation_id": id, "height": height }), &text)
}

async fn decide_withdrawal(arguments: DecisionArguments, is_approved: bool) -> Result<()> {
    let DecisionArguments { withdrawal, reference, network, format } = arguments;
    let network = network.load_network()?;
    let client = connect_to_issuer(&network).await?;
    read_supplies(&network, &client).await?;
    let height = client.decide_withdrawal(withdrawal, is_approved, reference).await?;
    let status = if is_approved { "approved" } else { "rejected" };
    let text = format!("Withdrawal {withdrawal} is {status} at height {height}");
    format.print_result(&json!({ "nullifier": withdrawal, "status": status, "height": height }), &text)
}

async fn connect_to_issuer(network: &NetworkFiles) -> Result<IssuerClient> {
    let issuer = network.endpoints.get_issuer();
    let operator_key = read_signing_key(get_operator_key_file(issuer)?)?;
    let client = IssuerClient::connect(operator_key, issuer.key, issuer.address.clone()).await?;
    Ok(client.with_call_timeout(network.timeout))
}

fn find_bond_account(network: &NetworkFiles, name: &str) -> Result<PublicKey, InvalidArgument> {
    let venue =
        name.strip_prefix("venue-").and_then(|index| network.configuration.get_venue(index.parse().ok()?));
    let node = network
        .endpoints
        .get_node(name)
        .ok()
        .filter(|node| matches!(node.role, Role::Gateway | Role::Challenger | Role::Issuer));
    (venue.map(|venue| venue.bond_account).or(node.map(|node| node.key)).or(name.parse().ok())).ok_or_else(
        || {
            InvalidArgument::new(
                "--account",
                format!("{name:?} is not a gateway, a challenger, a venue or a key"),
            )
        },
    )
}
