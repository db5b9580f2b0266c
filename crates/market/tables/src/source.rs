//! The text of an input file, and the locations in it.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use crate::InputError;

pub struct Source {
    pub(crate) path: PathBuf,
    pub text: String,
}

impl Source {
    /// Reads UTF-8 text, or the encoding that a byte order mark names. Invalid bytes become U+FFFD.
    ///
    /// Concatenated files have a mark before each part. Before a quote, it would make that quote part of the cell.
    pub fn read(path: &Path, max_bytes: u64) -> Result<Self, InputError> {
        let mut source = Self { path: path.to_owned(), text: String::new() };
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes))
            .map_err(|error| source.create_file_error(format!("cannot read the file: {error}")))?;
        if bytes.len() as u64 > max_bytes {
            return Err(source.create_file_error(format!("the file exceeds the limit of {max_bytes} bytes")));
        }
        source.text = encoding_rs::UTF_8.decode(&bytes).0.replace('\u{feff}', "");
        Ok(source)
    }

    /// Returns the offset that follows the first `line_count` lines.
    pub(crate) fn find_line_offset(&self, line_count: usize) -> usize {
        let line_ends = (0..self.text.len()).filter(|&index| self.is_line_end(index)).map(|index| index + 1);
        std::iter::once(0).chain(line_ends).nth(line_count).unwrap_or(self.text.len())
    }

    /// LF, CRLF and CR each end a line.
    fn is_line_end(&self, index: usize) -> bool {
        let bytes = self.text.as_bytes();
        bytes[index] == b'\n' || (bytes[index] == b'\r' && bytes.get(index + 1) != Some(&b'\n'))
    }

    pub fn create_file_error(&self, message: String) -> InputError {
        InputError { path: self.path.clone(), line: None, column: None, field: None, message }
    }

    /// Returns an error for the row at byte `offset`, and its cell at `field_index` if there is one.
    pub(crate) fn create_row_error(
        &self,
        offset: usize,
        field_index: Option<usize>,
        message: String,
    ) -> InputError {
        InputError {
            line: Some(self.find_line(offset)),
            column: field_index.map(|index| index + 1),
            ..self.create_file_error(message)
        }
    }

    /// Returns the number of the line that holds the byte at `offset`.
    pub fn find_line(&self, offset: usize) -> usize {
        (0..offset.min(self.text.len())).filter(|&index| self.is_line_end(index)).count() + 1
    }

    /// Returns the number, within its line, of the character at `offset`.
    pub fn find_character_column(&self, offset: usize) -> usize {
        let prefix = self.text.get(..offset).unwrap_or_default();
        prefix.chars().rev().take_while(|&character| character != '\n').count() + 1
    }
}
