//! Orders and their trades.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_gateway::api::{self, Failure, OrderMode, OrderState, TradeStage};
use vireo_market::{Currency, Date, InstrumentId, Market, MemberId, ReferenceValue, Tenor, invert_side};
use vireo_protocol::Nullifier;

use super::{Block, Price, Receipt, find_instrument, mirror_enum, parse_price};
use crate::error::{Error, ErrorCode, Result};

mirror_enum!(
    /// Always the client's side, also in what a dealer receives.
    Side = vireo_protocol::Side { Buy, Sell }
);
mirror_enum!(Party = vireo_protocol::Party { Client, Dealer });

/// An `optimistic` trade is a claim that settles after the challenge window. A `proven` one settles at once. A `netted`
/// one needs credit instead of holdings, and is booked as an obligation that settles net on its value date.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Mode {
    Optimistic,
    Proven,
    Netted,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewOrderLine {
    /// An instrument id, or a bond's CUSIP.
    #[schema(value_type = String, example = "ZZ0000000016")]
    instrument: InstrumentId,
    side: Side,
    /// The face amount of a bond, or the amount of a pair's base currency.
    #[schema(example = "1000000")]
    quantity: Option<String>,
    /// Instead of `quantity`, the exact amount of a pair's terms currency. `side` still refers to the base currency,
    /// whose amount follows from the winning rate. The line must be its order's only one.
    terms_amount: Option<String>,
    /// The worst acceptable price, as a decimal or, for a bond, in 32nds. The default is the edge of the
    /// instrument's collar around its `reference_price`.
    #[schema(example = "101-16+")]
    limit_price: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewOrder {
    /// Unique for the member, and at most 128 bytes. One id gives at most one trade.
    #[schema(min_length = 1, max_length = 128, example = "order-1")]
    pub order_id: String,
    /// Several lines form a package, which one dealer fills whole or not at all.
    #[schema(min_items = 1, max_items = 128)]
    lines: Vec<NewOrderLine>,
    /// The dealers that are asked to quote. The default is every dealer.
    #[schema(value_type = Option<Vec<String>>, min_items = 1, max_items = 64)]
    dealers: Option<Vec<MemberId>>,
    /// The default is `proven`.
    mode: Option<Mode>,
    /// The value date of a `netted` order: `T+0` to `T+5`, or `regular` for the instrument's `settlement_days`. It must
    /// agree with a stated `settlement_date`. With neither, it is `regular`.
    #[schema(value_type = Option<String>)]
    tenor: Option<Tenor>,
    /// 2 sends the order to two venues at once. The default is 1.
    #[schema(minimum = 1, maximum = 2)]
    path_count: Option<u8>,
    /// Free text that the dealers see.
    reference: Option<String>,
    /// With a date, the order is refused or fails rather than trade for another. The default is the market's, or that
    /// of the tenor. Only a `netted` order can state a later one.
    #[schema(value_type = Option<String>, format = Date)]
    settlement_date: Option<Date>,
    /// How long after its arrival the order may trade. The default is four times `quote_timeout_ms` plus 26000, and
    /// the minimum is `quote_timeout_ms` plus 2000. A repeated order keeps its first deadline.
    #[schema(maximum = 3600000)]
    lifetime_ms: Option<u64>,
    /// One value for each cash currency of a package, by which its quotes are ranked. The default is the market's.
    currency_values: Option<Vec<CurrencyValue>>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CurrencyValue {
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
    /// The value of one unit of the currency, in any unit that all currencies share.
    #[schema(value_type = String, example = "1.1")]
    pub value: ReferenceValue,
}

impl NewOrderLine {
    fn parse(self, market: &Market, index: usize) -> Result<api::NewOrderLine> {
        let field = format!("lines[{index}]");
        let instrument = find_instrument(market, &field, &self.instrument)?;
        let (instrument, side, name, amount) = match (self.quantity, self.terms_amount) {
            (Some(quantity), None) => (instrument, self.side.into(), "quantity", quantity),
            (None, Some(amount)) => {
                let instrument = (market.get_terms_instrument(instrument))
                    .map_err(|error| Error::for_field(format!("{field}.terms_amount"), error))?;
                (instrument, invert_side(self.side.into()), "terms_amount", amount)
            }
            _ => return Err(Error::for_field(field, "expected exactly one of quantity and terms_amount")),
        };
        Ok(api::NewOrderLine {
            instrument: instrument.id.clone(),
            side,
            quantity: (instrument.parse_quantity(&amount))
                .map_err(|error| Error::for_field(format!("{field}.{name}"), error))?,
            limit_price: parse_price(
                instrument,
                &format!("{field}.limit_price"),
                self.limit_price.as_deref(),
            )?,
        })
    }
}

impl NewOrder {
    pub fn parse(self, market: &Market) -> Result<api::NewOrder> {
        if self.dealers.as_ref().is_some_and(Vec::is_empty) {
            return Err(Error::new(
                ErrorCode::InvalidArgument,
                "dealers must not be empty; omit it to ask every dealer",
            ));
        }
        let mode = match (self.mode.unwrap_or(Mode::Proven), self.tenor) {
            (Mode::Netted, tenor) => OrderMode::Netted(tenor),
            (_, Some(tenor)) => {
                return Err(Error::for_field("tenor", format!("{tenor} requires mode netted")));
            }
            (Mode::Optimistic, None) => OrderMode::Optimistic,
            (Mode::Proven, None) => OrderMode::Proven,
        };
        let lines = self.lines.into_iter().enumerate().map(|(index, line)| line.parse(market, index));
        Ok(api::NewOrder {
            order_id: self.order_id,
            reference: self.reference.unwrap_or_default(),
            lines: lines.collect::<Result<_>>()?,
            dealers: self.dealers.unwrap_or_default(),
            mode,
            path_count: self.path_count.unwrap_or(1),
            settlement_date: self.settlement_date,
            lifetime_ms: self.lifetime_ms,
            received_unix_ms: None,
            currency_values: self
                .currency_values
                .iter()
                .flatten()
                .map(|item| (item.currency, item.value))
                .collect(),
        })
    }
}

/// - `open`: durable at the gateway, and waiting for its auction.
/// - `matched`: provisional. A venue has certified the best quote.
/// - `pending`: the claim is on the ledger, and settles at its challenge deadline.
/// - `challenged`: the venue must defend the claim by its response deadline.
/// - `defended`: the challenge failed, so the claim settles at its challenge deadline.
/// - `settled`: final.
/// - `booked`: final, and no settlement. The netted trade is an obligation until its value date.
/// - `rejected`: final. The claim lost its challenge, and both sides were refunded.
/// - `failed`: there is no trade. It is provisional until the order's `is_final` is true.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OrderStatus {
    Open,
    Matched,
    Pending,
    Challenged,
    Defended,
    Settled,
    Booked,
    Rejected,
    Failed,
}

/// - `no_trade`: every dealer declined, or quoted outside a limit or beyond the client's funds.
/// - `unfunded`: the client's settled holdings do not cover the order. One line's proceeds cannot fund another line.
/// - `refused`: the venues refused every attempt.
/// - `duplicate`: an order with this id traded so long ago that the gateway no longer indexes it.
/// - `expired`: the order's lifetime ended before an auction had an outcome.
/// - `cancelled`: the member cancelled the order, or turned its kill switch on.
/// - `quote_timeout`: there was no trade, and a dealer did not answer within the quote timeout.
/// - `credit_limit`: no dealer of the netted order has room under the member's credit limits.
/// - `challenge_upheld`: no valid evidence arrived by the response deadline.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reason {
    NoTrade,
    Unfunded,
    Refused,
    Duplicate,
    Expired,
    Cancelled,
    QuoteTimeout,
    CreditLimit,
    ChallengeUpheld,
}

impl From<Failure> for Reason {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NoTrade => Self::NoTrade,
            Failure::Unfunded => Self::Unfunded,
            Failure::Refused => Self::Refused,
            Failure::Duplicate => Self::Duplicate,
            Failure::Expired => Self::Expired,
            Failure::Cancelled => Self::Cancelled,
            Failure::QuoteTimeout => Self::QuoteTimeout,
            Failure::CreditLimit => Self::CreditLimit,
        }
    }
}

/// - `queued`: it has waited for a network that was overloaded or out of reach.
/// - `reserving`: it has waited for notes that other orders, quotes or payments held.
/// - `auctioning`: an attempt was at a venue.
/// - `matched`: a venue has reported a match, which has not reached the ledger.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OrderPhase {
    Queued,
    Reserving,
    Auctioning,
    Matched,
}

impl From<api::OrderPhase> for OrderPhase {
    fn from(phase: api::OrderPhase) -> Self {
        match phase {
            api::OrderPhase::Queued => Self::Queued,
            api::OrderPhase::Reserving => Self::Reserving,
            api::OrderPhase::Auctioning => Self::Auctioning,
            api::OrderPhase::Matched => Self::Matched,
        }
    }
}

#[derive(Clone, Copy, Serialize, ToSchema)]
pub(crate) struct Progress {
    pub status: OrderStatus,
    /// Whether the status can never change.
    pub is_final: bool,
    /// Present if the status is `failed` or `rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// Present if the status is `challenged`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub response_deadline_ledger_ms: Option<u64>,
}

impl Progress {
    fn new(status: OrderStatus, is_final: bool, reason: Option<Reason>) -> Self {
        Self { status, is_final, reason, response_deadline_ledger_ms: None }
    }
}

impl From<TradeStage> for Progress {
    fn from(stage: TradeStage) -> Self {
        match stage {
            TradeStage::Pending => Self::new(OrderStatus::Pending, false, None),
            TradeStage::Challenged { response_deadline_ledger_ms } => Self {
                response_deadline_ledger_ms: Some(response_deadline_ledger_ms),
                ..Self::new(OrderStatus::Challenged, false, None)
            },
            TradeStage::Defended => Self::new(OrderStatus::Defended, false, None),
            TradeStage::Settled(_) => Self::new(OrderStatus::Settled, true, None),
            TradeStage::Booked(_) => Self::new(OrderStatus::Booked, true, None),
            TradeStage::Rejected(_) => Self::new(OrderStatus::Rejected, true, Some(Reason::ChallengeUpheld)),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct TradeLine {
    instrument: String,
    side: Side,
    quantity: String,
    #[serde(flatten)]
    price: Price,
    currency: String,
    principal: String,
    accrued: String,
    /// What the buyer pays: `principal` plus `accrued`.
    net: String,
    /// The value date, to which the interest accrued, as `YYYY-MM-DD`.
    settlement_date: String,
}

impl TradeLine {
    fn new(market: &Market, line: &api::TradeLine) -> Option<Self> {
        let line = line.convert_to_listed();
        let instrument = market.get_instrument(&line.instrument)?;
        Some(Self {
            instrument: line.instrument.to_string(),
            side: line.side.into(),
            quantity: instrument.format_quantity(line.quantity),
            price: Price::new(instrument, line.price),
            currency: instrument.currency.to_string(),
            principal: instrument.format_cash(line.principal),
            accrued: instrument.format_accrued(line.accrued),
            net: instrument.format_cash(line.cash),
            settlement_date: line.settlement_date.to_string(),
        })
    }
}

/// The terms of a trade that is on the ledger.
#[derive(Serialize, ToSchema)]
pub(crate) struct Trade {
    /// The member's own part in the trade.
    party: Party,
    #[schema(required)]
    counterparty: Option<String>,
    venue: u16,
    mode: Mode,
    /// Empty if the member cannot open the trade's amounts, which only a false claim causes.
    lines: Vec<TradeLine>,
    /// The block that accepted the claim, settled the proven trade, or booked the netted one.
    accepted: Block,
    /// Absent for a proven or netted trade.
    #[serde(skip_serializing_if = "Option::is_none")]
    challenge_deadline_ledger_ms: Option<u64>,
}

impl Trade {
    pub fn new(market: &Market, trade: &api::TradeStatus) -> Self {
        let lines: Option<_> = trade.lines.iter().map(|line| TradeLine::new(market, line)).collect();
        Self {
            party: trade.party.into(),
            counterparty: trade.counterparty.as_ref().map(MemberId::to_string),
            venue: trade.venue,
            mode: match trade.mode {
                _ if trade.is_netted() => Mode::Netted,
                vireo_protocol::Mode::Optimistic => Mode::Optimistic,
                vireo_protocol::Mode::Proven => Mode::Proven,
            },
            lines: lines.unwrap_or_default(),
            accepted: trade.accepted.into(),
            challenge_deadline_ledger_ms: trade.challenge_deadline_ledger_ms,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct DealerQuote {
    pub dealer: String,
    /// One for each line.
    pub prices: Vec<Price>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Order {
    order_id: String,
    /// Names the order, and its trade and claim, on the ledger.
    #[schema(value_type = String)]
    pub nullifier: Nullifier,
    #[serde(flatten)]
    pub progress: Progress,
    #[serde(skip)]
    pub failure_tag: Option<u64>,
    /// The order cannot trade after this ledger time. Present until it has traded or has finally failed.
    /// An order that is accepted while the gateway receives no block has it only after the next one.
    #[serde(skip_serializing_if = "Option::is_none")]
    deadline_ledger_ms: Option<u64>,
    /// Present and true while the status is `failed` and an attempt can still trade. The gateway is cancelling it.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_cancelling: Option<bool>,
    /// How far the order has come. Present while its reason is `expired` and that is not final.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_phase: Option<OrderPhase>,
    /// Present while the status is `matched`. The first has won.
    #[serde(skip_serializing_if = "Option::is_none")]
    quotes: Option<Vec<DealerQuote>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    trade: Option<Trade>,
    /// Present if the status is `settled`, `booked` or `rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<Receipt>,
}

impl Order {
    pub fn new(market: &Market, status: api::OrderStatus, receipt: Option<Receipt>) -> Self {
        let (mut quotes, mut trade) = (None, None);
        let progress = match &status.state {
            OrderState::Open => Progress::new(OrderStatus::Open, false, None),
            OrderState::Matched { instruments, quotes: native_quotes, .. } => {
                let create_price =
                    |(id, price): (_, &u64)| Some(Price::new(market.get_instrument(id)?, *price));
                let create_quote = |quote: &api::DealerPrices| {
                    let prices =
                        instruments.iter().zip(&quote.prices).map(create_price).collect::<Option<_>>()?;
                    Some(DealerQuote { dealer: quote.dealer.to_string(), prices })
                };
                quotes = native_quotes.iter().map(create_quote).collect();
                Progress::new(OrderStatus::Matched, false, None)
            }
            OrderState::Failed { failure, is_final } => {
                Progress::new(OrderStatus::Failed, *is_final, Some((*failure).into()))
            }
            OrderState::Traded(status) => {
                trade = Some(Trade::new(market, status));
                status.stage.into()
            }
        };
        Self {
            order_id: status.order_id,
            failure_tag: status.failure_tag,
            deadline_ledger_ms: status.deadline_ledger_ms,
            is_cancelling: status.is_cancelling.then_some(true),
            last_phase: status.last_phase.map(Into::into),
            nullifier: status.nullifier,
            progress,
            quotes,
            trade,
            receipt,
        }
    }
}
