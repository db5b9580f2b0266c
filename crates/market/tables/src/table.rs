//! Delimited tables as people and spreadsheets save them.
//!
//! [`Table`] accepts commas, semicolons, tabs or pipes, any line ending, rows above the header, empty rows,
//! repeated headers, padded cells, and columns in any order and letter case. It reads numbers and dates in local
//! spellings when the file leaves no doubt about their value, and otherwise refuses them with their location.
//! It never drops or shifts a row, a cell or a column silently.

use std::{cell::OnceCell, fmt::Display, path::Path};

use csv::StringRecord;
use vireo_identity::is_invisible;

use crate::{
    InputError, Row, RowPosition, Source,
    date::{self, DateOrder},
    header::Header,
    number::{self, DecimalMark},
};

pub const MAX_TABLE_BYTES: u64 = 2 << 30;
/// The characters that make a spreadsheet run a cell as a formula.
pub const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// What a column holds. Numbers and dates tell the table which spelling the file uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    Text,
    /// A number that is often in the thousands, so that `1.500` may be a grouped integer.
    Amount,
    /// A price, for which three decimals are ordinary.
    Rate,
    /// A number below 1,000, in which a point or a comma can only be the decimal mark.
    Percent,
    Date,
}

/// A column of a table's schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Column {
    /// In lower case, with underscores. A header may use any letter case, spaces or hyphens.
    pub name: &'static str,
    pub kind: ColumnKind,
    /// Whether the header must have this column. An absent column reads as empty.
    pub is_required: bool,
}

impl Column {
    pub const fn required(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind, is_required: true }
    }

    pub const fn optional(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind, is_required: false }
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TableOptions {
    /// An unknown column to ignore, or * for all. Any other unknown column that is not a comment is refused
    #[arg(long = "ignore-column", value_name = "NAME")]
    pub ignored_columns: Vec<String>,
    /// The number of lines above the header to ignore, even if they look like data
    #[arg(long = "skip-rows", value_name = "COUNT", default_value_t = 0)]
    pub skipped_line_count: usize,
}

impl TableOptions {
    pub(crate) const ANY_COLUMN: &str = "*";

    pub fn ignore_unknown_columns() -> Self {
        Self { ignored_columns: vec![Self::ANY_COLUMN.to_owned()], ..Self::default() }
    }
}

/// A table file whose header has been matched against a schema.
pub struct Table {
    pub(crate) source: Source,
    pub(crate) header: Header,
    ignores_unnamed_columns: bool,
    reads_commented_rows: bool,
    decimal_mark: OnceCell<Option<DecimalMark>>,
    date_order: OnceCell<Option<DateOrder>>,
}

impl Table {
    /// Reads the file at `path` and finds its delimiter and its header. Refuses a column outside `schema`, unless it
    /// is a comment.
    pub fn open(path: &Path, schema: &[Column]) -> Result<Self, InputError> {
        Self::open_with_options(path, schema, &TableOptions::default())
    }

    pub fn open_with_options(
        path: &Path,
        schema: &[Column],
        options: &TableOptions,
    ) -> Result<Self, InputError> {
        let source = Source::read(path, MAX_TABLE_BYTES)?;
        let header = Header::find(&source, source.find_line_offset(options.skipped_line_count), schema)?;
        header.check_unknown_columns(&source, schema, options)?;
        header.check_ignored_columns(&source, options)?;
        header.check_leading_rows(&source, schema)?;
        let ignores_unnamed_columns =
            options.ignored_columns.iter().any(|name| name.is_empty() || name == TableOptions::ANY_COLUMN);
        Ok(Self {
            source,
            header,
            ignores_unnamed_columns,
            reads_commented_rows: false,
            decimal_mark: OnceCell::new(),
            date_order: OnceCell::new(),
        })
    }

    /// Refuses a row above the header that has an amount or a price, and for each of `name_checks` a cell that passes it, such as a
    /// side and an instrument. Every data row has those, whatever its columns and its delimiter.
    pub fn check_titles(&self, name_checks: &[&dyn Fn(&str) -> bool]) -> Result<(), InputError> {
        self.header.check_titles(&self.source, name_checks)
    }

    /// Reads a row that starts with `#` as data, for a caller that takes no action on any row.
    pub fn with_commented_rows(self) -> Self {
        Self { reads_commented_rows: true, ..self }
    }

    /// Calls `visit` with each data row in file order, and stops at the first error.
    pub fn visit_rows(
        &self,
        mut visit: impl FnMut(&Row<'_>) -> Result<(), InputError>,
    ) -> Result<(), InputError> {
        let mut records = self.read_records();
        while let Some((position, record)) = records.read_next() {
            if self.header.is_repeated_in(record) {
                self.header.check_repetition(&self.source, position.0, record)?;
            } else {
                self.check_shape(position, record)?;
                visit(&Row::new(self, position, record))?;
            }
        }
        Ok(())
    }

    /// Returns an error for a cell of a row that was visited earlier.
    pub fn create_error(&self, position: RowPosition, column: Column, message: impl Display) -> InputError {
        InputError {
            line: Some(self.find_line(position)),
            column: self.header.find_field_index(column).map(|index| index + 1),
            field: Some(column.name),
            ..self.source.create_file_error(message.to_string())
        }
    }

    /// Returns the line on which a row starts. It scans the file, so it is for error messages only.
    pub fn find_line(&self, position: RowPosition) -> usize {
        self.source.find_line(position.0)
    }

    /// Refuses a row that may be commented out, whose cells may not be under their own columns, or that contains other rows.
    fn check_shape(&self, position: RowPosition, record: &StringRecord) -> Result<(), InputError> {
        let (names, delimiter) = (&self.header.names, char::from(self.header.delimiter));
        // From one cell to the same cell of the next row, there are as many delimiters as in a whole row.
        let contains_row =
            |cell: &str| cell.contains(['\n', '\r']) && cell.matches(delimiter).count() + 1 >= names.len();
        let is_unnamed_value = |(name, cell): (&str, &str)| {
            !self.ignores_unnamed_columns && trim_cell(name).is_empty() && !trim_cell(cell).is_empty()
        };
        let (cell_count, column_count) = (record.len(), names.len());
        let is_commented = {
            let text = self.source.text[position.0..]
                .trim_start_matches(|character: char| character != delimiter && character.is_whitespace());
            text.starts_with('#') || text.starts_with("//")
        };
        let (index, message) = if is_commented && !self.reads_commented_rows {
            (0, "the row starts with # or //, so it may be commented out or hold a spreadsheet's error; delete the row, or quote its first value".to_owned())
        } else if let Some(index) = record.iter().position(contains_row) {
            (
                index,
                "the cell's opening quote is not closed in its row, so the cell contains the following rows"
                    .to_owned(),
            )
        } else if cell_count < column_count {
            (
                cell_count,
                format!(
                    "the row has {cell_count} cells, expected the header's {column_count}; it is truncated, or lacks a {delimiter:?}"
                ),
            )
        } else if cell_count > column_count {
            (
                column_count,
                format!(
                    "the row has a cell past the {column_count} columns of the header; quote any value that contains {delimiter:?}"
                ),
            )
        } else if let Some(index) = names.iter().zip(record).position(is_unnamed_value) {
            (
                index,
                format!(
                    "the value is in a column without a name; quote any value that contains {delimiter:?}, or name the column comment"
                ),
            )
        } else {
            return Ok(());
        };
        Err(self.source.create_row_error(position.0, Some(index), message))
    }

    fn read_records(&self) -> Records<'_> {
        Records::new(&self.source.text, self.header.end_offset, self.header.delimiter)
    }

    /// Returns the decimal mark that most of the file's unambiguous numbers use.
    pub(crate) fn get_decimal_mark(&self) -> Option<DecimalMark> {
        *self.decimal_mark.get_or_init(|| {
            let marks =
                self.sample_cells(&[ColumnKind::Amount, ColumnKind::Rate], number::infer_decimal_mark);
            let comma_count = marks.iter().filter(|&&mark| mark == DecimalMark::Comma).count();
            let mark = if 2 * comma_count > marks.len() { DecimalMark::Comma } else { DecimalMark::Point };
            (!marks.is_empty()).then_some(mark).or_else(|| {
                // A percentage may have its own mark, so it counts only in a file without another such number.
                find_unanimous(self.sample_cells(&[ColumnKind::Percent], number::infer_percent_mark))
            })
        })
    }

    /// Returns the order of day and month on which all of the file's unambiguous dates agree.
    pub(crate) fn get_date_order(&self) -> Option<DateOrder> {
        *self
            .date_order
            .get_or_init(|| find_unanimous(self.sample_cells(&[ColumnKind::Date], date::infer_date_order)))
    }

    /// Returns the first results of `infer` over the cells of the columns of `kinds`.
    fn sample_cells<T>(&self, kinds: &[ColumnKind], infer: fn(&str) -> Option<T>) -> Vec<T> {
        const SAMPLE_COUNT: usize = 10_000;
        let fields = self.header.fields.iter().filter(|(column, _)| kinds.contains(&column.kind));
        let mut samples = Vec::new();
        let mut records = self.read_records();
        while samples.len() < SAMPLE_COUNT
            && let Some((_, record)) = records.read_next()
        {
            samples.extend(fields.clone().filter_map(|&(_, index)| infer(trim_cell(record.get(index)?))));
        }
        samples
    }
}

fn find_unanimous<T: Copy + PartialEq>(samples: Vec<T>) -> Option<T> {
    samples.first().copied().filter(|first| samples.iter().all(|sample| sample == first))
}

/// Removes surrounding whitespace and invisible characters. Most cells have none, and are recognized without decoding a character.
pub(crate) fn trim_cell(cell: &str) -> &str {
    match (cell.as_bytes().first(), cell.as_bytes().last()) {
        (Some(first), Some(last)) if first.is_ascii_graphic() && last.is_ascii_graphic() => cell,
        _ => cell.trim_matches(|character: char| character.is_whitespace() || is_invisible(character)),
    }
}

/// The non-empty records of a text, from a byte offset.
pub(crate) struct Records<'a> {
    text: &'a str,
    start_offset: usize,
    reader: csv::Reader<&'a [u8]>,
    record: StringRecord,
}

impl<'a> Records<'a> {
    pub fn new(text: &'a str, start_offset: usize, delimiter: u8) -> Self {
        let reader = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .from_reader(&text.as_bytes()[start_offset..]);
        Self { text, start_offset, reader, record: StringRecord::new() }
    }

    /// Returns the offset of the first byte that has not been read.
    pub fn get_offset(&self) -> usize {
        self.start_offset + self.reader.position().byte() as usize
    }

    pub fn read_next(&mut self) -> Option<(RowPosition, &StringRecord)> {
        loop {
            // The reader skips line ends before a record, and counts them as part of it.
            let offset = self.get_offset();
            let unread_bytes = self.text.as_bytes()[offset..].iter();
            let offset = offset + unread_bytes.take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
            let has_record = self.reader.read_record(&mut self.record);
            if !has_record.expect("a flexible reader cannot fail on UTF-8 in memory") {
                return None;
            }
            if self.record.iter().any(|cell| !trim_cell(cell).is_empty()) {
                return Some((RowPosition(offset), &self.record));
            }
        }
    }
}
