//! `vireo receipt`: the proof of one ledger event, as a file.

use std::{ops::ControlFlow, path::PathBuf, sync::Arc};

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use vireo_audit::{
    ReceiptDocument, SettlementReceipt, SettlementReceiptError, read_receipt_file, write_receipt_file,
};
use vireo_crypto::PublicKey;
use vireo_protocol::{Event, NettingSet, Nullifier, Receipt, TradeReference, limits::SETTLEMENT_NODE_COUNT};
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
    let summarize_set = |name, is_final, set: &NettingSet| {
        let accounts = vec![("tenderer", set.tenderer), ("counterparty", set.counterparty)];
        summarize_operation(name, is_final, &set.compute_id(), accounts)
    };
    match event {
        Event::TradeBooked(effects) => summarize_trade("trade_booked", false, &effects.reference),
        Event::SetTendered(tendered) => summarize_set("set_tendered", false, &tendered.set),
        Event::SetSettled(set) => summarize_set("set_settled", true, set),
        Event::SetCancelled(set) => summarize_set("set_cancelled", true, set),
        Event::SetReleased { released, .. } => summarize_set("set_released", true, &released.set),
        Event::NettingApplied(effects) => summarize_operation(
            "netting_applied",
            true,
            &effects.nullifier,
            vec![("account", effects.account)],
        ),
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

/// Returns whether `event` tenders or ends the obligation that `receipts` have booked and perhaps tendered.
fn continues_obligation(receipts: &[Arc<Receipt>], event: &Event) -> bool {
    let (Some(Event::TradeBooked(effects)), Some(latest)) =
        (receipts.first().map(|receipt| receipt.get_event()), receipts.last())
    else {
        return false;
    };
    match event {
        Event::SetTendered(tendered) => {
            let digest = effects.compute_obligation_reference().digest;
            tendered.references.iter().any(|reference| reference.digest == digest)
        }
        Event::SetSettled(set) | Event::SetCancelled(set) => latest.get_event().find_set() == Some(&**set),
        _ => false,
    }
}

/// Returns the proof of the last of a subject's `receipts`, or that of its booking if it is netted and has not settled.
fn create_document(receipts: &[Arc<Receipt>]) -> ReceiptDocument {
    let (first, last) = (&receipts[0], &receipts[receipts.len() - 1]);
    let Event::TradeBooked(booked) = first.get_event() else { return ReceiptDocument::Event(last.clone()) };
    let settlement = match receipts.iter().rev().nth(1).map(|receipt| receipt.get_event()) {
        Some(Event::SetTendered(tendered)) => SettlementReceipt::new(booked, tendered, last.clone()),
        _ => None,
    };
    settlement.map_or_else(
        || ReceiptDocument::Event(first.clone()),
        |settlement| ReceiptDocument::Settlement(settlement.into()),
    )
}

fn summarize_document(document: &ReceiptDocument) -> EventSummary {
    match document {
        ReceiptDocument::Event(receipt) => summarize_event(receipt.get_event()),
        ReceiptDocument::Settlement(settlement) => EventSummary {
            name: "obligation_settled",
            is_final: true,
            nullifier: Some(settlement.obligation.nullifier),
            accounts: vec![("client", settlement.client), ("dealer", settlement.dealer)],
        },
    }
}

impl Subject {
    /// Returns the subject's receipts in ledger order, of which there is at least one. Refusals are left out.
    /// Those of a netted trade include each tender of its obligation, and its end.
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
        let is_selected = |receipts: &[Arc<Receipt>], event: &Event| match event {
            Event::InstructionRefused { .. } | Event::OperationRefused { .. } => false,
            event => {
                summarize_event(event).nullifier == Some(nullifier) || continues_obligation(receipts, event)
            }
        };
        let mut ledger = network.connect_as_viewer(viewer).await?;
        let (height, mut receipts) = (ledger.read_latest_header().await?.height, Vec::new());
        network.configuration = ledger.get_configuration().clone();
        let first_sequence = ledger.locate_nullifier(viewer.account, nullifier, height).await?;
        let collect_receipts = |_, batch: &[Arc<Receipt>]| {
            for receipt in batch {
                if is_selected(&receipts, receipt.get_event()) {
                    receipts.push(receipt.clone());
                }
            }
            let is_final =
                receipts.last().is_some_and(|receipt| summarize_event(receipt.get_event()).is_final);
            Ok(if is_final { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        };
        ledger.visit_receipts(viewer.account, first_sequence, height, collect_receipts).await?;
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
    let document = create_document(&receipts);
    write_receipt_file(&output, &document, &network.configuration)?;
    let EventSummary { name, is_final, .. } = summarize_document(&document);
    let finality = match receipts.last().map(|receipt| receipt.get_event()) {
        _ if is_final => "final",
        Some(Event::SetCancelled(_)) => "since cancelled",
        _ => "not yet final",
    };
    let height = document.get_receipt().get_header().height;
    print_text(&format!(
        "Wrote the receipt of {name} ({finality}) at height {height} to {}",
        output.display()
    ))
}

fn verify_receipt(VerifyArguments { file, genesis, format }: VerifyArguments) -> Result<()> {
    let mut configuration = genesis.load_configuration()?;
    let document = read_receipt_file(&file, &mut configuration)?;
    let receipt = document.get_receipt();
    let network_id = configuration.get_network_id();
    document.verify(&configuration).map_err(|error| {
        let advice = match &error {
            SettlementReceiptError::Receipt(error) => describe_missing_changes(&file, error),
            _ => None,
        };
        let summary = advice
            .unwrap_or_else(|| format!("{} is NOT a valid receipt of network {network_id}", file.display()));
        anyhow!(error).context(summary)
    })?;
    let EventSummary { name, is_final, nullifier, accounts } = summarize_document(&document);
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
