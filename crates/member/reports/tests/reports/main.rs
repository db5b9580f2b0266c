//! Statements of accounts on a real ledger, and their files.

mod files;
mod fixture;
mod netting;
mod statements;
