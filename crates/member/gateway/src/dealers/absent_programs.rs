//! Ends the wait for a program that does not reconnect after a restart, if another hosted dealer has quoted in that auction.
//!
//! The venue counts the dealer as silent too late for a waiver, so it would repeat the auction and discard that quote.

use std::collections::BTreeSet;

use vireo_market::timing::SETTLEMENT_RESERVE_MS;

use super::Dealers;
use crate::{accounts::AccountIndex, context::Context, quote_records::QuoteKey};

#[derive(Default)]
pub(super) struct AbsenceTimers {
    /// Those whose answers an earlier process has signed.
    pub restored_dealers: BTreeSet<AccountIndex>,
    timers: BTreeSet<(u64, QuoteKey)>,
}

impl AbsenceTimers {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.timers.first().map(|(due_ms, _)| *due_ms)
    }
}

impl Dealers {
    /// The timer of the shown request `key` runs out when a client would waive a silent dealer.
    pub(super) fn start_absence_timer(&mut self, context: &Context, key: QuoteKey) {
        let has_restored_quote = |dealer: &AccountIndex| {
            let open = self.quotes.get(&(key.0, *dealer));
            open.is_some_and(|open| open.times.received_ms.is_none() && open.get_quote().is_some())
        };
        if self.is_recovering(context.now_ms)
            && self.absence_timers.restored_dealers.iter().any(has_restored_quote)
        {
            let waiver_ms = self.quotes[&key].get_order().expiry_ms.saturating_sub(SETTLEMENT_RESERVE_MS);
            let delay_ms = waiver_ms.saturating_sub(context.estimate_ledger_time_ms());
            self.absence_timers.timers.insert((context.now_ms + delay_ms, key));
        }
    }

    pub(super) fn time_out_absent_programs(&mut self, context: &mut Context) {
        while let Some(&(_, key)) =
            self.absence_timers.timers.first().filter(|(due_ms, _)| *due_ms <= context.now_ms)
        {
            self.absence_timers.timers.pop_first();
            if self.is_awaiting_program(context, key.1) {
                self.time_out_request(context, key);
            }
        }
    }
}
