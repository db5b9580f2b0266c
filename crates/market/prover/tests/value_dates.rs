//! The value dates of netted trades.

use vireo_crypto::Digest;
use vireo_market::{
    CommittedUpdate, Date, Instrument, InstrumentKind, Market, MarketChange, MarketSpec, MarketUpdate,
    RollSchedule, UpdateError,
};
use vireo_protocol::Side;
use vireo_prover::testing::{BOND_ID, FX_ID, create_market_spec};

fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

fn create_update(changes: Vec<MarketChange>) -> MarketUpdate {
    MarketUpdate { salt: Digest([7; 32]), changes }
}

fn apply_changes(market: &Market, changes: Vec<MarketChange>) -> Market {
    market.apply_update(&CommittedUpdate { ledger_time_ms: 1, update: create_update(changes) })
}

/// `holidays` has entries such as `USD 2027-07-05`, or only a date for the market's calendar.
fn create_market(business_date: &str, holidays: &[&str]) -> Market {
    let mut spec = MarketSpec { settlement_date: parse(business_date), ..create_market_spec() };
    for id in ["EURGBP", "USDJPY", "USDMXN", "USDCAD"] {
        let kind = InstrumentKind::Fx { base_currency: parse(&id[..3]) };
        spec.instruments.push(Instrument { id: parse(id), currency: parse(&id[3..]), kind });
    }
    let holidays = holidays.iter().map(|entry| match entry.split_once(' ') {
        Some((currency, date)) => MarketChange::AddCurrencyHoliday(parse(currency), parse(date)),
        None => MarketChange::AddHoliday(parse(entry)),
    });
    let day_counts = [(BOND_ID, 1), (FX_ID, 2), ("EURGBP", 2), ("USDJPY", 2), ("USDMXN", 2), ("USDCAD", 1)];
    let day_counts = day_counts.map(|(id, day_count)| MarketChange::SetSettlementDays(parse(id), day_count));
    let market = apply_changes(&spec.try_into().unwrap(), holidays.chain(day_counts).collect());
    assert!(market.history.void_updates.is_empty());
    market
}

/// Returns the value date, or the message of the refusal.
fn resolve_date(market: &Market, ids: &[&str], tenor: Option<&str>, date: Option<&str>) -> String {
    let instruments = Vec::from_iter(ids.iter().map(|id| market.get_instrument(&parse(id)).unwrap()));
    (market.resolve_value_date(&instruments, tenor.map(parse), date.map(parse)))
        .map_or_else(|error| error.to_string(), |date| date.to_string())
}

#[test]
fn compute_each_tenor_under_the_calendars_of_the_currencies() {
    let terms_id = format!("{FX_ID}:terms");
    // 2027-06-01 is a Tuesday.
    for (id, tenor, holidays, expected_date) in [
        (BOND_ID, "regular", &[][..], "2027-06-02"),
        (BOND_ID, "t+0", &[], "2027-06-01"),
        (BOND_ID, "T+5", &[], "2027-06-08"),
        (BOND_ID, "T+2", &["USD 2027-06-02"], "2027-06-04"),
        (BOND_ID, "T+2", &["2027-06-02", "EUR 2027-06-04"], "2027-06-04"),
        (FX_ID, "regular", &[], "2027-06-03"),
        (&terms_id, "regular", &["EUR 2027-06-02"], "2027-06-04"),
        // A holiday of the dollar on the first day counts only against the peso.
        (FX_ID, "regular", &["USD 2027-06-02"], "2027-06-03"),
        ("USDJPY", "regular", &["USD 2027-06-02"], "2027-06-03"),
        ("USDMXN", "regular", &["USD 2027-06-02"], "2027-06-04"),
        ("USDCAD", "regular", &["USD 2027-06-02"], "2027-06-03"),
        (FX_ID, "regular", &["USD 2027-06-03"], "2027-06-04"),
        (FX_ID, "regular", &["2027-06-03"], "2027-06-04"),
        ("USDJPY", "regular", &["JPY 2027-06-02", "JPY 2027-06-03", "USD 2027-06-07"], "2027-06-08"),
        // Each currency of a cross counts its own days, and the date avoids a holiday of the dollar.
        ("EURGBP", "regular", &["EUR 2027-06-02", "GBP 2027-06-03"], "2027-06-04"),
        ("EURGBP", "regular", &["USD 2027-06-03"], "2027-06-04"),
        (FX_ID, "T+1", &["USD 2027-06-02"], "2027-06-03"),
        (FX_ID, "T+4", &["USD 2027-06-02", "USD 2027-06-04"], "2027-06-08"),
    ] {
        let date = resolve_date(&create_market("2027-06-01", holidays), &[id], Some(tenor), None);
        assert_eq!(date, expected_date, "{id} {tenor} {holidays:?}");
    }
}

#[test]
fn name_the_cause_of_each_refused_date() {
    let market = create_market("2027-06-01", &["EUR 2027-06-10", "2027-06-11"]);
    for (ids, tenor, date, expected_text) in [
        (&[BOND_ID][..], None, None, "2027-06-02"),
        (&[BOND_ID], Some("T+1"), Some("2027-06-02"), "2027-06-02"),
        (&[BOND_ID, FX_ID], None, Some("2028-06-05"), "2028-06-05"),
        (&[BOND_ID], None, Some("2027-06-10"), "2027-06-10"),
        (&[BOND_ID, FX_ID], None, Some("2027-06-10"), "settlement_date 2027-06-10 is a holiday of EUR"),
        (&[BOND_ID], None, Some("2027-06-11"), "settlement_date 2027-06-11 is a holiday of the market"),
        (&[BOND_ID], None, Some("2027-06-12"), "settlement_date 2027-06-12 is on a weekend"),
        (&[BOND_ID], None, Some("2027-05-31"), "settlement_date 2027-05-31 is before the business date"),
        (&[BOND_ID], None, Some("2028-06-06"), "settlement_date 2028-06-06 is more than 370 days after"),
        (&[FX_ID], Some("T+1"), Some("2027-06-03"), "tenor T+1 of instrument EURUSD is 2027-06-02, but"),
        (&[BOND_ID, FX_ID], None, None, "tenor regular is 2027-06-02 for the first line and 2027-06-03"),
    ] {
        let text = resolve_date(&market, ids, tenor, date);
        assert!(text.starts_with(expected_text), "{text}");
    }
    let roll = MarketChange::RollDate {
        previous_date: market.settlement_date,
        settlement_date: parse("2027-06-10"),
    };
    let text = resolve_date(&apply_changes(&market, vec![roll]), &[FX_ID], Some("T+0"), None);
    assert_eq!(text, "settlement_date 2027-06-10 is a holiday of EUR");
}

#[test]
fn refuse_a_netted_order_while_the_business_date_is_ahead() {
    let create_schedule = |settlement_days| {
        vec![MarketChange::SetRollSchedule(RollSchedule::Daily { hour: 17, minute: 0, settlement_days })]
    };
    let market = create_market("2027-06-01", &[]);
    assert_eq!(
        market.check_update(&create_update(create_schedule(1))),
        Err(UpdateError::InvalidRollSchedule)
    );

    let stored = apply_changes(&market, create_schedule(1));

    assert!(resolve_date(&stored, &[BOND_ID], None, None).contains("business date 1 days ahead"));
    assert_eq!(
        resolve_date(&apply_changes(&stored, create_schedule(0)), &[BOND_ID], None, None),
        "2027-06-02"
    );
}

#[test]
fn make_a_trade_due_on_the_next_common_business_day_after_a_later_holiday() {
    let market = create_market("2027-06-01", &["EUR 2027-06-03", "USD 2027-06-04", "2027-06-07"]);
    let compute_due_date = |market: &Market, id| -> Date {
        market.compute_due_date(parse("2027-06-03"), market.get_line_assets(&parse(id), Side::Buy))
    };
    assert_eq!(compute_due_date(&market, BOND_ID), parse("2027-06-03"));
    assert_eq!(compute_due_date(&market, FX_ID), parse("2027-06-08"));

    let removal = MarketChange::RemoveCurrencyHoliday(parse("USD"), parse("2027-06-04"));
    assert_eq!(compute_due_date(&apply_changes(&market, vec![removal]), FX_ID), parse("2027-06-04"));
}

#[test]
fn explain_the_accrued_interest_of_a_forward_that_was_booked_before_a_correction() {
    let market = create_market("2027-06-01", &[]);
    let previous = market.get_instrument(&parse(BOND_ID)).unwrap().clone();
    let (mut instrument, value_date) = (previous.clone(), parse("2027-07-01"));
    let InstrumentKind::Bond(terms) = &mut instrument.kind else { unreachable!() };
    terms.coupon_percent = parse("4");
    let accrued = previous.compute_accrued(1_000_000, value_date).unwrap();
    let corrected = apply_changes(
        &market,
        vec![MarketChange::CorrectInstrument { previous, instrument: instrument.clone() }],
    );

    let results = [Market::find_booked_accrued, Market::find_traded_accrued]
        .map(|find_accrued| find_accrued(&corrected, &instrument, 1_000_000, value_date, 0, accrued as u64));

    assert_eq!(results, [Some(accrued), None]);
}

#[test]
fn refuse_a_past_currency_holiday_and_too_many_settlement_days() {
    let market = create_market("2027-06-01", &[]);
    for (change, expected_text) in [
        (MarketChange::AddCurrencyHoliday(parse("USD"), parse("2027-06-01")), "must be after"),
        (MarketChange::RemoveCurrencyHoliday(parse("USD"), parse("2027-06-02")), "is not a holiday"),
        (MarketChange::SetSettlementDays(parse(BOND_ID), 6), "expected at most 5"),
        (MarketChange::SetSettlementDays(parse("OTHER"), 1), "is not listed"),
    ] {
        let error = market.check_update(&create_update(vec![change])).unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}
