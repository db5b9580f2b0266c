//! `vireo credit`: the limits that a member grants for netted trades, and what is used of them.

use std::collections::BTreeMap;

use anyhow::Result;
use vireo_gateway::api::{CreditLimit, Exposure};
use vireo_market::{Currency, parse_amount};
use vireo_reports::{
    AssetFormat,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};

use super::{retry_call, terms::find_member};
use crate::{
    connection::MemberArguments,
    output::{InvalidArgument, OutputFormat},
};

#[derive(clap::Subcommand)]
pub enum CreditCommand {
    /// Show each counterparty's limit, and what is used of it
    List(ListArguments),
    /// Replace the limit of some counterparties, and keep the others. Both parties must grant credit
    Set(SetArguments),
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct SetArguments {
    /// Repeat the option to give each of several members this limit
    #[arg(long = "counterparty", value_name = "ID", required = true)]
    counterparties: Vec<String>,
    /// The currency of the values
    #[arg(long, value_name = "CODE")]
    currency: Currency,
    /// Bounds the notional amount of open obligations, orders and funded quotes. 0 ends the credit
    #[arg(long, value_name = "AMOUNT")]
    max_open_value: String,
    /// Bounds the calendar days to a value date. T+1 on a Friday is 3
    #[arg(long, value_name = "DAYS")]
    max_tenor_days: u16,
    /// While more is open after its due date, nothing is booked and later obligations are held [default: no bound]
    #[arg(long, value_name = "AMOUNT")]
    max_overdue_value: Option<String>,
    #[command(flatten)]
    list: ListArguments,
}

impl SetArguments {
    fn parse_limit(&self) -> Result<CreditLimit, InvalidArgument> {
        let parse_value = |option, text: &str| {
            parse_amount(text, self.currency.get_minor_digits())
                .map_err(|error| InvalidArgument::new(option, error))
        };
        Ok(CreditLimit {
            currency: self.currency,
            max_open_value: parse_value("--max-open-value", &self.max_open_value)?,
            max_tenor_days: self.max_tenor_days,
            max_overdue_value: (self.max_overdue_value.as_deref())
                .map(|text| parse_value("--max-overdue-value", text))
                .transpose()?,
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: CreditCommand) -> Result<()> {
    let (CreditCommand::List(ListArguments { caller, format })
    | CreditCommand::Set(SetArguments { list: ListArguments { caller, format }, .. })) = &command;
    let (network, member) = (caller.load_network()?, &caller.member);
    let client = network.connect_as_member(member).await?;
    if let CreditCommand::Set(arguments) = &command {
        let (market, limit) = (network.load_market()?, arguments.parse_limit()?);
        let mut limits = BTreeMap::new();
        for name in &arguments.counterparties {
            let counterparty = find_member(&market, name)
                .map_err(|reason| InvalidArgument::new("--counterparty", reason))?;
            limits.insert(counterparty.id.clone(), limit);
        }
        super::require_read_scope(&client, member).await?;
        retry_call(async || client.update_credit_limits(member.clone(), limits.clone()).await).await?;
    }
    let exposures = retry_call(async || client.list_exposures(member.clone()).await).await?;
    format.print_table(create_exposure_table(&exposures), &[])
}

fn create_exposure_table(exposures: &[Exposure]) -> Table<'_> {
    let columns = [
        Text("counterparty"),
        Text("currency"),
        Decimal("max_open_value"),
        Integer("max_tenor_days"),
        Decimal("max_overdue_value"),
        Decimal("open_value"),
        Decimal("overdue_value"),
        Decimal("reserved_value"),
    ];
    let rows = exposures.iter().map(|exposure @ Exposure { limit, .. }| {
        let format =
            AssetFormat { name: limit.currency.to_string(), minor_digits: limit.currency.get_minor_digits() };
        let format_value =
            |value: Option<u128>| value.map(|value| format.format_amount(value)).unwrap_or_default();
        [
            exposure.counterparty.to_string(),
            format.name.clone(),
            format.format_amount(limit.max_open_value.into()),
            limit.max_tenor_days.to_string(),
            format_value(limit.max_overdue_value.map(u128::from)),
            format_value(exposure.open_value),
            format_value(exposure.overdue_value),
            format_value(exposure.reserved_value),
        ]
    });
    Table::new(columns, rows)
}
