//! Users, their scopes, and the audit log.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_gateway::api::{self, PaymentAction};
use vireo_market::Market;
use vireo_protocol::VenueId;
use vireo_reports::{AssetFormat, format_time};

use super::mirror_enum;
use crate::error::Result;

mirror_enum! {
    /// No scope implies another. Each operation's `security` lists the scopes of which it needs one.
    Scope = api::Scope { Read, Trade, Quote, Pay, KillSwitchOn, Controls, Admin }
}

fn list_scopes(scopes: api::Scopes) -> Vec<Scope> {
    scopes.iter().map(Scope::from).collect()
}

pub(crate) fn collect_scopes(scopes: &[Scope]) -> api::Scopes {
    scopes.iter().copied().map(api::Scope::from).collect()
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewUser {
    /// `owner`, `fix` and `operator` are reserved.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$", example = "desk-1")]
    pub user_id: String,
    #[schema(min_items = 1)]
    pub scopes: Vec<Scope>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewScopes {
    #[schema(min_items = 1)]
    pub scopes: Vec<Scope>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct User {
    /// `owner` has the member's original token and API key, and `fix` has its `fix_token`.
    user_id: String,
    /// Empty for a deleted user.
    scopes: Vec<Scope>,
}

impl From<api::User> for User {
    fn from(api::User { user_id, scopes }: api::User) -> Self {
        Self { user_id, scopes: list_scopes(scopes) }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct CreatedUser {
    #[serde(flatten)]
    pub user: User,
    /// For REST, FIX and the command line. The gateway stores only its hash, so no later response has it.
    pub token: String,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum AuditAction {
    Transfer,
    Withdrawal,
    SetLimits,
    SetKillSwitch,
    SetVenues,
    SetCredit,
    SetHolds,
    CreateUser,
    SetScopes,
    DeleteUser,
    /// The gateway has started on an older disk. Entries are missing before this one, and a revoked user's changes are reverted.
    Restore,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AuditedPayment {
    payment_id: String,
    /// Null for a withdrawal.
    #[schema(required)]
    payee: Option<String>,
    asset: String,
    amount: String,
    reference: String,
    /// The `sequence` of its receipt. Null if the payment is in progress or has failed, or if a later entry has its id.
    #[schema(required)]
    receipt_sequence: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AuditEntry {
    /// Counts the member's entries from 0.
    index: u64,
    #[schema(format = DateTime)]
    time: String,
    /// Who made the request. `operator` is a command key of the gateway.
    user_id: String,
    action: AuditAction,
    /// For `transfer` and `withdrawal`.
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<AuditedPayment>,
    /// For `set_kill_switch`.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_on: Option<bool>,
    /// For `set_venues`. It is empty if the list was removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u16>>)]
    venues: Option<Vec<VenueId>>,
    /// The user after `create_user`, `set_scopes` or `delete_user`.
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<User>,
}

impl AuditEntry {
    pub fn new(market: &Market, entry: api::AuditEntry, receipt_sequence: Option<u64>) -> Result<Self> {
        let api::AuditEntry { index, unix_ms, user_id, action } = entry;
        let create_entry = |action| {
            let (payment, is_on, venues, target) = Default::default();
            Self { index, time: format_time(unix_ms), user_id, action, payment, is_on, venues, target }
        };
        Ok(match action {
            api::AuditAction::Pay(api::NewPayment { payment_id, asset, action, reference }) => {
                let (action, payee, amount) = match action {
                    PaymentAction::Transfer { payee, amount } => {
                        (AuditAction::Transfer, Some(payee.to_string()), amount)
                    }
                    PaymentAction::Withdraw { amount } => (AuditAction::Withdrawal, None, amount),
                    PaymentAction::Split { .. } => unreachable!("the audit log has no split"),
                };
                let amount = AssetFormat::from_asset(market, &asset)?.format_amount(amount.into());
                let asset = asset.to_string();
                let payment =
                    AuditedPayment { payment_id, payee, asset, amount, reference, receipt_sequence };
                Self { payment: Some(payment), ..create_entry(action) }
            }
            api::AuditAction::SetLimits => create_entry(AuditAction::SetLimits),
            api::AuditAction::SetKillSwitch { is_on } => {
                Self { is_on: Some(is_on), ..create_entry(AuditAction::SetKillSwitch) }
            }
            api::AuditAction::SetVenues(venues) => {
                Self { venues: Some(venues), ..create_entry(AuditAction::SetVenues) }
            }
            api::AuditAction::SetCreditLimits => create_entry(AuditAction::SetCredit),
            api::AuditAction::Restore => create_entry(AuditAction::Restore),
            api::AuditAction::SetHolds => create_entry(AuditAction::SetHolds),
            api::AuditAction::CreateUser(user) => {
                Self { target: Some(user.into()), ..create_entry(AuditAction::CreateUser) }
            }
            api::AuditAction::SetScopes(user) => {
                Self { target: Some(user.into()), ..create_entry(AuditAction::SetScopes) }
            }
            api::AuditAction::DeleteUser { user_id } => Self {
                target: Some(User { user_id, scopes: Vec::new() }),
                ..create_entry(AuditAction::DeleteUser)
            },
        })
    }
}
