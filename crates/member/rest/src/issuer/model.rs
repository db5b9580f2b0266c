//! The bodies of the issuer's requests and responses.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_issuer::api;
use vireo_market::{Asset, Market, MemberId};
use vireo_protocol::{HistoryId, Nullifier};
use vireo_reports::{AssetFormat, format_time, get_account_name};

use crate::{
    error::Result,
    model::{mirror_enum, parse_asset_amount},
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewDeposit {
    /// Unique among the issuer's deposits and bond top-ups. One id credits at most once.
    #[schema(min_length = 1, max_length = 128, example = "deposit-1")]
    deposit_id: String,
    #[schema(value_type = String, example = "client-1")]
    member_id: MemberId,
    #[schema(value_type = String, example = "USD")]
    asset: Asset,
    #[schema(example = "250.00")]
    amount: String,
}

impl NewDeposit {
    pub fn parse(self, market: &Market) -> Result<api::NewDeposit> {
        let (asset, amount) = parse_asset_amount(market, &self.asset, &self.amount)?;
        Ok(api::NewDeposit { deposit_id: self.deposit_id, member: self.member_id, asset, amount })
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DepositBatch {
    #[schema(min_items = 1, max_items = 10000)]
    pub deposits: Vec<NewDeposit>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Decision {
    /// Text for the member, such as the reference of the payout or the reason for the rejection.
    #[serde(default)]
    #[schema(max_length = 140)]
    pub reference: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Applied {
    /// The block from which the whole request is final. Pass it as `min_height` to read state that includes it.
    pub height: u64,
}

mirror_enum!(MovementKind = api::MovementKind { Deposit, Withdrawal, Refund, Coupon, Redemption, Principal });

/// A change of the supply of one asset. It never changes.
#[derive(Serialize, ToSchema)]
pub(super) struct Movement {
    /// Resumes the list after this movement, also after a restore of the issuer.
    cursor: String,
    height: u64,
    #[schema(format = DateTime)]
    time: String,
    /// Names the ledger event, which several deposits may share.
    #[schema(value_type = String)]
    nullifier: Nullifier,
    kind: MovementKind,
    member_id: String,
    asset: String,
    /// Null for a deposit of release 0.1 that the issuer's log lacks.
    #[schema(required)]
    amount: Option<String>,
    /// The `deposit_id`, or the member's `payment_id`. Null if the network had not adopted rules 2.
    #[schema(required)]
    id: Option<String>,
    /// For a withdrawal, the beneficiary that the member has named.
    reference: String,
}

impl Movement {
    pub fn new(market: &Market, history: HistoryId, movement: api::Movement) -> Result<Self> {
        let format = AssetFormat::from_id(market, &movement.asset)?;
        Ok(Self {
            cursor: history.format_cursor(movement.index + 1),
            height: movement.height,
            time: format_time(movement.wall_time_ms),
            nullifier: movement.nullifier,
            kind: movement.kind.into(),
            member_id: get_account_name(market, &movement.account),
            amount: movement.amount.map(|amount| format.format_amount(amount.into())),
            asset: format.name,
            id: movement.id,
            reference: movement.reference,
        })
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct MovementPage {
    /// Empty only if there is no later movement yet.
    pub items: Vec<Movement>,
    pub next_cursor: String,
}

mirror_enum!(WithdrawalStatus = api::WithdrawalStatus { Pending, Approved, Rejected });

#[derive(Serialize, ToSchema)]
pub(super) struct Withdrawal {
    #[serde(flatten)]
    movement: Movement,
    /// Null for a withdrawal from before the network adopted rules 2, which takes no decision.
    #[schema(required)]
    status: Option<WithdrawalStatus>,
    /// Whether the member is frozen now, so that the withdrawal cannot be approved.
    is_member_frozen: bool,
}

impl Withdrawal {
    pub fn new(market: &Market, history: HistoryId, movement: api::Movement) -> Result<Self> {
        Ok(Self {
            status: movement.status.map(Into::into),
            is_member_frozen: movement.is_member_frozen,
            movement: Movement::new(market, history, movement)?,
        })
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct AssetSupply {
    asset: String,
    /// All that the issuer has created. Null if its log lacks a deposit of release 0.1.
    #[schema(required)]
    deposited: Option<String>,
    withdrawn: String,
    /// What members hold. Null if `deposited` is.
    #[schema(required)]
    outstanding: Option<String>,
}

impl AssetSupply {
    pub fn new(market: &Market, asset: &Asset, supply: &api::Supply) -> Result<Self> {
        let format = AssetFormat::from_asset(market, asset)?;
        let [deposited, outstanding] =
            [supply.deposited, supply.get_outstanding()].map(|amount| Some(format.format_amount(amount?)));
        Ok(Self {
            withdrawn: format.format_amount(supply.withdrawn),
            asset: format.name,
            deposited,
            outstanding,
        })
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Supply {
    /// The totals omit no movement up to this block.
    pub height: u64,
    pub assets: Vec<AssetSupply>,
}
