//! Makes a leader's timestamps give every claim its whole challenge window, and no more.
//!
//! A window runs from its block's timestamp, but nobody can see a claim until that block is certified, and consensus
//! may run far ahead of certification. After a slow certification, leaders therefore keep their timestamps just below
//! the deadline for as much longer, which keeps the claim open to challenges.
//!
//! Only the committee's delay counts. A node that was paused, cut off or behind its peers holds nothing for its own.
//! As leader it may therefore close a window early, and the voters then wait for the end of that window.

use std::collections::VecDeque;

use vireo_protocol::{Header, Parameters};

use super::{
    BLOCK_INTERVAL_MS, Now,
    consensus_request::{MAX_TIMESTAMP_AGE_MS, MIN_REWIND_LEAD_MS},
};
use crate::{
    Block,
    chain::{KnownBlock, MAX_UNCERTIFIED_BLOCKS},
};

/// The delay between a block's timestamp and its certificate that is not made up for, unless the mean delay is
/// longer by the time at which the window closes. The block that settles a claim has that delay too.
const MIN_ALLOWANCE_MS: u64 = 150;
/// The most that a window loses, since the block that settles its claim may be prompt.
const MAX_ALLOWANCE_MS: u64 = 400;
/// A held timestamp makes its own block late one window on. This much of each such hold is not passed on, so that
/// holds decay.
const HOLD_DECAY_MS: u64 = 25;
/// The number of blocks over which the mean delay is taken.
const MEAN_BLOCK_COUNT: u64 = 16;
/// The most that timestamps trail the clock while they advance. Beyond it they stop, until one step can take them to the
/// clock. Ledger time does not follow that step in full, so the next window does not inherit the hold.
const MAX_LAG_MS: u64 = 2_000;
/// How far below a deadline timestamps stop, besides the millisecond that each block of the hold must add.
const HELD_MARGIN_MS: u64 = 16;
/// How much earlier than a voter a leader may end a window without delaying the vote. Each measures its own.
const VOTE_TOLERANCE_MS: u64 = 40;
/// The longest that a voter waits, which leaves time to notarize the block within its view.
const MAX_VOTE_DELAY_MS: u64 = 750;

#[derive(Clone, Copy)]
struct Window {
    deadline_ledger_ms: u64,
    /// The monotonic time at which a whole window has passed since the certificate. A step of the wall clock keeps it.
    whole_end_ms: u64,
}

#[derive(Clone, Copy, Default)]
struct BlockTime {
    wall_time_ms: u64,
    ledger_time_ms: u64,
}

pub(super) struct ClaimWindows {
    window_ms: u64,
    max_step_ms: u64,
    /// Those of the certified blocks that have submissions, in ascending order of deadline.
    windows: VecDeque<Window>,
    certified: BlockTime,
    /// The heights that peers have certified ahead of this node, ascending, each with the time at which it learned so.
    committee_heights: VecDeque<(u64, u64)>,
    /// The mean time from a block's arrival to its certificate, times [`MEAN_BLOCK_COUNT`].
    delay_sum_ms: u64,
}

impl ClaimWindows {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            window_ms: parameters.challenge_window_ms,
            max_step_ms: parameters.max_time_step_ms,
            windows: VecDeque::new(),
            certified: BlockTime::default(),
            committee_heights: VecDeque::new(),
            delay_sum_ms: 0,
        }
    }

    /// Records the latest certified header.
    pub fn record_header(&mut self, header: &Header) {
        self.certified =
            BlockTime { wall_time_ms: header.wall_time_ms, ledger_time_ms: header.ledger_time_ms };
        self.windows.drain(..self.count_closed(header.ledger_time_ms));
    }

    /// Records that a correct peer has certified `height`.
    pub fn record_committee_height(&mut self, now_ms: u64, height: u64) {
        if self.committee_heights.back().is_none_or(|&(last_height, _)| last_height < height) {
            if self.committee_heights.len() as u64 == MAX_UNCERTIFIED_BLOCKS {
                self.committee_heights.pop_front();
            }
            self.committee_heights.push_back((height, now_ms));
        }
    }

    /// Records the certificate of a block. Only one with submissions opens a window.
    pub fn record_certificate(&mut self, now: Now, known: &KnownBlock, header: &Header) {
        let arrival_clock_ms = now.wall_time_ms.saturating_sub(now.monotonic_ms - known.added_at_ms);
        let has_submissions = !known.block.submissions.is_empty();
        if !known.is_accepted && arrival_clock_ms > header.wall_time_ms + MAX_TIMESTAMP_AGE_MS {
            // The committee voted without this node, which cannot know when it certified the block.
            let window = Window { whole_end_ms: 0, ..self.create_window(0, header.ledger_time_ms) };
            return self.windows.extend(has_submissions.then_some(window));
        }
        let index = self.committee_heights.partition_point(|&(height, _)| height < header.height);
        let certified_at_ms =
            self.committee_heights.get(index).map_or(now.monotonic_ms, |&(_, time_ms)| time_ms);
        let delay_ms = certified_at_ms.saturating_sub(known.added_at_ms);
        if has_submissions {
            self.add_block(certified_at_ms, delay_ms, header);
        } else {
            self.record_delay(delay_ms);
        }
    }

    /// Records a block with submissions that was certified at the monotonic time `now_ms`, `delay_ms` after the block.
    pub fn add_block(&mut self, now_ms: u64, delay_ms: u64, header: &Header) {
        self.windows.push_back(self.create_window(now_ms, header.ledger_time_ms));
        self.record_delay(delay_ms);
    }

    fn record_delay(&mut self, delay_ms: u64) {
        self.delay_sum_ms =
            self.delay_sum_ms - self.delay_sum_ms / MEAN_BLOCK_COUNT + delay_ms.min(2 * MAX_ALLOWANCE_MS);
    }

    /// Returns the windows that are open after a parent, as of `now`. `uncertified_blocks` lead up to that parent.
    pub fn create_timeline(
        &self,
        now: Now,
        uncertified_blocks: &[&Block],
        parent_timestamp_ms: u64,
    ) -> Timeline<'_> {
        let (mut time, mut uncertified_windows) = (self.certified, Vec::new());
        for block in uncertified_blocks {
            time = self.advance_time(time, block.wall_time_ms);
            if !block.submissions.is_empty() {
                uncertified_windows.push(self.create_window(now.monotonic_ms, time.ledger_time_ms));
            }
        }
        let parent = self.advance_time(time, parent_timestamp_ms);
        uncertified_windows.retain(|window| window.deadline_ledger_ms > parent.ledger_time_ms);
        Timeline { claim_windows: self, uncertified_windows, parent, now }
    }

    /// Returns the time of a child with `wall_time_ms`, as the ledger will compute it.
    fn advance_time(&self, parent: BlockTime, wall_time_ms: u64) -> BlockTime {
        let step_ms = wall_time_ms.saturating_sub(parent.wall_time_ms).min(self.max_step_ms);
        BlockTime { wall_time_ms, ledger_time_ms: parent.ledger_time_ms + step_ms }
    }

    fn create_window(&self, certified_at_ms: u64, ledger_time_ms: u64) -> Window {
        Window {
            deadline_ledger_ms: ledger_time_ms + self.window_ms,
            whole_end_ms: certified_at_ms + self.window_ms,
        }
    }

    /// Returns the monotonic time from which a block may close `window`, at the present mean delay.
    fn get_end_ms(&self, window: &Window) -> u64 {
        let mean_delay_ms = self.delay_sum_ms / MEAN_BLOCK_COUNT;
        window
            .whole_end_ms
            .saturating_sub((mean_delay_ms + HOLD_DECAY_MS).clamp(MIN_ALLOWANCE_MS, MAX_ALLOWANCE_MS))
    }

    fn count_closed(&self, ledger_time_ms: u64) -> usize {
        self.windows.partition_point(|window| window.deadline_ledger_ms <= ledger_time_ms)
    }
}

/// The open windows as the child of one block sees them, at one instant.
pub(super) struct Timeline<'a> {
    claim_windows: &'a ClaimWindows,
    /// Each as if its block had been certified just now.
    uncertified_windows: Vec<Window>,
    parent: BlockTime,
    now: Now,
}

impl Timeline<'_> {
    pub fn get_parent_timestamp_ms(&self) -> u64 {
        self.parent.wall_time_ms
    }

    /// Returns how far the parent's timestamp is ahead of this node's clock.
    pub fn get_parent_lead_ms(&self) -> u64 {
        self.parent.wall_time_ms.saturating_sub(self.now.wall_time_ms)
    }

    /// Returns the monotonic time at which a block can close the next window, so that an idle leader proposes one.
    pub fn get_next_release_ms(&self) -> Option<u64> {
        let (end_ms, remaining_ms) = self.list_open_windows().next()?;
        let delay_ms = (self.parent.wall_time_ms + remaining_ms).saturating_sub(self.now.wall_time_ms);
        Some(end_ms.max(self.now.monotonic_ms + delay_ms))
    }

    /// Returns the monotonic time from which to vote for a child with `wall_time_ms`, which may close windows.
    pub fn get_vote_time_ms(&self, wall_time_ms: u64) -> u64 {
        let child = self.claim_windows.advance_time(self.parent, wall_time_ms);
        let [start, end] =
            [self.parent, child].map(|time| self.claim_windows.count_closed(time.ledger_time_ms));
        let end_ms = self
            .claim_windows
            .windows
            .range(start..end)
            .map(|window| self.claim_windows.get_end_ms(window))
            .max();
        end_ms.unwrap_or(0).saturating_sub(VOTE_TOLERANCE_MS).min(self.now.monotonic_ms + MAX_VOTE_DELAY_MS)
    }

    pub fn select_timestamp_ms(&self) -> u64 {
        let ClaimWindows { window_ms, max_step_ms, .. } = *self.claim_windows;
        let Now { monotonic_ms, wall_time_ms: clock_ms } = self.now;
        // Doubled, so that voters whose clocks are ahead of the leader's accept the rewind too.
        if self.get_parent_lead_ms() > 2 * MIN_REWIND_LEAD_MS {
            return clock_ms;
        }
        let step_ms = clock_ms.saturating_sub(self.parent.wall_time_ms).min(max_step_ms);
        let max_held_step_ms = (self.list_open_windows())
            .take_while(|(_, remaining_ms)| *remaining_ms <= 2 * max_step_ms)
            .filter(|(end_ms, _)| monotonic_ms < *end_ms)
            .map(|(end_ms, remaining_ms)| {
                // Doubled, since the end of an uncertified block's window still recedes.
                let held_block_count = 2 * (end_ms - monotonic_ms) / BLOCK_INTERVAL_MS;
                remaining_ms.saturating_sub(HELD_MARGIN_MS + held_block_count)
            })
            .min();
        let timestamp_ms = match max_held_step_ms.filter(|&held_step_ms| held_step_ms < step_ms) {
            Some(held_step_ms) if self.parent.wall_time_ms + held_step_ms + MAX_LAG_MS >= clock_ms => {
                self.parent.wall_time_ms + held_step_ms
            }
            // If one step spans most of a window, new claims would keep timestamps stopped for ever.
            Some(held_step_ms) if held_step_ms < window_ms / 2 && max_step_ms < window_ms => {
                self.parent.wall_time_ms
            }
            _ => clock_ms,
        };
        timestamp_ms.max(self.parent.wall_time_ms + 1)
    }

    /// Returns the end of each open window with the ledger time that remains of it, in ascending order of that time.
    fn list_open_windows(&self) -> impl Iterator<Item = (u64, u64)> {
        let ledger_time_ms = self.parent.ledger_time_ms;
        let certified = self.claim_windows.windows.range(self.claim_windows.count_closed(ledger_time_ms)..);
        (certified.chain(&self.uncertified_windows)).map(move |window| {
            (self.claim_windows.get_end_ms(window), window.deadline_ledger_ms - ledger_time_ms)
        })
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::Digest;

    use super::*;

    const WINDOW_MS: u64 = 20_000;

    fn create_now(clock_ms: u64) -> Now {
        Now { monotonic_ms: clock_ms, wall_time_ms: clock_ms }
    }

    fn create_header(wall_time_ms: u64, ledger_time_ms: u64) -> Header {
        Header { wall_time_ms, ledger_time_ms, ..Header::default() }
    }

    /// Returns the window of a block with timestamp 1,000, once a block with timestamp 20,900 is certified.
    fn create_windows(certification_delay_ms: u64) -> ClaimWindows {
        let mut windows = ClaimWindows::new(&Parameters::default());
        windows.add_block(1_000 + certification_delay_ms, certification_delay_ms, &create_header(1_000, 300));
        windows.record_header(&create_header(20_900, 20_200));
        windows
    }

    /// A block of [`run_chain`].
    struct Outcome {
        header: Header,
        proposed_ms: u64,
        certified_ms: u64,
    }

    /// Proposes a block with a submission at each block interval. `get_delay_ms` returns the delay of its certificate.
    fn run_chain(challenge_window_ms: u64, get_delay_ms: impl Fn(u64) -> u64) -> Vec<Outcome> {
        let mut windows = ClaimWindows::new(&Parameters { challenge_window_ms, ..Parameters::default() });
        let (mut outcomes, mut blocks, mut certified_count) = (Vec::<Outcome>::new(), Vec::new(), 0);
        for clock_ms in (100..=600_000).step_by(BLOCK_INTERVAL_MS as usize) {
            while let Some(block) =
                outcomes.get(certified_count).filter(|block| block.certified_ms <= clock_ms)
            {
                windows.add_block(block.certified_ms, block.certified_ms - block.proposed_ms, &block.header);
                windows.record_header(&block.header);
                certified_count += 1;
            }
            let (parent, parent_certified_ms) =
                outcomes.last().map_or((Header::default(), 0), |block| (block.header, block.certified_ms));
            let uncertified: Vec<_> = blocks[certified_count..].iter().collect();
            let wall_time_ms = windows
                .create_timeline(create_now(clock_ms), &uncertified, parent.wall_time_ms)
                .select_timestamp_ms();
            let ledger_time_ms = parent.ledger_time_ms + (wall_time_ms - parent.wall_time_ms).min(1_000);
            let submissions = vec![Digest::default()];
            blocks.push(Block { view: 0, parent: Digest::default(), height: 0, wall_time_ms, submissions });
            outcomes.push(Outcome {
                header: create_header(wall_time_ms, ledger_time_ms),
                proposed_ms: clock_ms,
                certified_ms: parent_certified_ms.max(clock_ms + get_delay_ms(clock_ms)),
            });
        }
        outcomes
    }

    /// Returns the least time from a block's certificate to the proposal that closes its window.
    fn find_shortest_window_ms(outcomes: &[Outcome], window_ms: u64) -> u64 {
        let measure_window = |block: &Outcome| {
            let deadline_ms = block.header.ledger_time_ms + window_ms;
            let closing =
                outcomes.get(outcomes.partition_point(|later| later.header.ledger_time_ms < deadline_ms))?;
            Some(closing.proposed_ms.saturating_sub(block.certified_ms))
        };
        outcomes.iter().filter_map(measure_window).min().unwrap()
    }

    #[test]
    fn delay_the_vote_only_for_a_block_that_closes_a_window_early() {
        for (certification_delay_ms, wall_time_ms, expected_delay_ms) in
            [(40, 21_000, 0), (700, 20_999, 0), (700, 21_000, 510), (5_000, 21_000, MAX_VOTE_DELAY_MS)]
        {
            let windows = create_windows(certification_delay_ms);
            let vote_ms =
                windows.create_timeline(create_now(21_000), &[], 20_900).get_vote_time_ms(wall_time_ms);
            assert_eq!(vote_ms.saturating_sub(21_000), expected_delay_ms);
        }
    }

    #[test]
    fn stay_below_a_deadline_for_as_long_as_its_certificate_was_late() {
        for (certification_delay_ms, expected_extension_ms) in [(40, 0), (400, 250), (5_000, 4_850)] {
            let (windows, release_ms) =
                (create_windows(certification_delay_ms), 21_000 + expected_extension_ms);
            let create_timeline = |clock_ms| windows.create_timeline(create_now(clock_ms), &[], 20_900);
            assert_eq!(create_timeline(20_900).get_next_release_ms(), Some(release_ms));
            assert!(create_timeline(release_ms - 1).select_timestamp_ms() < 21_000);
            assert_eq!(create_timeline(release_ms).select_timestamp_ms(), release_ms);
            assert_eq!(
                windows.create_timeline(create_now(release_ms), &[], 21_000).get_next_release_ms(),
                None
            );
        }
    }

    #[test]
    fn close_no_window_early_after_the_wall_clock_steps_forward() {
        let (windows, now) = (create_windows(100), Now { monotonic_ms: 20_900, wall_time_ms: 21_350 });
        let timeline = windows.create_timeline(now, &[], 20_900);
        assert!(timeline.select_timestamp_ms() < 21_000);
        assert_eq!(timeline.get_next_release_ms(), Some(20_950));
    }

    #[test]
    fn give_a_whole_window_to_a_block_whose_certificate_a_stall_delayed() {
        for stall_ms in [1_000, 1_500, 120_000] {
            let mut windows = create_windows(stall_ms);
            let (deadline_ms, release_ms) = (20_000 + stall_ms, 21_000 + stall_ms - MIN_ALLOWANCE_MS);
            windows.record_header(&create_header(deadline_ms - 100, 20_200));
            let select_timestamp_ms = |clock_ms| {
                windows.create_timeline(create_now(clock_ms), &[], deadline_ms - 100).select_timestamp_ms()
            };
            assert!(select_timestamp_ms(release_ms - 1) < deadline_ms);
            assert_eq!(select_timestamp_ms(release_ms), release_ms);
        }
    }

    #[test]
    fn give_whole_windows_while_consensus_runs_ahead_of_certification() {
        for (window_ms, backlog_ms) in
            [(WINDOW_MS, 1_500), (WINDOW_MS, 6_000), (WINDOW_MS, 25_000), (3_000, 6_000)]
        {
            let outcomes = run_chain(window_ms, |clock_ms| if clock_ms == 30_000 { backlog_ms } else { 80 });
            let shortest_ms = find_shortest_window_ms(&outcomes, window_ms);
            assert!(
                shortest_ms >= window_ms - MAX_ALLOWANCE_MS,
                "{shortest_ms} ms for backlog_ms {backlog_ms}"
            );
            let last = outcomes.last().unwrap();
            assert!(last.proposed_ms - last.header.ledger_time_ms <= backlog_ms + MAX_LAG_MS);
        }
    }

    #[test]
    fn shorten_no_window_by_a_delay_that_has_passed_when_it_closes() {
        let outcomes = run_chain(WINDOW_MS, |clock_ms| if clock_ms < 10_000 { 380 } else { 40 });
        assert!(find_shortest_window_ms(&outcomes, WINDOW_MS) >= WINDOW_MS - MIN_ALLOWANCE_MS);
    }

    #[test]
    fn let_timestamps_catch_up_although_every_certificate_is_slow() {
        for block in run_chain(WINDOW_MS, |_| 400).iter().filter(|block| block.proposed_ms >= 500_000) {
            assert!(block.proposed_ms - block.header.wall_time_ms <= 100, "at {}", block.proposed_ms);
        }
    }

    #[test]
    fn keep_ledger_time_moving_in_any_window_under_any_delay() {
        for window_ms in [1, 200, 500, 1_000, 1_100, 2_000, WINDOW_MS] {
            for delay_ms in [80, 300, 3_000] {
                let outcomes = run_chain(window_ms, |_| delay_ms);
                let (ledger_time_ms, last) =
                    (outcomes.last().unwrap().header.ledger_time_ms, outcomes.last().unwrap());
                let min_ledger_time_ms = last.proposed_ms * window_ms / (window_ms + delay_ms) / 2;
                assert!(ledger_time_ms >= min_ledger_time_ms, "window_ms {window_ms}, delay_ms {delay_ms}");
                assert!(outcomes.iter().all(|block| block.proposed_ms - block.header.wall_time_ms <= 8_000));
            }
        }
    }

    #[test]
    fn leave_room_for_every_block_below_a_held_deadline() {
        let (windows, mut timestamp_ms) = (create_windows(5_000), 20_900);
        for clock_ms in (21_000..25_850).step_by(100) {
            let next_ms =
                windows.create_timeline(create_now(clock_ms), &[], timestamp_ms).select_timestamp_ms();
            assert!((timestamp_ms + 1..21_000).contains(&next_ms));
            timestamp_ms = next_ms;
        }
    }
}
