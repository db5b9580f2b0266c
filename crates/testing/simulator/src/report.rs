//! What a run records: its first violation, its counters, its log and the digest of its messages.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::wire::Envelope;

use crate::{ByzantineBehavior, FaultKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// A receipt has 11 valid signatures of a header that those nodes have synced, and it is never lost.
    P1,
    /// All legs of a trade apply, or none do.
    P2,
    /// A nullifier is consumed at most once.
    P3,
    /// A claim settles only after its challenge deadline.
    P4,
    /// A challenged claim settles only with evidence, no correct party loses a bond, and bonds are conserved.
    P5,
    /// All nodes have one history, and a client reads nothing older than its receipts.
    P6,
    /// Only what a quorum has finalized is executed.
    P7,
    /// No plaintext reaches a settlement node.
    P8,
    /// Amounts balance, none is negative, and quantity times price equals cash.
    P9,
    /// No trade lies outside what its parties signed.
    P10,
    /// A wallet equals the ledger, also after it is restored from its seed.
    P11,
    /// A trade is the one that was asked for, within its limit and its deadline, at the best quote if none was lost.
    P12,
    /// A final answer never changes and agrees with the ledger, whatever disk a gateway or the issuer returns with.
    P13,
    /// A lying member neither keeps an order from trading, nor trades on a quote that has ended.
    P15,
    /// A netted trade moves nothing before its value date, and then settles once.
    P18,
    /// A valid call succeeds.
    Outcome,
    /// After healing, every order and payment becomes final and every node catches up.
    Liveness,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?} is violated at time_ms {time_ms}: {message}")]
pub struct Violation {
    pub promise: Promise,
    pub time_ms: u64,
    pub message: String,
}

/// Something that happened. The counts show that a run has tested what its plan says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    /// A message was forged, altered or withheld.
    ByzantineBehavior(ByzantineBehavior),
    Fault(FaultKind),
    LostUnsyncedEntries,
    Messages,
    Blocks,
    NullifiedViews,
    AbandonedNotarizations,
    InvalidSubmissions,
    Payments,
    ProvenTrades,
    Claims,
    Challenges,
    DefendedClaims,
    RejectedClaims,
    DuplicateNullifierRefusals,
    SpentInputRefusals,
    SettledOrders,
    RejectedOrders,
    UntradableOrders,
    /// Tradable orders that ended without a trade, because faults beyond the bounds kept the quotes out.
    UnquotedOrders,
    /// Orders that a cancellation, a kill switch or their deadline ended.
    EndedOrders,
    /// Quotes that their dealers were told are lost, late or expired.
    EndedQuotes,
    /// Orders whose client had sold what they needed.
    UnfundedOrders,
    /// Those of correct dealers.
    Shortfalls,
    Waivers,
    BookedTrades,
    SettledSets,
    ReleasedSets,
    /// Gateways that were down with due obligations, while all others settled.
    StoppedDealers,
    /// Netted fundings that were compared with their dealer's limit.
    CreditChecks,
    /// Orders that failed for their client's own credit limits.
    OrdersWithoutCredit,
    Cancellations,
    KillSwitches,
    /// Gateways and issuers that returned with an earlier copy of their disk.
    RestoredDisks,
    OrderConflicts,
    OperationConflicts,
    SupplyChecks,
    BestQuoteChecks,
    /// Those of the best-quote checks whose order has cash in two currencies.
    MultiCurrencyChecks,
    ReceiptChecks,
    BalanceChecks,
    RestoredWallets,
    /// Matches of the privacy scanner in orders to decision nodes, which show that it can find plaintext.
    PlaintextAtVenues,
}

pub type Counters = BTreeMap<Counter, u64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub violation: Option<Violation>,
    pub counters: Counters,
    /// The faults, ledger events and order states, each with its time.
    pub log: Vec<String>,
    /// Covers the time, the parties and the content of every message.
    pub trace_digest: Digest,
}

#[derive(Default)]
struct Recording {
    time_ms: u64,
    violation: Option<Violation>,
    counters: Counters,
    log: Vec<String>,
    trace: blake3::Hasher,
    /// The payload of the previous message, which a broadcast repeats.
    last_envelope: Option<Envelope>,
}

/// A shared handle to the recording of one run.
#[derive(Clone, Default)]
pub(crate) struct Recorder(Rc<RefCell<Recording>>);

impl Recorder {
    /// Returns the time at which the current step started.
    pub fn get_time_ms(&self) -> u64 {
        self.0.borrow().time_ms
    }

    pub fn set_time_ms(&self, time_ms: u64) {
        self.0.borrow_mut().time_ms = time_ms;
    }

    pub fn add_count(&self, counter: Counter, count: usize) {
        *self.0.borrow_mut().counters.entry(counter).or_default() += count as u64;
    }

    pub fn increment_counter(&self, counter: Counter) {
        self.add_count(counter, 1);
    }

    pub fn record_behavior(&self, behavior: ByzantineBehavior) {
        self.increment_counter(Counter::ByzantineBehavior(behavior));
    }

    pub fn append_log(&self, line: std::fmt::Arguments) {
        let line = format!("{:>6} {line}", self.get_time_ms());
        self.0.borrow_mut().log.push(line);
    }

    /// Returns whether the payload differs from that of the previous message.
    pub fn record_message(&self, sender: &PublicKey, envelope: &Envelope) -> bool {
        self.increment_counter(Counter::Messages);
        let Recording { time_ms, trace, last_envelope, .. } = &mut *self.0.borrow_mut();
        trace.update(&time_ms.to_le_bytes()).update(&sender.0[..4]).update(&envelope.peer.0[..4]);
        let is_new = last_envelope.as_ref().is_none_or(|last| last.payload != envelope.payload);
        if is_new {
            trace.update(&envelope.payload);
            *last_envelope = Some(envelope.clone());
        }
        is_new
    }

    pub fn report_violation(&self, promise: Promise, message: String) {
        let time_ms = self.get_time_ms();
        self.0.borrow_mut().violation.get_or_insert(Violation { promise, time_ms, message });
    }

    /// Reports the violation in `result`, if there is one.
    pub fn report_result(&self, result: CheckResult) {
        if let Err((promise, message)) = result {
            self.report_violation(promise, message);
        }
    }

    pub fn has_violation(&self) -> bool {
        self.0.borrow().violation.is_some()
    }

    pub fn create_report(&self, seed: u64) -> Report {
        let Recording { violation, counters, log, trace, .. } = self.0.take();
        Report { seed, violation, counters, log, trace_digest: Digest(trace.finalize().into()) }
    }
}

pub(crate) type CheckResult<T = ()> = Result<T, (Promise, String)>;

/// Returns a violation of `promise` from the enclosing function unless `condition` holds.
macro_rules! require {
    ($promise:ident, $condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(($crate::Promise::$promise, format!($($message)+)));
        }
    };
}
pub(crate) use require;
