//! The transfer of all logs, files and rows, in chunks, to a replica that needs entries which the Raft log no longer has.

use std::{
    fs::File,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use openraft::Snapshot;
use tokio::{
    sync::{Mutex, RwLock},
    task::spawn_blocking,
};
use vireo_lsm::{TABLES_DIRECTORY, list_tree_files, verify_tree};
use vireo_runtime::{SegmentView, TABLE_DIRECTORY, get_segment_path, measure_segment, sync_directory};

use super::{
    Raft,
    applier::Applier,
    directory::{Checkpoint, Directory, list_paths},
    link::{Link, RequestError},
    messages::{Refusal, Request, Response, SnapshotItem, SnapshotStep},
    store::Store,
    types::Vote,
};
use crate::StorageError;

const CHUNK_BYTES: usize = 1 << 20;
const MAX_PIPELINED_CHUNKS: usize = 4;
/// The receiver syncs at this spacing, which bounds what the last step has to sync.
const SYNC_SPACING_BYTES: u64 = 32 << 20;
/// These cover the receiver's disk. The first step deletes an earlier attempt, and the last one verifies everything.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
const FINISH_TIMEOUT: Duration = Duration::from_secs(300);

enum Source {
    Segment(SegmentView),
    File(Vec<u8>),
    TableFile { file: File, path: PathBuf, length: u64 },
}

impl Source {
    fn get_length(&self) -> u64 {
        match self {
            Self::Segment(view) => view.length,
            Self::File(content) => content.len() as u64,
            Self::TableFile { length, .. } => *length,
        }
    }

    fn read_chunk(&self, offset: u64) -> Result<Vec<u8>, StorageError> {
        Ok(match self {
            Self::Segment(view) => view.read_bytes(offset, CHUNK_BYTES)?,
            Self::File(content) => {
                content[offset as usize..content.len().min(offset as usize + CHUNK_BYTES)].to_vec()
            }
            Self::TableFile { file, path, length } => {
                let mut bytes = vec![0; CHUNK_BYTES.min((length - offset) as usize)];
                file.read_exact_at(&mut bytes, offset).map_err(StorageError::from_io(path))?;
                bytes
            }
        })
    }
}

fn capture_snapshot(store: &mut Store) -> Result<(Checkpoint, Vec<(SnapshotItem, Source)>), StorageError> {
    // The receiver would otherwise keep the segments of the deferred prunes.
    store.write_checkpoint()?;
    let (config, mut items) = (store.directory.config.clone(), Vec::new());
    for log in &config.logs {
        for view in store.streams.view_segments(log.name)? {
            items.push((
                SnapshotItem::Segment { log: log.name.into(), index: view.index },
                Source::Segment(view),
            ));
        }
    }
    for file in &config.files {
        let source = store.streams.read_file(file.name)?.map(Source::File);
        items.extend(source.map(|source| (SnapshotItem::File { name: file.name.into() }, source)));
    }
    for (name, file) in store.streams.table.open_files()? {
        let path = name.get_path(&config.data_directory.join(TABLE_DIRECTORY));
        let length = file.metadata().map_err(StorageError::from_io(&path))?.len();
        items.push((SnapshotItem::TableFile(name), Source::TableFile { file, path, length }));
    }
    Ok((store.get_checkpoint().clone(), items))
}

pub struct SnapshotSender {
    applier: Applier,
    /// Each transfer holds it for reading.
    transfers: RwLock<()>,
}

impl SnapshotSender {
    pub fn new(applier: Applier) -> Self {
        Self { applier, transfers: RwLock::default() }
    }

    /// A purge must wait meanwhile, or the receiver could need another snapshot after each one.
    pub fn is_sending(&self) -> bool {
        self.transfers.try_write().is_err()
    }

    /// Returns the peer's vote, which is `vote` if it has the snapshot.
    pub async fn send_snapshot(
        &self,
        link: &Arc<Link>,
        peer_index: u8,
        vote: Vote,
    ) -> Result<Vote, RequestError> {
        let transfer_id = rand::random();
        let send_step = |step, timeout| {
            link.send_request(peer_index, Request::Snapshot { vote, transfer_id, step }, timeout)
        };
        if let Response::HigherVote(vote) = send_step(SnapshotStep::Begin, STEP_TIMEOUT).await? {
            return Ok(vote);
        }
        let _transfer = self.transfers.read().await;
        let (checkpoint, items) = self.applier.call_store(capture_snapshot).await?;
        if !checkpoint.state.last_id.is_some_and(|id| vote.covers_entry(id)) {
            // This replica has meanwhile applied entries of a later leader.
            return Err(StorageError::SessionEnded.into());
        }
        tracing::info!(peer_index, last_id = ?checkpoint.state.last_id, "sending a snapshot");
        let mut responses = FuturesUnordered::new();
        for (item, source) in items {
            let source = Arc::new(source);
            for offset in (0..source.get_length().max(1)).step_by(CHUNK_BYTES) {
                if responses.len() == MAX_PIPELINED_CHUNKS {
                    responses.next().await.transpose()?;
                }
                let source = source.clone();
                // On the applier's thread, each chunk would wait for that thread's whole backlog.
                let bytes = spawn_blocking(move || source.read_chunk(offset))
                    .await
                    .map_err(|_| StorageError::Stopped)??;
                responses
                    .push(send_step(SnapshotStep::Chunk { item: item.clone(), offset, bytes }, STEP_TIMEOUT));
            }
        }
        while responses.next().await.transpose()?.is_some() {}
        match send_step(SnapshotStep::Finish(checkpoint), FINISH_TIMEOUT).await? {
            Response::Accepted => Ok(vote),
            Response::HigherVote(vote) => Ok(vote),
            _ => Err(RequestError::UnexpectedResponse),
        }
    }
}

#[derive(Default)]
pub struct SnapshotReceiver {
    /// The transfer that owns the incoming directory. A step holds the lock until it is done.
    transfer_id: Mutex<Option<u64>>,
}

impl SnapshotReceiver {
    pub async fn handle_step(
        &self,
        raft: &Raft,
        applier: &Applier,
        vote: Vote,
        transfer_id: u64,
        step: SnapshotStep,
    ) -> Result<Response, StorageError> {
        let mut current_id = self.transfer_id.lock().await;
        match step {
            SnapshotStep::Begin => {
                applier.call_store(|store| store.directory.reset_incoming()).await?;
                *current_id = Some(transfer_id);
            }
            _ if *current_id != Some(transfer_id) => return Ok(Response::Refused(Refusal::UnknownTransfer)),
            SnapshotStep::Chunk { item, offset, bytes } => {
                applier.call_store(move |store| write_chunk(&store.directory, &item, offset, &bytes)).await?;
            }
            SnapshotStep::Finish(checkpoint) => {
                *current_id = None;
                let response = install_snapshot(raft, applier, vote, checkpoint).await?;
                applier.call_store(|store| store.directory.remove_incoming()).await?;
                return Ok(response);
            }
        }
        Ok(Response::Accepted)
    }
}

async fn install_snapshot(
    raft: &Raft,
    applier: &Applier,
    vote: Vote,
    checkpoint: Checkpoint,
) -> Result<Response, StorageError> {
    let expected = checkpoint.clone();
    // Damage on the sender's disk must not replace this replica's data, or stop it.
    if let Err(error) =
        applier.call_store(move |store| Ok(verify_incoming(&store.directory, &expected))).await?
    {
        return Ok(Response::Refused(Refusal::InvalidSnapshot(error.to_string())));
    }
    let snapshot = Snapshot { meta: checkpoint.state.create_snapshot_meta(), snapshot: Some(checkpoint) };
    let response =
        raft.install_full_snapshot(vote.into(), snapshot).await.map_err(StorageError::from_raft)?;
    let own_vote = Vote::from(response.vote);
    Ok(if own_vote > vote { Response::HigherVote(own_vote) } else { Response::Accepted })
}

fn write_chunk(
    directory: &Directory,
    item: &SnapshotItem,
    offset: u64,
    bytes: &[u8],
) -> Result<(), StorageError> {
    let path = match item {
        SnapshotItem::Segment { log, index } => {
            get_segment_path(&directory.get_incoming_log_path(directory.config.find_log(log)?.name), *index)
        }
        SnapshotItem::File { name } => {
            directory.get_incoming_file_path(directory.config.find_file(name)?.name)
        }
        SnapshotItem::TableFile(name) => name.get_path(&directory.get_incoming_table_path()),
    };
    let write_bytes = || {
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        file.write_all_at(bytes, offset)?;
        if offset > 0 && offset.is_multiple_of(SYNC_SPACING_BYTES) { file.sync_data() } else { Ok(()) }
    };
    write_bytes().map_err(StorageError::from_io(&path))
}

/// Syncs the incoming directory, and checks each file's checksums and each log's end.
fn verify_incoming(directory: &Directory, checkpoint: &Checkpoint) -> Result<(), StorageError> {
    let open_and_sync = |path: &Path| {
        File::open(path).and_then(|file| file.sync_all().map(|()| file)).map_err(StorageError::from_io(path))
    };
    for (name, end) in &checkpoint.log_ends {
        let log_path = directory.get_incoming_log_path(directory.config.find_log(name)?.name);
        let (mut paths, mut last_segment) = (list_paths(&log_path)?, None);
        paths.sort();
        for path in paths {
            last_segment = Some((measure_segment(&path, open_and_sync(&path)?, false)?, path));
        }
        if last_segment != Some((end.offset.into(), get_segment_path(&log_path, end.segment_index))) {
            return Err(StorageError::from_damage(&log_path, format!("it does not end at {end:?}")));
        }
        sync_directory(&log_path).map_err(StorageError::from_io(&log_path))?;
    }
    let table_path = directory.get_incoming_table_path();
    verify_tree(&table_path)?;
    for name in list_tree_files(&table_path)? {
        open_and_sync(&name.get_path(&table_path))?;
    }
    for path in [table_path.join(TABLES_DIRECTORY), table_path] {
        sync_directory(&path).map_err(StorageError::from_io(&path))?;
    }
    let files_path = directory.get_incoming_file_path("");
    list_paths(&files_path)?.iter().try_for_each(|path| open_and_sync(path).map(drop))?;
    sync_directory(&files_path).map_err(StorageError::from_io(&files_path))
}
