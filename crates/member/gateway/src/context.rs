//! The state and the outputs that all components of a gateway share.

use std::sync::Arc;

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey};
use vireo_identity::is_invisible;
use vireo_market::{Market, Order, timing::ATTEMPT_MARGIN_MS};
use vireo_protocol::{Configuration, DateBound, Nullifier, Payment, Receipt, Submission};
use vireo_prover::PaymentError;
use vireo_runtime::{Effects, FileError, Priority};

use crate::{
    accounts::{AccountIndex, Accounts},
    api::{ApiError, EncodedEvent, ErrorCode, EventKind, FailedOrder, LedgerPosition, MAX_ID_BYTES, Reply},
    auctions::AuctionRecorder,
    clock::WallClock,
    copies::Copies,
    credit::Credit,
    event_buffer::EventBuffer,
    failures::FailureLog,
    gateway::{LogClock, RequestHistory},
    history::History,
    ledger_clients::LedgerClients,
    log::{CheckpointProgress, LogWriter},
    quote_records::{DealerCompletion, QuoteKey},
    replies::Replies,
    venue_lists::{VenueLists, VenuesFile},
    venues::Venues,
};

/// A message to an API client is cut after the item that takes it past this size.
pub(crate) const TARGET_MESSAGE_BYTES: usize = 2 << 20;

/// One call of one API client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Caller {
    pub key: PublicKey,
    pub call_id: u64,
}

/// The reply to a call, or `None` if the component replies later.
pub(crate) type CallResult = Result<Option<Reply>, ApiError>;

/// An order's nullifier, and the number of one of its attempts.
pub(crate) type AttemptId = (Nullifier, u16);

pub(crate) struct SignedAttempt {
    pub id: AttemptId,
    pub order: Order,
    pub digest: Digest,
}

/// Something that must wait until the changes logged before it are synced.
pub(crate) enum SyncAction {
    Reply(Caller, Reply),
    ReportFailure(AccountIndex, FailedOrder),
    ReportProvisionalFailure(Nullifier),
    /// The audit log has the payment.
    StartPayment(Nullifier),
    ConfirmOrder(Nullifier),
    ConfirmAttempt(AttemptId),
    /// The latest response or funding of each of these requests.
    ConfirmQuotes(Vec<QuoteKey>),
    SendCopies(Vec<crate::copies::WriteId>),
    /// The log has its obligations.
    SubmitSettlement(Box<Submission>),
}

pub(crate) enum Completed {
    Synced(Vec<SyncAction>),
    Checkpoint(CheckpointProgress),
    /// The table has the batch of the [`History`].
    BatchStored,
    Signed(Vec<SignedAttempt>),
    Dealer(DealerCompletion),
    /// The attempt of operation `nullifier` that expires at `expiry_ms` is proved.
    Proved {
        nullifier: Nullifier,
        expiry_ms: u64,
        result: Result<Payment, PaymentError>,
    },
    VenuesSaved {
        caller: Caller,
        account: AccountIndex,
        result: Result<VenuesFile, FileError>,
    },
    NettingProved {
        account: AccountIndex,
        tag: Digest,
        result: Result<vireo_protocol::Netting, vireo_crypto::ProofError>,
    },
    RevocationProved(Nullifier, Result<Payment, PaymentError>),
    /// A certified decision backs these claims.
    Verified(Vec<(Nullifier, crate::watcher::Notice)>),
    ArchiveSearched(Vec<(Nullifier, crate::watcher::Notice)>),
    ArchivedTradesListed(Vec<Digest>),
    Defended(Option<vireo_protocol::EvidenceBatch>),
}

/// The result of one of a gateway's jobs or syncs.
pub struct Completion(pub(crate) Completed);

pub(crate) struct Context {
    pub now_ms: u64,
    /// Whether the log has all that an earlier replica has read from the settlement nodes, and written since.
    pub is_takeover: bool,
    /// `None` until a process of this run has caught up.
    pub run: Option<crate::log::RunProgress>,
    pub cpu_pressure: vireo_runtime::CpuPressure,
    pub clock: WallClock,
    /// The driver's effects, for the duration of one call of the core.
    pub effects: Effects<Completion>,
    pub configuration: Arc<Configuration>,
    pub market: Arc<Market>,
    pub rng: ChaCha12Rng,
    pub ledger: LedgerClients,
    /// The latest block up to which every account's events are applied. `None` until the gateway has caught up.
    pub complete: Option<LedgerPosition>,
    /// The accounts from this index on were added after `complete`, and may lack events.
    pub complete_account_count: usize,
    pub accounts: Accounts,
    pub credit: Credit,
    pub venues: Venues,
    pub venue_lists: VenueLists,
    pub auctions: AuctionRecorder,
    pub history: History,
    /// In events of one account.
    pub min_snapshot_interval: u64,
    pub failures: FailureLog,
    pub copies: Copies,
    pub log: LogWriter,
    pub log_clock: LogClock,
    pub requests: RequestHistory,
    pub events: EventBuffer,
    pub event_backlog: crate::event_backlog::EventBacklog,
    pub metrics: crate::metrics::Metrics,
    pub replies: Replies,
}

impl Context {
    pub fn estimate_ledger_time_ms(&self) -> u64 {
        self.ledger.estimate_ledger_time_ms(self.now_ms)
    }

    pub fn get_attempt_lifetime_ms(&self) -> u64 {
        self.market.quote_timeout_ms + ATTEMPT_MARGIN_MS
    }

    pub fn is_date_bound_exceeded(&self, bound: Option<DateBound>) -> bool {
        bound.zip(self.ledger.get_header()).is_some_and(|(bound, header)| bound.is_exceeded(header))
    }

    pub fn is_suspended_or_frozen(&self, account: AccountIndex) -> bool {
        let key = self.accounts[account].keys.get_account();
        self.is_frozen(&key)
            || self.market.get_member_by_account(&key).is_some_and(|member| member.is_suspended)
    }

    pub fn is_frozen(&self, account: &PublicKey) -> bool {
        self.configuration.get_accounts().is_frozen(account)
    }

    /// Fails if the ledger would refuse a transfer or a netting set between the two accounts.
    pub fn check_unfrozen(&self, account: AccountIndex, counterparty: &PublicKey) -> Result<(), ApiError> {
        if self.is_frozen(&self.accounts[account].keys.get_account()) {
            Err(ApiError::new(ErrorCode::Refused, "the member is frozen"))
        } else if self.is_frozen(counterparty) {
            Err(ApiError::new(ErrorCode::Refused, "the counterparty is frozen"))
        } else {
            Ok(())
        }
    }

    /// Returns an independent generator for a job.
    pub fn fork_rng(&mut self) -> ChaCha12Rng {
        ChaCha12Rng::from_rng(&mut self.rng)
    }

    /// Drains `items` into jobs of at most `max_job_length`, each of which passes its items to `run`.
    ///
    /// Many items accumulate only when the core's thread is busy, and a few cost less than waking a worker.
    pub fn spawn_jobs<T: Send + 'static>(
        &mut self,
        items: &mut Vec<T>,
        max_job_length: usize,
        run: impl Fn(Vec<T>, &mut ChaCha12Rng) -> Completed + Clone + Send + 'static,
    ) {
        const MAX_INLINE_ITEM_COUNT: usize = 16;
        let priority = if items.len() <= MAX_INLINE_ITEM_COUNT { Priority::Inline } else { Priority::Urgent };
        let mut items = items.drain(..).peekable();
        while items.peek().is_some() {
            let (batch, run, mut rng) =
                (items.by_ref().take(max_job_length).collect(), run.clone(), self.fork_rng());
            self.effects.spawn_job(priority, move || Completion(run(batch, &mut rng)));
        }
    }

    pub fn submit(&mut self, submission: &Submission) -> Digest {
        self.ledger.submit(self.now_ms, submission, &mut self.effects.outbox)
    }

    pub fn emit_event(&mut self, account: AccountIndex, kind: EventKind, receipt: Option<Arc<Receipt>>) {
        // While it catches up, a gateway repeats events that an earlier process has counted.
        if self.complete.is_some() {
            self.metrics.count_event(&kind);
        }
        if let Some(member) = &self.accounts[account].member {
            self.route_event(account, &kind, EncodedEvent::new(member, &kind, receipt.as_deref()));
        }
    }

    pub fn send_reply(&mut self, caller: Caller, result: Result<Reply, ApiError>) {
        if let Err(error) = &result {
            self.metrics.errors.increment(error.code);
        }
        self.replies.add_reply(caller, &result);
    }
}

pub(crate) fn count_bytes(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Returns an [`ErrorCode::InvalidArgument`].
pub(crate) fn create_argument_error(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, message.to_string())
}

pub(crate) fn check_id(field: &str, id: &str) -> Result<(), ApiError> {
    if let Some(character) = id.chars().find(|character| character.is_control() || is_invisible(*character)) {
        let character = character.escape_default();
        Err(create_argument_error(format!(
            "{field} must have no invisible or control character, got '{character}'"
        )))
    } else if (1..=MAX_ID_BYTES).contains(&id.len()) {
        Ok(())
    } else {
        Err(create_argument_error(format!("{field} must have 1 to {MAX_ID_BYTES} bytes, got {}", id.len())))
    }
}
