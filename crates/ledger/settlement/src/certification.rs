//! Turns the nodes' signatures of executed headers into certificates, one for every height, in height order.

use std::{collections::BTreeMap, sync::Arc};

use rand::CryptoRng;
use vireo_crypto::{Digest, Signature, SigningKey};
use vireo_protocol::{
    CertifiedHeader, Configuration, Header,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
};

use crate::{
    chain::MAX_UNCERTIFIED_BLOCKS,
    node_set::{NodeIndex, NodeSet},
};

#[derive(Default)]
struct Tally {
    /// This node's header and its digest. Signatures that arrive earlier wait unverified.
    header: Option<(Header, Digest)>,
    signatures: [Option<Signature>; SETTLEMENT_NODE_COUNT],
    /// The nodes whose signature failed. They are ignored at this height, so each costs one fallback at most.
    invalid_signers: NodeSet,
}

pub(crate) struct Certifier {
    configuration: Arc<Configuration>,
    signing_key: SigningKey,
    own_index: NodeIndex,
    /// The height of the last certificate that was built here or received.
    certified_height: u64,
    tallies: BTreeMap<u64, Tally>,
}

impl Certifier {
    pub fn new(
        configuration: Arc<Configuration>,
        signing_key: SigningKey,
        own_index: NodeIndex,
        certified_height: u64,
    ) -> Self {
        Self { configuration, signing_key, own_index, certified_height, tallies: BTreeMap::new() }
    }

    pub fn get_certified_height(&self) -> u64 {
        self.certified_height
    }

    /// Records that the certificates up to `height` came from a peer.
    pub fn skip_to(&mut self, height: u64) {
        self.certified_height = height;
        self.tallies = self.tallies.split_off(&(height + 1));
    }

    /// Signs `header`, which the store has synced, unless it has a certificate or belongs to another epoch.
    pub fn sign_header(&mut self, header: Header) -> Option<(u64, Signature)> {
        if header.height <= self.certified_height
            || header.epoch != self.configuration.get_current_epoch().number
        {
            return None;
        }
        let digest = header.compute_digest(self.configuration.get_network_id());
        let signature = self.signing_key.sign(&digest);
        let tally = self.tallies.entry(header.height).or_default();
        tally.header = Some((header, digest));
        tally.signatures[self.own_index] = Some(signature);
        Some((header.height, signature))
    }

    pub fn add_signature(&mut self, signer: NodeIndex, height: u64, signature: Signature) {
        if height > self.certified_height && height - self.certified_height <= MAX_UNCERTIFIED_BLOCKS {
            let tally = self.tallies.entry(height).or_default();
            if !tally.invalid_signers.contains(signer) {
                tally.signatures[signer] = Some(signature);
            }
        }
    }

    /// Returns this node's signatures of the headers that lack a certificate.
    pub fn list_own_signatures(&self) -> impl Iterator<Item = (u64, Signature)> {
        self.tallies.iter().filter_map(|(&height, tally)| Some((height, tally.signatures[self.own_index]?)))
    }

    /// Returns the certificate of the next height, once 11 valid signatures match this node's header.
    pub fn take_certificate(&mut self, rng: &mut impl CryptoRng) -> Option<CertifiedHeader> {
        let tally = self.tallies.get_mut(&(self.certified_height + 1))?;
        let (header, digest) = tally.header?;
        loop {
            let signatures =
                (0..).zip(tally.signatures).filter_map(|(index, signature)| Some((index, signature?)));
            let certificate = CertifiedHeader::new(header, signatures.take(SETTLEMENT_QUORUM).collect());
            if certificate.signatures.len() < SETTLEMENT_QUORUM {
                return None;
            }
            if certificate.verify(&self.configuration, rng).is_ok() {
                self.skip_to(header.height);
                return Some(certificate);
            }
            let mut has_invalid_signature = false;
            for (index, signature) in certificate.signatures {
                let signer = NodeIndex::from(index);
                if self.configuration.settlement_nodes[signer].verify(&digest, &signature).is_err() {
                    tracing::warn!(
                        signer,
                        height = header.height,
                        "a signature does not match this node's header"
                    );
                    tally.signatures[signer] = None;
                    tally.invalid_signers.insert(signer);
                    has_invalid_signature = true;
                }
            }
            assert!(has_invalid_signature, "batch and single signature verification must agree");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_genesis, create_node_key, create_rng};

    fn create_certifier() -> Certifier {
        Certifier::new(create_genesis(), create_node_key(0), 0, 0)
    }

    fn create_header(height: u64) -> Header {
        Header { height, ..Header::default() }
    }

    fn add_signatures(
        certifier: &mut Certifier,
        signers: impl IntoIterator<Item = NodeIndex>,
        header: &Header,
    ) {
        let digest = header.compute_digest(certifier.configuration.get_network_id());
        for signer in signers {
            certifier.add_signature(signer, header.height, create_node_key(signer).sign(&digest));
        }
    }

    #[test]
    fn certify_in_height_order_after_own_execution() {
        let (mut certifier, mut rng) = (create_certifier(), create_rng());
        add_signatures(&mut certifier, 1..16, &create_header(1));
        add_signatures(&mut certifier, 1..11, &create_header(2));
        certifier.sign_header(create_header(2));
        assert_eq!(certifier.take_certificate(&mut rng), None);

        certifier.sign_header(create_header(1));
        for height in [1, 2] {
            let certificate = certifier.take_certificate(&mut rng).unwrap();
            assert_eq!(certificate.header, create_header(height));
            assert_eq!(certificate.verify(&create_genesis(), &mut rng), Ok(()));
        }
        assert!(certifier.tallies.is_empty());
    }

    #[test]
    fn exclude_signatures_of_another_header() {
        let (mut certifier, mut rng) = (create_certifier(), create_rng());
        certifier.sign_header(create_header(1));
        add_signatures(&mut certifier, 1..6, &Header { ledger_time_ms: 1, ..create_header(1) });
        add_signatures(&mut certifier, 6..15, &create_header(1));
        assert_eq!(certifier.take_certificate(&mut rng), None);

        add_signatures(&mut certifier, [15], &create_header(1));
        let certificate = certifier.take_certificate(&mut rng).unwrap();
        assert_eq!(certificate.verify(&create_genesis(), &mut rng), Ok(()));
    }

    #[test]
    fn ignore_signatures_outside_the_window() {
        let mut certifier = create_certifier();
        for height in [0, MAX_UNCERTIFIED_BLOCKS + 1, u64::MAX] {
            add_signatures(&mut certifier, [1], &create_header(height));
        }
        assert!(certifier.tallies.is_empty());
    }
}
