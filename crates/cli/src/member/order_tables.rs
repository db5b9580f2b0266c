//! The tables in which `vireo order` shows orders and their statuses.

use vireo_gateway::api::{
    ApiError, Failure, NewOrder, OrderPhase, OrderState, OrderStatus, TradeLine, TradeStage, TradeStatus,
};
use vireo_market::{InstrumentId, Market, MemberId, find_pair_id, invert_side};
use vireo_reports::{
    format_thirty_seconds,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};
use vireo_tables::Keyword;

pub fn describe_status(status: &OrderStatus) -> (&'static str, String) {
    match &status.state {
        OrderState::Open => ("open", "waiting for notes or for the auction".into()),
        OrderState::Matched { quotes, .. } => {
            ("matched", format!("provisional, best of {} quotes", quotes.len()))
        }
        OrderState::Failed { failure, is_final } => {
            let (name, cause) = match failure {
                Failure::NoTrade => ("no_trade", "no quote within the limit"),
                Failure::Unfunded => {
                    ("unfunded", "the settled holdings do not cover the order, whose lines are not netted")
                }
                Failure::Refused => ("refused", "the venues refused every attempt"),
                Failure::Duplicate => ("duplicate", "an earlier order with this id has traded"),
                Failure::Expired => ("expired", "the lifetime ended before an auction had an outcome"),
                Failure::Cancelled => ("cancelled", "by the member or its kill switch"),
                Failure::QuoteTimeout => {
                    ("quote_timeout", "a dealer's answer was late, and no other quote could trade")
                }
                Failure::CreditLimit => {
                    ("credit_limit", "no dealer has room under the member's credit limits")
                }
            };
            let progress = match status.last_phase {
                None => "",
                Some(OrderPhase::Queued) => ", while it waited for the network",
                Some(OrderPhase::Reserving) => ", while it waited for notes",
                Some(OrderPhase::Auctioning) => ", after an attempt was sent",
                Some(OrderPhase::Matched) => ", after a match was reported",
            };
            let prefix = match (is_final, status.is_cancelling) {
                (true, _) => "",
                (false, true) => "provisional and can still trade, ",
                (false, false) => "provisional, ",
            };
            (name, format!("{prefix}{cause}{progress}"))
        }
        OrderState::Traded(trade) => {
            let describe_deadline = |name, deadline_ms: u64| {
                let delay_ms = deadline_ms.saturating_sub(trade.accepted.ledger_time_ms);
                format!(
                    "{name} deadline {:.1} s after height {}",
                    delay_ms as f64 / 1e3,
                    trade.accepted.height
                )
            };
            let challenge_deadline =
                describe_deadline("challenge", trade.challenge_deadline_ledger_ms.unwrap_or(0));
            match trade.stage {
                TradeStage::Pending => ("pending", challenge_deadline),
                TradeStage::Defended => ("defended", challenge_deadline),
                TradeStage::Challenged { response_deadline_ledger_ms } => {
                    ("challenged", describe_deadline("response", response_deadline_ledger_ms))
                }
                TradeStage::Settled(_) => ("settled", String::new()),
                TradeStage::Booked(_) => {
                    let date = trade.lines.first().map(|line| line.settlement_date.to_string());
                    (
                        "booked",
                        format!(
                            "for {}; `vireo obligation status` has the outcome",
                            date.as_deref().unwrap_or("its value date")
                        ),
                    )
                }
                TradeStage::Rejected(_) => {
                    ("rejected", "the claim lost its challenge, and was refunded".into())
                }
            }
        }
    }
}

pub fn create_order_table<'a>(orders: &'a [NewOrder], market: &'a Market) -> Table<'a> {
    let columns = [
        Text("order_id"),
        Integer("line"),
        Text("instrument"),
        Text("side"),
        Decimal("quantity"),
        Decimal("terms_amount"),
        Decimal("limit_price"),
        Text("mode"),
        Text("dealers"),
        Text("settlement_date"),
    ];
    let rows = orders.iter().flat_map(move |order| {
        order.lines.iter().zip(1u16..).map(move |(line, line_number)| {
            let instrument = market.get_instrument(&line.instrument).expect("the order was validated");
            let amount = instrument.format_quantity(line.quantity);
            let (id, side, quantity, terms_amount) = match find_pair_id(&line.instrument) {
                Some(pair_id) => (pair_id, invert_side(line.side), String::new(), amount),
                None => (line.instrument.clone(), line.side, amount, String::new()),
            };
            [
                order.order_id.clone(),
                line_number.to_string(),
                id.to_string(),
                side.get_keyword().to_owned(),
                quantity,
                terms_amount,
                line.limit_price.map(|price| instrument.format_price(price)).unwrap_or_default(),
                if order.mode.is_netted() { "netted" } else { order.mode.get_ledger_mode().get_keyword() }
                    .to_owned(),
                match &order.dealers[..] {
                    [] => "all".to_owned(),
                    dealers => dealers.iter().map(MemberId::as_str).collect::<Vec<_>>().join(", "),
                },
                vireo_gateway::resolve_date(market, order).map(|date| date.to_string()).unwrap_or_default(),
            ]
        })
    });
    Table::new(columns, rows)
}

/// Returns the cells from `line` to `currency` of the status table.
fn format_trade_line(line: &TradeLine, line_number: usize, market: &Market) -> [String; 10] {
    let line = line.convert_to_listed();
    let instrument = market.get_instrument(&line.instrument).expect("the market lists every line");
    [
        line_number.to_string(),
        line.instrument.to_string(),
        line.side.get_keyword().to_owned(),
        instrument.format_quantity(line.quantity),
        instrument.format_price(line.price),
        format_thirty_seconds(instrument, line.price).unwrap_or_default(),
        instrument.format_cash(line.principal),
        instrument.format_accrued(line.accrued),
        instrument.format_cash(line.cash),
        instrument.currency.to_string(),
    ]
}

/// Returns an instrument that a trade among `results` has and `market` lacks.
pub fn find_unlisted_instrument(
    results: &[(String, Result<OrderStatus, ApiError>)],
    market: &Market,
) -> Option<InstrumentId> {
    let lines = results.iter().flat_map(|(_, result)| match result {
        Ok(OrderStatus { state: OrderState::Traded(trade), .. }) => &trade.lines[..],
        _ => &[],
    });
    lines.map(|line| line.convert_to_listed().instrument).find(|id| market.get_instrument(id).is_none())
}

/// `market` must list the instrument of every trade.
pub fn create_status_table<'a>(
    results: &'a [(String, Result<OrderStatus, ApiError>)],
    market: &'a Market,
) -> Table<'a> {
    let columns = [
        Text("order_id"),
        Text("status"),
        Text("dealer"),
        Integer("line"),
        Text("instrument"),
        Text("side"),
        Decimal("quantity"),
        Decimal("price"),
        Decimal("price_32nds"),
        Decimal("principal"),
        Decimal("accrued"),
        Decimal("net"),
        Text("currency"),
        Integer("final_height"),
        Text("detail"),
        Text("nullifier"),
    ];
    let rows = results.iter().flat_map(move |(order_id, result)| {
        let ((name, detail), nullifier) = match result {
            Ok(status) => (describe_status(status), status.nullifier.to_string()),
            Err(error) => (("not_accepted", error.message.clone()), String::new()),
        };
        let trade: Option<&TradeStatus> = match result {
            Ok(OrderStatus { state: OrderState::Traded(trade), .. }) => Some(trade),
            _ => None,
        };
        let dealer = trade.and_then(|trade| trade.counterparty.as_ref()).map(MemberId::to_string);
        let final_height = match trade.map(|trade| trade.stage) {
            Some(
                TradeStage::Settled(position) | TradeStage::Rejected(position) | TradeStage::Booked(position),
            ) => position.height.to_string(),
            _ => String::new(),
        };
        let head = [order_id.clone(), name.to_owned(), dealer.unwrap_or_default()];
        let tail = [final_height, detail, nullifier];
        let lines = trade.into_iter().flat_map(|trade| trade.lines.iter().zip(1..));
        let mut lines: Vec<_> = lines.map(|(line, number)| format_trade_line(line, number, market)).collect();
        if lines.is_empty() {
            lines.push(Default::default());
        }
        lines.into_iter().map(move |line| {
            [&head[..], &line, &tail]
                .concat()
                .try_into()
                .expect("the three parts have a cell for each column")
        })
    });
    Table::new(columns, rows)
}
