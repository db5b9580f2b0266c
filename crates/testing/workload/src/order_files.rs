//! Reads `orders.csv` and `quotes.csv`. The rows of both may come in any order.

use std::path::Path;

use vireo_market::{Date, DecimalError, Instrument, MAX_AMOUNT, MemberRole, compute_principal};
use vireo_protocol::Mode;
use vireo_tables::{
    Column, ColumnKind, IdIndex, InputError, Keyword, Row, RowPosition, Table, TableOptions,
    instruments::INSTRUMENT_ID,
};

use crate::{
    NettedTerms, Order, OrderLine,
    limits::{MAX_LINES_PER_ORDER, MAX_ORDERS, MAX_QUOTES_PER_ORDER, MAX_TIME_MS},
    model::LineQuote,
    reference_files::Definitions,
};

const ORDER_ID: Column = Column::required("order_id", ColumnKind::Text);
const LINE: Column = Column::required("line", ColumnKind::Amount);
const TIME_MS: Column = Column::required("time_ms", ColumnKind::Amount);
const CLIENT_ID: Column = Column::required("client_id", ColumnKind::Text);
const SIDE: Column = Column::required("side", ColumnKind::Text);
const QUANTITY: Column = Column::required("quantity", ColumnKind::Amount);
// The column is required although its cells are not: a misspelled header must not remove every limit.
const LIMIT_PRICE: Column = Column::required("limit_price", ColumnKind::Rate);
const MODE: Column = Column::required("mode", ColumnKind::Text);
const PATH_COUNT: Column = Column::required("path_count", ColumnKind::Amount);
const TENOR: Column = Column::optional("tenor", ColumnKind::Text);
const SETTLEMENT_DATE: Column = Column::optional("settlement_date", ColumnKind::Date);
pub(crate) const ORDERS_FILE: &str = "orders.csv";
pub(crate) const ORDER_COLUMNS: [Column; 12] = [
    ORDER_ID,
    LINE,
    TIME_MS,
    CLIENT_ID,
    INSTRUMENT_ID,
    SIDE,
    QUANTITY,
    LIMIT_PRICE,
    MODE,
    PATH_COUNT,
    TENOR,
    SETTLEMENT_DATE,
];
/// The number of [`ORDER_COLUMNS`] before those that only netted orders use.
pub(crate) const IMMEDIATE_COLUMN_COUNT: usize = 10;

/// A value of the column `mode`.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum StatedMode {
    Immediate(Mode),
    Netted,
}

impl Keyword for StatedMode {
    const ALL: &[Self] = &[Self::Immediate(Mode::Optimistic), Self::Immediate(Mode::Proven), Self::Netted];

    fn get_keyword(self) -> &'static str {
        match self {
            Self::Immediate(mode) => mode.get_keyword(),
            Self::Netted => "netted",
        }
    }
}

fn parse_mode(row: &Row<'_>) -> Result<(Mode, Option<NettedTerms>), InputError> {
    let StatedMode::Immediate(mode) = row.parse_keyword(MODE)? else {
        let tenor = row.parse_optional(TENOR, |column| row.parse_value(column))?;
        let settlement_date = row.parse_optional(SETTLEMENT_DATE, |column| row.parse_date(column))?;
        return Ok((Mode::Proven, Some(NettedTerms { tenor, settlement_date })));
    };
    match [TENOR, SETTLEMENT_DATE].into_iter().find(|column| !row.get_cell(*column).is_empty()) {
        Some(column) => Err(row.create_value_error(column, "it requires the mode netted")),
        None => Ok((mode, None)),
    }
}

const DEALER_ID: Column = Column::required("dealer_id", ColumnKind::Text);
const PRICE: Column = Column::required("price", ColumnKind::Rate);
const DELAY_MS: Column = Column::required("delay_ms", ColumnKind::Amount);
pub(crate) const QUOTES_FILE: &str = "quotes.csv";
pub(crate) const QUOTE_COLUMNS: [Column; 5] = [ORDER_ID, LINE, DEALER_ID, PRICE, DELAY_MS];

/// The quantity or price of a line whose row has not been read yet. Valid ones are positive.
const UNREAD: u64 = 0;

/// Returns the orders with their quotes, in order of `time_ms` and then of first appearance.
pub(crate) fn load_orders(
    directory: &Path,
    options: &TableOptions,
    definitions: &Definitions,
    settlement_date: Date,
) -> Result<Vec<Order>, InputError> {
    let order_ids = IdIndex::new(ORDERS_FILE, MAX_ORDERS);
    let mut loader = OrderLoader { definitions, settlement_date, order_ids, orders: Vec::new() };
    loader.read_orders(&Table::open_with_options(&directory.join(ORDERS_FILE), &ORDER_COLUMNS, options)?)?;
    loader.read_quotes(&Table::open_with_options(&directory.join(QUOTES_FILE), &QUOTE_COLUMNS, options)?)?;
    let mut orders = loader.orders;
    orders.sort_by_key(|order| order.time_ms);
    Ok(orders)
}

struct OrderLoader<'a> {
    definitions: &'a Definitions,
    settlement_date: Date,
    order_ids: IdIndex,
    orders: Vec<Order>,
}

impl OrderLoader<'_> {
    fn read_orders(&mut self, table: &Table) -> Result<(), InputError> {
        // The rows that skipped a line number, which a later row must then supply.
        let mut skipping_rows = Vec::<(usize, RowPosition)>::new();
        table.visit_rows(|row| {
            let line_index = parse_line_index(row)?;
            let order_index = self.find_or_add_order(row)?;
            let line = self.parse_line(row)?;
            let lines = &mut self.orders[order_index].lines;
            if line_index > lines.len() {
                skipping_rows.push((order_index, row.get_position()));
            }
            if line_index >= lines.len() {
                lines.resize(line_index + 1, OrderLine { quantity: UNREAD, ..line });
            }
            if std::mem::replace(&mut lines[line_index], line).quantity != UNREAD {
                return Err(row.create_value_error(LINE, "an earlier row has the same order_id and line"));
            }
            Ok(())
        })?;
        for (order_index, position) in skipping_rows {
            let order = &self.orders[order_index];
            if let Some(line_index) = order.lines.iter().position(|line| line.quantity == UNREAD) {
                let message = format!("order {:?} has no line {}", order.id, line_index + 1);
                return Err(table.create_error(position, LINE, message));
            }
        }
        Ok(())
    }

    /// Returns the index of the row's order, after checking that the row agrees with the order's other rows.
    fn find_or_add_order(&mut self, row: &Row<'_>) -> Result<usize, InputError> {
        let time_ms = row.parse_integer(TIME_MS, 0..=MAX_TIME_MS)?;
        let client_index = self.definitions.resolve_member(row, CLIENT_ID, MemberRole::Client)?;
        let (mode, netted) = parse_mode(row)?;
        let path_count = row.parse_integer(PATH_COUNT, 1..=2)? as u8;
        let Some(order_index) = self.order_ids.get_exact_index(row.get_cell(ORDER_ID)) else {
            let id = self.order_ids.define_id(row, ORDER_ID)?;
            let (lines, line_quotes) = (Vec::with_capacity(1), Vec::new());
            self.orders.push(Order {
                id,
                time_ms,
                client_index,
                mode,
                netted,
                path_count,
                lines,
                line_quotes,
            });
            return Ok(self.orders.len() - 1);
        };
        let order = &self.orders[order_index as usize];
        for (column, is_equal) in [
            (TIME_MS, order.time_ms == time_ms),
            (CLIENT_ID, order.client_index == client_index),
            (MODE, (order.mode, order.netted.is_some()) == (mode, netted.is_some())),
            (TENOR, order.netted.map(|terms| terms.tenor) == netted.map(|terms| terms.tenor)),
            (SETTLEMENT_DATE, order.netted == netted),
            (PATH_COUNT, order.path_count == path_count),
        ] {
            if !is_equal {
                let reason =
                    format!("an earlier row with order_id {:?} has another {}", order.id, column.name);
                return Err(row.create_value_error(column, reason));
            }
        }
        Ok(order_index as usize)
    }

    fn parse_line(&self, row: &Row<'_>) -> Result<OrderLine, InputError> {
        let (instrument_index, instrument) = self.definitions.resolve_instrument(row, INSTRUMENT_ID)?;
        instrument
            .check_tradable(self.settlement_date)
            .map_err(|error| row.create_value_error(INSTRUMENT_ID, error))?;
        Ok(OrderLine {
            instrument_index,
            side: row.parse_keyword(SIDE)?,
            quantity: row.parse_number(QUANTITY, |text| instrument.parse_quantity(text))?,
            limit_price: row.parse_optional(LIMIT_PRICE, |column| {
                row.parse_number(column, |text| instrument.parse_price(text))
            })?,
        })
    }

    fn read_quotes(&mut self, table: &Table) -> Result<(), InputError> {
        // The first row of each quote for a package, whose other lines later rows must supply.
        let mut package_rows = Vec::<(usize, usize, RowPosition)>::new();
        let mut order_index = 0;
        table.visit_rows(|row| {
            order_index = self.find_quoted_order(row, order_index)?;
            let (line_index, line_quote) = self.parse_line_quote(row, &self.orders[order_index])?;
            let order = &mut self.orders[order_index];
            let (line_count, quote_count) = (order.lines.len(), order.iter_quotes().len());
            let quote_index =
                order.iter_quotes().position(|quote| quote.get_dealer_index() == line_quote.dealer_index);
            let start_index = quote_index.unwrap_or(quote_count) * line_count;
            if quote_index.is_none() {
                if quote_count == MAX_QUOTES_PER_ORDER {
                    let message =
                        format!("order {:?} exceeds the limit of {MAX_QUOTES_PER_ORDER} dealers", order.id);
                    return Err(row.create_error(DEALER_ID, message));
                }
                if line_count > 1 {
                    package_rows.push((order_index, start_index, row.get_position()));
                }
                order.line_quotes.resize(start_index + line_count, LineQuote { price: UNREAD, ..line_quote });
            }
            if std::mem::replace(&mut order.line_quotes[start_index + line_index], line_quote).price != UNREAD
            {
                let reason = "an earlier row has the same order_id, line and dealer_id";
                return Err(row.create_value_error(DEALER_ID, reason));
            }
            Ok(())
        })?;
        for (order_index, start_index, position) in package_rows {
            let order = &self.orders[order_index];
            let line_quotes = &order.line_quotes[start_index..][..order.lines.len()];
            if let Some(line_index) = line_quotes.iter().position(|line_quote| line_quote.price == UNREAD) {
                let message = format!(
                    "the dealer has no quote for line {} of order {:?}; a dealer must quote every line of a package",
                    line_index + 1,
                    order.id
                );
                return Err(table.create_error(position, DEALER_ID, message));
            }
        }
        Ok(())
    }

    /// Returns the index of the row's order. Quotes usually follow the orders' sequence, so it tries the previous
    /// row's order and the next one before the hash table.
    fn find_quoted_order(&self, row: &Row<'_>, previous_index: usize) -> Result<usize, InputError> {
        let id = row.get_cell(ORDER_ID);
        match self.orders[previous_index..].iter().take(2).position(|order| *order.id == *id) {
            Some(offset) => Ok(previous_index + offset),
            None => Ok(self.order_ids.resolve_id(row, ORDER_ID)? as usize),
        }
    }

    fn parse_line_quote(&self, row: &Row<'_>, order: &Order) -> Result<(usize, LineQuote), InputError> {
        let line_index = parse_line_index(row)?;
        let line = order.lines.get(line_index).ok_or_else(|| {
            row.create_value_error(
                LINE,
                format_args!("order {:?} has no such line in {ORDERS_FILE}", order.id),
            )
        })?;
        let instrument = &self.definitions.instrument_file.instruments[line.instrument_index as usize];
        let dealer_index = self.definitions.resolve_member(row, DEALER_ID, MemberRole::Dealer)?;
        let price = row.parse_number(PRICE, |text| instrument.parse_price(text))?;
        check_cash_limit(instrument, line.quantity, price, self.settlement_date).map_err(|error| {
            row.create_value_error(PRICE, format_args!("cannot compute the cash amount: {error}"))
        })?;
        let delay_ms = row.parse_integer(DELAY_MS, 0..=MAX_TIME_MS)? as u32;
        Ok((line_index, LineQuote { dealer_index, delay_ms, price }))
    }
}

fn check_cash_limit(
    instrument: &Instrument,
    quantity: u64,
    price: u64,
    date: Date,
) -> Result<(), DecimalError> {
    // Accrued interest is less than twice the quantity, so only huge trades need the coupon schedule.
    if compute_principal(quantity, price)?.saturating_add(2 * quantity) > MAX_AMOUNT {
        instrument.compute_cash(quantity, price, date)?;
    }
    Ok(())
}

fn parse_line_index(row: &Row<'_>) -> Result<usize, InputError> {
    Ok(row.parse_integer(LINE, 1..=MAX_LINES_PER_ORDER as u64)? as usize - 1)
}
