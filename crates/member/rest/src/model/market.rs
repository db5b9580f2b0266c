//! Reference data.

use serde::Serialize;
use utoipa::ToSchema;
use vireo_market::{InstrumentKind, MemberRole};

use super::{Block, mirror_enum};

mirror_enum!(Role = MemberRole { Dealer, Client });

#[derive(Serialize, ToSchema)]
pub(crate) struct Member {
    pub member_id: String,
    pub role: Role,
    /// A suspended member can neither order nor quote.
    pub is_suspended: bool,
}

impl From<&vireo_market::Member> for Member {
    fn from(member: &vireo_market::Member) -> Self {
        Self { member_id: member.id.to_string(), role: member.role.into(), is_suspended: member.is_suspended }
    }
}

/// The token's member, and the state and settings of its network.
#[derive(Serialize, ToSchema)]
pub(crate) struct Status {
    pub member_id: String,
    pub role: Role,
    /// A suspended member can neither order nor quote.
    pub is_suspended: bool,
    pub network_id: String,
    /// The latest block up to which the gateway has verified that it lacks no event.
    pub complete: Block,
    /// Accrued interest runs to this date.
    #[schema(format = Date)]
    pub settlement_date: String,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bond: Option<BondTerms>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_currency: Option<String>,
}

impl From<&vireo_market::Instrument> for Instrument {
    fn from(instrument: &vireo_market::Instrument) -> Self {
        let (bond, base_currency) = match &instrument.kind {
            InstrumentKind::Bond(bond) => {
                let terms = BondTerms {
                    coupon_percent: bond.coupon_percent.to_string(),
                    coupons_per_year: bond.coupon_frequency.into(),
                    day_count: bond.day_count.to_string(),
                    issue_date: bond.issue_date.to_string(),
                    maturity_date: bond.maturity_date.to_string(),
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
            bond,
            base_currency,
        }
    }
}
