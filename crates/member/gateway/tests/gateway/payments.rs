//! Splits, transfers, withdrawals and reads of the ledger.

use std::{cell::RefCell, collections::BTreeSet};

use vireo_gateway::api::*;
use vireo_protocol::{
    BondBalance, Event, Mode, PaymentKind, Submission,
    rpc::{LedgerRequest, LedgerResponse, Query, ReadRequest},
};
use vireo_prover::{
    AccountKeys, PaymentDraft, PayoutDraft,
    testing::{OPENING_BOND, derive_test_key, derive_test_keys},
};

use crate::fixture::*;

pub fn create_payment(payment_id: &str, action: PaymentAction) -> Call {
    let payment = NewPayment {
        payment_id: payment_id.to_owned(),
        asset: "USD".parse().unwrap(),
        action,
        reference: String::new(),
    };
    Call::SubmitPayment { member: parse_member(CLIENT), payment }
}

pub fn create_transfer(payment_id: &str, amount: u64) -> Call {
    create_payment(payment_id, PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount })
}

#[test]
fn split_transfer_and_withdraw() {
    let mut fixture = Fixture::new(1);
    fixture.deposit_notes(CLIENT, "USD", &[1_000]);

    for call in [
        create_payment("a", PaymentAction::Split { amounts: vec![100, 200] }),
        create_transfer("b", 250),
        create_payment("c", PaymentAction::Withdraw { amount: 720 }),
    ] {
        let reply = fixture.send_call(CLIENT, call);
        assert!(matches!(reply, Ok(Reply::Receipt(_))), "{reply:?}");
    }

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [30, 0, 0, 0]);
    assert_eq!(fixture.get_balance(DEALERS[0], "USD"), [250, 0, 0, 0]);
    assert_eq!(
        fixture.send_call(CLIENT, create_transfer("d", 31)).unwrap_err().code,
        ErrorCode::InsufficientFunds
    );
    for (first_sequence, expected_count) in [(0, 3), (2, 2), (4, 0)] {
        let reply = fixture.send_call(
            CLIENT,
            Call::ListReceipts { member: parse_member(CLIENT), first_sequence, max_count: 3 },
        );
        assert!(
            matches!(&reply, Ok(Reply::Receipts(receipts)) if receipts.len() == expected_count),
            "{reply:?}"
        );
    }
}

#[test]
fn list_no_receipt_that_the_balances_lack() {
    let mut fixture = Fixture::new(1);
    fixture.deposit_notes(CLIENT, "USD", &[1_000]);
    let (gateway, page_request_ids) = (get_gateway(CLIENT), RefCell::new(BTreeSet::new()));
    // Only the reads of one account are answered, so the gateway's subscription falls behind the ledger.
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let Ok(LedgerRequest::Read(ReadRequest {
            request_id, query: Query::Records { cursors, .. }, ..
        })) = envelope.decode()
            && (*sender, cursors.len()) == (gateway, 1)
        {
            page_request_ids.borrow_mut().insert(request_id);
        }
        !matches!(envelope.decode(), Ok(LedgerResponse::Read { request_id, .. })
            if envelope.peer == gateway && !page_request_ids.borrow().contains(&request_id))
    });
    fixture.network.create_funding(CLIENT, vec![(fixture.network.get_asset_id("USD"), 500)]);
    fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
    fixture.run_for(500);
    let count_receipts = |fixture: &mut Fixture| {
        let call = Call::ListReceipts { member: parse_member(CLIENT), first_sequence: 0, max_count: 10 };
        let Ok(Reply::Receipts(receipts)) = fixture.send_call(CLIENT, call) else {
            panic!("expected receipts")
        };
        receipts.len()
    };

    assert_eq!(count_receipts(&mut fixture), 1);

    fixture.simulation.set_message_filter(|_, _| true);
    assert_eq!((fixture.get_balance(CLIENT, "USD")[0], count_receipts(&mut fixture)), (1_500, 2));
}

#[test]
fn apply_a_transfer_once_across_repeats_and_restarts() {
    let mut fixture = Fixture::new(2);
    fixture.deposit_notes(CLIENT, "USD", &[1_000, 1_000]);
    let call_id = fixture.start_call(CLIENT, create_transfer("a", 300));
    fixture.run_for(20);
    fixture.simulation.restart_node(get_gateway(CLIENT));

    let first_reply = fixture.wait_for_reply(call_id).unwrap();
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));

    assert_eq!(fixture.send_call(CLIENT, create_transfer("a", 300)), Ok(first_reply));
    fixture.send_call(CLIENT, create_transfer("b", 1)).unwrap();
    assert_eq!(fixture.send_call(CLIENT, create_transfer("b", 2)).unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(fixture.get_balance(DEALERS[0], "USD"), [301, 0, 0, 0]);
}

#[test]
fn withdraw_from_the_bond_account() {
    let mut fixture = Fixture::new(3);
    let withdraw = |id: &str, amount| Call::WithdrawBond { operation_id: id.to_owned(), amount };

    let first_reply = fixture.send_call(CLIENT, withdraw("a", 400));

    assert_eq!(fixture.send_call(CLIENT, withdraw("a", 400)), first_reply);
    assert_eq!(
        fixture.send_call(CLIENT, withdraw("b", OPENING_BOND)).unwrap_err().code,
        ErrorCode::InsufficientFunds
    );
    let Ok(Reply::Receipt(receipt)) = first_reply else { panic!("unexpected reply {first_reply:?}") };
    let min_height = receipt.get_header().height;
    let reply = fixture.send_call(DEALERS[0], Call::GetBond { account: get_gateway(CLIENT), min_height });
    let expected_balance = BondBalance { available: OPENING_BOND - 400, locked: 0 };
    assert!(matches!(reply, Ok(Reply::Bond(report)) if report.balance == expected_balance), "{reply:?}");
    let reply = fixture.send_call(CLIENT, Call::GetVenue { venue: 1, min_height });
    assert!(matches!(reply, Ok(Reply::Venue(report)) if report.bond.available == OPENING_BOND), "{reply:?}");
}

#[test]
fn compare_a_repeated_id_with_its_event_after_a_wipe() {
    let mut fixture = Fixture::new(4);
    fixture.deposit_notes(CLIENT, "USD", &[1_000]);
    let create_calls = |amount| {
        [
            create_transfer("a", amount),
            create_payment("b", PaymentAction::Withdraw { amount }),
            create_payment("c", PaymentAction::Split { amounts: vec![amount, 1] }),
            Call::WithdrawBond { operation_id: "d".to_owned(), amount },
        ]
    };
    let expected_replies = create_calls(10).map(|call| fixture.send_call(CLIENT, call).unwrap());

    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture
        .simulation
        .call_core(fixture.client_gateway, |core, _, _| core.get_core_mut().set_batch_row_count(1));

    let other_payee = PaymentAction::Transfer { payee: parse_member(DEALERS[1]), amount: 10 };
    for call in
        create_calls(11).into_iter().chain([create_payment("a", other_payee), create_transfer("b", 10)])
    {
        assert_eq!(fixture.send_call(CLIENT, call).unwrap_err().code, ErrorCode::Conflict);
    }
    assert_eq!(create_calls(10).map(|call| fixture.send_call(CLIENT, call).unwrap()), expected_replies);
}

#[test]
fn compare_a_repeated_id_with_a_transfer_that_was_in_flight_at_a_crash() {
    let mut fixture = Fixture::new(5);
    fixture.deposit_notes(CLIENT, "USD", &[1_000]);
    fixture.committee.set_halted(true);
    let first_call = fixture.start_call(CLIENT, create_transfer("a", 1));
    fixture.run_for(200);

    fixture.simulation.restart_node(get_gateway(CLIENT));
    let second_call = fixture.start_call(CLIENT, create_transfer("a", 500));
    fixture.run_for(1_500);
    fixture.committee.set_halted(false);

    assert_eq!(fixture.wait_for_reply(second_call).unwrap_err().code, ErrorCode::Conflict);
    fixture.wait_for_reply(first_call).unwrap();
    assert_eq!(fixture.get_balance(DEALERS[0], "USD"), [1, 0, 0, 0]);
}

/// Transfers 300 of a deposit of 1,000 under the id "a", with a memo that the sender cannot open, as release 0.1 did.
pub fn submit_released_transfer(fixture: &mut Fixture) {
    let (keys, network) = (derive_test_keys(CLIENT), &mut fixture.network);
    let asset = network.get_asset_id("USD");
    let create_payout = |(name, amount)| PayoutDraft {
        payee: derive_test_keys(name).address,
        amounts: vec![(asset, amount)],
    };
    let draft = PaymentDraft {
        kind: PaymentKind::Transfer,
        payment_tag: keys.viewing_key.derive_payment_tag("a"),
        funding: network.create_funding(CLIENT, vec![(asset, 1_000)]),
        payouts: [(DEALERS[0], 300), (CLIENT, 700)].map(create_payout).into(),
        expiry_ms: network.expiry_ms,
    };
    let keys = AccountKeys { viewing_key: derive_test_keys("discarded").viewing_key, ..keys };
    let transfer =
        vireo_prover::create_payment(&keys, &network.configuration, draft, &mut network.rng).unwrap();
    for payment in [network.deposits.pop().unwrap(), transfer] {
        fixture.committee.submit(&Submission::Payment(payment));
        fixture.get_balances(CLIENT);
    }
}

#[test]
fn report_the_amount_of_a_released_transfer_in_its_live_event() {
    let mut fixture = Fixture::new(6);
    submit_released_transfer(&mut fixture);
    fixture.run_for(1_000);

    let amounts = fixture.events.iter().filter_map(|event| match &event.kind {
        EventKind::Payment { kind: PaymentKind::Transfer, update, .. } if event.member.as_str() == CLIENT => {
            Some(update.as_ref()?.items[0].amount)
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(amounts), [Some(300)]);
}

#[test]
fn compare_a_repeated_id_with_a_released_transfer_whose_memo_the_sender_cannot_open() {
    let mut fixture = Fixture::new(6);
    submit_released_transfer(&mut fixture);

    assert_eq!(fixture.send_call(CLIENT, create_transfer("a", 301)).unwrap_err().code, ErrorCode::Conflict);
    fixture.send_call(CLIENT, create_transfer("a", 300)).unwrap();
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [700, 0, 0, 0]);
}

#[test]
fn trade_while_withdrawals_wait_for_their_issuer() {
    let mut fixture = Fixture::new_funded(7);
    fixture.simulation.crash_node(derive_test_key("issuer"));
    let calls = ["a", "b"]
        .map(|id| fixture.start_call(CLIENT, create_payment(id, PaymentAction::Withdraw { amount: 1 })));
    fixture.run_for(500);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    fixture.submit_order(&create_order("order", 9 * MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("order", DEALERS[1]);

    assert_eq!(calls.map(|call| fixture.wait_for_reply(call).unwrap_err().code), [ErrorCode::Refused; 2]);
    fixture.simulation.restart_node(derive_test_key("issuer"));
    fixture.run_for(15_000);
    let is_withdrawal = |event: &Event| matches!(event, Event::PaymentApplied(payment) if payment.kind == PaymentKind::Withdrawal);
    assert_eq!(fixture.count_events(is_withdrawal), 0);
}
