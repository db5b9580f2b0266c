//! A gateway starts on a log of an earlier version. The entries are tuples, so that no change to a type can change them.

use std::cell::RefCell;

use borsh::BorshSerialize;
use vireo_crypto::hash;
use vireo_gateway::api::*;
use vireo_protocol::{Mode, Stream, compute_order_nullifier, wire::encode};
use vireo_prover::testing::derive_test_keys;
use vireo_runtime::simulation::DiskCopy;
use vireo_wallet::{Wallet, open_events};

use crate::fixture::*;

const EMPTY_LIST: u32 = 0;

fn create_test_order(order_id: &str) -> NewOrder {
    create_order(order_id, MILLION, Mode::Proven)
}

fn create_terms(order_id: &str) -> impl BorshSerialize + use<> {
    let NewOrder { order_id, reference, lines, dealers, mode, .. } = create_test_order(order_id);
    let line = (lines[0].instrument.clone(), lines[0].side, lines[0].quantity, None::<u64>);
    (order_id, reference, vec![line], dealers, mode, 1u8, None::<()>)
}

#[test]
fn recover_the_open_and_failed_orders_of_a_version_3_log() {
    let (mut fixture, gateway, keys) =
        (Fixture::new_funded(1), get_gateway(CLIENT), derive_test_keys(CLIENT));
    fixture.submit_order(&create_test_order("traded")).unwrap();
    let trade = fixture.wait_for_settlement("traded", DEALERS[1]);
    let (network_id, client) = (*fixture.network.configuration.get_network_id(), keys.get_account());
    let compute_nullifier =
        |id| compute_order_nullifier(&network_id, &client, &keys.viewing_key.derive_order_tag(id));
    let create_stored_order = |id| (client, create_terms(id), 0u16, 0u64);
    let create_finished = |id| {
        let digest = hash("vireo/call-fingerprint", &create_terms(id));
        (Some(1 | u64::from_le_bytes(*digest.0.first_chunk().unwrap())), 0u8, Failure::Unfunded)
    };
    let checkpoint = (
        EMPTY_LIST,
        vec![(*compute_nullifier("old").0.first_chunk::<16>().unwrap(), create_finished("old"), None::<()>)],
        vec![(client, "old", compute_nullifier("old"), Failure::Unfunded)],
        vec![create_stored_order("traded"), create_stored_order("recent")],
        EMPTY_LIST,
    );
    let changes = (
        3u32,
        (2u8, compute_nullifier("recent"), create_finished("recent")),
        (0u8, create_stored_order("open")),
        (1u8, compute_nullifier("open"), 7_000u64),
    );
    let entries =
        [encode(&(3u32, network_id, 1u64, 2u8, checkpoint)), encode(&(3u32, network_id, 1u64, 0u8, changes))];
    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(entries));

    // The second start reads a log with entries of both versions.
    for _ in 0..2 {
        fixture.simulation.restart_node(gateway);

        assert_eq!(fixture.wait_for_failure("open"), Failure::Expired);
        let [unfunded, expired] = [Failure::Unfunded, Failure::Expired]
            .map(|failure| OrderState::Failed { failure, is_final: true });
        let traded = OrderState::Traded(trade.clone());
        for (order_id, expected) in
            [("old", &unfunded), ("recent", &unfunded), ("open", &expired), ("traded", &traded)]
        {
            assert_eq!(&fixture.submit_order(&create_test_order(order_id)).unwrap().status.state, expected);
            assert_eq!(
                fixture.submit_order(&create_order(order_id, 1, Mode::Proven)).unwrap_err().code,
                ErrorCode::Conflict
            );
        }
        let reply =
            fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag: None });
        let Ok(Reply::Failures(orders)) = reply else { panic!("unexpected reply {reply:?}") };
        assert_eq!(orders.iter().map(|order| &order.order_id).collect::<Vec<_>>(), ["old", "recent", "open"]);
        assert_eq!(fixture.count_trades(), 1);
    }
}

/// Returns the client's wallet after every event of the ledger.
fn create_wallet(fixture: &mut Fixture) -> Wallet {
    let (keys, events) = (derive_test_keys(CLIENT), RefCell::new(Vec::new()));
    fixture.count_events(|event| {
        events.borrow_mut().push(event.clone());
        true
    });
    let (mut wallet, mut events) = (Wallet::new(keys.get_account()), events.into_inner());
    events.retain(|event| event.list_streams().contains(&Stream::Account(keys.get_account())));
    for opened in open_events(events.iter().map(|event| (&keys, event)), &mut fixture.network.rng) {
        wallet.apply_event(&opened);
    }
    wallet
}

#[test]
fn recover_the_amount_of_a_payment_and_the_id_of_a_claim_that_a_version_3_checkpoint_covers() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    crate::payments::submit_released_transfer(&mut fixture);
    let order = create_order("pending", MILLION, Mode::Optimistic);
    fixture.submit_order(&order).unwrap();
    let state = fixture.wait_for_state("pending", |status| matches!(status.state, OrderState::Traded(_)));
    let OrderState::Traded(trade) = state else { unreachable!() };
    let (balances, wallet) = (fixture.get_balance(CLIENT, "USD"), create_wallet(&mut fixture));
    let (network_id, client) =
        (*fixture.network.configuration.get_network_id(), derive_test_keys(CLIENT).get_account());
    let pending_trades = vec![(trade.nullifier, trade.clone(), Some(("pending", 1u64)), 0u64)];
    let controls = (false, None::<u64>, 100u8, false, EMPTY_LIST);
    let checkpoint = (vec![(client, wallet, pending_trades, controls)], [EMPTY_LIST; 4]);
    let disk = DiskCopy::from_entries([encode(&(3u32, network_id, 1u64, 2u8, checkpoint))]);
    fixture.simulation.restore_disk(gateway, disk);

    fixture.simulation.restart_node(gateway);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), balances);
    assert!(!fixture.wait_for_settlement("pending", DEALERS[1]).was_challenged);
    let call = Call::ListTradeUpdates { member: parse_member(CLIENT), first_sequence: 0 };
    let Ok(Reply::TradeUpdates(page)) = fixture.send_call(CLIENT, call) else { panic!("expected updates") };
    let transfer = page.payments.iter().find(|payment| payment.sender == client).unwrap();
    assert_eq!(transfer.items[0].amount, Some(300));
}

/// `suffix` is what a checkpoint of `version` appends to one of version 4.
fn check_failures_of_checkpoint(version: u32, suffix: impl BorshSerialize) {
    let (mut fixture, gateway, keys) =
        (Fixture::new_funded(1), get_gateway(CLIENT), derive_test_keys(CLIENT));
    let (network_id, client) = (*fixture.network.configuration.get_network_id(), keys.get_account());
    let nullifier = compute_order_nullifier(&network_id, &client, &keys.viewing_key.derive_order_tag("old"));
    let failures = (vec![(client, "old", nullifier, Failure::Unfunded, 7u64)], vec![(client, 7u64)]);
    // The accounts, payments, finished orders and old trades precede the failures. The open orders, claims, own claims and
    // attempt inputs follow them.
    let checkpoint = ([EMPTY_LIST; 4], failures, [EMPTY_LIST; 4], suffix);
    fixture.simulation.restore_disk(
        gateway,
        DiskCopy::from_entries([encode(&(version, network_id, 1u64, 2u8, checkpoint))]),
    );

    // The second start reads a log with entries of both versions.
    for order_id in ["first", "second"] {
        fixture.simulation.restart_node(gateway);

        fixture.submit_order(&create_test_order(order_id)).unwrap();
        fixture.wait_for_settlement(order_id, DEALERS[1]);
        let reply =
            fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag: None });
        let Ok(Reply::Failures(orders)) = reply else { panic!("unexpected reply {reply:?}") };
        assert_eq!(Vec::from_iter(orders.iter().map(|order| &order.order_id)), ["old"]);
    }
}

#[test]
fn recover_the_failures_of_a_checkpoint_of_versions_4_to_6() {
    let (legacy_answers, quotes) = ((EMPTY_LIST, 0u64), EMPTY_LIST);
    check_failures_of_checkpoint(4, ());
    check_failures_of_checkpoint(5, legacy_answers);
    check_failures_of_checkpoint(6, (legacy_answers, quotes));
}

#[test]
fn trade_no_failed_order_that_a_version_4_log_had_evicted_after_the_loss_of_its_disk() {
    let (mut fixture, gateway, keys) =
        (Fixture::new_funded(1), get_gateway(CLIENT), derive_test_keys(CLIENT));
    let (network_id, client) = (*fixture.network.configuration.get_network_id(), keys.get_account());
    let compute_nullifier =
        |id: &str| compute_order_nullifier(&network_id, &client, &keys.viewing_key.derive_order_tag(id));
    let evicted_ids = Vec::from_iter((0..20).map(|index| format!("evicted-{index}")));
    let finished = Vec::from_iter(evicted_ids.iter().map(String::as_str).chain(["kept"]).map(|id| {
        (
            *compute_nullifier(id).0.first_chunk::<16>().unwrap(),
            Some(1u64),
            0u8,
            Failure::Unfunded,
            None::<()>,
        )
    }));
    let failures =
        (vec![(client, "kept", compute_nullifier("kept"), Failure::Unfunded, 7u64)], vec![(client, 7u64)]);
    let checkpoint = ([EMPTY_LIST; 2], finished, EMPTY_LIST, failures, [EMPTY_LIST; 4]);
    fixture
        .simulation
        .restore_disk(gateway, DiskCopy::from_entries([encode(&(4u32, network_id, 1u64, 2u8, checkpoint))]));
    // The second start continues the backfill.
    for duration_ms in [3_000, 60_000] {
        fixture.simulation.restart_node(gateway);
        fixture.run_for(duration_ms);
    }

    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);

    for order_id in &evicted_ids {
        let error = fixture.submit_order(&create_test_order(order_id)).err();
        assert_eq!(error.map(|error| error.code), Some(ErrorCode::Refused), "{order_id}");
    }
    let orders = list_failures_after_restart(&mut fixture, None);
    assert_eq!(Vec::from_iter(orders.iter().map(|order| &order.order_id)), ["kept"]);
    fixture.submit_order(&create_test_order("new")).unwrap();
    fixture.wait_for_settlement("new", DEALERS[1]);
}

#[test]
fn give_a_version_3_failure_the_same_tag_before_and_after_its_checkpoint() {
    let (mut fixture, gateway, keys) = (Fixture::new(1), get_gateway(CLIENT), derive_test_keys(CLIENT));
    let (network_id, client) = (*fixture.network.configuration.get_network_id(), keys.get_account());
    let nullifier = compute_order_nullifier(&network_id, &client, &keys.viewing_key.derive_order_tag("old"));
    let changes = (
        3u32,
        (0u8, client, create_terms("old"), 0u16, 0u64),
        (1u8, nullifier, 7_000u64),
        (2u8, nullifier, Some(1u64), 0u8, Failure::Unfunded),
    );
    let checkpoint = ([EMPTY_LIST; 2], vec![(client, "old", nullifier, Failure::Unfunded)], [EMPTY_LIST; 2]);
    let changes_entry = encode(&(3u32, network_id, 0u64, 0u8, changes));
    let version_4_entry = encode(&(4u32, network_id, 0u64, 0u8, EMPTY_LIST));
    for (entries, expected_tag) in [
        (vec![encode(&(3u32, network_id, 1u64, 2u8, checkpoint))], 1),
        (vec![changes_entry.clone()], 1),
        // The release that wrote version 4 has returned this tag in cursors.
        (vec![changes_entry, version_4_entry], 7_000 << 18),
    ] {
        fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(entries));
        fixture.simulation.restart_node(gateway);

        let reply =
            fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag: None });
        let Ok(Reply::Failures(orders)) = reply else { panic!("unexpected reply {reply:?}") };
        assert_eq!(Vec::from_iter(orders.iter().map(|order| order.tag)), [expected_tag]);
    }
}

/// Returns a log of version 3 with these failed orders and lease ends, and that log after a start of the release of version 4.
fn create_version_3_logs(fixture: &Fixture, orders: &[(&str, u64)]) -> [Vec<Vec<u8>>; 2] {
    let keys = derive_test_keys(CLIENT);
    let (network_id, client) = (*fixture.network.configuration.get_network_id(), keys.get_account());
    let backup_entries = Vec::from_iter(orders.iter().map(|&(order_id, lease_end_ms)| {
        let order_tag = keys.viewing_key.derive_order_tag(order_id);
        let nullifier = compute_order_nullifier(&network_id, &client, &order_tag);
        let changes = (
            3u32,
            (0u8, client, create_terms(order_id), 0u16, 0u64),
            (1u8, nullifier, lease_end_ms),
            (2u8, nullifier, Some(1u64), 0u8, Failure::Unfunded),
        );
        encode(&(3u32, network_id, 0u64, 0u8, changes))
    }));
    let version_4_entry = encode(&(4u32, network_id, 0u64, 0u8, EMPTY_LIST));
    let upgraded_entries = [&backup_entries[..], &[version_4_entry]].concat();
    [backup_entries, upgraded_entries]
}

/// Returns the network on the restored backup, and the tag that the upgraded disk gave the first of its two failures.
fn restore_version_3_backup() -> (Fixture, u64) {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(CLIENT));
    let [backup_entries, upgraded_entries] =
        create_version_3_logs(&fixture, &[("first", 7_000), ("second", 8_000)]);
    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(upgraded_entries));
    let first_tag = list_failures_after_restart(&mut fixture, None)[0].tag;
    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(backup_entries));
    (fixture, first_tag)
}

fn list_failures_after_restart(fixture: &mut Fixture, after_tag: Option<u64>) -> Vec<FailedOrder> {
    fixture.simulation.restart_node(get_gateway(CLIENT));
    match fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag }) {
        Ok(Reply::Failures(orders)) => orders,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

#[test]
fn continue_a_version_4_cursor_among_version_3_failures_after_the_restore_of_their_backup() {
    let (mut fixture, first_tag) = restore_version_3_backup();

    let orders = list_failures_after_restart(&mut fixture, Some(first_tag));

    let order_ids = Vec::from_iter(orders.iter().map(|order| &order.order_id));
    assert_eq!(order_ids, ["second"], "the cursor skips a failure");
    crate::faults::write_checkpoint(&mut fixture);
    fixture.simulation.prune_log(get_gateway(CLIENT));
    assert_eq!(list_failures_after_restart(&mut fixture, Some(first_tag)), orders);
}

#[test]
fn continue_a_version_4_cursor_after_the_loss_of_a_restored_version_3_backup() {
    let (mut fixture, first_tag) = restore_version_3_backup();
    // The release that wrote version 4 made no copies, and a simulated settlement node loses its registers in a restart.
    let [first_node, other_nodes @ ..] = fixture.network.configuration.settlement_nodes;
    other_nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != first_node || envelope.channel != vireo_protocol::wire::Channel::Register
    });
    assert_eq!(list_failures_after_restart(&mut fixture, Some(first_tag)).len(), 1);
    fixture.run_for(5_000);
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    assert_eq!(list_failures_after_restart(&mut fixture, None).len(), 2);

    let orders = list_failures_after_restart(&mut fixture, Some(first_tag));

    assert_eq!(orders.len(), 1, "the cursor skips a failure");
}

#[test]
fn continue_every_cursor_among_version_3_failures_on_every_later_disk() {
    // Ids of the maximum length fill several pages.
    let order_ids = Vec::from_iter((0..200).map(|index| format!("{index:0MAX_ID_BYTES$}")));
    let orders = Vec::from_iter(order_ids.iter().map(String::as_str).zip((7_000..).step_by(2)));
    for is_backup_first in [false, true] {
        let (mut fixture, gateway) = (Fixture::new(1), get_gateway(CLIENT));
        let [backup, upgraded] = create_version_3_logs(&fixture, &orders);
        let mut disks = vec![&upgraded[..], &backup, &[], &upgraded, &[], &backup];
        disks.drain(..usize::from(is_backup_first));
        let mut cursors = Vec::new();
        for (disk_index, entries) in disks.into_iter().enumerate() {
            fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(entries.to_vec()));
            // The second start reads the aliases from the log.
            for _ in 0..2 {
                let listed_orders = list_failures_after_restart(&mut fixture, None);
                cursors.extend([0, 99, 199].map(|index| (index, listed_orders[index].tag)));
                fixture.run_for(5_000);

                for &(index, tag) in &cursors {
                    let call = Call::ListFailures { member: parse_member(CLIENT), after_tag: Some(tag) };
                    let Ok(Reply::Failures(later_orders)) = fixture.send_call(CLIENT, call) else {
                        panic!("expected a list of failures")
                    };
                    assert!(
                        later_orders.iter().map(|order| &order.order_id).eq(&order_ids[index + 1..]),
                        "disk {disk_index} lists {} failures after index {index}, with tag {tag}",
                        later_orders.len()
                    );
                }
            }
        }
    }
}

#[test]
fn copy_the_failures_of_a_version_3_log_although_an_empty_standby_has_started_first() {
    let (mut fixture, gateway, keys) = (Fixture::new(1), get_gateway(CLIENT), derive_test_keys(CLIENT));
    fixture.submit_order(&create_test_order("new")).unwrap();
    fixture.wait_for_failure("new");
    let (network_id, client) = (*fixture.network.configuration.get_network_id(), keys.get_account());
    let nullifier = compute_order_nullifier(&network_id, &client, &keys.viewing_key.derive_order_tag("old"));
    let changes = (
        2u32,
        (0u8, client, create_terms("old"), 0u16, 0u64),
        (2u8, nullifier, Some(1u64), 0u8, Failure::Unfunded),
    );
    let entry = encode(&(3u32, network_id, 0u64, 0u8, changes));
    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries([entry]));
    fixture.simulation.restart_node(gateway);
    fixture.run_for(3_000);

    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);

    let reply =
        fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag: None });
    let Ok(Reply::Failures(orders)) = reply else { panic!("unexpected reply {reply:?}") };
    assert_eq!(Vec::from_iter(orders.iter().map(|order| &order.order_id)), ["old", "new"]);
}

#[test]
fn restore_a_copied_failure_whose_tag_is_below_those_of_a_version_4_checkpoint() {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(CLIENT));
    fixture.submit_order(&create_test_order("a")).unwrap();
    let expected = fixture.wait_for_state("a", OrderStatus::is_final);
    let last_tags = vec![(derive_test_keys(CLIENT).get_account(), 1u64 << 60)];
    let checkpoint = ([EMPTY_LIST; 5], last_tags, [EMPTY_LIST; 4]);
    let entry = encode(&(4u32, fixture.network.configuration.get_network_id(), 1u64, 2u8, checkpoint));

    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries([entry]));
    fixture.simulation.restart_node(gateway);

    assert_eq!(fixture.submit_order(&create_test_order("a")).unwrap().status.state, expected);
}

/// Those controls have no version, so no gateway can tell that backup from the latest disk.
#[test]
fn report_the_controls_that_a_version_4_backup_brings_back_after_their_removal() {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(CLIENT));
    let (network_id, client) =
        (*fixture.network.configuration.get_network_id(), derive_test_keys(CLIENT).get_account());
    let [backup_entry, later_entry] = [true, false].map(|is_kill_switch_on| {
        let changes = (1u32, 4u8, client, Controls { is_kill_switch_on, ..Controls::default() });
        encode(&(4u32, network_id, 0u64, 0u8, changes))
    });
    let mut read_kill_switch = |entries: Vec<Vec<u8>>| {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = vireo_runtime::Log::open(directory.path().join("log")).unwrap();
        for entry in &entries {
            log.append(entry, 0).unwrap();
        }
        log.sync().unwrap();
        drop(log);
        let reported = vireo_gateway::read_stored_controls(directory.path(), network_id).unwrap();
        fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(entries));
        fixture.simulation.restart_node(gateway);
        fixture.run_for(1_000);
        match fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }) {
            Ok(Reply::Controls(controls)) => {
                (controls.is_kill_switch_on, Vec::from_iter(reported.into_keys()))
            }
            reply => panic!("unexpected reply {reply:?}"),
        }
    };

    assert_eq!(read_kill_switch(vec![backup_entry.clone(), later_entry]), (false, Vec::new()));

    assert_eq!(read_kill_switch(vec![backup_entry]), (true, vec![client]));
}

#[test]
fn keep_the_kill_switch_of_a_version_4_log_although_an_empty_standby_has_started_first() {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(CLIENT));
    fixture.run_for(1_000);
    fixture.simulation.restart_node(gateway);
    fixture.run_for(1_000);
    let controls = Controls { is_kill_switch_on: true, ..Controls::default() };
    let changes = (1u32, 4u8, derive_test_keys(CLIENT).get_account(), &controls);
    let entry = encode(&(4u32, fixture.network.configuration.get_network_id(), 0u64, 0u8, changes));

    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries([entry]));
    fixture.simulation.restart_node(gateway);

    let reply = fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) });
    assert_eq!(reply, Ok(Reply::Controls(controls)));
}

#[test]
#[should_panic(expected = "the backup has brought back its kill switch")]
fn restore_no_controls_from_a_version_4_backup_that_were_removed_before_the_upgrade() {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(CLIENT));
    let (network_id, client) =
        (*fixture.network.configuration.get_network_id(), derive_test_keys(CLIENT).get_account());
    let [backup_entry, later_entry] = [true, false].map(|is_kill_switch_on| {
        let changes = (1u32, 4u8, client, Controls { is_kill_switch_on, ..Controls::default() });
        encode(&(4u32, network_id, 0u64, 0u8, changes))
    });
    let mut read_kill_switch = |entries: Vec<Vec<u8>>| {
        fixture.simulation.restore_disk(gateway, DiskCopy::from_entries(entries));
        fixture.simulation.restart_node(gateway);
        fixture.run_for(1_000);
        match fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }) {
            Ok(Reply::Controls(controls)) => controls.is_kill_switch_on,
            reply => panic!("unexpected reply {reply:?}"),
        }
    };

    assert!(!read_kill_switch(vec![backup_entry.clone(), later_entry]));

    assert!(!read_kill_switch(vec![backup_entry]), "the backup has brought back its kill switch");
}

#[test]
fn report_and_repeat_a_stored_order_whose_id_a_new_one_cannot_have() {
    const ORDER_ID: &str = "padded  ";
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    let (network_id, client) =
        (*fixture.network.configuration.get_network_id(), derive_test_keys(CLIENT).get_account());
    let changes = (1u32, (0u8, client, create_terms(ORDER_ID), 0u16, 0u64));
    let entry = encode(&(3u32, network_id, 0u64, 0u8, changes));
    fixture.simulation.restore_disk(gateway, DiskCopy::from_entries([entry]));

    fixture.simulation.restart_node(gateway);

    // An open order of version 3 gets no further attempt.
    let state = fixture.wait_for_state(ORDER_ID, OrderStatus::is_final);
    assert_eq!(state, OrderState::Failed { failure: Failure::Expired, is_final: true });
    assert_eq!(fixture.submit_order(&create_test_order(ORDER_ID)).unwrap().status.state, state);
}
