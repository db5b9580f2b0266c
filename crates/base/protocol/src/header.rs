//! Post-execution headers, their 11-of-16 certificates, and the receipts that hang from them.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, MerklePath, MerkleTree, PublicKey, Signature, SignatureBatch, hash};

use crate::{
    Configuration, Descendants, KeySet, NetworkId, Record, compute_record_digests, limits::SETTLEMENT_QUORUM,
};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// The first block has height 1.
    pub height: u64,
    /// The epoch whose committee certifies this header.
    pub epoch: u32,
    /// Whether this block changes the settlement committee, so that the next block belongs to the next epoch.
    pub is_last_of_epoch: bool,
    /// The number of configuration changes up to and including this block.
    pub change_count: u32,
    /// The digest of the previous header, or zero at height 1.
    pub parent: Digest,
    /// The digest of the consensus block, which names the executed submissions.
    pub block_digest: Digest,
    /// The leader's Unix time, which voters checked against their clocks.
    pub wall_time_ms: u64,
    pub ledger_time_ms: u64,
    /// The root of the state tree: see [`crate::StateKey`].
    pub state_root: Digest,
    /// A multiset hash of the unspent notes, consumed nullifiers and open claims, for checking a snapshot.
    pub set_digest: Digest,
    /// The Merkle root of this block's records.
    pub record_root: Digest,
}

impl Header {
    /// Returns the epoch of the next block.
    pub fn get_next_epoch(&self) -> u32 {
        self.epoch.saturating_add(self.is_last_of_epoch.into())
    }

    /// Returns the digest that settlement nodes sign.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/header", &(network_id, self))
    }

    pub fn compute_id(&self, network_id: &NetworkId) -> HeaderId {
        HeaderId { height: self.height, digest: self.compute_digest(network_id) }
    }
}

/// Names one header, and with it the whole history up to its height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeaderId {
    pub height: u64,
    pub digest: Digest,
}

/// Two different headers of one height are certified, which takes more faults than the committee tolerates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "ledger_fork: this node holds header {} at height {}, but the committee has certified {other_digest} there; see docs/operating/recovery.md",
    .held.digest,
    .held.height
)]
pub struct LedgerFork {
    pub held: HeaderId,
    pub other_digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    #[error("a certificate has {actual} signatures, expected {expected}")]
    WrongSignatureCount { expected: usize, actual: usize },
    #[error("signer index {0} is repeated, out of order or outside the committee")]
    InvalidSigner(u8),
    #[error("venue {} has no {:?} committee of revision {}", .0.venue, .0.committee, .0.revision)]
    UnknownKeySet(KeySet),
    #[error("epoch {0} begins with a configuration change that the verifier lacks")]
    UnknownEpoch(u32),
    #[error("the header names epoch {actual}, but its height belongs to epoch {expected}")]
    WrongEpoch { expected: u32, actual: u32 },
    #[error("a signature of the certificate is invalid")]
    InvalidSignature,
    #[error("the header at height {0} needs its own signatures, or is no ancestor of the signed header")]
    InvalidDescendants(u64),
    #[error("a recovery has discarded this header at height {0}")]
    Discarded(u64),
}

/// Checks that `signatures` come from exactly `quorum` distinct members, and adds them to `batch`.
pub(crate) fn add_quorum_signatures(
    members: &[PublicKey],
    quorum: usize,
    digest: &Digest,
    signatures: &[(u8, Signature)],
    batch: &mut SignatureBatch,
) -> Result<(), QuorumError> {
    if signatures.len() != quorum {
        return Err(QuorumError::WrongSignatureCount { expected: quorum, actual: signatures.len() });
    }
    let mut previous_index = None;
    for &(index, _) in signatures {
        if usize::from(index) >= members.len() || previous_index >= Some(index) {
            return Err(QuorumError::InvalidSigner(index));
        }
        previous_index = Some(index);
    }
    for (index, signature) in signatures {
        batch.add_of_committee_member(&members[usize::from(*index)], digest, signature);
    }
    Ok(())
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedHeader {
    pub header: Header,
    /// Eleven indexes into the epoch's settlement nodes, in ascending order, with their signatures.
    pub signatures: Vec<(u8, Signature)>,
    /// Present if `signatures` cover a later header, which only a block without records allows.
    pub descendants: Option<Box<Descendants>>,
}

/// Set in the encoded count of a certificate's signatures if `descendants` follow them.
const DESCENDANTS_FLAG: u32 = 1 << 31;

impl BorshSerialize for CertifiedHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { header, signatures, descendants } = self;
        let flagged_count = signatures.len() as u32 | descendants.as_ref().map_or(0, |_| DESCENDANTS_FLAG);
        borsh::to_writer(&mut *writer, &(header, flagged_count))?;
        signatures.iter().try_for_each(|signature| borsh::to_writer(&mut *writer, signature))?;
        descendants.iter().try_for_each(|descendants| descendants.serialize(writer))
    }
}

impl BorshDeserialize for CertifiedHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (header, flagged_count): (_, u32) = BorshDeserialize::deserialize_reader(reader)?;
        let signature_count = (flagged_count & !DESCENDANTS_FLAG).to_le_bytes();
        let signatures = Vec::deserialize_reader(&mut signature_count.chain(&mut *reader))?;
        let descendants =
            (flagged_count & DESCENDANTS_FLAG != 0).then(|| Box::deserialize_reader(reader)).transpose()?;
        Ok(Self { header, signatures, descendants })
    }
}

impl CertifiedHeader {
    pub fn new(header: Header, signatures: Vec<(u8, Signature)>) -> Self {
        Self { header, signatures, descendants: None }
    }

    pub fn verify(&self, configuration: &Configuration, rng: &mut impl CryptoRng) -> Result<(), QuorumError> {
        Self::verify_all([self], configuration, rng)
    }

    /// Verifies the signatures of all `certificates` in one batch.
    pub fn verify_all<'a>(
        certificates: impl IntoIterator<Item = &'a Self>,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), QuorumError> {
        let mut batch = SignatureBatch::new();
        for certificate in certificates {
            certificate.add_signatures(configuration, &mut batch)?;
        }
        batch.verify(rng).map_err(|_| QuorumError::InvalidSignature)
    }

    fn add_signatures(
        &self,
        configuration: &Configuration,
        batch: &mut SignatureBatch,
    ) -> Result<(), QuorumError> {
        let (network_id, header) = (configuration.get_network_id(), self.get_signed_header());
        if self.descendants.as_ref().is_some_and(|chain| !chain.extends_header(network_id, &self.header)) {
            return Err(QuorumError::InvalidDescendants(self.header.height));
        }
        // The ancestor's epoch decides, so that no other committee can certify it through a header of its own.
        let epoch = configuration.find_epoch(self.header.height);
        for actual in [self.header.epoch, header.epoch] {
            if actual > configuration.get_current_epoch().number {
                return Err(QuorumError::UnknownEpoch(actual));
            }
            if actual != epoch.number {
                return Err(QuorumError::WrongEpoch { expected: epoch.number, actual });
            }
        }
        // A discarded block at the height of a recovery has the same epoch as that recovery.
        let next_base = configuration.list_epochs().get(epoch.number as usize + 1).and_then(|next| next.base);
        if let Some(base) = next_base.filter(|base| base.height == self.header.height && *base != self.header)
            && configuration.list_lossy_recoveries().any(|recovery| *recovery.get_header() == base)
        {
            return Err(QuorumError::Discarded(base.height));
        }
        let digest = header.compute_digest(network_id);
        add_quorum_signatures(&epoch.settlement_nodes, SETTLEMENT_QUORUM, &digest, &self.signatures, batch)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("a record of the block hides the sequence and private fields of an account")]
    HiddenAccount,
    #[error("the header at height {height} is not certified: {source}")]
    Uncertified { height: u64, source: QuorumError },
    #[error("the records do not match record_root at height {height}")]
    WrongRecords { height: u64 },
}

impl ReceiptError {
    fn check_certificate(
        header: &CertifiedHeader,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Self> {
        header
            .verify(configuration, rng)
            .map_err(|source| Self::Uncertified { height: header.header.height, source })
    }

    fn check_root(header: &Header, root: Option<Digest>) -> Result<(), Self> {
        if root == Some(header.record_root) {
            Ok(())
        } else {
            Err(Self::WrongRecords { height: header.height })
        }
    }
}

/// A record with its path to the `record_root` of a header that travels beside it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedRecord {
    pub record: Record,
    pub path: MerklePath,
}

impl ProvedRecord {
    /// Returns the record root that the path implies, or `None` if the path is malformed.
    pub fn compute_root(&self) -> Option<Digest> {
        self.path.compute_root(&self.record.compute_digest())
    }

    pub fn check_inclusion(&self, header: &Header) -> Result<(), ReceiptError> {
        ReceiptError::check_root(header, self.compute_root())
    }
}

/// Proof of one event that anyone can verify offline from the genesis file and the earlier changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub certificate: Arc<CertifiedHeader>,
    pub proved: ProvedRecord,
}

impl Receipt {
    pub fn get_header(&self) -> &Header {
        &self.certificate.header
    }

    pub fn get_event(&self) -> &crate::Event {
        &self.proved.record.event
    }

    pub fn verify(
        &self,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ReceiptError> {
        self.proved.check_inclusion(self.get_header())?;
        ReceiptError::check_certificate(&self.certificate, configuration, rng)
    }
}

/// All the records of one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlock {
    pub certificate: CertifiedHeader,
    pub records: Vec<Record>,
}

impl CertifiedBlock {
    pub fn verify(
        &self,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ReceiptError> {
        ReceiptError::check_certificate(&self.certificate, configuration, rng)?;
        // Hiding an account keeps a record's digest, but a node needs the whole record to apply and index it.
        if self.records.iter().any(Record::has_hidden_account) {
            return Err(ReceiptError::HiddenAccount);
        }
        ReceiptError::check_root(&self.certificate.header, Some(build_record_tree(&self.records).get_root()))
    }

    /// Returns the receipts of the block's configuration changes, for [`Configuration::apply_receipts`].
    pub fn list_change_receipts(&self) -> Vec<Arc<Receipt>> {
        let changes =
            self.records.iter().enumerate().filter(|(_, record)| record.event.find_change().is_some());
        let create_receipt = |(index, record): (usize, &Record)| {
            let path = build_record_tree(&self.records).create_path(index);
            let certificate = Arc::new(self.certificate.clone());
            Arc::new(Receipt { certificate, proved: ProvedRecord { record: record.clone(), path } })
        };
        changes.map(create_receipt).collect()
    }
}

pub fn build_record_tree(records: &[Record]) -> MerkleTree {
    MerkleTree::new(compute_record_digests(records))
}
