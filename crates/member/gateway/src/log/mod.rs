//! The format of the gateway's log: a checkpoint of its state but the table, followed by the changes that the ledger does not record.
//!
//! A checkpoint is a snapshot of one instant. A worker encodes it, and it is appended in parts, between the changes
//! that follow that instant, so no order waits for more than one part. See `journal/member-interfaces.md`.

mod checkpoint_parts;
mod prices;
mod writer;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, Secret};
use vireo_market::{CurrencyValue, Date};
use vireo_protocol::{DateBound, HeldHeader, NetworkId, Nullifier, VenueId};
use vireo_wallet::{GroupId, Wallet};

pub(crate) use self::{
    prices::{AnsweredPriceRequest, DealerAnswer, PriceRecord, SentPrice},
    writer::{CheckpointProgress, LogWriter},
};
use crate::{
    api::{AuditEntry, Controls, CreditControls, Failure, NewOrder, Setting},
    copies::{CopyProgress, FinalFailure, SettingVersion},
    distributions::{Delivery, Entitlements},
    failures::{FailureTags, TagAliases},
    finished::Finished,
    gateway::{RequestHistory, RequestRecord},
    history::RecentRows,
    quote_records::{LegacyAnswerRecord, QuoteRecord},
    trades::PendingTrades,
    users::{StoredUser, UserKey},
    watcher::{Claim, NoticeLookup, UnsyncedTrade},
};

pub(crate) const LOG_VERSION: u32 = 7;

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

/// What determines an attempt's digest, together with its [`StoredOrder`], its notes and the market.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AttemptDraft {
    pub number: u16,
    /// Of the attempt's secrets and salts.
    pub seed: Secret,
    pub market_sequence: u64,
    pub market_date: Date,
    pub limits: Vec<u64>,
    pub collar_published_unix_ms: Option<u64>,
    pub currency_values: Vec<CurrencyValue>,
    pub dealers: Vec<PublicKey>,
    pub venues: Vec<VenueId>,
    pub expiry_ms: u64,
    pub expiry_reduction_ms: u32,
    pub min_quote_expiry_ms: u64,
    pub date_bound: DateBound,
    pub value_date: Option<Date>,
}

/// What a takeover inherits from the processes since the last start that was none, once one of them has caught up.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunProgress {
    /// The ledger time by which every lease of an earlier run has ended, on any disk.
    pub min_failure_time_ms: u64,
    /// The run has signed nothing under a market with more updates.
    pub market_update_count: u64,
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
    FailureCopied(FinalFailure),
    /// It is repeated in each generation, since no checkpoint holds it.
    Copied(CopyProgress),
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
    /// It precedes the put of the batch of rows with this number.
    BatchStarted(u64),
    Credit(CreditRecord),
    /// The order's current attempt, or `None` once it has none.
    AttemptDrafted(Nullifier, Option<Arc<AttemptDraft>>),
    /// `None` starts a run.
    RunAdvanced(Option<RunProgress>),
    User(UserRecord),
    /// No later entry, row or event depends on a higher header until the next of these. It is repeated in each generation.
    HeaderHeld(HeldHeader),
    Request(RequestRecord),
    /// A reading of the log's clock, in µs, which is no later than its entry and no earlier than any time before it.
    ClockRead(u64),
    Price(PriceRecord),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum UserRecord {
    Set(UserKey, Option<StoredUser>),
    /// The users whose latest change no quorum has.
    Uncopied(Vec<UserKey>),
    /// An entry of the account's audit log.
    Audited(PublicKey, Box<AuditEntry>),
    /// The index of the latest audit entry that requests the payment with this nullifier.
    PaymentAudited(Nullifier, u64),
    /// A value of an account's setting from before the copy of the users was read.
    Unverified((PublicKey, Setting), Box<SettingVersion>),
    /// That copy has been read, and the changes that it does not allow are reverted.
    Verified,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum CreditRecord {
    ControlsSet(PublicKey, CreditControls),
    /// The version of the credit register, and the accounts whose latest change no quorum has.
    Copied {
        version: u64,
        uncopied_accounts: Vec<PublicKey>,
    },
    /// An order, and the dealers against which it holds credit. An empty list means that no attempt is live.
    Reserved(Nullifier, Vec<PublicKey>),
    /// Whether the log has every reservation of this and of each earlier process that the ledger can still book.
    Recovered(bool),
    /// The counterparty and the nullifier of each obligation of a settlement. An empty list means that it has ended.
    Settling(SettlementKey, Vec<(PublicKey, Nullifier)>),
}

/// A settlement's account, and the ledger time at which it expires.
pub(crate) type SettlementKey = (PublicKey, u64);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum EntryKind {
    /// A list of [`LogRecord`].
    Changes,
    /// The parts of one generation concatenate to a [`Checkpoint`], which precedes all changes of that generation.
    CheckpointPart,
    LastCheckpointPart,
}

/// Precedes the body of each log entry.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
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
    pub state: CheckpointState,
}

/// The part of a checkpoint for whose encoding ledger updates wait, because one of them would copy it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointFunds {
    pub accounts: Vec<StoredAccount>,
}

/// The rest of a checkpoint. Nothing waits for its encoding.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointState {
    pub rows: RecentRows,
    pub failure_tags: FailureTags,
    pub orders: Vec<StoredOrder>,
    pub claims: Vec<(Nullifier, Claim)>,
    pub own_claims: Vec<(Nullifier, NoticeLookup)>,
    pub attempt_inputs: Vec<AttemptInputs>,
    pub quotes: Vec<QuoteRecord>,
    pub credit: Vec<CreditRecord>,
    pub attempt_drafts: Vec<(Nullifier, Arc<AttemptDraft>)>,
    pub run: Option<RunProgress>,
    pub requests: RequestHistory,
    pub users: Vec<UserRecord>,
    /// By seller.
    pub late_deliveries: Vec<(PublicKey, Delivery)>,
    pub prices: Vec<PriceRecord>,
}
