//! The outcomes of orders and payments move from memory to the table, and no answer changes.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_gateway::api::*;
use vireo_protocol::{Mode, Nullifier, compute_order_nullifier, wire::encode};
use vireo_prover::testing::{derive_test_keys, derive_test_secret};
use vireo_reports::{BlockTime, StatementBuilder, Viewer};
use vireo_runtime::simulation::DiskCopy;

use crate::{
    faults::write_checkpoint,
    fixture::*,
    lost_disks::{create_old_order, list_failures},
    payments::create_transfer,
};

fn restart_gateway(fixture: &mut Fixture, batch_row_count: usize) {
    fixture.simulation.restart_node(get_gateway(CLIENT));
    (fixture.simulation).call_core(fixture.client_gateway, |core, _, _| {
        core.get_core_mut().set_batch_row_count(batch_row_count)
    });
}

fn compute_nullifier(fixture: &Fixture, order_id: &str) -> Nullifier {
    let (keys, network_id) = (derive_test_keys(CLIENT), fixture.network.configuration.get_network_id());
    compute_order_nullifier(network_id, &keys.get_account(), &keys.viewing_key.derive_order_tag(order_id))
}

/// The gateway's own disk is then the only record of its failures.
fn lose_registers(fixture: &mut Fixture) {
    let [first_node, other_nodes @ ..] = fixture.network.configuration.settlement_nodes;
    other_nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != first_node || envelope.channel != vireo_protocol::wire::Channel::Register
    });
}

#[test]
fn keep_every_answer_across_crashes_between_puts_and_checkpoints() {
    let (mut fixture, gateway, mut rng) =
        (Fixture::new_funded(1), get_gateway(CLIENT), ChaCha12Rng::seed_from_u64(1));
    fixture.simulation.conditions.sync_delay_ms = 5..=40;
    let (mut answers, mut failed_ids) = (Vec::new(), Vec::new());
    fixture.run_for(20_000);
    restart_gateway(&mut fixture, 2);
    for round in 0..12 {
        let traded_order = create_order(&format!("traded-{round}"), MILLION / 100, Mode::Proven);
        let orders = [create_old_order(&format!("failed-{round}")), traded_order];
        let payment = create_transfer(&format!("payment-{round}"), 10);
        answers.push((payment.clone(), fixture.send_call(CLIENT, payment).unwrap()));
        orders.iter().for_each(|order| _ = fixture.submit_order(order).unwrap());
        // The crash closely follows an outcome, and so the start of a batch.
        fixture.wait_for_state(&orders[round % 2].order_id, OrderStatus::is_final);
        fixture.run_for(rng.random_range(0..40));
        restart_gateway(&mut fixture, 2);
        failed_ids.push(orders[0].order_id.clone());
        for order in orders {
            let expected = fixture.wait_for_state(&order.order_id, OrderStatus::is_final);
            let call = Call::SubmitOrder { member: parse_member(CLIENT), order };
            let reply = fixture.send_call(CLIENT, call.clone()).unwrap();
            assert!(matches!(&reply, Reply::Order(report) if report.status.state == expected));
            answers.push((call, reply));
        }
        if round == 7 {
            assert!(fixture.simulation.copy_disk(gateway).rows.len() > 32);
            write_checkpoint(&mut fixture);
            fixture.simulation.prune_log(gateway);
        }
    }
    lose_registers(&mut fixture);
    restart_gateway(&mut fixture, 2);

    for (call, expected) in answers {
        assert_eq!(fixture.send_call(CLIENT, call), Ok(expected));
    }
    // The other failures have only filled the log for the checkpoint.
    let listed_ids = list_failures(&mut fixture).into_iter().map(|order| order.order_id);
    assert_eq!(Vec::from_iter(listed_ids.filter(|id| id.starts_with("failed"))), failed_ids);
    let call = Call::ListOrderIds {
        member: parse_member(CLIENT),
        nullifiers: vec![compute_nullifier(&fixture, "traded-0")],
    };
    assert_eq!(fixture.send_call(CLIENT, call), Ok(Reply::OrderIds(vec!["traded-0".into()])));
    assert_eq!(fixture.count_trades(), 12);
}

#[test]
fn adopt_the_failures_of_a_table_that_is_newer_than_its_log() {
    let (mut fixture, gateway) = (Fixture::new_funded(2), get_gateway(CLIENT));
    restart_gateway(&mut fixture, 1);
    fixture.prices.clear();
    let orders = ["open", "unknown"].map(|order_id| create_order(order_id, MILLION, Mode::Proven));
    fixture.submit_order(&orders[0]).unwrap();
    let mut backup = fixture.simulation.copy_disk(gateway);
    fixture.submit_order(&orders[1]).unwrap();
    orders.iter().for_each(|order| _ = fixture.wait_for_failure(&order.order_id));
    fixture.run_for(1_000);
    let expected = list_failures(&mut fixture);
    backup.rows = fixture.simulation.copy_disk(gateway).rows;

    fixture.simulation.restore_disk(gateway, backup);
    lose_registers(&mut fixture);

    // The second start follows a later batch, so it finds the failures in its log.
    for payment_id in ["first", "second"] {
        restart_gateway(&mut fixture, 1);
        assert_eq!(list_failures(&mut fixture), expected);
        fixture.send_call(CLIENT, create_transfer(payment_id, 10)).unwrap();
        fixture.run_for(30_000);
        assert_eq!(list_failures(&mut fixture), expected);
    }
}

#[test]
#[should_panic(expected = "of the table, which ends at batch 0")]
fn refuse_a_log_whose_table_is_lost() {
    let (mut fixture, gateway) = (Fixture::new_funded(3), get_gateway(CLIENT));
    fixture.run_for(20_000);
    restart_gateway(&mut fixture, 3);
    fixture.submit_order(&create_old_order("a")).unwrap();
    fixture.wait_for_failure("a");
    write_checkpoint(&mut fixture);
    let mut disk = fixture.simulation.copy_disk(gateway);
    disk.rows.clear();
    fixture.simulation.restore_disk(gateway, disk);

    fixture.simulation.restart_node(gateway);
}

#[test]
fn migrate_a_version_5_history_whole_after_a_crash_at_any_batch() {
    const EMPTY_LIST: u32 = 0;
    let (mut fixture, gateway) = (Fixture::new(4), get_gateway(CLIENT));
    let order_ids = Vec::from_iter((0..20_000).map(|index| format!("order-{index}")));
    let failure_code = u64::MAX - 255 + u64::from(encode(&Failure::Unfunded)[0]);
    let (keys, network_id) = (derive_test_keys(CLIENT), *fixture.network.configuration.get_network_id());
    let (old_trades, failures): (Vec<_>, Vec<_>) = (order_ids.iter().zip(1u64..))
        .map(|(id, tag)| {
            let nullifier = compute_order_nullifier(
                &network_id,
                &keys.get_account(),
                &keys.viewing_key.derive_order_tag(id),
            );
            let old_trade = (*nullifier.0.first_chunk::<16>().unwrap(), failure_code, 0u64);
            (old_trade, (keys.get_account(), id, nullifier, Failure::Unfunded, tag))
        })
        .unzip();
    // The accounts, payments and finished orders come first. The open orders, claims, own claims, attempt inputs and answers
    // come last.
    let checkpoint =
        ([EMPTY_LIST; 3], old_trades, failures, vec![(keys.get_account(), 20_000u64)], [EMPTY_LIST; 5], 0u64);
    fixture
        .simulation
        .restore_disk(gateway, DiskCopy::from_entries([encode(&(5u32, network_id, 1u64, 2u8, checkpoint))]));
    fixture.simulation.conditions.sync_delay_ms = 10..=10;

    let mut row_counts = Vec::new();
    for duration_ms in [5, 15, 25, 35, 1_000] {
        fixture.simulation.restart_node(gateway);
        fixture.run_for(duration_ms);
        row_counts.push(fixture.simulation.copy_disk(gateway).rows.len());
    }
    fixture.simulation.prune_log(gateway);
    fixture.simulation.restart_node(gateway);

    assert!(row_counts.iter().any(|count| (1..60_000).contains(count)), "{row_counts:?}");
    // A header has the version, the network id, the generation and the kind, which is 2 for a checkpoint's last part.
    let entries = fixture.simulation.list_synced_entries(gateway);
    let last_part = entries.filter(|entry| entry[44] == 2).last().unwrap();
    assert!(last_part[0] > 5 && last_part.len() < 100_000, "the checkpoint has {} bytes", last_part.len());
    assert!(list_failures(&mut fixture).iter().map(|order| &order.order_id).eq(&order_ids));
    for order_id in order_ids.iter().step_by(97) {
        let call = Call::GetOrder { member: parse_member(CLIENT), order_id: order_id.clone() };
        let Ok(Reply::Order(report)) = fixture.send_call(CLIENT, call) else {
            panic!("{order_id} is unknown")
        };
        assert!(matches!(
            report.status.state,
            OrderState::Failed { failure: Failure::Unfunded, is_final: true }
        ));
    }
}

#[test]
fn give_the_same_statement_from_each_snapshot_as_from_the_first_receipt() {
    let (mut fixture, member) = (Fixture::new_funded(5), parse_member(CLIENT));
    restart_gateway(&mut fixture, 4);
    fixture
        .simulation
        .call_core(fixture.client_gateway, |core, _, _| core.get_core_mut().set_min_snapshot_interval(7));
    // Several claims are pending at any time.
    for index in 0..40 {
        fixture.start_order(&create_order(&index.to_string(), MILLION / 1_000, Mode::Optimistic));
        fixture.run_for(CHALLENGE_WINDOW_MS / 4);
    }
    let (balances, mut receipts) = (fixture.get_balances(CLIENT), Vec::new());
    while (receipts.len() as u64) < balances.event_count {
        let call = Call::ListReceipts {
            member: member.clone(),
            first_sequence: receipts.len() as u64,
            max_count: 100,
        };
        let Ok(Reply::Receipts(page)) = fixture.send_call(CLIENT, call) else { panic!("expected receipts") };
        receipts.extend(page);
    }
    let (viewer, market) = (Viewer::from_seed(&derive_test_secret(CLIENT)), fixture.network.market.clone());
    let mut first_sequences = BTreeSet::new();

    for height in (0..balances.complete.height - 30).step_by(23) {
        let [opening, closing] = [height, height + 30].map(|height| BlockTime { height, wall_time_ms: 0 });
        let create_builder = || StatementBuilder::new(&viewer, &market, opening, closing).unwrap();
        let call = Call::GetSnapshotChunk { member: member.clone(), max_height: height, index: 0 };
        let Ok(Reply::SnapshotChunk(chunk)) = fixture.send_call(CLIENT, call) else {
            panic!("expected a chunk")
        };
        let Some(chunk) = chunk else { continue };
        let WalletSnapshot { first_sequence, wallet } = borsh::from_slice(&chunk.bytes).unwrap();
        first_sequences.extend((first_sequence < wallet.get_event_count()).then_some(first_sequence));
        let [statement, expected] = [create_builder().with_wallet(wallet, first_sequence), create_builder()]
            .map(|mut builder| {
                builder.apply_receipts(&receipts[builder.get_next_sequence() as usize..]).unwrap();
                builder.finish().unwrap()
            });
        assert_eq!(statement, expected, "after height {height}");
    }
    assert!(first_sequences.len() >= 5, "{first_sequences:?}");
}
