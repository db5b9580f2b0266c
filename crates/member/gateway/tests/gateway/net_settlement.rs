//! Gateways settle booked obligations net by themselves, and report and cancel them.

use vireo_gateway::api::*;
use vireo_market::{MarketChange, Member, MemberRole, Tenor};
use vireo_protocol::{Event, Nullifier, Side, rpc::LedgerRequest};
use vireo_prover::testing::{BOND_ID, derive_test_keys};

use crate::{
    changes::{change_market, create_roll},
    distributions::{COUPON_PER_MILLION, announce_coupon, roll_to_coupon_date},
    fixture::*,
    netted_orders::{MONDAY, create_limit, create_netted_order, parse_date},
};

pub const DEALER: &str = DEALERS[1];
/// Both a client's and a dealer's pass, with their last round.
pub const TWO_PASSES_MS: u64 = 22_000;

fn create_fixture(seed: u64) -> Fixture {
    Fixture::with_credit(seed, 100 * MILLION, 100 * MILLION)
}

impl Fixture {
    /// Books a trade of the client with [`DEALER`] for `day_count` business days ahead.
    pub fn book_trade(&mut self, order_id: &str, side: Side, quantity: u64, day_count: u8) -> TradeStatus {
        let mut order = create_netted_order(order_id, quantity);
        (order.mode, order.dealers) =
            (OrderMode::Netted(Some(Tenor::BusinessDays(day_count))), vec![parse_member(DEALER)]);
        order.lines[0].side = side;
        self.submit_order(&order).unwrap();
        self.wait_for_booking(order_id).unwrap()
    }

    pub fn roll_date(&mut self, date: &str) {
        let roll = create_roll(self, date);
        change_market(self, roll);
    }

    fn call_for_obligation(
        &mut self,
        member: &'static str,
        call: Call,
    ) -> Result<ObligationStatus, ErrorCode> {
        match self.send_call(member, call) {
            Ok(Reply::Obligation(status)) => Ok(status),
            reply => Err(reply.unwrap_err().code),
        }
    }

    pub fn get_obligation(&mut self, member: &'static str, nullifier: Nullifier) -> ObligationStatus {
        self.call_for_obligation(member, Call::GetObligation { member: parse_member(member), nullifier })
            .unwrap()
    }

    pub fn update_cancellation(
        &mut self,
        member: &'static str,
        nullifier: Nullifier,
        action: CancellationAction,
    ) -> Result<ObligationStatus, ErrorCode> {
        self.call_for_obligation(
            member,
            Call::UpdateCancellation { member: parse_member(member), nullifier, action },
        )
    }

    fn list_open_obligations(&mut self, member: &'static str) -> Vec<ObligationStatus> {
        match self.send_call(member, Call::ListObligations { member: parse_member(member), cursor: None }) {
            Ok(Reply::Obligations(ObligationPage { obligations, next_cursor: None, .. })) => obligations,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    /// Returns each asset's net and shortfall.
    fn get_funding(&mut self, member: &'static str, date: Option<&str>) -> Vec<(String, i128, u128)> {
        let call = Call::GetFunding { member: parse_member(member), date: date.map(parse_date) };
        let Ok(Reply::Funding(report)) = self.send_call(member, call) else { panic!("expected funding") };
        let mut entries = Vec::from_iter(
            report.assets.iter().map(|entry| (entry.asset.to_string(), entry.net, entry.shortfall)),
        );
        entries.sort();
        entries
    }

    fn list_obligation_updates(&mut self, member: &'static str) -> Vec<ObligationUpdate> {
        let call = Call::ListTradeUpdates { member: parse_member(member), first_sequence: 0 };
        let Ok(Reply::TradeUpdates(page)) = self.send_call(member, call) else { panic!("expected updates") };
        page.obligations
    }

    fn set_holds(&mut self, member: &'static str, nullifiers: &[Nullifier]) {
        let holds = Holds { obligations: nullifiers.iter().copied().collect(), ..Holds::default() };
        self.send_call(member, Call::SetHolds { member: parse_member(member), holds }).unwrap();
    }

    pub fn count_sets(&self, name: &str) -> usize {
        self.count_events(|event| <&str>::from(event) == name)
    }

    pub fn wipe_gateway(&mut self, member: &str) {
        self.simulation.wipe_node(get_gateway(member));
        self.simulation.restart_node(get_gateway(member));
    }
}

#[test]
fn settle_a_short_sale_and_its_purchase_on_the_value_date_with_only_the_cash_difference() {
    let mut fixture = create_fixture(1);
    let sale = fixture.book_trade("sale", Side::Buy, 5 * MILLION, 1);
    fixture.prices.insert(DEALER, "99.75");
    let purchase = fixture.book_trade("purchase", Side::Sell, 5 * MILLION, 1);
    let difference = purchase.lines[0].cash - sale.lines[0].cash;
    fixture.run_for(TWO_PASSES_MS);
    assert_eq!((fixture.count_sets("set_tendered"), fixture.get_funding(DEALER, None)), (0, Vec::new()));
    let expected_funding =
        [(BOND_ID.to_owned(), 0, 0), ("USD".to_owned(), -i128::from(difference), difference.into())];
    assert_eq!(fixture.get_funding(DEALER, Some(MONDAY)), expected_funding);
    assert_eq!(fixture.get_obligation(DEALER, sale.nullifier).state, ObligationState::Scheduled);

    fixture.roll_date(MONDAY);
    fixture.run_for(TWO_PASSES_MS);
    let reasons = [CLIENT, DEALER].map(|member| fixture.get_obligation(member, purchase.nullifier).reason);
    assert_eq!(reasons, [PendingReason::Counterparty, PendingReason::OwnCash].map(Some));
    assert_eq!(fixture.count_sets("set_settled"), 0);
    fixture.deposit_notes(DEALER, "USD", &[difference]);
    fixture.run_for(TWO_PASSES_MS);

    assert_eq!(
        [CLIENT, DEALER].map(|member| fixture.get_balance(member, "USD")),
        [[difference, 0, 0, 0], [0; 4]]
    );
    assert_eq!([CLIENT, DEALER].map(|member| fixture.get_balance(member, BOND_ID)), [[0; 4]; 2]);
    assert_eq!(
        (fixture.list_open_obligations(DEALER), fixture.get_exposure(DEALER, CLIENT)),
        (Vec::new(), [0; 3])
    );
    let (status, updates) =
        (fixture.get_obligation(CLIENT, sale.nullifier), fixture.list_obligation_updates(CLIENT));
    let (ObligationState::Settled(end), last_update) = (status.state, updates.last().unwrap()) else {
        panic!("{status:?}")
    };
    assert_eq!(
        (last_update.step, last_update.sequence, last_update.nullifiers.len()),
        (ObligationStep::Settled, end.final_sequence, 2)
    );
    let polled_updates = fixture.events.iter().filter_map(|event| match &event.kind {
        EventKind::Obligations(update) if event.member.as_str() == CLIENT => Some(update),
        _ => None,
    });
    assert!(polled_updates.eq(&updates));

    // The seed alone restores the outcome, the history and the receipt.
    fixture.wipe_gateway(CLIENT);
    assert_eq!(
        (&fixture.get_obligation(CLIENT, sale.nullifier), fixture.list_obligation_updates(CLIENT)),
        (&status, updates)
    );
    let [booked, tendered, settled] =
        [status.booking_sequence, end.tender_sequence, end.final_sequence].map(|first_sequence| {
            let call = Call::ListReceipts { member: parse_member(CLIENT), first_sequence, max_count: 1 };
            let Ok(Reply::Receipts(mut receipts)) = fixture.send_call(CLIENT, call) else {
                panic!("expected receipts")
            };
            receipts.remove(0)
        });
    let (Event::TradeBooked(booked), Event::SetTendered(tendered)) =
        (booked.get_event(), tendered.get_event())
    else {
        panic!("the sequences name other events")
    };
    let receipt = SettlementReceipt::new(booked, tendered, settled).unwrap();
    assert_eq!(receipt.obligation.nullifier, sale.nullifier);
    assert_eq!(receipt.verify(&fixture.network.configuration, &mut fixture.network.rng), Ok(()));
}

#[test]
fn settle_a_switch_into_a_cheaper_bond_for_a_client_without_cash_on_the_same_day() {
    let mut fixture = create_fixture(2);
    let mut other = fixture.get_bond().clone();
    other.id = "OTHER".parse().unwrap();
    change_market(
        &mut fixture,
        MarketChange::ListInstrument { instrument: other, issuer_indexes: [].into() },
    );
    fixture.deposit_notes(CLIENT, BOND_ID, &[2 * MILLION]);
    fixture.deposit_notes(DEALER, "OTHER", &[MILLION]);
    fixture.deposit_notes(DEALER, "USD", &[2 * MILLION]);
    let mut order = create_netted_order("switch", MILLION);
    (order.mode, order.dealers) =
        (OrderMode::Netted(Some(Tenor::BusinessDays(0))), vec![parse_member(DEALER)]);
    order.lines.push(NewOrderLine { side: Side::Sell, quantity: 2 * MILLION, ..order.lines[0].clone() });
    (order.lines[0].instrument, order.lines[0].limit_price) =
        ("OTHER".parse().unwrap(), fixture.get_bond().parse_price("100").ok());
    fixture.submit_order(&order).unwrap();
    let lines = fixture.wait_for_booking("switch").unwrap().lines;

    fixture.run_for(TWO_PASSES_MS);

    let balances = ["USD", BOND_ID, "OTHER"].map(|asset| fixture.get_balance(CLIENT, asset)[0]);
    assert_eq!(balances, [lines[1].cash - lines[0].cash, 0, MILLION]);
}

#[test]
fn settle_no_obligation_while_either_party_holds_it() {
    let mut fixture = create_fixture(3).fund_members();
    let [first, second, third] =
        ["first", "second", "third"].map(|id| fixture.book_trade(id, Side::Buy, MILLION, 1).nullifier);
    fixture.set_holds(CLIENT, &[first]);
    fixture.set_holds(DEALER, &[second]);
    fixture.roll_date(MONDAY);
    fixture.run_until(|fixture| fixture.count_sets("set_released") > 1);
    for _ in 0..20 {
        if fixture.count_sets("set_settled") == 0 {
            fixture.run_for(TWO_PASSES_MS);
        }
    }

    assert!(matches!(fixture.get_obligation(CLIENT, third).state, ObligationState::Settled(_)));
    let reasons = [first, second].map(|nullifier| fixture.get_obligation(CLIENT, nullifier).reason);
    assert_eq!(reasons, [PendingReason::Hold, PendingReason::Counterparty].map(Some));
    [CLIENT, DEALER].into_iter().for_each(|member| fixture.set_holds(member, &[]));
    fixture.run_for(TWO_PASSES_MS);
    assert_eq!(fixture.get_balance(CLIENT, BOND_ID)[0], 3 * MILLION);
}

#[test]
fn cancel_an_obligation_only_when_both_parties_agree() {
    use CancellationAction::{Accept, Propose, Reject};
    let mut fixture = create_fixture(4).fund_members();
    let nullifier = fixture.book_trade("order", Side::Buy, MILLION, 1).nullifier;
    assert_eq!(fixture.update_cancellation(DEALER, nullifier, Accept), Err(ErrorCode::Conflict));
    assert_eq!(fixture.update_cancellation(DEALERS[0], nullifier, Propose), Err(ErrorCode::NotFound));

    assert!(fixture.update_cancellation(CLIENT, nullifier, Propose).unwrap().cancellation.unwrap().is_own);
    assert_eq!(fixture.update_cancellation(CLIENT, nullifier, Accept), Err(ErrorCode::Conflict));
    fixture.run_for(TWO_PASSES_MS);
    assert!(!fixture.get_obligation(DEALER, nullifier).cancellation.unwrap().is_own);
    let rejected = fixture.update_cancellation(DEALER, nullifier, Reject).unwrap();
    assert_eq!((rejected.state, rejected.cancellation), (ObligationState::Scheduled, None));

    fixture.update_cancellation(DEALER, nullifier, Propose).unwrap();
    fixture.wipe_gateway(CLIENT);
    let cancelled = fixture.update_cancellation(CLIENT, nullifier, Accept).unwrap();
    assert!(matches!(cancelled.state, ObligationState::Cancelled(_)));
    assert_eq!(fixture.update_cancellation(CLIENT, nullifier, Accept), Ok(cancelled));
    assert_eq!(fixture.update_cancellation(CLIENT, nullifier, Reject), Err(ErrorCode::Conflict));

    fixture.roll_date(MONDAY);
    fixture.run_for(TWO_PASSES_MS);
    assert_eq!(
        (fixture.get_balance(CLIENT, BOND_ID), fixture.get_exposure(DEALER, CLIENT)),
        ([0; 4], [0; 3])
    );
    let steps = Vec::from_iter(fixture.list_obligation_updates(DEALER).iter().map(|update| update.step));
    let [proposed, ended] = [ObligationStep::CancellationProposed, ObligationStep::CancellationEnded];
    assert_eq!(steps, [proposed, ended, proposed, ObligationStep::Cancelled]);
}

#[test]
fn end_a_proposal_on_the_due_date_although_its_recipient_holds_the_obligation_or_is_absent() {
    for is_recipient_absent in [false, true] {
        let mut fixture = create_fixture(9).fund_members();
        let nullifier = fixture.book_trade("order", Side::Buy, MILLION, 1).nullifier;
        fixture.update_cancellation(CLIENT, nullifier, CancellationAction::Propose).unwrap();
        fixture.set_holds(DEALER, &[nullifier]);
        let (absent_member, member) = if is_recipient_absent { (DEALER, CLIENT) } else { (CLIENT, DEALER) };
        fixture.simulation.crash_node(get_gateway(absent_member));

        fixture.roll_date(MONDAY);
        fixture.run_for(TWO_PASSES_MS);

        assert_eq!(fixture.get_obligation(member, nullifier).cancellation, None, "{absent_member} is absent");
    }
}

/// Returns a trade's nullifier once the dealer has submitted the settlement of the client's set, which the network drops.
fn delay_settlement(fixture: &mut Fixture) -> Nullifier {
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION]);
    // No settlement of an earlier process is live after this.
    fixture.run_for(20_000);
    let nullifier = fixture.book_trade("order", Side::Buy, MILLION, 1).nullifier;
    fixture.roll_date(MONDAY);
    fixture.run_until(|fixture| fixture.count_sets("set_tendered") > 0);
    let gateway = get_gateway(DEALER);
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != gateway || !matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)))
    });
    fixture.deposit_notes(DEALER, BOND_ID, &[MILLION]);
    fixture.run_for(2_500);
    assert_eq!(fixture.get_obligation(DEALER, nullifier).state, ObligationState::Tendered);
    nullifier
}

fn hold_obligation(fixture: &mut Fixture, nullifier: Nullifier) -> Result<(), ErrorCode> {
    let holds = Holds { obligations: [nullifier].into(), ..Holds::default() };
    let call = Call::UpdateHolds { member: parse_member(DEALER), holds, is_held: true };
    fixture.send_call(DEALER, call).map(drop).map_err(|error| error.code)
}

#[test]
fn confirm_no_hold_while_the_settlement_of_its_obligation_can_still_apply() {
    let mut fixture = create_fixture(10);
    let nullifier = delay_settlement(&mut fixture);
    fixture.committee.set_halted(true);

    assert_eq!(hold_obligation(&mut fixture, nullifier), Err(ErrorCode::Conflict));
    assert_eq!(fixture.get_obligation(DEALER, nullifier).reason, Some(PendingReason::Counterparty));

    fixture.committee.set_halted(false);
    fixture.run_for(12_000);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(TWO_PASSES_MS);
    assert_eq!((hold_obligation(&mut fixture, nullifier), fixture.count_sets("set_settled")), (Ok(()), 0));
}

#[test]
fn confirm_no_hold_while_a_settlement_of_the_previous_process_can_still_apply() {
    let mut fixture = create_fixture(10);
    let nullifier = delay_settlement(&mut fixture);

    fixture.take_over(DEALER);
    fixture.get_balances(DEALER);

    assert_eq!(hold_obligation(&mut fixture, nullifier), Err(ErrorCode::Conflict));
}

#[test]
fn confirm_no_hold_of_a_submitted_settlement_after_a_takeover_in_a_halt() {
    let mut fixture = create_fixture(10);
    let nullifier = delay_settlement(&mut fixture);
    fixture.committee.set_halted(true);

    fixture.take_over(DEALER);

    assert_eq!(hold_obligation(&mut fixture, nullifier), Err(ErrorCode::Conflict));

    fixture.committee.set_halted(false);
    fixture.run_for(15_000);
    fixture.committee.set_halted(true);
    fixture.take_over(DEALER);
    assert_eq!((hold_obligation(&mut fixture, nullifier), fixture.count_sets("set_settled")), (Ok(()), 0));
}

#[test]
fn hold_a_later_obligation_until_the_overdue_ones_are_within_their_limit() {
    let mut fixture = create_fixture(11).fund_members();
    let limit = CreditLimit { max_overdue_value: Some(MILLION), ..create_limit(100 * MILLION) };
    fixture.set_credit(DEALER, &[(CLIENT, limit)]);
    // The client has no bonds for its sale.
    fixture.book_trade("overdue", Side::Sell, 5 * MILLION, 1);
    let later = fixture.book_trade("later", Side::Buy, MILLION, 2).nullifier;
    fixture.roll_date(MONDAY);

    for date in ["2027-02-02", "2027-02-03"] {
        fixture.roll_date(date);
        fixture.run_for(2 * TWO_PASSES_MS);
        assert_eq!(fixture.get_obligation(DEALER, later).reason, Some(PendingReason::Hold), "on {date}");
    }

    fixture.deposit_notes(CLIENT, BOND_ID, &[5 * MILLION]);
    fixture.deposit_notes(DEALER, "USD", &[6 * MILLION]);
    fixture.run_for(3 * TWO_PASSES_MS);
    assert_eq!(fixture.list_open_obligations(DEALER), []);
}

fn admit_second_client(fixture: &mut Fixture) {
    let member = Member {
        id: parse_member(NEW_CLIENT),
        role: MemberRole::Client,
        address: derive_test_keys(NEW_CLIENT).address,
        gateway: get_gateway(CLIENT),
        is_suspended: false,
    };
    change_market(fixture, MarketChange::AdmitMember(member));
}

/// Holds as many unknown obligations as the gateway accepts beside `known`, and returns their number.
fn fill_holds(fixture: &mut Fixture, member: &'static str, known: &[Nullifier]) -> usize {
    let unknown = (0..MAX_CREDIT_BYTES / 32).map(|index| Nullifier(vireo_crypto::hash("test", &index).0));
    let nullifiers = Vec::from_iter(known.iter().copied().chain(unknown));
    let counts = Vec::from_iter(known.len() + 1..nullifiers.len());
    counts.partition_point(|&count| {
        let holds = Holds { obligations: nullifiers[..count].iter().copied().collect(), ..Holds::default() };
        fixture.send_call(member, Call::SetHolds { member: parse_member(member), holds }).is_ok()
    })
}

#[test]
fn keep_room_for_the_holds_of_each_member_of_a_gateway() {
    let mut fixture = create_fixture(12);
    admit_second_client(&mut fixture);
    fixture.get_balances(NEW_CLIENT);

    let counts = [NEW_CLIENT, CLIENT].map(|member| fill_holds(&mut fixture, member, &[]));

    assert!(counts[0] > 9_000 && counts[1] > 1_900, "{counts:?}");
}

#[test]
fn drop_the_holds_of_ended_obligations_before_a_refusal() {
    let mut fixture = create_fixture(13).fund_members();
    let nullifier = fixture.book_trade("order", Side::Buy, MILLION, 0).nullifier;
    fixture.run_for(TWO_PASSES_MS);

    assert_eq!(fill_holds(&mut fixture, CLIENT, &[nullifier]), fill_holds(&mut fixture, CLIENT, &[]));
}

#[test]
fn cancel_a_failing_obligation_whose_funded_party_keeps_tendering_it() {
    let mut fixture = create_fixture(5);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION]);
    let nullifier = fixture.book_trade("order", Side::Buy, MILLION, 0).nullifier;
    fixture.roll_date(MONDAY);
    let tendered_count = fixture.count_sets("set_tendered");
    fixture.run_until(|fixture| fixture.count_sets("set_tendered") > tendered_count);
    let status = fixture.get_obligation(DEALER, nullifier);
    assert_eq!((status.state, status.reason), (ObligationState::Failing, Some(PendingReason::OwnSecurities)));

    fixture.update_cancellation(CLIENT, nullifier, CancellationAction::Propose).unwrap();
    fixture.run_for(TWO_PASSES_MS);
    let status = fixture.update_cancellation(DEALER, nullifier, CancellationAction::Accept).unwrap();

    assert!(matches!(status.state, ObligationState::Cancelled(_)));
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [2 * MILLION, 0, 0, 0]);
}

#[test]
fn settle_overdue_obligations_after_an_outage_with_credit_removed_and_a_cancellation_open() {
    let mut fixture = create_fixture(6).fund_members();
    let [first, _] = ["first", "second"].map(|id| fixture.book_trade(id, Side::Buy, MILLION, 1).nullifier);
    fixture.update_cancellation(CLIENT, first, CancellationAction::Propose).unwrap();
    fixture.set_credit(CLIENT, &[(DEALER, CreditLimit { max_overdue_value: Some(0), ..create_limit(0) })]);
    fixture.set_credit(DEALER, &[]);
    fixture.simulation.crash_node(get_gateway(DEALER));
    fixture.roll_date("2027-02-03");
    fixture.run_until(|fixture| fixture.count_sets("set_tendered") == 2);
    fixture.run_for(65_000);
    // The client has released its proposal, and then its expired set.
    assert_eq!(fixture.count_sets("set_released"), 2);

    fixture.wipe_gateway(DEALER);
    fixture.run_for(2 * TWO_PASSES_MS);

    assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [2 * MILLION, 0, 0, 0]);
}

#[test]
fn pay_the_seller_one_coupon_for_bonds_that_are_in_escrow_at_the_record_time() {
    let mut fixture = create_fixture(7);
    fixture.deposit_notes(CLIENT, BOND_ID, &[3 * MILLION]);
    fixture.deposit_notes(DEALER, "USD", &[3 * MILLION]);
    fixture.run_for(12_000);
    announce_coupon(&mut fixture);
    let cash = fixture.book_trade("order", Side::Sell, 2 * MILLION, 1).lines[0].cash;
    fixture.simulation.crash_node(get_gateway(DEALER));
    fixture.roll_date(MONDAY);
    fixture.run_until(|fixture| fixture.count_sets("set_tendered") == 1);

    roll_to_coupon_date(&mut fixture);
    fixture.simulation.restart_node(get_gateway(DEALER));
    fixture.run_for(TWO_PASSES_MS);

    assert_eq!([fixture.count_sets("set_tendered"), fixture.count_sets("set_settled")], [1, 1]);
    let balances = [CLIENT, DEALER].map(|member| fixture.get_balance(member, "USD")[0]);
    // The issuer pays the seller for all three millions, and the seller passes the coupon of the two sold ones on.
    assert_eq!(balances, [cash + COUPON_PER_MILLION, 3 * MILLION - cash + 2 * COUPON_PER_MILLION]);
}

#[test]
#[should_panic(expected = "the cycle has not settled without a deposit")]
fn settle_a_cycle_through_two_dealers_whose_accounts_hold_their_net_needs() {
    const CLIENTS: [&str; 2] = [CLIENT, NEW_CLIENT];
    let mut fixture = create_fixture(8);
    admit_second_client(&mut fixture);
    let accounts = [CLIENTS, DEALERS].concat();
    accounts.iter().for_each(|member| fixture.deposit_notes(member, "USD", &[2 * MILLION]));
    for (members, counterparties) in [(CLIENTS, DEALERS), (DEALERS, CLIENTS)] {
        let limits = counterparties.map(|name| (name, create_limit(100 * MILLION)));
        members.into_iter().for_each(|member| _ = fixture.set_credit(member, &limits));
    }
    // Each account buys `MILLION` of the bond from one neighbour, sells it to the other, and holds none.
    for (client, side, dealer) in [
        (CLIENT, Side::Buy, DEALERS[0]),
        (CLIENT, Side::Sell, DEALERS[1]),
        (NEW_CLIENT, Side::Buy, DEALERS[1]),
        (NEW_CLIENT, Side::Sell, DEALERS[0]),
    ] {
        let order_id = format!("{client}-{dealer}");
        let mut order = create_netted_order(&order_id, MILLION);
        (order.lines[0].side, order.dealers) = (side, vec![parse_member(dealer)]);
        fixture.send_call(client, Call::SubmitOrder { member: parse_member(client), order }).unwrap();
        fixture.wait_for_booking(&order_id).unwrap();
    }
    for member in &accounts {
        let funding = fixture.get_funding(member, Some(MONDAY));
        assert!(funding.len() == 2 && funding.iter().all(|(.., shortfall)| *shortfall == 0), "{funding:?}");
    }
    let count_open_obligations =
        |fixture: &mut Fixture| DEALERS.map(|dealer| fixture.list_open_obligations(dealer).len());
    assert_eq!(count_open_obligations(&mut fixture), [2, 2]);

    fixture.roll_date(MONDAY);
    fixture.run_for(6 * TWO_PASSES_MS);
    let open_counts = count_open_obligations(&mut fixture);

    // One seller's gross delivery is all that the cycle lacks.
    fixture.deposit_notes(DEALERS[0], BOND_ID, &[MILLION]);
    fixture.run_for(6 * TWO_PASSES_MS);
    assert_eq!(count_open_obligations(&mut fixture), [0, 0]);
    assert_eq!(open_counts, [0, 0], "the cycle has not settled without a deposit");
}
