//! Tradable instruments, and the conversion of their quantities and prices to and from market units.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Asset, BondInstrument, Currency, Date, InstrumentId, MAX_EX_DIVIDEND_DAYS,
    decimal::{
        DecimalError, MAX_AMOUNT, PRICE_SCALE_DIGITS, compute_principal, format_amount, format_scaled,
        parse_amount, parse_scaled, parse_thirty_seconds,
    },
};

/// A bond or a currency pair.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Instrument {
    pub id: InstrumentId,
    /// The cash currency. For FX this is the quote currency.
    pub currency: Currency,
    pub kind: InstrumentKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InstrumentKind {
    Bond(BondInstrument),
    Fx { base_currency: Currency },
}

/// The ledger holds digests of listings, so a bond's optional terms are encoded only under a tag of their own.
impl InstrumentKind {
    const BOND_TAG: u8 = 0;
    const FX_TAG: u8 = 1;
    const BOND_WITH_SCHEDULE_TAG: u8 = 2;
    const BOND_WITH_DENOMINATION_TAG: u8 = 3;
    const BOND_WITH_COUPON_DAY_TAG: u8 = 4;
}

impl BorshSerialize for InstrumentKind {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let bond = match self {
            Self::Fx { base_currency } => return borsh::to_writer(writer, &(Self::FX_TAG, base_currency)),
            Self::Bond(bond) => bond,
        };
        let terms =
            (bond.coupon_percent, bond.coupon_frequency, bond.day_count, bond.issue_date, bond.maturity_date);
        let schedule = (bond.first_coupon_date, bond.penultimate_coupon_date, bond.ex_dividend_days);
        let denomination = (bond.min_denomination, bond.denomination_increment);
        if let Some(coupon_day) = bond.coupon_day {
            let tag = Self::BOND_WITH_COUPON_DAY_TAG;
            return borsh::to_writer(writer, &(tag, terms, schedule, denomination, coupon_day));
        }
        if denomination != (None, None) {
            return borsh::to_writer(
                writer,
                &(Self::BOND_WITH_DENOMINATION_TAG, terms, schedule, denomination),
            );
        }
        match bond.find_schedule_field() {
            None => borsh::to_writer(writer, &(Self::BOND_TAG, terms)),
            Some(_) => borsh::to_writer(writer, &(Self::BOND_WITH_SCHEDULE_TAG, terms, schedule)),
        }
    }
}

impl BorshDeserialize for InstrumentKind {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            Self::FX_TAG => Ok(Self::Fx { base_currency: Currency::deserialize_reader(reader)? }),
            tag @ (Self::BOND_TAG | Self::BOND_WITH_SCHEDULE_TAG..=Self::BOND_WITH_COUPON_DAY_TAG) => {
                let (rate, frequency, day_count, issue_date, maturity_date) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let mut bond = BondInstrument::new(rate, frequency, day_count, issue_date, maturity_date);
                if tag != Self::BOND_TAG {
                    (bond.first_coupon_date, bond.penultimate_coupon_date, bond.ex_dividend_days) =
                        BorshDeserialize::deserialize_reader(reader)?;
                }
                if tag == Self::BOND_WITH_SCHEDULE_TAG {
                    bond.find_schedule_field().ok_or(io::ErrorKind::InvalidData)?;
                } else if tag == Self::BOND_WITH_DENOMINATION_TAG {
                    (bond.min_denomination, bond.denomination_increment) =
                        BorshDeserialize::deserialize_reader(reader)?;
                    bond.min_denomination
                        .or(bond.denomination_increment)
                        .ok_or(io::ErrorKind::InvalidData)?;
                } else if tag == Self::BOND_WITH_COUPON_DAY_TAG {
                    (bond.min_denomination, bond.denomination_increment) =
                        BorshDeserialize::deserialize_reader(reader)?;
                    bond.coupon_day = Some(i8::deserialize_reader(reader)?);
                }
                Ok(Self::Bond(bond))
            }
            tag => Err(io::Error::new(io::ErrorKind::InvalidData, format!("unknown instrument kind {tag}"))),
        }
    }
}

/// The reason why an instrument's terms are inconsistent, or why it cannot trade on a date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InstrumentError {
    #[error("the instrument_id {id} of a bond must not be a currency code")]
    IdIsCurrencyCode { id: InstrumentId },
    #[error("base_currency and currency are both {currency}")]
    IdenticalCurrencies { currency: Currency },
    #[error("maturity_date {maturity_date} must be after issue_date {issue_date}")]
    MaturityNotAfterIssue { issue_date: Date, maturity_date: Date },
    #[error(
        "the bond has matured: maturity_date {maturity_date} is not after settlement_date {settlement_date}"
    )]
    Matured { maturity_date: Date, settlement_date: Date },
    #[error("instrument {id} is suspended")]
    Suspended { id: InstrumentId },
    #[error("first_coupon_date {0} must be after issue_date, and not after maturity_date")]
    InvalidFirstCouponDate(Date),
    #[error("penultimate_coupon_date {0} must be a regular coupon date between issue_date and maturity_date")]
    InvalidPenultimateCouponDate(Date),
    #[error("coupon_day {0} does not follow from the bond's coupon dates and maturity_date")]
    InvalidCouponDay(i8),
    #[error("ex_dividend_days must be at most {MAX_EX_DIVIDEND_DAYS}, got {0}")]
    ExDividendTooLong(u8),
    #[error("coupon_frequency is 0, but the bond states {field}")]
    NeedsCoupons { field: &'static str },
    #[error("instrument_id {id} is a number that a spreadsheet has rounded; format the column as text")]
    IdIsRoundedNumber { id: InstrumentId },
    #[error("instrument_id {id} has the form of an ISIN or a CUSIP, but a wrong check digit")]
    WrongCheckDigit { id: InstrumentId },
    #[error("instrument_id {id} has a suffix that is reserved for FX terms amounts")]
    ReservedId { id: InstrumentId },
    #[error("instrument {id} is the inverse of a listed pair, which members can trade for a terms amount")]
    InversePair { id: InstrumentId },
    #[error(
        "instrument_id {id} spells the pair {base_currency}/{currency}, expected kind fx with base_currency \
         {base_currency} and currency {currency}"
    )]
    IdSpellsOtherTerms { id: InstrumentId, base_currency: Currency, currency: Currency },
    #[error(
        "instrument {id} is listed with its currencies in the reverse order of its id, so a buy would sell what \
         the id names; the operators must list those terms under another instrument_id"
    )]
    InvertedPair { id: InstrumentId },
}

impl Instrument {
    /// Checks that the terms are consistent with each other.
    pub fn validate(&self) -> Result<(), InstrumentError> {
        match self.kind {
            _ if self.is_terms_instrument() => Err(InstrumentError::ReservedId { id: self.id.clone() }),
            // A stored market may list a bond under a code that is not in ISO 4217.
            InstrumentKind::Bond(_) if self.id.as_str().parse().is_ok_and(Currency::is_in_iso_4217) => {
                Err(InstrumentError::IdIsCurrencyCode { id: self.id.clone() })
            }
            InstrumentKind::Bond(ref bond) => bond.validate(),
            InstrumentKind::Fx { base_currency } if base_currency == self.currency => {
                Err(InstrumentError::IdenticalCurrencies { currency: self.currency })
            }
            _ => Ok(()),
        }
    }

    /// Returns the pair's own currencies in the order in which the id has them, as in `FXEURGBP` or `USD.EURUSD`, or else
    /// its first two consecutive currency codes, as in `eur-gbp` or `FX.EURGBP.SPOT`. A bond's id must consist of them.
    pub(crate) fn find_spelled_pair(&self) -> Option<(Currency, Currency)> {
        let id = self.id.as_str().to_ascii_uppercase();
        let words = Vec::from_iter(id.split(|character: char| !character.is_ascii_alphabetic()));
        let find_own_pair = |letters: &str| {
            let InstrumentKind::Fx { base_currency } = self.kind else { return None };
            let pairs = [(base_currency, self.currency), (self.currency, base_currency)];
            pairs
                .into_iter()
                .find(|(first, second)| letters.contains(&[first.as_str(), second.as_str()].concat()))
        };
        let parse_pair = |index: usize| {
            let letters = words[index..].concat();
            let is_word_aligned = words[index].len() == 3 || words[index].len() >= 6;
            let is_candidate = match self.kind {
                InstrumentKind::Bond(_) => {
                    letters.len() == 6 && id.len() <= 7 && !id.contains(char::is_numeric)
                }
                InstrumentKind::Fx { .. } => true,
            };
            let pair = (letters.get(..3)?.parse().ok()?, letters.get(3..6)?.parse().ok()?);
            (is_word_aligned && is_candidate).then_some(pair)
        };
        (words.iter().find_map(|word| find_own_pair(word)))
            .or_else(|| find_own_pair(&words.concat()))
            .or_else(|| (0..words.len()).find_map(parse_pair))
    }

    /// Returns whether the id spells one of the pair's currencies in the other's position. Only a stored market has such a pair.
    pub fn is_inverted_pair(&self) -> bool {
        let InstrumentKind::Fx { base_currency } = self.kind else { return false };
        self.find_spelled_pair()
            .is_some_and(|(first, second)| first == self.currency || second == base_currency)
    }

    /// Refuses a bond that matures on or before `settlement_date`. A when-issued bond trades without accrued
    /// interest.
    pub fn check_tradable(&self, settlement_date: Date) -> Result<(), InstrumentError> {
        match self.kind {
            InstrumentKind::Bond(BondInstrument { maturity_date, .. })
                if maturity_date <= settlement_date =>
            {
                Err(InstrumentError::Matured { maturity_date, settlement_date })
            }
            _ => Ok(()),
        }
    }

    /// Returns the asset that the buyer receives: the bond or the base currency.
    pub fn get_traded_asset(&self) -> Asset {
        match self.kind {
            InstrumentKind::Bond(_) => Asset::Bond(self.id.clone()),
            InstrumentKind::Fx { base_currency } => Asset::Currency(base_currency),
        }
    }

    /// Returns the asset that the buyer pays.
    pub fn get_cash_asset(&self) -> Asset {
        Asset::Currency(self.currency)
    }

    /// Returns the decimals of the traded asset's minor unit. A bond's face uses the minor unit of its currency.
    pub fn get_quantity_digits(&self) -> u32 {
        match self.kind {
            InstrumentKind::Bond(_) => self.currency.get_minor_digits(),
            InstrumentKind::Fx { base_currency } => base_currency.get_minor_digits(),
        }
    }

    /// Returns the power of ten that turns a market price into an encoded price. It is at least 8.
    pub fn get_price_digits(&self) -> u32 {
        match self.kind {
            // A bond's price is per 100 of face.
            InstrumentKind::Bond(_) => PRICE_SCALE_DIGITS - 2,
            InstrumentKind::Fx { base_currency } => {
                PRICE_SCALE_DIGITS + self.currency.get_minor_digits() - base_currency.get_minor_digits()
            }
        }
    }

    /// Parses a positive face or base-currency amount and returns it in minor units.
    pub fn parse_quantity(&self, text: &str) -> Result<u64, DecimalError> {
        check_positive(parse_amount(text, self.get_quantity_digits())?)
    }

    /// Parses a positive market price and returns the encoded price. It never rounds.
    ///
    /// A bond's price may be in 32nds: `99-16`, `99-16+` or `99-162`. A terms instrument's is the rate of its pair.
    pub fn parse_price(&self, text: &str) -> Result<u64, DecimalError> {
        if self.is_terms_instrument() {
            return self.parse_rate(text);
        }
        let price = match (&self.kind, text.split_once('-')) {
            (InstrumentKind::Bond(_), Some((whole, ticks))) if !whole.is_empty() => {
                parse_thirty_seconds(whole, ticks, self.get_price_digits())?
            }
            _ => parse_scaled(text, self.get_price_digits())?,
        };
        check_positive(price.ok_or(DecimalError::PriceTooLarge)?)
    }

    /// Formats `quantity` minor units of the traded asset.
    pub fn format_quantity(&self, quantity: u64) -> String {
        format_amount(quantity, self.get_quantity_digits())
    }

    /// Formats an encoded price as an exact decimal market price without trailing zeros.
    pub fn format_price(&self, price: u64) -> String {
        if self.is_terms_instrument() {
            self.format_rate(price)
        } else {
            format_scaled(price, self.get_price_digits())
        }
    }

    /// Formats `cash` minor units of the cash currency.
    pub fn format_cash(&self, cash: u64) -> String {
        format_amount(cash, self.currency.get_minor_digits())
    }

    /// Formats `accrued` minor units of the cash currency, with a minus sign if they are negative.
    pub fn format_accrued(&self, accrued: i64) -> String {
        let sign = if accrued < 0 { "-" } else { "" };
        format!("{sign}{}", self.format_cash(accrued.unsigned_abs()))
    }

    /// Returns the interest accrued on `quantity` at `settlement_date`, in cash minor units. It is zero for FX.
    pub fn compute_accrued(&self, quantity: u64, settlement_date: Date) -> Result<i64, DecimalError> {
        match &self.kind {
            InstrumentKind::Bond(bond) => bond.compute_accrued(quantity, settlement_date),
            InstrumentKind::Fx { .. } => Ok(0),
        }
    }

    /// Returns what the buyer pays for `quantity` at the encoded `price`: principal plus accrued interest.
    pub fn compute_cash(
        &self,
        quantity: u64,
        price: u64,
        settlement_date: Date,
    ) -> Result<u64, DecimalError> {
        let accrued = self.compute_accrued(quantity, settlement_date)?;
        let cash = compute_principal(quantity, price)?
            .checked_add_signed(accrued)
            .ok_or(DecimalError::NegativeCash)?;
        if cash > MAX_AMOUNT { Err(DecimalError::AmountTooLarge) } else { Ok(cash) }
    }
}

fn check_positive(value: u64) -> Result<u64, DecimalError> {
    if value == 0 { Err(DecimalError::Zero) } else { Ok(value) }
}
