//! What a user can compare with the source of a file. CSV has no terminator, so no reader can detect a truncation by itself.

use std::{fmt, path::PathBuf};

use crate::{InputError, Table, error::quote_text};

pub struct TableSummary {
    path: PathBuf,
    pub row_count: usize,
    /// The number and the text of each non-empty line above the header.
    skipped_lines: Vec<(usize, String)>,
    has_final_line_end: bool,
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct RowCountOption {
    /// The number of data rows that the input must have, which detects a file that is cut off between rows
    #[arg(long, value_name = "COUNT")]
    pub row_count: Option<usize>,
}

impl Table {
    pub fn summarize(&self) -> Result<TableSummary, InputError> {
        let (source, mut row_count) = (&self.source, 0);
        self.visit_rows(|_| {
            row_count += 1;
            Ok(())
        })?;
        let leading_text = source.text[..self.header.start_offset].replace("\r\n", "\n");
        let lines = (1..).zip(leading_text.split(['\r', '\n']).map(str::to_owned));
        Ok(TableSummary {
            path: source.path.clone(),
            row_count,
            skipped_lines: lines.filter(|(_, line)| line.contains(char::is_alphanumeric)).collect(),
            has_final_line_end: source.text.ends_with(['\r', '\n']),
        })
    }
}

impl RowCountOption {
    /// Compares the option with the total over `summaries`.
    pub fn check_row_count(self, summaries: &[TableSummary]) -> Result<(), InputError> {
        let row_count: usize = summaries.iter().map(|summary| summary.row_count).sum();
        let Some((expected_count, summary)) =
            self.row_count.filter(|count| *count != row_count).zip(summaries.first())
        else {
            return Ok(());
        };
        let message = format!("the input has {row_count} data rows, but --row-count is {expected_count}");
        Err(InputError { path: summary.path.clone(), line: None, column: None, field: None, message })
    }
}

impl fmt::Display for TableSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {} data rows", self.path.display(), self.row_count)?;
        if !self.has_final_line_end {
            write!(formatter, ", the last without a line end")?;
        }
        (self.skipped_lines.iter()).try_for_each(|(line_number, line)| {
            write!(formatter, "\n  skipped line {line_number} above the header: {}", quote_text(line))
        })
    }
}
