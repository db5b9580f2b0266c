//! The market's time zone and business days.

use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, tz};
use serde::{Deserialize, Serialize};
use vireo_protocol::Configuration;

use crate::{
    Date, Market,
    text_encoding::{ParseError, impl_text_encoding},
};

/// A time zone of the IANA database, such as `Europe/London`. The default is `UTC`.
///
/// Its rules are the executable's and not the host's, so that all nodes of one release compute the same roll times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeZone {
    name: Arc<str>,
    rules: tz::TimeZone,
}

impl TimeZone {
    pub fn as_str(&self) -> &str {
        &self.name
    }

    fn get_date(&self, unix_ms: u64) -> Date {
        let timestamp =
            i64::try_from(unix_ms).ok().and_then(|unix_ms| Timestamp::from_millisecond(unix_ms).ok());
        Date(self.rules.to_datetime(timestamp.unwrap_or(Timestamp::MAX)).date())
    }
}

impl Default for TimeZone {
    fn default() -> Self {
        "UTC".parse().expect("every time zone database has UTC")
    }
}

impl FromStr for TimeZone {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let rules = (tz::TimeZoneDatabase::bundled().get(text).ok().filter(|rules| !rules.is_unknown()))
            .ok_or_else(|| ParseError::new("time_zone", text, "an IANA name such as Europe/London"))?;
        Ok(Self { name: text.into(), rules })
    }
}

impl fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.name)
    }
}

impl_text_encoding!(TimeZone);

/// Business days are Monday to Friday, except `holidays`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calendar {
    pub time_zone: TimeZone,
    pub holidays: BTreeSet<Date>,
}

impl Calendar {
    pub fn is_business_day(&self, date: Date) -> bool {
        !date.is_weekend() && !self.holidays.contains(&date)
    }

    /// Returns the date `day_count` business days after `date`, or before it if that is negative.
    pub fn add_business_days(&self, date: Date, day_count: i32) -> Option<Date> {
        let Some(index) = day_count.unsigned_abs().checked_sub(1) else { return Some(date) };
        let dates = date.0.series(jiff::Span::new().days(day_count.signum())).skip(1).map(Date);
        dates.filter(|date| self.is_business_day(*date)).nth(index as usize)
    }

    /// A local time that occurs twice is its first occurrence, and one that is skipped moves forward by the gap.
    pub fn compute_unix_ms(&self, date: Date, hour: u8, minute: u8) -> Option<u64> {
        let time = jiff::civil::Time::new(hour.try_into().ok()?, minute.try_into().ok()?, 0, 0).ok()?;
        let timestamp = self.time_zone.rules.to_timestamp(date.0.to_datetime(time)).ok()?;
        timestamp.as_millisecond().try_into().ok()
    }
}

impl Market {
    /// Returns the date in the market's time zone at `unix_ms`.
    pub fn get_trade_date(&self, unix_ms: u64) -> Date {
        self.calendar.time_zone.get_date(unix_ms)
    }

    /// Returns the date of a block in the time zone that was in force at its `ledger_time_ms`.
    pub fn get_block_date(&self, wall_time_ms: u64, ledger_time_ms: u64) -> Date {
        let mut superseded = self.history.superseded_time_zones.iter();
        (superseded.find(|(_, superseded_at_ms)| ledger_time_ms <= *superseded_at_ms))
            .map_or(&self.calendar.time_zone, |(time_zone, _)| time_zone)
            .get_date(wall_time_ms)
    }

    /// Returns the date whose reports cover a block. Unlike [`Self::get_block_date`], it does not return to a date that has ended
    /// when the time zone moves west.
    pub fn get_report_date(
        &self,
        configuration: &Configuration,
        wall_time_ms: u64,
        ledger_time_ms: u64,
    ) -> Date {
        let changes = configuration.list_changes();
        let change_times_ms = self.history.superseded_time_zones.iter().map(|(_, time_ms)| *time_ms);
        (change_times_ms.filter(|time_ms| *time_ms < ledger_time_ms))
            .filter_map(|time_ms| {
                changes.get(changes.partition_point(|change| change.get_header().ledger_time_ms < time_ms))
            })
            .map(|change| {
                self.get_block_date(change.get_header().wall_time_ms, change.get_header().ledger_time_ms)
            })
            .fold(self.get_block_date(wall_time_ms, ledger_time_ms), Date::max)
    }
}
