//! The files that hold the proofs of certified blocks. Each is written once, atomically, and deleted as a whole.
//!
//! ```text
//! proofs/<index / 4096>/<index>.pack: a header with 16 lengths, then the proofs of each height that has any
//! ```
//!
//! A pack has no checksum: the certified headers commit to its content, and its readers check that.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Seek, SeekFrom, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{limits::MAX_MESSAGE_BYTES, wire::encode};
use vireo_runtime::{create_private_directory, sync_directory};

use super::BlockProofs;

/// Within a node's data directory.
pub const PROOFS_DIRECTORY: &str = "proofs";
pub(super) const HEIGHTS_PER_PACK: u64 = 16;
const PACKS_PER_DIRECTORY: u64 = 4096;
const PACK_SUFFIX: &str = ".pack";
const MAGIC: [u8; 8] = *b"vireopck";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 8 + 4 + 8 + 1 + 4 * HEIGHTS_PER_PACK as usize;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum PackError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is corrupt")]
    Corrupt { path: PathBuf },
    #[error("{path} has format version {version}, expected {VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u32 },
}

impl PackError {
    pub(super) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }
}

/// Returns the index of the pack that covers `height`, which is at least 1.
pub(super) fn get_pack_index(height: u64) -> u64 {
    height.saturating_sub(1) / HEIGHTS_PER_PACK
}

pub(super) fn get_pack_heights(index: u64) -> RangeInclusive<u64> {
    index * HEIGHTS_PER_PACK + 1..=(index + 1) * HEIGHTS_PER_PACK
}

fn get_subdirectory(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:08}"))
}

pub(super) fn get_pack_path(directory: &Path, index: u64) -> PathBuf {
    get_subdirectory(directory, index / PACKS_PER_DIRECTORY).join(format!("{index:012}{PACK_SUFFIX}"))
}

/// Returns, in ascending order, each number that precedes `suffix` in the name of an entry of `directory`.
fn list_numbers(directory: &Path, suffix: &str) -> Result<Vec<u64>, PackError> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).map_err(PackError::from_io(directory))? {
        let name = entry.map_err(PackError::from_io(directory))?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_suffix(suffix)?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Returns the packs in `directory` in ascending order. It lists each subdirectory only when it reaches it.
pub fn list_pack_indexes(
    directory: &Path,
) -> Result<impl Iterator<Item = Result<u64, PackError>> + use<'_>, PackError> {
    Ok(list_numbers(directory, "")?.into_iter().flat_map(|number| {
        match list_numbers(&get_subdirectory(directory, number), PACK_SUFFIX) {
            Ok(indexes) => indexes.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }
    }))
}

/// Removes the subdirectories that can hold only packs below `index`, all of which must be deleted.
pub(super) fn remove_subdirectories(directory: &Path, index: u64) -> Result<(), PackError> {
    let numbers = list_numbers(directory, "")?.into_iter();
    numbers.take_while(|&number| number < index / PACKS_PER_DIRECTORY).try_for_each(|number| {
        let path = get_subdirectory(directory, number);
        fs::remove_dir_all(&path).map_err(PackError::from_io(&path))
    })
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PackHeader {
    magic: [u8; 8],
    version: u32,
    index: u64,
    /// Whether the pack has every height that [`super::needs_proofs`].
    is_complete: bool,
    lengths: [u32; HEIGHTS_PER_PACK as usize],
}

/// An open pack, which stays readable if it is deleted or replaced.
pub struct Pack {
    path: PathBuf,
    file: File,
    header: PackHeader,
}

impl Pack {
    /// Returns `None` if `directory` has no such pack.
    pub fn open(directory: &Path, index: u64) -> Result<Option<Self>, PackError> {
        let path = get_pack_path(directory, index);
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(PackError::from_io(&path))?,
        };
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, 0).map_err(PackError::from_io(&path))?;
        match PackHeader::try_from_slice(&bytes).ok().filter(|header| header.magic == MAGIC) {
            Some(PackHeader { version, .. }) if version != VERSION => {
                Err(PackError::UnsupportedVersion { path, version })
            }
            Some(header) if header.index == index => Ok(Some(Self { path, file, header })),
            _ => Err(PackError::Corrupt { path }),
        }
    }

    /// Returns the unverified proofs of `height` from the packs in `directory`.
    pub fn read_height(directory: &Path, height: u64) -> Result<Option<BlockProofs>, PackError> {
        Self::open(directory, get_pack_index(height))?.map_or(Ok(None), |pack| pack.read_proofs(height))
    }

    pub fn get_heights(&self) -> RangeInclusive<u64> {
        get_pack_heights(self.header.index)
    }

    pub fn is_complete(&self) -> bool {
        self.header.is_complete
    }

    /// Returns the unverified proofs of `height`.
    pub fn read_proofs(&self, height: u64) -> Result<Option<BlockProofs>, PackError> {
        let Some(position) = self.get_heights().position(|other| other == height) else { return Ok(None) };
        let create_error = || PackError::Corrupt { path: self.path.clone() };
        let mut bytes = match self.header.lengths[position] as usize {
            0 => return Ok(None),
            length if length > MAX_MESSAGE_BYTES => return Err(create_error()),
            length => vec![0; length],
        };
        let offset: u64 = self.header.lengths[..position].iter().copied().map(u64::from).sum();
        (self.file.read_exact_at(&mut bytes, HEADER_BYTES as u64 + offset))
            .map_err(PackError::from_io(&self.path))?;
        borsh::from_slice(&bytes).map(Some).map_err(|_| create_error())
    }
}

/// Writes a pack one height at a time. Until [`Self::finish`], it changes nothing that a reader sees.
pub(super) struct PackWriter {
    temporary_path: PathBuf,
    file: BufWriter<File>,
    header: PackHeader,
}

impl PackWriter {
    /// Each thread must have a `temporary_path` of its own, on the file system of the packs.
    pub fn new(temporary_path: PathBuf, index: u64) -> Result<Self, PackError> {
        let mut file = File::create(&temporary_path).map_err(PackError::from_io(&temporary_path))?;
        file.seek(SeekFrom::Start(HEADER_BYTES as u64)).map_err(PackError::from_io(&temporary_path))?;
        let lengths = Default::default();
        let header = PackHeader { magic: MAGIC, version: VERSION, index, is_complete: false, lengths };
        Ok(Self { temporary_path, file: BufWriter::with_capacity(WRITE_BUFFER_BYTES, file), header })
    }

    pub fn get_index(&self) -> u64 {
        self.header.index
    }

    pub fn is_empty(&self) -> bool {
        self.header.lengths.iter().all(|&length| length == 0)
    }

    /// `proofs` must be of a height of this pack, above that of every earlier call.
    pub fn add_proofs(&mut self, proofs: &BlockProofs) -> Result<(), PackError> {
        let length = borsh::object_length(proofs).map_err(PackError::from_io(&self.temporary_path))?;
        self.header.lengths[((proofs.block.height - 1) % HEIGHTS_PER_PACK) as usize] = length as u32;
        proofs.serialize(&mut self.file).map_err(PackError::from_io(&self.temporary_path))
    }

    /// Makes the content durable under its temporary name, and returns its size.
    pub fn sync(&mut self, is_complete: bool) -> Result<u64, PackError> {
        self.header.is_complete = is_complete;
        let mut sync_file = || {
            self.file.flush()?;
            let file = self.file.get_ref();
            file.write_all_at(&encode(&self.header), 0)?;
            file.sync_data()?;
            Ok(file.metadata()?.len())
        };
        sync_file().map_err(PackError::from_io(&self.temporary_path))
    }

    /// Moves the synced pack into `directory` durably, replacing any earlier version.
    pub fn finish(self, directory: &Path) -> Result<(), PackError> {
        let path = get_pack_path(directory, self.header.index);
        let subdirectory = path.parent().expect("a pack is in a subdirectory");
        create_private_directory(subdirectory)
            .and_then(|()| fs::rename(&self.temporary_path, &path))
            .and_then(|()| sync_directory(subdirectory))
            .map_err(PackError::from_io(&path))
    }
}
