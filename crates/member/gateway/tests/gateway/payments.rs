//! Splits, transfers, withdrawals and reads of the ledger.

use vireo_gateway::api::*;
use vireo_protocol::BondBalance;
use vireo_prover::testing::OPENING_BOND;

use crate::fixture::*;

fn create_payment(payment_id: &str, action: PaymentAction) -> Call {
    let payment = NewPayment { payment_id: payment_id.to_owned(), asset: "USD".parse().unwrap(), action };
    Call::SubmitPayment { member: parse_member(CLIENT), payment }
}

fn create_transfer(payment_id: &str, amount: u64) -> Call {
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
