//! An order does not end, fails without a cause, or is kept from a dealer that it named.

use vireo_gateway::api::{Failure, NewOrder, OrderState, OrderStatus};
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::*, Verdict};
use vireo_protocol::Nullifier;
use vireo_workload::FaultAction;

use crate::{assert_violation, run::*};

const NULLIFIER: Nullifier = Nullifier([1; 32]);

/// Adds a copy of the first order and of its best quote, whose last status has `state`.
pub fn create_output(state: Option<OrderState>, alter_order: fn(&mut NewOrder)) -> Output {
    let mut output = Run::new().into_output();
    for index in [2, 3] {
        let mut record = output.history[index].record.clone();
        match &mut record {
            HistoryRecord::OrderSent { order, .. } => {
                order.order_id = "extra".into();
                order.dealers.truncate(1);
                alter_order(order);
            }
            HistoryRecord::Quote { member, order_alias, order_id, .. } => {
                (*order_alias, *order_id) = (create_order_alias(member, NULLIFIER), "extra".into());
            }
            _ => unreachable!(),
        }
        output.insert_record(1, record);
    }
    if let Some(state) = state {
        let (member, status) =
            ("client-0".parse().unwrap(), OrderStatus::new("extra".into(), NULLIFIER, state));
        output.insert_record(
            900,
            HistoryRecord::OrderStatus { member, is_reply: false, status, receipt: None },
        );
    }
    output
}

pub fn create_failure(failure: Failure) -> Option<OrderState> {
    Some(OrderState::Failed { failure, is_final: true })
}

fn add_fault(output: &mut Output, time_ms: u64, action: FaultAction, committee: &str, node_count: usize) {
    let nodes = (0..node_count).map(|index| format!("{committee}-{index}")).collect();
    output.insert_record(
        time_ms,
        HistoryRecord::FaultStarted { fault_index: 0, action, nodes, offset_ms: None },
    );
}

#[test]
fn catch_an_unfinished_order_only_in_a_finished_replay() {
    for (state, expected_message) in [
        (None, "1 orders have no answer"),
        (Some(OrderState::Open), "has no final status"),
        (Some(OrderState::Failed { failure: Failure::Expired, is_final: false }), "has no final status"),
    ] {
        assert_violation(&create_output(state.clone(), |_| {}).check_files(), P13, expected_message);

        let mut output = create_output(state, |_| {});
        output.history.retain(|entry| entry.record != HistoryRecord::End);
        assert!(!output.check_files().has_violation());
    }
}

#[test]
fn catch_a_failure_only_if_the_order_was_tradable() {
    for failure in [Failure::NoTrade, Failure::Unfunded, Failure::QuoteTimeout, Failure::Expired] {
        let report = create_output(create_failure(failure), |_| {}).check_files();
        assert_violation(&report, P12, &format!("failed as {failure:?}"));
    }
    let alterations: [fn(&mut NewOrder); 2] =
        [|order| order.lines[0].limit_price = Some(PRICES[0] - 1), |order| order.lines[0].quantity = 1 << 60];
    for alter_order in alterations {
        let report = create_output(create_failure(Failure::NoTrade), alter_order).check_files();
        assert_eq!(report.get_promise(P12).get_verdict(), Verdict::Holds, "{report}");
    }
}

#[test]
fn permit_an_expiry_only_for_a_concurrent_fault_beyond_the_bound() {
    for (failure, time_ms, node_count, verdict) in [
        (Failure::Expired, 100, 6, Verdict::Holds),
        (Failure::Expired, 100, 5, Verdict::Violated),
        (Failure::Expired, 2_000, 6, Verdict::Violated),
        (Failure::NoTrade, 100, 6, Verdict::Violated),
    ] {
        let mut output = create_output(create_failure(failure), |_| {});
        add_fault(&mut output, time_ms, FaultAction::Kill, "settlement", node_count);
        let report = output.check_files();
        assert_eq!(report.get_promise(P12).get_verdict(), verdict, "{node_count} at {time_ms} ms\n{report}");
    }
}

fn is_rival_quote(record: &HistoryRecord) -> bool {
    matches!(record, HistoryRecord::Quote { member, .. } if member.as_str() == "dealer-0")
}

#[test]
fn catch_a_named_dealer_that_was_never_asked_unless_a_fault_reached_the_order() {
    for (time_ms, action, node_count, is_exempt) in [
        (100, FaultAction::Kill, 0, false),
        (100, FaultAction::Kill, 3, true),
        (3_000, FaultAction::Kill, 3, false),
        (100, FaultAction::Slow, 3, false),
    ] {
        let mut output = Run::new().into_output();
        output.history.retain(|entry| !is_rival_quote(&entry.record));
        // A later status shows that the replay was still reading requests.
        let is_status = |record: &&HistoryRecord| matches!(record, HistoryRecord::OrderStatus { .. });
        let last_status = output.history.iter().map(|entry| &entry.record).rfind(is_status).unwrap().clone();
        output.insert_record(20_000, last_status);
        add_fault(&mut output, time_ms, action, "decision-0", node_count);

        let report = output.check_files();

        if is_exempt {
            assert_eq!(report.get_promise(P12).get_verdict(), Verdict::Holds, "{report}");
        } else {
            assert_violation(&report, P12, "a dealer that was never asked");
        }
    }
}

#[test]
fn catch_a_damaged_log() {
    let output = Run::new().into_output();
    let directory = output.write_files();
    for file in std::fs::read_dir(directory.join("nodes/settlement-3/data/ledger/log")).unwrap() {
        std::fs::write(file.unwrap().path(), [0xff; 64]).unwrap();
    }
    let report = vireo_history_checker::check_run(directory, directory).unwrap();
    assert_violation(&report, P1, "a log of settlement-3 is damaged");
}
