//! `vireo obligation`: a member's netted trades after their booking.

use anyhow::{Context, Result};
use vireo_gateway::api::{
    CancellationAction, GatewayClient, ObligationState, ObligationStatus, PendingReason,
};
use vireo_market::{Date, Market, MemberId};
use vireo_protocol::{Nullifier, Party};
use vireo_reports::{
    AssetFormat,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};
use vireo_tables::Keyword;

use super::{retry_call, terms::find_member};
use crate::{
    connection::MemberArguments,
    output::{InvalidArgument, OutputFormat},
};

#[derive(clap::Subcommand)]
pub enum ObligationCommand {
    /// List the open obligations, each with what it waits for
    List(CommonArguments),
    /// Show an open, settled or cancelled obligation
    Status(ObligationArguments),
    /// Show each asset's net and shortfall over the obligations that are due by a date
    Funding(FundingArguments),
    /// Propose to cancel an obligation, or accept if the counterparty has proposed that
    Cancel(ObligationArguments),
    /// Accept the counterparty's proposal to cancel an obligation
    AcceptCancellation(ObligationArguments),
    /// Reject the counterparty's proposal to cancel an obligation
    RejectCancellation(ObligationArguments),
    /// Stop the gateway from settling some obligations, and show all holds
    Hold(HoldArguments),
    /// Remove holds, and show those that remain
    Unhold(HoldArguments),
}

#[derive(clap::Args)]
pub struct CommonArguments {
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct ObligationArguments {
    /// That of the booked order or trade
    nullifier: Nullifier,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct FundingArguments {
    /// As YYYY-MM-DD [default: the business date]
    #[arg(long)]
    date: Option<Date>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct HoldArguments {
    #[arg(value_name = "NULLIFIER")]
    nullifiers: Vec<Nullifier>,
    /// Every obligation with this member. Repeat the option for each
    #[arg(long = "counterparty", value_name = "ID")]
    counterparties: Vec<String>,
    #[command(flatten)]
    common: CommonArguments,
}

impl CommonArguments {
    /// Returns the member's gateway, and the market with the updates that the gateway has.
    async fn connect_to_gateway(&self) -> Result<(GatewayClient, Market)> {
        let network = self.caller.load_network()?;
        let (market, client) =
            (network.load_market()?, network.connect_as_member(&self.caller.member).await?);
        let market = retry_call(async || client.update_market(market.clone()).await).await?;
        Ok((client, market))
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: ObligationCommand) -> Result<()> {
    match command {
        ObligationCommand::List(arguments) => print_open_obligations(arguments).await,
        ObligationCommand::Status(arguments) => print_obligation(arguments, None).await,
        ObligationCommand::Funding(arguments) => print_funding(arguments).await,
        ObligationCommand::Cancel(arguments) => {
            print_obligation(arguments, Some(CancellationAction::Propose)).await
        }
        ObligationCommand::AcceptCancellation(arguments) => {
            print_obligation(arguments, Some(CancellationAction::Accept)).await
        }
        ObligationCommand::RejectCancellation(arguments) => {
            print_obligation(arguments, Some(CancellationAction::Reject)).await
        }
        ObligationCommand::Hold(arguments) => update_holds(arguments, true).await,
        ObligationCommand::Unhold(arguments) => update_holds(arguments, false).await,
    }
}

async fn print_open_obligations(arguments: CommonArguments) -> Result<()> {
    let ((client, market), member) = (arguments.connect_to_gateway().await?, &arguments.caller.member);
    let (mut obligations, mut cursor) = (Vec::new(), None);
    loop {
        let page = retry_call(async || client.list_obligations(member.clone(), cursor).await).await?;
        obligations.extend(page.obligations);
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    obligations.sort_by_key(|obligation| (obligation.due_date, obligation.booking_sequence));
    arguments.format.print_table(create_obligation_table(&obligations, &market)?, &[])
}

/// Prints the obligation once the ledger shows the effect of `action`.
async fn print_obligation(
    ObligationArguments { nullifier, common }: ObligationArguments,
    action: Option<CancellationAction>,
) -> Result<()> {
    let ((client, market), member) = (common.connect_to_gateway().await?, &common.caller.member);
    let obligation = retry_call(async || match action {
        Some(action) => client.update_cancellation(member.clone(), nullifier, action).await,
        None => client.get_obligation(member.clone(), nullifier).await,
    });
    common.format.print_table(create_obligation_table(&[obligation.await?], &market)?, &[])
}

async fn print_funding(FundingArguments { date, common }: FundingArguments) -> Result<()> {
    let (client, market) = common.connect_to_gateway().await?;
    let report = retry_call(async || client.get_funding(common.caller.member.clone(), date).await).await?;
    let columns = [Text("date"), Text("asset"), Decimal("net"), Decimal("available"), Decimal("shortfall")];
    let rows = report.assets.iter().map(|entry| {
        let asset = AssetFormat::from_asset(&market, &entry.asset)?;
        Ok([
            report.date.to_string(),
            asset.name.clone(),
            asset.format_signed_amount(entry.net),
            asset.format_amount(entry.available),
            asset.format_amount(entry.shortfall),
        ])
    });
    common.format.print_table(Table::new(columns, rows.collect::<Result<Vec<_>>>()?), &[])
}

async fn update_holds(arguments: HoldArguments, is_held: bool) -> Result<()> {
    let HoldArguments { nullifiers, counterparties, common } = arguments;
    let ((client, market), member) = (common.connect_to_gateway().await?, &common.caller.member);
    let counterparties = (counterparties.iter())
        .map(|name| find_member(&market, name).map(|counterparty| counterparty.id.clone()))
        .collect::<Result<_, _>>()
        .map_err(|reason| InvalidArgument::new("--counterparty", reason))?;
    // A hold on a mistyped nullifier would let the intended obligation settle.
    for &nullifier in nullifiers.iter().filter(|_| is_held) {
        retry_call(async || client.get_obligation(member.clone(), nullifier).await).await?;
    }
    let change = vireo_gateway::api::Holds { counterparties, obligations: nullifiers.into_iter().collect() };
    let holds =
        retry_call(async || client.update_holds(member.clone(), change.clone(), is_held).await).await?.holds;
    let rows = (holds.counterparties.iter().map(|id| ["counterparty".to_owned(), id.to_string()]))
        .chain(holds.obligations.iter().map(|nullifier| ["obligation".to_owned(), nullifier.to_string()]));
    common.format.print_table(Table::new([Text("kind"), Text("id")], rows), &[])
}

/// Returns the cells `status`, `reason` and `cancellation`.
fn describe_obligation(obligation: &ObligationStatus) -> [&'static str; 3] {
    let status = match obligation.state {
        ObligationState::Scheduled => "scheduled",
        ObligationState::Due => "due",
        ObligationState::Tendered => "tendered",
        ObligationState::Failing => "failing",
        ObligationState::Settled(_) => "settled",
        ObligationState::Cancelled(_) => "cancelled",
    };
    let reason = obligation.reason.map_or("", |reason| match reason {
        PendingReason::OwnCash => "own_cash",
        PendingReason::OwnSecurities => "own_securities",
        PendingReason::Counterparty => "counterparty",
        PendingReason::Hold => "hold",
        PendingReason::Unreadable => "unreadable",
        PendingReason::CouponChanged => "coupon_changed",
    });
    let cancellation =
        obligation.cancellation.map_or("", |proposal| if proposal.is_own { "proposed" } else { "received" });
    [status, reason, cancellation]
}

/// `side` is the member's own, as in a blotter.
fn create_obligation_table(obligations: &[ObligationStatus], market: &Market) -> Result<Table<'static>> {
    let columns = [
        Text("due_date"),
        Text("counterparty"),
        Text("status"),
        Text("reason"),
        Text("cancellation"),
        Integer("line"),
        Text("instrument"),
        Text("side"),
        Decimal("quantity"),
        Decimal("price"),
        Decimal("net"),
        Text("currency"),
        Text("nullifier"),
    ];
    let mut rows = Vec::<[String; 13]>::new();
    for obligation in obligations {
        let head = [
            obligation.due_date.map(|date| date.to_string()).unwrap_or_default(),
            obligation.counterparty.as_ref().map(MemberId::to_string).unwrap_or_default(),
        ];
        let status = describe_obligation(obligation).map(str::to_owned);
        let mut lines = Vec::new();
        for (line, line_number) in obligation.lines.iter().zip(1u16..) {
            let line = line.convert_to_listed();
            let instrument = (market.get_instrument(&line.instrument)).with_context(|| {
                format!("instrument {} is newly listed; repeat the command", line.instrument)
            })?;
            let side = if obligation.party == Party::Client {
                line.side
            } else {
                vireo_market::invert_side(line.side)
            };
            lines.push([
                line_number.to_string(),
                line.instrument.to_string(),
                side.get_keyword().to_owned(),
                instrument.format_quantity(line.quantity),
                instrument.format_price(line.price),
                instrument.format_cash(line.cash),
                instrument.currency.to_string(),
            ]);
        }
        if lines.is_empty() {
            lines.push(Default::default());
        }
        rows.extend(lines.iter().map(|line| {
            let cells = [&head[..], &status, line, &[obligation.nullifier.to_string()]].concat();
            <[String; 13]>::try_from(cells).expect("the four parts have a cell for each column")
        }));
    }
    Ok(Table::new(columns, rows))
}
