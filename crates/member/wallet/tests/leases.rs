//! What a dealer's quotes get, and what the amounts of unfilled ones must not change.

use std::collections::{BTreeMap, VecDeque};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_protocol::{AssetId, limits::MAX_INPUT_NOTES};
use vireo_wallet::{Allocation, Allocator, GroupId, Need, NoteChange};

const ASSET: AssetId = AssetId([0; 16]);
const HOLDING: u64 = 3 << 30;
const MAX_QUOTE_WAIT_MS: u64 = 400;

/// The time, the inputs and the outputs of a trade or a split.
type Record = (u64, Vec<GroupId>, Vec<u64>);

struct Quote {
    time_ms: u64,
    amount: u64,
    is_filled: bool,
}

/// Runs `quotes`, which are in order of time, on [`HOLDING`] in `note_count` notes.
fn list_records(note_count: u64, quotes: &[Quote]) -> Vec<Record> {
    let (mut allocator, mut notes, mut groups) = (Allocator::default(), BTreeMap::new(), 0..);
    let deposit = (0, Vec::new(), vec![HOLDING / note_count; note_count as usize]);
    let mut pending: VecDeque<(Option<usize>, Record)> = [(None, deposit)].into();
    let (mut records, mut arrivals) = (Vec::new(), quotes.iter().enumerate().peekable());
    for now_ms in (0..3_000).step_by(5) {
        while let Some((holder, record)) = pending.pop_front_if(|(_, record)| record.0 <= now_ms) {
            if record.1.iter().all(|group| notes.contains_key(group)) {
                for &group in &record.1 {
                    notes.remove(&group);
                    allocator.apply_change(NoteChange::Removed { asset: ASSET, group });
                }
                for (&amount, group) in record.2.iter().zip(&mut groups) {
                    notes.insert(group, amount);
                    allocator.apply_change(NoteChange::Added { asset: ASSET, group, amount });
                }
                records.push(record);
            }
            match holder {
                Some(holder) => allocator.release(holder),
                None => allocator.finish_split(ASSET),
            }
        }
        while let Some((holder, quote)) = arrivals.next_if(|(_, quote)| quote.time_ms <= now_ms) {
            let lease = allocator.lease_notes(now_ms, &[ASSET], 1_000, holder as u64);
            let result = allocator.request_on_lease(holder, &[Need::new(ASSET, quote.amount)], lease);
            assert!(result.is_ok() || !quote.is_filled);
        }
        let mut allocations = allocator.advance(now_ms);
        for holder in (0..quotes.len()).filter(|holder| quotes[*holder].time_ms + MAX_QUOTE_WAIT_MS <= now_ms)
        {
            if allocator.is_waiting(holder)
                && let Ok(inputs) = allocator.share_notes(now_ms, holder)
            {
                allocations.push(Allocation::Granted { holder, inputs });
            }
        }
        for allocation in allocations {
            let sum_inputs = |inputs: &[GroupId]| inputs.iter().map(|group| notes[group]).sum::<u64>();
            match allocation {
                Allocation::Granted { holder, inputs } if quotes[holder].is_filled => {
                    assert!(inputs.len() <= MAX_INPUT_NOTES);
                    allocator.record_match(holder);
                    let change = sum_inputs(&inputs).checked_sub(quotes[holder].amount).unwrap();
                    pending.push_back((Some(holder), (now_ms + 80, inputs, vec![change])));
                }
                Allocation::Split { inputs, amounts, .. } => {
                    assert_eq!(amounts.iter().sum::<u64>(), sum_inputs(&inputs));
                    pending.push_back((None, (now_ms + 80, inputs, amounts)));
                }
                Allocation::Granted { holder, .. } | Allocation::Insufficient { holder } => {
                    allocator.release(holder)
                }
            }
        }
    }
    records
}

#[test]
fn make_the_same_trades_and_splits_whatever_the_unfilled_amounts() {
    for seed in 0..12 {
        let [expected, others @ ..] = [0, HOLDING / 100, HOLDING / 4, 2 * HOLDING].map(|max_amount| {
            let (mut rng, mut time_ms) = (ChaCha12Rng::seed_from_u64(seed), 0);
            let create_quote = |_| {
                time_ms += rng.random_range(0..=seed);
                let is_filled = rng.random_bool(0.3);
                let max_amount = if is_filled { HOLDING / 200 } else { max_amount };
                Quote { time_ms, amount: 1 + rng.random::<u64>() % (max_amount + 1), is_filled }
            };
            list_records([1, 4, 64][seed as usize % 3], &(0..200).map(create_quote).collect::<Vec<_>>())
        });
        assert!(expected.len() > 20 && expected[1..].iter().any(|record| record.2.len() > 1), "seed {seed}");
        assert!(others.iter().all(|records| *records == expected), "seed {seed}");
    }
}

#[test]
fn sell_a_whole_holding_while_an_unfilled_quote_has_a_lease() {
    for note_count in [1, 4, 64, 3_072] {
        let quotes = [(0, false), (10, true)].map(|(time_ms, is_filled)| Quote {
            time_ms,
            amount: HOLDING,
            is_filled,
        });

        let (.., outputs) = list_records(note_count, &quotes).pop().unwrap();

        assert_eq!(outputs, [0], "{note_count} notes");
    }
}

#[test]
fn fund_a_quote_at_the_same_time_whatever_its_amount() {
    for note_count in [2, 4, 64] {
        let times_ms = [1, HOLDING / 2, HOLDING / 2 + 1, HOLDING].map(|amount| {
            let quotes =
                [(0, false), (10, true)].map(|(time_ms, is_filled)| Quote { time_ms, amount, is_filled });
            list_records(note_count, &quotes)[1].0
        });

        assert_eq!(times_ms, [times_ms[0]; 4], "{note_count} notes");
    }
}

/// Returns the input count of a quote for `amounts` while `lease_count` other leases are open on the first asset.
fn fund_busy_quote(lease_count: u64, note_counts: &[u64], amounts: &[u64]) -> Option<usize> {
    let assets: Vec<_> = (0..note_counts.len()).map(|index| AssetId([index as u8; 16])).collect();
    let (mut allocator, mut groups) = (Allocator::default(), 0..);
    let mut add_notes = |allocator: &mut Allocator<u8>, asset, amounts: Vec<u64>| {
        for (amount, group) in amounts.into_iter().zip(&mut groups) {
            allocator.apply_change(NoteChange::Added { asset, group, amount });
        }
    };
    (0..lease_count).for_each(|seed| _ = allocator.lease_notes(0, &assets[..1], 1_000, seed));
    for (asset, count) in assets.iter().zip(note_counts) {
        add_notes(&mut allocator, *asset, vec![HOLDING / count; *count as usize]);
    }
    let needs: Vec<_> =
        assets.iter().zip(amounts).map(|(asset, amount)| Need::new(*asset, *amount)).collect();
    let lease = allocator.lease_notes(0, &assets, 1_000, 0);
    allocator.request_on_lease(0, &needs, lease).unwrap();
    for now_ms in (0..MAX_QUOTE_WAIT_MS).step_by(80) {
        allocator.lease_notes(now_ms, &assets[..1], 1_000, now_ms);
        for allocation in allocator.advance(now_ms) {
            if let Allocation::Split { asset, inputs, amounts } = allocation {
                inputs
                    .into_iter()
                    .for_each(|group| allocator.apply_change(NoteChange::Removed { asset, group }));
                add_notes(&mut allocator, asset, amounts);
                allocator.finish_split(asset);
            }
        }
    }
    allocator.share_notes(MAX_QUOTE_WAIT_MS, 0).ok().map(|inputs| inputs.len())
}

#[test]
fn give_one_asset_of_a_package_the_inputs_that_the_others_do_not_need() {
    let (mut note_counts, mut amounts) = (vec![6; 41], vec![HOLDING / 100; 41]);
    (note_counts[0], amounts[0]) = (256, HOLDING / 2);

    let input_count = fund_busy_quote(100, &note_counts, &amounts).expect("the quote has no inputs");

    assert!(input_count <= MAX_INPUT_NOTES);
}

#[test]
fn merge_the_surplus_notes_of_a_busy_pool() {
    assert!(fund_busy_quote(24, &[3_072], &[HOLDING]).is_some());
}

#[test]
#[should_panic(expected = "the leases need more notes than a quote can spend")]
fn sell_a_whole_holding_while_thousands_of_leases_are_open() {
    let input_count = fund_busy_quote(2_000, &[3_072], &[HOLDING]);

    assert!(input_count.is_some(), "the leases need more notes than a quote can spend");
}
