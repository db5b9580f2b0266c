//! Reserves an account's notes for concurrent orders, quotes and payments.

mod quotes;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::Hash,
};

use foldhash::HashMap;
pub use quotes::LeaseId;
use vireo_protocol::{AssetId, limits::MAX_INPUT_NOTES};

use crate::{
    GroupId, NoteChange,
    pool::{HELD_WEIGHT, NotePool, PoolOutcome, SPENDING_WEIGHT, Waiter},
};

/// A request that needs more inputs of one asset waits for a merge, which only the ledger has to verify.
const MAX_INPUTS_PER_ASSET: usize = 64;

/// What a request needs of one asset.
#[derive(Clone, Copy)]
pub struct Need {
    pub asset: AssetId,
    /// The request is insufficient if the account holds less.
    pub minimum: u64,
    /// The amount to reserve, or all that the account holds if that is less.
    pub amount: u64,
}

impl Need {
    pub fn new(asset: AssetId, amount: u64) -> Self {
        Self { asset, minimum: amount, amount }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// The account holds too little.
    Insufficient,
    /// The account holds enough, but other holders are about to spend it.
    Reserved,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Allocation<H> {
    /// `inputs` cover every need of `holder`, until [`Allocator::release`].
    Granted { holder: H, inputs: Vec<GroupId> },
    /// The request has ended, because the account holds less than one of its minimums.
    Insufficient { holder: H },
    /// The caller must pay `inputs` to the account itself as `amounts`: see [`crate::Funds::add_split`].
    Split { asset: AssetId, inputs: Vec<GroupId>, amounts: Vec<u64> },
}

struct Reservation {
    ticket: u64,
    /// Each need with its inputs, which are empty while it waits.
    parts: Vec<(Need, Vec<GroupId>)>,
    /// With a lease, the reservation itself holds its inputs only while it is matched.
    lease: Option<LeaseId>,
    /// Whether a quote on `lease` has requested exclusive notes.
    is_exclusive: bool,
    is_matched: bool,
    has_won: bool,
}

impl Reservation {
    fn new(ticket: u64, parts: Vec<(Need, Vec<GroupId>)>) -> Self {
        Self { ticket, parts, lease: None, is_exclusive: false, is_matched: false, has_won: false }
    }

    fn list_inputs(&self) -> Vec<GroupId> {
        self.parts.iter().flat_map(|(_, inputs)| inputs).copied().collect()
    }
}

fn get_max_input_count(asset_count: usize) -> usize {
    (MAX_INPUT_NOTES / asset_count.max(1)).clamp(2, MAX_INPUTS_PER_ASSET)
}

/// `H` names a holder, which has at most one request or reservation at a time.
pub struct Allocator<H> {
    pools: HashMap<AssetId, Box<NotePool<H>>>,
    reservations: HashMap<H, Reservation>,
    /// The keys of `reservations` that have no lease, and so hold their inputs from the grant.
    unleased_holders: BTreeSet<H>,
    next_ticket: u64,
    /// The pools whose waiters may be servable, each with the time at which to try.
    due_pools: BTreeSet<(u64, AssetId)>,
    /// The assets of each open lease, by its end time and ticket.
    leases: BTreeMap<(u64, u64), Vec<AssetId>>,
    /// The quotes with a lease and without inputs, each with the time at which to try.
    due_quotes: BTreeSet<(u64, H)>,
}

impl<H> Default for Allocator<H> {
    fn default() -> Self {
        Self {
            pools: HashMap::default(),
            reservations: HashMap::default(),
            unleased_holders: BTreeSet::new(),
            next_ticket: 0,
            due_pools: BTreeSet::new(),
            leases: BTreeMap::new(),
            due_quotes: BTreeSet::new(),
        }
    }
}

impl<H: Copy + Ord + Hash> Allocator<H> {
    pub fn apply_change(&mut self, change: NoteChange) {
        match change {
            NoteChange::Added { asset, group, amount } => {
                self.update_pool(asset, |pool| pool.add_note(group, amount))
            }
            NoteChange::Removed { asset, group } => self.update_pool(asset, |pool| pool.remove_note(group)),
        }
    }

    /// Returns the amount of `asset` that is reserved, and the number of its notes.
    pub fn get_usage(&self, asset: &AssetId) -> (u128, usize) {
        let notes = self.pools.get(asset).map(|pool| &pool.notes);
        notes.map_or((0, 0), |notes| (notes.get_total() - notes.get_free_total(), notes.get_count()))
    }

    /// Returns the total of the account's notes of `asset`, free or reserved.
    pub fn get_total(&self, asset: &AssetId) -> u128 {
        self.pools.get(asset).map_or(0, |pool| pool.notes.get_total())
    }

    /// Queues a request, which [`Allocator::advance`] answers, in place of any reservation of `holder`.
    ///
    /// `needs` must be non-empty, with distinct assets.
    pub fn request(&mut self, now_ms: u64, holder: H, needs: &[Need]) -> Result<(), Shortfall> {
        self.release(holder);
        let needs = self.check_needs(needs)?;
        let (ticket, asset_count) = (self.next_ticket, needs.len());
        self.next_ticket += 1;
        for &Need { asset, minimum, amount } in &needs {
            let (max_input_count, may_overtake) = (get_max_input_count(asset_count), asset_count == 1);
            let waiter = Waiter { holder, minimum, amount, max_input_count, may_overtake, since_ms: now_ms };
            self.update_pool(asset, |pool| pool.add_waiter(ticket, waiter));
        }
        let parts = needs.into_iter().map(|need| (need, Vec::new())).collect();
        self.reservations.insert(holder, Reservation::new(ticket, parts));
        self.unleased_holders.insert(holder);
        Ok(())
    }

    /// Reserves exactly `inputs` for `holder`, if they are free and cover `needs`. Returns whether it has.
    pub fn restore_reservation(&mut self, holder: H, needs: &[Need], inputs: &[GroupId]) -> bool {
        self.release(holder);
        let find_part = |need: &Need| {
            let pool = self.pools.get(&need.asset)?;
            let groups: Vec<_> = inputs.iter().copied().filter(|group| pool.notes.is_free(group)).collect();
            let amount = pool.cap_amount(need.amount).max(need.minimum).max(1);
            (pool.notes.sum_amounts(&groups) >= amount.into()).then_some((*need, groups))
        };
        let Some(parts) = needs.iter().map(find_part).collect() else { return false };
        let reservation = Reservation::new(self.next_ticket, parts);
        if reservation.list_inputs().len() != inputs.len() {
            return false;
        }
        self.next_ticket += 1;
        for (need, groups) in &reservation.parts {
            self.update_pool(need.asset, |pool| pool.notes.hold(groups, HELD_WEIGHT));
        }
        self.reservations.insert(holder, reservation);
        self.unleased_holders.insert(holder);
        true
    }

    /// Returns whether `group` is among the notes of `holder`, or is free and no input of a quote.
    pub(crate) fn is_available(&self, holder: H, asset: &AssetId, group: &GroupId) -> bool {
        // A quote on a lease holds its inputs only once it is matched.
        let is_quoted = || {
            self.reservations.len() > self.unleased_holders.len()
                && (self.reservations.values().flat_map(|reservation| &reservation.parts))
                    .any(|(_, inputs)| inputs.contains(group))
        };
        (self.pools.get(asset).is_some_and(|pool| pool.notes.is_free(group)) && !is_quoted())
            || (self.reservations.get(&holder))
                .is_some_and(|reservation| reservation.list_inputs().contains(group))
    }

    /// Adds `group`, if it is free, to the notes of `holder`, which must have no lease and no open request.
    pub fn extend_reservation(&mut self, holder: H, asset: AssetId, group: GroupId) {
        let Some(pool) = self.pools.get_mut(&asset).filter(|pool| pool.notes.is_free(&group)) else { return };
        let reservation = self.reservations.entry(holder).or_insert_with(|| {
            self.next_ticket += 1;
            Reservation::new(self.next_ticket - 1, Vec::new())
        });
        self.unleased_holders.insert(holder);
        reservation.parts.push((Need::new(asset, 0), vec![group]));
        pool.notes.hold(&[group], HELD_WEIGHT + if reservation.is_matched { SPENDING_WEIGHT } else { 0 });
    }

    pub fn is_waiting(&self, holder: H) -> bool {
        let reservation = self.reservations.get(&holder);
        reservation.is_some_and(|reservation| reservation.parts.iter().any(|(_, inputs)| inputs.is_empty()))
    }

    /// Ends the wait of `holder` by granting it notes that others may hold too.
    ///
    /// The ledger spends a note once, so if two of its holders both win, it refuses one and that order is retried.
    pub fn share_notes(&mut self, now_ms: u64, holder: H) -> Result<Vec<GroupId>, Shortfall> {
        let reservation = self.reservations.get_mut(&holder).ok_or(Shortfall::Insufficient)?;
        if let Some(lease) = reservation.lease {
            return self.select_quote_inputs(now_ms, holder, lease).inspect_err(|_| self.release(holder));
        }
        let (ticket, max_input_count) =
            (reservation.ticket, MAX_INPUT_NOTES / reservation.parts.len().max(1));
        let mut result = Ok(());
        for (need, inputs) in &mut reservation.parts {
            let pool = self.pools.entry(need.asset).or_default();
            if !inputs.is_empty() && pool.notes.contains_all(inputs) {
                continue;
            }
            pool.notes.release(&std::mem::take(inputs), HELD_WEIGHT);
            pool.remove_waiter(ticket);
            self.due_pools.insert((0, need.asset));
            let amount = pool.cap_amount(need.amount);
            if amount < need.minimum {
                result = Err(Shortfall::Insufficient);
                break;
            }
            let is_affordable = pool.won_total + u128::from(amount) <= pool.notes.get_total();
            match is_affordable.then(|| pool.notes.hold_shared(amount, max_input_count)).flatten() {
                Some(groups) => *inputs = groups,
                None => result = Err(Shortfall::Reserved),
            }
        }
        let inputs = result.map(|()| reservation.list_inputs());
        if inputs.is_err() {
            self.release(holder);
        }
        inputs
    }

    /// Records that `holder` may be about to spend its notes, so that others prefer to share different ones.
    ///
    /// Its amount stays available to them, since a match with a counterparty that cannot pay spends nothing.
    pub fn record_match(&mut self, holder: H) {
        let Some(reservation) = self.reservations.get_mut(&holder) else { return };
        if !std::mem::replace(&mut reservation.is_matched, true) {
            for (need, inputs) in &reservation.parts {
                self.pools.entry(need.asset).or_default().notes.hold(inputs, SPENDING_WEIGHT);
            }
        }
    }

    /// Returns the holders without a lease that have one of the inputs of the quote `holder`.
    pub fn list_overlapping_holders(&self, holder: H) -> Vec<H> {
        let Some(quote) = self.reservations.get(&holder).filter(|_| !self.unleased_holders.is_empty()) else {
            return Vec::new();
        };
        let inputs = BTreeSet::from_iter(quote.list_inputs());
        let is_overlapping = |other: &H| {
            self.reservations[other]
                .parts
                .iter()
                .flat_map(|(_, groups)| groups)
                .any(|group| inputs.contains(group))
        };
        self.unleased_holders.iter().copied().filter(is_overlapping).collect()
    }

    /// Like [`Self::record_match`], but others can share only what remains without the amount of `holder`.
    pub fn record_win(&mut self, holder: H) {
        self.record_match(holder);
        let Some(reservation) = self.reservations.get_mut(&holder).filter(|reservation| !reservation.has_won)
        else {
            return;
        };
        reservation.has_won = true;
        for (need, _) in &reservation.parts {
            self.pools.entry(need.asset).or_default().won_total += u128::from(need.amount);
        }
    }

    /// Ends the request or the reservation of `holder`, if it has one.
    pub fn release(&mut self, holder: H) {
        let Some(Reservation { ticket, parts, lease, is_exclusive, is_matched, has_won }) =
            self.reservations.remove(&holder)
        else {
            return;
        };
        self.unleased_holders.remove(&holder);
        for (need, _) in parts.iter().filter(|_| is_exclusive) {
            self.update_pool(need.asset, |pool| pool.release_exclusive_note(ticket));
        }
        let weight = match (lease, is_matched) {
            (Some(_), false) => return,
            (Some(lease), true) => {
                self.end_lease(lease);
                SPENDING_WEIGHT
            }
            (None, false) => HELD_WEIGHT,
            (None, true) => HELD_WEIGHT + SPENDING_WEIGHT,
        };
        for (need, inputs) in parts {
            self.update_pool(need.asset, |pool| {
                pool.remove_waiter(ticket);
                pool.notes.release(&inputs, weight);
                pool.won_total -= if has_won { need.amount.into() } else { 0 };
            });
        }
    }

    /// Ends the split of `asset`, whether the ledger has applied it or not.
    pub fn finish_split(&mut self, asset: AssetId) {
        self.update_pool(asset, NotePool::finish_split);
    }

    /// Serves the requests that the changes since the last call allow.
    pub fn advance(&mut self, now_ms: u64) -> Vec<Allocation<H>> {
        let (mut allocations, mut outcomes) = (Vec::new(), Vec::new());
        self.expire_leases(now_ms);
        while let Some(&(_, asset)) = self.due_pools.first().filter(|(due_ms, _)| *due_ms <= now_ms) {
            self.due_pools.pop_first();
            let due_ms = self.pools.entry(asset).or_default().serve_requests(now_ms, &mut outcomes);
            self.due_pools.extend(due_ms.map(|due_ms| (due_ms, asset)));
            for outcome in outcomes.drain(..) {
                allocations.extend(self.apply_outcome(now_ms, asset, outcome));
            }
        }
        self.serve_quotes(now_ms, &mut allocations);
        allocations
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let deadlines_ms = [
            self.due_pools.first().map(|(due_ms, _)| *due_ms),
            self.due_quotes.first().map(|(due_ms, _)| *due_ms),
            self.leases.keys().next().map(|(end_ms, _)| *end_ms),
        ];
        deadlines_ms.into_iter().flatten().min()
    }

    /// Returns `needs` with positive amounts, if the account holds each minimum.
    fn check_needs(&self, needs: &[Need]) -> Result<Vec<Need>, Shortfall> {
        let check_need = |need: &Need| {
            // An authorization needs an input of each asset that it delivers, even for an amount of zero.
            let minimum = need.minimum.max(1);
            (self.get_total(&need.asset) >= minimum.into())
                .then_some(Need { minimum, amount: need.amount.max(minimum), ..*need })
                .ok_or(Shortfall::Insufficient)
        };
        needs.iter().map(check_need).collect()
    }

    fn update_pool(&mut self, asset: AssetId, update: impl FnOnce(&mut NotePool<H>)) {
        let pool = self.pools.entry(asset).or_default();
        update(pool);
        if pool.has_waiters() {
            self.due_pools.insert((0, asset));
        }
    }

    fn apply_outcome(
        &mut self,
        now_ms: u64,
        asset: AssetId,
        outcome: PoolOutcome<H>,
    ) -> Option<Allocation<H>> {
        match outcome {
            PoolOutcome::Granted(holder, groups) => {
                let reservation = self.reservations.get_mut(&holder)?;
                reservation.parts.iter_mut().find(|(need, _)| need.asset == asset)?.1 = groups;
                if reservation.parts.iter().any(|(_, inputs)| inputs.is_empty()) {
                    return None;
                }
                if reservation
                    .parts
                    .iter()
                    .all(|(need, inputs)| self.pools[&need.asset].notes.contains_all(inputs))
                {
                    return Some(Allocation::Granted { holder, inputs: reservation.list_inputs() });
                }
                // A note of one asset was spent by another holder while the request waited for the rest.
                let needs: Vec<_> = reservation.parts.iter().map(|(need, _)| *need).collect();
                self.request(now_ms, holder, &needs).err().map(|_| Allocation::Insufficient { holder })
            }
            PoolOutcome::Insufficient(holder) => {
                self.release(holder);
                Some(Allocation::Insufficient { holder })
            }
            PoolOutcome::Split { inputs, amounts } => Some(Allocation::Split { asset, inputs, amounts }),
        }
    }
}
