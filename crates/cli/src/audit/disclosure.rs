//! `vireo trade disclose` and `vireo trade verify`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use vireo_audit::{
    CertifiedAuction, DisclosedTrade, Disclosure, DisclosureError, read_disclosure_file,
    write_disclosure_file,
};
use vireo_gateway::{AUCTION_DIRECTORY, visit_match_notices};
use vireo_market::Market;
use vireo_protocol::{Event, Party, TradeEffects};
use vireo_reports::{
    AssetFormat, OrderIds, Trade, TradeState, create_blotter_table, format_time, get_account_name,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};

use super::{GenesisArgument, describe_missing_changes, receipt::Subject};
use crate::{
    connection::{NetworkFiles, ViewerArguments},
    output::{OutputFormat, check_absent, print_json, print_text},
};

/// A gateway reports a receipt without waiting until its replicas have written the auction's notice.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(5);
const NOTICE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct DiscloseArguments {
    #[command(flatten)]
    subject: Subject,
    /// The file to create, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Leave out the auction. A dealer's disclosure never has it
    #[arg(long)]
    without_quotes: bool,
    /// A copy of the gateway's data/auctions directory, or of some of its files [default: the gateway's own]
    #[arg(long, value_name = "DIR", conflicts_with = "without_quotes")]
    auctions: Option<PathBuf>,
    #[command(flatten)]
    account: ViewerArguments,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    /// The market.json, with any market-updates.json beside it, from a source that you trust. It names assets and accounts
    #[arg(long, value_name = "FILE")]
    market: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

pub async fn disclose_trade(
    DiscloseArguments { subject, output, without_quotes, auctions, account }: DiscloseArguments,
) -> Result<()> {
    check_absent(&output)?;
    let mut network = account.network.load_network()?;
    let (market, viewer) = (network.load_market()?, account.load_viewer(&network)?);
    let receipts = subject.read_receipts(&mut network, &viewer).await?;
    let final_receipt = (receipts.iter()).find(|receipt| {
        matches!(receipt.get_event(), Event::ClaimSettled { .. } | Event::ClaimRejected { .. })
    });
    let mut disclosure = Disclosure::new(&viewer, receipts[0].clone(), final_receipt.cloned())
        .context("it is not a trade of this account, or is a false claim whose memo cannot be decrypted")?;
    let mut trade = disclosure.verify(&network.configuration, &market)?;
    if trade.reference.client == viewer.account && !without_quotes {
        (disclosure, trade) = add_auction(&network, auctions, &market, &disclosure, &trade)
            .await
            .context("cannot add the losing quotes; --without-quotes discloses the trade alone")?;
    }
    write_disclosure_file(&output, &disclosure, &network.configuration)?;
    print_text(&format!(
        "Wrote a {} trade with {} quotes to {}",
        trade.state.get_name(),
        trade.quotes.len(),
        output.display()
    ))
}

/// Returns `disclosure` with the first valid notice in `auction_directory`, or else at any replica of the client's gateway.
async fn add_auction(
    network: &NetworkFiles,
    auction_directory: Option<PathBuf>,
    market: &Market,
    disclosure: &Disclosure,
    trade: &DisclosedTrade,
) -> Result<(Disclosure, DisclosedTrade)> {
    let client =
        market.get_member_by_account(&trade.reference.client).context("the client is not a member")?;
    let directories = match auction_directory {
        Some(directory) => vec![directory],
        None => {
            let (layout, gateway) = (&network.layout, &network.get_member(&client.id)?.gateway);
            let names = layout.list_processes(gateway);
            ensure!(!names.is_empty(), "{} has no files of {gateway}", layout.get_directory().display());
            names.iter().map(|name| layout.get_data_directory(name).join(AUCTION_DIRECTORY)).collect()
        }
    };
    let deadline = Instant::now() + NOTICE_TIMEOUT;
    loop {
        let (mut errors, mut is_pending) = (Vec::new(), false);
        for directory in &directories {
            match find_auction(network, directory, market, disclosure) {
                Ok(Some(disclosed)) => return Ok(disclosed),
                Ok(None) => {
                    is_pending = true;
                    errors.push(format!("{} has no notice of this auction", directory.display()));
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        ensure!(is_pending && Instant::now() < deadline, "{}", errors.join("; "));
        tokio::time::sleep(NOTICE_POLL_INTERVAL).await;
    }
}

/// Fails if `directory` has only invalid notices of the auction.
fn find_auction(
    network: &NetworkFiles,
    directory: &Path,
    market: &Market,
    disclosure: &Disclosure,
) -> Result<Option<(Disclosure, DisclosedTrade)>> {
    let mut result = Ok(None);
    let (Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. }) =
        disclosure.first_receipt.get_event()
    else {
        return result;
    };
    let trades = [(effects as &TradeEffects, disclosure.first_receipt.get_header().ledger_time_ms)];
    visit_match_notices(directory, trades, |certificate, notice| {
        let auction = Some(CertifiedAuction::new(certificate, notice));
        let candidate = Disclosure { auction, ..disclosure.clone() };
        result = candidate
            .verify(&network.configuration, market)
            .map(|trade| Some((candidate, trade)))
            .map_err(Into::into);
        result.is_ok()
    })?;
    result
}

pub fn verify_disclosure(VerifyArguments { file, genesis, market, format }: VerifyArguments) -> Result<()> {
    let (mut configuration, market) =
        (genesis.load_configuration()?, vireo_market_sync::read_market(&market)?);
    let disclosure = read_disclosure_file(&file, &mut configuration)?;
    vireo_market_sync::check_committed_updates(&market, &configuration)?;
    let trade = disclosure.verify(&configuration, &market).map_err(|error| {
        let advice = match &error {
            DisclosureError::Receipt(error) => describe_missing_changes(&file, error),
            DisclosureError::WrongPricing { .. } if market.is_behind(&configuration) => Some(format!(
                "cannot verify {} without the market's later updates; run `vireo market fetch` in a member's \
                 directory, and copy its market-updates.json beside the market file",
                file.display()
            )),
            _ => None,
        };
        anyhow!(error)
            .context(advice.unwrap_or_else(|| format!("{} is NOT a valid disclosure", file.display())))
    })?;
    let (trades, order_ids) = ([create_client_trade(&trade)], OrderIds::new());
    let lines = create_blotter_table(&trade.reference.client, &trades, &market, &order_ids)?
        .remove_columns(&["order_id", "reference"])
        .clear_columns(if trade.price_ranges.is_some() { &["price", "price_32nds"] } else { &[] });
    let price_ranges = create_price_range_table(&trade, &market);
    let (quotes, currency_values) = (create_quote_table(&trade, &market)?, list_currency_values(&disclosure));
    if format.json {
        let (lines, quotes) = (lines.into_json_rows(), quotes.into_json_rows());
        return print_json(&json!({
            "lines": lines,
            "quotes": quotes,
            "currency_values": currency_values,
            "are_prices_exact": trade.price_ranges.is_none(),
            "price_ranges": price_ranges.into_json_rows(),
        }));
    }
    let [client, dealer] =
        [trade.reference.client, trade.reference.dealer].map(|key| get_account_name(&market, &key));
    let outcome = match trade.state {
        TradeState::Settled(block) | TradeState::Rejected(block) => {
            format!(
                "{} at height {} ({})",
                trade.state.get_name(),
                block.height,
                format_time(block.wall_time_ms)
            )
        }
        TradeState::Booked => {
            format!("booked at height {}, which does NOT show that it has settled", trade.accepted.height)
        }
        _ => format!("accepted at height {}, with NO final receipt", trade.accepted.height),
    };
    print_text(&format!(
        "Valid: client {client} and dealer {dealer}, {outcome}\nnullifier {}\n",
        trade.reference.nullifier
    ))?;
    let summarized_columns = [
        "trade_time",
        "account",
        "counterparty",
        "mode",
        "status",
        "accepted_height",
        "final_height",
        "nullifier",
    ];
    format.print_table(lines, &summarized_columns)?;
    if trade.price_ranges.is_some() {
        print_text(
            "\nThe file has no memo key, so it does NOT fix its prices. The cash of each line implies this range.\n",
        )?;
        format.print_table(price_ranges, &[])?;
    }
    if trade.quotes.is_empty() {
        return print_text("\nThe file has no auction, so it does not show that this was the best quote.");
    }
    print_text(if trade.quotes.iter().all(|quote| quote.is_certified) {
        "\nThe decision committee certified exactly these quotes. Who sent a losing one is not certified.\n"
    } else {
        "\nThe decision committee certified no better quote than the winning one. An earlier release made this \
         decision, so it does NOT show that the unverified quotes were given. Who sent a losing one is not certified.\n"
    })?;
    for (currency, value) in currency_values {
        print_text(&format!("One {currency} was counted as {value}."))?;
    }
    if trade.quotes[0].prices.is_empty() {
        print_text("This package was ranked by the currency of its first line alone.")?;
    }
    format.print_table(quotes, &[])
}

fn create_client_trade(trade: &DisclosedTrade) -> Trade {
    let DisclosedTrade { reference, mode, accepted, state, .. } = *trade;
    Trade {
        nullifier: reference.nullifier,
        party: Party::Client,
        counterparty: reference.dealer,
        venue: reference.venue,
        mode,
        is_netted: state == TradeState::Booked,
        accepted,
        state,
        lines: trade.lines.clone(),
    }
}

/// Has no rows if the prices are exact.
fn create_price_range_table<'a>(trade: &'a DisclosedTrade, market: &'a Market) -> Table<'a> {
    let ranges = trade.lines.iter().zip(trade.price_ranges.iter().flatten()).zip(1..);
    let rows = ranges.filter_map(|((line, range), line_number): (_, u16)| {
        let instrument = market.get_instrument_by_assets(&line.assets)?;
        let [start, end] = [range.start(), range.end()].map(|price| instrument.format_price(*price));
        // The rate of a pair falls as the price of its terms instrument rises.
        let [min_price, max_price] =
            if instrument.is_terms_instrument() { [end, start] } else { [start, end] };
        Some([line_number.to_string(), min_price, max_price])
    });
    Table::new([Integer("line"), Decimal("min_price"), Decimal("max_price")], rows)
}

/// Has one row for each quote. A package's row lists the price of every line.
fn create_quote_table<'a>(trade: &'a DisclosedTrade, market: &'a Market) -> Result<Table<'a>> {
    let currency = AssetFormat::from_id(market, &trade.lines[0].convert_to_listed(market).assets.cash_asset)?;
    let rows = trade.quotes.iter().enumerate().map(move |(index, quote)| {
        let (outcome, dealer) = match index {
            0 => ("won", trade.reference.dealer),
            _ if quote.is_certified => ("lost", quote.reported_dealer),
            _ => ("unverified", quote.reported_dealer),
        };
        let instruments = trade.lines.iter().filter_map(|line| market.get_instrument_by_assets(&line.assets));
        let prices: Vec<_> = instruments
            .zip(&quote.prices)
            .map(|(instrument, price)| instrument.format_price(*price))
            .collect();
        let [price, line_prices, net_payment, excess_cost] = match trade.lines.len() {
            1 => [prices.concat(), String::new(), String::new(), String::new()],
            _ => {
                let [net_payment, excess_cost] = [quote.score, quote.score - trade.quotes[0].score]
                    .map(|amount| currency.format_signed_amount(amount));
                [String::new(), prices.join(" "), net_payment, excess_cost]
            }
        };
        [
            outcome.to_owned(),
            get_account_name(market, &dealer),
            price,
            line_prices,
            net_payment,
            excess_cost,
            currency.name.clone(),
        ]
    });
    Ok(Table::new(
        [
            Text("outcome"),
            Text("dealer"),
            Decimal("price"),
            Text("line_prices"),
            Decimal("net_payment"),
            Decimal("excess_cost"),
            Text("currency"),
        ],
        rows,
    ))
}

/// Returns the value of each currency of a package. Only a losing quote certifies them.
fn list_currency_values(disclosure: &Disclosure) -> BTreeMap<String, String> {
    let auction = disclosure.auction.iter().filter(|auction| auction.quotes.len() > 1);
    (auction.flat_map(|auction| &auction.currency_values))
        .map(|(currency, value)| (currency.to_string(), value.to_string()))
        .collect()
}
