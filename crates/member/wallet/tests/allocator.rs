//! The selection of notes, and the order in which requests get them.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_market::MAX_AMOUNT;
use vireo_protocol::AssetId;
use vireo_wallet::{Allocation, Allocator, GroupId, Need, NoteChange, Shortfall};

const ASSET: AssetId = AssetId([0; 16]);

/// Each note's id is its index.
fn create_allocator(amounts: &[u64]) -> Allocator<u32> {
    let mut allocator = Allocator::default();
    for (&amount, group) in amounts.iter().zip(0..) {
        allocator.apply_change(NoteChange::Added { asset: ASSET, group, amount });
    }
    allocator
}

fn list_grants(allocator: &mut Allocator<u32>, now_ms: u64) -> Vec<(u32, Vec<GroupId>)> {
    let grants = allocator.advance(now_ms).into_iter().filter_map(|allocation| match allocation {
        Allocation::Granted { holder, inputs } => Some((holder, inputs)),
        _ => None,
    });
    grants.collect()
}

fn request_amount(
    allocator: &mut Allocator<u32>,
    now_ms: u64,
    holder: u32,
    amount: u64,
) -> Vec<(u32, Vec<GroupId>)> {
    allocator.request(now_ms, holder, &[Need::new(ASSET, amount)]).unwrap();
    list_grants(allocator, now_ms)
}

#[test]
fn select_the_fewest_and_smallest_notes() {
    for (amount, expected_inputs) in
        [(10, vec![0]), (11, vec![1]), (100, vec![3]), (115, vec![3, 1]), (180, vec![3, 2, 1, 0])]
    {
        let mut allocator = create_allocator(&[10, 20, 50, 100]);
        assert_eq!(request_amount(&mut allocator, 0, 1, amount), [(1, expected_inputs)]);
    }
}

#[test]
fn tell_reserved_from_insufficient() {
    let mut allocator = create_allocator(&[100]);
    assert_eq!(allocator.request(0, 1, &[Need::new(ASSET, 101)]), Err(Shortfall::Insufficient));
    request_amount(&mut allocator, 0, 1, 60);
    allocator.record_win(1);

    assert_eq!(request_amount(&mut allocator, 0, 2, 41), []);
    assert_eq!(allocator.share_notes(0, 2), Err(Shortfall::Reserved));
    assert_eq!(request_amount(&mut allocator, 0, 3, 40), []);
    assert_eq!(allocator.share_notes(0, 3), Ok(vec![0]));
}

#[test]
fn stop_overtaking_a_large_request_after_a_while() {
    let mut allocator = create_allocator(&[10, 10, 10]);
    request_amount(&mut allocator, 0, 1, 10);
    assert_eq!(request_amount(&mut allocator, 0, 2, 30), []);

    assert_eq!(request_amount(&mut allocator, 100, 3, 10).len(), 1);
    assert_eq!(request_amount(&mut allocator, 200, 4, 10), []);
    allocator.release(1);
    allocator.release(3);

    assert_eq!(list_grants(&mut allocator, 300), [(2, vec![2, 1, 0])]);
}

#[test]
fn serve_a_burst_on_one_note_with_one_split() {
    let mut allocator = create_allocator(&[1_000_000]);
    assert_eq!(request_amount(&mut allocator, 0, 1, 1), []);
    (2..=200).for_each(|holder| allocator.request(5, holder, &[Need::new(ASSET, holder.into())]).unwrap());

    let allocations = allocator.advance(allocator.get_next_deadline_ms().unwrap().max(15));

    let [Allocation::Split { inputs, amounts, .. }] = &allocations[..] else { panic!("expected one split") };
    assert_eq!((&inputs[..], amounts.iter().sum::<u64>()), (&[0][..], 1_000_000));
    allocator.apply_change(NoteChange::Removed { asset: ASSET, group: 0 });
    for (&amount, group) in amounts.iter().zip(1..) {
        allocator.apply_change(NoteChange::Added { asset: ASSET, group, amount });
    }
    allocator.finish_split(ASSET);
    assert_eq!(list_grants(&mut allocator, 100).len(), 200);
}

#[test]
fn merge_dust_with_at_most_two_more_inputs() {
    let mut allocator = create_allocator(&[&[1_000][..], &[1; 100]].concat());
    assert_eq!(request_amount(&mut allocator, 0, 1, 500), [(1, vec![0, 1, 2])]);
}

#[test]
fn replace_a_note_that_is_spent_while_its_request_waits_for_another_asset() {
    const OTHER_ASSET: AssetId = AssetId([1; 16]);
    for is_shared in [false, true] {
        let mut allocator = create_allocator(&[10]);
        request_amount(&mut allocator, 0, 1, 10);
        for (group, amount) in [(1, 10), (2, 11)] {
            allocator.apply_change(NoteChange::Added { asset: OTHER_ASSET, group, amount });
        }
        allocator.request(0, 2, &[Need::new(ASSET, 10), Need::new(OTHER_ASSET, 10)]).unwrap();
        assert_eq!(list_grants(&mut allocator, 0), []);

        allocator.apply_change(NoteChange::Removed { asset: OTHER_ASSET, group: 1 });

        if is_shared {
            assert_eq!(allocator.share_notes(0, 2), Ok(vec![0, 2]));
        } else {
            allocator.release(1);
            assert_eq!(list_grants(&mut allocator, 0), [(2, vec![0, 2])]);
        }
    }
}

/// Requests of up to three assets compete for few notes, some of them very large or very many.
#[test]
fn grant_every_funded_request_exclusive_and_sufficient_notes() {
    for seed in 0..60 {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let (mut allocator, mut notes, mut groups) = (Allocator::default(), BTreeMap::new(), 0..);
        let assets = [0, 1, 2].map(|index| AssetId([index; 16]));
        let total = [3_000, MAX_AMOUNT][seed as usize % 2];
        let mut add_notes =
            |allocator: &mut Allocator<u32>, notes: &mut BTreeMap<_, _>, asset, amounts: &[u64]| {
                for (&amount, group) in amounts.iter().zip(&mut groups) {
                    notes.insert(group, (asset, amount));
                    allocator.apply_change(NoteChange::Added { asset, group, amount });
                }
            };
        for (asset, note_count) in assets.into_iter().zip([1, 5, 1_500]) {
            add_notes(&mut allocator, &mut notes, asset, &vec![total / note_count; note_count as usize]);
        }
        let (mut waiting, mut granted) = (BTreeMap::new(), BTreeMap::<u32, Vec<GroupId>>::new());
        for step in 0..1_000 {
            let now_ms = u64::from(step) * 20;
            if step < 100 {
                let first_index = rng.random_range(0..3);
                let needs: Vec<_> = (assets[first_index..=rng.random_range(first_index..3)].iter())
                    .map(|asset| Need::new(*asset, 1 + ((total / 2) >> rng.random_range(0..10))))
                    .collect();
                allocator.request(now_ms, step, &needs).unwrap();
                waiting.insert(step, needs);
            }
            granted
                .extract_if(.., |_, _| rng.random_bool(0.3))
                .for_each(|(holder, _)| allocator.release(holder));
            for allocation in allocator.advance(now_ms) {
                let held_groups: BTreeSet<_> = granted.values().flatten().copied().collect();
                match allocation {
                    Allocation::Granted { holder, inputs } => {
                        assert!(inputs.iter().all(|group| !held_groups.contains(group)), "seed {seed}");
                        for need in waiting.remove(&holder).unwrap() {
                            let asset_notes = inputs
                                .iter()
                                .map(|group| notes[group])
                                .filter(|(asset, _)| *asset == need.asset);
                            assert!(
                                asset_notes.map(|(_, amount)| amount).sum::<u64>() >= need.amount,
                                "seed {seed}"
                            );
                        }
                        granted.insert(holder, inputs);
                    }
                    Allocation::Split { asset, inputs, amounts } => {
                        assert!(inputs.iter().all(|group| !held_groups.contains(group)), "seed {seed}");
                        let input_total: u64 =
                            inputs.iter().map(|group| notes.remove(group).unwrap().1).sum();
                        assert_eq!(amounts.iter().sum::<u64>(), input_total, "seed {seed}");
                        inputs
                            .into_iter()
                            .for_each(|group| allocator.apply_change(NoteChange::Removed { asset, group }));
                        add_notes(&mut allocator, &mut notes, asset, &amounts);
                        allocator.finish_split(asset);
                    }
                    Allocation::Insufficient { holder } => {
                        panic!("holder {holder} is funded, with seed {seed}")
                    }
                }
            }
        }
        assert!(waiting.is_empty(), "{} requests starve with seed {seed}", waiting.len());
    }
}
