//! Statements, blotters and ISO 20022 messages of one account.
//!
//! A [`Statement`] is a pure function of a [`Viewer`], the market file and the account's receipts up to one ledger
//! height. Nothing in it or in its files depends on a clock, so a repeated request gives identical bytes.

mod builder;
mod checkpoint;
mod date_search;
mod files;
mod format;
pub mod iso20022;
mod obligation;
mod rows;
mod statement;
pub mod table;
mod viewer;

pub use builder::{StatementBuilder, StatementError};
pub use checkpoint::Checkpoint;
pub use date_search::{DateError, DateSearch};
pub use files::{WriteContent, WriteError, list_statement_files, write_statement_files};
pub use format::{AssetFormat, UnknownAsset, format_thirty_seconds, format_time, get_account_name};
pub use obligation::{Obligation, ObligationState};
pub use rows::{
    OrderIds, create_balance_table, create_blotter_table, create_movement_table, create_obligation_table,
};
pub use statement::*;
pub use viewer::Viewer;
