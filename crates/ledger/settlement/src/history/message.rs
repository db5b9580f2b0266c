//! The messages with which nodes and archivers copy history. Whoever receives history verifies it.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{
    CertifiedBlock, EncodedSubmission, Event, Header, HeaderId, NetworkId, Record,
    wire::{Channel, Message},
};

use crate::Block;

/// The most heights of one query. A node ignores the excess.
pub(super) const MAX_HEIGHTS_PER_QUERY: usize = 1024;

/// The input of one height, from which an auditor executes it again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProofs {
    /// The preimage of the header's `block_digest`.
    pub block: Block,
    /// One for each digest in `block`.
    pub submissions: Vec<EncodedSubmission>,
}

impl BlockProofs {
    /// Returns whether these are exactly the bytes that `header` commits to.
    pub fn is_input_of(&self, header: &Header, network_id: &NetworkId) -> bool {
        let digests = self.submissions.iter().map(EncodedSubmission::compute_digest);
        self.block.compute_digest(network_id) == header.block_digest
            && !self.submissions.iter().any(EncodedSubmission::has_hints)
            && digests.eq(self.block.submissions.iter().copied())
    }
}

/// Returns whether executing a block with `records` again takes any submission. Windows start and end without one.
pub fn needs_proofs(records: &[Record]) -> bool {
    records.iter().any(|record| {
        !matches!(
            record.event,
            Event::ClaimSettled { .. } | Event::ClaimRejected { .. } | Event::WindowsStarted { .. }
        )
    })
}

/// One node's uncertified word on what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryStatus {
    pub certified_height: u64,
    /// The node serves every receipt up to this height.
    pub receipt_height: u64,
    /// The node holds its whole share of the proofs above `pruned_height`, up to this height.
    pub proof_height: u64,
    /// The proofs up to this height are archived or discarded.
    pub pruned_height: u64,
    /// Whether the node accepts acknowledgements from the key that asked.
    pub is_archiver_known: bool,
    /// Whether the node answers that key's queries for blocks and proofs.
    pub is_reader_authorized: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryQuery {
    Status,
    Blocks { first_height: u64 },
    Proofs { heights: Vec<u64> },
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryResult {
    Status(HistoryStatus),
    /// Empty if the node lacks the first.
    Blocks(Vec<CertifiedBlock>),
    /// Answers a prefix of the heights, which is empty only if the node lacks the first.
    Proofs(Vec<BlockProofs>),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryMessage {
    Query {
        request_id: u64,
        query: HistoryQuery,
    },
    Result {
        request_id: u64,
        result: HistoryResult,
    },
    /// The sender, a settlement node, has synced the whole pack.
    PackFiled {
        index: u64,
    },
    /// The sender, an archiver, has verified and synced every block up to `header`.
    Archived {
        header: HeaderId,
    },
}

impl Message for HistoryMessage {
    const CHANNEL: Channel = Channel::History;
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{BatchHints, InstructionBatch, Mode, Parameters, Submission};
    use vireo_prover::testing::{TestNetwork, create_genesis_spec};

    use super::*;
    use crate::test_support::{TestHints, certify_replacement, create_blocks};

    #[test]
    fn keep_decoding_hints_out_of_stored_history() {
        let mut network = TestNetwork::new(create_genesis_spec(Parameters::default()));
        let auctions = [network.create_bond_auction("order")];
        let (draft, _) = network.create_batch_draft(0, &auctions, Mode::Optimistic);
        let batch = network.complete_batch(draft);
        let hints = BatchHints::compute_with_change(&batch.instructions).0;
        let [plain, hinted] = [BatchHints::default(), hints].map(|hints| {
            EncodedSubmission::new(&Submission::Instructions(InstructionBatch { hints, ..batch.clone() }))
        });
        let candidate =
            crate::parse_submission(&network.configuration, &TestHints::default(), &hinted).unwrap();
        assert_eq!((candidate.digest, &candidate.encoded), (plain.compute_digest(), &plain));

        let network_id = network.configuration.get_network_id();
        let block = Block { submissions: vec![candidate.digest], ..(*create_blocks(1).1[0].1).clone() };
        let mut header = certify_replacement(|_| ())[0].certificate.header;
        header.block_digest = block.compute_digest(network_id);
        for (encoded, expected) in [(plain, true), (hinted, false)] {
            let proofs = BlockProofs { block: block.clone(), submissions: vec![encoded] };
            assert_eq!(proofs.is_input_of(&header, network_id), expected);
        }
    }
}
