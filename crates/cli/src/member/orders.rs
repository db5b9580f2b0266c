//! `vireo order`: submits orders through a member's gateway, and follows them to their final status.

use std::{collections::HashMap, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use vireo_gateway::api::{
    ApiError, ErrorCode, EventKind, EventStream, Failure, GatewayClient, NewOrder, NewOrderLine, OrderState,
    OrderStatus, StreamItem, TradeLine, TradeStage, TradeStatus,
};
use vireo_market::{Market, MemberId};
use vireo_protocol::{Mode, Side};
use vireo_reports::{
    format_thirty_seconds,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};
use vireo_workload::table::Keyword;

use super::{
    order_file::{create_order, read_orders},
    retry_call,
    terms::{find_tradable_instrument, parse_id, select_dealers},
};
use crate::{
    connection::MemberArguments,
    output::{InvalidArgument, OutputFormat},
};

const MAX_CONCURRENT_CALLS: usize = 256;

#[derive(clap::Subcommand)]
pub enum OrderCommand {
    /// Submit one order, and wait until it is final. Repeating the command never trades twice
    Submit(SubmitArguments),
    /// Submit a CSV file of orders and packages, and wait until all are final. A file with an error submits none
    SubmitFile(SubmitFileArguments),
    /// Show the status of orders
    Status(StatusArguments),
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// Unique for the member. One id gives at most one trade
    #[arg(long, value_parser = parse_id)]
    id: String,
    /// buy or sell
    #[arg(long, value_parser = parse_keyword::<Side>)]
    side: Side,
    /// A bond's ISIN or instrument id, or a currency pair
    #[arg(long, value_name = "ID")]
    instrument: String,
    /// A bond's face, or an amount of the base currency
    #[arg(long, value_name = "AMOUNT")]
    quantity: String,
    /// The worst acceptable price: a decimal, or 32nds such as 99-16+ for a bond [default: no limit]
    #[arg(long, value_name = "PRICE")]
    limit: Option<String>,
    /// A dealer to ask for a quote. Repeat the option for each [default: every dealer]
    #[arg(long = "dealer", value_name = "ID")]
    dealers: Vec<String>,
    /// optimistic settles after the challenge window, and proven at once
    #[arg(long, default_value = "optimistic", value_parser = parse_keyword::<Mode>)]
    mode: Mode,
    #[command(flatten)]
    options: SubmitOptions,
}

#[derive(clap::Args)]
pub struct SubmitFileArguments {
    /// Has the columns order_id, instrument_id, side, quantity, limit_price and dealers, and optionally line, mode and
    /// settlement_date
    file: PathBuf,
    #[command(flatten)]
    options: SubmitOptions,
}

#[derive(clap::Args)]
struct SubmitOptions {
    /// Return once the gateway has stored the orders
    #[arg(long)]
    no_wait: bool,
    /// Validate and print the orders, and submit nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct StatusArguments {
    #[arg(required = true, value_name = "ORDER_ID", value_parser = parse_id)]
    order_ids: Vec<String>,
    /// Wait until the orders are final
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

fn parse_keyword<T: Keyword>(text: &str) -> Result<T, String> {
    T::ALL.iter().copied().find(|value| value.get_keyword().eq_ignore_ascii_case(text)).ok_or_else(|| {
        format!(
            "expected {}",
            T::ALL.iter().map(|value| value.get_keyword()).collect::<Vec<_>>().join(" or ")
        )
    })
}

/// The exit status is 1 if any order has failed, or its claim was rejected.
#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: OrderCommand) -> Result<ExitCode> {
    match command {
        OrderCommand::Submit(arguments) => {
            submit_orders(&arguments.options, |market, member| {
                Ok(vec![parse_order(&arguments, market, member)?])
            })
            .await
        }
        OrderCommand::SubmitFile(arguments) => {
            submit_orders(&arguments.options, |market, member| {
                Ok(read_orders(&arguments.file, market, member)?)
            })
            .await
        }
        OrderCommand::Status(StatusArguments { order_ids, follow, caller, format }) => {
            let network = caller.network.load_network()?;
            let client = network.connect_as_member(&caller.member).await?;
            let events = follow.then(|| client.subscribe_events(false));
            let mut tracker = OrderTracker { client, member: caller.member, results: Vec::new() };
            for order_id in order_ids {
                let status = tracker.read_status(&order_id).await?;
                tracker.results.push((order_id, Ok(status)));
            }
            tracker.finish(events, &network.load_market()?, format).await
        }
    }
}

fn parse_order(
    arguments: &SubmitArguments,
    market: &Market,
    member: &MemberId,
) -> Result<NewOrder, InvalidArgument> {
    let instrument = find_tradable_instrument(market, &arguments.instrument)
        .map_err(|reason| InvalidArgument::new("--instrument", reason))?;
    let limit_price = arguments.limit.as_ref().map(|limit| instrument.parse_price(limit)).transpose();
    let line = NewOrderLine {
        instrument: instrument.id.clone(),
        side: arguments.side,
        quantity: (instrument.parse_quantity(&arguments.quantity))
            .map_err(|error| InvalidArgument::new("--quantity", error))?,
        limit_price: limit_price.map_err(|error| InvalidArgument::new("--limit", error))?,
    };
    let names: Vec<_> = arguments.dealers.iter().map(String::as_str).collect();
    let dealers =
        select_dealers(market, member, &names).map_err(|reason| InvalidArgument::new("--dealer", reason))?;
    Ok(create_order(arguments.id.clone(), vec![line], dealers, arguments.mode))
}

async fn submit_orders(
    options: &SubmitOptions,
    parse_orders: impl FnOnce(&Market, &MemberId) -> Result<Vec<NewOrder>>,
) -> Result<ExitCode> {
    let (network, member) = (options.caller.network.load_network()?, &options.caller.member);
    network.get_member(member)?;
    let market = network.load_market()?;
    let orders = parse_orders(&market, member)?;
    if options.dry_run {
        return options
            .format
            .print_table(create_order_table(&orders, &market), &[])
            .map(|()| ExitCode::SUCCESS);
    }
    let client = network.connect_as_member(member).await?;
    let events = (!options.no_wait).then(|| client.subscribe_events(false));
    let submit_order = async |order: NewOrder| {
        let report = retry_call(async || client.submit_order(member.clone(), order.clone()).await).await;
        (order.order_id, report.map(|report| report.status))
    };
    let mut replies = stream::iter(orders).map(submit_order).buffered(MAX_CONCURRENT_CALLS);
    let mut results = Vec::new();
    while let Some((order_id, result)) = replies.next().await {
        if let Err(error @ ApiError { code: ErrorCode::Timeout, .. }) = result {
            return Err(error).context(format!(
                "the outcome of order {order_id:?} and of any later one is unknown; repeat the command, which \
                 never trades twice"
            ));
        }
        results.push((order_id, result));
    }
    OrderTracker { client: client.clone(), member: member.clone(), results }
        .finish(events, &market, options.format)
        .await
}

struct OrderTracker {
    client: GatewayClient,
    member: MemberId,
    /// By order id: the latest status, or why the gateway refused the order.
    results: Vec<(String, Result<OrderStatus, ApiError>)>,
}

impl OrderTracker {
    async fn read_status(&self, order_id: &str) -> Result<OrderStatus, ApiError> {
        let report =
            retry_call(async || self.client.get_order(self.member.clone(), order_id.to_owned()).await);
        Ok(report.await?.status)
    }

    /// Waits for the final statuses if there are `events`, and prints the result.
    async fn finish(
        mut self,
        events: Option<EventStream>,
        market: &Market,
        format: OutputFormat,
    ) -> Result<ExitCode> {
        if let Some(events) = events {
            self.wait_until_final(events).await?;
        }
        format.print_table(create_status_table(&self.results, market), &["nullifier"])?;
        let is_unsuccessful =
            |result: &Result<OrderStatus, _>| match result.as_ref().map(|status| &status.state) {
                Ok(OrderState::Traded(trade)) => matches!(trade.stage, TradeStage::Rejected(_)),
                Ok(OrderState::Open | OrderState::Matched { .. }) => false,
                Ok(OrderState::Failed { .. }) | Err(_) => true,
            };
        let has_failure = self.results.iter().any(|(_, result)| is_unsuccessful(result));
        Ok(if has_failure { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    async fn wait_until_final(&mut self, mut events: EventStream) -> Result<()> {
        let mut open_indexes = HashMap::<_, Vec<_>>::new();
        for (index, (order_id, result)) in self.results.iter().enumerate() {
            if result.as_ref().is_ok_and(|status| !status.is_final()) {
                open_indexes.entry(order_id.clone()).or_default().push(index);
            }
        }
        let is_single_order = self.results.len() == 1;
        if !is_single_order && !open_indexes.is_empty() {
            eprintln!("waiting for {} of {} orders to become final", open_indexes.len(), self.results.len());
        }
        while !open_indexes.is_empty() {
            let mut statuses = Vec::new();
            match events.receive_item().await? {
                StreamItem::Event(event) => {
                    if let EventKind::Order(status) = event.kind
                        && event.member == self.member
                    {
                        statuses.push(status);
                    }
                }
                StreamItem::Reset => {
                    for order_id in open_indexes.keys() {
                        // The client submits an order again if the gateway has lost it.
                        match self.read_status(order_id).await {
                            Err(ApiError { code: ErrorCode::NotFound, .. }) => {}
                            status => statuses.push(status?),
                        }
                    }
                }
            }
            for status in statuses {
                let Some(indexes) = open_indexes.get(&status.order_id) else { continue };
                indexes.iter().for_each(|&index| self.results[index].1 = Ok(status.clone()));
                if status.is_final() {
                    open_indexes.remove(&status.order_id);
                } else if is_single_order {
                    let (name, detail) = describe_state(&status.state);
                    eprintln!("{name}: {detail}");
                }
            }
        }
        Ok(())
    }
}

fn describe_state(state: &OrderState) -> (&'static str, String) {
    match state {
        OrderState::Open => ("open", "waiting for notes or for the auction".into()),
        OrderState::Matched { quotes, .. } => {
            ("matched", format!("provisional, best of {} quotes", quotes.len()))
        }
        OrderState::Failed { failure, is_final } => {
            let (name, cause) = match failure {
                Failure::NoTrade => ("no_trade", "no quote within the limit"),
                Failure::Unfunded => ("unfunded", "the settled holdings do not cover the order"),
                Failure::Refused => ("refused", "the venues refused every attempt"),
                Failure::Duplicate => ("duplicate", "an earlier order with this id has traded"),
            };
            (name, if *is_final { cause.into() } else { format!("provisional, {cause}") })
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
                TradeStage::Rejected(_) => {
                    ("rejected", "the claim lost its challenge, and was refunded".into())
                }
            }
        }
    }
}

fn create_order_table<'a>(orders: &'a [NewOrder], market: &'a Market) -> Table<'a> {
    let columns = [
        Text("order_id"),
        Integer("line"),
        Text("instrument"),
        Text("side"),
        Decimal("quantity"),
        Decimal("limit_price"),
        Text("mode"),
        Text("dealers"),
    ];
    let rows = orders.iter().flat_map(move |order| {
        order.lines.iter().zip(1u16..).map(move |(line, line_number)| {
            let instrument = market.get_instrument(&line.instrument).expect("the order was validated");
            [
                order.order_id.clone(),
                line_number.to_string(),
                line.instrument.to_string(),
                line.side.get_keyword().to_owned(),
                instrument.format_quantity(line.quantity),
                line.limit_price.map(|price| instrument.format_price(price)).unwrap_or_default(),
                order.mode.get_keyword().to_owned(),
                match &order.dealers[..] {
                    [] => "all".to_owned(),
                    dealers => dealers.iter().map(MemberId::as_str).collect::<Vec<_>>().join(", "),
                },
            ]
        })
    });
    Table::new(columns, rows)
}

/// Returns the cells from `line` to `currency` of the status table.
fn format_trade_line(line: &TradeLine, line_number: usize, market: &Market) -> Option<[String; 10]> {
    let instrument = market.get_instrument(&line.instrument)?;
    Some([
        line_number.to_string(),
        line.instrument.to_string(),
        line.side.get_keyword().to_owned(),
        instrument.format_quantity(line.quantity),
        instrument.format_price(line.price),
        format_thirty_seconds(instrument, line.price).unwrap_or_default(),
        instrument.format_cash(line.principal),
        instrument.format_cash(line.accrued),
        instrument.format_cash(line.cash),
        instrument.currency.to_string(),
    ])
}

fn create_status_table<'a>(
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
            Ok(status) => (describe_state(&status.state), status.nullifier.to_string()),
            Err(error) => (("not_accepted", error.message.clone()), String::new()),
        };
        let trade: Option<&TradeStatus> = match result {
            Ok(OrderStatus { state: OrderState::Traded(trade), .. }) => Some(trade),
            _ => None,
        };
        let dealer = trade.and_then(|trade| trade.counterparty.as_ref()).map(MemberId::to_string);
        let final_height = match trade.map(|trade| trade.stage) {
            Some(TradeStage::Settled(position) | TradeStage::Rejected(position)) => {
                position.height.to_string()
            }
            _ => String::new(),
        };
        let head = [order_id.clone(), name.to_owned(), dealer.unwrap_or_default()];
        let tail = [final_height, detail, nullifier];
        let lines = trade.into_iter().flat_map(|trade| trade.lines.iter().zip(1..));
        let mut lines: Vec<_> =
            lines.filter_map(|(line, number)| format_trade_line(line, number, market)).collect();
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
