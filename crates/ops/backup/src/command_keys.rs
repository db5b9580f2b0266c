//! The files in a network directory's `keys/` with which commands call a gateway, an issuer or a challenger.

use std::{
    collections::HashSet,
    fs, io,
    path::{Path, PathBuf},
};

use rustls::pki_types::PrivateKeyDer;
use serde::Deserialize;
use vireo_crypto::{PublicKey, SigningKey};
use vireo_runtime::{NodeConfig, read_key_file, read_secret_json};
use zeroize::Zeroizing;

use crate::error::{BackupError, Result};

/// Beside the genesis file.
pub(crate) const KEYS_DIRECTORY: &str = "keys";

/// The public keys in a gateway's members file.
#[derive(Deserialize)]
struct MembersFileKeys {
    members: Vec<MemberKeys>,
    #[serde(default)]
    operator_keys: Vec<PublicKey>,
}

#[derive(Deserialize)]
struct MemberKeys {
    api_keys: Vec<PublicKey>,
}

fn list_authorized_keys(config: &NodeConfig) -> Result<HashSet<PublicKey>> {
    let mut keys = HashSet::from_iter(config.operator_key);
    if let Some(path) = &config.members_file {
        let MembersFileKeys { members, operator_keys } = read_secret_json(path)?;
        keys.extend(members.into_iter().flat_map(|member| member.api_keys).chain(operator_keys));
    }
    Ok(keys)
}

/// A TLS key often has the same extension as a command key.
fn is_tls_key_file(path: &Path) -> Result<bool> {
    const PEM_PREFIX: &[u8] = b"-----BEGIN ";
    let content = Zeroizing::new(fs::read(path).map_err(BackupError::from_io(path))?);
    Ok(content.windows(PEM_PREFIX.len()).any(|window| window == PEM_PREFIX)
        || PrivateKeyDer::try_from(&content[..]).is_ok())
}

/// Returns the name within a key backup, and the path, of each key file that may call the node.
pub(crate) fn list_command_keys(config: &NodeConfig) -> Result<Vec<(String, PathBuf)>> {
    let (authorized_keys, mut files) = (list_authorized_keys(config)?, Vec::new());
    let directory = config.genesis_file.with_file_name(KEYS_DIRECTORY);
    if authorized_keys.is_empty() || !directory.exists() {
        return Ok(files);
    }
    let entries = fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    for entry in entries.map_err(BackupError::from_io(&directory))? {
        let path = entry.path();
        if path.extension().is_some_and(|extension| extension == "key")
            && !is_tls_key_file(&path)?
            && authorized_keys.contains(&SigningKey::from_secret(&read_key_file(&path)?).get_public_key())
        {
            files.push((format!("{KEYS_DIRECTORY}/{}", entry.file_name().display()), path));
        }
    }
    files.sort();
    Ok(files)
}

/// Returns the path of the file that [`list_command_keys`] calls `name`.
pub(crate) fn find_command_key(config: &NodeConfig, name: &str) -> Option<PathBuf> {
    let file_name = Path::new(name).strip_prefix(KEYS_DIRECTORY).ok()?.file_name()?;
    Some(config.genesis_file.with_file_name(KEYS_DIRECTORY).join(file_name))
}
