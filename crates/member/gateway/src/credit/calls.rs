//! The API calls that set a member's credit limits and holds, and that list its exposures.

use std::{collections::BTreeMap, ops::Bound};

use vireo_market::{MAX_VALUE_DAYS, MemberId};

use super::value::Notional;
use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, CreditControls, CreditLimit, ErrorCode, Exposure, Holds, MAX_CREDIT_BYTES,
        MAX_EXPOSURES_PER_CALL, Reply,
    },
    context::{CallResult, Caller, Context, count_bytes, create_argument_error},
};

/// Replies once every change so far is synced, so that no caller sees limits that a crash could undo.
pub(crate) fn get_credit(context: &mut Context, caller: Caller, account: AccountIndex) -> CallResult {
    context.report_credit(caller, account);
    Ok(None)
}

fn check_counterparty(context: &Context, account: AccountIndex, id: &MemberId) -> Result<(), ApiError> {
    if context.market.get_member(id).is_none() || context.accounts[account].member.as_ref() == Some(id) {
        return Err(create_argument_error(format!("counterparty {id} is not another member")));
    }
    Ok(())
}

/// Returns the most bytes that the controls of `account` may have. The other members' unused shares stay free.
fn compute_max_bytes(context: &Context, account: AccountIndex) -> usize {
    let count_entry_bytes =
        |key| context.credit.controls.get(&key).map_or(0, |controls| count_bytes(&(key, controls)));
    // One share is for a member that the gateway has yet to host.
    let share_bytes = MAX_CREDIT_BYTES / 2 / (context.accounts.iter().len() + 1);
    let own_key = context.accounts[account].keys.get_account();
    let other_keys =
        context.accounts.iter().map(|other| other.keys.get_account()).filter(|key| *key != own_key);
    let unused_bytes: usize = other_keys.map(|key| share_bytes.saturating_sub(count_entry_bytes(key))).sum();
    let free_bytes =
        MAX_CREDIT_BYTES.saturating_sub(count_bytes(&context.credit.controls) - count_entry_bytes(own_key));
    let entry_bytes = free_bytes.saturating_sub(unused_bytes + share_bytes).max(free_bytes.min(share_bytes));
    entry_bytes.saturating_sub(count_bytes(&own_key))
}

fn replace_credit(
    context: &mut Context,
    account: AccountIndex,
    update: impl FnOnce(&mut CreditControls),
) -> Result<(), ApiError> {
    let key = context.accounts[account].keys.get_account();
    let mut controls = context.credit.controls.get(&key).cloned().unwrap_or_default();
    let max_bytes = compute_max_bytes(context, account).max(count_bytes(&controls));
    update(&mut controls);
    if count_bytes(&controls) > max_bytes {
        (controls.holds.obligations)
            .retain(|nullifier| context.history.get_ended_obligation(&key, nullifier).is_none());
    }
    if count_bytes(&controls) > max_bytes {
        return Err(create_argument_error(format!(
            "the member's credit limits and holds would exceed the {max_bytes} bytes that its gateway has for them"
        )));
    }
    if controls != CreditControls::default() || context.credit.controls.contains_key(&key) {
        context.save_credit(key, controls);
    }
    Ok(())
}

/// Replies to a call whose holds are applied. It returns no error, so the audit log has the call in either case.
pub(crate) fn confirm_holds(context: &mut Context, caller: Caller, account: AccountIndex) -> CallResult {
    let Some(nullifier) = context.find_late_hold(account) else {
        return get_credit(context, caller, account);
    };
    let message = format!(
        "the holds are applied, but obligation {nullifier} can still settle, since the gateway may have submitted its \
         settlement; repeat the request until it succeeds, and then read the obligation"
    );
    context.send_reply(caller, Err(ApiError::new(ErrorCode::Conflict, message)));
    Ok(None)
}

fn check_limits(
    context: &Context,
    account: AccountIndex,
    limits: &BTreeMap<MemberId, CreditLimit>,
) -> Result<(), ApiError> {
    for (id, CreditLimit { max_tenor_days, .. }) in limits {
        check_counterparty(context, account, id)?;
        if i32::from(*max_tenor_days) > MAX_VALUE_DAYS {
            return Err(create_argument_error(format!(
                "max_tenor_days of counterparty {id} must be at most {MAX_VALUE_DAYS}, got {max_tenor_days}"
            )));
        }
    }
    Ok(())
}

pub(crate) fn update_credit_limits(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    limits: BTreeMap<MemberId, CreditLimit>,
) -> CallResult {
    check_limits(context, account, &limits)?;
    replace_credit(context, account, |controls| controls.limits.extend(limits))?;
    get_credit(context, caller, account)
}

pub(crate) fn set_credit_limits(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    limits: BTreeMap<MemberId, CreditLimit>,
) -> CallResult {
    check_limits(context, account, &limits)?;
    replace_credit(context, account, |controls| {
        controls.limits.values_mut().for_each(|limit| limit.max_open_value = 0);
        controls.limits.extend(limits);
    })?;
    get_credit(context, caller, account)
}

pub(crate) fn set_holds(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    holds: Holds,
) -> CallResult {
    holds.counterparties.iter().try_for_each(|id| check_counterparty(context, account, id))?;
    replace_credit(context, account, |controls| controls.holds = holds)?;
    confirm_holds(context, caller, account)
}

pub(crate) fn update_holds(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    Holds { counterparties, obligations }: Holds,
    is_held: bool,
) -> CallResult {
    counterparties.iter().try_for_each(|id| check_counterparty(context, account, id))?;
    replace_credit(context, account, |CreditControls { holds, .. }| {
        if is_held {
            holds.counterparties.extend(counterparties);
            holds.obligations.extend(obligations);
        } else {
            holds.counterparties.retain(|id| !counterparties.contains(id));
            holds.obligations.retain(|nullifier| !obligations.contains(nullifier));
        }
    })?;
    confirm_holds(context, caller, account)
}

pub(crate) fn list_exposures(
    context: &mut Context,
    account: AccountIndex,
    after_id: Option<MemberId>,
) -> Reply {
    let (mut exposures, reservations) = context.split_credit(account);
    let (market, range) =
        (exposures.market, (after_id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    let limits = exposures.controls.map(|controls| controls.limits.range(range)).into_iter().flatten();
    let entries = limits.filter_map(|(id, &limit)| {
        let key = market.get_member(id)?.address.account;
        let compute_value = |notional: &Notional| notional.compute_value(market, limit.currency);
        let booked = exposures.get_totals(&key);
        Some(Exposure {
            counterparty: id.clone(),
            limit,
            open_value: compute_value(&booked.open),
            overdue_value: compute_value(&booked.sum_overdue(market.settlement_date)),
            reserved_value: reservations.get_total(&key).map_or(Some(0), compute_value),
        })
    });
    Reply::Exposures(entries.take(MAX_EXPOSURES_PER_CALL).collect())
}
