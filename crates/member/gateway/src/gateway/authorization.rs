//! Checks each API call against the scopes of its user, and records who has changed the controls.

use std::collections::BTreeSet;

use vireo_crypto::PublicKey;

use super::{
    GatewayCore,
    calls::create_unread_copies_error,
    control_order::{ControlWrite, create_superseded_error},
};
use crate::{
    accounts::{AccountIndex, Accounts, BOND_ACCOUNT},
    api::{Actor, ApiError, AuditAction, Call, DatedCall, ErrorCode, Reply, Requirement, Scopes, UserCall},
    context::{CallResult, Caller},
};

/// What an authorized call acts for.
#[derive(Clone, Copy)]
pub(super) struct Authority<'a> {
    /// The bond account, unless the call names a member.
    pub account: AccountIndex,
    accepted_scopes: Scopes,
    /// The user that a front end has named. Otherwise the caller's key identifies it.
    named_actor: Option<&'a Actor>,
}

impl Authority<'_> {
    /// The call must name a member.
    pub fn get_actor(self, accounts: &Accounts, caller: Caller) -> Actor {
        let find_actor = || accounts.users.find_grant(self.account, &caller.key).map(|grant| &grant.actor);
        self.named_actor.or_else(find_actor).expect("the key has a grant").clone()
    }
}

fn create_refusal(message: String) -> ApiError {
    ApiError::new(ErrorCode::Unauthorized, message)
}

/// The error does not tell whether a member is hosted.
fn authorize_call<'a>(
    accounts: &Accounts,
    key: &PublicKey,
    named_actor: Option<&'a Actor>,
    call: &Call,
) -> Result<Authority<'a>, ApiError> {
    let (users, requirement) = (&accounts.users, call.get_requirement());
    let needs_operator = named_actor.is_some()
        || matches!((&requirement, call), (Requirement::Operator, _) | (_, Call::ChallengeForMember { .. }));
    if needs_operator && !users.is_operator(key) {
        return Err(create_refusal(format!("key {key} is not an operator key")));
    }
    let (account, accepted_scopes) = match (requirement, named_actor) {
        (Requirement::User(member, accepted_scopes), _) => {
            let (account, grant) = (accounts.find_member(member))
                .and_then(|account| Some((account, users.find_grant(account, key)?)))
                .ok_or_else(|| create_refusal(format!("key {key} may not act for {member}")))?;
            match named_actor {
                Some(actor) => users.get_scopes(account, actor).require(&actor.user_id, accepted_scopes)?,
                None => grant.scopes.require(&grant.actor.user_id, accepted_scopes)?,
            }
            (account, accepted_scopes)
        }
        (_, Some(_)) => return Err(create_refusal("a call for a user must name its member".to_owned())),
        (Requirement::AnyUser(accepted_scopes), None) => {
            let grant = (users.list_grants(key).find(|grant| grant.scopes.allows(accepted_scopes)))
                .or_else(|| users.list_grants(key).next())
                .ok_or_else(|| create_refusal(format!("key {key} is not an API key")))?;
            grant.scopes.require(&grant.actor.user_id, accepted_scopes)?;
            (BOND_ACCOUNT, accepted_scopes)
        }
        (Requirement::Operator, None) => (BOND_ACCOUNT, Scopes::ALL),
    };
    Ok(Authority { account, accepted_scopes, named_actor })
}

/// Describes a call that changes a member's controls.
fn describe_change(call: &Call) -> Option<AuditAction> {
    Some(match call {
        Call::SetDealerLimits { .. } => AuditAction::SetLimits,
        Call::SetKillSwitch { is_on, .. } => AuditAction::SetKillSwitch { is_on: *is_on },
        Call::SetVenues { venues, .. } => {
            AuditAction::SetVenues(BTreeSet::from_iter(venues).into_iter().copied().collect())
        }
        Call::SetCreditLimits { .. } | Call::UpdateCreditLimits { .. } => AuditAction::SetCreditLimits,
        Call::SetHolds { .. } | Call::UpdateHolds { .. } => AuditAction::SetHolds,
        _ => return None,
    })
}

impl GatewayCore {
    /// Returns the account for which `call` acts, unless it is refused.
    pub(super) fn find_authorized_account(&self, caller: Caller, call: &Call) -> Option<AccountIndex> {
        let named_actor = match call {
            Call::Dated(dated) => return self.find_authorized_account(caller, &dated.call),
            Call::ForUser(user_call) => Some(&user_call.actor),
            _ => None,
        };
        Some(
            authorize_call(&self.context.accounts, &caller.key, named_actor, call.get_inner_call())
                .ok()?
                .account,
        )
    }

    pub(super) fn authorize_and_execute(&mut self, caller: Caller, call: Call) -> CallResult {
        let (now, log_clock) = ((self.arrival_clock)(self.context.now_ms), self.context.log_clock);
        let now_us = log_clock.convert_time_us(now.time_us);
        let (stated_arrival_us, call) = match call {
            Call::Dated(dated) if dated.arrival.clock_id != now.clock_id => {
                return Ok(Some(Reply::ArrivalTime(now)));
            }
            Call::Dated(dated) => {
                let DatedCall { arrival, call } = *dated;
                (Some(log_clock.convert_time_us(arrival.time_us).min(now_us)), call)
            }
            call => (None, call),
        };
        let arrival_us = stated_arrival_us.unwrap_or(now_us);
        let (named_actor, call) = match call {
            Call::ForUser(user_call) => {
                let UserCall { actor, call } = *user_call;
                (Some(actor), call)
            }
            call => (None, call),
        };
        let context = &mut self.context;
        let authority = authorize_call(&context.accounts, &caller.key, named_actor.as_ref(), &call);
        // A later disk may have created the user, or given it the scope.
        let is_provisional = !context.copies.is_restored() && !context.is_takeover;
        let authority =
            authority.map_err(|error| if is_provisional { create_unread_copies_error() } else { error })?;
        // A venue list has no copy, so the change of a revoked user could not be reverted.
        if matches!(call, Call::SetVenues { .. }) && !context.copies.is_restored() {
            return Err(create_unread_copies_error());
        }
        // Only the copies show whether a later disk has changed the control since.
        if is_provisional && call.can_be_superseded() && arrival_us < log_clock.get_start_us() {
            return Err(create_unread_copies_error());
        }
        context.accounts.subscribe_idle_reader(&caller.key);
        let (account, accepted_scopes) = (authority.account, authority.accepted_scopes);
        let setting = call.get_setting().map(|(_, setting)| setting);
        let Some(write) = ControlWrite::from_call(&call) else {
            return self.execute_call(caller, authority, arrival_us, call);
        };
        let (key, control_order) = (context.accounts[account].keys.get_account(), &context.requests.controls);
        // A front end's call ids do not follow the arrivals of its requests.
        let is_repeat = |setting: &_| {
            context.accounts[account].has_applied_call(caller, *setting)
                && !stated_arrival_us.is_some_and(|time_us| control_order.is_latest(&key, *setting, time_us))
        };
        if let Some(setting) = setting.filter(is_repeat) {
            return self.report_setting(caller, account, setting);
        }
        if control_order.is_superseded(&key, &write, arrival_us) {
            return Err(create_superseded_error());
        }
        let (action, actor) = (describe_change(&call), authority.get_actor(&self.context.accounts, caller));
        if let Some(setting) = setting {
            self.context.save_setting_version(account, setting, None);
        }
        let reply = self.execute_call(caller, authority, arrival_us, call)?;
        self.context.save_request_record(write.into_record(key, arrival_us, now_us));
        let Some(action) = action else { return Ok(reply) };
        self.context.append_audit_entry(account, actor.user_id.clone(), action);
        if let Some(setting) = setting {
            self.context.save_setting_version(account, setting, Some((actor, accepted_scopes)));
        }
        Ok(reply)
    }
}
