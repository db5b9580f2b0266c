//! Describes an order as its client saw it.

use std::time::Duration;

use vireo_gateway::api::{OrderState, TradeStage, TradeStatus};
use vireo_protocol::Side;
use vireo_workload::{Order, Workload};

use super::{Row, members::Observation};

/// Separates the thousands of a decimal, and drops a fraction of zero.
pub(super) fn group_digits(decimal: &str) -> String {
    let decimal = decimal.strip_suffix(".00").unwrap_or(decimal);
    let mut text = decimal.to_owned();
    for index in (1..decimal.find('.').unwrap_or(decimal.len())).rev().skip(2).step_by(3) {
        text.insert(index, ',');
    }
    text
}

pub(super) fn list_client_rows(workload: &Workload, order: &Order, observation: &Observation) -> Vec<Row> {
    let mut rows = Vec::new();
    for line in &order.lines {
        let instrument = workload.get_instrument(line.instrument_index);
        let side = if line.side == Side::Buy { "buy" } else { "sell" };
        let quantity = group_digits(&instrument.format_quantity(line.quantity));
        let limit = line.limit_price.map(|price| format!(", limit {}", instrument.format_price(price)));
        let label = if rows.is_empty() { "order" } else { "" };
        rows.push(Row::new(
            label,
            format!("{side} {quantity} {}{}", instrument.id, limit.unwrap_or_default()),
        ));
    }
    let mut previous_state = None;
    for (elapsed, state) in &observation.states {
        if previous_state.replace(state) != Some(state) {
            append_state_rows(&mut rows, *elapsed, describe_state(workload, order, state));
        }
    }
    rows
}

fn append_state_rows(rows: &mut Vec<Row>, elapsed: Duration, texts: Vec<String>) {
    let mut label = format!("{:.2} s", elapsed.as_secs_f64());
    rows.extend(texts.into_iter().map(|text| Row::new(std::mem::take(&mut label), text)));
}

fn describe_state(workload: &Workload, order: &Order, state: &OrderState) -> Vec<String> {
    match state {
        OrderState::Open | OrderState::Failed { .. } => Vec::new(),
        OrderState::Matched { venue, quotes, .. } => {
            let quotes = quotes.iter().map(|quote| {
                let prices = std::iter::zip(&order.lines, &quote.prices)
                    .map(|(line, &price)| workload.get_instrument(line.instrument_index).format_price(price));
                format!("  {:<12} {}", quote.dealer.as_str(), Vec::from_iter(prices).join(" "))
            });
            [format!("venue {venue} ranks the quotes:")].into_iter().chain(quotes).collect()
        }
        OrderState::Traded(trade) => describe_trade(workload, order, trade),
    }
}

fn describe_trade(workload: &Workload, order: &Order, trade: &TradeStatus) -> Vec<String> {
    let dealer = trade.counterparty.as_ref().map_or("an unknown dealer", |dealer| dealer.as_str());
    let lines = std::iter::zip(&order.lines, &trade.lines)
        .map(|(ordered, line)| (workload.get_instrument(ordered.instrument_index), line));
    match trade.stage {
        TradeStage::Pending => {
            let prices = lines.map(|(instrument, line)| instrument.format_price(line.price));
            vec![format!("claim pending: {dealer} at {}", Vec::from_iter(prices).join(" "))]
        }
        TradeStage::Challenged { .. } => vec!["claim challenged".into()],
        TradeStage::Defended => vec!["claim defended".into()],
        TradeStage::Rejected(_) => vec!["claim rejected, cash refunded".into()],
        TradeStage::Booked(_) => vec![format!("booked with {dealer}")],
        TradeStage::Settled(_) => {
            let mut texts = vec![format!("settled with {dealer}")];
            for (instrument, line) in lines {
                let verb = if line.side == Side::Buy { "paid" } else { "received" };
                let format_cash = |cash| group_digits(&instrument.format_cash(cash));
                texts.push(format!("  {verb} {} {}", instrument.currency, format_cash(line.cash)));
                if let Ok(accrued @ 1..) = u64::try_from(line.accrued) {
                    texts.push(format!("    with accrued interest {}", format_cash(accrued)));
                }
            }
            texts
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_the_thousands() {
        for (decimal, expected) in
            [("0.50", "0.50"), ("100", "100"), ("1000.00", "1,000"), ("123456789.01", "123,456,789.01")]
        {
            assert_eq!(group_digits(decimal), expected);
        }
    }
}
