//! An outage permits a loss only for its own committee, party and time.

use std::{fs, ops::Range};

use vireo_gateway::api::{Failure, HostedMember, MembersFile, OrderState, OrderStatus};
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::*, Report};
use vireo_protocol::{Event, Nullifier, TradeReference};
use vireo_prover::testing::derive_test_secret;
use vireo_runtime::write_secret_json;
use vireo_workload::FaultAction::{self, *};

use crate::{assert_violation, run::*};

/// Includes the acceptance of every claim, and precedes their challenges.
const ACCEPTANCE_MS: Range<u64> = 1_500..2_500;
const RESPONSE_MS: Range<u64> = 3_500..6_500;
const AFTER_REJECTION_MS: Range<u64> = 8_000..9_000;

fn check_with_fault(
    mut output: Output,
    action: FaultAction,
    nodes: Vec<String>,
    interval_ms: Range<u64>,
) -> Report {
    let record = HistoryRecord::FaultStarted { fault_index: 0, action, nodes, offset_ms: None };
    output.insert_record(interval_ms.start, record);
    output.insert_record(interval_ms.end, HistoryRecord::FaultEnded { fault_index: 0 });
    output.check_files()
}

fn list_nodes(committee: &str, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{committee}-{index}")).collect()
}

#[test]
fn permit_a_lost_venue_bond_only_for_a_timely_outage_of_its_decision_committee() {
    for (action, committee, count, interval_ms, exceeds_fault_bound) in [
        (Kill, "decision-0", 3, RESPONSE_MS, true),
        (Wipe, "decision-0", 3, ACCEPTANCE_MS, true),
        (Kill, "decision-0", 2, RESPONSE_MS, false),
        (Kill, "decision-0", 7, AFTER_REJECTION_MS, false),
        (Kill, "decision-1", 7, RESPONSE_MS, false),
        (Kill, "instruction-0", 7, RESPONSE_MS, false),
        (ClockSkew, "decision-0", 7, RESPONSE_MS, false),
        (Slow, "decision-0", 7, RESPONSE_MS, false),
    ] {
        let mut output = Run::new().into_output();
        output.history.retain(|entry| !matches!(entry.record, HistoryRecord::FalseClaim { .. }));

        let report = check_with_fault(output, action, list_nodes(committee, count), interval_ms);

        if exceeds_fault_bound {
            assert!(report.get_promise(S2).violations.is_empty(), "{report}");
        } else {
            assert_violation(&report, S2, "venue 0 lost the bond of the honest claim");
        }
    }
}

/// Returns a run in which a settled claim is recorded as false, and the gateway names of its two parties.
fn create_settled_false_claim() -> (Output, Vec<String>) {
    let mut run = Run::new();
    let Event::ClaimSettled { reference, .. } = run.get_block(SETTLEMENT_HEIGHT).events[0] else {
        panic!("the first event at SETTLEMENT_HEIGHT is not ClaimSettled")
    };
    let TradeReference { nullifier, trade_digest, venue, client, dealer } = reference;
    let mut output = run.into_output();
    let claim = vireo_harness::corrupt::FalseClaim { venue, nullifier, trade_digest, height: TRADE_HEIGHT };
    output.insert_record(9_500, HistoryRecord::FalseClaim { claim });
    let names = [client, dealer].map(|account| {
        let id = &output.network.market.get_member_by_account(&account).unwrap().id;
        let name = format!("gateway-{id}");
        let directory = output.directory.path().join("nodes").join(&name);
        fs::create_dir_all(&directory).unwrap();
        let member = HostedMember::new(id.clone(), derive_test_secret(id.as_str()), Vec::new());
        write_secret_json(directory.join("members.json"), &MembersFile::new(vec![member], Vec::new()))
            .unwrap();
        name
    });
    (output, names.into())
}

#[test]
fn permit_a_settled_false_claim_only_for_a_timely_outage_of_both_gateways() {
    for (indexes, interval_ms, exceeds_fault_bound) in [
        (0..2, RESPONSE_MS, true),
        (0..1, RESPONSE_MS, false),
        (1..2, RESPONSE_MS, false),
        (0..2, AFTER_REJECTION_MS, false),
    ] {
        let (output, names) = create_settled_false_claim();

        let report = check_with_fault(output, Kill, names[indexes].to_vec(), interval_ms);

        if exceeds_fault_bound {
            assert!(report.get_promise(P5).violations.is_empty(), "{report}");
        } else {
            assert_violation(&report, P5, "the false claim");
        }
    }
}

#[test]
fn catch_a_settled_false_claim_if_the_gateways_recovered_early_in_its_window() {
    const OFFSET_MS: u64 = 10_000;
    let (mut output, names) = create_settled_false_claim();
    let HistoryRecord::Start { unix_time_ms, .. } = &mut output.history[0].record else { unreachable!() };
    *unix_time_ms -= OFFSET_MS;
    output.history[1..].iter_mut().for_each(|entry| entry.time_us += OFFSET_MS * 1000);

    // The 5 s of recovery end 500 ms into the window of 2 s.
    let report = check_with_fault(output, Kill, names, 1..OFFSET_MS - 2_500);

    assert_violation(&report, P5, "the false claim");
}

#[test]
fn catch_a_final_failure_that_changes_after_a_wipe_of_its_gateway() {
    let mut output = Run::new().into_output();
    for (time_ms, failure) in [(1, Failure::NoTrade), (7_000, Failure::Expired)] {
        let (member, state) = ("client-0".parse().unwrap(), OrderState::Failed { failure, is_final: true });
        let status = OrderStatus::new("failed".into(), Nullifier([1; 32]), state);
        output.insert_record(
            time_ms,
            HistoryRecord::OrderStatus { member, is_reply: true, status, receipt: None },
        );
    }
    let report = check_with_fault(output, Wipe, vec!["gateway".into()], RESPONSE_MS);
    assert_violation(&report, P13, "two different final failures");
}

#[test]
fn count_only_two_faulty_replicas_as_an_outage_of_their_gateway() {
    for replica_count in [1, 2] {
        let (output, names) = create_settled_false_claim();
        let list_replicas = |name| (0..replica_count).map(move |index| format!("{name}.{index}"));

        let report =
            check_with_fault(output, Kill, names.iter().flat_map(list_replicas).collect(), RESPONSE_MS);

        assert_eq!(report.get_promise(P5).violations.is_empty(), replica_count == 2, "{report}");
    }
}
