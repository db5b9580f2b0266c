//! The format of the gateway's log: a checkpoint of its whole state, followed by the changes that the ledger does not record.
//!
//! A checkpoint is a snapshot of one instant. A worker encodes it, and it is appended in parts, between the changes
//! that follow that instant, so no order waits for more than one part. See `journal/member-interfaces.md`.

mod writer;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_protocol::{NetworkId, Nullifier};
use vireo_wallet::{GroupId, Wallet};

pub(crate) use self::writer::{CheckpointProgress, LogWriter};
use crate::{
    api::{Controls, Failure, NewOrder},
    distributions::Entitlements,
    failures::{FailureLog, TagAliases},
    finished::{Finished, FinishedEntries, OldTrades},
    payments::PaymentIndex,
    quote_records::{LegacyAnswerLog, LegacyAnswerRecord, QuoteRecord},
    replicas::{FinalFailure, ReplicaProgress},
    trades::PendingTrades,
    watcher::{Claim, NoticeLookup, UnsyncedTrade},
};

pub(crate) const LOG_VERSION: u32 = 6;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lifetime {
    /// On ledger time, and fixed once it is not `u64::MAX`. No attempt is valid after it.
    pub deadline_ms: u64,
    /// The same instant in Unix time, which also passes while the ledger is halted.
    pub wall_deadline_ms: u64,
    /// On ledger time. No signed attempt is valid after it, and a process that starts after it signs none.
    pub lease_end_ms: u64,
}

/// An order's nullifier, and the notes of its attempts. An empty list means that no attempt is live.
pub(crate) type AttemptInputs = (Nullifier, Vec<GroupId>);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredOrder {
    pub client: PublicKey,
    pub order: NewOrder,
    pub attempt_count: u16,
    pub lifetime: Lifetime,
    /// Why the order gets no further attempt.
    pub failure: Option<Failure>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LogRecord {
    OrderAccepted(StoredOrder),
    AttemptSigned {
        nullifier: Nullifier,
        lease_end_ms: u64,
    },
    Finished(Nullifier, Finished),
    /// A certified decision backs these claims. It is synced, since their venue may be down after a power loss.
    ClaimsBacked(Vec<Nullifier>),
    ControlsSet(PublicKey, Controls),
    /// The earlier entries come from a backup: see [`crate::abandon_open_orders`].
    Restored,
    /// The order gets no further attempt.
    OrderFailed(Nullifier, Failure),
    LeaseRenewed {
        nullifier: Nullifier,
        lease_end_ms: u64,
    },
    InputsGranted(AttemptInputs),
    /// The order was accepted without a deadline on ledger time.
    DeadlineSet {
        nullifier: Nullifier,
        deadline_ms: u64,
    },
    /// Only in logs of version 5.
    LegacyAnswer(LegacyAnswerRecord),
    FailureReplicated(FinalFailure),
    /// It is repeated in each generation, since no checkpoint holds it.
    Replicated(ReplicaProgress),
    /// The account's kill switch was on until this Unix time. It too is repeated in each generation.
    KillSwitchEnded(PublicKey, u64),
    /// The auction archive may lack the notices of these trades, which precede this generation's checkpoint.
    NoticesUnsynced(Vec<UnsyncedTrade>),
    /// It is repeated in each generation, if there are any.
    TagsAliased(Arc<TagAliases>),
    /// Only version 5 has it and the next. Both are ignored.
    InputsReleased(Vec<Nullifier>),
    FailedOrderCancelled(Nullifier),
    /// The settlement nodes' clocks have stepped, and the wall deadlines of the open orders with them.
    ClockStepped {
        delta_ms: i64,
    },
    Quote(QuoteRecord),
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum EntryKind {
    /// A list of [`LogRecord`].
    Changes,
    /// The parts of one generation concatenate to a [`Checkpoint`], which precedes all changes of that generation.
    CheckpointPart,
    LastCheckpointPart,
}

/// Precedes the body of each log entry.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryHeader {
    pub version: u32,
    pub network_id: NetworkId,
    /// The number of checkpoints started so far, which is also the retention key of each entry but a generation's last.
    pub generation: u64,
    pub kind: EntryKind,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredAccount {
    pub key: PublicKey,
    pub wallet: Arc<Wallet>,
    pub pending_trades: Arc<PendingTrades>,
    pub controls: Controls,
    pub entitlements: Entitlements,
}

/// It shares its large parts with the core, which copies one if it changes it before the checkpoint is dropped.
#[derive(BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub funds: CheckpointFunds,
    pub history: CheckpointHistory,
}

/// The part of a checkpoint for whose encoding ledger updates wait, because one of them would copy it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointFunds {
    pub accounts: Vec<StoredAccount>,
    pub payments: PaymentIndex,
}

/// The part of a checkpoint that grows with the number of orders. Nothing waits for its encoding.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointHistory {
    pub finished: FinishedEntries,
    pub old_trades: OldTrades,
    pub failures: FailureLog,
    pub orders: Vec<StoredOrder>,
    pub claims: Vec<(Nullifier, Claim)>,
    pub own_claims: Vec<(Nullifier, NoticeLookup)>,
    pub attempt_inputs: Vec<AttemptInputs>,
    pub legacy_answers: LegacyAnswerLog,
    pub quotes: Vec<QuoteRecord>,
}
