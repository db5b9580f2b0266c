//! Resolves the identifiers by which one file refers to the rows of another.

use std::{cell::OnceCell, collections::HashMap, sync::Arc};

use vireo_market::MAX_IDENTIFIER_BYTES;

use crate::{Column, FORMULA_PREFIXES, InputError, Row};

/// Maps each identifier that a file defines to its index, in order of definition.
pub struct IdIndex {
    file_name: &'static str,
    max_count: usize,
    indexes: HashMap<Arc<str>, u32>,
    /// By identifier in lower case; `None` where several identifiers differ only in letter case.
    lowercase_indexes: OnceCell<HashMap<String, Option<u32>>>,
}

impl IdIndex {
    pub fn new(file_name: &'static str, max_count: usize) -> Self {
        Self { file_name, max_count, indexes: HashMap::new(), lowercase_indexes: OnceCell::new() }
    }

    pub fn get_exact_index(&self, id: &str) -> Option<u32> {
        self.indexes.get(id).copied()
    }

    /// Gives the next index to the identifier in `column`, and returns the identifier.
    pub fn define_id(&mut self, row: &Row<'_>, column: Column) -> Result<Arc<str>, InputError> {
        let id = row.parse_text(column)?;
        if id.len() > MAX_IDENTIFIER_BYTES || id.chars().any(char::is_control) {
            let reason = format!("expected at most {MAX_IDENTIFIER_BYTES} bytes and no control character");
            return Err(row.create_value_error(column, reason));
        }
        // Identifiers are copied verbatim into CSV results, which users open in spreadsheets.
        if id.starts_with(FORMULA_PREFIXES) {
            return Err(row.create_value_error(column, "an identifier must not start with =, +, - or @"));
        }
        let index = self.indexes.len();
        if index == self.max_count {
            let message =
                format!("the file exceeds the limit of {} distinct {} values", self.max_count, column.name);
            return Err(row.create_error(column, message));
        }
        let id = Arc::<str>::from(id);
        if self.indexes.insert(id.clone(), index as u32).is_some() {
            return Err(row.create_value_error(column, "an earlier row has the same identifier"));
        }
        Ok(id)
    }

    /// Returns the index of the identifier in `column`: the exact match, or the only one in another letter case.
    pub fn resolve_id(&self, row: &Row<'_>, column: Column) -> Result<u32, InputError> {
        let id = row.parse_text(column)?;
        if let Some(index) = self.get_exact_index(id) {
            return Ok(index);
        }
        let lowercase_indexes = self.lowercase_indexes.get_or_init(|| {
            let mut indexes = HashMap::new();
            for (id, &index) in &self.indexes {
                indexes.entry(id.to_lowercase()).and_modify(|index| *index = None).or_insert(Some(index));
            }
            indexes
        });
        let reason = match lowercase_indexes.get(&id.to_lowercase()) {
            Some(&Some(index)) => return Ok(index),
            Some(None) => "it matches several identifiers, ignoring letter case, in",
            None => "it is not listed in",
        };
        Err(row.create_value_error(column, format_args!("{reason} {}", self.file_name)))
    }
}
