//! `vireo change`: propose, sign, submit and list the changes of a running network.

pub mod adoption;
mod listings;
mod market;
mod market_description;
mod proposal;
pub mod roll_schedule;
mod support_check;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vireo_ceremony::Layout;
use vireo_commands::change::{
    ChangeFile, SignArguments, describe_change, summarize_action, write_change_file,
};
use vireo_harness::network::Endpoints;
use vireo_market::{Market, MarketUpdate};
use vireo_market_sync::read_market;
use vireo_protocol::{Change, ChangeAction, Configuration, SignedChange, Submission};
use vireo_reports::{
    format_time,
    table::{Column, Table},
};
use vireo_runtime::{CHANGES_FILE, read_json, write_changes};

use self::{
    adoption::wait_for_earlier_trades,
    market::{MarketProposal, prepare_update, publish_update, read_signer_market},
    market_description::UpdateDescriber,
    proposal::Proposal,
    support_check::check_rules_support,
};
use crate::{
    connection::{NetworkArguments, NetworkFiles},
    output::{InvalidArgument, OutputFormat, check_absent, print_text},
};

#[derive(clap::Subcommand)]
pub enum ChangeCommand {
    /// Write the next change to a file, for the operators to sign
    Propose(ProposeArguments),
    /// Show what a change does, and add an operator's signature to its file. It needs no network
    Sign(SignArguments),
    /// Submit a signed change, and wait for its receipt
    Submit(SubmitArguments),
    /// Show the changes so far, and save their receipts in the network directory's changes.json
    List(ListArguments),
}

#[derive(clap::Args)]
pub struct ProposeArguments {
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(subcommand)]
    kind: ProposalKind,
}

#[derive(clap::Subcommand)]
enum ProposalKind {
    #[command(flatten)]
    Ledger(Proposal),
    #[command(flatten)]
    Market(MarketProposal),
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// One or more copies of the change, whose signatures are merged
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Adopt later rules although this node has not reported that it supports them. Unless it does, it stops
    #[arg(long = "without-node", value_name = "NAME")]
    exempt_nodes: Vec<String>,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

fn read_change_file(path: &Path) -> Result<(SignedChange, Option<MarketUpdate>)> {
    let ChangeFile { change, signatures, market_update, .. } = read_json(path)?;
    let digest = if let ChangeAction::ChangeMarket { digest } = change.action { Some(digest) } else { None };
    ensure!(
        digest == market_update.as_ref().map(MarketUpdate::compute_digest),
        "the market_update in {} is not the one that its change commits to",
        path.display()
    );
    Ok((SignedChange { change, signatures }, market_update))
}

fn describe_file(
    configuration: &Configuration,
    change: &Change,
    market_update: Option<&MarketUpdate>,
    market: Option<&Market>,
) -> String {
    let describe_update = |update| UpdateDescriber { configuration, market, update }.describe_update();
    describe_change(configuration, change) + &market_update.map(describe_update).unwrap_or_default()
}

/// Names the member whose account `change` freezes or unfreezes. The change itself has only the key.
fn describe_member(change: &Change, read_market: impl FnOnce() -> Option<Market>) -> String {
    let (ChangeAction::FreezeAccount { account } | ChangeAction::UnfreezeAccount { account }) = change.action
    else {
        return String::new();
    };
    let id = read_market().and_then(|market| Some(market.get_member_by_account(&account)?.id.to_string()));
    format!(
        "\n  {:<13} {}",
        "member",
        id.as_deref().unwrap_or("unknown: no market.json here lists the account")
    )
}

pub fn save_changes(network: &NetworkFiles) -> Result<()> {
    let NetworkFiles { layout, configuration, .. } = network;
    write_changes(&layout.get_genesis_file().with_file_name(CHANGES_FILE), configuration)?;
    // `endpoints.json` has the REST address and the token of each issuer's current node. A recovery can discard a replacement.
    let is_replaced = |&account| configuration.get_accounts().get_issuer_revision(account) > 0;
    if configuration.issuers.iter().any(is_replaced) || configuration.list_lossy_recoveries().next().is_some()
    {
        Endpoints::refresh_file(layout)?;
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: ChangeCommand) -> Result<()> {
    match command {
        ChangeCommand::Propose(arguments) => propose_change(arguments).await,
        ChangeCommand::Sign(arguments) => sign_change(arguments),
        ChangeCommand::Submit(arguments) => submit_change(arguments).await,
        ChangeCommand::List(arguments) => list_changes(arguments).await,
    }
}

async fn propose_change(ProposeArguments { output, network, kind }: ProposeArguments) -> Result<()> {
    check_absent(&output)?;
    let mut network = network.load_network()?;
    network.update_configuration().await?;
    save_changes(&network)?;
    roll_schedule::save_rolls(&network).await?;
    let ((action, addresses), update) = match kind {
        ProposalKind::Ledger(proposal) => (proposal.create_action(&network)?, None),
        ProposalKind::Market(proposal) => {
            let update = proposal.create_update(&network)?;
            ((ChangeAction::ChangeMarket { digest: update.compute_digest() }, Vec::new()), Some(update))
        }
    };
    let change = (network.configuration.create_change(action, addresses))
        .map_err(|error| InvalidArgument::new("change", error))?;
    let market = update.as_ref().map(|_| network.load_market()).transpose()?;
    let (description, threshold) = (
        describe_file(&network.configuration, &change, update.as_ref(), market.as_ref())
            + &describe_member(&change, || network.load_market().ok()),
        network.configuration.operators.threshold,
    );
    write_change_file(&output, SignedChange::new(change), update)?;
    print_text(&format!("{description}\nWrote {}, which {threshold} operators must sign", output.display()))
}

fn sign_change(arguments: SignArguments) -> Result<()> {
    let (file, (signed, update)) = (&arguments.file, read_change_file(&arguments.file)?);
    let (configuration, signing_key) = arguments.check_change(&signed)?;
    let market = update.as_ref().and_then(|_| read_signer_market(&arguments.genesis, &configuration));
    (update.iter().try_for_each(|update| match &market {
        Some(market) => market.check_proposal(update, configuration.get_rules()),
        None => update.check_plausibility(&Default::default()),
    }))
    .with_context(|| format!("{} is not a valid change of the market", file.display()))?;
    let description = describe_file(&configuration, &signed.change, update.as_ref(), market.as_ref())
        + &describe_member(&signed.change, || {
            read_market(&arguments.genesis.with_file_name(Layout::MARKET_FILE)).ok()
        });
    arguments.confirm_and_sign(&description, &signing_key, signed, update)
}

fn merge_change_files(files: &[PathBuf]) -> Result<(SignedChange, Option<MarketUpdate>)> {
    let (mut merged, update) = read_change_file(&files[0])?;
    for file in &files[1..] {
        let (signed, _) = read_change_file(file)?;
        ensure!(
            signed.change == merged.change,
            "{} and {} hold different changes",
            files[0].display(),
            file.display()
        );
        merged.signatures.extend(signed.signatures);
    }
    merged.signatures.sort_by_key(|signature| signature.operator);
    merged.signatures.dedup();
    Ok((merged, update))
}

/// Succeeds again for a change that the ledger already has, so that a retry is safe.
async fn submit_change(
    SubmitArguments { files, exempt_nodes, network, format }: SubmitArguments,
) -> Result<()> {
    let (mut network, (signed, update)) = (network.load_network()?, merge_change_files(&files)?);
    let (number, mut ledger) = (signed.change.number, network.update_configuration().await?);
    (network.configuration.check_signed_change(&signed))
        .with_context(|| format!("{} is invalid", files[0].display()))?;
    roll_schedule::save_rolls(&network).await?;
    if number > network.configuration.get_change_count() {
        check_rules_support(&network, &signed.change.action, &exempt_nodes).await?;
        wait_for_earlier_trades(&network, &mut ledger, &signed.change.action).await?;
    }
    let submission = match &update {
        Some(update) if number > network.configuration.get_change_count() => {
            Submission::StagedChange(Box::new(prepare_update(&network, &signed, update).await?))
        }
        _ => Submission::Change(Box::new(signed.clone())),
    };
    network.configuration = ledger.submit_change(number, &submission).await?;
    save_changes(&network)?;
    let certified = &network.configuration.list_changes()[number as usize - 1];
    ensure!(
        *certified.get_change() == signed.change,
        "another change has taken number {number}: {}; propose this one again",
        summarize_action(&certified.get_change().action)
    );
    if let Some(update) = update {
        let (stored_count, holder_count) = publish_update(&network, number, update).await?;
        vireo_commands::print_diagnostic!(
            "{stored_count} of the {holder_count} nodes that hold the market have stored the update"
        );
    }
    let height = certified.get_header().height;
    format.print_result(
        &json!({ "number": number, "height": height, "digest": signed.change.compute_digest() }),
        &format!("Change {number} is final at height {height}"),
    )
}

async fn list_changes(ListArguments { network, format }: ListArguments) -> Result<()> {
    let mut network = network.load_network()?;
    network.update_configuration().await?;
    save_changes(&network)?;
    roll_schedule::save_rolls(&network).await?;
    format.print_table(create_change_table(&network.configuration), &["digest"])
}

fn create_change_table(configuration: &Configuration) -> Table<'_> {
    let columns = [
        Column::Integer("number"),
        Column::Integer("height"),
        Column::Text("time"),
        Column::Integer("signatures"),
        Column::Text("change"),
        Column::Text("digest"),
    ];
    let rows = configuration.list_changes().iter().map(|certified| {
        let (SignedChange { change, signatures }, header) =
            (certified.get_signed_change(), certified.get_header());
        [
            change.number.to_string(),
            header.height.to_string(),
            format_time(header.wall_time_ms),
            signatures.len().to_string(),
            summarize_action(&change.action),
            change.compute_digest().to_string(),
        ]
    });
    Table::new(columns, rows)
}
