//! Keeps a gateway whose log lacks an earlier process's fundings from failing two matches of one order.
//!
//! A gateway cannot tell that its log is outdated, and no node knows which notes are in flight. The ledger's first refusal
//! of a spent note shows it. Later awards then get only new notes, until every earlier funding has expired.

use super::{Dealers, quote_state::Stage};
use crate::{accounts::AccountIndex, context::Context, quote_records::QuoteKey};

impl Dealers {
    /// Handles the ledger's refusal of a trade of `dealer` whose notes were spent.
    pub(super) fn suspect_notes(&mut self, context: &mut Context, dealer: AccountIndex) {
        if self.is_recovering(context.now_ms) && self.suspect_dealers.insert(dealer) {
            context.accounts.update_allocator(dealer).set_notes_suspect(true);
        }
    }

    /// Returns whether the award of `key` must wait for the ledger's outcome of an earlier attempt at its order.
    ///
    /// The client can have read a refusal that this gateway has not, and the same notes would be refused again.
    pub(super) fn awaits_earlier_outcome(&self, now_ms: u64, key: QuoteKey) -> bool {
        let open = &self.quotes[&key];
        self.is_recovering(now_ms)
            && open.get_stage() == Stage::Quoted
            && (self.quotes.list_attempts(key.1, open.order_alias).iter())
                .filter_map(|other| self.quotes[other].reservation)
                .any(|id| self.reservations.is_certified(id))
    }

    /// Repeats the awards that wait for a block, and trusts all notes again once no earlier funding can trade.
    pub(super) fn review_lost_fundings(&mut self, context: &mut Context) {
        self.handle_deferred_awards(context);
        if !self.is_recovering(context.now_ms) {
            for dealer in std::mem::take(&mut self.suspect_dealers) {
                context.accounts.update_allocator(dealer).set_notes_suspect(false);
            }
        }
    }
}
