//! Runs each instruction quorum's distributed key generation in the quorum's own processes.

use std::{path::Path, time::Duration};

use anyhow::Result;
use vireo_ceremony::Plan;
use vireo_deployment::{Layout, PortBlock, Process, create_command, create_exit_error};

const SUBCOMMAND: &[&str] = &["ceremony", "generate-key-share"];
const KEY_GENERATION_TIMEOUT_SECONDS: u64 = 120;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns once every instruction node of `plan` has written its key share and its attestation.
pub(super) async fn generate_key_shares(
    executable: &Path,
    layout: &Layout,
    ports: &PortBlock,
    plan: &Plan,
) -> Result<()> {
    let mut members = Vec::new();
    for quorum in plan.venues.iter().map(|venue| &venue.instruction_nodes) {
        for name in quorum {
            let mut command = create_command(executable, SUBCOMMAND, layout, name, true)?;
            command
                .arg("--directory")
                .arg(layout.get_directory())
                .args(["--quorum", &quorum.join(",")])
                .args(["--timeout", &KEY_GENERATION_TIMEOUT_SECONDS.to_string()])
                .stdin(ports.share_reservation()?);
            members.push((name.as_str(), Process::spawn(command)?));
        }
    }
    while has_running_member(layout, &members)? {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Fails if a member has failed.
fn has_running_member(layout: &Layout, members: &[(&str, Process)]) -> Result<bool> {
    let mut is_running = false;
    for (name, process) in members {
        if !process.has_exited() {
            is_running = true;
        } else if !process.read_exit_status().is_some_and(|status| status.success()) {
            return Err(create_exit_error(layout, name, process).context("key generation has failed"));
        }
    }
    Ok(is_running)
}
