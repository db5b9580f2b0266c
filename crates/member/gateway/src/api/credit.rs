//! The credit that a member grants each counterparty for netted trades, and what is used of it.
//!
//! A trade's value is its notional amount: the face amount of each bond, and the stated amount of each FX line. It depends
//! on no price, so an order reserves exactly what its trade uses.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::impl_redacted_debug;
use vireo_market::{Currency, MemberId};
use vireo_protocol::Nullifier;

use super::{ApiError, Call, ErrorCode, GatewayClient, Reply, client::call};

/// Bounds the encoded limits and holds of all members of a gateway together: about 12,000 entries.
///
/// Half of it is reserved for the members in equal shares.
pub const MAX_CREDIT_BYTES: usize = 480 << 10;
pub const MAX_EXPOSURES_PER_CALL: usize = 1024;

/// Values are in minor units of `currency`, to which the market's currency values convert any other.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditLimit {
    pub currency: Currency,
    /// Bounds the open obligations, together with the orders and funded quotes that can still be booked.
    pub max_open_value: u64,
    /// Bounds the calendar days from the business date to a trade's value date. T+1 on a Friday is 3.
    pub max_tenor_days: u16,
    /// While more is open after its due date, the gateway books nothing with the counterparty, and holds its
    /// later obligations. `None` is no bound.
    pub max_overdue_value: Option<u64>,
}

impl_redacted_debug!(CreditLimit);

/// The obligations that the gateway neither tenders nor settles.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holds {
    pub counterparties: BTreeSet<MemberId>,
    /// By the nullifier of the trade.
    pub obligations: BTreeSet<Nullifier>,
}

/// A change is as durable as one of [`super::Controls`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditControls {
    /// A counterparty without an entry has no credit.
    pub limits: BTreeMap<MemberId, CreditLimit>,
    pub holds: Holds,
}

/// Values are in minor units of the currency of `limit`, rounded up. One is `None` if the market lacks a currency value
/// for it, and the counterparty then has no credit.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exposure {
    pub counterparty: MemberId,
    pub limit: CreditLimit,
    /// Of the obligations that are neither settled nor cancelled.
    pub open_value: Option<u128>,
    /// The part of `open_value` whose due date has passed.
    pub overdue_value: Option<u128>,
    /// Of the orders and funded quotes that can still be booked.
    pub reserved_value: Option<u128>,
}

impl_redacted_debug!(Exposure);

impl GatewayClient {
    pub async fn get_credit(&self, member: MemberId) -> Result<CreditControls, ApiError> {
        call!(self, Call::GetCredit { member }, Reply::Credit(credit) => credit)
    }

    /// Replaces all the member's credit limits, and returns once that is durable.
    ///
    /// An entry that `limits` omits stays with a `max_open_value` of 0, so its obligations still settle.
    pub async fn set_credit_limits(
        &self,
        member: MemberId,
        limits: BTreeMap<MemberId, CreditLimit>,
    ) -> Result<CreditControls, ApiError> {
        call!(self, Call::SetCreditLimits { member, limits }, Reply::Credit(credit) => credit)
    }

    /// Replaces the entries of `limits` and keeps the others, so concurrent calls for other counterparties lose nothing.
    pub async fn update_credit_limits(
        &self,
        member: MemberId,
        limits: BTreeMap<MemberId, CreditLimit>,
    ) -> Result<CreditControls, ApiError> {
        call!(self, Call::UpdateCreditLimits { member, limits }, Reply::Credit(credit) => credit)
    }

    /// Adds `holds` if `is_held`, or else removes them, and keeps the member's other holds.
    pub async fn update_holds(
        &self,
        member: MemberId,
        holds: Holds,
        is_held: bool,
    ) -> Result<CreditControls, ApiError> {
        call!(self, Call::UpdateHolds { member, holds, is_held }, Reply::Credit(credit) => credit)
    }

    /// Replaces all the member's holds, and returns once that is durable.
    ///
    /// It applies them and fails as `Conflict` while the gateway's submitted settlement of a held obligation can still apply.
    pub async fn set_holds(&self, member: MemberId, holds: Holds) -> Result<CreditControls, ApiError> {
        call!(self, Call::SetHolds { member, holds }, Reply::Credit(credit) => credit)
    }

    /// Returns the exposure to each counterparty that has a credit limit, in order of id.
    pub async fn list_exposures(&self, member: MemberId) -> Result<Vec<Exposure>, ApiError> {
        let mut exposures = Vec::<Exposure>::new();
        loop {
            let after_counterparty = exposures.last().map(|exposure| exposure.counterparty.clone());
            let call = Call::ListExposures { member: member.clone(), after_counterparty };
            let page = call!(self, call, Reply::Exposures(page) => page)?;
            let is_last_page = page.len() < MAX_EXPOSURES_PER_CALL;
            exposures.extend(page);
            if is_last_page {
                return Ok(exposures);
            }
        }
    }
}
