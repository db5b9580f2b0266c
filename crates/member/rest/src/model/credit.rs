//! The credit that a member grants for netted trades, what is used of it, and its holds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_gateway::api;
use vireo_market::{Currency, MemberId, format_amount, parse_amount};
use vireo_protocol::Nullifier;
use vireo_reports::AssetFormat;

use crate::error::{Error, Result};

/// A trade's value is its notional amount: the face of a bond, or the stated amount of an FX line.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CreditLimit {
    #[schema(value_type = String, example = "dealer-1")]
    counterparty: MemberId,
    /// That of the values. The market's `currency_values` convert any other.
    #[schema(value_type = String, example = "USD")]
    currency: Currency,
    /// Bounds the open obligations, together with the orders and funded quotes that can still be booked.
    #[schema(example = "50000000")]
    max_open_value: String,
    /// Bounds the calendar days from the business date to a value date. T+1 on a Friday is 3.
    #[schema(maximum = 370)]
    max_tenor_days: u16,
    /// While more is open after its due date, the gateway books nothing with the counterparty, and holds its later
    /// obligations. The default is no bound.
    max_overdue_value: Option<String>,
}

impl CreditLimit {
    fn new(counterparty: MemberId, limit: api::CreditLimit) -> Self {
        let format_value = |value| format_amount(value, limit.currency.get_minor_digits());
        Self {
            counterparty,
            currency: limit.currency,
            max_open_value: format_value(limit.max_open_value),
            max_tenor_days: limit.max_tenor_days,
            max_overdue_value: limit.max_overdue_value.map(format_value),
        }
    }

    fn parse(&self, field: &str) -> Result<api::CreditLimit> {
        let parse_value = |name, text: &str| {
            parse_amount(text, self.currency.get_minor_digits())
                .map_err(|error| Error::for_field(format!("{field}.{name}"), error))
        };
        Ok(api::CreditLimit {
            currency: self.currency,
            max_open_value: parse_value("max_open_value", &self.max_open_value)?,
            max_tenor_days: self.max_tenor_days,
            max_overdue_value: (self.max_overdue_value.as_deref())
                .map(|text| parse_value("max_overdue_value", text))
                .transpose()?,
        })
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Credit {
    /// A counterparty without an entry has no credit.
    limits: Vec<CreditLimit>,
}

impl Credit {
    pub fn parse(self) -> Result<BTreeMap<MemberId, api::CreditLimit>> {
        let mut limits = BTreeMap::new();
        for (index, entry) in self.limits.iter().enumerate() {
            let (field, id) = (format!("limits[{index}]"), &entry.counterparty);
            if limits.insert(id.clone(), entry.parse(&field)?).is_some() {
                return Err(Error::for_field(field, format!("counterparty {id} is listed twice")));
            }
        }
        Ok(limits)
    }
}

impl From<api::CreditControls> for Credit {
    fn from(controls: api::CreditControls) -> Self {
        Self { limits: controls.limits.into_iter().map(|(id, limit)| CreditLimit::new(id, limit)).collect() }
    }
}

/// The obligations that the gateway neither tenders nor settles.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Holds {
    /// Holds every obligation with these members.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub counterparties: BTreeSet<MemberId>,
    /// The `nullifier` of each held obligation.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub obligations: BTreeSet<Nullifier>,
}

impl From<api::CreditControls> for Holds {
    fn from(controls: api::CreditControls) -> Self {
        let api::Holds { counterparties, obligations } = controls.holds;
        Self { counterparties, obligations }
    }
}

/// Values are in `currency`, rounded up. One is null if the market lacks a currency value for it, and the counterparty
/// then has no credit.
#[derive(Serialize, ToSchema)]
pub(crate) struct Exposure {
    counterparty: String,
    currency: String,
    max_open_value: String,
    /// Of the obligations that are neither settled nor cancelled.
    #[schema(required)]
    open_value: Option<String>,
    /// The part of `open_value` whose due date has passed.
    #[schema(required)]
    overdue_value: Option<String>,
    /// Of the orders and funded quotes that can still be booked.
    #[schema(required)]
    reserved_value: Option<String>,
}

impl From<&api::Exposure> for Exposure {
    fn from(exposure: &api::Exposure) -> Self {
        let currency = exposure.limit.currency;
        let format = AssetFormat { name: currency.to_string(), minor_digits: currency.get_minor_digits() };
        let format_value = |value| format.format_amount(value);
        Self {
            counterparty: exposure.counterparty.to_string(),
            max_open_value: format_value(exposure.limit.max_open_value.into()),
            open_value: exposure.open_value.map(format_value),
            overdue_value: exposure.overdue_value.map(format_value),
            reserved_value: exposure.reserved_value.map(format_value),
            currency: format.name,
        }
    }
}
