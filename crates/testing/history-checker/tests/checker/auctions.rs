//! A trade differs from what its order asked for, from the best timely quote, or from what a party was told.

use vireo_crypto::Digest;
use vireo_gateway::api::{DeclineReason, Failure, NewOrder, OrderState, OrderStatus, QuoteState};
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::*, Verdict};
use vireo_protocol::{CertifiedBlock, ChangeAction, Event, Header, Nullifier, Record, build_record_tree};
use vireo_prover::testing::derive_test_key;
use vireo_workload::FaultAction;

use crate::{assert_violation, run::*};

/// Returns the run's output, and the nullifier of its first order, which `dealer-1` won.
fn create_output() -> (Output, Nullifier) {
    let run = Run::new();
    let nullifier = run.compute_nullifier("proven");
    (run.into_output(), nullifier)
}

fn end_quote(output: &mut Output, dealer: &str, nullifier: Nullifier, state: QuoteState) {
    let (member, request_id) = (dealer.parse().unwrap(), Digest::default());
    let order_alias = create_order_alias(&member, nullifier);
    output.insert_record(900, HistoryRecord::QuoteEnded { member, order_alias, request_id, state });
}

fn add_status(output: &mut Output, status: OrderStatus) {
    let member = "client-0".parse().unwrap();
    output.insert_record(1, HistoryRecord::OrderStatus { member, is_reply: true, status, receipt: None });
}

/// Returns an output in which the gateway of `dealer-3` sent the best quote at `time_ms`.
fn create_output_with_better_quote(time_ms: u64) -> (Output, Nullifier) {
    let (mut output, nullifier) = create_output();
    let quote = HistoryRecord::Quote {
        requested_us: 0,
        sent_us: 0,
        member: "dealer-3".parse().unwrap(),
        client: "client-0".parse().unwrap(),
        order_alias: create_order_alias(&"dealer-3".parse().unwrap(), nullifier),
        request_id: Digest::default(),
        order_id: "proven".into(),
        prices: Some(vec![PRICES[0] - 1]),
        result: Ok(QuoteState::Sent),
    };
    output.insert_record(time_ms, quote);
    (output, nullifier)
}

#[test]
fn catch_a_better_quote_only_if_it_was_in_time() {
    for (requested_ms, sent_ms, is_late, is_timely) in [
        (0, 400, false, true),
        (0, 900, false, true),
        (1_200, 1_300, false, true),
        (0, 1_100, false, false),
        // The order traded before the venue could have stopped waiting for this quote.
        (0, 400, true, true),
        (0, 600, true, false),
    ] {
        let (mut output, nullifier) = create_output_with_better_quote(sent_ms);
        for entry in output.history.iter_mut().filter(|entry| entry.time_us == sent_ms * 1000) {
            if let HistoryRecord::Quote { requested_us, .. } = &mut entry.record {
                *requested_us = requested_ms * 1000;
            }
        }
        if is_late {
            end_quote(&mut output, "dealer-3", nullifier, QuoteState::Late);
        }

        let report = output.check_files();

        if is_timely {
            assert_violation(&report, P12, "a better quote in time");
        } else {
            let is_counted = report.to_string().contains("1 trades had a better quote");
            assert!(!report.has_violation() && is_counted, "{report}");
        }
    }
}

#[test]
fn catch_a_prompt_better_quote_that_its_gateway_has_timed_out() {
    for (call_ms, is_timely) in [(1_600, true), (1_800, false)] {
        let (mut output, _) = create_output_with_better_quote(3_000);
        for entry in output.history.iter_mut().filter(|entry| entry.time_us == 3_000_000) {
            if let HistoryRecord::Quote { requested_us, sent_us, result, .. } = &mut entry.record {
                (*requested_us, *sent_us, *result) = (1_200_000, call_ms * 1000, Ok(QuoteState::Late));
            }
        }

        let report = output.check_files();

        if is_timely {
            assert_violation(&report, P12, "a better quote in time");
        } else {
            assert!(!report.has_violation(), "{report}");
        }
    }
}

#[test]
fn catch_a_trade_without_a_quote_of_its_dealer() {
    let (mut unasked, _) = create_output();
    unasked.history.remove(3);
    let (mut declined, _) = create_output();
    let HistoryRecord::Quote { prices, .. } = &mut declined.history[3].record else { unreachable!() };
    *prices = None;
    for output in [unasked, declined] {
        assert_violation(&output.check_files(), P10, "a price that its dealer did not quote");
    }
}

#[test]
fn catch_a_trade_on_a_quote_that_was_reported_as_declined() {
    let (mut output, _) = create_output();
    let HistoryRecord::Quote { result, .. } = &mut output.history[3].record else { unreachable!() };
    *result = Ok(QuoteState::Declined(DeclineReason::Insufficient));
    assert_violation(&output.check_files(), P15, "reported as lost, late or declined");
}

#[test]
fn catch_a_duplicate_without_an_earlier_trade() {
    let state = OrderState::Failed { failure: Failure::Duplicate, is_final: true };
    for order_id in ["proven", "unknown"] {
        let run = Run::new();
        let nullifier = run.compute_nullifier(order_id);
        let mut output = run.into_output();
        add_status(&mut output, OrderStatus::new(order_id.into(), nullifier, state.clone()));
        assert_violation(&output.check_files(), P13, "failed as a duplicate");
    }
}

#[test]
fn catch_a_delayed_better_quote_that_was_reported_as_lost() {
    let (mut output, nullifier) = create_output_with_better_quote(1_100);
    end_quote(&mut output, "dealer-3", nullifier, QuoteState::Lost);
    assert_violation(&output.check_files(), P12, "a better quote in time");
}

#[test]
fn permit_a_better_quote_only_for_an_outage_during_its_own_auction() {
    for (start_ms, verdict) in [(100, Verdict::Holds), (8_000, Verdict::Violated)] {
        let (mut output, _) = create_output_with_better_quote(400);
        // The order stays open for 10 s longer.
        output
            .history
            .iter_mut()
            .filter(|entry| entry.time_us > 400_000)
            .for_each(|entry| entry.time_us += 10_000_000);
        let (action, nodes) =
            (FaultAction::Pause, (0..3).map(|index| format!("decision-0-{index}")).collect());
        output.insert_record(
            start_ms,
            HistoryRecord::FaultStarted { fault_index: 0, action, nodes, offset_ms: None },
        );

        assert_eq!(output.check_files().get_promise(P12).get_verdict(), verdict, "start_ms {start_ms}");
    }
}

#[test]
fn permit_a_better_quote_only_for_a_fault_beyond_the_bound_of_its_venue() {
    for (committee, count, verdict) in [
        ("decision-0", 3, Verdict::Holds),
        ("decision-0", 2, Verdict::Violated),
        ("decision-1", 7, Verdict::Violated),
        ("settlement", 5, Verdict::Violated),
    ] {
        for (action, verdict) in [(FaultAction::Pause, verdict), (FaultAction::Slow, Verdict::Violated)] {
            let (mut output, _) = create_output_with_better_quote(400);
            let nodes = (0..count).map(|index| format!("{committee}-{index}")).collect();
            output.insert_record(
                100,
                HistoryRecord::FaultStarted { fault_index: 0, action, nodes, offset_ms: None },
            );
            assert_eq!(
                output.check_files().get_promise(P12).get_verdict(),
                verdict,
                "{action:?}: {count} of {committee}"
            );
        }
    }
}

#[test]
fn catch_a_better_quote_beside_slow_nodes_although_the_order_outlasted_the_longest_wait() {
    let (mut output, _) = create_output_with_better_quote(400);
    for entry in output.history.iter_mut().filter(|entry| entry.time_us > 400_000) {
        entry.time_us += 5_000_000;
    }
    let (action, nodes) = (FaultAction::Slow, (0..7).map(|index| format!("decision-0-{index}")).collect());
    output.insert_record(100, HistoryRecord::FaultStarted { fault_index: 0, action, nodes, offset_ms: None });

    assert_violation(&output.check_files(), P12, "a better quote in time");
}

#[test]
fn catch_a_trade_with_an_unnamed_dealer_or_for_another_date() {
    let alterations: [(fn(&mut NewOrder), _); 2] = [
        (|order| _ = order.dealers.remove(0), "a dealer that it did not name"),
        (|order| order.settlement_date = "2027-02-01".parse().ok(), "for another date"),
    ];
    for (alter_order, expected_message) in alterations {
        let (mut output, _) = create_output();
        let HistoryRecord::OrderSent { order, .. } = &mut output.history[2].record else { unreachable!() };
        alter_order(order);
        assert_violation(&output.check_files(), P12, expected_message);
    }
}

#[test]
fn catch_a_trade_outside_the_collar_of_an_order_without_a_limit() {
    let (mut output, _) = create_output();
    output.market.reference_data.prices.values_mut().for_each(|price| price.encoded_price /= 2);
    let HistoryRecord::OrderSent { order, .. } = &mut output.history[2].record else { unreachable!() };
    order.lines[0].limit_price = None;
    let report = output.check_files();
    assert_violation(&report, P12, "outside its limit or collar");
    assert_eq!(report.get_promise(P12).violation_count, 1);
}

#[test]
fn catch_a_trade_at_the_deadline_of_its_order() {
    let (mut output, nullifier) = create_output();
    let deadline_ledger_ms = Some(output.logs[0][TRADE_HEIGHT as usize - 1].0.ledger_time_ms);
    add_status(
        &mut output,
        OrderStatus { deadline_ledger_ms, ..OrderStatus::new("proven".into(), nullifier, OrderState::Open) },
    );
    assert_violation(&output.check_files(), P12, "after its deadline");
}

#[test]
fn catch_a_final_failure_that_changes_on_an_intact_disk() {
    let (mut output, _) = create_output();
    for failure in [Failure::NoTrade, Failure::Expired] {
        let state = OrderState::Failed { failure, is_final: true };
        add_status(&mut output, OrderStatus::new("failed".into(), Nullifier([1; 32]), state));
    }
    assert_violation(&output.check_files(), P13, "two different final failures");
}

#[test]
fn catch_a_trade_on_a_quote_that_was_reported_as_lost() {
    let (mut output, nullifier) = create_output();
    end_quote(&mut output, "dealer-1", nullifier, QuoteState::Lost);
    assert_violation(&output.check_files(), P15, "reported as lost, late or declined");

    let (mut output, nullifier) = create_output();
    end_quote(&mut output, "dealer-0", nullifier, QuoteState::Lost);
    assert_eq!(output.check_files().get_promise(P15).get_verdict(), Verdict::Holds);
}

#[test]
fn permit_a_better_quote_only_of_a_dealer_that_was_frozen_before_the_trade() {
    let trade_time_ms = create_output().0.logs[0][TRADE_HEIGHT as usize - 1].0.ledger_time_ms;
    for (dealer, ledger_time_ms, verdict) in [
        ("dealer-3", trade_time_ms, Verdict::Holds),
        ("dealer-3", trade_time_ms + 1, Verdict::Violated),
        ("dealer-2", trade_time_ms, Verdict::Violated),
    ] {
        let (mut output, _) = create_output_with_better_quote(400);
        let signed = output
            .network
            .sign_change(ChangeAction::FreezeAccount { account: derive_test_key(dealer) }, Vec::new());
        let records =
            vec![Record { event: Event::ConfigurationChanged(Box::new(signed)), sequences: vec![0] }];
        let record_root = build_record_tree(&records).get_root();
        let header = Header {
            height: TRADE_HEIGHT,
            change_count: 1,
            ledger_time_ms,
            record_root,
            ..Header::default()
        };
        let certificate = output.network.certify_header(header);
        output.network.apply_changes(&CertifiedBlock { certificate, records });

        let report = output.check_files();

        assert_eq!(report.get_promise(P12).get_verdict(), verdict, "{report}");
    }
}
