//! Paces the transfers of market claims, which share the ledger's payment budget with the seller's own payments.

use vireo_protocol::limits::MAX_OUTPUTS_PER_PAYMENT;
use vireo_runtime::{Budget, Budgets};

use crate::accounts::AccountIndex;

/// Half of the ledger's budget of notes for other accounts, and 80 of the 100 by which that grows each second.
const CLAIM_BUDGET: Budget = Budget { capacity: MAX_OUTPUTS_PER_PAYMENT as u64 / 2, period_ms: 25_600 };

#[derive(Default)]
pub(super) struct ClaimBudgets(Budgets<AccountIndex>);

impl ClaimBudgets {
    /// Returns whether `account` may start one more transfer, and if so counts it.
    pub fn try_start_claim(&mut self, ledger_time_ms: u64, account: AccountIndex) -> bool {
        self.0.try_spend_tokens(ledger_time_ms, account, CLAIM_BUDGET, 1)
    }
}

#[cfg(test)]
mod tests {
    use vireo_ledger_rules::charge_tender;
    use vireo_protocol::PaymentBudget;

    use super::*;

    /// A note for another account and the change, in the ledger's units of one own note.
    const TRANSFER_COST: u32 = 101;

    #[test]
    fn leave_a_seller_with_twenty_thousand_claims_the_budget_for_its_own_transfers() {
        let (mut claim_budgets, mut budget) = (ClaimBudgets::default(), PaymentBudget::default());
        let mut unpaid_count = 20_000;

        for ledger_time_ms in (0..240_000).step_by(2_000) {
            while unpaid_count > 0 && claim_budgets.try_start_claim(ledger_time_ms, 0) {
                budget = charge_tender(budget, TRANSFER_COST, ledger_time_ms).expect("a claim is refused");
                unpaid_count -= 1;
            }
            let burst = charge_tender(budget, 1_000 * TRANSFER_COST, ledger_time_ms);
            assert!(burst.is_ok(), "own transfers are refused at ledger_time_ms {ledger_time_ms}");
            budget = charge_tender(budget, 30 * TRANSFER_COST, ledger_time_ms).unwrap();
        }

        assert_eq!(unpaid_count, 0);
    }
}
