//! The parameters of a generated workload.

use std::{fmt::Display, ops::RangeInclusive};

use super::listing::BUSIEST_PAIR_INDEX;
use crate::limits::{
    MAX_HOLDINGS, MAX_INSTRUMENTS, MAX_MEMBERS, MAX_ORDERS, MAX_QUOTE_TIMEOUT_MS, MAX_QUOTES_PER_ORDER,
    MAX_TIME_MS,
};

/// The parameters of a generated workload.
#[derive(Clone, Debug, PartialEq, clap::Args, serde::Serialize)]
pub struct GeneratorOptions {
    /// Orders per second
    #[arg(long, default_value_t = Self::DEFAULT.rate)]
    pub rate: u64,
    /// Duration of the order flow
    #[arg(long, default_value_t = Self::DEFAULT.seconds)]
    pub seconds: u64,
    /// Number of dealers
    #[arg(long, default_value_t = Self::DEFAULT.dealers)]
    pub dealers: u32,
    /// Number of clients
    #[arg(long, default_value_t = Self::DEFAULT.clients)]
    pub clients: u32,
    /// Number of bonds and currency pairs
    #[arg(long, default_value_t = Self::DEFAULT.instruments)]
    pub instruments: u32,
    /// Seed of the random number generator
    #[arg(long, default_value_t = Self::DEFAULT.seed)]
    pub seed: u64,
    /// Share of orders that settle at once, with evidence
    #[arg(long, default_value_t = Self::DEFAULT.proven_fraction)]
    pub proven_fraction: f64,
    /// Share of orders that are netted for T+1. Only `workload generate` has this option.
    #[arg(skip)]
    #[serde(skip)]
    pub netted_fraction: f64,
    /// Only the orders before this time may be netted. Only `workload generate` has this option.
    #[arg(skip)]
    #[serde(skip)]
    pub netted_seconds: Option<u64>,
    /// Share of orders that are packages of 2 to 6 lines
    #[arg(long, default_value_t = Self::DEFAULT.package_fraction)]
    pub package_fraction: f64,
    /// Share of orders that go to two venues at once
    #[arg(long, default_value_t = Self::DEFAULT.dual_path_fraction)]
    pub dual_path_fraction: f64,
    /// Number of dealers that quote each order, if there are that many
    #[arg(long, default_value_t = Self::DEFAULT.quotes_per_order)]
    pub quotes_per_order: u32,
    /// Share of orders that are wide requests
    #[arg(long, default_value_t = Self::DEFAULT.wide_fraction)]
    pub wide_fraction: f64,
    /// Number of dealers that quote each wide request, if there are that many
    #[arg(long, default_value_t = Self::DEFAULT.quotes_per_wide_order)]
    pub quotes_per_wide_order: u32,
    /// Share of orders that the busiest dealer wins [default: as Zipf's law gives]
    #[arg(long)]
    pub top_dealer_share: Option<f64>,
    /// Fund each dealer only for the orders that it wins, instead of for all that it quotes
    #[arg(long)]
    pub tight_funding: bool,
    /// Multiple of the rate during a burst. Each added order buys the busiest currency pair
    #[arg(long, default_value_t = Self::DEFAULT.burst_factor)]
    pub burst_factor: f64,
    /// Duration of each burst
    #[arg(long, default_value_t = Self::DEFAULT.burst_seconds)]
    pub burst_seconds: u64,
    /// Time before the first burst, and between bursts
    #[arg(long, default_value_t = Self::DEFAULT.burst_gap_seconds)]
    pub burst_gap_seconds: u64,
    /// Time in which a claim can be challenged
    #[arg(long, default_value_t = Self::DEFAULT.challenge_window_ms)]
    pub challenge_window_ms: u64,
    /// Time in which a challenge must be answered
    #[arg(long, default_value_t = Self::DEFAULT.response_window_ms)]
    pub response_window_ms: u64,
    /// Longest duration of an auction
    #[arg(long, default_value_t = Self::DEFAULT.quote_timeout_ms)]
    pub quote_timeout_ms: u64,
    /// Add holdings that no order uses until there are this many
    #[arg(long, default_value_t = Self::DEFAULT.min_holdings)]
    pub min_holdings: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GeneratorError {
    #[error("{parameter} must be from {min} to {max}, got {actual}")]
    OutOfRange { parameter: &'static str, min: String, max: String, actual: String },
    #[error("the orders need {holding_count} holdings, above the limit of {MAX_HOLDINGS}; use fewer members")]
    TooManyHoldings { holding_count: usize },
}

impl Default for GeneratorOptions {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl GeneratorOptions {
    const DEFAULT: Self = Self {
        rate: 2_500,
        seconds: 60,
        dealers: 40,
        clients: 3_000,
        instruments: 5_000,
        seed: 1,
        proven_fraction: 0.05,
        netted_fraction: 0.0,
        netted_seconds: None,
        package_fraction: 0.02,
        dual_path_fraction: 0.01,
        quotes_per_order: 3,
        wide_fraction: 0.0,
        quotes_per_wide_order: 40,
        top_dealer_share: None,
        tight_funding: false,
        burst_factor: 1.0,
        burst_seconds: 10,
        burst_gap_seconds: 15,
        challenge_window_ms: 20_000,
        response_window_ms: 30_000,
        quote_timeout_ms: 1_000,
        min_holdings: 0,
    };

    /// Checks the range of each option.
    pub fn validate(&self) -> Result<(), GeneratorError> {
        check_range("seconds", self.seconds, 1..=MAX_TIME_MS / 1000)?;
        check_range("rate", self.rate, 1..=MAX_ORDERS as u64 / self.seconds)?;
        check_range("burst_seconds", self.burst_seconds, 1..=MAX_TIME_MS / 1000)?;
        check_range("burst_gap_seconds", self.burst_gap_seconds, 0..=MAX_TIME_MS / 1000)?;
        if self.burst_factor != 1.0 {
            check_range("burst_gap_seconds", self.burst_gap_seconds, 0..=self.seconds - 1)?;
            let max_added_rate = (MAX_ORDERS as u64 - self.rate * self.seconds) / self.sum_burst_seconds();
            check_range(
                "burst_factor",
                self.burst_factor,
                1.0..=1.0 + max_added_rate as f64 / self.rate as f64,
            )?;
            check_range(
                "instruments",
                self.instruments,
                BUSIEST_PAIR_INDEX as u32 + 1..=MAX_INSTRUMENTS as u32,
            )?;
        }
        check_range("dealers", self.dealers, 1..=MAX_QUOTES_PER_ORDER as u32)?;
        check_range("clients", self.clients, 1..=MAX_MEMBERS as u32 - self.dealers)?;
        check_range("instruments", self.instruments, 1..=MAX_INSTRUMENTS as u32)?;
        check_range("proven_fraction", self.proven_fraction, 0.0..=1.0)?;
        check_range("netted_fraction", self.netted_fraction, 0.0..=1.0)?;
        check_range("netted_seconds", self.netted_seconds.unwrap_or(self.seconds), 1..=self.seconds)?;
        check_range("package_fraction", self.package_fraction, 0.0..=1.0)?;
        check_range("dual_path_fraction", self.dual_path_fraction, 0.0..=1.0)?;
        check_range("quotes_per_order", self.quotes_per_order, 1..=MAX_QUOTES_PER_ORDER as u32)?;
        check_range("wide_fraction", self.wide_fraction, 0.0..=1.0)?;
        check_range("quotes_per_wide_order", self.quotes_per_wide_order, 1..=MAX_QUOTES_PER_ORDER as u32)?;
        let min_share = if self.dealers == 1 { 1.0 } else { 0.0 };
        check_range("top_dealer_share", self.top_dealer_share.unwrap_or(1.0), min_share..=1.0)?;
        check_range("challenge_window_ms", self.challenge_window_ms, 1..=MAX_TIME_MS)?;
        check_range("response_window_ms", self.response_window_ms, 1..=MAX_TIME_MS)?;
        check_range("quote_timeout_ms", self.quote_timeout_ms, 1..=MAX_QUOTE_TIMEOUT_MS)?;
        check_range("min_holdings", self.min_holdings, 0..=MAX_HOLDINGS as u32)
    }

    /// Returns the total duration of the bursts within `seconds`.
    pub(super) fn sum_burst_seconds(&self) -> u64 {
        let period_seconds = self.burst_gap_seconds + self.burst_seconds;
        self.seconds / period_seconds * self.burst_seconds
            + (self.seconds % period_seconds).saturating_sub(self.burst_gap_seconds)
    }
}

pub(super) fn check_range<T: PartialOrd + Display>(
    parameter: &'static str,
    actual: T,
    range: RangeInclusive<T>,
) -> Result<(), GeneratorError> {
    if range.contains(&actual) {
        return Ok(());
    }
    let (min, max, actual) = (range.start().to_string(), range.end().to_string(), actual.to_string());
    Err(GeneratorError::OutOfRange { parameter, min, max, actual })
}
