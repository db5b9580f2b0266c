//! The arguments of a roll schedule, and the scheduled rolls of a directory's market.

use anyhow::Result;
use jiff::{Timestamp, civil::Time};
use vireo_market::{
    CommittedUpdate, MAX_ROLL_DAYS, Market, MarketChange, MarketUpdate, RollResolver, RollSchedule,
};
use vireo_reports::format_time;
use vireo_runtime::{SystemClock, WallClock};

use crate::{connection::NetworkFiles, market::merge_and_save_market, output::InvalidArgument};

const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("schedule").required(true))]
pub struct ScheduleArguments {
    /// Roll at this time of every business day, in the market's time zone
    #[arg(long, value_name = "HH:MM", group = "schedule", value_parser = |text: &str| Time::strptime("%H:%M", text))]
    daily_at: Option<Time>,
    /// Roll once at each of these instants, such as 2027-02-01T17:00:00Z. One that has passed rolls at once
    #[arg(long, value_name = "TIMES", group = "schedule", value_delimiter = ',')]
    at: Vec<Timestamp>,
    /// End the schedule
    #[arg(long, group = "schedule")]
    manual: bool,
}

impl ScheduleArguments {
    pub(super) fn create_change(self, market: &Market) -> Result<MarketChange> {
        let now_ms = SystemClock.get_unix_time_ms();
        let (schedule, earliest_ms) = match self.daily_at {
            Some(time) => {
                let (hour, minute) = (time.hour().unsigned_abs(), time.minute().unsigned_abs());
                (RollSchedule::Daily { hour, minute, settlement_days: 0 }, now_ms)
            }
            None if self.manual => (RollSchedule::Manual, now_ms),
            None => {
                let times_ms = self.at.iter().map(|time| time.as_millisecond().try_into().unwrap_or(0));
                (RollSchedule::Instants(times_ms.collect()), now_ms - DAY_MS)
            }
        };
        if matches!(&schedule, RollSchedule::Instants(times_ms) if times_ms.len() < self.at.len()) {
            return Err(InvalidArgument::new("--at", "an instant is repeated").into());
        }
        let change = MarketChange::SetRollSchedule(schedule);
        let latest_ms = now_ms + MAX_ROLL_DAYS as u64 * DAY_MS;
        if let Some(unix_ms) = find_first_roll_unix_ms(market, &change)
            .filter(|unix_ms| !(earliest_ms..=latest_ms).contains(unix_ms))
        {
            let reason = format!(
                "the business date {} would end at {}, expected a time in the next {MAX_ROLL_DAYS} days",
                market.settlement_date,
                format_time(unix_ms)
            );
            return Err(InvalidArgument::new("change", reason).into());
        }
        Ok(change)
    }
}

fn find_first_roll_unix_ms(market: &Market, change: &MarketChange) -> Option<u64> {
    let update = MarketUpdate { salt: Default::default(), changes: vec![change.clone()] };
    market.apply_update(&CommittedUpdate { ledger_time_ms: 0, update }).get_next_roll_unix_ms()
}

pub(super) fn describe_schedule(schedule: &RollSchedule, market: Option<&Market>) -> String {
    let times = match schedule {
        RollSchedule::Manual => return "end the roll schedule".to_owned(),
        RollSchedule::Daily { hour, minute, settlement_days } => {
            format!(
                "{hour:02}:{minute:02} local time on every business day, for settlement at T+{settlement_days}"
            )
        }
        RollSchedule::Instants(times_ms) => {
            Vec::from_iter(times_ms.iter().copied().map(format_time)).join(", ")
        }
    };
    let first_roll = market.and_then(|market| {
        let unix_ms = find_first_roll_unix_ms(market, &MarketChange::SetRollSchedule(schedule.clone()))?;
        Some(format!("; the date {} ends at {}", market.settlement_date, format_time(unix_ms)))
    });
    format!("roll the date to the next business day at {times}{}", first_roll.unwrap_or_default())
}

/// Applies `updates`, which continue `market`, and the due rolls. Saves the result in the directory, and returns it.
pub async fn advance_market(
    network: &NetworkFiles,
    mut market: Market,
    updates: &[MarketUpdate],
) -> Result<Market> {
    let (mut ledger, mut resolver) = (network.connect_to_ledger().await?, RollResolver::default());
    resolver.add_header(&market, ledger.read_latest_header().await?);
    let first_index = market.history.updates.len();
    loop {
        let updates = updates[market.history.updates.len() - first_index..].iter().cloned();
        let progress = resolver.advance_market(&market, ledger.get_configuration(), updates);
        market = progress.market.unwrap_or(market);
        let Some(height) = progress.missing_height else { break };
        resolver.add_header(&market, ledger.read_header(height).await?);
    }
    merge_and_save_market(network, &market)?;
    Ok(market)
}

/// Saves the due rolls, if the directory has a market with a schedule. A settlement firm's has no market.
pub(super) async fn save_rolls(network: &NetworkFiles) -> Result<()> {
    if network.layout.get_market_file().exists() {
        let market = network.load_market()?;
        if market.history.roll_schedule != RollSchedule::Manual {
            advance_market(network, market, &[]).await?;
        }
    }
    Ok(())
}
