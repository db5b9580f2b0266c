//! Reference data.

use std::num::NonZeroU64;

use serde::Serialize;
use utoipa::ToSchema;
use vireo_market::{InstrumentKind, Market, MemberRole};

use super::{Block, CurrencyValue, mirror_enum};

mirror_enum!(Role = MemberRole { Dealer, Client });

#[derive(Serialize, ToSchema)]
pub(crate) struct Member {
    pub member_id: String,
    pub role: Role,
    /// A suspended member can neither order nor quote.
    pub is_suspended: bool,
    /// A frozen member can neither trade, pay, withdraw nor receive a transfer.
    pub is_frozen: bool,
}

impl Member {
    pub fn new(member: &vireo_market::Member, is_frozen: bool) -> Self {
        Self {
            member_id: member.id.to_string(),
            role: member.role.into(),
            is_suspended: member.is_suspended,
            is_frozen,
        }
    }
}

/// The token's member, and the state and settings of its network.
#[derive(Serialize, ToSchema)]
pub(crate) struct Status {
    pub member_id: String,
    pub role: Role,
    /// A suspended member can neither order nor quote.
    pub is_suspended: bool,
    /// A frozen member can neither trade, pay, withdraw nor receive a transfer.
    pub is_frozen: bool,
    pub network_id: String,
    /// The latest block up to which the gateway has verified that it lacks no event.
    pub complete: Block,
    /// Accrued interest runs to this date.
    #[schema(format = Date)]
    pub settlement_date: String,
    /// The IANA time zone of trade dates.
    pub time_zone: String,
    /// They rank the quotes for a package that states no values of its own.
    pub currency_values: Vec<CurrencyValue>,
    pub quote_timeout_ms: u64,
    pub challenge_window_ms: u64,
    pub response_window_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct BondTerms {
    pub coupon_percent: String,
    pub coupons_per_year: u8,
    pub day_count: String,
    #[schema(format = Date)]
    pub issue_date: String,
    #[schema(format = Date)]
    pub maturity_date: String,
    /// The end of an irregular first coupon period.
    #[schema(format = Date, required)]
    pub first_coupon_date: Option<String>,
    /// The start of an irregular last coupon period.
    #[schema(format = Date, required)]
    pub penultimate_coupon_date: Option<String>,
    /// From this many business days before a coupon, the seller keeps it and accrued interest is negative.
    pub ex_dividend_days: u8,
    /// The smallest face of an order line.
    #[schema(required)]
    pub min_denomination: Option<String>,
    /// The face of an order line must exceed `min_denomination` by a multiple of this.
    #[schema(required)]
    pub denomination_increment: Option<String>,
}

/// A bond has `bond`, and a currency pair has `base_currency`.
#[derive(Serialize, ToSchema)]
pub(crate) struct Instrument {
    pub instrument_id: String,
    /// The currency that the buyer pays.
    pub currency: String,
    /// The number of decimals that a quantity may have.
    pub quantity_digits: u32,
    /// The number of decimals that a price may have.
    pub price_digits: u32,
    /// Without one, an order for the instrument needs a `limit_price`.
    #[schema(required)]
    pub reference_price: Option<String>,
    /// An order without a `limit_price` trades at most this far from `reference_price`, to its disadvantage.
    #[schema(required)]
    pub collar_percent: Option<String>,
    /// The business days to the value date of a netted order with the `regular` tenor.
    pub settlement_days: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bond: Option<BondTerms>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_currency: Option<String>,
}

impl Instrument {
    pub fn new(market: &Market, instrument: &vireo_market::Instrument) -> Self {
        let reference = market.get_reference_price(&instrument.id);
        let (bond, base_currency) = match &instrument.kind {
            InstrumentKind::Bond(bond) => {
                let format_face = |face: NonZeroU64| instrument.format_quantity(face.get());
                let terms = BondTerms {
                    coupon_percent: bond.coupon_percent.to_string(),
                    coupons_per_year: bond.coupon_frequency.into(),
                    day_count: bond.day_count.to_string(),
                    issue_date: bond.issue_date.to_string(),
                    maturity_date: bond.maturity_date.to_string(),
                    first_coupon_date: bond.first_coupon_date.map(|date| date.to_string()),
                    penultimate_coupon_date: bond.penultimate_coupon_date.map(|date| date.to_string()),
                    ex_dividend_days: bond.ex_dividend_days,
                    min_denomination: bond.min_denomination.map(format_face),
                    denomination_increment: bond.denomination_increment.map(format_face),
                };
                (Some(terms), None)
            }
            InstrumentKind::Fx { base_currency } => (None, Some(base_currency.to_string())),
        };
        Self {
            instrument_id: instrument.id.to_string(),
            currency: instrument.currency.to_string(),
            quantity_digits: instrument.get_quantity_digits(),
            price_digits: instrument.get_price_digits(),
            reference_price: reference.map(|reference| instrument.format_price(reference.encoded_price)),
            collar_percent: reference.map(|reference| reference.collar_percent.to_string()),
            settlement_days: market.get_settlement_days(&instrument.id),
            bond,
            base_currency,
        }
    }
}
