//! The archivers' acknowledgements, each of which counts only once the node's own chain has its header.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_protocol::HeaderId;

/// The latest of each archiver, while the node lacks its height.
#[derive(Default)]
pub(super) struct Acknowledgements(BTreeMap<PublicKey, HeaderId>);

impl Acknowledgements {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert_header(&mut self, archiver: PublicKey, header: HeaderId) {
        self.0.insert(archiver, header);
    }

    /// Removes those whose height `read_header` finds, and returns the archiver and the height of each that equals its result.
    pub fn take_confirmed_heights(
        &mut self,
        read_header: impl Fn(u64) -> anyhow::Result<Option<HeaderId>>,
    ) -> anyhow::Result<Vec<(PublicKey, u64)>> {
        let mut heights = Vec::new();
        for (archiver, header) in std::mem::take(&mut self.0) {
            match read_header(header.height)? {
                None => self.insert_header(archiver, header),
                Some(own_header) if own_header == header => heights.push((archiver, header.height)),
                Some(_) => {
                    tracing::warn!(%archiver, header.height, "an archiver has acknowledged another history")
                }
            }
        }
        Ok(heights)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_digest;

    #[test]
    fn count_an_acknowledgement_only_once_the_chain_has_its_header() {
        let create_header = |height| HeaderId { height, digest: create_digest(height) };
        let ([correct, forked], mut pending) =
            ([1, 2].map(|byte| PublicKey([byte; 32])), Acknowledgements::default());
        pending.insert_header(correct, create_header(90));
        pending.insert_header(forked, HeaderId { height: 95, digest: create_digest(0) });

        let results = [80, 90, 100].map(|certified_height| {
            let read_header = |height| Ok((height <= certified_height).then(|| create_header(height)));
            pending.take_confirmed_heights(read_header).unwrap()
        });

        assert_eq!(results, [vec![], vec![(correct, 90)], vec![]]);
        assert!(pending.is_empty());
    }
}
