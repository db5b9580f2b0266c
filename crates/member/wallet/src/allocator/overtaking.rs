//! Serves requests that have waited too long before holders that can keep their notes for an unbounded time.

use std::hash::Hash;

use vireo_protocol::AssetId;

use super::{Allocator, RequestState};

impl<H: Copy + Eq + Hash> Allocator<H> {
    /// Queues `starved_holders` before each waiting request for `asset` that `is_overtaken` selects.
    ///
    /// Returns the selected, granted holders that must also release their notes. Those are none if the free notes suffice,
    /// and only those with change if the holding covers all requests together.
    pub fn overtake_holders(
        &mut self,
        asset: AssetId,
        starved_holders: &[H],
        is_overtaken: impl Fn(&H) -> bool,
    ) -> Vec<H> {
        let mut holders =
            Vec::from_iter(self.update_pool(asset).list_committed_holders().filter(is_overtaken));
        if holders.is_empty() {
            return holders;
        }
        for &holder in starved_holders {
            if self.get_state(holder) == Some(RequestState::Uncovered) {
                self.enqueue_request(holder);
            }
        }
        let tickets =
            starved_holders.iter().filter_map(|holder| Some(self.requests.get(holder)?.queue_ticket));
        let Some(last_ticket) = tickets.max() else { return Vec::new() };
        let is_queued = |holder: &mut H| self.requests[holder].state == RequestState::Queued;
        let mut waiters = Vec::from_iter(holders.extract_if(.., is_queued));
        waiters.sort_by_key(|holder| self.requests[holder].queue_ticket);
        // All of them start again, so that they keep their order.
        if waiters.first().is_some_and(|holder| self.requests[holder].queue_ticket < last_ticket) {
            waiters.into_iter().for_each(|holder| self.requeue_request(holder));
        }
        let pool = &self.pools[&asset];
        let is_blocked = pool.sum_waiting_amounts(last_ticket) > pool.notes.get_free_total();
        holders.retain(|holder| {
            let request = &self.requests[holder];
            let mut parts = request.parts.iter().filter(|part| part.need.asset == asset);
            let has_change = parts.any(|part| pool.notes.sum_amounts(&part.inputs) > part.need.amount.into());
            is_blocked && request.state == RequestState::Granted && (has_change || !pool.covers_commitments())
        });
        holders
    }
}
