//! The coupons and the redemption of a bond that an open obligation delivers.

use vireo_gateway::api::*;
use vireo_market::{CouponFrequency, MarketChange};
use vireo_market_sync::MarketMessage;
use vireo_protocol::{Event, Side};
use vireo_prover::testing::BOND_ID;

use crate::{
    changes::change_market,
    distributions::{
        COUPON_PER_MILLION, announce_coupon, announce_dated_coupon, correct_bond, read_cash, read_gauge,
        roll_to_coupon_date,
    },
    faults::write_checkpoint,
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

fn count_transfers(fixture: &Fixture, sender: &str, payee: &str) -> usize {
    let [sender, payee] = [sender, payee]
        .map(|id| fixture.network.market.get_member(&parse_member(id)).unwrap().address.account);
    fixture.count_events(|event| {
        matches!(event, Event::PaymentApplied(effects) if (effects.sender, effects.payouts[0].owner) == (sender, payee))
    })
}

#[test]
fn settle_a_trade_whose_coupon_a_market_change_has_moved_to_the_seller() {
    let changes: [fn(&mut Fixture); 5] = [
        |fixture| change_market(fixture, MarketChange::AddHoliday(parse_date(HOLIDAY))),
        |fixture| {
            let change = MarketChange::AddCurrencyHoliday("USD".parse().unwrap(), parse_date(VALUE_DATE));
            change_market(fixture, change);
        },
        |fixture| correct_bond(fixture, |bond| bond.ex_dividend_days = 4),
        // The value date then accrues interest too, but in the next period.
        |fixture| correct_bond(fixture, |bond| bond.maturity_date = parse_date("2034-08-08")),
        // The correction records the first quarter for the seller, and the buyer holds the bonds for the second.
        |fixture| correct_bond(fixture, |bond| bond.coupon_frequency = CouponFrequency::Quarterly),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut fixture = create_fixture(1);
        announce_coupon(&mut fixture);
        let line = fixture.book_trade("order", Side::Buy, MILLION, 1).lines.remove(0);
        assert!(line.accrued > 0);

        change(&mut fixture);

        for date in [VALUE_DATE, "2027-02-10"] {
            fixture.roll_date(date);
            fixture.run_for(TWO_PASSES_MS);
        }
        assert_eq!(fixture.get_balance(CLIENT, BOND_ID)[0], MILLION, "change {index}");
        roll_to_coupon_date(&mut fixture);
        let expected = [
            11 * MILLION - line.cash + COUPON_PER_MILLION,
            10 * COUPON_PER_MILLION,
            line.cash + 9 * COUPON_PER_MILLION,
        ];
        assert_eq!(read_cash(&mut fixture), expected, "change {index}");
        assert_eq!(count_transfers(&fixture, DEALER, CLIENT), 1, "change {index}");
    }
}

#[test]
fn settle_a_trade_in_a_bond_that_was_listed_without_its_coupons() {
    let mut fixture = create_fixture(1);
    let terms = fixture.get_bond().get_bond_terms().unwrap().clone();
    correct_bond(&mut fixture, |bond| {
        (bond.coupon_frequency, bond.coupon_percent) = (CouponFrequency::Zero, Default::default());
        bond.ex_dividend_days = 0;
    });
    fixture.run_for(12_000);
    assert_eq!(fixture.book_trade("order", Side::Buy, MILLION, 1).lines[0].accrued, 0);

    correct_bond(&mut fixture, |bond| *bond = terms);
    fixture.roll_date(VALUE_DATE);
    fixture.run_for(TWO_PASSES_MS);

    assert_eq!(fixture.get_balance(CLIENT, BOND_ID)[0], MILLION);
}

#[test]
fn settle_a_trade_without_its_coupon_only_once_a_postponed_record_time_has_passed() {
    let mut fixture = create_fixture(2);
    announce_coupon(&mut fixture);
    change_market(&mut fixture, MarketChange::AddHoliday(parse_date(HOLIDAY)));
    fixture.run_for(2_000);
    let mut trade = fixture.book_trade("order", Side::Buy, MILLION, 1);
    let line = trade.lines.remove(0);
    assert!(line.accrued < 0);

    change_market(&mut fixture, MarketChange::RemoveHoliday(parse_date(HOLIDAY)));
    fixture.run_for(2_000);
    let reasons = [CLIENT, DEALER].map(|member| fixture.get_obligation(member, trade.nullifier).reason);
    assert_eq!(reasons, [Some(PendingReason::CouponChanged); 2]);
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

/// Books the client's sale of [`MILLION`], which it cannot deliver until the record time has passed. Returns its cash.
fn settle_late_sale(fixture: &mut Fixture) -> u64 {
    fixture.deposit_notes(DEALER, "USD", &[2 * MILLION]);
    let cash = fixture.book_trade("order", Side::Sell, MILLION, 1).lines[0].cash;
    fixture.roll_date(VALUE_DATE);
    fixture.roll_date("2027-02-10");
    fixture.run_for(2_000);
    fixture.deposit_notes(CLIENT, BOND_ID, &[MILLION]);
    fixture.run_for(2 * TWO_PASSES_MS);
    assert_eq!(fixture.get_balance(DEALER, BOND_ID)[0], 11 * MILLION);
    cash
}

#[test]
fn pass_a_coupon_on_once_after_its_payment_whatever_happens_to_the_sellers_disk() {
    let faults: [fn(&mut Fixture); 3] = [
        |_| {},
        |fixture| {
            write_checkpoint(fixture);
            fixture.simulation.restart_node(get_gateway(CLIENT));
        },
        |fixture| fixture.wipe_gateway(CLIENT),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut fixture = create_fixture(6);
        let cash = settle_late_sale(&mut fixture);
        inject_fault(&mut fixture);
        roll_to_coupon_date(&mut fixture);
        assert_eq!(read_cash(&mut fixture), [11 * MILLION + cash, 0, 2 * MILLION - cash], "fault {index}");
        let audit_log = fixture.read_audit_log();

        announce_coupon(&mut fixture);

        // The seller held no bonds at the record time, so it pays from the accrued interest that it has received.
        let expected = [
            11 * MILLION + cash - COUPON_PER_MILLION,
            10 * COUPON_PER_MILLION,
            2 * MILLION - cash + 11 * COUPON_PER_MILLION,
        ];
        assert_eq!(read_cash(&mut fixture), expected, "fault {index}");
        assert_eq!(fixture.read_audit_log(), audit_log, "fault {index}");
        inject_fault(&mut fixture);
        assert_eq!(read_cash(&mut fixture), expected, "fault {index}");
    }
}

#[test]
fn pass_a_coupon_on_as_soon_as_the_seller_has_the_cash() {
    let mut fixture = create_fixture(7);
    let cash = settle_late_sale(&mut fixture);
    let mut send_transfer = |payment_id: &str| {
        let action = PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount: 11 * MILLION + cash };
        let (payment_id, asset) = (payment_id.to_owned(), "USD".parse().unwrap());
        let payment = NewPayment { payment_id, asset, action, reference: String::new() };
        let call = Call::SubmitPayment { member: parse_member(CLIENT), payment };
        fixture.send_call(CLIENT, call).map(drop).map_err(|error| error.code)
    };
    let reserved_id = format!("market-claim-{}-0-2027-02-15", "0".repeat(64));
    assert_eq!(
        [&reserved_id, "market-claim-1"].map(&mut send_transfer),
        [Err(ErrorCode::InvalidArgument), Ok(())]
    );
    announce_coupon(&mut fixture);
    roll_to_coupon_date(&mut fixture);
    assert_eq!(read_cash(&mut fixture)[2], 2 * MILLION - cash + 10 * COUPON_PER_MILLION);
    let read_age = |fixture: &Fixture| {
        let series = "vireo_gateway_unpaid_coupon_age_seconds{stage=\"payment\"}";
        read_gauge(fixture.simulation.get_core(fixture.client_gateway), series)
    };
    assert!(read_age(&fixture) > 0.0);

    fixture.deposit_notes(CLIENT, "USD", &[COUPON_PER_MILLION]);

    assert_eq!(read_cash(&mut fixture)[2], 2 * MILLION - cash + 11 * COUPON_PER_MILLION);
    assert_eq!(read_age(&fixture), 0.0);
}

#[test]
fn pass_a_coupon_on_if_the_seller_learns_of_the_record_time_after_its_delivery() {
    let mut fixture = create_fixture(8);
    announce_coupon(&mut fixture);
    fixture.deposit_notes(CLIENT, BOND_ID, &[MILLION]);
    fixture.deposit_notes(DEALER, "USD", &[2 * MILLION]);
    let cash = fixture.book_trade("order", Side::Sell, MILLION, 1).lines[0].cash;
    fixture.simulation.crash_node(get_gateway(DEALER));
    fixture.roll_date(VALUE_DATE);
    fixture.run_until(|fixture| fixture.count_sets("set_tendered") == 1);
    let seller = get_gateway(CLIENT);
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != seller || envelope.decode::<MarketMessage>().is_err()
    });
    roll_to_coupon_date(&mut fixture);
    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.run_for(TWO_PASSES_MS);
    assert_eq!((fixture.count_sets("set_settled"), count_transfers(&fixture, CLIENT, DEALER)), (1, 0));
    assert_eq!(fixture.get_balance(CLIENT, "USD")[0], 11 * MILLION + cash);

    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(TWO_PASSES_MS);

    let expected =
        [11 * MILLION + cash, 10 * COUPON_PER_MILLION, 2 * MILLION - cash + 11 * COUPON_PER_MILLION];
    assert_eq!(read_cash(&mut fixture), expected);
}

#[test]
#[should_panic(expected = "the buyer lacks the coupon that it has paid for")]
fn pay_the_buyer_the_coupon_of_a_late_trade_whose_seller_then_stops_its_gateway() {
    let mut fixture = create_fixture(9);
    let cash = settle_late_sale(&mut fixture);
    fixture.simulation.crash_node(get_gateway(CLIENT));

    announce_coupon(&mut fixture);
    roll_to_coupon_date(&mut fixture);
    fixture.run_for(TWO_PASSES_MS);

    let own_cash = 2 * MILLION - cash + 10 * COUPON_PER_MILLION;
    let buyer_cash = fixture.get_balance(DEALER, "USD")[0];
    assert!(buyer_cash >= own_cash, "the issuer has not paid");
    assert_eq!(buyer_cash, own_cash + COUPON_PER_MILLION, "the buyer lacks the coupon that it has paid for");
}
