//! Netted orders are booked without notes, for their value date.

use std::sync::Arc;

use vireo_gateway::api::*;
use vireo_market::{
    Date, MarketChange, Order, Tenor,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{
    Event, Mode, Side,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{changes::change_market, fixture::*};

/// The business date is Friday, 2027-01-29.
pub const MONDAY: &str = "2027-02-01";

pub fn parse_date(text: &str) -> Date {
    text.parse().unwrap()
}

pub fn create_limit(max_open_value: u64) -> CreditLimit {
    CreditLimit {
        currency: "USD".parse().unwrap(),
        max_open_value,
        max_tenor_days: 370,
        max_overdue_value: None,
    }
}

/// Returns an order to buy `quantity` of the bond for T+1.
pub fn create_netted_order(order_id: &str, quantity: u64) -> NewOrder {
    NewOrder {
        mode: OrderMode::Netted(Some(Tenor::BusinessDays(1))),
        ..create_order(order_id, quantity, Mode::Proven)
    }
}

impl Fixture {
    /// Returns a network without holdings, in which the client and each dealer grant each other these limits.
    pub fn with_credit(seed: u64, client_limit: u64, dealer_limit: u64) -> Self {
        let mut fixture = Self::with_instruction_nodes(seed);
        fixture.run_for(2_000);
        fixture.set_credit(CLIENT, &DEALERS.map(|dealer| (dealer, create_limit(client_limit))));
        for dealer in DEALERS {
            fixture.set_credit(dealer, &[(CLIENT, create_limit(dealer_limit))]);
        }
        fixture
    }

    pub fn set_credit(&mut self, member: &'static str, limits: &[(&str, CreditLimit)]) -> CreditControls {
        let limits = limits.iter().map(|(name, limit)| (parse_member(name), *limit)).collect();
        match self.send_call(member, Call::SetCreditLimits { member: parse_member(member), limits }) {
            Ok(Reply::Credit(credit)) => credit,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    /// Returns the open, overdue and reserved value.
    pub fn get_exposure(&mut self, member: &'static str, counterparty: &str) -> [u64; 3] {
        let call = Call::ListExposures { member: parse_member(member), after_counterparty: None };
        let Ok(Reply::Exposures(exposures)) = self.send_call(member, call) else {
            panic!("expected exposures")
        };
        let exposure =
            exposures.iter().find(|exposure| exposure.counterparty.as_str() == counterparty).unwrap();
        [exposure.open_value, exposure.overdue_value, exposure.reserved_value]
            .map(|value| value.unwrap() as u64)
    }

    /// Returns the order's trade, or its first failure.
    pub fn wait_for_booking(&mut self, order_id: &str) -> Result<TradeStatus, Failure> {
        let is_decided =
            |status: &OrderStatus| matches!(status.state, OrderState::Traded(_) | OrderState::Failed { .. });
        match self.wait_for_state(order_id, is_decided) {
            OrderState::Failed { failure, .. } => Err(failure),
            OrderState::Traded(trade) if trade.is_netted() && trade.is_final() => Ok(trade),
            state => panic!("order {order_id} ended as {state:?}"),
        }
    }

    /// Returns the dealer with which `order` is booked.
    pub fn book_order(&mut self, order: &NewOrder) -> Result<String, Failure> {
        self.submit_order(order).unwrap();
        self.wait_for_booking(&order.order_id).map(|trade| trade.counterparty.unwrap().to_string())
    }

    /// Submits `order`, and returns its first attempt once the dealers have answered.
    pub fn start_attempt(&mut self, order: &NewOrder) -> Arc<Order> {
        self.simulation.take_recorded_messages(Channel::ToVenue);
        self.submit_order(order).unwrap();
        self.run_for(200);
        let find_order = |envelope: &Envelope| match envelope.decode() {
            Ok(ToVenue::Orders { orders, .. }) => orders.first().cloned(),
            _ => None,
        };
        self.simulation.take_recorded_messages(Channel::ToVenue).iter().find_map(find_order).unwrap()
    }

    pub fn count_bookings(&self) -> usize {
        self.count_events(|event| matches!(event, Event::TradeBooked(_)))
    }

    pub fn list_requests(&self, dealer: &str) -> Vec<&QuoteRequest> {
        let events = self.events.iter().filter(|event| event.member.as_str() == dealer);
        let requests = events.filter_map(|event| match &event.kind {
            EventKind::Request(request) => Some(request),
            _ => None,
        });
        requests.collect()
    }
}

#[test]
fn book_a_sale_and_a_purchase_without_holdings_and_accrue_interest_to_the_value_date() {
    let mut fixture = Fixture::with_credit(1, 10 * MILLION, 10 * MILLION);
    let (purchase, mut sale) =
        (create_netted_order("purchase", 5 * MILLION), create_netted_order("sale", MILLION));
    // The coupon of 2027-02-15 precedes this date.
    (sale.mode, sale.settlement_date) = (OrderMode::Netted(None), Some(parse_date("2027-02-25")));
    (sale.lines[0].side, sale.lines[0].limit_price) = (Side::Sell, fixture.get_bond().parse_price("99").ok());

    // 3.875% a year: 170 of 184 days on 5 million, and 10 of 181 days on 1 million.
    for (order, dealer, date, accrued) in
        [(&purchase, DEALERS[1], MONDAY, 8_950_408), (&sale, DEALERS[0], "2027-02-25", 107_044)]
    {
        fixture.submit_order(order).unwrap();
        let trade = fixture.wait_for_booking(&order.order_id).unwrap();
        assert_eq!(trade.counterparty, Some(parse_member(dealer)));
        assert_eq!((trade.lines[0].settlement_date, trade.lines[0].accrued), (parse_date(date), accrued));
        let request = *fixture.list_requests(dealer).last().unwrap();
        assert_eq!((request.is_netted, request.settlement_date), (true, parse_date(date)));
    }

    assert_eq!(fixture.get_balances(CLIENT).assets, []);
    assert_eq!(fixture.get_exposure(DEALERS[1], CLIENT), [5 * MILLION, 0, 0]);
    assert_eq!(fixture.get_exposure(CLIENT, DEALERS[0]), [MILLION, 0, 0]);
    assert_eq!(fixture.list_quote_states(DEALERS[1])[0], QuoteState::Matched);
    assert_eq!((fixture.count_bookings(), fixture.count_trades()), (2, 0));

    // The seed alone restores the trade, its terms and the exposure.
    let original = fixture.submit_order(&purchase).unwrap().status;
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    assert_eq!(fixture.submit_order(&purchase).unwrap().status, original);
    let immediate = NewOrder { mode: OrderMode::Proven, ..purchase };
    assert_eq!(fixture.submit_order(&immediate).unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(fixture.get_exposure(CLIENT, DEALERS[1]), [5 * MILLION, 0, 0]);
}

#[test]
fn refuse_a_netted_order_with_the_cause() {
    let mut fixture = Fixture::with_credit(2, MILLION, MILLION);
    let mut matured = fixture.get_bond().clone();
    let vireo_market::InstrumentKind::Bond(terms) = &mut matured.kind else { unreachable!() };
    (matured.id, terms.maturity_date) = ("SHORT".parse().unwrap(), parse_date("2027-02-02"));
    change_market(
        &mut fixture,
        MarketChange::ListInstrument { instrument: matured, issuer_indexes: [].into() },
    );
    change_market(&mut fixture, MarketChange::AddCurrencyHoliday("EUR".parse().unwrap(), parse_date(MONDAY)));

    for (id, tenor, date, expected_text) in [
        (FX_ID, None, MONDAY, "is a holiday of EUR"),
        (BOND_ID, Some(Tenor::BusinessDays(2)), MONDAY, "tenor T+2 of instrument"),
        (BOND_ID, Some(Tenor::BusinessDays(6)), MONDAY, "tenor T+6 is not supported"),
        (BOND_ID, None, "2027-02-08", "needs a limit_price"),
        (BOND_ID, None, "2028-02-04", "more than 370 days"),
        ("SHORT", None, "2027-02-02", "maturity_date 2027-02-02 is not after"),
    ] {
        let mut order = create_netted_order("a", MILLION);
        (order.mode, order.settlement_date) = (OrderMode::Netted(tenor), Some(parse_date(date)));
        order.lines[0].instrument = id.parse().unwrap();
        let error = fixture.submit_order(&order).unwrap_err();
        assert!(error.code == ErrorCode::InvalidArgument && error.message.contains(expected_text), "{error}");
    }
    let call = Call::RequestPrices { member: parse_member(CLIENT), order: create_netted_order("a", MILLION) };
    assert_eq!(fixture.send_call(CLIENT, call).unwrap_err().message, "a price request cannot be netted");
}

#[test]
fn book_no_cancelled_order_after_a_restart_of_its_venue() {
    let mut fixture = Fixture::with_credit(3, MILLION, MILLION);
    // One dealer's silence keeps the auction open, and the other has a quote that could win.
    fixture.prices.remove(DEALERS[0]);
    let order = fixture.start_attempt(&create_netted_order("a", MILLION));
    assert_eq!(fixture.get_exposure(CLIENT, DEALERS[1]), [0, 0, MILLION]);

    let call = Call::CancelOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
    let Ok(Reply::Order(report)) = fixture.send_call(CLIENT, call) else { panic!("expected the order") };
    assert!(report.status.is_cancelling);
    fixture.run_for(400);
    assert!(!fixture.list_order_statuses("a").last().unwrap().is_cancelling);
    assert_eq!(fixture.get_exposure(CLIENT, DEALERS[1]), [0, 0, 0]);

    // Every member loses its memory, and two of them then run the attempt again, which has 6 s left.
    let nodes =
        [0, 1, 2, 3, 4, 5, 6].map(|index| get_decision_node(order.get_authorization().venues[0], index));
    nodes.iter().for_each(|node| fixture.simulation.restart_node(*node));
    fixture.run_for(500);
    for node in &nodes[..2] {
        let message = ToVenue::Orders { round: u64::MAX, orders: vec![order.clone()] };
        fixture.simulation.send_message(get_gateway(CLIENT), Envelope::new(*node, &message));
    }
    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    assert_eq!(state, OrderState::Failed { failure: Failure::Cancelled, is_final: true });
    assert_eq!(fixture.count_bookings(), 0);
}

#[test]
fn keep_the_credit_of_a_cancelled_order_without_a_result_until_its_attempt_expires() {
    let mut fixture = Fixture::with_credit(4, MILLION, MILLION);
    fixture.prices.clear();
    fixture
        .simulation
        .set_message_filter(|_, envelope| !matches!(envelope.decode(), Ok(ToMember::Unmatched(_))));
    fixture.submit_order(&create_netted_order("a", MILLION)).unwrap();
    fixture.run_for(200);

    let call = Call::CancelOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
    fixture.send_call(CLIENT, call).unwrap();

    fixture.run_for(6_000);
    assert!(fixture.list_order_statuses("a").last().unwrap().is_cancelling);
    assert_eq!(fixture.get_exposure(CLIENT, DEALERS[1]), [0, 0, MILLION]);
    fixture.run_for(2_000);
    assert!(!fixture.list_order_statuses("a").last().unwrap().is_cancelling);
    assert_eq!(fixture.get_exposure(CLIENT, DEALERS[1]), [0, 0, 0]);
    assert_eq!(fixture.count_events(|event| matches!(event, Event::PaymentApplied(_))), 0);
}
