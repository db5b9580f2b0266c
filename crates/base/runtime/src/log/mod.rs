//! A durable append-only log in checksummed segment files.
//!
//! Appends are buffered, so one [`Log::sync`] commits a group of entries. Recovery cuts a torn tail and reports
//! any other damage as an error. After an error from a method that writes, the process must stop.

mod segment;
mod spares;

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;

use self::{
    segment::{SEGMENT_HEADER_BYTES, Segment},
    spares::Spares,
};
use crate::files::{create_private_directory, sync_directory};

pub const MAX_ENTRY_BYTES: usize = 256 << 20;
/// A background sync that has taken this long no longer delays appends to a full segment.
const STALLED_SYNC_DURATION: Duration = Duration::from_secs(1);
/// Such a segment grows up to this size. The next append waits for the sync.
const MAX_STALLED_SEGMENT_BYTES: u64 = 2 << 30;
/// The write buffer is flushed at this size.
const MAX_BUFFERED_BYTES: usize = 1 << 20;
/// Zeros written ahead of small syncs. Overwriting them changes no file metadata, so a sync is faster: see
/// `journal/log.md`.
const PADDING_BYTES: usize = 256 << 10;
/// Padding is written a page at a time. Linux caches a larger write in one folio, which every later flush dirties whole.
const PAGE_BYTES: usize = 4 << 10;
/// Padding writes everything twice, which above this size costs the disk more than the metadata does.
const MAX_PADDED_SYNC_BYTES: u64 = 8 << 10;
/// Padding follows only this many consecutive small syncs, since the next large one would use it up.
const MIN_SMALL_SYNC_COUNT: usize = 8;
const SEGMENT_SUFFIX: &str = ".segment";

pub type RecoveredEntries = std::vec::IntoIter<Vec<u8>>;

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is corrupt at offset {offset}")]
    Corrupt { path: PathBuf, offset: u64 },
    #[error("{path} has format version {version}, expected {expected}")]
    UnsupportedVersion { path: PathBuf, version: u32, expected: u32 },
    #[error("entry of {byte_count} bytes exceeds the limit of {MAX_ENTRY_BYTES}")]
    EntryTooLarge { byte_count: usize },
}

impl LogError {
    fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }
}

/// Locates an entry. Positions increase in append order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub segment_index: u32,
    pub offset: u32,
}

impl LogPosition {
    /// Follows every entry.
    pub const MAX: Self = Self { segment_index: u32::MAX, offset: u32::MAX };
}

pub struct LogEntry {
    pub position: LogPosition,
    pub retention_key: u64,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// An append starts a new segment once the current one has this size. A segment is the unit of pruning.
    pub segment_bytes: u32,
    /// Recovery neither verifies nor returns the entries before this position.
    pub first_recovered_position: Option<LogPosition>,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { segment_bytes: 16 << 20, first_recovered_position: None }
    }
}

/// Reads flushed entries from any thread.
#[derive(Clone, Default)]
pub struct LogReader {
    segments: Arc<RwLock<BTreeMap<u32, Arc<Segment>>>>,
}

impl LogReader {
    /// Streams the entries of the log in `directory` through `visit_entry` without changing any file, and makes
    /// them readable. After an error, the entries visited so far stay readable.
    pub fn scan_directory<E: From<LogError>>(
        &self,
        directory: &Path,
        visit_entry: impl FnMut(LogEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        self.scan_from(directory, None, visit_entry)
    }

    /// Like [`Self::scan_directory`], but skips the segments before that of `first_position`.
    pub fn scan_from<E: From<LogError>>(
        &self,
        directory: &Path,
        first_position: Option<LogPosition>,
        visit_entry: impl FnMut(LogEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        self.scan_from_key(directory, first_position, 0, visit_entry)
    }

    /// Like [`Self::scan_from`], and skips most entries whose retention keys are below `min_key`. It finds them by binary
    /// search, so it can skip others too where the keys do not ascend.
    pub fn scan_from_key<E: From<LogError>>(
        &self,
        directory: &Path,
        first_position: Option<LogPosition>,
        min_key: u64,
        mut visit_entry: impl FnMut(LogEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        let indexes = list_segment_indexes(directory).map_err(LogError::from_io(directory))?;
        for &index in
            indexes.iter().filter(|&&index| first_position.is_none_or(|first| first.segment_index <= index))
        {
            let segment = Arc::new(Segment::open(&get_segment_path(directory, index), false)?);
            self.segments.write().insert(index, segment.clone());
            segment.scan_from_key(
                min_key,
                Some(&index) == indexes.last(),
                |offset, retention_key, bytes| {
                    let position = LogPosition { segment_index: index, offset: offset as u32 };
                    visit_entry(LogEntry { position, retention_key, bytes })
                },
            )?;
        }
        Ok(())
    }

    /// Returns the entry at `position`, or `None` if it has been pruned.
    pub fn read(&self, position: LogPosition) -> Result<Option<Vec<u8>>, LogError> {
        let segment = self.segments.read().get(&position.segment_index).cloned();
        segment.map(|segment| segment.read_entry(position.offset.into())).transpose()
    }
}

/// The bytes that a segment had at one time. They stay readable after the segment is pruned.
pub struct SegmentView {
    pub index: u32,
    pub length: u64,
    segment: Arc<Segment>,
}

impl SegmentView {
    /// Returns at most `max_bytes` from `offset`, which must not exceed the length.
    pub fn read_bytes(&self, offset: u64, max_bytes: usize) -> Result<Vec<u8>, LogError> {
        let mut bytes = vec![0; (self.length - offset).min(max_bytes as u64) as usize];
        self.segment.file.read_exact_at(&mut bytes, offset).map_err(LogError::from_io(&self.segment.path))?;
        Ok(bytes)
    }
}

/// The segment that receives appends.
struct ActiveSegment {
    index: u32,
    segment: Arc<Segment>,
    max_retention_key: u64,
    written_length: u64,
    synced_length: u64,
    /// Includes the padding, or the old records of a recycled file.
    file_length: u64,
}

impl ActiveSegment {
    /// `segment` must be synced, and have exactly `length` bytes.
    fn new(index: u32, segment: Arc<Segment>, max_retention_key: u64, length: u64) -> Self {
        Self {
            index,
            segment,
            max_retention_key,
            written_length: length,
            synced_length: length,
            file_length: length,
        }
    }
}

/// A sync of the active segment up to `length`, on a thread of its own.
struct BackgroundSync {
    thread: JoinHandle<Result<(), LogError>>,
    length: u64,
    start_time: Instant,
}

fn sync_segment(segment: &Segment) -> Result<(), LogError> {
    crate::monitor::process::measure_sync(|| {
        if let Some(delay) = crate::reserve_sync_delay() {
            std::thread::sleep(delay);
        }
        segment.file.sync_data()
    })
    .map_err(LogError::from_io(&segment.path))
}

pub struct Log {
    directory: PathBuf,
    segment_bytes: u32,
    reader: LogReader,
    /// The highest retention key of each segment before the active one.
    sealed_segments: BTreeMap<u32, u64>,
    active: ActiveSegment,
    buffer: Vec<u8>,
    /// The number of syncs since the last one above [`MAX_PADDED_SYNC_BYTES`].
    small_sync_count: usize,
    /// `None` unless [`Self::recycle_segments`] has been called.
    spares: Option<Spares>,
    background_sync: Option<BackgroundSync>,
}

impl Log {
    /// Opens or creates the log in `directory`, and returns it with all of its entries.
    pub fn open(directory: impl AsRef<Path>) -> Result<(Self, RecoveredEntries), LogError> {
        let mut entries = Vec::new();
        let log = Self::open_with(directory, LogOptions::default(), |entry| {
            entries.push(entry.bytes);
            Ok::<_, LogError>(())
        })?;
        Ok((log, entries.into_iter()))
    }

    /// Opens or creates the log in `directory`, and streams its entries through `visit_entry`. Every visited entry
    /// is durable when this returns. A segment that recovery skips is never pruned.
    pub fn open_with<E: From<LogError>>(
        directory: impl AsRef<Path>,
        options: LogOptions,
        visit_entry: impl FnMut(LogEntry) -> Result<(), E>,
    ) -> Result<Self, E> {
        Self::open_with_reader(directory, options, LogReader::default(), visit_entry)
    }

    /// Like [`Self::open_with`], and lets `visit_entry` read earlier entries through a clone of the new `reader`.
    pub fn open_with_reader<E: From<LogError>>(
        directory: impl AsRef<Path>,
        options: LogOptions,
        reader: LogReader,
        mut visit_entry: impl FnMut(LogEntry) -> Result<(), E>,
    ) -> Result<Self, E> {
        let directory = directory.as_ref().to_owned();
        create_private_directory(&directory).map_err(LogError::from_io(&directory))?;
        let indexes = list_segment_indexes(&directory).map_err(LogError::from_io(&directory))?;
        let first_position =
            options.first_recovered_position.unwrap_or(LogPosition { segment_index: 0, offset: 0 });
        let mut sealed_segments = BTreeMap::new();
        let mut active = None;
        for &index in &indexes {
            let segment = Arc::new(Segment::open(&get_segment_path(&directory, index), true)?);
            reader.segments.write().insert(index, segment.clone());
            let is_last = Some(&index) == indexes.last();
            if index < first_position.segment_index && !is_last {
                continue;
            }
            let mut max_retention_key = 0;
            let visit_record = |offset, retention_key: u64, bytes| {
                max_retention_key = retention_key.max(max_retention_key);
                let position = LogPosition { segment_index: index, offset: offset as u32 };
                if position < first_position {
                    Ok(())
                } else {
                    visit_entry(LogEntry { position, retention_key, bytes })
                }
            };
            if is_last {
                let length = segment.recover_records(visit_record)?;
                // The previous process may have stopped before it synced the segment's name.
                sync_directory(&directory).map_err(LogError::from_io(&directory))?;
                active = Some(ActiveSegment::new(index, segment, max_retention_key, length));
            } else {
                segment.scan_records(false, visit_record)?;
                sealed_segments.insert(index, max_retention_key);
            }
        }
        let active = active.map_or_else(|| create_active_segment(&directory, &reader, 0, None), Ok)?;
        let segment_bytes = options.segment_bytes;
        Ok(Self {
            directory,
            segment_bytes,
            reader,
            sealed_segments,
            active,
            buffer: Vec::new(),
            small_sync_count: MIN_SMALL_SYNC_COUNT,
            spares: None,
            background_sync: None,
        })
    }

    /// Makes later segments overwrite the files of pruned ones, which is faster than appending. Use it only for a log
    /// that no other process reads while it is open, as a backup would.
    pub fn recycle_segments(mut self) -> Result<Self, LogError> {
        self.spares = Some(Spares::open(&self.directory, self.segment_bytes)?);
        Ok(self)
    }

    /// Durably deletes the entries from `end` on in `directory`, whose log must not be open. `end` is an earlier result of
    /// [`Log::get_end_position`]. If the log is shorter, this fails and changes nothing.
    pub fn truncate(directory: &Path, end: LogPosition) -> Result<(), LogError> {
        let segment = Segment::open(&get_segment_path(directory, end.segment_index), true)?;
        let length = segment.get_file_length()?;
        if length < end.offset.into() {
            return Err(LogError::Corrupt { path: segment.path, offset: length });
        }
        let indexes = list_segment_indexes(directory).map_err(LogError::from_io(directory))?;
        // Newest first, so that an interrupted truncation leaves no gap.
        for index in indexes.into_iter().rev().take_while(|index| *index > end.segment_index) {
            let path = get_segment_path(directory, index);
            fs::remove_file(&path)
                .and_then(|()| sync_directory(directory))
                .map_err(LogError::from_io(&path))?;
        }
        segment.truncate_and_sync(end.offset.into())
    }

    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Returns the position that follows the last appended entry.
    pub fn get_end_position(&self) -> LogPosition {
        LogPosition { segment_index: self.active.index, offset: self.get_active_length() as u32 }
    }

    /// Returns every segment with the entries appended so far. Their bytes, each at its [`get_segment_path`], are a copy
    /// of the log.
    pub fn view_segments(&mut self) -> Result<Vec<SegmentView>, LogError> {
        self.flush()?;
        let create_view = |(&index, segment): (&u32, &Arc<Segment>)| {
            let is_active = index == self.active.index;
            let length = if is_active { self.active.written_length } else { segment.get_file_length()? };
            Ok(SegmentView { index, length, segment: segment.clone() })
        };
        self.reader.segments.read().iter().map(create_view).collect()
    }

    /// Buffers `entry`. It is readable after [`Log::flush`] and durable after [`Log::sync`].
    pub fn append(&mut self, entry: &[u8], retention_key: u64) -> Result<LogPosition, LogError> {
        if entry.len() > MAX_ENTRY_BYTES {
            return Err(LogError::EntryTooLarge { byte_count: entry.len() });
        }
        if self.get_active_length() >= self.segment_bytes.into() && !self.must_defer_seal() {
            self.seal_active_segment()?;
        }
        let offset = self.get_active_length();
        let active = &mut self.active;
        active.segment.encode_record(&mut self.buffer, offset, active.synced_length, retention_key, entry);
        active.max_retention_key = retention_key.max(active.max_retention_key);
        if self.buffer.len() >= MAX_BUFFERED_BYTES {
            self.flush()?;
        }
        Ok(LogPosition { segment_index: self.active.index, offset: offset as u32 })
    }

    /// Writes the buffered entries to the operating system.
    pub fn flush(&mut self) -> Result<(), LogError> {
        let ActiveSegment { segment, written_length, file_length, .. } = &mut self.active;
        let end_offset = *written_length + self.buffer.len() as u64;
        segment.file.write_all_at(&self.buffer, *written_length).map_err(LogError::from_io(&segment.path))?;
        *file_length = (*file_length).max(end_offset);
        *written_length = end_offset;
        self.buffer.clear();
        self.buffer.shrink_to(2 * MAX_BUFFERED_BYTES);
        Ok(())
    }

    /// Makes every appended entry durable.
    pub fn sync(&mut self) -> Result<(), LogError> {
        self.finish_background_sync()?;
        self.flush()?;
        let ActiveSegment { segment, written_length, synced_length, file_length, .. } = &mut self.active;
        if synced_length < written_length {
            let is_small = *written_length - *synced_length <= MAX_PADDED_SYNC_BYTES;
            self.small_sync_count = if is_small { self.small_sync_count + 1 } else { 0 };
            if written_length == file_length && self.small_sync_count >= MIN_SMALL_SYNC_COUNT {
                let start_offset = written_length.next_multiple_of(PAGE_BYTES as u64);
                *file_length = start_offset + PADDING_BYTES as u64;
                for offset in (start_offset..*file_length).step_by(PAGE_BYTES) {
                    (segment.file.write_all_at(&[0; PAGE_BYTES], offset))
                        .map_err(LogError::from_io(&segment.path))?;
                }
            }
            sync_segment(segment)?;
            *synced_length = *written_length;
        }
        Ok(())
    }

    /// Like [`Self::sync`], without waiting for the disk. Call it again until it returns `true`, since a later call
    /// reports the result.
    pub fn advance_background_sync(&mut self) -> Result<bool, LogError> {
        self.flush()?;
        if self.background_sync.as_ref().is_some_and(|sync| !sync.thread.is_finished()) {
            return Ok(false);
        }
        self.finish_background_sync()?;
        let (segment, length) = (self.active.segment.clone(), self.active.written_length);
        if self.active.synced_length < length {
            let builder = std::thread::Builder::new().name("log-sync".to_owned());
            let thread =
                builder.spawn(move || sync_segment(&segment)).map_err(LogError::from_io(&self.directory))?;
            self.background_sync = Some(BackgroundSync { thread, length, start_time: Instant::now() });
        }
        Ok(self.background_sync.is_none())
    }

    fn finish_background_sync(&mut self) -> Result<(), LogError> {
        if let Some(BackgroundSync { thread, length, .. }) = self.background_sync.take() {
            thread.join().expect("a sync does not panic")?;
            self.active.synced_length = length;
        }
        Ok(())
    }

    fn must_defer_seal(&self) -> bool {
        let is_stalled = |sync: &BackgroundSync| {
            !sync.thread.is_finished() && sync.start_time.elapsed() >= STALLED_SYNC_DURATION
        };
        self.background_sync.as_ref().is_some_and(is_stalled)
            && self.get_active_length() < MAX_STALLED_SEGMENT_BYTES
    }

    /// Deletes each full segment whose retention keys are all below `below_retention_key`, after a sync.
    pub fn prune(&mut self, below_retention_key: u64) -> Result<(), LogError> {
        let is_obsolete = |_: &u32, max_retention_key: &mut u64| *max_retention_key < below_retention_key;
        let obsolete_segments: Vec<_> = self.sealed_segments.extract_if(.., is_obsolete).collect();
        for (index, _) in obsolete_segments {
            self.sync()?;
            // A segment that a reader or a view still holds must keep its bytes.
            let unshared_segment = self.reader.segments.write().remove(&index).and_then(Arc::into_inner);
            match (&mut self.spares, unshared_segment) {
                (Some(spares), Some(segment)) => spares.add_segment(index, segment)?,
                _ => {
                    let path = get_segment_path(&self.directory, index);
                    fs::remove_file(&path).map_err(LogError::from_io(&path))?;
                }
            }
        }
        Ok(())
    }

    /// Deletes the oldest full segments until the others have at most `max_bytes`, and returns their paths. It also closes
    /// each full segment that has been moved away, which frees its space.
    pub fn keep_newest_segments(&mut self, max_bytes: u64) -> Result<Vec<PathBuf>, LogError> {
        let (mut segments, mut paths, mut byte_count) = (self.reader.segments.write(), Vec::new(), 0);
        let full_segments: Vec<_> = segments
            .range(..self.active.index)
            .map(|(index, segment)| (*index, segment.path.clone()))
            .collect();
        for (index, path) in full_segments.into_iter().rev() {
            match fs::metadata(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                metadata => {
                    byte_count += metadata.map_err(LogError::from_io(&path))?.len();
                    if byte_count <= max_bytes {
                        continue;
                    }
                    fs::remove_file(&path).map_err(LogError::from_io(&path))?;
                    paths.push(path);
                }
            }
            segments.remove(&index);
            self.sealed_segments.remove(&index);
        }
        Ok(paths)
    }

    fn get_active_length(&self) -> u64 {
        self.active.written_length + self.buffer.len() as u64
    }

    fn seal_active_segment(&mut self) -> Result<(), LogError> {
        self.finish_background_sync()?;
        self.flush()?;
        self.active.segment.truncate_and_sync(self.active.written_length)?;
        self.sealed_segments.insert(self.active.index, self.active.max_retention_key);
        self.active = create_active_segment(
            &self.directory,
            &self.reader,
            self.active.index + 1,
            self.spares.as_mut(),
        )?;
        Ok(())
    }
}

/// Returns a position from which recovery of the log in `directory` reaches the last entry within two segments, or
/// `None` if the log has no more than those.
pub fn find_tail_position(directory: &Path) -> Result<Option<LogPosition>, LogError> {
    match list_segment_indexes(directory).as_deref() {
        Ok(&[_, .., segment_index, _]) => Ok(Some(LogPosition { segment_index, offset: 0 })),
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(LogError::from_io(directory)(error.kind().into()))
        }
        _ => Ok(None),
    }
}

/// What an entry states in a log whose entries have rising generations, of which only the oldest are pruned.
pub struct EntryGeneration {
    pub generation: u64,
    /// Recovery needs no earlier generation than the highest that any entry states here.
    pub first_needed_generation: u64,
    /// Whether the entry's writer prunes no segment with the last entry before the first needed generation.
    pub keeps_predecessor: bool,
}

/// Fails if the log in `directory` lacks a segment that recovery may need. It changes no file.
///
/// A log that lacks only its newest segments passes, since it equals an older copy.
pub fn check_segments(
    directory: &Path,
    read_generation: impl Fn(&[u8]) -> anyhow::Result<EntryGeneration>,
) -> anyhow::Result<()> {
    let mut generations = Vec::new();
    if directory.exists() {
        LogReader::default().scan_directory(directory, |entry| {
            read_generation(&entry.bytes).map(|generation| generations.push((entry.position, generation)))
        })?;
    }
    check_entries(directory, generations.into_iter().map(Ok))
}

/// Like [`check_segments`], given the position and the generation of each entry of the log.
pub fn check_entries(
    directory: &Path,
    entries: impl IntoIterator<Item = anyhow::Result<(LogPosition, EntryGeneration)>>,
) -> anyhow::Result<()> {
    let (mut next_index, mut first_needed_generation, mut last_gap) = (0, 0, None);
    for result in entries {
        let (position, entry) = result?;
        first_needed_generation = entry.first_needed_generation.max(first_needed_generation);
        if position.segment_index > next_index {
            // Without a predecessor, a pruned log can start with the first entry of a generation.
            let may_be_first = next_index == 0 && !entry.keeps_predecessor && entry.generation > 0;
            last_gap = Some((position.segment_index - 1, entry.generation - u64::from(may_be_first)));
        }
        next_index = position.segment_index + 1;
    }
    if let Some((index, generation)) = last_gap {
        anyhow::ensure!(
            generation < first_needed_generation,
            "{} is missing; put it back, restore a backup, or start from an empty data directory",
            get_segment_path(directory, index).display()
        );
    }
    Ok(())
}

pub fn is_segment_path(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(SEGMENT_SUFFIX.as_bytes())
}

/// Verifies the segment that was opened from `path` as `file`, and returns the length of its complete entries. A
/// process may still be appending to the last segment of a log.
pub fn measure_segment(path: &Path, file: fs::File, is_last: bool) -> Result<u64, LogError> {
    Segment::from_file(path, file)?.scan_records(is_last, |_, _, _| Ok(()))
}

fn create_active_segment(
    directory: &Path,
    reader: &LogReader,
    index: u32,
    spares: Option<&mut Spares>,
) -> Result<ActiveSegment, LogError> {
    let path = get_segment_path(directory, index);
    let recycled_segment = spares.map(|spares| spares.take_segment(&path)).transpose()?.flatten();
    let segment = Arc::new(recycled_segment.map_or_else(|| Segment::create(path), Ok)?);
    reader.segments.write().insert(index, segment.clone());
    let file_length = segment.get_file_length()?;
    Ok(ActiveSegment { file_length, ..ActiveSegment::new(index, segment, 0, SEGMENT_HEADER_BYTES) })
}

pub fn get_segment_path(directory: &Path, index: u32) -> PathBuf {
    directory.join(format!("{index:010}{SEGMENT_SUFFIX}"))
}

fn list_segment_indexes(directory: &Path) -> io::Result<Vec<u32>> {
    let mut indexes = Vec::new();
    for file in fs::read_dir(directory)? {
        let name = file?.file_name();
        indexes.extend(name.to_str().and_then(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse::<u32>().ok()));
    }
    indexes.sort_unstable();
    Ok(indexes)
}
