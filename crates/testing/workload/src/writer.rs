//! Writes a workload directory.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use vireo_market::{Instrument, InstrumentKind, format_amount};
use vireo_tables::{
    Column, Keyword,
    instruments::{INSTRUMENT_COLUMNS, INSTRUMENTS_FILE, Kind},
    reference_data::CURRENCY_COLUMNS,
};

use crate::{
    Order, Workload,
    credit_file::{CREDIT_COLUMNS, CREDIT_FILE},
    order_files::{
        IMMEDIATE_COLUMN_COUNT, ORDER_COLUMNS, ORDERS_FILE, QUOTE_COLUMNS, QUOTES_FILE, StatedMode,
    },
    reference_files::{CURRENCIES_FILE, HOLDING_COLUMNS, HOLDINGS_FILE, MEMBER_COLUMNS, MEMBERS_FILE},
    scenario,
};

#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", path.display())]
pub struct WriteError {
    pub path: PathBuf,
    pub source: io::Error,
}

impl Workload {
    /// Writes all files into `directory`, which is created if it is missing. Existing files are replaced.
    ///
    /// A truncated CSV file can look complete, so the scenario, without which nothing loads, is absent until the end.
    pub fn write(&self, directory: &Path) -> Result<(), WriteError> {
        write_path(directory.to_owned(), |path| fs::create_dir_all(path))?;
        let remove_file = |path: &Path| match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| File::open(directory)?.sync_all()),
        };
        let scenario_path = directory.join(scenario::FILE_NAME);
        write_path(scenario_path.clone(), remove_file)?;
        write_table(directory.join(MEMBERS_FILE), &MEMBER_COLUMNS, &self.members, |writer, member| {
            writer.write_record([member.id.as_str(), member.role.get_keyword()])
        })?;
        write_table(
            directory.join(INSTRUMENTS_FILE),
            &INSTRUMENT_COLUMNS,
            &self.instruments,
            |writer, instrument| self.write_instrument(writer, instrument),
        )?;
        let currency_values = Vec::from_iter(&self.currency_values);
        write_table(directory.join(CURRENCIES_FILE), &CURRENCY_COLUMNS, &currency_values, |writer, row| {
            writer.serialize(row)
        })?;
        write_table(directory.join(HOLDINGS_FILE), &HOLDING_COLUMNS, &self.holdings, |writer, holding| {
            let amount = format_amount(holding.amount, holding.minor_digits);
            writer.write_record([
                self.get_member(holding.member_index).id.as_str(),
                holding.asset.as_str(),
                &amount,
            ])
        })?;
        if self.credit_lines.is_empty() {
            write_path(directory.join(CREDIT_FILE), remove_file)?;
        } else {
            write_table(directory.join(CREDIT_FILE), &CREDIT_COLUMNS, &self.credit_lines, |writer, line| {
                let members =
                    [line.member_index, line.counterparty_index].map(|index| &self.get_member(index).id);
                let max_open_value = format_amount(line.max_open_value, line.currency.get_minor_digits());
                writer.serialize((members, line.currency, max_open_value, line.max_tenor_days))
            })?;
        }
        let has_netted_orders = self.orders.iter().any(|order| order.netted.is_some());
        let columns =
            if has_netted_orders { &ORDER_COLUMNS[..] } else { &ORDER_COLUMNS[..IMMEDIATE_COLUMN_COUNT] };
        write_table(directory.join(ORDERS_FILE), columns, &self.orders, |writer, order| {
            self.write_order(writer, order, has_netted_orders)
        })?;
        write_table(directory.join(QUOTES_FILE), &QUOTE_COLUMNS, &self.orders, |writer, order| {
            self.write_quotes(writer, order)
        })?;
        write_path(scenario_path, |path| {
            let temporary_path = path.with_extension("tmp");
            fs::write(&temporary_path, toml::to_string(&self.scenario).map_err(io::Error::other)?)?;
            File::open(&temporary_path)?.sync_all()?;
            fs::rename(temporary_path, path)
        })
    }

    fn write_order(
        &self,
        writer: &mut csv::Writer<File>,
        order: &Order,
        has_date_columns: bool,
    ) -> csv::Result<()> {
        let mode =
            if order.netted.is_some() { StatedMode::Netted } else { StatedMode::Immediate(order.mode) };
        let date_cells = order.netted.map_or((None, None), |terms| (terms.tenor, terms.settlement_date));
        order.lines.iter().zip(1u32..).try_for_each(|(line, line_number)| {
            let instrument = self.get_instrument(line.instrument_index);
            writer.serialize((
                &*order.id,
                line_number,
                order.time_ms,
                self.get_member(order.client_index).id.as_str(),
                instrument.id.as_str(),
                line.side.get_keyword(),
                instrument.format_quantity(line.quantity),
                line.limit_price.map(|price| instrument.format_price(price)),
                mode.get_keyword(),
                order.path_count,
                has_date_columns.then_some(date_cells).as_slice(),
            ))
        })
    }

    fn write_quotes(&self, writer: &mut csv::Writer<File>, order: &Order) -> csv::Result<()> {
        let numbered_lines = order.lines.iter().zip(1u32..).cycle();
        order.line_quotes.iter().zip(numbered_lines).try_for_each(|(line_quote, (line, line_number))| {
            writer.serialize((
                &*order.id,
                line_number,
                self.get_member(line_quote.dealer_index).id.as_str(),
                self.get_instrument(line.instrument_index).format_price(line_quote.price),
                line_quote.delay_ms,
            ))
        })
    }

    fn write_instrument(&self, writer: &mut csv::Writer<File>, instrument: &Instrument) -> csv::Result<()> {
        let Instrument { id, currency, kind } = instrument;
        let stated = self.stated_prices.get(id).copied().unwrap_or_default();
        let price_cells =
            (stated.encoded_price.map(|price| instrument.format_price(price)), stated.collar_percent);
        match kind {
            InstrumentKind::Bond(bond) => writer.serialize((
                (id, Kind::Bond.get_keyword(), currency, ""),
                (bond.coupon_percent, bond.coupon_frequency, bond.day_count),
                (bond.issue_date, bond.maturity_date, bond.first_coupon_date, bond.penultimate_coupon_date),
                (bond.ex_dividend_days > 0).then_some(bond.ex_dividend_days),
                price_cells,
                [bond.min_denomination, bond.denomination_increment]
                    .map(|face| face.map(|face| instrument.format_quantity(face.get()))),
                "",
            )),
            InstrumentKind::Fx { base_currency } => writer.serialize((
                id,
                Kind::Fx.get_keyword(),
                currency,
                base_currency,
                [""; 8],
                price_cells,
                [""; 3],
            )),
        }
    }
}

fn write_table<T>(
    path: PathBuf,
    columns: &[Column],
    items: &[T],
    write_item: impl Fn(&mut csv::Writer<File>, &T) -> csv::Result<()>,
) -> Result<(), WriteError> {
    write_path(path, |path| {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
        writer.write_record(columns.iter().map(|column| column.name))?;
        items.iter().try_for_each(|item| write_item(&mut writer, item))?;
        writer.flush()?;
        writer.get_ref().sync_all()
    })
}

fn write_path(path: PathBuf, write: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), WriteError> {
    write(&path).map_err(|source| WriteError { path, source })
}
