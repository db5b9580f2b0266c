//! Typed access to the cells of one row.

use std::{fmt::Display, ops::RangeInclusive, str::FromStr};

use csv::StringRecord;
use vireo_identity::is_invisible;
use vireo_market::{Date, MemberRole, parse_amount};
use vireo_protocol::{Mode, Side};

use crate::{
    Column, ColumnKind, InputError, Table,
    date::parse_date,
    error::quote_text,
    number::{DecimalMark, NEUTRAL_SEPARATORS, NumberError, normalize_number, rewrite_number},
    table::trim_cell,
};

/// The location of a row in its table, kept for errors that are found after the row was visited.
#[derive(Clone, Copy, Debug)]
pub struct RowPosition(pub(crate) usize);

/// A value that a table spells as one of a few words, in any letter case.
pub trait Keyword: Copy + 'static {
    const ALL: &[Self];

    fn get_keyword(self) -> &'static str;

    /// Returns another spelling that is read, but never written.
    fn get_alias(self) -> Option<&'static str> {
        None
    }

    /// The error lists the keywords.
    fn parse_keyword(text: &str) -> Result<Self, String> {
        let is_match = |value: &Self| {
            value
                .get_alias()
                .into_iter()
                .chain([value.get_keyword()])
                .any(|name| name.eq_ignore_ascii_case(text))
        };
        Self::ALL.iter().copied().find(is_match).ok_or_else(|| {
            let keywords: Vec<_> = Self::ALL.iter().map(|value| value.get_keyword()).collect();
            format!("expected {}", keywords.join(" or "))
        })
    }
}

impl Keyword for Side {
    const ALL: &[Self] = &[Self::Buy, Self::Sell];

    fn get_keyword(self) -> &'static str {
        match self {
            Self::Buy => "buy",
            Self::Sell => "sell",
        }
    }

    fn get_alias(self) -> Option<&'static str> {
        Some(&self.get_keyword()[..1])
    }
}

impl Keyword for Mode {
    const ALL: &[Self] = &[Self::Optimistic, Self::Proven];

    fn get_keyword(self) -> &'static str {
        match self {
            Self::Optimistic => "optimistic",
            Self::Proven => "proven",
        }
    }
}

impl Keyword for MemberRole {
    const ALL: &[Self] = &[Self::Dealer, Self::Client];

    fn get_keyword(self) -> &'static str {
        match self {
            Self::Dealer => "dealer",
            Self::Client => "client",
        }
    }
}

/// A data row. Every `parse_` method refuses an empty cell; [`Row::parse_optional`] allows one.
pub struct Row<'a> {
    table: &'a Table,
    position: RowPosition,
    record: &'a StringRecord,
}

impl<'a> Row<'a> {
    pub(crate) fn new(table: &'a Table, position: RowPosition, record: &'a StringRecord) -> Self {
        Self { table, position, record }
    }

    pub fn get_position(&self) -> RowPosition {
        self.position
    }

    /// Returns the cell without surrounding whitespace. It is empty if the table lacks the column.
    pub fn get_cell(&self, column: Column) -> &'a str {
        trim_cell(self.get_untrimmed_cell(column))
    }

    pub fn get_untrimmed_cell(&self, column: Column) -> &'a str {
        let field_index = self.table.header.find_field_index(column);
        field_index.and_then(|index| self.record.get(index)).unwrap_or_default()
    }

    pub fn create_error(&self, column: Column, message: impl Display) -> InputError {
        self.table.create_error(self.position, column, message)
    }

    /// Returns an error that quotes the cell and gives `reason`.
    pub fn create_value_error(&self, column: Column, reason: impl Display) -> InputError {
        self.create_error(
            column,
            format_args!("invalid value {}: {reason}", quote_text(self.get_cell(column))),
        )
    }

    /// Returns `None` for an empty cell, and otherwise the result of `parse`.
    pub fn parse_optional<T>(
        &self,
        column: Column,
        parse: impl FnOnce(Column) -> Result<T, InputError>,
    ) -> Result<Option<T>, InputError> {
        if self.get_cell(column).is_empty() { Ok(None) } else { parse(column).map(Some) }
    }

    pub fn parse_text(&self, column: Column) -> Result<&'a str, InputError> {
        match self.get_cell(column) {
            "" => Err(self.create_error(column, "the value is missing")),
            text if !text.is_ascii() && text.contains(char::REPLACEMENT_CHARACTER) => {
                Err(self.create_value_error(column, "the text is not UTF-8; save the file as UTF-8"))
            }
            text if let Some(character) = text.chars().find(|&character| is_invisible(character)) => {
                let reason =
                    format!("it contains the invisible character U+{:04X}; remove it", u32::from(character));
                Err(self.create_value_error(column, reason))
            }
            // The reader takes a quote as syntax only directly after a delimiter.
            text if text.len() > 1 && text.starts_with('"') && text.ends_with('"') => Err(self
                .create_value_error(
                    column,
                    "the quotes would be part of the value; remove them, or the space before them",
                )),
            text => Ok(text),
        }
    }

    /// Parses the cell with `FromStr`, whose error must quote the text.
    pub fn parse_value<T: FromStr<Err: Display>>(&self, column: Column) -> Result<T, InputError> {
        self.parse_text(column)?.parse().map_err(|error| self.create_error(column, error))
    }

    pub fn parse_keyword<T: Keyword>(&self, column: Column) -> Result<T, InputError> {
        T::parse_keyword(self.parse_text(column)?).map_err(|reason| self.create_value_error(column, reason))
    }

    /// Rewrites the cell as a plain decimal, and passes that to `parse`.
    pub fn parse_number<T, E: Display>(
        &self,
        column: Column,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<T, InputError> {
        let text = self.parse_text(column)?;
        let text = match column.kind {
            ColumnKind::Percent => text.strip_suffix('%').unwrap_or(text).trim_end(),
            _ => text,
        };
        // A price that can be given in 32nds is never in the thousands, and `99'080` is a notation for 32nds.
        let is_grouped = text.contains(NEUTRAL_SEPARATORS) || text.matches(['.', ',']).count() > 1;
        if column.kind == ColumnKind::Rate && is_grouped && parse("1-00").is_ok() {
            let reason = "a bond's price has no thousands separator; write 32nds with a hyphen, as in 99-080";
            return Err(self.create_value_error(column, reason));
        }
        let mark = match column.kind {
            ColumnKind::Percent if text.contains(',') => Some(DecimalMark::Comma),
            ColumnKind::Percent => Some(DecimalMark::Point),
            // A program that groups digits with points separates cells with something other than a comma.
            ColumnKind::Rate if self.table.header.delimiter == b',' => {
                self.table.get_decimal_mark().or(Some(DecimalMark::Point))
            }
            _ => self.table.get_decimal_mark(),
        };
        let text = normalize_number(text, mark).or_else(|error| {
            // An amount's other separator groups thousands, once another number has shown the decimal mark.
            let is_grouped = error == NumberError::Ambiguous && column.kind == ColumnKind::Amount;
            let mark = self.table.get_decimal_mark().filter(|_| is_grouped);
            (mark.and_then(|mark| rewrite_number(text, mark)).map(Into::into))
                .ok_or_else(|| self.create_value_error(column, error))
        })?;
        parse(&text).map_err(|error| self.create_value_error(column, error))
    }

    /// Parses a percentage, with or without its `%` sign.
    pub fn parse_percent<T: FromStr<Err: Display>>(&self, column: Column) -> Result<T, InputError> {
        self.parse_number(column, str::parse)
    }

    pub fn parse_integer(&self, column: Column, range: RangeInclusive<u64>) -> Result<u64, InputError> {
        self.parse_number(column, |text| {
            let integer = parse_amount(text, 0).ok().filter(|integer| range.contains(integer));
            integer.ok_or_else(|| format!("expected an integer from {} to {}", range.start(), range.end()))
        })
    }

    pub fn parse_date(&self, column: Column) -> Result<Date, InputError> {
        parse_date(self.parse_text(column)?, || self.table.get_date_order())
            .map_err(|error| self.create_value_error(column, error))
    }
}
