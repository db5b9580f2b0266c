//! The ledger executed correctly, but a client was told something else or a node's files are wrong.

use std::fs;

use vireo_gateway::api::{Failure, NewOrderLine, OrderState, OrderStatus};
use vireo_harness::history::{HistoryRecord, ReceiptBody, ReceiptRecord};
use vireo_history_checker::{Promise::*, Verdict};
use vireo_protocol::{CertifiedHeader, wire::encode};
use vireo_prover::testing::BOND_ID;
use vireo_workload::FaultAction;

use crate::{assert_violation, run::*};

fn create_output() -> Output {
    Run::new().into_output()
}

fn find_certificate(output: &mut Output, expected_height: u64) -> &mut CertifiedHeader {
    let certificate = output.history.iter_mut().find_map(|entry| match &mut entry.record {
        HistoryRecord::Certificate { height, certificate } if *height == expected_height => {
            Some(&mut certificate.0)
        }
        _ => None,
    });
    certificate.unwrap()
}

/// Returns the first status of `order_id`.
fn find_status<'a>(
    output: &'a mut Output,
    order_id: &str,
) -> (&'a mut OrderStatus, &'a mut Option<ReceiptRecord>) {
    let status = output.history.iter_mut().find_map(|entry| match &mut entry.record {
        HistoryRecord::OrderStatus { status, receipt, .. } if status.order_id == order_id => {
            Some((status, receipt))
        }
        _ => None,
    });
    status.unwrap()
}

fn add_partition(output: &mut Output, node_indexes: std::ops::Range<usize>) {
    let nodes = node_indexes.map(|index| format!("settlement-{index}")).collect();
    let action = FaultAction::Partition;
    output
        .insert_record(1_200, HistoryRecord::FaultStarted { fault_index: 0, action, nodes, offset_ms: None });
    output.insert_record(5_800, HistoryRecord::FaultEnded { fault_index: 0 });
}

#[test]
fn catch_a_receipt_with_too_few_valid_signatures() {
    let alterations: [fn(&mut CertifiedHeader); 3] = [
        |certificate| certificate.signatures.truncate(10),
        |certificate| certificate.signatures[10] = certificate.signatures[9],
        |certificate| certificate.signatures[10].0 = 15,
    ];
    for alter_certificate in alterations {
        let mut output = create_output();
        alter_certificate(find_certificate(&mut output, TRADE_HEIGHT));
        assert_violation(&output.check_files(), P1, "a client holds an invalid certificate at height 2");
    }
}

#[test]
fn catch_an_acknowledged_block_on_ten_nodes() {
    let mut output = create_output();
    output.logs[10..].iter_mut().for_each(|blocks| _ = blocks.pop());
    assert_violation(&output.check_files(), P1, "only 10 logs hold the acknowledged block at height 7");
}

#[test]
fn catch_an_acknowledged_block_on_no_node() {
    let mut output = create_output();
    output.logs.iter_mut().for_each(|blocks| _ = blocks.pop());
    let report = output.check_files();
    assert_violation(&report, P1, "receipt at height 7, which no log certifies");
    assert_violation(&report, P1, "was reported final, but no log has its outcome");
}

#[test]
fn catch_a_final_status_without_a_receipt_or_with_a_forged_one() {
    let mut output = create_output();
    *find_status(&mut output, "proven").1 = None;
    let Some(ReceiptRecord { body: ReceiptBody::Proved(proved), .. }) =
        find_status(&mut output, "defended").1
    else {
        unreachable!()
    };
    proved.0.record.sequences[0] += 1;
    let report = output.check_files();
    assert_violation(&report, P1, "reported final without its receipt");
    assert_violation(&report, P1, "is not in the block at height 2");
}

#[test]
fn catch_a_status_with_another_price_than_the_ledger() {
    let mut output = create_output();
    let OrderState::Traded(trade) = &mut find_status(&mut output, "proven").0.state else { unreachable!() };
    trade.lines[0].price += 1;
    assert_violation(&output.check_files(), P13, "differ from the ledger");
}

#[test]
fn catch_a_fork() {
    let mut output = create_output();
    output.logs[3].last_mut().unwrap().0.wall_time_ms += 1;
    output.logs[4][1].1.pop();
    let mut header = find_certificate(&mut output, 6).header;
    header.wall_time_ms -= 1;
    *find_certificate(&mut output, 6) = output.network.certify_header(header);
    let report = output.check_files();
    assert_violation(&report, P6, "settlement-3 logged a different header at height 7");
    assert_violation(&report, P6, "the records of settlement-4 at height 2");
    assert_violation(&report, P6, "a client holds a header at height 6 that differs");
}

#[test]
fn catch_a_read_that_is_older_than_a_held_receipt() {
    let mut output = create_output();
    let read = Run::create_balance_read(&mut output.network, &output.logs[0][..4], 5_500_000);
    output.insert_record(5_600, read);
    assert_violation(&output.check_files(), P6, "a read returned height 4 to a client that held height 5");
}

#[test]
fn catch_a_read_that_omits_an_event() {
    let mut output = create_output();
    let mut read = Run::create_balance_read(&mut output.network, &output.logs[0][..4], 5_500_000);
    let HistoryRecord::Balances { balances, .. } = &mut read else { unreachable!() };
    balances.complete = (&output.logs[0][4].0).into();
    output.insert_record(5_600, read);
    assert_violation(&output.check_files(), P6, "omits an event at height 5");
}

#[test]
fn catch_a_settled_order_that_is_reported_as_failed() {
    let mut output = create_output();
    let state = OrderState::Failed { failure: Failure::NoTrade, is_final: true };
    let (status, member) = (find_status(&mut output, "proven").0.clone(), "client-0".parse().unwrap());
    let status = OrderStatus { state, ..status };
    output
        .insert_record(9_000, HistoryRecord::OrderStatus { member, is_reply: false, status, receipt: None });
    let report = output.check_files();
    assert_violation(&report, P6, "went back from Final to OffLedger");
    assert_violation(&report, P13, "finally failed, but is on the ledger");
}

/// Nodes 0 to 10 sign every certificate of the run.
#[test]
fn catch_certificates_that_cross_a_partition() {
    let mut output = create_output();
    add_partition(&mut output, 11..16);
    assert_eq!(output.check_files().get_promise(P7).get_verdict(), Verdict::Holds);

    let mut output = create_output();
    add_partition(&mut output, 0..5);
    assert_violation(&output.check_files(), P7, "both sides of partition 0 signed height 2");

    let mut output = create_output();
    add_partition(&mut output, 8..16);
    assert_violation(
        &output.check_files(),
        P7,
        "no side of partition 0 had a quorum, but 4 blocks date from it",
    );
}

#[test]
fn check_a_partition_that_only_the_external_faults_file_names() {
    let output = create_output();
    let HistoryRecord::Start { unix_time_ms, .. } = output.history[0].record else {
        panic!("no start record")
    };
    let faults = serde_json::json!([{
        "action": "partition",
        "nodes": ["settlement-0", "settlement-1"],
        "start_unix_ms": unix_time_ms + 1_200,
        "end_unix_ms": unix_time_ms + 5_800,
    }]);
    fs::write(output.directory.path().join("external-faults.json"), faults.to_string()).unwrap();
    assert_violation(&output.check_files(), P7, "both sides of partition 0 signed height 2");
}

#[test]
fn catch_plaintext_in_the_files_of_a_settlement_node() {
    for (bytes, expected_message) in [
        (format!("INFO settled {BOND_ID}\n").into_bytes(), "the name of a member, an instrument or an order"),
        (encode(&PRICES), "a price or an amount"),
        (format!("DEBUG {PRICES:?}\n").into_bytes(), "a price or an amount"),
    ] {
        let output = create_output();
        let directory = output.directory.path().join("nodes/settlement-9");
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join("node.log"), bytes).unwrap();
        assert_violation(&output.check_files(), P8, expected_message);
    }
}

#[test]
fn catch_a_trade_outside_the_order() {
    let alterations: [(fn(&mut NewOrderLine), _); 3] = [
        (|line| line.limit_price = Some(PRICES[0] - 1), "outside its limit price"),
        (|line| line.quantity = QUANTITY - 1, "another quantity"),
        (|line| line.side = vireo_protocol::Side::Sell, "another client, mode, side or asset"),
    ];
    for (alter_line, expected_message) in alterations {
        let mut output = create_output();
        let HistoryRecord::OrderSent { order, .. } = &mut output.history[2].record else { unreachable!() };
        alter_line(&mut order.lines[0]);
        assert_violation(&output.check_files(), P10, expected_message);
    }
}

#[test]
fn catch_a_closing_balance_that_the_seed_does_not_restore() {
    let mut output = create_output();
    let mut read = Run::create_balance_read(&mut output.network, &output.logs[0], 9_000_000);
    let HistoryRecord::Balances { balances, .. } = &mut read else { unreachable!() };
    balances.assets[0].available += 1;
    output.insert_record(9_000, read);
    assert_violation(&output.check_files(), P11, "at height 7 differ from what its seed restores");
}

#[test]
fn catch_the_loss_of_an_honest_bond() {
    let mut output = create_output();
    output.history.retain(|entry| !matches!(entry.record, HistoryRecord::FalseClaim { .. }));
    let report = output.check_files();
    for promise in [P15, S2] {
        assert_violation(&report, promise, "venue 0 lost the bond of the honest claim");
    }
}
