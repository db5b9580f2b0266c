//! Prices, cash and accrued interest against independently computed values.

use std::{collections::HashMap, path::Path};

use proptest::prelude::*;
use vireo_market::{
    Asset, BondInstrument, Currency, Date, DecimalError, Instrument, InstrumentError, InstrumentKind,
    MAX_AMOUNT, MemberId, PRICE_SCALE, compute_principal, format_amount, parse_amount,
};

/// `terms` are the currency, coupon percent, coupon frequency, day count, issue date and maturity date.
fn create_bond(terms: [&str; 6]) -> Instrument {
    let [currency, coupon_percent, coupon_frequency, day_count, issue_date, maturity_date] = terms;
    let bond = BondInstrument::new(
        coupon_percent.parse().unwrap(),
        coupon_frequency.parse().unwrap(),
        day_count.parse().unwrap(),
        issue_date.parse().unwrap(),
        maturity_date.parse().unwrap(),
    );
    Instrument {
        id: "BOND".parse().unwrap(),
        currency: currency.parse().unwrap(),
        kind: InstrumentKind::Bond(bond),
    }
}

fn create_treasury() -> Instrument {
    create_bond(["USD", "4", "2", "ACT/ACT-ICMA", "2020-05-15", "2030-05-15"])
}

fn create_pair(base_currency: &str, currency: &str) -> Instrument {
    let kind = InstrumentKind::Fx { base_currency: base_currency.parse().unwrap() };
    Instrument { id: "PAIR".parse().unwrap(), currency: currency.parse().unwrap(), kind }
}

fn format_accrued(instrument: &Instrument, quantity: &str, settlement_date: &str) -> String {
    let quantity = instrument.parse_quantity(quantity).unwrap();
    instrument.format_accrued(instrument.compute_accrued(quantity, settlement_date.parse().unwrap()).unwrap())
}

fn format_total_cash(instrument: &Instrument, quantity: &str, price: &str, settlement_date: &str) -> String {
    let (quantity, price) =
        (instrument.parse_quantity(quantity).unwrap(), instrument.parse_price(price).unwrap());
    instrument
        .format_cash(instrument.compute_cash(quantity, price, settlement_date.parse().unwrap()).unwrap())
}

#[test]
fn match_quantlib_vectors() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../../shared/data/accrued_vectors.csv");
    if !path.exists() {
        assert!(std::env::var_os("CI").is_none(), "{} is missing", path.display());
        eprintln!("skipped: {} is missing", path.display());
        return;
    }
    let rows: Vec<HashMap<String, String>> =
        csv::Reader::from_path(path).unwrap().deserialize().collect::<Result<_, _>>().unwrap();
    assert_eq!(rows.len(), 299);
    for row in rows {
        let columns =
            ["currency", "coupon_percent", "coupon_frequency", "day_count", "issue_date", "maturity_date"];
        let bond = create_bond(columns.map(|column| row[column].as_str()));
        let (quantity, date) = (&row["quantity"], &row["settlement_date"]);
        assert_eq!(format_accrued(&bond, quantity, date), row["accrued_amount"], "{row:?}");
        assert_eq!(format_total_cash(&bond, quantity, &row["price"], date), row["cash_amount"], "{row:?}");
    }
}

#[test]
fn pay_coupons_on_month_ends_for_a_month_end_maturity() {
    let bond = create_bond(["USD", "4.25", "2", "ACT/ACT-ICMA", "2024-06-30", "2031-06-30"]);
    assert_eq!(format_accrued(&bond, "1000000", "2024-08-29"), "6929.35");
}

#[test]
fn accrue_nothing_on_a_coupon_date() {
    assert_eq!(format_accrued(&create_treasury(), "1000000", "2027-05-15"), "0.00");
    assert_eq!(format_accrued(&create_treasury(), "1000000", "2027-05-14"), "19889.50");
}

#[test]
fn count_30_360_at_month_ends() {
    for (day_count, maturity_date, settlement_date, expected) in [
        ("30/360-US", "2029-12-31", "2020-01-01", "166.67"),
        ("30/360-US", "2030-08-31", "2025-03-31", "5000.00"),
        ("30E/360", "2030-08-31", "2025-03-31", "5333.33"),
        ("30/360-US", "2031-08-30", "2027-03-15", "2500.00"),
    ] {
        let bond = create_bond(["USD", "6", "2", day_count, "2015-01-01", maturity_date]);
        assert_eq!(
            format_accrued(&bond, "1000000", settlement_date),
            expected,
            "{day_count} {settlement_date}"
        );
    }
}

#[test]
fn step_the_first_reference_period_back_from_maturity() {
    let bond = create_bond(["USD", "4", "2", "ACT/ACT-ICMA", "2027-01-12", "2031-08-30"]);
    assert_eq!(format_accrued(&bond, "1000000", "2027-02-15"), "3736.26");
}

#[test]
fn parse_thirty_seconds_exactly() {
    let bond = create_treasury();
    for (text, expected) in [
        ("99-16", "99.5"),
        ("99-16+", "99.515625"),
        ("99-162", "99.5078125"),
        ("99-167", "99.52734375"),
        ("99-317", "99.99609375"),
        ("100-00", "100"),
        ("99.52734375", "99.52734375"),
    ] {
        assert_eq!(bond.format_price(bond.parse_price(text).unwrap()), expected);
    }
    for text in ["99-32", "99-1", "99-168", "99-16++", "99-", "99.5-16", "99-1a", "99-16-"] {
        assert_eq!(bond.parse_price(text), Err(DecimalError::MalformedThirtySeconds), "text={text}");
    }
    assert_eq!(create_pair("EUR", "USD").parse_price("1-16"), Err(DecimalError::Malformed));
}

#[test]
fn round_ties_up() {
    assert_eq!(compute_principal(1, PRICE_SCALE / 2 - 1), Ok(0));
    assert_eq!(compute_principal(1, PRICE_SCALE / 2), Ok(1));
    assert_eq!(compute_principal(5, PRICE_SCALE / 2), Ok(3));
    // 5 days at 3.6% are 0.05%, so a face of 50.00 accrues 2.5 cents.
    let bond = create_bond(["USD", "3.6", "1", "ACT/360", "2020-01-01", "2030-01-01"]);
    assert_eq!(format_accrued(&bond, "50.00", "2027-01-06"), "0.03");
    assert_eq!(format_accrued(&bond, "49.99", "2027-01-06"), "0.02");
    // Principal (49.995) and accrued interest round separately.
    assert_eq!(format_total_cash(&bond, "50.00", "99.99", "2027-01-06"), "50.03");
}

#[test]
fn scale_fx_rates_by_both_minor_units() {
    for (base_currency, currency, quantity, price, expected) in [
        ("EUR", "USD", "1000000.00", "1.08345", "1083450.00"),
        ("USD", "JPY", "100.50", "153.125", "15389"),
        ("JPY", "USD", "1000001", "0.00653061", "6530.62"),
        ("KWD", "JPY", "10.001", "499.99999999", "5000"),
    ] {
        assert_eq!(
            format_total_cash(&create_pair(base_currency, currency), quantity, price, "2027-01-29"),
            expected
        );
    }
}

#[test]
fn refuse_inexact_or_oversized_values() {
    for text in ["", ".", "-1", "+1", "1e6", "1,000", "1 000", " 1", "1.2.3", "NaN", "١"] {
        assert_eq!(parse_amount(text, 2), Err(DecimalError::Malformed), "text={text}");
    }
    assert_eq!(parse_amount("1.005", 2), Err(DecimalError::TooManyDecimals { max_digits: 2 }));
    assert_eq!(parse_amount("100.00", 0), Ok(100));
    assert_eq!(parse_amount("92233720368547758.07", 2), Ok(MAX_AMOUNT));
    assert_eq!(parse_amount("92233720368547758.08", 2), Err(DecimalError::AmountTooLarge));
    assert_eq!(compute_principal(MAX_AMOUNT, PRICE_SCALE), Ok(MAX_AMOUNT));
    assert_eq!(compute_principal(u64::MAX, u64::MAX), Err(DecimalError::AmountTooLarge));
    let bond = create_treasury();
    assert_eq!(bond.parse_price("1844674408"), Err(DecimalError::PriceTooLarge));
    assert_eq!(bond.parse_price("0.0"), Err(DecimalError::Zero));
    assert_eq!(bond.parse_quantity("0"), Err(DecimalError::Zero));
    let date = "2027-01-29".parse().unwrap();
    assert_eq!(bond.compute_cash(MAX_AMOUNT, PRICE_SCALE, date), Err(DecimalError::AmountTooLarge));
}

#[test]
fn refuse_a_bond_from_its_maturity_date() {
    let check_date = |text: &str| create_treasury().check_tradable(text.parse().unwrap());
    assert_eq!(check_date("2030-05-14"), Ok(()));
    assert!(matches!(check_date("2030-05-15"), Err(InstrumentError::Matured { .. })));
}

#[test]
fn round_trip_encodings() {
    for instrument in [create_treasury(), create_pair("USD", "JPY")] {
        let json = serde_json::to_string(&instrument).unwrap();
        assert_eq!(serde_json::from_str::<Instrument>(&json).unwrap(), instrument);
        assert_eq!(
            borsh::from_slice::<Instrument>(&borsh::to_vec(&instrument).unwrap()).unwrap(),
            instrument
        );
        let asset = instrument.get_traded_asset();
        assert_eq!(serde_json::from_str::<Asset>(&serde_json::to_string(&asset).unwrap()).unwrap(), asset);
    }
}

#[test]
fn validate_while_decoding() {
    for text in ["", " D1", "D\n1", &"D".repeat(65)] {
        assert!(borsh::from_slice::<MemberId>(&borsh::to_vec(text).unwrap()).is_err(), "text={text:?}");
    }
    assert!(serde_json::from_str::<Currency>("\"XAU\"").is_err());
    assert!(borsh::from_slice::<Date>(&borsh::to_vec(&(2027i16, 2i8, 30i8)).unwrap()).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn round_trip_amounts(amount in 0..=MAX_AMOUNT, minor_digits in 0..=4u32) {
        prop_assert_eq!(parse_amount(&format_amount(amount, minor_digits), minor_digits), Ok(amount));
    }

    #[test]
    fn round_trip_prices(price in 1..=u64::MAX) {
        for instrument in [create_treasury(), create_pair("JPY", "KWD")] {
            prop_assert_eq!(instrument.parse_price(&instrument.format_price(price)), Ok(price));
        }
    }
}

/// Stored amounts depend on each currency's minor unit, and a stored bond's id may be any other code.
#[test]
fn keep_the_code_and_the_minor_unit_of_every_currency() {
    let letters = || 'A'..='Z';
    let codes = letters().flat_map(|first| {
        letters()
            .flat_map(move |second| letters().map(move |third| String::from_iter([first, second, third])))
    });
    let currencies = codes.filter_map(|code| code.parse::<Currency>().ok());
    let text =
        String::from_iter(currencies.map(|currency| format!("{currency}{}", currency.get_minor_digits())));
    assert_eq!(
        (text.len() / 4, &vireo_crypto::hash("currencies", &text).to_string()[..16]),
        (171, "5fc8aeb29ec46321")
    );
}

#[test]
fn keep_the_dates_of_a_stored_listing_that_has_no_coupon_day() {
    let mut instrument = create_bond(["USD", "6", "2", "ACT/365F", "2025-08-30", "2030-08-30"]);
    for (coupon_day, expected_date) in [(None, "2026-08-28"), (Some(30), "2026-08-30")] {
        let InstrumentKind::Bond(bond) = &mut instrument.kind else { unreachable!() };
        (bond.first_coupon_date, bond.coupon_day) = (Some("2026-02-28".parse().unwrap()), coupon_day);

        let from_json: Instrument =
            serde_json::from_slice(&serde_json::to_vec(&instrument).unwrap()).unwrap();
        let from_borsh: Instrument = borsh::from_slice(&borsh::to_vec(&instrument).unwrap()).unwrap();

        assert_eq!([&from_json, &from_borsh], [&instrument; 2]);
        assert_eq!(instrument.validate(), Ok(()));
        assert!(instrument.get_bond_terms().unwrap().find_coupon(expected_date.parse().unwrap()).is_some());
    }
}
