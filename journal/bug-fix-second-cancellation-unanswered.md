# FIX answered a second cancellation with an old report

**Found by.** An independent model tester of the FIX connector.

**Symptom.** A new OrderCancelRequest for a cancelled order got `150=4` under the earlier ExecID, which engines discard.

**Cause.** Every such request counted as a copy of the first.

**Fix.** An order that has ended always gives an OrderCancelReject.

**Cost.** None measured.

**Test.** `reject_a_new_cancellation_of_a_cancelled_order` in `crates/member/fix/tests/fix`.
