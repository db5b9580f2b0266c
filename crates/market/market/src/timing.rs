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
/// A decision node lists no dealer as silent for this long after its own start.
pub const SILENCE_GRACE_MS: u64 = 15_000;

const _: () = assert!(REPORT_DELAY_MS < REQUIRED_QUOTE_MARGIN_MS);
const _: () = assert!(AWARD_MARGIN_MS <= REQUIRED_QUOTE_MARGIN_MS && AWARD_MARGIN_MS <= MIN_SETTLEMENT_MS);
const _: () = assert!(MAX_WAIT_MS + WAIVER_MARGIN_MS + AWARD_MARGIN_MS <= AWARD_WINDOW_MS);
const _: () = assert!(AWARD_TIMEOUT_MS < MAX_WAIT_MS && 2 * HEARTBEAT_INTERVAL_MS < MAX_WAIT_MS);

// Clients' gateways.

/// The time beyond T for which a client waits for a dealer without charging that dealer's budget.
pub const FREE_WAIT_MS: u64 = 1_000;
/// How long a member's report of an overdue dealer counts, unless the member withdraws it.
pub const REPORT_LIFETIME_MS: u64 = 30_000;

const _: () = assert!(REPORT_DELAY_MS < FREE_WAIT_MS && FREE_WAIT_MS < MAX_WAIT_MS);

// Dealers' gateways.

/// How long a dealer's gateway holds the notes of a funded quote that lacks a certificate.
pub const UNCERTIFIED_HOLD_MS: u64 = MAX_WAIT_MS;

const _: () = assert!(AWARD_TIMEOUT_MS < UNCERTIFIED_HOLD_MS);
