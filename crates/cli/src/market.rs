//! `vireo market`: the members, instruments and business date as a directory knows them, and the daily prices.

use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use vireo_ceremony::PRICE_PUBLISHER_KEY_NAME;
use vireo_crypto::SigningKey;
use vireo_market::{Market, ReferenceData};
use vireo_market_sync::{Delivery, MarketStore, Publisher, UpdatesFile};
use vireo_protocol::{Configuration, limits::DECISION_QUORUM};
use vireo_reports::{
    format_time, get_account_name,
    table::{Column, Table},
};
use vireo_tables::{
    RowCountOption, TableOptions,
    reference_data::{open_currency_table, open_price_table, read_currency_values, read_reference_prices},
};

use crate::{
    change::{roll_schedule::advance_market, save_changes},
    connection::{MemberArguments, NetworkArguments, NetworkFiles, create_key_file, read_signing_key},
    output::{InvalidArgument, OutputFormat},
};

#[derive(clap::Subcommand)]
pub enum MarketCommand {
    /// Show the market as this directory and its nodes know it
    Show {
        #[command(flatten)]
        network: NetworkArguments,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Save the network's changes, and a gateway's market updates and prices, in a directory without a gateway
    Fetch {
        #[command(flatten)]
        caller: MemberArguments,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Show each instrument's reference price and collar, and the value of its currency
    Prices {
        #[command(flatten)]
        network: NetworkArguments,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Sign reference prices, collars and currency values, and send them to every gateway. Others keep their values
    PublishPrices(PublishArguments),
    /// Generate the key of a price publisher, and print the public key that the operators must appoint
    CreatePublisherKey {
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct PublishArguments {
    /// Has the columns instrument_id and reference_price, and optionally collar_percent
    #[arg(long, value_name = "FILE", required_unless_present = "currencies")]
    prices: Option<PathBuf>,
    /// Has the columns currency and reference_value
    #[arg(long, value_name = "FILE")]
    currencies: Option<PathBuf>,
    /// The price publisher's key [default: keys/price-publisher.key in the network directory]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    table_options: TableOptions,
    #[command(flatten)]
    row_count: RowCountOption,
    #[command(flatten)]
    network: NetworkArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: MarketCommand) -> Result<()> {
    match command {
        MarketCommand::Show { network, format } => {
            let network = network.load_network()?;
            print_market(&network.configuration, &network.load_market()?, format)
        }
        MarketCommand::Fetch { caller, format } => {
            let mut network = caller.load_network()?;
            network.update_configuration().await?;
            save_changes(&network)?;
            let client = network.connect_as_member(&caller.member).await?;
            let market = network.load_market()?;
            // The gateway's updates come without the scheduled rolls between them.
            let fetched = client.update_market(market.clone()).await?;
            let updates = fetched.history.updates[market.history.updates.len()..].iter();
            let updates: Vec<_> = updates.map(|committed| committed.update.clone()).collect();
            let market = advance_market(&network, market, &updates).await?;
            let publication = fetched.history.publication.clone();
            let market =
                publication.and_then(|publication| market.apply_publication(publication)).unwrap_or(market);
            merge_and_save_market(&network, &market)?;
            print_market(&network.configuration, &market, format)
        }
        MarketCommand::Prices { network, format } => {
            format.print_table(create_price_table(&network.load_network()?.load_market()?), &[])
        }
        MarketCommand::PublishPrices(arguments) => publish_prices(arguments).await,
        MarketCommand::CreatePublisherKey { output } => create_key_file(&output),
    }
}

/// Saves `market` in the directory, with whatever a concurrent command has saved since `market` was loaded.
pub fn merge_and_save_market(network: &NetworkFiles, market: &Market) -> Result<()> {
    // The updates file is replaced on each write, so the lock is on the market file.
    let path = network.layout.get_market_file();
    let _lock = (File::open(&path).and_then(|file| file.lock().map(|()| file)))
        .with_context(|| format!("cannot lock {}", path.display()))?;
    let mut file = UpdatesFile::in_directory(network.layout.get_directory());
    file.save_market(&file.update_market(market.clone())?)
}

pub fn create_publisher(network: &NetworkFiles) -> Publisher<'_> {
    let (addresses, signing_key) =
        (network.endpoints.create_address_book(), SigningKey::generate(&mut rand::rng()));
    Publisher { configuration: &network.configuration, addresses, signing_key, timeout: network.timeout }
}

async fn publish_prices(arguments: PublishArguments) -> Result<()> {
    let (mut network, options) = (arguments.network.load_network()?, &arguments.table_options);
    let market = network.load_market()?;
    let expected_key = market
        .price_publisher
        .context("the market has no price publisher; see `vireo change propose set-price-publisher`")?;
    let signing_key =
        read_signing_key(&arguments.key.unwrap_or(network.layout.get_key_file(PRICE_PUBLISHER_KEY_NAME)))?;
    if signing_key.get_public_key() != expected_key {
        return Err(
            InvalidArgument::new("--key", format!("the market's price publisher is {expected_key}")).into()
        );
    }
    // No later publication can have an earlier time, so this host's clock never dates one.
    let start_unix_ms = network.read_reported_changes().await?;
    anyhow::ensure!(
        start_unix_ms > 0,
        "no settlement node has reported a block, whose time would date the prices; check `vireo network status`"
    );
    let price_table = arguments.prices.map(|path| open_price_table(&path, options)).transpose()?;
    let currency_table = arguments.currencies.map(|path| open_currency_table(&path, options)).transpose()?;
    let tables = price_table.iter().chain(&currency_table);
    let summaries = tables.map(|table| table.summarize()).collect::<Result<Vec<_>, _>>()?;
    arguments.row_count.check_row_count(&summaries)?;
    summaries.iter().for_each(|summary| vireo_commands::print_diagnostic!("{summary}"));
    let load_changes = |market: &Market| {
        let prices = price_table.as_ref().map(|table| read_reference_prices(table, market)).transpose()?;
        let values = currency_table.as_ref().map(read_currency_values).transpose()?;
        anyhow::Ok(ReferenceData {
            prices: prices.unwrap_or_default(),
            currency_values: values.unwrap_or_default(),
        })
    };
    let (mut price_count, mut currency_count) = (0, 0);
    let count_changes = |market: &Market| {
        load_changes(market).inspect(|changes| {
            (price_count, currency_count) = (changes.prices.len(), changes.currency_values.len())
        })
    };
    let (market, Delivery { stored_count, holder_count, unconfirmed_venues }) =
        create_publisher(&network).publish_prices(market, &signing_key, start_unix_ms, count_changes).await?;
    merge_and_save_market(&network, &market)?;
    anyhow::ensure!(
        unconfirmed_venues.is_empty(),
        "the prices are published, but fewer than {DECISION_QUORUM} decision nodes of venues {unconfirmed_venues:?} \
         have stored them, so those venues can still trade under the earlier collars; run this command again"
    );
    arguments.format.print_result(
        &json!({
            "price_count": price_count,
            "currency_count": currency_count,
            "stored_count": stored_count,
            "holder_count": holder_count,
        }),
        &format!(
            "Published {price_count} prices and {currency_count} currency values. {stored_count} of the \
             {holder_count} nodes that hold the market have stored them"
        ),
    )
}

fn create_price_table(market: &Market) -> Table<'_> {
    let columns = [
        Column::Text("instrument_id"),
        Column::Decimal("reference_price"),
        Column::Decimal("collar_percent"),
        Column::Text("currency"),
        Column::Decimal("reference_value"),
    ];
    let rows = market.instruments.iter().map(|instrument| {
        let price = market.get_reference_price(&instrument.id);
        [
            instrument.id.to_string(),
            price.map(|price| instrument.format_price(price.encoded_price)).unwrap_or_default(),
            price.map(|price| price.collar_percent.to_string()).unwrap_or_default(),
            instrument.currency.to_string(),
            market.get_currency_value(instrument.currency).map(|value| value.to_string()).unwrap_or_default(),
        ]
    });
    Table::new(columns, rows)
}

fn print_market(configuration: &Configuration, market: &Market, format: OutputFormat) -> Result<()> {
    let frozen_accounts = configuration.get_accounts().list_frozen_accounts().iter();
    let frozen_members = Vec::from_iter(frozen_accounts.map(|account| get_account_name(market, account)));
    let suspended_members: Vec<_> =
        market.members.iter().filter(|member| member.is_suspended).map(|member| member.id.as_str()).collect();
    let (update_count, member_count, instrument_count) =
        (market.get_update_count(), market.members.len(), market.instruments.len());
    let published_at =
        market.history.publication.as_ref().map(|latest| format_time(latest.published_unix_ms));
    let next_roll_at = market.get_next_roll_unix_ms().map(format_time);
    let json = json!({
        "next_roll_at": next_roll_at,
        "rolls": market.history.rolls,
        "update_count": update_count,
        "settlement_date": market.settlement_date,
        "member_count": member_count,
        "instrument_count": instrument_count,
        "suspended_members": suspended_members,
        "frozen_members": frozen_members,
        "suspended_instruments": market.history.suspended_instruments,
        "time_zone": market.calendar.time_zone,
        "holidays": market.calendar.holidays,
        "currency_holidays": market.settlement_terms.currency_holidays,
        "settlement_days": market.settlement_terms.settlement_days,
        "price_publisher": market.price_publisher,
        "prices_published_at": published_at,
    });
    let join_names = |names: Vec<String>| if names.is_empty() { "none".to_owned() } else { names.join(", ") };
    let suspended_instruments = market.history.suspended_instruments.iter().map(|id| id.as_str());
    let holidays = market.calendar.holidays.range(market.settlement_date..).map(ToString::to_string);
    let currency_holidays = market.settlement_terms.currency_holidays.iter().flat_map(|(currency, dates)| {
        dates.range(market.settlement_date..).map(move |date| format!("{date} ({currency})"))
    });
    let lines = [
        ("Updates:", update_count.to_string()),
        ("Settlement date:", market.settlement_date.to_string()),
        ("Next roll:", next_roll_at.unwrap_or("not scheduled".to_owned())),
        ("Instruments:", instrument_count.to_string()),
        ("Members:", member_count.to_string()),
        (
            "Suspended:",
            join_names(
                suspended_members.into_iter().chain(suspended_instruments).map(String::from).collect(),
            ),
        ),
        ("Frozen:", join_names(frozen_members)),
        ("Time zone:", market.calendar.time_zone.to_string()),
        ("Next holidays:", join_names(holidays.chain(currency_holidays).collect())),
        ("Prices from:", published_at.unwrap_or("no publication".to_owned())),
    ];
    let text = lines.map(|(label, value)| format!("{label:<17}{value}")).join("\n");
    format.print_result(&json, &text)
}
