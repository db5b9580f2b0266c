//! The schedule by which the business date rolls without a change.
//!
//! The operators sign it once. A roll is due once a certified header has a later wall time, so no node's own clock or key
//! decides it. [`RollResolver`] finds its ledger time.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_protocol::{ChangeAction, Configuration, Header};

use crate::{CommittedUpdate, DateRoll, MAX_SETTLEMENT_DAYS, Market, MarketSpec, UpdateError};

/// Twice the depth of a binary search over all heights.
const MAX_RETAINED_HEADERS: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RollSchedule {
    /// Only [`crate::MarketChange::RollDate`] moves the date.
    #[default]
    Manual,
    /// A business date ends at this local time, `settlement_days` business days before that date. Only a stored
    /// schedule has more than 0.
    Daily { hour: u8, minute: u8, settlement_days: u8 },
    /// One roll at each of these Unix times in milliseconds.
    Instants(BTreeSet<u64>),
}

impl RollSchedule {
    pub(crate) fn validate(&self) -> Result<(), UpdateError> {
        match *self {
            Self::Daily { hour, minute, settlement_days }
                if hour > 23 || minute > 59 || settlement_days > MAX_SETTLEMENT_DAYS =>
            {
                Err(UpdateError::InvalidRollSchedule)
            }
            _ => Ok(()),
        }
    }
}

/// The position of a scheduled roll in a market's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduledRoll {
    /// The number of updates that precede the roll.
    pub update_count: u64,
    /// A block has a greater ledger time exactly if it follows the roll.
    pub ledger_time_ms: u64,
}

impl MarketSpec {
    pub(crate) fn compute_next_roll_unix_ms(&self) -> Option<u64> {
        let calendar = &self.calendar;
        calendar.add_business_days(self.settlement_date, 1)?;
        match self.history.roll_schedule {
            RollSchedule::Manual => None,
            RollSchedule::Daily { hour, minute, settlement_days } => {
                let date = calendar.add_business_days(self.settlement_date, -i32::from(settlement_days))?;
                calendar.compute_unix_ms(date, hour, minute)
            }
            RollSchedule::Instants(ref times_ms) => times_ms.first().copied(),
        }
    }
}

impl Market {
    /// Returns the Unix time of the next scheduled roll.
    pub fn get_next_roll_unix_ms(&self) -> Option<u64> {
        self.next_roll_unix_ms
    }

    /// Returns whether `header` follows a scheduled roll that this market lacks.
    pub fn is_roll_due(&self, header: Option<&Header>) -> bool {
        self.next_roll_unix_ms.zip(header).is_some_and(|(unix_ms, header)| unix_ms < header.wall_time_ms)
    }

    /// Applies what this market lacks of `updates` and `rolls`, which start at the network's start.
    pub fn replay_history(mut self, updates: &[CommittedUpdate], rolls: &[ScheduledRoll]) -> Self {
        loop {
            let roll = rolls.get(self.history.scheduled_rolls.len());
            if let Some(roll) = roll.filter(|roll| roll.update_count == self.get_update_count()) {
                self.apply_scheduled_roll(roll.ledger_time_ms);
            } else if let Some(update) = updates.get(self.history.updates.len()) {
                self = self.apply_update(update);
            } else {
                return self;
            }
        }
    }

    fn apply_scheduled_roll(&mut self, ledger_time_ms: u64) {
        let (update_count, previous_date) = (self.get_update_count(), self.settlement_date);
        let MarketSpec { settlement_date, calendar, history, .. } = &mut self.spec;
        *settlement_date = calendar.add_business_days(previous_date, 1).unwrap_or(previous_date);
        history.rolls.push(DateRoll { previous_date, ledger_time_ms });
        history.scheduled_rolls.push(ScheduledRoll { update_count, ledger_time_ms });
        history.last_roll_unix_ms = history.last_roll_unix_ms.max(self.next_roll_unix_ms);
        if let RollSchedule::Instants(times_ms) = &mut history.roll_schedule {
            times_ms.pop_first();
        }
        self.next_roll_unix_ms = self.compute_next_roll_unix_ms();
    }
}

/// Orders a market's scheduled rolls among its updates, and converts their Unix times to ledger times.
///
/// The result does not depend on which certified headers it is given.
#[derive(Default)]
pub struct RollResolver {
    /// By height.
    headers: BTreeMap<u64, Header>,
}

/// What [`RollResolver::advance_market`] has achieved.
#[derive(Default)]
pub struct MarketProgress {
    /// `None` if the market is unchanged.
    pub market: Option<Market>,
    /// The height whose header the next roll requires.
    pub missing_height: Option<u64>,
}

impl RollResolver {
    /// `header` must be certified, and follow no change that the caller's configuration lacks.
    pub fn add_header(&mut self, market: &Market, header: Header) {
        self.headers.insert(header.height, header);
        while self.headers.values().nth(1).is_some_and(|second| !market.is_roll_due(Some(second))) {
            self.headers.pop_first();
        }
        // The latest header stays, since it shows which rolls are due.
        if self.headers.len() > MAX_RETAINED_HEADERS
            && let Some(&height) = self.headers.keys().nth_back(1)
        {
            self.headers.remove(&height);
        }
    }

    /// Applies the due rolls and `updates` in ledger order. `updates` must continue `market`, and it stops at the first that
    /// `configuration` does not commit to, unless the right one is staged.
    /// No roll passes a missing update, which may change the calendar.
    pub fn advance_market(
        &mut self,
        market: &Market,
        configuration: &Configuration,
        updates: impl IntoIterator<Item = crate::MarketUpdate>,
    ) -> MarketProgress {
        let commitments: Vec<_> = (configuration.list_changes().iter())
            .filter_map(|certified| match certified.get_change().action {
                ChangeAction::ChangeMarket { digest } => Some((digest, certified.get_header())),
                _ => None,
            })
            .collect();
        let (mut updates, mut progress) = (updates.into_iter(), MarketProgress::default());
        loop {
            let current = progress.market.as_ref().unwrap_or(market);
            let Some((applied, missing)) = commitments.split_at_checked(current.history.updates.len()) else {
                return progress;
            };
            applied
                .last()
                .into_iter()
                .chain(missing.first())
                .for_each(|(_, header)| self.add_header(current, **header));
            let last_header =
                missing.first().map(|(_, header)| *header).or(self.headers.values().next_back());
            if current.is_roll_due(last_header)
                && let (Some(unix_ms), Some((_, update_header))) = (current.next_roll_unix_ms, applied.last())
            {
                match self.find_ledger_time_ms(unix_ms, update_header) {
                    Ok(time_ms) => {
                        progress.market.get_or_insert_with(|| market.clone()).apply_scheduled_roll(time_ms)
                    }
                    Err(height) => return MarketProgress { missing_height: Some(height), ..progress },
                }
            } else if let Some((digest, header)) = missing.first()
                && let Some(update) =
                    (updates.next().into_iter().chain(current.history.staged_updates.iter().cloned()))
                        .find(|update| update.compute_digest() == *digest)
            {
                let committed = CommittedUpdate { ledger_time_ms: header.ledger_time_ms, update };
                progress.market = Some(current.apply_update(&committed));
            } else {
                return progress;
            }
        }
    }

    /// Returns the ledger time at `unix_ms`, which a known header must follow, or else the height to read next. A roll
    /// that was overdue at the market's last update, whose block has `update_header`, has that update's time.
    fn find_ledger_time_ms(&self, unix_ms: u64, update_header: &Header) -> Result<u64, u64> {
        if unix_ms <= update_header.wall_time_ms {
            return Ok(update_header.ledger_time_ms);
        }
        let mut lower = update_header;
        for (_, upper) in self.headers.range(update_header.height + 1..) {
            if upper.wall_time_ms <= unix_ms {
                lower = upper;
                continue;
            }
            // Ledger time never catches up, so equal differences show that no halt lies between the two.
            let is_linear =
                upper.wall_time_ms - lower.wall_time_ms == upper.ledger_time_ms - lower.ledger_time_ms;
            let last_height = upper.height - 1;
            if is_linear || last_height == lower.height {
                return Ok(
                    (lower.ledger_time_ms + (unix_ms - lower.wall_time_ms)).min(upper.ledger_time_ms - 1)
                );
            }
            // Unlike the midpoint, the height with the most trailing zeros does not reveal a gateway's two headers.
            let shift = (lower.height ^ last_height).ilog2();
            return Err(last_height >> shift << shift);
        }
        Err(lower.height + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns blocks 70 ms apart, with a halt of 5 s before every 37th.
    fn create_headers() -> Vec<Header> {
        let create_next = |previous: &Header| {
            let step_ms = if previous.height % 37 == 36 { 5_000 } else { 70 };
            Some(Header {
                height: previous.height + 1,
                wall_time_ms: previous.wall_time_ms + step_ms,
                ledger_time_ms: previous.ledger_time_ms + step_ms.min(1_000),
                ..*previous
            })
        };
        std::iter::successors(Some(Header::default()), create_next).take(200).collect()
    }

    #[test]
    fn find_one_ledger_time_from_any_headers_that_separates_the_blocks_as_the_unix_time_does() {
        let headers = create_headers();
        for unix_ms in (0..headers[199].wall_time_ms).step_by(35) {
            let times_ms = [1, 7, 50, 200].map(|step| {
                let known_headers = headers.iter().rev().step_by(step).map(|header| (header.height, *header));
                let mut resolver = RollResolver { headers: known_headers.collect() };
                loop {
                    match resolver.find_ledger_time_ms(unix_ms, &headers[0]) {
                        Ok(time_ms) => break time_ms,
                        Err(height) => {
                            assert!(resolver.headers.insert(height, headers[height as usize]).is_none())
                        }
                    }
                }
            });
            assert_eq!(times_ms, [times_ms[0]; 4], "unix_ms {unix_ms}");
            for header in &headers {
                assert_eq!(header.wall_time_ms > unix_ms, header.ledger_time_ms > times_ms[0]);
            }
        }
    }
}
