//! `vireo history archive` and `vireo history status`.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vireo_audit::{ArchiveWriter, HistoryBlock, ProofGaps};
use vireo_commands::progress::create_progress_bar;
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{StopReason, limits::SETTLEMENT_NODE_COUNT};
use vireo_settlement::HistoryStatus;

use super::{
    history::list_ranges,
    source::{HistorySource, read_statuses},
};
use crate::{
    connection::{NetworkArguments, read_or_create_key},
    output::OutputFormat,
};

/// How often the archive is synced and acknowledged.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// The archive to create or continue. It shows no amount, price, asset or name
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Take the ledger's blocks from this other archive as far as it holds them, as after a recovery that discarded its end
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Read and acknowledge with this key, so that nodes that list it in archiver_keys delete their proofs. It is created
    /// if absent [default: only read, as a settlement node whose files are in the network's directory]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Keep running, and archive each new block. It may be stopped at any moment
    #[arg(long)]
    follow: bool,
    /// Archive a block without its proofs if all 16 nodes answer that they lack them
    #[arg(long)]
    allow_gaps: bool,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

struct Archiver {
    source: HistorySource,
    archive: ArchiveWriter,
    /// The key with which it acknowledges, if it does.
    public_key: Option<PublicKey>,
    allows_gaps: bool,
    gaps: ProofGaps,
    committed_at: Instant,
}

impl Archiver {
    fn fetch_next_block(&mut self) -> Result<HistoryBlock> {
        let height = self.archive.get_height() + 1;
        let block = self.source.read_block(height)?;
        if !block.has_all_proofs() {
            let node_count = self.source.client.count_responsive_nodes();
            if node_count < SETTLEMENT_NODE_COUNT {
                bail!(
                    "no node has supplied the proofs of height {height}, and only {node_count} of {SETTLEMENT_NODE_COUNT} answer"
                );
            }
            ensure!(
                self.allows_gaps,
                "no node holds the proofs of height {height} any more. Name an archive that has them with --archive, \
                 or pass --allow-gaps"
            );
            self.gaps.add_height(height);
        }
        Ok(block)
    }

    fn append_block(&mut self, block: &HistoryBlock) -> Result<()> {
        self.archive.append_block(block)?;
        if self.committed_at.elapsed() >= COMMIT_INTERVAL { self.commit_blocks() } else { Ok(()) }
    }

    /// The acknowledgement follows the sync, since the nodes then delete the other copies.
    fn commit_blocks(&mut self) -> Result<()> {
        self.archive.sync()?;
        if let Some(header) = self.public_key.and(self.archive.get_last_header()) {
            self.source.client.acknowledge_header(header);
        }
        self.committed_at = Instant::now();
        Ok(())
    }

    /// Returns only if the archive cannot be written, or the ledger cannot be followed any further.
    fn follow_ledger(&mut self) -> Result<()> {
        loop {
            match self.fetch_next_block() {
                Ok(block) => self.append_block(&block)?,
                Err(error) if error.is::<StopReason>() => return self.commit_blocks().and(Err(error)),
                Err(error) => {
                    vireo_commands::print_diagnostic!("warning: {error:#}");
                    self.commit_blocks()?;
                    thread::sleep(RETRY_INTERVAL);
                    self.source.client.read_statuses()?;
                }
            }
        }
    }

    fn archive_up_to(&mut self, last_height: u64) -> Result<()> {
        let progress_bar =
            create_progress_bar(last_height.saturating_sub(self.archive.get_height()), "blocks");
        while self.archive.get_height() < last_height {
            progress_bar.inc(1);
            let block = self.fetch_next_block().or_else(|error| self.commit_blocks().and(Err(error)))?;
            self.append_block(&block)?;
        }
        self.commit_blocks()
    }

    /// Also shows that the nodes have received the acknowledgements so far.
    fn warn_of_unknown_key(&mut self) -> Result<()> {
        let statuses = self.source.client.read_statuses()?;
        let node_count = statuses.iter().flatten().filter(|status| !status.is_archiver_known).count();
        if let Some(key) = self.public_key.filter(|_| node_count > 0) {
            vireo_commands::print_diagnostic!(
                "warning: {node_count} nodes do not list {key} in archiver_keys, and will keep their proofs"
            );
        }
        Ok(())
    }
}

pub fn run_archiver(arguments: ArchiveArguments) -> Result<()> {
    let ArchiveArguments { output, archive: other_directory, key_file, follow, allow_gaps, network, format } =
        arguments;
    let mut network = network.load_network()?;
    let signing_key = key_file
        .as_deref()
        .map(read_or_create_key)
        .transpose()?
        .map(|secret| SigningKey::from_secret(&secret));
    let archive = ArchiveWriter::open(&output, *network.configuration.get_network_id())
        .with_context(|| format!("cannot open the archive {}", output.display()))?;
    let first_height = archive.get_height() + 1;
    let mut archiver = Archiver {
        public_key: signing_key.as_ref().map(SigningKey::get_public_key),
        source: HistorySource::connect(&mut network, signing_key)?,
        archive,
        allows_gaps: allow_gaps,
        gaps: ProofGaps::default(),
        committed_at: Instant::now(),
    };
    if let Some(header) = archiver.archive.get_last_header() {
        archiver.source.require_header(header);
    }
    if let Some(directory) = other_directory {
        let other = archiver.source.open_archive(&directory)?;
        other.visit_blocks(first_height..=other.get_height(), |block| {
            if !block.has_all_proofs() {
                archiver.gaps.add_height(block.certified.certificate.header.height);
            }
            anyhow::Ok(archiver.archive.append_block(&block)?)
        })?;
        archiver.commit_blocks()?;
    }
    if follow {
        archiver.warn_of_unknown_key()?;
        vireo_commands::print_diagnostic!("Archiving to {} from height {first_height}.", output.display());
        return archiver.follow_ledger();
    }
    let last_height = archiver.source.read_latest_height()?;
    archiver.archive_up_to(last_height)?;
    archiver.warn_of_unknown_key()?;
    let (height, gaps) = (archiver.archive.get_height(), &archiver.gaps);
    let added_count = height + 1 - first_height;
    let mut text =
        format!("Added {added_count} heights to {}, which now ends at height {height}.", output.display());
    if gaps.count_heights() > 0 {
        text += &format!(" These LACK their proofs: {gaps}");
    }
    format.print_result(
        &json!({ "height": height, "added_height_count": added_count, "heights_without_proofs": list_ranges(gaps) }),
        &text,
    )
}

pub fn print_status(StatusArguments { network, format }: StatusArguments) -> Result<()> {
    let statuses = read_statuses(&mut network.load_network()?)?;
    let (mut rows, mut lines) =
        (Vec::new(), vec!["node   certified  receipts to   proofs to   pruned to".to_owned()]);
    for (index, status) in statuses.into_iter().enumerate() {
        let Some(HistoryStatus { certified_height, receipt_height, proof_height, pruned_height, .. }) =
            status
        else {
            rows.push(json!({ "index": index, "is_responsive": false }));
            lines.push(format!("{index:4}   no answer"));
            continue;
        };
        rows.push(json!({
            "index": index,
            "is_responsive": true,
            "certified_height": certified_height,
            "receipt_height": receipt_height,
            "proof_height": proof_height,
            "pruned_height": pruned_height,
        }));
        lines.push(format!(
            "{index:4} {certified_height:11} {receipt_height:12} {proof_height:11} {pruned_height:11}"
        ));
    }
    format.print_result(&rows, &lines.join("\n"))
}
