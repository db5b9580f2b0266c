//! `vireo history export` and `vireo audit`.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Write},
    path::{self, Path, PathBuf},
    process::ExitCode,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tempfile::NamedTempFile;
use vireo_audit::{
    ArchiveReader, AuditError, AuditReport, Auditor, HistoryBlock, HistoryReader, HistoryWriter, ProofGaps,
};
use vireo_commands::progress::create_progress_bar;
use vireo_crypto::SigningKey;
use vireo_protocol::{NetworkId, limits::SETTLEMENT_QUORUM};
use vireo_reports::format_time;
use vireo_runtime::{raise_open_file_limit, sync_directory};

use super::{
    GenesisArgument,
    archive::{ArchiveArguments, StatusArguments, print_status, run_archiver},
    source::HistorySource,
};
use crate::{
    connection::{NetworkArguments, read_or_create_key},
    output::{InvalidArgument, OutputFormat, check_absent},
};

/// The exit status of an audit in which no check failed, but some heights lack their proofs.
const INCOMPLETE_STATUS: u8 = 3;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Subcommand)]
pub enum HistoryCommand {
    /// Copy every certified block and its proofs to an archive, so that the nodes may delete those proofs
    Archive(ArchiveArguments),
    /// Write every certified block and its proofs to one file
    Export(ExportArguments),
    /// Show up to which height each settlement node holds the receipts and its share of the proofs
    Status(StatusArguments),
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to create. It shows no amount, price, asset or name
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// End at this ledger height [default: the latest]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<u64>,
    /// Take the ledger's blocks from this archive as far as it holds them, and only the later ones from the nodes
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Read with this key, which the nodes must list in auditor_keys. It is created if absent [default: read as a
    /// settlement node whose files are in the network's directory]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct AuditArguments {
    /// A file from `vireo history export`, or a directory from `vireo history archive`
    #[arg(value_name = "HISTORY")]
    file: PathBuf,
    /// Keep the audit's state here, so that the next run verifies only later blocks [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    #[command(flatten)]
    genesis: GenesisArgument,
    #[command(flatten)]
    format: OutputFormat,
}

pub(super) fn list_ranges(gaps: &ProofGaps) -> Vec<[u64; 2]> {
    gaps.ranges.iter().map(|range| [*range.start(), *range.end()]).collect()
}

pub fn run_command(command: HistoryCommand) -> Result<()> {
    raise_open_file_limit()?;
    match command {
        HistoryCommand::Archive(arguments) => run_archiver(arguments),
        HistoryCommand::Export(arguments) => export_history(arguments),
        HistoryCommand::Status(arguments) => print_status(arguments),
    }
}

fn export_history(
    ExportArguments { output, height, archive: mut archive_directory, key_file, network, format }: ExportArguments,
) -> Result<()> {
    check_absent(&output)?;
    let mut network = network.load_network()?;
    let signing_key =
        key_file.as_deref().map(read_or_create_key).transpose()?.as_ref().map(SigningKey::from_secret);
    let (network_id, mut source) =
        (*network.configuration.get_network_id(), HistorySource::connect(&mut network, signing_key)?);
    let latest_height = source.read_latest_height()?;
    let open_archive = |source: &mut HistorySource, directory: Option<&Path>| {
        directory.map(|directory| source.open_archive(directory)).transpose()
    };
    let mut archive = open_archive(&mut source, archive_directory.as_deref())?;
    let last_height = height.unwrap_or(latest_height);
    if last_height > latest_height {
        let reason = format!("{last_height} is above the ledger's height, {latest_height}");
        return Err(InvalidArgument::new("--height", reason).into());
    }

    let describe_failure = || format!("cannot write {}", output.display());
    let output_path = path::absolute(&output)?;
    let output_directory = output_path.parent().unwrap_or(&output_path);
    let mut file = NamedTempFile::new_in(output_directory).with_context(describe_failure)?;
    let mut buffer = BufWriter::with_capacity(BUFFER_BYTES, file.as_file_mut());
    let mut writer =
        HistoryWriter::new(&mut buffer, network_id, last_height).with_context(describe_failure)?;
    let (mut gaps, progress_bar) = (ProofGaps::default(), create_progress_bar(last_height, "blocks"));
    let mut write_block = |block: HistoryBlock| {
        progress_bar.inc(1);
        if !block.has_all_proofs() {
            gaps.add_height(block.certified.certificate.header.height);
        }
        writer.write_block(&block).with_context(describe_failure)
    };
    let mut height = 1;
    while height <= last_height {
        if let Some(archive) = archive.take().filter(|archive| archive.get_height() >= height) {
            let archived_height = archive.get_height().min(last_height);
            archive.visit_blocks(height..=archived_height, &mut write_block)?;
            height = archived_height + 1;
            continue;
        }
        let (block, node_count) = (source.read_block(height)?, source.client.count_responsive_nodes());
        if !block.has_all_proofs() {
            // The nodes prune what a running archiver has added since the archive was opened.
            archive = open_archive(&mut source, archive_directory.as_deref())?
                .filter(|archive| archive.get_height() >= height);
            if archive.is_some() {
                continue;
            }
            // No archiver extends it past this gap, so it is not opened for each later one.
            archive_directory = None;
        }
        ensure!(
            block.has_all_proofs() || node_count >= SETTLEMENT_QUORUM,
            "no node has supplied the proofs of height {height}, and only {node_count} answer"
        );
        write_block(block)?;
        height += 1;
    }
    buffer.flush().and_then(|()| buffer.get_ref().sync_all()).with_context(describe_failure)?;
    drop((buffer, progress_bar));
    let byte_count = file.persist_noclobber(&output).with_context(describe_failure)?.metadata()?.len();
    sync_directory(output_directory).with_context(describe_failure)?;

    let proofs = match gaps.count_heights() {
        0 => "Every height has its proofs.".to_owned(),
        count => format!(
            "{count} heights LACK their proofs, which no node that answers holds: {gaps}. If they are archived, pass --archive."
        ),
    };
    format.print_result(
        &json!({ "height": last_height, "byte_count": byte_count, "heights_without_proofs": list_ranges(&gaps) }),
        &format!("Wrote heights 1-{last_height} to {} ({byte_count} bytes). {proofs}", output.display()),
    )
}

/// The first block of `input` is the one at `first_height`.
fn audit_stream(
    auditor: Auditor,
    network_id: NetworkId,
    input: impl Read + Send,
    first_height: u64,
) -> Result<AuditReport, AuditError> {
    let history = HistoryReader::new(BufReader::with_capacity(BUFFER_BYTES, input), network_id)?;
    let progress_bar = create_progress_bar(history.get_block_count(), "blocks");
    auditor.audit_history(history.with_first_height(first_height), |height| progress_bar.set_position(height))
}

/// Audits the history file that the archive in `directory` would export, without writing that file.
fn audit_archive(auditor: Auditor, network_id: NetworkId, directory: &Path) -> Result<AuditReport> {
    let (archive, (input, output)) = (ArchiveReader::open(directory, network_id)?, io::pipe()?);
    let first_height = auditor.get_report().last_header.height.max(1);
    let export = thread::spawn(move || {
        let mut writer = HistoryWriter::new(output, network_id, archive.get_height())?;
        archive.visit_blocks(first_height..=archive.get_height(), |block| {
            anyhow::Ok(writer.write_block(&block)?)
        })
    });
    match (
        audit_stream(auditor, network_id, input, first_height),
        export.join().expect("the export does not panic"),
    ) {
        // A failed export truncates the stream, and a violation closes it.
        (Err(AuditError::History(_)) | Ok(_), Err(error)) => Err(error),
        (result, _) => Ok(result?),
    }
}

pub fn run_audit(AuditArguments { file, state, genesis, format }: AuditArguments) -> Result<ExitCode> {
    let (configuration, started_at) = (genesis.load_configuration()?, Instant::now());
    let input = File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
    raise_open_file_limit()?;
    let temporary_directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let auditor = Auditor::open(&configuration, state.as_deref().unwrap_or(temporary_directory.path()))?;
    let (earlier_report, network_id) = (auditor.get_report().clone(), *configuration.get_network_id());
    let report = if file.is_dir() {
        audit_archive(auditor, network_id, &file)
    } else {
        audit_stream(auditor, network_id, input, 1).map_err(Into::into)
    };
    let report = report.with_context(|| format!("{} is NOT verified", file.display()))?;
    let (seconds, header) = (started_at.elapsed().as_secs_f64(), &report.last_header);
    let is_complete = report.proof_gaps.ranges.is_empty();
    let json = json!({
        "verdict": if is_complete { "verified" } else { "incomplete" },
        "network_id": configuration.get_network_id(),
        "height": header.height,
        "resumed_height": earlier_report.last_header.height,
        "time": format_time(header.wall_time_ms),
        "trade_count": report.trade_count,
        "challenged_claim_count": report.challenged_claim_count,
        "rejected_claim_count": report.rejected_claim_count,
        "payment_count": report.payment_count,
        "verified_submission_count": report.verified_submission_count,
        "nullifier_count": report.nullifier_count,
        "bond_total": report.bond_total.to_string(),
        "heights_without_proofs": list_ranges(&report.proof_gaps),
        "unproved_trade_count": report.unproved_trade_count,
        "seconds": seconds,
    });
    format.print_result(&json, &describe_report(&report, &earlier_report, seconds))?;
    Ok(if is_complete { ExitCode::SUCCESS } else { INCOMPLETE_STATUS.into() })
}

fn describe_report(report: &AuditReport, earlier_report: &AuditReport, seconds: f64) -> String {
    let (height, gap_count) = (report.last_header.height, report.proof_gaps.count_heights());
    let verdict = match gap_count {
        0 => "VERIFIED: every height has its proofs, and no check failed.".to_owned(),
        _ => format!(
            "INCOMPLETE: no check failed, but {gap_count} heights with {} trades lack proofs, and rest on the \
             settlement committee's signatures alone: {}",
            report.unproved_trade_count, report.proof_gaps
        ),
    };
    let lines = [
        format!("history       {height} blocks up to {}", format_time(report.last_header.wall_time_ms)),
        format!(
            "contents      {} trades ({} challenged, {} rejected), {} payments",
            report.trade_count,
            report.challenged_claim_count,
            report.rejected_claim_count,
            report.payment_count
        ),
        format!("certificates  {height} valid, in one chain from genesis"),
        format!("submissions   {} with valid signatures and proofs", report.verified_submission_count),
        format!("execution     {} blocks executed again, with the certified result", height - gap_count),
        format!("nullifiers    {}, each consumed once", report.nullifier_count),
        format!(
            "netting       {} trades booked, {} sets settled",
            report.booked_trade_count, report.settled_set_count
        ),
        format!("supply        of {} assets equals their notes and escrows", report.asset_count),
        format!("bonds         conserved at every height, {} at the end", report.bond_total),
        format!(
            "this run      {} blocks after height {}, in {seconds:.2} s, {:.0} trades/s",
            height - earlier_report.last_header.height,
            earlier_report.last_header.height,
            (report.trade_count - earlier_report.trade_count) as f64 / seconds
        ),
        verdict,
    ];
    lines.join("\n")
}
