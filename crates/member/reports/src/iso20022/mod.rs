//! ISO 20022 messages. Every identifier and time in them comes from the ledger, so they are reproducible.

mod cash;
mod securities;
mod writer;

pub use cash::{has_cash_holdings, write_cash_notification, write_cash_statement};
pub use securities::{
    BondSettlement, list_bond_settlements, write_holdings_report, write_settlement_confirmation,
};
use vireo_crypto::{PublicKey, hash};

use crate::Statement;

/// The issuer of the proprietary identifiers.
const SCHEME_NAME: &str = "VIREO";
const MAX_REFERENCE_CHARACTERS: usize = 35;

/// Returns `id` as a `Max35Text`, if it fits one. A UUID has 36 characters, and fits without its hyphens.
fn format_owner_reference(id: &str) -> Option<String> {
    let is_uuid = id.split('-').map(str::len).eq([8, 4, 4, 4, 12])
        && id.bytes().all(|byte| byte == b'-' || byte.is_ascii_hexdigit());
    let text = if is_uuid { id.replace('-', "") } else { id.to_owned() };
    ((1..=MAX_REFERENCE_CHARACTERS).contains(&text.chars().count()) && !text.contains(char::is_control))
        .then_some(text)
}

/// Abbreviates an account key to fit the 34 characters of an account identification.
fn format_account_id(account: &PublicKey) -> String {
    hex::encode(&account.0[..16])
}

/// Returns an identifier that is unique for the account, the period and `subject`.
fn compute_statement_id(statement: &Statement, subject: &str) -> String {
    let identity = (statement.account, statement.opening.height, statement.closing.height, subject);
    format!("{:.32}", hash("vireo/statement-id", &identity))
}

fn get_direction_code(is_credit: bool) -> &'static str {
    if is_credit { "CRDT" } else { "DBIT" }
}
