//! Net settlement on the real ledger, as it ran and as a corrupt committee could alter it.

use std::sync::Arc;

use vireo_crypto::{Digest, Opening, Signature};
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::*, Report, Verdict};
use vireo_market::MarketSpec;
use vireo_mock_settlement::{NettedTrade, TestChain, TestMembers};
use vireo_protocol::{Event, ItemizedSet, Netting, NettingEffects, Parameters, SetKind, Side, Submission};
use vireo_prover::{
    ActionDraft,
    testing::{BOND_ID, TestNetwork, create_genesis_spec, derive_test_keys},
};

use crate::{assert_violation, run::*};

const BOOKING_HEIGHT: u64 = 2;
const RELEASE_HEIGHT: u64 = 4;
const TENDER_HEIGHT: u64 = 5;
const NET_SETTLEMENT_HEIGHT: u64 = 6;
const CANCELLATION_HEIGHT: u64 = 8;
const CLIENT: usize = 0;
const DEALER: usize = 1;
const MEMBERS: [&str; 2] = ["client-0", "dealer-1"];

/// The client buys a bond and sells a part of it. That set is released once, and then settles. A third trade is
/// cancelled, and a fourth is in an open set at the end.
fn create_netted_run() -> Run {
    let mut chain = TestChain::new(TestNetwork::new(create_genesis_spec(Parameters::default())));
    let mut members = TestMembers::from_keys(MEMBERS.map(derive_test_keys).into());
    let mut schedule = Vec::new();
    let mut execute_block = |chain: &mut TestChain, members: &mut TestMembers, submissions| {
        let submissions = chain.prepend_deposits(submissions);
        chain.execute_block(Digest::default(), &submissions);
        members.apply_blocks(chain);
        schedule.push(submissions);
    };
    for (member, asset) in MEMBERS.into_iter().zip(["USD", BOND_ID]) {
        chain.network.create_funding(member, vec![(chain.network.get_asset_id(asset), 1_000_000)]);
    }
    execute_block(&mut chain, &mut members, Vec::new());
    let (market, id) = (&chain.network.market, BOND_ID.parse().unwrap());
    let trades = [(Side::Buy, 50_000), (Side::Sell, 20_000), (Side::Buy, 7_000), (Side::Buy, 9_000)].map(
        |(side, quantity)| {
            let accrued = market
                .get_instrument(&id)
                .unwrap()
                .compute_accrued(quantity, market.settlement_date)
                .unwrap();
            let (assets, cash) =
                (market.get_line_assets(&id, side).unwrap(), quantity.strict_add_signed(accrued));
            NettedTrade { client: CLIENT, dealer: DEALER, assets, quantity, cash }
        },
    );
    let booking = members.create_booking(&mut chain.network, &trades);
    execute_block(&mut chain, &mut members, vec![booking]);
    let events = chain.blocks.last().unwrap().records.iter().map(|record| &record.event);
    let nullifiers = Vec::from_iter(events.filter_map(Event::find_trade).map(|trade| trade.nullifier));
    let mut execute_action = |member, create_action: &dyn Fn(&TestMembers) -> ActionDraft| {
        let netting = members.sign_action(&mut chain.network, member, create_action(&members)).unwrap();
        execute_block(&mut chain, &mut members, vec![Submission::Netting(netting)]);
    };
    let create_tender = |members: &TestMembers, kind, indexes: std::ops::Range<usize>| {
        ActionDraft::Tender(vec![members.create_set(CLIENT, kind, &nullifiers[indexes])])
    };
    execute_action(CLIENT, &|members| create_tender(members, SetKind::Settlement, 0..2));
    execute_action(DEALER, &|members| ActionDraft::Release(members.list_sets(DEALER)));
    execute_action(CLIENT, &|members| create_tender(members, SetKind::Settlement, 0..2));
    execute_action(DEALER, &|members| members.create_settlement(DEALER, &members.list_sets(DEALER)));
    execute_action(CLIENT, &|members| create_tender(members, SetKind::Cancellation, 2..3));
    execute_action(DEALER, &|members| ActionDraft::Cancel(vec![members.list_sets(DEALER).remove(0).set]));
    execute_action(CLIENT, &|members| create_tender(members, SetKind::Settlement, 3..4));
    Run::from_schedule(chain.network, schedule)
}

/// The history has the client's balance after each block, and no order.
pub fn create_output(run: Run) -> Output {
    let mut output = run.into_output();
    output.history.retain(|entry| {
        !matches!(entry.record, HistoryRecord::OrderSent { .. } | HistoryRecord::Quote { .. })
    });
    output
}

fn check_tampered_run(alter_run: impl FnOnce(&mut Run)) -> Report {
    let mut run = create_netted_run();
    alter_run(&mut run);
    create_output(run).check_files()
}

fn get_tendered_set(run: &mut Run) -> &mut ItemizedSet {
    let Event::SetTendered(set) = &mut run.get_block(TENDER_HEIGHT).events[0] else { unreachable!() };
    Arc::make_mut(set)
}

fn get_settlement_effects(run: &mut Run) -> &mut NettingEffects {
    let Event::NettingApplied(effects) = &mut run.get_block(NET_SETTLEMENT_HEIGHT).events[1] else {
        unreachable!()
    };
    Arc::make_mut(effects)
}

fn get_netting(run: &mut Run, height: u64) -> &mut Netting {
    let Submission::Netting(netting) = &mut run.get_block(height).submissions[0] else { unreachable!() };
    netting
}

fn repeat_event(run: &mut Run, height: u64) {
    let event = run.get_block(height).events[0].clone();
    run.get_block(CANCELLATION_HEIGHT).events.insert(0, event);
}

#[test]
fn pass_an_honest_netted_run() {
    let report = check_tampered_run(|_| ());
    assert!(!report.has_violation(), "{report}");
    assert_eq!(
        [P9, P10, P11, P18].map(|promise| report.get_promise(promise).get_verdict()),
        [Verdict::Holds; 4]
    );
    let labels =
        ["booked trades", "settled obligations", "cancelled obligations", "released sets", "value dates"];
    assert_eq!(labels.map(|label| report.get_promise(P18).counts[label]), [4, 2, 1, 1, 5]);
    assert_eq!(report.get_promise(P9).counts["asset totals"], 2);
}

#[test]
fn catch_a_tender_before_the_value_date() {
    let mut output = create_output(create_netted_run());
    output.market = MarketSpec { settlement_date: "2027-01-14".parse().unwrap(), ..output.market };
    assert_violation(&output.check_files(), P18, "was tendered before its value date");
}

#[test]
fn catch_a_booking_for_a_past_date() {
    let mut output = create_output(create_netted_run());
    output.market = MarketSpec { settlement_date: "2027-06-15".parse().unwrap(), ..output.market };
    assert_violation(&output.check_files(), P9, "settlement_date that was no longer open");
}

#[test]
fn catch_an_obligation_that_is_booked_tendered_or_settled_twice() {
    let report = check_tampered_run(|run| repeat_event(run, BOOKING_HEIGHT));
    assert_violation(&report, P3, "is consumed again at height 8");
    let report = check_tampered_run(|run| repeat_event(run, TENDER_HEIGHT));
    assert_violation(&report, P18, "tendered at height 8, is not open");
    let report = check_tampered_run(|run| repeat_event(run, NET_SETTLEMENT_HEIGHT));
    assert_violation(&report, P18, "which ends at height 8, is not open");
    assert_violation(&report, P10, "differs from what was signed");
}

#[test]
fn catch_a_set_that_omits_a_leg_or_an_obligation() {
    let report = check_tampered_run(|run| _ = get_tendered_set(run).set.positions.pop());
    assert_violation(&report, P18, "are not the legs of its obligations");
    let report = check_tampered_run(|run| _ = get_tendered_set(run).references.pop());
    assert_violation(&report, P18, "has another obligation_root");
    assert_violation(&report, P9, "are not its tenderer's net debit");
}

#[test]
fn catch_a_settlement_that_mints() {
    let report = check_tampered_run(|run| {
        get_settlement_effects(run).outputs[0].commitment =
            Opening { value: 1 << 40, ..Opening::default() }.commit();
    });
    assert_violation(&report, P9, "are not its inputs plus its nets");
    assert_violation(&report, P10, "differs from what was signed");
}

#[test]
fn catch_a_booking_that_moves_a_note_or_settles_at_once() {
    let report = check_tampered_run(|run| {
        let spent_notes = get_settlement_effects(run).spent_notes.clone();
        let Event::TradeBooked(effects) = &mut run.get_block(BOOKING_HEIGHT).events[0] else {
            unreachable!()
        };
        Arc::make_mut(effects).dealer.spent_notes = spent_notes;
    });
    assert_violation(&report, P18, "moves a note");
    let mut run = Run::new();
    let event = &mut run.get_block(TRADE_HEIGHT).events[0];
    let Event::TradeSettled(effects) = event.clone() else { unreachable!() };
    *event = Event::TradeBooked(effects);
    let report = run.into_output().check_files();
    assert_violation(&report, P10, "is booked or settled against its order's is_netted");
}

#[test]
fn catch_a_late_settlement_and_an_early_withdrawal() {
    let report = check_tampered_run(|run| {
        run.get_block(NET_SETTLEMENT_HEIGHT).header.ledger_time_ms = get_tendered_set(run).set.expiry_ms;
    });
    assert_violation(&report, P18, "was accepted after its expiry");
    let report = check_tampered_run(|run| {
        let Event::SetReleased { released, signer } = &mut run.get_block(RELEASE_HEIGHT).events[0] else {
            unreachable!()
        };
        *signer = released.set.tenderer;
    });
    assert_violation(&report, P18, "was released without its counterparty");
}

#[test]
fn catch_a_netting_without_a_valid_signature_or_proof() {
    let report =
        check_tampered_run(|run| get_netting(run, NET_SETTLEMENT_HEIGHT).signature = Signature([0; 64]));
    assert_violation(&report, P10, "has an invalid owner's signature");
    let report = check_tampered_run(|run| get_netting(run, TENDER_HEIGHT).proof.0[0] ^= 1);
    assert_violation(&report, P9, "has an invalid proof");
    let report = check_tampered_run(|run| get_netting(run, NET_SETTLEMENT_HEIGHT).body.inputs.clear());
    assert_violation(&report, P9, "lists a net, proceeds or output that its inputs and legs do not give");
    let report = check_tampered_run(|run| run.get_block(NET_SETTLEMENT_HEIGHT).events.truncate(1));
    assert_violation(&report, P10, "belongs to no netting submission");
}
