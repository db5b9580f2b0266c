//! `vireo order`: submits orders through a member's gateway, and follows them to their final status.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_gateway::api::{
    ApiError, Call, DealerLimits, ErrorCode, EventKind, EventStream, GatewayClient, NewOrder, NewOrderLine,
    OrderState, OrderStatus, Reply, StreamItem, TradeStage,
};
use vireo_gateway::validate_order;
use vireo_market::{Date, Market, MemberId, Tenor, invert_side};
use vireo_protocol::{Configuration, Side};
use vireo_tables::{Keyword, RowCountOption, TableOptions, TableSummary};

use super::{
    file_totals::format_totals,
    order_file::{create_order, open_order_table, read_orders},
    order_tables::{create_order_table, create_status_table, describe_status, find_unlisted_instrument},
    respelled_orders::check_respelled_ids,
    retry_call,
    terms::{ModeName, find_order_instrument, parse_id, select_dealers},
};
use crate::{
    connection::MemberArguments,
    output::{INVALID_INPUT_STATUS, InvalidArgument, OutputFormat},
};

const MAX_CONCURRENT_CALLS: usize = 256;
/// How long a command waits for an event before it checks that the gateway still answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum OrderCommand {
    /// Submit one order, and wait until it is final. Repeating the command never trades twice
    Submit(SubmitArguments),
    /// Submit a CSV file of orders and packages, and wait until all are final. A file with an error submits none
    SubmitFile(SubmitFileArguments),
    /// Show the status of orders
    Status(StatusArguments),
    /// Cancel orders, and wait until they are final. The exit status is 1 if one has traded
    Cancel(CancelArguments),
    /// Show or set the venues that may see the member's orders, quotes and notes
    Venues(super::venues::VenuesArguments),
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// Unique for the member. One id gives at most one trade
    #[arg(long, value_parser = parse_id)]
    id: String,
    /// buy or sell
    #[arg(long, value_parser = Side::parse_keyword)]
    side: Side,
    /// A bond's ISIN, CUSIP or instrument id, or a currency pair
    #[arg(long, value_name = "ID")]
    instrument: String,
    /// A bond's face, or an amount of the base currency
    #[arg(long, value_name = "AMOUNT", required_unless_present = "terms_amount")]
    quantity: Option<String>,
    /// Instead of --quantity, the exact amount of a pair's second currency. --side still refers to the first
    #[arg(long, value_name = "AMOUNT", conflicts_with = "quantity")]
    terms_amount: Option<String>,
    /// The worst acceptable price: a decimal, or 32nds such as 99-16+ for a bond [default: the instrument's collar]
    #[arg(long, value_name = "PRICE")]
    limit: Option<String>,
    /// A dealer to ask for a quote. Repeat the option for each [default: every dealer]
    #[arg(long = "dealer", value_name = "ID")]
    dealers: Vec<String>,
    /// proven settles at once, optimistic after the challenge window, and netted on its value date
    #[arg(long, default_value = "proven", value_parser = ModeName::parse_keyword)]
    mode: ModeName,
    /// The value date of a netted order: T+0 to T+5, or regular [default: regular, unless --settlement-date is given]
    #[arg(long)]
    tenor: Option<Tenor>,
    /// Trade only for this date, as YYYY-MM-DD. Only a netted order can state one after the business date
    #[arg(long, value_name = "DATE")]
    settlement_date: Option<Date>,
    /// How long the order may trade, up to an hour [default: four quote timeouts plus 26000]
    #[arg(long, value_name = "MILLISECONDS")]
    lifetime_ms: Option<u64>,
    #[command(flatten)]
    options: SubmitOptions,
}

#[derive(clap::Args)]
pub struct SubmitFileArguments {
    /// Has the columns order_id, instrument_id, side, quantity, limit_price and dealers, and optionally line, mode,
    /// tenor, terms_amount, settlement_date, lifetime_ms and currency_values
    file: PathBuf,
    #[command(flatten)]
    table_options: TableOptions,
    #[command(flatten)]
    row_count: RowCountOption,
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

#[derive(clap::Args)]
pub struct CancelArguments {
    #[arg(required = true, value_name = "ORDER_ID", value_parser = parse_id)]
    order_ids: Vec<String>,
    /// Return once the gateway has stored the cancellations, which are then still provisional
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

/// Except for a cancellation, the exit status is 1 if any order has failed, or its claim was rejected.
#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: OrderCommand) -> Result<ExitCode> {
    match command {
        OrderCommand::Submit(arguments) => {
            submit_orders(&arguments.options, None, |configuration, market, member, is_new| {
                let order = parse_order(&arguments, market, member, is_new(&arguments.id))?;
                // Otherwise the gateway validates it, and can tell a new order from the repeat of an accepted one.
                if arguments.options.dry_run {
                    validate_order(configuration, market, member, &DealerLimits::default(), &order)?;
                }
                Ok(vec![order])
            })
            .await
        }
        OrderCommand::SubmitFile(arguments) => {
            let table = open_order_table(&arguments.file, &arguments.table_options)?;
            let summaries = [table.summarize()?];
            arguments.row_count.check_row_count(&summaries)?;
            submit_orders(&arguments.options, summaries.first(), |configuration, market, member, is_new| {
                Ok(read_orders(&table, configuration, market, member, is_new)?)
            })
            .await
        }
        OrderCommand::Status(StatusArguments { order_ids, follow, caller, format }) => {
            let network = caller.load_network()?;
            let client = network.connect_as_member(&caller.member).await?;
            let events = follow.then(|| client.subscribe_events(false));
            let mut tracker =
                OrderTracker { client, member: caller.member, is_cancellation: false, results: Vec::new() };
            for order_id in order_ids {
                let status = tracker.read_status(&order_id).await?;
                tracker.results.push((order_id, Ok(status)));
            }
            tracker.finish(events, &network.load_market()?, format, has_failed).await
        }
        OrderCommand::Cancel(CancelArguments { order_ids, no_wait, caller, format }) => {
            let network = caller.load_network()?;
            let client = network.connect_as_member(&caller.member).await?;
            if !no_wait {
                super::require_read_scope(&client, &caller.member).await?;
            }
            let events = (!no_wait).then(|| client.subscribe_events(false));
            let cancel_order = async |order_id: String| {
                let report =
                    retry_call(async || client.cancel_order(caller.member.clone(), order_id.clone()).await)
                        .await;
                (order_id, report.map(|report| report.status))
            };
            let results =
                stream::iter(order_ids).map(cancel_order).buffered(MAX_CONCURRENT_CALLS).collect().await;
            let tracker = OrderTracker { client, member: caller.member, is_cancellation: true, results };
            tracker.finish(events, &network.load_market()?, format, |state| !has_failed(state)).await
        }
        OrderCommand::Venues(arguments) => {
            super::venues::run_command(arguments).await.map(|()| ExitCode::SUCCESS)
        }
    }
}

fn parse_order(
    arguments: &SubmitArguments,
    market: &Market,
    member: &MemberId,
    is_new: bool,
) -> Result<NewOrder, InvalidArgument> {
    let instrument = find_order_instrument(market, &arguments.instrument, is_new)
        .map_err(|reason| InvalidArgument::new("--instrument", reason))?;
    let (instrument, side, option, amount) = match &arguments.terms_amount {
        Some(amount) => {
            let instrument = (market.get_terms_instrument(instrument))
                .map_err(|error| InvalidArgument::new("--terms-amount", error))?;
            (instrument, invert_side(arguments.side), "--terms-amount", amount.as_str())
        }
        None => (instrument, arguments.side, "--quantity", arguments.quantity.as_deref().unwrap_or_default()),
    };
    let limit_price = arguments.limit.as_ref().map(|limit| instrument.parse_price(limit)).transpose();
    let line = NewOrderLine {
        instrument: instrument.id.clone(),
        side,
        quantity: instrument.parse_quantity(amount).map_err(|error| InvalidArgument::new(option, error))?,
        limit_price: limit_price.map_err(|error| InvalidArgument::new("--limit", error))?,
    };
    if is_new {
        instrument
            .check_denomination(line.quantity)
            .map_err(|error| InvalidArgument::new("--quantity", error))?;
    }
    let names: Vec<_> = arguments.dealers.iter().map(String::as_str).collect();
    let dealers =
        select_dealers(market, member, &names).map_err(|reason| InvalidArgument::new("--dealer", reason))?;
    let mode = arguments
        .mode
        .with_tenor(arguments.tenor)
        .map_err(|reason| InvalidArgument::new("--tenor", reason))?;
    Ok(NewOrder {
        settlement_date: arguments.settlement_date,
        lifetime_ms: arguments.lifetime_ms,
        ..create_order(arguments.id.clone(), vec![line], dealers, mode)
    })
}

fn print_file_summary(summary: &TableSummary, market: &Market, orders: &[NewOrder]) {
    let amounts = orders.iter().flat_map(|order| &order.lines).filter_map(|line| {
        Some((
            line.side.get_keyword(),
            market.get_instrument(&line.instrument)?.get_traded_asset(),
            line.quantity,
        ))
    });
    vireo_commands::print_diagnostic!("{summary}{}", format_totals(market, amounts));
}

/// `file_summary` is present if the orders come from a file.
async fn submit_orders(
    options: &SubmitOptions,
    file_summary: Option<&TableSummary>,
    parse_orders: impl Fn(&Configuration, &Market, &MemberId, &dyn Fn(&str) -> bool) -> Result<Vec<NewOrder>>,
) -> Result<ExitCode> {
    let (network, member) = (options.caller.load_network()?, &options.caller.member);
    network.get_member(member)?;
    let market = network.load_market()?;
    let parse_orders =
        |is_new: &dyn Fn(&str) -> bool| parse_orders(&network.configuration, &market, member, is_new);
    let new_orders = parse_orders(&|_| true);
    if options.dry_run {
        let orders = new_orders?;
        file_summary.inspect(|summary| print_file_summary(summary, &market, &orders));
        return options
            .format
            .print_table(create_order_table(&orders, &market), &[])
            .map(|()| ExitCode::SUCCESS);
    }
    // An order that is invalid today may repeat an accepted one, which only the gateway knows.
    let are_valid_today = new_orders.is_ok();
    let mut orders = new_orders.or_else(|_| parse_orders(&|_| false))?;
    let client = network.connect_as_member(member).await?;
    if !are_valid_today {
        let known_ids = list_known_ids(&client, member, &orders).await?;
        orders = parse_orders(&|order_id| !known_ids.contains(order_id))?;
    }
    if let Some(summary) = file_summary {
        print_file_summary(summary, &market, &orders);
        check_respelled_ids(&client, member, &orders).await?;
    }
    if orders.len() > 1 {
        check_orders(&client, member, &orders).await?;
    }
    if !options.no_wait {
        super::require_read_scope(&client, member).await.context("no order was submitted")?;
    }
    let events = (!options.no_wait).then(|| client.subscribe_events(false));
    // `GatewayClient::submit_order` would resubmit an order that the gateway loses, even after its cancellation or deadline.
    let submit_order = async |order: &NewOrder| {
        let create_call = || Call::SubmitOrder { member: member.clone(), order: order.clone() };
        let status =
            retry_call(async || client.send_call(create_call()).await).await.and_then(|reply| match reply {
                Reply::Order(report) => Ok(report.status),
                _ => Err(ApiError::new(ErrorCode::Timeout, "the reply does not match its call")),
            });
        (order.order_id.clone(), status)
    };
    let mut replies = stream::iter(&orders).map(submit_order).buffered(MAX_CONCURRENT_CALLS);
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
    OrderTracker { client: client.clone(), member: member.clone(), is_cancellation: false, results }
        .finish(events, &market, options.format, has_failed)
        .await
}

pub(super) async fn list_known_ids(
    client: &GatewayClient,
    member: &MemberId,
    orders: &[NewOrder],
) -> Result<HashSet<String>> {
    let find_id = async |NewOrder { order_id, .. }: &NewOrder| match retry_call(async || {
        client.get_order(member.clone(), order_id.clone()).await
    })
    .await
    {
        Err(ApiError { code: ErrorCode::NotFound, .. }) => Ok(None),
        report => (report.map(|_| Some(order_id.clone()))).with_context(|| {
            format!("cannot tell whether order {order_id:?} is new, so no order was submitted")
        }),
    };
    let ids: Vec<_> = stream::iter(orders).map(find_id).buffered(MAX_CONCURRENT_CALLS).try_collect().await?;
    Ok(ids.into_iter().flatten().collect())
}

/// Fails if the gateway, which also knows the member's controls and the latest market, would refuse any order.
async fn check_orders(client: &GatewayClient, member: &MemberId, orders: &[NewOrder]) -> Result<()> {
    let check_order = async |order: &NewOrder| {
        (retry_call(async || client.check_order(member.clone(), order.clone()).await).await.map(drop))
            .with_context(|| {
                format!("the gateway refuses order {:?}, so no order was submitted", order.order_id)
            })
    };
    stream::iter(orders).map(check_order).buffered(MAX_CONCURRENT_CALLS).try_collect().await
}

fn has_failed(state: &OrderState) -> bool {
    match state {
        OrderState::Traded(trade) => matches!(trade.stage, TradeStage::Rejected(_)),
        OrderState::Open | OrderState::Matched { .. } => false,
        OrderState::Failed { .. } => true,
    }
}

struct OrderTracker {
    client: GatewayClient,
    member: MemberId,
    /// A cancellation is repeated, since a gateway with an older disk has lost it.
    is_cancellation: bool,
    /// By order id: the latest status, or why the gateway refused the order.
    results: Vec<(String, Result<OrderStatus, ApiError>)>,
}

impl OrderTracker {
    async fn read_status(&self, order_id: &str) -> Result<OrderStatus, ApiError> {
        let report =
            retry_call(async || self.client.get_order(self.member.clone(), order_id.to_owned()).await);
        Ok(report.await?.status)
    }

    async fn refresh_status(&self, order_id: &str) -> Result<OrderStatus> {
        let Self { client, member, .. } = self;
        let report = retry_call(async || {
            if self.is_cancellation {
                client.cancel_order(member.clone(), order_id.to_owned()).await
            } else {
                client.get_order(member.clone(), order_id.to_owned()).await
            }
        });
        let report = report.await.with_context(|| format!("the outcome of order {order_id:?} is unknown"));
        // The gateway had accepted the input, so its error must not select the exit status for invalid input.
        Ok(report.map_err(|error| anyhow!("{error:#}"))?.status)
    }

    /// Waits for the final statuses if there are `events`, and prints the result.
    async fn finish(
        mut self,
        events: Option<EventStream>,
        market: &Market,
        format: OutputFormat,
        is_unsuccessful: fn(&OrderState) -> bool,
    ) -> Result<ExitCode> {
        if let Some(events) = events {
            self.wait_until_final(events).await?;
        }
        let mut market = market.clone();
        if find_unlisted_instrument(&self.results, &market).is_some() {
            market = retry_call(async || self.client.update_market(market.clone()).await).await?;
        }
        if let Some(id) = find_unlisted_instrument(&self.results, &market) {
            bail!(
                "an order has traded instrument {id}, which this directory's market lacks; run `vireo market fetch`"
            );
        }
        format.print_table(create_status_table(&self.results, &market), &[])?;
        if let [(_, Err(ApiError { code: ErrorCode::InvalidArgument, .. }))] = self.results[..] {
            return Ok(INVALID_INPUT_STATUS.into());
        }
        let is_success = self
            .results
            .iter()
            .all(|(_, result)| result.as_ref().is_ok_and(|status| !is_unsuccessful(&status.state)));
        Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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
            vireo_commands::print_diagnostic!(
                "waiting for {} of {} orders to become final",
                open_indexes.len(),
                self.results.len()
            );
        }
        while !open_indexes.is_empty() {
            let mut statuses = Vec::new();
            match tokio::time::timeout(PROBE_INTERVAL, events.receive_item()).await.ok().transpose()? {
                Some(StreamItem::Event(event)) => {
                    if let EventKind::Order(status) = event.kind
                        && event.member == self.member
                    {
                        statuses.push(status);
                    }
                }
                // A reset may have skipped any order's events. After silence, one call shows that the gateway answers.
                item => {
                    let order_ids = open_indexes.keys().take(if item.is_some() { usize::MAX } else { 1 });
                    let calls = stream::iter(order_ids).map(|order_id| self.refresh_status(order_id));
                    statuses = calls.buffer_unordered(MAX_CONCURRENT_CALLS).try_collect().await?;
                }
            }
            for status in statuses {
                let Some(indexes) = open_indexes.get(&status.order_id) else { continue };
                let has_changed = self.results[indexes[0]].1.as_ref() != Ok(&status);
                indexes.iter().for_each(|&index| self.results[index].1 = Ok(status.clone()));
                if status.is_final() {
                    open_indexes.remove(&status.order_id);
                } else if is_single_order && has_changed {
                    let (name, detail) = describe_status(&status);
                    vireo_commands::print_diagnostic!("{name}: {detail}");
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vireo_gateway::api::{
        ClientConfig, EventBatch, EventCursor, Failure, GatewayRequest, GatewayResponse, OrderReport,
    };
    use vireo_protocol::{Nullifier, wire::Envelope};
    use vireo_prover::testing::{derive_test_key, derive_test_keys};
    use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

    use super::*;

    /// A gateway answers the read of a failed order only after its next sync.
    #[tokio::test]
    async fn share_syncs_among_the_reads_that_follow_a_reset_of_the_event_stream() {
        const ORDER_COUNT: usize = 1_000;
        let config = EndpointConfig {
            listen_address: Some("127.0.0.1:0".parse().unwrap()),
            ..EndpointConfig::new(derive_test_keys("gateway").signing_key)
        };
        let (endpoint, mut transport_events) = Endpoint::start(config).await.unwrap();
        let address = endpoint.get_listen_address().unwrap().to_string();
        let config =
            ClientConfig::new(derive_test_keys("api").signing_key, derive_test_key("gateway"), address);
        let client = GatewayClient::start(config).await.unwrap();
        let create_status = |order_id, state| OrderStatus::new(order_id, Nullifier([1; 32]), state);
        let failure = OrderState::Failed { failure: Failure::NoTrade, is_final: true };

        let mut sync_count = 0;
        let serve_calls = async {
            let mut has_reset = false;
            while let Some(event) = transport_events.recv().await {
                tokio::time::sleep(Duration::from_millis(5)).await;
                sync_count += 1;
                let queued_events = std::iter::from_fn(|| transport_events.try_recv().ok());
                let mut replies = Vec::new();
                for event in std::iter::once(event).chain(queued_events) {
                    let TransportEvent::Message(envelope) = event else { continue };
                    for (call_id, call) in envelope.decode::<GatewayRequest>().unwrap().0 {
                        if let Call::GetOrder { order_id, .. } = call {
                            let status = create_status(order_id, failure.clone());
                            replies.push((call_id, Ok(Reply::Order(OrderReport { status, receipt: None }))));
                        } else if !std::mem::replace(&mut has_reset, true) {
                            let batch = EventBatch::new(EventCursor { epoch: 1, sequence: 0 }, true);
                            replies.push((call_id, Ok(Reply::Events(batch))));
                        }
                    }
                }
                endpoint.send(Envelope::new(derive_test_key("api"), &GatewayResponse(replies)));
            }
        };
        let events = client.subscribe_events(false);
        let results = (0..ORDER_COUNT)
            .map(|index| (index.to_string(), Ok(create_status(index.to_string(), OrderState::Open))))
            .collect();
        let member = "client-1".parse().unwrap();
        let mut tracker = OrderTracker { client, member, is_cancellation: false, results };
        tokio::select! {
            result = tracker.wait_until_final(events) => result.unwrap(),
            () = serve_calls => panic!("the gateway's endpoint has stopped"),
        }

        assert!(tracker.results.iter().all(|(_, result)| result.as_ref().unwrap().state == failure));
        assert!(sync_count < ORDER_COUNT / 2, "sync_count is {sync_count}");
    }
}
