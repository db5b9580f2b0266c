//! Where certificates are durable. The ledger's log keeps those of headers that need their own signatures. Each other
//! one is kept only until the ledger's log holds the certificate of a descendant.

use std::path::Path;

use vireo_protocol::{CertifiedHeader, SIGNED_HEIGHT_INTERVAL, wire::encode};
use vireo_runtime::{Log, LogOptions, LogPosition};

use crate::{
    entry::Entry,
    error::{Result, decode},
};

/// Within a store's directory. Each entry of this log is a [`CertifiedHeader`].
pub const RECENT_CERTIFICATES_DIRECTORY: &str = "certificates";
const SEGMENT_BYTES: u32 = 1 << 20;

/// Appends `certificate` to a log of blocks, and returns its position, if its header needs its own signatures.
pub(crate) fn append_permanent_certificate(
    log: &mut Log,
    certificate: &CertifiedHeader,
) -> Result<Option<LogPosition>> {
    let CertifiedHeader { header, signatures, .. } = certificate;
    if !header.needs_own_signatures() {
        return Ok(None);
    }
    let entry = Entry::Certificate { height: header.height, signatures: signatures.clone() };
    Ok(Some(log.append(&encode(&entry), header.height)?))
}

pub(crate) struct RecentCertificates(Log);

impl RecentCertificates {
    /// Opens the log, and passes its certificates to `restore_certificate`, oldest first.
    pub fn open(
        store_directory: &Path,
        mut restore_certificate: impl FnMut(CertifiedHeader) -> Result<()>,
    ) -> Result<Self> {
        let options = LogOptions { segment_bytes: SEGMENT_BYTES, ..LogOptions::default() };
        let directory = store_directory.join(RECENT_CERTIFICATES_DIRECTORY);
        Log::open_with(directory, options, |entry| {
            restore_certificate(decode("a certificate", &entry.bytes)?)
        })
        .map(Self)
    }

    pub fn append_certificate(&mut self, certificate: &CertifiedHeader) -> Result<()> {
        self.0.append(&encode(certificate), certificate.header.height)?;
        Ok(())
    }

    /// The ledger's log must be synced up to `certified_height`.
    pub fn sync(&mut self, certified_height: u64) -> Result<()> {
        self.0.sync()?;
        Ok(self.0.prune(certified_height.saturating_sub(SIGNED_HEIGHT_INTERVAL))?)
    }
}
