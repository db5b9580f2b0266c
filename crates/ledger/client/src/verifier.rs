//! Verifies what a settlement node returns, and remembers the highest certified header.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use rayon::prelude::*;
use vireo_crypto::compute_merkle_roots;
use vireo_protocol::{
    CertifiedBlock, CertifiedHeader, ChangeError, Configuration, DiscardedHistory, Header, HeaderId,
    HeldHeader, LedgerFork, QuorumError, Receipt, ReceiptError, Stream, compute_record_digests,
    limits::MAX_CHANGES_PER_RESPONSE,
    rpc::{BlockRecords, Cursor, Query, ReadResult, StateValues},
};

use crate::{VerifiedRead, subscription::list_records};

/// The number of recent certificates that are not verified again.
const CACHED_CERTIFICATE_COUNT: usize = 16;

/// A response with more blocks and records is part of a backlog, and is verified on the rayon pool.
const MAX_INLINE_BLOCKS: usize = 8;
const MAX_INLINE_RECORDS: usize = 128;
/// The blocks of one group share a thread and a batch of signatures.
const GROUP_COUNT: usize = 8;

/// Each of these, except [`Self::UnknownChange`], shows that the answering node is faulty.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ResponseError {
    #[error("the header follows a change that the client has not learned")]
    UnknownChange,
    #[error(transparent)]
    Certificate(#[from] QuorumError),
    #[error(transparent)]
    Records(#[from] ReceiptError),
    #[error("the state has height {height}, below min_height {min_height}")]
    Stale { height: u64, min_height: u64 },
    #[error("{stream:?} continues at sequence {actual}, expected {expected}")]
    Gap { stream: Stream, expected: u64, actual: u64 },
    #[error("the result does not answer the query")]
    Mismatch,
}

pub(crate) struct Verifier {
    pub configuration: Arc<Configuration>,
    rng: ChaCha12Rng,
    cached_certificates: VecDeque<Arc<CertifiedHeader>>,
    /// The highest verified header, and the local time at which it arrived.
    latest: Option<(Header, u64)>,
    /// The highest header that this process or an earlier one has verified.
    pub held_header: Option<HeldHeader>,
}

impl Verifier {
    pub fn new(configuration: Arc<Configuration>, rng: ChaCha12Rng) -> Self {
        Self { configuration, rng, cached_certificates: VecDeque::new(), latest: None, held_header: None }
    }

    pub fn get_latest(&self) -> Option<&(Header, u64)> {
        self.latest.as_ref()
    }

    pub fn get_height(&self) -> u64 {
        self.latest.map_or(0, |(header, _)| header.height)
    }

    pub fn get_held_header(&self) -> Option<HeaderId> {
        self.held_header.map(|held| held.id)
    }

    pub fn hold_header(&mut self, header: HeldHeader) {
        if self.held_header.is_none_or(|held| held.id.height < header.id.height) {
            self.held_header = Some(header);
        }
    }

    /// Fails if a known change contradicts the held header.
    pub fn check_held_header(&self) -> Result<(), DiscardedHistory> {
        self.held_header.map_or(Ok(()), |held| self.configuration.check_held_header(held))
    }

    /// Fails if one of `receipts` proves that a known change is discarded.
    pub fn check_recoveries(&mut self, receipts: &[Arc<Receipt>]) -> Result<(), DiscardedHistory> {
        self.configuration.check_recoveries(receipts, &mut self.rng)
    }

    /// Checks that `certificate` is valid, and is for another header than `held` at the same height.
    pub fn verify_fork(
        &mut self,
        held: HeaderId,
        certificate: &CertifiedHeader,
    ) -> Result<LedgerFork, ResponseError> {
        let other = certificate.header.compute_id(self.configuration.get_network_id());
        if other.height != held.height || other == held {
            return Err(ResponseError::Mismatch);
        }
        self.check_changes_known(&certificate.header)?;
        certificate.verify(&self.configuration, &mut self.rng)?;
        Ok(LedgerFork { held, other_digest: other.digest })
    }

    /// Returns the receipts, and the positions of the withheld records.
    pub fn verify_records(
        &mut self,
        now_ms: u64,
        blocks: Vec<BlockRecords>,
    ) -> Result<(Vec<Arc<Receipt>>, BTreeSet<Cursor>), ResponseError> {
        let record_count = blocks.iter().map(|block| block.records.len()).sum();
        let is_parallel = blocks.len() > MAX_INLINE_BLOCKS && record_count > MAX_INLINE_RECORDS;
        blocks.iter().try_for_each(|block| self.check_changes_known(&block.certificate.header))?;
        if is_parallel {
            let groups = blocks.chunks(blocks.len().div_ceil(GROUP_COUNT));
            let groups = Vec::from_iter(groups.map(|group| (group, ChaCha12Rng::from_rng(&mut self.rng))));
            let configuration = &self.configuration;
            let results: Vec<_> = (groups.into_par_iter())
                .map(|(group, mut rng)| {
                    let certificates = group.iter().map(|block| &block.certificate);
                    CertifiedHeader::verify_all(certificates, configuration, &mut rng)?;
                    check_record_roots(group)
                })
                .collect();
            results.into_iter().collect::<Result<(), _>>()?;
        } else {
            check_record_roots(&blocks)?;
        }
        let (mut receipts, mut withheld) = (Vec::with_capacity(record_count), BTreeSet::new());
        for block in blocks {
            withheld.extend(block.withheld);
            let certificate = if is_parallel {
                self.record_header(now_ms, block.certificate.header);
                Arc::new(block.certificate)
            } else {
                self.verify_certificate(now_ms, block.certificate)?
            };
            let create_receipt = |proved| Arc::new(Receipt { certificate: certificate.clone(), proved });
            receipts.extend(block.records.into_iter().map(create_receipt));
        }
        Ok((receipts, withheld))
    }

    /// Checks everything about `state` except its `key_count` values themselves, which other nodes confirm.
    pub fn check_state(
        &mut self,
        now_ms: u64,
        key_count: usize,
        min_height: u64,
        state: &StateValues,
    ) -> Result<(), ResponseError> {
        let header = self.verify_certificate(now_ms, state.certificate.clone())?.header;
        if header.height < min_height {
            return Err(ResponseError::Stale { height: header.height, min_height });
        }
        (state.values.len() == key_count).then_some(()).ok_or(ResponseError::Mismatch)
    }

    /// Verifies the proofs of a `result` whose state is checked and whose assertion is confirmed. Returns `None` if the
    /// node has nothing to return yet.
    pub fn verify_read(
        &mut self,
        now_ms: u64,
        query: &Query,
        result: ReadResult,
    ) -> Result<Option<VerifiedRead>, ResponseError> {
        match (query, result) {
            (Query::Records { cursors, .. }, ReadResult::Records { blocks, .. }) => {
                let (receipts, withheld) = self.verify_records(now_ms, blocks)?;
                let records = list_records(cursors, &receipts, &withheld)?;
                Ok((!records.is_empty()).then_some(VerifiedRead::Records(records)))
            }
            (Query::State { .. }, ReadResult::State(StateValues { certificate, values })) => {
                Ok(Some(VerifiedRead::State { header: certificate.header, values }))
            }
            (
                Query::Blocks { first_height } | Query::BlockPage { first_height, .. },
                ReadResult::Blocks(blocks),
            ) => {
                self.verify_blocks(now_ms, *first_height, &blocks)?;
                Ok((!blocks.is_empty()).then_some(VerifiedRead::Blocks(blocks)))
            }
            (Query::Public(_), ReadResult::Public(page)) => {
                for block in page.iter().flat_map(|page| &page.blocks) {
                    self.verify_certificate(now_ms, block.certificate.clone())?;
                }
                Ok(page.map(VerifiedRead::Public))
            }
            (Query::Locate(_), ReadResult::Located { first_height }) => {
                Ok(Some(VerifiedRead::Locate { first_height }))
            }
            _ => Err(ResponseError::Mismatch),
        }
    }

    fn verify_blocks(
        &mut self,
        now_ms: u64,
        first_height: u64,
        blocks: &[CertifiedBlock],
    ) -> Result<(), ResponseError> {
        for (block, height) in blocks.iter().zip(first_height..) {
            if block.certificate.header.height != height {
                return Err(ResponseError::Mismatch);
            }
            self.check_changes_known(&block.certificate.header)?;
            block.verify(&self.configuration, &mut self.rng)?;
            self.record_header(now_ms, block.certificate.header);
        }
        Ok(())
    }

    /// Returns a valid certificate for the header of `certificate`, which is the cached one if there is one.
    fn verify_certificate(
        &mut self,
        now_ms: u64,
        certificate: CertifiedHeader,
    ) -> Result<Arc<CertifiedHeader>, ResponseError> {
        if let Some(cached) =
            self.cached_certificates.iter().find(|cached| cached.header == certificate.header)
        {
            return Ok(cached.clone());
        }
        self.check_changes_known(&certificate.header)?;
        certificate.verify(&self.configuration, &mut self.rng)?;
        self.record_header(now_ms, certificate.header);
        let certificate = Arc::new(certificate);
        self.cached_certificates.truncate(CACHED_CERTIFICATE_COUNT - 1);
        self.cached_certificates.push_front(certificate.clone());
        Ok(certificate)
    }

    /// Applies the valid prefix of `receipts`.
    pub fn apply_changes(&mut self, receipts: Vec<Arc<Receipt>>) -> Result<bool, ChangeError> {
        self.configuration.apply_receipts(receipts.into_iter().take(MAX_CHANGES_PER_RESPONSE), &mut self.rng)
    }

    fn check_changes_known(&self, header: &Header) -> Result<(), ResponseError> {
        (header.change_count <= self.configuration.get_change_count())
            .then_some(())
            .ok_or(ResponseError::UnknownChange)
    }

    pub fn record_header(&mut self, now_ms: u64, header: Header) {
        if header.height > self.get_height() {
            self.latest = Some((header, now_ms));
            self.hold_header(HeldHeader::new(&header, self.configuration.get_network_id()));
        }
    }
}

/// Checks that each record is part of its block's header.
fn check_record_roots(blocks: &[BlockRecords]) -> Result<(), ResponseError> {
    let list_proved = || blocks.iter().flat_map(|block| &block.records);
    let digests = compute_record_digests(list_proved().map(|proved| &proved.record));
    let mut roots = compute_merkle_roots(list_proved().map(|proved| &proved.path), &digests).into_iter();
    for BlockRecords { certificate, records, .. } in blocks {
        if roots.by_ref().take(records.len()).any(|root| root != Some(certificate.header.record_root)) {
            return Err(ReceiptError::WrongRecords { height: certificate.header.height }.into());
        }
    }
    Ok(())
}
