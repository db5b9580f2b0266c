//! The coupons and the redemption of a bond that an open obligation delivers.

use vireo_gateway::api::*;
use vireo_market::MarketChange;
use vireo_protocol::Side;
use vireo_prover::testing::BOND_ID;

use crate::{
    changes::change_market,
    distributions::{
        COUPON_PER_MILLION, announce_coupon, announce_dated_coupon, correct_bond, read_cash,
        roll_to_coupon_date,
    },
    fixture::*,
    net_settlement::{DEALER, TWO_PASSES_MS},
    netted_orders::parse_date,
};

/// The last date on which a trade includes the coupon of 2027-02-15, unless [`HOLIDAY`] is one.
const VALUE_DATE: &str = "2027-02-09";
const HOLIDAY: &str = "2027-02-11";

/// Returns a funded network on the business day before [`VALUE_DATE`].
fn create_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::with_credit(seed, 100 * MILLION, 100 * MILLION).fund_members();
    fixture.run_for(12_000);
    correct_bond(&mut fixture, |bond| bond.ex_dividend_days = 3);
    fixture.roll_date("2027-02-08");
    fixture.run_for(2_000);
    fixture
}

#[test]
fn settle_no_trade_whose_coupon_a_market_change_has_moved_to_the_seller() {
    let changes: [fn(&mut Fixture); 4] = [
        |fixture| change_market(fixture, MarketChange::AddHoliday(parse_date(HOLIDAY))),
        |fixture| {
            let change = MarketChange::AddCurrencyHoliday("USD".parse().unwrap(), parse_date(VALUE_DATE));
            change_market(fixture, change);
        },
        |fixture| correct_bond(fixture, |bond| bond.ex_dividend_days = 4),
        // The value date then accrues interest too, but in the next period.
        |fixture| correct_bond(fixture, |bond| bond.maturity_date = parse_date("2034-08-08")),
    ];
    for change in changes {
        let mut fixture = create_fixture(1);
        let trade = fixture.book_trade("order", Side::Buy, MILLION, 1);
        assert!(trade.lines[0].accrued > 0);

        change(&mut fixture);

        fixture.run_for(2_000);
        let reasons = [CLIENT, DEALER].map(|member| fixture.get_obligation(member, trade.nullifier).reason);
        assert_eq!(reasons, [Some(PendingReason::CouponChanged); 2]);
        for date in [VALUE_DATE, "2027-02-10"] {
            fixture.roll_date(date);
            fixture.run_for(TWO_PASSES_MS);
        }
        assert_eq!(fixture.count_sets("set_tendered"), 0);
        fixture.update_cancellation(CLIENT, trade.nullifier, CancellationAction::Propose).unwrap();
        fixture.run_for(2_000);
        let status =
            fixture.update_cancellation(DEALER, trade.nullifier, CancellationAction::Accept).unwrap();
        assert!(matches!(status.state, ObligationState::Cancelled(_)));
    }
}

#[test]
fn settle_a_trade_without_its_coupon_only_once_a_postponed_record_time_has_passed() {
    let mut fixture = create_fixture(2);
    announce_coupon(&mut fixture);
    change_market(&mut fixture, MarketChange::AddHoliday(parse_date(HOLIDAY)));
    fixture.run_for(2_000);
    let line = fixture.book_trade("order", Side::Buy, MILLION, 1).lines.remove(0);
    assert!(line.accrued < 0);

    change_market(&mut fixture, MarketChange::RemoveHoliday(parse_date(HOLIDAY)));
    for date in [VALUE_DATE, "2027-02-10"] {
        fixture.roll_date(date);
        fixture.run_for(TWO_PASSES_MS);
    }

    roll_to_coupon_date(&mut fixture);
    let coupon = 10 * COUPON_PER_MILLION;
    assert_eq!(read_cash(&mut fixture), [11 * MILLION - line.cash, coupon, line.cash + coupon]);
}

#[test]
fn settle_a_trade_whose_buyer_keeps_its_coupon_after_a_holiday_and_a_correction_of_the_rate() {
    let mut fixture = create_fixture(3);
    fixture.book_trade("order", Side::Buy, MILLION, 1);

    change_market(&mut fixture, MarketChange::AddHoliday(parse_date("2027-02-16")));
    correct_bond(&mut fixture, |bond| bond.coupon_percent = "4".parse().unwrap());
    fixture.roll_date(VALUE_DATE);
    fixture.run_for(TWO_PASSES_MS);

    assert_eq!(fixture.get_balance(CLIENT, BOND_ID)[0], MILLION);
}

#[test]
fn redeem_no_bonds_of_a_seller_before_its_overdue_delivery() {
    let mut fixture = create_fixture(4);
    correct_bond(&mut fixture, |bond| {
        (bond.coupon_percent, bond.maturity_date) = (Default::default(), parse_date("2027-02-10"));
    });
    fixture.run_for(2_000);
    let cash = fixture.book_trade("order", Side::Buy, MILLION, 1).lines[0].cash;
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.roll_date("2027-02-10");
    announce_dated_coupon(&mut fixture, "");
    // The seller's first set expires, and returns its escrow.
    fixture.run_for(5 * TWO_PASSES_MS);

    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(2 * TWO_PASSES_MS);

    assert_eq!(read_cash(&mut fixture), [12 * MILLION - cash, 10 * MILLION, 9 * MILLION + cash]);
}

#[test]
#[should_panic(expected = "the buyer has paid the accrued interest, and has no coupon")]
fn pay_the_buyer_the_coupon_of_a_trade_that_fails_across_its_record_time() {
    let mut fixture = create_fixture(5);
    announce_coupon(&mut fixture);
    let cash = fixture.book_trade("order", Side::Buy, MILLION, 1).lines[0].cash;
    fixture.simulation.crash_node(get_gateway(DEALER));
    fixture.roll_date(VALUE_DATE);
    roll_to_coupon_date(&mut fixture);

    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.run_for(2 * TWO_PASSES_MS);

    assert_eq!(fixture.get_balance(CLIENT, BOND_ID)[0], MILLION);
    assert_eq!(
        read_cash(&mut fixture)[0],
        11 * MILLION - cash + COUPON_PER_MILLION,
        "the buyer has paid the accrued interest, and has no coupon"
    );
}

#[test]
#[should_panic(expected = "the trade has not settled")]
fn settle_a_trade_whose_coupon_a_holiday_has_moved_to_the_seller() {
    let mut fixture = create_fixture(6);
    announce_coupon(&mut fixture);
    let cash = fixture.book_trade("order", Side::Buy, MILLION, 1).lines[0].cash;
    change_market(&mut fixture, MarketChange::AddHoliday(parse_date(HOLIDAY)));

    fixture.roll_date(VALUE_DATE);
    fixture.run_for(TWO_PASSES_MS);
    roll_to_coupon_date(&mut fixture);

    assert_eq!(fixture.get_balance(CLIENT, BOND_ID)[0], MILLION, "the trade has not settled");
    assert_eq!(read_cash(&mut fixture)[0], 11 * MILLION - cash + COUPON_PER_MILLION);
}
