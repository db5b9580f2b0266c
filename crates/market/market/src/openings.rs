//! Derives the openings of committed terms from their owners' secrets, many at a time.

use borsh::BorshSerialize;
use vireo_crypto::{Opening, Secret};

use crate::{AuctionTerms, Date, QuoteTerms, RequestTerms};

/// A committed value that all the dealers of an order can open.
#[derive(Clone, Copy, BorshSerialize)]
pub enum RequestField {
    Quantity,
    Accrued,
}

/// Each of `inputs` is a secret, the context of the blinding, and the committed value.
fn derive_openings<'a, T: BorshSerialize>(
    domain: &'static str,
    inputs: impl IntoIterator<Item = (&'a Secret, T, i128)>,
) -> Vec<Opening> {
    let (contexts, values): (Vec<_>, Vec<_>) =
        inputs.into_iter().map(|(secret, context, value)| ((secret, context), value)).unzip();
    let blindings = Secret::derive_blindings(domain, contexts);
    values.into_iter().zip(blindings).map(|(value, blinding)| Opening { value, blinding }).collect()
}

/// Each of `inputs` is a secret with one amount for each line.
fn derive_line_openings<'a>(
    domain: &'static str,
    inputs: impl Iterator<Item = (&'a Secret, &'a Vec<u64>)>,
) -> Vec<Opening> {
    let lines = inputs.flat_map(|(secret, amounts)| {
        amounts.iter().enumerate().map(move |(index, &amount)| (secret, index, amount.into()))
    });
    derive_openings(domain, lines)
}

/// Each of `fields` is a request secret, (field, settlement date, line index), and the value.
///
/// The blinding depends on the settlement date, so the commitment on the ledger also fixes the trade's date.
pub fn derive_field_openings<'a>(
    fields: impl IntoIterator<Item = (&'a Secret, (RequestField, Date, usize), i128)>,
) -> Vec<Opening> {
    derive_openings("vireo/request-blinding", fields)
}

/// Returns the openings of the quantity and the accrued interest of each line of each of `terms`.
pub fn derive_request_openings<'a>(
    terms: impl IntoIterator<Item = &'a RequestTerms>,
) -> Vec<(Opening, Opening)> {
    let openings = derive_field_openings(terms.into_iter().flat_map(|terms| {
        terms.lines.iter().enumerate().flat_map(move |(index, line)| {
            [(RequestField::Quantity, line.quantity.into()), (RequestField::Accrued, line.accrued.into())]
                .map(|(field, value)| (&terms.request_secret, (field, terms.settlement_date, index), value))
        })
    }));
    openings.as_chunks().0.iter().map(|&[quantity, accrued]| (quantity, accrued)).collect()
}

/// Returns the opening of the limit of each line of each of `terms`.
pub fn derive_limit_openings<'a>(terms: impl IntoIterator<Item = &'a AuctionTerms>) -> Vec<Opening> {
    let inputs = terms.into_iter().map(|terms| (&terms.client_secret, &terms.limits));
    derive_line_openings("vireo/limit-blinding", inputs)
}

/// Returns the opening of the price of each line of each of `terms`.
pub fn derive_price_openings<'a>(terms: impl IntoIterator<Item = &'a QuoteTerms>) -> Vec<Opening> {
    open_prices(terms.into_iter().map(|terms| (&terms.dealer_secret, &terms.prices)))
}

/// Each of `quotes` is a dealer's secret with the price of each line.
pub(crate) fn open_prices<'a>(quotes: impl Iterator<Item = (&'a Secret, &'a Vec<u64>)>) -> Vec<Opening> {
    derive_line_openings("vireo/price-blinding", quotes)
}

/// Each of `lines` is a trade secret, a line index and the line's cash.
pub fn derive_cash_openings<'a>(lines: impl IntoIterator<Item = (&'a Secret, usize, i128)>) -> Vec<Opening> {
    derive_openings("vireo/cash-blinding", lines)
}
