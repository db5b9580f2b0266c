//! The netted orders of a generated workload: their date, their credit, and the roll that makes them due.

use std::collections::BTreeSet;

use vireo_market::{MAX_AMOUNT, Tenor};

use super::GeneratorOptions;
use crate::{CreditLine, NettedTerms, Order, Roll};

/// The business day after [`super::SETTLEMENT_DATE`].
pub(super) const VALUE_DATE: jiff::civil::Date = jiff::civil::date(2027, 2, 1);
pub(super) const NETTED_TERMS: NettedTerms =
    NettedTerms { tenor: Some(Tenor::BusinessDays(1)), settlement_date: None };
/// The roll follows the last netted order by this time, so that each order is booked for [`VALUE_DATE`].
const ROLL_DELAY_MS: u64 = 5_000;

/// Returns ample credit, in both directions, between the client of each netted order and each dealer that quotes it.
pub(super) fn list_credit_lines(orders: &[Order]) -> Vec<CreditLine> {
    let mut pairs = BTreeSet::new();
    for order in orders.iter().filter(|order| order.netted.is_some()) {
        for dealer_index in order.iter_quotes().map(|quote| quote.get_dealer_index()) {
            pairs.extend([(order.client_index, dealer_index), (dealer_index, order.client_index)]);
        }
    }
    let currency = "USD".parse().expect("USD is a currency");
    let create_line = |(member_index, counterparty_index)| CreditLine {
        member_index,
        counterparty_index,
        currency,
        max_open_value: MAX_AMOUNT,
        max_tenor_days: 7,
    };
    pairs.into_iter().map(create_line).collect()
}

/// Returns the time from which no order is netted.
pub(super) fn compute_netted_end_ms(options: &GeneratorOptions) -> u64 {
    if options.netted_fraction > 0.0 { options.netted_seconds.unwrap_or(options.seconds) * 1000 } else { 0 }
}

pub(super) fn list_rolls(options: &GeneratorOptions) -> Vec<Roll> {
    let roll = Roll { at_ms: compute_netted_end_ms(options) + ROLL_DELAY_MS, date: VALUE_DATE.into() };
    Vec::from_iter((options.netted_fraction > 0.0).then_some(roll))
}
