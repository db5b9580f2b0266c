//! Delimited tables as people and spreadsheets save them, and the instrument and reference data files.
//!
//! Every failure is an [`InputError`] that names the file, line and column.

mod altered_id;
mod date;
mod error;
mod header;
mod id_index;
pub mod instruments;
mod number;
pub mod reference_data;
mod row;
mod source;
mod summary;
mod suspect_id;
mod table;

pub use date::{DateError, DateOrder, parse_date};
pub use error::InputError;
pub use id_index::{IdIndex, normalize_id};
pub use row::{Keyword, Row, RowPosition};
pub use source::Source;
pub use summary::{RowCountOption, TableSummary};
pub use suspect_id::SuspectIds;
pub use table::{Column, ColumnKind, FORMULA_PREFIXES, MAX_TABLE_BYTES, Table, TableOptions};
