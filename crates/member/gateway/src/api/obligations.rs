//! A member's obligations from netted trades, what it needs to fund them, and their cancellation.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, impl_redacted_debug};
use vireo_market::{Asset, Date, InstrumentId, MemberId};
use vireo_protocol::{Event, Nullifier, Party, Side};
pub use vireo_wallet::SettlementReceipt;

use super::{ApiError, Call, ErrorCode, GatewayClient, LedgerPosition, Reply, client::call};

/// A page of obligations ends with the one that takes it to this many lines.
pub const MAX_OBLIGATION_LINES_PER_CALL: usize = 4_096;

/// Where the ledger has settled or cancelled an obligation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationEnd {
    pub position: LedgerPosition,
    pub wall_time_ms: u64,
    /// Those of the set's two events in the account's stream.
    pub tender_sequence: u64,
    pub final_sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ObligationState {
    /// Its due date is after the business date.
    Scheduled,
    /// Its due date is the business date, or is unknown.
    Due,
    /// It is in a funded set, and not past its due date.
    Tendered,
    /// Its due date has passed. The gateways go on trying to settle it.
    Failing,
    Settled(ObligationEnd),
    Cancelled(ObligationEnd),
}

/// What an open obligation waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PendingReason {
    /// The member has a shortfall in a currency that it delivers.
    OwnCash,
    OwnSecurities,
    /// The member can fund all its due obligations in these assets.
    Counterparty,
    /// A hold applies, or the member has never granted the counterparty credit.
    Hold,
    /// The trade's memo is invalid, so the obligation can only be cancelled.
    Unreadable,
    /// After a change of the calendar or of the bond's terms, a settlement would give the buyer a coupon that the trade's
    /// price excludes. It waits for that coupon's record time.
    CouponChanged,
}

/// An open proposal to cancel an obligation. The obligation cannot settle meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CancellationProposal {
    /// Whether the member has proposed it, instead of the counterparty.
    pub is_own: bool,
    pub expiry_ledger_ms: u64,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationLine {
    pub instrument: InstrumentId,
    /// The client's side.
    pub side: Side,
    pub quantity: u64,
    pub price: u64,
    /// Principal plus accrued interest.
    pub cash: u64,
}

impl_redacted_debug!(ObligationLine);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationStatus {
    /// That of the trade, which identifies the obligation.
    pub nullifier: Nullifier,
    /// The member's role in the trade.
    pub party: Party,
    pub counterparty: Option<MemberId>,
    /// Empty if the trade's memo is invalid. Both dates are then `None`.
    pub lines: Vec<ObligationLine>,
    pub settlement_date: Option<Date>,
    /// Later than `settlement_date` if that has become a holiday.
    pub due_date: Option<Date>,
    pub state: ObligationState,
    /// `None` once it has ended, and while it is scheduled without a hold.
    pub reason: Option<PendingReason>,
    pub cancellation: Option<CancellationProposal>,
    pub release_count: u64,
    /// That of the trade's event in the account's stream.
    pub booking_sequence: u64,
}

/// The position after one obligation in a member's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationCursor(pub PublicKey, pub Digest);

/// Open obligations, by counterparty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationPage {
    pub complete: LedgerPosition,
    pub obligations: Vec<ObligationStatus>,
    /// The position after each of `obligations`.
    pub cursors: Vec<ObligationCursor>,
    /// `None` on the last page.
    pub next_cursor: Option<ObligationCursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ObligationStep {
    Tendered,
    /// Final.
    Settled,
    Released,
    CancellationProposed,
    /// Final.
    Cancelled,
    /// The proposal was rejected or has expired, or the obligation has become due.
    CancellationEnded,
}

/// One ledger event of a set of a member's obligations.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationUpdate {
    /// The event's position in the account's stream.
    pub sequence: u64,
    pub height: u64,
    pub wall_time_ms: u64,
    pub step: ObligationStep,
    /// Whether the member has tendered the set, instead of the counterparty.
    pub is_own_set: bool,
    /// Those of the trades.
    pub nullifiers: Vec<Nullifier>,
}

/// What a member needs of one asset for its open obligations that are due by a date.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssetFunding {
    pub asset: Asset,
    /// What it receives minus what it delivers.
    pub net: i128,
    /// Its notes, and the escrows of the sets that it has tendered.
    pub available: u128,
    /// What it lacks even if every counterparty delivers.
    pub shortfall: u128,
}

impl_redacted_debug!(AssetFunding);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FundingReport {
    pub complete: LedgerPosition,
    pub date: Date,
    /// In order of asset.
    pub assets: Vec<AssetFunding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CancellationAction {
    /// Also accepts the counterparty's proposal, if there is one.
    Propose,
    Accept,
    Reject,
}

impl GatewayClient {
    pub async fn list_obligations(
        &self,
        member: MemberId,
        cursor: Option<ObligationCursor>,
    ) -> Result<ObligationPage, ApiError> {
        call!(self, Call::ListObligations { member, cursor }, Reply::Obligations(page) => page)
    }

    /// Returns the open or ended obligation of the trade `nullifier`.
    pub async fn get_obligation(
        &self,
        member: MemberId,
        nullifier: Nullifier,
    ) -> Result<ObligationStatus, ApiError> {
        call!(self, Call::GetObligation { member, nullifier }, Reply::Obligation(status) => status)
    }

    /// Covers the obligations that are due by `date`, or by the business date.
    pub async fn get_funding(&self, member: MemberId, date: Option<Date>) -> Result<FundingReport, ApiError> {
        call!(self, Call::GetFunding { member, date }, Reply::Funding(report) => report)
    }

    /// Returns once the ledger shows the effect of `action`. It fails as `Conflict` if the obligation has ended
    /// otherwise, or if there is no proposal to accept.
    pub async fn update_cancellation(
        &self,
        member: MemberId,
        nullifier: Nullifier,
        action: CancellationAction,
    ) -> Result<ObligationStatus, ApiError> {
        call!(self, Call::UpdateCancellation { member, nullifier, action }, Reply::Obligation(status) => status)
    }

    /// Fails as `NotFound` unless the obligation of the trade `nullifier` has settled.
    pub async fn get_settlement_receipt(
        &self,
        member: MemberId,
        nullifier: Nullifier,
    ) -> Result<SettlementReceipt, ApiError> {
        let create_error =
            || ApiError::new(ErrorCode::NotFound, format!("obligation {nullifier} has not settled"));
        let status = self.get_obligation(member.clone(), nullifier).await?;
        let ObligationState::Settled(end) = status.state else { return Err(create_error()) };
        let read_receipt = async |sequence| {
            self.list_receipts(member.clone(), sequence, 1).await?.pop().ok_or_else(create_error)
        };
        let (booked, tendered, settled) = tokio::try_join!(
            read_receipt(status.booking_sequence),
            read_receipt(end.tender_sequence),
            read_receipt(end.final_sequence)
        )?;
        match (booked.get_event(), tendered.get_event()) {
            (Event::TradeBooked(booked), Event::SetTendered(tendered)) => {
                SettlementReceipt::new(booked, tendered, settled).ok_or_else(create_error)
            }
            _ => Err(create_error()),
        }
    }
}
