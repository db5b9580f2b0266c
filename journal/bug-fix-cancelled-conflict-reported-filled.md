# A conflicting FIX order with a cancellation was answered as filled

**Found by.** An independent model tester that reviewed the fixes of the front ends.

**Symptom.** An order with the ClOrdID of another trade, and its OrderCancelRequest, arrived in one read. The answer was
the status of that trade, and no rejection.

**Cause.** The cancellation superseded the submission, so nothing compared the terms.

**Fix.** An unacknowledged order is submitted as cancelled also if its cancellation finds the id. After a conflict it is
rejected, and the cancellation is answered for the original.

**Cost.** One more call in that case.

**Test.** `reject_a_conflicting_order_whose_cancellation_follows_at_once` in `crates/member/fix/tests/fix`.
