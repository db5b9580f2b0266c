//! Resolves the identifiers by which one file refers to the rows of another.

use std::{cell::OnceCell, collections::HashMap, sync::Arc};

use vireo_market::MAX_IDENTIFIER_BYTES;

use crate::{Column, FORMULA_PREFIXES, InputError, Row};

/// Maps each identifier that a file defines to its index, in order of definition.
pub struct IdIndex {
    file_name: &'static str,
    max_count: usize,
    indexes: HashMap<Arc<str>, u32>,
    /// By identifier after [`normalize_id`]; `None` where several identifiers have the same form.
    normalized_indexes: OnceCell<HashMap<String, Option<u32>>>,
}

impl IdIndex {
    pub fn new(file_name: &'static str, max_count: usize) -> Self {
        Self { file_name, max_count, indexes: HashMap::new(), normalized_indexes: OnceCell::new() }
    }

    /// Indexes the distinct `ids` of the file that errors call `file_name`.
    pub fn from_ids<'a>(file_name: &'static str, ids: impl IntoIterator<Item = &'a str>) -> Self {
        Self {
            indexes: ids.into_iter().map(Arc::from).zip(0..).collect(),
            ..Self::new(file_name, usize::MAX)
        }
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

    /// Returns the index of the identifier in `column`: the exact match, or the only one with the same normal form.
    pub fn resolve_id(&self, row: &Row<'_>, column: Column) -> Result<u32, InputError> {
        self.find_index(row.parse_text(column)?).map_err(|reason| row.create_value_error(column, reason))
    }

    /// Like [`Self::resolve_id`], for text from any source. The error is the reason.
    pub fn find_index(&self, id: &str) -> Result<u32, String> {
        if let Some(index) = self.get_exact_index(id) {
            return Ok(index);
        }
        let normalized_indexes = self.normalized_indexes.get_or_init(|| {
            let mut indexes = HashMap::new();
            for (id, &index) in &self.indexes {
                indexes.entry(normalize_id(id)).and_modify(|index| *index = None).or_insert(Some(index));
            }
            indexes
        });
        let reason = match normalized_indexes.get(&normalize_id(id)) {
            Some(&Some(index)) => return Ok(index),
            Some(None) => "it matches several identifiers, ignoring letter case, in",
            None => "it is not listed in",
        };
        Err(format!("{reason} {}", self.file_name))
    }
}

/// Returns the form in which two spellings of an id are equal: in lower case, and `EUR/USD` without its slash.
pub fn normalize_id(id: &str) -> String {
    match id.split_once('/') {
        Some((base, quote)) if base.len() == 3 && quote.len() == 3 => [base, quote].concat().to_lowercase(),
        _ => id.to_lowercase(),
    }
}
