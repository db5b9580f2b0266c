//! The market's time zone and business days.

use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, tz};
use serde::{Deserialize, Serialize};

use crate::{
    Date, Market,
    text_encoding::{ParseError, impl_text_encoding},
};

/// A time zone of the IANA database, such as `Europe/London`. The default is `UTC`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeZone {
    name: Arc<str>,
    rules: tz::TimeZone,
}

impl TimeZone {
    pub fn as_str(&self) -> &str {
        &self.name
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
        let rules = (tz::TimeZone::get(text).ok().filter(|rules| !rules.is_unknown()))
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
}

impl Market {
    /// Returns the date in the market's time zone at `unix_ms`.
    pub fn get_trade_date(&self, unix_ms: u64) -> Date {
        let timestamp =
            i64::try_from(unix_ms).ok().and_then(|unix_ms| Timestamp::from_millisecond(unix_ms).ok());
        Date(self.calendar.time_zone.rules.to_datetime(timestamp.unwrap_or(Timestamp::MAX)).date())
    }
}
