//! The members file, which is read for each session, and again when the market admits a member at this gateway.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use vireo_crypto::{PublicKey, hash};
use vireo_market::Market;
use vireo_replication::Session;
use vireo_runtime::{encode_json, read_bytes, read_secret_json};
use zeroize::Zeroizing;

use crate::{
    api::MembersFile,
    front_end::{Credentials, Sessions},
};

/// Within the data directory. It identifies the members file that the active replica has read.
pub(super) const MEMBERS_DIGEST_FILE: &str = "members-digest";

/// Ignores the formatting of the file.
fn compute_digest(file: &MembersFile) -> Vec<u8> {
    hash("vireo/members-file", &*Zeroizing::new(encode_json(file))).0.to_vec()
}

/// A file's inode, length and time of its last change in seconds and nanoseconds.
type FileVersion = (u64, u64, i64, i64);

/// The digest of a standby's members file, which is parsed again only after it has changed.
#[derive(Default)]
pub(super) struct DigestCache(Option<(Option<FileVersion>, Vec<u8>)>);

impl DigestCache {
    fn read_digest(&mut self, members_file: &Path) -> anyhow::Result<&[u8]> {
        let metadata = std::fs::metadata(members_file).ok();
        let version = metadata.map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        let digest = match self.0.take() {
            Some((cached_version, digest)) if cached_version == version => digest,
            _ => compute_digest(&read_secret_json(members_file)?),
        };
        Ok(&self.0.insert((version, digest)).1)
    }
}

/// Fails if `members_file` is invalid, or if the active replica has read other content.
pub(super) fn compare_with_active(
    members_file: &Path,
    data_directory: &Path,
    cache: &mut DigestCache,
) -> anyhow::Result<()> {
    let digest = cache.read_digest(members_file)?;
    anyhow::ensure!(
        read_bytes(data_directory.join(MEMBERS_DIGEST_FILE))
            .ok()
            .is_none_or(|active_digest| active_digest == digest),
        "{} differs from the file that the active replica has read, so a takeover would change the members or their \
         credentials; copy the current file to every replica, and restart the active one",
        members_file.display()
    );
    Ok(())
}

pub(super) struct MembersSource {
    pub path: PathBuf,
    /// Each may act for every member and for the operator.
    pub front_end_keys: Vec<PublicKey>,
    pub sessions: Sessions,
    /// Gets the digest of each file that is read.
    pub session: Option<Session>,
}

impl MembersSource {
    pub fn read_members(&self, market: &Market) -> anyhow::Result<(MembersFile, Arc<Credentials>)> {
        let mut file: MembersFile = read_secret_json(&self.path)?;
        let credentials = Arc::new(Credentials::new(market, &file, &self.sessions)?);
        if let Some(session) = &self.session {
            session.write_file(MEMBERS_DIGEST_FILE, compute_digest(&file), || {})?;
        }
        file.members.iter_mut().for_each(|member| member.api_keys.extend(&self.front_end_keys));
        file.operator_keys.extend(&self.front_end_keys);
        Ok((file, credentials))
    }
}
