//! The error for invalid input files.

use std::{fmt, path::PathBuf};

/// A file that cannot be read, is malformed, contradicts another file or exceeds a limit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct InputError {
    pub path: PathBuf,
    /// Counted from 1, as in a text editor. `None` if the error concerns the whole file.
    pub line: Option<usize>,
    /// Counted from 1: the field of a table, or the character of a TOML line.
    pub column: Option<usize>,
    /// The name of the table column or TOML key.
    pub field: Option<&'static str>,
    pub message: String,
}

impl fmt::Display for InputError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.path.display())?;
        if let Some(line) = self.line {
            write!(formatter, ", line {line}")?;
        }
        match (self.column, self.field) {
            (Some(column), Some(field)) => write!(formatter, ", column {column} ({field})")?,
            (Some(column), None) => write!(formatter, ", column {column}")?,
            (None, Some(field)) => write!(formatter, ", column {field}")?,
            (None, None) => {}
        }
        write!(formatter, ": {}", self.message)
    }
}

/// Quotes the start of a user's text for an error message, with control characters escaped.
pub(crate) fn quote_text(text: &str) -> String {
    const MAX_QUOTED_CHARACTERS: usize = 80;
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
