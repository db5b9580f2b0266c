//! Takes a request's notes without its commitment, so that no later request gets its funds meanwhile.

use std::hash::Hash;

use super::{Allocator, Need, Request, RequestKind, RequestState};
use crate::pool::Ticket;

impl Request {
    /// Returns its order of arrival, if it has a commitment that outlasts its notes.
    pub(super) fn get_retained_ticket(&self) -> Option<Ticket> {
        (self.is_retained && self.state != RequestState::Uncovered).then_some(self.ticket)
    }
}

impl<H: Copy + Eq + Hash> Allocator<H> {
    /// Makes the commitment of the present request of `holder` outlast a release and the spending of its notes, until
    /// [`Allocator::drop_commitment`]. The holder's next request then joins the queues at once.
    pub fn retain_commitment(&mut self, holder: H) {
        self.requests.entry(holder).and_modify(|request| request.is_retained = true);
    }

    /// Gives `holder` a retained commitment without notes, if it has no request and the uncommitted totals cover `needs`.
    pub fn restore_commitment(&mut self, holder: H, needs: &[Need]) {
        let is_covered =
            |need: &Need| self.pools.get(&need.asset).is_some_and(|pool| pool.is_covered(need, 0));
        if self.requests.contains_key(&holder) || !needs.iter().all(is_covered) {
            return;
        }
        let ticket = self.take_ticket();
        self.insert_request(holder, ticket, needs, RequestKind::Ordinary);
        self.enqueue_request(holder);
        self.retain_commitment(holder);
        self.suspend_request(holder);
    }

    /// Reverses [`Allocator::retain_commitment`]. A holder that has notes keeps them.
    pub fn drop_commitment(&mut self, holder: H) {
        let Some(request) = self.requests.get_mut(&holder) else { return };
        request.is_retained = false;
        if request.state == RequestState::Suspended {
            self.remove_request(holder);
        }
    }

    pub(super) fn release_notes(&mut self, holder: H) {
        if self.requests.get(&holder).and_then(Request::get_retained_ticket).is_some() {
            self.suspend_request(holder);
        } else {
            self.remove_request(holder);
        }
    }

    /// Moves a queued request to the end of its queues.
    pub(super) fn requeue_request(&mut self, holder: H) {
        self.suspend_request(holder);
        self.add_waiters(holder);
    }

    fn suspend_request(&mut self, holder: H) {
        self.withdraw_certificate(holder);
        let request = self.requests.get_mut(&holder).expect("a committed holder has a request");
        request.state = RequestState::Suspended;
        for part in &mut request.parts {
            self.changed_assets.insert(part.need.asset);
            let pool = self.pools.entry(part.need.asset).or_default();
            pool.remove_waiter(request.queue_ticket);
            pool.notes.release(&std::mem::take(&mut part.inputs));
        }
    }
}
