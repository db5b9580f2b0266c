//! Times `vireo audit` on the generated ledger, which has no proofs, so only its sequential part runs.

use std::{path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use vireo_audit::{ArchiveWriter, HistoryBlock};
use vireo_protocol::NetworkId;
use vireo_store::StoreReader;

/// The exit status of an audit in which no check failed, but heights lack their proofs.
const INCOMPLETE_STATUS: i32 = 3;

/// Audits the blocks up to each of `heights` in turn, with one state. GNU time measures each run.
pub fn measure_audits(
    executable: &Path,
    genesis_file: &Path,
    (network_id, reader): (NetworkId, &StoreReader),
    heights: [u64; 2],
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let archive_directory = directory.path().join("archive");
    let mut archive = ArchiveWriter::open(&archive_directory, network_id)?;
    for last_height in heights {
        let first_height = archive.get_height() + 1;
        for height in first_height..=last_height {
            let block = reader.read_block(height)?.context("the store lacks a block")?;
            archive.append_block(&HistoryBlock::new(block, None))?;
        }
        archive.sync()?;
        let mut command = Command::new("time");
        command.args(["--quiet", "--format", "%e s, peak %M KiB"]).arg(executable).arg("audit");
        command.arg(&archive_directory).arg("--genesis").arg(genesis_file);
        let output = command.arg("--state").arg(directory.path().join("state")).output()?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.code() == Some(INCOMPLETE_STATUS), "the audit has failed: {stderr}");
        println!("audit of heights {first_height} to {last_height}: {}", stderr.trim());
    }
    Ok(())
}
