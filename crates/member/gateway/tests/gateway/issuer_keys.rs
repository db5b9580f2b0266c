//! An issuer's node with a new key continues the book of its predecessor, which keeps running.

use std::{cell::RefCell, rc::Rc};

use vireo_gateway::api::PaymentAction;
use vireo_issuer::{IssuerCore, api::*};
use vireo_market_sync::MarketFollower;
use vireo_protocol::{
    ChangeAction, Event, PaymentKind,
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, derive_test_key, derive_test_keys, derive_test_secret};

use crate::{
    changes::commit_change,
    distributions::{
        COUPON_PER_MILLION, announce_coupon, call_issuer, list_withdrawals, pay_bonds, read_cash,
        roll_to_coupon_date,
    },
    fixture::*,
    payments::create_payment,
};

const SUCCESSOR: &str = "issuer-successor";

fn start_successor(fixture: &mut Fixture) {
    let (configuration, market) = (fixture.network.configuration.clone(), fixture.network.market.clone());
    fixture.simulation.add_node(derive_test_key(SUCCESSOR), move |startup| {
        let (secret, operator) = (derive_test_secret("issuer"), derive_test_key("issuer-operator"));
        let core = IssuerCore::new(
            &secret,
            configuration.clone(),
            market.clone(),
            operator,
            &startup.seed,
            startup.entries,
        );
        let core = core.unwrap().with_node_key(derive_test_keys(SUCCESSOR).signing_key);
        MarketFollower::new(core, market.clone(), NoStore, derive_test_key(SUCCESSOR), &startup.seed)
    });
}

fn replace_key(fixture: &mut Fixture) {
    let (account, key) = (derive_test_key("issuer"), derive_test_key(SUCCESSOR));
    commit_change(fixture, ChangeAction::ReplaceIssuerKey { account, key }, &[key]);
}

fn call_successor(fixture: &mut Fixture, call: IssuerCall) -> Result<IssuerReply, IssuerError> {
    let (operator, request) = (derive_test_key("issuer-operator"), IssuerRequest { request_id: 3, call });
    fixture.simulation.send_message(operator, Envelope::new(derive_test_key(SUCCESSOR), &request));
    fixture.run_for(1_000);
    fixture.simulation.take_messages(operator).pop().unwrap().decode::<IssuerResponse>().unwrap().result
}

/// The deposits share one event with a random nullifier, so only the book keeps their ids from applying twice.
fn create_deposits(ids: &[&str]) -> IssuerCall {
    let create_deposit = |id: &&str| NewDeposit {
        deposit_id: (*id).to_owned(),
        member: parse_member(CLIENT),
        asset: "USD".parse().unwrap(),
        amount: 1,
    };
    IssuerCall::Deposit { deposits: ids.iter().map(create_deposit).collect(), is_dry_run: false }
}

#[test]
fn repeat_no_deposit_coupon_or_refund_after_a_key_replacement() {
    let mut fixture = Fixture::new_funded(1);
    start_successor(&mut fixture);
    fixture.run_for(12_000);
    let deposited = call_issuer(&mut fixture, create_deposits(&["a", "b"])).unwrap();
    for id in ["rejected", "pending"] {
        pay_bonds(&mut fixture, id, PaymentAction::Withdraw { amount: MILLION });
    }
    let rejections =
        Vec::from_iter(list_withdrawals(&mut fixture).iter().map(|movement| IssuerCall::DecideWithdrawal {
            withdrawal: movement.nullifier,
            is_approved: false,
            reference: String::new(),
        }));
    let refunded = call_issuer(&mut fixture, rejections[0].clone()).unwrap();
    // The first key pays one holder, and the second pays the other and the coupon on the pending withdrawal.
    fixture.simulation.crash_node(get_gateway(DEALERS[0]));
    roll_to_coupon_date(&mut fixture);
    announce_coupon(&mut fixture);
    fixture.run_for(5_000);
    assert_eq!(fixture.get_balance(DEALERS[1], "USD")[0], 9 * COUPON_PER_MILLION);
    assert_eq!(call_successor(&mut fixture, create_deposits(&["c"])), Err(IssuerError::Busy));

    replace_key(&mut fixture);
    for gateway in DEALERS.map(get_gateway) {
        fixture.simulation.wipe_node(gateway);
        fixture.simulation.restart_node(gateway);
    }
    fixture.run_for(12_000);

    assert_eq!(call_issuer(&mut fixture, create_deposits(&["c"])), Err(IssuerError::KeyReplaced));
    assert_eq!(call_successor(&mut fixture, create_deposits(&["a", "b"])), Ok(deposited));
    assert_eq!(call_successor(&mut fixture, rejections[0].clone()), Ok(refunded));
    call_successor(&mut fixture, create_deposits(&["b", "c", "d"])).unwrap();
    call_successor(&mut fixture, rejections[1].clone()).unwrap();
    let issuance = Issuance::BondTopUp { account: get_gateway(CLIENT), amount: 1 };
    call_successor(&mut fixture, IssuerCall::Issue { operation_id: "bond".to_owned(), issuance }).unwrap();
    pay_bonds(&mut fixture, "later", PaymentAction::Withdraw { amount: MILLION });
    assert_eq!(read_cash(&mut fixture), [11 * MILLION + 4, 10 * COUPON_PER_MILLION, 10 * COUPON_PER_MILLION]);
    let Ok(IssuerReply::Supply { assets, .. }) = call_successor(&mut fixture, IssuerCall::GetSupply) else {
        panic!("expected a supply")
    };
    let find_outstanding =
        |name| assets.iter().find(|(asset, _)| asset.as_str() == name)?.1.get_outstanding();
    let expected =
        [11 * MILLION + 4 + 20 * COUPON_PER_MILLION, 19 * MILLION].map(|amount| Some(amount.into()));
    assert_eq!(["USD", BOND_ID].map(find_outstanding), expected);
}

/// The earlier node lacks the change, as a thief's would pretend to.
#[test]
fn apply_a_batch_of_deposits_once_that_both_keys_sign() {
    let mut fixture = Fixture::new_funded(2);
    start_successor(&mut fixture);
    fixture.run_for(12_000);
    fixture.simulation.pause_node(derive_test_key("issuer"));
    let request = IssuerRequest { request_id: 9, call: create_deposits(&["a", "b"]) };
    fixture
        .simulation
        .send_message(derive_test_key("issuer-operator"), Envelope::new(derive_test_key("issuer"), &request));
    replace_key(&mut fixture);
    fixture.simulation.take_recorded_messages(Channel::LedgerRequest);
    fixture.simulation.resume_node(derive_test_key("issuer"));
    fixture.run_for(1_000);
    let requests = fixture.simulation.take_recorded_messages(Channel::LedgerRequest);
    assert!(requests.iter().any(|envelope| matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)))));
    assert_eq!(fixture.get_balance(CLIENT, "USD")[0], 11 * MILLION);

    call_successor(&mut fixture, create_deposits(&["a", "b"])).unwrap();

    assert_eq!(read_cash(&mut fixture)[0], 11 * MILLION + 2);
}

#[test]
fn finish_a_withdrawal_whose_countersignature_the_replacement_voids() {
    let mut fixture = Fixture::new_funded(3);
    start_successor(&mut fixture);
    fixture.run_for(12_000);
    let held_reply = Rc::new(RefCell::new(Vec::new()));
    let filter_reply = held_reply.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_held = *sender == derive_test_key("issuer")
            && matches!(
                envelope.decode(),
                Ok(IssuerResponse { result: Ok(IssuerReply::Countersigned(_)), .. })
            );
        filter_reply.borrow_mut().extend(is_held.then(|| envelope.clone()));
        !is_held
    });
    let call_id =
        fixture.start_call(CLIENT, create_payment("w", PaymentAction::Withdraw { amount: MILLION }));
    fixture.run_until(|_| !held_reply.borrow().is_empty());
    replace_key(&mut fixture);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.simulation.send_message(derive_test_key("issuer"), held_reply.borrow_mut().remove(0));

    fixture.wait_for_reply(call_id).unwrap();

    let is_withdrawal = |event: &Event| matches!(event, Event::PaymentApplied(effects) if effects.kind == PaymentKind::Withdrawal);
    assert_eq!(
        (fixture.count_events(is_withdrawal), fixture.get_balance(CLIENT, "USD")),
        (1, [10 * MILLION, 0, 0, 0])
    );
}
