//! Configuration and key files. Every write is atomic and synced.

use std::{
    fs::{DirBuilder, File, Permissions, TryLockError},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use vireo_crypto::Secret;
use zeroize::Zeroizing;

use crate::format_version::VERSION_ERROR_PREFIX;

const MAX_FILE_BYTES: u64 = 256 << 20;
const PUBLIC_FILE_MODE: u32 = 0o644;
const SECRET_FILE_MODE: u32 = 0o600;
const PRIVATE_DIRECTORY_MODE: u32 = 0o700;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is invalid: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("{path} holds secrets and has mode {mode:04o}, expected {SECRET_FILE_MODE:04o}")]
    InsecureMode { path: PathBuf, mode: u32 },
    #[error("{path} is in use by another process")]
    Locked { path: PathBuf },
    #[error("{path} already exists")]
    AlreadyExists { path: PathBuf },
}

impl FileError {
    pub fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }

    fn from_reason(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }
}

pub fn read_bytes(path: impl AsRef<Path>) -> Result<Vec<u8>, FileError> {
    read_file(path.as_ref(), false)
}

pub fn read_json<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, FileError> {
    let path = path.as_ref();
    let content = read_file(path, false)?;
    serde_json::from_slice(content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&content))
        .map_err(|error| FileError::from_reason(path, error))
}

/// Refuses a file that anyone but its owner may access. An error never quotes the content.
pub fn read_secret_json<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, FileError> {
    let path = path.as_ref();
    serde_json::from_slice(&Zeroizing::new(read_file(path, true)?)).map_err(|error| {
        if Zeroizing::new(error.to_string()).starts_with(VERSION_ERROR_PREFIX) {
            return FileError::from_reason(path, error);
        }
        let (line, column) = (error.line(), error.column());
        FileError::from_reason(path, format!("unexpected content at line {line}, column {column}"))
    })
}

pub fn read_toml<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, FileError> {
    let path = path.as_ref();
    toml::from_slice(&read_file(path, false)?).map_err(|error| FileError::from_reason(path, error))
}

/// Reads a secret of 64 hexadecimal digits. Refuses a file that anyone but its owner may access.
pub fn read_key_file(path: impl AsRef<Path>) -> Result<Secret, FileError> {
    let path = path.as_ref();
    let mut bytes = Zeroizing::new([0; 32]);
    hex::decode_to_slice(Zeroizing::new(read_file(path, true)?).trim_ascii(), bytes.as_mut())
        .map_err(|_| FileError::from_reason(path, "expected 64 hexadecimal digits"))?;
    Ok(Secret::from_bytes(*bytes))
}

pub fn write_json<T: Serialize>(path: impl AsRef<Path>, value: &T) -> Result<(), FileError> {
    write_text(path.as_ref(), serde_json::to_string_pretty(value), PUBLIC_FILE_MODE)
}

/// Returns what [`write_json`] writes. Panics if `value` has a map whose keys are not text.
pub fn encode_json<T: Serialize>(value: &T) -> Vec<u8> {
    (serde_json::to_string_pretty(value).expect("the value has a JSON form") + "\n").into_bytes()
}

/// Writes a file of mode 0600.
pub fn write_secret_json<T: Serialize>(path: impl AsRef<Path>, value: &T) -> Result<(), FileError> {
    write_text(path.as_ref(), serde_json::to_string_pretty(value), SECRET_FILE_MODE)
}

pub fn write_toml<T: Serialize>(path: impl AsRef<Path>, value: &T) -> Result<(), FileError> {
    write_text(path.as_ref(), toml::to_string_pretty(value), PUBLIC_FILE_MODE)
}

/// Writes a file of mode 0600.
pub fn write_secret_toml<T: Serialize>(path: impl AsRef<Path>, value: &T) -> Result<(), FileError> {
    write_text(path.as_ref(), toml::to_string_pretty(value), SECRET_FILE_MODE)
}

/// Writes `content` as it is, in a file of mode 0600.
pub fn write_private_file(path: impl AsRef<Path>, content: &[u8]) -> Result<(), FileError> {
    let path = path.as_ref();
    write_atomically(path, content, SECRET_FILE_MODE).map(drop).map_err(FileError::from_io(path))
}

/// Like [`write_private_file`], but fails if `path` exists. Of concurrent callers, exactly one succeeds.
pub fn create_private_file(path: impl AsRef<Path>, content: &[u8]) -> Result<(), FileError> {
    let path = path.as_ref();
    let create_file = || {
        write_temporary_file(path, content, SECRET_FILE_MODE)?.persist_noclobber(path)?;
        sync_directory(get_parent_directory(path))
    };
    create_file().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => FileError::AlreadyExists { path: path.to_owned() },
        _ => FileError::from_io(path)(error),
    })
}

/// Returns where the share of key generation `label` goes, beside `key_share_file`.
pub fn get_renewal_path(key_share_file: &Path, label: u64) -> PathBuf {
    key_share_file.with_added_extension(label.to_string())
}

/// Returns each label whose [`get_renewal_path`] exists, in ascending order.
pub fn list_renewal_labels(key_share_file: &Path) -> Result<Vec<u64>, FileError> {
    let (directory, mut labels) = (get_parent_directory(key_share_file), Vec::new());
    for entry in directory.read_dir().map_err(FileError::from_io(directory))? {
        let path = entry.map_err(FileError::from_io(directory))?.path();
        let label = path.extension().and_then(|extension| extension.to_str()?.parse().ok());
        labels.extend(
            label.filter(|&label| get_renewal_path(key_share_file, label).file_name() == path.file_name()),
        );
    }
    labels.sort_unstable();
    Ok(labels)
}

/// Writes `secret` as 64 hexadecimal digits, in a new file of mode 0600. It never replaces a file.
pub fn write_key_file(path: impl AsRef<Path>, secret: &Secret) -> Result<(), FileError> {
    let digits = Zeroizing::new(hex::encode(secret.expose_bytes()));
    create_private_file(path, &Zeroizing::new([digits.as_bytes(), b"\n"].concat()))
}

/// An exclusive lock on a directory. It is released on drop, and when the process dies.
#[derive(Debug)]
pub struct DirectoryLock {
    directory: File,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough while a child that another thread is spawning holds a copy of the descriptor.
        let _ = self.directory.unlock();
    }
}

/// Creates the directory `path` if it is absent, and locks it against other processes.
pub fn lock_directory(path: impl AsRef<Path>) -> Result<DirectoryLock, FileError> {
    let path = path.as_ref();
    let directory = create_private_directory(path).and_then(|()| File::open(path));
    let directory = directory.map_err(FileError::from_io(path))?;
    match directory.try_lock() {
        Ok(()) => Ok(DirectoryLock { directory }),
        Err(TryLockError::WouldBlock) => Err(FileError::Locked { path: path.to_owned() }),
        Err(TryLockError::Error(error)) => Err(FileError::from_io(path)(error)),
    }
}

/// Creates `path` and its absent ancestors durably, with mode 0700.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let parent = get_parent_directory(path);
    create_private_directory(parent)?;
    DirBuilder::new().recursive(true).mode(PRIVATE_DIRECTORY_MODE).create(path)?;
    sync_directory(parent)
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn read_file(path: &Path, is_secret: bool) -> Result<Vec<u8>, FileError> {
    let file = File::open(path).map_err(FileError::from_io(path))?;
    let metadata = file.metadata().map_err(FileError::from_io(path))?;
    let mode = metadata.permissions().mode() & 0o777;
    if is_secret && mode & !SECRET_FILE_MODE != 0 {
        return Err(FileError::InsecureMode { path: path.to_owned(), mode });
    }
    let mut content = Vec::with_capacity(metadata.len().min(MAX_FILE_BYTES) as usize);
    file.take(MAX_FILE_BYTES + 1).read_to_end(&mut content).map_err(FileError::from_io(path))?;
    if content.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::from_reason(path, format!("its size exceeds {MAX_FILE_BYTES} bytes")));
    }
    Ok(content)
}

fn write_text(path: &Path, text: Result<String, impl ToString>, mode: u32) -> Result<(), FileError> {
    let text = Zeroizing::new(text.map_err(|error| FileError::from_reason(path, error))?);
    let content = Zeroizing::new([text.trim_end(), "\n"].concat());
    write_atomically(path, content.as_bytes(), mode).map(drop).map_err(FileError::from_io(path))
}

/// Replaces `path` durably, and returns the file open for reading and writing.
///
/// An existing file keeps its location behind any symbolic link, its owner and its mode. `mode` is that of a new one.
pub(crate) fn write_atomically(path: &Path, content: &[u8], mode: u32) -> io::Result<File> {
    // A link without a target is an error, since its volume may only be unmounted.
    let path = &if path.is_symlink() { path.canonicalize()? } else { path.to_owned() };
    let file = write_temporary_file(path, content, mode)?.persist(path)?;
    sync_directory(get_parent_directory(path))?;
    Ok(file)
}

/// Returns a synced file with `content` in the directory of `path`, and with the owner and mode of any file there.
/// Its name starts with a dot.
fn write_temporary_file(path: &Path, content: &[u8], mode: u32) -> io::Result<tempfile::NamedTempFile> {
    let directory = get_parent_directory(path);
    let mut file =
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
    if let Ok(metadata) = path.metadata() {
        // Only root can give a file to another user, and only a member of a group to that group.
        for (user, group) in [(Some(metadata.uid()), None), (None, Some(metadata.gid()))] {
            match fchown(file.as_file(), user, group) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
        let max_mode = if mode == SECRET_FILE_MODE { SECRET_FILE_MODE } else { 0o777 };
        file.as_file().set_permissions(Permissions::from_mode(metadata.mode() & max_mode))?;
    }
    file.write_all(content)?;
    file.as_file().sync_all()?;
    Ok(file)
}
