//! The calls of the member API and their replies.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, impl_redacted_debug};
use vireo_market::{
    Asset, CommittedUpdate, Currency, Date, InstrumentId, MemberId, PricePublication, ReferenceValue, Tenor,
};
use vireo_protocol::{
    BondBalance, Mode, Nullifier, Receipt, Side, VenueId, VenueStatus,
    wire::{Channel, Message},
};

use super::{
    ApiError, Balances, Controls, CreditControls, CreditLimit, DealerLimits, EventBatch, EventPoll, Exposure,
    FailedOrder, Holds, LedgerPosition, OrderStatus, QuoteState, StreamHead, TradeUpdates,
};

/// The length limit of an order id, a payment id and an operation id.
pub const MAX_ID_BYTES: usize = 128;
/// An order outlives the quote timeout by at least this much, so that its trade can reach the ledger.
pub const MIN_LIFETIME_MARGIN_MS: u64 = 2_000;
pub const MAX_LIFETIME_MS: u64 = 3_600_000;
pub const MAX_CALLS_PER_MESSAGE: usize = 256;
pub const MAX_FAILURES_PER_CALL: usize = 1024;
pub const MAX_NULLIFIERS_PER_CALL: usize = 4096;
pub const MAX_ORDERS_PER_CALL: usize = 1024;
pub const MAX_RECEIPTS_PER_CALL: u32 = 1024;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NewOrderLine {
    pub instrument: InstrumentId,
    pub side: Side,
    pub quantity: u64,
    pub limit_price: Option<u64>,
}

impl_redacted_debug!(NewOrderLine);

/// How an order settles. The first two variants have the encodings of [`Mode`], which stored orders use.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OrderMode {
    Optimistic,
    Proven,
    /// The trade needs credit instead of notes, is always proven, and settles net on its value date. That is the tenor's
    /// date, which must equal a stated [`NewOrder::settlement_date`]. With neither, it is the regular date.
    Netted(Option<Tenor>),
}

impl OrderMode {
    pub fn is_netted(self) -> bool {
        matches!(self, Self::Netted(_))
    }

    /// Returns the mode in which the order's trade is meant to reach the ledger.
    pub fn get_ledger_mode(self) -> Mode {
        if self == Self::Optimistic { Mode::Optimistic } else { Mode::Proven }
    }
}

impl From<Mode> for OrderMode {
    fn from(mode: Mode) -> Self {
        match mode {
            Mode::Optimistic => Self::Optimistic,
            Mode::Proven => Self::Proven,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NewOrder {
    /// Unique for the member. One id gives at most one trade.
    pub order_id: String,
    /// Free text that the dealers see, of at most [`vireo_market::MAX_REFERENCE_BYTES`].
    pub reference: String,
    pub lines: Vec<NewOrderLine>,
    /// Empty for every other dealer at the time of each attempt. A suspended or frozen dealer is not asked.
    pub dealers: Vec<MemberId>,
    pub mode: OrderMode,
    /// 1, or 2 to send each attempt to two venues at once.
    pub path_count: u8,
    /// With a date, the order fails rather than trade for another. Without, each attempt takes the market's, or
    /// that of its tenor. Only a netted order can state a later date.
    pub settlement_date: Option<Date>,
    /// How long after its acceptance the order may trade: from the quote timeout plus [`MIN_LIFETIME_MARGIN_MS`] to
    /// [`MAX_LIFETIME_MS`]. The default is four quote timeouts plus 26 s.
    ///
    /// It is not a term of the trade, so a repeated order may state another, and keeps its first deadline.
    #[serde(default)]
    pub lifetime_ms: Option<u64>,
    /// The Unix time at which a front end received the order, from which its lifetime counts. `None` for now. A new
    /// order that is older than its lifetime ends as [`super::Failure::Expired`] without an attempt. It is no term.
    /// A caller that states it repeats a submission that fails as `Overloaded`, so the gateway counts the order as held.
    #[serde(default)]
    pub received_unix_ms: Option<u64>,
    /// The values that rank a package over several cash currencies. Empty for the market's.
    #[serde(default)]
    pub currency_values: Vec<(Currency, ReferenceValue)>,
}

/// The frozen encoding of an order in gateway log 3, in FIX log 1, and in the fingerprint of an order.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct NewOrderV1 {
    order_id: String,
    reference: String,
    lines: Vec<NewOrderLine>,
    dealers: Vec<MemberId>,
    mode: OrderMode,
    path_count: u8,
    settlement_date: Option<Date>,
}

impl From<NewOrderV1> for NewOrder {
    fn from(order: NewOrderV1) -> Self {
        let NewOrderV1 { order_id, reference, lines, dealers, mode, path_count, settlement_date } = order;
        let (lifetime_ms, currency_values) = Default::default();
        Self {
            order_id,
            reference,
            lines,
            dealers,
            mode,
            path_count,
            settlement_date,
            lifetime_ms,
            received_unix_ms: None,
            currency_values,
        }
    }
}

impl From<NewOrder> for NewOrderV1 {
    fn from(order: NewOrder) -> Self {
        let NewOrder { order_id, reference, lines, dealers, mode, path_count, settlement_date, .. } = order;
        Self { order_id, reference, lines, dealers, mode, path_count, settlement_date }
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentAction {
    /// Creates a note for each of `amounts`. The gateway also splits notes by itself.
    Split {
        amounts: Vec<u64>,
    },
    Transfer {
        payee: MemberId,
        amount: u64,
    },
    Withdraw {
        amount: u64,
    },
}

impl_redacted_debug!(PaymentAction);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewPayment {
    /// Unique for the member. One id gives at most one payment.
    pub payment_id: String,
    pub asset: Asset,
    pub action: PaymentAction,
    /// Text for the payee, such as the beneficiary of a withdrawal.
    pub reference: String,
}

/// [`super::GatewayClient`] has a documented method for each call that applications need.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    SubmitOrder {
        member: MemberId,
        order: NewOrder,
    },
    GetOrder {
        member: MemberId,
        order_id: String,
    },
    Quote {
        member: MemberId,
        request_id: Digest,
        prices: Vec<u64>,
        lifetime_ms: Option<u64>,
    },
    Decline {
        member: MemberId,
        request_id: Digest,
    },
    GetBalances {
        member: MemberId,
        min_height: u64,
    },
    SubmitPayment {
        member: MemberId,
        payment: NewPayment,
    },
    ListReceipts {
        member: MemberId,
        first_sequence: u64,
        max_count: u32,
    },
    Challenge {
        claims: Vec<Nullifier>,
    },
    WithdrawBond {
        operation_id: String,
        amount: u64,
    },
    GetBond {
        account: PublicKey,
        min_height: u64,
    },
    GetVenue {
        venue: VenueId,
        min_height: u64,
    },
    ListTradeUpdates {
        member: MemberId,
        first_sequence: u64,
    },
    PollEvents(EventPoll),
    GetStreamHead {
        member: MemberId,
        min_height: u64,
    },
    ListFailures {
        member: MemberId,
        after_tag: Option<u64>,
    },
    ListOrderIds {
        member: MemberId,
        nullifiers: Vec<Nullifier>,
    },
    GetControls {
        member: MemberId,
    },
    ListRequestInstruments {
        member: MemberId,
        request_id: Digest,
    },
    SetDealerLimits {
        member: MemberId,
        limits: DealerLimits,
    },
    SetKillSwitch {
        member: MemberId,
        is_on: bool,
    },
    ListMarketUpdates {
        first_index: u64,
    },
    /// Returns the latest price publication, if it is after `published_unix_ms`.
    GetPricePublication {
        published_unix_ms: u64,
    },
    CheckOrder {
        member: MemberId,
        order: NewOrder,
    },
    CancelOrder {
        member: MemberId,
        order_id: String,
    },
    GetVenues {
        member: MemberId,
    },
    SetVenues {
        member: MemberId,
        venues: Vec<VenueId>,
    },
    GetBlockTime {
        height: u64,
    },
    ListOpenOrders {
        member: MemberId,
        after_nullifier: Option<Nullifier>,
    },
    RequestPrices {
        member: MemberId,
        order: NewOrder,
    },
    GetPrices {
        member: MemberId,
        order_id: String,
    },
    AcceptPrice {
        member: MemberId,
        order_id: String,
        dealer: MemberId,
        quote_id: Digest,
    },
    /// Like [`Call::Challenge`], within the share of `member` in the gateway's limit. It fails as `NotFound` if the
    /// challenges have expired without effect.
    ChallengeForMember {
        member: MemberId,
        claims: Vec<Nullifier>,
    },
    /// [`Call::SubmitOrder`] and [`Call::CancelOrder`] in one step, so a new order ends without an attempt.
    SubmitCancelledOrder {
        member: MemberId,
        order: NewOrder,
    },
    /// Fails as `Unavailable` until the market has every update and every scheduled roll up to `min_height`.
    CheckMarket {
        min_height: u64,
    },
    /// Announces an order that the caller submits once the gateway has caught up, so that a cancellation finds it.
    HoldOrder {
        member: MemberId,
        order: NewOrder,
    },
    /// [`Call::SubmitOrder`] for an order that a front end has restored from its log. If the gateway lacks the order, it
    /// ends without an attempt if the kill switch may have been on since its receipt.
    ResumeOrder {
        member: MemberId,
        order: NewOrder,
    },
    GetCredit {
        member: MemberId,
    },
    SetCreditLimits {
        member: MemberId,
        limits: BTreeMap<MemberId, CreditLimit>,
    },
    SetHolds {
        member: MemberId,
        holds: Holds,
    },
    ListExposures {
        member: MemberId,
        after_counterparty: Option<MemberId>,
    },
    ListObligations {
        member: MemberId,
        cursor: Option<super::ObligationCursor>,
    },
    GetObligation {
        member: MemberId,
        nullifier: Nullifier,
    },
    GetFunding {
        member: MemberId,
        date: Option<Date>,
    },
    UpdateCancellation {
        member: MemberId,
        nullifier: Nullifier,
        action: super::CancellationAction,
    },
    /// See [`super::GatewayClient::read_wallet_snapshot`].
    GetSnapshotChunk {
        member: MemberId,
        max_height: u64,
        index: u32,
    },
    /// See [`super::GatewayClient::update_credit_limits`].
    UpdateCreditLimits {
        member: MemberId,
        limits: BTreeMap<MemberId, CreditLimit>,
    },
    /// See [`super::GatewayClient::update_holds`].
    UpdateHolds {
        member: MemberId,
        holds: Holds,
        is_held: bool,
    },
    ListFrozenAccounts,
    /// It needs an operator key.
    ForUser(Box<super::UserCall>),
    ListUsers {
        member: MemberId,
    },
    ChangeUser {
        member: MemberId,
        user_id: String,
        change: super::UserChange,
    },
    ListAuditEntries {
        member: MemberId,
        first_index: u64,
        max_count: u32,
    },
    /// Fails as `Unauthorized` unless the caller has any of `accepted_scopes`. It does not wait for the catch-up.
    CheckScopes {
        member: MemberId,
        accepted_scopes: super::Scopes,
    },
    /// It may hold a [`Call::ForUser`], and not the reverse.
    Dated(Box<super::DatedCall>),
    /// Reads the clock of [`super::Arrival`]. It does not wait for the catch-up.
    GetArrivalTime,
    /// Like [`Call::HoldOrder`], for a caller that may never submit the order, or cannot parse it before the catch-up.
    AnnounceOrder {
        member: MemberId,
        order_id: String,
    },
    /// See [`super::GatewayClient::is_notice_pending`].
    CheckNotice {
        member: MemberId,
        trade_digest: Digest,
        height: u64,
    },
}

impl_redacted_debug!(Call);

/// A value of a member that each call replaces as a whole, so that the order of the calls matters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Setting {
    Limits,
    KillSwitch,
    Venues,
    CreditLimits,
    Holds,
}

impl Call {
    /// The first byte of an encoded [`Call::ForUser`].
    pub(super) const FOR_USER_TAG: u8 = 48;
    /// The first byte of an encoded [`Call::Dated`].
    pub(super) const DATED_TAG: u8 = 53;

    /// Returns the call within a [`Call::Dated`] and a [`Call::ForUser`], or else `self`.
    pub(crate) fn get_inner_call(&self) -> &Self {
        match self {
            Self::Dated(dated) => dated.call.get_inner_call(),
            Self::ForUser(user_call) => &user_call.call,
            call => call,
        }
    }

    pub(crate) fn get_setting(&self) -> Option<(&MemberId, Setting)> {
        match self.get_inner_call() {
            Self::SetDealerLimits { member, .. } => Some((member, Setting::Limits)),
            Self::SetKillSwitch { member, .. } => Some((member, Setting::KillSwitch)),
            Self::SetVenues { member, .. } => Some((member, Setting::Venues)),
            Self::SetCreditLimits { member, .. } => Some((member, Setting::CreditLimits)),
            Self::SetHolds { member, .. } => Some((member, Setting::Holds)),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderReport {
    pub status: OrderStatus,
    /// The receipt of the latest ledger event of the order's trade.
    pub receipt: Option<Arc<Receipt>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BondReport {
    pub position: LedgerPosition,
    pub balance: BondBalance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VenueReport {
    pub position: LedgerPosition,
    pub bond: BondBalance,
    pub status: VenueStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Order(OrderReport),
    Quote(QuoteState),
    Balances(Balances),
    /// The receipt of a payment or of a bond withdrawal.
    Receipt(Arc<Receipt>),
    Receipts(Vec<Arc<Receipt>>),
    /// Eleven settlement nodes have stored the challenges.
    ChallengesStored,
    Bond(BondReport),
    Venue(VenueReport),
    TradeUpdates(TradeUpdates),
    Events(EventBatch),
    StreamHead(StreamHead),
    Failures(Vec<FailedOrder>),
    OrderIds(Vec<String>),
    Controls(Controls),
    Instruments(Vec<InstrumentId>),
    MarketUpdates(Vec<CommittedUpdate>),
    PricePublication(Option<Arc<PricePublication>>),
    OrderChecked {
        is_new: bool,
    },
    Venues(Vec<VenueId>),
    BlockTime {
        wall_time_ms: u64,
        ledger_time_ms: u64,
    },
    OpenOrders(Vec<OrderStatus>),
    Prices(super::PriceReport),
    MarketChecked,
    OrderHeld,
    Credit(CreditControls),
    Exposures(Vec<Exposure>),
    Obligations(super::ObligationPage),
    Obligation(super::ObligationStatus),
    Funding(super::FundingReport),
    SnapshotChunk(Option<super::SnapshotChunk>),
    FrozenAccounts(BTreeSet<PublicKey>),
    Users(Vec<super::User>),
    AuditEntries(super::AuditPage),
    ScopesChecked,
    ArrivalTime(super::Arrival),
    NoticeChecked {
        is_pending: bool,
    },
}

/// At most [`MAX_CALLS_PER_MESSAGE`] calls, each with an id. A caller counts its ids up from a random start,
/// by which the gateway recognizes a call that would replace a newer value of a member's controls or venues.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayRequest(pub Vec<(u64, Call)>);

impl Message for GatewayRequest {
    const CHANNEL: Channel = Channel::GatewayRequest;
}

/// Replies in any order, each with the id of its call. A repeated call may be answered once or repeatedly.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayResponse(pub Vec<(u64, Result<Reply, ApiError>)>);

impl Message for GatewayResponse {
    const CHANNEL: Channel = Channel::GatewayResponse;
}

/// Returns the longest time from an order's last attempt to the end of its lease, after which a failure is final.
pub fn get_max_lease_duration_ms(market: &vireo_market::Market) -> u64 {
    market.quote_timeout_ms + vireo_market::timing::MAX_LEASE_MARGIN_MS
}
