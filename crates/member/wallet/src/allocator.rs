//! Reserves an account's notes for concurrent orders, awards and payments. It reads no clock.
//!
//! ```text
//! request ─▶ Uncovered ─▶ Queued ─▶ Granted ─▶ Certified ─▶ ended by the ledger's event, or by `release`
//!                └───────────┴─▶ Insufficient
//! Queued, Granted ──the same, after `retain_commitment`──▶ Suspended ──request──▶ Queued
//! ```
//!
//! A request joins the queues of its assets only once the holding covers it beside those that have joined before.
//! It joins all of them at once, and each queue is served strictly in order, so two requests cannot deadlock.
//! No note has two holders, and every granted note is on the ledger.

mod overtaking;
mod suspension;

use std::{collections::BTreeSet, hash::Hash};

use foldhash::HashMap;
use vireo_protocol::{AssetId, limits::MAX_INPUT_NOTES};

use crate::{
    GroupId, NoteChange,
    pool::{NotePool, Owner, PoolOutcome, Ticket, Waiter},
};

/// An uncovered award leaves this multiple of its amount, of the proceeds that have followed it, to other requests.
///
/// Proceeds arrive a block at a time. Without it, the large awards that wait for a block take all of its proceeds, and
/// each costs many small awards their trades. See `journal/sellout.md`.
const AWARD_PROCEEDS_MULTIPLE: u64 = 15;

/// What a request needs of one asset.
#[derive(Clone, Copy)]
pub struct Need {
    pub asset: AssetId,
    /// The least that the holder's trade or payment spends. The request is insufficient if the account has less.
    pub minimum: u64,
    /// The amount to reserve, or all that the account holds if that is less.
    pub amount: u64,
}

impl Need {
    pub fn new(asset: AssetId, amount: u64) -> Self {
        Self { asset, minimum: amount, amount }
    }
}

/// The account's holding, without its certified trades, is below one of a request's minimums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InsufficientFunds;

/// Names a split in progress, for [`Allocator::cancel_split`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SplitId {
    asset: AssetId,
    index: u64,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Allocation<H> {
    /// `inputs` cover every need of `holder`, until [`Allocator::release`] or until the ledger spends one of them.
    Granted { holder: H, inputs: Vec<GroupId> },
    /// The request has ended: the present holding, without its certified trades, is below one of its minimums. Notes that
    /// are only held cause this for no request but an award: see [`Allocator::request_for_award`].
    Insufficient { holder: H },
    /// The caller must pay `inputs` to the account itself as `amounts`, or else call [`Allocator::cancel_split`].
    Split { id: SplitId, asset: AssetId, inputs: Vec<GroupId>, amounts: Vec<u64> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    /// The holding covers the request only if some other holder does not trade. It delays no other request.
    Uncovered,
    /// It waits for change, for a split or for a release.
    Queued,
    Granted,
    /// It is granted, and [`Allocator::record_certificate`] was called.
    Certified,
    /// It has no notes and waits for none, but its amounts still count as committed.
    Suspended,
}

/// A request's state in one asset.
struct Part {
    need: Need,
    /// [`NotePool::get_credited_total`] at the request's arrival.
    credited_total: u128,
    /// What the part adds to its pool's committed total, unless the request is uncovered.
    committed_amount: u64,
    /// Empty until the part is granted.
    inputs: Vec<GroupId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Ordinary,
    Award,
    Exact,
}

struct Request {
    /// The order of arrival. An award gets a new one with its commitment.
    ticket: Ticket,
    /// The order in the queues, or 0 until it has joined them.
    queue_ticket: Ticket,
    state: RequestState,
    parts: Vec<Part>,
    kind: RequestKind,
    /// See [`Allocator::retain_commitment`].
    is_retained: bool,
}

impl Request {
    fn list_inputs(&self) -> Vec<GroupId> {
        self.parts.iter().flat_map(|part| &part.inputs).copied().collect()
    }

    fn is_award(&self) -> bool {
        self.kind == RequestKind::Award
    }

    fn has_inputs(&self) -> bool {
        matches!(self.state, RequestState::Granted | RequestState::Certified)
    }
}

/// `H` names a holder, which has at most one request at a time.
pub struct Allocator<H> {
    pools: HashMap<AssetId, Box<NotePool<H>>>,
    requests: HashMap<H, Request>,
    /// What each holder has announced that it pays to another account.
    debits: HashMap<H, Need>,
    next_ticket: Ticket,
    /// The pools that [`Allocator::advance`] has yet to serve.
    changed_assets: BTreeSet<AssetId>,
}

impl<H> Default for Allocator<H> {
    fn default() -> Self {
        let (pools, requests, debits, changed_assets) = Default::default();
        Self { pools, requests, debits, next_ticket: 0, changed_assets }
    }
}

impl<H: Copy + Eq + Hash> Allocator<H> {
    /// Applies all the changes of one ledger event. It ends each reservation and each split whose note they spend.
    pub fn apply_changes(&mut self, changes: impl IntoIterator<Item = NoteChange>) {
        let (mut assets, mut holders) = (BTreeSet::new(), Vec::new());
        for change in changes {
            let (NoteChange::Added { asset, .. } | NoteChange::Removed { asset, .. }) = change;
            assets.insert(asset);
            let pool = self.pools.entry(asset).or_default();
            match change {
                NoteChange::Added { group, amount, .. } => pool.notes.insert(group, amount),
                NoteChange::Removed { group, .. } => match pool.notes.remove(group) {
                    Some(Owner::Holder(holder)) => holders.push(holder),
                    Some(Owner::Split(index)) => pool.finish_split(index),
                    None => {}
                },
            }
        }
        assets.into_iter().for_each(|asset| self.update_pool(asset).record_credit());
        holders.dedup();
        for holder in holders {
            // A request that had notes of only some of its assets starts again.
            if self.get_state(holder) == Some(RequestState::Queued) {
                self.requeue_request(holder);
            } else {
                self.release_notes(holder);
            }
        }
    }

    /// Returns the total of the account's notes of `asset`, free or reserved.
    pub fn get_total(&self, asset: &AssetId) -> u128 {
        self.pools.get(asset).map_or(0, |pool| pool.notes.get_total())
    }

    /// Returns the total without the minimums of certified reservations. A quote requires its amount of this.
    pub fn get_uncertified_total(&self, asset: &AssetId) -> u128 {
        self.pools.get(asset).map_or(0, |pool| pool.get_uncertified_total())
    }

    /// Returns the total without the amounts of all queued, granted and certified requests.
    ///
    /// No certificate can change whether an amount up to this is sufficient.
    pub fn get_uncommitted_total(&self, asset: &AssetId) -> u128 {
        self.pools.get(asset).map_or(0, |pool| pool.get_uncommitted_total())
    }

    /// Returns the total of `asset` that [`Allocator::announce_debit`] has recorded.
    pub fn get_debit_total(&self, asset: &AssetId) -> u128 {
        self.pools.get(asset).map_or(0, |pool| pool.debit_total)
    }

    /// Records that `holder` is about to pay `need` to another account, until [`Allocator::release`]. It reserves nothing.
    pub fn announce_debit(&mut self, holder: H, need: Need) {
        self.release(holder);
        self.pools.entry(need.asset).or_default().debit_total += u128::from(need.amount);
        self.debits.insert(holder, need);
    }

    /// Returns the amount of `asset` that is in reserved notes, and the number of all its notes.
    pub fn get_usage(&self, asset: &AssetId) -> (u128, usize) {
        let notes = self.pools.get(asset).map(|pool| &pool.notes);
        notes.map_or((0, 0), |notes| (notes.get_total() - notes.get_free_total(), notes.get_count()))
    }

    /// Starts a request, which [`Allocator::advance`] answers, in place of any request or reservation of `holder`.
    ///
    /// `needs` must be non-empty, with distinct assets. After an error, `holder` has nothing.
    pub fn request(&mut self, holder: H, needs: &[Need]) -> Result<(), InsufficientFunds> {
        self.start_request(holder, needs, RequestKind::Ordinary)
    }

    /// Is [`Allocator::request`] for an award, whose order has other quotes if it is insufficient.
    ///
    /// While it is uncovered and an earlier request remains, it takes later proceeds only if it is small beside them.
    /// Behind another uncovered award, it is also insufficient once trades have spent what it needs of the holding at its
    /// arrival, and other awards have the later proceeds. Awards that outrun their proceeds would otherwise queue without bound.
    pub fn request_for_award(&mut self, holder: H, needs: &[Need]) -> Result<(), InsufficientFunds> {
        self.start_request(holder, needs, RequestKind::Award)
    }

    /// Is [`Allocator::request`] for notes without change, which leave the rest of the holding free. It can cost a split.
    pub fn request_exact_notes(&mut self, holder: H, needs: &[Need]) -> Result<(), InsufficientFunds> {
        self.start_request(holder, needs, RequestKind::Exact)
    }

    fn start_request(
        &mut self,
        holder: H,
        needs: &[Need],
        kind: RequestKind,
    ) -> Result<(), InsufficientFunds> {
        let retained_ticket = self.remove_request(holder).and_then(|request| request.get_retained_ticket());
        // An authorization needs an input of each asset that it delivers, even for an amount of zero.
        if needs.iter().any(|need| self.get_uncertified_total(&need.asset) < need.minimum.max(1).into()) {
            return Err(InsufficientFunds);
        }
        let ticket = retained_ticket.unwrap_or_else(|| self.take_ticket());
        self.insert_request(holder, ticket, needs, kind);
        if retained_ticket.is_some() {
            self.enqueue_request(holder);
        }
        Ok(())
    }

    /// Grants exactly `inputs` to `holder`, in place of any request or reservation that it has, without an [`Allocation`].
    ///
    /// Returns false, and leaves `holder` with nothing, unless `inputs` are unspent, free, only of the assets of
    /// `needs`, and cover them. A need with an amount of 0 requires only some input of its asset.
    pub fn restore_reservation(&mut self, holder: H, needs: &[Need], inputs: &[GroupId]) -> bool {
        self.remove_request(holder);
        let find_part = |need: &Need| {
            let pool = self.pools.get(&need.asset)?;
            let inputs: Vec<_> = inputs.iter().copied().filter(|group| pool.notes.is_free(group)).collect();
            let committed_amount = pool.cap_amount(need.amount).max(need.minimum);
            (!inputs.is_empty() && pool.notes.sum_amounts(&inputs) >= committed_amount.into())
                .then_some(Part { need: *need, credited_total: 0, committed_amount, inputs })
        };
        let Some(parts) = needs.iter().map(find_part).collect() else { return false };
        let request = Request {
            ticket: self.take_ticket(),
            queue_ticket: 0,
            state: RequestState::Granted,
            parts,
            kind: RequestKind::Ordinary,
            is_retained: false,
        };
        if request.list_inputs().len() != inputs.len() {
            return false;
        }
        for part in &request.parts {
            let pool = self.update_pool(part.need.asset);
            pool.add_commitment(request.ticket, holder, part.committed_amount, false);
            pool.notes.hold(&part.inputs, Owner::Holder(holder));
        }
        self.requests.insert(holder, request);
        true
    }

    /// Returns `None` if `holder` has no request or a suspended one, as after the ledger has spent one of its notes.
    ///
    /// A new request is [`RequestState::Uncovered`] until the next [`Allocator::advance`].
    pub fn get_state(&self, holder: H) -> Option<RequestState> {
        self.requests
            .get(&holder)
            .map(|request| request.state)
            .filter(|state| *state != RequestState::Suspended)
    }

    /// Returns the notes of `holder`, if it is granted or certified. They are all unspent.
    pub fn list_inputs(&self, holder: H) -> Option<Vec<GroupId>> {
        self.requests.get(&holder).filter(|request| request.has_inputs()).map(Request::list_inputs)
    }

    /// Adds the smallest surplus notes of its assets to those of the granted `holder`, and returns them.
    ///
    /// It adds [`MAX_INPUT_NOTES`] at most. A holder that creates many notes for each input thus keeps their count bounded.
    pub fn add_surplus_notes(&mut self, holder: H) -> Vec<GroupId> {
        let mut added_inputs = Vec::new();
        let request = self.requests.get_mut(&holder).filter(|request| request.has_inputs());
        for part in request.into_iter().flat_map(|request| &mut request.parts) {
            let pool = self.pools.entry(part.need.asset).or_default();
            let inputs = pool.hold_surplus_notes(holder, MAX_INPUT_NOTES - added_inputs.len());
            part.inputs.extend(&inputs);
            added_inputs.extend(inputs);
        }
        added_inputs
    }

    /// Records that a trade on the notes of the granted `holder` has a verified certificate.
    ///
    /// Its minimums then count as spent, which can make other requests insufficient before the ledger's event does.
    pub fn record_certificate(&mut self, holder: H) {
        self.replace_state(holder, RequestState::Granted, RequestState::Certified);
    }

    /// Reverses [`Allocator::record_certificate`], for a holder that keeps its notes after its trade has failed.
    pub fn withdraw_certificate(&mut self, holder: H) {
        self.replace_state(holder, RequestState::Certified, RequestState::Granted);
    }

    /// Returns the holders in the state [`RequestState::Granted`] that have notes of `asset`, oldest first.
    pub fn list_uncertified_holders(&self, asset: &AssetId) -> impl Iterator<Item = H> {
        let holders = self.pools.get(asset).into_iter().flat_map(|pool| pool.list_committed_holders());
        holders.filter(|holder| self.get_state(*holder) == Some(RequestState::Granted))
    }

    /// Ends the request or the reservation of `holder`, and its debit, if it has one. A retained commitment stays.
    pub fn release(&mut self, holder: H) {
        self.release_notes(holder);
        if let Some(need) = self.debits.remove(&holder) {
            self.pools.entry(need.asset).or_default().debit_total -= u128::from(need.amount);
        }
    }

    /// Sets whether submissions that the allocator does not know may be about to spend the account's present notes.
    ///
    /// No request is granted such a note: a split replaces it first, or else the ledger shows it as spent.
    pub fn set_notes_suspect(&mut self, is_suspect: bool) {
        for asset in Vec::from_iter(self.pools.keys().copied()) {
            self.update_pool(asset).notes.set_suspect(is_suspect);
        }
    }

    /// Frees the inputs of a split that the ledger can no longer execute. It does nothing after the split's event.
    pub fn cancel_split(&mut self, id: SplitId) {
        self.update_pool(id.asset).finish_split(id.index);
    }

    /// Serves the requests that the changes since the last call allow.
    pub fn advance(&mut self) -> Vec<Allocation<H>> {
        let (mut allocations, mut outcomes) = (Vec::new(), Vec::new());
        while let Some(&asset) = self.changed_assets.first() {
            self.admit_requests(asset, &mut allocations);
            self.changed_assets.remove(&asset);
            self.pools.entry(asset).or_default().serve_waiters(&mut outcomes);
            allocations.extend(outcomes.drain(..).filter_map(|outcome| self.apply_outcome(asset, outcome)));
        }
        allocations
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }

    fn update_pool(&mut self, asset: AssetId) -> &mut NotePool<H> {
        self.changed_assets.insert(asset);
        self.pools.entry(asset).or_default()
    }

    fn insert_request(&mut self, holder: H, ticket: Ticket, needs: &[Need], kind: RequestKind) {
        let create_part = |&need: &Need| {
            let (pool, minimum) = (self.update_pool(need.asset), need.minimum.max(1));
            pool.uncovered_holders.insert(ticket, holder);
            let need = Need { minimum, amount: need.amount.max(minimum), ..need };
            Part { need, credited_total: pool.get_credited_total(), committed_amount: 0, inputs: Vec::new() }
        };
        let (parts, state) = (needs.iter().map(create_part).collect(), RequestState::Uncovered);
        self.requests
            .insert(holder, Request { ticket, queue_ticket: 0, state, parts, kind, is_retained: false });
    }

    fn remove_request(&mut self, holder: H) -> Option<Request> {
        self.withdraw_certificate(holder);
        let request = self.requests.remove(&holder)?;
        for part in &request.parts {
            let pool = self.update_pool(part.need.asset);
            pool.remove_waiter(request.queue_ticket);
            pool.remove_request(request.ticket, part.committed_amount, request.is_award());
            pool.notes.release(&part.inputs);
        }
        Some(request)
    }

    /// Moves `holder` between the states `Granted` and `Certified`.
    fn replace_state(&mut self, holder: H, old_state: RequestState, new_state: RequestState) {
        let Some(request) = self.requests.get_mut(&holder).filter(|request| request.state == old_state)
        else {
            return;
        };
        request.state = new_state;
        for Part { need, .. } in &request.parts {
            self.changed_assets.insert(need.asset);
            let pool = self.pools.entry(need.asset).or_default();
            pool.set_certified(need.minimum, new_state == RequestState::Certified);
        }
    }

    /// Queues or ends the uncovered requests for `asset` that can be, oldest first.
    fn admit_requests(&mut self, asset: AssetId, allocations: &mut Vec<Allocation<H>>) {
        let mut has_waiting_award = false;
        for holder in self.pools.entry(asset).or_default().take_unchecked_holders() {
            let Request { ticket, parts, kind, .. } = &self.requests[&holder];
            let is_award = *kind == RequestKind::Award;
            let proceeds_multiple = if is_award { AWARD_PROCEEDS_MULTIPLE } else { 0 };
            let list_parts = || parts.iter().map(|part| (part, &self.pools[&part.need.asset]));
            let is_insufficient = list_parts().any(|(Part { need, credited_total, .. }, pool)| {
                let is_backlogged = is_award && has_waiting_award && need.asset == asset;
                pool.get_uncertified_total() < need.minimum.into()
                    || (is_backlogged && pool.is_sold_out(need.minimum, *credited_total))
            });
            let is_admitted = list_parts().all(|(Part { need, credited_total, .. }, pool)| {
                let later_proceeds = pool.get_credited_total() - credited_total;
                let margin = later_proceeds.min(u128::from(need.amount) * u128::from(proceeds_multiple));
                // Without the second case, later requests that never trade could overtake it for ever.
                pool.is_covered(need, margin) || !pool.has_commitment_before(*ticket)
            });
            if is_insufficient {
                allocations.push(self.refuse_request(holder));
            } else if is_admitted {
                self.enqueue_request(holder);
            } else {
                has_waiting_award |= is_award;
            }
        }
    }

    fn refuse_request(&mut self, holder: H) -> Allocation<H> {
        self.drop_commitment(holder);
        self.release(holder);
        Allocation::Insufficient { holder }
    }

    fn enqueue_request(&mut self, holder: H) {
        let award_ticket = self.take_ticket();
        let request = self.requests.get_mut(&holder).expect("an uncovered holder has a request");
        let (arrival_ticket, is_award) = (request.ticket, request.is_award());
        if is_award {
            // Uncovered awards would otherwise be queued one at a time, each after the trade of the previous one.
            request.ticket = award_ticket;
        }
        for Part { need, committed_amount, .. } in &mut request.parts {
            let pool = self.pools.entry(need.asset).or_default();
            pool.uncovered_holders.remove(&arrival_ticket);
            *committed_amount = pool.compute_commitment(need);
            pool.add_commitment(request.ticket, holder, *committed_amount, is_award);
        }
        self.add_waiters(holder);
    }

    /// Puts the committed request of `holder`, which has no notes, at the end of the queues of its assets.
    fn add_waiters(&mut self, holder: H) {
        let ticket = self.take_ticket();
        let request = self.requests.get_mut(&holder).expect("a committed holder has a request");
        let asset_count = request.parts.len();
        for Part { need, .. } in &request.parts {
            self.changed_assets.insert(need.asset);
            let pool = self.pools.entry(need.asset).or_default();
            let waiter = Waiter {
                holder,
                minimum: need.minimum,
                amount: need.amount,
                is_exact: request.kind == RequestKind::Exact,
                max_input_count: (MAX_INPUT_NOTES / asset_count).max(1),
            };
            pool.add_waiter(ticket, waiter);
        }
        (request.queue_ticket, request.state) = (ticket, RequestState::Queued);
    }

    fn apply_outcome(&mut self, asset: AssetId, outcome: PoolOutcome<H>) -> Option<Allocation<H>> {
        match outcome {
            PoolOutcome::Granted(holder, inputs) => {
                let request = self.requests.get_mut(&holder)?;
                request.parts.iter_mut().find(|part| part.need.asset == asset)?.inputs = inputs;
                request.parts.iter().all(|part| !part.inputs.is_empty()).then(|| {
                    request.state = RequestState::Granted;
                    Allocation::Granted { holder, inputs: request.list_inputs() }
                })
            }
            PoolOutcome::Insufficient(holder) => Some(self.refuse_request(holder)),
            PoolOutcome::Split { index, inputs, amounts } => {
                Some(Allocation::Split { id: SplitId { asset, index }, asset, inputs, amounts })
            }
        }
    }
}
