//! The columns of a drop copy.

use anyhow::{Result, ensure};
use vireo_decision::drop_copy::TradeTerms;
use vireo_market::Market;
use vireo_protocol::VenueId;
use vireo_reports::{
    TradeLine, format_time, get_account_name,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};
use vireo_tables::Keyword;

use super::{FETCH_ADVICE, outcomes::FinalTrade};

/// A final trade, with its terms unless they are missing.
pub(super) type ReportedTrade = (FinalTrade, Option<TradeTerms>);

/// Fails unless `market` names the parties and explains the price of each line.
pub(super) fn check_terms(market: &Market, trade: &FinalTrade, terms: &TradeTerms) -> Result<()> {
    ensure!(
        [terms.client, terms.dealer].iter().all(|account| market.get_member_by_account(account).is_some())
            && terms.lines.iter().all(|(assets, amounts)| TradeLine::from_amounts(
                market,
                *assets,
                amounts,
                trade.is_netted
            )
            .pricing
            .is_some()),
        "trade {} requires a market update that this directory lacks; {FETCH_ADVICE}",
        trade.nullifier
    );
    Ok(())
}

/// Returns a row for each line, and one for a trade without terms.
pub(super) fn create_trade_table<'a>(
    market: &'a Market,
    venue: VenueId,
    trades: &'a [ReportedTrade],
) -> Table<'a> {
    let columns = [
        Integer("venue"),
        Text("nullifier"),
        Integer("line"),
        Text("trade_time"),
        Text("final_time"),
        Text("settlement_date"),
        Text("client"),
        Text("dealer"),
        Text("instrument"),
        Text("client_side"),
        Decimal("quantity"),
        Decimal("price"),
        Decimal("accrued"),
        Decimal("cash"),
        Text("currency"),
        Text("mode"),
        Text("status"),
        Integer("accepted_height"),
        Integer("final_height"),
    ];
    let create_row = move |(trade, terms): &ReportedTrade, index: usize| {
        let format_line = |terms: &TradeTerms| {
            let (assets, amounts) = terms.lines.get(index)?;
            let line =
                TradeLine::from_amounts(market, *assets, amounts, trade.is_netted).convert_to_listed(market);
            let (instrument, pricing) = market.get_instrument_by_assets(&line.assets).zip(line.pricing)?;
            Some([
                line.settlement_date.to_string(),
                get_account_name(market, &terms.client),
                get_account_name(market, &terms.dealer),
                instrument.id.to_string(),
                line.assets.side.get_keyword().to_owned(),
                instrument.format_quantity(line.quantity),
                instrument.format_price(pricing.price),
                instrument.format_accrued(pricing.accrued),
                instrument.format_cash(line.cash),
                instrument.currency.to_string(),
            ])
        };
        let [date, client, dealer, instrument, side, quantity, price, accrued, cash, currency] =
            terms.as_ref().and_then(format_line).unwrap_or_default();
        [
            venue.to_string(),
            trade.nullifier.to_string(),
            (index + 1).to_string(),
            format_time(trade.accepted_header.wall_time_ms),
            format_time(trade.final_header.wall_time_ms),
            date,
            client,
            dealer,
            instrument,
            side,
            quantity,
            price,
            accrued,
            cash,
            currency,
            if trade.is_netted { "netted" } else { trade.mode.get_keyword() }.to_owned(),
            if trade.is_netted {
                "booked"
            } else if trade.is_settled {
                "settled"
            } else {
                "rejected"
            }
            .to_owned(),
            trade.accepted_header.height.to_string(),
            trade.final_header.height.to_string(),
        ]
    };
    let rows = trades.iter().flat_map(move |trade| {
        (0..trade.1.as_ref().map_or(1, |terms| terms.lines.len())).map(move |index| create_row(trade, index))
    });
    Table::new(columns, rows)
}
