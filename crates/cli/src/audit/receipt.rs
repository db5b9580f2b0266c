//! `vireo receipt`: the proof of one ledger event, as a file.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use vireo_audit::{read_receipt_file, write_receipt_file};
use vireo_crypto::PublicKey;
use vireo_protocol::{Event, Nullifier, Receipt, TradeReference, limits::SETTLEMENT_NODE_COUNT};
use vireo_reports::{Viewer, format_time};

use super::{GenesisArgument, describe_missing_changes};
use crate::{
    connection::{NetworkFiles, ViewerArguments},
    output::{OutputFormat, check_absent, print_text},
};

#[derive(clap::Subcommand)]
pub enum ReceiptCommand {
    /// Write the latest receipt of a trade or a payment. It shows no amount, price, asset or name
    Export(ExportArguments),
    /// Verify a receipt offline, and show what it proves
    Verify(VerifyArguments),
}

/// Names a trade or a payment of an account.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Subject {
    /// The id of one of the account's own orders
    #[arg(long, value_name = "ID")]
    order: Option<String>,
    /// The id of one of the account's own transfers or withdrawals
    #[arg(long, value_name = "ID")]
    payment: Option<String>,
    /// The nullifier of any of its trades or payments, as in a blotter or in movements.csv
    #[arg(long)]
    nullifier: Option<Nullifier>,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    subject: Subject,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    account: ViewerArguments,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    #[command(flatten)]
    format: OutputFormat,
}

struct EventSummary {
    name: &'static str,
    /// Whether the event is the last that changes anything for its nullifier.
    is_final: bool,
    nullifier: Option<Nullifier>,
    /// Each with its role.
    accounts: Vec<(&'static str, PublicKey)>,
}

fn summarize_event(event: &Event) -> EventSummary {
    let summarize_trade = |name, is_final, reference: &TradeReference| EventSummary {
        name,
        is_final,
        nullifier: Some(reference.nullifier),
        accounts: vec![("client", reference.client), ("dealer", reference.dealer)],
    };
    let summarize_operation = |name, is_final, nullifier: &Nullifier, accounts| EventSummary {
        name,
        is_final,
        nullifier: Some(*nullifier),
        accounts,
    };
    let summarize_ledger_event =
        |name, is_final| EventSummary { name, is_final, nullifier: None, accounts: Vec::new() };
    match event {
        Event::TradeSettled(effects) => summarize_trade("trade_settled", true, &effects.reference),
        Event::ClaimAccepted { effects, .. } => summarize_trade("claim_accepted", false, &effects.reference),
        Event::ClaimChallenged { reference, .. } => summarize_trade("claim_challenged", false, reference),
        Event::ClaimDefended { reference, .. } => summarize_trade("claim_defended", false, reference),
        Event::ClaimSettled { reference, .. } => summarize_trade("claim_settled", true, reference),
        Event::ClaimRejected { reference, .. } => summarize_trade("claim_rejected", true, reference),
        Event::InstructionRefused { reference, .. } => {
            summarize_trade("instruction_refused", false, reference)
        }
        Event::PaymentApplied(effects) => {
            let payees = effects.payouts.iter().map(|payout| ("payee", payout.owner));
            let accounts = [("sender", effects.sender)].into_iter().chain(payees).collect();
            summarize_operation("payment_applied", true, &effects.nullifier, accounts)
        }
        Event::BondChanged { nullifier, account, .. } => {
            summarize_operation("bond_changed", true, nullifier, vec![("account", *account)])
        }
        Event::OperationRefused { nullifier, account, .. } => {
            summarize_operation("operation_refused", false, nullifier, vec![("account", *account)])
        }
        Event::ConfigurationChanged(_) => summarize_ledger_event("configuration_changed", true),
        Event::BatchExecuted { .. } => summarize_ledger_event("batch_executed", false),
        Event::WindowsStarted { .. } => summarize_ledger_event("windows_started", false),
    }
}

impl Subject {
    /// Returns the subject's receipts in ledger order, of which there is at least one. Refusals are left out.
    ///
    /// It adds the changes up to their heights to the configuration of `network`.
    pub async fn read_receipts(
        &self,
        network: &mut NetworkFiles,
        viewer: &Viewer,
    ) -> Result<Vec<Arc<Receipt>>> {
        let network_id = network.configuration.get_network_id();
        let order = self.order.as_ref().map(|id| viewer.compute_order_nullifier(network_id, id));
        let payment = self.payment.as_ref().map(|id| viewer.compute_payment_nullifier(network_id, id));
        let nullifier = order.or(payment).or(self.nullifier).expect("clap requires one of the three");
        let is_selected = |receipt: &&Arc<Receipt>| match receipt.get_event() {
            Event::InstructionRefused { .. } | Event::OperationRefused { .. } => false,
            event => summarize_event(event).nullifier == Some(nullifier),
        };
        let mut ledger = network.connect_as_viewer(viewer).await?;
        let (height, mut receipts) = (ledger.read_latest_header().await?.height, Vec::new());
        network.configuration = ledger.get_configuration().clone();
        let collect_receipts = |_, batch: &[Arc<Receipt>]| {
            receipts.extend(batch.iter().filter(is_selected).cloned());
            Ok(())
        };
        ledger.visit_receipts(viewer.account, 0, height, collect_receipts).await?;
        ensure!(
            !receipts.is_empty(),
            "up to height {height}, the account has no trade or payment with this id or nullifier"
        );
        Ok(receipts)
    }
}

pub fn run_command(command: ReceiptCommand) -> Result<()> {
    match command {
        ReceiptCommand::Export(arguments) => export_receipt(arguments),
        ReceiptCommand::Verify(arguments) => verify_receipt(arguments),
    }
}

#[tokio::main]
async fn export_receipt(ExportArguments { subject, output, account }: ExportArguments) -> Result<()> {
    check_absent(&output)?;
    let mut network = account.network.load_network()?;
    let viewer = account.load_viewer(&network)?;
    let receipts = subject.read_receipts(&mut network, &viewer).await?;
    let receipt = receipts.last().expect("there is at least one");
    write_receipt_file(&output, receipt, &network.configuration)?;
    let EventSummary { name, is_final, .. } = summarize_event(receipt.get_event());
    let (finality, height) = (if is_final { "final" } else { "not yet final" }, receipt.get_header().height);
    print_text(&format!(
        "Wrote the receipt of {name} ({finality}) at height {height} to {}",
        output.display()
    ))
}

fn verify_receipt(VerifyArguments { file, genesis, format }: VerifyArguments) -> Result<()> {
    let mut configuration = genesis.load_configuration()?;
    let receipt = read_receipt_file(&file, &mut configuration)?;
    let network_id = configuration.get_network_id();
    receipt.verify(&configuration, &mut rand::rng()).map_err(|error| {
        let summary = describe_missing_changes(&file, &error)
            .unwrap_or_else(|| format!("{} is NOT a valid receipt of network {network_id}", file.display()));
        anyhow!(error).context(summary)
    })?;
    let EventSummary { name, is_final, nullifier, accounts } = summarize_event(receipt.get_event());
    let (height, time) = (receipt.get_header().height, format_time(receipt.get_header().wall_time_ms));
    let signers: Vec<_> = receipt.certificate.signatures.iter().map(|(index, _)| index).collect();
    let mut lines = vec![
        format!("Valid: signed by {} of {SETTLEMENT_NODE_COUNT} settlement nodes", signers.len()),
        format!("event      {name} ({})", if is_final { "final" } else { "NOT final" }),
        format!("height     {height} ({time})"),
        format!("network    {network_id}"),
    ];
    lines.extend(nullifier.map(|nullifier| format!("nullifier  {nullifier}")));
    lines.extend(accounts.iter().map(|(role, account)| format!("{role:<10} {account}")));
    let accounts: Vec<_> =
        accounts.iter().map(|(role, account)| json!({ "role": role, "account": account })).collect();
    let json = json!({
        "event": name,
        "is_final": is_final,
        "height": height,
        "time": time,
        "network_id": network_id,
        "nullifier": nullifier,
        "accounts": accounts,
        "signers": signers,
    });
    format.print_result(&json, &lines.join("\n"))
}
