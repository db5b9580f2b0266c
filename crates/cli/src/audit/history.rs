//! `vireo history export` and `vireo audit`.

use std::{
    fs::File,
    io::{BufReader, BufWriter, Write},
    path::{self, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Context, Result};
use serde_json::json;
use tempfile::NamedTempFile;
use vireo_audit::{Archives, AuditReport, HistoryReader, HistoryWriter, ProofGaps, audit_history};
use vireo_reports::format_time;
use vireo_runtime::{Role, raise_open_file_limit};
use vireo_settlement::ARCHIVE_DIRECTORY;

use super::GenesisArgument;
use crate::{
    connection::NetworkArguments,
    output::{InvalidArgument, OutputFormat, check_absent},
};

/// The exit status of an audit in which no check failed, but some heights lack their proofs.
const INCOMPLETE_STATUS: u8 = 3;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Subcommand)]
pub enum HistoryCommand {
    /// Write every certified block, with the consensus blocks and submissions that the nodes' archives hold
    Export(ExportArguments),
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to create. It shows no amount, price, asset or name
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// End at this ledger height [default: the latest]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<u64>,
    /// A settlement node's data/archive directory, or a copy. Repeat the option for each [default: those in --network]
    #[arg(long = "archive", value_name = "DIR")]
    archives: Vec<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct AuditArguments {
    /// A file from `vireo history export`
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    #[command(flatten)]
    format: OutputFormat,
}

fn list_ranges(gaps: &ProofGaps) -> Vec<[u64; 2]> {
    gaps.ranges.iter().map(|range| [*range.start(), *range.end()]).collect()
}

#[tokio::main]
pub async fn run_command(HistoryCommand::Export(arguments): HistoryCommand) -> Result<()> {
    let ExportArguments { output, height, mut archives, network, format } = arguments;
    check_absent(&output)?;
    raise_open_file_limit()?;
    let network = network.load_network()?;
    let (network_id, mut ledger) = (*network.genesis.get_network_id(), network.connect_to_ledger().await?);
    let latest_height = ledger.read_latest_header().await?.height;
    let last_height = height.unwrap_or(latest_height);
    if last_height > latest_height {
        let reason = format!("{last_height} is above the ledger's height, {latest_height}");
        return Err(InvalidArgument::new("--height", reason).into());
    }
    if archives.is_empty() {
        let nodes = network.endpoints.nodes.iter().filter(|node| node.role == Role::Settlement);
        archives
            .extend(nodes.map(|node| network.layout.get_data_directory(&node.name).join(ARCHIVE_DIRECTORY)));
    }
    let (archives, errors) = Archives::scan_directories(&archives, &network_id);
    for error in errors {
        eprintln!("warning: an archive is unreadable in whole or in part: {:#}", anyhow::Error::from(error));
    }

    let describe_failure = || format!("cannot write {}", output.display());
    let output_path = path::absolute(&output)?;
    let mut file =
        NamedTempFile::new_in(output_path.parent().unwrap_or(&output_path)).with_context(describe_failure)?;
    let mut buffer = BufWriter::with_capacity(BUFFER_BYTES, file.as_file_mut());
    let mut writer =
        HistoryWriter::new(&mut buffer, network_id, last_height).with_context(describe_failure)?;
    let (mut written_height, mut gaps) = (0, ProofGaps::default());
    while written_height < last_height {
        let blocks = ledger.read_blocks(written_height + 1).await?;
        for (block, height) in blocks.into_iter().zip(written_height + 1..=last_height) {
            let block = archives.complete_block(block);
            if !block.has_all_proofs() {
                gaps.add_height(height);
            }
            writer.write_block(&block).with_context(describe_failure)?;
            written_height = height;
        }
    }
    buffer.flush().and_then(|()| buffer.get_ref().sync_all()).with_context(describe_failure)?;
    drop(buffer);
    let byte_count = file.persist_noclobber(&output).with_context(describe_failure)?.metadata()?.len();

    let proofs = match gaps.count_heights() {
        0 => "Every height has its proofs.".to_owned(),
        count => format!("{count} heights LACK their proofs, which no archive holds: {gaps}"),
    };
    format.print_result(
        &json!({ "height": last_height, "byte_count": byte_count, "heights_without_proofs": list_ranges(&gaps) }),
        &format!("Wrote heights 1-{last_height} to {} ({byte_count} bytes). {proofs}", output.display()),
    )
}

pub fn run_audit(AuditArguments { file, genesis, format }: AuditArguments) -> Result<ExitCode> {
    let (genesis, started_at) = (genesis.load_genesis()?, Instant::now());
    let input = File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let audit = || {
        let history =
            HistoryReader::new(BufReader::with_capacity(BUFFER_BYTES, input), *genesis.get_network_id())?;
        audit_history(&genesis, history)
    };
    let report = audit().with_context(|| format!("{} is NOT verified", file.display()))?;
    let (seconds, header) = (started_at.elapsed().as_secs_f64(), &report.last_header);
    let is_complete = report.proof_gaps.ranges.is_empty();
    let json = json!({
        "verdict": if is_complete { "verified" } else { "incomplete" },
        "network_id": genesis.get_network_id(),
        "height": header.height,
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
    format.print_result(&json, &describe_report(&report, seconds))?;
    Ok(if is_complete { ExitCode::SUCCESS } else { INCOMPLETE_STATUS.into() })
}

fn describe_report(report: &AuditReport, seconds: f64) -> String {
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
        format!("bonds         conserved at every height, {} at the end", report.bond_total),
        format!("time          {seconds:.2} s, {:.0} trades/s", report.trade_count as f64 / seconds),
        verdict,
    ];
    lines.join("\n")
}
