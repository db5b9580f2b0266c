//! A member's limits, kill switch and venues.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_gateway::api;
use vireo_market::{InstrumentId, Market};
use vireo_protocol::VenueId;

use super::{find_instrument, parse_price};
use crate::error::{Error, Result};

/// Every bound is inclusive, and an absent one does not apply.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct InstrumentLimits {
    #[schema(value_type = String, example = "ZZ0000000016")]
    instrument: InstrumentId,
    /// Applies to the sum over all lines of a request that name the instrument.
    #[schema(example = "5000000")]
    max_quantity: Option<String>,
    #[schema(example = "95")]
    min_price: Option<String>,
    #[schema(example = "105")]
    max_price: Option<String>,
}

/// The gateway declines in place of a quote that breaks a limit, whichever API the quote came through.
/// `instruments` also bound the member's own orders: a buy by `max_price`, a sale by `min_price`, and both by
/// `max_quantity`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Limits {
    /// How long the ledger honours any quote, at most. The minimum is `quote_timeout_ms` plus 1000.
    quote_lifetime_ms: Option<u64>,
    /// Accepted and returned, without effect: a request reserves no note. The default is 100.
    #[schema(maximum = 100)]
    max_client_reserved_percent: Option<u8>,
    /// How many of one client's requests a minute may end without a trade, since the dealer last won one of them.
    /// Past it the gateway declines that client's requests. The default is 2000.
    #[schema(minimum = 1)]
    max_client_unfilled_requests: Option<u32>,
    /// Whether the dealer quotes only the instruments in `instruments`.
    #[serde(default)]
    is_restricted_to_instruments: bool,
    #[serde(default)]
    instruments: Vec<InstrumentLimits>,
}

impl Limits {
    pub fn parse(self, market: &Market) -> Result<api::DealerLimits> {
        let defaults = api::DealerLimits::default();
        let mut limits = api::DealerLimits {
            quote_lifetime_ms: self.quote_lifetime_ms,
            max_client_reserved_percent: self
                .max_client_reserved_percent
                .unwrap_or(defaults.max_client_reserved_percent),
            max_client_unfilled_requests: self
                .max_client_unfilled_requests
                .unwrap_or(defaults.max_client_unfilled_requests),
            is_restricted_to_instruments: self.is_restricted_to_instruments,
            ..defaults
        };
        for (index, entry) in self.instruments.into_iter().enumerate() {
            let field = format!("instruments[{index}]");
            let instrument = find_instrument(market, &field, &entry.instrument)?;
            let bounds = api::InstrumentLimits {
                max_quantity: (entry.max_quantity.map(|text| instrument.parse_quantity(&text)).transpose())
                    .map_err(|error| Error::for_field(format!("{field}.max_quantity"), error))?,
                min_price: parse_price(
                    instrument,
                    &format!("{field}.min_price"),
                    entry.min_price.as_deref(),
                )?,
                max_price: parse_price(
                    instrument,
                    &format!("{field}.max_price"),
                    entry.max_price.as_deref(),
                )?,
            };
            if limits.instruments.insert(instrument.id.clone(), bounds).is_some() {
                return Err(Error::for_field(field, format!("instrument {} is listed twice", instrument.id)));
            }
        }
        Ok(limits)
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct KillSwitch {
    pub is_on: bool,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Controls {
    is_kill_switch_on: bool,
    limits: Limits,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct KillSwitchState {
    pub is_kill_switch_on: bool,
    /// Null while a starting gateway cannot state all of them.
    #[schema(required)]
    pub limits: Option<Limits>,
}

impl Controls {
    /// Returns `None` if `market` lacks an instrument of the limits.
    pub fn new(market: &Market, api::Controls { is_kill_switch_on, limits }: api::Controls) -> Option<Self> {
        Some(Self { is_kill_switch_on, limits: Limits::new(market, limits)? })
    }
}

impl Limits {
    /// Returns `None` if `market` lacks an instrument of `limits`.
    pub fn new(market: &Market, limits: api::DealerLimits) -> Option<Self> {
        let instruments = limits.instruments.into_iter().map(|(id, bounds)| {
            let instrument = market.get_instrument(&id)?;
            Some(InstrumentLimits {
                instrument: id,
                max_quantity: bounds.max_quantity.map(|quantity| instrument.format_quantity(quantity)),
                min_price: bounds.min_price.map(|price| instrument.format_price(price)),
                max_price: bounds.max_price.map(|price| instrument.format_price(price)),
            })
        });
        Some(Self {
            quote_lifetime_ms: limits.quote_lifetime_ms,
            max_client_reserved_percent: Some(limits.max_client_reserved_percent),
            max_client_unfilled_requests: Some(limits.max_client_unfilled_requests),
            is_restricted_to_instruments: limits.is_restricted_to_instruments,
            instruments: instruments.collect::<Option<_>>()?,
        })
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Venues {
    /// The numbers of the venues, or null if any venue may be used.
    // `deserialize_with` makes the field required, so that an empty object cannot remove the list.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(value_type = Option<Vec<u16>>, required, min_items = 1)]
    venues: Option<Vec<VenueId>>,
}

impl Venues {
    pub fn parse(self) -> Result<Vec<VenueId>> {
        if self.venues.as_ref().is_some_and(Vec::is_empty) {
            return Err(Error::for_field("venues", "must not be empty; pass null to allow every venue"));
        }
        Ok(self.venues.unwrap_or_default())
    }
}

impl From<Vec<VenueId>> for Venues {
    fn from(venues: Vec<VenueId>) -> Self {
        Self { venues: (!venues.is_empty()).then_some(venues) }
    }
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::{BOND_ID, create_market_spec};

    use super::*;

    #[test]
    fn format_no_limits_while_the_market_lacks_one_of_their_instruments() {
        let market = create_market_spec().try_into().unwrap();
        let count_entries = |ids: &[&str]| {
            let instruments = ids.iter().map(|id| (id.parse().unwrap(), Default::default())).collect();
            let limits = Limits::new(&market, api::DealerLimits { instruments, ..Default::default() });
            limits.map(|limits| limits.instruments.len())
        };

        assert_eq!([count_entries(&[BOND_ID]), count_entries(&[BOND_ID, "LATER-BOND"])], [Some(1), None]);
    }
}
