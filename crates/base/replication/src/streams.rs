//! The open logs and files, which are all that one replica stores, and the state machine of three.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_runtime::{
    Log, LogEntry, LogError, LogOptions, LogPosition, LogReader, Rows, SegmentView, read_bytes,
    write_private_file,
};

use crate::{LogSpec, Retention, StorageConfig, StorageError, table::Table};

/// A start truncates each log, and applies the later operations again. Any other operation must therefore be idempotent.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Operation {
    Append { log: Arc<str>, entry: Vec<u8>, retention_key: u64 },
    Prune { log: Arc<str>, below_retention_key: u64 },
    WriteFile { file: Arc<str>, content: Vec<u8> },
    PutRows(Arc<Rows>),
}

impl Operation {
    pub fn get_content_bytes(&self) -> usize {
        match self {
            Self::Append { entry: content, .. } | Self::WriteFile { content, .. } => content.len(),
            Self::Prune { .. } => 0,
            Self::PutRows(rows) => rows.iter().map(|(key, value)| key.len() + value.len()).sum(),
        }
    }
}

struct Stream {
    spec: LogSpec,
    log: Log,
    /// The highest key of a prune, which waits for [`Streams::delete_obsolete_segments`].
    below_retention_key: u64,
    has_unflushed_entries: bool,
    /// When this replica received the last entry, or else opened the log.
    receipt_time: Instant,
}

pub(crate) struct Streams {
    config: Arc<StorageConfig>,
    streams: Vec<Stream>,
    pub table: Table,
}

impl Streams {
    pub fn open(config: Arc<StorageConfig>) -> Result<Self, StorageError> {
        let open_stream = |&spec: &LogSpec| {
            let is_archive = matches!(spec.retention, Retention::Newest { .. });
            let first_recovered_position = is_archive.then_some(LogPosition::MAX);
            let options = LogOptions { segment_bytes: spec.segment_bytes, first_recovered_position };
            let log =
                Log::open_with(config.data_directory.join(spec.name), options, |_| Ok::<_, LogError>(()))?;
            Ok(Stream {
                spec,
                log,
                below_retention_key: 0,
                has_unflushed_entries: false,
                receipt_time: Instant::now(),
            })
        };
        let streams = config.logs.iter().map(open_stream).collect::<Result<_, StorageError>>()?;
        Ok(Self { table: Table::open(&config.data_directory)?, config, streams })
    }

    fn find_stream(&mut self, name: &str) -> Result<&mut Stream, StorageError> {
        let stream = self.streams.iter_mut().find(|stream| stream.spec.name == name);
        stream.ok_or_else(|| StorageError::UnknownName(name.into()))
    }

    pub fn apply_operation(
        &mut self,
        operation: &Operation,
        receipt_time: Instant,
    ) -> Result<(), StorageError> {
        match operation {
            Operation::Append { log, entry, retention_key } => {
                let stream = self.find_stream(log)?;
                stream.log.append(entry, *retention_key)?;
                (stream.has_unflushed_entries, stream.receipt_time) = (true, receipt_time);
            }
            Operation::Prune { log, below_retention_key } => {
                let stream = self.find_stream(log)?;
                stream.below_retention_key = stream.below_retention_key.max(*below_retention_key);
            }
            Operation::WriteFile { file, content } => {
                write_private_file(&self.config.find_file(file)?.path, content)?;
            }
            Operation::PutRows(rows) => self.table.put_rows(rows)?,
        }
        Ok(())
    }

    pub fn get_receipt_time(&self, name: &str) -> Result<Instant, StorageError> {
        let stream = self.streams.iter().find(|stream| stream.spec.name == name);
        stream.map(|stream| stream.receipt_time).ok_or_else(|| StorageError::UnknownName(name.into()))
    }

    pub fn flush_logs(&mut self) -> Result<(), StorageError> {
        for stream in &mut self.streams {
            if std::mem::take(&mut stream.has_unflushed_entries) {
                stream.log.flush()?;
            }
        }
        Ok(())
    }

    pub fn sync_logs(&mut self, is_selected: impl Fn(&str) -> bool) -> Result<(), StorageError> {
        for stream in self.streams.iter_mut().filter(|stream| is_selected(stream.spec.name)) {
            stream.log.sync()?;
            stream.has_unflushed_entries = false;
        }
        Ok(())
    }

    /// Syncs every log but the archives, which may be on a slower volume, and starts to sync those in the background.
    /// Returns whether the archives are durable too.
    pub fn sync_without_awaiting_archives(&mut self) -> Result<bool, StorageError> {
        let mut is_durable = true;
        for Stream { spec, log, has_unflushed_entries, .. } in &mut self.streams {
            match spec.retention {
                Retention::Newest { .. } => is_durable &= log.advance_background_sync()?,
                _ => log.sync()?,
            }
            *has_unflushed_entries = false;
        }
        Ok(is_durable)
    }

    /// Runs the prunes so far. It must directly follow a point to which a start would return.
    pub fn delete_obsolete_segments(&mut self) -> Result<(), StorageError> {
        for Stream { spec, log, below_retention_key, .. } in &mut self.streams {
            log.prune(std::mem::take(below_retention_key))?;
            if let Retention::Newest { max_bytes } = spec.retention {
                for path in log.keep_newest_segments(max_bytes)? {
                    tracing::warn!(path = %path.display(), max_bytes, "deleted the oldest segment of an archive");
                }
            }
        }
        Ok(())
    }

    pub fn list_log_ends(&self) -> BTreeMap<String, LogPosition> {
        self.streams.iter().map(|stream| (stream.spec.name.into(), stream.log.get_end_position())).collect()
    }

    pub fn view_segments(&mut self, name: &str) -> Result<Vec<SegmentView>, StorageError> {
        Ok(self.find_stream(name)?.log.view_segments()?)
    }

    /// Returns the flushed entries.
    pub fn read_log(&self, name: &str) -> Result<Vec<LogEntry>, StorageError> {
        let directory = self.config.data_directory.join(self.config.find_log(name)?.name);
        let mut entries = Vec::new();
        LogReader::default().scan_directory(&directory, |entry| {
            entries.push(entry);
            Ok::<_, LogError>(())
        })?;
        Ok(entries)
    }

    pub fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, StorageError> {
        let path = &self.config.find_file(name)?.path;
        let is_present = path.try_exists().map_err(StorageError::from_io(path))?;
        Ok(is_present.then(|| read_bytes(path)).transpose()?)
    }
}
