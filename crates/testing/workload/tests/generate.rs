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
fn roll_the_date_after_the_netted_orders_and_before_the_later_immediate_ones() {
    let options =
        GeneratorOptions { seconds: 10, netted_fraction: 1.0, netted_seconds: Some(2), ..create_options() };
    let workload = generate_workload(&options).unwrap();
    assert!(workload.orders.iter().all(|order| order.netted.is_some() == (order.time_ms < 2_000)));
    assert_eq!(workload.scenario.rolls[0].at_ms, 7_000);
}

#[test]
fn fund_netted_orders_at_the_net_need_plus_a_twentieth_of_the_rest() {
    let workload = generate_workload(&GeneratorOptions { netted_fraction: 1.0, ..create_options() }).unwrap();
    let mut totals = HashMap::<_, (u64, u64)>::new();
    for order in &workload.orders {
        let quote = find_best_quote(order);
        for (line, price) in order.lines.iter().zip(quote.iter_prices()) {
            let instrument = workload.get_instrument(line.instrument_index);
            let cash =
                instrument.compute_cash(line.quantity, price, workload.scenario.rolls[0].date).unwrap();
            let mut parties = [order.client_index, quote.get_dealer_index()];
            parties.rotate_left(usize::from(line.side == Side::Sell));
            let [buyer, seller] = parties;
            for (payer, payee, asset, amount) in [
                (buyer, seller, instrument.get_cash_asset(), cash),
                (seller, buyer, instrument.get_traded_asset(), line.quantity),
            ] {
                totals.entry((payer, asset.clone())).or_default().0 += amount;
                totals.entry((payee, asset)).or_default().1 += amount;
            }
        }
    }
    for holding in &workload.holdings {
        let (delivered, received) = totals.remove(&(holding.member_index, holding.asset.clone())).unwrap();
        assert_eq!(holding.amount, delivered.saturating_sub(received) + delivered.min(received).div_ceil(20));
    }
    assert!(totals.values().all(|(delivered, _)| *delivered == 0));
    let directory = tempfile::tempdir().unwrap();
    workload.write(directory.path()).unwrap();
    assert!(!workload.credit_lines.is_empty() && Workload::load(directory.path()).unwrap() == workload);
}

/// Debits every order and every quote that `tight_funding` covers, and returns the share of the holdings that remains.
fn debit_obligations(tight_funding: bool) -> f64 {
    let workload = generate_workload(&GeneratorOptions { tight_funding, ..create_options() }).unwrap();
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
                if is_best || !tight_funding {
                    debit(quote.get_dealer_index(), dealer_leg.0, dealer_leg.1);
                }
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
    balances.values().sum::<u64>() as f64
        / workload.holdings.iter().map(|holding| holding.amount).sum::<u64>() as f64
}

#[test]
fn fund_every_obligation_at_once_with_a_margin_of_five_percent() {
    for remaining_share in [false, true].map(debit_obligations) {
        assert!((0.047..0.049).contains(&remaining_share), "{remaining_share}");
    }
}

#[test]
fn add_purchases_of_one_currency_pair_during_bursts() {
    let options =
        GeneratorOptions { burst_factor: 3.0, burst_seconds: 2, burst_gap_seconds: 1, ..create_options() };
    let workload = generate_workload(&options).unwrap();
    let is_purchase = |order: &Order| {
        let line = &order.lines[0];
        line.side == Side::Buy && workload.get_instrument(line.instrument_index).id.as_str() == "EURUSD"
    };

    let counts = [0, 1, 2, 3, 4]
        .map(|second| count_orders(&workload, |order| order.time_ms / 1_000 == second && is_purchase(order)));

    assert_eq!(workload.orders.len(), 11_000);
    assert_eq!(counts.map(|count| (count + 250) / 500 * 500), [0, 2_000, 2_000, 0, 2_000]);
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
        (GeneratorOptions { burst_factor: 2.0, ..create_options() }, "burst_gap_seconds"),
        (GeneratorOptions { burst_factor: 1e9, burst_gap_seconds: 1, ..create_options() }, "burst_factor"),
        (GeneratorOptions { min_holdings: 1_000_000, ..create_options() }, "min_holdings"),
    ] {
        let error = generate_workload(&options).unwrap_err();
        assert!(
            matches!(error, GeneratorError::OutOfRange { parameter, .. } if parameter == expected_parameter)
        );
    }
}

#[test]
fn load_no_workload_whose_writing_was_interrupted() {
    let (workload, directory) = (generate_workload(&create_options()).unwrap(), tempfile::tempdir().unwrap());
    workload.write(directory.path()).unwrap();
    let path = directory.path().join("quotes.csv");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();

    assert!(workload.write(directory.path()).is_err());

    // As if the write had failed before the last row.
    let rows = text.trim_end().rsplit_once('\n').unwrap().0;
    std::fs::remove_dir(&path).and_then(|()| std::fs::write(&path, rows)).unwrap();
    assert!(Workload::load(directory.path()).is_err(), "a truncated workload is loaded");
}

#[test]
fn send_a_share_of_the_orders_to_many_dealers() {
    let options = GeneratorOptions { dealers: 75, wide_fraction: 0.1, ..create_options() };
    let workload = generate_workload(&options).unwrap();

    let [narrow_count, wide_count] = [3, 40]
        .map(|quote_count| count_orders(&workload, |order| order.iter_quotes().count() == quote_count));
    assert_eq!(narrow_count + wide_count, workload.orders.len());
    assert!((400..600).contains(&wide_count), "{wide_count} of 5,000 orders are wide");
}
