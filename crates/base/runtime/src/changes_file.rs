//! The file that holds a network's certified changes. It needs no trust, as each receipt is verified on reading.

use std::{path::Path, sync::Arc};

use serde::{Deserialize, Serialize};
use vireo_protocol::{Configuration, Receipt, wire::encode};

use crate::{FileError, FormatVersion, encode_json, read_json, write_json};

/// The name of the file, beside a genesis file and in a node's data directory.
pub const CHANGES_FILE: &str = "changes.json";

/// The receipt of a change, which in text is the hexadecimal form of its encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ChangeReceipt(pub Arc<Receipt>);

impl ChangeReceipt {
    /// Verifies the `changes` of the file `path` that `configuration` lacks, and applies them. The others must equal its own.
    pub fn apply_all(
        changes: Vec<Self>,
        path: &Path,
        configuration: &mut Arc<Configuration>,
    ) -> Result<(), FileError> {
        if let Some(rival) = changes.iter().find_map(|change| configuration.find_rival_change(&change.0)) {
            let reason = format!(
                "ledger_fork: its change {} differs from the one at height {} that is already known, as from the \
                 {CHANGES_FILE} beside the genesis file, so a recovery has discarded one of them; see docs/operating/recovery.md",
                rival.get_change().number,
                rival.get_header().height
            );
            return Err(FileError::Invalid { path: path.to_owned(), reason });
        }
        let result =
            configuration.apply_receipts(changes.into_iter().map(|change| change.0), &mut rand::rng());
        result
            .map(drop)
            .map_err(|error| FileError::Invalid { path: path.to_owned(), reason: error.to_string() })
    }
}

impl TryFrom<String> for ChangeReceipt {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let receipt = hex::decode(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        receipt.map(Self).ok_or("expected the hexadecimal encoding of a receipt")
    }
}

impl From<ChangeReceipt> for String {
    fn from(receipt: ChangeReceipt) -> Self {
        hex::encode(encode(&receipt.0))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangesFile {
    version: FormatVersion<1>,
    changes: Vec<ChangeReceipt>,
}

impl ChangesFile {
    fn new(configuration: &Configuration) -> Self {
        Self {
            version: FormatVersion,
            changes: configuration.list_receipts_after(0).map(ChangeReceipt).collect(),
        }
    }
}

/// Reads a genesis file, and applies the [`CHANGES_FILE`] beside it.
pub fn read_configuration(genesis_file: impl AsRef<Path>) -> Result<Arc<Configuration>, FileError> {
    let mut configuration = Arc::new(read_json(&genesis_file)?);
    read_changes(&genesis_file.as_ref().with_file_name(CHANGES_FILE), &mut configuration)?;
    Ok(configuration)
}

/// Verifies the changes in `path` that `configuration` lacks, and applies them. An absent file holds none.
pub fn read_changes(path: &Path, configuration: &mut Arc<Configuration>) -> Result<(), FileError> {
    if !path.exists() {
        return Ok(());
    }
    let ChangesFile { changes, .. } = read_json(path)?;
    ChangeReceipt::apply_all(changes, path, configuration)
}

pub fn write_changes(path: &Path, configuration: &Configuration) -> Result<(), FileError> {
    write_json(path, &ChangesFile::new(configuration))
}

/// Returns what [`write_changes`] writes.
pub fn encode_changes(configuration: &Configuration) -> Vec<u8> {
    encode_json(&ChangesFile::new(configuration))
}
