//! The checks before a start alone, which supersedes the data of both peers. They change no file.

use tokio::time::sleep;

use super::{
    RECOVERY_POLL_INTERVAL,
    directory::Directory,
    link::{Link, REQUEST_TIMEOUT},
    messages::{Request, Response},
    raft_log::has_raft_entries,
};
use crate::{GroupConfig, StorageError};

/// Fails if this replica has no data, or if a peer that has any answers within [`REQUEST_TIMEOUT`].
pub async fn check_start_alone(directory: &Directory, config: &GroupConfig) -> Result<(), StorageError> {
    // The logs trail the Raft log by up to a checkpoint.
    let mut has_data = directory.has_log_entries()?;
    for path in directory.list_raft_logs()? {
        has_data = has_data || has_raft_entries(&path)?;
    }
    if !has_data {
        return Err(StorageError::EmptyStartAlone { path: directory.config.data_directory.clone() });
    }
    let (link, mut receiver) = Link::start(config, None, Default::default(), Default::default()).await?;
    tokio::spawn(async move { while receiver.receive_event().await.is_some() {} });
    let wait_for_data = async |replica_index: u8| loop {
        if let Ok(Response::Position(position)) =
            link.send_request(replica_index, Request::GetPosition, REQUEST_TIMEOUT).await
            && (position.get_history().is_some() || position.has_unconverted_entries)
        {
            return replica_index;
        }
        sleep(RECOVERY_POLL_INTERVAL).await;
    };
    let [first, second] = config.list_peers();
    let replica_index = tokio::select! {
        index = wait_for_data(first) => index,
        index = wait_for_data(second) => index,
        () = sleep(REQUEST_TIMEOUT) => return Ok(()),
    };
    let address = config.replica_addresses[usize::from(replica_index)].clone();
    Err(StorageError::RunningPeer { replica_index, address })
}
