//! Runs each instruction quorum's distributed key generation in the quorum's own processes.

use std::{
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use vireo_crypto::PublicKey;
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

use super::{
    Layout,
    ports::PortBlock,
    process::{Process, create_command, create_exit_error},
    spec::NodeId,
};

const KEY_GENERATION_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the group key of each of `quorums`, indexed by venue. Only the public key leaves a member's process.
pub(super) async fn generate_group_keys(
    executable: &Path,
    layout: &Layout,
    ports: &PortBlock,
    quorums: &[[PublicKey; VENUE_COMMITTEE_SIZE]],
) -> Result<Vec<PublicKey>> {
    let mut members = Vec::new();
    for (venue, quorum) in quorums.iter().enumerate() {
        let participants = quorum.map(|key| key.to_string()).join(",");
        for index in 0..VENUE_COMMITTEE_SIZE {
            let name = NodeId::Instruction(venue, index).to_string();
            let mut command = create_command(executable, "generate-key-share", layout, &name, true)?;
            command
                .args(["--participants", &participants])
                .stdin(ports.share_reservation()?)
                .stdout(Stdio::piped());
            members.push((name, Process::spawn(command)?));
        }
    }
    let deadline = Instant::now() + KEY_GENERATION_TIMEOUT;
    while let Some(name) = find_running_member(layout, &members)? {
        ensure!(
            Instant::now() < deadline,
            "{name} has not generated its key share in {KEY_GENERATION_TIMEOUT:?}"
        );
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
    members.chunks_mut(VENUE_COMMITTEE_SIZE).map(read_agreed_key).collect()
}

/// Returns a member that is still running, or an error if one has failed.
fn find_running_member<'a>(layout: &Layout, members: &'a [(String, Process)]) -> Result<Option<&'a str>> {
    let mut running_member = None;
    for (name, process) in members {
        if !process.has_exited() {
            running_member = Some(name.as_str());
        } else if !process.read_exit_status().is_some_and(|status| status.success()) {
            return Err(create_exit_error(layout, name, process).context("key generation has failed"));
        }
    }
    Ok(running_member)
}

fn read_agreed_key(members: &mut [(String, Process)]) -> Result<PublicKey> {
    let mut agreed_key = None;
    for (name, process) in members {
        let key = process
            .read_output()?
            .trim()
            .parse()
            .with_context(|| format!("{name} has printed no group key"))?;
        let expected_key = *agreed_key.get_or_insert(key);
        ensure!(key == expected_key, "{name} has generated group key {key}, but its peers {expected_key}");
    }
    agreed_key.context("the quorum has no member")
}
