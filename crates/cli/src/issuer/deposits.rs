//! `vireo issuer deposit`: one deposit, or a file of them.

use std::{collections::HashSet, path::PathBuf};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use vireo_issuer::{
    IssuerClient,
    api::{MAX_DEPOSITS_PER_CALL, MovementFilter, MovementKind, NewDeposit},
};
use vireo_market::{Market, parse_amount};
use vireo_tables::{Column, ColumnKind, InputError, RowCountOption, SuspectIds, Table, TableOptions};
use vireo_wallet::split_deposit;

use super::{book::read_supplies, connect_to_issuer, print_operation};
use crate::{
    connection::{NetworkArguments, NetworkFiles},
    member::{
        file_totals::format_totals,
        terms::{AmountArguments, find_asset, find_member, parse_id},
    },
    output::{InvalidArgument, OutputFormat},
};

/// The more deposits the issuer holds at once, the more of each member's share a ledger event.
const MAX_CONCURRENT_CALLS: usize = 20;

const DEPOSIT_ID: Column = Column::required("deposit_id", ColumnKind::Text);
const MEMBER_ID: Column = Column::required("member_id", ColumnKind::Text);
const ASSET: Column = Column::required("asset", ColumnKind::Text);
const AMOUNT: Column = Column::required("amount", ColumnKind::Amount);

#[derive(clap::Args)]
#[command(mut_arg("asset", |argument| argument.required(false).required_unless_present("file")))]
#[command(mut_arg("amount", |argument| argument.required(false).required_unless_present("file")))]
pub struct DepositArguments {
    /// Unique for the issuer. One id takes effect once
    #[arg(long, value_parser = parse_id, required_unless_present = "file")]
    id: Option<String>,
    /// The member to credit
    #[arg(long, value_name = "ID", required_unless_present = "file")]
    to: Option<String>,
    #[command(flatten)]
    amount: Option<AmountArguments>,
    /// A CSV file with the columns deposit_id, member_id, asset and amount. Every row is checked before any is sent
    #[arg(long, value_name = "FILE", conflicts_with_all = ["id", "to", "asset", "amount"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    table_options: TableOptions,
    #[command(flatten)]
    row_count: RowCountOption,
    /// Only check the file, and count its new deposits
    #[arg(long, conflicts_with = "id")]
    dry_run: bool,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

pub async fn submit_deposits(arguments: DepositArguments) -> Result<()> {
    let DepositArguments { id, to, amount, file, table_options, row_count, dry_run, network, format } =
        arguments;
    let network = network.load_network()?;
    let (Some(id), Some(to), Some(amount)) = (id, to, amount) else {
        let path = file.expect("clap requires a file or one deposit");
        let market = network.load_market()?;
        let table = Table::open_with_options(&path, &[DEPOSIT_ID, MEMBER_ID, ASSET, AMOUNT], &table_options)?;
        let (deposits, summaries) = (read_deposits(&table, &market)?, [table.summarize()?]);
        row_count.check_row_count(&summaries)?;
        let amounts = deposits.iter().map(|deposit| ("deposit", deposit.asset.clone(), deposit.amount));
        vireo_commands::print_diagnostic!("{}{}", summaries[0], format_totals(&market, amounts));
        return submit_file(&network, &market, &deposits, dry_run, format).await;
    };
    let market = network.load_market()?;
    let member = find_member(&market, &to).map_err(|reason| InvalidArgument::new("--to", reason))?;
    let (asset, amount) = amount.parse_amount(&market)?;
    let notes = split_deposit(member.role, &asset, amount).into_iter().map(|note| (asset.clone(), note));
    let height = connect_to_issuer(&network).await?.deposit(&id, &member.id, notes.collect()).await?;
    print_operation(format, &id, height)
}

async fn submit_file(
    network: &NetworkFiles,
    market: &Market,
    deposits: &[NewDeposit],
    is_dry_run: bool,
    format: OutputFormat,
) -> Result<()> {
    let (client, deposit_count) = (connect_to_issuer(network).await?, deposits.len());
    let new_count = client.check_deposits(deposits).await?;
    if new_count > 0 {
        check_respelled_ids(network, &client, market, deposits).await?;
    }
    let mut height = None;
    if !is_dry_run {
        let calls =
            deposits.chunks(MAX_DEPOSITS_PER_CALL).map(|chunk| client.submit_deposits(chunk.to_vec()));
        let heights: Vec<_> =
            stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CALLS).try_collect().await?;
        height = heights.into_iter().max();
    }
    let outcome = height.map_or("valid".to_owned(), |height| format!("final at height {height}"));
    format.print_result(
        &json!({ "deposit_count": deposit_count, "new_count": new_count, "height": height }),
        &format!("{deposit_count} deposits are {outcome}, and {new_count} of them are new"),
    )
}

/// Fails if a new id of `deposits` may be another spelling of an applied deposit's id, and the terms are equal.
async fn check_respelled_ids(
    network: &NetworkFiles,
    client: &IssuerClient,
    market: &Market,
    deposits: &[NewDeposit],
) -> Result<()> {
    let suspects =
        Vec::from_iter(deposits.iter().filter(|deposit| SuspectIds::is_suspect(&deposit.deposit_id)));
    if suspects.is_empty() {
        return Ok(());
    }
    let suspect_ids = SuspectIds::new(suspects.iter().map(|deposit| deposit.deposit_id.as_str()).enumerate());
    let (mut first_index, mut known_ids, mut matches) = (0, HashSet::new(), Vec::new());
    read_supplies(network, client).await?;
    loop {
        let page = client.list_movements(first_index, u32::MAX, MovementFilter::All).await?;
        let Some(last) = page.last() else { break };
        first_index = last.index + 1;
        for movement in page.into_iter().filter(|movement| movement.kind == MovementKind::Deposit) {
            let Some(id) = movement.id else { continue };
            let has_equal_terms = |deposit: &&NewDeposit| {
                market
                    .get_member(&deposit.member)
                    .is_some_and(|member| member.address.account == movement.account)
                    && (market.get_asset_id(&deposit.asset), Some(deposit.amount))
                        == (Some(movement.asset), movement.amount)
            };
            let respellings = suspect_ids.list_respellings(&id).into_iter().map(|index| suspects[index]);
            matches
                .extend(respellings.filter(has_equal_terms).map(|deposit| (&deposit.deposit_id, id.clone())));
            known_ids.extend(SuspectIds::is_suspect(&id).then_some(id));
        }
    }
    let Some((id, earlier_id)) = matches.iter().find(|(id, _)| !known_ids.contains(*id)) else {
        return Ok(());
    };
    let reason = format!(
        "deposit {id:?} has the terms of the earlier deposit {earlier_id:?}, whose id a program may have rewritten, \
         so none was sent; use the original file, or give a new deposit an id such as DEP-1"
    );
    Err(InvalidArgument::new("--file", reason).into())
}

fn read_deposits(table: &Table, market: &Market) -> Result<Vec<NewDeposit>, InputError> {
    table.check_titles(&[&|cell| find_asset(market, cell).is_ok(), &|cell| {
        find_member(market, cell).is_ok()
    }])?;
    table.check_unaltered_ids(DEPOSIT_ID)?;
    let (mut deposits, mut ids) = (Vec::new(), HashSet::new());
    table.visit_rows(|row| {
        let create_error = |column| move |reason| row.create_value_error(column, reason);
        let deposit_id = parse_id(row.parse_text(DEPOSIT_ID)?).map_err(create_error(DEPOSIT_ID))?;
        if !ids.insert(deposit_id.clone()) {
            return Err(row.create_value_error(DEPOSIT_ID, "an earlier row has the same id"));
        }
        let member =
            find_member(market, row.parse_text(MEMBER_ID)?).map_err(create_error(MEMBER_ID))?.id.clone();
        let asset = find_asset(market, row.parse_text(ASSET)?).map_err(create_error(ASSET))?;
        let minor_digits = market.get_minor_digits(&asset).unwrap_or(0);
        let amount @ 1.. = row.parse_number(AMOUNT, |text| parse_amount(text, minor_digits))? else {
            return Err(row.create_value_error(AMOUNT, "the value must be greater than zero"));
        };
        deposits.push(NewDeposit { deposit_id, member, asset, amount });
        Ok(())
    })?;
    Ok(deposits)
}
