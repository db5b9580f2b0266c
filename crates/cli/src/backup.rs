//! The parts of `vireo backup create` and `restore` that handle plaintext.

use std::path::Path;

use anyhow::Result;
use vireo_runtime::{NodeConfig, Role};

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
        vireo_commands::print_diagnostic!(
            "Orders that were open at the backup are not sent again. The gateway reads newer kill switches and \
                 dealer limits from the settlement nodes. FIX sessions must log on with ResetSeqNumFlag."
        );
    }
    Ok(())
}
