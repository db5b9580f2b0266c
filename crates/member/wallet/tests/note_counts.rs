//! Settlement nodes count notes, so the counts must not give amounts away.

use std::collections::{BTreeSet, VecDeque};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_market::{MAX_AMOUNT, MemberRole};
use vireo_protocol::AssetId;
use vireo_wallet::{Allocation, Allocator, GroupId, Need, NoteChange, split_deposit};

const ASSET: AssetId = AssetId([0; 16]);

/// What the ledger shows of one payment or trade.
#[derive(Debug, PartialEq, Eq)]
struct Shape {
    time_ms: u64,
    input_count: usize,
    output_count: usize,
}

#[derive(Default)]
struct Account {
    allocator: Allocator<u32>,
    /// The amount of each note that has existed, by id.
    amounts: Vec<u64>,
}

impl Account {
    fn replace_notes(&mut self, inputs: &[GroupId], amounts: &[u64]) {
        let removed = inputs.iter().map(|&group| NoteChange::Removed { asset: ASSET, group });
        let groups = self.amounts.len() as GroupId..;
        let added = amounts.iter().zip(groups).map(|(&amount, group)| NoteChange::Added {
            asset: ASSET,
            group,
            amount,
        });
        self.allocator.apply_changes(removed.chain(added));
        self.amounts.extend(amounts);
    }
}

#[test]
fn split_every_deposit_exactly_into_the_same_number_of_notes() {
    for role in [MemberRole::Client, MemberRole::Dealer] {
        for asset in ["USD", "US91282CLF67"] {
            let mut note_counts = BTreeSet::new();
            for amount in (0..64).map(|shift| MAX_AMOUNT >> shift) {
                let amounts = split_deposit(role, &asset.parse().unwrap(), amount);
                assert_eq!(amounts.iter().sum::<u64>(), amount);
                note_counts.insert(amounts.len());
            }
            assert_eq!(note_counts.len(), 1, "{role:?} {asset}: {note_counts:?}");
        }
    }
}

#[test]
fn give_a_split_as_many_outputs_whatever_the_holding_and_the_requests() {
    let count_outputs = |holding: u64, max_request: u64| {
        let (mut account, mut rng) = (Account::default(), ChaCha12Rng::seed_from_u64(holding));
        account.replace_notes(&[], &[holding]);
        for holder in 0..5 {
            let need = Need::new(ASSET, rng.random_range(1..=max_request));
            account.allocator.request(holder, &[need]).unwrap();
        }
        match &account.allocator.advance()[..] {
            [Allocation::Split { amounts, .. }] => amounts.len(),
            _ => panic!("expected one split of {holding}"),
        }
    };
    let output_counts: BTreeSet<_> = [5_000, 20_000, 1_000_000, MAX_AMOUNT]
        .into_iter()
        .flat_map(|holding| [1, 30, 1_000].map(|max_request| count_outputs(holding, max_request)))
        .collect();
    assert_eq!(output_counts.len(), 1, "{output_counts:?}");
}

/// Deposits, and then trades bursts of uneven orders, with every amount a multiple of `scale`.
fn list_shapes(seed: u64, scale: u64) -> Vec<Shape> {
    let (mut account, mut rng) = (Account::default(), ChaCha12Rng::seed_from_u64(seed));
    let requests: Vec<u64> =
        (0..200).map(|_| scale * (rng.random_range(1 << 20..1 << 21) << rng.random_range(0..8))).collect();
    let holding = requests.iter().sum::<u64>() / 2 * 3;
    let deposit = split_deposit(MemberRole::Client, &"USD".parse().unwrap(), holding);
    account.replace_notes(&[], &deposit);
    let mut shapes = vec![Shape { time_ms: 0, input_count: 0, output_count: deposit.len() }];
    let (mut holders, mut trades) = (0..requests.len() as u32, VecDeque::new());
    for time_ms in (0..20_000).step_by(10) {
        for holder in holders.by_ref().take(if rng.random_bool(0.2) { 8 } else { 0 }) {
            let need = Need::new(ASSET, requests[holder as usize]);
            account.allocator.request(holder, &[need]).unwrap();
        }
        for allocation in account.allocator.advance() {
            match allocation {
                Allocation::Granted { holder, inputs } => trades.push_back((time_ms + 300, holder, inputs)),
                Allocation::Split { inputs, amounts, .. } => {
                    shapes.push(Shape { time_ms, input_count: inputs.len(), output_count: amounts.len() });
                    account.replace_notes(&inputs, &amounts);
                }
                Allocation::Insufficient { holder } => panic!("holder {holder} is funded"),
            }
        }
        while let Some((_, holder, inputs)) = trades.pop_front_if(|(due_ms, ..)| *due_ms <= time_ms) {
            shapes.push(Shape { time_ms, input_count: inputs.len(), output_count: 1 });
            let total: u64 = inputs.iter().map(|&group| account.amounts[group as usize]).sum();
            account.replace_notes(&inputs, &[total - requests[holder as usize]]);
            account.allocator.release(holder);
        }
    }
    shapes
}

#[test]
fn show_the_same_counts_and_times_at_every_scale_of_amounts() {
    for seed in 0..20 {
        let expected = list_shapes(seed, 1_000);
        assert!(expected.len() > 201, "seed {seed} has no split, or an order without a trade");
        for scale in [37_000, 10_000_000] {
            assert_eq!(list_shapes(seed, scale), expected, "seed {seed}, scale {scale}");
        }
    }
}
