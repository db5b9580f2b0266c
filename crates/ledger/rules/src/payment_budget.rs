//! Payments have no fee and a note may hold zero, so each sender has a budget for the notes and accounts that it creates.

use std::collections::BTreeSet;

use vireo_crypto::PublicKey;
use vireo_protocol::{PaymentBudget, PaymentEffects, PaymentKind, Refusal, limits::MAX_OUTPUTS_PER_PAYMENT};

/// The accounts that one sender's transfers can open between two deposits into its own account.
pub const MAX_OPENED_ACCOUNTS: u16 = 32;
/// The ledger time that earns one note for another account.
const PAYEE_NOTE_COST_US: u64 = 10_000;
/// The ledger time that earns one note for the sender's own account.
const OWN_NOTE_COST_US: u64 = 100;
/// An unused budget covers any one payment.
const MAX_DEBT_US: u64 = MAX_OUTPUTS_PER_PAYMENT as u64 * PAYEE_NOTE_COST_US;

/// Returns the budgets that `payment` changes at ledger time `now_ms`, or why its sender's budget refuses it.
pub fn charge_payment(
    payment: &PaymentEffects,
    now_ms: u64,
    get_budget: impl Fn(PublicKey) -> Option<PaymentBudget>,
    is_known_account: impl Fn(PublicKey) -> bool,
) -> Result<Vec<(PublicKey, PaymentBudget)>, Refusal> {
    let payees = payment.payouts.iter().map(|payout| payout.owner);
    if payment.kind == PaymentKind::Deposit {
        let renew_budget =
            |payee| Some((payee, PaymentBudget { opened_account_count: 0, ..get_budget(payee)? }));
        return Ok(payees.filter_map(renew_budget).collect());
    }
    let budget = get_budget(payment.sender).unwrap_or_default();
    let new_accounts: BTreeSet<_> = payees.filter(|payee| !is_known_account(*payee)).collect();
    let opened_account_count = u16::try_from(usize::from(budget.opened_account_count) + new_accounts.len())
        .ok()
        .filter(|count| *count <= MAX_OPENED_ACCOUNTS)
        .ok_or(Refusal::AccountLimitReached)?;
    let costs_us = payment.payouts.iter().map(|payout| {
        let note_cost_us = if payout.owner == payment.sender { OWN_NOTE_COST_US } else { PAYEE_NOTE_COST_US };
        payout.outputs.len() as u64 * note_cost_us
    });
    let charged_budget = charge_cost(budget, costs_us.sum(), now_ms)?;
    // Otherwise the number of accounts could grow exponentially.
    let new_budget = PaymentBudget { replenished_at_us: 0, opened_account_count: MAX_OPENED_ACCOUNTS };
    let new_budgets = new_accounts.into_iter().map(|account| (account, new_budget));
    Ok(new_budgets
        .chain([(payment.sender, PaymentBudget { opened_account_count, ..charged_budget })])
        .collect())
}

/// Returns `budget` after a tender of `charged_count` obligations and positions, each at the cost of an own note.
pub fn charge_tender(
    budget: PaymentBudget,
    charged_count: u32,
    now_ms: u64,
) -> Result<PaymentBudget, Refusal> {
    charge_cost(budget, u64::from(charged_count) * OWN_NOTE_COST_US, now_ms)
}

fn charge_cost(budget: PaymentBudget, cost_us: u64, now_ms: u64) -> Result<PaymentBudget, Refusal> {
    let now_us = now_ms * 1_000;
    let replenished_at_us = budget.replenished_at_us.max(now_us) + cost_us;
    if replenished_at_us > now_us + MAX_DEBT_US {
        return Err(Refusal::PaymentBudgetExceeded);
    }
    Ok(PaymentBudget { replenished_at_us, ..budget })
}
