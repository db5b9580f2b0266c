//! What a credential may do. Every API checks it with [`Scopes::require`].

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::VariantArray;

use super::{ApiError, Call, ErrorCode};

/// The order of the variants is stored. No scope implies another.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Scope {
    /// All the member's data and events, except its users and its audit log.
    Read,
    /// Orders, price requests, and the cancellation of orders and obligations.
    Trade,
    Quote,
    /// Transfers, withdrawals and challenges.
    Pay,
    KillSwitchOn,
    /// Limits, venues, credit, holds, and the kill switch in both directions.
    Controls,
    /// Users and the audit log.
    Admin,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Scopes(u16);

impl Scopes {
    /// Those of a deleted user.
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self::from_list(Scope::VARIANTS);

    pub const fn from_list(scopes: &[Scope]) -> Self {
        match scopes {
            [] => Self::NONE,
            [first, rest @ ..] => Self(1 << *first as u8 | Self::from_list(rest).0),
        }
    }

    /// Returns the scopes of which a caller needs one to set the kill switch to `is_on`.
    pub const fn for_kill_switch(is_on: bool) -> Self {
        Self::from_list(if is_on { &[Scope::KillSwitchOn, Scope::Controls] } else { &[Scope::Controls] })
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Returns whether `self` has any of `accepted`.
    pub fn allows(self, accepted: impl Into<Self>) -> bool {
        self.intersect(accepted.into()) != Self::NONE
    }

    pub fn iter(self) -> impl Iterator<Item = Scope> {
        Scope::VARIANTS.iter().copied().filter(move |scope| self.allows(*scope))
    }

    /// Fails as [`ErrorCode::Unauthorized`] unless `self`, the scopes of `user_id`, has any of `accepted`.
    pub fn require(self, user_id: &str, accepted: impl Into<Self>) -> Result<(), ApiError> {
        let accepted = accepted.into();
        let message = match self {
            _ if self.allows(accepted) => return Ok(()),
            Self::NONE => format!("user {user_id} has been deleted"),
            _ => format!("user {user_id} lacks the scope {}", accepted.join_names(" or ")),
        };
        Err(ApiError::new(ErrorCode::Unauthorized, message))
    }

    pub fn join_names(self, separator: &str) -> String {
        Vec::from_iter(self.iter().map(|scope| scope.to_string())).join(separator)
    }
}

impl From<Scope> for Scopes {
    fn from(scope: Scope) -> Self {
        Self::from_list(&[scope])
    }
}

impl FromIterator<Scope> for Scopes {
    fn from_iter<T: IntoIterator<Item = Scope>>(scopes: T) -> Self {
        Self(scopes.into_iter().fold(0, |bits, scope| bits | Self::from(scope).0))
    }
}

impl fmt::Debug for Scopes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

/// Who may make a call.
pub(crate) enum Requirement<'a> {
    /// A user of the member that has any of the scopes.
    User(&'a vireo_market::MemberId, Scopes),
    /// A user of any member that has any of the scopes.
    AnyUser(Scopes),
    Operator,
}

impl Call {
    pub(crate) fn get_requirement(&self) -> Requirement<'_> {
        match self {
            Self::GetPrices { member, .. }
            | Self::GetOrder { member, .. }
            | Self::GetBalances { member, .. }
            | Self::GetStreamHead { member, .. }
            | Self::ListFailures { member, .. }
            | Self::ListOpenOrders { member, .. }
            | Self::ListOrderIds { member, .. }
            | Self::GetVenues { member }
            | Self::GetControls { member }
            | Self::GetCredit { member }
            | Self::ListExposures { member, .. }
            | Self::ListObligations { member, .. }
            | Self::GetObligation { member, .. }
            | Self::GetFunding { member, .. }
            | Self::GetSnapshotChunk { member, .. }
            | Self::ListTradeUpdates { member, .. }
            | Self::CheckNotice { member, .. }
            | Self::ListReceipts { member, .. } => Requirement::User(member, Scope::Read.into()),
            Self::SubmitOrder { member, .. }
            | Self::SubmitCancelledOrder { member, .. }
            | Self::ResumeOrder { member, .. }
            | Self::CheckOrder { member, .. }
            | Self::HoldOrder { member, .. }
            | Self::AnnounceOrder { member, .. }
            | Self::RequestPrices { member, .. }
            | Self::AcceptPrice { member, .. }
            | Self::CancelOrder { member, .. }
            | Self::UpdateCancellation { member, .. } => Requirement::User(member, Scope::Trade.into()),
            Self::Quote { member, .. }
            | Self::Decline { member, .. }
            | Self::ListRequestInstruments { member, .. } => Requirement::User(member, Scope::Quote.into()),
            Self::SubmitPayment { member, .. } | Self::ChallengeForMember { member, .. } => {
                Requirement::User(member, Scope::Pay.into())
            }
            Self::SetKillSwitch { member, is_on } => {
                Requirement::User(member, Scopes::for_kill_switch(*is_on))
            }
            Self::SetVenues { member, .. }
            | Self::SetCreditLimits { member, .. }
            | Self::SetHolds { member, .. }
            | Self::UpdateCreditLimits { member, .. }
            | Self::UpdateHolds { member, .. }
            | Self::SetDealerLimits { member, .. } => Requirement::User(member, Scope::Controls.into()),
            Self::ListUsers { member }
            | Self::ChangeUser { member, .. }
            | Self::ListAuditEntries { member, .. } => Requirement::User(member, Scope::Admin.into()),
            Self::CheckScopes { member, accepted_scopes } => Requirement::User(member, *accepted_scopes),
            Self::PollEvents(_) | Self::ListFrozenAccounts => Requirement::AnyUser(Scope::Read.into()),
            // These return nothing of any member.
            Self::GetBond { .. }
            | Self::GetVenue { .. }
            | Self::GetBlockTime { .. }
            | Self::GetArrivalTime
            | Self::CheckMarket { .. }
            | Self::GetPricePublication { .. }
            | Self::ListMarketUpdates { .. } => Requirement::AnyUser(Scopes::ALL),
            Self::Challenge { .. } | Self::WithdrawBond { .. } | Self::ForUser(_) | Self::Dated(_) => {
                Requirement::Operator
            }
        }
    }
}
