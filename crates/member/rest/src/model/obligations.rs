//! The obligations of netted trades, their receipts, and what funds them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_crypto::PublicKey;
use vireo_gateway::api::{self, ObligationState};
use vireo_market::{Date, Market, MemberId};
use vireo_protocol::Nullifier;
use vireo_reports::{AssetFormat, format_time};

use super::{Block, Party, Price, Receipt, Side, mirror_enum};
use crate::error::Result;

/// - `scheduled`: its due date is after the business date.
/// - `due`: its due date is the business date.
/// - `tendered`: one party has put its net debit in escrow, and the other can settle it.
/// - `failing`: its due date has passed. The gateways go on trying.
/// - `settled`: final. All its legs have moved.
/// - `cancelled`: final. Both parties have agreed, and nothing has moved.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ObligationStatus {
    Scheduled,
    Due,
    Tendered,
    Failing,
    Settled,
    Cancelled,
}

impl From<ObligationState> for ObligationStatus {
    fn from(state: ObligationState) -> Self {
        match state {
            ObligationState::Scheduled => Self::Scheduled,
            ObligationState::Due => Self::Due,
            ObligationState::Tendered => Self::Tendered,
            ObligationState::Failing => Self::Failing,
            ObligationState::Settled(_) => Self::Settled,
            ObligationState::Cancelled(_) => Self::Cancelled,
        }
    }
}

mirror_enum!(
    /// - `own_cash`, `own_securities`: the member has a shortfall in an asset that it delivers. See `/v1/funding`.
    /// - `counterparty`: the member can fund all its due obligations in these assets.
    /// - `hold`: a hold or `max_overdue_value` applies, or the member has never granted the counterparty credit.
    /// - `unreadable`: the trade's memo is invalid, so the obligation can only be cancelled.
    /// - `coupon_changed`: after a market change, a settlement would give the buyer a coupon that the price excludes.
    PendingReason = api::PendingReason { OwnCash, OwnSecurities, Counterparty, Hold, Unreadable, CouponChanged }
);
mirror_enum!(
    /// - `tendered`: one party has put its net debit of the set in escrow.
    /// - `settled`: final.
    /// - `released`: the escrow has returned, and the obligations are open again.
    /// - `cancellation_proposed`: the other party can accept or reject it.
    /// - `cancelled`: final.
    /// - `cancellation_ended`: the proposal was rejected or has expired, or the obligation has become due.
    ObligationStep =
        api::ObligationStep { Tendered, Settled, Released, CancellationProposed, Cancelled, CancellationEnded }
);

#[derive(Serialize, ToSchema)]
pub(crate) struct ObligationLine {
    instrument: String,
    side: Side,
    quantity: String,
    #[serde(flatten)]
    price: Price,
    currency: String,
    /// What the buyer pays, with the interest that accrues to the value date.
    net: String,
}

impl ObligationLine {
    fn new(market: &Market, line: &api::ObligationLine) -> Option<Self> {
        let line = line.convert_to_listed();
        let instrument = market.get_instrument(&line.instrument)?;
        Some(Self {
            instrument: line.instrument.to_string(),
            side: line.side.into(),
            quantity: instrument.format_quantity(line.quantity),
            price: Price::new(instrument, line.price),
            currency: instrument.currency.to_string(),
            net: instrument.format_cash(line.cash),
        })
    }
}

/// An open proposal to cancel an obligation, which cannot settle meanwhile.
#[derive(Serialize, ToSchema)]
pub(crate) struct CancellationProposal {
    /// Whether the member has proposed it, instead of the counterparty.
    is_own: bool,
    expiry_ledger_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Obligation {
    /// That of the order and its trade. It identifies the obligation.
    #[schema(value_type = String)]
    nullifier: Nullifier,
    status: ObligationStatus,
    /// Whether the status can never change.
    is_final: bool,
    /// What it waits for. Absent once it is final, and while it is `scheduled` without a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<PendingReason>,
    /// The member's own part in the trade.
    party: Party,
    #[schema(required)]
    counterparty: Option<String>,
    /// Empty if the trade's memo is invalid. Both dates are then null.
    lines: Vec<ObligationLine>,
    #[schema(value_type = Option<String>, format = Date, required)]
    settlement_date: Option<Date>,
    /// Later than `settlement_date` if that has become a holiday.
    #[schema(value_type = Option<String>, format = Date, required)]
    due_date: Option<Date>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cancellation: Option<CancellationProposal>,
    /// The block that settled or cancelled it.
    #[serde(skip_serializing_if = "Option::is_none")]
    ended: Option<Block>,
}

impl Obligation {
    pub fn new(market: &Market, status: &api::ObligationStatus) -> Self {
        let lines: Option<_> = status.lines.iter().map(|line| ObligationLine::new(market, line)).collect();
        let ended = match status.state {
            ObligationState::Settled(end) | ObligationState::Cancelled(end) => Some(end.position.into()),
            _ => None,
        };
        Self {
            nullifier: status.nullifier,
            status: status.state.into(),
            is_final: ended.is_some(),
            reason: status.reason.map(Into::into),
            party: status.party.into(),
            counterparty: status.counterparty.as_ref().map(MemberId::to_string),
            lines: lines.unwrap_or_default(),
            settlement_date: status.settlement_date,
            due_date: status.due_date,
            cancellation: status.cancellation.map(
                |api::CancellationProposal { is_own, expiry_ledger_ms }| CancellationProposal {
                    is_own,
                    expiry_ledger_ms,
                },
            ),
            ended,
        }
    }
}

/// One ledger step of a set of obligations with one counterparty.
#[derive(Serialize, ToSchema)]
pub(crate) struct ObligationEvent {
    /// Names the event's receipt. It increases, but skips the receipts that have no event.
    pub sequence: u64,
    height: u64,
    #[schema(format = DateTime)]
    time: String,
    step: ObligationStep,
    /// Whether the member has tendered the set or proposed its cancellation, instead of the counterparty.
    is_own_set: bool,
    /// The `nullifier` of each obligation in the set.
    #[schema(value_type = Vec<String>)]
    nullifiers: Vec<Nullifier>,
}

impl From<api::ObligationUpdate> for ObligationEvent {
    fn from(update: api::ObligationUpdate) -> Self {
        let api::ObligationUpdate { sequence, height, wall_time_ms, step, is_own_set, nullifiers } = update;
        Self { sequence, height, time: format_time(wall_time_ms), step: step.into(), is_own_set, nullifiers }
    }
}

/// Proof that a netted trade has settled. `vireo receipt verify` checks a file that holds this whole object.
#[derive(Serialize, ToSchema)]
pub(crate) struct ObligationReceipt {
    #[schema(value_type = String)]
    nullifier: Nullifier,
    /// Of the `set_settled` event.
    receipt: Receipt,
    /// Proves that the set holds this obligation, in base64. It shows no amount.
    inclusion: String,
}

impl ObligationReceipt {
    pub fn new(account: PublicKey, settlement: &api::SettlementReceipt) -> Self {
        Self {
            nullifier: settlement.obligation.nullifier,
            receipt: Receipt::new(account, &settlement.receipt),
            inclusion: vireo_audit::encode_inclusion(settlement),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AssetFunding {
    /// A currency code, or a bond's instrument id.
    asset: String,
    /// What the member receives minus what it delivers.
    net: String,
    /// Its settled holding, with the escrow of the sets that it has tendered.
    available: String,
    /// What it lacks even if every counterparty delivers.
    shortfall: String,
}

/// Covers the open obligations that are due on or before `date`.
#[derive(Serialize, ToSchema)]
pub(crate) struct Funding {
    /// The report omits no event up to this block.
    complete: Block,
    #[schema(value_type = String, format = Date)]
    date: Date,
    assets: Vec<AssetFunding>,
}

impl Funding {
    pub fn new(market: &Market, report: api::FundingReport) -> Result<Self> {
        let create_entry = |entry: &api::AssetFunding| {
            let format = AssetFormat::from_asset(market, &entry.asset)?;
            Ok(AssetFunding {
                net: format.format_signed_amount(entry.net),
                available: format.format_amount(entry.available),
                shortfall: format.format_amount(entry.shortfall),
                asset: format.name,
            })
        };
        let assets = report.assets.iter().map(create_entry).collect::<Result<_>>()?;
        Ok(Self { complete: report.complete.into(), date: report.date, assets })
    }
}
