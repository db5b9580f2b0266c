//! Indexes the logs of all settlement nodes, and checks that they form one certified chain.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result, bail};
use rayon::prelude::*;
use vireo_crypto::{Digest, SignatureBatch};
use vireo_harness::network::Layout;
use vireo_protocol::{
    CertifiedHeader, Configuration, EncodedSubmission, Header, Record,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
};
use vireo_runtime::{LogPosition, LogReader};
use vireo_settlement::{
    Block, PENDING_DIRECTORY, PROOFS_DIRECTORY, Pack, SubmissionLogEntry, list_pack_indexes,
};
use vireo_store::{LedgerLogEntry, RECENT_CERTIFICATES_DIRECTORY, RecordDecoder};

use crate::{Context, Promise, report::require};

pub(crate) fn get_settlement_node_name(node_index: usize) -> String {
    format!("settlement-{node_index}")
}

/// Counts the nodes of the genesis file and their replacements, whose names continue the numbering.
pub(crate) fn count_settlement_nodes(layout: &Layout) -> usize {
    let has_node = |index: &usize| layout.get_node_directory(&get_settlement_node_name(*index)).is_dir();
    SETTLEMENT_NODE_COUNT + (SETTLEMENT_NODE_COUNT..).take_while(has_node).count()
}

/// Returns whether at least 11 distinct settlement nodes of its height's epoch have signed the header or a descendant.
pub(crate) fn is_certified(configuration: &Configuration, certificate: &CertifiedHeader) -> bool {
    let (CertifiedHeader { header, signatures, descendants }, network_id) =
        (certificate, configuration.get_network_id());
    let is_ancestor = descendants.as_ref().is_none_or(|descendants| {
        let parent = descendants
            .idle_blocks
            .iter()
            .fold(*header, |parent, block| block.create_header(network_id, &parent));
        !header.has_records() && descendants.signed_header.parent == parent.compute_digest(network_id)
    });
    let (digest, mut batch) =
        (certificate.get_signed_header().compute_digest(network_id), SignatureBatch::new());
    let epoch = configuration.find_epoch(header.height);
    for (signer_index, signature) in signatures {
        let Some(key) = epoch.settlement_nodes.get(usize::from(*signer_index)) else { return false };
        batch.add(key, &digest, signature);
    }
    is_ancestor
        && [header.epoch, certificate.get_signed_header().epoch] == [epoch.number; 2]
        && signatures.len() >= SETTLEMENT_QUORUM
        && signatures.is_sorted_by(|left, right| left.0 < right.0)
        && batch.verify(&mut rand::rng()).is_ok()
}

/// Locates an entry in any node's log.
#[derive(Clone)]
pub(crate) struct EntryLocation(LogReader, LogPosition);

impl EntryLocation {
    fn read_bytes(&self) -> Result<Vec<u8>> {
        self.0.read(self.1)?.context("a log segment disappeared during the check")
    }

    pub fn read_records(&self) -> Result<Vec<Record>> {
        match LedgerLogEntry::decode(&self.read_bytes()?)? {
            LedgerLogEntry::Block { records, .. } => {
                Ok(RecordDecoder::new(self.0.clone()).decompress(&records)?)
            }
            LedgerLogEntry::IdleBlock(_) => Ok(Vec::new()),
            _ => bail!("a ledger log changed during the check"),
        }
    }
}

/// One node's copy of a block.
pub(crate) struct BlockCopy {
    pub node_index: usize,
    pub header: Header,
    /// Equal for byte-identical copies, of which only one needs decoding.
    pub entry_digest: Digest,
    pub location: EntryLocation,
    pub record_bytes: usize,
    has_certificate: bool,
}

/// A certified header, with the copies of its block.
pub(crate) struct ChainBlock {
    pub header: Header,
    pub copies: Vec<BlockCopy>,
}

#[derive(Default)]
pub(crate) struct Logs {
    /// The certified blocks from height 1 on, without a gap.
    pub chain: Vec<ChainBlock>,
    consensus_blocks: HashMap<Digest, Arc<Block>>,
    submissions: HashMap<Digest, Vec<EntryLocation>>,
    /// The directories whose packs hold each height.
    pack_directories: HashMap<u64, Vec<Arc<PathBuf>>>,
}

#[derive(Default)]
struct NodeLogs {
    copies: Vec<BlockCopy>,
    certificates: Vec<CertifiedHeader>,
    consensus_blocks: Vec<(Digest, Arc<Block>)>,
    submissions: Vec<(Digest, EntryLocation)>,
    packed_heights: Vec<(u64, Arc<PathBuf>)>,
}

impl NodeLogs {
    /// A damaged log is a violation, and counts up to the damage. Files can be missing after a wipe or pruning.
    fn read(context: Context, layout: &Layout, node_index: usize) -> Self {
        let (mut logs, name) = (Self::default(), get_settlement_node_name(node_index));
        let directory = layout.get_data_directory(&name);
        let results = [
            (Promise::P1, logs.scan_ledger(context, &directory.join("ledger/log"), node_index)),
            (
                Promise::P1,
                logs.scan_recent_certificates(&directory.join("ledger").join(RECENT_CERTIFICATES_DIRECTORY)),
            ),
            (Promise::P9, logs.scan_packs(context, &directory.join(PROOFS_DIRECTORY))),
            (Promise::P9, logs.scan_submissions(context, &directory.join(PENDING_DIRECTORY))),
        ];
        for (promise, result) in results {
            let Err(error) = result else { continue };
            let mut io_errors = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
            let is_missing = io_errors.any(|cause| cause.kind() == io::ErrorKind::NotFound);
            let message = format_args!("a log of {name} is damaged: {error:#}");
            if is_missing {
                context.findings.add_remark(promise, format!("a log of {name} is incomplete: {error:#}"));
            } else {
                context.findings.add_violation(promise, message);
            }
        }
        logs.certificates.par_iter().for_each(|certificate| {
            let (is_valid, height) =
                (is_certified(context.configuration, certificate), certificate.header.height);
            require!(context, P1, is_valid, "{name} logged an invalid certificate at height {height}");
        });
        context.findings.add_count(Promise::P1, "logged certificates", logs.certificates.len());
        context.findings.add_count(Promise::P6, "node logs", usize::from(!logs.copies.is_empty()));
        logs
    }

    fn scan_ledger(&mut self, context: Context, directory: &Path, node_index: usize) -> Result<()> {
        let (reader, name) = (LogReader::default(), get_settlement_node_name(node_index));
        reader.scan_directory(directory, |entry| {
            let (header, record_bytes) = match LedgerLogEntry::decode(&entry.bytes)? {
                LedgerLogEntry::Format(format) => return Ok(format.check(context.configuration)?),
                LedgerLogEntry::Dictionary(_) => return Ok(()),
                LedgerLogEntry::Certificate { height, signatures } => {
                    let index = (self.copies.iter().rposition(|copy| copy.header.height == height))
                        .with_context(|| format!("the certificate at height {height} has no block"))?;
                    self.add_certificate(index, CertifiedHeader::new(self.copies[index].header, signatures));
                    return Ok(());
                }
                LedgerLogEntry::Block { header, records } => (header, records.uncompressed_bytes as usize),
                LedgerLogEntry::IdleBlock(block) => {
                    let parent = self.copies.last().context("an idle block has no parent")?;
                    (block.create_header(context.configuration.get_network_id(), &parent.header), 0)
                }
            };
            let (height, previous) = (header.height, self.copies.last());
            let is_next = previous.is_none_or(|copy| copy.header.height.checked_add(1) == Some(height));
            require!(context, P6, is_next, "{name} logged height {height} out of order");
            self.copies.push(BlockCopy {
                node_index,
                header,
                entry_digest: Digest(blake3::hash(&entry.bytes).into()),
                location: EntryLocation(reader.clone(), entry.position),
                record_bytes,
                has_certificate: false,
            });
            Ok(())
        })
    }

    /// Records the certificate of the copy at `index`, which also covers the blocks without records directly before it.
    fn add_certificate(&mut self, index: usize, certificate: CertifiedHeader) {
        let ancestors = self.copies[..index].iter_mut().rev();
        (ancestors.take_while(|copy| !copy.header.needs_own_signatures()))
            .for_each(|copy| copy.has_certificate = true);
        self.copies[index].has_certificate = true;
        self.certificates.push(certificate);
    }

    /// An earlier release has no such log, and a restored ledger may lack the blocks of its last entries.
    fn scan_recent_certificates(&mut self, directory: &Path) -> Result<()> {
        if !directory.exists() {
            return Ok(());
        }
        LogReader::default().scan_directory(directory, |entry| {
            let certificate: CertifiedHeader = borsh::from_slice(&entry.bytes)?;
            if let Some(index) = self.copies.iter().rposition(|copy| copy.header == certificate.header) {
                self.add_certificate(index, certificate);
            }
            Ok(())
        })
    }

    fn scan_packs(&mut self, context: Context, directory: &Path) -> Result<()> {
        let shared_directory = Arc::new(directory.to_owned());
        for index in list_pack_indexes(directory)? {
            let Some(pack) = Pack::open(directory, index?)? else { continue };
            for height in pack.get_heights() {
                let Some(block) = pack.read_proofs(height)?.map(|proofs| Arc::new(proofs.block)) else {
                    continue;
                };
                self.consensus_blocks
                    .push((block.compute_digest(context.configuration.get_network_id()), block));
                self.packed_heights.push((height, shared_directory.clone()));
            }
        }
        Ok(())
    }

    fn scan_submissions(&mut self, context: Context, directory: &Path) -> Result<()> {
        let reader = LogReader::default();
        reader.scan_directory(directory, |entry| {
            match borsh::from_slice(&entry.bytes)? {
                SubmissionLogEntry::Submission(record) => {
                    self.submissions.push((record.digest, EntryLocation(reader.clone(), entry.position)));
                }
                SubmissionLogEntry::Block(block) => {
                    self.consensus_blocks
                        .push((block.compute_digest(context.configuration.get_network_id()), block));
                }
            }
            Ok(())
        })
    }
}

impl Logs {
    pub fn read(context: Context, layout: &Layout) -> Self {
        let read_node = |node_index| NodeLogs::read(context, layout, node_index);
        let nodes: Vec<_> = (0..count_settlement_nodes(layout)).into_par_iter().map(read_node).collect();
        let (mut logs, mut copies_by_height) = (Self::default(), BTreeMap::<u64, Vec<BlockCopy>>::new());
        for node in nodes {
            logs.consensus_blocks.extend(node.consensus_blocks);
            for (digest, location) in node.submissions {
                logs.submissions.entry(digest).or_default().push(location);
            }
            for (height, directory) in node.packed_heights {
                logs.pack_directories.entry(height).or_default().push(directory);
            }
            for copy in node.copies {
                copies_by_height.entry(copy.header.height).or_default().push(copy);
            }
        }
        for (height, copies) in copies_by_height {
            logs.append_height(context, height, copies);
        }
        context.findings.add_count(Promise::P6, "certified blocks", logs.chain.len());
        logs
    }

    /// Nodes execute only finalized blocks, so even their uncertified headers must agree.
    fn append_height(&mut self, context: Context, height: u64, mut copies: Vec<BlockCopy>) {
        let count_equal =
            |copy: &BlockCopy| copies.iter().filter(|other| other.header == copy.header).count();
        let Some(common) = copies.iter().max_by_key(|copy| (copy.has_certificate, count_equal(copy))) else {
            return;
        };
        let (header, has_certificate) = (common.header, common.has_certificate);
        copies.retain(|copy| {
            let (is_equal, index) = (copy.header == header, copy.node_index);
            require!(context, P6, is_equal, "settlement-{index} logged a different header at height {height}")
        });
        let next_height = self.chain.len() as u64 + 1;
        if has_certificate
            && require!(
                context,
                P1,
                height == next_height,
                "no log certifies height {next_height}, below {height}"
            )
        {
            let parent = self
                .chain
                .last()
                .map(|block| block.header.compute_digest(context.configuration.get_network_id()));
            let is_child = header.parent == parent.unwrap_or_default();
            require!(context, P6, is_child, "the header at height {height} does not extend its predecessor");
            self.chain.push(ChainBlock { header, copies });
        }
    }

    pub fn get_header(&self, height: u64) -> Option<&Header> {
        self.chain.get(usize::try_from(height.checked_sub(1)?).ok()?).map(|block| &block.header)
    }

    /// Returns the digests of the submissions that `header` executed, if some node retains that list.
    pub fn list_submission_digests(&self, header: &Header) -> Option<&[Digest]> {
        self.consensus_blocks.get(&header.block_digest).map(|block| &block.submissions[..])
    }

    /// Returns each submission that `header` executed, with its digest, of which some node retains an intact copy.
    pub fn read_submissions(&self, header: &Header) -> Vec<(Digest, EncodedSubmission)> {
        let mut directories = self.pack_directories.get(&header.height).into_iter().flatten();
        let mut packed = HashMap::new();
        let read_submission = |digest: &Digest| {
            while !packed.contains_key(digest)
                && let Some(directory) = directories.next()
            {
                let proofs = Pack::read_height(directory, header.height).ok().flatten();
                let submissions = proofs.into_iter().flat_map(|proofs| proofs.submissions);
                packed.extend(submissions.map(|encoded| (encoded.compute_digest(), encoded)));
            }
            Some((*digest, packed.get(digest).cloned().or_else(|| self.read_pending_submission(digest))?))
        };
        self.list_submission_digests(header).unwrap_or_default().iter().filter_map(read_submission).collect()
    }

    fn read_pending_submission(&self, digest: &Digest) -> Option<EncodedSubmission> {
        self.submissions.get(digest)?.iter().find_map(|location| {
            match borsh::from_slice(&location.read_bytes().ok()?).ok()? {
                SubmissionLogEntry::Submission(record) => {
                    Some(record.encoded).filter(|encoded| encoded.compute_digest() == *digest)
                }
                SubmissionLogEntry::Block(_) => None,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{IdleBlock, build_record_tree};
    use vireo_prover::testing::TestNetwork;

    use super::*;

    #[test]
    fn accept_the_signatures_of_a_descendant_only_for_an_ancestor_without_records() {
        let network = TestNetwork::default();
        let create_child = |parent: &Header| {
            IdleBlock::from_header(parent).create_header(network.configuration.get_network_id(), parent)
        };
        let certify_by_grandchild = |header: Header| {
            let child = create_child(&header);
            network.certify_header(create_child(&child)).certify_parent(child).certify_parent(header)
        };
        let header =
            Header { height: 1, record_root: build_record_tree(&[]).get_root(), ..Header::default() };
        let valid = certify_by_grandchild(header);
        let altered = CertifiedHeader { header: Header { wall_time_ms: 1, ..header }, ..valid.clone() };
        let with_records = certify_by_grandchild(Header { record_root: Digest([1; 32]), ..header });

        let results = [valid, altered, with_records]
            .map(|certificate| is_certified(&network.configuration, &certificate));

        assert_eq!(results, [true, false, false]);
    }
}
