# An OrderCancelReject showed a refunded trade as filled

**Found by.** An independent model tester of the FIX connector.

**Symptom.** A cancellation after `150=H` got `39=2`.

**Cause.** It gave every traded order the status filled.

**Fix.** It shares the mapping from stages to statuses with status reports.

**Cost.** None measured.

**Test.** `give_the_current_status_in_the_reject_of_a_late_cancellation` in `crates/member/fix/tests/fix`.
