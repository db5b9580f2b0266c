//! The tables of a statement.

use std::collections::HashMap;

use vireo_crypto::PublicKey;
use vireo_market::Market;
use vireo_protocol::Nullifier;
use vireo_tables::Keyword;

use crate::{
    AssetFormat, Movement, Obligation, Statement, Trade, TradeLine, UnknownAsset,
    format::format_reference,
    format_thirty_seconds, format_time, get_account_name, list_line_assets,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};

/// The ledger holds only a keyed hash of an order id, so a blotter shows those that the member supplies.
pub type OrderIds = HashMap<Nullifier, String>;

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Returns each of `lines` with its number, or one `None` if there are none.
fn number_lines(lines: &[TradeLine]) -> impl Iterator<Item = Option<(&TradeLine, u16)>> {
    lines.iter().zip(1..).map(Some).chain(lines.is_empty().then_some(None))
}

/// Returns a row for each line of each trade of `account`. A trade whose lines are unknown has one row without amounts.
pub fn create_blotter_table<'a>(
    account: &'a PublicKey,
    trades: &'a [Trade],
    market: &'a Market,
    order_ids: &'a OrderIds,
) -> Result<Table<'a>, UnknownAsset> {
    let formats =
        AssetFormat::index_assets(market, trades.iter().flat_map(|trade| list_line_assets(&trade.lines)))?;
    let columns = [
        Text("order_id"),
        Integer("line"),
        Text("reference"),
        Text("trade_time"),
        Text("settlement_date"),
        Text("account"),
        Text("counterparty"),
        Text("instrument"),
        Text("side"),
        Decimal("quantity"),
        Decimal("price"),
        Decimal("price_32nds"),
        Decimal("principal"),
        Decimal("accrued"),
        Decimal("net"),
        Text("currency"),
        Text("mode"),
        Text("status"),
        Integer("accepted_height"),
        Integer("final_height"),
        Text("nullifier"),
    ];
    let create_row = move |trade: &Trade, numbered_line: Option<(&TradeLine, u16)>| {
        let (line, line_number) = numbered_line.unzip();
        let line = line.map(|line| line.convert_to_listed(market));
        let instrument = line.and_then(|line| market.get_instrument_by_assets(&line.assets));
        let traded = line.map(|line| (&formats[&line.assets.traded_asset], line.quantity));
        let cash = line.map(|line| (&formats[&line.assets.cash_asset], line.cash));
        let priced = instrument.zip(line.and_then(|line| line.pricing));
        let format_leg = |leg: &Option<(&AssetFormat, u64)>| {
            format_optional(leg.as_ref().map(|(asset, amount)| asset.format_amount((*amount).into())))
        };
        [
            order_ids.get(&trade.nullifier).cloned().unwrap_or_default(),
            format_optional(line_number),
            format_reference(&trade.nullifier, line_number),
            format_time(trade.accepted.wall_time_ms),
            format_optional(line.map(|line| line.settlement_date)),
            get_account_name(market, account),
            get_account_name(market, &trade.counterparty),
            format_optional(
                instrument
                    .map(|instrument| instrument.id.as_str())
                    .or(traded.as_ref().map(|(asset, _)| &*asset.name)),
            ),
            format_optional(line.map(|line| line.get_side(trade.party).get_keyword())),
            format_leg(&traded),
            format_optional(priced.map(|(instrument, pricing)| instrument.format_price(pricing.price))),
            format_optional(
                priced.and_then(|(instrument, pricing)| format_thirty_seconds(instrument, pricing.price)),
            ),
            format_optional(priced.map(|(instrument, pricing)| instrument.format_cash(pricing.principal))),
            format_optional(priced.map(|(instrument, pricing)| instrument.format_accrued(pricing.accrued))),
            format_leg(&cash),
            format_optional(cash.as_ref().map(|(asset, _)| &asset.name)),
            if trade.is_netted { "netted" } else { trade.mode.get_keyword() }.to_owned(),
            trade.state.get_name().to_owned(),
            trade.accepted.height.to_string(),
            format_optional(trade.state.get_final_block().map(|block| block.height)),
            hex::encode(trade.nullifier.0),
        ]
    };
    let rows = trades.iter().flat_map(|trade| number_lines(&trade.lines).map(move |line| (trade, line)));
    Ok(Table::new(columns, rows.map(move |(trade, line)| create_row(trade, line))))
}

/// Returns a row for each line of each obligation. One whose lines are unknown has one row without amounts.
pub fn create_obligation_table<'a>(
    statement: &'a Statement,
    market: &'a Market,
    order_ids: &'a OrderIds,
) -> Result<Table<'a>, UnknownAsset> {
    let assets = statement.obligations.iter().flat_map(|obligation| list_line_assets(&obligation.lines));
    let formats = AssetFormat::index_assets(market, assets)?;
    let columns = [
        Text("order_id"),
        Integer("line"),
        Text("reference"),
        Text("settlement_date"),
        Text("counterparty"),
        Text("instrument"),
        Text("side"),
        Decimal("quantity"),
        Decimal("net"),
        Text("currency"),
        Text("status"),
        Integer("final_height"),
        Text("nullifier"),
    ];
    let create_row = move |obligation: &Obligation, numbered_line: Option<(&TradeLine, u16)>| {
        let (line, line_number) = numbered_line.unzip();
        let [settlement_date, instrument, side, quantity, net, currency] =
            line.map_or_else(Default::default, |line| {
                let line = line.convert_to_listed(market);
                let (traded, cash) = (&formats[&line.assets.traded_asset], &formats[&line.assets.cash_asset]);
                let instrument = market.get_instrument_by_assets(&line.assets);
                [
                    line.settlement_date.to_string(),
                    instrument.map_or(&*traded.name, |instrument| instrument.id.as_str()).to_owned(),
                    line.get_side(obligation.party).get_keyword().to_owned(),
                    traded.format_amount(line.quantity.into()),
                    cash.format_amount(line.cash.into()),
                    cash.name.clone(),
                ]
            });
        [
            order_ids.get(&obligation.nullifier).cloned().unwrap_or_default(),
            format_optional(line_number),
            format_reference(&obligation.nullifier, line_number),
            settlement_date,
            get_account_name(market, &obligation.counterparty),
            instrument,
            side,
            quantity,
            net,
            currency,
            obligation.state.get_name().to_owned(),
            format_optional(obligation.state.get_final_block().map(|block| block.height)),
            hex::encode(obligation.nullifier.0),
        ]
    };
    let rows = (statement.obligations.iter())
        .flat_map(|obligation| number_lines(&obligation.lines).map(move |line| (obligation, line)));
    Ok(Table::new(columns, rows.map(move |(obligation, line)| create_row(obligation, line))))
}

/// Returns a row for each asset, in order of name.
pub fn create_balance_table(statement: &Statement, market: &Market) -> Result<Table<'static>, UnknownAsset> {
    let formats = AssetFormat::index_assets(market, statement.holdings.keys().copied())?;
    let columns = [
        Text("asset"),
        Decimal("opening"),
        Decimal("credits"),
        Decimal("debits"),
        Decimal("closing"),
        Decimal("spendable"),
        Decimal("outgoing"),
        Decimal("incoming"),
        Integer("opening_height"),
        Integer("closing_height"),
    ];
    let mut rows: Vec<_> = (statement.holdings.iter())
        .map(|(asset_id, holding)| {
            let asset = &formats[asset_id];
            [
                asset.name.clone(),
                asset.format_amount(holding.opening),
                asset.format_amount(holding.credits),
                asset.format_amount(holding.debits),
                asset.format_amount(holding.closing),
                asset.format_amount(holding.get_spendable()),
                asset.format_amount(holding.outgoing),
                asset.format_amount(holding.incoming),
                statement.opening.height.to_string(),
                statement.closing.height.to_string(),
            ]
        })
        .collect();
    rows.sort_unstable();
    Ok(Table::new(columns, rows))
}

/// Returns a row for each movement. Amounts are unsigned, and are a credit or a debit from the account's side.
pub fn create_movement_table<'a>(
    statement: &'a Statement,
    market: &'a Market,
) -> Result<Table<'a>, UnknownAsset> {
    let formats =
        AssetFormat::index_assets(market, statement.movements.iter().map(|movement| movement.asset))?;
    let columns = [
        Integer("height"),
        Text("time"),
        Text("kind"),
        Text("reference"),
        Text("counterparty"),
        Text("asset"),
        Decimal("credit"),
        Decimal("debit"),
        Text("nullifier"),
    ];
    let create_row = move |movement: &Movement| {
        let asset = &formats[&movement.asset];
        let amount = asset.format_amount(movement.amount.unsigned_abs());
        let (credit, debit) =
            if movement.amount > 0 { (amount, String::new()) } else { (String::new(), amount) };
        [
            movement.block.height.to_string(),
            format_time(movement.block.wall_time_ms),
            movement.kind.get_name().to_owned(),
            format_reference(&movement.nullifier, movement.line_number),
            get_account_name(market, &movement.counterparty),
            asset.name.clone(),
            credit,
            debit,
            hex::encode(movement.nullifier.0),
        ]
    };
    Ok(Table::new(columns, statement.movements.iter().map(create_row)))
}
