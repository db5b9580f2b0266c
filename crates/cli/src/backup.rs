//! The parts of `vireo backup create` and `restore` that handle plaintext.

use std::{collections::HashMap, error::Error, path::Path};

use anyhow::Result;
use vireo_gateway::api::{Controls, DealerLimits, MembersFile};
use vireo_protocol::NetworkId;
use vireo_replication::StorageConfig;
use vireo_reports::Viewer;
use vireo_runtime::{NodeConfig, Role, read_secret_json};

pub fn apply_raft_log(
    config: &NodeConfig,
    data_directory: &Path,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let storage_config = vireo_gateway::create_storage_config(data_directory, config.auction_byte_budget);
    let network_id = *config.load_configuration()?.get_network_id();
    let group = vireo_gateway::create_group_config(config, config.load_secret()?, network_id)?;
    Ok(vireo_replication::apply_raft_log(StorageConfig { group, ..storage_config })?)
}

pub fn check_data(config: &NodeConfig, data_directory: &Path) -> Result<()> {
    if config.role == Role::Gateway {
        vireo_gateway::check_log_segments(data_directory)?;
        vireo_fix::check_log_segments(data_directory)?;
    }
    Ok(())
}

pub fn prepare_data(config: &NodeConfig, data_directory: &Path, backup_time_ms: u64) -> Result<()> {
    check_data(config, data_directory)?;
    if config.role == Role::Gateway {
        let network_id = *config.load_configuration()?.get_network_id();
        vireo_gateway::abandon_open_orders(data_directory, network_id)?;
        vireo_fix::prepare_restored_log(data_directory, network_id, backup_time_ms)?;
        report_controls(config, data_directory, network_id)?;
        vireo_commands::print_diagnostic!(
            "Orders that were open at the backup are not sent again. The gateway reads newer kill switches and \
                 dealer limits from the settlement nodes. FIX sessions must log on with ResetSeqNumFlag."
        );
        if config.replica_index.is_some() {
            vireo_commands::print_diagnostic!(
                "This data counts only if both other replicas start on empty data directories, or if this one starts \
                 with `vireo node --start-alone`. Otherwise it is moved aside, and the replica fetches their data."
            );
        }
    }
    Ok(())
}

/// Names each member whose controls a backup brings back. The settlement nodes may have no newer copy of them.
fn report_controls(config: &NodeConfig, data_directory: &Path, network_id: NetworkId) -> Result<()> {
    // The members file may be restored after the data.
    let file = config.members_file.as_ref().and_then(|path| read_secret_json::<MembersFile>(path).ok());
    let members = file.into_iter().flat_map(|file| file.members);
    let ids = HashMap::<_, _>::from_iter(
        members.map(|member| (Viewer::from_seed(&member.seed).account, member.id)),
    );
    for (account, Controls { is_kill_switch_on, limits }) in
        vireo_gateway::read_stored_controls(data_directory, network_id)?
    {
        vireo_commands::print_diagnostic!(
            "The backup brings back the controls of {}: kill switch {}, {} limits. That member should review them",
            ids.get(&account).map_or(account.to_string(), ToString::to_string),
            if is_kill_switch_on { "on" } else { "off" },
            if limits == DealerLimits::default() { "default" } else { "own" }
        );
    }
    Ok(())
}
