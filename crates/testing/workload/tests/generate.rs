//! The properties of generated workloads.

use std::collections::{HashMap, HashSet};

use vireo_market::InstrumentKind;
use vireo_protocol::{Mode, Side};
use vireo_workload::{GeneratorError, GeneratorOptions, Order, Quote, Workload, generate_workload};

fn create_options() -> GeneratorOptions {
    GeneratorOptions { rate: 1_000, seconds: 5, clients: 100, instruments: 200, ..Default::default() }
}

fn find_best_quote(order: &Order) -> Quote<'_> {
    let sign = if order.lines[0].side == Side::Buy { 1 } else { -1 };
    order.iter_quotes().min_by_key(|quote| sign * i128::from(quote.iter_prices().next().unwrap())).unwrap()
}

fn count_orders(workload: &Workload, predicate: impl Fn(&Order) -> bool) -> usize {
    workload.orders.iter().filter(|order| predicate(order)).count()
}

#[test]
fn depend_only_on_the_options() {
    let workload = generate_workload(&create_options()).unwrap();
    assert!(generate_workload(&create_options()).unwrap() == workload);
    assert!(generate_workload(&GeneratorOptions { seed: 2, ..create_options() }).unwrap() != workload);
    let directory = tempfile::tempdir().unwrap();
    workload.write(directory.path()).unwrap();
    assert!(Workload::load(directory.path()).unwrap() == workload);
}

#[test]
fn fund_every_order_and_quote_at_once() {
    let workload = generate_workload(&create_options()).unwrap();
    let mut balances: HashMap<_, _> = workload
        .holdings
        .iter()
        .map(|holding| ((holding.member_index, holding.asset.clone()), holding.amount))
        .collect();
    let mut debit = |member_index, asset, amount| {
        let balance = balances.get_mut(&(member_index, asset)).unwrap();
        *balance = balance.checked_sub(amount).unwrap();
    };
    for order in &workload.orders {
        for quote in order.iter_quotes() {
            let is_best = quote.get_dealer_index() == find_best_quote(order).get_dealer_index();
            for (line, price) in order.lines.iter().zip(quote.iter_prices()) {
                let instrument = workload.get_instrument(line.instrument_index);
                let cash =
                    instrument.compute_cash(line.quantity, price, workload.scenario.settlement_date).unwrap();
                let legs =
                    ((instrument.get_cash_asset(), cash), (instrument.get_traded_asset(), line.quantity));
                let (client_leg, dealer_leg) = if line.side == Side::Buy { legs } else { (legs.1, legs.0) };
                debit(quote.get_dealer_index(), dealer_leg.0, dealer_leg.1);
                if is_best {
                    debit(order.client_index, client_leg.0, client_leg.1);
                    let limit = line.limit_price.unwrap_or(price);
                    assert!(
                        if line.side == Side::Buy { price <= limit } else { price >= limit },
                        "{order:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn follow_the_requested_shape() {
    let options = GeneratorOptions {
        proven_fraction: 0.2,
        quotes_per_order: 20,
        top_dealer_share: Some(0.65),
        min_holdings: 15_000,
        ..create_options()
    };
    let workload = generate_workload(&options).unwrap();
    assert_eq!(
        (workload.members.len(), workload.instruments.len(), workload.holdings.len()),
        (140, 200, 15_000)
    );
    assert_eq!(
        count_orders(&workload, |order| order.iter_quotes().len() == 20 && order.time_ms < 5_000),
        5_000
    );
    assert!(count_orders(&workload, |order| order.mode == Mode::Proven).abs_diff(1_000) < 100);
    assert!(
        count_orders(&workload, |order| find_best_quote(order).get_dealer_index() == 0).abs_diff(3_250) < 100
    );
    // Under Zipf's law the first of 100 clients sends 19.3% of the orders.
    assert!(count_orders(&workload, |order| order.client_index == 40).abs_diff(964) < 100);
    let mut day_counts = HashSet::new();
    for instrument in &workload.instruments {
        if let InstrumentKind::Bond(bond) = &instrument.kind {
            isin::validate(instrument.id.as_str()).unwrap();
            day_counts.insert(bond.day_count.as_str());
        }
    }
    assert_eq!(day_counts.len(), 5);
}

#[test]
fn generate_the_smallest_market() {
    let options = GeneratorOptions { dealers: 1, clients: 1, instruments: 1, ..create_options() };
    let workload = generate_workload(&options).unwrap();
    assert_eq!(
        count_orders(&workload, |order| order.lines.len() == 1 && order.iter_quotes().len() == 1),
        5_000
    );
}

#[test]
fn refuse_options_out_of_range() {
    for (options, expected_parameter) in [
        (GeneratorOptions { rate: 0, ..create_options() }, "rate"),
        (GeneratorOptions { rate: u64::MAX, ..create_options() }, "rate"),
        (GeneratorOptions { proven_fraction: f64::NAN, ..create_options() }, "proven_fraction"),
        (
            GeneratorOptions { dealers: 1, top_dealer_share: Some(0.5), ..create_options() },
            "top_dealer_share",
        ),
        (GeneratorOptions { min_holdings: 1_000_000, ..create_options() }, "min_holdings"),
    ] {
        let error = generate_workload(&options).unwrap_err();
        assert!(
            matches!(error, GeneratorError::OutOfRange { parameter, .. } if parameter == expected_parameter)
        );
    }
}
