//! The commands that read the issuer's book: its supply and its movements.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::Result;
use vireo_issuer::{
    IssuerClient,
    api::{Movement, MovementFilter, Supply, WithdrawalStatus},
};
use vireo_market::{Asset, Market, parse_amount};
use vireo_reports::{
    AssetFormat, format_time, get_account_name,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};
use vireo_tables::{Column, ColumnKind, InputError, TableOptions};

use super::connect_to_issuer;
use crate::{
    connection::{NetworkArguments, NetworkFiles},
    member::terms::find_asset,
    output::OutputFormat,
};

#[derive(clap::Args)]
pub struct SupplyArguments {
    /// A CSV file with the columns asset and amount: what the issuer holds. Any difference gives exit status 1
    #[arg(long, value_name = "FILE")]
    custody: Option<PathBuf>,
    #[command(flatten)]
    table_options: TableOptions,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct MovementArguments {
    /// The index of the first movement to list
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    from: u64,
    /// List only the withdrawals that are pending, approved or rejected
    #[arg(long)]
    status: Option<WithdrawalStatus>,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

/// Returns the total of each asset. An asset may have several rows, such as one for each custody account.
fn read_custody_file(
    path: &Path,
    options: &TableOptions,
    market: &Market,
) -> Result<BTreeMap<Asset, u128>, InputError> {
    const ASSET: Column = Column::required("asset", ColumnKind::Text);
    const AMOUNT: Column = Column::required("amount", ColumnKind::Amount);
    let mut totals = BTreeMap::new();
    let table = vireo_tables::Table::open_with_options(path, &[ASSET, AMOUNT], options)?;
    table.check_titles(&[&|cell| find_asset(market, cell).is_ok()])?;
    table.visit_rows(|row| {
        let asset = find_asset(market, row.parse_text(ASSET)?)
            .map_err(|reason| row.create_value_error(ASSET, reason))?;
        let minor_digits = market.get_minor_digits(&asset).unwrap_or(0);
        *totals.entry(asset).or_default() +=
            u128::from(row.parse_number(AMOUNT, |text| parse_amount(text, minor_digits))?);
        Ok(())
    })?;
    Ok(totals)
}

/// Returns once the issuer's book includes every receipt that anybody holds now.
pub(super) async fn read_supplies(
    network: &NetworkFiles,
    client: &IssuerClient,
) -> Result<BTreeMap<Asset, Supply>> {
    let min_height = network.connect_to_ledger().await?.read_latest_header().await?.height;
    Ok(client.get_supply(min_height).await?.1)
}

pub async fn reconcile_supply(
    SupplyArguments { custody, table_options, network, format }: SupplyArguments,
) -> Result<ExitCode> {
    let network = network.load_network()?;
    let market = network.load_market()?;
    let custody = custody.map(|path| read_custody_file(&path, &table_options, &market)).transpose()?;
    let mut supplies = read_supplies(&network, &connect_to_issuer(&network).await?).await?;
    for asset in custody.iter().flat_map(BTreeMap::keys) {
        supplies.entry(asset.clone()).or_default();
    }
    let (mut difference_count, mut unknown_count) = (0, 0);
    let create_row = |(asset, supply): (&Asset, &Supply)| {
        let asset_format = AssetFormat::from_asset(&market, asset)?;
        let format_amount = |amount: Option<u128>| {
            amount.map(|amount| asset_format.format_amount(amount)).unwrap_or_default()
        };
        let held = custody.as_ref().map(|totals| totals.get(asset).copied().unwrap_or(0));
        let outstanding = supply.get_outstanding();
        let difference = held.zip(outstanding).map(|(held, outstanding)| held as i128 - outstanding as i128);
        difference_count += usize::from(difference.is_some_and(|difference| difference != 0));
        unknown_count += usize::from(outstanding.is_none());
        Ok([
            asset.to_string(),
            format_amount(supply.deposited),
            format_amount(Some(supply.withdrawn)),
            format_amount(outstanding),
            format_amount(held),
            difference.map(|difference| asset_format.format_signed_amount(difference)).unwrap_or_default(),
        ])
    };
    let rows: Vec<_> = supplies.iter().map(create_row).collect::<Result<_>>()?;
    let columns = [
        Text("asset"),
        Decimal("deposited"),
        Decimal("withdrawn"),
        Decimal("outstanding"),
        Decimal("custody"),
        Decimal("difference"),
    ];
    format.print_table(Table::new(columns, rows), &[])?;
    if difference_count > 0 {
        vireo_commands::print_diagnostic!(
            "error: custody differs from the outstanding amount for {difference_count} assets"
        );
    }
    if unknown_count > 0 {
        vireo_commands::print_diagnostic!(
            "error: the supply of {unknown_count} assets is unknown, because the issuer's log lacks deposits that \
             release 0.1 signed; restore a backup of the issuer that has them"
        );
    }
    Ok(if difference_count + unknown_count > 0 { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn create_movement_table(market: &Market, movements: Vec<Movement>) -> Result<Table<'_>> {
    let formats = AssetFormat::index_assets(market, movements.iter().map(|movement| movement.asset))?;
    let columns = [
        Integer("index"),
        Integer("height"),
        Text("time"),
        Text("kind"),
        Text("member"),
        Text("asset"),
        Decimal("amount"),
        Text("id"),
        Text("reference"),
        Text("status"),
        Text("nullifier"),
        Text("member_status"),
    ];
    let create_row = move |movement: Movement| {
        let asset = &formats[&movement.asset];
        [
            movement.index.to_string(),
            movement.height.to_string(),
            format_time(movement.wall_time_ms),
            movement.kind.to_string(),
            get_account_name(market, &movement.account),
            asset.name.clone(),
            movement.amount.map(|amount| asset.format_amount(amount.into())).unwrap_or_default(),
            movement.id.unwrap_or_default(),
            movement.reference,
            movement.status.map(|status| status.to_string()).unwrap_or_default(),
            movement.nullifier.to_string(),
            if movement.is_member_frozen { "frozen" } else { "" }.to_owned(),
        ]
    };
    Ok(Table::new(columns, movements.into_iter().map(create_row)))
}

pub async fn print_movements(
    MovementArguments { from, status, network, format }: MovementArguments,
) -> Result<()> {
    let network = network.load_network()?;
    let (client, mut movements) = (connect_to_issuer(&network).await?, Vec::<Movement>::new());
    read_supplies(&network, &client).await?;
    let (filter, detail_columns) = match status {
        Some(_) => (MovementFilter::Withdrawals(status), ["time", "kind"]),
        None => (MovementFilter::All, ["time", "nullifier"]),
    };
    loop {
        let page = client
            .list_movements(movements.last().map_or(from, |last| last.index + 1), u32::MAX, filter)
            .await?;
        if page.is_empty() {
            return format
                .print_table(create_movement_table(&network.load_market()?, movements)?, &detail_columns);
        }
        movements.extend(page);
    }
}
