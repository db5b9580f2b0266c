//! The commands that pay coupons and redeem bonds, and that show how far those payments are.

use anyhow::Result;
use serde_json::json;
use vireo_market::{Asset, Date, Distribution, InstrumentId, Market};
use vireo_reports::{
    AssetFormat,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};

use super::{connect_to_issuer, read_supplies};
use crate::{
    connection::NetworkArguments,
    member::terms::find_asset,
    output::{InvalidArgument, OutputFormat},
};

#[derive(clap::Args)]
pub struct BondArguments {
    /// The bond's ISIN or instrument id
    #[arg(long)]
    instrument: String,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct CouponArguments {
    /// The coupon date in the bond's terms, even if it is not a business day
    #[arg(long, value_name = "YYYY-MM-DD")]
    pub date: Date,
    #[command(flatten)]
    pub bond: BondArguments,
}

fn find_bond(market: &Market, text: &str) -> Result<InstrumentId, InvalidArgument> {
    match find_asset(market, text) {
        Ok(Asset::Bond(id)) => Ok(id),
        result => {
            Err(InvalidArgument::new("--instrument", result.err().unwrap_or("it is not a bond".to_owned())))
        }
    }
}

/// Announces the coupon of `coupon_date`, or else the redemption.
pub async fn announce_distribution(
    BondArguments { instrument, network, format }: BondArguments,
    coupon_date: Option<Date>,
) -> Result<()> {
    let network = network.load_network()?;
    let distribution =
        Distribution { instrument: find_bond(&network.load_market()?, &instrument)?, coupon_date };
    let height = connect_to_issuer(&network).await?.announce_distribution(distribution.clone()).await?;
    format.print_result(
        &json!({ "id": distribution.to_string(), "height": height }),
        &format!("Announced {distribution} at height {height}. Each holder is paid once it is due and its gateway runs."),
    )
}

pub async fn print_distributions(BondArguments { instrument, network, format }: BondArguments) -> Result<()> {
    let network = network.load_network()?;
    let (market, client) = (network.load_market()?, connect_to_issuer(&network).await?);
    let instrument = find_bond(&market, &instrument)?;
    read_supplies(&network, &client).await?;
    let unit = AssetFormat::from_asset(&market, &Asset::Bond(instrument.clone()))?;
    let rows = client.list_distributions(instrument).await?.into_iter().map(|status| {
        [
            status.distribution.to_string(),
            status.payment_count.to_string(),
            unit.format_amount(status.paid_amount),
            unit.format_amount(status.paid_face),
            status.unpaid_face.map(|face| unit.format_amount(face)).unwrap_or_default(),
            if status.is_announced { "announced" } else { "unannounced" }.to_owned(),
        ]
    });
    let columns = [
        Text("id"),
        Integer("payment_count"),
        Decimal("paid_amount"),
        Decimal("paid_face"),
        Decimal("unpaid_face"),
        Text("status"),
    ];
    format.print_table(Table::new(columns, rows), &[])
}
