//! `scenario.toml`: a workload's settings, faults and attacks.

use std::{fmt::Display, ops::RangeInclusive, path::Path};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use toml::de::DeValue;
use vireo_market::{Date, MAX_ROLL_DAYS};
use vireo_protocol::{
    VenueId,
    limits::{SETTLEMENT_NODE_COUNT, VENUE_COMMITTEE_SIZE},
};
use vireo_tables::{InputError, Source, parse_date};

use crate::limits::{
    MAX_CLOCK_OFFSET_MS, MAX_DISK_OPERATIONS_PER_SECOND, MAX_FALSE_CLAIMS, MAX_INVALID_CHALLENGES_PER_SECOND,
    MAX_LINK_DELAY_MS, MAX_QUOTE_TIMEOUT_MS, MAX_SCENARIO_BYTES, MAX_SITES, MAX_TIME_MS,
    MAX_VENUE_BOND_CLAIMS,
};

pub(crate) const FILE_NAME: &str = "scenario.toml";

/// The settings of a replay, and what goes wrong during it. Every `at_ms` counts from the start of the replay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Interest accrues to this date.
    #[serde(serialize_with = "serialize_date", deserialize_with = "deserialize_date")]
    pub settlement_date: Date,
    pub challenge_window_ms: u64,
    pub response_window_ms: u64,
    /// An auction closes when every named dealer has answered, or after this long.
    pub quote_timeout_ms: u64,
    /// The number of claims that each venue's bond covers. By default it covers peak load.
    pub venue_bond_claims: Option<u64>,
    /// Whether orders get the gateway's default lifetime instead of the longest one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub use_default_lifetime: bool,
    /// Whether each client lists two venues, so that all venues have orders whatever the load.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub use_all_venues: bool,
    pub sites: Option<Sites>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub challenge_floods: Vec<ChallengeFlood>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub false_claims: Vec<FalseClaims>,
    /// In ascending order of `at_ms` and of `date`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rolls: Vec<Roll>,
}

/// The operators roll the business date to `date`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roll {
    pub at_ms: u64,
    #[serde(serialize_with = "serialize_date", deserialize_with = "deserialize_date")]
    pub date: Date,
}

/// The sites over which every committee, and each gateway's replicas, are spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sites {
    pub count: u8,
    /// The delay that a message and its reply together have between two sites.
    #[serde(default)]
    pub round_trip_ms: u64,
}

/// An action on some nodes of a committee, undone after `duration_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_ms: u64,
    /// `None`, which the file spells `inf`, for a fault that is never undone.
    #[serde(serialize_with = "serialize_duration", deserialize_with = "deserialize_duration")]
    pub duration_ms: Option<u64>,
    #[serde(deserialize_with = "deserialize_keyword")]
    pub action: FaultAction,
    #[serde(deserialize_with = "deserialize_keyword")]
    pub committee: Committee,
    /// Only for the decision and instruction committees, where `None` means every venue.
    pub venue: Option<VenueId>,
    /// Indexes inside the committee. An index may repeat. Empty exactly for [`Committee::All`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<usize>,
    /// Only for [`Committee::Gateway`], where `None` means every replica.
    pub replica: Option<ReplicaChoice>,
    /// Only for [`Committee::All`]: restricts it to the processes of the site with this index.
    pub site: Option<u8>,
    /// Present exactly if `action` is [`FaultAction::ClockSkew`].
    pub offset_ms: Option<i64>,
    /// Only for [`FaultAction::Partition`]: the nodes of simultaneous partitions with one `side` reach each other.
    pub side: Option<String>,
    /// Only for [`FaultAction::Slow`]: the percentage of the time in which the nodes' processes run.
    pub cpu_percent: Option<u64>,
    /// Only for [`FaultAction::Slow`]: the delay of all that the nodes send to other nodes.
    pub link_delay_ms: Option<u64>,
    /// Only for [`FaultAction::Slow`]: the rate limit of each node's log syncs.
    pub disk_operations_per_second: Option<u64>,
}

/// One of a gateway's replicas: `"active"`, or an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum ReplicaChoice {
    /// The replica that is active when the fault starts.
    Active,
    Index(u8),
}

impl TryFrom<toml::Value> for ReplicaChoice {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let choice = match &value {
            toml::Value::String(text) => text.eq_ignore_ascii_case("active").then_some(Self::Active),
            toml::Value::Integer(index) => u8::try_from(*index).ok().map(Self::Index),
            _ => None,
        };
        choice.ok_or_else(|| format!("replica must be \"active\" or a replica's index, got {value}"))
    }
}

impl From<ReplicaChoice> for toml::Value {
    fn from(choice: ReplicaChoice) -> Self {
        match choice {
            ReplicaChoice::Active => "active".into(),
            ReplicaChoice::Index(index) => index.into(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGKILL, then a restart on the same disk.
    Kill,
    /// SIGKILL, then a restart with the same keys and an empty data directory.
    Wipe,
    /// SIGKILL, then a restart on the data directory as it was when the replay began.
    Rollback,
    /// The nodes reach each other and clients, but no other node. Those of a `site` reach only each other.
    Partition,
    /// The nodes' wall clocks are off by `offset_ms`.
    ClockSkew,
    /// The nodes are limited by one or more of `cpu_percent`, `link_delay_ms` and `disk_operations_per_second`.
    Slow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Committee {
    Settlement,
    Decision,
    Instruction,
    /// The dealers' gateways, followed by the clients'.
    Gateway,
    /// Every process of the network.
    All,
}

/// A period in which attackers challenge honest claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChallengeFlood {
    pub at_ms: u64,
    pub duration_ms: u64,
    /// The share of pending claims that funded attackers challenge.
    #[serde(default)]
    pub fraction: f64,
    /// The rate of extra challenges that are duplicate, unfunded, late or badly signed.
    #[serde(default)]
    pub invalid_per_second: u64,
    #[serde(default)]
    pub timing: ChallengeTiming,
}

/// When a flood challenges a claim: `"immediate"`, `"all_at_once"`, `{ interval_ms = N }` or `{ age_ms = N }`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChallengeTiming {
    /// As soon as the claim appears.
    #[default]
    Immediate,
    /// In one burst, which covers the claims that are pending at `at_ms`.
    AllAtOnce,
    /// In a burst at `at_ms` and then at this interval.
    IntervalMs(u64),
    /// When the claim has this age on ledger time.
    AgeMs(u64),
}

/// Three corrupt signers of `venue` race `count` claims for losing quotes ahead of the honest claims.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseClaims {
    pub at_ms: u64,
    pub venue: VenueId,
    pub count: u64,
}

/// A key whose value has the right type but is not allowed.
struct InvalidKey {
    /// The name of the array of tables that holds the key, and the index in it.
    entry: Option<(&'static str, usize)>,
    key: &'static str,
    message: String,
}

impl InvalidKey {
    fn new(key: &'static str, message: impl Display) -> Self {
        Self { entry: None, key, message: format!("{key} {message}") }
    }

    /// Returns the offset of the key's value in `text`, or that of its table if the key is absent.
    fn find_offset(&self, text: &str) -> Option<usize> {
        let document = toml::de::DeTable::parse(text).ok()?;
        let document = toml::Spanned::new(document.span(), DeValue::Table(document.into_inner()));
        let table = match self.entry {
            Some((name, index)) => document.get_ref().get(name)?.get_ref().get(index)?,
            None => &document,
        };
        let value = self.key.split('.').try_fold(table, |table, key| table.get_ref().get(key));
        Some(value.unwrap_or(table).span().start)
    }
}

impl Scenario {
    /// Reads and validates the scenario at `path`, for a network of `venue_count` venues.
    pub fn load(path: &Path, venue_count: usize) -> Result<Self, InputError> {
        let source = Source::read(path, MAX_SCENARIO_BYTES)?;
        let create_error = |offset: Option<usize>, field, message| InputError {
            line: offset.map(|offset| source.find_line(offset)),
            column: offset.map(|offset| source.find_character_column(offset)),
            field,
            ..source.create_file_error(message)
        };
        let scenario: Self = toml::from_str(&source.text).map_err(|error| {
            create_error(error.span().map(|span| span.start), None, error.message().into())
        })?;
        scenario
            .validate(venue_count)
            .map_err(|error| create_error(error.find_offset(&source.text), Some(error.key), error.message))?;
        Ok(scenario)
    }

    fn validate(&self, venue_count: usize) -> Result<(), InvalidKey> {
        check_range("challenge_window_ms", self.challenge_window_ms, 1..=MAX_TIME_MS)?;
        check_range("response_window_ms", self.response_window_ms, 1..=MAX_TIME_MS)?;
        check_range("quote_timeout_ms", self.quote_timeout_ms, 1..=MAX_QUOTE_TIMEOUT_MS)?;
        check_range("venue_bond_claims", self.venue_bond_claims.unwrap_or(0), 0..=MAX_VENUE_BOND_CLAIMS)?;
        if let Some(Sites { count, round_trip_ms }) = self.sites {
            check_range("sites.count", count, 1..=MAX_SITES)?;
            check_range("sites.round_trip_ms", round_trip_ms, 0..=MAX_LINK_DELAY_MS)?;
        }
        check_entries("faults", &self.faults, |fault| fault.validate(venue_count, self.sites))?;
        check_entries("challenge_floods", &self.challenge_floods, |flood| {
            check_range("at_ms", flood.at_ms, 0..=MAX_TIME_MS)?;
            check_range("duration_ms", flood.duration_ms, 0..=MAX_TIME_MS)?;
            if let ChallengeTiming::IntervalMs(time_ms) | ChallengeTiming::AgeMs(time_ms) = flood.timing {
                check_range("timing", time_ms, 0..=MAX_TIME_MS)?;
            }
            check_range("fraction", flood.fraction, 0.0..=1.0)?;
            check_range("invalid_per_second", flood.invalid_per_second, 0..=MAX_INVALID_CHALLENGES_PER_SECOND)
        })?;
        let mut previous = Roll { at_ms: 0, date: self.settlement_date };
        check_entries("rolls", &self.rolls, |roll| {
            let Roll { at_ms, date } = std::mem::replace(&mut previous, *roll);
            check_range("at_ms", roll.at_ms, at_ms..=MAX_TIME_MS)?;
            if roll.date.is_weekend() || !(1..=MAX_ROLL_DAYS).contains(&date.count_days_until(roll.date)) {
                let message = format!(
                    "must be a weekday from 1 to {MAX_ROLL_DAYS} days after {date}, got {}",
                    roll.date
                );
                return Err(InvalidKey::new("date", message));
            }
            Ok(())
        })?;
        check_entries("false_claims", &self.false_claims, |claims| {
            check_range("at_ms", claims.at_ms, 0..=MAX_TIME_MS)?;
            check_venue(claims.venue, venue_count)?;
            check_range("count", claims.count, 0..=MAX_FALSE_CLAIMS)
        })
    }
}

impl Fault {
    fn validate(&self, venue_count: usize, sites: Option<Sites>) -> Result<(), InvalidKey> {
        check_range("at_ms", self.at_ms, 0..=MAX_TIME_MS)?;
        match (self.duration_ms, self.action) {
            (Some(duration_ms), _) => check_range("duration_ms", duration_ms, 0..=MAX_TIME_MS)?,
            (None, FaultAction::Kill | FaultAction::Pause | FaultAction::Partition) => {}
            (None, _) => {
                return Err(InvalidKey::new("duration_ms", "can be inf only for kill, pause and partition"));
            }
        }
        if self.replica.is_some() && self.committee != Committee::Gateway {
            return Err(InvalidKey::new("replica", "applies only to committee gateway"));
        }
        match (self.site, sites) {
            (None, _) => {}
            _ if self.committee != Committee::All => {
                return Err(InvalidKey::new("site", "applies only to committee all"));
            }
            (Some(site), Some(sites)) => check_range("site", site, 0..=sites.count - 1)?,
            (Some(_), None) => return Err(InvalidKey::new("site", "requires the scenario's sites table")),
        }
        let is_in_venue = matches!(self.committee, Committee::Decision | Committee::Instruction);
        match self.venue {
            Some(_) if !is_in_venue => {
                return Err(InvalidKey::new(
                    "venue",
                    "applies only to the decision and instruction committees",
                ));
            }
            Some(venue) => check_venue(venue, venue_count)?,
            None => {}
        }
        match (self.committee == Committee::All, self.nodes.is_empty()) {
            (true, false) => return Err(InvalidKey::new("nodes", "does not apply to committee all")),
            (false, true) => return Err(InvalidKey::new("nodes", "must name at least one node")),
            _ => {}
        }
        if self.side.is_some() && self.action != FaultAction::Partition {
            return Err(InvalidKey::new("side", "applies only to partition"));
        }
        let node_count = match self.committee {
            Committee::Settlement => SETTLEMENT_NODE_COUNT,
            Committee::Decision | Committee::Instruction => VENUE_COMMITTEE_SIZE,
            // Only the network knows its gateway count.
            Committee::Gateway | Committee::All => usize::MAX,
        };
        self.nodes.iter().try_for_each(|&index| check_range("nodes", index, 0..=node_count - 1))?;
        self.validate_slow_keys()?;
        match (self.action, self.offset_ms) {
            (FaultAction::ClockSkew, Some(offset_ms)) => {
                check_range("offset_ms", offset_ms, -MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS)
            }
            (FaultAction::ClockSkew, None) => Err(InvalidKey::new("offset_ms", "is required for clock_skew")),
            (_, Some(_)) => Err(InvalidKey::new("offset_ms", "applies only to clock_skew")),
            (_, None) => Ok(()),
        }
    }

    fn validate_slow_keys(&self) -> Result<(), InvalidKey> {
        let keys = [
            ("cpu_percent", self.cpu_percent, 99),
            ("link_delay_ms", self.link_delay_ms, MAX_LINK_DELAY_MS),
            ("disk_operations_per_second", self.disk_operations_per_second, MAX_DISK_OPERATIONS_PER_SECOND),
        ];
        let is_slow = self.action == FaultAction::Slow;
        if is_slow && keys.iter().all(|(_, value, _)| value.is_none()) {
            return Err(InvalidKey::new(
                "action",
                "slow requires cpu_percent, link_delay_ms or disk_operations_per_second",
            ));
        }
        keys.into_iter().try_for_each(|(key, value, max_value)| match value {
            Some(value) if is_slow => check_range(key, value, 1..=max_value),
            Some(_) => Err(InvalidKey::new(key, "applies only to slow")),
            None => Ok(()),
        })
    }
}

fn check_range<T: PartialOrd + Display>(
    key: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), InvalidKey> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(InvalidKey::new(key, format_args!("must be from {} to {}, got {value}", range.start(), range.end())))
}

fn check_venue(venue: VenueId, venue_count: usize) -> Result<(), InvalidKey> {
    if usize::from(venue) < venue_count {
        return Ok(());
    }
    Err(InvalidKey::new(
        "venue",
        format_args!("must be below the network's venue count {venue_count}, got {venue}"),
    ))
}

fn check_entries<T>(
    name: &'static str,
    entries: &[T],
    mut check_entry: impl FnMut(&T) -> Result<(), InvalidKey>,
) -> Result<(), InvalidKey> {
    entries.iter().enumerate().try_for_each(|(index, entry)| {
        check_entry(entry).map_err(|error| InvalidKey { entry: Some((name, index)), ..error })
    })
}

fn serialize_duration<S: Serializer>(duration_ms: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    match duration_ms {
        Some(duration_ms) => duration_ms.serialize(serializer),
        None => f64::INFINITY.serialize(serializer),
    }
}

/// Accepts an integer or `inf`, which JSON stores as `null`.
fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    match Option::<toml::Value>::deserialize(deserializer)? {
        None | Some(toml::Value::Float(f64::INFINITY)) => Ok(None),
        Some(toml::Value::Integer(duration_ms @ 0..)) => Ok(Some(duration_ms.cast_unsigned())),
        Some(value) => {
            Err(de::Error::custom(format_args!("duration_ms must be an integer from 0 or inf, got {value}")))
        }
    }
}

fn serialize_date<S: Serializer>(date: &Date, serializer: S) -> Result<S::Ok, S::Error> {
    date.to_string().parse::<toml::value::Datetime>().map_err(ser::Error::custom)?.serialize(serializer)
}

/// Accepts a TOML date, or a string in any unambiguous spelling.
fn deserialize_date<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Date, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        value => value.to_string(),
    };
    parse_date(&text, || None).map_err(|error| de::Error::custom(format_args!("settlement_date: {error}")))
}

/// Accepts a variant's name in any letter case.
fn deserialize_keyword<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    T::deserialize(de::value::StringDeserializer::new(
        String::deserialize(deserializer)?.to_ascii_lowercase(),
    ))
}
