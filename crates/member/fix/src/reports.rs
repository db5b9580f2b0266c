//! Builds ExecutionReports and Confirmations.
//!
//! An ExecID or a ConfirmID derives from the order's nullifier, so every copy of a report has the same one.

use std::fmt::Display;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::hash;
use vireo_gateway::api::{Failure, NewOrder, OrderState, TradeLine, TradeStage, TradeStatus};
use vireo_market::{InstrumentId, InstrumentKind, Market, MemberId, invert_side};
use vireo_protocol::{Mode, Nullifier, Party, Side};

use crate::{
    codec::{Body, Message, MessageType, UtcTimestamp, tag},
    context::Context,
    instruments::{NO_SYMBOL, PACKAGE_SIDE, SINGLE_TAGS, format_date, format_side, get_dealt_currency},
    member::PendingTrade,
    terms::OrderRejectReason,
};

/// The ExecID of a status report, as the specification requires.
const STATUS_EXECUTION_ID: &str = "0";

/// Values of OrdStatus (39). Those of ExecType (150) are the same for a change to that status.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Status {
    New = b'0',
    Filled = b'2',
    Canceled = b'4',
    PendingCancel = b'6',
    Rejected = b'8',
    Suspended = b'9',
    PendingNew = b'A',
}

impl Status {
    pub fn from_trade(trade: &TradeStatus, stage: TradeStage) -> Self {
        match stage {
            TradeStage::Rejected(_) => Self::Canceled,
            _ if trade.lines.is_empty() => Self::Suspended,
            _ => Self::Filled,
        }
    }

    pub fn as_code(self) -> char {
        char::from(self as u8)
    }
}

/// What an order-level report is about.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Subject {
    Line {
        instrument: InstrumentId,
        side: Side,
        quantity: u64,
    },
    /// A package counts as a quantity of 1.
    Package,
    /// The terms are unknown, so the report repeats the request's.
    Unknown {
        symbol: String,
        /// An ASCII character.
        side: u8,
    },
}

impl Subject {
    pub fn from_order(order: &NewOrder) -> Self {
        match &order.lines[..] {
            [line] => {
                Self::Line { instrument: line.instrument.clone(), side: line.side, quantity: line.quantity }
            }
            _ => Self::Package,
        }
    }

    pub fn create_undisclosed() -> Self {
        Self::Unknown { symbol: NO_SYMBOL.to_owned(), side: b'7' }
    }

    pub fn from_message(message: &Message) -> Self {
        let side = message.find_echo(tag::SIDE).and_then(|side| side.parse::<char>().ok());
        Self::Unknown {
            symbol: message.find_echo(tag::SYMBOL).unwrap_or(NO_SYMBOL).to_owned(),
            // Side 7 is "undisclosed".
            side: side.filter(|side| matches!(side, '1'..='9' | 'A'..='G')).unwrap_or('7') as u8,
        }
    }

    fn from_trade(trade: &TradeStatus) -> Self {
        match &trade.lines[..] {
            [] => Self::create_undisclosed(),
            [line] => Self::Line {
                instrument: line.instrument.clone(),
                side: get_own_side(trade, line),
                quantity: line.quantity,
            },
            _ => Self::Package,
        }
    }
}

fn get_own_side(trade: &TradeStatus, line: &TradeLine) -> Side {
    if trade.party == Party::Client { line.side } else { invert_side(line.side) }
}

pub(crate) fn describe_failure(failure: Failure) -> &'static str {
    match failure {
        Failure::NoTrade => "no_trade",
        Failure::Unfunded => "unfunded",
        Failure::Refused => "refused",
        Failure::Duplicate => "duplicate",
        Failure::Expired => "expired",
        Failure::Cancelled => "cancelled",
        Failure::QuoteTimeout => "quote_timeout",
        Failure::CreditLimit => "credit_limit",
    }
}

/// Returns whether `trade` is booked, and its due date has passed.
pub(crate) fn is_failing(market: &Market, trade: &TradeStatus) -> bool {
    let assets = trade.lines.iter().filter_map(|line| market.get_line_assets(&line.instrument, line.side));
    trade.lines.first().is_some_and(|line| {
        trade.is_netted()
            && line.settlement_date < market.settlement_date
            && market.compute_due_date(line.settlement_date, assets) < market.settlement_date
    })
}

/// A claim is rejected by a challenge. A proven trade is undone only if it is netted, and both parties cancel it.
fn describe_reversal(trade: &TradeStatus) -> &'static str {
    if trade.mode == Mode::Proven { "cancelled" } else { "rejected" }
}

fn describe_stage(trade: &TradeStatus, stage: TradeStage) -> &'static str {
    match stage {
        TradeStage::Pending => "pending",
        TradeStage::Challenged { .. } => "challenged",
        TradeStage::Defended => "defended",
        TradeStage::Settled(_) => "settled",
        TradeStage::Booked(_) => "booked",
        TradeStage::Rejected(_) => describe_reversal(trade),
    }
}

/// Builds the reports that concern a whole order.
pub(crate) struct OrderReporter<'a> {
    pub market: &'a Market,
    pub time: UtcTimestamp,
    pub order_id: Option<&'a str>,
    pub nullifier: Nullifier,
    pub subject: Subject,
}

impl<'a> OrderReporter<'a> {
    pub fn new(context: &'a Context, nullifier: Nullifier, order_id: &'a str, subject: Subject) -> Self {
        Self {
            market: &context.market,
            time: context.get_market_time(),
            order_id: Some(order_id),
            nullifier,
            subject,
        }
    }

    /// Like [`Self::create_transition`], as the answer to the OrderCancelRequest `cancellation_id`.
    pub fn create_cancel_answer(self, cancellation_id: &'a str, status: Status, text: &str) -> Body {
        // A provisional failure, or another cancellation before the loss of the disk, may have reported this status too.
        let execution_id = if status == Status::PendingCancel {
            format!(
                "{:.16}-R{:.8}",
                self.nullifier,
                hash("vireo/fix-cancellation-id", &cancellation_id).to_string()
            )
        } else {
            format!("{:.24}-O{}", self.nullifier, status.as_code())
        };
        let order_id = self.order_id;
        (Self { order_id: Some(cancellation_id), ..self })
            .create_report(execution_id, status.as_code(), status, None)
            .add_optional_field(tag::ORIG_CL_ORD_ID, order_id)
            .add_field(tag::TEXT, text)
    }

    /// Reports the one change of the order to `status`.
    pub fn create_transition(&self, status: Status, text: &str) -> Body {
        let execution_id = format!("{:.24}-O{}", self.nullifier, status.as_code());
        self.create_report(execution_id, status.as_code(), status, None).add_field(tag::TEXT, text)
    }

    /// Reports that a request was not accepted as an order. `execution_id` must be unique.
    pub fn create_rejection(
        &self,
        execution_id: impl Display,
        reason: OrderRejectReason,
        text: &str,
    ) -> Body {
        self.create_report(execution_id, Status::Rejected.as_code(), Status::Rejected, None)
            .add_field(tag::ORD_REJ_REASON, reason as u8)
            .add_field(tag::TEXT, text)
    }

    /// Reports a state and no event, so nothing is booked from it. `state` is `None` for an unknown order.
    pub fn create_state_report(self, state: Option<&OrderState>) -> Body {
        match state {
            None => (self.create_status(Status::Rejected, "unknown order"))
                .add_field(tag::ORD_REJ_REASON, OrderRejectReason::UnknownOrder as u8),
            Some(OrderState::Open | OrderState::Matched { .. }) => self.create_status(Status::New, ""),
            Some(&OrderState::Failed { failure, is_final }) => self.create_status(
                if is_final { Status::Canceled } else { Status::PendingCancel },
                describe_failure(failure),
            ),
            Some(OrderState::Traded(trade)) => self.create_trade_status(trade, trade.stage),
        }
    }

    pub fn create_status(&self, status: Status, text: &str) -> Body {
        self.create_report(STATUS_EXECUTION_ID, 'I', status, None).add_field(tag::TEXT, text)
    }

    fn create_trade_status(self, trade: &TradeStatus, stage: TradeStage) -> Body {
        let status = Status::from_trade(trade, stage);
        let price = trade.lines.first().filter(|_| status == Status::Filled).map(|line| line.price);
        let text = if is_failing(self.market, trade) { "failing" } else { describe_stage(trade, stage) };
        (Self { subject: Subject::from_trade(trade), ..self })
            .create_report(STATUS_EXECUTION_ID, 'I', status, price)
            .add_field(tag::TEXT, text)
    }

    fn create_report(
        &self,
        execution_id: impl Display,
        execution_type: char,
        status: Status,
        price: Option<u64>,
    ) -> Body {
        let body = Body::new(MessageType::ExecutionReport);
        let body = match status {
            Status::Rejected => body.add_field(tag::ORDER_ID, "NONE"),
            _ => body.add_field(tag::ORDER_ID, self.nullifier),
        };
        let body = (body.add_optional_field(tag::CL_ORD_ID, self.order_id))
            .add_field(tag::EXEC_ID, execution_id)
            .add_field(tag::EXEC_TYPE, execution_type)
            .add_field(tag::ORD_STATUS, status.as_code());
        let (body, quantity, price) = match &self.subject {
            Subject::Line { instrument, side, quantity } => {
                let listed = self.market.get_instrument(instrument);
                let terms_currency = self.market.find_listed_pair(instrument).map(|pair| pair.currency);
                (
                    body.add_instrument(self.market, SINGLE_TAGS, instrument)
                        .add_field(tag::SIDE, format_side(*side))
                        .add_optional_field(tag::CURRENCY, terms_currency),
                    listed.map(|listed| listed.format_quantity(*quantity)),
                    listed.zip(price).map(|(listed, price)| listed.format_price(price)),
                )
            }
            Subject::Package => {
                let body = body.add_field(tag::SYMBOL, NO_SYMBOL).add_field(tag::SIDE, PACKAGE_SIDE);
                (body.add_field(tag::MULTI_LEG_REPORTING_TYPE, 3), Some("1".to_owned()), None)
            }
            Subject::Unknown { symbol, side } => {
                (body.add_field(tag::SYMBOL, symbol).add_field(tag::SIDE, char::from(*side)), None, None)
            }
        };
        let select_quantity = |is_selected: bool| quantity.as_deref().filter(|_| is_selected).unwrap_or("0");
        body.add_optional_field(tag::ORDER_QTY, quantity.as_deref())
            .add_field(
                tag::LEAVES_QTY,
                select_quantity(matches!(status, Status::New | Status::PendingCancel)),
            )
            .add_field(tag::CUM_QTY, select_quantity(status == Status::Filled))
            .add_field(tag::AVG_PX, price.as_deref().unwrap_or("0"))
            .add_field(tag::TRANSACT_TIME, self.time)
    }
}

/// Builds the reports of one ledger event of a trade.
pub(crate) struct TradeReporter<'a> {
    pub market: &'a Market,
    pub member: &'a MemberId,
    pub trade: &'a PendingTrade,
    /// The time of the event's block.
    pub time: UtcTimestamp,
}

/// One line of a trade in market units.
struct Amounts<'a> {
    line: &'a TradeLine,
    line_number: usize,
    quantity: String,
    price: String,
}

impl TradeReporter<'_> {
    /// Returns a fill for each line, and for a settled trade also a Confirmation for each.
    pub fn list_first_reports(&self) -> Vec<Body> {
        let (stage, lines) = (self.trade.status.stage, self.list_amounts());
        let fills = lines.iter().map(|amounts| {
            self.create_execution(amounts, false)
                .add_field(tag::TEXT, describe_stage(&self.trade.status, stage))
        });
        let has_later_reports =
            lines.is_empty() || !matches!(stage, TradeStage::Pending | TradeStage::Booked(_));
        fills.chain(if has_later_reports { self.list_stage_reports(stage) } else { Vec::new() }).collect()
    }

    /// Returns what tells the member that the trade has reached `stage`.
    pub fn list_stage_reports(&self, stage: TradeStage) -> Vec<Body> {
        match stage {
            TradeStage::Rejected(_) => self.list_cancellations(),
            TradeStage::Settled(position) if !self.list_amounts().is_empty() => {
                self.list_confirmations(position.height)
            }
            _ => vec![self.create_order_reporter().create_trade_status(&self.trade.status, stage)],
        }
    }

    pub fn list_confirmations(&self, height: u64) -> Vec<Body> {
        self.list_amounts().iter().map(|amounts| self.create_confirmation(amounts, height)).collect()
    }

    /// Returns what cancels each fill, or the whole order if it has none.
    pub fn list_cancellations(&self) -> Vec<Body> {
        let (lines, text) = (self.list_amounts(), describe_reversal(&self.trade.status));
        if lines.is_empty() {
            return vec![self.create_order_reporter().create_transition(Status::Canceled, text)];
        }
        lines.iter().map(|amounts| self.create_execution(amounts, true).add_field(tag::TEXT, text)).collect()
    }

    fn create_order_reporter(&self) -> OrderReporter<'_> {
        OrderReporter {
            market: self.market,
            time: self.time,
            order_id: self.trade.order_id.as_deref(),
            nullifier: self.trade.status.nullifier,
            subject: Subject::from_trade(&self.trade.status),
        }
    }

    /// Returns no line unless the market lists every instrument of the trade.
    fn list_amounts(&self) -> Vec<Amounts<'_>> {
        let amounts = self.trade.status.lines.iter().zip(1..).map(|(line, line_number)| {
            let instrument = self.market.get_instrument(&line.instrument)?;
            let (quantity, price) =
                (instrument.format_quantity(line.quantity), instrument.format_price(line.price));
            Some(Amounts { line, line_number, quantity, price })
        });
        amounts.collect::<Option<_>>().unwrap_or_default()
    }

    /// `kind` is `F` for the fill, `X` for its cancellation and `S` for its settlement.
    fn create_id(&self, kind: char, amounts: &Amounts) -> String {
        let party = if self.trade.status.party == Party::Client { 'C' } else { 'D' };
        format!("{:.24}-{party}{kind}{}", self.trade.status.nullifier, amounts.line_number)
    }

    fn create_execution(&self, amounts: &Amounts, is_cancellation: bool) -> Body {
        let body = Body::new(MessageType::ExecutionReport)
            .add_field(tag::ORDER_ID, self.trade.status.nullifier)
            .add_optional_field(tag::CL_ORD_ID, self.trade.order_id.as_ref());
        let (body, status, filled_quantity, average_price) = if is_cancellation {
            let body = (body.add_field(tag::EXEC_ID, self.create_id('X', amounts)))
                .add_field(tag::EXEC_REF_ID, self.create_id('F', amounts))
                .add_field(tag::EXEC_TYPE, 'H');
            (body, Status::Canceled, "0", "0")
        } else {
            let body =
                body.add_field(tag::EXEC_ID, self.create_id('F', amounts)).add_field(tag::EXEC_TYPE, 'F');
            (body, Status::Filled, amounts.quantity.as_str(), amounts.price.as_str())
        };
        self.add_terms(body.add_field(tag::ORD_STATUS, status.as_code()), amounts)
            .add_optional_field(
                tag::MULTI_LEG_REPORTING_TYPE,
                (self.trade.status.lines.len() > 1).then_some(2),
            )
            .add_field(tag::ORDER_QTY, &amounts.quantity)
            .add_field(tag::LAST_QTY, &amounts.quantity)
            .add_field(tag::LAST_PX, &amounts.price)
            .add_field(tag::LEAVES_QTY, 0)
            .add_field(tag::CUM_QTY, filled_quantity)
            .add_field(tag::AVG_PX, average_price)
    }

    fn create_confirmation(&self, amounts: &Amounts, height: u64) -> Body {
        // The codes are new, confirmation and confirmed. The capacity is principal.
        let body = Body::new(MessageType::Confirmation)
            .add_field(tag::CONFIRM_ID, self.create_id('S', amounts))
            .add_field(tag::CONFIRM_TRANS_TYPE, 0)
            .add_field(tag::CONFIRM_TYPE, 2)
            .add_field(tag::CONFIRM_STATUS, 4)
            .add_field(tag::NO_ORDERS, 1)
            .add_field(tag::CL_ORD_ID, self.trade.order_id.as_deref().unwrap_or("NONE"))
            .add_field(tag::ORDER_ID, self.trade.status.nullifier)
            .add_field(tag::NO_UNDERLYINGS, 0)
            .add_field(tag::NO_LEGS, 0)
            .add_field(tag::NO_CAPACITIES, 1)
            .add_field(tag::ORDER_CAPACITY, 'P')
            .add_field(tag::ORDER_CAPACITY_QTY, &amounts.quantity);
        self.add_terms(body, amounts)
            .add_field(tag::ALLOC_ACCOUNT, self.member)
            .add_field(tag::ALLOC_QTY, &amounts.quantity)
            .add_field(tag::AVG_PX, &amounts.price)
            .add_field(tag::TEXT, format_args!("settled at height {height}"))
    }

    fn add_terms(&self, body: Body, &Amounts { line, .. }: &Amounts) -> Body {
        let instrument =
            self.market.get_instrument(&line.instrument).expect("list_amounts found the instrument");
        let accepted_ms = self.trade.status.accepted.ledger_time_ms;
        let instrument = (self.market).find_traded_terms(
            instrument,
            accepted_ms,
            (line.quantity, line.settlement_date, line.accrued),
        );
        let body = (self.trade.status.counterparty.iter().fold(body, Body::add_counterparty))
            .add_instrument(self.market, SINGLE_TAGS, &line.instrument)
            .add_field(tag::SIDE, format_side(get_own_side(&self.trade.status, line)))
            .add_field(tag::CURRENCY, get_dealt_currency(instrument))
            .add_field(tag::TRANSACT_TIME, self.time)
            .add_field(
                tag::TRADE_DATE,
                format_date(self.market.get_block_date(self.trade.trade_time.0, accepted_ms)),
            )
            .add_field(tag::SETTL_DATE, format_date(line.settlement_date))
            .add_field(tag::GROSS_TRADE_AMT, instrument.format_cash(line.principal))
            .add_field(tag::NET_MONEY, instrument.format_cash(line.cash));
        match &instrument.kind {
            InstrumentKind::Bond(bond) => (body.add_field(tag::PRICE_TYPE, 1))
                .add_field(tag::NUM_DAYS_INTEREST, bond.count_accrued_days(line.settlement_date))
                .add_field(tag::ACCRUED_INTEREST_AMT, instrument.format_accrued(line.accrued)),
            InstrumentKind::Fx { .. } => (body
                .add_field(tag::SETTL_CURR_AMT, instrument.format_cash(line.cash)))
            .add_field(tag::SETTL_CURRENCY, instrument.currency),
        }
    }
}

impl Body {
    /// Adds a Parties group with one contra firm, under a proprietary id.
    pub(crate) fn add_counterparty(self, member: &MemberId) -> Self {
        self.add_field(tag::NO_PARTY_IDS, 1)
            .add_field(tag::PARTY_ID, member)
            .add_field(tag::PARTY_ID_SOURCE, 'D')
            .add_field(tag::PARTY_ROLE, 17)
    }
}
