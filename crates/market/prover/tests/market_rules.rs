//! Calendars, corrections, implausible changes and price publications.

use std::{fmt::Debug, str::FromStr, sync::Arc};

use jiff::ToSpan;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_crypto::{Digest, SigningKey};
use vireo_market::{
    Address, BondInstrument, CommittedUpdate, CouponFrequency, CouponRecord, Date, Instrument,
    InstrumentError, InstrumentKind, Market, MarketChange, MarketError, MarketUpdate, Member,
    MissingReferenceData, ReferenceData, UpdateError,
};
use vireo_protocol::{Side, wire::encode};
use vireo_prover::testing::{BOND_ID, TestNetwork, create_market_spec, derive_test_key, derive_test_secret};

const MILLION: u64 = 100_000_000;

fn parse_text<T: FromStr<Err: Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

fn create_market() -> Market {
    create_market_spec().try_into().unwrap()
}

fn create_update(change: MarketChange) -> MarketUpdate {
    MarketUpdate { salt: Digest([7; 32]), changes: vec![change] }
}

fn apply_change(market: &Market, change: MarketChange) -> Market {
    market.apply_update(&CommittedUpdate { ledger_time_ms: 0, update: create_update(change) })
}

/// Returns the test market's bond with other terms.
fn create_bond(id: &str, edit_terms: impl FnOnce(&mut BondInstrument)) -> Instrument {
    let mut instrument = create_market_spec().instruments.remove(0);
    let InstrumentKind::Bond(bond) = &mut instrument.kind else { unreachable!() };
    edit_terms(bond);
    Instrument { id: parse_text(id), ..instrument }
}

fn create_roll(date: &str) -> MarketChange {
    MarketChange::RollDate { previous_date: parse_text("2027-01-29"), settlement_date: parse_text(date) }
}

fn create_listing(instrument: Instrument) -> MarketChange {
    MarketChange::ListInstrument { issuer_indexes: [(instrument.get_traded_asset(), 0)].into(), instrument }
}

#[test]
fn accrue_in_a_long_first_period_and_in_an_ex_dividend_period() {
    let long_first = create_bond("A", |bond| {
        (bond.issue_date, bond.maturity_date) = (parse_text("2008-11-14"), parse_text("2011-12-07"));
        (bond.coupon_percent, bond.first_coupon_date) = (parse_text("3.25"), Some(parse_text("2009-06-07")));
    });
    let gilt = create_bond("B", |bond| {
        (bond.issue_date, bond.maturity_date) = (parse_text("2003-02-27"), parse_text("2036-03-07"));
        (bond.coupon_percent, bond.ex_dividend_days) = (parse_text("4.25"), 7);
    });
    assert_eq!(long_first.compute_accrued(MILLION, parse_text("2009-01-15")), Ok(552_449));
    assert_eq!(gilt.compute_accrued(MILLION, parse_text("2013-03-01")), Ok(-70_442));
    for bond in [long_first, gilt] {
        assert_eq!(borsh::from_slice::<Instrument>(&encode(&bond)).unwrap(), bond);
    }
}

#[test]
fn keep_the_encoding_of_a_listing_without_optional_terms() {
    let bond_terms = (0u8, 38_750_000_000u64, 2u8, 0u8, (2024i16, 8i8, 15i8), (2034i16, 8i8, 15i8));
    let expected = (2u32, (BOND_ID, "USD", bond_terms), ("EURUSD", "USD", 1u8, "EUR"));
    assert_eq!(encode(&*create_market_spec().instruments), encode(&expected));
}

#[test]
fn refuse_to_propose_an_implausible_update_but_apply_a_committed_one() {
    let market = apply_change(&create_market(), MarketChange::AddHoliday(parse_text("2027-02-15")));
    let (previous_date, settlement_date) = (market.settlement_date, parse_text("2072-01-18"));
    let convert_error = |error: InstrumentError| UpdateError::from(MarketError::from(error));
    for (change, expected) in [
        (create_roll("2072-01-18"), UpdateError::RollTooLong { previous_date, settlement_date }),
        (create_roll("2027-01-30"), UpdateError::NotBusinessDay(parse_text("2027-01-30"))),
        (create_roll("2027-02-15"), UpdateError::NotBusinessDay(parse_text("2027-02-15"))),
        (
            create_listing(create_bond("9.13E+08", |_| {})),
            convert_error(InstrumentError::IdIsRoundedNumber { id: parse_text("9.13E+08") }),
        ),
        (
            create_listing(create_bond("US91282CLF68", |_| {})),
            convert_error(InstrumentError::WrongCheckDigit { id: parse_text("US91282CLF68") }),
        ),
        (
            create_listing(create_bond("A", |bond| bond.coupon_frequency = parse_text("0"))),
            convert_error(InstrumentError::NeedsCoupons { field: "coupon_percent" }),
        ),
        (
            create_listing(Instrument { currency: parse_text("CHF"), ..create_bond("A", |_| {}) }),
            UpdateError::UnnamedIssuer(parse_text("CHF")),
        ),
    ] {
        let next = apply_change(&market, change.clone());
        assert!(next.settlement_date != previous_date || next.instruments.len() == 3, "{expected}");
        assert_eq!(market.check_update(&create_update(change)), Err(expected));
    }
    assert_eq!(market.check_update(&create_update(create_roll("2027-02-16"))), Ok(()));
}

#[test]
fn explain_past_trades_after_a_correction_and_a_new_holiday() {
    // The next coupon is on 15 February, and ten business days lie between the settlement date and that.
    let (listed, instrument) = (create_market(), create_bond(BOND_ID, |bond| bond.ex_dividend_days = 10));
    let (date, previous) = (listed.settlement_date, listed.instruments[0].clone());
    let corrected =
        apply_change(&listed, MarketChange::CorrectInstrument { previous, instrument: instrument.clone() });
    let with_holiday = apply_change(&corrected, MarketChange::AddHoliday(parse_text("2027-02-12")));
    let (previous, instrument) =
        (instrument, create_bond(BOND_ID, |bond| bond.coupon_percent = parse_text("4")));
    let latest = apply_change(&with_holiday, MarketChange::CorrectInstrument { previous, instrument });
    let find_accrued = |date, accrued| {
        latest.find_traded_accrued(
            &latest.instruments[0],
            MILLION,
            date,
            MILLION,
            MILLION.strict_add_signed(accrued),
        )
    };
    for (market, expected) in [(&corrected, 1_758_492), (&with_holiday, -179_008), (&latest, 1_815_217)] {
        assert_eq!(market.instruments[0].compute_accrued(MILLION, date), Ok(expected));
        assert_eq!(find_accrued(date, expected), Some(expected));
    }
    let later_date = parse_text("2027-02-01");
    assert_eq!(
        find_accrued(later_date, listed.instruments[0].compute_accrued(MILLION, later_date).unwrap()),
        None
    );
}

#[test]
fn refuse_a_correction_that_changes_a_currency() {
    let previous = create_bond(BOND_ID, |_| {});
    let instrument = Instrument { currency: parse_text("EUR"), ..previous.clone() };
    let update = create_update(MarketChange::CorrectInstrument { previous, instrument });
    assert_eq!(create_market().check_update(&update), Err(UpdateError::ChangedAssets(parse_text(BOND_ID))));
}

#[test]
fn take_the_trade_date_in_the_time_zone_of_the_market() {
    // 2027-01-15T02:00:00Z.
    let (market, unix_ms) = (create_market(), 1_799_978_400_000);
    assert_eq!(market.get_trade_date(unix_ms), parse_text("2027-01-15"));
    let market = apply_change(&market, MarketChange::SetTimeZone(parse_text("America/New_York")));
    assert_eq!(market.get_trade_date(unix_ms), parse_text("2027-01-14"));
}

#[test]
fn keep_the_date_of_a_block_when_the_time_zone_changes() {
    // 2027-01-15T02:00:00Z.
    let (mut market, unix_ms) = (create_market(), 1_799_978_400_000);
    for (ledger_time_ms, name) in [(100, "America/New_York"), (200, "Asia/Tokyo")] {
        let update = create_update(MarketChange::SetTimeZone(parse_text(name)));
        market = market.apply_update(&CommittedUpdate { ledger_time_ms, update });
    }
    let dates =
        [100, 101, 200, 201].map(|ledger_time_ms| market.get_block_date(unix_ms, ledger_time_ms).to_string());
    assert_eq!(dates, ["2027-01-15", "2027-01-14", "2027-01-14", "2027-01-15"]);
}

#[test]
fn accept_only_later_publications_of_the_appointed_publisher() {
    let sign_value = |market: &Market, signer, code, value| {
        let changes = ReferenceData {
            currency_values: [(parse_text(code), parse_text(value))].into(),
            prices: [].into(),
        };
        Arc::new(market.sign_publication(
            changes,
            1_000,
            &SigningKey::from_secret(&derive_test_secret(signer)),
        ))
    };
    let market =
        apply_change(&create_market(), MarketChange::SetPricePublisher(derive_test_key("publisher")));
    assert!(market.apply_publication(sign_value(&market, "operator-0", "EUR", "9")).is_none());
    let first = sign_value(&market, "publisher", "EUR", "1.2");
    let market = market.apply_publication(first.clone()).unwrap();
    let market = market.apply_publication(sign_value(&market, "publisher", "GBP", "1.3")).unwrap();
    assert!(market.apply_publication(first.clone()).is_none());
    let values =
        ["USD", "EUR", "GBP"].map(|code| market.get_currency_value(parse_text(code)).unwrap().to_string());
    assert_eq!(values, ["1", "1.2", "1.3"]);

    let market = apply_change(&market, MarketChange::SetPricePublisher(derive_test_key("successor")));
    assert!(market.apply_publication(first).is_none());
    let expected = Err(MissingReferenceData::Price(parse_text(BOND_ID)));
    assert_eq!(market.compute_collar_limit(&parse_text(BOND_ID), Side::Buy), expected);
}

#[test]
fn refuse_a_discarded_publication_after_a_second_appointment() {
    let appoint_publisher =
        |market: &Market, name| apply_change(market, MarketChange::SetPricePublisher(derive_test_key(name)));
    let market = appoint_publisher(&create_market(), "publisher");
    let key = SigningKey::from_secret(&derive_test_secret("publisher"));
    let publication = Arc::new(market.sign_publication(ReferenceData::default(), 1_000, &key));
    let market = market.apply_publication(publication.clone()).unwrap();

    let market = appoint_publisher(&appoint_publisher(&market, "successor"), "publisher");

    assert!(
        market.apply_publication(publication.clone()).is_none(),
        "the discarded publication verifies again"
    );
    // An earlier release gave a publication of the second appointment the same signature.
    let is_restored = |update_count| market.restore_publication(publication.clone(), update_count).is_some();
    assert_eq!([1, 2, 3].map(is_restored), [false, false, true]);
    let publication = Arc::new(market.sign_publication(ReferenceData::default(), 1_000, &key));
    let market = appoint_publisher(&market, "publisher").apply_publication(publication.clone()).unwrap();
    let market = appoint_publisher(&appoint_publisher(&market, "successor"), "publisher");
    assert!(market.apply_publication(publication).is_none());
}

/// An earlier release passed its host's time as `now_unix_ms`, and this one passes that of the settlement nodes.
#[test]
#[should_panic(expected = "an earlier publisher's clock has dated the publication")]
fn date_a_publication_correctly_after_one_from_a_clock_that_was_a_year_ahead() {
    const YEAR_MS: u64 = 365 * 86_400_000;
    let key = SigningKey::from_secret(&derive_test_secret("publisher"));
    let market = apply_change(&create_market(), MarketChange::SetPricePublisher(key.get_public_key()));
    let publication = market.sign_publication(ReferenceData::default(), 1_000 + YEAR_MS, &key);
    let market = market.apply_publication(Arc::new(publication)).unwrap();

    let publication = market.sign_publication(ReferenceData::default(), 2_000, &key);

    assert_eq!(
        publication.published_unix_ms, 2_000,
        "an earlier publisher's clock has dated the publication"
    );
}

fn create_correction(market: &Market, edit_terms: impl FnOnce(&mut BondInstrument)) -> MarketChange {
    let previous = market.instruments[0].clone();
    let mut bond = previous.get_bond_terms().unwrap().clone();
    edit_terms(&mut bond);
    MarketChange::CorrectInstrument {
        instrument: Instrument { kind: InstrumentKind::Bond(bond), ..previous.clone() },
        previous,
    }
}

/// Checks that the operators' commands refuse `change`, and that nodes void it exactly if its update requires that.
#[track_caller]
fn check_conflict(market: &Market, change: MarketChange, expected: &UpdateError) {
    let mut update = create_update(change.clone());
    assert_eq!(market.check_update(&update).as_ref(), Err(expected));
    assert_ne!(apply_change(market, change).instruments, market.instruments);
    update.changes.push(MarketChange::RequireUnchangedCoupons);
    let next = market.apply_update(&CommittedUpdate { ledger_time_ms: 0, update });
    assert_eq!(next.instruments, market.instruments);
    assert_eq!(next.history.void_updates.get(&market.get_update_count()), Some(expected));
}

#[test]
fn refuse_to_alter_or_attach_a_coupon_in_its_ex_dividend_period() {
    let holiday = parse_text("2027-02-11");
    let mut market = apply_change(&create_market(), MarketChange::AddHoliday(holiday));
    market = apply_change(&market, create_correction(&market, |bond| bond.ex_dividend_days = 3));
    assert_eq!(market.check_update(&create_update(MarketChange::RemoveHoliday(holiday))), Ok(()));
    market = apply_change(&market, create_roll("2027-02-09"));

    let expected =
        UpdateError::AltersRecordedCoupon { id: parse_text(BOND_ID), coupon_date: parse_text("2027-02-15") };
    for change in [
        MarketChange::RemoveHoliday(holiday),
        create_correction(&market, |bond| bond.ex_dividend_days = 2),
        create_correction(&market, |bond| bond.coupon_percent = parse_text("6")),
        create_correction(&market, |bond| bond.maturity_date = parse_text("2034-08-14")),
    ] {
        check_conflict(&market, change, &expected);
    }
    assert_eq!(
        market.check_update(&create_update(MarketChange::AddHoliday(parse_text("2027-02-12")))),
        Ok(())
    );
}

#[test]
fn start_the_next_period_on_the_date_of_a_recorded_coupon() {
    let market = apply_change(&create_market(), create_roll("2027-02-15"));
    let coupon_date = market.settlement_date;
    let expected = UpdateError::MovesRecordedCoupon { id: parse_text(BOND_ID), coupon_date };
    for date in ["2034-08-14", "2034-08-16", "2026-08-15"] {
        check_conflict(
            &market,
            create_correction(&market, |bond| bond.maturity_date = parse_text(date)),
            &expected,
        );
    }
    let correction = create_correction(&market, |bond| {
        (bond.issue_date, bond.first_coupon_date) = (coupon_date, Some(parse_text("2027-08-16")));
        (bond.coupon_percent, bond.maturity_date) = (parse_text("6"), parse_text("2034-08-16"));
    });
    assert_eq!(market.check_update(&create_update(correction)), Ok(()));
}

#[test]
fn add_a_holiday_after_a_stored_correction_has_moved_a_recorded_coupon() {
    let mut market = create_market();
    market = apply_change(&market, create_correction(&market, |bond| bond.ex_dividend_days = 3));
    market = apply_change(&market, create_roll("2027-02-15"));
    market = apply_change(
        &market,
        create_correction(&market, |bond| bond.maturity_date = parse_text("2034-08-14")),
    );

    let holiday = MarketChange::AddHoliday(parse_text("2027-08-12"));
    assert_eq!(market.check_update(&create_update(holiday)), Ok(()));
}

#[test]
fn refuse_to_extend_a_bond_that_has_matured() {
    let mut market = create_market();
    market = apply_change(
        &market,
        create_correction(&market, |bond| bond.maturity_date = parse_text("2027-02-15")),
    );
    let extension = create_correction(&market, |bond| bond.maturity_date = parse_text("2028-02-15"));
    assert_eq!(market.check_update(&create_update(extension.clone())), Ok(()));
    market = apply_change(&market, create_roll("2027-02-15"));
    check_conflict(&market, extension, &UpdateError::ExtendsMaturedBond(parse_text(BOND_ID)));
}

#[test]
fn refuse_to_attach_a_coupon_that_was_detached_at_the_listing() {
    let market = apply_change(&create_market(), create_roll("2027-02-10"));
    let previous = create_bond("A", |bond| bond.ex_dividend_days = 3);
    let market = apply_change(&market, create_listing(previous.clone()));
    let create_change =
        |instrument| MarketChange::CorrectInstrument { previous: previous.clone(), instrument };
    let expected =
        UpdateError::AltersRecordedCoupon { id: parse_text("A"), coupon_date: parse_text("2027-02-15") };
    check_conflict(&market, create_change(create_bond("A", |bond| bond.ex_dividend_days = 2)), &expected);
    let market = apply_change(
        &market,
        MarketChange::RollDate {
            previous_date: market.settlement_date,
            settlement_date: parse_text("2027-02-15"),
        },
    );
    let expected =
        UpdateError::MovesRecordedCoupon { id: parse_text("A"), coupon_date: market.settlement_date };
    let later_coupon = create_bond("A", |bond| bond.maturity_date = parse_text("2034-08-22"));
    check_conflict(&market, create_change(later_coupon), &expected);
}

#[test]
fn correct_the_dates_of_a_bond_that_was_listed_after_its_last_coupon() {
    let previous = create_bond("A", |_| {});
    let market = apply_change(&create_market(), create_roll("2027-02-15"));
    let market = apply_change(&market, create_listing(previous.clone()));
    let instrument = create_bond("A", |bond| bond.maturity_date = parse_text("2034-08-14"));
    assert_eq!(
        market.check_update(&create_update(MarketChange::CorrectInstrument { previous, instrument })),
        Ok(())
    );
}

/// Returns `change` with the conditions that `vireo change propose` adds to a correction.
fn create_conditional_update(change: MarketChange) -> MarketUpdate {
    let mut update = create_update(change);
    update.changes.extend([MarketChange::RequireUnchangedCoupons, MarketChange::RequireCouponRecords]);
    update
}

#[test]
fn void_a_correction_that_a_roll_has_left_without_a_record_and_keep_a_stored_one() {
    let listed = create_market();
    let correction = create_correction(&listed, |bond| {
        (bond.first_coupon_date, bond.maturity_date) =
            (Some(parse_text("2027-02-01")), parse_text("2034-02-01"));
        bond.issue_date = parse_text("2026-01-01");
    });
    let mut update = create_conditional_update(correction);
    assert_eq!(listed.check_update(&update), Ok(()));
    let market = apply_change(&listed, create_roll("2027-02-01"));

    let next = market.apply_update(&CommittedUpdate { ledger_time_ms: 1, update: update.clone() });

    let (start_date, coupon_date) = (parse_text("2026-01-01"), market.settlement_date);
    let expected = UpdateError::UnrecordedCoupon { id: parse_text(BOND_ID), start_date, coupon_date };
    assert_eq!(next.history.void_updates.get(&1), Some(&expected));
    assert_eq!(update.changes.pop(), Some(MarketChange::RequireCouponRecords));
    let stored = market.apply_update(&CommittedUpdate { ledger_time_ms: 1, update });
    assert_ne!(stored.instruments, market.instruments);
    let later_correction = create_correction(&stored, |bond| bond.coupon_percent = parse_text("6"));
    assert_eq!(stored.check_update(&create_conditional_update(later_correction)), Ok(()));
}

fn add_days(date: Date, day_count: i64) -> Date {
    parse_text(&(parse_text::<jiff::civil::Date>(&date.to_string()) + day_count.days()).to_string())
}

/// Changes some of the terms, to dates around `date`. The result may be invalid.
fn randomize_terms(bond: &mut BondInstrument, date: Date, rng: &mut ChaCha8Rng) {
    for _ in 0..rng.random_range(1..=4) {
        match rng.random_range(0..7) {
            0 => bond.issue_date = add_days(date, rng.random_range(-300..30)),
            1 => bond.maturity_date = add_days(date, rng.random_range(-30..60)),
            2 => bond.maturity_date = add_days(date, rng.random_range(60..800)),
            3 => bond.first_coupon_date = Some(add_days(date, rng.random_range(-40..40))),
            4 => bond.first_coupon_date = None,
            5 => bond.ex_dividend_days = [0, 0, 3, 10][rng.random_range(0..4)],
            _ => bond.coupon_frequency = parse_text(["0", "1", "2", "4"][rng.random_range(0..4)]),
        }
    }
    let has_coupons = bond.coupon_frequency != CouponFrequency::Zero;
    bond.coupon_percent = parse_text(if has_coupons { "4" } else { "0" });
}

#[test]
fn record_each_coupon_once_or_refuse_a_random_correction() {
    let (configuration, id) = (TestNetwork::default().configuration, parse_text(BOND_ID));
    let list_records = |market: &Market| {
        let records = market.list_recorded_coupons(&configuration, &id).into_iter();
        Vec::from_iter(records.map(|CouponRecord { coupon, record_time_ms }| {
            (coupon.date, record_time_ms, coupon.compute_amount(MILLION, configuration.get_rules()))
        }))
    };
    let (listed, mut correction_record_count, mut refusal_count) = (create_market(), 0, 0);
    for seed in 0..2_000 {
        let (mut market, mut rng) = (listed.clone(), ChaCha8Rng::seed_from_u64(seed));
        for ledger_time_ms in 1..=16 {
            let (date, is_roll) = (market.settlement_date, rng.random_bool(0.4));
            let update = if is_roll {
                let settlement_date = add_days(date, rng.random_range(1..=28));
                create_update(MarketChange::RollDate { previous_date: date, settlement_date })
            } else {
                create_conditional_update(create_correction(&market, |bond| {
                    randomize_terms(bond, date, &mut rng)
                }))
            };
            let next = market.apply_update(&CommittedUpdate { ledger_time_ms, update });
            let error = next.history.void_updates.get(&market.get_update_count());
            refusal_count += usize::from(matches!(error, Some(UpdateError::UnrecordedCoupon { .. })));

            // The update appends one record for each later coupon that it detaches, and alters no other.
            let (mut expected, records) = (list_records(&market), list_records(&next));
            let last_date = expected.last().map_or(listed.settlement_date, |(date, ..)| *date);
            let terms = next.instruments[0].get_bond_terms().unwrap();
            let record_count = expected.len();
            // A correction may also record a part of the open period that precedes the listing.
            let is_before_listing = |(date, time_ms, _): &(Date, u64, _)| {
                *date <= listed.settlement_date && *time_ms == ledger_time_ms
            };
            expected.extend(records.iter().copied().filter(is_before_listing));
            let last_date = last_date.max(listed.settlement_date);
            let dates = (1..).map(|day_count| add_days(last_date, day_count));
            let max_date = add_days(next.settlement_date, 20);
            let coupons =
                dates.take_while(|date| *date <= max_date).filter_map(|date| terms.find_coupon(date));
            expected.extend((coupons.filter(|coupon| coupon.is_detached(next.settlement_date))).map(
                |coupon| {
                    (coupon.date, ledger_time_ms, coupon.compute_amount(MILLION, configuration.get_rules()))
                },
            ));
            assert_eq!(records, expected, "seed {seed}, ledger_time_ms {ledger_time_ms}");
            assert!(records.is_sorted_by(|earlier, later| earlier.0 < later.0), "seed {seed}");
            correction_record_count += usize::from(!is_roll && records.len() > record_count);
            market = next;
        }
    }
    assert!(
        correction_record_count > 100 && refusal_count > 100,
        "{correction_record_count}, {refusal_count}"
    );
}

#[test]
fn refuse_a_second_listing_of_a_currency_pair() {
    let market = create_market();
    let (listed, id) = (&market.instruments[1], parse_text("EURUSD-TOM"));
    let instrument = Instrument { id, ..listed.clone() };
    let expected = UpdateError::DuplicatePair { id: instrument.id.clone(), listed_id: listed.id.clone() };
    let update = create_update(MarketChange::ListInstrument { instrument, issuer_indexes: [].into() });
    assert_eq!(market.check_update(&update), Err(expected));
}

fn create_pair(id: &str, base_currency: &str, currency: &str) -> Instrument {
    let kind = InstrumentKind::Fx { base_currency: parse_text(base_currency) };
    Instrument { id: parse_text(id), currency: parse_text(currency), kind }
}

#[test]
fn refuse_a_listing_whose_id_spells_other_terms() {
    let is_refused = |instrument: Instrument| {
        matches!(instrument.check_listing(), Err(InstrumentError::IdSpellsOtherTerms { .. }))
    };
    for id in ["EURGBP", "eur-gbp", "EUR/GBP", "FX.EURGBP.SPOT", "EURGBPSPOT"] {
        assert_eq!(create_pair(id, "EUR", "GBP").check_listing(), Ok(()), "{id}");
        assert!(
            is_refused(create_pair(id, "GBP", "EUR")) && is_refused(create_pair(id, "EUR", "CHF")),
            "{id}"
        );
    }
    for id in ["FXEURGBP", "GBP.EURGBP", "ALL-EURGBP", "TOP-EUR-GBP"] {
        let pair = create_pair(id, "EUR", "GBP");
        assert_eq!((pair.check_listing(), pair.is_inverted_pair()), (Ok(()), false), "{id}");
        assert!(is_refused(create_pair(id, "GBP", "EUR")), "{id}");
    }
    assert!(is_refused(create_bond("EURGBP", |_| {})));
    for instrument in [create_pair("CABLE", "GBP", "USD"), create_bond("ALL-USD-2034", |_| {})] {
        assert_eq!(instrument.check_listing(), Ok(()), "{instrument:?}");
    }
}

#[test]
fn open_a_stored_inverted_pair_and_trade_its_terms_only_under_another_id() {
    let (inverted, renamed) = (create_pair("EURGBP", "GBP", "EUR"), create_pair("GBPEUR", "GBP", "EUR"));
    let market = apply_change(&create_market(), create_listing(inverted.clone()));
    let assets = market.get_line_assets(&inverted.id, Side::Buy).unwrap();
    assert_eq!(market.get_instrument_by_assets(&assets), Some(&inverted));
    for instrument in [&inverted, market.get_terms_instrument(&inverted).unwrap()] {
        let expected = InstrumentError::InvertedPair { id: inverted.id.clone() };
        assert_eq!(market.check_tradable(instrument, market.settlement_date), Err(expected));
    }

    let listing = MarketChange::ListInstrument { instrument: renamed.clone(), issuer_indexes: [].into() };
    assert_eq!(market.check_update(&create_update(listing.clone())), Ok(()));
    let market = apply_change(&market, listing);
    for instrument in [&renamed, market.get_terms_instrument(&renamed).unwrap()] {
        let assets = market.get_line_assets(&instrument.id, Side::Buy).unwrap();
        assert_eq!(market.get_instrument_by_assets(&assets), Some(instrument));
        assert_eq!(market.check_tradable(instrument, market.settlement_date), Ok(()));
    }
}

#[test]
fn list_the_offshore_yuan_apart_from_the_onshore_one() {
    let offshore = create_pair("USDCNH", "USD", "cnh");
    assert_eq!((offshore.check_listing(), offshore.format_cash(150)), (Ok(()), "1.50".to_owned()));
    assert_eq!(offshore.currency.as_str(), "CNH");
    assert_ne!(offshore.currency, parse_text("CNY"));
    assert!(create_bond("CNH", |_| {}).check_listing().is_err());
}

#[test]
fn refuse_an_admission_above_the_limit_of_its_gateway() {
    let (mut spec, gateway) = (create_market_spec(), derive_test_key("full-gateway"));
    let template = spec.members[0].clone();
    let create_member = |index: usize| {
        let id = format!("member-{index}");
        let address = Address { account: derive_test_key(&id), ..template.address };
        Member { id: parse_text(&id), address, gateway, ..template.clone() }
    };
    spec.members.extend((1..8_190).map(create_member));
    let (market, admit_member) =
        (Market::try_from(spec).unwrap(), |index| MarketChange::AdmitMember(create_member(index)));
    assert_eq!(market.check_update(&create_update(admit_member(8_190))), Ok(()));

    let market = apply_change(&market, admit_member(8_190));

    let expected = UpdateError::TooManyMembers { gateway, member_count: 8_191 };
    assert_eq!(market.check_update(&create_update(admit_member(8_191))), Err(expected));
    // A stored market may exceed the limit, which must not block other changes.
    let market = apply_change(&market, admit_member(8_191));
    assert_eq!(market.check_update(&create_update(create_roll("2027-02-01"))), Ok(()));
}
