//! Finds a table's delimiter and header row by matching column names.

use std::cmp::Reverse;

use csv::StringRecord;

use crate::{Column, InputError, Source, table::Records};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many non-empty rows at the start of the file.
const MAX_LEADING_ROWS: usize = 100;

pub(crate) struct Header {
    pub delimiter: u8,
    /// The schema's columns that are present, each with its index in a record.
    pub fields: Vec<(Column, usize)>,
    /// The number of fields up to the last named one.
    pub width: usize,
    start_offset: usize,
    pub end_offset: usize,
}

impl Header {
    /// Returns the first row that, under some delimiter, names the most columns of `schema`.
    pub fn find(source: &Source, schema: &[Column]) -> Result<Self, InputError> {
        let header = DELIMITERS
            .into_iter()
            .flat_map(|delimiter| Self::list_candidates(&source.text, delimiter, schema))
            .min_by_key(|header| (Reverse(header.fields.len()), header.start_offset))
            .filter(|header| !header.fields.is_empty());
        let create_error = |offset, index: Option<usize>, field, message| InputError {
            line: Some(source.find_line(offset)),
            column: index.map(|index| index + 1),
            field,
            ..source.create_file_error(message)
        };
        let mut required_columns = schema.iter().filter(|column| column.is_required);
        let Some(header) = header else {
            let names = required_columns.map(|column| column.name).collect::<Vec<_>>().join(", ");
            return Err(create_error(
                0,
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

    fn list_candidates(text: &str, delimiter: u8, schema: &[Column]) -> Vec<Self> {
        let mut candidates = Vec::new();
        let mut records = Records::new(text, 0, delimiter);
        while candidates.len() < MAX_LEADING_ROWS
            && let Some((position, record)) = records.read_next()
        {
            let find_column = |cell| schema.iter().copied().find(|column| is_column_name(cell, *column));
            let fields = record
                .iter()
                .enumerate()
                .filter_map(|(index, cell)| Some((find_column(cell)?, index)))
                .collect();
            let width = record.len() - record.iter().rev().take_while(|cell| cell.trim().is_empty()).count();
            let end_offset = records.get_offset();
            candidates.push(Self { delimiter, fields, width, start_offset: position.0, end_offset });
        }
        candidates
    }

    pub fn find_field_index(&self, column: Column) -> Option<usize> {
        self.fields.iter().find(|(field, _)| field.name == column.name).map(|&(_, index)| index)
    }

    /// Returns whether `record` repeats this header, as it does where exports were concatenated.
    pub fn is_repeated_in(&self, record: &StringRecord) -> bool {
        self.fields
            .iter()
            .all(|&(column, index)| record.get(index).is_some_and(|cell| is_column_name(cell, column)))
    }
}

/// Compares letters and digits only, so that `Order ID`, `order-id` and `orderId` all name `order_id`.
fn is_column_name(cell: &str, column: Column) -> bool {
    let characters = cell.chars().filter(|character| character.is_alphanumeric());
    characters
        .map(|character| character.to_ascii_lowercase())
        .eq(column.name.chars().filter(|&character| character != '_'))
}
