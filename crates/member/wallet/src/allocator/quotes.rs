//! Funds a dealer's quotes. Until a quote is matched, its amount affects nothing but its own inputs.

use std::hash::Hash;

use vireo_protocol::{AssetId, limits::MAX_INPUT_NOTES};

use super::{Allocation, Allocator, Need, Reservation, Shortfall};
use crate::{GroupId, pool::LeaseRequest};

/// Leases end at multiples of this time, so that one timer ends many.
const LEASE_END_INTERVAL_MS: u64 = 40;
/// How often a quote checks whether its lease has notes.
const LEASE_POLL_MS: u64 = 5;

/// Names a lease of [`Allocator::lease_notes`].
#[derive(Clone, Copy)]
pub struct LeaseId {
    end_ms: u64,
    ticket: u64,
    seed: u64,
}

fn get_max_input_count(asset_count: usize) -> usize {
    (MAX_INPUT_NOTES / asset_count.max(1)).max(1)
}

impl<H: Copy + Ord + Hash> Allocator<H> {
    /// Leases a note of each of the distinct `assets` for at least `duration_ms`. `seed` must be secret and random.
    ///
    /// The caller must lease for every answer, also a decline. Only the release of a matched quote ends a lease early.
    pub fn lease_notes(&mut self, now_ms: u64, assets: &[AssetId], duration_ms: u64, seed: u64) -> LeaseId {
        let (ticket, end_ms) =
            (self.next_ticket, (now_ms + duration_ms).next_multiple_of(LEASE_END_INTERVAL_MS));
        self.next_ticket += 1;
        let (wait_end_ms, max_input_count) = (now_ms + duration_ms / 2, get_max_input_count(assets.len()));
        let request = LeaseRequest { ticket, since_ms: now_ms, wait_end_ms, max_input_count, seed };
        assets.iter().for_each(|asset| self.update_pool(*asset, |pool| pool.add_lease(request)));
        self.leases.insert((end_ms, ticket), assets.to_vec());
        LeaseId { end_ms, ticket, seed }
    }

    /// Merges the surplus notes of `asset` for up to `duration_ms`, as a lease would, for an answer that leases none.
    pub fn request_merge(&mut self, now_ms: u64, asset: AssetId, duration_ms: u64) {
        self.update_pool(asset, |pool| pool.request_merge(now_ms + duration_ms));
    }

    /// Like [`Self::request`], but the inputs start with the notes of `lease`, and are held only once they are matched.
    pub fn request_on_lease(&mut self, holder: H, needs: &[Need], lease: LeaseId) -> Result<(), Shortfall> {
        self.release(holder);
        let parts = self.check_needs(needs)?.into_iter().map(|need| (need, Vec::new())).collect();
        self.reservations
            .insert(holder, Reservation { lease: Some(lease), ..Reservation::new(lease.ticket, parts) });
        self.due_quotes.insert((0, holder));
        Ok(())
    }

    /// Makes the quote `holder`, which repeats a match whose notes were spent, wait for new notes of exactly its amounts.
    ///
    /// No other holder gets those notes until [`Self::release`].
    pub fn request_exclusive_notes(&mut self, holder: H) {
        let Some(reservation) = self.reservations.get_mut(&holder) else { return };
        let Some(lease) = reservation.lease.filter(|_| !reservation.is_exclusive) else { return };
        reservation.is_exclusive = true;
        reservation.parts.iter_mut().for_each(|(_, inputs)| inputs.clear());
        for (need, _) in reservation.parts.clone() {
            self.update_pool(need.asset, |pool| pool.request_exclusive_note(lease.ticket, need.amount));
        }
        self.end_lease(lease);
        self.due_quotes.insert((0, holder));
    }

    /// Returns whether `holder` lacks one of its exclusive notes, although the account holds enough of each asset.
    pub fn is_waiting_for_exclusive_notes(&self, holder: H) -> bool {
        self.reservations.get(&holder).is_some_and(|Reservation { ticket, parts, is_exclusive, .. }| {
            *is_exclusive
                && parts.iter().all(|(need, _)| self.get_total(&need.asset) >= need.amount.into())
                && parts
                    .iter()
                    .any(|(need, _)| self.pools[&need.asset].find_exclusive_note(*ticket).is_none())
        })
    }

    /// Returns whether the split for each exclusive note of `holder` has started.
    pub fn has_started_exclusive_splits(&self, holder: H) -> bool {
        self.reservations.get(&holder).is_some_and(|Reservation { ticket, parts, .. }| {
            parts.iter().all(|(need, _)| self.pools[&need.asset].has_started_exclusive_split(*ticket))
        })
    }

    /// Withdraws the requests of `holder` for exclusive notes that it lacks, whose splits could spend its inputs.
    pub fn cancel_exclusive_requests(&mut self, holder: H) {
        let Some(Reservation { ticket, parts, .. }) = self.reservations.get(&holder) else { return };
        for (need, _) in parts {
            let pool = self.pools.entry(need.asset).or_default();
            if pool.find_exclusive_note(*ticket).is_none() {
                pool.release_exclusive_note(*ticket);
            }
        }
    }

    /// Returns each need of `holder` that exclusive notes of other quotes restrict, with the total that remains for it.
    pub fn list_restricted_needs(&self, holder: H) -> Vec<(Need, u128)> {
        let Some(Reservation { ticket, parts, .. }) = self.reservations.get(&holder) else {
            return Vec::new();
        };
        let find_restriction = |(need, _): &(Need, _)| {
            let pool = &self.pools[&need.asset];
            let shared_total = pool.compute_shared_total()?;
            pool.find_exclusive_note(*ticket).is_none().then_some((*need, shared_total))
        };
        parts.iter().filter_map(find_restriction).collect()
    }

    pub(super) fn end_lease(&mut self, lease: LeaseId) {
        for asset in self.leases.remove(&(lease.end_ms, lease.ticket)).unwrap_or_default() {
            self.update_pool(asset, |pool| pool.end_lease(lease.ticket));
        }
    }

    pub(super) fn expire_leases(&mut self, now_ms: u64) {
        while let Some(&(end_ms, ticket)) = self.leases.keys().next().filter(|(end_ms, _)| *end_ms <= now_ms)
        {
            self.end_lease(LeaseId { end_ms, ticket, seed: 0 });
        }
    }

    pub(super) fn serve_quotes(&mut self, now_ms: u64, allocations: &mut Vec<Allocation<H>>) {
        while let Some(&(_, holder)) = self.due_quotes.first().filter(|(due_ms, _)| *due_ms <= now_ms) {
            self.due_quotes.pop_first();
            let reservation = self.reservations.get(&holder).filter(|_| self.is_waiting(holder));
            let Some(&Reservation { lease: Some(lease), ref parts, .. }) = reservation else { continue };
            let mut pools = parts.iter().map(|(need, _)| &self.pools[&need.asset]);
            if pools.any(|pool| pool.is_delaying_quote(lease.ticket))
                || self.is_waiting_for_exclusive_notes(holder)
            {
                self.due_quotes.insert((now_ms + LEASE_POLL_MS, holder));
                continue;
            }
            match self.select_quote_inputs(now_ms, holder, lease) {
                Ok(inputs) => allocations.push(Allocation::Granted { holder, inputs }),
                // The quote needs exclusive notes of others, or too many inputs. `share_notes` selects once more.
                Err(Shortfall::Reserved) => {}
                Err(Shortfall::Insufficient) => {
                    self.release(holder);
                    allocations.push(Allocation::Insufficient { holder });
                }
            }
        }
    }

    /// The inputs can be notes that others hold. To wait for those would show a client how its amount compares with the rest.
    pub(super) fn select_quote_inputs(
        &mut self,
        now_ms: u64,
        holder: H,
        LeaseId { ticket, seed, .. }: LeaseId,
    ) -> Result<Vec<GroupId>, Shortfall> {
        let reservation = self.reservations.get_mut(&holder).ok_or(Shortfall::Insufficient)?;
        let mut parts: Vec<_> = reservation.parts.iter().map(|(need, _)| (*need, Vec::new())).collect();
        let (mut unfunded_count, mut available_count) = (parts.len(), MAX_INPUT_NOTES);
        // Each round divides the inputs that remain equally among the assets that have none yet.
        while let Some(max_input_count) = available_count.checked_div(unfunded_count) {
            let previous_count = unfunded_count;
            for (need, inputs) in parts.iter_mut().filter(|(_, inputs)| inputs.is_empty()) {
                let pool = &self.pools[&need.asset];
                let amount = pool.cap_amount(need.amount);
                if amount < need.minimum {
                    return Err(Shortfall::Insufficient);
                }
                *inputs = (pool.find_exclusive_note(ticket).map(|group| vec![group]))
                    .or_else(|| pool.select_quote_inputs(now_ms, (ticket, seed), amount, max_input_count))
                    .or_else(|| pool.notes.select_shared(amount, max_input_count))
                    .unwrap_or_default();
                unfunded_count -= usize::from(!inputs.is_empty());
                available_count = available_count.saturating_sub(inputs.len());
            }
            if unfunded_count == previous_count {
                return Err(Shortfall::Reserved);
            }
        }
        reservation.parts = parts;
        Ok(reservation.list_inputs())
    }
}
