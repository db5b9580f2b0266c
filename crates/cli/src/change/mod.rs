//! `vireo change`: propose, sign, submit and list the changes of a running network.

mod description;
mod proposal;

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use vireo_protocol::{Change, Configuration, OperatorSignature, SignedChange};
use vireo_reports::{
    format_time,
    table::{Column, Table},
};
use vireo_runtime::{CHANGES_FILE, read_json, write_changes, write_json};

use self::{
    description::{describe_change, summarize_action},
    proposal::Proposal,
};
use crate::{
    audit::GenesisArgument,
    connection::{NetworkArguments, NetworkFiles, read_signing_key},
    output::{InvalidArgument, OutputFormat, check_absent, print_text},
};

const CHANGE_FILE_VERSION: u32 = 1;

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
    proposal: Proposal,
}

#[derive(clap::Args)]
pub struct SignArguments {
    file: PathBuf,
    /// The operator's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    /// Sign without asking for confirmation
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// One or more copies of the change, whose signatures are merged
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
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

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeFile {
    version: u32,
    change: Change,
    signatures: Vec<OperatorSignature>,
}

fn read_change_file(path: &Path) -> Result<SignedChange> {
    let ChangeFile { version, change, signatures } = read_json(path)?;
    ensure!(
        version == CHANGE_FILE_VERSION,
        "{} has version {version}, expected {CHANGE_FILE_VERSION}",
        path.display()
    );
    Ok(SignedChange { change, signatures })
}

fn write_change_file(path: &Path, SignedChange { change, signatures }: SignedChange) -> Result<()> {
    Ok(write_json(path, &ChangeFile { version: CHANGE_FILE_VERSION, change, signatures })?)
}

fn save_changes(network: &NetworkFiles) -> Result<()> {
    Ok(write_changes(&network.layout.get_genesis_file().with_file_name(CHANGES_FILE), &network.genesis)?)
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

async fn propose_change(ProposeArguments { output, network, proposal }: ProposeArguments) -> Result<()> {
    check_absent(&output)?;
    let mut network = network.load_network()?;
    network.update_configuration().await?;
    save_changes(&network)?;
    let (action, addresses) = proposal.create_action(&network)?;
    let change = (network.genesis.create_change(action, addresses))
        .map_err(|error| InvalidArgument::new("change", error))?;
    let (description, threshold) =
        (describe_change(&network.genesis, &change), network.genesis.operators.threshold);
    write_change_file(&output, SignedChange::new(change))?;
    print_text(&format!("{description}\nWrote {}, which {threshold} operators must sign", output.display()))
}

fn sign_change(SignArguments { file, key, genesis, yes }: SignArguments) -> Result<()> {
    let (configuration, mut signed) = (genesis.load_genesis()?, read_change_file(&file)?);
    let (number, change_count) = (signed.change.number, configuration.get_change_count());
    ensure!(
        signed.change.network_id != *configuration.get_network_id() || number <= change_count + 1,
        "change {number} follows changes that the {CHANGES_FILE} beside the genesis file lacks, as it has \
         {change_count}; `vireo change list` writes that file"
    );
    (configuration.check_next_change(&signed.change))
        .with_context(|| format!("{} is not a valid next change", file.display()))?;
    let signing_key = read_signing_key(&key)?;
    let (operator, threshold) = (signing_key.get_public_key(), configuration.operators.threshold);
    if !configuration.operators.keys.contains(&operator) {
        return Err(InvalidArgument::new("--key", format!("{operator} is not an operator's key")).into());
    }
    print_text(&describe_change(&configuration, &signed.change))?;
    if !yes {
        eprint!("Type yes to sign: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim().eq_ignore_ascii_case("yes"), "the change was not signed");
    }
    signed.add_signature(&signing_key);
    let signature_count = signed.signatures.len();
    write_change_file(&file, signed)?;
    print_text(&format!("Signed. {} has {signature_count} of {threshold} signatures", file.display()))
}

fn merge_change_files(files: &[PathBuf]) -> Result<SignedChange> {
    let mut merged = read_change_file(&files[0])?;
    for file in &files[1..] {
        let signed = read_change_file(file)?;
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
    Ok(merged)
}

/// Succeeds again for a change that the ledger already has, so that a retry is safe.
async fn submit_change(SubmitArguments { files, network, format }: SubmitArguments) -> Result<()> {
    let (mut network, signed) = (network.load_network()?, merge_change_files(&files)?);
    let (number, mut ledger) = (signed.change.number, network.update_configuration().await?);
    (network.genesis.check_signed_change(&signed))
        .with_context(|| format!("{} is invalid", files[0].display()))?;
    network.genesis = ledger.submit_change(&signed).await?;
    save_changes(&network)?;
    let certified = &network.genesis.list_changes()[number as usize - 1];
    ensure!(
        *certified.get_change() == signed.change,
        "another change has taken number {number}: {}; propose this one again",
        summarize_action(&certified.get_change().action)
    );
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
    format.print_table(create_change_table(&network.genesis), &["digest"])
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
