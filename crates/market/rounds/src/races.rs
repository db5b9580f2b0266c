//! Tells a coordinator that has lost a race to a backup from one that withholds outcomes.
//!
//! A dealer that returns from an outage answers both at once, and the backup, which has few auctions, finishes first. A
//! correct coordinator then concludes its other waiting auctions. Suspending it would run each of those a second time.

use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

/// A coordinator is excused if it concludes a waiting auction within this time of the backup's match.
const PROGRESS_WINDOW_MS: u64 = 400;
/// A coordinator is excused only for this long from its first lost race in a period, since it can fake its progress.
const MAX_EXCUSED_MS: u64 = 3_000;
const PERIOD_MS: u64 = 30_000;

#[derive(Clone, Copy, Default)]
struct Member {
    /// When it last reported the match of an auction that had waited for a dealer.
    progress_ms: Option<u64>,
    period_start_ms: Option<u64>,
    /// When it is suspended, unless it makes progress first.
    suspension_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Races([Member; VENUE_COMMITTEE_SIZE]);

impl Races {
    /// Records that a backup has matched an order for which `coordinator` had reported a wait.
    pub fn record_loss(&mut self, now_ms: u64, coordinator: usize) {
        let member = &mut self.0[coordinator];
        member.period_start_ms.take_if(|start_ms| now_ms >= *start_ms + PERIOD_MS);
        if now_ms >= *member.period_start_ms.get_or_insert(now_ms) + MAX_EXCUSED_MS {
            member.suspension_ms = Some(now_ms);
        } else if member.progress_ms.is_none_or(|progress_ms| now_ms >= progress_ms + PROGRESS_WINDOW_MS) {
            member.suspension_ms.get_or_insert(now_ms + PROGRESS_WINDOW_MS);
        }
    }

    pub fn record_progress(&mut self, now_ms: u64, coordinator: usize) {
        let member = &mut self.0[coordinator];
        member.progress_ms = Some(now_ms);
        member.suspension_ms.take_if(|suspension_ms| now_ms < *suspension_ms);
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.0.iter().filter_map(|member| member.suspension_ms).min()
    }

    /// Returns a member that is due to be suspended.
    pub fn take_suspect(&mut self, now_ms: u64) -> Option<usize> {
        self.0
            .iter_mut()
            .position(|member| member.suspension_ms.take_if(|due_ms| *due_ms <= now_ms).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when member 2, which loses a race each second from 1,000 ms on, is first suspended.
    fn find_suspension_ms(is_progressing: impl Fn(u64) -> bool) -> Option<u64> {
        let mut races = Races::default();
        (1_000..10_000).step_by(100).find(|&now_ms| {
            if now_ms % 1_000 == 0 {
                races.record_loss(now_ms, 2);
            }
            if is_progressing(now_ms) {
                races.record_progress(now_ms, 2);
            }
            races.take_suspect(now_ms) == Some(2)
        })
    }

    #[test]
    fn excuse_a_coordinator_only_while_it_makes_progress_and_for_a_bounded_time() {
        assert_eq!(find_suspension_ms(|_| false), Some(1_000 + PROGRESS_WINDOW_MS));
        assert_eq!(find_suspension_ms(|now_ms| now_ms == 1_200), Some(2_000 + PROGRESS_WINDOW_MS));
        assert_eq!(find_suspension_ms(|_| true), Some(1_000 + MAX_EXCUSED_MS));
    }
}
