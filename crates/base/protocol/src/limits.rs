//! Committee sizes, and the bounds that the ledger enforces on every submission.

pub const SETTLEMENT_NODE_COUNT: usize = 16;
pub const SETTLEMENT_QUORUM: usize = 11;
/// The number of settlement nodes that may crash or lie.
pub const SETTLEMENT_FAULT_BOUND: usize = SETTLEMENT_NODE_COUNT - SETTLEMENT_QUORUM;
/// Any set of this many settlement nodes includes a correct one.
pub const SETTLEMENT_WEAK_QUORUM: usize = SETTLEMENT_FAULT_BOUND + 1;

/// The size of a decision committee, and also of an instruction quorum.
pub const VENUE_COMMITTEE_SIZE: usize = 7;
pub const DECISION_QUORUM: usize = 5;
/// The number of a decision committee's members that may be faulty.
pub const DECISION_FAULT_BOUND: usize = VENUE_COMMITTEE_SIZE - DECISION_QUORUM;
/// Any set of this many members of a decision committee includes a correct one.
pub const DECISION_WEAK_QUORUM: usize = DECISION_FAULT_BOUND + 1;
pub const INSTRUCTION_THRESHOLD: usize = 3;

pub const MAX_LINES_PER_ORDER: usize = 128;
/// Under the latest rules. See [`crate::Rules::get_max_quote_count`].
pub const MAX_QUOTES_PER_ORDER: usize = 128;
pub const MAX_VENUES_PER_ORDER: usize = 2;
/// Applies to an order, a quote and a payment separately.
pub const MAX_INPUT_NOTES: usize = 1024;
pub const MAX_OUTPUTS_PER_PAYMENT: usize = 4096;
/// The remittance of a transfer or a withdrawal has one block.
pub const MAX_DEPOSIT_REMITTANCE_BLOCKS: usize = 512;
pub const MAX_INSTRUCTIONS_PER_BATCH: usize = 512;
pub const MAX_EVIDENCE_PER_BATCH: usize = 512;
pub const MAX_CHALLENGES_PER_BATCH: usize = 4096;
/// The number of range-proved values in one submission.
pub const MAX_PROVED_VALUES: usize = 8192;
pub const MAX_SUBMISSION_BYTES: usize = 8 << 20;
/// It replaces [`MAX_INPUT_NOTES`] for a netting submission.
pub const MAX_NETTING_BYTES: usize = 1 << 20;
/// A shorter tender could be false evidence that its counterparty has failed to settle.
pub const MIN_SET_LIFETIME_MS: u32 = 30_000;
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
pub const MAX_CURSORS_PER_READ: usize = 8192;

pub const MAX_OPERATORS: usize = 64;
/// The longest that a venue's superseded keys can stay valid.
pub const MAX_OVERLAP_MS: u64 = 86_400_000;
/// A DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 260;
pub const MAX_CHANGES_PER_RESPONSE: usize = 64;
