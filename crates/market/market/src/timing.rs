//! The timing constants of the trading path, with the relations between them. T is the market's quote timeout.

// Venues.

/// How far beyond T an order may expire. It bounds how long a venue keeps the order's witness.
pub const MAX_ORDER_LIFETIME_MS: u64 = 120_000;
/// How far beyond T a client's gateway requires a quote to last.
pub const REQUIRED_QUOTE_MARGIN_MS: u64 = 500;
/// The share of T after which a complete auction without a winner closes. The time is fixed, so that it does not show
/// the client how or when each dealer has answered.
pub const NO_MATCH_DELAY_PERCENT: u64 = 60;
/// The time that a venue has to batch, verify and deliver a no-trade result once the auction has closed.
pub const NO_MATCH_MARGIN_MS: u64 = 200;
/// How long after T a coordinator reports a dealer without a response as overdue.
pub const REPORT_DELAY_MS: u64 = 250;
/// The time between two reports of one auction. Each also repeats the open requests or the award.
pub const REPORT_INTERVAL_MS: u64 = 1_000;
/// Until this long after its award a dealer is not overdue, no waiver applies to it, and the auction is not refused.
pub const AWARD_TIMEOUT_MS: u64 = 1_000;
/// The longest time beyond T for which a client waits for a dealer in one attempt.
pub const MAX_WAIT_MS: u64 = 3_000;
/// How long after T + [`MAX_WAIT_MS`] a coordinator still awards, so that the client's last waiver arrives.
pub const WAIVER_MARGIN_MS: u64 = 500;
/// A coordinator awards a quote only while this much remains before its `award_deadline_ms`.
pub const AWARD_MARGIN_MS: u64 = 500;
/// How long after T, from the arrival of a request, a dealer's gateway takes an award at most.
pub const AWARD_WINDOW_MS: u64 = 4_000;
/// With less than this left of an attempt or its date bound, a coordinator gives no award and no no-trade result.
pub const MIN_SETTLEMENT_MS: u64 = 1_000;
/// The time between two [`crate::messages::Heartbeat`]s.
pub const HEARTBEAT_INTERVAL_MS: u64 = 1_000;
/// The same at a venue that is not among the first ones, and has sent the gateway no request for [`VENUE_IDLE_MS`].
pub const IDLE_HEARTBEAT_INTERVAL_MS: u64 = 4_000;
pub const VENUE_IDLE_MS: u64 = 60_000;
/// A decision node lists no dealer as silent for this long after its own start.
pub const SILENCE_GRACE_MS: u64 = 15_000;

const _: () = assert!(REPORT_DELAY_MS < REQUIRED_QUOTE_MARGIN_MS);
const _: () = assert!(AWARD_MARGIN_MS <= REQUIRED_QUOTE_MARGIN_MS && AWARD_MARGIN_MS <= MIN_SETTLEMENT_MS);
const _: () = assert!(MAX_WAIT_MS + WAIVER_MARGIN_MS + AWARD_MARGIN_MS <= AWARD_WINDOW_MS);
const _: () = assert!(AWARD_TIMEOUT_MS < MAX_WAIT_MS && 2 * HEARTBEAT_INTERVAL_MS < MAX_WAIT_MS);

// Clients' gateways.

/// How long after T the ledger honours an attempt at an order.
pub const ATTEMPT_MARGIN_MS: u64 = 6_000;
/// From an attempt's expiry to the start of the next: an idle ledger's block interval.
pub const ATTEMPT_GAP_MS: u64 = 500;
/// How much longer an attempt is valid on wall time than on ledger time, which slow blocks delay.
pub const WALL_TIME_MARGIN_MS: u64 = 3_000;
/// A venue counts as busy if an attempt has waited this long for credit, or for a leader that answers.
pub const CREDIT_TIMEOUT_MS: u64 = 500;
/// The longest time for which a venue's `Busy` refusal keeps orders away from it.
pub const MAX_BUSY_DELAY_MS: u64 = 1_000;
/// How long after T a venue without an outcome counts as unresponsive. While five of its members answer, it also has
/// [`MAX_WAIT_MS`].
pub const OUTCOME_TIMEOUT_MS: u64 = 2_000;
/// The longest time after which a match that is not on the ledger is overdue.
pub const MAX_LEDGER_TIMEOUT_MS: u64 = 4_000;
/// From its third attempt on, an order waits this much longer before each, up to [`MAX_BACKOFF_MS`].
pub const BACKOFF_STEP_MS: u64 = 100;
pub const MAX_BACKOFF_MS: u64 = 2_000;
/// The time beyond T for which a client waits for a dealer without charging that dealer's budget.
pub const FREE_WAIT_MS: u64 = 1_000;
/// The further wait that one dealer can cause at one gateway, and the time in which that budget is refilled.
pub const WAIT_BUDGET_MS: u64 = 60_000;
pub const WAIT_BUDGET_REFILL_MS: u64 = 300_000;
/// An order's last attempt waives an overdue dealer this long before its expiry.
pub const SETTLEMENT_RESERVE_MS: u64 = 3_000;
/// The time between two reviews of an attempt's wait, and between two polls for silent dealers.
pub const WAIT_REVIEW_INTERVAL_MS: u64 = 250;
/// The time between two attempts that all members coordinate, in order to report one dealer.
pub const PROBE_INTERVAL_MS: u64 = 1_000;
/// How long a member's report of an overdue dealer counts, unless the dealer responds in time.
pub const REPORT_LIFETIME_MS: u64 = 30_000;
/// How long a member's list of silent dealers counts.
pub const SILENCE_LIFETIME_MS: u64 = 2_000;
/// How long beyond T a dealer's gateway may be down before an order with the time for a repeat goes on without it.
pub const MAX_OUTAGE_MS: u64 = 6_000;
/// An auction without a trade is repeated if it has waived a dealer that has been silent for less than this.
pub const RESTART_WAIT_MS: u64 = 10_000;
/// How long a cancelled attempt has for its no-trade result, and a match for reaching the ledger, before a revocation.
/// So a cancellation is no last look.
pub const MATCH_GRACE_MS: u64 = 1_500;
/// A running ledger would execute no revocation before an attempt that expires within this time.
pub const MIN_REVOCATION_MS: u64 = 500;
/// Bounds the random delay after which an order continues that has yielded its notes to an award.
pub const MAX_YIELD_DELAY_MS: u64 = 1_000;
/// How often an order checks whether the gateway knows the current date, or holds its lease again.
pub const POSTPONEMENT_MS: u64 = 100;
/// How long beyond T the lease of an order with a `lifetime_ms` lasts. It is both the time in which a gateway must
/// restart to continue the order, and the delay before its failure is final.
pub const MAX_LEASE_MARGIN_MS: u64 = 14_000;
/// The same for an order with the default lifetime, which need not outlast an outage.
pub const DEFAULT_LEASE_MARGIN_MS: u64 = 9_000;
/// How far an earlier run's estimate of ledger time can be ahead of the header at which a gateway has caught up.
pub const RESTART_MARGIN_MS: u64 = 3_000;
/// The ledger time between two scans for leases to renew.
pub const LEASE_RENEWAL_INTERVAL_MS: u64 = 1_000;
/// A younger lease is not renewed, so an order that trades within this time costs no further write.
pub const MIN_LEASE_AGE_MS: u64 = 2_000;
/// The failed matches of one counterparty within this time of the first one are one burst.
pub const BURST_MS: u64 = 2_000;

const _: () = assert!(REPORT_DELAY_MS < FREE_WAIT_MS && FREE_WAIT_MS < MAX_WAIT_MS);
const _: () = assert!(ATTEMPT_MARGIN_MS == MAX_WAIT_MS + SETTLEMENT_RESERVE_MS);
const _: () = assert!(MIN_SETTLEMENT_MS + WAIVER_MARGIN_MS <= SETTLEMENT_RESERVE_MS);
const _: () = assert!(WAIVER_MARGIN_MS + AWARD_TIMEOUT_MS < OUTCOME_TIMEOUT_MS);
const _: () =
    assert!(WAIT_REVIEW_INTERVAL_MS < WAIVER_MARGIN_MS && WAIT_REVIEW_INTERVAL_MS < SILENCE_LIFETIME_MS);
const _: () = assert!(WAIT_BUDGET_MS < WAIT_BUDGET_REFILL_MS && PROBE_INTERVAL_MS < REPORT_LIFETIME_MS);
const _: () =
    assert!(ATTEMPT_MARGIN_MS <= DEFAULT_LEASE_MARGIN_MS && DEFAULT_LEASE_MARGIN_MS <= MAX_LEASE_MARGIN_MS);
const _: () =
    assert!(MIN_LEASE_AGE_MS + LEASE_RENEWAL_INTERVAL_MS + RESTART_MARGIN_MS < DEFAULT_LEASE_MARGIN_MS);
const _: () = assert!(AWARD_TIMEOUT_MS < MATCH_GRACE_MS && MATCH_GRACE_MS < UNCERTIFIED_HOLD_MS);

/// Returns the longest time for `failed_count` failed attempts and then a trade with a correct dealer.
///
/// That trade may need two attempts. Two lying coordinators (about 1 s) and two lying instruction leaders (at most 4.5 s)
/// take less than [`ATTEMPT_MARGIN_MS`], so both leaders are penalized before the first expires. With three proofs and five
/// faulty settlement leaders (up to 1.1 s each) they can outlast it, but they cannot delay the second.
pub const fn compute_time_budget_ms(quote_timeout_ms: u64, failed_count: u64) -> u64 {
    (failed_count + 2) * (quote_timeout_ms + ATTEMPT_MARGIN_MS + ATTEMPT_GAP_MS)
}

// Dealers' gateways.

/// How long a dealer's gateway holds the notes of a funded quote that lacks a certificate.
pub const UNCERTIFIED_HOLD_MS: u64 = MAX_WAIT_MS;
/// After this time without a certificate, another member's waiting award takes a funded quote's notes.
pub const PREEMPTION_DELAY_MS: u64 = 1_000;
/// After this time, on both clocks, in which a venue has settled no trade of a gateway's dealers, another venue's waiting award
/// takes the notes of its certified trades.
pub const STALLED_VENUE_MS: u64 = 2_000;
/// An award that gets its notes within this time is funded before [`AWARD_TIMEOUT_MS`]. It covers one split.
pub const TIMELY_FUNDING_MS: u64 = 500;
/// The time between two checks of the held notes.
pub const HOLD_CHECK_INTERVAL_MS: u64 = 100;
/// How much longer than a gateway's own orders its quotes may live, since estimates of ledger time differ.
pub const EXPIRY_TOLERANCE_MS: u64 = 3_000;
/// An answer that comes this share of T after its request is synced at once, without waiting for its round.
pub const URGENT_ANSWER_PERCENT: u64 = 25;
/// The time in which a gateway that has missed a timer reads the answers that wait in its HTTP and FIX sockets.
pub const ANSWER_CATCH_UP_MS: u64 = 100;
/// How long a native program counts as connected after the answer to its poll, and after the gateway has caught up.
pub const PROGRAM_GRACE_MS: u64 = 5_000;
/// The same while its connection stays open, since an overload of either end can delay its next poll.
pub const MAX_POLL_GAP_MS: u64 = 8_000;
/// How long beyond T a price lasts if neither it nor the dealer's controls state a lifetime.
pub const DEFAULT_PRICE_MARGIN_MS: u64 = 4_000;
/// How long after its stated deadline a price is still taken, for its way through a front end.
pub const EVENT_DELAY_MS: u64 = 100;
/// The time in which a client's budget of unfilled requests is refilled.
pub const UNFILLED_PERIOD_MS: u64 = 60_000;
/// How long a client's requests for about the whole of a holding are counted.
pub const BOUNDARY_PERIOD_MS: u64 = 600_000;

const _: () = assert!(TIMELY_FUNDING_MS + HOLD_CHECK_INTERVAL_MS < AWARD_TIMEOUT_MS);
const _: () = assert!(AWARD_TIMEOUT_MS <= PREEMPTION_DELAY_MS && PREEMPTION_DELAY_MS < UNCERTIFIED_HOLD_MS);
const _: () = assert!(STALLED_VENUE_MS + ATTEMPT_GAP_MS + HOLD_CHECK_INTERVAL_MS < MAX_WAIT_MS);
// An award whose dealer's own orders yield their notes is still funded within its attempt.
const _: () = assert!(2 * AWARD_TIMEOUT_MS + HOLD_CHECK_INTERVAL_MS < MAX_WAIT_MS);
const _: () = assert!(URGENT_ANSWER_PERCENT < NO_MATCH_DELAY_PERCENT && ANSWER_CATCH_UP_MS < REPORT_DELAY_MS);
const _: () = assert!(PROGRAM_GRACE_MS <= MAX_POLL_GAP_MS && EVENT_DELAY_MS <= EXPIRY_TOLERANCE_MS);
