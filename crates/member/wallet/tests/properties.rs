//! Random requests of up to three assets compete for few notes, some of them very large or very many.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_market::MAX_AMOUNT;
use vireo_protocol::{
    AssetId,
    limits::{MAX_INPUT_NOTES, MAX_OUTPUTS_PER_PAYMENT},
};
use vireo_wallet::{Allocation, Allocator, GroupId, Need, NoteChange, SplitId};

const ASSETS: [AssetId; 3] = [AssetId([0; 16]), AssetId([1; 16]), AssetId([2; 16])];

/// An account with a ledger that checks each allocation.
struct Model {
    seed: u64,
    rng: ChaCha12Rng,
    allocator: Allocator<u32>,
    notes: BTreeMap<GroupId, (AssetId, u64)>,
    next_group: GroupId,
    reserved_groups: BTreeSet<GroupId>,
    /// What trades have spent of each asset so far, certified ones included.
    outflows: BTreeMap<AssetId, u128>,
    /// Each need with the outflow beyond which the holding at its arrival lacks its minimum.
    waiting_needs: BTreeMap<u32, Vec<(Need, u128)>>,
    /// The needs and inputs of each holder, and whether it is certified.
    grants: BTreeMap<u32, (Vec<Need>, Vec<GroupId>, bool)>,
    splits: Vec<(SplitId, AssetId, Vec<GroupId>, Vec<u64>)>,
    insufficient_count: usize,
    /// Whether some orders need exact notes, and some awards overtake orders.
    has_starved_awards: bool,
}

impl Model {
    fn new(seed: u64, holding: u64, note_counts: [u64; 3]) -> Self {
        let (allocator, notes, reserved_groups, waiting_needs, grants, splits) = Default::default();
        let (rng, outflows) = (ChaCha12Rng::seed_from_u64(seed), ASSETS.map(|asset| (asset, 0)).into());
        let mut model = Self {
            seed,
            rng,
            allocator,
            notes,
            next_group: 0,
            reserved_groups,
            outflows,
            waiting_needs,
            grants,
            splits,
            insufficient_count: 0,
            has_starved_awards: false,
        };
        for (asset, count) in ASSETS.into_iter().zip(note_counts) {
            model.apply_event(&[], vec![(asset, holding / count); count as usize]);
        }
        model
    }

    fn apply_event(&mut self, inputs: &[GroupId], outputs: Vec<(AssetId, u64)>) {
        let mut changes = Vec::new();
        for &group in inputs {
            changes.push(NoteChange::Removed { asset: self.notes.remove(&group).unwrap().0, group });
        }
        for (asset, amount) in outputs {
            self.next_group += 1;
            self.notes.insert(self.next_group, (asset, amount));
            changes.push(NoteChange::Added { asset, group: self.next_group, amount });
        }
        self.allocator.apply_changes(changes);
    }

    fn sum_inputs(&self, inputs: &[GroupId], asset: AssetId) -> u64 {
        inputs.iter().map(|group| self.notes[group]).filter(|note| note.0 == asset).map(|note| note.1).sum()
    }

    /// Returns the total of the notes of `asset`, less what certified trades are about to spend.
    fn sum_uncertified_notes(&self, asset: AssetId) -> u128 {
        let notes = self.notes.values().filter(|note| note.0 == asset);
        let certified_needs = self.grants.values().filter(|grant| grant.2).flat_map(|grant| &grant.0);
        let minimums =
            certified_needs.filter(|need| need.asset == asset).map(|need| u128::from(need.minimum));
        notes.map(|note| u128::from(note.1)).sum::<u128>() - minimums.sum::<u128>()
    }

    fn add_request(&mut self, holder: u32, max_amount: u64) {
        let first_index = self.rng.random_range(0..3);
        let assets = &ASSETS[first_index..=self.rng.random_range(first_index..3)];
        let create_need = |&asset| {
            let amount = 1 + (max_amount >> self.rng.random_range(0..10));
            Need { asset, minimum: amount - amount / 10 * self.rng.random_range(0..2), amount }
        };
        let needs = assets.iter().map(create_need).collect();
        self.start_request(holder, needs);
    }

    fn start_request(&mut self, holder: u32, needs: Vec<Need>) {
        let request = match holder % 8 {
            0 if self.has_starved_awards => Allocator::request_exact_notes,
            0 | 2 | 4 | 6 => Allocator::request,
            _ => Allocator::request_for_award,
        };
        if request(&mut self.allocator, holder, &needs).is_ok() {
            let add_bound = |need: Need| {
                let total = self.allocator.get_uncertified_total(&need.asset);
                (need, self.outflows[&need.asset] + total - u128::from(need.minimum))
            };
            self.waiting_needs.insert(holder, needs.into_iter().map(add_bound).collect());
            if self.has_starved_awards && holder.is_multiple_of(2) {
                self.allocator.retain_commitment(holder);
            }
        }
    }

    /// Ends some splits and reservations. With `has_proceeds`, each trade returns what it spends as another note.
    fn run_step(&mut self, trade_probability: f64, has_proceeds: bool) {
        let splits: Vec<_> = self.splits.extract_if(.., |_| self.rng.random_bool(0.3)).collect();
        for (id, asset, inputs, amounts) in splits {
            inputs.iter().for_each(|group| _ = self.reserved_groups.remove(group));
            if self.rng.random_bool(0.8) {
                self.apply_event(&inputs, amounts.into_iter().map(|amount| (asset, amount)).collect());
            }
            self.allocator.cancel_split(id);
        }
        let grants: Vec<_> = self.grants.extract_if(.., |_, _| self.rng.random_bool(0.4)).collect();
        for (holder, (needs, inputs, is_certified)) in grants {
            if !is_certified && self.rng.random_bool(trade_probability) {
                needs.iter().for_each(|need| {
                    *self.outflows.entry(need.asset).or_default() += u128::from(need.minimum)
                });
                self.allocator.record_certificate(holder);
                self.grants.insert(holder, (needs, inputs, true));
                continue;
            }
            inputs.iter().for_each(|group| _ = self.reserved_groups.remove(group));
            if is_certified {
                let compute_change =
                    |need: &Need| (need.asset, self.sum_inputs(&inputs, need.asset) - need.minimum);
                self.apply_event(&inputs, needs.iter().map(compute_change).collect());
                let proceeds = needs.iter().filter(|_| has_proceeds).map(|need| (need.asset, need.minimum));
                self.apply_event(&[], proceeds.collect());
            }
            self.allocator.release(holder);
            // An order that has yielded its notes asks for others.
            if self.has_starved_awards
                && holder.is_multiple_of(4)
                && !is_certified
                && self.rng.random_bool(0.5)
            {
                self.start_request(holder, needs);
            } else {
                self.allocator.drop_commitment(holder);
            }
        }
        if self.has_starved_awards
            && let Some((&holder, needs)) = self.waiting_needs.iter().find(|(holder, _)| *holder % 16 == 1)
        {
            self.allocator.overtake_holders(needs[0].0.asset, &[holder], |other| other.is_multiple_of(2));
        }
        self.allocator.advance().into_iter().for_each(|allocation| self.check_allocation(allocation));
    }

    fn reserve_inputs(&mut self, inputs: &[GroupId]) {
        assert!((1..=MAX_INPUT_NOTES).contains(&inputs.len()), "seed {}", self.seed);
        assert!(
            inputs.iter().all(|group| self.reserved_groups.insert(*group)),
            "seed {} reserves a note twice",
            self.seed
        );
    }

    fn check_allocation(&mut self, allocation: Allocation<u32>) {
        let seed = self.seed;
        match allocation {
            Allocation::Granted { holder, inputs } => {
                self.reserve_inputs(&inputs);
                let needs: Vec<_> =
                    self.waiting_needs.remove(&holder).unwrap().iter().map(|(need, _)| *need).collect();
                for need in &needs {
                    // Only a request that the holding at its arrival no longer covers may get less than its amount.
                    let is_ample = self.outflows[&need.asset] == 0
                        && self.allocator.get_total(&need.asset) >= need.amount.into();
                    let expected = if is_ample { need.amount } else { need.minimum };
                    assert!(self.sum_inputs(&inputs, need.asset) >= expected, "seed {seed}");
                }
                self.grants.insert(holder, (needs, inputs, false));
            }
            Allocation::Split { id, asset, inputs, amounts } => {
                self.reserve_inputs(&inputs);
                assert!((1..=MAX_OUTPUTS_PER_PAYMENT).contains(&amounts.len()), "seed {seed}");
                assert_eq!(amounts.iter().sum::<u64>(), self.sum_inputs(&inputs, asset), "seed {seed}");
                self.splits.push((id, asset, inputs, amounts));
            }
            Allocation::Insufficient { holder } => {
                let needs = self.waiting_needs.remove(&holder).unwrap();
                let is_award = !holder.is_multiple_of(2);
                let is_spent = needs.iter().any(|(need, bound)| {
                    self.sum_uncertified_notes(need.asset) < need.minimum.into()
                        || (is_award && self.outflows[&need.asset] > *bound)
                });
                assert!(is_spent, "holder {holder} is funded, with seed {seed}");
                self.insufficient_count += 1;
            }
        }
    }

    /// Fails on a deadlock, and on a cycle of merges and splits.
    fn run_until_idle(&mut self, trade_probability: f64, has_proceeds: bool) {
        for _ in 0..5_000 {
            self.run_step(trade_probability, has_proceeds);
            if self.waiting_needs.is_empty() && self.grants.is_empty() && self.splits.is_empty() {
                for asset in &ASSETS {
                    assert_eq!(self.allocator.get_uncommitted_total(asset), self.allocator.get_total(asset));
                    assert_eq!(self.allocator.get_usage(asset).0, 0);
                }
                return;
            }
        }
        panic!("{} requests starve with seed {}", self.waiting_needs.len(), self.seed);
    }
}

#[test]
fn answer_every_request_with_exclusive_and_sufficient_notes_or_a_justified_shortfall() {
    let mut insufficient_count = 0;
    for seed in 0..270 {
        let holding = [3_000, MAX_AMOUNT][seed as usize % 2];
        let (trade_probability, has_proceeds) = [(0.0, false), (0.5, false), (0.9, true)][seed as usize % 3];
        let mut model = Model::new(seed, holding, [1, 5, 1_500]);
        model.has_starved_awards = seed >= 180;
        let max_amount = holding / [2, 8, 64][seed as usize / 6 % 3];
        for holder in 0..100 {
            model.add_request(holder, max_amount);
            if model.rng.random_bool(0.3) {
                model.run_step(trade_probability, has_proceeds);
            }
        }
        model.run_until_idle(trade_probability, has_proceeds);
        insufficient_count += model.insufficient_count;
    }
    assert!(insufficient_count > 0);
}

#[test]
fn stop_merging_and_splitting_while_the_other_holders_keep_their_notes() {
    let mut model = Model::new(0, 3_000_000, [1, 1, 3_000]);
    // With this many holders, the target size is below 1/1,024 of the waiter's amount.
    for holder in 0..1_000 {
        model.allocator.request(holder, &[Need::new(ASSETS[2], 1)]).unwrap();
    }
    assert_eq!(model.allocator.advance().len(), 1_000);
    let need = Need::new(ASSETS[2], 1_900_000);
    model.allocator.request(1_000, &[need]).unwrap();
    model.waiting_needs.insert(1_000, vec![(need, 0)]);

    for _ in 0..100 {
        model.run_step(0.0, false);
    }

    assert_eq!((model.waiting_needs.len(), model.splits.len()), (0, 0));
}

#[test]
fn bound_the_number_of_notes_in_a_steady_flow() {
    for seed in 0..5 {
        let mut model = Model::new(seed, 1 << 40, [1, 5, 1_500]);
        for holder in 0..3_000 {
            model.add_request(holder, 1 << 34);
            model.run_step(0.9, true);
        }
        for asset in &ASSETS {
            let (_, note_count) = model.allocator.get_usage(asset);
            assert!(note_count < 250, "seed {seed} ends with {note_count} notes");
        }
        model.run_until_idle(0.9, true);
    }
}
