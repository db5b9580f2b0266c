//! Reference prices, collars and currency values: the data that limits an order without a limit price, and that
//! ranks the quotes of a package.

use std::{collections::BTreeMap, fmt, num::NonZeroU64, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_protocol::Side;

use crate::{
    Currency, InstrumentId, Market,
    decimal::{format_scaled, parse_scaled},
    text_encoding::{ParseError, impl_text_serde},
};

/// The value of one major unit of a currency, in a unit that all currencies share. It has 12 decimals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReferenceValue(NonZeroU64);

impl ReferenceValue {
    pub const SCALE_DIGITS: u32 = 12;
    pub const ONE: Self = Self(NonZeroU64::new(10u64.pow(Self::SCALE_DIGITS)).unwrap());

    /// Returns the value `scaled / 10^12`, or `None` for zero.
    pub fn from_scaled(scaled: u64) -> Option<Self> {
        NonZeroU64::new(scaled).map(Self)
    }

    /// Returns the value times 10^12.
    pub fn get_scaled(self) -> u64 {
        self.0.get()
    }
}

impl FromStr for ReferenceValue {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        (parse_scaled(text, Self::SCALE_DIGITS).ok().flatten().and_then(Self::from_scaled)).ok_or_else(|| {
            ParseError::new(
                "reference_value",
                text,
                "a positive number up to 18446744 with at most 12 decimals",
            )
        })
    }
}

impl fmt::Display for ReferenceValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format_scaled(self.0.get(), Self::SCALE_DIGITS))
    }
}

impl_text_serde!(ReferenceValue);

/// The largest adverse deviation from a reference price. Its text form is a percentage with up to 8 decimals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Collar(u64);

impl Collar {
    const PERCENT_DIGITS: u32 = 8;
    const ONE_PERCENT: u64 = 10u64.pow(Self::PERCENT_DIGITS);
    /// The collar of an instrument that has a reference price and states no `collar_percent`.
    pub const DEFAULT: Self = Self::from_percent(5);

    pub const fn from_percent(percent: u64) -> Self {
        Self(percent.saturating_mul(Self::ONE_PERCENT))
    }

    /// Returns the narrowest collar around the positive `reference_price` that admits `price`.
    pub fn from_deviation(reference_price: u64, price: u64) -> Self {
        let deviation = u128::from(price.abs_diff(reference_price)) * u128::from(100 * Self::ONE_PERCENT);
        Self(deviation.div_ceil(reference_price.into()).try_into().unwrap_or(u64::MAX))
    }
}

impl FromStr for Collar {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        (parse_scaled(text, Self::PERCENT_DIGITS).ok().flatten().map(Self))
            .ok_or_else(|| ParseError::new("collar_percent", text, "a percentage with at most 8 decimals"))
    }
}

impl fmt::Display for Collar {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format_scaled(self.0, Self::PERCENT_DIGITS))
    }
}

impl_text_serde!(Collar);

/// An instrument's reference price and its collar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReferencePrice {
    /// As [`Instrument::parse_price`](crate::Instrument::parse_price) returns it.
    pub encoded_price: u64,
    pub collar_percent: Collar,
}

impl ReferencePrice {
    /// Returns the worst encoded price within the collar for a client on `side`. It is at least 1.
    pub fn compute_limit(self, side: Side) -> u64 {
        let deviation = u128::from(self.encoded_price) * u128::from(self.collar_percent.0)
            / u128::from(100 * Collar::ONE_PERCENT);
        let deviation = u64::try_from(deviation).unwrap_or(u64::MAX);
        let limit = match side {
            Side::Buy => self.encoded_price.saturating_add(deviation),
            Side::Sell => self.encoded_price.saturating_sub(deviation),
        };
        limit.max(1)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReferenceData {
    pub prices: BTreeMap<InstrumentId, ReferencePrice>,
    pub currency_values: BTreeMap<Currency, ReferenceValue>,
}

/// Reference data that an order needs and the market lacks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MissingReferenceData {
    #[error("the market has no reference_price for instrument {0}, so the order needs a limit_price")]
    Price(InstrumentId),
    #[error(
        "the market has no reference_value for currency {0}, so the package needs its own currency_values"
    )]
    CurrencyValue(Currency),
}

impl Market {
    /// Returns the latest publication's data, and then that of the market file and the listings.
    fn list_reference_data(&self) -> impl Iterator<Item = &ReferenceData> {
        self.history.publication.iter().map(|publication| &publication.data).chain([&*self.reference_data])
    }

    pub fn get_currency_value(&self, currency: Currency) -> Option<ReferenceValue> {
        self.list_reference_data().find_map(|data| data.currency_values.get(&currency)).copied()
    }

    pub fn get_reference_price(&self, id: &InstrumentId) -> Option<ReferencePrice> {
        self.list_reference_data().find_map(|data| data.prices.get(id)).copied()
    }

    /// Returns the encoded limit price of an order line that states none. `side` is the client's.
    pub fn compute_collar_limit(&self, id: &InstrumentId, side: Side) -> Result<u64, MissingReferenceData> {
        let price = self.get_reference_price(id).ok_or_else(|| MissingReferenceData::Price(id.clone()))?;
        Ok(price.compute_limit(side))
    }
}
