//! Other members trade on beside a frozen one, nobody is penalized, and what was in progress finishes.

use std::{cell::Cell, rc::Rc};

use vireo_gateway::api::*;
use vireo_issuer::api::IssuerError;
use vireo_protocol::{ChangeAction, Event, Mode, Refusal, Side, Submission, limits::MAX_INPUT_NOTES};
use vireo_prover::testing::{BOND_ID, FX_ID, derive_test_key};

use crate::{
    changes::commit_change,
    distributions::{
        COUPON_PER_MILLION, announce_coupon, decide_withdrawal, list_withdrawals, pay_bonds, read_cash,
        roll_to_coupon_date,
    },
    fixture::*,
    modified_gateway::{AwardAnswer, FAULTY_CLIENT},
    netted_orders::MONDAY,
    payments::{create_payment, create_transfer},
    watcher::{create_false_claim, wait_for_rejection},
};

impl Fixture {
    fn freeze_member(&mut self, member: &str) {
        commit_change(self, ChangeAction::FreezeAccount { account: derive_test_key(member) }, &[]);
        self.run_for(200);
    }

    fn unfreeze_member(&mut self, member: &str) {
        commit_change(self, ChangeAction::UnfreezeAccount { account: derive_test_key(member) }, &[]);
        self.run_for(200);
    }

    fn count_freeze_refusals(&self) -> usize {
        self.count_events(|event| {
            matches!(event, Event::InstructionRefused { refusal: Refusal::AccountFrozen, .. })
        })
    }

    /// Has the venue match `order_ids`, freezes `member`, and only then lets the matches reach the ledger.
    fn freeze_after_matches(&mut self, member: &str, order_ids: &[String]) {
        self.is_instructing = false;
        self.auctions.clear();
        order_ids.iter().for_each(|order_id| _ = self.start_order(&create_fx_order(order_id)));
        self.run_until(|fixture| fixture.auctions.len() == order_ids.len());
        self.freeze_member(member);
        self.is_instructing = true;
        std::mem::take(&mut self.withheld_batches)
            .into_iter()
            .for_each(|(_, batch)| self.submit_batch(batch));
    }
}

fn create_fx_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, "EUR", &[MILLION; 100]));
    fixture.prices = [(DEALERS[0], "1.0838"), (DEALERS[1], "1.0837")].into();
    fixture
}

/// No change ends its attempt, as one would for a bond.
fn create_fx_order(order_id: &str) -> NewOrder {
    let mut order = create_order(order_id, MILLION / 100, Mode::Proven);
    order.lines[0].instrument = FX_ID.parse().unwrap();
    order
}

fn create_order_ids(prefix: usize) -> Vec<String> {
    (0..4).map(|index| format!("{prefix}-{index}")).collect()
}

/// So many failed matches would exclude the dealer.
#[test]
fn trade_with_the_next_dealer_if_the_winner_is_frozen_and_with_the_winner_again_afterwards() {
    let mut fixture = create_fx_fixture(1);
    for round in 0..8 {
        let order_ids = create_order_ids(round);
        fixture.freeze_after_matches(DEALERS[1], &order_ids);
        order_ids.iter().for_each(|order_id| _ = fixture.wait_for_settlement(order_id, DEALERS[0]));
        fixture.unfreeze_member(DEALERS[1]);
    }
    assert_eq!(fixture.count_freeze_refusals(), 32);

    fixture.submit_order(&create_fx_order("later")).unwrap();
    fixture.wait_for_settlement("later", DEALERS[1]);
}

#[test]
fn fail_the_matched_orders_of_a_frozen_client_and_quote_it_again_afterwards() {
    let mut fixture = create_fx_fixture(2);
    for round in 0..8 {
        let order_ids = create_order_ids(round);
        fixture.freeze_after_matches(CLIENT, &order_ids);
        for order_id in &order_ids {
            let state =
                fixture.wait_for_state(order_id, |status| matches!(status.state, OrderState::Failed { .. }));
            assert!(matches!(state, OrderState::Failed { failure: Failure::Refused, .. }), "{state:?}");
        }
        assert_eq!(fixture.get_balance(DEALERS[1], "EUR"), [100 * MILLION, 0, 0, 0]);
        fixture.unfreeze_member(CLIENT);
    }
    assert_eq!((fixture.count_freeze_refusals(), fixture.count_trades()), (32, 0));

    fixture.submit_order(&create_fx_order("later")).unwrap();
    fixture.wait_for_settlement("later", DEALERS[1]);
}

#[test]
fn wait_for_no_frozen_dealer_whose_gateway_never_responds() {
    let mut fixture = create_fx_fixture(3);
    fixture.freeze_member(DEALERS[1]);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    let start_ms = fixture.simulation.get_time_ms();

    fixture.submit_order(&create_fx_order("a")).unwrap();
    fixture.wait_for_settlement("a", DEALERS[0]);

    assert!(fixture.simulation.get_time_ms() - start_ms < fixture.network.market.quote_timeout_ms);
    let order = NewOrder { dealers: vec![parse_member(DEALERS[1])], ..create_fx_order("b") };
    assert_eq!(
        fixture.submit_order(&order).unwrap_err().message,
        "every dealer of the order is suspended or frozen"
    );
}

#[test]
fn decline_the_requests_of_a_frozen_client_with_a_modified_gateway() {
    let mut fixture = Fixture::new_funded(4);
    let client = FAULTY_CLIENT;
    let funding =
        fixture.network.create_funding(client, vec![(fixture.network.get_asset_id("USD"), 2 * MILLION)]);
    fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
    fixture.freeze_member(client);

    let order = fixture.sign_order(MILLION, "100", &[DEALERS[1]], &funding);
    fixture.send_to_coordinator(0, &order);
    fixture.run_for(5_000);

    assert!(!fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    assert_eq!((fixture.auctions.len(), fixture.count_trades()), (0, 0));
}

#[test]
fn refuse_payments_from_and_to_a_frozen_member_and_still_answer_for_an_earlier_one() {
    let mut fixture = Fixture::new_funded(5);
    let receipt = fixture.send_call(CLIENT, create_transfer("earlier", 1)).unwrap();
    fixture.freeze_member(DEALERS[0]);
    let error = fixture.send_call(CLIENT, create_transfer("later", 2)).unwrap_err();
    assert_eq!(error, ApiError::new(ErrorCode::Refused, "the counterparty is frozen"));
    fixture.unfreeze_member(DEALERS[0]);
    fixture.freeze_member(CLIENT);

    let expected = ApiError::new(ErrorCode::Refused, "the member is frozen");
    for call in
        [create_transfer("later", 2), create_payment("withdrawal", PaymentAction::Withdraw { amount: 1 })]
    {
        assert_eq!(fixture.send_call(CLIENT, call), Err(expected.clone()));
    }
    assert_eq!(fixture.submit_order(&create_order("a", MILLION, Mode::Proven)), Err(expected));
    assert_eq!(fixture.send_call(CLIENT, create_transfer("earlier", 1)), Ok(receipt));
    let frozen_accounts = Reply::FrozenAccounts([derive_test_key(CLIENT)].into());
    assert_eq!(fixture.send_call(CLIENT, Call::ListFrozenAccounts), Ok(frozen_accounts));

    fixture.unfreeze_member(CLIENT);
    fixture.send_call(CLIENT, create_transfer("later", 2)).unwrap();
    assert_eq!(fixture.get_balance(DEALERS[0], "USD"), [3, 0, 0, 0]);
}

#[test]
fn freeze_a_member_with_a_challenged_claim_and_an_unpaid_coupon() {
    let mut fixture = Fixture::with_challenge_window(6, 20_000).fund_members();
    fixture.run_for(12_000);
    let claim = create_false_claim(&mut fixture);
    let gateways = [CLIENT, DEALERS[0], DEALERS[1]].map(get_gateway);
    gateways.into_iter().for_each(|key| fixture.simulation.pause_node(key));
    fixture.submit_batch(claim);
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    [CLIENT, DEALERS[0], "gateway-client-0"].into_iter().for_each(|member| fixture.freeze_member(member));
    gateways.into_iter().for_each(|key| fixture.simulation.resume_node(key));

    wait_for_rejection(&mut fixture);
    roll_to_coupon_date(&mut fixture);
    announce_coupon(&mut fixture);

    assert_eq!(read_cash(&mut fixture), [11 * MILLION, 10 * COUPON_PER_MILLION, 10 * COUPON_PER_MILLION]);
}

#[test]
fn approve_no_withdrawal_of_a_frozen_member_and_refund_a_rejected_one() {
    let mut fixture = Fixture::new_funded(7);
    fixture.run_for(12_000);
    for id in ["approved", "rejected", "pending"] {
        pay_bonds(&mut fixture, id, PaymentAction::Withdraw { amount: MILLION });
    }
    let approval = decide_withdrawal(&mut fixture, "approved", true, "").unwrap();
    fixture.freeze_member(DEALERS[1]);

    let pending = list_withdrawals(&mut fixture).pop().unwrap();
    assert!(pending.is_member_frozen);
    assert_eq!(
        decide_withdrawal(&mut fixture, "pending", true, ""),
        Err(IssuerError::MemberFrozen(pending.nullifier))
    );
    assert_eq!(decide_withdrawal(&mut fixture, "approved", true, ""), Ok(approval));
    decide_withdrawal(&mut fixture, "rejected", false, "").unwrap();
    assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID), [8 * MILLION, 0, 0, 0]);

    fixture.unfreeze_member(DEALERS[1]);
    decide_withdrawal(&mut fixture, "pending", true, "").unwrap();
}

#[test]
fn release_the_open_set_of_a_frozen_member_and_settle_its_obligation_after_the_freeze() {
    for frozen_member in [CLIENT, DEALERS[1]] {
        let mut fixture = Fixture::with_credit(8, 100 * MILLION, 100 * MILLION);
        fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION]);
        let trade = fixture.book_trade("order", Side::Buy, MILLION, 1);
        fixture.roll_date(MONDAY);
        fixture.run_until(|fixture| fixture.count_sets("set_tendered") > fixture.count_sets("set_released"));
        fixture.freeze_member(frozen_member);
        fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION]);
        let tender_count = fixture.count_sets("set_tendered");

        fixture.run_for(45_000);

        let counts = ["set_tendered", "set_released", "set_settled", "operation_refused"]
            .map(|name| fixture.count_sets(name));
        assert_eq!(counts, [tender_count, tender_count, 0, 0]);
        assert_eq!(fixture.get_balance(CLIENT, "USD"), [2 * MILLION, 0, 0, 0]);
        assert_eq!(fixture.get_obligation(CLIENT, trade.nullifier).reason, Some(PendingReason::Hold));
        let proposal = fixture.update_cancellation(CLIENT, trade.nullifier, CancellationAction::Propose);
        assert_eq!(proposal, Err(ErrorCode::Refused));

        fixture.unfreeze_member(frozen_member);
        fixture.run_until(|fixture| fixture.count_sets("set_settled") == 1);
        assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [MILLION, 0, 0, 0]);
    }
}

/// A correct dealer does the same if its award needs a split, which the ledger refuses.
#[test]
fn exclude_no_dealer_for_the_awards_that_it_leaves_unfunded_once_it_is_frozen() {
    let (mut fixture, award_count, is_ignoring) =
        (create_fx_fixture(9), Rc::new(Cell::new(0)), Rc::new(Cell::new(true)));
    let (dealer_count, is_dealer_ignoring) = (award_count.clone(), is_ignoring.clone());
    fixture.modify_dealer(
        DEALERS[1],
        |_| {},
        move |_| {
            dealer_count.set(dealer_count.get() + 1);
            if is_dealer_ignoring.get() { AwardAnswer::Ignore } else { AwardAnswer::Fund }
        },
    );
    for round in 0..8 {
        let order_id = round.to_string();
        fixture.start_order(&create_fx_order(&order_id));
        award_count.set(0);
        fixture.run_until(|_| award_count.get() > 0);
        fixture.freeze_member(DEALERS[1]);
        fixture.wait_for_settlement(&order_id, DEALERS[0]);
        fixture.unfreeze_member(DEALERS[1]);
    }

    is_ignoring.set(false);
    fixture.submit_order(&create_fx_order("later")).unwrap();
    fixture.wait_for_settlement("later", DEALERS[1]);
}

#[test]
fn refuse_a_payment_that_waits_for_a_merge_when_its_member_is_frozen() {
    let mut fixture = Fixture::new(10);
    fixture.deposit_notes(CLIENT, "USD", &[1; MAX_INPUT_NOTES]);
    fixture.deposit_notes(CLIENT, "USD", &[1]);
    fixture.run_for(12_000);
    fixture.committee.set_halted(true);
    let freeze = fixture
        .network
        .sign_change(ChangeAction::FreezeAccount { account: derive_test_key(CLIENT) }, Vec::new());
    fixture.committee.submit(&Submission::Change(Box::new(freeze)));
    let call_id = fixture.start_call(CLIENT, create_transfer("all", MAX_INPUT_NOTES as u64 + 1));
    fixture.run_for(500);
    fixture.committee.set_halted(false);

    assert_eq!(
        fixture.wait_for_reply(call_id),
        Err(ApiError::new(ErrorCode::Refused, "the member is frozen"))
    );
    fixture.run_for(1_000);
    let refusal_count = fixture.count_sets("operation_refused");
    fixture.run_for(20_000);
    assert!(refusal_count > 0 && refusal_count == fixture.count_sets("operation_refused"));
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [MAX_INPUT_NOTES as u64 + 1, 0, 0, 0]);
}
