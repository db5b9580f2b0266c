//! Copies the leader's [`Cache`](crate::Cache) to a peer.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{
    link::{Link, REQUEST_TIMEOUT},
    messages::{Request, Response},
};

/// One request is in progress at a time, so this bounds what an entry waits for on the same connection.
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// Without new chunks, a request at this interval finds a peer that has restarted.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub async fn send_chunks(link: &Arc<Link>, peer_index: u8) -> Infallible {
    let mut previous_id = link.cache.get_last_id();
    loop {
        let is_connected = link.is_connected(peer_index);
        let chunks = link.cache.list_chunks_after(previous_id, MAX_REQUEST_BYTES);
        let request = Request::AppendChunks { previous_id, chunks };
        if is_connected
            && let Ok(Response::ChunksAppended { last_id }) =
                link.send_request(peer_index, request, REQUEST_TIMEOUT).await
        {
            previous_id = last_id;
            _ = timeout(PROBE_INTERVAL, link.cache.wait_for_chunk_after(last_id)).await;
        } else {
            sleep(RETRY_DELAY).await;
        }
    }
}
