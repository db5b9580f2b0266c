//! Finds a table's delimiter and header row by matching column names.

use std::cmp::Reverse;

use csv::StringRecord;

use crate::{
    Column, ColumnKind, InputError, Source, TableOptions,
    error::quote_text,
    number::{DecimalMark, rewrite_number},
    table::Records,
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many non-empty rows at the start of the file.
const MAX_LEADING_ROWS: usize = 100;
/// An unknown column with one of these names, or whose name starts with `#`, is ignored.
const COMMENT_COLUMNS: [&str; 7] =
    ["comment", "comments", "note", "notes", "remark", "remarks", "description"];
/// A row above the header is data if it has this many values, and either the header's width or a number under an amount
/// or a price. Directly above the header, its width and one value for each required column are enough.
const MIN_DATA_ROW_VALUES: usize = 4;

pub(crate) struct Header {
    pub delimiter: u8,
    /// The schema's columns that are present, each with its index in a record.
    pub fields: Vec<(Column, usize)>,
    /// Every cell of the header row.
    pub names: StringRecord,
    /// The end of the lines that the user has skipped.
    title_offset: usize,
    pub start_offset: usize,
    pub end_offset: usize,
}

impl Header {
    /// Returns the first row from `title_offset` on that, under some delimiter, names the most columns of `schema`.
    pub fn find(source: &Source, title_offset: usize, schema: &[Column]) -> Result<Self, InputError> {
        let header = DELIMITERS
            .into_iter()
            .flat_map(|delimiter| Self::list_candidates(&source.text, title_offset, delimiter, schema))
            .min_by_key(|header| (Reverse(header.fields.len()), header.start_offset))
            .filter(|header| !header.fields.is_empty());
        let create_error = |offset, index, field, message| InputError {
            field,
            ..source.create_row_error(offset, index, message)
        };
        let mut required_columns = schema.iter().filter(|column| column.is_required);
        let Some(header) = header else {
            let names = required_columns.map(|column| column.name).collect::<Vec<_>>().join(", ");
            return Err(create_error(
                title_offset,
                Some(0),
                None,
                format!("expected a header row with the columns {names}"),
            ));
        };
        if let Some(column) = required_columns.find(|column| header.find_field_index(**column).is_none()) {
            let message = format!("the header lacks the required column {}", column.name);
            return Err(create_error(header.start_offset, None, Some(column.name), message));
        }
        let is_duplicate =
            |&&(column, index): &&(Column, usize)| header.find_field_index(column) != Some(index);
        if let Some(&(column, index)) = header.fields.iter().find(is_duplicate) {
            let message = format!("the header has the column {} twice", column.name);
            return Err(create_error(header.start_offset, Some(index), Some(column.name), message));
        }
        Ok(header)
    }

    fn list_candidates(text: &str, title_offset: usize, delimiter: u8, schema: &[Column]) -> Vec<Self> {
        let mut candidates = Vec::new();
        let mut records = Records::new(text, title_offset, delimiter);
        while candidates.len() < MAX_LEADING_ROWS
            && let Some((position, record)) = records.read_next()
        {
            let find_column = |cell| schema.iter().copied().find(|column| is_same_name(cell, column.name));
            let fields = record
                .iter()
                .enumerate()
                .filter_map(|(index, cell)| Some((find_column(cell)?, index)))
                .collect();
            let names = record.clone();
            let end_offset = records.get_offset();
            candidates.push(Self {
                delimiter,
                fields,
                names,
                title_offset,
                start_offset: position.0,
                end_offset,
            });
        }
        candidates
    }

    pub fn check_unknown_columns(
        &self,
        source: &Source,
        schema: &[Column],
        options: &TableOptions,
    ) -> Result<(), InputError> {
        let is_unknown = |cell: &str| {
            let known_names = schema.iter().map(|column| column.name).chain(COMMENT_COLUMNS);
            let mut names = known_names.chain(options.ignored_columns.iter().map(String::as_str));
            !cell.is_empty()
                && !cell.starts_with('#')
                && !names.any(|name| name == TableOptions::ANY_COLUMN || is_same_name(cell, name))
        };
        let Some(index) = self.names.iter().map(str::trim).position(is_unknown) else { return Ok(()) };
        let message = format!(
            "the column {} is unknown, expected one of {}; if it cannot change the result, name it with \
             --ignore-column, or start its name with #",
            quote_text(self.names[index].trim()),
            schema.iter().map(|column| column.name).collect::<Vec<_>>().join(", ")
        );
        Err(source.create_row_error(self.start_offset, Some(index), message))
    }

    /// Refuses an optional column that is marked as ignored, since the file has a result with it and another without.
    pub fn check_ignored_columns(&self, source: &Source, options: &TableOptions) -> Result<(), InputError> {
        let is_ignored = |&&(column, index): &&(Column, usize)| {
            !column.is_required
                && (self.names[index].trim().starts_with('#')
                    || options.ignored_columns.iter().any(|name| is_same_name(name, column.name)))
        };
        let Some(&(column, index)) = self.fields.iter().find(is_ignored) else { return Ok(()) };
        let message = format!(
            "the column {} can change the result, so neither # nor --ignore-column ignores it; remove that mark, \
             or delete the column",
            column.name
        );
        Err(source.create_row_error(self.start_offset, Some(index), message))
    }

    /// Returns whether this row names every required column of `schema`, or two columns and is no comment.
    fn is_header(&self, schema: &[Column]) -> bool {
        let has_column = |column: &Column| !column.is_required || self.find_field_index(*column).is_some();
        (self.fields.len() >= 2 && !self.names[0].trim().starts_with('#'))
            || (!self.fields.is_empty() && schema.iter().all(has_column))
    }

    /// Returns whether `record` has a number under one of this header's amounts or prices. One after a space is prose.
    fn has_number(&self, record: &StringRecord) -> bool {
        (self
            .fields
            .iter()
            .filter(|(column, _)| matches!(column.kind, ColumnKind::Amount | ColumnKind::Rate)))
        .any(|&(_, index)| record.get(index).is_some_and(is_number))
    }

    /// Refuses a data row above the header, where sorting a sheet or concatenating files puts some.
    pub fn check_leading_rows(&self, source: &Source, schema: &[Column]) -> Result<(), InputError> {
        let leading_text = &source.text[..self.start_offset];
        for delimiter in DELIMITERS {
            let rows = Self::list_candidates(leading_text, self.title_offset, delimiter, schema);
            let is_table = |pair: &&[Self]| pair[0].is_header(schema) && !pair[1].is_header(schema);
            if let Some([first_header, _]) = rows.windows(2).find(is_table) {
                let mut error = first_header.create_difference_error(source, self.start_offset, 0);
                error.message += ", or delete the earlier table if it is only a summary";
                return Err(error);
            }
        }
        DELIMITERS.into_iter().try_for_each(|delimiter| self.check_headerless_rows(source, schema, delimiter))
    }

    /// Refuses a row above the header that looks like data under `delimiter`. Under another delimiter than the header's,
    /// it must have a number and be no prose, since a title's commas can give it the header's width.
    fn check_headerless_rows(
        &self,
        source: &Source,
        schema: &[Column],
        delimiter: u8,
    ) -> Result<(), InputError> {
        let required_count = schema.iter().filter(|column| column.is_required).count();
        let mut records = Records::new(&source.text[..self.start_offset], self.title_offset, delimiter);
        while let Some((position, record)) = records.read_next() {
            let value_count = record.iter().filter(|cell| !cell.trim().is_empty()).count();
            let is_adjacent = || source.find_line(position.0) + 1 == source.find_line(self.start_offset);
            let is_full =
                value_count >= MIN_DATA_ROW_VALUES || (value_count >= required_count.max(2) && is_adjacent());
            if is_full
                && (delimiter == self.delimiter || (self.has_number(record) && !is_prose(record)))
                && (record.len() == self.names.len()
                    || (value_count >= MIN_DATA_ROW_VALUES && self.has_number(record)))
            {
                return Err(self.create_leading_row_error(source, position.0));
            }
        }
        Ok(())
    }

    /// A row with fewer values than a data row needs is a total, such as `Buy,5000000`.
    pub fn check_titles(
        &self,
        source: &Source,
        name_checks: &[&dyn Fn(&str) -> bool],
    ) -> Result<(), InputError> {
        let required_count = self.fields.iter().filter(|(column, _)| column.is_required).count();
        let is_amount_or_price = |cell: &str| {
            // Four digits before the hyphen are a year.
            let is_in_32nds = |(whole, ticks): (&str, &str)| {
                whole.len() < 4 && is_number(whole) && is_number(ticks.trim_end_matches('+'))
            };
            let is_compact_date =
                cell.len() == 8 && cell.starts_with("20") && cell.parse::<jiff::civil::Date>().is_ok();
            (is_number(cell) && !is_compact_date) || cell.split_once('-').is_some_and(is_in_32nds)
        };
        for delimiter in DELIMITERS {
            let mut records = Records::new(&source.text[..self.start_offset], self.title_offset, delimiter);
            while let Some((position, record)) = records.read_next() {
                let values = Vec::from_iter(record.iter().map(str::trim).filter(|cell| !cell.is_empty()));
                if values.len() >= required_count.min(MIN_DATA_ROW_VALUES)
                    && values.iter().any(|cell| is_amount_or_price(cell))
                    && name_checks.iter().all(|is_name| values.iter().any(|cell| is_name(cell)))
                {
                    return Err(self.create_leading_row_error(source, position.0));
                }
            }
        }
        Ok(())
    }

    fn create_leading_row_error(&self, source: &Source, offset: usize) -> InputError {
        let message = format!(
            "the row looks like data, but is above the header on line {}; move it, or pass --skip-rows {} if it is a title",
            source.find_line(self.start_offset),
            source.find_line(offset)
        );
        source.create_row_error(offset, Some(0), message)
    }

    pub fn find_field_index(&self, column: Column) -> Option<usize> {
        self.fields.iter().find(|(field, _)| field.name == column.name).map(|&(_, index)| index)
    }

    /// Returns whether `record` repeats this header, as it does where exports were concatenated.
    pub fn is_repeated_in(&self, record: &StringRecord) -> bool {
        self.fields
            .iter()
            .all(|&(column, index)| record.get(index).is_some_and(|cell| is_same_name(cell, column.name)))
    }

    /// Refuses a repetition of this header that renames an ignored column, whose values would then be ignored too.
    pub fn check_repetition(
        &self,
        source: &Source,
        offset: usize,
        record: &StringRecord,
    ) -> Result<(), InputError> {
        match self.names.iter().zip(record).position(|(name, cell)| !is_same_name(name, cell)) {
            Some(index) => Err(self.create_difference_error(source, offset, index)),
            None => Ok(()),
        }
    }

    fn create_difference_error(&self, source: &Source, offset: usize, index: usize) -> InputError {
        let message = format!(
            "this header differs from the header on line {}; give all parts of the file the same columns and delimiter",
            source.find_line(self.start_offset)
        );
        source.create_row_error(offset, Some(index), message)
    }
}

fn is_number(cell: &str) -> bool {
    !cell.is_empty()
        && [DecimalMark::Point, DecimalMark::Comma]
            .into_iter()
            .any(|mark| rewrite_number(cell, mark).is_some())
}

/// Returns whether `record` has a space in its first cell, or after a delimiter.
fn is_prose(record: &StringRecord) -> bool {
    record[0].trim().contains(' ') || record.iter().any(|cell| cell.starts_with(' '))
}

/// Compares letters and digits only, so that `Order ID`, `order-id` and `orderId` all name `order_id`.
fn is_same_name(left: &str, right: &str) -> bool {
    fn normalize_name(name: &str) -> impl Iterator<Item = char> {
        name.chars()
            .filter(|character| character.is_alphanumeric())
            .map(|character| character.to_ascii_lowercase())
    }
    normalize_name(left).eq(normalize_name(right))
}
