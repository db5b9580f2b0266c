//! A node's secret files in one file, encrypted with AES-256-GCM-SIV under a random wrapping key.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, aead::Aead};
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Secret;
use vireo_protocol::wire::encode;
use vireo_runtime::{
    NodeConfig, create_private_directory, create_private_file, get_renewal_path, list_renewal_labels,
    read_bytes,
};
use zeroize::Zeroizing;

use crate::{
    command_keys::{KEYS_DIRECTORY, find_command_key, list_command_keys},
    error::{BackupError, Result},
};

const MAGIC: [u8; 8] = *b"vireokey";
const VERSION: u32 = 1;
/// The venue lists go with the members file, since a gateway that lacks them would use any venue.
const VENUES_FIELD: &str = "venue lists";
/// Precedes the label of a renewed key share.
const RENEWAL_FIELD_PREFIX: &str = "key_share_file.";

#[derive(BorshSerialize, BorshDeserialize)]
struct KeyBackup {
    magic: [u8; 8],
    version: u32,
    nonce: [u8; 12],
    /// Of [`KeyFiles`].
    ciphertext: Vec<u8>,
}

/// The content of each file, by its field in the configuration or, for a command key, by its relative path.
type KeyFiles = Vec<(String, Vec<u8>)>;

/// Returns the field and the path of each secret file of the node.
pub(crate) fn list_key_files(config: &NodeConfig) -> Result<Vec<(String, PathBuf)>> {
    let mut files = Vec::from_iter(
        list_configured_files(config).map(|(field, path)| (field.to_owned(), path.to_owned())),
    );
    if let Some(first_path) = &config.key_share_file {
        let labels = list_renewal_labels(first_path)?;
        // An operator may delete a superseded share.
        files.retain(|(_, path)| path != first_path || labels.is_empty() || path.symlink_metadata().is_ok());
        let describe_renewal =
            |label| (format!("{RENEWAL_FIELD_PREFIX}{label}"), get_renewal_path(first_path, label));
        files.extend(labels.into_iter().map(describe_renewal));
    }
    Ok(files)
}

fn find_renewed_share(config: &NodeConfig, field: &str) -> Option<PathBuf> {
    let label = field.strip_prefix(RENEWAL_FIELD_PREFIX)?.parse().ok()?;
    Some(get_renewal_path(config.key_share_file.as_ref()?, label))
}

fn list_configured_files(config: &NodeConfig) -> impl Iterator<Item = (&'static str, &Path)> {
    let fields = [
        ("key_file", Some(&config.key_file)),
        ("key_share_file", config.key_share_file.as_ref()),
        ("account_key_file", config.account_key_file.as_ref()),
        ("members_file", config.members_file.as_ref()),
        ("tls_key_file", config.tls_key_file.as_ref()),
    ];
    fields.into_iter().filter_map(|(field, path)| Some((field, path?.as_path())))
}

fn create_cipher(wrapping_key: &Secret) -> Aes256GcmSiv {
    Aes256GcmSiv::new(wrapping_key.derive_secret("vireo/key-backup", &VERSION).expose_bytes().into())
}

/// Returns the field of each file, with one entry for all command keys.
fn describe_files(files: &KeyFiles) -> Vec<String> {
    let describe_field =
        |field: &str| if field.starts_with(KEYS_DIRECTORY) { "command keys" } else { field }.to_owned();
    let mut fields: Vec<_> = files.iter().map(|(field, _)| describe_field(field)).collect();
    fields.dedup();
    fields
}

/// Writes the node's secret files and command keys to the new `output_file`, and returns their fields.
pub fn export_keys(config: &NodeConfig, wrapping_key: &Secret, output_file: &Path) -> Result<Vec<String>> {
    if output_file.symlink_metadata().is_ok() {
        return Err(BackupError::AlreadyExists(output_file.to_owned()));
    }
    let mut files = Zeroizing::new(KeyFiles::new());
    let node_files = list_key_files(config)?.into_iter();
    let venues_file =
        config.get_venues_file().filter(|path| path.exists()).map(|path| (VENUES_FIELD.to_owned(), path));
    for (field, path) in node_files.chain(venues_file).chain(list_command_keys(config)?) {
        files.push((field, fs::read(&path).map_err(BackupError::from_io(&path))?));
    }
    let nonce: [u8; 12] = rand::random();
    let ciphertext = (create_cipher(wrapping_key)
        .encrypt(&nonce.into(), &Zeroizing::new(encode(&*files))[..]))
    .expect("the keys are below 64 GiB");
    create_private_file(
        output_file,
        &encode(&KeyBackup { magic: MAGIC, version: VERSION, nonce, ciphertext }),
    )?;
    Ok(describe_files(&files))
}

fn decrypt_keys(wrapping_key: &Secret, path: &Path) -> Result<Zeroizing<KeyFiles>> {
    let create_error = || BackupError::CannotDecrypt(path.to_owned());
    let backup = KeyBackup::try_from_slice(&read_bytes(path)?).ok().filter(|backup| backup.magic == MAGIC);
    let KeyBackup { version, nonce, ciphertext, .. } = backup.ok_or_else(create_error)?;
    if version != VERSION {
        return Err(BackupError::UnsupportedVersion {
            path: path.to_owned(),
            expected: VERSION,
            actual: version,
        });
    }
    let plaintext =
        create_cipher(wrapping_key).decrypt(&nonce.into(), &ciphertext[..]).map_err(|_| create_error())?;
    borsh::from_slice(&Zeroizing::new(plaintext)).map(Zeroizing::new).map_err(|_| create_error())
}

/// Writes the files of a key backup to the paths that `config` names, and returns their fields. It writes nothing if
/// one of those paths holds other content.
pub fn import_keys(config: &NodeConfig, wrapping_key: &Secret, backup_file: &Path) -> Result<Vec<String>> {
    let (files, mut absent_files) = (decrypt_keys(wrapping_key, backup_file)?, Vec::new());
    for (field, content) in files.iter() {
        let node_file =
            list_configured_files(config).find(|(other, _)| other == field).map(|(_, path)| path.to_owned());
        let path = (node_file.or_else(|| find_command_key(config, field)))
            .or_else(|| find_renewed_share(config, field))
            .or_else(|| config.get_venues_file().filter(|_| field == VENUES_FIELD))
            .ok_or_else(|| BackupError::MissingField(field.clone()))?;
        match fs::read(&path).map(Zeroizing::new) {
            Ok(existing) if *existing == *content => {}
            Ok(_) => return Err(BackupError::AlreadyExists(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => absent_files.push((path, content)),
            Err(error) => return Err(BackupError::from_io(&path)(error)),
        }
    }
    for (path, content) in absent_files {
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        parent.map_or(Ok(()), create_private_directory).map_err(BackupError::from_io(&path))?;
        create_private_file(path, content)?;
    }
    Ok(describe_files(&files))
}
