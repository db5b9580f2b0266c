//! The events of a member's stream.

use std::sync::Arc;

use serde::Serialize;
use utoipa::ToSchema;
use vireo_gateway::api::{OrderAlias, PaymentUpdate, TradeChange, TradeUpdate};
use vireo_market::Market;
use vireo_protocol::Nullifier;
use vireo_reports::{AssetFormat, format_time, get_account_name};

use super::{ObligationEvent, Order, Progress, Quote, QuoteRequest, Trade, mirror_enum};

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum PaymentKind {
    Deposit,
    Transfer,
    Withdrawal,
}

impl From<vireo_protocol::PaymentKind> for PaymentKind {
    fn from(kind: vireo_protocol::PaymentKind) -> Self {
        match kind {
            vireo_protocol::PaymentKind::Deposit => Self::Deposit,
            vireo_protocol::PaymentKind::Transfer => Self::Transfer,
            vireo_protocol::PaymentKind::Withdrawal | vireo_protocol::PaymentKind::Redemption => {
                Self::Withdrawal
            }
        }
    }
}

mirror_enum!(
    PaymentPurpose =
        vireo_gateway::api::PaymentPurpose { WithdrawalApproved, WithdrawalRejected, Coupon, Redemption }
);

/// What every event that the ledger has recorded holds.
#[derive(Serialize, ToSchema)]
pub(crate) struct LedgerEntry {
    #[schema(value_type = String)]
    pub nullifier: Nullifier,
    /// Names the event's receipt. It increases, but skips the receipts that have no event.
    pub sequence: u64,
    height: u64,
    #[schema(format = DateTime)]
    time: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct TradeEvent {
    #[serde(flatten)]
    pub entry: LedgerEntry,
    /// Null for a dealer, and for an order that the gateway no longer has.
    #[schema(required)]
    order_id: Option<String>,
    /// That of the request. Present for the dealer, in the first event of each trade.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    order_alias: Option<OrderAlias>,
    #[serde(flatten)]
    pub progress: Progress,
    /// Present in the first event of each trade, whose status is `pending`, `settled` or `booked`.
    #[serde(skip_serializing_if = "Option::is_none")]
    trade: Option<Trade>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct PaymentEvent {
    #[serde(flatten)]
    pub entry: LedgerEntry,
    kind: PaymentKind,
    /// A member id, or `issuer`.
    sender: String,
    /// A member id, or `issuer`.
    payee: String,
    /// That of `items`, or null if they differ.
    #[schema(required)]
    payment_id: Option<String>,
    /// That of the only item, or null if there are several.
    #[schema(required)]
    asset: Option<String>,
    /// That of the only item, or null if there are several.
    #[schema(required)]
    amount: Option<String>,
    /// Each asset that moved, except for the cash of a redemption: see `purpose`. One event can hold several deposits.
    items: Vec<PaymentItem>,
    /// The sender's text for the payee.
    reference: String,
    /// Null for an ordinary payment. An issuer's decision is a deposit with the `payment_id` of its withdrawal.
    /// A redemption is a withdrawal of the bond that also credits the same amount of its currency.
    #[schema(required)]
    purpose: Option<PaymentPurpose>,
    /// The `nullifier` of the withdrawal that an issuer's decision answers. Null for any other payment.
    #[schema(required, value_type = Option<String>)]
    withdrawal_nullifier: Option<Nullifier>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct PaymentItem {
    /// The sender's id. Null for a payment from before the network adopted rules 2.
    #[schema(required)]
    payment_id: Option<String>,
    asset: String,
    /// Null if the member's keys do not open the payment, or if the market does not list the asset.
    #[schema(required)]
    amount: Option<String>,
}

impl PaymentItem {
    fn new(market: &Market, item: vireo_gateway::api::PaymentItem) -> Self {
        let format = AssetFormat::from_id(market, &item.asset).ok();
        let amount =
            item.amount.zip(format.as_ref()).map(|(amount, format)| format.format_amount(amount.into()));
        Self {
            payment_id: item.payment_id,
            asset: format.map_or_else(|| item.asset.to_string(), |format| format.name),
            amount,
        }
    }
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum EventBody {
    /// To a client: its order is `open` again, `matched` or `failed`. A final failure is durable.
    Order(Order),
    /// To a dealer, which answers with a quote or a decline.
    Request(QuoteRequest),
    /// To a dealer: the status of its quote has changed.
    Quote(Quote),
    /// To both parties, for each status that a trade has on the ledger. Durable.
    Trade(TradeEvent),
    /// A deposit, transfer or withdrawal has changed the member's balances. Durable.
    Payment(PaymentEvent),
    /// To both parties, for each ledger step of netted trades after their booking. Durable.
    Obligation(ObligationEvent),
    /// Sent on a WebSocket when it opens and while it is idle.
    Heartbeat,
}

impl EventBody {
    pub fn from_trade(market: &Market, update: TradeUpdate) -> Self {
        let TradeUpdate { sequence, height, wall_time_ms, order_id, order_alias, change } = update;
        let (nullifier, stage, trade) = match &change {
            TradeChange::Started(status) => {
                (status.nullifier, status.stage, Some(Trade::new(market, status)))
            }
            TradeChange::Advanced { nullifier, stage } => (*nullifier, *stage, None),
        };
        let entry = LedgerEntry { nullifier, sequence, height, time: format_time(wall_time_ms) };
        Self::Trade(TradeEvent { entry, order_id, order_alias, progress: stage.into(), trade })
    }

    pub fn from_payment(market: &Market, update: PaymentUpdate) -> Self {
        let PaymentUpdate {
            sequence,
            height,
            wall_time_ms,
            nullifier,
            kind,
            sender,
            payee,
            items,
            reference,
            purpose,
            withdrawal,
            ..
        } = update;
        let entry = LedgerEntry { nullifier, sequence, height, time: format_time(wall_time_ms) };
        let items: Vec<_> = items.into_iter().map(|item| PaymentItem::new(market, item)).collect();
        let only_item = items.first().filter(|_| items.len() == 1);
        let common_id =
            items.first().filter(|first| items.iter().all(|item| item.payment_id == first.payment_id));
        Self::Payment(PaymentEvent {
            entry,
            kind: kind.into(),
            sender: get_account_name(market, &sender),
            payee: get_account_name(market, &payee),
            payment_id: common_id.and_then(|item| item.payment_id.clone()),
            asset: only_item.map(|item| item.asset.clone()),
            amount: only_item.and_then(|item| item.amount.clone()),
            items,
            reference,
            purpose: purpose.map(Into::into),
            withdrawal_nullifier: withdrawal,
        })
    }

    pub fn get_ledger_sequence(&self) -> Option<u64> {
        match self {
            Self::Trade(TradeEvent { entry, .. }) | Self::Payment(PaymentEvent { entry, .. }) => {
                Some(entry.sequence)
            }
            Self::Obligation(event) => Some(event.sequence),
            _ => None,
        }
    }

    /// Returns the nullifier of the order to which this event gives its final status.
    pub fn get_finished_order(&self) -> Option<Nullifier> {
        match self {
            Self::Order(order) => order.progress.is_final.then_some(order.nullifier),
            Self::Trade(event) => event.progress.is_final.then_some(event.entry.nullifier),
            _ => None,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Event {
    #[serde(flatten)]
    pub body: Arc<EventBody>,
    /// Resumes the stream after this event.
    pub cursor: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct EventPage {
    /// Empty only if there is no later event yet.
    pub items: Vec<Event>,
    pub next_cursor: String,
}
