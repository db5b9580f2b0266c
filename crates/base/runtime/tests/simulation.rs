//! The simulator's determinism and faults.

mod common;

use common::{READY_TIME_MS, SquareStore, Store, Stored};
use vireo_crypto::PublicKey;
use vireo_protocol::wire::Envelope;
use vireo_runtime::{
    Core,
    simulation::{NodeHandle, Simulation},
};

const CLIENT: PublicKey = PublicKey([0; 32]);

fn add_store(simulation: &mut Simulation, key_byte: u8) -> NodeHandle<SquareStore> {
    simulation.add_node(PublicKey([key_byte; 32]), |startup| SquareStore::new(startup.entries))
}

fn create_simulation(seed: u64) -> (Simulation, NodeHandle<SquareStore>) {
    let mut simulation = Simulation::new(seed);
    let store = add_store(&mut simulation, 1);
    (simulation, store)
}

/// Sends `numbers`, runs for `duration_ms`, and returns the squares that were confirmed.
fn store_numbers(
    simulation: &mut Simulation,
    key: PublicKey,
    numbers: impl IntoIterator<Item = u8>,
    duration_ms: u64,
) -> Vec<u8> {
    numbers
        .into_iter()
        .for_each(|number| simulation.send_message(CLIENT, Envelope::new(key, &Store(number))));
    simulation.run_for(duration_ms);
    simulation
        .take_messages(CLIENT)
        .iter()
        .map(|envelope| envelope.decode::<Stored>().unwrap().square)
        .collect()
}

#[test]
fn repeat_a_run_exactly_from_its_seed() {
    let run_with_seed = |seed| {
        let (mut simulation, store) = create_simulation(seed);
        simulation.conditions.loss_probability = 0.2;
        store_numbers(&mut simulation, store.key, 0..16, 100)
    };
    assert_eq!(run_with_seed(1), run_with_seed(1));
    assert_ne!(run_with_seed(1), run_with_seed(2));
    assert!((1..16).contains(&run_with_seed(1).len()));
}

#[test]
fn fire_a_deadline_on_the_clock_of_the_latest_start() {
    let (mut simulation, store) = create_simulation(1);
    simulation.run_for(30);
    simulation.restart_node(store.key);
    assert!(
        simulation.run_until(READY_TIME_MS - 1, |simulation| simulation.get_core(store).is_ready()).is_err()
    );
    simulation.run_until(1_000, |simulation| simulation.get_core(store).is_ready()).unwrap();
    assert_eq!(simulation.get_time_ms(), 30 + READY_TIME_MS);
}

#[test]
fn keep_confirmed_entries_and_sometimes_lose_unsynced_ones() {
    let mut recovered_counts = Vec::new();
    for seed in 0..20 {
        let (mut simulation, store) = create_simulation(seed);
        assert_eq!(store_numbers(&mut simulation, store.key, [2], 100), [4]);
        simulation.conditions.sync_delay_ms = 1_000..=1_000;
        assert!(store_numbers(&mut simulation, store.key, [3], 100).is_empty());
        simulation.restart_node(store.key);
        assert!(store_numbers(&mut simulation, store.key, [], 2_000).is_empty());
        assert_eq!(simulation.get_core(store).squares[0], 4);
        recovered_counts.push(simulation.get_core(store).squares.len());
        simulation.wipe_node(store.key);
        assert_eq!(simulation.list_synced_entries(store.key).len(), 0);
    }
    assert!(recovered_counts.contains(&1) && recovered_counts.contains(&2));
}

#[test]
fn delay_inputs_during_a_pause_and_drop_them_in_a_partition() {
    let (mut simulation, store) = create_simulation(1);
    simulation.pause_node(store.key);
    assert!(store_numbers(&mut simulation, store.key, [2], 100).is_empty());
    simulation.resume_node(store.key);
    assert_eq!(store_numbers(&mut simulation, store.key, [], 100), [4]);
    simulation.set_partition(&[&[CLIENT], &[store.key]]);
    assert!(store_numbers(&mut simulation, store.key, [3], 100).is_empty());
    simulation.heal_partition();
    assert_eq!(store_numbers(&mut simulation, store.key, [4], 100), [16]);
    simulation.set_message_filter(|sender, _| *sender == CLIENT);
    assert!(store_numbers(&mut simulation, store.key, [5], 100).is_empty());
    assert_eq!(simulation.get_core(store).squares, [4, 16, 25]);
}

#[test]
fn report_a_crash_and_each_failed_dial_to_the_peer() {
    let (mut simulation, sender) = create_simulation(1);
    let recipient = add_store(&mut simulation, 2).key;
    for _ in 0..2 {
        simulation.call_core(sender, |_, _, effects| effects.outbox.send(recipient, &Store(1)));
        simulation.run_for(100);
        simulation.crash_node(recipient);
    }
    assert_eq!(
        simulation.get_core(sender).link_changes,
        [true, false, false].map(|is_up| (recipient, is_up))
    );
}
