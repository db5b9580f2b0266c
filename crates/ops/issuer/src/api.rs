//! The issuer's interface for its operator and for members' gateways.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Commitment, PublicKey, Signature, impl_redacted_debug};
use vireo_market::{Asset, Distribution, InstrumentId, MemberId};
use vireo_protocol::{
    AssetId, Nullifier, PaymentAuthorization,
    rpc::OriginRange,
    wire::{Channel, Message},
};

pub const MAX_OPERATION_ID_BYTES: usize = 128;
pub const MAX_MOVEMENTS_PER_CALL: usize = 10_000;
pub const MAX_CLAIMS_PER_CALL: usize = 256;
pub const MAX_ANNOUNCEMENTS_PER_CALL: usize = 10_000;
pub const MAX_DEPOSITS_PER_CALL: usize = 10_000;

/// Something that the issuer has received off the ledger, and creates on it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Issuance {
    /// Creates one note for each amount, in minor units.
    Deposit {
        member: MemberId,
        notes: Vec<(Asset, u64)>,
    },
    BondTopUp {
        account: PublicKey,
        amount: u64,
    },
}

/// A deposit that may share a ledger event with others to the same member. The issuer splits it into notes.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewDeposit {
    pub deposit_id: String,
    pub member: MemberId,
    pub asset: Asset,
    pub amount: u64,
}

/// The commitment to a holding's notes in `origins`, with the settlement nodes' signatures.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestedPart {
    pub origins: OriginRange,
    pub total: Commitment,
    pub signatures: Vec<(PublicKey, Signature)>,
}

/// Opens the sum of the commitments that settlement nodes have attested as a member's holding at a coupon's record time.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CouponClaim {
    pub distribution: Distribution,
    pub account: PublicKey,
    pub face: u64,
    pub blinding: Blinding,
    /// Their ranges ascend and are disjoint.
    pub parts: Vec<AttestedPart>,
}

/// Bonds in a withdrawal that was pending at `record_time_ms`, and that their issuer then rejected.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefundClaim {
    pub distribution: Distribution,
    pub record_time_ms: u64,
    pub withdrawal: Nullifier,
    pub account: PublicKey,
    pub face: u64,
}

/// How far a coupon or redemption is paid, in minor units.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DistributionStatus {
    pub distribution: Distribution,
    pub payment_count: u64,
    pub paid_face: u128,
    pub paid_amount: u128,
    /// `None` before the record time, or if this issuer does not know the bond's supply.
    pub unpaid_face: Option<u128>,
    /// `false` for a recorded coupon that no announcement covers, which is paid only after its own.
    pub is_announced: bool,
}

impl_redacted_debug!(CouponClaim);
impl_redacted_debug!(RefundClaim);
impl_redacted_debug!(DistributionStatus);
impl_redacted_debug!(Issuance);
impl_redacted_debug!(NewDeposit);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MovementFilter {
    All,
    /// Those with the given status, or all.
    Withdrawals(Option<WithdrawalStatus>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IssuerCall {
    /// For the operator. One `operation_id` takes effect once, across retries and restarts.
    Issue { operation_id: String, issuance: Issuance },
    /// For the operator.
    GetSupply,
    /// For the gateway of the withdrawal's sender.
    Countersign(PaymentAuthorization),
    /// For a gateway, which reserves notes for a withdrawal only once its issuer has answered.
    Probe,
    /// For the operator. The reply has at most [`MAX_MOVEMENTS_PER_CALL`] movements.
    ListMovements { first_index: u64, max_count: u32, filter: MovementFilter },
    /// For the operator. All of at most [`MAX_DEPOSITS_PER_CALL`] deposits are accepted, or none is.
    Deposit { deposits: Vec<NewDeposit>, is_dry_run: bool },
    /// For the operator. A withdrawal is decided once, and a rejection refunds it.
    DecideWithdrawal { withdrawal: Nullifier, is_approved: bool, reference: String },
    /// For the operator. Authorizes every payment of a coupon or a redemption.
    Announce(Distribution),
    /// For the operator.
    ListDistributions(InstrumentId),
    /// For members' gateways and other issuers.
    ListAnnouncements { first_index: u64 },
    /// For the holders' gateway, which repeats a claim until the ledger shows its payment. It has no reply.
    ClaimCoupons(Vec<CouponClaim>),
    /// For the issuer of the bonds, which repeats a claim until [`IssuerReply::RefundClaimsClosed`] lists it.
    ClaimRefundCoupons(Vec<RefundClaim>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuerRequest {
    pub request_id: u64,
    pub call: IssuerCall,
}

impl Message for IssuerRequest {
    const CHANNEL: Channel = Channel::IssuerRequest;
}

/// The totals of one asset that the ledger has applied, in minor units.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    /// `None` if a deposit of release 0.1 is missing from the issuer's log, which alone has its amount.
    pub deposited: Option<u128>,
    pub withdrawn: u128,
}

impl Default for Supply {
    fn default() -> Self {
        Self { deposited: Some(0), withdrawn: 0 }
    }
}

impl Supply {
    pub fn get_outstanding(&self) -> Option<u128> {
        self.deposited?.checked_sub(self.withdrawn)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum MovementKind {
    Deposit,
    Withdrawal,
    /// Returns a rejected withdrawal, whose id it has.
    Refund,
    Coupon,
    /// The bond of a redemption.
    Redemption,
    /// The cash of a redemption.
    Principal,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::Display, strum::EnumString,
)]
#[strum(serialize_all = "snake_case")]
pub enum WithdrawalStatus {
    /// The member is debited, and the issuer has not decided whether to pay it out.
    Pending,
    Approved,
    Rejected,
}

/// A change of the supply of one asset.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Movement {
    /// The zero-based position in ledger order, which no restart or restore changes.
    pub index: u64,
    pub height: u64,
    pub ledger_time_ms: u64,
    pub wall_time_ms: u64,
    pub nullifier: Nullifier,
    pub kind: MovementKind,
    /// The member's account.
    pub account: PublicKey,
    pub asset: AssetId,
    /// `None` as for [`Supply::deposited`].
    pub amount: Option<u64>,
    /// The issuer's id of a deposit, or the member's of a withdrawal. `None` if it was signed under rules 1.
    pub id: Option<String>,
    pub reference: String,
    /// Present for a withdrawal that [takes a decision](vireo_prover::PaymentTerms::takes_decision).
    pub status: Option<WithdrawalStatus>,
    /// At the time of the call, not of the movement.
    pub is_member_frozen: bool,
}

impl_redacted_debug!(Supply);
impl_redacted_debug!(Movement);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IssuerReply {
    /// The issuance is final at `height`.
    Issued {
        height: u64,
    },
    /// Complete up to at least `height`.
    Supply {
        height: u64,
        assets: Vec<(Asset, Supply)>,
    },
    Countersigned(Signature),
    Reachable,
    Movements(Vec<Movement>),
    /// Each with its ledger time.
    Announcements(Vec<(Distribution, u64)>),
    Distributions(Vec<DistributionStatus>),
    /// The answer to a dry run: the number of deposits that the issuer does not know yet.
    Checked {
        new_count: u64,
        /// The present supply of each of their assets, and what they add to it.
        supplies: Vec<(Asset, u128, u128)>,
    },
    /// The claims that the ledger has paid, or that their coupon's announcement does not cover.
    RefundClaimsClosed(Vec<RefundClaim>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum IssuerError {
    #[error("the caller's key may not make this call")]
    Unauthorized,
    #[error("the issuer is catching up or has too many operations in progress; retry")]
    Busy,
    #[error("operation_id {0:?} was already used for a different issuance")]
    Conflict(String),
    #[error("the outstanding amount of {0} would exceed 2^63 - 1 minor units")]
    SupplyExceeded(Asset),
    #[error("invalid request: {0}")]
    Invalid(String),
    #[error("operation_id {0:?} was already used for a deposit whose amount is not in the issuer's log")]
    UnknownTerms(String),
    #[error("nullifier {0} is not that of a withdrawal that needs this issuer's decision")]
    UnknownWithdrawal(Nullifier),
    #[error("withdrawal {0} already has the opposite decision")]
    AlreadyDecided(Nullifier),
    #[error("withdrawal {0} already has this decision, with the reference {1:?}")]
    OtherReference(Nullifier, String),
    #[error("withdrawal {0} cannot be approved while its member is frozen")]
    MemberFrozen(Nullifier),
    #[error("a change has replaced this node's key; repeat the request unchanged at the issuer's new node")]
    KeyReplaced,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuerResponse {
    pub request_id: u64,
    pub result: Result<IssuerReply, IssuerError>,
}

impl Message for IssuerResponse {
    const CHANNEL: Channel = Channel::IssuerResponse;
}
