//! Restores the headers and certificates of blocks without records, of which the log holds only a part.

use std::sync::Arc;

use vireo_protocol::{CertifiedHeader, Header, SIGNED_HEIGHT_INTERVAL};

use crate::{StoreReader, entry::Entry, error::Result, reader::create_missing_error};

/// Returns the certificates of `headers`, which ascend to the parent of the header of `certificate`.
pub(crate) fn certify_ancestors(headers: &[Header], certificate: &CertifiedHeader) -> Vec<CertifiedHeader> {
    let mut certificates = Vec::with_capacity(headers.len());
    for header in headers.iter().rev() {
        certificates.push(certificates.last().unwrap_or(certificate).certify_parent(*header));
    }
    certificates.reverse();
    certificates
}

impl StoreReader {
    /// Returns the certificate of the block at `height`, which has no records, or `None` if it needs a descendant that is
    /// yet to be backfilled.
    pub(crate) fn restore_certificate(&self, height: u64) -> Result<Option<Arc<CertifiedHeader>>> {
        let find_certificate = |certificates: &[Arc<CertifiedHeader>]| {
            certificates.iter().find(|certificate| certificate.header.height == height).cloned()
        };
        if let Some(certificate) = find_certificate(&self.restored_certificates.lock()) {
            return Ok(Some(certificate));
        }
        let certificates = self.restore_certificates(height)?;
        let certificate = find_certificate(&certificates);
        *self.restored_certificates.lock() = certificates;
        Ok(certificate)
    }

    /// Reads from the last whole header at or before `height` to the first certificate at or after it.
    fn restore_certificates(&self, height: u64) -> Result<Vec<Arc<CertifiedHeader>>> {
        let last_height = height.next_multiple_of(SIGNED_HEIGHT_INTERVAL);
        let mut first_height = height;
        while let Some((_, Entry::IdleBlock(_))) = self.read_block_entry(first_height)? {
            first_height -= 1;
        }
        let mut headers: Vec<Header> = Vec::new();
        for next_height in first_height..=last_height {
            let Some((location, entry)) = self.read_block_entry(next_height)? else { return Ok(Vec::new()) };
            let header = match (entry, headers.last()) {
                (Entry::Block { header, .. }, _) => header,
                (Entry::IdleBlock(block), Some(parent)) => {
                    block.create_header(&self.shared.network_id, parent)
                }
                _ => return Err(create_missing_error(next_height)),
            };
            let recent_certificate = self.shared.history.read().get_recent_certificate(next_height);
            let certificate = match recent_certificate {
                None => self.read_own_certificate(header, location)?,
                certificate => certificate,
            };
            match certificate.filter(|_| next_height >= height) {
                Some(certificate) if certificate.header == header => {
                    let ancestors = certify_ancestors(&headers, &certificate).into_iter().map(Arc::new);
                    return Ok(ancestors.chain([certificate]).collect());
                }
                Some(_) => break,
                None => headers.push(header),
            }
        }
        Err(create_missing_error(height))
    }
}
