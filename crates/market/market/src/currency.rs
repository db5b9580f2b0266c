//! Currencies and the assets that members hold.

use std::{cmp::Ordering, fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    InstrumentId,
    text_encoding::{ParseError, impl_text_encoding, impl_text_serde},
};

/// An ISO 4217 currency that has a minor unit, or the offshore yuan. Currencies are ordered by code.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Currency {
    /// `None` for the offshore yuan.
    iso_currency: Option<iso_currency::Currency>,
    minor_digits: u8,
}

impl Currency {
    /// It trades apart from CNY, at its own rate.
    const OFFSHORE_YUAN: Self = Self { iso_currency: None, minor_digits: 2 };

    pub(crate) fn is_in_iso_4217(self) -> bool {
        self.iso_currency.is_some()
    }

    /// Returns the upper-case alphabetic code.
    pub fn as_str(&self) -> &'static str {
        self.iso_currency.map_or("CNH", |iso_currency| iso_currency.code())
    }

    /// Returns the number of decimals of the minor unit: 2 for USD, 0 for JPY, 3 for KWD.
    pub fn get_minor_digits(self) -> u32 {
        self.minor_digits.into()
    }
}

impl FromStr for Currency {
    type Err = ParseError;

    /// Parses an alphabetic code in any letter case.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        iso_currency::Currency::from_code(&text.to_ascii_uppercase())
            .and_then(|iso_currency| {
                Some(Self {
                    iso_currency: Some(iso_currency),
                    minor_digits: iso_currency.exponent()?.try_into().ok()?,
                })
            })
            .or(text.eq_ignore_ascii_case(Self::OFFSHORE_YUAN.as_str()).then_some(Self::OFFSHORE_YUAN))
            .ok_or_else(|| {
                ParseError::new("currency", text, "an ISO 4217 code that has a minor unit, or CNH")
            })
    }
}

impl Ord for Currency {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl PartialOrd for Currency {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl_text_encoding!(Currency);

/// Cash in one currency, or the face amount of one bond.
///
/// Its text form is the currency code or the instrument id. A stored bond's id can be a currency code, so pass a parsed
/// one to [`Market::resolve_asset`](crate::Market::resolve_asset).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Asset {
    Currency(Currency),
    Bond(InstrumentId),
}

impl Asset {
    pub fn as_str(&self) -> &str {
        match self {
            Self::Currency(currency) => currency.as_str(),
            Self::Bond(instrument_id) => instrument_id.as_str(),
        }
    }
}

impl FromStr for Asset {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text.parse().map(Self::Currency).or_else(|_| text.parse().map(Self::Bond))
    }
}

impl fmt::Display for Asset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl_text_serde!(Asset);
