//! Reads a blotter of orders. A file with any error yields no order at all.

use std::{collections::HashMap, mem::discriminant, path::Path};

use anyhow::Context;
use vireo_gateway::{
    api::{DealerLimits, MAX_LIFETIME_MS, NewOrder, NewOrderLine, OrderMode},
    validate_order,
};
use vireo_market::{CurrencyValue, Market, MemberId, Tenor, invert_side};
use vireo_protocol::{Configuration, Side, limits::MAX_LINES_PER_ORDER};
use vireo_tables::{Column, ColumnKind, InputError, Keyword, Row, RowPosition, Table, TableOptions};

use super::terms::{ModeName, find_member, find_order_instrument, parse_id, select_dealers};

const MAX_ORDERS_PER_FILE: usize = 1_000_000;

const ORDER_ID: Column = Column::required("order_id", ColumnKind::Text);
const INSTRUMENT_ID: Column = Column::required("instrument_id", ColumnKind::Text);
const SIDE: Column = Column::required("side", ColumnKind::Text);
const QUANTITY: Column = Column::required("quantity", ColumnKind::Amount);
/// Its cells may be empty. The column is required so that a misspelled header cannot drop every limit.
const LIMIT_PRICE: Column = Column::required("limit_price", ColumnKind::Rate);
/// Required for the same reason: an empty cell shows the order to every dealer.
const DEALERS: Column = Column::required("dealers", ColumnKind::Text);
const LINE: Column = Column::optional("line", ColumnKind::Amount);
const MODE: Column = Column::optional("mode", ColumnKind::Text);
const TENOR: Column = Column::optional("tenor", ColumnKind::Text);
const CLIENT_ID: Column = Column::optional("client_id", ColumnKind::Text);
const SETTLEMENT_DATE: Column = Column::optional("settlement_date", ColumnKind::Date);
const LIFETIME_MS: Column = Column::optional("lifetime_ms", ColumnKind::Amount);
/// Such as `USD=1 EUR=1.08`.
const CURRENCY_VALUES: Column = Column::optional("currency_values", ColumnKind::Text);
/// Replaces `quantity` in its row.
const TERMS_AMOUNT: Column = Column::optional("terms_amount", ColumnKind::Amount);
const COLUMNS: [Column; 14] = [
    ORDER_ID,
    INSTRUMENT_ID,
    SIDE,
    QUANTITY,
    LIMIT_PRICE,
    DEALERS,
    LINE,
    MODE,
    TENOR,
    CLIENT_ID,
    SETTLEMENT_DATE,
    LIFETIME_MS,
    CURRENCY_VALUES,
    TERMS_AMOUNT,
];

struct NumberedLine {
    line_number: usize,
    position: RowPosition,
    line: NewOrderLine,
}

pub fn create_order(
    order_id: String,
    lines: Vec<NewOrderLine>,
    dealers: Vec<MemberId>,
    mode: OrderMode,
) -> NewOrder {
    NewOrder {
        order_id,
        reference: String::new(),
        lines,
        dealers,
        mode,
        path_count: 1,
        settlement_date: None,
        lifetime_ms: None,
        received_unix_ms: None,
        currency_values: Vec::new(),
    }
}

pub fn open_order_table(path: &Path, options: &TableOptions) -> Result<Table, InputError> {
    let table = Table::open_with_options(path, &COLUMNS, options)?;
    table.check_unaltered_ids(ORDER_ID)?;
    Ok(table)
}

/// Returns the orders of `client` in order of first appearance. The rows of a package share its `order_id`.
///
/// Only an order whose id `is_new` must be valid today, since the gateway answers any other with its original.
pub fn read_orders(
    table: &Table,
    configuration: &Configuration,
    market: &Market,
    client: &MemberId,
    is_new: &dyn Fn(&str) -> bool,
) -> Result<Vec<NewOrder>, InputError> {
    let is_instrument = |cell: &str| find_order_instrument(market, cell, false).is_ok();
    table.check_titles(&[&|cell| Side::parse_keyword(cell).is_ok(), &is_instrument])?;
    let mut orders: Vec<(NewOrder, Vec<NumberedLine>)> = Vec::new();
    let mut order_indexes = HashMap::new();
    table.visit_rows(|row| {
        let (order, numbered_line) = parse_row(row, market, client, is_new)?;
        let order_index = *order_indexes.entry(order.order_id.clone()).or_insert(orders.len());
        let Some((first_row, lines)) = orders.get_mut(order_index) else {
            if orders.len() == MAX_ORDERS_PER_FILE {
                return Err(
                    row.create_error(ORDER_ID, format!("the file exceeds {MAX_ORDERS_PER_FILE} orders"))
                );
            }
            orders.push((order, vec![numbered_line]));
            return Ok(());
        };
        let describe_row =
            |line: &NumberedLine| format!("the row on line {}", table.find_line(line.position));
        if let Some(earlier) = lines.iter().find(|line| line.line_number == numbered_line.line_number) {
            let reason = format!(
                "it repeats {}; number the rows of a package from 1 in a column named line",
                describe_row(earlier)
            );
            return Err(row.create_value_error(ORDER_ID, reason));
        }
        for (column, is_equal) in [
            (DEALERS, order.dealers == first_row.dealers),
            (MODE, discriminant(&order.mode) == discriminant(&first_row.mode)),
            (TENOR, order.mode == first_row.mode),
            (SETTLEMENT_DATE, order.settlement_date == first_row.settlement_date),
            (LIFETIME_MS, order.lifetime_ms == first_row.lifetime_ms),
            (CURRENCY_VALUES, order.currency_values == first_row.currency_values),
        ] {
            if !is_equal {
                let reason = format!("it differs from {} of the same order", describe_row(&lines[0]));
                return Err(row.create_value_error(column, reason));
            }
        }
        lines.push(numbered_line);
        Ok(())
    })?;
    let complete_order = |(order, mut lines): (NewOrder, Vec<NumberedLine>)| {
        lines.sort_unstable_by_key(|line| line.line_number);
        if let Some((line, expected)) =
            lines.iter().zip(1..).find(|(line, expected)| line.line_number != *expected)
        {
            return Err(table.create_error(line.position, LINE, format!("the order has no line {expected}")));
        }
        let position = lines[0].position;
        let order = NewOrder { lines: lines.into_iter().map(|numbered| numbered.line).collect(), ..order };
        if !is_new(&order.order_id) {
            return Ok(order);
        }
        validate_order(configuration, market, client, &DealerLimits::default(), &order).map_err(|error| {
            table.create_error(
                position,
                ORDER_ID,
                format!("the gateway would refuse this order: {}", error.message),
            )
        })?;
        Ok(order)
    };
    orders.into_iter().map(complete_order).collect()
}

/// Returns each id that a cell in the `order_id` column of any table may stand for. A blotter writes `-5` as `'-5`.
pub fn read_order_ids(path: &Path) -> Result<Vec<String>, InputError> {
    let mut order_ids = Vec::new();
    let schema = COLUMNS.map(|column| Column { is_required: column == ORDER_ID, ..column });
    let table = Table::open_with_options(path, &schema, &TableOptions::ignore_unknown_columns())?;
    table.with_commented_rows().visit_rows(|row| {
        for cell in [row.get_cell(ORDER_ID), row.get_untrimmed_cell(ORDER_ID)] {
            order_ids.extend(cell.strip_prefix('\'').into_iter().chain([cell]).map(str::to_owned));
        }
        Ok(())
    })?;
    order_ids.dedup();
    Ok(order_ids)
}

/// Returns the row's order without lines, and its line.
fn parse_row(
    row: &Row,
    market: &Market,
    client: &MemberId,
    is_new: &dyn Fn(&str) -> bool,
) -> Result<(NewOrder, NumberedLine), InputError> {
    let order_id =
        parse_id(row.parse_text(ORDER_ID)?).map_err(|reason| row.create_value_error(ORDER_ID, reason))?;
    let (client_id, is_new) = (row.get_cell(CLIENT_ID), is_new(&order_id));
    if !client_id.is_empty() && !find_member(market, client_id).is_ok_and(|member| member.id == *client) {
        return Err(row.create_value_error(CLIENT_ID, format!("--member is {client}")));
    }
    let instrument = find_order_instrument(market, row.parse_text(INSTRUMENT_ID)?, is_new)
        .map_err(|reason| row.create_value_error(INSTRUMENT_ID, reason))?;
    let side = row.parse_keyword(SIDE)?;
    let (instrument, side, amount_column) = match [QUANTITY, TERMS_AMOUNT].map(|column| row.get_cell(column))
    {
        [_, ""] => (instrument, side, QUANTITY),
        ["", _] => {
            let instrument = (market.get_terms_instrument(instrument))
                .map_err(|error| row.create_error(TERMS_AMOUNT, error))?;
            (instrument, invert_side(side), TERMS_AMOUNT)
        }
        _ => return Err(row.create_value_error(TERMS_AMOUNT, "the row also has a quantity")),
    };
    let line = NewOrderLine {
        instrument: instrument.id.clone(),
        side,
        quantity: row.parse_number(amount_column, |text| instrument.parse_quantity(text))?,
        limit_price: row.parse_optional(LIMIT_PRICE, |column| {
            row.parse_number(column, |text| instrument.parse_price(text))
        })?,
    };
    if is_new {
        instrument
            .check_denomination(line.quantity)
            .map_err(|error| row.create_value_error(QUANTITY, error))?;
    }
    let dealers = select_dealers(market, client, &split_names(market, row.get_cell(DEALERS)))
        .map_err(|reason| row.create_error(DEALERS, reason))?;
    let mode = row.parse_optional(MODE, |column| row.parse_keyword(column))?.unwrap_or(ModeName::Proven);
    let tenor = row.parse_optional(TENOR, |column| {
        row.get_cell(column).parse::<Tenor>().map_err(|error| row.create_error(column, error))
    })?;
    let mode = mode.with_tenor(tenor).map_err(|reason| row.create_value_error(TENOR, reason))?;
    let line_number =
        row.parse_optional(LINE, |column| row.parse_integer(column, 1..=MAX_LINES_PER_ORDER as u64))?;
    let line_number = line_number.unwrap_or(1) as usize;
    let settlement_date = row.parse_optional(SETTLEMENT_DATE, |column| row.parse_date(column))?;
    if is_new && !mode.is_netted() && settlement_date.is_some_and(|date| date != market.settlement_date) {
        return Err(row.create_value_error(
            SETTLEMENT_DATE,
            format!(
                "the market settles on {}, and only a netted order can state a later date",
                market.settlement_date
            ),
        ));
    }
    let lifetime_ms =
        row.parse_optional(LIFETIME_MS, |column| row.parse_integer(column, 1..=MAX_LIFETIME_MS))?;
    let currency_values = parse_currency_values(row.get_cell(CURRENCY_VALUES))
        .map_err(|reason| row.create_value_error(CURRENCY_VALUES, reason))?;
    Ok((
        NewOrder {
            settlement_date,
            lifetime_ms,
            currency_values,
            ..create_order(order_id, Vec::new(), dealers, mode)
        },
        NumberedLine { line_number, position: row.get_position(), line },
    ))
}

fn parse_currency_values(cell: &str) -> anyhow::Result<Vec<CurrencyValue>> {
    let parse_entry = |entry: &str| {
        let (currency, value) = entry.split_once('=').context("expected entries such as USD=1 EUR=1.08")?;
        Ok((currency.parse()?, value.parse()?))
    };
    cell.split([' ', ';', '|'])
        .map(|entry| entry.trim_end_matches(','))
        .filter(|entry| !entry.is_empty())
        .map(parse_entry)
        .collect()
}

/// Splits at commas, semicolons and bars, and also at spaces unless they are part of a member's id.
fn split_names<'a>(market: &Market, cell: &'a str) -> Vec<&'a str> {
    let split_at_spaces = |part: &'a str| {
        if find_member(market, part).is_ok() { vec![part] } else { part.split_whitespace().collect() }
    };
    cell.split([',', ';', '|'])
        .map(str::trim)
        .filter(|part| !part.is_empty())
        .flat_map(split_at_spaces)
        .collect()
}

#[cfg(test)]
mod tests {
    use vireo_market::MarketSpec;
    use vireo_prover::testing::{TestNetwork, create_market_spec};

    use super::*;

    const HEADER: &str = "order_id,line,instrument_id,side,quantity,limit_price,dealers,mode\n";
    const ROWS: &str = "A1,,US91282CLF67,buy,1000000,99-16+,dealer-0 dealer-1,\n\
                        P1,2,EURUSD,sell,2500.50,1.0825,,proven\n\
                        P1,1,US91282CLF67,sell,5000,,,proven\n";

    fn read_text(text: &str, market: MarketSpec) -> Result<Vec<NewOrder>, InputError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_orders(
            &open_order_table(file.path(), &TableOptions::default())?,
            &TestNetwork::default().configuration,
            &market.try_into().unwrap(),
            &"client-0".parse().unwrap(),
            &|_| true,
        )
    }

    #[test]
    fn read_a_spreadsheet_export_as_the_clean_file() {
        let orders = read_text(&[HEADER, ROWS].concat(), create_market_spec()).unwrap();
        let list_terms =
            |order: &NewOrder| order.lines.iter().map(|line| (line.quantity, line.limit_price)).collect();
        let terms: Vec<Vec<_>> = orders.iter().map(list_terms).collect();
        assert_eq!(
            terms,
            [
                vec![(100_000_000, Some(995_156_250_000))],
                vec![(500_000, None), (250_050, Some(1_082_500_000_000))]
            ]
        );
        assert_eq!([orders[0].dealers.len(), orders[1].dealers.len()], [2, 0]);

        let export = "\u{feff}Orders for Friday\r\nTotal;Buy;1000000;USD\r\n\r\nOrder ID;Line;Instrument ID;Side;Quantity;Limit Price;Dealers;Mode\r\n\
                      A1;;us91282clf67;BUY;1.000.000,00;99-16+;Dealer-1, DEALER-0;\r\n;;;;;;;\r\n\
                      P1;1;US91282CLF67;Sell;5000;;;Proven\r\nP1;2;eurusd;Sell;2.500,50;1,0825;;Proven\r\n";
        assert_eq!(read_text(export, create_market_spec()).unwrap(), orders);
    }

    #[test]
    fn name_the_line_the_column_and_the_cause() {
        for (old, new, line, column, cause) in [
            ("US91282CLF67,buy", "US91282CLF68,buy", 2, Some(3), "not a valid ISIN"),
            ("US91282CLF67,buy", "US0378331005,buy", 2, Some(3), "not listed"),
            ("99-16+", "99-32", 2, Some(6), "expected 32nds"),
            ("99-16+", "99'080", 2, Some(6), "write 32nds with a hyphen"),
            ("99-16+", "\"99,015,625\"", 2, Some(6), "no thousands separator"),
            ("99-16+", "99 162", 2, Some(6), "write 32nds with a hyphen"),
            ("1.0825", "\"1,082\"", 3, Some(6), "ambiguous"),
            ("5000,,,proven\n", "50", 4, Some(6), "truncated"),
            ("1000000,99-16+,dealer-0 dealer-1,", "1,050,,,", 2, Some(9), "past the 8 columns"),
            ("mode", "value_date", 1, Some(8), "\"value_date\" is unknown"),
            ("order_id", "A0,,EURUSD,buy,1,,,\norder_id", 1, Some(1), "above the header"),
            ("order_id", "desk A; EURUSD; sell; 5\n\norder_id", 1, Some(1), "above the header"),
            ("A1", "2.02701E+15", 2, Some(1), "a spreadsheet has rounded"),
            ("dealer-1", "client-1", 2, Some(7), "not a dealer"),
            ("P1,2", "P1,", 4, Some(1), "repeats the row on line 3"),
            ("P1,2", "P1,3", 3, Some(2), "no line 2"),
            (",,,proven", ",,,optimistic", 4, Some(8), "differs from the row on line 3"),
            ("limit_price", "limit", 1, None, "lacks the required column limit_price"),
        ] {
            let error =
                read_text(&[HEADER, ROWS].concat().replacen(old, new, 1), create_market_spec()).unwrap_err();
            assert_eq!((error.line, error.column), (Some(line), column), "{error}");
            assert!(error.message.contains(cause), "{error}");
        }
    }

    #[test]
    fn read_an_id_that_starts_with_a_hash_from_a_blotter() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "order_id,status\n#1001,settled\n").unwrap();
        assert_eq!(read_order_ids(file.path()).unwrap(), ["#1001"]);
    }

    #[test]
    fn bind_an_order_to_the_settlement_date_of_its_row() {
        let text = "order_id,instrument_id,side,quantity,limit_price,dealers,Settlement Date\nA1,EURUSD,buy,1,,,29.01.2027\n";
        assert_eq!(
            read_text(text, create_market_spec()).unwrap()[0].settlement_date,
            "2027-01-29".parse().ok()
        );
        let error =
            read_text(&format!("{text}A2,EURUSD,buy,1,,,2027-02-01\n"), create_market_spec()).unwrap_err();
        assert_eq!((error.line, error.field), (Some(3), Some("settlement_date")));
    }

    #[test]
    fn read_the_tenor_and_the_date_of_a_netted_order() {
        let read_rows = |rows: &str| {
            read_text(&(HEADER.replace("mode", "mode,tenor,settlement_date") + rows), create_market_spec())
        };
        let orders =
            read_rows("A,,EURUSD,buy,1,,,Netted,t+2,\nB,,EURUSD,buy,1,,,netted,,2027-02-03\n").unwrap();
        assert_eq!(
            Vec::from_iter(orders.iter().map(|order| (order.mode, order.settlement_date))),
            [
                (OrderMode::Netted(Some(Tenor::BusinessDays(2))), None),
                (OrderMode::Netted(None), "2027-02-03".parse().ok())
            ]
        );
        for (rows, field, cause) in [
            ("A,,EURUSD,buy,1,,,,T+1,\n", "tenor", "requires the mode netted"),
            ("A,,EURUSD,buy,1,,,netted,T+6,\n", "tenor", "T+0 to T+5"),
            ("A,1,EURUSD,buy,1,,,netted,T+1,\nA,2,EURUSD,buy,1,,,netted,T+2,\n", "tenor", "differs"),
            ("A,,EURUSD,buy,1,,,netted,,2027-01-30\n", "order_id", "weekend"),
        ] {
            let error = read_rows(rows).unwrap_err();
            assert!(error.field == Some(field) && error.message.contains(cause), "{error}");
        }
    }

    #[test]
    fn read_grouped_amounts_abbreviated_sides_and_pairs_with_a_slash() {
        let read_rows = |rows: [&str; 2]| {
            read_text(&[HEADER, rows[0], "\n", rows[1]].concat(), create_market_spec()).unwrap()
        };
        assert_eq!(
            read_rows(["A,,US91282CLF67,B,\"1,000,000\",99.75,,", "B,,EUR/USD,s,\"250,000\",,,"]),
            read_rows(["A,,US91282CLF67,buy,1000000,99.75,,proven", "B,,EURUSD,sell,250000,,,proven"])
        );
        assert_eq!(
            read_rows(["A,,US91282CLF67,buy,1'000,99.75,,", "B,,EURUSD,sell,1,1'080,,"]),
            read_rows(["A,,US91282CLF67,buy,1000,99.75,,", "B,,EURUSD,sell,1,1080,,"])
        );
    }

    #[test]
    fn read_a_lifetime_and_currency_values() {
        let text =
            HEADER.replace("mode", "lifetime_ms,currency_values") + "A,,EURUSD,buy,1,,,60000,USD=1 eur=1.08";
        let order = read_text(&text, create_market_spec()).unwrap().remove(0);
        let values: Vec<_> =
            order.currency_values.iter().map(|(code, value)| format!("{code}={value}")).collect();
        assert_eq!((order.lifetime_ms, &*values.join(" ")), (Some(60_000), "USD=1 EUR=1.08"));
    }

    #[test]
    fn read_order_ids_as_a_blotter_writes_them() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "order_id,net\n'-5,1\n,2\n padded,3\n-6,4\n").unwrap();
        let order_ids = read_order_ids(file.path()).unwrap();
        assert!(
            ["-5", " padded", "-6"].iter().all(|id| order_ids.contains(&id.to_string())),
            "{order_ids:?}"
        );
    }

    #[test]
    fn refuse_a_line_without_a_limit_or_a_reference_price() {
        let market = MarketSpec { reference_data: Default::default(), ..create_market_spec() };
        let error = read_text(&[HEADER, ROWS].concat(), market).unwrap_err();
        assert!(error.line == Some(4) && error.message.contains("no reference_price"), "{error}");
    }

    #[test]
    fn refuse_a_matured_bond() {
        let market = MarketSpec { settlement_date: "2034-08-15".parse().unwrap(), ..create_market_spec() };
        let error = read_text(&[HEADER, ROWS].concat(), market).unwrap_err();
        assert!(error.message.contains("has matured"), "{error}");
    }

    #[test]
    fn refuse_the_order_of_another_client() {
        let text = "client_id,order_id,instrument_id,side,quantity,limit_price,dealers\nclient-1,A1,EURUSD,buy,1,,\n";
        assert_eq!(read_text(text, create_market_spec()).unwrap_err().field, Some("client_id"));
    }
}
