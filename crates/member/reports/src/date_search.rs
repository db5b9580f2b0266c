//! Finds the blocks of a date. The caller reads each block that the search names.

use vireo_market::Date;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DateError {
    #[error("the ledger's first block is after {0}")]
    BeforeGenesis(Date),
    #[error("the ledger has not reached {date} at height {height}")]
    NotStarted { date: Date, height: u64 },
    #[error("{date} has not ended; for its blocks so far, also give the height {height}")]
    NotEnded { date: Date, height: u64 },
}

/// Two binary searches: for the last block before the date, and then for the last one up to its end.
///
/// They fix one bit of the height at a time, so consecutive dates leave no gap even if a clock has stepped back. A longer ledger
/// gives the same result unless one of its added blocks has this date or an earlier one.
pub struct DateSearch {
    date: Date,
    max_height: u64,
    accepts_partial_date: bool,
    heights: [u64; 2],
    step_index: u32,
}

impl DateSearch {
    /// The period ends at `height` at the latest. Without one, the date must have ended before `latest_height`.
    pub fn new(date: Date, height: Option<u64>, latest_height: u64) -> Self {
        let max_height = height.unwrap_or(latest_height);
        Self { date, max_height, accepts_partial_date: height.is_some(), heights: [0; 2], step_index: 0 }
    }

    /// Returns the height whose date [`Self::record_date`] must get next, or `None` at the end.
    pub fn find_next_height(&mut self) -> Option<u64> {
        loop {
            let bit = 1 << (u64::BITS - 1 - self.step_index % u64::BITS);
            let height = self.heights.get((self.step_index / u64::BITS) as usize)? | bit;
            if height <= self.max_height {
                return Some(height);
            }
            self.step_index += 1;
        }
    }

    pub fn record_date(&mut self, block_date: Date) {
        let height = self.find_next_height().expect("the search has not ended");
        let search_index = (self.step_index / u64::BITS) as usize;
        if block_date < self.date || (search_index == 1 && block_date == self.date) {
            self.heights[search_index] = height;
        }
        self.step_index += 1;
    }

    /// Returns the opening and the closing height of the date's statement.
    pub fn finish(self) -> Result<(u64, u64), DateError> {
        let (Self { date, max_height: height, .. }, [opening_height, closing_height]) = (&self, self.heights);
        let (date, height) = (*date, *height);
        if closing_height == 0 {
            Err(DateError::BeforeGenesis(date))
        } else if opening_height == height {
            Err(DateError::NotStarted { date, height })
        } else if closing_height == height && !self.accepts_partial_date {
            Err(DateError::NotEnded { date, height })
        } else {
            Ok((opening_height, closing_height))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_date(day: i8) -> Date {
        Date::new(2027, 1, day).unwrap()
    }

    /// `days` has the day of each block from height 1 on.
    fn search_blocks(days: &[i8], day: i8, height: Option<u64>) -> Result<(u64, u64), DateError> {
        let mut search = DateSearch::new(create_date(day), height, days.len() as u64);
        while let Some(height) = search.find_next_height() {
            search.record_date(create_date(days[height as usize - 1]));
        }
        search.finish()
    }

    #[test]
    fn find_the_blocks_of_each_date_or_name_the_cause() {
        let days = [2, 2, 2, 3, 5, 5, 5, 5, 5, 6, 6];
        let results = [1, 2, 3, 4, 5, 6, 7].map(|day| search_blocks(&days, day, None));

        let not_ended = Err(DateError::NotEnded { date: create_date(6), height: 11 });
        let not_started = Err(DateError::NotStarted { date: create_date(7), height: 11 });
        let before_genesis = Err(DateError::BeforeGenesis(create_date(1)));
        assert_eq!(
            results,
            [before_genesis, Ok((0, 3)), Ok((3, 4)), Ok((4, 4)), Ok((4, 9)), not_ended, not_started]
        );
        assert_eq!([5, 6].map(|day| search_blocks(&days, day, Some(10))), [Ok((4, 9)), Ok((9, 10))]);
    }

    #[test]
    #[should_panic(expected = "the statement of an ended date has changed")]
    fn keep_the_blocks_of_an_ended_date_after_the_clocks_step_back_across_midnight() {
        let days = [2, 2, 3, 2, 2, 3];

        let periods = [3, 6].map(|height| search_blocks(&days[..height], 2, None).unwrap());

        assert_eq!(periods[0], periods[1], "the statement of an ended date has changed");
    }

    #[test]
    fn put_each_block_in_one_date_although_a_clock_has_stepped_back() {
        let days = [2, 2, 3, 2, 2, 3, 3, 4, 3, 3, 3, 4, 4, 5];

        let periods = [2, 3, 4].map(|day| search_blocks(&days, day, None).unwrap());

        assert_eq!((periods[0].0, periods[2].1), (0, 13));
        assert!(periods.windows(2).all(|pair| pair[0].1 == pair[1].0 && pair[1].0 <= pair[1].1));
    }
}
