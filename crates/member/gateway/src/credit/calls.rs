//! The API calls that set a member's credit limits and holds, and that list its exposures.

use std::{collections::BTreeMap, ops::Bound};

use vireo_market::{MAX_VALUE_DAYS, MemberId};

use super::value::Notional;
use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, CreditControls, CreditLimit, Exposure, Holds, MAX_CREDIT_BYTES, MAX_EXPOSURES_PER_CALL,
        Reply,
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

fn replace_credit(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    update: impl FnOnce(&mut CreditControls),
) -> CallResult {
    let key = context.accounts[account].keys.get_account();
    let mut controls = context.credit.controls.get(&key).cloned().unwrap_or_default();
    let previous_byte_count = count_bytes(&controls);
    update(&mut controls);
    let added_byte_count = count_bytes(&controls).saturating_sub(previous_byte_count);
    if added_byte_count > 0 && count_bytes(&context.credit.controls) + added_byte_count > MAX_CREDIT_BYTES {
        return Err(create_argument_error(format!(
            "the credit limits and holds of the gateway's members would exceed {MAX_CREDIT_BYTES} bytes"
        )));
    }
    if controls != CreditControls::default() || context.credit.controls.contains_key(&key) {
        context.save_credit(key, controls);
    }
    get_credit(context, caller, account)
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
    replace_credit(context, caller, account, |controls| controls.limits.extend(limits))
}

pub(crate) fn set_credit_limits(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    limits: BTreeMap<MemberId, CreditLimit>,
) -> CallResult {
    check_limits(context, account, &limits)?;
    replace_credit(context, caller, account, |controls| {
        controls.limits.values_mut().for_each(|limit| limit.max_open_value = 0);
        controls.limits.extend(limits);
    })
}

pub(crate) fn set_holds(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    holds: Holds,
) -> CallResult {
    holds.counterparties.iter().try_for_each(|id| check_counterparty(context, account, id))?;
    replace_credit(context, caller, account, |controls| controls.holds = holds)
}

pub(crate) fn update_holds(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    Holds { counterparties, obligations }: Holds,
    is_held: bool,
) -> CallResult {
    counterparties.iter().try_for_each(|id| check_counterparty(context, account, id))?;
    replace_credit(context, caller, account, |CreditControls { holds, .. }| {
        if is_held {
            holds.counterparties.extend(counterparties);
            holds.obligations.extend(obligations);
        } else {
            holds.counterparties.retain(|id| !counterparties.contains(id));
            holds.obligations.retain(|nullifier| !obligations.contains(nullifier));
        }
    })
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
            overdue_value: compute_value(&booked.overdue),
            reserved_value: reservations.get_total(&key).map_or(Some(0), compute_value),
        })
    });
    Reply::Exposures(entries.take(MAX_EXPOSURES_PER_CALL).collect())
}
