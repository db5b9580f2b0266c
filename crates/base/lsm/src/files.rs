//! Lists and verifies the files of a tree without opening it, which would delete its unlisted files.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use lsm_tree::{SeqNo, checksum::ChecksummedWriter};

use crate::TreeError;

/// Within the directory of a tree.
pub const TABLES_DIRECTORY: &str = "tables";

/// A file of lsm-tree's format. None is changed in place.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum TreeFile {
    /// Names the current [`Self::Version`]. lsm-tree treats a directory without it as new.
    Current,
    /// Lists the tables.
    Version(u64),
    Table(u64),
}

impl TreeFile {
    pub fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(match self {
            Self::Current => "current".into(),
            Self::Version(id) => format!("v{id}"),
            Self::Table(id) => format!("{TABLES_DIRECTORY}/{id}"),
        })
    }
}

/// Checks the version file against the checksum that lsm-tree records but does not verify. It would delete each table that
/// a damaged list omits. Returns `None` if the tree is new.
pub(crate) fn verify_version_file(directory: &Path) -> Result<Option<TreeFile>, TreeError> {
    let path = TreeFile::Current.get_path(directory);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|source| TreeError::Io { path: path.clone(), source })?,
    };
    let (id, checksum, _checksum_type): (u64, u128, u8) =
        borsh::from_slice(&bytes).map_err(|_| TreeError::Corrupt(path))?;
    let file = TreeFile::Version(id);
    verify_checksum(file.get_path(directory), checksum).map(|()| Some(file))
}

/// Fails with the path of a foreign entry among the tables, at which lsm-tree would panic or name no path.
pub(crate) fn check_table_names(directory: &Path) -> Result<(), TreeError> {
    for entry in fs::read_dir(directory.join(TABLES_DIRECTORY)).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        // lsm-tree skips the metadata files of macOS.
        if name != ".DS_Store" && !name.starts_with("._") && (name.parse::<u64>().is_err() || path.is_dir()) {
            let source =
                io::Error::other("it is not a table; move it away, and mount a volume at a higher directory");
            return Err(TreeError::Io { path, source });
        }
    }
    Ok(())
}

fn verify_checksum(path: PathBuf, checksum: u128) -> Result<(), TreeError> {
    let mut hasher = ChecksummedWriter::new(io::sink());
    match fs::File::open(&path).and_then(|mut file| io::copy(&mut file, &mut hasher)) {
        Ok(_) if hasher.checksum().into_u128() == checksum => Ok(()),
        Ok(_) => Err(TreeError::Corrupt(path)),
        Err(source) => Err(TreeError::Io { path, source }),
    }
}

/// Returns each table that the version file `path` lists, with its checksum.
fn list_tables(path: PathBuf) -> Result<Vec<(TreeFile, u128)>, TreeError> {
    let read_list = || {
        let archive = sfa::Reader::new(&path).map_err(io::Error::other)?;
        let section = archive.toc().section(b"tables").ok_or(io::ErrorKind::InvalidData)?;
        let (mut reader, mut tables) = (section.buf_reader(&path)?, Vec::new());
        for _level in 0..u8::deserialize_reader(&mut reader)? {
            for _run in 0..u8::deserialize_reader(&mut reader)? {
                let run = Vec::<(u64, u8, u128, SeqNo)>::deserialize_reader(&mut reader)?;
                tables.extend(run.into_iter().map(|(id, _, checksum, _)| (TreeFile::Table(id), checksum)));
            }
        }
        Ok(tables)
    };
    read_list().map_err(|source| TreeError::Io { path, source })
}

/// Returns the files that make up the tree in `directory`, which nothing may write meanwhile.
pub fn list_tree_files(directory: &Path) -> Result<Vec<TreeFile>, TreeError> {
    let Some(version) = verify_version_file(directory)? else { return Ok(Vec::new()) };
    let tables = list_tables(version.get_path(directory))?.into_iter().map(|(table, _)| table);
    Ok(tables.chain([version, TreeFile::Current]).collect())
}

/// Checks that `directory` has every table that it lists, each with its checksum. An absent tree is empty.
pub fn verify_tree(directory: &Path) -> Result<(), TreeError> {
    let Some(version) = verify_version_file(directory)? else { return Ok(()) };
    (list_tables(version.get_path(directory))?.into_iter())
        .try_for_each(|(table, checksum)| verify_checksum(table.get_path(directory), checksum))
}
